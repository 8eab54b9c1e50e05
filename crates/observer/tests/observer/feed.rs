//! The feed of changes, on a log that ends or grows.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use anyhow::{Result, bail};
use vumara_authority::SensorState;
use vumara_observer::audit::{FeedChange, FeedLine, FeedStart};
use vumara_observer::log::list_segments;

use crate::chain::{Chain, assert_error, get_time_ms, list_inputs};

/// Calls `change_log` when the feed first waits, and returns the lines up to its second wait.
fn collect_lines(chain: &Chain, start: FeedStart, change_log: impl Fn()) -> Vec<FeedLine> {
    let (mut lines, has_waited) = (Vec::new(), Cell::new(false));
    let wait = |_: Duration, _| -> Result<()> {
        if has_waited.replace(true) {
            bail!("the feed has waited twice");
        }
        change_log();
        Ok(())
    };
    let visit = |line: &FeedLine| {
        lines.push(line.clone());
        Ok(())
    };
    let result = chain.open_log().unwrap().follow_changes(start, visit, wait);
    assert_error(result, "waited twice");
    lines
}

#[test]
fn a_resumed_feed_has_the_report_of_a_sensor_that_a_reset_omitted() {
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, |height| {
        let mut inputs = list_inputs(height);
        inputs.retain(|input| input.header.device.0 != 4 || !(4..25).contains(&height));
        inputs
    });
    let list_occupancies = |lines: Vec<FeedLine>| {
        Vec::from_iter(lines.into_iter().filter_map(|line| match line.change {
            FeedChange::Occupancy { block, state } => Some((line.height, block, state)),
            _ => None,
        }))
    };
    drop(chain.write_log(&[(0, 20)]));
    let reset = list_occupancies(collect_lines(&chain, FeedStart::End, || {}));
    assert!(
        reset.len() == 7 && reset.iter().all(|it| it.1 != "B4"),
        "{reset:?}"
    );
    drop(chain.write_log(&[(0, 30)]));
    let resumed = list_occupancies(collect_lines(&chain, FeedStart::Height(21), || {}));
    assert_eq!(resumed, [(25, "B4".to_owned(), SensorState::Clear)]);
}

#[test]
fn the_feed_reports_a_sensor_that_falls_silent_and_its_return() {
    // The second chain has all batches within one second, so only the progress line reveals the expiry.
    for (step_ms, last_height) in [(1_000, 30), (0, 24)] {
        let mut chain = Chain::create();
        let get_label_ms = |height: u64| get_time_ms(0) + step_ms * height;
        chain.build_batches(get_label_ms, |height| {
            let mut inputs = list_inputs(height);
            inputs.retain(|input| input.header.device.0 != 4 || !(4..25).contains(&height));
            inputs
        });
        drop(chain.write_log(&[(0, last_height)]));
        let lines = collect_lines(&chain, FeedStart::Height(1), || {}).into_iter();
        let states = Vec::from_iter(lines.filter_map(|line| match line.change {
            FeedChange::Occupancy { block, state } if block == "B4" => Some(Some(state)),
            FeedChange::Silent { block } => {
                assert_eq!(block, "B4");
                Some(None)
            }
            _ => None,
        }));
        let expected = [Some(SensorState::Clear), None, Some(SensorState::Clear)];
        assert_eq!(states, expected[..2 + usize::from(last_height >= 25)]);
    }
}

#[test]
fn the_feed_reports_a_fenced_sensor_that_falls_silent() {
    let mut chain = Chain::create();
    chain.recovery_height = Some(2);
    chain.build_batches(get_time_ms, |height| {
        let mut inputs = list_inputs(height);
        inputs.retain(|input| input.header.device.0 != 4 || height < 10);
        inputs
    });
    drop(chain.write_log(&[(2, 30)]));
    // The second reader resumes after the sensor's last report.
    for (first_height, expected_height) in [(3, 18), (12, 20)] {
        let lines = collect_lines(&chain, FeedStart::Height(first_height), || {}).into_iter();
        let expiries = Vec::from_iter(lines.filter_map(|line| match line.change {
            FeedChange::Silent { block } => Some((line.height, block)),
            _ => None,
        }));
        assert_eq!(expiries, [(expected_height, "B4".to_owned())]);
    }
}

#[test]
fn the_feed_continues_after_an_incomplete_record_or_its_file_is_replaced() {
    for is_mirror in [false, true] {
        let chain = Chain::create();
        drop(chain.write_log(&[(0, 12)]));
        let path = list_segments(&chain.log_directory).unwrap().remove(0).path;
        let mut bytes = fs::read(&path).unwrap();
        bytes.truncate(bytes.len() - 20);
        fs::write(&path, &bytes).unwrap();
        let lines = collect_lines(&chain, FeedStart::End, || {
            if is_mirror {
                fs::remove_file(&path).unwrap();
                fs::write(&path, &bytes).unwrap();
            }
            // The restarted observer gets another run than the incomplete one.
            let mut writer = chain.write_log(&[]);
            writer.append_run(&chain.create_run(11..=20)).unwrap();
        });
        assert_eq!(lines.last().unwrap().height, 20, "is_mirror={is_mirror}");
    }
}
