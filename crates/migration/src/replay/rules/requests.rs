//! Checks a train's request, and commits it if it passes (rules 4 to 6 and 29).

use crate::replay::authority::{
    AuthorityEnd, BlockId, Layout, MAX_PATH_LENGTH, Request, RequestRefusal, SegmentId, TrainId,
};
use smallvec::SmallVec;

use super::borders::{enters_area, leaves_area};
use super::extension::{AcceptedMove, MoveKind};
use super::obstacles::TrainView;
use super::sensors::Reading;
use super::state::{Change, State};
use super::trains::{Train, list_blocks};

/// A request that has passed all checks.
pub enum AcceptedRequest<'a> {
    Registration(&'a [SegmentId]),
    Deregistration,
    /// A border request with an empty path that is no deregistration, and its unused segments.
    Departure(&'a [SegmentId]),
    /// With the unused segments.
    Move(AcceptedMove<'a>, &'a [SegmentId]),
}

type Plan<'a> = Result<AcceptedRequest<'a>, RequestRefusal>;

pub fn plan_request<'a>(state: &State, train: TrainId, request: &'a Request) -> Plan<'a> {
    let record = state.trains.get_record(train);
    let path = request.get_path();
    if !record.is_active() {
        return Err(RequestRefusal::TrainRemoved);
    }
    if path.len() > MAX_PATH_LENGTH {
        return Err(RequestRefusal::PathTooLong);
    }
    let (kind, marks) = match *request {
        Request::Register { .. } => return plan_registration(state, train, record, path),
        Request::Move { marks, .. } => (MoveKind::Move, marks),
        Request::Enter { marks, .. } => (MoveKind::Enter, marks),
        Request::Claim { marks, .. } => (MoveKind::Claim, marks),
        Request::Wait { marks, .. } => (MoveKind::Wait, marks),
        Request::Release { ref unused, .. } if path.is_empty() => {
            return Ok(AcceptedRequest::Departure(unused));
        }
        Request::Release { .. } => (MoveKind::Enter, 0),
        Request::Deregister => return Ok(AcceptedRequest::Deregistration),
    };
    let allows_borders = kind != MoveKind::Move;
    match (record.is_registered(), path.is_empty()) {
        (false, _) if !allows_borders => Err(RequestRefusal::NotRegistered),
        (false, true) => Ok(AcceptedRequest::Departure(&[])),
        (true, true) => Ok(AcceptedRequest::Deregistration),
        (_, false) => {
            let layout = &state.configuration.layout;
            let blocks = validate_path(state, path, allows_borders)?;
            let retained_count = count_retained(layout, record, path, &blocks, allows_borders)?;
            Ok(AcceptedRequest::Move(
                AcceptedMove {
                    kind,
                    train,
                    path,
                    marks,
                    retained_count,
                },
                request.get_unused_segments(),
            ))
        }
    }
}

pub fn commit_request(
    state: &mut State,
    train: TrainId,
    judged_at_ms: u64,
    request: AcceptedRequest,
) -> AuthorityEnd {
    state.trains.record_confirmation(train);
    let (layout, time_ms) = (&state.configuration.layout, state.time_ms);
    match request {
        AcceptedRequest::Registration(path) => {
            state.trains.replace_path(train, path, &[], time_ms);
            state.tickets.remove_ticket(layout, train);
            for block in list_blocks(layout, path) {
                // Rank 0 overtakes no ticket.
                state.record_grant(train, block, 0);
                state.switches.clear_command_positions(block);
            }
            AuthorityEnd::PathEnd
        }
        AcceptedRequest::Deregistration => {
            state.commit_change(Change::ReplaceTrain(train, Train::default()));
            state.commit_change(Change::DequeueTrain(train));
            AuthorityEnd::PathEnd
        }
        AcceptedRequest::Departure(unused) => {
            state.tickets.remove_ticket(layout, train);
            retain_path(state, train, &[], unused);
            AuthorityEnd::PathEnd
        }
        AcceptedRequest::Move(request, unused) => {
            // The extension is computed from the state after the releases.
            retain_path(
                state,
                train,
                &request.path[..request.retained_count],
                unused,
            );
            if let Some(order) = state.trains.get_record(train).yield_order
                && request.has_run_into(state, order.block)
            {
                state.trains.replace_yield_order(train, None);
            }
            let extension = request.plan_extension(state, judged_at_ms);
            request.commit_extension(state, &extension, judged_at_ms)
        }
    }
}

