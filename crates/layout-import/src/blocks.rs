//! Joins pieces into blocks, and finds the links through each block.

use vumara_layout::{LayoutBuilder, LayoutError, MAX_LINKS_PER_BLOCK};

use crate::buffer_stops::check_buffer_stops;
use crate::details::{Walk, derive_details};
use crate::limits::add_limit_warnings;
use crate::names::NameAllocator;
use crate::network::{Network, add_warning};
use crate::pieces::PieceGraph;
use crate::{Import, ImportOptions, SourceFormat};

pub(crate) fn derive_layout(
    mut network: Network,
    source_format: SourceFormat,
    options: &ImportOptions,
) -> Result<Import, LayoutError> {
    for track in &mut network.tracks {
        track.sort_points();
    }
    check_buffer_stops(&mut network, source_format)?;
    let mut graph = PieceGraph::new(&network);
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
        if graph.pieces[end / 2].inner_points.is_none() {
            builder.mark_nominal(boundary_numbers[end]);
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
    let mut link_lengths_m = Vec::new();
    for pieces in &blocks {
        let walks = finder.find_links(pieces)?;
        let lengths_m =
            (walks.iter()).map(|walk| walk.iter().map(|end| graph.pieces[end / 2].length_m).sum());
        link_lengths_m.extend(lengths_m.clone());
        let length_m = lengths_m.fold(1.0, f64::max);
        let links = Vec::from_iter(walks.iter().map(|walk| {
            let exit = walk[walk.len() - 1] ^ 1;
            (boundary_numbers[walk[0]], boundary_numbers[exit])
        }));
        // A block is named after its first switch or crossing, or else after its first track.
        let switch_index = (pieces.iter().flat_map(|&piece| graph.list_switches(piece)))
            .filter(|&index| network.switches[index].ports.len() > 2)
            .min();
        let track = &network.tracks[graph.pieces[pieces[0]].track_index];
        let name = match switch_index {
            Some(index) => names.allocate_name(&network.switches[index].name),
            None => names.allocate_numbered_name(&track.name),
        };
        let add_block_name = |mut error: LayoutError| {
            error.reason += &format!(" (in the derived block {name:?})");
            error
        };
        let block =
            (builder.add_block(&name, length_m.round() as u32, &links)).map_err(add_block_name)?;
        let details = derive_details(&graph, &network, &walks, options.unknown_speed_kmh);
        builder
            .set_details(block, details)
            .map_err(add_block_name)?;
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
    add_limit_warnings(&mut warnings, &network.limited_elements, options);
    Ok(Import {
        layout: builder.build()?.with_link_lengths(&link_lengths_m),
        source_format,
        boundary_names,
        warnings,
        limited_elements: network.limited_elements,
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
                let switches = graph.list_switches(piece);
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
    fn find_links(&mut self, pieces: &[usize]) -> Result<Vec<Walk>, LayoutError> {
        let mut links = Vec::new();
        let ends = pieces.iter().flat_map(|piece| [2 * piece, 2 * piece + 1]);
        let mut walk_count = 0;
        for start in ends.filter(|&end| self.graph.ends[end].connections.is_empty()) {
            // Each element is the end at which a piece is entered. `None` takes the last piece off
            // the current walk.
            let mut stack = vec![Some(start)];
            let mut walk = Walk::new();
            while let Some(element) = stack.pop() {
                let Some(entry) = element else {
                    let entry = walk.pop().expect("each `None` follows an entry");
                    self.visits[entry / 2] = Visit::Finished;
                    continue;
                };
                let (piece, exit) = (entry / 2, entry ^ 1);
                self.visits[piece] = Visit::OnCurrentWalk;
                walk.push(entry);
                let connections = &self.graph.ends[exit].connections;
                // The piece that closes a cycle is on it. The piece that it leads to may be only
                // the approach to a reversing loop.
                if (connections.iter()).any(|next| self.visits[next / 2] == Visit::OnCurrentWalk) {
                    return Err(self.create_cycle_error(piece));
                }
                stack.push(None);
                stack.extend(connections.iter().rev().copied().map(Some));
                if connections.is_empty() {
                    // Each link is walked once in each direction.
                    links.extend((start < exit).then(|| walk.clone()));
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
