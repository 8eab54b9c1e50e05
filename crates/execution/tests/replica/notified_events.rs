//! Every event of the rules that changes what a train would be told notifies it: reports and their
//! expiry, switches, clamps, withholdings, claims, commands and changes. The reference model decides.

use crate::driver::{Connection, get_tables};
use crate::inputs::*;
use crate::notifications::{
    connect_subscribed, draw_command, draw_request, get_permission, get_reply,
};
use crate::reconfiguration::Fixture;
use crate::switches::{create_switch_change, prepare_roles};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::SwitchDetection::{Position, Undetected};
use vumara_authority::{
    AuthorityEnd, BlockId, Command, ControllerPayload, Encoding, Obstacle, Outcome, Request,
    SegmentId, SensorState, SwitchDetection, SwitchReply, SwitchReport, TrainId, TrainReply,
};
use vumara_execution::{NOTIFICATION_INTERVAL_US, StateMachine};
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Batch, DeviceClass, DeviceId, Input, InputKind, REQUEST_TRAILER_FLAG};

/// Each has one switch, and its only link needs position 1.
const SWITCH_BLOCKS: [u32; 2] = [2, 6];

/// A line on which trains 0 and 1 hold blocks 0 and 4.
struct Line {
    fixture: Fixture,
    connection: Connection,
    /// Those of [`SWITCH_BLOCKS`], or none.
    controllers: Vec<u32>,
    sessions: [u32; 3],
    /// The height of each step of logical time.
    step_heights: Vec<u64>,
    /// By train, its newest request if that is accepted and not notified, and the step count then.
    current_requests: BTreeMap<u32, (Input, usize)>,
}

impl Line {
    fn start(has_switches: bool) -> Self {
        let (mut fixture, mut controllers) = (Fixture::start(get_tables()), Vec::new());
        for (index, block) in (2..).zip(SWITCH_BLOCKS).filter(|_| has_switches) {
            let layout = create_switch_change(BlockId(block), 1, 1);
            let is_last = block == SWITCH_BLOCKS[1];
            fixture.apply_change(&prepare_roles(&fixture, layout, &[block], is_last));
            let controller = fixture.get_device(DeviceClass::Dispatcher(index));
            (fixture.replica).execute_batch([create_open(controller, 0, 1)]);
            controllers.push(controller);
        }
        let mut line = Self {
            connection: connect_subscribed(&mut fixture.replica),
            step_heights: vec![fixture.replica.last_batch.height],
            fixture,
            controllers,
            sessions: [1; 3],
            current_requests: BTreeMap::new(),
        };
        let reports = [1, 2, 3, 5, 6, 7].map(|block| line.create_report(block, Clear));
        line.execute_inputs(reports, false);
        line
    }

    fn get_state(&self) -> &StateMachine {
        self.fixture.replica.executor.state().unwrap()
    }

    /// Returns the newest height that precedes the last `step_count` steps.
    fn get_height(&self, step_count: usize) -> u64 {
        match step_count {
            0 => self.fixture.replica.last_batch.height,
            _ => self.step_heights[self.step_heights.len().saturating_sub(step_count)] - 1,
        }
    }

    fn create_report(&self, block: u32, state: SensorState) -> Input {
        let input = create_report(block, 0, state);
        edit_header(&input, |it| it.reference_height = self.get_height(0))
    }

    fn create_request(&self, train: u32, request: &Request, step_count: usize) -> Input {
        let input = create_input(TRAINS[0] + train, 0, InputKind::Request, &request.encode());
        edit_header(&input, |it| {
            (it.value, it.session) = (REQUEST_TRAILER_FLAG, self.sessions[train as usize]);
            it.reference_height = self.get_height(step_count);
        })
    }

    /// Reports `detection`, and with `ends_command` the end of the command in the last reply.
    fn create_switch_report(
        &self,
        index: usize,
        detection: SwitchDetection,
        ends_command: bool,
    ) -> Input {
        let device = self.controllers[index];
        let answer = self.get_state().get_last_answer(DeviceId(device)).unwrap();
        let executed_serial = match SwitchReply::decode(&answer.decision) {
            Ok(SwitchReply::Execute(command)) if ends_command => Some(command.serial),
            _ => None,
        };
        let payload = ControllerPayload {
            observation_height: self.get_height(0),
            report: SwitchReport {
                detections: vec![detection],
                executed_serial,
            },
        };
        let input = create_input(device, 0, InputKind::Request, &payload.encode());
        edit_header(&input, |it| it.reference_height = self.get_height(7))
    }

