//! The trains that watch each subject.

use super::watches::Subject;
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use vumara_authority::{BlockId, TrainId};

#[derive(Default)]
pub(super) struct WatcherIndex {
    /// One watcher per block. Most watches are of a block that no other train watches, and a
    /// lookup in `others` would miss the cache at each level. The iteration order reaches no result.
    first_watchers: HashMap<BlockId, FirstWatcher>,
    others: BTreeSet<(Subject, TrainId)>,
}

struct FirstWatcher {
    /// Absent if it has left before the others.
    train: Option<TrainId>,
    /// The block's entries in [`WatcherIndex::others`].
    other_count: u32,
}

impl WatcherIndex {
    /// `train` does not watch `subject` yet.
    pub(super) fn insert_watcher(&mut self, subject: Subject, train: TrainId) {
        if let Subject::Block(block) = subject {
            let first = self.first_watchers.entry(block).or_insert(FirstWatcher {
                train: None,
                other_count: 0,
            });
            if *first.train.get_or_insert(train) == train {
                return;
            }
            first.other_count += 1;
        }
        self.others.insert((subject, train));
    }

    /// `train` watches `subject`.
    pub(super) fn remove_watcher(&mut self, subject: Subject, train: TrainId) {
        if let Subject::Block(block) = subject
            && let Entry::Occupied(mut entry) = self.first_watchers.entry(block)
        {
            let first = entry.get_mut();
            let was_first = first.train.take_if(|it| *it == train).is_some();
            first.other_count -= u32::from(!was_first);
            if first.train.is_none() && first.other_count == 0 {
                entry.remove();
            }
            if was_first {
                return;
            }
        }
        self.others.remove(&(subject, train));
    }

    /// Returns the watchers of `subjects`, which are one block, all blocks or no block.
    pub(super) fn list_watchers(&self, subjects: RangeInclusive<Subject>) -> Vec<TrainId> {
        let mut trains = Vec::new();
        match (*subjects.start(), *subjects.end()) {
            (Subject::Block(block), Subject::Block(last_block)) if block == last_block => {
                let first = self.first_watchers.get(&block);
                trains.extend(first.and_then(|first| first.train));
                if first.is_none_or(|first| first.other_count == 0) {
                    return trains;
                }
            }
            (Subject::Block(_), _) => {
                trains.extend(self.first_watchers.values().filter_map(|it| it.train))
            }
            _ => {}
        }
        let range = (*subjects.start(), TrainId(0))..=(*subjects.end(), TrainId(u32::MAX));
        trains.extend(self.others.range(range).map(|&(_, train)| train));
        trains
    }
}
