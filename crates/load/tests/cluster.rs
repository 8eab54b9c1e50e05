//! The load generator against real replicas, judged by the history checker.

#[path = "../../client/tests/support/replicas.rs"]
mod replicas;

use std::time::{Duration, Instant};

use replicas::LocalCluster;
use vumara_authority::Parameters;
use vumara_client::read_monotonic_us;
use vumara_history::{CheckOptions, Header, History, check_history};
use vumara_layout::{GeneratorConfig, generate_layout};
use vumara_load::{
    Isolation, LoadConfig, LoadGenerator, LoadResult, LoadStep, PartialReach, Phase, Progress,
    Share, StopAll,
};
use vumara_protocol::ReplicaId;

const TIMEOUT: Duration = Duration::from_secs(120);
const TRAIN_COUNT: u32 = 12;
const SENSOR_COUNT: u32 = 200;

fn create_cluster() -> (LocalCluster, LoadConfig) {
    create_cluster_with_parameters(Parameters::default())
}

fn create_cluster_with_parameters(parameters: Parameters) -> (LocalCluster, LoadConfig) {
    let sizes = GeneratorConfig {
        train_count: TRAIN_COUNT,
        sensor_count: SENSOR_COUNT,
        ..Default::default()
    };
    let cluster = LocalCluster::create(generate_layout(&sizes).unwrap(), TRAIN_COUNT, parameters);
    let directory = &cluster.directory;
    let config = LoadConfig {
        motion_speedup: 20.0,
        trains_per_connection: 4,
        history_directory: Some(directory.0.join("history")),
        ..LoadConfig::new(
            directory.get_cluster_file(),
            directory.get_provisioning_file(),
        )
    };
    (cluster, config)
}

