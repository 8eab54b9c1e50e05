//! Upgrades of real replica processes. A "release" here is a script that executes this build, so it
//! has another digest and equal formats. The scenario `upgrade` uses two builds that differ.

#[path = "upgrade/failures.rs"]
mod failures;
mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use support::*;
use vumara_config::ClusterConfig;
use vumara_consensus::message::{Message, PEER_PROTOCOL_VERSION};
use vumara_launcher::{ChildProcess, Signal};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};
use vumara_server::{
    Hooks, PeerContext, PeerInterceptor, ReplicaConfig, ReplicaStatus, fetch_status,
    get_storage_identity, import_pending_upgrade, open_installation, run_replica,
};
use vumara_service::{Shutdown, ThreadGroup};
use vumara_storage::OsFileSystem;

const ALL: std::ops::Range<usize> = 0..REPLICA_COUNT;

fn start_cluster() -> LocalCluster {
    let mut cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 1_000;
        })
        .unwrap();
    }
    cluster.start_replicas(ALL);
    cluster.grant_path();
    cluster
}

/// Writes a program that runs `prelude` and then this build. It logs each start as a replica or an
/// observer to `NAME.starts`.
fn write_program(cluster: &LocalCluster, name: &str, prelude: &str) -> PathBuf {
    let path = cluster.directory.0.join(name);
    let text = format!(
        "#!/bin/sh\n[ \"$1\" = upgrade ] || echo \"$$ $*\" >> {}.starts\n{prelude}\nexec {BINARY} \"$@\"\n",
        path.display()
    );
    fs::write(&path, text).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

/// Counts the starts of the program `name` whose arguments contain `pattern`.
fn count_starts(cluster: &LocalCluster, name: &str, pattern: &str) -> usize {
    let text = fs::read_to_string(cluster.directory.0.join(format!("{name}.starts")));
    (text.unwrap_or_default().lines())
        .filter(|line| line.contains(pattern))
        .count()
}

fn run_command(cluster: &LocalCluster, line: &str) -> Output {
    run_vumara(&cluster.directory.0, line.split_whitespace())
}

#[track_caller]
fn expect_status(cluster: &LocalCluster, line: &str, expected_code: i32) -> String {
    let output = run_command(cluster, line);
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(expected_code), "{line}: {text}");
    text
}

fn format_stage_command(cluster: &LocalCluster, index: usize, name: &str) -> String {
    let config = cluster.get_replica_path(index, "replica.toml");
    format!("upgrade stage --config {} {name}", config.display())
}

/// Stages the program `name` on the replicas `indexes`, and returns its digest.
fn stage_program(
    cluster: &LocalCluster,
    indexes: impl IntoIterator<Item = usize>,
    name: &str,
) -> String {
    let stage = |index| {
        expect_status(
            cluster,
            &(format_stage_command(cluster, index, name) + " --no-wait"),
            0,
        )
    };
    let text = indexes
        .into_iter()
        .map(stage)
        .reduce(|_, last| last)
        .unwrap();
    text.trim()
        .strip_prefix("program_digest=")
        .unwrap()
        .to_owned()
}

fn parse_public_key(text: &str) -> &str {
    let mut words = text.split_whitespace();
    (words.find_map(|word| word.strip_prefix("public_key="))).unwrap()
}

/// Writes `next.change`, and returns its difference.
fn prepare_change(cluster: &LocalCluster, options: &str) -> String {
    _ = fs::remove_file(cluster.directory.0.join("next.change"));
    let line = format!("change --cluster . prepare {options} --output next.change");
    expect_status(cluster, &line, 0)
}

/// Prepares a change with `options`, and confirms it as both dispatchers.
fn apply_change(cluster: &LocalCluster, options: &str) -> String {
    let text = prepare_change(cluster, options);
    expect_status(
        cluster,
        "change --cluster . confirm next.change --dispatcher 0",
        4,
    );
    let result = expect_status(
        cluster,
        "change --cluster . confirm next.change --dispatcher 1",
        0,
    );
    assert!(result.contains("is in force"), "{result}");
    text
}

