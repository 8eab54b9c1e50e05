//! Keyed BLAKE3 on many short messages, one per SIMD lane.
//!
//! The `blake3` crate uses its lanes only for the chunks of one long message, and a short one is a
//! chain of dependent instructions. So the compression is repeated here, and tested against the crate.

use crate::{Digest, HashDomain};
use multiversion::multiversion;
use std::ops::Range;

const LANE_COUNT: usize = 16;
/// Fewer messages are hashed one at a time, since all lanes cost time whether used or not.
const MIN_MESSAGE_COUNT: usize = 4;
const BLOCK_BYTES: usize = 64;

const CHUNK_START_FLAG: u32 = 1;
const CHUNK_END_FLAG: u32 = 1 << 1;
const ROOT_FLAG: u32 = 1 << 3;
const KEYED_HASH_FLAG: u32 = 1 << 4;
const INITIAL_WORDS: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];

type Block = [[u8; 4]; BLOCK_BYTES / 4];
type Lanes = [u32; LANE_COUNT];

/// Collects messages, and hashes them together.
#[derive(Debug, Default)]
pub struct HashList {
    /// Each message is padded with zeros to whole blocks, of which it has at least one.
    bytes: Vec<u8>,
    messages: Vec<Range<usize>>,
}

impl HashList {
    /// Adds the message that `write_message` appends to its argument.
    #[inline]
    pub fn push_message(&mut self, write_message: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write_message(&mut self.bytes);
        let end = self.bytes.len();
        self.messages.push(start..end);
        self.bytes.extend_from_slice(&[0; BLOCK_BYTES]);
        (self.bytes).truncate(end.max(start + 1).next_multiple_of(BLOCK_BYTES));
    }

    /// Removes all messages, and appends their digests in `domain` to `digests`.
    pub fn drain_digests(&mut self, domain: &HashDomain, digests: &mut Vec<Digest>) {
        let first_index = digests.len();
        digests.resize(first_index + self.messages.len(), Digest::default());
        let digests = &mut digests[first_index..];
        let has_lanes = self.messages.len() >= MIN_MESSAGE_COUNT;
        let is_in_lane = |range: &Range<usize>| has_lanes && range.len() <= blake3::CHUNK_LEN;
        for (digest, range) in digests.iter_mut().zip(&self.messages) {
            if !is_in_lane(range) {
                *digest = domain.hash_bytes(&self.bytes[range.clone()]);
            }
        }
        let messages = self.messages.iter().cloned().enumerate();
        let messages = messages.filter(|(_, range)| is_in_lane(range));
        hash_in_lanes(domain, &self.bytes, messages, digests);
        self.bytes.clear();
        self.messages.clear();
    }
}

/// Hashes each of `messages`, a range of `bytes` of at most one chunk, into the digest at its index.
/// A lane takes the next message as soon as it is free, so the lengths may differ.
fn hash_in_lanes(
    domain: &HashDomain,
    bytes: &[u8],
    mut messages: impl Iterator<Item = (usize, Range<usize>)>,
    digests: &mut [Digest],
) {
    let (blocks, _) = bytes.as_chunks::<4>().0.as_chunks::<{ BLOCK_BYTES / 4 }>();
    let (key, _) = domain.key().as_chunks::<4>();
    // Each lane's digest index and remaining bytes.
    let mut lanes = [const { None::<(usize, Range<usize>)> }; LANE_COUNT];
    let mut step = Step::default();
    loop {
        for (lane, message) in lanes.iter_mut().enumerate() {
            step.flags[lane] = KEYED_HASH_FLAG;
            if message.is_none() {
                *message = messages.next();
                step.flags[lane] |= CHUNK_START_FLAG;
            }
            if let Some((_, range)) = message {
                step.blocks[lane] = blocks[range.start / BLOCK_BYTES];
                step.lengths[lane] = range.len().min(BLOCK_BYTES) as u32;
                if range.len() <= BLOCK_BYTES {
                    step.flags[lane] |= CHUNK_END_FLAG | ROOT_FLAG;
                }
                range.start += BLOCK_BYTES;
            }
        }
        if lanes.iter().all(Option::is_none) {
            return;
        }
        compress_lanes(
            &std::array::from_fn(|index| u32::from_le_bytes(key[index])),
            &mut step,
        );
        for (lane, message) in lanes.iter_mut().enumerate() {
            if let Some((index, _)) = message.take_if(|_| step.flags[lane] & ROOT_FLAG != 0) {
                let words = step
                    .chaining_values
                    .each_ref()
                    .map(|it| it[lane].to_le_bytes());
                digests[index].0.copy_from_slice(words.as_flattened());
            }
        }
    }
}

