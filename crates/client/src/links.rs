//! The state of every connection: handshake, bounded output queue, liveness and replacement.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use vumara_protocol::frame::{PING_FRAME, compute_input_tags, write_tagged_input_frame};
use vumara_protocol::{Challenge, DeviceKeys, Input, REPLICA_COUNT, ReplicaId, ReplicaMask};

use crate::dialer::{Dialer, OverdueAttempt};
use crate::monitor::Monitor;
use crate::{Action, ConnectionError, ConnectionId, GroupId, Micros};

/// A connection is pinged if nothing arrives on it for this long after an input.
const OVERDUE_US: Micros = 150_000;
/// Each device lengthens its group's ping timeout by this much. The ping queues behind the devices'
/// inputs, and a needless replacement would resend them all to a replica that is already overloaded.
const PING_TIMEOUT_PER_DEVICE_US: Micros = 15;
/// The granularity of the timeouts in this module.
const SWEEP_INTERVAL_US: Micros = 20_000;
/// A connection that the replica ends or misuses within this time is replaced with backoff.
const STABLE_AFTER_US: Micros = 1_000_000;
const INITIAL_BACKOFF_US: Micros = 25_000;
const MAX_BACKOFF_DOUBLING_COUNT: u8 = 6;
/// A correct replica that restarts repeatedly ends connections too, and a device may need it within
/// the deadline. A silent replica can force a replacement about as often anyway.
const MAX_IO_BACKOFF_US: Micros = 400_000;
/// The output limit of a connection, before each device adds its share.
const BASE_OUTPUT_LIMIT_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
enum Liveness {
    /// Bytes have arrived since the last input.
    Confirmed,
    Awaiting {
        ping_at_us: Micros,
    },
    Pinged {
        deadline: Micros,
    },
}

#[derive(Clone, Copy, Default)]
enum State {
    /// In the dialer's queue, or not used by the group.
    #[default]
    Idle,
    BackingOff {
        until_us: Micros,
    },
    Connecting {
        started_us: Micros,
        deadline: Micros,
    },
    Ready {
        challenge: Challenge,
        since_us: Micros,
        liveness: Liveness,
    },
}

#[derive(Default)]
struct Link {
    state: State,
    attempt: u32,
    /// Exceeds `attempt` after an overdue attempt has succeeded.
    highest_attempt: u32,
    output: Vec<u8>,
    /// The length of the prefix of `output` that has been written.
    written_byte_count: usize,
    partial_frame: Vec<u8>,
    /// An input was dropped because `output` was full.
    has_overflowed: bool,
    /// The link is in `Links::watched`.
    is_watched: bool,
    short_lived_count: u8,
}

struct Group {
    links: [Link; REPLICA_COUNT],
    output_limit_bytes: usize,
    max_frame_bytes: usize,
    ping_allowance_us: Micros,
}

pub(crate) struct Links {
    groups: Vec<Group>,
    dialers: [Dialer; REPLICA_COUNT],
    /// The links that may have a running timer.
    watched: Vec<(GroupId, ReplicaId)>,
    next_sweep_us: Micros,
    was_stalled: bool,
    pub(crate) actions: VecDeque<Action>,
    pub(crate) monitor: Monitor,
}

impl Links {
    pub(crate) fn new() -> Self {
        Self {
            groups: Vec::new(),
            dialers: std::array::from_fn(|_| Dialer::new()),
            watched: Vec::new(),
            next_sweep_us: 0,
            was_stalled: false,
            actions: VecDeque::new(),
            monitor: Monitor::default(),
        }
    }

    pub(crate) fn add_group(&mut self, replicas: ReplicaMask) -> GroupId {
        let group = GroupId(self.groups.len() as u32);
        self.groups.push(Group {
            links: Default::default(),
            output_limit_bytes: BASE_OUTPUT_LIMIT_BYTES,
            max_frame_bytes: 0,
            ping_allowance_us: 0,
        });
        for replica in replicas.iter() {
            self.dialers[replica.index()].enqueue_group(group);
        }
        group
    }

