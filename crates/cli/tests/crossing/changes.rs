//! Changes of one area's configuration.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use vumara_authority::TrainId;
use vumara_client::{NetworkRequest, NetworkServiceConfig, NetworkTrainClient};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_launcher::PortReservations;
use vumara_layout::{AreaId, Layout, NetworkSegment, SegmentId};
use vumara_server::initialize_cluster;

use crate::console::Console;
use crate::network::{RunningNetwork, create_line, create_options, divide_blocks};
use crate::support::{BINARY, TIMEOUT, assert_refused, run_vumara, wait_until};
use crate::train::{Train, run_to_ends};

pub fn run_command(network: &RunningNetwork, arguments: &str) -> String {
    let output = run_vumara(network.directory.path(), arguments.split_whitespace());
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// `prepare` gets `options`, and every step gets `shared_options`.
pub fn apply_change(network: &RunningNetwork, area: u32, options: &str, shared_options: &str) {
    let cluster = format!("--cluster area-{area} {shared_options}");
    let directory = ClusterDirectory(network.directory.path().join(format!("area-{area}")));
    let number = ClusterConfig::load(&directory.get_cluster_file())
        .unwrap()
        .number()
        + 1;
    let mut output = run_command(
        network,
        &format!("change prepare {cluster} {options} --output {area}.change"),
    );
    for dispatcher in 0..2 {
        let keys = format!("--keys area-{area}/devices/dispatcher-{dispatcher}.keys");
        output += &run_command(
            network,
            &format!("change confirm {area}.change {cluster} {keys} --timeout-s 60"),
        );
    }
    assert!(
        output.contains(&format!("Configuration {number} is in force")),
        "{output}"
    );
}

/// Without `neighbour`, the border of area 0 does not pair up.
fn assert_network_is_checked(network: &RunningNetwork, neighbour: &str) {
    let options = format!("--layout area-0.json {neighbour} --output unpaired.change");
    run_command(
        network,
        &format!("change prepare --cluster area-0 {options}"),
    );
    for step in ["show", "confirm"] {
        let output = run_command(
            network,
            &format!("change {step} unpaired.change --cluster area-0"),
        );
        assert!(output.contains("the layout does not fit"), "{output}");
    }
}

#[test]
fn two_running_clusters_gain_a_border_by_changes() {
    let (blocks, directory) = (create_line(&[0, 0, 1, 1]), tempfile::tempdir().unwrap());
    let (joined, mut ports) = (divide_blocks(&blocks).network, PortReservations::default());
    let (mut listing, mut train_keys, mut cluster_ids) =
        ("format_version = 1\n".to_owned(), String::new(), Vec::new());
    for area in joined.areas() {
        let (name, layout_file) = (&area.name, directory.path().join("isolated.json"));
        area.layout.save(&layout_file).unwrap();
        let mut layout: Value = serde_json::from_slice(&fs::read(&layout_file).unwrap()).unwrap();
        for boundary in layout["boundaries"].as_array_mut().unwrap() {
            boundary.as_object_mut().unwrap().remove("border");
        }
        fs::write(&layout_file, layout.to_string()).unwrap();
        let options = create_options(Layout::load(&layout_file).unwrap().into(), 1, &mut ports);
        let cluster = ClusterDirectory(directory.path().join(name));
        let id = initialize_cluster(&cluster.0, &options).unwrap().cluster_id;
        listing +=
            &format!("[[areas]]\nname = '{name}'\ncluster_id = '{id}'\ncluster_file = '{name}'\n");
        train_keys += &fs::read_to_string(cluster.get_train_key_file()).unwrap();
        // The copy has the mode of a secret file.
        fs::copy(
            cluster.get_train_key_file(),
            directory.path().join("trains.keys"),
        )
        .unwrap();
        cluster_ids.push(id.0);
    }
    fs::write(directory.path().join("network.toml"), listing).unwrap();
    fs::write(directory.path().join("trains.keys"), train_keys).unwrap();
    for area in joined.with_cluster_ids(&cluster_ids).unwrap().areas() {
        (area
            .layout
            .save(directory.path().join(format!("{}.json", area.name))))
        .unwrap();
    }
    let mut network = RunningNetwork::open(&blocks, directory, ports);
    let mut train = Train::register(&network, 0, 1, 0..=2, 0b1011);
    train.wait_for_permission_end(Some(2));

    let crossing = NetworkRequest::Move {
        path: network.build_path(0..=4),
        marks: 0b1011,
    };
    for (area, other) in [(0, 1), (1, 0)] {
        let error = train.client.send_request(&crossing, TIMEOUT).unwrap_err();
        assert!(error.to_string().contains("does not follow"), "{error}");
        let neighbour = format!("--neighbour-layout area-{other}=area-{other}.json");
        if area == 0 {
            assert_network_is_checked(&network, &neighbour);
        }
        apply_change(
            &network,
            area,
            &format!("--layout area-{area}.json"),
            &neighbour,
        );
        train.wait_for_permission_end(Some(2));
        network.config = NetworkServiceConfig::load(network.directory.path()).unwrap();
        train.restart(&network);
    }
    train.route = network.build_path(0..=4);
    run_to_ends(&network, std::slice::from_mut(&mut train));
    train.wait_for_holdings(&network, &[0, 1]);
}

/// Writes `AREA.json`, with the block `Siding-AREA` at the same coordinates for every area.
fn export_layout_with_siding(network: &RunningNetwork, area: u32) {
    let options = format!("--cluster area-{area} --output {area}.json");
    run_command(network, &format!("change export-layout {options}"));
    let file = network.directory.path().join(format!("{area}.json"));
    let mut layout: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    let ends = [0, 1].map(|it| json!({"name": format!("s{it}"), "x_m": 400 * it, "y_m": 50}));
    layout["boundaries"].as_array_mut().unwrap().extend(ends);
    let block = json!({"name": format!("Siding-{area}"), "length_m": 400, "links": [["s0", "s1"]]});
    layout["blocks"].as_array_mut().unwrap().push(block);
    fs::write(&file, layout.to_string()).unwrap();
}

#[test]
fn confirmation_runs_all_steps_although_its_output_cannot_be_written() {
    let network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    export_layout_with_siding(&network, 0);
    run_command(
        &network,
        "change prepare --cluster area-0 --layout 0.json --output 0.change",
    );
    let confirm_change = |dispatcher: u32, stdout: Stdio| {
        let arguments = format!(
            "change confirm 0.change --cluster area-0 --dispatcher {dispatcher} --timeout-s 60"
        );
        let mut command = Command::new(BINARY);
        command.current_dir(network.directory.path()).stdout(stdout);
        command.args(arguments.split(' ')).output().unwrap()
    };
    let full_device = fs::File::create("/dev/full").unwrap();
    assert_refused(
        &confirm_change(0, full_device.into()),
        &["the command has run, but its output is incomplete"],
    );
    let closed_pipe = std::io::pipe().unwrap().1;
    let output = confirm_change(1, closed_pipe.into());
    assert!(output.status.success(), "{output:?}");
    let console = Console(&network, 0, 0);
    console.run_json("show-block Siding-0", 0, "applied not_concerned");
    assert_eq!(console.count_restrictions(), [0, 0]);
}

#[test]
fn confirmation_checks_against_the_current_layouts_of_other_areas() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let directory = network.directory.path().to_owned();
    (0..2).for_each(|area| export_layout_with_siding(&network, area));
    apply_change(&network, 1, "--layout 1.json", "");
    let changes_file = directory.join("area-1/changes.bin");
    fs::remove_file(&changes_file).unwrap();
    run_command(
        &network,
        "change prepare --cluster area-0 --layout 0.json --output 0.change",
    );
    let confirmation = "change confirm 0.change --cluster area-0 --timeout-s";
    let text = run_command(&network, &format!("{confirmation} 60"));
    assert!(
        text.contains(r#""Siding-0" of area "area-0" lies on ["Siding-1"]"#),
        "{text}"
    );

    // Track cannot pass between areas by two changes, since both would have it in between.
    let neighbour = "--neighbour-layout area-1=area-1/layout.bin";
    let text = run_command(&network, &format!("{confirmation} 60 {neighbour}"));
    assert!(text.contains("until the other area has changed"), "{text}");

    fs::remove_file(&changes_file).unwrap();
    network.kill_area(1);
    let text = run_command(&network, &format!("{confirmation} 5"));
    assert!(
        text.contains(r#"layout of area "area-1" is unknown"#),
        "{text}"
    );
}

#[test]
fn client_with_older_files_follows_each_chain_and_stores_its_links() {
    let mut network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let (mut config, links) = (network.config.clone(), tempfile::tempdir().unwrap());
    (config.services.iter_mut()).for_each(|it| it.link_directory = links.path().into());
    let (key_file, mut keys) = (network.directory.path().join("0.keys"), String::new());
    for area in 0..2 {
        apply_change(&network, area, "--add-trains 1", "");
        run_command(
            &network,
            &format!("keys issue --cluster area-{area} --train 1 --output {area}.keys"),
        );
        keys += &fs::read_to_string(network.directory.path().join(format!("{area}.keys"))).unwrap();
    }
    fs::write(&key_file, keys).unwrap();
    let keys = config.read_train_keys(&key_file, TrainId(1)).unwrap();
    let mut client = NetworkTrainClient::connect(&config, keys.clone(), TIMEOUT).unwrap();
    let path = network.build_path(0..=2);
    network.set_position(1, &path);
    wait_until("the added train is registered in both areas", || {
        (client.send_request(&NetworkRequest::Register { path: path.clone() }, TIMEOUT)).unwrap();
        client.get_planner().iter_held_segments().count() == 2
    });
    drop(client);
    let files = fs::read_dir(links.path())
        .unwrap()
        .map(|it| it.unwrap().path());
    assert_eq!(
        files
            .filter(|it| it
                .extension()
                .is_none_or(|it| it != "blocks" && it != "session"))
            .count(),
        2
    );

    network.kill_area(1);
    let client = NetworkTrainClient::connect(&config, keys, TIMEOUT).unwrap();
    assert_eq!(client.get_link(AreaId(1)).unwrap().amendment.number, 1);
}

#[test]
fn stop_is_incomplete_if_its_name_has_moved_to_another_area() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let directory = network.directory.path();
    (network.has_retired_block).store(true, std::sync::atomic::Ordering::SeqCst);
    let rename_block = |area: u32, name: &str, new_name: &str| {
        let line = format!("change export-layout --cluster area-{area} --output {area}.json");
        run_command(&network, &line);
        let path = directory.join(format!("{area}.json"));
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            path,
            text.replace(&format!("{name:?}"), &format!("{new_name:?}")),
        )
        .unwrap();
        let successors = format!("replaced.{name} = [{new_name:?}]");
        fs::write(directory.join("successors.toml"), successors).unwrap();
        Console(&network, area, 0).run_text(&format!("close {name}"), 0);
        let options = format!("--layout {area}.json --successors successors.toml");
        apply_change(&network, area, &options, "");
    };
    let west = Console(&network, 0, 0);
    let run_outdated_console = |line: &str, expected_code: i32| {
        for area in 0..2 {
            _ = fs::remove_file(directory.join(format!("area-{area}/changes.bin")));
        }
        west.run_text(line, expected_code)
    };
    rename_block(0, "B0", "West");
    run_outdated_console("stop B0", 0);
    rename_block(1, "B3", "B0");
    for line in ["stop B0 B2", "stop B0"] {
        let text = run_outdated_console(line, 3);
        assert!(text.contains("\"B0\" is a block of area-1"), "{text}");
    }
    west.run_json("stop B0", 0, "not_concerned applied");

    // This file has no keys for area 1.
    let key_file = network.directories[0].get_dispatcher_key_file(0);
    fs::remove_file(&key_file).unwrap();
    let options = format!(
        "--cluster area-0 --dispatcher 0 --output {}",
        key_file.display()
    );
    let text = run_command(&network, &format!("keys issue {options}"));
    assert!(text.starts_with("Wrote"), "{text}");
    let text = run_outdated_console("stop B0", 5);
    assert!(
        text.contains("NOT CHECKED: a change may have given area-1"),
        "{text}"
    );
}

