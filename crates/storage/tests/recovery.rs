//! Crashes, power losses, corruption and slow syncs, on an in-memory disk.

mod support;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use support::{Inode, MemoryFileSystem};
use vumara_storage::{
    DataDirectory, Identity, LogLoss, LogOptions, LogRecord, LogState, StorageError, WriteAheadLog,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

const IDENTITY: Identity = Identity {
    cluster_id: [7; 16],
    epoch: 0,
    replica_index: 3,
};
const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 4096,
    use_maintenance_thread: false,
};

fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::default();
    DataDirectory::initialize(Arc::new(disk.clone()), Path::new(""), IDENTITY, OPTIONS).unwrap();
    disk
}

fn open_directory(disk: &MemoryFileSystem) -> Result<DataDirectory, StorageError> {
    DataDirectory::open(Arc::new(disk.clone()), Path::new(""), IDENTITY)
}

fn open_intact_log(
    disk: &MemoryFileSystem,
) -> Result<(WriteAheadLog, Vec<LogRecord>), StorageError> {
    match open_directory(disk)?.open_log(OPTIONS)? {
        LogState::Intact { log, records } => Ok((log, records)),
        LogState::Lost(loss) => panic!("{loss}"),
    }
}

fn is_corrupt(disk: &MemoryFileSystem) -> bool {
    matches!(
        open_directory(disk).unwrap().open_log(OPTIONS).unwrap(),
        LogState::Lost(LogLoss::Corrupt(_))
    )
}

fn create_record(tick: u64) -> LogRecord {
    let length = [0, 100, 471, 472, 1500, 4096, 20_000][(tick * tick % 11 % 7) as usize];
    LogRecord {
        tick,
        bytes: (0..length).map(|index| (index * 31 + tick) as u8).collect(),
    }
}

/// Returns a disk with 4 writes of 3 sectors, in `log-0-0` and `log-0-1`.
fn create_written_disk() -> MemoryFileSystem {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    for tick in 0..4 {
        log.append(tick, &[9; 1200]);
        log.sync().unwrap();
    }
    disk
}

fn edit_file(disk: &MemoryFileSystem, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut disk = disk.0.lock();
    let index = disk.names[Path::new(name)];
    edit(&mut disk.inodes[index].visible);
}

#[test]
fn synced_records_survive_crashes_and_power_losses_at_any_operation() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = create_disk();
        // The ticks below `durable_end` were synced or replayed, and those below `pruned_end` may be gone.
        let (mut durable_end, mut pruned_end) = (0, 0);
        for _ in 0..20 {
            disk.0.lock().remaining_operations = Some(random.random_range(0..120));
            if let Ok((mut log, records)) = open_intact_log(&disk) {
                let first_tick = records.first().map_or(0, |record| record.tick);
                let mut next_tick = first_tick + records.len() as u64;
                assert!(
                    first_tick <= pruned_end && next_tick >= durable_end,
                    "seed={seed}"
                );
                assert!(
                    records
                        .into_iter()
                        .eq((first_tick..next_tick).map(create_record)),
                    "seed={seed}"
                );
                loop {
                    durable_end = next_tick;
                    if random.random_bool(0.3) {
                        pruned_end =
                            pruned_end.max(durable_end.saturating_sub(random.random_range(0..8)));
                        log.prune(pruned_end);
                    }
                    for _ in 0..random.random_range(1..3) {
                        log.append(next_tick, &create_record(next_tick).bytes);
                        next_tick += 1;
                    }
                    if log.sync().is_err() {
                        break;
                    }
                }
            }
            if random.random_bool(0.7) {
                disk.lose_power(&mut random);
            }
        }
        assert!(durable_end > 0, "seed={seed}");
    }
}

