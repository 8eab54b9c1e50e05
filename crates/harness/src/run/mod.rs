//! `vumara-harness run`: one scenario on real processes.

mod area;
mod cluster;
mod cores;
mod device_restart;
mod disasters;
mod disk;
mod faulty_devices;
mod injector;
mod machine;
mod measurement;
mod operator;
mod process;
mod relay;
mod results;
mod status;
mod throttle;
mod twins;
mod work_directory;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use vumara_config::FormatVersion;
use vumara_launcher::Interrupt;
use vumara_load::Share;

use crate::check::{HistoryExport, check_histories};
use crate::deployment::Deployment;
use crate::load::{ShareResult, build_load_config, save_headers, spawn_generator};
use crate::report::{OutputFile, Report};
use crate::scenario::{FaultKind, Scenario};
use area::AreaRun;
use cluster::{Binaries, DEPLOYMENT_DIRECTORY, TestCluster};
use cores::CoreAssignment;
use measurement::Measurement;
use work_directory::create_work_directory;

pub use machine::{MachineArguments, run_machine};
pub use operator::OPERATOR_DISPATCHER_COUNT;

#[derive(clap::Args)]
pub struct RunArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write everything that the devices sent and received, as JSON Lines. Each area of a network gets
    /// its own file, as in `history.area-0.jsonl`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Replace the scenario's seed
    #[arg(long)]
    seed: Option<u64>,
    /// Create the run's directory here [default: the temporary directory, if it is on a disk]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    /// Keep the run's directory, with the replicas' logs and data and the recorded history
    #[arg(long)]
    keep: bool,
    /// The program that correct replicas run [default: `vumara` beside this program]
    #[arg(long, value_name = "FILE")]
    vumara: Option<PathBuf>,
    /// The directory with the `vumara` and `vumara-harness` that `upgrade` switches to [default:
    /// `second-release` beside this program]
    #[arg(long, value_name = "DIRECTORY")]
    second_release: Option<PathBuf>,
}

pub fn run_scenario(arguments: RunArguments) -> Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let mut binaries = Binaries::find(arguments.vumara, None)?;
    if scenario
        .faults
        .iter()
        .any(|it| it.kind == FaultKind::Upgrade)
    {
        binaries.add_second_release(arguments.second_release)?;
    }
    let interrupt = Interrupt::install()?;
    let report_file = arguments.report.map(OutputFile::create).transpose()?;
    ensure!(
        scenario.replicas.cores_per_replica.is_none() || !scenario.is_network(),
        "on one machine, replicas.cores_per_replica conflicts with railway.area_count={}",
        scenario.railway.area_count
    );
    let history_export = arguments.history.map(HistoryExport::create).transpose()?;
    let mut directory = create_work_directory(arguments.work_directory)?;
    if arguments.keep {
        directory.disable_cleanup(true);
        eprintln!("keeping {}", directory.path().display());
    }
    let history_directory = directory.path().join("history");
    let mut report = measure_scenario(
        &scenario,
        &binaries,
        directory.path(),
        &history_directory,
        &interrupt,
    )
    .with_context(|| arguments.scenario.display().to_string())?;
    check_histories(&history_directory, &mut report, history_export, &interrupt)?;
    report.publish(report_file)
}

/// Returns after every process that it started has ended.
fn measure_scenario(
    scenario: &Scenario,
    binaries: &Binaries,
    work_directory: &Path,
    history_directory: &Path,
    interrupt: &Interrupt,
) -> Result<Report> {
    let mut clusters = TestCluster::create_areas(scenario, work_directory)?;
    let cores = CoreAssignment::new(scenario.replicas.cores_per_replica)?;
    let deployment = Deployment::open(&work_directory.join(DEPLOYMENT_DIRECTORY), scenario)?;
    let get_history = |cluster: &TestCluster| {
        deployment.areas[cluster.area as usize].get_history_directory(history_directory)
    };
    save_headers(scenario, &deployment, history_directory, true)?;
    for cluster in &mut clusters {
        cluster.start(scenario, binaries, &cores)?;
    }
    let config = build_load_config(scenario, &deployment, history_directory);
    let generator = spawn_generator(config.clone())?;
    let mut areas = Vec::new();
    for cluster in &mut clusters {
        let operator =
            operator::Operator::start(scenario, cluster, binaries, &get_history(cluster))?;
        areas.push(AreaRun::new(scenario, cluster, operator));
    }
    let (load, observations) = Measurement {
        scenario,
        areas,
        interrupt,
    }
    .run(generator)?;
    let has_unanswered = [&load.requests, &load.reports]
        .into_iter()
        .any(|log| log.slots.values().any(|slot| slot.answered < slot.offered));
    let has_restarts = clusters.iter().any(|it| !it.restarts.is_empty());
    if has_unanswered && has_restarts && observations.iter().all(|it| it.is_serving_at_end) {
        device_restart::restart_devices(config, history_directory, interrupt)?;
    }
    let mut processes = Vec::from_iter(clusters.iter_mut().flat_map(|it| &mut it.processes));
    processes.iter_mut().for_each(|process| process.kill());
    processes.iter_mut().for_each(|process| _ = process.reap());
    let share_result = ShareResult {
        format_version: FormatVersion,
        share: Share { index: 0, count: 1 },
        outages: results::merge_outages(&observations),
        load: &load,
    };
    share_result.save(history_directory)?;
    let mut report = results::build_report(scenario, &clusters, &load, &observations);
    for cluster in &clusters {
        disasters::add_disasters(&mut report, scenario, cluster, &get_history(cluster))?;
    }
    if let Some(count) = scenario
        .replicas
        .cores_per_replica
        .filter(|_| cores.is_oversubscribed())
    {
        report.warnings.push(format!(
            "cores_per_replica={count} leaves too few cores, so processes shared them"
        ));
    }
    Ok(report)
}
