//! `vumara init`, `vumara keys`, and the files that a replica refuses.

mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;

use serde_json::json;
use support::{LocalCluster, assert_refused, copy_directory, run_vumara};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_layout::Layout;

const SMALL_INIT: [&str; 3] = ["init", "--sensor-count", "300"];

fn run_first_replica(cluster: &LocalCluster) -> Output {
    run_vumara(
        &cluster.directory.0,
        ["replica", "--config", "replica-0/replica.toml"],
    )
}

fn read_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn init_protects_secrets_and_never_overwrites() {
    let parent = tempfile::tempdir().unwrap();
    assert!(run_vumara(parent.path(), SMALL_INIT).status.success());
    let directory = parent.path().join("vumara-data");
    let config = ClusterConfig::load(&directory).unwrap();
    assert_eq!(
        (config.roster.sensor_count, config.roster.train_count),
        (300, 20 + 16)
    );
    for name in [
        "provisioning.key",
        "replica-6/replica.key",
        "devices/trains.keys",
        "devices/dispatcher-7.keys",
    ] {
        assert_eq!(read_mode(&directory.join(name)), 0o600, "{name}");
    }
    assert_refused(
        &run_vumara(parent.path(), SMALL_INIT),
        &["vumara-data", "not empty"],
    );
    assert_eq!(ClusterConfig::load(&directory).unwrap(), config);
}

#[test]
fn init_sends_each_dispatcher_a_separate_key_file() {
    let parent = tempfile::tempdir().unwrap();
    let text = String::from_utf8(run_vumara(parent.path(), SMALL_INIT).stdout).unwrap();
    assert!(text.contains("Move each replica's directory"), "{text}");
    let config = ClusterConfig::load(&parent.path().join("vumara-data")).unwrap();
    for index in 0..config.roster.dispatcher_count {
        let name = format!("vumara-data/devices/dispatcher-{index}.keys");
        assert!(
            text.contains(&format!("Move {name} to console {index}")),
            "{text}"
        );
        let keys = read_device_keys(&parent.path().join(name), config.cluster_id).unwrap();
        assert_eq!(keys.len(), 1);
    }
}

#[test]
fn init_names_an_invalid_argument_and_leaves_no_files() {
    let parent = tempfile::tempdir().unwrap();
    fs::write(
        parent.path().join("parameters.toml"),
        "report_max_age_ms = 0",
    )
    .unwrap();
    let overlapping = (0..7)
        .map(|index| format!("127.0.0.1:{}", 7000 + index))
        .collect::<Vec<_>>()
        .join(",");
    for (arguments, expected) in [
        (["--addresses", "127.0.0.1:7000"], "1 entries"),
        (["--addresses", "127.0.0.1:65535"], "port=65535"),
        (["--addresses", &overlapping], "127.0.0.1:7001 overlap"),
        (
            ["--spare-train-count", "4000000000"],
            "train_count: 4000000020",
        ),
        (["--parameters", "parameters.toml"], "report_max_age_ms=0"),
    ] {
        assert_refused(
            &run_vumara(parent.path(), SMALL_INIT.iter().chain(&arguments)),
            &[expected],
        );
        assert_eq!(
            fs::read_dir(parent.path().join("vumara-data")).map_or(0, Iterator::count),
            0
        );
    }
    assert_refused(
        &run_vumara(parent.path(), ["init", "--layout", "missing.json"]),
        &["missing.json"],
    );
}

#[test]
fn issued_keys_equal_those_of_init_until_the_generation_rises() {
    let cluster = LocalCluster::create();
    let ClusterDirectory(directory) = &cluster.directory;
    let issue_keys = |arguments: &str| {
        run_vumara(
            directory,
            ["keys", "issue", "--cluster", "."]
                .into_iter()
                .chain(arguments.split(' ')),
        )
    };
    let read_keys =
        |name: &str| read_device_keys(&directory.join(name), cluster.config.cluster_id).unwrap();
    let layout = cluster.config.load_layout().unwrap();
    let block_name = layout.block_name(vumara_authority::BlockId(3));

    assert!(
        issue_keys(&format!(
            "--train 1 --sensor {block_name} --output first.keys"
        ))
        .status
        .success()
    );
    assert_eq!(
        read_keys("first.keys"),
        [
            read_keys("devices/sensors.keys").remove(3),
            read_keys("devices/trains.keys").remove(1)
        ]
    );
    assert!(
        issue_keys("--train 1 --generation 1 --output second.keys")
            .status
            .success()
    );
    assert_eq!(read_keys("second.keys")[0].generation, 1);
    assert_ne!(
        read_keys("second.keys")[0].keys,
        read_keys("first.keys")[1].keys
    );

    assert_refused(
        &issue_keys("--train 1 --output first.keys"),
        &["first.keys", "exists"],
    );
    assert_refused(
        &issue_keys("--dispatcher 0 --dispatcher 1 --output two.keys"),
        &["one file per dispatcher"],
    );
    assert_refused(
        &issue_keys("--train 2 --output third.keys"),
        &["--train 2", "train_count=2"],
    );
    assert_refused(
        &issue_keys("--sensor nowhere --output third.keys"),
        &["nowhere"],
    );
}

