//! What the receipts of one connection say about its queues and about the cluster.
//!
//! A receipt request queues behind all earlier inputs, and its receipt behind all earlier answers.
//! So a receipt proves that those inputs have arrived, and its round trip measures both queues.
//!
//! A late receipt can also mean that the path has become longer, so another request measures it. A
//! busy connection first pauses its unchanged reports, until its own queue has drained.

use vumara_protocol::frame::{MAX_GROUP_LENGTH, Receipt};

use crate::Micros;
use crate::resends::Priority;
use crate::timing::{MAX_ROUND_TRIP_US, OVERDUE_US, RESEND_MARGIN_US, RESEND_TIMEOUT_US};

/// Tells a queue from a longer path.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Timely,
    /// The last receipt of a busy connection was late.
    Late,
    /// So was the one before. The next receipt shows that the queue is empty.
    Draining,
    /// The next receipt measures the path alone.
    Measuring,
}

/// The time in which the application did not poll. A receipt may have been unread for that long.
#[derive(Clone, Copy, Default)]
pub(super) struct Stalls {
    polled_us: Micros,
    total_us: Micros,
    last_us: Micros,
}

impl Stalls {
    /// Records a call of the transport. A busy client that polls is called at every sweep.
    pub(super) fn record_poll(&mut self, now: Micros) {
        let gap_us = now.saturating_sub(std::mem::replace(&mut self.polled_us, now));
        if gap_us > OVERDUE_US {
            (self.total_us, self.last_us) = (self.total_us + gap_us, gap_us);
        }
    }
}

#[derive(Default)]
pub(super) struct Flow {
    /// When the first request since the last receipt was written.
    awaited_us: Option<Micros>,
    /// When the newest request was written, and [`Stalls::total_us`] at `awaited_us`.
    requested_us: Micros,
    stalled_at_request_us: Micros,
    /// When the request of the newest receipt was written.
    pub(super) confirmed_us: Micros,
    /// The inputs since the newest request.
    input_count: usize,
    /// The shortest round trip since the path was last found to be longer.
    pub(super) path_us: Micros,
    /// By how much the last receipt exceeded `path_us`.
    queue_us: Micros,
    phase: Phase,
    /// The connection has carried enough inputs between two requests to build a queue.
    is_busy: bool,
    /// The connection gets no unchanged report and no resend while this holds.
    pub(super) is_backlogged: bool,
    /// By priority: the replica has finished with every input that was written before this time.
    pub(super) horizons: [Micros; 2],
    /// What the newest receipt states.
    pub(super) delay_us: Micros,
    /// The newest receipt's share, and when that arrived.
    pub(super) report_share: Option<(u8, Micros)>,
}

impl Flow {
    pub(super) fn new(handshake_us: Micros) -> Self {
        Self {
            path_us: handshake_us,
            // The replica may have been paused.
            phase: if handshake_us > OVERDUE_US {
                Phase::Measuring
            } else {
                Phase::Timely
            },
            ..Self::default()
        }
    }

    #[inline]
    pub(super) fn record_input(&mut self) {
        self.input_count += 1;
    }

    /// Returns the time since `since_us`, without the last stall. Earlier polls would have read a receipt.
    fn compute_wait(&self, now: Micros, since_us: Micros, stalls: Stalls) -> Micros {
        let unread_us = (stalls.total_us - self.stalled_at_request_us).min(stalls.last_us);
        now.saturating_sub(since_us + unread_us)
    }

    fn is_late(&self, waited_us: Micros) -> bool {
        // A lost packet in each direction adds a round trip each, and is no backlog.
        waited_us > 3 * self.path_us + OVERDUE_US
    }

    pub(super) fn update_backlog(&mut self, now: Micros, stalls: Stalls) {
        let waited_us =
            (self.awaited_us).map_or(0, |since_us| self.compute_wait(now, since_us, stalls));
        self.is_backlogged = self.is_late(waited_us)
            || (self.is_busy && matches!(self.phase, Phase::Draining | Phase::Measuring));
    }

    /// Returns whether the connection needs a receipt to measure its queue.
    pub(super) fn needs_receipt(&self) -> bool {
        self.phase != Phase::Timely || self.is_backlogged || self.input_count >= MAX_GROUP_LENGTH
    }

    /// Returns whether a request may follow the last one, which was at least `interval_us` ago. A
    /// replica drops requests above its limits, so one is repeated whenever the wait has doubled.
    pub(super) fn may_request(&self, now: Micros, interval_us: Micros, timeout_us: Micros) -> bool {
        let gap_us = match self.awaited_us {
            Some(since_us) => timeout_us.max(self.requested_us - since_us),
            None => interval_us,
        };
        now >= self.requested_us + gap_us
    }

    pub(super) fn record_request(&mut self, now: Micros, stalls: Stalls) {
        self.is_busy |= self.input_count >= MAX_GROUP_LENGTH && self.phase == Phase::Timely;
        (self.requested_us, self.input_count) = (now, 0);
        if self.awaited_us.is_none() {
            (self.awaited_us, self.stalled_at_request_us) = (Some(now), stalls.total_us);
        }
    }

