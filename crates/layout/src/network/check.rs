//! Finds borders that do not pair up, and track that is in two areas. Two clusters would grant such
//! track independently.
//!
//! A border's two positions must be within 1 m. No two blocks may have one name, and no block may
//! lie entirely on track of another area. Nor may it share over 50 m, or over 5 m in parallel, if
//! either block has a track end or both layouts are imports: generated lines cross at any angle.
//! Layouts with an `origin` are converted to that of the first. Nominal and schematic positions are
//! not compared. Up to 20 defects are named.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;

use super::Network;
use crate::change::Draft;
use crate::drawing::{Drawing, Shape};
use crate::{AreaId, BlockId, Layout, LayoutError, escape_invisible};

const MAX_LISTED_DEFECT_COUNT: usize = 20;
/// Covers the rounding of two layouts, and the conversion between their projections.
const MAX_BORDER_OFFSET_M: f64 = 1.0;

/// Why some areas do not form a network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct NetworkError {
    /// One sentence for each, with the names of its areas and its border or blocks.
    pub defects: Vec<String>,
}

impl fmt::Display for NetworkError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let defect_count = self.defects.len();
        write!(formatter, "the network has defect_count={defect_count}:")?;
        for defect in self.defects.iter().take(MAX_LISTED_DEFECT_COUNT) {
            write!(formatter, "\n  {}", escape_invisible(defect))?;
        }
        match defect_count.saturating_sub(MAX_LISTED_DEFECT_COUNT) {
            0 => Ok(()),
            omitted_count => write!(formatter, "\n  and {omitted_count} more"),
        }
    }
}

impl From<LayoutError> for NetworkError {
    fn from(error: LayoutError) -> Self {
        let defects = vec![error.to_string()];
        Self { defects }
    }
}

impl Network {
    /// Checks that every border pairs up at one position, and that no block has the name or the
    /// course of track in another area.
    pub fn check(&self) -> Result<(), NetworkError> {
        self.check_track(self.list_unpaired_borders())
    }

    /// Like [`Self::check`], but accepts borders that do not pair up, as between two areas' changes.
    pub fn check_ownership(&self) -> Result<(), NetworkError> {
        self.check_track(Vec::new())
    }

    fn check_track(&self, border_defects: Vec<String>) -> Result<(), NetworkError> {
        let layouts = self.align_layouts()?;
        let mut defects = self.list_shared_names();
        defects.extend(border_defects);
        defects.extend(self.list_displaced_borders(&layouts));
        defects.extend(self.list_overlapping_blocks(&layouts));
        match defects.is_empty() {
            true => Ok(()),
            false => Err(NetworkError { defects }),
        }
    }

    fn list_shared_names(&self) -> Vec<String> {
        let (mut areas_by_name, mut defects) = (HashMap::new(), Vec::new());
        for area in &self.areas {
            for name in (area.layout.iter_live_blocks()).map(|it| area.layout.block_name(it)) {
                if let Some(other) = areas_by_name.insert(name, &area.name) {
                    let area = &area.name;
                    defects.push(format!("block {name:?} is in areas {other:?} and {area:?}"));
                }
            }
        }
        defects
    }

    fn list_unpaired_borders(&self) -> Vec<String> {
        let mut defects = Vec::new();
        for (id, area) in self.area_ids().zip(&self.areas) {
            let borders = area.layout.borders();
            for (_, border) in borders.filter(|it| !self.continuations.contains_key(&(id, it.0))) {
                let cause = match self.find_cluster(border.cluster_id) {
                    None => format!("no area has cluster_id={}", hex::encode(border.cluster_id)),
                    Some(other) if other == id => "it names the area's own cluster_id".into(),
                    Some(other) => format!(
                        "area {:?} has no border of that name with cluster_id={}",
                        self.area_name(other),
                        hex::encode(area.cluster_id)
                    ),
                };
                defects.push(format!(
                    "border {:?} of area {:?} does not pair up: {cause}",
                    border.name, area.name
                ));
            }
        }
        defects
    }

    /// Between the two positions of such a border, track is in both areas or in neither.
    fn list_displaced_borders(&self, layouts: &[Cow<'_, Layout>]) -> Vec<String> {
        let describe_offset = |border: &super::NetworkBorder| {
            let [first, second] = border.entries.map(|(area, boundary)| {
                let layout = &layouts[area.index()];
                (layout.is_located(boundary.number())).then(|| layout.boundary_position(boundary))
            });
            let distance_m = first?.compute_distance_m(second?);
            let [first, second] = border.entries.map(|(area, _)| self.area_name(area));
            (distance_m > MAX_BORDER_OFFSET_M).then(|| {
                format!(
                    "border {:?} has positions that are distance_m={distance_m:.1} apart in areas {first:?} and {second:?}",
                    border.name
                )
            })
        };
        self.borders.iter().filter_map(describe_offset).collect()
    }

    fn has_track_end(&self, area: AreaId, block: BlockId) -> bool {
        let layout = self.area_layout(area);
        (layout
            .block_segments(block)
            .map(|it| layout.segment_exit(it)))
        .any(|exit| {
            layout.entered_block(exit).is_none()
                && !self.continuations.contains_key(&(area, exit.number()))
        })
    }

    fn list_overlapping_blocks(&self, layouts: &[Cow<'_, Layout>]) -> Vec<String> {
        let shapes = Vec::from_iter(layouts.iter().map(|layout| list_shapes(layout)));
        let mut defects = Vec::new();
        for other in self.area_ids() {
            let drawing = Drawing::new(shapes[other.index()].iter().map(|it| (&it.0, &it.1)));
            let other_layout = self.area_layout(other);
            for area in self.area_ids().filter(|&area: &AreaId| area != other) {
                let are_imports = other_layout.is_import() && self.area_layout(area).is_import();
                for (block, shape) in &shapes[area.index()] {
                    let overlap = drawing.compute_overlap(&shape.lines);
                    let blocks = match overlap.is_total || overlap.blocks.is_empty() {
                        true => overlap.blocks,
                        false => {
                            let mut blocks = drawing.list_shared_blocks(&shape.lines);
                            if !are_imports && !self.has_track_end(area, *block) {
                                blocks.retain(|&it| self.has_track_end(other, it));
                            }
                            blocks
                        }
                    };
                    // `list_shared_names` reports a block with a namesake.
                    if !blocks.is_empty() && other_layout.find_block(&shape.name).is_none() {
                        let names = blocks.iter().map(|&it| other_layout.block_name(it));
                        defects.push(format!(
                            "block {:?} of area {:?} lies on {:?} of area {:?}",
                            shape.name,
                            self.area_name(area),
                            Vec::from_iter(names),
                            self.area_name(other)
                        ));
                    }
                }
            }
        }
        defects
    }
}

/// Lists the live blocks whose positions locate real track.
fn list_shapes(layout: &Layout) -> Vec<(BlockId, Shape)> {
    let draft = Draft::new(layout);
    (layout.iter_live_blocks())
        .filter(|&block| !layout.has_nominal_boundary(block))
        .map(|block| (block, Shape::new(&draft.blocks[block.index()], &draft)))
        .collect()
}
