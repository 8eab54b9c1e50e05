//! Rule 27: changes, and the transitive closure of `successions`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vumara_authority::{
    BlockId, ChangeConflict as Conflict, Configuration, DispatcherId, MAX_INHERITED_BLOCK_COUNT,
    MAX_STORED_RESTRICTION_BLOCK_COUNT, Parameters, Restriction, RestrictionId, Succession,
    TrainId,
};

use crate::{
    relation::{group_distinct, refuse_first, refuse_minimum},
    schema::{Database, Observation, project_coverage},
    switches::SwitchLayout,
};

/// One update of a restriction's block list. Deletes sort before inserts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Operation {
    Delete,
    Insert,
}

/// The distinct updates of each restriction that inherits, in ascending order.
type Inheritance = BTreeMap<RestrictionId, Vec<(Operation, BlockId)>>;

fn count_deletes(updates: &[(Operation, BlockId)]) -> usize {
    updates.partition_point(|&(operation, _)| operation == Operation::Delete)
}

impl Database {
    pub fn execute_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), Conflict> {
        self.check_successions(successions)?;
        let inheritance = self.select_inheritance(successions);
        self.check_limits(&inheritance, &next.parameters)?;

        self.inherit_restrictions(inheritance);
        self.inherit_covers(successions);
        (self.fences).insert_added(&self.configuration.layout, &next.layout);
        self.retire_blocks(successions);
        let previous = self.configuration.parameters;
        if next.parameters.confirmation_window_ms != previous.confirmation_window_ms {
            self.proposes = Default::default();
        }
        if next.parameters.report_max_age_ms > previous.report_max_age_ms {
            self.discard_stale_tuples();
        }
        if !Arc::ptr_eq(&self.configuration.layout, &next.layout) {
            self.switch_layout = Arc::new(SwitchLayout::project_layout(&next.layout));
        }
        self.configuration = next.clone();
        self.withholdings
            .delete_expired(self.time_ms, &next.parameters);
        Ok(())
    }

    /// Checks 1 to 3. A violation tuple is ranked by check number and block.
    fn check_successions(&self, successions: &[Succession]) -> Result<(), Conflict> {
        let blocks = (successions.iter().map(|tuple| tuple.retired))
            .filter(|&block| !self.is_retired(block));
        let not_closed = (blocks.clone())
            .filter(|&block| self.select_closure(block, None).is_none())
            .map(|block| ((1, block), Conflict::BlockNotClosed { block }));
        let held = blocks.filter_map(|block| {
            let holder = self.select_holder(block)?;
            Some(((2, block), Conflict::BlockHeld { block, holder }))
        });
        refuse_minimum(not_closed.chain(held))?;
        let update_count = (successions.iter())
            .map(|tuple| {
                self.covers
                    .select(tuple.retired)
                    .len()
                    .saturating_mul(1 + tuple.successors.len())
            })
            .fold(0, usize::saturating_add);
        refuse_first([(
            update_count > MAX_INHERITED_BLOCK_COUNT,
            Conflict::TooManyInheritedBlocks,
        )])
    }

    /// Joins `successions` with `covers` on the retired block.
    fn select_inheritance(&self, successions: &[Succession]) -> Inheritance {
        group_distinct(successions.iter().flat_map(|tuple| {
            let updates = (tuple.successors.iter())
                .map(|&block| (Operation::Insert, block))
                .chain(
                    tuple
                        .is_complete
                        .then_some((Operation::Delete, tuple.retired)),
                );
            (self.covers.select(tuple.retired).iter())
                .flat_map(move |&(_, id)| updates.clone().map(move |update| (id, update)))
        }))
    }

    /// Checks 4 and 5.
    fn check_limits(&self, inheritance: &Inheritance, next: &Parameters) -> Result<(), Conflict> {
        refuse_minimum(inheritance.iter().filter_map(|(&id, updates)| {
            let (blocks, _) = project_coverage(&self.restrictions.get(&id)?.restriction)?;
            let block_count = blocks.len() + updates.len() - 2 * count_deletes(updates);
            (block_count > MAX_STORED_RESTRICTION_BLOCK_COUNT)
                .then_some((id, Conflict::RestrictionTooLarge { id }))
        }))?;
        let exceeds_quota = (0..self.configuration.dispatcher_count)
            .map(DispatcherId)
            .any(|dispatcher| {
                self.owns.select(dispatcher).len() > next.max_restrictions_per_dispatcher as usize
                    || self.proposes.count_live(dispatcher, self.time_ms)
                        > next.max_proposals_per_dispatcher as usize
            });
        refuse_first([(exceeds_quota, Conflict::QuotaExceeded)])
    }

    fn inherit_restrictions(&mut self, inheritance: Inheritance) {
        for (id, updates) in inheritance {
            if let Some(record) = Arc::make_mut(&mut self.restrictions).get_mut(&id)
                && let Restriction::Closure { blocks }
                | Restriction::StopBlocks { blocks }
                | Restriction::SpeedLimit { blocks, .. } = &mut Arc::make_mut(record).restriction
            {
                let (deletes, inserts) = updates.split_at(count_deletes(&updates));
                let mut deleted = deletes.iter().map(|&(_, block)| block).peekable();
                blocks.retain(|block| deleted.next_if_eq(block).is_none());
                // A successor is a new block, so it is greater than every stored one.
                blocks.extend(inserts.iter().map(|&(_, block)| block));
            }
        }
    }

    fn inherit_covers(&mut self, successions: &[Succession]) {
        let inherited = group_distinct(successions.iter().flat_map(|tuple| {
            let covers = self.covers.select(tuple.retired);
            (tuple.successors.iter())
                .flat_map(move |&block| covers.iter().map(move |&cover| (block, cover)))
        }));
        for (block, covers) in inherited {
            self.covers.replace_group(block, &covers);
        }
        for tuple in successions.iter().filter(|tuple| tuple.is_complete) {
            self.covers.delete_group(tuple.retired);
        }
    }

    /// Stores `successions`, and deletes the tuples of trains and switches that refer to a retired block.
    fn retire_blocks(&mut self, successions: &[Succession]) {
        for tuple in successions {
            let stored = self.select_successors(tuple.retired);
            let successors = [stored, &tuple.successors].concat();
            self.successions.upsert(
                tuple.retired,
                Arc::new(Succession {
                    successors,
                    ..*tuple
                }),
            );
            self.tickets
                .delete_references(tuple.retired, &self.configuration.layout);
            self.switches.delete_record(tuple.retired);
        }
        let is_retired = |block| self.successions.get(block).is_some();
        for train in (0..self.configuration.train_count).map(TrainId) {
            while let Some(&block) = self
                .permits
                .select(train)
                .iter()
                .find(|&&block| is_retired(block))
            {
                self.permits.delete(train, &block);
            }
            self.passages.delete_where(train, is_retired);
            if self
                .yields
                .get(train)
                .is_some_and(|order| is_retired(order.block))
            {
                self.yields.delete(train);
            }
        }
    }

    /// Step 4. `observed`, `released` and `switches` keep stale tuples, which a higher age limit would make fresh.
    fn discard_stale_tuples(&mut self) {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        let Some(stale_ms) = self.time_ms.saturating_sub(max_age_ms).checked_sub(1) else {
            return;
        };
        for block in self.configuration.layout.blocks() {
            if matches!(self.observed.get(block), Some(Observation::Clear(date)) if date.to_ms() <= stale_ms)
            {
                self.observed.delete(block);
            }
            if (self.switches.get_observation(block))
                .is_some_and(|(date, _)| date.to_ms() <= stale_ms)
            {
                self.switches.delete_observation(block);
            }
            if self
                .released
                .get(block)
                .is_none_or(|time| time.to_ms() < stale_ms)
            {
                self.released.upsert(block, stale_ms.into());
            }
        }
    }

    pub fn is_retired(&self, block: BlockId) -> bool {
        self.successions.get(block).is_some()
    }

    fn select_successors(&self, block: BlockId) -> &[BlockId] {
        self.successions
            .get(block)
            .map_or(&[], |tuple| &tuple.successors)
    }

    /// Returns `blocks` and all that follow them through any number of successions.
    fn select_reachable(&self, blocks: &[BlockId]) -> BTreeSet<BlockId> {
        let mut reachable = BTreeSet::from_iter(blocks.iter().copied());
        let mut pending = blocks.to_vec();
        while let Some(block) = pending.pop() {
            let successors = self.select_successors(block).iter();
            pending.extend(successors.filter(|&&successor| reachable.insert(successor)));
        }
        reachable
    }

    /// Replaces each retired block among `blocks` with the existing blocks that follow it.
    pub fn resolve_blocks(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let reachable = self.select_reachable(blocks).into_iter();
        reachable.filter(|&block| !self.is_retired(block)).collect()
    }

    /// Returns those of `blocks` from which an incomplete succession is reachable.
    pub fn select_removed_blocks(&self, blocks: &[BlockId]) -> Vec<BlockId> {
        let mut removed = BTreeSet::new();
        // A successor is greater than its retired block, so descending order is topological.
        for block in self.select_reachable(blocks).into_iter().rev() {
            if let Some(tuple) = self.successions.get(block)
                && (!tuple.is_complete
                    || tuple.successors.iter().any(|next| removed.contains(next)))
            {
                removed.insert(block);
            }
        }
        blocks
            .iter()
            .copied()
            .filter(|block| removed.contains(block))
            .collect()
    }
}
