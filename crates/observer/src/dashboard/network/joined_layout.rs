//! The areas' layouts as one, and the translation of their identifiers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use serde_json::{Value, json};
use vumara_authority::{BlockId, SegmentId};
use vumara_layout::{Coordinate, Point};

use super::poller::AreaView;
use crate::dashboard::interface::{BLOCK_FIELDS, RESTRICTION_FIELDS, hash_names};
use crate::dashboard::{LayoutResponses, MapLayout};

/// The page knows a restriction as its area times this, plus its identifier.
pub const RESTRICTIONS_PER_AREA: u64 = 1 << 32;

struct AreaRange {
    layout: Arc<MapLayout>,
    first_block: u32,
    first_segment: u32,
}

/// One direction of a border.
#[derive(Clone, Copy)]
pub struct BorderSide {
    /// Equal for both sides.
    pub border: usize,
    /// The area on the other side.
    pub neighbour: usize,
}

pub struct JoinedLayout {
    /// It depends on no epoch, so the recovery of an area does not reload the page.
    pub tag: String,
    pub responses: LayoutResponses,
    areas: Vec<AreaRange>,
    /// By the joined segment that starts at the border.
    entries: HashMap<u32, BorderSide>,
}

impl JoinedLayout {
    pub fn new(views: &[AreaView]) -> Self {
        let mut joined = MapLayout::default();
        let reference = views.iter().find_map(|view| view.layout.origin);
        let (mut areas, mut entries) = (Vec::new(), HashMap::new());
        let (mut borders, mut border_indexes) = (Vec::new(), BTreeMap::new());
        for (area, AreaView { layout, .. }) in views.iter().enumerate() {
            let first_block = joined.block_names.len() as u32;
            let first_segment = 2 * joined.link_blocks.len() as u32;
            let convert_point = create_projection(layout.origin, reference);
            append_layout(&mut joined, layout, &convert_point);
            for border in &layout.borders {
                let is_neighbour = |view: &AreaView| view.source.cluster_id == border.cluster_id;
                let Some(neighbour) = views.iter().position(is_neighbour) else {
                    continue;
                };
                let key = (&border.name, area.min(neighbour), area.max(neighbour));
                let index = *border_indexes.entry(key).or_insert_with(|| {
                    let Point { x_m, y_m } = Point::from_dm(convert_point(border.position_dm));
                    let block = (border.entering_segments.first())
                        .map(|&segment| first_block + layout.get_block(segment).0);
                    borders
                        .push(json!({ "name": border.name, "x": x_m, "y": y_m, "block": block }));
                    borders.len() - 1
                });
                let side = BorderSide {
                    border: index,
                    neighbour,
                };
                let segments = border.entering_segments.iter();
                entries.extend(segments.map(|segment| (first_segment + segment.0, side)));
            }
            areas.push(AreaRange {
                layout: layout.clone(),
                first_block,
                first_segment,
            });
        }
        let descriptions = views.iter().zip(&areas).map(|(view, range)| {
            json!({ "name": view.source.name, "first_block": range.first_block, "block_count": range.layout.block_names.len() })
        });
        let description = json!({ "areas": Vec::from_iter(descriptions), "borders": borders });
        Self {
            tag: hash_names(&Vec::from_iter(
                views.iter().map(|it| (&it.source.name, &it.layout.digest)),
            )),
            responses: joined.encode_responses(&description),
            areas,
            entries,
        }
    }

    pub fn is_current(&self, views: &[AreaView]) -> bool {
        (self.areas.iter().zip(views)).all(|(range, view)| Arc::ptr_eq(&range.layout, &view.layout))
    }

    pub fn to_joined_segment(&self, area: usize, segment: SegmentId) -> SegmentId {
        SegmentId(self.areas[area].first_segment + segment.0)
    }

    pub fn to_joined_block(&self, area: usize, block: BlockId) -> BlockId {
        BlockId(self.areas[area].first_block + block.0)
    }

    /// Returns the area of a joined block, and the block's index there, which may be out of range.
    pub fn locate_block(&self, block: BlockId) -> (usize, usize) {
        let area = self.areas.partition_point(|it| it.first_block <= block.0) - 1;
        (area, (block.0 - self.areas[area].first_block) as usize)
    }

