//! Computes the transition of a dispatcher's command (rules 13 to 27, 30 and 34, and the queries).

use crate::replay::authority::{
    BlockId, Command, CommandHeader, CommandRefusal, CommandReply, Device, DispatcherId, Layout,
    MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, MAX_RESTRICTION_BLOCK_COUNT, Passage, Proposal,
    Removal, Restriction, RestrictionId, RestrictionRecord, Serial, Texts, TrainId, TrainStatus,
    Version, YieldOrder,
};

use super::replies::{
    compute_remaining_wait, describe_block, describe_train, list_proposals, list_reasons,
    list_restriction_details, list_restrictions, list_trains, summarize_restriction,
};
use super::sensors::Reading;
use super::serials::{compute_bucket, matches_creation};
use super::state::{Change, State};
use super::switches::{has_unheld_movement, plan_clamp, plan_switch_move};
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

pub fn execute_command(
    state: &mut State,
    header: &CommandHeader,
    command: &Command,
) -> Result<CommandReply, CommandRefusal> {
    let transition = plan_command(state, header, command)?;
    // `Texts` checks and stores a name in one call, so a name is not a `Change`.
    if let Command::NameTrain { train, name } = command {
        state.texts.set_name(*train, name)?;
    }
    for change in transition.changes {
        state.commit_change(change);
    }
    Ok(transition.reply)
}

/// Computes the command's effect, and replaces it by a proposal if a confirmation is missing.
fn plan_command(state: &State, header: &CommandHeader, command: &Command) -> Plan {
    let (command, serial) = command.split_serial();
    let (sender, timestamp_ms) = (header.session.dispatcher, header.timestamp_ms);
    let guests = &state.configuration.guest_dispatchers;
    if guests.binary_search(&sender).is_ok() && !is_allowed_for_guest(state, sender, command) {
        return Err(CommandRefusal::NotAuthorized);
    }
    let mut transition = plan_effect(state, header, command)?;
    validate_target(state, header, command, serial)?;
    if !needs_two_dispatchers(state, sender, command) {
        return Ok(transition);
    }
    if timestamp_ms < state.min_command_ms {
        return plan_reply(CommandReply::AwaitingConfirmation {
            expires_at_ms: header.label_expiry(0),
        });
    }
    let window_ms = state.configuration.parameters.confirmation_window_ms;
    if timestamp_ms.saturating_add(window_ms) < state.time_ms
        || !state
            .proposals
            .is_proposed_by_other(sender, command, timestamp_ms.max(state.time_ms))
    {
        return plan_proposal(state, header, command);
    }
    transition
        .changes
        .push(Change::DeleteProposalsByCommand(command.clone()));
    Ok(transition)
}

/// Tests `command`, without its serial, against the list of rule 30.
fn is_allowed_for_guest(state: &State, guest: DispatcherId, command: &Command) -> bool {
    match command {
        Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
            matches!(
                restriction,
                Restriction::StopBlocks { .. }
                    | Restriction::StopTrain { .. }
                    | Restriction::StopAll
            )
        }
        Command::Lift { id } => !has_other_owner(state, *id, guest),
        Command::ListRestrictions { .. }
        | Command::ListReasons { .. }
        | Command::ListRestrictionDetails { .. }
        | Command::ListTrains { .. }
        | Command::ListPassages { .. }
        | Command::ListProposals { .. }
        | Command::ShowRestriction { .. }
        | Command::ShowTrain { .. }
        | Command::ShowTrainDetails { .. }
        | Command::ShowTrainHolding { .. }
        | Command::ShowSwitches { .. }
        | Command::ShowBlock { .. } => true,
        _ => false,
    }
}

fn has_other_owner(state: &State, id: RestrictionId, sender: DispatcherId) -> bool {
    find_restriction(state, id).is_ok_and(|record| record.owner != sender)
}

