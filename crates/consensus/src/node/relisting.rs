//! Spares inputs a second slow ordering. Applying a tick shows which ones lack 3 counted listings.
//! While ticks outlast the fast phase, those at risk are listed again without waiting for that.

use super::Node;
use crate::Micros;
use crate::tick::Tick;
use crate::timing::{MAX_LEAD_TICKS, PERIOD_TICKS};
use vumara_protocol::InputList;

/// A larger roster has sets so large that decoding them again slows the ticks further.
const MAX_DEVICE_COUNT: u32 = 1 << 19;

impl Node {
    pub(super) fn relist_early(&mut self, now: Micros) {
        if self.identity.cluster.roster.device_count() > MAX_DEVICE_COUNT {
            return;
        }
        let max_hop = self.clock.get_max_hop();
        let min_waiting_time = (5 * self.clock.hop_bound).clamp(max_hop / 3, max_hop * 3 / 4);
        if self.get_waiting_time(now) >= min_waiting_time && !self.lister.is_overloaded() {
            self.requeue_period_end();
            self.adopt_inputs(now);
        }
    }

    /// Listings do not count beyond their period, so an input that owners list on both sides of its
    /// end can lack 3 on either.
    fn requeue_period_end(&mut self) {
        let applied_tick = self.ledger.get_applied_tick();
        let last_tick = self.cursors.listed_tick - self.cursors.listed_tick % PERIOD_TICKS;
        if last_tick > applied_tick.max(self.cursors.requeued_period_end) {
            self.cursors.requeued_period_end = last_tick;
            let window_start = last_tick - self.inclusions.history.get_tick_count();
            for number in applied_tick.max(window_start) + 1..=last_tick {
                if let Some(set) = self.ticks.get_tick(number).and_then(Tick::get_own_set) {
                    self.lister.requeue_set(set);
                }
            }
        }
    }

    /// See [`crate::adoption`].
    fn adopt_inputs(&mut self, now: Micros) {
        let (own, applied_tick) = (self.identity.replica, self.ledger.get_applied_tick());
        let first_tick = applied_tick - self.inclusions.history.get_tick_count();
        // The listings of successive liars must not add up.
        let oldest_tick = self.adoption.expire_before(first_tick);
        if !(self.confirmations).is_recent(
            now,
            oldest_tick,
            self.participation.get_max_signed_tick(),
        ) {
            return;
        }
        for number in first_tick + 1..=applied_tick + MAX_LEAD_TICKS {
            let Some(tick) = self.ticks.get_tick_mut(number) else {
                continue;
            };
            let mut adopted = InputList::default();
            for owner in tick.take_uncounted_owners().iter() {
                if let Some(set) = tick.get_direct_set(owner)
                    && (owner == own || !self.lister.set_sizes.is_padded(set))
                {
                    self.adoption.count_set(own, set, &mut adopted);
                }
            }
            if number > applied_tick {
                self.lister.pool.add_inputs(&adopted, applied_tick);
            }
        }
    }
}
