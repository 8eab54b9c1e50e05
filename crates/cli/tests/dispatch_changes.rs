//! `vumara dispatch` with older files, and while a change waits for its new key.

mod support;

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use serde_json::Value;
use support::{LocalCluster, TIMEOUT, assert_refused, run_vumara, wait_until};
use vumara_authority::{BlockId, Command as Order, Layout, Parameters, Restriction, RestrictionId};
use vumara_client::DispatcherClient;
use vumara_config::{ClusterDirectory, read_change_file, read_device_keys};
use vumara_launcher::Signal;
use vumara_layout::{LayoutBuilder, Point};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, SigningKey};
use vumara_server::ReplicaConfig;

/// The test's line, with `B5` in two halves and the new block `B8` at its end.
fn create_next_layout() -> Layout {
    create_line(&["B0", "B1", "B2", "B3", "B4", "B5a", "B5b", "B6", "B7", "B8"])
}

/// A block has 250 m if its name contains a 5, and otherwise 500 m.
fn create_line(names: &[&str]) -> Layout {
    let (mut builder, mut x_m) = (LayoutBuilder::default(), 0.0);
    builder.add_boundary(Point::default()).unwrap();
    for (number, name) in (0..).zip(names) {
        let length_m = if name.contains('5') { 250 } else { 500 };
        x_m += f64::from(length_m);
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
        let links = [(number, number + 1)];
        builder.add_block(name, length_m, &links).unwrap();
    }
    builder.build().unwrap()
}

fn run_line(cluster: &LocalCluster, line: &str) -> Output {
    let has_session = line.starts_with("dispatch") || line.starts_with("change confirm");
    let timeout = has_session.then_some("--timeout-s=60");
    let arguments = line.split(' ').chain(timeout).chain(["--cluster=."]);
    run_vumara(&cluster.directory.0, arguments)
}

#[track_caller]
fn expect_status(cluster: &LocalCluster, line: &str, expected: i32) -> String {
    let output = run_line(cluster, line);
    assert_eq!(output.status.code(), Some(expected), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn get_changes_file(cluster: &LocalCluster) -> PathBuf {
    cluster.directory.0.join(ClusterDirectory::CHANGES_FILE)
}

fn connect_dispatcher(cluster: &LocalCluster, index: u32) -> DispatcherClient {
    let path = cluster.directory.get_dispatcher_key_file(index);
    let mut keys = read_device_keys(&path, cluster.config.cluster_id).unwrap();
    DispatcherClient::connect(&cluster.create_service_config(), keys.remove(0), TIMEOUT).unwrap()
}

/// Applies a change with `options`, without waiting for its link.
fn apply_change(cluster: &LocalCluster, options: &str) {
    let path = cluster.directory.0.join("next.change");
    let line = format!("change prepare {options} --output next.change");
    expect_status(cluster, &line, 0);
    let change = read_change_file(&path).unwrap();
    fs::remove_file(path).unwrap();
    for (index, expected) in [(0, false), (1, true)] {
        let is_applied = connect_dispatcher(cluster, index).propose_change(&change, TIMEOUT);
        assert_eq!(is_applied.unwrap(), expected);
    }
}

fn wait_for_change(cluster: &LocalCluster) {
    let mut dispatcher = connect_dispatcher(cluster, 1);
    dispatcher.wait_for_change(TIMEOUT).unwrap();
}

/// Closure 7 covers `B5`, and then its halves.
fn start_with_changed_layout(options: &str) -> LocalCluster {
    change_layout(LocalCluster::start(), options)
}

/// The change also replaces a key, so its link has no certificate for 2,048 ticks of 32 ms.
fn start_with_unpublished_layout() -> LocalCluster {
    let mut cluster = LocalCluster::create();
    for replica in ReplicaId::all() {
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 32_000;
        })
        .unwrap();
    }
    cluster.start_replicas(0..REPLICA_COUNT);
    let public_key = hex::encode(SigningKey::from_seed([9; 32]).public_key().0);
    change_layout(cluster, &format!(" --replica 6 --public-key {public_key}"))
}

fn change_layout(cluster: LocalCluster, options: &str) -> LocalCluster {
    let path = cluster.directory.0.join("network.json");
    create_next_layout().save(path).unwrap();
    expect_status(&cluster, "dispatch close B5 --id 7", 0);
    apply_change(&cluster, &format!("--layout network.json{options}"));
    cluster
}

