//! The frames of a device connection: a 16-bit length, a type byte and a body.
//!
//! `docs/protocol.md` specifies every byte.

mod acknowledgement_group;
mod answer_group;
mod history;
mod input_group;
mod keys;
mod link;
mod notification;
mod receipt;
mod recovery;
mod seal;
mod upgrade;

pub use acknowledgement_group::{
    AcknowledgementGroupFrame, ExecutedReport, write_acknowledgement_group_frame,
};
pub use answer_group::{AnswerGroup, AnswerGroupFrame, write_answer_group_frames};
pub use history::{CertificateFrame, HistoryFrame, MAX_SHOWN_DECISION_BYTES};
pub use input_group::{InputGroup, InputGroupFrame, MAX_GROUP_LENGTH};
pub use keys::{
    KeyName, KeyRequestFrame, KeyResponseFrame, MAX_REQUESTED_KEY_COUNT, SignedSecretId,
};
pub use link::{LinkFrame, MAX_LINK_BYTES, MAX_LINK_FRAME_BYTES, write_link_request_frame};
pub use notification::{
    MAX_NOTIFIED_DEVICE_COUNT, NotificationFrame, OccupationFrame, Subscription,
};
pub use receipt::{Receipt, SessionHint, write_receipt_request_frame};
pub use recovery::{
    AssemblyStep, RECOVERY_PART_BYTES, RecoveryPart, RecoveryRequest, StatementAssembler,
};
pub use seal::{Nonce, NonceFrame, Seal, Sealer, compute_key_digest, write_key_proof_frame};
pub use upgrade::UPGRADE_REQUEST_FRAME;

use crate::mac::compute_tags;
use crate::reader::Reader;
use crate::{
    Answer, AnswerProof, Challenge, ClusterId, DecodeError, DeviceId, Digest, INPUT_HEADER_BYTES,
    Input, InputHeader, InputList, InputRef, LayoutTag, MAX_COMMAND_BYTES, MAX_MERKLE_PATH_LENGTH,
    MacKey, MacTag, Outcome, REPLICA_COUNT, ReplicaId, SecretSource, Signature, TAG_BATCH_LENGTH,
};
use arrayvec::ArrayVec;
use borsh::BorshDeserialize;

/// The version of the device protocol, sent in [`Hello`].
pub const PROTOCOL_VERSION: u16 = 2;
/// The largest length field of a frame from a device.
pub const MAX_DEVICE_FRAME_BYTES: usize = 1 + INPUT_HEADER_BYTES + MAX_COMMAND_BYTES + TAG_BYTES;
/// The largest decision that fits a frame beside the longest path.
pub const MAX_DECISION_BYTES: usize = 64_000;

const TAG_BYTES: usize = 16;
const HELLO_TYPE: u8 = 1;
const INPUT_TYPE: u8 = 2;
const ACKNOWLEDGEMENT_TYPE: u8 = 3;
const ANSWER_TYPE: u8 = 4;
const PING_TYPE: u8 = 5;
const PONG_TYPE: u8 = 6;
const GROUPING_TYPE: u8 = 7;
const INPUT_GROUP_TYPE: u8 = 8;
const ACKNOWLEDGEMENT_GROUP_TYPE: u8 = 9;
const ANSWER_GROUP_TYPE: u8 = 10;

/// A device's liveness probe, as a whole frame.
pub const PING_FRAME: [u8; 3] = [1, 0, PING_TYPE];
/// A replica's response to [`PING_FRAME`], as a whole frame.
pub const PONG_FRAME: [u8; 3] = [1, 0, PONG_TYPE];

/// Removes the first frame from `buffer`, and returns its type byte and body. Returns `Ok(None)`
/// if that frame is incomplete.
#[inline]
fn split_frame<'a>(
    buffer: &mut &'a [u8],
    max_length: usize,
) -> Result<Option<(u8, Reader<'a>)>, DecodeError> {
    let mut reader = Reader(buffer);
    let Ok(length) = reader.read_u16() else {
        return Ok(None);
    };
    if length == 0 || usize::from(length) > max_length {
        return Err(DecodeError::invalid_field("frame_length", length));
    }
    let Ok(frame) = reader.read_slice(length.into()) else {
        return Ok(None);
    };
    *buffer = reader.0;
    Ok(Some((frame[0], Reader(&frame[1..]))))
}

