//! The immutable layout, in flat arrays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use crate::names::NameList;
use crate::normalize_name;
use crate::origin::Origin;
use crate::sparse_lists::SparseLists;
use crate::{BlockId, Border, BoundaryId, SegmentId, Switch, SwitchPosition};

/// Marks a directed boundary that leads out of the layout.
pub(crate) const NO_BLOCK: u32 = u32::MAX;

/// A position on the map, in metres. Layouts store it to the nearest 0.1 m.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Point {
    /// Eastward coordinate.
    pub x_m: f64,
    /// Northward coordinate.
    pub y_m: f64,
}

impl Point {
    /// Converts x and y in decimetres.
    pub fn from_dm(position_dm: [i32; 2]) -> Self {
        let [x_m, y_m] = position_dm.map(|value_dm| f64::from(value_dm) / 10.0);
        Self { x_m, y_m }
    }

    /// Rounds x and y to decimetres.
    pub fn to_dm(self) -> [i32; 2] {
        [self.x_m, self.y_m].map(|value_m| (value_m * 10.0).round() as i32)
    }

    /// The straight distance to `other`.
    pub(crate) fn compute_distance_m(self, other: Self) -> f64 {
        (other.x_m - self.x_m).hypot(other.y_m - self.y_m)
    }

    /// The point at `fraction` of the way to `other`.
    pub fn interpolate(self, other: Self, fraction: f64) -> Self {
        Self {
            x_m: self.x_m + (other.x_m - self.x_m) * fraction,
            y_m: self.y_m + (other.y_m - self.y_m) * fraction,
        }
    }
}

/// A cyclic itinerary for simulated trains. The authority rules ignore it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The name in error messages.
    pub name: String,
    /// Each segment is a successor of the previous one, or its reverse where trains change
    /// direction. The first segment follows the last in the same way.
    pub segments: Vec<SegmentId>,
}

/// A validated track layout. Share it with `Arc`.
///
/// Accessors panic on an identifier that is out of range. Check identifiers from messages with
/// [`Layout::contains_block`] and [`Layout::contains_segment`] first.
#[derive(Clone, Default)]
pub struct Layout {
    /// Per segment. The exit is the reverse segment's entry, in the opposite direction.
    pub(crate) segment_entries: Vec<u32>,
    /// Per link (a segment and its reverse).
    pub(crate) link_blocks: Vec<u32>,
    /// Per block: one more than the index of its last link.
    pub(crate) link_ends: Vec<u32>,
    pub(crate) lengths_m: Vec<u32>,
    pub(crate) platform_flags: Vec<bool>,
    pub(crate) block_names: NameList,
    pub(crate) station_names: BTreeMap<BlockId, String>,
    /// Per directed boundary: the block that it leads into, or `NO_BLOCK`.
    pub(crate) entered_blocks: Vec<u32>,
    /// Per boundary: x and y in decimetres.
    pub(crate) positions_dm: Vec<[i32; 2]>,
    pub(crate) routes: Vec<Route>,
    /// Only an import with a geometry has one.
    pub(crate) origin: Option<Origin>,
    /// The numbers of the boundaries whose positions do not depend on `origin`. Empty without one.
    pub(crate) schematic_boundaries: BTreeSet<u32>,
    /// The numbers of the boundaries whose positions are invented, because their track has no usable
    /// geometry. Unlike `schematic_boundaries`, it is independent of `origin`.
    pub(crate) nominal_boundaries: BTreeSet<u32>,
    /// By boundary number.
    pub(crate) borders: BTreeMap<u32, Border>,
    /// By a link's even segment. No value is empty, here and in the next two maps.
    pub(crate) curves_dm: BTreeMap<SegmentId, Vec<[i32; 2]>>,
    /// Per link.
    pub(crate) switch_positions: SparseLists<SwitchPosition>,
    /// Per block.
    pub(crate) switches: SparseLists<Switch>,
    /// Per segment. Segments beyond its end have no line speed.
    pub(crate) line_speeds_kmh: Vec<Option<u16>>,
    /// The first block whose length in a JSON file was rounded up, with that length.
    pub(crate) raised_length: Option<(BlockId, f64)>,
    pub(crate) has_imported_lengths: OnceLock<bool>,
    pub(crate) digest: OnceLock<[u8; 32]>,
    pub(crate) blocks_by_name: OnceLock<Vec<BlockId>>,
}

/// Returns element `index`'s range, given each element's end offset.
#[inline]
fn get_range(ends: &[u32], index: usize) -> std::ops::Range<u32> {
    let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
    start..ends[index]
}

impl Layout {
    /// The number of blocks, which is also the number of sensors.
    #[inline]
    pub fn block_count(&self) -> u32 {
        self.link_ends.len() as u32
    }

    /// The number of directed segments.
    #[inline]
    pub fn segment_count(&self) -> u32 {
        self.segment_entries.len() as u32
    }

    /// The number of boundaries, including track ends. Each has two [`BoundaryId`] values.
    pub fn boundary_count(&self) -> u32 {
        self.positions_dm.len() as u32
    }

    /// Whether `block` is in range.
    #[inline]
    pub fn contains_block(&self, block: BlockId) -> bool {
        block.0 < self.block_count()
    }

    /// Whether `segment` is in range.
    #[inline]
    pub fn contains_segment(&self, segment: SegmentId) -> bool {
        segment.0 < self.segment_count()
    }

    /// All blocks in ascending order.
    pub fn blocks(&self) -> impl ExactSizeIterator<Item = BlockId> + use<> {
        (0..self.block_count()).map(BlockId)
    }

    /// All segments in ascending order.
    pub fn segments(&self) -> impl ExactSizeIterator<Item = SegmentId> + use<> {
        (0..self.segment_count()).map(SegmentId)
    }

