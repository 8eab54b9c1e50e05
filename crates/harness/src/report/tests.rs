use vumara_load::{SLOT_US, WaitSlot};

use super::*;

#[test]
fn the_timeline_of_a_day_counts_every_slot_once() {
    const SECOND_COUNT: u64 = 86_400;
    let start_us = SECOND_US + SLOT_US / 2;
    let mut load = LoadResult {
        start_us,
        end_us: start_us + SECOND_COUNT * SECOND_US + SLOT_US,
        ..LoadResult::default()
    };
    let slot = WaitSlot {
        offered: 1,
        ..WaitSlot::default()
    };
    let slot_starts_us = (SECOND_US..load.end_us).step_by(SLOT_US as usize);
    load.requests.slots = slot_starts_us
        .map(|time_us| (time_us, slot.clone()))
        .collect();

    let timeline = build_timeline(&load);
    let counts = Vec::from_iter(timeline.iter().map(|entry| entry.requests.offered));
    let mut expected = vec![SECOND_US / SLOT_US; SECOND_COUNT as usize];
    expected[0] += 1;
    expected[SECOND_COUNT as usize - 1] += 1;
    assert!(counts == expected);
}

/// Each slot is its start and its longest wait in milliseconds, and whether it was answered.
fn build_report(slots: &[(u64, u64, bool)], outages: &[Outage]) -> Report {
    let mut load = LoadResult {
        end_us: 10 * SECOND_US,
        ..LoadResult::default()
    };
    for &(start_ms, wait_ms, is_answered) in slots {
        let slot = WaitSlot {
            offered: 1,
            answered: is_answered.into(),
            max_wait_us: wait_ms * 1_000,
            last_completion_us: (start_ms + wait_ms) * 1_000,
            ..WaitSlot::default()
        };
        load.requests.slots.insert(start_ms * 1_000, slot);
    }
    Report::new(&load, outages)
}

const SHORT_OUTAGE: Outage = Outage {
    start_us: 2_000_000,
    heal_us: Some(2_010_000),
    end_us: Some(3_010_000),
};

#[test]
fn long_waits_do_not_lengthen_an_exclusion() {
    let slots = [
        (1_000, 900, true),
        (1_900, 7_500, true),
        (2_950, 7_000, true),
        (3_000, 6_000, true),
    ];
    let report = build_report(&slots, &[SHORT_OUTAGE]);
    assert_eq!(report.requests.inputs.excluded, 2);
    assert_eq!(report.requests.inputs.waits.max_ms, 6_940.0);
    assert!(!report.deadline_met);
}

#[test]
fn a_missed_deadline_has_its_own_exit_code() {
    let get_exit_code = |slot| build_report(&[slot], &[]).get_exit_code();
    assert_eq!(get_exit_code((0, 1_000, true)), ExitCode::SUCCESS);
    assert_eq!(get_exit_code((0, 1_001, true)), ExitCode::from(3));
    assert_eq!(get_exit_code((0, 14_000, false)), ExitCode::FAILURE);
}

#[test]
fn a_wait_that_overlaps_an_outage_counts_with_its_longest_part_outside() {
    for (slot, expected_ms) in [
        ((1_900, 13_100, false), 11_990.0),
        ((1_900, 3_000, true), 1_890.0),
        ((500, 1_600, true), 1_500.0),
        ((2_000, 1_000, true), 0.0),
    ] {
        let report = build_report(&[slot], &[SHORT_OUTAGE]);
        assert_eq!(report.requests.inputs.waits.max_ms, expected_ms);
        assert_eq!(report.deadline_met, expected_ms <= DEADLINE_MS);
    }
}

#[test]
fn the_longest_wait_without_allowances_counts_from_the_heal() {
    let report = build_report(&[(1_950, 1_800, true)], &[SHORT_OUTAGE]);
    assert_eq!(report.requests.inputs.waits.max_ms, 740.0);
    assert_eq!(report.max_wait_without_allowances_ms, 1_740.0);
}

#[test]
fn an_unanswered_input_is_a_violation_unless_the_drain_ends_in_an_outage() {
    let count_violations = |outages| {
        build_report(&[(1_000, 14_000, false)], outages)
            .violations
            .len()
    };
    assert_eq!(count_violations(&[]), 1);
    assert_eq!(count_violations(&[SHORT_OUTAGE]), 1);
    let unhealed = [Outage {
        heal_us: None,
        end_us: None,
        ..SHORT_OUTAGE
    }];
    assert_eq!(count_violations(&unhealed), 0);
}
