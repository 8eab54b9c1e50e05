//! Extends the audit log from the replicas in turn, and verifies everything that they send.
//!
//! It trusts only the cluster file. Batches must extend its chain with proof of finality, and
//! snapshots need 3 signatures. A replica that sends anything else is skipped for 30 s, and one
//! correct replica suffices. It adopts a recovered epoch whose manifest 2 recovery keys have
//! signed, and fetches its genesis from the replicas.

mod backlog;
mod gap;
mod parts;
mod snapshots;
mod sources;

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vumara_config::{ClusterConfig, ObserverKeys};
use vumara_consensus::Limits;
use vumara_consensus::message::{Request, Response};
use vumara_protocol::{BatchId, Checkpoint, REPLICA_COUNT, ReplicaId, SnapshotImage};
use vumara_service::Shutdown;

use crate::keys::ReplicaKeys;
use crate::log::{ForkEvidence, ForkProof, LogPosition, LogWriter, Receipt};
use crate::time::read_unix_time_ms;
use crate::{CertifiedCheckpoint, FinalRun};
use backlog::BacklogDetector;
use gap::GapDetector;
use parts::PartialRun;
use snapshots::SnapshotFetcher;
pub use sources::SourceStatus;
use sources::Sources;

/// The next replica is asked after this long, whether or not the previous one has responded.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this many requests without the next batch, the replicas' checkpoints are compared with the log.
const MIN_STALLED_REQUEST_COUNT: usize = 3 * REPLICA_COUNT;

/// What the follower publishes to the other threads.
#[derive(Clone, Debug, Default)]
pub struct FollowerStatus {
    pub height: u64,
    pub log: LogPosition,
    pub sources: Vec<SourceStatus>,
}

pub struct Follower {
    keys: ReplicaKeys,
    /// A segment that starts at or above this height has every link of `keys` in its snapshot.
    link_height: u64,
    log: LogWriter,
    /// The epoch's genesis, if no file beside the cluster file has it, as after an adopted recovery.
    missing_genesis: Option<Checkpoint>,
    sources: Sources,
    snapshots: SnapshotFetcher,
    /// The last checkpoint that was compared with the log.
    compared_batch: Option<BatchId>,
    last_asked: ReplicaId,
    request_due_at: Instant,
    backlog: BacklogDetector,
    /// The requests since the log grew.
    request_count: usize,
    gap: GapDetector,
    partial_runs: [PartialRun; REPLICA_COUNT],
    max_partial_bytes: usize,
}

impl Follower {
    pub fn new(config: &ClusterConfig, keys: &ObserverKeys, log: LogWriter) -> Result<Self> {
        Ok(Self {
            keys: ReplicaKeys::new(config),
            link_height: 0,
            missing_genesis: (log.position().end.is_none() && config.load_genesis().is_err())
                .then_some(config.genesis),
            log,
            sources: Sources::start(config, keys).context("cannot start the source threads")?,
            snapshots: SnapshotFetcher::new(),
            compared_batch: None,
            last_asked: ReplicaId::FIRST,
            request_due_at: Instant::now(),
            backlog: BacklogDetector::default(),
            request_count: 0,
            gap: GapDetector::default(),
            partial_runs: Default::default(),
            // A replica orders up to the next checkpoint beyond its limit.
            max_partial_bytes: 2 * Limits::new(&config.roster).max_retained_bytes,
        })
    }

    pub fn get_status(&self) -> FollowerStatus {
        FollowerStatus {
            height: self.log.last_batch().height,
            log: self.log.position().clone(),
            sources: self.sources.list_statuses(),
        }
    }

    /// Fails only if the log cannot be written.
    pub fn run(mut self, status: &Mutex<FollowerStatus>, shutdown: &Shutdown) -> Result<()> {
        // The observer may have stopped before it stored the links in its newest records.
        self.keys = self.log.read_keys()?;
        (self.sources).set_finalization(self.log.get_highest_finalization());
        while !shutdown.is_requested() {
            *status.lock() = self.get_status();
            if self.log.position().fork.is_some() {
                // Each new connection shows its replica the recorded history.
                self.request_batches();
                while self.sources.receive_response(self.request_due_at).is_some() {}
            } else if self.log.is_waiting_for_space() {
                std::thread::sleep(POLL_INTERVAL);
                self.log.run_maintenance()?;
            } else if let Some(evidence) = self.extend_log()? {
                self.log.record_fork(&evidence)?;
            }
        }
        self.log.sync()
    }

