//! The time that the service adds to a switch's movement, between a grant and its permission.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_authority::{BlockId, SegmentId};
use vumara_client::Micros;

use crate::wait_recorder::WaitRecorder;

/// A controlled block of a train's newest reply.
#[derive(Clone, Copy)]
pub(crate) struct HeldSwitchBlock {
    pub(crate) block: BlockId,
    pub(crate) segment: SegmentId,
    /// The reply proves it, and the permission does not end at its entry.
    pub(crate) is_usable: bool,
}

struct Grant {
    block: BlockId,
    segment: SegmentId,
    /// When the train first held it, unless it has been usable since.
    waiting_since_us: Option<Micros>,
    /// A switch has failed, so the wait is for staff, and is not measured.
    has_failure: bool,
}

/// The last uninterrupted time in which a block's switches moved.
#[derive(Clone, Copy)]
struct Movement {
    start_us: Micros,
    end_us: Option<Micros>,
}

pub(crate) struct SwitchGrantTracker {
    /// By train.
    grants: FxHashMap<u32, SmallVec<[Grant; 4]>>,
    movements: FxHashMap<BlockId, Movement>,
    pub(crate) waits: WaitRecorder,
}

/// Returns the start of a wait that ends at `now`, and lacks the part in which the switches moved.
fn subtract_movement(granted_us: Micros, now: Micros, movement: Option<&Movement>) -> Micros {
    let get_overlap_us = |it: &Movement| {
        (it.end_us.unwrap_or(now).min(now)).saturating_sub(it.start_us.max(granted_us))
    };
    granted_us + movement.map_or(0, get_overlap_us)
}

impl SwitchGrantTracker {
    pub(crate) fn new() -> Self {
        Self {
            grants: FxHashMap::default(),
            movements: FxHashMap::default(),
            waits: WaitRecorder::new(),
        }
    }

    pub(crate) fn begin_movement(&mut self, now: Micros, block: BlockId) {
        if (self.movements.get(&block)).is_none_or(|it| it.end_us.is_some()) {
            let movement = Movement {
                start_us: now,
                end_us: None,
            };
            self.movements.insert(block, movement);
        }
    }

    pub(crate) fn end_movement(&mut self, now: Micros, block: BlockId) {
        if let Some(movement) = self.movements.get_mut(&block) {
            movement.end_us.get_or_insert(now);
        }
    }

    /// Records the controlled blocks that `train` now holds. One that is usable at once has no wait.
    /// `has_failure` tells whether a block has a failed switch.
    pub(crate) fn handle_reply(
        &mut self,
        now: Micros,
        train: u32,
        held_blocks: &[HeldSwitchBlock],
        has_failure: impl Fn(BlockId) -> bool,
    ) {
        let grants = self.grants.entry(train).or_default();
        grants.retain(|grant| held_blocks.iter().any(|it| it.block == grant.block));
        for held in held_blocks {
            let Some(grant) = grants.iter_mut().find(|it| it.block == held.block) else {
                grants.push(Grant {
                    block: held.block,
                    segment: held.segment,
                    waiting_since_us: (!held.is_usable).then_some(now),
                    has_failure: has_failure(held.block),
                });
                continue;
            };
            grant.has_failure |= has_failure(held.block);
            if let Some(granted_us) = grant.waiting_since_us.take_if(|_| held.is_usable)
                && !grant.has_failure
            {
                let start_us = subtract_movement(granted_us, now, self.movements.get(&held.block));
                self.waits.record_wait(start_us, now, true);
            }
        }
    }

    /// Returns the segment of `block` that a train holds and has never been able to use, and since when.
    pub(crate) fn find_waiting_grant(&self, block: BlockId) -> Option<(SegmentId, Micros)> {
        let mut grants = self
            .grants
            .values()
            .flatten()
            .filter(|it| it.block == block);
        grants.find_map(|it| Some((it.segment, it.waiting_since_us?)))
    }

    /// Counts the unfinished waits until `now`, when the switches stop, and measures no later one.
    pub(crate) fn record_unfinished(&mut self, now: Micros) {
        for grant in self.grants.values().flatten().filter(|it| !it.has_failure) {
            if let Some(granted_us) = grant.waiting_since_us.filter(|&it| it < now) {
                let start_us = subtract_movement(granted_us, now, self.movements.get(&grant.block));
                self.waits.record_wait(start_us, now, false);
            }
        }
        self.waits.measured_us.end = 0;
    }
}

#[cfg(test)]
mod tests;
