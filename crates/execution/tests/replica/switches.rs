//! Switch controllers: their inputs, roles and notifications, and the changes that add them.

use crate::driver::{Connection, Replica, get_tables};
use crate::inputs::*;
use crate::keys::Deployment;
use crate::notifications::connect_subscribed;
use crate::reconfiguration::Fixture;
use std::sync::Arc;
use vumara_authority::SwitchDetection::{Position, Undetected};
use vumara_authority::{
    BlockId, Command, CommandReply, ControllerPayload, Detection, Device, DispatcherId, Encoding,
    Recovery, SensorState, Serial, SwitchDetection, SwitchPosition, SwitchReply, SwitchReport,
    TrainReply,
};
use vumara_change::{AddedRoles, Change, ChangeRefusal, ClusterReply};
use vumara_execution::{Implementation, NOTIFICATION_INTERVAL_US, StateMachine};
use vumara_layout::{
    BlockDefinition, BlockDetails, BlockLabels, LayoutChange, LinkDetails, Switch,
};
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{BatchVersion, DeviceClass, DeviceId, Input, InputKind, Outcome};

/// Block 1 has one switch, and its only link needs position 1. Train 0 holds block 0.
const BLOCK: BlockId = BlockId(1);
const TRAIN: u32 = TRAINS[0];

pub fn create_switch_change(
    block: BlockId,
    switch_count: usize,
    position_index: u16,
) -> LayoutChange {
    let create_switch = |index| Switch {
        name: format!("W{index}"),
        positions: vec!["left".into(), "right".into()],
    };
    let link = LinkDetails {
        switch_positions: vec![SwitchPosition {
            switch_index: 0,
            position_index,
        }],
        ..LinkDetails::default()
    };
    let labels = BlockLabels {
        details: BlockDetails {
            switches: (0..switch_count).map(create_switch).collect(),
            links: vec![link],
        },
        ..BlockLabels::default()
    };
    LayoutChange {
        relabeled_blocks: [(block, labels)].into(),
        ..LayoutChange::default()
    }
}

pub fn prepare_roles(
    fixture: &Fixture,
    layout: LayoutChange,
    blocks: &[u32],
    starts: bool,
) -> Change {
    Change {
        roles: AddedRoles {
            guest_count: 0,
            controller_blocks: blocks.iter().copied().map(BlockId).collect(),
            starts_switch_control: starts,
        },
        ..fixture.prepare_change(layout, |it| it.device_counts[2] += blocks.len() as u32)
    }
}

/// A replica whose devices share one subscribed connection, and in which `BLOCK` has a controller.
struct Junction {
    fixture: Fixture,
    connection: Connection,
    controller: u32,
}

impl Junction {
    fn start(implementation: Implementation, starts_control: bool) -> Self {
        Self::from_fixture(Fixture::start(implementation), starts_control)
    }

    fn from_fixture(mut fixture: Fixture, starts_control: bool) -> Self {
        let layout = create_switch_change(BLOCK, 1, 1);
        fixture.apply_change(&prepare_roles(&fixture, layout, &[BLOCK.0], starts_control));
        let controller = fixture.get_device(DeviceClass::Dispatcher(2));
        let connection = fixture.replica.connect();
        let open = create_open(controller, 0, 1);
        let reply = fixture.replica.exchange_input(connection, &open).unwrap();
        assert_eq!(reply.outcome, Outcome::SessionOpened);
        assert_eq!(reply.decision, BLOCK.0.to_le_bytes());
        let mut junction = Self {
            connection: connect_subscribed(&mut fixture.replica),
            fixture,
            controller,
        };
        junction.report_clear();
        junction.report_switch(Position(0), None);
        junction
    }

    fn get_state(&self) -> &StateMachine {
        self.fixture.replica.executor.state().unwrap()
    }

    fn get_height(&self) -> u64 {
        self.fixture.replica.last_batch.height
    }

    /// Executes `input` with a new sequence, and returns its decision if it has an answer.
    fn execute_input(&mut self, mut input: Input) -> Option<Vec<u8>> {
        let device = input.header.device;
        input.header.sequence = self.fixture.take_sequence(device.0);
        let replica = &mut self.fixture.replica;
        replica.now += NOTIFICATION_INTERVAL_US;
        replica.send_input(self.connection, &input);
        replica.execute_batch([input.clone()]);
        let answer = self.get_state().get_last_answer(device)?;
        (answer.input_digest == input.compute_digest()).then(|| answer.decision.clone())
    }

    /// Returns the devices that were notified since the last call, each with its urgency.
    fn take_notifications(&mut self) -> Vec<(u32, bool)> {
        let (bytes, mut notified) = (self.fixture.replica.read_bytes(self.connection), Vec::new());
        let mut remainder = &bytes[..];
        while let Some(frame) = ReplicaFrame::parse(&mut remainder).unwrap() {
            if let ReplicaFrame::Notification(frame) = frame {
                notified.extend(frame.iter_devices().map(|it| (it.0, frame.is_urgent)));
            }
        }
        notified.sort_unstable();
        notified
    }

