//! Rule 23: what a train's new session releases while its earlier process may still move.

use crate::driver::get_tables;
use crate::inputs::*;
use crate::reconfiguration::{Fixture, split_block};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Encoding, Obstacle, Outcome, Request,
    RequestRefusal, RestrictionId, SegmentId, SensorState, TrainId, TrainReply, TrainStatus,
};
use vumara_change::{ChangeRefusal, ClusterCommand, ClusterReply, TrackState};
use vumara_layout::{BlockDefinition, LayoutChange};
use vumara_protocol::{BatchVersion, DeviceClass, Input, InputKind, encode_continued_session};

/// The default `removal_wait_ms`, and the 2 s by which logical time can outrun real time.
const WITHHELD_STEP_COUNT: u32 = 122;
const HOLDER: TrainId = TrainId(1);
const GRANTED: Outcome = Outcome::Accepted(AuthorityEnd::PathEnd);
const WITHHELD: Outcome = Outcome::Accepted(AuthorityEnd::Obstructed {
    block: BlockId(4),
    obstacle: Obstacle::Held { holder: HOLDER },
});
const FENCED: Outcome = Outcome::Accepted(AuthorityEnd::Obstructed {
    block: BlockId(1),
    obstacle: Obstacle::Unknown,
});

/// Dates `input` at the newest height, and executes it.
fn execute_dated(fixture: &mut Fixture, input: &Input, session: u32) {
    let sequence = fixture.take_sequence(input.header.device.0);
    let height = fixture.replica.last_batch.height;
    fixture.replica.execute_batch([edit_header(input, |header| {
        (header.session, header.sequence, header.reference_height) = (session, sequence, height)
    })]);
}

/// A wait ends as many batches after a step as it began, which is under 30 in these tests.
fn execute_past_step(fixture: &mut Fixture, step_count: u32) {
    fixture.execute_steps(step_count);
    (0..30).for_each(|_| fixture.replica.execute_batch([]));
}

/// Train 1 stands on block 4. Its second process deregisters it.
fn release_in_new_session(fixture: &mut Fixture) {
    fixture.execute_input::<TrainReply>(create_open(TRAINS[1], 1, 2));
    execute_dated(fixture, &create_move(TRAINS[1], 0, &[]), 2);
}

/// Train 0 asks for blocks 0 to 5, which are all reported clear after its reference height.
fn request_clear_track(fixture: &mut Fixture) -> (Outcome, usize) {
    let height = fixture.replica.last_batch.height;
    for block in 1..=5 {
        execute_dated(fixture, &create_report(block, 0, SensorState::Clear), 1);
    }
    request_track(fixture, height)
}

fn request_track(fixture: &mut Fixture, height: u64) -> (Outcome, usize) {
    let sequence = fixture.take_sequence(TRAINS[0]);
    let request = create_move(TRAINS[0], sequence, &[0, 1, 2, 3, 4, 5]);
    let reply: TrainReply =
        fixture.execute_input(edit_header(&request, |it| it.reference_height = height));
    (reply.outcome, reply.authority.len())
}

#[test]
fn released_block_is_granted_only_after_the_earlier_process_has_had_time_to_brake() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    assert_eq!(request_clear_track(&mut fixture), (WITHHELD, 4));
    fixture.execute_steps(WITHHELD_STEP_COUNT);
    let image = fixture.replica.take_snapshot();
    fixture.replica.restore_image(image);
    assert_eq!(request_clear_track(&mut fixture), (WITHHELD, 4));
    execute_past_step(&mut fixture, 1);
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}

#[test]
fn only_an_open_that_continues_the_current_session_withholds_nothing() {
    for (generation, session, nonce, expected) in [
        (1, 0, encode_continued_session(0, 1), (GRANTED, 6)),
        (0, 1, encode_continued_session(0, 0), (WITHHELD, 4)),
        (0, 1, encode_continued_session(1, 1), (WITHHELD, 4)),
        (1, 0, 1, (WITHHELD, 4)),
    ] {
        let mut fixture = Fixture::start(get_tables());
        let set_generation = |input| edit_header(&input, |it| it.generation = generation);
        fixture.execute_input::<TrainReply>(set_generation(create_open(TRAINS[1], session, nonce)));
        let deregistration = set_generation(create_move(TRAINS[1], 0, &[]));
        execute_dated(&mut fixture, &deregistration, session + 1);
        assert_eq!(request_clear_track(&mut fixture), expected);
    }
}

