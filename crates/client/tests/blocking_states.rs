//! What the blocking clients keep across waits, revocations and changes, against real replicas.

#[path = "support/replicas.rs"]
mod replicas;

use std::thread;
use std::time::{Duration, Instant};

use replicas::LocalCluster;
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    BlockId, Command, CommandReply, Detection, Device, Layout, Parameters, Request, Restriction,
    RestrictionId, SegmentId,
};
use vumara_client::{ClientError, DispatcherClient, SensorClient, ServiceConfig, TrainClient};
use vumara_config::ProvisioningKeys;
use vumara_protocol::{DeviceClass, DeviceId, DeviceKeys};

const TIMEOUT: Duration = Duration::from_secs(120);
const BLOCK_COUNT: u32 = 4;

struct Fixture {
    cluster: LocalCluster,
    service: ServiceConfig,
    secrets: ProvisioningKeys,
}

impl Fixture {
    fn new(report_interval_ms: u64, report_max_age_ms: u64) -> Self {
        let parameters = Parameters {
            report_interval_ms,
            report_max_age_ms,
            ..Default::default()
        };
        let mut cluster = LocalCluster::create(Layout::straight_line(BLOCK_COUNT), 1, parameters);
        cluster.start_replicas();
        let (service, file) = (
            ServiceConfig::from(&cluster.config),
            cluster.directory.get_provisioning_file(),
        );
        Self {
            secrets: ProvisioningKeys::load(&file, service.cluster.id).unwrap(),
            cluster,
            service,
        }
    }

    fn derive_keys(&self, device: u32, generation: u16) -> DeviceKeys {
        self.secrets.derive_keys(DeviceId(device), generation)
    }

    fn create_sensors(&self, blocks: &[u32]) -> SensorClient {
        let keys = blocks.iter().map(|&block| self.derive_keys(block, 0));
        SensorClient::new(&self.service, keys).unwrap()
    }

    fn connect_dispatcher(&self, index: u32) -> DispatcherClient {
        let keys = self.derive_keys(BLOCK_COUNT + 1 + index, 0);
        DispatcherClient::connect(&self.service, keys, TIMEOUT).unwrap()
    }

    fn read_detection(&self, block: BlockId) -> Detection {
        query_detection(&mut self.connect_dispatcher(0), block)
    }
}

fn query_detection(dispatcher: &mut DispatcherClient, block: BlockId) -> Detection {
    let answer = dispatcher.send_command(&Command::ShowBlock { block }, TIMEOUT);
    get_detection(answer.unwrap().reply)
}

fn get_detection(reply: CommandReply) -> Detection {
    match reply {
        CommandReply::Block { detection, .. } => detection,
        reply => panic!("reply={reply:?}"),
    }
}

#[test]
fn state_that_is_set_under_revoked_keys_executes_before_a_wait_succeeds() {
    let fixture = Fixture::new(2_000, 8_000);
    let mut sensors = fixture.create_sensors(&[0, 1]);
    // The first state is set before the client knows of the revocation, and the second after.
    for (block, later_state) in [(BlockId(0), None), (BlockId(1), Some(Occupied))] {
        sensors.set_state(block, Clear).unwrap();
        let revoke = Command::RevokeKeys {
            device: Device::Sensor(block),
        };
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        for index in 0..2 {
            (fixture
                .connect_dispatcher(index)
                .send_command(&revoke, TIMEOUT))
            .unwrap();
        }
        let first_state = later_state.map_or(Occupied, |_| Disturbed);
        sensors.set_state(block, first_state).unwrap();
        for _ in 0..2 {
            let result = sensors.wait_until_acknowledged(TIMEOUT);
            assert!(
                matches!(result, Err(ClientError::KeysRevoked(_))),
                "result={result:?}"
            );
        }
        if let Some(state) = later_state {
            sensors.set_state(block, state).unwrap();
        }
        sensors
            .replace_keys(fixture.derive_keys(block.0, 1))
            .unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        assert_eq!(fixture.read_detection(block), Detection::Occupied);
    }
}

