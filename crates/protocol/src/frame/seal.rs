//! Seals: the tags by which a device knows that a vote comes from a process that is still running.
//!
//! A signature or an acknowledgement's tag stays valid after its replica has been repaired. A seal
//! also covers the connection's challenge and the device's newest nonce, so only the process that
//! serves the connection can make it, and only after the device has chosen that nonce.

use super::history::HISTORY_TYPE;
use super::{HELLO_TYPE, keys::KEY_RESPONSE_TYPE, link::LINK_TYPE, split_frame, write_frame};
use crate::reader::Reader;
use crate::{Challenge, DecodeError, DeviceId, Digest, HashDomain, MacKey, MacTag, Signature};

pub(super) const NONCE_TYPE: u8 = 11;
pub(super) const SEAL_TYPE: u8 = 12;
pub(super) const KEY_PROOF_TYPE: u8 = 13;

const DEVICE_KEY_DOMAIN: HashDomain = HashDomain::new("vumara device key");

/// A device's unpredictable value, which later seals cover.
pub type Nonce = [u8; 8];

/// Asks a replica to seal its further frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NonceFrame {
    /// With `generation`, names the key of the seals. Only a connection's first frame sets it.
    pub device: DeviceId,
    /// The key generation of `device`.
    pub generation: u16,
    /// Asks for the replica's signature on [`compute_key_digest`] of that key.
    pub needs_key_proof: bool,
    /// Replaces the previous nonce.
    pub nonce: Nonce,
}

impl NonceFrame {
    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, NONCE_TYPE, |body| {
            body.extend_from_slice(&self.device.0.to_le_bytes());
            body.extend_from_slice(&self.generation.to_le_bytes());
            body.push(self.needs_key_proof.into());
            body.extend_from_slice(&self.nonce);
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            device: DeviceId(reader.read_u32()?),
            generation: reader.read_u16()?,
            needs_key_proof: match reader.read_u8()? {
                flag @ 0..=1 => flag == 1,
                flag => return Err(DecodeError::invalid_field("needs_key_proof", flag)),
            },
            nonce: reader.read_array()?,
        })
    }
}

/// Authenticates the next frame of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Seal {
    /// The newest nonce that the replica had received.
    pub nonce: Nonce,
    /// The number of the newest link that the replica had sent.
    pub configuration_number: u32,
    tag: MacTag,
}

impl Seal {
    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            nonce: reader.read_array()?,
            configuration_number: reader.read_u32()?,
            tag: MacTag(reader.read_array()?),
        })
    }

    /// Returns whether this is the seal of the whole `frame` on the connection with `challenge`.
    pub fn verify_frame(&self, key: MacKey, challenge: Challenge, frame: &[u8]) -> bool {
        let sealer = Sealer {
            key,
            challenge,
            nonce: self.nonce,
        };
        sealer.compute_tag(self.configuration_number, frame) == self.tag
    }
}

/// What a replica needs to seal the frames of one connection.
#[derive(Clone, Copy, Debug)]
pub struct Sealer {
    /// The key that the connection's first [`NonceFrame`] named.
    pub key: MacKey,
    /// That of the connection's Hello.
    pub challenge: Challenge,
    /// That of the newest [`NonceFrame`].
    pub nonce: Nonce,
}

impl Sealer {
    fn compute_tag(&self, configuration_number: u32, frame: &[u8]) -> MacTag {
        let mut prefix = [SEAL_TYPE; 21];
        prefix[1..9].copy_from_slice(&self.challenge.0);
        prefix[9..17].copy_from_slice(&self.nonce);
        prefix[17..].copy_from_slice(&configuration_number.to_le_bytes());
        self.key.compute_joint_tag(&prefix, frame)
    }

    /// Appends `frames` to `output`, with a new seal before each answer, acknowledgement,
    /// notification and Pong. Bytes that are not a whole frame are copied.
    pub fn write_frames(&self, configuration_number: u32, mut frames: &[u8], output: &mut Vec<u8>) {
        while let (start, Ok(Some((frame_type, _)))) =
            (frames, split_frame(&mut frames, u16::MAX.into()))
        {
            let frame = &start[..start.len() - frames.len()];
            match frame_type {
                SEAL_TYPE => continue,
                HELLO_TYPE | HISTORY_TYPE | LINK_TYPE | KEY_PROOF_TYPE | KEY_RESPONSE_TYPE => {}
                _ => write_frame(output, SEAL_TYPE, |body| {
                    body.extend_from_slice(&self.nonce);
                    body.extend_from_slice(&configuration_number.to_le_bytes());
                    body.extend_from_slice(&self.compute_tag(configuration_number, frame).0);
                }),
            }
            output.extend_from_slice(frame);
        }
        output.extend_from_slice(frames);
    }
}

/// Returns what a replica signs, in [`crate::SignatureDomain::DeviceKey`], to state that it still
/// derives `key`. The holder of a replaced master secret cannot obtain that signature.
pub fn compute_key_digest(key: &MacKey) -> Digest {
    DEVICE_KEY_DOMAIN.hash_bytes(&key.0)
}

/// Appends a replica's `signature` on [`compute_key_digest`] of the key of its seals.
pub fn write_key_proof_frame(output: &mut Vec<u8>, signature: &Signature) {
    write_frame(output, KEY_PROOF_TYPE, |body| {
        body.extend_from_slice(&signature.0);
    });
}
