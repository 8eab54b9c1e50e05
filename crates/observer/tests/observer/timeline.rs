//! Queries by time, against a plain scan of random logs with pauses, clock steps and gaps.

use std::time::{Duration, Instant};

use vumara_authority::BlockId;
use vumara_consensus::timing::{FIRST_TICK, MAX_OPEN_TICKS};
use vumara_observer::audit::{AuditLog, EventFilter, Interval};
use vumara_observer::log::Receipt;

use crate::chain::{Chain, UNLIMITED, get_time_ms, list_inputs};

const BATCH_COUNT: u64 = 160;
const TICKS_PER_BATCH: u64 = 8;
const BATCH_INTERVAL_MS: u64 = 250;
/// The tolerance, and the clock's error.
const MAX_ERROR_MS: u64 = 2_000 + 700;

struct Random(u64);

impl Random {
    fn choose_below(&mut self, limit: u64) -> u64 {
        self.0 = (self.0.wrapping_mul(6_364_136_223_846_793_005)).wrapping_add(1);
        (self.0 >> 33) % limit
    }
}

/// Returns each batch's label, and the true time of its decision.
fn generate_times(random: &mut Random) -> Vec<(u64, u64)> {
    let (mut times, mut now_ms, mut clock_error_ms) = (Vec::new(), get_time_ms(0), 0);
    while times.len() < BATCH_COUNT as usize {
        for _ in 0..10 + random.choose_below(40) {
            now_ms += BATCH_INTERVAL_MS;
            times.push((now_ms - clock_error_ms, now_ms));
        }
        if random.choose_below(3) == 0 {
            clock_error_ms = random.choose_below(700);
            continue;
        }
        // Each open tick is labelled by the replicas that paused, or by those that did not.
        let pause_ms = 500 + random.choose_below(12_000);
        for _ in 0..MAX_OPEN_TICKS / TICKS_PER_BATCH {
            now_ms += BATCH_INTERVAL_MS;
            let label_ms = now_ms + pause_ms * random.choose_below(2);
            times.push((label_ms - clock_error_ms, now_ms + pause_ms));
        }
        now_ms += pause_ms;
    }
    times.truncate(BATCH_COUNT as usize);
    times
}

fn build_chain(labels_ms: impl Iterator<Item = u64>) -> Chain {
    let mut chain = Chain::create();
    let ticks = (FIRST_TICK..).step_by(TICKS_PER_BATCH as usize);
    chain.build_stamped_batches(ticks.zip(labels_ms), list_inputs);
    chain
}

/// Records the batches as an observer with a correct clock does.
fn write_log(chain: &Chain, times: &[(u64, u64)], random: &mut Random) {
    let (mut writer, started_at) = (chain.open_writer(UNLIMITED), Instant::now());
    while writer.last_batch().height < BATCH_COUNT {
        let first_height = writer.last_batch().height + 1;
        let last_height = BATCH_COUNT.min(first_height + 7 + 8 * random.choose_below(2));
        let unix_time_ms = times[last_height as usize - 1].1 + 100;
        let receipt = Receipt {
            unix_time_ms,
            instant: started_at + Duration::from_millis(unix_time_ms - get_time_ms(0)),
            is_backlog: false,
        };
        let run = chain.create_run(first_height..=last_height);
        writer.record_receipt(&run, receipt).unwrap();
        writer.append_run(&run).unwrap();
        match random.choose_below(12) {
            0..4 => chain.start_segment(&mut writer, last_height),
            4 if last_height + 16 < BATCH_COUNT => {
                chain.start_segment(&mut writer, last_height + 8)
            }
            _ => {}
        }
    }
}

/// Returns the heights of the exported events, unless the export is incomplete.
fn export_heights(log: &AuditLog, from_ms: u64, to_ms: u64) -> Option<Vec<u64>> {
    let interval = Interval {
        from_ms,
        to_ms,
        ..Interval::ALL
    };
    let filter = EventFilter {
        has_all_reports: true,
        ..Default::default()
    };
    let mut heights = Vec::new();
    let summary = log.export_events(interval, filter, |event| {
        heights.push(event.height);
        Ok(())
    });
    heights.dedup();
    summary.unwrap().omissions.is_empty().then_some(heights)
}

