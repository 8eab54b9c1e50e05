//! What the emulated network does to a datagram between two replicas.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use vumara_protocol::ReplicaId;

use super::{LinkSet, Route, Shared};

/// The IPv4 and UDP headers.
const HEADER_BYTES: usize = 28;
const MTU_BYTES: usize = 1_500;
/// Under a rate limit, a datagram that would wait for longer is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Link {
    pub shared: Arc<Shared>,
    pub dialer: ReplicaId,
    pub acceptor: ReplicaId,
    pub target: SocketAddr,
}

impl Route for Link {
    fn is_ended(&self) -> bool {
        self.shared.is_stopped.load(Ordering::Relaxed)
    }

    fn get_target(&self) -> Option<SocketAddr> {
        Some(self.target)
    }

    fn schedule_datagram(
        &mut self,
        now: Instant,
        is_reply: bool,
        byte_count: usize,
    ) -> Option<Instant> {
        let (source, destination) = match is_reply {
            true => (self.acceptor, self.dialer),
            false => (self.dialer, self.acceptor),
        };
        let Shared {
            network,
            blocked_links,
            drop_counts,
            line_idle_times,
            ..
        } = &*self.shared;
        if LinkSet(blocked_links.load(Ordering::Relaxed)).contains(source, destination) {
            drop_counts[source.index()][destination.index()].fetch_add(1, Ordering::Relaxed);
            return None;
        }
        let packet_bytes = byte_count + HEADER_BYTES;
        if packet_bytes > MTU_BYTES && network.is_impaired(source, destination) {
            return None;
        }
        let mut departure_time = now;
        if let Some(mbit_s) = network.replica_mbit_s {
            let duration = Duration::from_secs_f64(packet_bytes as f64 * 8e-6 / mbit_s);
            let lines = [(source.index(), 0), (destination.index(), 1)];
            let mut idle_times = line_idle_times.lock();
            if (lines.iter())
                .any(|&(index, direction)| idle_times[index][direction] > now + MAX_QUEUE_DELAY)
            {
                return None;
            }
            for (index, direction) in lines {
                let idle_time = &mut idle_times[index][direction];
                *idle_time = now.max(*idle_time) + duration;
                departure_time = departure_time.max(*idle_time);
            }
        }
        let impairment = network.find_impairment(source, destination);
        let is_lost = rand::random_bool(impairment.loss_percent / 100.0);
        let delay = Duration::from_secs_f64(impairment.round_trip_ms / 2e3);
        (!is_lost).then_some(departure_time + delay)
    }
}
