//! Orders whose meaning depends on several areas.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use vumara_authority::{BlockId, Restriction, RestrictionId};
use vumara_client::AreaStatus::*;
use vumara_launcher::PortReservations;
use vumara_layout::{AreaId, Layout, NetworkBlock, NetworkRoute};
use vumara_server::initialize_network;

use crate::changes::{apply_change, run_command};
use crate::console::{Console, find_pasted_arguments};
use crate::dispatcher::{create_dispatcher, list_statuses};
use crate::network::{RunningNetwork, create_line, create_options, divide_blocks};
use crate::support::{BINARY, TIMEOUT, run_vumara, wait_until};
use crate::train::Train;

const ID: RestrictionId = RestrictionId(7);

#[test]
fn lift_ends_no_other_order_with_its_identifier() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let west = Console(&network, 0, 0);
    west.run_text("stop B3 --id 7", 0);
    for order in ["close B1", "stop B1 --reason other", "stop B1"] {
        west.run_text(&format!("{order} --id 7"), 0);
        west.run_json("lift 7 --serial 0.0", 3, "refused refused");
        let results = create_dispatcher(&network, 0, 0).lift_restriction(ID, TIMEOUT);
        assert_eq!(list_statuses(&results), [Refused; 2]);
        let text = west.run_text("lift 7", 3);
        let lift = find_pasted_arguments(&text, "lift 7 --serial area-0");
        west.run_json(lift, 0, "applied not_concerned");
    }

    let mut dispatcher = create_dispatcher(&network, 0, 0);
    let (area, block) = (AreaId(0), BlockId(1));
    let stop = |blocks| Restriction::StopBlocks { blocks };
    dispatcher.restrict_blocks(ID, &[NetworkBlock { area, block }], stop, TIMEOUT);
    let results = dispatcher.lift_restriction(ID, TIMEOUT);
    assert_eq!(list_statuses(&results), [Applied, Refused]);
    for (order, id) in [("stop B0 B2", 9), ("stop-all", 10)] {
        west.run_text(&format!("{order} --id {id}"), 0);
        west.run_json(format!("lift {id}").as_str(), 0, "applied applied");
    }
    for area in ["area-0", "area-1"] {
        west.run_text(&format!("stop-all --id 8 --area {area} --reason {area}"), 0);
    }
    west.run_json("lift 8", 3, "refused refused");

    let mut dispatcher = create_dispatcher(&network, 0, 0);
    let closure = |blocks| Restriction::Closure { blocks };
    for expected in [[Applied, Refused], [Unknown, Refused]] {
        dispatcher.restrict_blocks(ID, &[NetworkBlock { area, block }], closure, TIMEOUT);
        let mut timeout = TIMEOUT;
        if expected[0] == Unknown {
            network.kill_area(0);
            timeout = Duration::from_secs(5);
        }
        let results = dispatcher.lift_restriction(ID, timeout);
        assert_eq!(list_statuses(&results), expected);
    }
    let results = create_dispatcher(&network, 0, 0).lift_restriction(ID, Duration::from_secs(5));
    assert_eq!(list_statuses(&results), [NotSent, Refused]);
    let west = Console(&network, 0, 0);
    west.run_json("lift 7 --timeout-s 5", 5, "not_sent refused");
    west.run_json("show-restriction 7 --area area-1", 0, "applied");
    // The dead area may have gained matching track.
    west.run_json("stop --prefix B3 --timeout-s 5", 5, "not_sent applied");
}

#[test]
fn new_passage_or_yield_order_replaces_the_one_in_another_area() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1]), 1);
    let _train = Train::register(&network, 0, 2, 1..=3, 0);
    let dispatch = |index: u32, line: &str| {
        run_command(
            &network,
            &format!("dispatch --cluster=. --timeout-s 60 --dispatcher {index} {line}"),
        )
    };
    let [earlier, later] = ["B3", "B0"].map(|it| format!("permit-passage 0 --speed-kmh 20 {it}"));
    for index in 0..2 {
        dispatch(index, &earlier);
    }
    dispatch(0, "yield 0 B3");
    Console(&network, 0, 0).run_text(&later, 4);
    for order in [&*later, "yield 0 B0"] {
        let text = Console(&network, 0, 1).run_text(order, 6);
        assert!(
            text.contains("keeps its earlier") && text.contains("for B3."),
            "{text}"
        );
    }
    dispatch(0, &later);
    assert!(dispatch(0, "list-passages 0").contains("B3"));
    for (order, query) in [(&*later, "list-passages 0"), ("yield 0 B0", "show-train 0")] {
        assert!(dispatch(1, order).contains("for B3 has ended"));
        let text = dispatch(0, query);
        assert!(text.contains("B0") && !text.contains("B3"), "{text}");
    }
}

