//! `vumara-harness machine`, with every machine on loopback.

mod support;

use std::process::{Command, Stdio};
use std::time::SystemTime;

use serde_json::Value;
use support::{Workspace, assert_service, format_fault, get_product_binary};
use vumara_config::ClusterDirectory;
use vumara_launcher::{PortReservations, reserve_cluster_addresses};

#[test]
fn machines_apply_their_own_faults_and_check_their_own_shares() {
    let faults = [
        format_fault("crash", "0, 1, 2", "at_s = 0.5; duration_s = 0.5"),
        format_fault("wrong_replies", "3", "at_s = 1"),
    ];
    let railway = support::SMALL_RAILWAY;
    let workspace = Workspace::from_text(&format!(
        "duration_s = 5\ndrain_s = 10{railway}{}",
        faults.concat()
    ));
    let mut init = Command::new(get_product_binary());
    init.args(["init", "--sensor-count=3000", "--output"])
        .arg(workspace.get_path("cluster"));
    assert!(init.output().unwrap().status.success());
    let mut ports = PortReservations::default();
    reserve_cluster_addresses(&ClusterDirectory(workspace.get_path("cluster")), &mut ports)
        .unwrap();

    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let hosts = ["127.0.0.1"; 7].join(",");
    let machines = Vec::from_iter((0..9).map(|index| {
        let arguments = format!(
            "machine scenario.toml --cluster cluster --hosts {hosts} --index {index} --share-count 2 \
             --start-unix-s {start_s} --seed 5 --gateway --work-directory work --report {index}.json"
        );
        workspace.build_command(&arguments).stdout(Stdio::piped()).spawn().unwrap()
    }));
    let outputs = Vec::from_iter(
        machines
            .into_iter()
            .map(|machine| machine.wait_with_output().unwrap()),
    );
    for (index, output) in outputs[..7].iter().enumerate() {
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(
            output.status.success() && text.contains("to peers"),
            "{text}"
        );
        assert_eq!(text.contains("crash: 1 effects"), index < 3, "{text}");
        assert_eq!(text.contains("wrong_replies"), index == 3, "{text}");
    }
    for name in ["7.json", "8.json"] {
        let report: Value =
            serde_json::from_slice(&std::fs::read(workspace.get_path(name)).unwrap()).unwrap();
        assert_service(&report);
        assert_eq!(report["outages"][0]["heal_s"], 1.0);
        assert_ne!(report["reports"]["excluded"], 0);
    }
    assert!(workspace.is_work_directory_empty());
}
