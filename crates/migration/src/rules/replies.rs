//! Read-only descriptions of the state (rule 9 and the queries).

use crate::authority::{
    BlockId, CommandReply, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, PAGE_LENGTH,
    ReasonEntry, RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary,
    RulesVersion, TrainEntry, TrainId, TrainReply,
};

use super::restrictions::split_restriction;
use super::state::State;

pub fn build_train_reply(
    state: &State,
    train: TrainId,
    judged_at_ms: u64,
    outcome: Outcome,
) -> TrainReply {
    let record = state.trains.get_record(train);
    let describe_segment = |&segment| {
        let block = state.configuration.layout.segment_block(segment);
        let detection = state.sensors.read_block(block, judged_at_ms).into();
        let mut held_block = HeldBlock {
            segment,
            detection,
            speed_limit_kmh: state.restrictions.find_speed_limit(block),
            is_stopped: state.restrictions.is_stopped(block),
            is_on_sight: detection == Detection::Unknown && record.has_permit(block),
        };
        if detection == Detection::Occupied
            && state.configuration.rules_version != RulesVersion::V2
            && record.has_permit(block)
        {
            let limit_kmh = held_block.speed_limit_kmh.unwrap_or(u16::MAX);
            held_block.speed_limit_kmh = Some(limit_kmh.min(MAX_PASSAGE_SPEED_KMH));
        }
        if let Some(passage) = record.find_passage(block) {
            let limit_kmh = held_block.speed_limit_kmh.unwrap_or(u16::MAX);
            held_block.speed_limit_kmh = Some(limit_kmh.min(passage.speed_kmh));
            held_block.is_on_sight = true;
        }
        held_block
    };
    TrainReply {
        outcome,
        is_removed: !record.is_active(),
        stop_order: state.restrictions.find_stop_order(train),
        authority: record.path.iter().map(describe_segment).collect(),
    }
}

pub fn summarize_restriction(state: &State, record: &RestrictionRecord) -> RestrictionSummary {
    let (kind, blocks) = split_restriction(&record.restriction);
    let is_free = |&block| state.trains.get_holder(block).is_none();
    RestrictionSummary {
        id: record.id,
        owner: record.owner,
        kind,
        block_count: blocks.len() as u16,
        is_in_force: kind != RestrictionKind::Closure || blocks.iter().all(is_free),
    }
}

/// Returns the entries for the first [`PAGE_LENGTH`] of `items`, and the item after them.
fn build_page<T, E>(
    mut items: impl Iterator<Item = T>,
    build_entry: impl Fn(T) -> E,
) -> (Vec<E>, Option<T>) {
    let entries = items.by_ref().take(PAGE_LENGTH).map(build_entry).collect();
    (entries, items.next())
}

pub fn list_restrictions(state: &State, first_id: RestrictionId) -> CommandReply {
    let records = state.restrictions.iter_records(first_id);
    let (entries, next) = build_page(records, |record| summarize_restriction(state, record));
    CommandReply::Restrictions {
        entries,
        next_id: next.map(|record| record.id),
    }
}

pub fn list_reasons(state: &State, first_id: RestrictionId) -> CommandReply {
    let records = state.restrictions.iter_records(first_id);
    let (entries, next) = build_page(records, |record| ReasonEntry {
        summary: summarize_restriction(state, record),
        reason: state.restrictions.get_reason(record.id).to_owned(),
    });
    CommandReply::Reasons {
        entries,
        next_id: next.map(|record| record.id),
    }
}

pub fn list_trains(state: &State, first_train: TrainId) -> CommandReply {
    let trains = (first_train.0..state.configuration.train_count).map(TrainId);
    let (entries, next_train) = build_page(trains, |train| {
        let record = state.trains.get_record(train);
        TrainEntry {
            train,
            name: state.names.get_name(train).to_owned(),
            record: record.to_record(),
            passage_count: record.passages.len() as u8,
        }
    });
    CommandReply::Trains {
        entries,
        next_train,
    }
}

pub fn list_proposals(state: &State, first_index: u32) -> CommandReply {
    let proposals =
        state
            .proposals
            .export_range(state.time_ms, first_index as usize, PAGE_LENGTH + 1);
    let (entries, next) = build_page(proposals.into_iter(), std::convert::identity);
    CommandReply::Proposals {
        entries,
        next_index: next.map(|_| first_index + PAGE_LENGTH as u32),
    }
}

pub fn describe_block(state: &State, block: BlockId, judged_at_ms: u64) -> CommandReply {
    CommandReply::Block {
        holder: state.trains.get_holder(block),
        detection: state.sensors.read_block(block, judged_at_ms).into(),
        closure: state.restrictions.find_closure(block, None),
        speed_limit_kmh: state.restrictions.find_speed_limit(block),
        is_stopped: state.restrictions.is_stopped(block),
    }
}
