//! `vumara restore`. It checks everything before it writes anything, and can be repeated.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use vumara_config::{ClusterConfig, ClusterDirectory, ReplicaKeys};
use vumara_execution::read_snapshot_changes;
use vumara_protocol::{Digest, MATCH_QUORUM, ReplicaId, SnapshotImage};
use vumara_recovery::check_genesis_version;
use vumara_server::ReplicaConfig;
use vumara_service::upgrade::{
    ClusterRelease, Pin, ProgramStore, compute_running_digest, find_running_program,
};
use vumara_service::{fetch_links, fetch_statements, probe_device_port};
use vumara_storage::Salvage;

use super::audit_log::parse_segment_name;
use super::store::{Store, compute_digest, create_private_directory, install_file};
use super::{
    PROGRAM_DIRECTORY, PROVISIONING_FILE, PUBLIC_FILES, REPLICA_FILE, REPLICA_KEY_FILE,
    format_earlier_name, list_epoch_file_names,
};
use crate::diagnostic::get_stdout;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The output of `vumara backup`
    backup: PathBuf,
    /// The directory to restore, such as /var/lib/vumara. No file in it is overwritten with another
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Take the public files from this directory or cluster file instead, as after a recovery
    #[arg(long, value_name = "PATH")]
    cluster: Option<PathBuf>,
    /// Take the replica's key from this file instead, as after its replacement
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The data directory is the one that this replica last ran with, and not a copy
    #[arg(long)]
    keep_data: bool,
    /// Contact no replica, so accept an outdated backup, and a replica that is still running
    #[arg(long)]
    offline: bool,
}

/// The source and the permission bits of each file, by its name in a backup.
type Sources = BTreeMap<String, (PathBuf, u32)>;

/// One damaged segment must not withhold the rest of a log, so it is only added to `faults`.
fn list_sources(arguments: &RestoreArguments, faults: &mut Vec<String>) -> Result<Sources> {
    let store = Store(arguments.backup.clone());
    let (index, mut sources) = (store.read_index()?, Sources::new());
    for (name, entry) in &index.files {
        match store.verify_file(name, entry) {
            Err(error) if parse_segment_name(name).is_some() => faults.push(error.to_string()),
            path => _ = sources.insert(name.clone(), (path?, entry.get_mode())),
        }
    }
    if let Some(path) = &arguments.cluster {
        let current = ClusterConfig::load_installed(path)?;
        ensure!(
            current.cluster_id == index.cluster_id && current.epoch >= index.epoch,
            "--cluster has cluster_id={} and epoch={}, but the backup has {} and {}",
            current.cluster_id,
            current.epoch,
            index.cluster_id,
            index.epoch
        );
        // The saved segments need the saved files.
        let has_segments = sources.keys().any(|it| parse_segment_name(it).is_some());
        for name in list_epoch_file_names().filter(|_| has_segments && current.epoch > index.epoch)
        {
            let source = sources.get(name).cloned();
            sources.extend(source.map(|it| (format_earlier_name(current.epoch, name), it)));
        }
        // A recovery may have discarded changes.
        sources.remove(ClusterDirectory::CHANGES_FILE);
        let paths = PUBLIC_FILES.map(|name| (name, current.path.with_file_name(name)));
        let paths = paths
            .into_iter()
            .chain([(ClusterDirectory::CLUSTER_FILE, current.path)]);
        sources.extend(
            (paths.filter(|it| it.1.exists())).map(|(name, path)| (name.into(), (path, 0o644))),
        );
    }
    if let Some(path) = &arguments.key {
        ensure!(
            index.replica.is_some(),
            "--key needs the backup of a replica"
        );
        sources.insert(REPLICA_KEY_FILE.into(), (path.clone(), 0o600));
    }
    Ok(sources)
}

fn get_source<'a>(sources: &'a Sources, name: &str) -> Result<&'a Path> {
    match sources.get(name) {
        Some((path, _)) => Ok(path),
        None => bail!("the backup lacks {name}"),
    }
}

/// Returns the newest epoch after that of `cluster` whose signed manifest a replica serves.
fn find_later_epoch(cluster: &ClusterConfig) -> Option<u32> {
    let mut state = cluster.to_recovery_state()?;
    for address in cluster.get_device_addresses() {
        fetch_statements(address, &mut state);
    }
    (state.epoch > cluster.epoch).then_some(state.epoch)
}

