//! `vumara backup`. It copies only the files that it knows, so never a vote history, a dispatcher's
//! key or a recovery key.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use vumara_config::{ClusterConfig, FormatVersion};
use vumara_recovery::ServiceOwner;
use vumara_server::{ReplicaConfig, read_stored_cluster};

use super::store::{Index, Store};
use super::update::Update;
use super::{AUDIT_DIRECTORY, PROGRAM_DIRECTORY, REPLICA_FILE};
use crate::diagnostic::get_stdout;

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

/// Refuses to replace the backup of something else, or a newer one.
fn check_previous_index(store: &Store, previous: &Index, index: &Index) -> Result<()> {
    let describe_owner = |index: &Index| match index.replica {
        Some(replica) => format!("replica={replica} of cluster_id={}", index.cluster_id),
        None => format!("cluster_id={}", index.cluster_id),
    };
    let (path, expected) = (store.0.display(), describe_owner(index));
    let actual = describe_owner(previous);
    ensure!(
        actual == expected,
        "{path} is a backup of {actual}, not of {expected}"
    );
    ensure!(
        previous.epoch <= index.epoch,
        "{path} has epoch={}, which is after epoch={}",
        previous.epoch,
        index.epoch
    );
    Ok(())
}

pub fn run_backup(arguments: BackupArguments) -> Result<()> {
    let directory = &arguments.directory;
    let replica_file = directory.join(REPLICA_FILE);
    // The directory's owner chooses every path that is read below.
    ServiceOwner::find_for_paths(&[&replica_file]).refuse_root(directory)?;
    let replica = (replica_file.exists())
        .then(|| ReplicaConfig::load(&replica_file).map(|it| it.resolve_paths(&replica_file)))
        .transpose()?;
    let mut cluster = match &replica {
        Some(config) => read_stored_cluster(config)?,
        None => ClusterConfig::load_installed(directory)?,
    };
    if let Some(log) = &arguments.log {
        ensure!(log.is_dir(), "--log={} is not a directory", log.display());
    }

    let store = Store(arguments.output);
    let _lock = store.lock_directory()?;
    let mut index = Index {
        format_version: FormatVersion,
        cluster_id: cluster.cluster_id,
        epoch: cluster.epoch,
        replica: replica.as_ref().map(|it| it.replica_index),
        files: Default::default(),
    };
    let mut is_same_epoch = true;
    if store.has_index() {
        let previous = store.read_index()?;
        check_previous_index(&store, &previous, &index)?;
        (index.files, is_same_epoch) = (previous.files, previous.epoch == index.epoch);
    }
    let mut update = Update::new(&store, index.files.clone());
    let mut add_files = || {
        if replica.is_none() && !is_same_epoch {
            update.set_public_files_aside(cluster.epoch);
        }
        update.add_public_files(&mut cluster, replica.as_ref(), is_same_epoch)?;
        if let Some(config) = &replica {
            update.add_replica_files(&cluster, config, &replica_file)?;
            return update.add_programs(PROGRAM_DIRECTORY, &directory.join(PROGRAM_DIRECTORY));
        }
        update.add_earlier_epochs(&cluster)?;
        update.add_key_files(&cluster, directory)?;
        let default_log = directory.join(AUDIT_DIRECTORY);
        update.add_audit_log(&cluster, arguments.log.as_ref().unwrap_or(&default_log))
    };
    if let Err(error) = add_files() {
        store.delete_unlisted_objects(&index)?;
        return Err(error.context(format!("{} is unchanged", store.0.display())));
    }
    index.files = update.files;
    store.commit_index(&index)?;

    let path = store.0.display();
    ensure!(
        update.faults.is_empty(),
        "{path} is updated, except:\n  {}",
        update.faults.join("\n  ")
    );
    let mut names = Vec::from_iter(index.files.keys().filter_map(|it| it.split('/').next()));
    names.dedup();
    let names = names.join(", ");
    Ok(writeln!(
        get_stdout(),
        "Saved {names} in {path}. Keep it secret."
    )?)
}
