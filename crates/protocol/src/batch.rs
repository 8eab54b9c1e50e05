//! The unit of agreement.

use crate::frame::MAX_LINK_BYTES;
use crate::input_codec::EncodedInputs;
use crate::{AnswerCertificate, Digest, HashDomain, OwnerClocks, OwnerStatements, PeriodSummary};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;

/// The real time for which a replica has seen a height final before it states that height as aged.
pub const AGED_HEIGHT_INTERVAL_MS: u64 = 1_000;

/// Listings are counted within a period, whose last tick always has a batch and gets a certificate.
/// A returning replica waits for at most this many ticks, and 5 signatures cost under 2% of a period.
pub const PERIOD_TICKS: u64 = 64;

/// The bits of the encoded count of restart nonces that state the version.
const VERSION_BITS: u32 = 0xff << 24;

/// The format of a batch. The first batch of a version switches the state to that version's rules,
/// which then also execute every later batch of a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BatchVersion {
    /// Its inputs carry timestamps instead of heights.
    V1,
    /// Adds the aged height.
    V2,
    /// Differs from version 2 only in the rules that execute it.
    V3,
    /// Adds the [`OwnerStatements`].
    V4,
    /// Adds the [`PeriodSummary`], and has other rules than version 4.
    V5,
    /// Adds the revoked observers, and has other rules than version 5.
    V6,
}

impl BatchVersion {
    /// The version that this release forms.
    pub const CURRENT: Self = Self::V6;

    /// Each version after the first sets one more of the highest bits.
    fn to_bits(self) -> u32 {
        !(u32::MAX >> self as u32)
    }

    fn from_bits(bits: u32) -> io::Result<Self> {
        let mut versions = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6].into_iter();
        versions.find(|it| it.to_bits() == bits).ok_or_else(|| {
            let message = format!("version_bits={bits:#x} of a batch name no known version");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}

/// Names a batch. Votes sign all four fields, so a certificate proves the height and the time, and
/// a replica can extend a notarized batch whose body it has not received.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BatchId {
    /// The tick that formed the batch, or its view if it is of version 1.
    #[serde(rename = "view")]
    pub tick: u64,
    /// One more than the parent's height.
    pub height: u64,
    /// The median of the replicas' wall clocks. It is only a label, and may be less than the parent's.
    pub time_ms: u64,
    /// Covers the other fields, the parent and the inputs.
    pub digest: Digest,
}

/// What ordering determines about a batch, besides its inputs.
#[derive(Clone, Debug)]
pub struct BatchHeader {
    /// See [`Batch::parent`].
    pub parent: BatchId,
    /// See [`BatchId::tick`].
    pub tick: u64,
    /// See [`BatchId::time_ms`].
    pub time_ms: u64,
    /// The batch omits the fields that this version lacks.
    pub version: BatchVersion,
    /// See [`Batch::aged_height`].
    pub aged_height: u64,
    /// What the sets state about their owners.
    pub statements: OwnerStatements,
}

/// A batch whose identifier was computed from its contents, also when it was decoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    id: BatchId,
    parent: BatchId,
    restart_nonces: Vec<u64>,
    version: BatchVersion,
    /// 0 in a batch of version 1.
    aged_height: u64,
    /// Empty below version 4.
    statements: OwnerStatements,
    inputs: EncodedInputs,
}

impl Batch {
    /// Creates the child of `parent` at `tick`, without an aged height.
    pub fn new(
        parent: BatchId,
        tick: u64,
        time_ms: u64,
        restart_nonces: Vec<u64>,
        inputs: EncodedInputs,
    ) -> Self {
        Self::with_aged_height(parent, tick, time_ms, 0, restart_nonces, inputs)
    }

    /// Creates the child of `parent` at `tick`. See [`Self::aged_height`].
    pub fn with_aged_height(
        parent: BatchId,
        tick: u64,
        time_ms: u64,
        aged_height: u64,
        restart_nonces: Vec<u64>,
        inputs: EncodedInputs,
    ) -> Self {
        Self {
            id: BatchId {
                tick,
                time_ms,
                ..BatchId::default()
            },
            parent,
            restart_nonces,
            version: BatchVersion::CURRENT,
            aged_height,
            statements: OwnerStatements::default(),
            inputs,
        }
        .complete_id()
    }

    /// Creates a batch without restart nonces.
    pub fn from_header(header: BatchHeader, inputs: EncodedInputs) -> Self {
        Self {
            id: BatchId {
                tick: header.tick,
                time_ms: header.time_ms,
                ..BatchId::default()
            },
            parent: header.parent,
            restart_nonces: Vec::new(),
            version: header.version,
            aged_height: header.aged_height,
            statements: header.statements,
            inputs,
        }
        .complete_id()
    }

    /// Returns this batch without the fields that `version` lacks, and with that version's digest.
    #[must_use]
    pub fn into_version(self, version: BatchVersion) -> Self {
        Self { version, ..self }.complete_id()
    }

    /// Returns this batch as version 2 forms it, with another digest.
    #[must_use]
    pub fn into_version_2(self) -> Self {
        self.into_version(BatchVersion::V2)
    }

    /// Returns this batch in the current version with `statements`.
    #[must_use]
    pub fn with_statements(self, statements: OwnerStatements) -> Self {
        Self { statements, ..self }.into_version(BatchVersion::CURRENT)
    }