#[test]
fn wait_ends_when_a_key_rotation_abandons_a_clear_from_before_a_takeover() {
    let fixture = Fixture::new(2_000, 8_000);
    let [mut sensors, mut successor] = [(); 2].map(|()| fixture.create_sensors(&[0]));
    for gateway in [&mut sensors, &mut successor] {
        gateway.set_state(BlockId(0), Occupied).unwrap();
        gateway.wait_until_acknowledged(TIMEOUT).unwrap();
    }
    sensors.set_state(BlockId(0), Clear).unwrap();
    sensors.replace_keys(fixture.derive_keys(0, 1)).unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    assert_eq!(fixture.read_detection(BlockId(0)), Detection::Occupied);
}

#[test]
fn repeated_occupied_executes_before_a_wait_succeeds_after_a_takeover() {
    let fixture = Fixture::new(20_000, 60_000);
    for index in 0..BLOCK_COUNT {
        let (block, generation, is_set_first) = (BlockId(index), index as u16 % 2, index < 2);
        let [mut sensors, mut successor] = [(); 2].map(|()| fixture.create_sensors(&[index]));
        for (gateway, state) in [(&mut sensors, Occupied), (&mut successor, Clear)] {
            gateway.set_state(block, state).unwrap();
            gateway.wait_until_acknowledged(TIMEOUT).unwrap();
        }
        if is_set_first {
            sensors.set_state(block, Occupied).unwrap();
        }
        (sensors.replace_keys(fixture.derive_keys(index, generation))).unwrap();
        if !is_set_first {
            sensors.set_state(block, Occupied).unwrap();
        }
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        assert_eq!(
            fixture.read_detection(block),
            Detection::Occupied,
            "block={index}"
        );
    }
}

#[test]
fn clear_from_before_a_first_session_counts_only_once_it_is_observed_again() {
    let fixture = Fixture::new(30_000, 60_000);
    let (layout, keys) = (
        Layout::straight_line(BLOCK_COUNT),
        fixture.derive_keys(BLOCK_COUNT, 0),
    );
    let mut train = TrainClient::connect(&fixture.service, &layout, keys, TIMEOUT).unwrap();
    let mut first_sensor = fixture.create_sensors(&[0]);
    first_sensor.set_state(BlockId(0), Occupied).unwrap();
    first_sensor.wait_until_acknowledged(TIMEOUT).unwrap();
    let path = vec![SegmentId(0)];
    train
        .send_request(&Request::Register { path }, TIMEOUT)
        .unwrap();
    for (index, is_set_again) in [(1, true), (2, false)] {
        let mut is_granted = || {
            let path = (0..=index).map(|block| SegmentId(2 * block)).collect();
            let request = Request::Move {
                path,
                marks: 1 << index,
            };
            let reply = train.send_request(&request, TIMEOUT).unwrap().reply;
            reply.authority.len() > index as usize
        };
        let [mut sensors, mut rival] = [(); 2].map(|()| fixture.create_sensors(&[index]));
        sensors.set_state(BlockId(index), Clear).unwrap();
        rival.set_state(BlockId(index), Occupied).unwrap();
        rival.wait_until_acknowledged(TIMEOUT).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        assert!(!is_granted(), "block={index}");
        if is_set_again {
            sensors.set_state(BlockId(index), Clear).unwrap();
            sensors.wait_until_acknowledged(TIMEOUT).unwrap();
            assert!(is_granted());
        } else {
            let start = Instant::now();
            while !is_granted() {
                assert!(start.elapsed() < TIMEOUT);
                sensors.run_for(Duration::from_millis(100)).unwrap();
            }
        }
    }
}

#[test]
fn abandoned_clear_executes_when_it_is_set_again() {
    let fixture = Fixture::new(30_000, 60_000);
    let mut dispatcher = fixture.connect_dispatcher(0);
    let [mut sensors, mut successor] = [(); 2].map(|()| fixture.create_sensors(&[0]));
    for gateway in [&mut sensors, &mut successor] {
        gateway.set_state(BlockId(0), Occupied).unwrap();
        gateway.wait_until_acknowledged(TIMEOUT).unwrap();
    }
    sensors.replace_keys(fixture.derive_keys(0, 0)).unwrap();
    for expected in [Detection::Occupied, Detection::Clear] {
        sensors.set_state(BlockId(0), Clear).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        assert_eq!(query_detection(&mut dispatcher, BlockId(0)), expected);
    }
}

