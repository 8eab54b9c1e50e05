//! Which devices are notified, when, and on which connection.

use crate::driver::{Connection, Replica, get_tables};
use crate::inputs::*;
use crate::reconfiguration::Fixture;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, Detection, Encoding, Obstacle, Outcome, Request, Restriction,
    RestrictionId, SegmentId, SensorState, TrainId, TrainReply,
};
use vumara_change::ReplicaChange;
use vumara_consensus::FlowStatus;
use vumara_execution::{NOTIFICATION_INTERVAL_US, StateMachine};
use vumara_protocol::frame::{ReplicaFrame, Subscription};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Batch, DeviceId, DeviceRoster, Input, InputKind, ReplicaId, SigningKey};

const STOP_ID: RestrictionId = RestrictionId(1);

/// A replica whose devices share one subscribed connection.
struct Gateway {
    replica: Replica,
    connection: Connection,
    sequence: u32,
    /// Makes every batch a step of logical time.
    is_stepping: bool,
    /// The trains and segments of the occupations that were read.
    occupations: Vec<(u32, u32)>,
}

impl Gateway {
    /// Opens all sessions. Train `t` registers on `segments[t]`, and the other blocks are clear.
    fn start(segments: &[u32]) -> Self {
        let roster = DeviceRoster {
            train_count: segments.len().max(3) as u32,
            ..ROSTER
        };
        let mut replica = Replica::start_with(roster, get_tables());
        replica.execute_batch((0..roster.device_count()).map(|device| create_open(device, 0, 1)));
        let mut gateway = Self {
            connection: connect_subscribed(&mut replica),
            replica,
            sequence: 0,
            is_stepping: false,
            occupations: Vec::new(),
        };
        let reports = (0..roster.sensor_count).map(|block| {
            let is_occupied = segments.iter().any(|segment| segment / 2 == block);
            create_new_report(block, if is_occupied { Occupied } else { Clear })
        });
        let registrations = (0..).zip(segments).map(|(train, &segment)| {
            let path = vec![SegmentId(segment)];
            create_request(train, &Request::Register { path })
        });
        gateway.execute_inputs(reports.chain(registrations));
        gateway
    }

    /// Gives each input a new sequence, and each report the newest height. Returns the notified
    /// devices, each with its urgency.
    fn execute_inputs(&mut self, inputs: impl IntoIterator<Item = Input>) -> Vec<(u32, bool)> {
        self.sequence += 1;
        let parent = self.replica.last_batch;
        let mut inputs = Vec::from_iter(inputs);
        for input in &mut inputs {
            input.header.sequence = self.sequence;
            if input.header.kind == InputKind::Report {
                input.header.reference_height = parent.height;
            }
            self.replica.send_input(self.connection, input);
        }
        inputs.sort_by(Input::compare_for_voting);
        let (inputs, aged_height) = (
            EncodedInputs::encode(&inputs),
            parent.height * u64::from(self.is_stepping),
        );
        let batch =
            Batch::with_aged_height(parent, parent.tick + 1, 0, aged_height, vec![], inputs);
        self.replica.last_batch = batch.id();
        self.replica.submit_batch(Arc::new(batch), false);
        self.read_notifications(self.connection)
    }

    fn read_notifications(&mut self, connection: Connection) -> Vec<(u32, bool)> {
        self.replica.poll_executor();
        let (bytes, mut notified) = (self.replica.read_bytes(connection), Vec::new());
        let mut remainder = &bytes[..];
        while let Some(frame) = ReplicaFrame::parse(&mut remainder).unwrap() {
            if let ReplicaFrame::Notification(frame) = frame {
                assert_eq!(frame.height, self.replica.last_batch.height);
                notified.extend(frame.iter_devices().map(|it| (it.0, frame.is_urgent)));
            } else if let ReplicaFrame::Occupation(frame) = frame {
                assert_eq!(frame.height, self.replica.last_batch.height);
                (self.occupations).extend(frame.iter_entries().map(|it| (it.0.0, it.1)));
            }
        }
        notified.sort_unstable();
        notified
    }

