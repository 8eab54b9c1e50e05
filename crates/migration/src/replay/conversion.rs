//! Converts a state of version 3 to version 4, and one of the last frozen version to the current types.

use super::authority::{Configuration, Snapshot, Version};
use super::change::{ChangeLog, Configurations};
use super::state::{LastAnswer, ReplayState};
use crate::conversion::transcode_value;
use crate::state::{ReleasedState, Session};
use std::sync::Arc;
use vumara_authority as current;
use vumara_protocol::{Cluster, DeviceClass, SnapshotImage};

/// A state in the current types.
pub struct ConvertedState {
    /// The applied and proposed changes.
    pub changes: vumara_change::ChangeLog,
    /// Sessions from below this height are of version 1, and have stated no layout.
    pub start_height: u64,
    /// The logical time of the last step.
    pub step_time_ms: u64,
    /// The heights at which logical time has stepped, ascending.
    pub step_heights: Vec<u64>,
    /// By device identifier.
    pub sessions: Vec<Session>,
    /// By device identifier minus the initial sensor count.
    pub last_answers: Vec<Option<LastAnswer>>,
    /// The state of the movement-authority rules.
    pub snapshot: current::Snapshot,
}

pub fn convert_changes(log: &ChangeLog) -> vumara_change::ChangeLog {
    transcode_value(log)
}

/// Each field is named, so that a new one needs a decision here.
pub fn convert_snapshot(snapshot: &Snapshot) -> current::Snapshot {
    current::Snapshot {
        batch_time_ms: snapshot.batch_time_ms,
        counted_time_ms: snapshot.counted_time_ms,
        blocks: transcode_value(&snapshot.blocks),
        releases: transcode_value(&snapshot.releases),
        trains: transcode_value(&snapshot.trains),
        restrictions: transcode_value(&snapshot.restrictions),
        proposals: transcode_value(&snapshot.proposals),
        passages: transcode_value(&snapshot.passages),
        names: transcode_value(&snapshot.names),
        reasons: transcode_value(&snapshot.reasons),
        min_command_ms: snapshot.min_command_ms,
        next_serial: snapshot.next_serial,
        lifted_buckets: snapshot.lifted_buckets.clone(),
        removals: transcode_value(&snapshot.removals),
        withholdings: transcode_value(&snapshot.withholdings),
        ticket_count: snapshot.ticket_count,
        tickets: transcode_value(&snapshot.tickets),
        yield_orders: transcode_value(&snapshot.yield_orders),
        successions: snapshot.successions.clone(),
        fence_duration_ms: snapshot.fence_duration_ms,
        fences: transcode_value(&snapshot.fences),
        switches: transcode_value(&snapshot.switches),
        restorable_blocks: snapshot.restorable_blocks.clone(),
        unconfirmed_trains: snapshot.unconfirmed_trains.clone(),
    }
}

/// Versions 1 and 2 withheld nothing, and recorded no holder of a block that a train's new process had
/// released. Its earlier process may rely on any block for `wait_ms` (rule 23).
fn fence_blocks(snapshot: &mut current::Snapshot, wait_ms: u64) {
    // A recovery has fenced them since.
    if snapshot.fence_duration_ms > 0 {
        return;
    }
    snapshot.fence_duration_ms = wait_ms;
    let ends_at_ms = Some(snapshot.batch_time_ms + wait_ms);
    for block in (0..snapshot.blocks.len() as u32).map(current::BlockId) {
        if let current::BlockRecord::Clear { .. } = snapshot.blocks[block.index()] {
            snapshot.blocks[block.index()] = current::BlockRecord::Disturbed;
        }
        if !snapshot.is_retired(block) {
            snapshot.fences.push(current::Fence { block, ends_at_ms });
        }
    }
}

/// Returns the configuration with which a cluster of version 4 began.
fn freeze_configuration(initial: &current::Configuration) -> Configuration {
    Configuration {
        version: Version::V4,
        layout: initial.layout.clone(),
        parameters: initial.parameters,
        train_count: initial.train_count,
        dispatcher_count: initial.dispatcher_count,
        guest_dispatchers: initial.guest_dispatchers.clone(),
        controls_switches: initial.controls_switches,
        controllers: initial.controllers.clone(),
    }
}

