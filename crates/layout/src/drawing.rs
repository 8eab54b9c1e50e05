//! Compares the courses of blocks. Only offline tools do that, so the results need not be reproducible.

use std::collections::{BTreeMap, BTreeSet};

use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, PointDistance, RTree};

use crate::change::Draft;
use crate::{BlockDefinition, BlockId, Point};

/// Two drawings of one track can be this far apart, after each was simplified and rounded.
const MAX_OFFSET_M: f64 = 0.95;
/// Lines that share at most this length only touch.
const MAX_CONTACT_M: f64 = 0.5;
const TOUCHING: Tolerance = Tolerance {
    offset_m: MAX_OFFSET_M,
    slope: 0.5,
    length_m: MAX_CONTACT_M,
};
/// A shallow flyover in Cologne stays within this offset for 36 m.
const CROSSING: Tolerance = Tolerance {
    length_m: 50.0,
    ..TOUCHING
};
const PARALLEL: Tolerance = Tolerance {
    slope: 0.005,
    length_m: 5.0,
    ..TOUCHING
};
/// Two trains cannot pass at this offset, so such a line is an imprecise copy.
const ADJACENT: Tolerance = Tolerance {
    offset_m: 2.5,
    slope: 0.005,
    length_m: 50.0,
};
/// Track that is removed within this distance of new track may have been moved there.
const VICINITY_M: f64 = 10.0;

/// Two blocks share track if their lines are within `offset_m` and `slope` for over `length_m`.
#[derive(Clone, Copy)]
struct Tolerance {
    offset_m: f64,
    slope: f64,
    length_m: f64,
}

/// Two consecutive points of a link's polyline, in decimetres.
type Line = [[i32; 2]; 2];

/// What a layout records of a block's track.
pub(crate) struct Shape {
    pub(crate) name: String,
    pub(crate) length_m: u32,
    /// The position of each boundary, by its number.
    pub(crate) boundaries: BTreeMap<u32, [i32; 2]>,
    pub(crate) has_curve: bool,
    /// The length of its longest polyline.
    pub(crate) drawn_length_m: f64,
    /// Empty if a position is nominal, or if all are equal.
    pub(crate) lines: BTreeSet<Line>,
}

impl Shape {
    pub(crate) fn new(block: &BlockDefinition, draft: &Draft) -> Self {
        let numbers = block.links.iter().flat_map(|&(from, to)| [from, to]);
        let links = &block.labels.details.links;
        let mut shape = Self {
            name: block.name.clone(),
            length_m: block.length_m,
            boundaries: numbers
                .map(|it| (it, draft.positions_dm[it as usize]))
                .collect(),
            has_curve: links.iter().any(|link| !link.curve_dm.is_empty()),
            drawn_length_m: 0.0,
            lines: BTreeSet::new(),
        };
        if (shape.boundaries.keys()).any(|it| draft.nominal_boundaries.contains(it)) {
            return shape;
        }
        for (index, (from, to)) in block.links.iter().enumerate() {
            let curve_dm = links.get(index).map_or(&[][..], |link| &link.curve_dm);
            let mut points =
                [&[shape.boundaries[from]], curve_dm, &[shape.boundaries[to]]].concat();
            points.dedup();
            let lines = points
                .windows(2)
                .map(|it| [it[0].min(it[1]), it[0].max(it[1])]);
            shape.drawn_length_m =
                (shape.drawn_length_m).max(lines.clone().map(measure_length_m).sum());
            shape.lines.extend(lines);
        }
        shape
    }

