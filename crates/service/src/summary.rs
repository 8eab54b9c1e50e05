//! Combines the replicas' own reports into a view of the cluster that 2 liars cannot dictate.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vumara_config::{ClusterConfig, ReplicaAddresses};
use vumara_protocol::{AGREEMENT_QUORUM, ClusterId, EquivocationProof, MATCH_QUORUM, ReplicaId};

use crate::device_port::{check_sender, probe_device_port};
use crate::{ReplicaStatus, fetch_status};

/// A console exits after 3 answers, so its few inputs need not reach the other replicas.
const MAX_MISSED_INPUT_COUNT: u64 = 20;

/// A replica with fewer inputs since its start has served no railway, so its silence proves nothing.
const MIN_STEADY_INPUT_COUNT: u64 = 10_000;

/// What one replica's HTTP port and device port have shown.
#[derive(Clone, Debug)]
pub struct ReplicaReport {
    /// Its own report.
    pub status: ReplicaStatus,
    /// Why its device port is unusable from this machine.
    pub device_port_error: Option<String>,
}

/// The state of one replica, according to itself and to the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The replica.
    pub replica: ReplicaId,
    /// Its implementation, from the cluster file.
    pub implementation: String,
    /// Whether it is ready, has not equivocated, is not being outvoted, and has no unmatched inputs.
    pub is_healthy: bool,
    /// Why its device port is unusable from this machine, although `status` is present.
    pub device_port_error: Option<String>,
    /// Whether it has lately received less than about two thirds of the inputs that 3 others have.
    pub is_missing_inputs: bool,
    /// Whether its inputs, of which it has had a steady stream, have ceased for 10 s.
    pub have_inputs_ceased: bool,
    /// Whether 5 others lack many inputs that it claims. So either those devices reach under 3
    /// replicas, or it is faulty.
    pub has_unmatched_inputs: bool,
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
    /// Returns whether it is healthy, and nothing shows that devices cannot reach it.
    pub fn is_serving_devices(&self) -> bool {
        self.is_healthy && self.describe_device_fault().is_none()
    }

    /// Returns the evidence that devices cannot reach it, for display.
    pub fn describe_device_fault(&self) -> Option<String> {
        match &self.device_port_error {
            Some(error) => Some(format!("device port {error}")),
            None if self.has_unmatched_inputs => Some(
                "claims inputs that under 3 replicas receive: devices reach too few, or it is faulty".to_owned(),
            ),
            None if self.have_inputs_ceased => Some("no longer receives inputs".to_owned()),
            None => (self.is_missing_inputs)
                .then(|| "receives far fewer inputs than other replicas".to_owned()),
        }
    }

    /// Returns the state in one or two words, for display.
    pub fn describe_state(&self) -> &'static str {
        match &self.status {
            _ if self.equivocation.is_some() => "equivocated",
            _ if self.is_being_outvoted => "outvoted",
            None => "unreachable",
            Some(_) if self.is_serving_devices() => "ready",
            Some(status) if status.is_ready => "not serving",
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
    /// The number of healthy replicas that devices reach.
    pub serving_count: usize,
    /// How many more replicas may fail, whichever they are, while devices are still answered. That
    /// takes 5 healthy replicas with all their links, of which devices reach 3. It is negative without them.
    pub fault_margin: i32,
    /// Whether 3 replicas have received more inputs since their start than a console sends. If not,
    /// nothing shows that devices reach any replica, and `fault_margin` is only an upper bound.
    #[serde(default)]
    pub has_heard_devices: bool,
    /// By replica index.
    pub replicas: Vec<ReplicaSummary>,
}

/// Returns the greatest value that at least one correct replica has reached.
fn find_third_greatest(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<u64> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(MATCH_QUORUM - 1).unwrap_or(0)
}

