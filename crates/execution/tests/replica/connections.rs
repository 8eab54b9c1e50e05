//! Framing, authentication and the limits of a connection.

use crate::driver::{Connection, Replica, get_tables};
use crate::inputs::*;
use proptest::prelude::*;
use std::sync::Arc;
use vumara_authority::SensorState::Clear;
use vumara_execution::{
    ConnectionError, ConnectionId, MAX_CONNECTIONS_PER_SENDER, MAX_EXCESS_BYTES_PER_WINDOW,
    MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW, MAX_INPUTS_PER_WINDOW, MAX_KEYS_PER_WINDOW,
    MIN_OUTPUT_LIMIT_BYTES, RATE_WINDOW_US, ServedStatements,
};
use vumara_protocol::frame::{
    KeyRequestFrame, MAX_REQUESTED_KEY_COUNT, PING_FRAME, PONG_FRAME, RECOVERY_PART_BYTES,
    RecoveryRequest,
};
use vumara_protocol::{
    ClusterId, DeviceId, DeviceRoster, InputKind, MAX_STATEMENT_BYTES, RecoveryStatement,
    SignedStatement, StatementContent,
};

const INPUT_LIMIT: usize = MAX_INPUTS_PER_WINDOW as usize;

proptest! {
    #[test]
    fn stream_may_be_split_anywhere(read_lengths in prop::collection::vec(1..70usize, 1..20)) {
        let mut replica = Replica::start();
        let connection = replica.connect();
        let inputs = [
            create_open(1, 0, 1),
            create_move(TRAINS[0], 1, &[1; 64]),
            create_report(1, 1, Clear),
        ];
        let stream = inputs.each_ref().map(|input| connection.encode_frame(input)).join(&PING_FRAME[..]);
        let mut remainder = &stream[..];
        for &length in read_lengths.iter().cycle().take(stream.len()) {
            let bytes = remainder.split_off(..length.min(remainder.len())).unwrap();
            replica.send_bytes(connection, bytes).unwrap();
        }
        prop_assert_eq!(&replica.pool, &inputs);
        prop_assert_eq!(replica.read_bytes(connection), PONG_FRAME.repeat(2));
    }

    #[test]
    fn arbitrary_bytes_yield_no_input(
        length_field in 0..100u16,
        frame_type in 0..8u8,
        body in prop::collection::vec(0..4u8, 0..200),
    ) {
        let mut replica = Replica::start();
        let connection = replica.connect();
        let bytes = [&length_field.to_le_bytes()[..], &[frame_type], &body].concat();
        let _ = replica.send_bytes(connection, &bytes);
        prop_assert!(replica.pool.is_empty() && !replica.get_endpoint(connection).is_authenticated(connection.id));
    }
}

#[test]
fn no_bit_of_an_input_frame_can_be_changed() {
    let (mut replica, request) = (Replica::start(), create_move(TRAINS[0], 1, &[0, 1]));
    for bit_index in 0..8 * replica.connect().encode_frame(&request).len() {
        let connection = replica.connect();
        let mut frame = connection.encode_frame(&request);
        frame[bit_index / 8] ^= 1 << (bit_index % 8);
        // The padding completes a frame whose length field grew.
        frame.resize(1 << 16, 0);
        assert!(
            replica.send_bytes(connection, &frame).is_err(),
            "{bit_index}"
        );
    }
    assert_eq!(replica.pool, []);
}

#[test]
fn bad_frame_closes_only_its_own_connection() {
    let mut replica = Replica::start().populate();
    let (other_link, report) = (replica.connect(), create_report(1, 2, Clear));
    let replayed_frame = other_link.encode_frame(&report);
    let bad_frames = [
        (&replayed_frame[..], "the tag is not valid for device=1"),
        (&[0, 0], "frame_length=0"),
        (&20_042u16.to_le_bytes(), "frame_length=20042"),
        (&PONG_FRAME, "frame_type=6"),
        (&[2, 0, 5, 0], "trailing_byte_count=1"),
    ];
    let bad_inputs = [
        (create_move(1, 1, &[0]), "device=1 may not send"),
        (create_report(1, 0, Clear), "sequence=0"),
        (edit_header(&report, |header| header.value = 8), "value=8"),
        (
            create_input(1, 0, InputKind::Open, &[0; 9]),
            "payload_bytes=9",
        ),
        (
            create_input(1, 1, InputKind::Report, &[0]),
            "payload_bytes=1",
        ),
        (create_move(8, 1, &[0; 200]), "payload_bytes=813"),
        (
            create_input(8, 1, InputKind::Request, &[7]),
            "from device=8",
        ),
        (
            create_input(11, 1, InputKind::Command, &[]),
            "from device=11",
        ),
    ];
    let mut cases: Vec<_> = (bad_frames.iter())
        .map(|(frame, expected)| (replica.connect(), frame.to_vec(), *expected))
        .collect();
    for (input, expected) in bad_inputs {
        let connection = replica.connect();
        cases.push((connection, connection.encode_frame(&input), expected));
    }
    for (connection, frame, expected) in cases {
        let message = replica
            .send_bytes(connection, &frame)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
        let result = replica.send_bytes(connection, &PING_FRAME);
        assert!(matches!(result, Err(ConnectionError::Closed)));
    }
    assert_eq!(replica.pool, []);
    assert!(replica.exchange_input(other_link, &report).is_some());
}

