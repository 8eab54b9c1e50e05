//! Converts a new import of a source to the map projection of an earlier one.
//!
//! The importer takes its origin from the data. Another origin shifts both axes and scales the x
//! axis, so the two recorded origins determine the conversion. Layouts before version 3 record none.
//! Their conversion is fitted to the blocks that look unchanged. A track whose detectors move alike
//! also looks like a shift, so the fit needs several tracks, and no boundary may contradict it.

use std::collections::{BTreeSet, HashMap};

use crate::change::Draft;
use crate::drawing::TOLERANCE_DM;
use crate::origin::Origin;
use crate::{BlockId, Layout, LayoutError};

/// One projected boundary of a block whose name and number of links are equal in both layouts.
#[derive(Clone, Copy)]
struct BoundaryPair<'a> {
    /// The name of the block's track, or of the block if that has no running number.
    source_name: &'a str,
    target_number: u32,
    target_dm: [i32; 2],
    current_dm: [i32; 2],
    evidence: Evidence,
}

/// What a block's name says about its identity.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// It has the same length in both layouts, and its track has not been renumbered.
    Reference,
    /// It has another length, or several blocks of its track have.
    Resized,
    /// Its track has gained or lost blocks.
    Renumbered,
}

/// Maps a position of the target to one of the current layout.
#[derive(Clone, Copy)]
struct Transform {
    x_scale: f64,
    offset_dm: [f64; 2],
}

impl Transform {
    const IDENTITY: Self = Self {
        x_scale: 1.0,
        offset_dm: [0.0; 2],
    };

    fn from_origins(current: Origin, target: Origin) -> Self {
        let [current, target] = [current, target].map(Origin::to_coordinate);
        let offset = target.project(current);
        Self {
            x_scale: current.latitude.to_radians().cos() / target.latitude.to_radians().cos(),
            offset_dm: [offset.x_m, offset.y_m].map(|it| 10.0 * it),
        }
    }

