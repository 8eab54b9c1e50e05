//! Chooses the tick interval that the load calls for. A tick costs the same with and without inputs.
//!
//! Some windows are counted in ticks: a rejoin, the activation of a key, and the time for which a
//! repaired liar counts as faulty. While one may be open, ticks run at the minimum interval. Faulty
//! replicas can cause that, which only costs processor time. They cannot lengthen the pace.
//!
//! - By default the minimum is 2 ms. It applies while a replica is starting and for 192 ticks
//!   afterwards, from a key's replacement until 2,048 ticks after it counts, and
//!   while an upgrade is scheduled.
//! - Otherwise, if an input was listed or ordered in the last 3 s, the interval is 8 ms. On a slow
//!   machine it is 8 times the time that a tick takes there, or twice that time with 8 cores, up to 4/5
//!   of the round trip to a quorum, and 16 ms. It is at least 1 ms per 10,000 inputs a second in the replica's sets, up to
//!   24 ms. Reads of the device sockets are that less 8 ms apart.
//! - An idle cluster has an interval of 32 ms.
//!
//! The pace is at most a 64th of the checkpoint interval, and changes over 100 to 1,000 ms so that
//! the clocks stay in step. Logical time advances only with batches, so about every 128 ms the
//! owners request one even without inputs.

use crate::timing::{IDLE_TIMEOUT, MAX_LEAD_TICKS, PERIOD_TICKS, WINDOW_TICKS};
use crate::{MILLISECOND, Micros, Settings};
use std::ops::RangeInclusive;

/// A process can lie about ticks up to its lead, and counts as faulty for a window after those.
const REPAIR_TICKS: u64 = MAX_LEAD_TICKS + WINDOW_TICKS;
/// An answer takes about 2 round trips, and waits half an interval for its tick, which so adds a fifth.
const ROUND_TRIP_PERCENT: Micros = 80;
/// Distance lengthens the configured interval by at most this factor.
const MAX_DISTANCE_FACTOR: Micros = 2;
/// It does so only until ordering takes a 16th of the machine's processor time. Below that, latency is worth more.
const TICK_COST_FACTOR: Micros = 16;
/// The cores that count for that, so ordering may be busy for an eighth to a half of the time.
const COUNTED_CORES: RangeInclusive<usize> = 2..=8;
/// The cost of a tick is averaged over about this many.
const TICK_COST_WEIGHT: Micros = 64;

#[derive(Debug)]
pub(crate) struct Pace {
    settings: Settings,
    /// When an input was last listed or ordered.
    input_at: Micros,
    /// The last tick that runs at the minimum interval.
    last_fast_tick: u64,
    /// See [`crate::saturation::Saturation::compute_load_interval`].
    pub(crate) load_interval: Micros,
    /// The median round trip to the fourth nearest peer.
    pub(crate) round_trip: Micros,
    /// For how long the driver has been busy since the last set, if it reports that.
    busy_time: Option<Micros>,
    /// The mean of that per set.
    tick_cost: Option<Micros>,
    core_count: Micros,
}

impl Pace {
    pub(crate) fn new(settings: Settings, now: Micros) -> Self {
        Self {
            settings,
            input_at: now,
            last_fast_tick: 0,
            load_interval: 0,
            round_trip: 0,
            busy_time: None,
            tick_cost: None,
            core_count: 1,
        }
    }

    pub(crate) fn record_input(&mut self, now: Micros) {
        self.input_at = now;
    }

    pub(crate) fn record_busy_time(&mut self, duration: Micros, core_count: usize) {
        *self.busy_time.get_or_insert(0) += duration;
        self.core_count = core_count.clamp(*COUNTED_CORES.start(), *COUNTED_CORES.end()) as Micros;
    }

    /// Records that this replica has sent a set.
    pub(crate) fn record_set(&mut self) {
        if let Some(busy_time) = self.busy_time.take() {
            // A pause or a start must not count for long.
            let sample = busy_time.min(self.settings.tick_interval_us);
            let mean = self.tick_cost.unwrap_or(sample);
            self.tick_cost = Some((mean * (TICK_COST_WEIGHT - 1) + sample) / TICK_COST_WEIGHT);
        }
    }

    /// Records that a replica is starting at `tick`. Its predecessor may have been a liar.
    pub(crate) fn record_start(&mut self, tick: u64) {
        self.accelerate_through(tick + REPAIR_TICKS);
    }

    pub(crate) fn accelerate_through(&mut self, tick: u64) {
        self.last_fast_tick = self.last_fast_tick.max(tick);
    }

    /// Returns whether nothing waits for the ticks after `applied_tick`.
    fn is_idle(&self, now: Micros, applied_tick: u64) -> bool {
        applied_tick >= self.last_fast_tick && now >= self.input_at + IDLE_TIMEOUT
    }

    /// Returns the interval for the ticks after `applied_tick`.
    pub(crate) fn choose_interval(&self, now: Micros, applied_tick: u64) -> Micros {
        let settings = &self.settings;
        let interval = if self.is_idle(now, applied_tick) {
            settings.idle_tick_interval_us
        } else if applied_tick >= self.last_fast_tick {
            let interval = settings.tick_interval_us;
            (self.round_trip * ROUND_TRIP_PERCENT / 100)
                .min(self.tick_cost.map_or(Micros::MAX, |cost| {
                    TICK_COST_FACTOR * cost / self.core_count
                }))
                .clamp(interval, MAX_DISTANCE_FACTOR * interval)
                .max(self.load_interval)
        } else {
            0
        };
        // Only the end of a period can have a checkpoint.
        (interval.min(settings.checkpoint_interval_ms * MILLISECOND / PERIOD_TICKS))
            .max(settings.min_tick_interval_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_load_and_is_minimal_after_a_start() {
        let mut pace = Pace::new(Settings::default(), 0);
        assert_eq!(pace.choose_interval(IDLE_TIMEOUT, 10), 32_000);
        pace.record_input(1);
        assert_eq!(pace.choose_interval(IDLE_TIMEOUT, 10), 8_000);
        pace.record_start(10);
        assert_eq!(pace.choose_interval(0, 9 + REPAIR_TICKS), 2_000);
        assert_eq!(pace.choose_interval(0, 10 + REPAIR_TICKS), 8_000);
    }

    #[test]
    fn distance_lengthens_the_interval_up_to_twofold() {
        let mut pace = Pace::new(Settings::default(), 0);
        for (round_trip, expected) in [(200, 8_000), (15_000, 12_000), (150_000, 16_000)] {
            pace.round_trip = round_trip;
            assert_eq!(pace.choose_interval(0, 0), expected);
        }
    }

    #[test]
    fn spare_cores_keep_the_interval_short_on_distant_sites() {
        for (core_count, expected) in [(1, 16_000), (2, 16_000), (4, 12_000), (32, 8_000)] {
            let mut pace = Pace::new(Settings::default(), 0);
            pace.round_trip = 20_000;
            pace.record_busy_time(3_000, core_count);
            pace.record_set();
            assert_eq!(
                pace.choose_interval(0, 0),
                expected,
                "core_count={core_count}"
            );
        }
    }

    #[test]
    fn period_is_no_longer_than_the_checkpoint_interval() {
        let settings = Settings {
            checkpoint_interval_ms: 640,
            ..Settings::default()
        };
        let interval = Pace::new(settings, 0).choose_interval(IDLE_TIMEOUT, 0);
        assert_eq!(interval, 10_000);
    }
}
