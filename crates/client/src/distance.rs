//! The distance to the end of a train's permission.

use vumara_authority::{Layout, SegmentId};

/// Returns the metres from a train's front to the exit of the last of `permitted_segments`, each of
/// which has its layout, and states whether the train is on it. They count up to the first one that
/// its layout lacks.
///
/// The front is `front_offset_m` past the entry of the last segment that the train is on. A negative
/// offset counts as 0, and NaN gives 0 m.
pub(crate) fn compute_distance_m<'a>(
    permitted_segments: impl Iterator<Item = (&'a Layout, SegmentId, bool)> + Clone,
    front_offset_m: f64,
) -> f64 {
    let behind_count = (permitted_segments.clone().filter(|it| it.2).count()).saturating_sub(1);
    let mut lengths_m = (permitted_segments.skip(behind_count))
        .take_while(|(layout, segment, _)| layout.contains_segment(*segment))
        .map(|(layout, segment, _)| {
            f64::from(layout.block_length_m(layout.segment_block(segment)))
        });
    let Some(front_length_m) = lengths_m.next() else {
        return 0.0;
    };
    let front_offset_m = front_offset_m.clamp(0.0, f64::INFINITY);
    (front_length_m + lengths_m.sum::<f64>() - front_offset_m).max(0.0)
}