    fn report_clear(&mut self) {
        let (input, height) = (
            create_report(BLOCK.0, 0, SensorState::Clear),
            self.get_height(),
        );
        self.execute_input(edit_header(&input, |it| it.reference_height = height));
    }

    fn create_report(
        &self,
        device: u32,
        detection: SwitchDetection,
        serial: Option<Serial>,
    ) -> Input {
        let payload = ControllerPayload {
            observation_height: self.get_height(),
            report: SwitchReport {
                detections: vec![detection],
                executed_serial: serial,
            },
        };
        create_input(device, 0, InputKind::Request, &payload.encode())
    }

    fn report_switch(&mut self, detection: SwitchDetection, serial: Option<Serial>) -> SwitchReply {
        let decision = self.execute_input(self.create_report(self.controller, detection, serial));
        SwitchReply::decode(&decision.unwrap()).unwrap()
    }

    fn fetch_command(&mut self) -> Serial {
        match self.report_switch(Position(0), None) {
            SwitchReply::Execute(command) if !command.positions.is_empty() => command.serial,
            reply => panic!("unexpected reply={reply:?}"),
        }
    }

    fn request_at(&mut self, reference_height: u64) -> TrainReply {
        let input = create_move(TRAIN, 0, &[0, BLOCK.0]);
        let input = edit_header(&input, |it| it.reference_height = reference_height);
        TrainReply::decode(&self.execute_input(input).unwrap()).unwrap()
    }

    /// Requests `BLOCK`, and returns whether the reply stops the train in front of it.
    fn request_block(&mut self) -> bool {
        self.request_at(1).authority[1].is_stopped
    }

    fn set_switch(&mut self) {
        assert!(self.request_block());
        let serial = self.fetch_command();
        assert_eq!(
            self.report_switch(Position(1), Some(serial)),
            SwitchReply::Idle
        );
        assert!(!self.request_block());
        self.take_notifications();
    }

    fn confirm_command(&mut self, command: &Command) -> CommandReply {
        self.fixture.send_command::<CommandReply>(0, command);
        self.fixture.send_command(1, command)
    }

    fn restore_snapshot(&mut self) {
        let image = self.fixture.replica.take_snapshot();
        self.fixture.replica.restore_image(image);
    }
}

#[test]
fn each_step_from_the_grant_to_the_permission_notifies_the_next_device() {
    for implementation in Implementation::list_all() {
        let mut junction = Junction::start(implementation, true);
        assert!(junction.request_block());
        assert_eq!(junction.take_notifications(), [(junction.controller, true)]);
        let serial = junction.fetch_command();
        junction.report_switch(Undetected, None);
        junction.report_switch(Position(1), None);
        assert_eq!(junction.take_notifications(), []);
        junction.report_switch(Position(1), Some(serial));
        assert_eq!(junction.take_notifications(), [(TRAIN, true)]);
        assert!(!junction.request_block());
        junction.report_switch(Position(1), Some(serial));
        assert_eq!(junction.take_notifications(), []);
    }
}

#[test]
fn the_state_of_a_release_gets_switches_and_their_control_by_a_change() {
    for version in [BatchVersion::V2, BatchVersion::V3] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        fixture.apply_change(
            &fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 1),
        );
        // If the released rules executed this as a command, its sequence would fence the later ones.
        let payload = Command::ShowBlock { block: BLOCK }.encode();
        let request = create_input(DISPATCHERS[0], 100, InputKind::Request, &payload);
        fixture.replica.execute_batch([request]);
        fixture.replica.batch_version = BatchVersion::V6;
        Junction::from_fixture(fixture, true).set_switch();
    }
}

#[test]
fn a_lost_detection_notifies_the_holder_also_after_a_state_transfer() {
    for restores_snapshot in [false, true] {
        let mut junction = Junction::start(get_tables(), true);
        junction.set_switch();
        if restores_snapshot {
            junction.restore_snapshot();
        }
        junction.report_switch(Undetected, None);
        assert_eq!(junction.take_notifications(), [(TRAIN, true)]);
        assert!(junction.request_block());
    }
}

#[test]
fn a_snapshot_keeps_the_controllers_and_their_answers() {
    let mut junction = Junction::start(get_tables(), true);
    junction.request_block();
    let (serial, device) = (junction.fetch_command(), DeviceId(junction.controller));
    let answer = junction.get_state().get_last_answer(device);
    junction.restore_snapshot();
    assert_eq!(junction.get_state().get_last_answer(device), answer);
    assert_eq!(junction.fetch_command(), serial);
    (junction.fixture.replica).execute_batch([create_open(device.0, 1, 2)]);
    junction.restore_snapshot();
    let answer = junction.get_state().get_last_answer(device).unwrap();
    assert_eq!(answer.decision, BLOCK.0.to_le_bytes());
}

