//! Rules 27 and 28.

use std::collections::BTreeSet;

use vumara_authority::{
    Authority, BlockId, BlockRecord, ChangeConflict, CommandRefusal as Refusal, Configuration,
    DispatcherId, MAX_INHERITED_BLOCK_COUNT, MAX_RESTRICTION_BLOCK_COUNT,
    MAX_STORED_RESTRICTION_BLOCK_COUNT, Recovery, Release, Restriction, RestrictionId, Succession,
    TrainId,
};

use super::{Model, get_blocks, refuse_if};

fn list_matches<'a>(blocks: &[BlockId], successions: &'a [Succession]) -> Vec<&'a Succession> {
    Vec::from_iter(
        successions
            .iter()
            .filter(|it| blocks.binary_search(&it.retired).is_ok()),
    )
}

fn inherit_blocks(blocks: &[BlockId], successions: &[Succession]) -> Vec<BlockId> {
    let mut covered = BTreeSet::from_iter(blocks.iter().copied());
    for succession in list_matches(blocks, successions) {
        covered.extend(&succession.successors);
        if succession.is_complete {
            covered.remove(&succession.retired);
        }
    }
    covered.into_iter().collect()
}

impl Model {
    pub fn block_exists(&self, block: BlockId) -> bool {
        self.configuration.layout.contains_block(block) && !self.state.is_retired(block)
    }

    pub(super) fn check_change(
        &self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        let retired_blocks = || {
            successions
                .iter()
                .map(|it| it.retired)
                .filter(|&it| self.block_exists(it))
        };
        for block in retired_blocks() {
            refuse_if(
                self.find_closure(block, None).is_none(),
                ChangeConflict::BlockNotClosed { block },
            )?;
        }
        for block in retired_blocks() {
            if let Some(holder) = self.find_holder(block) {
                return Err(ChangeConflict::BlockHeld { block, holder });
            }
        }
        let state = &self.state;
        let block_lists = || {
            state
                .restrictions
                .iter()
                .filter_map(|it| Some((it.id, get_blocks(&it.restriction)?)))
        };
        let matches = block_lists().flat_map(|(_, blocks)| list_matches(blocks, successions));
        refuse_if(
            matches.map(|it| 1 + it.successors.len()).sum::<usize>() > MAX_INHERITED_BLOCK_COUNT,
            ChangeConflict::TooManyInheritedBlocks,
        )?;
        for (id, blocks) in block_lists() {
            refuse_if(
                inherit_blocks(blocks, successions).len() > MAX_STORED_RESTRICTION_BLOCK_COUNT,
                ChangeConflict::RestrictionTooLarge { id },
            )?;
        }
        (0..next.dispatcher_count)
            .map(DispatcherId)
            .try_for_each(|dispatcher| {
                let restrictions = state
                    .restrictions
                    .iter()
                    .filter(|it| it.owner == dispatcher);
                let proposals = state
                    .proposals
                    .iter()
                    .filter(|it| it.dispatcher == dispatcher);
                refuse_if(
                    restrictions.count() as u32 > next.parameters.max_restrictions_per_dispatcher
                        || proposals.count() as u32 > next.parameters.max_proposals_per_dispatcher,
                    ChangeConflict::QuotaExceeded,
                )
            })
    }

    pub(super) fn execute_change(&mut self, next: &Configuration, successions: &[Succession]) {
        for succession in successions {
            self.retire_block(succession);
        }
        self.fence_added_blocks(&next.layout);
        let (state, previous) = (&mut self.state, self.configuration.parameters);
        for record in &mut state.restrictions {
            if let Restriction::Closure { blocks }
            | Restriction::StopBlocks { blocks }
            | Restriction::SpeedLimit { blocks, .. } = &mut record.restriction
            {
                *blocks = inherit_blocks(blocks, successions);
            }
        }
        if next.parameters.confirmation_window_ms != previous.confirmation_window_ms {
            state.proposals.clear();
        }
        if next.parameters.report_max_age_ms > previous.report_max_age_ms
            && let Some(released_at_ms) = state
                .batch_time_ms
                .checked_sub(previous.report_max_age_ms + 1)
        {
            let blocks = self.configuration.layout.blocks();
            state.releases.extend(blocks.map(|block| Release {
                block,
                released_at_ms,
            }));
            // The sort is stable, so a block's own release comes first and stays.
            state.releases.sort_by_key(|release| release.block);
            state.releases.dedup_by_key(|release| release.block);
        }
        state
            .blocks
            .resize(next.layout.block_count() as usize, BlockRecord::Silent);
        state
            .trains
            .resize_with(next.train_count as usize, Default::default);
        self.configuration = next.clone();
        self.begin_batch(self.state.batch_time_ms);
    }

