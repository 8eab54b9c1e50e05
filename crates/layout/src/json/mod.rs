//! The JSON form, which users edit. `docs/layouts.md` describes its fields.
//!
//! A file is written in the lowest version that holds its content, and `nominal` needs version 4.
//! Names are stored as NFC, and may have no whitespace other than spaces, and no direction-changing
//! characters. Those of stations, switches and positions follow the same rules. Line speeds are
//! rounded down. A switch is identified by its block and its index there.

mod converter;
mod link;
mod stream;
mod writer;

use std::borrow::Cow;
use std::io::Cursor;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::format::MAX_VERSION;
use crate::{Border, Coordinate, FormatError, Layout, LayoutError, Switch};
use link::LinkRecord;
pub(crate) use stream::stream_json;
pub(crate) use writer::write_json;

const FORMAT_NAME: &str = "vumara-layout";
/// The most bytes of a parser's message that are kept at each end, since it quotes the file.
const MAX_MESSAGE_END_LENGTH: usize = 200;

/// Parsed first, so that another format or version is reported instead of its unknown fields.
#[derive(Deserialize)]
#[serde(expecting = "a layout object")]
struct Header {
    #[serde(default)]
    format: String,
    version: Option<serde_json::Value>,
}

/// The fields and their types. Parsing it locates a syntax or type error, and stores no record.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "only the errors are used")]
struct Document {
    format: String,
    version: f64,
    origin: Option<Coordinate>,
    boundaries: Vec<Discarded<BoundaryRecord>>,
    blocks: Vec<Discarded<BlockRecord>>,
    #[serde(default)]
    routes: Vec<Discarded<RouteRecord>>,
}

/// Parses a `T` and drops it.
struct Discarded<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Discarded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|_| Self(PhantomData))
    }
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "a boundary object")]
struct BoundaryRecord {
    name: String,
    x_m: f64,
    y_m: f64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    schematic: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    nominal: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    border: Option<Border>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "a block object")]
struct BlockRecord {
    name: String,
    length_m: f64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    platform: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    station: Option<String>,
    links: Vec<[String; 2]>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    switches: Vec<Switch>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    link_details: Vec<LinkRecord>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "a route object")]
struct RouteRecord {
    name: String,
    boundaries: Vec<String>,
}

/// Parses JSON in UTF-8, or in UTF-16 with a byte order mark. Errors name the field and the line.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    parse_text(&decode_text(bytes)?)
}

pub(crate) fn decode_json(bytes: &[u8]) -> Result<Layout, FormatError> {
    let text = decode_text(bytes)?;
    stream_json(Cursor::new(text.as_bytes()), text.len() as u64).or_else(|error| {
        // Tracking the current field is slow, so only an invalid file is parsed that way.
        check_header(parse_text(&text)?)?;
        parse_text::<Document>(&text)?;
        Err(error)
    })
}

fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, FormatError> {
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    if is_malformed && bytes.starts_with(&[0]) && text.contains("OSMHeader") {
        let message = "this is an OpenStreetMap file: convert it with `vumara layout import`";
        return Err(FormatError::Malformed(message.into()));
    } else if is_malformed {
        let line_number = text
            .split('\u{fffd}')
            .next()
            .map_or(1, |prefix| prefix.split('\n').count());
        return Err(FormatError::Malformed(format!(
            "line {line_number} is not valid {} text: expected JSON saved as UTF-8",
            encoding.name()
        )));
    }
    Ok(text)
}

fn parse_text<T: DeserializeOwned>(text: &str) -> Result<T, FormatError> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(create_syntax_error)?;
    deserializer.end().map_err(create_syntax_error)?;
    Ok(value)
}

fn create_syntax_error(cause: impl std::fmt::Display) -> FormatError {
    let mut message = format!("invalid JSON: {cause}");
    if message.len() > 3 * MAX_MESSAGE_END_LENGTH {
        let [start, end] = [
            MAX_MESSAGE_END_LENGTH,
            message.len() - MAX_MESSAGE_END_LENGTH,
        ]
        .map(|index| message.floor_char_boundary(index));
        message.replace_range(start..end, "...");
    }
    FormatError::Malformed(message)
}

fn is_supported_version(version: f64) -> bool {
    (1..=MAX_VERSION).any(|supported| version == f64::from(supported))
}

fn check_header(header: Header) -> Result<(), LayoutError> {
    if header.format != FORMAT_NAME {
        let reason = format!(
            "must be {FORMAT_NAME:?}; convert RailJSON and OpenStreetMap files with `vumara layout import`"
        );
        return Err(LayoutError::new("format", header.format, reason));
    }
    if let Some(version) = header
        .version
        .filter(|version| !version.as_f64().is_some_and(is_supported_version))
    {
        let reason = format!(
            "must be a number from 1 to {MAX_VERSION}, the versions that this program reads"
        );
        return Err(LayoutError::new(
            "version",
            format_args!("{version}"),
            reason,
        ));
    }
    Ok(())
}
