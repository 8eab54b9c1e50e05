use super::*;

/// Returns `(answered, max_ms)` for one train whose permission changes at these times.
fn measure_stop(changes: &[(Micros, bool)]) -> (u64, f64) {
    let mut tracker = StopAllTracker::new(1);
    tracker.waits.measured_us = 0..9_000;
    tracker.intervals_us.push_back(1_000..6_000);
    for &(now, is_permitted) in changes {
        tracker.handle_permission(now, 0, is_permitted);
    }
    tracker.end_intervals(9_000);
    let summary = tracker.waits.into_log().summarize(|_, _| true);
    assert_eq!(summary.offered, 1);
    (summary.answered, summary.max_ms)
}

#[test]
fn wait_ends_at_the_last_loss_of_permission_before_the_lift() {
    let changes = [(0, true), (2_000, false), (3_000, false), (7_000, true)];
    assert_eq!(measure_stop(&changes), (1, 1.0));
    assert_eq!(measure_stop(&[(2_000, true), (4_000, false)]), (1, 3.0));
    assert_eq!(measure_stop(&[]), (1, 0.0));
}

#[test]
fn train_with_a_permission_at_the_lift_is_unanswered() {
    assert_eq!(measure_stop(&[(0, true), (7_000, false)]), (0, 5.0));
}
