//! The first step, on a replica's machine: stops it for good, copies its evidence, and creates its new signing key.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ConfigError, FormatVersion, ReplicaKeys, StatementLog,
    Visibility, read_statements, read_toml, replace_file, sync_parent_directory, write_statements,
    write_toml,
};
use vumara_protocol::{ClusterId, PublicKey, ReplicaId, SignedStatement};
use vumara_server::{FORK_FILE, LAST_MOVE_FILE, ReplicaConfig, StopMarker};
use vumara_storage::{Salvage, UpgradeFile};

use crate::ServiceOwner;
use crate::machine::{get_new_key_name, lock_data_directory};
use crate::settings::SharedSettings;

/// How many keys of discarded epochs are retired from each machine's evidence, and from unverified
/// links. That covers 36 recoveries, and bounds what a faulty machine can add to the manifest.
pub(super) const MAX_UNVERIFIED_KEY_COUNT: usize = 256;

const NEW_KEY_FILE: &str = "new-key.toml";

/// A machine's offer of a key file for the next epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct KeyOffer {
    /// That of the new key file.
    pub public_key: PublicKey,
    /// That of the key file whose master secret the new one keeps.
    pub previous_key: PublicKey,
}

/// What a directory of evidence states about its machine's keys.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NewKey {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    replica_index: ReplicaId,
    /// The keys in the machine's cluster file, newest first. They may be of epochs that the recovery discards.
    used_keys: Vec<PublicKey>,
    /// `None` if the machine has lost its key file.
    offer: Option<KeyOffer>,
    #[serde(default, skip_serializing_if = "SharedSettings::is_default")]
    settings: SharedSettings,
}

/// The unverified keys in all directories of evidence.
#[derive(Default)]
pub(super) struct CollectedKeys {
    pub offers: BTreeMap<ReplicaId, KeyOffer>,
    pub used_keys: Vec<PublicKey>,
    /// Those of each machine.
    pub settings: Vec<SharedSettings>,
}

/// The result of [`collect_evidence`].
pub struct CollectionReport {
    /// The machine's replica.
    pub replica: ReplicaId,
    /// Its new key, whose private half is beside its key file, unless that is lost.
    pub public_key: Option<PublicKey>,
    /// What keeps it stopped, unless its disk is not writable.
    pub marker: Option<StopMarker>,
    /// What could not be read or written.
    pub errors: Vec<String>,
}

/// Stops the replica for good, and creates `output_directory`, with the readable files of its data
/// directory and its new public key. That directory contains no secret, and appears when it is complete.
pub fn collect_evidence(config_path: &Path, output_directory: &Path) -> Result<CollectionReport> {
    let owner = ServiceOwner::find_for_replica(config_path)?;
    let (config, cluster) = owner.run_unprivileged(|| {
        let config = ReplicaConfig::load(config_path)?.resolve_paths(config_path);
        let cluster = ClusterConfig::load_initial(&config.cluster_file)?;
        Ok((config, cluster))
    })?;
    let staging = create_staging_directory(output_directory, config.replica_index)?;
    let mut errors = Vec::new();
    let marker = match owner.run_unprivileged(|| Ok(StopMarker::create(&config, cluster.epoch)))? {
        Ok(marker) => Some(marker),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            _ = fs::remove_dir(&staging);
            let directory = config.key_file.with_file_name(".");
            bail!(
                "cannot write to {}: it must belong to the replica's user. Run this as that user, or as root",
                directory.display()
            );
        }
        // The evidence of a failing disk matters most.
        Err(error) => {
            errors.push(format!(
                "cannot record that the replica has stopped, so disable it: {error}"
            ));
            None
        }
    };
    let data_directory = &config.data_directory;
    let _lock = owner.run_unprivileged(|| {
        (data_directory
            .exists()
            .then(|| lock_data_directory(data_directory)))
        .transpose()
    })?;
    let paths = (owner.run_unprivileged(|| list_data_files(data_directory)))
        .inspect_err(|error| errors.push(format!("{error:#}")));
    for path in paths.unwrap_or_default() {
        // A failed read is damage, which a recovery tolerates. A failed write would lose evidence.
        match owner.run_unprivileged(|| Ok(fs::read(&path)))? {
            Ok(bytes) => write_file(&move_path(&path, &staging), &bytes[..])?,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => bail!(
                "cannot read {}: {error}. Give the replica's files to the owner of its directory, or delete \
                 this one if it is a symbolic link, and repeat this command",
                path.display()
            ),
            Err(error) => errors.push(format!("cannot read {}: {error}", path.display())),
        }
    }
    if let Some(mut log) = cluster.to_recovery_state().map(StatementLog::new) {
        log.add_stored(owner.run_unprivileged(|| Ok(read_machine_statements(&config)))?);
        write_statements(
            &staging.join(ClusterDirectory::STATEMENTS_FILE),
            log.statements(),
        )?;
    }
    let offer = owner.run_unprivileged(|| create_new_key_file(&config));
    let offer = offer.inspect_err(|error| {
        errors.push(format!(
            "{error:#}, so `vumara recover` will create its key file"
        ));
    });
    let retired_keys = (cluster.inheritance.iter()).flat_map(|it| it.retired_keys.iter().rev());
    let new_key = NewKey {
        format_version: FormatVersion,
        cluster_id: cluster.cluster_id,
        replica_index: config.replica_index,
        used_keys: Vec::from_iter(
            cluster
                .get_public_keys()
                .iter()
                .chain(retired_keys)
                .copied(),
        ),
        offer: offer.ok(),
        settings: SharedSettings::from_config(&config),
    };
    write_toml(&staging.join(NEW_KEY_FILE), Visibility::Public, &new_key)?;
    (fs::rename(&staging, output_directory).and_then(|()| sync_parent_directory(&staging)))
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    Ok(CollectionReport {
        replica: config.replica_index,
        public_key: new_key.offer.map(|offer| offer.public_key),
        marker,
        errors,
    })
}

