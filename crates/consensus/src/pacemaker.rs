//! Measures how long views take, and derives the timeout and which leaders are slow.

use crate::peers::MIN_STALL_DURATION;
use crate::{MILLISECOND, Micros, SECOND, Settings};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaId};

const INITIAL_DURATION: Micros = 40 * MILLISECOND;
const TIMEOUT_MARGIN: Micros = 20 * MILLISECOND;
const MAX_BACKOFF_TIMEOUT: Micros = 2 * SECOND;
/// Two faulty leaders cause this many timeouts in a row, which must not start the backoff.
const TIMEOUTS_BEFORE_BACKOFF: u32 = 2;
/// A backlog makes a view longer before any measurement can show it.
const ALLOWANCE_PER_INPUT: Micros = 2;
/// The transfer of a set above this size can make a view long although the round trip is short.
const BULK_SET_INPUT_COUNT: Micros = 16_384;
const AVERAGE_WEIGHT: Micros = 16;

/// By how much the views since the last finalization exceeded 2 round trips.
#[derive(Debug, Default)]
struct Lateness {
    /// Zero unless the leader's last view was measured.
    by_leader: [Micros; REPLICA_COUNT],
    /// What the current view may expect: the third highest, and at most its leader's.
    expected: Micros,
}

impl Lateness {
    fn start_view(&mut self, leader_index: usize) {
        self.expected = select_third_highest(self.by_leader)
            .min(std::mem::take(&mut self.by_leader[leader_index]));
    }
}

#[derive(Debug)]
pub(crate) struct Pacemaker {
    settings: Settings,
    /// Per leader, the time from this replica's set to the end of the last measured view.
    latest: [Micros; REPLICA_COUNT],
    lateness: Lateness,
    /// Only of the views during which no replica was seen to be stalled or distant.
    unexplained_lateness: Lateness,
    round_trip: Micros,
    polled_at: Micros,
    /// When this replica or a peer was last seen to be stalled or distant.
    delayed_at: Micros,
    view_started_at: Micros,
    average: [Option<Micros>; REPLICA_COUNT],
    /// Per leader, the view that is not measured yet, and its start.
    started: [Option<(u64, Micros)>; REPLICA_COUNT],
    timeouts_since_finalization: u32,
    /// The part of the current view's timeout that is for the size of its set.
    allowance: Micros,
}

fn compute_median(mut durations: [Micros; REPLICA_COUNT]) -> Micros {
    *durations.select_nth_unstable(REPLICA_COUNT / 2).1
}

fn select_third_highest(mut durations: [Micros; REPLICA_COUNT]) -> Micros {
    *durations.select_nth_unstable(AGREEMENT_QUORUM - 1).1
}

