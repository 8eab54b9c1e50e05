//! Checks and commits a change of the configuration (rule 27).

use std::collections::BTreeMap;

use crate::replay::authority::{
    ChangeRefusal, Configuration, DispatcherId, MAX_INHERITED_BLOCK_COUNT,
    MAX_STORED_RESTRICTION_BLOCK_COUNT, Parameters, RestrictionId, Succession, TrainId,
};

use super::restrictions::{Inheritance, split_restriction};
use super::state::State;
use super::switches::SwitchStore;
use super::tickets::iter_awaited_blocks;
use super::withholdings::WithholdingStore;

type Inheritances = BTreeMap<RestrictionId, Inheritance>;

/// Runs the five checks, and returns what each affected restriction inherits.
pub fn plan_reconfiguration(
    state: &State,
    next: &Configuration,
    successions: &[Succession],
) -> Result<Inheritances, ChangeRefusal> {
    let newly_retired = (successions.iter())
        .map(|succession| succession.retired)
        .filter(|&block| state.contains_block(block));
    for block in newly_retired.clone() {
        if state.restrictions.find_closure(block, None).is_none() {
            return Err(ChangeRefusal::BlockNotClosed { block });
        }
    }
    for block in newly_retired {
        if let Some(holder) = state.find_holder(block) {
            return Err(ChangeRefusal::BlockHeld { block, holder });
        }
    }
    let inheritances = plan_inheritances(state, successions)?;
    if exceeds_quotas(state, &next.parameters) {
        return Err(ChangeRefusal::QuotaExceeded);
    }
    Ok(inheritances)
}

fn plan_inheritances(
    state: &State,
    successions: &[Succession],
) -> Result<Inheritances, ChangeRefusal> {
    let mut inheritances = Inheritances::new();
    let mut inherited_count = 0;
    for succession in successions {
        for id in state.restrictions.iter_covering(succession.retired) {
            inherited_count += 1 + succession.successors.len();
            if inherited_count > MAX_INHERITED_BLOCK_COUNT {
                return Err(ChangeRefusal::TooManyInheritedBlocks);
            }
            let inheritance = inheritances.entry(id).or_default();
            inheritance.added_blocks.extend(&succession.successors);
            if succession.is_complete {
                inheritance.removed_blocks.push(succession.retired);
            }
        }
    }
    for (&id, inheritance) in &mut inheritances {
        inheritance.added_blocks.sort_unstable();
        inheritance.added_blocks.dedup();
        let record = state.restrictions.find_record(id);
        let block_count = record.map_or(0, |record| split_restriction(&record.restriction).1.len());
        if block_count + inheritance.added_blocks.len() - inheritance.removed_blocks.len()
            > MAX_STORED_RESTRICTION_BLOCK_COUNT
        {
            return Err(ChangeRefusal::RestrictionTooLarge { id });
        }
    }
    Ok(inheritances)
}

fn exceeds_quotas(state: &State, parameters: &Parameters) -> bool {
    (0..state.configuration.dispatcher_count)
        .map(DispatcherId)
        .any(|dispatcher| {
            let proposal_count = state.proposals.iter_live(dispatcher, state.time_ms).count();
            state.restrictions.count_owned(dispatcher) > parameters.max_restrictions_per_dispatcher
                || proposal_count > parameters.max_proposals_per_dispatcher as usize
        })
}

pub fn commit_reconfiguration(
    state: &mut State,
    next: &Configuration,
    successions: &[Succession],
    inheritances: &Inheritances,
) {
    let time_ms = state.time_ms;
    let previous = std::mem::replace(&mut state.configuration, next.clone()).parameters;
    if next.parameters.report_max_age_ms > previous.report_max_age_ms
        && let Some(latest_omitted_ms) = time_ms.checked_sub(previous.report_max_age_ms + 1)
    {
        state.trains.raise_release_times(latest_omitted_ms);
    }
    if next.parameters.confirmation_window_ms != previous.confirmation_window_ms {
        state.proposals.delete_all();
    }
    state.sensors.reconfigure(next, time_ms);
    state.trains.reconfigure(next);
    state.tickets.reconfigure(next);
    state.proposals.reconfigure(next);
    state.restrictions.reconfigure(next);
    state.withholdings = WithholdingStore::import(next, &state.withholdings.export(time_ms));
    state.fences.reconfigure(next);
    state.successions.merge_successions(next, successions);
    let mut switch_records = state.switches.export(time_ms);
    switch_records.retain(|record| state.contains_block(record.block));
    state.switches = SwitchStore::import(next, &switch_records);
    for (&id, inheritance) in inheritances {
        state.restrictions.apply_inheritance(id, inheritance);
    }
    if !successions.is_empty() {
        for train in (0..next.train_count).map(TrainId) {
            delete_retired_references(state, train);
        }
    }
}

fn delete_retired_references(state: &mut State, train: TrainId) {
    let layout = &state.configuration.layout;
    let is_retired = |block| state.successions.is_retired(block);
    let mut record = state.trains.get_record(train).clone();
    record.permit.retain(|&block| !is_retired(block));
    record.passages.retain(|passage| !is_retired(passage.block));
    record.yield_order.take_if(|order| is_retired(order.block));
    state.trains.replace_record(train, record, state.time_ms);
    let ticket = state.tickets.find_ticket(train, state.time_ms);
    if ticket.is_some_and(|ticket| iter_awaited_blocks(layout, ticket).any(is_retired)) {
        state.tickets.remove_ticket(layout, train);
    }
}
