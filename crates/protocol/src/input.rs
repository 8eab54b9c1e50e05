//! What devices send: the unit that replicas vote on.

use crate::reader::Reader;
use crate::{DecodeError, DeviceClass, DeviceId, DeviceRoster, Digest, HashDomain, HashList};
use std::cmp::{Ordering, Reverse};
use std::sync::Arc;

/// The length of an encoded [`InputHeader`].
pub const INPUT_HEADER_BYTES: usize = 24;
/// The largest payload of a train request.
pub const MAX_REQUEST_BYTES: usize = 512;
/// The largest payload of a dispatcher command.
pub const MAX_COMMAND_BYTES: usize = 20_000;
/// The payload of an open: the first bytes of the digest of the sender's layout.
pub type LayoutTag = [u8; 8];
/// The bits of a report's `value` that hold its state: 0 clear, 1 occupied, 2 disturbed, or
/// [`REPORT_CLEAR_AFTER_OCCUPIED`].
pub const REPORT_STATE_MASK: u8 = 0b011;
/// The state of a block that is clear, and was occupied since its last acknowledged report.
pub const REPORT_CLEAR_AFTER_OCCUPIED: u8 = 3;
/// Set in a report's `value` if the state differs from the last acknowledged one. It only raises
/// the report's priority under overload.
pub const REPORT_CHANGED_FLAG: u8 = 0b100;

/// The `value` of a request whose reply may have the trailer of unconfirmed blocks.
pub const REQUEST_TRAILER_FLAG: u8 = 1;
/// The top 16 bits of a nonce that names a session. They keep a counter from naming one.
const CONTINUATION_PREFIX: u64 = 0xc047;

/// Returns the nonce of a train's open that continues `session` of `generation`.
pub fn encode_continued_session(generation: u16, session: u32) -> u64 {
    CONTINUATION_PREFIX << 48 | u64::from(generation) << 32 | u64::from(session)
}

/// Returns whether `nonce` is a result of [`encode_continued_session`].
pub fn is_continuation_nonce(nonce: u64) -> bool {
    nonce >> 48 == CONTINUATION_PREFIX
}

/// Returns the tag of the layout with `layout_digest`.
pub fn get_layout_tag(layout_digest: &[u8; 32]) -> LayoutTag {
    std::array::from_fn(|index| layout_digest[index])
}

/// The kind of an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum InputKind {
    /// Any device: replace session `session` by `session + 1`, if `session` is the current one
    /// and the payload is the cluster's [`LayoutTag`].
    #[default]
    Open = 0,
    /// A sensor's state, in `value`.
    Report = 1,
    /// A train's request or a controller's switch report, in the payload.
    Request = 2,
    /// A dispatcher's command, in the payload.
    Command = 3,
}

impl InputKind {
    /// Decodes the two lowest bits of `bits`.
    #[inline]
    pub const fn from_low_bits(bits: u8) -> Self {
        match bits & 3 {
            0 => Self::Open,
            1 => Self::Report,
            2 => Self::Request,
            _ => Self::Command,
        }
    }

    /// Returns whether the payload limit is above 0.
    #[inline]
    pub const fn has_payload(self) -> bool {
        !matches!(self, Self::Report)
    }

    /// The payload limit. A report has no payload.
    #[inline]
    pub const fn max_payload_bytes(self) -> usize {
        match self {
            Self::Open => size_of::<LayoutTag>(),
            Self::Report => 0,
            Self::Request => MAX_REQUEST_BYTES,
            Self::Command => MAX_COMMAND_BYTES,
        }
    }
}

/// `(generation, session, sequence)`: of two inputs of one device, the greater is the newer.
pub type InputVersion = (u16, u32, u32);

/// See [`InputHeader::to_words`].
pub type HeaderWords = [u64; INPUT_HEADER_BYTES / 8];

/// The fixed part of an input. The field order is the encoding order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct InputHeader {
    /// The sender.
    pub device: DeviceId,
    /// The generation of the sender's keys.
    pub generation: u16,
    /// The kind of input.
    pub kind: InputKind,
    /// A report's state and [`REPORT_CHANGED_FLAG`]. In a command, the seconds from its call to the
    /// certification of `reference_height`, rounded up. Zero for other kinds. At most 7.
    pub value: u8,
    /// The sender's session. A device that never opened one is in session 0, which takes only opens.
    pub session: u32,
    /// Counts from 1 within a session. Zero in an open.
    pub sequence: u32,
    /// In a report, a height that was final before the observation. In a request or command, the
    /// lowest such height that proves a report fresh, or `u64::MAX`. In an open, a random nonce.
    pub reference_height: u64,
}

