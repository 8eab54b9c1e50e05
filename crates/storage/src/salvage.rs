//! Reads whatever a data directory still holds, for disaster recovery.
//!
//! It needs no metadata, manifest or checksum, so damage costs only the writes that it touches. The
//! results are therefore unverified: the caller must check them against signatures.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use crate::directory::{is_storage_file, lock_directory, read_metadata};
use crate::envelope::{TRAILER_BYTES, Volume};
use crate::error::{IoContext, ReadError};
use crate::file_system::ReadOnlyFileSystem;
use crate::log::sector::{SectorSample, decode_records, split_sector};
use crate::{
    Identity, LogRecord, OsFileSystem, SECTOR_BYTES, StorageError, StoredSnapshot, log, snapshot,
};

/// Bounds the segments that are tried as the continuation of one write.
const MAX_CONTINUATION_ATTEMPTS: usize = 1024;

/// A data directory that is locked against replicas, and only read.
pub struct Salvage {
    volume: Volume,
    names: Vec<String>,
    /// The owner, unless the metadata is missing or damaged.
    pub identity: Option<Identity>,
    /// Set if a later release has written the metadata.
    pub version_error: Option<StorageError>,
}

/// Consecutive sectors of one write.
#[derive(Clone, Default)]
struct Fragment {
    first_index: u32,
    end_index: u32,
    sector_count: u32,
    payload: Vec<u8>,
}

impl Salvage {
    /// Locks the directory at `path`, which may be on a read-only file system.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let mut volume = Volume {
            _lock: lock_directory(&OsFileSystem, path)?,
            file_system: Arc::new(ReadOnlyFileSystem),
            path: path.to_owned(),
            identity: Identity::default(),
            pacer: Default::default(),
        };
        let (identity, version_error) = match read_metadata(&volume) {
            Err(ReadError::Fatal(error @ StorageError::UnsupportedVersion { .. })) => {
                (None, Some(error))
            }
            result => (result.ok(), None),
        };
        volume.identity = identity.unwrap_or_default();
        Ok(Self {
            names: volume.list_names()?,
            volume,
            identity,
            version_error,
        })
    }

    /// Returns whether `name` is that of the metadata, a snapshot, or a current or set-aside log file.
    pub fn is_storage_file(name: &str) -> bool {
        is_storage_file(name) || log::is_segment_file(name)
    }

    /// Returns the first of `candidates` that wrote the manifest, or else a segment, or else a
    /// snapshot. Their checksums depend on their owner.
    pub fn find_owner(&mut self, candidates: &[Identity]) -> Option<Identity> {
        let samples = Vec::from_iter(self.names.iter().filter_map(|name| {
            let seed_name = log::get_seed_name(name)?;
            Some((
                seed_name,
                SectorSample::find_first(&self.read_file(name).ok()?)?,
            ))
        }));
        let has_segment = |volume: &Volume| {
            (samples.iter()).any(|(name, sample)| sample.matches_seed(volume.derive_seed(name)))
        };
        let has_snapshot = |volume: &Volume| {
            (self
                .names
                .iter()
                .filter(|name| snapshot::parse_height(name).is_some()))
            .any(|name| volume.read_envelope(name, volume.derive_seed(name)).is_ok())
        };
        let checks: [&dyn Fn(&Volume) -> bool; 3] =
            [&log::has_valid_manifest, &has_segment, &has_snapshot];
        let owner = checks.into_iter().find_map(|is_owner| {
            candidates.iter().copied().find(|&identity| {
                self.volume.identity = identity;
                is_owner(&self.volume)
            })
        });
        self.volume.identity = self.identity.unwrap_or_default();
        owner
    }

    /// Returns the records of the log, oldest first, or why some may be missing.
    pub fn read_intact_log(&self) -> Result<Vec<LogRecord>, String> {
        (read_metadata(&self.volume).and_then(|_| log::verify_log(&self.volume))).map_err(|error| {
            match error {
                ReadError::Corrupt(reason) => reason,
                ReadError::Fatal(error) => error.to_string(),
            }
        })
    }

    /// Returns the records of all segments, including pruned and set-aside ones, in no particular
    /// order, and the errors of the segments that could not be read.
    pub fn read_records(&self) -> (Vec<LogRecord>, Vec<StorageError>) {
        let (mut records, mut errors) = (Vec::new(), Vec::new());
        let mut boundary_fragments = Vec::new();
        for name in self.names.iter().filter(|name| log::is_segment_file(name)) {
            match self.read_file(name) {
                Ok(segment) => scan_segment(&segment, &mut records, &mut boundary_fragments),
                Err(error) => errors.push(error),
            }
        }
        join_fragments(&boundary_fragments, &mut records);
        (records, errors)
    }

    /// Returns the content of every snapshot file, reading one at a time.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = Result<StoredSnapshot, StorageError>> {
        self.names.iter().filter_map(|name| {
            let height = snapshot::parse_height(name)?;
            Some(self.read_file(name).map(|mut bytes| {
                bytes.truncate(bytes.len().saturating_sub(TRAILER_BYTES));
                StoredSnapshot { height, bytes }
            }))
        })
    }

    fn read_file(&self, name: &str) -> Result<Vec<u8>, StorageError> {
        let path = self.volume.path.join(name);
        let read_content = || {
            let file = self.volume.file_system.open_file(&path)?;
            let mut bytes = vec![0; file.get_size()? as usize];
            file.read_at(0, &mut bytes).map(|()| bytes)
        };
        read_content().describe_failure("read", &path)
    }
}

