//! Requests, commands, their replies and the authority's snapshot.

#![no_main]

use vumara_authority::{Command, CommandReply, Encoding, Request, Snapshot, TrainReply};
use vumara_fuzz::fixture::{self, CONFIGURATION};

fn decode_canonical<T: Encoding>(data: &[u8]) -> Option<T> {
    (T::decode(data).ok()).inspect(|value| assert_eq!(value.encode(), data))
}

fn run_input(data: &[u8]) {
    decode_canonical::<Request>(data);
    decode_canonical::<Command>(data);
    decode_canonical::<TrainReply>(data);
    decode_canonical::<CommandReply>(data);
    if let Some(snapshot) = decode_canonical::<Snapshot>(data) {
        let _ = snapshot.validate(&CONFIGURATION);
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![Snapshot::genesis(&CONFIGURATION).encode()];
    for (_, executed, _) in fixture::execute_rounds() {
        for (input, answer) in executed.iter_answers() {
            seeds.extend([input.payload.to_vec(), answer.decision.clone()]);
        }
    }
    seeds
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("authority_types", list_seeds()),
    |data: &[u8]| run_input(data)
);
