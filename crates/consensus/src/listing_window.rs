//! Limits the inputs that are listed and not yet executed, so that an overload waits in the pool,
//! where requests can pass reports, and not in links, disks and execution.
//!
//! The rate of completion is what was recently in flight, over its latency. The window is
//! `TARGET_LATENCY` times that rate. Below capacity it exceeds what is in flight. At capacity it holds
//! the latency at that target.
//!
//! Two things lower that rate without showing a limit, and do not count. Devices may send in bursts,
//! so the rate falls only slowly unless sets queue. And liars can hold up every tick with the ballots
//! on their own sets, during which the other sets use no link, disk or processor.

use crate::timing::TARGET_LATENCY;
use crate::{Micros, SECOND};
use std::collections::VecDeque;
use std::ops::Range;

/// A request or command costs about as much processor time as this many reports.
pub(crate) const REQUEST_WEIGHT: usize = 5;
/// One processor core completes this many reports well within `TARGET_LATENCY`.
const MIN_WINDOW: usize = 32_768;
/// A tick waits for up to this many syncs: the one in progress, its horizon's and its vote's.
const SYNCS_PER_TICK: Micros = 3;
/// A set holds at most this multiple of the window's mean rate, so a backlog is not sent at once.
const BURST_FACTOR: usize = 2;
/// A lower mean latency shows that the window is not what limits the rate.
const MAX_UNQUEUED_LATENCY: Micros = TARGET_LATENCY * 4 / 5;
/// The peak rate is then remembered for about this long, which covers several bursts of synchronized devices.
const PEAK_DECAY_TIME: Micros = 20 * SECOND;

/// What the next set may hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SetBudget {
    /// The most inputs in the set.
    pub(crate) input_count: usize,
    /// The most bytes of their encoding.
    pub(crate) byte_count: usize,
    /// The most inputs without priority that get their turn, including those of other owners.
    pub(crate) admission_count: usize,
    /// Only those that arrived before this time do.
    pub(crate) admission_end: Micros,
    /// Those that arrived before this time are dropped, unless their slots have just lost one.
    pub(crate) shedding_end: Micros,
    /// Whether to save the listings that only a device with fewer links needs, at the cost of its wait.
    pub(crate) is_overloaded: bool,
}

/// One of this replica's sets that is not yet executed.
#[derive(Debug)]
struct ListedSet {
    tick: u64,
    listed_at: Micros,
    /// The time since the previous set.
    interval: Micros,
    /// Of its inputs, and of those that it left to other owners.
    weight: usize,
    /// Of all sets in flight, when it was the last.
    total_weight: usize,
    /// For how long it has waited only for the ballots of other sets.
    blocked_duration: Micros,
}

impl ListedSet {
    fn compute_latency(&self, now: Micros) -> Micros {
        now.saturating_sub(self.listed_at + self.blocked_duration)
    }
}

#[derive(Debug, Default)]
pub(crate) struct ListingWindow {
    in_flight: VecDeque<ListedSet>,
    /// Recent means over the completed sets. A mean of their ratios would be far too high after a stall.
    mean_total_weight: u64,
    mean_latency: Micros,
    /// The weight of the completed sets of about one `TARGET_LATENCY`.
    recent_weight: u64,
    /// Its decaying peak since sets last queued.
    peak_weight: u64,
    /// The ticks whose sets are decided, and wait for the ballots of other sets.
    blocked_ticks: Range<u64>,
    blocked_at: Micros,
    /// The longest recent sync of this replica's log.
    pub(crate) sync_duration: Micros,
}

impl ListingWindow {
    /// Starts with room for the inputs of 1 s. A start follows an outage, whose inputs would
    /// otherwise wait for seconds until the measured rate has grown.
    pub(crate) fn new(device_count: u32) -> Self {
        Self {
            mean_total_weight: u64::from(device_count) / 2,
            mean_latency: TARGET_LATENCY,
            ..Self::default()
        }
    }

    pub(crate) fn record_listed(
        &mut self,
        now: Micros,
        tick: u64,
        interval: Micros,
        weight: usize,
    ) {
        self.in_flight.push_back(ListedSet {
            tick,
            listed_at: now,
            interval,
            weight,
            total_weight: self.compute_active_weight() + weight,
            blocked_duration: 0,
        });
    }

