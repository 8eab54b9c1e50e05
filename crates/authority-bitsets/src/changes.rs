//! Changes and retired blocks (rule 27).

use crate::mask::build_mask;
use crate::planes::Plane;
use crate::{BitsetAuthority, Train};
use std::collections::BTreeSet;
use std::sync::Arc;
use vumara_authority::{
    BlockId, ChangeConflict, Configuration, DispatcherId, Parameters, Succession,
};

/// The blocks of a `StopBlocks` restriction after all successions.
pub(crate) struct Resolution {
    pub(crate) blocks: Vec<BlockId>,
    pub(crate) removed_blocks: Vec<BlockId>,
}

impl BitsetAuthority {
    pub(crate) fn run_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        let mut retired = (successions.iter().map(|succession| succession.retired))
            .filter(|block| self.has_block(*block));
        if let Some(block) =
            (retired.clone()).find(|block| !self.planes.get_bit(Plane::Closed, *block))
        {
            return Err(ChangeConflict::BlockNotClosed { block });
        }
        if let Some((block, holder)) =
            retired.find_map(|block| Some((block, self.get_holder(block)?)))
        {
            return Err(ChangeConflict::BlockHeld { block, holder });
        }
        let inheritance = self.restrictions.plan_inheritance(successions)?;
        if self.exceeds_quotas(&next.parameters) {
            return Err(ChangeConflict::QuotaExceeded);
        }

        let previous = self.configuration.parameters;
        if next.parameters.report_max_age_ms > previous.report_max_age_ms {
            self.discard_expired_dates();
        }
        if next.parameters.confirmation_window_ms != previous.confirmation_window_ms {
            self.proposals.clear();
        }
        let previous_block_count = self.configuration.layout.block_count();
        self.configuration = next.clone();
        let block_count = next.layout.block_count() as usize;
        self.planes.resize(block_count);
        self.clear_dates_ms.resize(block_count, 0);
        self.release_times_ms.resize(block_count, 0);
        self.owners.resize(block_count, 0);
        (self.trains).resize(next.train_count as usize, Train::default());
        (self.proposals).resize_with(next.dispatcher_count as usize, Default::default);
        (self.restrictions).replace_words(inheritance, &mut self.planes);
        self.retire_blocks(successions);
        self.fence_added_blocks(previous_block_count);
        self.index_switches();
        self.expire_withholdings();
        Ok(())
    }

    fn exceeds_quotas(&self, parameters: &Parameters) -> bool {
        self.proposals.iter().zip(0..).any(|(proposals, index)| {
            let live = proposals
                .values()
                .filter(|expires_at_ms| **expires_at_ms >= self.time_ms);
            live.count() > parameters.max_proposals_per_dispatcher as usize
                || self.restrictions.count_owned(DispatcherId(index))
                    > parameters.max_restrictions_per_dispatcher
        })
    }

    /// Deletes the expired clear reports and observations, and raises each release to the latest expired time.
    fn discard_expired_dates(&mut self) {
        let Some(expired_ms) = self.compute_oldest_fresh_date(self.time_ms).checked_sub(1) else {
            return;
        };
        self.discard_observations(expired_ms);
        for block in (0..self.configuration.layout.block_count()).map(BlockId) {
            if self.clear_dates_ms[block.index()] <= expired_ms {
                self.planes.set_bit(Plane::ReportedClear, block, false);
            }
            self.store_release(block, self.release_times_ms[block.index()].max(expired_ms));
        }
    }

    fn retire_blocks(&mut self, successions: &[Succession]) {
        for succession in successions {
            let block = succession.retired;
            self.planes.set_bit(Plane::Retired, block, true);
            (Arc::make_mut(&mut self.successions).entry(block))
                .and_modify(|stored| {
                    stored.successors.extend(&succession.successors);
                    stored.is_complete = succession.is_complete;
                })
                .or_insert_with(|| succession.clone());
            for (_, train) in Vec::from_iter(self.tickets.iter_waiting(block, 0)) {
                self.tickets.remove(train, &mut self.planes);
            }
        }
        let is_kept =
            |block: &BlockId| (successions.binary_search_by_key(block, |it| it.retired)).is_err();
        for record in &mut self.trains {
            record.permit_mask &=
                build_mask(record.permit_blocks.as_deref().unwrap_or_default(), is_kept);
        }
        for train in self.passage_trains.clone() {
            self.edit_passages(train, |passage| is_kept(&passage.block));
        }
        for order in self.yield_orders.list_orders() {
            if !is_kept(&order.block) {
                self.yield_orders.remove(order.train);
            }
        }
    }

    /// A successor is greater than its retired block, so one ascending pass finds all successors,
    /// and one descending pass finds the blocks that an incomplete succession follows.
    pub(crate) fn resolve_successions(&self, named_blocks: &[BlockId]) -> Resolution {
        let mut pending = BTreeSet::from_iter(named_blocks.iter().copied());
        let (mut blocks, mut visited) = (Vec::new(), Vec::new());
        while let Some(block) = pending.pop_first() {
            if let Some(succession) = self.successions.get(&block) {
                pending.extend(&succession.successors);
                visited.push(succession);
            } else {
                blocks.push(block);
            }
        }
        let mut incomplete = BTreeSet::new();
        for succession in visited.into_iter().rev() {
            if !succession.is_complete
                || (succession.successors.iter()).any(|it| incomplete.contains(it))
            {
                incomplete.insert(succession.retired);
            }
        }
        let removed = named_blocks.iter().filter(|it| incomplete.contains(it));
        Resolution {
            blocks,
            removed_blocks: removed.copied().collect(),
        }
    }
}
