//! Stops: from a dispatcher's call or an unexpected `Occupied` observation, until the permission of
//! the affected train shrinks.

use vumara_authority::{BlockId, RestrictionId};
use vumara_client::Micros;

use crate::wait_recorder::WaitRecorder;

/// What has to be undone once a stop has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StopCause {
    /// The sensor of the block observes `Occupied`.
    Occupancy(BlockId),
    /// The region's stop dispatcher at `dispatcher_index` has imposed `id`.
    Restriction {
        dispatcher_index: usize,
        id: RestrictionId,
    },
}

pub(crate) struct Stop {
    pub(crate) train: u32,
    /// The permitted block ahead that the train must lose. With `None` it must lose all.
    pub(crate) block: Option<BlockId>,
    pub(crate) cause: StopCause,
    pub(crate) start_us: Micros,
}

pub(crate) struct StopTracker {
    /// At most one per train, each with whether the train has entered its block.
    stops: Vec<(Stop, bool)>,
    /// The starts of the stops whose train ran through its block.
    missed_us: Vec<Micros>,
    /// The causes of the stops that have ended, which the caller must undo.
    pub(crate) ended_causes: Vec<StopCause>,
    pub(crate) waits: WaitRecorder,
}

impl StopTracker {
    pub(crate) fn new() -> Self {
        Self {
            stops: Vec::new(),
            missed_us: Vec::new(),
            ended_causes: Vec::new(),
            waits: WaitRecorder::new(),
        }
    }

    pub(crate) fn iter_unfinished(&self) -> impl Iterator<Item = &Stop> {
        self.stops.iter().map(|(stop, _)| stop)
    }

    pub(crate) fn begin_stop(&mut self, stop: Stop) {
        self.stops.push((stop, false));
    }

    /// Notices the trains that have entered or passed the block that they should have lost.
    pub(crate) fn follow_trains(&mut self, get_occupant: impl Fn(BlockId) -> Option<u32>) {
        let passed = self.stops.extract_if(.., |(stop, is_entered)| {
            let is_inside = stop.block.and_then(&get_occupant) == Some(stop.train);
            *is_entered |= is_inside;
            *is_entered && !is_inside
        });
        for (stop, _) in passed {
            self.missed_us.push(stop.start_us);
            self.ended_causes.push(stop.cause);
        }
    }

    /// Records that `train` is now permitted on exactly `permitted`.
    pub(crate) fn handle_permission(&mut self, now: Micros, train: u32, permitted: &[BlockId]) {
        let has_effect = |(stop, _): &mut (Stop, bool)| {
            stop.train == train
                && (stop.block).map_or(permitted.is_empty(), |block| !permitted.contains(&block))
        };
        for (stop, _) in self.stops.extract_if(.., has_effect) {
            self.waits.record_wait(stop.start_us, now, true);
            self.ended_causes.push(stop.cause);
        }
    }

    /// Ends all stops. Those that had no effect count with the time until `now`.
    pub(crate) fn record_unfinished(&mut self, now: Micros) {
        for (stop, _) in self.stops.drain(..) {
            self.missed_us.push(stop.start_us);
            self.ended_causes.push(stop.cause);
        }
        for start_us in self.missed_us.drain(..) {
            self.waits.record_wait(start_us, now, false);
        }
    }
}

#[cfg(test)]
mod tests;
