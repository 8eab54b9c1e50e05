//! Configures and starts the load generator for a scenario.

mod share;
mod standalone;

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use vumara_config::ClusterConfig;
use vumara_history::Header;
use vumara_launcher::{Interrupt, supervise_command};
use vumara_layout::Layout;
use vumara_load::{Interval, Isolation, LoadConfig, LoadGenerator, PartialReach, RadioFlood};

use crate::deployment::Deployment;
use crate::report::outage::ScheduleClock;
use crate::scenario::{FaultKind, MAX_DURATION_S, Occurrence, Scenario};

pub use share::{ShareResult, merge_shares, read_share};
pub use standalone::{LoadArguments, run_load};

const DEFAULT_RADIO_FLOOD_BYTES_PER_S: u64 = 10_000;

pub fn build_load_config(
    scenario: &Scenario,
    deployment: &Deployment,
    history_directory: &Path,
) -> LoadConfig {
    let (connections, directory) = (&scenario.connections, &deployment.areas[0].directory);
    let get_fault = |occurrence: &Occurrence| &scenario.faults[occurrence.fault_index];
    let isolations = (deployment.areas.iter())
        .flat_map(|area| area.expand_faults(scenario))
        .filter(|occurrence| get_fault(occurrence).isolate_devices)
        .map(|occurrence| Isolation {
            area: get_fault(&occurrence).area,
            replicas: occurrence.replicas.iter().collect(),
            keeps_local_devices: get_fault(&occurrence).keep_local_devices,
            at_s: occurrence.start_s,
            duration_s: occurrence
                .end_s
                .filter(|&end_s| end_s <= scenario.duration_s)
                .map(|end_s| end_s - occurrence.start_s),
        });
    let radio_floods = (deployment.areas.iter())
        .flat_map(|area| area.expand_faults(scenario))
        .filter(|occurrence| get_fault(occurrence).kind == FaultKind::FloodRadios)
        .map(|occurrence| RadioFlood {
            area: get_fault(&occurrence).area,
            replicas: occurrence.replicas.iter().collect(),
            interval: Interval {
                at_s: occurrence.start_s,
                duration_s: get_fault(&occurrence).duration_s.unwrap_or(MAX_DURATION_S),
            },
            bytes_per_s: get_fault(&occurrence)
                .bytes_per_s
                .unwrap_or(DEFAULT_RADIO_FLOOD_BYTES_PER_S),
        });
    let failing_areas = deployment.areas.iter().filter(|area| {
        let mut occurrences = area.expand_faults(scenario);
        occurrences.retain(|occurrence| !get_fault(occurrence).keep_local_devices);
        occurrences
            .iter()
            .any(|it| get_fault(it).kind == FaultKind::Recover)
            || !(area.find_outages(scenario, &occurrences, &ScheduleClock::new(0))).is_empty()
    });
    LoadConfig {
        network_file: (deployment.is_network()).then(|| deployment.directory.clone()),
        failing_areas: failing_areas.map(|area| area.index).collect(),
        seed: scenario.seed,
        train_count: Some(scenario.railway.train_count),
        motion_speedup: scenario.railway.motion_speedup,
        phase: scenario.railway.phase,
        trains_per_connection: connections.trains_per_connection,
        sensors_per_connection: scenario.get_sensors_per_connection(),
        uses_notifications: connections.uses_notifications,
        thread_count: scenario.load.thread_count,
        send_interval_us: scenario.load.send_interval_us,
        device_round_trip_ms: scenario.network.device_round_trip_ms,
        radios: scenario.radios.iter().map(|it| it.0.clone()).collect(),
        radio_floods: radio_floods.collect(),
        trackside_link: scenario.trackside_link.map(|it| it.0),
        isolations: isolations.collect(),
        partial_reach: (connections.partial_reach_count > 0).then(|| PartialReach {
            connection_set_count: connections.partial_reach_count,
            replicas: connections.partial_reach_replicas.clone(),
        }),
        load_steps: scenario.load.steps.clone(),
        dispatcher_interval_ms: scenario.load.dispatcher_interval_ms,
        stuck_sensor_interval_ms: scenario.load.stuck_sensor_interval_ms,
        rescue_interval_ms: scenario.load.rescue_interval_ms,
        switch_failure_interval_ms: scenario.load.switch_failure_interval_ms,
        train_restart_interval_ms: scenario.load.train_restart_interval_ms,
        stop_interval_ms: scenario.get_stop_interval_ms(),
        stop_alls: scenario.load.stop_all.clone(),
        history_directory: Some(history_directory.to_owned()),
        ..LoadConfig::new(
            directory.get_cluster_file(),
            directory.get_provisioning_file(),
        )
    }
}

/// Describes the cluster for the history checker. Trains beyond the railway's, and the dispatchers
/// that make configuration changes, are not recorded.
pub fn build_header(
    scenario: &Scenario,
    cluster: &ClusterConfig,
    layout: Arc<Layout>,
    starts_at_genesis: bool,
) -> Header {
    let roster = cluster.roster;
    let spare_trains = roster.sensor_count + scenario.railway.train_count
        ..roster.sensor_count + roster.train_count;
    let has_changes = scenario.faults.iter().any(|fault| fault.kind.is_change());
    let operator_count = u32::from(has_changes) * crate::run::OPERATOR_DISPATCHER_COUNT;
    let operators = spare_trains.end..spare_trains.end + operator_count;
    Header {
        starts_at_genesis,
        unrecorded_devices: [spare_trains, operators]
            .into_iter()
            .filter(|range| !range.is_empty())
            .collect(),
        ..Header::new(cluster, layout)
    }
}

/// Starts the history of each area in `history_directory`.
pub fn save_headers(
    scenario: &Scenario,
    deployment: &Deployment,
    history_directory: &Path,
    starts_at_genesis: bool,
) -> Result<()> {
    deployment.areas.iter().try_for_each(|area| {
        let layout = area.config.load_layout()?;
        let header = build_header(scenario, &area.config, layout, starts_at_genesis);
        Ok(header.save(&area.get_history_directory(history_directory))?)
    })
}

/// Starts the generator in as many child processes as the limit on open files requires.
pub fn spawn_generator(config: LoadConfig) -> Result<LoadGenerator> {
    let program = std::env::current_exe()?;
    let create_command = || {
        let mut command = Command::new(&program);
        command.arg("serve-load");
        supervise_command(&mut command, &[]);
        command
    };
    LoadGenerator::spawn(config, &create_command).context("cannot start the load generator")
}

/// Waits until every device is served and `is_cluster_ready` agrees.
pub fn wait_until_ready(
    generator: &mut LoadGenerator,
    scenario: &Scenario,
    interrupt: &Interrupt,
    mut is_cluster_ready: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs_f64(scenario.startup_timeout_s);
    loop {
        interrupt.check()?;
        let progress = generator.get_progress()?;
        let is_cluster_ready = is_cluster_ready()?;
        if progress.is_ready && is_cluster_ready {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "start-up exceeded startup_timeout_s={}: ready_device_count={} of device_count={}, \
             is_cluster_ready={is_cluster_ready}",
            scenario.startup_timeout_s,
            progress.ready_device_count,
            progress.device_count
        );
        thread::sleep(Duration::from_millis(50));
    }
}
