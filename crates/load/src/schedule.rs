//! When each device of one class sends. Nothing here depends on answers: the load is open-loop.

use vumara_client::Micros;

/// Visits the devices in order of phase, once per period.
///
/// Periods start at multiples of the period on the monotonic clock, so threads and processes agree
/// on the synchronized tick without communicating.
pub(crate) struct Schedule {
    /// Each device's offset as a fraction of 2^32 of the period, ascending.
    phases: Vec<u32>,
    nominal_period_us: Micros,
    period_us: Micros,
    period_start_us: Micros,
    next_index: usize,
    next_due_us: Micros,
}

impl Schedule {
    /// Creates a schedule on which nothing is due until [`Self::start`].
    pub(crate) fn new(phases: Vec<u32>, nominal_period_us: Micros) -> Self {
        Self {
            phases,
            nominal_period_us,
            period_us: nominal_period_us,
            period_start_us: 0,
            next_index: 0,
            next_due_us: Micros::MAX,
        }
    }

    /// Continues from `now`, with the nominal period divided by `load_factor`.
    pub(crate) fn start(&mut self, now: Micros, load_factor: f64) {
        self.period_us = ((self.nominal_period_us as f64 / load_factor) as Micros).max(1);
        self.period_start_us = now - now % self.period_us;
        self.next_index = self
            .phases
            .partition_point(|&phase| self.compute_due_time(phase) < now);
        self.update_due_time();
    }

    #[inline]
    fn compute_due_time(&self, phase: u32) -> Micros {
        self.period_start_us + ((u128::from(phase) * u128::from(self.period_us)) >> 32) as Micros
    }

    #[inline]
    fn update_due_time(&mut self) {
        if self.next_index == self.phases.len() {
            self.next_index = 0;
            self.period_start_us += self.period_us;
        }
        let phase = self.phases.get(self.next_index);
        self.next_due_us = phase.map_or(Micros::MAX, |&phase| self.compute_due_time(phase));
    }

    pub(crate) fn next_due_us(&self) -> Micros {
        self.next_due_us
    }

    /// Returns the next device that is due before `limit_us`, with its scheduled time.
    #[inline]
    pub(crate) fn pop_due(&mut self, limit_us: Micros) -> Option<(u32, Micros)> {
        let due = (self.next_index as u32, self.next_due_us);
        (due.1 < limit_us).then(|| {
            self.next_index += 1;
            self.update_due_time();
            due
        })
    }
}

/// Schedules with their own periods. The devices of each are numbered after those of the previous one.
#[derive(Default)]
pub(crate) struct Schedules {
    /// Each with its first device.
    items: Vec<(u32, Schedule)>,
}

impl Schedules {
    pub(crate) fn add_schedule(&mut self, schedule: Schedule) {
        let first_index =
            (self.items.last()).map_or(0, |(index, it)| index + it.phases.len() as u32);
        self.items.push((first_index, schedule));
    }

    #[inline]
    pub(crate) fn get_period_us(&self, index: u32) -> Micros {
        self.items[self.items.partition_point(|it| it.0 <= index) - 1]
            .1
            .period_us
    }

    /// See [`Schedule::start`].
    pub(crate) fn start(&mut self, now: Micros, load_factor: f64) {
        self.items
            .iter_mut()
            .for_each(|it| it.1.start(now, load_factor));
    }

    pub(crate) fn next_due_us(&self) -> Micros {
        self.items
            .iter()
            .map(|it| it.1.next_due_us)
            .fold(Micros::MAX, Micros::min)
    }

    /// See [`Schedule::pop_due`].
    #[inline]
    pub(crate) fn pop_due(&mut self, limit_us: Micros) -> Option<(u32, Micros)> {
        let (first_index, schedule) = self.items.iter_mut().min_by_key(|it| it.1.next_due_us)?;
        let (index, due_us) = schedule.pop_due(limit_us)?;
        Some((*first_index + index, due_us))
    }
}

#[cfg(test)]
mod tests;
