//! The replicated state: sessions, last answers and the movement-authority logic.

mod batch;
mod checkpoint;
mod clock;
mod closure;
mod image;
mod reconfiguration;
mod retired_track;
mod reuse;
pub(crate) mod session;
pub(crate) mod table;
mod takeover;

pub use batch::ExecutedBatch;
pub use checkpoint::CheckpointJob;
pub use image::{
    create_epoch_genesis, create_genesis, read_snapshot_chain, read_snapshot_changes,
    read_snapshot_version, replace_snapshot_changes,
};

use crate::error::catch_panic;
use crate::{ExecutionError, Implementation};
use clock::{LogicalClock, convert_to_logical_time};
use retired_track::RetiredTrack;
use reuse::ReusedIdentifiers;
use std::sync::{Arc, OnceLock};
use table::DeviceTable;
use takeover::WithheldBlocks;
use vumara_authority::{Authority, Configuration, RulesVersion, SafetyMonitor, Snapshot};
use vumara_change::Configurations;
use vumara_consensus::message::{InputResult, ResultContents};
use vumara_protocol::{
    Answer, Batch, BatchId, Cluster, DeviceId, DeviceRoster, LayoutTag, SnapshotImage,
};

/// From this size on, execution would pause for several milliseconds to copy the state by itself.
const MIN_PARALLEL_COPY_DEVICE_COUNT: u32 = 1 << 18;

/// By device identifier minus the initial sensor count. An entry is present exactly if the device
/// is a train or a dispatcher with an open session.
type LastAnswers = Vec<Option<Arc<Answer>>>;

pub(crate) fn get_roster(configuration: &Configuration) -> DeviceRoster {
    DeviceRoster {
        sensor_count: configuration.layout.block_count(),
        train_count: configuration.train_count,
        dispatcher_count: configuration.dispatcher_count,
        ..DeviceRoster::EMPTY
    }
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

    fn check_absent(&self) -> Result<(), ExecutionError> {
        match self.get().cloned() {
            Some((height, reason)) => Err(ExecutionError::AlreadyFailed { height, reason }),
            None => Ok(()),
        }
    }
}