#[test]
fn an_old_proof_refreshes_the_controller_and_then_the_holder() {
    let mut junction = Junction::start(get_tables(), true);
    junction.set_switch();
    let height = junction.get_height();
    junction.report_clear();
    let held = junction.request_at(height).authority[1];
    assert_eq!(
        (held.detection, held.is_stopped),
        (Detection::Unknown, false)
    );
    assert_eq!(
        junction.take_notifications(),
        [(junction.controller, false)]
    );
    junction.report_switch(Position(1), None);
    assert_eq!(junction.take_notifications(), [(TRAIN, true)]);
    assert_eq!(
        junction.request_at(height).authority[1].detection,
        Detection::Clear
    );
}

#[test]
fn a_deferral_for_an_old_clear_refreshes_the_sensor_and_then_the_controller() {
    let mut junction = Junction::start(get_tables(), true);
    junction.request_block();
    junction.take_notifications();
    let (input, height) = (
        junction.create_report(junction.controller, Position(0), None),
        junction.get_height(),
    );
    let decision = junction.execute_input(edit_header(&input, |it| it.reference_height = height));
    assert_eq!(decision, Some(SwitchReply::Deferred.encode()));
    assert_eq!(junction.take_notifications(), [(BLOCK.0, false)]);
    junction.report_clear();
    assert_eq!(junction.take_notifications(), [(junction.controller, true)]);
}

#[test]
fn switch_commands_notify_the_controller_and_the_holder() {
    let mut junction = Junction::start(get_tables(), true);
    junction.confirm_command(&Command::MoveSwitch {
        block: BLOCK,
        switch_index: 0,
        position_index: 1,
    });
    assert_eq!(junction.take_notifications(), [(junction.controller, true)]);
    assert!(junction.request_block());
    junction.report_switch(Undetected, None);
    junction.take_notifications();
    junction.confirm_command(&Command::ClampSwitch {
        block: BLOCK,
        switch_index: 0,
        position_index: Some(1),
    });
    let expected = [(TRAIN, true), (junction.controller, true)];
    assert_eq!(junction.take_notifications(), expected);
    assert!(!junction.request_block());
}

#[test]
fn a_controller_sends_no_command_and_a_dispatcher_no_switch_report() {
    let mut junction = Junction::start(get_tables(), true);
    let before = junction.get_state().export_snapshot().unwrap().switches;
    let command = create_command(
        junction.controller,
        100,
        &Command::ShowBlock { block: BLOCK },
    );
    let (device, replica) = (command.header.device, &mut junction.fixture.replica);
    let connection = replica.connect();
    let error = replica.send_bytes(connection, &connection.encode_frame(&command));
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("may not send kind=Command")
    );
    // Replicas that lag behind the change may still list it.
    replica.execute_batch([command.clone()]);
    let answer = junction.get_state().get_last_answer(device).unwrap();
    assert_ne!(answer.input_digest, command.compute_digest());
    let report = junction.create_report(DISPATCHERS[0], Position(1), None);
    assert_eq!(junction.execute_input(report), None);
    assert_eq!(
        junction.get_state().export_snapshot().unwrap().switches,
        before
    );
}

#[test]
fn a_revocation_by_block_ends_the_session_of_its_controller() {
    let mut junction = Junction::start(get_tables(), true);
    let (device, controller) = (Device::Controller(BLOCK), junction.controller);
    let reply = junction.confirm_command(&Command::RevokeKeys { device });
    assert_eq!(reply, CommandReply::KeysRevoked { device });
    assert_eq!(
        junction.get_state().get_session(DeviceId(controller)),
        Some((1, 0))
    );
    let report = junction.create_report(controller, Position(1), None);
    assert_eq!(junction.execute_input(report), None);
}

#[test]
fn the_start_of_control_stops_a_train_only_where_its_switch_is_not_proven() {
    for (position_index, is_stopped) in [(0, true), (1, false)] {
        let mut junction = Junction::start(get_tables(), false);
        assert!(!junction.request_block());
        assert_eq!(
            junction.report_switch(Position(position_index), None),
            SwitchReply::Idle
        );
        assert_eq!(junction.take_notifications(), []);
        let change = prepare_roles(&junction.fixture, LayoutChange::default(), &[], true);
        junction.fixture.apply_change(&change);
        assert_eq!(junction.take_notifications(), [(TRAIN, true)]);
        assert_eq!(junction.request_block(), is_stopped);
        // The train may have been permitted, so its switch must not move.
        assert_eq!(
            junction.report_switch(Position(position_index), None),
            SwitchReply::Idle
        );
    }
}

