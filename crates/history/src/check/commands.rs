//! Checks the replies to dispatchers.

use super::command_step::CommandStep;
use super::directives::{Directives, Status};
use super::holdings::Holdings;
use super::passages::Passages;
use super::proposals::ProposalTracker;
use super::recovery_steps::RECOVERY_OWNER;
use super::sensors::{Claim, ReadPoint, Sensors};
use super::steps::StepBounds;
use super::switches::Switches;
use super::tickets::Tickets;
use super::trains::Train;
use super::yield_orders::YieldOrders;
use super::{Context, MAX_LOGICAL_LEAD_MS, Promise, queries, serials};
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, MAX_PATH_LENGTH, Outcome,
    Restriction, RestrictionId, TrainId,
};

/// Everything that is known about the replicated state at each position.
pub(super) struct KnownState<'a> {
    pub(super) context: &'a Context<'a>,
    pub steps: &'a StepBounds,
    pub(super) sensors: Sensors<'a>,
    pub(super) directives: &'a Directives<'a>,
    pub(super) holdings: Holdings,
    pub(super) passages: Passages,
    pub(super) yield_orders: YieldOrders,
    pub(super) tickets: Tickets,
    pub(super) switches: Switches,
}

/// One answered command, with everything that is known at its position.
pub(super) struct CommandCheck<'a> {
    pub known_state: &'a KnownState<'a>,
    pub trains: &'a [Train],
    pub read_point: ReadPoint,
    pub step: &'a CommandStep,
    pub reply: &'a CommandReply,
}

impl<'a> CommandCheck<'a> {
    pub fn report_violation(&self, promise: Promise, reason: &str) {
        let mut reason = format!(
            "{reason}: command={:?} reply={:?}",
            self.step.command, self.reply
        );
        // Block lists can have thousands of entries.
        reason.truncate(reason.floor_char_boundary(600));
        self.known_state
            .context
            .report_violation(promise, &self.read_point.subject, reason);
    }

    /// The least and greatest remaining wait of `train`, if it is being removed.
    pub fn bound_remaining_wait(&self, train: TrainId) -> (u64, u64) {
        let KnownState {
            context,
            directives,
            ..
        } = self.known_state;
        let (batches, position) = (&context.batches, self.read_point.position);
        let parameters = context.header.get_parameters(position.height);
        let candidates = directives.statuses.get_candidates(train.0, position);
        let removals = candidates
            .writes
            .iter()
            .filter(|it| it.value == Status::Removing);
        let max_elapsed_ms = removals
            .map(|write| batches.get_max_elapsed_ms(write.window.from.height, position.height))
            .max()
            .filter(|_| !candidates.is_unknown);
        let wait_ms = parameters.removal_wait_ms;
        (
            max_elapsed_ms.map_or(0, |it| wait_ms.saturating_sub(it)),
            wait_ms + MAX_LOGICAL_LEAD_MS,
        )
    }

    /// Checks in real time that `train` had no permission to move when its removal completed.
    fn check_permission_has_lapsed(&self, train: TrainId) {
        let (context, position) = (self.known_state.context, self.read_point.position);
        let completed_us = context.batches.get_latest_decision_us(position.height);
        let lifetime_us = context.header.get_longest_lifetime_ms(position.height) * 1000;
        let steps = &self.trains[train.0 as usize].steps;
        let renewal = (steps[..steps.partition_point(|it| it.window.from < position)].iter())
            .rfind(|step| {
                (step.reply.as_ref()).is_some_and(|it| matches!(it.outcome, Outcome::Accepted(_)))
            });
        if let Some(lapses_us) =
            renewal.map(|step| step.earliest_sent_us.saturating_add(lifetime_us))
            && completed_us < lapses_us
        {
            let reason = format!("the train may move until time_us={lapses_us}");
            self.report_violation(Promise::Exclusion, &reason);
        }
    }