    /// Returns a batch of the same version and parent with other `inputs`, and so another digest.
    #[must_use]
    pub fn with_inputs(&self, inputs: EncodedInputs) -> Self {
        Self {
            restart_nonces: self.restart_nonces.clone(),
            statements: self.statements.clone(),
            inputs,
            ..*self
        }
        .complete_id()
    }

    /// Clears the fields that the version lacks, and computes the height and the digest.
    fn complete_id(mut self) -> Self {
        if self.version < BatchVersion::V6 {
            self.statements.revoked_observers.clear();
        }
        if self.version < BatchVersion::V5 || self.statements.clocks.is_none() {
            self.statements.period = None;
        }
        if self.version < BatchVersion::V4 {
            self.statements = OwnerStatements::default();
        }
        if self.version < BatchVersion::V2 {
            self.aged_height = 0;
        }
        let inputs_digest = HashDomain::BATCH_INPUTS.hash_bytes(&self.inputs.bytes);
        let mut bytes = Vec::with_capacity(160);
        (self.write_header(&mut bytes))
            .and_then(|()| borsh::to_writer(&mut bytes, &(self.inputs.input_count, inputs_digest)))
            .expect("writing to a Vec cannot fail");
        self.id.height = self.parent.height.saturating_add(1);
        self.id.digest = HashDomain::BATCH.hash_bytes(&bytes);
        self
    }

    /// Writes everything before the inputs.
    fn write_header<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let nonce_count = self.restart_nonces.len() as u32 | self.version.to_bits();
        let fields = (self.parent, self.id.tick, self.id.time_ms, nonce_count);
        BorshSerialize::serialize(&fields, writer)?;
        let aged_height = (self.version >= BatchVersion::V2).then_some(&self.aged_height);
        (self.restart_nonces.iter().chain(aged_height))
            .try_for_each(|value| BorshSerialize::serialize(value, writer))?;
        if self.version >= BatchVersion::V4 {
            self.statements.write_with_period(writer)?;
        }
        Ok(())
    }

    /// The identifier that votes sign.
    pub fn id(&self) -> BatchId {
        self.id
    }

    /// The batch that this one extends.
    pub fn parent(&self) -> BatchId {
        self.parent
    }

    /// The nonces of starting replicas that 3 input sets listed. Execution ignores them.
    pub fn restart_nonces(&self) -> &[u64] {
        &self.restart_nonces
    }

    /// A height that some correct replica had seen final for [`AGED_HEIGHT_INTERVAL_MS`] of its
    /// monotonic clock before this batch was decided, or 0. It is the third highest of the input
    /// sets' statements, and the only basis of logical time.
    pub fn aged_height(&self) -> u64 {
        self.aged_height
    }

    /// The highest version among the included sets that formed the batch.
    pub fn version(&self) -> BatchVersion {
        self.version
    }

    /// See [`OwnerStatements::clocks`].
    pub fn owner_clocks(&self) -> Option<&OwnerClocks> {
        self.statements.clocks.as_deref()
    }

    /// See [`OwnerStatements::link_signatures`].
    pub fn link_signatures(&self) -> Option<&AnswerCertificate> {
        self.statements.link_signatures.as_deref()
    }

    /// See [`OwnerStatements::period`].
    pub fn period_summary(&self) -> Option<&PeriodSummary> {
        self.statements.period.as_deref()
    }

    /// See [`OwnerStatements::revoked_observers`].
    pub fn revoked_observers(&self) -> &[u16] {
        &self.statements.revoked_observers
    }

    /// Whether this is a stored batch of version 1, whose inputs carry timestamps instead of
    /// heights. Only decoding creates one.
    pub fn is_version_1(&self) -> bool {
        self.version == BatchVersion::V1
    }

    /// Whether the version is at least 3.
    pub fn is_version_3(&self) -> bool {
        self.version >= BatchVersion::V3
    }

    /// The accepted inputs, in ascending slot order with at most one per slot.
    pub fn inputs(&self) -> &EncodedInputs {
        &self.inputs
    }

    /// An upper estimate of the batch's size, encoded or in memory.
    pub fn byte_count(&self) -> usize {
        size_of::<Self>()
            + self.restart_nonces.len() * 8
            + self.inputs.bytes.len()
            + size_of_val(self.revoked_observers())
            + self.owner_clocks().map_or(0, size_of_val)
            + self.period_summary().map_or(0, size_of_val)
            + self.link_signatures().map_or(0, |_| MAX_LINK_BYTES)
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.write_header(writer)?;
        BorshSerialize::serialize(&self.inputs, writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (parent, tick, time_ms, nonce_count): (BatchId, u64, u64, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        let version = BatchVersion::from_bits(nonce_count & VERSION_BITS)?;
        let batch = Self {
            id: BatchId {
                tick,
                time_ms,
                ..BatchId::default()
            },
            parent,
            version,
            restart_nonces: (0..nonce_count & !VERSION_BITS)
                .map(|_| u64::deserialize_reader(reader))
                .collect::<io::Result<_>>()?,
            aged_height: match version >= BatchVersion::V2 {
                true => u64::deserialize_reader(reader)?,
                false => 0,
            },
            statements: match version {
                BatchVersion::V1 | BatchVersion::V2 | BatchVersion::V3 => {
                    OwnerStatements::default()
                }
                BatchVersion::V4 => OwnerStatements::deserialize_reader(reader)?,
                BatchVersion::V5 | BatchVersion::V6 => OwnerStatements::read_with_period(reader)?,
            },
            inputs: EncodedInputs::deserialize_reader(reader)?,
        };
        Ok(batch.complete_id())
    }
}
