//! Extends the audit log from the replicas in turn, and verifies everything that they send.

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
    Batch, Certificate, Cluster, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask,
};
use vumara_service::Shutdown;
use vumara_service::follower::BACKLOG_BYTES;

use crate::FinalRun;
use crate::log::{LogPosition, LogWriter};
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
    pub log: LogPosition,
    pub sources: Vec<SourceStatus>,
}

pub struct Follower {
    cluster: Arc<Cluster>,
    log: LogWriter,
    sources: Sources,
    snapshots: SnapshotFetcher,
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
                log: self.log.position().clone(),
                sources: self.sources.list_statuses(),
            };
            if Instant::now() >= self.request_due_at {
                self.request_batches();
            }
            if let Some(heights) = self.get_needed_snapshot_heights()
                && let Some((start, image)) =
                    self.snapshots.poll_snapshot(&mut self.sources, heights)
            {
                self.log.start_segment(start, &image)?;
                self.record_progress();
                self.request_batches();
            }
            if let Some((replica, response)) = self.sources.receive_response(self.request_due_at) {
                match self.verify_response(replica, response) {
                    Ok(Some(run)) => {
                        self.log.append_run(&run)?;
                        self.record_progress();
                    }
                    Ok(None) => {}
                    Err(error) => self.sources.reject_response(replica, &error),
                }
            }
            self.log.run_maintenance()?;
        }
        self.log.sync()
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

    /// Returns the run that extends the log, if any. Fails if no correct replica sends `response`.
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
        run.verify(&self.cluster, last_batch)?;
        Ok(Some(run))
    }
}
