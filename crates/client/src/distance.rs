//! The distance to the end of a train's permission.

/// Returns the metres from a train's front to the exit of the last of `permitted_blocks`, each of
/// which states whether the train is on it, and its length. The front is `front_offset_m` past the
/// entry of the last block that the train is on. A negative offset counts as 0, and NaN gives 0 m.
pub(crate) fn compute_distance_m(
    permitted_blocks: impl Iterator<Item = (bool, u32)>,
    front_offset_m: f64,
) -> f64 {
    let add_block = |distance_m, (is_occupied, length_m)| match is_occupied {
        true => f64::from(length_m),
        false => distance_m + f64::from(length_m),
    };
    let distance_m = permitted_blocks.fold(0.0, add_block);
    (distance_m - front_offset_m.clamp(0.0, f64::INFINITY)).max(0.0)
}
