//! The device connections of one thread.

mod answers;
mod connection;
mod hints;
mod keys;
mod links;
mod rate_limit;
mod receive_context;
mod seals;
mod senders;
mod statements;
mod upgrade;

pub use connection::ConnectionError;
pub use rate_limit::{
    MAX_EXCESS_BYTES_PER_WINDOW, MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW, MAX_INPUTS_PER_WINDOW,
    MAX_KEYS_PER_WINDOW, MIN_OUTPUT_LIMIT_BYTES, RATE_WINDOW_US,
};
pub use receive_context::EndpointStatistics;
pub use senders::MAX_CONNECTIONS_PER_SENDER;
pub use statements::ServedStatements;
pub use upgrade::SharedUpgradeReport;

use crate::{ConnectionId, ForkDetector, Received};
use connection::{Connection, IDLE_BUFFER_BYTES};
use links::LinkFrames;
use receive_context::{ReceiveContext, Verifier};
use senders::SenderTable;
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_consensus::{FlowStatus, Micros};
use vumara_protocol::frame::{Hello, PROTOCOL_VERSION};
use vumara_protocol::{
    Challenge, DeviceId, DeviceSecrets, HashDomain, Identity, InputList, MasterSecret,
};

/// Derives the seed of a connection's rate limiter from the master secret and the challenge.
const SAMPLING_DOMAIN: HashDomain = HashDomain::new("vumara rate sampling");

/// What one thread buffers for all connections that have carried no valid input.
const MAX_UNAUTHENTICATED_BYTES: usize = 32 << 20;

/// Connections by slot index.
#[derive(Default)]
struct Connections {
    slots: Vec<Option<Connection>>,
    free_slot_indexes: Vec<usize>,
    writable: VecDeque<ConnectionId>,
}

impl Connections {
    fn get(&self, id: ConnectionId) -> Option<&Connection> {
        let connection = self.slots.get(id.slot_index())?.as_ref();
        connection.filter(|connection| connection.id == id)
    }

    #[inline]
    fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let connection = self.slots.get_mut(id.slot_index())?.as_mut();
        connection.filter(|connection| connection.id == id)
    }

    #[inline]
    fn mark_writable(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        if !std::mem::replace(&mut self.get_mut(id)?.is_listed, true) {
            self.writable.push_back(id);
        }
        self.get_mut(id)
    }
}

/// Turns received bytes into inputs, and answers into bytes to send.
///
/// Every method accepts the identifier of a closed connection, and then has no effect.
pub struct DeviceEndpoint {
    identity: Identity,
    thread_index: u8,
    verifier: Verifier,
    link_frames: LinkFrames,
    statements: Arc<ServedStatements>,
    upgrade_report: SharedUpgradeReport,
    fork_detector: ForkDetector,
    connections: Connections,
    /// The connections that have held answers.
    holding_connections: Vec<ConnectionId>,
    /// Holds the inputs of one group until its tag sum is checked.
    group_buffer: InputList,
    /// Holds the frames of some answers until they are sealed.
    frame_buffer: Vec<u8>,
    senders: SenderTable,
    flow_status: FlowStatus,
    statistics: EndpointStatistics,
}

impl DeviceEndpoint {
    /// Creates the endpoint that serves [`crate::Output::outboxes`] at `thread_index`.
    pub fn new(identity: Identity, master_secret: MasterSecret, thread_index: u8) -> Self {
        let key_epochs = vumara_change::Chain::new(identity.cluster.clone()).list_key_epochs();
        Self {
            verifier: Verifier {
                secrets: DeviceSecrets::new(master_secret, &key_epochs),
                roster: identity.cluster.roster,
                controllers: Default::default(),
                key_table: Default::default(),
                signed_secret_id: Default::default(),
            },
            identity,
            thread_index,
            link_frames: LinkFrames::default(),
            statements: Arc::default(),
            upgrade_report: SharedUpgradeReport::default(),
            fork_detector: ForkDetector::default(),
            connections: Connections::default(),
            holding_connections: Vec::new(),
            group_buffer: InputList::default(),
            frame_buffer: Vec::new(),
            senders: SenderTable::default(),
            flow_status: FlowStatus::default(),
            statistics: EndpointStatistics::default(),
        }
    }

    /// Passes the certificates that devices show to `detector`.
    pub fn with_fork_detector(mut self, detector: ForkDetector) -> Self {
        self.fork_detector = detector;
        self
    }

    /// Adds a connection, and queues its `Hello`. `serial` must increase with each connection of
    /// the process, and `challenge` must be unpredictable. Returns `None` at 524,288 connections.
    pub fn open_connection(&mut self, serial: u64, challenge: Challenge) -> Option<ConnectionId> {
        let slots = &mut self.connections.slots;
        let slot_index = (self.connections.free_slot_indexes.pop()).unwrap_or(slots.len());
        let id = ConnectionId::new(serial, self.thread_index, slot_index)?;
        if slot_index == slots.len() {
            slots.push(None);
        }
        let secrets = [&self.verifier.secrets.master_secret.0.0[..], &challenge.0].concat();
        let sampling_seed = SAMPLING_DOMAIN.hash_bytes(&secrets).0;
        let sampling_seed = u64::from_le_bytes(*sampling_seed.first_chunk()?);
        slots[slot_index] = Some(Connection::new(id, challenge, sampling_seed));
        let hello = Hello {
            version: PROTOCOL_VERSION,
            cluster_id: self.identity.cluster.id,
            epoch: self.identity.cluster.epoch,
            replica: self.identity.replica,
            challenge,
        };
        let output = self.connections.mark_writable(id)?.reserve_output()?;
        hello.write_frame(output);
        self.link_frames.write_newest(output);
        Some(id)
    }

