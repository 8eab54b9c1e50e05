//! Joins pieces into blocks, and finds the links through each block.

use std::collections::{HashMap, HashSet};

use vumara_layout::{LayoutBuilder, LayoutError, MAX_LINKS_PER_BLOCK, sanitize_name};

use crate::network::{Network, add_warning};
use crate::pieces::{PieceEnd, PieceGraph};
use crate::{Import, SourceFormat};

/// A way through a block: its two ends and its length in metres.
type Link = (PieceEnd, PieceEnd, f64);

pub(crate) fn derive_layout(
    mut network: Network,
    source_format: SourceFormat,
) -> Result<Import, LayoutError> {
    let mut graph = PieceGraph::new(&mut network);
    let (blocks, piece_blocks) = group_pieces(&graph);
    let ignored_detectors = remove_inner_detectors(&mut graph, &piece_blocks);

    let mut builder = LayoutBuilder::default();
    if let Some(origin) = graph.origin {
        builder.set_origin(origin)?;
    }
    let mut boundary_names = Vec::new();
    let mut unprotected_ends = Vec::new();
    let mut boundary_numbers = vec![0; graph.ends.len()];
    for (end, details) in graph
        .ends
        .iter()
        .enumerate()
        .filter(|(_, details)| details.connections.is_empty())
    {
        if let Some(earlier_end) = details.opposite_end.filter(|&opposite| opposite < end) {
            boundary_numbers[end] = boundary_numbers[earlier_end];
            continue;
        }
        boundary_numbers[end] = builder.add_boundary(details.position)?;
        let track = &network.tracks[graph.pieces[end / 2].track_index];
        if track.geometry.is_empty() {
            builder.mark_schematic(boundary_numbers[end]);
        }
        boundary_names.push(details.cut_name.clone().unwrap_or_else(|| {
            let name = format!("{} of {}", ["beginning", "end"][end % 2], track.name);
            unprotected_ends.push(name.clone());
            name
        }));
    }

    let mut finder = LinkFinder {
        graph: &graph,
        network: &network,
        visits: vec![Visit::Never; graph.pieces.len()],
    };
    let mut names = NameAllocator::default();
    for pieces in &blocks {
        let links = finder.find_links(pieces)?;
        let length_m = links.iter().map(|link| link.2).fold(1.0, f64::max);
        let links: Vec<_> = links
            .iter()
            .map(|&(from, to, _)| (boundary_numbers[from], boundary_numbers[to]))
            .collect();
        let name = names.allocate_name(&graph, &network, pieces);
        let block = builder
            .add_block(&name, length_m.round() as u32, &links)
            .map_err(|mut error| {
                error.reason += &format!(" (in the derived block {name:?})");
                error
            })?;
        let points = pieces.iter().flat_map(|&index| {
            let piece = &graph.pieces[index];
            &network.tracks[piece.track_index].station_points[piece.station_points.clone()]
        });
        if points.clone().any(|point| point.is_platform) {
            builder.mark_platform(block);
        }
        let named_points = points.filter(|point| !point.name.is_empty());
        if let Some(point) = named_points.min_by_key(|point| !point.is_platform) {
            builder.set_station(block, &point.name)?;
        }
    }
    let mut warnings = network.warnings;
    add_warning(
        &mut warnings,
        "detectors that were ignored because they have the same block on both sides",
        &ignored_detectors,
    );
    add_warning(
        &mut warnings,
        "track ends without a buffer stop, which became boundaries",
        &unprotected_ends,
    );
    Ok(Import {
        layout: builder.build()?,
        source_format,
        boundary_names,
        warnings,
    })
}

/// Returns the pieces of each block, and the block index of each piece.
fn group_pieces(graph: &PieceGraph) -> (Vec<Vec<usize>>, Vec<Option<usize>>) {
    let mut blocks = Vec::new();
    let mut piece_blocks = vec![None; graph.pieces.len()];
    for start in 0..graph.pieces.len() {
        let mut pieces = Vec::new();
        let mut stack = vec![start];
        while let Some(piece) = stack.pop() {
            if piece_blocks[piece].is_none() {
                piece_blocks[piece] = Some(blocks.len());
                pieces.push(piece);
                let switches = list_switches(graph, piece);
                stack.extend(
                    switches
                        .flat_map(|index| &graph.switch_ports[index])
                        .map(|end| end / 2),
                );
            }
        }
        blocks.extend((!pieces.is_empty()).then_some(pieces));
    }
    (blocks, piece_blocks)
}

fn list_switches(graph: &PieceGraph, piece: usize) -> impl Iterator<Item = usize> {
    graph.ends[2 * piece..2 * piece + 2]
        .iter()
        .filter_map(|end| end.switch_index)
}

