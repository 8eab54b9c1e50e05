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
    let mut segments = (permitted_segments.skip(behind_count))
        .take_while(|(layout, segment, _)| layout.contains_segment(*segment));
    let Some((layout, front, _)) = segments.next().filter(|_| !front_offset_m.is_nan()) else {
        return 0.0;
    };
    // An offset between the safe length and the block's length is still within the block.
    let length_m = f64::from(layout.block_length_m(layout.segment_block(front)));
    let offset_m = front_offset_m.max(0.0);
    let remainder_m =
        (layout.compute_safe_length_m(front) - offset_m).max((length_m - offset_m).min(0.0));
    let lengths_m = segments.map(|(layout, segment, _)| layout.compute_safe_length_m(segment));
    (remainder_m + lengths_m.sum::<f64>()).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_imported_junction_without_a_geometry_adds_and_subtracts_nothing() {
        let boundaries = ["a", "b", "c", "d", "e"]
            .map(|it| format!(r#"{{"name": "{it}", "x_m": 0, "y_m": 0}}"#));
        let text = format!(
            r#"{{"format": "vumara-layout", "version": 1, "boundaries": [{}], "blocks": [
                {{"name": "T/1", "length_m": 400, "links": [["a", "b"]]}},
                {{"name": "S", "length_m": 620, "links": [["b", "c"], ["b", "d"]]}},
                {{"name": "U/1", "length_m": 300, "links": [["c", "e"]]}}]}}"#,
            boundaries.join(", ")
        );
        let layout = Layout::from_bytes(text.as_bytes()).unwrap();
        for (front_index, offset_m, expected_m) in
            [(0, 100.0, 599.0), (1, 600.0, 299.5), (1, 720.0, 199.5)]
        {
            let segments = ([0, 2, 6].into_iter().enumerate())
                .map(|(index, segment)| (&layout, SegmentId(segment), index <= front_index));
            assert_eq!(compute_distance_m(segments, offset_m), expected_m);
        }
    }
}
