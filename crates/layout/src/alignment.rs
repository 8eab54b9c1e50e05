//! Converts a new import of a source to the map projection of an earlier one.
//!
//! The importer takes its origin from the data. Another origin shifts both axes and scales the x
//! axis, so the two recorded origins determine the conversion. Layouts before version 3 record none.
//! It cannot be fitted to their positions, because tracks that move alike look like another origin.
//! So it is taken from a new import of their own source.

use std::collections::BTreeSet;

use crate::change::Draft;
use crate::drawing::TOLERANCE_DM;
use crate::origin::Origin;
use crate::{Layout, LayoutError};

/// One projected boundary of a block whose name and number of links are equal in both layouts.
#[derive(Clone, Copy)]
struct BoundaryPair {
    target_number: u32,
    target_dm: [i32; 2],
    current_dm: [i32; 2],
}

/// Maps a position of the target to one of the current layout.
#[derive(Clone, Copy)]
struct Transform {
    x_scale: f64,
    offset_dm: [f64; 2],
}

impl Transform {
    fn from_origins(current: Origin, target: Origin) -> Self {
        let [current, target] = [current, target].map(Origin::to_coordinate);
        let offset = target.project(current);
        Self {
            x_scale: current.latitude.to_radians().cos() / target.latitude.to_radians().cos(),
            offset_dm: [offset.x_m, offset.y_m].map(|it| 10.0 * it),
        }
    }

    fn convert_position(self, [x_dm, y_dm]: [i32; 2]) -> [i32; 2] {
        let scaled_dm = [self.x_scale * f64::from(x_dm), f64::from(y_dm)];
        [0, 1].map(|axis| (scaled_dm[axis] + self.offset_dm[axis]).round() as i32)
    }

    fn matches_pair(self, pair: &BoundaryPair) -> bool {
        is_near(self.convert_position(pair.target_dm), pair.current_dm)
    }
}

fn is_near(first: [i32; 2], second: [i32; 2]) -> bool {
    (0..2).all(|axis| first[axis].abs_diff(second[axis]) <= TOLERANCE_DM.unsigned_abs())
}

fn list_boundary_pairs(current: &Layout, target: &Layout) -> Vec<BoundaryPair> {
    let block_pairs = Vec::from_iter(target.blocks().filter_map(|block| {
        let own = current.find_block(target.block_name(block))?;
        let has_equal_links = current.block_links(own).len() == target.block_links(block).len();
        (has_equal_links && !current.is_retired(own)).then_some((own, block))
    }));
    let mut pairs = Vec::new();
    for &(own, block) in &block_pairs {
        for (own_link, link) in current.block_links(own).zip(target.block_links(block)) {
            for (number, target_number) in [(own_link.0, link.0), (own_link.1, link.1)] {
                pairs.push(BoundaryPair {
                    target_number,
                    target_dm: target.positions_dm[target_number as usize],
                    current_dm: current.positions_dm[number as usize],
                });
            }
        }
    }
    pairs.retain(|pair| !target.schematic_boundaries.contains(&pair.target_number));
    pairs
}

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

    /// Returns whether [`Self::align_import`] can tell which boundaries of `target` have moved.
    pub fn can_align_import(&self, target: &Self) -> bool {
        self.origin.is_some()
            || target.origin.is_none()
            || list_boundary_pairs(self, target).is_empty()
    }

    /// Returns whether most boundaries of the blocks that `import` shares with this layout have equal
    /// positions in both. Those of a track that has moved with the origin always do.
    pub fn matches_import(&self, import: &Self) -> bool {
        let pairs = list_boundary_pairs(self, import);
        let matches = (pairs.iter()).filter(|it| is_near(it.target_dm, it.current_dm));
        2 * matches.count() > pairs.len()
    }

    /// Returns this layout with the origin of `original`, a new import of the source that gave it its
    /// positions. Returns `None` if that has no origin, or if no block has a position in both.
    pub fn with_origin_of(&self, original: &Self) -> Option<Self> {
        // Any import has a boundary at its own origin.
        let has_common_position = (list_boundary_pairs(self, original).iter())
            .any(|it| it.target_dm != [0, 0] && is_near(it.target_dm, it.current_dm));
        let mut draft = Draft::new(self);
        draft.origin = Some(original.origin.filter(|_| has_common_position)?);
        draft.build_layout().ok()
    }

    /// Returns `target` in this layout's projection, so that boundaries which have not moved have
    /// equal positions. Without an origin, `target` stays as it is.
    pub fn align_import(&self, target: &Self) -> Result<Self, LayoutError> {
        let Some(target_origin) = target.origin else {
            return Ok(target.clone());
        };
        let pairs = list_boundary_pairs(self, target);
        let mut draft = Draft::new(target);
        draft.origin = self.origin;
        let transform = (self.origin).map(|origin| Transform::from_origins(origin, target_origin));
        let Some(transform) = transform else {
            // The origin may have moved with a track. Equal positions then prove nothing, so they
            // are made to differ by 1 dm.
            for pair in pairs.iter().filter(|it| it.target_dm == it.current_dm) {
                draft.positions_dm[pair.target_number as usize][1] = pair.current_dm[1] - 1;
            }
            return draft.build_layout();
        };
        let links = (self.blocks().filter(|&block| !self.is_retired(block)))
            .flat_map(|block| self.block_links(block));
        let numbers = links.flat_map(|(from, to)| [from, to]);
        let positions = BTreeSet::from_iter(numbers.map(|it| self.positions_dm[it as usize]));
        let boundaries = (0..).zip(&mut draft.positions_dm);
        for (_, position_dm) in boundaries.filter(|it| !target.schematic_boundaries.contains(&it.0))
        {
            let converted_dm = transform.convert_position(*position_dm);
            *position_dm = find_near_position(&positions, converted_dm).unwrap_or(converted_dm);
        }
        // Of two boundaries within the tolerance, the nearer may be another block's.
        for pair in &pairs {
            if transform.matches_pair(pair) {
                draft.positions_dm[pair.target_number as usize] = pair.current_dm;
            }
        }
        draft.build_layout()
    }
}
