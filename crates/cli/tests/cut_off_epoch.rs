//! The recorded history of a recovery whose lost replicas were only cut off, and go on granting.

mod support;

use std::path::Path;

use support::{BINARY, BLOCK_COUNT, LocalCluster, reserve_base_address, run_vumara, wait_until};
use vumara_authority::{
    BlockId, Layout, Parameters, Request, RestrictionId, SegmentId, SensorState,
};
use vumara_client::{
    Client, DeviceHandle, Event, SensorHandle, TrainHandle, Transport, read_monotonic_us,
};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_history::{
    CheckOptions, Header, History, Promise, Recorder, Recovery, Stream, check_history,
};
use vumara_launcher::{ChildProcess, PortReservations, Signal, build_replica_command};
use vumara_protocol::ReplicaMask;

const STEP_US: u64 = 20_000;

/// Devices that reach one epoch. Each train stands at its end of the line.
struct Devices {
    client: Client,
    transport: Transport,
    recorder: Recorder,
    sensors: Vec<SensorHandle>,
    /// With the path to the other train.
    train: Option<(TrainHandle, Vec<SegmentId>)>,
}

impl Devices {
    /// Without `train_index`, it has all sensors.
    fn connect(
        config: &ClusterConfig,
        files: &ClusterDirectory,
        train_index: Option<usize>,
    ) -> Self {
        let (cluster, digest) = (config.to_cluster(), &config.layout_digest.0);
        let mut client = Client::new(cluster, &config.parameters, digest, rand::random());
        let group = client.add_group(ReplicaMask::ALL);
        let read_keys = |path: &Path| read_device_keys(path, config.cluster_id).unwrap();
        let train = train_index.map(|index| {
            let keys = read_keys(&files.get_train_key_file()).remove(index);
            let path = (0..BLOCK_COUNT - 1).map(|it| [2 * it, 2 * (BLOCK_COUNT - it) - 1][index]);
            (
                client.add_train(group, keys).unwrap(),
                path.map(SegmentId).collect(),
            )
        });
        let sensor_keys = read_keys(&files.get_sensor_key_file()).into_iter();
        let sensors = (sensor_keys.filter(|_| train.is_none()))
            .map(|keys| client.add_sensor(group, keys).unwrap())
            .collect();
        let mut recorder = Recorder::in_memory();
        recorder.set_epoch(config.epoch);
        let transport = Transport::new(config.get_device_addresses()).unwrap();
        Self {
            client,
            transport,
            recorder,
            sensors,
            train,
        }
    }

    /// Lets each device that has its answer send again. The train asks for `block_count` blocks.
    fn run_step(&mut self, block_count: usize) {
        let (now, client) = (read_monotonic_us(), &mut self.client);
        for (block, &sensor) in (0..).zip(&self.sensors) {
            let is_occupied = [0, BLOCK_COUNT - 1].contains(&block);
            let state = [SensorState::Clear, SensorState::Occupied][usize::from(is_occupied)];
            if !client.has_outstanding_input(DeviceHandle::Sensor(sensor)) {
                client.report_state(now, sensor, state);
            }
        }
        if let Some((train, path)) = &self.train
            && !client.has_outstanding_input(DeviceHandle::Train(*train))
        {
            let reply = client.get_train_reply(*train);
            let request = match reply.is_some_and(|it| !it.authority.is_empty()) {
                true => Request::Move {
                    path: path[..block_count].to_vec(),
                    marks: u64::MAX,
                },
                false => Request::Register {
                    path: path[..1].to_vec(),
                },
            };
            client.send_request(now, *train, &request).unwrap();
        }
        while read_monotonic_us() < now + STEP_US {
            self.record_events();
            (self.transport.run_once(&mut self.client, now + STEP_US)).unwrap();
        }
        self.record_events();
    }

    fn record_events(&mut self) {
        let (now, recorder) = (read_monotonic_us(), &mut self.recorder);
        while let Some(event) = self.client.poll_event() {
            match event {
                Event::Sent { input, .. } => recorder.record_input(&input, now, now),
                Event::Acknowledged {
                    input,
                    acknowledgement,
                    ..
                } => recorder.record_acknowledgement(&input, &acknowledgement, now),
                Event::Answered { certificate, .. } => {
                    recorder.record_certificate(&certificate, now)
                }
                _ => {}
            }
        }
    }

    fn count_permitted_blocks(&self) -> usize {
        let (train, path) = self.train.as_ref().unwrap();
        (self
            .client
            .get_permitted_blocks(read_monotonic_us(), *train, &path[..1]))
        .len()
    }

    fn finish(self) -> Stream {
        self.recorder.finish(read_monotonic_us()).unwrap()
    }
}

#[track_caller]
fn run_line(directory: &Path, line: &str, expected_status: i32) {
    let output = run_vumara(directory, line.split(' '));
    assert_eq!(
        output.status.code(),
        Some(expected_status),
        "{line}: {output:?}"
    );
}

