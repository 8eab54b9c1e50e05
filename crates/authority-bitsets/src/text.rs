//! The text checks and the trains' names (rule 22).

use crate::refusals::require;
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::{CommandRefusal as Refusal, TrainId};

pub(crate) fn check_text(text: &str, max_byte_count: usize) -> Result<(), Refusal> {
    require(text.len() <= max_byte_count, Refusal::TextTooLong)?;
    let is_unprintable = |character| {
        matches!(
            u32::from(character),
            0..=0x1F | 0x7F..=0x9F | 0x61C | 0x200E | 0x200F | 0x2028..=0x202E | 0x2066..=0x2069
        )
    };
    require(!text.chars().any(is_unprintable), Refusal::UnprintableText)
}

/// The names that are not empty, indexed in both directions.
#[derive(Clone, Default)]
pub(crate) struct Names {
    pub(crate) by_train: BTreeMap<TrainId, Arc<str>>,
    by_name: BTreeMap<Arc<str>, TrainId>,
}

impl Names {
    pub(crate) fn get_name(&self, train: TrainId) -> &str {
        self.by_train.get(&train).map_or("", |name| name)
    }

    pub(crate) fn find_train(&self, name: &str) -> Option<TrainId> {
        self.by_name.get(name).copied()
    }

    /// No other train has `name`. An empty `name` deletes the name of `train`.
    pub(crate) fn set_name(&mut self, train: TrainId, name: &str) {
        if let Some(previous) = self.by_train.remove(&train) {
            self.by_name.remove(&previous);
        }
        if !name.is_empty() {
            let name = Arc::<str>::from(name);
            self.by_train.insert(train, Arc::clone(&name));
            self.by_name.insert(name, train);
        }
    }
}
