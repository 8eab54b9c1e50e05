//! The execution thread, its relay thread, and the snapshot thread.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex, MutexGuard};
use vumara_change::KeySchedule;
use vumara_consensus::{ExecutionCommand, ExecutionEvent, RelayCommand};
use vumara_execution::{Arrival, BatchJob, Executor, SnapshotRound, SnapshotWork};
use vumara_protocol::Batch;
use vumara_storage::SnapshotStore;

use crate::device::{DeviceMailbox, FlowBoard};
use crate::follower::RevokedObservers;
use crate::inbox::Inbox;
use crate::lifecycle::Shutdown;
use crate::metrics::Metrics;
use crate::persistence::save_snapshot;
use crate::status::{MonitoredThread, StatusBoard};
use crate::timer::Clock;
use mio::Waker;

/// While no batch is final, resent inputs still get their stored answers this soon.
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(10);
const SHUTDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Answering a batch of this size takes about 0.1 ms, which is worth waking the relay thread.
const MIN_DEFERRED_INPUT_COUNT: u32 = 1_024;

pub(crate) struct ExecutionThread {
    pub clock: Clock,
    pub executor: Executor,
    pub schedule: Arc<KeySchedule>,
    pub revoked_observers: RevokedObservers,
    pub is_key_retired: Arc<AtomicBool>,
    pub commands: Receiver<ExecutionCommand>,
    pub arrivals: Arc<Inbox<Vec<Arrival>>>,
    pub relay_commands: Arc<Inbox<Vec<RelayCommand>>>,
    pub flow: Arc<FlowBoard>,
    pub events: EventSender,
    pub mailboxes: Vec<Arc<DeviceMailbox>>,
    pub snapshots: Arc<SnapshotQueue>,
    pub status: Arc<StatusBoard>,
    pub metrics: Arc<Metrics>,
}

impl ExecutionThread {
    /// Also runs the relay thread, which gets the lock only while a batch executes.
    pub fn run(self, before_execution: impl FnMut(&Batch), shutdown: &Shutdown) -> Result<()> {
        let shared = &Mutex::new(self);
        thread::scope(|scope| {
            let (relay_waker, wake_ups) = mpsc::sync_channel::<()>(1);
            let guard = shared.lock();
            let builder = thread::Builder::new().name("relay".into());
            let relay = builder.spawn_scoped(scope, move || {
                let mut arrivals = Vec::new();
                while wake_ups.recv_timeout(ARRIVAL_INTERVAL) != Err(RecvTimeoutError::Disconnected)
                {
                    if let Some(mut guard) = shared.try_lock() {
                        guard.serve_relay(&mut arrivals)?;
                    }
                }
                anyhow::Ok(())
            })?;
            let is_stopped = || shutdown.is_requested() || relay.is_finished();
            let result = Self::run_commands(guard, before_execution, relay_waker, is_stopped);
            result.and(
                relay
                    .join()
                    .unwrap_or_else(|payload| resume_unwind(payload)),
            )
        })
    }

    fn run_commands(
        mut guard: MutexGuard<'_, Self>,
        mut before_execution: impl FnMut(&Batch),
        relay_waker: SyncSender<()>,
        is_stopped: impl Fn() -> bool,
    ) -> Result<()> {
        let (mut arrivals, mut queue) = (Vec::new(), VecDeque::new());
        let has_several_cores = thread::available_parallelism().is_ok_and(|count| count.get() > 1);
        // Whether the relay thread is to answer the last batch while the next one executes.
        let mut is_answer_deferred = false;
        while !is_stopped() {
            guard.status.record_iteration(MonitoredThread::Execution);
            if !is_answer_deferred {
                if !guard.receive_commands(&mut queue) {
                    break;
                }
                guard.take_arrivals(&mut arrivals);
                guard.take_relay_commands()?;
            }
            match queue.pop_front() {
                Some(ExecutionCommand::Execute {
                    batch,
                    is_checkpoint,
                }) => {
                    let flow_status = guard.flow.read_status(guard.clock.read_micros());
                    guard.executor.set_flow_status(flow_status);
                    let job = guard.executor.begin_batch(batch.clone(), is_checkpoint);
                    let (start, finished) = MutexGuard::unlocked(&mut guard, || {
                        if is_answer_deferred {
                            // A wake-up that is still pending serves as well.
                            let _ = relay_waker.try_send(());
                        }
                        before_execution(&batch);
                        (Instant::now(), job.map(BatchJob::run))
                    });
                    (guard.commands.try_iter()).for_each(|command| command.append_to(&mut queue));
                    // The relay thread did not run in time, so the batch's inputs have no routes yet.
                    let is_relay_late = guard.executor.has_unanswered_batch();
                    if is_relay_late {
                        guard.take_arrivals(&mut arrivals);
                    }
                    is_answer_deferred = has_several_cores
                        && !is_relay_late
                        && batch.inputs().input_count >= MIN_DEFERRED_INPUT_COUNT
                        && matches!(queue.front(), Some(ExecutionCommand::Execute { .. }));
                    let now = guard.clock.read_micros();
                    match finished {
                        Some(job) if is_answer_deferred => {
                            guard.executor.finish_batch_without_answers(now, job)
                        }
                        Some(job) => guard.executor.finish_batch(job),
                        None => is_answer_deferred = false,
                    }
                    if !is_answer_deferred {
                        guard.deliver_output()?;
                    }
                    (guard.metrics.execution_seconds).observe(start.elapsed().as_secs_f64());
                    continue;
                }
                Some(command) => {
                    if let ExecutionCommand::SetReplying(is_replying) = command {
                        guard.status.set_replying(is_replying);
                    }
                    guard.executor.handle_command(command);
                }
                None => {}
            }
            guard.deliver_output()?;
        }
        Ok(())
    }

