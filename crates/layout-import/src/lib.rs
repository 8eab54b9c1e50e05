//! Converts OSRD RailJSON and OpenStreetMap PBF files to layouts.
//!
//! Each reader produces a `Network` of tracks, switches and detectors. `pieces` cuts its tracks at
//! the detectors, and `grouping` joins the pieces into blocks that contain the fouling zones of
//! `clearance`. `blocks` builds the layout from their `links` and `details`. The result does not depend on the order of the source.
//!
//! A link's curve stays within 0.5 m of the source's geometry. A segment's line speed is the lowest
//! that the source states on any part of it, in its direction, or that of `limits`. A warning gives
//! a count and up to 10 identifiers.

mod blocks;
mod buffer_stops;
mod clearance;
mod details;
mod grouping;
mod limits;
mod links;
mod names;
mod network;
mod osm;
mod pieces;
mod railjson;

use std::io::Read;
use std::path::Path;

use serde::Deserialize;
use vumara_layout::{
    BINARY_MAGIC, FileError, FormatError, Layout, LayoutError, MAX_LINKS_PER_BLOCK, parse_json,
};

pub use limits::{LimitCause, LimitedElements};

/// Options for [`import_layout`].
#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// The values of the OpenStreetMap `railway` tag that count as track.
    pub railway_types: Vec<String>,
    /// The greatest distance between detectors that are synthesized for OpenStreetMap.
    pub max_block_length_m: u32,
    /// The line speed wherever the source gives none.
    pub unknown_speed_kmh: u16,
    /// The highest line speed over a hazard that no authority rule protects.
    pub hazard_speed_kmh: u16,
    /// The most links of a block that is merged from several, to remove a fouling boundary.
    pub max_merged_link_count: u16,
}

impl Default for ImportOptions {
    fn default() -> Self {
        Self {
            railway_types: vec!["rail".into()],
            max_block_length_m: 500,
            unknown_speed_kmh: 20,
            hazard_speed_kmh: 20,
            max_merged_link_count: MAX_LINKS_PER_BLOCK as u16,
        }
    }
}

/// The format of an imported file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceFormat {
    /// Either form of a layout file.
    Vumara,
    /// OSRD RailJSON.
    RailJson,
    /// OpenStreetMap PBF.
    OpenStreetMap,
}

/// The result of an import.
#[derive(Debug)]
pub struct Import {
    /// The layout.
    pub layout: Layout,
    /// The format that was recognized.
    pub source_format: SourceFormat,
    /// By boundary number, the source's identifier of the detector or buffer stop, or a description.
    /// Empty for [`SourceFormat::Vumara`].
    pub boundary_names: Vec<String>,
    /// What was ignored or assumed.
    pub warnings: Vec<String>,
    /// All the elements of which `warnings` give examples for a speed limit.
    pub limited_elements: LimitedElements,
}

/// Reads a file in any supported format, which is recognized by its content.
pub fn import_layout(path: &Path, options: &ImportOptions) -> Result<Import, FileError> {
    read_source(path, options).map_err(|cause| FileError::new(path, cause))
}

fn read_source(path: &Path, options: &ImportOptions) -> Result<Import, FormatError> {
    #[derive(Deserialize)]
    #[serde(expecting = "a RailJSON or layout object")]
    struct Header {
        format: Option<serde::de::IgnoredAny>,
        version: Option<serde_json::Value>,
    }

    let wrap_layout = |layout| Import {
        layout,
        source_format: SourceFormat::Vumara,
        boundary_names: Vec::new(),
        warnings: Vec::new(),
        limited_elements: LimitedElements::new(),
    };
    limits::check_speed_options(options)?;
    let mut file = std::fs::File::open(path)?;
    if let Some(layout) = Layout::stream_json_file(&mut file)? {
        return Ok(wrap_layout(layout));
    }
    // A PBF file can be far larger than memory, so only its start is read here.
    let mut bytes = Vec::new();
    file.by_ref().take(1024).read_to_end(&mut bytes)?;
    if bytes.first() == Some(&0) && contains_bytes(&bytes, b"OSMHeader") {
        return blocks::derive_layout(
            osm::read_network(path, options)?,
            SourceFormat::OpenStreetMap,
            options,
        )
        .map_err(Into::into);
    }
    check_signature(&bytes)?;
    file.read_to_end(&mut bytes)?;
    if !bytes.starts_with(BINARY_MAGIC)
        && let Header {
            format: None,
            version,
        } = parse_json(&bytes)?
    {
        let network = railjson::read_network(&bytes, version, options)?;
        return Ok(blocks::derive_layout(
            network,
            SourceFormat::RailJson,
            options,
        )?);
    }
    Layout::from_bytes(&bytes).map(wrap_layout)
}

fn contains_bytes(bytes: &[u8], pattern: &[u8]) -> bool {
    bytes.windows(pattern.len()).any(|window| window == pattern)
}

/// Names the format of a file that begins with `start`, if it is a known unsupported one.
fn check_signature(start: &[u8]) -> Result<(), LayoutError> {
    const OSMIUM_ADVICE: &str = "convert it with `osmium cat FILE -o FILE.osm.pbf`";
    const FORMAT_ADVICE: &str = "expected OSRD RailJSON, OpenStreetMap PBF or a layout file";
    let text = start.strip_prefix(b"\xef\xbb\xbf").unwrap_or(start);
    let (format, advice) = match text.trim_ascii_start() {
        [b'<', ..] if contains_bytes(text, b"<osm") => ("OpenStreetMap XML", OSMIUM_ADVICE),
        [b'<', ..] if contains_bytes(&text.to_ascii_lowercase(), b"railml") => {
            ("railML", FORMAT_ADVICE)
        }
        [b'<', ..] => ("XML", FORMAT_ADVICE),
        [0x1f, 0x8b, ..] => ("gzip", "decompress it"),
        [b'B', b'Z', b'h', ..] => ("bzip2", "decompress it"),
        [b'P', b'K', 3, 4, ..] => ("ZIP", "extract it"),
        _ => return Ok(()),
    };
    Err(LayoutError::new(
        "format",
        format,
        format!("is not supported; {advice}"),
    ))
}