    /// Returns whether this shape has no lines, or runs along `other`, or between two of its boundaries.
    pub(crate) fn may_share_track(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| BTreeSet::from_iter(it.boundaries.values()));
        let overlap = Drawing::new([(&BlockId(0), other)]).compute_overlap(&self.lines);
        self.lines.is_empty()
            || !overlap.blocks.is_empty()
            || own.intersection(&others).count() >= 2
    }

    /// Returns whether the shape is drawn at under half its length, so that the tolerances can hide track.
    pub(crate) fn is_reduced(&self) -> bool {
        f64::from(self.length_m) > 2.0 * self.drawn_length_m
    }

    /// Returns boxes that contain the real track and its vicinity. Without a curve, the track can be
    /// as far from the chord as its length allows, and without lines it can be anywhere.
    fn list_vicinity_boxes(&self) -> Vec<AABB<[f64; 2]>> {
        if self.lines.is_empty() {
            return vec![compute_envelope([[i32::MIN; 2], [i32::MAX; 2]], 0.0)];
        }
        let excess_m2 = (f64::from(self.length_m) - 1.0).powi(2) - self.drawn_length_m.powi(2);
        let deviation_m = if self.has_curve {
            0.0
        } else {
            excess_m2.max(0.0).sqrt() / 2.0
        };
        Vec::from_iter(
            (self.lines.iter()).map(|&it| compute_envelope(it, VICINITY_M / 2.0 + deviation_m)),
        )
    }

    /// Returns whether a drawn metre stands for about the same length in both shapes.
    pub(crate) fn has_scale_of(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|shape| {
            let length_m = f64::from(shape.length_m);
            [0.99 * length_m - 1.0, 1.01 * length_m + 1.0].map(|it| it / shape.drawn_length_m)
        });
        own[0] <= other[1] && other[0] <= own[1]
    }
}

fn compute_vector_m([start, end]: Line) -> [f64; 2] {
    [0, 1].map(|axis| (f64::from(end[axis]) - f64::from(start[axis])) / 10.0)
}

fn measure_length_m(line: Line) -> f64 {
    let [x_m, y_m] = compute_vector_m(line);
    x_m.hypot(y_m)
}

fn compute_envelope([start, end]: Line, margin_m: f64) -> AABB<[f64; 2]> {
    AABB::from_corners(
        [0, 1].map(|axis| f64::from(start[axis].min(end[axis])) / 10.0 - margin_m),
        [0, 1].map(|axis| f64::from(start[axis].max(end[axis])) / 10.0 + margin_m),
    )
}

/// Returns the distances from the start of `line` between which `other` runs along it.
fn find_shared_interval(line: Line, other: Line, tolerance: Tolerance) -> Option<[f64; 2]> {
    let length_m = measure_length_m(line);
    let [cosine, sine] = compute_vector_m(line).map(|it| it / length_m);
    let [(first_m, first_offset_m), (second_m, second_offset_m)] = other.map(|point| {
        let [x_m, y_m] = compute_vector_m([line[0], point]);
        (x_m * cosine + y_m * sine, y_m * cosine - x_m * sine)
    });
    let interval = [
        first_m.min(second_m).max(0.0),
        first_m.max(second_m).min(length_m),
    ];
    let slope = (second_offset_m - first_offset_m) / (second_m - first_m);
    let is_near = |it: &f64| (first_offset_m + slope * (it - first_m)).abs() <= tolerance.offset_m;
    (interval[0] < interval[1] && slope.abs() < tolerance.slope && interval.iter().all(is_near))
        .then_some(interval)
}

/// Returns whether all `points` lie on `polyline`, as far as two drawings of one track agree.
pub(crate) fn is_along(points: &[Point], polyline: &[Point]) -> bool {
    let convert_point = |point: Point| [point.x_m, point.y_m];
    points.iter().all(|&point| {
        polyline.windows(2).any(|ends| {
            let line = rstar::primitives::Line::new(convert_point(ends[0]), convert_point(ends[1]));
            line.distance_2(&convert_point(point)) <= MAX_OFFSET_M.powi(2)
        })
    })
}

/// Where the real track of some blocks can be.
pub(crate) struct Vicinity(RTree<GeomWithData<Rectangle<[f64; 2]>, BlockId>>);

impl Vicinity {
    pub(crate) fn new<'a>(shapes: impl IntoIterator<Item = (&'a BlockId, &'a Shape)>) -> Self {
        let entries = shapes.into_iter().flat_map(|(&block, shape)| {
            (shape.list_vicinity_boxes().into_iter())
                .map(move |it| GeomWithData::new(it.into(), block))
        });
        Self(RTree::bulk_load(entries.collect()))
    }

    /// Iterates over the blocks whose track can be near that of `shape`. A block can repeat.
    pub(crate) fn iter_near_blocks(&self, shape: &Shape) -> impl Iterator<Item = BlockId> {
        (shape.list_vicinity_boxes().into_iter())
            .flat_map(|it| self.0.locate_in_envelope_intersecting(it))
            .map(|entry| entry.data)
    }
}

