//! The area of each block: by balance, or as a user states it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::bisection::bisect_graph;
use super::graph::Graph;
use crate::network::check_area_count;
use crate::{AreaId, BlockId, Layout, LayoutError, check_area_names, normalize_name};

const MAX_LISTED_NAME_COUNT: usize = 5;

/// A user's statement of one area.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AreaBlocks {
    /// See [`crate::Area::name`].
    pub name: String,
    /// Block names, and prefixes that end in `*`. A name precedes a prefix, and a longer prefix
    /// precedes a shorter one.
    pub blocks: Vec<String>,
}

/// The area of each live block of one layout. No area is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    area_names: Vec<String>,
    /// By block.
    block_areas: Vec<AreaId>,
}

impl Assignment {
    /// Gives area `i`, named `area-i`, a share of the blocks in proportion to `weights[i]`. It keeps
    /// areas connected where the balance allows that, and minimizes the cost of the borders. Equal
    /// arguments give equal results.
    pub fn from_weights(layout: &Layout, weights: &[u32]) -> Result<Self, LayoutError> {
        check_area_count(weights.len())?;
        let blocks = Vec::from_iter(layout.iter_live_blocks());
        if let Some(index) = weights.iter().position(|&weight| weight == 0) {
            let field = format!("weights[{index}]");
            return Err(LayoutError::new(field, 0, "must be at least 1"));
        } else if weights.len() > blocks.len() {
            let reason = format!("must be at most block_count={}", blocks.len());
            return Err(LayoutError::new("area_count", weights.len(), reason));
        }
        let mut areas = Vec::from_iter((0..).map(AreaId).zip(weights.iter().copied()));
        areas.sort_by_key(|&(_, weight)| std::cmp::Reverse(weight));
        let mut block_areas = vec![AreaId(0); layout.block_count() as usize];
        let graph = Graph::from_blocks(layout, &blocks);
        assign_blocks(&graph, &blocks, &areas, &mut block_areas);
        let area_names = Vec::from_iter((0..weights.len()).map(|index| format!("area-{index}")));
        Self::new(layout, area_names, block_areas)
    }

    /// Resolves a user's statement. Refuses an entry that matches no block or is listed twice, and a
    /// block that no entry matches.
    pub fn from_lists(layout: &Layout, areas: &[AreaBlocks]) -> Result<Self, LayoutError> {
        check_area_names(areas.iter().map(|area| &*area.name))?;
        let mut blocks = Vec::from_iter(layout.iter_live_blocks());
        blocks.sort_unstable_by_key(|&block| layout.block_name(block));
        let mut areas_by_entry = BTreeMap::new();
        let mut matches = Vec::new();
        for (id, area) in (0..).map(AreaId).zip(areas) {
            for (index, entry) in area.blocks.iter().enumerate() {
                let refuse = |reason: String| {
                    let field = format!("areas[{id}].blocks[{index}]");
                    Err(LayoutError::new(field, entry, reason))
                };
                let entry = normalize_name(entry.trim());
                let (precedence, matching_blocks) = match_entry(layout, &blocks, &entry);
                if matching_blocks.is_empty() {
                    return refuse("matches no block of the layout".into());
                } else if let Some(other) = areas_by_entry.insert(entry, &area.name) {
                    return refuse(format!("is in areas {other:?} and {:?}", area.name));
                }
                matches.push((precedence, id, matching_blocks));
            }
        }
        matches.sort_by_key(|&(precedence, ..)| precedence);
        let mut block_areas = vec![None; layout.block_count() as usize];
        for (_, area, blocks) in matches {
            (blocks.iter()).for_each(|block| block_areas[block.index()] = Some(area));
        }
        blocks.retain(|block| block_areas[block.index()].is_none());
        if !blocks.is_empty() {
            let names =
                (blocks.iter().take(MAX_LISTED_NAME_COUNT)).map(|&it| layout.block_name(it));
            let reason = format!(
                "no area has {:?}; the entry \"*\" matches all remaining blocks",
                Vec::from_iter(names)
            );
            return Err(LayoutError::new(
                "unassigned_block_count",
                blocks.len(),
                reason,
            ));
        }
        Self::new(
            layout,
            areas.iter().map(|area| area.name.clone()).collect(),
            Vec::from_iter(block_areas.into_iter().map(Option::unwrap_or_default)),
        )
    }

    fn new(
        layout: &Layout,
        area_names: Vec<String>,
        block_areas: Vec<AreaId>,
    ) -> Result<Self, LayoutError> {
        let mut has_blocks = vec![false; area_names.len()];
        for block in layout.iter_live_blocks() {
            has_blocks[block_areas[block.index()].index()] = true;
        }
        if let Some(index) = has_blocks.iter().position(|&it| !it) {
            let field = format!("areas[{index}].name");
            return Err(LayoutError::new(field, &area_names[index], "has no block"));
        }
        Ok(Self {
            area_names,
            block_areas,
        })
    }

    /// The names by area.
    pub fn area_names(&self) -> &[String] {
        &self.area_names
    }

    /// The area of the live `block`.
    pub fn block_area(&self, block: BlockId) -> AreaId {
        self.block_areas[block.index()]
    }
}

/// Returns the precedence of `entry`, and those of `sorted_blocks` that it matches.
fn match_entry<'a>(
    layout: &Layout,
    sorted_blocks: &'a [BlockId],
    entry: &str,
) -> (usize, &'a [BlockId]) {
    let search_name = |name| sorted_blocks.binary_search_by_key(&name, |&it| layout.block_name(it));
    match (search_name(entry), entry.strip_suffix('*')) {
        (Ok(index), _) => (usize::MAX, &sorted_blocks[index..=index]),
        (Err(_), None) => (0, &[]),
        (Err(_), Some(prefix)) => {
            let (Ok(start) | Err(start)) = search_name(prefix);
            let blocks = &sorted_blocks[start..];
            let count = blocks.partition_point(|&it| layout.block_name(it).starts_with(prefix));
            (prefix.len(), &blocks[..count])
        }
    }
}

/// Divides `blocks`, the vertices of `graph`, among `areas`, which are in descending order of weight.
fn assign_blocks(
    graph: &Graph,
    blocks: &[BlockId],
    areas: &[(AreaId, u32)],
    block_areas: &mut [AreaId],
) {
    if let [(area, _)] = areas {
        return (blocks.iter()).for_each(|block| block_areas[block.index()] = *area);
    }
    let (mut groups, mut weights) = ([Vec::new(), Vec::new()], [0_u64; 2]);
    for &(area, weight) in areas {
        let side = usize::from(weights[1] < weights[0]);
        groups[side].push((area, weight));
        weights[side] += u64::from(weight);
    }
    let block_count = blocks.len() as u64;
    let allowed_counts = groups[1].len() as u64..=block_count - groups[0].len() as u64;
    let target_count = block_count * weights[1] / (weights[0] + weights[1]);
    let sides = bisect_graph(graph, target_count, allowed_counts);
    for (side, group) in [false, true].into_iter().zip(groups) {
        let (subgraph, vertices) = graph.extract_side(&sides, side);
        let blocks = Vec::from_iter(vertices.into_iter().map(|vertex| blocks[vertex]));
        assign_blocks(&subgraph, &blocks, &group, block_areas);
    }
}
