//! Groups pieces into blocks, so that each junction's block contains its fouling zone if it can.
//!
//! Only a block excludes other trains. So a detector inside a zone is removed, and the blocks on
//! its sides merge, unless the result would be too large to be useful. Faster junctions come first.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::clearance::FoulingZone;
use crate::links::{Walk, find_links, measure_walk_m};
use crate::network::Network;
use crate::pieces::{PieceEnd, PieceGraph};

/// The longest link of a merged block.
const MAX_MERGED_LENGTH_M: f64 = 500.0;
/// The most switches that one controller can report.
const MAX_MERGED_SWITCH_COUNT: usize = 128;
/// A longer block without a junction can hold a train, and is not merged.
const MAX_ABSORBED_LENGTH_M: f64 = 100.0;
/// A detector at the end of a zone lies outside it, whatever the rounding.
const POSITION_TOLERANCE_M: f64 = 0.01;

pub(crate) struct Grouping {
    /// The pieces of each block.
    pub blocks: Vec<Vec<usize>>,
    /// The names of the detectors that had the same block on both sides in the source.
    pub inner_detectors: Vec<String>,
    /// The names of the detectors that merging has removed.
    pub merged_detectors: Vec<String>,
    /// The switches whose zone still has a boundary, and the junctions in such a zone.
    pub fouled_switches: BTreeSet<usize>,
}

/// Connects the sides of each removed detector in `graph`.
pub(crate) fn group_pieces(
    graph: &mut PieceGraph,
    network: &Network,
    max_link_count: usize,
) -> Grouping {
    let mut merger = Merger::new(graph, network);
    let inner_ends = Vec::from_iter(
        (0..merger.blocks.len()).flat_map(|block| merger.list_inner_detectors(&[block].into())),
    );
    merger.set_connected(&inner_ends, true);
    let mut zones = Vec::from_iter(&network.fouling_zones);
    zones.sort_by_cached_key(|zone| {
        let ports = merger.graph.switch_ports[zone.switch_index].iter();
        Reverse(
            ports
                .flat_map(|end| merger.graph.pieces[end / 2].speeds_kmh)
                .max(),
        )
    });
    let mut merged_ends = Vec::new();
    for zone in &zones {
        merged_ends.extend(merger.merge_blocks(&merger.list_blocks(zone), max_link_count));
    }
    zones.retain(|zone| zone.is_truncated || merger.list_blocks(zone).len() > 1);
    let fouled_switches = zones.iter().flat_map(|zone| {
        let ends = (zone.extents_m.iter()).map(|&(entry, _)| graph.outer_ends[entry]);
        let switches = ends.filter_map(|end| graph.ends[end].switch_index);
        switches.filter(|&it| it == zone.switch_index || network.switches[it].ports.len() > 2)
    });
    let list_names = |mut ends: Vec<PieceEnd>| {
        ends.sort_unstable();
        Vec::from_iter(
            ends.iter()
                .filter_map(|&end| graph.ends[end].cut_name.clone()),
        )
    };
    Grouping {
        fouled_switches: fouled_switches.collect(),
        inner_detectors: list_names(inner_ends),
        merged_detectors: list_names(merged_ends),
        blocks: list_components(graph),
    }
}

/// Returns the pieces that switches and removed detectors join with `start`.
fn list_joined_pieces(graph: &PieceGraph, start: usize) -> Vec<usize> {
    let (mut pieces, mut visited, mut stack) = (Vec::new(), BTreeSet::new(), vec![start]);
    while let Some(piece) = stack.pop() {
        if visited.insert(piece) {
            pieces.push(piece);
            let ends = graph.ends[2 * piece..2 * piece + 2].iter();
            let neighbours = ends.flat_map(|end| match end.switch_index {
                Some(index) => &graph.switch_ports[index],
                None => &end.connections,
            });
            stack.extend(neighbours.map(|end| end / 2));
        }
    }
    pieces
}

fn list_components(graph: &PieceGraph) -> Vec<Vec<usize>> {
    let (mut blocks, mut is_grouped) = (Vec::new(), vec![false; graph.pieces.len()]);
    for start in 0..graph.pieces.len() {
        if !is_grouped[start] {
            let pieces = list_joined_pieces(graph, start);
            pieces.iter().for_each(|&piece| is_grouped[piece] = true);
            blocks.push(pieces);
        }
    }
    blocks
}

struct Merger<'a> {
    graph: &'a mut PieceGraph,
    network: &'a Network,
    /// The pieces of each block. A block that has been merged into another is empty.
    blocks: Vec<Vec<usize>>,
    /// Per piece: its index in `blocks`.
    piece_blocks: Vec<usize>,
}