#[test]
fn every_subset_of_the_last_write_is_repaired() {
    for kept_sectors in 0..7 {
        let disk = create_written_disk();
        // A sector that is not written keeps the fill byte of a new segment.
        for index in (0..3).filter(|index| kept_sectors & (1 << index) == 0) {
            edit_file(&disk, "log-0-1", |bytes| {
                bytes[(1 + index) * 512..][..512].fill(0xa5)
            });
        }
        let (mut log, records) = open_intact_log(&disk).unwrap();
        assert_eq!(records.len(), 3);
        log.append(9, b"shorter than the torn write");
        log.sync().unwrap();
        assert_eq!(open_intact_log(&disk).unwrap().1.len(), 4);
    }
}

#[test]
fn every_flipped_bit_is_corruption_even_in_the_last_write() {
    let disk = create_written_disk();
    for (name, length) in [
        ("metadata", 45),
        ("log-manifest", 60),
        ("log-0-0", 4096),
        ("log-0-1", 2048),
    ] {
        for offset in 0..length {
            edit_file(&disk, name, |bytes| bytes[offset] ^= 1 << (offset % 8));
            assert!(is_corrupt(&disk), "name={name} offset={offset}");
            edit_file(&disk, name, |bytes| bytes[offset] ^= 1 << (offset % 8));
        }
    }
    assert!(!is_corrupt(&disk));
}

#[test]
fn an_unwritten_sector_before_the_last_write_is_corruption() {
    for index in 0..8 {
        let disk = create_written_disk();
        edit_file(&disk, "log-0-0", |bytes| {
            bytes[index * 512..][..512].fill(0xa5)
        });
        assert!(is_corrupt(&disk), "index={index}");
    }
}

#[test]
fn overwritten_sectors_are_corruption_even_at_the_end_of_the_log() {
    for (value, first_index) in [0, 0xff, 7]
        .into_iter()
        .flat_map(|it| (0..12).map(move |index| (it, index)))
    {
        for end_index in [first_index + 1, 16] {
            let disk = create_written_disk();
            for index in first_index..end_index {
                edit_file(&disk, &format!("log-0-{}", index / 8), |bytes| {
                    bytes[index % 8 * 512..][..512].fill(value)
                });
            }
            assert!(
                is_corrupt(&disk),
                "value={value} sectors={first_index}..{end_index}"
            );
        }
    }
}

/// Returns a written disk as format version 2 left it, with zeros in unwritten sectors.
fn create_zero_filled_disk(version: u32, pruned_tick: u64) -> MemoryFileSystem {
    let disk = create_written_disk();
    open_intact_log(&disk).unwrap().0.prune(pruned_tick);
    edit_file(&disk, "log-manifest", |bytes| {
        let seed = xxh3_64(&borsh::to_vec(&(IDENTITY, "log-manifest")).unwrap());
        bytes.truncate(bytes.len() - 20);
        bytes.extend(version.to_le_bytes());
        bytes.extend(xxh3_128_with_seed(bytes, seed).to_le_bytes());
    });
    for inode in &mut disk.0.lock().inodes {
        let sectors = inode.visible.chunks_mut(512);
        (sectors.filter(|sector| **sector == [0xa5; 512])).for_each(|sector| sector.fill(0));
        inode.durable = inode.visible.clone();
    }
    disk
}

#[test]
fn a_log_of_an_earlier_version_keeps_that_version_until_its_segments_are_pruned() {
    (1..=2).for_each(assert_version_is_kept);
}

fn assert_version_is_kept(old_version: u8) {
    let disk = create_zero_filled_disk(old_version.into(), 0);
    let read_version = || {
        let mut version = 0;
        edit_file(&disk, "log-manifest", |bytes| {
            version = bytes[bytes.len() - 20]
        });
        version
    };
    for tick in 4..20 {
        let (mut log, records) = open_intact_log(&disk).unwrap();
        assert_eq!((records.len() as u64, read_version()), (tick, old_version));
        log.append(tick, &[9; 1200]);
        log.sync().unwrap();
    }
    let (mut log, _) = open_intact_log(&disk).unwrap();
    for tick in 20..60 {
        log.append(tick, &[9; 1200]);
        log.sync().unwrap();
        log.prune(tick);
        // A copy, because a start would take every listed segment for an old one.
        let copy = MemoryFileSystem::default();
        *copy.0.lock() = disk.0.lock().clone();
        assert_eq!(open_intact_log(&copy).unwrap().1.last().unwrap().tick, tick);
    }
    assert_eq!(u32::from(read_version()), vumara_storage::FORMAT_VERSION);
}

