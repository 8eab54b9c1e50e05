//! Queues messages by priority, splits them into shards, and retransmits what is reported missing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use vumara_protocol::Priority;

use super::congestion::Path;
use super::erasure::{choose_parity_count, encode_parity, is_codable};
use super::frame::{
    Content, Feedback, MAX_RANGE_COUNT, MESSAGE_HEADER_BYTES, SHARD_HEADER_BYTES, ShardHeader,
};
use crate::budget::{Budget, DATAGRAM_NS, FRAME_BYTE_NS, LOOKUP_NS};

/// A message is retransmitted until this long after its last shard was first sent.
const RETENTION: Duration = Duration::from_secs(2);
/// The limit for each queue, and for the retained messages.
const MAX_MESSAGE_COUNT: usize = 32_768;
const MAX_LOOKUPS_PER_FEEDBACK: usize = 4_096;

/// A message whose transmission has started.
struct SentMessage {
    bytes: Bytes,
    priority: Priority,
    shard_bytes: usize,
    data_count: usize,
    parity: Vec<Bytes>,
    /// When each shard was last sent, or `None` while its retransmission is queued.
    sent_times: Vec<Option<Instant>>,
    expires_at: Instant,
}

impl SentMessage {
    fn is_unfinished(&self) -> bool {
        self.sent_times.len() < self.data_count + self.parity.len()
    }
}

#[derive(Default)]
struct Queue {
    /// With the time at which each was queued.
    messages: VecDeque<(Instant, Bytes)>,
    byte_count: usize,
    /// The message whose shards are being sent, and its unsent bytes.
    current: Option<(u64, usize)>,
    /// The message IDs and indexes of lost shards.
    retransmissions: VecDeque<(u64, usize)>,
}

impl Queue {
    fn take_message(&mut self) -> Option<(Instant, Bytes)> {
        (self.messages.pop_front()).inspect(|(_, bytes)| self.byte_count -= bytes.len())
    }
}

/// A frame without its offset. The payload is padded with zeros to `payload_bytes`.
pub(super) struct Shard<'a> {
    pub content: Content,
    pub payload: &'a [u8],
    pub payload_bytes: usize,
    pub priority: Priority,
}

#[derive(Default)]
pub(super) struct Sender {
    queues: [Queue; 3],
    /// Consecutive messages, from `first_retained_id` on.
    retained: VecDeque<SentMessage>,
    retained_bytes: usize,
    pub first_retained_id: u64,
    /// The ID of each short message that is to be repeated, its deadline, and the number of copies.
    repeats: VecDeque<(u64, Instant, usize)>,
}

impl Sender {
    /// Drops the oldest messages of the priority beyond `max_bytes`.
    pub fn queue_message(
        &mut self,
        now: Instant,
        priority: Priority,
        bytes: Bytes,
        max_bytes: usize,
    ) {
        let queue = &mut self.queues[priority as usize];
        queue.byte_count += bytes.len();
        queue.messages.push_back((now, bytes));
        while (queue.byte_count > max_bytes || queue.messages.len() > MAX_MESSAGE_COUNT)
            && queue.take_message().is_some()
        {}
    }

    pub fn count_queued_bytes(&self, priority: Priority) -> usize {
        let queue = &self.queues[priority as usize];
        queue.byte_count + queue.current.map_or(0, |(_, unsent_bytes)| unsent_bytes)
    }

    /// Drops the messages of `priority` that have waited for longer than `max_wait`.
    pub fn expire_queue(&mut self, now: Instant, priority: Priority, max_wait: Duration) {
        let queue = &mut self.queues[priority as usize];
        while (queue.messages.front()).is_some_and(|(queued_at, _)| now > *queued_at + max_wait) {
            queue.take_message();
        }
    }

