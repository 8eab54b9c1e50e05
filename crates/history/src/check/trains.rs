//! Follows each train's path through its answers.

use super::directives::{Directives, Status};
use super::intervals::Interval;
use super::position::{Position, Window};
use super::report::Subject;
use super::sensors::Sensors;
use super::sessions::Chain;
use super::{Context, Promise, paths};
use crate::Micros;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use vumara_authority::{
    BlockId, Encoding, MAX_PATH_LENGTH, Outcome, Request, SegmentId, TrainId, TrainReply,
};
use vumara_protocol::{InputKind, REQUEST_TRAILER_FLAG, is_continuation_nonce};

/// With more candidate paths than this, a train's path is unknown until its next answer.
const MAX_CANDIDATE_COUNT: usize = 1024;

/// A request, or an answered open.
pub(super) struct TrainStep {
    pub window: Window,
    pub subject: Subject,
    /// The key generation and the session after the step.
    pub session: (u16, u32),
    /// For an open: the session that it says it continues.
    pub continued_session: Option<u64>,
    /// `u64::MAX` for an open.
    pub reference_height: u64,
    pub earliest_sent_us: Micros,
    pub request: Option<Request>,
    pub reply: Option<TrainReply>,
    /// How many leading segments of the request the train may already have held, if the reply
    /// depends on the other ones.
    pub retained_count: Option<usize>,
    /// How many it certainly held.
    pub min_retained_count: usize,
    /// Whether the train held a block before an answered step, or `None` if that is uncertain.
    was_registered: Option<bool>,
}

impl TrainStep {
    pub fn may_be_accepted(&self) -> bool {
        self.request.is_some()
            && (self.reply.as_ref()).is_none_or(|it| matches!(it.outcome, Outcome::Accepted(_)))
    }

    /// A border request counts as a move.
    pub fn may_be_accepted_move(&self) -> bool {
        self.may_be_accepted() && !matches!(self.request, Some(Request::Register { .. }))
    }

    /// Whether the step deregistered the train, or `None` if that is uncertain.
    pub fn is_deregistration(&self) -> Option<bool> {
        match &self.request {
            Some(Request::Release { .. }) => Some(false),
            Some(request) if request.get_path().is_empty() && self.may_be_accepted_move() => {
                let is_explicit = matches!(request, Request::Move { .. } | Request::Deregister);
                (self.reply.as_ref()).and(is_explicit.then_some(true).or(self.was_registered))
            }
            _ => Some(false),
        }
    }
}

pub(super) struct Train {
    pub id: TrainId,
    /// In execution order.
    pub steps: Vec<TrainStep>,
    /// The key generation and session before each open that may have succeeded and is not in `steps`.
    pub unconfirmed_opens: Vec<(u16, u32)>,
}

impl Train {
    pub fn decode_chain(
        context: &Context<'_>,
        index: u32,
        chain: Chain,
        unconfirmed_opens: Vec<(u16, u32)>,
    ) -> Self {
        let layout = &context.header.layout;
        let is_well_formed = |reply: &TrainReply, allows_trailer: bool| {
            let named_count = (u64::BITS - reply.unconfirmed_mask.leading_zeros()) as usize;
            (named_count..=MAX_PATH_LENGTH).contains(&reply.authority.len())
                && (allows_trailer || named_count == 0)
                && (reply.authority.iter()).all(|held| layout.contains_segment(held.segment))
        };
        let steps = chain.into_iter().filter_map(|(window, operation)| {
            let is_open = operation.input.header.kind == InputKind::Open;
            let request = Request::decode(operation.input.payload())
                .ok()
                .filter(|_| !is_open);
            let subject = operation.get_subject();
            let header = &operation.input.header;
            let allows_trailer = !is_open && header.value & REQUEST_TRAILER_FLAG != 0;
            let reply = (operation.response.as_ref()).map(|response| {
                TrainReply::decode(&response.decision)
                    .ok()
                    .filter(|reply| is_well_formed(reply, allows_trailer))
            });
            let session = header.session.saturating_add(is_open.into());
            let is_decoded = is_open || request.is_some();
            if reply
                .as_ref()
                .is_some_and(|reply| reply.is_none() || !is_decoded)
            {
                context.report_violation(
                    Promise::Rules,
                    &subject,
                    "the request or its reply is malformed",
                );
            }
            is_decoded.then(|| TrainStep {
                window,
                subject,
                session: (header.generation, session),
                continued_session: (is_open && is_continuation_nonce(header.reference_height))
                    .then_some(header.reference_height),
                reference_height: if is_open {
                    u64::MAX
                } else {
                    operation.input.header.reference_height
                },
                earliest_sent_us: operation.earliest_sent_us,
                request,
                reply: reply.flatten(),
                retained_count: None,
                min_retained_count: 0,
                was_registered: None,
            })
        });
        let mut steps = Vec::from_iter(steps);
        steps.shrink_to_fit();
        Self {
            id: TrainId(index),
            steps,
            unconfirmed_opens,
        }
    }
}

