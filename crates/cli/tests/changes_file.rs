//! How `vumara change` treats the `changes.bin` beside its cluster file.

mod support;

use std::fs;
use std::process::Command;

use support::{BINARY, LocalCluster, assert_refused, copy_directory, run_vumara};
use vumara_config::ClusterConfig;
use vumara_launcher::Signal;

fn add_train(cluster: &LocalCluster, name: &str) {
    for (line, expected) in [
        (format!("prepare --add-trains=1 --output={name}"), 0),
        (format!("confirm {name} --dispatcher=0 --timeout-s=60"), 4),
        (format!("confirm {name} --dispatcher=1 --timeout-s=60"), 0),
    ] {
        let line = format!("change {line} --cluster=.");
        let output = run_vumara(&cluster.directory.0, line.split(' '));
        assert_eq!(output.status.code(), Some(expected), "{line}: {output:?}");
    }
}

#[test]
fn a_symbolic_link_is_written_through_also_before_its_target_exists() {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    fs::create_dir(root.join("shared")).unwrap();
    std::os::unix::fs::symlink("shared/changes.bin", root.join("changes.bin")).unwrap();
    for number in [1, 2] {
        add_train(&cluster, &format!("{number}.change"));
        assert!(root.join("changes.bin").is_symlink(), "number={number}");
        assert_eq!(ClusterConfig::load(root).unwrap().number(), number);
    }
}

#[test]
fn a_failed_write_leaves_no_temporary_file() {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    add_train(&cluster, "a.change");
    fs::remove_file(root.join("changes.bin")).unwrap();
    let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" change sync --cluster=. --timeout-s=60";
    let mut command = Command::new("sh");
    let output = command
        .args(["-c", script, BINARY])
        .current_dir(root)
        .output();
    assert_refused(&output.unwrap(), &["changes.", "too large"]);
    for entry in fs::read_dir(root).unwrap() {
        let name = entry.unwrap().file_name();
        assert!(!name.to_string_lossy().starts_with("changes."), "{name:?}");
    }
}

#[test]
fn a_file_that_is_ahead_of_the_cluster_is_refused_and_kept() {
    let mut cluster = LocalCluster::create();
    let root = cluster.directory.0.clone();
    let get_copy = |index| root.join(format!("unused-{index}"));
    (0..7).for_each(|it| copy_directory(&cluster.get_replica_path(it, "data"), &get_copy(it)));
    cluster.start_replicas(0..7);
    add_train(&cluster, "a.change");
    for index in 0..7 {
        cluster.stop_replica(index, Signal::KILL);
        let data_directory = cluster.get_replica_path(index, "data");
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(get_copy(index), data_directory).unwrap();
    }
    cluster.start_replicas(0..7);
    assert_refused(
        &run_vumara(&root, ["change", "sync", "--cluster=.", "--timeout-s=60"]),
        &["configuration_number=0, but changes.bin has 1"],
    );
    assert_eq!(ClusterConfig::load(&root).unwrap().number(), 1);
}
