//! Reads what a surviving data directory holds, without trusting it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use vumara_change::{KeySchedule, PublishedChange};
use vumara_config::{ClusterConfig, ClusterDirectory, read_published_changes};
use vumara_consensus::LogRecord;
use vumara_protocol::{Claim, ReplicaId, SnapshotImage, TickStatement};
use vumara_storage::Salvage;

use crate::persistence::decode_snapshot;
use crate::reconfiguration::find_later_change;

pub(super) struct Survivor {
    pub path: PathBuf,
    /// The epoch that its metadata states for this cluster.
    pub epoch: Option<u32>,
    /// Its replica's index, if its log is of the old epoch, is not empty and has lost no record, and
    /// nothing shows that the replica has continued on another disk.
    pub intact_index: Option<u8>,
    pub records: Vec<LogRecord>,
    pub snapshots: Vec<SnapshotImage>,
    pub changes: Vec<PublishedChange>,
    /// Files that could not be read or decoded.
    pub errors: Vec<String>,
    _directory: Salvage,
}

fn decode_records(records: Vec<vumara_storage::LogRecord>) -> impl Iterator<Item = LogRecord> {
    (records.into_iter()).filter_map(|record| borsh::from_slice(&record.bytes).ok())
}

/// An empty log proves nothing: the replica may have run on a copy of the unused directory.
fn has_every_vote(directory: &Salvage) -> bool {
    let is_history_lost = |record| match record {
        LogRecord::Reservation(reservation) => reservation.is_history_lost,
        LogRecord::Version1Horizon(_, is_history_lost) => is_history_lost,
        _ => false,
    };
    (directory.read_intact_log())
        .is_some_and(|log| !log.is_empty() && !decode_records(log).any(is_history_lost))
}

impl Survivor {
    pub fn read(path: &Path, cluster: &ClusterConfig) -> Result<Self> {
        let directory = Salvage::open(path)?;
        let identity = (directory.identity).filter(|it| it.cluster_id == cluster.cluster_id.0);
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
        Ok(Self {
            path: path.to_owned(),
            epoch: identity.map(|identity| identity.epoch),
            intact_index: identity
                .filter(|identity| identity.epoch == cluster.epoch && has_every_vote(&directory))
                .map(|identity| identity.replica_index),
            records: decode_records(records).collect(),
            snapshots,
            changes: changes.unwrap_or_default(),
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

    /// Returns the evidence that this directory lacks votes of its replica, which ran on another one.
    fn find_later_run(&self, survivors: &[Self], newest: &ClusterConfig) -> Option<String> {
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
        let horizons = self.records.iter().filter_map(|record| match record {
            LogRecord::Reservation(reservation) => Some(reservation.horizon_tick),
            _ => None,
        });
        let horizon_tick = horizons.max()?;
        let tick = (survivors.iter().flat_map(|it| it.iter_statements(replica)))
            .find(|it| it.tick > horizon_tick && it.is_valid(&cluster))?
            .tick;
        Some(format!(
            "replica={replica} has signed tick={tick}, but its log there ends at horizon_tick={horizon_tick}"
        ))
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
pub(super) fn mark_stale_survivors(survivors: &mut [Survivor], newest: &ClusterConfig) {
    for index in 0..survivors.len() {
        if let Some(evidence) = survivors[index].find_later_run(survivors, newest) {
            let survivor = &mut survivors[index];
            survivor.intact_index = None;
            (survivor.errors).push(format!(
                "{} is outdated: {evidence}",
                survivor.path.display()
            ));
        }
    }
}
