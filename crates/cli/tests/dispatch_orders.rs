//! The queue, stops, yield orders, serials and closures, through the console and the Rust client.

mod support;

use std::time::Duration;

use serde_json::{Value, json};
use support::{BLOCK_COUNT, LocalCluster, TIMEOUT, run_vumara, wait_until};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Layout, Obstacle, Outcome, Parameters, Request,
    Restriction, RestrictionId, SegmentId, SensorState, TrainId,
};
use vumara_client::{DispatcherClient, SensorClient, TrainClient};
use vumara_config::read_device_keys;
use vumara_launcher::Signal;
use vumara_protocol::REPLICA_COUNT;

/// Train 0 stands on B0 and train 1 on B4. Both run towards B2.
const PATHS: [[u32; 3]; 2] = [[0, 2, 4], [9, 7, 5]];
const CONTESTED_BLOCK: BlockId = BlockId(2);
const APPLIED: i32 = 0;
const REFUSED: i32 = 3;
const AWAITING_CONFIRMATION: i32 = 4;

struct Railway {
    cluster: LocalCluster,
    sensors: SensorClient,
    trains: Vec<TrainClient>,
}

impl Railway {
    fn start() -> Self {
        let parameters = Parameters {
            permission_lifetime_ms: 100_000,
            ..Parameters::default()
        };
        let layout = Layout::straight_line(BLOCK_COUNT);
        let mut cluster = LocalCluster::create_with_parameters(layout.clone(), 2, parameters);
        cluster.start_replicas(0..REPLICA_COUNT);
        let (service, directory) = (cluster.create_service_config(), &cluster.directory);
        let [sensor_keys, train_keys] = [
            directory.get_sensor_key_file(),
            directory.get_train_key_file(),
        ]
        .map(|path| read_device_keys(&path, cluster.config.cluster_id).unwrap());
        let connect_train = |keys| TrainClient::connect(&service, &layout, keys, TIMEOUT).unwrap();
        let mut railway = Self {
            sensors: SensorClient::new(&service, sensor_keys).unwrap(),
            trains: train_keys.into_iter().map(connect_train).collect(),
            cluster,
        };
        for block in 1..4 {
            railway.report_state(BlockId(block), SensorState::Clear);
        }
        for (index, path) in PATHS.iter().enumerate() {
            railway.report_state(BlockId(path[0] / 2), SensorState::Occupied);
            let path = vec![SegmentId(path[0])];
            (railway.trains[index].send_request(&Request::Register { path }, TIMEOUT)).unwrap();
            railway.wait_for_grant(index, 2);
        }
        railway
    }

    fn restart_replicas(&mut self) {
        for index in 0..REPLICA_COUNT {
            self.cluster.stop_replica(index, Signal::KILL);
        }
        self.cluster.start_replicas(0..REPLICA_COUNT);
    }

    fn report_state(&mut self, block: BlockId, state: SensorState) {
        self.sensors.set_state(block, state).unwrap();
        self.sensors.wait_until_acknowledged(TIMEOUT).unwrap();
    }

