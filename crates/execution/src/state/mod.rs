//! The replicated state: sessions, last answers and the movement-authority logic.

mod admission;
mod batch;
mod checkpoint;
mod clock;
mod closure;
mod conversion;
mod current;
mod image;
mod last_answer;
mod reconfiguration;
mod recorder;
mod replay;
mod requests;
pub(crate) mod session;
pub(crate) mod table;

pub use batch::ExecutedBatch;
pub use checkpoint::CheckpointJob;
pub use conversion::{EXPORTED_STATE_VERSIONS, STATE_VERSIONS, export_snapshot, import_snapshot};
pub use image::{
    create_genesis, read_snapshot_chain, read_snapshot_changes, read_snapshot_version,
    replace_snapshot_changes,
};

use crate::error::catch_panic;
use crate::watcher::Watcher;
use crate::{ExecutionError, Implementation};
use checkpoint::ImageEncoder;
use clock::convert_report_age;
use current::CurrentState;
use last_answer::LastAnswers;
use replay::Replay;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use table::DeviceTable;
use vumara_authority::{Configuration, Recovery, Snapshot};
use vumara_change::{Chain, ChangeLog, Configurations};
use vumara_consensus::message::{InputResult, ResultContents};
use vumara_protocol::{Answer, Batch, BatchId, Cluster, DeviceId, DeviceRoster, SnapshotImage};

pub(crate) fn get_roster(configuration: &Configuration) -> DeviceRoster {
    DeviceRoster {
        sensor_count: configuration.layout.block_count(),
        train_count: configuration.train_count,
        dispatcher_count: configuration.dispatcher_count,
        ..DeviceRoster::EMPTY
    }
}

fn grow_roster(initial: &Configuration, current: &Configuration) -> Result<DeviceRoster, String> {
    (get_roster(initial).grow_to(get_roster(current).counts())).ok_or("the roster shrinks".into())
}

/// Verifies `changes`, and applies them to the initial `cluster` and configuration.
fn apply_changes(
    changes: ChangeLog,
    cluster: &Arc<Cluster>,
    initial: &Configuration,
) -> Result<Configurations, ExecutionError> {
    (changes.compute_configuration(initial))
        .and_then(|current| Configurations::new(changes, cluster, initial, current))
        .map_err(|error| ExecutionError::InvalidSnapshot(format!("changes: {error}")))
}

/// The height and cause of a state machine's first failure, shared with its checkpoint jobs.
#[derive(Clone, Default)]
struct Failure(Arc<OnceLock<(u64, String)>>);

impl Failure {
    fn get(&self) -> Option<&(u64, String)> {
        self.0.get()
    }

    fn record_error<T>(
        &self,
        height: u64,
        result: Result<T, ExecutionError>,
    ) -> Result<T, ExecutionError> {
        result.inspect_err(|error| {
            self.0.get_or_init(|| (height, error.to_string()));
        })
    }

    /// Runs `call` unless there has been a failure, and records its error or panic.
    fn run_guarded<T>(
        &self,
        height: u64,
        call: impl FnOnce() -> Result<T, ExecutionError>,
    ) -> Result<T, ExecutionError> {
        match self.get().cloned() {
            Some((height, reason)) => Err(ExecutionError::AlreadyFailed { height, reason }),
            None => self.record_error(height, catch_panic(call)),
        }
    }
}

enum State {
    Released(Box<Replay>),
    Current(Box<CurrentState>),
}

impl State {
    fn upgrade_version(&mut self) -> Result<&mut CurrentState, ExecutionError> {
        match self {
            Self::Current(state) => Ok(state),
            Self::Released(replay) => {
                *self = Self::Current(replay.convert_state()?.into());
                self.upgrade_version()
            }
        }
    }
}

/// Executes final batches under the safety monitor. It needs no keys, so an observer can run it.
///
/// After an error it refuses all further work: restore a new one.
pub struct StateMachine {
    state: State,
    failure: Failure,
}

impl StateMachine {
    /// Validates `image`, and builds the state that it holds. `cluster` and `configuration` are the
    /// initial ones: the image has the changes since.
    pub fn restore(
        cluster: &Arc<Cluster>,
        configuration: &Configuration,
        implementation: &Implementation,
        image: &SnapshotImage,
    ) -> Result<Self, ExecutionError> {
        let table = DeviceTable::new(get_roster(configuration).device_count());
        Self::restore_into(table, cluster, configuration, implementation, image, false)
    }

