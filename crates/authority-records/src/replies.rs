//! Read-only descriptions of the state (rule 9 and the queries).

use vumara_authority::{
    BlockId, CommandReply, Detection, HeldBlock, Outcome, PAGE_LENGTH, RestrictionId,
    RestrictionKind, RestrictionRecord, RestrictionSummary, TrainId, TrainReply,
};

use crate::restrictions::split_restriction;
use crate::state::State;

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
        HeldBlock {
            segment,
            detection,
            speed_limit_kmh: state.restrictions.find_speed_limit(block),
            is_stopped: state.restrictions.is_stopped(block),
            is_on_sight: detection == Detection::Unknown && record.has_permit(block),
        }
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

pub fn list_restrictions(state: &State, first_id: RestrictionId) -> CommandReply {
    let mut records = state.restrictions.iter_records(first_id);
    let page = records.by_ref().take(PAGE_LENGTH);
    CommandReply::Restrictions {
        entries: page
            .map(|record| summarize_restriction(state, record))
            .collect(),
        next_id: records.next().map(|record| record.id),
    }
}

pub fn describe_block(state: &State, block: BlockId, judged_at_ms: u64) -> CommandReply {
    CommandReply::Block {
        holder: state.trains.get_holder(block),
        detection: state.sensors.read_block(block, judged_at_ms).into(),
        closure: state.restrictions.find_closure(block),
        speed_limit_kmh: state.restrictions.find_speed_limit(block),
        is_stopped: state.restrictions.is_stopped(block),
    }
}
