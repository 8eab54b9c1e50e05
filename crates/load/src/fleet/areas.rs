//! Translates between a network client and a fleet, which sees the merged layout.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vumara_authority::{
    AuthorityEnd, BlockId, HeldBlock, Outcome, Request, SegmentId, SensorState, TrainReply,
};
use vumara_client::{
    Client, DeviceHandle, DispatcherHandle, Event, GroupId, Micros, NetworkClient, NetworkEvent,
    NetworkGroupId, NetworkRequest, NetworkTrainHandle, SensorHandle, Ticket, TrainHandle,
    read_monotonic_us,
};
use vumara_layout::{AreaId, NetworkBlock, NetworkSegment};
use vumara_protocol::{DeviceId, DeviceKeys, REPLICA_COUNT, ReplicaMask};

use super::area_waits::AreaWaits;
use crate::permission_monitor::PermissionMonitor;
use crate::setup::{NetworkSetup, Setup};
use crate::wait_recorder::PendingWaits;
use crate::{LoadError, LoadResult};

struct AreaTrain {
    /// Before the first one, `None`.
    request: Option<NetworkRequest>,
    /// By area.
    key_generations: Vec<u16>,
}

pub(crate) struct AreaClients {
    pub(super) client: NetworkClient,
    setup: Arc<NetworkSetup>,
    trains: Vec<AreaTrain>,
    /// By the fleet's handle.
    sensors: Vec<(AreaId, SensorHandle)>,
    /// By area and the handle there.
    fleet_sensors: Vec<Vec<SensorHandle>>,
    /// A group of the fleet has connections to each area of its sensors.
    sensor_groups: Vec<FxHashMap<AreaId, GroupId>>,
    /// By the fleet's handle.
    pub(super) dispatchers: Vec<(AreaId, DispatcherHandle)>,
    pub(super) waits: AreaWaits,
    monitor: PermissionMonitor,
    /// The events that `monitor` has seen, and the fleet has not.
    events: VecDeque<NetworkEvent>,
}

/// `issue_keys` returns the keys that follow those of a generation.
pub(super) fn replace_keys(
    client: &mut Client,
    now: Micros,
    device: DeviceHandle,
    issue_keys: impl Fn(u16) -> Option<DeviceKeys>,
) {
    if let Some(keys) = issue_keys(client.get_key_generation(device)) {
        (client.replace_keys(now, device, keys)).expect("the device is the same");
    }
}

impl AreaClients {
    pub(super) fn new(
        setup: &Setup,
        network: &Arc<NetworkSetup>,
        clients: Vec<(Client, [SocketAddr; REPLICA_COUNT])>,
    ) -> Self {
        Self {
            fleet_sensors: vec![Vec::new(); clients.len()],
            client: NetworkClient::new(network.network.clone(), clients),
            setup: network.clone(),
            trains: Vec::new(),
            sensors: Vec::new(),
            sensor_groups: Vec::new(),
            dispatchers: Vec::new(),
            waits: AreaWaits::new(&setup.config, &network.network),
            monitor: PermissionMonitor::new(
                (setup.clusters.iter()).map(|it| it.parameters.permission_lifetime_ms),
            ),
            events: VecDeque::new(),
        }
    }

    pub(super) fn add_sensor_group(&mut self) -> GroupId {
        self.sensor_groups.push(FxHashMap::default());
        GroupId(self.sensor_groups.len() as u32 - 1)
    }

    /// Lists the groups, in the areas' clients, that carry the sensors of the fleet's `group`.
    pub(super) fn list_sensor_groups(&self, group: GroupId) -> Vec<(AreaId, GroupId)> {
        Vec::from_iter(
            self.sensor_groups[group.0 as usize]
                .iter()
                .map(|(area, group)| (*area, *group)),
        )
    }

