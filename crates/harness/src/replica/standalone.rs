//! `vumara-harness faulty-replica`: one faulty replica of a cluster that the harness did not start.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use vumara_config::ClusterConfig;
use vumara_server::ReplicaConfig;

use super::{FaultyReplica, ReplicaPlan};
use crate::scenario::{FaultKind, Scenario, expand_area_faults};

const SCHEDULE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
pub struct StandaloneArguments {
    /// The scenario whose faults to inject. Their times count from the start of this process
    scenario: PathBuf,
    /// The replica.toml that `vumara init` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The index of the replica's area in the scenario
    #[arg(long, default_value_t = 0, value_name = "INDEX")]
    area: u32,
    /// The replica.toml of a colluding replica, whose keys this one may use
    #[arg(long, value_name = "FILE")]
    colluder_config: Vec<PathBuf>,
}

pub fn run_standalone(arguments: StandaloneArguments) -> Result<()> {
    let start = Instant::now();
    let scenario = Scenario::load(&arguments.scenario)?;
    let config = ReplicaConfig::load(&arguments.config)?.resolve_paths(&arguments.config);
    let cluster = ClusterConfig::load_installed(&config.cluster_file)?;
    let mut occurrences = expand_area_faults(&scenario, arguments.area, &cluster.replicas);
    let replica_index = config.replica_index;
    let plan = ReplicaPlan::new(
        &scenario,
        &occurrences,
        replica_index,
        arguments.config,
        arguments.colluder_config,
    );
    ensure!(
        !plan.faults.is_empty(),
        "{}: no fault acts inside replica={replica_index}",
        arguments.scenario.display()
    );
    occurrences.retain(|occurrence| occurrence.replicas.contains(replica_index));
    let (replica, hooks) = FaultyReplica::prepare(plan)?;
    thread::scope(|scope| {
        scope.spawn(|| {
            loop {
                let elapsed_s = start.elapsed().as_secs_f64();
                let mut indexes = Vec::new();
                for occurrence in occurrences
                    .iter()
                    .filter(|occurrence| occurrence.start_s <= elapsed_s)
                {
                    if scenario.faults[occurrence.fault_index].kind == FaultKind::PowerLoss {
                        replica.cut_power(scenario.seed);
                    }
                    if occurrence.end_s.is_none_or(|end_s| elapsed_s < end_s) {
                        indexes.push(occurrence.fault_index);
                    }
                }
                replica.set_active_faults(&indexes);
                thread::sleep(SCHEDULE_INTERVAL);
            }
        });
        replica.run(hooks)
    })
}