    /// Sends the requests that are due and handles one response. Returns any evidence of a fork.
    fn extend_log(&mut self) -> Result<Option<ForkEvidence>> {
        self.log.run_maintenance()?;
        if self.request_count >= MIN_STALLED_REQUEST_COUNT {
            // Replicas whose disks were rolled back have no next batch, but their checkpoints differ.
            self.snapshots.request_votes(&mut self.sources);
            let start = self
                .snapshots
                .find_certified(&(0..=self.log.last_batch().height));
            if let Some(evidence) = start.and_then(|start| self.compare_checkpoint(&start)) {
                return Ok(Some(evidence));
            }
        }
        if Instant::now() >= self.request_due_at {
            self.request_batches();
        }
        if let Some((start, image)) = self.poll_snapshot() {
            if !self.follow_snapshot_keys(&image) {
                return Ok(None);
            }
            if let Err(error) =
                (self.keys.iter_checkpoint_clusters()).try_for_each(|it| start.verify(it))
            {
                let error = format!("{error:#}");
                tracing::warn!(error, "discarding a snapshot that a replaced key signed");
                return Ok(None);
            }
            if let Some(evidence) = self.compare_checkpoint(&start) {
                return Ok(Some(evidence));
            }
            self.log.start_segment(start, &image)?;
            self.missing_genesis = None;
            self.record_progress();
            self.request_batches();
        }
        let Some((replica, response)) = self.sources.receive_response(self.request_due_at) else {
            return Ok(None);
        };
        let Some(response) = response else {
            self.gap.record_miss(replica, false, Instant::now());
            return Ok(None);
        };
        match self.verify_response(replica, response) {
            Ok(Some(run)) if run.batches[0].parent() != self.log.last_batch() => {
                return Ok(Some(ForkEvidence {
                    recorded: self.log.last_batch(),
                    conflicting: ForkProof::Run(run),
                }));
            }
            Ok(Some(run)) => self.append_run(&run)?,
            Ok(None) => {}
            Err(error) => self.sources.reject_response(replica, &error),
        }
        Ok(None)
    }

    /// Returns the snapshot with which the next segment should start, once it is downloaded.
    fn poll_snapshot(&mut self) -> Option<(CertifiedCheckpoint, SnapshotImage)> {
        match (self.get_needed_snapshot_heights(), self.missing_genesis) {
            (Some(heights), _) => self.snapshots.poll_snapshot(&mut self.sources, heights),
            (None, Some(genesis)) => self.snapshots.poll_genesis(&mut self.sources, genesis),
            (None, None) => None,
        }
    }

    /// Takes the keys of `image`, and returns whether a segment should still start there. A replica that
    /// has the next batch may have been rejected only because one of those keys was unknown.
    fn follow_snapshot_keys(&mut self, image: &SnapshotImage) -> bool {
        let (height, number) = (
            image.checkpoint.batch.height,
            self.keys.cluster().configuration_number,
        );
        self.keys.follow_snapshot(image);
        if height <= self.log.last_batch().height {
            return true;
        }
        if self.keys.cluster().configuration_number > number {
            (self.gap, self.link_height) = (GapDetector::default(), height);
            self.sources.clear_rejections();
        }
        self.is_gap_certain()
    }

    fn is_gap_certain(&self) -> bool {
        match self.keys.has_unpublished_key() {
            true => self.gap.is_missed_by_all(),
            false => (self.gap).is_gap_certain(self.sources.list_rejected(), Instant::now()),
        }
    }

    fn append_run(&mut self, run: &FinalRun) -> Result<()> {
        let receipt = Receipt {
            unix_time_ms: read_unix_time_ms(),
            instant: Instant::now(),
            is_backlog: self.backlog.is_backlog(Instant::now()),
        };
        self.log.record_receipt(run, receipt)?;
        self.log.append_run(run)?;
        (self.sources).set_finalization(self.log.get_highest_finalization());
        self.record_progress();
        Ok(())
    }

