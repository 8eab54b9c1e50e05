//! The client's side of [`Endpoint`]: received frames, and timers.

use arrayvec::ArrayVec;
use vumara_protocol::frame::{Acknowledgement, AnswerFrame, Hello, PROTOCOL_VERSION, ReplicaFrame};
use vumara_protocol::prefetch::prefetch_value;
use vumara_protocol::{DeviceClass, DeviceId, ReplicaId, TAG_BATCH_LENGTH};

use super::Client;
use crate::resends::Priority;
use crate::sensor::ReceivedAcknowledgement;
use crate::session::Outbox;
use crate::signed_session::SignedSession;
use crate::timing::SWEEP_INTERVAL_US;
use crate::{
    Action, ConnectionError, ConnectionId, DeviceHandle, Endpoint, GroupId, Micros, SessionStatus,
};

/// The acknowledgements that are parsed before any of them is counted.
type AcknowledgementRun = ArrayVec<ReceivedAcknowledgement, TAG_BATCH_LENGTH>;

impl Client {
    #[inline]
    pub(super) fn find_sensor(&self, device: DeviceId) -> Option<usize> {
        match self.find_device(device)? {
            DeviceHandle::Sensor(sensor) => Some(sensor.0 as usize),
            _ => None,
        }
    }

    /// Returns `Ok(None)` for a train, dispatcher or controller that is not in this client.
    pub(super) fn find_signed_session(
        &self,
        device: DeviceId,
    ) -> Result<Option<&SignedSession>, ConnectionError> {
        use DeviceHandle::{Controller, Dispatcher, Train};
        match self.find_device(device) {
            Some(Train(it)) => Ok(Some(&self.trains[it.0 as usize].session)),
            Some(Dispatcher(it)) => Ok(Some(&self.dispatchers[it.0 as usize].session)),
            Some(Controller(it)) => Ok(Some(&self.controllers[it.0 as usize].session)),
            _ => match self.cluster.roster.classify_device(device) {
                Some(DeviceClass::Train(_) | DeviceClass::Dispatcher(_)) => Ok(None),
                _ => Err(ConnectionError::UnexpectedFrame),
            },
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &AnswerFrame<'_>,
    ) -> Result<(), ConnectionError> {
        // Votes are discarded by group, so another group's connection must not cast any.
        let handle = (self.find_signed_session(frame.device)?)
            .filter(|session| session.group == connection.group)
            .map(|session| session.handle);
        let (replica, checker, outbox) = (connection.replica, &mut self.checker, &mut self.outbox);
        match handle {
            Some(DeviceHandle::Train(it)) => {
                self.trains[it.0 as usize].handle_answer(now, replica, frame, checker, outbox)?
            }
            Some(DeviceHandle::Dispatcher(it)) => self.dispatchers[it.0 as usize]
                .handle_answer(now, replica, frame, checker, outbox)?,
            Some(DeviceHandle::Controller(it)) => self.controllers[it.0 as usize]
                .handle_answer(now, replica, frame, checker, outbox)?,
            _ => return Ok(()),
        }
        let mut result = Ok(());
        for signer in std::mem::take(&mut self.checker.invalid_signers).iter() {
            let (connections, error) = (
                &mut self.outbox.connections,
                ConnectionError::InvalidSignature,
            );
            if signer == connection.replica {
                result = Err(error);
            } else if let Some(signer_connection) =
                connections.get_connection(connection.group, signer)
            {
                connections.replace_connection(now, signer_connection, error);
            }
        }
        result
    }

    /// A replica whose connection has ended or has no recent seal may have been repaired, and then
    /// no longer counts as faulty. It votes again after a resend.
    pub(super) fn discard_votes_of_lost_connections(&mut self) {
        while let Some((group, replica)) = self.outbox.connections.lost_connections.pop() {
            self.visit_members(group, |client, device| {
                with_session!(client, device, discard_votes(replica));
            });
        }
    }

    /// Returns whether the key of the connection's seals is replaced or revoked. Its thief could seal
    /// notifications, which have no other authentication, for every device of the connection.
    fn has_retired_seal_key(&mut self, connection: ConnectionId) -> bool {
        let name = self.outbox.connections.find_seal_name(connection);
        name.is_some_and(|(device, generation)| {
            self.find_device(device).is_some_and(|device| {
                with_session!(self, device, keys.generation) != generation
                    || with_session!(self, device, status) == SessionStatus::KeysRevoked
            })
        })
    }

    /// Replaces each connection of `group` whose seals have a retired key.
    pub(super) fn replace_retired_connections(&mut self, now: Micros, group: GroupId) {
        for replica in ReplicaId::all() {
            if let Some(connection) = self.outbox.connections.get_connection(group, replica)
                && self.has_retired_seal_key(connection)
            {
                self.handle_disconnect(now, connection, ConnectionError::SealKeyRetired);
                // The device's open waits for the new connection.
                self.outbox.connections.handle_timeout(now);
            }
        }
    }

    /// A train or dispatcher that seldom sends probes its session, so that its next input has a
    /// reference height that is old enough for every working sensor to have reported since.
    fn refresh_heights(&mut self, now: Micros) {
        if self
            .get_height_refresh_time()
            .is_none_or(|time_us| now < time_us)
        {
            return;
        }
        self.height_probed_us = now;
        let devices = self.trains.iter_mut().chain(&mut self.dispatchers);
        if let Some(session) = devices
            .filter(|device| device.get_date_check_time().is_none())
            .map(|device| &mut device.session)
            .filter(|session| !self.outbox.connections.is_suspended(session.group))
            .find(|session| session.status == SessionStatus::Open && session.outstanding.is_empty())
        {
            session.add_probe(now, &mut self.outbox);
        }
    }

    fn get_height_refresh_time(&self) -> Option<Micros> {
        (!self.trains.is_empty() || !self.dispatchers.is_empty())
            .then(|| self.outbox.heights.get_refresh_time(self.height_probed_us))
    }

    /// Processes the complete frames in `bytes`, and returns the rest.
    fn handle_frames(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        mut is_ready: bool,
        mut bytes: &[u8],
    ) -> Result<Vec<u8>, ConnectionError> {
        let mut run = AcknowledgementRun::new();
        while let (start, Some(frame)) = (bytes, ReplicaFrame::parse(&mut bytes)?) {
            let connections = &mut self.outbox.connections;
            match frame {
                ReplicaFrame::Hello(hello) if !is_ready => {
                    if !self.handle_hello(now, connection, hello)? {
                        return self.handle_statement_frames(now, connection, bytes);
                    }
                    is_ready = true;
                }
                _ if !is_ready => return Err(ConnectionError::UnexpectedFrame),
                ReplicaFrame::Hello(_) => return Err(ConnectionError::UnexpectedFrame),
                ReplicaFrame::Link(frame) => {
                    // The link may replace the key under which these were admitted.
                    self.handle_acknowledgements(now, connection, &mut run);
                    self.handle_link(now, connection, &frame)?
                }
                ReplicaFrame::RecoveryPart(part) => {
                    self.handle_acknowledgements(now, connection, &mut run);
                    let epoch = self.cluster.epoch;
                    self.handle_recovery_part(now, connection, &part)?;
                    if self.cluster.epoch != epoch {
                        return Ok(Vec::new());
                    }
                }
                ReplicaFrame::KeyResponse(frame) => {
                    self.handle_key_response(now, connection, &frame)?
                }
                ReplicaFrame::History(frame) => self.handle_history(now, connection, frame),
                ReplicaFrame::Seal(seal) => connections.record_seal(connection, seal),
                ReplicaFrame::KeyProof(signature) => {
                    connections.verify_key_proof(connection, &self.cluster, &signature)?
                }
                _ => {
                    let has_votes = !matches!(frame, ReplicaFrame::Receipt(_) | ReplicaFrame::Pong);
                    let encoding = &start[..start.len() - bytes.len()];
                    let number = self.cluster.configuration_number;
                    if let Some(held) =
                        connections.admit_frame(now, connection, encoding, has_votes, number)
                    {
                        let mut held = &held[..];
                        while let Some(frame) = ReplicaFrame::parse(&mut held)? {
                            self.handle_votes(now, connection, frame, &mut run)?;
                        }
                        self.handle_votes(now, connection, frame, &mut run)?;
                    }
                    if let ReplicaFrame::Receipt(receipt) = frame {
                        self.handle_acknowledgements(now, connection, &mut run);
                        self.handle_receipt(now, connection, receipt);
                    }
                }
            }
        }
        self.handle_acknowledgements(now, connection, &mut run);
        Ok(bytes.to_vec())
    }

    /// Counts the votes in an admitted `frame`. A single acknowledgement joins `run`.
    #[inline]
    fn handle_votes(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: ReplicaFrame<'_>,
        run: &mut AcknowledgementRun,
    ) -> Result<(), ConnectionError> {
        match frame {
            ReplicaFrame::Acknowledgement(acknowledgement, tag) => {
                if let Some(index) = self.find_sensor(acknowledgement.device) {
                    self.sensors[index].prefetch_state();
                    run.push(ReceivedAcknowledgement {
                        sensor_index: index,
                        contents: acknowledgement,
                        tag,
                        verified_input: None,
                    });
                }
                if run.is_full() {
                    self.handle_acknowledgements(now, connection, run);
                }
                Ok(())
            }
            ReplicaFrame::AcknowledgementGroup(frame) => {
                self.handle_acknowledgement_group(now, connection, &frame)
            }
            ReplicaFrame::Answer(frame) => self.handle_answer(now, connection, &frame),
            ReplicaFrame::AnswerGroup(frame) => self.handle_answer_group(now, connection, &frame),
            ReplicaFrame::SessionHint(hint) => self.handle_session_hint(now, connection, hint),
            ReplicaFrame::Notification(frame) => {
                // These may settle the reports that the notification would supersede.
                self.handle_acknowledgements(now, connection, run);
                self.handle_notification(now, connection, &frame)
            }
            ReplicaFrame::Occupation(frame) => self.handle_occupations(now, connection, &frame),
            _ => Ok(()),
        }
    }

    /// Takes each step for the whole `run`, so that cache misses overlap and tags share SIMD lanes.
    fn handle_acknowledgements(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        run: &mut AcknowledgementRun,
    ) {
        let replica = connection.replica;
        let Outbox {
            connections,
            events,
            ..
        } = &mut self.outbox;
        run.retain(|received| {
            let sensor = &self.sensors[received.sensor_index];
            let is_repetition = sensor.is_repetition(&received.contents);
            if is_repetition {
                let batch = (received.contents.height, received.contents.batch_time_ms);
                (connections.monitor).record_late_vote(replica, true, batch, events);
            } else {
                prefetch_value(sensor);
            }
            !is_repetition
        });
        let mut votes = ArrayVec::<_, TAG_BATCH_LENGTH>::new();
        for received in run.iter_mut() {
            let sensor = &self.sensors[received.sensor_index];
            if let Some((input, key)) = sensor.find_input(replica, received.contents.sequence) {
                votes.push((received, key, input));
            }
        }
        let epoch = self.cluster.epoch;
        let items = (votes.iter()).map(|(received, key, input)| (&received.contents, key, *input));
        let tags = Acknowledgement::compute_tags(epoch, items);
        for ((received, _, input), tag) in votes.iter_mut().zip(&tags) {
            received.verified_input = (received.tag == *tag).then_some(**input);
        }
        drop(votes);
        for received in run.iter() {
            let sensor = &mut self.sensors[received.sensor_index];
            sensor.handle_acknowledgement(now, connection, epoch, received, &mut self.outbox);
        }
        run.clear();
    }

    /// Returns whether the connection takes inputs.
    fn handle_hello(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        hello: Hello,
    ) -> Result<bool, ConnectionError> {
        if self.await_later_epoch(now, connection, &hello) {
            return Ok(false);
        }
        let Hello {
            version,
            cluster_id,
            epoch,
            replica,
            challenge,
        } = hello;
        let expected = (
            PROTOCOL_VERSION,
            self.cluster.id,
            self.cluster.epoch,
            connection.replica,
        );
        if (version, cluster_id, epoch, replica) != expected {
            let error = ConnectionError::WrongPeer {
                replica,
                cluster_id,
                epoch,
                version,
            };
            if (version, cluster_id, epoch, connection.replica) != expected {
                return Err(error);
            }
            // Another replica may have moved to this address, which its links then show.
            self.outbox
                .connections
                .record_other_replica(connection, epoch, error);
            return Ok(false);
        }
        let connections = &mut self.outbox.connections;
        if connections.is_suspended(connection.group) {
            // The connection only had to show the epoch.
            connections.suspend_group(connection.group);
            return Ok(false);
        }
        connections.complete_handshake(now, connection, challenge);
        self.request_statement(now, connection);
        self.resend_on_connection(now, connection, &Priority::ALL);
        self.record_new_connection(now, connection);
        Ok(true)
    }
}

impl Endpoint for Client {
    fn poll_action(&mut self) -> Option<Action> {
        self.outbox.connections.poll_action()
    }

