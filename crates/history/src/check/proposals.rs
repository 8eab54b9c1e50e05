//! The two-dispatcher rule, and the quota of restrictions.

use super::commands::CommandStep;
use super::sensors::ReadPoint;
use super::{Context, Promise};
use std::collections::BTreeMap;
use vumara_authority::{
    Command, CommandRefusal, CommandReply, Device, DispatcherId, RestrictionId,
};

/// Follows the commands in order.
pub(super) struct ProposalTracker<'a> {
    context: &'a Context<'a>,
    /// The expiry of each proposal that an answer showed.
    proposals: BTreeMap<(&'a Command, DispatcherId), u64>,
    /// The batch time until which there may be other proposals, or some of those may be gone.
    uncertain_until_ms: Option<u64>,
    /// The unanswered commands so far.
    unanswered: Vec<&'a CommandStep>,
    /// The batch time until which proposals from outside the history may be live.
    unrecorded_until_ms: Option<u64>,
    /// The owner of each restriction that answers showed as imposed and not as lifted.
    pub owners: BTreeMap<RestrictionId, DispatcherId>,
}

fn get_removal_target(command: &Command) -> Option<u32> {
    match command {
        Command::BeginRemoval { train }
        | Command::CompleteRemoval { train }
        | Command::ReinstateTrain { train } => Some(train.0),
        _ => None,
    }
}

impl<'a> ProposalTracker<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        let header = context.header;
        let first_time_ms = context.batches.get_max_time_ms(0);
        let unrecorded_until_ms = match header.has_unrecorded_dispatcher() {
            true => Some(u64::MAX),
            false => (!header.starts_at_genesis)
                .then(|| first_time_ms.saturating_add(header.parameters.confirmation_window_ms)),
        };
        Self {
            context,
            proposals: BTreeMap::new(),
            uncertain_until_ms: unrecorded_until_ms,
            unanswered: Vec::new(),
            unrecorded_until_ms,
            owners: BTreeMap::new(),
        }
    }

    pub fn add_unanswered(&mut self, step: &'a CommandStep) {
        if !matches!(
            step.command,
            Command::ListRestrictions { .. }
                | Command::ShowRestriction { .. }
                | Command::ShowTrain { .. }
                | Command::ShowBlock { .. }
        ) {
            let latest_ms = self.context.batches.get_max_time_ms(step.window.to.height);
            let window_ms = self.context.header.parameters.confirmation_window_ms;
            self.uncertain_until_ms = self
                .uncertain_until_ms
                .max(Some(latest_ms.saturating_add(window_ms)));
            self.unanswered.push(step);
        }
    }

    /// Whether `dispatcher` owns as many restrictions as it may, or `None` if that is uncertain.
    pub fn is_quota_reached(&self, dispatcher: DispatcherId) -> Option<bool> {
        let quota = self
            .context
            .header
            .parameters
            .max_restrictions_per_dispatcher as usize;
        let count = self.owners.values().filter(|it| **it == dispatcher).count();
        let margin = self.unanswered.len();
        if count + margin < quota {
            (!self.context.has_unknown_restrictions()).then_some(false)
        } else {
            (count >= quota + margin && self.unrecorded_until_ms != Some(u64::MAX)).then_some(true)
        }
    }

    /// Checks the reply to a command that passed its own checks and needs two dispatchers.
    pub fn check_confirmation(
        &mut self,
        step: &'a CommandStep,
        reply: &CommandReply,
        read_point: &ReadPoint,
    ) {
        let (context, time_ms) = (self.context, read_point.batch_time_ms);
        let parameters = &context.header.parameters;
        self.proposals.retain(|_, expiry_ms| *expiry_ms >= time_ms);
        let key = (&step.command, step.dispatcher);
        let is_confirmed = self
            .proposals
            .iter()
            .any(|((command, dispatcher), expiry_ms)| {
                *command == key.0 && *dispatcher != key.1 && *expiry_ms >= step.timestamp_ms
            });
        let own_count = self.proposals.keys().filter(|it| it.1 == key.1).count();
        let is_full = own_count >= parameters.max_proposals_per_dispatcher as usize
            && !self.proposals.contains_key(&key);
        let is_exact = self.uncertain_until_ms < Some(time_ms);
        let report = |promise, reason: &str| {
            context.report_violation(
                promise,
                &read_point.subject,
                format!("{reason}: reply={reply:?}"),
            )
        };
        match reply {
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                let expected_ms = time_ms
                    .min(step.timestamp_ms)
                    .saturating_add(parameters.confirmation_window_ms);
                if is_exact && is_confirmed {
                    report(
                        Promise::Durability,
                        "another dispatcher's proposal is ignored",
                    );
                } else if is_exact && is_full || *expires_at_ms != expected_ms {
                    report(
                        Promise::Rules,
                        "the proposal exceeds the quota or has a wrong expiry",
                    );
                }
                self.proposals.insert(key, expected_ms);
            }
            CommandReply::Refused(CommandRefusal::TooManyProposals) => {
                if is_exact && (is_confirmed || !is_full) {
                    report(Promise::Justification, "the refusal does not apply");
                }
            }
            _ => {
                let is_proposal =
                    |other: &&CommandStep| other.command == *key.0 && other.dispatcher != key.1;
                let may_be_confirmed = is_confirmed
                    || self.unrecorded_until_ms >= Some(time_ms)
                    || !is_exact && self.unanswered.iter().any(is_proposal);
                if !may_be_confirmed {
                    report(Promise::Rules, "no other dispatcher proposed the command");
                }
            }
        }
    }

    /// Notes the effects of an answered command on proposals and owners.
    pub fn apply_reply(&mut self, step: &CommandStep, reply: &CommandReply) {
        match (&step.command, reply) {
            (_, CommandReply::Imposed(summary) | CommandReply::Restriction { summary, .. }) => {
                self.owners.insert(summary.id, summary.owner);
            }
            (command, CommandReply::Applied | CommandReply::KeysRevoked { .. }) => {
                if let Command::Lift { id } = command {
                    self.owners.remove(id);
                }
                let target = get_removal_target(command);
                self.proposals.retain(|(other, dispatcher), _| {
                    let device = Device::Dispatcher(*dispatcher);
                    *other != command
                        && (target.is_none() || get_removal_target(other) != target)
                        && *command != Command::RevokeKeys { device }
                });
            }
            _ => {}
        }
    }
}
