//! The console and the library say that an order covers a train only on proof.

use std::fs;

use vumara_authority::{Command, Restriction, RestrictionId, TrainId};
use vumara_client::{
    AreaStatus, NetworkDispatcherClient, NetworkRequest, NetworkServiceConfig, NetworkTrainClient,
};
use vumara_layout::{AreaId, Network};

use crate::console::{AREAS, Console, find_pasted_arguments};
use crate::dispatcher::{create_dispatcher, list_statuses};
use crate::network::{RunningNetwork, create_line};
use crate::support::{TIMEOUT, install_epoch, run_vumara, wait_until};
use crate::train::Train;

const ID: RestrictionId = RestrictionId(1);

#[test]
fn single_block_unlisted_area_and_refusal_prove_nothing() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let (west, middle) = (Console(&network, 0, 0), Console(&network, 1, 0));
    // The area cannot tell this from a block that a distant train has kept for a stop.
    let _train = Train::register(&network, 0, 1, 1..=2, 0);
    let stop = west.run_json("stop-train 0 --id 6", 6, "applied applied not_authorized");
    assert_eq!(stop["is_train_covered"], false);
    let stop = create_dispatcher(&network, 0, 1).stop_train(ID, TrainId(0), TIMEOUT);
    assert!(!stop.is_train_covered);

    let text = Console(&network, 0, 1).run_text("stop-train 0 --id 6", 3);
    assert!(text.contains("Train 0 held B1 in area-0."), "{text}");

    let file = network.directory.path().join("network.toml");
    let text = fs::read_to_string(&file).unwrap();
    let mut listing: toml::Table = text.parse().unwrap();
    let areas = listing["areas"].as_array_mut().unwrap();
    areas.pop();
    areas[1]["guests"].as_table_mut().unwrap().remove("area-2");
    fs::write(&file, listing.to_string()).unwrap();
    let stop = middle.run_json("stop-train 0", 6, "applied applied");
    assert_eq!(stop["is_train_covered"], false);
    let unlisted = format!("cluster_id={}", network.config.services[2].cluster.id);
    for order in ["stop-all", "stop --prefix B"] {
        assert!(middle.run_text(order, 6).contains(&unlisted));
    }
    let config = NetworkServiceConfig {
        network: Network::new(network.config.network.areas()[..2].to_vec()).unwrap(),
        services: network.config.services[..2].to_vec(),
    };
    let keys = config.read_dispatcher_keys(&network.directories[1].get_dispatcher_key_file(1));
    let mut dispatcher = NetworkDispatcherClient::new(&config, keys.unwrap());
    let stop = dispatcher.stop_train(RestrictionId(2), TrainId(0), TIMEOUT);
    assert_eq!(list_statuses(&stop.areas), [AreaStatus::Applied; 2]);
    assert!(!stop.is_train_covered);
}

#[test]
fn train_at_a_border_is_stopped_beyond_it_or_reported() {
    let network = RunningNetwork::start(&create_line(&[0, 0, 0, 0, 0, 1, 1]), 2);
    let west = [0, 1].map(|index| Console(&network, 0, index));
    let _inner_train = Train::register(&network, 0, 2, 0..=2, 0);
    let mut train = Train::register(&network, 1, 2, 3..=7, 0);
    let warning = "NOT COVERED: the front of train 1 may be in area-1";
    for (order, is_warned) in [
        ("stop B3", true),
        ("limit-speed --speed-kmh 20 --prefix B --area area-0", true),
        ("stop-all --area area-0", true),
        ("stop B4 B6", true),
        ("stop B0 B2", false),
        ("stop-all", false),
    ] {
        let text = west[0].run_text(order, 0);
        assert_eq!(text.contains(warning), is_warned, "{text}");
        assert_eq!(text.matches("NOT COVERED").count(), usize::from(is_warned));
        west[0].run_text(find_pasted_arguments(&text, "lift"), 0);
    }

    west[0].run_text("begin-removal 0", 4);
    let removal = west[1].run_json("begin-removal 0", 0, "applied not_concerned");
    assert_eq!(removal["is_train_covered"], true);
    let text = west[0].run_text("begin-removal 1", 4);
    let removal = west[1].run_json("begin-removal 1", 0, "applied applied");
    assert_eq!(removal["is_train_covered"], true);
    assert_eq!(west[0].count_restrictions(), [0, 1]);
    west[0].run_text(find_pasted_arguments(&text, "lift"), 0);
    let mut dispatcher = create_dispatcher(&network, 0, 0);
    for (index, expected) in [(0, AreaStatus::NotConcerned), (1, AreaStatus::Applied)] {
        let removal = dispatcher.begin_removal(ID, TrainId(index), TIMEOUT);
        assert_eq!(removal.areas[&AreaId(1)].status, expected);
        assert!(removal.is_train_covered);
    }
    dispatcher.lift_restriction(ID, TIMEOUT);

    west[0].run_text("reinstate 1", 4);
    west[1].run_text("reinstate 1", 0);
    train.marks = 0b1000;
    train.wait_for_permission_end(Some(4));
    // A stop ahead does not keep the train's front out of B5.
    assert!(west[0].run_text("stop B4 B6", 0).contains(warning));
    assert!(!west[0].run_text("stop B4 B5", 0).contains("NOT COVERED"));
}

