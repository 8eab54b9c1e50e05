//! The last step, on a replica's machine: replaces the old epoch's files with the new one's.
//!
//! It renames no directory, so any may be a mount point. A stop marker keeps the replica from running
//! until the end, so an interrupted run can be repeated. A new log states that the replica has never
//! voted, so it is created only while the new key is inactive.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ReplicaKeys, StatementLog, Visibility, read_statements,
    replace_file, sync_parent_directory, write_statements,
};
use vumara_execution::read_snapshot_version;
use vumara_protocol::{ReplicaId, SignedStatement, SnapshotImage};
use vumara_server::{ReplicaConfig, StopMarker, get_storage_identity};
use vumara_storage::{DataDirectory, FileSystem, LogOptions, OsFileSystem, Salvage};

use crate::collect::{copy_file, list_data_files, move_path, read_machine_statements};
use crate::machine::{ServiceOwner, get_new_key_name, list_new_key_files, lock_data_directory};
use crate::signing::check_signatures;
use crate::upgrades::pin_running_program;

const REPLICA_FILE: &str = "replica.toml";
/// Those that an epoch replaces, besides the cluster file.
const PUBLIC_FILES: [&str; 4] = [
    ClusterDirectory::LAYOUT_FILE,
    ClusterDirectory::GENESIS_FILE,
    ClusterDirectory::CHANGES_FILE,
    ClusterDirectory::STATEMENTS_FILE,
];

/// The result of an installation.
pub struct InstallationReport {
    /// The machine's replica, unless only the public files were installed.
    pub replica: Option<ReplicaId>,
    /// The new epoch.
    pub epoch: u32,
    /// The name of the directories with the old files, beside the cluster file and in the data directory.
    pub backup_name: String,
    /// Whether the replaced cluster file has recovery keys that do not lead to the manifest. A device
    /// with that file does not adopt the epoch.
    pub has_other_recovery_keys: bool,
}

/// An output directory of [`crate::recover_cluster`], whose files are complete and signed.
struct Source {
    cluster: ClusterConfig,
    statements: Vec<SignedStatement>,
}

impl Source {
    fn load(path: &Path) -> Result<Self> {
        let cluster = ClusterConfig::load_installed(path)?;
        ensure!(
            cluster.inheritance.is_some(),
            "{} is no output of `vumara recover`",
            path.display()
        );
        cluster.check_inherited_changes()?;
        cluster.load_layout()?;
        cluster.load_genesis()?;
        let statements =
            read_statements(&(cluster.path).with_file_name(ClusterDirectory::STATEMENTS_FILE))?;
        check_signatures(&cluster, &statements)?;
        Ok(Self {
            cluster,
            statements,
        })
    }

    fn get_backup_name(&self) -> String {
        format!("before-epoch-{}", self.cluster.epoch)
    }

    /// Fails unless the epoch may replace the one in `cluster_file`, whose machine has `statements`.
    /// Returns the statements of both.
    fn check_succession(
        &self,
        cluster_file: &Path,
        statements: Vec<SignedStatement>,
    ) -> Result<Option<StatementLog>> {
        let new = &self.cluster;
        if let Ok(old) = ClusterConfig::load_initial(cluster_file) {
            ensure!(
                old.cluster_id == new.cluster_id,
                "{} has cluster_id={}, expected {}",
                new.path.display(),
                new.cluster_id,
                old.cluster_id
            );
            ensure!(
                old.epoch < new.epoch || self.is_installed_at(cluster_file),
                "{} has another manifest, of epoch={}: run `vumara recover collect` again on every \
                 machine, and recover with an --epoch above it",
                cluster_file.display(),
                old.epoch
            );
        }
        let Some(mut log) = new.to_recovery_state().map(StatementLog::new) else {
            return Ok(None);
        };
        log.add_stored([&self.statements[..], &statements].concat());
        ensure!(
            log.state().epoch == new.epoch,
            "the recovery keys have begun epoch={} since epoch={}: install that one",
            log.state().epoch,
            new.epoch
        );
        Ok(Some(log))
    }

    /// See [`InstallationReport::has_other_recovery_keys`].
    fn is_refused_by(&self, cluster_file: &Path) -> bool {
        let old = ClusterConfig::load_initial(cluster_file).ok();
        (old.and_then(|it| it.to_recovery_state())
            .map(StatementLog::new))
        .is_some_and(|mut log| {
            log.add_verified(self.statements.clone());
            log.state().epoch < self.cluster.epoch
        })
    }

    fn is_installed_at(&self, cluster_file: &Path) -> bool {
        let new = self.cluster.initial();
        ClusterConfig::load_initial(cluster_file).is_ok_and(|old| {
            (old.epoch, old.genesis, old.get_public_keys())
                == (new.epoch, new.genesis, new.get_public_keys())
        })
    }

