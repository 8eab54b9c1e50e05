//! Loses power at every file operation of an upgrade.

#[allow(dead_code, reason = "the tests of storage use the rest")]
#[path = "../../storage/tests/support/mod.rs"]
mod memory_disk;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use memory_disk::MemoryFileSystem;
use rand::SeedableRng;
use rand::rngs::StdRng;
use vumara_consensus::LogRecord;
use vumara_execution::STATE_VERSIONS;
use vumara_protocol::{
    Batch, BatchId, Digest, Release, SnapshotImage, UpgradeCertificate, UpgradeStatement,
};
use vumara_server::{import_pending_upgrade, read_data_directory, save_snapshot};
use vumara_service::upgrade::{Installation, UpgradeRecord};
use vumara_storage::{DataDirectory, Identity, LogOptions};

const IDENTITY: Identity = Identity {
    cluster_id: [7; 16],
    epoch: 0,
    replica_index: 3,
};

fn open_installation(disk: &MemoryFileSystem, identity: Identity) -> Installation {
    let path = Path::new("data");
    Installation::new(Arc::new(disk.clone()), path, path, identity)
}

fn import_upgrade(disk: &MemoryFileSystem) -> Result<bool> {
    let (installation, path) = (open_installation(disk, IDENTITY), Path::new("data"));
    let upgrade = import_pending_upgrade(&installation, Arc::new(disk.clone()), path, IDENTITY)?;
    let Some(mut upgrade) = upgrade else {
        return Ok(false);
    };
    // A starting replica does the same.
    let store = DataDirectory::open(Arc::new(disk.clone()), path, IDENTITY)?.get_snapshot_store();
    if store.load_newest_snapshot()?.is_none()
        && let Some(image) = upgrade.take_state(&installation)
    {
        save_snapshot(&store, &image)?;
    }
    Ok(true)
}

fn open_directory(disk: &MemoryFileSystem) -> DataDirectory {
    DataDirectory::open(Arc::new(disk.clone()), Path::new("data"), IDENTITY).unwrap()
}

fn read_state(disk: &MemoryFileSystem) -> (Option<SnapshotImage>, Vec<LogRecord>) {
    let stored = read_data_directory(&open_directory(disk)).unwrap();
    (stored.snapshot, stored.log.unwrap().1)
}

fn create_batch(parent: BatchId) -> Arc<Batch> {
    Arc::new(Batch::new(
        parent,
        parent.tick + 64,
        0,
        Vec::new(),
        Default::default(),
    ))
}

fn create_record(batches: &[Arc<Batch>], image: &SnapshotImage) -> UpgradeRecord {
    let release = Release {
        program_digest: Digest([1; 32]),
        version: "9.0.0".into(),
        state_version: *STATE_VERSIONS.end(),
    };
    let statement = UpgradeStatement {
        number: 1,
        checkpoint: image.checkpoint,
        release,
    };
    UpgradeRecord {
        certificate: UpgradeCertificate {
            statement,
            signatures: Vec::new(),
        },
        is_history_lost: false,
        original_snapshot: None,
        snapshot: Some(image.bytes.clone()),
        batches: batches
            .iter()
            .map(|it| borsh::to_vec(it).unwrap())
            .collect(),
    }
}

/// Returns a disk with the outgoing release's files, and the record that replaces them.
fn create_disk() -> (
    MemoryFileSystem,
    UpgradeRecord,
    [Arc<Batch>; 2],
    SnapshotImage,
) {
    let first = create_batch(BatchId::default());
    let batches = [first.clone(), create_batch(first.id())];
    let image = SnapshotImage::new(batches[1].id(), vec![*STATE_VERSIONS.end(); 2_000]);
    let (disk, options) = (MemoryFileSystem::default(), LogOptions::default());
    let directory =
        DataDirectory::initialize(Arc::new(disk.clone()), Path::new("data"), IDENTITY, options);
    save_snapshot(&directory.unwrap().get_snapshot_store(), &image).unwrap();
    (disk, create_record(&batches, &image), batches, image)
}

#[test]
fn a_power_loss_leaves_the_outgoing_files_or_a_record_that_is_imported_exactly() {
    let mut outcome_counts = [0; 2];
    for operation_count in 0.. {
        let (disk, record, batches, image) = create_disk();
        let mut random = StdRng::seed_from_u64(operation_count.into());
        disk.0.lock().remaining_operations = Some(operation_count);
        let is_written = open_installation(&disk, IDENTITY)
            .write_record(&record)
            .is_ok();
        let is_complete = is_written && import_upgrade(&disk).is_ok();
        // The repetition is interrupted too.
        for remaining_operations in [Some(operation_count / 2), None] {
            disk.lose_power(&mut random);
            disk.0.lock().remaining_operations = remaining_operations;
            _ = import_upgrade(&disk);
        }
        let is_upgraded = import_upgrade(&disk).unwrap();
        assert!(
            is_upgraded || !is_written,
            "operation_count={operation_count}"
        );
        let start = LogRecord::create_release_start(image.checkpoint.batch, false);
        let records =
            (batches.map(LogRecord::Batch).into_iter().chain([start])).filter(|_| is_upgraded);
        assert_eq!(
            read_state(&disk),
            (Some(image), records.collect()),
            "operation_count={operation_count}"
        );
        outcome_counts[usize::from(is_upgraded)] += 1;
        if is_complete {
            break;
        }
    }
    assert!(
        outcome_counts[0] >= 3 && outcome_counts[1] >= 20,
        "{outcome_counts:?}"
    );
}

