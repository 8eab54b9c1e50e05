//! The blocking clients and the socket transport against real replicas.

#[path = "support/replicas.rs"]
mod replicas;

use std::time::{Duration, Instant};

use replicas::LocalCluster;
use vumara_authority::{
    BlockId, Command, CommandReply, Detection, Device, Layout, Request, Restriction, RestrictionId,
    SegmentId, SensorState, TrainId,
};
use vumara_client::{ClientError, DispatcherClient, SensorClient, ServiceConfig, TrainClient};
use vumara_config::ProvisioningKeys;
use vumara_protocol::DeviceId;
use vumara_server::fetch_status;

const TIMEOUT: Duration = Duration::from_secs(120);
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);
const BLOCK_COUNT: u32 = 4;

/// Waits until a tick has included a set of each replica's current process.
fn wait_for_new_clock_readings(cluster: &LocalCluster) {
    /// The most ticks that can have stored sets of an earlier process.
    const MAX_OPEN_TICKS: u64 = 32;
    let deadline = Instant::now() + TIMEOUT;
    for replica in &cluster.config.replicas {
        let fetch_node_status = || fetch_status(replica.addresses.http, TIMEOUT).unwrap().node;
        let last_open_tick = fetch_node_status().tick + MAX_OPEN_TICKS;
        while fetch_node_status().included_tick <= last_open_tick {
            assert!(
                Instant::now() < deadline,
                "no set of replica={} is included",
                replica.index
            );
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

#[test]
fn devices_work_across_restarts_of_the_cluster_and_of_a_train() {
    let mut cluster =
        LocalCluster::create(Layout::straight_line(BLOCK_COUNT), 1, Default::default());
    let service = ServiceConfig::from(&cluster.config);
    let secrets = ProvisioningKeys::load(
        &cluster.directory.get_provisioning_file(),
        service.cluster.id,
    )
    .unwrap();
    let derive_keys = |device| secrets.derive_keys(DeviceId(device), 0);
    let layout = Layout::straight_line(BLOCK_COUNT);
    let connect_train =
        |timeout| TrainClient::connect(&service, &layout, derive_keys(BLOCK_COUNT), timeout);
    let error = connect_train(SHORT_TIMEOUT).err().unwrap();
    assert!(error.to_string().contains("replica=6: "), "error={error}");

    cluster.start_replicas();
    let mut sensors = SensorClient::new(&service, (0..BLOCK_COUNT).map(derive_keys)).unwrap();
    assert!(matches!(
        sensors.set_state(BlockId(9), SensorState::Clear),
        Err(ClientError::UnknownBlock(_))
    ));
    sensors
        .set_state(BlockId(0), SensorState::Occupied)
        .unwrap();
    sensors.set_state(BlockId(1), SensorState::Clear).unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    let other_layout = Layout::straight_line(BLOCK_COUNT + 1);
    assert!(matches!(
        TrainClient::connect(&service, &other_layout, derive_keys(BLOCK_COUNT), TIMEOUT),
        Err(ClientError::LayoutMismatch(_))
    ));
    let mut train = connect_train(TIMEOUT).unwrap();
    train
        .send_request(
            &Request::Register {
                path: vec![SegmentId(0)],
            },
            TIMEOUT,
        )
        .unwrap();
    // The block has been clear for longer than one report lasts, so only a repetition keeps it so.
    let duration = Duration::from_millis(service.parameters.report_max_age_ms + 500);
    std::thread::scope(|scope| {
        scope.spawn(|| sensors.run_for(duration).unwrap());
        train.run_for(duration).unwrap();
    });
    let request = Request::Move {
        path: [0, 2, 4].map(SegmentId).into(),
        marks: 0b111,
    };
    let answer = train.send_request(&request, TIMEOUT).unwrap();
    answer.certificate.verify(&service.cluster).unwrap();
    let detections: Vec<_> = answer
        .reply
        .authority
        .iter()
        .map(|held| held.detection)
        .collect();
    assert_eq!(detections, [Detection::Occupied, Detection::Clear]);
    assert_eq!(train.get_permitted_path(&[SegmentId(0)]).len(), 2);
    // The front has overrun the authority, in either case into a block that the train does not hold.
    #[expect(
        deprecated,
        reason = "programs of 0.4.0 state their position by a predicate"
    )]
    for path in [&[0, 2, 4][..], &[0, 2]] {
        let path = path.iter().copied().map(SegmentId).collect();
        (train.send_request(&Request::Move { path, marks: 0 }, TIMEOUT)).unwrap();
        assert_ne!(train.get_permitted_blocks(|it| it.0 == 2), []);
        assert_eq!(train.get_permitted_blocks(|it| [2, 4].contains(&it.0)), []);
        assert_eq!(train.get_permitted_path(&[2, 4].map(SegmentId)), []);
        assert_eq!(train.get_permitted_path(&[SegmentId(3)]), []);
    }

    let mut dispatchers = [1, 2].map(|offset| {
        DispatcherClient::connect(&service, derive_keys(BLOCK_COUNT + offset), TIMEOUT).unwrap()
    });
    cluster.stop_replicas();
    let stop = Command::Impose {
        id: RestrictionId(5),
        restriction: Restriction::StopAll,
    };
    assert!(matches!(
        dispatchers[0].send_command(&stop, SHORT_TIMEOUT),
        Err(ClientError::Timeout { .. })
    ));
    assert!(matches!(
        dispatchers[0].send_command(&stop, TIMEOUT),
        Err(ClientError::Usage(_))
    ));
    cluster.start_replicas();
    let resumed = dispatchers[0].resume_command(TIMEOUT).unwrap().unwrap();
    assert!(
        matches!(resumed.reply, CommandReply::Imposed(_)),
        "reply={:?}",
        resumed.reply
    );

    let mut train = connect_train(TIMEOUT).unwrap();
    let reply = train.get_reply().unwrap();
    assert_eq!(
        (reply.authority.len(), reply.stop_order),
        (2, Some(RestrictionId(5)))
    );

    // A client dates a command by a height of up to 1 s ago. One from before the restart has an
    // unknown age, so each dispatcher first obtains a new one with a query.
    wait_for_new_clock_readings(&cluster);
    let device = Device::Train(TrainId(0));
    let [proposal, confirmation] = dispatchers.map(|mut dispatcher| {
        let query = Command::ShowTrain { train: TrainId(0) };
        dispatcher.send_command_once(&query, TIMEOUT).unwrap();
        let answer = dispatcher.send_command(&Command::RevokeKeys { device }, TIMEOUT);
        answer.unwrap().reply
    });
    assert!(
        matches!(proposal, CommandReply::AwaitingConfirmation { .. }),
        "proposal={proposal:?}"
    );
    assert_eq!(confirmation, CommandReply::KeysRevoked { device });
    assert!(matches!(
        connect_train(TIMEOUT),
        Err(ClientError::KeysRevoked(_))
    ));
    // The running train learns of it by its session probe, and later calls fail without waiting.
    for timeout in [TIMEOUT, SHORT_TIMEOUT] {
        let result = train.send_request(&request, timeout);
        assert!(
            matches!(result, Err(ClientError::KeysRevoked(_))),
            "timeout={timeout:?} result={result:?}"
        );
    }
}
