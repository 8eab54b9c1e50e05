//! `vumara recover`

mod report;

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::{ClusterConfig, ClusterDirectory, StatementFile};
use vumara_execution::Implementation;
use vumara_observer::audit::AuditLog;
use vumara_observer::log::Gap;
use vumara_protocol::{RECOVERY_KEY_COUNT, ReplicaId};
use vumara_recovery::{
    AuditTail, DeviceName, RecoveryOptions, Revocation, collect_evidence, install_epoch,
    install_public_files, record_signed_epoch, recover_cluster, sign_last_statement,
};

pub use self::report::write_signing_report;
use crate::arguments::{ClusterArgument, parse_replica};
use crate::diagnostic::get_stdout;
use crate::init::{derive_new_addresses, resolve_address};

/// That of the highest valid parameters.
const MAX_FENCE_DURATION_MS: u64 = 86_462_000;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The outputs of `vumara recover collect`, or data directories, including damaged ones. They are only read
    #[arg(value_name = "DIRECTORY", required_unless_present = "audit_log")]
    survivors: Vec<PathBuf>,
    /// An observer's audit log, which may be newer than every survivor. It is only read
    #[arg(long, value_name = "PATH")]
    audit_log: Option<PathBuf>,
    /// The directory to create, with the new epoch's public files and a directory for each replica
    #[arg(long, value_name = "DIRECTORY", required = true)]
    output: Option<PathBuf>,
    /// The new epoch, above every one that has run [default: the highest of any input plus 1]
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// A replica's address in the new epoch, as for `vumara change prepare`. May be repeated
    #[arg(long, value_name = "INDEX=HOST:PORT", value_parser = parse_move)]
    address: Vec<(ReplicaId, SocketAddr)>,
    /// Serve HTTP on those addresses instead of on loopback [default: for each replica that exposes it now]
    #[arg(long, requires = "address")]
    expose_http: bool,
    /// Continue with fewer than 3 intact survivors, or although the inputs prove batches, changes or an epoch that they do not hold
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    keys: RecoveryKeyArguments,
    /// Creates the key files that no machine supplies, and records revocations [default: provisioning.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    provisioning: Option<PathBuf>,
    /// Continue although answers may be lost and the provisioning file is lost too. Keys whose revocation is lost are then valid again
    #[arg(long, conflicts_with = "provisioning")]
    without_key_records: bool,
    /// The shortest fence, for raised time limits that neither a signed input nor the provisioning file shows: report_max_age_ms + removal_wait_ms + 2000
    #[arg(long, value_name = "MS", default_value_t = 0, hide_default_value = true, value_parser = clap::value_parser!(u64).range(..=MAX_FENCE_DURATION_MS))]
    fence_duration_ms: u64,
    /// Give a replica a new master secret although its machine has a key file, which may be stolen. May be repeated
    #[arg(long, value_name = "INDEX", value_parser = parse_replica)]
    renew_replica: Vec<ReplicaId>,
    /// Revoke the keys of train:INDEX, dispatcher:INDEX, sensor:BLOCK or controller:BLOCK: all that were issued, or those below GENERATION. May be repeated
    #[arg(long, value_name = "DEVICE[=GENERATION]", value_parser = parse_revocation)]
    revoke: Vec<Revocation>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RecoveryKeyArguments {
    /// A recovery key that signs, and records that in its file. 2 must sign, here or with `vumara recover sign` [default: the recovery-N.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    recovery_key: Vec<PathBuf>,
    /// Sign with no key
    #[arg(long, conflicts_with = "recovery_key")]
    unsigned: bool,
}

impl RecoveryKeyArguments {
    pub fn list_files(&self, config: &ClusterConfig) -> Vec<PathBuf> {
        if self.unsigned || !self.recovery_key.is_empty() {
            return self.recovery_key.clone();
        }
        let directory = ClusterDirectory(config.path.with_file_name(""));
        let paths = (0..RECOVERY_KEY_COUNT).map(|index| directory.get_recovery_key_file(index));
        paths.filter(|path| path.exists()).collect()
    }
}