#[test]
fn stop_follows_a_route_and_a_prefix_through_a_change() {
    let network = RunningNetwork::start(&create_line(&[0, 1, 2, 2, 2]), 1);
    let (directory, middle) = (network.directory.path(), Console(&network, 1, 0));
    let (name, segments) = ("R".into(), network.build_path(1..=5));
    vumara_config::write_crossing_routes(directory, &[NetworkRoute { name, segments }]).unwrap();
    run_command(
        &network,
        "change export-layout --cluster area-2 --output next.json",
    );
    let text = fs::read_to_string(directory.join("next.json")).unwrap();
    fs::write(
        directory.join("next.json"),
        text.replace("\"B3\"", "\"B1x\""),
    )
    .unwrap();
    run_command(&network, "dispatch --cluster=. --timeout-s 60 close B3");
    (network.has_retired_block).store(true, std::sync::atomic::Ordering::SeqCst);
    apply_change(&network, 2, "--layout next.json", "");
    for has_changes in [true, false] {
        if !has_changes {
            fs::remove_file(directory.join("area-2/changes.bin")).unwrap();
            wait_until("the area without keys has responded", || {
                let text = run_command(
                    &network,
                    "dispatch --cluster=. --keys area-0/devices/dispatcher-0.keys --timeout-s 60 stop --prefix B1",
                );
                text.contains("its current one could") && text.contains("no authority in area-2")
            });
        }
        let stop = middle.run_json("stop --route R", 0, "not_concerned applied applied");
        let text = middle.run_text(&format!("show-restriction {} --area area-2", stop["id"]), 0);
        assert!(text.contains("B2\n    B4\n    B1x\n"), "{text}");
    }
}

#[test]
fn stop_reaches_an_area_that_has_declared_its_route_since() {
    let network = RunningNetwork::start(&create_line(&[0, 1, 2]), 1);
    let directory = network.directory.path();
    let (name, segments) = ("R".into(), network.build_path(0..=1));
    vumara_config::write_crossing_routes(directory, &[NetworkRoute { name, segments }]).unwrap();
    // The console has no keys for area 2, whose change must not make the order incomplete.
    for (area, route) in [(1, "R"), (2, "Other")] {
        let name = format!("next-{area}.json");
        let line = format!("change export-layout --cluster area-{area} --output {name}");
        run_command(&network, &line);
        let path = directory.join(&name);
        let mut layout: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let link = &layout["blocks"][0]["links"][0];
        layout["routes"] = json!([{"name": route, "boundaries": [link[0], link[1]]}]);
        fs::write(path, layout.to_string()).unwrap();
        apply_change(&network, area, &format!("--layout {name}"), "");
    }
    for area in ["area-1", "area-2"] {
        fs::remove_file(directory.join(area).join("changes.bin")).unwrap();
    }
    let west = Console(&network, 0, 0);
    let stop = west.run_json("stop --route R", 0, "applied applied not_concerned");
    let unchecked = [0, 1, 2].map(|area| stop["areas"][area]["is_unchecked"] == true);
    assert_eq!(unchecked, [false, false, true], "{stop}");
    let text = west.run_text("stop --route R", 0);
    assert!(
        text.contains("NOT CHECKED: a change may have given area-2"),
        "{text}"
    );
}

#[test]
fn console_reaches_all_areas_and_names_the_cause_of_an_error() {
    let network = RunningNetwork::start(&create_line(&[0, 1, 2]), 1);
    let (directory, middle) = (network.directory.path(), Console(&network, 1, 0));
    // Three areas need 27 descriptors.
    let output = Command::new("sh")
        .current_dir(directory)
        .args(["-c", "ulimit -Sn 12 && exec \"$@\"", "sh", BINARY])
        .args([
            "dispatch",
            "--cluster=.",
            "--timeout-s=60",
            "--json",
            "stop-all",
        ])
        .output()
        .unwrap();
    let document: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(document["status"], "applied", "{document}");

    assert!(
        middle
            .run_text("move-switch B1 S2 reverse", 1)
            .contains("switch=\"S2\"")
    );
    let text = middle.run_text("stop B2 --area area-1", 3);
    assert!(
        text.contains("none of the selected blocks is in area-1"),
        "{text}"
    );

    let file = directory.join("network.toml");
    let mut listing: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    for area in listing["areas"].as_array_mut().unwrap() {
        area.as_table_mut().unwrap().remove("guests");
    }
    fs::write(&file, listing.to_string()).unwrap();
    Console(&network, 0, 0).run_text("revoke-keys dispatcher 1", 4);
    let text = Console(&network, 0, 1).run_text("revoke-keys dispatcher 1", 6);
    assert!(
        text.contains("may be a guest in area-1") && !text.contains("area-2"),
        "{text}"
    );
}

