//! The roles of the devices that a change adds to the dispatchers' class, and the start of switch control.

use crate::ChangeRefusal;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;
use vumara_authority::{BlockId, Configuration, DispatcherId, MAX_CONTROLLED_SWITCH_COUNT};

/// A change adds dispatchers, then guests, and then controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddedRoles {
    /// The number of added guests.
    pub guest_count: u32,
    /// The blocks of the added controllers, in strictly ascending order.
    pub controller_blocks: Vec<BlockId>,
    /// Whether the change sets `controls_switches`. The cluster must then have a controller.
    pub starts_switch_control: bool,
}

impl AddedRoles {
    /// The number of added guests and controllers.
    pub fn count_devices(&self) -> u32 {
        (self.guest_count).saturating_add(self.controller_blocks.len() as u32)
    }

    fn get_controller_range(&self, dispatcher_count: u32) -> Range<u32> {
        dispatcher_count.saturating_sub(self.controller_blocks.len() as u32)..dispatcher_count
    }

    /// Iterates over the added guests of a change that leads to `dispatcher_count`.
    pub fn iter_guests(&self, dispatcher_count: u32) -> impl Iterator<Item = DispatcherId> + use<> {
        let end = self.get_controller_range(dispatcher_count).start;
        (end.saturating_sub(self.guest_count)..end).map(DispatcherId)
    }

    /// Iterates over the added controllers of a change that leads to `dispatcher_count`.
    pub fn iter_controllers(
        &self,
        dispatcher_count: u32,
    ) -> impl Iterator<Item = (DispatcherId, BlockId)> {
        (self
            .get_controller_range(dispatcher_count)
            .map(DispatcherId))
        .zip(self.controller_blocks.iter().copied())
    }
}

/// Lists the blocks of `configuration` that have switches and no controller.
pub fn list_blocks_without_controller(configuration: &Configuration) -> Vec<BlockId> {
    let (layout, controllers) = (&configuration.layout, &configuration.controllers);
    (layout.blocks())
        .filter(|&block| !layout.block_switches(block).is_empty())
        .filter(|&block| controllers.find_controller(block).is_none())
        .collect()
}

/// Checks that each controller is the only one of its block, that the block is retired or has from 1 to
/// [`MAX_CONTROLLED_SWITCH_COUNT`] switches. Under control, every junction must also list its switches,
/// and every block with switches have a controller.
pub fn check_controllers(configuration: &Configuration) -> Result<(), ChangeRefusal> {
    let (layout, controllers) = (&configuration.layout, &configuration.controllers);
    for (identifier, block) in controllers.iter() {
        let is_valid = layout.contains_block(block)
            && controllers.find_controller(block) == Some(identifier)
            && ((1..=MAX_CONTROLLED_SWITCH_COUNT).contains(&layout.block_switches(block).len())
                || layout.is_retired(block));
        if !is_valid {
            return Err(ChangeRefusal::InvalidController { block });
        }
    }
    if !configuration.controls_switches {
        return Ok(());
    } else if let Some(block) = layout.blocks().find(|&it| layout.has_undeclared_switch(it)) {
        return Err(ChangeRefusal::UndeclaredSwitch { block });
    } else if let Some(&block) = list_blocks_without_controller(configuration).first() {
        return Err(ChangeRefusal::MissingController { block });
    }
    Ok(())
}
