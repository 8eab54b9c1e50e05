//! Scripted crossings on a line, whose block `i` lies between the boundaries `i` and `i + 1`.

use vumara_authority::{
    BlockId, Command, Outcome, Request, RequestRefusal, Restriction, RestrictionId, TrainId,
};
use vumara_layout::AreaId;

use crate::world::{LIFETIME_MS, STEP_MS, World};

pub const STOP_ALL: Command = Command::Impose {
    id: RestrictionId(0),
    restriction: Restriction::StopAll,
};
const LIFT: Command = Command::Lift {
    id: RestrictionId(0),
};

/// Returns a line whose blocks lie in `areas`, with train 0 registered in block 0.
pub fn start_line(areas: &[u32]) -> World {
    start_line_with(areas, |_| {})
}

fn start_line_with(areas: &[u32], configure: impl FnOnce(&mut World)) -> World {
    let blocks = (0..)
        .zip(areas)
        .map(|(it, &area)| (area, vec![(it, it + 1)]));
    let mut world = World::new(&Vec::from_iter(blocks), 2);
    configure(&mut world);
    world.register(0, &world.build_path(0..=1));
    world
}

/// Puts `train` on the path through `occupied`, and asks for that through `boundaries` for 2 s.
pub fn run_move(
    world: &mut World,
    train: usize,
    occupied: impl IntoIterator<Item = u32>,
    boundaries: impl IntoIterator<Item = u32>,
    marks: u64,
) -> usize {
    world.trains[train].occupied = world.build_path(occupied);
    world.send_move(train, &world.build_path(boundaries), marks);
    world.run_steps(2_000 / STEP_MS);
    world.list_permitted_segments(train).len()
}

#[test]
fn path_runs_through_three_areas_and_returns_to_the_first() {
    for marks in [u64::MAX, 1 << 6, 0b1001000] {
        let mut world = start_line(&[0, 0, 1, 2, 2, 0, 0]);
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=7, marks), 7);
        assert_eq!(world.count_held_blocks(0), [4, 1, 2]);
        assert_eq!(run_move(&mut world, 0, 4..=6, 4..=7, u64::MAX), 3);
        assert_eq!(world.count_held_blocks(0), [2, 0, 1]);
        assert_eq!(run_move(&mut world, 0, [6, 5, 4], (1..=6).rev(), 1 << 4), 5);
        assert_eq!(world.count_held_blocks(0), [2, 1, 2]);
    }
}

#[test]
fn train_within_one_area_sends_one_request_per_move() {
    let mut world = start_line(&[0, 0, 0, 0, 1]);
    let request_count = world.trains[0].request_count;
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, 0b0100), 3);
    assert_eq!(world.trains[0].request_count, request_count + 1);
    assert!(!world.trains[0].planner.needs_area(AreaId(1)));
}

/// Returns the rounds from the release of block 3 until train 0 is permitted blocks 1 to 3.
fn count_handover_rounds(areas: &[u32]) -> u64 {
    let mut world = start_line(areas);
    world.register(1, &world.build_path(3..=5));
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, 1 << 3), 1);
    world.trains[1].occupied.remove(0);
    world.send_move(1, &world.build_path(4..=5), 1);
    let has_permission = |_: &u64| {
        world.run_steps(1);
        world.list_permitted_segments(0).len() == 4
    };
    (1..20)
        .find(has_permission)
        .expect("the train is permitted")
}

#[test]
fn handover_across_a_border_takes_at_most_one_more_round() {
    let round_count = count_handover_rounds(&[0, 0, 0, 0, 0]);
    assert_eq!(count_handover_rounds(&[0, 1, 1, 1, 1]), round_count);
    for areas in [[0, 0, 1, 1, 1], [1, 1, 0, 0, 0], [0, 0, 0, 1, 1]] {
        let crossing_round_count = count_handover_rounds(&areas);
        assert!(
            crossing_round_count <= round_count + 1,
            "areas={areas:?}: {crossing_round_count} rounds against {round_count}"
        );
    }
}

