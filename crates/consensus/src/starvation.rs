//! Lengthens the ticks for a replica that lacks processor time, since a tick's cost is mostly fixed.
//!
//! A replica is *starved* if its timers fire late, and its ticks outlast their timeouts. Either alone
//! has causes that fewer ticks do not cure: a host's time slices, or slow disks and links. Its
//! heartbeats state the interval that it needs: a third of that excess, up to 128 ms.
//!
//! - **Five replicas must keep up,** so the fifth lowest need applies, or with fewer voters the highest.
//! - **Liars can hide a needed replica** from that rank, but not from the latency of the others. So the
//!   highest need applies as far as their own ticks are late, which adds at most a third to a wait.
//! - **A replica that is not needed** may double the pace, so that it is current when others fail. That
//!   uses only time that the ticks leave of their timeouts, so it ends when liars use that time up.

use crate::peers::Peers;
use crate::ranking::ReplicaList;
use crate::timing::{
    MAX_HOP_BOUND, MAX_STARVED_INTERVAL, MAX_TICK_INTERVAL, compute_hop_bound, compute_tick_timeout,
};
use crate::{MILLISECOND, Micros, SECOND};
use vumara_protocol::AGREEMENT_QUORUM;

/// The needed interval is the queue delay divided by this, which is then the number of queued ticks.
const QUEUED_TICK_COUNT: Micros = 3;
/// It is at most this multiple of the wake-up delay.
const WAKE_DELAY_FACTOR: Micros = MAX_STARVED_INTERVAL / MAX_WAKE_DELAY;
/// A longer delay counts as this one.
const MAX_WAKE_DELAY: Micros = MAX_TICK_INTERVAL;
/// A delay counts up to twice that of about this time before it, so a single pause does not.
const RECURRENCE_TIME: Micros = 200 * MILLISECOND;
/// The queue delay rises over about this long.
const RISE_TIME: Micros = 100 * MILLISECOND;
/// All estimates fall over about this long. It exceeds a tick's latency, or the interval would oscillate.
const FALL_TIME: Micros = SECOND;
/// The base round trip rises over about this long, so that it follows a new route but no queue.
const BASE_RISE_TIME: Micros = 10 * SECOND;
/// A replica that is not needed gets this multiple of its need, so that its queue stays short, and at
/// most this multiple of the pace.
const GRANT_FACTOR: Micros = 2;

/// Returns `mean` after `sample` has held for `duration`.
fn update_mean(mean: Micros, sample: Micros, duration: Micros, time_constant: Micros) -> Micros {
    (mean * time_constant + sample * duration) / (time_constant + duration)
}

fn update_peak(peak: Micros, sample: Micros, duration: Micros) -> Micros {
    update_mean(peak, 0, duration, FALL_TIME).max(sample)
}

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    min_hop_bound: Micros,
    /// The recent peak of the recurring delays from a timer until its poll.
    pub(crate) wake_delay: Micros,
    /// The same for any delay, within `RECURRENCE_TIME`.
    last_delay: Micros,
    polled_at: Micros,
    /// The lowest recent median round trip to the fourth nearest peer.
    base_round_trip: Option<Micros>,
    /// By how much recent ticks have outlasted their timeouts at `base_round_trip`.
    queue_delay: Micros,
    peak_latency: Micros,
    applied_at: Micros,
    /// The fifth lowest need at the last heartbeat.
    quorum_need: Micros,
    /// The recent peak of the highest need.
    highest_need: Micros,
}

impl Starvation {
    pub(crate) fn new(min_hop_bound: Micros) -> Self {
        Self {
            min_hop_bound,
            ..Self::default()
        }
    }

    /// Records a poll that was due at `deadline`.
    pub(crate) fn record_poll(&mut self, now: Micros, deadline: Micros) {
        let previous = std::mem::replace(&mut self.polled_at, now);
        let delay = now
            .saturating_sub(deadline.max(previous))
            .min(MAX_WAKE_DELAY);
        let elapsed = now.saturating_sub(previous);
        let last_delay = update_mean(self.last_delay, 0, elapsed, RECURRENCE_TIME);
        self.last_delay = last_delay.max(delay);
        self.wake_delay = update_peak(self.wake_delay, delay.min(2 * last_delay), elapsed);
    }

    /// Records that a tick of `interval` was applied after `latency`, at a median `round_trip` to a quorum.
    pub(crate) fn record_tick(
        &mut self,
        now: Micros,
        latency: Micros,
        interval: Micros,
        round_trip: Micros,
    ) {
        // The ticks that an outage has held up are applied at once, and count as one.
        let duration =
            (now.saturating_sub(std::mem::replace(&mut self.applied_at, now))).min(interval);
        let base = self.base_round_trip.get_or_insert(round_trip);
        *base = update_mean(*base, round_trip, duration, BASE_RISE_TIME).min(round_trip);
        let timeout = compute_tick_timeout(compute_hop_bound(self.min_hop_bound, *base));
        let delay = (latency.saturating_sub(timeout)).min(QUEUED_TICK_COUNT * MAX_STARVED_INTERVAL);
        let time_constant = if delay > self.queue_delay {
            RISE_TIME
        } else {
            FALL_TIME
        };
        self.queue_delay = update_mean(self.queue_delay, delay, duration, time_constant);
        self.peak_latency =
            update_peak(self.peak_latency, latency.min(3 * MAX_HOP_BOUND), duration);
        self.highest_need = update_peak(self.highest_need, 0, duration);
    }

    /// Returns the interval at which this replica expects to keep up.
    pub(crate) fn compute_own_need(&self) -> Micros {
        (self.queue_delay / QUEUED_TICK_COUNT).min(WAKE_DELAY_FACTOR * self.wake_delay)
    }

    /// Records the needs that the voters among `peers` state.
    pub(crate) fn record_needs(&mut self, now: Micros, peers: &Peers) {
        let mut needs: ReplicaList<_> = (peers.iter_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.restart_nonce.is_none())
            .map(|(_, heartbeat)| Micros::from(heartbeat.needed_interval_ms) * MILLISECOND)
            .map(|need| need.min(MAX_STARVED_INTERVAL))
            .chain([self.compute_own_need()])
            .collect();
        needs.sort_unstable();
        self.quorum_need = needs[needs.len().min(AGREEMENT_QUORUM) - 1];
        self.highest_need = self.highest_need.max(needs[needs.len() - 1]);
    }

    /// Returns the shortest interval at which the needed replicas keep up.
    pub(crate) fn compute_min_interval(&self) -> Micros {
        (self.quorum_need).max(self.highest_need.min(self.queue_delay / QUEUED_TICK_COUNT))
    }

    /// Returns `pace`, lengthened for a replica that is not needed. `hop_bound` is the measured one.
    pub(crate) fn extend_pace(&self, pace: Micros, hop_bound: Micros) -> Micros {
        let spare_time = (3 * hop_bound).saturating_sub(self.peak_latency);
        (GRANT_FACTOR * self.highest_need).clamp(pace, (GRANT_FACTOR * pace).min(pace + spare_time))
    }
}
