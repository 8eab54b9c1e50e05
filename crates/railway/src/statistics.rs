//! Results of a simulation.

use serde::{Deserialize, Serialize};

/// Counts for one region. Those of several regions add up with `sum`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Statistics {
    /// All trains.
    pub train_count: u64,
    /// How often a train's head crossed into a block.
    pub blocks_entered: u64,
    /// The distance that all trains have covered since their odometers were reset.
    pub distance_m: u64,
    /// How often since then a train has begun to brake for lack of an answer: at the end of its
    /// permission, although it had no station stop there, and knew of no obstacle but an `Unknown` block.
    pub braking_count: u64,
    /// How often a train's head has crossed from a berth into shared track since then.
    pub junction_entry_count: u64,
    /// How often a train's head has crossed into another area since then.
    pub border_crossing_count: u64,
    /// How often a train entered a block that another train physically occupied, other than to
    /// couple on sight, or ran into the train that it was to couple to.
    pub collision_count: u64,
    /// The movements that controllers have begun since the odometers were reset.
    pub switch_move_count: u64,
    /// Trains that entered a moving or wrongly set switch, or under which one moved.
    pub derailment_count: u64,
    /// Trains that entered at least one block.
    pub moved_train_count: u64,
    /// Trains that entered a block that another train had left, and so released.
    pub handover_train_count: u64,
    /// Trains that are now in a cycle of standing trains that block each other, or behind one.
    pub deadlocked_train_count: u64,
    /// Trains that have now stood for 60 s of real time and 600 s of simulated time, for any reason.
    pub stalled_train_count: u64,
}

/// One train's part in [`Statistics`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "Statistics documents the fields")]
pub struct Motion {
    pub distance_m: u64,
    pub braking_count: u64,
}

impl std::iter::Sum for Statistics {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            train_count: total.train_count + part.train_count,
            blocks_entered: total.blocks_entered + part.blocks_entered,
            distance_m: total.distance_m + part.distance_m,
            braking_count: total.braking_count + part.braking_count,
            junction_entry_count: total.junction_entry_count + part.junction_entry_count,
            border_crossing_count: total.border_crossing_count + part.border_crossing_count,
            collision_count: total.collision_count + part.collision_count,
            switch_move_count: total.switch_move_count + part.switch_move_count,
            derailment_count: total.derailment_count + part.derailment_count,
            moved_train_count: total.moved_train_count + part.moved_train_count,
            handover_train_count: total.handover_train_count + part.handover_train_count,
            deadlocked_train_count: total.deadlocked_train_count + part.deadlocked_train_count,
            stalled_train_count: total.stalled_train_count + part.stalled_train_count,
        })
    }
}

/// Counts the nodes from which following `blockers` never ends.
pub(crate) fn count_deadlocked(blockers: &[Option<usize>]) -> u64 {
    let mut verdicts: Vec<Option<bool>> = vec![None; blockers.len()];
    let mut chain = Vec::new();
    for start in 0..blockers.len() {
        let mut next = Some(start);
        while let Some(index) = next.filter(|&index| verdicts[index].is_none()) {
            // A chain that reaches one of its own nodes finds this provisional verdict.
            verdicts[index] = Some(true);
            chain.push(index);
            next = blockers[index];
        }
        let is_deadlocked = next.is_some_and(|index| verdicts[index] == Some(true));
        for index in chain.drain(..) {
            verdicts[index] = Some(is_deadlocked);
        }
    }
    verdicts
        .iter()
        .filter(|&&verdict| verdict == Some(true))
        .count() as u64
}