#[test]
fn path_from_before_a_lossy_recovery_confines_no_train_until_its_next_request() {
    let mut network = RunningNetwork::start(&create_line(&[0, 0, 0, 1, 2]), 1);
    let mut train = Train::register(&network, 0, 2, 0..=2, 0);
    network.kill_area(0);
    let directory = network.directories[0].0.clone();
    let line = "recover --cluster=. --accept-data-loss --output=next replica-5/data replica-6/data";
    let output = run_vumara(&directory, line.split(' '));
    assert!(output.status.success(), "{output:?}");
    install_epoch(&directory, "next");
    network.start_area(0);

    let (west, mut dispatcher) = (Console(&network, 0, 0), create_dispatcher(&network, 0, 1));
    for (expected, code) in [(false, 6), (true, 0)] {
        let text = west.run_text("stop-train 0", code);
        assert!(text.contains("Train 0 held B0 B1 in area-0"), "{text}");
        assert_eq!(!text.contains("NOT COVERED"), expected, "{text}");
        let stop = dispatcher.stop_train(ID, TrainId(0), TIMEOUT);
        assert_eq!(stop.is_train_covered, expected);
        train.send_move(TIMEOUT).unwrap();
    }
}

/// Returns train 0, which has left its path in area 0 without deregistering, and is permitted in `area`.
/// It has no keys for area 0, which is like having no link.
fn begin_second_journey(network: &RunningNetwork, area: u32) -> NetworkTrainClient {
    drop(Train::register(network, 0, 2, 0..=2, 0));
    let (path, mut keys) = (
        network.build_path(3 * area + 1..=3 * area + 2),
        network.read_train_keys(0),
    );
    keys.remove(&AreaId(0));
    network.set_position(0, &path);
    let mut train = NetworkTrainClient::connect(&network.config, keys, TIMEOUT).unwrap();
    let request = NetworkRequest::Register { path: path.clone() };
    wait_until("the train is permitted", || {
        train.send_request(&request, TIMEOUT).unwrap();
        !train.get_permitted_path(&path).is_empty()
    });
    train
}

#[test]
fn holding_in_an_area_without_the_order_outweighs_a_path_of_an_earlier_journey() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let _train = begin_second_journey(&network, 1);
    for id in [ID, RestrictionId(2)] {
        let restriction = Restriction::Closure {
            blocks: vec![vumara_authority::BlockId(0)],
        };
        network.send_command(1, 1, &Command::Impose { id, restriction });
    }
    let stop = Console(&network, 0, 0).run_text("--json stop-train 0 --id 2", 3);
    let stop: serde_json::Value = serde_json::from_str(&stop).unwrap();
    let result = create_dispatcher(&network, 0, 1).stop_train(ID, TrainId(0), TIMEOUT);
    let statuses = [AreaStatus::Applied, AreaStatus::Refused];
    assert_eq!(list_statuses(&result.areas)[..2], statuses);
    let covered = [stop["is_train_covered"] == true, result.is_train_covered];
    assert_eq!(covered, [false; 2]);
}

/// Area 0 shows the same path as for a train that is parked there.
#[test]
#[should_panic(expected = "the running train counts as covered")]
fn path_of_an_earlier_journey_covers_no_train_in_an_area_that_is_not_asked() {
    let network = RunningNetwork::start(&create_line(&AREAS), 1);
    let _train = begin_second_journey(&network, 2);
    let stop = create_dispatcher(&network, 0, 0).stop_train(ID, TrainId(0), TIMEOUT);
    assert!(
        !stop.is_train_covered,
        "the running train counts as covered"
    );
}