/// The steps before and after the new epoch is built.
#[derive(clap::Subcommand)]
enum Step {
    /// Stop a replica for good, copy its evidence, and create its new signing key
    Collect {
        /// The replica's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The directory to create, whose name ends in the replica's index, such as evidence-3. It gets no secret
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
    /// Add signatures to a manifest or to a replacement of the recovery keys
    Sign {
        /// A recovery key. May be repeated. Without one, show the statement, and copy its signatures into the replicas' directories
        #[arg(long, value_name = "FILE")]
        recovery_key: Vec<PathBuf>,
        /// The output directory, or its recovery.bin. A manifest needs only that file, and a replacement also cluster.toml
        #[arg(value_name = "PATH")]
        path: PathBuf,
    },
    /// Install the new epoch, and keep the old files
    Install {
        /// The replica's configuration. A missing one is created. Without it, only the public files of --cluster are replaced
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
        /// This replica's directory from the output of `vumara recover`, or without --config that output
        #[arg(value_name = "DIRECTORY")]
        source: PathBuf,
    },
}

fn run_step(step: Step, cluster: &ClusterArgument) -> Result<()> {
    let stdout = &mut get_stdout();
    match step {
        Step::Collect { config, output } => {
            let report = collect_evidence(&config, &output)?;
            for error in &report.errors {
                print_diagnostic!("warning: {error}");
            }
            let key = (report.public_key).map_or("none".into(), |key| hex::encode(key.0));
            let (name, replica) = (output.display(), report.replica);
            writeln!(stdout, "Wrote {name}: replica={replica} public_key={key}")?;
            if let Some(marker) = report.marker {
                writeln!(
                    stdout,
                    "It has stopped for good in epoch {}. Only if no recovery will use this evidence, deleting {} undoes that.",
                    marker.epoch,
                    marker.path.display()
                )?;
            }
        }
        Step::Sign { recovery_key, path } => {
            let report = sign_last_statement(&path, &recovery_key)?;
            write_signing_report(stdout, &report)?;
            record_signed_epoch(&report)?;
        }
        Step::Install { config, source } => {
            let report = match config {
                Some(config) => install_epoch(&config, &source)?,
                None => install_public_files(&cluster.load_initial_config()?.path, &source)?,
            };
            if report.has_other_recovery_keys {
                print_diagnostic!(
                    "warning: the recovery_keys of the replaced cluster file have not signed this epoch, so a device with that file needs the new one"
                );
            }
            let (epoch, backup_name) = (report.epoch, report.backup_name);
            writeln!(
                stdout,
                "Installed epoch {epoch}. Any old files are in {backup_name}."
            )?;
            if let Some(replica) = report.replica {
                writeln!(
                    stdout,
                    "Replica {replica} starts by itself if its process waits. Delete every copy of {}, and make a new backup.",
                    source.display()
                )?;
            }
        }
    }
    Ok(())
}

fn parse_revocation(text: &str) -> Result<Revocation> {
    let (name, generation) = match text.rsplit_once('=') {
        Some((name, generation)) => (name, Some(generation.parse()?)),
        None => (text, None),
    };
    let device = match name.split_once(':') {
        Some(("train", index)) => DeviceName::Train(index.parse()?),
        Some(("dispatcher", index)) => DeviceName::Dispatcher(index.parse()?),
        Some(("sensor", block)) => DeviceName::Sensor(block.into()),
        Some(("controller", block)) => DeviceName::Controller(block.into()),
        _ => bail!("expected train:INDEX, dispatcher:INDEX, sensor:BLOCK or controller:BLOCK"),
    };
    Ok(Revocation { device, generation })
}

fn parse_move(text: &str) -> Result<(ReplicaId, SocketAddr)> {
    let (index, address) = text.split_once('=').context("expected INDEX=HOST:PORT")?;
    Ok((parse_replica(index)?, resolve_address(address)?))
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(step) = arguments.step {
        return run_step(step, &arguments.cluster);
    }
    let output_directory = arguments.output.context("--output is required")?;
    let config = arguments.cluster.load_installed_config()?;
    let mut addresses = BTreeMap::new();
    for (replica, base) in arguments.address {
        let current = config.get_replica(replica).addresses;
        let moved = derive_new_addresses(current, base, arguments.expose_http);
        let previous = addresses.insert(replica, moved);
        ensure!(
            previous.is_none(),
            "--address names replica={replica} twice"
        );
    }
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
        provisioning_file: arguments.provisioning,
        accepts_missing_key_records: arguments.without_key_records,
        min_fence_duration_ms: arguments.fence_duration_ms,
        recovery_key_files: arguments.keys.list_files(&config),
        renewed_replicas: arguments.renew_replica.into_iter().collect(),
        revocations: arguments.revoke,
    };
    let report = recover_cluster(&config, &options, &output_directory)?;
    let output = &mut get_stdout();
    if let Some(tail) = &options.audit_tail {
        if !arguments.json {
            let height = tail.get_last_batch().height;
            writeln!(output, "The audit log ends at height {height}.\n")?;
        }
        if let Some(gap) = Gap::find_between(tail.get_last_batch(), report.cluster.genesis.batch) {
            print_diagnostic!(
                "warning: the new epoch has the effects of {gap}, which the audit log lacks"
            );
        }
    }
    report::print_warnings(&report);
    match arguments.json {
        true => report::write_json(output, &report),
        false => report::write_report(output, &report),
    }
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
        statements: StatementFile::read_intact_statements(path, config.cluster_id),
    })
}
