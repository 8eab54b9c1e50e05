//! Data directories on the operating system's file system.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use vumara_storage::{
    DataDirectory, Identity, LogLoss, LogOptions, LogState, OsFileSystem, Salvage, StorageError,
};

const IDENTITY: Identity = Identity {
    cluster_id: [7; 16],
    epoch: 2,
    replica_index: 3,
};

fn open_directory(path: &Path, identity: Identity) -> Result<DataDirectory, StorageError> {
    DataDirectory::open(Arc::new(OsFileSystem), path, identity)
}

fn initialize_directory(path: &Path) -> Result<DataDirectory, StorageError> {
    DataDirectory::initialize(
        Arc::new(OsFileSystem),
        path,
        IDENTITY,
        LogOptions::default(),
    )
}

#[test]
fn a_missing_directory_is_never_a_new_cluster() {
    let parent = tempfile::tempdir().unwrap();
    for _ in 0..2 {
        let directory = open_directory(&parent.path().join("a/b"), IDENTITY).unwrap();
        assert!(matches!(
            directory.open_log(LogOptions::default()),
            Ok(LogState::Lost(LogLoss::Empty))
        ));
    }
}

#[test]
fn a_locked_directory_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let directory = initialize_directory(parent.path()).unwrap();
    assert!(matches!(
        open_directory(parent.path(), IDENTITY),
        Err(StorageError::Locked { .. })
    ));
    drop(directory);
    assert!(matches!(
        initialize_directory(parent.path()),
        Err(StorageError::NotEmpty { .. })
    ));
}

#[test]
fn a_directory_of_another_cluster_epoch_or_replica_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    initialize_directory(parent.path()).unwrap();
    for identity in [
        Identity {
            cluster_id: [8; 16],
            ..IDENTITY
        },
        Identity {
            epoch: 3,
            ..IDENTITY
        },
        Identity {
            replica_index: 4,
            ..IDENTITY
        },
    ] {
        let result = open_directory(parent.path(), identity);
        assert!(matches!(
            result,
            Err(StorageError::ForeignDirectory {
                found: IDENTITY,
                ..
            })
        ));
    }
}

#[test]
fn a_newer_format_version_is_refused() {
    let parent = tempfile::tempdir().unwrap();
    let mut metadata = b"any payload VMRA\x07\0\0\0".to_vec();
    metadata.extend(xxhash_rust::xxh3::xxh3_128(&metadata).to_le_bytes());
    fs::write(parent.path().join("metadata"), metadata).unwrap();
    assert!(matches!(
        open_directory(parent.path(), IDENTITY),
        Err(StorageError::UnsupportedVersion { found: 7, .. })
    ));
}

#[test]
fn records_larger_than_the_prepared_segments_are_replayed() {
    let parent = tempfile::tempdir().unwrap();
    let directory = initialize_directory(parent.path()).unwrap();
    let expected: Vec<Vec<u8>> = [100, 30_000_000, 100]
        .map(|length| (0..length).map(|index| (index % 251) as u8).collect())
        .into();
    let Ok(LogState::Intact { mut log, .. }) = directory.open_log(LogOptions::default()) else {
        panic!("the log is lost")
    };
    for record in &expected {
        log.append(1, record);
        log.sync().unwrap();
    }
    drop(log);
    let Ok(LogState::Intact { records, .. }) = directory.open_log(LogOptions::default()) else {
        panic!("the log is lost")
    };
    assert!(records.into_iter().map(|record| record.bytes).eq(expected));
}

#[test]
fn a_damaged_snapshot_is_skipped_and_old_ones_are_deleted_on_request() {
    let parent = tempfile::tempdir().unwrap();
    let store = initialize_directory(parent.path())
        .unwrap()
        .get_snapshot_store();
    for height in [9, 10, 100] {
        store
            .write_snapshot(height, &[&vec![height as u8; 2_500_000]])
            .unwrap();
    }
    let path = parent.path().join("snapshot-00000000000000000100");
    let mut bytes = fs::read(&path).unwrap();
    bytes[2_000_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    let snapshot = store.load_newest_snapshot().unwrap().unwrap();
    assert!(snapshot.height == 10 && snapshot.bytes == vec![10; 2_500_000]);
    store.delete_snapshots(|height| height < 10).unwrap();
    assert_eq!(store.list_heights().unwrap(), [10, 100]);
}

#[test]
fn salvage_reads_every_undamaged_write_without_metadata_or_manifest() {
    let parent = tempfile::tempdir().unwrap();
    let options = LogOptions {
        segment_bytes: 4 * 512,
        use_maintenance_thread: false,
    };
    let directory =
        DataDirectory::initialize(Arc::new(OsFileSystem), parent.path(), IDENTITY, options)
            .unwrap();
    let LogState::Intact { mut log, .. } = directory.open_log(options).unwrap() else {
        panic!("a new log must be intact");
    };
    // Writes of 1 to 13 sectors, each size 5 times, so that they span up to 4 segments.
    let create_record = |tick: u64| vec![tick as u8; 100 + tick as usize % 13 * 488];
    for tick in 0..65 {
        log.append(tick, &create_record(tick));
        log.sync().unwrap();
    }
    assert!(matches!(
        Salvage::open(parent.path()),
        Err(StorageError::Locked { .. })
    ));
    drop((log, directory));
    for name in ["metadata", "log-manifest"] {
        fs::remove_file(parent.path().join(name)).unwrap();
    }
    let mut segment = fs::read(parent.path().join("log-0-0")).unwrap();
    segment[512..1024].fill(0xff);
    fs::remove_file(parent.path().join("log-0-0")).unwrap();
    fs::write(parent.path().join("corrupt-log-0-0"), segment).unwrap();
    fs::create_dir(parent.path().join("log-9-9")).unwrap();

    let (records, errors) = Salvage::open(parent.path()).unwrap().read_records();
    let is_salvaged = |tick: &u64| {
        let expected = create_record(*tick);
        (records.iter()).any(|record| record.tick == *tick && record.bytes == expected)
    };
    let lost_ticks: Vec<_> = (0..65).filter(|tick| !is_salvaged(tick)).collect();
    assert_eq!((lost_ticks, errors.len()), (vec![1], 1));
}

#[test]
fn a_manifest_with_a_valid_checksum_and_impossible_values_is_corrupt() {
    let seed = xxhash_rust::xxh3::xxh3_64(&borsh::to_vec(&(IDENTITY, "log-manifest")).unwrap());
    let cases: [(u64, u64, &[u64], bool); 6] = [
        (8192, 0, &[0], true),
        (0, 0, &[0], false),
        (1 << 40, 0, &[0], false),
        (8192, u64::MAX, &[0], false),
        (8192, 0, &[0, 0], false),
        (8192, 0, &[], false),
    ];
    for (sectors_per_segment, first_position, file_ids, expected_intact) in cases {
        let parent = tempfile::tempdir().unwrap();
        let directory = initialize_directory(parent.path()).unwrap();
        let fields = (
            0u64,
            sectors_per_segment,
            first_position,
            file_ids,
            b"VMRA",
            1u32,
        );
        let mut manifest = borsh::to_vec(&fields).unwrap();
        manifest.extend(xxhash_rust::xxh3::xxh3_128_with_seed(&manifest, seed).to_le_bytes());
        fs::write(parent.path().join("log-manifest"), manifest).unwrap();
        let state = directory.open_log(LogOptions::default()).unwrap();
        assert_eq!(
            matches!(state, LogState::Intact { .. }),
            expected_intact,
            "{fields:?}"
        );
    }
}
