//! Multilevel bisection: it contracts the costliest edges, divides the small graph, and improves the
//! cut with Fiduccia-Mattheyses passes while it undoes the contractions.

use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;

use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::graph::Graph;

/// By how much the smaller side may differ from its target.
const TOLERANCE_PERCENT: u64 = 3;
/// A graph of this size is divided directly.
const COARSEST_VERTEX_COUNT: usize = 64;
/// From this size down, the contraction is repeated in several random orders.
const TRIAL_VERTEX_COUNT: usize = 8192;
const TRIAL_COUNT: usize = 12;
/// A pass ends after this many moves without an improvement.
const MAX_IDLE_MOVE_COUNT: usize = 200;
const MAX_PASS_COUNT: usize = 8;

/// Returns each vertex's side. The weight of side `true` is within `allowed_weights`, and near
/// `target_weight`. All vertex weights must be 1.
pub(super) fn bisect_graph(
    graph: &Graph,
    target_weight: u64,
    allowed_weights: RangeInclusive<u64>,
) -> Vec<bool> {
    let total_weight = graph.vertex_count() as u64;
    let tolerance = target_weight.min(total_weight - target_weight) * TOLERANCE_PERCENT / 100;
    let create_range = |tolerance: u64| {
        let [start, end] = [target_weight - tolerance, target_weight + tolerance]
            .map(|it| it.clamp(*allowed_weights.start(), *allowed_weights.end()));
        start..=end
    };
    let mut search = Search {
        balanced_weights: create_range(tolerance),
        random: ChaCha8Rng::seed_from_u64(0),
    };
    let sides = search.divide_graph(graph, true).sides;
    // Connected sides are worth three times the tolerance.
    let mut connected = Cut::new(graph, sides.clone(), create_range(3 * tolerance));
    connected.join_fragments();
    match connected.compute_score() {
        (0, _) => connected.sides,
        _ => sides,
    }
}

struct Search {
    balanced_weights: RangeInclusive<u64>,
    random: ChaCha8Rng,
}

impl Search {
    fn divide_graph<'a>(&mut self, graph: &'a Graph, may_repeat: bool) -> Cut<'a> {
        if may_repeat && graph.vertex_count() <= TRIAL_VERTEX_COUNT {
            return self.select_best_cut(|search| search.divide_graph(graph, false));
        }
        let Some((coarse_graph, images)) = self.contract_graph(graph) else {
            return self.select_best_cut(|search| search.grow_region(graph));
        };
        let coarse_sides = self.divide_graph(&coarse_graph, may_repeat).sides;
        let sides = images.iter().flatten().map(|&it| coarse_sides[it as usize]);
        self.improve_cut(graph, sides.collect())
    }

    fn select_best_cut<'a>(&mut self, create_cut: impl Fn(&mut Self) -> Cut<'a>) -> Cut<'a> {
        let cuts = (0..TRIAL_COUNT).map(|_| create_cut(self));
        cuts.min_by_key(Cut::compute_score)
            .expect("TRIAL_COUNT is positive")
    }

    fn improve_cut<'a>(&self, graph: &'a Graph, sides: Vec<bool>) -> Cut<'a> {
        let mut cut = Cut::new(graph, sides, self.balanced_weights.clone());
        cut.join_fragments();
        for _ in 0..MAX_PASS_COUNT {
            if !cut.run_pass() {
                break;
            }
        }
        cut
    }

    /// Joins vertices along their costliest edges, so that a cheap edge in a line of track survives.
    /// Returns `None` if the graph is small, or would barely shrink.
    fn contract_graph(&mut self, graph: &Graph) -> Option<(Graph, Vec<Option<u32>>)> {
        let vertex_count = graph.vertex_count();
        if vertex_count <= COARSEST_VERTEX_COUNT {
            return None;
        }
        let max_weight = 6 * graph.weights.iter().sum::<u64>() / vertex_count as u64;
        let mut order = Vec::from_iter(0..vertex_count);
        order.shuffle(&mut self.random);
        let (mut images, mut weights) = (vec![None::<u32>; vertex_count], Vec::<u64>::new());
        for vertex in order {
            if images[vertex].is_some() {
                continue;
            }
            let get_weight =
                |it: usize| images[it].map_or(graph.weights[it], |it| weights[it as usize]);
            let edges = graph.iter_edges(vertex);
            let max_cost = edges.clone().map(|(_, cost)| cost).max();
            let partner = (edges.filter(|&(_, cost)| Some(cost) == max_cost))
                .map(|(other, _)| other)
                .min_by_key(|&other| get_weight(other))
                .filter(|&other| get_weight(other) + graph.weights[vertex] <= max_weight)
                .unwrap_or(vertex);
            let image = *images[partner].get_or_insert_with(|| {
                weights.push(graph.weights[partner]);
                weights.len() as u32 - 1
            });
            if images[vertex].replace(image).is_none() {
                weights[image as usize] += graph.weights[vertex];
            }
        }
        (weights.len() * 20 < vertex_count * 19)
            .then(|| (graph.map_vertices(&images, weights.len()), images))
    }

    /// Grows side `true` breadth-first from a random vertex.
    fn grow_region<'a>(&mut self, graph: &'a Graph) -> Cut<'a> {
        let mut sides = vec![false; graph.vertex_count()];
        let mut queue = VecDeque::from([self.random.random_range(0..sides.len() as u32) as usize]);
        let (mut other_starts, mut weight) = (0..sides.len(), 0);
        while weight < *self.balanced_weights.start()
            && let Some(vertex) = queue.pop_front().or_else(|| other_starts.next())
        {
            if !std::mem::replace(&mut sides[vertex], true) {
                weight += graph.weights[vertex];
                queue.extend(graph.iter_edges(vertex).map(|(other, _)| other));
            }
        }
        self.improve_cut(graph, sides)
    }
}