    fn subscribe_to_occupations(&mut self) {
        let (mut subscription, mut frame) = (Subscription::NOTIFICATIONS, Vec::new());
        subscription.has_occupations = true;
        subscription.write_frame(&mut frame);
        self.replica.send_bytes(self.connection, &frame).unwrap();
    }

    fn get_reply(&self, train: u32) -> TrainReply {
        get_reply(self.replica.executor.state().unwrap(), train)
    }

    fn create_commands(&self, command: &Command) -> [Input; 2] {
        let first_device = self.replica.deployment.cluster.roster.device_count() - 2;
        [0, 1].map(|index| create_command(first_device + index, 0, command))
    }

    fn execute_command(&mut self, command: &Command) -> Vec<(u32, bool)> {
        let [input, _] = self.create_commands(command);
        self.execute_inputs([input])
    }
}

pub fn connect_subscribed(replica: &mut Replica) -> Connection {
    let (connection, mut frame) = (replica.connect(), Vec::new());
    Subscription::NOTIFICATIONS.write_frame(&mut frame);
    replica.send_bytes(connection, &frame).unwrap();
    connection
}

pub fn get_reply(state: &StateMachine, train: u32) -> TrainReply {
    let answer = state.get_last_answer(DeviceId(TRAINS[0] + train));
    TrainReply::decode(&answer.unwrap().decision).unwrap()
}

fn create_new_report(block: u32, state: SensorState) -> Input {
    create_report(block, 0, state)
}

fn create_request(train: u32, request: &Request) -> Input {
    create_input(TRAINS[0] + train, 0, InputKind::Request, &request.encode())
}

fn request_blocks(train: u32, blocks: &[u32]) -> Input {
    create_move(TRAINS[0] + train, 0, blocks)
}

/// Asks for all of `segments` or for nothing.
fn request_section(train: u32, segments: &[u32]) -> Input {
    let path = segments.iter().copied().map(SegmentId).collect();
    let marks = 1 << (segments.len() - 1);
    create_request(train, &Request::Move { path, marks })
}

fn create_imposition(restriction: Restriction) -> Command {
    Command::Impose {
        id: STOP_ID,
        restriction,
    }
}

fn get_obstacle(reply: &TrainReply) -> Option<Obstacle> {
    match reply.outcome {
        Outcome::Accepted(AuthorityEnd::Obstructed { obstacle, .. }) => Some(obstacle),
        _ => None,
    }
}

#[test]
fn handover_notifies_the_sensor_and_the_follower() {
    let mut gateway = Gateway::start(&[0, 2]);
    let follower = request_blocks(0, &[0, 1]);
    let requests = [follower.clone(), request_blocks(1, &[1, 2])];
    assert_eq!(gateway.execute_inputs(requests), []);
    let notified =
        gateway.execute_inputs([create_new_report(1, Clear), create_new_report(2, Occupied)]);
    assert_eq!(notified, [(TRAINS[1], true)]);
    let notified = gateway.execute_inputs([request_blocks(1, &[2])]);
    assert_eq!(notified, [(1, true), (TRAINS[0], true)]);
    assert_eq!(gateway.execute_inputs([follower.clone()]), [(1, true)]);
    let notified = gateway.execute_inputs([create_new_report(1, Clear)]);
    assert_eq!(notified, [(TRAINS[0], true)]);
    assert_eq!(gateway.execute_inputs([follower]), []);
    assert_eq!(gateway.get_reply(0).authority.len(), 2);
}

#[test]
fn an_occupation_replaces_the_notification_and_hides_no_later_change() {
    let mut gateway = Gateway::start(&[0]);
    gateway.subscribe_to_occupations();
    let request = request_blocks(0, &[0, 1, 2, 3, 4]);
    gateway.execute_inputs([request.clone()]);
    for block in [1, 3, 3] {
        assert_eq!(
            gateway.execute_inputs([create_new_report(block, Occupied)]),
            []
        );
    }
    assert_eq!(gateway.occupations, [(TRAINS[0], 2), (TRAINS[0], 6)]);
    let notified = gateway.execute_inputs([create_new_report(3, Clear)]);
    assert_eq!(notified, [(TRAINS[0], true)]);
    // The reply in the same batch shows this occupation.
    assert_eq!(
        gateway.execute_inputs([create_new_report(2, Occupied), request]),
        []
    );
    assert_eq!(gateway.occupations.len(), 2);
}

