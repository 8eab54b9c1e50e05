//! The binary format: a preamble, then checksummed chunks that decode independently.

mod decoder;
mod encoder;

pub(crate) use decoder::Decoder;
pub(crate) use encoder::Encoder;

use crate::Micros;
use std::borrow::Cow;
use std::ops::Range;
use vumara_protocol::{AnswerCertificate, DeviceId, InputHeader, InputVersion, Outcome};

pub(crate) const HEADER_MAGIC: &[u8; 8] = b"VUMHISTH";
pub(crate) const STREAM_MAGIC: &[u8; 8] = b"VUMHISTS";
const FORMAT_VERSION: u32 = 2;
const PREAMBLE_BYTES: usize = 12;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 8;

/// The two lowest bits of an event's first byte.
const TYPE_MASK: u8 = 3;
const INPUT_TYPE: u8 = 0;
const ACKNOWLEDGEMENT_TYPE: u8 = 1;
const CERTIFICATE_TYPE: u8 = 2;
/// Set in the first byte if a key generation other than 0 follows.
const GENERATION_FLAG: u8 = 0x80;
/// Set in an acknowledgement's first byte if the nonce and the resulting session follow.
const SESSION_FLAG: u8 = 0x40;
/// Set in a proof's replica byte if its path equals that of the previous proof.
const SAME_PATH_FLAG: u8 = 0x80;
/// The number of recent digests, and of recent signatures, that an event can refer to by index.
const DICTIONARY_LENGTH: usize = 1024;

/// Three matching acknowledgements that a sensor received.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AcknowledgementEvent {
    /// The sensor.
    pub device: DeviceId,
    /// The version of the acknowledged input.
    pub version: InputVersion,
    /// The nonce of an acknowledged open. Zero for a report.
    pub nonce: u64,
    /// What the session layer did with the input.
    pub outcome: Outcome,
    /// The sensor's session after the input.
    pub session: u32,
    /// The height of the batch that executed the input.
    pub height: u64,
    /// The time of that batch.
    pub batch_time_ms: u64,
    /// When the third acknowledgement arrived.
    pub received_us: Micros,
}

/// One action or observation of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are the arguments of `Recorder`")]
pub enum Event<'a> {
    /// An input was sent.
    Input {
        header: InputHeader,
        payload: &'a [u8],
        scheduled_us: Micros,
        sent_us: Micros,
    },
    /// A sensor's input was acknowledged.
    Acknowledgement(AcknowledgementEvent),
    /// A train's or dispatcher's input was answered.
    Certificate {
        certificate: &'a AnswerCertificate,
        received_us: Micros,
    },
}

impl Event<'_> {
    /// The device that sent the input or received the answer.
    pub fn get_device(&self) -> DeviceId {
        match self {
            Self::Input { header, .. } => header.device,
            Self::Acknowledgement(event) => event.device,
            Self::Certificate { certificate, .. } => certificate.answer.device,
        }
    }
}

/// The previous values of the fields that are stored as differences. Zero at the start of a chunk.
#[derive(Default)]
struct DeltaBases {
    device: u64,
    clock_us: u64,
    reference_height: u64,
    height: u64,
    batch_time_ms: u64,
}

/// Recent Merkle nodes or signatures, each at the index that its own first bytes give. It is
/// allocated on first use.
#[derive(Default)]
struct Dictionary<const LENGTH: usize>(Vec<[u8; LENGTH]>);

impl<const LENGTH: usize> Dictionary<LENGTH> {
    fn get_entries(&mut self) -> &mut [[u8; LENGTH]] {
        self.0.resize(DICTIONARY_LENGTH, [0; LENGTH]);
        &mut self.0
    }

    /// Stores `value`, and returns its index if it was already there.
    fn insert(&mut self, value: &[u8; LENGTH]) -> Option<usize> {
        let index = usize::from(u16::from_le_bytes([value[0], value[1]])) % DICTIONARY_LENGTH;
        (std::mem::replace(&mut self.get_entries()[index], *value) == *value).then_some(index)
    }
}

pub(crate) fn encode_preamble(magic: &[u8; 8]) -> Vec<u8> {
    [&magic[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

/// Returns the length of `body`, its checksum and `body`.
pub(crate) fn encode_chunk(body: &[u8]) -> Vec<u8> {
    let length = u32::try_from(body.len()).expect("a chunk is smaller than 4 GiB");
    let checksum = blake3::hash(body);
    let checksum = &checksum.as_bytes()[..CHECKSUM_BYTES];
    [&length.to_le_bytes(), checksum, body].concat()
}

/// The bytes of a header or a stream.
pub(crate) trait Contents {
    fn get_length(&self) -> usize;
    /// `range` ends at or before the length.
    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, String>;
}

impl Contents for [u8] {
    fn get_length(&self) -> usize {
        self.len()
    }

    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, String> {
        Ok(self[range].into())
    }
}

/// Checks the preamble, and returns the range of each chunk's checksum and body.
pub(crate) fn split_chunks(
    contents: &(impl Contents + ?Sized),
    magic: &[u8; 8],
) -> Result<Vec<Range<usize>>, String> {
    let read_from = |offset: usize, length: usize| {
        contents.read_range(offset..contents.get_length().min(offset + length))
    };
    let decode_u32 = |bytes: &[u8]| Some(u32::from_le_bytes(*bytes.first_chunk()?));
    let version = (read_from(0, PREAMBLE_BYTES)?.strip_prefix(magic)).and_then(decode_u32);
    let version = version.ok_or_else(|| format!("expected magic={}", magic.escape_ascii()))?;
    if version != FORMAT_VERSION {
        return Err(format!("format_version={version} must be {FORMAT_VERSION}"));
    }
    let mut chunks = Vec::new();
    let mut offset = PREAMBLE_BYTES;
    while offset < contents.get_length() {
        let start = offset + LENGTH_BYTES;
        offset = decode_u32(&read_from(offset, LENGTH_BYTES)?)
            .map(|length| start + CHECKSUM_BYTES + length as usize)
            .filter(|end| *end <= contents.get_length())
            .ok_or_else(|| format!("the chunk at offset={offset} is truncated"))?;
        chunks.push(start..offset);
    }
    Ok(chunks)
}

/// Returns the body of a range from [`split_chunks`] if its checksum matches.
pub(crate) fn verify_chunk(chunk: &[u8]) -> Result<&[u8], String> {
    let (checksum, body) = chunk.split_at(CHECKSUM_BYTES);
    if !blake3::hash(body).as_bytes().starts_with(checksum) {
        let checksum = hex::encode(checksum);
        return Err(format!("a chunk does not match its checksum={checksum}"));
    }
    Ok(body)
}
