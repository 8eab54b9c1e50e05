//! The client processes, their devices, and the record of what they saw.

mod switches;

use crate::device_network::{Segment, Socket};
use crate::dispatchers::{RandomDispatcher, RemovalStep};
use crate::operator::ChangeStep;
use crate::railway::{
    DISPATCHER_COUNT, LINE_BLOCK_COUNT, REPORT_INTERVAL_MS, Railway, SWITCH_POSITIONS, TRAIN_COUNT,
};
use crate::script::Script;
use crate::switches::{Controller, Switches, TaskId};
use crate::world::World;
use crate::{CLIENT_COUNT, Check, Effect, MILLISECOND, Micros, NEVER};
use rand::RngExt;
use std::collections::VecDeque;
use std::io::ErrorKind;
use vumara_authority::{BlockId, Command, CommandReply, Encoding, HeldBlock, SensorState};
use vumara_client::{
    Action, Client, ConnectionError, DeviceHandle, Endpoint, Event, GroupId, Ticket, TrainHandle,
};
use vumara_history::{CheckOptions, History, Recorder, check_history};
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{Answer, DeviceClass, InputKind, MATCH_QUORUM, ReplicaId, ReplicaMask};

/// Each device makes its first call within this time of its start.
const MAX_START_DELAY_US: Micros = 120 * MILLISECOND;
const COMMAND_INTERVAL_US: Micros = 200 * MILLISECOND;
/// A train supersedes its unanswered request after this long.
const SUPERSEDE_AFTER_US: Micros = 600 * MILLISECOND;

struct Device {
    class: DeviceClass,
    handle: DeviceHandle,
    due_at: Micros,
    /// Its next call has a cause other than its period.
    is_woken: bool,
    /// The unanswered tickets, oldest first, with the times at which they were scheduled.
    waits: VecDeque<(Ticket, Micros)>,
    /// When each ticket was issued, from ticket 1.
    issue_times: Vec<Micros>,
    /// What the last command of a removing dispatcher was for.
    removal_step: RemovalStep,
    change_step: ChangeStep,
    /// The staff's task that the last command was for.
    task_id: Option<TaskId>,
}

impl Device {
    fn wake(&mut self, now: Micros) {
        (self.due_at, self.is_woken) = (now, true);
    }
}

/// Returns the index of a device's client, and its index there.
fn locate_device(class: DeviceClass) -> (usize, usize) {
    let index = match class {
        DeviceClass::Sensor(position) => position,
        DeviceClass::Train(train) => LINE_BLOCK_COUNT + train,
        DeviceClass::Dispatcher(index) => LINE_BLOCK_COUNT + TRAIN_COUNT + index,
    } as usize;
    (index % CLIENT_COUNT, index / CLIENT_COUNT)
}

struct ClientProcess {
    client: Client,
    group: GroupId,
    incarnation: u32,
    devices: Vec<Device>,
    controllers: Vec<Controller>,
    deadline: Micros,
}

impl ClientProcess {
    /// Devices are assigned round-robin, so that each has sensors and a train.
    fn start(client_index: usize, incarnation: u32, world: &mut World) -> Self {
        let deployment = &world.deployment;
        let parameters = &deployment.configuration.parameters;
        let mut client = Client::new(
            deployment.cluster.clone(),
            parameters,
            &deployment.configuration.layout.digest(),
            world.random.random(),
        );
        let group = client.add_group(ReplicaMask::ALL);
        let classes = ((0..LINE_BLOCK_COUNT).map(DeviceClass::Sensor))
            .chain((0..TRAIN_COUNT).map(DeviceClass::Train))
            .chain((0..DISPATCHER_COUNT).map(DeviceClass::Dispatcher));
        let add_device = |class| {
            let id = deployment
                .cluster
                .roster
                .get_device_id(class)
                .expect("it is in the roster");
            let keys = deployment.derive_keys(id);
            let handle = match class {
                DeviceClass::Sensor(_) => client.add_sensor(group, keys).map(DeviceHandle::Sensor),
                DeviceClass::Train(_) => client.add_train(group, keys).map(DeviceHandle::Train),
                DeviceClass::Dispatcher(_) => client
                    .add_dispatcher(group, keys)
                    .map(DeviceHandle::Dispatcher),
            };
            Device {
                class,
                handle: handle.expect("each device is added once"),
                due_at: world.now + world.random.random_range(0..MAX_START_DELAY_US),
                is_woken: false,
                waits: VecDeque::new(),
                issue_times: Vec::new(),
                removal_step: RemovalStep::None,
                change_step: ChangeStep::default(),
                task_id: None,
            }
        };
        let devices = classes
            .skip(client_index)
            .step_by(CLIENT_COUNT)
            .map(add_device)
            .collect();
        Self {
            client,
            group,
            incarnation,
            devices,
            controllers: Vec::new(),
            deadline: world.now,
        }
    }

