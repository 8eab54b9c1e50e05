//! Finds the last state of the old epoch, and what the inputs prove to be lost. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use vumara_authority::Configuration;
use vumara_change::{Chain, KeySchedule};
use vumara_consensus::{Evidence, MissingHistory};
use vumara_execution::{Implementation, StateMachine};
use vumara_protocol::{BatchId, MATCH_QUORUM, SnapshotImage};

use super::survivor::Survivor;
use super::upgrades::import_certified_state;
use super::{AuditTail, SurvivorReport, audit_log, conflicts, genesis};

/// Something that the old epoch had, and that the new one lacks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataLoss {
    /// See [`MissingHistory`].
    #[error(transparent)]
    History(MissingHistory),
    /// The end of the audit log, and fewer than 3 survivors are intact.
    #[error("the end of the audit log is lost: {0}")]
    AuditLog(String),
    /// The epochs after the old one, up to this one.
    #[error("epoch={0} is discarded")]
    Epoch(u32),
    /// A published change.
    #[error(
        "configuration_number={number} is certified at height={height}, but no input leads to it"
    )]
    Change {
        /// The configuration that it led to.
        number: u32,
        /// The height of its certificate.
        height: u64,
    },
}

pub(super) struct Inputs<'a> {
    /// The initial track and parameters.
    pub configuration: &'a Configuration,
    /// The published links that any input holds.
    pub links: Chain,
    pub survivors: &'a [Survivor],
    pub audit_tail: Option<&'a AuditTail>,
    /// The states that need no certificate: the old genesis, and the end of the audit log.
    pub trusted_snapshots: BTreeMap<BatchId, SnapshotImage>,
    /// Whether survivors of the epoch may lack any certificate, as they do if it never answered.
    pub accepts_data_loss: bool,
}

pub(super) struct Reconstruction {
    pub image: SnapshotImage,
    pub state: StateMachine,
    pub base_height: u64,
    pub survivors: Vec<SurvivorReport>,
    pub losses: Vec<DataLoss>,
}

