//! Gives flow control its measurements, and lets the inputs of stalled sets wait again.

use super::Node;
use crate::Micros;
use crate::tick::Tick;
use crate::timing::{MAX_LISTING_LAG, MIN_OUTAGE_DURATION, SILENCE_TIMEOUT};
use std::ops::Range;
use vumara_protocol::{AGREEMENT_QUORUM, PackedInputs, ReplicaMask};

impl Node {
    /// Returns the inputs of this replica's set for `tick`.
    pub(super) fn list_inputs(&mut self, now: Micros, tick: u64) -> PackedInputs {
        (self.lister).list_inputs(now, tick, self.clock.interval, &self.peers)
    }

    /// Records that the next tick to apply has been running for `waiting_time`.
    pub(super) fn record_waiting_time(&mut self, waiting_time: Micros) {
        self.lister.saturation.record_waiting_time(waiting_time);
        if waiting_time >= MIN_OUTAGE_DURATION {
            (self.lister.set_sizes).record_outage(self.identity.cluster.roster.device_count());
        }
    }

    /// The sets that were sent during an outage may be excluded, which shows only a latency after its end.
    /// So their inputs with priority are also listed in the next one.
    pub(super) fn requeue_stalled_sets(&mut self, now: Micros) {
        if self.get_waiting_time(now) < MIN_OUTAGE_DURATION || self.lister.is_overloaded() {
            return;
        }
        let first_tick = (self.cursors.requeued_tick).max(self.ledger.get_applied_tick()) + 1;
        for number in first_tick..=self.cursors.listed_tick {
            self.cursors.requeued_tick = number;
            if let Some(set) = self.ticks.get_tick(number).and_then(Tick::get_own_set) {
                (self.lister).requeue_selected(set, |header| !header.is_unchanged_report());
            }
        }
    }

    pub(super) fn update_lag_start(&mut self, now: Micros) {
        self.lister.lag_start = self.find_lag_start(now);
    }

    /// If this replica lags, returns from when on its inputs may be in ticks that only its peers have applied.
    fn find_lag_start(&self, now: Micros) -> Option<Micros> {
        let lag_count =
            (self.get_peers_applied_tick(now)).saturating_sub(self.ledger.get_applied_tick());
        (lag_count > (MAX_LISTING_LAG / self.clock.interval).max(1))
            .then(|| now.saturating_sub(self.get_waiting_time(now) + SILENCE_TIMEOUT))
    }

    pub(super) fn update_listing_window(&mut self, now: Micros) {
        self.lister.window.sync_duration = self.syncs.duration;
        let applied_tick = self.ledger.get_applied_tick();
        // An input is complete once this replica can answer it, with its own result or its peers'.
        // Behind 4 of them it is an exception. With fewer, most replicas could fall behind without bound.
        let relayed_tick = self
            .get_peers_executed_tick(now, AGREEMENT_QUORUM - 1)
            .min(applied_tick);
        // A restore or a replay says nothing about the capacity, and ordering continues meanwhile.
        let execution = &self.pipeline.execution;
        let is_replayed =
            (self.cursors.min_reply_height).is_some_and(|it| execution.executed.height >= it);
        let completed_tick = match execution.is_running() && is_replayed {
            true => self.get_executed_tick().max(relayed_tick),
            false => applied_tick,
        };
        self.lister.window.complete_through(now, completed_tick);
        let blocked_ticks = self.find_blocked_ticks();
        (self.lister.window).record_blocked_ticks(now, blocked_ticks);
    }

    /// Returns the ticks from the first undecided one on that have decided this replica's set.
    fn find_blocked_ticks(&self) -> Range<u64> {
        let find_first_undecided = |start: u64, owners: ReplicaMask| {
            let is_decided = |number: &u64| {
                (self.ticks.get_tick(*number))
                    .is_some_and(|tick| owners.iter().all(|owner| tick.has_decision(owner)))
            };
            start + (start..).take_while(is_decided).count() as u64
        };
        let start = find_first_undecided(self.ledger.get_applied_tick() + 1, ReplicaMask::ALL);
        start..find_first_undecided(start, ReplicaMask::of(self.identity.replica))
    }
}
