//! Limits the responses to repairs that are on their way to one peer.
//!
//! A peer repeats a request until the response arrives, and heartbeats queue behind the responses.
//! Without a limit, a slow link fills with duplicates, and the peer takes their sender to be silent.
//! A heartbeat that the peer has received acknowledges everything that was sent before it.

use crate::Micros;
use crate::timing::VOTE_LIFETIME;
use std::collections::VecDeque;
use vumara_protocol::DeviceRoster;

/// The windows of 6 peers take 150 ms at 40 Mbit/s.
const MIN_WINDOW_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub(crate) struct RepairWindow {
    max_bytes: usize,
    /// The sending time and the size of the unacknowledged responses, oldest first.
    responses: VecDeque<(Micros, usize)>,
    byte_count: usize,
}

impl RepairWindow {
    /// One byte per device is about half a second of one owner's sets.
    pub(crate) fn new(roster: &DeviceRoster) -> Self {
        Self {
            max_bytes: (roster.device_count() as usize).max(MIN_WINDOW_BYTES),
            responses: VecDeque::new(),
            byte_count: 0,
        }
    }

    /// Returns whether another response may be sent. An older challenge than `VOTE_LIFETIME`
    /// acknowledges nothing, so such a response counts as lost.
    pub(crate) fn has_capacity(&mut self, now: Micros) -> bool {
        if let Some(time) = now.checked_sub(VOTE_LIFETIME) {
            self.acknowledge_through(time);
        }
        self.byte_count < self.max_bytes
    }

    pub(crate) fn record_response(&mut self, now: Micros, byte_count: usize) {
        if byte_count > 0 {
            self.responses.push_back((now, byte_count));
            self.byte_count += byte_count;
        }
    }

    /// Releases the responses that were sent by `time`.
    pub(crate) fn acknowledge_through(&mut self, time: Micros) {
        while let Some((_, byte_count)) = self.responses.pop_front_if(|it| it.0 <= time) {
            self.byte_count -= byte_count;
        }
    }
}
