//! One train's motion and requests. A *position* is an index into its route that never wraps.

use vumara_layout::{BlockId, SegmentId};

use crate::occupancy::Occupancy;
use crate::plan::TrainSpecification;
use crate::route::{Circuit, MAX_PATH_LENGTH};
use crate::switches::{MAX_MOVE_DURATION_S, Switches};

/// A train that is this close to its stopping point has reached it.
const STOP_TOLERANCE_M: f64 = 0.01;
/// 20 km/h, from which a train can stop short of anything that it sees.
const ON_SIGHT_SPEED_M_S: f64 = 20.0 / 3.6;
/// How early a train asks for track by default: one request period and a margin, in real time.
const REQUEST_LEAD_TIME_S: f64 = 3.0;
/// A standing train asks for shared track that starts within this distance.
const MIN_APPROACH_DISTANCE_M: f64 = 100.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Condition {
    Working,
    /// It stands until it is rescued.
    Failed,
    /// It is part of its rescuer, whose length stays the same.
    Coupled,
    /// It stands for ever.
    Derailed,
}

pub(crate) struct Train {
    index: u32,
    pub condition: Condition,
    /// Whether its permitted path has an on-sight block.
    pub is_on_sight: bool,
    /// The failed train that it approaches on sight, and the distance within which it must stop.
    pub sighted_train: Option<(u32, f64)>,
    pub specification: TrainSpecification,
    rear_position: u64,
    head_position: u64,
    /// The distances from the rear and from the head to the ends of their blocks.
    rear_remaining_m: f64,
    head_remaining_m: f64,
    speed_m_s: f64,
    pub speed_limit_m_s: f64,
    /// The distance to the nearer of the end of the permitted path and the next station stop.
    stop_distance_m: f64,
    /// The first position that the train may not enter.
    permitted_end_position: u64,
    /// While it gives a recalled block back, the position at which its requests end.
    yield_position: Option<u64>,
    /// The first position of the newest certified authority. It may be behind the rear.
    held_start_position: u64,
    /// Station stops up to this position are complete.
    served_position: u64,
    remaining_dwell_s: Option<f64>,
    /// The simulated time since the train last moved.
    pub standstill_s: f64,
    /// How early it asks for track, in real time.
    pub lead_time_s: f64,
    /// Whether its newest reply names an obstacle that the service cannot remove.
    pub is_obstructed: bool,
    /// Whether `stop_distance_m` is the distance to a station stop or a reversal.
    has_scheduled_stop: bool,
    is_braking: bool,
    pub braking_count: u64,
    pub entered_block_count: u64,
    pub distance_m: f64,
    pub junction_entry_count: u64,
    pub border_crossing_count: u64,
    pub has_handover: bool,
}

impl Train {
    /// Creates a standing train without permission to move, with its head in the berth at `position`.
    pub fn new(
        index: u32,
        specification: TrainSpecification,
        (position, is_across_boundary): (u64, bool),
        circuit: &Circuit,
        occupancy: &mut Occupancy,
    ) -> Self {
        let TrainSpecification {
            length_m, margin_m, ..
        } = specification;
        let step = circuit.get_step(position);
        let (rear_position, rear_remaining_m, head_remaining_m) = if is_across_boundary {
            (
                position - 1,
                margin_m,
                f64::from(step.length_m) - length_m + margin_m,
            )
        } else {
            (position, margin_m + length_m, margin_m)
        };
        for position in rear_position..=position {
            occupancy.enter_block(circuit.get_step(position).block, index, None);
        }
        Self {
            index,
            condition: Condition::Working,
            is_on_sight: false,
            sighted_train: None,
            specification,
            rear_position,
            head_position: position,
            rear_remaining_m,
            head_remaining_m,
            speed_m_s: 0.0,
            speed_limit_m_s: f64::INFINITY,
            stop_distance_m: 0.0,
            permitted_end_position: 0,
            yield_position: None,
            held_start_position: rear_position,
            served_position: position - u64::from(step.reverses),
            remaining_dwell_s: None,
            standstill_s: 0.0,
            lead_time_s: REQUEST_LEAD_TIME_S,
            is_obstructed: false,
            has_scheduled_stop: false,
            is_braking: false,
            braking_count: 0,
            entered_block_count: 0,
            distance_m: 0.0,
            junction_entry_count: 0,
            border_crossing_count: 0,
            has_handover: false,
        }
    }

