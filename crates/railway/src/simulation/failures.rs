//! Stuck sensors, failed trains, and their rescue.

use vumara_layout::BlockId;

use super::{Railway, get_circuit};
use crate::train::Condition;

/// A rescuer stops this far behind the failed train, and couples to it.
const COUPLING_GAP_M: f64 = 1.0;
const COUPLING_TOLERANCE_M: f64 = 0.1;

/// A train that stands in one berth, and the train that follows it on its route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rescue {
    /// The train that fails.
    pub failed_train: u32,
    /// The berth.
    pub block: BlockId,
    /// It needs authority for `block`.
    pub rescuer: u32,
}

impl Railway {
    /// While `is_stuck`, the sensor of `block` reports it as occupied.
    pub fn set_sensor_stuck(&mut self, block: BlockId, is_stuck: bool) {
        self.occupancy.set_sensor_stuck(block, is_stuck);
    }

    /// The next block that a moving `train` will need authority for.
    pub fn find_block_beyond_authority(&self, train: u32) -> Option<BlockId> {
        self.trains[self.get_offset(train)]
            .find_block_beyond_authority(get_circuit(&self.plan, train))
    }

    /// Returns how `train` would be rescued if it failed now, if it stands where that is possible.
    /// A route has one rescue at a time.
    pub fn plan_rescue(&self, train: u32) -> Option<Rescue> {
        let (state, circuit) = (
            &self.trains[self.get_offset(train)],
            get_circuit(&self.plan, train),
        );
        let block = state.find_through_berth(circuit)?;
        let shares_route = |other: u32| std::ptr::eq(get_circuit(&self.plan, other), circuit);
        if self.rescues.iter().any(|it| shares_route(it.failed_train)) {
            return None;
        }
        let others = (self.train_indexes.clone().zip(&self.trains)).filter(|&(other, it)| {
            other != train && it.condition == Condition::Working && shares_route(other)
        });
        let (rescuer, _) = others.min_by_key(|(_, it)| it.count_steps_to(state, circuit))?;
        Some(Rescue {
            failed_train: train,
            block,
            rescuer,
        })
    }

    /// Immobilizes the train of `rescue`, which came from [`Self::plan_rescue`] since the last
    /// [`Self::advance`].
    pub fn fail_train(&mut self, rescue: Rescue) {
        let offset = self.get_offset(rescue.failed_train);
        self.trains[offset].condition = Condition::Failed;
        self.rescues.push(rescue);
    }

    /// Whether the rescuer has coupled to the failed train, which then counts as part of it.
    pub fn is_rescue_complete(&self, rescue: &Rescue) -> bool {
        !self.rescues.contains(rescue)
    }

    /// Lets each rescuer that runs on sight see the failed train, and couples those that have
    /// stopped behind it. A rescuer that has run past its rear collides.
    pub(super) fn advance_rescues(&mut self) {
        for rescue in std::mem::take(&mut self.rescues) {
            let offsets = [rescue.rescuer, rescue.failed_train].map(|train| self.get_offset(train));
            let [rescuer, failed] =
                (self.trains.get_disjoint_mut(offsets)).expect("a train does not rescue itself");
            let gap_m = rescuer.compute_gap_m(failed, get_circuit(&self.plan, rescue.rescuer));
            let is_coupled =
                rescuer.is_standing() && gap_m <= COUPLING_GAP_M + COUPLING_TOLERANCE_M;
            let has_sighted = rescuer.is_on_sight || rescuer.sighted_train.is_some();
            let is_approaching = has_sighted && !is_coupled && gap_m >= 0.0;
            rescuer.sighted_train =
                is_approaching.then_some((rescue.failed_train, gap_m - COUPLING_GAP_M));
            if is_coupled || gap_m < 0.0 {
                self.occupancy.collision_count += u64::from(gap_m < 0.0);
                self.occupancy.leave_block(rescue.block);
                failed.condition = Condition::Coupled;
            } else {
                self.rescues.push(rescue);
            }
        }
    }
}