#[test]
fn wait_for_a_repeated_occupied_succeeds_only_until_the_sensor_is_fenced() {
    let fixture = Fixture::new(30_000, 60_000);
    let [mut sensors, mut successor] = [(); 2].map(|()| fixture.create_sensors(&[0]));
    for _ in 0..2 {
        sensors.set_state(BlockId(0), Occupied).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    }
    successor.set_state(BlockId(0), Clear).unwrap();
    successor.wait_until_acknowledged(TIMEOUT).unwrap();
    sensors.set_state(BlockId(0), Occupied).unwrap();
    let result = sensors.wait_until_acknowledged(Duration::from_millis(500));
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "result={result:?}"
    );
}

#[test]
fn waits_that_time_out_delay_the_next_unchanged_report_by_one_interval() {
    let fixture = Fixture::new(2_000, 60_000);
    let mut sensors = fixture.create_sensors(&[0]);
    let (timeout, mut attempt_count) = (Duration::ZERO, 0);
    // An attempt ends early if a repetition is due, a wait succeeds, or fewer than 3 waits send.
    loop {
        attempt_count += 1;
        assert!(attempt_count <= 10, "no wait was delayed");
        sensors.set_state(BlockId(0), Occupied).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        let start = Instant::now();
        let mut is_timed_out = true;
        while start.elapsed() < Duration::from_secs(1) {
            sensors.set_state(BlockId(0), Occupied).unwrap();
            is_timed_out &= sensors.wait_until_acknowledged(timeout).is_err();
            thread::sleep(Duration::from_millis(5));
        }
        sensors.set_state(BlockId(0), Occupied).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        if is_timed_out && start.elapsed() >= Duration::from_secs(2) {
            break;
        }
    }
}

#[test]
fn resumed_query_waits_for_a_working_sensor() {
    let fixture = Fixture::new(30_000, 60_000);
    let mut sensors = fixture.create_sensors(&[0]);
    let mut dispatcher = fixture.connect_dispatcher(0);
    let query = Command::ShowBlock { block: BlockId(0) };
    // The first reply is `Unknown`, so the query is repeated until one of the calls times out.
    let result = dispatcher.send_command(&query, Duration::ZERO);
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "result={result:?}"
    );
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            sensors.set_state(BlockId(0), Occupied).unwrap();
            sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        });
        let reply = dispatcher.resume_command(TIMEOUT).unwrap().unwrap().reply;
        assert_eq!(get_detection(reply), Detection::Occupied);
    });
}

#[test]
fn resumed_query_of_a_silent_sensor_ends_although_each_call_times_out() {
    let fixture = Fixture::new(100, 800);
    let mut dispatcher = fixture.connect_dispatcher(0);
    let (query, start) = (Command::ShowBlock { block: BlockId(0) }, Instant::now());
    let mut result = dispatcher.send_command(&query, Duration::ZERO).map(Some);
    while let Err(ClientError::Timeout { .. }) = result {
        assert!(start.elapsed() < TIMEOUT);
        thread::sleep(Duration::from_millis(1));
        result = dispatcher.resume_command(Duration::ZERO);
    }
    let reply = result.unwrap().unwrap().reply;
    assert_eq!(get_detection(reply), Detection::Unknown);
}

#[test]
fn run_for_repeats_an_occupied_at_once_after_a_takeover() {
    let fixture = Fixture::new(30_000, 60_000);
    let mut dispatcher = fixture.connect_dispatcher(0);
    let [mut sensors, mut successor] = [(); 2].map(|()| fixture.create_sensors(&[0]));
    for (gateway, state) in [(&mut sensors, Occupied), (&mut successor, Clear)] {
        gateway.set_state(BlockId(0), state).unwrap();
        gateway.wait_until_acknowledged(TIMEOUT).unwrap();
    }
    // A slow wait postpones the repetition, and a query can overtake it.
    let is_repeated = (0..10).any(|_| {
        sensors.replace_keys(fixture.derive_keys(0, 0)).unwrap();
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
        sensors.run_for(Duration::from_millis(100)).unwrap();
        query_detection(&mut dispatcher, BlockId(0)) == Detection::Occupied
    });
    assert!(is_repeated);
}