    /// Records that the train still holds `count` blocks behind its rear.
    pub fn set_unreleased_count(&mut self, count: usize) {
        self.held_start_position = self.rear_position - MAX_PATH_LENGTH.min(count as u64);
    }

    pub fn list_occupied_positions(&self) -> std::ops::RangeInclusive<u64> {
        self.rear_position..=self.head_position
    }

    pub fn set_permitted_path(&mut self, segments: &[SegmentId], circuit: &Circuit) {
        self.permitted_end_position = 0;
        let head_segment = circuit.get_step(self.head_position).segment;
        if let Some(head_index) = segments.iter().position(|&segment| segment == head_segment) {
            let matching_count = (self.head_position..)
                .zip(&segments[head_index..])
                .take_while(|&(position, &segment)| circuit.get_step(position).segment == segment)
                .count();
            self.permitted_end_position = self.head_position + matching_count as u64;
            self.held_start_position = self
                .rear_position
                .min(self.head_position.saturating_sub(head_index as u64));
        }
        self.update_stop_distance(circuit);
    }

    /// Ends the train's path at the last berth before `recalled_block`, if it can still stop there.
    pub fn set_recalled_block(&mut self, recalled_block: Option<BlockId>, circuit: &Circuit) {
        self.yield_position =
            recalled_block.and_then(|block| self.find_yield_position(block, circuit));
        if let Some(position) = self.yield_position {
            self.permitted_end_position = self.permitted_end_position.min(position + 1);
            self.update_stop_distance(circuit);
        }
    }

    fn find_yield_position(&self, block: BlockId, circuit: &Circuit) -> Option<u64> {
        let head_position = self.head_position;
        let recalled_position = (self.rear_position..self.rear_position + MAX_PATH_LENGTH)
            .find(|&position| circuit.get_step(position).block == block)?;
        let position =
            (head_position..recalled_position).rfind(|&it| circuit.get_step(it).is_berth)?;
        let lengths_m =
            (head_position + 1..=position).map(|it| f64::from(circuit.get_step(it).length_m));
        let distance_m =
            self.head_remaining_m - self.specification.margin_m + lengths_m.sum::<f64>();
        (self.is_standing() || distance_m >= self.compute_approach_distance_m(self.speed_m_s, 0.0))
            .then_some(position)
    }

    pub fn is_yielding(&self) -> bool {
        self.yield_position.is_some()
    }

    fn update_stop_distance(&mut self, circuit: &Circuit) {
        (self.stop_distance_m, self.has_scheduled_stop) = (0.0, false);
        for position in self.head_position..self.permitted_end_position {
            let step = circuit.get_step(position);
            self.stop_distance_m += if position == self.head_position {
                self.head_remaining_m - self.specification.margin_m
            } else {
                f64::from(step.length_m)
            };
            let is_unserved = position > self.served_position;
            self.has_scheduled_stop = (step.is_stop || step.reverses) && is_unserved;
            if step.is_stop && is_unserved {
                break;
            }
        }
    }

    /// Simulates `interval_s`. Without permission the train brakes; it never stops instantly.
    pub fn advance(
        &mut self,
        interval_s: f64,
        circuit: &Circuit,
        occupancy: &mut Occupancy,
        switches: &Switches,
    ) {
        if self.condition != Condition::Working {
            return;
        }
        let sight_distance_m = self
            .sighted_train
            .map_or(f64::INFINITY, |(_, distance_m)| distance_m);
        let stop_distance_m = self.stop_distance_m.min(sight_distance_m);
        let specification = &self.specification;
        let speed_loss_m_s = specification.deceleration_m_s2 * interval_s;
        // The highest speed that can be held for this interval and still leaves room to brake.
        let safe_speed_m_s = if stop_distance_m > STOP_TOLERANCE_M {
            (speed_loss_m_s.powi(2) + 2.0 * specification.deceleration_m_s2 * stop_distance_m)
                .sqrt()
                - speed_loss_m_s
        } else {
            0.0
        };
        let is_braking = safe_speed_m_s < self.speed_m_s;
        let has_reason = self.has_scheduled_stop || self.is_obstructed || self.is_on_sight;
        let was_braking = std::mem::replace(&mut self.is_braking, is_braking);
        self.braking_count += u64::from(is_braking && !was_braking && !has_reason);
        self.speed_m_s = (self.speed_m_s + specification.acceleration_m_s2 * interval_s)
            .min(specification.max_speed_m_s)
            .min(self.speed_limit_m_s)
            .min(if self.is_on_sight {
                ON_SIGHT_SPEED_M_S
            } else {
                f64::INFINITY
            })
            .min(safe_speed_m_s)
            .max(self.speed_m_s - speed_loss_m_s);
        if self.speed_m_s > 0.0 {
            self.standstill_s = 0.0;
            self.move_forward(self.speed_m_s * interval_s, circuit, occupancy, switches);
        } else {
            self.standstill_s += interval_s;
            self.advance_dwell(interval_s, circuit);
        }
    }

