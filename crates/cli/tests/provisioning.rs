//! Every issued key file obtains the key of every master secret, in any order of the two commands.

mod support;

use std::fs;
use std::path::Path;
use std::process::Command;

use support::{LocalCluster, assert_refused, run_vumara};
use vumara_config::{ObserverKeys, ProvisioningKeys, ReplicaKeys, read_device_keys};
use vumara_protocol::{DeviceId, DeviceKeys, KeyEntry, ReplicaId};

fn run_keys(directory: &Path, line: &str) {
    let output = Command::new(env!("CARGO_BIN_EXE_vumara"))
        .current_dir(directory)
        .args(format!("keys {line} --cluster .").split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn renew_replica(directory: &Path, name: &str) -> ReplicaKeys {
    run_keys(
        directory,
        &format!("renew-replica --replica 0 --output {name}"),
    );
    ReplicaKeys::load(&directory.join(name)).unwrap()
}

fn can_obtain_key(mut keys: DeviceKeys, replica: &ReplicaKeys) -> bool {
    let expected = (replica.master_secret).derive_key(keys.device, keys.generation);
    let entry = KeyEntry::new(
        &expected,
        replica.key_table.find_key(keys.device, keys.generation),
    );
    keys.unwrap_key(
        ReplicaId::FIRST,
        &replica.master_secret.compute_id(),
        &entry,
    ) && keys.keys[0] == expected
}

/// Leaves the fields that versions before 0.4.0 wrote.
fn remove_wrapping_secret(cluster: &LocalCluster) {
    let path = cluster.directory.get_provisioning_file();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.split_once("wrapping_secret").unwrap().0).unwrap();
}

#[test]
#[should_panic(expected = "the initial secrets yield the key")]
fn all_initial_secrets_of_an_upgraded_cluster_yield_no_later_key() {
    let cluster = LocalCluster::create();
    remove_wrapping_secret(&cluster);
    let secrets = std::array::from_fn(|index| {
        (ReplicaKeys::load(&cluster.get_replica_path(index, "replica.key")).unwrap()).master_secret
    });
    let replica = renew_replica(&cluster.directory.0, "new.key");
    let keys = DeviceKeys::derive(&secrets, DeviceId(0), 0);
    assert!(
        !can_obtain_key(keys, &replica),
        "the initial secrets yield the key"
    );
}

#[test]
fn key_files_from_before_and_after_a_renewal_obtain_its_keys() {
    for is_legacy in [false, true] {
        let cluster = LocalCluster::create();
        let (directory, cluster_id) = (&cluster.directory.0, cluster.config.cluster_id);
        // `vumara dev` holds this lock while it runs.
        let directory_lock = fs::File::open(directory).unwrap();
        directory_lock.lock().unwrap();
        if is_legacy {
            remove_wrapping_secret(&cluster);
        }
        let issue_keys = |generation: u16| {
            let name = format!("{generation}.keys");
            run_keys(
                directory,
                &format!("issue --train 0 --generation {generation} --output {name}"),
            );
            read_device_keys(&directory.join(name), cluster_id)
                .unwrap()
                .remove(0)
        };
        run_keys(directory, "issue --observer 65535 --output last.key");
        let observer = ObserverKeys::load(&directory.join("last.key"), cluster_id).unwrap();
        let mut files = Vec::from([0, 7, 8, 60_000].map(issue_keys));
        files.push(observer.to_device_keys());
        // Concurrent commands must not lose each other's records.
        let replicas = std::thread::scope(|scope| {
            (["a.key", "b.key"].map(|name| scope.spawn(move || renew_replica(directory, name))))
                .map(|thread| thread.join().unwrap())
        });
        files.extend([1, 9, 60_001].map(issue_keys));
        for keys in files {
            for replica in &replicas {
                assert!(can_obtain_key(keys.clone(), replica), "{keys:?}");
            }
            let mut revoked = keys.clone();
            revoked.generation = keys.generation.wrapping_add(1);
            assert!(!can_obtain_key(revoked, &replicas[0]), "{keys:?}");
            // The holder of all 7 initial replica key files can derive the other fields.
            let derived = DeviceKeys {
                wrapping_key: None,
                ..keys.clone()
            };
            let expected = is_legacy && !(8..u16::MAX).contains(&keys.generation);
            assert_eq!(can_obtain_key(derived, &replicas[0]), expected, "{keys:?}");
        }
    }
}

fn issue_train_keys(cluster: &LocalCluster, generation: u16) -> DeviceKeys {
    let (directory, name) = (&cluster.directory.0, format!("{generation}.keys"));
    run_keys(
        directory,
        &format!("issue --train 0 --generation {generation} --output {name}"),
    );
    (read_device_keys(&directory.join(name), cluster.config.cluster_id).unwrap()).remove(0)
}

/// Restores the first `provisioning.key`, and deletes `lost_file`, before each command.
fn check_keys_from_backup(lost_file: &str) {
    let cluster = LocalCluster::create();
    let (directory, path) = (
        &cluster.directory.0,
        cluster.directory.get_provisioning_file(),
    );
    let backup = fs::read(&path).unwrap();
    let restore_backup = || {
        fs::write(&path, &backup).unwrap();
        _ = fs::remove_file(directory.join(lost_file));
    };
    let earlier_keys = issue_train_keys(&cluster, 8);
    restore_backup();
    // No link names it, as for an unconfirmed renewal, or one of an earlier epoch.
    let replica = renew_replica(directory, "new.key");
    restore_backup();
    for keys in [earlier_keys, issue_train_keys(&cluster, 9)] {
        let generation = keys.generation;
        assert!(
            can_obtain_key(keys, &replica),
            "generation={generation} gets no key"
        );
    }
}

#[test]
fn a_stale_provisioning_file_locks_no_device_out() {
    check_keys_from_backup("unrelated.toml");
}

#[test]
#[should_panic(expected = "gets no key")]
fn a_stale_provisioning_file_without_key_records_locks_no_device_out() {
    check_keys_from_backup("key-records.toml");
}

#[test]
fn altered_records_and_a_copy_without_the_wrapping_secret_are_refused() {
    for is_altered in [false, true] {
        let cluster = LocalCluster::create();
        let directory = &cluster.directory.0;
        issue_train_keys(&cluster, 60_000);
        if is_altered {
            let path = directory.join("key-records.toml");
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.replace("start = 60000", "start = 50000")).unwrap();
        } else {
            remove_wrapping_secret(&cluster);
        }
        let output = Command::new(env!("CARGO_BIN_EXE_vumara"))
            .current_dir(directory)
            .args("keys renew-replica --replica 0 --output new.key --cluster .".split(' '))
            .output()
            .unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains("check_value does not match"), "{error}");
        assert!(!directory.join("new.key").exists());
    }
}

