//! One core that a replica's threads share, on a machine whose host withholds most of its time.

use crate::{Micros, NEVER};

/// When a host lets a machine run. It does not suspend the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    /// The machine runs at the start of each such period.
    pub period_us: Micros,
    /// For this long.
    pub running_us: Micros,
}

impl Throttle {
    /// Returns for how long the machine has run at `time`.
    fn to_running_time(self, time: Micros) -> Micros {
        time / self.period_us * self.running_us + (time % self.period_us).min(self.running_us)
    }

    fn to_world_time(self, running_time: Micros) -> Micros {
        running_time / self.running_us * self.period_us + running_time % self.running_us
    }

    /// Returns the first time from `time` on at which the machine runs.
    pub(crate) fn find_running_time(self, time: Micros) -> Micros {
        match time {
            NEVER => NEVER,
            _ => self.to_world_time(self.to_running_time(time)),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Thread {
    Ordering,
    Execution,
    Devices,
}

/// By [`Thread`], its share of the core while others run, as the server sets the priorities.
const WEIGHTS: [u64; 3] = [3, 1, 1];

pub(crate) struct ThrottledCore {
    pub(crate) throttle: Throttle,
    /// By [`Thread`], the work that remained at `updated_at`, divided by its weight.
    remaining_us: [Micros; 3],
    /// In running time.
    updated_at: Micros,
}

impl ThrottledCore {
    pub(crate) fn new(throttle: Throttle) -> Self {
        Self {
            throttle,
            remaining_us: [0; _],
            updated_at: 0,
        }
    }

    /// Returns the running time after which a thread has done `work_us` per unit of its weight.
    fn compute_duration(&self, work_us: Micros) -> Micros {
        let threads = self.remaining_us.into_iter().zip(WEIGHTS);
        threads
            .map(|(other_us, weight)| work_us.min(other_us) * weight)
            .sum()
    }

    pub(crate) fn add_work(&mut self, now: Micros, thread: Thread, work_us: Micros) {
        let now = self.throttle.to_running_time(now);
        let mut elapsed_us = now - std::mem::replace(&mut self.updated_at, now);
        while let Some(least_us) = self.remaining_us.into_iter().filter(|us| *us > 0).min()
            && elapsed_us > 0
        {
            let busy_weight = self.compute_duration(1);
            let step_us = least_us.min(elapsed_us.div_ceil(busy_weight));
            elapsed_us = elapsed_us.saturating_sub(step_us * busy_weight);
            self.remaining_us = self.remaining_us.map(|us| us.saturating_sub(step_us));
        }
        self.remaining_us[thread as usize] += work_us.div_ceil(WEIGHTS[thread as usize]);
    }

    /// Returns when `thread` has done its work. Further work of other threads postpones that.
    pub(crate) fn compute_end_time(&self, thread: Thread) -> Micros {
        match self.remaining_us[thread as usize] {
            0 => 0,
            us => (self.throttle).to_world_time(self.updated_at + self.compute_duration(us)),
        }
    }
}
