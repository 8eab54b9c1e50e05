//! `vumara dispatch` against 7 replica processes.

mod support;

use std::process::Output;

use serde_json::{Value, json};
use support::{LocalCluster, TIMEOUT, assert_refused, run_vumara, wait_until};
use vumara_authority::{BlockId, Layout, Parameters, SensorState};
use vumara_client::SensorClient;
use vumara_config::{Visibility, create_file, read_device_keys, write_device_keys};
use vumara_launcher::Signal;
use vumara_protocol::{AnswerCertificate, REPLICA_COUNT};

const REFUSED: i32 = 3;
const AWAITING_CONFIRMATION: i32 = 4;

fn start_cluster(block_count: u32, max_restrictions_per_dispatcher: u32) -> LocalCluster {
    let parameters = Parameters {
        permission_lifetime_ms: 1,
        removal_wait_ms: 1_001,
        confirmation_window_ms: 3_600_000,
        max_restrictions_per_dispatcher,
        ..Parameters::default()
    };
    let mut cluster =
        LocalCluster::create_with_parameters(Layout::straight_line(block_count), 2, parameters);
    cluster.start_replicas(0..REPLICA_COUNT);
    cluster
}

fn run_dispatch(cluster: &LocalCluster, line: &str) -> Output {
    let timeout = if line.contains("--timeout-s") {
        ""
    } else {
        "--timeout-s 60"
    };
    let arguments = shlex::split(&format!("dispatch {timeout} {line} --cluster .")).unwrap();
    run_vumara(&cluster.directory.0, arguments)
}

/// Returns the standard output.
#[track_caller]
fn assert_output(cluster: &LocalCluster, line: &str, exit_code: i32, expected: &str) -> String {
    let output = run_dispatch(cluster, line);
    let text = String::from_utf8(output.stdout).unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert_eq!(
        output.status.code(),
        Some(exit_code),
        "{line}: {text}{errors}"
    );
    assert!(
        text.contains(expected),
        "{line}: expected {expected:?} in: {text}"
    );
    text
}

#[track_caller]
fn query_results(cluster: &LocalCluster, line: &str) -> Vec<Value> {
    let text = assert_output(
        cluster,
        &format!("--json {line}"),
        0,
        r#""status": "applied""#,
    );
    let mut document: Value = serde_json::from_str(&text).unwrap();
    serde_json::from_value(document["results"].take()).unwrap()
}

/// Returns the arguments of the command that `text` suggests.
fn find_suggestion(text: &str) -> &str {
    let (_, rest) = text.split_once("vumara dispatch ").unwrap();
    rest.lines().next().unwrap()
}

/// Proposes `line`, and lets a second dispatcher run the command that the output suggests.
#[track_caller]
fn confirm_command(cluster: &LocalCluster, line: &str) {
    let text = assert_output(
        cluster,
        line,
        AWAITING_CONFIRMATION,
        "needs two dispatchers",
    );
    let confirmation = format!("--dispatcher 1 {}", find_suggestion(&text));
    assert_output(cluster, &confirmation, 0, "Applied");
}

