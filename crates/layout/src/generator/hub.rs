//! One hub: its platforms, the junctions and crossings on both sides, and its lines' routes.

use std::f64::consts::{FRAC_PI_2, PI, TAU};

use rand::RngExt;

use super::arm::build_arm;
use super::geometry::{Curve, Pose, TRACK_SPACING_M};
use super::track::{SWITCH_LENGTH_M, Track, TrackWriter};
use crate::{LayoutError, Point, Route, SegmentId};

pub(super) const HUB_SPACING_M: f64 = 36_000.0;

/// The length of each block that joins two neighbouring hubs.
pub(super) const CONNECTION_LENGTH_M: u32 = 400;
const PLATFORM_LENGTH_M: u32 = 400;
const SHARED_TRACK_LENGTH_M: u32 = 300;
/// From this size on, a hub has a second row of crossings.
const MAJOR_HUB_LINE_COUNT: usize = 8;

pub(super) struct Hub {
    pub centre: Point,
    pub line_count: usize,
    pub block_count: u32,
    /// East, north, west and south.
    pub neighbour_centres: [Option<Point>; 4],
    /// In the same order: whether double track leads to that neighbour.
    pub has_double_tracks: [bool; 4],
}

/// The parallel tracks on one side of the platforms, from right to left when facing outward. Each
/// line has an outbound track and then an inbound one.
struct Throat {
    origin: Pose,
    distance_m: f64,
    tracks: Vec<Track>,
}

/// The point `distance_m` from `origin` on the track at `index`, which may be fractional.
fn locate_track(origin: Pose, track_count: usize, index: f64, distance_m: f64) -> Point {
    origin.offset(
        distance_m,
        (index - (track_count - 1) as f64 / 2.0) * TRACK_SPACING_M,
    )
}

impl Throat {
    fn locate(&self, index: f64) -> Point {
        locate_track(self.origin, self.tracks.len(), index, self.distance_m)
    }

    /// Adds a row of blocks. Each covers `track_count` tracks from one of `first_indexes`, and has
    /// its ends at `end_offsets` from that index.
    fn add_row(
        &mut self,
        writer: &mut TrackWriter,
        first_indexes: &[usize],
        track_count: usize,
        end_offsets: &[f64],
        length_m: u32,
    ) -> Result<(), LayoutError> {
        self.distance_m += f64::from(length_m);
        for &index in first_indexes {
            let ends: Vec<_> = end_offsets
                .iter()
                .map(|offset| self.locate(index as f64 + offset))
                .collect();
            writer.extend_tracks(
                &mut self.tracks[index..index + track_count],
                &ends,
                length_m,
            )?;
        }
        Ok(())
    }

    /// Lists the track indexes at `offsets` within each pair of lines from `first_line` on.
    fn list_pair_tracks(&self, first_line: usize, offsets: &[usize]) -> Vec<usize> {
        let pair_starts = (2 * first_line..self.tracks.len() - 3).step_by(4);
        pair_starts
            .flat_map(|start| offsets.iter().map(move |offset| start + offset))
            .collect()
    }

    /// Crosses the track at each of `indexes` with the next one.
    fn add_diamonds(
        &mut self,
        writer: &mut TrackWriter,
        indexes: &[usize],
    ) -> Result<(), LayoutError> {
        for &index in indexes {
            self.tracks.swap(index, index + 1);
        }
        self.add_row(writer, indexes, 2, &[0.0, 1.0], SWITCH_LENGTH_M)
    }

    /// Crosses pairs of lines on the level.
    fn add_crossings(
        &mut self,
        writer: &mut TrackWriter,
        first_line: usize,
    ) -> Result<(), LayoutError> {
        for offsets in [&[1][..], &[0, 2], &[1]] {
            self.add_diamonds(writer, &self.list_pair_tracks(first_line, offsets))?;
        }
        Ok(())
    }

    /// Merges pairs of lines onto one double track between two flat junctions.
    fn add_junctions(&mut self, writer: &mut TrackWriter) -> Result<(), LayoutError> {
        let inner_tracks = self.list_pair_tracks(0, &[1]);
        let merged_tracks = self.list_pair_tracks(0, &[0, 2]);
        self.add_diamonds(writer, &inner_tracks)?;
        self.add_row(writer, &merged_tracks, 2, &[0.5], SWITCH_LENGTH_M)?;
        self.add_row(writer, &merged_tracks, 2, &[0.5], SHARED_TRACK_LENGTH_M)?;
        self.add_row(writer, &merged_tracks, 2, &[0.0, 1.0], SWITCH_LENGTH_M)?;
        self.add_diamonds(writer, &inner_tracks)
    }
}