#[inline]
fn write_frame(output: &mut Vec<u8>, frame_type: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend_from_slice(&[0, 0, frame_type]);
    write_body(output);
    let length = u16::try_from(output.len() - start - 2).expect("payload limits bound each frame");
    output[start..start + 2].copy_from_slice(&length.to_le_bytes());
}

/// The first frame that a replica sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// [`PROTOCOL_VERSION`].
    pub version: u16,
    /// The sender's cluster.
    pub cluster_id: ClusterId,
    /// The sender's epoch.
    pub epoch: u32,
    /// The sender.
    pub replica: ReplicaId,
    /// Covered by the tag of every input on this connection.
    pub challenge: Challenge,
}

impl Hello {
    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, HELLO_TYPE, |body| {
            body.extend_from_slice(&self.version.to_le_bytes());
            body.extend_from_slice(&self.cluster_id.0);
            body.extend_from_slice(&self.epoch.to_le_bytes());
            body.push(self.replica.index() as u8);
            body.extend_from_slice(&self.challenge.0);
        });
    }

    fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            version: reader.read_u16()?,
            cluster_id: ClusterId(reader.read_array()?),
            epoch: reader.read_u32()?,
            replica: read_replica(reader)?,
            challenge: Challenge(reader.read_array()?),
        })
    }
}

/// How a replica may combine its answers on a connection. The default combines nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grouping {
    /// Only the holder of all the sensors' keys can check a group of acknowledgements.
    pub groups_acknowledgements: bool,
    /// Anyone can split a group of answers into single ones.
    pub groups_answers: bool,
    /// After a write of several answers, the next write waits for this long.
    pub interval_ms: u8,
}

impl Grouping {
    /// Groups both kinds of answer.
    pub const fn with_interval(interval_ms: u8) -> Self {
        Self {
            groups_acknowledgements: true,
            groups_answers: true,
            interval_ms,
        }
    }

    /// Appends the frame to `output`.
    pub fn write_frame(self, output: &mut Vec<u8>) {
        let kinds = u8::from(self.groups_acknowledgements) | u8::from(self.groups_answers) << 1;
        write_frame(output, GROUPING_TYPE, |body| {
            body.extend([kinds, self.interval_ms])
        });
    }

    fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_array()? {
            [kinds @ 0..=3, interval_ms] => Ok(Self {
                groups_acknowledgements: kinds & 1 != 0,
                groups_answers: kinds & 2 != 0,
                interval_ms,
            }),
            [kinds, _] => Err(DecodeError::invalid_field("grouping_kinds", kinds)),
        }
    }
}

#[inline]
fn read_outcome(reader: &mut Reader<'_>) -> Result<Outcome, DecodeError> {
    let code = reader.read_u8()?;
    Outcome::try_from_slice(&[code]).map_err(|_| DecodeError::invalid_field("outcome", code))
}

fn read_replica(reader: &mut Reader<'_>) -> Result<ReplicaId, DecodeError> {
    let index = reader.read_u8()?;
    ReplicaId::new(index.into()).ok_or(DecodeError::invalid_field("replica", index))
}

/// An input's tag covers the frame type, the challenge and the header, and then the payload.
#[inline]
fn encode_tag_prefix(challenge: Challenge, header: &InputHeader) -> [u8; 9 + INPUT_HEADER_BYTES] {
    let mut prefix = [INPUT_TYPE; _];
    prefix[1..9].copy_from_slice(&challenge.0);
    prefix[9..].copy_from_slice(&header.to_bytes());
    prefix
}

#[inline]
fn compute_input_tag(
    key: &MacKey,
    challenge: Challenge,
    header: &InputHeader,
    payload: &[u8],
) -> MacTag {
    key.compute_joint_tag(&encode_tag_prefix(challenge, header), payload)
}

/// Returns the tag of `input` for each of at most [`REPLICA_COUNT`] `connections`.
#[inline]
pub fn compute_input_tags(
    input: &Input,
    connections: &[(MacKey, Challenge)],
) -> ArrayVec<MacTag, { REPLICA_COUNT.next_power_of_two() }> {
    let (header, payload) = (&input.header, input.payload());
    let connections = connections.iter();
    if payload.is_empty() {
        compute_tags(
            connections.map(|&(key, challenge)| (key, encode_tag_prefix(challenge, header))),
        )
    } else if let Ok(layout_tag) = <&LayoutTag>::try_from(payload) {
        compute_tags(connections.map(|&(key, challenge)| {
            let mut message = [0; 9 + INPUT_HEADER_BYTES + size_of::<LayoutTag>()];
            let (prefix, suffix) = message.split_at_mut(9 + INPUT_HEADER_BYTES);
            prefix.copy_from_slice(&encode_tag_prefix(challenge, header));
            suffix.copy_from_slice(layout_tag);
            (key, message)
        }))
    } else {
        connections
            .map(|(key, challenge)| compute_input_tag(key, *challenge, header, payload))
            .collect()
    }
}

