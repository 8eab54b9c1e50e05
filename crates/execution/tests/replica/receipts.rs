//! Receipts and session hints.

use crate::driver::{Link, Replica};
use crate::inputs::*;
use vumara_consensus::FlowStatus;
use vumara_execution::Received;
use vumara_protocol::DeviceId;
use vumara_protocol::frame::{
    ReplicaFrame, SessionHint, Subscription, write_receipt_request_frame,
};

/// Returns the delay and the share.
fn request_receipt(replica: &mut Replica, link: Link, is_shedding: bool) -> (u16, u8) {
    let mut frame = Vec::new();
    write_receipt_request_frame(&mut frame, 77);
    let mut received = Received {
        is_shedding,
        ..Received::default()
    };
    let endpoint = replica.get_endpoint(link);
    (endpoint.handle_bytes(link.id, 0, &frame, &mut received)).unwrap();
    let bytes = replica.read_bytes(link);
    let Ok(Some(ReplicaFrame::Receipt(receipt))) = ReplicaFrame::parse(&mut &bytes[..]) else {
        panic!("bytes={bytes:?} are no receipt");
    };
    assert_eq!(receipt.timestamp, 77);
    (receipt.delay_ms, receipt.report_share)
}

#[test]
fn a_receipt_states_the_delay_and_share_of_ordering() {
    let mut replica = Replica::start();
    let link = replica.connect();
    assert_eq!(request_receipt(&mut replica, link, false), (0, 255));
    assert_eq!(request_receipt(&mut replica, link, true), (500, 255));
    for (delay, expected_ms) in [(700_001, 701), (100_000_000, u16::MAX)] {
        replica.get_endpoint(link).set_flow_status(FlowStatus {
            delay,
            report_share: 90,
            has_backlog: true,
            ..FlowStatus::default()
        });
        assert_eq!(request_receipt(&mut replica, link, true), (expected_ms, 90));
    }
}

#[test]
fn only_an_open_with_a_wrong_session_gets_a_hint() {
    let mut replica = Replica::start().populate();
    let (link, unsubscribed_link, mut frame) = (replica.connect(), replica.connect(), Vec::new());
    let subscription = Subscription {
        has_session_hints: true,
        ..Subscription::default()
    };
    subscription.write_frame(&mut frame);
    replica.send_bytes(link, &frame).unwrap();
    let mut find_hint = |link, open| {
        replica.send_input(link, &open);
        replica.poll_executor();
        match ReplicaFrame::parse(&mut &replica.read_bytes(link)[..]).unwrap() {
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
    assert_eq!(find_hint(link, open.clone()), Some(expected));
    assert_eq!(find_hint(unsubscribed_link, open.clone()), None);
    let rotation = edit_header(&open, |header| header.generation = 1);
    assert_eq!(find_hint(link, rotation), None);
    // The executed open, one with the current session, and a probe.
    for (session, nonce) in [(0, 1), (1, 2), (u32::MAX, 2)] {
        let open = create_open(TRAINS[2], session, nonce);
        assert_eq!(find_hint(link, open), None);
    }

    let batch = replica.create_batch([]);
    let job = replica.executor.begin_batch(batch, false).unwrap();
    replica.send_input(link, &create_open(TRAINS[2], 0, 3));
    replica.executor.finish_batch(job.run());
    replica.poll_executor();
    let mut frame = Vec::new();
    expected.write_frame(&mut frame);
    assert_eq!(
        replica.read_bytes(link),
        frame,
        "the open arrived during a batch"
    );
}
