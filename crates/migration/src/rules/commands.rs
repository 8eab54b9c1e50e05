//! Computes the transition of a dispatcher's command (rules 13 to 22 and the queries).

use crate::authority::{
    BlockId, Command, CommandRefusal, CommandReply, Device, DispatcherId, MAX_NAME_BYTE_COUNT,
    MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT, MAX_RESTRICTION_BLOCK_COUNT,
    Passage, Proposal, Restriction, RestrictionId, RestrictionRecord, RulesVersion, TrainId,
    TrainStatus,
};

use super::replies::{
    describe_block, list_proposals, list_reasons, list_restrictions, list_trains,
    summarize_restriction,
};
use super::sensors::Reading;
use super::state::{Change, State};
use super::trains::{Train, list_blocks};

/// The changes to commit, and the reply to send afterwards.
pub struct Transition {
    pub changes: Vec<Change>,
    pub reply: CommandReply,
}

type Plan = Result<Transition, CommandRefusal>;

fn plan_changes(changes: Vec<Change>) -> Plan {
    Ok(Transition {
        changes,
        reply: CommandReply::Applied,
    })
}

fn plan_reply(reply: CommandReply) -> Plan {
    Ok(Transition {
        changes: Vec::new(),
        reply,
    })
}

/// Computes the command's effect, and replaces it by a proposal if a confirmation is missing.
pub fn plan_command(
    state: &State,
    sender: DispatcherId,
    timestamp_ms: u64,
    command: &Command,
) -> Plan {
    let mut transition = plan_effect(state, sender, timestamp_ms, command)?;
    if !needs_two_dispatchers(state, sender, command) {
        return Ok(transition);
    }
    let window_ms = state.configuration.parameters.confirmation_window_ms;
    let can_confirm = match state.configuration.rules_version {
        RulesVersion::V2 => true,
        RulesVersion::V3 => timestamp_ms >= state.time_ms.saturating_sub(window_ms),
    };
    if !can_confirm
        || !state
            .proposals
            .is_proposed_by_other(sender, command, timestamp_ms.max(state.time_ms))
    {
        return plan_proposal(state, sender, timestamp_ms, command);
    }
    transition
        .changes
        .push(Change::DeleteProposalsByCommand(command.clone()));
    Ok(transition)
}

fn needs_two_dispatchers(state: &State, sender: DispatcherId, command: &Command) -> bool {
    match command {
        Command::Lift { id } => {
            find_restriction(state, *id).is_ok_and(|record| record.owner != sender)
        }
        Command::PermitOnSight { .. }
        | Command::PermitPassage { .. }
        | Command::BeginRemoval { .. }
        | Command::CompleteRemoval { .. }
        | Command::ReinstateTrain { .. }
        | Command::RevokeKeys { .. } => true,
        Command::Impose { .. }
        | Command::WithdrawOnSight { .. }
        | Command::ImposeWithReason { .. }
        | Command::NameTrain { .. }
        | Command::ListReasons { .. }
        | Command::ListTrains { .. }
        | Command::ListPassages { .. }
        | Command::ListProposals { .. }
        | Command::ListRestrictions { .. }
        | Command::ShowRestriction { .. }
        | Command::ShowTrain { .. }
        | Command::ShowBlock { .. } => false,
    }
}

fn plan_proposal(
    state: &State,
    sender: DispatcherId,
    timestamp_ms: u64,
    command: &Command,
) -> Plan {
    let parameters = &state.configuration.parameters;
    let live_proposals = state.proposals.iter_live(sender, state.time_ms);
    let other_count = live_proposals
        .filter(|&(other, _)| other != command)
        .count();
    if other_count >= parameters.max_proposals_per_dispatcher as usize {
        return Err(CommandRefusal::TooManyProposals);
    }
    let expires_at_ms = timestamp_ms
        .min(state.time_ms)
        .saturating_add(parameters.confirmation_window_ms);
    Ok(Transition {
        changes: vec![Change::InsertProposal(Proposal {
            dispatcher: sender,
            command: command.clone(),
            expires_at_ms,
        })],
        reply: CommandReply::AwaitingConfirmation { expires_at_ms },
    })
}

