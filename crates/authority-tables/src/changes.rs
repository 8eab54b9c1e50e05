//! Changes of the configuration (rule 27).

use std::collections::BTreeMap;

use vumara_authority::{
    ChangeConflict, Configuration, DispatcherId, MAX_INHERITED_BLOCK_COUNT,
    MAX_STORED_RESTRICTION_BLOCK_COUNT, Parameters, RestrictionId, Succession,
};

use crate::restrictions::Inheritance;
use crate::{ProposalTable, SwitchTable, Tables, WithholdingTable};

impl Tables {
    pub(crate) fn execute_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.check_retirements(successions)?;
        let inheritances = self.plan_inheritances(successions)?;
        self.check_quotas(&next.parameters)?;

        let time_ms = self.batch_time_ms;
        let mut proposals = self.proposals.export_records(time_ms);
        if next.parameters.confirmation_window_ms
            != self.configuration.parameters.confirmation_window_ms
        {
            proposals.clear();
        }
        self.proposals = ProposalTable::from_records(next, &proposals);
        if next.parameters != self.configuration.parameters {
            let withholdings = self.withholdings.export_records(time_ms);
            self.withholdings = WithholdingTable::from_records(&next.parameters, &withholdings);
        }
        self.blocks.set_configuration(next, time_ms);
        self.trains.grow_to(next);
        self.tickets.set_layout(&next.layout);
        self.restrictions.grow_to(next);
        for (id, inheritance) in inheritances {
            self.restrictions.inherit_blocks(id, &inheritance);
        }
        if self.fences.duration_ms > 0 {
            let kept_count = self.configuration.layout.block_count() as usize;
            for block in next.layout.blocks().skip(kept_count) {
                self.fences.store_fence(block);
            }
        }
        self.configuration = next.clone();
        self.retire_blocks(successions);
        let mut switch_records = self.switches.export_records(time_ms);
        switch_records.retain(|record| self.contains_block(record.block));
        self.switches = SwitchTable::from_records(next, switch_records);
        Ok(())
    }

    fn check_retirements(&self, successions: &[Succession]) -> Result<(), ChangeConflict> {
        let newly_retired = (successions.iter().map(|succession| succession.retired))
            .filter(|&block| !self.successions.is_retired(block));
        for block in newly_retired.clone() {
            if self.restrictions.get_effect(block).closure.is_none() {
                return Err(ChangeConflict::BlockNotClosed { block });
            }
        }
        for block in newly_retired {
            if let Some(holder) = self.find_holder(block) {
                return Err(ChangeConflict::BlockHeld { block, holder });
            }
        }
        Ok(())
    }

    /// Returns what each restriction that covers a block of `successions` gains and loses.
    fn plan_inheritances(
        &self,
        successions: &[Succession],
    ) -> Result<BTreeMap<RestrictionId, Inheritance>, ChangeConflict> {
        let mut inheritances = BTreeMap::<_, Inheritance>::new();
        let mut update_count = 0;
        for succession in successions {
            for id in self.restrictions.list_covering_ids(succession.retired) {
                update_count += 1 + succession.successors.len();
                if update_count > MAX_INHERITED_BLOCK_COUNT {
                    return Err(ChangeConflict::TooManyInheritedBlocks);
                }
                let inheritance = inheritances.entry(id).or_default();
                inheritance.added_blocks.extend(&succession.successors);
                if succession.is_complete {
                    inheritance.removed_blocks.push(succession.retired);
                }
            }
        }
        for (&id, inheritance) in &mut inheritances {
            inheritance.added_blocks.sort_unstable();
            inheritance.added_blocks.dedup();
            let kept_count = self.restrictions.count_blocks(id) - inheritance.removed_blocks.len();
            if kept_count + inheritance.added_blocks.len() > MAX_STORED_RESTRICTION_BLOCK_COUNT {
                return Err(ChangeConflict::RestrictionTooLarge { id });
            }
        }
        Ok(inheritances)
    }

    fn check_quotas(&self, parameters: &Parameters) -> Result<(), ChangeConflict> {
        for dispatcher in (0..self.configuration.dispatcher_count).map(DispatcherId) {
            let restriction_count = self.restrictions.get_owned_count(dispatcher);
            let proposal_count = self.proposals.count_live(dispatcher, self.batch_time_ms);
            if restriction_count > parameters.max_restrictions_per_dispatcher
                || proposal_count > parameters.max_proposals_per_dispatcher as usize
            {
                return Err(ChangeConflict::QuotaExceeded);
            }
        }
        Ok(())
    }

    /// Stores `successions`, and deletes their blocks from permits, passages, tickets and yield orders.
    fn retire_blocks(&mut self, successions: &[Succession]) {
        for succession in successions {
            self.successions.merge_succession(succession);
            self.tickets.delete_by_block(succession.retired);
        }
        let is_retired = |block| self.successions.is_retired(block);
        self.trains.remove_from_all_permits(is_retired);
        for passage in self.passages.export_records() {
            if is_retired(passage.block) {
                self.passages.delete_passages(passage.train, is_retired);
            }
        }
        for order in self.yield_orders.export_records() {
            if is_retired(order.block) {
                self.yield_orders.delete_order(order.train);
            }
        }
    }
}
