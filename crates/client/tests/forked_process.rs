//! Clients that a forked process has inherited. It is the only test of its process.

#[path = "support/replicas.rs"]
mod replicas;

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, alarm, fork};
use replicas::LocalCluster;
use vumara_authority::{BlockId, Command, Layout, Request, SegmentId, SensorState, TrainId};
use vumara_client::{
    Client, DispatcherClient, LinkStore, SensorClient, ServiceConfig, TrainClient,
};
use vumara_config::ProvisioningKeys;
use vumara_protocol::DeviceId;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Passes a copy of `value` to `check` in a forked process, which must return. Returns the original.
#[allow(unsafe_code)]
fn check_in_child<T>(value: T, check: impl FnOnce(T)) -> T {
    // SAFETY: the child takes no lock of another thread but the allocator's, which `fork` resets.
    match unsafe { fork() }.unwrap() {
        ForkResult::Child => {
            alarm::set(TIMEOUT.as_secs() as u32);
            let result = catch_unwind(AssertUnwindSafe(|| check(value)));
            // SAFETY: it only ends the process.
            unsafe { nix::libc::_exit(result.is_err().into()) }
        }
        ForkResult::Parent { child } => {
            assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0)));
            value
        }
    }
}

#[track_caller]
fn assert_refused<T>(result: Result<T, impl Display>) {
    let message = result.err().map(|error| error.to_string());
    assert!(message.is_some_and(|it| it.contains("create it after the fork")));
}

#[test]
fn forked_process_gets_errors_and_no_permission_and_leaves_the_parent_running() {
    let layout = Layout::straight_line(2);
    let mut cluster = LocalCluster::create(layout.clone(), 1, Default::default());
    cluster.start_replicas();
    let service = ServiceConfig::from(&cluster.config);
    let file = cluster.directory.get_provisioning_file();
    let secrets = ProvisioningKeys::load(&file, service.cluster.id).unwrap();
    let derive_keys = |device| secrets.derive_keys(DeviceId(device), 0);
    let mut sensors = SensorClient::new(&service, [derive_keys(0)]).unwrap();
    let mut train = TrainClient::connect(&service, &layout, derive_keys(2), TIMEOUT).unwrap();
    let dispatcher = DispatcherClient::connect(&service, derive_keys(3), TIMEOUT).unwrap();
    sensors
        .set_state(BlockId(0), SensorState::Occupied)
        .unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    let position = [SegmentId(0)];
    let path = position.to_vec();
    (train.send_request(&Request::Register { path }, TIMEOUT)).unwrap();
    assert_eq!(train.get_permitted_path(&position).len(), 1);

    let mut client = Client::new(
        service.cluster.clone(),
        &service.parameters,
        &[0; 32],
        [0; 32],
    );
    let mut store = LinkStore::open(&service.link_directory, &mut client).unwrap();
    // This starts its thread.
    store.save_stop(&client, DeviceId(2), true).unwrap();
    let query = Command::ShowTrain { train: TrainId(0) };
    let create_move = |path: &[SegmentId]| Request::Move {
        path: path.to_vec(),
        marks: 0,
    };
    let clients = (sensors, train, dispatcher, store);
    let (mut sensors, mut train, mut dispatcher, store) = check_in_child(
        clients,
        |(mut sensors, mut train, mut dispatcher, mut store)| {
            assert_eq!(train.get_permitted_path(&position), []);
            assert_refused(train.send_request(&create_move(&[]), TIMEOUT));
            assert_refused(train.run_for(Duration::ZERO));
            assert_refused(train.replace_keys(derive_keys(2)));
            assert_refused(sensors.set_state(BlockId(0), SensorState::Clear));
            assert_refused(sensors.wait_until_acknowledged(TIMEOUT));
            assert_refused(dispatcher.send_command(&query, TIMEOUT));
            assert_refused(store.save_stop(&client, DeviceId(2), false));
        },
    );

    (train.send_request(&create_move(&position), TIMEOUT)).unwrap();
    assert_eq!(train.get_permitted_path(&position).len(), 1);
    dispatcher.send_command(&query, TIMEOUT).unwrap();
    sensors.set_state(BlockId(0), SensorState::Clear).unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    drop(store);
    let mut store = LinkStore::open(&service.link_directory, &mut client).unwrap();
    assert!(store.has_stop(&client, DeviceId(2)));
}