    /// Returns the paths that it has written.
    fn replace_public_files(
        &self,
        cluster_file: &Path,
        log: Option<StatementLog>,
    ) -> Result<Vec<PathBuf>> {
        let backup_directory = cluster_file.with_file_name(self.get_backup_name());
        let files = Vec::from_iter(
            (PUBLIC_FILES
                .map(|name| (name, cluster_file.with_file_name(name)))
                .into_iter())
            .chain([(ClusterDirectory::CLUSTER_FILE, cluster_file.to_owned())]),
        );
        // The cluster file comes last, so its copy shows that the backup is complete.
        if cluster_file.exists()
            && !backup_directory
                .join(ClusterDirectory::CLUSTER_FILE)
                .exists()
        {
            OsFileSystem.create_directory(&backup_directory)?;
            for (name, path) in files.iter().filter(|(_, path)| path.exists()) {
                copy_file(path, &backup_directory.join(name))?;
            }
        }
        for (name, path) in &files {
            let source = self.cluster.path.with_file_name(name);
            match &log {
                Some(log) if *name == ClusterDirectory::STATEMENTS_FILE => {
                    write_statements(path, log.statements())?;
                }
                _ if source.exists() => copy_file(&source, path)?,
                _ if path.exists() => remove_file(path)?,
                _ => {}
            }
        }
        let backups = Vec::from_iter(files.iter().map(|(name, _)| backup_directory.join(name)));
        let paths = files.into_iter().map(|(_, path)| path);
        Ok(Vec::from_iter(
            paths.chain(backups).chain([backup_directory]),
        ))
    }
}

/// Installs the public files of `source`, an output of [`crate::recover_cluster`], in place of
/// `cluster_file` and those beside it.
pub fn install_public_files(cluster_file: &Path, source: &Path) -> Result<InstallationReport> {
    for path in [
        source.join(REPLICA_FILE),
        cluster_file.with_file_name(REPLICA_FILE),
    ] {
        ensure!(
            !path.exists(),
            "{} is a replica's: pass --config with that replica's configuration",
            path.display()
        );
    }
    let source = Source::load(source)?;
    let stored = read_statements(&cluster_file.with_file_name(ClusterDirectory::STATEMENTS_FILE));
    let log = source.check_succession(cluster_file, stored.unwrap_or_default())?;
    let has_other_recovery_keys = source.is_refused_by(cluster_file);
    // Later changes may have followed a complete installation.
    if !source.is_installed_at(cluster_file) {
        source.replace_public_files(cluster_file, log)?;
    }
    Ok(InstallationReport {
        replica: None,
        epoch: source.cluster.epoch,
        backup_name: source.get_backup_name(),
        has_other_recovery_keys,
    })
}

/// Fails if a later release has written `genesis`. No upgrade certificate names that release in its epoch.
pub fn check_genesis_version(genesis: &SnapshotImage) -> Result<()> {
    ensure!(
        read_snapshot_version(genesis).is_some(),
        "this program cannot read state_version={} of {}: run this command with the cluster's release, and \
         install that on this machine",
        genesis.bytes.first().unwrap_or(&0),
        ClusterDirectory::GENESIS_FILE
    );
    Ok(())
}

