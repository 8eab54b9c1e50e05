//! Trains whose paths run through several areas. `docs/protocol.md` is the specification.

mod blocking;
mod config;
mod dispatcher;
mod endpoint;
mod late_opens;
mod location;
mod request;
mod train;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use vumara_authority::{Encoding, TrainReply};
use vumara_crossing::{PermittedBlock, Planner};
use vumara_layout::{AreaId, Network, NetworkBlock, NetworkSegment};
use vumara_protocol::{DeviceClass, DeviceKeys, Outcome, REPLICA_COUNT, ReplicaMask};

pub use self::blocking::{NetworkReply, NetworkTrainClient};
pub use self::config::NetworkServiceConfig;
pub use self::dispatcher::{
    AreaResult, AreaResults, AreaStatus, NetworkDispatcherClient, TrainOrderResult,
};
pub use self::location::{Holding, is_train_confined};
pub use self::request::{NetworkClientError, NetworkRequest};
use self::train::{AreaSession, NetworkTrain};
use crate::blocking::check_session;
use crate::distance::compute_distance_m;
use crate::owner_process::OwnerProcess;
use crate::position::is_facing_path;
use crate::{
    Client, ClientError, DeviceHandle, Event, GroupId, Micros, SessionId, SessionStatus, Ticket,
    TrainHandle, UsageError,
};

/// One device's keys. It cannot use an area for which it has none.
pub type NetworkKeys = BTreeMap<AreaId, DeviceKeys>;

/// A train of one network client. Trains are numbered from 0 in the order of addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NetworkTrainHandle(pub u32);

/// A set of 7 connections per area that trains share. Those to an area are open only while one of
/// the trains needs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NetworkGroupId(pub u32);

/// An event of one area's client, on which the network client has already acted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkEvent {
    /// The area.
    pub area: AreaId,
    /// The train, if the event is about an input of one that [`NetworkClient::add_train`] added.
    pub train: Option<NetworkTrainHandle>,
    /// Its handles and tickets are those of the area's client.
    pub event: Event,
}

struct AreaGroup {
    id: GroupId,
    /// The trains that need the connections.
    user_count: u32,
}

struct AreaClient {
    client: Client,
    addresses: [SocketAddr; REPLICA_COUNT],
    /// By [`NetworkGroupId`].
    groups: Vec<AreaGroup>,
    trains: BTreeMap<TrainHandle, NetworkTrainHandle>,
    /// The trains that have a path, a block or a stop here.
    urgent_train_count: u32,
}

/// One [`Client`] per area, and any number of trains that use them all. It does no I/O: a transport
/// drives it through [`crate::Endpoint`], and the application must drain [`Self::poll_event`].
///
/// Equal calls give equal outputs. Methods panic on a handle, group or area of another client.
pub struct NetworkClient {
    owner: OwnerProcess,
    network: Network,
    /// By [`AreaId`].
    areas: Vec<AreaClient>,
    trains: Vec<NetworkTrain>,
    /// Those that may have a deferred open.
    deferring_trains: BTreeSet<NetworkTrainHandle>,
    events: VecDeque<NetworkEvent>,
}

impl NetworkClient {
    /// Takes each area's client, which must have the area's layout in `network`, and its replicas'
    /// device addresses.
    ///
    /// # Panics
    /// If `clients` are not those of the areas of `network`, in order.
    pub fn new(network: Network, clients: Vec<(Client, [SocketAddr; REPLICA_COUNT])>) -> Self {
        let cluster_ids = clients.iter().map(|it| it.0.get_cluster().id.0);
        assert!(
            cluster_ids.eq(network.areas().iter().map(|area| area.cluster_id)),
            "the cluster_id of each client must be that of its area"
        );
        let area_count = clients.len();
        let create_area = |(mut client, addresses): (Client, _)| {
            client.share_descriptors(area_count);
            AreaClient {
                client,
                addresses,
                groups: Vec::new(),
                trains: BTreeMap::new(),
                urgent_train_count: 0,
            }
        };
        Self {
            owner: OwnerProcess::current(),
            network,
            areas: clients.into_iter().map(create_area).collect(),
            trains: Vec::new(),
            deferring_trains: BTreeSet::new(),
            events: VecDeque::new(),
        }
    }

