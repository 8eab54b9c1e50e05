//! Merges the nodes of a junction that the map has several times at one position. The track between
//! them has no direction, so the angles of the junction's legs would be arbitrary.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::junction::{MAX_PLAIN_TURN, compute_signed_turn};
use super::reader::{Map, NodeKind};

/// Returns, for each node of such a junction, the node that stands for it.
pub(super) fn find_junction_aliases(map: &Map) -> HashMap<i64, i64> {
    let list_edges = || {
        let pairs = map.ways.iter().flat_map(|(_, nodes)| nodes.windows(2));
        pairs
            .filter(|pair| pair.iter().all(|node| map.nodes.contains_key(node)))
            .flat_map(|pair| [[pair[0], pair[1]], [pair[1], pair[0]]])
    };
    let is_empty = |edge: [i64; 2]| edge[0] != edge[1] && map.compute_distance_m(edge) == 0.0;
    let mut neighbors: BTreeMap<i64, Vec<i64>> = (list_edges().filter(|&edge| is_empty(edge)))
        .map(|[node, _]| (node, Vec::new()))
        .collect();
    for [from, to] in list_edges() {
        neighbors.entry(from).and_modify(|list| list.push(to));
    }
    let mut aliases = HashMap::new();
    while let Some((&first, _)) = neighbors.first_key_value() {
        let (mut members, mut legs, mut pending) = (Vec::new(), BTreeSet::new(), vec![first]);
        while let Some(node) = pending.pop() {
            let Some(list) = neighbors.remove(&node) else {
                continue;
            };
            members.push(node);
            for other in list.into_iter().filter(|&other| other != node) {
                match is_empty([node, other]) {
                    true => pending.push(other),
                    false => _ = legs.insert(other),
                }
            }
        }
        let rank_node = |&&node: &&i64| match map.nodes[&node].kind {
            kind if kind.is_junction() => (0, node),
            NodeKind::Plain => (2, node),
            _ => (1, node),
        };
        let legs = Vec::from_iter(legs);
        let is_junction = |&&node: &&i64| match legs[..] {
            [first, second] => {
                let [from, to] = [first, second].map(|leg| map.compute_heading([node, leg]));
                compute_signed_turn(from, to).abs() > MAX_PLAIN_TURN
                    || matches!(
                        map.nodes[&node].kind,
                        NodeKind::Crossing | NodeKind::SingleSlip
                    )
            }
            _ => legs.len() > 2,
        };
        if let Some(&junction) = members.iter().min_by_key(rank_node).filter(is_junction) {
            aliases.extend(members.iter().map(|&node| (node, junction)));
        }
    }
    aliases
}
