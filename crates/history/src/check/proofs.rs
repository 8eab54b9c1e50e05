//! Rules 33 and 34: checks what a reply to a train says about switches.

use super::position::Window;
use super::replies::ReplyCheck;
use super::sensors::{Claim, ReadPoint};
use super::switch_reports::ControllerStep;
use super::{KnownState, Promise};
use vumara_authority::{
    BlockId, CLAMP_SPEED_KMH, Detection, HeldBlock, Outcome, SegmentId, SwitchDetection,
    SwitchPosition,
};

/// What its switches may have added to a held block.
#[derive(Clone, Copy, Default)]
pub(super) struct SwitchEffects {
    pub may_stop: bool,
    pub may_limit_speed: bool,
    /// A proof that is not fresh for the request may have made a clear block `Unknown`.
    pub may_hide_clear: bool,
    /// Such a proof may be why an occupied block is stopped.
    pub may_be_unconfirmed_stop: bool,
}

impl KnownState<'_> {
    /// Whether the observation of `step` may have one of the ages that `claim` allows at `read_point`.
    pub(super) fn may_have_age(
        &self,
        step: &ControllerStep,
        read_point: &ReadPoint,
        claim: &Claim,
    ) -> bool {
        let recovery = self.context.find_recovery(read_point.position.height);
        if recovery.is_some_and(|it| step.window.to.height <= it.last_kept_height) {
            return claim.allows_unknown;
        }
        self.sensors
            .can_explain_switch_report(step, read_point, claim)
    }

    /// Whether `needed` may be proven at `read_point`, by an observation whose age `claim` allows.
    fn may_be_proven(
        &self,
        block: BlockId,
        needed: &[SwitchPosition],
        read_point: &ReadPoint,
        claim: &Claim,
    ) -> Result<(), &'static str> {
        let (clamps, position) = (&self.switches.clamps, read_point.position);
        let layout = self.context.header.get_configuration(position.height).1;
        if clamps.has_conflict(block, position, needed) == Some(true) {
            return Err("a switch is clamped in another position");
        }
        let may_be_clamped = |index: usize| {
            clamps.has_clamp(block, position, |it| index == usize::from(it.switch_index))
                != Some(false)
        };
        if (0..layout.block_switches(block).len()).all(may_be_clamped) {
            return Ok(());
        }
        if self.is_command_pending(block, position, None) {
            return Err("a command is pending");
        }
        let is_proof = |step: &ControllerStep| {
            let may_be_set = |needed: &SwitchPosition| {
                step.shows_position(needed)
                    || clamps.has_clamp(block, position, |it| it == *needed) != Some(false)
            };
            step.is_match
                && needed.iter().all(may_be_set)
                && self.may_have_age(step, read_point, claim)
        };
        match self.find_reports(block, position) {
            Some(reports) if !reports.iter().any(is_proof) => {
                Err("no fresh report shows its positions")
            }
            _ => Ok(()),
        }
    }

    /// Whether `needed` may be unproven at `read_point`, or proven only by a report that is not fresh.
    fn may_be_unproven(
        &self,
        block: BlockId,
        needed: &[SwitchPosition],
        read_point: &ReadPoint,
    ) -> bool {
        let position = read_point.position;
        // An extension for which the observation was too old has caused a command (rule 32).
        let may_fail = |step: &ControllerStep| {
            let since = Window::new(step.window.from, position);
            let extension_heights = (self.switches.held_segments.iter_overlapping(block.0, since))
                .filter_map(|it| it.value.is_extension.then_some(it.value.reference_height));
            let min_reference_height =
                extension_heights.fold(read_point.min_reference_height, u64::max);
            !step.is_match
                || !needed.iter().all(|it| step.shows_position(it))
                || self.may_have_age(
                    step,
                    &ReadPoint {
                        min_reference_height,
                        ..*read_point
                    },
                    &Claim::from_detections(&[Detection::Unknown]),
                )
        };
        self.may_have_earlier_command(block, position)
            || self.find_reports(block, position).is_none_or(|reports| {
                let since = Window::new(reports.get_start(), position);
                reports.answered.is_none()
                    || reports.iter().any(may_fail)
                    || self.switches.clamps.may_have_had_clamp(block, since)
            })
    }
}

