use std::sync::Arc;

use serde_json::json;
use vumara_authority::Detection::{Clear, Occupied, Unknown};
use vumara_authority::{AuthorityEnd, HeldBlock, Layout, Parameters, SegmentId};

use super::TrainState::{Running, Silent, Stopped, Waiting};
use super::*;

/// Classifies a train whose request was obstructed at block 7, and which holds blocks from 0.
fn classify_train(
    detections: &[Detection],
    age_ms: u64,
    edit: impl FnOnce(&mut TrainReply),
) -> (TrainState, Reason) {
    let configuration = Configuration {
        layout: Arc::new(Layout::straight_line(8)),
        parameters: Parameters::default(),
        train_count: 1,
        dispatcher_count: 2,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    };
    let create_block = |(index, &detection)| HeldBlock {
        segment: SegmentId(2 * index as u32),
        detection,
        speed_limit_kmh: None,
        is_stopped: false,
        is_on_sight: false,
    };
    let mut reply = TrainReply {
        outcome: Outcome::Accepted(AuthorityEnd::Obstructed {
            block: BlockId(7),
            obstacle: Obstacle::Occupied,
        }),
        is_removed: false,
        stop_order: None,
        authority: detections.iter().enumerate().map(create_block).collect(),
        unconfirmed_mask: 0,
    };
    edit(&mut reply);
    let record = TrainRecord {
        path: reply.authority.iter().map(|held| held.segment).collect(),
        ..TrainRecord::default()
    };
    let condition = TrainCondition::classify(&configuration, &record, Some((&reply, age_ms)));
    (condition.state, condition.reason.unwrap())
}

#[test]
fn a_train_waits_only_when_no_usable_block_is_ahead() {
    let occupied = |index| Reason::Occupied {
        block: BlockId(index),
    };
    let unknown = |index| Reason::Unknown {
        block: BlockId(index),
    };
    let cases: [(&[Detection], _); 6] = [
        (
            &[Occupied, Unknown, Occupied, Clear],
            (Running, occupied(7)),
        ),
        (&[Occupied, Clear], (Running, occupied(7))),
        (&[Clear, Occupied, Occupied], (Waiting, occupied(7))),
        (&[Occupied, Unknown], (Waiting, unknown(1))),
        (&[Occupied, Clear, Unknown], (Running, unknown(2))),
        (&[Occupied, Clear, Occupied], (Running, occupied(2))),
    ];
    for (detections, expected) in cases {
        assert_eq!(classify_train(detections, 0, |_| {}), expected);
    }
    let permit_on_sight = |reply: &mut TrainReply| reply.authority[1].is_on_sight = true;
    assert_eq!(
        classify_train(&[Occupied, Unknown], 0, permit_on_sight),
        (Running, occupied(7))
    );
}

#[test]
fn stops_and_silence_take_precedence() {
    let detections = [Occupied, Clear, Clear];
    for (index, state) in [(0, Stopped), (1, Stopped), (2, Running)] {
        let actual = classify_train(&detections, 0, |reply| {
            reply.authority[index].is_stopped = true
        });
        assert_eq!(
            actual,
            (
                state,
                Reason::BlockStopped {
                    block: BlockId(index as u32),
                    restriction: None,
                }
            )
        );
    }
    let restriction = RestrictionId(4);
    let order_stop = |reply: &mut TrainReply| reply.stop_order = Some(restriction);
    assert_eq!(
        classify_train(&detections, 20_000, order_stop),
        (Stopped, Reason::StopOrder { restriction })
    );
    assert_eq!(
        classify_train(&detections, 20_001, order_stop),
        (Silent, Reason::Silent)
    );
}

#[test]
fn a_clamp_in_another_position_is_a_reason_that_names_no_train() {
    let block = BlockId(7);
    let obstruct_by_clamp = |reply: &mut TrainReply| {
        let holder = TrainId::CLAMP;
        let obstacle = Obstacle::Held { holder };
        reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
    };
    let (state, reason) = classify_train(&[Occupied], 0, obstruct_by_clamp);
    assert_eq!((state, reason.get_named_train()), (Waiting, None));
    assert_eq!(json!(reason), json!({"kind": "clamped", "block": 7}));
}

