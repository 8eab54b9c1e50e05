//! Every issued key file obtains the key of every master secret, in any order of the two commands.

mod support;

use std::fs;
use std::path::Path;
use std::process::Command;

use support::LocalCluster;
use vumara_config::{ObserverKeys, ReplicaKeys, read_device_keys};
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
