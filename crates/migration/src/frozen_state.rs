//! A state of any earlier release, which moves from version to version with its batches.

use crate::replay::{self, ConvertedState, ReplayState};
use crate::state::{ReleasedState, ReplayedBatch, Session};
use std::sync::Arc;
use vumara_authority::{Configuration, Snapshot};
use vumara_change::ChangeLog;
use vumara_protocol::{
    Answer, Batch, BatchId, BatchVersion, Cluster, DeviceId, DeviceRoster, Input, SnapshotImage,
};

/// The newest version of the batches that a [`FrozenState`] executes.
pub const LAST_FROZEN_VERSION: BatchVersion = BatchVersion::V5;

/// Returns the version of the state in `image`, if it is that of an earlier release.
pub fn read_frozen_version(image: &SnapshotImage) -> Option<u8> {
    let version = image
        .bytes
        .first()
        .copied()
        .filter(|it| matches!(it, 4 | 5));
    version.or_else(|| crate::state::read_released_version(image))
}

/// Returns the unverified changes in such an `image`, for a caller that needs only their links.
pub fn read_frozen_changes(image: &SnapshotImage) -> Option<ChangeLog> {
    let log = match read_frozen_version(image)? {
        ..=3 => crate::conversion::read_released_changes(image),
        _ => replay::read_changes(image),
    };
    log.as_ref().map(replay::convert_changes)
}

#[derive(Clone)]
enum State {
    UpToVersion3(Box<ReleasedState>),
    FromVersion4(Box<ReplayState>),
}

/// A replicated state under the rules of an earlier release.
#[derive(Clone)]
pub struct FrozenState {
    state: State,
    /// This and `initial` precede the state's changes.
    cluster: Arc<Cluster>,
    initial: Configuration,
}

impl FrozenState {
    /// Validates `image`, and builds the state that it holds. `cluster` and `initial` precede its changes.
    pub fn restore(
        cluster: &Arc<Cluster>,
        initial: &Configuration,
        image: &SnapshotImage,
    ) -> Result<Self, String> {
        let state = match read_frozen_version(image) {
            Some(4..) => State::FromVersion4(ReplayState::restore(cluster, initial, image)?.into()),
            _ => State::UpToVersion3(ReleasedState::restore(cluster, initial, image)?.into()),
        };
        Ok(Self {
            state,
            cluster: cluster.clone(),
            initial: initial.clone(),
        })
    }

    /// Executes the child of the last batch, whose decoded inputs are `inputs`, and whose version is at
    /// most [`LAST_FROZEN_VERSION`]. Returns `None` if a batch of version 1 follows one of a later version.
    pub fn execute_batch(
        &mut self,
        batch: &Batch,
        inputs: &[Input],
    ) -> Result<Option<ReplayedBatch>, String> {
        match &mut self.state {
            State::FromVersion4(state) => Ok(state.execute_batch(batch, inputs)),
            State::UpToVersion3(state) if batch.version() < BatchVersion::V4 => {
                Ok(state.execute_batch(batch, inputs))
            }
            State::UpToVersion3(state) => {
                let upgraded = ReplayState::upgrade_released(state, &self.cluster, &self.initial)?;
                self.state = State::FromVersion4(upgraded.into());
                self.execute_batch(batch, inputs)
            }
        }
    }

    /// Returns what the current rules continue from, after the last batch.
    pub fn convert_state(&self) -> Result<ConvertedState, String> {
        let state = match &self.state {
            State::UpToVersion3(state) => {
                ReplayState::upgrade_released(state, &self.cluster, &self.initial)?
            }
            State::FromVersion4(state) => ReplayState::clone(state),
        };
        Ok(state.convert_state())
    }

    /// Describes the state of the rules in the current types. It takes linear time.
    pub fn convert_snapshot(&self) -> Snapshot {
        match &self.state {
            State::UpToVersion3(state) => replay::convert_snapshot(&state.convert_snapshot()),
            State::FromVersion4(state) => state.convert_snapshot(),
        }
    }

    /// Returns the changes in the current types.
    pub fn convert_changes(&self) -> ChangeLog {
        match &self.state {
            State::UpToVersion3(state) => replay::convert_changes(&state.convert_changes()),
            State::FromVersion4(state) => replay::convert_changes(&state.configurations.log),
        }
    }

    /// Returns a value that changes whenever the applied changes in [`Self::convert_changes`] do.
    pub fn count_change_events(&self) -> [u32; 2] {
        match &self.state {
            State::UpToVersion3(state) => [0, state.count_change_events()],
            State::FromVersion4(state) => [1, state.configurations.count_events()],
        }
    }

    /// Returns the image that the replicas signed for this state.
    pub fn encode_image(&self) -> SnapshotImage {
        match &self.state {
            State::UpToVersion3(state) => state.encode_image(),
            State::FromVersion4(state) => state.encode_image(),
        }
    }

    /// The last executed or restored batch.
    pub fn last_batch(&self) -> BatchId {
        match &self.state {
            State::UpToVersion3(state) => state.last_batch(),
            State::FromVersion4(state) => state.last_batch,
        }
    }

    /// Every device's session, by identifier.
    pub fn sessions(&self) -> &[Session] {
        match &self.state {
            State::UpToVersion3(state) => state.sessions(),
            State::FromVersion4(state) => &state.sessions,
        }
    }

    /// Returns the roster of the newest configuration.
    pub fn get_roster(&self) -> DeviceRoster {
        match &self.state {
            State::UpToVersion3(state) => state.get_roster(),
            State::FromVersion4(state) => state.get_roster(),
        }
    }

    /// Returns the answer to the last executed input of a train or a dispatcher.
    pub fn get_last_answer(&self, device: DeviceId) -> Option<Arc<Answer>> {
        match &self.state {
            State::UpToVersion3(state) => state.get_last_answer(device).cloned(),
            State::FromVersion4(state) => state.get_last_answer(device),
        }
    }
}
