//! The first step, on a replica's machine: copies its evidence, and creates its new signing key.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ConfigError, EpochKey, FormatVersion, Visibility, read_toml,
    replace_file, write_toml,
};
use vumara_protocol::{ClusterId, PublicKey, ReplicaId};
use vumara_server::{LAST_MOVE_FILE, ReplicaConfig};
use vumara_storage::Salvage;

use crate::manifest::MAX_UNVERIFIED_KEY_COUNT;

const NEW_KEY_FILE: &str = "new-key.toml";

/// The public half of an [`EpochKey`], in a directory of evidence.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NewKey {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    replica_index: ReplicaId,
    public_key: PublicKey,
    /// The keys in the machine's cluster file, newest first. They may be of epochs that the recovery discards.
    used_keys: Vec<PublicKey>,
}

/// The unverified keys in all directories of evidence.
#[derive(Default)]
pub(super) struct CollectedKeys {
    pub new_keys: BTreeMap<ReplicaId, PublicKey>,
    pub used_keys: Vec<PublicKey>,
}

/// The result of [`collect_evidence`].
pub struct CollectionReport {
    /// The machine's replica.
    pub replica: ReplicaId,
    /// Its new key, whose private half is beside its key file.
    pub public_key: PublicKey,
    /// What could not be read.
    pub errors: Vec<String>,
}

/// Creates `output_directory`, with the readable files of the stopped replica's data directory and
/// its new public key. It contains no secret.
pub fn collect_evidence(config_path: &Path, output_directory: &Path) -> Result<CollectionReport> {
    let config = ReplicaConfig::load(config_path)?.resolve_paths(config_path);
    let cluster = ClusterConfig::load_initial(&config.cluster_file)?;
    let data_directory = &config.data_directory;
    let _lock = (data_directory
        .exists()
        .then(|| Salvage::open(data_directory)))
    .transpose()?;
    fs::create_dir(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let mut errors = Vec::new();
    let paths =
        list_data_files(data_directory).inspect_err(|error| errors.push(format!("{error:#}")));
    for path in paths.unwrap_or_default() {
        // A failed read is damage, which a recovery tolerates. A failed write would lose evidence.
        match fs::read(&path) {
            Ok(bytes) => write_file(&move_path(&path, output_directory), &bytes[..])?,
            Err(error) => errors.push(format!("cannot read {}: {error}", path.display())),
        }
    }
    let key = EpochKey::new(rand::random());
    key.save(&config.key_file.with_file_name("."))?;
    let retired_keys = (cluster.inheritance.iter()).flat_map(|it| it.retired_keys.iter().rev());
    let new_key = NewKey {
        format_version: FormatVersion,
        cluster_id: cluster.cluster_id,
        replica_index: config.replica_index,
        public_key: key.public_key(),
        used_keys: Vec::from_iter(
            cluster
                .get_public_keys()
                .iter()
                .chain(retired_keys)
                .copied(),
        ),
    };
    write_toml(
        &output_directory.join(NEW_KEY_FILE),
        Visibility::Public,
        &new_key,
    )?;
    Ok(CollectionReport {
        replica: config.replica_index,
        public_key: new_key.public_key,
        errors,
    })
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
            (path.parent().and_then(Path::file_name))
                .is_some_and(|it| it.to_string_lossy().ends_with(&format!("-{replica}"))),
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
        if let Some((other_path, _)) =
            (files.values()).find(|(_, other)| other.used_keys.contains(&key.public_key))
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
        keys.new_keys.insert(replica, key.public_key);
        (keys.used_keys).extend(key.used_keys.iter().take(MAX_UNVERIFIED_KEY_COUNT));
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
                || [ClusterDirectory::CHANGES_FILE, LAST_MOVE_FILE].contains(&&*name))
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

fn write_file(path: &Path, mut content: impl io::Read) -> Result<(), ConfigError> {
    replace_file(path, Visibility::Public, |writer| {
        io::copy(&mut content, writer).map(drop)
    })
}
