//! Resends, liveness, reconnection and queue limits.

mod support;

use std::io::ErrorKind;

use support::*;
use vumara_authority::{Parameters, SensorState};
use vumara_client::{Action, Client, ConnectionError, Endpoint, Event, GroupId};
use vumara_protocol::frame::{DeviceFrame, PONG_FRAME, Receipt};
use vumara_protocol::{Answer, ClusterId, ReplicaMask};

fn break_connections(mock: &mut MockCluster, index: usize) {
    for connection in mock
        .connections
        .clone()
        .into_values()
        .filter(|found| found.replica.index() == index)
    {
        mock.client.handle_disconnect(
            mock.now,
            connection,
            ConnectionError::Io(ErrorKind::ConnectionReset),
        );
    }
}

#[test]
fn answered_and_idle_connections_carry_nothing_else() {
    let mut mock = MockCluster::new();
    let sensor = mock.add_sensor(0);
    mock.client
        .report_state(mock.now, sensor, SensorState::Clear);
    let report = mock.get_last_input();
    mock.run_for(100 * MS);
    mock.send_acknowledgement(
        &[0, 1, 2, 3, 4, 5],
        &report,
        create_acknowledgement(&report),
    );
    mock.run_for(60_000 * MS);
    assert_eq!(mock.inputs.each_ref().map(Vec::len), [2; 7]);
    assert_eq!(mock.receipt_request_counts, [0, 0, 0, 0, 0, 0, 1]);
    assert_eq!(
        (mock.connect_counts, mock.client.next_deadline()),
        ([1; 7], None)
    );
}

#[test]
fn unanswered_input_is_resent_unchanged_every_250_ms() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0]);
    let copy_counts = [240, 20, 210, 40, 250].map(|duration_ms| {
        mock.run_for(duration_ms * MS);
        mock.inputs[0].len() - 1
    });
    assert_eq!(copy_counts, [1, 2, 2, 3, 4]);
    assert!(
        mock.inputs[0][1..]
            .windows(2)
            .all(|pair| pair[0] == pair[1])
    );
    assert_eq!(
        mock.connect_counts, [1; 7],
        "a replica that sends receipts keeps its connection"
    );
}

#[test]
fn input_reaches_every_healed_replica_within_half_a_second_of_any_heal() {
    for outage_ms in (1..30_000).step_by(97) {
        let mut mock = MockCluster::new();
        let train = mock.add_train(0);
        mock.behaviours = [Behaviour::Silent; 7];
        mock.client
            .send_request(mock.now, train, &create_move(&[0]))
            .unwrap();
        mock.run_for(outage_ms * MS);
        mock.behaviours[2..].fill(Behaviour::Responsive);
        mock.run_for(if outage_ms < 500 { 500 } else { 250 } * MS);
        let reached_count = mock.inputs.iter().filter(|inputs| inputs.len() > 1).count();
        assert!(
            reached_count == 5,
            "outage_ms={outage_ms} reached_count={reached_count}"
        );
    }
}

#[test]
fn lost_replica_is_probed_at_one_rate_for_all_groups() {
    for behaviour in [Behaviour::Refusing, Behaviour::Silent] {
        let mut mock = MockCluster::new();
        for _ in 1..600 {
            mock.client.add_group(ReplicaMask::ALL);
        }
        mock.run_for(5000 * MS);
        mock.behaviours[0] = behaviour;
        break_connections(&mut mock, 0);
        mock.run_for(5000 * MS);
        let attempt_count = mock.connect_counts[0] - 600;
        assert!(
            (20..=64 + 200).contains(&attempt_count),
            "attempt_count={attempt_count}"
        );
        mock.behaviours[0] = Behaviour::Responsive;
        mock.run_for(250 * MS);
        assert_eq!(mock.client.get_replica_statuses()[0].connected_count, 600);
    }
}

#[test]
fn handshake_slower_than_the_usual_timeout_succeeds() {
    let mut mock = MockCluster::new();
    let group = mock
        .client
        .add_group(ReplicaMask::from_iter([get_replica(3)]));
    let mut hellos = std::collections::VecDeque::new();
    let mut open_slot_indexes = std::collections::BTreeSet::new();
    for _ in 0..150 {
        mock.now += 10 * MS;
        while let Some((_, connection)) = hellos.pop_front_if(|&mut (due_us, _)| due_us <= mock.now)
        {
            mock.client.handle_bytes(
                mock.now,
                connection,
                &encode_hello(mock.cluster.id, connection),
            );
        }
        mock.client.handle_timeout(mock.now);
        while let Some(action) = mock.client.poll_action() {
            if let Action::Connect(connection) = action {
                assert_eq!((connection.group, connection.replica.index()), (group, 3));
                assert!(open_slot_indexes.insert(connection.slot_index()));
                hellos.push_back((mock.now + 1200 * MS, connection));
            } else if let Action::Flush(connection) = action {
                mock.connections.insert((group, 3), connection);
                mock.read_output(connection);
            } else if let Action::Close(connection) = action {
                assert!(open_slot_indexes.remove(&connection.slot_index()));
            }
        }
    }
    assert_eq!(open_slot_indexes.len(), 1);
    assert_eq!(mock.client.get_replica_statuses()[3].connected_count, 2);
}