/// Returns the inputs that `status` has received in its history, and those that `other` has counted
/// in a part of that time. The part omits at least 1 s at each end, so a burst that the replicas
/// sample at different times is never counted by `other` alone.
fn compare_input_counts(status: &ReplicaStatus, other: &ReplicaStatus) -> Option<[u64; 2]> {
    let [_, inner_samples @ .., _, oldest_count] = &status.input_count_history[..] else {
        return None;
    };
    let mut samples = (other.input_count_history.iter().skip(1)).take(inner_samples.len());
    let expected_count = (samples.next().zip(samples.next_back()))
        .map_or(0, |(newest, oldest)| newest.saturating_sub(*oldest));
    Some([
        status.input_count.saturating_sub(*oldest_count),
        expected_count,
    ])
}

/// Returns whether `other` has counted more inputs than `status`.
fn lacks_inputs_of(status: &ReplicaStatus, other: &ReplicaStatus) -> bool {
    compare_input_counts(status, other).is_some_and(|[received_count, expected_count]| {
        expected_count.saturating_sub(received_count) > MAX_MISSED_INPUT_COUNT
    })
}

/// Returns whether the counts of `statuses` are too low for each input of `status`, which is among
/// them, to have reached 3 replicas.
fn has_unmatched_inputs<'a>(
    status: &ReplicaStatus,
    statuses: impl Iterator<Item = &'a ReplicaStatus> + Clone,
) -> bool {
    let others = statuses.filter(|other| other.replica != status.replica);
    let share_sum: f64 = (others
        .clone()
        .filter_map(|other| compare_input_counts(other, status)))
    .map(|[received_count, expected_count]| received_count as f64 / expected_count.max(1) as f64)
    .sum();
    others
        .filter(|other| lacks_inputs_of(other, status))
        .count()
        >= AGREEMENT_QUORUM
        && share_sum < (MATCH_QUORUM - 1) as f64
}

/// Returns whether the history of `status` has no more inputs than a console sends, and under a
/// tenth of its mean since the start.
fn have_inputs_ceased(status: &ReplicaStatus) -> bool {
    let history = &status.input_count_history;
    let Some(&earlier_count) = history.last() else {
        return false;
    };
    let uptime_s = (status.uptime_ms / 1_000).max(1);
    let mean_count = earlier_count.saturating_mul(history.len() as u64) / uptime_s;
    earlier_count >= MIN_STEADY_INPUT_COUNT
        && mean_count > 10 * MAX_MISSED_INPUT_COUNT
        && status.input_count.saturating_sub(earlier_count) <= MAX_MISSED_INPUT_COUNT
}

/// Returns the best margin of any group of healthy replicas in which none reports a broken link to
/// another. A replica that lies about its links excludes only itself.
fn compute_fault_margin(replicas: &[ReplicaSummary]) -> i32 {
    let compute_group_margin = |group: u32| {
        let is_member = |replica: &ReplicaId| group >> replica.index() & 1 == 1;
        let members = replicas
            .iter()
            .filter(|summary| is_member(&summary.replica));
        let is_connected = members.clone().all(|summary| {
            summary.is_healthy
                && !(summary.status.iter())
                    .any(|status| status.disconnected_peers.iter().any(is_member))
        });
        let serving_count = members
            .filter(|summary| summary.is_serving_devices())
            .count();
        let ordering_margin = group.count_ones() as i32 - AGREEMENT_QUORUM as i32;
        is_connected.then_some(ordering_margin.min(serving_count as i32 - MATCH_QUORUM as i32))
    };
    (0..1 << replicas.len())
        .filter_map(compute_group_margin)
        .max()
        .expect("the empty group is connected")
}

/// Explains why a replica on another machine may be healthy although its report is missing.
fn get_http_hint(addresses: ReplicaAddresses) -> &'static str {
    match addresses.http.ip().is_loopback() && !addresses.device.ip().is_loopback() {
        true => {
            ". It serves HTTP only to its own machine: see --expose-http of `vumara init` and `vumara change prepare`"
        }
        false => "",
    }
}