    fn create_commands(&self, command: &Command) -> [Input; 2] {
        create_confirmed_command(0, command)
            .map(|input| edit_header(&input, |it| it.reference_height = self.get_height(0)))
    }

    /// Gives each input a new sequence, and executes them in one batch.
    fn execute_inputs(&mut self, inputs: impl IntoIterator<Item = Input>, is_step: bool) {
        let mut inputs = Vec::from_iter(inputs);
        for input in &mut inputs {
            let device = input.header.device.0;
            if input.header.kind != InputKind::Open {
                input.header.sequence = self.fixture.take_sequence(device);
            }
            self.fixture.replica.send_input(self.connection, input);
            if TRAINS.contains(&device) {
                let train = device - TRAINS[0];
                self.current_requests.remove(&train);
                let request = Request::decode(input.payload()).ok();
                if input.header.kind == InputKind::Open {
                    self.sessions[train as usize] += 1;
                } else if request
                    .is_some_and(|it| it.get_marks().is_some() && !it.get_path().is_empty())
                {
                    (self.current_requests).insert(train, (input.clone(), self.step_heights.len()));
                }
            }
        }
        inputs.sort_by(Input::compare_for_voting);
        let replica = &mut self.fixture.replica;
        let (parent, inputs) = (replica.last_batch, EncodedInputs::encode(&inputs));
        let aged_height = parent.height * u64::from(is_step);
        let batch =
            Batch::with_aged_height(parent, parent.tick + 1, 0, aged_height, vec![], inputs);
        self.step_heights
            .extend(is_step.then_some(batch.id().height));
        replica.last_batch = batch.id();
        replica.now += 20 * NOTIFICATION_INTERVAL_US;
        replica.submit_batch(Arc::new(batch), false);
        self.read_notifications();
    }

    fn read_notifications(&mut self) {
        let bytes = self.fixture.replica.read_bytes(self.connection);
        let mut remainder = &bytes[..];
        while let Some(frame) = ReplicaFrame::parse(&mut remainder).unwrap() {
            if let ReplicaFrame::Notification(frame) = frame {
                for device in frame.iter_devices() {
                    (self.current_requests).remove(&device.0.wrapping_sub(TRAINS[0]));
                }
            }
        }
        let state = self.fixture.replica.executor.state().unwrap();
        (self.current_requests)
            .retain(|&train, _| matches!(get_reply(state, train).outcome, Outcome::Accepted(_)));
    }

    /// Compares the reply of each train that an empty batch leaves unnotified with the model's reply
    /// to a repetition in that batch. Returns how many were compared.
    fn compare_repetitions(&mut self, label: &str) -> usize {
        let image = self.fixture.replica.take_snapshot();
        self.execute_inputs([], false);
        let model = get_tables().wrap(|tables, configuration| {
            vumara_conformance::model::restore(configuration, &tables.export_snapshot())
        });
        let deployment = &self.fixture.replica.deployment;
        for (&train, (request, _)) in &self.current_requests {
            let mut state = StateMachine::restore(
                &deployment.cluster,
                &deployment.configuration,
                &model,
                &image,
            )
            .unwrap();
            let repetition = edit_header(request, |header| header.sequence = u32::MAX);
            let (parent, inputs) = (state.last_batch(), EncodedInputs::encode(&[repetition]));
            let batch = Batch::new(parent, parent.tick + 1, 0, Vec::new(), inputs);
            state.execute_batch(&batch).unwrap();
            let (stored, repeated) = (get_reply(self.get_state(), train), get_reply(&state, train));
            let ready = Outcome::Accepted(AuthorityEnd::Ready);
            let has_become_ready = repeated.outcome == ready && stored.outcome != ready;
            assert_eq!(
                (get_permission(stored.clone()), false),
                (get_permission(repeated), has_become_ready),
                "{label} train={train} outcome={:?}",
                stored.outcome
            );
        }
        self.current_requests.len()
    }

    fn get_obstacle(&self, train: u32) -> Option<Obstacle> {
        let TrainReply { outcome, .. } = get_reply(self.get_state(), train);
        outcome.get_obstruction().map(|it| it.1)
    }