/// Runs the command's own checks, and computes what it does if it takes effect.
fn plan_effect(state: &State, sender: DispatcherId, timestamp_ms: u64, command: &Command) -> Plan {
    match *command {
        Command::Impose {
            id,
            ref restriction,
        } => plan_imposition(state, sender, id, restriction, ""),
        Command::ImposeWithReason {
            id,
            ref restriction,
            ref reason,
        } => plan_imposition(state, sender, id, restriction, reason),
        Command::Lift { id } => plan_lift(state, id),
        Command::PermitPassage {
            train,
            ref blocks,
            speed_kmh,
            closure,
            giver,
        } => plan_passage(state, train, blocks, speed_kmh, closure, giver),
        Command::NameTrain { train, ref name } => plan_name_change(state, train, name),
        Command::PermitOnSight { train, ref blocks } => plan_permit(state, train, blocks),
        Command::WithdrawOnSight { train } => {
            let mut record = find_train(state, train)?.clone();
            record.withdraw_permit(&state.configuration);
            record.withdraw_passages(&state.configuration.layout);
            plan_changes(vec![Change::ReplaceTrain(train, record)])
        }
        Command::BeginRemoval { train } => plan_status_change(state, train, begin_removal),
        Command::CompleteRemoval { train } => plan_status_change(state, train, complete_removal),
        Command::ReinstateTrain { train } => plan_status_change(state, train, reinstate_train),
        Command::RevokeKeys { device } => plan_revocation(state, device),
        Command::ListRestrictions { first_id } => plan_reply(list_restrictions(state, first_id)),
        Command::ListReasons { first_id } => plan_reply(list_reasons(state, first_id)),
        Command::ListTrains { first_train } => plan_reply(list_trains(state, first_train)),
        Command::ListPassages { train } => plan_reply(CommandReply::Passages {
            entries: find_train(state, train)?.passages.clone(),
        }),
        Command::ListProposals { first_index } => plan_reply(list_proposals(state, first_index)),
        Command::ShowRestriction { id } => {
            let record = find_restriction(state, id)?;
            plan_reply(CommandReply::Restriction {
                summary: summarize_restriction(state, record),
                restriction: record.restriction.clone(),
            })
        }
        Command::ShowTrain { train } => {
            let record = find_train(state, train)?;
            plan_reply(CommandReply::Train {
                record: record.to_record(),
                remaining_wait_ms: compute_remaining_wait(state, record).unwrap_or(0),
            })
        }
        Command::ShowBlock { block } => {
            validate_blocks(state, &[block], 1)?;
            plan_reply(describe_block(
                state,
                block,
                timestamp_ms.max(state.time_ms),
            ))
        }
    }
}

fn find_train(state: &State, train: TrainId) -> Result<&Train, CommandRefusal> {
    if train.0 >= state.configuration.train_count {
        return Err(CommandRefusal::UnknownTrain);
    }
    Ok(state.trains.get_record(train))
}

fn find_restriction(
    state: &State,
    id: RestrictionId,
) -> Result<&RestrictionRecord, CommandRefusal> {
    state
        .restrictions
        .find_record(id)
        .ok_or(CommandRefusal::UnknownRestriction)
}

fn validate_blocks(
    state: &State,
    blocks: &[BlockId],
    max_length: usize,
) -> Result<(), CommandRefusal> {
    let layout = &state.configuration.layout;
    if blocks.is_empty() {
        Err(CommandRefusal::EmptyBlockList)
    } else if blocks.len() > max_length {
        Err(CommandRefusal::TooManyBlocks)
    } else if blocks.windows(2).any(|pair| pair[1] <= pair[0]) {
        Err(CommandRefusal::UnsortedBlocks)
    } else if let Some(&block) = blocks.iter().find(|&&block| !layout.contains_block(block)) {
        Err(CommandRefusal::UnknownBlock { block })
    } else {
        Ok(())
    }
}

fn validate_text(text: &str, max_byte_count: usize) -> Result<(), CommandRefusal> {
    let is_unprintable = |character| matches!(character, '\u{0}'..='\u{1F}' | '\u{7F}'..='\u{9F}' | '\u{61C}' | '\u{200E}' | '\u{200F}' | '\u{2028}'..='\u{202E}' | '\u{2066}'..='\u{2069}');
    if text.len() > max_byte_count {
        Err(CommandRefusal::TextTooLong)
    } else if text.chars().any(is_unprintable) {
        Err(CommandRefusal::UnprintableText)
    } else {
        Ok(())
    }
}