fn list_stopped_blocks(cluster: &LocalCluster, ids: &[u32]) -> Vec<String> {
    let mut names = Vec::new();
    for id in ids {
        let text = expect_status(cluster, &format!("dispatch show-restriction {id}"), 0);
        assert!(text.contains("stop on"), "{text}");
        let lines = text.lines().filter_map(|line| line.strip_prefix("  "));
        names.extend(lines.map(String::from));
    }
    names.sort();
    names
}

fn list_lift_ids(text: &str) -> Vec<u32> {
    let (_, rest) = text.split_once("vumara dispatch lift ").unwrap();
    let ids = rest.split_once(" --serial ").unwrap().0.split(' ');
    ids.map(|id| id.parse().unwrap()).collect()
}

#[test]
fn a_stop_covers_every_live_block_while_a_change_is_unpublished() {
    let cluster = start_with_unpublished_layout();
    for (selection, expected) in [
        ("--prefix B", "B0 B1 B2 B3 B4 B5a B5b B6 B7 B8"),
        ("--rectangle 2400,-1,3100,1", "B4 B5a B5b B6"),
        ("B1 B5b B8", "B1 B5b B8"),
    ] {
        let text = expect_status(&cluster, &format!("dispatch stop {selection}"), 0);
        assert!(!text.contains("retired"), "{text}");
        let names = list_stopped_blocks(&cluster, &list_lift_ids(&text));
        assert_eq!(names.join(" "), expected);
    }
    // No stop has waited for the link.
    let configuration = connect_dispatcher(&cluster, 1).show_configuration(TIMEOUT);
    assert!(matches!(configuration, Ok((0, Some(_)))));
}

#[test]
fn replicas_publish_a_change_whose_consoles_have_disconnected() {
    let cluster = start_with_changed_layout("");
    let line = "keys list --class=sensor --json --timeout-s=60";
    let mut names: Vec<_> = (expect_status(&cluster, line, 0).lines())
        .map(|line| serde_json::from_str::<Value>(line).unwrap())
        .map(|record| record["name"].as_str().unwrap().to_owned())
        .collect();
    names.sort();
    assert_eq!(names.join(" "), "B0 B1 B2 B3 B4 B5a B5b B6 B7 B8");
}