    /// The block that `segment` passes through.
    #[inline]
    pub fn segment_block(&self, segment: SegmentId) -> BlockId {
        BlockId(self.link_blocks[segment.index() / 2])
    }

    /// The directed boundary at which `segment` starts.
    #[inline]
    pub fn segment_entry(&self, segment: SegmentId) -> BoundaryId {
        BoundaryId(self.segment_entries[segment.index()])
    }

    /// The directed boundary at which `segment` ends, and at which its successors start.
    #[inline]
    pub fn segment_exit(&self, segment: SegmentId) -> BoundaryId {
        BoundaryId(self.segment_entries[segment.index() ^ 1] ^ 1)
    }

    /// The same way through the block in the opposite direction.
    #[inline]
    pub fn segment_reverse(&self, segment: SegmentId) -> SegmentId {
        SegmentId(segment.0 ^ 1)
    }

    /// The segments whose entry is the exit of `segment`, in ascending order.
    pub fn successors(&self, segment: SegmentId) -> impl Iterator<Item = SegmentId> + '_ {
        self.entered_segments(self.segment_exit(segment))
    }

    /// The segments whose entry is `boundary`, in ascending order.
    pub fn entered_segments(&self, boundary: BoundaryId) -> impl Iterator<Item = SegmentId> + '_ {
        self.entered_block(boundary)
            .into_iter()
            .flat_map(|block| self.block_segments(block))
            .filter(move |&next| self.segment_entry(next) == boundary)
    }

    /// The block that `boundary` leads into, or `None` at a track end.
    #[inline]
    pub fn entered_block(&self, boundary: BoundaryId) -> Option<BlockId> {
        let block = self.entered_blocks[boundary.index()];
        (block != NO_BLOCK).then_some(BlockId(block))
    }

    /// The segments of `block`, which have consecutive identifiers.
    #[inline]
    pub fn block_segments(
        &self,
        block: BlockId,
    ) -> impl ExactSizeIterator<Item = SegmentId> + Clone + use<> {
        let links = get_range(&self.link_ends, block.index());
        (2 * links.start..2 * links.end).map(SegmentId)
    }

    /// The unique name of `block`.
    pub fn block_name(&self, block: BlockId) -> &str {
        &self.block_names[block.0]
    }

    /// The length of `block`, at least 1 m. For a distance, use [`Self::compute_safe_length_m`].
    #[inline]
    pub fn block_length_m(&self, block: BlockId) -> u32 {
        self.lengths_m[block.index()]
    }

    /// Whether simulated trains make a station stop in `block`.
    pub fn is_platform(&self, block: BlockId) -> bool {
        self.platform_flags[block.index()]
    }

    /// The name of the station to which `block` belongs. The authority rules ignore it.
    pub fn block_station(&self, block: BlockId) -> Option<&str> {
        self.station_names.get(&block).map(String::as_str)
    }

    /// The same layout without station names.
    pub fn without_stations(self) -> Self {
        Self {
            station_names: BTreeMap::new(),
            digest: OnceLock::new(),
            ..self
        }
    }

    /// The same layout without its origin, as earlier versions imported it.
    pub fn without_origin(self) -> Self {
        Self {
            origin: None,
            schematic_boundaries: BTreeSet::new(),
            digest: OnceLock::new(),
            ..self
        }
    }

    /// The lowest file version that can hold this layout. Files are written in it, so a layout
    /// keeps its digest when a later version is added.
    pub(crate) fn format_version(&self) -> u32 {
        match self.origin {
            _ if self.has_details() || !self.borders.is_empty() => 4,
            Some(_) => 3,
            None if self.station_names.is_empty() => 1,
            None => 2,
        }
    }

    /// The declared routes for simulated trains, possibly none.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// The links of `block`, as pairs of boundary numbers.
    pub fn block_links(&self, block: BlockId) -> impl ExactSizeIterator<Item = (u32, u32)> + '_ {
        self.block_segments(block).step_by(2).map(|segment| {
            (
                self.segment_entry(segment).number(),
                self.segment_exit(segment).number(),
            )
        })
    }

    /// The map position of `block`: the mean of its segments' end points.
    pub fn block_position(&self, block: BlockId) -> Point {
        let segments = self.block_segments(block);
        let segment_count = segments.len() as f64;
        let mut mean = Point::default();
        for segment in segments {
            let point = self.boundary_position(self.segment_entry(segment));
            mean.x_m += point.x_m / segment_count;
            mean.y_m += point.y_m / segment_count;
        }
        mean
    }

    /// The map position of `boundary`.
    pub fn boundary_position(&self, boundary: BoundaryId) -> Point {
        Point::from_dm(self.positions_dm[boundary.index() / 2])
    }

    /// Whether the position of `boundary` serves only for drawing, and does not locate real track.
    pub fn is_nominal(&self, boundary: BoundaryId) -> bool {
        self.nominal_boundaries.contains(&boundary.number())
    }

    /// Finds the block with this name, which is case-sensitive. The first call builds an index.
    pub fn find_block(&self, name: &str) -> Option<BlockId> {
        let sorted_blocks = self.blocks_by_name.get_or_init(|| {
            let mut blocks: Vec<_> = self.blocks().collect();
            blocks.sort_unstable_by_key(|&block| self.block_name(block));
            blocks
        });
        let index = sorted_blocks
            .binary_search_by_key(&&*normalize_name(name), |&block| self.block_name(block))
            .ok()?;
        Some(sorted_blocks[index])
    }
}

impl std::fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Layout")
            .field("block_count", &self.block_count())
            .field("segment_count", &self.segment_count())
            .finish_non_exhaustive()
    }
}
