//! What a replica reports about itself at `/status`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vumara_consensus::NodeStatus;
use vumara_protocol::{ClusterId, Digest, Release, ReplicaId};

use crate::upgrade::FileStamp;

const MAX_STATUS_BYTES: u64 = 1 << 20;

/// The characters of an error's body that are reported.
const MAX_CAUSE_LENGTH: usize = 300;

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
    /// The replica has not heard from some peer for 2 s.
    PeerLinkDown,
    /// The replica cannot write the archive, from which observers fill gaps.
    ArchiveFailed,
    /// The replica's wall clock is over 1 s from the median of the live replicas'.
    ClockOffset,
}

impl Alarm {
    /// Every alarm.
    pub const ALL: [Self; 7] = [
        Self::NoQuorum,
        Self::HistoryLost,
        Self::ExecutionFailed,
        Self::ConnectionLimit,
        Self::PeerLinkDown,
        Self::ArchiveFailed,
        Self::ClockOffset,
    ];

    /// Returns the name in JSON, metrics and logs.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NoQuorum => "no_quorum",
            Self::HistoryLost => "history_lost",
            Self::ExecutionFailed => "execution_failed",
            Self::ConnectionLimit => "connection_limit",
            Self::PeerLinkDown => "peer_link_down",
            Self::ArchiveFailed => "archive_failed",
            Self::ClockOffset => "clock_offset",
        }
    }
}

/// The outcome of a staged program's trial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrialStatus {
    /// The program.
    pub program_digest: Digest,
    /// Identifies the copy that was tried.
    pub file_stamp: FileStamp,
    /// The configuration that it was tried on.
    pub configuration_number: u32,
    /// What the replica has signed, or the cause of the failure.
    pub result: Result<Release, String>,
}

/// A replica's past and possible upgrades.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpgradeStatus {
    /// The configuration number of the upgrade that started its release, or 0 if the epoch has had none.
    pub number: u32,
    /// The program that the cluster has upgraded to, while it is not staged here.
    pub missing_program: Option<Digest>,
    /// The staged programs that have had their trial.
    pub trials: Vec<TrialStatus>,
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
    /// The newest published configuration that the replica knows.
    #[serde(default)]
    pub configuration_number: u32,
    /// The version of its program.
    pub version: String,
    /// Its staged programs.
    #[serde(default)]
    pub upgrade: UpgradeStatus,
    /// The movement-authority implementation that it runs.
    pub implementation: String,
    /// The time since it started.
    pub uptime_ms: u64,
    /// Whether it votes, answers devices, fetches no snapshot, saw a batch become final within 1 s,
    /// had a set included within 1 s, and has neither lag above 1 s.
    pub is_ready: bool,
    /// Whether it answers devices.
    pub is_replying: bool,
    /// How long the oldest record that is not synced yet has waited.
    #[serde(default)]
    pub log_lag_ms: u64,
    /// How long the oldest final batch that is not executed yet has waited.
    #[serde(default)]
    pub execution_lag_ms: u64,
    /// The active alarms.
    pub alarms: Vec<Alarm>,
    /// The peers that it has not heard from for 2 s.
    #[serde(default)]
    pub disconnected_peers: Vec<ReplicaId>,
    /// The open device connections.
    pub device_connection_count: u64,
    /// The authenticated inputs received since the start.
    pub input_count: u64,
    /// `input_count` at the start of each of the last 11 seconds of its uptime, newest first.
    #[serde(default)]
    pub input_count_history: Vec<u64>,
    /// The bytes sent to peers since the start, including TLS framing.
    pub peer_sent_bytes: u64,
    /// The bytes sent to devices since the start.
    pub device_sent_bytes: u64,
    /// The bytes received from devices since the start.
    #[serde(default)]
    pub device_received_bytes: u64,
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
        .http_status_as_error(false)
        .build();
    let mut response = config
        .new_agent()
        .get(format!("http://{address}/status"))
        .call()?;
    let body = (response.body_mut().with_config().limit(MAX_STATUS_BYTES)).read_to_vec()?;
    if !response.status().is_success() {
        // A replica that has stopped for good states the cause.
        let text = String::from_utf8_lossy(&body);
        let characters = text.chars().take_while(|it| matches!(it, ' '..='~'));
        let cause = String::from_iter(characters.take(MAX_CAUSE_LENGTH));
        anyhow::bail!("http status: {}: {cause}", response.status().as_u16());
    }
    Ok(serde_json::from_slice(&body)?)
}

impl ReplicaStatus {
    /// Logs what an operator needs to know about the changes since `previous`.
    pub fn log_changes(&self, previous: &Self) {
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