/// Adds the platforms. Each belongs to the outbound track of the side towards which trains leave.
fn build_platforms(
    hub: &Hub,
    heading: f64,
    writer: &mut TrackWriter,
) -> Result<[Throat; 2], LayoutError> {
    let track_count = 2 * hub.line_count;
    let distance_m = f64::from(PLATFORM_LENGTH_M) / 2.0;
    let mut throats = [heading, heading + PI].map(|heading| Throat {
        origin: Pose {
            position: hub.centre,
            heading,
        },
        distance_m,
        tracks: Vec::new(),
    });
    for index in 0..track_count {
        let locate =
            |distance_m| locate_track(throats[0].origin, track_count, index as f64, distance_m);
        let ends = [locate(distance_m), locate(-distance_m)];
        let boundaries = [
            writer.builder.add_boundary(ends[0])?,
            writer.builder.add_boundary(ends[1])?,
        ];
        let departure_side = index % 2;
        let segment = writer.builder.next_segment();
        let link = (boundaries[1 - departure_side], boundaries[departure_side]);
        let block = writer.add_named_block(PLATFORM_LENGTH_M, &[link])?;
        writer.builder.mark_platform(block);
        for (side, throat) in throats.iter_mut().enumerate() {
            throat.tracks.push(Track {
                line_index: index / 2,
                end_boundary: boundaries[side],
                segments: Vec::from_iter((side == departure_side).then_some(segment)),
            });
        }
    }
    throats[1].tracks.reverse();
    Ok(throats)
}

/// Adds exactly `hub.block_count` blocks. Returns the boundaries that face each neighbour.
pub(super) fn build_hub(
    hub: &Hub,
    writer: &mut TrackWriter,
    random: &mut impl RngExt,
) -> Result<[Vec<u32>; 4], LayoutError> {
    let heading = random.random_range(0.0..TAU);
    let mut throats = build_platforms(hub, heading, writer)?;
    throats[0].add_junctions(writer)?;
    // Seen from the other side, the order of the lines is reversed. This offset pairs the lines
    // that share no junction.
    let first_line = usize::from(hub.line_count > 2 && hub.line_count.is_multiple_of(2));
    throats[1].add_crossings(writer, first_line)?;
    if hub.line_count >= MAJOR_HUB_LINE_COUNT {
        let all_tracks: Vec<_> = (0..2 * hub.line_count).collect();
        throats[1].add_row(writer, &all_tracks, 1, &[0.0], PLATFORM_LENGTH_M)?;
        throats[1].add_crossings(writer, 1 - first_line)?;
    }

    // Arms are numbered counterclockwise and spread evenly around the hub.
    let arm_count = 2 * hub.line_count;
    let arm_angle = TAU / arm_count as f64;
    let first_heading = heading - FRAC_PI_2 + arm_angle / 2.0;
    let facing_arms = [0.0, 1.0, 2.0, 3.0].map(|quarter_count: f64| {
        let arm_index = ((quarter_count * FRAC_PI_2 - first_heading) / arm_angle).round();
        arm_index.rem_euclid(arm_count as f64) as usize
    });
    let mut end_boundaries = [const { Vec::new() }; 4];
    let mut routes: Vec<Vec<SegmentId>> = vec![Vec::new(); hub.line_count];
    for arm_index in 0..arm_count {
        let throat = &mut throats[arm_index / hub.line_count];
        let track_index = 2 * (arm_index % hub.line_count);
        let start = Pose {
            position: throat.locate(track_index as f64 + 0.5),
            ..throat.origin
        };
        let direction = facing_arms.iter().position(|&index| index == arm_index);
        let end = match direction.and_then(|direction| hub.neighbour_centres[direction]) {
            Some(neighbour) => {
                Pose::from_points(hub.centre.interpolate(neighbour, 0.5), hub.centre)
                    .offset(f64::from(CONNECTION_LENGTH_M) / 2.0, 0.0)
            }
            None => Pose {
                position: hub.centre,
                heading: first_heading + arm_index as f64 * arm_angle,
            }
            .offset(HUB_SPACING_M * random.random_range(0.3..0.45), 0.0),
        };
        let control = start.offset(HUB_SPACING_M / 4.0, 0.0).interpolate(end, 0.3);
        let block_count = (hub.block_count - writer.block_count) / (arm_count - arm_index) as u32;
        let tracks = &mut throat.tracks[track_index..track_index + 2];
        let arm_boundaries = build_arm(
            tracks,
            &Curve([start.position, control, end]),
            block_count,
            direction.is_some_and(|direction| hub.has_double_tracks[direction]),
            writer,
            random,
        )?;

        let route = &mut routes[tracks[0].line_index];
        route.extend(&tracks[0].segments);
        let layout = &writer.builder.layout;
        route.extend(
            tracks[1]
                .segments
                .iter()
                .rev()
                .map(|&segment| layout.segment_reverse(segment)),
        );
        if let Some(direction) = direction {
            end_boundaries[direction] = arm_boundaries;
        }
    }
    for (index, segments) in routes.into_iter().enumerate() {
        let name = format!("{}-L{}", writer.hub_name, index + 1);
        writer.builder.add_route(Route { name, segments })?;
    }
    Ok(end_boundaries)
}
