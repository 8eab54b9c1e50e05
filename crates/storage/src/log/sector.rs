//! The encoding of one write (the records of one sync) as self-describing sectors.
//!
//! A sector is 488 bytes of payload and a trailer: its index within its write (u32), the write's
//! sector count (u32), a checksum (u64) and a tag (u64) derived from its position in the log.
//! A sector that never reached the disk holds the fill byte, or a valid sector of another position
//! from before its segment was recycled. So it can be told from a damaged one, even in the last write.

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
pub(crate) fn decode_records(mut payload: &[u8], records: &mut Vec<LogRecord>) -> Option<()> {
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

/// The next write, laid out as sectors while records are appended, so that each byte is copied once.
#[derive(Default)]
pub(super) struct WriteBuffer {
    bytes: Vec<u8>,
    /// The greatest tick among the buffered records.
    pub maximum_tick: u64,
}

impl WriteBuffer {
    /// Capacity above this is released after an unusually large write.
    const RETAINED_BYTES: usize = 4 << 20;

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn append_record(&mut self, tick: u64, record: &[u8]) {
        self.maximum_tick = self.maximum_tick.max(tick);
        self.append_payload(&[RECORD_MARKER]);
        self.append_payload(&tick.to_le_bytes());
        self.append_payload(&(record.len() as u64).to_le_bytes());
        self.append_payload(record);
    }

    fn append_payload(&mut self, mut payload: &[u8]) {
        while !payload.is_empty() {
            let free_bytes = PAYLOAD_BYTES - self.bytes.len() % SECTOR_BYTES;
            let (piece, rest) = payload.split_at(free_bytes.min(payload.len()));
            self.bytes.extend_from_slice(piece);
            if piece.len() == free_bytes {
                self.pad_to_sector();
            }
            payload = rest;
        }
    }

    fn pad_to_sector(&mut self) {
        self.bytes
            .resize(self.bytes.len().next_multiple_of(SECTOR_BYTES), 0);
    }

    /// Fills in the trailers for a write that starts at sector `first_position`.
    pub fn seal_sectors(&mut self, seed: u64, first_position: u64) -> &[u8] {
        self.pad_to_sector();
        let (sectors, _) = self.bytes.as_chunks_mut::<SECTOR_BYTES>();
        let sector_count = u32::try_from(sectors.len()).expect("a write is smaller than 2 TiB");
        for (index, sector) in (0u32..).zip(sectors) {
            let tag = compute_tag(seed, first_position + u64::from(index));
            sector[PAYLOAD_BYTES..][..4].copy_from_slice(&index.to_le_bytes());
            sector[PAYLOAD_BYTES + 4..][..4].copy_from_slice(&sector_count.to_le_bytes());
            let checksum = xxh3_64_with_seed(&sector[..CHECKSUM_OFFSET], tag);
            sector[CHECKSUM_OFFSET..TAG_OFFSET].copy_from_slice(&checksum.to_le_bytes());
            sector[TAG_OFFSET..].copy_from_slice(&tag.to_le_bytes());
        }
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(Self::RETAINED_BYTES);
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