    fn get_moved_address(&self, replica: ReplicaId) -> Option<std::net::SocketAddr> {
        self.find_dial_address(replica)
    }

    fn get_output(&self, connection: ConnectionId) -> &[u8] {
        self.outbox.connections.get_output(connection)
    }

    fn consume_output(&mut self, now: Micros, connection: ConnectionId, byte_count: usize) {
        if self
            .outbox
            .connections
            .consume_output(connection, byte_count)
        {
            self.resend_on_connection(now, connection, &[Priority::Urgent]);
        }
    }

    fn handle_connect(&mut self, now: Micros, connection: ConnectionId) {
        self.outbox.connections.record_acceptance(now, connection);
    }

    fn handle_bytes(&mut self, now: Micros, connection: ConnectionId, bytes: &[u8]) {
        let Some(state) = self.outbox.connections.begin_read(now, connection) else {
            return;
        };
        if self.has_retired_seal_key(connection) {
            return self.replace_retired_connections(now, connection.group);
        }
        self.discard_votes_of_lost_connections();
        let mut buffer = state.partial_frame;
        let bytes = if buffer.is_empty() {
            bytes
        } else {
            buffer.extend_from_slice(bytes);
            &buffer
        };
        let result = match self.outbox.connections.find_announced_epoch(connection) {
            Some(_) => self.handle_statement_frames(now, connection, bytes),
            None => self.handle_frames(now, connection, state.is_ready, bytes),
        };
        let result = result
            .and_then(|partial_frame| self.outbox.connections.end_read(connection, partial_frame));
        if let Err(error) = result {
            self.handle_disconnect(now, connection, error);
        } else if self.has_retired_seal_key(connection) {
            self.replace_retired_connections(now, connection.group);
        } else if state.is_resumed {
            self.resend_on_connection(now, connection, &Priority::ALL);
        }
    }