    /// Keeps the sensors reporting while `task` runs.
    fn report_during<T: Send>(&mut self, task: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(task);
            while !thread.is_finished() {
                self.sensors.run_for(Duration::from_millis(10)).unwrap();
            }
            thread.join().unwrap()
        })
    }

    fn request_blocks(&mut self, index: usize, block_count: usize) -> AuthorityEnd {
        self.sensors.run_for(Duration::from_millis(10)).unwrap();
        let request = Request::Move {
            path: PATHS[index].map(SegmentId)[..block_count].to_vec(),
            marks: u64::MAX,
        };
        match self.trains[index]
            .send_request(&request, TIMEOUT)
            .unwrap()
            .reply
            .outcome
        {
            Outcome::Accepted(end) => end,
            outcome => panic!("unexpected outcome={outcome:?}"),
        }
    }

    fn wait_for_grant(&mut self, index: usize, block_count: usize) {
        wait_until("the path is granted", || {
            self.request_blocks(index, block_count) == AuthorityEnd::PathEnd
        });
    }

    /// Runs `vumara` with the arguments in `line`, and returns its output.
    #[track_caller]
    fn run_line(&mut self, line: &str, expected_code: i32) -> String {
        let directory = self.cluster.directory.0.clone();
        let arguments = line.split_whitespace().chain(["--cluster=."]);
        let output = self.report_during(|| run_vumara(&directory, arguments));
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{line}: {output:?}"
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn run_dispatch(&mut self, line: &str, expected_code: i32) -> String {
        self.run_line(&format!("dispatch --timeout-s=60 {line}"), expected_code)
    }

    #[track_caller]
    fn read_result(&mut self, line: &str) -> Value {
        let output = self.run_dispatch(&format!("--json {line}"), APPLIED);
        serde_json::from_str::<Value>(&output).unwrap()["results"][0].take()
    }

    /// Proposes `line` as dispatcher 0, and runs the printed command as dispatcher 1. Returns that command.
    #[track_caller]
    fn confirm_command(&mut self, line: &str) -> String {
        let hint = extract_hint(&self.run_dispatch(line, AWAITING_CONFIRMATION));
        assert_contains(
            &self.run_dispatch("list-proposals", APPLIED),
            &format!("0: {hint}\n"),
        );
        self.run_dispatch(&format!("--dispatcher=1 {hint}"), APPLIED);
        hint
    }

    fn connect_dispatcher(&self, index: u32) -> DispatcherClient {
        let path = self.cluster.directory.get_dispatcher_key_file(index);
        let keys = read_device_keys(&path, self.cluster.config.cluster_id)
            .unwrap()
            .remove(0);
        DispatcherClient::connect(&self.cluster.create_service_config(), keys, TIMEOUT).unwrap()
    }
}

/// Returns the arguments of the command that `output` suggests.
#[track_caller]
fn extract_hint(output: &str) -> String {
    let (_, rest) = output.split_once("vumara dispatch ").expect(output);
    rest.lines().next().unwrap().to_owned()
}

#[track_caller]
fn assert_contains(output: &str, expected: &str) {
    assert!(
        output.contains(expected),
        "expected {expected:?} in {output}"
    );
}

fn create_end(obstacle: Obstacle) -> AuthorityEnd {
    let block = CONTESTED_BLOCK;
    AuthorityEnd::Obstructed { block, obstacle }
}

fn create_held_end(holder: TrainId) -> AuthorityEnd {
    create_end(Obstacle::Held { holder })
}

#[test]
fn earlier_request_precedes_a_faster_poller() {
    let mut railway = Railway::start();
    railway.run_dispatch("close B2 --id 7", APPLIED);
    let closed = create_end(Obstacle::Closed {
        id: RestrictionId(7),
    });
    assert_eq!(
        [1, 0].map(|index| railway.request_blocks(index, 3)),
        [closed; 2]
    );
    railway.restart_replicas();
    // Had the restart lost the tickets, train 0 would now be first.
    assert_eq!(
        [0, 1].map(|index| railway.request_blocks(index, 3)),
        [closed; 2]
    );
    // A change of state is reported at once, so the block is clear long before a ticket expires.
    railway.report_state(CONTESTED_BLOCK, SensorState::Occupied);
    railway.report_state(CONTESTED_BLOCK, SensorState::Clear);
    railway.run_dispatch("lift 7", APPLIED);
    for _ in 0..5 {
        assert_eq!(railway.request_blocks(0, 3), create_held_end(TrainId(1)));
    }
    assert_contains(
        &railway.run_dispatch("show-train 0", APPLIED),
        "Waits for          B2\nQueue position     2\n",
    );
    let result = railway.read_result("show-train 1");
    assert_eq!(result["queue_position"], 1);
    assert_eq!(result["awaited_blocks"], json!([2]));
    assert_eq!(result["block_names"]["2"], "B2");
    railway.wait_for_grant(1, 3);
}

