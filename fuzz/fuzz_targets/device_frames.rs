//! What a device sends to a replica: raw bytes, and arbitrary inputs under a valid tag.

#![no_main]

use vumara_execution::{DeviceEndpoint, Received};
use vumara_fuzz::fixture::{self, MASTER_SECRET, ROSTER};
use vumara_fuzz::{encode_step, iter_steps};
use vumara_protocol::frame::{
    DeviceFrame, InputGroup, PING_FRAME, sum_input_tags, write_input_frame,
};
use vumara_protocol::{
    Challenge, Input, InputHeader, InputList, MAX_COMMAND_BYTES, MacTag, ReplicaId,
};

const CHALLENGE: Challenge = Challenge([3; 8]);

fn authenticate_input(bytes: &[u8]) -> Option<Vec<u8>> {
    let (header, payload) = bytes.split_first_chunk()?;
    let header = InputHeader::from_bytes(header).ok()?;
    let input = Input::new(header, &payload[..payload.len().min(MAX_COMMAND_BYTES)]);
    let (mut frame, key) = (
        Vec::new(),
        MASTER_SECRET.derive_key(header.device, header.generation),
    );
    write_input_frame(&mut frame, &input, &key, CHALLENGE);
    Some(frame)
}

/// Corrects the tag sum of a group frame.
fn authenticate_group(bytes: &[u8]) -> Option<Vec<u8>> {
    let Ok(Some(DeviceFrame::InputGroup(group))) = DeviceFrame::parse(&mut &bytes[..]) else {
        return None;
    };
    let (mut inputs, mut frame) = (InputList::default(), bytes.to_vec());
    group.decode_into(&mut inputs).ok()?;
    frame[3..19].copy_from_slice(&sum_input_tags(&inputs, &MASTER_SECRET, CHALLENGE).0);
    Some(frame)
}

fn run_input(data: &[u8]) {
    let mut endpoint =
        DeviceEndpoint::new(fixture::create_identity(ReplicaId::FIRST), MASTER_SECRET, 0);
    let connection = endpoint.open_connection(1, CHALLENGE).unwrap();
    let (mut received, mut now) = (Received::default(), 0);
    for (selector, bytes) in iter_steps(data) {
        now += u64::from(selector) * 1000;
        let frame = match selector % 4 {
            1 => authenticate_input(bytes),
            3 => authenticate_group(bytes),
            _ => None,
        };
        for piece in frame
            .as_deref()
            .unwrap_or(bytes)
            .chunks(usize::from(selector) + 1)
        {
            let _ = endpoint.handle_bytes(connection, now, piece, &mut received);
        }
    }
    assert!(
        received
            .inputs
            .iter()
            .all(|input| input.validate(&ROSTER).is_ok())
    );
}

fn list_seeds() -> Vec<Vec<u8>> {
    let encode_input = |input: &Input| {
        let bytes = [&input.header.to_bytes(), input.payload()].concat();
        let frame = authenticate_input(&bytes).unwrap();
        [
            encode_step(9, &bytes),
            encode_step(0, &PING_FRAME),
            encode_step(200, &frame),
        ]
        .concat()
    };
    let encode_round = |inputs: &Vec<Input>| {
        let (mut group, mut frame) = (InputGroup::default(), Vec::new());
        (inputs.iter().cloned()).for_each(|input| group.push_input(input));
        group.write_frame(&mut frame, MacTag::default());
        let steps = inputs.iter().flat_map(encode_input);
        steps.chain(encode_step(203, &frame)).collect()
    };
    fixture::list_rounds().iter().map(encode_round).collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("device_frames", list_seeds()),
    |data: &[u8]| run_input(data)
);
