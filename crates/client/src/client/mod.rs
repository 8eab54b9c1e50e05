//! The client without I/O: any number of devices in any number of groups, on one thread.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use vumara_authority::{
    Command, Encoding, HeldBlock, Layout, Parameters, Request, SegmentId, SensorState, TrainReply,
};
use vumara_change::{ClusterCommand, Link, SignedLink};
use vumara_crossing::is_same_link;
use vumara_protocol::prefetch::prefetch_item;
use vumara_protocol::{
    Cluster, DeviceClass, DeviceId, DeviceKeys, InputKind, REPLICA_COUNT, ReplicaMask,
    SignedStatement,
};

use crate::command_date::CommandDate;
use crate::connections::Connections;
use crate::controller::Controller;
use crate::device_table::DeviceTable;
use crate::distance::compute_distance_m;
use crate::heights::CertifiedHeights;
use crate::owner_process::OwnerProcess;
use crate::sensor::{self, Sensor};
use crate::session::{Outbox, ProbeBudget};
use crate::signed_device::SignedDevice;
use crate::stated_layout::StatedLayout;
use crate::voter::SignatureChecker;
use crate::{
    DeviceHandle, DispatcherHandle, Event, GroupId, Micros, ReplicaStatus, SensorHandle,
    SessionStatus, Ticket, TrainHandle,
};

/// A call that the client refused. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UsageError {
    /// The keys are not those of a device of the expected class.
    #[error("device={0} is not a {1} of this cluster")]
    WrongClass(DeviceId, &'static str),
    /// The new keys belong to another device than the old ones.
    #[error("device={0} is not the device whose keys are being replaced")]
    WrongDevice(DeviceId),
    /// The device was added before.
    #[error("device={0} is already in this client")]
    DuplicateDevice(DeviceId),
    /// The encoded request or command is longer than a replica accepts.
    #[error("payload_bytes={0} exceeds max_payload_bytes={1}")]
    PayloadTooLong(usize, usize),
    /// The dispatcher's previous command has no certified answer yet.
    #[error("device={0} already has an outstanding command")]
    CommandOutstanding(DeviceId),
}

/// Calls a method on the session of any device.
macro_rules! with_session {
    ($client:expr, $device:expr, $($member:tt)+) => {
        match $device {
            DeviceHandle::Sensor(handle) => $client.sensors[handle.0 as usize].session.$($member)+,
            DeviceHandle::Train(handle) => $client.trains[handle.0 as usize].session.$($member)+,
            DeviceHandle::Dispatcher(handle) => {
                $client.dispatchers[handle.0 as usize].session.$($member)+
            }
            DeviceHandle::Controller(handle) => {
                $client.controllers[handle.0 as usize].session.$($member)+
            }
        }
    };
}

// Declared after the macro, which it uses.
mod address_search;
mod areas;
mod chain;
mod controllers;
mod epochs;
mod group_cache;
mod groups;
mod history;
mod keys;
mod notifications;
mod resending;
mod traffic;

pub(crate) use history::HighestCertificate;

