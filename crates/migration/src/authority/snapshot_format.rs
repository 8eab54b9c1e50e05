//! The two versions of the snapshot's encoding.
//!
//! Version 2 appends passages, names and reasons. A state without them is encoded as version 1,
//! because replicas sign the digest of these bytes: replaying a log that was written in version 1
//! must reproduce its checkpoints.

use borsh::io::{Error, ErrorKind, Read, Result, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use super::Snapshot;

impl Snapshot {
    fn get_version(&self) -> u8 {
        if self.passages.is_empty() && self.names.is_empty() && self.reasons.is_empty() {
            1
        } else {
            2
        }
    }
}

impl BorshSerialize for Snapshot {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let version = self.get_version();
        (version, self.batch_time_ms, self.counted_time_ms).serialize(writer)?;
        (&self.blocks, &self.releases, &self.trains).serialize(writer)?;
        (&self.restrictions, &self.proposals).serialize(writer)?;
        if version == 2 {
            (&self.passages, &self.names, &self.reasons).serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Snapshot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let fail = |message: String| Err(Error::new(ErrorKind::InvalidData, message));
        let version = u8::deserialize_reader(reader)?;
        if !matches!(version, 1 | 2) {
            return fail(format!("snapshot version={version}, expected 1 or 2"));
        }
        let (batch_time_ms, counted_time_ms, blocks, releases, trains, restrictions, proposals) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (passages, names, reasons) = match version {
            1 => Default::default(),
            _ => BorshDeserialize::deserialize_reader(reader)?,
        };
        let snapshot = Self {
            batch_time_ms,
            counted_time_ms,
            blocks,
            releases,
            trains,
            restrictions,
            proposals,
            passages,
            names,
            reasons,
        };
        if snapshot.get_version() != version {
            return fail(format!(
                "snapshot version={version} has no passage, name or reason"
            ));
        }
        Ok(snapshot)
    }
}
