//! `vumara status`

mod network;
mod releases;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use vumara_config::{ClusterConfig, Visibility, read_text};
use vumara_protocol::{
    AGREEMENT_QUORUM, EquivocationProof, MATCH_QUORUM, MAX_FAULTY_COUNT, REPLICA_COUNT,
};
use vumara_server::{Alarm, ClusterSummary};
use vumara_service::fetch_links_from;

use crate::arguments::ClusterArgument;
use crate::diagnostic::get_stdout;

/// Two samples this far apart tell a replica that is being outvoted from one that once was.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    /// How long to wait for each replica's report, and for its device port
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    timeout_ms: u64,
    /// Contact no replica, and verify the equivocation proof in this JSON file instead
    #[arg(long, value_name = "FILE", conflicts_with_all = ["json", "timeout_ms"])]
    verify_proof: Option<PathBuf>,
}

/// Fails, after printing, if the fault margin is negative.
pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(path) = &arguments.verify_proof {
        return verify_proof(&arguments.cluster.load_config()?, path)
            .with_context(|| format!("{} is not a valid proof", path.display()));
    }
    let timeout = Duration::from_millis(arguments.timeout_ms);
    if let Some(network) = arguments.cluster.load_network_config()? {
        return network::run(network, timeout, arguments.json);
    }
    let summary = fetch_summary(arguments.cluster.load_config()?, timeout);
    let mut output = get_stdout();
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string_pretty(&summary)?)?;
    } else {
        write_table(&mut output, &summary)?;
    }
    ensure!(
        summary.fault_margin >= 0,
        "healthy_count={} and serving_count={} with fault_margin={} are below the quorum: \
         {AGREEMENT_QUORUM} connected replicas, of which devices reach {MATCH_QUORUM}",
        summary.healthy_count,
        summary.serving_count,
        summary.fault_margin
    );
    Ok(())
}

/// Devices that are switched off look like devices that reach no replica.
fn is_margin_unknown(summary: &ClusterSummary) -> bool {
    !summary.has_heard_devices && summary.fault_margin >= 0
}

fn fetch_summary(mut config: ClusterConfig, timeout: Duration) -> ClusterSummary {
    let mut summary = ClusterSummary::fetch(&config, timeout, None);
    if (summary.replicas.iter()).any(|replica| replica.status.is_none())
        && let Some(later) = crate::adoption::fetch_later_epoch(&config)
    {
        return fetch_summary(later, timeout);
    }
    if follow_links(&mut config, &summary) {
        summary = ClusterSummary::fetch(&config, timeout, None);
    }
    if (summary.replicas.iter()).any(|replica| replica.outvoted_count > 0) {
        std::thread::sleep(SAMPLE_INTERVAL);
        summary = ClusterSummary::fetch(&config, timeout, Some(&summary));
    }
    summary
}

/// Fetches the links of each replica that reports a newer configuration than `config`, which may
/// have moved a replica or replaced its key. Returns whether there were any.
fn follow_links(config: &mut ClusterConfig, summary: &ClusterSummary) -> bool {
    let known_number = config.number();
    // All replicas may have moved to each other's addresses.
    let has_no_status = summary.replicas.iter().all(|it| it.status.is_none());
    for replica in &summary.replicas {
        if has_no_status
            || (replica.status.as_ref()).is_some_and(|it| it.configuration_number > config.number())
        {
            fetch_links_from(replica.replica, config);
        }
    }
    config.number() > known_number
}

fn verify_proof(config: &ClusterConfig, path: &Path) -> Result<()> {
    let text = read_text(path, Visibility::Public).map_err(|it| anyhow!(it.message))?;
    let proof: EquivocationProof = serde_json::from_str(&text)?;
    let replica = proof.verify(&config.to_cluster())?;
    Ok(writeln!(
        get_stdout(),
        "Valid: replica {replica} signed conflicting statements in tick {}.",
        proof.first.tick
    )?)
}

fn write_table(output: &mut impl Write, summary: &ClusterSummary) -> Result<()> {
    writeln!(
        output,
        "Cluster {}, epoch {}, final height {}\n",
        summary.cluster_id, summary.epoch, summary.final_height
    )?;
    writeln!(
        output,
        "REPLICA  IMPLEMENTATION  STATE            HEIGHT     LAG  OUTVOTED  CONNECTIONS  ALARMS"
    )?;
    let format_number =
        |number: Option<u64>| number.map_or("-".to_owned(), |number| number.to_string());
    let mut notes = Vec::new();
    for replica in &summary.replicas {
        let status = replica.status.as_ref();
        let alarms: Vec<_> = status
            .iter()
            .flat_map(|status| &status.alarms)
            .map(|alarm| alarm.as_str())
            .collect();
        writeln!(
            output,
            "{:<7}  {:<14}  {:<11}  {:>10}  {:>6}  {:>8}  {:>11}  {}",
            replica.replica,
            replica.implementation,
            replica.describe_state(),
            format_number(replica.height),
            format_number(replica.lag),
            replica.outvoted_count,
            format_number(status.map(|status| status.device_connection_count)),
            if alarms.is_empty() {
                "-".to_owned()
            } else {
                alarms.join(",")
            },
        )?;
        let device_fault = replica.describe_device_fault();
        // A faulty replica chooses these texts, so control characters are escaped.
        let reasons = replica
            .error
            .iter()
            .chain(&device_fault)
            .chain(status.and_then(|status| status.node.execution_alarm.as_ref()));
        notes.extend(
            reasons.map(|reason| format!("Replica {}: {}", replica.replica, reason.escape_debug())),
        );
        // A link to a replica that is itself down needs no note.
        let peers: Vec<_> = (summary.replicas.iter())
            .filter(|peer| {
                peer.status.is_some()
                    && status
                        .is_some_and(|status| status.disconnected_peers.contains(&peer.replica))
            })
            .map(|peer| peer.replica.index())
            .collect();
        if !peers.is_empty() {
            notes.push(format!(
                "Replica {} has no link to replicas {peers:?}.",
                replica.replica
            ));
        }
        if let Some(proof) = &replica.equivocation {
            let (tick, proof) = (proof.first.tick, serde_json::to_string(proof)?);
            notes.push(format!("Replica {} signed conflicting statements in tick {tick}. Proof, for --verify-proof:\n{proof}", replica.replica));
        }
    }
    let lost_indexes: Vec<_> = (summary.replicas.iter())
        .filter(|replica| {
            replica
                .status
                .as_ref()
                .is_some_and(|status| status.alarms.contains(&Alarm::HistoryLost))
        })
        .map(|replica| replica.replica.index())
        .collect();
    if lost_indexes.len() > MAX_FAULTY_COUNT {
        notes.push(format!(
            "Replicas {lost_indexes:?} lack their vote history, and the others are too few to let them rejoin. \
             If that lasts, run `vumara recover`: see \"Recovering from 3 or more lost disks\" in docs/operations.md."
        ));
    }
    notes.extend(releases::list_release_lines(summary));
    let (margin, evidence) = match is_margin_unknown(summary) {
        true => (
            format!("{} or less", summary.fault_margin),
            "but under 3 have heard devices since their start".to_owned(),
        ),
        false => (
            summary.fault_margin.to_string(),
            format!("and devices reach {} of those", summary.serving_count),
        ),
    };
    writeln!(
        output,
        "\nFault margin: {margin} ({} of {REPLICA_COUNT} replicas are healthy, {evidence})",
        summary.healthy_count
    )?;
    Ok(notes
        .iter()
        .try_for_each(|note| writeln!(output, "{note}"))?)
}