/// Devices, their connections and their votes. A transport drives it through [`crate::Endpoint`], and the
/// application must drain [`Self::poll_event`].
///
/// Equal seeds and calls give equal outputs. Methods panic on a handle or group of another client.
/// In a forked process, it hands out no permission and no switch command.
///
/// A *group* is 7 connections, for one device or tens of thousands. The groups of a client share
/// heights, verified signatures and connection pacing. With 8 or more devices, inputs share frames,
/// and replicas write at most every 4 ms (`set_answer_interval`). In an area with over 32,000 reports
/// a second, an unchanged report may wait 25 ms for others of its group.
///
/// The event for a ticket also settles the lower ones. A repetition has the ticket of the call that
/// it repeats, so one ticket can be answered several times.
///
/// # Changes of session
///
/// - After `replace_keys`, a train keeps its permission, within what the open's reply allows. An
///   unacknowledged report is sent again, dated as it was observed, but keys of another generation
///   abandon a `Clear`. An unanswered command is abandoned, and may have executed.
/// - When the client learns that another process has had the session, or that the session is
///   refused or lost, a train's permission ends until a new request is accepted. A `Clear` that was
///   observed before the takeover's new session opened is abandoned. Other reports wait for a
///   session.
/// - When the client's first session in a key generation is not the device's first, an earlier
///   `Clear` makes the block `Unknown`, since another process may have reported a later `Occupied`.
/// - A controller reports only what it has observed since its session opened.
/// - A shorter `permission_lifetime_ms` applies at once, and a longer one only to later requests.
/// - A device's first input to a replica whose key was replaced, or to any after a recovery, takes
///   one more round trip.
pub struct Client {
    pub(crate) owner: OwnerProcess,
    cluster: Arc<Cluster>,
    /// The adopted statements of the recovery keys, oldest first.
    statements: Vec<SignedStatement>,
    link: Option<Link>,
    /// The adopted links, oldest first.
    signed_links: Vec<SignedLink>,
    /// The device addresses that a manifest or links have set.
    moved_addresses: [Option<SocketAddr>; REPLICA_COUNT],
    address_search: Option<address_search::AddressSearch>,
    sensors: Vec<Sensor>,
    trains: Vec<SignedDevice>,
    dispatchers: Vec<SignedDevice>,
    controllers: Vec<Controller>,
    handles: DeviceTable,
    group_members: Vec<Vec<DeviceHandle>>,
    recent_groups: groups::RecentGroups,
    checker: SignatureChecker,
    outbox: Outbox,
    next_resend_sweep_us: Micros,
    /// When the client last sent a request, or a probe for a height.
    height_probed_us: Micros,
}

impl Client {
    /// Creates a client without devices. `nonce_seed` must be random, and new on every start.
    ///
    /// `layout_digest` is the digest of the layout from which the application takes its segment and
    /// block numbers. The cluster opens no session if its own layout differs.
    pub fn new(
        cluster: Arc<Cluster>,
        parameters: &Parameters,
        layout_digest: &[u8; 32],
        nonce_seed: [u8; 32],
    ) -> Self {
        let mut connections = Connections::new(&cluster, nonce_seed);
        connections.set_report_rate(cluster.roster.sensor_count, parameters.report_interval_ms);
        Self {
            owner: OwnerProcess::current(),
            checker: SignatureChecker::new(cluster.clone()),
            cluster,
            statements: Vec::new(),
            link: None,
            signed_links: Vec::new(),
            moved_addresses: [None; REPLICA_COUNT],
            address_search: None,
            sensors: Vec::new(),
            trains: Vec::new(),
            dispatchers: Vec::new(),
            controllers: Vec::new(),
            handles: DeviceTable::default(),
            group_members: Vec::new(),
            recent_groups: Default::default(),
            outbox: Outbox {
                connections,
                events: VecDeque::new(),
                resends: Default::default(),
                nonces: ChaCha20Rng::from_seed(nonce_seed),
                probe_budget: ProbeBudget::default(),
                delayed_repetitions: Default::default(),
                heights: CertifiedHeights::new(parameters),
                highest_certificate: HighestCertificate::default(),
                layout: StatedLayout::new(layout_digest),
                parameters: *parameters,
                is_left_epoch_discarded: false,
                has_fenced_device: false,
            },
            next_resend_sweep_us: 0,
            height_probed_us: 0,
        }
    }

    /// Lets replicas hold back the answers of a busy group for `interval_ms`, instead of 4 ms, so
    /// that they share packets. It applies to the groups that are added later.
    pub fn set_answer_interval(&mut self, interval_ms: u8) {
        self.outbox.connections.answer_interval_ms = Some(interval_ms);
    }

