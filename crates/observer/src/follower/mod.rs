//! Extends the audit log from the replicas in turn, and verifies everything that they send.

mod activity;
mod snapshots;
mod sources;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vumara_config::{ClusterConfig, ObserverKeys};
use vumara_consensus::message::{Request, Response};
use vumara_protocol::{
    Batch, BatchId, Certificate, Cluster, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask,
};
use vumara_service::Shutdown;
use vumara_service::follower::BACKLOG_BYTES;

use crate::log::{ForkEvidence, ForkProof, LogPosition, LogWriter, Receipt};
use crate::time::read_unix_time_ms;
use crate::{CertifiedCheckpoint, FinalRun};
use activity::{ActiveDevices, ActivityCounter};
use snapshots::SnapshotFetcher;
pub use sources::SourceStatus;
use sources::Sources;

/// The next replica is asked after this long, whether or not the previous one has responded.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A gap is permanent, so every replica gets several chances to supply the next batch first.
const MIN_REQUESTS_BEFORE_GAP: usize = 3 * REPLICA_COUNT;

/// What the follower publishes to the other threads.
#[derive(Clone, Debug, Default)]
pub struct FollowerStatus {
    pub height: u64,
    pub devices: ActiveDevices,
    pub log: LogPosition,
    pub sources: Vec<SourceStatus>,
}

pub struct Follower {
    cluster: Arc<Cluster>,
    log: LogWriter,
    sources: Sources,
    snapshots: SnapshotFetcher,
    activity: ActivityCounter,
    /// The last checkpoint that was compared with the log.
    compared_batch: Option<BatchId>,
    last_asked: ReplicaId,
    request_due_at: Instant,
    /// How many more responses prompt a request at once. Short ones from 2 replicas do not end it.
    backlog_count: usize,
    /// The requests, and the replicas that claim to have pruned the next batch, since the log grew.
    request_count: usize,
    pruned: ReplicaMask,
}

impl Follower {
    pub fn new(config: &ClusterConfig, keys: &ObserverKeys, log: LogWriter) -> Result<Self> {
        Ok(Self {
            cluster: config.to_cluster(),
            log,
            sources: Sources::start(config, keys).context("cannot start the source threads")?,
            snapshots: SnapshotFetcher::new(),
            activity: ActivityCounter::new(config),
            compared_batch: None,
            last_asked: ReplicaId::FIRST,
            request_due_at: Instant::now(),
            backlog_count: 0,
            request_count: 0,
            pruned: ReplicaMask::default(),
        })
    }

    /// Fails only if the log cannot be written.
    pub fn run(mut self, status: &Mutex<FollowerStatus>, shutdown: &Shutdown) -> Result<()> {
        while !shutdown.is_requested() {
            *status.lock() = FollowerStatus {
                height: self.log.last_batch().height,
                log: self.log.position().clone(),
                sources: self.sources.list_statuses(),
                devices: self.activity.count_devices(Instant::now()),
            };
            if self.log.position().fork.is_some() {
                std::thread::sleep(POLL_INTERVAL);
            } else if let Some(evidence) = self.extend_log()? {
                self.log.record_fork(&evidence)?;
            }
        }
        self.log.sync()
    }

    /// Sends the requests that are due and handles one response. Returns any evidence of a fork.
    fn extend_log(&mut self) -> Result<Option<ForkEvidence>> {
        self.log.run_maintenance()?;
        if self.request_count >= MIN_REQUESTS_BEFORE_GAP {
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
        if let Some(heights) = self.get_needed_snapshot_heights()
            && let Some((start, image)) = self.snapshots.poll_snapshot(&mut self.sources, heights)
        {
            if let Some(evidence) = self.compare_checkpoint(&start) {
                return Ok(Some(evidence));
            }
            self.log.start_segment(start, &image)?;
            self.record_progress();
            self.request_batches();
        }
        let Some((replica, response)) = self.sources.receive_response(self.request_due_at) else {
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

    fn append_run(&mut self, run: &FinalRun) -> Result<()> {
        let receipt = Receipt {
            unix_time_ms: read_unix_time_ms(),
            instant: Instant::now(),
            is_backlog: self.backlog_count > 0,
        };
        self.log.record_receipt(run, receipt)?;
        self.log.append_run(run)?;
        self.activity.record_run(run, receipt.instant);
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
        self.pruned = ReplicaMask::default();
    }

    fn request_batches(&mut self) {
        self.request_due_at = Instant::now() + POLL_INTERVAL;
        let idle = self.sources.list_idle();
        let successor = idle.iter().find(|replica| *replica > self.last_asked);
        if let Some(replica) = successor.or(idle.iter().next()) {
            let first_height = self.log.last_batch().height + 1;
            self.sources
                .send_request(replica, Request::FinalBatches { first_height });
            self.last_asked = replica;
            self.request_count += 1;
        }
    }

    /// Returns the heights at which a new segment should start, if one should.
    fn get_needed_snapshot_heights(&self) -> Option<RangeInclusive<u64>> {
        let last_height = self.log.last_batch().height;
        if self.pruned.len() >= MATCH_QUORUM && self.request_count >= MIN_REQUESTS_BEFORE_GAP {
            return Some(last_height + 1..=u64::MAX);
        }
        Some(self.log.get_full_segment_height()? + 1..=last_height)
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
            self.snapshots
                .handle_response(&self.cluster, replica, response)?;
            return Ok(None);
        };
        if retained_height > self.log.last_batch().height + 1 {
            self.pruned.insert(replica);
        }
        let byte_count: usize = batches.iter().map(|batch| batch.byte_count()).sum();
        let run = self.verify_batches(batches, finalization)?;
        if run.is_some() && byte_count >= BACKLOG_BYTES {
            self.backlog_count = MATCH_QUORUM;
        }
        if self.backlog_count > 0 {
            self.backlog_count -= 1;
            self.request_due_at = Instant::now();
        }
        Ok(run)
    }

    fn verify_batches(
        &self,
        mut batches: Vec<Arc<Batch>>,
        finalization: Option<Certificate>,
    ) -> Result<Option<FinalRun>> {
        let last_batch = self.log.last_batch();
        // The log may have grown, or restarted at a snapshot, since the request was sent.
        let is_next = |batch: &Arc<Batch>| batch.id().height == last_batch.height + 1;
        let Some(next_index) = batches.iter().position(is_next) else {
            return Ok(None);
        };
        let run = FinalRun {
            batches: batches.split_off(next_index),
            finalization: finalization.context("the batches have no finalization")?,
        };
        run.verify(&self.cluster, run.batches[0].parent())?;
        Ok(Some(run))
    }
}
