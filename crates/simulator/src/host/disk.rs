//! The durable part of a data directory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use vumara_change::Chain;
use vumara_consensus::{LogRecord, UpgradeExport};
use vumara_protocol::{BatchId, SnapshotImage};

/// Records with the ticks that pruning compares.
pub(crate) type Records = Vec<(u64, LogRecord)>;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    log: VecDeque<(u64, LogRecord)>,
    pub(crate) snapshots: BTreeMap<u64, Arc<SnapshotImage>>,
    /// The published links.
    pub(crate) chain: Option<Chain>,
    /// The record of the upgrade that started the release of `log` and `snapshots`.
    pub(crate) upgrade: Option<UpgradeExport>,
    /// A record that the incoming release has not imported.
    pub(crate) pending_upgrade: Option<UpgradeExport>,
}

impl Disk {
    pub(crate) fn append_records(&mut self, records: impl Iterator<Item = (u64, LogRecord)>) {
        self.log.extend(records);
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &LogRecord> {
        self.log.iter().map(|(_, record)| record)
    }

    pub(crate) fn has_batch(&self, id: &BatchId) -> bool {
        self.snapshots.range(id.height..).next().is_some()
            || (self.log.iter().rev())
                .any(|(_, record)| matches!(record, LogRecord::Batch(batch) if batch.id() == *id))
    }

    /// Deletes the leading records below `tick`. Real storage deletes whole segments, so less.
    pub(crate) fn prune_log(&mut self, tick: u64) {
        while self.log.pop_front_if(|(other, _)| *other < tick).is_some() {}
    }

    pub(crate) fn clear_for_upgrade(&mut self) {
        self.log.clear();
        self.snapshots.clear();
    }

    /// Replaces the log and the snapshots with the content of the pending record, and returns that.
    pub(crate) fn import_pending_upgrade(&mut self) -> &UpgradeExport {
        let record = self.pending_upgrade.take().expect("a record is pending");
        let last_batch = record.certificate.statement.checkpoint.batch;
        self.clear_for_upgrade();
        (self.snapshots).extend((record.snapshot.clone()).map(|it| (last_batch.height, it)));
        let start = LogRecord::create_release_start(last_batch, record.is_history_lost);
        let records = record.batches.iter().cloned().map(LogRecord::Batch);
        self.append_records(records.chain([start]).map(|it| (last_batch.tick, it)));
        self.upgrade.insert(record)
    }

    /// Replaces the log as the server does when it finds it missing or corrupt.
    pub(crate) fn lose_log(&mut self) {
        self.log = [(0, LogRecord::create_history_lost())].into();
    }
}
