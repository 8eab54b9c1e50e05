//! The set-up of a network of areas.

mod support;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use serde_json::Value;
use support::TIMEOUT;
use vumara_authority::DispatcherId;
use vumara_client::{ServiceConfig, TrainClient};
use vumara_config::{
    ClusterConfig, NetworkConfig, NetworkDirectory, read_device_keys, read_partition,
};
use vumara_launcher::{PortReservations, Replicas};
use vumara_layout::{Assignment, Layout};
use vumara_protocol::DeviceClass;
use vumara_server::{InitOptions, ReplicaConfig, initialize_network};

const BINARY: &str = env!("CARGO_BIN_EXE_vumara");

fn run_command(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).args(arguments.split(' '));
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() {
        Ok(text)
    } else {
        Err(text)
    }
}

#[track_caller]
fn assert_refusal(directory: &Path, arguments: &str, expected: &str) {
    let message = run_command(directory, arguments).unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Writes `line.json` with blocks B0 to B5, and its partition `parts` with two in each area.
fn create_line_partition() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Layout::straight_line(6)
        .save(path.join("line.json"))
        .unwrap();
    let assignment = "\u{feff}[[areas]]\r\nname = 'west'\r\nblocks = ['B0', 'B1']\r\n\
        [[areas]]\r\nname = 'middle'\r\nblocks = ['*']\r\n[[areas]]\r\nname = 'east'\r\nblocks = ['B4', 'B5']";
    fs::write(path.join("areas.toml"), assignment).unwrap();
    run_command(
        path,
        "layout partition line.json --assignment areas.toml -o parts",
    )
    .unwrap();
    directory
}

#[test]
fn written_assignment_reproduces_a_partition() {
    let directory = tempfile::tempdir().unwrap();
    let read_findings = |arguments: &str| -> Value {
        let output = run_command(directory.path(), &format!("layout {arguments} --json"));
        serde_json::from_str(&output.unwrap()).unwrap()
    };
    read_findings("generate --sensor-count 3000 --through-lines -o whole.bin");
    let expected = read_findings("partition whole.bin --area-count 3 -o first");
    assert_eq!(expected["areas"].as_array().unwrap().len(), 3);
    assert_eq!(
        read_findings("partition whole.bin --assignment first/assignment.toml -o second"),
        expected
    );
    assert_eq!(read_findings("check second"), expected);
    for (options, message) in [
        ("--area-count 3 -o first", "not empty"),
        (
            "--area-count 3 --weights 1,2 -o third",
            "differs from area_count=2",
        ),
        ("-o third", "expected --area-count"),
    ] {
        assert_refusal(
            directory.path(),
            &format!("layout partition whole.bin {options}"),
            message,
        );
    }
}

#[test]
fn init_gives_every_area_all_trains_and_its_neighbours_dispatchers() {
    let directory = create_line_partition();
    let path = directory.path();
    let options = "--train-count 3 --spare-train-count 1 --dispatcher-count 2";
    run_command(path, &format!("init --layout parts --output net {options}")).unwrap();
    assert!(
        run_command(path, "layout check net")
            .unwrap()
            .contains("Borders: 2,")
    );
    let files = NetworkDirectory(path.join("net"));
    let network = NetworkConfig::load(&files.0).unwrap();
    let west_keys = files.get_area_directory("west").get_dispatcher_key_file(1);
    let expected = [
        (vec![2, 3], Some(1)),
        (vec![2, 3, 4, 5], Some(3)),
        (vec![2, 3], None),
    ];
    for (index, (cluster, (guests, west_dispatcher))) in
        (0..).zip(network.clusters.iter().zip(expected))
    {
        let list_devices = |path: &Path| {
            let keys = read_device_keys(path, cluster.cluster_id).ok()?;
            (keys
                .iter()
                .map(|it| cluster.roster.classify_device(it.device)))
            .collect::<Option<Vec<_>>>()
        };
        assert_eq!(cluster.replicas[0].addresses.peer.port(), 7400 + 28 * index);
        assert_eq!(
            cluster.guest_dispatchers,
            Vec::from_iter(guests.into_iter().map(DispatcherId))
        );
        assert_eq!(
            list_devices(&files.get_train_key_file()),
            Some((0..4).map(DeviceClass::Train).collect())
        );
        assert_eq!(
            list_devices(&west_keys),
            west_dispatcher.map(|it| vec![DeviceClass::Dispatcher(it)])
        );
    }
    assert_eq!(network.areas[1].guests["east"], [4, 5].map(DispatcherId));

    let cluster_file = &network.clusters[0].path;
    let text = fs::read_to_string(cluster_file).unwrap();
    let mut table: toml::Table = text.parse().unwrap();
    table.remove("guest_dispatchers").unwrap();
    fs::write(cluster_file, table.to_string()).unwrap();
    assert_refusal(path, "layout check net", "rules_digest does not match");
    fs::copy(&network.clusters[1].path, cluster_file).unwrap();
    assert_refusal(path, "layout check net", "is another cluster's");
}

