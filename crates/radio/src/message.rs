//! The messages that carry an input and its answer.

use crate::connection::Nonce;
use crate::handshake::Bases;
use crate::incarnation::Incarnation;
use crate::reply::{Reply, compress_reply, expand_reply};
use crate::request::{Payload, compress_request, expand_request};
use crate::wire::{Reader, Writer, pack_flags, unpack_flags};
use crate::{Datagram, Error, Result};

const REQUEST_TYPE: u8 = 1;
const START_TYPE: u8 = 2;
const ANSWER_TYPE: u8 = 1;

/// What dates an input, or takes its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputKind {
    /// An input of the connection's session.
    Request {
        /// As in the input's header.
        reference_height: u64,
    },
    /// An input that takes a session.
    Start {
        /// The sending process.
        incarnation: Incarnation,
        /// The area has already executed a `Start` of that incarnation.
        is_confirmed: bool,
        /// The first bytes of the digest of the train's layout.
        layout_digest: [u8; 8],
        /// It is 0 if the process does not know it.
        journey: u64,
    },
}

/// A train's Request or Start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Input {
    /// Its own fields.
    pub kind: InputKind,
    /// As in the input's header.
    pub sequence: u32,
    /// The request with any context. Only a Start's can be empty.
    pub payload: Payload,
    /// It is new for each transmission, and absent in an Initial.
    pub nonce: Option<Nonce>,
    /// Otherwise the replica only orders the input.
    pub needs_answer: bool,
    /// The train has the bytes for one notification.
    pub accepts_notification: bool,
}

impl Input {
    /// Appends it to `output`. A Start depends on no base, so it can precede the Response.
    pub fn encode(&self, bases: &Bases, output: &mut Datagram) -> Result<()> {
        let (message_type, is_confirmed, base_height) = match self.kind {
            InputKind::Request { .. } => (REQUEST_TYPE, false, bases.replica.height),
            InputKind::Start { is_confirmed, .. } => (START_TYPE, is_confirmed, 0),
        };
        let flags = [
            self.needs_answer,
            self.accepts_notification,
            is_confirmed,
            self.payload.is_empty(),
        ];
        output.write_u8(message_type | pack_flags(flags) << 4)?;
        output.write_bytes(self.nonce.as_slice().as_flattened())?;
        match self.kind {
            InputKind::Request { reference_height } => {
                output.write_varint(self.sequence.wrapping_sub(bases.train.base_sequence))?;
                output.write_relative(reference_height, base_height)?;
            }
            InputKind::Start {
                incarnation,
                layout_digest,
                journey,
                ..
            } => {
                output.write_varint(self.sequence)?;
                output.write_bytes(&incarnation.number.to_le_bytes())?;
                output.write_bytes(
                    [
                        incarnation.tag.to_le_bytes(),
                        layout_digest,
                        journey.to_le_bytes(),
                    ]
                    .as_flattened(),
                )?;
                if self.payload.is_empty() {
                    return Ok(());
                }
            }
        }
        compress_request(&self.payload, base_height, output)
    }

    /// Removes one from the start of `messages`.
    pub fn decode(messages: &mut &[u8], bases: &Bases, is_in_initial: bool) -> Result<Self> {
        let mut reader = Reader(messages);
        let byte = reader.read_u8()?;
        let [needs_answer, accepts_notification, is_confirmed, is_empty] = unpack_flags(byte >> 4)?;
        let nonce = reader.read_if(!is_in_initial, Reader::read_array)?;
        let sequence: u32 = reader.read_varint()?;
        let (kind, sequence, base_height) = match byte & 15 {
            REQUEST_TYPE if !(is_in_initial || is_confirmed || is_empty) => {
                let reference_height = reader.read_relative(bases.replica.height)?;
                let sequence = sequence.wrapping_add(bases.train.base_sequence);
                (
                    InputKind::Request { reference_height },
                    sequence,
                    bases.replica.height,
                )
            }
            START_TYPE => {
                let kind = InputKind::Start {
                    incarnation: Incarnation {
                        number: reader.read_u32()?,
                        tag: reader.read_u64()?,
                    },
                    is_confirmed,
                    layout_digest: reader.read_array()?,
                    journey: reader.read_u64()?,
                };
                (kind, sequence, 0)
            }
            _ => return Err(Error::Malformed),
        };
        let payload = reader.read_if(!is_empty, |it| expand_request(it, base_height))?;
        *messages = reader.0;
        Ok(Self {
            kind,
            sequence,
            payload: payload.unwrap_or_default(),
            nonce,
            needs_answer,
            accepts_notification,
        })
    }
}

