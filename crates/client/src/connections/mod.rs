//! The life cycle of every connection: attempts, handshake, suspicion and replacement.
//!
//! A channel without a usable connection keeps several candidates open: attempts of different ages,
//! and the connection that it suspects. The first that delivers a byte is kept.

mod dialer;
mod epochs;
mod flow;
mod holding;
mod keys;
mod receipts;
mod seals;
mod sending;
mod stream;
mod suspension;
mod transfers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use vumara_protocol::{Challenge, Cluster, REPLICA_COUNT, ReplicaId, ReplicaMask};

use self::dialer::Dialer;
use self::flow::Stalls;
use self::holding::Holds;
use self::keys::KeyRequests;
pub(crate) use self::keys::SessionKeys;
use self::seals::NonceSource;
use self::sending::{MIN_GATEWAY_DEVICE_COUNT, StagedInputs};
use self::stream::{Liveness, Stream};
use self::transfers::Transfers;
use crate::endpoint::SLOTS_PER_CHANNEL;
use crate::monitor::Monitor;
use crate::timing::*;
use crate::{Action, ConnectionError, ConnectionId, GroupId, Micros};

/// The output limit of a connection, before each device adds its share.
const BASE_OUTPUT_LIMIT_BYTES: usize = 16 << 10;
/// Attempt `n`, from 0, has the rank `trailing_zeros(n)`, up to this, and replaces the previous one of
/// that rank. So attempts last 2, 4, 8 or 16 intervals, and some suit any handshake duration.
const MAX_ATTEMPT_RANK: u32 = 4;
/// The rank of one attempt that the replica has accepted, so that no other replaces it.
const ACCEPTED_RANK: u32 = MAX_ATTEMPT_RANK + 1;
/// That of one attempt which would have [`MAX_ATTEMPT_RANK`]. Both last [`MAX_HANDSHAKE_US`].
const LONG_RANK: u32 = ACCEPTED_RANK + 1;
/// The attempts of one group to all areas of a network, if each replica gets more than 2.
const MAX_NETWORK_ATTEMPT_COUNT: usize = 512;
/// The longest frame that a replica can send.
const MAX_GROUP_FRAME_BYTES: usize = 2 + u16::MAX as usize;
/// The longest frame that a connection without devices can receive: a part of a statement.
const MAX_PUBLIC_FRAME_BYTES: usize = 11 + vumara_protocol::frame::RECOVERY_PART_BYTES;

type ChannelId = (GroupId, ReplicaId);

/// A connection on which nothing has arrived yet.
#[derive(Clone, Copy)]
struct Attempt {
    number: u32,
    rank: u32,
    started_us: Micros,
}

/// The connections of one group to one replica.
#[derive(Default)]
struct Channel {
    stream: Option<Stream>,
    attempts: Vec<Attempt>,
    last_attempt_number: u32,
    /// The attempts since the channel last had a usable connection.
    dial_count: u32,
    /// The channel's entry in its dialer.
    due_us: Option<Micros>,
    backoff_us: Micros,
    /// What the last receipt took, or less if a response has been faster since.
    round_trip_us: Micros,
    /// The same, or what a later handshake took, and when that was measured.
    sample: Option<(Micros, Micros)>,
    /// The channel is in `Connections::watched`.
    is_watched: bool,
    /// A connection was suspected during a long frame. If the replica responds afterwards, the link
    /// is taken to be slow, and a long frame explains a silence until this time.
    slow_until_us: Micros,
}

impl Channel {
    fn get_usable_stream(&self) -> Option<&Stream> {
        (self.stream.as_ref()).filter(|stream| stream.get_usable_challenge().is_some())
    }
}

#[derive(Default)]
struct Group {
    channels: [Channel; REPLICA_COUNT],
    staged: StagedInputs,
    answer_interval_ms: u8,
    device_count: usize,
    is_suspended: bool,
    output_limit_bytes: usize,
    max_frame_bytes: usize,
    /// The third shortest of the channels'.
    round_trip_us: Micros,
    /// The third lowest share in the receipts, and when it stops applying.
    report_share: (u8, Micros),
    /// The earliest time for a repeated attempt that is scheduled next.
    next_dial_us: Micros,
}

