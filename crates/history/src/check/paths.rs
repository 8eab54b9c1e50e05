//! The part of a reply that follows from the request and the train's previous path alone.

use super::Promise;
use vumara_authority::{
    AuthorityEnd, BlockId, Layout, MAX_PATH_LENGTH, Obstacle, Outcome, Request, RequestRefusal,
    SegmentId, TrainId,
};

pub(super) fn get_path(request: &Request) -> &[SegmentId] {
    request.get_path()
}

/// Whether `request` is one of rule 29.
pub(super) fn is_border_request(request: &Request) -> bool {
    !matches!(request, Request::Register { .. } | Request::Move { .. })
}

/// Whether `request` queues for blocks without taking them.
pub(super) fn is_queueing(request: &Request) -> bool {
    matches!(request, Request::Claim { .. } | Request::Wait { .. })
}

fn is_entering(layout: &Layout, segment: SegmentId) -> bool {
    layout.contains_segment(segment)
        && (layout.boundary_border(layout.segment_entry(segment))).is_some()
}

/// Whether rule 29 lets `request` begin with a block that the train neither holds nor has run into.
pub(super) fn starts_at_border(layout: &Layout, request: &Request) -> bool {
    is_border_request(request)
        && (get_path(request).first()).is_some_and(|it| is_entering(layout, *it))
}

/// The lowest marked index of `request` from `start` on.
pub(super) fn find_mark(request: &Request, start: usize) -> Option<usize> {
    let marks = request.get_marks()?;
    (start..get_path(request).len().min(MAX_PATH_LENGTH)).find(|index| is_marked(marks, *index))
}

/// The index of the segment of `path` that is in `block`. `path` may have unknown segments.
pub(super) fn find_block(layout: &Layout, path: &[SegmentId], block: BlockId) -> Option<usize> {
    let is_in_block =
        |it: &SegmentId| layout.contains_segment(*it) && layout.segment_block(*it) == block;
    path.iter().position(is_in_block)
}

pub(super) fn list_blocks(layout: &Layout, path: &[SegmentId]) -> Vec<BlockId> {
    path.iter().map(|it| layout.segment_block(*it)).collect()
}

pub(super) fn is_marked(marks: u64, index: usize) -> bool {
    marks >> index & 1 == 1
}

/// Returns how many leading segments of the request a train that holds `held` retains, or the
/// refusal that it must get whatever the state of the track.
pub(super) fn count_retained(
    layout: &Layout,
    held: &[SegmentId],
    request: &Request,
) -> Result<usize, RequestRefusal> {
    let path = get_path(request);
    let is_registration = matches!(request, Request::Register { .. });
    match (is_registration, held.is_empty()) {
        _ if path.len() > MAX_PATH_LENGTH => return Err(RequestRefusal::PathTooLong),
        (true, false) => return Err(RequestRefusal::AlreadyRegistered),
        (false, true) if !is_border_request(request) => return Err(RequestRefusal::NotRegistered),
        (true, true) if path.is_empty() => return Err(RequestRefusal::EmptyPath),
        _ => {}
    }
    let find_index = |start: usize, predicate: &dyn Fn(usize) -> bool| {
        (start..path.len())
            .find(|index| predicate(*index))
            .map(|index| index as u8)
    };
    if let Some(index) = find_index(0, &|it| {
        !layout.contains_segment(path[it]) || layout.is_retired(layout.segment_block(path[it]))
    }) {
        return Err(RequestRefusal::UnknownSegment { index });
    }
    let is_return = |it: usize| {
        !matches!(request, Request::Move { .. })
            && is_entering(layout, layout.segment_reverse(path[it - 1]))
            && is_entering(layout, path[it])
    };
    let is_gap = |it: usize| {
        layout.segment_exit(path[it - 1]) != layout.segment_entry(path[it]) && !is_return(it)
    };
    if let Some(index) = find_index(1, &is_gap) {
        return Err(RequestRefusal::Disconnected { index });
    }
    let blocks = list_blocks(layout, path);
    if let Some(index) = find_index(1, &|it| blocks[..it].contains(&blocks[it])) {
        return Err(RequestRefusal::RepeatedBlock { index });
    }
    if is_registration || path.is_empty() {
        return Ok(0);
    }
    let find_held = |it: usize| find_block(layout, held, blocks[it]).map(|index| held[index]);
    let count = find_index(0, &|it| find_held(it).is_none()).map_or(path.len(), usize::from);
    if count == 0 && !starts_at_border(layout, request) {
        return Err(RequestRefusal::FirstBlockNotHeld);
    }
    if let Some(index) = find_index(count, &|it| find_held(it).is_some()) {
        return Err(RequestRefusal::HeldBlockAfterGap { index });
    }
    match find_index(0, &|it| {
        find_held(it).is_some_and(|held| held.0 / 2 != path[it].0 / 2)
    }) {
        Some(index) => Err(RequestRefusal::SegmentMismatch { index }),
        None => Ok(count),
    }
}

/// The index of the first segment of `request` that `outcome` does not claim to be free of obstacles.
/// Returns `None` if `outcome` names a block outside the request. `held_count` is the reply's.
pub(super) fn find_obstacle_index(
    layout: &Layout,
    request: &Request,
    outcome: Outcome,
    held_count: usize,
) -> Option<usize> {
    match outcome {
        Outcome::Accepted(
            AuthorityEnd::Obstructed { block, .. }
            | AuthorityEnd::Due { block, .. }
            | AuthorityEnd::Queued { block, .. },
        )
        | Outcome::Refused(
            RequestRefusal::BlockHeld { block, .. }
            | RequestRefusal::BlockClosed { block, .. }
            | RequestRefusal::BlockNotOccupied { block },
        ) => find_block(layout, get_path(request), block),
        Outcome::Accepted(_) if is_queueing(request) => {
            Some(find_mark(request, held_count).map_or(held_count, |index| index + 1))
        }
        Outcome::Accepted(_) => Some(get_path(request).len()),
        _ => Some(0),
    }
}

