//! Finds routes on a layout that declares none.
//!
//! A candidate is a random walk outward, and the cheapest way back, which prefers other track.
//! Later routes may share a route's switches and single track, but never its berths.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_layout::{AreaId, BlockId, Layout, SegmentId};

use crate::route::{Circuit, list_passages};

/// Bounds the search for a way back, which keeps the total time linear in the block count.
const MAX_VISITED_SEGMENT_COUNT: usize = 1000;
/// Every segment of a double slip is tried. More would take time quadratic in a block's links.
const MAX_STARTS_PER_BLOCK: usize = 8;
/// The cost of a block that cannot become a berth, relative to an unused block.
const SHARED_BLOCK_COST: u32 = 4;

/// The longest outward walk, and the fewest berths of an acceptable route. Long routes come first,
/// and shuttles for a single train fill the remaining track.
const PASSES: [(usize, u32); 7] = [
    (120, 24),
    (80, 12),
    (50, 6),
    (25, 4),
    (12, 3),
    (6, 2),
    (40, 2),
];

/// In a network, so many of [`PASSES`] first run for routes that cross a border.
const CROSSING_PASS_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum BlockUse {
    Unused,
    Shared,
    Berth,
}

struct RouteSearch<'a> {
    layout: &'a Layout,
    min_berth_length_m: u32,
    uses: Vec<BlockUse>,
    random: ChaCha8Rng,
}

/// Returns routes that depend only on the layout and its division. Long routes through several areas
/// take their track first.
pub(crate) fn search_routes(
    layout: &Layout,
    min_berth_length_m: u32,
    get_area: &dyn Fn(BlockId) -> AreaId,
) -> Vec<Circuit> {
    let mut search = RouteSearch {
        layout,
        min_berth_length_m,
        uses: vec![BlockUse::Unused; layout.block_count() as usize],
        random: ChaCha8Rng::seed_from_u64(0),
    };
    let mut circuits = Vec::new();
    let crosses_border = |segments: &[SegmentId]| {
        let mut areas = segments
            .iter()
            .map(|&it| get_area(layout.segment_block(it)));
        let first_area = areas.next();
        areas.any(|area| Some(area) != first_area)
    };
    let is_network = layout.blocks().any(|block| get_area(block) != AreaId(0));
    let crossing_passes = PASSES
        .iter()
        .take(CROSSING_PASS_COUNT)
        .filter(|_| is_network);
    let passes = (crossing_passes.map(|it| (it, true))).chain(PASSES.iter().map(|it| (it, false)));
    for (&(max_walk_length, min_berth_count), must_cross) in passes {
        let list_starts = |block| layout.block_segments(block).take(MAX_STARTS_PER_BLOCK);
        for start in layout.blocks().flat_map(list_starts) {
            if search.can_become_berth(layout.segment_block(start))
                && let Some(segments) = search.find_candidate(start, max_walk_length)
                && (!must_cross || crosses_border(&segments))
            {
                circuits.extend(search.accept_candidate(&segments, min_berth_count));
            }
        }
    }
    circuits
}

