//! A switch controller through its own restart, that of all replicas, a key rotation and a recovery.

use std::sync::Mutex;

use vumara_authority::SwitchDetection::{Position, Undetected};
use vumara_authority::{Restriction, SwitchPosition};
use vumara_client::{ControllerClient, SwitchDriver, SwitchState};
use vumara_config::ProvisioningKeys;
use vumara_layout::{BlockLabels, LayoutChange, LinkDetails, Switch};

use super::*;

const SWITCH_BLOCK: BlockId = BlockId(1);

/// One switch, whose movements only the test ends.
#[derive(Clone)]
struct SwitchMachine {
    state: Arc<Mutex<SwitchState>>,
    commanded_indexes: Arc<Mutex<Vec<u16>>>,
}

impl SwitchMachine {
    fn set_state(&self, detection: vumara_authority::SwitchDetection, is_moving: bool) {
        *self.state.lock().unwrap() = SwitchState {
            detections: vec![detection],
            is_moving,
        };
    }

    #[track_caller]
    fn wait_for_commands(&self, expected: &[u16]) {
        let list_commands = || self.commanded_indexes.lock().unwrap().clone();
        wait_until("the switch is commanded", || {
            list_commands().len() >= expected.len()
        });
        assert_eq!(list_commands(), expected);
    }
}

impl SwitchDriver for SwitchMachine {
    fn read_switches(&mut self, block: BlockId) -> SwitchState {
        assert_eq!(block, SWITCH_BLOCK);
        self.state.lock().unwrap().clone()
    }

    fn move_switches(&mut self, block: BlockId, positions: &[SwitchPosition]) {
        assert_eq!((block, positions.len()), (SWITCH_BLOCK, 1));
        self.set_state(Undetected, true);
        (self.commanded_indexes.lock().unwrap()).push(positions[0].position_index);
    }
}

/// Serves `client` while `action` runs.
fn run_controller(client: &mut ControllerClient, machine: &SwitchMachine, action: impl FnOnce()) {
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let mut machine = machine.clone();
    thread::scope(|scope| {
        scope.spawn(move || {
            while receiver.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                (client.run_for(Duration::from_millis(20), &mut machine)).unwrap();
            }
        });
        // A panic of `action` ends the thread too.
        let _sender = sender;
        action();
    });
}

/// Returns the line, whose block 1 needs its switch in position 1.
fn create_layout() -> Layout {
    let mut labels = BlockLabels::default();
    labels.details.switches.push(Switch {
        name: "S1".into(),
        positions: vec!["normal".into(), "reverse".into()],
    });
    labels.details.links.push(LinkDetails {
        switch_positions: vec![SwitchPosition {
            switch_index: 0,
            position_index: 1,
        }],
        ..LinkDetails::default()
    });
    let change = LayoutChange {
        relabeled_blocks: [(SWITCH_BLOCK, labels)].into(),
        ..LayoutChange::default()
    };
    (Layout::straight_line(BLOCK_COUNT).apply_changes([&change])).unwrap()
}

fn wait_for_stop_before_switch(train: &mut TrainClient) {
    wait_until("the switch's block is held and stopped", || {
        let reply = train.send_request(&create_move(), TIMEOUT).unwrap().reply;
        reply.authority.get(1).is_some_and(|held| held.is_stopped)
    });
    assert!(count_permitted_blocks(train) <= 1);
}

#[test]
fn controller_moves_its_switch_through_restarts_and_a_recovery() {
    let mut cluster = LocalCluster::create_with_options(create_layout(), 2, |options| {
        options.controls_switches = true;
        // These shorten the fences of a recovered epoch.
        options.parameters.permission_lifetime_ms = 2_000;
        options.parameters.removal_wait_ms = 3_000;
    });
    cluster.start_replicas(0..7);
    let trackside = Machine::install(&cluster, "trackside");
    let service = ServiceConfig::from(&trackside.load_config());
    let gateway = Gateway::start(trackside.create_sensors(&service), BLOCK_COUNT);
    let keys = trackside.read_keys(trackside.0.get_controller_key_file());
    let start_controller = || ControllerClient::new(&service, keys.clone()).unwrap();
    let machine = SwitchMachine {
        state: Arc::default(),
        commanded_indexes: Arc::default(),
    };
    machine.set_state(Position(0), false);
    let mut train = trackside.connect_train();
    let path = Vec::from(&GRANTED_PATH[..1]);

    run_controller(&mut start_controller(), &machine, || {
        wait_until("the train is registered", || {
            let request = Request::Register { path: path.clone() };
            !(train
                .send_request(&request, TIMEOUT)
                .unwrap()
                .reply
                .authority)
                .is_empty()
        });
        wait_for_stop_before_switch(&mut train);
        machine.wait_for_commands(&[1]);
    });

    // The movement outlasts its controller and the replicas, so the command must stay pending.
    kill_replicas(&mut cluster, 0..7);
    cluster.start_replicas(0..7);
    let mut controller = start_controller();
    run_controller(&mut controller, &machine, || {
        machine.wait_for_commands(&[1, 1]);
        machine.set_state(Position(1), true);
        wait_for_stop_before_switch(&mut train);
        machine.set_state(Position(1), false);
        wait_for_permission(&mut train);
        machine.set_state(Undetected, false);
        wait_for_stop_before_switch(&mut train);
    });

    let secrets = ProvisioningKeys::load(
        &cluster.directory.get_provisioning_file(),
        service.cluster.id,
    );
    (controller.replace_keys(secrets.unwrap().derive_keys(keys[0].device, 1))).unwrap();
    machine.set_state(Position(1), false);
    run_controller(&mut controller, &machine, || {
        wait_for_permission(&mut train);
        let release = (train.send_request(&Request::Move { path, marks: 0 }, TIMEOUT)).unwrap();
        for index in 3..7 {
            cluster.wait_for_status(index, "it has stored the release", |it| {
                it.node.stable_height >= release.certificate.answer.height
            });
        }
        let mut dispatchers = [0, 1].map(|index| trackside.connect_dispatcher(index));
        kill_replicas(&mut cluster, 0..3);
        recover_cluster(&mut cluster, &[3, 4, 5, 6], "");

        // Neither idle console has noticed the recovery.
        for (id, dispatcher) in (0..).map(RestrictionId).zip(&mut dispatchers) {
            let restriction = Restriction::StopAll;
            let answer = dispatcher.send_command(&Command::Impose { id, restriction }, TIMEOUT);
            assert!(matches!(answer.unwrap().reply, CommandReply::Imposed(_)));
        }
        let command = Command::MoveSwitch {
            block: SWITCH_BLOCK,
            switch_index: 0,
            position_index: 0,
        };
        // No switch moves under the recovery's stop.
        for command in [command, Command::Lift { id: HOLD_ID }] {
            wait_until("both dispatchers have sent the command", || {
                (dispatchers.iter_mut()).any(|it| {
                    it.send_command(&command, TIMEOUT).unwrap().reply == CommandReply::Applied
                })
            });
        }
        machine.wait_for_commands(&[1, 1, 0]);
    });
    assert_eq!((controller.get_epoch(), gateway.stop().get_epoch()), (1, 1));
}
