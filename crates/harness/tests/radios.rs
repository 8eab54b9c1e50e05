//! Trains and sensors behind emulated links, on real replicas.

mod support;

use serde_json::{Value, json};
use support::*;

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// The default `start_timeout_ms` could be too short for a busy machine.
fn format_radio(preset: &str, options: &str) -> String {
    let options = options.replace(';', "\n");
    format!("[[radios]]\npreset = \"{preset}\"\nstart_timeout_ms = 170000\n{options}\n")
}

/// Like `assert_service`, for a class of radios, and without its deadlines.
#[track_caller]
fn assert_radio_service(report: &Value, link: &Value, train_count: u64) {
    assert_eq!(report["violations"], json!([]));
    assert_eq!(list_invalid_reasons(report), [""; 0]);
    assert_eq!(link["first_permissions"]["answered"], train_count);
    assert!(get_number(&link["requests"]["offered"]) > 0.0);
    assert_eq!(link["requests"]["answered"], link["requests"]["offered"]);
}

#[test]
fn each_class_has_its_own_period_waits_and_traffic() {
    let report = run_scenario(
        4.0,
        &[
            "[trackside_link]\nrate_bit_s = 10000000\nround_trip_ms = 200\n".to_owned(),
            format_radio("metro", "train_count = 2; link = { rate_bit_s = 10000000 }"),
            format_radio(
                "frmcs",
                "train_count = 3; link = { round_trip_ms = 400, rate_bit_s = 10000000 }",
            ),
        ],
    );
    let [metro, frmcs, trackside] = [0, 1, 2].map(|index| &report["links"][index]);
    assert_radio_service(&report, metro, 2);
    assert_radio_service(&report, frmcs, 3);
    // The scenario has 4 times the usual rate.
    assert!(get_number(&metro["requests"]["offered"]) >= 2.0 * 30.0);
    assert!(get_number(&frmcs["requests"]["p50_ms"]) >= 400.0);
    // The handshake, the greeting, the open, the registration and the move, less a possible gap
    assert!(get_number(&frmcs["first_permissions"]["p50_ms"]) >= 5.0 * 400.0 - 300.0);
    assert!(get_number(&report["reports"]["p50_ms"]) >= 200.0);
    assert!((10.0..20.0).contains(&get_number(&trackside["link_count"])));
    for link in [metro, frmcs, trackside] {
        for direction in ["up", "down"] {
            assert!(get_number(&link[direction]["bytes_per_answer"]) > 52.0);
        }
    }
    assert!(get_number(&metro["distance_m"]) + get_number(&frmcs["distance_m"]) > 0.0);
}

#[test]
fn blackout_loses_packets_but_is_no_part_of_the_waits() {
    let options = "blackouts = [{ at_s = 0, duration_s = 3600 }]; train_count = 2; link = { rate_bit_s = 10000000 }";
    let scenario = format!(
        "duration_s = 2\ndrain_s = 1{SMALL_RAILWAY}{}",
        format_radio("metro", options)
    );
    let workspace = Workspace::from_text(&scenario);
    let report = workspace.collect_report(workspace.build_run_command());
    let link = &report["links"][0];
    assert!(get_number(&link["up"]["air_loss_count"]) > 0.0);
    // An answer may be in the air when the load generator learns of the blackout.
    let requests = &link["requests"];
    assert!(get_number(&requests["answered"]) < get_number(&requests["offered"]));
    assert_eq!(requests["max_ms"], 0.0);
    assert_eq!(report["deadline_met"], false);
}

#[test]
fn train_that_gets_no_session_misses_the_deadline_and_lets_the_run_start() {
    let radio = "[[radios]]\npreset = \"gsm_r\"\ntrain_count = 1\nstart_timeout_ms = 1000\nlink = { loss_percent = 100 }";
    let workspace = Workspace::from_text(&format!(
        "duration_s = 1\ndrain_s = 1{SMALL_RAILWAY}{radio}"
    ));
    let report = workspace.collect_report(workspace.build_run_command());
    let starts = &report["links"][0]["first_permissions"];
    assert_eq!(
        (&starts["offered"], &starts["answered"]),
        (&json!(1), &json!(0))
    );
    assert_eq!(report["links"][0]["deadline_met"], false);
}

#[test]
fn trains_of_a_network_are_served_across_new_addresses_beside_a_limited_flood() {
    let scenario = format!(
        "duration_s = 6\ndrain_s = 120\n[railway]\ntrain_count = 20\narea_count = 2\n\
         [replicas.consensus]\nmin_tick_interval_us = 16000\n{}{}",
        format_radio(
            "metro",
            "train_count = 2; areas = [1]; link = { rate_bit_s = 1000000, queue_bytes = 65536, address_period_s = 5, source_limit_percent = 20 }"
        ),
        format_fault("flood_radios", "0, 1", "area = 1; bytes_per_s = 1000000"),
    );
    let workspace = Workspace::from_text(&scenario);
    let report = workspace.collect_report(workspace.build_run_command());
    let link = &report["links"][0];
    assert_radio_service(&report, link, 2);
    assert!(get_number(&link["down"]["flood_packet_count"]) > 10_000.0);
    assert_eq!(link["down"]["overflow_count"], 0);
}
