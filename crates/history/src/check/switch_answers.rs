//! Rules 31 and 32: checks the answers to controllers.

use super::position::{Position, Window};
use super::recovery_steps::RECOVERY_OWNER;
use super::sensors::{Claim, Observation, ReadPoint};
use super::switch_reports::{Controller, ControllerStep, has_switch};
use super::{KnownState, Promise, Statistics};
use vumara_authority::{
    BlockId, Detection, Restriction, Serial, SwitchCommand, SwitchDetection, SwitchPosition,
    SwitchReply,
};

/// What a controller's earlier answers say about the present one.
#[derive(Default)]
struct Past<'a> {
    /// The command with the highest serial, and with the last positions that it had.
    command: Option<&'a SwitchCommand>,
    /// The highest serial that a report has named after its `Execute`.
    executed_serial: Option<Serial>,
}

struct AnswerCheck<'a> {
    known_state: &'a KnownState<'a>,
    block: BlockId,
    step: &'a ControllerStep,
    read_point: ReadPoint,
}

impl AnswerCheck<'_> {
    fn report_violation(&self, promise: Promise, reason: &str) {
        let reason = format!("{reason}: reply={:?}", self.step.reply.as_ref());
        (self.known_state.context).report_violation(promise, &self.step.subject, reason);
    }

    fn check_sensor(&self, claim: Claim, promise: Promise, description: &'static str) {
        let observation = Observation {
            block: self.block,
            claim,
            promise,
            description,
        };
        (self.known_state.sensors).check_observation(&self.read_point, observation);
    }

    /// Checks that a switch of the block may move.
    fn check_block_is_free(&self) {
        let KnownState {
            holdings, switches, ..
        } = self.known_state;
        let (block, position) = (self.block, self.read_point.position);
        let release_height = holdings.find_certain_release(block, position);
        let claim = Claim {
            clear_heights: Some(release_height.unwrap_or(0)..=u64::MAX),
            ..Claim::from_detections(&[])
        };
        let description = "said to let its switches move, which needs a clear report dated after its last release,";
        self.check_sensor(claim, Promise::Switches, description);
        if let Some((train, _)) = holdings.find_certain_withholder(block, position) {
            let reason = format!("the block is withheld for train={}", train.0);
            self.report_violation(Promise::Switches, &reason);
        }
        for holding in holdings.iter_certain_holders(block, position) {
            let since = Window::new(holding.window.from, position);
            let mut replies = switches.held_segments.iter_overlapping(block.0, since);
            if let Some(permission) =
                replies.find(|it| it.value.train == holding.value && !it.value.is_stopped)
            {
                let reason = format!(
                    "the block was permitted to its holder, train={}, at height={}",
                    holding.value.0, permission.window.from.height
                );
                self.report_violation(Promise::Switches, &reason);
            }
        }
    }

    /// Whether the holder's extension, or else the moves since the last release or closure, may have commanded `positions`.
    fn may_be_commanded(&self, positions: &[SwitchPosition]) -> bool {
        let KnownState {
            holdings, switches, ..
        } = self.known_state;
        let (block, position) = (self.block, self.read_point.position);
        if let Some(holding) = holdings.iter_certain_holders(block, position).next() {
            let since = Window::new(holding.window.from, position);
            let mut replies = switches.held_segments.iter_overlapping(block.0, since);
            return replies.next().is_some_and(|held| {
                let needed =
                    (self.known_state).get_needed_positions(held.value.segment, position.height);
                positions.iter().all(|it| needed.contains(it))
            });
        }
        let release_height = holdings.find_certain_release(block, position);
        let release = Position::before_batch(release_height.unwrap_or(0));
        let closures =
            (switches.closures).iter_overlapping(block.0, Window::new(release, position));
        let since = Window::new(
            closures
                .map(|it| it.window.from)
                .fold(release, Position::max),
            position,
        );
        let is_moved = |commanded: &SwitchPosition| {
            (switches.moves.iter_overlapping(block.0, since)).any(|it| it.value.0 == *commanded)
        };
        !self.known_state.context.header.starts_at_genesis
            || holdings.may_have_other_holders(block, Window::at(position))
            || positions.iter().all(is_moved)
    }

    /// Iterates over whether each recovery's `StopAll` exists, if that is known.
    fn iter_recovery_stops(&self) -> impl Iterator<Item = Option<bool>> {
        let (known_state, position) = (self.known_state, self.read_point.position);
        known_state
            .context
            .options
            .recoveries
            .iter()
            .map(move |recovery| {
                (known_state
                    .directives
                    .get_restriction(recovery.stop_order, position))
                .evaluate(|it| it.value == Some((RECOVERY_OWNER, &Restriction::StopAll)))
            })
    }

    fn check_movement(&self, positions: &[SwitchPosition]) {
        if self.iter_recovery_stops().any(|it| it == Some(true)) {
            self.report_violation(Promise::Switches, "a recovery's stop defers every movement");
        }
        let (known_state, block, position) =
            (self.known_state, self.block, self.read_point.position);
        let layout = known_state
            .context
            .header
            .get_configuration(position.height)
            .1;
        let exists = |it: &SwitchPosition| {
            has_switch(
                layout,
                block,
                it.switch_index.into(),
                Some(it.position_index),
            )
        };
        self.check_block_is_free();
        if !(positions.iter().all(exists)
            && positions.is_sorted_by(|first, second| first.switch_index < second.switch_index)
            && self.may_be_commanded(positions))
        {
            let reason = "neither the holder's segment nor a dispatcher asks for these positions";
            self.report_violation(Promise::Switches, reason);
        }
        if (positions.iter()).any(|it| self.step.get_detection(it) == SwitchDetection::Trailed) {
            self.report_violation(Promise::Switches, "a commanded switch is trailed");
        }
        if (known_state.switches.clamps).is_any_clamped(block, position, positions) == Some(true) {
            self.report_violation(Promise::Switches, "a commanded switch is clamped");
        }
    }

    fn check_deferral(&self) {
        let (known_state, block) = (self.known_state, self.block);
        if !(self.step.report.detections).contains(&SwitchDetection::Trailed)
            && !(known_state.holdings).may_be_withheld(None, block, self.read_point.position)
            && self.iter_recovery_stops().all(|it| it == Some(false))
        {
            let claim = Claim {
                clear_heights: known_state.find_awaiting_clear_heights(block, &self.read_point),
                ..Claim::from_detections(&[Detection::Occupied, Detection::Unknown])
            };
            self.check_sensor(claim, Promise::Justification, "said to defer a command");
        }
    }

    fn check_serial(&self, command: &SwitchCommand, past: &Past<'_>) {
        let is_changed = |last: &SwitchCommand| {
            let is_added = |it| !last.positions.is_empty() && !last.positions.contains(it);
            command.serial < last.serial
                || command.serial == last.serial && command.positions.iter().any(is_added)
        };
        if Some(command.serial) <= past.executed_serial {
            self.report_violation(Promise::Durability, "the command has been executed");
        } else if let Some(last) = past.command.filter(|last| is_changed(last)) {
            let reason = format!("the command contradicts the earlier {last:?}");
            self.report_violation(Promise::Durability, &reason);
        }
    }

    fn check_reply(&self, reply: &SwitchReply, past: &Past<'_>) {
        let (known_state, block, position) =
            (self.known_state, self.block, self.read_point.position);
        if self.step.is_match == (*reply == SwitchReply::Mismatch) {
            let reason = format!("the report has is_match={}", self.step.is_match);
            return self.report_violation(Promise::Rules, &reason);
        }
        match reply {
            SwitchReply::Mismatch => return,
            SwitchReply::Idle => {
                if known_state.is_command_pending(block, position, self.step.report.executed_serial)
                {
                    self.report_violation(Promise::Durability, "the pending command is lost");
                }
                return;
            }
            SwitchReply::Deferred => self.check_deferral(),
            SwitchReply::Execute(command) => {
                self.check_serial(command, past);
                if !command.positions.is_empty() {
                    self.check_movement(&command.positions);
                }
            }
        }
        if !known_state.may_have_command(block, position) {
            self.report_violation(Promise::Justification, "no command is pending");
        }
    }
}

pub(super) fn check_answers(known_state: &KnownState<'_>, controller: &Controller) -> Statistics {
    let (mut statistics, mut past) = (Statistics::default(), Past::default());
    for step in &controller.steps {
        let Some(reply) = &step.reply else { continue };
        let delivered_serial = past.command.map(|it| it.serial);
        if step.is_match && step.report.executed_serial == delivered_serial {
            past.executed_serial = delivered_serial;
        }
        let check = AnswerCheck {
            known_state,
            block: controller.block,
            step,
            read_point: ReadPoint {
                subject: step.subject,
                position: step.window.from,
                min_reference_height: step.reference_height,
                earliest_sent_us: step.earliest_sent_us,
            },
        };
        check.check_reply(reply, &past);
        if let SwitchReply::Execute(command) = reply {
            statistics.switch_command_count += u64::from(!command.positions.is_empty());
            if Some(command.serial) > delivered_serial
                || Some(command.serial) == delivered_serial && !command.positions.is_empty()
            {
                past.command = Some(command);
            }
        }
    }
    statistics
}