#[test]
fn unchanged_inputs_notify_nobody() {
    let mut gateway = Gateway::start(&[0, 4]);
    let requests = [request_blocks(0, &[0, 1, 2]), request_blocks(1, &[2, 3])];
    let states = [Occupied, Clear, Occupied, Clear, Clear];
    for _ in 0..3 {
        assert_eq!(gateway.execute_inputs(requests.clone()), []);
        let reports = (0..)
            .zip(states)
            .map(|(block, state)| create_new_report(block, state));
        assert_eq!(gateway.execute_inputs(reports), []);
    }
}

#[test]
fn a_new_reference_height_refreshes_every_requested_sensor_except_in_a_backlog() {
    let mut gateway = Gateway::start(&[0]);
    gateway.execute_inputs([request_blocks(0, &[0, 1]), create_new_report(3, Disturbed)]);
    gateway.execute_inputs([create_new_report(4, Clear)]);
    let request = edit_header(&request_blocks(0, &[0, 1, 2, 3, 4, 5]), |header| {
        header.reference_height = 3;
    });
    let notified = gateway.execute_inputs([request.clone()]);
    assert_eq!(notified, [(1, false), (2, false), (5, false)]);

    for (has_backlog, expected) in [(true, vec![]), (false, vec![(TRAINS[0], true)])] {
        gateway.replica.executor.set_flow_status(FlowStatus {
            has_backlog,
            ..FlowStatus::default()
        });
        if has_backlog {
            assert_eq!(gateway.execute_inputs([request.clone()]), []);
        }
        let notified = gateway.execute_inputs([create_new_report(1, Clear)]);
        assert_eq!(notified, expected);
    }
}

#[test]
fn a_query_refreshes_its_sensor() {
    let mut gateway = Gateway::start(&[0]);
    let [query, _] = gateway.create_commands(&Command::ShowBlock { block: BlockId(3) });
    assert_eq!(gateway.execute_inputs([query.clone()]), []);
    let query = edit_header(&query, |header| header.reference_height = 2);
    assert_eq!(gateway.execute_inputs([query]), [(3, false)]);
}

#[test]
fn a_flapping_sensor_is_paced_and_delays_no_stop_order() {
    let mut gateway = Gateway::start(&[0]);
    let request = request_blocks(0, &[0, 1]);
    let flap = |gateway: &mut Gateway, state| {
        gateway.execute_inputs([request.clone()]);
        gateway.execute_inputs([create_new_report(1, state)]).len()
    };
    let counts = (0..10).map(|index| flap(&mut gateway, [Occupied, Clear][index % 2]));
    assert!(counts.eq([1, 1, 1, 1, 1, 1, 1, 1, 0, 0]));
    let deadline = gateway.replica.executor.next_deadline();
    assert_eq!(deadline, Some(NOTIFICATION_INTERVAL_US));
    gateway.replica.now = NOTIFICATION_INTERVAL_US;
    let expected = [(TRAINS[0], true)];
    assert_eq!(gateway.read_notifications(gateway.connection), expected);
    assert_eq!(gateway.replica.executor.next_deadline(), None);

    assert_eq!(flap(&mut gateway, Occupied), 0);
    let stop = create_imposition(Restriction::StopAll);
    assert_eq!(gateway.execute_command(&stop), expected);
}