#[test]
fn restrictions_apply_and_survive_a_restart_of_all_replicas() {
    let mut cluster = start_cluster(8, 64);
    cluster.grant_path();
    assert_output(&cluster, "list", 0, "no restrictions");
    assert_output(
        &cluster,
        "close B2 B3 --id 1",
        0,
        "closure of 2 blocks, by dispatcher 0, serial 0.0, NOT YET",
    );
    assert_output(
        &cluster,
        "close B5 --id 1",
        REFUSED,
        "another restriction has this identifier",
    );
    assert_output(
        &cluster,
        "limit-speed --speed-kmh 40 B2 B1 B2 --id 2",
        0,
        "40 km/h on 2 blocks",
    );
    assert_output(
        &cluster,
        "stop B2 --id 3",
        0,
        "To lift: vumara dispatch lift 3",
    );
    assert_output(
        &cluster,
        "stop-all --id 4 --dispatcher 2",
        0,
        "all trains, by dispatcher 2",
    );
    assert_output(
        &cluster,
        "stop-train 99",
        REFUSED,
        "the train does not exist",
    );
    for id in 10..40 {
        assert_output(
            &cluster,
            &format!("stop-train 0 --id {id}"),
            0,
            "stop of train 0",
        );
    }

    for index in 0..REPLICA_COUNT {
        cluster.stop_replica(index, Signal::KILL);
    }
    assert_refused(
        &run_dispatch(&cluster, "lift 1 --timeout-s 1"),
        &["no command was sent"],
    );
    cluster.start_replicas(0..REPLICA_COUNT);

    let list = assert_output(&cluster, "list", 0, "39: stop of train 0");
    assert_eq!(list.matches("by dispatcher").count(), 34);
    assert_output(
        &cluster,
        "show-restriction 2",
        0,
        "after the order\n  B1\n  B2\n",
    );
    assert_output(&cluster, "show-train 0", 0, "Holds, rear first  B0 B1 B2\n");
    let block = &query_results(&cluster, "show-block B2")[0];
    assert_eq!(block["block_names"], json!({"2": "B2"}));
    let fields = ["holder", "closure", "speed_limit_kmh", "is_stopped"];
    let values = fields.map(|field| &block["reply"]["block"][field]);
    assert_eq!(json!(values), json!([0, 1, 40, true]));
    let stop_order = cluster.connect_train().get_reply().unwrap().stop_order;
    assert_eq!(stop_order.map(|id| id.0), Some(4));

    confirm_command(&cluster, "lift 4");
    assert_output(&cluster, "lift 4 3", REFUSED, "Applied: lift 3");
    assert_output(&cluster, "show-block B2", 0, "Block stop         none");
}

#[test]
fn an_area_larger_than_one_restriction_is_stopped_by_one_command() {
    let cluster = start_cluster(10_000, 4);
    let results = query_results(&cluster, "stop --prefix B --certificate stop.json");
    let count_blocks = |result: &Value| result["block_names"].as_object().unwrap().len();
    assert_eq!(
        results.iter().map(count_blocks).collect::<Vec<_>>(),
        [4096, 4096, 1808]
    );
    assert_output(
        &cluster,
        "show-block B9999",
        0,
        "Block stop         in force",
    );
    let certificates = std::fs::read_to_string(cluster.directory.0.join("stop.json")).unwrap();
    assert_eq!(certificates.lines().count(), 3);
    for line in certificates.lines() {
        let certificate: AnswerCertificate = serde_json::from_str(line).unwrap();
        certificate.verify(&cluster.config.to_cluster()).unwrap();
    }
    let output = run_dispatch(&cluster, "stop-all --certificate stop.json");
    assert_refused(&output, &["stop.json", "no command was sent"]);

    let text = assert_output(
        &cluster,
        "close --prefix B",
        REFUSED,
        "only 1 of the area's 3",
    );
    assert_output(&cluster, find_suggestion(&text), 0, "Applied");

    let layout = cluster.config.load_layout().unwrap();
    let [x1, x2] =
        ["B5", "B3"].map(|name| layout.block_position(layout.find_block(name).unwrap()).x_m);
    let line = format!("close --rectangle {x1},-1,{x2},1 --prefix B999 B4 B7");
    assert_output(
        &cluster,
        &line,
        0,
        "B3 B4 B5 B7 B999 B9990 B9991 B9992 and 7 more",
    );
}