    /// Drops the oldest retained messages that have expired, or that exceed `max_bytes`.
    pub fn expire_retained(&mut self, now: Instant, max_bytes: usize) {
        while self.retained.front().is_some_and(|message| {
            (now > message.expires_at && !message.is_unfinished())
                || self.retained_bytes > max_bytes
                || self.retained.len() > MAX_MESSAGE_COUNT
        }) {
            self.release_messages(self.first_retained_id + 1);
        }
    }

    /// Drops the retained messages below `end_id`.
    pub fn release_messages(&mut self, end_id: u64) {
        while self.first_retained_id < end_id
            && let Some(message) = self.retained.pop_front()
        {
            self.retained_bytes -= message.bytes.len();
            self.first_retained_id += 1;
        }
        let first_id = self.first_retained_id;
        for queue in &mut self.queues {
            queue.current.take_if(|(id, _)| *id < first_id);
        }
    }

    /// Drops the retained messages before the first that has unsent shards.
    pub fn release_sent_messages(&mut self) {
        let sent_messages = self.retained.iter().take_while(|it| !it.is_unfinished());
        self.release_messages(self.first_retained_id + sent_messages.count() as u64);
    }

    fn find_index(&self, id: u64) -> Option<usize> {
        let index = usize::try_from(id.checked_sub(self.first_retained_id)?).ok()?;
        (index < self.retained.len()).then_some(index)
    }

    /// Queues the missing shards that were sent before `loss_time`.
    pub fn handle_feedback(
        &mut self,
        feedback: &Feedback,
        loss_time: Instant,
        budget: &mut Budget,
    ) {
        self.release_messages(feedback.first_incomplete_id);
        let first_id = self.first_retained_id;
        let end_id = first_id + self.retained.len() as u64;
        let whole_messages = (feedback.missing_messages.iter().take(MAX_RANGE_COUNT))
            .flat_map(|&(start, end)| start.max(first_id)..end.min(end_id))
            .map(|id| (id, 0, u32::MAX));
        let shards = feedback
            .missing_shards
            .iter()
            .take(MAX_RANGE_COUNT)
            .copied();
        let mut lookup_count = 0;
        for (id, start, end) in shards.chain(whole_messages) {
            let Some(message) = self.find_index(id).map(|index| &mut self.retained[index]) else {
                continue;
            };
            let retransmissions = &mut self.queues[message.priority as usize].retransmissions;
            let end = (end as usize)
                .min(message.data_count)
                .min(message.sent_times.len());
            for index in (start as usize..end).take(MAX_LOOKUPS_PER_FEEDBACK - lookup_count) {
                lookup_count += 1;
                if retransmissions.len() < MAX_MESSAGE_COUNT
                    && message.sent_times[index]
                        .take_if(|sent_at| *sent_at < loss_time)
                        .is_some()
                {
                    retransmissions.push_back((id, index));
                    budget.charge_work(DATAGRAM_NS + message.shard_bytes as u64 * FRAME_BYTE_NS);
                }
            }
            if lookup_count == MAX_LOOKUPS_PER_FEEDBACK {
                break;
            }
        }
        budget.charge_work(lookup_count as u64 * LOOKUP_NS / 10);
    }

    pub fn has_pending(&self, priority: Priority) -> bool {
        let queue = &self.queues[priority as usize];
        !(queue.retransmissions.is_empty() && queue.current.is_none() && queue.messages.is_empty())
    }

