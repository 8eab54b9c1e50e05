//! Reassembles messages, drops duplicates, and lists what is missing.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use super::erasure::{is_codable, recover_message};
use super::frame::{Feedback, MAX_RANGE_COUNT, MIN_FRAME_BYTES, ShardHeader};
use crate::budget::Budget;

/// Each queue, and the incomplete messages of a peer, hold this many of the largest message.
pub(super) const QUEUED_MESSAGE_FACTOR: usize = 2;

/// Above this many incomplete messages or gaps between IDs, the oldest is abandoned.
const MAX_INCOMPLETE_COUNT: usize = 1_024;
/// A correct sender's shards fill about half a frame or more. This bounds the memory per byte.
const MIN_SHARD_BYTES: usize = MIN_FRAME_BYTES / 4;

/// Its memory grows with the bytes received, never with a declared length.
struct PartialMessage {
    /// The length of the message, the length of a shard, and the number of parity shards.
    shape: (usize, usize, usize),
    shards: BTreeMap<usize, Vec<u8>>,
    missing_indexes: RangeSet<u32>,
}

pub(super) struct Receiver {
    /// The messages of which nothing has arrived, including all future ones.
    missing_ids: RangeSet<u64>,
    partial_messages: BTreeMap<u64, PartialMessage>,
    partial_bytes: usize,
}

impl Receiver {
    pub fn new() -> Self {
        Self {
            missing_ids: RangeSet::from_iter(Some(0..u64::MAX)),
            partial_messages: BTreeMap::new(),
            partial_bytes: 0,
        }
    }

    /// Returns whether this is the first frame of message `id`.
    pub fn add_id(&mut self, id: u64) -> bool {
        if !self.missing_ids.contains(&id) {
            return false;
        }
        self.missing_ids.remove(id..id + 1);
        if self.missing_ids.len() > MAX_INCOMPLETE_COUNT
            && let Some(oldest) = self.missing_ids.first().cloned()
        {
            self.missing_ids.remove(oldest);
        }
        true
    }

    /// Returns the message if `shard` completes it.
    pub fn add_shard(
        &mut self,
        header: ShardHeader,
        shard: &[u8],
        max_message_bytes: usize,
        budget: &mut Budget,
    ) -> Option<Vec<u8>> {
        let ShardHeader { id, index, .. } = header;
        let (message_bytes, parity_count) =
            (header.message_bytes as usize, header.parity_count.into());
        let data_count = message_bytes.div_ceil(shard.len().max(1));
        let is_valid = (1..=max_message_bytes).contains(&message_bytes)
            && shard.len() >= MIN_SHARD_BYTES
            && (index as usize) < data_count + parity_count
            && (parity_count == 0 || is_codable(message_bytes, data_count, parity_count));
        let shape = (message_bytes, shard.len(), parity_count);
        if self.add_id(id) && is_valid {
            let message = PartialMessage {
                shape,
                shards: BTreeMap::new(),
                missing_indexes: RangeSet::from_iter(Some(0..data_count as u32)),
            };
            self.partial_messages.insert(id, message);
        }
        let message = (self.partial_messages.get_mut(&id))
            .filter(|message| is_valid && message.shape == shape)?;
        if message
            .shards
            .insert(index as usize, shard.to_vec())
            .is_none()
        {
            self.partial_bytes += shard.len();
            message.missing_indexes.remove(index..index + 1);
        }
        if message.shards.len() < data_count {
            while self.partial_messages.len() > MAX_INCOMPLETE_COUNT
                || self.partial_bytes > QUEUED_MESSAGE_FACTOR * max_message_bytes
            {
                self.remove_message(*self.partial_messages.keys().next()?);
            }
            return None;
        }
        let message = self.remove_message(id)?;
        // Each rebuilt shard takes a pass over the message, at up to 0.5 ns per byte.
        let rebuilt_count = message.shards.range(data_count..).count();
        budget.charge_work((rebuilt_count * (data_count + rebuilt_count) * shard.len() / 2) as u64);
        let mut bytes = recover_message(message.shards, data_count);
        bytes.truncate(message_bytes);
        Some(bytes)
    }

    fn remove_message(&mut self, id: u64) -> Option<PartialMessage> {
        let message = self.partial_messages.remove(&id)?;
        self.partial_bytes -= message.shards.len() * message.shape.1;
        Some(message)
    }

    /// Stops waiting for the messages below `first_id`.
    pub fn abandon_messages(&mut self, first_id: u64) {
        if first_id > 0 {
            self.missing_ids.remove(0..first_id);
        }
        while let Some((&id, _)) = self.partial_messages.range(..first_id).next() {
            self.remove_message(id);
        }
    }

    pub fn has_gaps(&self) -> bool {
        self.missing_ids.len() > 1 || !self.partial_messages.is_empty()
    }

    /// Returns the fields of the feedback that describe messages.
    pub fn list_gaps(&self) -> Feedback {
        let first_missing_id = self.missing_ids.first().map(|ids| ids.start);
        let first_partial_id = self.partial_messages.keys().next().copied();
        let missing_shards = self.partial_messages.iter().flat_map(|(&id, message)| {
            (message.missing_indexes.iter()).map(move |indexes| (id, indexes.start, indexes.end))
        });
        Feedback {
            first_incomplete_id: (first_missing_id.into_iter().chain(first_partial_id).min())
                .unwrap_or(u64::MAX),
            missing_messages: (self.missing_ids.iter().take(MAX_RANGE_COUNT))
                .map(|ids| (ids.start, ids.end))
                .collect(),
            missing_shards: missing_shards.take(MAX_RANGE_COUNT).collect(),
            ..Feedback::default()
        }
    }
}
