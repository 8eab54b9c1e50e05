//! Converts a new import of a source to the map projection of an earlier one.
//!
//! The importer takes its origin from the data, so an edit can move all positions. Layouts before
//! version 3 record no origin. They get it from an import that has exactly their boundaries.

use std::collections::BTreeSet;

use crate::change::Draft;
use crate::{BlockId, BoundaryId, Layout, LayoutError, Origin, Point};

/// Covers the rounding of two layouts and the conversion between them. No block is shorter than 10 dm.
const TOLERANCE_DM: i32 = 4;

fn find_near_position(positions: &BTreeSet<[i32; 2]>, [x_dm, y_dm]: [i32; 2]) -> Option<[i32; 2]> {
    let [min_y_dm, max_y_dm] = [-TOLERANCE_DM, TOLERANCE_DM].map(|it| y_dm.saturating_add(it));
    (-TOLERANCE_DM..=TOLERANCE_DM)
        .map(|offset_dm| x_dm.saturating_add(offset_dm))
        .flat_map(|x_dm| positions.range([x_dm, min_y_dm]..=[x_dm, max_y_dm]))
        .min_by_key(|it| it[0].abs_diff(x_dm) + it[1].abs_diff(y_dm))
        .copied()
}

impl Layout {
    /// Returns whether the layout records the coordinate of position (0, 0).
    pub fn has_origin(&self) -> bool {
        self.origin.is_some()
    }

    /// The coordinate of position (0, 0), if the layout records it.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    pub(crate) fn list_positions(
        &self,
        blocks: impl IntoIterator<Item = BlockId>,
    ) -> BTreeSet<[i32; 2]> {
        let numbers = blocks.into_iter().flat_map(|it| self.list_boundaries(it));
        numbers.map(|it| self.positions_dm[it as usize]).collect()
    }

    /// Whether boundary `number` is neither nominal nor schematic.
    pub(crate) fn is_located(&self, number: u32) -> bool {
        !self.nominal_boundaries.contains(&number) && !self.schematic_boundaries.contains(&number)
    }

    pub(crate) fn has_nominal_boundary(&self, block: BlockId) -> bool {
        !(self.block_links(block)).all(|(from, to)| self.is_located(from) && self.is_located(to))
    }

    /// Returns this layout with the origin at which it has the track of `source`, an import. Fails
    /// unless every block with a geometry then lies in both, and equally named blocks lie on each other.
    /// A majority would not do: it can be the part that has moved.
    pub fn with_origin_of(&self, source: &Self) -> Result<Self, LayoutError> {
        let source_blocks = Vec::from_iter(
            source
                .iter_live_blocks()
                .filter(|&it| !source.has_nominal_boundary(it)),
        );
        let pairs = Vec::from_iter(
            (source_blocks.iter())
                .filter_map(|&it| Some((self.find_block(source.block_name(it))?, it))),
        );
        let (Some(source_origin), Some(&(own, block))) = (source.origin, pairs.first()) else {
            let reason = "expected an import with a geometry that shares a block with the cluster";
            return Err(LayoutError::new("shared_block_count", 0, reason));
        };
        let [own_center, center] = [(self, own), (source, block)].map(|(layout, block)| {
            let positions = (1..).zip(layout.list_positions([block]));
            positions.fold(Point::default(), |mean, (count, position_dm)| {
                mean.interpolate(Point::from_dm(position_dm), 1.0 / f64::from(count))
            })
        });
        let coordinate = source_origin.to_coordinate().locate_position(center);
        let mut draft = Draft::new(self);
        draft.origin = Some(Origin::new(coordinate.locate_origin(own_center))?);
        let located = draft.build_layout()?;
        let source = &located.align_import(source)?;

        let has_geometry = |&it: &BlockId| {
            (source.find_block(self.block_name(it)))
                .is_none_or(|it| !source.has_nominal_boundary(it))
        };
        let own_blocks = Vec::from_iter(self.iter_live_blocks().filter(has_geometry));
        let refuse = |name: &str| {
            let reason = "has other positions in the source than in the cluster";
            Err(LayoutError::new("block", name, reason))
        };
        // Versions of the importer differ in the further boundaries of a junction.
        let is_located = |own: BTreeSet<_>, others: &BTreeSet<_>| {
            own.intersection(others).count() >= own.len().min(2)
        };
        for (layout, blocks, other) in [(self, own_blocks, source), (source, source_blocks, self)] {
            let positions = other.list_positions(other.iter_live_blocks());
            let is_missing = |&it: &BlockId| !is_located(layout.list_positions([it]), &positions);
            if let Some(block) = blocks.into_iter().find(is_missing) {
                return refuse(layout.block_name(block));
            }
        }
        match (pairs.iter())
            .find(|it| !is_located(self.list_positions([it.0]), &source.list_positions([it.1])))
        {
            Some(&(own, _)) => refuse(self.block_name(own)),
            None => Ok(located),
        }
    }

    /// Returns `target` in this layout's projection, so that boundaries which have not moved have
    /// equal positions. Unless both have an origin, `target` stays as it is.
    pub fn align_import(&self, target: &Self) -> Result<Self, LayoutError> {
        let [Some(origin), Some(target_origin)] =
            [self, target].map(|it| it.origin.map(Origin::to_coordinate))
        else {
            return Ok(target.clone());
        };
        let convert_position = |position_dm| {
            let coordinate = target_origin.locate_position(Point::from_dm(position_dm));
            coordinate.project(origin).to_dm()
        };
        let mut draft = Draft::new(target);
        draft.origin = self.origin;
        let links = (draft.blocks.iter_mut()).flat_map(|block| &mut block.labels.details.links);
        for point_dm in links.flat_map(|link| &mut link.curve_dm) {
            *point_dm = convert_position(*point_dm);
        }
        let positions = self.list_positions(self.iter_live_blocks());
        let boundaries = (0..).zip(&mut draft.positions_dm);
        for (number, position_dm) in
            boundaries.filter(|it| !target.schematic_boundaries.contains(&it.0))
        {
            let converted_dm = convert_position(*position_dm);
            // After a conversion, the nearer of two boundaries within the tolerance may be another block's.
            let namesakes = ([0, 1].into_iter().filter(|_| origin != target_origin))
                .filter_map(|direction| target.entered_block(BoundaryId(2 * number + direction)))
                .filter_map(|block| self.find_block(target.block_name(block)));
            *position_dm = find_near_position(&self.list_positions(namesakes), converted_dm)
                .or_else(|| find_near_position(&positions, converted_dm))
                .unwrap_or(converted_dm);
        }
        draft.build_layout()
    }
}
