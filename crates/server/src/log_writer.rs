//! The log thread. Ordering never waits for the disk, so a slow sync delays votes but no timer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use anyhow::Result;
use mio::Waker;
use vumara_consensus::{LogRecord, encode_log_records};
use vumara_storage::WriteAheadLog;

use crate::metrics::Metrics;
use crate::status::Progress;

/// The work of [`vumara_consensus::Action`]s of the same names.
pub(crate) enum LogCommand {
    Append(u64, LogRecord),
    Persist(u64),
    Prune(u64),
}

/// The ordering thread's end. That thread fails if a sync hangs, which bounds what is outstanding.
pub(crate) struct LogQueue {
    /// Appended records wait here for the next command that wakes the log thread.
    commands: Vec<LogCommand>,
    sender: Sender<Vec<LogCommand>>,
    requested_sequence: u64,
    persisted_sequence: Arc<AtomicU64>,
    max_log_bytes: usize,
    metrics: Arc<Metrics>,
}

impl LogQueue {
    pub fn push_command(&mut self, command: LogCommand) {
        let is_urgent = !matches!(command, LogCommand::Append(..));
        if let LogCommand::Persist(sequence) = command {
            self.requested_sequence = sequence;
        }
        self.commands.push(command);
        if is_urgent {
            // The receiver is gone only during a shutdown.
            drop(self.sender.send(std::mem::take(&mut self.commands)));
        }
    }

    pub fn get_persisted_sequence(&self) -> u64 {
        self.persisted_sequence.load(Ordering::Acquire)
    }

    /// Returns whether the stored records exceed [`vumara_consensus::Limits::max_log_bytes`].
    pub fn is_full(&self) -> bool {
        self.metrics.log_bytes.get() as usize > self.max_log_bytes
    }

    pub fn get_progress(&self) -> Progress {
        Progress {
            requested: self.requested_sequence,
            completed: self.get_persisted_sequence(),
        }
    }
}

pub(crate) struct LogWriter {
    log: WriteAheadLog,
    receiver: Receiver<Vec<LogCommand>>,
    persisted_sequence: Arc<AtomicU64>,
    ordering_waker: Arc<Waker>,
    metrics: Arc<Metrics>,
}

pub(crate) fn create_log_writer(
    log: WriteAheadLog,
    max_log_bytes: usize,
    ordering_waker: Arc<Waker>,
    metrics: Arc<Metrics>,
) -> (LogQueue, LogWriter) {
    let (sender, receiver) = mpsc::channel();
    let persisted_sequence = Arc::<AtomicU64>::default();
    let queue = LogQueue {
        commands: Vec::new(),
        sender,
        requested_sequence: 0,
        persisted_sequence: Arc::clone(&persisted_sequence),
        max_log_bytes,
        metrics: Arc::clone(&metrics),
    };
    let writer = LogWriter {
        log,
        receiver,
        persisted_sequence,
        ordering_waker,
        metrics,
    };
    (queue, writer)
}

impl LogWriter {
    /// Serves everything that is queued with one sync, until the ordering thread has ended.
    pub fn run(mut self) -> Result<()> {
        let (mut ticks, mut records, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        while let Ok(first) = self.receiver.recv() {
            let queued: Vec<_> = self.receiver.try_iter().collect();
            let mut sequence = None;
            for command in first.into_iter().chain(queued.into_iter().flatten()) {
                match command {
                    LogCommand::Append(tick, record) => {
                        ticks.push(tick);
                        records.push(record);
                    }
                    LogCommand::Persist(requested) => sequence = Some(requested),
                    LogCommand::Prune(tick) => self.log.prune(tick),
                }
            }
            // An earlier `recover` would skip these records, and count the log as intact.
            if (records.iter()).any(|it| matches!(it, LogRecord::Set(_) | LogRecord::Batch(_))) {
                self.log.raise_format_version()?;
            }
            let mut index = 0;
            while index < records.len() {
                bytes.clear();
                let record_count = encode_log_records(&records[index..], &mut bytes)?;
                self.log.append(ticks[index], &bytes);
                index += record_count;
            }
            ticks.clear();
            records.clear();
            if let Some(sequence) = sequence {
                let start = Instant::now();
                self.log.sync()?;
                self.persisted_sequence.store(sequence, Ordering::Release);
                self.ordering_waker.wake()?;
                (self.metrics.log_sync_seconds).observe(start.elapsed().as_secs_f64());
            }
            (self.metrics.log_bytes).set(self.log.get_retained_bytes() as i64);
        }
        Ok(())
    }
}
