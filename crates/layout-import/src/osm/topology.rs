//! Turns ways into tracks between junctions, infers switch connections from angles, and places
//! detectors.

use std::collections::{BTreeMap, HashSet};
use std::f64::consts::{FRAC_PI_2, FRAC_PI_3, PI, TAU};

use vumara_layout::LayoutError;

use super::coincident_nodes::find_junction_aliases;
use super::reader::{Map, NodeKind};
use crate::network::{
    Cut, MAX_PORTS_PER_SWITCH, Network, StationPoint, Switch, Track, TrackEnd,
    accumulate_distances_m, add_warning,
};

/// The distance of a detector from its switch.
const SWITCH_CLEARANCE_M: f64 = 25.0;
/// A signal this close to another detector gets none of its own.
const MIN_DETECTOR_SPACING_M: f64 = 40.0;
/// The sharpest change of direction through a switch, in radians.
const MAX_SWITCH_TURN: f64 = FRAC_PI_3;

/// Consecutive nodes of a way that are further apart include one with wrong coordinates.
const MAX_EDGE_LENGTH_M: f64 = 100_000.0;

/// A neighbouring node, and the way that leads to it.
#[derive(Clone, Copy)]
struct Edge {
    node: i64,
    way: i64,
}

/// A track that leaves a junction.
struct Leg {
    track_end: TrackEnd,
    heading: f64,
}

struct Graph<'a> {
    map: &'a Map,
    edges: BTreeMap<i64, Vec<Edge>>,
}

pub(super) fn build_network(
    map: &Map,
    max_block_length_m: f64,
    max_block_count: u64,
) -> Result<Network, LayoutError> {
    let mut network = Network::default();
    let graph = Graph::new(map, &mut network.warnings)?;
    let length_m = graph.compute_total_length_m();
    if length_m / max_block_length_m > max_block_count as f64 {
        let reason = format!(
            "needs more than {max_block_count} blocks of max_block_length_m={max_block_length_m}, the limit for a file of this size"
        );
        return Err(LayoutError::new("total_length_m", length_m as u64, reason));
    }
    let mut legs: BTreeMap<i64, Vec<Leg>> = BTreeMap::new();
    let mut visited_edges = HashSet::new();
    // After the tracks between junctions, only rings remain. Each starts at any of its nodes.
    let (junctions, other_nodes): (Vec<i64>, Vec<i64>) = graph
        .edges
        .keys()
        .partition(|&&node| graph.is_junction(node));
    for start in junctions.into_iter().chain(other_nodes) {
        for edge in &graph.edges[&start] {
            if visited_edges.contains(&(start, edge.node)) {
                continue;
            }
            let nodes = graph.follow_track(start, edge.node);
            visited_edges.extend(
                nodes
                    .windows(2)
                    .flat_map(|pair| [(pair[0], pair[1]), (pair[1], pair[0])]),
            );
            let last = nodes.len() - 1;
            for (side, (from, to)) in [(nodes[0], nodes[1]), (nodes[last], nodes[last - 1])]
                .into_iter()
                .enumerate()
            {
                let leg = Leg {
                    track_end: 2 * network.tracks.len() + side,
                    heading: graph.compute_heading(from, to),
                };
                legs.entry(from).or_default().push(leg);
            }
            network
                .tracks
                .push(graph.create_track(edge.way, &nodes, max_block_length_m));
        }
    }
    for (node, mut legs) in legs.into_iter().filter(|(_, legs)| legs.len() > 1) {
        network.switches.push(Switch {
            name: format!("node/{node}"),
            connections: infer_connections(&mut legs, map.nodes[&node].kind),
            ports: legs.iter().map(|leg| leg.track_end).collect(),
        });
    }
    Ok(network)
}

