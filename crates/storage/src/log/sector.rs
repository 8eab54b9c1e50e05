//! The encoding of one write (the records of one sync) as self-describing sectors.
//!
//! A sector is 488 bytes of payload and a trailer: its index within its write (u32), the write's
//! sector count (u32), a checksum (u64) and a tag (u64) derived from its position in the log.
//! A sector that never reached the disk holds the fill byte, or a valid sector of another position
//! from before its segment was recycled. So it can be told from a damaged one, even in the last write.
//!
//! These are the little-endian fields, by byte offset:
//!
//! - **0 to 487:** For each record the byte 1, the tick (u64), the length (u64) and the content.
//!   Zero after the last. Records of up to 128 KiB in all are instead the byte 2, a length (u32)
//!   and one LZ4 block of them, if that is shorter.
//! - **488 to 495:** The sector's index within its write (u32), and the write's sector count (u32)
//! - **496 to 503:** XXH3-64 of the bytes before it, seeded with the tag
//! - **504 to 511:** Tag: XXH3-64 of the sector's position, seeded with the directory's identity
//!   and the log generation
//!
//! The fill byte is 0xa5. Any other invalid sector is corrupt, also one of zeros, and so is a gap
//! before a later write. This assumes that the disk writes 512 bytes atomically and honours
//! flushes. If sectors of the last write return to their earlier content after its sync, that looks
//! like a tear, and counts as an old disk. Format versions 1 and 2 filled segments with zeros,
//! which count as unwritten until those segments are pruned. The manifest has version 2 until then.
//! A zeroed end of such a log is an old disk too, and `vumara recover` counts no such log as
//! intact.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A record read back from the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    /// The tick that was passed to [`super::WriteAheadLog::append`].
    pub tick: u64,
    /// The record's content.
    pub bytes: Vec<u8>,
}

/// The unit that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - 24;
const CHECKSUM_OFFSET: usize = PAYLOAD_BYTES + 8;
const TAG_OFFSET: usize = CHECKSUM_OFFSET + 8;

/// Precedes each record. The padding after a write's last record is zero.
const RECORD_MARKER: u8 = 1;
/// Starts a write whose records are one LZ4 block. A tick's echoes and sets repeat each other.
const COMPRESSION_MARKER: u8 = 2;
/// Longer records stay as they are, because LZ4 finds repetitions only within 64 KiB.
const MAX_COMPRESSED_BYTES: usize = 128 << 10;
/// No LZ4 block expands by a greater factor.
const MAX_LZ4_RATIO: usize = 255;

/// Fills a new segment. Failed disks return 0x00 or 0xff, which must not pass for unwritten.
pub const FILL_BYTE: u8 = 0xa5;

pub(super) enum Sector<'a> {
    /// [`FILL_BYTE`], or content from before the segment was recycled.
    Unwritten,
    /// Unwritten before format version 3, and damaged since.
    Zeroed,
    Damaged,
    Valid {
        index: u32,
        sector_count: u32,
        payload: &'a [u8],
    },
}

/// Never a small number, so a zeroed sector differs from every tag in many bits.
fn compute_tag(seed: u64, position: u64) -> u64 {
    xxh3_64_with_seed(&position.to_le_bytes(), seed)
}

/// Undoes the last stage of XXH3-64 for 8 bytes, `rrmxmx`, which is a bijection. The result is the
/// input with its halves swapped, XOR a value that depends only on the seed.
fn invert_mixing(mut hash: u64) -> u64 {
    /// The inverse of 0x9fb21c651e98df25 modulo 2^64.
    const INVERSE_MULTIPLIER: u64 = 0x2ab_9c72_0d10_24ad;
    hash = (hash ^ hash >> 28 ^ hash >> 56).wrapping_mul(INVERSE_MULTIPLIER);
    hash = (hash ^ ((hash >> 35) + 8)).wrapping_mul(INVERSE_MULTIPLIER);
    // 64 applications of this step are the identity.
    (1..64).fold(hash, |it, _| it ^ it.rotate_left(49) ^ it.rotate_left(24))
}

/// Returns the only position that has `tag` under `seed`.
fn compute_position(seed: u64, tag: u64) -> u64 {
    (invert_mixing(tag) ^ invert_mixing(compute_tag(seed, 0))).rotate_left(32)
}

