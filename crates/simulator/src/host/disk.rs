//! The durable part of a data directory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use vumara_change::Chain;
use vumara_consensus::LogRecord;
use vumara_protocol::{BatchId, SnapshotImage};

/// Records with the ticks that pruning compares.
pub(crate) type Records = Vec<(u64, LogRecord)>;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    log: VecDeque<(u64, LogRecord)>,
    pub(crate) snapshots: BTreeMap<u64, Arc<SnapshotImage>>,
    /// The published links.
    pub(crate) chain: Option<Chain>,
}

impl Disk {
    pub(crate) fn append_records(&mut self, records: impl Iterator<Item = (u64, LogRecord)>) {
        self.log.extend(records);
    }

    pub(crate) fn list_records(&self) -> Vec<LogRecord> {
        self.log.iter().map(|(_, record)| record.clone()).collect()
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

    /// Replaces the log as the server does when it finds it missing or corrupt.
    pub(crate) fn lose_log(&mut self) {
        self.log = [(0, LogRecord::create_history_lost())].into();
    }
}
