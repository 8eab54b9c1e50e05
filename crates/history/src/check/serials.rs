//! Rule 24: whether a command names the restriction or removal that exists.

use super::Context;
use super::command_step::CommandStep;
use super::position::Position;
use super::recovery_steps::RECOVERY_OWNER;
use super::steps::StepBounds;
use super::{Promise, report::Subject};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use vumara_authority::{Command, CommandRefusal, CommandReply, Serial};

const BUCKET_COUNT: u32 = 65_536;
/// A command of this real age is within the last 64 steps, so it is not dated at 0.
pub(super) const MAX_DATED_AGE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ObjectId {
    Restriction(u32),
    Removal(u32),
}

impl ObjectId {
    fn get_bucket(self) -> Self {
        match self {
            Self::Restriction(id) => Self::Restriction(id % BUCKET_COUNT),
            removal => removal,
        }
    }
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

/// Returns the refusal that `command` gets if it names another object.
pub(super) fn get_mismatch_refusal(command: &Command) -> Option<CommandRefusal> {
    match command {
        Command::Lift { .. } => Some(CommandRefusal::UnknownRestriction),
        Command::PermitPassage { .. } => Some(CommandRefusal::UnknownClosure),
        Command::CompleteRemoval { .. } | Command::ReinstateTrain { .. } => {
            Some(CommandRefusal::NoRemoval)
        }
        _ => None,
    }
}

struct Creation<'a> {
    step: &'a CommandStep,
    epoch: Option<u32>,
    numbers: RangeInclusive<u64>,
    is_reused: Option<bool>,
}

impl Creation<'_> {
    fn has_serial(&self, serial: Serial) -> Option<bool> {
        if self.epoch.is_some_and(|it| it != serial.epoch) || !self.numbers.contains(&serial.number)
        {
            return Some(false);
        }
        (self.epoch.is_some() && self.numbers.start() == self.numbers.end()).then_some(true)
    }
}

#[derive(Default)]
struct ObjectHistory<'a> {
    /// The recorded commands that may have created the present object.
    creations: Vec<Creation<'a>>,
    last_answered_creation: Option<Position>,
    last_possible_deletion: Option<Position>,
}

/// Follows the commands in order.
struct SerialTracker<'a> {
    context: &'a Context<'a>,
    step_bounds: &'a StepBounds,
    objects: BTreeMap<ObjectId, ObjectHistory<'a>>,
    /// The buckets in which a creation may count as a reuse, and whether it certainly does.
    used_buckets: BTreeMap<ObjectId, bool>,
    /// The serial number that a reply has shown, by the position of its answered creation.
    shown_numbers: BTreeMap<Position, u64>,
    answered_creation_count: u64,
    unanswered_creation_count: u64,
}

impl<'a> SerialTracker<'a> {
    fn has_unrecorded_creations(&self) -> bool {
        self.context.has_unknown_restrictions() || self.context.header.has_unrecorded_dispatcher()
    }

