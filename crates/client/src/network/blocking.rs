//! The blocking client for one train in a network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vumara_authority::{Encoding, TrainReply};
use vumara_change::Link;
use vumara_crossing::{PermittedBlock, Planner};
use vumara_layout::{AreaId, NetworkBlock, NetworkSegment};
use vumara_protocol::{DeviceId, DeviceKeys, Outcome, REPLICA_COUNT};

use super::{
    NetworkClient, NetworkClientError, NetworkKeys, NetworkRequest, NetworkServiceConfig,
    NetworkTrainHandle,
};
use crate::blocking::{
    compute_deadline, create_client, create_timeout_error, warn_of_missing_keys,
};
use crate::position::{list_occupied_segments, may_hide_overrun, may_hide_rear};
use crate::{
    Certified, Event, LinkStore, Micros, ReplicaStatus, SessionStatus, Ticket, Transport,
    read_monotonic_us,
};

/// What the areas answered during one call. It is no permission to move.
#[derive(Clone, Debug, Default)]
pub struct NetworkReply {
    /// Each area's newest reply.
    pub replies: BTreeMap<AreaId, Certified<TrainReply>>,
    /// The areas of the path whose answer is outstanding. The client keeps trying.
    pub unanswered_areas: BTreeSet<AreaId>,
}

/// One train on its own connections to the areas that it needs. They are served only during a call.
pub struct NetworkTrainClient {
    client: NetworkClient,
    train: NetworkTrainHandle,
    /// The train in each area for which it has keys.
    devices: BTreeMap<AreaId, DeviceId>,
    transport: Transport,
    /// By area.
    link_stores: Vec<LinkStore>,
    /// By area and replica index.
    has_warned_of_key: Vec<[bool; REPLICA_COUNT]>,
    /// The areas of the newest path.
    path_areas: BTreeSet<AreaId>,
    /// The newest replies since the application's newest request.
    replies: BTreeMap<AreaId, Certified<TrainReply>>,
    /// The tickets of that request. The answer to a lower one may precede it.
    tickets: BTreeMap<AreaId, Ticket>,
}

impl NetworkTrainClient {
    /// Starts opening a session in every area of `keys`, which fences every earlier client of this
    /// train there, and returns once one is open. The others open during later calls.
    pub fn connect(
        config: &NetworkServiceConfig,
        keys: NetworkKeys,
        timeout: Duration,
    ) -> Result<Self, NetworkClientError> {
        let (mut clients, mut link_stores) = (Vec::new(), Vec::new());
        for (area, service) in config.network.areas().iter().zip(&config.services) {
            let (client, link_store) =
                create_client(service, &area.layout.digest()).map_err(|source| {
                    let area = area.name.clone();
                    NetworkClientError::Area { area, source }
                })?;
            clients.push((client, service.addresses));
            link_stores.push(link_store);
        }
        let areas = Vec::from_iter(keys.keys().copied());
        let devices = BTreeMap::from_iter(keys.iter().map(|(&area, keys)| (area, keys.device)));
        let mut client = NetworkClient::new(config.network.clone(), clients);
        let group = client.add_group();
        let train = client.add_train(read_monotonic_us(), group, keys)?;
        let find_class = |(&area, &device): (&AreaId, &DeviceId)| {
            (client.get_area_client(area).get_cluster().roster).classify_device(device)
        };
        let class = devices.iter().find_map(find_class);
        for (area, store) in config.network.area_ids().zip(&mut link_stores) {
            // A stop also applies if the key file has lost the area's section.
            let area_client = client.get_area_client(area);
            let listed_device =
                class.and_then(|it| area_client.get_cluster().roster.get_device_id(it));
            if let Some(device) = devices.get(&area).copied().or(listed_device) {
                let session = store.load_session(area_client, device);
                let is_deregistering = store.has_deregistration(area_client, device);
                if store.has_stop(area_client, device) {
                    client.restore_stop(train, area);
                }
                if is_deregistering {
                    client.restore_deregistration(train, area);
                }
                client.restore_session(train, area, session);
            }
        }
        let mut connected = Self {
            train,
            devices,
            client,
            transport: Transport::new(config.services[0].addresses)?,
            has_warned_of_key: vec![[false; REPLICA_COUNT]; link_stores.len()],
            link_stores,
            path_areas: BTreeSet::new(),
            replies: BTreeMap::new(),
            tickets: BTreeMap::new(),
        };
        let deadline = compute_deadline(timeout);
        while !areas.iter().any(|&area| connected.is_open(area)) {
            let is_refused = |area: &&AreaId| connected.check_area(**area).is_err();
            let mut refused_areas = areas.iter().filter(is_refused);
            if refused_areas.clone().count() == areas.len() || read_monotonic_us() >= deadline {
                let area = *(refused_areas.next().or(areas.first())).unwrap_or(&AreaId(0));
                connected.check_area(area)?;
                return Err(connected.create_timeout_error(area, timeout));
            }
            connected.run_once(deadline)?;
        }
        Ok(connected)
    }

