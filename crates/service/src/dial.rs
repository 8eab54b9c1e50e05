//! Outgoing TCP connections of replicas, observers and commands.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// Connects to `address`. The source port may be the port of a stopped replica on this machine, which
/// can bind it again only if this socket allows that, also after its close.
pub(crate) fn connect_stream(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, timeout)?;
    rustix::net::sockopt::set_socket_reuseaddr(&stream, true)?;
    Ok(stream)
}
