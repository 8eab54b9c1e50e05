//! Derives a block's switches, and the curve, line speeds and switch positions of each link.

use std::collections::BTreeSet;

use vumara_layout::{
    BlockDetails, LinkDetails, MAX_POINTS_PER_CURVE, Point, Switch, SwitchPosition,
};

use crate::links::Walk;
use crate::names::NameAllocator;
use crate::network::{Network, find_lowest_speeds};
use crate::pieces::PieceGraph;

/// With the rounding to decimetres, a curve stays within 0.5 m of its source.
const SIMPLIFICATION_TOLERANCE_M: f64 = 0.4;

/// `walks` are the links of one block. One that is too short for any limit gets `unknown_speed_kmh`.
pub(crate) fn derive_details(
    graph: &PieceGraph,
    network: &Network,
    walks: &[Walk],
    unknown_speed_kmh: u16,
) -> BlockDetails {
    let switch_indexes = (walks.iter().flatten())
        .flat_map(|entry| graph.list_switches(entry / 2))
        .filter(|&index| network.switches[index].positions.len() > 1);
    let switch_indexes = Vec::from_iter(BTreeSet::from_iter(switch_indexes));
    let mut switch_names = NameAllocator::default();
    let switches = switch_indexes.iter().map(|&index| {
        let switch = &network.switches[index];
        let mut position_names = NameAllocator::default();
        Switch {
            name: switch_names.allocate_name(&switch.name),
            positions: (switch.positions.iter())
                .map(|position| position_names.allocate_name(&position.name))
                .collect(),
        }
    });
    let links = walks.iter().map(|walk| {
        let mut speeds_kmh =
            Vec::from_iter(walk.iter().map(|&entry| {
                [entry, entry ^ 1].map(|end| graph.pieces[end / 2].speeds_kmh[end % 2])
            }));
        let mut switch_positions = BTreeSet::new();
        for pair in walk.windows(2) {
            let Some(index) = graph.ends[pair[1]].switch_index else {
                continue;
            };
            let position_index = graph.position_indexes[&(pair[0] ^ 1, pair[1])];
            speeds_kmh.push([network.switches[index].positions[position_index].speed_kmh; 2]);
            if let Ok(switch_index) = switch_indexes.binary_search(&index) {
                // The builder refuses a block with so many switches or positions that these overflow.
                switch_positions.insert(SwitchPosition {
                    switch_index: switch_index as u16,
                    position_index: position_index as u16,
                });
            }
        }
        LinkDetails {
            curve_dm: derive_curve(graph, walk),
            line_speeds_kmh: find_lowest_speeds(speeds_kmh)
                .map(|it| it.or(Some(unknown_speed_kmh))),
            switch_positions: switch_positions.into_iter().collect(),
        }
    });
    BlockDetails {
        switches: switches.collect(),
        links: links.collect(),
    }
}

/// A link over a track without a geometry has no curve.
fn derive_curve(graph: &PieceGraph, walk: &Walk) -> Vec<[i32; 2]> {
    let mut points = Vec::new();
    for &entry in walk {
        let Some(inner_points) = &graph.pieces[entry / 2].inner_points else {
            return Vec::new();
        };
        points.push(graph.ends[entry].position);
        match entry % 2 {
            0 => points.extend(inner_points),
            _ => points.extend(inner_points.iter().rev()),
        }
        points.push(graph.ends[entry ^ 1].position);
    }
    let indexes = simplify_polyline(&points).into_iter();
    indexes.map(|index| points[index].to_dm()).collect()
}

/// Returns the indexes of the inner points that the Douglas-Peucker algorithm keeps. It stops above
/// [`MAX_POINTS_PER_CURVE`], which the builder refuses.
fn simplify_polyline(points: &[Point]) -> BTreeSet<usize> {
    let mut kept_indexes = BTreeSet::new();
    let mut chords = vec![(0, points.len() - 1)];
    while let Some((first, last)) = chords.pop()
        && kept_indexes.len() <= MAX_POINTS_PER_CURVE
    {
        let farthest = (first + 1..last)
            .map(|index| {
                (
                    index,
                    compute_chord_distance_m(points[index], [points[first], points[last]]),
                )
            })
            .max_by(|left, right| left.1.total_cmp(&right.1));
        if let Some((index, distance_m)) = farthest
            && distance_m > SIMPLIFICATION_TOLERANCE_M
        {
            kept_indexes.insert(index);
            chords.extend([(first, index), (index, last)]);
        }
    }
    kept_indexes
}

pub(crate) fn compute_chord_distance_m(point: Point, [start, end]: [Point; 2]) -> f64 {
    let project = |it: Point| {
        (it.x_m - start.x_m) * (end.x_m - start.x_m) + (it.y_m - start.y_m) * (end.y_m - start.y_m)
    };
    let fraction = project(point) / project(end).max(f64::EPSILON);
    let nearest = start.interpolate(end, fraction.clamp(0.0, 1.0));
    (point.x_m - nearest.x_m).hypot(point.y_m - nearest.y_m)
}