    /// Whether `train` has neither a block nor a ticket, or `None` if that is uncertain.
    fn is_unregistered(&self, train: TrainId) -> Option<bool> {
        let KnownState {
            context, tickets, ..
        } = self.known_state;
        let mut layouts = context.header.iter_configurations(0).map(|it| it.1);
        let is_empty = self.find_certain_path(train)?.is_empty();
        if !is_empty || layouts.all(|layout| layout.borders().len() == 0) {
            return Some(is_empty);
        }
        (tickets.has_ticket(train, self.read_point.position)).map(|has_ticket| !has_ticket)
    }

    /// Whether another dispatcher owns the restriction `id`, or `None` if that is uncertain.
    fn is_foreign(&self, id: RestrictionId) -> Option<bool> {
        (self
            .known_state
            .directives
            .get_restriction(id, self.read_point.position))
        .evaluate(|write| (write.value).is_some_and(|(owner, _)| owner != self.step.dispatcher))
    }

    /// Lists the command's checks in order, each with whether it fails, or `None` if uncertain.
    fn list_checks(&self, tracker: &ProposalTracker<'_>) -> Vec<(CommandRefusal, Option<bool>)> {
        let KnownState {
            directives,
            sensors,
            ..
        } = self.known_state;
        let position = self.read_point.position;
        let is_free = |id| {
            directives
                .get_restriction(id, position)
                .evaluate(|it| it.value.is_none())
        };
        let negate = |result: Option<bool>| result.map(|it| !it);
        match &self.step.command {
            Command::Impose { id, .. } | Command::ImposeWithReason { id, .. } => vec![
                (CommandRefusal::IdentifierInUse, negate(is_free(*id))),
                (
                    CommandRefusal::TooManyRestrictions,
                    tracker.is_quota_reached(self.step.dispatcher, position.height),
                ),
            ],
            Command::Lift { id } if self.step.is_guest => vec![
                (CommandRefusal::NotAuthorized, self.is_foreign(*id)),
                (CommandRefusal::UnknownRestriction, is_free(*id)),
            ],
            Command::Lift { id } | Command::ShowRestriction { id } => {
                vec![(CommandRefusal::UnknownRestriction, is_free(*id))]
            }
            Command::PermitOnSight { train, blocks } => {
                let mut checks = vec![
                    (
                        CommandRefusal::TrainRemoved,
                        directives.is_removed(*train, position),
                    ),
                    (CommandRefusal::NotRegistered, self.is_unregistered(*train)),
                ];
                checks.extend(blocks.iter().map(|&block| {
                    let may_be = |it: &[_]| {
                        sensors.is_possible(block, &self.read_point, &Claim::from_detections(it))
                    };
                    let may_fail = may_be(&[Detection::Clear, Detection::Occupied]);
                    let is_certain = may_fail != may_be(&[Detection::Unknown]);
                    (
                        CommandRefusal::BlockNotUnknown { block },
                        is_certain.then_some(may_fail),
                    )
                }));
                let kept_count = self
                    .find_certain_path(*train)
                    .map_or(MAX_PATH_LENGTH, |it| it.len());
                let may_exceed = blocks.len() + kept_count > MAX_PATH_LENGTH;
                checks.push((
                    CommandRefusal::TooManyBlocks,
                    (!may_exceed).then_some(false),
                ));
                checks
            }
            Command::PermitPassage {
                train,
                blocks,
                closure,
                giver,
                ..
            } => {
                let mut checks = vec![(
                    CommandRefusal::TrainRemoved,
                    directives.is_removed(*train, position),
                )];
                checks.extend(closure.map(|id| {
                    let candidates = directives.get_restriction(id, position);
                    let is_closure = candidates
                        .evaluate(|it| matches!(it.value, Some((_, Restriction::Closure { .. }))));
                    (CommandRefusal::UnknownClosure, negate(is_closure))
                }));
                checks.extend(
                    giver
                        .iter()
                        .flat_map(|giver| self.list_handover_checks(*train, *giver, blocks)),
                );
                checks
            }
            Command::NameTrain { train, name } if !name.is_empty() => {
                let claimed = match self.reply {
                    CommandReply::Refused(CommandRefusal::NameInUse { train }) => Some(*train),
                    _ => None,
                };
                let others = claimed
                    .into_iter()
                    .chain(directives.texts.iter_named_trains(name));
                (others.filter(|other| other != train))
                    .map(|train| {
                        (
                            CommandRefusal::NameInUse { train },
                            directives.texts.has_name(train, name, position),
                        )
                    })
                    .collect()
            }
            &Command::Yield {
                train,
                block,
                leader,
            } => self.list_yield_checks(train, block, leader),
            &Command::MoveSwitch {
                block,
                switch_index,
                ..
            } => self.list_movement_checks(block, switch_index),
            Command::BeginRemoval { train } => {
                vec![(
                    CommandRefusal::TrainRemoved,
                    directives.is_removed(*train, position),
                )]
            }
            Command::ReinstateTrain { train } => {
                vec![(
                    CommandRefusal::NoRemoval,
                    negate(directives.is_removed(*train, position)),
                )]
            }
            Command::CompleteRemoval { train } => {
                let statuses = directives.statuses.get_candidates(train.0, position);
                let (min_ms, max_ms) = self.bound_remaining_wait(*train);
                let remaining_wait_ms = match self.reply {
                    CommandReply::Refused(CommandRefusal::RemovalTooEarly {
                        remaining_wait_ms,
                    }) => (*remaining_wait_ms).min(max_ms).max(min_ms.max(1)),
                    _ => min_ms,
                };
                let is_early = (min_ms > 0).then_some(true);
                vec![
                    (
                        CommandRefusal::NoRemoval,
                        statuses.evaluate(|it| it.value != Status::Removing),
                    ),
                    (
                        CommandRefusal::RemovalTooEarly { remaining_wait_ms },
                        is_early,
                    ),
                ]
            }
            _ => Vec::new(),
        }
    }