impl borsh::BorshSerialize for InputHeader {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

impl borsh::BorshDeserialize for InputHeader {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::from_bytes(&borsh::BorshDeserialize::deserialize_reader(reader)?)
            .map_err(std::io::Error::other)
    }
}

impl InputHeader {
    /// The position of this input among the inputs of its device.
    #[inline]
    pub const fn version(&self) -> InputVersion {
        (self.generation, self.session, self.sequence)
    }

    /// Returns whether the input may be shed under overload, since the next one supersedes it.
    #[inline]
    pub const fn is_unchanged_report(&self) -> bool {
        matches!(self.kind, InputKind::Report) && self.value & REPORT_CHANGED_FLAG == 0
    }

    /// The input's pool slot. Each device has one for opens and one for everything else.
    #[inline]
    pub const fn slot(&self) -> u64 {
        (self.device.0 as u64) << 1 | !matches!(self.kind, InputKind::Open) as u64
    }

    /// The words of the encoding. Comparing and copying them is faster than doing so by field.
    #[inline]
    pub fn to_words(&self) -> HeaderWords {
        let kind_and_value = u64::from(self.kind as u8) << 16 | u64::from(self.value) << 24;
        [
            u64::from(self.device.0) | (u64::from(self.generation) | kind_and_value) << 32,
            u64::from(self.session) | u64::from(self.sequence) << 32,
            self.reference_height,
        ]
    }

    /// The inverse of [`Self::to_words`].
    #[inline]
    pub fn from_words([fields, position, reference_height]: HeaderWords) -> Self {
        Self {
            device: DeviceId(fields as u32),
            generation: (fields >> 32) as u16,
            kind: InputKind::from_low_bits((fields >> 48) as u8),
            value: (fields >> 56) as u8,
            session: position as u32,
            sequence: (position >> 32) as u32,
            reference_height,
        }
    }

    /// The little-endian encoding.
    #[inline]
    pub fn to_bytes(&self) -> [u8; INPUT_HEADER_BYTES] {
        // Whole words, because a processor stalls when it reads one from several narrower stores.
        let mut bytes = [0; INPUT_HEADER_BYTES];
        for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(self.to_words()) {
            *chunk = word.to_le_bytes();
        }
        bytes
    }

    /// The inverse of [`Self::to_bytes`].
    #[inline]
    pub fn from_bytes(bytes: &[u8; INPUT_HEADER_BYTES]) -> Result<Self, DecodeError> {
        let mut reader = Reader(bytes);
        Ok(Self {
            device: DeviceId(reader.read_u32()?),
            generation: reader.read_u16()?,
            kind: match reader.read_u8()? {
                kind @ 0..=3 => InputKind::from_low_bits(kind),
                kind => return Err(DecodeError::invalid_field("kind", kind)),
            },
            value: match reader.read_u8()? {
                value @ 0..=7 => value,
                value => return Err(DecodeError::invalid_field("value", value)),
            },
            session: reader.read_u32()?,
            sequence: reader.read_u32()?,
            reference_height: reader.read_u64()?,
        })
    }
}

/// Why a well-formed input may not enter the pool.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    /// The device is outside the roster.
    #[error("device={0} is not in the cluster's roster")]
    UnknownDevice(DeviceId),
    /// The device's class does not send this kind.
    #[error("device={0} may not send kind={1:?}")]
    WrongKind(DeviceId, InputKind),
    /// `value`, `sequence` or the payload length is not allowed for the kind.
    #[error("{0}={1} is not valid for kind={2:?}")]
    InvalidField(&'static str, u64, InputKind),
}

/// An input. Cloning shares the payload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Input {
    /// The fixed part.
    pub header: InputHeader,
    /// `None` instead of an empty payload, so that a report needs no allocation.
    payload: Option<Arc<[u8]>>,
}

