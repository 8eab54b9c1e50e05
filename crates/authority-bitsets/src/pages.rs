//! Summaries of restrictions, and the queries that return a page.

use crate::BitsetAuthority;
use crate::mask::{filter_bits, has_bit};
use crate::planes::Plane;
use crate::restrictions::{Entry, count_blocks};
use crate::snapshot::build_proposal;
use vumara_authority::{
    BlockId, CommandHeader, CommandReply, ReasonEntry, RestrictionDetails, RestrictionId,
    RestrictionKind, RestrictionSummary, TrainEntry, TrainId, build_page,
};

impl BitsetAuthority {
    pub(crate) fn summarize_restriction(
        &self,
        id: RestrictionId,
        entry: &Entry,
        judged_ms: u64,
    ) -> RestrictionSummary {
        let oldest_ms = self.compute_oldest_fresh_date(judged_ms);
        let mut existing = (entry.words.iter())
            .map(|&(index, word)| (index, word & !self.planes.get_word(Plane::Retired, index)))
            .filter(|(_, word)| *word != 0)
            .peekable();
        let is_vacant = |(index, word): (usize, u64)| {
            let get_word = |plane| self.planes.get_word(plane, index);
            let claimed = get_word(Plane::Held) | get_word(Plane::Withheld);
            let is_fresh = |bit: usize| self.clear_dates_ms[index * 64 + bit] >= oldest_ms;
            filter_bits(word & get_word(Plane::ReportedClear) & !claimed, is_fresh) == word
        };
        let is_covered = |block: BlockId| {
            let position = entry
                .words
                .binary_search_by_key(&(block.index() / 64), |it| it.0);
            position.is_ok_and(|it| has_bit(entry.words[it].1, block.index() % 64))
        };
        let mut passages = (self.passage_trains.iter())
            .flat_map(|train| self.trains[train.0 as usize].list_passages());
        RestrictionSummary {
            id,
            owner: entry.owner,
            kind: entry.kind,
            block_count: count_blocks(&entry.words) as u16,
            is_in_force: entry.kind != RestrictionKind::Closure
                || (existing.peek().is_some()
                    && existing.all(is_vacant)
                    && !passages.any(|it| it.closure == Some(id) && is_covered(it.block))),
        }
    }

    fn build_restriction_page<E>(
        &self,
        first_id: RestrictionId,
        judged_ms: u64,
        convert: impl Fn(RestrictionSummary, &Entry) -> E,
    ) -> (Vec<E>, Option<RestrictionId>) {
        let items = self.restrictions.entries.range(first_id..);
        build_page(items.map(|(id, entry)| (*id, entry)), |id, entry| {
            convert(self.summarize_restriction(id, entry, judged_ms), entry)
        })
    }

    pub(crate) fn list_restrictions(
        &self,
        first_id: RestrictionId,
        judged_ms: u64,
    ) -> CommandReply {
        let (entries, next_id) =
            self.build_restriction_page(first_id, judged_ms, |summary, _| summary);
        CommandReply::Restrictions { entries, next_id }
    }

    pub(crate) fn list_reasons(&self, first_id: RestrictionId, judged_ms: u64) -> CommandReply {
        let (entries, next_id) =
            self.build_restriction_page(first_id, judged_ms, |summary, _| ReasonEntry {
                summary,
                reason: self.texts.get_reason(summary.id).to_owned(),
            });
        CommandReply::Reasons { entries, next_id }
    }

    pub(crate) fn list_restriction_details(
        &self,
        first_id: RestrictionId,
        judged_ms: u64,
    ) -> CommandReply {
        let (entries, next_id) =
            self.build_restriction_page(first_id, judged_ms, |summary, entry| RestrictionDetails {
                summary,
                serial: entry.creation.serial,
                reason: self.texts.get_reason(summary.id).to_owned(),
            });
        CommandReply::RestrictionDetails { entries, next_id }
    }

    pub(crate) fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let items = (first_train.0..self.configuration.train_count)
            .map(|index| (TrainId(index), &self.trains[index as usize]));
        let (entries, next_train) = build_page(items, |train, record| TrainEntry {
            train,
            name: self.texts.get_name(train).to_owned(),
            record: record.to_record(),
            passage_count: record.list_passages().len() as u8,
        });
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    pub(crate) fn list_proposals(&self, header: &CommandHeader, first_index: u32) -> CommandReply {
        let items = (0..).zip(self.iter_live_proposals());
        let (entries, next_index) = build_page(items.skip(first_index as usize), |_, proposal| {
            let (dispatcher, command, expires_at_ms) = proposal;
            build_proposal((dispatcher, command, header.label_expiry(expires_at_ms)))
        });
        CommandReply::Proposals {
            entries,
            next_index,
        }
    }
}
