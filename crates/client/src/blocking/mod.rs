//! Blocking clients for one train, a group of sensors or switch controllers, and one dispatcher.
//!
//! Connections are served only during a call.

mod controller;
mod dispatcher;
mod renewal_delay;
mod report_schedule;
mod sensor;
mod train;

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use vumara_authority::{BlockId, DecodeError, Encoding, Parameters};
use vumara_config::{ClusterConfig, ConfigError};
use vumara_protocol::{
    AnswerCertificate, Cluster, DeviceId, DeviceKeys, MATCH_QUORUM, Outcome, REPLICA_COUNT,
    ReplicaMask,
};

pub use self::controller::{ControllerClient, SwitchDriver, SwitchState};
pub use self::dispatcher::DispatcherClient;
pub use self::sensor::SensorClient;
pub use self::train::TrainClient;
use crate::{
    Client, DeviceHandle, Event, GroupId, LinkStore, Micros, ReplicaStatus, SessionStatus, Ticket,
    Transport, UsageError, read_monotonic_us,
};

/// How long a client of several devices waits for the change that added one.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(10);

/// What a device must know about a cluster. All of it is in the public cluster file.
#[derive(Clone, Debug)]
pub struct ServiceConfig {
    /// Verifies the replicas' signatures.
    pub cluster: Arc<Cluster>,
    /// The report interval and the permission lifetime.
    pub parameters: Parameters,
    /// The layout that sensors, controllers and dispatchers state. A train states its own.
    pub layout_digest: [u8; 32],
    /// The replicas' device listeners.
    pub addresses: [SocketAddr; REPLICA_COUNT],
    /// Where verified links and manifests are stored: `VUMARA_LINK_DIRECTORY`, or `links` beside the cluster file.
    pub link_directory: PathBuf,
    /// Whether connecting fails if `link_directory` is damaged or not writable, as it does by default.
    /// Otherwise a client only warns when it cannot store a link, but sensors never report in an
    /// epoch whose manifest is not stored.
    pub requires_link_directory: bool,
}

impl From<&ClusterConfig> for ServiceConfig {
    fn from(config: &ClusterConfig) -> Self {
        Self {
            cluster: config.to_cluster(),
            parameters: config.parameters,
            layout_digest: config.layout_digest.0,
            addresses: config.get_device_addresses(),
            link_directory: config.get_link_directory(),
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
    /// The client has adopted a later epoch, and can send the next command.
    #[error(
        "a recovery has begun epoch={epoch}, so the command is abandoned and may have executed: \
         check the state, and repeat it"
    )]
    Recovered {
        /// The adopted epoch.
        epoch: u32,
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
    /// The block has no proof until a report fits.
    #[error("the detections of block={} do not fit its switches, or it is retired", .0.0)]
    SwitchMismatch(BlockId),
    /// Three replicas signed a decision that this version cannot read.
    #[error("the certified decision cannot be decoded: {0}")]
    Decision(#[from] DecodeError),
    /// [`ServiceConfig::link_directory`] is damaged or not writable. Nothing was sent, or sensors
    /// cannot report in the epoch that they have adopted.
    #[error(transparent)]
    LinkDirectory(#[from] ConfigError),
    /// The operating system refused a poll or a timer, or the client is used in a forked process.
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
        LinkStore::open_tolerantly(&config.link_directory, &mut client)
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

    /// Sends the unchanged reports that wait for others, since the next call may be long in coming.
    fn send_held_reports(&mut self) -> io::Result<()> {
        match self.client.write_held_reports() {
            true => self.run_once(0),
            false => Ok(()),
        }
    }

    fn count_connected_replicas(&self) -> usize {
        let statuses = self.client.get_replica_statuses().iter();
        statuses.filter(|it| it.connected_count > 0).count()
    }

    /// Follows the chain until the roster has `device`, which a change may have added after the
    /// cluster file was copied. If the cluster has no such change, adding the device fails.
    fn wait_for_roster(&mut self, device: DeviceId, timeout: Duration) -> Result<(), ClientError> {
        let deadline = compute_deadline(timeout);
        while (self.client.get_cluster().roster.classify_device(device)).is_none() {
            if read_monotonic_us() >= deadline {
                if self.count_connected_replicas() < MATCH_QUORUM {
                    return Err(create_timeout_error(&self.client, timeout));
                }
                break;
            }
            self.run_once(deadline)?;
        }
        Ok(())
    }

    /// Waits until the roster has one of a gateway's devices. The others open their sessions once it has
    /// them too, since a recovery may have lost the change that added one.
    fn wait_for_any_device(
        &mut self,
        keys: &[DeviceKeys],
        class: &'static str,
    ) -> Result<(), ClientError> {
        let is_listed = |client: &Client, device| {
            (client.get_cluster().roster.classify_device(device)).is_some()
        };
        if !keys.iter().any(|it| is_listed(&self.client, it.device))
            && let Some(device) = keys.iter().map(|it| it.device).min()
        {
            self.wait_for_roster(device, ROSTER_TIMEOUT)?;
            if !is_listed(&self.client, device) {
                return Err(UsageError::WrongClass(device, class).into());
            }
        }
        Ok(())
    }

    fn check_device(&self) -> Result<(), ClientError> {
        (self.device).map_or(Ok(()), |(id, handle)| {
            check_session(id, self.client.get_session_status(handle))
        })
    }

    /// Waits for the answer to `expected_ticket` of the only device, until the `deadline` at which
    /// `timeout` ends. A retried open is skipped.
    fn wait_for_certificate(
        &mut self,
        expected_ticket: Ticket,
        deadline: Micros,
        timeout: Duration,
    ) -> Result<AnswerCertificate, ClientError> {
        if self.check_device().is_err() {
            // A link or a manifest may reopen the session.
            self.run_once(0)?;
        }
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
            if let Some((_, DeviceHandle::Dispatcher(dispatcher))) = self.device
                && expected_ticket != Ticket::OPEN
                && !self.client.has_pending_command(dispatcher)
            {
                let epoch = self.client.get_cluster().epoch;
                return Err(ClientError::Recovered { epoch });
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
        self.wait_for_certificate(Ticket::OPEN, compute_deadline(timeout), timeout)
            .map(drop)
    }

    fn wait_for_reply<T: Encoding>(
        &mut self,
        ticket: Ticket,
        deadline: Micros,
        timeout: Duration,
    ) -> Result<Certified<T>, ClientError> {
        let certificate = self.wait_for_certificate(ticket, deadline, timeout)?;
        Ok(Certified {
            reply: T::decode(&certificate.answer.decision)?,
            certificate,
        })
    }
}
