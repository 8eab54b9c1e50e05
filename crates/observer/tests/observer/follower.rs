//! A running observer, with faulty replicas among its sources.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde_json::json;

use vumara_authority::{Encoding, Request, SegmentId, SensorState};
use vumara_protocol::{Input, InputKind};

use crate::chain::{
    BLOCK_COUNT, Chain, LAST_HEIGHT, UNLIMITED, create_input, get_time_ms, list_inputs,
};
use crate::mock::Behaviour::*;
use crate::mock::{Observer, start_replicas};

#[test]
fn records_the_true_chain_if_one_replica_serves_it() {
    let script = start_replicas([
        Correct,
        ForgesAncestor,
        Hangs,
        ForgesFinalization,
        Closes,
        SendsNotarization,
        ForgesSnapshot,
    ]);
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    observer.wait_for_state(|state| {
        (0..7).all(|index| {
            let count = state["replicas"][index]["invalid_response_count"].as_u64();
            count.is_some_and(|count| (count > 0) == [1, 3, 5].contains(&index))
        })
    });
    observer.stop();
    let chain = &script.read().chain;
    let summary = chain.verify_log().unwrap();
    assert_eq!(
        (summary.batch_count, summary.last_batch),
        (LAST_HEIGHT, chain.batches[29].id())
    );
}

#[test]
fn starts_from_a_certified_checkpoint_resumes_and_reports_a_gap() {
    let script = start_replicas([
        ForgesSnapshot,
        ForgesSnapshot,
        Hangs,
        Closes,
        Correct,
        Correct,
        Correct,
    ]);
    // The retained, checkpoint and final heights during each run of the observer.
    for (heights, expected_gap_count) in [((5, 10, 14), 0), ((15, 10, 18), 0), ((21, 25, 30), 1)] {
        {
            let script = &mut *script.write();
            (
                script.retained_height,
                script.checkpoint_height,
                script.final_height,
            ) = heights;
        }
        let observer = Observer::start(&script);
        let state = observer.wait_for_height(heights.2);
        assert_eq!(
            state["audit"]["gap_count"], expected_gap_count,
            "heights={heights:?}"
        );
        observer.stop();
    }
    let summary = script.read().chain.verify_log().unwrap();
    assert_eq!(
        (summary.first_batch.height, summary.batch_count),
        (10, 8 + 5)
    );
    assert_eq!(
        (summary.gaps[0].first_height, summary.gaps[0].last_height),
        (19, 25)
    );
}

#[test]
fn the_first_scrape_has_the_height_and_gaps_of_the_log() {
    let script = start_replicas([Correct; 7]);
    drop(script.read().chain.write_log(&[(4, 8), (15, LAST_HEIGHT)]));
    let observer = Observer::start(&script);
    let metrics = observer.send_request("GET /metrics", "localhost");
    for expected in ["vumara_observer_gaps 1\n", "vumara_observer_height 30\n"] {
        assert!(metrics.contains(expected), "{metrics}");
    }
    observer.stop();
}

#[test]
fn abandons_a_pruned_snapshot_for_a_current_one() {
    let script = start_replicas([Correct; 7]);
    script.write().retained_height = 2;
    script.write().checkpoint_height = 1;
    script.write().is_snapshot_pruned = true;
    let observer = Observer::start(&script);
    observer.wait_for_state(|_| script.read().has_refused_manifest.load(Ordering::Relaxed));
    // Each snapshot is pruned sooner than a transfer times out.
    let has_started = (2..LAST_HEIGHT).any(|height| {
        script.write().checkpoint_height = height;
        script.write().is_snapshot_pruned = false;
        std::thread::sleep(Duration::from_secs(1));
        observer.fetch_json("/api/state")["railway"]["height"].is_u64()
    });
    assert!(has_started);
    observer.wait_for_height(LAST_HEIGHT);
    observer.stop();
}

