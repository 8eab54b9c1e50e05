//! An undirected graph with vertex weights and edge costs, in compressed rows.

use rstar::RTree;
use rstar::primitives::GeomWithData;

use crate::{BlockId, BoundaryId, Layout};

pub(super) struct Graph {
    pub weights: Vec<u64>,
    /// Vertex `v` has `edges[offsets[v]..offsets[v + 1]]`.
    offsets: Vec<usize>,
    /// A neighbour and the cost. No vertex has itself, or one neighbour twice.
    edges: Vec<(u32, u32)>,
}

impl Graph {
    /// `edges` has two vertices and a cost, once for each edge. Parallel ones are summed.
    fn new(weights: Vec<u64>, edges: impl Iterator<Item = (u32, u32, u32)>) -> Self {
        let mut arcs = Vec::from_iter(
            (edges.filter(|(from, to, _)| from != to))
                .flat_map(|(from, to, cost)| [(from, to, cost), (to, from, cost)]),
        );
        arcs.sort_unstable_by_key(|&(from, to, _)| u64::from(from) << 32 | u64::from(to));
        let (mut offsets, mut edges) = (vec![0; weights.len() + 1], Vec::new());
        for group in arcs.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            offsets[group[0].0 as usize + 1] += 1;
            edges.push((group[0].1, group.iter().map(|arc| arc.2).sum()));
        }
        for index in 1..offsets.len() {
            offsets[index] += offsets[index - 1];
        }
        Self {
            weights,
            offsets,
            edges,
        }
    }

    /// Returns a connected graph in which vertex `i` is `blocks[i]`, the live blocks. An edge without
    /// cost joins each other component to the nearest block of the largest, so that it shares its area.
    pub fn from_blocks(layout: &Layout, blocks: &[BlockId]) -> Self {
        let mut vertices = vec![None; layout.block_count() as usize];
        for (vertex, block) in (0..).zip(blocks) {
            vertices[block.index()] = Some(vertex);
        }
        let costs = layout.list_border_costs();
        let track_edges = (0..).zip(&costs).filter_map(|(number, &cost)| {
            let get_vertex = |id| vertices[layout.entered_block(BoundaryId(id))?.index()];
            Some((get_vertex(2 * number)?, get_vertex(2 * number + 1)?, cost))
        });
        let graph = Self::new(vec![1; blocks.len()], track_edges.clone());
        let components = graph.list_components(&vec![false; blocks.len()], false);
        if components.len() == 1 {
            return graph;
        }
        let locate_vertex = |vertex: usize| {
            let position = layout.block_position(blocks[vertex]);
            [position.x_m, position.y_m]
        };
        let entries = (components[0].iter()).map(|&it| GeomWithData::new(locate_vertex(it), it));
        let tree = RTree::bulk_load(entries.collect());
        let added_edges = components[1..].iter().filter_map(|component| {
            let nearest = tree.nearest_neighbor(locate_vertex(component[0]))?;
            Some((component[0] as u32, nearest.data as u32, 0))
        });
        Self::new(graph.weights, track_edges.chain(added_edges))
    }

    pub fn vertex_count(&self) -> usize {
        self.weights.len()
    }

    /// Iterates over the neighbours of `vertex`, with the cost of each edge.
    pub fn iter_edges(&self, vertex: usize) -> impl Iterator<Item = (usize, u32)> + Clone {
        let edges = &self.edges[self.offsets[vertex]..self.offsets[vertex + 1]];
        edges.iter().map(|&(other, cost)| (other as usize, cost))
    }

    pub fn sum_weights(&self, vertices: &[usize]) -> u64 {
        vertices.iter().map(|&vertex| self.weights[vertex]).sum()
    }

    /// Lists the connected components of the vertices on `side`, in descending order of weight.
    pub fn list_components(&self, sides: &[bool], side: bool) -> Vec<Vec<usize>> {
        let mut is_pending = Vec::from_iter(sides.iter().map(|&it| it == side));
        let mut components = Vec::new();
        for start in 0..self.vertex_count() {
            if !std::mem::take(&mut is_pending[start]) {
                continue;
            }
            let (mut component, mut index) = (vec![start], 0);
            while let Some(&vertex) = component.get(index) {
                let neighbours = self.iter_edges(vertex).map(|(other, _)| other);
                component.extend(neighbours.filter(|&it| std::mem::take(&mut is_pending[it])));
                index += 1;
            }
            components.push(component);
        }
        components.sort_by_cached_key(|it| std::cmp::Reverse(self.sum_weights(it)));
        components
    }

    /// Returns the graph in which each vertex `v` has become `images[v]`, or is omitted.
    pub fn map_vertices(&self, images: &[Option<u32>], image_count: usize) -> Self {
        let mut weights = vec![0; image_count];
        let mut edges = Vec::new();
        for (vertex, image) in images.iter().enumerate() {
            let Some(image) = *image else { continue };
            weights[image as usize] += self.weights[vertex];
            let later_edges = self.iter_edges(vertex).filter(|&(other, _)| other > vertex);
            edges.extend(
                later_edges.filter_map(|(other, cost)| Some((image, images[other]?, cost))),
            );
        }
        Self::new(weights, edges.into_iter())
    }

    /// Returns the subgraph on `side`, and each of its vertices' number in this graph.
    pub fn extract_side(&self, sides: &[bool], side: bool) -> (Self, Vec<usize>) {
        let vertices = Vec::from_iter((0..sides.len()).filter(|&vertex| sides[vertex] == side));
        let mut images = vec![None; sides.len()];
        for (image, &vertex) in (0..).zip(&vertices) {
            images[vertex] = Some(image);
        }
        (self.map_vertices(&images, vertices.len()), vertices)
    }
}