    /// Returns the layouts against which paths are checked.
    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Returns the client of `area`, for its configuration and the state of its replicas.
    pub fn get_area_client(&self, area: AreaId) -> &Client {
        &self.areas[area.index()].client
    }

    /// Returns the client of `area`, to which sensors, dispatchers and their groups may be added.
    /// Its trains, events and connections belong to the network client.
    pub fn get_area_client_mut(&mut self, area: AreaId) -> &mut Client {
        &mut self.areas[area.index()].client
    }

    /// Adds a group for trains.
    pub fn add_group(&mut self) -> NetworkGroupId {
        for area in &mut self.areas {
            let id = area.client.add_group(ReplicaMask::ALL);
            area.client.suspend_group(id);
            area.groups.push(AreaGroup { id, user_count: 0 });
        }
        NetworkGroupId(self.areas[0].groups.len() as u32 - 1)
    }

    /// Adds a train that uses the connections of `group`, and starts opening its session in every
    /// area of `keys`, which fences its earlier clients. An area whose roster lacks the train first
    /// has to announce the change that added it.
    pub fn add_train(
        &mut self,
        now: Micros,
        group: NetworkGroupId,
        keys: NetworkKeys,
    ) -> Result<NetworkTrainHandle, NetworkClientError> {
        let mut first_index = None;
        for (&area, keys) in &keys {
            let Some(AreaClient { client, .. }) = self.areas.get(area.index()) else {
                return Err(NetworkClientError::UnknownArea(area));
            };
            let error = match client.get_cluster().roster.classify_device(keys.device) {
                _ if client.has_device(keys.device) => UsageError::DuplicateDevice(keys.device),
                Some(DeviceClass::Train(index)) if *first_index.get_or_insert(index) != index => {
                    return Err(NetworkClientError::DifferentTrains {
                        area: self.network.area_name(area).to_owned(),
                        train: index,
                        expected: first_index.unwrap_or(index),
                    });
                }
                Some(DeviceClass::Train(_)) | None => continue,
                Some(_) => UsageError::WrongClass(keys.device, "train"),
            };
            return Err(self.describe_error(area, error));
        }
        let handle = NetworkTrainHandle(self.trains.len() as u32);
        (self.trains).push(NetworkTrain::new(group, self.network.areas()));
        for (area, keys) in keys {
            self.open_session(now, handle, area, keys);
        }
        Ok(handle)
    }

    /// Calls [`Planner::restore_stop`]. Call it after [`Self::add_train`] for each area in which
    /// [`crate::LinkStore::has_stop`], and pass [`Planner::find_stop_to_store`] to that store.
    pub fn restore_stop(&mut self, train: NetworkTrainHandle, area: AreaId) {
        self.trains[train.0 as usize].planner.restore_stop(area);
    }

    /// Like [`Self::restore_stop`], for [`crate::LinkStore::has_deregistration`] and
    /// [`Planner::is_deregistering`].
    pub fn restore_deregistration(&mut self, train: NetworkTrainHandle, area: AreaId) {
        (self.trains[train.0 as usize].planner).restore_deregistration(area);
    }

    /// Like [`Self::restore_stop`], for [`crate::LinkStore::load_session`] in every area. It lets the first
    /// open tell whether the restored deregistration may be of an earlier journey.
    pub fn restore_session(&mut self, train: NetworkTrainHandle, area: AreaId, session: SessionId) {
        let train = &mut self.trains[train.0 as usize];
        train.last_sessions[area.index()].get_or_insert(session);
        train.has_stored_sessions = true;
    }

    /// Returns the last session that `train` has opened in `area`, or else the restored one. Pass it to
    /// [`crate::LinkStore::save_session`] after each [`Outcome::SessionOpened`].
    pub fn get_last_session(&self, train: NetworkTrainHandle, area: AreaId) -> SessionId {
        self.get_train(train).last_sessions[area.index()].unwrap_or_default()
    }

