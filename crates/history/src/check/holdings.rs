//! Who certainly and who possibly held each block, and the check of exclusion.

use super::directives::{Directives, Status};
use super::intervals::{Interval, IntervalIndex};
use super::position::{Position, Window};
use super::sensors::Sensors;
use super::steps::StepBounds;
use super::takeovers::{
    Withholder, find_latest_end, index_certainly_withheld, index_possibly_withheld,
};
use super::trains::{PathTracker, Train, Transition};
use super::{Context, Promise};
use rayon::prelude::*;
use vumara_authority::{BlockId, SegmentId, TrainId};

pub(super) struct Holdings {
    /// From the answer that shows a block as held until the first input that may have released it.
    certain: IntervalIndex<TrainId>,
    transitions: IntervalIndex<Transition>,
    certainly_withheld: IntervalIndex<Withholder>,
    possibly_withheld: IntervalIndex<Withholder>,
    /// The position until which an open that the history does not show may withhold blocks.
    unknown_opens_until: Position,
    /// Per train: the position until which it may hold blocks that the history does not show.
    unknown_until: Vec<Position>,
    /// The maximum of `unknown_until`.
    unknown_holders_until: Position,
    /// The position until which releases may have happened that the history does not show.
    unknown_releases_until: Option<Position>,
}

impl Holdings {
    /// `trains` has every train of the roster, in order.
    pub fn build(
        context: &Context<'_>,
        steps: &StepBounds,
        sensors: &Sensors<'_>,
        directives: &Directives<'_>,
        trains: &mut [Train],
    ) -> Self {
        let track_train = |train: &mut Train| {
            let mut tracker = PathTracker::new(context, sensors, directives, train.id);
            tracker.check_steps(&mut train.steps);
            (tracker.certain, tracker.transitions)
        };
        let (certain, transitions): (Vec<_>, Vec<_>) =
            trains.par_iter_mut().map(track_train).unzip();
        let (certain, transitions) = rayon::join(
            || IntervalIndex::new(certain.into_iter().flatten().collect()),
            || IntervalIndex::new(transitions.into_iter().flatten().collect()),
        );

        let header = context.header;
        let first_height = context
            .batches
            .batches
            .first()
            .map_or(0, |it| it.reception.height);
        let mut unknown_releases_until =
            (!header.starts_at_genesis).then_some(Position::before_batch(first_height));
        let mut unknown_until = Vec::new();
        for train in trains.iter() {
            let is_unrecorded = header.is_train_unrecorded(train.id);
            if header.starts_at_genesis && !is_unrecorded {
                unknown_until.push(Position::START);
                continue;
            }
            let first_answered = train.steps.iter().find(|step| step.reply.is_some());
            let until = first_answered.map_or(Position::END, |step| step.window.from);
            unknown_until.push(until);
            let whole_history = Window::new(Position::START, Position::END);
            let may_be_removed = directives
                .statuses
                .iter_writes(train.id.0, whole_history)
                .any(|write| write.value == Status::Removed);
            if is_unrecorded || may_be_removed || !train.steps.is_empty() {
                unknown_releases_until = unknown_releases_until.max(Some(until));
            }
        }
        let holdings = Self {
            certainly_withheld: index_certainly_withheld(context, directives, trains),
            possibly_withheld: index_possibly_withheld(context, steps, sensors, trains, &certain),
            unknown_opens_until: match header.starts_at_genesis {
                true => Position::START,
                false => {
                    let first_answers = unknown_until.iter().filter(|it| **it < Position::END);
                    let height = first_answers.max().map_or(first_height, |it| it.height);
                    find_latest_end(context, steps, height)
                }
            },
            certain,
            transitions,
            unknown_holders_until: unknown_until
                .iter()
                .copied()
                .max()
                .unwrap_or(Position::START),
            unknown_until,
            unknown_releases_until,
        };
        holdings.check_exclusion(context, trains);
        holdings
    }

    fn check_exclusion(&self, context: &Context<'_>, trains: &[Train]) {
        let blocks =
            (self.certain.as_slice()).par_chunk_by(|first, second| first.key == second.key);
        blocks.for_each(|intervals| {
            let mut longest = &intervals[0];
            for interval in &intervals[1..] {
                let from = interval.window.from;
                if from < longest.window.to && interval.value != longest.value {
                    let steps = &trains[interval.value.0 as usize].steps;
                    let step = &steps[steps.partition_point(|step| step.window.from <= from) - 1];
                    let reason = format!(
                        "it holds block={}, which train={} has held since height={}",
                        interval.key, longest.value.0, longest.window.from.height
                    );
                    context.report_violation(Promise::Exclusion, &step.subject, reason);
                }
                if interval.window.to > longest.window.to {
                    longest = interval;
                }
            }
        });
    }

    /// Iterates over the trains that certainly hold `block` just before `position`.
    pub fn iter_certain_holders(
        &self,
        block: BlockId,
        position: Position,
    ) -> impl Iterator<Item = &Interval<TrainId>> {
        (self.certain.iter_overlapping(block.0, Window::at(position)))
            .filter(move |interval| interval.window.from < position)
    }