#[test]
fn the_audit_log_lists_a_stop_of_a_retired_block_under_its_successors() {
    let cluster = start_with_changed_layout("");
    let _observer = cluster.start_observer();
    expect_status(&cluster, "dispatch stop B5 --id 4242", 0);
    wait_for_change(&cluster);
    let text = expect_status(&cluster, "dispatch lift 4242", 0);
    let (_, height) = text
        .trim_end()
        .trim_end_matches('.')
        .rsplit_once(' ')
        .unwrap();
    cluster.wait_for_audit_height(height.parse().unwrap());
    let list_commands = |options: &str| -> Vec<String> {
        let text = expect_status(&cluster, &format!("audit export{options}"), 0);
        (text.lines())
            .map(|line| serde_json::from_str::<Value>(line).unwrap()["command"].to_string())
            .filter(|command| command.contains(r#""id":4242"#))
            .collect()
    };
    let expected = list_commands("");
    assert!(
        expected.len() >= 2 && expected[0].contains("[5]"),
        "{expected:?}"
    );
    assert_eq!(list_commands(" --block B5a"), expected);
    assert!(list_commands(" --block B4").is_empty());
}

#[test]
fn queries_name_only_live_blocks_while_a_change_is_unpublished() {
    let cluster = start_with_unpublished_layout();
    let text = expect_status(&cluster, "dispatch show-restriction 7", 0);
    let expected = "7: closure of 2 blocks, by dispatcher 0, serial 0.0, \
                    NOT PROTECTED: block B5a has no valid report\n  B5a\n  B5b\nCertified";
    assert!(text.starts_with(expected), "{text}");
    for name in ["B5", "#retired-5"] {
        let output = run_line(&cluster, &format!("dispatch show-block {name}"));
        assert_refused(&output, &["is not the name of a block"]);
    }
}

#[test]
fn a_console_with_the_first_files_stops_known_blocks_first_and_then_follows_the_chain() {
    let cluster = start_with_changed_layout(" --add-dispatchers 1");
    wait_for_change(&cluster);
    let line = "dispatch --json stop --rectangle 3100,-1,9000,1 --id 20";
    let document: Value = serde_json::from_str(&expect_status(&cluster, line, 0)).unwrap();
    assert_eq!(document["results"].as_array().unwrap().len(), 2);
    assert_eq!(list_stopped_blocks(&cluster, &[20]), ["B6", "B7"]);
    assert_eq!(list_stopped_blocks(&cluster, &[21]), ["B8"]);

    // The download is saved, so the next selection is made in the layout with a retired block.
    assert!(get_changes_file(&cluster).exists());
    for command in ["stop", "close", "limit-speed --speed-kmh 30"] {
        let line = format!("dispatch {command} --rectangle 2400,-1,3100,1");
        let text = expect_status(&cluster, &line, 0);
        assert!(text.contains("  B4 B6 B5a B5b\n"), "{text}");
    }

    let index = cluster.config.roster.dispatcher_count;
    let line = format!("keys issue --dispatcher {index} --output added.keys");
    expect_status(&cluster, &line, 0);
    for line in ["dispatch stop B8", "dispatch stop-all --keys added.keys"] {
        _ = fs::remove_file(get_changes_file(&cluster));
        expect_status(&cluster, line, 0);
    }
}

#[test]
fn an_added_dispatcher_waits_for_the_replicas_like_any_other() {
    let mut cluster = start_with_changed_layout(" --add-dispatchers 1");
    wait_for_change(&cluster);
    expect_status(&cluster, "change sync", 0);
    let index = cluster.config.roster.dispatcher_count;
    let line = format!("keys issue --dispatcher {index} --output added.keys");
    expect_status(&cluster, &line, 0);
    fs::remove_file(get_changes_file(&cluster)).unwrap();
    (0..REPLICA_COUNT).for_each(|index| _ = cluster.stop_replica(index, Signal::TERM));

    let directory = cluster.directory.0.clone();
    let stop_all = |timeout_s| {
        let line =
            format!("dispatch stop-all --keys added.keys --cluster=. --timeout-s={timeout_s}");
        run_vumara(&directory, line.split(' '))
    };
    std::thread::scope(|scope| {
        let console = scope.spawn(|| stop_all(120));
        assert_refused(&stop_all(1), &["within timeout_s=1", "no command was sent"]);
        cluster.start_replicas(0..REPLICA_COUNT);
        let output = console.join().unwrap();
        assert!(output.status.success(), "{output:?}");
    });
}

#[test]
fn a_stop_goes_out_despite_a_damaged_file_of_changes() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    expect_status(&cluster, "dispatch show-block B8", 0);
    let path = get_changes_file(&cluster);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    assert_refused(&run_line(&cluster, "dispatch close B1"), &["changes.bin"]);
    expect_status(&cluster, "dispatch stop-all", 0);
    let text = expect_status(&cluster, "dispatch stop B5 B6", 0);
    let names = list_stopped_blocks(&cluster, &list_lift_ids(&text));
    assert_eq!(names, ["B5a", "B5b", "B6"]);

    // A layout's difference is not signed, so only its digest reveals the damage.
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(3).position(|it| it == b"B5a").unwrap();
    bytes[offset] = b'X';
    for name in ["B1", "B5a"] {
        fs::write(&path, &bytes).unwrap();
        let text = expect_status(&cluster, &format!("dispatch stop {name}"), 0);
        assert_eq!(list_stopped_blocks(&cluster, &list_lift_ids(&text)), [name]);
    }
}

#[test]
fn a_stop_goes_out_although_its_warning_cannot_be_written() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    fs::write(get_changes_file(&cluster), "damaged").unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_vumara"))
        .args("dispatch stop B5 B6 --timeout-s=60 --cluster=.".split(' '))
        .current_dir(&cluster.directory.0)
        .stderr(fs::File::options().write(true).open("/dev/full").unwrap())
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(0), "{output:?}");
    let ids = list_lift_ids(&String::from_utf8(output.stdout).unwrap());
    assert_eq!(list_stopped_blocks(&cluster, &ids), ["B5a", "B5b", "B6"]);
}