    /// Returns the next shard of `priority`. After `None`, more may still be pending.
    pub fn take_shard(
        &mut self,
        now: Instant,
        priority: Priority,
        path: &Path,
        max_frame_bytes: usize,
    ) -> Option<Shard<'_>> {
        if let Some((id, index)) = self.queues[priority as usize].retransmissions.pop_front() {
            return self.send_shard(now, id, index);
        }
        let (id, unsent_bytes) = match self.queues[priority as usize].current.take() {
            Some(current) => current,
            None => self.start_message(now, priority, path, max_frame_bytes)?,
        };
        let index = self.find_index(id)?;
        let message = &mut self.retained[index];
        let shard_index = message.sent_times.len();
        message.sent_times.push(None);
        message.expires_at = now + RETENTION;
        self.queues[priority as usize].current = (message.is_unfinished())
            .then_some((id, unsent_bytes.saturating_sub(message.shard_bytes)));
        self.send_shard(now, id, shard_index)
    }

    /// Returns the ID and the length of the next queued message, which is now retained.
    fn start_message(
        &mut self,
        now: Instant,
        priority: Priority,
        path: &Path,
        max_frame_bytes: usize,
    ) -> Option<(u64, usize)> {
        let (queued_at, bytes) = self.queues[priority as usize].take_message()?;
        let (id, byte_count) = (
            self.first_retained_id + self.retained.len() as u64,
            bytes.len(),
        );
        let (shard_bytes, data_count) = if byte_count <= max_frame_bytes - MESSAGE_HEADER_BYTES {
            (byte_count, 1)
        } else {
            // Equal shards waste no padding, and two never share a packet and its loss.
            let data_count = byte_count.div_ceil(max_frame_bytes - SHARD_HEADER_BYTES);
            let shard_bytes = byte_count.div_ceil(data_count);
            (shard_bytes, byte_count.div_ceil(shard_bytes))
        };
        // Behind a backlog, redundancy would add more delay than it saves.
        let is_urgent = priority != Priority::Bulk && now <= queued_at + path.round_trip / 2;
        let redundant_count = match is_urgent && is_codable(byte_count, data_count, 0) {
            true => choose_parity_count(data_count, path.estimate_loss_rate(now)),
            false => 0,
        };
        let mut parity = Vec::new();
        if redundant_count > 0 && data_count > 1 {
            parity = encode_parity(&bytes, shard_bytes, redundant_count);
        } else if redundant_count > 0 {
            self.repeats
                .push_back((id, now + path.get_repeat_delay(), redundant_count));
        }
        self.retained_bytes += byte_count;
        self.retained.push_back(SentMessage {
            sent_times: Vec::with_capacity(data_count + parity.len()),
            expires_at: now + RETENTION,
            bytes,
            priority,
            shard_bytes,
            data_count,
            parity,
        });
        Some((id, byte_count))
    }

    fn send_shard(&mut self, now: Instant, id: u64, index: usize) -> Option<Shard<'_>> {
        let message_index = self.find_index(id)?;
        let message = &mut self.retained[message_index];
        message.sent_times[index] = Some(now);
        let (shard_bytes, message_bytes) = (message.shard_bytes, message.bytes.len());
        Some(Shard {
            content: match message.data_count {
                1 => Content::Message { id },
                _ => Content::Shard(ShardHeader {
                    id,
                    message_bytes: message_bytes as u32,
                    parity_count: message.parity.len() as u8,
                    index: index as u32,
                }),
            },
            payload: match index.checked_sub(message.data_count) {
                Some(parity_index) => &message.parity[parity_index],
                None => {
                    &message.bytes
                        [index * shard_bytes..message_bytes.min((index + 1) * shard_bytes)]
                }
            },
            payload_bytes: shard_bytes,
            priority: message.priority,
        })
    }

    /// Returns the number of pending repeats, and the deadline of the first.
    pub fn get_repeats(&self) -> (usize, Option<Instant>) {
        (
            self.repeats.len(),
            self.repeats.front().map(|repeat| repeat.1),
        )
    }

    /// Returns a copy of the oldest message that is to be repeated, unless it has arrived.
    pub fn take_repeat(&mut self, now: Instant, path: &Path) -> Option<Shard<'_>> {
        let (id, _, copy_count) = self.repeats.pop_front()?;
        if copy_count > 1 {
            self.repeats
                .push_back((id, now + path.get_repeat_delay(), copy_count - 1));
        }
        self.send_shard(now, id, 0)
    }
}