#[test]
fn replica_that_does_not_read_has_a_bounded_queue_and_delays_no_other() {
    let mut mock = MockCluster::new();
    let sensors = [mock.add_sensor(0), mock.add_sensor(1)];
    mock.behaviours[0] = Behaviour::NotReading;
    let connection = mock.connections[&(GroupId(0), 0)];
    for _ in 0..5000 {
        mock.client
            .report_state(mock.now, sensors[0], SensorState::Clear);
        mock.send_bytes(0, &PONG_FRAME);
        mock.run_for(MS);
    }
    mock.client
        .report_state(mock.now, sensors[1], SensorState::Occupied);
    let newest = mock.get_last_input();
    let reports = mock.inputs[6].iter().filter(|it| it.header.sequence > 0);
    assert_eq!(reports.count(), 5001);
    assert!(mock.client.get_output(connection).len() < 17_000);

    mock.behaviours[0] = Behaviour::Responsive;
    mock.read_output(connection);
    mock.run_for(0);
    assert_eq!(
        mock.inputs[0].last(),
        Some(&newest),
        "a dropped input is resent when the queue drains"
    );
}

#[test]
fn replica_that_sends_garbage_is_reconnected_with_backoff() {
    let mut mock = MockCluster::new();
    for _ in 0..10_000 {
        if mock.connections.contains_key(&(GroupId(0), 0)) {
            mock.send_bytes(0, &[1, 0, 99]);
        }
        mock.run_for(MS);
    }
    assert!(
        (10..=13).contains(&mock.connect_counts[0]),
        "connect_counts={:?}",
        mock.connect_counts
    );
}

#[test]
fn replica_that_restarts_repeatedly_is_reconnected_within_half_a_second() {
    let mut mock = MockCluster::new();
    for restart_count in 1..=10 {
        break_connections(&mut mock, 0);
        mock.run_for(500 * MS);
        let connected_count = mock.client.get_replica_statuses()[0].connected_count;
        assert_eq!(connected_count, 1, "restart_count={restart_count}");
    }
}

#[test]
fn replica_of_another_cluster_gets_no_input() {
    let mut mock = MockCluster::new();
    let group = mock
        .client
        .add_group(ReplicaMask::from_iter([get_replica(0)]));
    let sensor = mock.client.add_sensor(group, derive_keys(0, 0)).unwrap();
    mock.client
        .report_state(mock.now, sensor, SensorState::Clear);
    mock.client.handle_timeout(mock.now);
    let Some(Action::Connect(connection)) = mock.client.poll_action() else {
        panic!("expected a connection attempt");
    };
    mock.client.handle_bytes(
        mock.now,
        connection,
        &encode_hello(ClusterId([1; 16]), connection),
    );
    assert_eq!(mock.client.poll_action(), Some(Action::Close(connection)));
    let error = mock.client.get_replica_statuses()[0]
        .last_error
        .as_ref()
        .unwrap();
    assert!(
        error.to_string().contains("cluster_id=0101"),
        "error={error}"
    );
}

#[test]
fn reconnected_replica_is_current_once_it_sends_a_recent_matching_answer() {
    let mut mock = MockCluster::new();
    let trains = [mock.add_train(0), mock.add_train(1)];
    mock.run_for(2000 * MS);
    let old = mock.request_path(trains[0], &[0]);
    let recent = Answer {
        batch_time_ms: BATCH_TIME_MS + 500,
        ..mock.request_path(trains[1], &[2])
    };
    break_connections(&mut mock, 0);
    mock.run_for(0);
    assert_eq!(
        mock.inputs[0].len(),
        4 + 2,
        "both inputs are resent on the new connection"
    );
    let connected_us = mock.now;
    mock.send_answer(&[1, 2, 3], &old);
    mock.send_answer(&[1, 2, 3], &recent);
    mock.take_events();
    mock.send_answer(&[0], &old);
    mock.send_answer(
        &[0],
        &Answer {
            height: 99,
            ..recent.clone()
        },
    );
    assert_eq!(mock.take_events(), []);
    mock.send_answer(&[0, 0], &recent);
    assert_eq!(
        mock.take_events(),
        [Event::ReplicaCurrent {
            replica: get_replica(0),
            connected_us
        }]
    );
}

