//! A device thread: moves bytes between its sockets and its `DeviceEndpoint`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use vumara_consensus::Micros;
use vumara_execution::{Arrival, ConnectionId, DeviceEndpoint, Outbox, Received};
use vumara_protocol::{Challenge, Input, InputList};

use super::burst::{BurstWrite, MIN_WRITES_PER_THREAD, choose_writer_count, write_burst};
use super::poll_schedule::{Listing, PollSchedule};
use super::read_queue::{ReadClass, ReadQueue};
use super::superseded::ConnectionIndex;
use super::{DeviceMailbox, FlowBoard};
use crate::epoch::SharedStatements;
use crate::hooks::{DeviceContext, DeviceInterceptor};
use crate::inbox::Inbox;
use crate::lifecycle::Shutdown;
use crate::metrics::Metrics;
use crate::socket::{ReadyStream, enable_keepalive, limit_unsent_bytes, wait_for_events};
use crate::timer::{Clock, WAKER_TOKEN};

/// One read per connection per turn, so a busy connection delays the others by at most this much.
const READ_BUFFER_BYTES: usize = 16 << 10;
const SWEEP_INTERVAL_US: Micros = 250_000;
/// The longest time without a received byte. Devices send pings far more often.
const IDLE_TIMEOUT_US: Micros = 60_000_000;
/// The longest time for which a connection may accept none of its output.
const WRITE_TIMEOUT_US: Micros = 10_000_000;
/// The time allowed for the first authenticated input, once the connection limit is 3/4 reached.
const AUTHENTICATION_TIMEOUT_US: Micros = 3_000_000;
/// What the kernel may hold unsent for a connection without a valid input.
const MAX_UNAUTHENTICATED_UNSENT_BYTES: u32 = 8 << 10;
const MAX_INTERCEPTED_BYTES: usize = 16 << 20;
/// The most accepted connections in the read queue, which bounds what they add to each turn.
const MAX_OPENING_COUNT: usize = 256;
/// A thread with more connections ignores the listings. Its longer pauses would merge few reads, and
/// add 0.5 ms to the median wait.
const MAX_GATEWAY_COUNT: usize = 256;
/// Large enough that one poll returns every ready connection, which [`Turn::Open`] relies on.
const MAX_EVENT_COUNT: usize = 65_536;

/// What all device threads share.
#[derive(Clone)]
pub(crate) struct DeviceShared {
    pub clock: Clock,
    pub inputs: Arc<Inbox<InputList>>,
    pub arrivals: Arc<Inbox<Vec<Arrival>>>,
    pub flow: Arc<FlowBoard>,
    pub statements: SharedStatements,
    pub max_connection_count: usize,
    pub connection_index: Arc<Mutex<ConnectionIndex>>,
    pub poll_interval: Duration,
    pub metrics: Arc<Metrics>,
}

struct Connection {
    id: ConnectionId,
    socket: ReadyStream,
    challenge: Challenge,
    opened_at: Micros,
    last_received: Micros,
    blocked_since: Option<Micros>,
    /// Whether the connection is in `ready` or `paused`.
    is_queued: bool,
    class: ReadClass,
    /// With an interceptor, the output that has passed through it.
    intercepted_output: Vec<u8>,
}

/// An entry of the read queue.
enum Turn {
    Read(ConnectionId),
    /// An accepted connection and its serial number. It passes through both queues of authenticated
    /// connections. A client replaces a silent connection once a newer one gets its `Hello`, so
    /// an earlier `Hello` would turn a backlog into ever more new connections.
    Open(u64, TcpStream),
}

pub(crate) struct DeviceThread {
    shared: DeviceShared,
    poll: Poll,
    mailbox: Arc<DeviceMailbox>,
    endpoint: DeviceEndpoint,
    interceptor: Option<Box<dyn DeviceInterceptor>>,
    /// By slot index, which is also the token.
    connections: Vec<Option<Connection>>,
    ready: ReadQueue<Turn>,
    /// The number of [`Turn::Open`] in `ready`.
    opening_count: usize,
    events: Events,
    schedule: PollSchedule,
    answers: Outbox,
    next_sweep: Micros,
    /// The connections that exceeded their rate, each with the time at which it may be read again.
    paused: Vec<(Micros, ConnectionId)>,
    received: Received,
    read_buffer: Vec<u8>,
    sent_bytes: usize,
    /// The most threads for a burst of writes.
    writer_count: usize,
    /// When the endpoint's held answers are due.
    answer_deadline: Option<Micros>,
}

