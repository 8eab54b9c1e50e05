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
use vumara_protocol::{ClusterId, PublicKey, REPLICA_COUNT, ReplicaId};
use vumara_server::ReplicaConfig;
use vumara_storage::Salvage;

const NEW_KEY_FILE: &str = "new-key.toml";

/// The public half of an [`EpochKey`], in a directory of evidence.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NewKey {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    replica_index: ReplicaId,
    public_key: PublicKey,
    /// The keys in the machine's cluster file, which may be of an epoch that the recovery discards.
    used_keys: [PublicKey; REPLICA_COUNT],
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
    let paths = list_data_files(&config, config_path)
        .inspect_err(|error| errors.push(format!("{error:#}")));
    for path in paths.unwrap_or_default() {
        // A failed read is damage, which a recovery tolerates. A failed write would lose evidence.
        match fs::read(&path) {
            Ok(bytes) => write_file(&move_path(&path, output_directory), &bytes[..])?,
            Err(error) => errors.push(format!("cannot read {}: {error}", path.display())),
        }
    }
    let key = EpochKey::new(rand::random());
    key.save(&config.key_file.with_file_name("."))?;
    let new_key = NewKey {
        format_version: FormatVersion,
        cluster_id: cluster.cluster_id,
        replica_index: config.replica_index,
        public_key: key.public_key(),
        used_keys: cluster.get_public_keys(),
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

/// Returns the new keys that [`collect_evidence`] wrote to any of `directories`.
pub(super) fn read_new_keys(
    directories: &[PathBuf],
    cluster_id: ClusterId,
) -> Result<BTreeMap<ReplicaId, PublicKey>> {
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
    Ok((files
        .into_iter()
        .map(|(replica, (_, key))| (replica, key.public_key)))
    .collect())
}

/// Lists the files of the data directory, without the keys and configuration that may share it.
pub(super) fn list_data_files(config: &ReplicaConfig, config_path: &Path) -> Result<Vec<PathBuf>> {
    let directory = &config.data_directory;
    let other_names = [
        config_path,
        &config.key_file,
        &config.cluster_file,
        Path::new(ClusterDirectory::LAYOUT_FILE),
        Path::new(ClusterDirectory::GENESIS_FILE),
    ]
    .map(Path::file_name);
    let mut paths: Vec<_> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .with_context(|| format!("cannot list {}", directory.display()))?;
    paths.retain(|path: &PathBuf| {
        !path.is_dir()
            && !other_names.contains(&path.file_name())
            && path.extension().is_none_or(|it| it != "key")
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