#[test]
fn rotation_that_names_another_session_than_the_current_one_changes_nothing() {
    for (generation, session) in [(0, 0), (0, 2), (1, 1)] {
        let mut fixture = Fixture::start(get_tables());
        let open = create_open(TRAINS[1], 0, encode_continued_session(generation, session));
        (fixture.replica).execute_batch([edit_header(&open, |it| it.generation = 1)]);
        // The earlier keys still have their session.
        assert_eq!(fixture.request_blocks(TRAINS[1], &[]).outcome, GRANTED);
    }
}

#[test]
fn lowered_lifetime_does_not_shorten_the_wait() {
    let mut fixture = Fixture::start(get_tables());
    let change = fixture.prepare_change(Default::default(), |amendment| {
        amendment.parameters.permission_lifetime_ms = 1_000;
    });
    fixture.apply_change(&change);
    release_in_new_session(&mut fixture);
    fixture.execute_steps(WITHHELD_STEP_COUNT);
    assert_eq!(request_clear_track(&mut fixture), (WITHHELD, 4));
}

#[test]
fn wait_that_is_raised_after_the_open_applies_to_the_withheld_block() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    fixture.apply_change(&fixture.prepare_change(Default::default(), |amendment| {
        amendment.parameters.permission_lifetime_ms = 200_000;
        amendment.parameters.removal_wait_ms = 300_000;
    }));
    fixture.execute_steps(302);
    assert_eq!(request_clear_track(&mut fixture), (WITHHELD, 4));
    execute_past_step(&mut fixture, 1);
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}

#[test]
fn withheld_switch_is_granted_to_its_own_train_only_in_the_same_position() {
    let mut fixture = Fixture::start(get_tables());
    // Segments 16 and 18 are the two ways from block 7 through block 8.
    let switch = LayoutChange {
        added_boundaries_dm: vec![[0, 10], [0, 20]],
        added_blocks: vec![BlockDefinition {
            name: "switch".into(),
            length_m: 50,
            links: vec![(8, 9), (8, 10)],
            labels: Default::default(),
        }],
        ..LayoutChange::default()
    };
    fixture.apply_change(&fixture.prepare_change(switch, |_| {}));
    fixture.report_state(8, SensorState::Clear);
    assert_eq!(
        fixture.request_blocks(TRAINS[1], &[4, 5, 6, 7, 8]).outcome,
        GRANTED
    );
    fixture.execute_input::<TrainReply>(create_open(TRAINS[1], 1, 2));
    let send_request = |fixture: &mut Fixture, segments: &[u32], is_registration| {
        let path = segments.iter().copied().map(SegmentId).collect();
        let request = match is_registration {
            true => Request::Register { path },
            false => Request::Move {
                path,
                marks: u64::MAX,
            },
        };
        let sequence = fixture.take_sequence(TRAINS[1]);
        let input = create_input(TRAINS[1], sequence, InputKind::Request, &request.encode());
        let reply: TrainReply = fixture.execute_input(edit_header(&input, |it| it.session = 2));
        (reply.outcome, reply.authority.len())
    };
    let report_switch = |fixture: &mut Fixture, state| {
        let device = fixture.get_device(DeviceClass::Sensor(8));
        execute_dated(fixture, &create_report(device, 0, state), 1);
    };
    let (block, holder) = (BlockId(8), HOLDER);
    let obstacle = Obstacle::Held { holder };
    let obstructed = Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
    for (last_segment, expected) in [(18, (obstructed, 1)), (16, (GRANTED, 2))] {
        send_request(&mut fixture, &[14], false);
        report_switch(&mut fixture, SensorState::Clear);
        let image = fixture.replica.take_snapshot();
        fixture.replica.restore_image(image);
        assert_eq!(
            send_request(&mut fixture, &[14, last_segment], false),
            expected
        );
    }
    report_switch(&mut fixture, SensorState::Occupied);
    let refused = Outcome::Refused(RequestRefusal::BlockHeld { block, holder });
    for (segment, expected) in [(18, (refused, 0)), (19, (refused, 0)), (17, (GRANTED, 1))] {
        send_request(&mut fixture, &[], false);
        assert_eq!(send_request(&mut fixture, &[segment], true), expected);
    }
    send_request(&mut fixture, &[], false);
    execute_past_step(&mut fixture, WITHHELD_STEP_COUNT + 1);
    report_switch(&mut fixture, SensorState::Occupied);
    assert_eq!(send_request(&mut fixture, &[18], true), (GRANTED, 1));
}

