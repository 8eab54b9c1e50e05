//! Finds out from devices and observers that all replicas have started from old copies of their data.
//!
//! A certificate names a batch by its height and time. The history **lacks** it if it has another time
//! at that height, or has not reached that height after catching up. The replica has **caught up**
//! at a batch that has a reading of its own elapsed-time clock from after the certificate's arrival.
//! That batch was decided after every batch that a correct replica had certified by then, however far
//! this one lagged. Nothing is concluded about a height that this process has not recorded.
//!
//! Signatures are verified only at that point, and only for a certificate that the history lacks. So
//! they count only under the epoch's newest keys, and a false stop takes 3 of those.

#[cfg(test)]
mod tests;

use parking_lot::Mutex;
use std::sync::Arc;
use vumara_consensus::Micros;
use vumara_protocol::frame::HistoryFrame;
use vumara_protocol::{
    AnswerCertificate, Batch, BatchId, Certificate, Cluster, DeviceId, Digest, ReplicaId, Statement,
};

/// The certificates that await a verdict. The ones that are contradicted or highest are kept.
const MAX_PENDING_COUNT: usize = 16;
/// Pending certificates are dated at most this often, which limits verification to 32 a second.
const DATING_INTERVAL_MS: u64 = 500;
/// The batches after the start whose times are kept, in 2 MiB. That is 17 minutes at 8 ms each.
/// An older copy is found by its height for at least that long.
const MAX_RECORDED_COUNT: usize = 1 << 17;
/// A reading that is further ahead is one of another process, whose clock had another random origin.
const MAX_READING_AGE_MS: u64 = 1 << 24;

/// An unverified certificate, and who has shown it.
#[derive(Clone, Debug)]
pub enum ShownCertificate {
    /// From the first sender of a device connection.
    Answer(DeviceId, AnswerCertificate),
    /// From the observer with this index.
    Finalization(u16, Certificate),
}

impl ShownCertificate {
    /// Returns the height and the time of the batch that it proves final, if it names one.
    fn find_batch(&self) -> Option<(u64, u64)> {
        match self {
            // The answer that states a link is to no input, and has no time.
            Self::Answer(_, AnswerCertificate { answer, .. }) => (answer.input_digest
                != Digest::default())
            .then_some((answer.height, answer.batch_time_ms)),
            Self::Finalization(_, certificate) => match certificate.statement {
                Statement::Finalize(batch) => Some((batch.height, batch.time_ms)),
                _ => None,
            },
        }
    }

    fn get_sender(&self) -> (&'static str, u32) {
        match *self {
            Self::Answer(device, _) => ("device", device.0),
            Self::Finalization(observer, _) => ("observer", observer.into()),
        }
    }

    fn is_valid(&self, cluster: &Cluster) -> bool {
        match self {
            Self::Answer(_, certificate) => certificate.verify(cluster).is_ok(),
            Self::Finalization(_, certificate) => {
                certificate.verify_at_tick(cluster, u64::MAX).is_ok()
            }
        }
    }
}

struct PendingCertificate {
    certificate: ShownCertificate,
    height: u64,
    time_ms: u64,
    /// The batch that this replica has at `height` has another time.
    is_contradicted: bool,
    /// A reading of this replica's elapsed-time clock from after the arrival.
    dated_at_ms: Option<u64>,
}

#[derive(Default)]
struct State {
    start_height: u64,
    executed_height: u64,
    /// The heights and times of the first batches of this process, ascending.
    recorded_batches: Vec<(u64, u64)>,
    /// At most one per sender.
    pending: Vec<PendingCertificate>,
    last_dated_at_ms: Option<u64>,
    fork: Option<String>,
}

impl State {
    fn record_batch(&mut self, batch: BatchId) {
        // A restored snapshot can make the replica execute a batch again.
        if batch.height <= self.executed_height {
            return;
        }
        self.executed_height = batch.height;
        if self.recorded_batches.len() < MAX_RECORDED_COUNT {
            self.recorded_batches.push((batch.height, batch.time_ms));
        }
        self.pending.retain_mut(|it| {
            it.is_contradicted |= it.height == batch.height && it.time_ms != batch.time_ms;
            it.is_contradicted || it.height > batch.height
        });
    }
}

