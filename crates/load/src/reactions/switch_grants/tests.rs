use super::*;

const BLOCK: BlockId = BlockId(4);

fn create_tracker() -> SwitchGrantTracker {
    let mut tracker = SwitchGrantTracker::new();
    tracker.waits.measured_us = 0..100_000;
    tracker
}

fn hold_block(tracker: &mut SwitchGrantTracker, now: Micros, is_usable: bool, has_failure: bool) {
    let held = HeldSwitchBlock {
        block: BLOCK,
        segment: SegmentId(8),
        is_usable,
    };
    tracker.handle_reply(now, 1, &[held], |_| has_failure);
}

/// Returns `(offered, answered, max_ms)`.
fn summarize_waits(mut tracker: SwitchGrantTracker) -> (u64, u64, f64) {
    tracker.record_unfinished(90_000);
    let summary = tracker.waits.into_log().summarize(|_, _| true);
    (summary.offered, summary.answered, summary.max_ms)
}

#[test]
fn wait_omits_only_the_movement_after_the_grant() {
    for (movement_us, expected_ms) in [(12_000..42_000, 5.0), (9_000..42_000, 3.0), (0..1, 35.0)] {
        let mut tracker = create_tracker();
        tracker.begin_movement(movement_us.start, BLOCK);
        tracker.end_movement(movement_us.end, BLOCK);
        hold_block(&mut tracker, 10_000, false, false);
        assert_eq!(
            tracker.find_waiting_grant(BLOCK),
            Some((SegmentId(8), 10_000))
        );
        hold_block(&mut tracker, 45_000, true, false);
        // A later loss of the detection is a stop.
        hold_block(&mut tracker, 50_000, false, false);
        assert_eq!(tracker.find_waiting_grant(BLOCK), None);
        assert_eq!(summarize_waits(tracker), (1, 1, expected_ms));
    }
}

#[test]
fn missing_permission_counts_until_the_end_unless_a_switch_has_failed() {
    for (has_failure, expected) in [(false, (1, 0, 80.0)), (true, (0, 0, 0.0))] {
        let mut tracker = create_tracker();
        hold_block(&mut tracker, 10_000, false, false);
        hold_block(&mut tracker, 20_000, false, has_failure);
        assert_eq!(summarize_waits(tracker), expected);
    }
}
