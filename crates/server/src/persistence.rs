//! Stores the `Node`'s records and snapshots in a data directory.

use std::sync::Arc;

use anyhow::{Context, Result};
use vumara_config::ClusterConfig;
use vumara_consensus::{LogRecord, MAX_IMAGE_COUNT, decode_log_records};
use vumara_execution::read_snapshot_version;
use vumara_protocol::{BatchId, ReplicaId, SnapshotImage};
use vumara_storage::{
    DataDirectory, Identity, LogLoss, LogOptions, LogState, SnapshotStore, StoredSnapshot,
    WriteAheadLog,
};

/// The length of the encoded [`BatchId`] that follows the state in a snapshot file.
const BATCH_ID_BYTES: usize = 56;

/// Returns the identity that the data directory of `replica` must have.
pub fn get_storage_identity(cluster: &ClusterConfig, replica: ReplicaId) -> Identity {
    Identity {
        cluster_id: cluster.cluster_id.0,
        epoch: cluster.epoch,
        replica_index: replica.index() as u8,
    }
}

/// The content of a data directory.
pub struct StoredState {
    /// The newest valid snapshot. A directory has none before its first checkpoint.
    pub snapshot: Option<SnapshotImage>,
    /// The log and its records, oldest first, or why they are lost.
    pub log: Result<(WriteAheadLog, Vec<LogRecord>), LogLoss>,
}

/// Verifies and decodes the log and the newest snapshot of `directory`.
pub fn read_data_directory(directory: &DataDirectory) -> Result<StoredState> {
    let log = read_log(directory)?;
    let snapshot = load_newest_snapshot(&directory.get_snapshot_store())?;
    Ok(StoredState { snapshot, log })
}

/// Returns [`StoredState::log`].
pub(crate) fn read_log(
    directory: &DataDirectory,
) -> Result<Result<(WriteAheadLog, Vec<LogRecord>), LogLoss>> {
    let log = match directory.open_log(LogOptions::default())? {
        LogState::Lost(loss) => Err(loss),
        LogState::Intact { log, records } => {
            let decode_record = |record: vumara_storage::LogRecord| {
                decode_log_records(&record.bytes).with_context(|| {
                    format!("cannot decode an intact log record of tick={}", record.tick)
                })
            };
            let decoded: Vec<_> =
                (records.into_iter().map(decode_record)).collect::<Result<_>>()?;
            Ok((log, decoded.into_iter().flatten().collect()))
        }
    };
    Ok(log)
}

fn load_newest_snapshot(store: &SnapshotStore) -> Result<Option<SnapshotImage>> {
    (store.load_newest_snapshot()?.map(decode_snapshot)).transpose()
}

/// Returns the valid snapshots below `height` that a replica serves: the oldest, which is the last
/// one that it knows to be stable, and the newest ones.
fn load_older_snapshots(store: &SnapshotStore, height: u64) -> Result<Vec<Arc<SnapshotImage>>> {
    let mut heights = store.list_heights()?;
    heights.retain(|other| *other < height);
    while heights.len() >= MAX_IMAGE_COUNT {
        heights.remove(1);
    }
    (heights.into_iter())
        .filter_map(|height| store.load_snapshot(height).transpose())
        .map(|stored| Ok(Arc::new(decode_snapshot(stored?)?)))
        .collect()
}

/// Begins a log that durably states that this replica's earlier votes are unknown.
pub(crate) fn replace_lost_log(
    directory: &mut DataDirectory,
) -> Result<(WriteAheadLog, Vec<LogRecord>)> {
    let log = directory.replace_log(
        LogOptions::default(),
        0,
        &borsh::to_vec(&LogRecord::create_history_lost())?,
    )?;
    Ok((log, vec![LogRecord::create_history_lost()]))
}

/// Writes `image` as a snapshot file.
pub fn save_snapshot(store: &SnapshotStore, image: &SnapshotImage) -> Result<()> {
    let batch = image.checkpoint.batch;
    // A replay of stored batches keeps the state's version. The file keeps it too, so that an
    // upgrade that never had a quorum can be undone.
    let version = read_snapshot_version(image).map_or(vumara_storage::FORMAT_VERSION, u32::from);
    let parts = [&image.bytes[..], &borsh::to_vec(&batch)?];
    Ok(store.write_versioned_snapshot(batch.height, version, &parts)?)
}

