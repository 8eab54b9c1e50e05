//! Finds buffer stops that contradict the track around them.

use vumara_layout::LayoutError;

use crate::SourceFormat;
use crate::network::{Network, add_warning};
use crate::pieces::select_usable_pieces;

/// The length of ordinary track behind a buffer stop, on which the buffer stop slides when it is hit.
const MAX_OVERRUN_M: f64 = 50.0;

/// Refuses RailJSON in which a buffer stop divides a line or discards most of a track: either the
/// buffer stop or the track is wrong. OpenStreetMap also maps the rails behind a real buffer stop,
/// so there it gets a warning.
pub(crate) fn check_buffer_stops(
    network: &mut Network,
    source_format: SourceFormat,
) -> Result<(), LayoutError> {
    let is_railjson = source_format == SourceFormat::RailJson;
    let (mut dividing_stops, mut discarding_stops) = (Vec::new(), Vec::new());
    for (track, is_connected) in network.tracks.iter().zip(network.list_connected_ends()) {
        let pieces = select_usable_pieces(track, is_connected);
        // Cut `index` lies between pieces `index` and `index + 1`.
        for (index, stop) in (track.cuts.iter().enumerate()).filter(|(_, cut)| cut.is_buffer_stop) {
            let create_error = |problem: &str, advice: &str| {
                let reason = format!(
                    "{problem} at position={} of track {:?}; {advice}",
                    stop.position_m, track.name
                );
                LayoutError::new("buffer_stop", &stop.name, reason)
            };
            let (discarded_m, discarded_cuts) = if index < pieces.start {
                (0.0..=stop.position_m, &track.cuts[..index])
            } else if index + 1 >= pieces.end {
                (stop.position_m..=track.length_m, &track.cuts[index + 1..])
            } else if is_railjson {
                let advice = "remove it, or end the track there without a connection";
                return Err(create_error("has track on both sides", advice));
            } else {
                dividing_stops.push(stop.name.clone());
                continue;
            };
            let length_m = discarded_m.end() - discarded_m.start();
            if is_railjson && length_m > MAX_OVERRUN_M.max(track.length_m / 2.0) {
                let advice = "move it to the unconnected end, or shorten the track";
                return Err(create_error(
                    &format!("would discard {length_m:.0} m"),
                    advice,
                ));
            }
            let has_station = (track.station_points.iter()).any(|point| {
                point.position_m != stop.position_m && discarded_m.contains(&point.position_m)
            });
            // The detectors of OpenStreetMap are synthesized.
            let has_detector = is_railjson && !discarded_cuts.is_empty();
            if length_m > MAX_OVERRUN_M || has_station || has_detector {
                discarding_stops.push(stop.name.clone());
            }
        }
    }
    let description = "buffer stops on a through line, which was divided there";
    add_warning(&mut network.warnings, description, &dividing_stops);
    let description = format!(
        "buffer stops behind which a detector, a station or over {MAX_OVERRUN_M} m of track were discarded"
    );
    add_warning(&mut network.warnings, &description, &discarding_stops);
    Ok(())
}