    /// Also starts opening its sessions.
    pub(super) fn add_train(
        &mut self,
        setup: &Setup,
        group: GroupId,
        index: u32,
    ) -> Result<TrainHandle, LoadError> {
        let areas = self.setup.network.area_ids();
        self.trains.push(AreaTrain {
            request: None,
            key_generations: vec![0; areas.len()],
        });
        self.waits.add_train(
            setup.find_cut_off_area(index),
            setup.radio_classes[index as usize].is_some(),
        );
        let keys = areas.map(|area| (area, setup.derive_train_keys(area, index)));
        let handle = (self.client).add_train(
            read_monotonic_us(),
            NetworkGroupId(group.0),
            keys.collect(),
        )?;
        Ok(TrainHandle(handle.0))
    }

    pub(super) fn add_sensor(
        &mut self,
        setup: &Setup,
        group: GroupId,
        block: BlockId,
    ) -> Result<SensorHandle, LoadError> {
        let NetworkBlock { area, block } = self.setup.merged.to_network_block(block);
        let client = self.client.get_area_client_mut(area);
        let group = (self.sensor_groups[group.0 as usize].entry(area))
            .or_insert_with(|| client.add_group(ReplicaMask::ALL));
        let keys = setup.keys[area.index()].derive_keys(DeviceId(block.0), 0);
        let handle = SensorHandle(self.sensors.len() as u32);
        self.sensors.push((area, client.add_sensor(*group, keys)?));
        self.fleet_sensors[area.index()].push(handle);
        Ok(handle)
    }

    /// Returns the fleet's handle for a dispatcher that was added to the client of `area`.
    pub(super) fn register_dispatcher(
        &mut self,
        area: AreaId,
        handle: DispatcherHandle,
    ) -> DispatcherHandle {
        self.dispatchers.push((area, handle));
        DispatcherHandle(self.dispatchers.len() as u32 - 1)
    }

    fn get_sensor(&mut self, sensor: SensorHandle) -> (&mut Client, SensorHandle) {
        let (area, handle) = self.sensors[sensor.0 as usize];
        (self.client.get_area_client_mut(area), handle)
    }

    pub(super) fn prefetch_sensor(&self, sensor: SensorHandle) {
        let (area, handle) = self.sensors[sensor.0 as usize];
        self.client.get_area_client(area).prefetch_sensor(handle);
    }

    pub(super) fn visit_acknowledged_sensors(&mut self, visit: impl Fn(SensorHandle)) {
        self.collect_events();
        for NetworkEvent { area, event, .. } in &self.events {
            if let Event::Acknowledged { sensor, .. } = event {
                visit(self.fleet_sensors[area.index()][sensor.0 as usize]);
            }
        }
    }

    pub(super) fn open_session(&mut self, now: Micros, device: DeviceHandle) {
        if let DeviceHandle::Sensor(sensor) = device {
            let (client, handle) = self.get_sensor(sensor);
            client.open_session(now, DeviceHandle::Sensor(handle));
        }
    }

    /// `issue_keys` returns the keys that follow those of a generation.
    pub(super) fn reissue_keys(
        &mut self,
        now: Micros,
        area: AreaId,
        device: DeviceHandle,
        issue_keys: impl Fn(u16) -> Option<DeviceKeys>,
    ) {
        match device {
            DeviceHandle::Sensor(sensor) => {
                let (client, handle) = self.get_sensor(sensor);
                replace_keys(client, now, DeviceHandle::Sensor(handle), issue_keys);
            }
            DeviceHandle::Controller(_) => replace_keys(
                self.client.get_area_client_mut(area),
                now,
                device,
                issue_keys,
            ),
            DeviceHandle::Train(TrainHandle(index)) => {
                let generation = &mut self.trains[index as usize].key_generations[area.index()];
                if let Some(keys) = issue_keys(*generation) {
                    *generation = keys.generation;
                    (self
                        .client
                        .replace_keys(now, NetworkTrainHandle(index), area, keys))
                    .expect("the device is the same");
                }
            }
            DeviceHandle::Dispatcher(_) => {}
        }
    }

