//! Checks the replies to dispatchers.

use super::directives::{self, Status};
use super::position::Window;
use super::proposals::ProposalTracker;
use super::report::Subject;
use super::sensors::{Claim, ReadPoint};
use super::sessions::{self, Chain};
use super::trains::Train;
use super::{Context, KnownState, MAX_LOGICAL_LEAD_MS, Promise, queries, texts};
use crate::Micros;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Detection, DispatcherId, Encoding,
    MAX_NAME_BYTE_COUNT, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT,
    MAX_RESTRICTION_BLOCK_COUNT, Outcome, Restriction, TrainId,
};
use vumara_change::is_cluster_payload;
use vumara_protocol::{DeviceClass, InputKind};

/// A command, with its reply if it was answered.
pub(super) struct CommandStep {
    pub window: Window,
    pub subject: Subject,
    pub dispatcher: DispatcherId,
    pub reference_height: u64,
    pub earliest_sent_us: Micros,
    pub command: Command,
    pub reply: Option<CommandReply>,
}

impl CommandStep {
    /// Omits opens, commands about the cluster itself, and unanswered commands that cannot have had an effect.
    pub fn decode_chain(context: &Context<'_>, chain: Chain) -> impl Iterator<Item = Self> {
        let roster = context.header.roster;
        let commands = chain.into_iter().filter(|(_, it)| {
            it.input.header.kind != InputKind::Open && !is_cluster_payload(it.input.payload())
        });
        commands.filter_map(move |(window, operation)| {
            let (header, subject) = (operation.input.header, operation.get_subject());
            let reply = (operation.response.as_ref()).map(|it| CommandReply::decode(&it.decision));
            let (Ok(command), Ok(reply)) = (
                Command::decode(operation.input.payload()),
                reply.transpose(),
            ) else {
                if operation.response.is_some() {
                    context.report_violation(
                        Promise::Rules,
                        &subject,
                        "the command or its reply is malformed",
                    );
                }
                return None;
            };
            if let Err(refusal) = validate_command(
                context,
                &command,
                operation.response.as_ref().map(|it| it.reception.height),
            ) {
                if let Some(reply) = reply.filter(|reply| *reply != CommandReply::Refused(refusal))
                {
                    context.report_violation(
                        Promise::Rules,
                        &subject,
                        format!("expected refusal={refusal:?}, not reply={reply:?}"),
                    );
                }
                return None;
            }
            Some(Self {
                window,
                subject,
                dispatcher: match roster.classify_device(header.device)? {
                    DeviceClass::Dispatcher(index) => DispatcherId(index),
                    _ => return None,
                },
                reference_height: header.reference_height,
                earliest_sent_us: operation.earliest_sent_us,
                command,
                reply,
            })
        })
    }
}

