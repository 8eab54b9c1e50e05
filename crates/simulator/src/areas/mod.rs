//! A network of areas with the production `NetworkClient`, and disaster recoveries that its devices
//! adopt. Each epoch of each area is a [`crate::Simulation`] without clients, with all its checks.

mod area;
mod line;
mod oracle;
mod process;
mod radio;
mod record;
mod schedule;
mod switches;
mod train;
mod upgrade;

use crate::device_links::DeviceLinks;
use crate::device_network::{Segment, Socket};
use crate::operator::ChangeStep;
use crate::railway::{REPORT_INTERVAL_MS, TRAIN_COUNT};
use crate::schedule::Conditions;
use crate::switches::{Controller, Switches, TaskId};
use crate::{Check, Effect, MILLISECOND, Micros, Random, Report, SwitchConfig};
use area::Area;
use line::{AREA_BLOCK_COUNT, SWITCH_BLOCKS, create_network, get_area};
use oracle::TrainStop;
use process::{DeviceProcess, Route, StoredFiles, Transmission, derive_keys};
pub use radio::Radio;
use rand::RngExt;
pub(crate) use schedule::run_schedule;
pub use schedule::{AREA_UPGRADE_SEED_OFFSET, run_radio_seed};
use train::Train;
use vumara_authority::{Command, CommandRefusal, CommandReply, Encoding, SensorState};
use vumara_client::{DeviceHandle, DispatcherHandle, Endpoint, Event, SensorHandle, Ticket};
use vumara_layout::{AreaId, Network};
use vumara_protocol::{DeviceClass, ReplicaMask};

/// The clusters run for this long between two turns of the devices.
const STEP_US: Micros = MILLISECOND;
/// How often unanswered calls are checked.
const CHECK_INTERVAL_US: Micros = 20 * MILLISECOND;
/// Neighbouring sensors have different processes, so that they can be in different epochs.
const GATEWAY_COUNT: usize = 2;
/// The trains' processes come first, then the gateways, and then that of all dispatchers.
const FIRST_GATEWAY_INDEX: usize = TRAIN_COUNT as usize;
const CONSOLE_INDEX: usize = FIRST_GATEWAY_INDEX + GATEWAY_COUNT;

struct Sensor {
    handle: SensorHandle,
    due_at: Micros,
}

/// The two dispatchers of one area. They repeat `command` until it has taken effect.
struct Console {
    handles: [DispatcherHandle; 2],
    command: Option<Command>,
    /// The unanswered commands that are for the staff's tasks.
    work_tickets: Vec<(DispatcherHandle, Ticket, TaskId)>,
    /// Those that are for the steps of a change.
    change_tickets: Vec<(DeviceHandle, Ticket, ChangeStep)>,
}

struct Railway {
    now: Micros,
    random: Random,
    network: Network,
    areas: Vec<Area>,
    processes: Vec<DeviceProcess>,
    trains: Vec<Train>,
    /// By position.
    sensors: Vec<Sensor>,
    /// By area.
    consoles: Vec<Console>,
    switches: Switches,
    controllers: Vec<Controller>,
    radios: Option<(Radio, DeviceLinks<Route>)>,
    stop: Option<TrainStop>,
    report: Report,
}

fn get_gateway_index(position: u32) -> usize {
    FIRST_GATEWAY_INDEX + position as usize % GATEWAY_COUNT
}

