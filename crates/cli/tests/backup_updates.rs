//! An update of a backup never replaces good data with worse, and its success means that a restore works.

mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use support::{BINARY, LocalCluster, assert_refused, copy_directory, run_vumara, wait_until};
use vumara_launcher::ChildProcess;
use vumara_observer::log::list_segments;

type Files = BTreeMap<PathBuf, Vec<u8>>;
type Damage = fn(&Path);

const DAMAGES: [(&str, Damage); 4] = [
    ("missing", |path| fs::remove_file(path).unwrap()),
    ("empty", |path| fs::write(path, "").unwrap()),
    ("truncated", |path| {
        edit_bytes(path, |it| it.truncate(it.len() / 3))
    }),
    ("overwritten", |path| {
        edit_bytes(path, |it| it[..8].fill(0xff))
    }),
];

fn edit_bytes(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn run_line(directory: &Path, line: &str) -> Output {
    run_vumara(directory, line.split(' '))
}

#[track_caller]
fn expect_success(directory: &Path, line: &str) {
    let output = run_line(directory, line);
    assert!(output.status.success(), "{line}: {output:?}");
}

fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        match entry.path().is_dir() {
            true => files
                .extend((read_files(&entry.path()).into_iter()).map(|it| (name.join(it.0), it.1))),
            false => _ = files.insert(name, fs::read(entry.path()).unwrap()),
        }
    }
    files
}

/// Restores `saved` to `restored`, and returns its files.
#[track_caller]
fn restore_files(root: &Path) -> Files {
    _ = fs::remove_dir_all(root.join("restored"));
    expect_success(root, "restore saved --output restored --offline");
    read_files(&root.join("restored"))
}

fn find_object(root: &Path, content: &[u8]) -> PathBuf {
    (root.join("saved/objects")).join(blake3::hash(content).to_string())
}

/// Damages each file in each way, in `source` and in the backup, and then updates that.
fn check_each_damage(root: &Path, source: &str) {
    let backup = format!("backup {source} --output saved");
    expect_success(root, &backup);
    let expected = restore_files(root);
    for (name, content) in &expected {
        let path = root.join(source).join(name);
        for (damage_name, apply_damage) in DAMAGES {
            let permissions = path.metadata().unwrap().permissions();
            apply_damage(&path);
            let output = run_line(root, &backup);
            let is_kept = restore_files(root) == expected;
            assert!(is_kept, "source={name:?} is {damage_name}: {output:?}");
            fs::write(&path, content).unwrap();
            fs::set_permissions(&path, permissions).unwrap();
            expect_success(root, &backup);

            apply_damage(&find_object(root, content));
            expect_success(root, &backup);
            assert!(
                restore_files(root) == expected,
                "object={name:?} is {damage_name}"
            );
        }
    }
}

#[test]
fn no_damage_of_a_key_or_public_file_reaches_the_backup() {
    let cluster = LocalCluster::create();
    let root = &cluster.directory.0;
    expect_success(
        root,
        "keys issue --cluster . --train 0 --generation 9 --output new.keys",
    );
    check_each_damage(root, ".");
    fs::remove_dir_all(root.join("saved")).unwrap();
    check_each_damage(root, "replica-0");
}

#[test]
fn another_replicas_key_and_outdated_records_are_refused() {
    let cluster = LocalCluster::create();
    let root = &cluster.directory.0;
    expect_success(root, "backup replica-0 --output saved");
    fs::copy(
        root.join("replica-1/replica.key"),
        root.join("replica-0/replica.key"),
    )
    .unwrap();
    let output = run_line(root, "backup replica-0 --output saved");
    assert_refused(
        &output,
        &["is not the key of replica=0", "saved is unchanged"],
    );

    let issue_keys = |generation: u16| {
        let options = format!("--train 0 --generation {generation} --output {generation}.keys");
        expect_success(root, &format!("keys issue --cluster . {options}"));
    };
    issue_keys(9);
    let names = ["provisioning.key", "key-records.toml"];
    let outdated = names.map(|name| (name, fs::read(root.join(name)).unwrap()));
    issue_keys(10);
    expect_success(root, "backup . --output keys");
    (outdated.iter()).for_each(|(name, bytes)| fs::write(root.join(name), bytes).unwrap());
    assert_refused(
        &run_line(root, "backup . --output keys"),
        &["records that the backup has"],
    );
}

#[test]
fn an_observers_key_with_a_changed_digit_is_refused_but_another_key_is_saved() {
    let cluster = LocalCluster::create();
    let root = &cluster.directory.0;
    let (path, backup) = (root.join("observer.key"), "backup . --output saved");
    expect_success(root, backup);
    let text = fs::read_to_string(&path).unwrap();
    let key_index = text.find("keys = [").unwrap();
    let key_index = key_index + text[key_index..].find('"').unwrap() + 1;
    for index in [key_index, text.find("observer = ").unwrap() + 11] {
        let mut bytes = text.clone().into_bytes();
        bytes[index] = if bytes[index] == b'1' { b'2' } else { b'1' };
        fs::write(&path, bytes).unwrap();
        assert_refused(&run_line(root, backup), &["only a few digits"]);
    }
    fs::remove_file(&path).unwrap();
    expect_success(
        root,
        "keys issue --cluster . --observer 1 --output observer.key",
    );
    expect_success(root, backup);
}

