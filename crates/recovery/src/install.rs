//! The last step, on a replica's machine: replaces the old epoch's files with the new one's.
//!
//! It renames no directory, so any may be a mount point, and an interrupted run can be repeated. A new
//! log states that the replica has never voted. So it is created only while the new key is inactive.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, EpochKey, RefusedKeys, ReplicaKeys, sync_parent_directory,
};
use vumara_protocol::ReplicaId;
use vumara_server::{ReplicaConfig, get_storage_identity};
use vumara_storage::{DataDirectory, FileSystem, LogOptions, OsFileSystem, Salvage};

use crate::collect::{copy_file, list_data_files, move_path};

/// The result of [`install_epoch`].
pub struct InstallationReport {
    /// The machine's replica.
    pub replica: ReplicaId,
    /// The new epoch.
    pub epoch: u32,
    /// The name of the directories with the old files, beside the cluster file and in the data directory.
    pub backup_name: String,
}

/// Installs `source`, a `replica-N` directory from [`crate::recover_cluster`], for the stopped replica
/// of `config_path`. A new machine needs only a key file, and gets the default configuration.
pub fn install_epoch(config_path: &Path, source: &Path) -> Result<InstallationReport> {
    let cluster = ClusterConfig::load_installed(source)?;
    cluster.load_layout()?;
    cluster.load_genesis()?;
    let source_data = source.join(ReplicaConfig::new(ReplicaId::FIRST).data_directory);
    let replica = (Salvage::open(&source_data).ok().and_then(|it| it.identity))
        .and_then(|identity| ReplicaId::new(identity.replica_index.into()))
        .with_context(|| {
            format!(
                "{} is not a replica-N directory of `vumara recover`",
                source.display()
            )
        })?;
    let config = match config_path.exists() {
        true => ReplicaConfig::load(config_path)?,
        false => ReplicaConfig::new(replica),
    }
    .resolve_paths(config_path);
    ensure!(
        config.replica_index == replica,
        "{} is for replica={replica}, but {} has replica_index={}",
        source.display(),
        config_path.display(),
        config.replica_index
    );
    let key_directory = find_key_directory(&config, &cluster, source)?;
    RefusedKeys::check_key_file(source, &config.key_file)?;
    let backup_name = format!("before-epoch-{}", cluster.epoch);
    OsFileSystem.create_directory(&config.data_directory)?;
    let old_data = Salvage::open(&config.data_directory)?;
    replace_public_files(&config.cluster_file, &cluster, &backup_name)?;
    if !config_path.exists() {
        ReplicaConfig::new(replica).save(config_path)?;
    }
    let identity = get_storage_identity(&cluster, replica);
    if old_data.identity != Some(identity) {
        let mut paths = list_data_files(&config.data_directory)?;
        // The data directory may be that of the cluster file.
        let public_directory = fs::canonicalize(config.cluster_file.with_file_name("."))?;
        if public_directory == fs::canonicalize(&config.data_directory)? {
            paths.retain(|path| !path.ends_with(ClusterDirectory::CHANGES_FILE));
        }
        move_files(&paths, &config.data_directory.join(&backup_name))?;
        drop(old_data);
        let (file_system, options) = (Arc::new(OsFileSystem), LogOptions::default());
        DataDirectory::initialize(file_system, &config.data_directory, identity, options)?;
    }
    cluster.pin_public_keys(&config.data_directory)?;
    let public_key = cluster.get_replica(replica).public_key;
    EpochKey::activate(&key_directory, public_key, &config.key_file)?;
    Ok(InstallationReport {
        replica,
        epoch: cluster.epoch,
        backup_name,
    })
}

/// Returns the directory of the inactive private key that `cluster` lists for the replica.
fn find_key_directory(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    source: &Path,
) -> Result<PathBuf> {
    let replica = config.replica_index;
    let public_key = cluster.get_replica(replica).public_key;
    let keys = ReplicaKeys::load(&config.key_file).with_context(|| {
        format!("restore a lost key file, or create one with `vumara keys renew-replica --replica {replica}`")
    })?;
    if keys.to_signing_key().public_key() == public_key {
        let installed = ClusterConfig {
            path: cluster.path.clone(),
            ..ClusterConfig::load_initial(&config.cluster_file)?
        };
        ensure!(
            installed == *cluster.initial(),
            "another manifest, of epoch={}, is installed with the same key of replica={replica}: run \
             `vumara recover collect` again on every machine, and recover with a higher --epoch",
            installed.epoch
        );
        bail!(
            "epoch={} is already installed. A replica that has lost its data since then starts without it",
            cluster.epoch
        );
    }
    for directory in [config.key_file.with_file_name("."), source.to_owned()] {
        if EpochKey::find(&directory, public_key)?.is_some() {
            return Ok(directory);
        }
    }
    bail!(
        "{} is missing: replica={replica} needs the key that `vumara recover collect` created for this epoch",
        EpochKey::get_path(&config.key_file.with_file_name(""), public_key).display()
    )
}

fn replace_public_files(cluster_file: &Path, new: &ClusterConfig, backup_name: &str) -> Result<()> {
    if let Ok(old) = ClusterConfig::load_initial(cluster_file) {
        ensure!(
            old.cluster_id == new.cluster_id,
            "{} has cluster_id={}, expected {}",
            new.path.display(),
            new.cluster_id,
            old.cluster_id
        );
        ensure!(
            old.epoch < new.epoch || old.get_public_keys() == new.get_public_keys(),
            "epoch={} must be greater than epoch={} of {}: recover again with a higher --epoch",
            new.epoch,
            old.epoch,
            cluster_file.display()
        );
    }
    let backup_directory = cluster_file.with_file_name(backup_name);
    OsFileSystem.create_directory(&backup_directory)?;
    // The cluster file comes first, so that the replica cannot start on a part of its old data.
    for name in [
        ClusterDirectory::CLUSTER_FILE,
        ClusterDirectory::LAYOUT_FILE,
        ClusterDirectory::GENESIS_FILE,
        ClusterDirectory::CHANGES_FILE,
    ] {
        let path = match name {
            ClusterDirectory::CLUSTER_FILE => cluster_file.to_owned(),
            _ => cluster_file.with_file_name(name),
        };
        let (source, backup) = (new.path.with_file_name(name), backup_directory.join(name));
        if path.exists() && !backup.exists() {
            copy_file(&path, &backup)?;
        }
        if source.exists() {
            copy_file(&source, &path)?;
        }
    }
    Ok(())
}

/// Moves `paths` to their sibling `backup_directory`. A file whose name is already there belongs to
/// the new log of an interrupted run.
fn move_files(paths: &[PathBuf], backup_directory: &Path) -> Result<()> {
    OsFileSystem.create_directory(backup_directory)?;
    for path in paths {
        let backup = move_path(path, backup_directory);
        match backup.exists() {
            true => fs::remove_file(path),
            false => fs::rename(path, &backup),
        }
        .with_context(|| format!("cannot move {}", path.display()))?;
    }
    OsFileSystem.sync_directory(backup_directory)?;
    Ok(sync_parent_directory(backup_directory)?)
}
