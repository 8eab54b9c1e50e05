//! Begins a new epoch from the data directories that survived the loss of 3 or more disks.
//! `docs/operations.md` has the procedure, and `docs/recovery.md` its limits.
//!
//! During a recovery, a replica's next key file waits as `signing-PREFIX.key` beside `replica.key`,
//! and `stopped-replica-N-epoch-E` there keeps the replica from running.

mod audit_log;
mod collect;
mod conflicts;
mod generations;
mod genesis;
mod install;
mod machine;
mod manifest;
mod output;
mod reconstruction;
mod signing;
mod survivor;
mod switches;
#[cfg(test)]
mod tests;
mod upgrades;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use vumara_authority::Recovery;
use vumara_change::{PublishedChange, ReplicaAddresses, ReplicaChange};
use vumara_config::{ClusterConfig, ProvisioningFile, StatementLog};
use vumara_protocol::{BatchId, MATCH_QUORUM, MAX_FAULTY_COUNT, ReplicaId};

pub use self::audit_log::AuditTail;
pub use self::collect::{CollectionReport, collect_evidence};
pub use self::generations::{DeviceName, RaisedGeneration, Revocation};
pub use self::genesis::{OnSightStop, Stops};
pub use self::install::{
    InstallationReport, check_genesis_version, install_epoch, install_public_files,
};
pub use self::reconstruction::DataLoss;
use self::reconstruction::{Inputs, Reconstruction};
pub use self::signing::{
    SigningReport, create_first_keys, replace_recovery_keys, sign_last_statement,
};
use self::survivor::Survivor;
pub use self::switches::{DeletedClamp, SwitchLosses};

/// Any 3 intact logs include one of the 5 that voted for a batch. But 2 may be faulty and look intact,
/// as a disk does that has reverted to an earlier state.
pub const COMPLETE_SURVIVOR_COUNT: usize = MATCH_QUORUM + MAX_FAULTY_COUNT;

/// What to recover from.
#[derive(Clone, Default)]
pub struct RecoveryOptions {
    /// Outputs of [`collect_evidence`], or data directories, intact or damaged. They are only read.
    pub survivors: Vec<PathBuf>,
    /// The end of an audit log of the old epoch, which may be newer than every survivor.
    pub audit_tail: Option<AuditTail>,
    /// Above every epoch that has ever run. By default one more than the highest of any input.
    pub epoch: Option<u32>,
    /// The replicas that start the new epoch on other machines, with their addresses.
    pub addresses: BTreeMap<ReplicaId, ReplicaAddresses>,
    /// Whether to continue in spite of a [`DataLoss`], of inputs from a later epoch, or of inputs
    /// that cannot rule out a loss. That may lose saved answers.
    pub accepts_data_loss: bool,
    /// Creates the key files that no machine supplies, and records lost revocations. By default the one
    /// beside the cluster file, if it exists.
    pub provisioning_file: Option<PathBuf>,
    /// The recovery keys that sign the manifest. [`sign_last_statement`] can add more.
    pub recovery_key_files: Vec<PathBuf>,
    /// The replicas that get a new master secret, even if their machines supply a key file.
    pub renewed_replicas: BTreeSet<ReplicaId>,
    /// Further keys that must not be valid in the new epoch.
    pub revocations: Vec<Revocation>,
}

/// What one data directory contributed.
#[derive(Clone, Debug)]
pub struct SurvivorReport {
    /// The data directory.
    pub path: PathBuf,
    /// The batch of its highest valid notarization or finalization.
    pub highest_batch: Option<BatchId>,
    /// The height of its highest snapshot that 3 replicas signed.
    pub snapshot_height: Option<u64>,
    /// Whether its log is of the old epoch, and has lost no record.
    pub is_intact: bool,
    /// Files that could not be read or decoded.
    pub errors: Vec<String>,
}

