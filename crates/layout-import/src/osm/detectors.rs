//! Synthesizes the detectors of each track, outside the fouling zones wherever they fit.

use crate::network::{Cut, Network};

/// The least distance of a detector from its switch, unless the track is shorter.
const SWITCH_DISTANCE_M: f64 = 25.0;
/// A signal this close to another detector gets none of its own.
const MIN_DETECTOR_SPACING_M: f64 = 40.0;
/// No detector is closer to the end of its track, unless the track is shorter.
const MIN_END_DISTANCE_M: f64 = 0.5;

/// `signal_positions_m` has the main signals and mapped detectors of each track, in ascending order.
pub(super) fn add_detectors(
    network: &mut Network,
    signal_positions_m: &[Vec<f64>],
    max_block_length_m: f64,
) {
    // Per track end: how far the fouling zones extend from it. `None` without a switch.
    let mut extents_m = vec![None; 2 * network.tracks.len()];
    let mut is_loop = vec![false; network.tracks.len()];
    for switch in &network.switches {
        for &port in &switch.ports {
            extents_m[port] = Some(0.0);
            is_loop[port / 2] |= switch.ports.contains(&(port ^ 1));
        }
    }
    for &(entry, extent_m) in network.fouling_zones.iter().flat_map(|it| &it.extents_m) {
        extents_m[entry] = extents_m[entry].map(|it: f64| it.max(extent_m));
    }
    for (index, track) in network.tracks.iter_mut().enumerate() {
        let extents_m = [extents_m[2 * index], extents_m[2 * index + 1]];
        let mut positions_m = place_switch_detectors(track.length_m, extents_m, is_loop[index]);
        // Other detectors lie between those of the switches, or one of them and an open end.
        let limits_m = [
            extents_m[0].map_or(Some(0.0), |_| positions_m.first().copied()),
            extents_m[1].map_or(Some(track.length_m), |_| positions_m.last().copied()),
        ];
        if let [Some(start_m), Some(end_m)] = limits_m {
            positions_m.extend(place_line_detectors(
                [start_m, end_m],
                &signal_positions_m[index],
                max_block_length_m,
            ));
        }
        track
            .cuts
            .extend(positions_m.into_iter().map(|position_m| Cut {
                name: format!("{}@{position_m:.0}", track.name),
                position_m,
                is_buffer_stop: false,
            }));
    }
}

/// Separates every switch from every other one, and a loop from its own switch. Where two zones
/// overlap, the detector lies in the middle of the overlap.
fn place_switch_detectors(length_m: f64, extents_m: [Option<f64>; 2], is_loop: bool) -> Vec<f64> {
    let [first_m, last_m] = extents_m.map(|extent_m| extent_m.map(|it| it.max(SWITCH_DISTANCE_M)));
    let [start_m, end_m] = [
        extents_m[0].unwrap_or(0.0),
        length_m - extents_m[1].unwrap_or(0.0),
    ];
    if length_m >= first_m.unwrap_or(0.0) + last_m.unwrap_or(0.0) + MIN_DETECTOR_SPACING_M {
        return Vec::from_iter(first_m.into_iter().chain(last_m.map(|it| length_m - it)));
    }
    let place_detector = |position_m: f64| match start_m <= end_m {
        true => position_m.clamp(start_m, end_m),
        false => (start_m + end_m) / 2.0,
    };
    match extents_m {
        [None, None] => Vec::new(),
        _ if is_loop && start_m < end_m => {
            Vec::from([1.0, 2.0].map(|it| start_m + it * (end_m - start_m) / 3.0))
        }
        _ if is_loop => vec![length_m / 3.0, 2.0 * length_m / 3.0],
        // A dead end that never leaves the zone belongs to its switch.
        [None, _] | [_, None] if start_m + MIN_END_DISTANCE_M > end_m => Vec::new(),
        _ => vec![
            place_detector(length_m / 2.0).clamp(MIN_END_DISTANCE_M, length_m - MIN_END_DISTANCE_M),
        ],
    }
}

/// Returns the usable signals between two positions, and evenly spaced positions in each gap that
/// exceeds `max_gap_m`.
fn place_line_detectors(
    [start_m, end_m]: [f64; 2],
    signal_positions_m: &[f64],
    max_gap_m: f64,
) -> Vec<f64> {
    let mut limits_m = vec![start_m];
    for &position_m in signal_positions_m {
        let distance_m = (position_m - limits_m[limits_m.len() - 1]).min(end_m - position_m);
        limits_m.extend((distance_m >= MIN_DETECTOR_SPACING_M).then_some(position_m));
    }
    let mut positions_m = limits_m[1..].to_vec();
    limits_m.push(end_m);
    for pair in limits_m.windows(2) {
        let gap_m = pair[1] - pair[0];
        let part_count = (gap_m / max_gap_m).ceil();
        positions_m.extend(
            (1..part_count as u32).map(|index| pair[0] + gap_m * f64::from(index) / part_count),
        );
    }
    positions_m
}
