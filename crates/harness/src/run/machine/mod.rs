//! `vumara-harness machine`: one machine's part of a scenario on separate machines.
//!
//! Every machine derives the same schedule from the same arguments, and applies its own part from
//! a common start time. The machines communicate only through the replicas' ports.
//!
//! It refuses emulated peer links, a `partition` between replicas, `rollback_disk`,
//! `duplicate_identity`, `faulty_devices`, `change_layout`, `replace_replica_key`, `upgrade`,
//! `recover`, `until` and `after_voting`.

mod files;
mod load;
mod replica;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use vumara_config::ClusterDirectory;
use vumara_launcher::Interrupt;
use vumara_load::Share;
use vumara_protocol::{REPLICA_COUNT, ReplicaId};

use super::cluster::{Binaries, DEPLOYMENT_DIRECTORY, TestCluster};
use super::work_directory::create_work_directory;
use crate::deployment::Deployment;
use crate::report::OutputFile;
use crate::scenario::{FaultKind, Scenario};

#[derive(clap::Args)]
pub struct MachineArguments {
    /// The scenario file. Its train_count defaults to what suits the cluster
    scenario: PathBuf,
    /// An unused directory of `vumara init`, equal on all machines. It is copied, not changed
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// The 7 replicas' hosts of one area after another, which replace those in the cluster files. The ports stay
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// This machine: the first 7 per area run a replica, and the following ones a share of the load
    #[arg(long)]
    index: usize,
    /// The number of machines that drive the railway
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    share_count: usize,
    /// Start measuring at this Unix time, equal on all machines and after the cluster's start-up
    #[arg(long, value_name = "SECONDS")]
    start_unix_s: u32,
    /// Replace the scenario's seed
    #[arg(long)]
    seed: Option<u32>,
    /// Replace the scenario's connections by 64 connection sets
    #[arg(long)]
    gateway: bool,
    /// The `vumara-harness` of the release under test, beside its `vumara` [default: this program]
    #[arg(long, value_name = "FILE")]
    harness: Option<PathBuf>,
    /// On a load machine, write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// On a load machine, record here [default: in the run's directory]. Collect the files of all
    /// shares in one directory, and run `check` on it
    #[arg(long, value_name = "DIRECTORY")]
    history_directory: Option<PathBuf>,
    /// Create the run's directory here [default: the temporary directory, if it is on a disk]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    /// Keep the run's directory, with the replica's log and data or the recorded history
    #[arg(long)]
    keep: bool,
}

pub fn run_machine(arguments: MachineArguments) -> Result<ExitCode> {
    let MachineArguments {
        index,
        share_count,
        start_unix_s,
        ..
    } = arguments;
    let source = Deployment::open(&arguments.cluster, &Scenario::load(&arguments.scenario)?)?;
    let (hosts, replica_count) = (&arguments.hosts, source.areas.len() * REPLICA_COUNT);
    ensure!(
        index.saturating_sub(replica_count) < share_count,
        "index={index} must be less than {replica_count} + share_count={share_count}, and share_count at least 1"
    );
    ensure!(
        hosts.is_empty() || hosts.len() == replica_count,
        "--hosts has {} entries, and must have {replica_count}",
        hosts.len()
    );
    let interrupt = Interrupt::install()?;
    let binaries = Binaries::find(None, arguments.harness.clone())?;
    let mut work_directory = create_work_directory(arguments.work_directory)?;
    if arguments.keep {
        work_directory.disable_cleanup(true);
        eprintln!("keeping {}", work_directory.path().display());
    }
    let scenario_file = work_directory.path().join("scenario.toml");
    let overrides = files::Overrides {
        seed: arguments.seed,
        is_gateway: arguments.gateway,
    };
    files::copy_scenario(&arguments.scenario, &scenario_file, &source, overrides)?;
    let scenario = Scenario::load(&scenario_file)?;
    check_scenario(&scenario)?;
    let directory = ClusterDirectory(work_directory.path().join(DEPLOYMENT_DIRECTORY));
    if let Some(area) = source.areas.get(index / REPLICA_COUNT) {
        let replica = (ReplicaId::all().nth(index % REPLICA_COUNT)).expect("it is below the count");
        let hosts = files::get_area_hosts(hosts, area);
        let config = files::copy_cluster(&area.directory, &directory, hosts, Some(replica))?;
        let cluster = TestCluster::open_area(&scenario, area.index, directory, config);
        return replica::run_replica(
            &scenario,
            cluster,
            replica,
            &binaries,
            start_unix_s,
            &interrupt,
        );
    }
    files::copy_deployment(&source, &directory.0, hosts)?;
    load::LoadMachine {
        scenario: &scenario,
        scenario_file: &scenario_file,
        deployment: &Deployment::open(&directory.0, &scenario)?,
        history_directory: &(arguments.history_directory)
            .unwrap_or_else(|| work_directory.path().join("history")),
        harness: &binaries.harness,
        is_other_release: arguments.harness.is_some(),
        share: Share {
            index: index - replica_count,
            count: share_count,
        },
        interrupt: &interrupt,
    }
    .run(
        start_unix_s,
        arguments.report.map(OutputFile::create).transpose()?,
    )
}

/// Refuses what only the single-machine harness can emulate, rather than ignoring it.
fn check_scenario(scenario: &Scenario) -> Result<()> {
    use FaultKind::{DuplicateIdentity, FaultyDevices, FloodRadios, Partition, RollbackDisk};
    for (index, fault) in scenario.faults.iter().enumerate() {
        // The load generator emulates a partition that separates no two replicas.
        let separates_replicas = fault.kind == Partition
            && (fault.replicas.len() < REPLICA_COUNT || fault.random_replica_count.is_some());
        ensure!(
            !separates_replicas
                && !matches!(
                    fault.kind,
                    DuplicateIdentity | FaultyDevices | FloodRadios | RollbackDisk
                )
                && !fault.kind.needs_operator(),
            "faults[{index}] (kind={}) is not available on separate machines",
            fault.kind
        );
        ensure!(
            fault.until.is_none() && fault.after_voting.is_empty(),
            "faults[{index}].until or after_voting is not available on separate machines"
        );
    }
    let network = &scenario.network;
    ensure!(
        network.site_round_trip_ms == 0.0
            && network.site_links.is_empty()
            && network.replica_mbit_s.is_none(),
        "network.site_round_trip_ms, network.site_links and network.replica_mbit_s are not available on separate machines"
    );
    Ok(())
}
