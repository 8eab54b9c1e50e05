//! The layouts of several areas, joined at their borders. `docs/areas.md` is the manual.

mod check;
mod merge;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use check::NetworkError;
pub use merge::MergedLayout;

use crate::{AreaId, BlockId, BoundaryId, Layout, LayoutError, SegmentId, is_invisible};

/// The most areas in a network.
pub const MAX_AREA_COUNT: usize = 256;
const MAX_AREA_NAME_BYTES: usize = 64;

/// One cluster's part of a network.
#[derive(Clone, Debug)]
pub struct Area {
    /// Unique, and usable as a file name.
    pub name: String,
    /// What the borders of its neighbours name.
    pub cluster_id: [u8; 16],
    /// Its current track.
    pub layout: Arc<Layout>,
}

/// A segment of one area. A change of any area's layout keeps its meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(AreaId, SegmentId)", into = "(AreaId, SegmentId)")]
pub struct NetworkSegment {
    /// The area.
    pub area: AreaId,
    /// The identifier in that area's layout.
    pub segment: SegmentId,
}

impl From<(AreaId, SegmentId)> for NetworkSegment {
    fn from((area, segment): (AreaId, SegmentId)) -> Self {
        Self { area, segment }
    }
}

impl From<NetworkSegment> for (AreaId, SegmentId) {
    fn from(value: NetworkSegment) -> Self {
        (value.area, value.segment)
    }
}

/// A block of one area. A change of any area's layout keeps its meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NetworkBlock {
    /// The area.
    pub area: AreaId,
    /// The identifier in that area's layout.
    pub block: BlockId,
}

/// A [`crate::Route`] that passes through several areas, so that none of their layouts can hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkRoute {
    /// The name in error messages.
    pub name: String,
    /// As in [`crate::Route::segments`].
    pub segments: Vec<NetworkSegment>,
}

/// A border that both layouts state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkBorder {
    /// The name in both layouts.
    pub name: String,
    /// Each area with the direction of its boundary that leads into it, in ascending order of area.
    pub entries: [(AreaId, BoundaryId); 2],
}

/// Consecutive segments of a path in one area.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathRun {
    /// The area.
    pub area: AreaId,
    /// The index in the path of the first of `segments`.
    pub start_index: usize,
    /// Never empty.
    pub segments: Vec<SegmentId>,
}

/// Areas, and the borders that both of their layouts state. Any other border is a track end, as it is
/// while only one of two neighbours has applied its change. [`Self::check`] refuses that.
///
/// Accessors panic on an identifier that is out of range. Cloning it shares the layouts.
#[derive(Clone, Debug)]
pub struct Network {
    areas: Vec<Area>,
    borders: Vec<NetworkBorder>,
    /// By area and boundary number: the neighbour's entry.
    continuations: BTreeMap<(AreaId, u32), (AreaId, BoundaryId)>,
}

/// Refuses a list of area names that has a wrong length, a repetition, or a name that is no portable
/// file name.
pub fn check_area_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<(), LayoutError> {
    let mut earlier_names = BTreeSet::new();
    for (index, name) in names.into_iter().enumerate() {
        let field = format!("areas[{index}].name");
        if !name.starts_with(char::is_alphanumeric)
            || name.len() > MAX_AREA_NAME_BYTES
            || name.contains(|it: char| !it.is_alphanumeric() && !"-_".contains(it))
            || name.contains(is_invisible)
        {
            let reason = format!(
                "must have 1 to {MAX_AREA_NAME_BYTES} bytes of letters, digits, `-` and `_`, and begin with a letter or digit"
            );
            return Err(LayoutError::new(field, name, reason));
        } else if !earlier_names.insert(name.to_lowercase()) {
            return Err(LayoutError::new(field, name, "is listed twice"));
        }
    }
    check_area_count(earlier_names.len())
}

pub(crate) fn check_area_count(area_count: usize) -> Result<(), LayoutError> {
    if !(1..=MAX_AREA_COUNT).contains(&area_count) {
        let reason = format!("must be between 1 and {MAX_AREA_COUNT}");
        return Err(LayoutError::new("area_count", area_count, reason));
    }
    Ok(())
}

impl Layout {
    /// The direction of border boundary `number` that leads into this layout.
    fn get_border_entry(&self, number: u32) -> BoundaryId {
        let is_outward = self.entered_block(BoundaryId(2 * number)).is_none();
        BoundaryId(2 * number + u32::from(is_outward))
    }
}

