//! The alarms of a frame.
//!
//! An occupancy in a train's path, beyond a clear block ahead of it, is an alarm unless the train
//! has a passage there. That is checked in every batch, and stays listed for 30 s after it ends. A
//! fenced block raises no alarm while its sensor reports `Clear`.
//!
//! Trains run on during an outage, and their sensors' reports then arrive in any order. So an
//! occupancy in the first 5 s after one is an alarm only if the train is still behind it afterwards.

use std::collections::BTreeMap;

use serde::Serialize;
use vumara_authority::{BlockId, BlockRecord, ClaimKind, Fence, SegmentId, Snapshot, TrainId};

use super::{Frame, OccupancyTracker};
use crate::dashboard::STALE_AGE_MS;
use crate::dashboard::trains::{find_front, iter_occupancies_ahead};

/// How long the alarm of an occupancy ahead of a train outlasts it, so that a short one is seen.
pub const ALARM_RETENTION_MS: u64 = 30_000;
/// How long the sensors may take after an outage to report what has changed during it.
const REPORT_DELAY_MS: u64 = 5_000;

/// What a frame retains of earlier occupancies. Each time is that of a batch.
#[derive(Default)]
pub(super) struct Occupancies {
    /// When each block was last occupied ahead of its train.
    ahead_at_ms: BTreeMap<BlockId, u64>,
    /// When an outage ended, for `REPORT_DELAY_MS`.
    pub outage_end_ms: Option<u64>,
    /// The occupancies ahead of each train since then.
    deferred_at_ms: BTreeMap<(TrainId, BlockId), u64>,
    /// When an occupancy ended on a segment that its train still holds.
    pub vacated_at_ms: BTreeMap<(TrainId, SegmentId), u64>,
}

/// A sensor's last report, which the state does not keep under a fence.
#[derive(Clone, Copy)]
pub(super) struct FencedReport {
    /// The logical time of the first frame after it, or of the first frame with a fence.
    seen_at_ms: u64,
    is_disturbed: bool,
}