    fn set_parameters(&mut self, parameters: &Parameters) {
        let lifetime_us = parameters.permission_lifetime_ms.saturating_mul(1000);
        self.outbox.parameters = *parameters;
        for train in &mut self.trains {
            train.permission.limit_lifetime(lifetime_us);
        }
        self.outbox.heights.set_parameters(parameters);
        let sensor_count = self.cluster.roster.sensor_count;
        (self.outbox.connections).set_report_rate(sensor_count, parameters.report_interval_ms);
    }

    /// Queues the unchanged reports that wait for others. Returns whether there were any.
    pub(crate) fn write_held_reports(&mut self) -> bool {
        self.outbox.connections.write_held_reports(Micros::MAX)
    }

    /// Returns the parameters of the newest configuration that the client has verified.
    pub fn get_parameters(&self) -> &Parameters {
        &self.outbox.parameters
    }

    pub(crate) fn get_heights(&self) -> &CertifiedHeights {
        &self.outbox.heights
    }

    /// See [`Connections::share_descriptors`].
    pub(crate) fn share_descriptors(&mut self, area_count: usize) {
        self.outbox.connections.share_descriptors(area_count);
    }

    /// Adds a set of connections to `replicas`, which is normally [`ReplicaMask::ALL`].
    pub fn add_group(&mut self, replicas: ReplicaMask) -> GroupId {
        self.group_members.push(Vec::new());
        self.outbox.connections.add_group(replicas)
    }

    /// Adds a sensor that uses the connections of `group`. It gets no session while the cluster lacks it.
    pub fn add_sensor(
        &mut self,
        group: GroupId,
        keys: DeviceKeys,
    ) -> Result<SensorHandle, UsageError> {
        let handle = SensorHandle(self.sensors.len() as u32);
        self.register_device(group, keys.device, DeviceHandle::Sensor(handle))?;
        self.outbox
            .connections
            .reserve_device(group, sensor::MAX_FRAME_BYTES);
        self.sensors.push(Sensor::new(handle, group, keys));
        Ok(handle)
    }

    /// Adds a train that uses the connections of `group`.
    pub fn add_train(
        &mut self,
        group: GroupId,
        keys: DeviceKeys,
    ) -> Result<TrainHandle, UsageError> {
        let handle = TrainHandle(self.trains.len() as u32);
        let train = self.create_signed_device(group, keys, DeviceHandle::Train(handle))?;
        self.trains.push(train);
        Ok(handle)
    }

    /// Adds a dispatcher that uses the connections of `group`.
    pub fn add_dispatcher(
        &mut self,
        group: GroupId,
        keys: DeviceKeys,
    ) -> Result<DispatcherHandle, UsageError> {
        let handle = DispatcherHandle(self.dispatchers.len() as u32);
        let dispatcher =
            self.create_signed_device(group, keys, DeviceHandle::Dispatcher(handle))?;
        self.dispatchers.push(dispatcher);
        Ok(handle)
    }

    fn create_signed_device(
        &mut self,
        group: GroupId,
        keys: DeviceKeys,
        handle: DeviceHandle,
    ) -> Result<SignedDevice, UsageError> {
        self.register_device(group, keys.device, handle)?;
        let device = SignedDevice::new(handle, group, keys);
        self.outbox
            .connections
            .reserve_device(group, device.session.get_max_frame_bytes());
        Ok(device)
    }

    fn register_device(
        &mut self,
        group: GroupId,
        device: DeviceId,
        handle: DeviceHandle,
    ) -> Result<(), UsageError> {
        use {DeviceClass as Class, DeviceHandle as Handle};
        let roster = &self.cluster.roster;
        let class = match handle {
            // A recovery may have lost the change that added it, and its repetition needs the device.
            Handle::Sensor(_) | Handle::Controller(_) => roster.predict_device_class(device),
            _ => roster.classify_device(device),
        };
        match (handle, class) {
            (Handle::Sensor(_), Some(Class::Sensor(_)))
            | (Handle::Train(_), Some(Class::Train(_)))
            | (Handle::Dispatcher(_) | Handle::Controller(_), Some(Class::Dispatcher(_))) => {}
            (Handle::Sensor(_), _) => return Err(UsageError::WrongClass(device, "sensor")),
            (Handle::Train(_), _) => return Err(UsageError::WrongClass(device, "train")),
            (Handle::Dispatcher(_), _) => return Err(UsageError::WrongClass(device, "dispatcher")),
            (Handle::Controller(_), _) => return Err(UsageError::WrongClass(device, "controller")),
        }
        if self.has_device(device) {
            return Err(UsageError::DuplicateDevice(device));
        }
        self.group_members[group.0 as usize].push(handle);
        self.handles.insert_handle(device, handle);
        Ok(())
    }

