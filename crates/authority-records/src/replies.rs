//! Read-only descriptions of the state (rule 9 and the queries).

use std::collections::BTreeSet;

use vumara_authority::{
    BlockId, CLAMP_SPEED_KMH, CommandHeader, CommandReply, Detection, HeldBlock,
    MAX_PASSAGE_SPEED_KMH, Outcome, Proposal, ReasonEntry, RestrictionDetails, RestrictionId,
    RestrictionKind, RestrictionRecord, RestrictionSummary, TrainDetails, TrainEntry, TrainId,
    TrainReply, TrainStatus, build_page,
};

use crate::restrictions::split_restriction;
use crate::state::State;
use crate::tickets::iter_awaited_blocks;
use crate::trains::Train;

pub fn build_train_reply(
    state: &State,
    train: TrainId,
    judged_at_ms: u64,
    outcome: Outcome,
    mut authority: Vec<HeldBlock>,
) -> TrainReply {
    let record = state.trains.get_record(train);
    let mut unconfirmed_mask = 0;
    let describe_segment = |(index, &segment): (usize, _)| {
        let block = state.configuration.layout.segment_block(segment);
        let detection = state.sensors.read_block(block, judged_at_ms).into();
        if detection == Detection::Unknown && state.sensors.is_clear(block, state.time_ms) {
            unconfirmed_mask |= 1 << index;
        }
        let mut held_block = HeldBlock {
            segment,
            detection,
            speed_limit_kmh: state.restrictions.find_speed_limit(block),
            is_stopped: state.restrictions.find_block_stop(block).is_some(),
            is_on_sight: detection == Detection::Unknown && record.has_permit(block),
        };
        if detection == Detection::Occupied && record.has_permit(block) {
            lower_speed_limit(&mut held_block, MAX_PASSAGE_SPEED_KMH);
        }
        if let Some(passage) = record.find_passage(block) {
            lower_speed_limit(&mut held_block, passage.speed_kmh);
            held_block.is_on_sight = true;
        }
        if let Some(speed_kmh) = state.configuration.layout.segment_line_speed_kmh(segment) {
            lower_speed_limit(&mut held_block, speed_kmh);
        }
        if let Some(view) = state.switches.find_controlled_segment(block, segment) {
            if view.needs_clamped_switch() {
                lower_speed_limit(&mut held_block, CLAMP_SPEED_KMH);
            }
            if !view.is_proven(state.time_ms, judged_at_ms) {
                let is_proof_old = view.is_proven(state.time_ms, state.time_ms);
                let is_unconfirmed = is_proof_old
                    && state.sensors.is_clear(block, state.time_ms)
                    && !record.has_permit(block)
                    && record.find_passage(block).is_none();
                if is_unconfirmed {
                    unconfirmed_mask |= 1 << index;
                    held_block.detection = Detection::Unknown;
                } else {
                    if is_proof_old && detection == Detection::Occupied && !held_block.is_stopped {
                        unconfirmed_mask |= 1 << index;
                    }
                    held_block.is_stopped = true;
                }
            }
        }
        held_block
    };
    authority.clear();
    authority.extend(record.path.iter().enumerate().map(describe_segment));
    TrainReply {
        outcome,
        is_removed: !record.is_active(),
        stop_order: state.restrictions.find_stop_order(train),
        authority,
        unconfirmed_mask,
    }
}

fn lower_speed_limit(held_block: &mut HeldBlock, speed_kmh: u16) {
    let limit_kmh = held_block.speed_limit_kmh.unwrap_or(u16::MAX);
    held_block.speed_limit_kmh = Some(limit_kmh.min(speed_kmh));
}

/// Returns the detection of `block` for a command with `header` (rule 2.4).
fn read_detection(state: &State, header: &CommandHeader, block: BlockId) -> Detection {
    let judged_at_ms = header.detection_timestamp_ms.max(state.time_ms);
    state.sensors.read_block(block, judged_at_ms).into()
}

pub fn summarize_restriction(
    state: &State,
    header: &CommandHeader,
    record: &RestrictionRecord,
) -> RestrictionSummary {
    let (kind, blocks) = split_restriction(&record.restriction);
    let mut existing_blocks = blocks
        .iter()
        .filter(|&&block| state.contains_block(block))
        .peekable();
    let is_free = |&block| {
        state.find_holder(block).is_none()
            && read_detection(state, header, block) == Detection::Clear
    };
    let may_enter = |train| {
        (state.trains.get_record(train).passages.iter()).any(|passage| {
            passage.closure == Some(record.id) && blocks.binary_search(&passage.block).is_ok()
        })
    };
    RestrictionSummary {
        id: record.id,
        owner: record.owner,
        kind,
        block_count: blocks.len() as u16,
        is_in_force: kind != RestrictionKind::Closure
            || (existing_blocks.peek().is_some()
                && existing_blocks.all(is_free)
                && !state.trains.iter_exempt_trains(record.id).any(may_enter)),
    }
}