#[test]
fn device_outside_the_roster_is_rate_limited_and_authenticates_no_connection() {
    let mut replica = Replica::start().populate();
    let connection = replica.connect();
    let frame = connection.encode_frame(&create_open(13, 0, 1));
    let frame_count = INPUT_LIMIT + MAX_EXCESS_BYTES_PER_WINDOW / 64;
    (replica.send_bytes(connection, &frame.repeat(frame_count))).unwrap();
    assert_eq!(replica.pool, []);
    let now = replica.now;
    let endpoint = replica.get_endpoint(connection);
    assert!(!endpoint.is_authenticated(connection.id));
    assert!(endpoint.get_resume_time(connection.id, now).is_some());
}

/// Opens a connection to endpoint 0, and sends one report for each of `devices`.
fn connect_sensors(replica: &mut Replica, devices: &[u32]) -> Connection {
    // Connections alternate between 2 endpoints.
    let [connection, _] = [(); 2].map(|()| replica.connect());
    for &device in devices {
        replica.send_input(connection, &create_report(device, 2, Clear));
    }
    connection
}

fn close_surplus_connections(replica: &mut Replica) -> Vec<ConnectionId> {
    let endpoint = &mut replica.endpoints[0];
    let close_next = || {
        let id = endpoint.pop_surplus_connection()?;
        endpoint.close_connection(id);
        Some(id)
    };
    std::iter::from_fn(close_next).collect()
}

#[test]
fn only_the_oldest_connections_of_one_sender_are_surplus() {
    let mut replica = Replica::start().populate();
    for devices in [&[1, 1, 2][..], &[2], &[]] {
        connect_sensors(&mut replica, devices);
    }
    let repeated =
        [(); MAX_CONNECTIONS_PER_SENDER + 2].map(|()| connect_sensors(&mut replica, &[1]).id);
    assert_eq!(
        close_surplus_connections(&mut replica),
        [repeated[1], repeated[0]]
    );
}

#[test]
fn closed_connections_displace_no_open_one() {
    let mut replica = Replica::start();
    for index in 0..2 * MAX_CONNECTIONS_PER_SENDER {
        let connection = connect_sensors(&mut replica, &[1]);
        if index > 0 {
            replica.endpoints[0].close_connection(connection.id);
        }
    }
    assert_eq!(close_surplus_connections(&mut replica), []);
}

#[test]
fn colluding_devices_keep_no_more_connections_together_than_separately() {
    let (mut replica, device_count) = (Replica::start(), 8);
    let mut open_count = 0;
    for index in 0..4 * device_count * device_count {
        let devices = [index % device_count, index / device_count % device_count];
        connect_sensors(&mut replica, &devices);
        open_count = open_count + 1 - close_surplus_connections(&mut replica).len();
        assert!(open_count <= device_count as usize * MAX_CONNECTIONS_PER_SENDER);
    }
}

#[test]
fn reconnecting_does_not_renew_the_rate_limit_nor_suspend_a_gateway() {
    let mut replica = Replica::start();
    for _ in 0..100 {
        let connection = connect_sensors(&mut replica, &[1; INPUT_LIMIT]);
        replica.endpoints[0].close_connection(connection.id);
    }
    let suspended_count = 100 - MAX_CONNECTIONS_PER_SENDER;
    assert_eq!(
        replica.pool.len(),
        MAX_CONNECTIONS_PER_SENDER * INPUT_LIMIT + suspended_count
    );

    replica.pool.clear();
    connect_sensors(&mut replica, &[1, 2, 3]);
    assert_eq!(replica.pool.drain(..).len(), 3);
    let suspended_link = connect_sensors(&mut replica, &[1, 1]);
    assert_eq!(replica.pool.drain(..).len(), 1);
    replica.now += RATE_WINDOW_US;
    replica.send_input(suspended_link, &create_report(1, 3, Clear));
    assert_eq!(replica.pool.len(), 1);
}

