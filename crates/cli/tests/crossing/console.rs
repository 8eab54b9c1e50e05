//! `vumara dispatch` on a line of three areas. The dispatchers of area 0 have no keys for area 2.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use vumara_config::ClusterConfig;
use vumara_layout::{AreaId, NetworkRoute};

use crate::changes::{apply_change, run_command};
use crate::network::{RunningNetwork, create_line};
use crate::support::{BINARY, assert_refused, run_vumara, wait_until};
use crate::train::Train;

pub const AREAS: [u32; 9] = [0, 0, 0, 1, 1, 1, 2, 2, 2];

/// A dispatcher's home area, and its index there.
#[derive(Clone, Copy)]
pub struct Console<'a>(pub &'a RunningNetwork, pub u32, pub u32);

impl Console<'_> {
    fn build_arguments(self, arguments: &str) -> Vec<String> {
        let Self(_, area, index) = self;
        let timeout = if arguments.contains("--timeout-s") {
            ""
        } else {
            "--timeout-s=60"
        };
        let keys = format!("--keys=area-{area}/devices/dispatcher-{index}.keys");
        let line = format!("dispatch --cluster=. {keys} {timeout} {arguments}");
        Vec::from_iter(line.split_whitespace().map(str::to_owned))
    }

    #[track_caller]
    pub fn run_text(self, arguments: &str, expected_code: i32) -> String {
        let output = run_vumara(self.0.directory.path(), self.build_arguments(arguments));
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{text}");
        println!("{arguments}\n{text}");
        text
    }

    /// Checks the exit status and each area's status, and returns the JSON output.
    #[track_caller]
    pub fn run_json(self, arguments: &str, expected_code: i32, expected_statuses: &str) -> Value {
        let text = self.run_text(&format!("--json {arguments}"), expected_code);
        let document: Value = serde_json::from_str(&text).unwrap();
        let areas = document["areas"].as_array().unwrap().iter();
        let statuses = Vec::from_iter(areas.map(|it| it["status"].as_str().unwrap()));
        assert_eq!(statuses.join(" "), expected_statuses, "{text}");
        document
    }

    pub fn count_restrictions(self) -> Vec<usize> {
        let document: Value = serde_json::from_str(&self.run_text("--json list", 0)).unwrap();
        let count = |area: &Value| {
            area["results"][0]["serials"]
                .as_object()
                .map_or(0, |it| it.len())
        };
        Vec::from_iter(document["areas"].as_array().unwrap().iter().map(count))
    }
}

pub fn find_pasted_arguments<'a>(text: &'a str, subcommand: &str) -> &'a str {
    let start = text
        .find(&format!("vumara dispatch {subcommand}"))
        .expect(text);
    text[start + "vumara dispatch ".len()..]
        .lines()
        .next()
        .unwrap()
}

fn wait_for_stop(train: &mut Train) {
    wait_until("the train has received the stop", || {
        train.run_cycle();
        train.client.get_planner().find_stopping_area().is_some()
    });
    assert_eq!(train.find_permission_end(), None);
}

#[test]
fn stop_train_says_whether_it_covers_the_train() {
    let network = RunningNetwork::start(&create_line(&AREAS), 2);
    let (west, middle) = (Console(&network, 0, 0), Console(&network, 1, 0));
    let mut near = Train::register(&network, 0, 1, 1..=5, u64::MAX);
    let mut far = Train::register(&network, 1, 1, 7..=9, u64::MAX);
    near.wait_for_permission_end(Some(4));
    let stop = west.run_json("stop-train 0", 0, "applied applied not_concerned");
    assert_eq!(stop["is_train_covered"], true);
    assert_eq!(stop["areas"][1]["role"], "guest");
    assert_eq!(stop["areas"][1]["held_block_names"], json!(["B3", "B4"]));
    wait_for_stop(&mut near);
    let lift = stop["lift_arguments"].as_str().unwrap();
    west.run_json(lift, 0, "applied applied not_concerned");
    near.wait_for_permission_end(Some(4));

    let text = west.run_text("stop-train 1 --id 7", 6);
    assert!(text.contains("NOT COVERED"), "{text}");
    assert!(text.contains("no authority in area-2"), "{text}");
    far.wait_for_permission_end(Some(2));
    let stop = middle.run_json("stop-train 1", 0, "applied applied applied");
    assert_eq!(stop["is_train_covered"], true);
    wait_for_stop(&mut far);

    let statuses = "awaiting_confirmation not_authorized not_concerned";
    Console(&network, 0, 1).run_json("lift 7", 4, statuses);
    west.run_json("lift 7", 0, "applied applied not_concerned");
    west.run_json("lift 7", 3, "not_concerned not_concerned not_concerned");
    west.run_json("stop-all", 6, "applied applied not_authorized");
    west.run_json("stop-all --area area-0", 0, "applied");
    west.run_json("show-train 1", 0, "applied applied not_concerned");
    west.run_json("name-train 1 IC", 0, "applied not_concerned not_concerned");
    west.run_json(
        "revoke-keys train 1",
        4,
        "awaiting_confirmation not_authorized not_authorized",
    );
    let text = west.run_text("revoke-keys dispatcher 1", 4);
    assert!(
        text.contains("`revoke-keys dispatcher 3 --area area-1`"),
        "{text}"
    );
}