#[test]
fn stall_of_the_client_times_out_no_connection() {
    let mut mock = MockCluster::new();
    let train = mock.add_train(0);
    mock.request_path(train, &[0]);
    // The requests are queued, but the thread stalls before it writes them.
    for _ in 0..10 {
        mock.now += 20 * MS;
        mock.client.handle_timeout(mock.now);
    }
    mock.now += 5000 * MS;
    mock.client.handle_timeout(mock.now);
    mock.run_for(100 * MS);
    assert_eq!(
        (mock.receipt_request_counts, mock.connect_counts),
        ([2; 7], [1; 7])
    );
}

#[test]
fn large_group_waits_longer_for_a_receipt() {
    let roster = vumara_protocol::DeviceRoster {
        sensor_count: 40_000,
        ..ROSTER
    };
    let mut mock = MockCluster::with_roster(roster);
    let sensor = mock.add_sensor(0);
    for block in 1..roster.sensor_count {
        mock.client
            .add_sensor(GroupId(0), derive_keys(block, 0))
            .unwrap();
    }
    mock.behaviours[0] = Behaviour::NotReading;
    mock.client
        .report_state(mock.now, sensor, SensorState::Clear);
    mock.run_for(900 * MS);
    assert_eq!(mock.connect_counts[0], 1);
    mock.run_for(150 * MS);
    assert_eq!(mock.connect_counts[0], 2);
}

/// The replica is paused while the first handshake waits, and later loses power.
#[test]
fn one_slow_handshake_does_not_lengthen_the_response_timeout() {
    let mock = MockCluster::new();
    let keys = derive_keys(0, 0);
    let mut client = Client::new(
        mock.cluster.clone(),
        &Parameters::default(),
        &LAYOUT_DIGEST,
        [1; 32],
    );
    let group = client.add_group(ReplicaMask::from_iter([get_replica(3)]));
    let sensor = client.add_sensor(group, keys).unwrap();
    client.handle_timeout(0);
    let Some(Action::Connect(connection)) = client.poll_action() else {
        panic!("expected a connection attempt");
    };
    let times = |range: std::ops::Range<u64>| range.step_by(10).map(|time_ms| time_ms * MS);
    times(10..1500).for_each(|now| client.handle_timeout(now));
    client.handle_bytes(
        1500 * MS,
        connection,
        &encode_hello(mock.cluster.id, connection),
    );
    assert_eq!(client.get_replica_statuses()[3].connected_count, 1);
    client.report_state(1500 * MS, sensor, SensorState::Clear);
    times(1500..2150).for_each(|now| client.handle_timeout(now));
    assert_eq!(client.get_replica_statuses()[3].connected_count, 0);
}

/// Drives the links to `replicas`, over which a handshake takes two round trips, for 60 s. Everything
/// that is sent during `outage` is lost. Returns the times at which inputs were written, the number of
/// handshakes that the client completed, and the times of its attempts.
fn run_radio_link(
    replicas: ReplicaMask,
    round_trip_ms: u64,
    outage: std::ops::Range<u64>,
) -> (Vec<u64>, usize, Vec<u64>) {
    let mock = MockCluster::new();
    let mut client = Client::new(
        mock.cluster.clone(),
        &Parameters::default(),
        &LAYOUT_DIGEST,
        [1; 32],
    );
    let (group, mut attempt_times) = (client.add_group(replicas), Vec::new());
    let sensor = client.add_sensor(group, derive_keys(0, 0)).unwrap();
    client.report_state(0, sensor, SensorState::Clear);
    let (mut in_flight, mut silenced) = (Vec::new(), Vec::new());
    let (mut input_times, mut used) = (Vec::new(), std::collections::BTreeSet::new());
    for time_ms in (0..60_000).step_by(10) {
        let arrived = in_flight.extract_if(.., |(due_ms, _, _): &mut (u64, _, Vec<u8>)| {
            *due_ms <= time_ms
        });
        for (_, connection, bytes) in Vec::from_iter(arrived) {
            client.handle_bytes(time_ms * MS, connection, &bytes);
        }
        client.handle_timeout(time_ms * MS);
        while let Some(action) = client.poll_action() {
            attempt_times.extend(matches!(action, Action::Connect(_)).then_some(time_ms));
            match action {
                Action::Connect(connection) if !outage.contains(&time_ms) => {
                    let hello = encode_hello(mock.cluster.id, connection);
                    in_flight.push((time_ms + 2 * round_trip_ms, connection, hello));
                }
                Action::Flush(connection) => {
                    let output = client.get_output(connection).to_vec();
                    client.consume_output(time_ms * MS, connection, output.len());
                    used.insert(connection);
                    if outage.contains(&time_ms) || silenced.contains(&connection) {
                        silenced.push(connection);
                        continue;
                    }
                    let mut frames = &output[..];
                    while let Some(frame) = DeviceFrame::parse(&mut frames).unwrap() {
                        if let DeviceFrame::ReceiptRequest(timestamp) = frame {
                            let (delay_ms, report_share, mut bytes) = (0, u8::MAX, Vec::new());
                            let receipt = Receipt {
                                timestamp,
                                delay_ms,
                                report_share,
                            };
                            receipt.write_frame(&mut bytes);
                            in_flight.push((time_ms + round_trip_ms, connection, bytes));
                        } else if let DeviceFrame::Input(_) = frame {
                            input_times.push(time_ms);
                        }
                    }
                }
                _ => {}
            }
        }
    }
    (input_times, used.len(), attempt_times)
}