fn plan_name_change(state: &State, train: TrainId, name: &str) -> Plan {
    find_train(state, train)?;
    validate_text(name, MAX_NAME_BYTE_COUNT)?;
    match state.names.find_train(name) {
        Some(other) if other != train => Err(CommandRefusal::NameInUse { train: other }),
        _ => plan_changes(vec![Change::ReplaceName(train, name.to_owned())]),
    }
}

fn plan_imposition(
    state: &State,
    owner: DispatcherId,
    id: RestrictionId,
    restriction: &Restriction,
    reason: &str,
) -> Plan {
    validate_text(reason, MAX_REASON_BYTE_COUNT)?;
    match restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => {
            validate_blocks(state, blocks, MAX_RESTRICTION_BLOCK_COUNT)?
        }
        Restriction::StopTrain { train } => {
            find_train(state, *train)?;
        }
        Restriction::StopAll => {}
    }
    if matches!(restriction, Restriction::SpeedLimit { speed_kmh: 0, .. }) {
        return Err(CommandRefusal::ZeroSpeed);
    }
    if state.restrictions.find_record(id).is_some() {
        return Err(CommandRefusal::IdentifierInUse);
    }
    let quota = state
        .configuration
        .parameters
        .max_restrictions_per_dispatcher;
    if state.restrictions.count_owned(owner) >= quota {
        return Err(CommandRefusal::TooManyRestrictions);
    }
    let record = RestrictionRecord {
        id,
        owner,
        restriction: restriction.clone(),
    };
    Ok(Transition {
        reply: CommandReply::Imposed(summarize_restriction(state, &record)),
        changes: vec![Change::InsertRestriction(record, reason.to_owned())],
    })
}

fn plan_lift(state: &State, id: RestrictionId) -> Plan {
    find_restriction(state, id)?;
    let mut changes = vec![
        Change::RemoveRestriction(id),
        Change::DeleteProposalsByCommand(Command::Lift { id }),
        Change::DeleteProposalsByClosure(id),
    ];
    for train in state.trains.iter_exempt_trains(id) {
        let mut record = state.trains.get_record(train).clone();
        for passage in &mut record.passages {
            passage.closure.take_if(|closure| *closure == id);
        }
        changes.push(Change::ReplaceTrain(train, record));
    }
    plan_changes(changes)
}

fn plan_passage(
    state: &State,
    train: TrainId,
    blocks: &[BlockId],
    speed_kmh: u16,
    closure: Option<RestrictionId>,
    giver: Option<TrainId>,
) -> Plan {
    let before = find_train(state, train)?;
    validate_blocks(state, blocks, MAX_PATH_LENGTH)?;
    if speed_kmh == 0 {
        return Err(CommandRefusal::ZeroSpeed);
    }
    if speed_kmh > MAX_PASSAGE_SPEED_KMH {
        return Err(CommandRefusal::SpeedTooHigh);
    }
    if !before.is_active() {
        return Err(CommandRefusal::TrainRemoved);
    }
    let is_closure = |id| {
        find_restriction(state, id)
            .is_ok_and(|record| matches!(record.restriction, Restriction::Closure { .. }))
    };
    if !closure.is_none_or(is_closure) {
        return Err(CommandRefusal::UnknownClosure);
    }
    if let Some(giver) = giver {
        validate_handover(state, giver, train, blocks)?;
    }
    let mut after = before.clone();
    after.withdraw_passages(&state.configuration.layout);
    after
        .passages
        .retain(|passage| !blocks.contains(&passage.block));
    after.passages.extend(blocks.iter().map(|&block| Passage {
        train,
        block,
        speed_kmh,
        closure,
        is_handover: giver.is_some(),
    }));
    after.passages.sort_by_key(|passage| passage.block);
    plan_changes(vec![Change::ReplaceTrain(train, after)])
}

/// Runs checks 7 to 9 of `PermitPassage`.
fn validate_handover(
    state: &State,
    giver: TrainId,
    train: TrainId,
    blocks: &[BlockId],
) -> Result<(), CommandRefusal> {
    let record = match find_train(state, giver) {
        Ok(record) if giver != train => record,
        _ => return Err(CommandRefusal::InvalidGiver),
    };
    let held_blocks = list_blocks(&state.configuration.layout, &record.path);
    if let Some(&block) = blocks.iter().find(|block| !held_blocks.contains(block)) {
        return Err(CommandRefusal::BlockNotHeld { block });
    }
    for &block in blocks {
        if let Some(receiver) = state
            .trains
            .find_receiver(block)
            .filter(|&other| other != train)
        {
            return Err(CommandRefusal::HandoverPending { block, receiver });
        }
    }
    Ok(())
}