impl Network {
    /// Pairs the borders of `areas`, whose indexes become their identifiers. Its time does not depend
    /// on the number of blocks.
    pub fn new(areas: Vec<Area>) -> Result<Self, LayoutError> {
        check_area_names(areas.iter().map(|area| &*area.name))?;
        let mut cluster_ids = BTreeSet::new();
        if let Some(index) = (areas.iter()).position(|area| !cluster_ids.insert(area.cluster_id)) {
            let field = format!("areas[{index}].cluster_id");
            let cluster_id = hex::encode(areas[index].cluster_id);
            return Err(LayoutError::new(field, cluster_id, "is listed twice"));
        }
        let (mut unpaired_entries, mut borders) = (BTreeMap::new(), Vec::new());
        for (id, area) in (0..).map(AreaId).zip(&areas) {
            for (number, border) in area.layout.borders() {
                let (name, entry) = (&border.name, (id, area.layout.get_border_entry(number)));
                match unpaired_entries.remove(&(name, border.cluster_id, area.cluster_id)) {
                    Some(other_entry) => borders.push(NetworkBorder {
                        name: name.clone(),
                        entries: [other_entry, entry],
                    }),
                    None => {
                        unpaired_entries.insert((name, area.cluster_id, border.cluster_id), entry);
                    }
                }
            }
        }
        let continuations = (borders.iter())
            .flat_map(|it| [it.entries, [it.entries[1], it.entries[0]]])
            .map(|[(area, boundary), other_entry]| ((area, boundary.number()), other_entry))
            .collect();
        Ok(Self {
            areas,
            borders,
            continuations,
        })
    }

    /// The same network, in which `area` has `layout`.
    pub fn with_layout(&self, area: AreaId, layout: Arc<Layout>) -> Self {
        let mut areas = self.areas.clone();
        areas[area.index()].layout = layout;
        Self::new(areas).expect("the names and cluster identifiers are unchanged")
    }

    /// The areas, by identifier.
    pub fn areas(&self) -> &[Area] {
        &self.areas
    }

    /// All area identifiers in ascending order.
    pub fn area_ids(&self) -> impl ExactSizeIterator<Item = AreaId> + use<> {
        (0..self.areas.len() as u32).map(AreaId)
    }

    /// The layout of `area`.
    pub fn area_layout(&self, area: AreaId) -> &Arc<Layout> {
        &self.areas[area.index()].layout
    }

    /// The name of `area`.
    pub fn area_name(&self, area: AreaId) -> &str {
        &self.areas[area.index()].name
    }

    /// Finds the area with this name.
    pub fn find_area(&self, name: &str) -> Option<AreaId> {
        self.area_ids().find(|&area| self.area_name(area) == name)
    }

    /// Finds the area of this cluster.
    pub fn find_cluster(&self, cluster_id: [u8; 16]) -> Option<AreaId> {
        (self.area_ids()).find(|area| self.areas[area.index()].cluster_id == cluster_id)
    }

    /// Finds the live block with this name. A [checked](Self::check) network has at most one.
    pub fn find_block(&self, name: &str) -> Option<NetworkBlock> {
        self.area_ids().find_map(|area| {
            let layout = self.area_layout(area);
            let block = layout.find_block(name)?;
            (!layout.is_retired(block)).then_some(NetworkBlock { area, block })
        })
    }

    /// The borders that pair up.
    pub fn borders(&self) -> &[NetworkBorder] {
        &self.borders
    }

    /// Lists the areas that share a border with `area`.
    pub fn list_neighbours(&self, area: AreaId) -> BTreeSet<AreaId> {
        let continuations = self.continuations.range((area, 0)..=(area, u32::MAX));
        continuations.map(|(_, &(other, _))| other).collect()
    }

    /// Whether `segment` is in range.
    pub fn contains_segment(&self, segment: NetworkSegment) -> bool {
        (self.areas.get(segment.area.index()))
            .is_some_and(|area| area.layout.contains_segment(segment.segment))
    }

    /// The block that `segment` passes through.
    pub fn segment_block(&self, NetworkSegment { area, segment }: NetworkSegment) -> NetworkBlock {
        let block = self.area_layout(area).segment_block(segment);
        NetworkBlock { area, block }
    }

    /// The same way through the block in the opposite direction.
    pub fn segment_reverse(
        &self,
        NetworkSegment { area, segment }: NetworkSegment,
    ) -> NetworkSegment {
        (area, self.area_layout(area).segment_reverse(segment)).into()
    }

    /// The segments that follow `segment`, in its own area or beyond a border.
    pub fn successors(
        &self,
        NetworkSegment { area, segment }: NetworkSegment,
    ) -> impl Iterator<Item = NetworkSegment> + '_ {
        let exit = self.area_layout(area).segment_exit(segment);
        let continuation = self.continuations.get(&(area, exit.number()));
        let (area, entry) = continuation.copied().unwrap_or((area, exit));
        (self.area_layout(area).entered_segments(entry)).map(move |next| (area, next).into())
    }

    /// Splits `path` at its borders, in the order of travel. An area has several runs if the path
    /// returns to it. Refuses an unknown segment, and one that does not follow the previous one.
    pub fn split_path(&self, path: &[NetworkSegment]) -> Result<Vec<PathRun>, LayoutError> {
        let mut runs: Vec<PathRun> = Vec::new();
        for (index, &segment) in path.iter().enumerate() {
            let refuse = |reason| Err(LayoutError::new(format!("path[{index}]"), segment, reason));
            if !self.contains_segment(segment) {
                return refuse("the network has no such segment");
            } else if index > 0 && !self.successors(path[index - 1]).any(|it| it == segment) {
                return refuse("does not follow the previous segment");
            }
            match runs.last_mut().filter(|run| run.area == segment.area) {
                Some(run) => run.segments.push(segment.segment),
                None => runs.push(PathRun {
                    area: segment.area,
                    start_index: index,
                    segments: vec![segment.segment],
                }),
            }
        }
        Ok(runs)
    }
}