    /// Calls [`Client::restart_train`] in every area, and discards the plan of `train`. It keeps what
    /// a new process would restore.
    pub fn restart_train(&mut self, now: Micros, train: NetworkTrainHandle) {
        let mut planner = Planner::new(self.network.areas());
        for area in self.network.area_ids() {
            if self.get_planner(train).find_stop_to_store(area) == Some(true) {
                planner.restore_stop(area);
            }
            if self.get_planner(train).is_deregistering(area) {
                planner.restore_deregistration(area);
            }
        }
        self.trains[train.0 as usize].restart(now, planner, &mut self.areas);
    }

    /// Calls [`Client::replace_keys`] in `area`, or gives the train its first keys there.
    pub fn replace_keys(
        &mut self,
        now: Micros,
        train: NetworkTrainHandle,
        area: AreaId,
        keys: DeviceKeys,
    ) -> Result<(), NetworkClientError> {
        let Some(session) = self.get_train(train).sessions.get(area.index()) else {
            return Err(NetworkClientError::UnknownArea(area));
        };
        let AreaSession::Added(handle, _) = *session else {
            self.open_session(now, train, area, keys);
            return self.check_area(train, area);
        };
        (self.get_area_client_mut(area))
            .replace_keys(now, DeviceHandle::Train(handle), keys)
            .map_err(|error| self.describe_error(area, error))?;
        self.trains[train.0 as usize].update_connections(&mut self.areas);
        Ok(())
    }

    fn open_session(
        &mut self,
        now: Micros,
        handle: NetworkTrainHandle,
        area: AreaId,
        keys: DeviceKeys,
    ) {
        let (train, state) = (
            &mut self.trains[handle.0 as usize],
            &mut self.areas[area.index()],
        );
        let (group, device) = (state.groups[train.group.0 as usize].id, keys.device);
        let roster = &state.client.get_cluster().roster;
        train.sessions[area.index()] = match roster.classify_device(device) {
            None => AreaSession::Unlisted(Box::new(keys)),
            Some(DeviceClass::Train(index)) if *train.index.get_or_insert(index) != index => {
                AreaSession::OtherTrain {
                    train: index,
                    expected: train.index.unwrap_or(index),
                }
            }
            Some(_) => match state.client.add_train(group, keys) {
                Ok(area_handle) => {
                    state.trains.insert(area_handle, handle);
                    (state.client).open_session(now, DeviceHandle::Train(area_handle));
                    state.client.start_epoch_checks(now);
                    AreaSession::Added(area_handle, device)
                }
                Err(error) => AreaSession::Rejected(error),
            },
        };
        train.defer_first_opens(&mut self.areas);
        train.spread_fence(now, &mut self.areas);
        train.update_connections(&mut self.areas);
    }

    fn get_train(&self, train: NetworkTrainHandle) -> &NetworkTrain {
        &self.trains[train.0 as usize]
    }

    fn describe_error(&self, area: AreaId, error: impl Into<ClientError>) -> NetworkClientError {
        NetworkClientError::Area {
            area: self.network.area_name(area).to_owned(),
            source: error.into(),
        }
    }

    /// Fails if `train` has no keys for `area`, or if `area` has refused its session.
    pub fn check_area(
        &self,
        train: NetworkTrainHandle,
        area: AreaId,
    ) -> Result<(), NetworkClientError> {
        match &self.get_train(train).sessions[area.index()] {
            AreaSession::WithoutKeys => Err(NetworkClientError::MissingKeys {
                area: self.network.area_name(area).to_owned(),
            }),
            AreaSession::Rejected(error) => Err(self.describe_error(area, error.clone())),
            &AreaSession::OtherTrain { train, expected } => {
                Err(NetworkClientError::DifferentTrains {
                    area: self.network.area_name(area).to_owned(),
                    train,
                    expected,
                })
            }
            AreaSession::Unlisted(_) => Ok(()),
            AreaSession::Added(_, device) => {
                check_session(*device, self.get_session_status(train, area))
                    .map_err(|error| self.describe_error(area, error))
            }
        }
    }