impl<'a> Graph<'a> {
    fn new(map: &'a Map, warnings: &mut Vec<String>) -> Result<Self, LayoutError> {
        let mut edges: BTreeMap<i64, Vec<Edge>> = BTreeMap::new();
        let mut incomplete_ways = Vec::new();
        let aliases = find_junction_aliases(map);
        for (way, nodes) in &map.ways {
            let nodes = Vec::from_iter(nodes.iter().map(|id| *aliases.get(id).unwrap_or(id)));
            let is_present = |node: &i64| map.nodes.contains_key(node);
            if !nodes.iter().all(is_present) {
                incomplete_ways.push(format!("way/{way}"));
            }
            for pair in nodes
                .windows(2)
                .filter(|pair| pair[0] != pair[1] && pair.iter().all(is_present))
            {
                check_edge_length(map, *way, [pair[0], pair[1]])?;
                for (from, node) in [(pair[0], pair[1]), (pair[1], pair[0])] {
                    // Overlapping ways describe one track.
                    let neighbours = edges.entry(from).or_default();
                    if neighbours.iter().all(|edge| edge.node != node) {
                        neighbours.push(Edge { node, way: *way });
                    }
                    if neighbours.len() > MAX_PORTS_PER_SWITCH {
                        let reason = format!("joins more than {MAX_PORTS_PER_SWITCH} tracks");
                        return Err(LayoutError::new("node", from, reason));
                    }
                }
            }
        }
        add_warning(
            warnings,
            "ways with nodes outside the file, which were cut there",
            &incomplete_ways,
        );
        Ok(Self { map, edges })
    }

    fn compute_total_length_m(&self) -> f64 {
        let pairs = (self.edges.iter())
            .flat_map(|(&from, edges)| edges.iter().map(move |edge| [from, edge.node]));
        pairs
            .map(|pair| self.map.compute_distance_m(pair))
            .sum::<f64>()
            / 2.0
    }

    fn compute_heading(&self, from: i64, to: i64) -> f64 {
        let offset = self.map.nodes[&to]
            .coordinate
            .project(self.map.nodes[&from].coordinate);
        offset.y_m.atan2(offset.x_m)
    }

    /// Whether a track ends at `node`. Two branches of a switch whose third leg is missing from
    /// the map are not one track.
    fn is_junction(&self, node: i64) -> bool {
        let [first, second] = self.edges[&node][..] else {
            return true;
        };
        let has_length = |edge: Edge| self.map.compute_distance_m([node, edge.node]) > 0.0;
        compute_turn(
            self.compute_heading(node, first.node),
            self.compute_heading(node, second.node),
        ) > FRAC_PI_2
            && has_length(first)
            && has_length(second)
    }

    fn follow_track(&self, start: i64, second: i64) -> Vec<i64> {
        let mut nodes = vec![start, second];
        let (mut previous, mut current) = (start, second);
        while current != start && !self.is_junction(current) {
            let edges = &self.edges[&current];
            (previous, current) = (current, edges[usize::from(edges[0].node == previous)].node);
            nodes.push(current);
        }
        nodes
    }

    fn create_track(&self, way: i64, nodes: &[i64], max_block_length_m: f64) -> Track {
        let geometry: Vec<_> = nodes
            .iter()
            .map(|node| self.map.nodes[node].coordinate)
            .collect();
        let distances_m = accumulate_distances_m(&geometry);
        let list_nodes = |kind: NodeKind| {
            let nodes = nodes.iter().zip(distances_m.iter().copied());
            nodes.filter(move |(node, _)| self.map.nodes[node].kind == kind)
        };
        let ends = [nodes[0], nodes[nodes.len() - 1]];
        let length_m = distances_m[nodes.len() - 1].max(1.0);
        let has_switch = ends.map(|node| self.edges[&node].len() > 1);
        let mut positions_m = place_switch_detectors(length_m, has_switch, ends[0] == ends[1]);
        let fixed_positions_m = [&positions_m[..], &[0.0, length_m]].concat();
        for (_, position_m) in list_nodes(NodeKind::Detector) {
            // Signals come in ascending order, so the last one that was added is the nearest.
            let mut others_m = fixed_positions_m.iter().chain(positions_m.last());
            if others_m.all(|other_m| (other_m - position_m).abs() >= MIN_DETECTOR_SPACING_M) {
                positions_m.push(position_m);
            }
        }
        subdivide_gaps(&mut positions_m, length_m, max_block_length_m);

        let name = format!("way/{way}");
        let detectors = positions_m.into_iter().map(|position_m| Cut {
            name: format!("{name}@{position_m:.0}"),
            position_m,
            is_buffer_stop: false,
        });
        let buffer_stops = list_nodes(NodeKind::BufferStop).map(|(node, position_m)| Cut {
            name: format!("node/{node}"),
            position_m,
            is_buffer_stop: true,
        });
        Track {
            cuts: detectors.chain(buffer_stops).collect(),
            station_points: list_nodes(NodeKind::Station)
                .map(|(node, position_m)| StationPoint {
                    position_m,
                    name: self.map.nodes[node].station_name.clone(),
                    is_platform: true,
                })
                .collect(),
            name,
            length_m,
            geometry,
        }
    }
}

