//! Combines the replicas' own reports into a view of the cluster that 2 liars cannot dictate.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vumara_config::ClusterConfig;
use vumara_protocol::{AGREEMENT_QUORUM, ClusterId, EquivocationProof, MATCH_QUORUM, ReplicaId};

use crate::{ReplicaStatus, fetch_status};

/// The state of one replica, according to itself and to the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The replica.
    pub replica: ReplicaId,
    /// Its implementation, from the cluster file.
    pub implementation: String,
    /// Whether it is ready, has not equivocated, and is not being outvoted.
    pub is_healthy: bool,
    /// The height that it has executed.
    pub height: Option<u64>,
    /// The final batches that it has not executed.
    pub lag: Option<u64>,
    /// The batches in which it was outvoted, as at least 3 replicas have counted since they started.
    pub outvoted_count: u64,
    /// Whether `outvoted_count` has risen since the previous summary.
    pub is_being_outvoted: bool,
    /// A verified proof that it is faulty.
    pub equivocation: Option<EquivocationProof>,
    /// Why `status` is absent.
    pub error: Option<String>,
    /// Its own report.
    pub status: Option<ReplicaStatus>,
}

impl ReplicaSummary {
    /// Returns the state in one or two words, for display.
    pub fn describe_state(&self) -> &'static str {
        match &self.status {
            _ if self.equivocation.is_some() => "equivocated",
            _ if self.is_being_outvoted => "outvoted",
            None => "unreachable",
            Some(status) if status.is_ready => "ready",
            Some(status) if status.node.is_transferring => "restoring",
            Some(_) => "not ready",
        }
    }
}

/// The state of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSummary {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Its epoch.
    pub epoch: u32,
    /// The height that at least 3 replicas report as final, or 0 if fewer answered.
    pub final_height: u64,
    /// The number of healthy replicas.
    pub healthy_count: usize,
    /// How many more replicas may fail before the service stops. It counts the largest group of
    /// healthy replicas with all their links, and is negative if that has fewer than 5.
    pub fault_margin: i32,
    /// By replica index.
    pub replicas: Vec<ReplicaSummary>,
}

/// Returns the greatest value that at least one correct replica has reached.
fn find_third_greatest(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<u64> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(MATCH_QUORUM - 1).unwrap_or(0)
}

/// Returns the size of the largest group of healthy replicas in which none reports a broken link
/// to another. A replica that lies about its links excludes only itself.
fn count_connected_replicas(replicas: &[ReplicaSummary]) -> u32 {
    let is_connected = |group: &u32| {
        let is_member = |replica: &ReplicaId| group >> replica.index() & 1 == 1;
        (replicas
            .iter()
            .filter(|summary| is_member(&summary.replica)))
        .all(|summary| {
            summary.is_healthy
                && !(summary.status.iter())
                    .any(|status| status.disconnected_peers.iter().any(is_member))
        })
    };
    (0..1 << replicas.len())
        .filter(is_connected)
        .map(u32::count_ones)
        .max()
        .unwrap_or(0)
}

impl ClusterSummary {
    /// Asks all replicas at once, each for at most `timeout`.
    pub fn fetch(config: &ClusterConfig, timeout: Duration, previous: Option<&Self>) -> Self {
        let reports = std::thread::scope(|scope| {
            let addresses = config.replicas.iter().map(|entry| entry.addresses.http);
            let requests: Vec<_> = addresses
                .map(|address| {
                    scope.spawn(move || {
                        fetch_status(address, timeout)
                            .map_err(|error| format!("{address}: {error}"))
                    })
                })
                .collect();
            requests
                .into_iter()
                .map(|request| request.join().expect("fetch_status does not panic"))
                .collect()
        });
        Self::from_reports(config, reports, previous)
    }

    /// Summarizes one report, or the reason for its absence, per replica.
    pub fn from_reports(
        config: &ClusterConfig,
        reports: Vec<Result<ReplicaStatus, String>>,
        previous: Option<&Self>,
    ) -> Self {
        let check_sender = |(replica, report): (ReplicaId, Result<ReplicaStatus, String>)| {
            let status = report?;
            if (status.cluster_id, status.epoch, status.replica)
                != (config.cluster_id, config.epoch, replica)
            {
                return Err(format!(
                    "answered by cluster_id={} epoch={} replica={}",
                    status.cluster_id, status.epoch, status.replica
                ));
            }
            Ok(status)
        };
        let reports: Vec<_> = ReplicaId::all().zip(reports).map(check_sender).collect();
        let nodes = || reports.iter().flatten().map(|status| &status.node);
        let final_height = find_third_greatest(nodes().map(|node| node.final_height));
        // A proof against a replaced key says nothing about the current replica.
        let cluster = config.to_chain().current().clone();
        let summarize_replica = |(replica, report): (ReplicaId, &Result<ReplicaStatus, String>)| {
            let observations = || nodes().filter_map(|node| node.peers.get(replica.index()));
            let outvoted_count =
                find_third_greatest(observations().map(|peer| peer.outvoted_count));
            let is_being_outvoted = previous.is_some_and(|previous| {
                outvoted_count > previous.replicas[replica.index()].outvoted_count
            });
            let equivocation = observations()
                .filter_map(|peer| peer.equivocation.clone())
                .find(|proof| proof.verify(&cluster) == Ok(replica));
            let status = report.as_ref().ok();
            let height = status.map(|status| status.node.executed_height);
            ReplicaSummary {
                replica,
                implementation: config.get_replica(replica).implementation.clone(),
                is_healthy: status.is_some_and(|status| status.is_ready)
                    && equivocation.is_none()
                    && !is_being_outvoted,
                height,
                lag: height.map(|height| final_height.saturating_sub(height)),
                outvoted_count,
                is_being_outvoted,
                equivocation,
                error: report.as_ref().err().cloned(),
                status: status.cloned(),
            }
        };
        let replicas: Vec<_> = ReplicaId::all()
            .zip(&reports)
            .map(summarize_replica)
            .collect();
        let healthy_count = replicas.iter().filter(|replica| replica.is_healthy).count();
        Self {
            cluster_id: config.cluster_id,
            epoch: config.epoch,
            final_height,
            healthy_count,
            fault_margin: count_connected_replicas(&replicas) as i32 - AGREEMENT_QUORUM as i32,
            replicas,
        }
    }
}