    /// Gives an idle sensor the identity of its block's replacement, once the client knows that.
    fn replace_sensor(&mut self, device_index: usize, railway: &Railway, world: &World) {
        let device = &mut self.devices[device_index];
        if let DeviceClass::Sensor(block) = device.class
            && let class = DeviceClass::Sensor(railway.get_block(railway.get_position(block)).0)
            && class != device.class
            && device.waits.is_empty()
            && let Some(id) = self.client.get_cluster().roster.get_device_id(class)
        {
            let keys = world.deployment.derive_keys(id);
            let handle = self.client.add_sensor(self.group, keys);
            device.handle = DeviceHandle::Sensor(handle.expect("each device is added once"));
            (device.class, device.issue_times) = (class, Vec::new());
        }
    }

    fn perform_actions(&mut self, client_index: usize, world: &mut World) {
        while let Some(action) = self.client.poll_action() {
            tracing::trace!(?action);
            let (connection, segment) = match action {
                Action::Connect(connection) => (connection, Segment::Connect),
                Action::Close(connection) => (connection, Segment::Reset),
                Action::Flush(connection) => {
                    let bytes = self.client.get_output(connection).to_vec();
                    self.client
                        .consume_output(world.now, connection, bytes.len());
                    // Probes have no client event.
                    (world.safety).record_sent_inputs(&bytes, |kind| kind == InputKind::Open);
                    (connection, Segment::Bytes(bytes))
                }
            };
            let incarnation = self.incarnation;
            world.send_to_replica(
                Socket {
                    client_index,
                    incarnation,
                    connection,
                },
                segment,
            );
        }
    }
}

pub(crate) struct Fleet {
    clients: Vec<ClientProcess>,
    pub(crate) railway: Railway,
    pub(crate) switches: Switches,
    pub(crate) random_dispatcher: RandomDispatcher,
    recorder: Recorder,
    pub(crate) answers: Vec<Answer>,
    pub(crate) removal_step: RemovalStep,
    pub(crate) has_handovers: bool,
    pub(crate) script: Option<Script>,
}

impl Fleet {
    pub(crate) fn new(world: &mut World, client_count: usize) -> Self {
        Self {
            clients: (0..client_count)
                .map(|index| ClientProcess::start(index, 0, world))
                .collect(),
            railway: Railway::new(world.deployment.configuration.layout.clone()),
            switches: Switches::new(
                world.config.seed,
                world.config.switches.filter(|_| client_count > 0),
                world.deployment.configuration.parameters,
                SWITCH_POSITIONS.into_iter(),
            ),
            random_dispatcher: RandomDispatcher::default(),
            recorder: Recorder::in_memory(),
            answers: Vec::new(),
            removal_step: RemovalStep::None,
            has_handovers: false,
            script: None,
        }
    }

    /// The devices forget everything but their keys, and abandon their unanswered inputs.
    pub(crate) fn restart_client(&mut self, client_index: usize, world: &mut World) {
        let incarnation = self.clients[client_index].incarnation + 1;
        if let Some(links) = &mut world.device_network.links {
            links.end_process(world.now, client_index);
        }
        self.clients[client_index] = ClientProcess::start(client_index, incarnation, world);
        world.count_effect(Effect::DeviceRestart);
    }

    pub(crate) fn next_deadline(&self, client_index: usize, world: &World) -> Micros {
        let mailbox = &world.device_network.client_mailboxes[client_index];
        (self.clients.get(client_index)).map_or(NEVER, |it| it.deadline.min(mailbox.next_arrival()))
    }

    /// When the oldest unanswered input was scheduled.
    pub(crate) fn find_oldest_wait(&self) -> Micros {
        let devices = self.clients.iter().flat_map(|process| &process.devices);
        devices
            .filter_map(|device| device.waits.front())
            .map(|wait| wait.1)
            .min()
            .unwrap_or(NEVER)
    }