#[test]
fn a_stop_goes_out_although_its_warning_blocks() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    fs::write(get_changes_file(&cluster), "damaged").unwrap();
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write_all(b" ").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let output_path = cluster.directory.0.join("output");
    let mut console = Command::new(env!("CARGO_BIN_EXE_vumara"))
        .args("dispatch stop B5 B6 --timeout-s=60 --cluster=.".split(' '))
        .current_dir(&cluster.directory.0)
        .stdout(fs::File::create(&output_path).unwrap())
        .stderr(Stdio::from(OwnedFd::from(writer)))
        .spawn()
        .unwrap();
    let read_output = || fs::read_to_string(&output_path).unwrap();
    wait_until("the stop's result", || !read_output().is_empty());
    let warnings = std::io::read_to_string(reader).unwrap();
    assert!(warnings.contains("warning: "), "{warnings}");
    assert!(console.wait().unwrap().success());
    let ids = list_lift_ids(&read_output());
    assert_eq!(list_stopped_blocks(&cluster, &ids), ["B5a", "B5b", "B6"]);
}

#[test]
fn a_stop_states_the_longest_lifetime_that_a_train_may_use() {
    let parameters = Parameters {
        permission_lifetime_ms: 5_000,
        ..Parameters::default()
    };
    let mut cluster = LocalCluster::create_with_parameters(Layout::straight_line(8), 2, parameters);
    cluster.start_replicas(0..REPLICA_COUNT);
    for lifetime_ms in [60_000, 2_000] {
        let text = format!("permission_lifetime_ms = {lifetime_ms}");
        fs::write(cluster.directory.0.join("limits.toml"), text).unwrap();
        apply_change(&cluster, "--parameters limits.toml");
        for is_published in [false, true] {
            if is_published {
                wait_for_change(&cluster);
            }
            for line in ["dispatch stop-all", "dispatch list"] {
                let text = expect_status(&cluster, line, 0);
                assert!(text.contains("may go on for 60 s"), "{text}");
            }
        }
    }
}

#[test]
fn a_stop_states_the_lifetime_without_a_query_for_each_missed_link() {
    const LINK_COUNT: u64 = 10;
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    expect_status(&cluster, "dispatch list-trains", 0);
    for number in 2..=LINK_COUNT {
        let text = format!("permission_lifetime_ms = {}", 62_000 - 1_000 * number);
        fs::write(cluster.directory.0.join("limits.toml"), text).unwrap();
        apply_change(&cluster, "--parameters limits.toml");
        wait_for_change(&cluster);
        expect_status(&cluster, "dispatch list-trains", 0);
    }
    let read_input_count = || {
        let input_count = std::cell::Cell::new(0);
        cluster.wait_for_status(0, "a status", |status| {
            input_count.set(status.input_count);
            true
        });
        input_count.get()
    };
    fs::remove_file(get_changes_file(&cluster)).unwrap();
    // A replica also counts resends, so an invocation can exceed the limit on a busy machine.
    wait_until("a stop with fewer inputs than links", || {
        let initial_count = read_input_count();
        let text = expect_status(&cluster, "dispatch stop-all", 0);
        assert!(text.contains("may go on for 60 s"), "{text}");
        read_input_count() - initial_count < LINK_COUNT
    });
}

#[test]
fn a_repeated_stop_completes_its_area_after_a_change() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    let line = "dispatch stop --prefix B --id 50";
    expect_status(&cluster, line, 0);
    for has_saved_layout in [true, false] {
        // Only the first restriction remains, as after a lost reply.
        wait_until("the lift is newer than the reuse of its identifier", || {
            let output = run_line(&cluster, "dispatch lift 51");
            assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
            output.status.success()
        });
        if !has_saved_layout {
            fs::remove_file(get_changes_file(&cluster)).unwrap();
        }
        for _ in 0..2 {
            let text = expect_status(&cluster, line, 3);
            assert!(text.contains("All 2 restrictions"), "{text}");
            assert_eq!(list_stopped_blocks(&cluster, &[51]), ["B8"]);
        }
    }
    // Another area does not adopt the restriction.
    let text = expect_status(&cluster, "dispatch stop B5a --id 51", 3);
    assert!(text.contains("INCOMPLETE"), "{text}");
    assert!(!text.contains("To lift"), "{text}");
    // Nor does one that differs from it only in changed blocks.
    expect_status(&cluster, "dispatch stop B0 B5a --id 60", 0);
    for area in ["B0", "B0 B5b", "B0 B5a B8"] {
        let text = expect_status(&cluster, &format!("dispatch stop {area} --id 60"), 3);
        assert!(text.contains("INCOMPLETE"), "{text}");
        assert!(!text.contains("To lift"), "{text}");
    }
}