fn check_edge_length(map: &Map, way: i64, nodes: [i64; 2]) -> Result<(), LayoutError> {
    let length_m = map.compute_distance_m(nodes);
    if length_m <= MAX_EDGE_LENGTH_M {
        return Ok(());
    }
    let [first, second] = nodes.map(|node| {
        let coordinate = map.nodes[&node].coordinate;
        format!(
            "{node} (latitude {:.4}, longitude {:.4})",
            coordinate.latitude, coordinate.longitude
        )
    });
    let reason = format!(
        "its consecutive nodes {first} and {second} are more than {} km apart; correct the misplaced node, or remove it with `osmium removeid`",
        MAX_EDGE_LENGTH_M / 1000.0
    );
    Err(LayoutError::new("way", way, reason))
}

/// Separates every switch from every other one, and a loop from its own switch.
fn place_switch_detectors(length_m: f64, has_switch: [bool; 2], is_loop: bool) -> Vec<f64> {
    let switch_count = has_switch.iter().filter(|&&value| value).count();
    if length_m >= switch_count as f64 * SWITCH_CLEARANCE_M + MIN_DETECTOR_SPACING_M {
        let positions_m = [SWITCH_CLEARANCE_M, length_m - SWITCH_CLEARANCE_M]
            .into_iter()
            .zip(has_switch);
        positions_m
            .filter_map(|(position_m, has_switch)| has_switch.then_some(position_m))
            .collect()
    } else if is_loop {
        vec![length_m / 3.0, 2.0 * length_m / 3.0]
    } else {
        Vec::from_iter((switch_count > 0).then_some(length_m / 2.0))
    }
}

/// Adds evenly spaced positions until no gap exceeds `max_gap_m`.
fn subdivide_gaps(positions_m: &mut Vec<f64>, length_m: f64, max_gap_m: f64) {
    positions_m.sort_by(f64::total_cmp);
    let limits_m = [&[0.0], &positions_m[..], &[length_m]].concat();
    for pair in limits_m.windows(2) {
        let gap_m = pair[1] - pair[0];
        let part_count = (gap_m / max_gap_m).ceil();
        positions_m.extend(
            (1..part_count as u32).map(|index| pair[0] + gap_m * f64::from(index) / part_count),
        );
    }
}

/// The change of direction between two legs that leave a node with these headings.
fn compute_turn(first_heading: f64, second_heading: f64) -> f64 {
    ((first_heading - second_heading).rem_euclid(TAU) - PI).abs()
}

/// The map does not say which legs connect, nor on which side a single slip is. Its slip is taken
/// to be the straighter of the two possible ones.
fn infer_connections(legs: &mut [Leg], kind: NodeKind) -> Vec<(TrackEnd, TrackEnd)> {
    legs.sort_by(|left, right| left.heading.total_cmp(&right.heading));
    let get_turn =
        |(first, second): (usize, usize)| compute_turn(legs[first].heading, legs[second].heading);
    let max_turn = if legs.len() == 2 {
        FRAC_PI_2
    } else {
        MAX_SWITCH_TURN
    };
    let mut pairs: Vec<_> = (0..legs.len())
        .flat_map(|second| (0..second).map(move |first| (first, second)))
        .collect();
    pairs.retain(|&pair| get_turn(pair) <= max_turn);
    pairs.sort_by(|&left, &right| get_turn(left).total_cmp(&get_turn(right)));
    // The straight ways through a crossing join opposite legs, however shallow its angle is.
    let opposite_pairs = [(0, 2), (1, 3)];
    if legs.len() == 4
        && kind != NodeKind::Switch
        && opposite_pairs.iter().all(|pair| pairs.contains(pair))
    {
        let slip = pairs
            .iter()
            .copied()
            .find(|pair| !opposite_pairs.contains(pair));
        pairs = opposite_pairs
            .into_iter()
            .chain(slip.filter(|_| kind == NodeKind::SingleSlip))
            .collect();
    } else if legs.len() == 3 && kind == NodeKind::Crossing {
        pairs.truncate(1);
    }
    pairs
        .into_iter()
        .map(|(first, second)| (legs[first].track_end, legs[second].track_end))
        .collect()
}