#[test]
fn zeros_in_a_log_of_version_2_are_repaired_only_in_its_last_write() {
    for kept_sectors in 0..7 {
        let disk = create_zero_filled_disk(2, 0);
        for index in (0..3).filter(|index| kept_sectors & (1 << index) == 0) {
            edit_file(&disk, "log-0-1", |bytes| {
                bytes[(1 + index) * 512..][..512].fill(0)
            });
        }
        let (mut log, records) = open_intact_log(&disk).unwrap();
        assert_eq!(records.len(), 3, "kept_sectors={kept_sectors}");
        log.append(9, b"shorter than the torn write");
        log.sync().unwrap();
        assert_eq!(open_intact_log(&disk).unwrap().1.len(), 4);
    }
    for index in 0..8 {
        let disk = create_zero_filled_disk(2, 0);
        edit_file(&disk, "log-0-0", |bytes| {
            bytes[index * 512..][..512].fill(0)
        });
        assert!(is_corrupt(&disk), "index={index}");
    }
}

#[test]
fn a_pruned_log_of_version_2_without_a_write_is_corrupt() {
    let disk = create_zero_filled_disk(2, 3);
    edit_file(&disk, "log-0-1", |bytes| bytes.fill(0));
    assert!(is_corrupt(&disk));
}

#[test]
fn a_missing_or_truncated_file_is_corruption() {
    for name in ["metadata", "log-manifest", "log-0-0", "log-0-1"] {
        let disk = create_written_disk();
        edit_file(&disk, name, |bytes| bytes.truncate(bytes.len() / 8));
        assert!(is_corrupt(&disk), "name={name}");
        disk.0.lock().names.remove(Path::new(name));
        assert!(is_corrupt(&disk), "name={name}");
    }
}

#[test]
fn an_interrupted_replacement_never_yields_a_log_without_the_first_record() {
    let expected = [LogRecord {
        tick: 5,
        bytes: b"lost".to_vec(),
    }];
    for seed in 0..600 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = create_written_disk();
        let removed_prefix =
            ["", "metadata", "log-manifest", "log-0-", "log-0-1"][seed as usize % 5];
        disk.0
            .lock()
            .names
            .retain(|path, _| !path.to_str().unwrap().starts_with(removed_prefix));
        let mut directory = open_directory(&disk).unwrap();
        disk.0.lock().remaining_operations = Some(seed as u32 / 5 % 30);
        let is_replaced = directory.replace_log(OPTIONS, 5, b"lost").is_ok();
        disk.0.lock().remaining_operations = None;
        disk.lose_power(&mut random);
        match open_directory(&disk).unwrap().open_log(OPTIONS).unwrap() {
            LogState::Intact { records, .. } => assert_eq!(records, expected, "seed={seed}"),
            LogState::Lost(_) => assert!(!is_replaced, "seed={seed}"),
        }
    }
}

#[test]
fn a_failed_sync_is_not_retried() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    log.append(1, b"vote");
    disk.0.lock().remaining_operations = Some(1);
    assert!(matches!(
        log.sync(),
        Err(StorageError::Io {
            operation: "sync",
            ..
        })
    ));
    disk.0.lock().remaining_operations = None;
    assert!(matches!(log.sync(), Err(StorageError::LogFailed { .. })));
}

#[test]
fn a_write_whose_sync_failed_is_durable_once_a_restart_has_replayed_it() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    log.append(1, &[9; 1200]);
    disk.0.lock().remaining_operations = Some(1);
    assert!(log.sync().is_err());
    disk.0.lock().remaining_operations = None;
    disk.0.lock().inodes.iter_mut().for_each(Inode::mark_clean);

    let (_, replayed) = open_intact_log(&disk).unwrap();
    assert_eq!(replayed.len(), 1);
    disk.0.lock().inodes.iter_mut().for_each(Inode::drop_cache);
    assert_eq!(open_intact_log(&disk).unwrap().1, replayed);
}

