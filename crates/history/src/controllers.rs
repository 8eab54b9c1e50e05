//! Which blocks are controlled during a history, and by which devices.

use crate::Header;
use vumara_authority::{BlockId, DispatcherId};
use vumara_protocol::{DeviceClass, DeviceId};

impl Header {
    /// Whether the batch at `height` executes with `controls_switches`.
    pub(crate) fn controls_switches(&self, height: u64) -> bool {
        (self.first_controlled_height).is_some_and(|first| first <= height)
    }

    /// Whether `block` is controlled in the batch at `height`.
    pub(crate) fn is_controlled(&self, block: BlockId, height: u64) -> bool {
        let layout = self.get_configuration(height).1;
        self.controls_switches(height) && !layout.block_switches(block).is_empty()
    }

    /// Returns the block of `device`, if that is a switch controller.
    pub(crate) fn find_controlled_block(&self, device: DeviceId) -> Option<BlockId> {
        let Some(DeviceClass::Dispatcher(index)) = self.roster.classify_device(device) else {
            return None;
        };
        let entry = (self.controllers).binary_search_by_key(&DispatcherId(index), |it| it.0);
        Some(self.controllers[entry.ok()?].1)
    }

    /// Returns the controller of `block`, by a linear search.
    pub(crate) fn find_controller(&self, block: BlockId) -> Option<DeviceClass> {
        let (dispatcher, _) = self.controllers.iter().find(|it| it.1 == block)?;
        Some(DeviceClass::Dispatcher(dispatcher.0))
    }

    /// The number of controllers among the first `dispatcher_count` identifiers of their class.
    pub(crate) fn count_controllers(&self, dispatcher_count: u32) -> usize {
        (self.controllers).partition_point(|it| it.0.0 < dispatcher_count)
    }
}