    /// Starts opening the session of `device`, unless that has begun. The first report, request or
    /// command does this too. A train's session reply tells it what it holds.
    pub fn open_session(&mut self, now: Micros, device: DeviceHandle) {
        with_session!(self, device, ensure_open(now, &mut self.outbox));
    }

    /// Does for one train of a shared client what a restart of its process would do: the train loses its
    /// permission and its unanswered request, and opens a new session.
    pub fn restart_train(&mut self, now: Micros, train: TrainHandle) {
        self.trains[train.0 as usize].discard_state();
        self.open_session(now, DeviceHandle::Train(train));
    }

    /// Installs `keys` for `device`, and starts opening a session with them. Keys of the next
    /// generation revoke the current ones. An unanswered report or request is sent again, and a
    /// train keeps its permission. An unanswered command is abandoned.
    ///
    /// If another process has had the session meanwhile, the permission ends, and an unanswered
    /// `Clear` is abandoned, since that process may have reported a later `Occupied`. Keys of
    /// another generation always abandon it, since their sessions do not show such a takeover.
    pub fn replace_keys(
        &mut self,
        now: Micros,
        device: DeviceHandle,
        keys: DeviceKeys,
    ) -> Result<(), UsageError> {
        if with_session!(self, device, keys.device) != keys.device {
            return Err(UsageError::WrongDevice(keys.device));
        }
        match device {
            DeviceHandle::Sensor(sensor) => {
                self.sensors[sensor.0 as usize].replace_keys(now, keys, &mut self.outbox)
            }
            DeviceHandle::Train(train) => {
                self.trains[train.0 as usize].replace_keys(now, keys, &mut self.outbox)
            }
            DeviceHandle::Dispatcher(dispatcher) => {
                self.dispatchers[dispatcher.0 as usize].replace_keys(now, keys, &mut self.outbox)
            }
            DeviceHandle::Controller(controller) => {
                self.controllers[controller.0 as usize].replace_keys(now, keys, &mut self.outbox)
            }
        }
        self.replace_retired_connections(now, with_session!(self, device, group));
        Ok(())
    }

    /// Returns the generation of the keys that `device` uses.
    pub fn get_key_generation(&self, device: DeviceHandle) -> u16 {
        with_session!(self, device, keys.generation)
    }

    /// Returns the state of the session of `device`.
    pub fn get_session_status(&self, device: DeviceHandle) -> SessionStatus {
        with_session!(self, device, status)
    }

    /// Returns whether `device` has sent an input that has no certified answer yet.
    pub fn has_outstanding_input(&self, device: DeviceHandle) -> bool {
        !with_session!(self, device, outstanding.is_empty())
    }

    /// Returns whether `dispatcher` has a command that is neither answered nor abandoned.
    pub fn has_pending_command(&self, dispatcher: DispatcherHandle) -> bool {
        self.dispatchers[dispatcher.0 as usize].is_busy()
    }

    /// Returns whether the client has had answers for too short a time to prove the report of every
    /// working sensor fresh. A clear block may then be `Unknown` to a request that is sent at `now`.
    pub fn is_warming_up(&self, now: Micros) -> bool {
        !self.outbox.heights.spans_report_interval(now)
    }

