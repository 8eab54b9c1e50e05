//! The two-dispatcher rule, and the quota of restrictions.

use super::command_step::CommandStep;
use super::sensors::ReadPoint;
use super::serials::MAX_DATED_AGE_MS;
use super::{Context, Promise};
use std::collections::BTreeMap;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Device, DispatcherId, PAGE_LENGTH, Proposal,
    RestrictionId, TrainId,
};

/// The real time by which the end of a window of at most 60 s is uncertain.
const MAX_WINDOW_UNCERTAINTY_MS: u64 = 6_000;

/// Returns the least and the most real time for which a proposal is live under `window_ms` (rule 19).
fn compute_window_bounds_ms(window_ms: u64) -> (u64, u64) {
    let uncertainty_ms = MAX_WINDOW_UNCERTAINTY_MS + window_ms.saturating_sub(60_000).div_ceil(64);
    let min_ms = (window_ms.saturating_sub(uncertainty_ms)).max(window_ms.min(10_000));
    (min_ms, min_ms + uncertainty_ms)
}

/// Follows the commands in order.
pub(super) struct ProposalTracker<'a> {
    context: &'a Context<'a>,
    /// The command behind each proposal that an answer showed. It may have expired.
    proposals: BTreeMap<(&'a Command, DispatcherId), &'a CommandStep>,
    /// The unanswered commands so far.
    unanswered: Vec<&'a CommandStep>,
    /// The owner of each restriction that answers showed as imposed and not as lifted.
    pub owners: BTreeMap<RestrictionId, DispatcherId>,
}

/// The object of a command that deletes all proposals about that object.
#[derive(PartialEq)]
enum Target {
    Removal(TrainId),
    Clamp(BlockId, u16),
}

fn get_target(command: &Command) -> Option<Target> {
    match *command {
        Command::BeginRemoval { train }
        | Command::CompleteRemoval { train }
        | Command::ReinstateTrain { train } => Some(Target::Removal(train)),
        Command::ClampSwitch {
            block,
            switch_index,
            ..
        } => Some(Target::Clamp(block, switch_index)),
        _ => None,
    }
}

