//! Checks what each reply to a train says about the track and the dispatchers' orders.

use super::directives::Effect;
use super::passage_candidates::PassageCandidates;
use super::position::{Position, Window};
use super::register::Write;
use super::sensors::{Claim, Observation, ReadPoint};
use super::trains::{Train, TrainStep};
use super::{KnownState, Promise, Statistics};
use vumara_authority::{
    BlockId, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, RequestRefusal, RestrictionId,
    SegmentId, TrainId, TrainReply,
};

impl KnownState<'_> {
    /// Checks that `block` may have `detection`.
    pub(super) fn check_detection(
        &self,
        read_point: &ReadPoint,
        block: BlockId,
        detection: Detection,
    ) {
        let observation = Observation {
            block,
            claim: Claim::from_detections(&[detection]),
            promise: Promise::Freshness,
            description: match detection {
                Detection::Clear => "said to be clear",
                Detection::Occupied => "said to be occupied",
                Detection::Unknown => "said to be unknown",
            },
        };
        self.sensors.check_observation(read_point, observation);
    }

    /// Whether `block` has a holder, or `None` if that is uncertain.
    pub(super) fn has_holder(&self, block: BlockId, position: Position) -> Option<bool> {
        let passages = &self.passages;
        if passages.find_certain_handover(block, position).is_some() {
            return Some(true);
        }
        let may_be_reserved =
            passages.is_unknown || passages.iter_handovers(block, position).next().is_some();
        (self.holdings.is_held(block, position)).filter(|is_held| *is_held || !may_be_reserved)
    }

    pub fn may_be_holder(&self, train: TrainId, block: BlockId, position: Position) -> bool {
        self.holdings.may_hold(train, block, position)
            || self.holdings.may_be_withheld(Some(train), block, position)
            || self.passages.is_unknown
            || (self.passages.iter_handovers(block, position)).any(|it| it.train == train)
    }

    /// Checks that the input at `read_point` may find `block` with `holder`. A reservation for
    /// `sender` does not count.
    pub(super) fn check_holder(
        &self,
        read_point: &ReadPoint,
        block: BlockId,
        holder: Option<TrainId>,
        sender: Option<TrainId>,
    ) {
        let ReadPoint {
            subject, position, ..
        } = read_point;
        let handover = self.passages.find_certain_handover(block, *position);
        let mut holders = self.holdings.iter_certain_holders(block, *position);
        if let Some(actual) = holders.find(|actual| Some(actual.value) != holder) {
            let reason = format!(
                "the answer implies holder={:?} for block={}, which train={} has held since height={}",
                holder.map(|train| train.0),
                block.0,
                actual.value.0,
                actual.window.from.height
            );
            self.context
                .report_violation(Promise::Durability, subject, reason);
        } else if let Some(handover) =
            handover.filter(|it| holder.is_none() && sender != Some(it.train))
        {
            let reason = format!(
                "the answer ignores the handover of block={} to train={}",
                block.0, handover.train.0
            );
            self.context
                .report_violation(Promise::Durability, subject, reason);
        } else if let Some((train, _)) = (self.holdings.find_certain_withholder(block, *position))
            .filter(|it| holder.is_none() && sender != Some(it.0))
        {
            let reason = format!(
                "the answer ignores that block={} is withheld for train={}",
                block.0, train.0
            );
            self.context
                .report_violation(Promise::Exclusion, subject, reason);
        } else if let Some(holder) = holder.filter(|it| !self.may_be_holder(*it, block, *position))
        {
            let reason = format!("train={} does not hold block={}", holder.0, block.0);
            self.context
                .report_violation(Promise::Justification, subject, reason);
        }
    }

    pub(super) fn check_effect(
        &self,
        read_point: &ReadPoint,
        effect: Effect<'_>,
        claimed: Option<u32>,
        passage: &PassageCandidates<'_>,
    ) {
        if let Err((promise, reason)) =
            self.directives
                .check_effect(read_point.position, effect, claimed, passage)
        {
            self.context
                .report_violation(promise, &read_point.subject, reason);
        }
    }

    pub(super) fn check_closure(
        &self,
        read_point: &ReadPoint,
        block: BlockId,
        id: Option<RestrictionId>,
        passage: &PassageCandidates<'_>,
    ) {
        self.check_effect(
            read_point,
            Effect::Closure(block),
            id.map(|id| id.0),
            passage,
        );
    }

    pub(super) fn check_limits(
        &self,
        read_point: &ReadPoint,
        block: BlockId,
        speed_kmh: Option<u16>,
        is_stopped: bool,
        passage: &PassageCandidates<'_>,
    ) {
        if let Some(ceiling_kmh) = passage.get_max_ceiling()
            && speed_kmh.is_none_or(|it| it > ceiling_kmh)
        {
            let reason = format!(
                "speed_limit_kmh={speed_kmh:?} for block={} ignores the passage's ceiling_kmh={ceiling_kmh}",
                block.0
            );
            self.context
                .report_violation(Promise::Durability, &read_point.subject, reason);
        }
        self.check_effect(
            read_point,
            Effect::SpeedLimit(block),
            speed_kmh.map(u32::from),
            passage,
        );
        self.check_effect(
            read_point,
            Effect::BlockStop(block),
            is_stopped.then_some(0),
            passage,
        );
    }
}