/// What [`Connections::begin_read`] found.
pub(crate) struct ReadState {
    /// The incomplete frame before the new bytes.
    pub(crate) partial_frame: Vec<u8>,
    /// The handshake is complete.
    pub(crate) is_ready: bool,
    /// The connection was suspected, so it has missed inputs.
    pub(crate) is_resumed: bool,
}

#[derive(Default)]
pub(crate) struct Connections {
    groups: Vec<Group>,
    dialers: [Dialer; REPLICA_COUNT],
    /// The channels that may have a running timer.
    watched: Vec<ChannelId>,
    /// The groups that may have staged inputs.
    staged_groups: Vec<GroupId>,
    holds: Holds,
    next_sweep_us: Micros,
    was_stalled: bool,
    stalls: Stalls,
    actions: VecDeque<Action>,
    /// For the groups that are added later. `None` is the default.
    pub(crate) answer_interval_ms: Option<u8>,
    pub(crate) omits_notifications: bool,
    pub(crate) monitor: Monitor,
    nonce_source: NonceSource,
    key_requests: KeyRequests,
    epoch: u32,
    /// The epoch in which the client would restart. The thread that stores a manifest raises it.
    pub(crate) stored_epoch: Arc<AtomicU32>,
    next_epoch_check: Option<(Micros, ReplicaId)>,
    transfers: Transfers,
    /// How many of the highest ranks up to [`MAX_ATTEMPT_RANK`] are unused.
    unused_rank_count: u32,
    /// The channels whose connection has ended or whose votes have expired,
    /// until the client has discarded their votes.
    pub(crate) lost_connections: Vec<ChannelId>,
}

fn create_id((group, replica): ChannelId, attempt: u32) -> ConnectionId {
    ConnectionId {
        group,
        replica,
        attempt,
    }
}

#[inline]
fn watch_channel(watched: &mut Vec<ChannelId>, is_watched: &mut bool, id: ChannelId) {
    if !std::mem::replace(is_watched, true) {
        watched.push(id);
    }
}

/// Must precede each write to the output of `stream`.
#[inline]
fn request_flush(actions: &mut VecDeque<Action>, stream: &Stream, id: ChannelId) {
    if stream.output.is_empty() {
        actions.push_back(Action::Flush(create_id(id, stream.attempt)));
    }
}

impl Connections {
    /// `nonce_seed` must be random and secret.
    pub(crate) fn new(cluster: &Cluster, nonce_seed: [u8; 32]) -> Self {
        let is_rekeyed = |replica: &ReplicaId| cluster.verifier.is_key_replaced(*replica);
        let rekeyed = ReplicaId::all().filter(is_rekeyed).collect();
        Self {
            key_requests: KeyRequests::new(cluster, rekeyed),
            epoch: cluster.epoch,
            stored_epoch: Arc::new(cluster.epoch.into()),
            nonce_source: NonceSource {
                secret: nonce_seed,
                rekeyed,
            },
            ..Self::default()
        }
    }

    pub(crate) fn add_group(&mut self, replicas: ReplicaMask) -> GroupId {
        let group = GroupId(self.groups.len() as u32);
        self.groups.push(Group {
            answer_interval_ms: self
                .answer_interval_ms
                .unwrap_or(DEFAULT_ANSWER_INTERVAL_MS),
            output_limit_bytes: BASE_OUTPUT_LIMIT_BYTES,
            max_frame_bytes: MAX_PUBLIC_FRAME_BYTES,
            ..Group::default()
        });
        for replica in replicas.iter() {
            self.schedule_attempt((group, replica), Some(0));
        }
        group
    }

    /// Raises the limits of `group` for a device whose frames have at most `max_frame_bytes`.
    pub(crate) fn reserve_device(&mut self, group: GroupId, max_frame_bytes: usize) {
        let group = &mut self.groups[group.0 as usize];
        group.device_count += 1;
        group.output_limit_bytes += 2 * max_frame_bytes;
        group.max_frame_bytes = match group.device_count {
            MIN_GATEWAY_DEVICE_COUNT.. => MAX_GROUP_FRAME_BYTES,
            _ => group.max_frame_bytes.max(max_frame_bytes),
        };
    }