#[test]
fn a_repeated_closure_or_limit_completes_its_area_after_a_change() {
    let cluster = LocalCluster::start();
    let limit = "dispatch limit-speed --speed-kmh 30 --prefix B --id 10";
    expect_status(&cluster, limit, 0);
    let cluster = change_layout(cluster, "");
    let text = expect_status(&cluster, &limit.replace("30", "40"), 3);
    assert!(!text.contains("To lift"), "{text}");
    for _ in 0..2 {
        let text = expect_status(&cluster, limit, 3);
        assert!(text.contains("All 2 restrictions"), "{text}");
    }
    assert!(expect_status(&cluster, "dispatch show-block B8", 0).contains("30 km/h"));
    let text = expect_status(&cluster, "dispatch close --prefix B5 --id 7", 3);
    assert!(
        text.contains("Already imposed 7: closure of 2 blocks"),
        "{text}"
    );
    assert!(!text.contains("NOT CHECKED"), "{text}");
}

#[test]
fn sync_completes_a_file_that_has_only_the_link() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    let replica_file = cluster.get_replica_path(0, "data/changes.bin");
    wait_until("the replica has stored the link", || {
        fs::copy(&replica_file, get_changes_file(&cluster)).is_ok()
            && !run_line(&cluster, "change export-layout --output next.json")
                .status
                .success()
    });
    expect_status(&cluster, "change sync --timeout-s=60", 0);
    expect_status(&cluster, "change export-layout --output next.json", 0);
}

#[test]
fn search_of_many_restrictions_does_not_count_against_the_confirmation_window() {
    let mut cluster = LocalCluster::start();
    let mut dispatcher = connect_dispatcher(&cluster, 1);
    for id in (0..300).map(RestrictionId) {
        let restriction = Restriction::StopBlocks {
            blocks: vec![BlockId(0)],
        };
        (dispatcher.send_command(&Order::Impose { id, restriction }, TIMEOUT)).unwrap();
    }
    for replica in ReplicaId::all() {
        cluster.kill_replica(replica.index());
        ReplicaConfig::edit_file(&cluster.directory, replica, |config| {
            config.consensus.min_tick_interval_us = 32_000;
        })
        .unwrap();
    }
    cluster.start_replicas(0..REPLICA_COUNT);
    expect_status(&cluster, "dispatch close B7 --id 700", 0);
    let path = cluster.directory.0.join("network.json");
    let names = ["B0", "B1", "B2", "B3", "B4", "X5a", "X5b", "B6"];
    create_line(&names).save(&path).unwrap();
    expect_status(&cluster, "dispatch close B5 --id 500", 0);
    let statements = "removed.B5 = []\nremoved.B7 = []";
    fs::write(path.with_file_name("track.toml"), statements).unwrap();
    let line = "change prepare --layout network.json --successors track.toml --output next.change";
    expect_status(&cluster, line, 0);
    // The search takes at least 300 ticks, or 9.6 s, and the rest of the command at most 7 s.
    let line = "change confirm next.change --ending-restrictions 500,700";
    let text = expect_status(&cluster, line, 4);
    let (_, rest) = text.split_once("confirms it within ").expect(&text);
    let remaining_s: u64 = rest.split(' ').next().unwrap().parse().unwrap();
    let window_ms = cluster.config.parameters.confirmation_window_ms;
    let window_s = (window_ms - vumara_change::compute_window_margin_ms(window_ms)) / 1000;
    assert!(remaining_s + 9 > window_s, "{text}");
}

#[test]
fn a_stop_that_names_removed_track_is_incomplete() {
    let cluster = LocalCluster::start();
    let path = cluster.directory.0.join("network.json");
    Layout::straight_line(7).save(path).unwrap();
    expect_status(&cluster, "dispatch close B7 --id 7", 0);
    apply_change(&cluster, "--layout network.json");
    let text = expect_status(&cluster, "dispatch stop B0 B7", 3);
    assert!(text.contains("INCOMPLETE: \"B7\" is not"), "{text}");
    assert_eq!(list_stopped_blocks(&cluster, &list_lift_ids(&text)), ["B0"]);
    expect_status(&cluster, "dispatch stop --prefix B", 0);
}