impl Railway {
    fn start(
        seed: u64,
        area_count: u32,
        switches: Option<SwitchConfig>,
        upgraded_area: Option<AreaId>,
        mut random: Random,
    ) -> Self {
        let cluster_ids: Vec<_> = (0..area_count).map(|_| random.random()).collect();
        let switch_blocks = switches.map_or(&[][..], |_| &SWITCH_BLOCKS);
        let network = create_network(&cluster_ids, switch_blocks);
        let areas: Vec<_> = (network.area_ids().zip(network.areas()))
            .map(|(id, it)| {
                let tick_interval_us = match upgraded_area == Some(id) {
                    true => upgrade::TICK_INTERVAL_US,
                    false => area::TICK_INTERVAL_US,
                };
                Area::start(
                    it,
                    switches,
                    tick_interval_us,
                    Conditions::from_seed(seed),
                    &mut random,
                )
            })
            .collect();
        let mut processes: Vec<_> = (0..=CONSOLE_INDEX)
            .map(|_| DeviceProcess::start(0, &network, &areas, StoredFiles::default(), &mut random))
            .collect();
        let (mut sensors, mut consoles) = (Vec::new(), Vec::new());
        for (id, area) in network.area_ids().zip(&areas) {
            let groups: Vec<_> = (processes[FIRST_GATEWAY_INDEX..].iter_mut())
                .map(|it| {
                    it.client
                        .get_area_client_mut(id)
                        .add_group(ReplicaMask::ALL)
                })
                .collect();
            for block in 0..AREA_BLOCK_COUNT {
                let index = get_gateway_index(sensors.len() as u32);
                let keys = derive_keys(area, DeviceClass::Sensor(block));
                let client = processes[index].client.get_area_client_mut(id);
                let handle = client.add_sensor(groups[index - FIRST_GATEWAY_INDEX], keys);
                sensors.push(Sensor {
                    handle: handle.expect("each device is added once"),
                    due_at: 0,
                });
            }
            let client = processes[CONSOLE_INDEX].client.get_area_client_mut(id);
            let add_dispatcher = |index| {
                let keys = derive_keys(area, DeviceClass::Dispatcher(index));
                (client.add_dispatcher(groups[GATEWAY_COUNT], keys))
                    .expect("each device is added once")
            };
            consoles.push(Console {
                handles: [0, 1].map(add_dispatcher),
                command: None,
                work_tickets: Vec::new(),
                change_tickets: Vec::new(),
            });
        }
        let trains = (0..TRAIN_COUNT).map(|index| {
            Train::open_sessions(index, 0, &mut processes[index as usize], &areas);
            Train::new((2 * index + 1) * area_count * AREA_BLOCK_COUNT / (2 * TRAIN_COUNT))
        });
        let switch_positions = (0..area_count * AREA_BLOCK_COUNT)
            .filter(|position| switch_blocks.contains(&(position % AREA_BLOCK_COUNT)));
        let parameters = areas[0].epochs[0].get_deployment().configuration.parameters;
        let mut railway = Self {
            now: 0,
            switches: Switches::new(seed, switches, parameters, switch_positions),
            controllers: Vec::new(),
            trains: trains.collect(),
            random,
            network,
            areas,
            processes,
            sensors,
            consoles,
            radios: None,
            stop: None,
            report: Report::new(seed),
        };
        railway.add_controllers();
        railway
    }

    /// The train's process forgets everything but its files.
    fn restart_train(&mut self, index: usize) {
        tracing::info!(time_us = self.now, train = index, "restart");
        self.finish_streams(index);
        if let Some((_, links)) = &mut self.radios {
            links.end_process(self.now, index);
        }
        let old = &mut self.processes[index];
        let (files, outdated_areas) = (std::mem::take(&mut old.files), old.outdated_areas.clone());
        self.report.count_effects(Effect::DeviceRestart, 1);
        (self.report).count_effects(Effect::RestoredStop, files.stops.len() as u64);
        *old = DeviceProcess::start(
            self.now,
            &self.network,
            &self.areas,
            files,
            &mut self.random,
        );
        old.outdated_areas = outdated_areas;
        Train::open_sessions(index as u32, self.now, old, &self.areas);
    }

    /// Runs until `condition` holds, or for `timeout_us`. Returns whether it holds.
    fn run_until(&mut self, timeout_us: Micros, condition: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + timeout_us;
        while !condition(self) {
            if self.now >= end || !self.report.violations.is_empty() {
                return false;
            }
            self.run_step();
        }
        true
    }

    fn run_for(&mut self, duration_us: Micros) {
        self.run_until(duration_us, |_| false);
    }

    fn run_step(&mut self) {
        self.now += STEP_US;
        let mut is_due = [false; CONSOLE_INDEX + 1];
        let sent = self.run_clusters();
        for (Route { socket, .. }, segment) in self.run_radios(sent) {
            if let Some(index) = self.find_process(socket) {
                self.processes[index].handle_segment(
                    self.now,
                    &self.areas,
                    socket.connection,
                    segment,
                );
                is_due[index] = true;
            }
        }
        (0..self.trains.len()).for_each(|index| self.run_train(index));
        self.run_sensors();
        self.run_consoles();
        self.run_switches();
        for (index, is_due) in is_due.into_iter().enumerate() {
            let client = &mut self.processes[index].client;
            if is_due || client.next_deadline().is_some_and(|time| time <= self.now) {
                client.handle_timeout(self.now);
            }
            self.handle_events(index);
            for transmission in self.processes[index].perform_actions(self.now, &mut self.areas) {
                self.send_to_replica(index, transmission);
            }
        }
        self.check_waits();
        self.check_permissions();
        self.check_switches();
    }

