//! Measures how long work for another thread has been outstanding.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A longer time between two updates was a pause of the whole process, in which no thread ran.
const MAX_STEP: Duration = Duration::from_millis(500);
/// Later requests count as made when the first of these completes.
const MAX_REQUEST_COUNT: usize = 4_096;

/// How far a thread's work has been requested and completed, on one ascending scale.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub requested: u64,
    pub completed: u64,
}

#[derive(Default)]
pub(super) struct Backlog {
    updated_at: Option<Instant>,
    running_time: Duration,
    /// The incomplete requests, each with the `running_time` at which it was first seen.
    requests: VecDeque<(u64, Duration)>,
}

impl Backlog {
    pub fn record_progress(&mut self, now: Instant, progress: Progress) {
        let previous = self.updated_at.replace(now).unwrap_or(now);
        self.running_time += now.saturating_duration_since(previous).min(MAX_STEP);
        let is_new = (self.requests.back()).is_none_or(|last| last.0 < progress.requested);
        if is_new && self.requests.len() < MAX_REQUEST_COUNT {
            (self.requests).push_back((progress.requested, self.running_time));
        }
        let count = (self.requests).partition_point(|request| request.0 <= progress.completed);
        self.requests.drain(..count);
    }

    /// Returns the age of the oldest incomplete request.
    pub fn get_age(&self) -> Duration {
        (self.requests.front()).map_or(Duration::ZERO, |request| self.running_time - request.1)
    }
}
