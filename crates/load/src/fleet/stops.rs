//! Causes the stops that are measured, and undoes each once it has taken effect.

use std::collections::VecDeque;

use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use smallvec::SmallVec;
use vumara_authority::{BlockId, Command, Restriction, RestrictionId, SegmentId, TrainId};
use vumara_client::{DispatcherHandle, Micros, TrainHandle};
use vumara_layout::AreaId;
use vumara_railway::SwitchFailure;

use super::Fleet;
use crate::LoadError;
use crate::reactions::{Stop, StopCause, StopDispatcher};

/// How many random trains are examined for one stop.
const MAX_CANDIDATE_COUNT: usize = 32;
/// While so many stops of a region have had no effect, no other begins.
const MAX_UNFINISHED_COUNT: usize = 256;

/// When one source of stops acts.
#[derive(Clone, Copy)]
pub(super) struct StopTimer {
    period_us: Micros,
    /// From the start of the measurement to the first stop.
    phase_us: Micros,
    due_us: Micros,
}

impl StopTimer {
    /// Creates the timer at `index` of `count`, which together expire once per `interval_us`.
    pub(super) fn new(interval_us: Micros, index: usize, count: usize) -> Self {
        Self {
            period_us: interval_us * count as Micros,
            phase_us: interval_us * index as Micros + interval_us / 2,
            due_us: Micros::MAX,
        }
    }

    /// Returns the scheduled time if that is at most `now`. Later ones up to `now` are skipped.
    pub(super) fn poll_expiry(&mut self, now: Micros) -> Option<Micros> {
        let due_us = self.due_us;
        self.due_us += (now.checked_sub(due_us)? / self.period_us + 1) * self.period_us;
        Some(due_us)
    }
}

/// What a dispatcher does.
pub(super) enum Duty {
    /// It stops one train or one block per period.
    StopTrains(StopTimer),
    /// The times of its coming calls, which impose and lift `StopAll` alternately.
    StopAll {
        calls_us: VecDeque<Micros>,
        imposed_id: Option<RestrictionId>,
    },
}

pub(super) struct ScheduledDispatcher {
    pub(super) handle: DispatcherHandle,
    pub(super) area: AreaId,
    pub(super) script: StopDispatcher,
    pub(super) duty: Duty,
}

/// The sources of one region's stops.
pub(super) struct StopSources {
    pub(super) random: ChaCha8Rng,
    pub(super) occupancy_timer: Option<StopTimer>,
    pub(super) detection_timer: Option<StopTimer>,
    pub(super) dispatchers: Vec<ScheduledDispatcher>,
}

impl Fleet {
    pub(super) fn schedule_stops(&mut self, start_us: Micros) {
        let intervals = self.setup.config.stop_alls.iter();
        self.stop_alls.intervals_us = intervals.map(|it| it.to_interval_us(start_us)).collect();
        let start_timer = |timer: &mut StopTimer| timer.due_us = start_us + timer.phase_us;
        self.restart_timer.as_mut().map(start_timer);
        self.stop_sources.occupancy_timer.as_mut().map(start_timer);
        self.stop_sources.detection_timer.as_mut().map(start_timer);
        for dispatcher in &mut self.stop_sources.dispatchers {
            match &mut dispatcher.duty {
                Duty::StopTrains(timer) => start_timer(timer),
                Duty::StopAll { calls_us, .. } => {
                    calls_us.extend(
                        (self.stop_alls.intervals_us.iter()).flat_map(|it| [it.start, it.end]),
                    );
                }
            }
        }
    }

    /// Returns a train without an unfinished stop, and the last block ahead that it is permitted on.
    /// With `area`, the block is in that area. With `needs_switch`, it is the last one whose switches it needs.
    fn draw_stop_target(
        &mut self,
        now: Micros,
        area: Option<AreaId>,
        needs_switch: bool,
    ) -> Option<(u32, BlockId, SegmentId)> {
        if self.trains.is_empty() || self.stops.iter_unfinished().count() >= MAX_UNFINISHED_COUNT {
            return None;
        }
        (0..MAX_CANDIDATE_COUNT).find_map(|_| {
            let index = self.stop_sources.random.random_range(0..self.trains.len());
            let train = self.trains[index].index;
            let occupied: SmallVec<[SegmentId; 8]> =
                self.railway.occupied_segments(train).collect();
            let handle = TrainHandle(index as u32);
            let permitted = (self.client).get_permitted_blocks(now, handle, &occupied);
            // The train must not be about to enter the block, where an occupancy is no stop.
            let mut blocks_ahead = permitted.get(occupied.len() + 1..)?.iter();
            let last = blocks_ahead
                .rfind(|it| !needs_switch || self.find_working_switch(it.segment).is_some())?;
            let block = self.find_block(last.segment)?;
            // Three lying replicas can certify any block.
            self.region.blocks.binary_search(&block).ok()?;
            if area.is_some_and(|area| area != self.setup.locate_block(block).area) {
                return None;
            }
            let is_stopping = self.stops.iter_unfinished().any(|it| it.train == train);
            (!is_stopping && !last.is_on_sight && !self.railway.is_reported_occupied(block))
                .then_some((train, block, last.segment))
        })
    }

