//! The files of a data directory, with valid checksums unless a step's selector says otherwise.

#![no_main]

use std::sync::Arc;

use vumara_fuzz::{create_directory, encode_step, encode_value, iter_steps, write_file};
use vumara_storage::{DataDirectory, Identity, LogOptions, LogState, OsFileSystem, SECTOR_BYTES};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

const IDENTITY: Identity = Identity {
    cluster_id: [1; 16],
    epoch: 0,
    replica_index: 0,
};
const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 2 * SECTOR_BYTES,
    use_maintenance_thread: false,
};
const NAMES: [&str; 6] = [
    "log-0-0",
    "log-0-1",
    "log-0-2",
    "metadata",
    "log-manifest",
    "snapshot-00000000000000000001",
];
const SEGMENT_COUNT: usize = 3;
const CHECKSUM_BYTES: usize = 16;

fn derive_seed(name: &str) -> u64 {
    match name {
        "metadata" => 0,
        _ => xxh3_64(&encode_value(&(IDENTITY, name))),
    }
}

/// Recomputes the checksums that `vumara_storage` describes. Sectors without a tag stay unwritten.
fn seal_file(index: usize, bytes: &mut [u8]) {
    if index < SEGMENT_COUNT {
        for (position, sector) in (2 * index as u64..).zip(bytes.as_chunks_mut::<SECTOR_BYTES>().0)
        {
            if sector[504..] != [0; 8] {
                let tag = xxh3_64_with_seed(&position.to_le_bytes(), derive_seed("log-0"));
                let checksum = xxh3_64_with_seed(&sector[..496], tag);
                sector[496..].copy_from_slice(&encode_value(&(checksum, tag)));
            }
        }
    } else if let Some((content, checksum)) = bytes.split_last_chunk_mut::<CHECKSUM_BYTES>() {
        *checksum = xxh3_128_with_seed(content, derive_seed(NAMES[index])).to_le_bytes();
    }
}

fn run_input(data: &[u8]) {
    let path = create_directory();
    for (selector, bytes) in iter_steps(data).take(NAMES.len()) {
        let (index, mut bytes) = (usize::from(selector) % NAMES.len(), bytes.to_vec());
        if selector < 192 {
            seal_file(index, &mut bytes);
        }
        write_file(path.path(), NAMES[index], &bytes);
    }
    let Ok(directory) = DataDirectory::open(Arc::new(OsFileSystem), path.path(), IDENTITY) else {
        return;
    };
    if let Ok(LogState::Intact { mut log, .. }) = directory.open_log(OPTIONS) {
        log.append(1, b"record");
        let _ = log.sync();
    }
    let _ = vumara_server::read_data_directory(&directory);
}

fn list_seeds() -> Vec<Vec<u8>> {
    let path = create_directory();
    let directory =
        DataDirectory::initialize(Arc::new(OsFileSystem), path.path(), IDENTITY, OPTIONS).unwrap();
    (directory
        .get_snapshot_store()
        .write_snapshot(1, &[&[0; 80]]))
    .unwrap();
    let LogState::Intact { mut log, .. } = directory.open_log(OPTIONS).unwrap() else {
        panic!("a new log must be intact");
    };
    log.append(
        1,
        &encode_value(&vumara_consensus::LogRecord::create_history_lost()),
    );
    log.sync().unwrap();
    let encode_file = |(index, name): (usize, &&str)| {
        let original = std::fs::read(path.path().join(name)).unwrap();
        let mut sealed = original.clone();
        seal_file(index, &mut sealed);
        assert_eq!(sealed, original, "name={name}");
        encode_step(index as u8, &original)
    };
    vec![NAMES.iter().enumerate().flat_map(encode_file).collect()]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("storage", list_seeds()),
    |data: &[u8]| run_input(data)
);