/// Checks that the restriction or removal which `command` names is the one that its sender saw.
fn validate_target(
    state: &State,
    header: &CommandHeader,
    command: &Command,
    serial: Option<Serial>,
) -> Result<(), CommandRefusal> {
    let find_creation = |id| Some(state.restrictions.find_record(id)?.creation);
    let (creation, refusal) = match *command {
        Command::Lift { id } => (find_creation(id), CommandRefusal::UnknownRestriction),
        Command::PermitPassage { closure, .. } if closure.is_some() || serial.is_some() => (
            closure.and_then(find_creation),
            CommandRefusal::UnknownClosure,
        ),
        Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
            (state.history.find_removal(train), CommandRefusal::NoRemoval)
        }
        _ => return Ok(()),
    };
    match creation {
        Some(creation)
            if matches_creation(state.configuration.version, header, serial, creation) =>
        {
            Ok(())
        }
        _ => Err(refusal),
    }
}

fn needs_two_dispatchers(state: &State, sender: DispatcherId, command: &Command) -> bool {
    match command {
        Command::Lift { id } => {
            let other_role_count =
                state.configuration.guest_dispatchers.len() + state.configuration.controllers.len();
            state.configuration.dispatcher_count as usize > other_role_count + 1
                && has_other_owner(state, *id, sender)
        }
        Command::PermitOnSight { .. }
        | Command::PermitPassage { .. }
        | Command::BeginRemoval { .. }
        | Command::CompleteRemoval { .. }
        | Command::ReinstateTrain { .. }
        | Command::WithSerial { .. }
        | Command::MoveSwitch { .. }
        | Command::ClampSwitch { .. }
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
        | Command::ListRestrictionDetails { .. }
        | Command::ShowTrainDetails { .. }
        | Command::Yield { .. }
        | Command::WithdrawYield { .. }
        | Command::WithdrawPermit { .. }
        | Command::WithdrawPassages { .. }
        | Command::ShowTrainHolding { .. }
        | Command::ShowSwitches { .. }
        | Command::ShowBlock { .. } => false,
    }
}

fn plan_proposal(state: &State, header: &CommandHeader, command: &Command) -> Plan {
    let sender = header.session.dispatcher;
    let parameters = &state.configuration.parameters;
    let live_proposals = state.proposals.iter_live(sender, state.time_ms);
    let other_count = live_proposals
        .filter(|&(other, _)| other != command)
        .count();
    if other_count >= parameters.max_proposals_per_dispatcher as usize {
        return Err(CommandRefusal::TooManyProposals);
    }
    let expires_at_ms = header
        .timestamp_ms
        .min(state.time_ms)
        .saturating_add(parameters.confirmation_window_ms);
    Ok(Transition {
        changes: vec![Change::InsertProposal(Proposal {
            dispatcher: sender,
            command: command.clone(),
            expires_at_ms,
        })],
        reply: CommandReply::AwaitingConfirmation {
            expires_at_ms: header.label_expiry(expires_at_ms),
        },
    })
}

