//! The binary form: magic, version, borsh records, and a BLAKE3 hash of all preceding bytes.
//!
//! Replicas load this form.
//!
//! - **Header:** `VUMARALY`, `u32` version
//! - **Boundaries:** List of (`i32` x, `i32` y) in decimetres
//! - **Blocks:** List of (name, `u32` metres, `u8` platform, list of `u32` boundary pairs)
//! - **Routes:** List of (name, list of `u32` segments)
//! - **Stations:** From version 2: list of (ascending `u32` block, name), which must not be empty
//!   in version 2
//! - **Origin:** From version 3: `i32` longitude and latitude in 10⁻⁷ degrees, and the list of
//!   ascending `u32` schematic boundaries. In version 4 it is an option.
//! - **Nominal boundaries:** Version 4: list of ascending `u32`
//! - **Borders:** Version 4: list of (ascending `u32` boundary, name, 16 bytes of `cluster_id`)
//! - **Details:** Version 4, for each block: a list of switches (name, list of position names), and
//!   a list of links, which is empty if none of them has data. A link is a list of (`i32` x, `i32`
//!   y) in decimetres, two options of `u16` km/h, and a list of (ascending `u16` switch index,
//!   `u16` position index).
//! - **Digest:** BLAKE3 of everything before it
//!
//! The digest is the layout's identity in either form. Names must be in NFC. An existing cluster's
//! file opens even with invisible characters or 4,096 links, in either form. A change can keep such
//! a block, but not add one. `init` and `layout check` refuse it.

