//! Collects a replica's status from its threads.

mod backlog;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use vumara_config::ClusterConfig;
use vumara_consensus::{NodeStatus, Phase};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};
use vumara_service::{Alarm, ReplicaStatus, UpgradeStatus};

use self::backlog::Backlog;
pub(crate) use self::backlog::Progress;
use crate::archive::Archive;
use crate::metrics::Metrics;

/// The deadline that the service promises to trains.
const MAX_FINAL_AGE_MS: u64 = 1_000;
/// A disk that takes longer has failed. Meanwhile the log's queue grows.
const LOG_SYNC_TIMEOUT: Duration = Duration::from_secs(30);
/// A batch, a restore or a snapshot that takes longer hangs. Meanwhile nothing is pruned.
const ITERATION_TIMEOUT: Duration = Duration::from_secs(120);
/// Half of the tolerance beyond which observers dispute batch times.
const MAX_CLOCK_OFFSET_MS: u64 = 1_000;
/// A link that is redialled or merely slow is silent for less.
const PEER_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The length of [`ReplicaStatus::input_count_history`].
const INPUT_SAMPLE_COUNT: usize = 11;

/// A thread that ordering does not wait for, and without which it can never prune.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MonitoredThread {
    Execution,
    Snapshot,
}

/// Where the replica's threads publish their state for the service thread.
pub(crate) struct StatusBoard {
    replica: ReplicaId,
    cluster: Mutex<ClusterConfig>,
    max_connection_count: usize,
    started_at: Instant,
    node: Mutex<(Instant, NodeStatus)>,
    peers_live_at: Mutex<[Instant; REPLICA_COUNT]>,
    /// When the next sample of the input count is due, and the samples, newest first.
    input_samples: Mutex<(Instant, VecDeque<u64>)>,
    log_backlog: Mutex<Backlog>,
    execution_backlog: Mutex<Backlog>,
    /// The ticks since the last one that included this replica's set.
    inclusion_backlog: Mutex<Backlog>,
    /// By [`MonitoredThread`], the iterations of its loop, and the one in progress.
    iterations: [(AtomicU64, Mutex<Backlog>); 2],
    is_replying: AtomicBool,
    upgrade: Mutex<UpgradeStatus>,
    archive: OnceLock<Arc<Archive>>,
    metrics: Arc<Metrics>,
}

impl StatusBoard {
    pub fn new(
        cluster: ClusterConfig,
        replica: ReplicaId,
        max_connection_count: usize,
        node: NodeStatus,
        metrics: Arc<Metrics>,
    ) -> Self {
        let started_at = Instant::now();
        let node = Mutex::new((started_at, node));
        Self {
            replica,
            cluster: Mutex::new(cluster),
            max_connection_count,
            started_at,
            node,
            peers_live_at: Mutex::new([started_at; REPLICA_COUNT]),
            input_samples: Mutex::new((started_at, VecDeque::new())),
            log_backlog: Mutex::default(),
            execution_backlog: Mutex::default(),
            inclusion_backlog: Mutex::default(),
            iterations: Default::default(),
            is_replying: AtomicBool::new(false),
            upgrade: Mutex::default(),
            archive: OnceLock::new(),
            metrics,
        }
    }

    pub fn record_iteration(&self, thread: MonitoredThread) {
        (self.iterations[thread as usize].0).fetch_add(1, Ordering::Relaxed);
    }

    fn check_thread(&self, now: Instant, thread: MonitoredThread) -> Result<()> {
        let (count, backlog) = &self.iterations[thread as usize];
        let (completed, mut backlog) = (count.load(Ordering::Relaxed), backlog.lock());
        let requested = completed + 1;
        backlog.record_progress(
            now,
            Progress {
                requested,
                completed,
            },
        );
        ensure!(
            backlog.get_age() < ITERATION_TIMEOUT,
            "thread={thread:?} has made no progress within {ITERATION_TIMEOUT:?}"
        );
        Ok(())
    }

    fn sample_input_count(&self, now: Instant) {
        let (due_at, samples) = &mut *self.input_samples.lock();
        while *due_at <= now {
            samples.push_front(self.metrics.input_count.get());
            samples.truncate(INPUT_SAMPLE_COUNT);
            *due_at += Duration::from_secs(1);
        }
    }

