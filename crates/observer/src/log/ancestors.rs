//! Reads which epochs a later one continues.

use vumara_protocol::{Ancestor, Digest, HashDomain};

use super::{SegmentFile, SegmentHeader};

impl SegmentFile {
    /// Returns the ancestors in the segment's manifest. Version 3 wrote them to `EPOCH.ancestors`.
    /// The result is `None` if they were not recorded, or are damaged.
    pub(crate) fn read_ancestors(&self) -> Option<Vec<Ancestor>> {
        let (header, records) = SegmentHeader::read(self).ok()?;
        if records.version > 3 {
            return Some(header.parse_manifest().ok()??.inheritance?.ancestors);
        }
        let path = (self.path).with_file_name(format!("{:010}.ancestors", self.epoch));
        let bytes = std::fs::read(path).ok()?;
        let (bytes, checksum) = bytes.split_last_chunk()?;
        let is_intact = HashDomain::new("vumara ancestors").hash_bytes(bytes) == Digest(*checksum);
        borsh::from_slice(bytes).ok().filter(|_| is_intact)
    }
}
