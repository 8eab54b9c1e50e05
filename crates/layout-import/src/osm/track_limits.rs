//! Gives a track the speed limits of its ways and nodes.

use std::collections::HashMap;

use super::reader::{Map, NodeKind};
use crate::network::{Network, SpeedLimit, SpeedPair, accumulate_distances_m, find_lowest_speeds};
use crate::{ImportOptions, LimitCause};

/// A way along two consecutive nodes of a track.
#[derive(Clone, Copy)]
pub(super) struct WayUse {
    pub way: i64,
    pub is_reversed: bool,
}

pub(super) struct TrackLimiter<'a> {
    map: &'a Map,
    options: &'a ImportOptions,
    /// By junction: the other nodes at its position.
    coincident_nodes: HashMap<i64, Vec<i64>>,
}

impl<'a> TrackLimiter<'a> {
    /// `aliases` has, for each node of a junction with several, the node that stands for it.
    pub fn new(map: &'a Map, options: &'a ImportOptions, aliases: &HashMap<i64, i64>) -> Self {
        let mut coincident_nodes = HashMap::<i64, Vec<i64>>::new();
        for (&node, &junction) in aliases.iter().filter(|(node, junction)| node != junction) {
            coincident_nodes.entry(junction).or_default().push(node);
        }
        Self {
            map,
            options,
            coincident_nodes,
        }
    }

    /// Limits the last track of `network`. It has `nodes`, and `edge_ways` between each two of them.
    pub fn limit_last_track(&self, network: &mut Network, nodes: &[i64], edge_ways: &[&[WayUse]]) {
        let index = network.tracks.len() - 1;
        let distances_m = accumulate_distances_m(&network.tracks[index].geometry);
        let mut limits: Vec<SpeedLimit> = Vec::new();
        for (ways, ends_m) in edge_ways.iter().zip(distances_m.windows(2)) {
            let speeds_kmh = self.compute_edge_speeds(network, ways);
            match limits.last_mut() {
                Some(limit) if limit.speeds_kmh == speeds_kmh => limit.range_m.end = ends_m[1],
                _ => limits.push(SpeedLimit {
                    range_m: ends_m[0]..ends_m[1],
                    speeds_kmh,
                }),
            }
        }
        for (node_index, (&node, &position_m)) in nodes.iter().zip(&distances_m).enumerate() {
            let is_inner = (1..nodes.len() - 1).contains(&node_index);
            let other_nodes = self.coincident_nodes.get(&node).into_iter().flatten();
            let speeds_kmh = (other_nodes.map(|&other| (other, false)))
                .chain([(node, is_inner)])
                .filter_map(|(id, is_inner)| {
                    self.compute_node_speed(network, id, id == node, is_inner)
                });
            limits.extend(
                speeds_kmh
                    .min()
                    .map(|it| SpeedLimit::new_point(position_m, it)),
            );
        }
        network.tracks[index].speed_limits = limits;
    }

    /// Overlapping ways describe one track, which has the lowest of their speeds.
    fn compute_edge_speeds(&self, network: &mut Network, ways: &[WayUse]) -> SpeedPair {
        let get_tags = |it: &WayUse| &self.map.way_tags[&it.way];
        let line_speeds_kmh = find_lowest_speeds(ways.iter().map(|it| {
            let speeds_kmh = get_tags(it).line_speeds_kmh;
            [it.is_reversed, !it.is_reversed]
                .map(|is_backward| speeds_kmh[usize::from(is_backward)])
        }));
        let speeds_kmh = line_speeds_kmh.map(|it| it.unwrap_or(self.options.unknown_speed_kmh));
        let mut max_speed_kmh = u16::MAX;
        for way in ways {
            let mut report_limit = |cause| network.report_limit(cause, format!("way/{}", way.way));
            if line_speeds_kmh.contains(&None) {
                report_limit(LimitCause::UnknownSpeed);
            }
            for &cause in &get_tags(way).hazards {
                report_limit(cause);
                max_speed_kmh = max_speed_kmh.min(self.options.hazard_speed_kmh);
            }
            if let Some(speed_kmh) = get_tags(way).partial_speed_kmh
                && speeds_kmh.iter().any(|&it| speed_kmh < it)
            {
                report_limit(LimitCause::PartialSpeed);
                max_speed_kmh = max_speed_kmh.min(speed_kmh);
            }
        }
        speeds_kmh.map(|it| Some(it.min(max_speed_kmh)))
    }

    /// A junction at a track's end gives its branches their speeds itself, if it `is_representative`
    /// of the nodes at its position.
    fn compute_node_speed(
        &self,
        network: &mut Network,
        id: i64,
        is_representative: bool,
        is_inner: bool,
    ) -> Option<u16> {
        let node = &self.map.nodes[&id];
        let is_incomplete = is_inner && node.kind.is_junction() && node.kind != NodeKind::Turntable;
        let hazards = (node.hazards.iter().copied())
            .chain(is_incomplete.then_some(LimitCause::IncompleteJunction));
        let hazards = hazards.map(|cause| (cause, self.options.hazard_speed_kmh));
        let branch_speeds_kmh = (node.branch_speeds_kmh.into_iter().flatten())
            .filter(|_| is_inner || !is_representative);
        let partial_speeds = branch_speeds_kmh
            .chain(node.partial_speed_kmh)
            .map(|it| (LimitCause::PartialSpeed, it));
        let speeds_kmh = hazards.chain(partial_speeds).map(|(cause, speed_kmh)| {
            network.report_limit(cause, format!("node/{id}"));
            speed_kmh
        });
        speeds_kmh.min()
    }
}
