//! Limits the inputs that are listed and not yet executed, so that an overload waits in the pool,
//! where requests can pass reports, and not in links and execution.
//!
//! Distance, slow disks and liars make a tick long without any overload, so only a queue closes the
//! window. It is the larger of two weights:
//!
//! - **The open size** is one input of every device, and falls to 0 at `MAX_QUEUE_DELAY`. The queue delay
//!   is the wait of decided sets for execution, or that [in the links](crate::link_queues).
//! - **The floor** is what this replica completes in `TARGET_LATENCY`. In an overload it holds the
//!   latency at that target, and the processors busy. A queue in the links reduces it too.
//!
//! `journal/listing-window.md` has the measurements and the alternatives.

use crate::timing::TARGET_LATENCY;
use crate::{MILLISECOND, Micros, SECOND};
use std::collections::VecDeque;
use vumara_protocol::DeviceRoster;

/// A request or command costs about as much processor time as this many reports.
pub(crate) const REQUEST_WEIGHT: usize = 5;
/// One processor core completes this many reports well within `TARGET_LATENCY`.
const MIN_WINDOW: usize = 32_768;
/// The queue delay from which only the floor is left.
const MAX_QUEUE_DELAY: Micros = 100 * MILLISECOND;
/// The delay in the links from which only `MIN_WINDOW` is left. A set that queues that long misses its
/// tick, whose further ballots then take seconds on full links.
const MAX_LINK_DELAY: Micros = 2 * MAX_QUEUE_DELAY;
/// A queue delay that has ended is forgotten this many times slower than time passes. Otherwise the
/// window would open whenever the queue of an overload has drained, and fill it again with a burst.
const QUEUE_DECAY_DIVISOR: Micros = 10;
/// Liars can hold up many ticks, and release them at once. Those wait in a queue only as far as they
/// are executed slower than this multiple of the pace at which they were listed.
const RELEASE_SPEEDUP: Micros = 2;
/// A set holds at most this multiple of the proven rate, so a backlog is not sent at once.
const BURST_FACTOR: usize = 2;
/// The highest rate is remembered for about this long, which covers several bursts of synchronized devices.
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
    /// From when on it waits for execution. `None` until its tick and all earlier ones are decided.
    due_at: Option<Micros>,
}

#[derive(Debug, Default)]
pub(crate) struct ListingWindow {
    in_flight: VecDeque<ListedSet>,
    /// The weight of one input of every device.
    roster_weight: usize,
    /// The decaying peaks of the queue delay and of the delay in the links, up to their maximums.
    queue_delay: Micros,
    link_delay: Micros,
    measured_at: Micros,
    /// Recent means over the completed sets. A mean of their ratios would be far too high after a stall.
    mean_total_weight: u64,
    mean_latency: Micros,
    /// The weight of the completed sets of about one `TARGET_LATENCY`, and its decaying peak.
    recent_weight: u64,
    peak_weight: u64,
}

