//! Begins a new epoch from the data directories that survived the loss of 3 or more disks.
//! `docs/operations.md` has the procedure, and `docs/recovery.md` its limits.
//!
//! During a recovery, a replica's next key file waits as `signing-PREFIX.key` beside `replica.key`,
//! and `stopped-replica-N-epoch-E` there keeps the replica from running.

mod audit_log;
mod collect;
mod conflicts;
mod epochs;
mod fence_record;
mod generations;
mod genesis;
mod install;
mod machine;
mod manifest;
mod output;
mod owner;
mod reconstruction;
mod settings;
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
use vumara_config::{ClusterConfig, ProvisioningFile, RecoveryKey, RecoveryRecord, StatementLog};
use vumara_protocol::{BatchId, MATCH_QUORUM, MAX_FAULTY_COUNT, RECOVERY_QUORUM, ReplicaId};

pub use self::audit_log::AuditTail;
pub use self::collect::{CollectionReport, collect_evidence};
pub use self::fence_record::{find_raised_fence_ms, record_fence_duration};
pub use self::generations::{DeviceName, RaisedGeneration, Revocation};
pub use self::genesis::{OnSightStop, Stops};
pub use self::install::{
    InstallationReport, check_genesis_version, install_epoch, install_public_files,
};
pub use self::owner::ServiceOwner;
pub use self::reconstruction::DataLoss;
use self::reconstruction::{Inputs, Reconstruction};
pub use self::settings::SharedSettings;
pub use self::signing::{
    SigningReport, create_first_keys, record_signed_epoch, replace_recovery_keys,
    sign_last_statement,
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
    /// Whether to continue without that file although answers may be lost. A lost revocation is then undone,
    /// and the fence may be too short for a lost change.
    pub accepts_missing_key_records: bool,
    /// For a change of parameters that neither a signed input nor the key records show.
    pub min_fence_duration_ms: u64,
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
    /// Whether some survivor is a plain data directory, whose replica nothing has stopped.
    pub has_plain_survivor: bool,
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
    /// What a machine without a `replica.toml` gets.
    pub settings: SharedSettings,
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
    output::check_output_directory(output_directory)?;
    let read_survivor = |path: &PathBuf| Survivor::read(path, old_cluster);
    let mut survivors: Vec<_> =
        (options.survivors.iter().map(read_survivor)).collect::<Result<_>>()?;
    // An outdated cluster file explains any other error, so it is reported first.
    let mut log = StatementLog::load(old_cluster)?;
    if let Some(log) = &mut log {
        log.add_verified(Vec::from_iter(
            survivors.iter().flat_map(|it| it.statements.clone()).chain(
                options
                    .audit_tail
                    .iter()
                    .flat_map(|it| it.statements.clone()),
            ),
        ));
    }
    let signers = match &log {
        Some(log) => signing::load_signers(&options.recovery_key_files, &log.state())?,
        None => Vec::new(),
    };
    let provisioning = (options.provisioning_file.clone())
        .or_else(|| Some(ProvisioningFile::get_default_path(old_cluster)).filter(|it| it.exists()))
        .map(|path| ProvisioningFile::open(old_cluster, &path))
        .transpose()?;
    let record =
        (provisioning.as_ref()).map_or_else(Default::default, |it| it.keys.recovery.clone());
    let signed_epoch = (signers.iter().filter_map(RecoveryKey::signed_epoch))
        .chain(log.as_ref().map(|log| log.state().epoch))
        .fold(old_cluster.epoch.max(record.signed_epoch), u32::max);
    let epoch = epochs::choose_epoch(old_cluster, options, &survivors, signed_epoch)?;
    let discards_epoch = epoch - 1 > old_cluster.epoch;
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
    let mut discarded_links = epochs::collect_foreign_links(&mut newest, options, &survivors);
    // No other epoch has run, so they are forged or damaged.
    discarded_links.retain(|_| discards_epoch);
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
        accepts_data_loss: options.accepts_data_loss,
    };
    let Reconstruction {
        image,
        state,
        base_height,
        survivors,
        mut losses,
    } = inputs.reconstruct_state()?;
    let errors =
        String::from_iter((survivors.iter().flat_map(|it| &it.errors)).map(|it| format!("; {it}")));
    let descriptions: Vec<_> = losses.iter().map(ToString::to_string).collect();
    ensure!(
        losses.is_empty() || options.accepts_data_loss,
        "{}. The inputs reach only height={}: add more survivors, even damaged ones, or pass \
         --accept-data-loss{errors}",
        descriptions.join("; "),
        state.last_batch().height
    );
    let intact_count = inputs.count_intact_survivors();
    ensure!(
        intact_count >= MATCH_QUORUM || options.accepts_data_loss,
        "survivor_count={intact_count} with an intact log is below {MATCH_QUORUM}, so answers after \
         height={} may have been saved without them: add more survivors, or pass --accept-data-loss{errors}",
        state.last_batch().height
    );
    let has_batch = state.last_batch() != old_cluster.genesis.batch;
    ensure!(
        has_batch || options.accepts_data_loss,
        "no input has a batch of epoch={}: pass the data directories that the replicas last ran \
         with, or --accept-data-loss if that epoch never answered",
        old_cluster.epoch
    );
    if discards_epoch {
        losses.push(DataLoss::Epoch(epoch - 1));
    }
    let may_have_lost_answers =
        intact_count < COMPLETE_SURVIVOR_COUNT || !has_batch || !losses.is_empty();
    let mut changes = manifest::inherit_changes(&state, &inputs.links)?;
    let issued = (provisioning.as_ref()).map(|it| it.keys.issued_generations.clone());
    let has_key_records = issued.is_some();
    ensure!(
        has_key_records || !may_have_lost_answers || options.accepts_missing_key_records,
        "answers may be lost, and only the provisioning file records the revocations and the raised time \
         limits among them: pass --provisioning. If that file is lost, pass --without-key-records, with \
         --revoke and --fence-duration-ms for those that you know of"
    );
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
    // A discarded epoch may have given the old one's numbers to other changes.
    let known_number = if discards_epoch {
        0
    } else {
        old_chain.number()
    };
    // The previous fence may cover a change that the previous recovery has lost.
    let initial_fence_ms = Recovery::compute_fence_duration_ms(&initial.parameters);
    let known_fence_ms = (old_chain.iter_links().map(epochs::compute_link_fence_ms))
        .chain([initial_fence_ms, state.export_snapshot()?.fence_duration_ms])
        .chain(may_have_lost_answers.then(|| record.compute_fence_duration_ms(known_number)))
        .fold(0, u64::max);
    let fence_duration_ms = epochs::cover_discarded_links(
        known_fence_ms,
        &newest,
        log.as_ref(),
        options,
        &discarded_links,
    )?;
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
    let mut discarded_replacements =
        Vec::from_iter((discarded_links.iter()).filter_map(|it| it.link.amendment.get_new_key()));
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
    // A key table from a discarded epoch has other keys for the devices that the old epoch has added.
    if discards_epoch && old_chain.current().roster != initial.roster {
        offers.retain(|replica, offer| new_epoch.is_of_old_epoch(initial, *replica, offer));
    }
    let (public_keys, signing_seeds) = new_epoch.choose_keys(initial, &offers, rand::random);
    let mut new_cluster = new_epoch.create_cluster_file(initial, public_keys)?;
    (new_cluster.validate()).map_err(|error| anyhow!("in the new epoch, {}", error.message))?;
    (changes.iter_published()).try_for_each(|change| new_cluster.add_change(change))?;
    signing::check_manifest(&new_cluster, &signers)?;
    // It signs nothing, and has no data directory, so it binds no later command.
    let is_rehearsal = signers.is_empty() && options.survivors.is_empty();
    let settings = SharedSettings::merge_machines(&collected_keys.settings);
    let output = output::EpochOutput {
        cluster: &new_cluster,
        layout: &layout,
        genesis: &genesis,
        signing_seeds: &signing_seeds,
        log: log.as_ref(),
        settings: &settings,
        record: RecoveryRecord {
            built_epoch: if is_rehearsal { 0 } else { epoch },
            prepared_fences: BTreeSet::new(),
            signed_epoch: if signers.len() >= RECOVERY_QUORUM {
                epoch
            } else {
                0
            },
            fence_duration_ms: if fence_duration_ms > initial_fence_ms && !is_rehearsal {
                fence_duration_ms
            } else {
                0
            },
        },
    };
    let cluster = output.write_files(provisioning, output_directory)?;
    let signing = (log.is_some())
        .then(|| sign_last_statement(output_directory, &options.recovery_key_files))
        .transpose()?;
    let mut unverified_changes = Vec::new();
    for change in (discarded_links.iter()).filter_map(|it| it.link.amendment.replica.clone()) {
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
        has_plain_survivor: collected_keys.settings.len() < options.survivors.len(),
        renewed_replicas: signing_seeds.into_keys().collect(),
        raised_generations,
        has_key_records,
        kept_address_count,
        signing,
        unverified_changes,
        fence_duration_ms,
        settings,
        stops,
        switch_losses,
    })
}
