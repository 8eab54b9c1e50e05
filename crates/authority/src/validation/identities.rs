//! Validates serials and successions.

use std::collections::BTreeSet;

use super::{SnapshotError, Validation};
use crate::{Snapshot, TrainId, TrainStatus};

impl Snapshot {
    pub(super) fn validate_serials(&self) -> Validation {
        require!(
            (self.lifted_buckets).is_sorted_by(|left, right| left < right),
            "lifted buckets are not in strictly ascending order"
        );
        require!(
            (self.removals).is_sorted_by(|left, right| left.train < right.train)
                && (self.removals.last())
                    .is_none_or(|it| (it.train.0 as usize) < self.trains.len()),
            "removals are not in strictly ascending order, or name an unknown train"
        );
        for (train, record) in (0..).map(TrainId).zip(&self.trains) {
            require!(
                record.status == TrainStatus::Active || self.find_removal(train).is_some(),
                "train={} has status={:?} without a removal",
                train.0,
                record.status
            );
        }
        let mut numbers = BTreeSet::new();
        let creations = (self.restrictions.iter().map(|record| record.creation))
            .chain(self.removals.iter().map(|removal| removal.creation));
        for creation in creations {
            require!(
                creation.serial.number < self.next_serial.number
                    && numbers.insert(creation.serial.number)
                    && creation.time_ms <= self.batch_time_ms,
                "{creation:?} is repeated, or not before next_serial={}",
                self.next_serial
            );
        }
        Ok(())
    }

    pub(super) fn validate_successions(&self) -> Validation {
        require!(
            (self.successions).is_sorted_by(|left, right| left.retired < right.retired),
            "successions are not in strictly ascending order"
        );
        for succession in &self.successions {
            let blocks = || std::iter::once(&succession.retired).chain(&succession.successors);
            require!(
                blocks().is_sorted_by(|left, right| left < right)
                    && blocks().all(|block| block.index() < self.blocks.len()),
                "{succession:?} has an unknown block, or successors that do not ascend from it"
            );
        }
        Ok(())
    }
}