    /// Overwrites the sessions in `table`, and keeps its routes. `has_watcher` saves the time of
    /// [`Self::start_watcher`].
    pub(crate) fn restore_into(
        table: Arc<DeviceTable>,
        cluster: &Arc<Cluster>,
        configuration: &Configuration,
        implementation: &Implementation,
        image: &SnapshotImage,
        has_watcher: bool,
    ) -> Result<Self, ExecutionError> {
        let state = catch_panic(|| {
            Ok(match vumara_migration::read_frozen_version(image) {
                Some(_) => State::Released(
                    Replay::restore(&table, cluster, configuration, implementation, image)?.into(),
                ),
                None => State::Current(
                    CurrentState::restore(
                        &table,
                        cluster,
                        configuration,
                        implementation,
                        image,
                        has_watcher,
                    )?
                    .into(),
                ),
            })
        })?;
        Ok(Self {
            state,
            failure: Failure::default(),
        })
    }

    pub(crate) fn table(&self) -> &Arc<DeviceTable> {
        match &self.state {
            State::Released(replay) => &replay.table,
            State::Current(state) => &state.table,
        }
    }

    fn configurations(&self) -> &Configurations {
        match &self.state {
            State::Released(replay) => &replay.configurations,
            State::Current(state) => &state.configurations,
        }
    }

    /// The last executed or restored batch.
    pub fn last_batch(&self) -> BatchId {
        match &self.state {
            State::Released(replay) => replay.frozen.last_batch(),
            State::Current(state) => state.last_batch,
        }
    }

    /// Makes later batches find the devices to notify, once they run under the current rules.
    pub(crate) fn start_watcher(&mut self) {
        match &mut self.state {
            State::Released(replay) => replay.has_watcher = true,
            State::Current(state) => state.start_watcher(),
        }
    }

    /// Runs `call` if the state has a watcher.
    pub(crate) fn call_watcher(&mut self, call: impl FnOnce(&mut Watcher)) {
        if let State::Current(state) = &mut self.state {
            state.watcher.call_watcher(call);
        }
    }

    /// The current layout, parameters and device counts.
    pub fn configuration(&self) -> &Configuration {
        self.configurations().current()
    }

    /// The links of all applied changes.
    pub fn chain(&self) -> &Chain {
        self.configurations().chain()
    }

    /// The applied changes, with their layouts' differences.
    pub fn change_log(&self) -> &ChangeLog {
        self.configurations().log()
    }

    /// The observers that 3 replicas have revoked.
    pub fn revoked_observers(&self) -> &BTreeSet<u16> {
        match &self.state {
            State::Released(_) => const { &BTreeSet::new() },
            State::Current(state) => &state.revoked_observers,
        }
    }

    /// The blocks that have replaced retired ones, oldest change first.
    pub fn successions(&self) -> &[vumara_layout::Succession] {
        self.configurations().successions()
    }

    /// Leaves in `snapshot` only the releases within the lowest report age of any configuration. A
    /// change that raises the age gives every block an older release that no train has made.
    pub fn retain_recent_releases(&self, snapshot: &mut Snapshot) {
        let ages_ms = (self.configurations().iter_parameters()).map(convert_report_age);
        let oldest_ms = (snapshot.batch_time_ms).saturating_sub(ages_ms.fold(u64::MAX, u64::min));
        (snapshot.releases).retain(|release| release.released_at_ms >= oldest_ms);
    }

    /// Returns the height and cause of the first failure, also of one in a checkpoint job.
    pub fn get_failure(&self) -> Option<(u64, &str)> {
        (self.failure.get()).map(|(height, reason)| (*height, reason.as_str()))
    }

    /// Executes the child of the last batch. A state of an earlier release keeps that release's rules
    /// until its first batch of a later version, so every replica switches at the same height. Under the
    /// current rules, every returned answer has passed the safety monitor.
    pub fn execute_batch(&mut self, batch: &Batch) -> Result<ExecutedBatch, ExecutionError> {
        let expected = self.last_batch();
        self.failure.run_guarded(batch.id().height, || {
            if batch.parent() != expected {
                return Err(ExecutionError::WrongParent {
                    parent: batch.parent().into(),
                    expected: expected.into(),
                });
            }
            if batch.version() > vumara_migration::LAST_FROZEN_VERSION {
                self.state.upgrade_version()?;
            }
            match &mut self.state {
                State::Released(replay) => replay.execute_batch(batch),
                State::Current(state) => state.execute_batch(batch),
            }
        })
    }

