//! The physical simulation of one region.

mod failures;
mod switch_control;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use vumara_layout::{AreaId, BlockId, SegmentId};
use vumara_protocol::prefetch::prefetch_value;

use crate::occupancy::Occupancy;
use crate::route::{Circuit, Step};
use crate::statistics::count_deadlocked;
use crate::switches::Switches;
use crate::train::{Condition, Train};
use crate::{Motion, Plan, RailwayError, Region, Statistics};

pub use failures::Rescue;

const MAX_MOTION_SPEEDUP: f64 = 1000.0;
/// The longest integration step, in simulated time.
const MAX_INTERVAL_S: f64 = 0.5;
/// Covers most requests.
const PREFETCHED_STEP_COUNT: usize = 16;
const STALL_REAL_TIME_S: f64 = 60.0;
const STALL_SIMULATED_TIME_S: f64 = 600.0;

/// The trains, sensors and switches of one [`Region`].
///
/// Trains are identified by their index in the whole plan. Methods may panic on a train or block
/// of another region.
pub struct Railway {
    plan: Arc<Plan>,
    train_indexes: Range<u32>,
    trains: Vec<Train>,
    occupancy: Occupancy,
    switches: Switches,
    motion_speedup: f64,
    /// Those that are not complete.
    rescues: Vec<Rescue>,
}

impl Railway {
    /// Places the trains of `region`, which came from `plan`, at their initial positions. They stand
    /// until they get a permitted path. `motion_speedup` is simulated time per real time.
    pub fn new(
        plan: Arc<Plan>,
        region: &Region,
        motion_speedup: f64,
    ) -> Result<Self, RailwayError> {
        if !(0.0..=MAX_MOTION_SPEEDUP).contains(&motion_speedup) {
            return Err(RailwayError::InvalidSpeedup {
                motion_speedup,
                maximum: MAX_MOTION_SPEEDUP,
            });
        }
        let mut occupancy = Occupancy::new(&region.blocks, plan.area_count);
        let place_train = |index: u32| {
            let specification = plan.trains[index as usize];
            let start = (
                specification.start_position,
                specification.starts_across_boundary,
            );
            Train::new(
                index,
                specification,
                start,
                get_circuit(&plan, index),
                &mut occupancy,
            )
        };
        let trains = region.trains.clone().map(place_train).collect();
        occupancy.sensor_changes.clear();
        Ok(Self {
            switches: Switches::new(plan.layout().clone()),
            plan,
            train_indexes: region.trains.clone(),
            trains,
            occupancy,
            motion_speedup,
            rescues: Vec::new(),
        })
    }

    fn get_offset(&self, train: u32) -> usize {
        (train - self.train_indexes.start) as usize
    }

    /// Loads the state and the next route steps of `trains` into the cache. Each pass needs the one
    /// before, and overlaps the cache misses of all trains.
    pub fn prefetch_trains(&self, trains: &[u32]) {
        let states = trains.iter().map(|&it| &self.trains[self.get_offset(it)]);
        let find_circuit =
            |it: &Train| &self.plan.circuits[it.specification.circuit_index as usize];
        for (&train, state) in trains.iter().zip(states.clone()) {
            prefetch_value(state);
            prefetch_value(&self.plan.trains[train as usize]);
        }
        (states.clone()).for_each(|state| prefetch_value(find_circuit(state)));
        for state in states {
            let (steps, position) = (&find_circuit(state).steps, state.list_occupied_positions());
            let steps = &steps[(position.start() % steps.len() as u64) as usize..];
            prefetch_value(&steps[..steps.len().min(PREFETCHED_STEP_COUNT)]);
        }
    }

    /// Simulates `elapsed` real time.
    pub fn advance(&mut self, elapsed: Duration) {
        let simulated_s = elapsed.as_secs_f64() * self.motion_speedup;
        self.occupancy.releasing_trains.clear();
        let interval_count = (simulated_s / MAX_INTERVAL_S).ceil();
        let interval_s = simulated_s / interval_count;
        for _ in 0..interval_count as u64 {
            self.advance_rescues();
            for train in &mut self.trains {
                let circuit = &self.plan.circuits[train.specification.circuit_index as usize];
                train.advance(interval_s, circuit, &mut self.occupancy, &self.switches);
            }
            self.switches.advance(interval_s);
        }
    }

    /// Restarts [`Statistics::distance_m`] and the counts of brakings, junctions, borders and switch movements at 0.
    pub fn reset_odometers(&mut self) {
        self.occupancy.area_distances_m.fill(0);
        self.switches.move_count = 0;
        for train in &mut self.trains {
            (train.distance_m, train.braking_count) = (0.0, 0);
            (train.junction_entry_count, train.border_crossing_count) = (0, 0);
        }
    }

