//! Finds the ways through a block.

use std::collections::HashMap;

use crate::pieces::{PieceEnd, PieceGraph};

/// A way through a block: the end at which it enters each of its pieces.
pub(crate) type Walk = Vec<PieceEnd>;

/// Why some pieces form no block. Each names one of them.
pub(crate) enum LinkError {
    Cycle(usize),
    TooManyLinks(usize),
}

/// Walks from each boundary of the block with `pieces` to every next one.
pub(crate) fn find_links(
    graph: &PieceGraph,
    pieces: &[usize],
    max_link_count: usize,
) -> Result<Vec<Walk>, LinkError> {
    let mut links = Vec::new();
    let ends = pieces.iter().flat_map(|piece| [2 * piece, 2 * piece + 1]);
    let mut walk_count = 0;
    // By each piece that has been visited.
    let mut is_on_walk = HashMap::new();
    for start in ends.filter(|&end| graph.ends[end].connections.is_empty()) {
        // Each element is the end at which a piece is entered. `None` takes the last piece off
        // the current walk.
        let mut stack = vec![Some(start)];
        let mut walk = Walk::new();
        while let Some(element) = stack.pop() {
            let Some(entry) = element else {
                let entry = walk.pop().expect("each `None` follows an entry");
                is_on_walk.insert(entry / 2, false);
                continue;
            };
            let (piece, exit) = (entry / 2, entry ^ 1);
            is_on_walk.insert(piece, true);
            walk.push(entry);
            let connections = &graph.ends[exit].connections;
            // The piece that closes a cycle is on it. The piece that it leads to may be only
            // the approach to a reversing loop.
            if (connections.iter()).any(|next| is_on_walk.get(&(next / 2)) == Some(&true)) {
                return Err(LinkError::Cycle(piece));
            }
            stack.push(None);
            stack.extend(connections.iter().rev().copied().map(Some));
            if connections.is_empty() {
                // Each link is walked once in each direction.
                links.extend((start < exit).then(|| walk.clone()));
                walk_count += 1;
            }
            if walk_count > 2 * max_link_count {
                return Err(LinkError::TooManyLinks(piece));
            }
        }
    }
    match pieces.iter().find(|piece| !is_on_walk.contains_key(piece)) {
        Some(&piece) => Err(LinkError::Cycle(piece)),
        None => Ok(links),
    }
}

pub(crate) fn measure_walk_m(graph: &PieceGraph, walk: &Walk) -> f64 {
    walk.iter()
        .map(|end| graph.pieces[end / 2].get_length_m())
        .sum()
}
