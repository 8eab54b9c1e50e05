//! Stops: from a dispatcher's call, an unexpected `Occupied` observation or a lost detection, until the
//! permission of the affected train shrinks.

use vumara_authority::{BlockId, RestrictionId};
use vumara_client::Micros;

use crate::wait_recorder::WaitRecorder;

/// What has to be undone once a stop has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StopCause {
    /// The sensor of the block observes `Occupied`.
    Occupancy(BlockId),
    /// The switch with this index in the block has lost its detection.
    LostDetection(BlockId, u16),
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
    /// The stops whose train ran through its block.
    missed_stops: Vec<Stop>,
    /// The causes of the stops that have ended, which the caller must undo.
    pub(crate) ended_causes: Vec<StopCause>,
    pub(crate) waits: WaitRecorder,
    /// Those of lost detections, which are not in `waits`.
    pub(crate) detection_waits: WaitRecorder,
}

impl StopTracker {
    pub(crate) fn new() -> Self {
        Self {
            stops: Vec::new(),
            missed_stops: Vec::new(),
            ended_causes: Vec::new(),
            waits: WaitRecorder::new(),
            detection_waits: WaitRecorder::new(),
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
            self.ended_causes.push(stop.cause);
            self.missed_stops.push(stop);
        }
    }

    /// Records that `train` is now permitted on exactly `permitted`.
    pub(crate) fn handle_permission(&mut self, now: Micros, train: u32, permitted: &[BlockId]) {
        let has_effect = |(stop, _): &mut (Stop, bool)| {
            stop.train == train
                && (stop.block).map_or(permitted.is_empty(), |block| !permitted.contains(&block))
        };
        for (stop, _) in Vec::from_iter(self.stops.extract_if(.., has_effect)) {
            self.record_wait(&stop, now, true);
            self.ended_causes.push(stop.cause);
        }
    }

    /// Ends all stops. Those that had no effect count with the time until `now`.
    pub(crate) fn record_unfinished(&mut self, now: Micros) {
        for (stop, _) in self.stops.drain(..) {
            self.ended_causes.push(stop.cause);
            self.missed_stops.push(stop);
        }
        for stop in std::mem::take(&mut self.missed_stops) {
            self.record_wait(&stop, now, false);
        }
    }

    fn record_wait(&mut self, stop: &Stop, now: Micros, has_effect: bool) {
        let waits = match stop.cause {
            StopCause::LostDetection(..) => &mut self.detection_waits,
            _ => &mut self.waits,
        };
        waits.record_wait(stop.start_us, now, has_effect);
    }
}

#[cfg(test)]
mod tests;
