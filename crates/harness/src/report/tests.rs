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
