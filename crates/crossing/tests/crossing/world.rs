//! Areas, sensors and trains' clients. A step is one round: an input and its reply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vumara_authority::*;
use vumara_conformance::fixture::{add_borders, add_details};
use vumara_crossing::{AreaPermission, Planner};
use vumara_layout::{AreaId, BlockDetails, LinkDetails, NetworkSegment, Switch};

pub const STEP_MS: u64 = 50;
pub const LIFETIME_MS: u64 = 20_000;

/// A block with its area and its links between the boundaries of the whole network.
pub type Block = (u32, Vec<(u32, u32)>);

pub struct Area {
    authority: Box<dyn Authority>,
    monitor: SafetyMonitor,
    configuration: Configuration,
    /// The network's index of each block.
    blocks: Vec<usize>,
    /// It neither executes nor answers before this time.
    pub dead_until_ms: u64,
    /// It executes a request only this long after it was sent.
    pub latency_ms: u64,
    reported_states: Vec<SensorState>,
    has_released: bool,
}

/// One train's client of one area.
#[derive(Clone, Default)]
pub struct Session {
    /// `None` is an open.
    unsent: Option<Option<Request>>,
    /// For how long `unsent` has waited.
    age_ms: u64,
    /// The request that follows the open.
    deferred: Option<Request>,
    unread: Option<TrainReply>,
    last_request: Option<Request>,
    is_notified: bool,
    pub reply: Option<TrainReply>,
    lapses_at_ms: u64,
}

pub struct Train {
    pub planner: Planner,
    pub sessions: Vec<Session>,
    pub occupied: Vec<NetworkSegment>,
    requested_at_ms: u64,
    pub request_count: u64,
}

pub struct World {
    pub time_ms: u64,
    pub areas: Vec<Area>,
    pub trains: Vec<Train>,
    pub refusal_count: u64,
    /// By the entry and the exit boundary.
    segments: BTreeMap<(u32, u32), NetworkSegment>,
    block_indexes: BTreeMap<NetworkSegment, usize>,
}

impl Train {
    fn send_requests(&mut self, requests: Vec<(AreaId, Request)>) {
        for (area, request) in requests {
            let session = &mut self.sessions[area.index()];
            (session.last_request, session.age_ms) = (Some(request.clone()), 0);
            match session.unsent {
                Some(None) if session.reply.is_some() => session.deferred = Some(request),
                _ => (session.unsent, session.unread) = (Some(Some(request)), None),
            }
            self.request_count += 1;
        }
    }
}

impl World {
    pub fn new(blocks: &[Block], train_count: u32) -> Self {
        let mut world = Self {
            time_ms: 100_000,
            areas: Vec::new(),
            trains: Vec::new(),
            refusal_count: 0,
            segments: BTreeMap::new(),
            block_indexes: BTreeMap::new(),
        };
        for area in 0..=blocks.iter().map(|block| block.0).max().unwrap() {
            world.add_area(blocks, area, train_count);
        }
        world.trains = (0..train_count).map(|_| world.create_train()).collect();
        world
    }