impl FencedReport {
    pub fn collect(
        snapshot: &Snapshot,
        previous: Option<&Frame>,
        tracker: &OccupancyTracker,
    ) -> Vec<Self> {
        if snapshot.fences.is_empty() {
            return Vec::new();
        }
        let create_report = |is_disturbed| Self {
            seen_at_ms: snapshot.batch_time_ms,
            is_disturbed,
        };
        let mut reports = previous.map_or_else(Vec::new, |it| it.fenced_reports.clone());
        reports.resize(snapshot.blocks.len(), create_report(false));
        for (block, &is_disturbed) in &tracker.disturbances {
            reports[block.index()] = create_report(is_disturbed);
        }
        reports
    }
}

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

    /// Returns whether `train` holds `block` ahead of its front.
    fn is_ahead(&self, train: TrainId, block: BlockId) -> bool {
        let path = self.list_path(train);
        let front = find_front(path.iter().map(|&it| self.get_detection(it)));
        path.iter().skip(front.index + 1).any(|&it| it == block)
    }

    /// `tracker` has the batches since `previous`.
    pub(super) fn collect_occupancies(
        &self,
        previous: Option<&Self>,
        tracker: OccupancyTracker,
    ) -> Occupancies {
        let (now_ms, empty) = (self.batch.time_ms, Occupancies::default());
        let earlier = previous.map_or(&empty, |it| &it.occupancies);
        let mut occupancies = tracker.occupied_at_ms;
        // Dispatchers who permit a passage know of the occupancy.
        occupancies
            .retain(|&(train, block), _| !previous.is_some_and(|it| it.has_passage(train, block)));
        for train in (0..self.snapshot.trains.len() as u32).map(TrainId) {
            let path = self.list_path(train);
            let indexes = iter_occupancies_ahead(path.iter().map(|&it| self.get_detection(it)));
            occupancies.extend(indexes.map(|index| ((train, path[index]), now_ms)));
        }
        let outage_end_ms = previous
            .is_some_and(|it| it.batch.time_ms.abs_diff(now_ms) > STALE_AGE_MS)
            .then_some(now_ms)
            .or(earlier
                .outage_end_ms
                .filter(|it| it.abs_diff(now_ms) <= REPORT_DELAY_MS));
        let mut deferred_at_ms = earlier.deferred_at_ms.clone();
        deferred_at_ms.retain(|&(train, block), _| self.is_ahead(train, block));
        if outage_end_ms.is_some() {
            let is_new = |&(_, block): &_, _: &mut _| !earlier.ahead_at_ms.contains_key(&block);
            deferred_at_ms.extend(occupancies.extract_if(.., is_new));
        } else {
            deferred_at_ms.append(&mut occupancies);
            std::mem::swap(&mut deferred_at_ms, &mut occupancies);
        }
        let mut ahead_at_ms = earlier.ahead_at_ms.clone();
        for ((train, block), time_ms) in occupancies {
            if !self.has_passage(train, block) {
                let last_ms = ahead_at_ms.entry(block).or_default();
                *last_ms = time_ms.max(*last_ms);
            }
        }
        let is_recent = |time_ms: u64| now_ms.abs_diff(time_ms) <= ALARM_RETENTION_MS;
        ahead_at_ms.retain(|&block, time_ms| is_recent(*time_ms) && !self.layout.is_retired(block));
        let get_path = |train: TrainId| &self.snapshot.trains[train.0 as usize].path;
        let mut vacated_at_ms = earlier.vacated_at_ms.clone();
        vacated_at_ms.extend(
            tracker
                .vacated_blocks
                .into_iter()
                .filter_map(|(train, block)| {
                    let segment = (get_path(train).iter())
                        .find(|&&it| self.layout.segment_block(it) == block)?;
                    Some(((train, *segment), now_ms))
                }),
        );
        vacated_at_ms.retain(|(train, segment), time_ms| {
            is_recent(*time_ms) && get_path(*train).contains(segment)
        });
        Occupancies {
            ahead_at_ms,
            outage_end_ms,
            deferred_at_ms,
            vacated_at_ms,
        }
    }

    fn find_fence(&self, block: BlockId) -> Option<&Fence> {
        let fences = &self.snapshot.fences;
        Some(&fences[fences.binary_search_by_key(&block, |it| it.block).ok()?])
    }

    /// Whether only a recovery's fence is known to keep `block` from being clear (rule 28). That is no
    /// alarm, unless the sensor is disturbed, or has not reported lately or in this epoch.
    pub(super) fn is_fenced(&self, block: BlockId) -> bool {
        let min_end_ms = (self.snapshot.batch_time_ms).saturating_sub(self.report_max_age_ms);
        self.snapshot.blocks[block.index()] == BlockRecord::Disturbed
            && (self.find_fence(block)).is_some_and(|it| it.ends_at_ms >= Some(min_end_ms))
            && (self.fenced_reports.get(block.index()))
                .is_some_and(|it| it.seen_at_ms >= min_end_ms && !it.is_disturbed)
    }

    pub(super) fn find_alarm(&self, block: BlockId) -> Option<Alarm> {
        let is_just_released = || {
            (self.snapshot.releases)
                .binary_search_by_key(&block, |release| release.block)
                .is_ok()
        };
        let occupied_ahead_at_ms = self.occupancies.ahead_at_ms.get(&block);
        match self.snapshot.blocks[block.0 as usize] {
            BlockRecord::Occupied if occupied_ahead_at_ms == Some(&self.batch.time_ms) => {
                Some(Alarm::OccupancyAhead)
            }
            BlockRecord::Silent => Some(Alarm::Silent),
            BlockRecord::Disturbed if self.is_fenced(block) => None,
            BlockRecord::Disturbed
                if self.find_fence(block).is_some()
                    && !self.fenced_reports[block.index()].is_disturbed =>
            {
                Some(Alarm::Silent)
            }
            BlockRecord::Disturbed => Some(Alarm::Disturbed),
            // The train for which a block is withheld has released it.
            BlockRecord::Occupied
                if self.holders[block.index()]
                    .is_none_or(|it| it.claim == Some(ClaimKind::Withheld))
                    && !is_just_released() =>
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