#[test]
fn an_invalid_file_is_refused_with_its_name_field_and_value() {
    let cluster = LocalCluster::create();
    let small_order_key = format!("public_key = \"{}\" # \"", "0".repeat(64));
    let cases = [
        (
            "cluster.toml",
            "\"relations\"",
            "\"tables\"",
            "implementation=\"tables\" runs on replica_count=3",
        ),
        (
            "replica.toml",
            "format_version = 1",
            "format_version = 2",
            "format_version=2",
        ),
        (
            "replica.toml",
            "replica_index = 0",
            "replica_index = 7",
            "replica_index=7",
        ),
        (
            "replica.toml",
            "data_directory",
            "data_dir",
            "unknown field `data_dir`",
        ),
        (
            "replica.toml",
            "data_directory = \"data\"",
            "data_directory = \"~/data\"",
            "`~` and variables are not expanded",
        ),
        (
            "replica.toml",
            "thread_count = 2",
            "thread_count = 0",
            "devices.thread_count=0",
        ),
        (
            "replica.toml",
            "min_tick_interval_us = 10000",
            "min_tick_interval_us = 999999",
            "consensus.min_tick_interval_us=999999",
        ),
        (
            "replica.toml",
            "[devices]",
            "[dial_addresses]\n3 = \"nowhere\"\n[devices]",
            "3 = \"nowhere\"",
        ),
        (
            "cluster.toml",
            "implementation = \"",
            "implementation = \"x",
            "replicas[0].implementation",
        ),
        (
            "cluster.toml",
            "index = 3",
            "index = 4",
            "replicas[3].index=4",
        ),
        (
            "cluster.toml",
            "sensor_count = 8",
            "sensor_count = 9",
            "sensor_count: 9",
        ),
        (
            "cluster.toml",
            "report_max_age_ms = 8000",
            "report_max_age_ms = 8001",
            "report_max_age_ms: 8001",
        ),
        (
            "cluster.toml",
            "public_key = \"",
            &small_order_key,
            "has small order",
        ),
        ("cluster.toml", "byte_count = ", "byte_count = 1", "genesis"),
        (
            "replica.key",
            "signing_seed = \"",
            "signing_seed = \"0",
            "signing_seed",
        ),
    ];
    for (name, valid, invalid, expected) in cases {
        let path = cluster.get_replica_path(0, name);
        let original = fs::read_to_string(&path).unwrap();
        assert!(original.contains(valid), "{valid}");
        fs::write(&path, original.replacen(valid, invalid, 1)).unwrap();
        assert_refused(&run_first_replica(&cluster), &[name, expected]);
        fs::write(&path, original).unwrap();
    }
    fs::copy(
        cluster.get_replica_path(1, "replica.key"),
        cluster.get_replica_path(0, "replica.key"),
    )
    .unwrap();
    assert_refused(
        &run_first_replica(&cluster),
        &["replica.key", "public_key of replica_index=0"],
    );
}

#[test]
fn a_data_directory_of_another_replica_or_cluster_is_refused() {
    let (cluster, other_cluster) = (LocalCluster::create(), LocalCluster::create());
    for (source, index) in [(&cluster, 1), (&other_cluster, 0)] {
        copy_directory(
            &source.get_replica_path(index, "data"),
            &cluster.get_replica_path(0, "data"),
        );
        let owner = format!(
            "belongs to cluster_id={} epoch=0 replica_index={index}",
            source.config.cluster_id
        );
        assert_refused(&run_first_replica(&cluster), &[&owner]);
    }
}

#[test]
fn completions_list_the_subcommands() {
    let output = run_vumara(Path::new("."), ["completions", "bash"]);
    assert!(
        String::from_utf8(output.stdout)
            .unwrap()
            .contains("replica")
    );
}