fn get_status(cluster: &LocalCluster, index: usize) -> ReplicaStatus {
    fetch_status(cluster.config.replicas[index].addresses.http, TIMEOUT).unwrap()
}

fn wait_for_upgrade(cluster: &LocalCluster, indexes: impl IntoIterator<Item = usize>, number: u32) {
    for index in indexes {
        cluster.wait_for_status(index, "it is ready after the upgrade", |status| {
            status.is_ready && status.upgrade.number == number
        });
    }
}

#[test]
fn replicas_and_an_observer_upgrade_twice_and_keep_grants_sessions_and_the_audit_log() {
    let mut cluster = start_cluster();
    let _observer = cluster.start_observer();
    cluster.wait_for_audit_height(1);
    let mut train = cluster.connect_train();
    let mut digests = Vec::new();
    for (number, name) in [(1, "first"), (2, "second")] {
        write_program(&cluster, name, "");
        let text = expect_status(&cluster, &format_stage_command(&cluster, 0, name), 0);
        assert!(
            text.contains(concat!("version=", env!("CARGO_PKG_VERSION"))),
            "{text}"
        );
        let digest = stage_program(&cluster, ALL, name);
        expect_status(&cluster, &format!("upgrade stage --log audit {name}"), 0);
        let text = apply_change(&cluster, &format!("--release {digest}"));
        assert!(
            text.contains(&digest) && !text.contains("excused"),
            "{text}"
        );
        wait_for_upgrade(&cluster, ALL, number);
        let changes_file = cluster.directory.0.join("changes.bin");
        let changes = fs::read(&changes_file).unwrap();
        fs::remove_file(&changes_file).unwrap();
        let line = format!("change --cluster . prepare --release {digest} --output unused");
        assert_refused(
            &run_command(&cluster, &line),
            &["error: the cluster has", "change sync"],
        );
        fs::write(&changes_file, changes).unwrap();
        digests.push(digest);
        assert_eq!(
            count_starts(&cluster, name, "replica --config"),
            REPLICA_COUNT
        );
        wait_until("the observer follows", || {
            count_starts(&cluster, name, "observer") == 1
        });
        let request = vumara_authority::Request::Move {
            path: GRANTED_PATH.into(),
            marks: 0b111,
        };
        let answer = train.send_request(&request, TIMEOUT).unwrap();
        assert_eq!(list_segments(&answer.reply), GRANTED_PATH);
    }
    cluster.wait_for_audit_height(get_status(&cluster, 0).node.final_height);
    let text = expect_status(&cluster, "audit verify --json --cluster .", 0);
    let summary: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(summary["gaps"], serde_json::json!([]), "{text}");
    let text = expect_status(&cluster, "audit export --cluster .", 0);
    for digest in digests {
        assert_eq!(
            text.matches(&digest).count(),
            2,
            "each dispatcher's command names the program"
        );
    }

    // The installed program runs the selected one, and every disk has the state.
    for index in ALL {
        cluster.stop_replica(index, Signal::KILL);
    }
    cluster.start_replicas(ALL);
    assert_eq!(
        count_starts(&cluster, "second", "replica --config"),
        2 * REPLICA_COUNT
    );
    cluster.assert_path_is_held();
}

#[test]
fn an_unfit_program_gets_no_statement_and_no_change_can_name_it() {
    let cluster = start_cluster();
    let describe =
        r#"[ "$2" = describe ] && echo '{"version":"9.0.0","state_versions":[99]}' && exit"#;
    let fail = r#"[ "$2" = trial ] && echo cannot start >&2 && exit 3"#;
    let mut digest = String::new();
    for (index, prelude, expected) in [
        (0, "exit 0", "no Vumara program"),
        (1, describe, "state_versions=[99]"),
        (2, fail, "cannot start"),
    ] {
        write_program(&cluster, "unfit", prelude);
        let text = expect_status(&cluster, &format_stage_command(&cluster, index, "unfit"), 1);
        assert!(text.contains(expected), "{text}");
        digest = stage_program(&cluster, [index], "unfit");
    }
    // The trial reads the replica's files as a start would.
    write_program(&cluster, "fit", "");
    fs::write(cluster.get_replica_path(3, "replica.key"), "unreadable").unwrap();
    let text = expect_status(&cluster, &format_stage_command(&cluster, 3, "fit"), 1);
    assert!(text.contains("replica.key"), "{text}");

    let prepare = format!("change --cluster . prepare --output next.change --release {digest}");
    assert_refused(
        &run_command(&cluster, &format!("{prepare} --excuse 0,1,2")),
        &["at most 2"],
    );
    assert_refused(
        &run_command(&cluster, &format!("{prepare} --add-trains 1")),
        &["--add-trains"],
    );
    stage_program(&cluster, ALL, "unfit");
    assert_refused(
        &run_command(&cluster, &prepare),
        &["replica=0", "replica=6", "--excuse"],
    );
}