    /// Takes steps in which the sensors from block 1 on report `states`, and `requests` are renewed. Returns the number
    /// of the step after which train 0, whose request is the first, is notified.
    fn count_steps_until_notified(
        &mut self,
        states: &[SensorState],
        requests: &[(u32, Request)],
    ) -> Option<usize> {
        (1..200).find(|_| {
            let inputs = (requests.iter()).map(|(train, it)| self.create_request(*train, it, 7));
            self.execute_inputs(Vec::from_iter(inputs), false);
            let reports = (1..)
                .zip(states)
                .map(|(block, &it)| self.create_report(block, it));
            self.execute_inputs(Vec::from_iter(reports), true);
            self.compare_repetitions("directed");
            !self.current_requests.contains_key(&0)
        })
    }
}

fn draw_switch_command(rng: &mut SmallRng) -> Command {
    let (block, switch_index) = (BlockId(*SWITCH_BLOCKS.choose(rng).unwrap()), 0);
    match rng.random_range(0..4) {
        0 => Command::MoveSwitch {
            block,
            switch_index,
            position_index: 0,
        },
        number => Command::ClampSwitch {
            block,
            switch_index,
            position_index: [None, Some(0), Some(1)][number - 1],
        },
    }
}

fn check_random_history(seed: u64) -> usize {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut line = Line::start(rng.random_bool(0.7));
    let step_probability = *[0.2, 1.0].choose(&mut rng).unwrap();
    let report_probability = *[0.1, 0.3, 0.9].choose(&mut rng).unwrap();
    let event_probability = *[0.02, 0.2].choose(&mut rng).unwrap();
    let mut compared_count = 0;
    for batch_index in 0..200 {
        let mut inputs = Vec::new();
        for block in 0..ROSTER.sensor_count {
            let fault = *[Occupied, Occupied, Disturbed].choose(&mut rng).unwrap();
            let state = [Clear, fault][usize::from(rng.random_bool(event_probability))];
            inputs.extend(
                rng.random_bool(report_probability)
                    .then(|| line.create_report(block, state)),
            );
        }
        for index in 0..line.controllers.len() {
            let detections = [
                Position(1),
                Position(1),
                Position(1),
                Position(0),
                Undetected,
            ];
            let input = line.create_switch_report(
                index,
                *detections.choose(&mut rng).unwrap(),
                rng.random(),
            );
            inputs.extend(rng.random_bool(report_probability).then_some(input));
        }
        if rng.random_bool(event_probability) {
            inputs.extend(line.create_commands(&match rng.random() {
                true => draw_switch_command(&mut rng),
                false => draw_command(&mut rng, 3),
            }));
        }
        for train in 0..3 {
            let current = line.current_requests.get(&train);
            let step_count = *[0, 3, 7, 7, 7].choose(&mut rng).unwrap();
            if rng.random_bool(0.003) {
                let open = create_open(
                    TRAINS[0] + train,
                    line.sessions[train as usize],
                    batch_index,
                );
                inputs.push(open);
            } else if rng.random_bool(if current.is_some() {
                event_probability
            } else {
                0.7
            }) {
                let request = draw_request(&mut rng, &get_reply(line.get_state(), train));
                inputs.push(line.create_request(train, &request, step_count));
            } else if let Some((input, _)) = current.filter(|it| line.step_heights.len() > it.1 + 5)
            {
                // The periodic request keeps the ticket.
                let request = Request::decode(input.payload()).unwrap();
                inputs.push(line.create_request(train, &request, step_count));
            }
        }
        line.execute_inputs(inputs, rng.random_bool(step_probability));
        if rng.random_bool(0.02) {
            let block = BlockId(rng.random_range(0..ROSTER.sensor_count));
            let mut layout = create_switch_change(block, 1, 1);
            let details = &mut layout.relabeled_blocks.get_mut(&block).unwrap().details;
            if !SWITCH_BLOCKS.contains(&block.0) || line.controllers.is_empty() {
                (details.switches, details.links[0].switch_positions) = Default::default();
            }
            details.links[0].line_speeds_kmh = [Some(rng.random_range(50..200)); 2];
            let change = line.fixture.prepare_change(layout, |_| {});
            line.fixture.confirm_change(&change);
        }
        compared_count +=
            line.compare_repetitions(&format!("seed={seed} batch_index={batch_index}"));
    }
    compared_count
}

