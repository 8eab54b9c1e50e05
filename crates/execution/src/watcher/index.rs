//! The trains that watch each subject.

use super::watches::Subject;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use vumara_authority::{BlockId, TrainId};
use vumara_protocol::prefetch::prefetch_item;

/// Set in an entry of [`WatcherIndex::first_watchers`] if its block is also in `others`.
const OTHERS_FLAG: u32 = 1 << 31;

#[derive(Default)]
pub(super) struct WatcherIndex {
    /// By block, one more than the number of one watcher, or 0. Most watches are of a block that no
    /// other train watches, and a lookup in `others` would miss the cache at each level.
    first_watchers: Vec<u32>,
    /// By train, whether `others` has it as a [`Subject::Claimant`].
    claimant_flags: Vec<bool>,
    others: BTreeSet<(Subject, TrainId)>,
}

fn decode_watcher(entry: u32) -> Option<TrainId> {
    (entry & !OTHERS_FLAG).checked_sub(1).map(TrainId)
}

impl WatcherIndex {
    pub(super) fn grow_to(&mut self, block_count: usize, train_count: usize) {
        self.first_watchers.resize(block_count, 0);
        self.claimant_flags.resize(train_count, false);
    }

    #[inline]
    pub(super) fn prefetch_block(&self, block: BlockId) {
        prefetch_item(&self.first_watchers, block.index());
    }

    /// Returns one of the watchers of `block`, unless that one has left before the others.
    #[inline]
    pub(super) fn find_first_watcher(&self, block: BlockId) -> Option<TrainId> {
        decode_watcher(*self.first_watchers.get(block.index())?)
    }

    /// `train` does not watch `subject` yet.
    pub(super) fn insert_watcher(&mut self, subject: Subject, train: TrainId) {
        match subject {
            Subject::Block(block) if self.find_first_watcher(block).is_none() => {
                self.first_watchers[block.index()] |= train.0 + 1;
            }
            _ => {
                self.others.insert((subject, train));
                self.set_others_flag(subject, true);
            }
        }
    }

    /// `train` watches `subject`.
    pub(super) fn remove_watcher(&mut self, subject: Subject, train: TrainId) {
        match subject {
            Subject::Block(block) if self.find_first_watcher(block) == Some(train) => {
                self.first_watchers[block.index()] &= OTHERS_FLAG;
            }
            _ => {
                self.others.remove(&(subject, train));
                let has_others = self.iter_others(subject..=subject).next().is_some();
                self.set_others_flag(subject, has_others);
            }
        }
    }

    fn set_others_flag(&mut self, subject: Subject, value: bool) {
        match subject {
            Subject::Block(block) => {
                let entry = &mut self.first_watchers[block.index()];
                *entry = *entry & !OTHERS_FLAG | if value { OTHERS_FLAG } else { 0 };
            }
            Subject::Claimant(train) if (train.0 as usize) < self.claimant_flags.len() => {
                self.claimant_flags[train.0 as usize] = value;
            }
            _ => {}
        }
    }

    fn iter_others(&self, subjects: RangeInclusive<Subject>) -> impl Iterator<Item = TrainId> {
        let range = (*subjects.start(), TrainId(0))..=(*subjects.end(), TrainId(u32::MAX));
        self.others.range(range).map(|&(_, train)| train)
    }

    /// Iterates once over the watchers of `subject`, which is no block, from `first_train` on.
    pub(super) fn iter_watchers_from(
        &self,
        subject: Subject,
        first_train: TrainId,
    ) -> impl Iterator<Item = TrainId> {
        let later = self
            .others
            .range((subject, first_train)..=(subject, TrainId(u32::MAX)));
        let earlier = self
            .others
            .range((subject, TrainId(0))..(subject, first_train));
        later.chain(earlier).map(|&(_, train)| train)
    }

    /// Calls `visit` for the watchers of `subjects`, which are one block or no block.
    #[inline]
    pub(super) fn visit_watchers(
        &self,
        subjects: RangeInclusive<Subject>,
        mut visit: impl FnMut(TrainId),
    ) {
        let has_others = match (*subjects.start(), *subjects.end()) {
            (Subject::Block(block), Subject::Block(last_block)) if block == last_block => {
                let entry = self.first_watchers.get(block.index()).copied().unwrap_or(0);
                decode_watcher(entry).into_iter().for_each(&mut visit);
                entry & OTHERS_FLAG != 0
            }
            (Subject::Claimant(train), Subject::Claimant(last_train)) if train == last_train => {
                self.claimant_flags.get(train.0 as usize) != Some(&false)
            }
            _ => true,
        };
        if has_others {
            self.iter_others(subjects).for_each(visit);
        }
    }
}
