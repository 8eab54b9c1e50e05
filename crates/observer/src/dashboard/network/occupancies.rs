//! The occupancies ahead of trains that no area can find, because the train is in another.

use std::collections::BTreeMap;

use vumara_authority::{BlockId, SegmentId};

use super::joined_train::{AreaPart, TrainJoiner};
use crate::dashboard::frame::ALARM_RETENTION_MS;
use crate::dashboard::interface::{ALARM, OCCUPIED};
use crate::dashboard::trains::find_clear_index_ahead;

/// All identifiers are joined ones, and each time is that of the block's area.
#[derive(Default)]
pub struct BorderOccupancies {
    /// When each block was first seen to be ahead of each train.
    seen_at_ms: BTreeMap<(u32, BlockId), u64>,
    /// When each block was last occupied ahead of a train, and whether it still is.
    alarms: BTreeMap<BlockId, (u64, bool)>,
}

impl BorderOccupancies {
    /// `trains` has the parts and the connected path of each train.
    pub fn find<'a>(
        joiner: &TrainJoiner<'_>,
        trains: impl Iterator<Item = (&'a [AreaPart<'a>], &'a [SegmentId])>,
        previous: &Self,
    ) -> Self {
        let mut found = Self::default();
        for (&block, &(time_ms, _)) in &previous.alarms {
            let railway = joiner.areas[joiner.layout.locate_block(block).0].get_live_railway();
            if railway.is_some_and(|it| it.time_ms.abs_diff(time_ms) <= ALARM_RETENTION_MS) {
                found.alarms.insert(block, (time_ms, false));
            }
        }
        for (parts, path) in trains.filter(|(parts, _)| parts.len() > 1) {
            found.add_train(joiner, parts, path, previous);
        }
        found
    }

    fn add_train(
        &mut self,
        joiner: &TrainJoiner<'_>,
        parts: &[AreaPart<'_>],
        path: &[SegmentId],
        previous: &Self,
    ) {
        let layout = joiner.layout;
        let get_railway = |segment| {
            (joiner.areas[layout.find_area(segment)].get_live_railway())
                .expect("each held block is from a live area")
        };
        let detections = path.iter().map(|&it| joiner.get_detection(it));
        let first_index = find_clear_index_ahead(detections).map_or(path.len(), |it| it + 1);
        for (index, &segment) in path.iter().enumerate().skip(first_index) {
            let block = layout.get_block(segment);
            let (area, local_block) = layout.locate_block(block);
            let is_occupied = joiner.block_flags[block.index()] & OCCUPIED != 0;
            let part = (parts.iter().find(|it| it.0 == area))
                .expect("the block is from a part")
                .1;
            let was_occupied = (part.vacated_segments.iter())
                .any(|&it| layout.to_joined_segment(area, it) == segment);
            if !(is_occupied || was_occupied)
                || (part.details.passages.iter()).any(|it| it["block"] == local_block)
            {
                continue;
            }
            let (key, time_ms) = ((part.summary.train, block), get_railway(segment).time_ms);
            let seen_at_ms = previous.seen_at_ms.get(&key).copied().unwrap_or(time_ms);
            self.seen_at_ms.insert(key, seen_at_ms);
            // An older state of the track behind the block could show the train before it advanced.
            let is_confirmed = (path[..index].iter().map(|&it| get_railway(it)))
                .all(|railway| railway.time_ms >= seen_at_ms && !railway.has_outdated_reports);
            if is_confirmed && is_occupied {
                self.alarms.insert(block, (time_ms, true));
            } else if is_confirmed {
                self.alarms.entry(block).or_insert((seen_at_ms, false));
            }
        }
    }

    /// Sets the alarms in `block_flags`. Returns the kind of each that its area has not raised.
    pub fn raise_alarms(&self, block_flags: &mut [u8]) -> BTreeMap<BlockId, &'static str> {
        let mut kinds = BTreeMap::new();
        for (&block, &(_, is_occupied)) in &self.alarms {
            if block_flags[block.index()] & ALARM == 0 {
                block_flags[block.index()] |= ALARM;
                let kind = match is_occupied {
                    true => "occupancy_ahead",
                    false => "recent_occupancy_ahead",
                };
                kinds.insert(block, kind);
            }
        }
        kinds
    }
}