#[test]
fn train_before_a_dead_area_stops_at_a_mark_and_claims_nothing() {
    let mut world = start_line(&[0, 0, 0, 1, 1]);
    world.areas[1].dead_until_ms = u64::MAX;
    for _ in 0..LIFETIME_MS / 1_000 {
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=5, 0b10010), 2);
    }
    assert_eq!(world.count_held_blocks(0), [2, 0]);
    world.areas[1].dead_until_ms = 0;
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=5, 0b10010), 5);
    world.areas[1].dead_until_ms = u64::MAX;
    let counts = (0..LIFETIME_MS / 2_000).map(|_| run_move(&mut world, 0, 0..=1, 0..=5, 0b10010));
    assert_eq!(Vec::from_iter(counts), [5, 5, 5, 5, 5, 5, 5, 5, 2, 2]);
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=5, 0b100), 1);
}

#[test]
fn train_that_has_left_a_dead_area_keeps_running_and_releases_later() {
    let mut world = start_line(&[0, 0, 1, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.areas[0].dead_until_ms = u64::MAX;
    assert_eq!(run_move(&mut world, 0, 1..=3, 1..=4, u64::MAX), 3);
    for _ in 0..LIFETIME_MS / 1_000 {
        assert_eq!(run_move(&mut world, 0, 2..=3, 2..=4, u64::MAX), 2);
    }
    world.restart_train(0);
    run_move(&mut world, 0, 2..=3, 2..=5, u64::MAX);
    assert_eq!(world.list_permitted_segments(0), world.build_path(2..=5));
    assert_eq!(run_move(&mut world, 0, 3..=4, 3..=5, u64::MAX), 2);
    world.areas[0].dead_until_ms = 0;
    world.run_steps(2);
    assert_eq!(world.count_held_blocks(0), [0, 2]);
}

#[test]
fn stop_applies_beyond_the_border_and_after_a_restart() {
    let mut world = start_line(&[0, 0, 1, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 4);
    world.send_command(0, &STOP_ALL);
    world.run_steps(2);
    assert_eq!(world.list_permitted_segments(0), []);
    for _ in 0..2 {
        assert_eq!(run_move(&mut world, 0, 2..=3, 2..=5, u64::MAX), 0);
        assert_eq!(world.count_held_blocks(0), [1, 2]);
        world.restart_train(0);
        world.run_steps(1);
    }
    world.send_command(0, &LIFT);
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=5, u64::MAX), 3);
    assert_eq!(world.count_held_blocks(0), [0, 3]);
    world.send_command(0, &STOP_ALL);
    world.restart_train(0);
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=5, u64::MAX), 3);
}

