//! Receipts, session hints and shown certificates.

use crate::driver::{Connection, Replica};
use crate::inputs::*;
use vumara_consensus::FlowStatus;
use vumara_execution::Received;
use vumara_protocol::DeviceId;
use vumara_protocol::frame::{
    CertificateFrame, ReplicaFrame, SessionHint, Subscription, write_receipt_request_frame,
};

/// Returns the delay and the share.
fn request_receipt(replica: &mut Replica, connection: Connection, is_shedding: bool) -> (u16, u8) {
    let mut frame = Vec::new();
    write_receipt_request_frame(&mut frame, 77);
    let mut received = Received {
        is_shedding,
        ..Received::default()
    };
    let endpoint = replica.get_endpoint(connection);
    (endpoint.handle_bytes(connection.id, 0, &frame, &mut received)).unwrap();
    let bytes = replica.read_bytes(connection);
    let Ok(Some(ReplicaFrame::Receipt(receipt))) = ReplicaFrame::parse(&mut &bytes[..]) else {
        panic!("bytes={bytes:?} are no receipt");
    };
    assert_eq!(receipt.timestamp, 77);
    (receipt.delay_ms, receipt.report_share)
}

#[test]
fn a_receipt_states_the_delay_and_share_of_ordering() {
    let mut replica = Replica::start();
    let connection = replica.connect();
    assert_eq!(request_receipt(&mut replica, connection, false), (0, 255));
    assert_eq!(request_receipt(&mut replica, connection, true), (500, 255));
    for (delay, expected_ms) in [(700_001, 701), (100_000_000, u16::MAX)] {
        replica
            .get_endpoint(connection)
            .set_flow_status(FlowStatus {
                delay,
                report_share: 90,
                has_backlog: true,
                ..FlowStatus::default()
            });
        assert_eq!(
            request_receipt(&mut replica, connection, true),
            (expected_ms, 90)
        );
    }
}

#[test]
fn only_an_open_with_a_wrong_session_gets_a_hint() {
    let mut replica = Replica::start().populate();
    let (connection, unsubscribed_link, mut frame) =
        (replica.connect(), replica.connect(), Vec::new());
    let subscription = Subscription {
        has_session_hints: true,
        ..Subscription::default()
    };
    subscription.write_frame(&mut frame);
    replica.send_bytes(connection, &frame).unwrap();
    let mut find_hint = |connection, open| {
        replica.send_input(connection, &open);
        replica.poll_executor();
        match ReplicaFrame::parse(&mut &replica.read_bytes(connection)[..]).unwrap() {
            Some(ReplicaFrame::SessionHint(hint)) => Some(hint),
            _ => None,
        }
    };
    let expected = SessionHint {
        device: DeviceId(TRAINS[2]),
        generation: 0,
        session: 1,
    };
    let open = create_open(TRAINS[2], 0, 2);
    assert_eq!(find_hint(connection, open.clone()), Some(expected));
    assert_eq!(find_hint(unsubscribed_link, open.clone()), None);
    let rotation = edit_header(&open, |header| header.generation = 1);
    assert_eq!(find_hint(connection, rotation), None);
    // The executed open, one with the current session, and a probe.
    for (session, nonce) in [(0, 1), (1, 2), (u32::MAX, 2)] {
        let open = create_open(TRAINS[2], session, nonce);
        assert_eq!(find_hint(connection, open), None);
    }

    let batch = replica.create_batch([]);
    let job = replica.executor.begin_batch(batch, false).unwrap();
    replica.send_input(connection, &create_open(TRAINS[2], 0, 3));
    replica.executor.finish_batch(job.run());
    replica.poll_executor();
    let mut frame = Vec::new();
    expected.write_frame(&mut frame);
    assert_eq!(
        replica.read_bytes(connection),
        frame,
        "the open arrived during a batch"
    );
}

#[test]
fn a_connection_may_show_one_certificate_after_a_subscription_and_a_valid_input() {
    let mut replica = Replica::start();
    let answer = vumara_protocol::Answer {
        device: DeviceId(TRAINS[0]),
        input_digest: Default::default(),
        outcome: vumara_protocol::Outcome::Executed,
        session: 1,
        height: 9,
        batch_time_ms: 9,
        decision: Vec::new(),
    };
    let (proofs, mut certificate) = (Vec::new(), Vec::new());
    CertificateFrame::write_frame(
        &mut certificate,
        &vumara_protocol::AnswerCertificate { answer, proofs },
    );
    for (has_history, has_input) in [(false, true), (true, false), (true, true)] {
        let (connection, mut frame) = (replica.connect(), Vec::new());
        Subscription {
            has_history,
            ..Subscription::default()
        }
        .write_frame(&mut frame);
        replica.send_bytes(connection, &frame).unwrap();
        if has_input {
            replica.send_input(connection, &create_open(TRAINS[0], 0, 1));
        }
        assert!(replica.read_bytes(connection).is_empty());
        (replica.send_bytes(connection, &vumara_protocol::frame::PING_FRAME)).unwrap();
        let bytes = replica.read_bytes(connection);
        let is_requested = matches!(
            ReplicaFrame::parse(&mut &bytes[..]),
            Ok(Some(ReplicaFrame::History(_)))
        );
        assert_eq!(is_requested, has_history && has_input);
        assert_eq!(
            replica.send_bytes(connection, &certificate).is_ok(),
            is_requested
        );
        assert!(replica.send_bytes(connection, &certificate).is_err());
    }
}