impl<'a> ProposalTracker<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        Self {
            context,
            proposals: BTreeMap::new(),
            unanswered: Vec::new(),
            owners: BTreeMap::new(),
        }
    }

    pub fn add_unanswered(&mut self, step: &'a CommandStep) {
        if !matches!(
            step.command,
            Command::ListRestrictions { .. }
                | Command::ListReasons { .. }
                | Command::ListRestrictionDetails { .. }
                | Command::ShowTrainDetails { .. }
                | Command::ShowTrainHolding { .. }
                | Command::ListTrains { .. }
                | Command::ListPassages { .. }
                | Command::ListProposals { .. }
                | Command::ShowRestriction { .. }
                | Command::ShowTrain { .. }
                | Command::ShowBlock { .. }
                | Command::ShowSwitches { .. }
        ) {
            self.unanswered.push(step);
        }
    }

    /// Whether `dispatcher` owns as many restrictions as it may, or `None` if that is uncertain.
    pub fn is_quota_reached(&self, dispatcher: DispatcherId, height: u64) -> Option<bool> {
        let parameters = self.context.header.get_parameters(height);
        let quota = parameters.max_restrictions_per_dispatcher as usize;
        let count = self.owners.values().filter(|it| **it == dispatcher).count();
        let margin = self.unanswered.len();
        if count + margin < quota {
            (!self.context.has_unknown_restrictions()).then_some(false)
        } else {
            (count >= quota + margin && !self.context.header.has_unrecorded_dispatcher())
                .then_some(true)
        }
    }

    /// Whether the date of `step` is certainly within the confirmation window at `height`. Restarts
    /// and an outage may end the window early, and so does a change of its length.
    fn is_certainly_recent(&self, step: &CommandStep, height: u64) -> bool {
        let Context {
            header,
            batches,
            options,
            ..
        } = self.context;
        let window_ms = header.get_parameters(height).confirmation_window_ms;
        let start_us = batches.get_earliest_decision_us(step.reference_height);
        let end_us = batches.get_latest_decision_us(height);
        step.reference_height < step.window.from.height
            && batches.get_max_elapsed_ms(step.reference_height + 1, height)
                <= compute_window_bounds_ms(window_ms).0.min(MAX_DATED_AGE_MS)
            && (header.iter_parameters(step.reference_height..=height))
                .all(|it| it.confirmation_window_ms == window_ms)
            && (options
                .restart_intervals
                .iter()
                .chain(&options.excluded_intervals))
            .all(|it| it.end < start_us || end_us < it.start)
    }

    /// Whether `step` was certainly sent too late, in real time, to confirm `proposal`.
    fn is_too_late(&self, step: &CommandStep, proposal: &CommandStep) -> bool {
        let Context {
            header, batches, ..
        } = self.context;
        let window_ms = (header
            .iter_parameters(proposal.window.from.height..=step.window.from.height))
        .fold(0, |max_ms, it| it.confirmation_window_ms.max(max_ms));
        let (_, limit_ms) = compute_window_bounds_ms(window_ms);
        let proposed_us = batches.get_latest_decision_us(proposal.window.to.height);
        step.earliest_sent_us > proposed_us.saturating_add(limit_ms * 1000)
    }

    /// Whether `proposal` is certainly live at `height`.
    fn is_certainly_live(&self, proposal: &CommandStep, height: u64) -> bool {
        self.is_certainly_recent(proposal, height)
            && proposal.rotation_height.is_none_or(|it| height < it)
            && !self.context.header.has_unrecorded_dispatcher()
            && (self.unanswered.iter()).all(|step| step.window.to < proposal.window.from)
    }

    /// Checks the reply to a command that passed its own checks and needs two dispatchers.
    pub fn check_confirmation(
        &mut self,
        step: &'a CommandStep,
        reply: &CommandReply,
        read_point: &ReadPoint,
    ) {
        let (context, header) = (self.context, self.context.header);
        let possible = || self.proposals.values().chain(&self.unanswered).copied();
        let certain = || {
            (self.proposals.values().copied())
                .filter(|it| self.is_certainly_live(it, read_point.position.height))
        };
        let confirms = |other: &CommandStep| {
            other.command == step.command && other.dispatcher != step.dispatcher
        };
        let must_confirm =
            certain().any(confirms) && self.is_certainly_recent(step, read_point.position.height);
        let is_own = |other: &&CommandStep| other.dispatcher == step.dispatcher;
        let parameters = header.get_parameters(read_point.position.height);
        let quota = parameters.max_proposals_per_dispatcher as usize;
        let has_unrecorded = !header.starts_at_genesis || header.has_unrecorded_dispatcher();
        let report = |promise, reason: &str| {
            context.report_violation(
                promise,
                &read_point.subject,
                format!("{reason}: reply={reply:?}"),
            )
        };
        match reply {
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                let label_ms = step.subject.reception.map_or(0, |it| it.batch_time_ms);
                let other_count = certain()
                    .filter(is_own)
                    .filter(|it| it.command != step.command)
                    .count();
                if must_confirm {
                    report(
                        Promise::Durability,
                        "another dispatcher's proposal is ignored",
                    );
                } else if other_count >= quota
                    && self.is_certainly_recent(step, read_point.position.height)
                    || *expires_at_ms > label_ms.saturating_add(parameters.confirmation_window_ms)
                {
                    report(
                        Promise::Rules,
                        "the proposal exceeds the quota or has a wrong expiry",
                    );
                }
                self.proposals
                    .insert((&step.command, step.dispatcher), step);
            }
            CommandReply::Refused(CommandRefusal::TooManyProposals) => {
                let may_be_full = has_unrecorded || possible().filter(is_own).count() >= quota;
                if !may_be_full || must_confirm {
                    report(Promise::Justification, "the refusal does not apply");
                }
            }
            _ if has_unrecorded
                || possible().any(|it| confirms(it) && !self.is_too_late(step, it)) => {}
            _ if possible().any(confirms) => {
                report(Promise::Rules, "the proposal had expired in real time")
            }
            _ => report(Promise::Rules, "no other dispatcher proposed the command"),
        }
    }

    /// Checks a page of proposals. Returns false if it has the wrong form.
    pub fn check_page(
        &self,
        read_point: &ReadPoint,
        first_index: u32,
        entries: &[Proposal],
        next_index: Option<u32>,
    ) -> bool {
        let (context, header) = (self.context, self.context.header);
        let is_entry_of = |entry: &Proposal, step: &CommandStep| {
            (entry.dispatcher, &entry.command) == (step.dispatcher, &step.command)
        };
        let possible = || self.proposals.values().chain(&self.unanswered);
        if header.starts_at_genesis
            && !header.has_unrecorded_dispatcher()
            && let Some(entry) =
                (entries.iter()).find(|entry| !possible().any(|step| is_entry_of(entry, step)))
        {
            let reason = format!("no command explains {entry:?}");
            context.report_violation(Promise::Justification, &read_point.subject, reason);
        }
        let is_omitted = |step: &&&CommandStep| {
            self.is_certainly_live(step, read_point.position.height)
                && !entries.iter().any(|entry| is_entry_of(entry, step))
        };
        if (first_index, next_index) == (0, None)
            && let Some(step) = self.proposals.values().find(is_omitted)
        {
            let reason = format!("the proposal of {:?} is not listed", step.command);
            context.report_violation(Promise::Durability, &read_point.subject, reason);
        }
        entries.is_sorted_by(|first, second| {
            (first.dispatcher, &first.command) < (second.dispatcher, &second.command)
        }) && match next_index {
            Some(index) => {
                entries.len() == PAGE_LENGTH
                    && first_index.checked_add(PAGE_LENGTH as u32) == Some(index)
            }
            None => entries.len() <= PAGE_LENGTH,
        }
    }

    /// Notes the effects of a step of a recovery.
    pub fn apply_recovery(&mut self, step: &CommandStep) {
        self.proposals.clear();
        if let Command::ImposeWithReason { id, .. } = step.command {
            self.owners.insert(id, step.dispatcher);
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
                let target = get_target(command);
                self.proposals.retain(|(other, dispatcher), _| {
                    let device = Device::Dispatcher(*dispatcher);
                    let names_lifted_closure = matches!((command, other), (Command::Lift { id }, Command::PermitPassage { closure, .. }) if *closure == Some(*id));
                    *other != command
                        && !names_lifted_closure
                        && (target.is_none() || get_target(other) != target)
                        && *command != Command::RevokeKeys { device }
                });
            }
            _ => {}
        }
    }
}
