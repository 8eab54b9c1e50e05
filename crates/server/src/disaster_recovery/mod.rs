//! Begins a new epoch from the data directories that survived the loss of 3 or more disks.
//! `docs/operations.md` has the procedure and its limits.

mod audit_log;
mod evidence;
mod genesis;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use vumara_authority::RestrictionRecord;
use vumara_change::KeySchedule;
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_execution::{Implementation, StateMachine};
use vumara_protocol::{BatchId, ReplicaId, SnapshotImage};
use vumara_storage::Salvage;

pub use self::audit_log::AuditTail;
use self::evidence::Evidence;
use crate::init::{create_cluster_directory, write_epoch_files};
use crate::persistence::decode_snapshot;

/// What to recover from.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// Data directories of the old epoch, intact or damaged. They are only read.
    pub survivors: Vec<PathBuf>,
    /// The end of an audit log of the old epoch, which may be newer than every survivor.
    pub audit_tail: Option<AuditTail>,
    /// Above every epoch that has ever run. By default one more than the old one.
    pub epoch: Option<u32>,
    /// Whether to continue from an earlier batch if the survivors prove that a batch was notarized,
    /// but lack the bodies or the snapshot that lead to it. That may lose saved answers.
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
    /// A notarized batch that could not be reached, with [`RecoveryOptions::accepts_data_loss`].
    pub lost_batch: Option<BatchId>,
    /// The restrictions that stop all trains until each of them is lifted.
    pub stop_orders: Vec<RestrictionRecord>,
}

/// Writes the next epoch of `old_cluster` to `output_directory`, which must be missing or empty. It
/// needs no secret, and writes none.
pub fn recover_cluster(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    output_directory: &Path,
) -> Result<RecoveryReport> {
    let old_epoch = old_cluster.epoch;
    let epoch = options.epoch.unwrap_or(old_epoch.saturating_add(1));
    ensure!(
        epoch > old_epoch,
        "epoch={epoch} must be greater than the old epoch={old_epoch}"
    );
    let initial = old_cluster.initial();
    let layout = initial.load_layout()?;
    let configuration = initial.to_authority_configuration(Arc::clone(&layout));
    let mut newest = old_cluster.clone();
    for survivor in &options.survivors {
        // A damaged file contributes the links that verify.
        let _ = newest.read_changes(&survivor.join(ClusterDirectory::CHANGES_FILE));
    }
    let verifying_cluster = KeySchedule::create_audit_cluster(newest.to_chain());
    let mut evidence = Evidence::new(&verifying_cluster);
    let (survivors, mut snapshots) = read_survivors(&options.survivors, &mut evidence)?;
    ensure!(
        options.audit_tail.is_some()
            || (survivors.iter())
                .any(|survivor| survivor.highest_batch.is_some()
                    || survivor.snapshot_height.is_some()),
        "none of survivors={:?} holds a certificate of cluster_id={} epoch={old_epoch}: \
         expected the replicas' data directories, and the cluster file that they last ran with",
        options.survivors,
        old_cluster.cluster_id
    );
    if let Some(tail) = &options.audit_tail {
        audit_log::add_final_state(
            (&initial.to_cluster(), &configuration),
            tail,
            &mut snapshots,
        )?;
    }
    // Only survivors that never pruned their logs need the old genesis.
    match old_cluster.load_genesis() {
        Ok(image) => drop(snapshots.insert(image.checkpoint.batch, image)),
        Err(error) if snapshots.is_empty() => return Err(error.into()),
        Err(_) => {}
    }
    let chain = evidence.find_chain(&snapshots.keys().copied().collect())?;
    let mut chain = match &options.audit_tail {
        Some(tail) => audit_log::choose_chain(chain, tail)?,
        None => chain.context("no survivor holds a certified snapshot")?,
    };
    evidence.extend_chain(&mut chain);
    let tip = chain.get_tip();
    let lost_batch = evidence.find_highest(|batch| *batch > tip);
    if let Some(lost) = lost_batch {
        ensure!(
            options.accepts_data_loss,
            "height={} of tick={} is certified, but the survivors' snapshots and bodies reach only \
             height={} of tick={}: add more survivors, even damaged ones, or pass --accept-data-loss",
            lost.height,
            lost.view,
            tip.height,
            tip.view
        );
    }
    let implementations = Implementation::list_all();
    let image = genesis::execute_chain(
        (&initial.to_cluster(), &configuration),
        &implementations,
        &snapshots[&chain.base],
        &chain,
    )?;
    let state = StateMachine::restore(
        &initial.to_cluster(),
        &configuration,
        &implementations[0],
        &image,
    )?;
    let configurations = (&configuration, state.configuration());
    let (genesis, stop_orders) = genesis::create_genesis(configurations, &image, epoch)?;
    let new_cluster = ClusterConfig {
        epoch,
        genesis: genesis.checkpoint,
        ..initial.clone()
    };
    let mut changed = new_cluster.clone();
    (state.change_log().iter_published()).try_for_each(|change| changed.add_change(change))?;
    let cluster = create_cluster_directory(output_directory, |staging| {
        write_epoch_files(staging, &new_cluster, &layout, &genesis)?;
        let replica_paths = ReplicaId::all().map(|replica| staging.get_replica_directory(replica));
        for path in (replica_paths.chain([staging.0.clone()])).filter(|_| changed.number() > 0) {
            changed.write_changes(&path.join(ClusterDirectory::CHANGES_FILE))?;
        }
        Ok(())
    })?;
    Ok(RecoveryReport {
        cluster,
        survivors,
        base_height: chain.base.height,
        lost_batch,
        stop_orders,
    })
}

/// Adds the logs at `paths` to `evidence`, and returns the snapshots that it certifies.
fn read_survivors(
    paths: &[PathBuf],
    evidence: &mut Evidence<'_>,
) -> Result<(Vec<SurvivorReport>, BTreeMap<BatchId, SnapshotImage>)> {
    let directories =
        (paths.iter().map(|path| Salvage::open(path))).collect::<Result<Vec<_>, _>>()?;
    let mut reports = Vec::new();
    for (path, directory) in paths.iter().zip(&directories) {
        let (records, errors) = directory.read_records();
        let records =
            (records.into_iter()).filter_map(|record| borsh::from_slice(&record.bytes).ok());
        reports.push(SurvivorReport {
            path: path.clone(),
            highest_batch: evidence.add_survivor(records),
            snapshot_height: None,
            errors: errors.iter().map(ToString::to_string).collect(),
        });
    }
    // One survivor's snapshot may be certified by another's log, so all logs come first.
    let mut snapshots = BTreeMap::new();
    for (report, directory) in reports.iter_mut().zip(&directories) {
        for stored in directory.iter_snapshots() {
            match stored.map_err(Into::into).and_then(decode_snapshot) {
                Ok(image) if evidence.is_certified(&image.checkpoint) => {
                    let batch = image.checkpoint.batch;
                    report.snapshot_height = report.snapshot_height.max(Some(batch.height));
                    snapshots.insert(batch, image);
                }
                Ok(_) => {}
                Err(error) => report.errors.push(format!("{error:#}")),
            }
        }
    }
    Ok((reports, snapshots))
}