    fn is_open(&self, area: AreaId) -> bool {
        self.client.get_session_status(self.train, area) == SessionStatus::Open
    }

    fn check_area(&self, area: AreaId) -> Result<(), NetworkClientError> {
        self.client.check_area(self.train, area)
    }

    fn check_path_areas(&self) -> Result<(), NetworkClientError> {
        (self.path_areas.iter()).try_for_each(|&area| self.check_area(area))
    }

    fn create_timeout_error(&self, area: AreaId, timeout: Duration) -> NetworkClientError {
        let error = create_timeout_error(self.client.get_area_client(area), timeout);
        self.client.describe_error(area, error)
    }

    fn run_once(&mut self, deadline: Micros) -> Result<(), NetworkClientError> {
        self.transport.run_once(&mut self.client, deadline)?;
        let mut opened_areas = Vec::new();
        while let Some(event) = self.client.poll_event() {
            if let Event::Answered { certificate, .. } = &event.event
                && certificate.answer.outcome == Outcome::SessionOpened
            {
                opened_areas.push(event.area);
            }
            if let Event::Answered {
                certificate,
                ticket,
                is_superseded: false,
                ..
            } = event.event
                && self.tickets.get(&event.area) <= Some(&ticket)
                && certificate.answer.outcome == Outcome::Executed
            {
                let reply = TrainReply::decode(&certificate.answer.decision)
                    .map_err(|error| self.client.describe_error(event.area, error))?;
                let certificate = *certificate;
                (self.replies).insert(event.area, Certified { reply, certificate });
            }
        }
        for area in self.client.get_network().area_ids() {
            let client = self.client.get_area_client(area);
            warn_of_missing_keys(client, &mut self.has_warned_of_key[area.index()]);
            let store = &mut self.link_stores[area.index()];
            store.save_links(client)?;
            let Some(&device) = self.devices.get(&area) else {
                continue;
            };
            if let Some(is_stopping) = self.client.get_planner(self.train).find_stop_to_store(area)
            {
                store.save_stop(client, device, is_stopping)?;
            }
            let is_pending = self.client.get_planner(self.train).is_deregistering(area);
            let session = self.client.get_last_session(self.train, area);
            store.save_deregistration(client, device, is_pending, session)?;
            if opened_areas.contains(&area) {
                store.save_session(client, device, session)?;
            }
        }
        Ok(())
    }

    /// Waits for the session in `area`, after which [`Self::get_reply`] tells what the train holds there.
    pub fn wait_for_session(
        &mut self,
        area: AreaId,
        timeout: Duration,
    ) -> Result<(), NetworkClientError> {
        self.client.owner.check_current()?;
        if area.index() >= self.link_stores.len() {
            return Err(NetworkClientError::UnknownArea(area));
        }
        let deadline = compute_deadline(timeout);
        while !self.is_open(area) {
            self.check_area(area)?;
            if read_monotonic_us() >= deadline {
                return Err(self.create_timeout_error(area, timeout));
            }
            self.run_once(deadline)?;
        }
        Ok(())
    }

