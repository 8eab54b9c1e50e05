//! What each block's stored report may have been, and the check of what answers say about it.

use super::position::{Position, Window};
use super::report::Subject;
use super::sessions::Chain;
use super::{Context, Promise};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use vumara_authority::{BlockId, Detection};
use vumara_protocol::{DeviceId, InputKind, REPORT_STATE_MASK};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Clear,
    Occupied,
    /// Also stands for the absence of a report at genesis.
    Disturbed,
    /// Whatever was reported before the history, or by an unrecorded sensor.
    Unrecorded,
}

#[derive(Clone, Copy, Debug)]
struct Record {
    /// The height that executed the report. If it is unacknowledged, the lowest that may have.
    height: u64,
    /// The date of an acknowledged report, or the timestamp of an unacknowledged one.
    time_ms: u64,
    /// The distance back to the last acknowledged record: 0 if this one is acknowledged.
    base_distance: u32,
    state: State,
}

/// The records of one shard's sensors. Each sensor's first record is its initial state.
#[derive(Default)]
pub(super) struct SensorShard {
    records: Vec<Record>,
    /// Per sensor: the end of its records.
    ends: Vec<usize>,
}

impl SensorShard {
    pub fn add_sensor(&mut self, context: &Context<'_>, block: u32, chain: &Chain) {
        let header = context.header;
        let is_known = header.starts_at_genesis && !header.is_unrecorded(DeviceId(block));
        let mut base_distance = 0;
        self.records.push(Record {
            height: 0,
            time_ms: 0,
            base_distance,
            state: if is_known {
                State::Disturbed
            } else {
                State::Unrecorded
            },
        });
        for (window, operation) in chain {
            let input = &operation.input.header;
            let mut state = match (input.kind, input.value & REPORT_STATE_MASK) {
                (InputKind::Report, 0) => State::Clear,
                (InputKind::Report, 1) => State::Occupied,
                (InputKind::Report, _) => State::Disturbed,
                _ => continue,
            };
            let mut time_ms = input.timestamp_ms;
            base_distance += 1;
            if let Some(response) = &operation.response {
                let batch_time_ms = response.reception.batch_time_ms;
                let lead_ms = time_ms.saturating_sub(batch_time_ms);
                if state == State::Clear && lead_ms > header.parameters.report_max_lead_ms {
                    state = State::Disturbed;
                }
                (time_ms, base_distance) = (time_ms.min(batch_time_ms), 0);
            }
            self.records.push(Record {
                height: window.from.height,
                time_ms,
                base_distance,
                state,
            });
        }
        self.ends.push(self.records.len());
    }
}

/// An answer's position, and the two times at which it evaluates detection.
#[derive(Clone, Copy)]
pub(super) struct ReadPoint {
    pub subject: Subject,
    pub position: Position,
    pub batch_time_ms: u64,
    pub judged_ms: u64,
}

/// The detections that would explain an answer.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub allows_occupied: bool,
    pub allows_unknown: bool,
    /// The allowed dates of a fresh clear report.
    pub clear_dates_ms: Option<RangeInclusive<u64>>,
}

impl Claim {
    pub fn from_detections(detections: &[Detection]) -> Self {
        Self {
            allows_occupied: detections.contains(&Detection::Occupied),
            allows_unknown: detections.contains(&Detection::Unknown),
            clear_dates_ms: detections
                .contains(&Detection::Clear)
                .then_some(0..=u64::MAX),
        }
    }
}

/// What an answer says about a block, and how to report it if that is impossible.
#[derive(Clone)]
pub(super) struct Observation {
    pub block: BlockId,
    pub claim: Claim,
    pub promise: Promise,
    /// Completes the sentence "the block is ...".
    pub description: &'static str,
}

pub(super) struct Sensors<'a> {
    context: &'a Context<'a>,
    shards: Vec<SensorShard>,
    /// Observations that more than one report could explain. They constrain one another.
    deferred: Mutex<Vec<(ReadPoint, Observation)>>,
}

impl<'a> Sensors<'a> {
    pub fn new(context: &'a Context<'a>, shards: Vec<SensorShard>) -> Self {
        Self {
            context,
            shards,
            deferred: Mutex::default(),
        }
    }

    /// Returns the records of `block`, and the indexes of those that may be stored in `window`.
    fn find_candidates(
        &self,
        block: BlockId,
        window: Window,
    ) -> (&[Record], RangeInclusive<usize>) {
        let shard_count = self.shards.len() as u32;
        let shard = &self.shards[(block.0 % shard_count) as usize];
        let index = (block.0 / shard_count) as usize;
        let start = index.checked_sub(1).map_or(0, |it| shard.ends[it]);
        let records = &shard.records[start..shard.ends[index]];
        let find_last = |position: Position| {
            records[1..].partition_point(|record| record.height <= position.get_report_height())
        };
        let first = find_last(window.from);
        let last = if window.from == window.to {
            first
        } else {
            find_last(window.to)
        };
        (
            records,
            first - records[first].base_distance as usize..=last,
        )
    }