#[test]
fn stopped_train_gets_no_extension_until_a_lift_has_the_current_serial() {
    let mut railway = Railway::start();
    let stale_lift = extract_hint(&railway.run_dispatch("stop-all --id 7", APPLIED));
    assert_eq!(stale_lift, "lift 7 --serial 0.0");
    railway.run_dispatch("lift 7", APPLIED);
    assert_eq!(railway.read_result("stop-train 0 --id 7")["serial"], "0.1");
    railway.restart_replicas();
    let current_lift = extract_hint(&railway.run_dispatch(&stale_lift, REFUSED));
    assert_eq!(current_lift, "lift 7 --serial 0.1");
    for query in ["list", "show-restriction 7"] {
        assert_contains(
            &railway.run_dispatch(query, APPLIED),
            "by dispatcher 0, serial 0.1, ",
        );
    }
    assert_eq!(railway.read_result("list")["serials"], json!({"7": "0.1"}));
    assert_eq!(railway.read_result("show-restriction 7")["serial"], "0.1");
    railway.run_dispatch("lift 7 8 --serial 0.1", 1);
    railway.run_dispatch("lift 7 --serial 1", 2);

    let id = RestrictionId(7);
    assert_eq!(
        railway.request_blocks(0, 3),
        create_end(Obstacle::Closed { id })
    );
    railway.run_dispatch("stop B1 --id 8", APPLIED);
    railway.run_dispatch("lift 8 7 --serial 0.2,0.1", APPLIED);
    railway.wait_for_grant(0, 3);
}

#[test]
fn recalled_block_stays_permitted_and_then_goes_to_the_leader() {
    let mut railway = Railway::start();
    railway.run_dispatch("yield 0 B2", APPLIED);
    assert_eq!(railway.request_blocks(0, 3), create_held_end(TrainId(0)));
    railway.run_dispatch("withdraw-yield 0", APPLIED);
    railway.wait_for_grant(0, 3);

    railway.run_dispatch("yield 0 B2 --to 0", REFUSED);
    railway.run_dispatch("yield 0 B2 --to 1", APPLIED);
    railway.restart_replicas();
    assert_eq!(
        railway.request_blocks(0, 3),
        create_held_end(TrainId::RECALL)
    );
    let train = &railway.trains[0];
    assert_eq!(train.find_recalled_block(), Some(CONTESTED_BLOCK));
    wait_until("the recalled block is permitted", || {
        assert_eq!(
            railway.request_blocks(0, 3),
            create_held_end(TrainId::RECALL)
        );
        railway.trains[0].get_permitted_path(&[SegmentId(0)]).len() == 3
    });
    assert_eq!(railway.request_blocks(0, 2), AuthorityEnd::PathEnd);
    assert_eq!(railway.request_blocks(0, 3), create_held_end(TrainId(1)));
    assert_eq!(railway.trains[0].find_recalled_block(), None);
    assert_contains(
        &railway.run_dispatch("show-train 0", APPLIED),
        "Yield order        B2, until train 1 has taken it\n",
    );
    railway.wait_for_grant(1, 3);
    assert_eq!(
        railway.read_result("show-train 0").get("yield_order"),
        Some(&Value::Null)
    );
}

