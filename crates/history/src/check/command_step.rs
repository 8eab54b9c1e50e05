//! One command of a dispatcher, as the checks see it.

use super::position::Window;
use super::report::Subject;
use super::sessions::{self, Chain};
use super::switch_reports::has_switch;
use super::{Context, Promise, texts};
use crate::Micros;
use std::collections::BTreeMap;
use vumara_authority::{
    BlockId, Command, CommandRefusal, CommandReply, Device, DispatcherId, Encoding,
    MAX_NAME_BYTE_COUNT, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, MAX_REASON_BYTE_COUNT,
    MAX_RESTRICTION_BLOCK_COUNT, Restriction, Serial, TrainId,
};
use vumara_change::is_cluster_payload;
use vumara_protocol::{DeviceClass, InputKind};

/// A command, with its reply if it was answered.
pub(super) struct CommandStep {
    pub window: Window,
    pub subject: Subject,
    pub dispatcher: DispatcherId,
    pub is_guest: bool,
    /// Its key generation and session number.
    pub session: (u16, u32),
    pub reference_height: u64,
    /// The stated time from its call to the certification of `reference_height`.
    pub wait_us: Micros,
    /// The lowest height at which its dispatcher may have changed to later keys, which deletes its proposals.
    pub rotation_height: Option<u64>,
    pub earliest_sent_us: Micros,
    /// Without its `WithSerial`.
    pub command: Command,
    pub serial: Option<Serial>,
    /// Whether rule 24 refuses it if its object exists, or `None` if that is uncertain.
    pub is_mismatch: Option<bool>,
    pub reply: Option<CommandReply>,
}

/// Returns, for each generation that a later one follows in `chain`, the lowest height of that change.
fn list_rotation_heights(chain: &Chain) -> BTreeMap<u16, u64> {
    let mut heights = BTreeMap::new();
    let mut answered_height = 0;
    for [(window, operation), (next_window, next)] in chain.array_windows() {
        if operation.response.is_some() {
            answered_height = window.from.height;
        }
        let (generation, header) = (operation.input.header.generation, next.input.header);
        if header.generation > generation {
            // The chain lacks unanswered opens. None succeeded if an open still finds session 0.
            let is_first = header.kind == InputKind::Open
                && (header.generation, header.session) == (generation + 1, 0);
            heights.insert(
                generation,
                if is_first {
                    next_window.from.height
                } else {
                    answered_height
                },
            );
        }
    }
    heights
}

/// Returns whether the dispatcher of `chain` is a guest. Only its refusals show that for one that a
/// change has added.
fn is_guest(context: &Context<'_>, chain: &Chain) -> bool {
    let (header, device) = (
        context.header,
        chain.first().map(|it| it.1.input.header.device),
    );
    let class = device.and_then(|it| header.roster.classify_device(it));
    let Some(DeviceClass::Dispatcher(index)) = class else {
        return false;
    };
    if index < header.get_configuration(0).0.dispatcher_count {
        return header.guest_dispatchers.contains(&DispatcherId(index));
    }
    let refusal = CommandReply::Refused(CommandRefusal::NotAuthorized).encode();
    let mut responses = chain.iter().filter_map(|it| it.1.response.as_ref());
    responses.any(|response| response.decision[..] == refusal[..])
}

/// Rule 30, apart from the owner of the restriction in a `Lift`.
fn is_allowed_to_guests(command: &Command) -> bool {
    match command {
        Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
            !matches!(
                restriction,
                Restriction::Closure { .. } | Restriction::SpeedLimit { .. }
            )
        }
        _ => matches!(
            command,
            Command::Lift { .. }
                | Command::ListRestrictions { .. }
                | Command::ShowSwitches { .. }
                | Command::ListReasons { .. }
                | Command::ListRestrictionDetails { .. }
                | Command::ListTrains { .. }
                | Command::ListPassages { .. }
                | Command::ListProposals { .. }
                | Command::ShowRestriction { .. }
                | Command::ShowTrain { .. }
                | Command::ShowTrainDetails { .. }
                | Command::ShowTrainHolding { .. }
                | Command::ShowBlock { .. }
        ),
    }
}

impl CommandStep {
    /// Omits opens, commands about the cluster itself, and unanswered commands that cannot have had an effect.
    pub fn decode_chain(context: &Context<'_>, chain: Chain) -> impl Iterator<Item = Self> {
        let roster = context.header.roster;
        let rotation_heights = list_rotation_heights(&chain);
        let is_guest = is_guest(context, &chain);
        let commands = chain.into_iter().filter(|(_, it)| {
            it.input.header.kind != InputKind::Open && !is_cluster_payload(it.input.payload())
        });
        commands.filter_map(move |(window, operation)| {
            let (header, subject) = (operation.input.header, operation.get_subject());
            let reply = (operation.response.as_ref()).map(|it| CommandReply::decode(&it.decision));
            let (Ok(command), Ok(mut reply)) = (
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
            let (mut command, serial) = match command {
                Command::WithSerial { serial, command } => (*command, Some(serial)),
                command => (command, None),
            };
            let expected = list_removed_blocks(context, &command, window.from.height);
            let reported = match reply {
                Some(CommandReply::Imposed(_)) => Some(Vec::new()),
                Some(CommandReply::PartlyImposed {
                    summary,
                    removed_blocks,
                }) => {
                    reply = Some(CommandReply::Imposed(summary));
                    Some(removed_blocks)
                }
                _ => None,
            };
            if let Some(reported) = reported.filter(|blocks| *blocks != expected) {
                context.report_violation(
                    Promise::Rules,
                    &subject,
                    format!("expected removed_blocks={expected:?}, not {reported:?}"),
                );
            }
            redirect_stop_order(context, &mut command, window.from.height);
            let height = operation.response.as_ref().map(|it| it.reception.height);
            let validity = match is_guest && !is_allowed_to_guests(&command) {
                true => Err(CommandRefusal::NotAuthorized),
                false => validate_command(context, &command, height),
            };
            if let Err(refusal) = validity {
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
                is_guest,
                session: (header.generation, header.session),
                reference_height: header.reference_height,
                wait_us: Micros::from(header.value) * 1_000_000,
                rotation_height: rotation_heights.get(&header.generation).copied(),
                earliest_sent_us: operation.earliest_sent_us,
                command,
                serial,
                is_mismatch: None,
                reply,
            })
        })
    }
}

