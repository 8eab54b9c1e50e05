//! Random devices that contend for a small layout, with every kind of input and mistake.

use crate::service::{Entry, Service};
use crate::switch_workload::add_switches;
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use vumara_authority::{
    BlockId, Command, ControllerPayload, Device, DispatcherId, Encoding, Layout, Parameters,
    Request, Restriction, RestrictionId, SegmentId, TrainId,
};
use vumara_layout::{BlockLabels, Border, LayoutChange, LinkDetails};
use vumara_protocol::{
    DeviceClass, DeviceId, Input, InputHeader, InputKind, encode_continued_session,
};

const TRAIN_COUNT: u32 = 4;

/// A ring of 10 blocks, with a passing loop and a siding.
fn create_layout() -> Layout {
    let blocks: &[&[(u32, u32)]] = &[
        &[(0, 1)],
        &[(1, 2), (1, 10)],
        &[(2, 3)],
        &[(10, 11)],
        &[(3, 4), (11, 4)],
        &[(4, 5)],
        &[(5, 6)],
        &[(6, 7), (6, 12)],
        &[(7, 8)],
        &[(8, 9)],
        &[(9, 0)],
        &[(12, 13)],
    ];
    Layout::from_links(blocks).unwrap()
}

/// Three separate lines between borders, one of them with a junction and a buffer stop.
fn create_area_layout() -> Layout {
    let blocks: &[&[(u32, u32)]] = &[
        &[(0, 1)],
        &[(1, 2), (1, 3)],
        &[(2, 4)],
        &[(3, 5)],
        &[(6, 7)],
        &[(7, 8)],
        &[(8, 9)],
        &[(10, 11)],
    ];
    let layout = add_line_speeds(
        &Layout::from_links(blocks).unwrap(),
        &[2, 5],
        [Some(30), None],
    );
    add_borders(&layout, &[0, 4, 6, 9, 10, 11])
}

/// Gives each of `blocks`, which have one link, `line_speeds_kmh`.
pub fn add_line_speeds(
    layout: &Layout,
    blocks: &[u32],
    line_speeds_kmh: [Option<u16>; 2],
) -> Layout {
    let mut labels = BlockLabels::default();
    labels.details.links.push(LinkDetails {
        line_speeds_kmh,
        ..LinkDetails::default()
    });
    let change = LayoutChange {
        relabeled_blocks: (blocks.iter().map(|&it| (BlockId(it), labels.clone()))).collect(),
        ..LayoutChange::default()
    };
    layout.apply_changes([&change]).unwrap()
}

pub fn add_borders(layout: &Layout, boundary_numbers: &[u32]) -> Layout {
    let create_border = |&number: &u32| {
        let (name, cluster_id) = (format!("border {number}"), [1; 16]);
        (number, Some(Border { name, cluster_id }))
    };
    let change = LayoutChange {
        borders: boundary_numbers.iter().map(create_border).collect(),
        ..LayoutChange::default()
    };
    layout.apply_changes([&change]).unwrap()
}

pub struct Workload {
    pub service: Service,
    pub random: ChaCha8Rng,
    /// The probability that an input is delayed by a batch, and that an answer is lost or delayed.
    loss_probability: f64,
    sequence: u32,
    pending_inputs: Vec<Input>,
    pending_answers: Vec<Entry>,
    last_command: Command,
    /// By train: the path and the marks of its last border request.
    last_paths: [(Vec<SegmentId>, u64); TRAIN_COUNT as usize],
}

impl Workload {
    pub fn new(seed: u64, loss_probability: f64) -> Self {
        Self::with_layout(seed, loss_probability, create_layout())
    }

    /// Its trains also send border requests, and one dispatcher is a guest.
    pub fn in_area(seed: u64, loss_probability: f64) -> Self {
        Self::with_layout(seed, loss_probability, create_area_layout())
    }