    fn get_channel(&mut self, (group, replica): ChannelId) -> &mut Channel {
        &mut self.groups[group.0 as usize].channels[replica.index()]
    }

    fn find_stream(&mut self, connection: ConnectionId) -> Option<&mut Stream> {
        let group = self.groups.get_mut(connection.group.0 as usize)?;
        let stream = group.channels[connection.replica.index()].stream.as_mut();
        stream.filter(|stream| stream.attempt == connection.attempt)
    }

    /// Returns the established connection of `group` to `replica`.
    pub(crate) fn get_connection(
        &self,
        group: GroupId,
        replica: ReplicaId,
    ) -> Option<ConnectionId> {
        let stream = &self.groups[group.0 as usize].channels[replica.index()].stream;
        Some(create_id((group, replica), stream.as_ref()?.attempt))
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        while let Some(group) = self.staged_groups.pop() {
            self.write_staged_inputs(group);
        }
        self.write_key_requests();
        self.actions.pop_front()
    }

    pub(crate) fn get_output(&self, connection: ConnectionId) -> &[u8] {
        (self.groups.get(connection.group.0 as usize))
            .and_then(|group| group.channels[connection.replica.index()].stream.as_ref())
            .filter(|stream| stream.attempt == connection.attempt)
            .map_or(&[], Stream::get_output)
    }

    /// Returns whether the queue has drained after an overflow, so that inputs must be resent.
    pub(crate) fn consume_output(&mut self, connection: ConnectionId, byte_count: usize) -> bool {
        (self.find_stream(connection)).is_some_and(|stream| stream.consume_output(byte_count))
    }

    /// Notes that bytes arrived. Returns `None` if `connection` has been closed.
    pub(crate) fn begin_read(
        &mut self,
        now: Micros,
        connection: ConnectionId,
    ) -> Option<ReadState> {
        let id = (connection.group, connection.replica);
        if let Some(attempt) = self.take_attempt(connection) {
            self.close_stream(id);
            self.stop_dialing(id);
            let channel = &mut self.groups[id.0.0 as usize].channels[id.1.index()];
            channel.stream = Some(Stream::new(attempt.number, attempt.started_us, now));
            channel.sample = Some((now - attempt.started_us, now));
            watch_channel(&mut self.watched, &mut channel.is_watched, id);
        }
        self.transfers.record_bytes(now, connection);
        let stream = self.find_stream(connection)?;
        let liveness = std::mem::replace(&mut stream.liveness, Liveness::Confirmed);
        let state = ReadState {
            partial_frame: std::mem::take(&mut stream.partial_frame),
            is_ready: stream.challenge.is_some(),
            is_resumed: matches!(liveness, Liveness::Suspected { .. }),
        };
        if state.is_resumed {
            stream.usable_since_us = now;
        }
        if let Liveness::Awaiting { since_us } = liveness {
            // The bytes may respond to an earlier input, so only a receipt shows a shorter path.
            let sample_us = stream.flow.path_us.max(now - since_us);
            let channel = self.get_channel(id);
            channel.round_trip_us = channel.round_trip_us.min(sample_us);
            if channel
                .sample
                .is_some_and(|(last_us, _)| sample_us < last_us)
            {
                channel.sample = Some((sample_us, now));
                self.groups[id.0.0 as usize].update_round_trip(now);
            }
        }
        if state.is_resumed {
            self.stop_dialing(id);
            self.monitor.record_connection(now, id.1);
        }
        self.expire_votes(now, id.0);
        Some(state)
    }

    /// Keeps `partial_frame` for the next [`Self::begin_read`].
    pub(crate) fn end_read(
        &mut self,
        connection: ConnectionId,
        partial_frame: Vec<u8>,
    ) -> Result<(), ConnectionError> {
        let max_frame_bytes = self.groups[connection.group.0 as usize].max_frame_bytes;
        if let Some(stream) = self.find_stream(connection) {
            if partial_frame.len() > max_frame_bytes {
                return Err(ConnectionError::UnexpectedFrame);
            }
            stream.partial_frame = partial_frame;
        }
        Ok(())
    }