#[test]
fn restriction_across_a_border_is_divided_among_the_areas() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let (west, middle) = (Console(&network, 0, 0), Console(&network, 1, 0));
    let directory = network.directory.path();
    let route = NetworkRoute {
        name: "R".into(),
        segments: network.build_path(5..=7),
    };
    vumara_config::write_crossing_routes(directory, &[route]).unwrap();
    let list_names = |document: &Value| {
        let areas = document["areas"].as_array().unwrap().iter();
        let names = areas.filter_map(|it| it["results"][0]["block_names"].as_object());
        Vec::from_iter(
            names
                .flat_map(|it| it.values())
                .map(|it| it.as_str().unwrap()),
        )
        .join(" ")
    };
    let layout = network.config.network.area_layout(AreaId(1));
    let border = layout.segment_polyline(network.build_path(3..=4)[0].segment)[0];
    let (x_m, y_m) = (border.x_m, border.y_m);
    let rectangle = format!(
        "--rectangle={},{},{},{}",
        x_m - 1.0,
        y_m - 1.0,
        x_m + 1.0,
        y_m + 1.0
    );
    for (selection, statuses, names) in [
        ("B2 B3", "applied applied not_concerned", "B2 B3"),
        ("--route R", "not_concerned applied applied", "B5 B6"),
        (&rectangle, "applied applied not_concerned", "B2 B3"),
        ("B0 --prefix B8", "applied not_concerned applied", "B0 B8"),
    ] {
        let stop = middle.run_json(&format!("stop {selection}"), 0, statuses);
        assert_eq!(list_names(&stop), names);
        middle.run_json(&format!("show-restriction {}", stop["id"]), 0, statuses);
        middle.run_json(stop["lift_arguments"].as_str().unwrap(), 0, statuses);
    }
    for (arguments, expected) in [
        ("stop B2 B33", "\"B33\" is not the name of a block"),
        ("close B2 --prefix X", "matches no block"),
        ("stop --route X", "declared route"),
        ("stop-all --area north", "\"north\""),
        ("stop-all --dispatcher 9", "--dispatcher 9"),
    ] {
        assert_refused(
            &run_vumara(directory, middle.build_arguments(arguments)),
            &[expected],
        );
    }
    assert_eq!(middle.count_restrictions(), [0, 0, 0]);

    let close = "close B2 B3 --id 4";
    let text = west.run_text(&format!("{close} --certificate c.json"), 6);
    assert!(text.contains("area-1 (guest): NOT AUTHORIZED"), "{text}");
    let certificates = run_command(&network, "audit verify-certificate c.json --cluster=.");
    assert!(
        certificates.contains("\"area\":\"area-1\""),
        "{certificates}"
    );
    middle.run_json(&format!("{close} --area area-1"), 0, "applied");
    west.run_json("stop B8", 6, "not_concerned not_concerned not_authorized");
    west.run_json("show-block B4", 0, "not_concerned applied not_concerned");
    assert_eq!(middle.count_restrictions(), [1, 1, 0]);
    // Without `--keys`, each area's own key file is present.
    let text = run_command(
        &network,
        "dispatch --cluster=. limit-speed --speed-kmh 30 --prefix B --timeout-s 60",
    );
    assert_eq!(text.matches(": executed").count(), 3, "{text}");
}

#[test]
fn unreachable_area_delays_no_other_and_a_repetition_completes_the_order() {
    let mut network = RunningNetwork::start(&create_line(&AREAS), 1);
    network.kill_area(0);
    let listeners = network.bind_silent_ports(0);
    let middle = Console(&network, 1, 0);
    let mut process = Command::new(BINARY)
        .current_dir(network.directory.path())
        .args(middle.build_arguments("stop B2 B3 B6 --id 5 --timeout-s 3600"))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let headings = lines
        .map(Result::unwrap)
        .filter(|it| it.ends_with(": executed"));
    assert_eq!(headings.take(2).count(), 2);
    assert!(process.try_wait().unwrap().is_none());
    process.kill().unwrap();
    process.wait().unwrap();
    middle.run_json(
        "show-block B3 --timeout-s 3600",
        0,
        "not_concerned applied not_concerned",
    );
    let stop = "stop B2 B3 B6 --id 5";
    let text = middle.run_text(&format!("{stop} --timeout-s 5"), 5);
    assert!(text.contains("area-0 (guest): NOT SENT"), "{text}");
    assert!(text.contains("repeat this command with --id 5"), "{text}");
    drop(listeners);

    network.start_area(0);
    let text = Console(&network, 1, 0).run_text(stop, 0);
    assert_eq!(text.matches("Already imposed").count(), 2, "{text}");
    assert_eq!(Console(&network, 1, 0).count_restrictions(), [1, 1, 1]);
    let lift = find_pasted_arguments(&text, "lift");
    let cluster_file = network.directories[2].get_cluster_file();
    let content = fs::read(&cluster_file).unwrap();
    fs::write(&cluster_file, "damaged").unwrap();
    let middle = Console(&network, 1, 0);
    middle.run_json(lift, 5, "applied applied not_sent");
    fs::write(&cluster_file, content).unwrap();
    middle.run_json(lift, 0, "applied applied applied");
    assert_eq!(middle.count_restrictions(), [0, 0, 0]);
}

