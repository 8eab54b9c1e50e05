//! The switch controllers of a cluster file and its changes.

use vumara_authority::{BlockId, Controllers, DispatcherId, Layout};
use vumara_change::{Change, MAX_ADDED_DEVICE_COUNT, list_blocks_without_controller};
use vumara_protocol::{DeviceClass, DeviceId};

use crate::{ClusterConfig, ConfigError};

/// The most controllers in a cluster file, which must fit into a recovery's manifest.
pub const MAX_INITIAL_CONTROLLER_COUNT: usize = 1 << 16;

impl ClusterConfig {
    /// Iterates over the file's controllers, and then over those of each change whose roles are known.
    fn iter_controllers(&self) -> impl Iterator<Item = (DispatcherId, BlockId)> {
        let (chain, changes) = (
            self.history.as_ref().map(|it| &it.chain),
            self.published_changes(),
        );
        let added = (changes
            .iter()
            .zip(chain.into_iter().flat_map(|it| it.iter_links())))
        .filter_map(|(change, link)| {
            Some((change.roles.as_ref()?).iter_controllers(link.amendment.device_counts[2]))
        });
        ((self.get_first_controller()..).map(DispatcherId))
            .zip(self.controller_blocks.iter().copied())
            .chain(added.flatten())
    }

    /// The number of the file's dispatchers and guests, which its controllers follow.
    pub fn get_first_controller(&self) -> u32 {
        (self.roster.initial_counts()[2]).saturating_sub(self.controller_blocks.len() as u32)
    }

    /// Builds the table of all controllers.
    pub fn list_controllers(&self) -> Controllers {
        self.iter_controllers().collect()
    }

    /// Returns the block of `device`, if that is a controller, by a linear search.
    pub fn find_controller_block(&self, device: DeviceId) -> Option<BlockId> {
        let DeviceClass::Dispatcher(index) = self.roster.classify_device(device)? else {
            return None;
        };
        (self.iter_controllers()).find_map(|(id, block)| (id.0 == index).then_some(block))
    }

    /// Adds to `change` a controller for each block that has switches after it, and no controller.
    /// `layout` is this configuration's. Call it after all other dispatchers and guests are added.
    ///
    /// Returns how many blocks exceed the limit of one change, and are left for the next.
    pub fn add_missing_controllers(
        &self,
        layout: &Layout,
        change: &mut Change,
    ) -> Result<usize, ConfigError> {
        if self.published_changes().iter().any(|it| it.roles.is_none()) {
            let message = "changes.bin lacks the roles of a change: run `vumara change sync`";
            return Err(ConfigError::new(&self.path, message));
        }
        let next_layout = (layout.apply_changes([&change.layout]))
            .map_err(|error| ConfigError::new(&self.path, error))?;
        let mut blocks =
            list_blocks_without_controller(&self.to_authority_configuration(next_layout.into()));
        let [.., dispatcher_count] = &mut change.amendment.device_counts;
        let added_count = dispatcher_count.saturating_sub(self.roster.dispatcher_count);
        let missing_count = blocks.len();
        blocks.truncate(MAX_ADDED_DEVICE_COUNT.saturating_sub(added_count) as usize);
        let remaining_count = missing_count - blocks.len();
        if remaining_count > 0 && (self.controls_switches || change.roles.starts_switch_control) {
            let advice = match self.controls_switches {
                true => "divide the change",
                false => "add them first, with `vumara change prepare --add-controllers`",
            };
            let message = format!(
                "switch control needs controller_count={missing_count} more, and this change can add {}: {advice}",
                blocks.len()
            );
            return Err(ConfigError::new(&self.path, message));
        }
        *dispatcher_count = dispatcher_count.saturating_add(blocks.len() as u32);
        change.roles.controller_blocks = blocks;
        Ok(remaining_count)
    }

    pub(crate) fn validate_controller_blocks(&self) -> Result<(), String> {
        let (blocks, [sensor_count, _, dispatcher_count]) =
            (&self.controller_blocks, self.roster.initial_counts());
        let max_count = MAX_INITIAL_CONTROLLER_COUNT.min(dispatcher_count as usize);
        if blocks.len() > max_count {
            let count = blocks.len();
            return Err(format!(
                "controller_blocks has {count} entries, expected at most {max_count}: create the \
                 cluster without switch control, and start that by changes"
            ));
        } else if !blocks.is_sorted_by(|a, b| a < b) || blocks.iter().any(|it| it.0 >= sensor_count)
        {
            return Err(format!(
                "controller_blocks must ascend, and be less than sensor_count={sensor_count}"
            ));
        }
        Ok(())
    }
}
