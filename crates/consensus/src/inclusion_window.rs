//! Keeps the same 3 correct owners in consecutive ticks, since owners can list one input in different ones.
//!
//! An owner is *stable* at a tick if that tick and those of the Δ before it include its sets.
//! The fast phase excludes a set only if 5 other owners are stable, and later ticks include every correct
//! set. So faulty replicas can keep out the same 2 correct owners, but cannot rotate them. A tick with under
//! 5 sets shows an outage, and the window begins after it.
//!
//! If hops exceed Δ, the timeouts can exclude any number of correct sets. While a tick lacks 5 stable
//! owners, it therefore waits for a 32nd of the time for which that has kept happening. Faulty replicas
//! can cause that during an outage, so the first return of each peer restarts that time.

use crate::Micros;
use crate::timing::{MAX_EXTENDED_TIMEOUT, MAX_LEAD_TICKS, MAX_OPEN_TICKS};
use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The window covers at least this many earlier ticks, and at most as many as can be open.
const MIN_TICK_COUNT: u64 = 4;
const EXTENSION_DIVISOR: Micros = 32;

/// Applied ticks that were untimely or lacked 5 stable owners, and are under `MAX_LEAD_TICKS` apart. Every owner lists
/// all of its waiting inputs within a longer gap.
#[derive(Debug)]
struct FailureSeries {
    started_at: Micros,
    last_failed_at: Micros,
    last_tick: u64,
    returned_peers: ReplicaMask,
}

/// Which owners a series of consecutive ticks has included.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct InclusionHistory {
    last_tick: u64,
    /// The length of the window.
    tick_count: u64,
    /// By owner, the last tick that is not known to include its set.
    excluded_ticks: [u64; REPLICA_COUNT],
    /// The last decided tick with under 5 sets.
    short_tick: u64,
}

impl InclusionHistory {
    /// Lets the window last `duration`, at ticks of `interval`.
    pub(crate) fn set_duration(&mut self, duration: Micros, interval: Micros) {
        self.tick_count = duration
            .div_ceil(interval)
            .clamp(MIN_TICK_COUNT, MAX_OPEN_TICKS);
    }

    pub(crate) fn get_tick_count(&self) -> u64 {
        self.tick_count
    }

    /// Returns the owners that the window's ticks after `min_tick` have all included.
    fn find_included_owners(&self, min_tick: u64) -> ReplicaMask {
        let tick = self.last_tick.saturating_sub(self.tick_count).max(min_tick);
        let is_included = |owner: &ReplicaId| self.excluded_ticks[owner.index()] <= tick;
        ReplicaId::all().filter(is_included).collect()
    }

    /// Returns the owners that are stable at the next tick, if that includes them.
    pub(crate) fn find_stable_owners(&self) -> ReplicaMask {
        self.find_included_owners(self.short_tick)
    }