#[test]
fn clear_expires_while_its_gateway_waits_for_another_sensor() {
    let fixture = Fixture::new(100, 800);
    let [mut sensors, mut successor] =
        [&[0, 1][..], &[1]].map(|blocks| fixture.create_sensors(blocks));
    sensors.set_state(BlockId(0), Clear).unwrap();
    for gateway in [&mut sensors, &mut successor] {
        gateway.set_state(BlockId(1), Clear).unwrap();
        gateway.wait_until_acknowledged(TIMEOUT).unwrap();
    }
    sensors.set_state(BlockId(1), Occupied).unwrap();
    thread::scope(|scope| {
        let wait = scope.spawn(|| sensors.wait_until_acknowledged(Duration::from_secs(3)));
        thread::sleep(Duration::from_secs(1));
        assert_eq!(fixture.read_detection(BlockId(0)), Detection::Unknown);
        assert!(matches!(
            wait.join().unwrap(),
            Err(ClientError::Timeout { .. })
        ));
    });
}

#[test]
fn unknown_is_returned_only_after_a_working_sensor_would_have_reported() {
    let (report_interval, timeout) = (Duration::from_secs(3), Duration::from_secs(2));
    let fixture = Fixture::new(3_000, 9_000);
    fixture.connect_dispatcher(0);
    let (query, first_start) = (Command::ShowBlock { block: BlockId(0) }, Instant::now());
    loop {
        let start = Instant::now();
        match fixture.connect_dispatcher(0).send_command(&query, timeout) {
            Ok(_) => return assert!(start.elapsed() > report_interval),
            Err(error) => assert!(first_start.elapsed() < TIMEOUT, "error={error}"),
        }
    }
}

#[test]
fn added_devices_start_from_the_original_cluster_file() {
    let fixture = Fixture::new(2_000, 8_000);
    let (config, service) = (&fixture.cluster.config, &fixture.service);
    let layout = Layout::straight_line(BLOCK_COUNT);
    let longer_layout = Layout::straight_line(BLOCK_COUNT + 1);
    let mut change = config.prepare_change(&layout, &longer_layout).unwrap();
    change.amendment.device_counts[1..]
        .iter_mut()
        .for_each(|count| *count += 1);
    let mut dispatchers = [0, 1].map(|index| fixture.connect_dispatcher(index));
    for dispatcher in &mut dispatchers {
        dispatcher.propose_change(&change, TIMEOUT).unwrap();
    }
    dispatchers[1].wait_for_change(TIMEOUT).unwrap();

    let roster = config
        .roster
        .grow_to(change.amendment.device_counts)
        .unwrap();
    let derive_keys = |class| fixture.derive_keys(roster.get_device_id(class).unwrap().0, 0);
    let (train, dispatcher) = (
        DeviceClass::Train(1),
        DeviceClass::Dispatcher(roster.dispatcher_count - 1),
    );
    TrainClient::connect(service, &layout, derive_keys(train), TIMEOUT).unwrap();
    DispatcherClient::connect(service, derive_keys(dispatcher), TIMEOUT).unwrap();
    let block = BlockId(roster.sensor_count - 1);
    let mut sensors =
        SensorClient::new(service, [derive_keys(DeviceClass::Sensor(block.0))]).unwrap();
    sensors.set_state(block, Occupied).unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    assert_eq!(fixture.read_detection(block), Detection::Occupied);
}

