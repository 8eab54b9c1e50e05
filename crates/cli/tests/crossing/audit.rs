//! `vumara audit` on the logs of two areas.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use vumara_launcher::ChildProcess;

use crate::changes::run_command;
use crate::network::{RunningNetwork, create_line};
use crate::support::{BINARY, assert_refused, run_vumara, wait_until};
use crate::train::{Train, run_to_ends};

pub fn start_observer(directory: &Path) -> ChildProcess {
    let mut command = Command::new(BINARY);
    command.args(["observer", "--listen=127.0.0.1:0", "--cluster"]);
    command.arg(directory).stdout(Stdio::null());
    ChildProcess::spawn(command, &directory.join("observer.log"), &[]).unwrap()
}

#[test]
fn journey_joins_the_logs_and_names_an_area_whose_log_is_incomplete() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let run_audit = |arguments: &str| {
        let line = format!("audit {arguments} --cluster=.");
        run_vumara(network.directory.path(), line.split(' '))
    };
    let [_west_observer, east_observer] =
        [0, 1].map(|area| start_observer(&network.directories[area].0));
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    train.wait_for_holdings(&network, &[0, 1]);
    run_command(
        &network,
        "dispatch --cluster=. stop-train 0 --id 9 --timeout-s 60",
    );
    wait_until("both logs have the stop", || {
        let output = run_audit("journey --train 0");
        let text = String::from_utf8(output.stdout).unwrap();
        output.status.success() && text.matches("stopped it by restriction 9").count() == 2
    });
    println!(
        "{}",
        run_command(&network, "audit journey --train 0 --cluster=.")
    );
    let output = run_audit("journey --train 0 --json");
    let events = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let events = Vec::from_iter(events.map(Result::unwrap));
    let list_blocks = |field: &str| {
        let blocks = events.iter().flat_map(|event| {
            let names = event[field].as_array().into_iter().flatten();
            names.map(|it| format!("{}/{}", event["area"], it).replace('"', ""))
        });
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort();
        blocks.join(" ")
    };
    assert_eq!(
        list_blocks("granted"),
        "area-0/B0 area-0/B1 area-1/B2 area-1/B3"
    );
    assert_eq!(list_blocks("released"), "area-0/B0 area-0/B1 area-1/B2");
    assert!(events.is_sorted_by_key(|it| it["time_ms"].as_u64()));
    let holder = run_command(&network, "audit holder --block B3 --cluster=.");
    assert!(holder.contains("held by train 0"), "{holder}");
    let reversed = "journey --train 0 --from 2027-01-02T00:00:00Z --to 2027-01-01T00:00:00Z";
    for arguments in [reversed, "journey --train 1"] {
        let output = run_audit(arguments);
        assert!(
            !output.status.success() && output.stdout.is_empty(),
            "{output:?}"
        );
    }
    let proposal = "dispatch --cluster=area-1 --dispatcher=1 --timeout-s=60 begin-removal 0";
    let output = run_vumara(network.directory.path(), proposal.split(' '));
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    wait_until("the journey names the proposer", || {
        String::from_utf8_lossy(&run_audit("journey --train 0").stdout)
            .contains("dispatcher 1 proposed to begin the removal of train 0")
    });
    assert!(run_audit("verify").status.success());
    assert_refused(&run_audit("export --from-height 3"), &["its own heights"]);
    assert_refused(
        &run_audit("journey --train 1 --allow-gaps"),
        &["train_count=1"],
    );

    drop(east_observer);
    wait_until("the log of area 1 is outdated", || {
        let output = run_audit("export --train 0");
        String::from_utf8_lossy(&output.stderr).contains("area area-1: its log ends at")
    });
    assert_refused(
        &run_audit("export --block B3"),
        &["area area-1: its log ends at"],
    );
    fs::remove_dir_all(network.directories[1].0.join("audit")).unwrap();
    for arguments in [
        "journey --train 0",
        "verify --allow-gaps",
        "export --block B0",
    ] {
        assert_refused(&run_audit(arguments), &["area area-1: its log is missing"]);
    }
    let output = run_audit("journey --train 0 --allow-gaps");
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("MISSING: the log of area-1"));
}
