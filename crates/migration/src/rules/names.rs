//! Train names, and the index that keeps them unique (rule 22).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use crate::authority::{NameRecord, TrainId};

use crate::paged_vec::PagedVec;

/// The number of copy-on-write shards of the name index.
const SHARD_COUNT: usize = 64;

#[derive(Clone)]
pub struct NameStore {
    /// Per train. A stored name is not empty.
    names: PagedVec<Option<Arc<str>>, 256>,
    /// Derived from `names`, and sharded by a hash of the name.
    train_index: PagedVec<BTreeMap<Arc<str>, TrainId>, 1>,
}

impl NameStore {
    pub fn import(train_count: u32, records: &[NameRecord]) -> Self {
        let mut store = Self {
            names: PagedVec::new(train_count as usize),
            train_index: PagedVec::new(SHARD_COUNT),
        };
        for record in records {
            store.replace_name(record.train, &record.name);
        }
        store
    }

    pub fn export(&self) -> Vec<NameRecord> {
        (0..)
            .zip(self.names.iter())
            .filter_map(|(train, name)| {
                Some(NameRecord {
                    train: TrainId(train),
                    name: name.as_deref()?.to_owned(),
                })
            })
            .collect()
    }

    /// Returns the name of `train`, which is empty if it has none.
    pub fn get_name(&self, train: TrainId) -> &str {
        self.names[train.0 as usize].as_deref().unwrap_or_default()
    }

    /// Returns the train that has `name`, or `None` if `name` is unused or empty.
    pub fn find_train(&self, name: &str) -> Option<TrainId> {
        let shard = &self.train_index[compute_shard_index(name)];
        shard.get(name).copied()
    }

    /// Stores `name`, which no other train may have. An empty `name` deletes the train's name.
    pub fn replace_name(&mut self, train: TrainId, name: &str) {
        let stored_name = &mut self.names[train.0 as usize];
        if let Some(previous) = stored_name.take() {
            self.train_index[compute_shard_index(&previous)].remove(&previous);
        }
        if !name.is_empty() {
            let name = stored_name.insert(name.into());
            self.train_index[compute_shard_index(name)].insert(Arc::clone(name), train);
        }
    }
}

/// The hash selects only a shard, so replicas need not agree on it.
fn compute_shard_index(name: &str) -> usize {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name) as usize % SHARD_COUNT
}