struct Cut<'a> {
    graph: &'a Graph,
    sides: Vec<bool>,
    /// The weight of side `true`.
    weight: u64,
    cost: i64,
    balanced_weights: RangeInclusive<u64>,
}

impl<'a> Cut<'a> {
    fn new(graph: &'a Graph, sides: Vec<bool>, balanced_weights: RangeInclusive<u64>) -> Self {
        let mut cut = Self {
            graph,
            sides: vec![false; sides.len()],
            weight: 0,
            cost: 0,
            balanced_weights,
        };
        for vertex in (0..sides.len()).filter(|&vertex| sides[vertex]) {
            cut.move_vertex(vertex);
        }
        cut
    }

    /// Returns the excess imbalance and the cost. Lower is better.
    fn compute_score(&self) -> (u64, i64) {
        let range = &self.balanced_weights;
        let nearest_weight = self.weight.clamp(*range.start(), *range.end());
        (self.weight.abs_diff(nearest_weight), self.cost)
    }

    /// Returns by how much a move of `vertex` lowers the cost.
    fn compute_gain(&self, vertex: usize) -> i64 {
        (self.graph.iter_edges(vertex))
            .map(
                |(other, cost)| match self.sides[other] == self.sides[vertex] {
                    true => -i64::from(cost),
                    false => i64::from(cost),
                },
            )
            .sum()
    }

    fn move_vertex(&mut self, vertex: usize) {
        self.cost -= self.compute_gain(vertex);
        self.sides[vertex] ^= true;
        match self.sides[vertex] {
            true => self.weight += self.graph.weights[vertex],
            false => self.weight -= self.graph.weights[vertex],
        }
    }

    /// Moves all but the largest component of each side to the other side.
    fn join_fragments(&mut self) {
        for side in [false, true] {
            let components = self.graph.list_components(&self.sides, side);
            (components.into_iter().skip(1).flatten()).for_each(|it| self.move_vertex(it));
        }
    }

    /// Moves each vertex at most once, and keeps the best prefix of the moves. Returns whether the
    /// score has improved.
    fn run_pass(&mut self) -> bool {
        let graph = self.graph;
        // Among equal gains the newest entry is first, so that the moves follow one line of track.
        let mut queues = [BinaryHeap::new(), BinaryHeap::new()];
        let is_balanced = self.compute_score().0 == 0;
        for (vertex, &side) in self.sides.iter().enumerate() {
            let is_at_cut = (graph.iter_edges(vertex)).any(|(other, _)| self.sides[other] != side);
            // An unbalanced cut may have no edges.
            if is_at_cut || !is_balanced {
                queues[usize::from(side)].push((is_at_cut, self.compute_gain(vertex), 0, vertex));
            }
        }
        let mut is_moved = vec![false; graph.vertex_count()];
        let (mut moves, mut best_move_count, mut best_score) =
            (Vec::new(), 0, self.compute_score());
        while moves.len() < best_move_count + MAX_IDLE_MOVE_COUNT {
            let side = match self.compute_score().0 {
                0 => queues[1].peek() > queues[0].peek(),
                _ => self.weight > *self.balanced_weights.end(),
            };
            let Some((_, gain, _, vertex)) = queues[usize::from(side)].pop() else {
                break;
            };
            if is_moved[vertex] || gain != self.compute_gain(vertex) {
                continue;
            }
            self.move_vertex(vertex);
            is_moved[vertex] = true;
            moves.push(vertex);
            if self.compute_score() < best_score {
                (best_move_count, best_score) = (moves.len(), self.compute_score());
            }
            for (other, _) in graph.iter_edges(vertex).filter(|it| !is_moved[it.0]) {
                let entry = (true, self.compute_gain(other), moves.len(), other);
                queues[usize::from(self.sides[other])].push(entry);
            }
        }
        (moves.drain(best_move_count..)).for_each(|vertex| self.move_vertex(vertex));
        best_move_count > 0
    }
}
