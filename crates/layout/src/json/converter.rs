//! Converts JSON records, which name boundaries, to a layout, which numbers them.

use super::{BlockRecord, BoundaryRecord, RouteRecord};
use crate::names::{NameIndex, NameList};
use crate::{
    BlockDetails, BoundaryId, Coordinate, Layout, LayoutBuilder, LayoutError, Point, Route,
    SegmentId,
};

/// Call the methods in the order of their declaration.
pub(super) struct Converter {
    builder: LayoutBuilder,
    boundary_index: NameIndex,
    previous_number: u32,
}

impl Converter {
    pub fn with_capacity(block_count: u64) -> Self {
        let mut builder = LayoutBuilder::with_capacity(block_count);
        builder.boundary_names = NameList::with_capacity(builder.layout.positions_dm.capacity());
        Self {
            builder,
            boundary_index: NameIndex::default(),
            previous_number: 0,
        }
    }

    /// May be called at any time.
    pub fn set_origin(&mut self, origin: Option<Coordinate>) -> Result<(), LayoutError> {
        origin.map_or(Ok(()), |origin| self.builder.set_origin(origin))
    }

    pub fn add_boundary(&mut self, record: BoundaryRecord) -> Result<(), LayoutError> {
        let BoundaryRecord {
            name,
            x_m,
            y_m,
            schematic,
            nominal,
            border,
        } = record;
        let number = self.builder.add_boundary(Point { x_m, y_m })?;
        if schematic {
            self.builder.mark_schematic(number);
        }
        if nominal {
            self.builder.mark_nominal(number);
        }
        if let Some(border) = border {
            self.builder.set_border(number, border)?;
        }
        self.builder.boundary_names.push(&name);
        Ok(())
    }

    pub fn index_boundaries(&mut self) -> Result<(), LayoutError> {
        self.boundary_index = NameIndex::new(&self.builder.boundary_names, "boundaries")?;
        Ok(())
    }

    pub fn add_block(&mut self, record: BlockRecord) -> Result<(), LayoutError> {
        let block_index = self.builder.block_count();
        let mut links = Vec::with_capacity(record.links.len());
        for (index, [from, to]) in record.links.iter().enumerate() {
            let field = format_args!("blocks[{block_index}].links[{index}]");
            links.push((self.find_number(from, field)?, self.find_number(to, field)?));
        }
        let length_m = record.length_m.round() as u32;
        let block =
            (self.builder.add_block(&record.name, length_m, &links)).map_err(|mut error| {
                if error.field.ends_with("length_m") {
                    error.value = record.length_m.to_string();
                }
                error
            })?;
        if f64::from(length_m) > record.length_m {
            (self.builder.layout.raised_length).get_or_insert((block, record.length_m));
        }
        if record.platform {
            self.builder.mark_platform(block);
        }
        if let Some(station) = &record.station {
            self.builder.set_station(block, station)?;
        }
        let links = record.link_details.iter().enumerate().map(|(index, link)| {
            let field = format_args!("blocks[{block}].link_details[{index}]");
            (link.to_details(&record.switches)).map_err(|error| error.prefix_field(field))
        });
        let details = BlockDetails {
            links: links.collect::<Result<_, _>>()?,
            switches: record.switches,
        };
        self.builder.set_details(block, details)
    }

    pub fn add_route(&mut self, record: RouteRecord) -> Result<(), LayoutError> {
        let route_index = self.builder.layout.routes.len();
        let mut segments = Vec::with_capacity(record.boundaries.len());
        let next_names = record.boundaries.iter().cycle().skip(1);
        for (index, (from, to)) in record.boundaries.iter().zip(next_names).enumerate() {
            let next_index = (index + 1) % record.boundaries.len();
            let field = format_args!("routes[{route_index}].boundaries[{index}]");
            let next_field = format_args!("routes[{route_index}].boundaries[{next_index}]");
            let (entry, exit) = (
                self.find_number(from, field)?,
                self.find_number(to, next_field)?,
            );
            let segment = find_segment(&self.builder.layout, entry, exit, segments.last().copied());
            segments.push(segment.ok_or_else(|| {
                let reason = format!("no link joins it to the next boundary, {to:?}");
                LayoutError::new(field.to_string(), from, reason)
            })?);
        }
        self.builder.add_route(Route {
            name: record.name,
            segments,
        })
    }

    pub fn build_layout(self) -> Result<Layout, LayoutError> {
        drop(self.boundary_index);
        self.builder.build_stored()
    }

    /// Tries the neighbours of the previous result first. Files mostly list boundaries in the order
    /// of their use, and in a large file each table lookup costs several cache misses.
    fn find_number(&mut self, name: &str, field: std::fmt::Arguments) -> Result<u32, LayoutError> {
        let names = &self.builder.boundary_names;
        self.previous_number = [0, 1, -1, 2, -2]
            .into_iter()
            .map(|distance| self.previous_number.wrapping_add_signed(distance))
            .find(|&number| names.get(number) == Some(name))
            .or_else(|| self.boundary_index.find_index(names, name))
            .ok_or_else(|| {
                LayoutError::new(field.to_string(), name, "no boundary has this name")
            })?;
        Ok(self.previous_number)
    }
}

/// Finds the segment between two boundary numbers, preferring a successor of `previous`.
fn find_segment(
    layout: &Layout,
    from: u32,
    to: u32,
    previous: Option<SegmentId>,
) -> Option<SegmentId> {
    let previous_exit = previous.map(|segment| layout.segment_exit(segment));
    [2 * from, 2 * from + 1]
        .into_iter()
        .filter_map(|direction| layout.entered_block(BoundaryId(direction)))
        .flat_map(|block| layout.block_segments(block))
        .filter(|&id| {
            layout.segment_entry(id).number() == from && layout.segment_exit(id).number() == to
        })
        .min_by_key(|&segment| Some(layout.segment_entry(segment)) != previous_exit)
}