/// One undamaged sector of a segment whose position in the log is unknown.
pub(crate) struct SectorSample {
    tag: u64,
    index: u64,
    sectors_per_segment: u64,
}

impl SectorSample {
    /// 512 TiB in segments of 4 MiB. A wrong seed passes with a probability of 2^-37.
    const MAX_SEGMENT_COUNT: u64 = 1 << 27;

    pub fn find_first(segment: &[u8]) -> Option<Self> {
        let (sectors, _) = segment.as_chunks::<SECTOR_BYTES>();
        let index = sectors.iter().position(is_recycled)?;
        Some(Self {
            tag: u64::from_le_bytes(*sectors[index].last_chunk()?),
            index: index as u64,
            sectors_per_segment: sectors.len() as u64,
        })
    }

    /// Returns whether `seed` gives the sector a position that fits its index in the segment.
    pub fn matches_seed(&self, seed: u64) -> bool {
        let position = compute_position(seed, self.tag);
        position % self.sectors_per_segment == self.index
            && position / self.sectors_per_segment < Self::MAX_SEGMENT_COUNT
    }
}

/// Returns the index, the sector count and the payload of `sector`, without verifying it.
pub(crate) fn split_sector(sector: &[u8; SECTOR_BYTES]) -> (u32, u32, &[u8]) {
    let read_u32 = |offset: usize| {
        u32::from_le_bytes(*sector[offset..].first_chunk().expect("within the sector"))
    };
    (
        read_u32(PAYLOAD_BYTES),
        read_u32(PAYLOAD_BYTES + 4),
        &sector[..PAYLOAD_BYTES],
    )
}

pub(super) fn decode_sector(seed: u64, position: u64, sector: &[u8; SECTOR_BYTES]) -> Sector<'_> {
    let tag = compute_tag(seed, position);
    let checksum = xxh3_64_with_seed(&sector[..CHECKSUM_OFFSET], tag);
    let (index, sector_count, payload) = split_sector(sector);
    match (
        sector[TAG_OFFSET..] == tag.to_le_bytes(),
        sector[CHECKSUM_OFFSET..TAG_OFFSET] == checksum.to_le_bytes(),
    ) {
        (true, true) => Sector::Valid {
            index,
            sector_count,
            payload,
        },
        (false, _) if *sector == [0; SECTOR_BYTES] => Sector::Zeroed,
        (false, _) if *sector == [FILL_BYTE; SECTOR_BYTES] || is_recycled(sector) => {
            Sector::Unwritten
        }
        _ => Sector::Damaged,
    }
}

/// Returns whether the checksum of `sector` matches under the tag that it holds.
fn is_recycled(sector: &[u8; SECTOR_BYTES]) -> bool {
    let tag = u64::from_le_bytes(*sector.last_chunk().expect("within the sector"));
    let checksum = xxh3_64_with_seed(&sector[..CHECKSUM_OFFSET], tag);
    sector[CHECKSUM_OFFSET..TAG_OFFSET] == checksum.to_le_bytes()
}

/// Appends the records in the concatenated payloads of one write to `records`.
pub(crate) fn decode_records(payload: &[u8], records: &mut Vec<LogRecord>) -> Option<()> {
    let Some((&COMPRESSION_MARKER, rest)) = payload.split_first() else {
        return decode_plain_records(payload, records);
    };
    let (length, rest) = rest.split_first_chunk()?;
    let block = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let mut plain = vec![0; MAX_COMPRESSED_BYTES.min(block.len().saturating_mul(MAX_LZ4_RATIO))];
    let plain_length = lz4_flex::block::decompress_into(block, &mut plain).ok()?;
    decode_plain_records(&plain[..plain_length], records)
}

fn decode_plain_records(mut payload: &[u8], records: &mut Vec<LogRecord>) -> Option<()> {
    while let Some((&RECORD_MARKER, rest)) = payload.split_first() {
        let (tick, rest) = rest.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
        records.push(LogRecord {
            tick: u64::from_le_bytes(*tick),
            bytes: bytes.to_vec(),
        });
        payload = rest;
    }
    Some(())
}

