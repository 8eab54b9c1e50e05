//! Changes that keep every identifier's meaning.
//!
//! A block whose name, length or links change is retired, and its replacements are appended. A
//! retired block keeps its identifier and its number of segments, but touches no other block. So a
//! segment means the same track in every layout of a cluster, or no track at all.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::origin::Origin;
use crate::{BlockId, Layout, LayoutBuilder, LayoutError, Point, Route, SegmentId};

/// With the block's identifier, the name of a retired block.
const RETIRED_PREFIX: &str = "#retired-";

/// What the authority rules ignore about a block. It changes without retiring the block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockLabels {
    /// See [`Layout::is_platform`].
    pub is_platform: bool,
    /// See [`Layout::block_station`].
    pub station: Option<String>,
}

/// One block, with links between boundary numbers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockDefinition {
    /// See [`Layout::block_name`].
    pub name: String,
    /// See [`Layout::block_length_m`].
    pub length_m: u32,
    /// See [`Layout::block_links`].
    pub links: Vec<(u32, u32)>,
    /// Its platform flag and station.
    pub labels: BlockLabels,
}

/// The difference between two layouts. Added elements get the next identifiers, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutChange {
    /// The blocks that cease to exist.
    pub retired_blocks: BTreeSet<BlockId>,
    /// The positions of the new boundaries, in decimetres.
    pub added_boundaries_dm: Vec<[i32; 2]>,
    /// The new blocks.
    pub added_blocks: Vec<BlockDefinition>,
    /// New labels of blocks that stay.
    pub relabeled_blocks: BTreeMap<BlockId, BlockLabels>,
    /// Indexes into [`Layout::routes`].
    pub removed_routes: BTreeSet<u32>,
    /// The names and segments of the new routes.
    pub added_routes: Vec<(String, Vec<SegmentId>)>,
}

/// A layout as lists that can be edited.
pub(crate) struct Draft {
    pub(crate) positions_dm: Vec<[i32; 2]>,
    pub(crate) blocks: Vec<BlockDefinition>,
    routes: Vec<Route>,
    pub(crate) origin: Option<Origin>,
    schematic_boundaries: BTreeSet<u32>,
}

impl Layout {
    /// Whether a change has retired `block`, which must be in range.
    pub fn is_retired(&self, block: BlockId) -> bool {
        is_retired_name(self.block_name(block), block)
    }

    /// Returns the layout after all `changes`. The time is linear in the sizes of both.
    pub fn apply_changes<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a LayoutChange>,
    ) -> Result<Self, LayoutError> {
        let mut draft = Draft::new(self);
        for change in changes {
            draft.apply_change(change)?;
        }
        draft.build_layout()
    }

    /// Returns the change that gives this layout the track of `target`, whose own numbering is
    /// irrelevant. A block stays if it has the same name, length, links and boundary positions.
    pub fn compute_change(&self, target: &Self) -> LayoutChange {
        let mut change = LayoutChange::default();
        let mut boundaries = BoundaryMap::default();
        let target_blocks = || target.blocks().filter(|&block| !target.is_retired(block));
        let kept_blocks: BTreeMap<BlockId, BlockId> = target_blocks()
            .filter_map(|block| {
                let own = self.find_block(target.block_name(block))?;
                let is_kept = self.block_length_m(own) == target.block_length_m(block)
                    && boundaries.match_links((self, own), (target, block));
                is_kept.then_some((block, own))
            })
            .collect();
        let is_kept: BTreeSet<BlockId> = kept_blocks.values().copied().collect();
        change.retired_blocks = (self.blocks())
            .filter(|block| !is_kept.contains(block) && !self.is_retired(*block))
            .collect();

        // By block of `target`: its first segment in the changed layout.
        let mut first_segments = vec![None; target.block_count() as usize];
        let mut next_segment = self.segment_count();
        for block in target_blocks() {
            let mut definition = target.define_block(block);
            if let Some(&own) = kept_blocks.get(&block) {
                first_segments[block.index()] = self.block_segments(own).next();
                if definition.labels != self.get_labels(own) {
                    change.relabeled_blocks.insert(own, definition.labels);
                }
                continue;
            }
            first_segments[block.index()] = Some(SegmentId(next_segment));
            next_segment += 2 * definition.links.len() as u32;
            for number in (definition.links.iter_mut()).flat_map(|(from, to)| [from, to]) {
                *number = *boundaries.own_numbers.entry(*number).or_insert_with(|| {
                    let added = &mut change.added_boundaries_dm;
                    added.push(target.positions_dm[*number as usize]);
                    self.boundary_count() + added.len() as u32 - 1
                });
            }
            change.added_blocks.push(definition);
        }

        let convert_segment = |&segment: &SegmentId| {
            let block = target.segment_block(segment);
            let offset = segment.0 - target.block_segments(block).next()?.0;
            Some(SegmentId(first_segments[block.index()]?.0 + offset))
        };
        let mut routes: BTreeSet<(String, Vec<SegmentId>)> = (target.routes.iter())
            .filter_map(|route| {
                let segments = route.segments.iter().map(convert_segment);
                Some((route.name.clone(), segments.collect::<Option<_>>()?))
            })
            .collect();
        for (index, route) in (0..).zip(&self.routes) {
            if !routes.remove(&(route.name.clone(), route.segments.clone())) {
                change.removed_routes.insert(index);
            }
        }
        change.added_routes = routes.into_iter().collect();
        change
    }

    fn get_labels(&self, block: BlockId) -> BlockLabels {
        BlockLabels {
            is_platform: self.is_platform(block),
            station: self.block_station(block).map(String::from),
        }
    }

    pub(crate) fn define_block(&self, block: BlockId) -> BlockDefinition {
        BlockDefinition {
            name: self.block_name(block).into(),
            length_m: self.block_length_m(block),
            links: self.block_links(block).collect(),
            labels: self.get_labels(block),
        }
    }
}