impl Pacemaker {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            settings,
            latest: [INITIAL_DURATION; REPLICA_COUNT],
            lateness: Lateness::default(),
            unexplained_lateness: Lateness::default(),
            round_trip: 0,
            polled_at: 0,
            delayed_at: 0,
            view_started_at: 0,
            average: [None; REPLICA_COUNT],
            started: [None; REPLICA_COUNT],
            timeouts_since_finalization: 0,
            allowance: 0,
        }
    }

    /// Records a poll, the current round trip, which includes the peers' syncs and queues, and
    /// whether any peer is stalled or distant.
    pub(crate) fn record_conditions(
        &mut self,
        now: Micros,
        round_trip: Micros,
        is_peer_delayed: bool,
    ) {
        self.round_trip = round_trip;
        if is_peer_delayed || now > self.polled_at + MIN_STALL_DURATION {
            self.delayed_at = now;
        }
        self.polled_at = now;
    }

    /// The third highest of the leaders' durations, which 2 faulty ones cannot raise above a
    /// correct one's. The median would be too low beside 2 stale samples and this replica's own.
    ///
    /// Measurements outlast the outage that inflated them by several views. So beyond half of
    /// `max_timeout_ms`, they raise the timeout only while the round trip is long or the set is very large.
    pub(crate) fn compute_view_duration(&self) -> Micros {
        let duration = select_third_highest(self.latest);
        if self.has_bulk_set() {
            return duration;
        }
        let limit =
            (self.settings.max_timeout_ms * MILLISECOND / 2).saturating_sub(TIMEOUT_MARGIN) / 2;
        duration.min(limit.max(2 * self.round_trip))
    }

    /// Returns whether this replica's set for the current view is very large.
    pub(crate) fn has_bulk_set(&self) -> bool {
        self.allowance > BULK_SET_INPUT_COUNT * ALLOWANCE_PER_INPUT
    }

    /// The time after which a peer that sends nothing is not live, at least `minimum`. A peer sends
    /// no heartbeat while it works on a large set.
    pub(crate) fn compute_silence_limit(&self, minimum: Micros) -> Micros {
        (self.compute_base_timeout() * 3 / 4).max(minimum) + self.allowance / 2
    }

    pub(crate) fn compute_base_timeout(&self) -> Micros {
        (2 * self.compute_view_duration() + TIMEOUT_MARGIN)
            .min(self.settings.max_timeout_ms * MILLISECOND)
            .max(self.settings.min_timeout_ms * MILLISECOND)
    }

    /// Starts measuring `view`, and returns its timeout without backoff.
    pub(crate) fn start_view(&mut self, now: Micros, view: u64, set_input_count: usize) -> Micros {
        let leader = ReplicaId::leader_of(view).index();
        self.started[leader] = Some((view, now));
        self.view_started_at = now;
        self.lateness.start_view(leader);
        self.unexplained_lateness.start_view(leader);
        self.allowance = set_input_count as Micros * ALLOWANCE_PER_INPUT;
        self.compute_base_timeout() + self.allowance
    }

    /// What backoff adds to the current view's timeout. It can shrink while the view lasts.
    ///
    /// `is_vote_decisive` says that the leader is correct, and that this replica's nullify vote
    /// alone would prevent the view's finalization. The timeout is then at least `max_timeout_ms`.
    pub(crate) fn compute_backoff(&self, is_vote_decisive: bool) -> Micros {
        let backoff = self.compute_exponential_backoff();
        if !is_vote_decisive {
            return backoff;
        }
        let max_timeout = self.settings.max_timeout_ms * MILLISECOND;
        backoff.max(max_timeout.saturating_sub(self.compute_base_timeout()))
    }

    /// Lost messages cause timeouts too, and a timeout that grew through an outage would outlast
    /// it. So backoff goes only as far as the round trip, a large set, or late views justify. If
    /// those had a visible cause, such as syncs that interrupt heartbeats, they count only while it lasts.
    fn compute_exponential_backoff(&self) -> Micros {
        let doubling_count = (self.timeouts_since_finalization)
            .saturating_sub(TIMEOUTS_BEFORE_BACKOFF)
            .min(8);
        if doubling_count == 0 {
            return 0;
        }
        let base = self.compute_base_timeout();
        let half_max_timeout = self.settings.max_timeout_ms * MILLISECOND / 2;
        let delay_duration = self.delayed_at.saturating_sub(self.view_started_at);
        let justified = (2 * self.lateness.expected)
            .min(delay_duration + half_max_timeout)
            .max(self.unexplained_lateness.expected * 5 / 4)
            + 4 * self.round_trip
            + TIMEOUT_MARGIN;
        let justified = justified.max(half_max_timeout).max(base);
        let timeout = (base << doubling_count).min(justified) + (self.allowance << doubling_count);
        (timeout.min(MAX_BACKOFF_TIMEOUT)).saturating_sub(base + self.allowance)
    }

    /// Measures `view`, which has ended and is notarized or whose proposal has arrived, at most
    /// once. Returns whether its leader is slow compared with the others.
    pub(crate) fn measure_view(&mut self, now: Micros, view: u64) -> bool {
        let leader = ReplicaId::leader_of(view).index();
        let Some((_, start)) = self.started[leader].take_if(|(started, _)| *started == view) else {
            return false;
        };
        let duration = now.saturating_sub(start).min(MAX_BACKOFF_TIMEOUT);
        let median = compute_median(self.latest);
        self.latest[leader] = duration;
        let lateness = duration.saturating_sub(2 * self.round_trip);
        self.lateness.by_leader[leader] = lateness;
        if self.delayed_at < start {
            self.unexplained_lateness.by_leader[leader] = lateness;
        }
        let previous = self.average[leader].unwrap_or(median.min(duration));
        let average = (previous * (AVERAGE_WEIGHT - 1) + duration) / AVERAGE_WEIGHT;
        self.average[leader] = Some(average);
        let median_average = compute_median(self.average.map(|average| average.unwrap_or(median)));
        let is_slow = duration > 2 * median + TIMEOUT_MARGIN
            || average > median_average * 3 / 2 + MILLISECOND;
        if is_slow {
            self.average[leader] = Some(median_average);
        }
        is_slow
    }

    /// Returns whether the timeouts since the last finalization are fewer than faulty leaders can
    /// cause. Until then a view may be ended early, because a mistake costs only that view.
    pub(crate) fn is_optimistic(&self) -> bool {
        self.timeouts_since_finalization < TIMEOUTS_BEFORE_BACKOFF
    }

    /// What an optimistic replica subtracts from the timeout of a view whose set is `set_age` old.
    ///
    /// A view's 3 message delays do not vary with load, so they are not doubled. The margin beyond
    /// them is that of a local network, and at least the time to retransmit a lost packet.
    pub(crate) fn compute_discount(&self, network_round_trip: Micros, set_age: Micros) -> Micros {
        if !self.is_optimistic() {
            return 0;
        }
        let delay = network_round_trip * 3 / 2;
        let margin = (2 * self.compute_view_duration().saturating_sub(delay) + TIMEOUT_MARGIN)
            .max(self.settings.min_timeout_ms * MILLISECOND)
            .max(2 * network_round_trip);
        let remaining_delay = delay - set_age.min(network_round_trip / 2);
        (self.compute_base_timeout()).saturating_sub(remaining_delay + margin)
    }

    /// Returns whether a view has timed out since the last finalization.
    pub(crate) fn has_timed_out(&self) -> bool {
        self.timeouts_since_finalization > 0
    }

    pub(crate) fn record_timeout(&mut self) {
        self.timeouts_since_finalization = self.timeouts_since_finalization.saturating_add(1);
    }

    /// Only a finalization ends the backoff: views can be notarized for ever without one.
    pub(crate) fn record_finalization(&mut self) {
        self.timeouts_since_finalization = 0;
        (self.lateness, self.unexplained_lateness) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last view of each leader took its entry of `durations_ms`.
    fn create_pacemaker(durations_ms: [Micros; REPLICA_COUNT]) -> Pacemaker {
        let mut pacemaker = Pacemaker::new(Settings::default());
        for (view, duration_ms) in (0..).zip(durations_ms) {
            pacemaker.start_view(view * SECOND, view, 0);
            pacemaker.measure_view(view * SECOND + duration_ms * MILLISECOND, view);
        }
        pacemaker
    }

    #[test]
    fn timeout_follows_the_third_highest_view_duration() {
        for (durations_ms, expected_ms) in [
            // Two slow leaders cannot raise it.
            ([900, 20, 20, 900, 20, 20, 20], 60),
            // Four short measurements, which may be stale, cannot lower it.
            ([5, 60, 5, 50, 5, 55, 5], 120),
        ] {
            let timeout = create_pacemaker(durations_ms).compute_base_timeout();
            assert_eq!(
                timeout,
                expected_ms * MILLISECOND,
                "durations_ms={durations_ms:?}"
            );
        }
    }

    #[test]
    fn a_large_set_lets_peers_be_silent_for_longer() {
        for (input_count, expected_ms) in [(0, 45), (100_000, 145)] {
            let mut pacemaker = create_pacemaker([20; REPLICA_COUNT]);
            pacemaker.start_view(7 * SECOND, 7, input_count);
            let limit = pacemaker.compute_silence_limit(24 * MILLISECOND);
            assert_eq!(
                limit,
                expected_ms * MILLISECOND,
                "input_count={input_count}"
            );
        }
    }

    #[test]
    fn slow_views_raise_the_timeout_to_its_maximum_only_for_very_large_sets() {
        for (input_count, expected_ms) in [(16_000, 150), (20_000, 300)] {
            let mut pacemaker = Pacemaker::new(Settings::default());
            for view in 0..7 {
                pacemaker.start_view(view * SECOND, view, input_count);
                pacemaker.measure_view(view * SECOND + 400 * MILLISECOND, view);
            }
            assert_eq!(pacemaker.compute_base_timeout(), expected_ms * MILLISECOND);
        }
    }
}
