//! Raises the hop bound while correct sets are late for it. Round trips cannot show that, because
//! faulty replicas that are near, or claim to be, hide the distant and the slow ones.
//!
//! A *window* lasts from one applied tick through the first set that was sent after it, so each
//! owner lists all of its waiting inputs in it. If the same 5 owners are included throughout, 3 of
//! them are correct, and those inputs are ordered. While the bound holds, that is always so.
//!
//! - Once fewer than 5 owners remain in a window, the bound rises: by a quarter, and then by half, or
//!   up to eightfold toward the distance of the farthest peer. That is rapid up to
//!   [`MAX_RAPID_LATE_BOUND`] if the echoes of 3 owners differ or are late, and otherwise slow.
//! - After a complete window it falls to half or the rapid limit, down to the distance of the peers
//!   that echo the own sets.
//! - Liars can raise it during an outage, so two events undo the rise. One is a tick that far outlasts
//!   its timeouts, and each further one must take twice as long. The other is the return of a voter,
//!   or of the link between any two replicas, once the rapid rise has ended without success.
//! - Each of these counts once, until a window is complete or fails with the highest bound allowed. Liars
//!   control 13, so they cannot keep the bound low, nor hide the return of two correct replicas' link.

use crate::Micros;
use crate::timing::{MAX_LATE_BOUND, MAX_RAPID_LATE_BOUND, MIN_OUTAGE_DURATION};
use vumara_protocol::{AGREEMENT_QUORUM, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The first rise adds this fraction of the measured bound, so one late set costs little.
const FIRST_RISE_DIVISOR: Micros = 4;
/// A faulty peer can claim any distance, so that raises the bound at most by this factor at once.
const MAX_RISE_FACTOR: Micros = 8;
/// A slow rise keeps the bound at this fraction of the time since it first rose.
const SLOW_RISE_DIVISOR: Micros = 64;
/// After a reset, it is also at most this fraction of the time since then.
const RESUMED_RISE_DIVISOR: Micros = 8;
/// The timeouts of the first two ballots add up to this many hop bounds.
const TIMEOUT_BOUND_COUNT: Micros = 5;

/// One bit for each pair of replicas that state to get each other's echoes, and for each voter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Links(u64);

impl Links {
    pub(crate) fn new(active_peers: [ReplicaMask; REPLICA_COUNT], voters: ReplicaMask) -> Self {
        // A voter's first echo can take a whole hop bound. The first replica's row has no pair.
        let mut bits = u64::from(voters.0);
        for first in ReplicaId::all() {
            for second in active_peers[first.index()].iter().filter(|it| *it < first) {
                let is_mutual = active_peers[second.index()].contains(first);
                bits |= u64::from(is_mutual) << (first.index() * REPLICA_COUNT + second.index());
            }
        }
        Self(bits)
    }
}

/// An applied tick in which this replica sent a set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TickOutcome {
    pub(crate) tick: u64,
    /// The time since its start.
    pub(crate) latency: Micros,
    pub(crate) included_owners: ReplicaMask,
    /// The owners about whose sets two echoes differ.
    pub(crate) disputed_owners: ReplicaMask,
}

/// What the last heartbeats show.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Measurements {
    pub(crate) links: Links,
    /// The third highest hop bound that the replicas' round trips call for.
    pub(crate) common_bound: Micros,
    /// The hop bound for the fourth nearest peer that has recently echoed this replica's set.
    pub(crate) echoer_bound: Micros,
    /// The hop bound for the farthest peer.
    pub(crate) farthest_bound: Micros,
}

#[derive(Debug)]
struct Window {
    last_tick: u64,
    /// The owners that all of its ticks included.
    owners: ReplicaMask,
}

#[derive(Debug, Default)]
pub(crate) struct LateBound {
    /// 0 while the measured bound suffices.
    bound: Micros,
    /// When `bound` first rose, unless a complete window has since returned it to 0.
    raised_at: Option<Micros>,
    reset_at: Micros,
    /// The last tick whose set was sent before `bound` last rose or was reset.
    ignored_tick: u64,
    window: Option<Window>,
    measurements: Measurements,
    /// The owners whose sets had differing or late echoes, since the last window ended.
    late_owners: ReplicaMask,
    /// `bound` after the last complete window.
    sufficient_bound: Micros,
    /// Whether a window has since failed with a `bound` that could not rise rapidly.
    has_failed_at_limit: bool,
    /// Whether the last rise went above the rapid limit, as far as the time since `raised_at` allows.
    is_at_slow_limit: bool,
    /// The links that have returned since the first one reset `bound`. See the module's comment.
    returned_links: Links,
    /// The slow ticks that have reset it since the last complete window.
    outage_count: u32,
}

impl LateBound {
    pub(crate) fn get_bound(&self) -> Micros {
        self.bound
    }

    fn compute_first_bound(&self) -> Micros {
        self.measurements.common_bound + self.measurements.common_bound / FIRST_RISE_DIVISOR
    }

