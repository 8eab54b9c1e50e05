//! Finds the blocks that a command and its reply name.

use vumara_authority::{BlockId, Command, CommandReply, Device, Layout, TrainRecord};
use vumara_observer::audit::get_restricted_blocks;

use super::session::Exchange;

impl Exchange {
    /// Returns every live block that the command or its reply names.
    pub fn list_blocks(&self, layout: &Layout) -> Vec<BlockId> {
        let list_train_blocks =
            |record| [list_held_blocks(layout, record), record.permit.clone()].concat();
        let mut blocks = match &self.reply {
            _ if let Some(blocks) = &self.stored_blocks => blocks.clone(),
            CommandReply::Restriction { restriction, .. } => {
                get_restricted_blocks(restriction).to_vec()
            }
            CommandReply::Passages { entries } => entries.iter().map(|it| it.block).collect(),
            CommandReply::TrainDetails(details) => (list_train_blocks(&details.record).into_iter())
                .chain(details.awaited_blocks.iter().copied())
                .chain(details.yield_order.map(|order| order.block))
                .collect(),
            CommandReply::Trains { entries, .. } => (entries.iter())
                .flat_map(|entry| list_train_blocks(&entry.record))
                .collect(),
            CommandReply::Proposals { entries, .. } => (entries.iter())
                .flat_map(|entry| get_command_blocks(&entry.command))
                .copied()
                .collect(),
            _ => get_command_blocks(&self.command).to_vec(),
        };
        blocks.retain(|&block| layout.contains_block(block) && !layout.is_retired(block));
        blocks
    }
}

pub fn list_held_blocks(layout: &Layout, record: &TrainRecord) -> Vec<BlockId> {
    (record.path.iter())
        .map(|&segment| layout.segment_block(segment))
        .collect()
}

fn get_command_blocks(command: &Command) -> &[BlockId] {
    match command.split_serial().0 {
        Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
            get_restricted_blocks(restriction)
        }
        Command::PermitOnSight { blocks, .. } | Command::PermitPassage { blocks, .. } => blocks,
        Command::ShowBlock { block }
        | Command::Yield { block, .. }
        | Command::MoveSwitch { block, .. }
        | Command::ClampSwitch { block, .. }
        | Command::ShowSwitches { block }
        | Command::RevokeKeys {
            device: Device::Sensor(block) | Device::Controller(block),
        } => std::slice::from_ref(block),
        _ => &[],
    }
}
