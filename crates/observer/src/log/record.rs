//! The framing of a segment: a preamble, and then records with checksums.
//!
//! The checksums only tell an interrupted write from damage. Signatures authenticate the content.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use vumara_protocol::HashDomain;

const MAGIC: &[u8; 8] = b"VUMARAAL";
/// From version 4 on, the header has the manifest. A version can contain batches of up to that version.
pub(super) const FORMAT_VERSION: u32 = 6;
/// The magic and the version, which are the whole preamble of version 1.
const EXTENT_OFFSET: u64 = 12;
const EXTENT_BYTES: u64 = 16;
/// The length, and its complement. Without that, a changed length would look like an interrupted write.
const PREFIX_BYTES: usize = 8;
const SECTOR_BYTES: u64 = 512;
const CHECKSUM_BYTES: usize = 8;
const CHECKSUM_DOMAIN: HashDomain = HashDomain::new("vumara audit record");

/// What a segment states about its own end, so that the newest one cannot be truncated unnoticed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The file had at least this many durable bytes.
    pub synced_length: u64,
    /// Whether a later segment of the epoch was created.
    pub has_successor: bool,
}

impl Extent {
    /// The copy depends on the segment's `version`, so that a changed version is detected.
    fn compute_copy(word: u64, version: u32) -> u64 {
        !word ^ u64::from(version - 2)
    }

    fn encode(self, version: u32) -> [[u8; 8]; 2] {
        let word = self.synced_length << 1 | u64::from(self.has_successor);
        [word, Self::compute_copy(word, version)].map(u64::to_le_bytes)
    }

    fn read(input: &mut impl Read, version: u32) -> io::Result<Self> {
        let mut words = [[0; 8]; 2];
        input.read_exact(words.as_flattened_mut())?;
        let [word, copy] = words.map(u64::from_le_bytes);
        if copy != Self::compute_copy(word, version) {
            return Err(create_damage_error(format!(
                "synced_length={} differs from its copy",
                word >> 1
            )));
        }
        Ok(Self {
            synced_length: word >> 1,
            has_successor: word & 1 == 1,
        })
    }

    /// Replaces the extent of the segment `file`. It lies within one sector.
    pub fn overwrite(self, file: &File, version: u32) -> io::Result<()> {
        file.write_all_at(self.encode(version).as_flattened(), EXTENT_OFFSET)
    }
}

/// Writes the start of a segment.
pub fn write_preamble(output: &mut impl Write) -> io::Result<()> {
    output.write_all(MAGIC)?;
    output.write_all(&FORMAT_VERSION.to_le_bytes())?;
    output.write_all(Extent::default().encode(FORMAT_VERSION).as_flattened())
}

/// Writes one record.
pub fn write_record(output: &mut impl Write, payload: &[u8]) -> io::Result<()> {
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
    output.write_all([length.to_le_bytes(), (!length).to_le_bytes()].as_flattened())?;
    output.write_all(payload)?;
    output.write_all(&CHECKSUM_DOMAIN.hash_bytes(payload).0[..CHECKSUM_BYTES])
}

fn create_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Reads a segment's records. Damage is an error of the kind [`io::ErrorKind::InvalidData`].
pub struct RecordReader {
    /// The segment's format version.
    pub version: u32,
    /// Absent in version 1.
    pub extent: Option<Extent>,
    input: BufReader<File>,
    offset: u64,
    /// The length of the record at `offset`, if its prefix has been consumed.
    pending_length: Option<usize>,
    /// Whether the record at `offset` has a wrong length or checksum.
    is_damaged: bool,
    limit: u64,
}