/// The detector of one process. Clones share it between threads.
#[derive(Clone, Default)]
pub struct ForkDetector(Arc<Mutex<State>>);

impl ForkDetector {
    /// `start_height` is that of the snapshot from which the process starts.
    pub fn new(start_height: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            start_height,
            executed_height: start_height,
            ..State::default()
        })))
    }

    /// `now` counts from the start of the process.
    pub(crate) fn create_history_frame(&self, now: Micros) -> HistoryFrame {
        let state = self.0.lock();
        HistoryFrame {
            start_height: state.start_height,
            executed_height: state.executed_height,
            uptime_ms: now / 1000,
        }
    }

    /// Keeps `certificate` for a verdict if the history may lack it, in place of its sender's last one.
    pub fn add_certificate(&self, certificate: ShownCertificate) {
        let Some((height, time_ms)) = certificate.find_batch() else {
            return;
        };
        let state = &mut *self.0.lock();
        let index = (state.recorded_batches).binary_search_by_key(&height, |batch| batch.0);
        let is_contradicted = index.is_ok_and(|index| state.recorded_batches[index].1 != time_ms);
        if is_contradicted || height > state.executed_height {
            let pending = &mut state.pending;
            pending.retain(|it| it.certificate.get_sender() != certificate.get_sender());
            pending.push(PendingCertificate {
                certificate,
                height,
                time_ms,
                is_contradicted,
                dated_at_ms: None,
            });
            pending.sort_by_key(|it| std::cmp::Reverse((it.is_contradicted, it.height)));
            pending.truncate(MAX_PENDING_COUNT);
        }
    }

    /// Dates the new certificates. Call it several times a second, on the thread that creates the sets,
    /// with [`vumara_consensus::Node::read_elapsed_clock_ms`]. No set may have a later reading yet.
    pub fn date_certificates(&self, reading_ms: u64) {
        let state = &mut *self.0.lock();
        let is_due = |last_ms: u64| reading_ms.wrapping_sub(last_ms) >= DATING_INTERVAL_MS;
        if state.last_dated_at_ms.is_none_or(is_due) {
            for entry in (state.pending.iter_mut()).filter(|it| it.dated_at_ms.is_none()) {
                (entry.dated_at_ms, state.last_dated_at_ms) = (Some(reading_ms), Some(reading_ms));
            }
        }
    }

    /// Records the next final `batch` of `replica`, and judges the certificates that arrived before one
    /// of its sets was created. `cluster` has the newest keys before `batch`.
    pub(crate) fn check_batch(&self, batch: &Batch, replica: ReplicaId, cluster: &Cluster) {
        let reading_ms = (batch.owner_clocks()).and_then(|it| it.readings_ms[replica.index()]);
        let is_caught_up = |entry: &mut PendingCertificate| {
            reading_ms
                .zip(entry.dated_at_ms)
                .is_some_and(|(reading_ms, dated_at_ms)| {
                    (1..MAX_READING_AGE_MS).contains(&reading_ms.wrapping_sub(dated_at_ms))
                })
        };
        let mut state = self.0.lock();
        state.record_batch(batch.id());
        let lacking = Vec::from_iter(state.pending.extract_if(.., is_caught_up));
        drop(state);
        if let Some(entry) = lacking.iter().find(|it| it.certificate.is_valid(cluster)) {
            let (role, index) = entry.certificate.get_sender();
            self.0.lock().fork.get_or_insert(format!(
                "the history has forked: {role}={index} has a certificate of height={} and \
                 batch_time_ms={}, which the history up to height={} lacks. The data directories are \
                 older than answers of this epoch",
                entry.height,
                entry.time_ms,
                batch.id().height
            ));
        }
    }

    /// Describes the first valid certificate that the history lacks. The replica must then stop for good.
    pub fn find_fork(&self) -> Option<String> {
        self.0.lock().fork.clone()
    }
}
