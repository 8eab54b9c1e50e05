//! Blocking clients for one train, a group of sensors and one dispatcher.
//!
//! Connections are served only during a call.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use vumara_authority::{
    BlockId, Command, CommandReply, DecodeError, Detection, Encoding, HeldBlock, Layout,
    Parameters, Request, SegmentId, SensorState, TrainReply,
};
use vumara_change::{ClusterCommand, ClusterReply, Link};
use vumara_config::{ClusterConfig, ConfigError};
use vumara_protocol::{
    AnswerCertificate, Cluster, DeviceClass, DeviceId, DeviceKeys, MATCH_QUORUM, Outcome,
    REPLICA_COUNT, ReplicaMask,
};

use crate::renewal_delay::RenewalDelay;
use crate::report_schedule::ReportSchedule;
use crate::{
    Client, DeviceHandle, DispatcherHandle, Event, GroupId, LinkStore, Micros, ReplicaStatus,
    SensorHandle, SessionStatus, Ticket, TrainHandle, Transport, UsageError, read_monotonic_us,
};

/// The time between the queries of a dispatcher whose client is warming up.
const QUERY_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long [`SensorClient::new`] waits for the change that added a sensor.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(10);

/// What a device must know about a cluster. All of it is in the public cluster file.
#[derive(Clone, Debug)]
pub struct ServiceConfig {
    /// Verifies the replicas' signatures.
    pub cluster: Arc<Cluster>,
    /// The report interval and the permission lifetime.
    pub parameters: Parameters,
    /// The layout that sensors and dispatchers state. A train states its own.
    pub layout_digest: [u8; 32],
    /// The replicas' device listeners.
    pub addresses: [SocketAddr; REPLICA_COUNT],
    /// Where verified links are stored: `VUMARA_LINK_DIRECTORY`, or `links` beside the cluster file.
    pub link_directory: PathBuf,
    /// Whether connecting fails if `link_directory` is damaged or not writable, as it does by default.
    /// Otherwise a client only warns when it cannot store a link.
    pub requires_link_directory: bool,
}

impl From<&ClusterConfig> for ServiceConfig {
    fn from(config: &ClusterConfig) -> Self {
        Self {
            cluster: config.to_cluster(),
            parameters: config.parameters,
            layout_digest: config.layout_digest.0,
            addresses: config.get_device_addresses(),
            link_directory: (std::env::var_os("VUMARA_LINK_DIRECTORY").filter(|it| !it.is_empty()))
                .map_or_else(|| config.path.with_file_name("links"), PathBuf::from),
            requires_link_directory: true,
        }
    }
}

