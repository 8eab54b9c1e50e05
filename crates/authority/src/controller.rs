//! Which devices are switch controllers, and the payload of their inputs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockId, DispatcherId, Encoding, SwitchReport};

/// The most switches in a controller's block, so that its [`ControllerPayload`] fits into a request.
pub const MAX_CONTROLLED_SWITCH_COUNT: usize = 128;

/// The payload of a controller's input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ControllerPayload {
    /// Dates the observation, as the reference height of a sensor's report does.
    pub observation_height: u64,
    /// The observation.
    pub report: SwitchReport,
}

impl Encoding for ControllerPayload {
    const MAX_BYTE_COUNT: usize = 512;
}

/// The switch controllers of a cluster. Each has an identifier of the dispatchers' class, but sends
/// only switch reports, for one block. Cloning shares the tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Controllers {
    by_identifier: Arc<[(DispatcherId, BlockId)]>,
    by_block: Arc<[(BlockId, DispatcherId)]>,
}

impl Controllers {
    /// The number of controllers, including those of retired blocks.
    pub fn len(&self) -> usize {
        self.by_identifier.len()
    }

    /// Whether there is no controller.
    pub fn is_empty(&self) -> bool {
        self.by_identifier.is_empty()
    }

    /// Iterates in ascending order of the identifiers.
    pub fn iter(&self) -> impl Iterator<Item = (DispatcherId, BlockId)> + Clone {
        self.by_identifier.iter().copied()
    }

    /// Returns the block of `identifier`, if that is a controller.
    pub fn find_block(&self, identifier: DispatcherId) -> Option<BlockId> {
        // The identifiers are consecutive, unless a change has added a dispatcher between them.
        let index = identifier.0.checked_sub(self.by_identifier.first()?.0.0)?;
        match self.by_identifier.get(index as usize) {
            Some(&(found, block)) if found == identifier => Some(block),
            _ => find_value(&self.by_identifier, identifier),
        }
    }

    /// Returns the controller of `block`, if it has one.
    pub fn find_controller(&self, block: BlockId) -> Option<DispatcherId> {
        find_value(&self.by_block, block)
    }
}

fn find_value<Key: Copy + Ord, Value: Copy>(entries: &[(Key, Value)], key: Key) -> Option<Value> {
    let index = entries.binary_search_by_key(&key, |entry| entry.0).ok()?;
    Some(entries[index].1)
}

impl FromIterator<(DispatcherId, BlockId)> for Controllers {
    fn from_iter<Entries: IntoIterator<Item = (DispatcherId, BlockId)>>(entries: Entries) -> Self {
        let mut by_identifier = Vec::from_iter(entries);
        by_identifier.sort_unstable();
        let mut by_block = Vec::from_iter(by_identifier.iter().map(|&(id, block)| (block, id)));
        by_block.sort_unstable();
        Self {
            by_identifier: by_identifier.into(),
            by_block: by_block.into(),
        }
    }
}