    fn add_area(&mut self, blocks: &[Block], area: u32, train_count: u32) {
        let list_boundaries = |is_own: bool| {
            let blocks = blocks.iter().filter(|it| (it.0 == area) == is_own);
            BTreeSet::from_iter(blocks.flat_map(|it| &it.1).flat_map(|it| [it.0, it.1]))
        };
        let own_boundaries = list_boundaries(true);
        let get_number = |boundary: &u32| own_boundaries.range(..boundary).count() as u32;
        let own_blocks = Vec::from_iter((0..blocks.len()).filter(|&it| blocks[it].0 == area));
        let links = Vec::from_iter(own_blocks.iter().map(|&index| {
            Vec::from_iter(
                (blocks[index].1.iter()).map(|it| (get_number(&it.0), get_number(&it.1))),
            )
        }));
        let layout = Layout::from_links(&Vec::from_iter(links.iter().map(Vec::as_slice))).unwrap();
        let borders = Vec::from_iter(
            (&own_boundaries & &list_boundaries(false))
                .iter()
                .map(get_number),
        );
        let layout = add_borders(&layout, &borders);
        for (block, &index) in layout.blocks().zip(&own_blocks) {
            let ends = (blocks[index].1.iter()).flat_map(|&(from, to)| [(from, to), (to, from)]);
            for (ends, segment) in ends.zip(layout.block_segments(block)) {
                self.segments.insert(ends, (AreaId(area), segment).into());
                self.block_indexes.insert(self.segments[&ends], index);
            }
        }
        let configuration = Configuration {
            layout: Arc::new(layout),
            parameters: Parameters {
                removal_wait_ms: LIFETIME_MS + 1_000,
                ..Parameters::default()
            },
            train_count,
            dispatcher_count: 2,
            guest_dispatchers: Vec::new(),
            controls_switches: false,
            controllers: Default::default(),
        };
        let genesis = Snapshot::genesis(&configuration);
        self.areas.push(Area {
            authority: vumara_conformance::model::restore(&configuration, &genesis),
            monitor: SafetyMonitor::restore(&configuration, &genesis),
            configuration,
            blocks: own_blocks,
            dead_until_ms: 0,
            latency_ms: 0,
            reported_states: Vec::new(),
            has_released: false,
        });
    }

    fn create_train(&self) -> Train {
        let opening = Session {
            unsent: Some(None),
            ..Session::default()
        };
        let areas = (0..)
            .zip(&self.areas)
            .map(|(index, it)| vumara_layout::Area {
                name: format!("area-{index}"),
                cluster_id: [index; 16],
                layout: it.configuration.layout.clone(),
            });
        Train {
            planner: Planner::new(&Vec::from_iter(areas)),
            sessions: vec![opening; self.areas.len()],
            occupied: Vec::new(),
            requested_at_ms: 0,
            request_count: 0,
        }
    }

    pub fn restart_train(&mut self, train: usize) {
        let new = self.create_train();
        let old = std::mem::replace(&mut self.trains[train], new);
        self.trains[train].occupied = old.occupied;
    }

    /// Returns the path through `boundaries`.
    pub fn build_path(&self, boundaries: impl IntoIterator<Item = u32>) -> Vec<NetworkSegment> {
        let boundaries = Vec::from_iter(boundaries);
        (boundaries
            .windows(2)
            .map(|it| self.segments[&(it[0], it[1])]))
        .collect()
    }

    pub fn get_block_index(&self, segment: NetworkSegment) -> usize {
        self.block_indexes[&segment]
    }

    pub fn register(&mut self, train: usize, path: &[NetworkSegment]) {
        self.trains[train].occupied = path.to_vec();
        self.run_steps(2);
        let train = &mut self.trains[train];
        train.requested_at_ms = self.time_ms;
        let requests = train.planner.plan_registration(1000 * self.time_ms, path);
        train.send_requests(requests);
        self.run_steps(2);
    }

    pub fn send_move(&mut self, train: usize, path: &[NetworkSegment], marks: u64) {
        let train = &mut self.trains[train];
        train.requested_at_ms = self.time_ms;
        let requests = train.planner.plan_move(1000 * self.time_ms, path, marks);
        train.send_requests(requests);
    }

    /// Executes `request` without the planner's knowledge, as an earlier process or a repetition does.
    pub fn inject_request(&mut self, train: u32, area: usize, request: &Request) {
        let (area, train) = (&mut self.areas[area], TrainId(train));
        let reply = area.authority.apply_request(train, self.time_ms, request);
        (area
            .monitor
            .check_request(train, self.time_ms, request, &reply))
        .unwrap();
    }

