//! `vumara dev` on a small railway.

mod support;

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use support::test_directory::TestDirectory;
use vumara_config::ClusterConfig;
use vumara_launcher::PortReservations;
use vumara_layout::{GeneratorConfig, generate_layout};

/// Runs under a hard limit of 1,024 open files.
fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new("sh");
    command.args([
        "-c",
        &format!("ulimit -n 1024 && exec \"$0\" dev {arguments}"),
    ]);
    command
        .arg(env!("CARGO_BIN_EXE_vumara"))
        .current_dir(directory);
    command
}

fn collect_output(directory: &Path, arguments: &str, is_success: bool) -> String {
    let output = build_command(directory, arguments).output().unwrap();
    assert_eq!(output.status.success(), is_success, "{output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn creates_a_cluster_and_resumes_it_after_a_kill_on_other_ports() {
    let directory = TestDirectory::new();
    let path = directory.path();
    let output = collect_output(
        path,
        "--train-count 20 --duration-s 3 --motion-speedup 50",
        true,
    );
    assert!(
        output.contains("Created the cluster in vumara-data"),
        "{output}"
    );
    assert!(output.contains("Dashboard: http://127.0.0.1:"), "{output}");
    assert!(!output.contains("The observer ended"), "{output}");
    assert!(output.contains("7/7 up | 0 collisions"), "{output}");
    assert!(output.contains(" moves, 0 derailments"), "{output}");
    let cluster = ClusterConfig::load(&path.join("vumara-data")).unwrap();
    assert!(cluster.controls_switches && !cluster.list_controllers().is_empty());

    let mut child = build_command(path, "")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("requests/s")));
    assert!(collect_output(path, "", false).contains("in use by another process"));
    let addresses = ClusterConfig::load(&path.join("vumara-data"))
        .unwrap()
        .get_device_addresses();
    child.kill().unwrap();
    child.wait().unwrap();
    // A port can be reserved once its replica has ended, unless a concurrent test has taken it.
    let wait_for_reservation = |address| {
        let mut ports = PortReservations::default();
        while !ports.try_reserve(address) {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        ports
    };
    for &address in &addresses {
        wait_for_reservation(address);
    }

    let ports = wait_for_reservation(addresses[3]);
    let _listener = TcpListener::bind(addresses[3]).unwrap();
    drop(ports);
    // An exiting replica can close its port before it releases the lock of its data directory.
    let output = std::iter::repeat_with(|| build_command(path, "--duration-s 2").output().unwrap())
        .take(100)
        .find(|it| !String::from_utf8_lossy(&it.stderr).contains("in use by another process"))
        .expect("a killed replica has kept its lock");
    assert!(output.status.success(), "{output:?}");
    let output = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.contains("Resuming the cluster"), "{output}");
    assert!(
        output.contains("0 collisions, 0 deadlocked trains"),
        "{output}"
    );
    let resumed = ClusterConfig::load(&path.join("vumara-data")).unwrap();
    assert_eq!(resumed.cluster_id, cluster.cluster_id);
    assert_ne!(resumed.get_device_addresses()[3], addresses[3]);
    assert!(collect_output(path, "--train-count 21", false).contains("train_count=20"));
}

#[test]
fn names_the_block_that_rules_out_switch_control() {
    let directory = TestDirectory::new();
    let path = directory.path().join("layout.json");
    let config = GeneratorConfig {
        train_count: 2,
        sensor_count: 64,
        ..GeneratorConfig::default()
    };
    let layout = generate_layout(&config).unwrap();
    layout.save(&path).unwrap();
    let mut json: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let mut blocks = json["blocks"].as_array_mut().unwrap().iter_mut();
    let block = blocks.find(|it| it["switches"].is_array()).unwrap();
    let added = (0..128).map(|it| json!({"name": format!("X{it}"), "positions": ["a", "b"]}));
    block["switches"].as_array_mut().unwrap().extend(added);
    let name = block["name"].clone();
    let expect_reason = |data_directory: &str, reason: &str| {
        let options = "--layout layout.json --train-count 2 --duration-s 0";
        let arguments = format!("{options} --data-dir {data_directory}");
        let output = collect_output(directory.path(), &arguments, true);
        let expected = format!("Switch control is off: block {name} {reason}");
        assert!(output.contains(&expected), "{output}");
    };
    std::fs::write(&path, json.to_string()).unwrap();
    expect_reason("oversized", "has switch_count=129");
    layout.without_details().save(&path).unwrap();
    expect_reason("undeclared", "is a junction, but lists no switch");
}

#[test]
fn leaves_a_directory_with_other_files_unchanged() {
    let directory = TestDirectory::new();
    std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let output = collect_output(directory.path(), "--data-dir . --train-count 5", false);
    assert!(output.contains("is not empty"), "{output}");
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn base_port_sets_every_port_and_refuses_one_in_use() {
    let directory = TestDirectory::new();
    let path = directory.path();
    // Below the ports that other launchers choose.
    let reserve_range = |base_port| {
        let mut ports = PortReservations::from_base_port(base_port);
        (0..29).all(|_| ports.reserve_address().is_ok())
    };
    let first_port = 10_000 + 32 * (std::process::id() % 50) as u16;
    let mut base_ports = (first_port..11_968)
        .step_by(32)
        .filter(|&it| reserve_range(it));
    // The second run moves the existing cluster.
    for base_port in base_ports.by_ref().take(2) {
        let arguments = format!("--train-count 5 --duration-s 0 --base-port {base_port}");
        let output = collect_output(path, &arguments, true);
        assert!(
            output.contains(&format!("http://127.0.0.1:{}/", base_port + 28)),
            "{output}"
        );
        let cluster = ClusterConfig::load(&path.join("vumara-data/replica-2")).unwrap();
        assert_eq!(cluster.get_device_addresses()[6].port(), base_port + 25);
    }
    let base_port = base_ports.next().unwrap();
    let _listener = TcpListener::bind(("127.0.0.1", base_port + 5)).unwrap();
    let output = collect_output(path, &format!("--base-port {base_port}"), false);
    assert!(
        output.contains(&format!("address=127.0.0.1:{}", base_port + 5)),
        "{output}"
    );
}

#[test]
fn creates_a_network_and_resumes_it() {
    let directory = TestDirectory::new();
    let path = directory.path();
    let arguments = "--area-count 2 --train-count 20 --duration-s 3 --motion-speedup 50";
    for action in ["Created", "Resuming"] {
        let output = collect_output(path, arguments, true);
        for expected in [
            &format!("{action} the network in vumara-data: 2 areas"),
            "Dashboard: http://127.0.0.1:",
            "14/14 up | 0 collisions",
            "0 collisions, 0 deadlocked trains",
            " crossings",
        ] {
            assert!(output.contains(expected), "{output}");
        }
        assert_eq!(output.matches("http://").count(), 1, "{output}");
        assert!(!output.contains(" ended with "), "{output}");
    }
    assert!(collect_output(path, "--area-count 3", false).contains("area_count=2"));
}