    /// Checks 3 to 5 of rule 26, in the form of [`Self::list_checks`].
    fn list_yield_checks(
        &self,
        train: TrainId,
        block: BlockId,
        leader: Option<TrainId>,
    ) -> Vec<(CommandRefusal, Option<bool>)> {
        let (known_state, position) = (self.known_state, self.read_point.position);
        let is_removed = |it| known_state.directives.is_removed(it, position);
        let is_invalid = |it| match it == train {
            true => Some(true),
            false => known_state.holdings.is_held_by(it, block, position),
        };
        let named = || [train].into_iter().chain(leader);
        (named().map(|it| (CommandRefusal::TrainRemoved, is_removed(it))))
            .chain(named().map(|it| (CommandRefusal::NotRegistered, self.is_unregistered(it))))
            .chain(leader.map(|it| (CommandRefusal::InvalidLeader, is_invalid(it))))
            .collect()
    }

    /// Checks 7 to 9 of rule 20, in the form of [`Self::list_checks`].
    fn list_handover_checks(
        &self,
        train: TrainId,
        giver: TrainId,
        blocks: &[BlockId],
    ) -> Vec<(CommandRefusal, Option<bool>)> {
        if giver == train || giver.0 as usize >= self.trains.len() {
            return vec![(CommandRefusal::InvalidGiver, Some(true))];
        }
        let KnownState {
            holdings, passages, ..
        } = self.known_state;
        let position = self.read_point.position;
        let check_held = |&block| {
            let is_held = holdings.is_held_by(giver, block, position);
            (
                CommandRefusal::BlockNotHeld { block },
                is_held.map(|it| !it),
            )
        };
        let mut checks: Vec<_> = blocks.iter().map(check_held).collect();
        if let CommandReply::Refused(refusal @ CommandRefusal::HandoverPending { .. }) = self.reply
            && passages.is_unknown
        {
            checks.push((*refusal, None));
        }
        let handovers = (blocks.iter()).flat_map(|block| passages.iter_handovers(*block, position));
        // A handover to the giver is complete, because the giver holds the block.
        checks.extend(
            handovers
                .filter(|it| it.train != train && it.train != giver)
                .map(|it| {
                    (
                        CommandRefusal::HandoverPending {
                            block: it.block,
                            receiver: it.train,
                        },
                        it.is_certain(position).then_some(true),
                    )
                }),
        );
        checks
    }