impl ListingWindow {
    /// The floor starts with the inputs of 1 s. A start follows an outage, whose inputs would
    /// otherwise wait for seconds until the measured rate has grown.
    pub(crate) fn new(roster: &DeviceRoster) -> Self {
        Self {
            roster_weight: roster.device_count() as usize
                + (REQUEST_WEIGHT - 1) * roster.train_count as usize,
            mean_total_weight: u64::from(roster.device_count()) / 2,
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
            total_weight: self.compute_in_flight_weight() + weight,
            due_at: None,
        });
    }

    /// Records that all ticks up to `decided_tick` are decided, and that messages queue for `link_delay`.
    pub(crate) fn measure_queues(&mut self, now: Micros, decided_tick: u64, link_delay: Micros) {
        let mut earliest_time = now;
        for set in (self.in_flight.iter_mut()).take_while(|set| set.tick <= decided_tick) {
            let due_at = *set.due_at.get_or_insert(earliest_time.max(now));
            earliest_time = due_at + set.interval / RELEASE_SPEEDUP;
        }
        let due_at = self.in_flight.front().and_then(|set| set.due_at);
        let delay = now.saturating_sub(due_at.unwrap_or(now)).max(link_delay);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.measured_at, now));
        let decay = |peak: Micros| peak.saturating_sub(elapsed.div_ceil(QUEUE_DECAY_DIVISOR));
        self.queue_delay = decay(self.queue_delay).max(delay.min(MAX_QUEUE_DELAY));
        self.link_delay = decay(self.link_delay).max(link_delay.min(MAX_LINK_DELAY));
    }

    fn compute_in_flight_weight(&self) -> usize {
        self.in_flight.iter().map(|set| set.weight).sum()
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
            let latency = now.saturating_sub(set.listed_at).max(set.interval);
            // The means cover about one target latency.
            let update_mean = |mean: u64, sample: u64| {
                (mean * TARGET_LATENCY + sample * set.interval) / (TARGET_LATENCY + set.interval)
            };
            self.mean_total_weight = update_mean(self.mean_total_weight, set.total_weight as u64);
            self.mean_latency = update_mean(self.mean_latency, latency);
            self.recent_weight = update_mean(self.recent_weight, 0) + set.weight as u64;
            let peak = self.peak_weight * PEAK_DECAY_TIME / (PEAK_DECAY_TIME + set.interval);
            self.peak_weight = peak.max(self.recent_weight);
        }
    }

    fn compute_floor(&self) -> usize {
        let completed_weight = self.mean_total_weight * TARGET_LATENCY / self.mean_latency.max(1);
        let weight = completed_weight * (MAX_LINK_DELAY - self.link_delay) / MAX_LINK_DELAY;
        MIN_WINDOW.max(weight as usize)
    }

    /// Returns the part of `weight` that the queue delay leaves.
    fn reduce_by_queue(&self, weight: usize) -> usize {
        (weight as u64 * (MAX_QUEUE_DELAY - self.queue_delay) / MAX_QUEUE_DELAY) as usize
    }

    pub(crate) fn compute_open_size(&self) -> usize {
        self.reduce_by_queue(self.roster_weight)
    }

    /// Returns whether the open size has let more than the floor into flight.
    pub(crate) fn exceeds_floor(&self) -> bool {
        self.compute_open_size()
            .min(self.compute_in_flight_weight())
            > self.compute_floor()
    }

    /// Returns the inputs per `tick_interval` at the rate that this replica has proven to complete.
    pub(crate) fn compute_mean_count(&self, tick_interval: Micros) -> usize {
        let weight = (self.reduce_by_queue(self.peak_weight as usize)).max(self.compute_floor());
        weight * tick_interval as usize / TARGET_LATENCY as usize
    }

    /// Returns the most inputs for a set that covers `tick_interval`.
    pub(crate) fn compute_burst_count(&self, tick_interval: Micros) -> usize {
        BURST_FACTOR * self.compute_mean_count(tick_interval)
    }

    /// Returns when the oldest set in flight above `tick` was listed.
    pub(crate) fn find_listing_time_after(&self, tick: u64) -> Option<Micros> {
        let set = self.in_flight.iter().find(|set| set.tick > tick);
        set.map(|set| set.listed_at)
    }

    /// Returns how many more inputs may be in flight, if that is limited.
    pub(crate) fn compute_room(&self, now: Micros) -> Option<usize> {
        // Sets that are still this young cannot exceed the target, even at the burst rate.
        let is_limited =
            now >= self.in_flight.front()?.listed_at + TARGET_LATENCY / BURST_FACTOR as Micros;
        let size = self.compute_open_size().max(self.compute_floor());
        is_limited.then(|| size.saturating_sub(self.compute_in_flight_weight()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_window(sensor_count: u32, train_count: u32) -> ListingWindow {
        ListingWindow::new(&DeviceRoster {
            sensor_count,
            train_count,
            ..DeviceRoster::default()
        })
    }

    /// Lists as much as the window allows into a queue that serves `capacity` inputs per tick, and
    /// returns the inputs per tick and the highest latency of the last second.
    fn run_overloaded(sensor_count: u32, capacity: usize) -> (usize, Micros) {
        const INTERVAL: Micros = 10 * MILLISECOND;
        let (mut window, mut queue) = (create_window(sensor_count, 0), VecDeque::new());
        let (mut credit, mut served_count, mut max_latency) = (0, 0, 0);
        for tick in 1..=3_000 {
            let room = window.compute_room(tick * INTERVAL).unwrap_or(usize::MAX);
            let input_count = window.compute_burst_count(INTERVAL).min(room);
            window.record_listed(tick * INTERVAL, tick, INTERVAL, input_count);
            window.measure_queues(tick * INTERVAL, tick, 0);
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

    /// Runs twice the national load with ticks of `latency`, and returns whether every set had room.
    /// Ticks are decided in groups of `release_count`, and each takes a third of an interval to execute.
    fn has_room_for_load(latency: Micros, release_count: u64, link_delay: Micros) -> bool {
        const INTERVAL: Micros = 30 * MILLISECOND;
        const WEIGHT: usize = 110 * 30;
        let (mut window, mut executed_tick) = (create_window(120_000, 8_000), 0);
        (INTERVAL..10 * SECOND)
            .step_by(INTERVAL as usize / 3)
            .all(|now| {
                window.complete_through(now, executed_tick);
                let decided_tick =
                    now.saturating_sub(latency) / INTERVAL / release_count * release_count;
                window.measure_queues(now, decided_tick, link_delay);
                executed_tick = decided_tick.min(executed_tick + 1);
                let room = window.compute_room(now).unwrap_or(usize::MAX);
                if now.is_multiple_of(INTERVAL) {
                    window.record_listed(now, now / INTERVAL, INTERVAL, WEIGHT);
                }
                room.min(window.compute_burst_count(INTERVAL)) >= WEIGHT
            })
    }

    #[test]
    fn long_ticks_leave_room_for_the_load_unless_the_links_queue() {
        assert!(has_room_for_load(1_300 * MILLISECOND, 1, 0));
        assert!(!has_room_for_load(500 * MILLISECOND, 1, MAX_QUEUE_DELAY));
    }

    #[test]
    fn queue_in_the_links_reduces_the_floor_until_it_is_forgotten() {
        let mut window = create_window(640_000, 0);
        for (now, link_delay, expected) in [
            (0, SECOND, MIN_WINDOW),
            (SECOND, 0, 160_000),
            (2 * SECOND, 0, 320_000),
        ] {
            window.measure_queues(now, 0, link_delay);
            assert_eq!(window.compute_floor(), expected);
        }
    }

    #[test]
    fn ticks_that_are_decided_at_once_are_no_queue() {
        assert!(has_room_for_load(200 * MILLISECOND, 25, 0));
    }

    #[test]
    fn new_window_lists_an_input_of_every_device_within_the_target_latency() {
        let window = create_window(600_000, 40_000);
        assert_eq!(window.compute_burst_count(TARGET_LATENCY), 640_000);
    }

    #[test]
    fn overload_reaches_any_capacity_at_the_target_latency() {
        for sensor_count in [0, 2_000_000] {
            for capacity in [1_000, 5_000, 40_000] {
                let (throughput, latency) = run_overloaded(sensor_count, capacity);
                assert!(
                    throughput.abs_diff(capacity) < capacity / 20,
                    "sensor_count={sensor_count} throughput={throughput}"
                );
                assert!(
                    latency < TARGET_LATENCY * 11 / 10,
                    "sensor_count={sensor_count} capacity={capacity} latency={latency}"
                );
            }
        }
    }
}
