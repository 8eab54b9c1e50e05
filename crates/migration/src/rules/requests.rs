//! Computes a train's next record from its request (rules 4 to 8, 20 and 21).

use crate::authority::{
    AuthorityEnd, BlockId, Layout, MAX_PATH_LENGTH, Obstacle, Request, RequestRefusal, SegmentId,
    TrainId,
};
use smallvec::SmallVec;

use super::sensors::Reading;
use super::state::State;
use super::trains::{Train, list_blocks, subtract_paths};

/// The train's next record and the end of its authority, or a refusal.
type Plan = Result<(Train, AuthorityEnd), RequestRefusal>;

pub fn plan_request(state: &State, train: TrainId, judged_at_ms: u64, request: &Request) -> Plan {
    let record = state.trains.get_record(train);
    let (Request::Register { path } | Request::Move { path, .. }) = request;
    if !record.is_active() {
        return Err(RequestRefusal::TrainRemoved);
    }
    if path.len() > MAX_PATH_LENGTH {
        return Err(RequestRefusal::PathTooLong);
    }
    match (request, record.is_registered(), path.is_empty()) {
        (Request::Register { .. }, true, _) => Err(RequestRefusal::AlreadyRegistered),
        (Request::Register { .. }, false, true) => Err(RequestRefusal::EmptyPath),
        (Request::Register { .. }, false, false) => plan_registration(state, train, record, path),
        (Request::Move { .. }, false, _) => Err(RequestRefusal::NotRegistered),
        (Request::Move { .. }, true, true) => Ok((Train::default(), AuthorityEnd::PathEnd)),
        (Request::Move { marks, .. }, true, false) => {
            plan_move(state, train, record, judged_at_ms, path, *marks)
        }
    }
}

/// Returns the blocks of `path`, which has at most [`MAX_PATH_LENGTH`] segments, if it is valid.
fn validate_path(
    layout: &Layout,
    path: &[SegmentId],
) -> Result<SmallVec<[BlockId; 32]>, RequestRefusal> {
    let find_index = |first_index: usize, is_invalid: &dyn Fn(usize) -> bool| {
        (first_index..path.len())
            .find(|&index| is_invalid(index))
            .map(|index| index as u8)
    };
    if let Some(index) = find_index(0, &|index| !layout.contains_segment(path[index])) {
        return Err(RequestRefusal::UnknownSegment { index });
    }
    let is_disconnected =
        |index: usize| layout.segment_exit(path[index - 1]) != layout.segment_entry(path[index]);
    if let Some(index) = find_index(1, &is_disconnected) {
        return Err(RequestRefusal::Disconnected { index });
    }
    let blocks = list_blocks(layout, path);
    if let Some(index) = find_index(1, &|index| blocks[..index].contains(&blocks[index])) {
        return Err(RequestRefusal::RepeatedBlock { index });
    }
    Ok(blocks)
}

fn plan_registration(state: &State, train: TrainId, before: &Train, path: &[SegmentId]) -> Plan {
    let layout = &*state.configuration.layout;
    for block in validate_path(layout, path)? {
        if let Some(holder) = find_other_holder(state, train, block) {
            return Err(RequestRefusal::BlockHeld { block, holder });
        }
        let passage = before.find_passage(block);
        let exemption = passage.and_then(|passage| passage.closure);
        if let Some(id) = state.restrictions.find_closure(block, exemption) {
            return Err(RequestRefusal::BlockClosed { block, id });
        }
        // `Occupied` does not depend on the time at which the request is judged.
        if passage.is_none() && state.sensors.read_block(block, state.time_ms) != Reading::Occupied
        {
            return Err(RequestRefusal::BlockNotOccupied { block });
        }
    }
    Ok((
        build_next_record(layout, before, path),
        AuthorityEnd::PathEnd,
    ))
}