    /// Whether the command needs a second dispatcher, or `None` if that is uncertain.
    fn needs_confirmation(&self) -> Option<bool> {
        let header = self.known_state.context.header;
        let count_dispatchers = |height| {
            let identifier_count = header.get_configuration(height).0.dispatcher_count;
            identifier_count - header.count_controllers(identifier_count) as u32
        };
        let (initial_count, count) = (
            count_dispatchers(0),
            count_dispatchers(self.read_point.position.height),
        );
        let guest_count = header.guest_dispatchers.len() as u32;
        match &self.step.command {
            Command::Lift { .. } if self.step.is_guest => Some(false),
            Command::Lift { .. } if count == guest_count + 1 => Some(false),
            // The history does not say which of the dispatchers that changes have added are guests.
            Command::Lift { id } if initial_count <= guest_count + 1 && initial_count < count => {
                self.is_foreign(*id).filter(|is_foreign| !is_foreign)
            }
            Command::Lift { id } => self.is_foreign(*id),
            Command::PermitOnSight { .. }
            | Command::PermitPassage { .. }
            | Command::BeginRemoval { .. }
            | Command::CompleteRemoval { .. }
            | Command::ReinstateTrain { .. }
            | Command::MoveSwitch { .. }
            | Command::ClampSwitch { .. }
            | Command::RevokeKeys { .. } => Some(true),
            _ => Some(false),
        }
    }

    fn check_reply(&self, tracker: &mut ProposalTracker<'a>) {
        if let (Command::CompleteRemoval { train }, CommandReply::Applied) =
            (&self.step.command, self.reply)
        {
            self.check_permission_has_lapsed(*train);
        }
        let mut checks = self.list_checks(tracker);
        let mismatch_refusal = serials::get_mismatch_refusal(&self.step.command);
        checks.extend(mismatch_refusal.map(|it| (it, self.step.is_mismatch)));
        // Several checks can have one refusal.
        let is_stated = |refusal| *self.reply == CommandReply::Refused(refusal);
        let deciding_check =
            (checks.iter()).find(|(refusal, fails)| fails.unwrap_or(is_stated(*refusal)));
        match (deciding_check, checks.iter().find(|it| is_stated(it.0))) {
            (Some((refusal, _)), _) if is_stated(*refusal) => return,
            (_, Some((refusal, Some(false)))) => {
                let promise = match refusal {
                    CommandRefusal::UnknownRestriction | CommandRefusal::NoRemoval => {
                        Promise::Durability
                    }
                    _ => Promise::Justification,
                };
                return self.report_violation(promise, "the refusal contradicts earlier answers");
            }
            (Some((refusal, _)), _) => {
                return self
                    .report_violation(Promise::Rules, &format!("expected refusal={refusal:?}"));
            }
            (None, _) => {}
        }
        let is_deferred = matches!(
            self.reply,
            CommandReply::AwaitingConfirmation { .. }
                | CommandReply::Refused(CommandRefusal::TooManyProposals)
        );
        if self.needs_confirmation().unwrap_or(is_deferred) {
            tracker.check_confirmation(self.step, self.reply, &self.read_point);
            if is_deferred {
                return;
            }
        }
        if !queries::check_result(self, tracker) {
            self.report_violation(Promise::Justification, "the reply does not fit the command");
        }
    }
}

/// `steps` are sorted by the start of their windows.
pub(super) fn check_commands(
    known_state: &KnownState<'_>,
    trains: &[Train],
    steps: &[CommandStep],
) {
    let mut tracker = ProposalTracker::new(known_state.context);
    for step in steps {
        let Some(reply) = &step.reply else {
            tracker.add_unanswered(step);
            continue;
        };
        if step.dispatcher == RECOVERY_OWNER {
            tracker.apply_recovery(step);
            continue;
        }
        let can_show_clear = !matches!(step.command, Command::PermitOnSight { .. });
        let read_point = ReadPoint {
            subject: step.subject,
            position: step.window.from,
            min_reference_height: if can_show_clear {
                step.reference_height
            } else {
                0
            },
            earliest_sent_us: if can_show_clear {
                step.earliest_sent_us
            } else {
                0
            },
        };
        CommandCheck {
            known_state,
            trains,
            read_point,
            step,
            reply,
        }
        .check_reply(&mut tracker);
        tracker.apply_reply(step, reply);
    }
}