impl RecordReader {
    /// Opens a segment, to be read up to its current length.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut input = BufReader::with_capacity(1 << 16, file);
        let mut preamble = [0; EXTENT_OFFSET as usize];
        input.read_exact(&mut preamble)?;
        let [magic @ .., _, _, _, _] = preamble;
        let [_, _, _, _, _, _, _, _, version @ ..] = preamble;
        let version = u32::from_le_bytes(version);
        if &magic != MAGIC {
            return Err(create_damage_error("this is not an audit segment".into()));
        }
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(io::Error::other(format!(
                "format_version={version}, expected 1 to {FORMAT_VERSION}"
            )));
        }
        let extent = (version > 1)
            .then(|| Extent::read(&mut input, version))
            .transpose()?;
        // The length is read after the extent, so a concurrent writer cannot make it the shorter.
        let offset = EXTENT_OFFSET + extent.map_or(0, |_| EXTENT_BYTES);
        let limit = input.get_ref().metadata()?.len().max(offset);
        Ok(Self {
            version,
            extent,
            input,
            offset,
            pending_length: None,
            is_damaged: false,
            limit,
        })
    }

    /// The end of the last intact record.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The bytes after the last intact record.
    pub fn remaining_bytes(&self) -> u64 {
        self.limit - self.offset
    }

    /// Returns whether the remaining bytes were never synced, and include a sector that reads as
    /// zeros from the last intact record on. A power loss leaves that, but a changed byte does not.
    pub fn has_torn_end(&self) -> io::Result<bool> {
        let is_unsynced = |it: Extent| self.offset >= it.synced_length && !it.has_successor;
        let mut offset = self.offset;
        while self.is_damaged && self.extent.is_some_and(is_unsynced) && offset < self.limit {
            let end = (offset + 1).next_multiple_of(SECTOR_BYTES).min(self.limit);
            let mut bytes = vec![0; (end - offset) as usize];
            self.input.get_ref().read_exact_at(&mut bytes, offset)?;
            if bytes.len() >= PREFIX_BYTES && bytes.iter().all(|byte| *byte == 0) {
                return Ok(true);
            }
            offset = end;
        }
        Ok(false)
    }

    /// Continues up to `length`, in a segment that has grown.
    pub fn extend_limit(&mut self, length: u64) {
        self.limit = self.limit.max(length);
    }

    /// Continues after the last intact record, up to the current length of `path`. A restarted writer
    /// replaces an incomplete record, and a mirror replaces the whole file.
    pub fn reopen_file(&mut self, path: &Path) -> io::Result<()> {
        let mut file = File::open(path)?;
        let (length, offset) = (file.metadata()?.len(), self.offset);
        if length < offset {
            return Err(io::Error::other(format!(
                "it was truncated to length={length}, below offset={offset}"
            )));
        }
        file.seek(SeekFrom::Start(offset))?;
        self.input = BufReader::with_capacity(self.input.capacity(), file);
        (self.pending_length, self.limit) = (None, length);
        Ok(())
    }

    /// Returns the next payload, or `None` if no complete record remains.
    pub fn read_record(&mut self) -> io::Result<Option<Vec<u8>>> {
        if self.pending_length.is_none() && self.remaining_bytes() >= PREFIX_BYTES as u64 {
            let mut prefix = [[0; 4]; 2];
            self.input.read_exact(prefix.as_flattened_mut())?;
            let [length, complement] = prefix.map(u32::from_le_bytes);
            if length != !complement {
                self.is_damaged = true;
                return Err(create_damage_error(format!(
                    "record_length={length} differs from its copy"
                )));
            }
            self.pending_length = Some(length as usize);
        }
        let remaining_bytes = self.remaining_bytes();
        let count_bytes = |length| (PREFIX_BYTES + length + CHECKSUM_BYTES) as u64;
        let is_complete = |length: &mut usize| count_bytes(*length) <= remaining_bytes;
        let Some(length) = self.pending_length.take_if(is_complete) else {
            return Ok(None);
        };
        let mut payload = vec![0; length + CHECKSUM_BYTES];
        self.input.read_exact(&mut payload)?;
        let checksum = payload.split_off(length);
        if checksum != CHECKSUM_DOMAIN.hash_bytes(&payload).0[..CHECKSUM_BYTES] {
            self.is_damaged = true;
            return Err(create_damage_error("the record's checksum is wrong".into()));
        }
        self.offset += count_bytes(length);
        Ok(Some(payload))
    }
}
