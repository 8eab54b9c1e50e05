//! One connection on which bytes have arrived: its buffers, liveness and flow control.

use vumara_protocol::Challenge;
use vumara_protocol::frame::{MAX_GROUP_LENGTH, PING_FRAME};

use super::seals::SealState;
use super::transfer::MAX_SHORT_BYTES;
use crate::Micros;
use crate::rate_limit::RateLimit;
use crate::timing::{CLOSE_TIMEOUT_US, MAX_ROUND_TRIP_US, OVERDUE_US, SWEEP_INTERVAL_US};

/// A correct replica also answers the earlier inputs of a device that did not arrive here.
const ANSWERS_PER_INPUT: usize = 4;

/// After this many late pongs in a row, the queue is drained to measure the round trip again.
const LATE_PONG_LIMIT: u8 = 2;

#[derive(Clone, Copy)]
pub(super) enum Liveness {
    /// Bytes have arrived since the last input.
    Confirmed,
    /// Nothing has arrived since the input at `since_us`.
    Awaiting { since_us: Micros },
    /// Nothing has arrived since the ping at `since_us`.
    Pinged { since_us: Micros },
    /// That ping has timed out. The connection gets no input, and is being replaced.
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
    pub(super) notification_limit: RateLimit,
    unanswered_ping_count: u8,
    /// The pongs up to the one that follows the newest long command.
    awaited_pong_count: u8,
    pub(super) flow: FlowControl,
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
            notification_limit: RateLimit::default(),
            unanswered_ping_count: 0,
            awaited_pong_count: 0,
            seals: SealState::default(),
            flow: FlowControl {
                min_round_trip_us: now - started_us,
                ..FlowControl::default()
            },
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

    /// Appends a ping, unless the queue is full.
    pub(super) fn write_ping(&mut self) {
        if !self.has_overflowed {
            self.output.extend_from_slice(&PING_FRAME);
            self.unanswered_ping_count = self.unanswered_ping_count.saturating_add(1);
        }
    }

    /// Appends the ping whose pong shows that the long command before it has arrived.
    pub(super) fn write_transfer_ping(&mut self) {
        // A replica drops pongs above its limits, so those of the previous copy count as lost.
        self.unanswered_ping_count -= self.awaited_pong_count;
        self.write_ping();
        self.awaited_pong_count = self.unanswered_ping_count;
    }

    pub(super) fn count_pong(&mut self) {
        self.unanswered_ping_count = self.unanswered_ping_count.saturating_sub(1);
        self.awaited_pong_count = self.awaited_pong_count.saturating_sub(1);
    }

    /// Returns whether a long frame is crossing in either direction.
    pub(super) fn is_transferring(&self) -> bool {
        let length = (self.partial_frame.first_chunk().copied()).map_or(0, u16::from_le_bytes);
        self.awaited_pong_count > 0 || usize::from(length) > MAX_SHORT_BYTES
    }
}

/// Bounds the queueing delay towards the replica, and the work that the replica can cause.
///
/// The kernels' buffers hold seconds of grouped inputs, and no priority applies within them. So a
/// busy connection always has one ping among its inputs, whose age is the delay of that queue.
///
/// Late pongs can also mean that the path has become longer. Unchanged reports then pause for two
/// more pings: the first drains the queue, and the second measures the path alone.
#[derive(Default)]
pub(super) struct FlowControl {
    /// Unchanged reports are not sent while this holds.
    pub(super) is_backlogged: bool,
    /// When the oldest such ping without a pong was sent.
    ping_sent_us: Option<Micros>,
    next_ping_us: Micros,
    /// The client's total time without a poll, now and at `ping_sent_us`.
    stalled_us: Micros,
    stalled_at_ping_us: Micros,
    /// The last increase of `stalled_us`. A pong may have been unread for that time, which is no
    /// queueing delay. The polls before it would have read the pong.
    last_stall_us: Micros,
    /// The inputs since the last such ping.
    input_count: usize,
    /// The minimum since the path was last found to be longer.
    min_round_trip_us: Micros,
    /// The late pongs in a row, and then the one that has drained the queue.
    late_pong_count: u8,
    /// The grouped answers that may still be decoded. One byte of a group can state 128.
    answer_credit: usize,
}

impl FlowControl {
    #[inline]
    pub(super) fn record_input(&mut self) {
        self.input_count += 1;
        self.answer_credit = self.answer_credit.saturating_add(ANSWERS_PER_INPUT);
    }

    pub(super) fn set_stalled_time(&mut self, stalled_us: Micros) {
        if stalled_us > self.stalled_us {
            self.last_stall_us = stalled_us - std::mem::replace(&mut self.stalled_us, stalled_us);
        }
    }

    fn is_late(&self, waited_us: Micros) -> bool {
        let unread_us = (self.stalled_us - self.stalled_at_ping_us).min(self.last_stall_us);
        // A lost packet in each direction adds a round trip each, and is no backlog.
        waited_us.saturating_sub(unread_us) > 3 * self.min_round_trip_us + OVERDUE_US
    }

