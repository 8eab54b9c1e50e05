//! `vumara recover`

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::ClusterConfig;
use vumara_execution::Implementation;
use vumara_observer::audit::AuditLog;
use vumara_observer::log::Gap;
use vumara_protocol::ReplicaId;
use vumara_recovery::{
    AuditTail, COMPLETE_SURVIVOR_COUNT, RecoveryOptions, RecoveryReport, Stops, collect_evidence,
    install_epoch, recover_cluster,
};

use crate::arguments::{ClusterArgument, parse_replica};
use crate::init::{derive_addresses, resolve_address};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    step: Option<MachineStep>,
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The outputs of `vumara recover collect`, or data directories, including damaged ones. They are only read
    #[arg(value_name = "DIRECTORY", required_unless_present = "audit_log")]
    survivors: Vec<PathBuf>,
    /// An observer's audit log, which may be newer than every survivor. It is only read
    #[arg(long, value_name = "PATH")]
    audit_log: Option<PathBuf>,
    /// The directory to create, with the new cluster file, genesis and data directories
    #[arg(long, value_name = "DIRECTORY", required = true)]
    output: Option<PathBuf>,
    /// The new epoch, above every one that has run [default: the highest of any input plus 1]
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// A replica's address in the new epoch, as for `vumara change prepare`. May be repeated
    #[arg(long, value_name = "INDEX=HOST:PORT", value_parser = parse_move)]
    address: Vec<(ReplicaId, SocketAddr)>,
    /// Serve HTTP on those addresses instead of on loopback
    #[arg(long, requires = "address")]
    expose_http: bool,
    /// Continue with fewer than 3 intact survivors, or although the inputs prove batches, changes or an epoch that they do not hold
    #[arg(long)]
    accept_data_loss: bool,
}

/// The steps on a replica's machine, before and after the new epoch is built.
#[derive(clap::Subcommand)]
enum MachineStep {
    /// Copy a stopped replica's evidence, and create its new signing key
    Collect {
        /// The replica's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The directory to create, such as evidence-3: `vumara recover` requires the replica's index at the end of its name. It gets no secret
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
    /// Install the new epoch for a stopped replica, and keep its old files
    Install {
        /// The replica's configuration. A missing one is created
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// This replica's directory from the output of `vumara recover`
        #[arg(value_name = "DIRECTORY")]
        source: PathBuf,
    },
}

fn run_machine_step(step: MachineStep) -> Result<()> {
    let line = match step {
        MachineStep::Collect { config, output } => {
            let report = collect_evidence(&config, &output)?;
            for error in &report.errors {
                print_diagnostic!("warning: {error}");
            }
            let (replica, key) = (report.replica, hex::encode(report.public_key.0));
            format!(
                "Wrote {}: replica={replica} public_key={key}",
                output.display()
            )
        }
        MachineStep::Install { config, source } => {
            let report = install_epoch(&config, &source)?;
            format!(
                "Replica {} can start epoch {}. Its old files are in {}, beside the cluster file and in the data directory. Delete {}.",
                report.replica,
                report.epoch,
                report.backup_name,
                source.display()
            )
        }
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

fn parse_move(text: &str) -> Result<(ReplicaId, SocketAddr)> {
    let (index, address) = text.split_once('=').context("expected INDEX=HOST:PORT")?;
    Ok((parse_replica(index)?, resolve_address(address)?))
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(step) = arguments.step {
        return run_machine_step(step);
    }
    let output_directory = arguments.output.context("--output is required")?;
    let mut addresses = BTreeMap::new();
    for (replica, base) in arguments.address {
        let previous = addresses.insert(replica, derive_addresses(base, arguments.expose_http));
        ensure!(
            previous.is_none(),
            "--address names replica={replica} twice"
        );
    }
    let config = arguments.cluster.load_installed_config()?;
    let has_survivors = !arguments.survivors.is_empty();
    let options = RecoveryOptions {
        audit_tail: (arguments
            .audit_log
            .map(|path| read_audit_tail(&path, &config, has_survivors)))
        .transpose()?,
        survivors: arguments.survivors,
        epoch: arguments.epoch,
        addresses,
        accepts_data_loss: arguments.accept_data_loss,
    };
    let report = recover_cluster(&config, &options, &output_directory)?;
    let output = &mut io::stdout().lock();
    if let Some(tail) = &options.audit_tail {
        writeln!(
            output,
            "The audit log ends at height {}.\n",
            tail.get_last_batch().height
        )?;
        if let Some(gap) = Gap::find_between(tail.get_last_batch(), report.cluster.genesis.batch) {
            print_diagnostic!(
                "warning: the new epoch has the effects of {gap}, which the audit log lacks"
            );
        }
    }
    Ok(write_report(output, &report)?)
}

fn read_audit_tail(path: &Path, config: &ClusterConfig, has_survivors: bool) -> Result<AuditTail> {
    // Reading executes nothing, so any implementation will do.
    let log = AuditLog::open(path, config, Implementation::list_all().remove(0))?;
    match &log.fork {
        Some(fork) if has_survivors => {
            bail!("{fork}: recover from either the audit log or the data directories")
        }
        Some(fork) => {
            print_diagnostic!("warning: {fork}: the answers of the other history are lost")
        }
        None => {}
    }
    let tail = log.read_tail()?;
    Ok(AuditTail {
        snapshot: tail.snapshot,
        batches: tail.batches,
        finalizations: tail.finalizations,
        read_batch_ids: Arc::new(move |heights| log.read_batch_ids(heights)),
        damage: tail.damage,
        changes: tail.changes,
        later_links: tail.later_links,
        highest_epoch: tail.highest_epoch,
    })
}

fn write_report(output: &mut impl Write, report: &RecoveryReport) -> io::Result<()> {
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
    for entry in &cluster.replicas {
        let (index, key) = (entry.index, hex::encode(entry.public_key.0));
        writeln!(
            output,
            "Replica {index} must start at {}, with public_key={key}.",
            entry.addresses.peer
        )?;
    }
    for replica in &report.generated_keys {
        writeln!(
            output,
            "Replica {replica} supplied no new key, so replica-{replica} contains a secret one."
        )?;
    }
    writeln!(
        output,
        "The old epoch may still grant, so each block is Unknown or Occupied until {} ms after its sensor's first report.",
        report.fence_duration_ms
    )?;
    write_stops(output, &report.stops)?;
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
            "warning: because answers may be lost, proposals, permits and passages were withdrawn: follow \"If answers may be lost\" in docs/operations.md"
        );
    } else {
        writeln!(output, "No answer is lost, even if 2 replicas were faulty.")?;
    }
    Ok(())
}

fn write_stops(output: &mut impl Write, stops: &Stops) -> io::Result<()> {
    writeln!(
        output,
        "All trains are stopped until two dispatchers lift restriction {}.",
        stops.stop_order.0
    )?;
    for stop in &stops.on_sight_stops {
        writeln!(
            output,
            "Train {} holds blocks on sight that another train may have entered. They are stopped \
             until two dispatchers lift restriction {}.",
            stop.train.0, stop.id.0
        )?;
    }
    Ok(())
}