    /// The cluster controls switches. With an odd `seed`, it is an area.
    pub fn with_switches(seed: u64, loss_probability: f64) -> Self {
        let single: &[&[_]] = &[&[Some(0)], &[Some(1)]];
        let double: &[&[_]] = &[&[Some(0), None], &[Some(1), Some(1)]];
        let layout = match seed % 2 {
            0 => add_switches(&create_layout(), &[(1, single), (4, double), (7, single)]),
            _ => add_switches(&create_area_layout(), &[(1, double), (6, &[&[Some(1)]])]),
        };
        Self::with_layout(seed, loss_probability, layout)
    }

    fn with_layout(seed: u64, loss_probability: f64, layout: Layout) -> Self {
        let parameters = Parameters {
            report_interval_ms: 200,
            report_max_age_ms: 4_000,
            permission_lifetime_ms: 200,
            removal_wait_ms: 400,
            max_batch_step_ms: 100,
            confirmation_window_ms: 400,
            max_restrictions_per_dispatcher: 2,
            max_proposals_per_dispatcher: 2,
            ..Parameters::default()
        };
        let mut service = Service::new(layout, parameters, TRAIN_COUNT, seed);
        service.options.deadline_us = None;
        Self {
            service,
            random: ChaCha8Rng::seed_from_u64(seed),
            loss_probability,
            sequence: 0,
            pending_inputs: Vec::new(),
            pending_answers: Vec::new(),
            last_paths: Default::default(),
            last_command: Command::Lift {
                id: RestrictionId(0),
            },
        }
    }

    /// Forgets the log and everything in flight.
    pub fn restart_recording(&mut self) {
        self.service.header.starts_at_genesis = false;
        self.service.entries.clear();
        self.pending_inputs.clear();
        self.pending_answers.clear();
    }

    /// Tries to change the parameters to random ones. Returns whether the cluster applied them.
    pub fn change_parameters(&mut self) -> bool {
        let mut choose = |values: &[u64]| *values.choose(&mut self.random).unwrap();
        let parameters = Parameters {
            report_max_age_ms: choose(&[4_000, 9_000]),
            report_interval_ms: choose(&[200, 3_000]),
            permission_lifetime_ms: choose(&[100, 200, 900]),
            removal_wait_ms: choose(&[1_000, 4_000]),
            confirmation_window_ms: choose(&[50, 400, 5_000]),
            max_restrictions_per_dispatcher: choose(&[1, 2, 3]) as u32,
            max_proposals_per_dispatcher: choose(&[1, 2, 3]) as u32,
            ..self.service.header.parameters
        };
        self.sequence += 1;
        self.service.change_parameters(parameters, self.sequence)
    }

    /// Returns a number below `count`, and rarely `count` itself.
    pub fn choose_id(&mut self, count: u32) -> u32 {
        match self.random.random_bool(0.02) {
            true => count,
            false => self.random.random_range(0..count),
        }
    }

    fn create_request(&mut self, held: &[SegmentId]) -> Request {
        let layout = self.service.header.layout.clone();
        let start = self.random.random_range(0..held.len().clamp(1, 3));
        let end = (held.len() + self.random.random_range(0..3)).saturating_sub(1);
        let mut path = held[start..end.min(held.len()).max(start)].to_vec();
        if self.random.random_bool(0.1) {
            path = path
                .iter()
                .rev()
                .map(|it| layout.segment_reverse(*it))
                .collect();
        }
        if path.is_empty() {
            let any_segment = layout.segments().choose(&mut self.random);
            path.extend(held.first().copied().or(any_segment));
        }
        for _ in 0..self
            .random
            .random_range(0..if held.is_empty() { 2 } else { 5 })
        {
            path.extend(
                layout
                    .successors(path[path.len() - 1])
                    .choose(&mut self.random),
            );
        }
        match self.random.random_range(0..40) {
            0 => path.clear(),
            1 | 2 => {
                let index = self.random.random_range(0..path.len());
                path[index] = SegmentId(self.random.random_range(0..layout.segment_count() + 4));
            }
            _ => {}
        }
        let marks = self.random.random::<u64>() | self.random.random::<u64>();
        match held.is_empty() != self.random.random_bool(0.03) {
            true => Request::Register { path },
            false => Request::Move { path, marks },
        }
    }