    /// Converts a state of an earlier release as the next batch of the current version would. That changes its
    /// checkpoint, so it is only for a state that becomes the genesis of a new epoch.
    pub fn upgrade_state(&mut self) -> Result<(), ExecutionError> {
        (self.failure)
            .run_guarded(self.last_batch().height, || self.state.upgrade_version())
            .map(drop)
    }

    /// Revokes the keys of each listed device below its generation. That changes the checkpoint, so it
    /// is only for a state that becomes the genesis of a new epoch.
    pub fn raise_generations(
        &mut self,
        generations: &[(DeviceId, u16)],
    ) -> Result<(), ExecutionError> {
        self.failure.run_guarded(self.last_batch().height, || {
            let state = self.state.upgrade_version()?;
            let mut writer = state.table.begin_writes();
            for &(device, generation) in generations {
                if state.roster.classify_device(device).is_some()
                    && state.table.load_session(device).last_input.generation < generation
                {
                    writer.store_session(&session::Session::unopened(device, generation));
                    if let Some(index) = device.0.checked_sub(state.roster.initial_counts()[0]) {
                        state.last_answers[index as usize] = None;
                    }
                }
            }
            Ok(())
        })
    }

    /// Applies rule 28, and returns the state that the new epoch starts from. Sessions, key
    /// generations, last answers, height and batch time continue.
    pub fn create_epoch_genesis(
        mut self,
        recovery: Recovery,
    ) -> Result<SnapshotImage, ExecutionError> {
        self.failure.run_guarded(self.last_batch().height, || {
            let state = self.state.upgrade_version()?;
            state.authority.apply_recovery(recovery);
            state.monitor.apply_recovery(recovery);
            state.last_batch.tick = 0;
            state.copy_state()()
        })
    }

    /// Continues with `implementation`. It takes linear time.
    pub(crate) fn replace_implementation(
        &mut self,
        implementation: Implementation,
    ) -> Result<(), ExecutionError> {
        self.failure.run_guarded(self.last_batch().height, || {
            match &mut self.state {
                State::Released(replay) => replay.implementation = implementation,
                State::Current(state) => {
                    state.implementation = implementation;
                    state.import_snapshot(&state.export_checked_snapshot()?);
                }
            }
            Ok(())
        })
    }

    /// Freezes the current state, for another thread to encode.
    pub fn begin_checkpoint(&self) -> Result<CheckpointJob, ExecutionError> {
        let batch = self.last_batch();
        self.failure.run_guarded(batch.height, || {
            let encode_image: ImageEncoder = match &self.state {
                State::Released(replay) => {
                    let frozen = replay.frozen.clone();
                    Box::new(move || Ok(frozen.encode_image()))
                }
                State::Current(state) => state.copy_state(),
            };
            Ok(CheckpointJob {
                batch,
                encode_image,
                failure: self.failure.clone(),
            })
        })
    }

    /// Returns the state of the movement-authority logic. Its times are logical, and no dates.
    /// It takes linear time.
    pub fn export_snapshot(&self) -> Result<Snapshot, ExecutionError> {
        self.failure.run_guarded(self.last_batch().height, || {
            Ok(match &self.state {
                State::Released(replay) => replay.frozen.convert_snapshot(),
                State::Current(state) => state.authority.export_snapshot(),
            })
        })
    }

    /// Returns the current key generation and session of `device`, if it is in the roster.
    pub fn get_session(&self, device: DeviceId) -> Option<(u16, u32)> {
        self.chain().current().roster.classify_device(device)?;
        let session = self.table().load_session(device);
        Some((session.last_input.generation, session.number()))
    }

    /// Returns the answer to the last executed input of a train or a dispatcher.
    pub fn get_last_answer(&self, device: DeviceId) -> Option<Arc<Answer>> {
        match &self.state {
            State::Released(replay) => replay.frozen.get_last_answer(device),
            State::Current(state) => {
                let index = device.0.checked_sub(state.roster.initial_counts()[0])?;
                let answer = state.last_answers.get(index as usize)?.as_ref()?;
                Some(answer.to_answer(&state.table.load_session(device)))
            }
        }
    }

    /// Returns the result of the last input of `session`, which is open.
    pub(crate) fn get_last_result(&self, session: &session::Session) -> InputResult {
        let input = session.last_input;
        let contents = match self.get_last_answer(input.device) {
            Some(answer) => ResultContents::Answer(answer),
            None => ResultContents::Acknowledgement {
                outcome: session.last_outcome(),
                session: session.number(),
                height: session.height,
                batch_time_ms: session.batch_time_ms,
            },
        };
        InputResult { input, contents }
    }
}