    fn retire_block(&mut self, succession: &Succession) {
        let (state, layout, block) = (
            &mut self.state,
            &self.configuration.layout,
            succession.retired,
        );
        match state
            .successions
            .binary_search_by_key(&block, |it| it.retired)
        {
            Ok(index) => {
                state.successions[index]
                    .successors
                    .extend(&succession.successors);
                state.successions[index].is_complete = succession.is_complete;
            }
            Err(index) => state.successions.insert(index, succession.clone()),
        }
        state
            .trains
            .iter_mut()
            .for_each(|record| record.permit.retain(|&it| it != block));
        state.passages.retain(|passage| passage.block != block);
        state.tickets.retain(|ticket| {
            ticket
                .entries
                .iter()
                .all(|it| layout.segment_block(it.segment) != block)
        });
        state.yield_orders.retain(|order| order.block != block);
        state.switches.retain(|record| record.block != block);
    }

    /// `block`, and the blocks that follow it through any number of successions.
    fn list_descendants(&self, block: BlockId) -> BTreeSet<BlockId> {
        let mut blocks = BTreeSet::from([block]);
        for succession in &self.state.successions {
            if blocks.contains(&succession.retired) {
                blocks.extend(&succession.successors);
            }
        }
        blocks
    }

    /// Returns `restriction` as it is stored, once it has passed the block list checks.
    pub(super) fn redirect_stop(&self, restriction: &Restriction) -> Result<Restriction, Refusal> {
        let Restriction::StopBlocks { blocks: named } = restriction else {
            return Ok(restriction.clone());
        };
        let descendants =
            BTreeSet::from_iter(named.iter().flat_map(|&it| self.list_descendants(it)));
        let blocks = Vec::from_iter(descendants.into_iter().filter(|&it| self.block_exists(it)));
        refuse_if(blocks.is_empty(), Refusal::UnknownBlock { block: named[0] })?;
        refuse_if(
            blocks.len() > MAX_RESTRICTION_BLOCK_COUNT,
            Refusal::TooManyBlocks,
        )?;
        Ok(Restriction::StopBlocks { blocks })
    }

    pub(super) fn list_removed_blocks(&self, restriction: &Restriction) -> Vec<BlockId> {
        let is_removed = |block: &BlockId| {
            let descendants = self.list_descendants(*block);
            self.state
                .successions
                .iter()
                .any(|it| !it.is_complete && descendants.contains(&it.retired))
        };
        Vec::from_iter(
            get_blocks(restriction)
                .unwrap_or_default()
                .iter()
                .copied()
                .filter(is_removed),
        )
    }

    pub(super) fn execute_recovery(&mut self, recovery: Recovery) {
        self.state.next_serial.epoch = recovery.epoch;
        self.state.proposals.clear();
        self.state.tickets.clear();
        self.fence_blocks(recovery.fence_duration_ms);
        self.state.min_command_ms = self.state.batch_time_ms.saturating_add(1);
        self.recover_switches(recovery.may_have_lost_answers);
        self.impose_recovery_stop(Restriction::StopAll, Recovery::STOP_REASON);
        if !recovery.may_have_lost_answers {
            return;
        }
        let trains = (0..self.configuration.train_count).map(TrainId);
        self.state.unconfirmed_trains =
            Vec::from_iter((trains.clone()).filter(|&it| !self.get_train(it).path.is_empty()));
        for train in trains {
            self.withdraw_on_sight(train);
            let passages = self.list_passages(train).into_iter().map(|it| it.block);
            let blocks = BTreeSet::from_iter(passages.chain(self.get_train(train).permit.clone()));
            if !blocks.is_empty() {
                let blocks = blocks.into_iter().collect();
                self.impose_recovery_stop(
                    Restriction::StopBlocks { blocks },
                    Recovery::ON_SIGHT_REASON,
                );
            }
        }
    }

    fn impose_recovery_stop(&mut self, restriction: Restriction, reason: &str) {
        let mut ids = (0..=u32::MAX).rev().map(RestrictionId);
        let id = (ids.find(|&id| self.find_restriction(id).is_err()))
            .expect("quotas leave an identifier unused");
        self.store_restriction(None, id, restriction, reason);
    }
}
