//! Finds the devices that a dispatcher's command concerns.

use super::watches::Subject;
use super::{Context, Priority, Watcher};
use vumara_authority::{
    BlockId, Command, CommandReply, Detection, Restriction, RestrictionId, SafetyMonitor, TrainId,
};
use vumara_protocol::InputRef;

impl Watcher {
    /// Call it before the rules execute `command`.
    pub(crate) fn prepare_command(&mut self, monitor: &SafetyMonitor, command: &Command) {
        if let Command::CompleteRemoval { train } = *command.split_serial().0 {
            self.record_path(monitor, train);
        }
    }

    /// Handles `command`, which `input` carries.
    pub(crate) fn handle_command(
        &mut self,
        context: &Context<'_>,
        input: InputRef<'_>,
        command: &Command,
        reply: &CommandReply,
    ) {
        let command = command.split_serial().0;
        self.refresh_shown_sensors(input, command, reply);
        if !matches!(
            reply,
            CommandReply::Applied | CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. }
        ) {
            return;
        }
        match *command {
            Command::Impose {
                id,
                ref restriction,
            }
            | Command::ImposeWithReason {
                id,
                ref restriction,
                ..
            } => self.handle_restriction(context, id, restriction),
            Command::Lift { id } => {
                (self.watches).outdate_subject(Subject::Restriction(id), Priority::Command);
                match self.restricted_blocks.remove(&id) {
                    Some(blocks) => self.outdate_holders(context, &blocks),
                    None => {
                        (self.watches).outdate_subject(Subject::BlockRestriction, Priority::Command)
                    }
                }
            }
            Command::CompleteRemoval { train } => {
                self.handle_releases(context, train);
                self.watches.outdate_train(train, Priority::Command);
            }
            Command::PermitOnSight { train, .. }
            | Command::WithdrawOnSight { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::PermitPassage { train, .. }
            | Command::BeginRemoval { train }
            | Command::ReinstateTrain { train }
            | Command::Yield { train, .. }
            | Command::WithdrawYield { train } => {
                self.watches.outdate_train(train, Priority::Command);
            }
            Command::MoveSwitch { block, .. } | Command::ClampSwitch { block, .. } => {
                self.handle_switch_command(context, block);
            }
            _ => return,
        }
        (self.watches).outdate_subject(Subject::Command, Priority::Urgent);
    }

    /// Refreshes the sensors whose age may be why `reply` shows no clear track.
    fn refresh_shown_sensors(
        &mut self,
        input: InputRef<'_>,
        command: &Command,
        reply: &CommandReply,
    ) {
        let blocks = match (command, reply) {
            (Command::ShowBlock { block }, CommandReply::Block { detection, .. })
                if *detection == Detection::Unknown =>
            {
                std::slice::from_ref(block)
            }
            (
                Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. },
                CommandReply::Imposed(summary),
            )
            | (
                _,
                CommandReply::Restriction {
                    summary,
                    restriction,
                },
            ) => match restriction {
                Restriction::Closure { blocks } if !summary.is_in_force => blocks,
                _ => return,
            },
            _ => return,
        };
        self.refresh_sensors(input, blocks.iter().copied());
    }

    fn handle_restriction(
        &mut self,
        context: &Context<'_>,
        id: RestrictionId,
        restriction: &Restriction,
    ) {
        let mut restricted_blocks = &[][..];
        match restriction {
            Restriction::Closure { .. } => {}
            Restriction::StopTrain { train } => {
                self.watches.outdate_train(*train, Priority::Command);
            }
            Restriction::StopAll => self.outdate_all_trains(),
            Restriction::StopBlocks { blocks } | Restriction::SpeedLimit { blocks, .. } => {
                // The rules have replaced a retired block by its successors.
                if blocks.iter().any(|&block| context.layout.is_retired(block)) {
                    return self.outdate_all_trains();
                }
                self.outdate_holders(context, blocks);
                restricted_blocks = blocks;
            }
        }
        self.restricted_blocks.insert(id, restricted_blocks.into());
    }

    fn outdate_holders(&mut self, context: &Context<'_>, blocks: &[BlockId]) {
        for &block in blocks {
            if let Some(holder) = context.monitor.find_holder(block) {
                self.watches.outdate_train(holder, Priority::Command);
            }
        }
    }

    pub(crate) fn outdate_all_trains(&mut self) {
        for train in (0..self.watches.trains.len() as u32).map(TrainId) {
            self.watches.outdate_train(train, Priority::Command);
        }
    }
}
