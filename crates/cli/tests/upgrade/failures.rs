//! Trials, conversions and releases that fail.

use std::net::TcpStream;
use std::time::Duration;

use super::*;

/// Upgrades to a program that exits as a replica, and returns 5 replicas that have executed it.
fn upgrade_to_failing_program(cluster: &mut LocalCluster) -> Vec<usize> {
    write_program(cluster, "failing", r#"[ "$1" = replica ] && exit 9"#);
    let digest = stage_program(cluster, ALL, "failing");
    prepare_change(cluster, &format!("--release {digest}"));
    schedule_upgrade(cluster);
    let mut indexes = Vec::new();
    wait_until("5 replicas have executed the program", || {
        let exited = ALL.filter(|&index| cluster.poll_exit_code(index) == Some(9));
        indexes = Vec::from_iter(exited.take(5));
        indexes.len() == 5
    });
    indexes
}

#[track_caller]
fn assert_service_answers(cluster: &LocalCluster) {
    let output = run_command(
        cluster,
        "dispatch --cluster . --dispatcher 0 --timeout-s 5 list",
    );
    assert!(
        output.status.success(),
        "the service has stopped: {output:?}"
    );
}

/// Going back is safe only for a replica that knows that no correct one runs the new release.
#[test]
#[should_panic(expected = "the service has stopped")]
fn the_service_continues_after_a_release_that_fails_after_its_trial() {
    let mut cluster = start_cluster();
    upgrade_to_failing_program(&mut cluster);
    ALL.for_each(|index| cluster.kill_replica(index));
    ALL.for_each(|index| cluster.spawn_replica(index));
    assert_service_answers(&cluster);
}

/// The replaced key may be stolen, so it must stop counting whether or not the new one has started.
#[test]
#[should_panic(expected = "the service has stopped")]
fn the_service_continues_through_a_key_replacement_while_2_others_are_down() {
    let mut cluster = start_cluster();
    let line = "keys renew-replica --cluster . --replica 3 --output renewed.key";
    let text = expect_status(&cluster, line, 0);
    let public_key = parse_public_key(&text);
    prepare_change(&cluster, &format!("--replica 3 --public-key {public_key}"));
    (5..7).for_each(|index| cluster.kill_replica(index));
    let line = "change --cluster . confirm next.change --dispatcher";
    expect_status(&cluster, &format!("{line} 0"), 4);
    let mut command = Command::new(BINARY);
    (command.current_dir(&cluster.directory.0)).args(format!("{line} 1").split(' '));
    let _console = ChildProcess::spawn(command, &cluster.directory.0.join("console.log"), &[]);
    cluster.wait_for_exit(3);
    assert_service_answers(&cluster);
}

#[test]
fn a_recovery_during_the_conversion_loses_no_answer() {
    let mut cluster = start_cluster();
    let indexes = upgrade_to_failing_program(&mut cluster);
    ALL.for_each(|index| cluster.kill_replica(index));
    for &index in &indexes {
        let identity = get_storage_identity(&cluster.config, create_id(index));
        let path = cluster.get_replica_path(index, "data");
        vumara_storage::DataDirectory::clear_for_upgrade(Arc::new(OsFileSystem), &path, identity)
            .unwrap();
    }
    recover_from_4_disks(&mut cluster, &indexes);
    cluster.start_replicas(ALL);
    cluster.assert_path_is_held();
}

#[test]
fn a_failed_trial_is_repeated() {
    let cluster = start_cluster();
    let marker = cluster.directory.0.join("repaired");
    write_program(
        &cluster,
        "next",
        &format!("[ -e {} ] || exit 3", marker.display()),
    );
    expect_status(&cluster, &format_stage_command(&cluster, 0, "next"), 1);
    fs::write(marker, "").unwrap();
    cluster.wait_for_status(0, "the trial has passed", |status| {
        status.upgrade.trials.iter().any(|it| it.result.is_ok())
    });
}

#[test]
fn no_trial_and_no_listener_outlives_its_owner() {
    let cluster = start_cluster();
    write_program(&cluster, "next", "");
    let digest = stage_program(&cluster, ALL, "next");
    prepare_change(&cluster, &format!("--release {digest}"));
    // Only the first call hangs.
    let file = cluster.directory.0.join("trial.pid");
    let prelude = format!(
        "[ -e {0} ] && exit 1; echo $$ > {0}; exec sleep 100",
        file.display()
    );
    write_program(&cluster, "hanging", &prelude);
    stage_program(&cluster, [0], "hanging");
    wait_until("the trial runs", || {
        fs::read_to_string(&file).is_ok_and(|it| it.ends_with('\n'))
    });
    let process_id = fs::read_to_string(&file).unwrap();
    let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", process_id.trim()));
    schedule_upgrade(&cluster);
    wait_for_upgrade(&cluster, [0], 1);
    wait_until("the trial has ended", || {
        !read_file("stat").is_ok_and(|it| !it.contains(") Z "))
    });

    let line = "recover collect --config replica-0/replica.toml --output evidence-0";
    expect_status(&cluster, line, 0);
    let address = cluster.config.replicas[0].addresses.device;
    wait_until("the device port refuses connections", || {
        let result = TcpStream::connect_timeout(&address, Duration::from_secs(1));
        result.is_err_and(|it| it.kind() == std::io::ErrorKind::ConnectionRefused)
    });
}

#[test]
fn a_backup_from_before_a_recovery_is_pinned_to_the_recovering_program() {
    let mut cluster = start_cluster();
    write_program(&cluster, "first", "");
    let digest = stage_program(&cluster, ALL, "first");
    apply_change(&cluster, &format!("--release {digest}"));
    wait_for_upgrade(&cluster, ALL, 1);
    expect_status(&cluster, "backup replica-4 --output saved", 0);
    ALL.for_each(|index| cluster.kill_replica(index));
    recover_from_4_disks(&mut cluster, &[0, 1, 2, 3]);
    cluster.start_replicas([0, 1, 2, 3, 5, 6]);
    let line = "restore saved --output restored --cluster replica-0 --key replica-4/replica.key";
    expect_status(&cluster, line, 0);
    let read_pin = |name| fs::read(cluster.directory.0.join(name).join("programs/pinned")).unwrap();
    assert_eq!(read_pin("restored"), read_pin("replica-4"));
}
