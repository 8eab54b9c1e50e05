//! Rule 23: the blocks that are withheld for a train because it held them at an open.
//!
//! A block is certainly withheld for one removal wait of real time. It may be until another
//! train's grant, a report that is certainly dated after the wait, or the expiry of all earlier reports.

use super::context::compute_age_limit_ms;
use super::directives::{Directives, Status};
use super::intervals::{Interval, IntervalIndex};
use super::position::{Position, Window};
use super::sensors::Sensors;
use super::steps::{STEP_MS, StepBounds};
use super::trains::{Train, collect_path};
use super::{Context, MAX_LOGICAL_LEAD_MS, paths};
use std::collections::BTreeSet;
use vumara_authority::{BlockId, HeldBlock, Obstacle, Outcome, RequestRefusal, SegmentId, TrainId};
use vumara_protocol::encode_continued_session;

/// The train for which a block is withheld, and the segment that it held at the open.
pub(super) type Withholder = (TrainId, SegmentId);

/// Returns each block that `train` may have held at an open, with the window of that open.
fn list_opens(context: &Context<'_>, train: &Train) -> Vec<Interval<Withholder>> {
    let layout = &context.header.layout;
    let (mut opens, mut session, mut since) = (Vec::new(), None, Position::START);
    let mut segments: Vec<SegmentId> = Vec::new();
    for step in &train.steps {
        let mut add_open = |segments: &[SegmentId], window| {
            let segments = segments.iter().filter(|it| layout.contains_segment(**it));
            opens.extend(segments.map(|segment| Interval {
                key: layout.segment_block(*segment).0,
                window,
                value: (train.id, *segment),
            }));
        };
        // A request of a new session, or an open that skips one, implies an open whose answer was lost.
        let (generation, number) = step.session;
        let previous = (
            generation,
            number.saturating_sub(step.request.is_none().into()),
        );
        let may_have_lost_open = match session.replace(step.session) {
            // A key rotation restarts the session numbers, so its first open skips none.
            Some(last) if last.0 < generation && previous.1 == 0 => {
                (train.unconfirmed_opens.iter()).any(|it| (last..previous).contains(it))
            }
            last => last != Some(previous),
        };
        if may_have_lost_open {
            add_open(&segments, Window::new(since, step.window.to));
        }
        let Some(reply) = &step.reply else {
            segments.extend(step.request.iter().flat_map(paths::get_path));
            continue;
        };
        (segments, since) = (collect_path(reply), step.window.from);
        if step.request.is_none() {
            add_open(&segments, step.window);
        }
    }
    opens
}

/// Returns the windows in which blocks are certainly withheld, without their ends.
pub(super) fn index_certainly_withheld(
    context: &Context<'_>,
    directives: &Directives<'_>,
    trains: &[Train],
) -> IntervalIndex<Withholder> {
    let (header, batches) = (context.header, &context.batches);
    let mut intervals = Vec::new();
    for train in trains {
        for (index, step) in train.steps.iter().enumerate() {
            let previous = train.steps[..index].last();
            // The answer to the open of the named session may be missing.
            let previous_session =
                previous.map(|it| encode_continued_session(it.session.0, it.session.1));
            let may_continue =
                step.continued_session.is_some() && step.continued_session >= previous_session;
            if step.request.is_some() || may_continue {
                continue;
            }
            let from = step.window.from;
            let wait_ms = (header.iter_parameters(from.height..=u64::MAX))
                .fold(u64::MAX, |min_ms, it| it.removal_wait_ms.min(min_ms));
            let end_us = batches
                .get_earliest_decision_us(from.height)
                .saturating_add(wait_ms * 1000);
            let (Some(reply), Some(last)) = (&step.reply, batches.find_last_seen_before(end_us))
            else {
                continue;
            };
            let until = Position::after_batch(last.reception.height).max(from);
            let removals = (directives
                .statuses
                .iter_writes(train.id.0, Window::new(from, until)))
            .filter(|write| write.value == Status::Removed);
            let to = removals.fold(until, |to, write| to.min(write.window.from.max(from)));
            // Only a block that no reply has permitted can still await its command.
            let previous_blocks = previous
                .and_then(|it| it.reply.as_ref())
                .map_or(&[][..], |it| &it.authority);
            let is_withheld = |held: &&HeldBlock| {
                !held.is_stopped
                    || !header.is_controlled(header.layout.segment_block(held.segment), from.height)
                    || (previous_blocks.iter())
                        .any(|it| it.segment == held.segment && !it.is_stopped)
            };
            intervals.extend(
                reply
                    .authority
                    .iter()
                    .filter(is_withheld)
                    .map(|held| Interval {
                        key: header.layout.segment_block(held.segment).0,
                        window: Window::new(from, to),
                        value: (train.id, held.segment),
                    }),
            );
        }
    }
    IntervalIndex::new(intervals)
}