/// Runs the command's own checks, and computes what it does if it takes effect.
fn plan_effect(state: &State, header: &CommandHeader, command: &Command) -> Plan {
    match *command {
        Command::Impose {
            id,
            ref restriction,
        } => plan_imposition(state, header, id, restriction, ""),
        Command::ImposeWithReason {
            id,
            ref restriction,
            ref reason,
        } => plan_imposition(state, header, id, restriction, reason),
        Command::Lift { id } => plan_lift(state, id),
        Command::PermitPassage {
            train,
            ref blocks,
            speed_kmh,
            closure,
            giver,
        } => plan_passage(state, train, blocks, speed_kmh, closure, giver),
        Command::NameTrain { train, .. } => {
            find_train(state, train)?;
            plan_changes(Vec::new())
        }
        // `plan_command` has removed one wrapper, and no decoder accepts a nested one.
        Command::WithSerial { .. } => Err(CommandRefusal::UnknownRestriction),
        Command::Yield {
            train,
            block,
            leader,
        } => plan_yield(
            state,
            YieldOrder {
                train,
                block,
                leader,
            },
        ),
        Command::WithdrawYield { train } => {
            find_train(state, train)?;
            plan_changes(vec![Change::ReplaceYieldOrder(train, None)])
        }
        Command::PermitOnSight { train, ref blocks } => plan_permit(state, train, blocks),
        Command::WithdrawOnSight { train } => plan_withdrawal(
            state,
            train,
            &[Train::withdraw_permit, Train::withdraw_passages],
        ),
        Command::WithdrawPermit { train } => {
            plan_withdrawal(state, train, &[Train::withdraw_permit])
        }
        Command::WithdrawPassages { train } => {
            plan_withdrawal(state, train, &[Train::withdraw_passages])
        }
        Command::BeginRemoval { train } => plan_removal_start(state, header, train),
        Command::CompleteRemoval { train } => plan_removal_completion(state, train),
        Command::ReinstateTrain { train } => plan_reinstatement(state, train),
        Command::RevokeKeys { device } => plan_revocation(state, device),
        Command::ListRestrictions { first_id } => {
            plan_reply(list_restrictions(state, header, first_id))
        }
        Command::ListReasons { first_id } => plan_reply(list_reasons(state, header, first_id)),
        Command::ListRestrictionDetails { first_id } => {
            plan_reply(list_restriction_details(state, header, first_id))
        }
        Command::ShowTrainDetails { train } => {
            let details = describe_train(state, train, find_train(state, train)?);
            plan_reply(CommandReply::TrainDetails(details))
        }
        Command::ShowTrainHolding { train } => {
            let record = find_train(state, train)?;
            plan_reply(CommandReply::TrainHolding {
                details: describe_train(state, train, record),
                is_confirmed: !record.is_unconfirmed,
            })
        }
        Command::ListTrains { first_train } => plan_reply(list_trains(state, first_train)),
        Command::ListPassages { train } => plan_reply(CommandReply::Passages {
            entries: find_train(state, train)?.passages.clone(),
        }),
        Command::ListProposals { first_index } => {
            plan_reply(list_proposals(state, header, first_index))
        }
        Command::ShowRestriction { id } => {
            let record = find_restriction(state, id)?;
            plan_reply(CommandReply::Restriction {
                summary: summarize_restriction(state, header, record),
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
        Command::MoveSwitch {
            block,
            switch_index,
            position_index,
        } => plan_changes(vec![plan_switch_move(
            state,
            block,
            switch_index,
            position_index,
        )?]),
        Command::ClampSwitch {
            block,
            switch_index,
            position_index,
        } => plan_changes(vec![plan_clamp(
            state,
            block,
            switch_index,
            position_index,
        )?]),
        Command::ShowSwitches { block } => {
            validate_blocks(state, &[block], 1)?;
            plan_reply(CommandReply::Switches {
                record: state.switches.export_record(block, state.time_ms),
                controls_switches: state.configuration.controls_switches,
            })
        }
        Command::ShowBlock { block } => {
            validate_blocks(state, &[block], 1)?;
            plan_reply(describe_block(state, header, block))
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
    validate_block_list(blocks, max_length, |block| state.contains_block(block))
}

fn validate_block_list(
    blocks: &[BlockId],
    max_length: usize,
    is_known: impl Fn(BlockId) -> bool,
) -> Result<(), CommandRefusal> {
    if blocks.is_empty() {
        Err(CommandRefusal::EmptyBlockList)
    } else if blocks.len() > max_length {
        Err(CommandRefusal::TooManyBlocks)
    } else if blocks.windows(2).any(|pair| pair[1] <= pair[0]) {
        Err(CommandRefusal::UnsortedBlocks)
    } else if let Some(&block) = blocks.iter().find(|&&block| !is_known(block)) {
        Err(CommandRefusal::UnknownBlock { block })
    } else {
        Ok(())
    }
}

fn plan_withdrawal(state: &State, train: TrainId, withdrawals: &[fn(&mut Train, &Layout)]) -> Plan {
    let mut record = find_train(state, train)?.clone();
    for withdraw in withdrawals {
        withdraw(&mut record, &state.configuration.layout);
    }
    plan_changes(vec![Change::ReplaceTrain(train, record)])
}

fn plan_yield(state: &State, order: YieldOrder) -> Plan {
    let YieldOrder {
        train,
        block,
        leader,
    } = order;
    let records = [
        find_train(state, train)?,
        find_train(state, leader.unwrap_or(train))?,
    ];
    validate_blocks(state, &[block], 1)?;
    if !records.into_iter().all(Train::is_active) {
        return Err(CommandRefusal::TrainRemoved);
    }
    if !state.is_registered_or_waiting(train)
        || leader.is_some_and(|leader| !state.is_registered_or_waiting(leader))
    {
        return Err(CommandRefusal::NotRegistered);
    }
    if leader.is_some_and(|leader| leader == train || state.trains.holds_block(leader, block)) {
        return Err(CommandRefusal::InvalidLeader);
    }
    let mut changes = vec![Change::ReplaceYieldOrder(train, Some(order))];
    if let Some(leader) = leader
        && state
            .trains
            .get_record(leader)
            .find_yield_order(block)
            .is_some()
    {
        changes.push(Change::ReplaceYieldOrder(leader, None));
    }
    plan_changes(changes)
}

/// Replaces the retired `blocks` of a stop order by their successors, and returns `removed_blocks`.
fn resolve_stop_blocks(
    state: &State,
    blocks: &mut Vec<BlockId>,
) -> Result<Vec<BlockId>, CommandRefusal> {
    let is_in_layout = |block| state.configuration.layout.contains_block(block);
    validate_block_list(blocks, MAX_RESTRICTION_BLOCK_COUNT, is_in_layout)?;
    let resolution = state.successions.resolve_blocks(blocks);
    match resolution.existing_blocks.len() {
        0 => Err(CommandRefusal::UnknownBlock { block: blocks[0] }),
        1..=MAX_RESTRICTION_BLOCK_COUNT => {
            *blocks = resolution.existing_blocks;
            Ok(resolution.removed_blocks)
        }
        _ => Err(CommandRefusal::TooManyBlocks),
    }
}

fn plan_imposition(
    state: &State,
    header: &CommandHeader,
    id: RestrictionId,
    restriction: &Restriction,
    reason: &str,
) -> Plan {
    Texts::check_reason(reason)?;
    let owner = header.session.dispatcher;
    let mut restriction = restriction.clone();
    let mut removed_blocks = Vec::new();
    match &mut restriction {
        Restriction::StopBlocks { blocks } => removed_blocks = resolve_stop_blocks(state, blocks)?,
        Restriction::Closure { blocks } | Restriction::SpeedLimit { blocks, .. } => {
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
    let is_reused = state.history.lifted_buckets.contains(&compute_bucket(id));
    let record = RestrictionRecord {
        id,
        owner,
        restriction,
        creation: state.build_creation(Some(header.session), is_reused),
    };
    let summary = summarize_restriction(state, header, &record);
    let reply = if removed_blocks.is_empty() {
        CommandReply::Imposed(summary)
    } else {
        CommandReply::PartlyImposed {
            summary,
            removed_blocks,
        }
    };
    let mut changes = Vec::new();
    if let Restriction::Closure { blocks } = &record.restriction
        && state.configuration.version >= Version::V5
    {
        let moving_blocks = blocks
            .iter()
            .filter(|&&block| has_unheld_movement(state, block));
        changes.extend(moving_blocks.copied().map(Change::ClearSwitchPositions));
    }
    changes.push(Change::InsertRestriction(record, reason.to_owned()));
    Ok(Transition { changes, reply })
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
    if !state.is_registered_or_waiting(train) {
        return Err(CommandRefusal::NotRegistered);
    }
    for &block in blocks {
        if state.sensors.read_block(block, state.time_ms) != Reading::Unknown {
            return Err(CommandRefusal::BlockNotUnknown { block });
        }
    }
    let mut after = before.clone();
    after.withdraw_permit(&state.configuration.layout);
    after.permit.extend(blocks);
    after.permit.sort_unstable();
    after.permit.dedup();
    if after.permit.len() > MAX_PATH_LENGTH {
        return Err(CommandRefusal::TooManyBlocks);
    }
    plan_changes(vec![Change::ReplaceTrain(train, after)])
}

/// Returns the changes that the three commands of rule 17 have in common.
fn list_status_changes(train: TrainId, after: Train) -> Vec<Change> {
    vec![
        Change::ReplaceTrain(train, after),
        Change::DeleteProposalsByCommand(Command::BeginRemoval { train }),
        Change::DeleteProposalsByCommand(Command::CompleteRemoval { train }),
        Change::DeleteProposalsByCommand(Command::ReinstateTrain { train }),
    ]
}

fn plan_removal_start(state: &State, header: &CommandHeader, train: TrainId) -> Plan {
    let mut record = find_train(state, train)?.clone();
    if !record.is_active() {
        return Err(CommandRefusal::TrainRemoved);
    }
    record.status = TrainStatus::Removing {
        since_counted_ms: state.counted_time_ms,
    };
    record.withdraw_permit(&state.configuration.layout);
    record.withdraw_passages(&state.configuration.layout);
    let is_reused = state.history.find_removal(train).is_some();
    let creation = state.build_creation(Some(header.session), is_reused);
    let mut changes = list_status_changes(train, record);
    changes.push(Change::InsertRemoval(Removal { train, creation }));
    changes.push(Change::DequeueTrain(train));
    plan_changes(changes)
}

fn plan_removal_completion(state: &State, train: TrainId) -> Plan {
    let before = find_train(state, train)?;
    let remaining_wait_ms =
        compute_remaining_wait(state, before).ok_or(CommandRefusal::NoRemoval)?;
    if remaining_wait_ms > 0 {
        return Err(CommandRefusal::RemovalTooEarly { remaining_wait_ms });
    }
    let after = Train {
        status: TrainStatus::Removed,
        is_unconfirmed: before.is_unconfirmed,
        ..Train::default()
    };
    let held_blocks = list_blocks(&state.configuration.layout, &before.path);
    let mut changes = list_status_changes(train, after);
    changes.extend(held_blocks.into_iter().map(Change::DeleteWithholding));
    plan_changes(changes)
}

fn plan_reinstatement(state: &State, train: TrainId) -> Plan {
    let mut record = find_train(state, train)?.clone();
    if record.is_active() {
        return Err(CommandRefusal::NoRemoval);
    }
    record.status = TrainStatus::Active;
    plan_changes(list_status_changes(train, record))
}

fn plan_revocation(state: &State, device: Device) -> Plan {
    let mut changes = Vec::new();
    let is_known = match device {
        Device::Sensor(block) => {
            state.configuration.layout.contains_block(block) && !state.successions.is_retired(block)
        }
        Device::Controller(block) => {
            state.contains_block(block) && state.switches.has_switches(block)
        }
        Device::Train(train) => train.0 < state.configuration.train_count,
        Device::Dispatcher(dispatcher) => {
            changes.push(Change::DeleteProposalsByDispatcher(dispatcher));
            dispatcher.0 < state.configuration.dispatcher_count
        }
    };
    if !is_known {
        return Err(CommandRefusal::UnknownDevice);
    }
    Ok(Transition {
        changes,
        reply: CommandReply::KeysRevoked { device },
    })
}
