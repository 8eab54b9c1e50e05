//! The unit of agreement.

use crate::input_codec::EncodedInputs;
use crate::{Digest, HashDomain};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;

/// The real time for which a replica has seen a height final before it states that height as aged.
pub const AGED_HEIGHT_INTERVAL_MS: u64 = 1_000;

/// Set in the encoded count of restart nonces if an aged height follows them. Version 1 had none.
const AGED_HEIGHT_FLAG: u32 = 1 << 31;
/// Set in addition from version 3 on, which differs from version 2 only in the rules that execute it.
const VERSION_3_FLAG: u32 = 1 << 30;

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
    pub view: u64,
    /// One more than the parent's height.
    pub height: u64,
    /// The median of the replicas' wall clocks. It is only a label, and may be less than the parent's.
    pub time_ms: u64,
    /// Covers the other fields, the parent and the inputs.
    pub digest: Digest,
}

/// A batch whose identifier was computed from its contents, also when it was decoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    id: BatchId,
    parent: BatchId,
    restart_nonces: Vec<u64>,
    /// `None` in a batch of version 1.
    aged_height: Option<u64>,
    is_version_3: bool,
    inputs: EncodedInputs,
}

impl Batch {
    /// Creates the child of `parent` at tick `view`, without an aged height.
    pub fn new(
        parent: BatchId,
        view: u64,
        time_ms: u64,
        restart_nonces: Vec<u64>,
        inputs: EncodedInputs,
    ) -> Self {
        Self::with_aged_height(parent, view, time_ms, 0, restart_nonces, inputs)
    }

    /// Creates the child of `parent` at tick `view`. See [`Self::aged_height`].
    pub fn with_aged_height(
        parent: BatchId,
        view: u64,
        time_ms: u64,
        aged_height: u64,
        restart_nonces: Vec<u64>,
        inputs: EncodedInputs,
    ) -> Self {
        let version_fields = (Some(aged_height), true);
        Self::from_fields(
            parent,
            view,
            time_ms,
            restart_nonces,
            version_fields,
            inputs,
        )
    }

    /// Returns this batch as version 2 forms it, with another digest.
    #[must_use]
    pub fn into_version_2(self) -> Self {
        let (id, version_fields) = (self.id, (Some(self.aged_height()), false));
        Self::from_fields(
            self.parent,
            id.view,
            id.time_ms,
            self.restart_nonces,
            version_fields,
            self.inputs,
        )
    }

    /// Returns a batch of the same version and parent with other `inputs`, and so another digest.
    #[must_use]
    pub fn with_inputs(&self, inputs: EncodedInputs) -> Self {
        Self::from_fields(
            self.parent,
            self.id.view,
            self.id.time_ms,
            self.restart_nonces.clone(),
            (self.aged_height, self.is_version_3),
            inputs,
        )
    }

    fn from_fields(
        parent: BatchId,
        view: u64,
        time_ms: u64,
        restart_nonces: Vec<u64>,
        (aged_height, is_version_3): (Option<u64>, bool),
        inputs: EncodedInputs,
    ) -> Self {
        let mut batch = Self {
            id: BatchId {
                view,
                height: parent.height.saturating_add(1),
                time_ms,
                digest: Digest::default(),
            },
            parent,
            restart_nonces,
            aged_height,
            is_version_3,
            inputs,
        };
        let inputs_digest = HashDomain::BATCH_INPUTS.hash_bytes(&batch.inputs.bytes);
        let mut bytes = Vec::with_capacity(160);
        (batch.write_header(&mut bytes))
            .and_then(|()| borsh::to_writer(&mut bytes, &(batch.inputs.input_count, inputs_digest)))
            .expect("writing to a Vec cannot fail");
        batch.id.digest = HashDomain::BATCH.hash_bytes(&bytes);
        batch
    }

    /// Writes everything before the inputs.
    fn write_header<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = self.aged_height.map_or(0, |_| AGED_HEIGHT_FLAG);
        let version_flag = if self.is_version_3 { VERSION_3_FLAG } else { 0 };
        let nonce_count = self.restart_nonces.len() as u32 | flag | version_flag;
        let fields = (self.parent, self.id.view, self.id.time_ms, nonce_count);
        BorshSerialize::serialize(&fields, writer)?;
        (self.restart_nonces.iter().chain(&self.aged_height))
            .try_for_each(|value| BorshSerialize::serialize(value, writer))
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
    /// sets' statements, and execution's only evidence that time has passed.
    pub fn aged_height(&self) -> u64 {
        self.aged_height.unwrap_or(0)
    }

    /// Whether this is a stored batch of version 1, whose inputs carry timestamps instead of
    /// heights. Only decoding creates one.
    pub fn is_version_1(&self) -> bool {
        self.aged_height.is_none()
    }

    /// Whether an included set of its tick was of version 3. The first such batch switches the state
    /// to the rules of version 3, which then also execute every later batch of version 2.
    pub fn is_version_3(&self) -> bool {
        self.is_version_3
    }

    /// The accepted inputs, in ascending slot order with at most one per slot.
    pub fn inputs(&self) -> &EncodedInputs {
        &self.inputs
    }

    /// An upper estimate of the batch's size, encoded or in memory.
    pub fn byte_count(&self) -> usize {
        size_of::<Self>() + self.restart_nonces.len() * 8 + self.inputs.bytes.len()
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
        let (parent, view, time_ms, nonce_count): (BatchId, u64, u64, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        let restart_nonces = (0..nonce_count & !(AGED_HEIGHT_FLAG | VERSION_3_FLAG))
            .map(|_| u64::deserialize_reader(reader))
            .collect::<io::Result<_>>()?;
        let aged_height = (nonce_count & AGED_HEIGHT_FLAG != 0)
            .then(|| u64::deserialize_reader(reader))
            .transpose()?;
        let is_version_3 = nonce_count & VERSION_3_FLAG != 0;
        if is_version_3 && aged_height.is_none() {
            let message = format!("nonce_count={nonce_count:#x} has version 3 but no aged height");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let inputs = EncodedInputs::deserialize_reader(reader)?;
        Ok(Self::from_fields(
            parent,
            view,
            time_ms,
            restart_nonces,
            (aged_height, is_version_3),
            inputs,
        ))
    }
}
