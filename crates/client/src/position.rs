//! Relates the position that an application states to its train's path.

/// Returns whether the train is on any segment of `path` in that segment's direction.
pub(crate) fn is_facing_path<S: PartialEq>(path: &[S], occupied_segments: &[S]) -> bool {
    occupied_segments.iter().any(|it| path.contains(it))
}

/// Returns the segments of `path` for which `is_occupying` holds, and the adjacent ones for which it
/// does. A train is contiguous, so one that is partly off its path is on an adjacent segment.
///
/// The result is empty if the train is on no segment in the direction of `path`.
pub(crate) fn list_occupied_segments<S: Copy, I: Iterator<Item = S>>(
    path: &[S],
    is_occupying: impl Fn(S) -> bool,
    reverse_segment: impl Fn(S) -> S,
    iter_successors: impl Fn(S) -> I,
) -> Vec<S> {
    if !path.iter().any(|&it| is_occupying(it)) {
        return Vec::new();
    }
    let is_on_link = |&it: &S| is_occupying(it) || is_occupying(reverse_segment(it));
    let mut segments = Vec::from_iter(path.iter().copied().filter(is_on_link));
    for end in [reverse_segment(segments[0]), segments[segments.len() - 1]] {
        segments.extend(iter_successors(end).filter(is_on_link));
    }
    segments
}

/// Returns whether the front may be in a block that [`list_occupied_segments`] cannot name, because
/// its layout `is_outdated`. Only a permitted segment ahead of the front excludes that.
pub(crate) fn may_hide_overrun<S: PartialEq>(
    is_outdated: bool,
    last_permitted_segment: Option<S>,
    occupied_segments: &[S],
) -> bool {
    is_outdated && last_permitted_segment.is_some_and(|it| occupied_segments.contains(&it))
}

/// Returns whether the rear may be in a block that [`list_occupied_segments`] cannot name, because a
/// change `has_added_blocks`. Only a segment of `path` behind the rear excludes that.
pub(crate) fn may_hide_rear<S: PartialEq>(
    has_added_blocks: bool,
    path: &[S],
    occupied_segments: &[S],
) -> bool {
    has_added_blocks
        && path
            .first()
            .is_some_and(|it| occupied_segments.contains(it))
}
