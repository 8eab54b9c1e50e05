//! The part of a line between its hub and one terminus.

use rand::RngExt;

use super::geometry::{Curve, TRACK_SPACING_M};
use super::track::{SWITCH_LENGTH_M, Track, TrackWriter};
use crate::LayoutError;

/// The switch and the platform.
const TERMINUS_BLOCK_COUNT: u32 = 2;
const SINGLE_TRACK_PROBABILITY: f64 = 0.3;
const PLAIN_LENGTHS_M: std::ops::Range<u32> = 280..520;

#[derive(Clone, Copy, PartialEq)]
enum StageKind {
    /// One block per direction.
    Double,
    /// One block for both directions: the switch into single track, or single track.
    Single,
    /// The switch out of single track.
    Split,
    /// One switch per direction, at which a through track leaves the line.
    Fork,
}

struct Stage {
    kind: StageKind,
    length_m: u32,
    is_platform: bool,
}

impl Stage {
    fn new_plain(kind: StageKind, is_platform: bool, random: &mut impl RngExt) -> Self {
        Self {
            kind,
            length_m: random.random_range(PLAIN_LENGTHS_M),
            is_platform,
        }
    }

    fn new_switch(kind: StageKind) -> Self {
        Self {
            kind,
            length_m: SWITCH_LENGTH_M,
            is_platform: false,
        }
    }
}

/// Lists stages with exactly `block_count` blocks, which must be at least 4, or 6 with a fork.
fn plan_stages(block_count: u32, has_fork: bool, random: &mut impl RngExt) -> Vec<Stage> {
    let single_track_block_count = if random.random_bool(SINGLE_TRACK_PROBABILITY) {
        block_count * 2 / 3
    } else {
        0
    };
    let station_interval = random.random_range(10..18);
    let mut stages = Vec::new();
    let mut remaining_count = block_count - TERMINUS_BLOCK_COUNT - 2 * u32::from(has_fork);
    let mut double_count = 0;
    while remaining_count >= 2 {
        let section_count = random.random_range(1..=3);
        let has_section = (section_count + 4..=single_track_block_count).contains(&remaining_count);
        if has_section {
            stages.push(Stage::new_switch(StageKind::Single));
            stages.extend(
                (0..section_count).map(|_| Stage::new_plain(StageKind::Single, false, random)),
            );
            stages.push(Stage::new_switch(StageKind::Split));
            remaining_count -= section_count + 2;
        }
        // After a single-track section, this stage is its passing loop.
        double_count += 1;
        let is_platform = double_count % if has_section { 3 } else { station_interval } == 0;
        stages.push(Stage::new_plain(StageKind::Double, is_platform, random));
        remaining_count -= 2;
    }
    stages.extend(has_fork.then(|| Stage::new_switch(StageKind::Fork)));
    stages.extend((0..=remaining_count).map(|_| Stage::new_switch(StageKind::Single)));
    stages.push(Stage::new_plain(StageKind::Single, true, random));
    stages
}

/// Extends a line's outbound and inbound `tracks` along `curve` to a terminus. Returns the
/// boundaries at which other track can continue: the outbound and inbound through tracks if it
/// `has_fork`, and otherwise the end of the terminus.
pub(super) fn build_arm(
    tracks: &mut [Track],
    curve: &Curve,
    block_count: u32,
    has_fork: bool,
    writer: &mut TrackWriter,
    random: &mut impl RngExt,
) -> Result<Vec<u32>, LayoutError> {
    let stages = plan_stages(block_count, has_fork, random);
    let mut through_boundaries = Vec::new();
    let total_length_m: f64 = stages.iter().map(|stage| f64::from(stage.length_m)).sum();
    let mut distance_m = 0.0;
    for stage in stages {
        distance_m += f64::from(stage.length_m);
        let pose = curve.compute_pose(distance_m / total_length_m);
        let sides = [-0.5, 0.5].map(|side| pose.offset(0.0, side * TRACK_SPACING_M));
        let (tracks_per_block, ends): (usize, &[&[_]]) = match stage.kind {
            StageKind::Double => (1, &[&sides[..1], &sides[1..]]),
            StageKind::Single => (2, &[&[pose.position]]),
            StageKind::Split => (2, &[&sides]),
            StageKind::Fork => {
                for (track, side) in tracks.iter_mut().zip([-1.0, 1.0]) {
                    let ends = [0.5, 1.5].map(|it| pose.offset(0.0, side * it * TRACK_SPACING_M));
                    let mut legs = [track.clone(), track.clone()];
                    writer.extend_tracks(&mut legs, &ends, stage.length_m)?;
                    through_boundaries.push(legs[1].end_boundary);
                    [*track, _] = legs;
                }
                continue;
            }
        };
        for (tracks, ends) in tracks.chunks_mut(tracks_per_block).zip(ends) {
            let block = writer.extend_tracks(tracks, ends, stage.length_m)?;
            if stage.is_platform {
                writer.builder.mark_platform(block);
            }
        }
    }
    through_boundaries.extend((!has_fork).then_some(tracks[0].end_boundary));
    Ok(through_boundaries)
}
