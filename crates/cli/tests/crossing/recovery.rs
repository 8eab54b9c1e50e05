//! A console and the audit, with their first files, through a change and a recovery of one area.

use std::fs;

use serde_json::{Value, json};
use vumara_authority::{RestrictionId, TrainId};
use vumara_client::{AreaStatus, NetworkDispatcherClient, NetworkServiceConfig};
use vumara_layout::AreaId;

use crate::audit::start_observer;
use crate::changes::apply_change;
use crate::follower::Follower;
use crate::network::{RunningNetwork, create_line};
use crate::support::{TIMEOUT, assert_refused, install_epoch, run_vumara, wait_until};
use crate::train::Train;

#[test]
fn console_and_audit_continue_through_a_change_and_a_recovery_of_one_area() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let office = tempfile::tempdir().unwrap();
    let mut files = vec![
        "network.toml".to_owned(),
        "area-0/devices/dispatcher-0.keys".to_owned(),
    ];
    for name in [
        "cluster.toml",
        "layout.bin",
        "genesis.snapshot",
        "observer.key",
    ] {
        files.extend([0, 1].map(|area| format!("area-{area}/{name}")));
    }
    for file in &files {
        let copy = office.path().join(file);
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(network.directory.path().join(file), copy).unwrap();
    }
    let run_command =
        |line: &str| run_vumara(office.path(), format!("{line} --cluster=.").split(' '));
    let dispatch = |line: &str, expected_code| {
        let output = run_command(&format!("dispatch --json --timeout-s=60 {line}"));
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let config = NetworkServiceConfig::load(office.path()).unwrap();
    let _observers = ["area-0", "area-1"].map(|it| start_observer(&office.path().join(it)));
    let mut train = Train::register(&network, 0, 1, 0..=3, u64::MAX);
    train.wait_for_permission_end(Some(3));
    wait_until("both logs exist", || {
        run_command("audit verify").status.success()
    });
    let follower = Follower::start_in(&office.path().join("area-1"), &[]);
    follower.wait_for_line(|it| it["kind"] == "grant");

    apply_change(&network, 1, "--add-trains 1", "");
    let first_stop = dispatch("stop B1 B2 --id 1", 0);
    let lines = follower.wait_for_line(|it| it["kind"] == "imposed");
    assert_eq!(lines.iter().filter(|it| it["kind"] == "reset").count(), 2);
    let keys = config.read_dispatcher_keys(&network.directories[0].get_dispatcher_key_file(1));
    let mut library_dispatcher = NetworkDispatcherClient::new(&config, keys.unwrap());
    library_dispatcher.lift_restriction(RestrictionId(9), TIMEOUT);

    network.kill_area(1);
    let directory = network.directories[1].0.clone();
    let line = "recover --cluster=. --output=next replica-4/data replica-5/data replica-6/data";
    let output = run_vumara(&directory, line.split(' '));
    assert!(output.status.success(), "{output:?}");
    install_epoch(&directory, "next");
    network.start_area(1);

    let stop = dispatch("stop-train 0 --id 2", 0);
    assert_eq!(stop["is_train_covered"], true);
    assert_eq!(stop["areas"][1]["held_block_names"], json!(["B2"]));
    assert!(
        stop["lift_arguments"]
            .as_str()
            .unwrap()
            .contains("area-1:1."),
        "{stop}"
    );
    dispatch(first_stop["lift_arguments"].as_str().unwrap(), 0);
    let recovery_stop = dispatch(&format!("lift {}", u32::MAX), 6);
    assert_eq!(recovery_stop["areas"][1]["status"], "not_authorized");
    // A session from before the recovery may abandon one command.
    wait_until("the library's stop is in effect", || {
        let stop = library_dispatcher.stop_train(RestrictionId(3), TrainId(0), TIMEOUT);
        stop.areas[&AreaId(1)].status == AreaStatus::Applied
    });

    let lines = follower.wait_for_line(|it| it["kind"] == "imposed" && it["id"] == 3);
    let new_lines = Vec::from_iter(lines.iter().filter(|it| it["epoch"] == 1));
    assert_eq!(new_lines[0]["kind"], "reset");
    assert!(
        new_lines
            .iter()
            .any(|it| it["blocks"] == json!(["B2"]) && it["kind"] == "grant")
    );
    let output = run_command("audit journey --train 0 --allow-gaps");
    let text = String::from_utf8(output.stdout).unwrap();
    println!("{text}{}", String::from_utf8_lossy(&output.stderr));
    for expected in ["granted [\"B2\"]", "stopped it by restriction 2"] {
        assert!(
            text.lines()
                .any(|it| it.contains("area-1") && it.contains(expected)),
            "{text}"
        );
    }
    assert!(text.contains("Read the log of area-1 in epoch 1"), "{text}");
    let export = run_command("audit export --block B2 --allow-gaps").stdout;
    let events = serde_json::Deserializer::from_slice(&export).into_iter::<Value>();
    let grant = (events.map(Result::unwrap)).find(|it| it["granted"] == json!(["B2"]));
    assert_eq!(grant.expect("epoch 0 has the grant")["area"], "area-1");
    let holder = String::from_utf8(run_command("audit holder --block B3").stdout).unwrap();
    assert!(
        !holder.contains("disturbed") && holder.contains("Sensor:"),
        "{holder}"
    );
    assert!(
        new_lines.iter().all(|it| it["state"] != "disturbed"),
        "{new_lines:?}"
    );
    // Only area 1 has train 1.
    let output = run_command("audit journey --train 1 --allow-gaps");
    assert!(
        output.status.success() && !String::from_utf8_lossy(&output.stdout).contains("MISSING"),
        "{output:?}"
    );
    let stop_ms = &stop["areas"][1]["results"][0]["batch_time_ms"];
    let output = run_command(&format!(
        "audit journey --train 0 --allow-gaps --from {stop_ms}"
    ));
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("restriction 2"), "{text}");
    // After a stall of over 2 s, an observer disputes times, which may then lie in any interval.
    let mut grants = text.lines().filter(|it| it.contains("granted"));
    assert!(grants.all(|it| it.contains("(by wrong clocks)")), "{text}");
    let warnings = String::from_utf8(output.stderr).unwrap();
    let has_uncertain_times = (warnings.split("area area-1: ").skip(1))
        .any(|it| it.contains(vumara_observer::audit::UNCERTAIN_TIME_ADVICE));
    let is_old_epoch_read = text.contains("Read the log of area-1 from");
    assert!(
        !is_old_epoch_read || has_uncertain_times,
        "{text}{warnings}"
    );
    assert_eq!(
        text.matches("Read the log").count(),
        2 + usize::from(is_old_epoch_read),
        "{text}"
    );

    // Under wrong clocks, batches of epoch 0 may have been decided after the genesis time of epoch 1.
    let dispute = json!({"after": {"height": 0, "time_ms": 0}, "before": null});
    let labels_file = office.path().join("area-1/audit/0000000000.labels");
    let labels = json!({"disputed": [dispute], "forward_jumps": []});
    fs::write(&labels_file, labels.to_string()).unwrap();
    assert_refused(
        &run_command(&format!("audit journey --train 0 --from {stop_ms}")),
        &["area-1", "the clocks have been wrong since height 1"],
    );
    fs::remove_file(labels_file).unwrap();

    fs::copy(
        directory.join("cluster.toml"),
        office.path().join("area-1/cluster.toml"),
    )
    .unwrap();
    assert_refused(
        &run_command("audit journey --train 0"),
        &["area area-1: its log is read from"],
    );
    let position = ["--epoch=0", "--from-height=5"].map(String::from);
    let resumed = Follower::start_in(&office.path().join("area-1"), &position);
    assert_eq!(
        resumed.wait_for_line(|it| it["kind"] == "reset")[0]["epoch"],
        1
    );
}
