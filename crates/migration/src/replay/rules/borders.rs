//! The border predicates of rule 29.

use crate::replay::authority::{Layout, SegmentId};

pub fn enters_area(layout: &Layout, segment: SegmentId) -> bool {
    let entry = layout.segment_entry(segment);
    layout.boundary_border(entry).is_some()
}

pub fn leaves_area(layout: &Layout, segment: SegmentId) -> bool {
    let exit = layout.segment_exit(segment);
    layout.boundary_border(exit).is_some()
}