/// Installs `source_directory`, a `replica-N` directory from [`crate::recover_cluster`], for the replica
/// of `config_path`, which it stops first. A machine without that file gets the default configuration.
pub fn install_epoch(config_path: &Path, source_directory: &Path) -> Result<InstallationReport> {
    let default_config =
        ReplicaConfig::load(&source_directory.join(REPLICA_FILE)).with_context(|| {
            let name = source_directory.display();
            format!("{name} is not a replica-N directory of `vumara recover`")
        })?;
    check_genesis_version(&ClusterConfig::load_installed(source_directory)?.load_genesis()?)?;
    let source = Source::load(source_directory)?;
    let (cluster, replica) = (&source.cluster, default_config.replica_index);
    let is_new_machine = !config_path.exists();
    let config = match is_new_machine {
        true => default_config.clone(),
        false => ReplicaConfig::load(config_path)?,
    }
    .resolve_paths(config_path);
    ensure!(
        config.replica_index == replica,
        "{} is for replica={replica}, but {} has replica_index={}",
        source_directory.display(),
        config_path.display(),
        config.replica_index
    );
    let key_directory = config.key_file.with_file_name(".");
    ensure!(
        fs::canonicalize(source_directory).ok() != fs::canonicalize(&key_directory).ok(),
        "--config {} must be outside {}",
        config_path.display(),
        source_directory.display()
    );
    let log = source.check_succession(&config.cluster_file, read_machine_statements(&config))?;
    let new_key_file = find_new_key_file(&config, cluster, source_directory)?;
    let has_other_recovery_keys = source.is_refused_by(&config.cluster_file);

    let owner = ServiceOwner::find(&config);
    for directory in [&config.key_file, &config.cluster_file].map(|it| it.with_file_name("")) {
        (fs::create_dir_all(&directory))
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let marker = (StopMarker::create(&config, cluster.epoch - 1))
        .with_context(|| format!("cannot write to {}", key_directory.display()))?;
    let mut written_paths = vec![config.key_file.clone(), config.data_directory.clone()];
    if is_new_machine {
        // It may be a mount point, which root has created.
        owner.take_paths([key_directory.clone()])?;
        default_config.save(config_path)?;
    }
    OsFileSystem.create_directory(&config.data_directory)?;
    let old_data = lock_data_directory(&config.data_directory)?;
    written_paths.extend(source.replace_public_files(&config.cluster_file, log)?);
    if let Some(path) = &new_key_file {
        replace_data(&config, &source, old_data)?;
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        replace_file(&config.key_file, Visibility::Secret, |it| {
            it.write_all(&bytes)
        })?;
    }
    let backup_name = source.get_backup_name();
    let data_backup = config.data_directory.join(&backup_name);
    let pinned_keys = ClusterConfig::get_pinned_keys_file(&config.data_directory, cluster.epoch);
    written_paths.extend(list_data_files(&config.data_directory)?);
    written_paths.extend([config_path.to_owned(), data_backup, pinned_keys]);
    written_paths.extend(pin_running_program(config_path, &config)?);
    owner.take_paths(written_paths)?;
    // Another machine with this key and a new log would be a second copy of the replica.
    _ = fs::remove_file(
        source_directory.join(get_new_key_name(cluster.get_replica(replica).public_key)),
    );
    (list_new_key_files(&key_directory)?.iter()).try_for_each(|path| remove_file(path))?;
    let mut markers = StopMarker::list_all(&config)?;
    markers.sort_by_key(|it| it.epoch == marker.epoch);
    (markers.iter()).try_for_each(|marker| remove_file(&marker.path))?;
    Ok(InstallationReport {
        replica: Some(replica),
        epoch: cluster.epoch,
        backup_name,
        has_other_recovery_keys,
    })
}

/// Returns the inactive key file that `cluster` lists for the replica, or `None` if an interrupted
/// installation has activated it.
fn find_new_key_file(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    source_directory: &Path,
) -> Result<Option<PathBuf>> {
    let (replica, epoch) = (config.replica_index, cluster.epoch);
    let markers = StopMarker::list_all(config).unwrap_or_default();
    if let Some(marker) = markers.iter().find(|marker| marker.epoch >= epoch) {
        bail!(
            "replica={replica} has stopped for good in epoch={}, as {} shows: install a later epoch",
            marker.epoch,
            marker.path.display()
        );
    }
    let public_key = cluster.initial().get_replica(replica).public_key;
    let has_key = |path: &Path| {
        ReplicaKeys::load(path).map(|keys| keys.to_signing_key().public_key() == public_key)
    };
    let installed_epoch = ClusterConfig::load_initial(&config.cluster_file).map(|it| it.epoch);
    let is_key_active = has_key(&config.key_file).unwrap_or(false);
    let has_log = ClusterConfig::get_pinned_keys_file(&config.data_directory, epoch).exists();
    let is_installed = installed_epoch.is_ok_and(|it| it == epoch);
    ensure!(
        !(is_installed && markers.is_empty() && (is_key_active || has_log)),
        "epoch={epoch} is already installed. A replica that has lost its data since then starts without it"
    );
    if is_key_active {
        ensure!(
            is_installed,
            "another manifest is installed with the same key of replica={replica}: run `vumara recover \
             collect` again on every machine, and recover with a higher --epoch"
        );
        return Ok(None);
    }
    let name = get_new_key_name(public_key);
    let paths = [
        config.key_file.with_file_name(&name),
        source_directory.join(&name),
    ];
    let Some(path) = paths.iter().find(|path| path.exists()) else {
        bail!(
            "{name} is neither beside {} nor in {}. If it is lost, recover again with --renew-replica \
             {replica}, or replace that replica's key once the others run",
            config.key_file.display(),
            source_directory.display()
        );
    };
    ensure!(
        has_key(path)?,
        "{}: signing_seed does not match the file's name",
        path.display()
    );
    Ok(Some(path.clone()))
}

/// Moves the old epoch's data aside, and creates the new log.
fn replace_data(config: &ReplicaConfig, source: &Source, old_data: Salvage) -> Result<()> {
    let identity = get_storage_identity(&source.cluster, config.replica_index);
    if old_data.identity != Some(identity) {
        let mut paths = list_data_files(&config.data_directory)?;
        // The data directory may be that of the cluster file.
        let public_directory = fs::canonicalize(config.cluster_file.with_file_name("."))?;
        if public_directory == fs::canonicalize(&config.data_directory)? {
            paths.retain(|path| !PUBLIC_FILES.iter().any(|name| path.ends_with(name)));
        }
        move_files(
            &paths,
            &config.data_directory.join(source.get_backup_name()),
        )?;
        drop(old_data);
        let (file_system, options) = (Arc::new(OsFileSystem), LogOptions::default());
        DataDirectory::initialize(file_system, &config.data_directory, identity, options)?;
    }
    Ok(source.cluster.pin_public_keys(&config.data_directory)?)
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

fn remove_file(path: &Path) -> Result<()> {
    (fs::remove_file(path).and_then(|()| sync_parent_directory(path)))
        .with_context(|| format!("cannot delete {}", path.display()))
}