/// Appends `input` to `output`, authenticated with `key` for the connection that has `challenge`.
#[inline]
pub fn write_input_frame(output: &mut Vec<u8>, input: &Input, key: &MacKey, challenge: Challenge) {
    let tag = compute_input_tag(key, challenge, &input.header, input.payload());
    write_tagged_input_frame(output, input, tag);
}

/// Appends `input` to `output`, with a `tag` from [`compute_input_tags`].
#[inline]
pub fn write_tagged_input_frame(output: &mut Vec<u8>, input: &Input, tag: MacTag) {
    write_frame(output, INPUT_TYPE, |body| {
        body.extend_from_slice(&input.header.to_bytes());
        if !input.payload().is_empty() {
            body.extend_from_slice(input.payload());
        }
        body.extend_from_slice(&tag.0);
    });
}

/// A received input whose tag has not been checked.
#[derive(Clone, Copy, Debug)]
pub struct UnverifiedInput<'a> {
    /// Names the key to check the tag with.
    pub header: InputHeader,
    payload: &'a [u8],
    tag: MacTag,
}

impl<'a> UnverifiedInput<'a> {
    /// Returns the input if its tag is valid for `key` and `challenge`.
    #[inline]
    pub fn verify_tag(&self, key: &MacKey, challenge: Challenge) -> Option<Input> {
        (compute_input_tag(key, challenge, &self.header, self.payload) == self.tag)
            .then(|| Input::new(self.header, self.payload))
    }

    /// Like [`Self::verify_tag`] for at most [`TAG_BATCH_LENGTH`] `inputs`, with keys derived from
    /// `secret`.
    #[inline]
    pub fn verify_tags(
        inputs: &[Self],
        secret: &impl SecretSource,
        challenge: Challenge,
    ) -> impl Iterator<Item = Option<InputRef<'a>>> {
        let contents: ArrayVec<_, TAG_BATCH_LENGTH> = inputs.iter().map(Self::get_input).collect();
        let tags = compute_expected_tags(&contents, secret, challenge);
        (inputs.iter().zip(tags)).map(|(input, tag)| (input.tag == tag).then(|| input.get_input()))
    }

    /// Returns the input without checking its tag.
    #[inline]
    pub fn get_input(&self) -> InputRef<'a> {
        InputRef {
            header: self.header,
            payload: self.payload,
        }
    }
}