/// Lists the blocks of a stop order in the batch at `height` that lack complete successors.
fn list_removed_blocks(context: &Context<'_>, command: &Command, height: u64) -> Vec<BlockId> {
    let (Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. }) =
        command
    else {
        return Vec::new();
    };
    let Restriction::StopBlocks { blocks } = restriction else {
        return Vec::new();
    };
    let layout = context.header.get_configuration(height).1;
    let is_retired = |block: &BlockId| layout.contains_block(*block) && layout.is_retired(*block);
    let is_removed = |block: &BlockId| {
        let earlier = (context.header.changes.iter()).filter(|change| change.link.height < height);
        let track = earlier.fold(vec![*block], |track, change| change.follow_track(&track));
        track.iter().any(is_retired)
    };
    Vec::from_iter(blocks.iter().copied().filter(is_retired).filter(is_removed))
}

/// Gives a stop order in the batch at `height` the live successors of its retired blocks.
fn redirect_stop_order(context: &Context<'_>, command: &mut Command, height: u64) {
    if let Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } =
        command
        && let Restriction::StopBlocks { blocks } = restriction
        && blocks.len() <= MAX_RESTRICTION_BLOCK_COUNT
        && blocks.is_sorted_by(|first, second| first < second)
    {
        let earlier = (context.header.changes.iter()).filter(|change| change.link.height < height);
        let mut successors =
            earlier.fold(blocks.clone(), |track, change| change.follow_track(&track));
        let layout = context.header.get_configuration(height).1;
        successors.retain(|&block| !layout.contains_block(block) || !layout.is_retired(block));
        if !successors.is_empty() {
            *blocks = successors;
        }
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
    let is_retired = |block| height.is_some_and(|it| context.header.is_retired(block, it));
    let require = |condition: bool, refusal| condition.then_some(()).ok_or(refusal);
    let validate_train =
        |it: &TrainId| require(it.0 < roster.train_count, CommandRefusal::UnknownTrain);
    let validate_block = |&block: &BlockId| {
        require(
            block.0 < roster.sensor_count && !is_retired(block),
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
    let validate_switch = |block, switch_index: u16, position_index| {
        let controls_switches = context.header.controls_switches(height.unwrap_or(u64::MAX));
        require(controls_switches, CommandRefusal::NoSwitchControl)?;
        validate_block(&block)?;
        let mut configurations = context.header.iter_configurations(height.unwrap_or(0));
        require(
            configurations.any(|it| has_switch(it.1, block, switch_index.into(), position_index)),
            CommandRefusal::UnknownSwitch,
        )
    };
    if let Command::ImposeWithReason { reason, .. } = command {
        texts::validate_text(reason, MAX_REASON_BYTE_COUNT)?;
    }
    match command {
        Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
            if let Some(blocks) = get_blocks(restriction) {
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
        | Command::WithdrawYield { train }
        | Command::ShowTrainDetails { train }
        | Command::ShowTrainHolding { train }
        | Command::WithdrawPermit { train }
        | Command::WithdrawPassages { train }
        | Command::ShowTrain { train } => validate_train(train),
        Command::Yield {
            train,
            block,
            leader,
        } => {
            [train]
                .into_iter()
                .chain(leader)
                .try_for_each(validate_train)?;
            validate_block(block)
        }
        Command::WithSerial { command, .. } => validate_command(context, command, height),
        Command::RevokeKeys {
            device: Device::Sensor(block),
        } => validate_block(block).or(Err(CommandRefusal::UnknownDevice)),
        Command::RevokeKeys {
            device: Device::Controller(block),
        } => require(
            validate_block(block).is_ok() && !layout.block_switches(*block).is_empty(),
            CommandRefusal::UnknownDevice,
        ),
        &Command::MoveSwitch {
            block,
            switch_index,
            position_index,
        } => validate_switch(block, switch_index, Some(position_index)),
        &Command::ClampSwitch {
            block,
            switch_index,
            position_index,
        } => validate_switch(block, switch_index, position_index),
        Command::RevokeKeys { device } => {
            let device = sessions::classify_device(context.header, *device)
                .and_then(|it| roster.get_device_id(it));
            require(device.is_some(), CommandRefusal::UnknownDevice)
        }
        Command::ShowBlock { block } | Command::ShowSwitches { block } => validate_block(block),
        Command::Lift { .. }
        | Command::ListRestrictions { .. }
        | Command::ListReasons { .. }
        | Command::ListRestrictionDetails { .. }
        | Command::ListTrains { .. }
        | Command::ListProposals { .. }
        | Command::ShowRestriction { .. } => Ok(()),
    }
}

pub(super) fn get_blocks(restriction: &Restriction) -> Option<&[BlockId]> {
    match restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => Some(blocks),
        Restriction::StopTrain { .. } | Restriction::StopAll => None,
    }
}