    pub(crate) fn complete_handshake(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        challenge: Challenge,
    ) {
        if let Some(stream) = self.find_stream(connection) {
            stream.challenge = Some(challenge);
            let started_us = stream.started_us;
            self.dialers[connection.replica.index()].record_success(now, started_us);
            self.monitor.record_connection(now, connection.replica);
            self.groups[connection.group.0 as usize].update_round_trip(now);
            self.expedite_attempts(now, connection.group, now - started_us);
        }
    }

    /// A handshake of `handshake_us` may show the end of an outage. So the other channels of `group` do
    /// not wait for their turns, unless an attempt could be about to succeed.
    fn expedite_attempts(&mut self, now: Micros, group: GroupId, handshake_us: Micros) {
        for replica in ReplicaId::all() {
            let channel = self.get_channel((group, replica));
            let started_us = channel
                .attempts
                .iter()
                .map(|attempt| attempt.started_us)
                .max();
            if let (Some(due_us), Some(started_us)) = (channel.due_us, started_us) {
                let earliest_us = started_us + OVERDUE_US + 2 * handshake_us;
                self.schedule_attempt((group, replica), Some(due_us.min(earliest_us.max(now))));
            }
        }
    }

    pub(crate) fn record_acceptance(&mut self, now: Micros, connection: ConnectionId) {
        let channel = self.get_channel((connection.group, connection.replica));
        let is_first = channel.attempts.iter().all(|it| it.rank != ACCEPTED_RANK);
        let Some(attempt) =
            (channel.attempts.iter_mut()).find(|it| it.number == connection.attempt)
        else {
            return;
        };
        let started_us = attempt.started_us;
        if is_first {
            attempt.rank = ACCEPTED_RANK;
        }
        channel.sample = Some((now - started_us, now));
        self.groups[connection.group.0 as usize].update_round_trip(now);
        self.dialers[connection.replica.index()].record_acceptance(now, started_us);
    }

    /// Asks for the links from `first_number` on. A replica drops requests above its limits, so one
    /// is repeated, but only after the longest round trip.
    pub(crate) fn request_links(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        first_number: u32,
    ) {
        let Some(stream) = self.find_stream(connection) else {
            return;
        };
        if stream.requested_number != first_number || now >= stream.next_link_request_us {
            stream.requested_number = first_number;
            stream.next_link_request_us = now + MAX_ROUND_TRIP_US;
            let needs_flush = stream.output.is_empty();
            vumara_protocol::frame::write_link_request_frame(&mut stream.output, first_number);
            self.actions
                .extend(needs_flush.then_some(Action::Flush(connection)));
        }
    }

    /// Sends `certificate`, unless `connection` has carried one.
    pub(crate) fn show_certificate(
        &mut self,
        connection: ConnectionId,
        certificate: &vumara_protocol::AnswerCertificate,
    ) {
        if let Some(stream) = self.find_stream(connection)
            && !std::mem::replace(&mut stream.has_shown_certificate, true)
        {
            let needs_flush = stream.output.is_empty();
            vumara_protocol::frame::CertificateFrame::write_frame(&mut stream.output, certificate);
            (self.actions).extend(needs_flush.then_some(Action::Flush(connection)));
        }
    }

    /// Records that the replica of `connection` has the links up to `number`.
    pub(crate) fn record_announcement(&mut self, connection: ConnectionId, number: u32) {
        if let Some(stream) = self.find_stream(connection) {
            stream.announced_number = stream.announced_number.max(number);
        }
    }

    /// Ends the connections to former addresses after link `number`, which may move a replica.
    /// Whatever still answers there is no longer that replica. But a later link may move it back, so
    /// a connection that has announced one stays for as long as the chain advances.
    pub(crate) fn close_moved_connections(
        &mut self,
        now: Micros,
        number: u32,
        moved: Option<ReplicaId>,
    ) {
        for group in (0..self.groups.len() as u32).map(GroupId) {
            for replica in ReplicaId::all() {
                let channel = &mut self.groups[group.0 as usize].channels[replica.index()];
                let Some(stream) = (channel.stream.as_mut())
                    .filter(|stream| moved == Some(replica) || stream.closes_at_us.is_some())
                else {
                    continue;
                };
                if stream.announced_number > number {
                    stream.closes_at_us = Some(now + CLOSE_TIMEOUT_US);
                    watch_channel(&mut self.watched, &mut channel.is_watched, (group, replica));
                } else {
                    let connection = create_id((group, replica), stream.attempt);
                    self.replace_connection(now, connection, ConnectionError::Moved);
                }
            }
        }
    }