#[test]
fn upgrade_withholds_the_blocks_of_a_train_that_has_had_another_session() {
    for (version, session, expected) in [
        (BatchVersion::V3, 1, (GRANTED, 6)),
        (BatchVersion::V3, 2, (WITHHELD, 4)),
        (BatchVersion::V4, 1, (GRANTED, 6)),
        (BatchVersion::V4, 2, (WITHHELD, 4)),
        (BatchVersion::V5, 1, (GRANTED, 6)),
        (BatchVersion::V6, 1, (GRANTED, 6)),
        (BatchVersion::V5, 2, (WITHHELD, 4)),
        (BatchVersion::V6, 2, (FENCED, 1)),
    ] {
        let mut fixture = Fixture::start_with_rules(get_tables(), BatchVersion::V2);
        if session == 2 {
            fixture.execute_input::<TrainReply>(create_open(TRAINS[1], 1, 2));
        }
        let image = fixture.replica.take_snapshot();
        fixture.replica.restore_image(image);
        fixture.replica.batch_version = version;
        execute_dated(&mut fixture, &create_move(TRAINS[1], 0, &[]), session);
        assert_eq!(request_clear_track(&mut fixture), expected);
        execute_past_step(&mut fixture, WITHHELD_STEP_COUNT + 1);
        assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
    }
}

#[test]
fn withheld_block_can_be_registered_only_by_its_own_train() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    let reply: TrainReply = fixture.execute_input(create_registration(TRAINS[2], 1, 4));
    let (block, holder) = (BlockId(4), HOLDER);
    let refusal = RequestRefusal::BlockHeld { block, holder };
    assert_eq!(reply.outcome, Outcome::Refused(refusal));
    assert_eq!(reply.authority, []);
    let registration = edit_header(&create_registration(TRAINS[1], 9, 4), |it| it.session = 2);
    let reply: TrainReply = fixture.execute_input(registration);
    assert_eq!(reply.outcome, GRANTED);
}

#[test]
fn withheld_block_has_a_holder_for_closures_queries_and_changes() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    let (block, holder, id) = (BlockId(4), HOLDER, RestrictionId(1));
    let reply = fixture.close_block(id.0, block.0);
    assert!(matches!(reply, CommandReply::Imposed(it) if !it.is_in_force));
    let reply = fixture.send_command(0, &Command::ShowBlock { block });
    assert!(matches!(
        reply,
        CommandReply::Block {
            holder: Some(HOLDER),
            ..
        }
    ));
    let reply = fixture.send_command(0, &ClusterCommand::CheckClosure { id });
    let held = TrackState::Held { block };
    assert!(matches!(reply, ClusterReply::Closure { track, .. } if track == held));
    let change = fixture.prepare_change(split_block(block.0), |_| {});
    let refusal = ChangeRefusal::BlockHeld { block, holder };
    assert_eq!(
        fixture.confirm_change(&change),
        ClusterReply::Refused(refusal)
    );

    execute_past_step(&mut fixture, WITHHELD_STEP_COUNT + 1);
    execute_dated(&mut fixture, &create_report(4, 0, SensorState::Clear), 1);
    let reply = fixture.send_command(0, &Command::ShowRestriction { id });
    assert!(matches!(reply, CommandReply::Restriction { summary, .. } if summary.is_in_force));
}

#[test]
fn release_without_a_new_session_frees_the_block_at_once() {
    let mut fixture = Fixture::start(get_tables());
    fixture.request_blocks(TRAINS[1], &[]);
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}

