//! The replicated state. What is accepted must restore and run in all implementations.

#![no_main]

use std::sync::LazyLock;

use vumara_execution::{ExecutionError, Implementation, StateMachine};
use vumara_fuzz::fixture::{self, CLUSTER, CONFIGURATION};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{BatchId, SnapshotImage};

static NEXT_INPUTS: LazyLock<EncodedInputs> =
    LazyLock::new(|| EncodedInputs::encode(&fixture::list_rounds()[4]));

fn run_input(data: &[u8]) {
    let batch = BatchId {
        tick: 5,
        height: 5,
        time_ms: 5000,
        ..BatchId::default()
    };
    let image = SnapshotImage::new(batch, data.to_vec());
    match StateMachine::restore(
        &CLUSTER,
        &CONFIGURATION,
        &Implementation::list_all()[0],
        &image,
    ) {
        Ok(_) => fixture::compare_implementations(&image, std::slice::from_ref(&NEXT_INPUTS)),
        Err(error) => assert!(
            matches!(error, ExecutionError::InvalidSnapshot(_)),
            "{error}"
        ),
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    (fixture::execute_rounds()
        .into_iter()
        .map(|(_, _, image)| image.bytes))
    .collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("snapshot", list_seeds()),
    |data: &[u8]| run_input(data)
);
