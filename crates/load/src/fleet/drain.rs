//! The end of a measurement. Only the devices of unfinished handovers and stops keep their periods,
//! so that those can end by polling too. Their inputs are not measured.

use rustc_hash::FxHashSet;
use vumara_authority::BlockId;
use vumara_client::{Micros, SensorHandle, TrainHandle};

use super::Fleet;
use crate::LoadError;

/// The longest time for which handovers and stops extend the drain: two periods and a deadline.
const MAX_REACTION_DRAIN_US: Micros = 5_000_000;

impl Fleet {
    pub(crate) fn end_measurement(&mut self, end_us: Micros, drain_deadline_us: Micros) {
        self.result.start_us = self.result.start_us.min(end_us);
        self.result.end_us = end_us;
        self.stop_at_us = end_us;
        for recorder in self.get_recorders() {
            recorder.measured_us.end = end_us;
        }
        self.end_link_measurement();
        self.switch_grants.record_unfinished(end_us);
        for interval in &mut self.stop_alls.intervals_us {
            interval.end = interval.end.min(end_us);
        }
        // The other half of the drain lifts the stops.
        let drain_us = MAX_REACTION_DRAIN_US.min((drain_deadline_us - end_us) / 2);
        self.reaction_deadline_us = Some(end_us + drain_us);
    }

    /// Returns whether every scheduled input has been sent and answered, and every stop lifted.
    pub(crate) fn is_drained(&self) -> bool {
        self.get_next_due_time() >= self.stop_at_us
            && self.reaction_deadline_us.is_none()
            && !self.has_unlifted_stops()
            && self.reports.pending_count
                + self.requests.pending_count
                + self.radios.count_pending_requests()
                + self.commands.pending_count
                + self.controllers.waits.pending_count
                == 0
    }

    /// Counts the unfinished handovers and stops with their waits until `now`, once.
    pub(super) fn end_reactions(&mut self, now: Micros) {
        if self.reaction_deadline_us.take().is_some() {
            self.stop_alls.end_intervals(now);
            self.stops.record_unfinished(now);
            self.handovers.record_unfinished(now);
            for recorder in [
                &mut self.handovers.completed,
                &mut self.handovers.completed_at_borders,
                &mut self.handovers.interrupted,
            ] {
                recorder.measured_us.end = 0;
            }
        }
    }

    /// Sends the periodic inputs that unfinished handovers and stops may need.
    pub(super) fn advance_drain(&mut self, now: Micros) -> Result<(), LoadError> {
        let Some(deadline_us) = self.reaction_deadline_us else {
            return Ok(());
        };
        let mut trains = FxHashSet::from_iter(self.stops.iter_unfinished().map(|it| it.train));
        let mut blocks = Vec::<BlockId>::new();
        for (block, waiting_trains) in self.handovers.iter_unfinished() {
            trains.extend(waiting_trains);
            blocks.push(block);
            for &train in waiting_trains {
                blocks.extend(self.handovers.get_requested_blocks(train));
            }
        }
        if trains.is_empty() || now >= deadline_us {
            self.end_reactions(now);
        } else if self.get_next_due_time() >= self.stop_at_us {
            let sensors = FxHashSet::from_iter(blocks.iter().map(|&it| self.get_sensor(it).0));
            while let Some((index, scheduled_us)) = self.sensor_schedule.pop_due(now) {
                if sensors.contains(&index) {
                    self.send_report(now, SensorHandle(index), scheduled_us);
                }
            }
            while let Some((index, scheduled_us)) = self.train_schedule.pop_due(now) {
                if trains.contains(&self.trains[index as usize].index) {
                    self.send_request(now, TrainHandle(index), scheduled_us)?;
                }
            }
        }
        Ok(())
    }
}
