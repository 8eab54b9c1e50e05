//! Restarts the clients of trains. The train itself keeps its position and speed, and brakes.

use rand::RngExt;
use vumara_client::{Micros, TrainHandle};

use super::{Fleet, Stage};
use crate::LoadError;

/// The most trains that are examined for one restart.
const MAX_CANDIDATE_COUNT: usize = 256;

impl Fleet {
    pub(super) fn restart_due_train(&mut self, now: Micros) -> Result<(), LoadError> {
        let expiry_us = (self.restart_timer.as_mut()).and_then(|it| it.poll_expiry(now));
        if expiry_us.is_none() || self.stage != Stage::Running || self.trains.is_empty() {
            return Ok(());
        }
        let train_count = self.trains.len();
        let first_index = self.stop_sources.random.random_range(0..train_count);
        // The restart would end a measured stop early.
        let mut candidates = (0..train_count.min(MAX_CANDIDATE_COUNT))
            .map(|offset| (first_index + offset) % train_count)
            .map(|index| (TrainHandle(index as u32), self.trains[index].index))
            .filter(|&(_, train)| self.stops.iter_unfinished().all(|it| it.train != train));
        let first_candidate = candidates.clone().next();
        let crossing_candidate = candidates.find(|&(_, train)| self.is_crossing(train));
        let Some((handle, train)) = crossing_candidate.or(first_candidate) else {
            return Ok(());
        };
        self.result.train_restart_count += 1;
        self.client.restart_train(now, handle);
        self.railway.set_permitted_path(train, &[]);
        self.handovers.handle_restart(now, train);
        self.stop_alls.handle_permission(now, handle.0, false);
        self.send_request(now, handle, now)
    }

    /// Returns whether the path that `train` would request is in several areas.
    fn is_crossing(&self, train: u32) -> bool {
        let layout = self.setup.plan.layout();
        let mut areas = (self.railway.requested_path(train))
            .map(|(segment, _)| self.setup.locate_block(layout.segment_block(segment)).area);
        let first_area = areas.next();
        areas.any(|area| Some(area) != first_area)
    }
}