impl Inputs<'_> {
    /// Returns how many distinct replicas have an intact log among the survivors.
    pub fn count_intact_survivors(&self) -> usize {
        let indexes = self.survivors.iter().filter_map(|it| it.intact_index);
        indexes.collect::<BTreeSet<_>>().len()
    }

    /// Returns whether some survivors are of the epoch, and none of those even claims a certificate.
    fn is_epoch_unused(&self) -> bool {
        let mut own = self
            .survivors
            .iter()
            .filter(|it| it.replica_index.is_some());
        own.clone().next().is_some() && own.all(|it| it.iter_certificates().next().is_none())
    }

    /// Fails if another release would find more logs, unless this one has enough.
    fn check_release(&self) -> Result<()> {
        let intact_count = self.count_intact_survivors();
        let foreign = self.survivors.iter().filter(|it| it.is_of_another_release);
        let paths = Vec::from_iter(foreign.map(|it| &it.path));
        ensure!(
            intact_count >= MATCH_QUORUM.min(paths.len()),
            "this release reads survivor_count={intact_count} intact logs, but another one has written \
             {paths:?}: recover with the release that wrote those, or leave them out to discard them"
        );
        Ok(())
    }

    /// Executing a batch can reveal a key that later signatures need, so this repeats until the
    /// last state knows no further link.
    pub fn reconstruct_state(&self) -> Result<Reconstruction> {
        self.check_release()?;
        let mut keys = self.links.clone();
        loop {
            let mut result = self.reconstruct_with_keys(keys.clone())?;
            let applied = result.state.chain();
            if applied.number() <= keys.number() {
                let cluster = KeySchedule::new(keys).create_ordering_cluster(None);
                conflicts::check_histories(&cluster, self.survivors, self.audit_tail)?;
                result.losses.extend(self.list_other_losses(&result.state));
                return Ok(result);
            }
            keys = applied.clone();
        }
    }

    fn reconstruct_with_keys(&self, keys: Chain) -> Result<Reconstruction> {
        let initial = Arc::clone(keys.get_cluster(0));
        let cluster = KeySchedule::new(keys).create_ordering_cluster(None);
        let mut evidence = Evidence::new(&cluster);
        let mut reports: Vec<_> = (self.survivors.iter())
            .map(|survivor| SurvivorReport {
                path: survivor.path.clone(),
                highest_batch: evidence.add_survivor(survivor.records.iter().cloned()),
                snapshot_height: None,
                is_intact: survivor.intact_index.is_some(),
                errors: survivor.errors.clone(),
            })
            .collect();
        let (mut upgraded_snapshots, mut upgrade_errors) = (Vec::new(), Vec::new());
        let mut unreadable_states = Vec::new();
        for (index, (report, survivor)) in reports.iter_mut().zip(self.survivors).enumerate() {
            for record in &survivor.upgrades {
                if let Err(error) = evidence.add_upgrade(&record.certificate) {
                    upgrade_errors.push((index, &record.certificate.statement, error));
                    continue;
                }
                match import_certified_state(record) {
                    Ok(Some(image)) => {
                        let height = image.checkpoint.batch.height;
                        report.snapshot_height = report.snapshot_height.max(Some(height));
                        upgraded_snapshots.push(image);
                    }
                    Ok(None) => {}
                    Err(error) => {
                        unreadable_states.push((record.certificate.statement.checkpoint, error));
                    }
                }
            }
        }
        // One survivor's snapshot may be certified by another's log, so all logs come first.
        let mut snapshots: BTreeMap<_, _> = self.trusted_snapshots.iter().collect();
        for (report, survivor) in reports.iter_mut().zip(self.survivors) {
            for image in &survivor.snapshots {
                if evidence.is_certified(&image.checkpoint) {
                    let batch = &image.checkpoint.batch;
                    report.snapshot_height = report.snapshot_height.max(Some(batch.height));
                    snapshots.insert(batch, image);
                }
            }
        }
        // The certified snapshot of that batch may still have the outgoing release's format.
        snapshots.extend(
            upgraded_snapshots
                .iter()
                .map(|it| (&it.checkpoint.batch, it)),
        );
        // A record that a later snapshot has superseded is not needed.
        for (index, statement, error) in upgrade_errors {
            if snapshots
                .keys()
                .all(|batch| **batch < statement.checkpoint.batch)
            {
                reports[index]
                    .errors
                    .push(format!("an upgrade record: {error:#}"));
            }
        }
        let has_certificate = |report: &SurvivorReport| {
            report.highest_batch.is_some() || report.snapshot_height.is_some()
        };
        let intact_count = self.count_intact_survivors();
        ensure!(
            self.audit_tail.is_some()
                || intact_count >= MATCH_QUORUM
                || reports.iter().any(has_certificate)
                || !unreadable_states.is_empty()
                || (self.accepts_data_loss && self.is_epoch_unused()),
            "none of survivors={:?} holds a certificate of cluster_id={} epoch={}: \
             expected the replicas' data directories, and the cluster file that they last ran with, \
             or --accept-data-loss if that epoch never answered",
            reports.iter().map(|it| &it.path).collect::<Vec<_>>(),
            cluster.id,
            cluster.epoch
        );
        let chain = evidence.find_chain(&snapshots.keys().map(|batch| **batch).collect())?;
        let mut chain = match self.audit_tail {
            Some(tail) => audit_log::choose_chain(chain, tail)?,
            None => chain.context(
                "no survivor holds a certified snapshot, and genesis.snapshot is missing or damaged",
            )?,
        };
        let ancestors = (self.audit_tail).map_or_else(Vec::new, AuditTail::list_ancestors);
        let missing = evidence.extend_chain(&mut chain, &ancestors, intact_count)?;
        for (checkpoint, error) in unreadable_states {
            let (height, reached_height) = (checkpoint.batch.height, chain.get_tip().height);
            ensure!(
                height <= reached_height,
                "an upgrade has certified the state at height={height}, but this release reaches only \
                 height={reached_height}: recover with the release that ran before that upgrade ({error:#})"
            );
        }
        let implementations = Implementation::list_all();
        let image = genesis::execute_chain(
            &initial,
            self.configuration,
            &implementations,
            snapshots[&chain.base],
            &chain,
        )?;
        let image = genesis::upgrade_image(&initial, self.configuration, &image)?;
        Ok(Reconstruction {
            state: StateMachine::restore(
                &initial,
                self.configuration,
                &implementations[0],
                &image,
            )?,
            image,
            base_height: chain.base.height,
            survivors: reports,
            losses: missing.map(DataLoss::History).into_iter().collect(),
        })
    }

    /// Lists what the links and the audit log prove beyond `state`.
    fn list_other_losses(&self, state: &StateMachine) -> Vec<DataLoss> {
        let mut applied = state.chain().iter_links();
        let changes = (1..)
            .zip(self.links.iter_links())
            .filter_map(|(number, link)| {
                let height = self
                    .links
                    .get_signed_link(number)?
                    .certificate
                    .answer
                    .height;
                (applied.next() != Some(link) || height > state.last_batch().height)
                    .then_some(DataLoss::Change { number, height })
            });
        let damage = (self.audit_tail.and_then(|tail| tail.damage.clone()))
            .filter(|_| self.count_intact_survivors() < MATCH_QUORUM);
        changes.chain(damage.map(DataLoss::AuditLog)).collect()
    }
}