#[test]
fn two_dispatchers_permit_remove_reinstate_and_revoke() {
    let cluster = start_cluster(9, 4);
    cluster.grant_path();
    assert_output(
        &cluster,
        "permit-on-sight 0 B0",
        REFUSED,
        "block B0 is reported",
    );
    assert_output(
        &cluster,
        "permit-on-sight 0 B8",
        AWAITING_CONFIRMATION,
        "NOT IN EFFECT",
    );
    confirm_command(&cluster, "permit-on-sight 0 --prefix B8");
    assert_output(&cluster, "show-train 0", 0, "On-sight permit    B8");
    assert_output(&cluster, "withdraw-on-sight 0", 0, "Applied");
    assert_output(&cluster, "show-train 0", 0, "On-sight permit    none");

    confirm_command(&cluster, "begin-removal 0");
    wait_until("the removal wait is over", || {
        assert_output(&cluster, "show-train 0", 0, "being removed").contains(" in 0 s")
    });
    let expected = "vumara dispatch complete-removal 0 --serial 0.0";
    assert_output(
        &cluster,
        "complete-removal 0 --serial 0.9",
        REFUSED,
        expected,
    );
    confirm_command(&cluster, "complete-removal 0");
    assert_output(
        &cluster,
        "show-train 0",
        0,
        "removed\nHolds, rear first  none",
    );
    confirm_command(&cluster, "reinstate 0");
    assert_output(&cluster, "show-train 0", 0, "active");

    for device in ["train 0", "sensor B3", "dispatcher 2"] {
        confirm_command(&cluster, &format!("revoke-keys {device}"));
    }
    assert_refused(&run_dispatch(&cluster, "list --dispatcher 2"), &["revoked"]);
    let line = "keys issue --cluster . --dispatcher 2 --generation 1 --output new.keys";
    assert!(
        run_vumara(&cluster.directory.0, line.split(' '))
            .status
            .success()
    );
    assert_output(&cluster, "stop-all --keys new.keys", 0, "by dispatcher 2");
}

#[test]
fn a_command_without_a_certified_reply_has_an_unknown_result() {
    let mut cluster = start_cluster(8, 4);
    let directory = cluster.directory.0.clone();
    let output = std::thread::scope(|scope| {
        let line = format!(
            "dispatch --cluster . --timeout-s 10 --json --certificate c.json lift{}",
            " 1".repeat(10_000)
        );
        let directory = &directory;
        let process = scope.spawn(move || run_vumara(directory, line.split(' ')));
        wait_until("the session is open", || directory.join("c.json").exists());
        for index in 0..3 {
            cluster.stop_replica(index, Signal::KILL);
        }
        process.join().unwrap()
    });
    assert_eq!(output.status.code(), Some(5));
    let document: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(document["status"], "unknown");
}

#[test]
fn invalid_syntax_and_keys_are_refused_before_connecting() {
    let cluster = LocalCluster::create();
    for (line, expected) in [
        ("stop", "required"),
        ("stop --prefix ''", "a value is required"),
        ("stop --rectangle 0,0,NaN,5", "expected 4 numbers"),
        ("limit-speed --speed-kmh 0 B1", "--speed-kmh"),
        (
            "list --keys devices/trains.keys",
            "no keys for a dispatcher",
        ),
        (
            "list --keys devices/dispatcher-0.keys --dispatcher 1",
            "no keys for --dispatcher 1",
        ),
    ] {
        let output = run_dispatch(&cluster, line);
        assert_refused(&output, &[expected]);
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!errors.contains("session"), "{line}: {errors}");
    }
}