#[test]
fn continues_in_a_new_epoch_when_the_cluster_file_changes() {
    let script = start_replicas([Correct; 7]);
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    script.write().final_height = 6;
    script.write().chain.set_epoch(1);
    observer.wait_for_state(|state| state["epoch"] == 1 && state["railway"]["height"] == 6);
    observer.stop();
    let chain = &mut script.write().chain;
    for (epoch, batch_count) in [(1, 6), (0, LAST_HEIGHT)] {
        chain.set_epoch(epoch);
        let summary = chain.verify_log().unwrap();
        assert_eq!(summary.batch_count, batch_count);
        assert!(summary.other_epoch_segment_count > 0);
    }
}

#[test]
fn serves_only_reads_under_allowed_host_names() {
    let script = start_replicas([Correct; 7]);
    script.write().final_height = 14;
    let observer = Observer::start(&script);
    let state = observer.wait_for_height(14);
    let expected = json!({ "kind": "closure", "id": 9, "serial": "0.0", "owner": 0, "reason": null, "first_block": 2, "block_count": 1, "track": {"state": "held", "block": 2} });
    assert_eq!(state["railway"]["restrictions"], json!([expected]));
    let reason = &observer.fetch_json("/api/trains/1")["chain"][0]["reason"];
    assert_eq!(
        reason,
        &json!({ "kind": "closed", "block": 2, "restriction": 9 })
    );
    let cases = [
        ("GET /", "127.0.0.1:9", 200),
        ("GET /", "[::1]:9", 200),
        ("HEAD /main.js", "Control.Example", 200),
        ("GET /api/state", "localhost.example:9", 403),
        ("GET /api/state", "127.0.0.1.example", 403),
        ("GET /api/state", "", 403),
        ("POST /api/state", "localhost", 405),
        ("GET /../cluster.toml", "localhost", 404),
        ("GET /api/trains/2", "localhost", 404),
        ("GET /api/blocks/8", "localhost", 404),
        // The scripted batch times are years old.
        ("GET /readyz", "localhost", 503),
    ];
    for (request_line, host, status) in cases {
        let response = observer.send_request(request_line, host);
        assert!(
            response.starts_with(&format!("HTTP/1.1 {status} ")),
            "{request_line} {host}: {response}"
        );
        assert!(response.contains("content-security-policy: default-src 'none'"));
    }
    observer.stop();
}

#[test]
fn saves_the_evidence_of_a_fork_and_follows_no_second_history() {
    // The other history is ahead of the log, or has only a checkpoint within it.
    for final_height in [LAST_HEIGHT, 12] {
        let script = start_replicas([Correct; 7]);
        script.write().final_height = 20;
        let observer = Observer::start(&script);
        observer.wait_for_height(20);
        let metrics = observer.send_request("GET /metrics", "localhost");
        assert!(metrics.contains("vumara_observer_forked 0\n"), "{metrics}");
        observer.wait_for_state(|_| {
            observer
                .send_request("GET /metrics", "localhost")
                .contains("active_sensors 8\n")
        });
        let words = include_str!("../../../../deploy/alerts.yml")
            .split(|character: char| !character.is_alphanumeric() && character != '_');
        for name in words.filter(|word| word.starts_with("vumara_observer_")) {
            observer.wait_for_state(|_| {
                observer
                    .send_request("GET /metrics", "localhost")
                    .contains(&format!("\n{name} "))
            });
        }
        observer.stop();
        let recorded = script.read().chain.batches[19].id();
        script.write().chain.build_batches(
            |height| get_time_ms(height) + u64::from(height > 5),
            list_inputs,
        );
        script.write().final_height = final_height;
        // The alarm survives a restart.
        for _ in 0..2 {
            let observer = Observer::start(&script);
            observer.wait_for_state(|state| {
                state["error"]
                    .as_str()
                    .is_some_and(|error| error.contains("forked"))
            });
            assert!(
                observer
                    .send_request("GET /metrics", "localhost")
                    .contains("vumara_observer_forked 1\n")
            );
            observer.stop();
        }
        let chain = &script.read().chain;
        assert!(chain.open_log().unwrap().fork.unwrap().contains(".fork"));
        assert_eq!(chain.verify_log().unwrap().last_batch, recorded);
    }
}