#[test]
fn a_sync_within_a_segment_is_one_fdatasync() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    let initial_count = disk.0.lock().sync_count;
    log.append(1, b"body");
    log.append(1, b"vote");
    log.sync().unwrap();
    log.sync().unwrap();
    assert_eq!(disk.0.lock().sync_count, initial_count + 1);
}

#[test]
fn pruning_stops_at_the_first_segment_with_a_newer_tick() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    for tick in [1, 2, 50, 3, 4] {
        log.append(tick, &[0; 3800]);
        log.sync().unwrap();
    }
    log.prune(10);
    let ticks: Vec<u64> = open_intact_log(&disk)
        .unwrap()
        .1
        .iter()
        .map(|record| record.tick)
        .collect();
    assert_eq!(ticks, [50, 3, 4]);
}

#[test]
fn regular_pruning_recycles_a_constant_set_of_files() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    for tick in 0..5000 {
        log.append(tick, &[1; 700]);
        log.sync().unwrap();
        if tick % 40 == 0 {
            log.prune(tick.saturating_sub(10));
        }
    }
    let names = &disk.0.lock().names;
    assert!(names.len() <= 20, "{names:?}");
    assert!(names.contains_key(Path::new("log-0-0")), "{names:?}");
}

#[test]
fn pruning_a_long_log_keeps_a_limited_number_of_spare_segments() {
    let disk = create_disk();
    let (mut log, _) = open_intact_log(&disk).unwrap();
    while disk.0.lock().names.len() < 400 {
        log.append(0, &[1; 700]);
        log.sync().unwrap();
    }
    log.prune(1);
    // Each spare is an open file, and a replica reserves 384 descriptors for all but devices.
    let file_count = disk.0.lock().names.len();
    assert!(file_count < 140, "file_count={file_count}");
}

#[test]
fn an_interrupted_snapshot_write_leaves_the_previous_snapshot() {
    for seed in 0..100 {
        let disk = create_disk();
        let store = open_directory(&disk).unwrap().get_snapshot_store();
        store.write_snapshot(10, &[&[10; 3000]]).unwrap();
        disk.0.lock().remaining_operations = Some(seed % 8);
        let is_written = store
            .write_snapshot(20, &[&[20; 1000], &[20; 2000]])
            .is_ok();
        disk.0.lock().remaining_operations = None;
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed.into()));
        let snapshot = open_directory(&disk)
            .unwrap()
            .get_snapshot_store()
            .load_newest_snapshot()
            .unwrap()
            .unwrap();
        assert!(snapshot.height == 20 || !is_written, "seed={seed}");
        assert_eq!(snapshot.bytes, [snapshot.height as u8; 3000]);
    }
}

#[test]
fn a_snapshot_is_synced_once_per_4_mib() {
    for (length, expected_count) in [(1_200_000, 1), (4_000_000, 1), (10_000_000, 3)] {
        let disk = create_disk();
        let store = open_directory(&disk).unwrap().get_snapshot_store();
        let initial_count = disk.0.lock().sync_count;
        store.write_snapshot(1, &[&vec![1; length]]).unwrap();
        assert_eq!(disk.0.lock().sync_count - initial_count, expected_count);
    }
}

/// Returns a log with a maintenance thread and 2 spare segments, whose recent syncs took 20 ms.
fn open_slow_log(disk: &MemoryFileSystem) -> (DataDirectory, WriteAheadLog) {
    let options = LogOptions {
        segment_bytes: 16 << 10,
        use_maintenance_thread: false,
    };
    let directory =
        DataDirectory::initialize(Arc::new(disk.clone()), Path::new(""), IDENTITY, options)
            .unwrap();
    // Inline maintenance has created the spare segments when this returns.
    directory.open_log(options).unwrap();
    let LogState::Intact { mut log, .. } = directory.open_log(LogOptions::default()).unwrap()
    else {
        panic!("the log is lost")
    };
    disk.0.lock().sync_duration = Duration::from_millis(20);
    for _ in 0..20 {
        log.append(0, b"vote");
        log.sync().unwrap();
    }
    disk.0.lock().sync_duration = Duration::ZERO;
    (directory, log)
}

