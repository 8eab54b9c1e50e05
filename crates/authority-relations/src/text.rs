//! The relation `names(train, name)` and the text checks of rule 22.

use std::{collections::BTreeMap, sync::Arc};

use vumara_authority::{CommandRefusal as Refusal, TrainId};

use crate::relation::{UniqueRelation, refuse_first};

/// The names that are not empty. Both columns are keys.
#[derive(Clone, Default)]
pub struct Names {
    by_train: UniqueRelation<TrainId, Arc<str>>,
    by_name: Arc<BTreeMap<Arc<str>, TrainId>>,
}

impl Names {
    pub fn get_name(&self, train: TrainId) -> Option<&str> {
        self.by_train.get(train).map(AsRef::as_ref)
    }

    pub fn get_train(&self, name: &str) -> Option<TrainId> {
        self.by_name.get(name).copied()
    }

    /// Replaces the name of `train`. An empty `name` deletes it.
    pub fn set_name(&mut self, train: TrainId, name: &str) {
        if let Some(previous_name) = self.by_train.delete(train) {
            Arc::make_mut(&mut self.by_name).remove(&previous_name);
        }
        if !name.is_empty() {
            let name = Arc::<str>::from(name);
            self.by_train.upsert(train, name.clone());
            Arc::make_mut(&mut self.by_name).insert(name, train);
        }
    }
}

pub fn check_text(text: &str, max_byte_count: usize) -> Result<(), Refusal> {
    let is_unprintable = |character| {
        matches!(
            u32::from(character),
            0..=0x1F | 0x7F..=0x9F | 0x61C | 0x200E | 0x200F | 0x2028..=0x202E | 0x2066..=0x2069
        )
    };
    refuse_first([
        (text.len() > max_byte_count, Refusal::TextTooLong),
        (text.chars().any(is_unprintable), Refusal::UnprintableText),
    ])
}