    /// Returns whether a group frame with `answer_count` answers is worth decoding.
    pub(crate) fn admit_answers(&mut self, connection: ConnectionId, answer_count: usize) -> bool {
        let device_count = self.groups[connection.group.0 as usize].device_count;
        (self.find_stream(connection))
            .is_some_and(|stream| stream.admit_answers(answer_count, device_count))
    }

    /// Returns whether a notification of `notified_count` devices is within the connection's limit.
    pub(crate) fn admit_notifications(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        notified_count: usize,
    ) -> bool {
        let device_count = self.groups[connection.group.0 as usize].device_count.max(1);
        let cost_us =
            (notified_count as Micros * NOTIFICATION_INTERVAL_US).div_ceil(device_count as Micros);
        (self.find_stream(connection))
            .is_some_and(|stream| stream.notification_limit.try_spend(now, cost_us, 1_000_000))
    }

    /// Closes `connection`, and schedules its replacement.
    pub(crate) fn replace_connection(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        error: ConnectionError,
    ) {
        let id = (connection.group, connection.replica);
        if let Some(attempt) = self.take_attempt(connection) {
            self.actions.push_back(Action::Close(connection));
            let is_stale = |it: &Attempt| now >= it.started_us + CLOSE_TIMEOUT_US;
            if self.get_channel(id).attempts.iter().all(is_stale) {
                let interval_us = PROBE_INTERVAL_US + 2 * self.get_round_trip(id.0);
                self.schedule_attempt(id, Some(now.max(attempt.started_us + interval_us)));
            }
            return self.monitor.record_failure(id.1, false, error);
        }
        let Some(stream) = self.find_stream(connection) else {
            return;
        };
        let was_usable = stream.get_usable_challenge().is_some();
        let max_backoff_us = match error {
            _ if now >= stream.opened_us + STABLE_AFTER_US => 0,
            ConnectionError::Timeout | ConnectionError::SealKeyRetired => 0,
            ConnectionError::Io(_) => MAX_IO_BACKOFF_US,
            // A correct replica of the client's epoch may replace this one at any moment.
            ConnectionError::WrongPeer { epoch, .. } if epoch < self.epoch => MAX_IO_BACKOFF_US,
            _ => MAX_BACKOFF_US,
        };
        self.close_stream(id);
        let channel = self.get_channel(id);
        channel.backoff_us = PROBE_INTERVAL_US
            .max(2 * channel.backoff_us)
            .min(max_backoff_us);
        let due_us = channel.due_us.unwrap_or(now + channel.backoff_us);
        self.schedule_attempt(id, Some(due_us));
        self.monitor.record_failure(id.1, was_usable, error);
    }

    fn take_attempt(&mut self, connection: ConnectionId) -> Option<Attempt> {
        let group = self.groups.get_mut(connection.group.0 as usize)?;
        let attempts = &mut group.channels[connection.replica.index()].attempts;
        let index = (attempts.iter()).position(|attempt| attempt.number == connection.attempt)?;
        Some(attempts.swap_remove(index))
    }

    fn close_stream(&mut self, id: ChannelId) {
        if let Some(stream) = self.get_channel(id).stream.take() {
            self.groups[id.0.0 as usize].staged.recipients.remove(id.1);
            self.lost_connections.push(id);
            let connection = create_id(id, stream.attempt);
            self.transfers.detach_connection(connection);
            self.actions.push_back(Action::Close(connection));
        }
    }

    /// Closes the attempts that match `predicate`, and returns whether there was one.
    fn close_attempts(
        &mut self,
        id: ChannelId,
        predicate: impl FnMut(&mut Attempt) -> bool,
    ) -> bool {
        let attempts = &mut self.groups[id.0.0 as usize].channels[id.1.index()].attempts;
        let (closed, action_count) = (attempts.extract_if(.., predicate), self.actions.len());
        (self.actions).extend(closed.map(|attempt| Action::Close(create_id(id, attempt.number))));
        self.actions.len() > action_count
    }

