//! What a faulty replica knows: the colluders' keys, and what the traffic has shown.

use vumara_consensus::message::Message;
use vumara_consensus::timing::HEARTBEAT_INTERVAL;
use vumara_consensus::{Limits, Micros, Node};
use vumara_protocol::{Claim, Identity, REPLICA_COUNT, ReplicaMask, TickStatement};

pub(super) struct Knowledge {
    pub identity: Identity,
    pub limits: Limits,
    pub active_colluders: ReplicaMask,
    colluders: Vec<Identity>,
    /// The highest tick for which the node has sent its set, or that it has applied.
    pub tick: u64,
    pub final_height: u64,
    pub hop_bound: Micros,
    pub max_hop: Micros,
    /// By peer, as the node measures it.
    pub round_trips: [Micros; REPLICA_COUNT],
    next_status_at: Micros,
}

impl Knowledge {
    pub fn new(identity: Identity, mut colluders: Vec<Identity>) -> Self {
        colluders.retain(|colluder| colluder.replica != identity.replica);
        Self {
            limits: Limits::new(&identity.cluster.roster),
            identity,
            active_colluders: ReplicaMask::ALL,
            colluders,
            tick: 0,
            final_height: 0,
            hop_bound: 0,
            max_hop: 0,
            round_trips: [0; REPLICA_COUNT],
            next_status_at: 0,
        }
    }

    pub fn observe_outgoing(&mut self, now: Micros, node: &Node, message: &Message) {
        if let Message::Set(set) = message {
            self.tick = self.tick.max(set.tick);
        }
        if now >= self.next_status_at {
            self.next_status_at = now + HEARTBEAT_INTERVAL;
            let status = node.get_status(now);
            self.tick = self.tick.max(status.tick);
            (self.final_height, self.hop_bound) = (status.final_height, status.hop_bound_us);
            self.max_hop = status.max_hop_us;
            self.round_trips = std::array::from_fn(|index| status.peers[index].round_trip_us);
        }
    }

    /// Iterates over the identities that this replica may sign as, starting with its own.
    pub fn iter_identities(&self) -> impl Iterator<Item = &Identity> {
        let colluders = (self.colluders.iter())
            .filter(|colluder| self.active_colluders.contains(colluder.replica));
        std::iter::once(&self.identity).chain(colluders)
    }

    pub fn list_faulty(&self) -> ReplicaMask {
        self.iter_identities().map(|item| item.replica).collect()
    }

    pub fn list_correct(&self) -> ReplicaMask {
        self.list_faulty().complement()
    }

    /// Returns `count` correct replicas in cyclic order, from the one at `first_index`. All
    /// colluders get the same result.
    pub fn select_victims(&self, first_index: u8, count: u8) -> ReplicaMask {
        let correct = self.list_correct();
        let order: Vec<_> = correct.iter().collect();
        let victims = order.into_iter().cycle().skip(first_index.into());
        victims.take(count.into()).collect()
    }

    pub fn sign_claim(&self, tick: u64, claim: Claim) -> Message {
        Message::Statements(vec![
            TickStatement::sign(&self.identity, tick, claim).into(),
        ])
    }
}