    /// Records that `tick` includes the sets of `owners`, and with `is_decided` no others.
    pub(crate) fn record_tick(&mut self, tick: u64, owners: ReplicaMask, is_decided: bool) {
        self.last_tick = tick;
        for owner in owners.complement().iter() {
            self.excluded_ticks[owner.index()] = tick;
        }
        if is_decided && owners.len() < AGREEMENT_QUORUM {
            self.short_tick = tick;
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct InclusionWindow {
    /// That of the applied ticks.
    pub(crate) history: InclusionHistory,
    failures: Option<FailureSeries>,
}

impl InclusionWindow {
    /// Records that the applied `tick` includes the sets of `owners`.
    pub(crate) fn record_tick(&mut self, now: Micros, tick: u64, owners: ReplicaMask) {
        self.history.record_tick(tick, owners, true);
        (self.failures).take_if(|series| tick > series.last_tick + MAX_LEAD_TICKS);
        if self.history.find_included_owners(0).len() < AGREEMENT_QUORUM {
            let series = self.failures.get_or_insert(FailureSeries {
                started_at: now,
                last_failed_at: now,
                last_tick: tick,
                returned_peers: ReplicaMask::default(),
            });
            (series.last_failed_at, series.last_tick) = (now, tick);
        }
    }

    /// Records that the applied `tick` had under 5 sets at T+2Δ, so the extended timeout is still needed.
    pub(crate) fn record_untimely_tick(&mut self, tick: u64) {
        if let Some(series) = &mut self.failures {
            series.last_tick = tick;
        }
    }

    /// Records that `peer` votes again.
    pub(crate) fn record_return(&mut self, now: Micros, peer: ReplicaId) {
        if let Some(series) = &mut self.failures
            && series.returned_peers.insert(peer)
        {
            series.started_at = now;
        }
    }

    /// Returns for how long a tick without 5 stable owners waits at least, from its start.
    pub(crate) fn compute_extended_timeout(&self) -> Micros {
        self.failures.as_ref().map_or(0, |series| {
            let duration = series.last_failed_at.saturating_sub(series.started_at);
            (duration / EXTENSION_DIVISOR).min(MAX_EXTENDED_TIMEOUT)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_replica;
    use crate::timing::FIRST_TICK;
    use crate::{MILLISECOND, SECOND};

    const INTERVAL: Micros = 32 * MILLISECOND;
    const WINDOW_TICK_COUNT: u64 = 5;

    /// Applies `count` ticks, each without the owners that `get_excluded` returns for its index.
    fn apply_ticks(window: &mut InclusionWindow, count: u64, get_excluded: impl Fn(u64) -> u8) {
        window
            .history
            .set_duration(WINDOW_TICK_COUNT * INTERVAL, INTERVAL);
        for _ in 0..count {
            let index = window.history.last_tick.saturating_sub(FIRST_TICK) + 1;
            let owners = ReplicaMask(get_excluded(index)).complement();
            window.record_tick(index * INTERVAL, FIRST_TICK + index, owners);
        }
    }

    #[test]
    fn excluded_owner_is_stable_again_after_a_window_or_a_short_tick() {
        let mut window = InclusionWindow::default();
        apply_ticks(&mut window, 1, |_| 0b11);
        apply_ticks(&mut window, WINDOW_TICK_COUNT - 1, |_| 0);
        assert_eq!(
            window.history.find_stable_owners(),
            ReplicaMask(0b11).complement()
        );
        apply_ticks(&mut window, 1, |_| 0b100);
        assert_eq!(
            window.history.find_stable_owners(),
            ReplicaMask(0b100).complement()
        );
        apply_ticks(&mut window, 1, |_| 0b111);
        assert_eq!(window.history.find_stable_owners(), ReplicaMask::ALL);
    }

    #[test]
    fn timeout_grows_only_while_over_2_owners_are_excluded() {
        let mut window = InclusionWindow::default();
        apply_ticks(&mut window, 1_000, |_| 0b11);
        assert_eq!(window.compute_extended_timeout(), 0);
        apply_ticks(&mut window, 1_001, |index| 0b1100 << (index % 2));
        assert_eq!(window.compute_extended_timeout(), SECOND);
        apply_ticks(&mut window, 1_000, |_| 0b111);
        assert_eq!(window.compute_extended_timeout(), MAX_EXTENDED_TIMEOUT);
        apply_ticks(&mut window, WINDOW_TICK_COUNT + MAX_LEAD_TICKS, |_| 0b11);
        assert_eq!(window.compute_extended_timeout(), 0);
    }

    #[test]
    fn only_the_first_return_of_a_peer_resets_the_timeout() {
        let mut window = InclusionWindow::default();
        apply_ticks(&mut window, 1, |_| 0b111);
        for expected in [0, SECOND] {
            apply_ticks(&mut window, 1_000, |_| 0b111);
            let now = (window.history.last_tick - FIRST_TICK) * INTERVAL;
            window.record_return(now, get_replica(1));
            assert_eq!(window.compute_extended_timeout(), expected);
        }
    }
}
