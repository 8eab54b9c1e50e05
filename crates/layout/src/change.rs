//! Changes that keep every identifier's meaning.
//!
//! A block whose name, length, links or switches change is retired, and its replacements are appended. A
//! retired block keeps its identifier and its number of segments, but touches no other block. So a
//! segment means the same track in every layout of a cluster, or no track at all.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::origin::Origin;
use crate::{
    BlockDetails, BlockId, Border, Layout, LayoutBuilder, LayoutError, Point, Route, SegmentId,
    Succession,
};

/// With the block's identifier, the name of a retired block.
const RETIRED_PREFIX: &str = "#retired-";

/// The data of a block that can change without retiring it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockLabels {
    /// See [`Layout::is_platform`].
    pub is_platform: bool,
    /// See [`Layout::block_station`].
    pub station: Option<String>,
    /// Its curves, line speeds, and its first switches or their names.
    pub details: BlockDetails,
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
    /// All its other data.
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
    /// One for each of `retired_blocks`, and for earlier retired blocks whose track returns or stays removed.
    pub successions: Vec<Succession>,
    /// Pairs of an added block and a lower one that are drawn on each other, but are separate track.
    pub separate_blocks: BTreeSet<(BlockId, BlockId)>,
    /// By boundary number: its new border, or `None` if it ceases to be one.
    pub borders: BTreeMap<u32, Option<Border>>,
    /// The boundaries that become schematic: their positions do not depend on the origin.
    pub schematic_boundaries: BTreeSet<u32>,
    /// The boundaries that become nominal: their positions are not those of the real track.
    pub nominal_boundaries: BTreeSet<u32>,
    /// The origin of a layout that had none.
    pub origin: Option<Origin>,
}

/// A layout as lists that can be edited.
pub(crate) struct Draft {
    pub(crate) positions_dm: Vec<[i32; 2]>,
    pub(crate) blocks: Vec<BlockDefinition>,
    routes: Vec<Route>,
    pub(crate) origin: Option<Origin>,
    schematic_boundaries: BTreeSet<u32>,
    pub(crate) nominal_boundaries: BTreeSet<u32>,
    borders: BTreeMap<u32, Border>,
}

impl Layout {
    /// Whether a change has retired `block`, which must be in range.
    pub fn is_retired(&self, block: BlockId) -> bool {
        is_retired_name(self.block_name(block), block)
    }

    /// Iterates over the blocks that are not retired.
    pub fn iter_live_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.blocks().filter(|&block| !self.is_retired(block))
    }

    /// Returns the numbers of the boundaries of `block`.
    pub(crate) fn list_boundaries(&self, block: BlockId) -> BTreeSet<u32> {
        BTreeSet::from_iter(self.block_links(block).flat_map(|(from, to)| [from, to]))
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

    pub(crate) fn get_labels(&self, block: BlockId) -> BlockLabels {
        BlockLabels {
            is_platform: self.is_platform(block),
            station: self.block_station(block).map(String::from),
            details: self.block_details(block),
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

impl LayoutBuilder {
    pub(crate) fn add_definition(
        &mut self,
        definition: BlockDefinition,
    ) -> Result<(), LayoutError> {
        let block = self.add_block(&definition.name, definition.length_m, &definition.links)?;
        if definition.labels.is_platform {
            self.mark_platform(block);
        }
        if let Some(station) = &definition.labels.station {
            self.set_station(block, station)?;
        }
        self.set_details(block, definition.labels.details)
    }

    /// Adds boundary `number` of `source` without its border, and returns its new number.
    pub(crate) fn copy_boundary(
        &mut self,
        source: &Layout,
        number: u32,
    ) -> Result<u32, LayoutError> {
        let copy = self.add_boundary(Point::from_dm(source.positions_dm[number as usize]))?;
        if source.schematic_boundaries.contains(&number) {
            self.mark_schematic(copy);
        }
        if source.nominal_boundaries.contains(&number) {
            self.mark_nominal(copy);
        }
        Ok(copy)
    }
}

pub(crate) fn format_retired_name(block: BlockId) -> String {
    format!("{RETIRED_PREFIX}{block}")
}

fn is_retired_name(name: &str, block: BlockId) -> bool {
    (name.strip_prefix(RETIRED_PREFIX)).is_some_and(|number| number == block.to_string())
}

impl Draft {
    pub(crate) fn new(layout: &Layout) -> Self {
        Self {
            positions_dm: layout.positions_dm.clone(),
            blocks: Vec::from_iter(layout.blocks().map(|block| layout.define_block(block))),
            routes: layout.routes.clone(),
            origin: layout.origin,
            schematic_boundaries: layout.schematic_boundaries.clone(),
            nominal_boundaries: layout.nominal_boundaries.clone(),
            borders: layout.borders.clone(),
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
                name: format_retired_name(id),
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
        let mut numbers = (change.schematic_boundaries.iter()).chain(&change.nominal_boundaries);
        if let Some(number) = numbers.find(|&&number| number >= boundary_count) {
            let reason = format!("must be less than boundary_count={boundary_count}");
            return Err(LayoutError::new("boundary", number, reason));
        }
        (self.schematic_boundaries).extend(&change.schematic_boundaries);
        self.nominal_boundaries.extend(&change.nominal_boundaries);
        for (&number, border) in &change.borders {
            match border {
                Some(border) => self.borders.insert(number, border.clone()),
                None => self.borders.remove(&number),
            };
        }
        if let Some(coordinate) = change.origin.map(Origin::to_coordinate)
            && self.origin.replace(Origin::new(coordinate)?).is_some()
        {
            return Err(LayoutError::new(
                "origin",
                coordinate,
                "the layout already has one",
            ));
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
            builder.add_boundary(Point::from_dm(position_dm))?;
        }
        for definition in self.blocks {
            builder.add_definition(definition)?;
        }
        for (number, border) in self.borders {
            builder.set_border(number, border)?;
        }
        for route in self.routes {
            builder.add_route(route)?;
        }
        builder.layout.origin = self.origin;
        builder.layout.schematic_boundaries = self.schematic_boundaries;
        builder.layout.nominal_boundaries = self.nominal_boundaries;
        builder.build_stored()
    }
}