    /// Fails if a sync of the `log` or a [`MonitoredThread`] hangs.
    pub fn publish_node_status(
        &self,
        now: Instant,
        status: NodeStatus,
        log: Progress,
    ) -> Result<()> {
        let proofs: Vec<_> = (status.peers.iter().zip(&self.node.lock().1.peers))
            .filter_map(|(peer, old)| {
                peer.equivocation
                    .as_ref()
                    .filter(|_| old.equivocation.is_none())
            })
            .collect();
        // A proof is otherwise held only in memory, and lost when all replicas restart together.
        for proof in proofs.iter().flat_map(serde_json::to_string) {
            tracing::error!(%proof, "an equivocation proof, for `vumara status --verify-proof`");
        }
        for peer in status.peers.iter().filter(|peer| peer.is_live) {
            self.peers_live_at.lock()[peer.replica.index()] = now;
        }
        let execution = Progress {
            requested: status.final_height,
            completed: status.executed_height,
        };
        self.execution_backlog
            .lock()
            .record_progress(now, execution);
        let inclusion = Progress {
            requested: status.tick,
            completed: status.included_tick,
        };
        (self.inclusion_backlog.lock()).record_progress(now, inclusion);
        *self.node.lock() = (now, status);
        self.sample_input_count(now);
        self.check_thread(now, MonitoredThread::Execution)?;
        self.check_thread(now, MonitoredThread::Snapshot)?;
        let mut log_backlog = self.log_backlog.lock();
        log_backlog.record_progress(now, log);
        ensure!(
            log_backlog.get_age() < LOG_SYNC_TIMEOUT,
            "the disk has not synced the log within {LOG_SYNC_TIMEOUT:?}"
        );
        Ok(())
    }

    pub fn set_cluster(&self, cluster: ClusterConfig) {
        *self.cluster.lock() = cluster;
    }

    pub fn get_device_address(&self, replica: ReplicaId) -> SocketAddr {
        self.cluster.lock().get_replica(replica).addresses.device
    }

    pub fn update_upgrade(&self, update: impl FnOnce(&mut UpgradeStatus)) {
        update(&mut self.upgrade.lock());
    }

    pub fn set_archive(&self, archive: Arc<Archive>) {
        _ = self.archive.set(archive);
    }

    pub fn set_replying(&self, is_replying: bool) {
        self.is_replying.store(is_replying, Ordering::Relaxed);
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let (published_at, node) = self.node.lock().clone();
        let node_age_ms = published_at.elapsed().as_millis() as u64;
        let device_connection_count = self.metrics.device_connections.get() as u64;
        let peers_live_at = *self.peers_live_at.lock();
        let disconnected_peers: Vec<_> = ReplicaId::all()
            .filter(|peer| published_at > peers_live_at[peer.index()] + PEER_SILENCE_TIMEOUT)
            .collect();
        let is_raised = |alarm: &Alarm| match alarm {
            Alarm::NoQuorum => node.final_age_ms + node_age_ms > MAX_FINAL_AGE_MS,
            Alarm::HistoryLost => node.phase == Phase::HistoryLost,
            Alarm::ExecutionFailed => node.execution_alarm.is_some(),
            Alarm::PeerLinkDown => !disconnected_peers.is_empty(),
            Alarm::ArchiveFailed => {
                self.metrics.archive_failed.get() != 0
                    || (self.archive.get()).is_some_and(|it| it.is_hung_or_damaged(published_at))
            }
            Alarm::ClockOffset => node.clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS,
            Alarm::ConnectionLimit => device_connection_count >= self.max_connection_count as u64,
        };
        let is_replying =
            self.is_replying.load(Ordering::Relaxed) && !is_raised(&Alarm::ExecutionFailed);
        let [log_lag_ms, execution_lag_ms, inclusion_lag_ms] = [
            &self.log_backlog,
            &self.execution_backlog,
            &self.inclusion_backlog,
        ]
        .map(|backlog| backlog.lock().get_age().as_millis() as u64);
        let is_current = log_lag_ms.max(execution_lag_ms).max(inclusion_lag_ms) <= MAX_FINAL_AGE_MS
            && !node.is_transferring
            && !is_raised(&Alarm::NoQuorum);
        let cluster = self.cluster.lock();
        ReplicaStatus {
            replica: self.replica,
            cluster_id: cluster.cluster_id,
            epoch: cluster.epoch,
            configuration_number: cluster.number(),
            version: vumara_service::get_version().to_owned(),
            upgrade: self.upgrade.lock().clone(),
            implementation: cluster.get_replica(self.replica).implementation.clone(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            is_ready: node.phase == Phase::Voting && is_replying && is_current,
            is_replying,
            log_lag_ms,
            execution_lag_ms,
            alarms: Alarm::ALL.into_iter().filter(is_raised).collect(),
            disconnected_peers,
            device_connection_count,
            input_count_history: self.input_samples.lock().1.clone().into(),
            input_count: self.metrics.input_count.get(),
            peer_sent_bytes: self.metrics.peer_sent_bytes.get(),
            device_received_bytes: self.metrics.device_received_bytes.get(),
            device_sent_bytes: self.metrics.device_sent_bytes.get(),
            node_age_ms,
            node,
        }
    }
}