    /// Records `outcome`. This replica has sent its sets through `listing_tick`.
    pub(crate) fn record_tick(&mut self, now: Micros, outcome: TickOutcome, listing_tick: u64) {
        if outcome.tick <= self.ignored_tick {
            return;
        }
        let min_duration = MIN_OUTAGE_DURATION.max(TIMEOUT_BOUND_COUNT * self.bound);
        if outcome.latency >> self.outage_count >= min_duration {
            self.outage_count += 1;
            return self.reset_bound(now, listing_tick);
        }
        self.record_late_echo(outcome.disputed_owners.difference(outcome.included_owners));
        let window = self.window.get_or_insert(Window {
            last_tick: listing_tick + 1,
            owners: ReplicaMask::ALL,
        });
        window.owners = window.owners.intersection(outcome.included_owners);
        if window.owners.len() < AGREEMENT_QUORUM {
            // Restarts also exclude sets, and a longer wait would not help. An input is kept out
            // only if 3 correct owners are.
            self.raise_bound(now, self.late_owners.len() >= MATCH_QUORUM);
            (self.window, self.ignored_tick) = (None, listing_tick);
        } else if outcome.tick >= window.last_tick {
            let min_bound = (self.bound / 2).min(MAX_RAPID_LATE_BOUND);
            let bound = self.measurements.echoer_bound.clamp(min_bound, self.bound);
            let is_needed = bound > self.compute_first_bound();
            self.bound = if is_needed { bound } else { 0 };
            self.raised_at = self.raised_at.filter(|_| is_needed);
            (self.sufficient_bound, self.has_failed_at_limit) = (self.bound, false);
            (self.window, self.returned_links) = Default::default();
            (self.is_at_slow_limit, self.outage_count) = (false, 0);
        }
        if self.window.is_none() {
            self.late_owners = ReplicaMask::default();
        }
    }

    fn raise_bound(&mut self, now: Micros, is_rapid: bool) {
        let farthest_bound = self.measurements.farthest_bound;
        let first_bound = self.compute_first_bound();
        let rapid_limit = match is_rapid {
            true => MAX_RAPID_LATE_BOUND,
            false => MAX_RAPID_LATE_BOUND.min(first_bound),
        };
        let age = now.saturating_sub(*self.raised_at.get_or_insert(now));
        let slow_limit = (age / SLOW_RISE_DIVISOR).min(MAX_LATE_BOUND);
        if self.is_at_slow_limit {
            self.returned_links = Links::default();
        }
        self.has_failed_at_limit |= self.bound >= rapid_limit;
        let target = farthest_bound.clamp(self.bound * 3 / 2, MAX_RISE_FACTOR * self.bound);
        let limit = (now.saturating_sub(self.reset_at) / RESUMED_RISE_DIVISOR)
            .min(slow_limit)
            .max(rapid_limit);
        self.bound = self.bound.max(target.max(first_bound).min(limit));
        self.is_at_slow_limit = self.bound >= slow_limit && self.bound > MAX_RAPID_LATE_BOUND;
    }

    fn reset_bound(&mut self, now: Micros, listing_tick: u64) {
        (self.bound, self.has_failed_at_limit) = (self.sufficient_bound, false);
        (self.window, self.ignored_tick, self.reset_at) = (None, listing_tick, now);
        self.is_at_slow_limit = false;
    }

    /// Records that an echo arrived too late for the sets of `owners`, which lacked echoes.
    pub(crate) fn record_late_echo(&mut self, owners: ReplicaMask) {
        self.late_owners = self.late_owners.union(owners);
    }

    /// Records `measurements`. This replica has sent its sets through `listing_tick`.
    pub(crate) fn record_measurements(
        &mut self,
        now: Micros,
        measurements: Measurements,
        listing_tick: u64,
    ) {
        let previous = std::mem::replace(&mut self.measurements, measurements);
        let returned_bits = measurements.links.0 & !previous.links.0;
        let is_reset = self.has_failed_at_limit && returned_bits & !self.returned_links.0 != 0;
        // The links of one replica return one after another.
        if is_reset || self.returned_links.0 != 0 {
            self.returned_links.0 |= returned_bits;
        }
        if is_reset {
            self.reset_bound(now, listing_tick);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    /// Records a tick without any included set, which ends its window.
    fn fail_window(bound: &mut LateBound, now: Micros, latency: Micros) {
        let outcome = TickOutcome {
            tick: bound.ignored_tick + 1,
            latency,
            included_owners: ReplicaMask::default(),
            disputed_owners: ReplicaMask::ALL,
        };
        bound.record_tick(now, outcome, outcome.tick);
    }

    fn record_links(bound: &mut LateBound, now: Micros, bits: u64) {
        let measurements = Measurements {
            links: Links(bits),
            common_bound: 20 * MILLISECOND,
            echoer_bound: 0,
            farthest_bound: 200 * MILLISECOND,
        };
        bound.record_measurements(now, measurements, bound.ignored_tick);
    }

    #[test]
    fn tick_that_spans_an_outage_undoes_the_rise_and_the_next_must_take_twice_as_long() {
        let mut bound = LateBound::default();
        record_links(&mut bound, 0, 0);
        for (latency_ms, expected) in [(600, 0), (600, MAX_RAPID_LATE_BOUND), (1_200, 0)] {
            (0..2).for_each(|_| fail_window(&mut bound, 0, 0));
            fail_window(&mut bound, 0, latency_ms * MILLISECOND);
            assert_eq!(bound.get_bound(), expected);
        }
    }

    /// Before each window, the liars use the next of their 13 returns if that resets the bound.
    #[test]
    fn returns_do_not_prevent_a_whole_window_with_the_highest_bound() {
        let (mut bound, mut now) = (LateBound::default(), 0);
        record_links(&mut bound, now, 0);
        loop {
            for index in 0..13 {
                if bound.has_failed_at_limit && bound.get_bound() >= MAX_LATE_BOUND.min(now / 100) {
                    record_links(&mut bound, now, 1 << index);
                    record_links(&mut bound, now, 0);
                }
            }
            if bound.get_bound() == MAX_LATE_BOUND {
                return;
            }
            now += 6 * bound.get_bound().max(25 * MILLISECOND);
            fail_window(&mut bound, now, 0);
            assert!(now < 400 * SECOND, "bound={bound:?}");
        }
    }
}