/// How some lines lie on a [`Drawing`]. Touching or crossing does not count.
pub(crate) struct Overlap {
    /// The blocks along which a part of the lines runs.
    pub(crate) blocks: BTreeSet<BlockId>,
    /// Whether there are lines, and all their parts run along a block.
    pub(crate) is_total: bool,
    /// Whether one part runs along several blocks.
    pub(crate) is_multiple: bool,
}

/// The lines of some blocks, indexed by position.
pub(crate) struct Drawing(RTree<Entry>);

type Entry = GeomWithData<Rectangle<[f64; 2]>, (BlockId, Line)>;

impl Drawing {
    pub(crate) fn new<'a>(shapes: impl IntoIterator<Item = (&'a BlockId, &'a Shape)>) -> Self {
        let entries = shapes.into_iter().flat_map(|(&block, shape)| {
            (shape.lines.iter())
                .map(move |&line| Entry::new(compute_envelope(line, 0.0).into(), (block, line)))
        });
        Self(RTree::bulk_load(entries.collect()))
    }

    fn iter_near_lines(&self, line: Line, margin_m: f64) -> impl Iterator<Item = (BlockId, Line)> {
        (self
            .0
            .locate_in_envelope_intersecting(compute_envelope(line, margin_m)))
        .map(|entry| entry.data)
    }

    /// Returns the blocks that share more of the course of `lines` than a crossing explains.
    pub(crate) fn list_shared_blocks(&self, lines: &BTreeSet<Line>) -> BTreeSet<BlockId> {
        let list_blocks = |tolerance| self.measure_overlap(lines, tolerance).blocks;
        [CROSSING, PARALLEL]
            .into_iter()
            .flat_map(list_blocks)
            .collect()
    }

    /// Returns the blocks that run beside `lines` more closely than real track can.
    pub(crate) fn list_adjacent_blocks<'a>(
        &self,
        lines: impl IntoIterator<Item = &'a Line>,
    ) -> BTreeSet<BlockId> {
        self.measure_overlap(lines, ADJACENT).blocks
    }

    pub(crate) fn compute_overlap<'a>(&self, lines: impl IntoIterator<Item = &'a Line>) -> Overlap {
        self.measure_overlap(lines, TOUCHING)
    }

    fn measure_overlap<'a>(
        &self,
        lines: impl IntoIterator<Item = &'a Line>,
        tolerance: Tolerance,
    ) -> Overlap {
        let mut shared_lengths_m = BTreeMap::<BlockId, f64>::new();
        let (mut uncovered_m, mut multiple_m) = (0.0, 0.0);
        for &line in lines {
            let mut intervals =
                Vec::from_iter((self.iter_near_lines(line, tolerance.offset_m)).filter_map(
                    |(block, other)| Some((find_shared_interval(line, other, tolerance)?, block)),
                ));
            intervals.sort_by(|a, b| a.0[0].total_cmp(&b.0[0]));
            // How far the intervals so far reach, by block and in all.
            let (mut block_ends_m, mut covered_m) = (BTreeMap::<BlockId, f64>::new(), 0.0_f64);
            let mut line_gap_m = measure_length_m(line);
            for ([start_m, end_m], block) in intervals {
                let extend_cover = |reached_m: &mut f64| {
                    let added_m = (end_m - start_m.max(*reached_m)).max(0.0);
                    *reached_m = reached_m.max(end_m);
                    added_m
                };
                let shared_m = extend_cover(block_ends_m.entry(block).or_default());
                let added_m = extend_cover(&mut covered_m);
                *shared_lengths_m.entry(block).or_default() += shared_m;
                multiple_m += shared_m - added_m;
                line_gap_m -= added_m;
            }
            uncovered_m += line_gap_m;
        }
        shared_lengths_m.retain(|_, length_m| *length_m > tolerance.length_m);
        Overlap {
            is_total: !shared_lengths_m.is_empty() && uncovered_m <= 2.0 * MAX_CONTACT_M,
            is_multiple: multiple_m > MAX_CONTACT_M * (shared_lengths_m.len() + 1) as f64,
            blocks: shared_lengths_m.into_keys().collect(),
        }
    }
}
