//! The list of segment files. A segment is listed durably before it is first written, so a missing
//! or truncated segment, the last one included, is always detected.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::sector::{FILL_BYTE, SECTOR_BYTES};
use crate::envelope::{BULK_WRITE_BYTES, NamedFile, Volume};
use crate::error::ReadError;
use crate::{FORMAT_VERSION, StorageError};

pub(super) const MANIFEST_NAME: &str = "log-manifest";
/// The last format version that filled new segments with zeros.
const ZERO_FILLED_VERSION: u32 = 2;
/// 128 MiB. A segment is read into memory at once.
pub(super) const MAX_SECTORS_PER_SEGMENT: u64 = 1 << 18;
/// Far above any real position or file id, and low enough that their byte offsets cannot overflow.
const MAX_COUNTER: u64 = 1 << 52;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    /// Increases each time that a lost log is replaced.
    pub generation: u64,
    pub sectors_per_segment: u64,
    /// The position, in sectors since the start of the generation, of the first unpruned write.
    pub first_position: u64,
    /// The files of consecutive segments, from the one that contains `first_position`.
    pub file_ids: Vec<u64>,
    /// The index after the last segment of format version 1 or 2, whose unwritten sectors hold zeros.
    #[borsh(skip)]
    pub zero_filled_end: u64,
    /// The format version of the file that was read.
    #[borsh(skip)]
    pub stored_version: u32,
}

impl Manifest {
    pub fn read(volume: &Volume) -> Result<Self, ReadError> {
        let (payload, version) =
            volume.read_envelope(MANIFEST_NAME, volume.derive_seed(MANIFEST_NAME))?;
        let mut manifest: Self = borsh::from_slice(&payload).map_err(|error| {
            ReadError::Corrupt(format!("{MANIFEST_NAME} cannot be decoded: {error}"))
        })?;
        let file_ids: BTreeSet<u64> = manifest.file_ids.iter().copied().collect();
        let is_valid = (1..=MAX_SECTORS_PER_SEGMENT).contains(&manifest.sectors_per_segment)
            && manifest.first_position <= MAX_COUNTER
            && file_ids.len() == manifest.file_ids.len()
            && file_ids
                .last()
                .is_some_and(|file_id| *file_id <= MAX_COUNTER);
        if !is_valid {
            return Err(ReadError::Corrupt(format!(
                "{MANIFEST_NAME} is out of range: {manifest:?}"
            )));
        }
        manifest.stored_version = version;
        if version <= ZERO_FILLED_VERSION {
            manifest.zero_filled_end = manifest.get_end_segment();
        }
        Ok(manifest)
    }

    /// Returns whether a segment of an older format version is not yet pruned. Until then the
    /// manifest keeps its version, so an upgrade that never ran can be undone.
    pub fn is_zero_filled(&self) -> bool {
        self.get_first_segment() < self.zero_filled_end
    }

    pub fn write(&self, volume: &Volume) -> Result<(), StorageError> {
        let payload = borsh::to_vec(self).expect("encoding into a vector cannot fail");
        let version = match self.is_zero_filled() {
            true => self.stored_version,
            false => FORMAT_VERSION,
        };
        let seed = volume.derive_seed(MANIFEST_NAME);
        volume.write_versioned_envelope(MANIFEST_NAME, seed, version, &[&payload])
    }

    pub fn derive_sector_seed(&self, volume: &Volume) -> u64 {
        volume.derive_seed(&format_seed_name(self.generation))
    }

    pub fn get_segment_bytes(&self) -> usize {
        self.sectors_per_segment as usize * SECTOR_BYTES
    }

    pub fn get_first_segment(&self) -> u64 {
        self.first_position / self.sectors_per_segment
    }

    /// Returns the index of the first segment that has no file yet.
    pub fn get_end_segment(&self) -> u64 {
        self.get_first_segment() + self.file_ids.len() as u64
    }

    pub fn format_file_name(&self, file_id: u64) -> String {
        format!("log-{}-{file_id}", self.generation)
    }

    /// Creates and syncs a segment file of `sectors`, followed by unwritten ones.
    pub fn create_segment(
        &self,
        volume: &Volume,
        file_id: u64,
        sectors: &[u8],
    ) -> Result<NamedFile, StorageError> {
        let segment_bytes = self.get_segment_bytes();
        let fill = vec![FILL_BYTE; BULK_WRITE_BYTES.min(segment_bytes)];
        let unwritten = (sectors.len()..segment_bytes)
            .step_by(fill.len())
            .map(|offset| &fill[..fill.len().min(segment_bytes - offset)]);
        let pieces = sectors.chunks(BULK_WRITE_BYTES).chain(unwritten);
        volume.write_bulk_file(&self.format_file_name(file_id), 0, pieces)
    }
}

pub(super) fn format_seed_name(generation: u64) -> String {
    format!("log-{generation}")
}

/// Returns the generation and file id in the name of a segment file.
pub(super) fn parse_segment_name(name: &str) -> Option<(u64, u64)> {
    let (generation, file_id) = name.strip_prefix("log-")?.split_once('-')?;
    Some((generation.parse().ok()?, file_id.parse().ok()?))
}