/// Makes `sources` hold the program that the replica must run after the last upgrade or recovery, and fails
/// unless the backup or this process has it. Returns the pin that must replace the saved one.
fn add_current_program(
    epoch: u32,
    release: &ClusterRelease,
    sources: &mut Sources,
) -> Result<Option<Pin>> {
    let upgrade_number = release.get_upgrade_number();
    let certified = (release.certificate.as_ref()).map(|it| it.statement.release.program_digest);
    // As in `vumara recover install`, a cluster that has never upgraded runs the installed program.
    if certified.is_none()
        && (release.running_digests.is_empty() || !has_inherited_upgrade(sources)?)
    {
        return Ok(None);
    }
    let (own_digest, pin_name) = (compute_running_digest()?, get_program_name(Pin::FILE_NAME));
    let is_saved = |digest: Digest| sources.contains_key(&get_program_name(digest));
    let saved_pin = read_saved_pin(sources)?.filter(|it| it.is_applicable(epoch, upgrade_number));
    // No certificate names the program of a recovery, or a pin that has replaced a failing release.
    let mut candidates = Vec::from_iter(saved_pin.map(|it| it.program_digest));
    if certified.is_none_or(|it| !release.running_digests.contains(&it)) {
        candidates.extend(&release.running_digests);
    }
    candidates.extend(certified);
    let Some(&digest) = (candidates.iter()).find(|&&it| is_saved(it) || it == own_digest) else {
        bail!(
            "the cluster has upgraded since the backup: run this command with that release's vumara, which has \
             program_digest={}",
            candidates[usize::from(saved_pin.is_some())]
        );
    };
    if !is_saved(digest) {
        // The number of staged programs is limited.
        sources.retain(|name, _| !name.starts_with(PROGRAM_DIRECTORY));
        sources.insert(get_program_name(digest), (find_running_program()?, 0o755));
    }
    sources.remove(&pin_name);
    Ok((Some(digest) != certified).then_some(Pin {
        epoch,
        upgrade_number,
        program_digest: digest,
    }))
}

/// Returns whether an epoch before that of `sources` has confirmed an upgrade.
fn has_inherited_upgrade(sources: &Sources) -> Result<bool> {
    let bytes = fs::read(get_source(sources, ClusterDirectory::GENESIS_FILE)?)?;
    let changes = read_snapshot_changes(&SnapshotImage::new(Default::default(), bytes));
    Ok(changes.is_some_and(|it| it.has_upgrade()))
}

fn get_program_name(file_name: impl Display) -> String {
    format!("{PROGRAM_DIRECTORY}/{file_name}")
}

fn read_saved_pin(sources: &Sources) -> Result<Option<Pin>> {
    let source = sources.get(&get_program_name(Pin::FILE_NAME));
    let bytes = source.map(|(path, _)| fs::read(path)).transpose()?;
    Ok(bytes.and_then(|it| Pin::parse(&it)))
}

/// Adds the links that `cluster` lacks. Fails unless a correct replica confirms its epoch, and
/// `replica` does not answer.
fn consult_replicas(cluster: &mut ClusterConfig, replica: Option<ReplicaId>) -> Result<()> {
    // A link may name the new address of a replica that has further ones.
    while fetch_links(cluster) {}
    let mut errors = Vec::new();
    for other in ReplicaId::all() {
        let address = cluster.get_replica(other).addresses.device;
        match probe_device_port(cluster, other, PROBE_TIMEOUT) {
            Ok(()) => ensure!(
                replica != Some(other),
                "replica={other} is still running at {address}: two processes with one key are a fault"
            ),
            Err(error) => errors.push(format!("\n  {address}: {error}")),
        }
    }
    let confirming_count = cluster.replicas.len() - errors.len();
    ensure!(
        confirming_count >= MATCH_QUORUM,
        "replica_count={confirming_count} confirm epoch={} of the backup, expected {MATCH_QUORUM}. If a recovery \
         has moved them, pass the new epoch's files as --cluster. If the cluster is down, pass --offline.{}",
        cluster.epoch,
        errors.concat()
    );
    Ok(())
}

fn check_replica(
    arguments: &RestoreArguments,
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    key_file: &Path,
) -> Result<()> {
    let replica = config.replica_index;
    let actual = ReplicaKeys::load(key_file)?.to_signing_key().public_key();
    let expected = cluster.get_replica(replica).public_key;
    ensure!(
        actual == expected,
        "public_key={} is not that of replica={replica}, which a change or a recovery has set to {}. Pass that key's \
         file as --key. If it is lost, replace the key first: see docs/reconfiguration.md",
        hex::encode(actual.0),
        hex::encode(expected.0)
    );
    let mut entries = fs::read_dir(&config.data_directory)
        .into_iter()
        .flatten()
        .flatten();
    let has_data = entries.any(|it| Salvage::is_storage_file(&it.file_name().to_string_lossy()));
    ensure!(
        !has_data || arguments.keep_data,
        "{} has a vote history, and with an old one the replica could vote twice. Empty it, or pass --keep-data \
         if the replica last ran with exactly this directory",
        config.data_directory.display()
    );
    Ok(())
}

fn get_destination(
    output_directory: &Path,
    replica: Option<&ReplicaConfig>,
    name: &str,
) -> PathBuf {
    match (replica, name) {
        (Some(config), REPLICA_KEY_FILE) => config.key_file.clone(),
        (Some(config), ClusterDirectory::CLUSTER_FILE) => config.cluster_file.clone(),
        (Some(config), _) if PUBLIC_FILES.contains(&name) => {
            config.cluster_file.with_file_name(name)
        }
        _ => output_directory.join(name),
    }
}