/// `is_permitted` tells whether the train may move while it is on some segments.
fn check_overrun_into_added_block(is_permitted: impl Fn(&TrainClient, &[SegmentId]) -> bool) {
    let fixture = Fixture::new(30_000, 60_000);
    let [layout, longer_layout] = [BLOCK_COUNT, BLOCK_COUNT + 1].map(Layout::straight_line);
    let keys = fixture.derive_keys(BLOCK_COUNT, 0);
    let mut train = TrainClient::connect(&fixture.service, &layout, keys, TIMEOUT).unwrap();
    let blocks = [3, 2, 1, 0].map(|offset| BLOCK_COUNT - offset);
    let [first, previous, last, added] = blocks.map(|block| SegmentId(2 * block));
    let mut sensors = fixture.create_sensors(&blocks[..3]);
    for (block, state) in blocks.into_iter().zip([Occupied, Clear, Clear]) {
        sensors.set_state(BlockId(block), state).unwrap();
    }
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    let path = vec![first];
    (train.send_request(&Request::Register { path }, TIMEOUT)).unwrap();
    let config = &fixture.cluster.config;
    let change = config.prepare_change(&layout, &longer_layout).unwrap();
    let mut dispatchers = [0, 1].map(|index| fixture.connect_dispatcher(index));
    for dispatcher in &mut dispatchers {
        dispatcher.propose_change(&change, TIMEOUT).unwrap();
    }
    dispatchers[1].wait_for_change(TIMEOUT).unwrap();

    sensors.set_state(BlockId(blocks[0]), Clear).unwrap();
    // The front is in the added block, and after the reversal the rear is.
    for direction in [0, 1] {
        let orient = |it: SegmentId| SegmentId(it.0 + direction);
        let [previous, last, added] = [previous, last, added].map(orient);
        let mut path = vec![orient(first), previous, last];
        if direction == 1 {
            path.reverse();
        }
        let (request, start) = (Request::Move { path, marks: 4 }, Instant::now());
        loop {
            sensors.run_for(Duration::from_millis(20)).unwrap();
            train.send_request(&request, TIMEOUT).unwrap();
            let was_permitted = !train.get_permitted_path(&[last]).is_empty();
            let is_overrun_permitted = is_permitted(&train, &[last, added]);
            // A permission that is still valid excludes a lapse as the cause of no permission.
            if was_permitted && train.get_link().is_some() && is_permitted(&train, &[previous]) {
                assert!(
                    !is_overrun_permitted,
                    "the added block has not ended the permission in direction={direction}"
                );
                break;
            }
            assert!(start.elapsed() < TIMEOUT, "the train has no permission");
        }
    }
}

#[test]
fn overrun_into_a_block_that_a_change_has_added_ends_the_permission() {
    check_overrun_into_added_block(|train, occupied| {
        !train.get_permitted_path(occupied).is_empty()
    });
}

#[test]
#[expect(
    deprecated,
    reason = "programs of 0.4.0 state their position by a predicate"
)]
fn predicate_shows_an_overrun_into_a_block_that_a_change_has_added() {
    check_overrun_into_added_block(|train, occupied| {
        !(train.get_permitted_blocks(|it| occupied.contains(&it))).is_empty()
    });
}

#[test]
fn gateway_with_a_retired_sensor_still_waits_for_its_other_sensors() {
    let fixture = Fixture::new(2_000, 8_000);
    let (live, retired) = (BlockId(0), BlockId(BLOCK_COUNT - 1));
    let mut sensors = fixture.create_sensors(&[live.0, retired.0]);
    let [layout, shorter_layout] = [BLOCK_COUNT, BLOCK_COUNT - 1].map(Layout::straight_line);
    let change = (fixture
        .cluster
        .config
        .prepare_change(&layout, &shorter_layout))
    .unwrap();
    let mut dispatchers = [0, 1].map(|index| fixture.connect_dispatcher(index));
    let closure = Command::Impose {
        id: vumara_authority::RestrictionId(1),
        restriction: vumara_authority::Restriction::Closure {
            blocks: vec![retired],
        },
    };
    dispatchers[0].send_command(&closure, TIMEOUT).unwrap();
    for dispatcher in &mut dispatchers {
        dispatcher.propose_change(&change, TIMEOUT).unwrap();
    }
    dispatchers[1].wait_for_change(TIMEOUT).unwrap();

    sensors.set_state(retired, Occupied).unwrap();
    let refusal = sensors.wait_until_acknowledged(TIMEOUT);
    assert!(
        matches!(refusal, Err(ClientError::LayoutMismatch { .. })),
        "refusal={refusal:?}"
    );
    sensors.set_state(live, Occupied).unwrap();
    let result = sensors.wait_until_acknowledged(TIMEOUT);
    assert!(
        result.is_ok(),
        "a retired sensor fails the wait for a live one: {result:?}"
    );
}