#[test]
fn a_lapsed_claim_notifies_the_train_that_it_delayed() {
    // Trains 0 and 1 face each other. Train 0 asked first for blocks 1 and 2.
    let mut gateway = Gateway::start(&[0, 7]);
    gateway.execute_inputs([create_new_report(1, Occupied)]);
    gateway.execute_inputs([request_section(0, &[0, 2, 4])]);
    gateway.execute_inputs([create_new_report(1, Clear)]);
    gateway.execute_inputs([request_section(1, &[7, 5])]);
    let holder = TrainId(0);
    let obstacle = get_obstacle(&gateway.get_reply(1));
    assert_eq!(obstacle, Some(Obstacle::Held { holder }));
    gateway.is_stepping = true;
    let reports = [create_new_report(1, Clear), create_new_report(2, Clear)];
    let step_count = (1..20).find(|_| !gateway.execute_inputs(reports.clone()).is_empty());
    assert_eq!(step_count, Some(9));
    gateway.execute_inputs([request_section(1, &[7, 5])]);
    assert_eq!(gateway.get_reply(1).authority.len(), 2);
}

#[test]
fn a_completed_removal_notifies_the_sensor_and_the_follower() {
    let mut gateway = Gateway::start(&[0, 2]);
    let train = TrainId(1);
    let commands = gateway.create_commands(&Command::BeginRemoval { train });
    assert_eq!(gateway.execute_inputs(commands), [(TRAINS[1], true)]);
    gateway.is_stepping = true;
    for _ in 0..130 {
        assert_eq!(gateway.execute_inputs([request_blocks(0, &[0, 1])]), []);
    }
    let reference_height = gateway.replica.last_batch.height;
    let commands = (gateway.create_commands(&Command::CompleteRemoval { train }))
        .map(|input| edit_header(&input, |header| header.reference_height = reference_height));
    let expected = [1, TRAINS[0], TRAINS[1]].map(|device| (device, true));
    assert_eq!(gateway.execute_inputs(commands), expected);
}

#[test]
fn notifications_follow_the_newest_input_to_its_subscribed_connections() {
    let mut gateway = Gateway::start(&[0]);
    let (old_link, train) = (gateway.connection, TRAINS[0]);
    let [new_link, probe_link] = [(); 2].map(|()| connect_subscribed(&mut gateway.replica));
    let unsubscribed_link = gateway.replica.connect();
    let connections = [old_link, new_link, probe_link, unsubscribed_link];
    let count_notifications = |gateway: &mut Gateway, sequence| {
        let [stop, _] = gateway.create_commands(&Command::WithdrawYield { train: TrainId(0) });
        let stop = edit_header(&stop, |header| header.sequence = sequence);
        gateway.replica.execute_batch([stop]);
        connections.map(|connection| gateway.read_notifications(connection).len())
    };
    // The copy on the new connection arrives after the execution.
    let request = create_move(train, 2, &[0, 1]);
    gateway.replica.execute_batch([request.clone()]);
    gateway.replica.send_input(new_link, &request);
    let probe = create_open(train, u32::MAX, 7);
    gateway.replica.send_input(probe_link, &probe);
    assert_eq!(count_notifications(&mut gateway, 1), [0, 1, 0, 0]);
    let request = create_move(train, 3, &[0, 1]);
    gateway.replica.send_input(new_link, &request);
    gateway.replica.send_input(old_link, &request);
    assert_eq!(count_notifications(&mut gateway, 2), [1, 1, 0, 0]);
    let request = create_move(train, 4, &[0, 1]);
    gateway.replica.send_input(unsubscribed_link, &request);
    assert_eq!(count_notifications(&mut gateway, 3), [0; 4]);
}