#[inline]
fn compute_expected_tags(
    inputs: &[InputRef<'_>],
    secret: &impl SecretSource,
    challenge: Challenge,
) -> ArrayVec<MacTag, TAG_BATCH_LENGTH> {
    let keys = secret.derive_keys(inputs.iter().map(|input| &input.header));
    let mut tags = compute_tags(
        (keys.iter().zip(inputs))
            .map(|(key, input)| (*key, encode_tag_prefix(challenge, &input.header))),
    );
    for ((tag, key), input) in tags.iter_mut().zip(&keys).zip(inputs) {
        if !input.payload.is_empty() {
            *tag = compute_input_tag(key, challenge, &input.header, input.payload);
        }
    }
    tags
}

/// Returns the sum of the tags of `inputs`, with keys derived from `secret`.
pub fn sum_input_tags(
    inputs: &InputList,
    secret: &impl SecretSource,
    challenge: Challenge,
) -> MacTag {
    let mut iterator = inputs.iter();
    let sum_chunk = |_| -> MacTag {
        let chunk: ArrayVec<_, TAG_BATCH_LENGTH> =
            iterator.by_ref().take(TAG_BATCH_LENGTH).collect();
        let tags = compute_expected_tags(&chunk, secret, challenge);
        tags.into_iter().sum()
    };
    let chunk_count = inputs.len().div_ceil(TAG_BATCH_LENGTH);
    (0..chunk_count).map(sum_chunk).sum()
}

/// A frame from a device.
#[derive(Clone, Copy, Debug)]
pub enum DeviceFrame<'a> {
    /// An input.
    Input(UnverifiedInput<'a>),
    /// Several inputs.
    InputGroup(InputGroupFrame<'a>),
    /// Replaces the connection's setting.
    Grouping(Grouping),
    /// Asks for [`PONG_FRAME`].
    Ping,
    /// Asks for the links from this configuration number on.
    LinkRequest(u32),
    /// Asks for a part of the next statement of the recovery keys.
    RecoveryRequest(RecoveryRequest),
    /// Asks for an [`crate::UpgradeReport`].
    UpgradeRequest,
    /// Asks for seals.
    Nonce(NonceFrame),
    /// Asks for the keys of the replica's present master secret.
    KeyRequest(KeyRequestFrame<'a>),
    /// Replaces the connection's subscription.
    Subscribe(Subscription),
    /// Asks for a [`Receipt`] with this timestamp.
    ReceiptRequest(u64),
    /// The response to a [`HistoryFrame`].
    Certificate(CertificateFrame<'a>),
}

impl<'a> DeviceFrame<'a> {
    /// Removes the first frame from `buffer`. Returns `Ok(None)` if it is incomplete.
    #[inline]
    pub fn parse(buffer: &mut &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let Some((frame_type, mut body)) = split_frame(buffer, MAX_DEVICE_FRAME_BYTES)? else {
            return Ok(None);
        };
        let frame = match frame_type {
            INPUT_TYPE => Self::Input(UnverifiedInput {
                header: InputHeader::from_bytes(&body.read_array()?)?,
                payload: body.read_slice(body.0.len().saturating_sub(TAG_BYTES))?,
                tag: MacTag(body.read_array()?),
            }),
            INPUT_GROUP_TYPE => Self::InputGroup(InputGroupFrame {
                tag_sum: MacTag(body.read_array()?),
                encoding: std::mem::take(&mut body.0),
            }),
            GROUPING_TYPE => Self::Grouping(Grouping::read_body(&mut body)?),
            PING_TYPE => Self::Ping,
            upgrade::UPGRADE_REQUEST_TYPE => Self::UpgradeRequest,
            seal::NONCE_TYPE => Self::Nonce(NonceFrame::read_body(&mut body)?),
            keys::KEY_REQUEST_TYPE => Self::KeyRequest(KeyRequestFrame::read_body(&mut body)?),
            notification::SUBSCRIBE_TYPE => Self::Subscribe(Subscription::read_body(&mut body)?),
            receipt::RECEIPT_REQUEST_TYPE => Self::ReceiptRequest(body.read_u64()?),
            recovery::RECOVERY_REQUEST_TYPE => {
                Self::RecoveryRequest(RecoveryRequest::read_body(&mut body)?)
            }
            history::CERTIFICATE_TYPE => {
                Self::Certificate(CertificateFrame(std::mem::take(&mut body.0)))
            }
            link::LINK_REQUEST_TYPE => Self::LinkRequest(body.read_u32()?),
            _ => return Err(DecodeError::invalid_field("frame_type", frame_type)),
        };
        body.expect_end()?;
        Ok(Some(frame))
    }
}

/// The contents of an answer to a sensor. Three replicas must send them identically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Acknowledgement {
    /// The sensor.
    pub device: DeviceId,
    /// The sequence number of the input: 0 for an open.
    pub sequence: u32,
    /// What the session layer did with the input.
    pub outcome: Outcome,
    /// The sensor's session after the input.
    pub session: u32,
    /// The height of the batch that executed the input.
    pub height: u64,
    /// The time of that batch.
    pub batch_time_ms: u64,
}

impl Acknowledgement {
    const BYTES: usize = 29;

    #[inline]
    fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[0..4].copy_from_slice(&self.device.0.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.sequence.to_le_bytes());
        bytes[8] = self.outcome as u8;
        bytes[9..13].copy_from_slice(&self.session.to_le_bytes());
        bytes[13..21].copy_from_slice(&self.height.to_le_bytes());
        bytes[21..29].copy_from_slice(&self.batch_time_ms.to_le_bytes());
        bytes
    }

    #[inline]
    fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            device: DeviceId(reader.read_u32()?),
            sequence: reader.read_u32()?,
            outcome: read_outcome(reader)?,
            session: reader.read_u32()?,
            height: reader.read_u64()?,
            batch_time_ms: reader.read_u64()?,
        })
    }

    #[inline]
    fn encode_tag_message(
        &self,
        epoch: u32,
        input: &InputHeader,
    ) -> [u8; 5 + INPUT_HEADER_BYTES + Self::BYTES] {
        let mut message = [ACKNOWLEDGEMENT_TYPE; _];
        message[1..5].copy_from_slice(&epoch.to_le_bytes());
        message[5..5 + INPUT_HEADER_BYTES].copy_from_slice(&input.to_bytes());
        message[5 + INPUT_HEADER_BYTES..].copy_from_slice(&self.to_bytes());
        message
    }

    /// The tag covers the frame type, the epoch, the header of the acknowledged `input`, and the
    /// acknowledgement.
    #[inline]
    pub fn compute_tag(&self, key: &MacKey, epoch: u32, input: &InputHeader) -> MacTag {
        key.compute_tag(&self.encode_tag_message(epoch, input))
    }

    /// Like [`Self::compute_tag`] for at most [`TAG_BATCH_LENGTH`] `items`.
    #[inline]
    pub fn compute_tags<'a>(
        epoch: u32,
        items: impl ExactSizeIterator<Item = (&'a Self, &'a MacKey, &'a InputHeader)>,
    ) -> ArrayVec<MacTag, TAG_BATCH_LENGTH> {
        compute_tags(items.map(|(acknowledgement, key, input)| {
            (*key, acknowledgement.encode_tag_message(epoch, input))
        }))
    }

    /// Appends the frame that acknowledges `input` to `output`.
    #[inline]
    pub fn write_frame(&self, output: &mut Vec<u8>, key: &MacKey, epoch: u32, input: &InputHeader) {
        self.write_tagged_frame(output, self.compute_tag(key, epoch, input));
    }

    /// Appends the frame to `output`, with a `tag` from [`Self::compute_tags`].
    #[inline]
    pub fn write_tagged_frame(&self, output: &mut Vec<u8>, tag: MacTag) {
        write_frame(output, ACKNOWLEDGEMENT_TYPE, |body| {
            body.extend_from_slice(&self.to_bytes());
            body.extend_from_slice(&tag.0);
        });
    }
}