#[test]
fn keeps_its_highest_finalization_through_a_new_segment_and_a_restart() {
    let chain = Chain::create();
    let get_tick = |writer: &vumara_observer::log::LogWriter| {
        writer
            .get_highest_finalization()
            .map(|it| it.statement.tick())
    };
    let mut writer = chain.write_log(&[(0, 20)]);
    let expected = Some(writer.last_batch().tick);
    chain.start_segment(&mut writer, 10);
    assert_eq!(get_tick(&writer), expected);
    drop(writer);
    assert_eq!(get_tick(&chain.open_writer(UNLIMITED)), expected);
}

#[test]
fn joins_the_parts_of_a_run() {
    let script = start_replicas([SendsParts; 7]);
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    observer.stop();
    let summary = script.read().chain.verify_log().unwrap();
    assert_eq!(summary.batch_count, LAST_HEIGHT);
}

#[test]
fn waits_for_the_only_replica_with_an_archive() {
    let mut behaviours = [KeepsNoArchive; 7];
    behaviours[6] = StartsSlowly;
    let script = start_replicas(behaviours);
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    observer.stop();
    let summary = script.read().chain.verify_log().unwrap();
    assert_eq!(summary.batch_count, LAST_HEIGHT);
}

#[test]
fn counts_no_fenced_sensor_as_active() {
    let script = start_replicas([Correct; 7]);
    // Sensors 0 to 2 report in a session that they do not have.
    script.write().chain.build_batches(get_time_ms, |height| {
        let mut inputs = list_inputs(height);
        inputs.retain(|input| height > 1 || input.header.device.0 > 2);
        inputs
    });
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    let has_count = |count| {
        let metrics = observer.send_request("GET /metrics", "localhost");
        metrics.contains(&format!("active_sensors {count}\n"))
    };
    observer.wait_for_state(|_| {
        assert!(!has_count(8));
        has_count(5)
    });
    observer.stop();
}

#[test]
fn exports_the_trains_that_hold_blocks_without_a_request() {
    let script = start_replicas([Correct; 7]);
    // The last request of train 0 is at height 5, and that of train 1 at height 26.
    script.write().chain.build_batches(get_time_ms, |height| {
        let mut inputs = list_inputs(height);
        inputs.retain(|input| height != 22 || input.header.device.0 < 8);
        inputs
    });
    let observer = Observer::start(&script);
    observer.wait_for_height(LAST_HEIGHT);
    observer.wait_for_state(|_| {
        let metrics = observer.send_request("GET /metrics", "localhost");
        metrics.contains("registered_trains 2\n") && metrics.contains("silent_trains 1\n")
    });
    observer.stop();
}

#[test]
fn compares_the_labels_of_large_runs_with_its_clock() {
    let script = start_replicas([Correct; 7]);
    // The scripted batch times are years old. Execution ignores the padding.
    script.write().final_height = 0;
    script.write().chain.build_batches(get_time_ms, |height| {
        let create_padding = |index| {
            create_input(
                height,
                BLOCK_COUNT + 100 + index,
                InputKind::Request,
                0,
                &[7; 500],
            )
        };
        (0..300).map(create_padding).collect()
    });
    let observer = Observer::start(&script);
    let is_disputed = (1..=LAST_HEIGHT).any(|height| {
        script.write().final_height = height;
        observer.wait_for_height(height);
        let request_count = script.read().request_count.load(Ordering::Relaxed);
        observer.wait_for_state(|_| {
            script.read().request_count.load(Ordering::Relaxed) > request_count + 5
        });
        (observer.send_request("GET /metrics", "localhost")).contains("labels_disputed 1\n")
    });
    assert!(is_disputed);
    observer.stop();
}

