//! What a replica reports about itself at `/status`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vumara_config::ClusterConfig;
use vumara_consensus::{NodeStatus, Phase};
use vumara_protocol::{ClusterId, ReplicaId};

use crate::metrics::Metrics;

/// The deadline that the service promises to trains.
const MAX_FINAL_AGE_MS: u64 = 1_000;
const MAX_STATUS_BYTES: u64 = 1 << 20;

/// A condition of a replica that needs attention. `docs/operations.md` describes the responses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alarm {
    /// The replica has seen no batch become final for 1 s.
    NoQuorum,
    /// The replica has lost its vote history, and waits for 5 others to finalize a batch.
    HistoryLost,
    /// The replica's state is wrong or was vetoed, and it signs nothing until it is restored.
    ExecutionFailed,
    /// The replica is at its limit of device connections.
    ConnectionLimit,
}

impl Alarm {
    /// Every alarm.
    pub const ALL: [Self; 4] = [
        Self::NoQuorum,
        Self::HistoryLost,
        Self::ExecutionFailed,
        Self::ConnectionLimit,
    ];

    /// Returns the name in JSON, metrics and logs.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NoQuorum => "no_quorum",
            Self::HistoryLost => "history_lost",
            Self::ExecutionFailed => "execution_failed",
            Self::ConnectionLimit => "connection_limit",
        }
    }
}

/// One replica's own, unauthenticated report. A faulty replica can report anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The reporting replica.
    pub replica: ReplicaId,
    /// Its cluster.
    pub cluster_id: ClusterId,
    /// Its epoch.
    pub epoch: u32,
    /// The version of its program.
    pub version: String,
    /// The movement-authority implementation that it runs.
    pub implementation: String,
    /// The time since it started.
    pub uptime_ms: u64,
    /// Whether it votes, answers devices, and saw a batch become final within 1 s.
    pub is_ready: bool,
    /// Whether it answers devices.
    pub is_replying: bool,
    /// The active alarms.
    pub alarms: Vec<Alarm>,
    /// The open device connections.
    pub device_connection_count: u64,
    /// The authenticated inputs received since the start.
    pub input_count: u64,
    /// The bytes sent to peers since the start, including TLS framing.
    pub peer_sent_bytes: u64,
    /// The bytes sent to devices since the start.
    pub device_sent_bytes: u64,
    /// The age of `node`: at most about 60 ms, unless the ordering thread is blocked.
    pub node_age_ms: u64,
    /// Its ordering state.
    pub node: NodeStatus,
}

/// Requests `/status` from the HTTP listener at `address`.
pub fn fetch_status(address: SocketAddr, timeout: Duration) -> Result<ReplicaStatus> {
    let config = ureq::Agent::config_builder()
        .timeout_global(Some(timeout))
        .proxy(None)
        .max_redirects(0)
        .build();
    let mut response = config
        .new_agent()
        .get(format!("http://{address}/status"))
        .call()?;
    Ok(serde_json::from_slice(
        &response
            .body_mut()
            .with_config()
            .limit(MAX_STATUS_BYTES)
            .read_to_vec()?,
    )?)
}

/// Where the replica's threads publish their state for the service thread.
pub(crate) struct StatusBoard {
    replica: ReplicaId,
    cluster: ClusterConfig,
    max_connection_count: usize,
    started_at: Instant,
    node: Mutex<(Instant, NodeStatus)>,
    is_replying: AtomicBool,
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
            cluster,
            max_connection_count,
            started_at,
            node,
            is_replying: AtomicBool::new(false),
            metrics,
        }
    }

    pub fn publish_node_status(&self, status: NodeStatus) {
        let proofs: Vec<_> = (status.peers.iter().zip(&self.node.lock().1.peers))
            .filter_map(|(peer, old)| peer.equivocation.filter(|_| old.equivocation.is_none()))
            .collect();
        // A proof is otherwise held only in memory, and lost when all replicas restart together.
        for proof in proofs.iter().flat_map(serde_json::to_string) {
            tracing::error!(%proof, "an equivocation proof, for `vumara status --verify-proof`");
        }
        *self.node.lock() = (Instant::now(), status);
    }

    pub fn set_replying(&self, is_replying: bool) {
        self.is_replying.store(is_replying, Ordering::Relaxed);
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let (published_at, node) = self.node.lock().clone();
        let node_age_ms = published_at.elapsed().as_millis() as u64;
        let device_connection_count = self.metrics.device_connections.get() as u64;
        let is_raised = |alarm: &Alarm| match alarm {
            Alarm::NoQuorum => node.final_age_ms + node_age_ms > MAX_FINAL_AGE_MS,
            Alarm::HistoryLost => node.phase == Phase::HistoryLost,
            Alarm::ExecutionFailed => node.execution_alarm.is_some(),
            Alarm::ConnectionLimit => device_connection_count >= self.max_connection_count as u64,
        };
        let is_replying =
            self.is_replying.load(Ordering::Relaxed) && !is_raised(&Alarm::ExecutionFailed);
        ReplicaStatus {
            replica: self.replica,
            cluster_id: self.cluster.cluster_id,
            epoch: self.cluster.epoch,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            implementation: self
                .cluster
                .get_replica(self.replica)
                .implementation
                .clone(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            is_ready: node.phase == Phase::Voting && is_replying && !is_raised(&Alarm::NoQuorum),
            is_replying,
            alarms: Alarm::ALL.into_iter().filter(is_raised).collect(),
            device_connection_count,
            input_count: self.metrics.input_count.get(),
            peer_sent_bytes: self.metrics.peer_sent_bytes.get(),
            device_sent_bytes: self.metrics.device_sent_bytes.get(),
            node_age_ms,
            node,
        }
    }
}

impl ReplicaStatus {
    /// Logs what an operator needs to know about the changes since `previous`.
    pub(crate) fn log_changes(&self, previous: &Self) {
        let (node, height) = (&self.node, self.node.final_height);
        if (node.phase, self.is_ready) != (previous.node.phase, previous.is_ready) {
            tracing::info!(phase = ?node.phase, is_ready = self.is_ready, height, "readiness changed");
        }
        for alarm in Alarm::ALL {
            match (
                previous.alarms.contains(&alarm),
                self.alarms.contains(&alarm),
            ) {
                (false, true) => tracing::warn!(alarm = alarm.as_str(), height, "alarm is raised"),
                (true, false) => tracing::info!(alarm = alarm.as_str(), height, "alarm is cleared"),
                _ => {}
            }
        }
        if node.execution_alarm_count > previous.node.execution_alarm_count {
            tracing::error!(
                reason = node.execution_alarm.as_deref(),
                height,
                "execution failed"
            );
        }
        if node.transfer_count > previous.node.transfer_count {
            tracing::info!(
                height = node.executed_height,
                "restored a snapshot from peers"
            );
        }
    }
}
