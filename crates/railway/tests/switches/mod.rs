//! Switch machines and derailments.

use std::time::Duration;

use vumara_authority::SwitchDetection;
use vumara_layout::{BlockId, SwitchPosition};
use vumara_railway::SwitchFailure;

use super::model::{Model, Policy};
use super::{assert_safe_and_moving, create_model};

fn create_controlled_model(train_count: u32, motion_speedup: f64) -> Model {
    let mut model = create_model(train_count, motion_speedup);
    model.control_switches();
    model
}

fn find_controlled_block(model: &Model, is_occupied: bool) -> Option<BlockId> {
    let railway = &model.railway;
    (railway.get_plan().layout().blocks())
        .find(|&it| railway.is_controlled(it) && railway.is_occupied(it) == is_occupied)
}

fn create_position(position_index: u16) -> SwitchPosition {
    SwitchPosition {
        switch_index: 0,
        position_index,
    }
}

#[test]
fn trains_keep_most_of_their_distance_under_control() {
    for motion_speedup in [1.0, 5.0] {
        let duration_s = (1500.0 / motion_speedup) as u32;
        let uncontrolled = create_model(400, motion_speedup).run(duration_s);
        let controlled = create_controlled_model(400, motion_speedup).run(duration_s);
        println!("{uncontrolled:?} {controlled:?}");
        assert_safe_and_moving(controlled);
        assert_eq!(uncontrolled.switch_move_count, 0);
        assert!(controlled.switch_move_count > 1000, "{controlled:?}");
        assert_eq!(controlled.derailment_count, 0);
        assert!(controlled.distance_m > uncontrolled.distance_m * 9 / 10);
    }
}

#[test]
fn resumed_switches_suit_the_held_paths() {
    let mut model = create_controlled_model(100, 5.0);
    model.run(60);
    model.restart();
    let mut segments = model.held_paths.iter().flatten();
    assert!(segments.all(|&it| model.railway.is_passable(it)));
    let statistics = model.run(200);
    assert_safe_and_moving(statistics);
    assert_eq!(statistics.derailment_count, 0);
}

#[test]
fn jams_derail_only_trains_that_are_permitted_without_a_position_check() {
    for (policy, is_safe) in [(Policy::Correct, true), (Policy::IgnorePositions, false)] {
        let mut model = create_controlled_model(100, 5.0);
        model.policy = policy;
        for block in model.railway.get_plan().clone().layout().blocks() {
            model.railway.fail_switch(block, 0, SwitchFailure::Jam);
        }
        assert_eq!(model.run(60).derailment_count == 0, is_safe);
    }
}

#[test]
fn switch_that_moves_under_a_train_derails_it() {
    let mut model = create_controlled_model(100, 5.0);
    let block = (0..100)
        .find_map(|_| {
            model.run(1);
            find_controlled_block(&model, true)
        })
        .unwrap();
    let SwitchDetection::Position(index) = model.railway.read_switches(block).detections[0] else {
        panic!("the switch under a train is undetected");
    };
    model
        .railway
        .move_switches(block, &[create_position(index)]);
    assert_eq!(model.railway.collect_statistics().derailment_count, 0);
    model
        .railway
        .move_switches(block, &[create_position(1 - index)]);
    assert_eq!(model.run(60).derailment_count, 1);
    assert!(model.railway.is_occupied(block));

    model.railway.remove_controlled_block(block);
    let train = model.railway.get_occupant(block);
    assert_eq!(model.run(10).derailment_count, 0);
    assert_ne!(model.railway.get_occupant(block), train);
}

#[test]
fn switch_takes_seconds_to_move_and_can_jam_and_be_secured() {
    let mut model = create_controlled_model(10, 1.0);
    let block = find_controlled_block(&model, false).unwrap();
    let railway = &mut model.railway;
    let read_after = |railway: &mut vumara_railway::Railway, duration_ms| {
        railway.advance(Duration::from_millis(duration_ms));
        let reading = railway.read_switches(block);
        (reading.detections[0], reading.is_moving)
    };
    let undetected = SwitchDetection::Undetected;
    railway.move_switches(block, &[create_position(1)]);
    assert_eq!(read_after(railway, 2900), (undetected, true));
    assert_eq!(
        read_after(railway, 3200),
        (SwitchDetection::Position(1), false)
    );
    assert_eq!(Vec::from_iter(railway.take_switch_changes()), [block]);

    railway.fail_switch(block, 0, SwitchFailure::Jam);
    railway.move_switches(block, &[create_position(0)]);
    assert_eq!(read_after(railway, 6100), (undetected, false));
    railway.secure_switch(block, create_position(0));
    railway.move_switches(block, &[create_position(1)]);
    assert_eq!(read_after(railway, 0), (undetected, false));
    railway.repair_switch(block, 0);
    assert_eq!(
        read_after(railway, 0),
        (SwitchDetection::Position(0), false)
    );

    railway.fail_switch(block, 0, SwitchFailure::LostDetection);
    assert_eq!(read_after(railway, 0), (undetected, false));
}
