//! An emulated network between the replicas: delay, loss, a rate limit and silent partitions.
//!
//! Each ordered pair of replicas that needs any of these gets a listener, which the first replica
//! dials instead of the second. Other pairs connect directly.

mod forwarder;
mod link;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vumara_protocol::{REPLICA_COUNT, ReplicaId, ReplicaMask};

pub use self::forwarder::{Route, start_forwarder};
use crate::scenario::{Fault, FaultKind, Network};

/// A set of ordered pairs of replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkSet(u64);

impl LinkSet {
    /// Returns the links that `fault` blocks while it affects `replicas`.
    pub fn from_fault(fault: &Fault, replicas: ReplicaMask) -> Self {
        match fault.kind {
            FaultKind::Partition => Self::from_partition(replicas, fault.one_way),
            _ => Self::default(),
        }
    }

    /// Returns the links from `side` to the other replicas, and back unless `is_one_way`.
    pub fn from_partition(side: ReplicaMask, is_one_way: bool) -> Self {
        let mut links = Self::default();
        for inside in side.iter() {
            for outside in ReplicaId::all().filter(|&replica| !side.contains(replica)) {
                links.0 |= Self::get_bit(inside, outside);
                if !is_one_way {
                    links.0 |= Self::get_bit(outside, inside);
                }
            }
        }
        links
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn contains(self, source: ReplicaId, destination: ReplicaId) -> bool {
        self.0 & Self::get_bit(source, destination) != 0
    }

    /// Returns whether the set has either direction between two replicas.
    pub fn separates(self, first: ReplicaId, second: ReplicaId) -> bool {
        self.contains(first, second) || self.contains(second, first)
    }

    fn get_bit(source: ReplicaId, destination: ReplicaId) -> u64 {
        1 << (source.index() * REPLICA_COUNT + destination.index())
    }
}

/// What all links share.
struct Shared {
    network: Network,
    blocked_links: AtomicU64,
    is_stopped: AtomicBool,
    /// The datagrams that a partition dropped, by source and destination.
    drop_counts: [[AtomicU64; REPLICA_COUNT]; REPLICA_COUNT],
    /// When each replica's outgoing and incoming line is next idle, under `replica_mbit_s`.
    line_idle_times: Mutex<[[Instant; 2]; REPLICA_COUNT]>,
}

/// The forwarding threads, which end on drop.
pub struct Proxy {
    shared: Arc<Shared>,
}

impl Proxy {
    pub fn new(network: Network) -> Self {
        Self {
            shared: Arc::new(Shared {
                network,
                blocked_links: AtomicU64::new(0),
                is_stopped: AtomicBool::new(false),
                drop_counts: Default::default(),
                line_idle_times: Mutex::new([[Instant::now(); 2]; REPLICA_COUNT]),
            }),
        }
    }

    /// Returns the address that `dialer` must dial to reach `acceptor` at `target`. That is
    /// `target` itself if the pair is not impaired and is not in `partitioned_links`.
    pub fn add_route(
        &mut self,
        dialer: ReplicaId,
        acceptor: ReplicaId,
        target: SocketAddr,
        partitioned_links: LinkSet,
    ) -> Result<SocketAddr> {
        let is_emulated = self.shared.network.is_impaired(dialer, acceptor)
            || partitioned_links.separates(dialer, acceptor);
        if dialer == acceptor || !is_emulated {
            return Ok(target);
        }
        let link = link::Link {
            shared: Arc::clone(&self.shared),
            dialer,
            acceptor,
            target,
        };
        start_forwarder(link).context("cannot open a proxy listener")
    }

    /// Replaces the set of links on which traffic is dropped.
    pub fn set_blocked_links(&self, links: LinkSet) {
        self.shared.blocked_links.store(links.0, Ordering::Relaxed);
    }

    /// Returns the datagrams dropped on `links` so far.
    pub fn count_drops(&self, links: LinkSet) -> u64 {
        ReplicaId::all()
            .flat_map(|source| ReplicaId::all().map(move |destination| (source, destination)))
            .filter(|&(source, destination)| links.contains(source, destination))
            .map(|(source, destination)| {
                self.shared.drop_counts[source.index()][destination.index()].load(Ordering::Relaxed)
            })
            .sum()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}