    pub(super) fn report_state(
        &mut self,
        now: Micros,
        sensor: SensorHandle,
        state: SensorState,
    ) -> Ticket {
        let (client, handle) = self.get_sensor(sensor);
        client.report_state(now, handle, state)
    }

    pub(super) fn send_request(
        &mut self,
        now: Micros,
        scheduled_us: Micros,
        handle: TrainHandle,
        request: &Request,
    ) -> Result<(), LoadError> {
        let path = Vec::from_iter(
            request
                .get_path()
                .iter()
                .map(|&it| self.setup.merged.to_network_segment(it)),
        );
        let request = match request.get_marks() {
            Some(marks) => NetworkRequest::Move { path, marks },
            None => NetworkRequest::Register { path },
        };
        let tickets = (self.client).send_request(now, NetworkTrainHandle(handle.0), &request)?;
        (self.waits).begin_request(scheduled_us, handle, request.get_path(), tickets);
        self.trains[handle.0 as usize].request = Some(request);
        Ok(())
    }

    /// Adds the waits by area to `result`. `pending_reports` are by the fleet's handle.
    pub(super) fn finish<'a>(
        mut self,
        now: Micros,
        pending_reports: impl Iterator<Item = &'a PendingWaits>,
        result: &mut LoadResult,
    ) {
        for (pending, &(area, _)) in pending_reports.zip(&self.sensors) {
            let scheduled_us = pending.get_scheduled_times(Ticket(u64::MAX));
            self.waits.record_reports(now, area, scheduled_us, false);
        }
        self.waits.finish(now, result);
    }

    /// Takes all events, since the client's permissions already depend on all of them.
    fn collect_events(&mut self) {
        let mut clock = None;
        while let Some(event) = self.client.poll_event() {
            let (area, train) = (event.area, event.train.map(|it| it.0));
            match (&event.event, train) {
                (Event::Sent { input, .. }, Some(train)) => {
                    let now = *clock.get_or_insert_with(read_monotonic_us);
                    self.monitor.record_input(now, train, area, input);
                }
                (Event::Answered { certificate, .. }, Some(train)) => {
                    self.monitor.record_answer(train, area, &certificate.answer)
                }
                (Event::Reconfigured(_), _) => {
                    let parameters = self.client.get_area_client(area).get_parameters();
                    (self.monitor).allow_lifetime(area, parameters.permission_lifetime_ms);
                }
                _ => {}
            }
            self.events.push_back(event);
        }
    }

    /// Returns why the certified replies to `train` do not permit the blocks of `permitted` until
    /// `valid_until_us`. The segments are those of the merged layout.
    pub(super) fn find_permission_defect(
        &self,
        valid_until_us: Micros,
        train: TrainHandle,
        occupied: &[SegmentId],
        permitted: &[HeldBlock],
    ) -> Option<String> {
        let convert = |segment| self.setup.merged.to_network_segment(segment);
        let segments: SmallVec<[_; 16]> = permitted.iter().map(|it| convert(it.segment)).collect();
        let (network, front) = (&self.setup.network, convert(*occupied.last()?));
        (self.monitor).find_defect(network, valid_until_us, train.0, front, &segments)
    }

    /// Returns the next event with the fleet's handles and tickets. An input that the client has sent
    /// by itself, and an answer that completes no request, have [`Ticket::OPEN`].
    pub(super) fn poll_event(&mut self) -> Option<(AreaId, Event)> {
        if self.events.is_empty() {
            self.collect_events();
        }
        let NetworkEvent {
            area,
            train,
            mut event,
        } = self.events.pop_front()?;
        match (&mut event, train.map(|it| TrainHandle(it.0))) {
            (Event::Sent { device, ticket, .. }, Some(train)) => {
                *device = DeviceHandle::Train(train);
                *ticket = self.waits.find_ticket(train, area, *ticket);
            }
            (Event::Answered { device, ticket, .. }, Some(train)) => {
                *device = DeviceHandle::Train(train);
                *ticket = (self.waits).settle_requests(read_monotonic_us(), train, area, *ticket);
            }
            (Event::BlockOccupied { train, segment }, Some(handle)) => {
                let occupied = NetworkSegment::from((area, *segment));
                (*train, *segment) = (handle, self.setup.merged.to_merged_segment(occupied));
            }
            (
                Event::Sent {
                    device: DeviceHandle::Sensor(sensor),
                    ..
                }
                | Event::Acknowledged { sensor, .. }
                | Event::ObservationRequested { sensor },
                _,
            ) => *sensor = self.fleet_sensors[area.index()][sensor.0 as usize],
            (
                Event::Sent {
                    device: DeviceHandle::Dispatcher(handle),
                    ..
                }
                | Event::Answered {
                    device: DeviceHandle::Dispatcher(handle),
                    ..
                },
                _,
            ) => {
                let index = self
                    .dispatchers
                    .iter()
                    .position(|&it| it == (area, *handle));
                handle.0 = index.expect("every dispatcher is registered") as u32;
            }
            _ => {}
        }
        Some((area, event))
    }

    /// Returns the reply that one cluster with the merged layout would have given. A registration
    /// shows no block until every area has accepted it.
    pub(super) fn merge_replies(&self, handle: TrainHandle) -> TrainReply {
        let (train, merged) = (NetworkTrainHandle(handle.0), &self.setup.merged);
        let planner = self.client.get_planner(train);
        let get_reply = |area| self.client.get_train_reply(train, area);
        let mut segments = Vec::from_iter(planner.iter_held_segments());
        let is_same_link = |first: NetworkSegment, second: NetworkSegment| {
            first == second || first == self.setup.network.segment_reverse(second)
        };
        if let Some(request) = &self.trains[handle.0 as usize].request {
            let path = request.get_path();
            let is_held =
                |it: &NetworkSegment| segments.iter().any(|&held| is_same_link(held, *it));
            segments = Vec::from_iter(path.iter().copied().filter(is_held));
            if matches!(request, NetworkRequest::Register { .. }) && segments.len() < path.len() {
                segments.clear();
            }
        }
        let find_block = |&it: &NetworkSegment| {
            let mut blocks = get_reply(it.area)?.authority.iter();
            let held = blocks.find(|held| is_same_link((it.area, held.segment).into(), it))?;
            Some(HeldBlock {
                segment: merged.to_merged_segment(it),
                ..*held
            })
        };
        let recalling_area = self.client.find_recalled_block(train).map(|it| it.area);
        let end = (recalling_area.or(planner.find_awaited_area())).and_then(|area| {
            let (block, obstacle) = get_reply(area)?.outcome.get_obstruction()?;
            let block = merged.to_merged_block(NetworkBlock { area, block });
            Some(AuthorityEnd::Obstructed { block, obstacle })
        });
        let stopping_reply = planner.find_stopping_area().and_then(get_reply);
        TrainReply {
            outcome: Outcome::Accepted(end.unwrap_or(AuthorityEnd::PathEnd)),
            is_removed: stopping_reply.is_some_and(|it| it.is_removed),
            stop_order: stopping_reply.and_then(|it| it.stop_order),
            authority: segments.iter().filter_map(find_block).collect(),
            unconfirmed_mask: 0,
        }
    }

    pub(super) fn get_permitted_blocks(
        &self,
        now: Micros,
        train: TrainHandle,
        occupied_segments: &[SegmentId],
    ) -> Vec<HeldBlock> {
        let merged = &self.setup.merged;
        let occupied: SmallVec<[_; 8]> = (occupied_segments.iter())
            .map(|&it| merged.to_network_segment(it))
            .collect();
        let blocks =
            (self.client).get_permitted_blocks(now, NetworkTrainHandle(train.0), &occupied);
        Vec::from_iter(blocks.iter().map(|it| HeldBlock {
            segment: merged.to_merged_segment((it.area, it.held.segment).into()),
            ..it.held
        }))
    }
}
