//! Gives flow control its measurements, and lets the inputs of stalled sets wait again.

use super::Node;
use crate::Micros;
use crate::ranking::ReplicaList;
use crate::tick::Tick;
use crate::timing::{MAX_LISTING_LAG, MIN_OUTAGE_DURATION, SILENCE_TIMEOUT};
use vumara_protocol::{AGREEMENT_QUORUM, PackedInputs, ReplicaId};

impl Node {
    /// Returns the inputs of this replica's set for `tick`.
    pub(super) fn list_inputs(&mut self, now: Micros, tick: u64) -> PackedInputs {
        (self.lister).list_inputs(now, tick, self.clock.interval, &self.peers)
    }

    /// Records that the next tick to apply has been running for `waiting_time`.
    pub(super) fn record_waiting_time(&mut self, waiting_time: Micros) {
        self.lister.saturation.record_waiting_time(waiting_time);
        let window_size = self.lister.window.compute_open_size();
        (self.lister.set_sizes).record_waiting_time(waiting_time, window_size);
    }

    /// Returns whether a set of this replica has long lacked its echoes. Liars can hold up a tick with
    /// the ballots on their own sets, but 4 linked correct peers notarize this one within two hops.
    fn has_stalled_set(&self, now: Micros) -> bool {
        let is_old = |time: Micros| now >= time + MIN_OUTAGE_DURATION;
        (self.ledger.get_applied_tick() + 1..=self.cursors.listed_tick)
            .filter_map(|number| self.ticks.get_tick(number))
            .take_while(|tick| tick.started_at.is_some_and(is_old))
            .any(Tick::lacks_own_notarization)
    }

    /// The sets that were sent during an outage may be excluded, which shows only a latency after its end.
    /// So their inputs with priority are also listed in the next one.
    pub(super) fn requeue_stalled_sets(&mut self, now: Micros) {
        if !self.has_stalled_set(now) || self.lister.is_overloaded() {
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
        // All peers but one must be ahead. They then include 3 correct ones, which list those inputs.
        let heartbeats = self.peers.iter_heartbeats(now);
        let mut ticks: ReplicaList<_> = heartbeats.map(|(_, it)| it.applied_tick).collect();
        ticks.sort_unstable();
        let peers_tick = self.get_peers_applied_tick(now).min(*ticks.get(1)?);
        let lag_count = peers_tick.saturating_sub(self.ledger.get_applied_tick());
        (lag_count > (MAX_LISTING_LAG / self.clock.interval).max(1))
            .then(|| now.saturating_sub(self.get_waiting_time(now) + SILENCE_TIMEOUT))
    }

    pub(super) fn update_listing_window(&mut self, now: Micros) {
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
        let decided_tick = (applied_tick + 1..)
            .take_while(|number| self.ticks.is_decided(*number))
            .last()
            .unwrap_or(applied_tick);
        let round_trips = ReplicaId::all().map(|id| self.peers[id].find_recent_round_trip(now));
        let (window, link_queues) = (&mut self.lister.window, &mut self.lister.link_queues);
        window.complete_through(now, completed_tick);
        let link_delay = link_queues.measure_delay(now, round_trips, window.exceeds_floor());
        window.measure_queues(now, decided_tick, link_delay);
    }
}