#[test]
fn a_change_gives_each_controlled_block_one_controller_and_keeps_its_switches() {
    use ChangeRefusal::*;
    let (block, none) = (BlockId(2), LayoutChange::default);
    let mut fixture = Fixture::start(get_tables());
    let change = prepare_roles(&fixture, none(), &[], true);
    assert_eq!(
        fixture.confirm_change(&change),
        ClusterReply::Refused(InvalidControlStart)
    );
    let mut fixture = Junction::start(get_tables(), true).fixture;
    let mut without_identifier =
        prepare_roles(&fixture, create_switch_change(block, 1, 0), &[2], false);
    without_identifier.amendment.device_counts[2] -= 1;
    assert_eq!(
        fixture.confirm_change(&without_identifier),
        ClusterReply::Refused(InvalidRoster)
    );
    for (layout, blocks, starts, refusal) in [
        (none(), &[][..], true, InvalidControlStart),
        (none(), &[1], false, InvalidController { block: BLOCK }),
        (none(), &[2], false, InvalidController { block }),
        (
            none(),
            &[99],
            false,
            InvalidController { block: BlockId(99) },
        ),
        (
            create_switch_change(block, 129, 0),
            &[2],
            false,
            InvalidController { block },
        ),
        (
            create_switch_change(block, 1, 0),
            &[],
            false,
            MissingController { block },
        ),
        (create_switch_change(BLOCK, 1, 0), &[], false, InvalidLayout),
        (create_switch_change(BLOCK, 2, 1), &[], false, InvalidLayout),
    ] {
        let change = prepare_roles(&fixture, layout, blocks, starts);
        assert_eq!(
            fixture.confirm_change(&change),
            ClusterReply::Refused(refusal)
        );
    }
    fixture.apply_change(&prepare_roles(
        &fixture,
        create_switch_change(block, 128, 0),
        &[2],
        false,
    ));
    let image = fixture.replica.take_snapshot();
    fixture.replica.restore_image(image);
    let configuration = fixture.replica.executor.state().unwrap().configuration();
    let expected = [(DispatcherId(2), BLOCK), (DispatcherId(3), block)];
    assert!(configuration.controls_switches && configuration.controllers.iter().eq(expected));
}

#[test]
fn control_and_a_junction_without_switches_exclude_each_other() {
    let junction = LayoutChange {
        added_boundaries_dm: vec![[0, 100], [500, 100], [500, 200]],
        added_blocks: vec![BlockDefinition {
            name: "junction".into(),
            length_m: 50,
            links: vec![(9, 10), (9, 11)],
            labels: BlockLabels::default(),
        }],
        ..LayoutChange::default()
    };
    let refusal = ClusterReply::Refused(ChangeRefusal::UndeclaredSwitch { block: BlockId(8) });
    let mut fixture = Junction::start(get_tables(), true).fixture;
    let change = prepare_roles(&fixture, junction.clone(), &[], false);
    assert_eq!(fixture.confirm_change(&change), refusal);
    let mut fixture = Junction::start(get_tables(), false).fixture;
    fixture.apply_change(&prepare_roles(&fixture, junction, &[], false));
    let change = prepare_roles(&fixture, LayoutChange::default(), &[], true);
    assert_eq!(fixture.confirm_change(&change), refusal);
}

#[test]
fn a_recovered_epoch_keeps_the_controller_and_gives_its_command_a_new_serial() {
    let mut junction = Junction::start(get_tables(), true);
    junction.request_block();
    let serial = junction.fetch_command();
    let image = junction.fixture.replica.take_snapshot();
    let Replica {
        deployment:
            Deployment {
                cluster,
                configuration,
                ..
            },
        ..
    } = &junction.fixture.replica;
    let state = StateMachine::restore(cluster, configuration, &get_tables(), &image).unwrap();
    let genesis = state.create_epoch_genesis(Recovery {
        epoch: 2,
        may_have_lost_answers: false,
        fence_duration_ms: 0,
    });
    (junction.fixture.replica).restore_image(Arc::new(genesis.unwrap()));
    junction.report_clear();
    // The first report only gives the block's fence its end.
    assert_eq!(
        junction.report_switch(Position(0), None),
        SwitchReply::Deferred
    );
    junction.report_clear();
    assert_eq!(
        junction.report_switch(Position(0), None),
        SwitchReply::Deferred
    );
    let id = vumara_authority::RestrictionId(u32::MAX);
    for device in &DISPATCHERS[..2] {
        let (lift, height) = (
            create_command(*device, 0, &Command::Lift { id }),
            junction.get_height(),
        );
        junction.execute_input(edit_header(&lift, |it| it.reference_height = height));
    }
    junction.report_clear();
    assert!(junction.fetch_command() > serial);
}
