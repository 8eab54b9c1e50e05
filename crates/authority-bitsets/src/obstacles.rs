//! Rivals, and one mask per obstacle of rule 7.

use crate::BitsetAuthority;
use crate::mask::{build_mask, build_prefix, filter_bits, has_bit};
use crate::planes::Plane;
use vumara_authority::{Obstacle, RestrictionId, SegmentId, TrainId};

/// The obstacles of up to 64 segments. The masks overlap, and the first one takes precedence.
pub(crate) struct ObstacleMasks {
    pub(crate) rival: u64,
    /// Obstacles 2 to 4: a closure, a stop, a yield order or a clamp.
    pub(crate) restricted: u64,
    /// The segments that need another position of a clamped switch.
    clamped: u64,
    pub(crate) occupied: u64,
    unknown: u64,
    pub(crate) awaiting_clear: u64,
}

impl ObstacleMasks {
    /// The segments with one of obstacles 1 to 6.
    pub(crate) fn merge_unavailable(&self) -> u64 {
        self.rival | self.restricted | self.occupied | self.unknown
    }
}

impl BitsetAuthority {
    pub(crate) fn find_rival(&self, train: TrainId, segment: SegmentId) -> Option<TrainId> {
        let block = self.configuration.layout.segment_block(segment);
        self.get_owner(block)
            .filter(|owner| *owner != train)
            .or_else(|| {
                let withholding = self.find_withholding(block)?;
                // A segment and its reverse differ only in the lowest bit.
                (withholding.train != train || withholding.segment.0 ^ segment.0 > 1)
                    .then_some(withholding.train)
            })
    }

    /// The stop of `train`. During a request its stored path still lists the released blocks, so
    /// ownership decides which blocks count.
    pub(crate) fn find_stop(&self, train: TrainId) -> Option<RestrictionId> {
        (self.trains[train.0 as usize].path.iter())
            .map(|segment| self.configuration.layout.segment_block(*segment))
            .filter(|block| self.planes.get_bit(Plane::Stopped, *block))
            .filter(|block| self.get_owner(*block) == Some(train))
            .filter_map(|block| self.restrictions.find_block_stop(block))
            .chain(self.restrictions.find_stop_order(train))
            .min()
    }

    /// The obstacles of `segments`, none of which `train` holds.
    pub(crate) fn gather_obstacles(
        &self,
        train: TrainId,
        segments: &[SegmentId],
        judged_ms: u64,
    ) -> ObstacleMasks {
        let blocks = self.list_blocks(segments);
        let gather_plane = |plane| self.planes.gather_mask(plane, &blocks);
        let record = &self.trains[train.0 as usize];
        let all = build_prefix(blocks.len());
        let without_passage = all & !record.gather_passages(&blocks, |_| true);
        let detection = self.detect_blocks(&blocks, judged_ms);
        let closed = filter_bits(gather_plane(Plane::Closed), |index| {
            self.find_closure_for(train, blocks[index]).is_some()
        });
        let stopped = self.find_stop(train).map_or(0, |_| all) | gather_plane(Plane::Stopped);
        let yielded = (self.yield_orders.find_order(train)).map_or(0, |order| {
            build_mask(&blocks, |block| *block == order.block)
        });
        let clamped = self.gather_clamped(segments, &blocks, |needed, clamp| needed != clamp);
        let claimed = gather_plane(Plane::Held) | gather_plane(Plane::Withheld);
        ObstacleMasks {
            rival: filter_bits(claimed, |index| {
                self.find_rival(train, segments[index]).is_some()
            }),
            restricted: closed | stopped | yielded | clamped,
            clamped,
            occupied: detection.occupied & without_passage,
            unknown: detection.unknown() & without_passage & !record.gather_permitted(&blocks),
            awaiting_clear: filter_bits(detection.clear, |index| {
                self.is_awaiting_clear(blocks[index])
            }),
        }
    }

    /// The obstacle of `segment`, for which bit `index` is set in one of `masks`.
    pub(crate) fn describe_obstacle(
        &self,
        train: TrainId,
        segment: SegmentId,
        masks: &ObstacleMasks,
        index: usize,
    ) -> Obstacle {
        let block = self.configuration.layout.segment_block(segment);
        if let Some(holder) = self.find_rival(train, segment) {
            Obstacle::Held { holder }
        } else if let Some(id) = (self.find_closure_for(train, block))
            .or_else(|| self.find_stop(train))
            .or_else(|| self.restrictions.find_block_stop(block))
        {
            Obstacle::Closed { id }
        } else if let Some(order) = self.yield_orders.find_order(train)
            && order.block == block
        {
            Obstacle::Held {
                holder: order.leader.unwrap_or(train),
            }
        } else if has_bit(masks.clamped, index) {
            Obstacle::Held {
                holder: TrainId::CLAMP,
            }
        } else if has_bit(masks.occupied, index) {
            Obstacle::Occupied
        } else if has_bit(masks.unknown, index) {
            Obstacle::Unknown
        } else {
            Obstacle::AwaitingClear
        }
    }
}