#[test]
fn second_dispatcher_gets_the_serial_and_the_audit_log_follows_it() {
    let mut railway = Railway::start();
    let _observer = railway.cluster.start_observer();
    let read_height = |railway: &mut Railway| {
        railway.read_result("show-train 0")["height"]
            .as_u64()
            .unwrap()
    };
    let first_height = read_height(&mut railway);
    railway.cluster.wait_for_audit_height(first_height);
    let first_height = read_height(&mut railway);

    railway.report_state(CONTESTED_BLOCK, SensorState::Occupied);
    railway.run_dispatch("close B2 --id 7", APPLIED);
    assert_eq!(
        railway.confirm_command("permit-passage 0 --speed-kmh 20 --closure 7 B2"),
        "permit-passage 0 --speed-kmh 20 --closure 7 --serial 0.0 B2"
    );
    railway.wait_for_grant(0, 3);
    railway.run_dispatch("yield 0 B2 --to 1", APPLIED);
    assert_eq!(
        railway.request_blocks(0, 3),
        create_held_end(TrainId::RECALL)
    );
    railway.run_dispatch("withdraw-yield 0", APPLIED);
    railway.run_dispatch("withdraw-yield 0", APPLIED);
    railway.run_dispatch("lift 7 --serial 0.0", APPLIED);

    railway.confirm_command("begin-removal 1");
    let stale_command = railway.confirm_command("reinstate 1");
    assert_eq!(stale_command, "reinstate 1 --serial 0.1");
    railway.confirm_command("begin-removal 1");
    assert_eq!(railway.read_result("show-train 1")["serial"], "0.2");
    assert_contains(
        &railway.run_dispatch("show-train 1", APPLIED),
        "Removal serial     0.2\n",
    );
    let output = railway.run_dispatch(&stale_command, REFUSED);
    assert_eq!(extract_hint(&output), "reinstate 1 --serial 0.2");

    let last_height = read_height(&mut railway);
    railway.cluster.wait_for_audit_height(last_height);
    let report = railway.run_line("audit holder --block B2", APPLIED);
    for dispatcher in 0..2 {
        assert_contains(
            &report,
            &format!("dispatcher {dispatcher} permitted train 0 a passage"),
        );
    }
    let export = format!("audit export --block B2 --from-height {first_height}");
    let commands = Vec::from_iter(
        railway
            .run_line(&export, APPLIED)
            .lines()
            .filter_map(|line| {
                let event: Value = serde_json::from_str(line).unwrap();
                event["command"].as_object()?.keys().next().cloned()
            }),
    );
    assert_eq!(
        commands,
        [
            "impose",
            "with_serial",
            "with_serial",
            "yield",
            "withdraw_yield",
            "with_serial"
        ]
    );
}

#[test]
fn command_without_a_serial_applies_only_to_what_the_console_has_shown() {
    let mut railway = Railway::start();
    let (train, id) = (TrainId(0), RestrictionId(7));
    let send_commands = |railway: &Railway, index, commands: &[Command]| {
        let mut client = railway.connect_dispatcher(index);
        for command in commands {
            let reply = client.send_command(command, TIMEOUT).unwrap().reply;
            assert!(!matches!(reply, CommandReply::Refused(_)), "{reply:?}");
        }
    };
    let restriction = Restriction::Closure {
        blocks: vec![BlockId(2)],
    };
    let closure = Command::Impose { id, restriction };
    let passage = "permit-passage 0 --speed-kmh 20 --closure 7 B2";
    let assert_refusals = |railway: &mut Railway, serial: &str| {
        for command in ["lift 7", passage] {
            let output = railway.run_dispatch(command, REFUSED);
            assert_contains(
                &output,
                "this console has not shown the current restriction",
            );
            assert_contains(&extract_hint(&output), &format!("7 --serial {serial}"));
        }
    };
    send_commands(&railway, 0, std::slice::from_ref(&closure));
    assert_refusals(&mut railway, "0.0");
    railway.run_dispatch("list", APPLIED);
    railway.run_dispatch(passage, AWAITING_CONFIRMATION);

    let lift = Command::Lift { id }.with_serial("0.0".parse().unwrap());
    send_commands(&railway, 0, &[lift, closure]);
    railway.run_dispatch("--dispatcher 1 list", APPLIED);
    assert_refusals(&mut railway, "0.1");
    railway.run_dispatch("show-restriction 7", APPLIED);
    railway.run_dispatch("lift 7", APPLIED);
    for _ in 0..3 {
        railway.run_dispatch("stop-all --id 7", APPLIED);
        railway.run_dispatch("lift 7", APPLIED);
    }

    (0..2).for_each(|index| send_commands(&railway, index, &[Command::BeginRemoval { train }]));
    railway.run_dispatch("reinstate 0", REFUSED);
    railway.run_dispatch("show-train 0", APPLIED);
    railway.run_dispatch("reinstate 0", AWAITING_CONFIRMATION);
}

