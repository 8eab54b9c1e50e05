//! Reads OpenStreetMap PBF. The map has almost no detectors, so they are synthesized.
//!
//! - **Track:** Ways with `railway=rail`, or `--railway-types`, cut at absent nodes
//! - **Detectors:** Beyond the clearance of junctions and at least 25 m from them, at main signals
//!   and mapped detectors 40 m from any other, and at most `--max-block-length-m` (500) apart
//!   outside junctions
//! - **Turnouts and double slips:** Legs connect if they turn by at most 60°, or 30° without
//!   `railway=switch`. A turnout has the positions `left` and `right`. Consecutive nodes at a
//!   junction's position count as one.
//! - **Crossings:** `railway=railway_crossing`, or 4 or more untagged legs that are no turnout.
//!   Opposite legs connect. If a leg is missing, legs connect along a way, or else if they are the
//!   only straight pair.
//! - **Single slips, and other switches whose tracks cross:** The crossing, and a slip only where a
//!   way turns along it. The map does not give a slip's side otherwise. A warning names the
//!   junctions that may lack a turn.
//! - **Buffer stops:** Each ends the track. One on a through line, or with a station or over 50 m
//!   of track behind it, gives a warning.
//! - **Line speeds:** The lowest number in `maxspeed`, `maxspeed:forward` and `maxspeed:backward`.
//!   At a junction, also `railway:maxspeed:straight` and `railway:maxspeed:diverging`. Unless it is
//!   a turnout with `railway:turnout_side`, the lower of these applies to all of its links.
//!   A lower speed in any other `maxspeed:*` tag, or on a node, applies to every train.
//!   Speed signals are ignored, with a warning.
//! - **Hazards:** The tags in `hazards.rs`, and a switch or crossing with only 2 legs
//! - **Platforms, stations:** Stop positions, halts and stations on the track, with their `name`
//! - **Names:** `node/ID` for junctions, otherwise `way/ID/1`, `way/ID/2`, ...
//!
//! These are refused:
//!
//! - Formats other than PBF with zlib, history files, and unknown `required_features`
//! - A node or way in several versions, even if one is deleted or no track. An untagged copy with
//!   the same geometry and no other version number is ignored.
//! - A file that ends within a blob. PBF has no end marker, so one that is cut between two blobs
//!   imports: verify the download's checksum.
//! - Invalid coordinates, consecutive nodes over 100 km apart, or a node with over 64 tracks
//! - More way nodes or blocks than 100,000 plus the file's size in bytes

mod coincident_nodes;
mod copies;
mod detectors;
mod hazards;
mod junction;
mod reader;
mod speeds;
mod topology;
mod track_limits;

#[cfg(test)]
mod tests;

use std::path::Path;

use vumara_layout::{FormatError, LayoutError};

use crate::ImportOptions;
use crate::network::Network;

const BLOCK_LENGTH_LIMITS_M: std::ops::RangeInclusive<u32> = 50..=100_000;
/// A file may yield this many way nodes or blocks, and one more per byte. Real maps need several
/// bytes for each, so only a file that would expand far beyond its size exceeds the limit.
const MIN_ELEMENT_LIMIT: u64 = 100_000;

pub(crate) fn read_network(path: &Path, options: &ImportOptions) -> Result<Network, FormatError> {
    if !BLOCK_LENGTH_LIMITS_M.contains(&options.max_block_length_m) {
        let (minimum, maximum) = BLOCK_LENGTH_LIMITS_M.into_inner();
        let reason = format!("must be between {minimum} and {maximum}");
        return Err(
            LayoutError::new("max_block_length_m", options.max_block_length_m, reason).into(),
        );
    }
    let max_element_count = MIN_ELEMENT_LIMIT + std::fs::metadata(path)?.len();
    let map = reader::read_map(path, &options.railway_types, max_element_count)?;
    let mut network = topology::build_network(&map, options, max_element_count)?;
    if network.tracks.is_empty() {
        let reason = "no way with such a `railway` tag has 2 consecutive nodes in the file";
        return Err(LayoutError::new("railway_types", &options.railway_types, reason).into());
    }
    if !map.has_node_tags && network.switches.iter().any(|switch| switch.ports.len() > 2) {
        let warning = "no node of the track has a tag, so all platforms, buffer stops, crossings and speeds of switches are missing; export the nodes with their tags";
        network.warnings.push(warning.into());
    }
    network.warnings.insert(
        0,
        "detectors are synthesized: this is simulation data, not signalling data".into(),
    );
    Ok(network)
}
