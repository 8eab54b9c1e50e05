//! Blocking clients for one train, a group of sensors and one dispatcher.
//!
//! They have no background thread: connections are served only during a call.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use vumara_authority::{
    BlockId, Command, CommandReply, DecodeError, Encoding, HeldBlock, Parameters, Request,
    SegmentId, SensorState, TrainReply,
};
use vumara_config::ClusterConfig;
use vumara_protocol::{
    AnswerCertificate, Cluster, DeviceId, DeviceKeys, Outcome, REPLICA_COUNT, ReplicaMask,
};

use crate::{
    Client, DeviceHandle, DispatcherHandle, Event, GroupId, Micros, ReplicaStatus, SensorHandle,
    SessionStatus, Ticket, TrainHandle, Transport, UsageError, read_monotonic_us,
};

/// What a device must know about a cluster. All of it is in the public cluster file.
#[derive(Clone, Debug)]
pub struct ServiceConfig {
    /// Verifies the replicas' signatures.
    pub cluster: Arc<Cluster>,
    /// The report interval and the permission lifetime.
    pub parameters: Parameters,
    /// The replicas' device listeners.
    pub addresses: [SocketAddr; REPLICA_COUNT],
}

impl From<&ClusterConfig> for ServiceConfig {
    fn from(config: &ClusterConfig) -> Self {
        Self {
            cluster: config.to_cluster(),
            parameters: config.parameters,
            addresses: config.get_device_addresses(),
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
    /// The [`SensorClient`] has no keys for this block.
    #[error("block={} has no sensor in this client", .0.0)]
    UnknownBlock(BlockId),
    /// Three replicas signed a decision that this version cannot read.
    #[error("the certified decision cannot be decoded: {0}")]
    Decision(#[from] DecodeError),
    /// The operating system refused a poll or a timer.
    #[error("the transport failed: {0}")]
    Io(#[from] io::Error),
}

fn describe_replicas(replicas: &[ReplicaStatus; REPLICA_COUNT]) -> String {
    let descriptions = replicas.iter().enumerate().map(|(index, status)| {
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
    /// Set once the keys of the only device are certified as revoked. It sends nothing after that.
    revoked_device: Option<DeviceId>,
}

fn compute_deadline(timeout: Duration) -> Micros {
    read_monotonic_us().saturating_add(timeout.as_micros().try_into().unwrap_or(Micros::MAX))
}

impl Driver {
    fn new(config: &ServiceConfig) -> io::Result<Self> {
        let mut client = Client::new(config.cluster.clone(), &config.parameters, rand::random());
        let group = client.add_group(ReplicaMask::ALL);
        Ok(Self {
            client,
            group,
            transport: Transport::new(config.addresses)?,
            revoked_device: None,
        })
    }

    fn create_timeout_error(&self, timeout: Duration) -> ClientError {
        let replicas = Box::new(self.client.get_replica_statuses().clone());
        ClientError::Timeout { timeout, replicas }
    }

    /// Waits for the answer to `expected_ticket` of the only device. A retried open is skipped.
    fn wait_for_certificate(
        &mut self,
        expected_ticket: Ticket,
        timeout: Duration,
    ) -> Result<AnswerCertificate, ClientError> {
        if let Some(device) = self.revoked_device {
            return Err(ClientError::KeysRevoked(device));
        }
        let deadline = compute_deadline(timeout);
        loop {
            self.transport.run_once(&mut self.client, deadline)?;
            while let Some(event) = self.client.poll_event() {
                let Event::Answered {
                    ticket,
                    certificate,
                    ..
                } = event
                else {
                    continue;
                };
                match certificate.answer.outcome {
                    Outcome::KeysRevoked => {
                        let device = self.revoked_device.insert(certificate.answer.device);
                        return Err(ClientError::KeysRevoked(*device));
                    }
                    Outcome::Executed | Outcome::SessionOpened if ticket == expected_ticket => {
                        return Ok(*certificate);
                    }
                    _ => {}
                }
            }
            if read_monotonic_us() >= deadline {
                return Err(self.create_timeout_error(timeout));
            }
        }
    }

    fn open_session(&mut self, device: DeviceHandle, timeout: Duration) -> Result<(), ClientError> {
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
    /// Opens a session, which fences every earlier client of this train.
    pub fn connect(
        config: &ServiceConfig,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config)?;
        let train = driver.client.add_train(driver.group, keys)?;
        driver.open_session(DeviceHandle::Train(train), timeout)?;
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

    /// Returns the last certified reply. After [`Self::connect`] it tells what the train holds.
    pub fn get_reply(&self) -> Option<&TrainReply> {
        self.driver.client.get_train_reply(self.train)
    }

    /// Returns [`Client::get_permitted_blocks`] at the current time.
    pub fn get_permitted_blocks(&self, is_occupying: impl Fn(SegmentId) -> bool) -> &[HeldBlock] {
        self.driver
            .client
            .get_permitted_blocks(read_monotonic_us(), self.train, is_occupying)
    }
}

/// One dispatcher on its own connections.
pub struct DispatcherClient {
    driver: Driver,
    dispatcher: DispatcherHandle,
    /// The command whose call timed out.
    unanswered_ticket: Option<Ticket>,
}

impl DispatcherClient {
    /// Opens a session, which fences every earlier client of this dispatcher.
    pub fn connect(
        config: &ServiceConfig,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config)?;
        let dispatcher = driver.client.add_dispatcher(driver.group, keys)?;
        driver.open_session(DeviceHandle::Dispatcher(dispatcher), timeout)?;
        Ok(Self {
            driver,
            dispatcher,
            unanswered_ticket: None,
        })
    }

    /// Sends `command` and waits for its reply. After a timeout the command may still take effect,
    /// and no other can be sent until [`Self::resume_command`] has returned its reply.
    pub fn send_command(
        &mut self,
        command: &Command,
        timeout: Duration,
    ) -> Result<Certified<CommandReply>, ClientError> {
        let now = read_monotonic_us();
        let ticket = self
            .driver
            .client
            .send_command(now, self.dispatcher, command)?;
        self.wait_for_reply(ticket, timeout)
    }

    /// Continues to wait for the command that timed out. Returns `None` if there is none.
    pub fn resume_command(
        &mut self,
        timeout: Duration,
    ) -> Result<Option<Certified<CommandReply>>, ClientError> {
        self.unanswered_ticket
            .map(|ticket| self.wait_for_reply(ticket, timeout))
            .transpose()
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

struct SensorEntry {
    state: Option<SensorState>,
    /// The report that last changed `state`, until it is acknowledged.
    unacknowledged_ticket: Option<Ticket>,
}

/// Sensors that share one set of connections. Each repeats its state every `report_interval_ms`,
/// provided that the application keeps calling [`Self::run_for`].
pub struct SensorClient {
    driver: Driver,
    report_interval_us: Micros,
    handles: BTreeMap<BlockId, SensorHandle>,
    entries: Vec<SensorEntry>,
    unacknowledged_count: usize,
    /// When each sensor that has a state repeats it, in ascending order.
    repetitions: VecDeque<(Micros, SensorHandle)>,
}

impl SensorClient {
    /// Creates the sensors that `keys` belong to. Each opens its session with its first state.
    pub fn new(
        config: &ServiceConfig,
        keys: impl IntoIterator<Item = DeviceKeys>,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(config)?;
        let (mut handles, mut entries) = (BTreeMap::new(), Vec::new());
        for keys in keys {
            handles.insert(
                BlockId(keys.device.0),
                driver.client.add_sensor(driver.group, keys)?,
            );
            entries.push(SensorEntry {
                state: None,
                unacknowledged_ticket: None,
            });
        }
        Ok(Self {
            driver,
            report_interval_us: config.parameters.report_interval_ms * 1000,
            handles,
            entries,
            unacknowledged_count: 0,
            repetitions: VecDeque::new(),
        })
    }

    /// Sets what the sensor of `block` detects. The next blocking call transmits a change.
    pub fn set_state(&mut self, block: BlockId, state: SensorState) -> Result<(), ClientError> {
        let sensor = *self
            .handles
            .get(&block)
            .ok_or(ClientError::UnknownBlock(block))?;
        let client = &mut self.driver.client;
        if client.get_session_status(DeviceHandle::Sensor(sensor)) == SessionStatus::KeysRevoked {
            return Err(ClientError::KeysRevoked(DeviceId(block.0)));
        }
        let (now, entry) = (read_monotonic_us(), &mut self.entries[sensor.0 as usize]);
        if entry.state.is_none() {
            self.repetitions
                .push_back((now + self.report_interval_us, sensor));
        }
        if entry.state.replace(state) != Some(state) {
            let replaced = entry
                .unacknowledged_ticket
                .replace(client.report_state(now, sensor, state));
            self.unacknowledged_count += usize::from(replaced.is_none());
        }
        Ok(())
    }

    /// Waits until 3 replicas have acknowledged every state that has been set.
    pub fn wait_until_acknowledged(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let deadline = compute_deadline(timeout);
        while self.unacknowledged_count > 0 {
            if read_monotonic_us() >= deadline {
                return Err(self.driver.create_timeout_error(timeout));
            }
            self.run_once(deadline)?;
        }
        Ok(())
    }

    /// Sends and repeats reports for `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), ClientError> {
        let deadline = compute_deadline(duration);
        loop {
            self.run_once(deadline)?;
            if read_monotonic_us() >= deadline {
                return Ok(());
            }
        }
    }

    fn run_once(&mut self, deadline: Micros) -> Result<(), ClientError> {
        let (now, client) = (read_monotonic_us(), &mut self.driver.client);
        while let Some((_, sensor)) = self.repetitions.pop_front_if(|entry| entry.0 <= now) {
            if let Some(state) = self.entries[sensor.0 as usize].state {
                client.report_state(now, sensor, state);
            }
            self.repetitions
                .push_back((now + self.report_interval_us, sensor));
        }
        let deadline = self
            .repetitions
            .front()
            .map_or(deadline, |next| next.0.min(deadline));
        self.driver.transport.run_once(client, deadline)?;
        let mut result = Ok(());
        while let Some(event) = client.poll_event() {
            if let Event::Acknowledged {
                sensor,
                ticket,
                acknowledgement,
                ..
            } = event
            {
                let is_revoked = acknowledgement.outcome == Outcome::KeysRevoked;
                if is_revoked {
                    result = Err(ClientError::KeysRevoked(acknowledgement.device));
                }
                let unacknowledged = &mut self.entries[sensor.0 as usize].unacknowledged_ticket;
                let settled = unacknowledged.take_if(|expected| is_revoked || *expected <= ticket);
                self.unacknowledged_count -= usize::from(settled.is_some());
            }
        }
        result
    }
}