#[test]
fn background_syncs_on_a_slow_disk_are_a_second_apart() {
    let (directory, _log) = open_slow_log(&MemoryFileSystem::default());
    let start = Instant::now();
    let store = directory.get_snapshot_store();
    store.write_snapshot(1, &[b"state"]).unwrap();
    assert!(start.elapsed() >= Duration::from_secs(1));
}

#[test]
fn pacing_outlasts_the_slow_syncs_and_delays_the_first_sync_of_a_snapshot() {
    let (directory, mut log) = open_slow_log(&MemoryFileSystem::default());
    // These return the average to below 5 ms, and fill less than the first segment and one spare.
    for _ in 0..30 {
        log.append(0, b"vote");
        log.sync().unwrap();
    }
    let start = Instant::now();
    let store = directory.get_snapshot_store();
    store.write_snapshot(1, &[b"state"]).unwrap();
    assert!(start.elapsed() >= Duration::from_millis(1_400));
}

#[test]
fn a_log_without_spare_segments_does_not_wait_for_pacing() {
    let (_directory, mut log) = open_slow_log(&MemoryFileSystem::default());
    let start = Instant::now();
    // Paced, the syncs of about 30 new segments would take 30 s.
    log.append(1, &vec![1; 500_000]);
    log.sync().unwrap();
    assert!(start.elapsed() < Duration::from_secs(10));
}

#[test]
fn compressed_writes_of_any_length_are_read_back_from_a_real_disk() {
    let path = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = Arc::new(vumara_storage::OsFileSystem);
    DataDirectory::initialize(file_system.clone(), path.path(), IDENTITY, OPTIONS).unwrap();
    let open_log = || {
        let directory = DataDirectory::open(file_system.clone(), path.path(), IDENTITY).unwrap();
        match directory.open_log(OPTIONS).unwrap() {
            LogState::Intact { log, records } => (log, records),
            LogState::Lost(loss) => panic!("{loss}"),
        }
    };
    let (mut log, mut expected) = (open_log().0, Vec::new());
    log.raise_format_version().unwrap();
    let limit = (128 << 10) - 17;
    let contents = [
        vec![],
        vec![0; limit],
        Vec::from_iter((0..3_000).map(|_| rand::random())),
    ];
    for (tick, bytes) in (0..).zip(contents.into_iter().chain([vec![0; limit + 1]])) {
        let retained_bytes = log.get_retained_bytes();
        log.append(tick, &bytes);
        log.sync().unwrap();
        let is_shorter = log.get_retained_bytes() - retained_bytes < bytes.len() as u64;
        assert_eq!(is_shorter, bytes.len() == limit, "tick={tick}");
        expected.push(LogRecord { tick, bytes });
    }
    drop(log);
    assert!(open_log().1 == expected);
    let salvage = vumara_storage::Salvage::open(path.path()).unwrap();
    assert!(salvage.read_records().0.contains(&expected[1]));
}

#[test]
fn an_older_directory_keeps_its_version_until_that_is_raised() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures/format-3/data");
    let copy = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    let read_version = || {
        let bytes = std::fs::read(copy.path().join("metadata")).unwrap();
        u32::from(bytes[bytes.len() - 20])
    };
    let identity = vumara_storage::Salvage::open(copy.path())
        .unwrap()
        .identity
        .unwrap();
    let file_system = std::sync::Arc::new(vumara_storage::OsFileSystem);
    let directory =
        vumara_storage::DataDirectory::open(file_system, copy.path(), identity).unwrap();
    let vumara_storage::LogState::Intact { mut log, .. } = directory.open_log(OPTIONS).unwrap()
    else {
        panic!("the fixture must be intact");
    };
    assert_eq!(read_version(), 3);
    log.raise_format_version().unwrap();
    assert_eq!(read_version(), vumara_storage::FORMAT_VERSION);
}