    pub(crate) fn check_waits(&self, world: &mut World) {
        self.check_controller_waits(world);
        for (client_index, process) in self.clients.iter().enumerate() {
            for device in &process.devices {
                if let Some((_, scheduled_at)) = device.waits.front() {
                    world.check_wait(client_index, *scheduled_at, device.class);
                }
            }
        }
    }

    /// Call it when a change is executed. It checks every wait, and then ends those of retired sensors.
    pub(crate) fn handle_change(&mut self, world: &mut World) {
        if world.operator.has_started_control() && self.switches.controlled_since == NEVER {
            self.switches.controlled_since = world.now;
            world.count_effect(Effect::ControlStart);
        }
        self.check_waits(world);
        let devices = (self.clients.iter_mut()).flat_map(|process| &mut process.devices);
        for device in devices.filter(|device| world.operator.is_retired(device.class)) {
            device.waits.clear();
        }
    }

    pub(crate) fn run_client(&mut self, client_index: usize, world: &mut World) {
        let now = world.now;
        let _span = tracing::info_span!("", time_us = now, client_index).entered();
        let process = &mut self.clients[client_index];
        while let Some((socket, segment)) =
            world.device_network.client_mailboxes[client_index].pop_arrived(now)
        {
            match segment {
                _ if socket.incarnation != process.incarnation => {}
                Segment::Bytes(bytes) => {
                    if let Ok(Some(ReplicaFrame::Hello(_))) = ReplicaFrame::parse(&mut &bytes[..])
                        && !world.config.faulty.contains(socket.connection.replica)
                    {
                        let roster = process.client.get_cluster().roster;
                        (process
                            .devices
                            .iter()
                            .filter_map(|it| roster.get_device_id(it.class)))
                        .for_each(|device| world.repetitions.record_connection(device, now));
                    }
                    process.client.handle_bytes(now, socket.connection, &bytes)
                }
                _ => {
                    let error = ConnectionError::Io(ErrorKind::ConnectionReset);
                    process
                        .client
                        .handle_disconnect(now, socket.connection, error);
                }
            }
        }
        self.record_events(client_index, world);
        for device_index in 0..self.clients[client_index].devices.len() {
            if self.clients[client_index].devices[device_index].due_at <= now {
                self.run_device(client_index, device_index, world);
            }
        }
        self.run_controllers(client_index, world);
        self.clients[client_index].client.handle_timeout(now);
        self.record_events(client_index, world);
        self.check_permissions(world);
        self.check_switches(world);
        let process = &mut self.clients[client_index];
        process.perform_actions(client_index, world);
        let deadline = process.client.next_deadline().unwrap_or(NEVER).max(now + 1);
        process.deadline = process
            .devices
            .iter()
            .map(|device| device.due_at)
            .chain(process.controllers.iter().map(|it| it.due_at))
            .fold(deadline, Micros::min);
    }

