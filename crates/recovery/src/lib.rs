//! Begins a new epoch from the data directories that survived the loss of 3 or more disks.
//! `docs/operations.md` has the procedure and its limits.

mod audit_log;
mod conflicts;
mod genesis;
mod inheritance;
mod reconstruction;
mod survivor;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use vumara_authority::RestrictionRecord;
use vumara_change::{Link, PublishedChange, ReplicaAddresses, ReplicaChange};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_execution::replace_snapshot_changes;
use vumara_protocol::{BatchId, MATCH_QUORUM, ReplicaId};
use vumara_server::{create_cluster_directory, write_epoch_files};

pub use self::audit_log::AuditTail;
pub use self::genesis::OnSightStop;
pub use self::reconstruction::DataLoss;
use self::reconstruction::{Inputs, Reconstruction};
use self::survivor::Survivor;

/// What to recover from.
#[derive(Clone, Default)]
pub struct RecoveryOptions {
    /// Data directories of the old epoch, intact or damaged. They are only read.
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
    /// The changes of replicas that were unfinished, lost or requested, and that the new epoch starts with.
    pub completed_changes: Vec<ReplicaChange>,
    /// The changes of replicas that an input of a discarded epoch claims, and that the new epoch lacks.
    pub unverified_changes: Vec<ReplicaChange>,
    /// The longest `permission_lifetime_ms` of any configuration that the inputs show.
    pub longest_lifetime_ms: u64,
    /// The restrictions that stop all trains until each of them is lifted.
    pub stop_orders: Vec<RestrictionRecord>,
    /// The stops of held blocks with a permit or passage, by ascending train. Empty if no batch can be lost.
    pub on_sight_stops: Vec<OnSightStop>,
    /// The new `max_restrictions_per_dispatcher`, if these restrictions need more than the old one.
    pub raised_quota: Option<u32>,
}

/// Writes the next epoch of `old_cluster` to `output_directory`, which must be missing or empty. It
/// needs no secret, and writes none.
pub fn recover_cluster(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    output_directory: &Path,
) -> Result<RecoveryReport> {
    let read_survivor = |path: &PathBuf| Survivor::read(path, old_cluster);
    let mut survivors: Vec<_> =
        (options.survivors.iter().map(read_survivor)).collect::<Result<_>>()?;
    // An outdated cluster file explains any other error, so it is reported first.
    choose_epoch(old_cluster, options, &survivors, &[])?;
    let initial = old_cluster.initial();
    let layout = initial.load_layout()?;
    let configuration = initial.to_authority_configuration(Arc::clone(&layout));
    let (mut newest, mut trusted_snapshots) = (old_cluster.clone(), BTreeMap::new());
    if let Some(tail) = &options.audit_tail {
        (tail.changes.iter()).try_for_each(|it| newest.add_change(PublishedChange::clone(it)))?;
        let initial = (&initial.to_cluster(), &configuration);
        audit_log::add_final_state(initial, tail, &mut trusted_snapshots)?;
    }
    (survivors.iter()).for_each(|survivor| survivor.add_links(&mut newest));
    let candidates = inheritance::LinkCandidates::new(
        (survivors.iter().filter(|it| it.replica_index.is_none()))
            .flat_map(Survivor::iter_links)
            .chain((options.audit_tail.iter()).flat_map(|tail| tail.later_links.clone())),
    );
    candidates.extend_config(&mut newest);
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
    let discarded_links = candidates.verify_later_links([&inputs.links, state.chain()]);
    let epoch = choose_epoch(old_cluster, options, inputs.survivors, &discarded_links)?;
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
         height={} may have been saved without them: add more survivors, or pass --accept-data-loss",
        state.last_batch().height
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
    let is_complete = intact_count >= MATCH_QUORUM && has_batch && losses.is_empty();
    let raised_quota = genesis::choose_raised_quota(
        state.configuration(),
        &state.export_snapshot()?,
        is_complete,
    );
    let additions = (&options.addresses, raised_quota);
    let links = (&inputs.links, &candidates, &discarded_links[..]);
    let mut inherited = inheritance::inherit_changes(old_cluster, links, &state, epoch, additions);
    if !is_complete {
        inherited.log.withdraw_proposals();
    }
    let image = replace_snapshot_changes(&image, &inherited.log)?;
    let mut current = state.configuration().clone();
    if let Some(quota) = raised_quota {
        current.parameters.max_restrictions_per_dispatcher = quota;
    }
    let configurations = (&configuration, &current);
    let (genesis, stop_orders, on_sight_stops) =
        genesis::create_genesis(configurations, &image, epoch, is_complete)?;
    let new_cluster = ClusterConfig {
        epoch,
        genesis: genesis.checkpoint,
        inheritance: Some(inherited.inheritance),
        ..initial.clone()
    };
    let mut changed = new_cluster.clone();
    (inherited.log.iter_published()).try_for_each(|change| changed.add_change(change))?;
    if !options.addresses.is_empty() || !discarded_links.is_empty() {
        (changed.validate()).map_err(|error| anyhow!("in the new epoch, {}", error.message))?;
    }
    let cluster = create_cluster_directory(output_directory, |staging| {
        write_epoch_files(staging, &new_cluster, &layout, &genesis)?;
        let replica_paths = ReplicaId::all().map(|replica| staging.get_replica_directory(replica));
        for path in (replica_paths.chain([staging.0.clone()])).filter(|_| changed.number() > 0) {
            changed.write_changes(&path.join(ClusterDirectory::CHANGES_FILE))?;
        }
        Ok(())
    })?;
    let longest_lifetime_ms = (inputs.links.iter_links().chain(state.chain().iter_links()))
        .chain(&discarded_links)
        .map(|link| link.amendment.parameters.permission_lifetime_ms)
        .fold(initial.parameters.permission_lifetime_ms, u64::max);
    Ok(RecoveryReport {
        cluster,
        survivors,
        base_height,
        intact_count,
        losses,
        completed_changes: inherited.completed,
        unverified_changes: inherited.unverified,
        longest_lifetime_ms,
        stop_orders,
        on_sight_stops,
        raised_quota,
    })
}

/// Returns the number of the new epoch, which is above that of every input.
fn choose_epoch(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    survivors: &[Survivor],
    discarded_links: &[Link],
) -> Result<u32> {
    let old_epoch = old_cluster.epoch;
    let highest_epoch = (survivors.iter().filter_map(|survivor| survivor.epoch))
        .chain(options.audit_tail.as_ref().map(|tail| tail.highest_epoch))
        .chain(discarded_links.iter().map(|link| link.epoch))
        .fold(old_epoch, u32::max);
    ensure!(
        highest_epoch == old_epoch || options.accepts_data_loss,
        "an input is of epoch={highest_epoch}, but {} has epoch={old_epoch}: pass the cluster file \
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
