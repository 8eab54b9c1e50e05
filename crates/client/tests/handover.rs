//! Notifications between real replicas and the blocking clients.

#[path = "support/replicas.rs"]
mod replicas;

use std::time::{Duration, Instant};

use replicas::LocalCluster;
use vumara_authority::{
    BlockId, Command, Layout, Parameters, Request, Restriction, RestrictionId, SegmentId,
    SensorState,
};
use vumara_client::{DispatcherClient, SensorClient, ServiceConfig, TrainClient};
use vumara_config::ProvisioningKeys;
use vumara_protocol::DeviceId;

/// Shorter than the report interval, so no periodic report can end a wait.
const STEP_TIMEOUT: Duration = Duration::from_secs(25);
const TIMEOUT: Duration = Duration::from_secs(120);
const CYCLE: Duration = Duration::from_millis(10);
const BLOCK_COUNT: u32 = 3;

fn create_path(segments: &[u32]) -> Vec<SegmentId> {
    segments.iter().copied().map(SegmentId).collect()
}

fn request_move(train: &mut TrainClient, segments: &[u32]) {
    let (path, marks) = (create_path(segments), (1 << segments.len()) - 1);
    train
        .send_request(&Request::Move { path, marks }, TIMEOUT)
        .unwrap();
}

/// Sends no request, and waits until `train`, on `segment`, is permitted `expected_count` blocks.
#[track_caller]
fn wait_for_permission(
    train: &mut TrainClient,
    sensors: &mut SensorClient,
    segment: u32,
    expected_count: usize,
) {
    let deadline = Instant::now() + STEP_TIMEOUT;
    while train.get_permitted_path(&[SegmentId(segment)]).len() != expected_count {
        assert!(Instant::now() < deadline, "reply={:?}", train.get_reply());
        train.run_for(CYCLE).unwrap();
        sensors.run_for(CYCLE).unwrap();
    }
}

#[test]
fn waiting_train_gets_a_released_block_and_a_stop_order_without_another_request() {
    let parameters = Parameters {
        report_interval_ms: 30_000,
        report_max_age_ms: 32_000,
        permission_lifetime_ms: 100_000,
        ..Parameters::default()
    };
    let layout = Layout::straight_line(BLOCK_COUNT);
    let mut cluster = LocalCluster::create(layout.clone(), 2, parameters);
    cluster.start_replicas();
    let service = ServiceConfig::from(&cluster.config);
    let path = cluster.directory.get_provisioning_file();
    let secrets = ProvisioningKeys::load(&path, service.cluster.id).unwrap();
    let derive_keys = |device| secrets.derive_keys(DeviceId(device), 0);
    let set_states = |sensors: &mut SensorClient, states: [SensorState; 3]| {
        for (block, state) in (0..).map(BlockId).zip(states) {
            sensors.set_state(block, state).unwrap();
        }
        sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    };
    let (clear, occupied) = (SensorState::Clear, SensorState::Occupied);
    let mut sensors = SensorClient::new(&service, (0..BLOCK_COUNT).map(derive_keys)).unwrap();
    set_states(&mut sensors, [occupied, occupied, clear]);
    let [mut follower, mut leader] = [0, 1].map(|index| {
        let keys = derive_keys(BLOCK_COUNT + index);
        let mut train = TrainClient::connect(&service, &layout, keys, TIMEOUT).unwrap();
        let path = create_path(&[2 * index]);
        train
            .send_request(&Request::Register { path }, TIMEOUT)
            .unwrap();
        train
    });

    // The report of block 2 is older than any height that the leader knows.
    request_move(&mut leader, &[2, 4]);
    wait_for_permission(&mut leader, &mut sensors, 2, 2);

    // The observation of block 1 is too old at the release, so the client needs another.
    set_states(&mut sensors, [occupied, clear, occupied]);
    sensors
        .run_for(Duration::from_millis(parameters.report_max_age_ms / 8))
        .unwrap();
    request_move(&mut follower, &[0, 2]);
    assert_eq!(follower.get_permitted_path(&[SegmentId(0)]).len(), 1);
    request_move(&mut leader, &[4]);
    wait_for_permission(&mut follower, &mut sensors, 0, 2);

    let keys = derive_keys(BLOCK_COUNT + 2);
    let mut dispatcher = DispatcherClient::connect(&service, keys, TIMEOUT).unwrap();
    let (id, restriction) = (RestrictionId(1), Restriction::StopAll);
    (dispatcher.send_command(&Command::Impose { id, restriction }, TIMEOUT)).unwrap();
    wait_for_permission(&mut follower, &mut sensors, 0, 0);
    assert_eq!(follower.get_reply().unwrap().stop_order, Some(id));
}