/// Appends `answer`, whose decision is at most [`MAX_DECISION_BYTES`] long, to `output`. The body
/// is the encoding of an [`Answer`] and then of an [`AnswerProof`].
pub fn write_answer_frame<'a>(
    output: &mut Vec<u8>,
    answer: &Answer,
    replica: ReplicaId,
    signature: &Signature,
    path: impl Iterator<Item = &'a Digest> + Clone,
) {
    write_frame(output, ANSWER_TYPE, |body| {
        let path_length = path.clone().count() as u32;
        borsh::to_writer(&mut *body, &(answer, replica, signature, path_length))
            .expect("writing to a Vec cannot fail");
        path.for_each(|sibling| body.extend_from_slice(&sibling.0));
    });
}

/// A received answer frame, left encoded so that a client can discard it cheaply.
#[derive(Clone, Copy, Debug)]
pub struct AnswerFrame<'a> {
    /// The answer's device.
    pub device: DeviceId,
    /// The answer's input digest.
    pub input_digest: Digest,
    body: &'a [u8],
}

impl AnswerFrame<'_> {
    /// Returns whether the frame carries the [`Answer`] whose encoding is `encoded_answer`.
    pub fn has_answer(&self, encoded_answer: &[u8]) -> bool {
        self.body.starts_with(encoded_answer)
    }

    /// Decodes the frame. The signature is not verified.
    pub fn decode(&self) -> Result<(Answer, AnswerProof), DecodeError> {
        let (answer, proof) = Self::read_body(&mut Reader(self.body))
            .map_err(|_| DecodeError::invalid_field("answer_bytes", self.body.len() as u64))?;
        match proof.path.len() {
            0..=MAX_MERKLE_PATH_LENGTH => Ok((answer, proof)),
            length => Err(DecodeError::invalid_field("path_length", length as u64)),
        }
    }

    /// Reads the Borsh encoding, several times faster than the derived code.
    fn read_body(reader: &mut Reader<'_>) -> Result<(Answer, AnswerProof), DecodeError> {
        let answer = Answer {
            device: DeviceId(reader.read_u32()?),
            input_digest: Digest(reader.read_array()?),
            outcome: read_outcome(reader)?,
            session: reader.read_u32()?,
            height: reader.read_u64()?,
            batch_time_ms: reader.read_u64()?,
            decision: {
                let length = reader.read_u32()? as usize;
                reader.read_slice(length)?.to_vec()
            },
        };
        let (replica, signature) = (read_replica(reader)?, Signature(reader.read_array()?));
        let path_bytes = (reader.read_u32()? as usize).saturating_mul(size_of::<Digest>());
        let siblings = reader.read_slice(path_bytes)?.as_chunks().0;
        reader.expect_end()?;
        let path = siblings.iter().copied().map(Digest).collect();
        let proof = AnswerProof {
            replica,
            signature,
            path,
        };
        Ok((answer, proof))
    }
}