#[test]
fn a_query_by_time_agrees_with_a_plain_scan_or_is_refused() {
    let (mut export_count, mut holder_count) = (0, 0);
    for seed in 0..16 {
        let random = &mut Random(seed);
        let times = generate_times(random);
        let chain = build_chain(times.iter().map(|time| time.0));
        write_log(&chain, &times, random);
        let (log, summary) = (chain.open_log().unwrap(), chain.verify_log().unwrap());
        let is_missing = |height| {
            (summary.gaps.iter()).any(|gap| (gap.first_height..=gap.last_height).contains(&height))
        };
        let is_disputed = |height| {
            (summary.disputed_labels.iter()).any(|range| {
                range.after.height < height && range.before.is_none_or(|end| height < end.height)
            })
        };
        for _ in 0..40 {
            let from_ms = times[0].1 + random.choose_below(times[times.len() - 1].1 - times[0].1);
            let to_ms = from_ms + random.choose_below(15_000);
            let case = format!("seed={seed} from_ms={from_ms} to_ms={to_ms}");
            if let Some(heights) = export_heights(&log, from_ms, to_ms) {
                export_count += 1;
                for (height, &(label_ms, true_ms)) in (1..).zip(&times) {
                    let is_exported = heights.contains(&height);
                    let is_inside =
                        (from_ms + MAX_ERROR_MS..=to_ms - MAX_ERROR_MS).contains(&true_ms);
                    let is_near =
                        (from_ms - MAX_ERROR_MS..=to_ms + MAX_ERROR_MS).contains(&true_ms);
                    assert!(
                        if is_exported { is_near } else { !is_inside },
                        "{case} height={height}"
                    );
                    if !is_disputed(height) && !is_missing(height) {
                        let expected = (from_ms..=to_ms).contains(&label_ms);
                        assert_eq!(is_exported, expected, "{case} height={height}");
                    }
                }
            }
            if let Ok(report) = log.find_holder(BlockId(2), Some(from_ms)) {
                holder_count += 1;
                let index = report.batch.height as usize - 1;
                assert!(times[index].1 <= from_ms + MAX_ERROR_MS, "{case}");
                assert!(times[index + 1].1 > from_ms, "{case}");
            }
        }
    }
    assert!(
        export_count > 150 && holder_count > 250,
        "{export_count} {holder_count}"
    );
}

/// Writes a log whose label at each height is `get_offset_ms(height)` above that of a cluster that
/// never pauses. Also returns the label by height.
fn write_shifted_log(
    ticks_per_batch: usize,
    get_offset_ms: fn(u64) -> u64,
) -> (Chain, impl Fn(u64) -> u64) {
    let get_label = move |height| get_time_ms(0) + height * 16 + get_offset_ms(height);
    let (mut chain, ticks) = (Chain::create(), (FIRST_TICK..).step_by(ticks_per_batch));
    chain.build_stamped_batches(ticks.zip((1..=40).map(get_label)), list_inputs);
    let run = chain.create_run(1..=40);
    chain.open_writer(UNLIMITED).append_run(&run).unwrap();
    (chain, get_label)
}

/// Asserts that every kind of query answers for `time_ms`, or that none does.
#[track_caller]
fn assert_answered(log: &AuditLog, time_ms: u64, is_answered: bool) {
    let answers = [
        log.find_holder(BlockId(2), Some(time_ms)).is_ok(),
        export_heights(log, time_ms + 1, u64::MAX).is_some(),
        export_heights(log, 0, time_ms).is_some(),
    ];
    assert_eq!(answers, [is_answered; 3], "time_ms={time_ms}");
}

#[test]
fn refuses_a_time_within_consecutive_short_pauses() {
    // Heights 17 to 20 are open during both pauses, and height 21 is labelled between them.
    let (chain, get_label) = write_shifted_log(8, |height| match height {
        ..=20 => 0,
        21 => 1_800,
        _ => 3_600,
    });
    let log = chain.open_log().unwrap();
    assert_answered(&log, get_label(12), true);
    for time_ms in [get_label(18), get_label(20), get_label(22) - 2_001] {
        assert_answered(&log, time_ms, false);
    }
    assert_answered(&log, get_label(22), true);
}

