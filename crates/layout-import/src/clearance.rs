//! Finds the track around each junction on which a vehicle obstructs another leg.
//!
//! Two legs that the junction does not connect are compared with all track that follows them. A
//! leg's zone ends once it has kept [`CLEARANCE_M`] from the others for [`OVERHANG_M`].

use std::collections::{BTreeSet, HashMap};

use vumara_layout::Point;

use crate::details::compute_chord_distance_m;
use crate::network::{Coordinate, Network, TrackEnd, accumulate_distances_m};

/// The distance between track centres at a clearance point.
const CLEARANCE_M: f64 = 3.5;
/// A vehicle can extend this far beyond the axle that a detector counts.
const OVERHANG_M: f64 = 6.0;
/// No zone is followed further. A block between two such zones stays under 500 m.
const MAX_ZONE_LENGTH_M: f64 = 225.0;
/// The most tracks that are followed from one leg, which bounds the work for a junction.
const MAX_TRACKS_PER_LEG: usize = 64;
/// The distance between the compared points of a leg, and the least between those of a drawing.
const STEP_M: f64 = 1.0;
/// The share by which the length of a geometry that is drawn to scale may differ from its track's.
const SCALE_TOLERANCE: f64 = 0.1;
/// The geometries of a junction's legs must begin this close to each other.
const MAX_PORT_OFFSET_M: f64 = 2.0;
/// Legs without a usable geometry are assumed to diverge by 1 m in this many.
pub(crate) const ASSUMED_DIVERGENCE_RATIO: f64 = 9.0;

pub(crate) struct FoulingZone {
    pub switch_index: usize,
    /// Each track end at which the zone enters a track, and how far it extends from there.
    pub extents_m: Vec<(TrackEnd, f64)>,
    /// Whether some legs are still too close where the search ended.
    pub is_truncated: bool,
    /// Whether [`ASSUMED_DIVERGENCE_RATIO`] replaced the geometry.
    pub is_assumed: bool,
}

/// A track that follows a leg: the end at which it is entered, and that end's distance from the junction.
type Branch = (TrackEnd, f64);

struct Survey<'a> {
    network: &'a Network,
    /// By the end at which a train leaves a track: those at which it can enter the next.
    successors: HashMap<TrackEnd, BTreeSet<TrackEnd>>,
    /// Per track: whether its geometry is drawn to scale.
    is_to_scale: Vec<bool>,
}

/// Returns a zone for each switch that has two legs which it does not connect.
pub(crate) fn find_fouling_zones(network: &Network) -> Vec<FoulingZone> {
    let mut successors = HashMap::<_, BTreeSet<_>>::new();
    let positions = network.switches.iter().flat_map(|it| &it.positions);
    for &(from, to) in positions.flat_map(|it| &it.connections) {
        successors.entry(from).or_default().insert(to);
        successors.entry(to).or_default().insert(from);
    }
    let is_to_scale = network.tracks.iter().map(|track| {
        let drawn_m = accumulate_distances_m(&track.geometry).pop().unwrap_or(0.0);
        track.geometry.len() > 1
            && (drawn_m - track.length_m).abs() <= SCALE_TOLERANCE * track.length_m + STEP_M
    });
    let survey = Survey {
        network,
        successors,
        is_to_scale: is_to_scale.collect(),
    };
    let zones = (0..network.switches.len()).map(|index| survey.find_zone(index));
    zones.filter(|zone| !zone.extents_m.is_empty()).collect()
}

