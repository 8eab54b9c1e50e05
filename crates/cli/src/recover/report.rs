//! What `vumara recover` prints: what it has recovered, and what the operator must still do.

use std::io::{self, Write};

use anyhow::Result;
use serde_json::json;
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_protocol::{MATCH_QUORUM, StatementContent};
use vumara_recovery::{
    COMPLETE_SURVIVOR_COUNT, DeviceName, RecoveryReport, SigningReport, Stops, SwitchLosses,
};

const LOST_ANSWER_STEPS: &str = "\
Answers may be lost, so proposals, on-sight permits and passages were withdrawn. Before lifting the stop:
  1. Repeat the restrictions, removals, revocations and changes that are missing. Issue new keys to the devices that a lost change had added.
  2. Have each train that stands in a block which it does not hold deregister.
  3. Give each train that is inside blocks on sight one passage for all of them (permit-passage). It would otherwise get line speed.
  4. Have the misplaced trains register where they stand, and check list-passages.";

pub fn write_report(output: &mut impl Write, report: &RecoveryReport) -> Result<()> {
    let format_height =
        |height: Option<u64>| height.map_or("-".into(), |height| height.to_string());
    writeln!(output, "NOTARIZED   SNAPSHOT  LOG      SURVIVOR")?;
    for survivor in &report.survivors {
        writeln!(
            output,
            "{:>9}  {:>9}  {:<7}  {}",
            format_height(survivor.highest_batch.map(|batch| batch.height)),
            format_height(survivor.snapshot_height),
            if survivor.is_intact {
                "intact"
            } else {
                "partial"
            },
            survivor.path.display()
        )?;
    }
    let cluster = &report.cluster;
    writeln!(
        output,
        "\nWrote {}: epoch {} begins after height {} (snapshot {} and {} batches).",
        cluster.path.display(),
        cluster.epoch,
        cluster.genesis.batch.height,
        report.base_height,
        cluster.genesis.batch.height - report.base_height
    )?;
    write_replicas(output, cluster)?;
    for replica in &report.renewed_replicas {
        writeln!(
            output,
            "Replica {replica} gets a new master secret, so replica-{replica} is secret."
        )?;
    }
    for raised in &report.raised_generations {
        let (name, generation) = (&raised.name, raised.generation);
        writeln!(
            output,
            "The keys of {name} below generation {generation} are revoked."
        )?;
        if matches!(name, DeviceName::Dispatcher(_)) && !cluster.guest_dispatchers.is_empty() {
            writeln!(
                output,
                "If {name} is a guest in other areas, revoke its keys there too."
            )?;
        }
    }
    writeln!(
        output,
        "A machine without a replica.toml gets revoked_observers={:?} and checkpoint_interval_ms={}.",
        Vec::from_iter(&report.settings.revoked_observers),
        report.settings.checkpoint_interval_ms
    )?;
    if let Some(signing) = &report.signing {
        write_signature_status(output, signing)?;
    }
    let directory = cluster.path.with_file_name("");
    writeln!(
        output,
        "\nMove {} to machine N, run this there, and start the replica unless its process waits:\n  \
         vumara recover install --config REPLICA_TOML replica-N\n\
         Then update this machine:\n  vumara recover install --cluster CLUSTER_TOML {}\n",
        directory.join("replica-N").display(),
        directory.display()
    )?;
    writeln!(
        output,
        "The old epoch may still grant, so each block is Unknown or Occupied until {} ms after its sensor's first report.",
        report.fence_duration_ms
    )?;
    writeln!(
        output,
        "A device or standby gateway that starts without its stored links needs the new cluster file."
    )?;
    write_stops(output, &report.stops)?;
    match report.may_have_lost_answers {
        true => writeln!(output, "{LOST_ANSWER_STEPS}")?,
        false if report.has_plain_survivor => writeln!(
            output,
            "No answer is lost, even if 2 replicas were faulty, unless a replica has run since its data directory was copied."
        )?,
        false => writeln!(output, "No answer is lost, even if 2 replicas were faulty.")?,
    }
    Ok(write_switch_losses(output, &report.switch_losses)?)
}

fn write_switch_losses(output: &mut impl Write, losses: &SwitchLosses) -> io::Result<()> {
    if losses.may_have_lost_control {
        writeln!(
            output,
            "The new epoch does not control switches. If a lost change had begun that, repeat it before lifting the stop."
        )?;
    }
    for clamp in &losses.deleted_clamps {
        writeln!(
            output,
            "The clamp of switch {:?} of block {:?} in position {:?} is deleted. Clamp it again if staff confirm that it is still secured.",
            clamp.switch, clamp.block, clamp.position
        )?;
    }
    Ok(())
}