#[test]
fn invalid_areas_are_refused_and_send_no_command() {
    let cluster = start_cluster(5_000, 4);
    for (line, expected) in [
        ("stop B1 b2", r#""b2" is not the name of a block"#),
        ("stop B1 --prefix X", r#"--prefix "X" matches no block"#),
        (
            "stop --rectangle -9,-9,-5,-5",
            "--rectangle -9,-9,-5,-5 matches no block",
        ),
        ("stop --prefix B --id 4294967295", "restriction_count=2"),
        ("permit-on-sight 0 --prefix B", "block_count=5000"),
    ] {
        assert_refused(&run_dispatch(&cluster, line), &[expected]);
    }
    assert_output(&cluster, "list", 0, "no restrictions");
    assert_output(&cluster, "list-proposals", 0, "no proposals");
}

#[test]
fn a_repeated_stop_completes_an_area_or_says_that_it_is_incomplete() {
    let cluster = start_cluster(4_100, 2);
    let layout = cluster.config.load_layout().unwrap();
    let x_m = layout
        .block_position(layout.find_block("B4095").unwrap())
        .x_m;
    // The first part alone, as after a lost reply.
    let line = format!("stop --rectangle 0,-1,{x_m},1 --id 50");
    assert_output(&cluster, &line, 0, "stop on 4096 blocks");
    let text = assert_output(&cluster, "stop --prefix B --id 50", REFUSED, "All 2");
    assert_eq!(find_suggestion(&text), "lift 50 51 --serial 0.0,0.1");
    assert_output(&cluster, "show-block B4099", 0, "in force");

    let expected = "INCOMPLETE: only 0 of the area's 2";
    assert_output(&cluster, "close --prefix B --id 50", REFUSED, expected);
    let expected = r#""is_incomplete": true"#;
    assert_output(&cluster, "--json close --prefix B", REFUSED, expected);
}

#[test]
fn an_order_does_not_count_another_dispatcher_s_restriction_as_its_own() {
    let cluster = start_cluster(4_100, 4);
    assert_output(&cluster, "stop --prefix B --id 50", 0, "lift 50 51");
    assert_output(&cluster, "close B1 --id 60", 0, "lift 60");
    for (order, id) in [("stop --prefix B", 50), ("close B1", 60)] {
        let line = format!("--dispatcher 1 {order} --id {id}");
        let expected = format!("INCOMPLETE: restriction {id} belongs to dispatcher 0");
        let text = assert_output(&cluster, &line, REFUSED, &expected);
        assert!(!text.contains("To lift"), "{text}");
    }
}

#[test]
fn a_held_closure_has_a_track_state() {
    let cluster = start_cluster(8, 4);
    cluster.grant_path();
    for line in ["close B2 B3 --id 1", "show-restriction 1"] {
        let track = &query_results(&cluster, line)[0]["track"];
        assert_eq!(track, &json!({"state": "held", "block": 2}), "{line}");
    }
}

#[test]
fn each_part_of_a_closure_states_the_height_of_its_check() {
    let cluster = start_cluster(4_100, 4);
    let text = assert_output(&cluster, "close --prefix B", 0, "");
    assert_eq!(
        text.matches("has no valid report at height ").count(),
        2,
        "{text}"
    );
    let results = query_results(&cluster, "close --prefix B");
    let heights = [
        &results[1]["height"],
        &results[0]["track_height"],
        &results[1]["track_height"],
    ]
    .map(|height| height.as_u64().unwrap());
    assert!(heights.is_sorted(), "heights={heights:?}");
}

#[test]
fn a_repeated_closure_checks_the_parts_that_were_already_imposed() {
    let cluster = start_cluster(4_100, 4);
    cluster.grant_path();
    let line = "close --prefix B --id 10";
    assert_output(&cluster, line, 0, "NOT YET IN FORCE");
    assert_output(&cluster, "lift 11", 0, "Applied");
    let expected = "Already imposed 10: closure of 4096 blocks, by dispatcher 0, serial 0.0, \
                    NOT YET IN FORCE: a train still holds one of its blocks at height ";
    let text = assert_output(&cluster, line, REFUSED, expected);
    assert!(!text.contains("Refused"), "{text}");
    let text = assert_output(&cluster, &format!("--json {line}"), REFUSED, "");
    let document: Value = serde_json::from_str(&text).unwrap();
    for (index, expected) in ["held", "unknown"].into_iter().enumerate() {
        assert_eq!(document["results"][index]["track"]["state"], expected);
    }
}

#[test]
fn a_closure_s_parts_are_checked_again_and_those_certificates_are_saved() {
    let cluster = start_cluster(4_100, 4);
    let key_file = cluster.directory.get_sensor_key_file();
    let mut keys = read_device_keys(&key_file, cluster.config.cluster_id).unwrap();
    keys.truncate(1);
    let mut sensors = SensorClient::new(&cluster.create_service_config(), keys).unwrap();
    sensors
        .set_state(BlockId(0), SensorState::Occupied)
        .unwrap();
    sensors.wait_until_acknowledged(TIMEOUT).unwrap();

    // The first part's check returns at once, and the second waits for reports.
    let results = query_results(&cluster, "close --prefix B --certificate saved.json");
    let text = std::fs::read_to_string(cluster.directory.0.join("saved.json")).unwrap();
    let parse_height = |line| {
        serde_json::from_str::<AnswerCertificate>(line)
            .unwrap()
            .answer
            .height
    };
    let heights = ["height", "track_height"]
        .map(|field| [0, 1].map(|index| results[index][field].as_u64().unwrap()))
        .concat();
    assert_eq!(Vec::from_iter(text.lines().map(parse_height)), heights);
    // Each check of the first round takes at least one height.
    assert!(heights[2] > heights[1] + 2, "heights={heights:?}");
    support::convert_to_utf16(&cluster.directory.0.join("saved.json"));
    let arguments = ["audit", "verify-certificate", "saved.json", "--cluster=."];
    let output = run_vumara(&cluster.directory.0, arguments);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn listed_proposals_and_trains_have_block_names() {
    let cluster = start_cluster(8, 4);
    cluster.grant_path();
    let line = "permit-passage 0 --speed-kmh 20 B3";
    assert_output(&cluster, line, AWAITING_CONFIRMATION, "");
    for (line, expected) in [
        ("list-proposals", json!({"3": "B3"})),
        ("list-trains", json!({"0": "B0", "1": "B1", "2": "B2"})),
    ] {
        assert_eq!(query_results(&cluster, line)[0]["block_names"], expected);
    }
}

#[test]
fn only_clear_track_is_in_force_and_a_stop_states_its_delay() {
    let cluster = LocalCluster::start();
    assert_output(
        &cluster,
        "close --id 1 B1",
        0,
        "NOT PROTECTED: block B1 has no valid report",
    );
    let keys = vumara_config::read_device_keys(
        &cluster.directory.get_sensor_key_file(),
        cluster.config.cluster_id,
    )
    .unwrap();
    let mut sensors =
        vumara_client::SensorClient::new(&cluster.create_service_config(), keys).unwrap();
    for (state, expected) in [
        (
            vumara_authority::SensorState::Occupied,
            "NOT PROTECTED: block B1 is occupied",
        ),
        (vumara_authority::SensorState::Clear, ", in force"),
    ] {
        wait_until(expected, || {
            sensors
                .set_state(vumara_authority::BlockId(1), state)
                .unwrap();
            sensors
                .run_for(std::time::Duration::from_millis(10))
                .unwrap();
            sensors.wait_until_acknowledged(support::TIMEOUT).unwrap();
            // A new process relies only on reports that follow its first answer.
            std::thread::scope(|scope| {
                let query = scope.spawn(|| assert_output(&cluster, "show-restriction 1", 0, ""));
                while !query.is_finished() {
                    sensors
                        .run_for(std::time::Duration::from_millis(10))
                        .unwrap();
                }
                query.join().unwrap().contains(expected)
            })
        });
    }
    assert_output(&cluster, "list", 0, "NOT IN FORCE");
    assert_eq!(
        query_results(&cluster, "close B2")[0]["track"]["state"],
        "unknown"
    );
    let text = assert_output(&cluster, "stop-all", 0, "may go on for 20 s");
    assert!(!text.contains("in force"), "{text}");
}

#[test]
fn a_key_file_of_two_dispatchers_stops_trains_but_cannot_confirm_itself() {
    let cluster = start_cluster(8, 8);
    let cluster_id = cluster.config.cluster_id;
    let keys = [3, 2].into_iter().flat_map(|index| {
        read_device_keys(
            &cluster.directory.get_dispatcher_key_file(index),
            cluster_id,
        )
        .unwrap()
    });
    create_file(
        &cluster.directory.0.join("two.keys"),
        Visibility::Secret,
        |writer| write_device_keys(writer, cluster_id, keys),
    )
    .unwrap();
    let line = "revoke-keys train 0 --keys two.keys";
    assert_output(
        &cluster,
        &format!("{line} --dispatcher 2"),
        AWAITING_CONFIRMATION,
        "revoke-keys",
    );
    for option in ["--dispatcher 3", ""] {
        assert_refused(
            &run_dispatch(&cluster, &format!("{line} {option}")),
            &["only with --dispatcher 2", "vumara keys issue"],
        );
    }
    assert_output(
        &cluster,
        "stop-all --keys two.keys --dispatcher 2",
        0,
        "by dispatcher 2",
    );
}
