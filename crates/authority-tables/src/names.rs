//! Train names, and the text checks for names and reasons (rule 22).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use vumara_authority::{CommandRefusal, NameRecord, TrainId};

const PAGE_TRAIN_COUNT: usize = 256;

/// Pages and buckets are copied on write, so a clone of the table copies only pointers.
#[derive(Clone)]
pub(crate) struct NameTable {
    /// The names of `PAGE_TRAIN_COUNT` consecutive trains each. An empty name is `None`.
    pages: Vec<Arc<[Option<Arc<str>>; PAGE_TRAIN_COUNT]>>,
    /// The inverse of `pages`, indexed by the hash of the name.
    buckets: Vec<Arc<BTreeMap<Arc<str>, TrainId>>>,
}

impl NameTable {
    pub fn from_records(train_count: u32, records: &[NameRecord]) -> Self {
        let page_count = train_count as usize / PAGE_TRAIN_COUNT + 1;
        let empty_page = Arc::new([const { None }; PAGE_TRAIN_COUNT]);
        let empty_bucket = Arc::default();
        let mut table = Self {
            pages: vec![empty_page; page_count],
            buckets: vec![empty_bucket; page_count],
        };
        for record in records {
            table.set_name(record.train, &record.name);
        }
        table
    }

    pub fn get_name(&self, train: TrainId) -> &str {
        let index = train.0 as usize;
        let name = &self.pages[index / PAGE_TRAIN_COUNT][index % PAGE_TRAIN_COUNT];
        name.as_deref().unwrap_or("")
    }

    /// Returns the train that has `name`, and `None` for an empty `name`.
    pub fn find_train(&self, name: &str) -> Option<TrainId> {
        let bucket = &self.buckets[self.compute_bucket_index(name)];
        bucket.get(name).copied()
    }

    /// Gives `train` a `name` that is empty or that no other train has.
    pub fn set_name(&mut self, train: TrainId, name: &str) {
        let index = train.0 as usize;
        let new_name: Option<Arc<str>> = (!name.is_empty()).then(|| name.into());
        let page = Arc::make_mut(&mut self.pages[index / PAGE_TRAIN_COUNT]);
        let old_name = std::mem::replace(&mut page[index % PAGE_TRAIN_COUNT], new_name.clone());
        if let Some(name) = old_name {
            self.get_writable_bucket(&name).remove(&name);
        }
        if let Some(name) = new_name {
            self.get_writable_bucket(&name).insert(name, train);
        }
    }

    /// Returns the names that are not empty, by ascending train.
    pub fn export_records(&self) -> Vec<NameRecord> {
        let mut records = Vec::new();
        for (index, name) in self.pages.iter().flat_map(|page| page.iter()).enumerate() {
            if let Some(name) = name {
                records.push(NameRecord {
                    train: TrainId(index as u32),
                    name: name.to_string(),
                });
            }
        }
        records
    }

    /// The hash function affects no reply or snapshot, so it may differ between replicas.
    fn compute_bucket_index(&self, name: &str) -> usize {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
        hash as usize % self.buckets.len()
    }

    fn get_writable_bucket(&mut self, name: &str) -> &mut BTreeMap<Arc<str>, TrainId> {
        let index = self.compute_bucket_index(name);
        Arc::make_mut(&mut self.buckets[index])
    }
}

pub(crate) fn check_text(text: &str, max_byte_count: usize) -> Result<(), CommandRefusal> {
    if text.len() > max_byte_count {
        return Err(CommandRefusal::TextTooLong);
    }
    for character in text.chars() {
        if let 0..=0x1F
        | 0x7F..=0x9F
        | 0x61C
        | 0x200E
        | 0x200F
        | 0x2028..=0x202E
        | 0x2066..=0x2069 = u32::from(character)
        {
            return Err(CommandRefusal::UnprintableText);
        }
    }
    Ok(())
}