fn build_restriction_page<Entry>(
    state: &State,
    header: &CommandHeader,
    first_id: RestrictionId,
    build_entry: impl Fn(RestrictionSummary, &RestrictionRecord) -> Entry,
) -> (Vec<Entry>, Option<RestrictionId>) {
    let records = state.restrictions.iter_records(first_id);
    build_page(records.map(|record| (record.id, record)), |_, record| {
        build_entry(summarize_restriction(state, header, record), record)
    })
}

pub fn list_restrictions(
    state: &State,
    header: &CommandHeader,
    first_id: RestrictionId,
) -> CommandReply {
    let (entries, next_id) = build_restriction_page(state, header, first_id, |summary, _| summary);
    CommandReply::Restrictions { entries, next_id }
}

pub fn list_reasons(
    state: &State,
    header: &CommandHeader,
    first_id: RestrictionId,
) -> CommandReply {
    let (entries, next_id) =
        build_restriction_page(state, header, first_id, |summary, record| ReasonEntry {
            summary,
            reason: state.texts.get_reason(record.id).to_owned(),
        });
    CommandReply::Reasons { entries, next_id }
}

pub fn list_restriction_details(
    state: &State,
    header: &CommandHeader,
    first_id: RestrictionId,
) -> CommandReply {
    let (entries, next_id) = build_restriction_page(state, header, first_id, |summary, record| {
        RestrictionDetails {
            summary,
            serial: record.creation.serial,
            reason: state.texts.get_reason(record.id).to_owned(),
        }
    });
    CommandReply::RestrictionDetails { entries, next_id }
}

pub fn list_trains(state: &State, first_train: TrainId) -> CommandReply {
    let trains = (first_train.0..state.configuration.train_count).map(TrainId);
    let records = trains.map(|train| (train, state.trains.get_record(train)));
    let (entries, next_train) = build_page(records, |train, record| TrainEntry {
        train,
        name: state.texts.get_name(train).to_owned(),
        record: record.to_record(),
        passage_count: record.passages.len() as u8,
    });
    CommandReply::Trains {
        entries,
        next_train,
    }
}

pub fn list_proposals(state: &State, header: &CommandHeader, first_index: u32) -> CommandReply {
    let proposals = (0..)
        .zip(state.proposals.iter_all_live(state.time_ms))
        .skip(first_index as usize);
    let (entries, next_index) =
        build_page(proposals, |_, (dispatcher, (command, &expires_at_ms))| {
            Proposal {
                dispatcher,
                command: command.clone(),
                expires_at_ms: header.label_expiry(expires_at_ms),
            }
        });
    CommandReply::Proposals {
        entries,
        next_index,
    }
}

/// Returns `None` unless the status is `Removing`.
pub fn compute_remaining_wait(state: &State, record: &Train) -> Option<u64> {
    let TrainStatus::Removing { since_counted_ms } = record.status else {
        return None;
    };
    let elapsed_ms = state.counted_time_ms.saturating_sub(since_counted_ms);
    let wait_ms = state.configuration.parameters.removal_wait_ms;
    Some(wait_ms.saturating_sub(elapsed_ms))
}

pub fn describe_train(state: &State, train: TrainId, record: &Train) -> TrainDetails {
    let removal = state
        .history
        .find_removal(train)
        .filter(|_| !record.is_active());
    let mut details = TrainDetails {
        record: record.to_record(),
        remaining_wait_ms: compute_remaining_wait(state, record).unwrap_or(0),
        removal_serial: removal.map(|creation| creation.serial),
        yield_order: record.yield_order,
        awaited_blocks: Vec::new(),
        queue_position: 0,
    };
    if let Some(ticket) = state.tickets.find_ticket(train, state.time_ms) {
        details.awaited_blocks = iter_awaited_blocks(&state.configuration.layout, ticket).collect();
        let earlier_trains: BTreeSet<_> = (details.awaited_blocks.iter())
            .flat_map(|&block| {
                state
                    .tickets
                    .iter_older(block, ticket.number, state.time_ms)
            })
            .map(|older| older.train)
            .collect();
        details.queue_position = 1 + earlier_trains.len() as u32;
    }
    details
}

pub fn describe_block(state: &State, header: &CommandHeader, block: BlockId) -> CommandReply {
    CommandReply::Block {
        holder: state.find_holder(block),
        detection: read_detection(state, header, block),
        closure: state.restrictions.find_closure(block, None),
        speed_limit_kmh: state.restrictions.find_speed_limit(block),
        is_stopped: state.restrictions.find_block_stop(block).is_some(),
    }
}
