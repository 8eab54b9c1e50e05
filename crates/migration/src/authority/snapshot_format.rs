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

#[cfg(test)]
mod tests {
    use crate::authority::*;

    #[test]
    fn version_1_snapshot_loads_and_keeps_its_bytes() {
        #[rustfmt::skip]
        let version_1 = [
            &[1, 9, 0, 0, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0][..],
            &[2, 0, 0, 0, 2, 3],
            &[1, 0, 0, 0, 1, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0],
            &[1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0],
            &[1, 0, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0, 3],
            &[1, 0, 0, 0, 1, 0, 0, 0, 1, 5, 0, 0, 0, 60, 0, 0, 0, 0, 0, 0, 0],
        ]
        .concat();
        let id = RestrictionId(5);
        let mut expected = Snapshot {
            batch_time_ms: 9,
            counted_time_ms: 8,
            blocks: vec![BlockRecord::Occupied, BlockRecord::Disturbed],
            releases: vec![Release {
                block: BlockId(1),
                released_at_ms: 7,
            }],
            trains: vec![TrainRecord {
                status: TrainStatus::Active,
                path: vec![SegmentId(0)],
                permit: vec![BlockId(1)],
            }],
            restrictions: vec![RestrictionRecord {
                id,
                owner: DispatcherId(0),
                restriction: Restriction::StopAll,
            }],
            proposals: vec![Proposal {
                dispatcher: DispatcherId(1),
                command: Command::Lift { id },
                expires_at_ms: 60,
            }],
            passages: Vec::new(),
            names: Vec::new(),
            reasons: Vec::new(),
        };
        assert_eq!(Snapshot::decode(&version_1).unwrap(), expected);
        assert_eq!(expected.encode(), version_1);

        let build_version =
            |version, suffix: &[u8]| [&[version], &version_1[1..], &[0; 8], suffix].concat();
        let version_2 = build_version(2, &[1, 0, 0, 0, 5, 0, 0, 0, 1, 0, 0, 0, b'x']);
        expected.reasons.push(ReasonRecord {
            id,
            reason: "x".into(),
        });
        assert_eq!(Snapshot::decode(&version_2).unwrap(), expected);
        assert_eq!(expected.encode(), version_2);

        for (version, message) in [
            (0, "version=0"),
            (1, "Not all bytes"),
            (2, "no passage"),
            (3, "version=3"),
        ] {
            let error = Snapshot::decode(&build_version(version, &[0; 4])).unwrap_err();
            assert!(error.to_string().contains(message), "{error}");
        }
    }
}