#[test]
fn stop_stays_stored_until_the_train_has_the_answer_to_its_release() {
    let mut world = start_line(&[0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(0, &STOP_ALL);
    assert_eq!(run_move(&mut world, 0, 1..=2, 0..=3, u64::MAX), 0);
    world.send_command(0, &LIFT);
    world.areas[0].dead_until_ms = u64::MAX;
    assert_eq!(run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX), 0);
    let (path, unused) = (Vec::new(), Vec::new());
    world.inject_request(0, 0, &Request::Release { path, unused });
    assert_eq!(world.count_held_blocks(0), [0, 2]);
    assert_eq!(
        world.trains[0].planner.find_stop_to_store(AreaId(0)),
        Some(true)
    );
}

#[test]
fn recall_in_one_area_prevents_an_extension_in_the_next() {
    let mut world = start_line(&[0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
    let (train, block, leader) = (TrainId(0), vumara_layout::BlockId(1), None);
    world.send_command(
        0,
        &Command::Yield {
            train,
            block,
            leader,
        },
    );
    world.run_steps(2);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 2);
    world.send_command(0, &Command::WithdrawYield { train });
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
}

#[test]
fn restart_or_outage_at_any_step_of_a_crossing_strands_no_block() {
    for step_count in 0..6 {
        for dead_area in [None, Some(0), Some(1)] {
            let mut world = start_line(&[0, 0, 1, 1]);
            world.send_move(0, &world.build_path(0..=4), 0b1001);
            world.run_steps(step_count);
            match dead_area {
                Some(area) => world.areas[area].dead_until_ms = world.time_ms + 5_000,
                None => world.restart_train(0),
            }
            let counts =
                Vec::from_iter((0..4).map(|_| run_move(&mut world, 0, 0..=1, 0..=4, 0b1001)));
            assert!(counts.iter().all(|it| [1, 4].contains(it)), "{counts:?}");
            assert_eq!(counts[3], 4, "step_count={step_count} {dead_area:?}");
        }
    }
}

#[test]
fn deregistration_under_a_stop_releases_every_block() {
    let mut world = start_line(&[0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(0, &STOP_ALL);
    world.run_steps(2);
    run_move(&mut world, 0, 0..=1, [], 0);
    assert_eq!(world.count_held_blocks(0), [0, 0]);
}

#[test]
fn stop_outlasts_a_deregistration_that_its_area_has_not_answered() {
    let mut world = start_line(&[0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(0, &STOP_ALL);
    world.run_steps(2);
    world.areas[0].dead_until_ms = u64::MAX;
    run_move(&mut world, 0, 2..=3, [], 0);
    world.register(0, &world.build_path(2..=3));
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=3, 1), 0);
    world.areas[0].dead_until_ms = 0;
    assert_eq!(run_move(&mut world, 0, 2..=3, 2..=3, 1), 1);
}

#[test]
fn path_without_a_held_segment_is_refused_and_releases_nothing() {
    for (boundaries, area, expected) in [
        (2..=3, 0, RequestRefusal::FirstBlockNotHeld),
        (3..=5, 1, RequestRefusal::NotRegistered),
    ] {
        let mut world = start_line(&[0, 0, 0, 1, 1]);
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
        assert_eq!(run_move(&mut world, 0, 0..=1, boundaries, u64::MAX), 0);
        let reply = world.trains[0].sessions[area].reply.as_ref().unwrap();
        assert_eq!(reply.outcome, Outcome::Refused(expected));
        assert_eq!(world.count_held_blocks(0), [2, 0]);
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=5, u64::MAX), 5);
    }
}

#[test]
fn restarted_train_waits_for_a_slower_area_that_has_stopped_it() {
    let mut world = start_line(&[0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(0, &STOP_ALL);
    world.run_steps(2);
    assert_eq!(run_move(&mut world, 0, 1..=2, 1..=3, u64::MAX), 0);
    world.restart_train(0);
    world.areas[0].dead_until_ms = world.time_ms + 900;
    world.send_move(0, &world.build_path(1..=3), u64::MAX);
    for _ in 0..40 {
        world.run_steps(1);
        assert_eq!(world.list_permitted_segments(0), []);
    }
}

#[test]
fn stop_of_an_area_beyond_a_gap_applies_after_a_restart() {
    let mut world = start_line(&[0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    world.send_command(1, &STOP_ALL);
    world.run_steps(2);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=1, u64::MAX), 0);
    world.restart_train(0);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 0);
    assert_eq!(world.count_held_blocks(0), [1, 1]);
}

#[test]
fn stop_in_a_superseded_reply_applies_in_every_area() {
    let mut world = start_line(&[0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    let train = &mut world.trains[0];
    let mut reply = train.sessions[0].reply.clone().unwrap();
    reply.stop_order = Some(RestrictionId(0));
    train.planner.handle_superseded_reply(AreaId(0), &reply);
    assert_eq!(world.list_permitted_segments(0), []);
    assert_eq!(run_move(&mut world, 0, 0..=2, 0..=3, u64::MAX), 3);
}

#[test]
fn near_part_that_was_obtained_alone_is_given_back() {
    // Without a restart, the client knows the part even if the application has dropped its first mark.
    for (restarts, marks) in [(true, 0b1001), (false, 0b1000)] {
        let mut world = start_line(&[0, 0, 1, 1]);
        world.register(1, &world.build_path(3..=4));
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, marks), 1);
        let path = Vec::from_iter(world.build_path(0..=2).iter().map(|it| it.segment));
        world.inject_request(0, 0, &Request::Enter { path, marks: 0b10 });
        assert_eq!(world.count_held_blocks(0), [2, 0]);
        if restarts {
            world.restart_train(0);
        }
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, marks), 1);
        assert_eq!(world.count_held_blocks(0), [1, 0], "restarts={restarts}");
    }
}

#[test]
fn occupied_block_after_a_gap_is_kept_after_a_restart() {
    let mut world = start_line(&[0, 0, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
    assert_eq!(run_move(&mut world, 0, 0..=3, 0..=3, u64::MAX), 3);
    let path = vec![world.build_path(0..=1)[0].segment];
    world.inject_request(0, 0, &Request::Enter { path, marks: 0 });
    world.restart_train(0);
    run_move(&mut world, 0, 0..=3, 0..=3, u64::MAX);
    assert_eq!(world.count_held_blocks(0), [1, 1]);
}

#[test]
fn path_in_an_area_that_has_not_answered_releases_nothing() {
    let mut world = start_line(&[0, 0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
    world.areas[1].dead_until_ms = u64::MAX;
    world.restart_train(0);
    assert_eq!(run_move(&mut world, 0, 0..=1, 2..=4, u64::MAX), 0);
    assert_eq!(world.count_held_blocks(0), [2, 0]);
}

#[test]
fn proof_of_a_switch_beyond_a_border_permits_the_train_in_one_round() {
    for marks in [u64::MAX, 1 << 4] {
        let mut world = start_line_with(&[0, 0, 1, 1, 1], |it| it.add_switch(1, BlockId(1)));
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=5, marks), 3);
        assert_eq!(world.count_held_blocks(0), [2, 3]);
        world.prove_switch(1, BlockId(1));
        // The first step delivers the notification.
        world.run_steps(2);
        assert_eq!(world.list_permitted_segments(0).len(), 5);
    }
}

#[test]
fn unproven_switch_delays_an_extension_only_in_other_areas_and_until_its_proof() {
    let mut world = start_line_with(&[0, 0, 0, 0, 1], |it| it.add_switch(0, BlockId(1)));
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 1);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=5, u64::MAX), 1);
    assert_eq!(world.count_held_blocks(0), [4, 0]);
    world.prove_switch(0, BlockId(1));
    world.run_steps(2);
    assert_eq!(world.list_permitted_segments(0).len(), 4);
    world.run_steps(1);
    assert_eq!(world.list_permitted_segments(0).len(), 5);
}