    /// Returns the round trip of `receipt`, if it is the first one for the awaited requests.
    pub(super) fn record_receipt(
        &mut self,
        now: Micros,
        receipt: Receipt,
        stalls: Stalls,
    ) -> Option<Micros> {
        let sent_us = receipt.timestamp;
        (self.awaited_us).take_if(|since_us| (*since_us..=self.requested_us).contains(&sent_us))?;
        self.confirmed_us = sent_us;
        let round_trip_us = self.compute_wait(now, sent_us, stalls);
        self.path_us = self.path_us.min(now - sent_us);
        self.phase = match (self.phase, self.is_late(round_trip_us)) {
            (Phase::Draining, _) => Phase::Measuring,
            (_, false) => Phase::Timely,
            (Phase::Timely, true) if self.is_busy => Phase::Late,
            (Phase::Timely, true) => Phase::Measuring,
            (Phase::Late, true) => Phase::Draining,
            (Phase::Measuring, true) => {
                self.path_us = round_trip_us.min(MAX_ROUND_TRIP_US);
                match self.is_late(round_trip_us) {
                    true => Phase::Measuring,
                    false => Phase::Timely,
                }
            }
        };
        self.update_backlog(now, stalls);

        // An input that delayed the previous receipt arrived only just before it.
        let queue_us = round_trip_us.saturating_sub(self.path_us);
        let margin_us =
            RESEND_MARGIN_US + queue_us.max(std::mem::replace(&mut self.queue_us, queue_us));
        let delay_us = 1_000 * Micros::from(receipt.delay_ms);
        self.horizons = Priority::ALL.map(|priority| match priority {
            // These pass the backlog that the delay describes.
            Priority::Urgent => sent_us.saturating_sub(margin_us + delay_us.min(RESEND_TIMEOUT_US)),
            Priority::Routine => sent_us.saturating_sub(margin_us + delay_us),
        });
        self.delay_us = delay_us;
        self.report_share = Some((receipt.report_share, now));
        Some(round_trip_us)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::timing::{RESPONSE_TIMEOUT_US, SWEEP_INTERVAL_US};

    fn create_receipt(timestamp: Micros) -> Receipt {
        Receipt {
            timestamp,
            delay_ms: 0,
            report_share: u8::MAX,
        }
    }

    /// Offers 40 reports per sweep to a link that carries `capacity` per sweep, and whose round trip
    /// has risen from 1 ms. Returns the share that is sent, and the longest queueing delay, after
    /// the first 5 s.
    fn run_link(round_trip_us: Micros, capacity: Micros) -> (f64, Micros) {
        let (mut flow, stalls) = (Flow::new(1_000), Stalls::default());
        let (mut receipts, mut drained_us) = (VecDeque::new(), 0);
        let (mut sent_count, mut max_delay_us) = (0, 0);
        for sweep in 0..1_250 {
            let now = sweep * SWEEP_INTERVAL_US;
            if sweep == 250 {
                (sent_count, max_delay_us) = (0, 0);
            }
            while let Some((_, sent_us)) = receipts.pop_front_if(|(due_us, _)| *due_us <= now) {
                flow.record_receipt(now, create_receipt(sent_us), stalls);
            }
            (0..40).for_each(|_| flow.record_input());
            drained_us = drained_us.max(now);
            if !flow.is_backlogged {
                sent_count += 1;
                drained_us += 40 * SWEEP_INTERVAL_US / capacity;
            }
            max_delay_us = max_delay_us.max(drained_us - now);
            flow.update_backlog(now, stalls);
            if flow.needs_receipt() && flow.may_request(now, SWEEP_INTERVAL_US, RESPONSE_TIMEOUT_US)
            {
                flow.record_request(now, stalls);
                receipts.push_back((drained_us + round_trip_us, now));
            }
        }
        (f64::from(sent_count) / 1_000.0, max_delay_us)
    }

    #[test]
    fn longer_round_trip_is_no_backlog() {
        for round_trip_us in [200_000, 450_000, 900_000] {
            let sent_share = run_link(round_trip_us, 400).0;
            assert_eq!(sent_share, 1.0, "round_trip_us={round_trip_us}");
        }
    }

    #[test]
    fn receipt_that_waits_for_a_poll_is_no_backlog() {
        let (mut flow, mut stalls) = (Flow::default(), Stalls::default());
        for now in (0..10).map(|cycle| cycle * 900_000) {
            flow.record_request(now, stalls);
            stalls.record_poll(now + 900_000);
            let sample = flow.record_receipt(now + 900_000, create_receipt(now), stalls);
            assert_eq!((sample, flow.is_backlogged), (Some(0), false), "now={now}");
        }
    }

    #[test]
    fn receipt_that_is_missing_at_two_polls_is_a_backlog() {
        let (mut flow, mut stalls) = (Flow::default(), Stalls::default());
        flow.record_request(0, stalls);
        let results = [0, 200_000, 400_000].map(|now| {
            stalls.record_poll(now);
            flow.update_backlog(now, stalls);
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
