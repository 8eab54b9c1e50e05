//! Restriction summaries, pages and block descriptions for dispatchers.

use vumara_authority::{
    BlockId, CommandReply, PAGE_LENGTH, ReasonEntry, Restriction, RestrictionId, RestrictionKind,
    RestrictionRecord, RestrictionSummary, TrainEntry, TrainId,
};

use crate::Tables;

impl Tables {
    pub(crate) fn summarize_restriction(&self, record: &RestrictionRecord) -> RestrictionSummary {
        let mut is_in_force = true;
        let (kind, block_count) = match record.restriction {
            Restriction::Closure { ref blocks } => {
                is_in_force = blocks
                    .iter()
                    .all(|&block| self.find_holder(block).is_none());
                (RestrictionKind::Closure, blocks.len())
            }
            Restriction::StopBlocks { ref blocks } => (RestrictionKind::StopBlocks, blocks.len()),
            Restriction::StopTrain { train } => (RestrictionKind::StopTrain { train }, 0),
            Restriction::StopAll => (RestrictionKind::StopAll, 0),
            Restriction::SpeedLimit {
                ref blocks,
                speed_kmh,
            } => (RestrictionKind::SpeedLimit { speed_kmh }, blocks.len()),
        };
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: block_count as u16,
            is_in_force,
        }
    }

    pub(crate) fn list_restrictions(&self, first_id: RestrictionId) -> CommandReply {
        let records = self.restrictions.list_records(first_id);
        let (entries, next) = build_page(records, |record| self.summarize_restriction(record));
        CommandReply::Restrictions {
            entries,
            next_id: next.map(|record| record.id),
        }
    }

    pub(crate) fn list_reasons(&self, first_id: RestrictionId) -> CommandReply {
        let records = self.restrictions.list_records(first_id);
        let (entries, next) = build_page(records, |record| ReasonEntry {
            summary: self.summarize_restriction(record),
            reason: self.restrictions.get_reason(record.id).to_owned(),
        });
        CommandReply::Reasons {
            entries,
            next_id: next.map(|record| record.id),
        }
    }

    pub(crate) fn list_trains(&self, first_train: TrainId) -> CommandReply {
        let trains = (first_train.0..self.configuration.train_count).map(TrainId);
        let (entries, next_train) = build_page(trains, |train| TrainEntry {
            train,
            name: self.names.get_name(train).to_owned(),
            record: self.trains.export_record(train),
            // At most `MAX_PATH_LENGTH` passages are in the path, and as many outside it.
            passage_count: self.passages.get_row(train).len() as u8,
        });
        CommandReply::Trains {
            entries,
            next_train,
        }
    }

    pub(crate) fn list_proposals(&self, first_index: u32) -> CommandReply {
        let proposals = self.proposals.export_records(self.batch_time_ms);
        let rows = proposals.into_iter().enumerate().skip(first_index as usize);
        let (entries, next) = build_page(rows, |(_, proposal)| proposal);
        CommandReply::Proposals {
            entries,
            next_index: next.map(|(index, _)| index as u32),
        }
    }

    pub(crate) fn describe_block(&self, block: BlockId, timestamp_ms: u64) -> CommandReply {
        let effect = self.restrictions.get_effect(block);
        CommandReply::Block {
            holder: self.find_holder(block),
            detection: self
                .blocks
                .get_detection(block, timestamp_ms.max(self.batch_time_ms)),
            closure: effect.closure,
            speed_limit_kmh: effect.speed_limit_kmh,
            is_stopped: effect.is_stopped,
        }
    }
}

/// Returns the entries for the first `PAGE_LENGTH` of `rows`, and the row that follows them.
fn build_page<Row, Entry>(
    rows: impl Iterator<Item = Row>,
    build_entry: impl Fn(Row) -> Entry,
) -> (Vec<Entry>, Option<Row>) {
    let mut entries = Vec::new();
    for row in rows {
        if entries.len() == PAGE_LENGTH {
            return (entries, Some(row));
        }
        entries.push(build_entry(row));
    }
    (entries, None)
}