    /// Lets a sensor observe an unexpected `Occupied` at `step_us`, if that is due.
    pub(super) fn begin_due_occupancy(&mut self, now: Micros, step_us: Micros) {
        let timer = self.stop_sources.occupancy_timer.as_mut();
        if timer.and_then(|it| it.poll_expiry(step_us)).is_some()
            && let Some((train, block, _)) = self.draw_stop_target(now, None, false)
        {
            self.railway.set_sensor_stuck(block, true);
            self.stops.begin_stop(Stop {
                train,
                block: Some(block),
                cause: StopCause::Occupancy(block),
                start_us: step_us,
            });
        }
    }

    /// Returns the index of a switch that `segment` needs, if its block is controlled and has no failure.
    fn find_working_switch(&self, segment: SegmentId) -> Option<u16> {
        let block = self.find_block(segment)?;
        let position = (self.setup.plan.layout().segment_switch_positions(segment)).first()?;
        let has_failure =
            (self.incidents.as_ref()).is_some_and(|it| it.script.has_failed_switch(block));
        (self.railway.is_controlled(block) && !has_failure).then_some(position.switch_index)
    }

    /// Lets a switch ahead of a train lose its detection at `step_us`, if that is due.
    pub(super) fn begin_due_detection_loss(&mut self, now: Micros, step_us: Micros) {
        let timer = self.stop_sources.detection_timer.as_mut();
        if timer.and_then(|it| it.poll_expiry(step_us)).is_some()
            && let Some((train, block, segment)) = self.draw_stop_target(now, None, true)
            && let Some(switch_index) = self.find_working_switch(segment)
        {
            (self.railway).fail_switch(block, switch_index, SwitchFailure::LostDetection);
            self.stops.begin_stop(Stop {
                train,
                block: Some(block),
                cause: StopCause::LostDetection(block, switch_index),
                start_us: step_us,
            });
        }
    }

    /// Undoes the stops that have ended, sends the due commands, and returns when the next is due.
    pub(super) fn send_stop_commands(&mut self, now: Micros) -> Result<Micros, LoadError> {
        for cause in self.stops.ended_causes.drain(..) {
            match cause {
                StopCause::Occupancy(block) => self.railway.set_sensor_stuck(block, false),
                StopCause::LostDetection(block, index) => self.railway.repair_switch(block, index),
                StopCause::Restriction {
                    dispatcher_index,
                    id,
                } => (self.stop_sources.dispatchers[dispatcher_index].script.lifts).push_back(id),
            }
        }
        let mut next_due_us = Micros::MAX;
        for index in 0..self.stop_sources.dispatchers.len() {
            if let Some(command) = self.create_stop_command(now, index) {
                self.send_command(now, self.stop_sources.dispatchers[index].handle, &command)?;
            }
            let due_us = match &self.stop_sources.dispatchers[index].duty {
                Duty::StopTrains(timer) => timer.due_us,
                Duty::StopAll { calls_us, .. } => calls_us.front().copied().unwrap_or(Micros::MAX),
            };
            // An overdue command waits for the dispatcher's reply, and then for the next call.
            if due_us > now {
                next_due_us = next_due_us.min(due_us);
            }
        }
        Ok(next_due_us)
    }

    fn create_stop_command(&mut self, now: Micros, dispatcher_index: usize) -> Option<Command> {
        let is_measuring = now < self.stop_at_us;
        let ScheduledDispatcher {
            script, duty, area, ..
        } = &mut self.stop_sources.dispatchers[dispatcher_index];
        let timer = match duty {
            Duty::StopTrains(timer) => timer,
            Duty::StopAll {
                calls_us,
                imposed_id,
            } => {
                let is_due = |call_us: &mut Micros| *call_us <= now || !is_measuring;
                if script.can_impose() && calls_us.pop_front_if(is_due).is_some() {
                    if imposed_id.is_none() && is_measuring {
                        let (id, command) = script.create_imposition(Restriction::StopAll);
                        *imposed_id = Some(id);
                        return Some(command);
                    }
                    script.lifts.extend(imposed_id.take());
                }
                return script.create_cleanup(true);
            }
        };
        let is_free = is_measuring && script.can_impose();
        let Some(start_us) = is_free.then(|| timer.poll_expiry(now)).flatten() else {
            // A lift in the second half of the period could delay the next stop.
            let may_lift = !is_measuring || now + timer.period_us / 2 <= timer.due_us;
            return script.create_cleanup(may_lift || script.lifts.len() > 1);
        };
        let area = Some(*area);
        let (train, block, _) = self.draw_stop_target(now, area, false)?;
        let block = self.stop_sources.random.random_bool(0.5).then_some(block);
        let restriction = match block {
            Some(block) => Restriction::StopBlocks {
                blocks: vec![self.setup.locate_block(block).block],
            },
            None => Restriction::StopTrain {
                train: TrainId(train),
            },
        };
        let script = &mut self.stop_sources.dispatchers[dispatcher_index].script;
        let (id, command) = script.create_imposition(restriction);
        self.stops.begin_stop(Stop {
            train,
            block,
            cause: StopCause::Restriction {
                dispatcher_index,
                id,
            },
            start_us,
        });
        Some(command)
    }

    /// Returns whether a restriction of this region's stop dispatchers still has to be lifted.
    pub(super) fn has_unlifted_stops(&self) -> bool {
        let is_unlifted = |it: &ScheduledDispatcher| {
            !it.script.lifts.is_empty()
                || matches!(it.duty, Duty::StopAll { imposed_id, .. } if imposed_id.is_some())
        };
        !self.stops.ended_causes.is_empty() || self.stop_sources.dispatchers.iter().any(is_unlifted)
    }
}