#[test]
fn backdating_ends_with_the_first_part_of_a_change() {
    let fixture = Fixture::new(2_000, 8_000);
    let mut dispatcher = fixture.connect_dispatcher(0);
    let propose_revocation = |dispatcher: &mut DispatcherClient| {
        let device = Device::Sensor(BlockId(0));
        let answer = dispatcher.send_command(&Command::RevokeKeys { device }, TIMEOUT);
        let answer = answer.unwrap();
        match answer.reply {
            CommandReply::AwaitingConfirmation { expires_at_ms } => {
                (answer.certificate.answer.batch_time_ms, expires_at_ms)
            }
            reply => panic!("reply={reply:?}"),
        }
    };
    dispatcher.backdate_commands(Some(0));
    let window_ms = fixture.service.parameters.confirmation_window_ms;
    let start = Instant::now();
    let backdated_expiry_ms = loop {
        let (time_ms, expires_at_ms) = propose_revocation(&mut dispatcher);
        if expires_at_ms + 5_000 < time_ms + window_ms {
            break expires_at_ms;
        }
        assert!(start.elapsed() < TIMEOUT, "no command is backdated");
        thread::sleep(Duration::from_millis(200));
    };
    let layout = Layout::straight_line(BLOCK_COUNT);
    let mut change = (fixture.cluster.config.prepare_change(&layout, &layout)).unwrap();
    change.amendment.device_counts[1] += 1;
    dispatcher.propose_change(&change, TIMEOUT).unwrap();
    assert!(propose_revocation(&mut dispatcher).1 > backdated_expiry_ms + 2_000);
}

#[test]
fn gateway_starts_with_the_keys_of_a_sensor_that_the_cluster_lacks() {
    let fixture = Fixture::new(2_000, 8_000);
    // A change would give the first identifier after the roster to the next block's sensor.
    let missing_device = fixture.service.cluster.roster.device_count();
    let mut sensors = fixture.create_sensors(&[missing_device, 0]);
    sensors.set_state(BlockId(BLOCK_COUNT), Clear).unwrap();
    sensors.set_state(BlockId(0), Occupied).unwrap();
    let (mut dispatcher, start) = (fixture.connect_dispatcher(0), Instant::now());
    while query_detection(&mut dispatcher, BlockId(0)) != Detection::Occupied {
        sensors.run_for(Duration::from_millis(100)).unwrap();
        assert!(
            start.elapsed() < TIMEOUT,
            "the other sensor does not report"
        );
    }

    let [layout, longer_layout] = [BLOCK_COUNT, BLOCK_COUNT + 1].map(Layout::straight_line);
    let change = (fixture.cluster.config).prepare_change(&layout, &longer_layout);
    let mut dispatchers = [dispatcher, fixture.connect_dispatcher(1)];
    for dispatcher in &mut dispatchers {
        (dispatcher.propose_change(change.as_ref().unwrap(), TIMEOUT)).unwrap();
    }
    dispatchers[1].wait_for_change(TIMEOUT).unwrap();
    sensors.set_state(BlockId(BLOCK_COUNT), Occupied).unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
}

/// Imposes a stop whose identifier has been used before, and returns the command that lifts it.
fn impose_with_reused_identifier(fixture: &Fixture) -> Command {
    let (id, mut owner) = (RestrictionId(7), fixture.connect_dispatcher(0));
    let restriction = Restriction::StopAll;
    let (impose, lift) = (Command::Impose { id, restriction }, Command::Lift { id });
    for command in [&impose, &lift, &impose] {
        let reply = owner.send_command(command, TIMEOUT).unwrap().reply;
        assert!(
            !matches!(reply, CommandReply::Refused(_)),
            "reply={reply:?}"
        );
    }
    lift
}

#[test]
fn console_that_has_seen_a_reused_identifier_lifts_it_without_a_serial() {
    let fixture = Fixture::new(2_000, 8_000);
    let lift = impose_with_reused_identifier(&fixture);
    let mut console = fixture.connect_dispatcher(0);
    // Logical time must pass the creation.
    for _ in 0..5 {
        thread::sleep(Duration::from_millis(50));
        let query = Command::ShowBlock { block: BlockId(0) };
        console.send_command_once(&query, TIMEOUT).unwrap();
    }
    assert_eq!(
        console.send_command(&lift, TIMEOUT).unwrap().reply,
        CommandReply::Applied
    );
}

/// Known issue: `journal/open-device-cases.md`.
#[test]
#[should_panic(expected = "a valid lift is refused")]
fn new_console_lifts_a_reused_identifier_without_a_serial() {
    let fixture = Fixture::new(2_000, 8_000);
    // A pause of 3 s before the call would let one lift through.
    for _ in 0..5 {
        let lift = impose_with_reused_identifier(&fixture);
        let called_us = vumara_client::read_monotonic_us();
        let mut console = fixture.connect_dispatcher(0);
        console.backdate_commands(Some(called_us));
        let reply = console.send_command(&lift, TIMEOUT).unwrap().reply;
        assert_eq!(reply, CommandReply::Applied, "a valid lift is refused");
    }
}
