use super::*;

#[test]
fn newer_answer_ends_older_waits_and_unanswered_inputs_count_until_the_end() {
    let (mut recorder, mut pending) = (WaitRecorder::new(), PendingWaits::default());
    recorder.measured_us.start = 1_000_000;
    for scheduled_us in [900_000, 1_000_000, 3_010_000, 5_000_000] {
        recorder.begin_wait(&mut pending, scheduled_us);
    }
    recorder.end_waits(3_012_345, &mut pending, Ticket::OPEN);
    assert_eq!(pending.get_scheduled_time(Ticket(3)), Some(3_010_000));
    recorder.end_waits(3_012_345, &mut pending, Ticket(3));
    recorder.compact_slots(3_012_345);
    assert_eq!(recorder.take_live_waits().offered, 3);
    assert_eq!(recorder.pending_count, 1);

    let log = recorder.finish(5_700_000, [&pending].into_iter());
    let slots: Vec<_> = (log.slots.iter())
        .map(|(&start_us, slot)| {
            (
                start_us,
                slot.answered,
                slot.max_wait_us,
                slot.last_completion_us,
            )
        })
        .collect();
    let expected = [
        (1_000_000, 1, 2_012_345, 3_012_345),
        (3_000_000, 1, 2_345, 3_012_345),
        (5_000_000, 0, 700_000, 5_700_000),
    ];
    assert_eq!(slots, expected);
    let summary = log.summarize(|start_us, _| start_us > 1_000_000);
    assert_eq!(
        (summary.offered, summary.answered, summary.max_ms),
        (2, 1, 700.0)
    );
}

#[test]
fn merged_percentiles_are_at_most_one_percent_above_the_exact_ones() {
    let mut merged = WaitLog::default();
    for thread_index in 0..4 {
        let (mut recorder, mut pending) = (WaitRecorder::new(), PendingWaits::default());
        recorder.measured_us.start = 0;
        for index in 1..=25_000 {
            recorder.begin_wait(&mut pending, 10 * index);
            recorder.end_waits(14 * index - thread_index, &mut pending, Ticket(index));
        }
        let serialized = serde_json::to_string(&recorder.finish(0, [].into_iter())).unwrap();
        merged.merge(&serde_json::from_str(&serialized).unwrap());
    }
    let summary = merged.summarize(|_, _| true);
    assert_eq!((summary.offered, summary.max_ms), (100_000, 100.0));
    for (actual_ms, exact_ms) in [
        (summary.p50_ms, 50.0),
        (summary.p99_ms, 99.0),
        (summary.p999_ms, 99.9),
    ] {
        assert!(
            (exact_ms..=1.01 * exact_ms).contains(&actual_ms),
            "actual_ms={actual_ms}"
        );
    }
}

#[test]
fn waits_that_an_outage_made_long_are_recorded_at_the_end() {
    let (mut recorder, mut pending) = (WaitRecorder::new(), PendingWaits::default());
    recorder.measured_us.start = 2_000_000;
    for period_index in 0..5 {
        recorder.begin_wait(&mut pending, period_index * 2_000_000);
    }
    recorder.end_waits(9_000_000, &mut pending, Ticket(5));
    assert!(recorder.recent_slots.is_empty());
    let summary = recorder.into_log().summarize(|_, _| true);
    assert_eq!(
        (summary.offered, summary.answered, summary.max_ms),
        (4, 4, 7_000.0)
    );
}
