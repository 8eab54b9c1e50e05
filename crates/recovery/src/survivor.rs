//! Reads what a surviving data directory holds, without trusting it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use vumara_change::{ChangeLog, KeySchedule, PublishedChange, SignedLink};
use vumara_config::{ClusterConfig, ClusterDirectory, read_published_changes, read_statements};
use vumara_consensus::timing::FIRST_TICK;
use vumara_consensus::{LogRecord, decode_log_records};
use vumara_protocol::{
    Certificate, Claim, ReplicaId, SignedStatement, SnapshotImage, Statement, TickStatement,
};
use vumara_server::{decode_snapshot, find_later_change, get_storage_identity, read_fork};
use vumara_service::upgrade::UpgradeRecord;
use vumara_storage::{Identity, Salvage};

use super::AuditTail;
use super::upgrades::{find_interrupted_conversion, read_upgrade_records};

/// How many epochs after the old one are tried as that of a directory without metadata.
const MAX_PROBED_EPOCH_COUNT: usize = 1024;

pub(super) struct Survivor {
    pub path: PathBuf,
    /// The epoch that its metadata states for this cluster, or a later one that its checksums show.
    pub epoch: Option<u32>,
    /// Its replica's index, if it is of the old epoch.
    pub replica_index: Option<u8>,
    /// Its replica's index, if its log is of the old epoch, is not empty and has lost no record, and
    /// nothing shows that the replica has continued on another disk, or that its history has forked.
    pub intact_index: Option<u8>,
    /// Whether its metadata or its undamaged log has a format that this program does not know.
    pub is_of_another_release: bool,
    pub records: Vec<LogRecord>,
    pub snapshots: Vec<SnapshotImage>,
    pub upgrades: Vec<UpgradeRecord>,
    pub changes: Vec<PublishedChange>,
    /// Unverified statements of the recovery keys.
    pub statements: Vec<SignedStatement>,
    /// Files that could not be read or decoded.
    pub errors: Vec<String>,
    _directory: Salvage,
}

fn decode_records(records: Vec<vumara_storage::LogRecord>) -> impl Iterator<Item = LogRecord> {
    (records.into_iter()).flat_map(|record| decode_log_records(&record.bytes).unwrap_or_default())
}

/// Returns `log` if this program can decode all of it. Another release's records may hold the last answers.
fn check_records(
    log: Vec<vumara_storage::LogRecord>,
) -> Result<Vec<vumara_storage::LogRecord>, String> {
    let find_error = |record: &vumara_storage::LogRecord| decode_log_records(&record.bytes).err();
    match log.iter().find_map(find_error) {
        Some(error) => Err(format!(
            "cannot decode a record of the log, so recover with the release that wrote it: {error}"
        )),
        None => Ok(log),
    }
}

/// An empty log proves nothing: the replica may have run on a copy of the unused directory.
fn has_every_vote(log: Vec<vumara_storage::LogRecord>) -> bool {
    let is_history_lost = |record| match record {
        LogRecord::Horizon(horizon_record) => horizon_record.is_history_lost,
        LogRecord::Version1Horizon(_, is_history_lost) => is_history_lost,
        _ => false,
    };
    !log.is_empty() && !decode_records(log).any(is_history_lost)
}

/// Returns the epoch after that of `cluster` in which the files of `directory` were written.
fn find_later_epoch(directory: &mut Salvage, cluster: &ClusterConfig) -> Option<u32> {
    let later_epochs = (cluster.epoch..=u32::MAX)
        .skip(1)
        .take(MAX_PROBED_EPOCH_COUNT);
    // A log of the old epoch ends the search before the snapshots, which are slow to check.
    let candidates = Vec::from_iter(later_epochs.chain([cluster.epoch]).flat_map(|epoch| {
        let identities = ReplicaId::all().map(|it| get_storage_identity(cluster, it));
        identities.map(move |identity| Identity { epoch, ..identity })
    }));
    Some(directory.find_owner(&candidates)?.epoch).filter(|&epoch| epoch > cluster.epoch)
}

