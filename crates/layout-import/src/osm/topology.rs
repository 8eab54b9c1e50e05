//! Turns ways into tracks and the switches between them, and places detectors.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use vumara_layout::LayoutError;

use super::coincident_nodes::find_junction_aliases;
use super::detectors::add_detectors;
use super::junction::{Junction, Leg, LegPair};
use super::reader::{Map, NodeKind};
use super::track_limits::{TrackLimiter, WayUse};
use crate::ImportOptions;
use crate::clearance::find_fouling_zones;
use crate::network::{
    Cut, MAX_PORTS_PER_SWITCH, Network, Position, StationPoint, Switch, Track, TrackEnd,
    accumulate_distances_m, add_warning,
};

/// Consecutive nodes of a way that are further apart include one with wrong coordinates.
const MAX_EDGE_LENGTH_M: f64 = 100_000.0;

/// A neighbouring node, and the ways that lead to it.
struct Edge {
    node: i64,
    ways: Vec<WayUse>,
}

struct Graph<'a> {
    map: &'a Map,
    edges: BTreeMap<i64, Vec<Edge>>,
    /// Every three consecutive nodes of a way, in both directions.
    way_triples: BTreeSet<[i64; 3]>,
    /// By node: its neighbours that the file lacks.
    absent_neighbours: HashMap<i64, HashSet<i64>>,
}

pub(super) fn build_network(
    map: &Map,
    options: &ImportOptions,
    max_block_count: u64,
) -> Result<Network, LayoutError> {
    let mut network = Network::default();
    let max_block_length_m = f64::from(options.max_block_length_m);
    let aliases = find_junction_aliases(map);
    let limiter = TrackLimiter::new(map, options, &aliases);
    let graph = Graph::new(map, &aliases, &mut network.warnings)?;
    let length_m = graph.compute_total_length_m();
    if length_m / max_block_length_m > max_block_count as f64 {
        let reason = format!(
            "needs more than {max_block_count} blocks of max_block_length_m={max_block_length_m}, the limit for a file of this size"
        );
        return Err(LayoutError::new("total_length_m", length_m as u64, reason));
    }
    // By the node at which a track ends, and by its next node.
    let mut track_ends: BTreeMap<i64, HashMap<i64, TrackEnd>> = BTreeMap::new();
    let mut signal_positions_m = Vec::new();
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
                let track_end = 2 * network.tracks.len() + side;
                track_ends.entry(from).or_default().insert(to, track_end);
            }
            let (track, positions_m) = graph.create_track(edge.ways[0].way, &nodes);
            network.tracks.push(track);
            signal_positions_m.push(positions_m);
            limiter.limit_last_track(&mut network, &nodes, &graph.list_edge_ways(&nodes));
        }
    }
    let mut incomplete_junctions = Vec::new();
    for (node, ends) in track_ends.into_iter().filter(|(_, ends)| ends.len() > 1) {
        let name = format!("node/{node}");
        let junction = graph.describe_junction(node);
        let pairs = if graph.is_junction(node) {
            let connections = junction.infer_connections();
            incomplete_junctions.extend(connections.is_incomplete.then(|| name.clone()));
            connections.pairs
        } else {
            // The two ends of a ring.
            vec![[0, 1]]
        };
        let ports = Vec::from_iter(junction.legs.iter().map(|leg| ends[&leg.node]));
        let positions = list_positions(&junction, &pairs, &ports, &network.tracks);
        network.switches.push(Switch {
            name,
            ports,
            positions,
        });
    }
    network.fouling_zones = find_fouling_zones(&network);
    add_detectors(&mut network, &signal_positions_m, max_block_length_m);
    let description = "junctions with turns that the map does not determine, which were omitted";
    add_warning(&mut network.warnings, description, &incomplete_junctions);
    let nodes = (graph.edges.keys()).filter(|node| map.nodes[node].has_unclear_speed);
    let ways = (map.ways.iter()).filter(|(way, _)| map.way_tags[way].has_unclear_speed);
    let ways = ways.map(|(way, _)| format!("way/{way}"));
    let names = Vec::from_iter(ways.chain(nodes.map(|node| format!("node/{node}"))));
    let description = "speeds with an unknown value, of which only the lowest number was taken";
    add_warning(&mut network.warnings, description, &names);
    let nodes = (graph.edges.keys()).filter(|node| map.nodes[node].has_speed_signal);
    let names = Vec::from_iter(nodes.map(|node| format!("node/{node}")));
    let description =
        "speed signals, which were ignored because the map does not say where they end";
    add_warning(&mut network.warnings, description, &names);
    Ok(network)
}

/// Gives a movable junction one position for each of `pairs`. `ports` has the track end of each leg.
fn list_positions(
    junction: &Junction,
    pairs: &[LegPair],
    ports: &[TrackEnd],
    tracks: &[Track],
) -> Vec<Position> {
    let connections = pairs.iter().map(|&[from, to]| (ports[from], ports[to]));
    // Without a left and a right branch, the map does not say which speed applies to which link.
    let lowest_kmh = junction.branch_speeds_kmh.into_iter().flatten().min();
    if !junction.is_movable(pairs) {
        return vec![Position {
            speed_kmh: lowest_kmh,
            ..Position::new_fixed(connections.collect())
        }];
    }
    let left_index = junction.find_left_pair(pairs);
    let [left_kmh, right_kmh] = junction.branch_speeds_kmh;
    Vec::from_iter(connections.enumerate().map(|(index, (from, to))| {
        let (name, speed_kmh) = match left_index {
            Some(left_index) if left_index == index => ("left".into(), left_kmh),
            Some(_) => ("right".into(), right_kmh),
            None => (
                [from, to].map(|port| &*tracks[port / 2].name).join("-"),
                lowest_kmh,
            ),
        };
        Position {
            name,
            connections: vec![(from, to)],
            speed_kmh,
        }
    }))
}

