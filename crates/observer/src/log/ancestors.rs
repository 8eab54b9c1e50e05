//! Reads which epochs a later one continues.

use vumara_config::ClusterConfig;
use vumara_protocol::{Ancestor, BatchId, Digest, HashDomain};

use super::{Gap, SegmentFile, SegmentHeader};

/// Returns the kept batches of each epoch that precedes that of `config` and follows the previous one
/// among `files`. Retention deletes the oldest segments first, so the observer has missed them.
pub(crate) fn list_missed_epochs(config: &ClusterConfig, files: &[SegmentFile]) -> Vec<Gap> {
    let ancestors = (config.inheritance.as_ref()).map_or(&[][..], |it| &it.ancestors);
    let Some(oldest) = files.first() else {
        return Vec::new();
    };
    let is_missed = |epoch| oldest.epoch < epoch && files.iter().all(|it| it.epoch != epoch);
    let mut gaps = Vec::from_iter(
        (ancestors.array_windows().rev())
            .take_while(|[_, ancestor]| is_missed(ancestor.epoch))
            .filter_map(|[parent, it]| Gap::find_between(to_batch(parent), to_batch(it))),
    );
    gaps.reverse();
    gaps
}

/// Returns the height and time of the last kept batch of `ancestor`.
pub(crate) fn to_batch(ancestor: &Ancestor) -> BatchId {
    BatchId {
        height: ancestor.height,
        time_ms: ancestor.time_ms,
        ..BatchId::default()
    }
}

impl SegmentFile {
    /// Returns the ancestors in the segment's manifest. Version 3 wrote them to `EPOCH.ancestors`.
    /// The result is `None` if they were not recorded, or are damaged.
    pub(crate) fn read_ancestors(&self) -> Option<Vec<Ancestor>> {
        let (header, records) = SegmentHeader::read(self).ok()?;
        if records.version > 3 {
            return Some(header.parse_manifest().ok()??.inheritance?.ancestors);
        }
        let path = (self.path).with_file_name(format!("{:010}.ancestors", self.epoch));
        let bytes = std::fs::read(path).ok()?;
        let (bytes, checksum) = bytes.split_last_chunk()?;
        let is_intact = HashDomain::new("vumara ancestors").hash_bytes(bytes) == Digest(*checksum);
        borsh::from_slice(bytes).ok().filter(|_| is_intact)
    }
}
