//! Changes, and the cluster commands and replies that carry them. Two dispatchers send each command.

#![no_main]

use std::sync::LazyLock;

use vumara_authority::{BlockId, Command, Encoding, Restriction, RestrictionId};
use vumara_change::{Change, ClusterCommand, ClusterReply};
use vumara_fuzz::changes::{list_changes, seal_change};
use vumara_fuzz::{check_layout, decode_canonical, encode_step, encode_value, fixture, iter_steps};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Input, InputHeader, InputKind, MAX_COMMAND_BYTES, SnapshotImage};

/// A step with at least this selector is a change, and any other is a command.
const FIRST_CHANGE_SELECTOR: u8 = 128;
const MAX_COMMAND_COUNT: usize = 8;
/// The state grows with the roster, which may validly exceed the allocation limit.
const MAX_DEVICE_COUNT: u32 = 1_000;

/// The state after [`fixture::list_rounds`], and the dispatchers' last headers.
static START: LazyLock<(SnapshotImage, Vec<InputHeader>)> = LazyLock::new(|| {
    let headers = (fixture::list_rounds().pop().unwrap().into_iter())
        .map(|input| input.header)
        .filter(|header| header.kind == InputKind::Command);
    let (.., image) = fixture::execute_rounds().pop().unwrap();
    (image, headers.collect())
});

fn list_payloads((selector, bytes): (u8, &[u8])) -> Vec<Vec<u8>> {
    if selector < FIRST_CHANGE_SELECTOR {
        decode_canonical::<ClusterReply>(bytes);
        return match decode_canonical(bytes) {
            Some(command) if ClusterCommand::is_proposal(&command) => Vec::new(),
            _ => vec![bytes.to_vec()],
        };
    }
    let Some(mut change) = decode_canonical::<Change>(bytes) else {
        return Vec::new();
    };
    if let Ok(layout) = fixture::CONFIGURATION
        .layout
        .apply_changes([&change.layout])
    {
        check_layout(&layout);
    }
    seal_change(&mut change);
    (change.amendment.device_counts.iter_mut()).for_each(|count| *count %= MAX_DEVICE_COUNT);
    (ClusterCommand::split_change(&change).iter())
        .map(encode_value)
        .collect()
}

fn run_input(data: &[u8]) {
    let (image, headers) = &*START;
    let encode_batch = |(offset, payload): (u32, Vec<u8>)| {
        let create_input = |header: &InputHeader| {
            let header = InputHeader {
                sequence: header.sequence + offset,
                reference_height: header.reference_height + u64::from(offset),
                ..*header
            };
            Input::new(header, &payload)
        };
        EncodedInputs::encode(&Vec::from_iter(headers.iter().map(create_input)))
    };
    let payloads = (iter_steps(data).flat_map(list_payloads))
        .filter(|payload| (1..=MAX_COMMAND_BYTES).contains(&payload.len()))
        .take(MAX_COMMAND_COUNT);
    fixture::compare_implementations(
        image,
        &Vec::from_iter((1..).zip(payloads).map(encode_batch)),
    );
}

fn list_seeds() -> Vec<Vec<u8>> {
    let (id, blocks) = (RestrictionId(2), vec![BlockId(3)]);
    let restriction = Restriction::Closure { blocks };
    let closure = encode_step(0, &Command::Impose { id, restriction }.encode());
    let (number, offset) = (1, 0);
    let reads = [
        ClusterCommand::ShowConfiguration,
        ClusterCommand::ReadChange { number, offset },
        ClusterCommand::CheckClosure { id },
    ]
    .map(|command| encode_step(0, &command.encode()));
    let create_seed = |change: Change| {
        let proposal = encode_step(FIRST_CHANGE_SELECTOR, &change.encode());
        [closure.clone(), proposal, reads.concat()].concat()
    };
    list_changes().map(create_seed).into()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("changes", list_seeds()),
    |data: &[u8]| run_input(data)
);