/// Creates a hidden sibling of `output_directory`, in place of one that an interrupted run has left.
fn create_staging_directory(output_directory: &Path, replica: ReplicaId) -> Result<PathBuf> {
    let name = output_directory.display();
    ensure!(!output_directory.exists(), "--output {name} exists");
    ensure!(
        has_replica_suffix(output_directory, replica),
        "--output {name} must end in -{replica}, the replica's index"
    );
    let file_name = output_directory.file_name().unwrap_or_default().display();
    let staging = output_directory.with_file_name(format!(".{file_name}.partial"));
    _ = fs::remove_dir_all(&staging);
    fs::create_dir(&staging).with_context(|| format!("cannot create {name}"))?;
    Ok(staging)
}

fn has_replica_suffix(directory: &Path, replica: ReplicaId) -> bool {
    (directory.file_name()).is_some_and(|it| it.to_string_lossy().ends_with(&format!("-{replica}")))
}

/// Copies the key file with a new signing key. The master secret stays, so no recovery undoes its replacement.
fn create_new_key_file(config: &ReplicaConfig) -> Result<KeyOffer> {
    let mut keys = ReplicaKeys::load(&config.key_file)?;
    let previous_key = keys.to_signing_key().public_key();
    keys.signing_seed = rand::random();
    let public_key = keys.to_signing_key().public_key();
    let path = config.key_file.with_file_name(get_new_key_name(public_key));
    write_toml(&path, Visibility::Secret, &keys)?;
    Ok(KeyOffer {
        public_key,
        previous_key,
    })
}

/// Returns the unverified statements in the readable files of a replica.
pub(super) fn read_machine_statements(config: &ReplicaConfig) -> Vec<SignedStatement> {
    (config
        .list_statement_files()
        .map(|path| read_statements(&path).unwrap_or_default()))
    .concat()
}

/// Returns the keys that [`collect_evidence`] wrote to any of `directories`.
pub(super) fn read_new_keys(
    directories: &[PathBuf],
    cluster_id: ClusterId,
) -> Result<CollectedKeys> {
    let mut files = BTreeMap::<ReplicaId, (PathBuf, NewKey)>::new();
    let paths = directories.iter().map(|it| it.join(NEW_KEY_FILE));
    for path in paths.filter(|path| path.exists()) {
        let key: NewKey = read_toml(&path, Visibility::Public)?;
        let (name, replica) = (path.display().to_string(), key.replica_index);
        ensure!(
            key.cluster_id == cluster_id,
            "{name} has cluster_id={}, expected {cluster_id}",
            key.cluster_id
        );
        // A faulty machine chooses the content, and could claim a lost replica's index to get two keys.
        ensure!(
            path.parent()
                .is_some_and(|it| has_replica_suffix(it, replica)),
            "{name} has replica_index={replica}, but its directory's name does not end in -{replica}. \
             Rename it only if you copied it from the machine of that replica"
        );
        if let Some((other_path, _)) = files.insert(replica, (path, key)) {
            bail!(
                "{} and {name} are both of replica={replica}: delete that of the machine which will not run it",
                other_path.display()
            );
        }
    }
    for (path, key) in files.values() {
        if let Some(offer) = key.offer
            && let Some((other_path, _)) =
                (files.values()).find(|(_, other)| other.used_keys.contains(&offer.public_key))
        {
            bail!(
                "an epoch has used the key in {}, as {} shows: run `vumara recover collect` again",
                path.display(),
                other_path.display()
            );
        }
    }
    let mut keys = CollectedKeys::default();
    for (replica, (_, key)) in files {
        keys.offers.extend(key.offer.map(|offer| (replica, offer)));
        (keys.used_keys).extend(key.used_keys.iter().take(MAX_UNVERIFIED_KEY_COUNT));
        keys.settings.push(key.settings);
    }
    Ok(keys)
}

/// Lists an epoch's files in the data `directory`. Any other file there may be secret.
pub(super) fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .with_context(|| format!("cannot list {}", directory.display()))?;
    paths.retain(|path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        !path.is_dir()
            && (Salvage::is_storage_file(&name)
                || UpgradeFile::is_upgrade_file(&name)
                || [ClusterDirectory::CHANGES_FILE, FORK_FILE, LAST_MOVE_FILE].contains(&&*name))
    });
    Ok(paths)
}

/// Returns the path that the file at `path` would have in `directory`.
pub(super) fn move_path(path: &Path, directory: &Path) -> PathBuf {
    directory.join(path.file_name().unwrap_or_default())
}

/// Atomically and durably replaces `destination` with a public copy of `source`.
pub(super) fn copy_file(source: &Path, destination: &Path) -> Result<(), ConfigError> {
    let input = File::open(source).map_err(|error| ConfigError::new(source, error))?;
    write_file(destination, input)
}

/// Atomically and durably replaces the public file at `path`.
pub(super) fn write_file(path: &Path, mut content: impl io::Read) -> Result<(), ConfigError> {
    replace_file(path, Visibility::Public, |writer| {
        io::copy(&mut content, writer).map(drop)
    })
}
