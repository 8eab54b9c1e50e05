//! When a [`crate::SensorClient`] reports the states that its application has set.
//!
//! Each report is dated as a new observation, so it is made only while the application vouches for
//! the state: when it sets the state, and while it asks for repetitions.

use std::collections::BTreeSet;

use vumara_authority::SensorState;

use crate::{Micros, SensorHandle};

/// Stores when each sensor last reported, so that a new interval applies at once.
#[derive(Default)]
pub(crate) struct ReportSchedule {
    /// By sensor, the state and when it was last reported.
    states: Vec<Option<(SensorState, Micros)>>,
    /// The same times, in ascending order.
    report_times: BTreeSet<(Micros, SensorHandle)>,
    /// The end of the last wait during which the states may have become outdated.
    postponed_us: Micros,
    /// The duration of the waits since the application last set a state or asked for repetitions.
    waited_us: Micros,
}

impl ReportSchedule {
    pub(crate) fn get_state(&self, sensor: SensorHandle) -> Option<SensorState> {
        Some((*self.states.get(sensor.0 as usize)?)?.0)
    }

    /// Records an observation, and returns whether it must be reported.
    pub(crate) fn set_state(
        &mut self,
        now: Micros,
        sensor: SensorHandle,
        state: SensorState,
        interval_us: Micros,
    ) -> bool {
        let index = sensor.0 as usize;
        self.reset_waited_time();
        self.states.resize(self.states.len().max(index + 1), None);
        if let Some((previous_state, reported_us)) = self.states[index] {
            if previous_state == state && now < reported_us + interval_us {
                return false;
            }
            self.report_times.remove(&(reported_us, sensor));
        }
        self.states[index] = Some((state, now));
        self.report_times.insert((now, sensor));
        true
    }

    /// Schedules the next repetition of `sensor` as if it had last reported at `time_us`.
    pub(crate) fn set_report_time(&mut self, sensor: SensorHandle, time_us: Micros) {
        if let Some(Some((_, reported_us))) = self.states.get_mut(sensor.0 as usize) {
            (self.report_times).remove(&(std::mem::replace(reported_us, time_us), sensor));
            self.report_times.insert((time_us, sensor));
        }
    }

    /// Records a wait from `started_us` to `now`. Once consecutive waits exceed `limit_us`, gives
    /// the application one interval to set the changes that it missed.
    pub(crate) fn record_wait(&mut self, started_us: Micros, now: Micros, limit_us: Micros) {
        self.waited_us += now - started_us;
        if self.waited_us > limit_us {
            self.postponed_us = now;
        }
    }

    pub(crate) fn reset_waited_time(&mut self) {
        self.waited_us = 0;
    }

    pub(crate) fn get_repetition_time(&self, interval_us: Micros) -> Option<Micros> {
        let &(reported_us, _) = self.report_times.first()?;
        Some(reported_us.max(self.postponed_us) + interval_us)
    }

    /// Returns a state that must be repeated at `now`.
    pub(crate) fn pop_repetition(
        &mut self,
        now: Micros,
        interval_us: Micros,
    ) -> Option<(SensorHandle, SensorState)> {
        (self.get_repetition_time(interval_us)).filter(|&due_us| due_us <= now)?;
        let &(_, sensor) = self.report_times.first()?;
        let state = self.get_state(sensor)?;
        self.set_state(now, sensor, state, interval_us);
        Some((sensor, state))
    }
}

#[cfg(test)]
mod tests {
    use SensorState::{Clear, Occupied};

    use super::*;

    const SENSOR: SensorHandle = SensorHandle(3);

    #[test]
    fn lowered_interval_applies_to_a_scheduled_repetition() {
        let mut schedule = ReportSchedule::default();
        assert!(schedule.set_state(100, SENSOR, Clear, 20_000));
        assert_eq!(schedule.pop_repetition(2_100, 20_000), None);
        assert_eq!(schedule.pop_repetition(2_100, 2_000), Some((SENSOR, Clear)));
        assert_eq!(schedule.get_repetition_time(2_000), Some(4_100));
    }

    #[test]
    fn postponed_state_is_reported_when_it_is_set_or_one_interval_later() {
        let mut schedule = ReportSchedule::default();
        for sensor in [SENSOR, SensorHandle(0)] {
            schedule.set_state(0, sensor, Clear, 2_000);
        }
        schedule.record_wait(0, 12_000, 1_000);
        assert!(schedule.set_state(12_020, SensorHandle(0), Clear, 2_000));
        assert_eq!(schedule.pop_repetition(13_999, 2_000), None);
        let repetitions = std::iter::from_fn(|| schedule.pop_repetition(14_000, 2_000));
        assert!(repetitions.eq([(SENSOR, Clear)]));
    }

    #[test]
    fn short_waits_add_up_unless_a_state_is_set_between_them() {
        for (is_set_between, expected_us) in [(false, 14_000), (true, 2_000)] {
            let mut schedule = ReportSchedule::default();
            schedule.set_state(0, SENSOR, Clear, 2_000);
            for started_us in (0..12_000).step_by(500) {
                if is_set_between {
                    schedule.set_state(started_us, SensorHandle(0), Occupied, 2_000);
                }
                schedule.record_wait(started_us, started_us + 500, 1_000);
            }
            assert_eq!(schedule.get_repetition_time(2_000), Some(expected_us));
        }
    }

    #[test]
    fn only_a_change_is_reported_within_the_interval() {
        let mut schedule = ReportSchedule::default();
        let results = [(0, Clear), (1, Clear), (2, Occupied), (2_001, Occupied)]
            .map(|(now, state)| schedule.set_state(now, SENSOR, state, 2_000));
        assert_eq!(results, [true, false, true, false]);
    }
}