#[test]
fn closure_is_in_force_only_on_track_that_is_reported_clear() {
    let mut railway = Railway::start();
    railway.report_state(CONTESTED_BLOCK, SensorState::Occupied);
    assert_eq!(
        railway.read_result("close B2 --id 7")["reply"]["imposed"]["is_in_force"],
        false
    );
    railway.restart_replicas();
    for (state, expected, expected_text) in [
        (SensorState::Occupied, false, ", NOT IN FORCE"),
        (SensorState::Clear, true, ", in force"),
    ] {
        railway.report_state(CONTESTED_BLOCK, state);
        let mut client = railway.connect_dispatcher(1);
        let query = Command::ShowRestriction {
            id: RestrictionId(7),
        };
        let reply = railway.report_during(|| client.send_command(&query, TIMEOUT).unwrap().reply);
        assert_eq!(
            json!(reply)["restriction"]["summary"]["is_in_force"],
            expected
        );
        assert_eq!(
            railway.read_result("show-restriction 7")["reply"],
            json!(reply)
        );
        assert_contains(&railway.run_dispatch("list", APPLIED), expected_text);
    }
}

#[test]
fn closure_with_another_reason_is_no_repetition() {
    let mut railway = Railway::start();
    railway.run_dispatch("close B2 --id 40 --reason GangA", APPLIED);
    for options in ["--reason GangB", ""] {
        let output = railway.run_dispatch(&format!("close B2 --id 40 {options}"), REFUSED);
        assert_contains(
            &output,
            r#"restriction 40 is another order, with reason="GangA""#,
        );
        assert!(
            !output.contains("Already") && !output.contains("To lift"),
            "{output}"
        );
    }
    let output = railway.run_dispatch("close B2 --id 40 --reason GangA", REFUSED);
    assert_contains(&output, "Already imposed 40");
}

#[test]
fn yield_names_the_order_that_it_ends_and_the_train_that_refuses_it() {
    let mut railway = Railway::start();
    for _ in 0..2 {
        let output = railway.run_dispatch("yield 0 B2", APPLIED);
        assert!(!output.contains("earlier order"), "{output}");
    }
    for (command, expected_code, expected) in [
        ("yield 0 B5 --to 1", APPLIED, "earlier order: yield 0 B2."),
        (
            "yield 1 B5 --to 0",
            APPLIED,
            "earlier order: yield 0 --to 1 B5.",
        ),
        ("yield 0 B2 --to 9", REFUSED, "That is train 9."),
        ("yield 8 B2 --to 1", REFUSED, "That is train 8."),
    ] {
        assert_contains(&railway.run_dispatch(command, expected_code), expected);
    }
}

#[test]
fn closure_is_not_in_force_while_a_passage_admits_a_train() {
    let mut railway = Railway::start();
    railway.run_dispatch("close B2 --id 40", APPLIED);
    let passage = "permit-passage 1 --speed-kmh 40 --closure 40 B2";
    railway.run_dispatch(passage, AWAITING_CONFIRMATION);
    railway.run_dispatch(&format!("--dispatcher 1 {passage}"), APPLIED);
    let wait_for_text = |railway: &mut Railway, command: &str, expected: &str| {
        wait_until(expected, || {
            railway.report_state(CONTESTED_BLOCK, SensorState::Clear);
            railway.run_dispatch(command, APPLIED).contains(expected)
        });
    };
    let expected =
        "NOT IN FORCE: a passage admits train 1 to block B2, until `withdraw-on-sight 1`";
    wait_for_text(&mut railway, "show-restriction 40", expected);
    assert_contains(&railway.run_dispatch("list", APPLIED), "NOT IN FORCE");
    railway.run_dispatch("withdraw-on-sight 1", APPLIED);
    for command in ["show-restriction 40", "list"] {
        wait_for_text(&mut railway, command, ", in force");
    }
}