#[test]
fn replicas_that_were_down_lack_the_program_or_have_an_empty_or_old_disk_follow_later() {
    let mut cluster = start_cluster();
    let (data, backup) = (
        cluster.get_replica_path(4, "data"),
        cluster.get_replica_path(4, "backup"),
    );
    for index in [4, 5, 6] {
        cluster.stop_replica(index, Signal::KILL);
    }
    copy_directory(&data, &backup);
    cluster.start_replicas([4]);
    write_program(&cluster, "first", "");
    let digest = stage_program(&cluster, 0..6, "first");
    let text = apply_change(&cluster, &format!("--release {digest} --excuse 5,6"));
    assert!(text.contains("! replica 5 is excused"), "{text}");
    cluster.start_replicas([5]);
    wait_for_upgrade(&cluster, 0..6, 1);

    // Replica 6 also misses a new key, under which the second certificate is signed.
    let text = expect_status(
        &cluster,
        "keys renew-replica --cluster . --replica 0 --output renewed.key",
        0,
    );
    let public_key = parse_public_key(&text);
    apply_change(&cluster, &format!("--replica 0 --public-key {public_key}"));
    cluster.wait_for_exit(0);
    fs::rename(
        cluster.directory.0.join("renewed.key"),
        cluster.get_replica_path(0, "replica.key"),
    )
    .unwrap();
    cluster.start_replicas([0]);
    cluster.stop_replica(5, Signal::KILL);
    write_program(&cluster, "second", "");
    let digest = stage_program(&cluster, 0..6, "second");
    apply_change(&cluster, &format!("--release {digest} --excuse 5,6"));

    cluster.spawn_replica(6);
    cluster.wait_for_status(6, "it names the missing program", |status| {
        (status.upgrade.missing_program).is_some_and(|it| it.to_string() == digest)
    });
    let output = run_command(&cluster, "status --cluster .");
    let expected = format!("Replicas [6] wait for `vumara upgrade stage` of program {digest}.");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains(&expected),
        "{output:?}"
    );
    expect_status(&cluster, &format_stage_command(&cluster, 6, "second"), 0);
    fs::remove_dir_all(cluster.get_replica_path(5, "data")).unwrap();
    cluster.spawn_replica(5);
    wait_for_upgrade(&cluster, ALL, 3);
    cluster.stop_replica(4, Signal::KILL);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&backup, &data).unwrap();
    cluster.spawn_replica(4);
    wait_for_upgrade(&cluster, [4], 3);
    assert_eq!(
        count_starts(&cluster, "second", "replica --config"),
        REPLICA_COUNT + 1
    );

    // All three are now needed.
    cluster.stop_replica(1, Signal::KILL);
    cluster.stop_replica(2, Signal::KILL);
    cluster.assert_path_is_held();
}

/// Confirms the prepared upgrade, and returns once the replicas have scheduled it.
fn schedule_upgrade(cluster: &LocalCluster) {
    expect_status(
        cluster,
        "change --cluster . confirm next.change --dispatcher 0",
        4,
    );
    let mut command = Command::new(BINARY);
    (command
        .current_dir(&cluster.directory.0)
        .stdout(Stdio::null()))
    .args("change --cluster . confirm next.change --dispatcher 1".split(' '));
    let _console =
        ChildProcess::spawn(command, &cluster.directory.0.join("console.log"), &[]).unwrap();
    cluster.wait_for_status(0, "the upgrade is scheduled", |status| {
        status.node.upgrade_tick.is_some() || status.upgrade.number > 0
    });
}