    /// Returns the index of the process that has `socket`, unless it has ended.
    fn find_process(&self, socket: Socket) -> Option<usize> {
        (self.processes.iter()).position(|it| it.incarnation == socket.incarnation)
    }

    /// Returns the segments that arrive at devices or their radios during the step.
    fn run_clusters(&mut self) -> Vec<Transmission> {
        let mut segments = Vec::new();
        for (area_index, area) in self.areas.iter_mut().enumerate() {
            for (number, epoch) in area.epochs.iter_mut().enumerate() {
                let _span = tracing::info_span!("", area_index, epoch = number).entered();
                epoch.scheduler.advance_time(STEP_US);
                let world = &mut epoch.scheduler.simulation.world;
                for mailbox in &mut world.device_network.client_mailboxes {
                    while let Some((socket, mut segment)) = mailbox.pop_arrived(self.now) {
                        if let (Some(lie), Segment::Bytes(bytes)) = (&epoch.lie, &mut segment)
                            && world.config.faulty.contains(socket.connection.replica)
                        {
                            lie.rewrite_frames(&std::mem::take(bytes), bytes);
                        }
                        let (area, epoch) = (AreaId(area_index as u32), number);
                        segments.push((
                            Route {
                                area,
                                epoch,
                                socket,
                            },
                            segment,
                        ));
                    }
                }
            }
        }
        segments
    }

    fn run_train(&mut self, index: usize) {
        let (train, process) = (&mut self.trains[index], &mut self.processes[index]);
        if train.due_at > self.now {
            return;
        }
        let _span = tracing::info_span!("", train = index).entered();
        if let Some(position) = train.advance(self.now, process) {
            self.sensors[position as usize].due_at = self.now;
            if let [rear, front] = train.positions[..] {
                let area = get_area(front);
                let is_ended =
                    self.areas[area.index()].is_recovered() && process.get_epoch(area) == 0;
                self.report.count_effects(Effect::TrainMovement, 1);
                (self.switches).count_entry(self.now, front, &mut self.report);
                (self.report)
                    .count_effects(Effect::BorderCrossing, (get_area(rear) != area).into());
                (self.report).count_effects(Effect::MovementInEndedEpoch, is_ended.into());
            }
        }
        train.send_request(
            self.now,
            process,
            self.sensors.len() as u32,
            &mut self.switches,
            &mut self.random,
        );
        if let Some((radio, _)) = self.radios {
            train.due_at = self.now + radio.request_period_us;
        }
    }

    fn run_sensors(&mut self) {
        for (position, sensor) in (0..)
            .zip(&mut self.sensors)
            .filter(|it| it.1.due_at <= self.now)
        {
            let state = match self
                .trains
                .iter()
                .any(|it| it.positions.contains(&position))
            {
                true => SensorState::Occupied,
                false => SensorState::Clear,
            };
            let (process, area) = (
                &mut self.processes[get_gateway_index(position)],
                get_area(position),
            );
            let client = process.client.get_area_client_mut(area);
            let ticket = client.report_state(self.now, sensor.handle, state);
            process.records[area.index()].add_wait(
                self.now,
                DeviceHandle::Sensor(sensor.handle),
                ticket,
            );
            sensor.due_at = self.now + REPORT_INTERVAL_MS * MILLISECOND;
        }
    }

    fn run_consoles(&mut self) {
        for area in (0..self.areas.len() as u32).map(AreaId) {
            self.send_change_commands(area);
            let (console, process) = (
                &self.consoles[area.index()],
                &mut self.processes[CONSOLE_INDEX],
            );
            let client = process.client.get_area_client_mut(area);
            for handle in console.handles {
                if let Some(command) = &console.command
                    && !client.has_pending_command(handle)
                {
                    let ticket = (client.send_command(self.now, handle, command))
                        .expect("no command is outstanding");
                    process.records[area.index()].add_wait(
                        self.now,
                        DeviceHandle::Dispatcher(handle),
                        ticket,
                    );
                }
            }
        }
    }

