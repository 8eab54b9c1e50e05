//! What each block's stored report may have been, and the check of what answers say about it.

use super::context::compute_age_limit_ms;
use super::position::{Position, Window};
use super::report::Subject;
use super::sessions::Chain;
use super::steps::{STEP_MS, StepBounds};
use super::switch_reports::ControllerStep;
use super::{Context, MAX_LOGICAL_LEAD_MS, Promise};
use crate::Micros;
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use vumara_authority::{BlockId, Detection};
use vumara_protocol::{DeviceClass, InputKind, REPORT_STATE_MASK};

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
    /// See [`Position::get_report_index`]. If it is unacknowledged, the lowest that it may have.
    index: u64,
    reference_height: u64,
    /// No earlier than the observation.
    latest_sent_us: Micros,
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
    /// The blocks of the last sensors, which changes have added.
    added_blocks: Vec<u32>,
}

impl SensorShard {
    pub fn add_sensor(&mut self, context: &Context<'_>, block: u32, chain: &Chain) {
        let header = context.header;
        let is_known =
            header.starts_at_genesis && !header.is_class_unrecorded(DeviceClass::Sensor(block));
        self.added_blocks
            .extend((block >= header.roster.initial_counts()[0]).then_some(block));
        let mut base_distance = 0;
        self.records.push(Record {
            index: 0,
            reference_height: 0,
            latest_sent_us: Micros::MAX,
            base_distance,
            state: if is_known {
                State::Disturbed
            } else {
                State::Unrecorded
            },
        });
        let mut index = 0;
        for (window, operation) in chain {
            let (input, height) = (&operation.input.header, window.from.height);
            let states: &[State] = match (input.kind, input.value & REPORT_STATE_MASK) {
                (InputKind::Report, 0) => &[State::Clear],
                (InputKind::Report, 1) => &[State::Occupied],
                (InputKind::Report, 2) => &[State::Disturbed],
                (InputKind::Report, _) => &[State::Occupied, State::Clear],
                _ => continue,
            };
            let is_acknowledged = operation.response.is_some();
            for (offset, &state) in (0..).zip(states) {
                let offset = if is_acknowledged { offset } else { 0 };
                index = index.max(height.saturating_mul(2).saturating_add(offset));
                base_distance = if is_acknowledged {
                    0
                } else {
                    base_distance + 1
                };
                let is_premature = is_acknowledged && input.reference_height >= height;
                self.records.push(Record {
                    index,
                    reference_height: input.reference_height,
                    latest_sent_us: operation.latest_sent_us,
                    base_distance,
                    state: match state {
                        State::Clear if is_premature => State::Disturbed,
                        _ => state,
                    },
                });
            }
        }
        self.ends.push(self.records.len());
    }
}

/// An answer's position, and what makes a report fresh for it.
#[derive(Clone, Copy)]
pub(super) struct ReadPoint {
    pub subject: Subject,
    pub position: Position,
    /// The lowest reference height of a fresh report.
    pub min_reference_height: u64,
    /// When the input was first sent at the earliest, or 0 if its answer shows no block as clear.
    pub earliest_sent_us: Micros,
}

impl ReadPoint {
    /// Returns the point for what is judged at the batch's time, where any unexpired report is fresh.
    pub fn to_batch_time(self) -> Self {
        Self {
            min_reference_height: 0,
            earliest_sent_us: 0,
            ..self
        }
    }
}

/// The detections that would explain an answer.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub allows_occupied: bool,
    pub allows_unknown: bool,
    /// A clear report that has not expired, but that the reference height does not prove fresh.
    pub allows_unconfirmed: bool,
    /// The allowed reference heights of a fresh clear report.
    pub clear_heights: Option<RangeInclusive<u64>>,
}

