//! The commands that create controllers, begin switch control, and carry both through a recovery.

mod support;

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, Sender, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::{Value, json};
use support::{LocalCluster, TIMEOUT, assert_refused, install_epoch, run_vumara, wait_until};
use vumara_authority::{
    BlockId, Layout, Request, SegmentId, SensorState, SwitchDetection, SwitchPosition,
};
use vumara_client::{ControllerClient, SensorClient, SwitchDriver, SwitchState};
use vumara_config::{ClusterConfig, NetworkConfig, read_device_keys};
use vumara_launcher::Signal;
use vumara_protocol::DeviceKeys;

const MANUAL: &str = include_str!("../../../docs/reconfiguration.md");
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Segment 0 leads into `Junction`, whose segment 4 needs `branch_position`.
fn create_layout([main_position, branch_position]: [&str; 2]) -> Layout {
    let create_link = |name| json!({"switch_positions": [{"switch": "S1", "position": name}]});
    let document = json!({
        "format": "vumara-layout", "version": 4,
        "boundaries": [
            {"name": "west", "x_m": 0, "y_m": 0}, {"name": "toe", "x_m": 400, "y_m": 0},
            {"name": "main", "x_m": 460, "y_m": 0}, {"name": "branch", "x_m": 460, "y_m": 12}],
        "blocks": [
            {"name": "West", "length_m": 400, "links": [["west", "toe"]]},
            {"name": "Junction", "length_m": 60, "links": [["toe", "main"], ["toe", "branch"]],
             "switches": [{"name": "S1", "positions": ["normal", "reverse"]}],
             "link_details": [create_link(main_position), create_link(branch_position)]}]
    });
    Layout::from_bytes(document.to_string().as_bytes()).unwrap()
}

/// Runs `line`, which may be a first confirmation, in `directory`, and returns its output.
#[track_caller]
fn run_line(directory: &Path, line: &str) -> String {
    let output = run_vumara(directory, line.split_whitespace());
    assert!(
        matches!(output.status.code(), Some(0 | 4)),
        "{line}: {output:?}"
    );
    String::from_utf8(output.stdout).unwrap()
}

fn confirm_line(directory: &Path, line: &str) {
    for index in [0, 1] {
        run_line(
            directory,
            &format!("{line} --cluster=. --timeout-s=60 --dispatcher={index}"),
        );
    }
}

/// Calls `step` on a new thread until the result is dropped.
fn spawn_loop(mut step: impl FnMut() + Send + 'static) -> Sender<()> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        while receiver.try_recv() == Err(TryRecvError::Empty) {
            step();
        }
    });
    sender
}

/// The position of a switch that moves at once.
#[derive(Clone, Default)]
struct SwitchMachine(Arc<Mutex<u16>>);

impl SwitchDriver for SwitchMachine {
    fn read_switches(&mut self, block: BlockId) -> SwitchState {
        assert_eq!(block, BlockId(1));
        SwitchState {
            detections: vec![SwitchDetection::Position(*self.0.lock().unwrap())],
            is_moving: false,
        }
    }

    fn move_switches(&mut self, _: BlockId, positions: &[SwitchPosition]) {
        *self.0.lock().unwrap() = positions[0].position_index;
    }
}

