//! Paths through several areas, without failures.

use std::time::{Duration, Instant};

use vumara_authority::{Outcome, RequestRefusal};
use vumara_client::{
    Client, NetworkClient, NetworkRequest, NetworkTrainClient, Transport, read_monotonic_us,
};
use vumara_layout::{AreaId, BlockId, SegmentId};

use crate::network::{RunningNetwork, create_line};
use crate::support::{TIMEOUT, wait_until};
use crate::train::{Train, run_to_ends};

#[test]
fn path_runs_through_three_areas_and_returns_to_the_first() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 2, 2, 0, 0]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=7, 0b1001001);
    let layout = network.config.network.area_layout(AreaId(0));
    let expected_m = 7.0 * f64::from(layout.block_length_m(BlockId(0))) - 10.0;
    wait_until("the permission spans all 7 blocks", || {
        train.wait_for_permission_end(Some(7));
        (train.client).get_path_distance_m(&train.route[..1], 10.0) == expected_m
    });
    assert_eq!(network.count_held_blocks(0), [4, 1, 2]);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    train.wait_for_holdings(&network, &[1, 0, 0]);
    let count_connections = |train: &Train, area| -> u64 {
        let statuses = train.client.get_replica_statuses(AreaId(area));
        statuses.iter().map(|it| it.connected_count).sum()
    };
    wait_until("only the train's area is connected", || {
        train.run_cycle();
        [0, 1, 2].map(|area| count_connections(&train, area)) == [7, 0, 0]
    });

    (train.route, train.marks, train.position) = (network.build_path((0..=7).rev()), 1 << 6, 0..1);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    let request = NetworkRequest::Move {
        path: Vec::new(),
        marks: 0,
    };
    train.client.send_request(&request, TIMEOUT).unwrap();
    assert_eq!(network.count_held_blocks(0), [0, 0, 0]);
}

#[test]
fn opposing_trains_share_single_track_across_a_border() {
    // Two tracks at each end join at a switch. The border is in the middle of the single track.
    let tracks = [(0, 1), (1, 2), (3, 4), (4, 5), (6, 7)].map(|link| vec![link]);
    let mut blocks = Vec::new();
    for links in tracks.into_iter().chain([vec![(2, 6), (5, 6)]]) {
        blocks.push((
            1,
            Vec::from_iter(links.iter().map(|it| (14 - it.1, 14 - it.0))),
        ));
        blocks.push((0, links));
    }
    let network = RunningNetwork::start(&blocks, 4);
    let mut trains = [
        Train::register(&network, 0, 1, [1, 2, 6, 7, 8, 9, 10, 11], 0b1100001),
        Train::register(&network, 1, 1, [13, 12, 8, 7, 6, 5, 4, 3], 0b1100001),
        Train::register(&network, 2, 1, [0, 1, 2, 6, 7, 8, 9, 10], 0b1000011),
        Train::register(&network, 3, 1, [14, 13, 12, 8, 7, 6, 5, 4], 0b1000011),
    ];
    run_to_ends(&network, &mut trains);
    trains[0].wait_for_holdings(&network, &[0, 1]);
    trains[3].wait_for_holdings(&network, &[1, 0]);
}

#[test]
fn junction_next_to_a_border_stays_free_while_the_exit_is_held() {
    // The switch has the branches 1 and 3, and its toe 4 is the border.
    let mut blocks = vec![
        (0, vec![(0, 1)]),
        (0, vec![(2, 3)]),
        (0, vec![(1, 4), (3, 4)]),
    ];
    blocks.extend((4..8).map(|it| (1, vec![(it, it + 1)])));
    let network = RunningNetwork::start(&blocks, 3);
    let leader = Train::register(&network, 0, 1, 4..=8, u64::MAX);
    let mut first = Train::register(&network, 1, 1, [0, 1, 4, 5, 6, 7], 0b11101);
    first.wait_for_permission_end(Some(1));
    first.assert_permission_limit(Some(1), Duration::from_secs(1));
    assert_eq!(network.count_held_blocks(1), [1, 0]);
    assert_eq!(
        first.client.get_planner().find_awaited_area(),
        Some(AreaId(1))
    );
    let mut trains = [leader, first];
    run_to_ends(&network, &mut trains);
    let second = Train::register(&network, 2, 1, [2, 3, 4, 5, 6], 0b1101);
    let [leader, first] = trains;
    run_to_ends(&network, &mut [leader, first, second]);
}