use std::io::{self, BufWriter, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::format::{BUFFER_BYTES, MAX_VERSION};
use crate::origin::Origin;
use crate::{
    BlockDetails, BlockId, Border, FormatError, Layout, LayoutBuilder, LayoutError, Point, Route,
};

/// The first bytes of the binary form.
pub const BINARY_MAGIC: &[u8; 8] = b"VUMARALY";
/// Slightly less than in a generated layout, so that a capacity derived from it suffices.
const TYPICAL_BYTES_PER_BLOCK: u64 = 40;
/// The encoding of the default [`BlockDetails`].
const EMPTY_DETAILS: [u8; 8] = [0; 8];

struct HashingWriter<W> {
    writer: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.writer.write(bytes)?;
        self.hasher.update(&bytes[..byte_count]);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl Layout {
    /// The BLAKE3 hash of the content. It is the same for the JSON and the binary form.
    pub fn digest(&self) -> [u8; 32] {
        *self.digest.get_or_init(|| {
            (self.write_hashed_body(io::sink())).expect("a sink accepts every write")
        })
    }

    /// Encodes the binary form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        (self.write_binary(&mut bytes)).expect("a vector accepts every write");
        bytes
    }

    /// Writes the binary form in large chunks, so `writer` needs no buffer.
    pub(crate) fn write_binary(&self, mut writer: impl Write) -> io::Result<()> {
        let digest = self.write_hashed_body(&mut writer)?;
        self.digest.get_or_init(|| digest);
        writer.write_all(&digest)
    }

    /// Writes everything before the digest, and returns the digest.
    fn write_hashed_body(&self, writer: impl Write) -> io::Result<[u8; 32]> {
        let hasher = blake3::Hasher::new();
        let mut writer = HashingWriter { writer, hasher };
        self.write_body(BufWriter::with_capacity(BUFFER_BYTES, &mut writer))?;
        Ok(writer.hasher.finalize().into())
    }

    fn write_body(&self, mut writer: impl Write) -> io::Result<()> {
        let version = self.format_version();
        (
            BINARY_MAGIC,
            version,
            &self.positions_dm,
            self.block_count(),
        )
            .serialize(&mut writer)?;
        let mut links = Vec::new();
        for block in self.blocks() {
            links.clear();
            links.extend(self.block_links(block));
            let length_m = self.block_length_m(block);
            (
                self.block_name(block),
                length_m,
                self.is_platform(block),
                &links,
            )
                .serialize(&mut writer)?;
        }
        (self.routes.len() as u32).serialize(&mut writer)?;
        for route in &self.routes {
            (&route.name, &route.segments).serialize(&mut writer)?;
        }
        if version >= 2 {
            self.station_names.serialize(&mut writer)?;
        }
        if version >= 4 {
            self.origin.is_some().serialize(&mut writer)?;
        }
        if let Some(origin) = self.origin {
            (origin, &self.schematic_boundaries).serialize(&mut writer)?;
        }
        if version >= 4 {
            (&self.nominal_boundaries, &self.borders).serialize(&mut writer)?;
            for block in self.blocks() {
                self.block_details(block).serialize(&mut writer)?;
            }
        }
        writer.flush()
    }
}

/// A file with `known_digest` is the encoding of a valid layout, and skips the costly checks.
pub(crate) fn decode_binary(
    bytes: &[u8],
    known_digest: Option<[u8; 32]>,
) -> Result<Layout, FormatError> {
    let (mut body, digest) = bytes.split_last_chunk::<32>().unwrap_or((&[], &[0; 32]));
    let is_known = known_digest == Some(*digest);
    if blake3::hash(body) != *digest {
        let reason = "does not match the content: the file is truncated or corrupt";
        let checksum = blake3::Hash::from(*digest).to_hex();
        return Err(LayoutError::new("checksum", checksum, reason).into());
    }
    let reader = &mut body;
    let (_, version): ([u8; 8], u32) = read_value(reader)?;
    if !(1..=MAX_VERSION).contains(&version) {
        let reason = format!("this program reads versions 1 to {MAX_VERSION}");
        return Err(LayoutError::new("version", version, reason).into());
    }
    let mut builder = LayoutBuilder::with_capacity(bytes.len() as u64 / TYPICAL_BYTES_PER_BLOCK);
    for _ in 0..read_value::<u32>(reader)? {
        let position_dm = [read_integer(reader)?, read_integer(reader)?].map(u32::cast_signed);
        match is_known {
            true => builder.push_boundary(position_dm),
            false => builder.add_boundary(Point::from_dm(position_dm))?,
        };
    }
    let mut links = Vec::new();
    for _ in 0..read_value::<u32>(reader)? {
        let (name, length_m) = (read_text(reader)?, read_integer(reader)?);
        let is_platform: bool = read_value(reader)?;
        links.clear();
        for _ in 0..read_integer(reader)? {
            links.push((read_integer(reader)?, read_integer(reader)?));
        }
        let block = match is_known {
            true => builder.push_block(name, length_m, &links)?,
            false => builder.add_block(name, length_m, &links)?,
        };
        // Otherwise the file's digest would differ from that of the layout's own encoding.
        if !is_known && builder.layout.block_name(block) != name {
            let field = format!("blocks[{block}].name");
            return Err(LayoutError::new(field, name, "must be in Unicode NFC").into());
        }
        if is_platform {
            builder.mark_platform(block);
        }
    }
    for _ in 0..read_value::<u32>(reader)? {
        let (name, segments) = read_value(reader)?;
        builder.add_route(Route { name, segments })?;
    }
    if version >= 2 {
        for (block, name) in read_value::<Vec<(BlockId, String)>>(reader)? {
            builder.check_block_id("stations.block", block)?;
            builder.set_station(block, &name)?;
        }
    }
    if version == 3 || (version >= 4 && read_value(reader)?) {
        builder.set_origin(read_value::<Origin>(reader)?.to_coordinate())?;
        for number in read_value::<Vec<u32>>(reader)? {
            builder.check_boundary_number("schematic_boundaries", number)?;
            builder.mark_schematic(number);
        }
    }
    if version >= 4 {
        for number in read_value::<Vec<u32>>(reader)? {
            builder.check_boundary_number("nominal_boundaries", number)?;
            builder.mark_nominal(number);
        }
        for (number, border) in read_value::<Vec<(u32, Border)>>(reader)? {
            builder.set_border(number, border)?;
        }
        for block in builder.layout.blocks() {
            if let Some(rest) = reader.strip_prefix(&EMPTY_DETAILS) {
                *reader = rest;
            } else if is_known {
                builder.insert_details(block, read_value(reader)?);
            } else {
                builder.set_details(block, read_value::<BlockDetails>(reader)?)?;
            }
        }
    }
    if !reader.is_empty() {
        return Err(LayoutError::new("trailing_byte_count", reader.len(), "must be 0").into());
    }
    let mut layout = match is_known {
        true => builder.layout,
        false => builder.build_stored()?,
    };
    if is_known || version == 1 {
        layout.digest = (*digest).into();
    } else if layout.digest() != *digest {
        let reason =
            "needs names in Unicode NFC, ascending lists, and data that no lower version can hold";
        return Err(LayoutError::new("version", version, reason).into());
    }
    Ok(layout)
}

fn read_value<T: BorshDeserialize>(reader: &mut &[u8]) -> Result<T, FormatError> {
    T::deserialize(reader)
        .map_err(|error| FormatError::Malformed(format!("invalid binary layout: {error}")))
}

/// Like [`read_value`], at a fraction of its cost.
#[inline]
fn read_integer(reader: &mut &[u8]) -> Result<u32, FormatError> {
    let Some((bytes, rest)) = reader.split_first_chunk() else {
        return read_value(reader);
    };
    *reader = rest;
    Ok(u32::from_le_bytes(*bytes))
}

/// Reads a `String` without copying it.
#[inline]
fn read_text<'a>(reader: &mut &'a [u8]) -> Result<&'a str, FormatError> {
    let byte_count = read_integer(reader)? as usize;
    let text = (reader.split_off(..byte_count)).and_then(|bytes| str::from_utf8(bytes).ok());
    text.ok_or_else(|| {
        FormatError::Malformed(format!(
            "invalid binary layout: a name of byte_count={byte_count} is truncated or not UTF-8"
        ))
    })
}