#[test]
fn control_begins_in_a_running_cluster_and_its_controller_follows_a_recovery() {
    let mut cluster = LocalCluster::create_with_layout(create_layout(["normal", "reverse"]), 2);
    cluster.start_replicas(0..7);
    let (root, cluster_id) = (cluster.directory.0.clone(), cluster.config.cluster_id);
    let read_keys = |name| read_device_keys(&root.join(name), cluster_id).unwrap();
    let section = MANUAL
        .split("\n## ")
        .find(|it| it.starts_with("Starting switch control"));
    let lines = section
        .unwrap()
        .lines()
        .filter_map(|it| it.strip_prefix("vumara "));
    let lines = Vec::from_iter(lines.map(|it| format!("{it} --cluster=.")));
    let [add_controllers, issue_keys, list_keys, start_control] = &lines[..] else {
        panic!("unexpected lines={lines:?}");
    };
    let wait_for_controller = |generation: u16| {
        wait_until("the controller has a session", || {
            let output = run_vumara(&root, list_keys.split(' ').chain(["--json"]));
            let entry: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            entry["name"] == "Junction"
                && entry["generation"] == generation
                && entry["session"] != 0
        })
    };

    run_line(&root, add_controllers);
    confirm_line(&root, "change confirm controllers.change");
    run_line(&root, "change sync --cluster=. --timeout-s=60");
    run_line(&root, issue_keys);
    let config = (&ClusterConfig::load(&root).unwrap()).into();
    let mut controller = ControllerClient::new(&config, read_keys("controllers.keys")).unwrap();
    let (machine, (key_sender, key_receiver)) =
        (SwitchMachine::default(), mpsc::channel::<DeviceKeys>());
    let mut driver = machine.clone();
    let _controller = spawn_loop(move || {
        (key_receiver.try_iter()).for_each(|keys| controller.replace_keys(keys).unwrap());
        controller.run_for(POLL_INTERVAL, &mut driver).unwrap();
    });
    let mut sensors = SensorClient::new(&config, read_keys("devices/sensors.keys")).unwrap();
    let _sensors = spawn_loop(move || {
        sensors
            .set_state(BlockId(0), SensorState::Occupied)
            .unwrap();
        sensors.set_state(BlockId(1), SensorState::Clear).unwrap();
        sensors.run_for(POLL_INTERVAL).unwrap();
    });
    wait_for_controller(0);
    let index = cluster.config.roster.dispatcher_count;
    let line = format!("dispatch --cluster=. --timeout-s=60 revoke-keys dispatcher {index}");
    support::assert_refused(
        &run_vumara(&root, line.split(' ')),
        &["is a switch controller"],
    );
    assert!(run_line(&root, start_control).contains("! switch control begins"));
    confirm_line(&root, "change confirm control.change");

    let (mut train, path) = (cluster.connect_train(), [SegmentId(0), SegmentId(4)]);
    wait_until("the train has the junction without a stop", || {
        let request = match train.get_reply().unwrap().authority.is_empty() {
            true => Request::Register {
                path: path[..1].into(),
            },
            false => Request::Move {
                path: path.into(),
                marks: 0b11,
            },
        };
        let reply = train.send_request(&request, TIMEOUT).unwrap().reply;
        reply.authority.get(1).is_some_and(|held| !held.is_stopped)
    });
    assert_eq!(*machine.0.lock().unwrap(), 1);

    confirm_line(&root, "dispatch clamp-switch Junction S1 reverse");
    let certificate = train
        .send_request(
            &Request::Move {
                path: path.into(),
                marks: 0b11,
            },
            TIMEOUT,
        )
        .unwrap()
        .certificate;
    cluster.wait_for_status(3, "its checkpoint has the clamp", |status| {
        status.node.stable_height >= certificate.answer.height
    });
    for index in 0..3 {
        cluster.stop_replica(index, Signal::KILL);
        fs::remove_dir_all(cluster.get_replica_path(index, "")).unwrap();
    }
    for index in 3..7 {
        let options = format!("--config=replica-{index}/replica.toml --output=evidence-{index}");
        run_line(&root, &format!("recover collect {options}"));
    }
    let evidence = "evidence-3 evidence-4 evidence-5 evidence-6";
    let report = run_line(
        &root,
        &format!("recover --cluster=. --json --output=epoch-1 {evidence}"),
    );
    let report: Value = serde_json::from_str(&report).unwrap();
    let clamps = json!([{"block": "Junction", "switch": "S1", "position": "reverse"}]);
    assert_eq!(
        (&report["deleted_clamps"], &report["controls_switches"]),
        (&clamps, &json!(true))
    );
    install_epoch(&root, "epoch-1");
    (0..3).for_each(|index| cluster.spawn_replica(index));
    // Only a controller that has adopted the epoch can rotate its keys in it.
    let options = "--devices-of=controllers.keys --next-generation --output=next.keys";
    run_line(&root, &format!("keys issue --cluster=. {options}"));
    key_sender.send(read_keys("next.keys").remove(0)).unwrap();
    wait_for_controller(1);
}