    /// Whether `claim` holds at `read_point` if `record` is the stored report.
    fn can_explain(&self, record: &Record, read_point: &ReadPoint, claim: &Claim) -> bool {
        let parameters = &self.context.header.parameters;
        let (mut min_date_ms, mut max_date_ms) = match record.state {
            State::Occupied => return claim.allows_occupied,
            State::Disturbed => return claim.allows_unknown,
            State::Unrecorded if claim.allows_occupied || claim.allows_unknown => return true,
            State::Unrecorded => (0, read_point.batch_time_ms),
            State::Clear => (record.time_ms, record.time_ms),
        };
        if record.base_distance > 0 {
            // Its own batch time is unknown, and decides its date and whether it leads too far.
            let earliest_ms = self.context.batches.get_min_time_ms(record.height);
            let min_valid_ms = record.time_ms.saturating_sub(parameters.report_max_lead_ms);
            if claim.allows_unknown && earliest_ms < min_valid_ms {
                return true;
            } else if read_point.batch_time_ms < min_valid_ms {
                return false;
            }
            min_date_ms = min_date_ms.min(earliest_ms.max(min_valid_ms));
            max_date_ms = max_date_ms.min(read_point.batch_time_ms);
        }
        let min_fresh_ms = (read_point.judged_ms).saturating_sub(parameters.report_max_age_ms);
        claim.allows_unknown && min_date_ms < min_fresh_ms
            || claim.clear_dates_ms.as_ref().is_some_and(|dates| {
                min_date_ms.max(min_fresh_ms).max(*dates.start()) <= max_date_ms.min(*dates.end())
            })
    }

    /// Whether `claim` may hold for `block` at `read_point`.
    pub fn is_possible(&self, block: BlockId, read_point: &ReadPoint, claim: &Claim) -> bool {
        let (records, candidates) = self.find_candidates(block, Window::at(read_point.position));
        (records[candidates].iter()).any(|record| self.can_explain(record, read_point, claim))
    }

    /// Whether `block` may have been reported occupied somewhere in `window`.
    pub fn may_be_occupied(&self, block: BlockId, window: Window) -> bool {
        let (records, candidates) = self.find_candidates(block, window);
        (records[candidates].iter())
            .any(|it| matches!(it.state, State::Occupied | State::Unrecorded))
    }

    /// Whether `block` may have been clear somewhere in `window`, for a request with `timestamp_ms`.
    pub fn may_be_clear(&self, block: BlockId, window: Window, timestamp_ms: u64) -> bool {
        let earliest_ms = self.context.batches.get_min_time_ms(window.from.height);
        let max_age_ms = self.context.header.parameters.report_max_age_ms;
        let min_fresh_ms = timestamp_ms.max(earliest_ms).saturating_sub(max_age_ms);
        let (records, candidates) = self.find_candidates(block, window);
        records[candidates].iter().any(|record| match record.state {
            State::Clear => record.time_ms >= min_fresh_ms,
            state => state == State::Unrecorded,
        })
    }

    /// Checks `observation` now, or in [`Self::check_deferred_observations`].
    pub fn check_observation(&self, read_point: &ReadPoint, observation: Observation) {
        let window = Window::at(read_point.position);
        let (records, candidates) = self.find_candidates(observation.block, window);
        if candidates.start() == candidates.end() {
            self.find_explanation(records, candidates, read_point, &observation);
        } else {
            let mut deferred = self.deferred.lock().expect("no holder of the lock panics");
            deferred.push((*read_point, observation));
        }
    }

    /// Returns the oldest of `candidates` that explains `observation`, or reports a violation.
    fn find_explanation(
        &self,
        records: &[Record],
        candidates: RangeInclusive<usize>,
        read_point: &ReadPoint,
        observation: &Observation,
    ) -> Option<usize> {
        let explanation = (candidates.clone())
            .find(|index| self.can_explain(&records[*index], read_point, &observation.claim));
        if explanation.is_none() {
            let Record {
                height,
                time_ms,
                state,
                ..
            } = records[*candidates.start()];
            let reason = format!(
                "block={} is {} at judged_ms={}, but its report from height={height} is {state:?} \
                 with time_ms={time_ms}, and none of {} newer unacknowledged reports explains that",
                observation.block.0,
                observation.description,
                read_point.judged_ms,
                candidates.count() - 1
            );
            self.context
                .report_violation(observation.promise, &read_point.subject, reason);
        }
        explanation
    }

    /// Once an answer has shown that a report was executed, no later answer may rest on an older one.
    pub fn check_deferred_observations(&self) {
        let mut deferred = self.deferred.lock().expect("no holder of the lock panics");
        deferred.par_sort_by_key(|(view, it)| (it.block, view.position, view.subject.device));
        let blocks = deferred.par_chunk_by(|first, second| first.1.block == second.1.block);
        blocks.for_each(|observations| {
            let mut oldest = 0;
            for (read_point, observation) in observations {
                let window = Window::at(read_point.position);
                let (records, candidates) = self.find_candidates(observation.block, window);
                let candidates = oldest.max(*candidates.start())..=*candidates.end();
                let explanation =
                    self.find_explanation(records, candidates, read_point, observation);
                oldest = explanation.unwrap_or(oldest);
            }
        });
    }
}