    /// Raises the limits of `group` for a device whose frames have at most `max_frame_bytes`.
    pub(crate) fn reserve_device(&mut self, group: GroupId, max_frame_bytes: usize) {
        let group = &mut self.groups[group.0 as usize];
        group.ping_allowance_us += PING_TIMEOUT_PER_DEVICE_US;
        group.output_limit_bytes += 2 * max_frame_bytes;
        group.max_frame_bytes = group.max_frame_bytes.max(max_frame_bytes);
    }

    /// Returns the newest connection of `group` to `replica`, which may have been closed.
    pub(crate) fn get_connection(&self, group: GroupId, replica: ReplicaId) -> ConnectionId {
        self.groups[group.0 as usize].links[replica.index()].get_id(group, replica)
    }

    fn get_link(&self, connection: ConnectionId) -> Option<&Link> {
        let group = self.groups.get(connection.group.0 as usize)?;
        Some(&group.links[connection.replica.index()]).filter(|link| link.is_serving(connection))
    }

    fn get_link_mut(&mut self, connection: ConnectionId) -> Option<&mut Link> {
        let group = self.groups.get_mut(connection.group.0 as usize)?;
        Some(&mut group.links[connection.replica.index()])
            .filter(|link| link.is_serving(connection))
    }

    /// Queues `input` on each established connection of `group` to one of `replicas`.
    #[inline]
    pub(crate) fn send_input(
        &mut self,
        now: Micros,
        group: GroupId,
        replicas: ReplicaMask,
        input: &Input,
        keys: &DeviceKeys,
    ) {
        let Group {
            links,
            output_limit_bytes,
            ..
        } = &mut self.groups[group.0 as usize];
        let mut recipients = ReplicaMask::default();
        let mut secrets = ArrayVec::<_, REPLICA_COUNT>::new();
        for replica in replicas.iter() {
            let link = &mut links[replica.index()];
            let State::Ready {
                challenge,
                ref mut liveness,
                ..
            } = link.state
            else {
                continue;
            };
            if matches!(liveness, Liveness::Confirmed) {
                *liveness = Liveness::Awaiting {
                    ping_at_us: now + OVERDUE_US,
                };
                if !std::mem::replace(&mut link.is_watched, true) {
                    self.watched.push((group, replica));
                }
            }
            if link.output.len() - link.written_byte_count >= *output_limit_bytes {
                link.has_overflowed = true;
                continue;
            }
            if link.output.is_empty() {
                self.actions
                    .push_back(Action::Flush(link.get_id(group, replica)));
            }
            recipients.insert(replica);
            secrets.push((keys.keys[replica.index()], challenge));
        }
        for (replica, &tag) in recipients.iter().zip(&compute_input_tags(input, &secrets)) {
            write_tagged_input_frame(&mut links[replica.index()].output, input, tag);
        }
    }

    pub(crate) fn get_output(&self, connection: ConnectionId) -> &[u8] {
        self.get_link(connection)
            .map_or(&[], |link| &link.output[link.written_byte_count..])
    }

    /// Returns whether the queue has drained after an overflow, so that inputs must be resent.
    pub(crate) fn consume_output(&mut self, connection: ConnectionId, byte_count: usize) -> bool {
        let Some(link) = self.get_link_mut(connection) else {
            return false;
        };
        link.written_byte_count += byte_count;
        if 2 * link.written_byte_count >= link.output.len() {
            link.output
                .drain(..std::mem::take(&mut link.written_byte_count));
        }
        link.output.is_empty() && std::mem::take(&mut link.has_overflowed)
    }

    /// Notes that bytes arrived. Returns the incomplete frame before them and whether the handshake
    /// is complete, or `None` if `connection` has been closed.
    pub(crate) fn begin_read(&mut self, connection: ConnectionId) -> Option<(Vec<u8>, bool)> {
        self.resume_overdue_attempt(connection);
        let link = self.get_link_mut(connection)?;
        let mut is_ready = false;
        if let State::Ready { liveness, .. } = &mut link.state {
            *liveness = Liveness::Confirmed;
            is_ready = true;
        }
        Some((std::mem::take(&mut link.partial_frame), is_ready))
    }