pub(super) fn collect_path(reply: &TrainReply) -> Vec<SegmentId> {
    reply.authority.iter().map(|held| held.segment).collect()
}

/// A window in which a train may hold a block, and may release it.
#[derive(Clone, Copy)]
pub(super) struct Transition {
    pub train: TrainId,
    pub is_release_certain: bool,
    /// Whether it certainly ends the block's passage and its entry in the permit (rule 29).
    pub is_use_certain: bool,
}

/// Follows one train's path through its steps.
pub(super) struct PathTracker<'a> {
    context: &'a Context<'a>,
    sensors: &'a Sensors<'a>,
    directives: &'a Directives<'a>,
    train: TrainId,
    /// The path after the last answer or removal, if it is known.
    path: Option<Vec<SegmentId>>,
    /// The position of that answer or removal.
    position: Position,
    /// The blocks of `path`, each with the position since which it has certainly been held.
    held: Vec<(BlockId, Position)>,
    pub certain: Vec<Interval<TrainId>>,
    pub transitions: Vec<Interval<Transition>>,
}

impl<'a> PathTracker<'a> {
    pub fn new(
        context: &'a Context<'a>,
        sensors: &'a Sensors<'a>,
        directives: &'a Directives<'a>,
        train: TrainId,
    ) -> Self {
        Self {
            context,
            sensors,
            directives,
            train,
            path: context.header.starts_at_genesis.then(Vec::new),
            position: Position::START,
            held: Vec::new(),
            certain: Vec::new(),
            transitions: Vec::new(),
        }
    }

    /// The earliest position up to `position` at which an unanswered removal may have completed.
    fn find_optional_removal(&self, position: Position) -> Option<Position> {
        let window = Window::new(self.position, position);
        (self
            .directives
            .statuses
            .optional
            .iter_overlapping(self.train.0, window))
        .filter(|write| write.value == Status::Removed)
        .map(|write| write.window.from.max(self.position))
        .min()
    }

    /// The paths that the unanswered `step` can leave a train with that holds `held`.
    fn expand_path(&self, held: &[SegmentId], step: &TrainStep, results: &mut Vec<Vec<SegmentId>>) {
        let (layout, window) = (&self.context.header.layout, step.window);
        let Some(request) = &step.request else { return };
        // Every layout in which the request is valid gives the same count.
        let mut configurations = self.context.header.iter_configurations(window.from.height);
        let Some(retained_count) =
            configurations.find_map(|(_, it)| paths::count_retained(it, held, request).ok())
        else {
            return;
        };
        let path = paths::get_path(request);
        let blocks = path.iter().map(|segment| layout.segment_block(*segment));
        let may_pass = |block| {
            self.directives
                .may_have_passage(self.train, block, window.to)
        };
        let mut open_blocks = (blocks.skip(retained_count)).map(|block| {
            Some(block)
                .filter(|it| may_pass(*it) || !self.directives.is_closed_throughout(*it, window))
        });
        let Some(marks) = request.get_marks() else {
            if open_blocks.all(|it| {
                it.is_some_and(|it| may_pass(it) || self.sensors.may_be_occupied(it, window))
            }) {
                results.push(path.to_vec());
            }
            return;
        };
        if paths::is_queueing(request) {
            return results.push(path[..retained_count].to_vec());
        }
        let may_be_granted = |block| {
            self.sensors
                .may_be_clear(block, window, step.reference_height)
                || self.directives.may_be_permitted(self.train, block, window)
                || may_pass(block)
        };
        let free_count = open_blocks
            .take_while(|it| it.is_some_and(may_be_granted))
            .count();
        let lengths = (retained_count..=retained_count + free_count)
            .filter(|length| *length == retained_count || paths::is_marked(marks, length - 1));
        results.extend(lengths.map(|length| path[..length].to_vec()));
    }

