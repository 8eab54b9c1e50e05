//! The durable part of a data directory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use vumara_change::Chain;
use vumara_consensus::{LogRecord, UpgradeExport};
use vumara_protocol::{BatchId, SnapshotImage};

/// Records with the ticks that pruning compares.
pub(crate) type Records = Vec<(u64, LogRecord)>;

#[derive(Clone, Copy)]
struct RecordSummary {
    /// The highest tick of a set or of statements.
    tick: Option<u64>,
    is_history_lost: bool,
    byte_count: usize,
}

impl RecordSummary {
    fn new(record: &LogRecord) -> Self {
        Self {
            tick: match record {
                LogRecord::Set(set) => Some(set.tick),
                LogRecord::Statements(statements) => statements.iter().map(|it| it.tick).max(),
                _ => None,
            },
            is_history_lost: matches!(record, LogRecord::Horizon(it) if it.is_history_lost),
            byte_count: borsh::object_length(record).expect("a record has a length"),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    log: VecDeque<(u64, LogRecord)>,
    /// The [`RecordSummary`] of each record of `log`, so that a scan reads few cache lines.
    summaries: VecDeque<RecordSummary>,
    pub(super) log_bytes: usize,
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
        for entry in records {
            let summary = RecordSummary::new(&entry.1);
            self.log_bytes += summary.byte_count;
            self.summaries.push_back(summary);
            self.log.push_back(entry);
        }
    }

    /// Iterates over the records whose [`RecordSummary::tick`] satisfies `is_selected`.
    pub(crate) fn select_records(
        &self,
        is_selected: impl Fn(Option<u64>) -> bool,
    ) -> impl Iterator<Item = &LogRecord> {
        let entries = self.log.iter().zip(&self.summaries);
        entries.filter_map(move |(entry, summary)| is_selected(summary.tick).then_some(&entry.1))
    }

    /// Returns whether any record states that the vote history is lost.
    pub(crate) fn has_lost_history(&self) -> bool {
        self.summaries.iter().any(|it| it.is_history_lost)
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
        while self.log.pop_front_if(|(other, _)| *other < tick).is_some() {
            self.log_bytes -= self.summaries.pop_front().map_or(0, |it| it.byte_count);
        }
    }

    fn clear_log(&mut self) {
        self.log.clear();
        self.summaries.clear();
        self.log_bytes = 0;
    }

    pub(crate) fn clear_for_upgrade(&mut self) {
        self.clear_log();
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
        self.clear_log();
        self.append_records([(0, LogRecord::create_history_lost())].into_iter());
    }
}
