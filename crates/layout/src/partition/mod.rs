//! Divides a layout into areas.
//!
//! Equal input gives equal areas. The layout is halved repeatedly, each time within 3% of the
//! target, or 9% if that keeps both parts connected. Track that connects to nothing joins the area
//! of the nearest track. Borders avoid single track, the 300 m next to a junction, and declared
//! routes. Single track is plain track that divides at a switch at both ends.
//!
//! Areas keep the order of their blocks, and their names, stations, curves, line speeds and
//! switches. An area's `n`th border with a later area is named `NAME/OTHER/n`. The clusters do not
//! exist yet, so area `i` has the provisional `cluster_id` `i`. `init` replaces it with a random
//! one, also in the borders, and `change prepare` with that of the network's area `i`.

mod assignment;
mod bisection;
mod cost;
mod graph;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use assignment::{AreaBlocks, Assignment};

use crate::{
    Area, AreaId, Border, BoundaryId, Layout, LayoutBuilder, LayoutError, Network, NetworkRoute,
    NetworkSegment, Route, SegmentId,
};

/// The areas of a network whose clusters do not exist yet.
#[derive(Clone, Debug)]
pub struct Partition {
    /// Area `i` has the provisional `cluster_id` `i`, in big-endian order.
    pub network: Network,
    /// The declared routes that pass through several areas.
    pub crossing_routes: Vec<NetworkRoute>,
}

fn create_provisional_id(area: AreaId) -> [u8; 16] {
    u128::from(area.0).to_be_bytes()
}

impl Layout {
    /// Returns this area of a partition with `cluster_ids`, by area, in place of the provisional
    /// identifiers in its borders. An identifier that is among `cluster_ids` stays.
    pub fn replace_provisional_ids(mut self, cluster_ids: &[[u8; 16]]) -> Self {
        let borders = self.borders.values_mut();
        for border in borders.filter(|it| !cluster_ids.contains(&it.cluster_id)) {
            let mut areas = (0..).map(AreaId).zip(cluster_ids);
            if let Some((_, id)) = areas.find(|it| create_provisional_id(it.0) == border.cluster_id)
            {
                (border.cluster_id, self.digest) = (*id, Default::default());
            }
        }
        self
    }

    /// Divides the live blocks by `assignment`, which was made for this layout. Each area keeps the
    /// order of its blocks and all their data. The `n`th border of two areas is named `FIRST/SECOND/n`.
    pub fn partition(&self, assignment: &Assignment) -> Result<Partition, LayoutError> {
        if let Some((_, border)) = self.borders().next() {
            let reason = "the layout is already an area of a network";
            return Err(LayoutError::new("border.name", &border.name, reason));
        }
        let names = assignment.area_names();
        let mut builders = Vec::from_iter(names.iter().map(|_| LayoutBuilder::default()));
        let numbers = self.divide_boundaries(assignment, &mut builders)?;
        let mut segments: Vec<Option<NetworkSegment>> = vec![None; self.segment_count() as usize];
        for block in self.iter_live_blocks() {
            let area = assignment.block_area(block);
            let builder = &mut builders[area.index()];
            for (segment, id) in self.block_segments(block).zip(builder.next_segment().0..) {
                segments[segment.index()] = Some((area, SegmentId(id)).into());
            }
            let mut definition = self.define_block(block);
            for (link, segment) in
                (definition.links.iter_mut()).zip(self.block_segments(block).step_by(2))
            {
                let [from, to] = [segment, self.segment_reverse(segment)]
                    .map(|it| numbers[self.segment_entry(it).index()]);
                *link = (from, to);
            }
            builder.add_definition(definition)?;
        }
        let mut crossing_routes = Vec::new();
        for route in &self.routes {
            let name = route.name.clone();
            let converted = route.segments.iter().map(|it| segments[it.index()]);
            let Some(segments) = converted.collect::<Option<Vec<_>>>() else {
                continue;
            };
            let area = segments[0].area;
            if segments.iter().all(|it| it.area == area) {
                let segments = segments.iter().map(|it| it.segment).collect();
                builders[area.index()].add_route(Route { name, segments })?;
            } else {
                crossing_routes.push(NetworkRoute { name, segments });
            }
        }
        let areas = (0..).map(AreaId).zip(builders).map(|(area, mut builder)| {
            builder.layout.origin = self.origin;
            Ok(Area {
                name: names[area.index()].clone(),
                cluster_id: create_provisional_id(area),
                layout: Arc::new(builder.build_stored()?),
            })
        });
        Ok(Partition {
            network: Network::new(areas.collect::<Result<_, LayoutError>>()?)?,
            crossing_routes,
        })
    }

    /// Adds each boundary to the areas of its blocks. Returns, by directed boundary, its number in
    /// the area that it leads into.
    fn divide_boundaries(
        &self,
        assignment: &Assignment,
        builders: &mut [LayoutBuilder],
    ) -> Result<Vec<u32>, LayoutError> {
        let mut numbers = Vec::with_capacity(2 * self.boundary_count() as usize);
        let mut border_counts = BTreeMap::<_, u32>::new();
        for number in 0..self.boundary_count() {
            let areas = [0, 1].map(|direction| {
                (self.entered_block(BoundaryId(2 * number + direction)))
                    .filter(|&block| !self.is_retired(block))
                    .map(|block| assignment.block_area(block))
            });
            match areas {
                [Some(first), Some(second)] if first != second => {
                    let pair = [first.min(second), first.max(second)];
                    let count = border_counts.entry(pair).or_default();
                    *count += 1;
                    let [low, high] = pair.map(|area| &assignment.area_names()[area.index()]);
                    for (area, other) in [(first, second), (second, first)] {
                        let builder = &mut builders[area.index()];
                        let own_number = builder.copy_boundary(self, number)?;
                        let border = Border {
                            name: format!("{low}/{high}/{count}"),
                            cluster_id: create_provisional_id(other),
                        };
                        builder.set_border(own_number, border)?;
                        numbers.push(own_number);
                    }
                }
                [Some(area), _] | [_, Some(area)] => {
                    numbers.extend([builders[area.index()].copy_boundary(self, number)?; 2]);
                }
                [None, None] => numbers.extend([u32::MAX; 2]),
            }
        }
        Ok(numbers)
    }
}

impl Network {
    /// The same network, in which the areas and the borders that name them have `cluster_ids`, by area.
    pub fn with_cluster_ids(&self, cluster_ids: &[[u8; 16]]) -> Result<Self, LayoutError> {
        let convert_area = |(area, &cluster_id): (&Area, _)| {
            let mut layout = Layout {
                digest: Default::default(),
                ..Layout::clone(&area.layout)
            };
            for border in layout.borders.values_mut() {
                let other = self.find_cluster(border.cluster_id);
                border.cluster_id = other.map_or(border.cluster_id, |it| cluster_ids[it.index()]);
            }
            Area {
                name: area.name.clone(),
                cluster_id,
                layout: Arc::new(layout),
            }
        };
        Self::new((self.areas().iter().zip(cluster_ids).map(convert_area)).collect())
    }
}