#[test]
fn damaged_layout_of_one_area_holds_back_no_stop_in_another() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let layout_file = network.directories[2].0.join("layout.bin");
    let content = fs::read(&layout_file).unwrap();
    fs::write(&layout_file, "damaged").unwrap();
    let middle = Console(&network, 1, 0);
    let text = middle.run_text("stop B3 B6", 5);
    assert!(text.contains("area-2/layout.bin: invalid JSON"), "{text}");
    fs::write(&layout_file, content).unwrap();
    assert_eq!(middle.count_restrictions(), [0, 1, 0]);
}

#[test]
fn removal_stops_the_train_next_door_and_names_who_must_remove_it_there() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let [west, middle] = [0, 1].map(|area| [0, 1].map(|index| Console(&network, area, index)));
    let mut train = Train::register(&network, 0, 1, 1..=5, u64::MAX);
    train.wait_for_permission_end(Some(4));
    let text = west[0].run_text("begin-removal 0", 4);
    assert!(text.contains("NOT REMOVED"), "{text}");
    let lift = find_pasted_arguments(&text[text.rfind("To lift").unwrap()..], "lift");
    wait_for_stop(&mut train);
    for console in [west[1], west[0]] {
        let removal =
            console.run_json("begin-removal 0", 6, "applied not_authorized not_concerned");
        assert_eq!(removal["is_train_covered"], false);
    }
    assert_eq!(middle[0].count_restrictions(), [0, 1, 0]);
    middle[0].run_json(
        "begin-removal 0",
        4,
        "applied awaiting_confirmation not_concerned",
    );
    let removal = middle[1].run_json("begin-removal 0", 0, "applied applied not_concerned");
    assert_eq!(removal["is_train_covered"], true);

    wait_until("the removal can be completed", || {
        let text = middle[0].run_text("show-train 0", 0);
        text.matches("is possible in 0 s").count() == 2
    });
    let text = west[0].run_text("complete-removal 0", 4);
    let confirmation = find_pasted_arguments(&text, "complete-removal");
    assert!(confirmation.contains("--serial area-0:"), "{text}");
    west[1].run_json(confirmation, 6, "applied not_authorized not_concerned");
    middle[0].run_json(
        "complete-removal 0",
        4,
        "applied awaiting_confirmation not_concerned",
    );
    middle[1].run_json("complete-removal 0", 0, "applied applied not_concerned");
    assert_eq!(network.count_held_blocks(0), [0, 0, 0]);

    west[0].run_text("reinstate 0", 4);
    west[1].run_json("reinstate 0", 6, "applied not_authorized not_concerned");
    middle[0].run_text("reinstate 0", 4);
    let text = middle[1].run_text("reinstate 0", 0);
    assert_eq!(find_pasted_arguments(&text, "lift"), lift);
    west[0].run_json(lift, 0, "not_concerned applied not_concerned");
}

#[test]
fn guest_that_a_change_added_is_known_as_one() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let (west, directory) = (Console(&network, 0, 0), &network.directories[2]);
    apply_change(
        &network,
        2,
        "--add-dispatchers 1 --add-guest-dispatchers 1",
        "",
    );
    let list_guests = || {
        let config = ClusterConfig::load(&directory.0).unwrap();
        Vec::from_iter(config.guest_dispatchers.iter().map(|it| it.0))
    };
    assert_eq!(list_guests(), [2, 3, 5]);
    run_command(
        &network,
        "keys issue --cluster area-2 --dispatcher 5 --output guest.keys",
    );
    let key_file = network.directories[0].get_dispatcher_key_file(0);
    let sections =
        [&key_file, &network.directory.path().join("guest.keys")].map(|it| fs::read(it).unwrap());
    fs::write(&key_file, sections.concat()).unwrap();

    fs::remove_file(directory.0.join("changes.bin")).unwrap();
    let close = west.run_json("close B8", 6, "not_concerned not_concerned not_authorized");
    assert_eq!(close["areas"][2]["role"], "guest");
    assert_eq!(list_guests(), [2, 3, 5]);
    let stop = west.run_json("stop-all", 0, "applied applied applied");
    assert_eq!(stop["areas"][2]["role"], "guest");
}

#[test]
fn status_shows_areas_whose_sensors_report_as_live() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 0, 0, 1, 1, 1, 1]), 1);
    wait_until("both areas are live", || {
        let text = run_command(&network, "status --cluster=.");
        text.contains("area-0  live") && text.contains("area-1  live")
    });
}
