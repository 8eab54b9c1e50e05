//! Cuts tracks at detectors and buffer stops, and connects the pieces through switches.

use std::collections::HashMap;

use vumara_layout::Point;

use crate::network::{
    Coordinate, Cut, Network, SpeedPair, Track, TrackEnd, accumulate_distances_m,
    find_lowest_speeds,
};

/// A track whose geometry is shorter than this fraction of its length is drawn as a line to the east.
const MIN_GEOMETRY_SCALE: f64 = 0.01;

/// How many lines, 1 m apart, such tracks are spread over: without a geometry, and beside its start.
/// Both are prime, so names that differ in one digit get different lines.
const SCHEMATIC_ROW_COUNTS: [u32; 2] = [9973, 101];

/// Keeps the scale finite at a pole.
const MIN_COSINE: f64 = 0.01;

/// `2 * piece_index` for the beginning of a piece, and one more for its end.
pub(crate) type PieceEnd = usize;

pub(crate) struct Piece {
    pub track_index: usize,
    /// Its positions on the track.
    pub range_m: std::ops::Range<f64>,
    /// Indexes into the track's `station_points`.
    pub station_points: std::ops::Range<usize>,
    /// The points of the track's geometry between the two ends. `None` without a usable geometry.
    pub inner_points: Option<Vec<Point>>,
    /// Along the track, and against it.
    pub speeds_kmh: SpeedPair,
}

impl Piece {
    pub fn get_length_m(&self) -> f64 {
        self.range_m.end - self.range_m.start
    }
}

#[derive(Default)]
pub(crate) struct EndDetails {
    pub position: Point,
    /// The detector or buffer stop here.
    pub cut_name: Option<String>,
    /// The end on the other side of the detector here.
    pub opposite_end: Option<PieceEnd>,
    pub switch_index: Option<usize>,
    /// The ends to which a train can continue without leaving the block. None at a boundary.
    pub connections: Vec<PieceEnd>,
}

#[derive(Default)]
pub(crate) struct PieceGraph {
    pub pieces: Vec<Piece>,
    pub ends: Vec<EndDetails>,
    /// Per track end. Only the values of ports are valid.
    pub outer_ends: Vec<PieceEnd>,
    /// Per switch.
    pub switch_ports: Vec<Vec<PieceEnd>>,
    /// For two ends that a switch connects, in either order: its first position that does.
    pub position_indexes: HashMap<(PieceEnd, PieceEnd), usize>,
    /// The coordinate of position (0, 0), if any track has a geometry.
    pub origin: Option<Coordinate>,
}

impl PieceGraph {
    /// Call [`Track::sort_points`] first.
    pub fn new(network: &Network) -> Self {
        let is_connected = network.list_connected_ends();
        let mut starts: Vec<Coordinate> = network
            .tracks
            .iter()
            .filter_map(|track| track.geometry.first().copied())
            .collect();
        starts.sort_by(|left, right| left.latitude.total_cmp(&right.latitude));
        let mut graph = Self {
            origin: starts.get(starts.len() / 2).copied(),
            ..Self::default()
        };
        let origin = graph.origin.unwrap_or_default();
        let mut outer_ends = Vec::with_capacity(2 * is_connected.len());
        for (index, track) in network.tracks.iter().enumerate() {
            let first_end = graph.ends.len();
            graph.add_track(index, track, is_connected[index], origin);
            // A track with a connected end has a piece there. Other values are never read.
            outer_ends.extend([first_end, graph.ends.len().saturating_sub(1)]);
        }
        for (index, switch) in network.switches.iter().enumerate() {
            let find_end = |port: TrackEnd| outer_ends[port];
            graph
                .switch_ports
                .push(switch.ports.iter().copied().map(find_end).collect());
            for &port in &switch.ports {
                graph.ends[find_end(port)].switch_index = Some(index);
            }
            for (position_index, position) in switch.positions.iter().enumerate() {
                for &(from, to) in &position.connections {
                    let (from, to) = (find_end(from), find_end(to));
                    graph.connect_ends(from, to);
                    for ends in [(from, to), (to, from)] {
                        graph.position_indexes.entry(ends).or_insert(position_index);
                    }
                }
            }
        }
        graph.outer_ends = outer_ends;
        graph
    }

    /// The indexes of the switches at the ends of `piece`.
    pub fn list_switches(&self, piece: usize) -> impl Iterator<Item = usize> {
        (self.ends[2 * piece..2 * piece + 2].iter()).filter_map(|end| end.switch_index)
    }

    /// Limits every link that passes the switch `index`, or ends at it.
    pub fn limit_switch(&mut self, index: usize, speed_kmh: u16) {
        for end in &self.switch_ports[index] {
            let piece = &mut self.pieces[end / 2];
            piece.speeds_kmh = find_lowest_speeds([piece.speeds_kmh, [Some(speed_kmh); 2]]);
        }
    }

    fn connect_ends(&mut self, first: PieceEnd, second: PieceEnd) {
        for (from, to) in [(first, second), (second, first)] {
            if !self.ends[from].connections.contains(&to) {
                self.ends[from].connections.push(to);
            }
        }
    }