    /// Returns evidence if the log has another batch at the height of `start`.
    fn compare_checkpoint(&mut self, start: &CertifiedCheckpoint) -> Option<ForkEvidence> {
        let batch = start.checkpoint.batch;
        if batch.height > self.log.last_batch().height
            || self.compared_batch.replace(batch) == Some(batch)
        {
            return None;
        }
        // A damaged old segment must not stop the recording of new batches.
        let recorded = (self.log.find_batch(batch.height))
            .inspect_err(|error| {
                tracing::error!(
                    error = format!("{error:#}"),
                    "cannot compare a checkpoint with the log"
                )
            })
            .ok()??;
        (recorded != batch).then(|| ForkEvidence {
            recorded,
            conflicting: ForkProof::Checkpoint(start.clone()),
        })
    }

    fn record_progress(&mut self) {
        self.request_count = 0;
        self.gap = GapDetector::default();
        for run in &mut self.partial_runs {
            run.find_next_height(self.log.last_batch());
        }
    }

    fn request_batches(&mut self) {
        self.request_due_at = Instant::now() + POLL_INTERVAL;
        let idle = self.sources.list_idle();
        let successor = idle.iter().find(|replica| *replica > self.last_asked);
        if let Some(replica) = successor.or(idle.iter().next()) {
            self.request_next_batches(replica);
            self.last_asked = replica;
            self.request_count += 1;
        }
    }

    fn request_next_batches(&mut self, replica: ReplicaId) {
        let first_height =
            self.partial_runs[replica.index()].find_next_height(self.log.last_batch());
        (self.sources).send_request(replica, Request::FinalBatches { first_height });
    }

    /// Returns the heights at which a new segment should start, if one should.
    fn get_needed_snapshot_heights(&self) -> Option<RangeInclusive<u64>> {
        let last_height = self.log.last_batch().height;
        if self.is_gap_certain() {
            return Some(last_height + 1..=u64::MAX);
        }
        let min_height = (self.log.get_full_segment_height()? + 1).max(self.link_height);
        Some(min_height..=last_height)
    }

    /// Returns the final run at the next height, if any. Fails if no correct replica sends `response`.
    fn verify_response(
        &mut self,
        replica: ReplicaId,
        response: Response,
    ) -> Result<Option<FinalRun>> {
        let Response::FinalBatches {
            retained_height,
            batches,
            finalization,
        } = response
        else {
            self.snapshots.handle_response(
                self.keys.iter_checkpoint_clusters(),
                replica,
                response,
            )?;
            return Ok(None);
        };
        let (last_batch, now) = (self.log.last_batch(), Instant::now());
        let is_pruned = retained_height > last_batch.height + 1;
        if batches.is_empty() && !is_pruned {
            self.backlog.record_response(replica, 0, now);
        }
        if self.missing_genesis.is_some() && !batches.is_empty() {
            return Ok(None);
        }
        let mut partial = std::mem::take(&mut self.partial_runs[replica.index()]);
        let mut run = None;
        if !partial.add_batches(last_batch, batches) {
            self.gap.record_miss(replica, is_pruned, now);
        } else if let Some(finalization) = finalization {
            let batches = partial.take_batches();
            let byte_count: usize = batches.iter().map(|batch| batch.byte_count()).sum();
            let run = run.insert(FinalRun {
                batches,
                finalization,
            });
            let mut keys = self.keys.clone();
            let finalized = keys.verify_run(run, run.batches[0].parent())?;
            if keys.cluster().configuration_number > self.keys.cluster().configuration_number {
                (self.keys, self.link_height) = (keys, finalized.height);
            }
            self.backlog.record_response(replica, byte_count, now);
        } else {
            partial.check_size(self.max_partial_bytes)?;
            self.partial_runs[replica.index()] = partial;
            self.request_next_batches(replica);
            return Ok(None);
        }
        if self.backlog.take_request() {
            self.request_due_at = now;
        }
        Ok(run)
    }
}