/// Segments 2k and 2k + 1 are each other's reverse.
pub(super) fn is_same_link(first: SegmentId, second: SegmentId) -> bool {
    first.0 / 2 == second.0 / 2
}

/// What a train's earlier steps say about the present one.
struct Past {
    /// The end of the window of the last request that may have deregistered the train.
    possible_deregistration: Option<Position>,
    certain_deregistration: Option<Position>,
    /// The position and `is_removed` of the previous reply.
    last_status: Option<(Position, bool)>,
}

pub(super) struct ReplyCheck<'a> {
    pub known_state: &'a KnownState<'a>,
    pub read_point: ReadPoint,
    pub train: TrainId,
    past: &'a Past,
    pub step: &'a TrainStep,
    pub reply: &'a TrainReply,
}

impl ReplyCheck<'_> {
    pub fn report_violation(&self, promise: Promise, reason: impl std::fmt::Display) {
        self.known_state
            .context
            .report_violation(promise, &self.read_point.subject, reason);
    }

    /// The passages that the train may have on `block`, given that the reply lists it as `held`.
    pub fn get_passage(&self, block: BlockId, held: Option<&HeldBlock>) -> PassageCandidates<'_> {
        let mut passage =
            (self.known_state.passages).get_candidates(self.train, block, self.read_point.position);
        if let Some(held) = held
            && (!held.is_on_sight || held.detection != Detection::Unknown)
        {
            passage.assume_existence(held.is_on_sight);
        }
        passage
    }

    /// Checks that the train, which holds `block`, is not kept from it by a handover.
    fn check_reservation(&self, block: BlockId, is_new: bool) {
        let handover =
            (self.known_state.passages).find_certain_handover(block, self.read_point.position);
        if let Some(handover) = handover
            && handover.train != self.train
            && (is_new || handover.giver != Some(self.train))
        {
            let reason = format!(
                "it holds block={}, which is reserved for train={}",
                block.0, handover.train.0
            );
            self.report_violation(Promise::Exclusion, reason);
        }
    }

    /// Checks that `block`, in which the train holds `segment`, is not withheld for another train or
    /// in another position.
    fn check_withholding(&self, block: BlockId, segment: SegmentId) {
        let withholder =
            (self.known_state.holdings).find_certain_withholder(block, self.read_point.position);
        if let Some((train, withheld)) = withholder
            && (train != self.train || !is_same_link(withheld, segment))
        {
            let reason = format!(
                "it holds block={}, which is withheld for train={} on segment={}",
                block.0, train.0, withheld.0
            );
            self.report_violation(Promise::Exclusion, reason);
        }
    }

    /// Whether `block` is in the train's permit, or `None` if that is uncertain.
    pub fn is_permitted(&self, block: BlockId) -> Option<bool> {
        let position = self.read_point.position;
        if !(self.known_state.directives).may_have_been_permitted(self.train, block, position) {
            return Some(false);
        }
        self.is_permitted_before(block, position)
    }

    /// Like [`Self::is_permitted`], but as if no command from `limit` on had changed the permit.
    fn is_permitted_before(&self, block: BlockId, limit: Position) -> Option<bool> {
        let KnownState {
            directives,
            holdings,
            ..
        } = self.known_state;
        let position = self.read_point.position;
        let evaluate_write = |write: &&Write<&[BlockId]>| {
            if self.past.certain_deregistration > Some(write.window.to) {
                return Some(false);
            }
            if !write.value.contains(&block) {
                // The command leaves a held block in the permit.
                let Window { from, to } = write.window;
                let is_genesis = to == Position::START;
                if is_genesis
                    || !directives.may_have_been_permitted(self.train, block, to.min(position))
                {
                    return Some(false);
                } else if from != to {
                    return None;
                }
                return match holdings.is_held_by(self.train, block, from) {
                    Some(false) => Some(false),
                    Some(true) => self.is_permitted_before(block, from),
                    None => self.is_permitted_before(block, from).filter(|it| !it),
                };
            }
            let mut may_be_spent = directives.has_unrecorded_dispatcher
                || self.past.possible_deregistration > Some(write.window.from)
                || holdings.is_unknown_after(self.train, write.window.from);
            let transitions =
                holdings.iter_transitions(block, Window::new(write.window.from, position));
            for transition in transitions.filter(|it| it.value.train == self.train) {
                let Window { from, to } = transition.window;
                if transition.value.is_use_certain && from > write.window.to && to < position {
                    return Some(false);
                }
                may_be_spent = true;
            }
            (!may_be_spent).then_some(true)
        };
        let candidates = directives.permits.get_candidates(self.train.0, limit);
        let mut results = candidates.writes.iter().map(evaluate_write);
        let first = results.next().filter(|_| !candidates.is_unknown)??;
        results.all(|result| result == Some(first)).then_some(first)
    }

    fn check_status(&self, is_request: bool) {
        let (statuses, position) = (
            &self.known_state.directives.statuses,
            self.read_point.position,
        );
        let is_removed = self.reply.is_removed;
        // Without a command in between, the previous reply gives the status even if the initial
        // one is unknown.
        let is_unchanged = |since: Position| {
            let mut writes = statuses.iter_writes(self.train.0, Window::new(since, position));
            writes.next().is_none()
        };
        let expected = (self.known_state.directives.is_removed(self.train, position))
            .or_else(|| Some(self.past.last_status.filter(|it| is_unchanged(it.0))?.1));
        let is_refused = self.reply.outcome == Outcome::Refused(RequestRefusal::TrainRemoved);
        if expected == Some(false) && is_removed || is_refused && !is_removed {
            self.report_violation(Promise::Justification, "the train has not been removed");
        } else if expected == Some(true) && !is_removed || is_request && is_removed && !is_refused {
            self.report_violation(Promise::Durability, "the removal of the train is ignored");
        }
    }

    fn check_unconfirmed(&self, block: BlockId, detection: Detection, may_hide_clear: bool) {
        let observation = Observation {
            block,
            claim: Claim {
                allows_unconfirmed: detection == Detection::Unknown,
                clear_heights: may_hide_clear.then_some(0..=u64::MAX),
                ..Claim::from_detections(&[])
            },
            promise: Promise::Freshness,
            description: "said to be unconfirmed, which needs `Unknown` and an unexpired clear report,",
        };
        (self.known_state.sensors).check_observation(&self.read_point, observation);
    }

    fn check_held_blocks(&self, retained_count: Option<usize>) {
        let Self {
            known_state,
            read_point,
            ..
        } = self;
        let stop_order = self.reply.stop_order.map(|id| id.0);
        known_state.check_effect(
            read_point,
            Effect::Stop(self.train, &[]),
            stop_order,
            &PassageCandidates::default(),
        );
        for (index, held) in self.reply.authority.iter().enumerate() {
            let block = known_state
                .context
                .header
                .layout
                .segment_block(held.segment);
            let switch_effects = self.find_switch_effects(block, held);
            self.check_proof(block, held, switch_effects);
            if self.reply.is_unconfirmed(index) && switch_effects.may_be_unconfirmed_stop {
                known_state.check_detection(read_point, block, held.detection);
                let no_passage = PassageCandidates::default();
                known_state.check_effect(read_point, Effect::BlockStop(block), None, &no_passage);
            } else if self.reply.is_unconfirmed(index) {
                self.check_unconfirmed(block, held.detection, switch_effects.may_hide_clear);
            } else if switch_effects.may_hide_clear {
                // A train that reads no `unconfirmed_mask` cannot tell the two causes apart.
                let claim = Claim::from_detections(&[Detection::Clear, Detection::Unknown]);
                self.check_claim(block, claim, Promise::Freshness, "said not to be occupied");
            } else {
                known_state.check_detection(read_point, block, held.detection);
            }
            let mut passage = self.get_passage(block, Some(held));
            passage.switch_effects = switch_effects;
            if held.detection == Detection::Occupied {
                let is_permitted = self.is_permitted(block);
                passage.may_have_permit_ceiling = is_permitted != Some(false);
                let speed_kmh = held.speed_limit_kmh;
                if is_permitted == Some(true)
                    && speed_kmh.is_none_or(|it| it > MAX_PASSAGE_SPEED_KMH)
                {
                    let reason = format!(
                        "speed_limit_kmh={speed_kmh:?} for block={} ignores the permit's ceiling",
                        block.0
                    );
                    self.report_violation(Promise::Durability, reason);
                }
            }
            let (_, layout) =
                (known_state.context.header).get_configuration(read_point.position.height);
            passage.line_speed_kmh = layout.segment_line_speed_kmh(held.segment);
            if let Some(line_speed_kmh) = passage.line_speed_kmh
                && held.speed_limit_kmh.is_none_or(|it| it > line_speed_kmh)
            {
                let reason = format!(
                    "speed_limit_kmh={:?} for block={} ignores line_speed_kmh={line_speed_kmh}",
                    held.speed_limit_kmh, block.0
                );
                self.report_violation(Promise::Durability, reason);
            }
            known_state.check_limits(
                read_point,
                block,
                held.speed_limit_kmh,
                held.is_stopped,
                &passage,
            );
            self.check_withholding(block, held.segment);
            self.check_reservation(block, retained_count.is_some_and(|count| index >= count));
            let by_permit = match held.detection {
                // The reply to an open shows a clear block as unknown, and not as on sight.
                Detection::Unknown if self.reply.outcome == Outcome::Described => self
                    .is_permitted(block)
                    .filter(|is_permitted| !is_permitted),
                Detection::Unknown => self.is_permitted(block),
                Detection::Clear | Detection::Occupied => Some(false),
            };
            let expected = match passage.exists {
                Some(true) => Some(true),
                Some(false) => by_permit,
                None => by_permit.filter(|it| *it),
            };
            if expected == Some(!held.is_on_sight) {
                let promise = if held.is_on_sight {
                    Promise::Rules
                } else {
                    Promise::Durability
                };
                let reason = format!(
                    "is_on_sight={} for block={} contradicts the permit and the passages",
                    held.is_on_sight, block.0
                );
                self.report_violation(promise, reason);
            }
        }
    }
}