#[test]
fn a_first_backup_of_a_damaged_observer_key_does_not_block_the_intact_one() {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    let path = root.join("observer.key");
    let text = fs::read_to_string(&path).unwrap();
    let find_value = |name: &str| {
        let index = text.find(name).unwrap();
        index + text[index..].find('"').unwrap() + 1
    };
    for (index, is_verifiable) in [
        (find_value("keys = ["), true),
        (text.find("observer = ").unwrap() + 11, true),
        (find_value("wrapping_key"), false),
    ] {
        let mut damaged = text.clone().into_bytes();
        damaged[index] = if damaged[index] == b'1' { b'2' } else { b'1' };
        let save_key = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            run_line(root, &format!("backup . --output saved-{index}"))
        };
        assert!(save_key(&damaged).status.success());
        let output = save_key(text.as_bytes());
        if is_verifiable {
            assert!(output.status.success(), "{output:?}");
            assert_refused(&save_key(&damaged), &["only a few digits"]);
        } else {
            assert_refused(&output, &["is updated, except", "observer.key.unverified"]);
        }
        expect_success(root, &format!("restore saved-{index} --output new-{index}"));
        let restored = ["observer.key", "observer.key.unverified"]
            .map(|name| fs::read(root.join(format!("new-{index}/{name}"))).unwrap());
        let mut expected = [text.clone().into_bytes(), damaged];
        expected.rotate_left(usize::from(!is_verifiable));
        assert!(restored == expected, "index={index}");
    }
}

/// Its segments end at the first checkpoint after a sixteenth of `max_log_mib`.
fn start_observer(root: &Path, max_log_mib: u32) -> ChildProcess {
    let mut command = Command::new(BINARY);
    command.args(["observer", "--listen=127.0.0.1:0", "--cluster=observer"]);
    command.arg(format!("--max-log-mib={max_log_mib}"));
    command
        .current_dir(root)
        .stdout(std::process::Stdio::null());
    ChildProcess::spawn(command, &root.join("observer.log"), &[]).unwrap()
}

/// Runs an observer until its log has `count` segments.
fn record_segments(cluster: &LocalCluster, count: usize, max_log_mib: u32) {
    let root = &cluster.directory.0;
    let _observer = start_observer(root, max_log_mib);
    let list_sizes = || {
        let files = list_segments(&root.join("observer/audit")).unwrap_or_default();
        Vec::from_iter((files.iter()).map(|it| it.path.metadata().map_or(0, |it| it.len())))
    };
    // The rate of batches depends on the machine's load, so only a log that stops growing fails.
    let mut sizes = list_sizes();
    while sizes.len() < count {
        wait_until("the log has grown", || {
            cluster.assert_path_is_held();
            list_sizes() != sizes
        });
        sizes = list_sizes();
        assert!(sizes.iter().sum::<u64>() < 16 << 20, "sizes={sizes:?}");
    }
}

fn create_observed_cluster() -> LocalCluster {
    let cluster = LocalCluster::start();
    let root = &cluster.directory.0;
    fs::create_dir(root.join("observer")).unwrap();
    for name in [
        "cluster.toml",
        "layout.bin",
        "genesis.snapshot",
        "observer.key",
    ] {
        fs::copy(root.join(name), root.join("observer").join(name)).unwrap();
    }
    cluster.grant_path();
    cluster
}

