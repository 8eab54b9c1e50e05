//! The batches that a segment spans, for comparing two copies of a log. Only checksums are verified.

use anyhow::{Context, Result, ensure};
use vumara_config::ClusterConfig;
use vumara_protocol::BatchId;

use super::segment::decode_record;
use super::{SegmentFile, SegmentHeader};
use crate::evidence::get_finalized_batch;

/// Where an intact segment begins and ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSpan {
    epoch: u32,
    start_batch: BatchId,
    previous_end: Option<BatchId>,
    last_batch: BatchId,
}

impl SegmentSpan {
    /// Reads all of `file`, which must be of the cluster `config`. Its last write may be incomplete.
    pub fn read(file: &SegmentFile, config: &ClusterConfig) -> Result<Self> {
        let (header, mut records) = SegmentHeader::read(file)?;
        header.check_cluster_id(config)?;
        let (epoch, start_batch) = (header.epoch, header.start_batch());
        ensure!(
            (epoch, start_batch.height) == (file.epoch, file.height),
            "epoch={epoch} and height={} differ from the file's name",
            start_batch.height
        );
        (records.read_record()?).context("the snapshot is truncated")?;
        let mut last_payload = None;
        loop {
            match records.read_record() {
                Ok(Some(payload)) => last_payload = Some(payload),
                Ok(None) => break,
                Err(_) if records.has_torn_end()? => break,
                Err(error) => return Err(error.into()),
            }
        }
        let synced_length = records.extent.unwrap_or_default().synced_length;
        ensure!(
            records.offset() >= synced_length,
            "its records end at offset={}, but synced_length={synced_length}",
            records.offset()
        );
        let last_batch = match last_payload {
            Some(payload) => get_finalized_batch(&decode_record(&records, &payload)?.finalization)?,
            None => start_batch,
        };
        Ok(Self {
            epoch,
            start_batch,
            previous_end: header.get_previous_end(),
            last_batch,
        })
    }

    /// Whether a log can have this segment directly after `previous`.
    pub fn follows(&self, previous: &Self) -> bool {
        self.epoch > previous.epoch
            || self.previous_end.unwrap_or(previous.start_batch) == previous.last_batch
    }

    /// Whether `file`, which has this span, has the same position in its log as `earlier`, and all of its batches.
    pub fn extends(&self, file: &SegmentFile, earlier: &Self) -> Result<bool> {
        Ok(
            (self.start_batch, self.previous_end) == (earlier.start_batch, earlier.previous_end)
                && self.last_batch.height >= earlier.last_batch.height
                && file.has_batch(earlier.last_batch)?,
        )
    }
}