    /// Reports what `sensor` detects at `now`. Call it on each change, and otherwise every
    /// `report_interval_ms`. No later report makes the cluster miss an `Occupied`.
    ///
    /// A `Clear` from before the client's first session makes the block `Unknown` until the next
    /// call, unless the sensor has never had a session.
    #[inline]
    pub fn report_state(
        &mut self,
        now: Micros,
        sensor: SensorHandle,
        state: SensorState,
    ) -> Ticket {
        self.sensors[sensor.0 as usize].report_state(now, state, &mut self.outbox)
    }

    /// Records that the last reported state of `sensor` still holds at `now`.
    pub(crate) fn renew_observation(&mut self, now: Micros, sensor: SensorHandle) {
        self.sensors[sensor.0 as usize].renew_observation(now);
    }

    /// Returns whether the last reported state of `sensor` was abandoned or counts as expired.
    pub(crate) fn needs_observation(&self, sensor: SensorHandle) -> bool {
        self.sensors[sensor.0 as usize].needs_observation()
    }

    /// Returns whether `sensor` has observed a state other than `Clear` again since it last sent it.
    pub(crate) fn has_unsent_renewal(&self, sensor: SensorHandle) -> bool {
        self.sensors[sensor.0 as usize].has_unsent_renewal()
    }

    /// Sends the observation of [`Self::has_unsent_renewal`], if there is one.
    pub(crate) fn send_renewal(&mut self, now: Micros, sensor: SensorHandle) {
        self.sensors[sensor.0 as usize].send_renewal(now, &mut self.outbox);
    }

    /// Loads the state of `sensor` into the cache. Calling this for a few dozen sensors before they
    /// report overlaps their cache misses.
    #[inline]
    pub fn prefetch_sensor(&self, sensor: SensorHandle) {
        prefetch_item(&self.sensors, sensor.0 as usize);
    }

