//! `StopAll`: from the dispatcher's call until each train has no permission.

use std::collections::VecDeque;
use std::ops::Range;

use vumara_client::Micros;

use crate::wait_recorder::WaitRecorder;

/// Trains are identified by their client handle.
pub(crate) struct StopAllTracker {
    /// From the call of each stop that has not ended to the call that lifts it, ascending.
    pub(crate) intervals_us: VecDeque<Range<Micros>>,
    /// When each train last lost its permission. `None` while it has one.
    losses_us: Vec<Option<Micros>>,
    /// One wait per train and stop.
    pub(crate) waits: WaitRecorder,
}

impl StopAllTracker {
    pub(crate) fn new(train_count: usize) -> Self {
        Self {
            intervals_us: VecDeque::new(),
            losses_us: vec![Some(0); train_count],
            waits: WaitRecorder::new(),
        }
    }

    pub(crate) fn handle_permission(&mut self, now: Micros, train: u32, is_permitted: bool) {
        self.end_intervals(now);
        let loss_us = &mut self.losses_us[train as usize];
        *loss_us = (!is_permitted).then(|| loss_us.unwrap_or(now));
    }

    pub(crate) fn is_permitted(&self, train: u32) -> bool {
        self.losses_us[train as usize].is_none()
    }

    pub(crate) fn count_permitted_trains(&self) -> u64 {
        self.losses_us.iter().filter(|it| it.is_none()).count() as u64
    }

    /// Counts the stops that are lifted by `now`. A train that still has a permission is unanswered.
    pub(crate) fn end_intervals(&mut self, now: Micros) {
        while let Some(interval) = self.intervals_us.pop_front_if(|it| it.end <= now) {
            for loss_us in &self.losses_us {
                let ended_us = loss_us.map_or(interval.end, |it| it.max(interval.start));
                (self.waits).record_wait(interval.start, ended_us, loss_us.is_some());
            }
        }
    }
}

#[cfg(test)]
mod tests;