#[test]
fn any_change_of_the_reply_of_the_model_causes_a_notification() {
    let compared_count: usize = (0..60).map(check_random_history).sum();
    assert!(compared_count > 5_000, "compared_count={compared_count}");
}

fn request_section(segments: &[u32]) -> Request {
    let path = segments.iter().copied().map(SegmentId).collect();
    let marks = 1 << (segments.len() - 1);
    Request::Move { path, marks }
}

#[test]
fn a_silent_sensor_notifies_the_holder_when_its_report_expires() {
    let mut line = Line::start(false);
    line.execute_inputs(
        [line.create_request(0, &request_section(&[0, 2]), 7)],
        false,
    );
    assert_eq!(line.count_steps_until_notified(&[], &[]), Some(9));
}

#[test]
fn the_end_of_a_withholding_notifies_the_waiting_train() {
    let mut line = Line::start(false);
    line.execute_inputs(
        [line.create_request(1, &request_section(&[9, 7]), 7)],
        false,
    );
    line.execute_inputs([create_open(TRAINS[1], 1, 2)], false);
    line.execute_inputs([line.create_request(1, &request_section(&[9]), 7)], false);
    let requests = [(0, request_section(&[0, 2, 4, 6]))];
    assert_eq!(
        line.count_steps_until_notified(&[Clear; 3], &requests),
        Some(124)
    );
    assert_eq!(
        line.get_obstacle(0),
        Some(Obstacle::Held { holder: TrainId(1) })
    );
}

#[test]
fn the_expiry_of_a_claim_notifies_the_train_that_it_delayed() {
    let mut line = Line::start(false);
    // Train 1 waits for blocks 3 to 1. Train 2 overtakes it in block 3, and parks there.
    let [claim, delayed] = [&[9, 7, 5, 3][..], &[0, 2]].map(request_section);
    let path = vec![SegmentId(4)];
    line.execute_inputs([line.create_report(2, Occupied)], false);
    line.execute_inputs(
        [line.create_request(2, &Request::Register { path }, 7)],
        false,
    );
    line.execute_inputs([line.create_request(1, &claim, 7)], false);
    line.execute_inputs(
        [line.create_request(2, &request_section(&[4, 6]), 7)],
        false,
    );
    line.execute_inputs([line.create_request(2, &request_section(&[6]), 7)], false);
    line.execute_inputs([line.create_report(2, Clear)], false);
    let requests = [(0, delayed), (1, claim)];
    assert_eq!(
        line.count_steps_until_notified(&[Clear; 3], &requests),
        Some(61)
    );
    assert_eq!(
        line.get_obstacle(0),
        Some(Obstacle::Held { holder: TrainId(1) })
    );
}

#[test]
fn a_replica_that_has_skipped_batches_or_answers_notifies_every_train() {
    for skips_batches in [false, true] {
        let mut line = Line::start(false);
        line.execute_inputs(
            [line.create_request(0, &request_section(&[0, 2]), 7)],
            false,
        );
        let replica = &mut line.fixture.replica;
        let report = create_report(1, 9, Occupied);
        if skips_batches {
            let image = replica.take_snapshot();
            let (cluster, configuration) = (
                &replica.deployment.cluster,
                &replica.deployment.configuration,
            );
            let mut peer =
                StateMachine::restore(cluster, configuration, &get_tables(), &image).unwrap();
            peer.execute_batch(&replica.create_batch([report])).unwrap();
            replica.restore_image(Arc::new(peer.begin_checkpoint().unwrap().run().unwrap()));
        } else {
            replica.set_replying(false);
            replica.execute_batch([report]);
            replica.set_replying(true);
            replica.poll_executor();
        }
        line.read_notifications();
        assert!(
            line.current_requests.is_empty(),
            "skips_batches={skips_batches}"
        );
    }
}

#[test]
fn a_silent_controller_stops_notifying_the_holder() {
    let mut line = Line::start(true);
    line.execute_inputs([line.create_switch_report(0, Position(1), false)], false);
    let requests = [(0, request_section(&[0, 2, 4]))];
    // The proof first becomes too old for the request, and expires a step later.
    for step_count in [8, 1] {
        assert_eq!(
            line.count_steps_until_notified(&[Clear; 2], &requests),
            Some(step_count)
        );
    }
    assert_eq!(
        line.count_steps_until_notified(&[Clear; 2], &requests),
        None
    );
    assert!(get_reply(line.get_state(), 0).authority[2].is_stopped);
}
