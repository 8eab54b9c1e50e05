//! Lengthens the ticks for a replica that lacks processor time, since a tick's cost is mostly fixed.
//!
//! A replica is *starved* if its timers fire late, and its ticks outlast their timeouts. Either alone
//! has causes that fewer ticks do not cure: a host's time slices, or slow disks and links. Its
//! heartbeats state the interval that it needs: a third of that excess, up to 128 ms.
//!
//! - **Five replicas must keep up,** so the fifth lowest need among the voters applies.
//! - **Liars can hide a needed replica** from that rank, but not from the latency of the others. So the
//!   highest need applies as far as their own ticks are late, twofold and up to 32 ms.
//! - **A replica that is not needed** may double the pace, so that it is current when others fail. That
//!   uses only time that the ticks leave of their timeouts, so it ends when liars use that time up.
//!
//! In an outage the liars' needs can be the fifth lowest. So a tick that waits 1 s ends all needs, until
//! a faster one is applied.

use crate::peers::Peers;
use crate::ranking::ReplicaList;
use crate::timing::{
    MAX_HEARTBEAT_INTERVAL, MAX_HOP_BOUND, MAX_STARVED_INTERVAL, MAX_TICK_INTERVAL,
    compute_hop_bound, compute_tick_timeout,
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
/// Two votes may each queue behind another sync. That part of a delay shows no starved peer.
const MAX_SYNCS_PER_TICK: Micros = 4;
/// The queue delay rises over about this long.
const RISE_TIME: Micros = 100 * MILLISECOND;
/// All estimates fall over about this long. It exceeds a tick's latency, or the interval would oscillate.
const FALL_TIME: Micros = SECOND;
/// The base round trip rises over about this long, so that it follows a new route but no queue.
const BASE_RISE_TIME: Micros = 10 * SECOND;
/// The highest need counts this many times, since it follows a queue only once that has formed. For
/// a replica that is not needed, the interval is at most this multiple of the pace.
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
    wake_delay: Micros,
    /// The same for any delay, within `RECURRENCE_TIME`.
    last_delay: Micros,
    polled_at: Micros,
    /// Whether inputs overload this replica or its execution. They would fill the time that longer ticks save.
    pub(crate) is_overloaded: bool,
    /// The longest recent sync of this replica's log.
    pub(crate) sync_duration: Micros,
    /// The lowest recent median round trip to the fourth nearest peer.
    base_round_trip: Option<Micros>,
    /// By how much recent ticks have outlasted their timeouts at `base_round_trip`.
    queue_delay: Micros,
    peak_latency: Micros,
    /// The highest latency since `updated_at`.
    last_latency: Micros,
    updated_at: Micros,
    /// Whether a tick has been applied within 1 s since the start or the last outage.
    has_applied_tick: bool,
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

    /// Records that a tick was applied after `latency`.
    pub(crate) fn record_latency(&mut self, latency: Micros) {
        if latency < SECOND {
            self.last_latency = self.last_latency.max(latency);
            self.has_applied_tick = true;
        }
    }

    /// Updates the estimates at a heartbeat. The next tick has run for `waiting_time`, and `round_trip`
    /// is the median one to a quorum.
    pub(crate) fn update_estimates(
        &mut self,
        now: Micros,
        waiting_time: Micros,
        round_trip: Micros,
        peers: &Peers,
    ) {
        let duration = (now.saturating_sub(std::mem::replace(&mut self.updated_at, now)))
            .min(MAX_HEARTBEAT_INTERVAL);
        let latency = std::mem::take(&mut self.last_latency).max(waiting_time);
        let mut needs: ReplicaList<_> = (peers.iter_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.restart_nonce.is_none())
            .map(|(_, heartbeat)| Micros::from(heartbeat.needed_interval_ms) * MILLISECOND)
            .map(|need| need.min(MAX_STARVED_INTERVAL))
            .chain([self.compute_own_need()])
            .collect();
        // An outage shows nothing about the pace, and a starved replica may have fallen silent.
        if waiting_time >= SECOND {
            (self.quorum_need, self.highest_need, self.queue_delay) = (0, 0, 0);
            self.has_applied_tick = false;
        }
        if needs.len() < AGREEMENT_QUORUM || !self.has_applied_tick {
            return;
        }
        needs.sort_unstable();
        self.quorum_need = needs[AGREEMENT_QUORUM - 1];
        self.highest_need = update_peak(self.highest_need, needs[needs.len() - 1], duration);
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
    }

    /// Returns the interval at which this replica expects to keep up.
    pub(crate) fn compute_own_need(&self) -> Micros {
        (self.queue_delay / QUEUED_TICK_COUNT).min(WAKE_DELAY_FACTOR * self.wake_delay)
    }

    /// Returns the shortest interval at which the needed replicas keep up.
    pub(crate) fn compute_min_interval(&self) -> Micros {
        if self.is_overloaded {
            return 0;
        }
        let queue_delay =
            (self.queue_delay).saturating_sub(MAX_SYNCS_PER_TICK * self.sync_duration);
        let hidden_need = GRANT_FACTOR * self.highest_need.min(queue_delay / QUEUED_TICK_COUNT);
        self.quorum_need.max(hidden_need.min(MAX_TICK_INTERVAL))
    }

    /// Returns `pace`, lengthened for a replica that is not needed. `hop_bound` is the measured one.
    pub(crate) fn extend_pace(&self, pace: Micros, hop_bound: Micros) -> Micros {
        let spare_time = 3 * (4 * hop_bound).saturating_sub(self.peak_latency);
        (GRANT_FACTOR * self.highest_need).clamp(pace, (GRANT_FACTOR * pace).min(pace + spare_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::message::Heartbeat;
    use crate::test_support::{create_identities, get_replica};

    const PACE: Micros = 16 * MILLISECOND;
    const HOP_BOUND: Micros = 20 * MILLISECOND;

    /// Runs ticks of `latency_ms` on four sites for 2 s. The live peers state `needs_ms`.
    fn run_ticks(latency_ms: u64, needs_ms: &[u8]) -> Starvation {
        let settings = Settings::default();
        let roster = create_identities()[0].cluster.roster;
        let mut peers = Peers::new(get_replica(0), &settings, &roster);
        let mut starvation = Starvation::new(settings.min_hop_bound_us);
        for now in (PACE..2 * SECOND).step_by(PACE as usize) {
            for (peer, &needed_interval_ms) in peers.iter_ids().zip(needs_ms) {
                let heartbeat = Heartbeat {
                    needed_interval_ms,
                    ..Heartbeat::default()
                };
                peers[peer].record_heartbeat(now, heartbeat);
            }
            starvation.record_latency(latency_ms * MILLISECOND);
            starvation.update_estimates(now, 0, 20 * MILLISECOND, &peers);
        }
        starvation
    }

    #[test]
    fn need_of_a_needed_replica_applies_in_full() {
        assert_eq!(
            run_ticks(35, &[100, 0, 0, 0]).compute_min_interval(),
            100 * MILLISECOND
        );
    }

    #[test]
    fn outage_ends_the_needs() {
        let mut starvation = run_ticks(35, &[100, 100, 0, 0]);
        let roster = create_identities()[0].cluster.roster;
        let peers = Peers::new(get_replica(0), &Settings::default(), &roster);
        starvation.update_estimates(3 * SECOND, SECOND, 0, &peers);
        assert_eq!(starvation.compute_min_interval(), 0);
    }

    #[test]
    fn two_liars_double_the_pace_only_while_they_delay_no_tick() {
        for (latency_ms, expected) in [(35, 2 * PACE), (80, PACE)] {
            let starvation = run_ticks(latency_ms, &[u8::MAX, u8::MAX, 0, 0, 0, 0]);
            assert_eq!(starvation.extend_pace(PACE, HOP_BOUND), expected);
            assert_eq!(starvation.compute_min_interval(), 0);
        }
    }

    #[test]
    fn two_liars_raise_the_interval_of_late_ticks_to_32_ms_unless_the_disks_are_the_cause() {
        let mut starvation = run_ticks(900, &[u8::MAX, u8::MAX, 0, 0, 0, 0]);
        assert_eq!(starvation.compute_min_interval(), 32 * MILLISECOND);
        starvation.sync_duration = 200 * MILLISECOND;
        assert_eq!(starvation.compute_min_interval(), 0);
    }

    #[test]
    fn late_ticks_cause_a_need_only_with_recurring_wake_up_delays() {
        let mut starvation = run_ticks(380, &[0; 6]);
        starvation.record_poll(3 * SECOND, 2 * SECOND);
        assert_eq!(starvation.compute_own_need(), 0);
        starvation.record_poll(3 * SECOND + 20 * MILLISECOND, 3 * SECOND);
        assert_eq!(starvation.compute_own_need(), 80 * MILLISECOND);
    }
}