#[test]
fn init_divides_a_generated_layout_unless_there_is_one_area() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "init --sensor-count 300 --area-count 2 --output two").unwrap();
    let config = NetworkConfig::load(&path.join("two")).unwrap();
    let merged = config
        .load_network()
        .unwrap()
        .merge(&config.load_crossing_routes().unwrap());
    let summary = merged.unwrap().layout().summarize();
    assert_eq!(
        (
            summary.block_count,
            summary.component_count,
            summary.route_count
        ),
        (300, 1, 2)
    );
    run_command(path, "init --sensor-count 300 --area-count 1 --output one").unwrap();
    assert!(
        !fs::read_to_string(path.join("one/cluster.toml"))
            .unwrap()
            .contains("guest")
    );
}

#[test]
fn init_refuses_a_defective_partition_and_creates_nothing() {
    let directory = create_line_partition();
    let path = directory.path();
    let command = "init --layout parts --output net";
    assert_refusal(
        path,
        &format!("{command} --area-count 2"),
        "differs from area_count=3",
    );
    assert_refusal(
        path,
        &format!("{command} --addresses 127.0.0.1:7400"),
        "expected 21",
    );
    let layout_file = path.join("parts/east.layout.json");
    let text = fs::read_to_string(&layout_file).unwrap();
    for (from, to, expected) in [
        (
            "middle/east/1",
            "Rhine",
            r#"border "Rhine" of area "east" does not pair up"#,
        ),
        ("B5", "B3", r#"block "B3" is in areas "middle" and "east""#),
    ] {
        fs::write(&layout_file, text.replace(from, to)).unwrap();
        assert_refusal(path, command, expected);
        assert_refusal(path, "layout check parts", expected);
    }
    assert!(!path.join("net").exists());
}

/// Two running areas with two blocks and two dispatchers each.
struct RunningNetwork {
    replicas: Replicas,
    config: NetworkConfig,
    directory: support::test_directory::TestDirectory,
    _ports: PortReservations,
}

impl RunningNetwork {
    fn start() -> Self {
        let (directory, layout) = (tempfile::tempdir().unwrap(), Layout::straight_line(4));
        let partition = layout.partition(&Assignment::from_weights(&layout, &[1, 1]).unwrap());
        let mut ports = PortReservations::default();
        let config = initialize_network(
            directory.path(),
            &partition.unwrap(),
            |_, layout: Arc<Layout>| {
                Ok(InitOptions {
                    dispatcher_count: 2,
                    ..InitOptions::new(layout, 1, ports.reserve_replica_addresses()?)
                })
            },
        )
        .unwrap();
        let directories = config.list_directories();
        for directory in &directories {
            for replica in vumara_protocol::ReplicaId::all() {
                ReplicaConfig::edit_file(directory, replica, |it| {
                    it.consensus.min_tick_interval_us = 20_000
                })
                .unwrap();
            }
        }
        Self {
            replicas: Replicas::start(Path::new(BINARY), &directories).unwrap(),
            config,
            directory: directory.into(),
            _ports: ports,
        }
    }
}

#[test]
fn launcher_runs_all_areas_and_one_key_file_opens_a_session_in_each() {
    let mut network = RunningNetwork::start();
    let key_file = NetworkDirectory(network.directory.path().into()).get_train_key_file();
    for cluster in &network.config.clusters {
        let keys = read_device_keys(&key_file, cluster.cluster_id)
            .unwrap()
            .remove(0);
        let (service, layout) = (ServiceConfig::from(cluster), cluster.load_layout().unwrap());
        TrainClient::connect(&service, &layout, keys, TIMEOUT).unwrap();
    }
    network.replicas.check_running().unwrap();
    assert_eq!(network.replicas.count_running(), 14);
}

/// Runs `vumara change ARGUMENTS` for `area` with a key file, and returns its output with any status.
fn run_console(path: &Path, arguments: &str, area: &str, key_file: &str) -> String {
    let command = format!("change {arguments} --cluster {area} --keys {key_file} --timeout-s 60");
    run_command(path, &command).unwrap_or_else(|text| text)
}

#[test]
fn guests_read_the_configuration_but_neither_propose_nor_confirm_a_change() {
    let mut network = RunningNetwork::start();
    let path = network.directory.path();
    let confirm_change =
        |name: &str, key_file| run_console(path, &format!("confirm {name}"), "area-0", key_file);
    let prepare = "change prepare --cluster area-0";
    let options = "--add-dispatchers 1 --add-guest-dispatchers 1 --output first";
    let output = run_command(path, &format!("{prepare} {options}")).unwrap();
    assert!(
        output.contains("+ dispatchers 5 to 5 are guests"),
        "{output}"
    );
    let assert_confirmations = |name, cases: &[(&'static str, &str)]| {
        for (key_file, expected) in cases {
            let output = confirm_change(name, *key_file);
            assert!(output.contains(expected), "{key_file}: {output}");
        }
    };
    assert_confirmations(
        "first",
        &[
            ("area-1/devices/dispatcher-0.keys", "is a guest"),
            ("area-0/devices/dispatcher-0.keys", "Not in effect"),
            ("area-1/devices/dispatcher-1.keys", "is a guest"),
            (
                "area-0/devices/dispatcher-1.keys",
                "Configuration 1 is in force",
            ),
        ],
    );
    for index in [4, 5] {
        run_command(
            path,
            &format!("keys issue --cluster area-0 --dispatcher {index} --output {index}.keys"),
        )
        .unwrap();
    }
    run_command(path, &format!("{prepare} --add-trains 1 --output second")).unwrap();
    // The restart shows that the guests follow from stored data.
    let directories = network.config.list_directories();
    network.replicas.stop();
    network.replicas = Replicas::start(Path::new(BINARY), &directories[..1]).unwrap();
    assert_confirmations(
        "second",
        &[
            ("4.keys", "Not in effect"),
            ("5.keys", "is a guest"),
            ("area-1/devices/dispatcher-0.keys", "is a guest"),
        ],
    );
    let output = run_console(path, "sync", "area-0", "5.keys");
    assert!(output.contains("Configuration 1 is in force"), "{output}");
}

#[test]
fn existing_clusters_prepare_borders_only_if_they_pair_up() {
    let directory = create_line_partition();
    let path = directory.path();
    let mut listing = "format_version = 1\n".to_owned();
    let mut cluster_ids = Vec::new();
    for name in ["west", "middle", "east"] {
        let text = fs::read_to_string(path.join(format!("parts/{name}.layout.json"))).unwrap();
        let mut layout: Value = serde_json::from_str(&text).unwrap();
        for boundary in layout["boundaries"].as_array_mut().unwrap() {
            boundary.as_object_mut().unwrap().remove("border");
        }
        fs::write(path.join("isolated.json"), layout.to_string()).unwrap();
        run_command(
            path,
            &format!("init --layout isolated.json --output {name}"),
        )
        .unwrap();
        let cluster_id = ClusterConfig::load(&path.join(name)).unwrap().cluster_id;
        listing += &format!(
            "[[areas]]\nname = '{name}'\ncluster_id = '{cluster_id}'\ncluster_file = '{name}'\n"
        );
        cluster_ids.push(cluster_id.0);
    }
    let network = read_partition(&path.join("parts")).unwrap().network;
    for area in network.with_cluster_ids(&cluster_ids).unwrap().areas() {
        area.layout
            .save(path.join(format!("{}.json", area.name)))
            .unwrap();
    }
    let command = "change prepare --cluster middle --layout middle.json --output borders";
    assert_refusal(path, command, "--network is required");
    fs::write(path.join("network.toml"), listing).unwrap();
    let command = format!("{command} --neighbour-layout west=west.json");
    assert_refusal(
        path,
        &command,
        r#"border "middle/east/1" of area "middle" does not pair up"#,
    );
    assert!(!path.join("borders").exists());
    let command = format!("{command} --neighbour-layout east=east.json");
    let output = run_command(path, &command).unwrap();
    assert!(
        output.contains(r#"+ border "west/middle/1" of block "B2""#),
        "{output}"
    );
    assert!(!output.contains("- block"), "{output}");

    let command = "change prepare --cluster west --layout line.json --output overlap";
    assert_refusal(
        path,
        command,
        r#"block "B2" is in areas "west" and "middle""#,
    );
}

#[test]
fn area_of_a_new_partition_is_prepared_with_the_networks_cluster_ids() {
    let directory = create_line_partition();
    let path = directory.path();
    run_command(path, "init --layout parts --output network").unwrap();
    let options = "--layout parts/middle.layout.json --add-trains 1 --output again";
    let neighbour = "--neighbour-layout west=parts/west.layout.json";
    let command = format!("change prepare --cluster network/middle {options} {neighbour}");
    let output = run_command(path, &command).unwrap();
    assert!(!output.contains("border"), "{output}");
}

#[test]
fn status_of_a_network_shows_a_dead_area_as_dead() {
    let mut network = RunningNetwork::start();
    let path = network.directory.path();
    support::wait_until("both areas are live", || {
        run_command(path, "status --cluster network.toml").is_ok()
    });
    assert_refusal(path, "keys list --cluster .", "area-1/cluster.toml");
    let directories = network.config.list_directories();
    network.replicas.stop();
    network.replicas = Replicas::start(Path::new(BINARY), &directories[..1]).unwrap();
    support::wait_until("only area-1 is dead", || {
        let text = run_command(path, "status --cluster .").unwrap_err();
        assert!(text.contains("area-1  DEAD"), "{text}");
        text.contains("area-0  idle") && text.contains(r#"areas=["area-1"]"#)
    });
    let output = support::run_vumara(path, ["status", "--cluster=.", "--json"]);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["areas"][1]["name"], "area-1");
    assert_eq!(report["areas"][1]["healthy_count"], 0);
}
