//! Lengths that never exceed those of the real track, for a train's permitted distance.
//!
//! An import gives a block the length of its longest link, to the nearest metre. Stored layouts and
//! their changes have no length per link, so a shorter link's follows from its drawing.

use crate::{BlockId, Layout, Point, SegmentId};

/// The most by which an import rounds a length up.
const ROUNDING_M: f64 = 0.5;
/// The share by which a drawing that is true to scale may differ from the track.
const SCALE_TOLERANCE: f64 = 0.02;

impl Layout {
    /// Returns at most the real length of `segment`. That is its block's length, unless the layout
    /// is an import. There, a block with several links counts as 0 m unless it is drawn to scale.
    pub fn compute_safe_length_m(&self, segment: SegmentId) -> f64 {
        let block = self.segment_block(segment);
        let length_m = f64::from(self.block_length_m(block));
        if !*(self.has_imported_lengths).get_or_init(|| self.is_import() || self.has_import_names())
        {
            return length_m;
        }
        let safe_length_m = match self.block_links(block).len() {
            // An import raises any shorter block to 1 m.
            _ if length_m == 1.0 => 0.0,
            1 => length_m,
            _ => (self.measure_link_m(block, segment)).map_or(0.0, |drawn_m| {
                length_m.min(drawn_m * (1.0 - SCALE_TOLERANCE))
            }),
        };
        (safe_length_m - ROUNDING_M).max(0.0)
    }

    /// Marks as nominal the boundaries of each link whose drawing would give it more than its real
    /// length. `lengths_m` has that for each link.
    #[must_use]
    pub fn with_link_lengths(mut self, lengths_m: &[f64]) -> Self {
        for (segment, &length_m) in self.segments().step_by(2).zip(lengths_m) {
            if self.compute_safe_length_m(segment) > length_m {
                let ends = [self.segment_entry(segment), self.segment_exit(segment)];
                self.nominal_boundaries.extend(ends.map(|it| it.number()));
                self.digest.take();
            }
        }
        self
    }

    /// Whether a block has a name such as `TRACK/1`. The earliest imports have no other mark.
    fn has_import_names(&self) -> bool {
        self.blocks().any(|block| {
            (self.block_name(block).rsplit_once('/'))
                .is_some_and(|(_, number)| number.parse::<u64>().is_ok())
        })
    }

    /// Returns the drawn length of `segment`, if the longest drawing in `block` has the block's length.
    fn measure_link_m(&self, block: BlockId, segment: SegmentId) -> Option<f64> {
        let origin = self.origin?.to_coordinate();
        let is_invented = |number| {
            self.nominal_boundaries.contains(number) || self.schematic_boundaries.contains(number)
        };
        if self.list_boundaries(block).iter().any(is_invented) {
            return None;
        }
        // The projection is true to scale only at the origin's latitude.
        let measure_line_m = |ends: &[Point]| {
            let [start, end] = [ends[0], ends[1]].map(|point| origin.locate_position(point));
            start.compute_distance_m(end)
        };
        let measure_m = |segment| -> f64 {
            self.segment_polyline(segment)
                .windows(2)
                .map(measure_line_m)
                .sum()
        };
        let longest_m = (self.block_segments(block).step_by(2).map(measure_m)).fold(0.0, f64::max);
        let length_m = f64::from(self.block_length_m(block));
        ((longest_m - length_m).abs() <= SCALE_TOLERANCE * length_m + 2.0 * ROUNDING_M)
            .then(|| measure_m(SegmentId(segment.0 & !1)))
    }
}