/// A frame from a replica.
#[derive(Clone, Copy, Debug)]
pub enum ReplicaFrame<'a> {
    /// The first frame of a connection.
    Hello(Hello),
    /// An answer to a sensor, with a tag that has not been checked.
    Acknowledgement(Acknowledgement, MacTag),
    /// An answer to a train or a dispatcher.
    Answer(AnswerFrame<'a>),
    /// Several acknowledgements.
    AcknowledgementGroup(AcknowledgementGroupFrame<'a>),
    /// Several answers.
    AnswerGroup(AnswerGroupFrame<'a>),
    /// The response to [`PING_FRAME`].
    Pong,
    /// A link of the chain of configurations.
    Link(LinkFrame<'a>),
    /// A requested part of a statement of the recovery keys.
    RecoveryPart(RecoveryPart<'a>),
    /// The seal of the next frame, which has not been checked.
    Seal(Seal),
    /// A signature on [`compute_key_digest`] of the key of the seals.
    KeyProof(Signature),
    /// The requested keys.
    KeyResponse(KeyResponseFrame<'a>),
    /// A hint to repeat inputs, on a subscribed connection.
    Notification(NotificationFrame<'a>),
    /// Held blocks that have become occupied, on a subscribed connection.
    Occupation(OccupationFrame<'a>),
    /// The response to a request for one.
    Receipt(Receipt),
    /// The current session of a device, on a subscribed connection.
    SessionHint(SessionHint),
    /// What the replica has executed, once on a subscribed connection.
    History(HistoryFrame),
}

impl<'a> ReplicaFrame<'a> {
    /// Removes the first frame from `buffer`. Returns `Ok(None)` if it is incomplete.
    #[inline]
    pub fn parse(buffer: &mut &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let Some((frame_type, mut body)) = split_frame(buffer, u16::MAX.into())? else {
            return Ok(None);
        };
        let frame = match frame_type {
            HELLO_TYPE => Self::Hello(Hello::read_body(&mut body)?),
            ACKNOWLEDGEMENT_TYPE => Self::Acknowledgement(
                Acknowledgement::read_body(&mut body)?,
                MacTag(body.read_array()?),
            ),
            ANSWER_TYPE => {
                return Ok(Some(Self::Answer(AnswerFrame {
                    body: body.0,
                    device: DeviceId(body.read_u32()?),
                    input_digest: Digest(body.read_array()?),
                })));
            }
            ACKNOWLEDGEMENT_GROUP_TYPE => Self::AcknowledgementGroup(AcknowledgementGroupFrame {
                tag_sum: MacTag(body.read_array()?),
                encoding: std::mem::take(&mut body.0),
            }),
            ANSWER_GROUP_TYPE => Self::AnswerGroup(AnswerGroupFrame(std::mem::take(&mut body.0))),
            PONG_TYPE => Self::Pong,
            seal::SEAL_TYPE => Self::Seal(Seal::read_body(&mut body)?),
            seal::KEY_PROOF_TYPE => Self::KeyProof(Signature(body.read_array()?)),
            keys::KEY_RESPONSE_TYPE => Self::KeyResponse(KeyResponseFrame::read_body(&mut body)?),
            notification::NOTIFICATION_TYPE => {
                Self::Notification(NotificationFrame::read_body(&mut body)?)
            }
            notification::OCCUPATION_TYPE => {
                Self::Occupation(OccupationFrame::read_body(&mut body)?)
            }
            receipt::RECEIPT_TYPE => Self::Receipt(Receipt::read_body(&mut body)?),
            receipt::SESSION_HINT_TYPE => Self::SessionHint(SessionHint::read_body(&mut body)?),
            history::HISTORY_TYPE => Self::History(HistoryFrame::read_body(&mut body)?),
            recovery::RECOVERY_PART_TYPE => Self::RecoveryPart(RecoveryPart::read_body(&mut body)?),
            link::LINK_TYPE => Self::Link(LinkFrame {
                number: body.read_u32()?,
                encoding: std::mem::take(&mut body.0),
            }),
            _ => return Err(DecodeError::invalid_field("frame_type", frame_type)),
        };
        body.expect_end()?;
        Ok(Some(frame))
    }
}
