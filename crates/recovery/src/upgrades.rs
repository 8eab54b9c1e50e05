//! What a recovery does about upgrades.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use vumara_config::ClusterConfig;
use vumara_consensus::LogRecord;
use vumara_execution::import_snapshot;
use vumara_protocol::{ReplicaId, SnapshotImage};
use vumara_server::{ReplicaConfig, get_storage_identity, open_installation};
use vumara_service::upgrade::{Installation, UpgradeRecord, find_running_program};
use vumara_storage::{OsFileSystem, ReadOnlyFileSystem};

/// Returns the unverified records in a survivor's `directory`. Between a conversion and the incoming
/// release's first stable checkpoint, only they prove the state.
pub(super) fn read_upgrade_records(
    directory: &Path,
    cluster: &ClusterConfig,
) -> Vec<UpgradeRecord> {
    // An interrupted conversion leaves no metadata that names the replica.
    let read_records = |replica| {
        let identity = get_storage_identity(cluster, replica);
        Installation::new(Arc::new(ReadOnlyFileSystem), directory, directory, identity)
            .salvage_records()
    };
    ReplicaId::all().flat_map(read_records).collect()
}

/// Returns the replica of `directory` and the first record of its next log, if it has stopped during a
/// conversion that keeps its state and its vote history. It has then signed no later tick.
pub(super) fn find_interrupted_conversion(
    directory: &Path,
    cluster: &ClusterConfig,
) -> Option<(u8, LogRecord)> {
    ReplicaId::all().find_map(|replica| {
        let identity = get_storage_identity(cluster, replica);
        let installation =
            Installation::new(Arc::new(ReadOnlyFileSystem), directory, directory, identity);
        let (record, is_pending) = installation.read_record().ok()??;
        let last_batch = record.certificate.statement.checkpoint.batch;
        let has_state = matches!(import_certified_state(&record), Ok(Some(_)));
        (is_pending && has_state && !record.is_history_lost).then(|| {
            (
                identity.replica_index,
                LogRecord::create_release_start(last_batch, false),
            )
        })
    })
}

/// Returns the state that `record` has, if its verified certificate names that.
pub(super) fn import_certified_state(record: &UpgradeRecord) -> Result<Option<SnapshotImage>> {
    let checkpoint = record.certificate.statement.checkpoint;
    let bytes = (record.original_snapshot.as_ref()).or(record.snapshot.as_ref());
    (bytes.map(|bytes| SnapshotImage::new(checkpoint.batch, bytes.clone())))
        .filter(|image| image.checkpoint == checkpoint)
        .map(import_snapshot)
        .transpose()
        .map_err(Into::into)
}

/// Makes a replica run the new epoch with this program, which has written its files, if the machine
/// has staged programs or the cluster `has_upgraded`. The installed program may then be another one,
/// and the old epoch's upgrades no longer select any.
pub(super) fn pin_running_program(
    config_path: &Path,
    config: &ReplicaConfig,
    has_upgraded: bool,
) -> Result<()> {
    let installation = open_installation(Arc::new(OsFileSystem), config_path, config)?;
    let programs = &installation.programs;
    if !has_upgraded && !fs::exists(programs.directory())? {
        return Ok(());
    }
    let (digest, _) = programs.stage_program(&find_running_program()?, usize::MAX)?;
    installation.pin_program(digest, 0)
}