#[test]
fn invalid_paths_are_refused_with_their_cause_and_change_nothing() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 0, 0]), 2);
    let mut train = Train::register(&network, 0, 1, 0..=2, u64::MAX);
    train.wait_for_permission_end(Some(2));
    let line = network.build_path(0..=6);
    let unknown_area = (AreaId(2), SegmentId(0)).into();
    for (path, expected) in [
        (
            vec![line[0], line[1], line[3]],
            "does not follow the previous segment",
        ),
        (
            vec![line[1], line[4]],
            "does not follow the previous segment",
        ),
        (
            vec![line[0], unknown_area],
            "the network has no such segment",
        ),
        (
            vec![line[0]; 65],
            "path_length=65: must be between 0 and 64",
        ),
    ] {
        let result = (train.client).send_request(&NetworkRequest::Move { path, marks: 1 }, TIMEOUT);
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let request = NetworkRequest::Move {
        path: line[2..].to_vec(),
        marks: u64::MAX,
    };
    let reply = train.client.send_request(&request, TIMEOUT).unwrap();
    let expected = Outcome::Refused(RequestRefusal::NotRegistered);
    assert_eq!(reply.replies[&AreaId(1)].reply.outcome, expected);
    assert_eq!(network.count_held_blocks(0), [2, 0]);
    train.wait_for_permission_end(Some(2));

    let mut keys = network.read_train_keys(1);
    let second_keys = keys.remove(&AreaId(1)).unwrap();
    let mut client = NetworkTrainClient::connect(&network.config, keys.clone(), TIMEOUT).unwrap();
    let request = NetworkRequest::Register {
        path: line[3..5].to_vec(),
    };
    let message = client
        .send_request(&request, TIMEOUT)
        .unwrap_err()
        .to_string();
    assert!(
        message.starts_with("area=area-1: the train has no keys"),
        "{message}"
    );
    client.replace_keys(AreaId(1), second_keys).unwrap();
    client.wait_for_session(AreaId(1), TIMEOUT).unwrap();
    keys.extend(network.read_train_keys(0).pop_last());
    let error = NetworkTrainClient::connect(&network.config, keys, TIMEOUT)
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("train=0, but expected train=1"),
        "{error}"
    );
}

#[test]
fn permission_of_a_follow_up_lapses_with_the_request_of_the_application() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 2);
    let mut leader = Train::register(&network, 0, 1, 1..=4, u64::MAX);
    let mut train = Train::register(&network, 1, 1, 0..=3, u64::MAX);
    leader.wait_for_permission_end(Some(3));
    train.wait_for_permission_end(Some(1));
    let requested_time = Instant::now();
    train.client.run_for(crate::network::LIFETIME / 4).unwrap();
    leader.set_position(&network, 2..3);
    leader.run_cycle();
    (train.client)
        .run_for(crate::network::LIFETIME.saturating_sub(requested_time.elapsed()))
        .unwrap();
    // With the train's front in the second area, only that area's lifetime counts.
    train.position = 2..3;
    assert_eq!(train.find_permission_end(), None);
}

#[test]
fn one_thread_serves_many_trains_on_shared_connections() {
    const TRAIN_COUNT: u32 = 200;
    let blocks = (0..TRAIN_COUNT)
        .flat_map(|train| [0, 0, 1].into_iter().zip(4 * train..))
        .map(|(area, it)| (area, vec![(it, it + 1)]));
    let network = RunningNetwork::start(&Vec::from_iter(blocks), TRAIN_COUNT);
    let clients = (network.config.services.iter()).map(|it| {
        let client = Client::new(
            it.cluster.clone(),
            &it.parameters,
            &it.layout_digest,
            [1; 32],
        );
        (client, it.addresses)
    });
    let mut client = NetworkClient::new(network.config.network.clone(), clients.collect());
    let mut transport = Transport::new(network.config.services[0].addresses).unwrap();
    let groups = [client.add_group(), client.add_group()];
    let trains = Vec::from_iter((0..TRAIN_COUNT).map(|index| {
        let path = network.build_path(4 * index..4 * index + 4);
        network.set_position(index, &path[..1]);
        let (group, keys) = (groups[index as usize % 2], network.read_train_keys(index));
        (
            client.add_train(read_monotonic_us(), group, keys).unwrap(),
            path,
        )
    }));
    wait_until("every train is permitted its whole path", || {
        for (train, path) in &trains {
            let request = match client.get_planner(*train).iter_held_segments().next() {
                None => NetworkRequest::Register {
                    path: path[..1].to_vec(),
                },
                Some(_) => NetworkRequest::Move {
                    path: path.clone(),
                    marks: 0b101,
                },
            };
            client
                .send_request(read_monotonic_us(), *train, &request)
                .unwrap();
        }
        let deadline = read_monotonic_us() + 1_000_000;
        while read_monotonic_us() < deadline {
            transport.run_once(&mut client, deadline).unwrap();
            while client.poll_event().is_some() {}
        }
        trains.iter().all(|(train, path)| {
            client
                .get_permitted_blocks(deadline, *train, &path[..1])
                .len()
                == 3
        })
    });
    let statuses = client.get_area_client(AreaId(1)).get_replica_statuses();
    assert!(statuses.iter().all(|it| it.connected_count <= 2));
}