impl ClusterSummary {
    /// Asks all replicas at once, and then probes the device ports of those that respond. Each of
    /// the two steps takes at most `timeout`.
    pub fn fetch(config: &ClusterConfig, timeout: Duration, previous: Option<&Self>) -> Self {
        let fetch_report = |replica| {
            let addresses = config.get_replica(replica).addresses;
            Ok(ReplicaReport {
                status: fetch_status(addresses.http, timeout).map_err(|error| {
                    format!("{}: {error}{}", addresses.http, get_http_hint(addresses))
                })?,
                device_port_error: (probe_device_port(config, replica, timeout).err())
                    .map(|error| format!("{}: {error}", addresses.device)),
            })
        };
        let reports = std::thread::scope(|scope| {
            let requests: Vec<_> = ReplicaId::all()
                .map(|replica| scope.spawn(move || fetch_report(replica)))
                .collect();
            requests
                .into_iter()
                .map(|request| request.join().expect("fetch_report does not panic"))
                .collect()
        });
        Self::from_reports(config, reports, previous)
    }

    /// Summarizes one report, or the reason for its absence, per replica.
    pub fn from_reports(
        config: &ClusterConfig,
        reports: Vec<Result<ReplicaReport, String>>,
        previous: Option<&Self>,
    ) -> Self {
        let check_report = |(replica, report): (ReplicaId, Result<ReplicaReport, String>)| {
            let report = report?;
            let status = &report.status;
            check_sender(
                config,
                replica,
                status.cluster_id,
                status.epoch,
                status.replica,
            )
            .map_err(|error| error.to_string())?;
            Ok(report)
        };
        let reports: Vec<_> = ReplicaId::all().zip(reports).map(check_report).collect();
        let statuses = reports.iter().flatten().map(|report| &report.status);
        let nodes = || statuses.clone().map(|status| &status.node);
        let final_height = find_third_greatest(nodes().map(|node| node.final_height));
        // A proof against a replaced key says nothing about the current replica.
        let cluster = config.to_chain().current().clone();
        let summarize_replica = |(replica, report): (ReplicaId, &Result<ReplicaReport, String>)| {
            let observations = || nodes().filter_map(|node| node.peers.get(replica.index()));
            let outvoted_count =
                find_third_greatest(observations().map(|peer| peer.outvoted_count));
            let is_being_outvoted = previous.is_some_and(|previous| {
                outvoted_count > previous.replicas[replica.index()].outvoted_count
            });
            let equivocation = observations()
                .filter_map(|peer| peer.equivocation.clone())
                .find(|proof| proof.verify(&cluster) == Ok(replica));
            let status = report.as_ref().ok().map(|report| &report.status);
            let height = status.map(|status| status.node.executed_height);
            let has_unmatched_inputs =
                status.is_some_and(|it| has_unmatched_inputs(it, statuses.clone()));
            ReplicaSummary {
                replica,
                implementation: config.get_replica(replica).implementation.clone(),
                is_healthy: status.is_some_and(|status| status.is_ready)
                    && equivocation.is_none()
                    && !is_being_outvoted
                    && !has_unmatched_inputs,
                device_port_error: report
                    .as_ref()
                    .ok()
                    .and_then(|report| report.device_port_error.clone()),
                is_missing_inputs: status.is_some_and(|status| {
                    let others = statuses
                        .clone()
                        .filter(|other| lacks_inputs_of(status, other));
                    others.count() >= MATCH_QUORUM
                }),
                have_inputs_ceased: status.is_some_and(have_inputs_ceased),
                has_unmatched_inputs,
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
            serving_count: replicas
                .iter()
                .filter(|replica| replica.is_serving_devices())
                .count(),
            fault_margin: compute_fault_margin(&replicas),
            has_heard_devices: find_third_greatest(statuses.map(|status| status.input_count))
                > MAX_MISSED_INPUT_COUNT,
            replicas,
        }
    }
}
