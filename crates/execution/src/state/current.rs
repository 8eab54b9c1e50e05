//! A state of the current version, which the voted rules execute under the safety monitor.

use super::checkpoint::ImageEncoder;
use super::clock::LogicalClock;
use super::image::{ImageReader, ImageWriter};
use super::last_answer::{copy_last_answers, take_answer};
use super::requests::RequestBuffers;
use super::table::DeviceTable;
use super::{ExecutedBatch, LastAnswers, batch};
use crate::watcher::{Context, Watcher, WatcherGuard};
use crate::{ExecutionError, Implementation};
use std::collections::BTreeSet;
use std::panic::resume_unwind;
use std::sync::Arc;
use vumara_authority::{Authority, Configuration, Layout, SafetyMonitor, Ticket};
use vumara_change::Configurations;
use vumara_protocol::{Batch, BatchId, Cluster, DeviceId, DeviceRoster, LayoutTag, SnapshotImage};

/// From this size on, execution would pause for several milliseconds to copy or restore the state by itself.
const MIN_PARALLEL_COPY_DEVICE_COUNT: u32 = 1 << 18;

pub(super) struct CurrentState {
    pub(super) roster: DeviceRoster,
    /// In logical time.
    pub(super) configuration: Configuration,
    pub(super) implementation: Implementation,
    /// The layouts that an open may state.
    pub(super) layout_tags: Vec<LayoutTag>,
    pub(super) last_batch: BatchId,
    pub(super) clock: LogicalClock,
    pub(super) revoked_observers: BTreeSet<u16>,
    pub(super) table: Arc<DeviceTable>,
    pub(super) last_answers: LastAnswers,
    pub(super) authority: Box<dyn Authority>,
    pub(super) monitor: SafetyMonitor,
    pub(super) configurations: Configurations,
    /// See [`list_retired_flags`].
    pub(super) retired_flags: Vec<bool>,
    /// Not replicated. Only an executor's state has one.
    pub(super) watcher: WatcherGuard,
    pub(super) request_buffers: RequestBuffers,
}

/// Returns whether each block is retired, up to the last one that is.
pub(super) fn list_retired_flags(layout: &Layout) -> Vec<bool> {
    let mut flags = Vec::from_iter(layout.blocks().map(|block| layout.is_retired(block)));
    flags.truncate(
        flags
            .iter()
            .rposition(|&it| it)
            .map_or(0, |index| index + 1),
    );
    flags
}

fn restore_watcher(
    context: &Context<'_>,
    configuration: &Configuration,
    tickets: &[Ticket],
    last_answers: &LastAnswers,
) -> Watcher {
    let devices = (context.roster.initial_counts()[0]..).map(DeviceId);
    let decisions = (devices.zip(last_answers))
        .filter_map(|(device, answer)| Some((device, answer.as_ref()?.get_decision())));
    Watcher::restore(context, configuration, tickets, decisions)
}

impl CurrentState {
    /// See [`super::StateMachine::restore_into`].
    pub(super) fn restore(
        table: &Arc<DeviceTable>,
        cluster: &Arc<Cluster>,
        initial: &Configuration,
        implementation: &Implementation,
        image: &SnapshotImage,
        has_watcher: bool,
    ) -> Result<Self, ExecutionError> {
        use ExecutionError::InvalidSnapshot;
        let (reader, changes) = ImageReader::open(image).map_err(InvalidSnapshot)?;
        let configurations = super::apply_changes(changes, cluster, initial)?;
        let roster =
            super::grow_roster(initial, configurations.current()).map_err(InvalidSnapshot)?;
        let table = table.resize(roster.device_count());
        let mut writer = table.begin_writes();
        let state = reader
            .read_state(configurations.current(), roster, move |session| {
                writer.store_session(session)
            })
            .map_err(InvalidSnapshot)?;
        let (configuration, snapshot) = (state.configuration, state.snapshot);
        let restore_monitor = || {
            let monitor = SafetyMonitor::restore(&configuration, &snapshot);
            let (height, mut watcher) = (image.checkpoint.batch.height, WatcherGuard::default());
            if has_watcher {
                let context = Context {
                    layout: &configuration.layout,
                    roster: &roster,
                    table: &table,
                    monitor: &monitor,
                    time_ms: state.clock.get_time_ms(height),
                };
                watcher.start_watcher(height, || {
                    let answers = &state.last_answers;
                    restore_watcher(&context, &configuration, &snapshot.tickets, answers)
                });
            }
            (monitor, watcher)
        };
        let restore_authority = || implementation.restore(&configuration, &snapshot);
        let (authority, (monitor, watcher)) =
            if roster.device_count() < MIN_PARALLEL_COPY_DEVICE_COUNT {
                (restore_authority(), restore_monitor())
            } else {
                std::thread::scope(|scope| {
                    let monitor = scope.spawn(restore_monitor);
                    let authority = restore_authority();
                    (
                        authority,
                        monitor.join().unwrap_or_else(|it| resume_unwind(it)),
                    )
                })
            };
        Ok(Self {
            roster,
            implementation: implementation.clone(),
            layout_tags: configurations.list_layout_tags(),
            request_buffers: RequestBuffers::default(),
            last_batch: image.checkpoint.batch,
            clock: state.clock,
            revoked_observers: state.revoked_observers,
            table,
            last_answers: state.last_answers,
            authority,
            monitor,
            retired_flags: list_retired_flags(&configuration.layout),
            configuration,
            configurations,
            watcher,
        })
    }

