//! The queries that reply in pages.

use vumara_authority::{
    CommandReply, PAGE_LENGTH, ReasonEntry, RestrictionId, RestrictionSummary, TrainEntry, TrainId,
};

use super::Model;

/// Returns the page of the ascending `(key, entry)` pairs from `first_key` on, and the next key.
fn build_page<Key: Ord, Entry>(
    pairs: impl Iterator<Item = (Key, Entry)>,
    first_key: Key,
) -> (Vec<Entry>, Option<Key>) {
    let mut pairs = pairs.filter(|(key, _)| *key >= first_key);
    let entries = pairs
        .by_ref()
        .take(PAGE_LENGTH)
        .map(|(_, entry)| entry)
        .collect();
    (entries, pairs.next().map(|(key, _)| key))
}

impl Model {
    fn iter_summaries(&self) -> impl Iterator<Item = (RestrictionId, RestrictionSummary)> {
        (self.state.restrictions.iter())
            .map(|record| (record.id, self.summarize_restriction(record)))
    }

    pub(super) fn list_summaries(&self, first_id: RestrictionId) -> CommandReply {
        let (entries, next_id) = build_page(self.iter_summaries(), first_id);
        CommandReply::Restrictions { entries, next_id }
    }

    pub(super) fn list_reasons(&self, first_id: RestrictionId) -> CommandReply {
        let pairs = self.iter_summaries().map(|(id, summary)| {
            let record = self.state.reasons.iter().find(|record| record.id == id);
            let reason = record.map_or("", |record| &record.reason).into();
            (id, ReasonEntry { summary, reason })
        });
        let (entries, next_id) = build_page(pairs, first_id);
        CommandReply::Reasons { entries, next_id }
    }

    pub(super) fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let pairs = (0..self.configuration.train_count)
            .map(TrainId)
            .map(|train| {
                let record = self.state.names.iter().find(|record| record.train == train);
                let entry = TrainEntry {
                    train,
                    name: record.map_or("", |record| &record.name).into(),
                    record: self.get_train(train).clone(),
                    passage_count: self.list_passages(train).len() as u8,
                };
                (train, entry)
            });
        let (entries, next_train) = build_page(pairs, first_train);
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    pub(super) fn list_proposals(&self, first_index: u32) -> CommandReply {
        let pairs = (0..).zip(self.state.proposals.iter().cloned());
        let (entries, next_index) = build_page(pairs, first_index);
        CommandReply::Proposals {
            entries,
            next_index,
        }
    }
}