impl<'a> Graph<'a> {
    fn new(
        map: &'a Map,
        aliases: &HashMap<i64, i64>,
        warnings: &mut Vec<String>,
    ) -> Result<Self, LayoutError> {
        let mut edges: BTreeMap<i64, Vec<Edge>> = BTreeMap::new();
        let mut incomplete_ways = Vec::new();
        let mut way_triples = Vec::new();
        let mut absent_neighbours: HashMap<i64, HashSet<i64>> = HashMap::new();
        for (way, nodes) in &map.ways {
            let mut nodes = Vec::from_iter(nodes.iter().map(|id| *aliases.get(id).unwrap_or(id)));
            nodes.dedup();
            way_triples.extend(
                nodes
                    .windows(3)
                    .flat_map(|it| [[it[0], it[1], it[2]], [it[2], it[1], it[0]]]),
            );
            let is_present = |node: &i64| map.nodes.contains_key(node);
            if !nodes.iter().all(is_present) {
                incomplete_ways.push(format!("way/{way}"));
            }
            for pair in nodes.windows(2) {
                if let Some(index) = pair.iter().position(|node| !is_present(node)) {
                    absent_neighbours
                        .entry(pair[1 - index])
                        .or_default()
                        .insert(pair[index]);
                    continue;
                }
                check_edge_length(map, *way, [pair[0], pair[1]])?;
                for (from, node, is_reversed) in
                    [(pair[0], pair[1], false), (pair[1], pair[0], true)]
                {
                    let way = WayUse {
                        way: *way,
                        is_reversed,
                    };
                    // Overlapping ways describe one track.
                    let neighbours = edges.entry(from).or_default();
                    match neighbours.iter_mut().find(|edge| edge.node == node) {
                        Some(edge) => edge.ways.push(way),
                        None => neighbours.push(Edge {
                            node,
                            ways: vec![way],
                        }),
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
        Ok(Self {
            map,
            edges,
            way_triples: way_triples.into_iter().collect(),
            absent_neighbours,
        })
    }

    fn compute_total_length_m(&self) -> f64 {
        let pairs = (self.edges.iter())
            .flat_map(|(&from, edges)| edges.iter().map(move |edge| [from, edge.node]));
        pairs
            .map(|pair| self.map.compute_distance_m(pair))
            .sum::<f64>()
            / 2.0
    }

    fn describe_junction(&self, node: i64) -> Junction {
        let mut legs = Vec::from_iter(self.edges[&node].iter().map(|edge| {
            let triples =
                (self.way_triples).range([edge.node, node, i64::MIN]..=[edge.node, node, i64::MAX]);
            Leg {
                node: edge.node,
                heading: self.map.compute_heading([node, edge.node]),
                continuations: triples.map(|triple| triple[2]).collect(),
            }
        }));
        legs.sort_by(|left, right| left.heading.total_cmp(&right.heading));
        Junction {
            kind: self.map.nodes[&node].kind,
            branch_speeds_kmh: self.map.nodes[&node].branch_speeds_kmh,
            legs,
            absent_leg_count: self.absent_neighbours.get(&node).map_or(0, HashSet::len),
        }
    }

    /// Whether a track ends at `node`. Two legs of a switch or crossing whose other legs are missing
    /// from the map need not be one track.
    fn is_junction(&self, node: i64) -> bool {
        let edges = &self.edges[&node];
        let has_length = |edge: &Edge| self.map.compute_distance_m([node, edge.node]) > 0.0;
        edges.len() != 2
            || (edges.iter().all(has_length)
                && self
                    .describe_junction(node)
                    .infer_connections()
                    .pairs
                    .is_empty())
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

    fn list_edge_ways(&self, nodes: &[i64]) -> Vec<&[WayUse]> {
        Vec::from_iter(nodes.windows(2).map(|pair| {
            let edge = (self.edges[&pair[0]].iter()).find(|edge| edge.node == pair[1]);
            &edge.expect("a track follows edges").ways[..]
        }))
    }

    /// Returns the track without detectors, and the positions of its signals and mapped detectors.
    fn create_track(&self, way: i64, nodes: &[i64]) -> (Track, Vec<f64>) {
        let geometry: Vec<_> = nodes
            .iter()
            .map(|node| self.map.nodes[node].coordinate)
            .collect();
        let distances_m = accumulate_distances_m(&geometry);
        let list_nodes = |kind: NodeKind| {
            let nodes = nodes.iter().zip(distances_m.iter().copied());
            nodes.filter(move |(node, _)| self.map.nodes[node].kind == kind)
        };
        let signal_positions_m = list_nodes(NodeKind::Detector).map(|it| it.1).collect();
        let buffer_stops = list_nodes(NodeKind::BufferStop).map(|(node, position_m)| Cut {
            name: format!("node/{node}"),
            position_m,
            is_buffer_stop: true,
        });
        let track = Track {
            speed_limits: Vec::new(),
            cuts: buffer_stops.collect(),
            station_points: list_nodes(NodeKind::Station)
                .map(|(node, position_m)| StationPoint {
                    position_m,
                    name: self.map.nodes[node].station_name.clone(),
                    is_platform: true,
                })
                .collect(),
            name: format!("way/{way}"),
            length_m: distances_m[nodes.len() - 1].max(1.0),
            geometry,
        };
        (track, signal_positions_m)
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