    fn run_device(&mut self, client_index: usize, device_index: usize, world: &mut World) {
        let now = world.now;
        self.clients[client_index].replace_sensor(device_index, &self.railway, world);
        let ClientProcess {
            client, devices, ..
        } = &mut self.clients[client_index];
        let device = &mut devices[device_index];
        let is_woken = std::mem::take(&mut device.is_woken);
        if !is_woken && world.faults.is_idle(client_index) {
            device.due_at = now + world.draw_duration(MAX_START_DELAY_US);
            return world.count_effect(Effect::IdleApplication);
        }
        let last_scheduled_at = device.waits.back().map(|wait| wait.1);
        let (ticket, interval_us) = match (device.class, device.handle) {
            (DeviceClass::Sensor(block), DeviceHandle::Sensor(handle)) => {
                let ticket = client.report_state(now, handle, self.railway.read_sensor(block));
                (Some(ticket), REPORT_INTERVAL_MS * MILLISECOND)
            }
            (DeviceClass::Train(train), DeviceHandle::Train(handle)) => {
                let is_due = is_woken
                    || last_scheduled_at.is_none_or(|time| now >= time + SUPERSEDE_AFTER_US);
                let ticket = is_due.then(|| self.run_train(client_index, train, handle, world));
                (
                    ticket,
                    world.draw_duration(world.config.request_interval_us),
                )
            }
            (class, DeviceHandle::Dispatcher(handle)) => {
                // They alternate, because either can wait for a dispatcher that gets no answers.
                let is_operator_turn = class != DeviceClass::Dispatcher(0)
                    && device.change_step != world.operator.get_step()
                    && world.operator.has_command();
                let command = match class {
                    _ if last_scheduled_at.is_some() || is_operator_turn => None,
                    DeviceClass::Dispatcher(0) => match &mut self.script {
                        Some(script) => script.take_command(),
                        None => Some(match self.switches.draw_shown_position() {
                            Some(position) => Command::ShowSwitches {
                                block: self.railway.get_block(position),
                            },
                            None => self.random_dispatcher.draw_command(&mut world.random),
                        }),
                    },
                    _ => {
                        device.removal_step = self.removal_step;
                        device.change_step = ChangeStep::default();
                        let handover = self
                            .has_handovers
                            .then(|| self.railway.create_handover(now));
                        let command = self.removal_step.get_command().or(handover);
                        let block = self.railway.get_block(self.switches.get_work_position());
                        let work = (self.switches.create_work_command(block))
                            .filter(|_| command.is_none());
                        device.task_id = work.as_ref().map(|it| it.0);
                        command.or(work.map(|it| it.1))
                    }
                };
                let ticket = command.map(|command| {
                    (client.send_command(now, handle, &command)).expect("no command is outstanding")
                });
                let ticket = ticket.or_else(|| {
                    last_scheduled_at.is_none().then_some(())?;
                    (device.removal_step, device.task_id) = (RemovalStep::None, None);
                    device.change_step = world.operator.get_step();
                    world.operator.send_command(now, client, handle)
                });
                (ticket, world.draw_duration(COMMAND_INTERVAL_US))
            }
            _ => unreachable!("a device's class matches its handle"),
        };
        let device = &mut self.clients[client_index].devices[device_index];
        device.due_at = now + interval_us;
        device.issue_times.extend(ticket.map(|_| now));
        if !world.operator.is_retired(device.class) {
            device.waits.extend(ticket.map(|ticket| (ticket, now)));
        }
    }

    /// Enters the next permitted block, if there is one, and sends a new request.
    fn run_train(
        &mut self,
        client_index: usize,
        train: u32,
        handle: TrainHandle,
        world: &mut World,
    ) -> Ticket {
        let client = &self.clients[client_index].client;
        let occupied = (self.railway).list_occupied_segments(train, client.get_train_reply(handle));
        let next = client
            .get_permitted_blocks(world.now, handle, &occupied)
            .get(1)
            .copied()
            .filter(|_| self.script.is_none())
            // On sight, a train stops short of another.
            .filter(|held| {
                !held.is_on_sight
                    || self
                        .railway
                        .read_sensor(self.railway.layout.segment_block(held.segment).0)
                        == SensorState::Clear
            });
        match next.map(|held| self.railway.move_train(train, held.segment)) {
            Some(Ok(blocks)) => {
                world.count_effect(Effect::TrainMovement);
                (self.switches).count_entry(world.now, blocks[1], &mut world.report);
                let is_added = self.railway.get_block(blocks[1]).0 >= LINE_BLOCK_COUNT;
                (world.report).count_effects(Effect::MovementOnAddedBlock, is_added.into());
                blocks
                    .into_iter()
                    .for_each(|block| self.wake_sensor(block, world.now));
            }
            Some(Err(other)) => {
                world.add_violation(
                    Check::Collision,
                    format!("train={train} hits train={other}"),
                );
            }
            None => {}
        }
        let client = &mut self.clients[client_index].client;
        let (reply, script) = (client.get_train_reply(handle), self.script.as_ref());
        let request = (self.railway).draw_request(
            train,
            reply,
            script,
            &mut self.switches,
            &mut world.random,
        );
        client
            .send_request(world.now, handle, &request)
            .expect("the path is short")
    }

    pub(crate) fn wake_sensor(&mut self, position: u32, now: Micros) {
        self.wake_device(DeviceClass::Sensor(position), now);
    }

    /// Makes the next call of a device due at `now`. A sensor is named by its position.
    pub(crate) fn wake_device(&mut self, class: DeviceClass, now: Micros) {
        let (client_index, device_index) = locate_device(class);
        let process = &mut self.clients[client_index];
        process.devices[device_index].wake(now);
        process.deadline = now;
    }

