//! A survivor's data directory as `vumara recover` reads it, with real signatures.

#![no_main]

use vumara_consensus::LogRecord;
use vumara_fuzz::{
    create_directory, encode_step, encode_value, fixture, iter_steps, signed_cluster, write_file,
};
use vumara_protocol::Statement;
use vumara_recovery::{RecoveryOptions, recover_cluster};

const NAMES: [&str; 4] = [
    "log-0-0",
    "log-0-1",
    "corrupt-log-0-0",
    "snapshot-00000000000000000002",
];

/// Returns the error. The output directory is not empty, so even a recovery that succeeds ends in one.
fn run_recovery(data: &[u8]) -> String {
    let directory = create_directory();
    let path = directory.path();
    let config = signed_cluster::write_public_files(path);
    for (selector, bytes) in iter_steps(data).take(NAMES.len()) {
        write_file(path, NAMES[usize::from(selector) % NAMES.len()], bytes);
    }
    let options = RecoveryOptions {
        survivors: vec![path.to_owned()],
        accepts_data_loss: true,
        ..RecoveryOptions::default()
    };
    recover_cluster(&config, &options, path)
        .unwrap_err()
        .to_string()
}

fn run_input(data: &[u8]) {
    let error = run_recovery(data);
    assert!(
        error.contains("is not empty") || error.contains("holds a certificate"),
        "{error}"
    );
}

fn encode_sectors(record: &LogRecord) -> Vec<u8> {
    let bytes = encode_value(record);
    let payload = [encode_value(&(1u8, 0u64, bytes.len() as u64)), bytes].concat();
    let sector_count = payload.len().div_ceil(488) as u32;
    let encode_sector = |(piece, index): (&[u8], u32)| {
        [
            piece,
            &vec![0; 488 - piece.len()],
            &encode_value(&(index, sector_count, 0u128)),
        ]
        .concat()
    };
    payload
        .chunks(488)
        .zip(0..)
        .flat_map(encode_sector)
        .collect()
}

fn list_seeds() -> Vec<Vec<u8>> {
    let rounds = fixture::execute_rounds();
    let (image, batch) = (&rounds[1].2, &rounds[2].0);
    let records = [
        LogRecord::CheckpointVotes(signed_cluster::sign_checkpoint(image.checkpoint)),
        LogRecord::Batch(batch.clone().into()),
        LogRecord::Certificate(signed_cluster::sign_statement(Statement::Notarize(
            batch.id(),
        ))),
    ];
    let log: Vec<u8> = records.iter().flat_map(encode_sectors).collect();
    let snapshot = [
        image.bytes.clone(),
        encode_value(&image.checkpoint.batch),
        vec![0; 24],
    ]
    .concat();
    let seed = [
        encode_step(0, &log[..512]),
        encode_step(1, &log[512..]),
        encode_step(3, &snapshot),
    ]
    .concat();
    assert!(run_recovery(&seed).contains("is not empty"));
    vec![seed]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("survivor", list_seeds()),
    |data: &[u8]| run_input(data)
);