#[test]
fn a_new_master_secret_is_written_through_a_symbolic_link() {
    let parent = tempfile::tempdir().unwrap();
    assert!(run_vumara(parent.path(), SMALL_INIT).status.success());
    let directory = parent.path().join("vumara-data");
    let link = directory.join("provisioning.key");
    let target = parent.path().join("offline.key");
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    let old_secrets = fs::read(&target).unwrap();
    let arguments =
        "keys renew-replica --cluster . --replica 3 --new-master-secret --output new.key";
    let output = run_vumara(&directory, arguments.split(' '));
    assert!(output.status.success(), "{output:?}");
    assert!(link.is_symlink());
    assert_ne!(fs::read(&target).unwrap(), old_secrets);
    assert_eq!(read_mode(&target), 0o600);
}

#[test]
fn a_new_master_secret_can_be_abandoned() {
    let parent = tempfile::tempdir().unwrap();
    assert!(run_vumara(parent.path(), SMALL_INIT).status.success());
    let directory = parent.path().join("vumara-data");
    let run_keys = |line: &str| {
        let output = run_vumara(&directory, format!("keys {line} --cluster .").split(' '));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let issue_keys = |name: &str| {
        run_keys(&format!("issue --train 0 --output {name}"));
        fs::read(directory.join(name)).unwrap()
    };
    let expected = issue_keys("before.keys");
    run_keys("renew-replica --replica 3 --output new.key");
    assert_eq!(issue_keys("abandoned.keys"), expected);
}

#[test]
fn export_layout_refuses_to_replace_the_clusters_layout() {
    let parent = tempfile::tempdir().unwrap();
    assert!(run_vumara(parent.path(), SMALL_INIT).status.success());
    let export_layout =
        |path| run_vumara(parent.path(), ["change", "export-layout", "--output", path]);
    assert_refused(
        &export_layout("./vumara-data/layout.bin"),
        &["the cluster's first layout"],
    );
    for _ in 0..2 {
        assert!(export_layout("layout.bin").status.success());
    }
}

#[test]
fn prepare_refuses_the_origin_of_an_edited_source() {
    let parent = tempfile::tempdir().unwrap();
    let run_line = |line: &str| run_vumara(parent.path(), line.split(' '));
    // The origin moves with the median track.
    for (name, shift) in [("original", 0.0), ("edited", 0.001)] {
        let tracks = Vec::from_iter((0..9).map(|index| {
            let x = 2.0 + 0.02 * f64::from(index) + if index == 4 { shift } else { 0.0 };
            let geometry = json!({"coordinates": [[x, 48.0], [x + 0.01, 48.0]]});
            json!({"id": format!("T{index}"), "length": 750, "geo": geometry})
        }));
        let source = json!({
            "version": "3.4.12", "switches": [], "buffer_stops": [],
            "track_sections": tracks, "detectors": [],
        });
        fs::write(parent.path().join("source.json"), source.to_string()).unwrap();
        let output = run_line(&format!("layout import source.json --output {name}.bin"));
        assert!(output.status.success(), "{output:?}");
    }
    let layout = Layout::load(parent.path().join("original.bin")).unwrap();
    let first_path = parent.path().join("first.bin");
    layout.without_origin().save(first_path).unwrap();
    let output = run_line("init --layout first.bin");
    assert!(output.status.success(), "{output:?}");
    let prepare = "change prepare --layout edited.bin --output next.change --origin-from";
    assert_refused(
        &run_line(&format!("{prepare} edited.bin")),
        &["the unedited source"],
    );
    let output = run_line("change prepare --layout edited.bin --output next.change");
    assert_refused(&output, &["records no origin", "--origin-from"]);
    assert_refused(
        &run_line(&format!("{prepare} original.bin")),
        &[r#""T4/1" may have moved to "T4/1""#],
    );
    for (statement, expected) in [
        (r#"replaced.T9 = []"#, r#"the cluster has no block "T9""#),
        (
            r#"replaced."T4/1" = ["T9"]"#,
            r#"the new layout has no block "T9""#,
        ),
        (r#"replaced."T4/1" = ["T3/1"]"#, "must be added blocks"),
        (r#"replaced."T4/1" = []"#, "has no successor"),
        (r#"moved."T4/1" = []"#, "unknown field"),
    ] {
        fs::write(parent.path().join("track.toml"), statement).unwrap();
        assert_refused(
            &run_line(&format!("{prepare} original.bin --successors track.toml")),
            &[expected],
        );
    }
    fs::write(
        parent.path().join("track.toml"),
        r#"replaced."T4/1" = ["T4/1"]"#,
    )
    .unwrap();
    let output = run_line(&format!("{prepare} original.bin --successors track.toml"));
    assert!(output.status.success(), "{output:?}");
}