fn plan_move(
    state: &State,
    train: TrainId,
    before: &Train,
    judged_at_ms: u64,
    path: &[SegmentId],
    marks: u64,
) -> Plan {
    let layout = &*state.configuration.layout;
    let blocks = validate_path(layout, path)?;
    let retained_count = count_retained(layout, before, path, &blocks)?;

    let mut granted_count = retained_count;
    let mut obstruction = None;
    for (index, &block) in blocks.iter().enumerate().skip(retained_count) {
        if let Some(obstacle) = find_obstacle(state, train, before, block, judged_at_ms) {
            obstruction = Some(AuthorityEnd::Obstructed { block, obstacle });
            break;
        }
        if marks & (1 << index) != 0 {
            granted_count = index + 1;
        }
    }
    let end = obstruction.unwrap_or(if granted_count == path.len() {
        AuthorityEnd::PathEnd
    } else {
        AuthorityEnd::Unmarked
    });

    Ok((
        build_next_record(layout, before, &path[..granted_count]),
        end,
    ))
}

/// Returns the record of a train whose path becomes `path`.
fn build_next_record(layout: &Layout, before: &Train, path: &[SegmentId]) -> Train {
    let mut after = Train {
        status: before.status,
        path: SmallVec::from_slice(path),
        ..Train::default()
    };
    if before.permit.is_empty() && before.passages.is_empty() {
        return after;
    }
    after.permit.clone_from(&before.permit);
    after.passages.clone_from(&before.passages);
    for released in subtract_paths(layout, &before.path, path) {
        after.permit.retain(|&block| block != released);
        after.passages.retain(|passage| passage.block != released);
    }
    let held_blocks = list_blocks(layout, path);
    for passage in &mut after.passages {
        passage.is_handover &= !held_blocks.contains(&passage.block);
    }
    after
}

/// Returns `k` of rule 6. It reads the train's own record, not the holder index.
fn count_retained(
    layout: &Layout,
    record: &Train,
    path: &[SegmentId],
    blocks: &[BlockId],
) -> Result<usize, RequestRefusal> {
    let held_blocks = list_blocks(layout, &record.path);
    let is_held = |block: &BlockId| held_blocks.contains(block);
    let retained_count = blocks.iter().take_while(|block| is_held(block)).count();
    if retained_count == 0 {
        return Err(RequestRefusal::FirstBlockNotHeld);
    }
    if let Some(index) = (retained_count..blocks.len()).find(|&index| is_held(&blocks[index])) {
        return Err(RequestRefusal::HeldBlockAfterGap { index: index as u8 });
    }
    let is_mismatch = |segment: &SegmentId| {
        !record.path.contains(segment) && !record.path.contains(&layout.segment_reverse(*segment))
    };
    match path[..retained_count].iter().position(is_mismatch) {
        Some(index) => Err(RequestRefusal::SegmentMismatch { index: index as u8 }),
        None => Ok(retained_count),
    }
}

fn find_other_holder(state: &State, train: TrainId, block: BlockId) -> Option<TrainId> {
    state
        .trains
        .get_holder(block)
        .filter(|&holder| holder != train)
}

fn find_obstacle(
    state: &State,
    train: TrainId,
    record: &Train,
    block: BlockId,
    judged_at_ms: u64,
) -> Option<Obstacle> {
    if let Some(holder) = find_other_holder(state, train, block) {
        return Some(Obstacle::Held { holder });
    }
    let passage = record.find_passage(block);
    let exemption = passage.and_then(|passage| passage.closure);
    if let Some(id) = state.restrictions.find_closure(block, exemption) {
        return Some(Obstacle::Closed { id });
    }
    match state.sensors.read_block(block, judged_at_ms) {
        Reading::Occupied | Reading::Unknown if passage.is_some() => None,
        Reading::Occupied => Some(Obstacle::Occupied),
        Reading::Unknown => (!record.has_permit(block)).then_some(Obstacle::Unknown),
        Reading::Clear { date_ms } => {
            let released_at_ms = state.trains.get_release_time(block)?;
            (date_ms <= released_at_ms).then_some(Obstacle::AwaitingClear)
        }
    }
}