#[test]
fn a_label_from_an_earlier_tick_does_not_date_the_decision_of_open_batches() {
    // A tick with under 5 sets repeats the previous tick's label, so that of height 21 can be from
    // the tick after height 20. Height 19 can have been open then.
    let (chain, get_label) = write_shifted_log(20, |height| 8_000 * u64::from(height > 21));
    let log = chain.open_log().unwrap();
    assert_answered(&log, get_label(18), true);
    assert_answered(&log, get_label(19), false);
}

#[test]
fn verifies_a_log_whose_dispute_begins_after_the_step_of_a_pause() {
    // Height 21 is labelled after a pause of 2.5 s, and height 22 before it.
    let get_label = |height| {
        let pause_ms = 2_500 * u64::from(height == 21 || height > 22);
        get_time_ms(0) + height * 10 + pause_ms
    };
    let chain = build_chain((1..=40).map(get_label));
    let mut writer = chain.open_writer(UNLIMITED);
    for heights in [1..=16, 17..=24, 25..=40] {
        let receipt = Receipt {
            unix_time_ms: get_label(*heights.end()),
            instant: Instant::now(),
            is_backlog: false,
        };
        let run = chain.create_run(heights);
        writer.record_receipt(&run, receipt).unwrap();
        writer.append_run(&run).unwrap();
    }
    let disputed = chain.verify_log().unwrap().disputed_labels;
    assert_eq!(
        Vec::from_iter(disputed.iter().map(|it| it.after.height)),
        [20]
    );

    // An earlier release wrote this.
    let encode_label = |height| serde_json::json!({"height": height, "time_ms": get_label(height)});
    let record = serde_json::json!({
        "disputed": [{"after": encode_label(22), "before": encode_label(24)}],
        "forward_jumps": [[encode_label(22), 2_510]],
    });
    std::fs::write(
        chain.log_directory.join("0000000000.labels"),
        record.to_string(),
    )
    .unwrap();
    assert_eq!(chain.verify_log().unwrap().batch_count, 40);
    let log = chain.open_log().unwrap();
    for (height, is_answered) in [(10, true), (19, false), (22, false), (30, true)] {
        let report = log.find_holder(BlockId(2), Some(get_label(height)));
        assert_eq!(
            report.ok().map(|it| it.batch.height),
            is_answered.then_some(height)
        );
    }
}

/// Writes 40 batches with 16 ms per tick, of version 2 up to `last_old_height`, and `pause_ms` after
/// height 20. Also returns the label by height.
fn write_upgraded_log(
    ticks_per_batch: u64,
    last_old_height: u64,
    pause_ms: u64,
) -> (Chain, impl Fn(u64) -> u64) {
    let get_label = move |height| {
        get_time_ms(0) + height * ticks_per_batch * 16 + pause_ms * u64::from(height > 20)
    };
    let mut chain = Chain::create();
    chain.last_version_2_height = last_old_height;
    let stamps = (1..=40).map(|height| (FIRST_TICK + height * ticks_per_batch, get_label(height)));
    chain.build_stamped_batches(stamps, list_inputs);
    chain.write_log(&[(0, 40)]);
    (chain, get_label)
}

#[test]
fn a_pause_under_version_2_covers_128_ticks() {
    for (last_old_height, first_refused_height) in [(40, 12), (20, 12), (19, 12), (2, 18)] {
        let (chain, get_label) = write_upgraded_log(16, last_old_height, 8_000);
        let log = chain.open_log().unwrap();
        assert_answered(&log, get_label(first_refused_height - 1), true);
        assert_answered(&log, get_label(first_refused_height), false);
        // Height 20 can have been open until 2 s after the label of height 22.
        assert_answered(&log, get_label(23), true);
    }
}

#[test]
fn the_longest_ticks_of_version_2_are_no_pause() {
    for ticks_per_batch in [16, 50, 64] {
        let (chain, get_label) = write_upgraded_log(ticks_per_batch, 20, 0);
        let log = chain.open_log().unwrap();
        (2..30).for_each(|height| assert_answered(&log, get_label(height), true));
    }
}