    /// Turns on switch control in `area`, before its first input. `block` gets a switch, which its only
    /// link needs in position 0.
    pub fn add_switch(&mut self, area: usize, block: BlockId) {
        let area = &mut self.areas[area];
        let details = BlockDetails {
            switches: vec![Switch {
                name: "S1".into(),
                positions: vec!["normal".into(), "reverse".into()],
            }],
            links: vec![LinkDetails {
                switch_positions: vec![SwitchPosition {
                    switch_index: 0,
                    position_index: 0,
                }],
                ..LinkDetails::default()
            }],
        };
        let layout = add_details(&area.configuration.layout, |it| match it == block {
            true => details.clone(),
            false => BlockDetails::default(),
        });
        (
            area.configuration.layout,
            area.configuration.controls_switches,
        ) = (Arc::new(layout), true);
        let genesis = Snapshot::genesis(&area.configuration);
        area.authority = vumara_conformance::model::restore(&area.configuration, &genesis);
        area.monitor = SafetyMonitor::restore(&area.configuration, &genesis);
    }

    /// Lets the controller of `block` execute its command and report position 0, which notifies the trains.
    pub fn prove_switch(&mut self, area: usize, block: BlockId) {
        let (area, mut executed_serial) = (&mut self.areas[area], None);
        let header = SwitchReportHeader {
            block,
            timestamp_ms: self.time_ms,
            detection_timestamp_ms: self.time_ms,
        };
        for detection in [SwitchDetection::Undetected, SwitchDetection::Position(0)] {
            let report = SwitchReport {
                detections: vec![detection],
                executed_serial,
            };
            let reply = area.authority.apply_switch_report(&header, &report);
            (area.monitor.check_switch_report(&header, &report, &reply)).unwrap();
            if let SwitchReply::Execute(command) = reply {
                executed_serial = Some(command.serial);
            }
        }
        area.has_released = true;
    }

    pub fn export_snapshot(&self, area: usize) -> Snapshot {
        self.areas[area].authority.export_snapshot()
    }

    /// Continues `area` from the earlier `snapshot` in epoch 1, which every train adopts.
    pub fn recover_area(&mut self, area_index: usize, snapshot: &Snapshot) {
        let area = &mut self.areas[area_index];
        let recovery = Recovery {
            epoch: 1,
            may_have_lost_answers: true,
            fence_duration_ms: 1_000,
        };
        area.authority = vumara_conformance::model::restore(&area.configuration, snapshot);
        area.authority.apply_recovery(recovery);
        area.monitor =
            SafetyMonitor::restore(&area.configuration, &area.authority.export_snapshot());
        area.reported_states.clear();
        for train in &mut self.trains {
            let session = &mut train.sessions[area_index];
            session.deferred = session.unsent.replace(None).flatten();
            (session.lapses_at_ms, session.is_notified) = (0, false);
            train.planner.handle_recovery(AreaId(area_index as u32));
        }
    }

    pub fn send_command(&mut self, area: usize, command: &Command) {
        self.send_command_as(DispatcherId(0), area, command);
    }

    pub fn send_command_as(&mut self, dispatcher: DispatcherId, area: usize, command: &Command) {
        let header = CommandHeader::new(dispatcher, self.time_ms + 1);
        let reply = self.areas[area].authority.apply_command(&header, command);
        assert!(!matches!(reply, CommandReply::Refused(_)), "{reply:?}");
        let monitor = &mut self.areas[area].monitor;
        (monitor.check_command(dispatcher, command, &reply)).unwrap();
        self.areas[area].has_released = true;
    }

    pub fn list_permitted_segments(&self, train: usize) -> Vec<NetworkSegment> {
        let train = &self.trains[train];
        let find_permission = |segment: NetworkSegment, _: &[NetworkSegment]| {
            let session = &train.sessions[segment.area.index()];
            let blocks = &session.reply.as_ref()?.authority;
            let held = *(blocks.iter()).find(|it| it.segment == segment.segment)?;
            let is_requested = (session.last_request.iter().flat_map(Request::get_path))
                .any(|&it| it == segment.segment);
            (is_requested && self.time_ms < session.lapses_at_ms).then_some(AreaPermission {
                held,
                is_passable: held.detection == Detection::Clear && !held.is_stopped,
            })
        };
        let blocks = (train.planner).get_permitted_blocks(
            1000 * self.time_ms,
            &train.occupied,
            find_permission,
        );
        (blocks.iter().map(|it| (it.area, it.held.segment).into())).collect()
    }