impl ReplayState {
    /// Validates `image`, and builds the state that it holds. `cluster` and `initial` precede its changes.
    pub fn restore(
        cluster: &Arc<Cluster>,
        initial: &current::Configuration,
        image: &SnapshotImage,
    ) -> Result<Self, String> {
        Self::decode_image(cluster, &freeze_configuration(initial), image)?.validate()
    }

    /// Converts `released` to version 4, after its last batch. Proposals end, because their real age
    /// is unknown.
    pub fn upgrade_released(
        released: &ReleasedState,
        cluster: &Arc<Cluster>,
        initial: &current::Configuration,
    ) -> Result<Self, String> {
        let mut released = released.clone();
        released.upgrade_without_batch();
        let first_index = released.get_roster().initial_counts()[0] as usize;
        let last_answers = (released.sessions()[first_index..].iter()).map(|it| {
            released
                .get_last_answer(it.last_input.device)
                .cloned()
                .map(LastAnswer::Complete)
        });
        Self::new(
            released.last_batch(),
            released
                .clock
                .clone()
                .expect("a state of version 3 has a clock"),
            released.sessions().to_vec(),
            last_answers.collect(),
            Configurations::new(
                released.convert_changes(),
                cluster,
                &freeze_configuration(initial),
            )?,
            Snapshot {
                proposals: Vec::new(),
                ..released.convert_snapshot()
            },
        )
        .validate()
    }

    /// Every frozen snapshot must convert to a valid one, so the current checks serve both.
    fn validate(self) -> Result<Self, String> {
        let logical = self.get_logical_configuration();
        let configuration = current::Configuration {
            layout: logical.layout,
            parameters: logical.parameters,
            train_count: logical.train_count,
            dispatcher_count: logical.dispatcher_count,
            guest_dispatchers: logical.guest_dispatchers,
            controls_switches: logical.controls_switches,
            controllers: logical.controllers,
        };
        (self.convert_snapshot().validate(&configuration)).map_err(|error| error.to_string())?;
        Ok(self)
    }

    fn has_train_restarted(&self) -> bool {
        self.get_roster().iter_devices().any(|(device, class)| {
            let session = &self.sessions[device.0 as usize];
            matches!(class, DeviceClass::Train(_))
                && (session.last_input.generation, session.number()) > (0, 1)
        })
    }

    /// Returns whether version 1 or 2 may have run within `wait_ms`. A batch of a faulty owner's set can
    /// convert such a state to version 4 or 5 first, so this reads what that conversion leaves: every
    /// bucket lifted, and removals without a session.
    fn follows_version_2(&self, snapshot: &current::Snapshot, wait_ms: u64) -> bool {
        let is_recent_conversion = |removal: &current::Removal| {
            removal.creation.session.is_none()
                && snapshot.batch_time_ms - removal.creation.time_ms <= wait_ms
        };
        let follows_version_1 = self.clock.start_height >= self.clock.step_heights[0].max(1);
        follows_version_1
            || (snapshot.lifted_buckets.len() == 1 << 16
                && snapshot.removals.iter().any(is_recent_conversion))
    }

    pub fn convert_snapshot(&self) -> current::Snapshot {
        convert_snapshot(&self.export_snapshot())
    }

    /// Returns what the current rules continue from, after the last batch.
    pub fn convert_state(mut self) -> ConvertedState {
        self.upgrade_to_version_5();
        let mut snapshot = self.convert_snapshot();
        let wait_ms = self.get_logical_configuration().parameters.removal_wait_ms;
        if self.has_train_restarted() && self.follows_version_2(&snapshot, wait_ms) {
            fence_blocks(&mut snapshot, wait_ms);
        }
        ConvertedState {
            changes: convert_changes(&self.configurations.log),
            snapshot,
            start_height: self.clock.start_height,
            step_time_ms: self.clock.step_time_ms,
            step_heights: self.clock.step_heights,
            sessions: self.sessions,
            last_answers: self.last_answers,
        }
    }
}