#[test]
fn radio_link_keeps_its_connection_and_returns_soon_after_an_outage() {
    let replicas = ReplicaMask::of(get_replica(3));
    assert_eq!(run_radio_link(replicas, 450, 0..0).1, 1);
    for end_ms in (45_000..47_500).step_by(130) {
        let (input_times, connection_count, _) = run_radio_link(replicas, 450, 5000..end_ms);
        let first_ms = input_times
            .iter()
            .find(|&&time_ms| time_ms >= end_ms)
            .unwrap();
        assert!(
            first_ms - end_ms <= 1500,
            "end_ms={end_ms} first_ms={first_ms}"
        );
        assert_eq!(connection_count, 2);
    }
}

#[test]
fn congested_link_gets_no_attempt_once_its_round_trip_is_known() {
    let (input_times, connection_count, attempt_times) =
        run_radio_link(ReplicaMask::ALL, 1_400, 0..0);
    assert_eq!(connection_count, 7);
    assert!(
        attempt_times.iter().all(|&time_ms| time_ms < 6_000),
        "{attempt_times:?}"
    );
    assert!(
        input_times.len() <= 7 * 60 / 2,
        "input_count={}",
        input_times.len()
    );
}

#[test]
fn outage_of_all_links_causes_20_attempts_a_second() {
    let (_, _, attempt_times) = run_radio_link(ReplicaMask::ALL, 10, 0..60_000);
    assert!(
        attempt_times.len() <= 7 + 20 * 60,
        "attempt_count={}",
        attempt_times.len()
    );
    assert!(
        attempt_times
            .windows(2)
            .all(|pair| pair[1] - pair[0] <= 150)
    );
}

/// Replicas 0 to 2 are paused during their handshakes, and 2 then withholds its receipts.
#[test]
fn slow_handshakes_after_a_pause_delay_no_later_attempt() {
    let mut mock = MockCluster::new();
    let group = mock.client.add_group(ReplicaMask::ALL);
    mock.client.handle_timeout(mock.now + 25 * MS);
    let actions = Vec::from_iter(std::iter::from_fn(|| mock.client.poll_action()));
    mock.now += 2_500 * MS;
    mock.behaviours[2] = Behaviour::Backlogged;
    mock.behaviours[3..].fill(Behaviour::Refusing);
    for action in &actions[..3] {
        let &Action::Connect(connection) = action else {
            panic!("action={action:?}");
        };
        (mock.connections).insert((group, connection.replica.index()), connection);
        let hello = encode_hello(mock.cluster.id, connection);
        mock.client.handle_bytes(mock.now, connection, &hello);
    }
    mock.run_for(600 * MS);
    mock.behaviours[3..].fill(Behaviour::Responsive);
    mock.run_for(400 * MS);
    assert!((3..7).all(|index| mock.connections.contains_key(&(group, index))));
}

#[test]
fn handshake_behind_the_full_queues_of_a_thin_link_succeeds() {
    let mut mock = MockCluster::new();
    (mock.client).add_group(ReplicaMask::from_iter([get_replica(3)]));
    let mut hellos = std::collections::VecDeque::new();
    for _ in 0..3_205 {
        mock.now += 10 * MS;
        while let Some((_, connection)) = hellos.pop_front_if(|(due_us, _)| *due_us <= mock.now) {
            let hello = encode_hello(mock.cluster.id, connection);
            mock.client.handle_bytes(mock.now, connection, &hello);
        }
        mock.client.handle_timeout(mock.now);
        while let Some(action) = mock.client.poll_action() {
            if let Action::Connect(connection) = action {
                // Two round trips through queues of 8 s.
                hellos.push_back((mock.now + 32_000 * MS, connection));
            }
        }
    }
    assert_eq!(mock.client.get_replica_statuses()[3].connected_count, 2);
}
