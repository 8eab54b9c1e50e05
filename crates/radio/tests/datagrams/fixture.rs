//! A connection that is 20 hours old, and a typical decision on it in an area of 600,000 blocks.

use vumara_authority::{
    AuthorityEnd, Detection, HeldBlock, Outcome, Request, SegmentId, TrainReply,
};
use vumara_radio::connection::{ReplicaConnection, TrainConnection};
use vumara_radio::handshake::{
    Bases, Credentials, InitialHeader, Initiator, ReplicaState, Responder, TrainOptions,
};
use vumara_radio::message::{Answer, Input, InputKind};
use vumara_radio::reply::Reply;

pub const IPV4_AND_UDP_LENGTH: usize = 28;
pub const CREDENTIALS: Credentials = Credentials {
    cluster_id: [0xc1; 16],
    replica_index: 3,
    device_key: [0x11; 16],
};
pub const HEADER: InitialHeader = InitialHeader {
    device: 600_004,
    generation: 1,
    slot: 10,
};
pub const BASES: Bases = Bases {
    train: TrainOptions {
        session: 222_000_000,
        base_sequence: 1,
        max_path_length: 0,
        needs_key_proof: false,
    },
    replica: ReplicaState {
        epoch: 1,
        configuration_number: 12,
        height: 3_000_000_000,
        time_ms: 1_800_000_000_000,
        overlap_m: 50,
    },
};
const AGE_MS: u64 = 20 * 3_600_000;
const REFERENCE_HEIGHT: u64 = BASES.replica.height + AGE_MS / 8;

pub fn create_initiator(messages: &[u8]) -> Initiator {
    Initiator::new(&CREDENTIALS, HEADER, BASES.train, messages, [1; 32]).unwrap()
}

pub fn connect() -> (TrainConnection, ReplicaConnection) {
    let mut initiator = create_initiator(&[]);
    let responder = Responder::accept_initial(&CREDENTIALS, initiator.get_initial(), [2; 32]);
    let (replica, response) = responder.unwrap().respond(77, BASES.replica).unwrap();
    (initiator.accept_response(&response).unwrap(), replica)
}

pub fn list_segments() -> Vec<u32> {
    (0..8).map(|index| 1_400_000 + 2 * index).collect()
}

pub fn create_input() -> Input {
    let request = Request::Move {
        path: list_segments().into_iter().map(SegmentId).collect(),
        marks: 1 << 7,
    };
    Input {
        kind: InputKind::Request {
            reference_height: REFERENCE_HEIGHT,
        },
        sequence: (AGE_MS / 2_000) as u32,
        payload: borsh::to_vec(&request).unwrap().into_iter().collect(),
        nonce: Some(*b"8 random"),
        needs_answer: true,
        accepts_notification: true,
    }
}

/// Encodes `reply` as for an equipped request.
pub fn encode_reply(reply: &TrainReply, overlap_m: u16, cause: Option<u32>) -> Reply {
    let bytes = borsh::to_vec(&(reply, reply.unconfirmed_mask, overlap_m, cause));
    bytes.unwrap().into_iter().collect()
}

/// The train is in 2 blocks, and the line speed changes once.
pub fn create_answer() -> Answer<'static> {
    let create_block = |(index, segment)| HeldBlock {
        segment: SegmentId(segment),
        detection: [Detection::Occupied, Detection::Clear][usize::from(index >= 2)],
        speed_limit_kmh: Some(if index < 5 { 160 } else { 80 }),
        is_stopped: false,
        is_on_sight: false,
    };
    let reply = TrainReply {
        outcome: Outcome::Accepted(AuthorityEnd::PathEnd),
        is_removed: false,
        stop_order: None,
        authority: list_segments()
            .into_iter()
            .enumerate()
            .map(create_block)
            .collect(),
        unconfirmed_mask: 0,
    };
    Answer {
        configuration_number: BASES.replica.configuration_number,
        height: REFERENCE_HEIGHT + 7_000 / 8,
        batch_time_ms: BASES.replica.time_ms + AGE_MS,
        session_result: None,
        reply: encode_reply(&reply, BASES.replica.overlap_m, None),
        signature: [0x5a; 64],
        merkle_path: &[],
    }
}