    fn get_train(&self, train: u32) -> (&Client, &Device, TrainHandle) {
        let (client_index, device_index) = locate_device(DeviceClass::Train(train));
        let process = &self.clients[client_index];
        let device = &process.devices[device_index];
        let DeviceHandle::Train(handle) = device.handle else {
            unreachable!("a device's class matches its handle");
        };
        (&process.client, device, handle)
    }

    fn get_permitted_blocks(&self, train: u32, now: Micros) -> &[HeldBlock] {
        let (client, _, handle) = self.get_train(train);
        let occupied = (self.railway).list_occupied_segments(train, client.get_train_reply(handle));
        client.get_permitted_blocks(now, handle, &occupied)
    }

    /// Returns whether the reply to the last request of `train` has exactly one block.
    pub(crate) fn is_holding_one_block(&self, train: u32) -> bool {
        let (client, device, handle) = self.get_train(train);
        device.waits.is_empty()
            && (client.get_train_reply(handle)).is_some_and(|it| it.authority.len() == 1)
    }

    /// Iterates over the positions that `train` is permitted at `now`, each with `is_on_sight`.
    pub(crate) fn iter_permitted_positions(
        &self,
        train: u32,
        now: Micros,
    ) -> impl Iterator<Item = (u32, bool)> {
        (self.get_permitted_blocks(train, now).iter()).map(|held| {
            (
                self.railway.get_segment_position(held.segment),
                held.is_on_sight,
            )
        })
    }

    fn check_permissions(&self, world: &mut World) {
        let mut permitted_trains = [None; LINE_BLOCK_COUNT as usize];
        for train in 0..TRAIN_COUNT {
            for (position, is_on_sight) in self.iter_permitted_positions(train, world.now) {
                if !is_on_sight
                    && let Some(other) = permitted_trains[position as usize].replace(train)
                {
                    let message = format!(
                        "train={other} and train={train} are permitted position={position}"
                    );
                    world.add_violation(Check::SharedPermission, message);
                }
            }
        }
    }

