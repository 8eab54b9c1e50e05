//! The sites, and how long a message takes between them.

use crate::{MILLISECOND, Micros, Random, SECOND};
use rand::RngExt;
use vumara_consensus::message::Message;
use vumara_protocol::{Priority, REPLICA_COUNT, ReplicaId};

pub(crate) const SITE_COUNT: usize = 4;
const LOCAL_DELAY_US: Micros = 100;
const PACKET_PAYLOAD_BYTES: u64 = 1_200;
/// What the congestion control of a saturated connection keeps in the queue that all of them share.
const ROUTER_BYTES_PER_CONNECTION: u64 = 128 << 10;
const PACKET_HEADER_BYTES: u64 = 70;

/// Where the replicas are, and the links between their sites.
#[derive(Clone, Copy, Debug)]
pub struct Topology {
    /// By replica, the index of its site.
    pub sites: [usize; REPLICA_COUNT],
    /// The one-way delays between sites.
    pub delays_us: [[Micros; SITE_COUNT]; SITE_COUNT],
    /// The most random delay that is added to any message.
    pub jitter_us: Micros,
    /// A further random delay between sites, in percent of their delay.
    pub jitter_percent: u64,
    /// The packets between sites that are lost. Each loss costs its message a retransmission.
    pub loss_per_million: u32,
    /// What one site can send to another. `None` is unlimited.
    pub bytes_per_s: Option<u64>,
}

impl Topology {
    /// Round trips of 10 to 50 ms with 20% jitter, 0.2% loss, and 150 Mbit/s.
    pub const NATIONAL: Self = Self {
        delays_us: [
            [0, 5_000, 15_000, 25_000],
            [5_000, 0, 10_000, 20_000],
            [15_000, 10_000, 0, 12_500],
            [25_000, 20_000, 12_500, 0],
        ],
        jitter_percent: 20,
        loss_per_million: 2_000,
        bytes_per_s: Some(150_000_000 / 8),
        ..Self::with_delay(0)
    };

    /// Sites of 2+2+2+1 replicas that are `delay_us` apart, without loss or a limit.
    pub const fn with_delay(delay_us: Micros) -> Self {
        Self {
            sites: [0, 0, 1, 1, 2, 2, 3],
            delays_us: [[delay_us; SITE_COUNT]; SITE_COUNT],
            jitter_us: 100,
            jitter_percent: 0,
            loss_per_million: 0,
            bytes_per_s: None,
        }
    }

    /// Returns the sites of both replicas, if they differ.
    fn find_route(&self, sender: ReplicaId, recipient: ReplicaId) -> Option<(usize, usize)> {
        let (from, to) = (self.sites[sender.index()], self.sites[recipient.index()]);
        (from != to).then_some((from, to))
    }

    /// Returns the fixed delay, and the most jitter.
    fn get_delays(&self, sender: ReplicaId, recipient: ReplicaId) -> (Micros, Micros) {
        let route = self.find_route(sender, recipient);
        let delay_us = route.map_or(LOCAL_DELAY_US, |(from, to)| self.delays_us[from][to]);
        (
            delay_us,
            self.jitter_us + delay_us * self.jitter_percent / 100,
        )
    }

    pub(crate) fn draw_delay(
        &self,
        sender: ReplicaId,
        recipient: ReplicaId,
        random: &mut Random,
    ) -> Micros {
        let (delay_us, jitter_us) = self.get_delays(sender, recipient);
        delay_us + random.random_range(0..=jitter_us)
    }

    /// The longest hop, without queueing and loss.
    pub(crate) fn compute_max_delay(&self) -> Micros {
        let pairs = ReplicaId::all().flat_map(|from| ReplicaId::all().map(move |to| (from, to)));
        let delays = pairs.map(|(from, to)| self.get_delays(from, to));
        delays
            .map(|(delay_us, jitter_us)| delay_us + jitter_us)
            .max()
            .unwrap_or(0)
    }
}

/// By sender, recipient and priority, until when the connection is busy with that priority and
/// higher ones. The busy connections between two sites share its rate equally.
#[derive(Default)]
pub(crate) struct SiteQueues([[[Micros; 3]; REPLICA_COUNT]; REPLICA_COUNT]);

/// What the link between two sites adds to the delay of one message.
#[derive(Default)]
pub(crate) struct Transfer {
    pub(crate) queueing_us: Micros,
    pub(crate) retransmission_us: Micros,
}

impl SiteQueues {
    /// Returns `None` if the message would wait for so long that the transport drops it.
    pub(crate) fn enqueue_message(
        &mut self,
        now: Micros,
        topology: &Topology,
        sender: ReplicaId,
        recipient: ReplicaId,
        message: &Message,
        random: &mut Random,
    ) -> Option<Transfer> {
        let mut transfer = Transfer::default();
        let is_ideal = topology.bytes_per_s.is_none() && topology.loss_per_million == 0;
        let Some((from, to)) = topology.find_route(sender, recipient).filter(|_| !is_ideal) else {
            return Some(transfer);
        };
        let byte_count = borsh::object_length(message).expect("a message has a length") as u64;
        let packet_count = byte_count.div_ceil(PACKET_PAYLOAD_BYTES);
        if let Some(bytes_per_s) = topology.bytes_per_s {
            let (index, max_wait_us) = match message.get_priority() {
                Priority::Vote => (0, SECOND),
                Priority::Set => (1, SECOND),
                Priority::Bulk => (2, 5 * SECOND),
            };
            let pairs =
                ReplicaId::all().flat_map(|from| ReplicaId::all().map(move |to| (from, to)));
            let backlogs = pairs
                .filter(|pair| {
                    *pair != (sender, recipient)
                        && topology.find_route(pair.0, pair.1) == Some((from, to))
                })
                .map(|(from, to)| self.0[from.index()][to.index()][2].saturating_sub(now));
            let (mut share_count, mut router_us) = (1, 0);
            for backlog_us in backlogs.filter(|backlog_us| *backlog_us > 0) {
                share_count += 1;
                router_us += backlog_us.min(ROUTER_BYTES_PER_CONNECTION * SECOND / bytes_per_s);
            }
            let queues = &mut self.0[sender.index()][recipient.index()][index..];
            if queues[0] > now + max_wait_us {
                return None;
            }
            let duration_us =
                (byte_count + packet_count * PACKET_HEADER_BYTES) * SECOND * share_count
                    / bytes_per_s;
            queues
                .iter_mut()
                .for_each(|end| *end = now.max(*end) + duration_us);
            transfer.queueing_us = queues[0] - now + router_us;
        }
        let mut count_losses = |count| {
            (0..count)
                .filter(|_| random.random_ratio(topology.loss_per_million, 1_000_000))
                .count() as u64
        };
        let mut lost_count = count_losses(packet_count);
        while lost_count > 0 {
            transfer.retransmission_us += 2 * topology.delays_us[from][to] + 2 * MILLISECOND;
            lost_count = count_losses(lost_count);
        }
        Some(transfer)
    }
}
