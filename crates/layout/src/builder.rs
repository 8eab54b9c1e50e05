//! Incremental construction and validation of a layout.

use crate::error::check_visible;
use crate::model::NO_BLOCK;
use crate::names::{NameIndex, NameList};
use crate::origin::Origin;
use crate::text::{MAX_NAME_BYTES, normalize_name};
use crate::{BlockId, Coordinate, Layout, LayoutError, Point, Route, SegmentId};

pub(crate) const MAX_BLOCK_COUNT: u32 = 20_000_000;
/// The most links in one block of a new layout.
pub const MAX_LINKS_PER_BLOCK: usize = 1024;
const MAX_STORED_LINKS_PER_BLOCK: usize = 4096;
const MAX_LENGTH_M: u32 = 1_000_000;
const MAX_COORDINATE_M: f64 = 200_000_000.0;

/// Builds a [`Layout`]. Boundaries, blocks and links are numbered in the order of their addition.
#[derive(Debug, Default)]
pub struct LayoutBuilder {
    pub(crate) layout: Layout,
    /// Names for error messages. Empty if the source numbers its boundaries.
    pub(crate) boundary_names: NameList,
}

impl LayoutBuilder {
    /// Allocates for about `block_count` blocks. An array that has to grow is copied to new pages,
    /// whose faults cost more than building the layout. Unused capacity is never mapped.
    pub(crate) fn with_capacity(block_count: u64) -> Self {
        let block_count = block_count.min(MAX_BLOCK_COUNT.into()) as usize;
        // Junctions have more than one link, and add more than one boundary.
        let link_count = block_count + block_count / 4;
        let layout = Layout {
            segment_entries: Vec::with_capacity(2 * link_count),
            link_blocks: Vec::with_capacity(link_count),
            link_ends: Vec::with_capacity(block_count),
            lengths_m: Vec::with_capacity(block_count),
            platform_flags: Vec::with_capacity(block_count),
            block_names: NameList::with_capacity(block_count),
            entered_blocks: Vec::with_capacity(2 * link_count),
            positions_dm: Vec::with_capacity(link_count),
            ..Layout::default()
        };
        Self {
            layout,
            boundary_names: NameList::default(),
        }
    }

    /// Adds a boundary and returns its number.
    pub fn add_boundary(&mut self, position: Point) -> Result<u32, LayoutError> {
        let number = self.layout.boundary_count();
        let position_dm = convert_position(position, format_args!("boundaries[{number}]"))?;
        Ok(self.push_boundary(position_dm))
    }

    /// Like [`Self::add_boundary`], for a position that is known to be valid.
    #[inline]
    pub(crate) fn push_boundary(&mut self, position_dm: [i32; 2]) -> u32 {
        self.layout.positions_dm.push(position_dm);
        self.layout.entered_blocks.extend([NO_BLOCK; 2]);
        self.layout.boundary_count() - 1
    }

    /// Adds a block. Each link `(a, b)` is a pair of boundary numbers. It adds the segment from `a`
    /// to `b`, and then its reverse. Discard the builder after an error.
    pub fn add_block(
        &mut self,
        name: &str,
        length_m: u32,
        links: &[(u32, u32)],
    ) -> Result<BlockId, LayoutError> {
        let block = BlockId(self.layout.block_count());
        let name = &*normalize_name(name);
        let field = |name: &str| format!("blocks[{block}].{name}");
        if block.0 >= MAX_BLOCK_COUNT {
            let reason = format!("exceeds the limit of {MAX_BLOCK_COUNT} blocks");
            return Err(LayoutError::new(field("name"), name, reason));
        }
        check_name(name, || field("name"))?;
        if !(1..=MAX_LENGTH_M).contains(&length_m) {
            let reason = format!("must be between 1 and {MAX_LENGTH_M}");
            return Err(LayoutError::new(field("length_m"), length_m, reason));
        }
        if !(1..=MAX_STORED_LINKS_PER_BLOCK).contains(&links.len()) {
            return Err(create_link_count_error(block, links.len()));
        }
        self.push_block(name, length_m, links)
    }

    /// Like [`Self::add_block`], but checks only the links.
    #[inline]
    pub(crate) fn push_block(
        &mut self,
        name: &str,
        length_m: u32,
        links: &[(u32, u32)],
    ) -> Result<BlockId, LayoutError> {
        let block = BlockId(self.layout.block_count());
        for (index, &(from, to)) in links.iter().enumerate() {
            self.add_link(block, from, to).map_err(|reason| {
                let field = format!("blocks[{block}].links[{index}]");
                match [from, to].map(|number| self.boundary_names.get(number)) {
                    [Some(from), Some(to)] => LayoutError::new(field, [from, to], reason),
                    _ => LayoutError::new(field, [from, to], reason),
                }
            })?;
        }
        let layout = &mut self.layout;
        layout.link_ends.push(layout.link_blocks.len() as u32);
        layout.lengths_m.push(length_m);
        layout.platform_flags.push(false);
        layout.block_names.push(name);
        Ok(block)
    }