    /// The paths that the train may have at `position`, starting with that of the last answer.
    fn list_candidates(
        &self,
        pending: &[TrainStep],
        position: Position,
    ) -> Option<Vec<Vec<SegmentId>>> {
        let mut candidates = vec![self.path.clone()?];
        candidates.extend(self.find_optional_removal(position).map(|_| Vec::new()));
        let mut known = BTreeSet::new();
        for step in pending {
            let mut results = Vec::new();
            for held in &candidates {
                self.expand_path(held, step, &mut results);
            }
            candidates.extend(
                results
                    .into_iter()
                    .filter(|path| known.insert(path.clone())),
            );
            if candidates.len() > MAX_CANDIDATE_COUNT {
                return None;
            }
        }
        Some(candidates)
    }

    /// The earliest position up to `position` at which an unanswered input may have released `block`.
    fn find_optional_release(
        &self,
        block: BlockId,
        pending: &[TrainStep],
        position: Position,
    ) -> Option<Position> {
        let layout = &self.context.header.layout;
        let omission = pending.iter().find(|step| {
            step.may_be_accepted_move()
                && (step.request.as_ref())
                    .is_some_and(|it| paths::find_block(layout, it.get_path(), block).is_none())
        });
        let omission = omission.map(|step| step.window.from.max(self.position));
        let releases = omission.filter(|from| *from <= position).into_iter();
        releases.chain(self.find_optional_removal(position)).min()
    }

    /// Checks the reply of `step` against all `candidates`, and returns its retained counts.
    fn check_reply(
        &self,
        pending: &[TrainStep],
        step: &TrainStep,
        candidates: Option<Vec<Vec<SegmentId>>>,
        outcome: Outcome,
        granted: &[SegmentId],
    ) -> Option<RangeInclusive<usize>> {
        let position = step.window.from;
        let layout = &self.context.header.layout;
        let (_, current_layout) = self.context.header.get_configuration(position.height);
        let request = step.request.as_ref();
        let is_known = candidates.is_some();
        let candidates = candidates.or_else(|| match (request, outcome) {
            (Some(Request::Register { .. }), Outcome::Accepted(_)) => Some(vec![Vec::new()]),
            (Some(Request::Move { path, .. }), Outcome::Accepted(_)) if path.is_empty() => None,
            _ => Some(vec![granted.to_vec()]),
        })?;
        let check_candidate = |held: &Vec<_>| {
            paths::check_transition(current_layout, held, request, outcome, granted)
        };
        let counts = Vec::from_iter(candidates.iter().flat_map(check_candidate));
        if let (Some(&min_count), Some(&max_count)) = (counts.iter().min(), counts.iter().max()) {
            let min_count = if is_known {
                min_count?
            } else if request.is_some_and(|it| paths::starts_at_border(current_layout, it)) {
                0
            } else {
                min_count?.min(1)
            };
            return Some(min_count..=max_count?);
        }
        let is_lost = |block: BlockId| {
            let is_kept = match request {
                Some(request) if step.may_be_accepted_move() => {
                    paths::find_block(layout, paths::get_path(request), block).is_some()
                }
                _ => true,
            };
            is_kept
                && paths::find_block(layout, granted, block).is_none()
                && self
                    .find_optional_release(block, pending, position)
                    .is_none()
        };
        let (promise, reason) = match self.held.iter().find(|(block, _)| is_lost(*block)) {
            Some((block, since)) => {
                let (block, height) = (block.0, since.height);
                (
                    Promise::Durability,
                    format!("block={block}, granted by height={height}, is lost"),
                )
            }
            None => check_candidate(&candidates[0]).err()?,
        };
        let list_ids = |path: &[SegmentId]| path.iter().map(|it| it.0).collect::<Vec<_>>();
        let reason = format!(
            "{reason}: held_segments={:?} unanswered_request_count={} requested_segments={:?} \
             outcome={outcome:?} granted_segments={:?}",
            list_ids(&candidates[0]),
            pending.len(),
            request
                .map(paths::get_path)
                .map(list_ids)
                .unwrap_or_default(),
            list_ids(granted)
        );
        self.context
            .report_violation(promise, &step.subject, reason);
        None
    }