/// Train 0 stands on block 0, and its second session releases blocks 1 and 2. Train 1 stands on
/// block 3. Each then asks for the other's block.
fn list_takeover_inputs(height: u64) -> Vec<Input> {
    if height == 1 {
        return list_inputs(1);
    }
    let mut inputs = Vec::from_iter((0..BLOCK_COUNT).map(|block| {
        let state = [SensorState::Clear, SensorState::Occupied][usize::from(block % 3 == 0)];
        create_input(height, block, InputKind::Report, state as u8, &[])
    }));
    for (train, segments) in [(0, &[0, 2, 4, 6][..]), (1, &[7, 5, 3, 1])] {
        let create_path = |length| segments[..length].iter().copied().map(SegmentId).collect();
        let create_move = |length, marks| Request::Move {
            path: create_path(length),
            marks,
        };
        let request = match (height, train) {
            (3, _) => Request::Register {
                path: create_path(1),
            },
            (5, 0) => create_move(3, 0b100),
            (7, 0) => create_move(1, 0),
            (8.., _) => create_move(4, 0b1000),
            (6, 0) => {
                let mut open = create_input(height, BLOCK_COUNT, InputKind::Open, 0, &[]);
                open.header.session = 1;
                inputs.push(open);
                continue;
            }
            _ => continue,
        };
        let (device, payload) = (BLOCK_COUNT + train, request.encode());
        let mut input = create_input(height, device, InputKind::Request, 0, &payload);
        input.header.session += u32::from(train == 0 && height > 6);
        inputs.push(input);
    }
    inputs
}

#[test]
fn a_wait_for_a_withheld_block_is_no_cycle() {
    let script = start_replicas([Correct; 7]);
    let get_slow_time_ms = |height| get_time_ms(10 * height);
    (script.write().chain).build_batches(get_slow_time_ms, list_takeover_inputs);
    script.write().final_height = 10;
    let observer = Observer::start(&script);
    observer.wait_for_height(10);
    script.write().final_height = LAST_HEIGHT;
    let state = observer.wait_for_height(LAST_HEIGHT);
    for (train, block) in [(0, 3), (1, 2)] {
        let reason = &observer.fetch_json(&format!("/api/trains/{train}"))["chain"][0]["reason"];
        assert_eq!(
            reason,
            &json!({ "kind": "held", "block": block, "holder": 1 - train })
        );
    }
    assert_eq!(state["railway"]["cycles"], json!([]));
    observer.stop();
}

#[test]
fn an_occupancy_after_an_outage_is_an_alarm_only_if_the_train_is_still_behind_it() {
    for has_advanced in [true, false] {
        let script = start_replicas([Correct; 7]);
        // Train 0 holds blocks 0 to 2. After the outage, block 2 reports before the other two.
        let get_label_ms = |height| get_time_ms(height + if height > 10 { 30 } else { 0 });
        script.write().chain.build_batches(get_label_ms, |height| {
            let mut inputs = list_inputs(height);
            inputs.retain(|input| height <= 10 || input.header.kind == InputKind::Report);
            if height > 10 {
                inputs[2].header.value = SensorState::Occupied as u8;
            }
            if height > 12 && has_advanced {
                inputs[0].header.value = SensorState::Clear as u8;
            }
            inputs
        });
        script.write().final_height = 10;
        let observer = Observer::start(&script);
        observer.wait_for_height(10);
        script.write().final_height = 20;
        let state = observer.wait_for_height(20);
        let alarm = (!has_advanced).then(|| json!({ "kind": "occupancy_ahead", "block": 2 }));
        assert_eq!(state["railway"]["alarms"], json!(alarm.as_slice()));
        observer.stop();
    }
}
