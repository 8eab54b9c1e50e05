//! What a release, a block that is given back unused, and a deregistration each end.

use vumara_authority::{BlockId, Command, DispatcherId, TrainId};
use vumara_layout::AreaId;

use crate::scripts::{STOP_ALL, run_move, start_line};
use crate::world::World;

fn permit_passage(world: &mut World, area: usize, block: u32) {
    let command = Command::PermitPassage {
        train: TrainId(0),
        blocks: vec![BlockId(block)],
        speed_kmh: 20,
        closure: None,
        giver: None,
    };
    for dispatcher in [0, 1] {
        world.send_command_as(DispatcherId(dispatcher), area, &command);
    }
    assert_eq!(count_passages(world, area), 1);
}

fn count_passages(world: &World, area: usize) -> usize {
    world.export_snapshot(area).passages.len()
}

#[test]
fn deregistration_ends_a_passage_where_the_train_holds_nothing_and_its_repetition_none() {
    let mut world = start_line(&[0, 0, 1, 1]);
    for expected_count in [0, 1] {
        permit_passage(&mut world, 1, 0);
        run_move(&mut world, 0, 0..=1, [], 0);
        assert_eq!(count_passages(&world, 1), expected_count);
        assert!(!world.trains[0].planner.needs_area(AreaId(1)));
    }
}

#[test]
fn deregistration_reaches_a_dead_area_before_the_next_journey() {
    for (restarts, registers_there) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut world = start_line(&[0, 0, 1, 1]);
        permit_passage(&mut world, 1, 1);
        world.areas[1].dead_until_ms = u64::MAX;
        run_move(&mut world, 0, 0..=1, [], 0);
        assert!(world.trains[0].planner.is_deregistering(AreaId(1)));
        if restarts {
            world.restart_train(0);
            world.trains[0].planner.restore_deregistration(AreaId(1));
        }
        let end = if registers_there { 3 } else { 2 };
        world.register(0, &world.build_path(1..=end));
        if !registers_there {
            run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX);
        }
        world.areas[1].dead_until_ms = 0;
        world.run_steps(6);
        assert_eq!(count_passages(&world, 1), 0);
        assert_eq!(world.count_held_blocks(0), [1, 1]);
    }
}

#[test]
fn deregistration_that_no_area_answers_is_not_stored() {
    let mut world = start_line(&[0, 0, 1, 1]);
    (world.areas.iter_mut()).for_each(|area| area.dead_until_ms = u64::MAX);
    run_move(&mut world, 0, 0..=1, [], 0);
    assert!(!world.trains[0].planner.is_deregistering(AreaId(1)));
    world.areas[0].dead_until_ms = 0;
    world.run_steps(1);
    assert!(world.trains[0].planner.is_deregistering(AreaId(1)));
}

#[test]
fn deregistration_of_a_removed_train_spares_its_next_journey() {
    let (mut world, train) = (start_line(&[0, 0, 1, 1]), TrainId(0));
    let send_twice = |world: &mut World, command: Command| {
        for dispatcher in [0, 1] {
            world.send_command_as(DispatcherId(dispatcher), 0, &command);
        }
    };
    send_twice(&mut world, Command::BeginRemoval { train });
    run_move(&mut world, 0, 0..=1, [], 0);
    send_twice(&mut world, Command::ReinstateTrain { train });
    permit_passage(&mut world, 0, 1);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
    assert_eq!(count_passages(&world, 0), 1);
}

/// The area cannot tell which of its passages are older than the application's request.
#[test]
#[should_panic(expected = "the deregistration has deleted a later passage")]
fn late_deregistration_spares_a_passage_of_the_next_journey() {
    let mut world = start_line(&[0, 0, 1, 1]);
    world.areas[1].dead_until_ms = u64::MAX;
    run_move(&mut world, 0, 0..=1, [], 0);
    permit_passage(&mut world, 1, 0);
    world.areas[1].dead_until_ms = 0;
    world.run_steps(2);
    assert_eq!(
        count_passages(&world, 1),
        1,
        "the deregistration has deleted a later passage"
    );
}

#[test]
fn restored_deregistration_releases_no_block() {
    let mut world = start_line(&[0, 0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.restart_train(0);
    world.trains[0].planner.restore_deregistration(AreaId(1));
    world.run_steps(4);
    assert_eq!(world.count_held_blocks(0), [2, 1]);
}

#[test]
fn obeying_a_recall_across_a_border_keeps_the_yield_order() {
    let mut world = start_line(&[0, 0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 4);
    let (train, block, leader) = (TrainId(0), BlockId(0), None);
    world.send_command(
        1,
        &Command::Yield {
            train,
            block,
            leader,
        },
    );
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 2);
}

#[test]
fn failed_attempt_keeps_a_passage_and_a_used_block_does_not() {
    let mut failure_count = 0;
    for step_count in 0..3 {
        let mut world = start_line(&[0, 0, 1, 1]);
        permit_passage(&mut world, 0, 1);
        world.send_move(0, &world.build_path(0..=4), 0b1001);
        world.run_steps(step_count);
        world.areas[1].dead_until_ms = u64::MAX;
        world.run_steps(1);
        failure_count += u32::from(world.count_held_blocks(0) == [2, 0]);
        for _ in 0..2 {
            assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, 0b1001), 1);
        }
        assert_eq!(world.count_held_blocks(0), [1, 0]);
        assert_eq!(count_passages(&world, 0), 1);
        world.areas[1].dead_until_ms = 0;
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, 0b1001), 4);
        assert_eq!(run_move(&mut world, 0, 2..=3, 2..=4, 0b10), 2);
        assert_eq!(count_passages(&world, 0), 0);
    }
    assert_eq!(failure_count, 1);
}

#[test]
fn block_that_is_kept_for_a_stop_ahead_is_at_the_border() {
    let mut world = start_line(&[0, 1, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(1, &STOP_ALL);
    world.run_steps(2);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=1, u64::MAX), 0);
    let expected = [world.build_path(1..=2)[0].segment];
    assert_eq!(world.export_snapshot(1).trains[0].path, expected);
}

#[test]
fn recall_of_a_dead_area_bars_no_extension_once_its_track_is_given_up() {
    let mut world = start_line(&[0, 0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 4);
    let (train, block, leader) = (TrainId(0), BlockId(0), None);
    world.send_command(
        1,
        &Command::Yield {
            train,
            block,
            leader,
        },
    );
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=4, u64::MAX), 2);
    world.areas[1].dead_until_ms = u64::MAX;
    assert_eq!(run_move(&mut world, 0, [3, 2], (0..=3).rev(), u64::MAX), 3);
}