    /// Returns the total length of the blocks of `area` that trains have entered since
    /// [`Self::reset_odometers`].
    pub fn get_area_distance_m(&self, area: AreaId) -> u64 {
        (self.occupancy.area_distances_m.get(area.index()).copied()).unwrap_or(0)
    }

    /// Returns the plan of the whole railway.
    pub fn get_plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    /// Whether any part of a train is in `block`.
    pub fn is_occupied(&self, block: BlockId) -> bool {
        self.occupancy.get_occupant(block).is_some()
    }

    /// Whether a train is in `block`, or its sensor is stuck.
    pub fn is_reported_occupied(&self, block: BlockId) -> bool {
        self.occupancy.is_reported_occupied(block)
    }

    /// The train that is in `block`. Of two, the one that entered last.
    pub fn get_occupant(&self, block: BlockId) -> Option<u32> {
        self.occupancy.get_occupant(block)
    }

    /// The trains of the region.
    pub fn get_train_indexes(&self) -> Range<u32> {
        self.train_indexes.clone()
    }

    /// Removes the changes of [`Railway::is_reported_occupied`] since the last call, oldest first.
    pub fn drain_sensor_changes(&mut self) -> std::vec::Drain<'_, (BlockId, bool)> {
        self.occupancy.sensor_changes.drain(..)
    }

    /// The trains whose rear left a block in the last [`Self::advance`], ascending. Their next
    /// request releases it.
    pub fn list_releasing_trains(&self) -> Vec<u32> {
        let mut trains = self.occupancy.releasing_trains.clone();
        trains.sort_unstable();
        trains.dedup();
        trains
    }

    /// The segments on which `train` is, from its rear. This is the path that it registers.
    pub fn occupied_segments(&self, train: u32) -> impl Iterator<Item = SegmentId> + '_ {
        let circuit = get_circuit(&self.plan, train);
        let positions = self.trains[self.get_offset(train)].list_occupied_positions();
        positions.map(|position| circuit.get_step(position).segment)
    }

    /// The path that `train` requests now, from its rear: 1 to 64 segments, each with whether the
    /// authority may end there.
    pub fn requested_path(&self, train: u32) -> std::vec::IntoIter<(SegmentId, bool)> {
        let circuit = get_circuit(&self.plan, train);
        self.trains[self.get_offset(train)]
            .build_request(circuit, self.motion_speedup, &self.switches)
            .into_iter()
    }

    /// Sets the segments on which `train` may move. If they are empty, it brakes and stands.
    ///
    /// Start at the first segment of the newest certified authority, even if the train has left it.
    /// The train learns from that which of its releases have taken effect.
    pub fn set_permitted_path(&mut self, train: u32, segments: &[SegmentId]) {
        let offset = self.get_offset(train);
        self.trains[offset].set_permitted_path(segments, get_circuit(&self.plan, train));
    }

    /// Sets the block that the newest reply to `train` recalls. Call it after each
    /// [`Self::set_permitted_path`] for a reply. The train gives the block back if it can stop short of it.
    pub fn set_recalled_block(&mut self, train: u32, block: Option<BlockId>) {
        let offset = self.get_offset(train);
        self.trains[offset].set_recalled_block(block, get_circuit(&self.plan, train));
    }

    /// Whether the requests of `train` give a recalled block back.
    pub fn is_yielding(&self, train: u32) -> bool {
        self.trains[self.get_offset(train)].is_yielding()
    }

    /// Sets or lifts the speed limit of `train`. A faster train brakes down to it.
    pub fn set_speed_limit(&mut self, train: u32, limit_km_h: Option<u16>) {
        let offset = self.get_offset(train);
        self.trains[offset].speed_limit_m_s =
            limit_km_h.map_or(f64::INFINITY, |limit| f64::from(limit) / 3.6);
    }

    /// Sets whether the newest reply to `train` gives it a reason to brake. See [`Statistics::braking_count`].
    pub fn set_obstructed(&mut self, train: u32, is_obstructed: bool) {
        let offset = self.get_offset(train);
        self.trains[offset].is_obstructed = is_obstructed;
    }

    /// Lets `train` ask for track `lead_time_s` of real time before it would have to brake, instead of 3 s.
    pub fn set_lead_time(&mut self, train: u32, lead_time_s: f64) {
        let offset = self.get_offset(train);
        self.trains[offset].lead_time_s = lead_time_s;
    }

    /// Returns how `train` has moved since [`Self::reset_odometers`].
    pub fn get_motion(&self, train: u32) -> Motion {
        let train = &self.trains[self.get_offset(train)];
        Motion {
            distance_m: train.distance_m as u64,
            braking_count: train.braking_count,
        }
    }

    /// Sets whether `train` runs on sight: at up to 20 km/h, and stopping short of a failed train.
    pub fn set_on_sight(&mut self, train: u32, is_on_sight: bool) {
        let offset = self.get_offset(train);
        self.trains[offset].is_on_sight = is_on_sight;
    }

    /// Resumes an earlier run of the same plan, however it ended: the service holds all the state
    /// that is needed. Call this before reporting sensors.
    ///
    /// `get_held_path` returns a train's authority, rear first. The train is placed in its last
    /// berth, so the areas of a network may be in any order. A train without authority is placed in a berth that no other train holds, if there is
    /// one, and must register. The switches lie as the held paths need. If no train has authority, nothing changes.
    pub fn restore_positions<P: AsRef<[SegmentId]>>(
        &mut self,
        get_held_path: impl FnMut(u32) -> P,
    ) -> Result<(), RailwayError> {
        let paths: Vec<P> = self.train_indexes.clone().map(get_held_path).collect();
        let plan = Arc::clone(&self.plan);
        let held_blocks: HashSet<BlockId> = paths
            .iter()
            .flat_map(AsRef::as_ref)
            .map(|&segment| plan.layout().segment_block(segment))
            .collect();
        if held_blocks.is_empty() {
            return Ok(());
        }
        let mut placements = Vec::with_capacity(paths.len());
        for (train, path) in self.train_indexes.clone().zip(&paths) {
            let find_berth = |&segment: &SegmentId| {
                let is_match = |step: &Step| step.is_berth && step.segment == segment;
                get_circuit(&plan, train).list_positions(is_match).next()
            };
            let position = path.as_ref().last().map(|&segment| {
                (path.as_ref().iter().rev().find_map(find_berth))
                    .ok_or(RailwayError::ForeignAuthority { train, segment })
            });
            placements.push((train, position.transpose()?, path.as_ref().len()));
        }
        for (train, state) in self.train_indexes.clone().zip(&self.trains) {
            for position in state.list_occupied_positions() {
                self.occupancy
                    .reset_block(get_circuit(&plan, train).get_step(position).block);
            }
        }
        placements.sort_by_key(|&(_, position, _)| position.is_none());
        for (train, position, held_count) in placements {
            let circuit = get_circuit(&plan, train);
            let specification = plan.trains[train as usize];
            let position = position.or_else(|| {
                circuit.list_berths().min_by_key(|&position| {
                    let block = circuit.get_step(position).block;
                    (
                        self.is_occupied(block),
                        held_blocks.contains(&block),
                        position.abs_diff(specification.start_position),
                    )
                })
            });
            let start = (position.expect("a circuit has at least 2 berths"), false);
            let mut state = Train::new(train, specification, start, circuit, &mut self.occupancy);
            state.set_unreleased_count(held_count.saturating_sub(1));
            let offset = self.get_offset(train);
            self.trains[offset] = state;
        }
        for &segment in paths.iter().flat_map(AsRef::as_ref) {
            self.switches.align_with_segment(segment);
        }
        self.align_switches_under_trains();
        Ok(())
    }

    /// Computes the region's statistics, in time linear in its train count.
    pub fn collect_statistics(&self) -> Statistics {
        let find_blocker = |(train, state): (u32, &Train)| {
            let blocker =
                state.find_blocking_train(get_circuit(&self.plan, train), &self.occupancy);
            blocker.map(|blocker| self.get_offset(blocker))
        };
        let blockers: Vec<_> = self
            .train_indexes
            .clone()
            .zip(&self.trains)
            .map(find_blocker)
            .collect();
        let count_trains = |predicate: &dyn Fn(&Train) -> bool| {
            self.trains.iter().filter(|train| predicate(train)).count() as u64
        };
        let stall_time_s = STALL_SIMULATED_TIME_S.max(STALL_REAL_TIME_S * self.motion_speedup);
        Statistics {
            train_count: self.trains.len() as u64,
            blocks_entered: self
                .trains
                .iter()
                .map(|train| train.entered_block_count)
                .sum(),
            distance_m: self.trains.iter().map(|it| it.distance_m as u64).sum(),
            braking_count: self.trains.iter().map(|it| it.braking_count).sum(),
            junction_entry_count: self.trains.iter().map(|it| it.junction_entry_count).sum(),
            border_crossing_count: self.trains.iter().map(|it| it.border_crossing_count).sum(),
            collision_count: self.occupancy.collision_count,
            switch_move_count: self.switches.move_count,
            derailment_count: count_trains(&|train| train.condition == Condition::Derailed),
            moved_train_count: count_trains(&|train| train.entered_block_count > 0),
            handover_train_count: count_trains(&|train| train.has_handover),
            deadlocked_train_count: count_deadlocked(&blockers),
            stalled_train_count: count_trains(&|train| train.standstill_s >= stall_time_s),
        }
    }
}

fn get_circuit(plan: &Plan, train: u32) -> &Circuit {
    &plan.circuits[plan.trains[train as usize].circuit_index as usize]
}
