//! The framing of peer and follower links, and every message that a frame can hold.

#![no_main]

use vumara_consensus::message::{Message, Request, Response};
use vumara_fuzz::{decode_canonical, encode_value, fixture};
use vumara_server::framing::{FrameBuffer, write_frame};

fn run_input(data: &[u8]) {
    let mut buffer = FrameBuffer::new(16_384);
    for piece in data.chunks(100) {
        buffer.append_bytes(piece);
        while let Ok(Some(frame)) = buffer.take_frame() {
            decode_canonical::<Message>(frame);
            decode_canonical::<Request>(frame);
            decode_canonical::<Response>(frame);
        }
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let batches = fixture::execute_rounds()
        .into_iter()
        .map(|(batch, ..)| batch.into());
    let mut seed = Vec::new();
    for message in [
        Message::Heartbeat(Default::default()),
        Message::Response(Response::Ancestors(batches.collect())),
    ] {
        write_frame(&mut seed, &encode_value(&message));
    }
    vec![seed]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("peer_frames", list_seeds()),
    |data: &[u8]| run_input(data)
);