#[test]
fn old_and_added_trains_are_notified_after_a_change() {
    let mut fixture = Fixture::start(get_tables());
    let connection = connect_subscribed(&mut fixture.replica);
    let request = create_move(TRAINS[0], 2, &[0, 1]);
    fixture
        .replica
        .exchange_input(connection, &request)
        .unwrap();
    let change = fixture.prepare_change(Default::default(), |amendment| {
        amendment.device_counts[1] += 1;
        amendment.replica = Some(ReplicaChange {
            index: ReplicaId::new(3).unwrap(),
            public_key: Some(SigningKey::from_seed([99; 32]).public_key()),
            implementation: None,
            addresses: None,
        });
    });
    fixture.confirm_change(&change);
    let mut gateway = Gateway {
        replica: fixture.replica,
        connection,
        sequence: 9,
        is_stepping: false,
        occupations: Vec::new(),
    };
    assert_eq!(gateway.read_notifications(connection), [(TRAINS[0], true)]);
    gateway.execute_inputs([request]);
    let added_train = ROSTER.device_count() + 1;
    gateway
        .replica
        .execute_batch([create_open(added_train, 0, 1)]);
    let registration = create_registration(added_train, 0, 6);
    assert_eq!(
        gateway.execute_inputs([create_new_report(6, Occupied), registration]),
        []
    );
    let reports = [1, 6].map(|block| create_new_report(block, Disturbed));
    let expected = [TRAINS[0], added_train].map(|device| (device, true));
    assert_eq!(gateway.execute_inputs(reports), expected);
}

pub fn draw_request(rng: &mut SmallRng, reply: &TrainReply) -> Request {
    let mut path = Vec::from_iter(reply.authority.iter().map(|held| held.segment));
    if path.is_empty() {
        let path = vec![SegmentId(rng.random_range(0..2 * ROSTER.sensor_count))];
        return Request::Register { path };
    }
    if rng.random_bool(0.15) {
        path.reverse();
        path.iter_mut().for_each(|segment| segment.0 ^= 1);
    }
    if rng.random_bool(0.6) {
        path.drain(..rng.random_range(0..path.len()));
    }
    for _ in 0..rng.random_range(0..4) {
        let last = path[path.len() - 1].0;
        let next = last.wrapping_add_signed([2, -2][last as usize % 2]);
        path.extend((next < 2 * ROSTER.sensor_count).then_some(SegmentId(next)));
    }
    let marks = rng.random::<u64>() | 1 << (path.len() - 1);
    path.truncate(if rng.random_bool(0.05) { 0 } else { path.len() });
    match rng.random_range(0..8) {
        0 => Request::Enter { path, marks },
        1 => Request::Claim { path, marks },
        2 => Request::Wait { path, marks },
        _ => Request::Move { path, marks },
    }
}

pub fn draw_command(rng: &mut SmallRng, train_count: u32) -> Command {
    let [train, other] = [(); 2].map(|()| TrainId(rng.random_range(0..train_count)));
    let block = BlockId(rng.random_range(0..ROSTER.sensor_count));
    let (id, blocks, speed_kmh) = (RestrictionId(rng.random_range(0..2)), vec![block], 30);
    let other = rng.random_bool(0.5).then_some(other);
    let restriction = match rng.random_range(0..24) {
        0 => Restriction::StopAll,
        1 => Restriction::StopTrain { train },
        2 => Restriction::StopBlocks { blocks },
        3 => Restriction::Closure { blocks },
        4 => Restriction::SpeedLimit { blocks, speed_kmh },
        5 => return Command::PermitOnSight { train, blocks },
        6 => return Command::WithdrawOnSight { train },
        7 => return Command::BeginRemoval { train },
        8..=12 => return Command::ReinstateTrain { train },
        13 => return Command::WithdrawYield { train },
        14 => {
            return Command::Yield {
                train,
                block,
                leader: other,
            };
        }
        15 => {
            return Command::PermitPassage {
                train,
                blocks,
                speed_kmh,
                closure: None,
                giver: other,
            };
        }
        _ => return Command::Lift { id },
    };
    Command::Impose { id, restriction }
}

/// Returns what a train may do after `reply`.
pub fn get_permission(reply: TrainReply) -> TrainReply {
    let outcome = match reply.outcome {
        Outcome::Accepted(_) if reply.find_recalled_block().is_none() => Outcome::Described,
        outcome => outcome,
    };
    TrainReply { outcome, ..reply }
}

