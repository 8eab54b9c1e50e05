//! The last step, on a replica's machine: replaces the old epoch's files with the new one's.
//!
//! It renames no directory, so any may be a mount point. A stop marker keeps the replica from running
//! until the end, so an interrupted run can be repeated. A new log states that the replica has never
//! voted, so it is created only while the new key is inactive.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ReplicaKeys, StatementLog, Visibility, read_statements,
    replace_file, sync_parent_directory, write_statements,
};
use vumara_execution::{read_snapshot_changes, read_snapshot_version};
use vumara_protocol::{PublicKey, ReplicaId, SignedStatement, SnapshotImage};
use vumara_server::{ReplicaConfig, StopMarker, get_storage_identity};
use vumara_service::upgrade::ProgramStore;
use vumara_storage::{DataDirectory, FileSystem, LogOptions, OsFileSystem, Salvage};

use crate::ServiceOwner;
use crate::collect::{copy_file, list_data_files, move_path, read_machine_statements, write_file};
use crate::machine::{get_new_key_name, list_new_key_files, lock_data_directory};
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

/// An output directory of [`crate::recover_cluster`], whose files are complete and signed. It is in
/// memory, since the service's user may not read that directory.
struct Source {
    /// The contents of the cluster file, the layout and the genesis, by name.
    files: BTreeMap<&'static str, Vec<u8>>,
    cluster: ClusterConfig,
    statements: Vec<SignedStatement>,
    /// Whether an earlier epoch has confirmed an upgrade.
    has_upgraded: bool,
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
        let changes = read_snapshot_changes(&cluster.load_genesis()?);
        let statements =
            read_statements(&(cluster.path).with_file_name(ClusterDirectory::STATEMENTS_FILE))?;
        check_signatures(&cluster, &statements)?;
        let mut files = BTreeMap::new();
        for name in [
            ClusterDirectory::CLUSTER_FILE,
            ClusterDirectory::LAYOUT_FILE,
            ClusterDirectory::GENESIS_FILE,
        ] {
            let path = cluster.path.with_file_name(name);
            files.insert(name, read_file(&path)?);
        }
        Ok(Self {
            files,
            cluster,
            statements,
            has_upgraded: changes.is_some_and(|it| it.has_upgrade()),
        })
    }

    fn get_backup_name(&self) -> String {
        format!(
            "{}{}",
            ClusterDirectory::EPOCH_BACKUP_PREFIX,
            self.cluster.epoch
        )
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

    fn replace_public_files(&self, cluster_file: &Path, log: Option<StatementLog>) -> Result<()> {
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
        // A machine that has adopted the epoch by itself may have changes of it. A damaged file has none.
        let mut newest = self.cluster.clone();
        _ = newest.read_changes(&cluster_file.with_file_name(ClusterDirectory::CHANGES_FILE));
        for (name, path) in &files {
            match (*name, &log) {
                (ClusterDirectory::STATEMENTS_FILE, Some(log)) => {
                    write_statements(path, log.statements())?;
                }
                (ClusterDirectory::CHANGES_FILE, _) if newest.number() > 0 => {
                    newest.write_changes(path)?;
                }
                _ if self.files.contains_key(name) => write_file(path, &self.files[name][..])?,
                _ if path.exists() => remove_file(path)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn create_report(&self, replica: Option<ReplicaId>, cluster_file: &Path) -> InstallationReport {
        InstallationReport {
            replica,
            epoch: self.cluster.epoch,
            backup_name: self.get_backup_name(),
            has_other_recovery_keys: self.is_refused_by(cluster_file),
        }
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
    ServiceOwner::find_for_paths(&[cluster_file]).run_unprivileged(|| {
        let stored =
            read_statements(&cluster_file.with_file_name(ClusterDirectory::STATEMENTS_FILE));
        let log = source.check_succession(cluster_file, stored.unwrap_or_default())?;
        let report = source.create_report(None, cluster_file);
        if !source.is_installed_at(cluster_file) {
            source.replace_public_files(cluster_file, log)?;
        }
        Ok(report)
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
    let public_key = (source.cluster.get_replica(default_config.replica_index)).public_key;
    let key_file = source_directory.join(get_new_key_name(public_key));
    let supplied_key = (key_file.exists())
        .then(|| read_key_file(&key_file, public_key))
        .transpose()?;

    let owner = ServiceOwner::find_for_replica(config_path)?;
    let directory = config_path.with_file_name(".");
    let is_same_directory =
        |it: &Path| fs::canonicalize(source_directory).ok() == fs::canonicalize(it).ok();
    ensure!(
        !is_same_directory(&directory),
        "--config {} must be outside {}",
        config_path.display(),
        source_directory.display()
    );
    // Root may have created these, for example as mount points.
    if !config_path.exists() && supplied_key.is_some() {
        (fs::create_dir_all(config_path.with_file_name("")))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        owner.take_directory(&directory)?;
    }
    owner.take_directory(&directory.join(&default_config.data_directory))?;
    owner.take_directory(ProgramStore::new(&directory).directory())?;
    let (report, markers) = owner
        .run_unprivileged(|| replace_files(config_path, &source, &default_config, supplied_key))?;
    // Another machine with this key and a new log would be a second copy of the replica.
    _ = fs::remove_file(key_file);
    owner.run_unprivileged(|| (markers.iter()).try_for_each(|it| remove_file(&it.path)))?;
    Ok(report)
}

/// Installs `source`, and returns the markers that still keep the replica stopped, with the newest last.
/// `supplied_key` is the content of the key file that `source` has for it.
fn replace_files(
    config_path: &Path,
    source: &Source,
    default_config: &ReplicaConfig,
    supplied_key: Option<Vec<u8>>,
) -> Result<(InstallationReport, Vec<StopMarker>)> {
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
        cluster.path.with_file_name("").display(),
        config_path.display(),
        config.replica_index
    );
    let key_directory = config.key_file.with_file_name(".");
    let log = source.check_succession(&config.cluster_file, read_machine_statements(&config))?;
    let new_key = read_new_key(&config, cluster, supplied_key)?;
    let report = source.create_report(Some(replica), &config.cluster_file);

    for directory in [&config.key_file, &config.cluster_file].map(|it| it.with_file_name("")) {
        (fs::create_dir_all(&directory))
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let marker = (StopMarker::create(&config, cluster.epoch - 1))
        .with_context(|| format!("cannot write to {}", key_directory.display()))?;
    if is_new_machine {
        default_config.save(config_path)?;
    } else if !(default_config.revoked_observers).is_subset(&config.revoked_observers) {
        let mut merged = ReplicaConfig::load(config_path)?;
        (merged.revoked_observers).extend(&default_config.revoked_observers);
        vumara_config::replace_toml(config_path, Visibility::Public, &merged)?;
    }
    OsFileSystem.create_directory(&config.data_directory)?;
    let old_data = lock_data_directory(&config.data_directory)?;
    source.replace_public_files(&config.cluster_file, log)?;
    if let Some(bytes) = new_key {
        replace_data(&config, source, old_data)?;
        replace_file(&config.key_file, Visibility::Secret, |it| {
            it.write_all(&bytes)
        })?;
    }
    pin_running_program(config_path, &config, source.has_upgraded)?;
    (list_new_key_files(&key_directory)?.iter()).try_for_each(|path| remove_file(path))?;
    let mut markers = StopMarker::list_all(&config)?;
    markers.sort_by_key(|it| it.epoch == marker.epoch);
    Ok((report, markers))
}

/// Returns the content of the inactive key file that `cluster` lists for the replica, or `None` if an
/// interrupted installation has activated it.
fn read_new_key(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    supplied_key: Option<Vec<u8>>,
) -> Result<Option<Vec<u8>>> {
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
    let installed_epoch = ClusterConfig::load_initial(&config.cluster_file).map(|it| it.epoch);
    let is_key_active = read_key_file(&config.key_file, public_key).is_ok();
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
    let path = config.key_file.with_file_name(&name);
    if path.exists() {
        return read_key_file(&path, public_key).map(Some);
    }
    ensure!(
        supplied_key.is_some(),
        "{name} is neither beside {} nor in {}. Move it here from the machine that has run `vumara recover \
         collect`. If it is lost, recover again with --renew-replica {replica}, or replace that replica's key once the others run",
        config.key_file.display(),
        cluster.path.with_file_name("").display()
    );
    Ok(supplied_key)
}

/// Returns the content of the key file at `path`, which must be that of `public_key`.
fn read_key_file(path: &Path, public_key: PublicKey) -> Result<Vec<u8>> {
    ensure!(
        ReplicaKeys::load(path)?.to_signing_key().public_key() == public_key,
        "{}: signing_seed does not match the file's name",
        path.display()
    );
    read_file(path)
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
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
