//! A train that spans a border while one of its areas does not answer, or answers slowly.

use vumara_authority::{BlockId, Command, Restriction, RestrictionId};

use crate::scripts::{run_move, start_line};
use crate::world::{LIFETIME_MS, STEP_MS, World};

/// Returns a line on which train 0 occupies block 1 in area 0 and block 2 in area 1.
fn start_train_across_border() -> World {
    let mut world = start_line(&[0, 0, 1, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 4);
    assert_eq!(run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX), 3);
    world
}

/// Stops the rear's block, and returns the number of permitted blocks two lifetimes later.
fn count_permitted_after_rear_stop(is_link_lost: bool) -> usize {
    let mut world = start_train_across_border();
    // Such an area exchanges nothing with trains, and still executes commands.
    world.areas[0].dead_until_ms = if is_link_lost { u64::MAX } else { 0 };
    let (id, blocks) = (RestrictionId(0), vec![BlockId(1)]);
    let restriction = Restriction::StopBlocks { blocks };
    world.send_command(0, &Command::Impose { id, restriction });
    for _ in 0..LIFETIME_MS / 1_000 {
        run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX);
    }
    world.list_permitted_segments(0).len()
}

#[test]
fn stop_under_the_rear_ends_the_permission_after_the_link_is_lost() {
    assert_eq!(count_permitted_after_rear_stop(false), 0);
    assert_eq!(
        count_permitted_after_rear_stop(true),
        0,
        "the stop under the rear has not ended the permission"
    );
}

#[test]
fn train_across_the_border_of_a_dead_area_brakes_after_its_lifetime() {
    let mut world = start_train_across_border();
    world.areas[0].dead_until_ms = u64::MAX;
    let counts = (0..LIFETIME_MS / 2_000).map(|_| run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX));
    assert_eq!(Vec::from_iter(counts), [3, 3, 3, 3, 3, 3, 3, 3, 0, 0]);
    world.restart_train(0);
    assert_eq!(run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX), 0);
    world.areas[0].dead_until_ms = 0;
    assert_eq!(run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX), 3);
}

#[test]
fn train_reverses_across_a_border_only_if_both_areas_answer() {
    for (dead_until_ms, expected) in [(0, 3), (u64::MAX, 0)] {
        let mut world = start_train_across_border();
        world.areas[1].dead_until_ms = dead_until_ms;
        let permitted_count = run_move(&mut world, 0, [3, 2, 1], [3, 2, 1, 0], u64::MAX);
        assert_eq!(permitted_count, expected);
    }
}

#[test]
fn train_takes_a_stretch_over_areas_that_answer_slowly() {
    for (latency_ms, period_ms) in [
        (1_200, 2_500),
        (1_400, 2_500),
        (2_400, 2_500),
        (1_500, 100),
        (1_500, 1_000),
    ] {
        let mut world = start_line(&[0, 0, 1, 1]);
        (world.areas.iter_mut()).for_each(|area| area.latency_ms = latency_ms);
        let is_permitted = |_| {
            world.send_move(0, &world.build_path(0..=4), 0b1001);
            world.run_steps(period_ms / STEP_MS);
            world.list_permitted_segments(0).len() == 4
        };
        assert!(
            (0..10_000 / period_ms).any(is_permitted),
            "latency_ms={latency_ms} period_ms={period_ms}"
        );
    }
}
