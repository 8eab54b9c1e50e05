//! The queries that return a page.

use crate::BitsetAuthority;
use crate::restrictions::Entry;
use crate::snapshot::build_proposal;
use vumara_authority::{
    CommandReply, PAGE_LENGTH, ReasonEntry, RestrictionId, RestrictionSummary, TrainEntry, TrainId,
};

/// Converts the first `PAGE_LENGTH` of `items`, and returns the key of the next item.
fn build_page<K, V, E>(
    mut items: impl Iterator<Item = (K, V)>,
    convert: impl Fn(K, V) -> E,
) -> (Vec<E>, Option<K>) {
    let page = items.by_ref().take(PAGE_LENGTH);
    let entries = page.map(|(key, value)| convert(key, value)).collect();
    (entries, items.next().map(|(key, _)| key))
}

impl BitsetAuthority {
    fn build_restriction_page<E>(
        &self,
        first_id: RestrictionId,
        convert: impl Fn(RestrictionSummary, &Entry) -> E,
    ) -> (Vec<E>, Option<RestrictionId>) {
        let items = self.restrictions.entries.range(first_id..);
        build_page(items.map(|(id, entry)| (*id, entry)), |id, entry| {
            convert(entry.summarize(id, &self.planes), entry)
        })
    }

    pub(crate) fn list_restrictions(&self, first_id: RestrictionId) -> CommandReply {
        let (entries, next_id) = self.build_restriction_page(first_id, |summary, _| summary);
        CommandReply::Restrictions { entries, next_id }
    }

    pub(crate) fn list_reasons(&self, first_id: RestrictionId) -> CommandReply {
        let (entries, next_id) =
            self.build_restriction_page(first_id, |summary, entry| ReasonEntry {
                summary,
                reason: entry.reason.to_string(),
            });
        CommandReply::Reasons { entries, next_id }
    }

    pub(crate) fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let items = (first_train.0..self.configuration.train_count)
            .map(|index| (TrainId(index), &self.trains[index as usize]));
        let (entries, next_train) = build_page(items, |train, record| TrainEntry {
            train,
            name: self.names.get_name(train).to_owned(),
            record: record.to_record(),
            passage_count: record.list_passages().len() as u8,
        });
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    pub(crate) fn list_proposals(&self, first_index: u32) -> CommandReply {
        let items = (0..).zip(self.iter_live_proposals());
        let (entries, next_index) = build_page(items.skip(first_index as usize), |_, proposal| {
            build_proposal(proposal)
        });
        CommandReply::Proposals {
            entries,
            next_index,
        }
    }
}