/// Starts an epoch from the evidence of replicas 0 and 1, at addresses that no old replica knows.
fn start_next_epoch(cluster: &mut LocalCluster, ports: &mut PortReservations) -> Vec<ChildProcess> {
    let root = &cluster.directory.0.clone();
    let mut line = "recover --cluster . --output epoch-1 --accept-data-loss".to_owned();
    for index in 0..2 {
        cluster.stop_replica(index, Signal::KILL);
        line += &format!(" replica-{index}/data");
    }
    line.extend((0..7).map(|index| format!(" --address={index}={}", reserve_base_address(ports))));
    line.extend((0..2).map(|index| format!(" --renew-replica={index}")));
    run_line(root, &line, 0);
    let start_replica = |index| {
        let config = format!("new-{index}/replica.toml");
        run_line(
            root,
            &format!("recover install --config {config} epoch-1/replica-{index}"),
            0,
        );
        let command = build_replica_command(Path::new(BINARY), &root.join(config));
        ChildProcess::spawn(command, &root.join(format!("new-{index}/log")), &[]).unwrap()
    };
    (0..7).map(start_replica).collect()
}

#[test]
fn two_epochs_that_both_answer_never_permit_one_block_to_two_trains() {
    run_both_epochs(false);
}

#[test]
#[should_panic(expected = "both trains are permitted one block")]
fn a_passage_of_the_old_epoch_admits_no_train_to_a_block_that_the_new_one_permits() {
    run_both_epochs(true);
}

/// With `has_passage`, the old epoch also admits the westbound train on sight to the next block.
fn run_both_epochs(has_passage: bool) {
    let parameters = Parameters {
        permission_lifetime_ms: 5_000,
        removal_wait_ms: 6_000,
        ..Parameters::default()
    };
    let layout = Layout::straight_line(BLOCK_COUNT);
    let mut cluster = LocalCluster::create_with_parameters(layout, 2, parameters);
    let (old, files) = (cluster.config.clone(), cluster.directory.clone());
    cluster.start_replicas(0..7);
    let [mut sensors, mut eastbound, mut westbound] =
        [None, Some(0), Some(1)].map(|it| Devices::connect(&old, &files, it));
    wait_until("both trains are registered", || {
        for devices in [&mut sensors, &mut eastbound, &mut westbound] {
            devices.run_step(1);
        }
        eastbound.count_permitted_blocks() + westbound.count_permitted_blocks() == 2
    });

    if has_passage {
        let block = BlockId(BLOCK_COUNT - 2);
        let name = old.load_layout().unwrap().block_name(block).to_string();
        for (index, expected_status) in [(0, 4), (1, 0)] {
            let options = format!("--cluster . --dispatcher {index} --timeout-s 60");
            let line = format!("dispatch {options} permit-passage 1 --speed-kmh 20 {name}");
            run_line(&files.0, &line, expected_status);
        }
    }

    let mut ports = PortReservations::default();
    let _processes = start_next_epoch(&mut cluster, &mut ports);
    let new = ClusterConfig::load_installed(&files.0.join("epoch-1")).unwrap();
    let mut streams = vec![eastbound.finish()];
    let mut eastbound = Devices::connect(&new, &files, Some(0));
    let lift_us = read_monotonic_us();
    // Without a serial, a lift that waits for the replicas' start may be older than the stop.
    for (index, expected_status) in [(0, 4), (1, 0)] {
        let options = format!("--cluster epoch-1 --keys devices/dispatcher-{index}.keys");
        run_line(
            &files.0,
            &format!(
                "dispatch {options} --timeout-s 60 lift {} --serial 1.0",
                u32::MAX
            ),
            expected_status,
        );
    }
    wait_until(
        "the old epoch grants the line, and the new one has no hold",
        || {
            for devices in [&mut sensors, &mut eastbound, &mut westbound] {
                devices.run_step(7);
            }
            (
                eastbound.count_permitted_blocks(),
                westbound.count_permitted_blocks(),
            ) == (1, 7)
        },
    );

    // The westbound train never learns of the recovery.
    streams.push(std::mem::replace(&mut sensors, Devices::connect(&new, &files, None)).finish());
    wait_until("the new epoch grants the line", || {
        for devices in [&mut sensors, &mut eastbound, &mut westbound] {
            devices.run_step(7);
        }
        let counts = [&eastbound, &westbound].map(Devices::count_permitted_blocks);
        assert!(
            counts[0] + counts[1] <= BLOCK_COUNT as usize,
            "both trains are permitted one block: {counts:?}"
        );
        counts[0] == 7
    });
    streams.extend([sensors, eastbound, westbound].map(Devices::finish));

    let history = History::new(Header::new(&old, old.load_layout().unwrap()), streams).unwrap();
    let list_violations = |may_have_lost_answers| {
        let options = CheckOptions {
            deadline_us: None,
            excluded_intervals: Vec::from_iter(Some(0..u64::MAX)),
            recoveries: vec![Recovery {
                epoch: new.epoch,
                public_keys: new.get_public_keys(),
                last_kept_height: new.genesis.batch.height,
                may_have_lost_answers,
                stop_order: RestrictionId(u32::MAX),
                on_sight_stops: Vec::new(),
                unrecorded_lift_us: Some(lift_us),
            }],
            ..CheckOptions::default()
        };
        check_history(&history, &options).unwrap().violations
    };
    assert_eq!(list_violations(true), []);
    assert_eq!(list_violations(false)[0].promise, Promise::Durability);
}