    fn handle_disconnect(&mut self, now: Micros, connection: ConnectionId, error: ConnectionError) {
        self.outbox
            .connections
            .replace_connection(now, connection, error);
    }

    fn handle_timeout(&mut self, now: Micros) {
        self.advance_address_search(now);
        self.outbox.connections.handle_timeout(now);
        self.discard_votes_of_lost_connections();
        self.send_delayed_repetitions(now);
        self.refresh_heights(now);
        for dispatcher in &mut self.dispatchers {
            if dispatcher.get_date_check_time().is_some() {
                dispatcher.send_deferred(now, &mut self.outbox);
            }
        }
        if now < self.next_resend_sweep_us {
            return;
        }
        self.next_resend_sweep_us = now + SWEEP_INTERVAL_US;
        self.sweep_resends(now);
    }

    fn next_deadline(&self) -> Option<Micros> {
        let resend = self.outbox.resends.next_deadline();
        let resend = resend.map(|check_at_us| self.next_resend_sweep_us.max(check_at_us));
        self.outbox
            .connections
            .next_deadline()
            .into_iter()
            .chain(resend)
            .chain(self.address_search.as_ref().map(|it| it.due_us))
            .chain(self.outbox.delayed_repetitions.first().map(|entry| entry.0))
            .chain(self.get_height_refresh_time())
            .chain((self.dispatchers.iter()).filter_map(|it| it.get_date_check_time()))
            .min()
    }
}