fn plan_permit(state: &State, train: TrainId, blocks: &[BlockId]) -> Plan {
    let before = find_train(state, train)?;
    validate_blocks(state, blocks, MAX_PATH_LENGTH)?;
    if !before.is_active() {
        return Err(CommandRefusal::TrainRemoved);
    }
    if !before.is_registered() {
        return Err(CommandRefusal::NotRegistered);
    }
    for &block in blocks {
        if state.sensors.read_block(block, state.time_ms) != Reading::Unknown {
            return Err(CommandRefusal::BlockNotUnknown { block });
        }
    }
    let mut after = before.clone();
    after.withdraw_permit(&state.configuration);
    after.permit.extend(blocks);
    after.permit.sort_unstable();
    after.permit.dedup();
    if after.permit.len() > MAX_PATH_LENGTH {
        return Err(CommandRefusal::TooManyBlocks);
    }
    plan_changes(vec![Change::ReplaceTrain(train, after)])
}

/// Plans one of the three commands of rule 17, whose own logic is `compute_record`.
fn plan_status_change(
    state: &State,
    train: TrainId,
    compute_record: fn(&State, &Train) -> Result<Train, CommandRefusal>,
) -> Plan {
    let after = compute_record(state, find_train(state, train)?)?;
    plan_changes(vec![
        Change::ReplaceTrain(train, after),
        Change::DeleteProposalsByCommand(Command::BeginRemoval { train }),
        Change::DeleteProposalsByCommand(Command::CompleteRemoval { train }),
        Change::DeleteProposalsByCommand(Command::ReinstateTrain { train }),
    ])
}

fn begin_removal(state: &State, before: &Train) -> Result<Train, CommandRefusal> {
    if !before.is_active() {
        return Err(CommandRefusal::TrainRemoved);
    }
    let mut after = Train {
        status: TrainStatus::Removing {
            since_counted_ms: state.counted_time_ms,
        },
        ..before.clone()
    };
    after.withdraw_permit(&state.configuration);
    after.withdraw_passages(&state.configuration.layout);
    Ok(after)
}

fn complete_removal(state: &State, before: &Train) -> Result<Train, CommandRefusal> {
    match compute_remaining_wait(state, before) {
        None => Err(CommandRefusal::NoRemoval),
        Some(0) => Ok(Train {
            status: TrainStatus::Removed,
            ..Train::default()
        }),
        Some(remaining_wait_ms) => Err(CommandRefusal::RemovalTooEarly { remaining_wait_ms }),
    }
}

fn reinstate_train(_: &State, before: &Train) -> Result<Train, CommandRefusal> {
    if before.is_active() {
        return Err(CommandRefusal::NoRemoval);
    }
    Ok(Train {
        status: TrainStatus::Active,
        ..before.clone()
    })
}

/// Returns `None` unless the status is `Removing`.
fn compute_remaining_wait(state: &State, record: &Train) -> Option<u64> {
    let TrainStatus::Removing { since_counted_ms } = record.status else {
        return None;
    };
    let elapsed_ms = state.counted_time_ms.saturating_sub(since_counted_ms);
    Some(
        state
            .configuration
            .parameters
            .removal_wait_ms
            .saturating_sub(elapsed_ms),
    )
}

fn plan_revocation(state: &State, device: Device) -> Plan {
    let configuration = &state.configuration;
    let (index, device_count, changes) = match device {
        Device::Sensor(block) => (block.0, configuration.layout.block_count(), Vec::new()),
        Device::Train(train) => (train.0, configuration.train_count, Vec::new()),
        Device::Dispatcher(dispatcher) => (
            dispatcher.0,
            configuration.dispatcher_count,
            vec![Change::DeleteProposalsByDispatcher(dispatcher)],
        ),
    };
    if index >= device_count {
        return Err(CommandRefusal::UnknownDevice);
    }
    Ok(Transition {
        changes,
        reply: CommandReply::KeysRevoked { device },
    })
}