    /// Marks `block`, which was added before, as a station stop for simulated trains.
    pub fn mark_platform(&mut self, block: BlockId) {
        self.layout.platform_flags[block.index()] = true;
    }

    /// Assigns `block`, which was added before, to the station `name`.
    pub fn set_station(&mut self, block: BlockId, name: &str) -> Result<(), LayoutError> {
        let name = parse_label(name, || format!("blocks[{block}].station"))?;
        self.layout.station_names.insert(block, name);
        Ok(())
    }

    /// Records that the positions are [projected](Coordinate::project) around `origin`.
    pub fn set_origin(&mut self, origin: Coordinate) -> Result<(), LayoutError> {
        self.layout.origin = Some(Origin::new(origin)?);
        Ok(())
    }

    /// Records that the position of boundary `number`, which was added before, is not projected.
    pub fn mark_schematic(&mut self, number: u32) {
        self.layout.schematic_boundaries.insert(number);
    }

    /// Records that boundary `number`, which was added before, is [nominal](Layout::is_nominal).
    pub fn mark_nominal(&mut self, number: u32) {
        self.layout.nominal_boundaries.insert(number);
    }

    /// Adds a route over segments that were added before.
    pub fn add_route(&mut self, route: Route) -> Result<(), LayoutError> {
        let layout = &mut self.layout;
        let field = || format!("routes[{}].name", layout.routes.len());
        let refuse = |reason: String| Err(LayoutError::new(field(), &route.name, reason));
        let Some(&(mut previous)) = route.segments.last() else {
            return refuse("the route is empty".into());
        };
        if let Some(segment) = route
            .segments
            .iter()
            .find(|&&id| !layout.contains_segment(id))
        {
            return refuse(format!("segment {segment} does not exist"));
        }
        for &segment in &route.segments {
            if layout.segment_exit(previous) != layout.segment_entry(segment)
                && layout.segment_reverse(previous) != segment
            {
                let [from, to] =
                    [previous, segment].map(|id| layout.block_name(layout.segment_block(id)));
                return refuse(format!(
                    "the way through block {to:?} neither follows nor reverses the way through block {from:?}"
                ));
            }
            previous = segment;
        }
        layout.routes.push(route);
        Ok(())
    }

    /// The number of blocks added so far.
    pub fn block_count(&self) -> u32 {
        self.layout.block_count()
    }

    /// The identifier that the first segment of the next block will have.
    pub fn next_segment(&self) -> SegmentId {
        SegmentId(self.layout.segment_count())
    }

    /// Refuses a boundary `number` from a file, in `field`, that was not added.
    pub(crate) fn check_boundary_number(
        &self,
        field: &str,
        number: u32,
    ) -> Result<(), LayoutError> {
        let boundary_count = self.layout.boundary_count();
        if number >= boundary_count {
            let reason = format!("must be less than boundary_count={boundary_count}");
            return Err(LayoutError::new(field, number, reason));
        }
        Ok(())
    }

    /// Refuses a `block` from a file, in `field`, that was not added.
    pub(crate) fn check_block_id(&self, field: &str, block: BlockId) -> Result<(), LayoutError> {
        if !self.layout.contains_block(block) {
            let reason = format!("must be less than block_count={}", self.block_count());
            return Err(LayoutError::new(field, block.0, reason));
        }
        Ok(())
    }

    #[inline]
    fn add_link(&mut self, block: BlockId, from: u32, to: u32) -> Result<(), String> {
        if from == to {
            return Err("a link must join two different boundaries".into());
        }
        for number in [from, to] {
            let entry = self.attach_boundary(block, number)?;
            self.layout.segment_entries.push(entry);
        }
        self.layout.link_blocks.push(block.0);
        Ok(())
    }

    /// Returns the direction of boundary `number` that leads into `block`.
    #[inline]
    fn attach_boundary(&mut self, block: BlockId, number: u32) -> Result<u32, String> {
        let layout = &mut self.layout;
        let boundary_count = layout.boundary_count();
        if number >= boundary_count {
            return Err(format!(
                "boundary {number} must be less than boundary_count={boundary_count}"
            ));
        }
        let directions = [2 * number, 2 * number + 1];
        for direction in directions {
            let entered_block = &mut layout.entered_blocks[direction as usize];
            if *entered_block == NO_BLOCK || *entered_block == block.0 {
                *entered_block = block.0;
                return Ok(direction);
            }
        }
        let [first, second] = directions
            .map(|direction| layout.block_name(BlockId(layout.entered_blocks[direction as usize])));
        Err(format!(
            "a boundary joins at most 2 blocks, and one of these already joins {first:?} and {second:?}"
        ))
    }

    /// Checks that there is a block and that names are unique and visible, and returns the layout.
    pub fn build(self) -> Result<Layout, LayoutError> {
        self.layout.check_new_layout_rules()?;
        self.build_stored()
    }

