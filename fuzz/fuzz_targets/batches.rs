//! The input codec. What it decodes is executed by all implementations.

#![no_main]

use vumara_fuzz::{encode_step, fixture, iter_steps};
use vumara_protocol::input_codec::EncodedInputs;

fn run_input(data: &[u8]) {
    let mut batches = Vec::new();
    for (input_count, bytes) in iter_steps(data) {
        let encoded = EncodedInputs {
            input_count: input_count.into(),
            bytes: bytes.to_vec(),
        };
        if let Ok(inputs) = encoded.decode() {
            // Only the packed encoding can hold a higher value, which no valid input has.
            if inputs.iter().all(|input| input.header.value < 8) {
                assert_eq!(EncodedInputs::encode(&inputs).decode(), Ok(inputs));
            }
            batches.push(encoded);
        }
    }
    fixture::compare_implementations(&fixture::GENESIS, &batches);
}

fn list_seeds() -> Vec<Vec<u8>> {
    let encode_round =
        |inputs: &Vec<_>| encode_step(inputs.len() as u8, &EncodedInputs::encode(inputs).bytes);
    vec![
        fixture::list_rounds()
            .iter()
            .flat_map(encode_round)
            .collect(),
    ]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("batches", list_seeds()),
    |data: &[u8]| run_input(data)
);