    /// Iterates over the trains that the history shows as possible holders of `block`.
    fn iter_possible_holders(
        &self,
        block: BlockId,
        position: Position,
    ) -> impl Iterator<Item = TrainId> {
        let transitions = self
            .transitions
            .iter_overlapping(block.0, Window::at(position));
        (self
            .iter_certain_holders(block, position)
            .map(|interval| interval.value))
        .chain(transitions.map(|interval| interval.value.train))
    }

    pub fn may_hold(&self, train: TrainId, block: BlockId, position: Position) -> bool {
        (self.unknown_until.get(train.0 as usize)).is_some_and(|until| position < *until)
            || self
                .iter_possible_holders(block, position)
                .any(|it| it == train)
    }

    /// Returns the train for which `block` is certainly withheld at `position`.
    pub fn find_certain_withholder(
        &self,
        block: BlockId,
        position: Position,
    ) -> Option<Withholder> {
        let mut windows = (self.certainly_withheld).iter_overlapping(block.0, Window::at(position));
        (windows.find(|it| it.window.from < position && position < it.window.to)).map(|it| it.value)
    }

    /// Whether `block` may be withheld at `position` for `train`, or for any train if that is `None`.
    /// An open that precedes the history counts only until another train has held the block.
    pub fn may_be_withheld(
        &self,
        train: Option<TrainId>,
        block: BlockId,
        position: Position,
    ) -> bool {
        self.may_be_withheld_for(train, |_| true, block, position)
    }

    /// Like [`Self::may_be_withheld`], for an open at which the train held a matching segment.
    pub fn may_be_withheld_for(
        &self,
        train: Option<TrainId>,
        is_matching_segment: impl Fn(SegmentId) -> bool,
        block: BlockId,
        position: Position,
    ) -> bool {
        let is_match = |holder: TrainId| train.is_none_or(|train| train == holder);
        let mut windows = self
            .possibly_withheld
            .iter_overlapping(block.0, Window::at(position));
        windows.any(|it| is_match(it.value.0) && is_matching_segment(it.value.1))
            || train.is_some_and(|it| (self.unknown_until.get(it.0 as usize)) > Some(&position))
            || position < self.unknown_opens_until
                && (self
                    .certain
                    .iter_overlapping(block.0, Window::new(Position::START, position)))
                .all(|it| is_match(it.value) || it.window.from >= position)
    }

    /// Whether `block` is in the path of `train`, or `None` if that is uncertain.
    pub fn is_held_by(&self, train: TrainId, block: BlockId, position: Position) -> Option<bool> {
        let is_certain = (self.iter_certain_holders(block, position)).any(|it| it.value == train);
        (is_certain || !self.may_hold(train, block, position)).then_some(is_certain)
    }

    /// Whether any train holds `block` or has it withheld, or `None` if that is uncertain.
    pub fn is_held(&self, block: BlockId, position: Position) -> Option<bool> {
        if self.iter_certain_holders(block, position).next().is_some()
            || self.find_certain_withholder(block, position).is_some()
        {
            return Some(true);
        }
        let is_free = position >= self.unknown_holders_until
            && self.iter_possible_holders(block, position).next().is_none()
            && !self.may_be_withheld(None, block, position);
        is_free.then_some(false)
    }

    /// Iterates over the possible releases of `block` in `window`.
    pub fn iter_transitions(
        &self,
        block: BlockId,
        window: Window,
    ) -> impl Iterator<Item = &Interval<Transition>> {
        self.transitions.iter_overlapping(block.0, window)
    }

    /// Whether `block` may have been released in `window`, or held by another train than a certain holder.
    pub fn may_have_other_holders(&self, block: BlockId, window: Window) -> bool {
        window.from < self.unknown_holders_until
            || self.iter_transitions(block, window).next().is_some()
    }

    /// Whether `train` may have released blocks after `position` that the history does not show.
    pub fn is_unknown_after(&self, train: TrainId, position: Position) -> bool {
        position < self.unknown_until[train.0 as usize]
    }

    /// The lowest possible height of the last release of `block` that certainly precedes `position`.
    pub fn find_certain_release(&self, block: BlockId, position: Position) -> Option<u64> {
        (self.iter_transitions(block, Window::new(Position::START, position)))
            .find(|interval| interval.value.is_release_certain && interval.window.to < position)
            .map(|interval| interval.window.from.height)
    }

    /// The greatest possible height of a release of `block` from `min_height` until `position`.
    pub fn find_possible_release(
        &self,
        block: BlockId,
        min_height: u64,
        position: Position,
    ) -> Option<u64> {
        let window = Window::new(Position::before_batch(min_height), position);
        let ends = self.iter_transitions(block, window).map(|it| it.window.to);
        let latest = ends.chain(self.unknown_releases_until).max()?;
        Some(latest.min(position).height)
    }
}