    /// Returns the state of the session of `train` in `area`.
    pub fn get_session_status(&self, train: NetworkTrainHandle, area: AreaId) -> SessionStatus {
        let handle = self.get_train(train).find_handle(area);
        handle.map_or(SessionStatus::Closed, |handle| {
            (self.get_area_client(area)).get_session_status(DeviceHandle::Train(handle))
        })
    }

    /// Sends each area its share of `request`, which supersedes the earlier ones of `train`. Replies
    /// can cause further requests, which renew no permission beyond the lifetime of this one. From
    /// this call on, [`Self::get_permitted_blocks`] omits every block that `request` does not retain.
    ///
    /// Returns the areas that then have an unanswered request, each with its ticket in that area's events.
    /// After an error nothing was sent, and the previous request still applies.
    pub fn send_request(
        &mut self,
        now: Micros,
        handle: NetworkTrainHandle,
        request: &NetworkRequest,
    ) -> Result<Vec<(AreaId, Ticket)>, NetworkClientError> {
        request.check_path(&self.network)?;
        for run in request
            .get_path()
            .chunk_by(|first, second| first.area == second.area)
        {
            let area = run[0].area;
            self.check_area(handle, area)?;
            if let NetworkRequest::Register { .. } = request
                && let AreaSession::Unlisted(keys) = &self.get_train(handle).sessions[area.index()]
            {
                return Err(self.describe_error(area, UsageError::WrongClass(keys.device, "train")));
            }
        }
        let train = &mut self.trains[handle.0 as usize];
        train.record_request(now, &mut self.areas);
        let requests = match request {
            NetworkRequest::Register { path } => train.planner.plan_registration(now, path),
            NetworkRequest::Move { path, marks } => train.planner.plan_move(now, path, *marks),
        };
        train.send_requests(now, requests, &mut self.areas);
        Ok(train.list_pending_tickets())
    }

    /// Returns the blocks on which `train` may move at `now`, from its rear forward. The train must
    /// brake if there are none, and must obey each block's speed limit and `is_on_sight`.
    /// `occupied_segments` are all that any part of the train is on, in its direction of travel. So a
    /// train that has reversed has no permission until it has requested that direction.
    pub fn get_permitted_blocks(
        &self,
        now: Micros,
        train: NetworkTrainHandle,
        occupied_segments: &[NetworkSegment],
    ) -> Vec<PermittedBlock> {
        let train = self.get_train(train);
        if !self.owner.is_current() || !is_facing_path(train.planner.get_path(), occupied_segments)
        {
            return Vec::new();
        }
        let find_permission = |segment: NetworkSegment, path_ahead: &[NetworkSegment]| {
            let (area, handle) = (segment.area, train.find_handle(segment.area)?);
            let is_ahead = |segment| {
                let forward = NetworkSegment { area, segment };
                path_ahead.contains(&forward)
                    || path_ahead.contains(&self.network.segment_reverse(forward))
            };
            (self.get_area_client(area)).find_block_permission(
                now,
                handle,
                segment.segment,
                is_ahead,
            )
        };
        (train.planner).get_permitted_blocks(now, occupied_segments, find_permission)
    }

    /// Returns the metres from the front of `train` to the exit of the last of
    /// [`Self::get_permitted_blocks`], or 0 if there are none. The front is `front_offset_m` past the
    /// entry of its block.
    pub fn get_permitted_distance_m(
        &self,
        now: Micros,
        train: NetworkTrainHandle,
        occupied_segments: &[NetworkSegment],
        front_offset_m: f64,
    ) -> f64 {
        let blocks = self.get_permitted_blocks(now, train, occupied_segments);
        let segments = blocks.iter().map(|&PermittedBlock { area, held }| {
            let segment = NetworkSegment::from((area, held.segment));
            let is_occupied = occupied_segments.contains(&segment)
                || occupied_segments.contains(&self.network.segment_reverse(segment));
            (&**self.network.area_layout(area), held.segment, is_occupied)
        });
        compute_distance_m(segments, front_offset_m)
    }