impl ReplyCheck<'_> {
    /// The reply to an open judges proofs at the batch's time.
    fn get_proof_read_point(&self) -> ReadPoint {
        match self.reply.outcome {
            Outcome::Described => self.read_point.to_batch_time(),
            _ => self.read_point,
        }
    }

    pub fn find_switch_effects(&self, block: BlockId, held: &HeldBlock) -> SwitchEffects {
        let (known_state, position) = (self.known_state, self.read_point.position);
        if !(known_state.context.header).is_controlled(block, position.height) {
            return SwitchEffects::default();
        }
        let needed = known_state.get_needed_positions(held.segment, position.height);
        let read_point = &self.get_proof_read_point();
        let unconfirmed = Claim {
            allows_unconfirmed: true,
            ..Claim::from_detections(&[])
        };
        let is_clamped = (known_state.switches.clamps).is_any_clamped(block, position, needed);
        let may_have_old_proof = || {
            self.step.request.is_some()
                && (known_state.may_be_proven(block, needed, read_point, &unconfirmed)).is_ok()
        };
        SwitchEffects {
            may_stop: held.is_stopped && known_state.may_be_unproven(block, needed, read_point),
            may_limit_speed: is_clamped != Some(false),
            may_hide_clear: held.detection == Detection::Unknown
                && !held.is_on_sight
                && may_have_old_proof(),
            may_be_unconfirmed_stop: held.detection == Detection::Occupied
                && held.is_stopped
                && may_have_old_proof(),
        }
    }

    /// Checks that the train may pass the switches of `block` as `held` lets it.
    pub fn check_proof(&self, block: BlockId, held: &HeldBlock, effects: SwitchEffects) {
        let (known_state, position) = (self.known_state, self.read_point.position);
        if !(known_state.context.header).is_controlled(block, position.height) {
            return;
        }
        let needed = known_state.get_needed_positions(held.segment, position.height);
        let fresh = Claim::from_detections(&[Detection::Clear]);
        if !held.is_stopped
            && !effects.may_hide_clear
            && let Err(cause) =
                known_state.may_be_proven(block, needed, &self.get_proof_read_point(), &fresh)
        {
            let reason = format!(
                "segment={} in block={} is not stopped, although {cause}",
                held.segment.0, block.0
            );
            self.report_violation(Promise::Switches, reason);
        }
        if held.speed_limit_kmh.is_none_or(|it| it > CLAMP_SPEED_KMH)
            && (known_state.switches.clamps).is_any_clamped(block, position, needed) == Some(true)
        {
            let reason = format!(
                "speed_limit_kmh={:?} for block={} ignores a clamp",
                held.speed_limit_kmh, block.0
            );
            self.report_violation(Promise::Durability, reason);
        }
    }

    /// Whether rule 32 may recall `block`, which the reply shows as `held`.
    pub fn may_be_misaligned(&self, block: BlockId, held: &HeldBlock) -> bool {
        let (known_state, position) = (self.known_state, self.read_point.position);
        let needed = known_state.get_needed_positions(held.segment, position.height);
        let shows_other_position = |step: &ControllerStep| {
            (needed.iter()).any(|it| {
                matches!(step.get_detection(it), SwitchDetection::Position(_))
                    && !step.shows_position(it)
            })
        };
        (known_state.context.header).is_controlled(block, position.height)
            && held.is_stopped
            && held.detection != Detection::Occupied
            && !known_state.is_command_pending(block, position, None)
            && (known_state.find_reports(block, position))
                .is_none_or(|it| it.iter().any(shows_other_position))
    }

    /// Checks that a clamp does or does not rule out `segment`, which is in `block`.
    pub fn check_clamp_obstacle(&self, block: BlockId, segment: SegmentId, is_obstacle: bool) {
        let (known_state, position) = (self.known_state, self.read_point.position);
        let needed = known_state.get_needed_positions(segment, position.height);
        let has_conflict = match (known_state.context.header).is_controlled(block, position.height)
        {
            true => (known_state.switches.clamps).has_conflict(block, position, needed),
            false => Some(false),
        };
        match (is_obstacle, has_conflict) {
            (true, Some(false)) => {
                let reason = format!("no clamp rules out segment={}", segment.0);
                self.report_violation(Promise::Justification, reason);
            }
            (false, Some(true)) => {
                let reason = format!("the clamp that rules out segment={} is ignored", segment.0);
                self.report_violation(Promise::Durability, reason);
            }
            _ => {}
        }
    }
}