#[test]
fn a_failed_issue_records_no_revocation() {
    let cluster = LocalCluster::create();
    let path = cluster.directory.get_provisioning_file();
    let before = fs::read(&path).unwrap();
    for (options, expected) in [
        ("--generation=1 --output=cluster.toml", "exists"),
        ("--generation=65535 --output=new.keys", "less than 65535"),
    ] {
        let line = format!("keys issue --cluster=. --train=0 {options}");
        assert_refused(
            &run_vumara(&cluster.directory.0, line.split(' ')),
            &[expected],
        );
    }
    assert_eq!(fs::read(&path).unwrap(), before);
}

#[test]
fn a_longer_fence_is_prepared_only_with_the_provisioning_file() {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    fs::rename(root.join("provisioning.key"), root.join("offline.key")).unwrap();
    fs::write(root.join("limits.toml"), "removal_wait_ms = 200000").unwrap();
    let prepare_change = |option: &[&str]| {
        let line = "change prepare --cluster=. --parameters=limits.toml --output=limits.change";
        run_vumara(root, line.split(' ').chain(option.iter().copied()))
    };
    assert_refused(&prepare_change(&[]), &["the provisioning file must record"]);
    assert!(!root.join("limits.change").exists());
    assert!(
        prepare_change(&["--provisioning=offline.key"])
            .status
            .success()
    );
    let keys = ProvisioningKeys::load(&root.join("offline.key"), cluster.config.cluster_id);
    assert_eq!(
        keys.unwrap().recovery.prepared_fences,
        [(1, 210_000)].into()
    );

    // An earlier release writes the same change without a record.
    let change = vumara_config::read_change_file(&root.join("limits.change")).unwrap();
    vumara_config::write_change_file(&root.join("old.change"), &change, false).unwrap();
    let confirm_change = |name| {
        run_vumara(
            root,
            [
                "change",
                "confirm",
                name,
                "--cluster=.",
                "--dispatcher=0",
                "--timeout-s=60",
            ],
        )
    };
    assert_refused(
        &confirm_change("old.change"),
        &["no provisioning file records"],
    );
    assert_eq!(confirm_change("limits.change").status.code(), Some(4));
}

#[test]
fn no_key_that_depends_on_an_ended_epoch_is_issued() {
    let cluster = LocalCluster::create();
    let run_line = |line: &str| run_vumara(&cluster.directory.0, line.split(' '));
    for line in [
        "recover --cluster=. --accept-data-loss --recovery-key=recovery-0.key --output=epoch-1 replica-0/data",
        "recover sign --recovery-key=recovery-1.key epoch-1",
    ] {
        let output = run_line(line);
        assert!(output.status.success(), "{output:?}");
    }
    let output = run_line("keys renew-replica --cluster=. --replica=0 --output=new.key");
    assert_refused(&output, &["epoch=0 has ended"]);
    run_keys(&cluster.directory.0, "issue --train=0 --output=train.keys");
    assert!(
        run_line("recover install --cluster=. epoch-1")
            .status
            .success()
    );
    renew_replica(&cluster.directory.0, "new.key");
}

#[test]
#[should_panic(expected = "one console has confirmed its own command")]
fn a_console_with_the_key_files_of_two_dispatchers_does_not_confirm_its_own_command() {
    let cluster = LocalCluster::start();
    let confirm_command = |dispatcher: u32| {
        let line = format!("dispatch --cluster=. --dispatcher={dispatcher} revoke-keys train 0");
        run_vumara(&cluster.directory.0, line.split(' '))
            .status
            .code()
    };
    assert_eq!(confirm_command(0), Some(4));
    assert!(
        confirm_command(1) != Some(0),
        "one console has confirmed its own command"
    );
}