#[test]
fn stop_of_a_held_block_rules_out_an_extension_in_any_area() {
    for areas in [[0, 0, 0, 1], [0, 0, 1, 1]] {
        let mut world = start_line(&areas);
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=2, u64::MAX), 2);
        let (id, blocks) = (RestrictionId(0), vec![BlockId(1)]);
        let restriction = Restriction::StopBlocks { blocks };
        world.send_command(0, &Command::Impose { id, restriction });
        world.run_steps(2);
        assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 1);
        assert_eq!(world.count_held_blocks(0), [2, 0]);
    }
}

#[test]
fn block_that_was_kept_for_a_stop_is_given_back_once_it_lies_beyond_a_gap() {
    let mut world = start_line(&[0, 0, 1, 1]);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 4);
    world.send_command(1, &STOP_ALL);
    world.run_steps(2);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=1, u64::MAX), 0);
    world.register(1, &world.build_path(1..=2));
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 0);
    assert_eq!(world.count_held_blocks(0), [1, 1]);
    world.send_command(1, &LIFT);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=4, u64::MAX), 1);
    assert_eq!(world.count_held_blocks(0), [1, 0]);
}

#[test]
fn stopped_block_pauses_the_ticket_in_the_next_area_and_keeps_its_position() {
    let mut world = start_line(&[0, 0, 1, 1]);
    world.register(1, &world.build_path(2..=3));
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 2);
    let number = world.export_snapshot(1).tickets[0].number;
    let (id, blocks) = (RestrictionId(0), vec![BlockId(1)]);
    let restriction = Restriction::StopBlocks { blocks };
    world.send_command(0, &Command::Impose { id, restriction });
    world.run_steps(3);
    run_move(&mut world, 1, 2..=3, 2..=4, u64::MAX);
    run_move(&mut world, 1, 3..=4, 3..=4, u64::MAX);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 1);
    let tickets = world.export_snapshot(1).tickets.into_iter();
    let tickets = tickets.filter(|it| it.train == TrainId(0));
    assert!(
        tickets
            .map(|it| (it.number, it.is_paused))
            .eq([(number, true)])
    );
    world.send_command(0, &LIFT);
    assert_eq!(run_move(&mut world, 0, 0..=1, 0..=3, u64::MAX), 3);
}