    /// Returns the number of blocks that `train` holds in each area.
    pub fn count_held_blocks(&self, train: usize) -> Vec<usize> {
        let snapshots = self.areas.iter().map(|it| it.authority.export_snapshot());
        snapshots.map(|it| it.trains[train].path.len()).collect()
    }

    pub fn run_steps(&mut self, step_count: u64) {
        for _ in 0..step_count {
            self.time_ms += STEP_MS;
            for index in 0..self.areas.len() {
                if self.time_ms >= self.areas[index].dead_until_ms {
                    self.run_batch(index);
                } else {
                    self.areas[index].reported_states.clear();
                }
            }
            (0..self.areas.len()).for_each(|index| self.deliver_replies(index));
        }
    }

    fn deliver_replies(&mut self, area_index: usize) {
        for train in &mut self.trains {
            let session = &mut train.sessions[area_index];
            if let Some(reply) = session.unread.take() {
                session.unsent = session.deferred.take().map(Some).or(session.unsent.take());
                if matches!(reply.outcome, Outcome::Accepted(_)) {
                    session.lapses_at_ms = train.requested_at_ms + LIFETIME_MS;
                }
                let area = AreaId(area_index as u32);
                let requests = train
                    .planner
                    .handle_reply(1000 * self.time_ms, area, &reply);
                session.reply = Some(reply);
                train.send_requests(requests);
            }
            let session = &mut train.sessions[area_index];
            if std::mem::take(&mut session.is_notified)
                && let Some(
                    request @ (Request::Enter { .. }
                    | Request::Claim { .. }
                    | Request::Wait { .. }
                    | Request::Release { .. }),
                ) = &session.last_request
                && !request.get_path().is_empty()
            {
                session.unsent.get_or_insert(Some(request.clone()));
            }
        }
    }

    /// Sensors report each change, each release and every 2 s. Both notify all trains.
    fn run_batch(&mut self, area_index: usize) {
        let occupied_blocks = BTreeSet::from_iter(
            (self.trains.iter().flat_map(|it| &it.occupied)).map(|&it| self.get_block_index(it)),
        );
        let (area, time_ms) = (&mut self.areas[area_index], self.time_ms);
        area.authority.begin_batch(time_ms);
        area.monitor.begin_batch(time_ms);
        let states = Vec::from_iter(area.blocks.iter().map(|it| {
            [SensorState::Clear, SensorState::Occupied][usize::from(occupied_blocks.contains(it))]
        }));
        let mut notifies = std::mem::take(&mut area.has_released) || states != area.reported_states;
        if notifies || time_ms % 2_000 == 0 {
            let reports = Vec::from_iter((0..).zip(&states).map(|(block, &state)| Report {
                block: BlockId(block),
                state,
                timestamp_ms: time_ms,
            }));
            area.authority.apply_reports(&reports);
            area.monitor.apply_reports(&reports);
            area.reported_states = states;
        }
        for offset in 0..self.trains.len() {
            let index = (offset + (time_ms / STEP_MS) as usize) % self.trains.len();
            let (train, session) = (
                TrainId(index as u32),
                &mut self.trains[index].sessions[area_index],
            );
            session.age_ms += STEP_MS;
            if session.age_ms < area.latency_ms {
                continue;
            }
            session.unread = match session.unsent.take() {
                None => continue,
                Some(None) => {
                    let reply = area.authority.open_session(train);
                    area.monitor.check_opening(train, &reply).unwrap();
                    Some(reply)
                }
                Some(Some(request)) => {
                    let reply = area.authority.apply_request(train, time_ms, &request);
                    (area.monitor.check_request(train, time_ms, &request, &reply)).unwrap();
                    self.refusal_count += u64::from(matches!(reply.outcome, Outcome::Refused(_)));
                    let mut earlier_blocks = session.reply.iter().flat_map(|it| &it.authority);
                    area.has_released |=
                        earlier_blocks.any(|it| !request.get_path().contains(&it.segment));
                    Some(reply)
                }
            };
        }
        notifies |= area.has_released;
        (self.trains.iter_mut()).for_each(|it| it.sessions[area_index].is_notified |= notifies);
    }
}
