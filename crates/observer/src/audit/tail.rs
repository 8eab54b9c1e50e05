//! The end of an audit log, for disaster recovery.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use anyhow::{Result, ensure};
use vumara_change::{PublishedChange, SignedLink};
use vumara_config::read_published_changes;
use vumara_protocol::{Batch, BatchId, Certificate, SnapshotImage};

use super::AuditLog;
use crate::changes::get_changes_file;
use crate::log::{SegmentFile, SegmentReader, list_segments};

/// The verified end of an audit log.
pub struct LogTail {
    /// The newest certified snapshot.
    pub snapshot: SnapshotImage,
    /// The consecutive final batches after it.
    pub batches: Vec<Arc<Batch>>,
    /// Their proofs of finality, and the last one of the previous segment.
    pub finalizations: Vec<Certificate>,
    /// The damage because of which `batches` lacks records that the observer had synced.
    pub damage: Option<String>,
    /// The changes that the observer has stored.
    pub changes: Vec<Arc<PublishedChange>>,
    /// The unverified links that it has stored for later epochs.
    pub later_links: Vec<SignedLink>,
    /// The highest epoch of any segment.
    pub highest_epoch: u32,
}

impl LogTail {
    fn get_last_batch(&self) -> BatchId {
        (self.batches.last()).map_or(self.snapshot.checkpoint.batch, |batch| batch.id())
    }

    /// Takes the batches of `reader` that continue the tail, up to the first invalid record.
    fn append_runs(&mut self, reader: &mut SegmentReader) -> Result<()> {
        while let Some(run) = reader.read_run()? {
            self.finalizations.push(run.finalization);
            for batch in run.batches {
                if batch.parent() == self.get_last_batch() {
                    self.batches.push(batch);
                }
            }
        }
        Ok(())
    }

    /// Reads the newest segment. Fails unless the tail then has all that the observer had synced.
    fn append_last_segment(&mut self, mut reader: SegmentReader) -> Result<()> {
        let result = self.append_runs(&mut reader);
        let (extent, length) = (reader.records.extent, reader.records.offset());
        // A power loss can leave any bytes after the last sync.
        let is_torn = |error: &anyhow::Error| {
            extent.is_some_and(|extent| length >= extent.synced_length)
                && (error.downcast_ref::<io::Error>())
                    .is_some_and(|error| error.kind() == io::ErrorKind::InvalidData)
        };
        result.or_else(|error| if is_torn(&error) { Ok(()) } else { Err(error) })?;
        super::check_synced_length(&reader)?;
        let (path, height) = (reader.file.path.display(), self.get_last_batch().height);
        ensure!(
            !extent.is_some_and(|extent| extent.has_successor),
            "the segment after {path} is missing"
        );
        let previous_height = reader.header.get_previous_end().map_or(0, |end| end.height);
        ensure!(
            height >= previous_height,
            "the segment before {path} reached height={previous_height}, but is missing or damaged"
        );
        Ok(())
    }
}

impl AuditLog {
    /// Returns the verified batches at `heights`, except those that a gap or damage hides.
    pub fn read_batch_ids(&self, heights: &BTreeSet<u64>) -> Vec<BatchId> {
        let mut ids = Vec::new();
        for (index, (file, _)) in self.segments.iter().enumerate() {
            let end_height = (self.segments.get(index + 1)).map_or(u64::MAX, |it| it.0.height);
            let Some(&last_height) = heights.range(file.height..end_height).next_back() else {
                continue;
            };
            let Ok((mut reader, _)) = SegmentReader::open(file, &self.config) else {
                continue;
            };
            ids.push(reader.last_batch);
            while reader.last_batch.height < last_height
                && let Ok(Some(run)) = reader.read_run()
            {
                ids.extend(run.batches.iter().map(|batch| batch.id()));
            }
        }
        ids.retain(|id| heights.contains(&id.height));
        ids
    }

    /// Returns the unverified links that the log has for `epoch`, whose segments are among `files`.
    fn read_epoch_links(&self, epoch: u32, files: &[SegmentFile]) -> Vec<SignedLink> {
        let changes = read_published_changes(&get_changes_file(&self.path, epoch));
        let mut links = Vec::from_iter(changes.into_iter().flatten().map(|it| it.signed_link));
        // A snapshot has all earlier links, but the previous segment can reach beyond the newest.
        let mut readable_count = 0;
        for file in files.iter().rev().filter(|file| file.epoch == epoch) {
            readable_count += usize::from(file.read_links(&mut links).is_ok());
            if readable_count == 2 {
                break;
            }
        }
        links
    }

    /// Returns the newest certified snapshot, and the final batches after it.
    pub fn read_tail(&self) -> Result<LogTail> {
        let (newest, _) = self.segments.last().expect("a log has a segment");
        let (reader, snapshot) = SegmentReader::open(newest, &self.config)?;
        let files = list_segments(&self.path)?;
        let epochs = BTreeSet::from_iter(files.iter().map(|it| it.epoch));
        let later_links = (epochs.iter().filter(|epoch| **epoch > newest.epoch))
            .flat_map(|epoch| self.read_epoch_links(*epoch, &files));
        let mut tail = LogTail {
            snapshot,
            batches: Vec::new(),
            finalizations: Vec::from_iter(reader.header.previous_end.clone()),
            damage: None,
            changes: self.config.published_changes().to_vec(),
            later_links: later_links.collect(),
            highest_epoch: epochs.into_iter().fold(newest.epoch, u32::max),
        };
        // The previous segment can reach further, until the newest has repeated its end.
        let is_ahead =
            (reader.header.get_previous_end()).is_some_and(|end| end.height > newest.height);
        if let Some((previous, _)) = self.segments.iter().nth_back(1).filter(|_| is_ahead) {
            // Damage matters only if the newest segment does not repeat the batches, which its
            // header shows.
            let _ = SegmentReader::open(previous, &self.config)
                .and_then(|(mut reader, _)| tail.append_runs(&mut reader));
        }
        tail.damage = (tail.append_last_segment(reader).err()).map(|error| format!("{error:#}"));
        Ok(tail)
    }
}