    /// If `connection` is an overdue attempt, closes its replacement and resumes it.
    #[inline]
    fn resume_overdue_attempt(&mut self, connection: ConnectionId) {
        let ConnectionId { group, replica, .. } = connection;
        let dialer = &mut self.dialers[replica.index()];
        let Some(overdue) = (dialer.overdue).take_if(|overdue| overdue.connection == connection)
        else {
            return;
        };
        let link = &mut self.groups[group.0 as usize].links[replica.index()];
        match link.state {
            State::Connecting { .. } => {
                (self.actions).push_back(Action::Close(link.get_id(group, replica)))
            }
            _ => dialer.resume_attempt(group),
        }
        link.attempt = connection.attempt;
        link.partial_frame.clear();
        let (started_us, deadline) = (overdue.started_us, overdue.get_deadline());
        self.start_timer(
            group,
            replica,
            State::Connecting {
                started_us,
                deadline,
            },
        );
    }

    fn close_overdue_attempt(
        &mut self,
        replica: ReplicaId,
        condition: impl FnOnce(&mut OverdueAttempt) -> bool,
    ) {
        if let Some(overdue) = self.dialers[replica.index()].overdue.take_if(condition) {
            self.actions.push_back(Action::Close(overdue.connection));
        }
    }

    /// Keeps `partial_frame` for the next [`Self::begin_read`].
    pub(crate) fn end_read(
        &mut self,
        connection: ConnectionId,
        partial_frame: Vec<u8>,
    ) -> Result<(), ConnectionError> {
        let group = &mut self.groups[connection.group.0 as usize];
        if partial_frame.len() > group.max_frame_bytes.max(crate::sensor::MAX_FRAME_BYTES) {
            return Err(ConnectionError::UnexpectedFrame);
        }
        group.links[connection.replica.index()].partial_frame = partial_frame;
        Ok(())
    }

    pub(crate) fn complete_handshake(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        challenge: Challenge,
    ) {
        let replica = connection.replica;
        let link = &mut self.groups[connection.group.0 as usize].links[replica.index()];
        if let State::Connecting { started_us, .. } = link.state {
            link.state = State::Ready {
                challenge,
                since_us: now,
                liveness: Liveness::Confirmed,
            };
            self.dialers[replica.index()].record_success(now.saturating_sub(started_us));
            self.monitor.record_connection(now, replica);
            self.close_overdue_attempt(replica, |overdue| {
                overdue.connection.group == connection.group
            });
        }
    }

    /// Closes `connection`, and schedules its replacement.
    pub(crate) fn replace_connection(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        error: ConnectionError,
    ) {
        let ConnectionId {
            group,
            replica,
            attempt,
        } = connection;
        self.close_overdue_attempt(replica, |overdue| overdue.connection == connection);
        let Some(link) = self.get_link_mut(connection) else {
            return;
        };
        let old_state = link.state;
        let is_silent = error == ConnectionError::Timeout && link.partial_frame.is_empty();
        let short_lived_count = match old_state {
            State::Ready { since_us, .. }
                if now < since_us + STABLE_AFTER_US && error != ConnectionError::Timeout =>
            {
                (link.short_lived_count + 1).min(MAX_BACKOFF_DOUBLING_COUNT + 1)
            }
            State::Ready { .. } => 0,
            _ => link.short_lived_count,
        };
        *link = Link {
            attempt,
            highest_attempt: link.highest_attempt,
            short_lived_count,
            is_watched: link.is_watched,
            ..Link::default()
        };
        let was_ready = matches!(old_state, State::Ready { .. });
        if was_ready && short_lived_count > 0 {
            let mut backoff_us = INITIAL_BACKOFF_US << (short_lived_count - 1);
            if matches!(error, ConnectionError::Io(_)) {
                backoff_us = backoff_us.min(MAX_IO_BACKOFF_US);
            }
            let until_us = now + backoff_us;
            self.start_timer(group, replica, State::BackingOff { until_us });
        } else {
            self.dialers[replica.index()].enqueue_group(group);
        }
        self.monitor.record_failure(replica, was_ready, error);
        if let State::Connecting { started_us, .. } = old_state {
            let dialer = &mut self.dialers[replica.index()];
            dialer.record_failure(started_us);
            let overdue = OverdueAttempt {
                connection,
                started_us,
            };
            if is_silent && dialer.overdue.is_none() && now < overdue.get_deadline() {
                dialer.overdue = Some(overdue);
                return;
            }
        }
        self.actions.push_back(Action::Close(connection));
    }