impl DeviceThread {
    pub fn new(
        shared: DeviceShared,
        endpoint: DeviceEndpoint,
        interceptor: Option<Box<dyn DeviceInterceptor>>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(DeviceMailbox {
            answers: Default::default(),
            accepted: Default::default(),
            has_answers: Default::default(),
            is_polling: AtomicBool::new(false),
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            connection_count: AtomicUsize::new(0),
            is_slot_needed: AtomicBool::new(false),
        });
        Ok(Self {
            shared,
            poll,
            mailbox,
            endpoint,
            interceptor,
            connections: Vec::new(),
            ready: ReadQueue::new(),
            opening_count: 0,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            schedule: PollSchedule::default(),
            answers: Outbox::default(),
            next_sweep: 0,
            paused: Vec::new(),
            received: Received::default(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            sent_bytes: 0,
            writer_count: choose_writer_count(),
            answer_deadline: None,
        })
    }

    pub fn get_mailbox(&self) -> Arc<DeviceMailbox> {
        Arc::clone(&self.mailbox)
    }

    pub fn run(mut self, shutdown: &Shutdown) -> io::Result<()> {
        while !shutdown.is_requested() {
            self.run_round()?;
        }
        Ok(())
    }

    fn run_round(&mut self) -> io::Result<()> {
        self.wait_for_work()?;
        let now = self.shared.clock.read_micros();
        self.queue_turns(now);
        if now >= self.next_sweep {
            let statements = Arc::clone(&self.shared.statements.lock());
            self.endpoint.set_statements(&statements);
        }
        self.read_connections(now);
        let is_poll_over = self.ready.is_empty() && self.schedule.has_reads();
        if is_poll_over {
            self.schedule.end_poll(now, self.shared.clock.read_micros());
        } else if self.ready.is_empty() {
            self.schedule.cancel_poll();
        }
        self.write_answers(now);
        if self.mailbox.is_slot_needed.swap(false, Ordering::Relaxed) {
            self.close_superseded_connections();
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL_US;
            self.close_expired_connections(now);
        }
        if is_poll_over {
            self.pause_polling(now);
        }
        Ok(())
    }

    /// Queues the connections that have become readable, and then the accepted ones.
    fn queue_turns(&mut self, now: Micros) {
        let mut blocked_ids = Vec::new();
        for event in &self.events {
            if let Some(Some(connection)) = self.connections.get_mut(event.token().0) {
                let id = connection.id;
                connection.socket.record_event(event);
                if connection.socket.is_readable
                    && !std::mem::replace(&mut connection.is_queued, true)
                {
                    self.ready.push_connection(Turn::Read(id), connection.class);
                }
                blocked_ids.extend(connection.blocked_since.map(|_| id));
            }
        }
        for id in blocked_ids {
            self.write_output(id, now);
        }
        for (_, id) in (self.paused).extract_if(.., |(resume_at, _)| *resume_at <= now) {
            let class = ReadClass::from_sender_count(self.endpoint.get_first_senders(id).len());
            self.ready.push_connection(Turn::Read(id), class);
        }
        let mut accepted = self.mailbox.accepted.lock();
        let count = accepted.len().min(MAX_OPENING_COUNT - self.opening_count);
        self.opening_count += count;
        for (serial, stream) in accepted.drain(..count) {
            self.ready
                .push_connection(Turn::Open(serial, stream), ReadClass::Device);
        }
    }

    fn is_congested(&self) -> bool {
        self.shared.inputs.is_full() || self.shared.arrivals.is_full()
    }

    fn wait_for_work(&mut self) -> io::Result<()> {
        // Set before the answers are checked, so that a later answer uses the waker.
        self.mailbox.is_polling.store(true, Ordering::SeqCst);
        let has_answers = !self.mailbox.answers.lock().is_empty();
        let timeout_ms = match (self.ready.is_empty(), self.paused.is_empty()) {
            _ if has_answers => 0,
            (false, _) => self.is_congested().into(),
            _ if self.schedule.is_poll_due() || self.mailbox.has_requests() => 0,
            (true, false) => 1,
            (true, true) => self.answer_deadline.map_or(100, |deadline| {
                (deadline.saturating_sub(self.shared.clock.read_micros())).div_ceil(1000)
            }),
        };
        wait_for_events(
            &mut self.poll,
            &mut self.events,
            Some(Duration::from_millis(timeout_ms)),
        )?;
        self.mailbox.is_polling.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Writes answers as they come or fall due, and reads nothing until the next poll is due.
    fn pause_polling(&mut self, polled_at: Micros) {
        let min_interval = self.shared.poll_interval.as_micros() as Micros;
        let read_interval = self.shared.flow.read_status(polled_at).read_interval;
        let is_direct = self.mailbox.connection_count.load(Ordering::Relaxed) > MAX_GATEWAY_COUNT;
        let mut earliest_poll = None;
        loop {
            let mut queued = self.mailbox.answers.lock();
            let (listing, read_interval) = match self.mailbox.has_requests() {
                true => (Listing::default(), 0),
                false if is_direct => (Listing::default(), read_interval),
                false => (self.shared.flow.read_listing(), read_interval),
            };
            let poll = (self.schedule).plan_poll(listing, min_interval, read_interval);
            // A listing that has passed meanwhile does not postpone the poll.
            let poll = *earliest_poll.insert(poll.min(earliest_poll.unwrap_or(poll)));
            let now = self.shared.clock.read_micros();
            if now >= poll.time {
                return self.schedule.begin_poll(poll);
            }
            if queued.is_empty() {
                let wake_time = poll.time.min(self.answer_deadline.unwrap_or(Micros::MAX));
                let timeout = Duration::from_micros(wake_time.saturating_sub(now));
                self.mailbox.has_answers.wait_for(&mut queued, timeout);
            }
            drop(queued);
            self.write_answers(self.shared.clock.read_micros());
        }
    }

    fn write_answers(&mut self, now: Micros) {
        std::mem::swap(&mut self.answers, &mut self.mailbox.answers.lock());
        let initial_count = self.endpoint.statistics().notification_count;
        self.answer_deadline = self.endpoint.write_paced_answers(now, &mut self.answers);
        let notification_count = self.endpoint.statistics().notification_count - initial_count;
        (self.shared.metrics.notification_count).inc_by(notification_count);
        let mut ids = Vec::from_iter(std::iter::from_fn(|| self.endpoint.pop_writable()));
        if ids.len() >= 2 * MIN_WRITES_PER_THREAD
            && self.writer_count > 1
            && self.interceptor.is_none()
        {
            ids = self.write_in_parallel(ids, now);
        }
        ids.into_iter().for_each(|id| self.write_output(id, now));
        if self.sent_bytes > 0 {
            self.shared
                .metrics
                .device_sent_bytes
                .inc_by(std::mem::take(&mut self.sent_bytes) as u64);
        }
    }

    /// Writes the output of the distinct connections `ids`. Returns those that were not written.
    fn write_in_parallel(&mut self, mut ids: Vec<ConnectionId>, now: Micros) -> Vec<ConnectionId> {
        ids.retain(|&id| find_connection(&mut self.connections, id).is_some());
        ids.sort_unstable_by_key(|id| id.slot_index());
        let mut remaining_ids = ids.iter().peekable();
        let mut writes = Vec::from_iter(self.connections.iter_mut().flatten().filter_map(
            |connection| {
                let id = remaining_ids.next_if_eq(&&connection.id)?;
                Some(BurstWrite {
                    socket: &mut connection.socket,
                    bytes: self.endpoint.get_output(*id),
                    result: None,
                })
            },
        ));
        write_burst(&mut writes, self.writer_count);
        let mut results = Vec::from_iter(writes.into_iter().map(|write| write.result)).into_iter();
        ids.retain(|&id| {
            match results.next().flatten() {
                Some(Ok(byte_count)) => self.record_write(id, now, byte_count, byte_count),
                Some(Err(error)) => self.close_connection(id, &error),
                None => return true,
            }
            false
        });
        ids
    }

    fn open_connection(&mut self, serial: u64, mut stream: TcpStream, now: Micros) {
        // A client resets its other attempts once one has succeeded.
        if !matches!(stream.take_error(), Ok(None)) {
            return self.release_connection();
        }
        let challenge = Challenge(rand::random());
        let Some(id) = self.endpoint.open_connection(serial, challenge) else {
            return self.release_connection();
        };
        let index = id.slot_index();
        if self
            .poll
            .registry()
            .register(
                &mut stream,
                Token(index),
                Interest::READABLE | Interest::WRITABLE,
            )
            .and_then(|()| enable_keepalive(&stream))
            .and_then(|()| limit_unsent_bytes(&stream, MAX_UNAUTHENTICATED_UNSENT_BYTES))
            .is_err()
        {
            self.endpoint.close_connection(id);
            return self.release_connection();
        }
        if index >= self.connections.len() {
            self.connections.resize_with(index + 1, || None);
        }
        self.connections[index] = Some(Connection {
            id,
            socket: ReadyStream::new(stream),
            challenge,
            opened_at: now,
            last_received: now,
            blocked_since: None,
            is_queued: false,
            class: ReadClass::Unauthenticated,
            intercepted_output: Vec::new(),
        });
    }

    fn read_connections(&mut self, now: Micros) {
        let (mut byte_count, mut received_bytes, mut read_count) = (0, 0, 0);
        let initial_shed_count = self.endpoint.statistics().shed_input_count;
        self.ready.start_round();
        (self.endpoint).set_flow_status(self.shared.flow.read_status(now));
        self.received.is_shedding =
            self.shared.inputs.is_half_full() || self.shared.arrivals.is_half_full();
        while !self.is_congested()
            && let Some((turn, class)) = self.ready.pop_connection(byte_count)
        {
            let id = match turn {
                Turn::Read(id) => id,
                Turn::Open(..) if class == ReadClass::Device => {
                    self.ready.push_connection(turn, ReadClass::Gateway);
                    continue;
                }
                Turn::Open(serial, stream) => {
                    self.opening_count -= 1;
                    self.open_connection(serial, stream, now);
                    continue;
                }
            };
            let decoded_length = self.received.inputs.as_bytes().len();
            match self.read_connection(id, now) {
                // A group frame is several times shorter than the work that it causes.
                Ok(length) => {
                    received_bytes += length as u64;
                    read_count += 1;
                    byte_count += length.max(self.received.inputs.as_bytes().len() - decoded_length)
                }
                Err(error) => self.close_connection(id, &error),
            }
            while let Some(id) = self.endpoint.pop_surplus_connection() {
                let reason = "the device has too many connections";
                self.close_connection(id, &io::Error::new(io::ErrorKind::InvalidData, reason));
            }
        }
        if received_bytes > 0 {
            let shed_count = self.endpoint.statistics().shed_input_count - initial_shed_count;
            let metrics = &self.shared.metrics;
            metrics.device_received_bytes.inc_by(received_bytes);
            metrics.device_shed_count.inc_by(shed_count);
        }
        let Received {
            inputs, arrivals, ..
        } = &mut self.received;
        self.schedule.record_reads(read_count, inputs.len());
        if !inputs.is_empty() {
            let byte_count = inputs.as_bytes().len();
            self.shared.metrics.input_count.inc_by(inputs.len() as u64);
            // An arrival is queued first, so that execution has it before the input can be final.
            (self.shared.arrivals).append_items(byte_count, |queued| queued.append(arrivals));
            (self.shared.inputs).append_items(byte_count, |queued| queued.append(inputs));
        }
    }

    fn read_connection(&mut self, id: ConnectionId, now: Micros) -> io::Result<usize> {
        let Some(connection) = find_connection(&mut self.connections, id) else {
            return Ok(0);
        };
        if let Some(resume_at) = self.endpoint.get_resume_time(id, now) {
            self.paused.push((resume_at, id));
            return Ok(0);
        }
        let bytes = connection.socket.read_bytes(&mut self.read_buffer)?;
        let length = bytes.len();
        connection.is_queued = connection.socket.is_readable;
        if connection.is_queued {
            self.ready.push_connection(Turn::Read(id), connection.class);
        }
        if length == 0 {
            return Ok(0);
        }
        connection.last_received = now;
        let first_input = self.received.inputs.len();
        let sender_count = self.endpoint.get_first_senders(id).len();
        self.endpoint
            .handle_bytes(id, now, bytes, &mut self.received)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let senders = self.endpoint.get_first_senders(id);
        if senders.len() > sender_count {
            connection.class = ReadClass::from_sender_count(senders.len());
            self.shared.connection_index.lock().set_senders(id, senders);
            limit_unsent_bytes(&connection.socket.stream, 0)?;
        }
        if let Some(interceptor) = &mut self.interceptor {
            let start = connection.intercepted_output.len();
            let mut context = DeviceContext {
                challenge: connection.challenge,
                output: &mut connection.intercepted_output,
            };
            let inputs = self.received.inputs.iter().skip(first_input);
            interceptor.inspect_inputs(&mut context, &Vec::from_iter(inputs.map(Input::from)));
            if let Some(sealing) = self.endpoint.renew_seals(id, context.output, start) {
                interceptor.intercept_seals(sealing, context.output, start);
            }
            self.write_output(id, now);
        }
        Ok(length)
    }

    fn write_output(&mut self, id: ConnectionId, now: Micros) {
        if let Err(error) = self.try_write_output(id, now) {
            self.close_connection(id, &error);
        }
    }

    fn try_write_output(&mut self, id: ConnectionId, now: Micros) -> io::Result<()> {
        let Some(connection) = find_connection(&mut self.connections, id) else {
            return Ok(());
        };
        let frames = self.endpoint.get_output(id);
        let (written_bytes, consumed_bytes) = if let Some(interceptor) = &mut self.interceptor {
            let output = &mut connection.intercepted_output;
            let start = output.len();
            interceptor.intercept_frames(
                &mut DeviceContext {
                    challenge: connection.challenge,
                    output,
                },
                frames,
            );
            if let Some(sealing) = self.endpoint.renew_seals(id, output, start) {
                interceptor.intercept_seals(sealing, output, start);
            }
            if output.len() > MAX_INTERCEPTED_BYTES {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            let written_bytes = connection.socket.write_bytes(output)?;
            output.drain(..written_bytes);
            (written_bytes, frames.len())
        } else {
            let written_bytes = connection.socket.write_bytes(frames)?;
            (written_bytes, written_bytes)
        };
        self.record_write(id, now, written_bytes, consumed_bytes);
        Ok(())
    }

    /// The socket has taken `written_bytes`, which stand for `consumed_bytes` of the endpoint's output.
    fn record_write(
        &mut self,
        id: ConnectionId,
        now: Micros,
        written_bytes: usize,
        consumed_bytes: usize,
    ) {
        self.endpoint.consume_output(id, consumed_bytes);
        self.sent_bytes += written_bytes;
        let Some(connection) = find_connection(&mut self.connections, id) else {
            return;
        };
        let blocked_since = connection
            .blocked_since
            .filter(|_| written_bytes == 0)
            .unwrap_or(now);
        connection.blocked_since = (!connection.socket.is_writable).then_some(blocked_since);
    }

    fn close_expired_connections(&mut self, now: Micros) {
        let is_near_limit = self.shared.metrics.device_connections.get() as usize * 4
            > self.shared.max_connection_count * 3;
        let find_expiry = |connection: &Connection| {
            let reason =
                if !connection.is_queued && now > connection.last_received + IDLE_TIMEOUT_US {
                    "the connection is idle"
                } else if connection
                    .blocked_since
                    .is_some_and(|since| now > since + WRITE_TIMEOUT_US)
                {
                    "the device does not read its answers"
                } else if is_near_limit
                    && now > connection.opened_at + AUTHENTICATION_TIMEOUT_US
                    && !self.endpoint.is_authenticated(connection.id)
                {
                    "the connection is not authenticated"
                } else {
                    return None;
                };
            Some((
                connection.id,
                io::Error::new(io::ErrorKind::TimedOut, reason),
            ))
        };
        let expired: Vec<_> = self
            .connections
            .iter()
            .flatten()
            .filter_map(find_expiry)
            .collect();
        for (id, error) in expired {
            self.close_connection(id, &error);
        }
        for id in self.endpoint.list_costly_connections() {
            let reason = "the connections without a valid input buffer too much";
            self.close_connection(id, &io::Error::new(io::ErrorKind::InvalidData, reason));
        }
    }

    fn close_superseded_connections(&mut self) {
        let ids = self.shared.connection_index.lock().list_superseded();
        for id in ids {
            // The others belong to other threads.
            if find_connection(&mut self.connections, id).is_some() {
                let reason = "the device has connected again, and the limit is reached";
                self.close_connection(id, &io::Error::new(io::ErrorKind::TimedOut, reason));
            }
        }
    }

    fn close_connection(&mut self, id: ConnectionId, error: &io::Error) {
        if self.connections[id.slot_index()]
            .take_if(|connection| connection.id == id)
            .is_some()
        {
            if matches!(
                error.kind(),
                io::ErrorKind::InvalidData | io::ErrorKind::TimedOut
            ) {
                self.shared.metrics.device_eviction_count.inc();
            }
            tracing::debug!(%error, "closing a device connection");
            self.shared.connection_index.lock().remove_connection(id);
            self.endpoint.close_connection(id);
            self.release_connection();
        }
    }

    fn release_connection(&self) {
        self.mailbox
            .connection_count
            .fetch_sub(1, Ordering::Relaxed);
        self.shared.metrics.device_connections.dec();
    }
}

/// Returns `None` if the connection was closed, even if its slot has been reused.
fn find_connection(
    connections: &mut [Option<Connection>],
    id: ConnectionId,
) -> Option<&mut Connection> {
    connections
        .get_mut(id.slot_index())?
        .as_mut()
        .filter(|connection| connection.id == id)
}

#[cfg(test)]
mod tests;