impl<'a> Merger<'a> {
    fn new(graph: &'a mut PieceGraph, network: &'a Network) -> Self {
        let blocks = list_components(graph);
        let mut piece_blocks = vec![0; graph.pieces.len()];
        for (index, pieces) in blocks.iter().enumerate() {
            pieces.iter().for_each(|&piece| piece_blocks[piece] = index);
        }
        Self {
            graph,
            network,
            blocks,
            piece_blocks,
        }
    }

    /// The blocks that have track in `zone`.
    fn list_blocks(&self, zone: &FoulingZone) -> BTreeSet<usize> {
        let mut blocks = BTreeSet::new();
        for &(entry, extent_m) in &zone.extents_m {
            let length_m = self.network.tracks[entry / 2].length_m;
            let mut piece = self.graph.outer_ends[entry] / 2;
            while let Some(details) = self.graph.pieces.get(piece)
                && details.track_index == entry / 2
                && [details.range_m.start, length_m - details.range_m.end][entry % 2]
                    < extent_m - POSITION_TOLERANCE_M
            {
                blocks.insert(self.piece_blocks[piece]);
                piece = piece.wrapping_add_signed([1, -1][entry % 2]);
            }
        }
        blocks
    }

    /// Returns the lower end at each remaining detector that has one of `blocks` on both sides.
    fn list_inner_detectors(&self, blocks: &BTreeSet<usize>) -> Vec<PieceEnd> {
        let ends = (blocks.iter().flat_map(|&it| &self.blocks[it])).map(|piece| 2 * piece + 1);
        Vec::from_iter(ends.filter(|&end| {
            let details = &self.graph.ends[end];
            details.connections.is_empty()
                && (details.opposite_end)
                    .is_some_and(|it| blocks.contains(&self.piece_blocks[it / 2]))
        }))
    }

    /// Removes or restores the detectors at `lower_ends`.
    fn set_connected(&mut self, lower_ends: &[PieceEnd], is_connected: bool) {
        for (from, to) in lower_ends
            .iter()
            .flat_map(|&end| [(end, end + 1), (end + 1, end)])
        {
            self.graph.ends[from].connections = Vec::from_iter(is_connected.then_some(to));
        }
    }

    /// Merges all of `blocks` or none, and returns the lower ends of the removed detectors.
    fn merge_blocks(&mut self, blocks: &BTreeSet<usize>, max_link_count: usize) -> Vec<PieceEnd> {
        if blocks.len() < 2 || blocks.iter().any(|&it| self.can_hold_train(it)) {
            return Vec::new();
        }
        let ends = self.list_inner_detectors(blocks);
        self.set_connected(&ends, true);
        let first_block = *blocks.first().expect("there are at least 2 blocks");
        let pieces = list_joined_pieces(self.graph, self.blocks[first_block][0]);
        let piece_count: usize = blocks.iter().map(|&it| self.blocks[it].len()).sum();
        let switches =
            BTreeSet::from_iter(pieces.iter().flat_map(|&it| self.graph.list_switches(it)));
        // A buffer stop can separate the blocks.
        let is_usable = pieces.len() == piece_count
            && switches.len() <= MAX_MERGED_SWITCH_COUNT
            && find_links(self.graph, &pieces, max_link_count)
                .is_ok_and(|walks| walks.iter().all(|it| self.is_usable(it)));
        if !is_usable {
            self.set_connected(&ends, false);
            return Vec::new();
        }
        blocks.iter().for_each(|&it| self.blocks[it].clear());
        pieces
            .iter()
            .for_each(|&it| self.piece_blocks[it] = first_block);
        self.blocks[first_block] = pieces;
        ends
    }

    fn can_hold_train(&self, block: usize) -> bool {
        let pieces = &self.blocks[block];
        let mut switches = pieces.iter().flat_map(|&it| self.graph.list_switches(it));
        let length_m: f64 = pieces
            .iter()
            .map(|&it| self.graph.pieces[it].get_length_m())
            .sum();
        length_m > MAX_ABSORBED_LENGTH_M
            && switches.all(|it| self.network.switches[it].ports.len() <= 2)
    }

    /// A link cannot pass one switch twice, since it has one position of each.
    fn is_usable(&self, walk: &Walk) -> bool {
        let mut passed_switches = BTreeSet::new();
        let mut switches = walk
            .iter()
            .filter_map(|&end| self.graph.ends[end].switch_index);
        measure_walk_m(self.graph, walk) <= MAX_MERGED_LENGTH_M
            && switches.all(|it| passed_switches.insert(it))
    }
}
