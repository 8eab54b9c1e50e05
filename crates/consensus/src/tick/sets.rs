//! The input sets that a replica holds for one tick, and when they arrived.

use crate::Micros;
use crate::message::InputSet;
use crate::set_sizes::SetSizes;
use std::sync::Arc;
use vumara_protocol::{AGREEMENT_QUORUM, Digest, REPLICA_COUNT, ReplicaId, ReplicaMask};

#[derive(Debug)]
struct HeldSet {
    digest: Digest,
    set: Arc<InputSet>,
    is_logged: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Sets {
    /// By owner, the first set from its own link.
    direct: [Option<HeldSet>; REPLICA_COUNT],
    /// By owner, the notarized set if it came from elsewhere.
    fetched: [Option<HeldSet>; REPLICA_COUNT],
    /// By owner, an estimate of when it sent its set or its abstention.
    sent_at: [Option<Micros>; REPLICA_COUNT],
    /// When 5 owners had been heard.
    quorum_at: Option<Micros>,
}

impl Sets {
    /// Returns the owners that have sent a set or abstained.
    pub(crate) fn get_heard(&self) -> ReplicaMask {
        (ReplicaId::all().filter(|owner| self.sent_at[owner.index()].is_some())).collect()
    }

    /// Records that `owner` has sent its set or abstained, and returns whether that is new.
    pub(crate) fn record_heard(&mut self, now: Micros, owner: ReplicaId, hop: Micros) -> bool {
        let is_new = self.sent_at[owner.index()].is_none();
        self.sent_at[owner.index()].get_or_insert(now.saturating_sub(hop));
        if self.get_heard().len() >= AGREEMENT_QUORUM {
            self.quorum_at.get_or_insert(now);
        }
        is_new
    }

    /// Returns the start of the tick, and when its fifth set arrived. The start is the fifth
    /// earliest sending time, which faulty owners can only move between those of correct ones.
    pub(crate) fn get_start(&self) -> Option<(Micros, Micros)> {
        let mut times = self.sent_at.map(|time| time.unwrap_or(Micros::MAX));
        times.sort_unstable();
        Some((times[AGREEMENT_QUORUM - 1], self.quorum_at?))
    }

    pub(crate) fn add_direct(&mut self, set: Arc<InputSet>) {
        let index = set.owner.index();
        self.direct[index] = Some(HeldSet {
            digest: set.compute_digest(),
            set,
            is_logged: false,
        });
    }

    /// Holds `set` if it has the `expected` digest.
    pub(crate) fn add_fetched(
        &mut self,
        set: Arc<InputSet>,
        expected: Option<Digest>,
        is_logged: bool,
    ) {
        let (index, digest) = (set.owner.index(), set.compute_digest());
        if expected.is_none_or(|expected| expected == digest) {
            self.fetched[index] = Some(HeldSet {
                digest,
                set,
                is_logged,
            });
        }
    }

    pub(crate) fn get_direct(&self, owner: ReplicaId) -> Option<(Digest, &Arc<InputSet>)> {
        (self.direct[owner.index()].as_ref()).map(|held| (held.digest, &held.set))
    }

    pub(crate) fn find_set(&self, owner: ReplicaId, digest: Digest) -> Option<&Arc<InputSet>> {
        let candidates = [&self.direct, &self.fetched].map(|sets| sets[owner.index()].as_ref());
        let held = (candidates.into_iter().flatten()).find(|held| held.digest == digest);
        held.map(|held| &held.set)
    }

    /// Returns the set with `digest` if the log lacks it, and marks it as logged.
    pub(crate) fn take_unlogged(
        &mut self,
        owner: ReplicaId,
        digest: Digest,
    ) -> Option<Arc<InputSet>> {
        let candidates =
            [&mut self.fetched, &mut self.direct].map(|sets| sets[owner.index()].as_mut());
        let held = (candidates.into_iter().flatten()).find(|held| held.digest == digest)?;
        (!std::mem::replace(&mut held.is_logged, true)).then(|| held.set.clone())
    }

    /// Drops the sets of `owner` that neither have `digest` nor are logged.
    pub(crate) fn retain_set(&mut self, owner: ReplicaId, digest: Option<Digest>) {
        for sets in [&mut self.direct, &mut self.fetched] {
            sets[owner.index()].take_if(|held| !held.is_logged && Some(held.digest) != digest);
        }
    }

    /// Drops the padded ones among the direct sets of `owners`.
    pub(crate) fn drop_padded_sets(&mut self, owners: ReplicaMask, mut sizes: SetSizes) {
        sizes.record_sets(self.direct.iter().flatten().map(|held| &*held.set));
        for owner in owners.iter() {
            self.direct[owner.index()].take_if(|held| sizes.is_padded(&held.set));
        }
    }
}