    fn handle_events(&mut self, index: usize) {
        while let Some(event) = self.processes[index].client.poll_event() {
            let area = event.area;
            self.record_event(index, area, &event.event);
            self.handle_controller_event(index, area, &event.event);
            match event.event {
                Event::Sent { .. } => self.report.input_count += 1,
                Event::Recovered { epoch } => self.handle_adoption(index, area, epoch),
                Event::ObservationRequested { sensor } => {
                    for (position, it) in (0..).zip(&mut self.sensors) {
                        if (get_gateway_index(position), get_area(position), it.handle)
                            == (index, area, sensor)
                        {
                            it.due_at = self.now;
                        }
                    }
                }
                Event::Answered {
                    device,
                    ticket,
                    certificate,
                    ..
                } if index == CONSOLE_INDEX => {
                    let reply = CommandReply::decode(&certificate.answer.decision);
                    tracing::debug!(time_us = self.now, ?area, ?reply);
                    let console = &mut self.consoles[area.index()];
                    let mut change_tickets = console.change_tickets.iter();
                    if let Some(index) =
                        change_tickets.position(|it| (it.0, it.1) == (device, ticket))
                    {
                        let step = console.change_tickets.swap_remove(index).2;
                        let world = &mut self.areas[area.index()]
                            .get_newest_scheduler()
                            .simulation
                            .world;
                        world.operator.apply_answer(step, &certificate);
                        continue;
                    }
                    match (console.take_task(device, ticket), reply) {
                        (None, reply) => console.handle_reply(reply.ok()),
                        (Some(task_id), Ok(reply)) => (self.switches).apply_work_reply(
                            self.now,
                            task_id,
                            &reply,
                            &mut self.report,
                        ),
                        (Some(_), Err(_)) => {}
                    }
                }
                Event::Answered { .. } if event.train.is_some() => {
                    let DeviceProcess { client, files, .. } = &mut self.processes[index];
                    (files.sessions).insert(area, client.get_last_session(train::HANDLE, area));
                    let reply = client.get_train_reply(train::HANDLE, area);
                    tracing::debug!(time_us = self.now, train = index, ?area, ?reply);
                }
                _ => {}
            }
        }
        if index < self.trains.len() {
            let process = &mut self.processes[index];
            for area in self.network.area_ids() {
                match process
                    .client
                    .get_planner(train::HANDLE)
                    .find_stop_to_store(area)
                {
                    Some(true) => _ = process.files.stops.insert(area),
                    Some(false) => _ = process.files.stops.remove(&area),
                    None => {}
                }
            }
        }
    }

    fn handle_adoption(&mut self, index: usize, area: AreaId, epoch: u32) {
        tracing::info!(
            time_us = self.now,
            process_index = index,
            ?area,
            epoch,
            "adoption"
        );
        self.report.count_effects(Effect::AdoptedEpoch, 1);
        self.processes[index].store_manifests(area);
        if epoch as usize >= self.areas[area.index()].epochs.len() {
            let message = format!("process_index={index} adopts epoch={epoch} of {area:?}");
            self.report
                .add_violation(self.now, Check::Adoption, message);
        }
    }

    fn finish(mut self) -> Report {
        (0..self.processes.len()).for_each(|index| self.finish_streams(index));
        self.areas.iter_mut().for_each(Area::check_history);
        for epoch in self.areas.into_iter().flat_map(|area| area.epochs) {
            let mut simulation = epoch.scheduler.simulation;
            simulation.review_replicas();
            self.report.add_cluster_report(simulation.world.report);
        }
        self.report.duration_us = self.now;
        self.report
    }
}

impl Console {
    /// Returns the staff's task that the command of `device` with `ticket` was for, if any.
    fn take_task(&mut self, device: DeviceHandle, ticket: Ticket) -> Option<TaskId> {
        let index = (self.work_tickets.iter())
            .position(|it| (DeviceHandle::Dispatcher(it.0), it.1) == (device, ticket))?;
        Some(self.work_tickets.swap_remove(index).2)
    }

    fn handle_reply(&mut self, reply: Option<CommandReply>) {
        use CommandReply::{Applied, Imposed, Refused};
        if let (Some(Command::Impose { .. }), Some(Imposed(_)))
        | (
            Some(Command::Lift { .. }),
            Some(Applied | Refused(CommandRefusal::UnknownRestriction)),
        ) = (&self.command, reply)
        {
            self.command = None;
        }
    }
}
