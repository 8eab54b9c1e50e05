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
//! - After a complete window it halves, down to the distance of the peers that notarized the own sets.
//! - Liars can raise it during an outage. So once the rapid rise has ended without success, the return
//!   of a voter undoes it. Each peer can cause that once between two complete windows.

use crate::Micros;
use crate::timing::{MAX_LATE_BOUND, MAX_RAPID_LATE_BOUND};
use vumara_protocol::{AGREEMENT_QUORUM, MATCH_QUORUM, ReplicaMask};

/// The first rise adds this fraction of the measured bound, so one late set costs little.
const FIRST_RISE_DIVISOR: Micros = 4;
/// A faulty peer can claim any distance, so that raises the bound at most by this factor at once.
const MAX_RISE_FACTOR: Micros = 8;
/// A slow rise keeps the bound at this fraction of the time since it first rose.
const SLOW_RISE_DIVISOR: Micros = 64;

/// An applied tick in which this replica sent a set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TickOutcome {
    pub(crate) tick: u64,
    pub(crate) included_owners: ReplicaMask,
    /// The owners about whose sets two echoes differ.
    pub(crate) disputed_owners: ReplicaMask,
    /// The hop bound for the fourth nearest peer that echoed this replica's set, or 0.
    pub(crate) echoer_bound: Micros,
}

/// What the last heartbeats show.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Measurements {
    /// The peers that are neither silent nor starting.
    pub(crate) voters: ReplicaMask,
    /// The third highest hop bound that the replicas' round trips call for.
    pub(crate) common_bound: Micros,
    /// The hop bound for the farthest peer.
    pub(crate) farthest_bound: Micros,
}

#[derive(Debug)]
struct Window {
    last_tick: u64,
    /// The owners that all of its ticks included.
    owners: ReplicaMask,
    /// The highest [`TickOutcome::echoer_bound`].
    echoer_bound: Micros,
}

#[derive(Debug, Default)]
pub(crate) struct LateBound {
    /// 0 while the measured bound suffices.
    bound: Micros,
    /// When `bound` last rose from 0.
    raised_at: Micros,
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
    /// The peers that have reset `bound` since the last complete window.
    returned_peers: ReplicaMask,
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
        self.record_late_echo(outcome.disputed_owners.difference(outcome.included_owners));
        let window = self.window.get_or_insert(Window {
            last_tick: listing_tick + 1,
            owners: ReplicaMask::ALL,
            echoer_bound: 0,
        });
        window.owners = window.owners.intersection(outcome.included_owners);
        window.echoer_bound = window.echoer_bound.max(outcome.echoer_bound);
        if window.owners.len() < AGREEMENT_QUORUM {
            // Restarts also exclude sets, and a longer wait would not help. An input is kept out
            // only if 3 correct owners are.
            self.raise_bound(now, self.late_owners.len() >= MATCH_QUORUM);
            (self.window, self.ignored_tick) = (None, listing_tick);
        } else if outcome.tick >= window.last_tick {
            let bound = window.echoer_bound.clamp(self.bound / 2, self.bound);
            let is_needed = bound > self.compute_first_bound();
            self.bound = if is_needed { bound } else { 0 };
            (self.sufficient_bound, self.has_failed_at_limit) = (self.bound, false);
            (self.window, self.returned_peers) = Default::default();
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
        if self.bound == 0 {
            self.raised_at = now;
        }
        self.has_failed_at_limit |= self.bound >= rapid_limit;
        let target = farthest_bound.clamp(self.bound * 3 / 2, MAX_RISE_FACTOR * self.bound);
        let limit = (now.saturating_sub(self.raised_at) / SLOW_RISE_DIVISOR)
            .clamp(rapid_limit, MAX_LATE_BOUND);
        self.bound = self.bound.max(target.max(first_bound).min(limit));
    }

    /// Records that an echo arrived too late for the sets of `owners`, which lacked echoes.
    pub(crate) fn record_late_echo(&mut self, owners: ReplicaMask) {
        self.late_owners = self.late_owners.union(owners);
    }

    /// Records `measurements`. This replica has sent its sets through `listing_tick`.
    pub(crate) fn record_measurements(&mut self, measurements: Measurements, listing_tick: u64) {
        let previous = std::mem::replace(&mut self.measurements, measurements);
        let returned = measurements.voters.difference(previous.voters);
        if self.has_failed_at_limit && !returned.difference(self.returned_peers).is_empty() {
            self.returned_peers = self.returned_peers.union(returned);
            (self.bound, self.has_failed_at_limit) = (self.sufficient_bound, false);
            (self.window, self.ignored_tick) = (None, listing_tick);
        }
    }
}
