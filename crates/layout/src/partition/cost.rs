//! How well each boundary suits a border.

use crate::{BoundaryId, Layout, SegmentId};

/// A train that waits within this distance of a junction can obstruct it.
const TRAIN_LENGTH_M: u64 = 300;
const BORDER_COST: u32 = 4;
/// A train cannot wait at such a border, so it needs the track of both areas at once. With this, it
/// costs more than the two borders of a double track.
const SINGLE_TRACK_COST: u32 = 5;
/// For each side with a junction within [`TRAIN_LENGTH_M`].
const JUNCTION_COST: u32 = 3;
/// For each direction in which a declared route crosses.
const ROUTE_COST: u32 = 6;

/// The plain track from a directed boundary to the next junction or track end.
#[derive(Clone, Copy)]
struct Stretch {
    length_m: u64,
    /// The segments that start where it ends: 0 at a track end, and at least 2 at a facing switch.
    successor_count: usize,
}

impl Layout {
    /// Returns each directed boundary's stretch, in linear time. On a plain ring it has no junction.
    fn list_stretches(&self) -> Vec<Stretch> {
        let create_end = |successor_count| Stretch {
            length_m: 0,
            successor_count,
        };
        let is_plain =
            |segment: &SegmentId| self.block_links(self.segment_block(*segment)).len() == 1;
        let mut stretches = vec![create_end(0); 2 * self.boundary_count() as usize];
        for mut boundary in (0..2 * self.boundary_count()).map(BoundaryId) {
            if (self.entered_segments(boundary).next()).is_some_and(|it| is_plain(&it)) {
                continue;
            }
            let mut stretch = create_end(self.entered_segments(boundary).count());
            loop {
                stretches[boundary.index()] = stretch;
                let mut reverse_segments = self.entered_segments(BoundaryId(boundary.0 ^ 1));
                let Some(segment) = reverse_segments.next().filter(is_plain) else {
                    break;
                };
                stretch.length_m += u64::from(self.block_length_m(self.segment_block(segment)));
                boundary = self.segment_entry(self.segment_reverse(segment));
            }
        }
        stretches
    }

    /// Returns, by boundary number, whether it is on single track: plain track that divides at a
    /// switch at both ends.
    pub(crate) fn list_single_track_flags(&self) -> Vec<bool> {
        self.list_stretches()
            .chunks(2)
            .map(is_single_track)
            .collect()
    }

    /// Returns the cost of a border by boundary number.
    pub(super) fn list_border_costs(&self) -> Vec<u32> {
        let stretches = self.list_stretches();
        let mut has_route = vec![false; stretches.len()];
        for route in &self.routes {
            let next_segments = route.segments.iter().cycle().skip(1);
            for (&segment, &next) in route.segments.iter().zip(next_segments) {
                let exit = self.segment_exit(segment);
                has_route[exit.index()] |= exit == self.segment_entry(next);
            }
        }
        let compute_cost = |(sides, has_route): (&[Stretch], &[bool])| {
            let is_near_junction =
                |it: &&Stretch| it.successor_count > 0 && it.length_m < TRAIN_LENGTH_M;
            BORDER_COST
                + SINGLE_TRACK_COST * u32::from(is_single_track(sides))
                + JUNCTION_COST * sides.iter().filter(is_near_junction).count() as u32
                + ROUTE_COST * has_route.iter().filter(|&&it| it).count() as u32
        };
        (stretches
            .chunks(2)
            .zip(has_route.chunks(2))
            .map(compute_cost))
        .collect()
    }
}

fn is_single_track(sides: &[Stretch]) -> bool {
    sides.iter().all(|side| side.successor_count >= 2)
}