    /// Returns whether a ping must be written now.
    pub(super) fn poll_ping(&mut self, now: Micros) -> bool {
        let waited_us = self.ping_sent_us.map_or(0, |sent_us| now - sent_us);
        let is_draining = self.late_pong_count >= LATE_PONG_LIMIT;
        self.is_backlogged = is_draining || self.is_late(waited_us);
        let is_due =
            (is_draining || self.input_count >= MAX_GROUP_LENGTH) && now >= self.next_ping_us;
        if is_due {
            // A replica with a full output buffer drops pongs, so the ping is repeated eventually.
            (self.input_count, self.next_ping_us) = (0, now + CLOSE_TIMEOUT_US);
            if self.ping_sent_us.is_none() {
                (self.ping_sent_us, self.stalled_at_ping_us) = (Some(now), self.stalled_us);
            }
        }
        is_due
    }

    pub(super) fn record_pong(&mut self, now: Micros) {
        if let Some(sent_us) = self.ping_sent_us.take() {
            let round_trip_us = now - sent_us;
            self.min_round_trip_us = self.min_round_trip_us.min(round_trip_us);
            let (is_late, count) = (self.is_late(round_trip_us), self.late_pong_count);
            if is_late && count > LATE_PONG_LIMIT {
                self.min_round_trip_us = round_trip_us.min(MAX_ROUND_TRIP_US);
            }
            let is_counted = count == LATE_PONG_LIMIT || (is_late && count < LATE_PONG_LIMIT);
            self.late_pong_count = if is_counted { count + 1 } else { 0 };
            self.is_backlogged = self.late_pong_count >= LATE_PONG_LIMIT;
            self.next_ping_us = sent_us + SWEEP_INTERVAL_US;
        }
    }

    /// Returns whether a group of `answer_count` answers for `device_count` devices may be decoded.
    pub(super) fn admit_answers(&mut self, answer_count: usize, device_count: usize) -> bool {
        let max_credit = ANSWERS_PER_INPUT * device_count + MAX_GROUP_LENGTH;
        let credit = (self.answer_credit.min(max_credit)).checked_sub(answer_count);
        self.answer_credit = credit.unwrap_or(0);
        credit.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers 40 reports per sweep to a link that carries `capacity` per sweep, and whose round trip
    /// has risen from 1 ms. Returns the share that is sent, and the longest queueing delay, after
    /// the first 5 s.
    fn run_link(round_trip_us: Micros, capacity: Micros) -> (f64, Micros) {
        let mut flow = FlowControl {
            min_round_trip_us: 1_000,
            ..Default::default()
        };
        let (mut pong_times, mut drained_us) = (VecDeque::new(), 0);
        let (mut sent_count, mut max_delay_us) = (0, 0);
        for sweep in 0..1_250 {
            let now = sweep * SWEEP_INTERVAL_US;
            if sweep == 250 {
                (sent_count, max_delay_us) = (0, 0);
            }
            while pong_times.pop_front_if(|time_us| *time_us <= now).is_some() {
                flow.record_pong(now);
            }
            (0..40).for_each(|_| flow.record_input());
            drained_us = drained_us.max(now);
            if !flow.is_backlogged {
                sent_count += 1;
                drained_us += 40 * SWEEP_INTERVAL_US / capacity;
            }
            max_delay_us = max_delay_us.max(drained_us - now);
            if flow.poll_ping(now) {
                pong_times.push_back(drained_us + round_trip_us);
            }
        }
        (f64::from(sent_count) / 1_000.0, max_delay_us)
    }

    #[test]
    fn longer_round_trip_is_no_backlog() {
        for round_trip_us in [200_000, 450_000, 900_000] {
            assert_eq!(
                run_link(round_trip_us, 400).0,
                1.0,
                "round_trip_us={round_trip_us}"
            );
        }
    }

    #[test]
    fn pong_that_waits_for_a_poll_is_no_backlog() {
        let mut flow = FlowControl::default();
        for cycle in 0..10 {
            (0..MAX_GROUP_LENGTH).for_each(|_| flow.record_input());
            assert!(flow.poll_ping(cycle * 900_000));
            flow.set_stalled_time((cycle + 1) * 900_000);
            flow.record_pong((cycle + 1) * 900_000);
            assert!(!flow.is_backlogged, "cycle={cycle}");
        }
    }

    #[test]
    fn pong_that_is_missing_at_two_polls_is_a_backlog() {
        let mut flow = FlowControl::default();
        (0..MAX_GROUP_LENGTH).for_each(|_| flow.record_input());
        let results = [0, 200_000, 400_000].map(|now| {
            flow.set_stalled_time(now);
            flow.poll_ping(now);
            flow.is_backlogged
        });
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn lasting_overload_is_not_taken_for_a_longer_round_trip() {
        let (sent_share, max_delay_us) = run_link(1_000, 20);
        assert!(sent_share > 0.4, "sent_share={sent_share}");
        assert!(max_delay_us < 600_000, "max_delay_us={max_delay_us}");
    }
}