#[test]
fn a_block_whose_switch_changes_is_replaced_and_gets_another_controller() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    create_layout(["normal", "reverse"])
        .save(root.join("old.json"))
        .unwrap();
    create_layout(["reverse", "normal"])
        .save(root.join("new.json"))
        .unwrap();
    run_line(
        root,
        "init --layout=old.json --control-switches --output=cluster",
    );
    let output = run_line(
        root,
        "change prepare --cluster=cluster --layout=new.json --output=a.change",
    );
    for line in [
        r#"- block "Junction""#,
        r#"+ block "Junction""#,
        "+ 1 controllers",
    ] {
        assert!(output.contains(line), "{output}");
    }
    run_line(
        root,
        "keys issue --cluster=cluster --controller=Junction --output=a.keys",
    );
    let read_file = |name| fs::read(root.join(name)).unwrap();
    assert_eq!(
        read_file("a.keys"),
        read_file("cluster/devices/controllers.keys")
    );
    for (line, expected) in [
        ("change prepare --control-switches", "already on"),
        ("change prepare --add-controllers", "nothing differs"),
        ("keys issue --controller=West", "the block has no switches"),
        ("keys issue --dispatcher=8", "is a switch controller"),
    ] {
        let arguments = line
            .split(' ')
            .chain(["--cluster=cluster", "--output=refused"]);
        assert_refused(&run_vumara(root, arguments), &[expected]);
    }
    let path = root.join("cluster/cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("controls_switches = true", "")).unwrap();
    let error = ClusterConfig::load(&path).unwrap_err().to_string();
    assert!(error.contains("rules_digest does not match"), "{error}");
}

#[test]
fn control_refuses_a_junction_that_lists_no_switch() {
    let directory = tempfile::tempdir().unwrap();
    let (root, layout) = (directory.path(), create_layout(["normal", "reverse"]));
    layout.save(root.join("complete.json")).unwrap();
    layout
        .without_details()
        .save(root.join("plain.json"))
        .unwrap();
    run_line(
        root,
        "init --layout=complete.json --control-switches --output=controlled",
    );
    run_line(root, "init --layout=plain.json --output=plain");
    for line in [
        "init --layout=plain.json --control-switches",
        "change prepare --cluster=controlled --layout=plain.json",
    ] {
        let output = run_vumara(root, line.split(' ').chain(["--output=refused"]));
        assert_refused(&output, &["must list its switches", "\"Junction\""]);
    }
    let options = "--cluster=plain --control-switches --output=a.change";
    run_line(
        root,
        &format!("change prepare --layout=complete.json {options}"),
    );
}

#[test]
fn the_controllers_of_an_area_follow_its_guests() {
    let directory = tempfile::tempdir().unwrap();
    let options = "--area-count=2 --sensor-count=2000 --control-switches --output=network";
    run_line(directory.path(), &format!("init {options}"));
    let network = NetworkConfig::load(&directory.path().join("network")).unwrap();
    for (directory, config) in network.list_directories().iter().zip(&network.clusters) {
        let layout = config.load_layout().unwrap();
        let expected = Vec::from_iter(
            layout
                .blocks()
                .filter(|&it| !layout.block_switches(it).is_empty()),
        );
        let keys =
            read_device_keys(&directory.get_controller_key_file(), config.cluster_id).unwrap();
        let blocks = keys
            .iter()
            .map(|it| config.find_controller_block(it.device).unwrap());
        assert!(config.controls_switches && !expected.is_empty());
        assert_eq!(Vec::from_iter(blocks), expected);
        assert_eq!(
            config.guest_dispatchers.last().unwrap().0 + 1,
            config.get_first_controller()
        );
    }
}

#[test]
fn controllers_beyond_the_limit_of_one_change_are_left_for_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_line(
        root,
        "init --sensor-count=200 --train-count=1 --no-device-keys --output=cluster",
    );
    // The added dispatchers leave room for one controller.
    let line = "change prepare --cluster=cluster --add-dispatchers=65535 --output=next.change";
    let refusal = run_vumara(root, line.split(' ').chain(["--control-switches"]));
    assert_refused(&refusal, &["add them first"]);
    let output = run_vumara(root, line.split(' ').chain(["--add-controllers"]));
    let [text, warning] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(text.contains("+ 1 controllers"), "{text}{warning}");
    assert!(warning.contains("repeat --add-controllers"), "{warning}");
}