#[test]
fn all_replicas_crash_during_an_upgrade_to_a_program_that_fails_and_a_pin_restores_service() {
    let mut cluster = start_cluster();
    write_program(&cluster, "failing", r#"[ "$1" = replica ] && exit 9"#);
    let digest = stage_program(&cluster, ALL, "failing");
    prepare_change(&cluster, &format!("--release {digest}"));
    schedule_upgrade(&cluster);
    ALL.for_each(|index| cluster.kill_replica(index));
    for _ in 0..2 {
        ALL.for_each(|index| cluster.spawn_replica(index));
        // Without the program's device port, one that has missed the certificate keeps waiting.
        wait_until("5 replicas have executed the program", || {
            ALL.filter(|&index| cluster.poll_exit_code(index) == Some(9))
                .count()
                >= 5
        });
        ALL.for_each(|index| cluster.kill_replica(index));
    }
    write_program(&cluster, "fallback", "");
    for index in ALL {
        let command = format_stage_command(&cluster, index, "fallback").replace("stage", "pin");
        expect_status(&cluster, &command, 0);
        cluster.spawn_replica(index);
    }
    cluster.assert_path_is_held();
    let text = expect_status(&cluster, "change --cluster . sync", 0);
    assert!(text.contains("Configuration 1 is in force"), "{text}");
}

/// Orders correctly, but sends its upgrade vote only to `recipients`, and no certificate.
struct Liar {
    recipients: Arc<AtomicU8>,
}

impl PeerInterceptor for Liar {
    fn intercept_outgoing(
        &mut self,
        context: &mut PeerContext<'_>,
        recipients: ReplicaMask,
        message: Message,
    ) {
        let recipients = match message {
            Message::UpgradeVote(_) => ReplicaMask(self.recipients.load(Ordering::Relaxed)),
            Message::UpgradeCertificate(_) => return,
            _ => recipients,
        };
        context.send_message(recipients, &message);
    }

    /// Without a certificate of its own, it keeps repeating its vote, and serves none to devices.
    fn intercept_incoming(
        &mut self,
        context: &mut PeerContext<'_>,
        sender: ReplicaId,
        message: Message,
    ) {
        if !matches!(
            message,
            Message::UpgradeVote(_) | Message::UpgradeCertificate(_)
        ) {
            context.node.handle_message(context.now, sender, message);
        }
    }
}

/// Runs replicas 5 and 6 as [`Liar`]s in this process. They have no staged program.
fn start_liars(cluster: &mut LocalCluster, recipients: &Arc<AtomicU8>) -> ThreadGroup {
    let mut threads = ThreadGroup::new(Shutdown::default());
    for index in [5, 6] {
        cluster.kill_replica(index);
        let (path, recipients) = (
            cluster.get_replica_path(index, "replica.toml"),
            recipients.clone(),
        );
        let run_liar = move |shutdown: &Shutdown| {
            let hooks = Hooks {
                peer_interceptor: Some(Box::new(Liar { recipients })),
                ..Hooks::default()
            };
            run_replica(&path, hooks, shutdown.clone())
        };
        threads.spawn_thread("liar", run_liar).unwrap();
    }
    wait_for_upgrade(cluster, [5, 6], 0);
    threads
}

#[test]
fn two_liars_that_withhold_their_votes_prevent_no_upgrade() {
    let mut cluster = start_cluster();
    let _liars = start_liars(&mut cluster, &Arc::default());
    write_program(&cluster, "next", "");
    let digest = stage_program(&cluster, 0..5, "next");
    apply_change(&cluster, &format!("--release {digest} --excuse 5,6"));
    wait_for_upgrade(&cluster, 0..5, 1);
    cluster.assert_path_is_held();
}

#[test]
fn a_certificate_that_liars_give_to_one_replica_reaches_those_that_were_down_or_lack_the_state() {
    let mut cluster = start_cluster();
    let recipients = Arc::default();
    let liars = start_liars(&mut cluster, &recipients);
    write_program(&cluster, "next", "");
    let digest = stage_program(&cluster, 0..5, "next");
    prepare_change(&cluster, &format!("--release {digest} --excuse 5,6"));
    cluster.kill_replica(3);
    cluster.kill_replica(4);
    schedule_upgrade(&cluster);
    for index in 0..3 {
        cluster.wait_for_status(index, "it has synced the last state", |status| {
            let node = &status.node;
            node.upgrade_tick == Some(node.tick) && node.stable_height == node.final_height
        });
    }
    // Replica 0 holds the votes of 1 and 2, which then miss its certificate.
    cluster.wait_for_status(0, "it has waited for a second", |status| {
        status.node.final_age_ms > 1_000
    });
    cluster.kill_replica(1);
    cluster.kill_replica(2);
    recipients.store(1, Ordering::Relaxed);
    cluster.wait_for_status(0, "it runs the next release", |status| {
        status.upgrade.number == 1
    });
    drop(liars);
    // The last two find nobody in the outgoing release from whom they could catch up.
    for index in 1..5 {
        cluster.spawn_replica(index);
        cluster.wait_for_status(index, "it follows", |status| status.upgrade.number == 1);
    }
    wait_for_upgrade(&cluster, 0..5, 1);
    assert!(
        [3, 4]
            .iter()
            .all(|&index| get_status(&cluster, index).node.transfer_count > 0)
    );
    cluster.assert_path_is_held();
}

#[test]
fn an_observer_gets_the_last_batches_of_a_release_from_replicas_without_an_archive() {
    let mut cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 1_000;
            // Nothing is pruned before the upgrade, so only that can cause a gap.
            config.consensus.checkpoint_interval_ms = 60_000;
            config.archive.max_mib = Some(0);
        })
        .unwrap();
    }
    ALL.for_each(|index| cluster.spawn_replica(index));
    let _observer = cluster.start_observer();
    cluster.grant_path();
    cluster.wait_for_audit_height(1);
    write_program(&cluster, "next", "");
    let digest = stage_program(&cluster, ALL, "next");
    apply_change(&cluster, &format!("--release {digest}"));
    wait_for_upgrade(&cluster, ALL, 1);
    cluster.wait_for_audit_height(get_status(&cluster, 0).node.final_height + 1);
    let text = expect_status(&cluster, "audit verify --json --cluster .", 0);
    let summary: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(summary["gaps"], serde_json::json!([]), "{text}");
}

