//! Validates withholdings, tickets and yield orders.

use std::collections::BTreeSet;

use super::{SnapshotError, Validation};
use crate::{
    CLAIM_DURATION_MS, Configuration, MAX_CLAIM_EXPIRY_COUNT, MAX_PATH_LENGTH, Snapshot,
    TICKET_LIFETIME_MS, TrainId, TrainStatus,
};

impl Snapshot {
    pub(super) fn validate_withholdings(&self, configuration: &Configuration) -> Validation {
        let (layout, parameters) = (&configuration.layout, &configuration.parameters);
        require!(
            (self.withholdings).is_sorted_by(|left, right| left.block < right.block),
            "withholdings are not in strictly ascending order"
        );
        let max_age_ms = parameters.removal_wait_ms
            + parameters.max_batch_step_ms
            + parameters.report_max_age_ms;
        for withholding in &self.withholdings {
            require!(
                (withholding.train.0 as usize) < self.trains.len()
                    && layout.contains_segment(withholding.segment)
                    && layout.segment_block(withholding.segment) == withholding.block
                    && !self.is_retired(withholding.block)
                    && self.is_recent(withholding.since_ms, max_age_ms),
                "{withholding:?} has an invalid train, segment or time"
            );
        }
        Ok(())
    }

    pub(super) fn validate_tickets(&self, configuration: &Configuration) -> Validation {
        let layout = &configuration.layout;
        require!(
            (self.tickets).is_sorted_by(|left, right| left.train < right.train),
            "tickets are not in strictly ascending order"
        );
        let mut numbers = BTreeSet::new();
        for ticket in &self.tickets {
            require!(
                self.is_active(ticket.train)
                    && ticket.number < self.ticket_count
                    && numbers.insert(ticket.number),
                "{ticket:?} has an invalid train or number"
            );
            let is_live_claim =
                |time_ms| self.is_recent(time_ms, CLAIM_DURATION_MS << ticket.expiry_count);
            require!(
                self.is_recent(ticket.renewed_at_ms, TICKET_LIFETIME_MS)
                    && ticket.expiry_count <= MAX_CLAIM_EXPIRY_COUNT
                    && ticket.claimed_at_ms.is_none_or(is_live_claim),
                "{ticket:?} has expired"
            );
            let blocks: BTreeSet<_> = (ticket.entries.iter())
                .filter(|entry| layout.contains_segment(entry.segment))
                .map(|entry| layout.segment_block(entry.segment))
                .filter(|&block| !self.is_retired(block))
                .collect();
            require!(
                blocks.len() == ticket.entries.len()
                    && (1..=MAX_PATH_LENGTH).contains(&blocks.len()),
                "{ticket:?} has an unknown or repeated block, or an invalid length"
            );
        }
        Ok(())
    }

    pub(super) fn validate_yield_orders(&self) -> Validation {
        require!(
            (self.yield_orders).is_sorted_by(|left, right| left.train < right.train),
            "yield orders are not in strictly ascending order"
        );
        for order in &self.yield_orders {
            require!(
                self.is_active(order.train)
                    && order.block.index() < self.blocks.len()
                    && !self.is_retired(order.block)
                    && (order.leader).is_none_or(|it| it != order.train && self.is_active(it)),
                "{order:?} has an invalid train, block or leader"
            );
        }
        Ok(())
    }

    fn is_active(&self, train: TrainId) -> bool {
        (self.trains.get(train.0 as usize))
            .is_some_and(|record| record.status == TrainStatus::Active)
    }

    pub(super) fn is_recent(&self, time_ms: u64, max_age_ms: u64) -> bool {
        (self.batch_time_ms.checked_sub(time_ms)).is_some_and(|age_ms| age_ms <= max_age_ms)
    }
}