/// Why a blocking call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// Nothing was sent.
    #[error(transparent)]
    Usage(#[from] UsageError),
    /// The input may still take effect.
    #[error("no 3 matching answers within timeout={timeout:?} ({})", describe_replicas(.replicas))]
    Timeout {
        /// The limit that was exceeded.
        timeout: Duration,
        /// The state of the connections, by replica index.
        replicas: Box<[ReplicaStatus; REPLICA_COUNT]>,
    },
    /// The device needs keys of the cluster's current generation for it.
    #[error("the keys of device={0} are revoked, or of a generation that has not been issued")]
    KeysRevoked(DeviceId),
    /// The device numbers blocks and segments differently from the cluster, or is the sensor of a
    /// retired block.
    #[error(
        "the layout of device={0} differs from the cluster's, or its block is retired: install \
         the cluster's layout file"
    )]
    LayoutMismatch(DeviceId),
    /// The [`SensorClient`] has no keys for this block.
    #[error("block={} has no sensor in this client", .0.0)]
    UnknownBlock(BlockId),
    /// Three replicas signed a decision that this version cannot read.
    #[error("the certified decision cannot be decoded: {0}")]
    Decision(#[from] DecodeError),
    /// [`ServiceConfig::link_directory`] is damaged or not writable. Nothing was sent.
    #[error(transparent)]
    LinkDirectory(#[from] ConfigError),
    /// The operating system refused a poll or a timer.
    #[error("the transport failed: {0}")]
    Io(#[from] io::Error),
}

/// Fails if a session in `status` can send nothing further.
pub(crate) fn check_session(device: DeviceId, status: SessionStatus) -> Result<(), ClientError> {
    match status {
        SessionStatus::KeysRevoked => Err(ClientError::KeysRevoked(device)),
        SessionStatus::LayoutMismatch => Err(ClientError::LayoutMismatch(device)),
        _ => Ok(()),
    }
}

fn describe_missing_key(replica_index: usize, device: DeviceId) -> String {
    format!(
        "replica={replica_index}: the key file of device={device} has no key for its master secret, \
         so issue the file again"
    )
}

fn describe_replicas(replicas: &[ReplicaStatus; REPLICA_COUNT]) -> String {
    let descriptions = replicas.iter().enumerate().map(|(index, status)| {
        if let Some(device) = status.device_without_key {
            return describe_missing_key(index, device);
        }
        match (&status.last_error, status.connected_count) {
            (None, 0) => format!("replica={index}: connecting"),
            (Some(error), 0) => format!("replica={index}: {error}"),
            (None, _) => format!("replica={index}: connected"),
            (Some(error), _) => format!("replica={index}: reconnected after {error}"),
        }
    });
    descriptions.collect::<Vec<_>>().join("; ")
}

/// A decoded reply, with the proof that 3 replicas signed it.
#[derive(Clone, Debug)]
pub struct Certified<T> {
    /// The decision.
    pub reply: T,
    /// Anyone can verify it with the cluster file.
    pub certificate: AnswerCertificate,
}

/// One group of connections and its sockets.
struct Driver {
    client: Client,
    group: GroupId,
    transport: Transport,
    link_store: LinkStore,
    /// By replica index.
    has_warned_of_key: [bool; REPLICA_COUNT],
    /// The only train or dispatcher, once it has opened a session.
    device: Option<(DeviceId, DeviceHandle)>,
}

pub(crate) fn compute_deadline(timeout: Duration) -> Micros {
    read_monotonic_us().saturating_add(timeout.as_micros().try_into().unwrap_or(Micros::MAX))
}

/// Creates a client that has adopted its stored links.
pub(crate) fn create_client(
    config: &ServiceConfig,
    layout_digest: &[u8; 32],
) -> Result<(Client, LinkStore), ClientError> {
    let mut client = Client::new(
        config.cluster.clone(),
        &config.parameters,
        layout_digest,
        rand::random(),
    );
    let link_store = if config.requires_link_directory {
        LinkStore::open(&config.link_directory, &mut client)?
    } else {
        let mut store = LinkStore::new(&config.link_directory, &client);
        // Replicas send the remaining links again, which replaces a damaged file.
        _ = store.load_links(&mut client);
        store
    };
    Ok((client, link_store))
}

/// No call times out while the other replicas suffice, but the fault margin is lower.
pub(crate) fn warn_of_missing_keys(client: &Client, has_warned: &mut [bool; REPLICA_COUNT]) {
    for (index, status) in client.get_replica_statuses().iter().enumerate() {
        if let Some(device) = status.device_without_key
            && !std::mem::replace(&mut has_warned[index], true)
        {
            _ = writeln!(
                io::stderr(),
                "warning: {}",
                describe_missing_key(index, device)
            );
        }
    }
}

pub(crate) fn create_timeout_error(client: &Client, timeout: Duration) -> ClientError {
    let replicas = Box::new(client.get_replica_statuses().clone());
    ClientError::Timeout { timeout, replicas }
}

impl Driver {
    fn new(config: &ServiceConfig, layout_digest: &[u8; 32]) -> Result<Self, ClientError> {
        let (mut client, link_store) = create_client(config, layout_digest)?;
        let group = client.add_group(ReplicaMask::ALL);
        Ok(Self {
            client,
            group,
            transport: Transport::new(config.addresses)?,
            link_store,
            has_warned_of_key: [false; REPLICA_COUNT],
            device: None,
        })
    }

    fn run_once(&mut self, deadline: Micros) -> io::Result<()> {
        self.transport.run_once(&mut self.client, deadline)?;
        warn_of_missing_keys(&self.client, &mut self.has_warned_of_key);
        self.link_store.save_links(&self.client)
    }

    /// Follows the chain until the roster has `device`, which a change may have added after the
    /// cluster file was copied. If the cluster has no such change, adding the device fails.
    fn wait_for_roster(&mut self, device: DeviceId, timeout: Duration) -> Result<(), ClientError> {
        let deadline = compute_deadline(timeout);
        while (self.client.get_cluster().roster.classify_device(device)).is_none() {
            if read_monotonic_us() >= deadline {
                let statuses = self.client.get_replica_statuses().iter();
                if statuses.filter(|it| it.connected_count > 0).count() < MATCH_QUORUM {
                    return Err(create_timeout_error(&self.client, timeout));
                }
                break;
            }
            self.run_once(deadline)?;
        }
        Ok(())
    }

    fn check_device(&self) -> Result<(), ClientError> {
        (self.device).map_or(Ok(()), |(id, handle)| {
            check_session(id, self.client.get_session_status(handle))
        })
    }

    /// Waits for the answer to `expected_ticket` of the only device. A retried open is skipped.
    fn wait_for_certificate(
        &mut self,
        expected_ticket: Ticket,
        timeout: Duration,
    ) -> Result<AnswerCertificate, ClientError> {
        let deadline = compute_deadline(timeout);
        loop {
            self.check_device()?;
            self.run_once(deadline)?;
            while let Some(event) = self.client.poll_event() {
                if let Event::Answered {
                    ticket,
                    certificate,
                    ..
                } = event
                    && ticket == expected_ticket
                    && let Outcome::Executed | Outcome::SessionOpened = certificate.answer.outcome
                {
                    return Ok(*certificate);
                }
            }
            if read_monotonic_us() >= deadline {
                return Err(create_timeout_error(&self.client, timeout));
            }
        }
    }

    fn open_session(
        &mut self,
        id: DeviceId,
        device: DeviceHandle,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        self.device = Some((id, device));
        self.client.open_session(read_monotonic_us(), device);
        self.wait_for_certificate(Ticket::OPEN, timeout).map(drop)
    }

    fn wait_for_reply<T: Encoding>(
        &mut self,
        ticket: Ticket,
        timeout: Duration,
    ) -> Result<Certified<T>, ClientError> {
        let certificate = self.wait_for_certificate(ticket, timeout)?;
        Ok(Certified {
            reply: T::decode(&certificate.answer.decision)?,
            certificate,
        })
    }
}

/// One train on its own connections.
pub struct TrainClient {
    driver: Driver,
    train: TrainHandle,
}

impl TrainClient {
    /// Opens a session, which fences every earlier client of this train. `layout` is the one from
    /// which the train takes its paths.
    pub fn connect(
        config: &ServiceConfig,
        layout: &Layout,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let (mut driver, id) = (Driver::new(config, &layout.digest())?, keys.device);
        driver.wait_for_roster(id, timeout)?;
        let train = driver.client.add_train(driver.group, keys)?;
        driver.open_session(id, DeviceHandle::Train(train), timeout)?;
        Ok(Self { driver, train })
    }

    /// Sends `request` and waits for its reply. After a timeout, send the next request as usual.
    pub fn send_request(
        &mut self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Certified<TrainReply>, ClientError> {
        let ticket = self
            .driver
            .client
            .send_request(read_monotonic_us(), self.train, request)?;
        self.driver.wait_for_reply(ticket, timeout)
    }

    /// Serves the connections for `duration`, and repeats the last request whenever the cluster has
    /// notified the train, so the permission can change. A train that requests less often than every
    /// 7/16 of `report_max_age_ms` must wait with this, or it cannot prove every report fresh.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), ClientError> {
        let (driver, deadline) = (&mut self.driver, compute_deadline(duration));
        while read_monotonic_us() < deadline {
            driver.run_once(deadline)?;
            while driver.client.poll_event().is_some() {}
        }
        driver.check_device()
    }

    /// Returns the last certified reply. After [`Self::connect`] it tells what the train holds.
    pub fn get_reply(&self) -> Option<&TrainReply> {
        self.driver.client.get_train_reply(self.train)
    }

    /// Returns the held block that the last reply asks the train to give back (rule 26). The permission
    /// keeps it: end the path before the block once the train can stop there.
    pub fn find_recalled_block(&self) -> Option<BlockId> {
        self.get_reply()?.find_recalled_block()
    }

    /// Calls [`Client::replace_keys`]. The next request completes it.
    pub fn replace_keys(&mut self, keys: DeviceKeys) -> Result<(), ClientError> {
        let device = DeviceHandle::Train(self.train);
        Ok((self.driver.client).replace_keys(read_monotonic_us(), device, keys)?)
    }

    /// Returns [`Client::get_link`].
    pub fn get_link(&self) -> Option<&Link> {
        self.driver.client.get_link()
    }

    /// Returns [`Client::get_permitted_blocks`] at the current time.
    pub fn get_permitted_blocks(&self, is_occupying: impl Fn(SegmentId) -> bool) -> &[HeldBlock] {
        self.driver
            .client
            .get_permitted_blocks(read_monotonic_us(), self.train, is_occupying)
    }
}

/// Returns whether `reply` answers a query, and might differ if more reports were provably fresh.
fn may_lack_reports(reply: &CommandReply) -> bool {
    match reply {
        CommandReply::Block { detection, .. } => *detection == Detection::Unknown,
        CommandReply::Restriction { summary, .. } => !summary.is_in_force,
        CommandReply::Restrictions { entries, .. } => entries.iter().any(|it| !it.is_in_force),
        CommandReply::Reasons { entries, .. } => entries.iter().any(|it| !it.summary.is_in_force),
        CommandReply::RestrictionDetails { entries, .. } => {
            entries.iter().any(|it| !it.summary.is_in_force)
        }
        _ => false,
    }
}

/// One dispatcher on its own connections.
pub struct DispatcherClient {
    driver: Driver,
    dispatcher: DispatcherHandle,
    /// The command whose call timed out.
    unanswered_ticket: Option<Ticket>,
    /// The newest command and the time of its first call, if it was sent before a working sensor
    /// had to report.
    early_query: Option<(Command, Micros)>,
}

impl DispatcherClient {
    /// Opens a session, which fences every earlier client of this dispatcher.
    pub fn connect(
        config: &ServiceConfig,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let (mut driver, id) = (Driver::new(config, &config.layout_digest)?, keys.device);
        driver.wait_for_roster(id, timeout)?;
        let dispatcher = driver.client.add_dispatcher(driver.group, keys)?;
        driver.open_session(id, DeviceHandle::Dispatcher(dispatcher), timeout)?;
        Ok(Self {
            driver,
            dispatcher,
            unanswered_ticket: None,
            early_query: None,
        })
    }

    /// Calls [`Client::backdate_commands`] with a value of [`read_monotonic_us`]. A program whose
    /// user decides before [`Self::connect`] must call this directly after it.
    pub fn backdate_commands(&mut self, decided_us: Option<Micros>) {
        (self.driver.client).backdate_commands(read_monotonic_us(), self.dispatcher, decided_us);
    }

    /// Sends `command` and waits for its reply. After a timeout the command may still take effect,
    /// and no other can be sent until [`Self::resume_command`] has returned its reply.
    ///
    /// While the client [is warming up](Client::is_warming_up), a query that shows a block as
    /// `Unknown`, or a closure as not in force, is repeated until the sensors have had time to report.
    /// `timeout` applies to each query.
    pub fn send_command(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        self.execute_command(command, read_monotonic_us(), timeout)
    }

    /// Like [`Self::send_command`], but never repeats a query, so it waits for no sensor.
    pub fn send_command_once(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let client = &mut self.driver.client;
        let ticket = client.send_command(read_monotonic_us(), self.dispatcher, command)?;
        self.early_query = None;
        self.wait_for_reply(ticket, timeout)
    }

    fn execute_command(
        &mut self,
        command: &Command,
        called_us: Micros,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let send = |console: &mut Self| {
            let (now, client) = (read_monotonic_us(), &mut console.driver.client);
            let ticket = client.send_command(now, console.dispatcher, command)?;
            let is_early_query =
                client.is_warming_up(now) && now < called_us + client.get_heights().span_us;
            console.early_query = is_early_query.then(|| (command.clone(), called_us));
            console.wait_for_reply(ticket, timeout)
        };
        self.repeat_while_warming_up(timeout, send, may_lack_reports)
    }

    /// Repeats the query `send` while its reply `is_unknown` only because the client may be too new.
    /// With a `report_max_age_ms` close to the interval that never ends, so the repetitions stop
    /// after the longer of `timeout` and one warm-up.
    pub(crate) fn repeat_while_warming_up<T>(
        &mut self,
        timeout: Duration,
        mut send: impl FnMut(&mut Self) -> Result<Certified<T>, ClientError>,
        is_unknown: impl Fn(&T) -> bool,
    ) -> Result<Certified<T>, ClientError> {
        let (started_us, deadline) = (read_monotonic_us(), compute_deadline(timeout));
        loop {
            let (now, client) = (read_monotonic_us(), &self.driver.client);
            let is_last = !client.is_warming_up(now)
                || now >= deadline.max(started_us + client.get_heights().span_us);
            let answer = send(self)?;
            if is_last || !is_unknown(&answer.reply) {
                return Ok(answer);
            }
            std::thread::sleep(QUERY_RETRY_INTERVAL);
        }
    }

    /// Sends a command about the cluster itself, and waits for its reply. After a timeout, connect
    /// again: [`ClusterCommand::ShowConfiguration`] then tells whether a change was applied.
    pub fn send_cluster_command(
        &mut self,
        command: &ClusterCommand,
        timeout: Duration,
    ) -> Result<Certified<ClusterReply>, ClientError> {
        let client = &mut self.driver.client;
        let ticket = client.send_cluster_command(read_monotonic_us(), self.dispatcher, command)?;
        self.driver.wait_for_reply(ticket, timeout)
    }

    /// Returns the number of the newest configuration whose link the client has verified.
    pub fn get_configuration_number(&self) -> u32 {
        self.driver.client.get_cluster().configuration_number
    }

    /// Returns the `permission_lifetime_ms` of configuration `number`, if the client has received its link.
    pub fn find_permission_lifetime_ms(&self, number: u32) -> Option<u64> {
        self.driver.client.find_permission_lifetime_ms(number)
    }

    /// Returns [`Client::get_link`].
    pub fn get_link(&self) -> Option<&Link> {
        self.driver.client.get_link()
    }

    /// Continues to wait for the command that timed out. Returns `None` if there is none. A query
    /// is repeated as by [`Self::send_command`].
    pub fn resume_command(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<Certified<CommandReply>>, ClientError> {
        let Some(ticket) = self.unanswered_ticket else {
            return Ok(None);
        };
        let answer = self.wait_for_reply(ticket, timeout)?;
        match self.early_query.take() {
            Some((query, called_us)) if may_lack_reports(&answer.reply) => {
                self.execute_command(&query, called_us, timeout)
            }
            _ => Ok(answer),
        }
        .map(Some)
    }

    fn wait_for_reply(
        &mut self,
        ticket: Ticket,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let result = self.driver.wait_for_reply(ticket, timeout);
        self.unanswered_ticket = result.is_err().then_some(ticket);
        result
    }
}

/// Sensors that share one set of connections. Each repeats its state every `report_interval_ms`,
/// provided that the application keeps calling [`Self::run_for`].
pub struct SensorClient {
    driver: Driver,
    handles: BTreeMap<DeviceId, SensorHandle>,
    schedule: ReportSchedule,
    /// The sensors with a change of state, or any state other than `Clear`, that has neither
    /// executed nor been abandoned since it was set.
    unacknowledged: BTreeMap<SensorHandle, DeviceId>,
    /// The sensors whose next state counts as a change, since another process may have reported
    /// before their new session.
    reopened: BTreeSet<SensorHandle>,
    /// The sensors whose `Clear` was abandoned or expired when their session opened. The next call
    /// of [`Self::run_for`] repeats it, since the application can observe before that call.
    outdated_clears: BTreeSet<SensorHandle>,
    /// The sensors whose newest change a wait has already failed for, with `LayoutMismatch`.
    reported_mismatches: BTreeSet<SensorHandle>,
    /// The cluster has accepted the layout, so a `LayoutMismatch` means that a block is retired.
    is_layout_accepted: bool,
    renewal_delay: RenewalDelay,
}

impl SensorClient {
    /// Creates the sensors that `keys` belong to. Each opens its session with its first state.
    ///
    /// For a sensor that `config` lacks, it waits up to 10 s for the change that added it.
    pub fn new(
        config: &ServiceConfig,
        keys: impl IntoIterator<Item = DeviceKeys>,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config, &config.layout_digest)?;
        let mut handles = BTreeMap::new();
        for keys in keys {
            driver.wait_for_roster(keys.device, ROSTER_TIMEOUT)?;
            handles.insert(keys.device, driver.client.add_sensor(driver.group, keys)?);
        }
        Ok(Self {
            driver,
            handles,
            schedule: ReportSchedule::default(),
            unacknowledged: BTreeMap::new(),
            reopened: BTreeSet::new(),
            outdated_clears: BTreeSet::new(),
            reported_mismatches: BTreeSet::new(),
            is_layout_accepted: false,
            renewal_delay: RenewalDelay::default(),
        })
    }

    fn get_report_interval_us(&self) -> Micros {
        self.driver.client.get_parameters().report_interval_ms * 1000
    }

    /// Sets what the sensor of `block` detects now. The next blocking call transmits a change, or a
    /// repetition that is due. While the sensor's keys are revoked, the state waits for new ones.
    ///
    /// A `Clear` from before the first session makes the block `Unknown`, unless the sensor has never
    /// had a session. After the wait for it, set it again or call [`Self::run_for`].
    pub fn set_state(&mut self, block: BlockId, state: SensorState) -> Result<(), ClientError> {
        let (now, interval_us) = (read_monotonic_us(), self.get_report_interval_us());
        let client = &mut self.driver.client;
        let device = (client.get_cluster().roster).get_device_id(DeviceClass::Sensor(block.0));
        let (&device, &sensor) = (device.and_then(|device| self.handles.get_key_value(&device)))
            .ok_or(ClientError::UnknownBlock(block))?;
        let is_changed = self.reopened.remove(&sensor)
            || self.schedule.get_state(sensor) != Some(state)
            || client.needs_observation(sensor);
        if self.schedule.set_state(now, sensor, state, interval_us) || is_changed {
            client.report_state(now, sensor, state);
        } else {
            client.renew_observation(now, sensor);
        }
        // Another process may have fenced this one unnoticed, and reported `Clear`.
        if is_changed || state != SensorState::Clear {
            self.unacknowledged.insert(sensor, device);
        }
        if is_changed {
            self.reported_mismatches.remove(&sensor);
        }
        Ok(())
    }

    /// Calls [`Client::replace_keys`] for the sensor that `keys` belong to. Its next state counts
    /// as a change.
    pub fn replace_keys(&mut self, keys: DeviceKeys) -> Result<(), ClientError> {
        let device = keys.device;
        let &sensor = (self.handles.get(&device)).ok_or(UsageError::WrongDevice(device))?;
        (self.driver.client).replace_keys(
            read_monotonic_us(),
            DeviceHandle::Sensor(sensor),
            keys,
        )?;
        self.reopened.insert(sensor);
        if (self.schedule.get_state(sensor)).is_some_and(|state| state != SensorState::Clear) {
            self.unacknowledged.insert(sensor, device);
        }
        Ok(())
    }

    /// Waits until 3 replicas have acknowledged every change of state, and every `Occupied` or
    /// `Disturbed` that was set again. If the cluster has refused a sensor's session, it fails once
    /// the other sensors' states are acknowledged. It does not wait for a `Clear` that was abandoned
    /// after [`Self::replace_keys`]. A change of a retired block fails only one wait.
    ///
    /// It repeats no state by itself, since the application cannot observe anything meanwhile. After
    /// consecutive waits of over `report_max_age_ms` / 8 in all, [`Self::run_for`] repeats none for
    /// one interval either.
    pub fn wait_until_acknowledged(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let started_us = read_monotonic_us();
        let result = self.wait_for_changes(timeout);
        let limit_us = self.driver.client.get_heights().observation_lifetime_us;
        (self.schedule).record_wait(started_us, read_monotonic_us(), limit_us);
        result
    }

    fn wait_for_changes(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let (started_us, deadline) = (read_monotonic_us(), compute_deadline(timeout));
        let mut renewed = Vec::from_iter(self.unacknowledged.keys().copied());
        let mut has_sent = self.send_renewals(&mut renewed);
        let mut refusal = self.run_once(0)?;
        while (self.check_unacknowledged_sessions()).any(|result| result.is_ok()) {
            let now = read_monotonic_us();
            if now >= deadline {
                if has_sent {
                    let interval_us = self.get_report_interval_us();
                    (self.renewal_delay).record_timeout(started_us, now, interval_us);
                }
                return Err(create_timeout_error(&self.driver.client, timeout));
            }
            has_sent |= self.send_renewals(&mut renewed);
            let renewal_us = Some(self.renewal_delay.end_us).filter(|&time_us| now < time_us);
            refusal = refusal.or(self.run_once(deadline.min(renewal_us.unwrap_or(deadline)))?);
        }
        self.renewal_delay.record_success();
        if self.is_layout_accepted {
            (self.unacknowledged).retain(|sensor, _| !self.reported_mismatches.contains(sensor));
        }
        let result = self.check_unacknowledged_sessions().next();
        if let Some(Err(ClientError::LayoutMismatch(_))) = result {
            let is_mismatched = |&sensor: &SensorHandle| {
                let device = DeviceHandle::Sensor(sensor);
                self.driver.client.get_session_status(device) == SessionStatus::LayoutMismatch
            };
            let sensors = self.unacknowledged.keys().copied();
            (self.reported_mismatches).extend(sensors.filter(is_mismatched));
        }
        result.or(refusal.map(Err)).unwrap_or(Ok(()))
    }

    /// Sends the unchanged states of `sensors` that a wait needs, and returns whether it sent any.
    /// Leaves those in `sensors` that must wait for an acknowledgement or for `renewal_delay`.
    fn send_renewals(&mut self, sensors: &mut Vec<SensorHandle>) -> bool {
        let (now, client) = (read_monotonic_us(), &mut self.driver.client);
        let mut has_sent = false;
        sensors.retain(|&sensor| {
            if client.has_unsent_renewal(sensor)
                && now >= self.renewal_delay.end_us
                && !client.has_outstanding_input(DeviceHandle::Sensor(sensor))
            {
                client.send_renewal(now, sensor);
                has_sent = true;
            }
            client.has_unsent_renewal(sensor)
        });
        has_sent
    }

    fn check_unacknowledged_sessions(&self) -> impl Iterator<Item = Result<(), ClientError>> {
        self.unacknowledged.iter().map(|(&sensor, &device)| {
            let client = &self.driver.client;
            check_session(
                device,
                client.get_session_status(DeviceHandle::Sensor(sensor)),
            )
        })
    }

    /// Sends and repeats reports for `duration`. Each repetition counts as a new observation, so
    /// the call asserts that every state holds until it returns. It awaits no acknowledgement, so it
    /// also succeeds during an outage and for a fenced sensor.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), ClientError> {
        let deadline = compute_deadline(duration);
        self.schedule.reset_waited_time();
        while let Some(sensor) = self.outdated_clears.pop_first() {
            if self.driver.client.needs_observation(sensor) {
                self.schedule.set_report_time(sensor, 0);
            }
        }
        loop {
            let (now, interval_us) = (read_monotonic_us(), self.get_report_interval_us());
            while let Some((sensor, state)) = self.schedule.pop_repetition(now, interval_us) {
                self.driver.client.report_state(now, sensor, state);
            }
            let repetition_us = self.schedule.get_repetition_time(interval_us);
            if let Some(refusal) = self.run_once(deadline.min(repetition_us.unwrap_or(deadline)))? {
                return Err(refusal);
            }
            if read_monotonic_us() >= deadline {
                return Ok(());
            }
        }
    }

    /// Returns the first refusal of a session that has arrived.
    fn run_once(&mut self, deadline: Micros) -> io::Result<Option<ClientError>> {
        self.driver.run_once(deadline)?;
        let client = &mut self.driver.client;
        let mut refusal = None;
        while let Some(event) = client.poll_event() {
            if let Event::ObservationRequested { sensor } = event {
                self.schedule.set_report_time(sensor, 0);
            } else if let Event::Acknowledged {
                sensor,
                acknowledgement,
                ..
            } = event
            {
                let device = DeviceHandle::Sensor(sensor);
                let status = client.get_session_status(device);
                refusal = refusal.or(check_session(acknowledgement.device, status).err());
                self.is_layout_accepted |= status == SessionStatus::Open;
                // An open session sends at once, so each change is acknowledged or abandoned.
                if status == SessionStatus::Open
                    && !client.has_outstanding_input(device)
                    && !client.has_unsent_renewal(sensor)
                {
                    self.unacknowledged.remove(&sensor);
                }
                if acknowledgement.outcome == Outcome::SessionOpened {
                    if client.needs_observation(sensor) {
                        self.schedule.set_report_time(sensor, read_monotonic_us());
                        self.outdated_clears.insert(sensor);
                    } else if !client.has_outstanding_input(device)
                        && self.schedule.get_state(sensor) != Some(SensorState::Clear)
                    {
                        // Another process may have replaced the acknowledged state by `Clear`.
                        self.schedule.set_report_time(sensor, 0);
                    }
                }
            }
        }
        Ok(refusal)
    }
}
