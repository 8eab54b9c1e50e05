//! Carries the connections of one [`Endpoint`] over TCP, on the calling thread.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use vumara_protocol::REPLICA_COUNT;

use crate::owner_process::OwnerProcess;
use crate::{Action, ConnectionError, ConnectionId, Endpoint, Micros};

const TIMER_TOKEN: Token = Token(usize::MAX);
/// A read can hold 3,000 acknowledgements.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// After this time with one socket, the other ready sockets are read, and then the application runs.
const READ_SLICE_US: Micros = 1_000;
/// Large enough that all ready sockets are read before one of them can time out.
const MAX_EVENT_COUNT: usize = 32 << 10;

/// Returns `CLOCK_BOOTTIME`, which all processes of a machine share. Unlike `CLOCK_MONOTONIC` it
/// advances while the machine is suspended, so a permission to move lapses on time.
#[inline]
pub fn read_monotonic_us() -> Micros {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

struct Socket {
    stream: TcpStream,
    connection: ConnectionId,
    /// The socket is in `Transport::readable`.
    is_readable: bool,
    /// The end of the stream or an error is pending, so a short read does not drain the socket.
    is_closing: bool,
    is_write_blocked: bool,
    is_connected: bool,
}

/// Non-blocking sockets and a timer with microsecond resolution.
pub struct Transport {
    owner: OwnerProcess,
    addresses: [SocketAddr; REPLICA_COUNT],
    connector: Box<dyn Fn(SocketAddr) -> io::Result<TcpStream> + Send + Sync>,
    poll: Poll,
    events: Events,
    /// `epoll_wait` alone rounds its timeout up to a millisecond.
    timer: OwnedFd,
    timer_deadline: Option<Micros>,
    /// By [`ConnectionId::slot_index`].
    sockets: Vec<Option<Socket>>,
    readable: VecDeque<ConnectionId>,
    buffer: Box<[u8]>,
}

impl Transport {
    /// Creates a transport to the replicas' device `addresses`. It connects on demand.
    pub fn new(addresses: [SocketAddr; REPLICA_COUNT]) -> io::Result<Self> {
        let poll = Poll::new()?;
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        let mut source = SourceFd(&timer.as_raw_fd());
        poll.registry()
            .register(&mut source, TIMER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            owner: OwnerProcess::current(),
            addresses,
            connector: Box::new(TcpStream::connect),
            poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            timer,
            timer_deadline: None,
            sockets: Vec::new(),
            readable: VecDeque::new(),
            buffer: vec![0; READ_BUFFER_BYTES].into(),
        })
    }

    /// Lets `connector` create each socket and start its connection, without blocking.
    #[doc(hidden)]
    #[must_use]
    pub fn with_connector(
        mut self,
        connector: impl Fn(SocketAddr) -> io::Result<TcpStream> + Send + Sync + 'static,
    ) -> Self {
        self.connector = Box::new(connector);
        self
    }

    /// Writes pending output, waits for a socket or a deadline, and then runs one iteration of
    /// `endpoint`. Returns at the latest at `deadline`, a value of [`read_monotonic_us`]. Fails in a forked process.
    pub fn run_once(&mut self, endpoint: &mut impl Endpoint, deadline: Micros) -> io::Result<()> {
        self.owner.check_current()?;
        self.perform_actions(endpoint);
        self.wait_for_events(
            endpoint
                .next_deadline()
                .map_or(deadline, |own| own.min(deadline)),
        )?;
        let mut unblocked = Vec::new();
        for event in &self.events {
            let Some(Some(socket)) = self.sockets.get_mut(event.token().0) else {
                continue;
            };
            socket.is_closing |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || socket.is_closing)
                && !std::mem::replace(&mut socket.is_readable, true)
            {
                self.readable.push_back(socket.connection);
            }
            if event.is_writable()
                && !socket.is_closing
                && !std::mem::replace(&mut socket.is_connected, true)
            {
                endpoint.handle_connect(read_monotonic_us(), socket.connection);
            }
            if event.is_writable() && socket.is_write_blocked {
                socket.is_write_blocked = false;
                unblocked.push(socket.connection);
            }
        }
        for connection in unblocked {
            self.write_output(endpoint, connection);
        }
        for _ in 0..self.readable.len() {
            if let Some(connection) = self.readable.pop_front() {
                self.read_input(endpoint, connection);
            }
        }
        endpoint.handle_timeout(read_monotonic_us());
        self.perform_actions(endpoint);
        Ok(())
    }

    fn wait_for_events(&mut self, deadline: Micros) -> io::Result<()> {
        let now = read_monotonic_us();
        let must_wait = self.readable.is_empty() && deadline > now;
        // An earlier timer that is still running only causes one more iteration.
        if must_wait
            && self
                .timer_deadline
                .is_none_or(|armed| armed <= now || armed > deadline)
        {
            let it_value = Timespec {
                tv_sec: (deadline / 1_000_000) as i64,
                tv_nsec: (deadline % 1_000_000 * 1000) as i64,
            };
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value,
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)?;
            self.timer_deadline = Some(deadline);
        }
        let timeout = (!must_wait).then_some(Duration::ZERO);
        loop {
            match self.poll.poll(&mut self.events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }

    fn perform_actions(&mut self, endpoint: &mut impl Endpoint) {
        while let Some(action) = endpoint.poll_action() {
            match action {
                Action::Connect(connection) => {
                    let address = (endpoint.get_address(connection))
                        .unwrap_or(self.addresses[connection.replica.index()]);
                    if let Err(error) = self.open_socket(connection, address) {
                        report_failure(endpoint, connection, error.kind());
                    }
                }
                Action::Flush(connection) => self.write_output(endpoint, connection),
                Action::Close(connection) => {
                    if let Some(socket) = find_socket(&mut self.sockets, connection) {
                        // A forked process may keep the socket open, and so registered under this token.
                        _ = self.poll.registry().deregister(&mut socket.stream);
                        self.sockets[connection.slot_index()] = None;
                    }
                }
            }
        }
    }

    fn open_socket(&mut self, connection: ConnectionId, address: SocketAddr) -> io::Result<()> {
        let mut stream = (self.connector)(address)?;
        stream.set_nodelay(true)?;
        // Closing resets the connection, so that it neither retransmits nor holds its port.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        // The source port may be that of a replica on this host, which must be able to restart.
        rustix::net::sockopt::set_socket_reuseaddr(&stream, true)?;
        let slot_index = connection.slot_index();
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll
            .registry()
            .register(&mut stream, Token(slot_index), interest)?;
        if self.sockets.len() <= slot_index {
            self.sockets.resize_with(slot_index + 1, || None);
        }
        self.sockets[slot_index] = Some(Socket {
            stream,
            connection,
            is_readable: false,
            is_closing: false,
            is_write_blocked: false,
            is_connected: false,
        });
        Ok(())
    }

    fn write_output(&mut self, endpoint: &mut impl Endpoint, connection: ConnectionId) {
        let Some(socket) = find_socket(&mut self.sockets, connection) else {
            return;
        };
        while !socket.is_write_blocked {
            let output = endpoint.get_output(connection);
            if output.is_empty() {
                return;
            }
            match socket.stream.write(output) {
                Ok(byte_count) => {
                    endpoint.consume_output(read_monotonic_us(), connection, byte_count)
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    socket.is_write_blocked = true
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return report_failure(endpoint, connection, error.kind()),
            }
        }
    }

    fn read_input(&mut self, endpoint: &mut impl Endpoint, connection: ConnectionId) {
        let Some(socket) = find_socket(&mut self.sockets, connection) else {
            return;
        };
        let mut slice_end = None;
        loop {
            socket.is_readable = false;
            match socket.stream.read(&mut self.buffer) {
                Ok(0) => report_failure(endpoint, connection, ErrorKind::UnexpectedEof),
                Ok(byte_count) => {
                    socket.is_readable = byte_count == self.buffer.len() || socket.is_closing;
                    let now = read_monotonic_us();
                    slice_end.get_or_insert(now + READ_SLICE_US);
                    endpoint.handle_bytes(now, connection, &self.buffer[..byte_count]);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == ErrorKind::Interrupted => socket.is_readable = true,
                Err(error) => report_failure(endpoint, connection, error.kind()),
            }
            if !socket.is_readable {
                return;
            }
            if slice_end.is_none_or(|end| read_monotonic_us() >= end) {
                return self.readable.push_back(connection);
            }
        }
    }
}

fn find_socket(sockets: &mut [Option<Socket>], connection: ConnectionId) -> Option<&mut Socket> {
    let socket = sockets.get_mut(connection.slot_index())?.as_mut()?;
    (socket.connection == connection).then_some(socket)
}

fn report_failure(endpoint: &mut impl Endpoint, connection: ConnectionId, kind: ErrorKind) {
    endpoint.handle_disconnect(read_monotonic_us(), connection, ConnectionError::Io(kind));
}
