//! Opens the sockets of one thread.
//!
//! Real devices have a host each. From one address, Linux searches all 14,000 even ephemeral ports
//! before it tries an odd one, so a connection to a replica that has so many takes a millisecond.
//! Towards a loopback address, each thread therefore has its own source address.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use mio::net::TcpStream;
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, connect, socket_with};

/// Starts a connection to `address` for the thread that has the region at `region_index`.
pub(crate) fn connect_socket(region_index: usize, address: SocketAddr) -> io::Result<TcpStream> {
    if !(address.is_ipv4() && address.ip().is_loopback()) {
        return TcpStream::connect(address);
    }
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
    // A port that `bind` chose could not be shared with connections to other addresses.
    setsockopt(&socket, IpBindAddressNoPort, &true)?;
    let source = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + region_index as u32);
    bind(&socket, &SocketAddr::from((source, 0)))?;
    match connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(TcpStream::from_std(socket.into())),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn each_region_has_its_own_loopback_address() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        for (region_index, expected) in [(0, [127, 0, 0, 1]), (300, [127, 0, 1, 45])] {
            let _stream = connect_socket(region_index, listener.local_addr().unwrap()).unwrap();
            assert_eq!(listener.accept().unwrap().1.ip(), Ipv4Addr::from(expected));
        }
    }
}
