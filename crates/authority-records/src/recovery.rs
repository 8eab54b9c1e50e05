//! Begins an epoch with all trains stopped (rule 28).

use std::collections::BTreeSet;

use vumara_authority::{BlockId, Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId};

use crate::serials::allocate_serial;
use crate::state::{Change, State};

pub fn begin_epoch(state: &mut State, recovery: Recovery) {
    state.next_serial.epoch = recovery.epoch;
    state.min_command_ms = state.time_ms.saturating_add(1);
    state.proposals.delete_all();
    state
        .switches
        .begin_epoch(recovery.may_have_lost_answers, || {
            allocate_serial(&mut state.next_serial)
        });
    fence_blocks(state, recovery.fence_duration_ms);

    let layout = &state.configuration.layout;
    let mut stops = vec![(Restriction::StopAll, Recovery::STOP_REASON)];
    for train in (0..state.configuration.train_count).map(TrainId) {
        state.tickets.remove_ticket(layout, train);
        if !recovery.may_have_lost_answers {
            continue;
        }
        let mut record = state.trains.get_record(train).clone();
        record.is_unconfirmed = record.is_registered();
        record.withdraw_permit(layout);
        record.withdraw_passages(layout);
        let mut blocks: BTreeSet<_> = record
            .passages
            .iter()
            .map(|passage| passage.block)
            .collect();
        blocks.extend(&record.permit);
        if !blocks.is_empty() {
            let blocks = Vec::from_iter(blocks);
            stops.push((
                Restriction::StopBlocks { blocks },
                Recovery::ON_SIGHT_REASON,
            ));
        }
        state.trains.replace_record(train, record, state.time_ms);
    }

    let unused_ids = (0..=u32::MAX)
        .rev()
        .map(RestrictionId)
        .filter(|&id| state.restrictions.find_record(id).is_none());
    for ((restriction, reason), id) in Vec::from_iter(stops.into_iter().zip(unused_ids)) {
        let record = RestrictionRecord {
            id,
            owner: Recovery::OWNER,
            restriction,
            creation: state.build_creation(None, false),
        };
        state.commit_change(Change::InsertRestriction(record, reason.to_owned()));
    }
}

fn fence_blocks(state: &mut State, duration_ms: u64) {
    state.fences.duration_ms = duration_ms;
    for block in (0..state.configuration.layout.block_count()).map(BlockId) {
        if state.contains_block(block) {
            state.fences.insert_fence(block, None);
        }
        if state.sensors.is_clear(block, state.time_ms) {
            state.sensors.store_disturbed(block);
        }
    }
}