    /// Omits [`Layout::check_new_layout_rules`], so that an existing cluster's layout opens.
    pub(crate) fn build_stored(self) -> Result<Layout, LayoutError> {
        let mut layout = self.layout;
        if layout.origin.is_none() {
            layout.schematic_boundaries.clear();
        }
        if layout.block_count() == 0 {
            return Err(LayoutError::new("blocks.length", 0, "must be at least 1"));
        }
        NameIndex::new(&layout.block_names, "blocks")?;
        layout.check_borders()?;
        Ok(layout)
    }
}

/// Rounds `position`, which errors call `field`, to decimetres.
pub(crate) fn convert_position(
    position: Point,
    field: std::fmt::Arguments,
) -> Result<[i32; 2], LayoutError> {
    for (axis, value_m) in [("x_m", position.x_m), ("y_m", position.y_m)] {
        if !(-MAX_COORDINATE_M..=MAX_COORDINATE_M).contains(&value_m) {
            let reason = format!("must be between -{MAX_COORDINATE_M} and {MAX_COORDINATE_M}");
            return Err(LayoutError::new(format!("{field}.{axis}"), value_m, reason));
        }
    }
    Ok(position.to_dm())
}

/// Validates the name of a station, border, switch or position, and returns it in NFC.
pub(crate) fn parse_label(
    name: &str,
    create_field: impl Fn() -> String,
) -> Result<String, LayoutError> {
    let name = normalize_name(name);
    check_name(&name, &create_field)?;
    check_visible(&name, &create_field)?;
    Ok(name.into_owned())
}

fn check_name(name: &str, create_field: impl FnOnce() -> String) -> Result<(), LayoutError> {
    if name.is_empty()
        || name.len() > MAX_NAME_BYTES
        || name.trim().len() != name.len()
        || name.chars().any(char::is_control)
    {
        let reason = format!(
            "must have 1 to {MAX_NAME_BYTES} bytes, no control character, and no leading or trailing whitespace"
        );
        return Err(LayoutError::new(create_field(), name, reason));
    }
    Ok(())
}

fn create_link_count_error(block: BlockId, link_count: usize) -> LayoutError {
    let reason = format!("must be between 1 and {MAX_LINKS_PER_BLOCK}");
    LayoutError::new(format!("blocks[{block}].links.length"), link_count, reason)
}

impl Layout {
    /// Applies [`Self::check_new_blocks`] to every block. Call it before a new cluster adopts a file.
    pub fn check_new_layout_rules(&self) -> Result<(), LayoutError> {
        self.check_whole_lengths()?;
        self.check_new_blocks(self.blocks())
    }

    /// Refuses a layout whose JSON file had a length that was rounded up, since a train's permitted
    /// distance would then end beyond its track. An existing cluster's file still opens.
    pub fn check_whole_lengths(&self) -> Result<(), LayoutError> {
        self.raised_length.map_or(Ok(()), |(block, length_m)| {
            let reason = "must be whole metres: round it down";
            Err(LayoutError::new(
                format!("blocks[{block}].length_m"),
                length_m,
                reason,
            ))
        })
    }

    /// Checks the rules that loading omits, because an existing cluster's blocks may violate them: no
    /// invisible character in a name, and at most [`MAX_LINKS_PER_BLOCK`] links.
    pub fn check_new_blocks(
        &self,
        blocks: impl IntoIterator<Item = BlockId>,
    ) -> Result<(), LayoutError> {
        for block in blocks {
            check_visible(self.block_name(block), || format!("blocks[{block}].name"))?;
            let link_count = self.block_links(block).len();
            if link_count > MAX_LINKS_PER_BLOCK {
                return Err(create_link_count_error(block, link_count));
            }
        }
        Ok(())
    }

    /// Builds a small layout from each block's links, which are pairs of boundary numbers.
    ///
    /// Block `i` is named `B{i}` and is 500 m long. Link `k`, counted over all blocks, has segment
    /// `2k` from its first boundary to its second, and the reverse segment `2k + 1`.
    pub fn from_links(blocks: &[&[(u32, u32)]]) -> Result<Self, LayoutError> {
        let mut builder = LayoutBuilder::default();
        let links = blocks.iter().copied().flatten();
        let last_number = links.map(|&(from, to)| from.max(to)).max().unwrap_or(0);
        for number in 0..=last_number {
            let x_m = f64::from(number) * 500.0;
            builder.add_boundary(Point { x_m, y_m: 0.0 })?;
        }
        for (index, links) in blocks.iter().enumerate() {
            builder.add_block(&format!("B{index}"), 500, links)?;
        }
        builder.build()
    }

    /// Builds plain track: block `i` has the forward segment `2i` and the backward one `2i + 1`.
    ///
    /// # Panics
    /// If `block_count` is 0 or above 400,000, where the map coordinates end.
    pub fn straight_line(block_count: u32) -> Self {
        let links: Vec<_> = (0..block_count).map(|index| [(index, index + 1)]).collect();
        let blocks: Vec<&[(u32, u32)]> = links.iter().map(|link| &link[..]).collect();
        Self::from_links(&blocks).expect("block_count must be between 1 and 400,000")
    }
}
