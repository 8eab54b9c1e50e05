//! Checks the test vectors of `docs/protocol.md`, which a separate Python program computed or, for
//! the groups, decoded and verified.

use crate::driver::{REPLICA, Replica, get_tables};
use crate::inputs::{create_move, create_open, create_registration, create_report};
use crate::keys::get_master_secret;
use vumara_authority::SensorState;
use vumara_protocol::frame::{
    DeviceFrame, NotificationFrame, Receipt, ReplicaFrame, Sealer, SessionHint, Subscription,
    write_receipt_request_frame,
};
use vumara_protocol::{Challenge, DeviceId, DeviceRoster, Input, SignatureDomain, SigningKey};

/// A vector is its name and hexadecimal fields, continued on indented lines.
fn read_vector(name: &str) -> Vec<u8> {
    let document = include_str!("../../../../docs/protocol.md");
    let (_, vectors) = document.split_once("## Test vectors").unwrap();
    let (_, text) = vectors.split_once(&format!("\n{name} ")).unwrap();
    let lines = text
        .lines()
        .take_while(|line| text.starts_with(line) || line.starts_with(' '));
    hex::decode(lines.flat_map(str::split_whitespace).collect::<String>()).unwrap()
}

#[test]
fn keys_match_the_document() {
    let derive_key = |device| get_master_secret(REPLICA).derive_key(DeviceId(device), 0).0;
    assert_eq!(read_vector("sensor_key"), derive_key(1));
    assert_eq!(read_vector("train_key"), derive_key(4));
    let public_key = SigningKey::from_seed([1; 32]).public_key();
    assert_eq!(read_vector("public_key"), public_key.0);
}

#[test]
fn replica_produces_the_documented_frames() {
    let roster = DeviceRoster {
        sensor_count: 4,
        train_count: 2,
        dispatcher_count: 2,
        ..DeviceRoster::EMPTY
    };
    let mut replica = Replica::start_with(roster, get_tables());
    let connection = replica.connect_with(Challenge([0, 1, 2, 3, 4, 5, 6, 7]));
    assert_eq!(replica.read_bytes(connection), read_vector("hello"));

    replica
        .send_bytes(connection, &read_vector("open"))
        .unwrap();
    let open = replica.pool.remove(0);
    let opens = [4, 5].map(|train| Input::new(create_open(train, 0, 1).header, open.payload()));
    replica.execute_batch(opens.into_iter().chain([open.clone()]));
    assert_eq!(
        replica.read_bytes(connection),
        read_vector("open_acknowledged")
    );

    let frames = ["report", "request"].map(read_vector).concat();
    replica.send_bytes(connection, &frames).unwrap();
    assert_eq!(replica.pool[1], create_registration(4, 1, 1));
    replica.pool.push(create_registration(5, 1, 1));
    replica.execute_batch(replica.pool.clone());
    let bytes = replica.read_bytes(connection);
    let expected = ["answer", "report_acknowledged"].map(read_vector);
    assert_eq!(bytes, expected.concat());

    let Ok(Some(ReplicaFrame::Answer(frame))) = ReplicaFrame::parse(&mut &bytes[..]) else {
        panic!("the first frame is the answer");
    };
    let (answer, proof) = frame.decode().unwrap();
    let root = proof.compute_root(answer.compute_leaf());
    let message = (replica.deployment.cluster).encode_message(SignatureDomain::AnswerRoot, &root);
    assert_eq!(read_vector("input_digest"), answer.input_digest.0);
    assert_eq!(read_vector("leaf"), answer.compute_leaf().0);
    assert_eq!(read_vector("root"), root.0);
    let expected_message = [&b"\x09vumara-v1"[..], &message].concat();
    assert_eq!(read_vector("signed_message"), expected_message);

    let open_session = |device| Input::new(create_open(device, 0, 1).header, open.payload());
    replica.execute_batch([open_session(3)]);
    replica.pool.clear();
    let expected = [
        create_report(1, 2, SensorState::Clear),
        create_report(3, 1, SensorState::Clear),
        create_move(4, 2, &[1, 2]),
        create_move(5, 2, &[1, 2]),
    ];
    let frames = ["grouping", "input_group"].map(read_vector).concat();
    replica.send_bytes(connection, &frames).unwrap();
    assert_eq!(replica.pool, expected);
    replica.execute_batch(expected.into_iter().chain([open_session(6)]));
    let expected = ["answer_group", "acknowledged_group"].map(read_vector);
    assert_eq!(replica.read_bytes(connection), expected.concat());
}

#[test]
fn replica_produces_the_documented_seals() {
    let roster = DeviceRoster {
        sensor_count: 4,
        train_count: 2,
        dispatcher_count: 2,
        ..DeviceRoster::EMPTY
    };
    let mut replica = Replica::start_with(roster, get_tables());
    let connection = replica.connect_with(Challenge([0, 1, 2, 3, 4, 5, 6, 7]));
    replica.read_bytes(connection);
    let frames = ["nonce", "open"].map(read_vector).concat();
    replica.send_bytes(connection, &frames).unwrap();
    replica.execute_batch(replica.pool.clone());
    let expected = ["key_proof", "open_seal", "open_acknowledged"].map(read_vector);
    assert_eq!(replica.read_bytes(connection), expected.concat());
}

#[test]
fn notification_frames_match_the_document() {
    let mut subscribe = Vec::new();
    Subscription::NOTIFICATIONS.write_frame(&mut subscribe);
    assert_eq!(subscribe, read_vector("subscribe"));
    assert!(matches!(
        DeviceFrame::parse(&mut &subscribe[..]),
        Ok(Some(DeviceFrame::Subscribe(Subscription::NOTIFICATIONS)))
    ));

    let (mut notification, mut sealed) = (Vec::new(), Vec::new());
    NotificationFrame::write_frames(&mut notification, 3, true, &[DeviceId(1)]);
    let sealer = Sealer {
        key: get_master_secret(REPLICA).derive_key(DeviceId(1), 0),
        challenge: Challenge([0, 1, 2, 3, 4, 5, 6, 7]),
        nonce: [0xa0, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6, 0xa7],
    };
    sealer.write_frames(0, &notification, &mut sealed);
    let expected = ["notification_seal", "notification"].map(read_vector);
    assert_eq!(sealed, expected.concat());
    let Ok(Some(ReplicaFrame::Notification(frame))) = ReplicaFrame::parse(&mut &notification[..])
    else {
        panic!("the frame is a notification");
    };
    assert_eq!((frame.height, frame.is_urgent), (3, true));
    assert!(frame.iter_devices().eq([DeviceId(1)]));
}

#[test]
fn flow_control_frames_match_the_document() {
    let (timestamp, mut frames) = (0x0102_0304_0506_0708, Vec::new());
    write_receipt_request_frame(&mut frames, timestamp);
    let receipt = Receipt {
        timestamp,
        delay_ms: 300,
        report_share: 128,
    };
    receipt.write_frame(&mut frames);
    let hint = SessionHint {
        device: DeviceId(4),
        generation: 0,
        session: 1,
    };
    hint.write_frame(&mut frames);
    let expected = ["receipt_request", "receipt", "session_hint"].map(read_vector);
    assert_eq!(frames, expected.concat());
}