/// Two builds that cannot replace each other must not report one version.
#[test]
fn the_version_changes_with_the_peer_protocol_and_the_stored_formats() {
    let output = run_vumara(Path::new("."), ["--version"]);
    let text = String::from_utf8(output.stdout).unwrap();
    let formats = (
        PEER_PROTOCOL_VERSION,
        vumara_storage::FORMAT_VERSION,
        *vumara_execution::STATE_VERSIONS.end(),
    );
    assert_eq!(
        (text.split(['+', '\n']).next().unwrap(), formats),
        ("vumara 0.6.0", (7, 6, 6))
    );
}

/// Deletes the data of all but `survivor_indexes`, and installs the next epoch without accepting a loss.
fn recover_from_4_disks(cluster: &mut LocalCluster, survivor_indexes: &[usize]) {
    for index in ALL {
        if !survivor_indexes.contains(&index) {
            fs::remove_dir_all(cluster.get_replica_path(index, "data")).unwrap();
        }
        let line = format!(
            "recover collect --config replica-{index}/replica.toml --output evidence-{index}"
        );
        expect_status(cluster, &line, 0);
    }
    let evidence: String = ALL.map(|index| format!(" evidence-{index}")).collect();
    let keys = "--recovery-key recovery-0.key --recovery-key recovery-1.key";
    expect_status(
        cluster,
        &format!("recover --cluster cluster.toml {keys} --output epoch-1{evidence}"),
        0,
    );
    expect_status(cluster, "recover install --cluster cluster.toml epoch-1", 0);
    for index in ALL {
        let line = format!(
            "recover install --config replica-{index}/replica.toml epoch-1/replica-{index}"
        );
        expect_status(cluster, &line, 0);
    }
    cluster.config = ClusterConfig::load(&cluster.directory.0).unwrap();
}