    /// Often repeats the last path, so that tickets last, and may return to the area at any border.
    fn create_border_request(&mut self, train: usize, held: &[SegmentId]) -> Request {
        let layout = self.service.header.layout.clone();
        let is_entering =
            |it: &SegmentId| layout.boundary_border(layout.segment_entry(*it)).is_some();
        let request = self.create_request(held);
        let mut path = request.get_path().to_vec();
        match self.random.random_range(0..10) {
            0 | 1 => return request,
            2..6 => {
                if held.is_empty() && !path.is_empty() || self.random.random_bool(0.1) {
                    path = Vec::from_iter(
                        layout
                            .segments()
                            .filter(is_entering)
                            .choose(&mut self.random),
                    );
                }
                while let Some(&last) = path.last().filter(|it| layout.contains_segment(**it))
                    && self.random.random_bool(0.5)
                {
                    let next = layout.successors(last).choose(&mut self.random);
                    path.extend(next.or_else(|| {
                        layout
                            .segments()
                            .filter(is_entering)
                            .choose(&mut self.random)
                    }));
                }
                self.last_paths[train] = (path, self.random.random());
            }
            _ => {}
        }
        let (path, marks) = self.last_paths[train].clone();
        match self.random.random_range(0..28) {
            24 => return Request::Deregister,
            25.. => {
                let (path, unused) = held.split_at(self.random.random_range(0..=held.len()));
                return Request::Release {
                    path: path.to_vec(),
                    unused: unused.to_vec(),
                };
            }
            _ => {}
        }
        match self.random.random_range(0..12) {
            0..4 => Request::Enter { path, marks },
            4..9 => Request::Claim { path, marks },
            9 | 10 => Request::Wait { path, marks },
            _ => Request::Register { path },
        }
    }

    fn create_passage(
        &mut self,
        train: TrainId,
        mut blocks: Vec<BlockId>,
        held_paths: &[Vec<SegmentId>],
    ) -> Command {
        let closure = RestrictionId(self.choose_id(5));
        let giver =
            Some(TrainId(self.choose_id(TRAIN_COUNT))).filter(|_| self.random.random_bool(0.4));
        let layout = &self.service.header.layout;
        match giver.map(|giver| held_paths.get(giver.0 as usize)) {
            Some(Some(path)) if self.random.random_bool(0.9) => {
                blocks = path.iter().map(|it| layout.segment_block(*it)).collect();
                blocks.sort();
            }
            None if self.random.random() => {
                blocks = (0..layout.block_count())
                    .map(BlockId)
                    .filter(|_| self.random.random())
                    .collect();
            }
            _ => {}
        }
        Command::PermitPassage {
            train,
            blocks,
            speed_kmh: 10 + 11 * self.choose_id(3) as u16,
            closure: self.random.random_bool(0.3).then_some(closure),
            giver,
        }
    }