#[test]
fn connection_is_listed_once_per_new_output() {
    let mut replica = Replica::start().populate();
    let connection = replica.connect();
    let pop_twice = |replica: &mut Replica| [(); 2].map(|()| replica.endpoints[0].pop_writable());
    assert_eq!(pop_twice(&mut replica), [Some(connection.id), None]);
    let reports = [1, 2].map(|device| create_report(device, 2, Clear));
    reports
        .iter()
        .for_each(|input| replica.send_input(connection, input));
    assert!(replica.endpoints[0].is_authenticated(connection.id));
    assert_eq!(pop_twice(&mut replica), [None, None]);
    replica.execute_batch(reports);
    assert_eq!(pop_twice(&mut replica), [Some(connection.id), None]);
    replica.send_bytes(connection, &PING_FRAME).unwrap();
    assert_eq!(pop_twice(&mut replica), [Some(connection.id), None]);

    let endpoint = replica.get_endpoint(connection);
    let output = endpoint.get_output(connection.id).to_vec();
    for sent_count in 1..=output.len() {
        endpoint.consume_output(connection.id, 1);
        assert_eq!(endpoint.get_output(connection.id), &output[sent_count..]);
    }
}

#[test]
fn rate_limit_counts_per_device_keys_and_connection() {
    let mut replica = Replica::start();
    let (connection, other_link) = (replica.connect(), replica.connect());
    let report = create_report(1, 1, Clear);
    for _ in 0..2 * INPUT_LIMIT {
        replica.send_input(connection, &report);
    }
    assert_eq!(replica.pool.len(), INPUT_LIMIT);
    replica.send_input(other_link, &report);
    replica.send_input(connection, &create_report(2, 1, Clear));
    replica.send_input(
        connection,
        &edit_header(&report, |header| header.generation = 1),
    );
    replica.now += RATE_WINDOW_US;
    replica.send_input(connection, &report);
    assert_eq!(replica.pool.len(), INPUT_LIMIT + 4);
    let statistics = replica.get_endpoint(connection).statistics();
    assert_eq!(statistics.dropped_input_count, INPUT_LIMIT as u64);
}

#[test]
fn gateway_carries_50_000_devices_on_one_tick_beside_a_flooding_one() {
    let roster = DeviceRoster {
        sensor_count: 50_001,
        ..ROSTER
    };
    let mut replica = Replica::start_with(roster, get_tables());
    let connection = replica.connect();
    let opens: Vec<_> = (1..=50_000).map(|id| create_open(id, 0, 1)).collect();
    let mut stream = Vec::new();
    for (index, open) in opens.iter().enumerate() {
        stream.extend(connection.encode_frame(open));
        if index > 100 {
            stream.extend(connection.encode_frame(&create_report(0, index as u32, Clear)));
        }
    }
    replica.send_bytes(connection, &stream).unwrap();
    assert_eq!(
        replica
            .get_endpoint(connection)
            .get_resume_time(connection.id, 0),
        None
    );
    let (flood, accepted): (Vec<_>, Vec<_>) =
        (replica.pool.drain(..)).partition(|input| input.header.device.0 == 0);
    assert!(accepted == opens);
    assert!(
        (INPUT_LIMIT..1_000).contains(&flood.len()),
        "{}",
        flood.len()
    );
    replica.execute_batch(opens);
    assert_eq!(replica.read_bytes(connection).len(), 50_000 * 48);
}

#[test]
fn flooding_connection_is_paused_until_the_next_window() {
    for (devices, max_excess_bytes) in [
        (&[][..], MAX_EXCESS_BYTES_PER_WINDOW),
        (&[1], MAX_EXCESS_BYTES_PER_WINDOW),
        (&[1, 2], MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW),
    ] {
        let mut replica = Replica::start();
        let connection = connect_sensors(&mut replica, devices);
        let flood = PING_FRAME.repeat(INPUT_LIMIT + max_excess_bytes / 64);
        replica.send_bytes(connection, &flood).unwrap();
        assert_eq!(
            replica
                .get_endpoint(connection)
                .get_resume_time(connection.id, 1),
            None
        );
        replica.send_bytes(connection, &PING_FRAME).unwrap();
        assert_eq!(
            replica.read_bytes(connection),
            PONG_FRAME.repeat(INPUT_LIMIT)
        );
        let endpoint = replica.get_endpoint(connection);
        assert_eq!(
            endpoint.get_resume_time(connection.id, 1),
            Some(RATE_WINDOW_US)
        );
        assert_eq!(
            endpoint.get_resume_time(connection.id, RATE_WINDOW_US),
            None
        );
    }
}