    /// Returns the possible creations of the object, or none if it may have an unrecorded one.
    fn get_creations(&self, id: ObjectId) -> &[Creation<'a>] {
        let is_recorded = |object: &&ObjectHistory<'_>| {
            !self.has_unrecorded_creations()
                || object.last_answered_creation > object.last_possible_deletion
        };
        (self.objects.get(&id).filter(is_recorded)).map_or(&[], |it| &it.creations)
    }

    /// Whether `step`, which has no serial, may be older than the object of `creation`.
    fn is_outdated(&self, step: &CommandStep, creation: &Creation<'_>) -> Option<bool> {
        let (batches, origin) = (&self.context.batches, creation.step);
        if (origin.dispatcher, origin.session) == (step.dispatcher, step.session) {
            return Some(false);
        }
        let (reference_height, height) = (step.reference_height, step.window.from.height);
        let has_margin = match step.wait_us {
            0 => Some(false),
            1..=2_000_000 => creation.is_reused,
            _ => Some(true),
        };
        if !(origin.window.from.height..height).contains(&reference_height)
            || has_margin == Some(true)
                && origin.earliest_sent_us.saturating_add(step.wait_us)
                    > batches.get_latest_decision_us(reference_height)
        {
            return Some(true);
        }
        let creation_height = origin.window.to.height;
        let min_reference_height = match has_margin {
            Some(false) => self
                .step_bounds
                .find_last_simultaneous_height(creation_height),
            _ => self
                .step_bounds
                .find_height_after(creation_height, step.wait_us / 1_000_000 + 3)?,
        };
        (reference_height >= min_reference_height
            && batches.get_max_elapsed_ms(reference_height + 1, height) <= MAX_DATED_AGE_MS)
            .then_some(false)
    }

    fn is_mismatch(&self, step: &CommandStep) -> Option<bool> {
        let Some(target) = get_target(&step.command) else {
            return Some(step.serial.is_some());
        };
        let mut results = (self.get_creations(target).iter()).map(|creation| match step.serial {
            Some(serial) => creation.has_serial(serial).map(|it| !it),
            None => self.is_outdated(step, creation),
        });
        let first = results.next()??;
        results.all(|it| it == Some(first)).then_some(first)
    }

    fn check_shown_serial(&mut self, subject: &Subject, id: ObjectId, serial: Serial) {
        let creations = self.get_creations(id);
        let count = creations.len();
        if count > 0
            && creations
                .iter()
                .all(|it| it.has_serial(serial) == Some(false))
        {
            let reason = format!("serial={serial} of {id:?} contradicts earlier answers");
            self.context
                .report_violation(Promise::Durability, subject, reason);
        } else if count == 1 {
            let creation = &mut self.objects.entry(id).or_default().creations[0];
            creation.epoch = Some(serial.epoch);
            creation.numbers = serial.number..=serial.number;
            let step = creation.step;
            let is_answered = step.reply.is_some() && step.dispatcher != RECOVERY_OWNER;
            if is_answered && !self.insert_number(step.window.from, serial.number) {
                let reason = format!("serial={serial} of {id:?} breaks the order of creation");
                self.context
                    .report_violation(Promise::Durability, subject, reason);
            }
        }
    }

    /// Returns whether the numbers still rise with the position, as they must despite any gaps.
    fn insert_number(&mut self, position: Position, number: u64) -> bool {
        let earlier = self.shown_numbers.range(..position).next_back();
        let later = (self.shown_numbers.range(position..)).find(|it| *it.0 > position);
        let is_in_order =
            earlier.is_none_or(|it| *it.1 < number) && later.is_none_or(|it| number < *it.1);
        if is_in_order {
            self.shown_numbers.insert(position, number);
        }
        is_in_order
    }

    fn record_use(&mut self, id: ObjectId, step: &CommandStep) {
        *self.used_buckets.entry(id.get_bucket()).or_default() |= step.reply.is_some();
    }

    fn record_creation(&mut self, id: ObjectId, step: &'a CommandStep) {
        let is_answered = step.reply.is_some();
        let is_counted = is_answered && !self.has_unrecorded_creations();
        let count = self.answered_creation_count;
        let is_recovery = step.dispatcher == RECOVERY_OWNER;
        // A recovery's own steps follow the last kept batch.
        let height = step.window.from.height.saturating_add(is_recovery.into());
        let is_epoch_known = !self.context.has_unknown_restrictions()
            && (is_answered || self.context.options.recoveries.is_empty());
        let creation = Creation {
            step,
            epoch: is_epoch_known
                .then(|| self.context.find_recovery(height).map_or(0, |it| it.epoch)),
            numbers: match is_counted {
                // Switch commands take serials too.
                true if self.context.header.controls_switches(height) => count..=u64::MAX,
                true => count..=count + self.unanswered_creation_count,
                false => 0..=u64::MAX,
            },
            is_reused: match self.used_buckets.get(&id.get_bucket()) {
                _ if is_recovery => Some(false),
                Some(is_certain) => is_certain.then_some(true),
                None => is_counted.then_some(false),
            },
        };
        let object = self.objects.entry(id).or_default();
        if is_answered {
            object
                .creations
                .retain(|it| it.step.window.to > step.window.from);
            object.last_answered_creation = Some(step.window.from);
            self.answered_creation_count += 1;
        } else {
            self.unanswered_creation_count += 1;
        }
        object.creations.push(creation);
    }

    fn record_step(&mut self, step: &'a CommandStep) {
        let may_have_effect = matches!(
            step.reply,
            None | Some(CommandReply::Applied | CommandReply::Imposed(_))
        );
        match (&step.command, &step.reply) {
            (Command::Impose { id, .. } | Command::ImposeWithReason { id, .. }, _)
                if may_have_effect =>
            {
                self.record_creation(ObjectId::Restriction(id.0), step)
            }
            (Command::BeginRemoval { train }, _) if may_have_effect => {
                self.record_creation(ObjectId::Removal(train.0), step);
                self.record_use(ObjectId::Removal(train.0), step);
            }
            (Command::Lift { id }, _) if may_have_effect => {
                self.record_use(ObjectId::Restriction(id.0), step)
            }
            (_, Some(CommandReply::RestrictionDetails { entries, .. })) => {
                for entry in entries {
                    let id = ObjectId::Restriction(entry.summary.id.0);
                    self.check_shown_serial(&step.subject, id, entry.serial);
                }
            }
            (Command::ShowTrainDetails { train }, Some(CommandReply::TrainDetails(details)))
            | (
                Command::ShowTrainHolding { train },
                Some(CommandReply::TrainHolding { details, .. }),
            ) => {
                if let Some(serial) = details.removal_serial {
                    self.check_shown_serial(&step.subject, ObjectId::Removal(train.0), serial);
                }
            }
            _ => {}
        }
        if let Command::Lift { .. } | Command::ReinstateTrain { .. } = step.command
            && let Some(target) = get_target(&step.command)
        {
            let may_be_confirmed = self.context.header.has_unrecorded_dispatcher()
                && matches!(
                    step.reply,
                    None | Some(CommandReply::AwaitingConfirmation { .. })
                );
            let end = match may_be_confirmed {
                true => Some(Position::END),
                false => may_have_effect.then_some(step.window.to),
            };
            let object = self.objects.entry(target).or_default();
            object.last_possible_deletion = object.last_possible_deletion.max(end);
        }
    }
}

/// Checks the serials that replies show, and fills in each `is_mismatch`. `steps` are sorted by the
/// start of their windows.
pub(super) fn match_objects(
    context: &Context<'_>,
    step_bounds: &StepBounds,
    steps: &mut [CommandStep],
) {
    let mut tracker = SerialTracker {
        context,
        step_bounds,
        objects: BTreeMap::new(),
        used_buckets: BTreeMap::new(),
        shown_numbers: BTreeMap::new(),
        answered_creation_count: 0,
        unanswered_creation_count: 0,
    };
    let results = Vec::from_iter(steps.iter().map(|step| {
        let is_mismatch = tracker.is_mismatch(step);
        tracker.record_step(step);
        is_mismatch
    }));
    for (step, is_mismatch) in steps.iter_mut().zip(results) {
        step.is_mismatch = is_mismatch;
    }
}