    /// Like [`Self::prefetch_sensor`], for `train`.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_train(&self, train: TrainHandle) {
        prefetch_item(&self.trains, train.0 as usize);
    }

    /// Sends `request`, which supersedes the earlier ones of `train`. From this call on,
    /// [`Self::get_permitted_blocks`] omits every block that `request` does not retain.
    ///
    /// A notification makes the client repeat an accepted request, under its ticket and within its
    /// lifetime.
    pub fn send_request(
        &mut self,
        now: Micros,
        train: TrainHandle,
        request: &Request,
    ) -> Result<Ticket, UsageError> {
        let payload = encode_payload(request, InputKind::Request)?;
        self.height_probed_us = now;
        let train = &mut self.trains[train.0 as usize];
        Ok(train.send_request(now, request, payload, &mut self.outbox))
    }

    /// Sends `command`. The previous command of `dispatcher` must have been answered.
    pub fn send_command(
        &mut self,
        now: Micros,
        dispatcher: DispatcherHandle,
        command: &Command,
    ) -> Result<Ticket, UsageError> {
        self.send_dispatcher_input(now, now, dispatcher, command)
    }

    /// Like [`Self::send_command`], for a command about the cluster itself.
    pub fn send_cluster_command(
        &mut self,
        now: Micros,
        dispatcher: DispatcherHandle,
        command: &ClusterCommand,
    ) -> Result<Ticket, UsageError> {
        self.send_dispatcher_input(now, now, dispatcher, command)
    }

    /// Lets all later commands of `dispatcher` count as called at `decided_us`, so that the time since
    /// then counts against their confirmation window. `None` ends that.
    pub fn backdate_commands(
        &mut self,
        now: Micros,
        dispatcher: DispatcherHandle,
        decided_us: Option<Micros>,
    ) {
        self.dispatchers[dispatcher.0 as usize].fixed_date =
            decided_us.map(|decided_us| CommandDate::new(now, decided_us, &self.outbox.heights));
    }

    /// Sends `command`, which the application passed at `called_us`.
    pub(crate) fn send_dispatcher_input(
        &mut self,
        now: Micros,
        called_us: Micros,
        dispatcher: DispatcherHandle,
        command: &impl Encoding,
    ) -> Result<Ticket, UsageError> {
        let payload = encode_payload(command, InputKind::Command)?;
        let dispatcher = &mut self.dispatchers[dispatcher.0 as usize];
        if dispatcher.is_busy() {
            return Err(UsageError::CommandOutstanding(
                dispatcher.session.keys.device,
            ));
        }
        Ok(dispatcher.send_command(now, called_us, payload, &mut self.outbox))
    }

    /// Calls [`SignedDevice::repeat_command`] for the `command` that has just been refused.
    pub(crate) fn repeat_refused_command(
        &mut self,
        now: Micros,
        dispatcher: DispatcherHandle,
        command: &Command,
    ) -> Option<Ticket> {
        self.dispatchers[dispatcher.0 as usize].repeat_command(
            now,
            command.encode(),
            &mut self.outbox,
        )
    }

    /// Returns the last reply that `train` accepted. It is no permission to move.
    pub fn get_train_reply(&self, train: TrainHandle) -> Option<&TrainReply> {
        self.trains[train.0 as usize].permission.reply.as_ref()
    }

    /// Returns the blocks on which `train` may move at `now`, from the one under its rear forward.
    /// The train must brake if there are none, and must obey each block's speed limit and
    /// `is_on_sight`. `occupied_segments` are all that any part of the train is on, in either
    /// direction. The direction of travel is that of the newest request.
    ///
    /// A block that the newest reply leaves unconfirmed is returned as it was last permitted, until
    /// that permission would have lapsed.
    pub fn get_permitted_blocks(
        &self,
        now: Micros,
        train: TrainHandle,
        occupied_segments: &[SegmentId],
    ) -> &[HeldBlock] {
        if !self.owner.is_current() {
            return &[];
        }
        (self.trains[train.0 as usize].permission).get_permitted_blocks(now, occupied_segments)
    }

    /// Returns the metres from the front of `train` to the exit of the last of
    /// [`Self::get_permitted_blocks`], or 0 if there are none. The front is `front_offset_m` past the
    /// entry of its block. The permission counts up to the first segment that `layout` lacks.
    pub fn get_permitted_distance_m(
        &self,
        now: Micros,
        train: TrainHandle,
        layout: &Layout,
        occupied_segments: &[SegmentId],
        front_offset_m: f64,
    ) -> f64 {
        let blocks = self.get_permitted_blocks(now, train, occupied_segments);
        let segments = blocks.iter().map(|&HeldBlock { segment, .. }| {
            let is_occupied = (occupied_segments.iter()).any(|&it| is_same_link(it, segment));
            (layout, segment, is_occupied)
        });
        compute_distance_m(segments, front_offset_m)
    }

    /// Returns the path of the newest request of `train`.
    pub(crate) fn get_requested_path(&self, train: TrainHandle) -> &[SegmentId] {
        &self.trains[train.0 as usize].permission.path
    }

    /// Returns when the permission of `train` lapses unless an accepted request renews it.
    pub fn get_permission_deadline(&self, train: TrainHandle) -> Micros {
        self.trains[train.0 as usize].permission.lapses_at_us()
    }

    /// Returns what the client has observed of each replica.
    pub fn get_replica_statuses(&self) -> &[ReplicaStatus; REPLICA_COUNT] {
        &self.outbox.connections.monitor.statuses
    }

    /// Iterates over the events that [`Self::poll_event`] will return.
    pub fn iter_events(&self) -> impl Iterator<Item = &Event> {
        self.outbox.events.iter()
    }

    /// Removes the oldest event.
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.outbox.events.pop_front()
    }
}

fn encode_payload(value: &impl Encoding, kind: InputKind) -> Result<Vec<u8>, UsageError> {
    let payload = value.encode();
    if payload.len() > kind.max_payload_bytes() {
        return Err(UsageError::PayloadTooLong(
            payload.len(),
            kind.max_payload_bytes(),
        ));
    }
    Ok(payload)
}