    fn add_transition(
        &mut self,
        block: BlockId,
        window: Window,
        is_release_certain: bool,
        is_use_certain: bool,
    ) {
        let value = Transition {
            train: self.train,
            is_release_certain,
            is_use_certain,
        };
        self.transitions.push(Interval {
            key: block.0,
            window,
            value,
        });
    }

    /// Notes that the train has `path` after the input at `position`, which follows `pending`
    /// and gives back `unused`.
    fn record_path(
        &mut self,
        pending: &[TrainStep],
        position: Position,
        path: Vec<SegmentId>,
        unused: &[SegmentId],
    ) {
        let layout = &self.context.header.layout;
        let mut held: Vec<_> = path
            .iter()
            .map(|it| (layout.segment_block(*it), position))
            .collect();
        let mut covered_blocks = Vec::new();
        for (block, since) in std::mem::take(&mut self.held) {
            let optional_release = self.find_optional_release(block, pending, position);
            let index = held.iter().position(|(other, _)| *other == block);
            if let (Some(index), None) = (index, optional_release) {
                held[index].1 = since;
                covered_blocks.push(block);
                continue;
            }
            let release = optional_release.unwrap_or(position);
            let window = Window::new(since, release);
            self.certain.push(Interval {
                key: block.0,
                window,
                value: self.train,
            });
            let requests = pending.iter().flat_map(|step| &step.request);
            let may_be_unused = (requests.map(Request::get_unused_segments).chain([unused]))
                .any(|segments| paths::find_block(layout, segments, block).is_some())
                && !self.directives.has_withdrawal(self.train, window);
            let is_released = index.is_none();
            self.add_transition(
                block,
                Window::new(release, position),
                is_released,
                is_released && !may_be_unused,
            );
        }
        for step in pending.iter().filter(|step| step.window.from <= position) {
            let segments = step.request.iter().flat_map(paths::get_path);
            for segment in segments.filter(|segment| layout.contains_segment(**segment)) {
                let block = layout.segment_block(*segment);
                if !covered_blocks.contains(&block) {
                    covered_blocks.push(block);
                    self.add_transition(
                        block,
                        Window::new(step.window.from, position),
                        false,
                        false,
                    );
                }
            }
        }
        (self.path, self.position, self.held) = (Some(path), position, held);
    }

    /// Applies the removals that certainly completed before `position`.
    fn apply_removals(&mut self, pending: &[TrainStep], position: Position) {
        let directives = self.directives;
        let removals = (directives
            .statuses
            .iter_certain_from(self.train.0, self.position))
        .take_while(|write| write.window.from < position)
        .filter(|write| write.value == Status::Removed);
        for write in removals {
            self.record_path(pending, write.window.from, Vec::new(), &[]);
        }
    }

    /// Checks the path in each reply, and fills in the retained counts.
    pub fn check_steps(&mut self, steps: &mut [TrainStep]) {
        let mut pending_start = 0;
        for index in 0..steps.len() {
            let (pending, step) = (&steps[pending_start..index], &steps[index]);
            let Some(reply) = &step.reply else { continue };
            let (position, granted) = (step.window.from, collect_path(reply));
            self.apply_removals(pending, position);
            let candidates = self.list_candidates(pending, position);
            let was_registered = candidates.as_ref().and_then(|paths| {
                let is_empty = paths[0].is_empty();
                (paths.iter().all(|path| path.is_empty() == is_empty)).then_some(!is_empty)
            });
            let retained_counts =
                self.check_reply(pending, step, candidates, reply.outcome, &granted);
            let unused = step
                .request
                .as_ref()
                .map_or(&[][..], Request::get_unused_segments);
            self.record_path(pending, position, granted, unused);
            steps[index].was_registered = was_registered;
            if let Some(counts) = retained_counts {
                steps[index].min_retained_count = *counts.start();
                steps[index].retained_count = Some(*counts.end());
            }
            pending_start = index + 1;
        }
        let pending = &steps[pending_start..];
        self.apply_removals(pending, Position::END);
        self.record_path(pending, Position::END, Vec::new(), &[]);
    }
}
