//! The track from the first missing segment of a path to the next mark.

use vumara_authority::SegmentId;
use vumara_layout::{AreaId, NetworkSegment};

use crate::area::AreaState;

/// The missing segments of a stretch in one area.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub(crate) area: AreaId,
    pub(crate) segments: Vec<SegmentId>,
    /// Their indexes in the path.
    pub(crate) indexes: Vec<usize>,
}

/// A part stays the same while the train releases the track behind it.
impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        (self.area, &self.segments) == (other.area, &other.segments)
    }
}

#[derive(Default)]
pub(crate) struct Stretch {
    /// In the order in which the train first enters their areas.
    pub(crate) parts: Vec<Part>,
    /// The index in the path of the mark that ends it.
    pub(crate) mark_index: usize,
}

/// Returns the stretch of `path`, which has no parts if no mark follows a missing segment.
pub(crate) fn find_stretch(areas: &[AreaState], path: &[NetworkSegment], marks: u64) -> Stretch {
    let get_area = |index: usize| &areas[path[index].area.index()];
    let is_usable = |index| (get_area(index).find_usable_block(path[index].segment)).is_some();
    let usable_end = (0..path.len()).rfind(|&it| is_usable(it)).unwrap_or(0);
    let is_missing =
        |&index: &usize| !is_usable(index) && (get_area(index).has_answered || index >= usable_end);
    let first_index = (0..path.len()).find(is_missing).unwrap_or(path.len());
    let Some(mark_index) = (first_index..path.len()).find(|index| marks >> index & 1 == 1) else {
        return Stretch::default();
    };
    let mut parts: Vec<Part> = Vec::new();
    for index in (first_index..=mark_index).filter(is_missing) {
        let NetworkSegment { area, segment } = path[index];
        match parts.iter_mut().find(|part| part.area == area) {
            Some(part) => {
                part.segments.push(segment);
                part.indexes.push(index);
            }
            None => parts.push(Part {
                area,
                segments: vec![segment],
                indexes: vec![index],
            }),
        }
    }
    Stretch { parts, mark_index }
}