#[test]
fn rectangle_names_the_origin_that_replaces_a_damaged_one() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortReservations::default());
    let partition = divide_blocks(&create_line(&[0, 1]));
    initialize_network(directory.path(), &partition, |_, layout| {
        let file = directory.path().join("area.json");
        layout.save(&file).unwrap();
        let mut document: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        fs::remove_file(file).unwrap();
        document["origin"] = json!({"longitude": 7.0, "latitude": 51.0});
        let layout = Layout::from_bytes(document.to_string().as_bytes()).unwrap();
        Ok(create_options(layout.into(), 1, &mut ports))
    })
    .unwrap();
    fs::write(directory.path().join("area-0/layout.bin"), "damaged").unwrap();
    let line = "dispatch --cluster=. --area=area-1 --timeout-s=1 stop --rectangle=0,-9,9000,9";
    let text = String::from_utf8(run_vumara(directory.path(), line.split(' ')).stdout).unwrap();
    assert!(text.contains("refers to the origin of area-1"), "{text}");
}

#[test]
fn order_for_a_route_is_incomplete_if_a_change_has_removed_its_track() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 1, 1, 1]), 1);
    let directory = network.directory.path();
    let routes = [("Long", 0..=5), ("Intact", 0..=3)].map(|(name, range)| {
        let (name, segments) = (name.into(), network.build_path(range));
        NetworkRoute { name, segments }
    });
    vumara_config::write_crossing_routes(directory, &routes).unwrap();
    run_command(
        &network,
        "change export-layout --cluster area-1 --output next.json",
    );
    let path = directory.join("next.json");
    let mut layout: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    layout["blocks"].as_array_mut().unwrap().remove(1);
    fs::write(path, layout.to_string()).unwrap();
    fs::write(directory.join("successors.toml"), "removed.B3 = []").unwrap();
    run_command(
        &network,
        "dispatch --cluster=. --timeout-s 60 close B3 --id 7",
    );
    (network.has_retired_block).store(true, std::sync::atomic::Ordering::SeqCst);
    let options = "--cluster area-1 --layout next.json --successors successors.toml --output c";
    run_command(&network, &format!("change prepare {options}"));
    for index in 0..2 {
        let options = format!("--dispatcher {index} --ending-restrictions 7 --timeout-s 60");
        run_command(
            &network,
            &format!("change confirm c --cluster area-1 {options}"),
        );
    }
    let east = Console(&network, 1, 0);
    for order in [
        "stop --route Long",
        "limit-speed --speed-kmh 20 --route Long",
    ] {
        let text = east.run_text(order, 3);
        assert!(
            text.contains("INCOMPLETE: a change of area-1 has removed"),
            "{text}"
        );
    }
    east.run_text("stop --route Intact", 0);
}

#[test]
fn revocation_is_incomplete_if_the_network_file_lacks_a_neighbour() {
    let network = RunningNetwork::start(&create_line(&[0, 1]), 1);
    let file = network.directory.path().join("network.toml");
    let mut listing: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let areas = listing["areas"].as_array_mut().unwrap();
    areas.pop();
    areas[0].as_table_mut().unwrap().remove("guests");
    fs::write(&file, listing.to_string()).unwrap();
    for order in ["revoke-keys train 0", "revoke-keys dispatcher 1"] {
        Console(&network, 0, 1).run_text(order, 4);
        let text = Console(&network, 0, 0).run_text(order, 6);
        assert!(text.contains("INCOMPLETE: a border leads to"), "{text}");
    }
}

#[test]
fn each_area_s_dispatcher_completes_an_order_with_the_same_command() {
    let network = RunningNetwork::start(&create_line(&[0, 1, 2]), 1);
    let (west, middle) = (Console(&network, 0, 0), Console(&network, 1, 0));
    let reason = "x".repeat(195);
    let text = west.run_text(&format!("close B0 B1 --id 80 --reason {reason}"), 6);
    assert!(text.contains("The reason is shortened"), "{text}");
    let expected = "restriction 80 in area-0 is part of an order that is missing in area-1.";
    for query in ["list", "show-restriction 80"] {
        assert!(middle.run_text(query, 0).contains(expected));
    }
    let text = middle.run_text(
        &format!("close B1 B0 --id 80 --reason {reason} --area area-1"),
        0,
    );
    assert!(text.contains("the order also needs area-0."), "{text}");
    assert!(!west.run_text("list", 0).contains("part of an order"));
    west.run_json("lift 80", 6, "applied not_authorized not_concerned");
    assert!(west.run_text("list", 0).contains("missing in area-0"));

    middle.run_text("limit-speed --speed-kmh 40 B1 B2 --id 81", 6);
    let expected =
        "NOT CHECKED: restriction 81 in area-1 is part of an order that is unknown in area-2.";
    assert!(west.run_text("list", 0).contains(expected));
}