    fn create_command(&mut self, held_paths: &[Vec<SegmentId>]) -> Command {
        let block_count = self.service.header.roster.sensor_count;
        let (id, train) = (
            RestrictionId(self.choose_id(5)),
            TrainId(self.choose_id(TRAIN_COUNT)),
        );
        let block = BlockId(self.choose_id(block_count));
        let mut blocks = vec![block];
        if self.random.random_bool(0.3) {
            blocks.push(BlockId(self.choose_id(block_count)));
            blocks.sort();
        }
        let speed_kmh = self.choose_id(4) as u16 * 20;
        let text = ["", "a", "é", "\n"][self.choose_id(3) as usize].to_owned();
        let impose = |restriction| Command::Impose { id, restriction };
        let devices = [
            Device::Sensor(block),
            Device::Train(train),
            Device::Dispatcher(DispatcherId(id.0)),
        ];
        let has_switches = !self.service.header.controllers.is_empty();
        self.last_command = match self.random.random_range(0..84) {
            10..=12 | 29..=34 | 37..=44 if has_switches => self.create_switch_command(block),
            0 | 1 => impose(Restriction::Closure { blocks }),
            2 => impose(Restriction::StopBlocks { blocks }),
            3 => impose(Restriction::SpeedLimit { blocks, speed_kmh }),
            4 => impose(Restriction::StopTrain { train }),
            5 => impose(Restriction::StopAll),
            6..=9 => Command::Lift { id },
            10..=15 => Command::PermitOnSight { train, blocks },
            16 => match self.random.random_range(0..3) {
                0 => Command::WithdrawOnSight { train },
                1 => Command::WithdrawPermit { train },
                _ => Command::WithdrawPassages { train },
            },
            17 => Command::BeginRemoval { train },
            18..=20 => Command::CompleteRemoval { train },
            21..=23 => Command::ReinstateTrain { train },
            24 => Command::RevokeKeys {
                device: *devices.choose(&mut self.random).unwrap(),
            },
            25 => Command::ListRestrictions { first_id: id },
            26 => Command::ShowRestriction { id },
            27 => Command::ShowTrain { train },
            28 => Command::ShowBlock { block },
            29..=36 => self.create_passage(train, blocks, held_paths),
            37 | 38 => Command::NameTrain { train, name: text },
            39 => Command::ImposeWithReason {
                id,
                restriction: Restriction::Closure { blocks },
                reason: text,
            },
            40 => Command::ListReasons { first_id: id },
            41 => Command::ListTrains { first_train: train },
            42 | 43 => Command::ListPassages { train },
            44 => Command::ListProposals {
                first_index: id.0 / 4,
            },
            45 | 46 => Command::ListRestrictionDetails { first_id: id },
            47 | 48 => Command::ShowTrainDetails { train },
            49 => Command::ShowTrainHolding { train },
            50..=53 => Command::Yield {
                train,
                block,
                leader: Some(TrainId(self.choose_id(TRAIN_COUNT))).filter(|_| self.random.random()),
            },
            54 => Command::WithdrawYield { train },
            _ => self.last_command.clone(),
        };
        self.add_serial(self.last_command.clone())
    }

    /// Gives half of the commands that can have a serial one, which is usually the right one.
    fn add_serial(&mut self, command: Command) -> Command {
        let snapshot = self.service.machine.export_snapshot().unwrap();
        let find_restriction = |id| {
            snapshot
                .restrictions
                .iter()
                .find(|it| it.id == id)
                .map(|it| it.creation)
        };
        let creation = match command {
            _ if self.random.random() => return command,
            Command::Lift { id } => find_restriction(id),
            Command::PermitPassage {
                closure: Some(id), ..
            } => find_restriction(id),
            Command::PermitPassage { .. } if self.random.random_bool(0.1) => None,
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => snapshot
                .removals
                .iter()
                .find(|it| it.train == train)
                .map(|it| it.creation),
            _ => return command,
        };
        let mut serial = creation.unwrap_or_default().serial;
        serial.number ^= u64::from(self.random.random_bool(0.15));
        serial.epoch ^= u32::from(self.random.random_bool(0.05));
        command.with_serial(serial)
    }

    fn choose_reference_height(&mut self, is_report: bool) -> u64 {
        // A height above the newest is premature in a report. An old one is honest in a request.
        match (self.random.random_range(0..20), is_report) {
            (0, true) => u64::MAX - 1,
            (0, false) => self.service.find_height(0) + self.random.random_range(0..3),
            (1..4, _) => self
                .service
                .find_height(self.random.random_range(0..800_000)),
            (_, true) => self.service.find_height(0),
            (_, false) => self.service.find_height(700_000),
        }
    }