/// The checks that depend on no state. They precede all others. Without a `height`, a command
/// fails only if it would in every configuration.
fn validate_command(
    context: &Context<'_>,
    command: &Command,
    height: Option<u64>,
) -> Result<(), CommandRefusal> {
    let (roster, layout) = context.header.get_configuration(height.unwrap_or(u64::MAX));
    let is_retired = |block: &&BlockId| {
        height.is_some() && layout.contains_block(**block) && layout.is_retired(**block)
    };
    let require = |condition: bool, refusal| condition.then_some(()).ok_or(refusal);
    let validate_train =
        |it: &TrainId| require(it.0 < roster.train_count, CommandRefusal::UnknownTrain);
    let validate_block = |&block: &BlockId| {
        require(
            block.0 < roster.sensor_count,
            CommandRefusal::UnknownBlock { block },
        )
    };
    let validate_blocks = |blocks: &[BlockId], max_length| {
        require(!blocks.is_empty(), CommandRefusal::EmptyBlockList)?;
        require(blocks.len() <= max_length, CommandRefusal::TooManyBlocks)?;
        require(
            blocks.is_sorted_by(|first, second| first < second),
            CommandRefusal::UnsortedBlocks,
        )?;
        blocks.iter().try_for_each(validate_block)
    };
    if let Command::ImposeWithReason { reason, .. } = command {
        texts::validate_text(reason, MAX_REASON_BYTE_COUNT)?;
    }
    match command {
        Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
            if let Some(blocks) = directives::get_blocks(restriction) {
                if let Some(&block) = blocks.iter().find(is_retired) {
                    return Err(CommandRefusal::UnknownBlock { block });
                }
                validate_blocks(blocks, MAX_RESTRICTION_BLOCK_COUNT)?;
            }
            match restriction {
                Restriction::StopTrain { train } => validate_train(train),
                Restriction::SpeedLimit { speed_kmh: 0, .. } => Err(CommandRefusal::ZeroSpeed),
                _ => Ok(()),
            }
        }
        Command::PermitOnSight { train, blocks } => {
            validate_train(train).and_then(|()| validate_blocks(blocks, MAX_PATH_LENGTH))
        }
        Command::PermitPassage {
            train,
            blocks,
            speed_kmh,
            ..
        } => {
            validate_train(train)?;
            validate_blocks(blocks, MAX_PATH_LENGTH)?;
            require(*speed_kmh > 0, CommandRefusal::ZeroSpeed)?;
            require(
                *speed_kmh <= MAX_PASSAGE_SPEED_KMH,
                CommandRefusal::SpeedTooHigh,
            )
        }
        Command::NameTrain { train, name } => {
            validate_train(train).and_then(|()| texts::validate_text(name, MAX_NAME_BYTE_COUNT))
        }
        Command::WithdrawOnSight { train }
        | Command::ListPassages { train }
        | Command::BeginRemoval { train }
        | Command::CompleteRemoval { train }
        | Command::ReinstateTrain { train }
        | Command::ShowTrain { train } => validate_train(train),
        Command::RevokeKeys { device } => {
            let device = roster.get_device_id(sessions::classify_device(*device));
            require(device.is_some(), CommandRefusal::UnknownDevice)
        }
        Command::ShowBlock { block } => validate_block(block),
        Command::Lift { .. }
        | Command::ListRestrictions { .. }
        | Command::ListReasons { .. }
        | Command::ListTrains { .. }
        | Command::ListProposals { .. }
        | Command::ShowRestriction { .. } => Ok(()),
    }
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
        let (batches, parameters) = (&context.batches, &context.header.parameters);
        let position = self.read_point.position;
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
        let lifetime_us = context.header.parameters.permission_lifetime_ms * 1000;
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
                    tracker.is_quota_reached(self.step.dispatcher),
                ),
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
                    (
                        CommandRefusal::NotRegistered,
                        self.find_certain_path(*train).map(|it| it.is_empty()),
                    ),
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
        match &self.step.command {
            Command::Lift { id } => (self
                .known_state
                .directives
                .get_restriction(*id, self.read_point.position))
            .evaluate(|write| {
                write
                    .value
                    .is_some_and(|(owner, _)| owner != self.step.dispatcher)
            }),
            Command::PermitOnSight { .. }
            | Command::PermitPassage { .. }
            | Command::BeginRemoval { .. }
            | Command::CompleteRemoval { .. }
            | Command::ReinstateTrain { .. }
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
        for (refusal, fails) in self.list_checks(tracker) {
            if *self.reply == CommandReply::Refused(refusal) {
                if fails == Some(false) {
                    let is_lost = matches!(
                        refusal,
                        CommandRefusal::UnknownRestriction | CommandRefusal::NoRemoval
                    );
                    let promise = if is_lost {
                        Promise::Durability
                    } else {
                        Promise::Justification
                    };
                    self.report_violation(promise, "the refusal contradicts earlier answers");
                }
                return;
            } else if fails == Some(true) {
                return self
                    .report_violation(Promise::Rules, &format!("expected refusal={refusal:?}"));
            }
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
        let can_show_clear = matches!(step.command, Command::ShowBlock { .. });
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