/// Adds a block to the far end of area 0, and returns its segment that leads to the others.
fn extend_first_area(network: &RunningNetwork) -> NetworkSegment {
    run_command(
        network,
        "change export-layout --cluster area-0 --output 0.json",
    );
    let file = network.directory.path().join("0.json");
    let mut layout: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    let boundaries = layout["boundaries"].as_array().unwrap().iter();
    let end = boundaries
        .min_by_key(|it| it["x_m"].as_f64().unwrap() as i64)
        .unwrap()["name"]
        .clone();
    let blocks = layout["blocks"].as_array_mut().unwrap();
    let count = blocks.len();
    let (name, start) = (format!("X{count}"), format!("x{count}"));
    blocks.insert(
        0,
        json!({"name": name, "length_m": 400, "links": [[start, end]]}),
    );
    let boundary = json!({"name": start, "x_m": -400 * count as i64, "y_m": 0});
    layout["boundaries"].as_array_mut().unwrap().push(boundary);
    fs::write(file, layout.to_string()).unwrap();
    apply_change(network, 0, "--layout 0.json", "");
    fs::remove_file(network.directory.path().join("0.change")).unwrap();
    (AreaId(0), SegmentId(2 * count as u32)).into()
}

#[test]
#[expect(
    deprecated,
    reason = "programs of 0.4.0 state their position by a predicate"
)]
fn predicate_shows_a_rear_in_a_block_that_a_change_has_added() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let mut train = Train::register(&network, 0, 1, 0..=4, u64::MAX);
    let added = extend_first_area(&network);
    wait_until("the train knows the change", || {
        train.run_cycle();
        let is_permitted = |occupied: &[_]| {
            !(train
                .client
                .get_permitted_blocks(|it| occupied.contains(&it)))
            .is_empty()
        };
        let is_rear_permitted = is_permitted(&[added, train.route[0]]);
        let is_known =
            train.client.get_link(AreaId(0)).is_some() && is_permitted(&train.route[1..2]);
        assert!(!(is_known && is_rear_permitted));
        is_known
    });
}