    pub fn find_area(&self, segment: SegmentId) -> usize {
        self.areas
            .partition_point(|it| it.first_segment <= segment.0)
            - 1
    }

    /// Takes and returns joined identifiers.
    pub fn get_block(&self, segment: SegmentId) -> BlockId {
        let area = self.find_area(segment);
        let AreaRange {
            layout,
            first_segment,
            ..
        } = &self.areas[area];
        self.to_joined_block(area, layout.get_block(SegmentId(segment.0 - first_segment)))
    }

    pub fn get_safe_length_m(&self, segment: SegmentId) -> f64 {
        let range = &self.areas[self.find_area(segment)];
        (range.layout).get_safe_length_m(SegmentId(segment.0 - range.first_segment))
    }

    /// Returns the border at which the joined `segment` starts.
    pub fn find_entry(&self, segment: SegmentId) -> Option<BorderSide> {
        self.entries.get(&segment.0).copied()
    }

    /// Returns the border at which the joined `segment` ends.
    pub fn find_exit(&self, segment: SegmentId) -> Option<BorderSide> {
        self.find_entry(SegmentId(segment.0 ^ 1))
    }

    /// Returns `value` of `area` with joined identifiers. A block that is out of range becomes null.
    pub fn translate_value(&self, area: usize, value: &Value) -> Value {
        self.translate_field(area, "", value)
    }

    fn translate_field(&self, area: usize, name: &str, value: &Value) -> Value {
        let range = &self.areas[area];
        match value {
            Value::Array(items) => items
                .iter()
                .map(|it| self.translate_field(area, name, it))
                .collect(),
            Value::Object(fields) => (fields.iter())
                .map(|(name, it)| (name.clone(), self.translate_field(area, name, it)))
                .collect(),
            _ if BLOCK_FIELDS.contains(&name) => (value.as_u64())
                .filter(|&block| block < range.layout.block_names.len() as u64)
                .map(|block| u64::from(range.first_block) + block)
                .into(),
            _ if RESTRICTION_FIELDS.contains(&name) => (value.as_u64())
                .map(|id| area as u64 * RESTRICTIONS_PER_AREA + id % RESTRICTIONS_PER_AREA)
                .into(),
            _ => value.clone(),
        }
    }
}

/// Returns the function that converts positions around `origin` to those around `reference`.
fn create_projection(
    origin: Option<Coordinate>,
    reference: Option<Coordinate>,
) -> impl Fn([i32; 2]) -> [i32; 2] {
    let origins = origin
        .zip(reference)
        .filter(|(origin, reference)| origin != reference);
    let (offset, scale) = origins.map_or((Point::from_dm([0, 0]), 1.0), |(origin, reference)| {
        let [from, to] = [origin, reference].map(|it| it.latitude.to_radians().cos());
        (origin.project(reference), to / from)
    });
    move |position_dm| {
        let Point { x_m, y_m } = Point::from_dm(position_dm);
        Point {
            x_m: offset.x_m + x_m * scale,
            y_m: offset.y_m + y_m,
        }
        .to_dm()
    }
}

/// Stations of one name become one.
fn append_layout(
    joined: &mut MapLayout,
    layout: &MapLayout,
    convert_point: impl Fn([i32; 2]) -> [i32; 2],
) {
    let first_block = joined.block_names.len() as u32;
    let shift_block = |block: &u32| first_block + block;
    (joined.link_blocks).extend(layout.link_blocks.iter().map(shift_block));
    for points in &layout.link_points {
        (joined.link_points).push(points.iter().map(|&it| convert_point(it)).collect());
    }
    joined.block_names.extend_from_slice(&layout.block_names);
    for (block, name) in &layout.retired_block_names {
        (joined.retired_block_names).push((shift_block(block), name.clone()));
    }
    for (block, name) in &layout.switch_names {
        (joined.switch_names).push((shift_block(block), name.clone()));
    }
    for (name, blocks) in layout.stations.iter().filter(|it| !it.1.is_empty()) {
        (joined.stations.entry(name.clone()).or_default()).extend(blocks.iter().map(shift_block));
    }
}
