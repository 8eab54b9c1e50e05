//! What a recovery does about upgrades.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use vumara_config::ClusterConfig;
use vumara_consensus::Evidence;
use vumara_execution::import_snapshot;
use vumara_protocol::{ReplicaId, SnapshotImage};
use vumara_server::{ReplicaConfig, get_storage_identity, open_installation};
use vumara_service::upgrade::{Installation, UpgradeRecord, find_running_program};
use vumara_storage::OsFileSystem;

/// Returns the unverified records in a survivor's `directory`. Between a conversion and the incoming
/// release's first stable checkpoint, only they prove the state.
pub(super) fn read_upgrade_records(
    directory: &Path,
    cluster: &ClusterConfig,
) -> Vec<UpgradeRecord> {
    // An interrupted conversion leaves no metadata that names the replica.
    let read_records = |replica| {
        let identity = get_storage_identity(cluster, replica);
        Installation::new(Arc::new(OsFileSystem), directory, directory, identity).salvage_records()
    };
    ReplicaId::all().flat_map(read_records).collect()
}

/// Adds the certificate of `record` to `evidence` if it is valid, and returns the state that it certifies.
pub(super) fn import_certified_state(
    evidence: &mut Evidence<'_>,
    record: &UpgradeRecord,
) -> Result<Option<SnapshotImage>> {
    evidence.add_upgrade(&record.certificate)?;
    let checkpoint = record.certificate.statement.checkpoint;
    let bytes = (record.original_snapshot.as_ref()).or(record.snapshot.as_ref());
    (bytes.map(|bytes| SnapshotImage::new(checkpoint.batch, bytes.clone())))
        .filter(|image| image.checkpoint == checkpoint)
        .map(import_snapshot)
        .transpose()
        .context("recover with the program that ran before the upgrade")
}

/// Makes a replica that has staged programs run the new epoch with this one, which has written its
/// files. The installed program may be older, and the old epoch's upgrades no longer select another.
/// Returns the files of the programs' directory.
pub(super) fn pin_running_program(
    config_path: &Path,
    config: &ReplicaConfig,
) -> Result<Vec<PathBuf>> {
    let installation = open_installation(Arc::new(OsFileSystem), config_path, config)?;
    let programs = &installation.programs;
    if !fs::exists(programs.directory())? {
        return Ok(Vec::new());
    }
    let (digest, _) = programs.stage_program(&find_running_program()?, usize::MAX)?;
    installation.pin_program(digest)?;
    (fs::read_dir(programs.directory())?)
        .map(|entry| Ok(entry?.path()))
        .collect()
}
