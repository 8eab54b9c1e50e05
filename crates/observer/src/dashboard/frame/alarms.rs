//! The alarms of a frame.
//!
//! An occupancy in a train's path, beyond a clear block ahead of it, is an alarm unless the train
//! has a passage there. That is checked in every batch, and stays listed for 30 s after it ends. A
//! disturbed sensor raises no alarm while its block is fenced.

use std::collections::BTreeMap;

use serde::Serialize;
use vumara_authority::{BlockId, BlockRecord, Fence, TrainId};

use super::{Frame, OccupancyTracker};
use crate::dashboard::trains::iter_occupancies_ahead;

/// How long the alarm of an occupancy ahead of a train outlasts it, so that a short one is seen.
const ALARM_RETENTION_MS: u64 = 30_000;

/// In descending order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Alarm {
    /// Occupied inside a train's path, beyond a clear block ahead of the train.
    OccupancyAhead,
    /// Occupied, though no train holds the block or has just released it.
    UnexpectedOccupancy,
    SwitchTrailed,
    SwitchWronglySet,
    SwitchUndetected,
    /// A command has been pending for too long.
    SwitchOverdue,
    /// It was `OccupancyAhead` within `ALARM_RETENTION_MS`.
    RecentOccupancyAhead,
    Disturbed,
    ControllerSilent,
    Silent,
    SwitchClamped,
}

impl Frame {
    pub(super) fn list_path(&self, train: TrainId) -> Vec<BlockId> {
        let segments = self.snapshot.trains[train.0 as usize].path.iter();
        segments.map(|&it| self.layout.segment_block(it)).collect()
    }

    fn has_passage(&self, train: TrainId, block: BlockId) -> bool {
        (self.snapshot.passages)
            .binary_search_by_key(&(train, block), |it| (it.train, it.block))
            .is_ok()
    }

    /// `tracker` has the batches since `previous`.
    pub(super) fn collect_occupancies_ahead(
        &self,
        previous: Option<&Self>,
        tracker: OccupancyTracker,
    ) -> BTreeMap<BlockId, u64> {
        let now_ms = self.batch.time_ms;
        let mut occupancies = tracker.occupied_at_ms;
        // Dispatchers who permit a passage know of the occupancy.
        occupancies
            .retain(|&(train, block), _| !previous.is_some_and(|it| it.has_passage(train, block)));
        for train in (0..self.snapshot.trains.len() as u32).map(TrainId) {
            let path = self.list_path(train);
            let indexes = iter_occupancies_ahead(path.iter().map(|&it| self.get_detection(it)));
            occupancies.extend(indexes.map(|index| ((train, path[index]), now_ms)));
        }
        let mut times_ms = (previous.map(|it| it.occupied_ahead_at_ms.clone())).unwrap_or_default();
        for ((train, block), time_ms) in occupancies {
            if !self.has_passage(train, block) {
                let last_ms = times_ms.entry(block).or_default();
                *last_ms = time_ms.max(*last_ms);
            }
        }
        times_ms.retain(|&block, time_ms| {
            now_ms.abs_diff(*time_ms) <= ALARM_RETENTION_MS && !self.layout.is_retired(block)
        });
        times_ms
    }

    fn find_fence(&self, block: BlockId) -> Option<&Fence> {
        let fences = &self.snapshot.fences;
        Some(&fences[fences.binary_search_by_key(&block, |it| it.block).ok()?])
    }

    /// Whether only a recovery's fence is known to keep `block` from being clear (rule 28). That is no
    /// alarm, unless the sensor has not reported in this epoch, or since the fence could end.
    pub(super) fn is_fenced(&self, block: BlockId) -> bool {
        let min_end_ms = (self.snapshot.batch_time_ms).saturating_sub(self.report_max_age_ms);
        self.snapshot.blocks[block.index()] == BlockRecord::Disturbed
            && (self.find_fence(block)).is_some_and(|it| it.ends_at_ms >= Some(min_end_ms))
    }

    pub(super) fn find_alarm(&self, block: BlockId) -> Option<Alarm> {
        let is_just_released = || {
            (self.snapshot.releases)
                .binary_search_by_key(&block, |release| release.block)
                .is_ok()
        };
        let occupied_ahead_at_ms = self.occupied_ahead_at_ms.get(&block);
        match self.snapshot.blocks[block.0 as usize] {
            BlockRecord::Occupied if occupied_ahead_at_ms == Some(&self.batch.time_ms) => {
                Some(Alarm::OccupancyAhead)
            }
            BlockRecord::Silent => Some(Alarm::Silent),
            BlockRecord::Disturbed if self.is_fenced(block) => None,
            BlockRecord::Disturbed if self.find_fence(block).is_some() => Some(Alarm::Silent),
            BlockRecord::Disturbed => Some(Alarm::Disturbed),
            BlockRecord::Occupied
                if self.holders[block.0 as usize].is_none() && !is_just_released() =>
            {
                Some(Alarm::UnexpectedOccupancy)
            }
            _ => occupied_ahead_at_ms.map(|_| Alarm::RecentOccupancyAhead),
        }
    }

    pub(super) fn list_sensor_alarms(&self) -> Vec<(Alarm, BlockId)> {
        let find_alarm = |block| Some((self.find_alarm(block)?, block));
        self.layout.blocks().filter_map(find_alarm).collect()
    }
}
