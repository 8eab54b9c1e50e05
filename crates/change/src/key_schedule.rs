//! The replicas' keys by tick, shared between threads.

use crate::{Chain, Change, ClusterCommand, Link};
use parking_lot::RwLock;
use std::ops::RangeInclusive;
use std::sync::Arc;
use vumara_authority::Encoding;
use vumara_protocol::{
    Cluster, KEY_ACTIVATION_TICKS, PublicKey, ReplicaId, SignedMessage, Verifier,
};

/// A [`Verifier`] that follows a growing [`Chain`].
pub struct KeySchedule {
    chain: RwLock<Arc<Chain>>,
    /// The ticks for which a replaced key still counts.
    grace_ticks: u64,
}

impl KeySchedule {
    /// Creates a replica's schedule, which starts with `chain`.
    pub fn new(chain: Chain) -> Arc<Self> {
        Arc::new(Self {
            chain: RwLock::new(Arc::new(chain)),
            grace_ticks: 0,
        })
    }

    /// Returns the longest chain that the schedule has been given.
    pub fn get_chain(&self) -> Arc<Chain> {
        self.chain.read().clone()
    }

    /// Adopts `chain` if it is ahead, and returns whether it was.
    pub fn advance_to(&self, chain: &Chain) -> bool {
        let mut own = self.chain.write();
        let is_ahead = chain.is_ahead_of(&own);
        if is_ahead {
            *own = Arc::new(chain.clone());
        }
        is_ahead
    }

    /// Returns the cluster that a starting replica orders with: this schedule's keys, the number of
    /// the configuration that has the replica's key, and the initial roster, whose limits all share.
    ///
    /// It then adopts `snapshot_chain`. That can end with a key that is not yet published, and that
    /// counts before execution has restored the snapshot.
    pub fn create_ordering_cluster(
        self: &Arc<Self>,
        snapshot_chain: Option<Chain>,
    ) -> Arc<Cluster> {
        let chain = self.get_chain();
        if let Some(snapshot_chain) = snapshot_chain {
            self.advance_to(&snapshot_chain);
        }
        Arc::new(Cluster {
            verifier: self.clone(),
            configuration_number: chain.number(),
            ..Cluster::clone(chain.get_cluster(0))
        })
    }

    /// Returns the newest cluster of `chain`, for those who check what replicas have signed.
    ///
    /// They learn of a new key only after its tick. What they have accepted and stored meanwhile
    /// must stay valid, so the old key counts for another [`KEY_ACTIVATION_TICKS`].
    pub fn create_audit_cluster(chain: Chain) -> Arc<Cluster> {
        let cluster = Cluster::clone(chain.current());
        let verifier = Arc::new(Self {
            chain: RwLock::new(Arc::new(chain)),
            grace_ticks: KEY_ACTIVATION_TICKS,
        });
        Arc::new(Cluster {
            verifier,
            ..cluster
        })
    }
}

impl Chain {
    /// Returns the last link if it has no certificate.
    pub fn get_unpublished_link(&self) -> Option<&Link> {
        (self.iter_links().next_back()).filter(|_| self.published_number() < self.number())
    }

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
        let [first, last] =
            [tick.saturating_sub(self.grace_ticks), tick].map(|it| chain.find_number_at_tick(it));
        (first..=last)
            .rev()
            .any(|number| chain.get_cluster(number).verifier.verify_signatures(items))
    }

    fn find_key_ticks(&self, replica: ReplicaId, number: u32) -> RangeInclusive<u64> {
        let chain = self.chain.read();
        let mut replacements = (chain.iter_links())
            .filter(|link| (link.amendment.get_new_key()).is_some_and(|key| key.0 == replica));
        let first_tick = (replacements.clone())
            .rfind(|link| link.amendment.number <= number)
            .filter(|link| link.epoch == chain.current().epoch)
            .map_or(0, |link| link.first_tick);
        let next = replacements.find(|link| link.amendment.number > number);
        first_tick..=next.map_or(u64::MAX, |link| link.first_tick.saturating_sub(1))
    }

    fn is_tick_obsolete(&self, tick: u64) -> bool {
        let chain = self.chain.read();
        let epoch = chain.current().epoch;
        let mut replacements = (chain.iter_links().rev())
            .take_while(|link| link.epoch == epoch && link.first_tick > tick)
            .filter(|link| link.amendment.number <= chain.published_number())
            .filter(|link| link.amendment.get_new_key().is_some());
        replacements.nth(1).is_some()
    }

    fn has_unpublished_key(&self) -> bool {
        (self.chain.read().get_unpublished_link())
            .is_some_and(|link| link.amendment.get_new_key().is_some())
    }

    /// Only the last part of a proposal can confirm it, and a proposal of one part shows its contents.
    fn may_replace_key(&self, payload: &[u8]) -> bool {
        let Ok(ClusterCommand::ProposeChange {
            byte_count,
            offset,
            bytes,
        }) = ClusterCommand::decode(payload).map(|it| it.split_checks().0)
        else {
            return false;
        };
        let is_delayed = |change: Change| change.compute_first_tick(0) > 0;
        offset as usize + bytes.len() == byte_count as usize
            && (offset > 0 || Change::decode(&bytes).is_ok_and(is_delayed))
    }

    fn is_key_replaced(&self, replica: ReplicaId) -> bool {
        self.get_chain().current().verifier.is_key_replaced(replica)
    }

    fn replace_key(&self, replica: ReplicaId, key: &PublicKey) -> Option<Arc<dyn Verifier>> {
        self.get_chain()
            .current()
            .verifier
            .replace_key(replica, key)
    }
}
