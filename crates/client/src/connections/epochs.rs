//! The connections around a recovery: those that fetch manifests, and the end of all others.

use std::sync::atomic::Ordering;

use vumara_protocol::frame::{RecoveryPart, RecoveryRequest, StatementAssembler};
use vumara_protocol::{Cluster, ReplicaId, ReplicaMask};

use super::keys::KeyRequests;
use super::{Connections, create_id, request_flush};
use crate::timing::{EPOCH_CHECK_INTERVAL_US, TRANSFER_TIMEOUT_US};
use crate::{ConnectionError, ConnectionId, GroupId, Micros};

/// The statement that one replica is sending. A faulty one could fill a buffer on each connection.
pub(super) struct Assembly {
    connection: ConnectionId,
    assembler: StatementAssembler,
}

impl Connections {
    #[inline]
    pub(crate) fn is_epoch_stored(&self) -> bool {
        self.stored_epoch.load(Ordering::Acquire) == self.epoch
    }

    pub(crate) fn write_recovery_request(
        &mut self,
        connection: ConnectionId,
        request: RecoveryRequest,
    ) {
        let group = &mut self.groups[connection.group.0 as usize];
        let stream = group.channels[connection.replica.index()].stream.as_mut();
        if let Some(stream) = stream.filter(|it| it.attempt == connection.attempt)
            && stream.get_output().len() < 2 * group.output_limit_bytes
        {
            let id = (connection.group, connection.replica);
            request_flush(&mut self.actions, stream, id);
            request.write_frame(&mut stream.output);
        }
    }

    /// Discards all incomplete statements, and sends `request` on each connection that has had one.
    pub(crate) fn repeat_recovery_requests(&mut self, request: RecoveryRequest) {
        self.assemblies = Default::default();
        for group in (0..self.groups.len() as u32).map(GroupId) {
            for replica in ReplicaId::all() {
                if let Some(stream) = &self.get_channel((group, replica)).stream
                    && (stream.challenge.is_some() || stream.announced_epoch.is_some())
                {
                    let connection = create_id((group, replica), stream.attempt);
                    self.write_recovery_request(connection, request);
                }
            }
        }
    }

    /// Returns the assembler for `part`, unless the part continues a statement that was discarded, or
    /// that another connection to the replica has begun since.
    pub(crate) fn find_assembler(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        part: &RecoveryPart<'_>,
    ) -> Option<&mut StatementAssembler> {
        self.find_stream(connection)?.last_part_us = Some(now);
        let index = connection.replica.index();
        let owner = self.assemblies[index].as_ref().map(|it| it.connection);
        // The owner keeps its turn while its parts arrive, or no long statement would be completed.
        let is_busy = (owner.filter(|&it| it != connection))
            .and_then(|owner| self.find_stream(owner)?.last_part_us)
            .is_some_and(|part_us| now < part_us + TRANSFER_TIMEOUT_US);
        if part.offset == 0 && !is_busy {
            self.assemblies[index] = Some(Assembly {
                connection,
                assembler: StatementAssembler::default(),
            });
        }
        let assembly = self.assemblies[index].as_mut()?;
        (assembly.connection == connection).then_some(&mut assembly.assembler)
    }

    pub(crate) fn record_announced_epoch(&mut self, connection: ConnectionId, epoch: u32) {
        if let Some(stream) = self.find_stream(connection) {
            stream.announced_epoch = Some(epoch);
        }
    }

    /// Returns the later epoch of `connection`, if it is open only to fetch manifests.
    pub(crate) fn find_announced_epoch(&mut self, connection: ConnectionId) -> Option<u32> {
        self.find_stream(connection)?.announced_epoch
    }

    /// Replaces every connection, except those that have announced an epoch after that of `cluster`.
    pub(crate) fn begin_epoch(&mut self, now: Micros, cluster: &Cluster) {
        self.epoch = cluster.epoch;
        self.nonce_source.rekeyed = ReplicaMask::default();
        self.key_requests = KeyRequests::new(cluster, ReplicaMask::default());
        for group in (0..self.groups.len() as u32).map(GroupId) {
            for id in ReplicaId::all().map(|replica| (group, replica)) {
                let channel = self.get_channel(id);
                match &channel.stream {
                    Some(stream) if stream.announced_epoch > Some(cluster.epoch) => continue,
                    Some(stream) => {
                        let connection = create_id(id, stream.attempt);
                        self.replace_connection(now, connection, ConnectionError::EpochEnded);
                    }
                    None if channel.due_us.is_none() && channel.attempts.is_empty() => continue,
                    None => {}
                }
                self.stop_dialing(id);
                self.schedule_attempt(id, Some(now));
            }
        }
        for status in &mut self.monitor.statuses {
            status.device_without_key = None;
        }
    }

    /// From now on, reads one replica's Hello per [`EPOCH_CHECK_INTERVAL_US`] while all groups are
    /// suspended. A train that has left an area must learn if a recovery has lost its release.
    pub(crate) fn start_epoch_checks(&mut self, now: Micros) {
        (self.next_epoch_check).get_or_insert((now + EPOCH_CHECK_INTERVAL_US, ReplicaId::FIRST));
    }

    pub(super) fn check_epoch(&mut self, now: Micros) {
        let Some((_, replica)) = self.next_epoch_check.filter(|check| check.0 <= now) else {
            return;
        };
        let next_replica = ReplicaId::new(replica.index() + 1).unwrap_or(ReplicaId::FIRST);
        self.next_epoch_check = Some((now + EPOCH_CHECK_INTERVAL_US, next_replica));
        if self.groups.iter().all(|group| group.is_suspended) {
            self.start_attempt(now, (GroupId(0), replica));
        }
    }
}
