//! The canonical (borsh) encoding, with a size limit per type.

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Command, CommandReply, Request, SegmentId, Snapshot, SwitchReply, SwitchReport, TrainReply,
};

/// Why bytes are not the encoding of a value.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The input exceeds [`Encoding::MAX_BYTE_COUNT`].
    #[error("byte_count={byte_count} exceeds max_byte_count={max_byte_count}")]
    TooLong {
        /// The length of the input.
        byte_count: usize,
        /// The limit for the type.
        max_byte_count: usize,
    },
    /// The input is truncated, has trailing bytes or has an invalid tag.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] std::io::Error),
}

/// A type with exactly one encoding per value.
pub trait Encoding: BorshSerialize + BorshDeserialize {
    /// The longest input that [`decode`](Self::decode) accepts.
    const MAX_BYTE_COUNT: usize;

    /// Appends the encoding to `output`.
    fn encode_into(&self, output: &mut Vec<u8>) {
        append_borsh(self, output);
    }

    /// Returns the encoding.
    fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output);
        output
    }

    /// Decodes all of `bytes`. Memory use is linear in `bytes.len()`, whatever lengths they claim.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        check_length(bytes, Self::MAX_BYTE_COUNT)?;
        Ok(borsh::from_slice(bytes)?)
    }
}

fn append_borsh(value: &impl BorshSerialize, output: &mut Vec<u8>) {
    (value.serialize(output))
        .expect("writing to a Vec fails only for a list of 2^32 or more elements");
}

fn check_length(bytes: &[u8], max_byte_count: usize) -> Result<(), DecodeError> {
    if bytes.len() > max_byte_count {
        return Err(DecodeError::TooLong {
            byte_count: bytes.len(),
            max_byte_count,
        });
    }
    Ok(())
}

impl Encoding for Request {
    const MAX_BYTE_COUNT: usize = 512;

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_with_buffers(bytes, &mut Vec::new())
    }
}

impl Request {
    /// Like [`Encoding::decode`], but may take one of `spare_paths` instead of allocating.
    #[inline]
    pub fn decode_with_buffers(
        bytes: &[u8],
        spare_paths: &mut Vec<Vec<SegmentId>>,
    ) -> Result<Self, DecodeError> {
        check_length(bytes, Self::MAX_BYTE_COUNT)?;
        decode_move(bytes, spare_paths).map_or_else(|| Ok(borsh::from_slice(bytes)?), Ok)
    }
}

/// Decodes a valid [`Request::Move`], as most requests are. Borsh would read each segment by itself.
#[inline]
fn decode_move(bytes: &[u8], spare_paths: &mut Vec<Vec<SegmentId>>) -> Option<Request> {
    let (count, bytes) = bytes.strip_prefix(&[1])?.split_first_chunk()?;
    let (segments, marks) = bytes.split_last_chunk()?;
    let (segments, remainder) = segments.as_chunks();
    let is_valid = remainder.is_empty() && segments.len() == u32::from_le_bytes(*count) as usize;
    is_valid.then(|| {
        let mut path = spare_paths.pop().unwrap_or_default();
        path.clear();
        path.extend(segments.iter().map(|&it| SegmentId(u32::from_le_bytes(it))));
        let marks = u64::from_le_bytes(*marks);
        Request::Move { path, marks }
    })
}

impl Encoding for Command {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for TrainReply {
    const MAX_BYTE_COUNT: usize = 1024;

    fn encode_into(&self, output: &mut Vec<u8>) {
        let block_count = self.authority.len() as u32;
        append_borsh(
            &(self.outcome, self.is_removed, self.stop_order, block_count),
            output,
        );
        // Borsh would append each field by itself.
        for held in &self.authority {
            let flags = u128::from(held.is_stopped) | u128::from(held.is_on_sight) << 8;
            let (limit_and_flags, length) = match held.speed_limit_kmh {
                Some(limit_kmh) => (1 | u128::from(limit_kmh) << 8 | flags << 24, 10),
                None => (flags << 8, 8),
            };
            let bits =
                u128::from(held.segment.0) | (held.detection as u128) << 32 | limit_and_flags << 40;
            let end = output.len() + length;
            output.extend_from_slice(&bits.to_le_bytes());
            output.truncate(end);
        }
        if self.unconfirmed_mask != 0 {
            append_borsh(&self.unconfirmed_mask, output);
        }
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        check_length(bytes, Self::MAX_BYTE_COUNT)?;
        let mut reply = Self::deserialize(&mut bytes)?;
        if !bytes.is_empty() {
            reply.unconfirmed_mask = borsh::from_slice::<NonZeroU64>(bytes)?.get();
        }
        Ok(reply)
    }
}

impl Encoding for CommandReply {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for SwitchReport {
    const MAX_BYTE_COUNT: usize = 4096;
}

impl Encoding for SwitchReply {
    const MAX_BYTE_COUNT: usize = 8192;
}

impl Encoding for Snapshot {
    const MAX_BYTE_COUNT: usize = u32::MAX as usize;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_encodes_as_borsh_does() {
        use crate::{Detection, HeldBlock, Outcome, RestrictionId};
        let create_block = |index: u32| HeldBlock {
            segment: SegmentId(u32::MAX - index),
            detection: [Detection::Clear, Detection::Occupied, Detection::Unknown]
                [index as usize % 3],
            speed_limit_kmh: (index & 4 != 0).then_some(0xfe01),
            is_stopped: index & 2 != 0,
            is_on_sight: index & 1 != 0,
        };
        for block_count in [0, 24] {
            let reply = TrainReply {
                outcome: Outcome::Described,
                is_removed: block_count > 0,
                stop_order: (block_count > 0).then_some(RestrictionId(7)),
                authority: (0..block_count).map(create_block).collect(),
                unconfirmed_mask: 0,
            };
            assert_eq!(reply.encode(), borsh::to_vec(&reply).unwrap());
        }
    }

    #[test]
    fn request_decodes_as_borsh_does_at_any_length_and_with_any_wrong_byte() {
        let path = [7, 1 << 31, 9].map(SegmentId).to_vec();
        let encoding = Request::Move { path, marks: 5 }.encode();
        for (length, index) in (0..40).flat_map(|length| (0..40).map(move |it| (length, it))) {
            let mut bytes = encoding.clone();
            bytes.resize(length, 0);
            bytes.iter_mut().skip(index).take(1).for_each(|it| *it ^= 1);
            assert_eq!(Request::decode(&bytes).ok(), borsh::from_slice(&bytes).ok());
        }
    }
}