    fn move_forward(
        &mut self,
        distance_m: f64,
        circuit: &Circuit,
        occupancy: &mut Occupancy,
        switches: &Switches,
    ) {
        self.distance_m += distance_m;
        self.stop_distance_m -= distance_m;
        self.head_remaining_m -= distance_m;
        self.rear_remaining_m -= distance_m;
        while self.head_remaining_m < 0.0 {
            self.head_position += 1;
            let step = circuit.get_step(self.head_position);
            self.head_remaining_m += f64::from(step.length_m);
            self.entered_block_count += 1;
            let previous = circuit.get_step(self.head_position - 1);
            self.border_crossing_count += u64::from(step.area != previous.area);
            self.junction_entry_count += u64::from(!step.is_berth && previous.is_berth);
            occupancy.area_distances_m[step.area.index()] += u64::from(step.length_m);
            let sighted_train = self.sighted_train.map(|(train, _)| train);
            self.has_handover |= occupancy.enter_block(step.block, self.index, sighted_train);
            if !switches.is_passable(step.segment) {
                self.condition = Condition::Derailed;
            }
        }
        if self.rear_remaining_m < 0.0 {
            occupancy.releasing_trains.push(self.index);
        }
        while self.rear_remaining_m < 0.0 {
            occupancy.leave_block(circuit.get_step(self.rear_position).block);
            self.rear_position += 1;
            self.rear_remaining_m += f64::from(circuit.get_step(self.rear_position).length_m);
        }
    }

    fn is_at_block_end(&self) -> bool {
        self.head_remaining_m <= self.specification.margin_m + 2.0 * STOP_TOLERANCE_M
    }

    fn advance_dwell(&mut self, interval_s: f64, circuit: &Circuit) {
        if self.head_position <= self.served_position || !self.is_at_block_end() {
            return;
        }
        let step = circuit.get_step(self.head_position);
        let dwell_s = if step.is_stop {
            self.specification.dwell_s
        } else {
            0.0
        };
        let remaining_s = self.remaining_dwell_s.unwrap_or(dwell_s) - interval_s;
        self.remaining_dwell_s = (remaining_s > 0.0).then_some(remaining_s);
        if self.remaining_dwell_s.is_some() {
            return;
        }
        self.served_position = self.head_position;
        if step.reverses {
            // The train is wholly inside the berth. Its head and rear exchange roles.
            self.head_position += 1;
            self.rear_position = self.head_position;
            self.head_remaining_m = f64::from(step.length_m) - self.rear_remaining_m;
            self.rear_remaining_m = self.head_remaining_m + self.specification.length_m;
            self.permitted_end_position = 0;
        }
        self.update_stop_distance(circuit);
    }

    /// The distance that the train covers at `speed_m_s` until a request is answered and it stops.
    fn compute_approach_distance_m(&self, speed_m_s: f64, lead_time_s: f64) -> f64 {
        let braking_distance_m = speed_m_s.powi(2) / (2.0 * self.specification.deceleration_m_s2);
        MIN_APPROACH_DISTANCE_M + speed_m_s * lead_time_s + braking_distance_m
    }