impl Input {
    /// Creates an input. `payload` is empty for a report.
    #[inline]
    pub fn new(header: InputHeader, payload: &[u8]) -> Self {
        let payload = (!payload.is_empty()).then(|| payload.into());
        Self { header, payload }
    }

    /// The encoded request or command, or the layout tag.
    #[inline]
    pub fn payload(&self) -> &[u8] {
        self.payload.as_deref().unwrap_or_default()
    }

    /// The digest of the header and the payload, by which an answer names its input.
    pub fn compute_digest(&self) -> Digest {
        InputRef::from(self).compute_digest()
    }

    /// Appends [`Self::compute_digest`] of each of `inputs` to `digests`. `list` is an empty buffer.
    pub fn compute_digests<'a>(
        inputs: impl Iterator<Item = impl Into<InputRef<'a>>>,
        list: &mut HashList,
        digests: &mut Vec<Digest>,
    ) {
        for input in inputs.map(Into::into) {
            list.push_message(|bytes| {
                bytes.extend_from_slice(&input.header.to_bytes());
                bytes.extend_from_slice(input.payload);
            });
        }
        list.drain_digests(&HashDomain::INPUT, digests);
    }

    /// See [`InputRef::compare_for_voting`].
    #[inline]
    pub fn compare_for_voting(&self, other: &Self) -> Ordering {
        InputRef::from(self).compare_for_voting(&other.into())
    }

    /// See [`InputRef::validate`].
    #[inline]
    pub fn validate(&self, roster: &DeviceRoster) -> Result<DeviceClass, InputError> {
        InputRef::from(self).validate(roster)
    }
}

impl From<InputRef<'_>> for Input {
    #[inline]
    fn from(input: InputRef<'_>) -> Self {
        Self::new(input.header, input.payload)
    }
}

/// An input that borrows its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputRef<'a> {
    /// The fixed part.
    pub header: InputHeader,
    /// The encoded request or command, or the layout tag.
    pub payload: &'a [u8],
}

impl<'a> From<&'a Input> for InputRef<'a> {
    #[inline]
    fn from(input: &'a Input) -> Self {
        Self {
            header: input.header,
            payload: input.payload(),
        }
    }
}

impl InputRef<'_> {
    /// See [`Input::compute_digest`].
    pub fn compute_digest(&self) -> Digest {
        let mut hasher = HashDomain::INPUT.create_hasher();
        hasher.update(&self.header.to_bytes());
        hasher.update(self.payload);
        hasher.finalize().into()
    }

    /// The order of input voting: by slot, then the newest first, then by the remaining fields.
    #[inline]
    pub fn compare_for_voting(&self, other: &Self) -> Ordering {
        let key = |input: &Self| (input.header.slot(), Reverse(input.header.version()));
        key(self)
            .cmp(&key(other))
            .then_with(|| (self.header, self.payload).cmp(&(other.header, other.payload)))
    }

    /// Checks everything but the payload's contents, and returns the device's class.
    #[inline]
    pub fn validate(&self, roster: &DeviceRoster) -> Result<DeviceClass, InputError> {
        let InputHeader {
            device,
            kind,
            value,
            sequence,
            ..
        } = self.header;
        let class = roster
            .classify_device(device)
            .ok_or(InputError::UnknownDevice(device))?;
        let is_value_valid = match (kind, class) {
            (InputKind::Report, DeviceClass::Sensor(_))
            | (InputKind::Command, DeviceClass::Dispatcher(_)) => value < 8,
            (InputKind::Request, DeviceClass::Train(_)) => value <= REQUEST_TRAILER_FLAG,
            (InputKind::Open, _) | (InputKind::Request, DeviceClass::Dispatcher(_)) => value == 0,
            _ => return Err(InputError::WrongKind(device, kind)),
        };
        if !is_value_valid {
            return Err(InputError::InvalidField("value", value.into(), kind));
        }
        if (sequence == 0) != (kind == InputKind::Open) {
            return Err(InputError::InvalidField("sequence", sequence.into(), kind));
        }
        let length = self.payload.len();
        if length > kind.max_payload_bytes() {
            return Err(InputError::InvalidField(
                "payload_bytes",
                length as u64,
                kind,
            ));
        }
        Ok(class)
    }
}
