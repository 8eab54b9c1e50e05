//! A state of an earlier release, which `vumara_migration` executes until it is converted.

use super::batch::Verdict;
use super::image::ImageWriter;
use super::last_answer::LastAnswer;
use super::rules_version::RulesVersion;
use super::session::Session;
use super::table::DeviceTable;
use super::{CurrentState, ExecutedBatch, apply_changes};
use crate::{ExecutionError, Implementation};
use std::sync::Arc;
use vumara_authority::Configuration;
use vumara_change::Configurations;
use vumara_migration::ReleasedState;
use vumara_protocol::{Batch, Cluster, SnapshotImage};

/// `table` and `configurations` are copies of parts of `released`, in the current types.
pub(super) struct Replay {
    pub(super) released: ReleasedState,
    pub(super) table: Arc<DeviceTable>,
    pub(super) configurations: Configurations,
    /// Executes the state after its conversion.
    pub(super) implementation: Implementation,
    initial: Configuration,
}

fn convert_session(session: &vumara_migration::Session) -> Session {
    Session {
        last_input: session.last_input,
        height: session.height,
        batch_time_ms: session.batch_time_ms,
    }
}

impl Replay {
    /// See [`super::StateMachine::restore_into`].
    pub(super) fn restore(
        table: &Arc<DeviceTable>,
        cluster: &Arc<Cluster>,
        initial: &Configuration,
        implementation: &Implementation,
        image: &SnapshotImage,
    ) -> Result<Self, ExecutionError> {
        let released = ReleasedState::restore(cluster, initial, image)
            .map_err(ExecutionError::InvalidSnapshot)?;
        let replay = Self {
            configurations: apply_changes(released.convert_changes(), cluster, initial)?,
            table: table.resize(released.get_roster().device_count()),
            implementation: implementation.clone(),
            initial: initial.clone(),
            released,
        };
        replay.store_sessions(replay.released.sessions());
        Ok(replay)
    }

    /// Executes the child of the last batch.
    pub(super) fn execute_batch(&mut self, batch: &Batch) -> Result<ExecutedBatch, ExecutionError> {
        let (inputs, released) = (batch.inputs().decode()?, &mut self.released);
        let event_count = released.count_change_events();
        let replayed = (released.execute_batch(batch, &inputs))
            .ok_or(ExecutionError::OutdatedBatch(batch.id().height))?;
        if released.count_change_events() != event_count {
            let cluster = self.configurations.chain().get_cluster(0);
            self.configurations =
                apply_changes(released.convert_changes(), cluster, &self.initial)?;
            self.table = self.table.resize(released.get_roster().device_count());
        }
        self.store_sessions(&replayed.stored_sessions);
        let sensor_verdicts = replayed.sensor_verdicts.iter().map(|it| Verdict {
            input_index: it.input_index,
            outcome: it.outcome,
            session: it.session,
        });
        Ok(ExecutedBatch {
            batch: batch.id(),
            inputs: inputs.iter().collect(),
            sensor_verdicts: sensor_verdicts.collect(),
            answered_indexes: replayed.answered_indexes,
            answers: replayed.answers,
            leaves: Vec::new(),
            has_opens: true,
        })
    }

    /// Converts the state to version 4 through an image, so that it passes the checks of every restore.
    pub(super) fn convert_state(&self) -> Result<CurrentState, ExecutionError> {
        let (released, converted) = (&self.released, self.released.convert_state());
        let mut writer = ImageWriter::new(
            RulesVersion::V4,
            released.get_roster(),
            released.last_batch(),
            &converted.changes,
            &converted.clock.into(),
        );
        for session in released.sessions() {
            let answer = released.get_last_answer(session.last_input.device);
            let answer = answer.cloned().map(LastAnswer::Complete);
            writer.write_device(&convert_session(session), answer.as_ref());
        }
        let image = writer.finish_image(&converted.snapshot);
        let cluster = self.configurations.chain().get_cluster(0);
        CurrentState::restore(
            &self.table,
            cluster,
            &self.initial,
            &self.implementation,
            &image,
            false,
        )
    }

    fn store_sessions(&self, sessions: &[vumara_migration::Session]) {
        let mut writer = self.table.begin_writes();
        (sessions.iter()).for_each(|session| writer.store_session(&convert_session(session)));
    }
}
