//! The records of the write-ahead log.

#![no_main]

use vumara_consensus::{LogRecord, MAX_SET_INPUTS};
use vumara_fuzz::{decode_canonical, encode_value, fixture};

fn run_input(data: &[u8]) {
    match decode_canonical(data) {
        Some(LogRecord::Batch(batch)) => drop(batch.inputs().decode()),
        Some(LogRecord::Certificate(certificate)) => drop(certificate.verify(&fixture::CLUSTER)),
        Some(LogRecord::Set(set)) => drop(set.inputs.unpack(MAX_SET_INPUTS)),
        _ => {}
    }
}

fn list_seeds() -> Vec<Vec<u8>> {
    let batches = fixture::execute_rounds()
        .into_iter()
        .map(|(batch, ..)| LogRecord::Batch(batch.into()));
    (batches
        .chain([LogRecord::create_history_lost()])
        .map(|record| encode_value(&record)))
    .collect()
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("log_records", list_seeds()),
    |data: &[u8]| run_input(data)
);
