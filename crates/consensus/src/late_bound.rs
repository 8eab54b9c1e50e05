//! Raises the hop bound while correct sets are late for it. Round trips cannot show that, because
//! faulty replicas that are near, or claim to be, hide the distant and the slow ones.
//!
//! A *window* lasts from one applied tick through the first set that was sent after it, so each
//! owner lists all of its waiting inputs in it. If the same 5 owners are included throughout, 3 of
//! them are correct, and those inputs are ordered. While the bound holds, that is always so.
//!
//! - Once fewer than 5 owners remain in a window, the bound rises: by a quarter, and then twofold.
//! - After a complete window it halves, down to the distance of the peers that notarized the own sets.
//! - It ends when a peer is heard again or begins to vote, since liars can raise it during an outage.
//!   Each peer can cause either once between two complete windows.

use crate::Micros;
use crate::timing::{MAX_LATE_BOUND, MAX_RAPID_LATE_BOUND};
use vumara_protocol::{AGREEMENT_QUORUM, ReplicaMask};

/// The first rise adds this fraction of the measured bound, so one late set costs little.
const FIRST_RISE_DIVISOR: Micros = 4;
/// Above [`MAX_RAPID_LATE_BOUND`], the bound is at most this fraction of the time since it first rose.
const SLOW_RISE_DIVISOR: Micros = 64;

/// An applied tick in which this replica sent a set.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TickOutcome {
    pub(crate) tick: u64,
    pub(crate) included_owners: ReplicaMask,
    /// The hop bound for the fourth nearest peer that echoed this replica's set, or 0.
    pub(crate) echoer_bound: Micros,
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
    /// See [`Self::record_peers`].
    peers: [ReplicaMask; 2],
    /// By the index in `peers`, those that have reset `bound` since the last complete window.
    returned_peers: [ReplicaMask; 2],
}

impl LateBound {
    pub(crate) fn get_bound(&self) -> Micros {
        self.bound
    }

    /// Records `outcome`. This replica has sent its sets through `listing_tick`.
    pub(crate) fn record_tick(
        &mut self,
        now: Micros,
        outcome: TickOutcome,
        listing_tick: u64,
        measured_bound: Micros,
    ) {
        if outcome.tick <= self.ignored_tick {
            return;
        }
        let window = self.window.get_or_insert(Window {
            last_tick: listing_tick + 1,
            owners: ReplicaMask::ALL,
            echoer_bound: 0,
        });
        window.owners = window.owners.intersection(outcome.included_owners);
        window.echoer_bound = window.echoer_bound.max(outcome.echoer_bound);
        if window.owners.len() < AGREEMENT_QUORUM {
            if self.bound == 0 {
                self.raised_at = now;
            }
            let limit = (now.saturating_sub(self.raised_at) / SLOW_RISE_DIVISOR)
                .clamp(MAX_RAPID_LATE_BOUND, MAX_LATE_BOUND);
            self.bound = (self.bound.max(limit.min(2 * self.bound)))
                .max(measured_bound + measured_bound / FIRST_RISE_DIVISOR);
            (self.window, self.ignored_tick) = (None, listing_tick);
        } else if outcome.tick >= window.last_tick {
            let bound = window.echoer_bound.clamp(self.bound / 2, self.bound);
            self.bound = if bound > measured_bound { bound } else { 0 };
            (self.window, self.returned_peers) = Default::default();
        }
    }

    /// Records the peers that are not silent, and those of them that are not starting.
    pub(crate) fn record_peers(&mut self, peers: [ReplicaMask; 2], listing_tick: u64) {
        let previous = std::mem::replace(&mut self.peers, peers);
        for (index, returned_peers) in self.returned_peers.iter_mut().enumerate() {
            let returned = peers[index].difference(previous[index]);
            if self.bound > 0 && !returned.difference(*returned_peers).is_empty() {
                *returned_peers = returned_peers.union(returned);
                (self.bound, self.window, self.ignored_tick) = (0, None, listing_tick);
            }
        }
    }
}