fn wait_until(generator: &mut LoadGenerator, condition: impl Fn(&Progress) -> bool) {
    let started = Instant::now();
    loop {
        let progress = generator.get_progress().unwrap();
        if condition(&progress) {
            return;
        }
        assert!(started.elapsed() < TIMEOUT, "progress={progress:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Measures for at least 4 s, and until `condition` holds.
fn measure_load(mut generator: LoadGenerator, condition: impl Fn(&Progress) -> bool) -> LoadResult {
    wait_until(&mut generator, |progress| progress.is_ready);
    generator
        .begin_measurement(read_monotonic_us() + 500_000)
        .unwrap();
    std::thread::sleep(Duration::from_millis(4500));
    wait_until(&mut generator, condition);
    let result = generator.finish(TIMEOUT).unwrap();
    for log in [&result.requests, &result.reports, &result.commands] {
        let summary = log.summarize(|_, _| true);
        assert_eq!(summary.answered, summary.offered);
    }
    assert_eq!(
        (result.railway.collision_count, &result.violations[..]),
        (0, &[][..])
    );
    result
}

fn has_moved(progress: &Progress) -> bool {
    progress.blocks_entered > 0
}

fn assert_history_is_valid(cluster: &LocalCluster) {
    let (config, directory) = (&cluster.config, cluster.directory.0.join("history"));
    let header = Header::new(config, config.load_layout().unwrap());
    header.save(&directory).unwrap();
    let options = CheckOptions {
        deadline_us: None,
        max_pass_bytes: 4096,
        ..CheckOptions::default()
    };
    let report = check_history(&History::load(&directory).unwrap(), &options).unwrap();
    assert_eq!(
        report.violation_count, 0,
        "violations={:?}",
        report.violations
    );
}

#[test]
fn second_run_resumes_the_railway_after_a_restart_of_the_cluster() {
    let (mut cluster, mut config) = create_cluster();
    config.dispatcher_interval_ms = Some(50);
    config.thread_count = Some(2);
    for phase in [Phase::Uniform, Phase::Synchronized] {
        let generator = LoadGenerator::start(LoadConfig {
            phase,
            ..config.clone()
        })
        .unwrap();
        cluster.start_replicas();
        let result = measure_load(generator, has_moved);
        cluster.stop_replicas();
        let count_inputs = |log: &vumara_load::WaitLog| log.summarize(|_, _| true).offered;
        assert!(count_inputs(&result.reports) >= u64::from(SENSOR_COUNT));
        assert!(count_inputs(&result.commands) > 0);
        assert!(result.history_files.iter().all(|path| path.exists()));
        if phase == Phase::Synchronized {
            // Outside the synchronized tick, a train only releases a block that it has left.
            let is_on_tick = |start_us: u64| start_us.is_multiple_of(2_000_000);
            let (periodic, releases) = (result.requests.slots.iter())
                .partition::<Vec<_>, _>(|(start_us, _)| is_on_tick(**start_us));
            let tick_count = (result.end_us - 1) / 2_000_000 - (result.start_us - 1) / 2_000_000;
            assert_eq!(periodic.len() as u64, tick_count);
            assert!((periodic.iter()).all(|(_, slot)| slot.offered >= u64::from(TRAIN_COUNT)));
            let release_count: u64 = releases.iter().map(|(_, slot)| slot.offered).sum();
            assert!(release_count <= result.railway.blocks_entered);
        }
    }
    assert_history_is_valid(&cluster);
}

#[test]
fn emulated_network_delays_and_isolates_devices() {
    let (mut cluster, mut config) = create_cluster();
    let list_replicas = |count| ReplicaId::all().take(count).collect::<Vec<_>>();
    config.device_round_trip_ms = 30.0;
    config.partial_reach = Some(PartialReach {
        connection_set_count: 2,
        replicas: list_replicas(3),
    });
    config.isolations = vec![Isolation {
        keeps_local_devices: false,
        area: 0,
        replicas: list_replicas(5),
        at_s: 0.5,
        duration_s: Some(2.0),
    }];
    config.load_steps = vec![LoadStep {
        at_s: 0.0,
        factor: 4.0,
    }];
    cluster.start_replicas();
    let mut generator = LoadGenerator::start(config).unwrap();
    wait_until(&mut generator, |progress| {
        progress.connected_counts == [5, 5, 5, 3, 3, 3, 3]
    });
    let result = measure_load(generator, has_moved);

    let slots = &result.reports.slots;
    assert!(slots.values().all(|slot| slot.histogram.0[0].0 >= 30_000));
    let (isolated_us, healed_us) = (result.start_us + 500_000, result.start_us + 2_500_000);
    assert!(
        slots
            .range(isolated_us..healed_us)
            .all(|(_, slot)| slot.last_completion_us > healed_us)
    );
    assert!(result.reports.summarize(|_, _| true).offered >= 7 * u64::from(SENSOR_COUNT));
    assert!(result.dropped_byte_count > 0 && result.replicas[0].connection_failure_count > 0);
    assert_history_is_valid(&cluster);
}

#[test]
fn trains_pass_a_stuck_sensor_and_rescue_a_failed_train_without_a_collision() {
    let (mut cluster, mut config) = create_cluster_with_parameters(Parameters {
        permission_lifetime_ms: 6000,
        removal_wait_ms: 7000,
        ..Parameters::default()
    });
    (config.stuck_sensor_interval_ms, config.rescue_interval_ms) = (Some(3000), Some(100));
    (config.motion_speedup, config.thread_count) = (100.0, Some(1));
    cluster.start_replicas();
    let result = measure_load(LoadGenerator::start(config).unwrap(), |progress| {
        progress.passed_sensor_count > 0 && progress.rescued_train_count > 0
    });
    assert!(result.passed_sensor_count > 0 && result.rescued_train_count > 0);
    assert_history_is_valid(&cluster);
}

#[test]
fn handovers_and_stops_take_effect_and_every_stop_is_lifted() {
    let (mut cluster, mut config) = create_cluster();
    (config.stop_interval_ms, config.motion_speedup) = (Some(200), 10.0);
    config.thread_count = Some(1);
    config.stop_alls = vec![StopAll {
        at_s: 3.0,
        duration_s: 600.0,
    }];
    cluster.start_replicas();
    let mut generator = LoadGenerator::start(config.clone()).unwrap();
    wait_until(&mut generator, |progress| {
        progress.handover_count > 0 && progress.permitted_train_count == 12
    });
    generator.begin_measurement(read_monotonic_us()).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    wait_until(&mut generator, |it| it.permitted_train_count == 0);
    let result = generator.finish(TIMEOUT).unwrap();
    let summarize = |log: &vumara_load::WaitLog| log.summarize(|_, _| true);
    let (stops, stop_all) = (summarize(&result.stops), summarize(&result.stop_all));
    assert!(stops.answered > 0 && stops.p50_ms > 0.0, "stops={stops:?}");
    assert_eq!((stop_all.offered, stop_all.answered), (12, 12));
    assert!(result.violations.is_empty() && result.railway.distance_m > 0);

    (config.stop_interval_ms, config.stop_alls) = (None, Vec::new());
    let mut generator = LoadGenerator::start(config).unwrap();
    wait_until(&mut generator, |it| it.permitted_train_count == 12);
    generator.finish(TIMEOUT).unwrap();
    assert_history_is_valid(&cluster);
}

#[test]
fn shares_cover_every_device_once_whatever_their_thread_counts() {
    let (_cluster, config) = create_cluster();
    let count_devices = |(index, thread_count)| {
        let share = Share { index, count: 2 };
        let config = LoadConfig {
            share,
            thread_count: Some(thread_count),
            ..config.clone()
        };
        LoadGenerator::start(config)
            .unwrap()
            .get_progress()
            .unwrap()
            .device_count
    };
    let device_count: u64 = [(0, 1), (1, 3)].map(count_devices).iter().sum();
    assert_eq!(device_count, u64::from(TRAIN_COUNT + SENSOR_COUNT));
}

#[test]
fn invalid_settings_and_failed_children_are_named() {
    let (_cluster, config) = create_cluster();
    let cases = [
        (
            LoadConfig {
                train_count: Some(13),
                ..config.clone()
            },
            "train_count=13",
        ),
        (
            LoadConfig {
                sensors_per_connection: 0,
                ..config.clone()
            },
            "sensors_per_connection=0",
        ),
        (
            LoadConfig {
                initial_load_factor: f64::NAN,
                ..config.clone()
            },
            "initial_load_factor=NaN",
        ),
        (
            LoadConfig {
                motion_speedup: -1.0,
                ..config.clone()
            },
            "motion_speedup=-1",
        ),
        (
            LoadConfig {
                share: Share { index: 1, count: 1 },
                ..config.clone()
            },
            "share.index=1",
        ),
    ];
    for (config, expected) in cases {
        let message = LoadGenerator::start(config).err().unwrap().to_string();
        assert!(message.contains(expected), "message={message}");
    }
    let create_command = || {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", "read assignment; exit 3"]);
        command
    };
    let message = LoadGenerator::spawn(config, &create_command)
        .err()
        .unwrap()
        .to_string();
    assert!(message.contains("exit status: 3"), "message={message}");
}