    /// The path from the rear, with marks. Only a recall moves the path's end backward, so no other
    /// request releases a block ahead of the train.
    pub fn build_request(
        &self,
        circuit: &Circuit,
        motion_speedup: f64,
        switches: &Switches,
    ) -> Vec<(SegmentId, bool)> {
        let switch_time_s = if switches.is_empty() {
            0.0
        } else {
            MAX_MOVE_DURATION_S
        };
        let lead_time_s = self.lead_time_s * motion_speedup + switch_time_s;
        // A longer lead time leaves room to accelerate.
        let extra_time_s = (self.lead_time_s - REQUEST_LEAD_TIME_S).max(0.0) * motion_speedup;
        let speed_m_s = (self.speed_m_s + self.specification.acceleration_m_s2 * extra_time_s)
            .min(self.specification.max_speed_m_s);
        let approach_distance_m = self.compute_approach_distance_m(speed_m_s, lead_time_s);
        let path_distance_m =
            self.compute_approach_distance_m(self.specification.max_speed_m_s, lead_time_s);
        // A block behind the rear can be named again only after its release is certified.
        let mut named_blocks: Vec<BlockId> = Vec::with_capacity(32);
        named_blocks.extend(
            (self.held_start_position..self.rear_position)
                .map(|position| circuit.get_step(position).block),
        );
        let mut path = Vec::with_capacity(24);
        let mut distance_m = self.head_remaining_m;
        let mut is_marking = true;
        let mut follows_berth = false;
        for position in self.rear_position..self.rear_position + MAX_PATH_LENGTH {
            let step = circuit.get_step(position);
            if position > self.head_position {
                if named_blocks.contains(&step.block) {
                    break;
                }
                // Shared track that is acquired early is blocked for other trains.
                is_marking &= step.is_berth || !follows_berth || distance_m <= approach_distance_m;
                distance_m += f64::from(step.length_m);
            }
            named_blocks.push(step.block);
            path.push((step.segment, step.is_berth && is_marking));
            follows_berth = step.is_berth;
            if position >= self.head_position {
                let is_departing = position == self.head_position
                    && self
                        .remaining_dwell_s
                        .is_some_and(|dwell_s| dwell_s <= lead_time_s);
                is_marking &= !step.is_stop || position <= self.served_position || is_departing;
                let is_long_enough = path.len() as u64 >= self.specification.min_path_length
                    && distance_m >= path_distance_m;
                if step.reverses
                    || step.is_berth && is_long_enough
                    || self.yield_position == Some(position)
                {
                    break;
                }
            }
        }
        path
    }

    pub fn cancel_derailment(&mut self) {
        if self.condition == Condition::Derailed {
            (self.condition, self.speed_m_s) = (Condition::Working, 0.0);
        }
    }

    pub fn is_standing(&self) -> bool {
        self.speed_m_s == 0.0
    }

    pub fn find_block_beyond_authority(&self, circuit: &Circuit) -> Option<BlockId> {
        let position = self.permitted_end_position;
        (self.condition == Condition::Working
            && position > self.head_position
            && !circuit.get_step(position - 1).reverses)
            .then(|| circuit.get_step(position).block)
    }

    /// The berth in which the whole train stands after it has moved, unless trains reverse there.
    pub fn find_through_berth(&self, circuit: &Circuit) -> Option<BlockId> {
        let step = circuit.get_step(self.head_position);
        let is_inside = self.entered_block_count > 0 && self.rear_position == self.head_position;
        let is_through = || !step.reverses && !circuit.get_step(self.head_position - 1).reverses;
        (self.condition == Condition::Working
            && self.is_standing()
            && is_inside
            && step.is_berth
            && is_through())
        .then_some(step.block)
    }

    /// The positions from this train's head forward to the rear of `ahead`, on their common `circuit`.
    pub fn count_steps_to(&self, ahead: &Self, circuit: &Circuit) -> u64 {
        let length = circuit.steps.len() as u64;
        (ahead.rear_position % length + length - self.head_position % length) % length
    }

    /// The distance from this train's head to the rear of `ahead`, which is negative if they overlap.
    pub fn compute_gap_m(&self, ahead: &Self, circuit: &Circuit) -> f64 {
        let positions =
            self.head_position + 1..=self.head_position + self.count_steps_to(ahead, circuit);
        let length_m: f64 = positions
            .map(|position| f64::from(circuit.get_step(position).length_m))
            .sum();
        self.head_remaining_m + length_m - ahead.rear_remaining_m
    }

    /// If the train stands at the end of its block, the nearest train between it and its next berth.
    pub fn find_blocking_train(&self, circuit: &Circuit, occupancy: &Occupancy) -> Option<u32> {
        if self.speed_m_s > 0.0 || !self.is_at_block_end() || self.remaining_dwell_s.is_some() {
            return None;
        }
        for position in self.head_position + 1.. {
            let step = circuit.get_step(position);
            let occupant = occupancy
                .get_occupant(step.block)
                .filter(|&train| train != self.index);
            if occupant.is_some() || step.is_berth {
                return occupant;
            }
        }
        None
    }
}