impl Survey<'_> {
    fn find_zone(&self, switch_index: usize) -> FoulingZone {
        let ports = &self.network.switches[switch_index].ports;
        let legs = Vec::from_iter(ports.iter().map(|&port| self.list_branches(port)));
        let are_divergent = |first: usize, second: usize| {
            first != second
                && !self
                    .iter_successors(ports[first])
                    .any(|it| it == ports[second])
        };
        let centre = self.locate_centre(ports).filter(|_| {
            let is_divergent = |&leg: &usize| (0..ports.len()).any(|it| are_divergent(leg, it));
            let mut branches = (0..ports.len())
                .filter(is_divergent)
                .flat_map(|it| &legs[it]);
            branches.all(|(entry, _)| self.is_to_scale[entry / 2])
        });
        let mut zone = FoulingZone {
            switch_index,
            extents_m: Vec::new(),
            is_truncated: false,
            is_assumed: centre.is_none(),
        };
        for (leg, &port) in ports.iter().enumerate() {
            let mut other_legs = (0..ports.len())
                .filter(|&it| are_divergent(leg, it))
                .peekable();
            if other_legs.peek().is_none() {
                continue;
            }
            let Some(centre) = centre else {
                let clearance_point_m = CLEARANCE_M * ASSUMED_DIVERGENCE_RATIO;
                self.follow_leg(&mut zone, port, |(_, start_m)| {
                    move |offset_m| start_m + offset_m < clearance_point_m
                });
                continue;
            };
            // Track that both legs lead to lies beyond another junction, which has its own zone.
            let obstacles = (other_legs.flat_map(|it| &legs[it]))
                .filter(|(entry, _)| legs[leg].iter().all(|own| own.0 != *entry))
                .map(|&branch| self.draw_branch(branch, centre));
            let obstacles = &Vec::from_iter(obstacles);
            self.follow_leg(&mut zone, port, |branch| {
                let drawing = self.draw_branch(branch, centre);
                // A zone can reach a track that `list_branches` omits.
                let is_drawn = self.is_to_scale[branch.0 / 2];
                move |offset_m| {
                    if !is_drawn {
                        return true;
                    }
                    let point = locate_offset(&drawing, offset_m);
                    (obstacles.iter().flat_map(|it| it.windows(2))).any(|ends| {
                        compute_chord_distance_m(point, [ends[0].1, ends[1].1]) < CLEARANCE_M
                    })
                }
            });
        }
        zone
    }

    /// Extends `zone` from `port`. `create_test` returns whether an offset on a branch is too close.
    fn follow_leg<F: Fn(f64) -> bool>(
        &self,
        zone: &mut FoulingZone,
        port: TrackEnd,
        create_test: impl Fn(Branch) -> F,
    ) {
        // Each branch has the distance from the junction from which the way to it has been clear.
        let mut pending = vec![((port, 0.0), 0.0)];
        for _ in 0..MAX_TRACKS_PER_LEG {
            let Some(((entry, start_m), mut clear_m)) = pending.pop() else {
                return;
            };
            let is_too_close = create_test((entry, start_m));
            let length_m = self.network.tracks[entry / 2].length_m;
            let mut offset_m = 0.0;
            while offset_m <= length_m {
                if is_too_close(offset_m) {
                    clear_m = start_m + offset_m + STEP_M;
                }
                if start_m + offset_m >= clear_m + OVERHANG_M {
                    break;
                } else if start_m + offset_m >= MAX_ZONE_LENGTH_M {
                    zone.is_truncated = true;
                    break;
                }
                offset_m += STEP_M;
            }
            zone.extents_m.push((entry, offset_m));
            if offset_m > length_m {
                let entries = self.iter_successors(entry ^ 1);
                pending.extend(entries.map(|next| ((next, start_m + length_m), clear_m)));
            }
        }
        zone.is_truncated |= !pending.is_empty();
    }

    fn iter_successors(&self, exit: TrackEnd) -> impl Iterator<Item = TrackEnd> {
        self.successors.get(&exit).into_iter().flatten().copied()
    }

    /// Lists the tracks that a train can reach from `port` within the length of a zone.
    fn list_branches(&self, port: TrackEnd) -> Vec<Branch> {
        let mut branches = vec![(port, 0.0)];
        let mut index = 0;
        while let Some(&(entry, start_m)) = branches.get(index) {
            let end_m = start_m + self.network.tracks[entry / 2].length_m;
            for next in self.iter_successors(entry ^ 1) {
                if end_m < MAX_ZONE_LENGTH_M
                    && branches.len() < MAX_TRACKS_PER_LEG
                    && branches.iter().all(|it| it.0 != next)
                {
                    branches.push((next, end_m));
                }
            }
            index += 1;
        }
        branches
    }

    /// Iterates over the geometry of a track from its end `entry`.
    fn iter_geometry(&self, entry: TrackEnd) -> impl Iterator<Item = Coordinate> {
        let geometry = &self.network.tracks[entry / 2].geometry;
        (0..geometry.len())
            .map(move |index| geometry[[index, geometry.len() - 1 - index][entry % 2]])
    }

    /// Returns the coordinate at which the geometries of all `ports` begin, if there is one.
    fn locate_centre(&self, ports: &[TrackEnd]) -> Option<Coordinate> {
        let mut starts = ports.iter().map(|&port| self.iter_geometry(port).next());
        let centre = starts.next()??;
        let is_near = |start: Coordinate| centre.compute_distance_m(start) <= MAX_PORT_OFFSET_M;
        starts
            .all(|start| start.is_some_and(is_near))
            .then_some(centre)
    }

    /// Returns points of a branch around `centre`, with their offsets, for the length of a zone.
    fn draw_branch(&self, (entry, start_m): Branch, centre: Coordinate) -> Vec<(f64, Point)> {
        let mut drawing: Vec<(f64, Point)> = Vec::new();
        let mut points = self
            .iter_geometry(entry)
            .map(|it| it.project(centre))
            .peekable();
        while let Some(point) = points.next() {
            let (last_offset_m, last) = drawing.last().copied().unwrap_or((0.0, point));
            let step_m = (point.x_m - last.x_m).hypot(point.y_m - last.y_m);
            if start_m + last_offset_m > MAX_ZONE_LENGTH_M + OVERHANG_M {
                break;
            } else if drawing.is_empty() || step_m >= STEP_M || points.peek().is_none() {
                drawing.push((last_offset_m + step_m, point));
            }
        }
        drawing
    }
}

fn locate_offset(drawing: &[(f64, Point)], offset_m: f64) -> Point {
    let index = (drawing.partition_point(|it| it.0 < offset_m)).clamp(1, drawing.len() - 1);
    let [(from_m, from), (to_m, to)] = [drawing[index - 1], drawing[index]];
    let fraction = (offset_m - from_m) / (to_m - from_m).max(f64::EPSILON);
    from.interpolate(to, fraction.clamp(0.0, 1.0))
}