/// The arguments of one compression in every lane.
#[derive(Default)]
struct Step {
    blocks: [Block; LANE_COUNT],
    lengths: Lanes,
    flags: Lanes,
    /// Replaced by the result.
    chaining_values: [Lanes; 8],
}

/// Each loop over the lanes compiles to vector instructions of the detected CPU.
#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
#[allow(
    clippy::needless_range_loop,
    reason = "the index selects a lane of several arrays"
)]
fn compress_lanes(key: &[u32; 8], step: &mut Step) {
    let mut words = [[0; LANE_COUNT]; 16];
    for lane in 0..LANE_COUNT {
        for (index, word) in words.iter_mut().enumerate() {
            word[lane] = u32::from_le_bytes(step.blocks[lane][index]);
        }
    }
    for lane in 0..LANE_COUNT {
        let flags = step.flags[lane];
        let start_mask = (flags & CHUNK_START_FLAG).wrapping_neg();
        let mut state = [0; 16];
        for index in 0..8 {
            state[index] =
                key[index] & start_mask | step.chaining_values[index][lane] & !start_mask;
        }
        state[8..12].copy_from_slice(&INITIAL_WORDS);
        (state[14], state[15]) = (step.lengths[lane], flags);
        let mut message = [0; 16];
        for index in 0..16 {
            message[index] = words[index][lane];
        }
        // A loop over the rounds would keep the compiler from vectorizing the one over the lanes.
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        apply_round(&mut state, &mut message);
        for index in 0..8 {
            step.chaining_values[index][lane] = state[index] ^ state[index + 8];
        }
    }
}

/// Mixes the columns and the diagonals, and permutes `message` for the next round.
#[inline(always)]
fn apply_round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let m = *message;
    mix_words(state, [0, 4, 8, 12], m[0], m[1]);
    mix_words(state, [1, 5, 9, 13], m[2], m[3]);
    mix_words(state, [2, 6, 10, 14], m[4], m[5]);
    mix_words(state, [3, 7, 11, 15], m[6], m[7]);
    mix_words(state, [0, 5, 10, 15], m[8], m[9]);
    mix_words(state, [1, 6, 11, 12], m[10], m[11]);
    mix_words(state, [2, 7, 8, 13], m[12], m[13]);
    mix_words(state, [3, 4, 9, 14], m[14], m[15]);
    *message = [
        m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14],
        m[15], m[8],
    ];
}

/// The function `G` of the specification.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(first).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(second).wrapping_add(state[b]);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    fn check_digests(list: &mut HashList, messages: &[Vec<u8>]) {
        for message in messages {
            list.push_message(|bytes| bytes.extend_from_slice(message));
        }
        let mut digests = vec![Digest::default()];
        list.drain_digests(&HashDomain::ANSWER, &mut digests);
        let expected = (messages.iter()).map(|message| HashDomain::ANSWER.hash_bytes(message));
        assert_eq!(digests[1..], Vec::from_iter(expected));
    }

    #[test]
    fn every_length_matches_the_library() {
        let create_message =
            |length: usize| Vec::from_iter((length..2 * length).map(|it| it as u8));
        let messages = Vec::from_iter((0..1100).map(create_message));
        let mut list = HashList::default();
        for count in [1100, 0, 3, 4, 17] {
            check_digests(&mut list, &messages[..count]);
        }
    }

    proptest! {
        #[test]
        fn mixed_lengths_match_the_library(messages in vec(vec(any::<u8>(), 0..300), 0..40)) {
            check_digests(&mut HashList::default(), &messages);
        }
    }
}
