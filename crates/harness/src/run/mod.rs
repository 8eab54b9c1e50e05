//! `vumara-harness run`: one scenario on real processes.

mod cluster;
mod cores;
mod device_restart;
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
mod twins;
mod work_directory;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use vumara_config::FormatVersion;
use vumara_launcher::Interrupt;
use vumara_load::Share;

use crate::check::check_directory;
use crate::load::{ShareResult, build_header, build_load_config, spawn_generator};
use crate::report::{OutputFile, Report};
use crate::scenario::Scenario;
use cluster::{Binaries, TestCluster};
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
    /// Write everything that the devices sent and received, as JSON Lines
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
}

pub fn run_scenario(arguments: RunArguments) -> Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let binaries = Binaries::find(arguments.vumara, None)?;
    let interrupt = Interrupt::install()?;
    let report_file = arguments.report.map(OutputFile::create).transpose()?;
    let history_file = arguments.history.map(OutputFile::create).transpose()?;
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
    report.add_check(check_directory(
        &history_directory,
        &report,
        history_file,
        &interrupt,
    )?);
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
    let mut cluster = TestCluster::create(scenario, work_directory)?;
    build_header(
        scenario,
        &cluster.config,
        cluster.config.load_layout()?,
        true,
    )
    .save(history_directory)?;
    let cores = CoreAssignment::new(scenario.replicas.cores_per_replica)?;
    cluster.start(scenario, binaries, &cores)?;
    let config = build_load_config(
        scenario,
        &cluster.directory,
        &cluster.occurrences,
        history_directory,
    );
    let generator = spawn_generator(config.clone())?;
    let operator =
        operator::Operator::start(scenario, &cluster.directory, binaries, history_directory)?;
    let (load, observations) =
        Measurement::new(scenario, &mut cluster, operator, interrupt).run(generator)?;
    let has_unanswered = [&load.requests, &load.reports]
        .into_iter()
        .any(|log| log.slots.values().any(|slot| slot.answered < slot.offered));
    if has_unanswered && !cluster.restarts.is_empty() && observations.is_serving_at_end {
        device_restart::restart_devices(config, history_directory, interrupt)?;
    }
    cluster
        .processes
        .iter_mut()
        .for_each(|process| process.kill());
    cluster
        .processes
        .iter_mut()
        .for_each(|process| _ = process.reap());
    ShareResult {
        format_version: FormatVersion,
        share: Share { index: 0, count: 1 },
        outages: observations.outages.clone(),
        load: &load,
    }
    .save(history_directory)?;
    let mut report = results::build_report(scenario, &cluster, &load, &observations);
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
