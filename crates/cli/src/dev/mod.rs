//! `vumara dev`: a local cluster or network under the simulated railway.

mod display;
mod observer;
mod setup;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use vumara_client::read_monotonic_us;
use vumara_launcher::{Interrupt, Replicas};
use vumara_load::{LoadConfig, LoadGenerator};

pub use self::setup::Arguments;
use display::Display;
use observer::{DashboardProcess, start_dashboard};
use setup::LocalRailway;

use crate::diagnostic::{get_output_error, get_stdout};

/// Keeps every process far below a limit of 1,024 open files.
const CONNECTION_SETS_PER_CLASS: u32 = 4;
const TICK: Duration = Duration::from_millis(50);
const DISPLAY_INTERVAL: Duration = Duration::from_secs(1);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

pub fn run(arguments: Arguments) -> Result<()> {
    let interrupt = Interrupt::install()?;
    let cluster = LocalRailway::open(&arguments)?;
    let mut display = Display::new(get_stdout(), cluster.directories.len());
    display.print_introduction(&cluster)?;
    let directory = &cluster.directories[0];
    let mut replicas = Replicas::start(&std::env::current_exe()?, &cluster.directories)?;
    let mut observers = start_dashboard(&cluster)?;
    display.print_message(&format!("Dashboard: http://{}/", cluster.dashboard_address))?;
    let mut generator = LoadGenerator::start(LoadConfig {
        network_file: cluster.network_file.clone(),
        train_count: Some(cluster.train_count),
        motion_speedup: arguments.motion_speedup.into(),
        trains_per_connection: cluster.train_count.div_ceil(CONNECTION_SETS_PER_CLASS),
        sensors_per_connection: cluster.sensor_count.div_ceil(CONNECTION_SETS_PER_CLASS),
        send_interval_us: Some(cluster.tick_interval_us / 2),
        expects_takeovers: true,
        ..LoadConfig::new(
            directory.get_cluster_file(),
            directory.get_provisioning_file(),
        )
    })
    .context("cannot start the simulated railway")?;

    let launch_time = Instant::now();
    loop {
        replicas.check_running()?;
        let progress = generator.get_progress()?;
        if progress.is_ready {
            display.begin_measurement(&progress, launch_time.elapsed())?;
            break;
        }
        if interrupt.is_raised() {
            return Ok(());
        }
        ensure!(
            launch_time.elapsed() < STARTUP_TIMEOUT,
            "only ready_device_count={} of device_count={} after timeout={STARTUP_TIMEOUT:?}: see the logs in {}",
            progress.ready_device_count,
            progress.device_count,
            cluster.path.display()
        );
        thread::sleep(TICK);
    }

    generator.begin_measurement(read_monotonic_us())?;
    let start = Instant::now();
    let duration = arguments
        .duration_s
        .map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
    let mut display_time = DISPLAY_INTERVAL;
    while !interrupt.is_raised() && get_output_error().is_none() && start.elapsed() < duration {
        thread::sleep(TICK);
        for message in replicas
            .restart_exited()?
            .into_iter()
            .chain(observers.iter_mut().filter_map(DashboardProcess::poll_exit))
        {
            display.print_message(&message)?;
        }
        if start.elapsed() >= display_time {
            display_time = Duration::from_secs(start.elapsed().as_secs()) + DISPLAY_INTERVAL;
            display.print_progress(
                start.elapsed(),
                &generator.get_progress()?,
                replicas.count_running(),
            )?;
        }
    }
    let result = generator.finish(DRAIN_TIMEOUT)?;
    replicas.stop();
    display.print_summary(&result)?;
    let collision_count = result.railway.collision_count;
    ensure!(
        collision_count == 0,
        "trains collided: collision_count={collision_count}"
    );
    let derailment_count = result.railway.derailment_count;
    ensure!(
        derailment_count == 0,
        "trains derailed: derailment_count={derailment_count}"
    );
    Ok(())
}