/// Returns how many steps after an open at `height` logical time exceeds `E`.
fn count_wait_steps(context: &Context<'_>, height: u64) -> u64 {
    let wait_ms = (context.header.iter_parameters(height..=u64::MAX))
        .fold(0, |max_ms, it| it.removal_wait_ms.max(max_ms));
    // The open is less than one step after a step.
    (wait_ms + MAX_LOGICAL_LEAD_MS + STEP_MS).div_ceil(STEP_MS) + 1
}

/// Returns a position by which an open at or below `height` no longer withholds any block.
pub(super) fn find_latest_end(context: &Context<'_>, steps: &StepBounds, height: u64) -> Position {
    let header = context.header;
    let age_limit_ms = (header.iter_parameters(0..=u64::MAX))
        .fold(0, |max_ms, it| compute_age_limit_ms(it).max(max_ms));
    let step_count = count_wait_steps(context, height) + age_limit_ms.div_ceil(STEP_MS);
    (steps.find_height_after(height, step_count)).map_or(Position::END, Position::before_batch)
}

/// Indexes the answers which say that a block of `opens` has no rival, although they do not grant it.
fn index_free_blocks(
    context: &Context<'_>,
    trains: &[Train],
    opens: &[Interval<Withholder>],
) -> IntervalIndex<TrainId> {
    let layout = &context.header.layout;
    let keys = BTreeSet::from_iter(opens.iter().map(|it| it.key));
    let mut intervals = Vec::new();
    for train in trains.iter().filter(|_| !keys.is_empty()) {
        for step in train.steps.iter().filter(|it| it.retained_count.is_some()) {
            let (Some(request), Some(reply)) = (&step.request, &step.reply) else {
                continue;
            };
            let names_free_block = match reply.outcome {
                Outcome::Refused(refusal) => !matches!(refusal, RequestRefusal::BlockHeld { .. }),
                outcome => (outcome.get_obstruction())
                    .is_some_and(|it| !matches!(it.1, Obstacle::Held { .. })),
            };
            let free_count =
                paths::find_obstacle_index(layout, request, reply.outcome, reply.authority.len())
                    .map_or(0, |index| index + usize::from(names_free_block));
            let segments = paths::get_path(request).iter().take(free_count);
            intervals.extend(segments.skip(reply.authority.len()).map(|it| Interval {
                key: layout.segment_block(*it).0,
                window: step.window,
                value: train.id,
            }));
        }
    }
    intervals.retain(|it| keys.contains(&it.key));
    IntervalIndex::new(intervals)
}

/// Returns the windows in which blocks may be withheld. `certain` has the certain holders.
pub(super) fn index_possibly_withheld(
    context: &Context<'_>,
    steps: &StepBounds,
    sensors: &Sensors<'_>,
    trains: &[Train],
    certain: &IntervalIndex<TrainId>,
) -> IntervalIndex<Withholder> {
    let mut opens: Vec<_> = (trains.iter().flat_map(|it| list_opens(context, it))).collect();
    let free = index_free_blocks(context, trains, &opens);
    for open in &mut opens {
        let Window { from, to } = open.window;
        let (key, later) = (open.key, Window::new(to, Position::END));
        let grants = [certain, &free]
            .into_iter()
            .flat_map(|it| it.iter_overlapping(key, later));
        let grants = grants.filter(|it| it.value != open.value.0 && it.window.from >= to);
        let report_height = (steps
            .find_height_after(to.height, count_wait_steps(context, to.height)))
        .and_then(|height| sensors.find_report_dated_after(BlockId(open.key), height));
        let end = grants
            .map(|it| it.window.from)
            .chain(report_height.map(Position::before_batch))
            .fold(find_latest_end(context, steps, to.height), Position::min);
        open.window = Window::new(from, end);
    }
    IntervalIndex::new(opens)
}
