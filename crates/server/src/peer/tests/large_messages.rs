//! Compression, fragments and lanes, which carry large messages between distant replicas.

use miniz_oxide::deflate::compress_to_vec;
use vumara_consensus::message::{InputSet, SetHeader};
use vumara_protocol::Signature;
use vumara_protocol::input_codec::EncodedInputs;

use super::super::compression::expand_frame;
use super::super::fragments::{Assembler, HEADER_BYTES, MAX_DATA_COUNT, split_frame};
use super::super::lanes::LANE_COUNT;
use super::*;

/// Returns bytes that DEFLATE shrinks to about `bit_count` eighths.
fn create_bytes(byte_count: usize, bit_count: u32) -> Vec<u8> {
    let mut state = 1_u64;
    let next_byte = |_| {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (state >> (64 - bit_count)) as u8
    };
    (0..byte_count).map(next_byte).collect()
}

fn create_message(byte_count: usize, bit_count: u32) -> Message {
    Message::InputSet(Arc::new(InputSet {
        view: 1,
        header: SetHeader {
            signer: create_id(0),
            clock_ms: 0,
            aged_height: 0,
            restart_nonces: Vec::new(),
            signature: Signature([0; 64]),
        },
        inputs: EncodedInputs {
            input_count: 0,
            bytes: create_bytes(byte_count, bit_count),
        },
    }))
}

/// Returns the lanes of replica 6 to replica 0, or those of replica 0 to replica 6.
fn get_lanes(endpoint: &mut Endpoint) -> &mut [Option<Link>; LANE_COUNT] {
    let peer_index = 6 - endpoint.links.replica.index();
    &mut endpoint.links.peers[peer_index].lanes.links
}

fn wait_for_lanes(endpoints: &mut [Endpoint]) {
    (endpoints.iter_mut()).for_each(|endpoint| endpoint.links.set_round_trip(20_000));
    run_until(endpoints, |endpoints| {
        (endpoints.iter_mut()).all(|endpoint| get_lanes(endpoint).iter().all(Option::is_some))
    });
}

fn exchange_message(endpoints: &mut [Endpoint], message: &Message) {
    for endpoint in endpoints.iter_mut() {
        endpoint.events.clear();
        endpoint.links.send_message(ReplicaMask::ALL, message);
    }
    let expected = [0, 6].map(|sender| LinkEvent::Message(create_id(sender), message.clone()));
    run_until(endpoints, |endpoints| {
        (endpoints.iter().zip(&expected)).all(|(endpoint, event)| endpoint.events.contains(event))
    });
}

#[test]
fn a_frame_is_rebuilt_once_whichever_fragment_is_last() {
    let mut assembler = Assembler::new(MAX_FRAME_BYTES);
    for data_count in 1..=MAX_DATA_COUNT {
        for byte_count in [1, 8, 49, 1_000] {
            let frame = create_bytes(byte_count, 8);
            for last_index in 0..=data_count {
                let mut fragments = split_frame(0, &frame, data_count);
                fragments.swap(last_index, data_count);
                let results: Vec<_> = (fragments.iter())
                    .map(|fragment| assembler.add_fragment(fragment).unwrap())
                    .collect();
                let mut expected = vec![None; data_count + 1];
                expected[data_count - 1] = Some(frame.clone());
                assert_eq!(results, expected);
            }
        }
    }
}

#[test]
fn malformed_fragments_are_refused() {
    let valid = split_frame(0, &[7; 100], 2).remove(0);
    let replace_byte = |index: usize, value| {
        let mut fragment = valid.clone();
        fragment[index] = value;
        fragment
    };
    for fragment in [
        valid[..HEADER_BYTES - 1].to_vec(),
        valid[..valid.len() - 1].to_vec(),
        replace_byte(9, 0),
        replace_byte(9, 200),
        replace_byte(10, 3),
        split_frame(0, &[7; 101], 2).remove(0),
    ] {
        let error = Assembler::new(100).add_fragment(&fragment).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
    assert_eq!(Assembler::new(100).add_fragment(&valid).unwrap(), None);
}

#[test]
fn incomplete_frames_above_the_limit_displace_the_oldest() {
    let mut assembler = Assembler::new(100);
    let frames: Vec<_> = (0..5).map(|id| split_frame(id, &[7; 100], 2)).collect();
    for fragments in &frames {
        assert_eq!(assembler.add_fragment(&fragments[0]).unwrap(), None);
    }
    assert!(assembler.add_fragment(&frames[1][1]).unwrap().is_some());
    assert_eq!(assembler.add_fragment(&frames[0][1]).unwrap(), None);
}

#[test]
fn expansion_is_limited_by_size_and_by_ratio() {
    let message = create_bytes(10_000, 3);
    let frame = compress_frame(&message).unwrap();
    assert_eq!(expand_frame(&frame, message.len()).unwrap(), message);
    assert!(expand_frame(&frame, message.len() - 1).is_err());
    assert_eq!(compress_frame(&create_bytes(10_000, 8)), None);

    let zeros = [0; 100_000];
    assert_eq!(compress_frame(&zeros), None);
    let bomb = [&frame[..1], &compress_to_vec(&zeros, 6)].concat();
    assert!(expand_frame(&bomb, MAX_FRAME_BYTES).is_err());
}

#[test]
fn messages_of_every_size_arrive_over_lanes() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    wait_for_lanes(&mut endpoints);
    for byte_count in [10, 3_000, 8_000, 100_000, MAX_FRAME_BYTES - 200] {
        exchange_message(&mut endpoints, &create_message(byte_count, 8));
        exchange_message(&mut endpoints, &create_message(byte_count, 3));
    }
    assert_eq!(endpoints[0].links.metrics.peer_penalty_count.get(), 0);
}

/// Packet loss stalls single connections.
#[test]
fn a_large_message_arrives_while_the_main_link_and_one_lane_are_stalled() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    wait_for_lanes(&mut endpoints);
    let message = create_message(50_000, 8);
    // No lane may count as silent on a busy machine.
    let now = Instant::now();
    let far_future = now + TEST_TIMEOUT;
    (get_lanes(&mut endpoints[1]).iter_mut().flatten())
        .for_each(|link| link.last_received = far_future);
    endpoints[1].links.send_message(ReplicaMask::ALL, &message);
    let _stalled_lane = get_lanes(&mut endpoints[1])[3].take();
    let expected = LinkEvent::Message(create_id(0), message);
    while !endpoints[0].events.contains(&expected) {
        assert!(Instant::now() < far_future, "timeout");
        endpoints[1].links.peers[6].lanes.flush_lanes(now);
        endpoints[0].run_iteration();
    }
}

#[test]
fn a_response_uses_no_lane() {
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| address);
    wait_for_lanes(&mut endpoints);
    let (links, now) = (&mut endpoints[1].links, Instant::now());
    links.flush_links();
    links.send_message(ReplicaMask::ALL, &create_chunk(50_000));
    assert_eq!(links.peers[6].lanes.flush_lanes(now), 0);
}

#[test]
fn lanes_return_after_a_silent_partition() {
    let generation = Arc::default();
    let mut endpoints = connect_endpoints(&TestCluster::create(), 1, |address| {
        start_proxy(address, &generation)
    });
    wait_for_lanes(&mut endpoints);
    generation.fetch_add(1, Ordering::SeqCst);
    exchange_nonces(&mut endpoints, 1);
    wait_for_lanes(&mut endpoints);
    exchange_message(&mut endpoints, &create_message(50_000, 8));
}