/// Returns the image in a snapshot file.
pub fn decode_snapshot(
    StoredSnapshot { height, mut bytes }: StoredSnapshot,
) -> Result<SnapshotImage> {
    let trailer = bytes.split_off(bytes.len().saturating_sub(BATCH_ID_BYTES));
    let batch: BatchId = borsh::from_slice(&trailer)
        .with_context(|| format!("cannot decode the intact snapshot of height={height}"))?;
    Ok(SnapshotImage::new(batch, bytes))
}

/// Returns the state to start from: the stored snapshot, or else the epoch's genesis.
pub(crate) fn choose_start_snapshot(
    stored: Option<SnapshotImage>,
    cluster: &ClusterConfig,
) -> Result<Arc<SnapshotImage>> {
    Ok(Arc::new(stored.map_or_else(|| cluster.load_genesis(), Ok)?))
}

/// The snapshots of a starting replica.
pub(crate) struct StartSnapshots {
    pub newest: Arc<SnapshotImage>,
    pub older: Vec<Arc<SnapshotImage>>,
    /// `newest`, if only the upgrade record has it.
    pub unsaved: Option<Arc<SnapshotImage>>,
}

/// Calls `take_upgrade_state` if `store` has no valid snapshot.
pub(crate) fn load_start_snapshots(
    store: &SnapshotStore,
    cluster: &ClusterConfig,
    take_upgrade_state: impl FnOnce() -> Option<SnapshotImage>,
) -> Result<StartSnapshots> {
    let stored = load_newest_snapshot(store)?;
    let unsaved = (stored.is_none().then(take_upgrade_state).flatten()).map(Arc::new);
    let newest = (unsaved.clone()).map_or_else(|| choose_start_snapshot(stored, cluster), Ok)?;
    let older = load_older_snapshots(store, newest.checkpoint.batch.height)?;
    Ok(StartSnapshots {
        newest,
        older,
        unsaved,
    })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use vumara_change::{ChangeLog, Link, SignedLink};
    use vumara_storage::OsFileSystem;

    use super::*;

    #[test]
    fn a_snapshot_of_any_state_version_is_saved_as_that_release_saved_it() {
        for version in 1..=vumara_storage::FORMAT_VERSION {
            let fixture = Path::new(env!("CARGO_MANIFEST_DIR"))
                .join(format!("../cli/tests/fixtures/format-{version}"));
            let config = ClusterConfig::load(&fixture).unwrap();
            let source = (fs::read_dir(fixture.join("data")).unwrap())
                .map(Result::unwrap)
                .find(|entry| entry.file_name().to_string_lossy().starts_with("snapshot-"))
                .unwrap();
            let copy = tempfile::tempdir().unwrap();
            let path = copy.path().join(source.file_name());
            fs::copy(source.path(), &path).unwrap();
            let identity = get_storage_identity(&config, ReplicaId::FIRST);
            let directory = DataDirectory::open(Arc::new(OsFileSystem), copy.path(), identity);
            let store = directory.unwrap().get_snapshot_store();
            let image = decode_snapshot(store.load_newest_snapshot().unwrap().unwrap()).unwrap();
            fs::remove_file(&path).unwrap();
            save_snapshot(&store, &image).unwrap();
            let is_equal = fs::read(path).unwrap() == fs::read(source.path()).unwrap();
            assert!(is_equal, "version={version}");
        }
    }

    #[test]
    fn a_snapshot_with_a_change_keeps_the_version_of_its_state() {
        let cluster = crate::test_cluster::TestCluster::create();
        let layout = cluster.config.load_layout().unwrap();
        let change = cluster.config.prepare_change(&layout, &layout).unwrap();
        let link = Link {
            amendment: change.amendment,
            epoch: 0,
            height: 0,
            first_tick: 0,
        };
        let mut changes = ChangeLog::default();
        changes.append_inherited(link.clone(), SignedLink::create_unsigned(link, 0, 0));
        let genesis = cluster.config.load_genesis().unwrap();
        let changed = vumara_execution::replace_snapshot_changes(&genesis, &changes).unwrap();
        for image in [genesis, changed] {
            let path = tempfile::tempdir().unwrap();
            let identity = get_storage_identity(&cluster.config, ReplicaId::FIRST);
            let directory = DataDirectory::open(Arc::new(OsFileSystem), path.path(), identity);
            save_snapshot(&directory.unwrap().get_snapshot_store(), &image).unwrap();
            let bytes = fs::read(path.path().join(format!("snapshot-{:020}", 0))).unwrap();
            //  The file's trailer starts with the magic and the version.
            let trailer = &bytes[image.bytes.len() + BATCH_ID_BYTES..];
            assert_eq!(trailer[..8], *b"VMRA\x06\0\0\0");
        }
    }
}
