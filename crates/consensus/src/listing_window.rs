//! Limits the inputs that a replica has listed and not yet executed, so that an overload waits in
//! the pool, where requests can pass reports, and not in links, disks and execution.
//!
//! The window is `TARGET_LATENCY` times the highest recent rate of completed inputs. Below
//! capacity it exceeds what is in flight. At capacity it holds the latency at that target.

use crate::Micros;
use crate::timing::TARGET_LATENCY;
use std::collections::VecDeque;

/// One processor core completes this many inputs well within `TARGET_LATENCY`.
const MIN_WINDOW: usize = 32_768;
/// The rate is measured over this many target latencies. Over one, a whole window that completes at
/// once after a stall would double the next window, and with it the latency.
const RATE_LATENCY_COUNT: u64 = 4;
/// The peak is remembered for one to two times this many target latencies, which outlasts a stall.
const PEAK_LATENCY_COUNT: u64 = 5;
/// A set holds at most this multiple of the window's mean rate, so a backlog is not sent at once.
const BURST_FACTOR: usize = 2;

/// How many inputs the next set may hold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SetBudget {
    /// In all.
    pub(crate) input_count: usize,
    /// Of those without priority.
    pub(crate) regular_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct ListingWindow {
    /// `(tick, input_count, listed_at)` of this replica's sets that are not yet executed.
    in_flight: VecDeque<(u64, usize, Micros)>,
    in_flight_count: usize,
    /// `(time, input_count)` of those that were executed within the rate's interval.
    completed: VecDeque<(Micros, usize)>,
    completed_count: usize,
    /// The highest window of the previous and the current interval.
    peaks: [usize; 2],
    interval_index: u64,
}

impl ListingWindow {
    pub(crate) fn record_listed(&mut self, now: Micros, tick: u64, input_count: usize) {
        self.in_flight.push_back((tick, input_count, now));
        self.in_flight_count += input_count;
    }

    /// Forgets the sets of `ticks`, which did not count.
    pub(crate) fn record_excluded(&mut self, ticks: std::ops::RangeInclusive<u64>) {
        for (_, input_count, _) in (self.in_flight.iter_mut()).filter(|set| ticks.contains(&set.0))
        {
            self.in_flight_count -= std::mem::take(input_count);
        }
    }

    pub(crate) fn complete_through(&mut self, now: Micros, tick: u64) {
        while let Some((_, input_count, _)) = self.in_flight.pop_front_if(|set| set.0 <= tick) {
            self.in_flight_count -= input_count;
            self.completed.push_back((now, input_count));
            self.completed_count += input_count;
        }
        let is_old = |set: &mut (Micros, usize)| set.0 + RATE_LATENCY_COUNT * TARGET_LATENCY < now;
        while let Some((_, input_count)) = self.completed.pop_front_if(is_old) {
            self.completed_count -= input_count;
        }
        let interval_index = now / (PEAK_LATENCY_COUNT * TARGET_LATENCY);
        if std::mem::replace(&mut self.interval_index, interval_index) != interval_index {
            self.peaks = [self.peaks[1], 0];
        }
        self.peaks[1] = self.peaks[1].max(self.completed_count / RATE_LATENCY_COUNT as usize);
    }

    /// Returns the budget of a set that covers `tick_interval`.
    pub(crate) fn compute_budget(&self, now: Micros, tick_interval: Micros) -> SetBudget {
        let window = MIN_WINDOW.max(self.peaks[0]).max(self.peaks[1]);
        // Sets that are still this young cannot exceed the target, even at the burst rate.
        let is_queueing = self
            .in_flight
            .front()
            .is_some_and(|set| set.2 + TARGET_LATENCY / BURST_FACTOR as Micros <= now);
        SetBudget {
            input_count: BURST_FACTOR * window * tick_interval as usize / TARGET_LATENCY as usize,
            regular_count: if is_queueing {
                window.saturating_sub(self.in_flight_count)
            } else {
                usize::MAX
            },
        }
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
            let budget = window.compute_budget(tick * INTERVAL, INTERVAL);
            let input_count = budget.input_count.min(budget.regular_count);
            window.record_listed(tick * INTERVAL, tick, input_count);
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