    fn stop_dialing(&mut self, id: ChannelId) {
        self.close_attempts(id, |_| true);
        self.schedule_attempt(id, None);
        self.get_channel(id).dial_count = 0;
    }

    fn schedule_attempt(&mut self, (group, replica): ChannelId, due_us: Option<Micros>) {
        let due_us = due_us.filter(|_| !self.is_suspended(group));
        let entry = &mut self.groups[group.0 as usize].channels[replica.index()].due_us;
        self.dialers[replica.index()].schedule_group(group, entry, due_us);
    }

    /// Leaves descriptors to the clients of the other areas, which may all be unreachable at once.
    pub(crate) fn share_descriptors(&mut self, area_count: usize) {
        let attempt_count = MAX_NETWORK_ATTEMPT_COUNT / (area_count * REPLICA_COUNT);
        // Rank 0 and the long attempt always remain.
        let max_rank = attempt_count.saturating_sub(2) as u32;
        self.unused_rank_count = MAX_ATTEMPT_RANK.saturating_sub(max_rank);
    }

    fn start_attempt(&mut self, now: Micros, id: ChannelId) {
        let max_rank = MAX_ATTEMPT_RANK - self.unused_rank_count;
        let channel = self.get_channel(id);
        let mut rank = channel.dial_count.trailing_zeros().min(max_rank);
        if rank == max_rank && channel.attempts.iter().all(|it| it.rank != LONG_RANK) {
            rank = LONG_RANK;
        }
        channel.dial_count = channel.dial_count.wrapping_add(1);
        if self.close_attempts(id, |attempt| attempt.rank == rank) {
            (self.monitor).record_failure(id.1, false, ConnectionError::Timeout);
        }
        let channel = &mut self.groups[id.0.0 as usize].channels[id.1.index()];
        let open_numbers = (channel.attempts.iter().map(|attempt| attempt.number))
            .chain(channel.stream.as_ref().map(|stream| stream.attempt));
        let mut number = channel.last_attempt_number.wrapping_add(1);
        while (open_numbers.clone())
            .any(|open| open % SLOTS_PER_CHANNEL == number % SLOTS_PER_CHANNEL)
        {
            number = number.wrapping_add(1);
        }
        channel.last_attempt_number = number;
        channel.attempts.push(Attempt {
            number,
            rank,
            started_us: now,
        });
        watch_channel(&mut self.watched, &mut channel.is_watched, id);
        (self.actions).push_back(Action::Connect(create_id(id, number)));
        let group = &mut self.groups[id.0.0 as usize];
        group.update_round_trip(now);
        let earliest_us = now + OVERDUE_US + group.round_trip_us;
        // Turns that were scheduled and not used must not add up.
        let latest_us = earliest_us + (REPLICA_COUNT as Micros - 1) * GROUP_DIAL_INTERVAL_US;
        let due_us = group.next_dial_us.clamp(earliest_us, latest_us);
        group.next_dial_us = due_us + GROUP_DIAL_INTERVAL_US;
        self.schedule_attempt(id, Some(due_us));
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        let sweep = (!self.watched.is_empty()).then_some(self.next_sweep_us);
        let attempts = self.dialers.iter().filter_map(Dialer::next_deadline);
        let epoch_check = self.next_epoch_check.map(|check| check.0);
        let hold = self.holds.next_deadline();
        attempts.chain(sweep).chain(epoch_check).chain(hold).min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Micros) {
        self.stalls.record_poll(now);
        self.check_epoch(now);
        self.write_held_reports(now);
        if now >= self.next_sweep_us {
            // After a stall of this thread, responses may be unread and requests unwritten. So one
            // sweep is skipped.
            let is_stalled = !self.was_stalled && now > self.next_sweep_us + SWEEP_INTERVAL_US;
            self.was_stalled = is_stalled;
            self.next_sweep_us = now + SWEEP_INTERVAL_US;
            if !is_stalled {
                // A channel that is being checked stays marked as watched, so none is added.
                let mut watched = std::mem::take(&mut self.watched);
                watched.retain(|&id| self.check_channel(now, id));
                self.watched = watched;
                self.start_transfers(now);
            }
        }
        for replica in ReplicaId::all() {
            while let Some((group, is_reachable)) = self.dialers[replica.index()].start_attempt(now)
            {
                if is_reachable {
                    // A later attempt has overtaken the suspected connection.
                    self.close_stream((group, replica));
                }
                self.start_attempt(now, (group, replica));
            }
        }
    }

