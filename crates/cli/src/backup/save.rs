//! `vumara backup`. It copies only the files that it knows, so never a vote history, a dispatcher's
//! key or a recovery key.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use vumara_config::{ClusterConfig, ClusterDirectory, FormatVersion, ReplicaKeys};
use vumara_server::ReplicaConfig;

use super::store::{Entry, Index, Store};
use super::{
    AUDIT_DIRECTORY, OBSERVER_KEY_FILE, PROGRAM_DIRECTORY, PROVISIONING_FILE, PUBLIC_FILES,
    REPLICA_FILE, REPLICA_KEY_FILE,
};

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The directory with replica.toml, or with cluster.toml and observer.key or provisioning.key.
    /// Its replica or observer may be running
    directory: PathBuf,
    /// The backup, which is as secret as the keys in it. An earlier one there is updated
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// An observer's audit log [default: audit, in DIRECTORY]
    #[arg(long, value_name = "DIR")]
    log: Option<PathBuf>,
}

struct Backup {
    store: Store,
    previous_files: BTreeMap<String, Entry>,
    index: Index,
}

impl Backup {
    fn add_file(&mut self, name: &str, source: &Path) -> Result<()> {
        let previous = self.previous_files.get(name).copied();
        let entry = self.store.add_file(source, previous)?;
        self.index.files.extend(entry.map(|it| (name.into(), it)));
        Ok(())
    }

    /// Adds the files below `source`, including those that appear meanwhile: a segment of an audit
    /// log may state that it has a successor.
    fn add_directory(&mut self, name: &str, source: &Path) -> Result<()> {
        let mut visited = Vec::new();
        while source.exists() {
            let mut paths: Vec<_> = fs::read_dir(source)
                .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
                .with_context(|| format!("cannot list {}", source.display()))?;
            paths.retain(|path: &PathBuf| visited.binary_search(path).is_err());
            if paths.is_empty() {
                break;
            }
            paths.sort();
            for path in &paths {
                let name = format!("{name}/{}", path.file_name().unwrap_or_default().display());
                match path.is_dir() {
                    true => self.add_directory(&name, path)?,
                    false => self.add_file(&name, path)?,
                }
            }
            visited.extend(paths);
            visited.sort();
        }
        Ok(())
    }

    /// Refuses to replace the backup of something else, or a newer one.
    fn take_over(&mut self, previous: Index) -> Result<()> {
        let describe_owner = |index: &Index| match index.replica {
            Some(replica) => format!("replica={replica} of cluster_id={}", index.cluster_id),
            None => format!("cluster_id={}", index.cluster_id),
        };
        let (path, expected) = (self.store.0.display(), describe_owner(&self.index));
        let actual = describe_owner(&previous);
        ensure!(
            actual == expected,
            "{path} is a backup of {actual}, not of {expected}"
        );
        ensure!(
            previous.epoch <= self.index.epoch,
            "{path} has epoch={}, which is after epoch={}",
            previous.epoch,
            self.index.epoch
        );
        // An observer that has lost its log must not empty the backup.
        let segments = (previous.files.iter())
            .filter(|(name, _)| name.starts_with(AUDIT_DIRECTORY) && name.ends_with(".audit"));
        (self.index.files).extend(segments.map(|(name, entry)| (name.clone(), *entry)));
        self.previous_files = previous.files;
        Ok(())
    }
}

pub fn run_backup(arguments: BackupArguments) -> Result<()> {
    let directory = &arguments.directory;
    let replica_file = directory.join(REPLICA_FILE);
    let replica = (replica_file.exists())
        .then(|| ReplicaConfig::load(&replica_file).map(|it| it.resolve_paths(&replica_file)))
        .transpose()?;
    let cluster =
        ClusterConfig::load_installed(replica.as_ref().map_or(directory, |it| &it.cluster_file))?;
    cluster.load_known_layout()?;
    let mut sources = vec![(ClusterDirectory::CLUSTER_FILE, cluster.path.clone())];
    sources.extend(PUBLIC_FILES.map(|name| (name, cluster.path.with_file_name(name))));
    if let Some(config) = &replica {
        ReplicaKeys::load(&config.key_file)?;
        sources.extend([
            (REPLICA_KEY_FILE, config.key_file.clone()),
            (REPLICA_FILE, replica_file),
        ]);
    } else {
        sources.extend([PROVISIONING_FILE, OBSERVER_KEY_FILE].map(|it| (it, directory.join(it))));
    }
    if let Some(log) = &arguments.log {
        ensure!(log.is_dir(), "--log={} is not a directory", log.display());
    }

    let mut backup = Backup {
        store: Store(arguments.output),
        previous_files: BTreeMap::new(),
        index: Index {
            format_version: FormatVersion,
            cluster_id: cluster.cluster_id,
            epoch: cluster.epoch,
            replica: replica.as_ref().map(|it| it.replica_index),
            files: BTreeMap::new(),
        },
    };
    let _lock = backup.store.lock_directory()?;
    if backup.store.has_index() {
        backup.take_over(backup.store.read_index()?)?;
    }
    for (name, source) in &sources {
        ensure!(
            source.exists() || !backup.previous_files.contains_key(*name),
            "{} is missing, and the update would delete its backup: give another --output",
            source.display()
        );
    }
    (sources.iter()).try_for_each(|(name, source)| backup.add_file(name, source))?;
    match replica {
        Some(_) => backup.add_directory(PROGRAM_DIRECTORY, &directory.join(PROGRAM_DIRECTORY))?,
        None => {
            let log = (arguments.log).unwrap_or_else(|| directory.join(AUDIT_DIRECTORY));
            backup.add_directory(AUDIT_DIRECTORY, &log)?;
        }
    }
    backup.store.commit_index(&backup.index)?;
    let mut names = Vec::from_iter(
        backup
            .index
            .files
            .keys()
            .filter_map(|it| it.split('/').next()),
    );
    names.dedup();
    let (names, path) = (names.join(", "), backup.store.0.display());
    Ok(writeln!(
        io::stdout(),
        "Saved {names} in {path}. Keep it secret."
    )?)
}