    fn create_input(&mut self, device: DeviceId, held_paths: &[Vec<SegmentId>]) -> Input {
        let (generation, session) = self.service.machine.get_session(device).unwrap();
        let roster = self.service.header.roster;
        let is_sensor = matches!(roster.classify_device(device), Some(DeviceClass::Sensor(_)));
        let reference_height = self.choose_reference_height(is_sensor);
        self.sequence += 1;
        let mut header = InputHeader {
            device,
            generation,
            session,
            sequence: self.sequence,
            reference_height,
            ..InputHeader::default()
        };
        let mut payload = Vec::new();
        match self.service.header.roster.classify_device(device).unwrap() {
            _ if session == 0 || self.random.random_bool(0.04) => {
                (header.sequence, header.reference_height) = (0, self.random.random());
                header.session = session.saturating_sub(self.random.random_bool(0.3).into());
                header.generation = generation.saturating_sub(self.random.random_bool(0.2).into());
                if matches!(roster.classify_device(device), Some(DeviceClass::Train(_)))
                    && self.random.random_bool(0.3)
                {
                    let continued = session.saturating_sub(self.random.random_bool(0.3).into());
                    header.reference_height = encode_continued_session(generation, continued);
                }
                if self.random.random_bool(0.9) {
                    return self.service.create_open(header);
                }
            }
            DeviceClass::Sensor(_) => {
                header.kind = InputKind::Report;
                header.value = *[0, 0, 0, 4, 0, 7, 1, 5, 2]
                    .choose(&mut self.random)
                    .unwrap();
            }
            DeviceClass::Train(index) => {
                header.kind = InputKind::Request;
                let held = &held_paths[index as usize];
                let border_count = self.service.header.layout.borders().len();
                payload = match border_count {
                    0 => self.create_request(held).encode(),
                    _ => self.create_border_request(index as usize, held).encode(),
                };
            }
            DeviceClass::Dispatcher(index)
                if let Some(&(_, block)) =
                    (self.service.header.controllers.iter()).find(|it| it.0.0 == index) =>
            {
                header.kind = InputKind::Request;
                let observation_height = self.choose_reference_height(true);
                let report = self.create_switch_report(block);
                payload = ControllerPayload {
                    observation_height,
                    report,
                }
                .encode();
            }
            DeviceClass::Dispatcher(_) => {
                header.kind = InputKind::Command;
                payload = self.create_command(held_paths).encode();
            }
        }
        Input::new(header, &payload)
    }

    pub fn run_batches(&mut self, batch_count: u32) {
        let roster = self.service.header.roster;
        for _ in 0..batch_count {
            self.service.now_us += [0, 10_000, 50_000, 150_000]
                .choose(&mut self.random)
                .unwrap();
            let trains = self.service.machine.export_snapshot().unwrap().trains;
            let held_paths: Vec<_> = trains.into_iter().map(|train| train.path).collect();
            for device in 0..roster.device_count() {
                if self.random.random_bool(if device < roster.sensor_count {
                    0.25
                } else {
                    0.5
                }) {
                    let input = self.create_input(DeviceId(device), &held_paths);
                    self.service.log_entry(Entry::Input(input.clone()));
                    self.pending_inputs.push(input);
                }
            }
            let (random, probability) = (&mut self.random, self.loss_probability);
            self.pending_inputs.shuffle(random);
            // Some inputs stay pending after they were ordered, as resent ones do.
            let mut inputs = Vec::new();
            self.pending_inputs.retain(|input| {
                let is_ordered = !random.random_bool(probability);
                inputs.extend(is_ordered.then(|| input.clone()));
                !is_ordered || random.random_bool(probability / 2.0)
            });
            let mut answers = self.service.execute_batch(inputs);
            answers.retain(|_| !random.random_bool(probability));
            self.pending_answers.extend(answers);
            let arrivals = self
                .pending_answers
                .extract_if(.., |_| !random.random_bool(probability));
            arrivals.for_each(|answer| self.service.log_entry(answer));
        }
    }
}