#[test]
fn train_starts_with_an_exported_layout_that_is_newer_or_older_than_its_changes() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1]), 1);
    let (root, copy) = (network.directory.path(), tempfile::tempdir().unwrap());
    let copy_file = |name: &str| fs::copy(root.join(name), copy.path().join(name)).unwrap();
    copy_file("network.toml");
    for area in ["area-0", "area-1"] {
        fs::create_dir(copy.path().join(area)).unwrap();
        copy_file(&format!("{area}/cluster.toml"));
        copy_file(&format!("{area}/layout.bin"));
    }
    extend_first_area(&network);
    run_command(
        &network,
        "change export-layout --cluster area-0 --output export.bin",
    );
    fs::copy(
        root.join("export.bin"),
        copy.path().join("area-0/layout.bin"),
    )
    .unwrap();
    for expected_count in [3, 4] {
        let config = NetworkServiceConfig::load(copy.path()).unwrap();
        assert_eq!(
            config.network.area_layout(AreaId(0)).block_count(),
            expected_count
        );
        let mut client =
            NetworkTrainClient::connect(&config, network.read_train_keys(0), TIMEOUT).unwrap();
        client.wait_for_session(AreaId(0), TIMEOUT).unwrap();
        if expected_count == 3 {
            extend_first_area(&network);
            copy_file("area-0/changes.bin");
        }
    }
}
