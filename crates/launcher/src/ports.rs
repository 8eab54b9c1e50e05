//! Loopback ports that stay reserved while their listeners restart.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, ensure};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use vumara_config::ReplicaAddresses;
use vumara_protocol::REPLICA_COUNT;

/// Reserved ports, released on drop.
///
/// Two things could take a port while its replica is down. The kernel could assign it to an
/// outgoing connection, so ports come from below the ephemeral range. Another launcher could choose
/// it, so each holds the other protocol's port of the same number as a machine-wide lock.
#[derive(Debug, Default)]
pub struct PortReservations {
    udp_locks: Vec<UdpSocket>,
    tcp_locks: Vec<TcpListener>,
    /// If set, the ports to reserve in order, instead of any free ones.
    fixed_ports: Option<RangeInclusive<u16>>,
}

/// Returns the UDP socket of `address` if both protocols' ports are free. TCP is probed first, so
/// that this never occupies the UDP port of a replica that is restarting.
fn lock_address(address: SocketAddr) -> io::Result<UdpSocket> {
    probe_port(address)?;
    let lock = UdpSocket::bind(address)?;
    // Another launcher can have completed `try_reserve_peer` since the first probe.
    probe_port(address)?;
    Ok(lock)
}

impl PortReservations {
    /// Returns reservations that take consecutive ports from `base_port` on, and fail at one in use.
    pub fn from_base_port(base_port: u16) -> Self {
        Self {
            fixed_ports: Some(base_port..=u16::MAX),
            ..Self::default()
        }
    }

    /// Reserves `address` for TCP, and returns whether it was free.
    pub fn try_reserve(&mut self, address: SocketAddr) -> bool {
        (lock_address(address).map(|lock| self.udp_locks.push(lock))).is_ok()
    }

    /// Reserves `address` for UDP, and returns whether it was free.
    pub fn try_reserve_peer(&mut self, address: SocketAddr) -> bool {
        let lock = lock_address(address).and_then(|_udp_lock| TcpListener::bind(address));
        lock.map(|lock| self.tcp_locks.push(lock)).is_ok()
    }

    /// Reserves any free loopback port for TCP.
    pub fn reserve_address(&mut self) -> Result<SocketAddr> {
        self.find_address(Self::try_reserve)
    }

    /// Reserves any free loopback port for UDP.
    pub fn reserve_peer_address(&mut self) -> Result<SocketAddr> {
        self.find_address(Self::try_reserve_peer)
    }

    pub(crate) fn find_address(
        &mut self,
        try_reserve: fn(&mut Self, SocketAddr) -> bool,
    ) -> Result<SocketAddr> {
        if let Some(ports) = &mut self.fixed_ports {
            let port = ports.next().context("the consecutive ports exceed 65535")?;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            ensure!(
                try_reserve(self, address),
                "cannot bind address={address}: it is in use, or not permitted"
            );
            return Ok(address);
        }
        let range = get_candidate_range();
        let first_port = rand::random_range(range.clone());
        (first_port..range.end)
            .chain(range.start..first_port)
            .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
            .find(|&address| try_reserve(self, address))
            .with_context(|| format!("no loopback port is free in port_range={range:?}"))
    }

    /// Reserves the ports of a new cluster.
    pub fn reserve_replica_addresses(&mut self) -> Result<[ReplicaAddresses; REPLICA_COUNT]> {
        let reserve_replica = |_| {
            Ok(ReplicaAddresses {
                peer: self.reserve_peer_address()?,
                device: self.reserve_address()?,
                follower: self.reserve_address()?,
                http: self.reserve_address()?,
            })
        };
        let addresses: Vec<_> = (0..REPLICA_COUNT)
            .map(reserve_replica)
            .collect::<Result<_>>()?;
        Ok(std::array::from_fn(|index| addresses[index]))
    }
}

/// Fails if a listener could not bind `address`. The probe does not listen, because a child process
/// that another thread starts would inherit it until its `exec`, and occupy the port meanwhile.
fn probe_port(address: SocketAddr) -> io::Result<()> {
    let family = match address {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let socket = rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(rustix::net::bind(&socket, &address)?)
}

/// Returns ports below the ephemeral range, unless that range leaves too few.
fn get_candidate_range() -> Range<u16> {
    const FIRST_PORT: u16 = 12_000;
    const DEFAULT_EPHEMERAL_START: u16 = 32_768;
    let ephemeral_start = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")
        .ok()
        .and_then(|text| text.split_whitespace().next()?.parse().ok())
        .filter(|&start| start >= FIRST_PORT + 1_000);
    FIRST_PORT..ephemeral_start.unwrap_or(DEFAULT_EPHEMERAL_START)
}