/// Files of another user, such as root, would be unreadable for the service.
fn check_owner(directory: &Path) -> Result<()> {
    let (Ok(output), user) = (directory.metadata(), rustix::process::geteuid().as_raw()) else {
        return Ok(());
    };
    ensure!(
        output.uid() == user,
        "--output={} belongs to uid={}: run this command as that user, not as uid={user}",
        directory.display(),
        output.uid()
    );
    Ok(())
}

pub fn run_restore(arguments: RestoreArguments) -> Result<()> {
    check_owner(&arguments.output)?;
    let mut faults = Vec::new();
    let mut sources = list_sources(&arguments, &mut faults)?;
    let replica = (sources
        .get(REPLICA_FILE)
        .map(|it| ReplicaConfig::load(&it.0)))
    .transpose()?;
    let replica = replica.map(|it| it.resolve_paths(&arguments.output.join(REPLICA_FILE)));
    let get_path = |name: &str| get_destination(&arguments.output, replica.as_ref(), name);

    let mut cluster =
        ClusterConfig::load_initial(get_source(&sources, ClusterDirectory::CLUSTER_FILE)?)?;
    if let Some((path, _)) = sources.remove(ClusterDirectory::CHANGES_FILE) {
        cluster.read_changes(&path)?;
    }
    let saved_number = cluster.number();
    if !arguments.offline {
        match find_later_epoch(&cluster) {
            None => consult_replicas(&mut cluster, replica.as_ref().map(|it| it.replica_index))?,
            // An observer adopts it by itself.
            Some(epoch) => ensure!(
                replica.is_none() && !sources.contains_key(PROVISIONING_FILE),
                "a recovery has begun epoch={epoch} after epoch={} of the backup: pass the new epoch's files as --cluster",
                cluster.epoch
            ),
        }
    }
    let release = (replica.is_some() && !arguments.offline)
        .then(|| ClusterRelease::fetch_with_retries(&mut cluster))
        .flatten();
    let pin = match &release {
        Some(release) => add_current_program(cluster.epoch, release, &mut sources)?,
        None => None,
    };
    if let Some(config) = &replica {
        let genesis = fs::read(get_source(&sources, ClusterDirectory::GENESIS_FILE)?)?;
        // After an upgrade, the replica takes its state from its peers, in their format.
        let may_have_upgraded = match &release {
            Some(release) => release.certificate.is_some(),
            None => sources.keys().any(|it| it.starts_with(PROGRAM_DIRECTORY)),
        };
        if !may_have_upgraded {
            check_genesis_version(&SnapshotImage::new(cluster.genesis.batch, genesis))?;
        }
        check_replica(
            &arguments,
            config,
            &cluster,
            get_source(&sources, REPLICA_KEY_FILE)?,
        )?;
    }
    for (name, (source, _)) in &sources {
        let path = get_path(name);
        ensure!(
            !path.exists() || compute_digest(&path)? == compute_digest(source)?,
            "{} exists and differs from the backup: move it away",
            path.display()
        );
    }

    create_private_directory(&arguments.output)?;
    // Nothing starts without these, so an interrupted restore is noticed.
    let is_last = |name: &str| [ClusterDirectory::CLUSTER_FILE, REPLICA_FILE].contains(&name);
    let (last, first): (Vec<_>, Vec<_>) = sources.iter().partition(|it| is_last(it.0));
    let install_files = |files: Vec<(&String, &(PathBuf, u32))>| {
        (files.into_iter())
            .try_for_each(|(name, (source, mode))| install_file(source, &get_path(name), *mode))
    };
    install_files(first)?;
    if let Some(pin) = pin {
        ProgramStore::new(&arguments.output).write_pin(pin)?;
    }
    let changes_file = get_path(ClusterDirectory::CHANGES_FILE);
    if cluster.number() > 0 && !changes_file.exists() {
        cluster.write_changes(&changes_file)?;
    }
    install_files(last)?;

    let (mut output, missed_count) = (get_stdout(), cluster.number() - saved_number);
    writeln!(
        output,
        "Restored {} for epoch {}, and fetched {missed_count} later changes.",
        arguments.output.display(),
        cluster.epoch
    )?;
    if replica.is_some() && !arguments.keep_data {
        writeln!(
            output,
            "Start the replica. It counts as a fault until it has fetched the state."
        )?;
    } else if missed_count > 0 && sources.contains_key(PROVISIONING_FILE) {
        writeln!(
            output,
            "Run `vumara change sync`, and put the newest key-records.toml beside the cluster file: keys that were \
             issued since the backup are recorded only there."
        )?;
    }
    ensure!(
        faults.is_empty(),
        "the restored audit log is incomplete:\n  {}",
        faults.join("\n  ")
    );
    Ok(())
}
