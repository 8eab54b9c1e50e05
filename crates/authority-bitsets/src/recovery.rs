//! The beginning of an epoch (rule 28).

use crate::BitsetAuthority;
use crate::mask::has_bit;
use std::collections::{BTreeMap, BTreeSet};
use vumara_authority::{Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId};

impl BitsetAuthority {
    pub(crate) fn is_unconfirmed(&self, train: TrainId) -> bool {
        (self.unconfirmed_trains.get(train.0 as usize / 64))
            .is_some_and(|word| has_bit(*word, train.0 as usize % 64))
    }

    /// `trains` are in ascending order.
    pub(crate) fn replace_unconfirmed_trains(&mut self, trains: &[TrainId]) {
        self.unconfirmed_trains = vec![0; trains.last().map_or(0, |it| it.0 as usize / 64 + 1)];
        for train in trains {
            self.unconfirmed_trains[train.0 as usize / 64] |= 1 << (train.0 % 64);
        }
    }

    pub(crate) fn run_recovery(&mut self, recovery: Recovery) {
        self.next_serial.epoch = recovery.epoch;
        self.proposals.iter_mut().for_each(BTreeMap::clear);
        self.min_command_ms = self.time_ms.saturating_add(1);
        self.recover_switches(recovery.may_have_lost_answers);
        self.fence_all_blocks(recovery.fence_duration_ms);
        if recovery.may_have_lost_answers {
            let registered = ((0..).map(TrainId).zip(&self.trains))
                .filter_map(|(train, record)| (!record.path.is_empty()).then_some(train));
            self.replace_unconfirmed_trains(&Vec::from_iter(registered));
        }
        let mut stops = vec![(Restriction::StopAll, Recovery::STOP_REASON)];
        for train in (0..self.configuration.train_count).map(TrainId) {
            self.tickets.remove(train, &mut self.planes);
            if !recovery.may_have_lost_answers {
                continue;
            }
            self.withdraw_on_sight(train);
            let record = &self.trains[train.0 as usize];
            let passage_blocks = record.list_passages().iter().map(|passage| passage.block);
            let blocks = Vec::from_iter(BTreeSet::from_iter(
                passage_blocks.chain(record.iter_permit()),
            ));
            if !blocks.is_empty() {
                stops.push((
                    Restriction::StopBlocks { blocks },
                    Recovery::ON_SIGHT_REASON,
                ));
            }
        }
        let unused_ids = ((0..=u32::MAX).rev().map(RestrictionId))
            .filter(|id| !self.restrictions.entries.contains_key(id));
        for ((restriction, reason), id) in Vec::from_iter(stops.into_iter().zip(unused_ids)) {
            let creation = self.issue_creation(None, false);
            let record = RestrictionRecord {
                id,
                owner: Recovery::OWNER,
                restriction,
                creation,
            };
            self.restrictions.insert(&record, &mut self.planes);
            self.texts.set_reason(id, reason);
        }
    }
}