#[test]
fn speed_limits_include_the_stretches_without_one() {
    let speeds_kmh = [None, Some(140), Some(140), None, Some(140)];
    let mut limits = Vec::new();
    classify_train(&[Occupied; 5], 0, |reply| {
        for (held, speed_kmh) in reply.authority.iter_mut().zip(speeds_kmh) {
            held.speed_limit_kmh = speed_kmh;
        }
        limits = list_speed_limits(&Layout::straight_line(8), reply);
    });
    let expected = [0, 1, 3, 4].map(|it| json!({"block": it, "speed_kmh": speeds_kmh[it]}));
    assert_eq!(json!(limits), json!(expected));
}

#[test]
fn finds_each_cycle_once_without_the_trains_that_lead_to_it() {
    let awaited = [
        Some(1),
        Some(2),
        Some(3),
        Some(1),
        Some(2),
        None,
        Some(5),
        Some(8),
        Some(7),
    ];
    let expected =
        [vec![1, 2, 3], vec![7, 8]].map(|cycle| Vec::from_iter(cycle.into_iter().map(TrainId)));
    assert_eq!(
        find_cycles(&awaited.map(|train| train.map(TrainId))),
        expected
    );
}

#[test]
fn a_start_is_exact_only_after_a_recent_frame() {
    let actual =
        [None, Some(1_000), Some(9_750)].map(|time_ms| Since::new(10_000, time_ms).is_exact);
    assert_eq!(actual, [false, false, true]);
}

#[test]
fn an_occupancy_is_ahead_only_beyond_a_clear_block() {
    let cases: [(&[Detection], &[usize]); 4] = [
        (&[Clear, Occupied, Occupied, Clear], &[]),
        (&[Occupied, Unknown, Occupied], &[]),
        (&[Unknown, Clear, Occupied], &[]),
        (
            &[Occupied, Clear, Unknown, Occupied, Clear, Occupied],
            &[3, 5],
        ),
    ];
    for (detections, expected) in cases {
        let actual = Vec::from_iter(iter_occupancies_ahead(detections.iter().copied()));
        assert_eq!(actual, expected, "detections={detections:?}");
    }
}

#[test]
fn a_failed_sensor_under_or_right_ahead_of_a_train_makes_its_front_uncertain() {
    // The detections, and the front's index, its greatest index and its certainty.
    let cases: [(&[Detection], _); 5] = [
        (&[Occupied, Unknown, Occupied, Clear], (2, 2, false)),
        (&[Occupied, Unknown, Unknown], (0, 1, false)),
        (&[Unknown, Occupied, Clear], (1, 1, false)),
        (&[Occupied, Occupied, Clear, Unknown], (1, 1, true)),
        (&[Clear, Clear], (0, 0, false)),
    ];
    for (detections, expected) in cases {
        let front = find_front(detections.iter().copied());
        let actual = (front.index, front.max_index, front.is_certain(Running, 0));
        assert_eq!(actual, expected, "detections={detections:?}");
    }
}

#[test]
fn a_permitted_train_that_does_not_advance_may_be_behind_its_foremost_occupancy() {
    let is_certain = |detections: [Detection; 3], state, duration_ms| {
        find_front(detections.into_iter()).is_certain(state, duration_ms)
    };
    assert!(!is_certain([Occupied, Occupied, Clear], Running, 60_000));
    assert!(is_certain([Occupied, Occupied, Clear], Running, 59_000));
    assert!(is_certain([Occupied, Occupied, Clear], Stopped, 60_000));
    assert!(is_certain([Clear, Occupied, Clear], Running, 60_000));
}

#[test]
fn an_unconfirmed_block_ends_no_authority() {
    let actual = classify_train(&[Occupied, Unknown, Unknown], 0, |reply| {
        (reply.authority[0].is_stopped, reply.unconfirmed_mask) = (true, 0b11);
        *reply = confirm_blocks(reply.clone());
    });
    assert_eq!(actual, (Running, Reason::Unknown { block: BlockId(2) }));
}
