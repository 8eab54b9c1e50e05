//! A recovery of either area, with and without lost batches, after each step of two crossings.
//!
//! ```text
//! 0 --- 1 \                     / 5 --- 6 --- 7      Blocks lie between boundaries. The border is at 3,
//!          2 ------- 3 ------- 4                      and no train may stop between 1 or 11 and 5 or 15.
//! 10 - 11 /                     \ 15 - 16 - 17
//! ```

use std::ops::Range;

use vumara_authority::{Command, DispatcherId, RestrictionId};
use vumara_layout::NetworkSegment;

use crate::scripts::{run_move, start_line};
use crate::world::{STEP_MS, World};

const MARKS: u64 = 0b1100001;
const STEPS_PER_MOVE: u64 = 2;
const STEPS_PER_REQUEST: u64 = 10;
const HOLD_STEP_COUNT: u64 = 60;
const MAX_STEP_COUNT: u64 = 120_000 / STEP_MS;

struct Journey {
    route: Vec<NetworkSegment>,
    position: Range<usize>,
}

fn start_journeys() -> (World, [Journey; 2]) {
    let mut blocks = vec![(0, vec![(1, 2), (11, 2)]), (0, vec![(2, 3)])];
    blocks.extend([(1, vec![(3, 4)]), (1, vec![(4, 5), (4, 15)])]);
    for offset in [0, 10] {
        let own_blocks = [(0, 0), (1, 5), (1, 6)];
        blocks.extend(own_blocks.map(|(area, it)| (area, vec![(offset + it, offset + it + 1)])));
    }
    let mut world = World::new(&blocks, 2);
    let journeys = [0, 1].map(|train| {
        let offset = 10 * train as u32;
        let route = world.build_path([
            offset,
            offset + 1,
            2,
            3,
            4,
            offset + 5,
            offset + 6,
            offset + 7,
        ]);
        world.register(train, &route[..1]);
        Journey {
            route,
            position: 0..1,
        }
    });
    (world, journeys)
}

impl Journey {
    fn has_arrived(&self) -> bool {
        self.position.start + 1 == self.route.len()
    }

    /// Moves the front into the next block if that is permitted, or the rear out of the previous one.
    fn run_step(&mut self, world: &mut World, train: usize, step: u64) {
        let (permitted, Range { start, end }) =
            (world.list_permitted_segments(train), self.position.clone());
        if step.is_multiple_of(STEPS_PER_MOVE) && !permitted.is_empty() {
            if end - start > 1 {
                self.position.start += 1;
            } else if self.route.get(end).is_some_and(|it| permitted.contains(it)) {
                self.position.end += 1;
            }
        }
        world.trains[train].occupied = self.route[self.position.clone()].to_vec();
        if self.position.start != start || step.is_multiple_of(STEPS_PER_REQUEST) {
            let start = self.position.start;
            world.send_move(train, &self.route[start..], MARKS >> start);
        }
    }

    /// Does what the manual says for a train that stands in a block which it does not hold.
    fn register_if_misplaced(&self, world: &mut World, train: usize) {
        let position = &self.route[self.position.clone()];
        let is_held = |world: &World| {
            let held = Vec::from_iter(world.trains[train].planner.iter_held_segments());
            position.iter().all(|it| held.contains(it))
        };
        if !is_held(world) {
            world.send_move(train, &[], 0);
            world.run_steps(4);
        }
    }
}

/// Returns the number of steps until both trains have arrived and hold nothing else.
fn run_crossings(recovery: Option<(usize, u64, u64)>) -> u64 {
    let (mut world, mut journeys) = start_journeys();
    let mut snapshots = Vec::new();
    for step in 0..MAX_STEP_COUNT {
        if let Some((area, recovery_step, lost_step_count)) = recovery {
            snapshots.extend((step <= recovery_step).then(|| world.export_snapshot(area)));
            if step == recovery_step {
                world.recover_area(
                    area,
                    &snapshots[step.saturating_sub(lost_step_count) as usize],
                );
            } else if step == recovery_step + HOLD_STEP_COUNT {
                (0..2).for_each(|train| journeys[train].register_if_misplaced(&mut world, train));
                let id = RestrictionId(u32::MAX);
                for dispatcher in [0, 1].map(DispatcherId) {
                    world.send_command_as(dispatcher, area, &Command::Lift { id });
                }
            }
        }
        let is_lifted = recovery.is_none_or(|it| step >= it.1 + HOLD_STEP_COUNT);
        let mut used_blocks = Vec::new();
        for (train, journey) in journeys.iter_mut().enumerate() {
            let position = &journey.route[journey.position.clone()];
            if is_lifted && world.trains[train].planner.iter_held_segments().count() == 0 {
                world.register(train, position);
            }
            journey.run_step(&mut world, train, step);
            let mut segments = world.list_permitted_segments(train);
            segments.extend(&world.trains[train].occupied);
            let blocks = Vec::from_iter(segments.iter().map(|&it| world.get_block_index(it)));
            assert!(
                !blocks.iter().any(|it| used_blocks.contains(it)),
                "recovery={recovery:?}: two trains may use one of blocks={blocks:?} at step={step}"
            );
            used_blocks = blocks;
        }
        world.run_steps(1);
        let has_arrived = |train: usize| {
            journeys[train].has_arrived() && world.count_held_blocks(train) == [0, 1]
        };
        if is_lifted && has_arrived(0) && has_arrived(1) {
            return step;
        }
    }
    panic!(
        "recovery={recovery:?}: positions={:?} and block_counts={:?} remain",
        journeys.map(|it| it.position),
        [0, 1].map(|train| world.count_held_blocks(train))
    );
}

#[test]
fn recovery_at_any_step_of_a_crossing_doubles_no_grant_and_strands_no_block() {
    for recovery_step in 0..=run_crossings(None) {
        for (area, lost_step_count) in [0, 1]
            .into_iter()
            .flat_map(|it| [(it, 0), (it, 1), (it, 2), (it, 12)])
        {
            run_crossings(Some((area, recovery_step, lost_step_count)));
        }
    }
}

#[test]
fn recovery_does_not_stop_a_restarted_train_by_a_block_whose_release_it_has_lost() {
    let mut world = start_line(&[0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    let snapshot = world.export_snapshot(0);
    for _ in 0..2 {
        assert_eq!(run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX), 2);
        world.restart_train(0);
    }
    assert_eq!(run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX), 2);
    world.recover_area(0, &snapshot);
    assert_eq!(run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX), 2);
    assert_eq!(world.count_held_blocks(0), [0, 2]);
}