/// The result of a recovery.
#[derive(Clone, Debug)]
pub struct RecoveryReport {
    /// The new cluster file. Its genesis has the height and time of the last recovered batch.
    pub cluster: ClusterConfig,
    /// In the order of [`RecoveryOptions::survivors`].
    pub survivors: Vec<SurvivorReport>,
    /// The height of the snapshot that execution started from.
    pub base_height: u64,
    /// How many distinct replicas have an intact log among the survivors.
    pub intact_count: usize,
    /// Without [`RecoveryOptions::accepts_data_loss`], only what [`RecoveryOptions::epoch`] skips.
    pub losses: Vec<DataLoss>,
    /// Whether the inputs cannot rule out that an answer was saved after the last recovered batch.
    pub may_have_lost_answers: bool,
    /// The replicas with a new master secret. Each one's output directory has its secret key file.
    pub renewed_replicas: Vec<ReplicaId>,
    /// The revocations that the last recovered batch lacks.
    pub raised_generations: Vec<RaisedGeneration>,
    /// Whether the provisioning file's records of revocations were available.
    pub has_key_records: bool,
    /// How many device addresses are the same as in the old epoch.
    pub kept_address_count: usize,
    /// The manifest's signatures, unless the cluster has no recovery keys.
    pub signing: Option<SigningReport>,
    /// The moves and implementations that an input of a discarded epoch claims, and that the new epoch lacks.
    pub unverified_changes: Vec<ReplicaChange>,
    /// How long after its sensor's first report in the new epoch a block can become clear.
    pub fence_duration_ms: u64,
    /// What stops the trains.
    pub stops: Stops,
    /// Empty if no answer can be lost.
    pub switch_losses: SwitchLosses,
}

