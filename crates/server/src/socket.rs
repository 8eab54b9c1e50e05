//! Non-blocking socket operations that all listeners share.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, Socket, TcpKeepalive, Type};

/// After a restart every device connects at once. The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Returns the next waiting connection, with `TCP_NODELAY` set. After a failure such as `EMFILE`
/// no new readiness event comes, so callers also call this periodically.
pub(crate) fn accept_connection(listener: &TcpListener) -> Option<(TcpStream, SocketAddr)> {
    loop {
        match listener.accept() {
            Ok((stream, address)) if stream.set_nodelay(true).is_ok() => {
                return Some((stream, address));
            }
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(_) => return None,
        }
    }
}

/// Limits what the kernel buffers for `stream` and has not sent. 0 restores the system's default.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn limit_unsent_bytes(stream: &TcpStream, byte_count: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(byte_count)?;
    Ok(())
}

/// Makes the kernel end a silent connection whose other end is gone: after 5 s if that resets the
/// first probe, and otherwise after 10 s.
pub(crate) fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(5))
        .with_interval(Duration::from_secs(1))
        .with_retries(5);
    socket2::SockRef::from(stream).set_tcp_keepalive(&keepalive)
}

/// Waits for events. An interrupted wait returns none.
pub(crate) fn wait_for_events(
    poll: &mut mio::Poll,
    events: &mut mio::Events,
    timeout: Option<Duration>,
) -> io::Result<()> {
    match poll.poll(events, timeout) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}

/// A stream with its edge-triggered readiness, so that no system call is made just to be refused.
pub(crate) struct ReadyStream {
    pub stream: TcpStream,
    pub is_readable: bool,
    pub is_writable: bool,
    is_read_closed: bool,
}

impl ReadyStream {
    pub fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
        }
    }

    pub fn record_event(&mut self, event: &Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable();
    }

    /// Makes at most one read, and returns the bytes read. The end of the stream is an error.
    pub fn read_bytes<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.is_readable {
            return Ok(&[]);
        }
        let length = match self.stream.read(buffer) {
            Ok(0) => {
                return Err(io::Error::new(
                    io::ErrorKind::UnexpectedEof,
                    "closed by the other end",
                ));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        // A short read has drained the socket, except for a pending end of stream.
        self.is_readable = length == buffer.len() || (length > 0 && self.is_read_closed);
        Ok(&buffer[..length])
    }

    /// Makes at most one write, and returns the number of bytes written.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_writable || bytes.is_empty() {
            return Ok(0);
        }
        let length = match self.stream.write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.is_writable = length == bytes.len();
        Ok(length)
    }
}