    fn start_timer(&mut self, group: GroupId, replica: ReplicaId, state: State) {
        let link = &mut self.groups[group.0 as usize].links[replica.index()];
        link.state = state;
        if !std::mem::replace(&mut link.is_watched, true) {
            self.watched.push((group, replica));
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Micros> {
        let sweep = (!self.watched.is_empty()).then_some(self.next_sweep_us);
        self.dialers
            .iter()
            .filter_map(Dialer::next_deadline)
            .chain(sweep)
            .min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Micros) {
        if now >= self.next_sweep_us {
            // After a stall of this thread, responses may be unread and pings unwritten. So one
            // sweep is skipped.
            let is_stalled = !self.was_stalled && now > self.next_sweep_us + SWEEP_INTERVAL_US;
            self.was_stalled = is_stalled;
            self.next_sweep_us = now + SWEEP_INTERVAL_US;
            if !is_stalled {
                let mut watched = std::mem::take(&mut self.watched);
                watched.retain(|&(group, replica)| self.check_link(now, group, replica));
                self.watched = watched;
            }
        }
        for replica in ReplicaId::all() {
            self.close_overdue_attempt(replica, |overdue| now >= overdue.get_deadline());
            while let Some((group, deadline)) = self.dialers[replica.index()].start_attempt(now) {
                self.start_timer(
                    group,
                    replica,
                    State::Connecting {
                        started_us: now,
                        deadline,
                    },
                );
                let link = &mut self.groups[group.0 as usize].links[replica.index()];
                link.attempt = link.highest_attempt.wrapping_add(1);
                let slot_index = link.get_id(group, replica).slot_index();
                let overdue = self.dialers[replica.index()].overdue;
                if overdue.is_some_and(|overdue| overdue.connection.slot_index() == slot_index) {
                    link.attempt = link.attempt.wrapping_add(1);
                }
                link.highest_attempt = link.attempt;
                self.actions
                    .push_back(Action::Connect(link.get_id(group, replica)));
            }
        }
    }

    /// Runs the link's timer, and returns whether it must stay watched.
    fn check_link(&mut self, now: Micros, group: GroupId, replica: ReplicaId) -> bool {
        let dialer = &mut self.dialers[replica.index()];
        let ping_allowance_us = self.groups[group.0 as usize].ping_allowance_us;
        let link = &mut self.groups[group.0 as usize].links[replica.index()];
        let connection = link.get_id(group, replica);
        match link.state {
            State::Idle
            | State::Ready {
                liveness: Liveness::Confirmed,
                ..
            } => {
                link.is_watched = false;
                return false;
            }
            State::BackingOff { until_us } if now >= until_us => {
                link.state = State::Idle;
                dialer.enqueue_group(group);
            }
            State::Connecting { deadline, .. }
            | State::Ready {
                liveness: Liveness::Pinged { deadline },
                ..
            } if now >= deadline => {
                self.replace_connection(now, connection, ConnectionError::Timeout);
            }
            State::Ready {
                ref mut liveness, ..
            } if matches!(*liveness, Liveness::Awaiting { ping_at_us } if now >= ping_at_us) => {
                *liveness = Liveness::Pinged {
                    deadline: now + dialer.get_response_timeout() + ping_allowance_us,
                };
                if link.output.is_empty() {
                    self.actions.push_back(Action::Flush(connection));
                }
                if !link.has_overflowed {
                    link.output.extend_from_slice(&PING_FRAME);
                }
            }
            _ => {}
        }
        true
    }
}

impl Link {
    fn get_id(&self, group: GroupId, replica: ReplicaId) -> ConnectionId {
        ConnectionId {
            group,
            replica,
            attempt: self.attempt,
        }
    }

    fn is_serving(&self, connection: ConnectionId) -> bool {
        self.attempt == connection.attempt
            && matches!(self.state, State::Connecting { .. } | State::Ready { .. })
    }
}
