//! Decides on which part of its path a train may move, in one cluster or across borders.

use std::ops::Range;

use vumara_authority::HeldBlock;
use vumara_layout::{AreaId, NetworkSegment};

use crate::area::{contains_link, is_same_link};
use crate::{Planner, SILENCE_TIMEOUT_US};

/// What one area's replies and lifetime allow in a block, by rules 11 and 12.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AreaPermission {
    /// The block's limits, with `is_on_sight` as the train must obey it.
    pub held: HeldBlock,
    /// Whether a train that is not in the block yet may enter it.
    pub is_passable: bool,
}

/// A block on which a train may move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PermittedBlock {
    /// Its area.
    pub area: AreaId,
    /// Its segment in the direction of travel, and the limits that the train must obey.
    pub held: HeldBlock,
}

/// Returns the index of the train's front in its path, and the indexes on which it may move, or
/// `None` if it must brake.
///
/// `occupied_indexes` has the index of each segment that the train is on, or `None` for one that is
/// not in the path. `find_permission` takes an index and that of the front. It returns `None`
/// beyond the path, and unless the segment has an unlapsed permission in the path's direction. The rear
/// needs one like the front: an area that no longer answers may have stopped the train.
pub fn find_permitted_range(
    occupied_indexes: impl Iterator<Item = Option<usize>> + Clone,
    find_permission: impl Fn(usize, usize) -> Option<AreaPermission>,
) -> Option<(usize, Range<usize>)> {
    // `None` is the minimum.
    let rear_index = occupied_indexes.clone().min()??;
    let front_index = occupied_indexes.clone().max()??;
    let may_move_in = |index| {
        occupied_indexes.clone().any(|it| it == Some(index))
            && find_permission(index, front_index).is_some_and(|it| !it.held.is_stopped)
    };
    let may_enter =
        |&index: &usize| find_permission(index, front_index).is_some_and(|it| it.is_passable);
    (rear_index..=front_index).all(may_move_in).then(|| {
        let end = front_index + 1 + (front_index + 1..).take_while(may_enter).count();
        (front_index, rear_index..end)
    })
}

impl Planner {
    /// Returns the blocks on which the train may move, from its rear forward. It must brake if there
    /// are none.
    ///
    /// `occupied_segments` are all that any part of the train is on, in either direction.
    /// `find_permission` takes a segment and the path beyond the train's front. It returns `None`
    /// unless that area's permission covers the segment in this direction, and has not lapsed.
    pub fn get_permitted_blocks(
        &self,
        now_us: u64,
        occupied_segments: &[NetworkSegment],
        find_permission: impl Fn(NetworkSegment, &[NetworkSegment]) -> Option<AreaPermission>,
    ) -> Vec<PermittedBlock> {
        // An area that is only slower than the first may be about to show a stop.
        let is_starting = self.areas.iter().any(|state| !state.has_answered)
            && (self.first_answer_us).is_none_or(|it| now_us < it + SILENCE_TIMEOUT_US);
        if is_starting || self.find_stopping_area().is_some() {
            return Vec::new();
        }
        let path = &self.path;
        let find_index = |occupied: &NetworkSegment| {
            (path.iter()).position(|it| {
                it.area == occupied.area && is_same_link(it.segment, occupied.segment)
            })
        };
        let find_permission = |index: usize, front_index: usize| {
            let segment = *path.get(index)?;
            let provisional_segments = &self.get_area(segment.area).provisional_segments;
            find_permission(segment, &path[front_index + 1..])
                .filter(|_| !contains_link(provisional_segments, segment.segment))
        };
        let Some((front_index, mut range)) =
            find_permitted_range(occupied_segments.iter().map(find_index), find_permission)
        else {
            return Vec::new();
        };
        if (path.get(range.end)).is_some_and(|next| next.area != path[range.end - 1].area) {
            let is_marked = |index: &usize| self.marks.unwrap_or(0) >> index & 1 == 1;
            range.end = ((front_index..range.end).rfind(is_marked)).map_or(range.end, |it| it + 1);
        }
        Vec::from_iter(range.map_while(|index| {
            let (area, held) = (path[index].area, find_permission(index, front_index)?.held);
            Some(PermittedBlock { area, held })
        }))
    }
}