/// Checks that a train that held `held` can get `outcome` and the path `granted` for `request`,
/// which is `None` for an open. Returns how many leading segments it already held, or `None` if the
/// outcome did not depend on any block.
pub(super) fn check_transition(
    layout: &Layout,
    held: &[SegmentId],
    request: Option<&Request>,
    outcome: Outcome,
    granted: &[SegmentId],
) -> Result<Option<usize>, (Promise, String)> {
    let require = |condition: bool, promise, reason: &str| match condition {
        true => Ok(()),
        false => Err((promise, reason.to_owned())),
    };
    if !matches!(outcome, Outcome::Accepted(_)) {
        require(
            granted == held,
            Promise::Rules,
            "the path changed without an accepted request",
        )?;
    }
    let is_described = outcome == Outcome::Described;
    require(
        is_described == request.is_none(),
        Promise::Rules,
        "the outcome is for another kind of input",
    )?;
    let Some(request) =
        request.filter(|_| outcome != Outcome::Refused(RequestRefusal::TrainRemoved))
    else {
        return Ok(None);
    };
    let retained_count = match (count_retained(layout, held, request), outcome) {
        (Ok(count), _) => count,
        (Err(expected), Outcome::Refused(refusal)) if expected == refusal => return Ok(None),
        (Err(expected), _) => {
            return Err((Promise::Rules, format!("expected refusal={expected:?}")));
        }
    };
    let path = get_path(request);
    let obstacle_index = find_obstacle_index(layout, request, outcome, granted.len()).ok_or((
        Promise::Justification,
        "the named block is not in the request".into(),
    ))?;
    match (request, outcome) {
        (
            Request::Move { .. }
            | Request::Enter { .. }
            | Request::Claim { .. }
            | Request::Wait { .. }
            | Request::Release { .. },
            Outcome::Accepted(AuthorityEnd::Obstructed {
                obstacle:
                    Obstacle::Held {
                        holder: TrainId::RECALL,
                    },
                ..
            }),
        ) => require(
            granted == &path[..retained_count] && obstacle_index < retained_count,
            Promise::Rules,
            "a recall must keep exactly the retained path, and name one of its blocks",
        )?,
        (Request::Claim { .. } | Request::Wait { .. }, Outcome::Accepted(end)) => {
            require(
                granted == &path[..retained_count],
                Promise::Rules,
                "a claim must keep exactly the retained path",
            )?;
            let is_end_named = match (find_mark(request, retained_count), end) {
                (None, AuthorityEnd::PathEnd) => retained_count == path.len(),
                (None, AuthorityEnd::Unmarked) => retained_count < path.len(),
                (None, _) | (_, AuthorityEnd::PathEnd | AuthorityEnd::Unmarked) => false,
                (Some(_), AuthorityEnd::Ready) => true,
                (
                    Some(_),
                    AuthorityEnd::Due {
                        obstacle: Obstacle::Closed { .. },
                        ..
                    },
                ) => false,
                (Some(_), AuthorityEnd::Queued { obstacle, .. })
                    if !matches!(obstacle, Obstacle::Held { .. }) =>
                {
                    false
                }
                (Some(mark_index), _) => (retained_count..=mark_index).contains(&obstacle_index),
            };
            require(
                is_end_named,
                Promise::Justification,
                "the outcome does not fit the blocks up to the next mark",
            )?;
        }
        (_, Outcome::Accepted(end)) if let Some(marks) = request.get_marks() => {
            let length = granted.len();
            let is_prefix = path.starts_with(granted) && length >= retained_count;
            require(
                is_prefix,
                Promise::Rules,
                "the path is not the retained part of the request with an extension",
            )?;
            let is_end_allowed = length == retained_count || is_marked(marks, length - 1);
            require(
                is_end_allowed,
                Promise::Rules,
                "the extension ends at an unmarked segment",
            )?;
            require(
                obstacle_index >= length,
                Promise::Rules,
                "the obstructed block is in the path",
            )?;
            let is_longest = (length..obstacle_index).all(|index| !is_marked(marks, index));
            require(
                is_longest,
                Promise::Justification,
                "the path ends before a marked segment without an obstacle",
            )?;
            let is_end_named = (end == AuthorityEnd::PathEnd) == (length == path.len())
                && matches!(
                    end,
                    AuthorityEnd::PathEnd
                        | AuthorityEnd::Unmarked
                        | AuthorityEnd::Obstructed { .. }
                );
            require(
                is_end_named,
                Promise::Justification,
                "the outcome does not match the path's length",
            )?;
        }
        (Request::Register { .. }, Outcome::Accepted(end)) => {
            let is_whole = granted == path && end == AuthorityEnd::PathEnd;
            require(
                is_whole,
                Promise::Rules,
                "a registration must take the whole path",
            )?;
        }
        (
            Request::Register { .. },
            Outcome::Refused(
                RequestRefusal::BlockHeld { .. }
                | RequestRefusal::BlockClosed { .. }
                | RequestRefusal::BlockNotOccupied { .. },
            ),
        ) => {}
        _ => return Err((Promise::Justification, "the refusal does not apply".into())),
    }
    Ok(Some(retained_count))
}