fn is_retired_name(name: &str, block: BlockId) -> bool {
    (name.strip_prefix(RETIRED_PREFIX)).is_some_and(|number| number == block.to_string())
}

/// A one-to-one map between the boundary numbers of two layouts.
#[derive(Default)]
struct BoundaryMap {
    /// By number in the target.
    own_numbers: HashMap<u32, u32>,
    target_numbers: HashMap<u32, u32>,
}

impl BoundaryMap {
    /// Extends the map so that the links of both blocks correspond, if that is possible.
    fn match_links(&mut self, own: (&Layout, BlockId), target: (&Layout, BlockId)) -> bool {
        let list_numbers = |(layout, block): (&Layout, BlockId)| -> Vec<u32> {
            (layout.block_links(block).flat_map(|(from, to)| [from, to])).collect()
        };
        let (own_numbers, target_numbers) = (list_numbers(own), list_numbers(target));
        let mut inserted = Vec::new();
        let is_match = own_numbers.len() == target_numbers.len()
            && (own_numbers.into_iter().zip(target_numbers)).all(|(number, other)| {
                if let Some(&mapped) = self.own_numbers.get(&other) {
                    return mapped == number;
                }
                let is_free = !self.target_numbers.contains_key(&number)
                    && own.0.positions_dm[number as usize] == target.0.positions_dm[other as usize];
                if is_free {
                    self.own_numbers.insert(other, number);
                    self.target_numbers.insert(number, other);
                    inserted.push((number, other));
                }
                is_free
            });
        for (number, other) in inserted.into_iter().filter(|_| !is_match) {
            self.own_numbers.remove(&other);
            self.target_numbers.remove(&number);
        }
        is_match
    }
}

impl Draft {
    pub(crate) fn new(layout: &Layout) -> Self {
        Self {
            positions_dm: layout.positions_dm.clone(),
            blocks: Vec::from_iter(layout.blocks().map(|block| layout.define_block(block))),
            routes: layout.routes.clone(),
            origin: layout.origin,
            schematic_boundaries: layout.schematic_boundaries.clone(),
        }
    }

    fn get_live_block(
        &mut self,
        field: &str,
        id: BlockId,
    ) -> Result<&mut BlockDefinition, LayoutError> {
        (self.blocks.get_mut(id.index()))
            .filter(|block| !is_retired_name(&block.name, id))
            .ok_or_else(|| LayoutError::new(field, id.0, "the block does not exist, or is retired"))
    }

    pub(crate) fn apply_change(&mut self, change: &LayoutChange) -> Result<(), LayoutError> {
        self.positions_dm.extend(&change.added_boundaries_dm);
        let boundary_count = self.positions_dm.len() as u32;
        for &id in &change.retired_blocks {
            let first_number = self.positions_dm.len() as u32;
            let block = self.get_live_block("retired_blocks", id)?;
            let position_index = block.links[0].0 as usize;
            *block = BlockDefinition {
                name: format!("{RETIRED_PREFIX}{id}"),
                length_m: 1,
                links: vec![(first_number, first_number + 1); block.links.len()],
                labels: BlockLabels::default(),
            };
            self.positions_dm
                .extend([self.positions_dm[position_index]; 2]);
        }
        for (&id, labels) in &change.relabeled_blocks {
            self.get_live_block("relabeled_blocks", id)?.labels = labels.clone();
        }
        for block in &change.added_blocks {
            let is_known = |&(from, to): &(u32, u32)| from.max(to) < boundary_count;
            if block.name.starts_with(RETIRED_PREFIX) {
                let reason = format!("must not begin with {RETIRED_PREFIX:?}");
                return Err(LayoutError::new("added_blocks.name", &block.name, reason));
            } else if block.links.is_empty() || !block.links.iter().all(is_known) {
                let reason = format!("must join boundaries below boundary_count={boundary_count}");
                return Err(LayoutError::new("added_blocks.links", &block.links, reason));
            }
            self.blocks.push(block.clone());
        }
        let mut indexes = 0..;
        self.routes.retain(|_| {
            indexes
                .next()
                .is_some_and(|it| !change.removed_routes.contains(&it))
        });
        let added_routes = change.added_routes.iter().cloned();
        self.routes
            .extend(added_routes.map(|(name, segments)| Route { name, segments }));
        Ok(())
    }

    pub(crate) fn build_layout(self) -> Result<Layout, LayoutError> {
        let mut builder = LayoutBuilder::with_capacity(self.blocks.len() as u64);
        for position_dm in self.positions_dm {
            let [x_m, y_m] = position_dm.map(|value_dm| f64::from(value_dm) / 10.0);
            builder.add_boundary(Point { x_m, y_m })?;
        }
        for definition in self.blocks {
            let block =
                builder.add_block(&definition.name, definition.length_m, &definition.links)?;
            if definition.labels.is_platform {
                builder.mark_platform(block);
            }
            if let Some(station) = &definition.labels.station {
                builder.set_station(block, station)?;
            }
        }
        for route in self.routes {
            builder.add_route(route)?;
        }
        builder.layout.origin = self.origin;
        builder.layout.schematic_boundaries = self.schematic_boundaries;
        builder.build_stored()
    }
}