/// Connects the two sides of each detector that separates nothing, and returns their names.
fn remove_inner_detectors(graph: &mut PieceGraph, piece_blocks: &[Option<usize>]) -> Vec<String> {
    let mut names = Vec::new();
    for end in 0..graph.ends.len() {
        if let Some(opposite) = graph.ends[end].opposite_end
            && end < opposite
            && piece_blocks[end / 2] == piece_blocks[opposite / 2]
        {
            graph.connect_ends(end, opposite);
            names.extend(graph.ends[end].cut_name.clone());
        }
    }
    names
}

#[derive(Clone, Copy, PartialEq)]
enum Visit {
    Never,
    OnCurrentWalk,
    Finished,
}

struct LinkFinder<'a> {
    graph: &'a PieceGraph,
    network: &'a Network,
    /// Per piece.
    visits: Vec<Visit>,
}

impl LinkFinder<'_> {
    fn create_error(&self, piece: usize, reason: &str) -> LayoutError {
        LayoutError::new(
            "track",
            &self.network.tracks[self.graph.pieces[piece].track_index].name,
            reason,
        )
    }

    fn create_cycle_error(&self, piece: usize) -> LayoutError {
        self.create_error(piece, "is on a cycle without a detector between two blocks; a ring or reversing loop needs at least 2 detectors")
    }

    /// Walks from each boundary of a block to every next one.
    fn find_links(&mut self, pieces: &[usize]) -> Result<Vec<Link>, LayoutError> {
        let mut links = Vec::new();
        let ends = pieces.iter().flat_map(|piece| [2 * piece, 2 * piece + 1]);
        let mut walk_count = 0;
        for start in ends.filter(|&end| self.graph.ends[end].connections.is_empty()) {
            // Each element is the end at which a piece is entered, and the distance up to it. An
            // element without a distance takes its piece off the current walk.
            let mut stack = vec![(start, Some(0.0))];
            while let Some((entry, distance_m)) = stack.pop() {
                let (piece, exit) = (entry / 2, entry ^ 1);
                let Some(distance_m) = distance_m else {
                    self.visits[piece] = Visit::Finished;
                    continue;
                };
                self.visits[piece] = Visit::OnCurrentWalk;
                let distance_m = distance_m + self.graph.pieces[piece].length_m;
                let connections = &self.graph.ends[exit].connections;
                // The piece that closes a cycle is on it. The piece that it leads to may be only
                // the approach to a reversing loop.
                if (connections.iter()).any(|next| self.visits[next / 2] == Visit::OnCurrentWalk) {
                    return Err(self.create_cycle_error(piece));
                }
                stack.push((entry, None));
                stack.extend(
                    connections
                        .iter()
                        .rev()
                        .map(|&next| (next, Some(distance_m))),
                );
                if connections.is_empty() {
                    // Each link is walked once in each direction.
                    links.extend((start < exit).then_some((start, exit, distance_m)));
                    walk_count += 1;
                }
                if walk_count > 2 * MAX_LINKS_PER_BLOCK {
                    let reason = format!(
                        "is in a block with more than {MAX_LINKS_PER_BLOCK} links; add detectors between its switches"
                    );
                    return Err(self.create_error(piece, &reason));
                }
            }
        }
        match pieces
            .iter()
            .find(|&&piece| self.visits[piece] == Visit::Never)
        {
            Some(&piece) => Err(self.create_cycle_error(piece)),
            None => Ok(links),
        }
    }
}

#[derive(Default)]
struct NameAllocator {
    used_names: HashSet<String>,
    last_suffixes: HashMap<String, u32>,
}

impl NameAllocator {
    /// Names a block after its first switch or crossing, or after its track with a running number.
    fn allocate_name(&mut self, graph: &PieceGraph, network: &Network, pieces: &[usize]) -> String {
        let switches = pieces.iter().flat_map(|&piece| list_switches(graph, piece));
        let switch = switches
            .filter(|&index| network.switches[index].ports.len() > 2)
            .min();
        let source_name = match switch {
            Some(index) => &network.switches[index].name,
            None => &network.tracks[graph.pieces[pieces[0]].track_index].name,
        };
        let base = &*sanitize_name(source_name);
        if switch.is_some() && !base.is_empty() && self.used_names.insert(base.to_owned()) {
            return base.to_owned();
        }
        let suffix = self.last_suffixes.entry(base.to_owned()).or_default();
        loop {
            *suffix += 1;
            let name = format!("{base}/{suffix}");
            if self.used_names.insert(name.clone()) {
                return name;
            }
        }
    }
}