    /// Runs the channel's timers, and returns whether it must stay watched.
    fn check_channel(&mut self, now: Micros, id: ChannelId) -> bool {
        let round_trip_us = self.get_round_trip(id.0);
        let close_timeout_us = CLOSE_TIMEOUT_US + 2 * round_trip_us;
        let is_expired = |attempt: &mut Attempt| match attempt.rank {
            ACCEPTED_RANK | LONG_RANK => now >= attempt.started_us + MAX_HANDSHAKE_US,
            _ => now >= attempt.started_us + close_timeout_us,
        };
        if self.close_attempts(id, is_expired) {
            (self.monitor).record_failure(id.1, false, ConnectionError::Timeout);
        }
        let group = &mut self.groups[id.0.0 as usize];
        let timeout_us = group.get_response_timeout(id.1);
        let channel = &mut group.channels[id.1.index()];
        let Some(stream) = &mut channel.stream else {
            channel.is_watched = !channel.attempts.is_empty();
            return channel.is_watched;
        };
        let connection = create_id(id, stream.attempt);
        if stream.closes_at_us.is_some_and(|end_us| now >= end_us) {
            self.replace_connection(now, connection, ConnectionError::Moved);
            return true;
        }
        let transfer_deadline_us =
            (self.transfers).find_deadline(connection, stream.is_transferring(), close_timeout_us);
        if let Some(epoch) = stream.announced_epoch {
            if now >= transfer_deadline_us.unwrap_or(stream.opened_us + close_timeout_us) {
                let error =
                    (stream.hello_error.take()).unwrap_or(ConnectionError::UnprovenEpoch { epoch });
                self.replace_connection(now, connection, error);
            }
            return true;
        } else if transfer_deadline_us.is_some_and(|end_us| now >= end_us) {
            self.replace_connection(now, connection, ConnectionError::Timeout);
            return true;
        }
        stream.flow.update_backlog(now, self.stalls);
        let mut is_request_due = stream.flow.needs_receipt()
            && stream.flow.may_request(now, SWEEP_INTERVAL_US, timeout_us);
        match stream.liveness {
            _ if stream.challenge.is_none() => {
                if now >= stream.opened_us + timeout_us {
                    self.replace_connection(now, connection, ConnectionError::Timeout);
                }
                return true;
            }
            Liveness::Confirmed => {
                channel.is_watched = stream.closes_at_us.is_some()
                    || transfer_deadline_us.is_some()
                    || stream.flow.needs_receipt()
            }
            Liveness::Awaiting { since_us } if now >= since_us + OVERDUE_US + round_trip_us => {
                (stream.liveness, is_request_due) = (Liveness::Requested { since_us: now }, true);
            }
            // A busy connection is asked early, which must not shorten the stall that it outlasts.
            Liveness::Awaiting { since_us } if is_request_due => {
                let since_us = since_us + OVERDUE_US + round_trip_us;
                stream.liveness = Liveness::Requested { since_us };
            }
            Liveness::Requested { since_us } if now >= since_us + timeout_us => {
                if stream.is_transferring() {
                    if now < channel.slow_until_us {
                        return true;
                    }
                    channel.slow_until_us = now + TRANSFER_TIMEOUT_US;
                }
                stream.liveness = Liveness::Suspected { since_us };
                self.schedule_attempt(id, Some(now));
                (self.monitor).record_failure(id.1, true, ConnectionError::Timeout);
                return true;
            }
            Liveness::Suspected { since_us } => {
                if now >= since_us + close_timeout_us {
                    self.close_stream(id);
                }
                return true;
            }
            _ => {}
        }
        let is_watched = channel.is_watched;
        if is_request_due {
            self.write_receipt_request(now, id);
        }
        is_watched
    }
}
