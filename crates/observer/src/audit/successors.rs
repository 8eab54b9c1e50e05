//! What the later epochs in a log state about the end of an epoch. Clocks decide nothing here.

use std::collections::BTreeSet;

use vumara_config::ClusterConfig;
use vumara_protocol::{Ancestor, BatchId};

use crate::log::{Gap, SegmentFile, SegmentHeader, to_batch};

#[derive(Default)]
pub(super) struct Successors {
    /// The last batches that later epochs have kept. For the next recorded epoch without ancestors,
    /// the start of its first segment is an upper bound.
    ends: Vec<Ancestor>,
    /// The other epochs of unknown origin, each with its greatest possible genesis height.
    unknown_starts: Vec<(u32, u64)>,
    /// The ancestors of the newest epoch, if they are recorded and reach back to this one.
    lineage: Option<Vec<Ancestor>>,
    /// The next epoch that has segments.
    pub next_epoch: Option<u32>,
    /// The newest epoch that has a manifest.
    pub newest_epoch: Option<u32>,
}

impl Successors {
    /// Reads the epochs after `epoch` among the sorted `files`, and in the later `manifests`, whose
    /// segments may be elsewhere.
    pub fn read(files: &[SegmentFile], manifests: &[ClusterConfig], epoch: u32) -> Self {
        let later = &files[files.partition_point(|file| file.epoch <= epoch)..];
        let mut successors = Self {
            next_epoch: later.first().map(|file| file.epoch),
            newest_epoch: manifests.last().map(|it| it.epoch),
            ..Self::default()
        };
        let epochs = (later.iter().map(|it| it.epoch)).chain(manifests.iter().map(|it| it.epoch));
        for later_epoch in BTreeSet::from_iter(epochs) {
            let segments = || later.iter().filter(|it| it.epoch == later_epoch);
            let manifest = manifests.iter().find(|it| it.epoch == later_epoch);
            let ancestors = (manifest.and_then(|it| Some(it.inheritance.clone()?.ancestors)))
                .or_else(|| segments().rev().find_map(SegmentFile::read_ancestors));
            successors.lineage = (ancestors.clone())
                .filter(|ancestors| ancestors.first().is_some_and(|it| it.epoch <= epoch));
            match (ancestors.as_deref(), segments().next()) {
                (Some(ancestors @ [oldest, ..]), _) => {
                    (successors.ends).extend(ancestors.iter().filter(|it| it.epoch == epoch));
                    // An earlier version began `oldest`. If it has segments, they state its origin.
                    if oldest.epoch > epoch && later.iter().all(|it| it.epoch != oldest.epoch) {
                        successors
                            .unknown_starts
                            .push((oldest.epoch, oldest.height));
                    }
                }
                (_, None) => {}
                (_, Some(first)) if first.epoch == later[0].epoch => {
                    successors.ends.push(Ancestor {
                        epoch,
                        height: first.height,
                        time_ms: SegmentHeader::read(first)
                            .map_or(0, |it| it.0.start_batch().time_ms),
                        digest: None,
                    })
                }
                (_, Some(first)) if continues_recorded_batch(first, later) => {}
                (_, Some(first)) => successors.unknown_starts.push((first.epoch, first.height)),
            }
        }
        successors
    }

    /// Returns the kept batches after `last_batch`.
    pub fn find_missing_end(&self, last_batch: BatchId) -> Option<Gap> {
        let end = self.ends.iter().max_by_key(|end| end.height)?;
        Gap::find_between(last_batch, to_batch(end))
    }

    /// Returns the greatest height of `epoch` that the newest epoch can have kept, or `None` if that
    /// is unknown. `genesis_height` is the result for a discarded epoch.
    pub fn find_kept_height(&self, epoch: u32, genesis_height: u64) -> Option<u64> {
        let Some(lineage) = &self.lineage else {
            let unknown_heights = self.unknown_starts.iter().map(|it| it.1);
            return (self.ends.iter().map(|it| it.height).chain(unknown_heights)).max();
        };
        let end = lineage.iter().find(|it| it.epoch == epoch);
        Some(end.map_or(genesis_height, |it| it.height))
    }

    /// Returns an epoch of unknown origin that may have kept batches after `height`.
    pub fn find_unrecorded_epoch(&self, height: u64) -> Option<u32> {
        (self.unknown_starts.iter())
            .find_map(|&(epoch, max_height)| (max_height > height).then_some(epoch))
    }

    /// Returns whether a later epoch continues another batch of the same height as `batch`.
    pub fn contradicts_batch(&self, batch: BatchId) -> bool {
        (self.ends.iter()).any(|end| {
            end.height == batch.height && end.digest.is_some_and(|it| it != batch.digest)
        })
    }
}

/// Returns whether `first` starts with a batch that an earlier epoch among `files` has. Its epoch then
/// has the same batches from before that one.
fn continues_recorded_batch(first: &SegmentFile, files: &[SegmentFile]) -> bool {
    let Ok((header, _)) = SegmentHeader::read(first) else {
        return false;
    };
    (files.chunk_by(|first, second| first.epoch == second.epoch))
        .filter_map(|segments| segments.iter().rfind(|it| it.height <= first.height))
        .filter(|file| file.epoch < first.epoch)
        .any(|file| file.has_batch(header.start_batch()).unwrap_or(false))
}
