//! Adds what the harness knows of the replicas and faults to the load generator's results.

use vumara_load::{LoadResult, ReplicaObservation, SLOT_US, convert_to_us};
use vumara_protocol::{REPLICA_COUNT, ReplicaId};

use super::area::Observations;
use super::cluster::TestCluster;
use crate::report::outage::Outage;
use crate::report::{
    FaultReport, OccurrenceReport, ReplicaReport, Report, RestartReport, convert_to_ms,
    convert_to_s,
};
use crate::scenario::{Fault, FaultKind, Occurrence, Scenario, find_excess_byzantine};

/// Lists the outages of all areas by their start.
pub fn merge_outages(observations: &[Observations]) -> Vec<Outage> {
    let mut outages = Vec::from_iter(observations.iter().flat_map(|it| &it.outages).copied());
    outages.sort_by_key(|outage| outage.start_us);
    outages
}

/// `clusters` and `observations` are by area.
pub fn build_report(
    scenario: &Scenario,
    clusters: &[TestCluster],
    load: &LoadResult,
    observations: &[Observations],
) -> Report {
    let mut report = Report::new(load, &merge_outages(observations));
    report.faults = Vec::from_iter(scenario.faults.iter().map(|fault| FaultReport {
        kind: fault.kind,
        effect_count: 0,
        occurrences: Vec::new(),
    }));
    for (cluster, observations) in clusters.iter().zip(observations) {
        add_area(&mut report, scenario, cluster, load, observations);
    }
    report
}

fn add_area(
    report: &mut Report,
    scenario: &Scenario,
    cluster: &TestCluster,
    load: &LoadResult,
    observations: &Observations,
) {
    for (second, (replicas, certified_count)) in
        report.timeline.iter_mut().zip(&observations.samples)
    {
        second.replicas.extend(replicas);
        second.certified_count = *certified_count;
    }
    (report.replicas).extend(
        ReplicaId::all().map(|replica| describe_replica(replica, cluster, load, observations)),
    );
    let prefix = match scenario.is_network() {
        true => format!("area={} ", cluster.area),
        false => String::new(),
    };
    for (replica, description) in &observations.unscheduled_exits {
        let message = format!("{prefix}replica={replica} exited unscheduled with {description}");
        match cluster.byzantine.contains(*replica) {
            true => report.warnings.push(message),
            false => report.invalidate(message),
        }
    }
    if let Some(replicas) = find_excess_byzantine(scenario, &cluster.occurrences) {
        report.warnings.push(format!(
            "{prefix}replicas={:?} lied without a restart in between, so the run may exceed the fault limit",
            Vec::from_iter(replicas.iter().map(ReplicaId::index))
        ));
    }
    let mut effects = Vec::from_iter(cluster.occurrences.iter().zip(&observations.effect_counts));
    effects.sort_by_key(|(occurrence, _)| occurrence.fault_index);
    for (occurrence, effect_count) in effects {
        let fault = &scenario.faults[occurrence.fault_index];
        let effect_count = effect_count
            + count_isolated_inputs(fault, occurrence, load)
            + count_flood_packets(fault, load);
        if effect_count == 0 {
            report.invalidate(occurrence.describe_missing_effect(fault));
        }
        let fault_report = &mut report.faults[occurrence.fault_index];
        fault_report.effect_count += effect_count;
        (fault_report.occurrences).push(OccurrenceReport::new(occurrence, effect_count));
    }
}

fn get_observation<'a>(
    load: &'a LoadResult,
    cluster: &TestCluster,
    replica: ReplicaId,
) -> &'a ReplicaObservation {
    &load.replicas[cluster.area as usize * REPLICA_COUNT + replica.index()]
}

/// The links count the packets of all floods together.
fn count_flood_packets(fault: &Fault, load: &LoadResult) -> u64 {
    let links = load
        .links
        .iter()
        .filter(|_| fault.kind == FaultKind::FloodRadios);
    links
        .flat_map(|it| it.traffic)
        .map(|it| it.flood_packet_count)
        .sum()
}

/// A partition of all replicas from the devices drops no traffic between replicas.
fn count_isolated_inputs(fault: &Fault, occurrence: &Occurrence, load: &LoadResult) -> u64 {
    if !fault.isolate_devices || load.dropped_byte_count == 0 {
        return 0;
    }
    let start_us = load.start_us + convert_to_us(occurrence.start_s);
    let end_us = (occurrence.end_s).map_or(u64::MAX, |end_s| load.start_us + convert_to_us(end_s));
    [&load.requests, &load.reports]
        .map(|log| {
            log.summarize_range(start_us - start_us % SLOT_US..end_us)
                .offered
        })
        .iter()
        .sum()
}

fn describe_replica(
    replica: ReplicaId,
    cluster: &TestCluster,
    load: &LoadResult,
    observations: &Observations,
) -> ReplicaReport {
    let index = replica.index();
    let (process, usage) = (&cluster.processes[index], observations.usages[index]);
    let status = observations.statuses[index].as_ref();
    let outvoted_batch_count = ReplicaId::all()
        .filter(|&reporter| !cluster.byzantine.contains(reporter))
        .filter_map(|reporter| {
            observations.statuses[reporter.index()]
                .as_ref()?
                .node
                .peers
                .get(index)
        })
        .map(|peer| peer.outvoted_count)
        .max()
        .unwrap_or(0);
    let restarts = describe_restarts(replica, cluster, load, observations);
    ReplicaReport {
        implementation: cluster.config.get_replica(replica).implementation.clone(),
        cpu_s: (usage.cpu_s * 100.0).round() / 100.0,
        peak_rss_bytes: process.peak_rss_bytes,
        sent_bytes: usage.peer_sent_bytes + usage.device_sent_bytes,
        outvoted_count: get_observation(load, cluster, replica)
            .outvoted_count
            .max(outvoted_batch_count),
        catch_up_ms: restarts
            .iter()
            .map(|restart| restart.catch_up_ms)
            .max_by(f64::total_cmp),
        peer_sent_bytes: usage.peer_sent_bytes,
        power_losses: process.power_losses,
        restarts,
        last_status: status.cloned(),
    }
}

fn describe_restarts(
    replica: ReplicaId,
    cluster: &TestCluster,
    load: &LoadResult,
    observations: &Observations,
) -> Vec<RestartReport> {
    let restarts = cluster
        .restarts
        .iter()
        .zip(&observations.missed_batch_counts);
    let restarts = restarts.filter(|(restart, _)| restart.replica == replica);
    restarts
        .map(|(restart, &missed_batch_count)| {
            let stops = &cluster.processes[replica.index()].stop_times_us;
            let stop_us = stops
                .iter()
                .copied()
                .find(|&stop_us| stop_us > restart.start_us)
                .unwrap_or(load.end_us);
            let catch_ups = get_observation(load, cluster, replica).catch_ups.iter();
            let current_us = catch_ups
                .map(|catch_up| catch_up.current_us)
                .filter(|current_us| (restart.start_us..stop_us).contains(current_us))
                .min();
            RestartReport {
                at_s: convert_to_s(restart.start_us - load.start_us),
                missed_batch_count,
                catch_up_ms: convert_to_ms(
                    current_us
                        .unwrap_or(stop_us)
                        .saturating_sub(restart.start_us),
                ),
                is_complete: current_us.is_some(),
            }
        })
        .collect()
}