pub fn write_json(output: &mut impl Write, report: &RecoveryReport) -> Result<()> {
    let on_sight_stops = report.stops.on_sight_stops.iter().map(|stop| {
        let blocks = Vec::from_iter(stop.blocks.iter().map(|block| block.0));
        json!({"train": stop.train.0, "id": stop.id.0, "blocks": blocks})
    });
    let raised_generations = report.raised_generations.iter().map(
        |it| json!({"device": it.device.0, "name": it.name.to_string(), "generation": it.generation}),
    );
    let deleted_clamps = (report.switch_losses.deleted_clamps.iter())
        .map(|it| json!({"block": it.block, "switch": it.switch, "position": it.position}));
    let value = json!({
        "epoch": report.cluster.epoch,
        "height": report.cluster.genesis.batch.height,
        "intact_count": report.intact_count,
        "may_have_lost_answers": report.may_have_lost_answers,
        "stop_order": report.stops.stop_order.0,
        "on_sight_stops": Vec::from_iter(on_sight_stops),
        "earlier_stops": Vec::from_iter(report.stops.earlier_stops.iter().map(|it| it.0)),
        "fence_duration_ms": report.fence_duration_ms,
        "deleted_clamps": Vec::from_iter(deleted_clamps),
        "controls_switches": report.cluster.controls_switches,
        "renewed_replicas": report.renewed_replicas,
        "raised_generations": Vec::from_iter(raised_generations),
        "missing_signature_count": report.signing.as_ref().map(|it| it.missing_count),
    });
    Ok(writeln!(output, "{value}")?)
}

pub fn print_warnings(report: &RecoveryReport) {
    for error in report
        .survivors
        .iter()
        .flat_map(|survivor| &survivor.errors)
    {
        print_diagnostic!("warning: {error}");
    }
    for loss in &report.losses {
        print_diagnostic!("warning: {loss}, so saved answers may be lost");
    }
    for change in &report.unverified_changes {
        print_diagnostic!(
            "warning: a discarded epoch may have changed the address or implementation of replica={}, which the new epoch lacks: check it, and use --address",
            change.index
        );
    }
    let survivor_count = report.intact_count;
    if survivor_count < COMPLETE_SURVIVOR_COUNT {
        print_diagnostic!(
            "warning: survivor_count={survivor_count} with an intact log is below {COMPLETE_SURVIVOR_COUNT}, so later batches may have been final without a correct one"
        );
    }
    if report.may_have_lost_answers {
        print_diagnostic!(
            "warning: because answers may be lost, proposals, permits and passages were withdrawn"
        );
        if !report.has_key_records {
            print_diagnostic!(
                "warning: without --provisioning, keys whose revocation is lost are valid again unless --revoke names them, and the fence may be too short for a lost change"
            );
        }
    }
    if report.signing.is_none() {
        print_diagnostic!(
            "warning: the cluster file has no recovery_keys, so install the public files on every device, console and observer, and restart it"
        );
    } else if report.kept_address_count < MATCH_QUORUM {
        print_diagnostic!(
            "warning: kept_address_count={} is below {MATCH_QUORUM}, so a device may reach no correct replica: it then needs the new cluster file",
            report.kept_address_count
        );
    }
}

fn write_replicas(output: &mut impl Write, cluster: &ClusterConfig) -> io::Result<()> {
    for entry in &cluster.replicas {
        let (index, key) = (entry.index, hex::encode(entry.public_key.0));
        writeln!(
            output,
            "Replica {index} must start at {}, with public_key={key}.",
            entry.addresses.peer
        )?;
    }
    Ok(())
}

fn write_signature_status(output: &mut impl Write, report: &SigningReport) -> io::Result<()> {
    let (digest, path) = (report.statement.compute_digest(), report.path.display());
    match report.missing_count {
        0 => writeln!(output, "The statement {digest} is signed."),
        count => writeln!(
            output,
            "The statement {digest} needs {count} more of the recovery keys:\n  \
             vumara recover sign --recovery-key FILE {path}"
        ),
    }
}

/// Describes the statement, so that a signer can compare it with what was agreed.
pub fn write_signing_report(output: &mut impl Write, report: &SigningReport) -> Result<()> {
    let statement = &report.statement;
    match &statement.content {
        StatementContent::Manifest(_) => {
            let cluster = ClusterConfig::parse_manifest(statement, &report.path)?;
            let (epoch, height) = (cluster.epoch, cluster.genesis.batch.height);
            let cluster_id = cluster.cluster_id;
            writeln!(
                output,
                "Epoch {epoch} of cluster {cluster_id} begins after height {height}."
            )?;
            write_replicas(output, &cluster)?;
        }
        StatementContent::KeyReplacement(public_keys) => {
            let (key_set, cluster_id) = (statement.key_set, statement.cluster_id);
            writeln!(
                output,
                "These keys replace key set {key_set} of cluster {cluster_id}:"
            )?;
            for key in public_keys {
                writeln!(output, "  {}", hex::encode(key.0))?;
            }
        }
    }
    write_signature_status(output, report)?;
    if statement.get_manifest().is_none() && report.missing_count == 0 {
        writeln!(
            output,
            "Copy {} beside the {} of this machine and of 3 or more replicas, which pass it on.",
            report.path.display(),
            ClusterDirectory::CLUSTER_FILE
        )?;
    }
    Ok(())
}

fn write_stops(output: &mut impl Write, stops: &Stops) -> io::Result<()> {
    writeln!(
        output,
        "All trains are stopped until two dispatchers lift restriction {}. First confirm that every train stands where show-train says.",
        stops.stop_order.0
    )?;
    for id in &stops.earlier_stops {
        writeln!(
            output,
            "Restriction {} of an earlier recovery is also in force. Follow the steps that it printed before lifting that one.",
            id.0
        )?;
    }
    for stop in &stops.on_sight_stops {
        writeln!(
            output,
            "Train {} holds blocks on sight that another train may have entered. They are stopped \
             until two dispatchers lift restriction {}, which renews its permit or passage: first have it \
             release those that it must not enter.",
            stop.train.0, stop.id.0
        )?;
    }
    Ok(())
}
