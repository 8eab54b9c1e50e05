//! Fetches statements from few replicas at a time, and resumes a transfer on the next connection.
//!
//! Seven copies of a manifest would share a thin link. Of 3 replicas one is correct, so no timeout
//! has to tell a liar from a slow link.

use std::collections::VecDeque;

use vumara_protocol::frame::{AssemblyStep, RecoveryPart, RecoveryRequest, StatementAssembler};
use vumara_protocol::{
    MATCH_QUORUM, REPLICA_COUNT, RecoveryState, ReplicaId, SignedStatement, StatementError,
};

use super::{Connections, create_id, request_flush, watch_channel};
use crate::timing::{MAX_TURN_US, TRANSFER_TIMEOUT_US};
use crate::{ConnectionId, GroupId, Micros};

/// The statement that one replica is sending. A faulty one could fill a buffer on each connection.
#[derive(Default)]
struct Transfer {
    assembler: StatementAssembler,
    /// The only connection on which parts are requested.
    connection: Option<ConnectionId>,
    /// When the first part was requested there. Until then the replica is in the queue.
    started_us: Option<Micros>,
    /// When a part was last requested there.
    requested_us: Micros,
    /// The same, or when bytes last arrived.
    progress_us: Micros,
}

#[derive(Default)]
pub(super) struct Transfers {
    by_replica: [Transfer; REPLICA_COUNT],
    queue: VecDeque<ReplicaId>,
    /// The request for the first part.
    request: Option<RecoveryRequest>,
    /// When any transfer last received bytes.
    received_us: Micros,
}

impl Transfers {
    fn find_transfer(&mut self, connection: ConnectionId) -> Option<&mut Transfer> {
        Some(&mut self.by_replica[connection.replica.index()])
            .filter(|it| it.connection == Some(connection))
    }

    /// Queues the replica of `connection`, unless it has a connection.
    fn attach_connection(&mut self, connection: ConnectionId) {
        let transfer = &mut self.by_replica[connection.replica.index()];
        if transfer.connection.is_none() {
            transfer.connection = Some(connection);
            self.queue.push_back(connection.replica);
        }
    }

    /// Ends the turn of `connection`, and keeps its parts.
    pub(super) fn detach_connection(&mut self, connection: ConnectionId) {
        if let Some(transfer) = self.find_transfer(connection) {
            (transfer.connection, transfer.started_us) = (None, None);
            self.queue.retain(|&it| it != connection.replica);
        }
    }

    pub(super) fn record_bytes(&mut self, now: Micros, connection: ConnectionId) {
        if let Some(transfer) = self.find_transfer(connection)
            && transfer.started_us.is_some()
        {
            transfer.progress_us = now;
            self.received_us = now;
        }
    }

    /// Returns when a transfer on `connection` fails, if it has one. It may be silent for longer than
    /// `timeout_us` while a part is incomplete, or while other transfers fill the link.
    pub(super) fn find_deadline(
        &mut self,
        connection: ConnectionId,
        has_partial_frame: bool,
        timeout_us: Micros,
    ) -> Option<Micros> {
        let received_us = self.received_us;
        let transfer = self.find_transfer(connection)?;
        let latest_us = transfer.progress_us + TRANSFER_TIMEOUT_US;
        Some(match transfer.started_us {
            None => Micros::MAX,
            Some(_) if has_partial_frame => latest_us,
            Some(_) => latest_us.min(transfer.progress_us.max(received_us) + timeout_us),
        })
    }
}

impl Connections {
    fn write_recovery_request(&mut self, connection: ConnectionId, request: RecoveryRequest) {
        let group = &mut self.groups[connection.group.0 as usize];
        let channel = &mut group.channels[connection.replica.index()];
        if let Some(stream) =
            (channel.stream.as_mut()).filter(|it| it.attempt == connection.attempt)
            && stream.get_output().len() < 2 * group.output_limit_bytes
        {
            let id = (connection.group, connection.replica);
            request_flush(&mut self.actions, stream, id);
            request.write_frame(&mut stream.output);
        }
    }

