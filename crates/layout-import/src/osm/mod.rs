//! Reads OpenStreetMap PBF. The map has almost no detectors, so they are synthesized.

mod coincident_nodes;
mod junction;
mod reader;
mod speeds;
mod topology;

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
    let mut network =
        topology::build_network(&map, options.max_block_length_m.into(), max_element_count)?;
    if network.tracks.is_empty() {
        let reason = "no way with such a `railway` tag has 2 consecutive nodes in the file";
        return Err(LayoutError::new("railway_types", &options.railway_types, reason).into());
    }
    network.warnings.insert(
        0,
        "detectors are synthesized: this is simulation data, not signalling data".into(),
    );
    Ok(network)
}
