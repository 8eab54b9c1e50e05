//! `vumara-harness load`: the load generator alone, against a cluster that is already running.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use vumara_client::read_monotonic_us;
use vumara_config::FormatVersion;
use vumara_launcher::Interrupt;
use vumara_load::{LoadResult, Share, WaitLog, convert_to_us};

use super::{ShareResult, build_load_config, save_headers, spawn_generator, wait_until_ready};
use crate::deployment::Deployment;
use crate::report::Report;
use crate::scenario::Scenario;

#[derive(clap::Args)]
pub struct LoadArguments {
    /// The scenario. Of its faults, only the isolation of devices is applied
    scenario: PathBuf,
    /// The directory that `vumara init` created, with each area's cluster.toml, layout and provisioning.key
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// Record here. Collect the files of all shares in one directory, and run `check` on it
    #[arg(long, value_name = "DIRECTORY")]
    history_directory: PathBuf,
    /// The part of the railway that this machine drives
    #[arg(long, default_value_t = 0, value_name = "INDEX")]
    share_index: usize,
    /// The number of machines that drive the railway
    #[arg(
        long,
        default_value_t = 1,
        value_name = "COUNT",
        requires = "start_unix_s"
    )]
    share_count: usize,
    /// Start measuring at this Unix time, equal for all shares [default: when all devices are served]
    #[arg(long, value_name = "SECONDS")]
    start_unix_s: Option<u32>,
    /// How far this machine's wall clock may be from those of the other shares
    #[arg(long, default_value_t = 50, value_name = "MILLISECONDS")]
    clock_uncertainty_ms: u32,
    /// The cluster has served devices before, so the checker must learn its state from the answers
    #[arg(long)]
    resume: bool,
}

pub fn run_load(arguments: LoadArguments) -> Result<ExitCode> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let interrupt = Interrupt::install()?;
    let deployment = Deployment::open(&arguments.cluster, &scenario)?;
    let history_directory = &arguments.history_directory;
    let share = Share {
        index: arguments.share_index,
        count: arguments.share_count,
    };
    ensure!(
        !arguments.resume || scenario.radios.is_empty(),
        "--resume conflicts with radios, whose trains start at their initial positions"
    );
    let mut config = build_load_config(&scenario, &deployment, history_directory);
    config.share = share;
    // Machines share no monotonic clock, so the history is recorded in Unix time.
    let offset_us =
        (SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64).saturating_sub(read_monotonic_us());
    config.history_clock_offset_us = offset_us;
    if share.count > 1 {
        config.clock_uncertainty_us = u64::from(arguments.clock_uncertainty_ms) * 1_000;
    }
    config.validate(&deployment.areas[0].config.roster)?;
    fs::create_dir_all(history_directory)
        .with_context(|| format!("cannot create {}", history_directory.display()))?;
    if share.index == 0 {
        save_headers(&scenario, &deployment, history_directory, !arguments.resume)?;
    }

    let mut generator = spawn_generator(config)?;
    wait_until_ready(&mut generator, &scenario, &interrupt, || Ok(true))?;
    let ready_us = read_monotonic_us();
    let start_us = arguments.start_unix_s.map_or(ready_us, |start_s| {
        convert_to_us(start_s.into()).saturating_sub(offset_us)
    });
    ensure!(
        start_us >= ready_us,
        "start_unix_s={} is before the end of start-up at unix_s={}",
        arguments.start_unix_s.unwrap_or(0),
        (ready_us + offset_us) / 1_000_000
    );
    generator.begin_measurement(start_us)?;
    let end_us = start_us + convert_to_us(scenario.duration_s);
    // A signal ends the measurement early, and keeps what was recorded.
    while let Some(remaining_us) = end_us
        .checked_sub(read_monotonic_us())
        .filter(|_| !interrupt.is_raised())
    {
        generator.get_progress()?;
        thread::sleep(Duration::from_micros(remaining_us.min(200_000)));
    }
    let mut load = generator.finish(Duration::from_secs_f64(scenario.drain_s))?;
    shift_times(&mut load, offset_us);
    ShareResult {
        format_version: FormatVersion,
        share,
        outages: Vec::new(),
        load: &load,
    }
    .save(history_directory)?;
    let mut report = Report::new(&load, &[]);
    report.warnings.push(format!(
        "the history is unchecked: run `vumara-harness check {}`",
        history_directory.display()
    ));
    report.publish(None)
}

fn shift_times(load: &mut LoadResult, offset_us: u64) {
    load.start_us += offset_us;
    load.end_us += offset_us;
    for WaitLog { slots } in load.get_logs_mut() {
        let shifted = std::mem::take(slots)
            .into_iter()
            .map(|(start_us, mut slot)| {
                slot.last_completion_us += offset_us;
                (start_us + offset_us, slot)
            });
        *slots = shifted.collect();
    }
}