pub(super) fn check_replies(known_state: &KnownState<'_>, train: &Train) -> Statistics {
    let mut statistics = Statistics::default();
    let mut past = Past {
        possible_deregistration: None,
        certain_deregistration: None,
        last_status: None,
    };
    for step in &train.steps {
        let Some(reply) = &step.reply else {
            if step.is_deregistration().is_none() {
                past.possible_deregistration = Some(step.window.to);
            }
            continue;
        };
        let position = step.window.from;
        let check = ReplyCheck {
            known_state,
            read_point: ReadPoint {
                subject: step.subject,
                position,
                min_reference_height: step.reference_height,
                earliest_sent_us: step.earliest_sent_us,
            },
            train: train.id,
            past: &past,
            step,
            reply,
        };
        check.check_status(step.request.is_some());
        check.check_held_blocks(step.retained_count.filter(|_| step.request.is_some()));
        if let (Some(request), Some(retained_count)) = (&step.request, step.retained_count) {
            check.check_new_blocks(request, retained_count, &mut statistics);
        }
        past.last_status = Some((position, reply.is_removed));
        if matches!(reply.outcome, Outcome::Refused(_)) || reply.outcome.get_obstruction().is_some()
        {
            statistics.obstructed_request_count += 1;
        }
        match step.is_deregistration() {
            Some(true) => past.certain_deregistration = Some(position),
            None => past.possible_deregistration = Some(position),
            Some(false) => {}
        }
    }
    statistics
}
