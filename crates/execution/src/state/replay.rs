//! A state of an earlier release, which `vumara_migration` executes until it is converted.

use super::batch::Verdict;
use super::clock::LogicalClock;
use super::image::ImageWriter;
use super::last_answer::LastAnswer;
use super::session::Session;
use super::table::DeviceTable;
use super::{CurrentState, ExecutedBatch, apply_changes};
use crate::{ExecutionError, Implementation};
use std::sync::Arc;
use vumara_authority::Configuration;
use vumara_change::Configurations;
use vumara_migration::FrozenState;
use vumara_protocol::{Batch, Cluster, SnapshotImage};

/// `table` and `configurations` are copies of parts of `frozen`, in the current types.
pub(super) struct Replay {
    pub(super) frozen: FrozenState,
    pub(super) table: Arc<DeviceTable>,
    pub(super) configurations: Configurations,
    /// Executes the state after its conversion.
    pub(super) implementation: Implementation,
    initial: Configuration,
    /// Whether the converted state gets a watcher.
    pub(super) has_watcher: bool,
}

fn convert_session(session: &vumara_migration::Session) -> Session {
    Session {
        last_input: session.last_input,
        height: session.height,
        batch_time_ms: session.batch_time_ms,
    }
}

fn convert_answer(answer: vumara_migration::LastAnswer) -> LastAnswer {
    match answer {
        vumara_migration::LastAnswer::Complete(answer) => LastAnswer::Complete(answer),
        vumara_migration::LastAnswer::IdleOpen(tag) => LastAnswer::IdleOpen(tag),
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
        let frozen = FrozenState::restore(cluster, initial, image)
            .map_err(ExecutionError::InvalidSnapshot)?;
        let replay = Self {
            configurations: apply_changes(frozen.convert_changes(), cluster, initial)?,
            table: table.resize(frozen.get_roster().device_count()),
            implementation: implementation.clone(),
            initial: initial.clone(),
            has_watcher: false,
            frozen,
        };
        replay.store_sessions(replay.frozen.sessions());
        Ok(replay)
    }

    /// Executes the child of the last batch.
    pub(super) fn execute_batch(&mut self, batch: &Batch) -> Result<ExecutedBatch, ExecutionError> {
        let (inputs, frozen) = (batch.inputs().decode()?, &mut self.frozen);
        let event_count = frozen.count_change_events();
        let replayed = (frozen.execute_batch(batch, &inputs))
            .map_err(ExecutionError::InvalidSnapshot)?
            .ok_or(ExecutionError::OutdatedBatch(batch.id().height))?;
        if frozen.count_change_events() != event_count {
            let cluster = self.configurations.chain().get_cluster(0);
            self.configurations = apply_changes(frozen.convert_changes(), cluster, &self.initial)?;
            self.table = self.table.resize(frozen.get_roster().device_count());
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

    /// Converts the state through an image, so that it passes the checks of every restore.
    pub(super) fn convert_state(&self) -> Result<CurrentState, ExecutionError> {
        let converted = (self.frozen.convert_state()).map_err(ExecutionError::InvalidSnapshot)?;
        let (roster, batch) = (self.frozen.get_roster(), self.frozen.last_batch());
        let clock = LogicalClock::from(&converted);
        let mut writer = ImageWriter::new(roster, batch, &converted.changes, &clock, &[].into());
        let mut answers = std::iter::repeat_n(None, roster.initial_counts()[0] as usize)
            .chain(converted.last_answers);
        for session in &converted.sessions {
            let answer = answers.next().flatten().map(convert_answer);
            writer.write_device(&convert_session(session), answer.as_ref());
        }
        CurrentState::restore(
            &self.table,
            self.configurations.chain().get_cluster(0),
            &self.initial,
            &self.implementation,
            &writer.finish_image(&converted.snapshot),
            self.has_watcher,
        )
    }

    fn store_sessions(&self, sessions: &[vumara_migration::Session]) {
        let mut writer = self.table.begin_writes();
        (sessions.iter()).for_each(|session| writer.store_session(&convert_session(session)));
    }
}