impl Claim {
    pub fn from_detections(detections: &[Detection]) -> Self {
        Self {
            allows_occupied: detections.contains(&Detection::Occupied),
            allows_unknown: detections.contains(&Detection::Unknown),
            allows_unconfirmed: false,
            clear_heights: detections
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
    steps: &'a StepBounds,
    shards: Vec<SensorShard>,
    /// Observations that more than one report could explain. They constrain one another.
    deferred: Mutex<Vec<(ReadPoint, Observation)>>,
}

impl<'a> Sensors<'a> {
    pub fn new(context: &'a Context<'a>, steps: &'a StepBounds, shards: Vec<SensorShard>) -> Self {
        Self {
            context,
            steps,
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
        let device = (self.context.header.roster).get_device_id(DeviceClass::Sensor(block.0));
        let shard = &self.shards[(device.expect("the block exists").0 % shard_count) as usize];
        let index = match shard.added_blocks.binary_search(&block.0) {
            Ok(offset) => shard.ends.len() - shard.added_blocks.len() + offset,
            Err(_) => (block.0 / shard_count) as usize,
        };
        let start = index.checked_sub(1).map_or(0, |it| shard.ends[it]);
        let records = &shard.records[start..shard.ends[index]];
        let find_last = |position: Position| {
            records[1..].partition_point(|record| record.index <= position.get_report_index())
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

    /// Whether a fence of rule 28 may have made `record`, one of `records`, `Disturbed` by `height`.
    fn may_be_fenced(&self, records: &[Record], record: &Record, height: u64) -> bool {
        let Some(recovery) = self.context.find_recovery(height) else {
            return false;
        };
        let durations_ms = (self.context.header.iter_parameters(0..=height))
            .map(|it| it.report_max_age_ms + it.removal_wait_ms + MAX_LOGICAL_LEAD_MS);
        let step_count = durations_ms.max().unwrap_or(0).div_ceil(STEP_MS) + 2;
        let kept_count = records.partition_point(|it| it.index / 2 <= recovery.last_kept_height);
        (records[kept_count..]
            .iter()
            .find(|it| it.base_distance == 0))
        .and_then(|first| self.steps.find_height_after(first.index / 2, step_count))
        .is_none_or(|end_height| record.reference_height < end_height)
    }

    /// Whether `claim` holds at `read_point` if `records[index]` is the stored report.
    fn can_explain(
        &self,
        records: &[Record],
        index: usize,
        read_point: &ReadPoint,
        claim: &Claim,
    ) -> bool {
        let (header, height) = (self.context.header, read_point.position.height);
        let record = &records[index];
        let (min_height, max_height) = match record.state {
            State::Occupied => return claim.allows_occupied,
            State::Disturbed => return claim.allows_unknown,
            State::Unrecorded if claim.allows_occupied || claim.allows_unknown => return true,
            State::Unrecorded => (0, u64::MAX),
            State::Clear => (record.reference_height, record.reference_height),
        };
        let may_have_expired = || {
            let date_height = min_height.saturating_add(1);
            let elapsed_ms = self.context.batches.get_max_elapsed_ms(date_height, height);
            (header.iter_parameters(date_height.min(height)..=height))
                .any(|it| elapsed_ms > compute_age_limit_ms(it) - MAX_LOGICAL_LEAD_MS)
        };
        // A request whose height shares its logical time is judged from the next step on.
        let may_share_time = || {
            let request_height = read_point.min_reference_height;
            min_height < self.steps.find_last_simultaneous_height(request_height)
        };
        let may_be_unknown = || {
            min_height < read_point.min_reference_height
                || record.base_distance > 0 && min_height >= record.index / 2
                || may_have_expired()
                || may_share_time()
                || self.may_be_fenced(records, record, height)
        };
        let may_be_unconfirmed = || {
            let limit_ms = (header.iter_parameters(0..=height).map(compute_age_limit_ms)).max();
            let step_count = limit_ms.unwrap_or(0).div_ceil(STEP_MS) + 1;
            let expiry_height =
                (self.steps).find_height_after(max_height.saturating_add(1), step_count);
            (min_height < read_point.min_reference_height || may_share_time())
                && min_height < height
                && expiry_height.is_none_or(|it| height < it)
        };
        // The promise in real time, which holds whatever the heights say.
        let min_age_us = read_point
            .earliest_sent_us
            .saturating_sub(record.latest_sent_us);
        // A device may have missed a change that lowered the limit.
        let may_be_fresh = (header.iter_parameters(0..=height))
            .any(|it| min_age_us <= it.report_max_age_ms * 1000);
        claim.allows_unknown && may_be_unknown()
            || claim.allows_unconfirmed && may_be_unconfirmed()
            || may_be_fresh
                && claim.clear_heights.as_ref().is_some_and(|heights| {
                    min_height
                        .max(read_point.min_reference_height)
                        .max(*heights.start())
                        <= max_height.min(height.saturating_sub(1)).min(*heights.end())
                })
    }

    /// Like [`Self::can_explain`], for a `Clear` with the date of the switch report of `step`.
    pub fn can_explain_switch_report(
        &self,
        step: &ControllerStep,
        read_point: &ReadPoint,
        claim: &Claim,
    ) -> bool {
        let (height, is_answered) = (step.window.from.height, step.reply.is_some());
        let record = Record {
            index: height.saturating_mul(2),
            reference_height: step.observation_height,
            latest_sent_us: step.latest_sent_us,
            base_distance: u32::from(!is_answered),
            state: match is_answered && step.observation_height >= height {
                true => State::Disturbed,
                false => State::Clear,
            },
        };
        self.can_explain(&[record], 0, read_point, claim)
    }

    /// Whether `claim` may hold for `block` at `read_point`.
    pub fn is_possible(&self, block: BlockId, read_point: &ReadPoint, claim: &Claim) -> bool {
        let (records, mut candidates) =
            self.find_candidates(block, Window::at(read_point.position));
        candidates.any(|index| self.can_explain(records, index, read_point, claim))
    }

    /// Whether `block` may have been reported occupied somewhere in `window`.
    pub fn may_be_occupied(&self, block: BlockId, window: Window) -> bool {
        let (records, candidates) = self.find_candidates(block, window);
        (records[candidates].iter())
            .any(|it| matches!(it.state, State::Occupied | State::Unrecorded))
    }

    /// Whether `block` may have been clear somewhere in `window`, for a request with `reference_height`.
    pub fn may_be_clear(&self, block: BlockId, window: Window, reference_height: u64) -> bool {
        let (records, candidates) = self.find_candidates(block, window);
        records[candidates].iter().any(|record| match record.state {
            State::Clear => record.reference_height >= reference_height,
            state => state == State::Unrecorded,
        })
    }

    /// Returns the height of the first acknowledged report of `block` that is dated after `height`.
    pub fn find_report_dated_after(&self, block: BlockId, height: u64) -> Option<u64> {
        let (records, candidates) = self.find_candidates(
            block,
            Window::new(Position::before_batch(height), Position::END),
        );
        (records[candidates].iter())
            .find(|it| {
                it.base_distance == 0 && (height..it.index / 2).contains(&it.reference_height)
            })
            .map(|it| it.index / 2)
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
            .find(|index| self.can_explain(records, *index, read_point, &observation.claim));
        if explanation.is_none() {
            let Record {
                index,
                reference_height,
                latest_sent_us,
                state,
                ..
            } = records[*candidates.start()];
            let reason = format!(
                "block={} is {} for min_reference_height={}, but its report from height={} is {state:?} \
                 with reference_height={reference_height} and sent_us={latest_sent_us}, and none of {} \
                 newer unacknowledged reports explains that",
                observation.block.0,
                observation.description,
                read_point.min_reference_height,
                index / 2,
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