/// The fields of an answer that a train cannot infer for a Start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionResult<'a> {
    /// As in the signed contents.
    pub outcome: u8,
    /// As in the signed contents.
    pub session: u32,
    /// The decision up to its reply.
    pub decision_prefix: &'a [u8],
}

/// A replica's answer. With its input, it gives the signed contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer<'a> {
    /// The number of the replica's newest change.
    pub configuration_number: u32,
    /// As in the signed contents.
    pub height: u64,
    /// As in the signed contents.
    pub batch_time_ms: u64,
    /// It is absent for an executed Request.
    pub session_result: Option<SessionResult<'a>>,
    /// It is empty unless the input was executed.
    pub reply: Reply,
    /// The replica's signature of the Merkle root.
    pub signature: [u8; 64],
    /// The siblings from the answer's leaf to that root.
    pub merkle_path: &'a [[u8; 32]],
}

/// What both ends know of the input that an answer's nonce names.
#[derive(Clone, Copy, Debug)]
pub struct AnsweredInput<'a> {
    /// Its kind.
    pub kind: InputKind,
    /// Its [`crate::request::parse_path`].
    pub path: &'a [u32],
}

impl AnsweredInput<'_> {
    fn get_base_height(&self, bases: &Bases) -> u64 {
        match self.kind {
            InputKind::Request { reference_height } => reference_height,
            InputKind::Start { .. } => bases.replica.height,
        }
    }
}

impl<'a> Answer<'a> {
    /// Appends it to `output`.
    pub fn encode(&self, input: AnsweredInput, bases: &Bases, output: &mut Datagram) -> Result<()> {
        let has_path = !self.merkle_path.is_empty();
        let has_number = self.configuration_number != bases.replica.configuration_number;
        let flags = [
            has_path,
            self.session_result.is_some(),
            has_number,
            self.reply.is_empty(),
        ];
        output.write_u8(ANSWER_TYPE | pack_flags(flags) << 4)?;
        if has_number {
            output.write_varint(self.configuration_number)?;
        }
        output.write_relative(self.height, input.get_base_height(bases))?;
        output.write_relative(self.batch_time_ms, bases.replica.time_ms)?;
        if let Some(result) = self.session_result {
            output.write_u8(result.outcome)?;
            output.write_bytes(&result.session.to_le_bytes())?;
            output.write_sized(result.decision_prefix)?;
        }
        if !self.reply.is_empty() {
            compress_reply(&self.reply, input.path, bases.replica.overlap_m, output)?;
        }
        output.write_bytes(&self.signature)?;
        if has_path {
            output.write_varint(self.merkle_path.len() as u64)?;
            output.write_bytes(self.merkle_path.as_flattened())?;
        }
        Ok(())
    }

    /// Removes one from the start of `messages`.
    pub fn decode(messages: &mut &'a [u8], input: AnsweredInput, bases: &Bases) -> Result<Self> {
        let mut reader = Reader(messages);
        let byte = reader.read_u8()?;
        if byte & 15 != ANSWER_TYPE {
            return Err(Error::Malformed);
        }
        let [has_path, has_result, has_number, is_empty] = unpack_flags(byte >> 4)?;
        let configuration_number = reader.read_if(has_number, Reader::read_varint)?;
        let height = reader.read_relative(input.get_base_height(bases))?;
        let batch_time_ms = reader.read_relative(bases.replica.time_ms)?;
        let session_result = reader.read_if(has_result, |it| {
            Ok(SessionResult {
                outcome: it.read_u8()?,
                session: it.read_u32()?,
                decision_prefix: it.read_sized()?,
            })
        })?;
        let reply = reader.read_if(!is_empty, |it| {
            expand_reply(it, input.path, bases.replica.overlap_m)
        })?;
        let signature = reader.read_array()?;
        let path_length = reader
            .read_if(has_path, Reader::read_varint::<u8>)?
            .unwrap_or(0);
        let (merkle_path, _) = reader
            .read_bytes(32 * usize::from(path_length))?
            .as_chunks();
        *messages = reader.0;
        Ok(Self {
            configuration_number: configuration_number
                .unwrap_or(bases.replica.configuration_number),
            height,
            batch_time_ms,
            session_result,
            reply: reply.unwrap_or_default(),
            signature,
            merkle_path,
        })
    }
}
