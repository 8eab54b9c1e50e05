//! Rule 28: the effects of a recovery, as the commands that would have had them.

use super::Context;
use super::command_step::CommandStep;
use super::position::{Position, Window};
use super::report::Subject;
use crate::Recovery;
use std::collections::BTreeSet;
use vumara_authority::{Command, CommandReply, DispatcherId, Restriction};
use vumara_protocol::DeviceId;

/// The owner of a recovery's restrictions.
pub(super) const RECOVERY_OWNER: DispatcherId = DispatcherId(u32::MAX);

fn create_step(window: Window, command: Command, reply: Option<CommandReply>) -> CommandStep {
    CommandStep {
        window,
        subject: Subject {
            device: DeviceId(RECOVERY_OWNER.0),
            input: None,
            reception: None,
        },
        dispatcher: RECOVERY_OWNER,
        is_guest: false,
        session: (0, 0),
        reference_height: 0,
        wait_us: 0,
        rotation_height: None,
        earliest_sent_us: 0,
        command,
        serial: None,
        is_mismatch: None,
        reply,
    }
}

fn list_commands(recovery: &Recovery, recorded: &[CommandStep]) -> Vec<Command> {
    let mut commands = vec![Command::ImposeWithReason {
        id: recovery.stop_order,
        restriction: Restriction::StopAll,
        reason: "Recovery".into(),
    }];
    let trains = recorded.iter().filter_map(|step| match step.command {
        Command::PermitOnSight { train, .. } | Command::PermitPassage { train, .. } => Some(train),
        _ => None,
    });
    if recovery.may_have_lost_answers {
        let trains = BTreeSet::from_iter(trains).into_iter();
        commands.extend(trains.map(|train| Command::WithdrawOnSight { train }));
    }
    for (id, blocks) in recovery.on_sight_stops.iter().cloned() {
        commands.push(Command::ImposeWithReason {
            id,
            restriction: Restriction::StopBlocks { blocks },
            reason: "Recovery: held on sight".into(),
        });
    }
    commands
}

/// Returns the steps of all recoveries. `recorded` are those of the dispatchers.
pub(super) fn list_steps(context: &Context<'_>, recorded: &[CommandStep]) -> Vec<CommandStep> {
    let mut steps = Vec::new();
    for recovery in &context.options.recoveries {
        let position = Position::after_batch(recovery.last_kept_height);
        for command in list_commands(recovery, recorded) {
            let reply = Some(CommandReply::Applied);
            steps.push(create_step(Window::at(position), command, reply));
        }
        if let Some(lift_us) = recovery.unrecorded_lift_us {
            let last_seen = context.batches.find_last_seen_before(lift_us);
            let height = last_seen.map_or(0, |it| it.reception.height);
            let from = Position::before_batch(height.max(position.height).saturating_add(1));
            let later = context.options.recoveries.iter();
            let to = (later.filter(|it| it.epoch > recovery.epoch))
                .map(|it| Position::before_batch(it.last_kept_height))
                .min();
            let window = Window::new(from, to.unwrap_or(Position::END));
            let id = recovery.stop_order;
            if window.from <= window.to {
                steps.push(create_step(window, Command::Lift { id }, None));
            }
        }
    }
    steps
}