impl RouteSearch<'_> {
    fn get_use(&self, segment: SegmentId) -> BlockUse {
        self.uses[self.layout.segment_block(segment).index()]
    }

    fn can_become_berth(&self, block: BlockId) -> bool {
        self.uses[block.index()] == BlockUse::Unused
            && self.layout.block_length_m(block) >= self.min_berth_length_m
    }

    fn can_reverse(&self, segment: SegmentId) -> bool {
        self.can_become_berth(self.layout.segment_block(segment))
    }

    fn find_candidate(
        &mut self,
        start: SegmentId,
        max_walk_length: usize,
    ) -> Option<Vec<SegmentId>> {
        let layout = self.layout;
        let mut outward = vec![start];
        let mut outward_blocks = HashSet::from([layout.segment_block(start)]);
        while outward.len() < max_walk_length {
            let last = outward[outward.len() - 1];
            if layout.successors(last).any(|next| next == start) {
                return Some(outward);
            }
            let mut successors: Vec<_> = layout
                .successors(last)
                .map(|next| (next, self.random.random::<u32>()))
                .collect();
            successors.retain(|&(next, _)| {
                self.get_use(next) != BlockUse::Berth
                    && !outward_blocks.contains(&layout.segment_block(next))
            });
            let choice = successors
                .into_iter()
                .min_by_key(|&(next, order)| (self.get_use(next) != BlockUse::Unused, order));
            let Some((next, _)) = choice else { break };
            outward.push(next);
            outward_blocks.insert(layout.segment_block(next));
        }
        let last_index = outward
            .iter()
            .rposition(|&segment| self.can_reverse(segment))
            .filter(|&index| index > 0)?;
        outward.truncate(last_index + 1);
        let mut parallel = self
            .find_parallel_path(&outward, &outward_blocks)
            .unwrap_or_else(|| outward.clone());
        if parallel != outward {
            for _ in 0..2 {
                self.trim_common_prefix(&mut outward, &mut parallel);
                outward.reverse();
                parallel.reverse();
            }
        }
        outward.extend(
            parallel
                .iter()
                .rev()
                .map(|&segment| layout.segment_reverse(segment)),
        );
        Some(outward)
    }

    /// Finds the cheapest path with the same first and last segment as `outward`, by Dijkstra's
    /// algorithm.
    fn find_parallel_path(
        &self,
        outward: &[SegmentId],
        outward_blocks: &HashSet<BlockId>,
    ) -> Option<Vec<SegmentId>> {
        let (&first, &last) = outward.first().zip(outward.last())?;
        let mut predecessors = HashMap::from([(first, None)]);
        let mut queue = BinaryHeap::from([Reverse((0, first))]);
        while !predecessors.contains_key(&last) {
            let Reverse((cost, segment)) = queue
                .pop()
                .filter(|_| predecessors.len() < MAX_VISITED_SEGMENT_COUNT)?;
            for next in self.layout.successors(segment) {
                // Costs belong to segments, not to edges, so the first predecessor is the cheapest.
                if self.get_use(next) == BlockUse::Berth || predecessors.contains_key(&next) {
                    continue;
                }
                let is_shared = self.get_use(next) == BlockUse::Shared
                    || outward_blocks.contains(&self.layout.segment_block(next));
                predecessors.insert(next, Some(segment));
                queue.push(Reverse((
                    cost + if is_shared { SHARED_BLOCK_COST } else { 1 },
                    next,
                )));
            }
        }
        let mut path: Vec<_> =
            std::iter::successors(Some(last), |segment| predecessors[segment]).collect();
        path.reverse();
        Some(path)
    }

    /// Moves the reversal to the last possible block before the two paths diverge.
    fn trim_common_prefix(&self, outward: &mut Vec<SegmentId>, parallel: &mut Vec<SegmentId>) {
        let common_count = outward
            .iter()
            .zip(&*parallel)
            .take_while(|(left, right)| left == right)
            .count();
        let start_index = outward[..common_count]
            .iter()
            .rposition(|&segment| self.can_reverse(segment))
            .unwrap_or(0);
        outward.drain(..start_index);
        parallel.drain(..start_index);
    }

    fn accept_candidate(
        &mut self,
        segments: &[SegmentId],
        min_berth_count: u32,
    ) -> Option<Circuit> {
        let mut passage_counts: HashMap<BlockId, u32> = HashMap::new();
        for block in list_passages(self.layout, segments) {
            *passage_counts.entry(block).or_default() += 1;
        }
        let is_berth =
            |block| self.can_become_berth(block) && passage_counts.get(&block) == Some(&1);
        let circuit = Circuit::new(self.layout, segments, is_berth).ok()?;
        if circuit.berth_count < min_berth_count {
            return None;
        }
        for step in &circuit.steps {
            self.uses[step.block.index()] = if step.is_berth {
                BlockUse::Berth
            } else {
                BlockUse::Shared
            };
        }
        Some(circuit)
    }
}