    /// Returns the least-squares fit to `pairs`, which must not be empty.
    fn fit_pairs(pairs: &[BoundaryPair]) -> Self {
        let compute_mean = |get_value: &dyn Fn(&BoundaryPair) -> f64| {
            pairs.iter().map(get_value).sum::<f64>() / pairs.len() as f64
        };
        let target = [0, 1].map(|axis| compute_mean(&|it| it.target_dm[axis].into()));
        let current = [0, 1].map(|axis| compute_mean(&|it| it.current_dm[axis].into()));
        let center_x = |pair: &BoundaryPair| f64::from(pair.target_dm[0]) - target[0];
        let variance = compute_mean(&|it| center_x(it).powi(2));
        let covariance =
            compute_mean(&|it| center_x(it) * (f64::from(it.current_dm[0]) - current[0]));
        // A line from north to south determines no scale.
        let is_scaled = variance > f64::from(TOLERANCE_DM.pow(2)) && covariance > 0.0;
        let x_scale = if is_scaled {
            covariance / variance
        } else {
            1.0
        };
        Self {
            x_scale,
            offset_dm: [current[0] - x_scale * target[0], current[1] - target[1]],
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

/// Returns `TRACK` if the importer can have numbered `name` as `TRACK/1`, `TRACK/2`, and so on.
fn get_track_name(name: &str) -> Option<&str> {
    let (track_name, number) = name.rsplit_once('/')?;
    number.parse::<u32>().is_ok().then_some(track_name)
}

/// How the numbered blocks of one track compare.
#[derive(Default)]
struct TrackComparison {
    /// In the current layout and in the target.
    block_counts: [u32; 2],
    /// The blocks with the same name, length and number of links in both.
    equal_count: u32,
}

fn list_boundary_pairs<'a>(current: &Layout, target: &'a Layout) -> Vec<BoundaryPair<'a>> {
    let block_pairs = Vec::from_iter(target.blocks().filter_map(|block| {
        let own = current.find_block(target.block_name(block))?;
        let has_equal_links = current.block_links(own).len() == target.block_links(block).len();
        (has_equal_links && !current.is_retired(own)).then_some((own, block))
    }));
    let get_unchanged_track = |&(own, block): &(BlockId, BlockId)| {
        get_track_name(target.block_name(block))
            .filter(|_| current.block_length_m(own) == target.block_length_m(block))
    };
    let mut tracks = HashMap::<&str, TrackComparison>::new();
    for (index, layout) in [current, target].into_iter().enumerate() {
        for name in (layout.blocks()).filter_map(|block| get_track_name(layout.block_name(block))) {
            tracks.entry(name).or_default().block_counts[index] += 1;
        }
    }
    for name in block_pairs.iter().filter_map(get_unchanged_track) {
        tracks.entry(name).or_default().equal_count += 1;
    }

    let mut pairs = Vec::new();
    for block_pair @ &(own, block) in &block_pairs {
        let track_name = get_track_name(target.block_name(block));
        let track = track_name.map(|name| &tracks[name]);
        let evidence = match track.map(|it| (it.block_counts, it.equal_count)) {
            None if current.block_length_m(own) == target.block_length_m(block) => {
                Evidence::Reference
            }
            Some(([before, after], _)) if before != after => Evidence::Renumbered,
            // A track that is attached to this one lengthens one block, and renumbers none.
            Some(([count, _], equal_count))
                if equal_count + 1 >= count && get_unchanged_track(block_pair).is_some() =>
            {
                Evidence::Reference
            }
            _ => Evidence::Resized,
        };
        for (own_link, link) in current.block_links(own).zip(target.block_links(block)) {
            for (number, target_number) in [(own_link.0, link.0), (own_link.1, link.1)] {
                pairs.push(BoundaryPair {
                    source_name: track_name.unwrap_or(target.block_name(block)),
                    target_number,
                    target_dm: target.positions_dm[target_number as usize],
                    current_dm: current.positions_dm[number as usize],
                    evidence,
                });
            }
        }
    }
    pairs.retain(|pair| !target.schematic_boundaries.contains(&pair.target_number));
    pairs
}

/// Returns whether `matches` are more than half of `reference_count`, and of at least 2 sources.
fn is_majority(matches: &[BoundaryPair], reference_count: usize) -> bool {
    2 * matches.len() > reference_count
        && (matches.iter()).any(|pair| pair.source_name != matches[0].source_name)
}

/// Returns a transform that matches a majority of the references among `pairs`.
fn fit_transform(pairs: &[BoundaryPair]) -> Option<Transform> {
    let mut references = pairs.to_vec();
    references.retain(|pair| pair.evidence == Evidence::Reference);
    let is_unmoved = |pair: &BoundaryPair| pair.target_dm == pair.current_dm;
    references.sort_by_key(|pair| pair.target_dm);
    let count = references.len();
    if is_majority(
        &Vec::from_iter(references.iter().copied().filter(is_unmoved)),
        count,
    ) {
        return Some(Transform::IDENTITY);
    }
    let iter_matches =
        |transform: Transform| (references.iter()).filter(move |pair| transform.matches_pair(pair));
    // The outermost pairs give the most exact scale, unless their track has moved.
    let iter_ranks = || {
        (0..usize::BITS)
            .map(|bit| (1 << bit) - 1)
            .take_while(|&it| it < count)
    };
    let estimate = iter_ranks()
        .flat_map(|west| iter_ranks().map(move |east| [west, count - 1 - east]))
        .map(|indexes| Transform::fit_pairs(&indexes.map(|index| references[index])))
        .max_by_key(|&transform| iter_matches(transform).count())?;
    let matches = Vec::from_iter(iter_matches(estimate).copied());
    let transform = is_majority(&matches, count).then(|| Transform::fit_pairs(&matches))?;
    // If a boundary other than the origin stays, either it or the others have moved on the ground.
    let is_contradicted = pairs.iter().any(|pair| {
        pair.evidence != Evidence::Renumbered
            && is_unmoved(pair)
            && pair.target_dm != [0, 0]
            && !transform.matches_pair(pair)
    });
    (!is_contradicted).then_some(transform)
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
    /// Returns whether [`Self::align_import`] can tell which boundaries of `target` have moved.
    pub fn can_align_import(&self, target: &Self) -> bool {
        self.origin.is_some() || target.origin.is_none() || {
            let pairs = list_boundary_pairs(self, target);
            pairs.is_empty() || fit_transform(&pairs).is_some()
        }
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
        let Some(transform) = transform.or_else(|| fit_transform(&pairs)) else {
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
