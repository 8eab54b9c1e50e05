//! What the owners of input sets state besides inputs, as a batch records it.

use crate::{Answer, AnswerCertificate, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// Replaces the tag of [`OwnerStatements::clocks`] if a [`PeriodSummary`] follows them.
const PERIOD_TAG: u8 = 2;
/// Precedes [`OwnerStatements::revoked_observers`] and then the other fields, unless there are none.
const REVOCATIONS_TAG: u8 = 3;

/// Readings of the owners' elapsed-time clocks, from which execution bounds the age of a command.
///
/// Such a clock counts milliseconds, also while its machine is suspended, and wraps around. Each
/// process starts it at a random value, so a restart reads as a very long time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OwnerClocks {
    /// By owner, the reading in its last included set of this period.
    pub readings_ms: [Option<u64>; REPLICA_COUNT],
    /// The owners that listed a command in this period while 3 stated a stall. The other readings
    /// may precede that stall, so each of these counts by itself.
    pub stalled_listers: ReplicaMask,
}

/// One replica's signature of the link that it has applied.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkSignature {
    /// The answer that states the link.
    pub answer: Answer,
    /// Covers the answer's leaf, as the root of a tree without other leaves.
    pub signature: Signature,
}

/// What the ticks of one period have included. All replicas choose their checkpoints by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeriodSummary {
    /// The median of the owners' settings in the last tick that included 5 sets, or 0 if none did.
    pub checkpoint_interval_ms: u16,
    /// How much of a replica's log the period's sets can take.
    pub set_size_kib: u32,
}

/// The fields that a batch has from version 4 on. Its own encoding is that of version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OwnerStatements {
    /// Present if the batch has a command, ends a period, or has a set that states a stall.
    pub clocks: Option<Box<OwnerClocks>>,
    /// The [`LinkSignature`]s of at least 3 sets of this tick, for one answer. They are unverified.
    pub link_signatures: Option<Box<AnswerCertificate>>,
    /// Present if the batch ends a period, from version 5 on, and only beside `clocks`.
    #[borsh(skip)]
    pub period: Option<Box<PeriodSummary>>,
    /// The observers that at least 3 sets of this tick revoke, from version 6 on.
    #[borsh(skip)]
    pub revoked_observers: Vec<u16>,
}

impl OwnerStatements {
    /// Writes all fields. With a summary, one mask replaces the tags of the readings, so the length is the same.
    pub(crate) fn write_with_period<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.revoked_observers.is_empty() {
            (REVOCATIONS_TAG, &self.revoked_observers).serialize(writer)?;
        }
        let (Some(clocks), Some(period)) = (&self.clocks, &self.period) else {
            return self.serialize(writer);
        };
        let has_reading = |owner: &ReplicaId| clocks.readings_ms[owner.index()].is_some();
        let owners: ReplicaMask = ReplicaId::all().filter(has_reading).collect();
        (PERIOD_TAG, owners).serialize(writer)?;
        (clocks.readings_ms.iter().flatten()).try_for_each(|it| it.serialize(writer))?;
        (clocks.stalled_listers, period, &self.link_signatures).serialize(writer)
    }

    /// Reads what [`Self::write_with_period`] writes.
    pub(crate) fn read_with_period<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut tag, mut revoked_observers) = (u8::deserialize_reader(reader)?, Vec::new());
        if tag == REVOCATIONS_TAG {
            (revoked_observers, tag) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if tag != PERIOD_TAG {
            let statements = Self::deserialize_reader(&mut [tag].chain(reader))?;
            return Ok(Self {
                revoked_observers,
                ..statements
            });
        }
        let mut readings_ms = [None; REPLICA_COUNT];
        for owner in ReplicaMask::deserialize_reader(reader)?.iter() {
            readings_ms[owner.index()] = Some(u64::deserialize_reader(reader)?);
        }
        let (stalled_listers, period, link_signatures) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            clocks: Some(Box::new(OwnerClocks {
                readings_ms,
                stalled_listers,
            })),
            link_signatures,
            period: Some(period),
            revoked_observers,
        })
    }
}
