use super::*;

const TRAIN: u32 = 3;
const PATH: [BlockId; 3] = [BlockId(0), BlockId(1), BlockId(2)];
const CAUSE: StopCause = StopCause::Occupancy(PATH[1]);

fn create_tracker(block: Option<BlockId>) -> StopTracker {
    let mut tracker = StopTracker::new();
    tracker.waits.measured_us = 0..9_000;
    tracker.begin_stop(Stop {
        train: TRAIN,
        block,
        cause: CAUSE,
        start_us: 1_000,
    });
    tracker
}

/// Returns `(offered, answered, max_ms)`.
fn summarize_waits(mut tracker: StopTracker) -> (u64, u64, f64) {
    tracker.record_unfinished(9_000);
    assert_eq!(tracker.ended_causes, [CAUSE]);
    let summary = tracker.waits.into_log().summarize(|_, _| true);
    (summary.offered, summary.answered, summary.max_ms)
}

#[test]
fn stop_ends_when_its_train_loses_the_block_or_everything() {
    for (block, expected_ms) in [(Some(PATH[1]), 3.0), (None, 4.0)] {
        let mut tracker = create_tracker(block);
        tracker.handle_permission(2_000, TRAIN + 1, &[]);
        for (now, length) in [(3_000, 2), (4_000, 1), (5_000, 0)] {
            tracker.handle_permission(now, TRAIN, &PATH[..length]);
        }
        assert_eq!(summarize_waits(tracker), (1, 1, expected_ms));
    }
}

#[test]
fn stop_without_an_effect_counts_until_the_end() {
    assert_eq!(summarize_waits(create_tracker(None)), (1, 0, 8.0));
}

#[test]
fn leaving_the_block_behind_is_no_effect() {
    let mut tracker = create_tracker(Some(PATH[1]));
    tracker.follow_trains(|_| Some(TRAIN));
    tracker.follow_trains(|_| None);
    tracker.handle_permission(2_000, TRAIN, &PATH[2..]);
    assert_eq!(summarize_waits(tracker), (1, 0, 8.0));
}
