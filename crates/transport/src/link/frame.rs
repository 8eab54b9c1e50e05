//! The content of one QUIC `DATAGRAM` frame: a [`Header`] in borsh, followed by any payload.

use borsh::{BorshDeserialize, BorshSerialize};

/// Every path carries frames of this length.
pub const MIN_FRAME_BYTES: usize = 1_100;

/// The encoded length of a [`Header`] with [`Content::Message`].
pub(super) const MESSAGE_HEADER_BYTES: usize = 17;
/// The encoded length of a [`Header`] with [`Content::Shard`].
pub(super) const SHARD_HEADER_BYTES: usize = 26;
/// The length limit of each list in a [`Feedback`], which must fit in one frame.
pub(super) const MAX_RANGE_COUNT: usize = 24;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    /// The total length of all frames that were sent before this one, plus 1.
    pub offset: u64,
    pub content: Content,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Content {
    /// The payload is the whole message. IDs count from 0, in the order of first transmission.
    Message {
        id: u64,
    },
    /// The payload is one of the equally long shards of a message: first data, then parity.
    Shard(ShardHeader),
    Feedback(Feedback),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardHeader {
    pub id: u64,
    pub message_bytes: u32,
    pub parity_count: u8,
    pub index: u32,
}

/// What has arrived. It is also the keep-alive.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Feedback {
    pub receipt: Receipt,
    /// The sender of this frame no longer retransmits messages below this ID.
    pub first_retained_id: u64,
    /// It needs no message below this ID.
    pub first_incomplete_id: u64,
    /// The lowest ranges of IDs of which nothing has arrived. The last ends at `u64::MAX`.
    pub missing_messages: Vec<(u64, u64)>,
    /// The lowest ranges of missing data shards, each with its message's ID.
    pub missing_shards: Vec<(u64, u32, u32)>,
}

/// The input of congestion control.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Receipt {
    /// The highest [`Header::offset`] that has arrived.
    pub offset: u64,
    /// The time since it arrived.
    pub delay_us: u32,
    /// The total length of the frames that have arrived or are lost.
    pub settled_bytes: u64,
    /// The lost part of that.
    pub lost_bytes: u64,
}