    /// Records the `ticks` in which this replica's set is decided, and only waits for other sets.
    pub(crate) fn record_blocked_ticks(&mut self, now: Micros, ticks: Range<u64>) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.blocked_at, now));
        let ticks = std::mem::replace(&mut self.blocked_ticks, ticks);
        (self
            .in_flight
            .iter_mut()
            .filter(|set| ticks.contains(&set.tick)))
        .for_each(|set| set.blocked_duration += elapsed);
    }

    /// Returns the weight of the sets in flight that are not blocked.
    fn compute_active_weight(&self) -> usize {
        let active = (self.in_flight.iter()).filter(|set| !self.blocked_ticks.contains(&set.tick));
        active.map(|set| set.weight).sum()
    }

    /// Forgets the sets up to `tick`, which this replica skipped.
    pub(crate) fn discard_through(&mut self, tick: u64) {
        while self.pop_set(tick).is_some() {}
    }

    fn pop_set(&mut self, tick: u64) -> Option<ListedSet> {
        self.in_flight.pop_front_if(|set| set.tick <= tick)
    }

    pub(crate) fn complete_through(&mut self, now: Micros, tick: u64) {
        while let Some(set) = self.pop_set(tick) {
            let latency = set.compute_latency(now).max(set.interval);
            // The means cover about one target latency.
            let update_mean = |mean: u64, sample: u64| {
                (mean * TARGET_LATENCY + sample * set.interval) / (TARGET_LATENCY + set.interval)
            };
            self.mean_total_weight = update_mean(self.mean_total_weight, set.total_weight as u64);
            self.mean_latency = update_mean(self.mean_latency, latency);
            self.recent_weight = update_mean(self.recent_weight, 0) + set.weight as u64;
            let peak = self.peak_weight * PEAK_DECAY_TIME / (PEAK_DECAY_TIME + set.interval);
            self.peak_weight = match self.mean_latency < MAX_UNQUEUED_LATENCY {
                true => peak.max(self.recent_weight),
                false => 0,
            };
        }
    }

    /// Returns the weight that can be completed per `TARGET_LATENCY`.
    fn compute_completed_weight(&self) -> usize {
        (self.mean_total_weight * TARGET_LATENCY / self.mean_latency.max(1)).max(self.peak_weight)
            as usize
    }

    /// A slow disk takes as long for few inputs as for many, so fewer in flight would only cause a backlog.
    /// The smallest window therefore keeps its rate at the latency of the syncs, up to the deadline.
    fn get_size(&self) -> usize {
        let latency = (SYNCS_PER_TICK * self.sync_duration).clamp(TARGET_LATENCY, SECOND);
        (MIN_WINDOW * latency as usize / TARGET_LATENCY as usize)
            .max(self.compute_completed_weight())
    }

    /// Returns the inputs per `tick_interval` that fill the window in `TARGET_LATENCY`.
    pub(crate) fn compute_mean_count(&self, tick_interval: Micros) -> usize {
        self.get_size() * tick_interval as usize / TARGET_LATENCY as usize
    }

    /// Returns the most inputs for a set that covers `tick_interval`.
    pub(crate) fn compute_burst_count(&self, tick_interval: Micros) -> usize {
        BURST_FACTOR * self.compute_mean_count(tick_interval)
    }

    /// Returns when the oldest set in flight was listed.
    pub(crate) fn find_oldest_listing_time(&self) -> Option<Micros> {
        self.in_flight.front().map(|set| set.listed_at)
    }

    /// Returns how many more inputs may be in flight, if that is limited.
    pub(crate) fn compute_room(&self, now: Micros) -> Option<usize> {
        // Sets that are still this young cannot exceed the target, even at the burst rate.
        let is_queueing = (self.in_flight.iter())
            .any(|set| set.compute_latency(now) >= TARGET_LATENCY / BURST_FACTOR as Micros);
        is_queueing.then(|| self.get_size().saturating_sub(self.compute_active_weight()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    /// Lists as much as the window allows into a queue that serves `capacity` inputs per tick, and
    /// returns the inputs per tick and the highest latency of the last second.
    fn run_overloaded(capacity: usize) -> (usize, Micros) {
        const INTERVAL: Micros = 10 * MILLISECOND;
        let (mut window, mut queue) = (ListingWindow::default(), VecDeque::new());
        let (mut credit, mut served_count, mut max_latency) = (0, 0, 0);
        for tick in 1..=3_000 {
            let room = window.compute_room(tick * INTERVAL).unwrap_or(usize::MAX);
            let input_count = window.compute_burst_count(INTERVAL).min(room);
            window.record_listed(tick * INTERVAL, tick, INTERVAL, input_count);
            queue.push_back((tick, input_count));
            credit += capacity;
            while let Some((served_tick, count)) = queue.pop_front_if(|set| set.1 <= credit) {
                credit -= count;
                window.complete_through(tick * INTERVAL, served_tick);
                if tick > 2_900 {
                    served_count += count;
                    max_latency = max_latency.max((tick - served_tick) * INTERVAL);
                }
            }
            credit = if queue.is_empty() { 0 } else { credit };
        }
        (served_count / (SECOND / INTERVAL) as usize, max_latency)
    }

    #[test]
    fn slow_disk_leaves_room_for_the_national_load() {
        // 1x has a weight of 55 per millisecond.
        const INTERVAL: Micros = 32 * MILLISECOND;
        const LATENCY_TICKS: u64 = 28;
        for (sync_duration, expected) in [(MILLISECOND, false), (400 * MILLISECOND, true)] {
            let mut window = ListingWindow {
                sync_duration,
                ..ListingWindow::default()
            };
            for tick in 1..=200 {
                window.record_listed(tick * INTERVAL, tick, INTERVAL, 55 * 32);
                window.complete_through(tick * INTERVAL, tick.saturating_sub(LATENCY_TICKS));
            }
            let room = window.compute_room(200 * INTERVAL).unwrap();
            assert_eq!(room >= 55 * 32, expected, "sync_duration={sync_duration}");
        }
    }

    #[test]
    fn new_window_lists_an_input_of_every_device_within_the_target_latency() {
        let window = ListingWindow::new(640_000);
        assert_eq!(window.compute_burst_count(TARGET_LATENCY), 640_000);
    }

    #[test]
    fn sets_that_wait_only_for_other_ballots_take_no_room() {
        let mut window = ListingWindow::default();
        window.record_listed(0, 1, 10 * MILLISECOND, MIN_WINDOW);
        assert_eq!(window.compute_room(TARGET_LATENCY), Some(0));
        window.record_blocked_ticks(50 * MILLISECOND, 1..2);
        window.record_blocked_ticks(TARGET_LATENCY, 2..2);
        assert_eq!(window.compute_room(TARGET_LATENCY), None);
    }

    #[test]
    fn overload_reaches_any_capacity_at_the_target_latency() {
        for capacity in [1_000, 5_000, 40_000] {
            let (throughput, latency) = run_overloaded(capacity);
            assert!(
                throughput.abs_diff(capacity) < capacity / 20,
                "throughput={throughput}"
            );
            assert!(
                latency < TARGET_LATENCY * 11 / 10,
                "capacity={capacity} latency={latency}"
            );
        }
    }
}