    /// Sends `request`, and waits until the areas have answered it and the requests that follow from it.
    ///
    /// A move succeeds if one area of its path has answered, and waits for none that has become silent,
    /// which takes 1 s. A registration needs all of its areas, and a deregistration one area and all in
    /// which the train is known to hold a block. After a timeout, send the next request as usual.
    pub fn send_request(
        &mut self,
        request: &NetworkRequest,
        timeout: Duration,
    ) -> Result<NetworkReply, NetworkClientError> {
        let deadline = compute_deadline(timeout);
        let path_areas = BTreeSet::from_iter(request.get_path().iter().map(|it| it.area));
        let is_registration = matches!(request, NetworkRequest::Register { .. });
        if is_registration {
            request.check_path(self.client.get_network())?;
            for &area in &path_areas {
                // The roster may lack the train until the area has announced a change.
                while self.client.get_session_status(self.train, area) == SessionStatus::Closed
                    && self.check_area(area).is_ok()
                    && read_monotonic_us() < deadline
                {
                    self.run_once(deadline)?;
                }
            }
        }
        let tickets = (self.client).send_request(read_monotonic_us(), self.train, request)?;
        self.tickets = BTreeMap::from_iter(tickets);
        self.path_areas = path_areas;
        self.replies.clear();
        self.run_once(0)?;
        loop {
            self.check_path_areas()?;
            let is_required = |&area: &AreaId| {
                self.path_areas.is_empty() && self.get_planner().has_listed_blocks(area)
            };
            (self.client.get_network().area_ids().filter(is_required))
                .try_for_each(|area| self.check_area(area))?;
            let (unanswered_areas, end_us) = self.find_unanswered_areas(is_registration);
            let now = read_monotonic_us();
            match unanswered_areas.first() {
                Some(_) if now < end_us.unwrap_or(deadline).min(deadline) => {
                    self.run_once(end_us.unwrap_or(deadline).min(deadline))?;
                }
                Some(&area) if end_us.is_none() => {
                    return Err(self.create_timeout_error(area, timeout));
                }
                _ => {
                    let replies = std::mem::take(&mut self.replies);
                    return Ok(NetworkReply {
                        replies,
                        unanswered_areas,
                    });
                }
            }
        }
    }

    /// Returns the areas that the newest request waits for, and when it succeeds without them, if it does.
    fn find_unanswered_areas(&self, is_registration: bool) -> (BTreeSet<AreaId>, Option<Micros>) {
        let (planner, is_deregistration) = (self.get_planner(), self.path_areas.is_empty());
        let areas = BTreeSet::from_iter(self.client.get_network().area_ids().filter(|area| {
            planner.is_unanswered(*area)
                && (self.path_areas.contains(area)
                    || (is_deregistration && self.check_area(*area).is_ok()))
        }));
        let may_succeed = match (is_registration, is_deregistration) {
            (true, _) => false,
            (_, true) => {
                !planner.is_deregistration_unanswered()
                    && !areas.iter().any(|&area| planner.has_listed_blocks(area))
            }
            _ => (self.path_areas.iter()).any(|area| self.replies.contains_key(area)),
        };
        let deadlines = areas.iter().map(|&it| planner.find_silence_deadline(it));
        let end_us = deadlines.max().flatten().filter(|_| may_succeed);
        (areas, end_us)
    }