#[test]
fn a_saved_audit_log_is_only_extended() {
    let cluster = create_observed_cluster();
    let (root, backup) = (&cluster.directory.0, "backup observer --output saved");
    let log = root.join("observer/audit");
    // The first segment can end after one batch, so only a later one is certain to grow.
    record_segments(&cluster, 2, 1);
    expect_success(root, backup);
    copy_directory(&log, &root.join("earlier-log"));
    record_segments(&cluster, list_segments(&log).unwrap().len() + 1, 1);
    expect_success(root, backup);
    let expected = restore_files(root);
    expect_success(root, "audit verify --cluster restored");

    // The log is lost, replaced by an earlier copy, or begun again with other segments.
    fs::rename(&log, root.join("whole-log")).unwrap();
    // The second time, it is a mount point without its volume.
    for _ in 0..2 {
        assert_refused(&run_line(root, backup), &["the audit log has no segment"]);
        assert!(restore_files(root) == expected);
        fs::create_dir_all(&log).unwrap();
    }
    fs::rename(root.join("earlier-log"), &log).unwrap();
    assert_refused(
        &run_line(root, backup),
        &["does not continue the saved audit log"],
    );
    fs::remove_dir_all(&log).unwrap();
    let saved_height = list_segments(&root.join("whole-log")).unwrap()[2].height;
    let observer = start_observer(root, 1_000);
    wait_until("the new log is longer than the saved first segment", || {
        let output = run_line(root, "audit verify --json --cluster observer");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        summary["last_batch"]["height"].as_u64() > Some(saved_height)
    });
    drop(observer);
    assert_refused(
        &run_line(root, backup),
        &["does not continue the saved audit log"],
    );
    assert!(restore_files(root) == expected);

    fs::remove_dir_all(&log).unwrap();
    fs::rename(root.join("whole-log"), &log).unwrap();
    check_each_damage(root, "observer");

    // A damaged segment without a source is reported once, and withholds nothing else.
    let first = list_segments(&log).unwrap().remove(0).path;
    DAMAGES[3].1(&find_object(root, &fs::read(&first).unwrap()));
    fs::remove_file(first).unwrap();
    let output = run_line(root, "restore saved --output partial --offline");
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    expect_success(root, "audit verify --cluster partial");
    assert_refused(&run_line(root, backup), &["no intact source exists"]);
    expect_success(root, backup);
    assert_eq!(restore_files(root).len(), expected.len());
}

#[test]
fn a_damaged_segment_withholds_no_later_one() {
    let cluster = create_observed_cluster();
    let (root, backup) = (&cluster.directory.0, "backup observer --output saved");
    record_segments(&cluster, 2, 1);
    expect_success(root, backup);
    let saved = restore_files(root);
    let log = root.join("observer/audit");
    let mut segments = list_segments(&log).unwrap();
    record_segments(&cluster, segments.len() + 1, 1);
    let damaged = segments.pop().unwrap().path;
    edit_bytes(&damaged, |bytes| {
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
    });
    let newest = list_segments(&log).unwrap().pop().unwrap().path;

    assert_eq!(run_line(root, backup).status.code(), Some(1));
    let restored = restore_files(root);
    let [damaged, newest] =
        [&damaged, &newest].map(|path| path.strip_prefix(root.join("observer")).unwrap());
    assert!(restored[damaged] == saved[damaged]);
    assert!(restored.contains_key(newest));
}

#[test]
fn a_segment_that_is_closed_during_the_backup_is_copied_again() {
    let cluster = create_observed_cluster();
    let root = &cluster.directory.0;
    record_segments(&cluster, 1, 1);
    // The backup cannot open the segment until the observer has gone on and the test supplies it.
    let log = root.join("observer/audit");
    let newest = list_segments(&log).unwrap().pop().unwrap().path;
    let (count, content) = (
        list_segments(&log).unwrap().len(),
        fs::read(&newest).unwrap(),
    );
    copy_directory(&root.join("observer"), &root.join("source"));
    record_segments(&cluster, count + 1, 1);
    let pipe = root.join("source/audit").join(newest.file_name().unwrap());
    fs::remove_file(&pipe).unwrap();
    assert!(
        Command::new("mkfifo")
            .arg(&pipe)
            .status()
            .unwrap()
            .success()
    );
    let source_log = root.join("source/audit");
    std::thread::spawn(move || {
        let mut writer = fs::File::options().write(true).open(&pipe).unwrap();
        fs::remove_file(&pipe).unwrap();
        copy_directory(&log, &source_log);
        std::io::Write::write_all(&mut writer, &content).unwrap();
    });
    expect_success(root, "backup source --output saved");
    restore_files(root);
    expect_success(root, "audit verify --cluster restored");
}

#[test]
fn a_replica_with_a_replaced_key_is_restored_offline() {
    let mut cluster = LocalCluster::start();
    let root = &cluster.directory.0.clone();
    let output = run_line(
        root,
        "keys renew-replica --cluster . --replica 3 --output new.key",
    );
    let text = String::from_utf8(output.stdout).unwrap();
    let public_key = text.split_once("public_key=").unwrap().1.trim();
    let options = format!("--output a.change --replica 3 --public-key {public_key}");
    expect_success(root, &format!("change prepare --cluster . {options}"));
    run_line(root, "change confirm --cluster . a.change --dispatcher 0");
    expect_success(root, "change confirm --cluster . a.change --dispatcher 1");
    cluster.wait_for_exit(3);
    fs::rename(root.join("new.key"), root.join("replica-3/replica.key")).unwrap();
    cluster.start_replicas([3]);
    let backup = "backup replica-3 --output saved";
    wait_until("the replica has stored the link", || {
        run_line(root, backup).status.success()
    });
    let expected = restore_files(root);
    cluster.stop_replica(3, vumara_launcher::Signal::KILL);
    fs::remove_dir_all(root.join("replica-3/data")).unwrap();
    expect_success(root, backup);
    assert!(restore_files(root) == expected);
}