/// The records of the next write.
#[derive(Default)]
pub(super) struct WriteBuffer {
    records: Vec<u8>,
    compressed: Vec<u8>,
    /// Holds the sectors, from its first aligned address on.
    sectors: Vec<u8>,
    /// Programs before format version 4 cannot read a compressed write.
    pub may_compress: bool,
    /// The greatest tick among the buffered records.
    pub maximum_tick: u64,
}

/// Returns the payload that holds `records` as one LZ4 block in `buffer`, if that is shorter.
fn compress_records<'a>(records: &[u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    const HEADER_BYTES: usize = 1 + size_of::<u32>();
    let max_length = HEADER_BYTES + lz4_flex::block::get_maximum_output_size(records.len());
    buffer.resize(buffer.len().max(max_length), 0);
    let length = lz4_flex::block::compress_into(records, &mut buffer[HEADER_BYTES..]).ok()?;
    buffer[0] = COMPRESSION_MARKER;
    buffer[1..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Some(&buffer[..HEADER_BYTES + length]).filter(|payload| payload.len() < records.len())
}

impl WriteBuffer {
    /// Capacity above this is released after an unusually large write.
    const RETAINED_BYTES: usize = 4 << 20;

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn append_record(&mut self, tick: u64, record: &[u8]) {
        self.maximum_tick = self.maximum_tick.max(tick);
        self.records.push(RECORD_MARKER);
        self.records.extend(tick.to_le_bytes());
        self.records.extend((record.len() as u64).to_le_bytes());
        self.records.extend_from_slice(record);
    }

    /// Returns the sectors of a write that starts at sector `first_position`, at an aligned address.
    pub fn seal_sectors(&mut self, seed: u64, first_position: u64) -> &[u8] {
        let is_compressible = self.may_compress && self.records.len() <= MAX_COMPRESSED_BYTES;
        let payload = is_compressible
            .then(|| compress_records(&self.records, &mut self.compressed))
            .flatten()
            .unwrap_or(&self.records);
        let pieces = payload.chunks(PAYLOAD_BYTES);
        let sector_count = u32::try_from(pieces.len()).expect("a write is smaller than 2 TiB");
        let byte_count = pieces.len() * SECTOR_BYTES;
        (self.sectors).resize(self.sectors.len().max(byte_count + SECTOR_BYTES), 0);
        let start = self.sectors.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        let bytes = &mut self.sectors[start..][..byte_count];
        let sectors = bytes.as_chunks_mut::<SECTOR_BYTES>().0.iter_mut();
        for (index, (sector, piece)) in (0u32..).zip(sectors.zip(pieces)) {
            let tag = compute_tag(seed, first_position + u64::from(index));
            sector[..piece.len()].copy_from_slice(piece);
            sector[piece.len()..PAYLOAD_BYTES].fill(0);
            sector[PAYLOAD_BYTES..][..4].copy_from_slice(&index.to_le_bytes());
            sector[PAYLOAD_BYTES + 4..][..4].copy_from_slice(&sector_count.to_le_bytes());
            let checksum = xxh3_64_with_seed(&sector[..CHECKSUM_OFFSET], tag);
            sector[CHECKSUM_OFFSET..TAG_OFFSET].copy_from_slice(&checksum.to_le_bytes());
            sector[TAG_OFFSET..].copy_from_slice(&tag.to_le_bytes());
        }
        bytes
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.sectors.truncate(Self::RETAINED_BYTES);
        for bytes in [&mut self.records, &mut self.sectors] {
            bytes.shrink_to(Self::RETAINED_BYTES);
        }
        self.maximum_tick = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sector_at_any_position_matches_only_its_seed() {
        for (bit, seed) in (0..40).map(|bit| (bit, compute_tag(0, bit))) {
            let position = (1 << bit) + bit;
            let mut buffer = WriteBuffer::default();
            buffer.append_record(1, b"record");
            let mut segment = vec![FILL_BYTE; 8192 * SECTOR_BYTES];
            segment[position as usize % 8192 * SECTOR_BYTES..][..SECTOR_BYTES]
                .copy_from_slice(buffer.seal_sectors(seed, position));
            let sample = SectorSample::find_first(&segment).unwrap();
            assert_eq!(compute_position(seed, sample.tag), position);
            assert!(sample.matches_seed(seed));
            assert!(!(0..7168).any(|index| sample.matches_seed(compute_tag(1, index))));
        }
    }
}