    /// Asks `connection` for the statement after `state`: in its turn if the replica is known to have
    /// one, and otherwise at once, since it responds only when there is one.
    pub(crate) fn request_statement(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        state: &RecoveryState,
    ) {
        let request = *self.transfers.request.insert(RecoveryRequest::new(state));
        let transfer = &self.transfers.by_replica[connection.replica.index()];
        let is_interrupted = transfer.connection.is_none() && transfer.assembler.get_offset() > 0;
        if is_interrupted || self.find_announced_epoch(connection).is_some() {
            self.transfers.attach_connection(connection);
            self.start_transfers(now);
        } else {
            self.write_recovery_request(connection, request);
        }
    }

    /// Discards all incomplete statements, and asks each connection that has had a Hello.
    pub(crate) fn repeat_recovery_requests(&mut self, now: Micros, state: &RecoveryState) {
        self.transfers = Transfers::default();
        for group in (0..self.groups.len() as u32).map(GroupId) {
            for replica in ReplicaId::all() {
                if let Some(stream) = &self.get_channel((group, replica)).stream
                    && (stream.challenge.is_some() || stream.announced_epoch.is_some())
                {
                    let connection = create_id((group, replica), stream.attempt);
                    self.request_statement(now, connection, state);
                }
            }
        }
    }

    /// Gives the queued replicas their turns. A long turn no longer counts, so that more than 2 liars
    /// only delay the others.
    pub(super) fn start_transfers(&mut self, now: Micros) {
        let is_counted = |it: &&Transfer| it.started_us.is_some_and(|us| now < us + MAX_TURN_US);
        while !self.transfers.queue.is_empty()
            && self.transfers.by_replica.iter().filter(is_counted).count() < MATCH_QUORUM
            && let Some(replica) = self.transfers.queue.pop_front()
        {
            self.transfers.by_replica[replica.index()].started_us = Some(now);
            self.request_next_part(now, replica);
        }
    }

    fn request_next_part(&mut self, now: Micros, replica: ReplicaId) {
        let transfer = &mut self.transfers.by_replica[replica.index()];
        if let (Some(connection), Some(first)) = (transfer.connection, self.transfers.request) {
            let offset = transfer.assembler.get_offset();
            (transfer.requested_us, transfer.progress_us) = (now, now);
            let channel = &mut self.groups[connection.group.0 as usize].channels[replica.index()];
            let id = (connection.group, replica);
            watch_channel(&mut self.watched, &mut channel.is_watched, id);
            self.write_recovery_request(connection, RecoveryRequest { offset, ..first });
        }
    }

    /// Adds `part`, and returns the statement that it completes. It ignores a part that continues a
    /// discarded statement, or whose replica has a transfer on another connection.
    pub(crate) fn add_statement_part(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        state: &RecoveryState,
        part: &RecoveryPart<'_>,
    ) -> Result<Option<SignedStatement>, StatementError> {
        if part.offset == 0 && self.find_stream(connection).is_some() {
            self.transfers.attach_connection(connection);
        }
        let Some(transfer) = (self.transfers.find_transfer(connection))
            .filter(|it| part.offset == 0 || it.assembler.get_offset() > 0)
        else {
            return Ok(None);
        };
        let has_turn = transfer.started_us.is_some();
        let group = &mut self.groups[connection.group.0 as usize];
        let channel = &mut group.channels[connection.replica.index()];
        if has_turn && let Some(stream) = &mut channel.stream {
            // The parts fill a thin link, on which other channels must not dial at their usual rate.
            (channel.sample, stream.has_sent_part) =
                (Some((now - transfer.requested_us, now)), true);
            group.update_round_trip(now);
        }
        match transfer.assembler.add_part(state, part)? {
            AssemblyStep::Request(_) if has_turn => self.request_next_part(now, connection.replica),
            AssemblyStep::Request(_) => self.start_transfers(now),
            AssemblyStep::Complete(signed) => {
                self.transfers.detach_connection(connection);
                return Ok(Some(signed));
            }
        }
        Ok(None)
    }
}