#[test]
fn a_complete_record_is_not_imported_again_and_binds_no_other_epoch() {
    let (disk, record, ..) = create_disk();
    open_installation(&disk, IDENTITY)
        .write_record(&record)
        .unwrap();
    assert!(import_upgrade(&disk).unwrap());
    let (mut log, _) = read_data_directory(&open_directory(&disk))
        .unwrap()
        .log
        .unwrap();
    log.append(
        0,
        &borsh::to_vec(&LogRecord::create_history_lost()).unwrap(),
    );
    log.sync().unwrap();
    drop(log);
    assert!(import_upgrade(&disk).unwrap());
    assert_eq!(
        read_state(&disk).1.last(),
        Some(&LogRecord::create_history_lost())
    );
    let next_epoch = open_installation(
        &disk,
        Identity {
            epoch: 1,
            ..IDENTITY
        },
    );
    assert_eq!(next_epoch.read_record().unwrap(), None);
}

#[test]
fn files_of_an_unknown_format_are_replaced_but_an_unreadable_state_changes_nothing() {
    let (disk, mut record, _, image) = create_disk();
    record.original_snapshot = record.snapshot.replace(vec![STATE_VERSIONS.end() + 1]);
    open_installation(&disk, IDENTITY)
        .write_record(&record)
        .unwrap();
    assert!(import_upgrade(&disk).is_err());
    assert_eq!(read_state(&disk), (Some(image.clone()), Vec::new()));

    let stored = &mut *disk.0.lock();
    for (_, &index) in (stored.names.iter()).filter(|(path, _)| !path.ends_with("upgrade-pending"))
    {
        stored.inodes[index].visible = b"a later format".to_vec();
    }
    let disk = MemoryFileSystem(Arc::new(stored.clone().into()));
    record.snapshot = Some(image.bytes.clone());
    record.batches[0] = b"a later format".to_vec();
    open_installation(&disk, IDENTITY)
        .write_record(&record)
        .unwrap();
    assert!(import_upgrade(&disk).unwrap());
    let (snapshot, records) = read_state(&disk);
    assert_eq!((snapshot, records.len()), (Some(image), 2));
}

#[test]
fn a_conversion_writes_no_snapshot_and_has_6_syncs_in_series() {
    let (disk, record, _, image) = create_disk();
    let (installation, path) = (open_installation(&disk, IDENTITY), Path::new("data"));
    installation.write_record(&record).unwrap();
    disk.0.lock().syncing_threads.clear();
    let import = || import_pending_upgrade(&installation, Arc::new(disk.clone()), path, IDENTITY);
    import().unwrap();
    let threads = disk.0.lock().syncing_threads.clone();
    let count_syncs = |thread| threads.iter().filter(|it| **it == thread).count();
    assert_eq!(threads.iter().map(|it| count_syncs(*it)).max(), Some(6));
    assert_eq!(read_state(&disk).0, None);

    // The state is nevertheless durable.
    disk.lose_power(&mut StdRng::seed_from_u64(0));
    let mut upgrade = import().unwrap().unwrap();
    assert_eq!(upgrade.take_state(&installation), Some(image));
}

#[test]
fn a_record_repeats_no_state_unless_an_earlier_release_must_read_it() {
    for (state_version, expected) in [(*STATE_VERSIONS.end(), false), (5, true)] {
        let (disk, mut record, _, image) = create_disk();
        record.certificate.statement.release.state_version = state_version;
        let installation = open_installation(&disk, IDENTITY);
        installation.write_record(&record).unwrap();
        let index = disk.0.lock().names[Path::new("data/upgrade-pending")];
        let byte_count = disk.0.lock().inodes[index].visible.len();
        assert_eq!(byte_count > image.bytes.len(), expected);
        assert_eq!(installation.read_record().unwrap(), Some((record, true)));
    }
}

#[test]
fn a_linked_snapshot_counts_only_if_the_certificate_names_it() {
    let (disk, record, _, image) = create_disk();
    let other = SnapshotImage::new(image.checkpoint.batch, vec![0; image.bytes.len()]);
    save_snapshot(&open_directory(&disk).get_snapshot_store(), &other).unwrap();
    let installation = open_installation(&disk, IDENTITY);
    installation.write_record(&record).unwrap();
    assert_eq!(
        installation.read_record().unwrap().unwrap().0.snapshot,
        None
    );
}

#[test]
fn a_damaged_complete_record_loses_nothing() {
    let (disk, record, ..) = create_disk();
    let installation = open_installation(&disk, IDENTITY);
    installation.write_record(&record).unwrap();
    assert!(import_upgrade(&disk).unwrap());
    let index = disk.0.lock().names[Path::new("data/upgrade")];
    disk.0.lock().inodes[index].visible[0] ^= 1;
    assert_eq!(installation.read_record().unwrap(), Some((record, false)));
}

#[test]
fn a_file_system_without_hard_links_keeps_the_state_in_a_copy() {
    let (disk, record, _, image) = create_disk();
    disk.0.lock().lacks_hard_links = true;
    let (installation, path) = (open_installation(&disk, IDENTITY), Path::new("data"));
    installation.write_record(&record).unwrap();
    let import = || import_pending_upgrade(&installation, Arc::new(disk.clone()), path, IDENTITY);
    import().unwrap();
    disk.lose_power(&mut StdRng::seed_from_u64(0));
    let mut upgrade = import().unwrap().unwrap();
    assert_eq!(upgrade.take_state(&installation), Some(image));
}