    /// Adds the new commands to `queue`. If that is empty, waits for one until the next deadline.
    /// Returns false if ordering has ended.
    fn receive_commands(&mut self, queue: &mut VecDeque<ExecutionCommand>) -> bool {
        if queue.is_empty() {
            let executor_deadline = self.executor.next_deadline().unwrap_or(u64::MAX);
            let deadline =
                (self.clock).limit_deadline(Instant::now() + ARRIVAL_INTERVAL, executor_deadline);
            let timeout = deadline.saturating_duration_since(Instant::now());
            match self.commands.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return false,
                result => queue.extend(result.ok()),
            }
        }
        (self.commands.try_iter()).for_each(|command| command.append_to(queue));
        true
    }

    /// Does the work that needs no state, while a batch executes.
    fn serve_relay(&mut self, arrivals: &mut Vec<Arrival>) -> Result<()> {
        let has_answers = self.executor.has_unanswered_batch();
        if has_answers {
            self.deliver_output()?;
        }
        self.take_relay_commands()?;
        if has_answers || self.executor.is_lagging() {
            self.take_arrivals(arrivals);
            self.deliver_output()?;
        }
        Ok(())
    }

    /// `buffer` is empty before and after.
    fn take_arrivals(&mut self, buffer: &mut Vec<Arrival>) {
        self.arrivals.swap_items(buffer);
        self.executor.add_arrivals(buffer);
    }

    fn take_relay_commands(&mut self) -> Result<()> {
        let mut commands = Vec::new();
        self.relay_commands.swap_items(&mut commands);
        if !commands.is_empty() {
            let now = self.clock.read_micros();
            for command in commands {
                self.executor.handle_relay_command(now, command);
            }
            self.deliver_output()?;
            let answer_count = self.executor.statistics().relayed_answer_count;
            let counter = &self.metrics.relayed_answer_count;
            counter.inc_by(answer_count - counter.get());
        }
        Ok(())
    }

    fn deliver_output(&mut self) -> Result<()> {
        let output = self.executor.poll(self.clock.read_micros());
        if let Some(chain) = output.chain.take() {
            self.schedule.advance_to(&chain);
        }
        if let Some(observers) = output.revoked_observers.take() {
            *self.revoked_observers.lock() = Some(observers);
        }
        if output.is_key_retired {
            self.is_key_retired.store(true, Ordering::SeqCst);
        }
        for (outbox, mailbox) in output.outboxes.iter_mut().zip(&self.mailboxes) {
            if !outbox.is_empty() {
                mailbox.post_answers(outbox)?;
            }
        }
        for job in output.checkpoint_jobs.drain(..) {
            self.snapshots.update_work(|work| work.add_job(job));
        }
        for event in output.events.drain(..) {
            self.events.send_event(event)?;
        }
        let counter = &self.metrics.deferred_notification_count;
        counter.inc_by(self.executor.statistics().deferred_notification_count - counter.get());
        Ok(())
    }
}

pub(crate) struct SnapshotQueue {
    store: SnapshotStore,
    work: Mutex<SnapshotWork>,
    is_updated: Condvar,
}

impl SnapshotQueue {
    pub fn new(store: SnapshotStore) -> Self {
        Self {
            store,
            work: Mutex::default(),
            is_updated: Condvar::new(),
        }
    }

    pub fn update_work(&self, update: impl FnOnce(&mut SnapshotWork)) {
        let mut work = self.work.lock();
        update(&mut work);
        // This also hastens the snapshot that is being written.
        if work.fetched_image.is_some() {
            self.store.suspend_pacing(true);
        }
        self.is_updated.notify_one();
    }

    fn take_work(&self) -> SnapshotRound {
        let mut work = self.work.lock();
        self.store.suspend_pacing(work.fetched_image.is_some());
        if work.is_empty() {
            self.is_updated.wait_for(&mut work, SHUTDOWN_CHECK_INTERVAL);
        }
        work.take_round()
    }

    /// Runs the snapshot thread.
    pub fn run(
        &self,
        events: &EventSender,
        metrics: &Metrics,
        status: &StatusBoard,
        shutdown: &Shutdown,
    ) -> Result<()> {
        while !shutdown.is_requested() {
            status.record_iteration(MonitoredThread::Snapshot);
            let round = self.take_work();
            if round.stable_height.is_some() || !round.dropped_heights.is_empty() {
                (self.store).delete_snapshots(|height| round.is_obsolete(height))?;
            }
            let start = Instant::now();
            if let Some(image) = round.into_image() {
                save_snapshot(&self.store, &image)?;
                metrics
                    .snapshot_seconds
                    .observe(start.elapsed().as_secs_f64());
                tracing::debug!(
                    height = image.checkpoint.batch.height,
                    byte_count = image.bytes.len(),
                    "snapshot is synced"
                );
                events.send_event(ExecutionEvent::SnapshotSynced(image))?;
            }
        }
        Ok(())
    }
}

/// Reports from the execution and snapshot threads to the ordering thread.
#[derive(Clone)]
pub(crate) struct EventSender {
    pub sender: Sender<ExecutionEvent>,
    pub waker: Arc<Waker>,
}

impl EventSender {
    pub fn send_event(&self, event: ExecutionEvent) -> Result<()> {
        if let ExecutionEvent::Executed { batch, .. } = &event {
            vumara_consensus::trace_stage(batch.tick, "executed");
        }
        let is_routine = matches!(event, ExecutionEvent::Executed { .. });
        // The receiver is gone only during a shutdown.
        if self.sender.send(event).is_ok() && !is_routine {
            self.waker.wake()?;
        }
        Ok(())
    }
}
