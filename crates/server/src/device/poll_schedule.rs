//! When a device thread next polls its sockets.
//!
//! No input is used before the replica's next listing, and every poll costs a wake-up, and a read
//! and often an acknowledgement per connection. So a thread polls just before each listing, and in
//! between only as often as keeps that last poll short.

use vumara_consensus::Micros;

/// What a poll's lead exceeds its usual delay by. The replicas' clocks shift a listing a little.
const LEAD_MARGIN_US: Micros = 100;
/// The usual delay rises by this step and falls by a fifth of it, so 5 of 6 polls stay within it.
const DELAY_STEP_US: Micros = 50;
const MAX_DELAY_US: Micros = 4_000;
/// The duration of a poll that the pauses aim for.
const TARGET_POLL_US: Micros = 400;
/// Receipts and other responses wait for a poll too.
const MAX_PAUSE_US: Micros = 32_000;
const READ_COST_NS: u64 = 3_000;
const INPUT_COST_NS: u64 = 120;

/// When this replica next lists its inputs, and the time between its listings.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Listing {
    pub time: Micros,
    pub interval: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PlannedPoll {
    pub time: Micros,
    /// No other poll precedes the next listing.
    is_last: bool,
}

#[derive(Debug, Default)]
pub(super) struct PollSchedule {
    /// The estimated duration of the reads since the last pause.
    cost_ns: u64,
    polled_at: Micros,
    /// The time in which `TARGET_POLL_US` of reads arrive.
    work_interval: Micros,
    /// When the current poll was due, if it precedes a listing.
    due_at: Option<Micros>,
    /// The usual time from then until its inputs are handed over.
    delay: Micros,
}

impl PollSchedule {
    pub fn record_reads(&mut self, read_count: usize, input_count: usize) {
        self.cost_ns += read_count as u64 * READ_COST_NS + input_count as u64 * INPUT_COST_NS;
    }

    /// Returns whether the thread has read a socket since its last pause.
    pub fn has_reads(&self) -> bool {
        self.cost_ns > 0
    }

    /// Records that `poll` ends the pause.
    pub fn begin_poll(&mut self, poll: PlannedPoll) {
        self.due_at = poll.is_last.then_some(poll.time);
    }

    /// Returns whether a poll for a listing has begun, which must not wait for a socket.
    pub fn is_poll_due(&self) -> bool {
        self.due_at.is_some()
    }

    /// The thread has found no readable socket.
    pub fn cancel_poll(&mut self) {
        self.due_at = None;
    }

    /// By `now` the thread has read everything that its poll at `polled_at` found.
    pub fn end_poll(&mut self, polled_at: Micros, now: Micros) {
        if let Some(due_at) = self.due_at.take() {
            self.delay = match now > due_at + self.delay {
                true => (self.delay + DELAY_STEP_US).min(MAX_DELAY_US),
                false => self.delay.saturating_sub(DELAY_STEP_US / 5),
            };
        }
        let elapsed = polled_at - std::mem::replace(&mut self.polled_at, polled_at);
        let duration = std::mem::take(&mut self.cost_ns).div_ceil(1000);
        self.work_interval = elapsed * TARGET_POLL_US / duration.max(1);
    }

    /// Returns the next poll. It follows the last one by `min_interval` or more, and
    /// unless a listing is due by `read_interval` or more.
    pub fn plan_poll(
        &self,
        listing: Listing,
        min_interval: Micros,
        read_interval: Micros,
    ) -> PlannedPoll {
        let earliest = self.polled_at + min_interval;
        let lead = LEAD_MARGIN_US + self.delay.min(listing.interval / 2);
        let mut times = [listing.time, listing.time + listing.interval].into_iter();
        // Without such a listing the replica is not ordering, or its ordering thread is blocked.
        let Some(listing_time) = times.find(|&time| time >= earliest + lead) else {
            let time = self.polled_at + min_interval.max(read_interval);
            return PlannedPoll {
                time,
                is_last: false,
            };
        };
        let last_time = (listing_time - lead).min(earliest + MAX_PAUSE_US);
        let time = earliest.max(self.polled_at + self.work_interval.max(read_interval));
        // A poll within `min_interval` of the last one would displace it.
        let is_last = time + min_interval + lead > last_time;
        let time = if is_last { last_time } else { time };
        PlannedPoll { time, is_last }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_US: Micros = 8_000;

    /// Runs polls that start 100 µs late, and take 8 µs per read. Returns per 100 ticks the polls, and
    /// the listings whose newest handed-over poll started over `max_age` earlier.
    fn run_polls(connection_count: u64, packets_per_ms: u64, max_age: Micros) -> (u64, u64) {
        let (mut schedule, mut now) = (PollSchedule::default(), 1_000);
        let (mut poll_count, mut timely_count) = (0, 0);
        while now < 200 * TICK_US {
            let packet_count = (now - schedule.polled_at) * packets_per_ms / 1000;
            let read_count = packet_count.min(connection_count);
            let end = now + 8 * read_count;
            schedule.record_reads(read_count as usize, packet_count as usize);
            schedule.end_poll(now, end);
            let listing = Listing {
                time: end.next_multiple_of(TICK_US),
                interval: TICK_US,
            };
            if now >= 100 * TICK_US {
                poll_count += 1;
                timely_count += u64::from(listing.time <= now + max_age);
            }
            let poll = schedule.plan_poll(listing, 1_000, 0);
            assert!(poll.time >= now + 1_000, "now={now} poll={poll:?}");
            schedule.begin_poll(poll);
            now = poll.time.max(end) + 100;
        }
        (poll_count, 100 - timely_count)
    }

    #[test]
    fn gateways_are_read_once_just_before_each_listing() {
        assert_eq!(run_polls(64, 32, 800), (100, 0));
    }

    #[test]
    fn busy_connections_are_read_often_enough_for_a_short_last_poll() {
        let (poll_count, late_count) = run_polls(256, 35, 1_800);
        assert!((200..=300).contains(&poll_count), "poll_count={poll_count}");
        assert_eq!(late_count, 0);
    }

    #[test]
    fn pause_is_bounded_without_a_listing_and_before_a_distant_one() {
        let mut schedule = PollSchedule::default();
        schedule.end_poll(1_000_000, 1_000_000);
        let plan_poll = |time, interval| schedule.plan_poll(Listing { time, interval }, 1_000, 0);
        assert_eq!(plan_poll(900_000, TICK_US).time, 1_001_000);
        assert_eq!(
            plan_poll(2_000_000, 1_000_000).time,
            1_001_000 + MAX_PAUSE_US
        );
    }
}
