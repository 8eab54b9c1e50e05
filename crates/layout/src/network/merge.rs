//! One layout with the track of all areas.

use std::borrow::Cow;
use std::sync::Arc;

use super::{Network, NetworkBlock, NetworkBorder, NetworkRoute, NetworkSegment};
use crate::change::format_retired_name;
use crate::{AreaId, BlockId, Layout, LayoutBuilder, LayoutError, Route, SegmentId};

/// A network as one layout without borders, for route search, simulation and checking. Its
/// identifiers count through the areas in order, so they shift when an area gains blocks.
#[derive(Clone, Debug)]
pub struct MergedLayout {
    layout: Arc<Layout>,
    /// By area: the merged identifier of its block 0.
    first_blocks: Vec<u32>,
    /// By area: the merged identifier of its segment 0.
    first_segments: Vec<u32>,
}

/// Returns the area of the merged `identifier`, and the identifier there.
fn locate_identifier(first_identifiers: &[u32], identifier: u32) -> (AreaId, u32) {
    let index = first_identifiers.partition_point(|&first| first <= identifier) - 1;
    (AreaId(index as u32), identifier - first_identifiers[index])
}

impl MergedLayout {
    /// The merged layout, in the projection of the first area that has an origin.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Converts a block that existed at the time of the merge.
    pub fn to_merged_block(&self, block: NetworkBlock) -> BlockId {
        BlockId(self.first_blocks[block.area.index()] + block.block.0)
    }

    /// Converts a segment that existed at the time of the merge.
    pub fn to_merged_segment(&self, segment: NetworkSegment) -> SegmentId {
        SegmentId(self.first_segments[segment.area.index()] + segment.segment.0)
    }

    /// Converts a block of [`Self::layout`].
    pub fn to_network_block(&self, block: BlockId) -> NetworkBlock {
        let (area, number) = locate_identifier(&self.first_blocks, block.0);
        let block = BlockId(number);
        NetworkBlock { area, block }
    }

    /// Converts a segment of [`Self::layout`].
    pub fn to_network_segment(&self, segment: SegmentId) -> NetworkSegment {
        let (area, number) = locate_identifier(&self.first_segments, segment.0);
        (area, SegmentId(number)).into()
    }
}

impl Network {
    /// Returns the layouts by area, in the projection of the first that has an origin.
    pub(super) fn align_layouts(&self) -> Result<Vec<Cow<'_, Layout>>, LayoutError> {
        let layouts = self.areas.iter().map(|area| &*area.layout);
        let reference = layouts.clone().find(|layout| layout.has_origin());
        (layouts.map(|layout| match reference {
            Some(reference) if layout.has_origin() && layout.origin != reference.origin => {
                reference.align_import(layout).map(Cow::Owned)
            }
            _ => Ok(Cow::Borrowed(layout)),
        }))
        .collect()
    }

    /// Lists the borders on single track: plain track that divides at a switch at both ends.
    pub fn list_single_track_borders(&self) -> Result<Vec<&NetworkBorder>, LayoutError> {
        let merged = self.merge(&[])?;
        let flags = merged.layout.list_single_track_flags();
        let is_single_track = |border: &&NetworkBorder| {
            let (area, entry) = border.entries[0];
            self.area_layout(area)
                .entered_segments(entry)
                .any(|segment| {
                    let segment = merged.to_merged_segment((area, segment).into());
                    flags[merged.layout.segment_entry(segment).number() as usize]
                })
        };
        Ok(self.borders.iter().filter(is_single_track).collect())
    }

    /// Joins the areas at the borders that pair up. The result has each area's routes, and then
    /// those of `crossing_routes` whose track still connects. Fails if two blocks have one name.
    pub fn merge(&self, crossing_routes: &[NetworkRoute]) -> Result<MergedLayout, LayoutError> {
        let layouts = self.align_layouts()?;
        let block_count = layouts.iter().map(|it| u64::from(it.block_count())).sum();
        let mut builder = LayoutBuilder::with_capacity(block_count);
        builder.layout.origin = layouts.iter().find_map(|layout| layout.origin);
        let (mut first_blocks, mut first_segments) = (Vec::new(), Vec::new());
        let mut numbers_by_area: Vec<Vec<u32>> = Vec::new();
        for (area, layout) in self.area_ids().zip(&layouts) {
            let first_segment = builder.next_segment().0;
            first_blocks.push(builder.block_count());
            first_segments.push(first_segment);
            let numbers: Vec<u32> = (0..layout.boundary_count())
                .map(|number| match self.continuations.get(&(area, number)) {
                    Some(&(other, entry)) if other < area => {
                        Ok(numbers_by_area[other.index()][entry.number() as usize])
                    }
                    _ => builder.copy_boundary(layout, number),
                })
                .collect::<Result<_, _>>()?;
            for block in layout.blocks() {
                let mut definition = layout.define_block(block);
                if layout.is_retired(block) {
                    definition.name = format_retired_name(BlockId(builder.block_count()));
                }
                for number in (definition.links.iter_mut()).flat_map(|(from, to)| [from, to]) {
                    *number = numbers[*number as usize];
                }
                builder.add_definition(definition)?;
            }
            for mut route in layout.routes.iter().cloned() {
                (route.segments.iter_mut()).for_each(|segment| segment.0 += first_segment);
                builder.add_route(route)?;
            }
            numbers_by_area.push(numbers);
        }
        let mut merged = MergedLayout {
            layout: Arc::default(),
            first_blocks,
            first_segments,
        };
        for NetworkRoute { name, segments } in crossing_routes {
            if segments.iter().all(|&it| self.contains_segment(it)) {
                // The builder refuses a route through track that a change has retired.
                _ = builder.add_route(Route {
                    name: name.clone(),
                    segments: Vec::from_iter(
                        segments.iter().map(|&it| merged.to_merged_segment(it)),
                    ),
                });
            }
        }
        merged.layout = Arc::new(builder.build_stored()?);
        Ok(merged)
    }
}