impl Survivor {
    pub fn read(path: &Path, cluster: &ClusterConfig) -> Result<Self> {
        let mut directory = Salvage::open(path)?;
        let identity = (directory.identity).filter(|it| it.cluster_id == cluster.cluster_id.0);
        let epoch = match directory.identity {
            Some(_) => identity.map(|identity| identity.epoch),
            None => find_later_epoch(&mut directory, cluster),
        };
        let (records, errors) = directory.read_records();
        let mut errors: Vec<_> = errors.iter().map(ToString::to_string).collect();
        let mut snapshots = Vec::new();
        for stored in directory.iter_snapshots() {
            match stored.map_err(Into::into).and_then(decode_snapshot) {
                Ok(image) => snapshots.push(image),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        let changes = read_published_changes(&path.join(ClusterDirectory::CHANGES_FILE))
            .inspect_err(|error| errors.push(error.to_string()));
        let statements = read_statements(&path.join(ClusterDirectory::STATEMENTS_FILE))
            .inspect_err(|error| errors.push(error.to_string()));
        let mut replica_index = (identity.filter(|identity| identity.epoch == cluster.epoch))
            .map(|identity| identity.replica_index);
        let mut is_of_another_release = directory.version_error.is_some();
        errors.extend(directory.version_error.iter().map(ToString::to_string));
        let mut intact_index = replica_index.filter(|_| {
            (directory.read_intact_log())
                .and_then(|log| check_records(log).inspect_err(|_| is_of_another_release = true))
                .inspect_err(|cause| errors.push(format!("{}: {cause}", path.display())))
                .is_ok_and(has_every_vote)
        });
        let mut records = Vec::from_iter(decode_records(records));
        if intact_index.is_none()
            && let Some((index, start)) = find_interrupted_conversion(path, cluster)
        {
            (replica_index, intact_index) = (Some(index), Some(index));
            records.push(start);
        }
        if read_fork(path).is_some() {
            intact_index = None;
            errors.push(format!("{}: its history has forked", path.display()));
        }
        Ok(Self {
            path: path.to_owned(),
            epoch,
            replica_index,
            intact_index,
            is_of_another_release,
            records,
            snapshots,
            upgrades: read_upgrade_records(path, cluster),
            changes: changes.unwrap_or_default(),
            statements: statements.unwrap_or_default(),
            errors,
            _directory: directory,
        })
    }

    /// Iterates over the unverified statements of `signer` in log order, without abstentions.
    fn iter_statements(
        &self,
        signer: ReplicaId,
    ) -> impl DoubleEndedIterator<Item = &TickStatement> {
        let statements = self.records.iter().flat_map(|record| match record {
            LogRecord::Statements(statements) => &statements[..],
            _ => &[],
        });
        (statements.map(|it| &**it))
            .filter(move |it| it.signer == signer && it.claim != Claim::Abstain)
    }

    /// Iterates over the unverified certificates.
    pub fn iter_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.records.iter().filter_map(|record| match record {
            LogRecord::Certificate(certificate) => Some(certificate),
            _ => None,
        })
    }

    /// Iterates over the ticks of the batches that it stores or names as final.
    fn iter_final_ticks(&self) -> impl Iterator<Item = u64> {
        let logged = self.records.iter().filter_map(|record| match record {
            LogRecord::Batch(batch) => Some(batch.id().tick),
            LogRecord::Certificate(certificate) => Some(certificate.statement.tick()),
            LogRecord::CheckpointVotes(votes) => Some(votes.first()?.checkpoint.batch.tick),
            LogRecord::Horizon(horizon_record) => Some(horizon_record.base.tick),
            _ => None,
        });
        logged.chain(self.snapshots.iter().map(|it| it.checkpoint.batch.tick))
    }

    /// Returns the evidence that this directory lacks votes of its replica, which ran on another one.
    fn find_later_run(
        &self,
        survivors: &[Self],
        audit_tail: Option<&AuditTail>,
        newest: &ClusterConfig,
    ) -> Option<String> {
        let replica = ReplicaId::new(self.intact_index?.into())?;
        let cluster = KeySchedule::new(newest.to_chain()).create_ordering_cluster(None);
        let signed_tick = (self.iter_statements(replica).rev())
            .find(|it| it.is_valid(&cluster))
            .map_or(0, |it| it.tick);
        if let Some(number) = find_later_change(&self.path, newest, replica, signed_tick) {
            return Some(format!(
                "configuration_number={number} has changed the key or address of replica={replica} since its last known start there"
            ));
        }
        let floors = self.records.iter().filter_map(|record| match record {
            LogRecord::Horizon(horizon_record) => Some(horizon_record.floor_tick),
            _ => None,
        });
        let floor_tick = floors.max().unwrap_or(0);
        if floor_tick > self.iter_final_ticks().max().unwrap_or(0) {
            return Some(format!(
                "replica={replica} has rejoined without its votes up to floor_tick={floor_tick}, and no final batch there reaches that tick"
            ));
        }
        let horizons = self.records.iter().filter_map(|record| match record {
            LogRecord::Horizon(horizon_record) => Some(horizon_record.horizon_tick),
            _ => None,
        });
        // A directory of version 1 has no horizon.
        let horizon_tick = horizons.max().unwrap_or(FIRST_TICK - 1);
        if let Some(statement) = (survivors.iter().flat_map(|it| it.iter_statements(replica)))
            .find(|it| it.tick > horizon_tick && it.is_valid(&cluster))
        {
            return Some(format!(
                "replica={replica} has signed tick={}, but its log there ends at horizon_tick={horizon_tick}",
                statement.tick
            ));
        }
        // A replica also finalizes batches above its horizon, but only once it has synced them.
        let last_tick = (self.iter_final_ticks()).fold(horizon_tick.max(FIRST_TICK - 1), u64::max);
        let finalization = (survivors.iter().flat_map(Self::iter_certificates))
            .chain(audit_tail.into_iter().flat_map(|tail| &tail.finalizations))
            .find(|it| {
                matches!(it.statement, Statement::Finalize(batch) if batch.tick > last_tick)
                    && it.signatures.iter().any(|(signer, _)| *signer == replica)
                    && it.verify(&cluster).is_ok()
            })?;
        Some(format!(
            "replica={replica} has finalized tick={}, but its log there ends at last_tick={last_tick}",
            finalization.statement.tick()
        ))
    }

    /// Iterates over the unverified links in its file of changes, its snapshots and its log.
    pub fn iter_links(&self) -> impl Iterator<Item = SignedLink> {
        let logs = (self.snapshots.iter()).filter_map(vumara_execution::read_snapshot_changes);
        let publications = self.records.iter().flat_map(|record| match record {
            LogRecord::Batch(batch) => SignedLink::list_publications(batch),
            _ => Vec::new(),
        });
        (self.changes.iter().map(|it| it.signed_link.clone()))
            .chain(logs.flat_map(ChangeLog::into_signed_links))
            .chain(publications)
    }

    /// Adds the links that verify, from its file of changes and its snapshots, to `newest`.
    pub fn add_links(&self, newest: &mut ClusterConfig) {
        let _ = (self.changes.iter()).try_for_each(|change| newest.add_change(change.clone()));
        let initial = newest.initial().to_cluster();
        let read_chain = |image| vumara_execution::read_snapshot_chain(image, &initial);
        for chain in self.snapshots.iter().filter_map(read_chain) {
            let _ = newest.follow_chain(&chain);
        }
    }
}

/// Stops counting each directory as intact that its replica has left behind.
pub(super) fn mark_stale_survivors(
    survivors: &mut [Survivor],
    audit_tail: Option<&AuditTail>,
    newest: &ClusterConfig,
) {
    for index in 0..survivors.len() {
        if let Some(evidence) = survivors[index].find_later_run(survivors, audit_tail, newest) {
            let survivor = &mut survivors[index];
            survivor.intact_index = None;
            (survivor.errors).push(format!(
                "{} is outdated: {evidence}",
                survivor.path.display()
            ));
        }
    }
}
