//! Adopts the epoch that a disaster recovery has begun.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use vumara_config::ClusterConfig;
use vumara_protocol::frame::{Hello, PROTOCOL_VERSION, RecoveryPart, ReplicaFrame};
use vumara_protocol::{Cluster, ReplicaId, SignedStatement, StatementError, get_layout_tag};

use super::Client;
use crate::heights::CertifiedHeights;
use crate::voter::SignatureChecker;
use crate::{ConnectionError, ConnectionId, Event, GroupId, Micros};

impl Client {
    /// Returns the manifests and replacements of recovery keys that the client has adopted, oldest first.
    pub fn get_statements(&self) -> &[SignedStatement] {
        &self.statements
    }

    /// Returns whether sensors and controllers may report: the client's epoch is that of its cluster file, or its
    /// manifest is stored. Otherwise a restart could return them to the previous epoch.
    pub fn is_epoch_stored(&self) -> bool {
        self.outbox.connections.is_epoch_stored()
    }

    /// States that the statements up to `epoch` are durable, and will be passed to
    /// [`Self::adopt_statement`] after a restart. [`crate::LinkStore`] does both.
    pub fn confirm_stored_epoch(&self, epoch: u32) {
        self.get_stored_epoch().fetch_max(epoch, Ordering::Release);
    }

    pub(crate) fn get_stored_epoch(&self) -> &Arc<AtomicU32> {
        &self.outbox.connections.stored_epoch
    }

    /// States that the client's layout is one of its cluster file or of a verified link.
    pub(crate) fn confirm_layout(&mut self) {
        self.outbox.layout.is_verified = true;
    }

    /// Returns whether a replica of the client's epoch has answered a request of `group` from `since_us` or
    /// later, and otherwise asks. Silent connections are replaced, which reveals a later epoch.
    pub(crate) fn verify_connections(
        &mut self,
        now: Micros,
        group: GroupId,
        since_us: Micros,
    ) -> bool {
        let connections = &mut self.outbox.connections;
        let has_receipt = connections.has_receipt(group, since_us);
        if !has_receipt {
            connections.request_receipts(now, group);
        }
        has_receipt
    }

    /// Asks for the next statement. The replica responds once there is one.
    pub(super) fn request_statement(&mut self, now: Micros, connection: ConnectionId) {
        if let Some(state) = self.cluster.to_recovery_state() {
            (self.outbox.connections).request_statement(now, connection, &state);
        }
    }

    /// Returns whether `hello` announces a later epoch, and if so asks for its manifest. A recovery
    /// can give the address to another replica.
    pub(super) fn await_later_epoch(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        hello: &Hello,
    ) -> bool {
        let is_later = (hello.version, hello.cluster_id) == (PROTOCOL_VERSION, self.cluster.id)
            && hello.epoch > self.cluster.epoch
            && self.cluster.recovery_keys.is_some();
        if is_later {
            (self.outbox.connections).record_announced_epoch(connection, hello.epoch);
            self.request_statement(now, connection);
        }
        is_later
    }

    /// Processes the complete frames of a connection that has announced a later epoch or another
    /// replica, and returns the rest. Only statements and the links of the client's epoch count on it.
    pub(super) fn handle_statement_frames(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        mut bytes: &[u8],
    ) -> Result<Vec<u8>, ConnectionError> {
        while let Some(epoch) = self.outbox.connections.find_announced_epoch(connection)
            && let Some(frame) = ReplicaFrame::parse(&mut bytes)?
        {
            match frame {
                ReplicaFrame::RecoveryPart(part) => {
                    self.handle_recovery_part(now, connection, &part)?
                }
                ReplicaFrame::Link(link) if epoch == self.cluster.epoch => {
                    self.handle_link(now, connection, &link)?
                }
                _ => {}
            }
        }
        Ok(bytes.to_vec())
    }

    pub(super) fn handle_recovery_part(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        part: &RecoveryPart<'_>,
    ) -> Result<(), ConnectionError> {
        let state = (self.cluster.to_recovery_state()).ok_or(ConnectionError::UnexpectedFrame)?;
        let connections = &mut self.outbox.connections;
        let Some(signed) = connections.add_statement_part(now, connection, &state, part)? else {
            return Ok(());
        };
        match self.adopt_statement(now, signed) {
            Ok(()) | Err(StatementError::NotNext { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Verifies `signed` under the client's recovery keys, and adopts its keys or its epoch: see
    /// [`Event::Recovered`]. The client calls this itself for each statement that a replica serves.
    pub fn adopt_statement(
        &mut self,
        now: Micros,
        signed: SignedStatement,
    ) -> Result<(), StatementError> {
        let state = (self.cluster.to_recovery_state()).ok_or(StatementError::TooFewSigners(0))?;
        let next = state.verify_statement(&signed)?;
        if next.epoch > state.epoch {
            let config = ClusterConfig::parse_manifest(&signed.statement, Path::new(""));
            self.begin_epoch(now, &config.or(Err(StatementError::Malformed))?);
        }
        self.cluster = Arc::new(Cluster {
            recovery_keys: Some(next.keys),
            ..Cluster::clone(&self.cluster)
        });
        self.statements.push(signed);
        (self.outbox.connections).repeat_recovery_requests(now, &next);
        Ok(())
    }

    /// The replicas send the inherited links again, since a recovery can change or lose any link.
    fn begin_epoch(&mut self, now: Micros, config: &ClusterConfig) {
        let ancestors = (config.inheritance.iter()).flat_map(|it| &it.ancestors);
        let (mut epochs, left_epoch) = (ancestors.map(|it| it.epoch), self.cluster.epoch);
        self.outbox.is_left_epoch_discarded =
            epochs.clone().any(|it| it < left_epoch) && epochs.all(|it| it != left_epoch);
        self.cluster = config.to_cluster();
        self.checker = SignatureChecker::new(self.cluster.clone());
        (self.link, self.signed_links) = (None, Vec::new());
        let previous_addresses = self.moved_addresses;
        for (replica, address) in ReplicaId::all().zip(&mut self.moved_addresses) {
            // The transport may reach any other replica through a proxy.
            if address.is_some() || config.moved_replicas.contains(&replica) {
                *address = Some(config.get_replica(replica).addresses.device);
            }
        }
        self.begin_address_search(now, previous_addresses);
        self.set_parameters(&config.parameters);
        let (outbox, epoch) = (&mut self.outbox, config.epoch);
        outbox.heights = CertifiedHeights::new(&config.parameters);
        outbox.highest_certificate = Default::default();
        outbox.layout.initial_tag = Some(get_layout_tag(&config.layout_digest.0));
        outbox.connections.begin_epoch(now, &self.cluster);
        outbox.events.push_back(Event::Recovered { epoch });
        for device in self.trains.iter_mut().chain(&mut self.dispatchers) {
            device.begin_epoch(now, outbox);
        }
        for sensor in &mut self.sensors {
            sensor.begin_epoch(now, outbox);
        }
        for controller in &mut self.controllers {
            controller.begin_epoch(now, outbox);
        }
    }
}
