//! Rule 24: a command that is dated before an object with a reused identifier has no effect.

use super::command_step::CommandStep;
use super::{Context, Promise};
use std::collections::BTreeMap;
use vumara_authority::{Command, CommandReply};

/// The deletions whose identifiers the replicas keep.
const KEPT_DELETION_COUNT: usize = 4096;
const FENCED: CommandReply = CommandReply::AwaitingConfirmation { expires_at_ms: 0 };

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ObjectId {
    Restriction(u32),
    Removal(u32),
}

fn get_target(command: &Command) -> Option<ObjectId> {
    match command {
        Command::Lift { id } => Some(ObjectId::Restriction(id.0)),
        Command::PermitPassage { closure, .. } => closure.map(|id| ObjectId::Restriction(id.0)),
        Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
            Some(ObjectId::Removal(train.0))
        }
        _ => None,
    }
}

/// Returns whether `reply` is the one that rule 24 would give to `command`.
pub(super) fn is_fenced_reply(command: &Command, reply: &CommandReply) -> bool {
    *reply == FENCED && get_target(command).is_some()
}

#[derive(Default)]
struct ObjectHistory<'a> {
    may_have_been_deleted: bool,
    /// `ReuseTracker::deletion_count` at its last answered deletion.
    deletion_number: Option<usize>,
    /// The last answered creation, and whether it certainly counted as a reuse.
    creation: Option<(&'a CommandStep, bool)>,
    has_unanswered_creation: bool,
}

/// Follows the commands in order.
#[derive(Default)]
pub(super) struct ReuseTracker<'a> {
    objects: BTreeMap<ObjectId, ObjectHistory<'a>>,
    /// Includes unanswered commands.
    deletion_count: usize,
}

impl<'a> ReuseTracker<'a> {
    /// Checks and records `step`. Returns whether rule 24 explains its reply.
    pub fn check_step(&mut self, context: &Context<'_>, step: &'a CommandStep) -> bool {
        let may_have_effect = matches!(
            step.reply,
            None | Some(CommandReply::Applied | CommandReply::Imposed(_))
        );
        let Some(target) = get_target(&step.command) else {
            if may_have_effect {
                self.record_creation(step);
            }
            return false;
        };
        let object = self.objects.entry(target).or_default();
        let is_uncertain =
            object.has_unanswered_creation || context.header.has_unrecorded_dispatcher();
        let is_exempt = object.creation.is_some_and(|(creation, _)| {
            (creation.dispatcher, creation.session) == (step.dispatcher, step.session)
        });
        let is_outdated = !is_exempt
            && object.creation.is_none_or(|(creation, _)| {
                let heights = creation.window.from.height..step.window.from.height;
                !heights.contains(&step.reference_height)
                    || (step.wait_us > 0
                        && creation.earliest_sent_us.saturating_add(step.wait_us)
                            > context
                                .batches
                                .get_latest_decision_us(step.reference_height))
            });
        if step.reply == Some(FENCED) {
            let may_be_reused = object.may_have_been_deleted
                || self.deletion_count > KEPT_DELETION_COUNT
                || context.has_unknown_restrictions();
            // Logical time can stop, so it may not cover a wait that real time covers.
            let may_be_outdated = is_outdated || (!is_exempt && step.wait_us > 0);
            return is_uncertain || (may_be_outdated && may_be_reused);
        }
        let is_reused = matches!(object.creation, Some((_, true)));
        if step.reply.is_some() && is_reused && is_outdated && !is_uncertain {
            let reason = "the command is dated before the object that reuses its identifier";
            context.report_violation(Promise::Rules, &step.subject, reason);
        }
        if may_have_effect
            && matches!(
                step.command,
                Command::Lift { .. } | Command::ReinstateTrain { .. }
            )
        {
            self.deletion_count += 1;
            object.may_have_been_deleted = true;
            object.deletion_number = step.reply.as_ref().map(|_| self.deletion_count);
            object.creation = None;
        }
        false
    }

    fn record_creation(&mut self, step: &'a CommandStep) {
        let id = match step.command {
            Command::Impose { id, .. } | Command::ImposeWithReason { id, .. } => {
                ObjectId::Restriction(id.0)
            }
            Command::BeginRemoval { train } => ObjectId::Removal(train.0),
            _ => return,
        };
        let object = self.objects.entry(id).or_default();
        let is_reused = (object.deletion_number)
            .is_some_and(|number| self.deletion_count - number < KEPT_DELETION_COUNT);
        match step.reply {
            Some(_) => object.creation = Some((step, is_reused)),
            None => object.has_unanswered_creation = true,
        }
    }
}
