//! Joins the areas' permissions.

use vumara_authority::HeldBlock;
use vumara_layout::{AreaId, NetworkSegment};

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

impl Planner {
    /// Returns the blocks on which the train may move, from its rear forward. It must brake if there
    /// are none.
    ///
    /// `is_occupying` tells whether any part of the train is on a segment. `find_permission` takes a
    /// segment and the path beyond the train's front. It returns `None` for a segment that the client
    /// of its area does not rely on, or whose lifetime has lapsed.
    pub fn get_permitted_blocks(
        &self,
        now_us: u64,
        is_occupying: impl Fn(NetworkSegment) -> bool,
        find_permission: impl Fn(NetworkSegment, &[NetworkSegment]) -> Option<AreaPermission>,
    ) -> Vec<PermittedBlock> {
        // An area that is only slower than the first may be about to show a stop.
        if self.areas.iter().any(|state| !state.has_answered)
            && (self.first_answer_us).is_none_or(|it| now_us < it + SILENCE_TIMEOUT_US)
        {
            return Vec::new();
        }
        let path = &self.path;
        let (None, Some(rear_index)) = (
            self.find_stopping_area(),
            path.iter().position(|&it| is_occupying(it)),
        ) else {
            return Vec::new();
        };
        let occupied = (rear_index..path.len()).take_while(|&index| is_occupying(path[index]));
        let front_index = occupied.last().unwrap_or(rear_index);
        let mut blocks = Vec::new();
        let mut end = rear_index;
        for (index, &NetworkSegment { area, segment }) in path.iter().enumerate().skip(rear_index) {
            let usable = self.get_area(area).find_usable_block(segment);
            let permission =
                usable.and_then(|_| find_permission(path[index], &path[front_index + 1..]));
            let held = match permission {
                Some(it) if index <= front_index || it.is_passable => Some(it.held),
                None if index < front_index => usable.copied(),
                _ => break,
            };
            end = index + 1;
            blocks.extend(held.map(|held| PermittedBlock {
                area,
                held: HeldBlock { segment, ..held },
            }));
        }
        if end <= front_index || blocks.iter().any(|block| block.held.is_stopped) {
            return Vec::new();
        }
        if (path.get(end)).is_some_and(|next| next.area != path[end - 1].area) {
            let is_marked = |index: &usize| self.marks.unwrap_or(0) >> index & 1 == 1;
            let cut_count = (front_index..end).rfind(is_marked).map(|it| end - 1 - it);
            blocks.truncate(blocks.len() - cut_count.unwrap_or(0));
        }
        blocks
    }
}