    /// Returns the last reply of `area` that `train` accepted. It is no permission to move.
    pub fn get_train_reply(&self, train: NetworkTrainHandle, area: AreaId) -> Option<&TrainReply> {
        (self.get_area_client(area)).get_train_reply(self.get_train(train).find_handle(area)?)
    }

    /// Returns a held block that an area asks `train` to give back (rule 26).
    pub fn find_recalled_block(&self, train: NetworkTrainHandle) -> Option<NetworkBlock> {
        self.network.area_ids().find_map(|area| {
            let block = self.get_train_reply(train, area)?.find_recalled_block()?;
            Some(NetworkBlock { area, block })
        })
    }

    /// Returns what `train` holds, which area has stopped it, and which it waits for.
    pub fn get_planner(&self, train: NetworkTrainHandle) -> &Planner {
        &self.get_train(train).planner
    }

    /// Removes the oldest event.
    pub fn poll_event(&mut self) -> Option<NetworkEvent> {
        (self.events.pop_front()).or_else(|| {
            self.network
                .area_ids()
                .find_map(|area| self.take_event(area))
        })
    }

    fn take_event(&mut self, area: AreaId) -> Option<NetworkEvent> {
        let state = &mut self.areas[area.index()];
        let event = state.client.poll_event()?;
        let train = match event {
            Event::Sent {
                device: DeviceHandle::Train(handle),
                ..
            }
            | Event::Answered {
                device: DeviceHandle::Train(handle),
                ..
            }
            | Event::BlockOccupied { train: handle, .. } => state.trains.get(&handle).copied(),
            _ => None,
        };
        Some(NetworkEvent { area, train, event })
    }

    /// Must follow each call that gives the client of `area` bytes, so that no permission is derived
    /// from one area's new reply and an outdated plan.
    fn handle_events(&mut self, now: Micros, area: AreaId) {
        if self.get_area_client_mut(area).take_fence_flag() {
            (self.trains.iter()).for_each(|train| train.spread_fence(now, &mut self.areas));
        }
        while let Some(event) = self.take_event(area) {
            match (&event.event, event.train) {
                (
                    Event::Answered {
                        certificate,
                        is_superseded,
                        ..
                    },
                    Some(handle),
                ) => {
                    let (train, answer) =
                        (&mut self.trains[handle.0 as usize], &certificate.answer);
                    let requests = match (answer.outcome, TrainReply::decode(&answer.decision)) {
                        (Outcome::Executed, Ok(reply)) if *is_superseded => {
                            train.planner.handle_superseded_reply(area, &reply);
                            Vec::new()
                        }
                        (Outcome::Executed | Outcome::SessionOpened, Ok(reply)) => {
                            train.late_opens.record_reply(now, area);
                            if answer.outcome == Outcome::SessionOpened {
                                train.record_session(area, answer.session, &self.areas);
                                train.defer_first_opens(&mut self.areas);
                            }
                            train.handle_reply(now, area, &reply, &mut self.areas)
                        }
                        (Outcome::SessionMismatch, _) => {
                            train.schedule_open(now, area, answer.session, &mut self.areas);
                            self.deferring_trains.insert(handle);
                            Vec::new()
                        }
                        _ => Vec::new(),
                    };
                    train.send_requests(now, requests, &mut self.areas);
                }
                (Event::Recovered { .. }, _) => {
                    for train in &mut self.trains {
                        train.planner.handle_recovery(area);
                        train.update_connections(&mut self.areas);
                    }
                }
                (Event::Reconfigured(_), _) => {
                    for train in (0..self.trains.len() as u32).map(NetworkTrainHandle) {
                        if let AreaSession::Unlisted(keys) =
                            &self.get_train(train).sessions[area.index()]
                        {
                            self.open_session(now, train, area, DeviceKeys::clone(keys));
                        }
                        // The link may have reopened a session whose layout was refused.
                        self.trains[train.0 as usize].update_connections(&mut self.areas);
                    }
                }
                _ => {}
            }
            self.events.push_back(event);
        }
        (self.deferring_trains)
            .retain(|it| self.trains[it.0 as usize].confirm_sessions(now, &mut self.areas));
    }
}