#[test]
fn a_stop_covers_track_that_one_change_removed_and_another_restored() {
    let cluster = LocalCluster::start();
    let path = cluster.directory.0.join("network.json");
    let names = ["B0", "B1", "B2", "B3", "B4", "B5", "X5", "X6", "B7"];
    for block_count in [6, 9] {
        create_line(&names[..block_count]).save(&path).unwrap();
        let area = if block_count == 6 { "B5 B6 B7" } else { "B5" };
        expect_status(
            &cluster,
            &format!("dispatch close {area} --id {block_count}"),
            0,
        );
        apply_change(&cluster, "--layout network.json");
        wait_for_change(&cluster);
        expect_status(&cluster, &format!("dispatch lift {block_count}"), 0);
        expect_status(&cluster, "change sync", 0);
    }
    for (selection, expected) in [
        ("B5", "B5 X5"),
        ("B0 B6", "B0 X6"),
        ("--prefix B", "B0 B1 B2 B3 B4 B5 B7 X5 X6"),
        ("B4", "B4"),
    ] {
        _ = fs::remove_file(get_changes_file(&cluster));
        let text = expect_status(&cluster, &format!("dispatch stop {selection}"), 0);
        let names = list_stopped_blocks(&cluster, &list_lift_ids(&text));
        assert_eq!(names.join(" "), expected, "{text}");
    }
}

/// The links are what verifies a certificate after a key replacement.
#[test]
fn a_certificate_of_a_command_without_a_layout_saves_the_links_of_layout_changes() {
    let cluster = start_with_changed_layout("");
    wait_for_change(&cluster);
    let path = get_changes_file(&cluster);
    expect_status(&cluster, "change sync", 0);
    let expected = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    expect_status(&cluster, "dispatch stop-train 0 --certificate stop.json", 0);
    assert_eq!(fs::read(&path).ok(), Some(expected));
}

#[test]
fn a_stop_that_names_diverted_track_is_incomplete() {
    let cluster = LocalCluster::start();
    let path = cluster.directory.0.join("network.json");
    let names = ["B0", "B1", "B2", "B3", "B4", "X5a", "X5b", "B6", "B7"];
    create_line(&names).save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        text.replace(r#"2750.0,"y_m":0.0"#, r#"2750.0,"y_m":90.0"#),
    )
    .unwrap();
    expect_status(&cluster, "dispatch close B5 --id 7", 0);
    fs::write(
        path.with_file_name("track.toml"),
        r#"removed.B5 = ["X5a", "X5b"]"#,
    )
    .unwrap();
    apply_change(&cluster, "--layout network.json --successors track.toml");
    let text = expect_status(&cluster, "dispatch stop B5", 3);
    assert!(text.contains("INCOMPLETE: \"B5\" is not"), "{text}");
    assert_eq!(
        list_stopped_blocks(&cluster, &list_lift_ids(&text)),
        ["X5a", "X5b"]
    );
}

/// The halves of `B6` make the first 4,096 blocks too many, so the console divides that part.
#[test]
fn a_repeated_stop_completes_an_area_whose_part_was_divided() {
    let names = Vec::from_iter((0..4_100).map(|index| format!("B{index}")));
    let mut names = Vec::from_iter(names.iter().map(String::as_str));
    let mut cluster = LocalCluster::create_with_layout(create_line(&names), 2);
    cluster.start_replicas(0..REPLICA_COUNT);
    names.splice(6..7, ["B6-5a", "B6-5b"]);
    let path = cluster.directory.0.join("network.json");
    create_line(&names).save(path).unwrap();
    expect_status(&cluster, "dispatch close B6 --id 7", 0);
    apply_change(&cluster, "--layout network.json");
    wait_for_change(&cluster);
    names.sort_unstable();
    for (first_id, kept_count, has_saved_layout) in
        [(10, 1, true), (20, 2, true), (30, 1, false), (40, 2, false)]
    {
        let line = format!("dispatch stop --prefix B --id {first_id}");
        _ = fs::remove_file(get_changes_file(&cluster));
        let ids = list_lift_ids(&expect_status(&cluster, &line, 0));
        assert_eq!(ids, [first_id, first_id + 1, first_id + 2]);
        // Only the first restrictions remain, as after a lost reply.
        for id in &ids[kept_count..] {
            expect_status(&cluster, &format!("dispatch lift {id}"), 0);
        }
        if !has_saved_layout {
            fs::remove_file(get_changes_file(&cluster)).unwrap();
        }
        for _ in 0..2 {
            let text = expect_status(&cluster, &line, 3);
            assert!(!text.contains("INCOMPLETE"), "{line}: {text}");
            assert_eq!(list_stopped_blocks(&cluster, &list_lift_ids(&text)), names);
        }
    }
}