    fn add_track(
        &mut self,
        track_index: usize,
        track: &Track,
        is_connected: [bool; 2],
        origin: Coordinate,
    ) {
        let distances_m = accumulate_distances_m(&track.geometry);
        let schematic_start = locate_schematic_start(track, &distances_m, origin);
        // A line beside a geometry is projected like one, so that it converts to another origin.
        let x_scale = track.geometry.first().map_or(1.0, |start| {
            let [origin, start] = [origin, *start].map(|it| it.latitude.to_radians().cos());
            origin.max(MIN_COSINE) / start.max(MIN_COSINE)
        });
        let describe_end = |cut: Option<&Cut>, position_m: f64| EndDetails {
            position: match schematic_start {
                Some(start) => Point {
                    x_m: start.x_m + position_m * x_scale,
                    ..start
                },
                None => locate_position(track, &distances_m, position_m, origin),
            },
            cut_name: cut.map(|cut| cut.name.clone()),
            ..EndDetails::default()
        };
        let first_end = self.ends.len();
        // Piece `index` lies between cuts `index - 1` and `index`.
        for index in select_usable_pieces(track, is_connected) {
            let start_cut = index.checked_sub(1).map(|previous| &track.cuts[previous]);
            let end_cut = track.cuts.get(index);
            let start_m = start_cut.map_or(0.0, |cut| cut.position_m);
            let end_m = end_cut.map_or(track.length_m, |cut| cut.position_m);
            let start = self.ends.len();
            self.ends.extend([
                describe_end(start_cut, start_m),
                describe_end(end_cut, end_m),
            ]);
            if start > first_end && start_cut.is_some_and(|cut| !cut.is_buffer_stop) {
                self.ends[start].opposite_end = Some(start - 1);
                self.ends[start - 1].opposite_end = Some(start);
            }
            let points = &track.station_points;
            let station_points = points.partition_point(|point| point.position_m < start_m)
                ..points.partition_point(|point| point.position_m <= end_m);
            let inner_points = schematic_start.is_none().then(|| {
                let [first, last] = [start_m, end_m].map(|position_m| {
                    let target_m = scale_position(track, &distances_m, position_m);
                    distances_m.partition_point(|&distance_m| distance_m < target_m)
                });
                Vec::from_iter(
                    track.geometry[first..last]
                        .iter()
                        .map(|it| it.project(origin)),
                )
            });
            let speed_limits = (track.speed_limits.iter())
                .filter(|limit| limit.range_m.start < end_m && start_m < limit.range_m.end);
            self.pieces.push(Piece {
                track_index,
                range_m: start_m..end_m,
                station_points,
                inner_points,
                speeds_kmh: find_lowest_speeds(speed_limits.map(|limit| limit.speeds_kmh)),
            });
        }
    }
}

/// The indexes of the pieces that are neither behind a terminal buffer stop, nor empty at an
/// unconnected end.
pub(crate) fn select_usable_pieces(
    track: &Track,
    is_connected: [bool; 2],
) -> std::ops::Range<usize> {
    let cuts = &track.cuts;
    let mut first_stop = cuts
        .iter()
        .position(|cut| cut.is_buffer_stop)
        .filter(|_| !is_connected[0]);
    let mut last_stop = cuts
        .iter()
        .rposition(|cut| cut.is_buffer_stop)
        .filter(|_| !is_connected[1]);
    if let Some(index) = first_stop.filter(|_| first_stop == last_stop) {
        // The only buffer stop of an isolated track terminates the nearer end.
        if cuts[index].position_m <= track.length_m / 2.0 {
            last_stop = None
        } else {
            first_stop = None
        }
    }
    let is_first_empty = !is_connected[0] && cuts.first().is_some_and(|cut| cut.position_m == 0.0);
    let is_last_empty = !is_connected[1]
        && cuts
            .last()
            .is_some_and(|cut| cut.position_m == track.length_m);
    let start = first_stop.map_or(usize::from(is_first_empty), |index| index + 1);
    let end = last_stop.map_or(cuts.len() + usize::from(!is_last_empty), |index| index + 1);
    start..end
}

/// Returns where `track` begins in the drawing, if it has no usable geometry.
///
/// A change recognizes a block by its positions, and names are numbered from the track's beginning.
/// The x values show that a detector has moved. The line depends on the track's length, and on the
/// name and position of one detector or buffer stop, and so shows that the beginning may have moved.
fn locate_schematic_start(track: &Track, distances_m: &[f64], origin: Coordinate) -> Option<Point> {
    if matches!(distances_m, [_, .., last_m] if *last_m >= MIN_GEOMETRY_SCALE * track.length_m) {
        return None;
    }
    // A buffer stop moves when its track is extended.
    let anchor = (track.cuts.iter()).min_by_key(|cut| (cut.is_buffer_stop, &cut.name));
    let (name, position_m) = anchor.map_or((&track.name, 0.0), |cut| (&cut.name, cut.position_m));
    let start = track.geometry.first().map(|it| it.project(origin));
    let row_count = SCHEMATIC_ROW_COUNTS[usize::from(start.is_some())];
    let key = format!("{name} {:.0}", track.length_m);
    let row = (key.bytes()).fold(0, |row, byte| (row + u32::from(byte)) * 256 % row_count);
    let start = start.unwrap_or_default();
    Some(Point {
        y_m: start.y_m + f64::from(row + 1) + position_m.round(),
        ..start
    })
}

/// Converts a position on `track` to a distance along its geometry.
fn scale_position(track: &Track, distances_m: &[f64], position_m: f64) -> f64 {
    distances_m[distances_m.len() - 1] * position_m / track.length_m.max(f64::EPSILON)
}

fn locate_position(
    track: &Track,
    distances_m: &[f64],
    position_m: f64,
    origin: Coordinate,
) -> Point {
    let last_index = distances_m.len() - 1;
    let target_m = scale_position(track, distances_m, position_m);
    let index = distances_m
        .partition_point(|&distance_m| distance_m < target_m)
        .clamp(1, last_index);
    let fraction = (target_m - distances_m[index - 1])
        / (distances_m[index] - distances_m[index - 1]).max(f64::EPSILON);
    let [from, to] = [index - 1, index].map(|index| track.geometry[index].project(origin));
    from.interpolate(to, fraction.clamp(0.0, 1.0))
}