/// Executes final batches under the safety monitor. It needs no keys, so an observer can run it.
///
/// After an error it refuses all further work: restore a new one.
pub struct StateMachine {
    roster: DeviceRoster,
    /// In logical time, unless `clock` is `None`.
    configuration: Configuration,
    implementation: Implementation,
    /// The layouts that an open may state.
    layout_tags: Vec<LayoutTag>,
    last_batch: BatchId,
    /// `None` until a state of version 1 meets its first batch of version 2.
    clock: Option<LogicalClock>,
    table: Arc<DeviceTable>,
    last_answers: LastAnswers,
    authority: Box<dyn Authority>,
    monitor: SafetyMonitor,
    failure: Failure,
    configurations: Configurations,
    retired_track: RetiredTrack,
    withheld_blocks: WithheldBlocks,
    reused_identifiers: ReusedIdentifiers,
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
        Self::restore_into(table, cluster, configuration, implementation, image)
    }

    /// Overwrites the sessions in `table`, and keeps its routes.
    pub(crate) fn restore_into(
        table: Arc<DeviceTable>,
        cluster: &Arc<Cluster>,
        configuration: &Configuration,
        implementation: &Implementation,
        image: &SnapshotImage,
    ) -> Result<Self, ExecutionError> {
        let (changes, current, roster, bytes) = image::split_changes(configuration, &image.bytes)?;
        let configurations = Configurations::new(changes, cluster, (configuration, current))
            .map_err(ExecutionError::InvalidSnapshot)?;
        let (configuration, table) = (
            configurations.current(),
            table.resize(roster.device_count()),
        );
        let mut writer = table.begin_writes();
        let state = image::decode_image(configuration, roster, bytes, move |session| {
            writer.store_session(session);
        })?;
        let (configuration, snapshot) = (state.configuration, state.snapshot);
        Ok(Self {
            roster,
            implementation: implementation.clone(),
            layout_tags: configurations.list_layout_tags(),
            last_batch: image.checkpoint.batch,
            clock: state.clock,
            withheld_blocks: state.withheld_blocks,
            reused_identifiers: state.reused_identifiers,
            table,
            last_answers: state.last_answers,
            authority: catch_panic(|| Ok(implementation.restore(&configuration, &snapshot)))?,
            monitor: SafetyMonitor::restore(&configuration, &snapshot),
            retired_track: RetiredTrack::new(&configuration.layout),
            configuration,
            failure: Failure::default(),
            configurations,
        })
    }

    /// Advances the logical time to `batch`. The first batch of version 2 converts the state: time
    /// continues from the last batch time, and reports stay but are older than any later request.
    /// The first batch of version 3 selects its rules, for itself and all later batches.
    fn advance_clock(&mut self, batch: &Batch) -> Result<(), ExecutionError> {
        match (&mut self.clock, batch.is_version_1()) {
            (Some(clock), false) => {
                if let Some(step_time_ms) = clock.advance(batch) {
                    let parameters = &self.configurations.current().parameters;
                    (self.withheld_blocks).discard_expired(step_time_ms, parameters);
                }
            }
            (None, false) => {
                let snapshot = self.export_checked_snapshot()?;
                self.configuration = convert_to_logical_time(&self.configuration, RulesVersion::V2);
                self.import_snapshot(&snapshot);
                let time_ms = snapshot.batch_time_ms.saturating_add(1);
                self.clock = Some(LogicalClock::new(batch.id().height, time_ms));
            }
            (None, true) => {}
            (Some(_), true) => return Err(ExecutionError::OutdatedBatch(batch.id().height)),
        }
        if let Some(clock) = &mut self.clock
            && batch.is_version_3()
            && clock.rules_version < RulesVersion::V3
        {
            clock.rules_version = RulesVersion::V3;
            let start_ms = clock.round_up_to_step(batch.id().height);
            self.configuration.rules_version = RulesVersion::V3;
            let snapshot = self.export_checked_snapshot()?;
            self.reconfigure_rules(&snapshot);
            self.withhold_after_upgrade(&snapshot, start_ms);
            (self.reused_identifiers).record_upgrade(batch.parent().height);
        }
        Ok(())
    }

    pub(crate) fn table(&self) -> &Arc<DeviceTable> {
        &self.table
    }

    /// The last executed or restored batch.
    pub fn last_batch(&self) -> BatchId {
        self.last_batch
    }

    /// The rules that executed the last batch.
    pub fn rules_version(&self) -> RulesVersion {
        self.configuration.rules_version
    }

    /// Returns the height and cause of the first failure, also of one in a checkpoint job.
    pub fn get_failure(&self) -> Option<(u64, &str)> {
        (self.failure.get()).map(|(height, reason)| (*height, reason.as_str()))
    }

    /// Executes the child of the last batch. Every returned answer has passed the safety monitor.
    pub fn execute_batch(&mut self, batch: &Batch) -> Result<ExecutedBatch, ExecutionError> {
        self.failure.check_absent()?;
        let result = catch_panic(|| {
            if batch.parent() != self.last_batch {
                return Err(ExecutionError::WrongParent {
                    parent: batch.parent().into(),
                    expected: self.last_batch.into(),
                });
            }
            self.advance_clock(batch)?;
            self.last_batch = batch.id();
            batch::run_batch(self, batch.id(), batch.inputs().decode()?)
        });
        self.failure.record_error(batch.id().height, result)
    }

    /// Freezes the current state, for another thread to encode.
    pub fn begin_checkpoint(&self) -> Result<CheckpointJob, ExecutionError> {
        let (monitor, last_answers) = (&self.monitor, &self.last_answers);
        let copy_authority = || self.call_authority(Authority::clone_box);
        let (authority, monitor, last_answers) =
            if self.roster.device_count() < MIN_PARALLEL_COPY_DEVICE_COUNT {
                (copy_authority(), monitor.clone(), last_answers.clone())
            } else {
                std::thread::scope(|scope| {
                    let monitor = scope.spawn(|| monitor.clone());
                    let last_answers = scope.spawn(|| last_answers.clone());
                    let message = "cloning cannot panic";
                    (
                        copy_authority(),
                        monitor.join().expect(message),
                        last_answers.join().expect(message),
                    )
                })
            };
        Ok(CheckpointJob {
            authority: authority?,
            monitor,
            batch: self.last_batch,
            clock: self.clock.clone(),
            withheld_blocks: self.withheld_blocks.clone(),
            reused_identifiers: self.reused_identifiers.clone(),
            roster: self.roster,
            changes: self.configurations.log().clone(),
            sessions: self.table.begin_capture(),
            last_answers,
            failure: self.failure.clone(),
        })
    }

    /// Returns the state of the movement-authority logic. Its times are logical, and no dates.
    /// It takes linear time.
    pub fn export_snapshot(&self) -> Result<Snapshot, ExecutionError> {
        self.call_authority(Authority::export_snapshot)
    }

    /// Returns the current key generation and session of `device`, if it is in the roster.
    pub fn get_session(&self, device: DeviceId) -> Option<(u16, u32)> {
        self.roster.classify_device(device)?;
        let session = self.table.load_session(device);
        Some((session.last_input.generation, session.number()))
    }

    /// Returns the answer to the last executed input of a train or a dispatcher.
    pub fn get_last_answer(&self, device: DeviceId) -> Option<&Arc<Answer>> {
        let index = device.0.checked_sub(self.roster.initial_counts()[0])?;
        self.last_answers.get(index as usize)?.as_ref()
    }

    /// Returns the result of the last input of `session`, which is open.
    pub(crate) fn get_last_result(&self, session: &session::Session) -> InputResult {
        let input = session.last_input;
        let contents = match self.get_last_answer(input.device) {
            Some(answer) => ResultContents::Answer(answer.clone()),
            None => ResultContents::Acknowledgement {
                outcome: session.last_outcome(),
                session: session.number(),
                height: session.height,
                batch_time_ms: session.batch_time_ms,
            },
        };
        InputResult { input, contents }
    }

    fn call_authority<T>(
        &self,
        call: impl FnOnce(&(dyn Authority + 'static)) -> T,
    ) -> Result<T, ExecutionError> {
        self.failure.check_absent()?;
        let result = catch_panic(|| Ok(call(&*self.authority)));
        self.failure.record_error(self.last_batch.height, result)
    }
}