    pub(super) fn start_watcher(&mut self) {
        self.watcher.start_watcher(self.last_batch.height, || {
            let context = Context {
                layout: &self.configuration.layout,
                roster: &self.roster,
                table: &self.table,
                monitor: &self.monitor,
                time_ms: self.clock.get_time_ms(self.last_batch.height),
            };
            let tickets = self.authority.export_snapshot().tickets;
            restore_watcher(&context, &self.configuration, &tickets, &self.last_answers)
        });
    }

    /// Returns how much earlier than the rules' `confirmation_window_ms` a proposal expires.
    pub(super) fn compute_window_margin_ms(&self) -> u64 {
        let window_ms = (self.configurations.current().parameters).confirmation_window_ms;
        vumara_change::compute_window_margin_ms(window_ms)
    }

    /// Executes the child of the last batch.
    pub(super) fn execute_batch(&mut self, batch: &Batch) -> Result<ExecutedBatch, ExecutionError> {
        if batch.is_version_1() {
            return Err(ExecutionError::OutdatedBatch(batch.id().height));
        }
        self.clock.advance(batch);
        self.last_batch = batch.id();
        self.revoked_observers.extend(batch.revoked_observers());
        let time_ms = self.clock.get_time_ms(batch.id().height);
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        self.authority.begin_batch(time_ms);
        self.monitor.begin_batch(time_ms);
        (self.watcher).call_watcher(|watcher| watcher.begin_batch(time_ms));
        self.configurations.delete_expired_proposals(time_ms);
        let margin_ms = self.compute_window_margin_ms();
        let real_date_ms = (self.configurations).begin_batch(batch, time_ms, window_ms, margin_ms);
        let logical_date_ms = (time_ms.checked_sub(window_ms - margin_ms))
            .filter(|_| margin_ms > 0 && self.clock.is_last_step(batch.id().height));
        if let Some(dated_before_ms) = real_date_ms.max(logical_date_ms) {
            self.authority.expire_commands(dated_before_ms);
        }
        let executed = batch::run_batch(self, batch.id(), batch.inputs().decode_array()?)?;
        self.configurations.finish_batch(batch);
        Ok(executed)
    }

    /// Freezes the state, for another thread to encode.
    pub(super) fn copy_state(&self) -> ImageEncoder {
        let (monitor, last_answers) = (&self.monitor, &self.last_answers);
        let capture_monitor = || monitor.capture_tables();
        let copy_answers = || copy_last_answers(last_answers);
        let copy_authority = || self.authority.clone_box();
        let (authority, monitor, mut last_answers) =
            if self.roster.device_count() < MIN_PARALLEL_COPY_DEVICE_COUNT {
                (copy_authority(), capture_monitor(), copy_answers())
            } else {
                std::thread::scope(|scope| {
                    let monitor = scope.spawn(capture_monitor);
                    let last_answers = scope.spawn(copy_answers);
                    let message = "cloning cannot panic";
                    (
                        copy_authority(),
                        monitor.join().expect(message),
                        last_answers.join().expect(message),
                    )
                })
            };

        let (roster, batch, clock) = (self.roster, self.last_batch, self.clock.clone());
        let revoked_observers = self.revoked_observers.clone();
        let (changes, sessions) = (
            self.configurations.log().clone(),
            self.table.begin_capture(),
        );
        Box::new(move || {
            // The sessions come first, because execution logs its writes until they are read.
            let mut writer = ImageWriter::new(roster, batch, &changes, &clock, &revoked_observers);
            sessions.read_sessions(|session| {
                let index = (session.last_input.device.0).checked_sub(roster.initial_counts()[0]);
                let answer = index.and_then(|index| take_answer(&mut last_answers, index as usize));
                writer.write_device(session, answer.as_ref());
            });
            let snapshot = authority.export_snapshot();
            drop(authority);
            monitor.check_snapshot(&snapshot)?;
            Ok(writer.finish_image(&snapshot))
        })
    }
}