/// Writes the next epoch of `old_cluster` to `output_directory`, which must be missing or empty.
pub fn recover_cluster(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    output_directory: &Path,
) -> Result<RecoveryReport> {
    let read_survivor = |path: &PathBuf| Survivor::read(path, old_cluster);
    let mut survivors: Vec<_> =
        (options.survivors.iter().map(read_survivor)).collect::<Result<_>>()?;
    // An outdated cluster file explains any other error, so it is reported first.
    let mut log = StatementLog::load(old_cluster)?;
    if let Some(log) = &mut log {
        log.add_verified(Vec::from_iter(
            survivors.iter().flat_map(|it| it.statements.clone()),
        ));
    }
    let signers = match &log {
        Some(log) => signing::load_signers(&options.recovery_key_files, &log.state())?,
        None => Vec::new(),
    };
    let epoch = choose_epoch(old_cluster, options, &survivors)?;
    signing::check_epoch_is_unsigned(epoch, log.as_ref(), &signers)?;
    let collected_keys = collect::read_new_keys(&options.survivors, old_cluster.cluster_id)?;
    let initial = old_cluster.initial();
    let layout = initial.load_layout()?;
    let configuration = initial.to_authority_configuration(Arc::clone(&layout));
    let (mut newest, mut trusted_snapshots) = (old_cluster.clone(), BTreeMap::new());
    if let Some(tail) = &options.audit_tail {
        (tail.changes.iter()).try_for_each(|it| newest.add_change(PublishedChange::clone(it)))?;
        let cluster = initial.to_cluster();
        audit_log::add_final_state(&cluster, &configuration, tail, &mut trusted_snapshots)?;
    }
    (survivors.iter()).for_each(|survivor| survivor.add_links(&mut newest));
    let foreign_links = Vec::from_iter(
        (survivors.iter().filter(|it| it.replica_index.is_none()))
            .flat_map(Survivor::iter_links)
            .chain((options.audit_tail.iter()).flat_map(|tail| tail.later_links.clone())),
    );
    let mut unverified_links = Vec::from_iter(
        (foreign_links.into_iter()).filter_map(|signed| Some((signed.decode_link().ok()?, signed))),
    );
    unverified_links.sort_by_key(|(link, _)| (link.epoch, link.amendment.number));
    // A later epoch may have inherited links that the old one signed.
    unverified_links.retain(|(link, signed)| {
        newest.add_change(signed.clone().into()).is_err() && link.epoch >= old_cluster.epoch
    });
    survivor::mark_stale_survivors(&mut survivors, options.audit_tail.as_ref(), &newest);
    // Only survivors that never pruned their logs need the old genesis.
    if let Ok(image) = old_cluster.load_genesis() {
        trusted_snapshots.insert(image.checkpoint.batch, image);
    }
    let inputs = Inputs {
        configuration: &configuration,
        links: newest.to_chain(),
        survivors: &survivors,
        audit_tail: options.audit_tail.as_ref(),
        trusted_snapshots,
    };
    let Reconstruction {
        image,
        state,
        base_height,
        survivors,
        mut losses,
    } = inputs.reconstruct_state()?;
    let descriptions: Vec<_> = losses.iter().map(ToString::to_string).collect();
    ensure!(
        losses.is_empty() || options.accepts_data_loss,
        "{}. The inputs reach only height={}: add more survivors, even damaged ones, or pass \
         --accept-data-loss",
        descriptions.join("; "),
        state.last_batch().height
    );
    let intact_count = inputs.count_intact_survivors();
    ensure!(
        intact_count >= MATCH_QUORUM || options.accepts_data_loss,
        "survivor_count={intact_count} with an intact log is below {MATCH_QUORUM}, so answers after \
         height={} may have been saved without them: add more survivors, or pass --accept-data-loss{}",
        state.last_batch().height,
        String::from_iter((survivors.iter().flat_map(|it| &it.errors)).map(|it| format!("; {it}")))
    );
    let has_batch = state.last_batch() != old_cluster.genesis.batch;
    ensure!(
        has_batch || options.accepts_data_loss,
        "no input has a batch of epoch={}: pass the data directories that the replicas last ran \
         with, or --accept-data-loss if that epoch never answered",
        old_cluster.epoch
    );
    if epoch - 1 > old_cluster.epoch {
        losses.push(DataLoss::Epoch(epoch - 1));
    }
    let may_have_lost_answers =
        intact_count < COMPLETE_SURVIVOR_COUNT || !has_batch || !losses.is_empty();
    let mut changes = manifest::inherit_changes(&state, &inputs.links)?;
    let provisioning = (options.provisioning_file.clone())
        .or_else(|| Some(ProvisioningFile::get_default_path(old_cluster)).filter(|it| it.exists()))
        .map(|path| ProvisioningFile::open(old_cluster, &path))
        .transpose()?;
    let issued = (provisioning.as_ref()).map(|it| it.keys.issued_generations.clone());
    let has_key_records = issued.is_some();
    let raised_generations = generations::list_raised_generations(
        &state,
        &issued.unwrap_or_default(),
        &options.revocations,
        may_have_lost_answers,
    )?;
    let recovered = genesis::RecoveredState {
        generations: &Vec::from_iter(
            raised_generations
                .iter()
                .map(|it| (it.device, it.generation)),
        ),
        initial: &configuration,
        state: &state,
        image: &image,
    };
    let old_chain = std::cmp::max_by_key(&inputs.links, state.chain(), |chain| chain.number());
    // A forged link can only lengthen the fence, within the parameters' ranges.
    let fence_duration_ms = (old_chain.iter_links())
        .chain(unverified_links.iter().map(|(link, _)| link))
        .map(|link| link.amendment.parameters)
        .filter(|parameters| parameters.validate_inherited(u32::MAX).is_ok())
        .chain([initial.parameters])
        .map(|parameters| Recovery::compute_fence_duration_ms(&parameters))
        .fold(0, u64::max);
    let recovery = Recovery {
        epoch,
        may_have_lost_answers,
        fence_duration_ms,
    };
    let (genesis, stops) = recovered.stop_trains(&mut changes, recovery)?;
    let switch_losses = match may_have_lost_answers {
        true => SwitchLosses::from_state(&state)?,
        false => SwitchLosses::default(),
    };
    let mut discarded_replacements = Vec::from_iter(
        (unverified_links.iter()).filter_map(|(link, _)| link.amendment.get_new_key()),
    );
    discarded_replacements.dedup();
    let new_epoch = manifest::NewEpoch {
        epoch,
        genesis: genesis.checkpoint,
        changes: &changes,
        old_chain,
        used_keys: &collected_keys.used_keys,
        discarded_replacements: &discarded_replacements,
        addresses: &options.addresses,
        log: log.as_ref(),
    };
    let mut offers = collected_keys.offers.clone();
    offers.retain(|replica, _| !options.renewed_replicas.contains(replica));
    let (public_keys, signing_seeds) = new_epoch.choose_keys(initial, &offers, rand::random);
    let mut new_cluster = new_epoch.create_cluster_file(initial, public_keys)?;
    (new_cluster.validate()).map_err(|error| anyhow!("in the new epoch, {}", error.message))?;
    (changes.iter_published()).try_for_each(|change| new_cluster.add_change(change))?;
    signing::check_manifest(&new_cluster, &signers)?;
    let output = output::EpochOutput {
        cluster: &new_cluster,
        layout: &layout,
        genesis: &genesis,
        signing_seeds: &signing_seeds,
        log: log.as_ref(),
    };
    let cluster = output.write_files(provisioning, output_directory)?;
    let signing = (log.is_some())
        .then(|| sign_last_statement(output_directory, &options.recovery_key_files))
        .transpose()?;
    let unverified_links = unverified_links.iter().map(|(link, _)| link);
    let mut unverified_changes = Vec::new();
    for change in unverified_links.filter_map(|link| link.amendment.replica.clone()) {
        let entry = cluster.get_replica(change.index);
        let is_missing = change.addresses.is_some_and(|it| it != entry.addresses)
            || (change.implementation.as_ref()).is_some_and(|it| *it != entry.implementation);
        if is_missing && !unverified_changes.contains(&change) {
            unverified_changes.push(change);
        }
    }
    let old_addresses = newest.get_device_addresses();
    let kept_address_count = (cluster.get_device_addresses().iter())
        .filter(|address| old_addresses.contains(address))
        .count();
    Ok(RecoveryReport {
        cluster,
        survivors,
        base_height,
        intact_count,
        losses,
        may_have_lost_answers,
        renewed_replicas: signing_seeds.into_keys().collect(),
        raised_generations,
        has_key_records,
        kept_address_count,
        signing,
        unverified_changes,
        fence_duration_ms,
        stops,
        switch_losses,
    })
}

/// Returns the number of the new epoch, which is above that of every input.
fn choose_epoch(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    survivors: &[Survivor],
) -> Result<u32> {
    let old_epoch = old_cluster.epoch;
    let highest_epoch = (survivors.iter().filter_map(|survivor| survivor.epoch))
        .chain(options.audit_tail.as_ref().map(|tail| tail.highest_epoch))
        .fold(old_epoch, u32::max);
    let source = (survivors.iter().find(|it| it.epoch == Some(highest_epoch)))
        .map_or("the audit log".into(), |it| it.path.to_string_lossy());
    ensure!(
        highest_epoch == old_epoch || options.accepts_data_loss,
        "an input is of epoch={highest_epoch} ({source}), but {} has epoch={old_epoch}: pass the cluster file \
         of epoch={highest_epoch}, or --accept-data-loss to discard every epoch after {old_epoch}",
        old_cluster.path.display()
    );
    let epoch = options.epoch.unwrap_or(highest_epoch.saturating_add(1));
    ensure!(
        epoch > highest_epoch,
        "epoch={epoch} must be greater than the old epoch={highest_epoch}"
    );
    Ok(epoch)
}