/// Releases the blocks of `train` outside `path`.
fn retain_path(state: &mut State, train: TrainId, path: &[SegmentId], unused: &[SegmentId]) {
    let held_path = &state.trains.get_record(train).path;
    (state.switches).record_releases(&state.configuration.layout, held_path, path);
    state
        .trains
        .replace_path(train, path, unused, state.time_ms);
}

/// Returns the blocks of `path`, which has at most [`MAX_PATH_LENGTH`] segments, if it is valid.
fn validate_path(
    state: &State,
    path: &[SegmentId],
    allows_borders: bool,
) -> Result<SmallVec<[BlockId; 32]>, RequestRefusal> {
    let layout = &state.configuration.layout;
    let find_index = |first_index: usize, is_invalid: &dyn Fn(usize) -> bool| {
        (first_index..path.len())
            .find(|&index| is_invalid(index))
            .map(|index| index as u8)
    };
    let is_unknown = |index: usize| {
        !layout.contains_segment(path[index])
            || state
                .successions
                .is_retired(layout.segment_block(path[index]))
    };
    if let Some(index) = find_index(0, &is_unknown) {
        return Err(RequestRefusal::UnknownSegment { index });
    }
    let is_disconnected = |index: usize| {
        let (previous, next) = (path[index - 1], path[index]);
        layout.segment_exit(previous) != layout.segment_entry(next)
            && !(allows_borders && leaves_area(layout, previous) && enters_area(layout, next))
    };
    if let Some(index) = find_index(1, &is_disconnected) {
        return Err(RequestRefusal::Disconnected { index });
    }
    let blocks = list_blocks(layout, path);
    if let Some(index) = find_index(1, &|index| blocks[..index].contains(&blocks[index])) {
        return Err(RequestRefusal::RepeatedBlock { index });
    }
    Ok(blocks)
}

fn plan_registration<'a>(
    state: &State,
    train: TrainId,
    record: &Train,
    path: &'a [SegmentId],
) -> Plan<'a> {
    if record.is_registered() {
        return Err(RequestRefusal::AlreadyRegistered);
    }
    if path.is_empty() {
        return Err(RequestRefusal::EmptyPath);
    }
    let view = TrainView::new(state, train);
    for (&segment, block) in path.iter().zip(validate_path(state, path, true)?) {
        if let Some(holder) = view.find_rival(segment) {
            return Err(RequestRefusal::BlockHeld { block, holder });
        }
        if let Some(id) = view.find_closure(block) {
            return Err(RequestRefusal::BlockClosed { block, id });
        }
        // `Occupied` does not depend on the time at which the request is judged.
        if record.find_passage(block).is_none()
            && state.sensors.read_block(block, state.time_ms) != Reading::Occupied
        {
            return Err(RequestRefusal::BlockNotOccupied { block });
        }
    }
    Ok(AcceptedRequest::Registration(path))
}

/// Returns `k` of rule 6. It reads the train's own record, not the holder index.
fn count_retained(
    layout: &Layout,
    record: &Train,
    path: &[SegmentId],
    blocks: &[BlockId],
    allows_borders: bool,
) -> Result<usize, RequestRefusal> {
    let held_blocks = list_blocks(layout, &record.path);
    let is_held = |block: &BlockId| held_blocks.contains(block);
    let retained_count = blocks.iter().take_while(|block| is_held(block)).count();
    if retained_count == 0 && !(allows_borders && enters_area(layout, path[0])) {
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