#[test]
fn batches_of_version_2_withhold_nothing() {
    let mut fixture = Fixture::start_with_rules(get_tables(), BatchVersion::V2);
    release_in_new_session(&mut fixture);
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}

fn query_holder(fixture: &mut Fixture) -> Option<TrainId> {
    match fixture.send_command(0, &Command::ShowBlock { block: BlockId(4) }) {
        CommandReply::Block { holder, .. } => holder,
        reply => panic!("reply={reply:?}"),
    }
}

#[test]
fn clear_from_before_the_lapse_does_not_free_the_block() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    fixture.execute_steps(WITHHELD_STEP_COUNT);
    let height = fixture.replica.last_batch.height;
    assert_eq!(request_clear_track(&mut fixture), (WITHHELD, 4));
    fixture.execute_steps(1);
    let delayed = create_report(4, fixture.take_sequence(4), SensorState::Clear);
    (fixture.replica).execute_batch([edit_header(&delayed, |it| it.reference_height = height)]);
    assert_eq!(request_track(&mut fixture, height), (WITHHELD, 4));
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}

#[test]
fn block_of_a_silent_sensor_is_withheld_until_its_last_clear_has_expired() {
    let mut fixture = Fixture::start(get_tables());
    release_in_new_session(&mut fixture);
    fixture.execute_steps(WITHHELD_STEP_COUNT + 1 + 8);
    assert_eq!(query_holder(&mut fixture), Some(HOLDER));
    fixture.execute_steps(1);
    assert_eq!(query_holder(&mut fixture), None);
}

#[test]
fn completed_removal_frees_only_the_withheld_blocks_that_it_releases() {
    let confirm_command = |fixture: &mut Fixture, command: Command| {
        for dispatcher in &DISPATCHERS[..2] {
            let input = create_input(*dispatcher, 0, InputKind::Command, &command.encode());
            execute_dated(fixture, &input, 1);
        }
    };
    for (is_released, expected) in [(true, Some(HOLDER)), (false, None)] {
        let mut fixture = Fixture::start(get_tables());
        let change = fixture.prepare_change(Default::default(), |amendment| {
            amendment.parameters.removal_wait_ms = 21_000;
        });
        fixture.apply_change(&change);
        match is_released {
            true => release_in_new_session(&mut fixture),
            false => _ = fixture.execute_input::<TrainReply>(create_open(TRAINS[1], 1, 2)),
        }
        confirm_command(&mut fixture, Command::BeginRemoval { train: HOLDER });
        fixture.execute_steps(25);
        confirm_command(&mut fixture, Command::CompleteRemoval { train: HOLDER });
        let reply = fixture.send_command(0, &Command::ShowTrain { train: HOLDER });
        assert!(
            matches!(reply, CommandReply::Train { record, .. } if record.status == TrainStatus::Removed)
        );
        assert_eq!(query_holder(&mut fixture), expected);
    }
}

#[test]
fn upgrade_from_version_2_withholds_a_block_that_was_released_just_before() {
    use BatchVersion::{V2, V3, V4, V5, V6};
    // A faulty owner's set can form the first batch after the upgrade.
    for first_version in [V3, V4, V5, V6] {
        let mut fixture = Fixture::start_with_rules(get_tables(), V2);
        release_in_new_session(&mut fixture);
        fixture.replica.batch_version = first_version;
        let image = fixture.replica.take_snapshot();
        fixture.replica.restore_image(image);
        fixture.replica.batch_version = V6;
        fixture.execute_steps(WITHHELD_STEP_COUNT - 1);
        assert_eq!(
            request_clear_track(&mut fixture),
            (FENCED, 1),
            "the earlier process may still rely on block 4"
        );
        execute_past_step(&mut fixture, 2);
        assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
    }
}

#[test]
fn later_upgrade_of_a_cluster_of_version_2_stops_no_train() {
    let mut fixture = Fixture::start_with_rules(get_tables(), BatchVersion::V2);
    release_in_new_session(&mut fixture);
    fixture.replica.batch_version = BatchVersion::V5;
    execute_past_step(&mut fixture, WITHHELD_STEP_COUNT + 1);
    fixture.replica.batch_version = BatchVersion::V6;
    assert_eq!(request_clear_track(&mut fixture), (GRANTED, 6));
}