    /// Serves the connections for `duration`, and acts on replies and notifications, so the permission
    /// can change. A train should wait only with this.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), NetworkClientError> {
        let deadline = compute_deadline(duration);
        loop {
            self.run_once(deadline)?;
            if read_monotonic_us() >= deadline {
                return self.check_path_areas();
            }
        }
    }

    /// Returns the last certified reply of `area`.
    pub fn get_reply(&self, area: AreaId) -> Option<&TrainReply> {
        self.client.get_train_reply(self.train, area)
    }

    /// Returns a held block that an area asks the train to give back (rule 26). The permission keeps
    /// it: end the path before the block once the train can stop there.
    pub fn find_recalled_block(&self) -> Option<NetworkBlock> {
        self.client.find_recalled_block(self.train)
    }

    /// Returns [`NetworkClient::get_planner`].
    pub fn get_planner(&self) -> &Planner {
        self.client.get_planner(self.train)
    }

    /// Calls [`NetworkClient::replace_keys`]. Later calls complete it.
    pub fn replace_keys(
        &mut self,
        area: AreaId,
        keys: DeviceKeys,
    ) -> Result<(), NetworkClientError> {
        self.client.owner.check_current()?;
        let device = keys.device;
        (self.client).replace_keys(read_monotonic_us(), self.train, area, keys)?;
        self.devices.insert(area, device);
        Ok(())
    }

    /// Returns the epoch of `area`, which rises when the client adopts a recovery.
    pub fn get_epoch(&self, area: AreaId) -> u32 {
        self.client.get_area_client(area).get_cluster().epoch
    }

    /// Returns [`crate::Client::get_link`] for `area`.
    pub fn get_link(&self, area: AreaId) -> Option<&Link> {
        self.client.get_area_client(area).get_link()
    }

    /// Returns what the client has observed of each replica of `area`.
    pub fn get_replica_statuses(&self, area: AreaId) -> &[ReplicaStatus; REPLICA_COUNT] {
        self.client.get_area_client(area).get_replica_statuses()
    }

    /// Returns [`NetworkClient::get_permitted_blocks`] at the current time.
    pub fn get_permitted_path(&self, occupied_segments: &[NetworkSegment]) -> Vec<PermittedBlock> {
        (self.client).get_permitted_blocks(read_monotonic_us(), self.train, occupied_segments)
    }

    /// Returns [`NetworkClient::get_permitted_distance_m`] at the current time.
    pub fn get_path_distance_m(
        &self,
        occupied_segments: &[NetworkSegment],
        front_offset_m: f64,
    ) -> f64 {
        let now = read_monotonic_us();
        (self.client).get_permitted_distance_m(now, self.train, occupied_segments, front_offset_m)
    }

    /// Like [`Self::get_permitted_path`]. `is_occupying` is asked only about the newest request's path,
    /// and about the segments that adjoin the train in the layouts of [`Self::connect`]. If a change has
    /// replaced one of those, a train that has reached its last permitted block gets none. Neither does
    /// one in the first block of its path, if a change has added a block to that area or the one behind it.
    #[deprecated = "after a layout change it can stop the train: use get_permitted_path"]
    pub fn get_permitted_blocks(
        &self,
        is_occupying: impl Fn(NetworkSegment) -> bool,
    ) -> Vec<PermittedBlock> {
        self.get_permitted_path(&self.list_occupied_segments(is_occupying))
    }

    /// Like [`Self::get_path_distance_m`], with the position as in [`Self::get_permitted_blocks`].
    #[deprecated = "after a layout change it can stop the train: use get_path_distance_m"]
    pub fn get_permitted_distance_m(
        &self,
        is_occupying: impl Fn(NetworkSegment) -> bool,
        front_offset_m: f64,
    ) -> f64 {
        self.get_path_distance_m(&self.list_occupied_segments(is_occupying), front_offset_m)
    }

    fn list_occupied_segments(
        &self,
        is_occupying: impl Fn(NetworkSegment) -> bool,
    ) -> Vec<NetworkSegment> {
        let network = self.client.get_network();
        let occupied = list_occupied_segments(
            self.get_planner().get_path(),
            is_occupying,
            |segment| network.segment_reverse(segment),
            |segment| network.successors(segment),
        );
        let is_outdated = (network.area_ids().zip(network.areas())).any(|(id, area)| {
            (self.get_link(id))
                .is_some_and(|it| it.amendment.layout_digest.0 != area.layout.digest())
        });
        let last_permitted = self.get_permitted_path(&occupied).pop();
        let last_segment = last_permitted.map(|it| (it.area, it.held.segment).into());
        let path = self.get_planner().get_path();
        let has_added_blocks = path.first().is_some_and(|&rear| {
            let behind = network.successors(network.segment_reverse(rear));
            behind.chain([rear]).any(|NetworkSegment { area, .. }| {
                let roster = &self.client.get_area_client(area).get_cluster().roster;
                network.area_layout(area).block_count() < roster.sensor_count
            })
        });
        match may_hide_overrun(is_outdated, last_segment, &occupied)
            || may_hide_rear(has_added_blocks, path, &occupied)
        {
            true => Vec::new(),
            false => occupied,
        }
    }
}