#[test]
fn a_recovery_finds_the_state_that_only_upgrade_certificates_prove() {
    let mut cluster = start_cluster();
    write_program(&cluster, "failing", r#"[ "$1" = replica ] && exit 9"#);
    let digest = stage_program(&cluster, ALL, "failing");
    prepare_change(&cluster, &format!("--release {digest}"));
    schedule_upgrade(&cluster);
    let mut indexes = Vec::new();
    wait_until("4 replicas have executed the program", || {
        indexes = Vec::from_iter(
            ALL.filter(|&index| cluster.poll_exit_code(index) == Some(9))
                .take(4),
        );
        indexes.len() == 4
    });
    ALL.for_each(|index| cluster.kill_replica(index));
    // Each has converted its directory, and has not yet heard a peer.
    for &index in &indexes {
        let path = cluster.get_replica_path(index, "replica.toml");
        let config = ReplicaConfig::load(&path).unwrap().resolve_paths(&path);
        let installation = open_installation(Arc::new(OsFileSystem), &path, &config).unwrap();
        let identity = get_storage_identity(&cluster.config, create_id(index));
        import_pending_upgrade(
            &installation,
            Arc::new(OsFileSystem),
            &config.data_directory,
            identity,
        )
        .unwrap();
    }
    recover_from_4_disks(&mut cluster, &indexes);
    cluster.start_replicas(ALL);
    cluster.assert_path_is_held();
}

#[test]
fn an_upgraded_cluster_recovers_with_the_installing_program_and_upgrades_again() {
    let mut cluster = start_cluster();
    write_program(&cluster, "first", "");
    let digest = stage_program(&cluster, ALL, "first");
    apply_change(&cluster, &format!("--release {digest}"));
    wait_for_upgrade(&cluster, ALL, 1);
    (4..7).for_each(|index| cluster.kill_replica(index));
    recover_from_4_disks(&mut cluster, &[0, 1, 2, 3]);
    cluster.start_replicas(4..7);
    wait_for_upgrade(&cluster, ALL, 0);
    cluster.assert_path_is_held();
    let pin = fs::read_to_string(cluster.get_replica_path(4, "programs/pinned")).unwrap();
    assert!(pin.starts_with("1 0 ") && !pin.contains(&digest), "{pin}");

    apply_change(&cluster, &format!("--release {digest}"));
    wait_for_upgrade(&cluster, ALL, cluster.config.number() + 1);
    cluster.kill_replica(4);
    cluster.start_replicas([4]);
    assert_eq!(count_starts(&cluster, "first", "replica-4/"), 3);
    cluster.assert_path_is_held();
}

#[test]
fn a_new_machine_with_the_clusters_program_installed_follows_without_staging() {
    let mut cluster = start_cluster();
    let digest = stage_program(&cluster, [0], BINARY);
    let staged = cluster.get_replica_path(0, &format!("programs/{digest}"));
    for index in 1..REPLICA_COUNT {
        let directory = cluster.get_replica_path(index, "programs");
        fs::create_dir(&directory).unwrap();
        fs::hard_link(&staged, directory.join(&digest)).unwrap();
    }
    apply_change(&cluster, &format!("--release {digest}"));
    wait_for_upgrade(&cluster, ALL, 1);
    cluster.kill_replica(6);
    for name in ["data", "programs"] {
        fs::remove_dir_all(cluster.get_replica_path(6, name)).unwrap();
    }
    cluster.spawn_replica(6);
    wait_for_upgrade(&cluster, [6], 1);

    // A pin outlasts the data.
    write_program(&cluster, "patched", "");
    let command = format_stage_command(&cluster, 6, "patched").replace("stage", "pin");
    expect_status(&cluster, &command, 0);
    cluster.kill_replica(6);
    fs::remove_dir_all(cluster.get_replica_path(6, "data")).unwrap();
    cluster.spawn_replica(6);
    wait_for_upgrade(&cluster, [6], 1);
    // It runs from the start, and again once the replica has the certificate.
    assert_eq!(count_starts(&cluster, "patched", "replica --config"), 2);
}
