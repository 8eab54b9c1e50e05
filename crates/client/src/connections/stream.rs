//! One connection on which bytes have arrived: its buffers and liveness.

use vumara_protocol::Challenge;
use vumara_protocol::frame::MAX_GROUP_LENGTH;

use super::flow::Flow;
use super::seals::SealState;
use crate::rate_limit::RateLimit;
use crate::{ConnectionError, Micros};

/// A correct replica also answers the earlier inputs of a device that did not arrive here.
const ANSWERS_PER_INPUT: usize = 4;

/// A payload or frame with more bytes than this is long.
pub(super) const MAX_SHORT_BYTES: usize = 1 << 10;

#[derive(Clone, Copy)]
pub(super) enum Liveness {
    /// Bytes have arrived since the last input.
    Confirmed,
    /// Nothing has arrived since the input at `since_us`.
    Awaiting { since_us: Micros },
    /// Nothing has arrived since the receipt request at `since_us`.
    Requested { since_us: Micros },
    /// That request has timed out. The connection gets no input, and is being replaced.
    Suspected { since_us: Micros },
}

pub(super) struct Stream {
    pub(super) attempt: u32,
    /// When the attempt was started.
    pub(super) started_us: Micros,
    /// When the first bytes arrived.
    pub(super) opened_us: Micros,
    /// When the connection opened or was last resumed. It may have missed the earlier inputs.
    pub(super) usable_since_us: Micros,
    /// `None` until the replica's first frame is complete.
    pub(super) challenge: Option<Challenge>,
    /// Present instead of `challenge` if that frame has a later epoch, or another replica.
    pub(super) announced_epoch: Option<u32>,
    /// Present in the latter case.
    pub(super) hello_error: Option<ConnectionError>,
    /// A requested part of a statement has arrived, which has measured the round trip.
    pub(super) has_sent_part: bool,
    pub(super) liveness: Liveness,
    pub(super) output: Vec<u8>,
    /// The length of the prefix of `output` that has been written.
    written_byte_count: usize,
    /// The first link of the last request for links.
    pub(super) requested_number: u32,
    /// When that request may be repeated.
    pub(super) next_link_request_us: Micros,
    /// The highest number of a link that has arrived here too early.
    pub(super) announced_number: u32,
    /// Present if the replica has moved: when the connection ends, unless the chain advances.
    pub(super) closes_at_us: Option<Micros>,
    /// The requests for keys that have had no response.
    pub(super) key_request_count: u64,
    pub(super) partial_frame: Vec<u8>,
    /// An input was dropped because `output` was full.
    pub(super) has_overflowed: bool,
    /// The replica has been told that it may group answers.
    pub(super) is_grouping: bool,
    pub(super) is_subscribed: bool,
    pub(super) has_shown_certificate: bool,
    pub(super) notification_limit: RateLimit,
    /// When the newest long input was written, until a receipt shows that it has arrived.
    pub(super) long_input_us: Option<Micros>,
    /// The grouped answers that may still be decoded. One byte of a group can state 128.
    answer_credit: usize,
    pub(super) flow: Flow,
    pub(super) seals: SealState,
}

impl Stream {
    pub(super) fn new(attempt: u32, started_us: Micros, now: Micros) -> Self {
        Self {
            attempt,
            started_us,
            opened_us: now,
            usable_since_us: now,
            challenge: None,
            announced_epoch: None,
            hello_error: None,
            has_sent_part: false,
            liveness: Liveness::Confirmed,
            output: Vec::new(),
            written_byte_count: 0,
            requested_number: 0,
            next_link_request_us: 0,
            announced_number: 0,
            closes_at_us: None,
            key_request_count: 0,
            partial_frame: Vec::new(),
            has_overflowed: false,
            is_grouping: false,
            is_subscribed: false,
            has_shown_certificate: false,
            notification_limit: RateLimit::default(),
            long_input_us: None,
            answer_credit: 0,
            seals: SealState::default(),
            flow: Flow::new(now - started_us),
        }
    }

    /// Returns the challenge if the connection takes inputs.
    #[inline]
    pub(super) fn get_usable_challenge(&self) -> Option<Challenge> {
        (self.challenge).filter(|_| !matches!(self.liveness, Liveness::Suspected { .. }))
    }

    #[inline]
    pub(super) fn get_output(&self) -> &[u8] {
        &self.output[self.written_byte_count..]
    }

    /// Returns whether the queue has drained after an overflow, so that inputs must be resent.
    pub(super) fn consume_output(&mut self, byte_count: usize) -> bool {
        self.written_byte_count += byte_count;
        if 2 * self.written_byte_count >= self.output.len() {
            (self.output).drain(..std::mem::take(&mut self.written_byte_count));
        }
        self.output.is_empty() && std::mem::take(&mut self.has_overflowed)
    }

    #[inline]
    pub(super) fn record_input(&mut self) {
        self.flow.record_input();
        self.answer_credit = self.answer_credit.saturating_add(ANSWERS_PER_INPUT);
    }

    /// Returns whether a group of `answer_count` answers for `device_count` devices may be decoded.
    pub(super) fn admit_answers(&mut self, answer_count: usize, device_count: usize) -> bool {
        let max_credit = ANSWERS_PER_INPUT * device_count + MAX_GROUP_LENGTH;
        let credit = (self.answer_credit.min(max_credit)).checked_sub(answer_count);
        self.answer_credit = credit.unwrap_or(0);
        credit.is_some()
    }

    /// Returns whether a long frame is crossing in either direction.
    pub(super) fn is_transferring(&self) -> bool {
        let length = (self.partial_frame.first_chunk().copied()).map_or(0, u16::from_le_bytes);
        self.long_input_us.is_some() || usize::from(length) > MAX_SHORT_BYTES
    }
}
