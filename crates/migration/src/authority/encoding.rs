//! The canonical (borsh) encoding, with a size limit per type.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Command, CommandReply, Request, Snapshot, TrainReply};

/// A type with exactly one encoding per value.
pub trait Encoding: BorshSerialize + BorshDeserialize {
    /// The longest input that [`decode`](Self::decode) accepts.
    const MAX_BYTE_COUNT: usize;

    /// Appends the encoding to `output`.
    fn encode_into(&self, output: &mut Vec<u8>) {
        self.serialize(output)
            .expect("writing to a Vec fails only for a list of 2^32 or more elements");
    }

    /// Returns the encoding.
    fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output);
        output
    }

    /// Decodes all of `bytes`.
    fn decode(bytes: &[u8]) -> Result<Self, String> {
        if bytes.len() > Self::MAX_BYTE_COUNT {
            return Err(format!(
                "byte_count={} exceeds max_byte_count={}",
                bytes.len(),
                Self::MAX_BYTE_COUNT
            ));
        }
        borsh::from_slice(bytes).map_err(|error| format!("malformed encoding: {error}"))
    }
}

impl Encoding for Request {
    const MAX_BYTE_COUNT: usize = 512;
}

impl Encoding for Command {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for TrainReply {
    const MAX_BYTE_COUNT: usize = 1024;
}

impl Encoding for CommandReply {
    const MAX_BYTE_COUNT: usize = 20_000;
}

impl Encoding for Snapshot {
    const MAX_BYTE_COUNT: usize = u32::MAX as usize;
}
