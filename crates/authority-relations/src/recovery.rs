//! Rule 28.

use std::collections::BTreeSet;

use vumara_authority::{Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId};

use crate::schema::{Database, Observation};

impl Database {
    pub fn execute_recovery(&mut self, recovery: Recovery) {
        self.next_serial.epoch = recovery.epoch;
        self.proposes = Default::default();
        self.tickets = Default::default();
        self.min_command_ms = self.time_ms.saturating_add(1);
        self.recover_switches(recovery.may_have_lost_answers);

        self.fences.duration_ms = recovery.fence_duration_ms;
        for block in self.configuration.layout.blocks() {
            if !self.is_retired(block) {
                self.fences.upsert(block, None);
            }
            if self.is_clear(block) {
                self.observed.upsert(block, Observation::Disturbed);
            }
        }

        let mut stops = vec![(Restriction::StopAll, Recovery::STOP_REASON)];
        if recovery.may_have_lost_answers {
            self.unconfirmed = Default::default();
            for train in (0..self.configuration.train_count).map(TrainId) {
                if self.is_registered(train) {
                    self.unconfirmed.upsert(train, ());
                }
                self.withdraw_on_sight(train);
                let blocks: BTreeSet<_> = (self.passages.select(train).iter())
                    .map(|tuple| tuple.block)
                    .chain(self.permits.select(train).iter().copied())
                    .collect();
                if !blocks.is_empty() {
                    let blocks = Vec::from_iter(blocks);
                    stops.push((
                        Restriction::StopBlocks { blocks },
                        Recovery::ON_SIGHT_REASON,
                    ));
                }
            }
        }
        let unused_ids: Vec<_> = ((0..=u32::MAX).rev().map(RestrictionId))
            .filter(|id| !self.restrictions.contains_key(id))
            .take(stops.len())
            .collect();
        for (id, (restriction, reason)) in unused_ids.into_iter().zip(stops) {
            let creation = self.allocate_creation(None, false);
            self.insert_restriction(RestrictionRecord {
                id,
                owner: Recovery::OWNER,
                restriction,
                creation,
            });
            self.texts.set_reason(id, reason);
        }
    }
}