    fn record_events(&mut self, client_index: usize, world: &mut World) {
        let now = world.now;
        while let Some(event) = self.clients[client_index].client.poll_event() {
            tracing::trace!(?event);
            self.handle_controller_event(client_index, &event, world);
            let process = &mut self.clients[client_index];
            let (handle, ticket) = match event {
                Event::Sent {
                    device,
                    ticket,
                    input,
                } => {
                    let sensor = (process.devices.iter())
                        .find(|it| it.handle == device && input.header.kind == InputKind::Report);
                    let observed_at =
                        sensor.map(|sensor| sensor.issue_times[ticket.0 as usize - 1]);
                    world.time.record_input(&input, observed_at.unwrap_or(now));
                    if input.header.kind == InputKind::Request
                        && matches!(device, DeviceHandle::Train(_))
                    {
                        world.check_request((process.incarnation, ticket), &input);
                    }
                    self.recorder.record_input(&input, now, now);
                    world.safety.sent_inputs.insert(input);
                    continue;
                }
                Event::Acknowledged {
                    sensor,
                    ticket,
                    input,
                    acknowledgement,
                    ..
                } => {
                    self.recorder
                        .record_acknowledgement(&input, &acknowledgement, now);
                    (DeviceHandle::Sensor(sensor), ticket)
                }
                Event::Answered {
                    device,
                    ticket,
                    certificate,
                    ..
                } => {
                    self.recorder.record_certificate(&certificate, now);
                    if let Some(sender) = process.devices.iter().find(|it| it.handle == device)
                        && matches!(device, DeviceHandle::Dispatcher(_))
                        && let Ok(reply) = CommandReply::decode(&certificate.answer.decision)
                    {
                        tracing::debug!(?sender.class, ?reply);
                        self.removal_step.apply_reply(sender.removal_step, &reply);
                        self.random_dispatcher.apply_reply(&reply);
                        if let Some(task_id) = sender.task_id {
                            (self.switches).apply_work_reply(
                                now,
                                task_id,
                                &reply,
                                &mut world.report,
                            );
                        }
                    }
                    if let Some(sender) = process.devices.iter().find(|it| it.handle == device)
                        && let Some(change) = world
                            .operator
                            .apply_answer(sender.change_step, &certificate)
                        && let Some(&retired) = change.layout.retired_blocks.first()
                    {
                        let added = BlockId(change.amendment.device_counts[0] - 1);
                        self.railway
                            .replace_block(retired, added, world.operator.layout.clone());
                        world.count_effect(Effect::LayoutChange);
                    }
                    if let DeviceHandle::Train(train) = device {
                        let answer = &certificate.answer;
                        tracing::debug!(?answer.device, reply = ?process.client.get_train_reply(train));
                        let deadline = process.client.get_permission_deadline(train);
                        world.repetitions.record_answer(answer.device, ticket);
                        world.check_permission_deadline(answer.device, answer.height, deadline);
                    }
                    self.answers.push(certificate.answer);
                    (device, ticket)
                }
                Event::ObservationRequested { sensor } => {
                    let handle = DeviceHandle::Sensor(sensor);
                    let roster = process.client.get_cluster().roster;
                    if let Some(device) = process.devices.iter_mut().find(|it| it.handle == handle)
                        && let Some(id) = roster.get_device_id(device.class)
                    {
                        world.check_observation_request(id);
                        device.wake(now);
                    }
                    continue;
                }
                Event::BlockOccupied { train, segment } => {
                    let handle = DeviceHandle::Train(train);
                    let roster = process.client.get_cluster().roster;
                    if let Some(device) = process.devices.iter().find(|it| it.handle == handle)
                        && let Some(id) = roster.get_device_id(device.class)
                    {
                        world.check_occupation(id, segment);
                    }
                    continue;
                }
                Event::ReplicaCurrent { .. }
                | Event::Reconfigured(_)
                | Event::Recovered { .. }
                | Event::DetectionRequested { .. }
                | Event::SwitchCommandReady { .. } => {
                    continue;
                }
            };
            let reachable =
                ReplicaId::all().filter(|id| !world.faults.is_isolated(client_index, *id));
            if reachable.count() == MATCH_QUORUM {
                world.count_effect(Effect::AnswerWithThreeReplicas);
            }
            let Some(device) = process
                .devices
                .iter_mut()
                .find(|device| device.handle == handle)
            else {
                assert!(
                    matches!(
                        handle,
                        DeviceHandle::Sensor(_) | DeviceHandle::Controller(_)
                    ),
                    "only replaced sensors and controllers are not in devices"
                );
                continue;
            };
            while let Some((_, scheduled_at)) = device.waits.pop_front_if(|wait| wait.0 <= ticket) {
                world.check_wait(client_index, scheduled_at, device.class);
            }
        }
    }

    /// Waits are left to the liveness oracle, which also bounds those that overlap an outage.
    pub(crate) fn check_history(self, world: &mut World) {
        world.check_real_times(&self.answers);
        let options = CheckOptions {
            deadline_us: None,
            excluded_intervals: world.liveness.outages.clone(),
            // Like a restart, a stall can end a confirmation window early.
            restart_intervals: (world.restarts.iter().map(|it| it.1.clone()))
                .chain(world.liveness.iter_long_stalls())
                .collect(),
            verifier: Some(world.deployment.cluster.verifier.clone()),
            ..CheckOptions::default()
        };
        let mut header = world.deployment.create_history_header();
        for (link, change) in (world.operator.chain.iter_links()).zip(&world.operator.changes) {
            header.add_roles(link, &change.roles);
            (header.add_change(link.clone(), &change.layout)).expect("the change was applied");
        }
        let result = (self.recorder.finish(world.now))
            .and_then(|stream| History::new(header, vec![stream]))
            .and_then(|history| check_history(&history, &options))
            .expect("a history in memory is well formed");
        let (report, statistics) = (&mut world.report, &result.statistics);
        report.input_count = statistics.input_count;
        report.count_effects(Effect::GrantedBlock, statistics.granted_block_count);
        report.count_effects(
            Effect::ObstructedRequest,
            statistics.obstructed_request_count,
        );
        report.count_effects(Effect::QueuedBlock, statistics.queued_block_count);
        report.count_effects(Effect::Recall, statistics.recall_count);
        report.count_effects(Effect::StaleSerial, statistics.stale_serial_count);
        if let Some(violation) = result.violations.first() {
            world.add_violation(Check::History, violation.to_string());
        }
    }
}
