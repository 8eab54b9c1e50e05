//! The replicas' keys by tick, shared between threads.

use crate::Chain;
use parking_lot::RwLock;
use std::sync::Arc;
use vumara_protocol::{Cluster, PublicKey, ReplicaId, SignedMessage, Verifier};

/// A [`Verifier`] that follows a growing [`Chain`].
pub struct KeySchedule(RwLock<Arc<Chain>>);

impl KeySchedule {
    /// Creates a schedule that starts with `chain`.
    pub fn new(chain: Chain) -> Arc<Self> {
        Arc::new(Self(RwLock::new(Arc::new(chain))))
    }

    /// Returns the longest chain that the schedule has been given.
    pub fn get_chain(&self) -> Arc<Chain> {
        self.0.read().clone()
    }

    /// Adopts `chain` if it is ahead, and returns whether it was.
    pub fn advance_to(&self, chain: &Chain) -> bool {
        let mut own = self.0.write();
        let is_ahead = chain.is_ahead_of(&own);
        if is_ahead {
            *own = Arc::new(chain.clone());
        }
        is_ahead
    }

    /// Returns the newest cluster, with this schedule as its verifier.
    pub fn to_cluster(self: &Arc<Self>) -> Arc<Cluster> {
        Arc::new(Cluster {
            verifier: self.clone(),
            ..Cluster::clone(self.get_chain().current())
        })
    }
}

impl Chain {
    /// Returns the number of the configuration whose keys sign the ordering statements of `tick`.
    pub fn find_number_at_tick(&self, tick: u64) -> u32 {
        let epoch = self.current().epoch;
        (self.iter_links().rev())
            .find(|link| link.epoch < epoch || link.first_tick <= tick)
            .map_or(0, |link| link.amendment.number)
    }
}

impl Verifier for KeySchedule {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        self.get_chain().current().verifier.verify_signatures(items)
    }

    fn verify_at_tick(&self, tick: u64, items: &[SignedMessage<'_>]) -> bool {
        let chain = self.get_chain();
        let cluster = chain.get_cluster(chain.find_number_at_tick(tick));
        cluster.verifier.verify_signatures(items)
    }

    fn replace_key(&self, replica: ReplicaId, key: &PublicKey) -> Option<Arc<dyn Verifier>> {
        self.get_chain()
            .current()
            .verifier
            .replace_key(replica, key)
    }
}