#[test]
fn output_of_a_device_that_never_reads_is_bounded() {
    let mut replica = Replica::start().populate();
    let (connection, executed) = (replica.connect(), create_report(1, 1, Clear));
    for _ in 0..10_000 {
        replica.now += RATE_WINDOW_US;
        replica.send_input(connection, &executed);
        replica.poll_executor();
    }
    let unsent_count = replica.read_bytes(connection).len();
    assert!((MIN_OUTPUT_LIMIT_BYTES..MIN_OUTPUT_LIMIT_BYTES + 48).contains(&unsent_count));
    assert!(replica.exchange_input(connection, &executed).is_some());
}

#[test]
fn the_buffers_of_all_connections_without_a_key_are_bounded_together() {
    let mut replica = Replica::start().populate();
    let incomplete_frame = [&20_000u16.to_le_bytes()[..], &[1; 19_999]].concat();
    let (device, idle) = (connect_sensors(&mut replica, &[1]), replica.connect());
    replica.send_bytes(device, &incomplete_frame).unwrap();
    replica.send_bytes(idle, &PING_FRAME).unwrap();
    let mut expected = Vec::new();
    for count in [2_000, 2_000] {
        assert_eq!(replica.get_endpoint(device).list_costly_connections(), []);
        for _ in 0..count {
            let connection = replica.connect();
            replica.send_bytes(connection, &incomplete_frame).unwrap();
            expected.push(connection.id);
        }
    }
    let lists = replica
        .endpoints
        .iter()
        .map(|it| it.list_costly_connections());
    let mut costly = lists.collect::<Vec<_>>().concat();
    costly.sort();
    assert_eq!(costly, expected);
}

#[test]
fn key_requests_are_limited_per_frame_and_per_window() {
    let mut replica = Replica::start();
    let connection = replica.connect();
    let mut request_keys = |key_count| {
        let mut bytes = Vec::new();
        KeyRequestFrame::write_frame(&mut bytes, &vec![(DeviceId(u32::MAX), u16::MAX); key_count]);
        let result = replica.send_bytes(connection, &bytes);
        result.map(|_| replica.read_bytes(connection).len())
    };
    for _ in 0..MAX_KEYS_PER_WINDOW / MAX_REQUESTED_KEY_COUNT {
        assert_eq!(
            request_keys(MAX_REQUESTED_KEY_COUNT).unwrap(),
            99 + 38 * 1024
        );
    }
    assert_eq!(request_keys(1).unwrap(), 0);
    assert!(request_keys(MAX_REQUESTED_KEY_COUNT + 1).is_err());
}

#[test]
fn no_request_for_a_part_of_the_longest_statement_is_dropped() {
    let mut replica = Replica::start();
    let connection = replica.connect();
    let signed = SignedStatement::from(RecoveryStatement {
        cluster_id: ClusterId([0; 16]),
        key_set: 0,
        epoch: 1,
        content: StatementContent::Manifest("#".repeat(MAX_STATEMENT_BYTES - 100)),
    });
    let statements = Arc::new(ServedStatements::new([&signed]));
    replica.get_endpoint(connection).set_statements(&statements);
    // The last offset resumes a longer statement.
    let offsets = (0..MAX_STATEMENT_BYTES as u32 + 1).step_by(RECOVERY_PART_BYTES);
    for offset in offsets {
        let now = replica.now;
        let resume_time = (replica.get_endpoint(connection)).get_resume_time(connection.id, now);
        replica.now = resume_time.unwrap_or(now);
        let mut frames = Vec::new();
        let request = RecoveryRequest {
            key_set: 0,
            epoch: 0,
            offset,
        };
        request.write_frame(&mut frames);
        frames.extend(PING_FRAME);
        replica.send_bytes(connection, &frames).unwrap();
        let bytes = replica.read_bytes(connection);
        let is_answered = bytes.len() > RECOVERY_PART_BYTES / 2 && bytes.ends_with(&PONG_FRAME);
        assert!(is_answered, "offset={offset}");
    }
}
