//! Queries by time, in logs whose batch times were wrong.

use std::time::{Duration, Instant};

use vumara_authority::BlockId;
use vumara_observer::audit::Interval;
use vumara_observer::log::Receipt;

use crate::chain::{Chain, LAST_HEIGHT, UNLIMITED, assert_error, get_time_ms, list_inputs};

const HOUR_MS: i64 = 3_600_000;

/// How the observer received the batches with wrong labels.
#[derive(Clone, Copy, Debug)]
enum Witness {
    CorrectClock,
    SameWrongClock,
    Backlog,
}

/// Writes a log whose labels are off by `offset_ms` at `heights`. The true time is `get_time_ms`.
fn write_log(offset_ms: i64, heights: std::ops::RangeInclusive<u64>, witness: Witness) -> Chain {
    let get_label = |height| {
        get_time_ms(height).strict_add_signed(offset_ms * i64::from(heights.contains(&height)))
    };
    let mut chain = Chain::create();
    chain.build_batches(get_label, list_inputs);
    let (mut writer, started_at) = (chain.open_writer(UNLIMITED), Instant::now());
    for height in 1..=LAST_HEIGHT {
        let receipt = Receipt {
            unix_time_ms: match witness {
                Witness::CorrectClock => get_time_ms(height),
                Witness::SameWrongClock => get_label(height),
                Witness::Backlog => {
                    get_time_ms(height) + 10 * HOUR_MS as u64 * u64::from(heights.contains(&height))
                }
            },
            instant: started_at + Duration::from_secs(height),
            is_backlog: matches!(witness, Witness::Backlog) && heights.contains(&height),
        };
        let run = chain.create_run(height..=height);
        writer.record_receipt(&run, receipt).unwrap();
        writer.append_run(&run).unwrap();
        if height == 17 {
            chain.start_segment(&mut writer, height);
            drop(writer);
            writer = chain.open_writer(UNLIMITED);
        }
    }
    assert!(!writer.position().are_labels_disputed);
    chain
}

#[test]
fn a_time_names_the_batch_of_that_instant_or_is_refused() {
    use Witness::*;
    for (offset_ms, heights, witness) in [
        (HOUR_MS, 1..=20, CorrectClock),
        (HOUR_MS, 1..=20, SameWrongClock),
        (HOUR_MS, 8..=20, CorrectClock),
        (HOUR_MS, 8..=20, SameWrongClock),
        (HOUR_MS, 8..=20, Backlog),
        (5_000, 8..=20, SameWrongClock),
        (-5_000, 1..=20, CorrectClock),
        (-HOUR_MS, 8..=20, CorrectClock),
    ] {
        let case = format!("offset_ms={offset_ms} heights={heights:?} witness={witness:?}");
        let chain = write_log(offset_ms, heights.clone(), witness);
        let log = chain.open_log().unwrap();
        for height in 1..LAST_HEIGHT {
            let found = log.find_holder(BlockId(2), Some(get_time_ms(height)));
            // The last trusted batch was followed by another at an unknown time.
            let is_disputed = heights.contains(&height) || heights.contains(&(height + 1));
            let expected = (!is_disputed).then_some(height);
            assert_eq!(
                found.ok().map(|report| report.batch.height),
                expected,
                "{case}"
            );
        }
        assert!(
            offset_ms < 0
                || log
                    .find_holder(BlockId(2), Some(chain.batches[9].id().time_ms))
                    .is_err(),
            "{case}"
        );
        let report = log.find_holder_at_height(BlockId(2), 10).unwrap();
        assert_eq!((report.batch.height, report.is_time_disputed), (10, true));
        let count_omissions = |from_ms, to_ms| {
            let interval = Interval {
                from_ms,
                to_ms,
                ..Interval::ALL
            };
            log.replay(interval, |_| Ok(())).unwrap().omissions.len()
        };
        assert_eq!(
            count_omissions(get_time_ms(10), get_time_ms(25)),
            1,
            "{case}"
        );
        assert_eq!(count_omissions(0, get_time_ms(25)), 0, "{case}");
        assert_eq!(
            count_omissions(get_time_ms(22), get_time_ms(25)),
            0,
            "{case}"
        );
    }
}

#[test]
fn a_step_backwards_without_the_labels_file_is_refused() {
    let chain = write_log(HOUR_MS, 1..=20, Witness::CorrectClock);
    std::fs::remove_file(chain.log_directory.join("0000000000.labels")).unwrap();
    assert_error(chain.verify_log(), "steps back");
}