/// Executes each repetition on a copy of the state. Returns how many were compared.
fn check_random_history(seed: u64) -> usize {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut gateway = Gateway::start(&[0, 4, 11, 15]);
    // The accepted request, other than a registration, of each train that has not been notified since.
    let mut current_requests = BTreeMap::new();
    // The segments of the occupations that each train has got since its request.
    let mut occupied_segments = [const { Vec::new() }; 4];
    if seed % 2 == 1 {
        gateway.subscribe_to_occupations();
    }
    let mut compared_count = 0;
    for step in 0..150 {
        let mut inputs = Vec::new();
        for block in 0..ROSTER.sensor_count {
            let value = *[0, 0, 0, 0, 0, 0, 1, 1, 2, 3].choose(&mut rng).unwrap();
            let input = edit_header(&create_new_report(block, Clear), |header| {
                header.value = value
            });
            inputs.extend(rng.random_bool(0.15).then_some(input));
        }
        if rng.random_bool(0.2) {
            let commands = gateway.create_commands(&draw_command(&mut rng, 4));
            inputs.extend(commands);
        }
        for train in 0..4 {
            if rng.random_bool([0.5, 0.1][usize::from(current_requests.contains_key(&train))]) {
                let drawn = draw_request(&mut rng, &gateway.get_reply(train));
                current_requests.remove(&train);
                occupied_segments[train as usize].clear();
                if drawn.get_marks().is_some() && !drawn.get_path().is_empty() {
                    current_requests.insert(train, create_request(train, &drawn));
                }
                inputs.push(create_request(train, &drawn));
            }
        }
        gateway.replica.now += 20 * NOTIFICATION_INTERVAL_US;
        let notified = gateway.execute_inputs(inputs);
        for (device, segment) in gateway.occupations.drain(..) {
            occupied_segments[(device - TRAINS[0]) as usize].push(SegmentId(segment));
        }
        current_requests.retain(|&train, _| {
            matches!(gateway.get_reply(train).outcome, Outcome::Accepted(_))
                && !notified.contains(&(TRAINS[0] + train, true))
        });
        let image = gateway.replica.take_snapshot();
        for (&train, request) in &current_requests {
            let deployment = &gateway.replica.deployment;
            let (cluster, configuration) = (&deployment.cluster, &deployment.configuration);
            let mut state =
                StateMachine::restore(cluster, configuration, &get_tables(), &image).unwrap();
            let repetition = edit_header(request, |header| header.sequence = u32::MAX);
            let (parent, inputs) = (state.last_batch(), EncodedInputs::encode(&[repetition]));
            let batch = Batch::new(parent, parent.tick + 1, 0, Vec::new(), inputs);
            state.execute_batch(&batch).unwrap();
            let (mut stored, repeated) = (gateway.get_reply(train), get_reply(&state, train));
            for held in &mut stored.authority {
                if occupied_segments[train as usize].contains(&held.segment) {
                    held.detection = Detection::Occupied;
                }
            }
            let ready = Outcome::Accepted(AuthorityEnd::Ready);
            let has_become_ready = repeated.outcome == ready && stored.outcome != ready;
            assert_eq!(
                (get_permission(stored.clone()), false),
                (get_permission(repeated), has_become_ready),
                "seed={seed} step={step} train={train} outcome={:?}",
                stored.outcome
            );
            compared_count += 1;
        }
        if rng.random_bool(0.1) {
            gateway.replica.restore_image(image);
        }
    }
    compared_count
}

#[test]
fn a_train_whose_repetition_would_change_its_permission_has_been_notified() {
    // In the last two, a train's own extension ends the claim that delays it.
    let compared_count: usize = (0..100).chain([834, 3322]).map(check_random_history).sum();
    assert!(compared_count > 10_000, "compared_count={compared_count}");
}

#[test]
#[should_panic(expected = "the sensor is not notified")]
fn a_train_that_starts_in_a_backlog_gets_its_sensors_refreshed() {
    let mut gateway = Gateway::start(&[0]);
    gateway.replica.executor.set_flow_status(FlowStatus {
        has_backlog: true,
        ..FlowStatus::default()
    });
    let request = edit_header(&request_blocks(0, &[0, 1]), |it| it.reference_height = 2);
    assert_eq!(
        gateway.execute_inputs([request]),
        [(1, false)],
        "the sensor is not notified"
    );
}