/// Decodes the writes that lie within `segment`, and collects the pieces of those that cross its ends.
fn scan_segment(segment: &[u8], records: &mut Vec<LogRecord>, fragments: &mut Vec<Fragment>) {
    let mut fragment = Fragment::default();
    for sector in segment.as_chunks::<SECTOR_BYTES>().0 {
        let (index, sector_count, payload) = split_sector(sector);
        if (index, sector_count) != (fragment.end_index, fragment.sector_count) {
            fragment = Fragment {
                first_index: index,
                end_index: index,
                sector_count,
                payload: Vec::new(),
            };
        }
        if index >= sector_count {
            fragment = Fragment::default();
            continue;
        }
        fragment.payload.extend_from_slice(payload);
        fragment.end_index += 1;
        if fragment.end_index == sector_count {
            let complete = std::mem::take(&mut fragment);
            if complete.first_index == 0 {
                decode_records(&complete.payload, records);
            } else {
                fragments.push(complete);
            }
        }
    }
    if !fragment.payload.is_empty() {
        fragments.push(fragment);
    }
}

/// Without a manifest the order of segments is unknown, so every piece that fits is tried.
fn join_fragments(fragments: &[Fragment], records: &mut Vec<LogRecord>) {
    let mut continuations: BTreeMap<_, Vec<&Fragment>> = BTreeMap::new();
    for fragment in fragments {
        let key = (fragment.first_index, fragment.sector_count);
        continuations.entry(key).or_default().push(fragment);
    }
    for head in fragments.iter().filter(|piece| piece.first_index == 0) {
        // Each entry is a piece, and the length of the payload before it.
        let (mut stack, mut payload) = (vec![(head, 0)], Vec::new());
        for _ in 0..MAX_CONTINUATION_ATTEMPTS {
            let Some((piece, offset)) = stack.pop() else {
                break;
            };
            payload.truncate(offset);
            payload.extend_from_slice(&piece.payload);
            if piece.end_index == piece.sector_count {
                decode_records(&payload, records);
            } else if let Some(pieces) = continuations.get(&(piece.end_index, piece.sector_count)) {
                stack.extend(pieces.iter().map(|next| (*next, payload.len())));
            }
        }
    }
}