    /// Frees the connection's buffers and its slot.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get(id) {
            for &sender in &connection.first_senders {
                self.senders.remove_connection(sender, id);
            }
            self.connections.slots[id.slot_index()] = None;
            self.connections.free_slot_indexes.push(id.slot_index());
        }
    }

    /// Sets the values of later receipts.
    pub fn set_flow_status(&mut self, status: FlowStatus) {
        self.flow_status = status;
    }

    /// Handles the next `bytes` of the connection's stream. An error closes the connection, and
    /// the inputs before the invalid frame remain in `received`.
    pub fn handle_bytes(
        &mut self,
        id: ConnectionId,
        now: Micros,
        bytes: &[u8],
        received: &mut Received,
    ) -> Result<(), ConnectionError> {
        let connection = (self.connections.get_mut(id)).ok_or(ConnectionError::Closed)?;
        let output_length = connection.get_output().len();
        connection.limiter.advance_clock(now);
        let mut context = ReceiveContext {
            now,
            flow_status: self.flow_status,
            identity: &self.identity,
            verifier: &self.verifier,
            link_frames: &self.link_frames,
            statements: &self.statements,
            upgrade_report: &self.upgrade_report,
            fork_detector: &self.fork_detector,
            senders: &mut self.senders,
            received,
            group_buffer: &mut self.group_buffer,
            statistics: &mut self.statistics,
        };
        let result = connection.handle_bytes(bytes, &mut context);
        if result.is_err() {
            self.statistics.rejected_connection_count += 1;
            self.close_connection(id);
        } else if connection.get_output().len() > output_length {
            self.connections.mark_writable(id);
        }
        result
    }

    /// Returns the time until which the driver must not read the connection, if it is flooding.
    pub fn get_resume_time(&self, id: ConnectionId, now: Micros) -> Option<Micros> {
        let connection = self.connections.get(id)?;
        let is_gateway = connection.first_senders.is_full();
        connection.limiter.get_resume_time(now, is_gateway)
    }

    /// Returns whether the connection has carried a valid input.
    pub fn is_authenticated(&self, id: ConnectionId) -> bool {
        (self.connections.get(id)).is_some_and(|connection| !connection.first_senders.is_empty())
    }

    /// Returns the first two devices, with their key generations, that sent a valid input on `id`.
    pub fn get_first_senders(&self, id: ConnectionId) -> &[(DeviceId, u16)] {
        (self.connections.get(id)).map_or(&[], |connection| &connection.first_senders)
    }

    /// Returns the next connection that the driver must close, because each of its first two
    /// senders has [`MAX_CONNECTIONS_PER_SENDER`] newer ones.
    pub fn pop_surplus_connection(&mut self) -> Option<ConnectionId> {
        loop {
            let id = self.senders.pop_displaced_connection()?;
            if let Some(connection) = self.connections.get(id)
                && !(connection.first_senders.iter())
                    .any(|&sender| self.senders.has_connection(sender, id))
            {
                return Some(id);
            }
        }
    }

    /// Returns the connections that the driver must close, because those without a valid input
    /// buffer over 32 MiB together. It takes linear time.
    pub fn list_costly_connections(&self) -> Vec<ConnectionId> {
        let connections = (self.connections.slots.iter().flatten()).filter(|connection| {
            connection.first_senders.is_empty() && connection.get_capacity() > IDLE_BUFFER_BYTES
        });
        let total_bytes: usize = connections.clone().map(Connection::get_capacity).sum();
        match total_bytes > MAX_UNAUTHENTICATED_BYTES {
            true => connections.map(|connection| connection.id).collect(),
            false => Vec::new(),
        }
    }

    /// Returns the next open connection that got output since it was last returned.
    pub fn pop_writable(&mut self) -> Option<ConnectionId> {
        loop {
            let id = self.connections.writable.pop_front()?;
            if let Some(connection) = self.connections.get_mut(id) {
                connection.is_listed = false;
                return Some(id);
            }
        }
    }

    /// Returns the connection's unsent bytes.
    pub fn get_output(&self, id: ConnectionId) -> &[u8] {
        self.connections.get(id).map_or(&[], Connection::get_output)
    }

    /// Replaces the seals in `output[start..]`, which has frames that an interceptor has written for
    /// the connection. Returns the sealer and the configuration number, if the connection has seals.
    pub fn renew_seals(
        &self,
        id: ConnectionId,
        output: &mut Vec<u8>,
        start: usize,
    ) -> Option<(vumara_protocol::frame::Sealer, u32)> {
        let sealer = self.connections.get(id)?.seals.get_sealer()?;
        let link_count = self.link_frames.count_links();
        sealer.write_frames(link_count, &output.split_off(start), output);
        Some((sealer, link_count))
    }

    /// Removes the first `byte_count` unsent bytes.
    pub fn consume_output(&mut self, id: ConnectionId, byte_count: usize) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.consume_output(byte_count);
        }
    }

    /// The totals so far.
    pub fn statistics(&self) -> EndpointStatistics {
        self.statistics
    }
}
