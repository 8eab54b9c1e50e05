//! Keeps a vote from outliving the process that cast it.
//!
//! A repaired replica stops counting as faulty, so over time any number of replicas may have lied.
//! **A value that a replica has not computed itself is believed only if a quorum of votes for it is
//! live at one instant.** A vote is live until `VOTE_LIFETIME` after a challenge that it answers, so
//! neither a delay in the network nor a pause of the recipient extends it.
//!
//! Each heartbeat names its sender's votes and returns the recipient's last challenge. The votes
//! count until the next heartbeat, for at most 150 ms after the arrival and 1 s after the
//! challenge. A statement about a tick that completes no quorum is dropped after 1 s.

use crate::Micros;
use crate::timing::VOTE_LIFETIME;
use borsh::BorshSerialize;
use std::collections::VecDeque;
use vumara_protocol::{HashDomain, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// Names the batch or the checkpoint that a vote is for.
pub type VoteId = [u8; 16];

/// Returns the identifier of any vote for `value`.
pub fn compute_vote_id(value: &impl BorshSerialize) -> VoteId {
    let mut hasher = HashDomain::new("vumara vote id").create_hasher();
    borsh::to_writer(&mut hasher, value).expect("hashing cannot fail");
    hasher.finalize().as_bytes().as_chunks().0[0]
}

/// The last vote of each replica, with its expiry time.
#[derive(Debug)]
pub struct LiveVotes<T>([Option<(Micros, T)>; REPLICA_COUNT]);

impl<T> Default for LiveVotes<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> LiveVotes<T> {
    /// Replaces the vote of `signer` with `vote`, which counts before `expires_at`.
    pub fn record_vote(&mut self, signer: ReplicaId, expires_at: Micros, vote: T) {
        self.0[signer.index()] = Some((expires_at, vote));
    }

    /// Iterates over the votes that count at `now`.
    pub fn iter_live(&self, now: Micros) -> impl Iterator<Item = (ReplicaId, &T)> {
        ReplicaId::all().filter_map(move |signer| {
            let (expires_at, vote) = self.0[signer.index()].as_ref()?;
            (now < *expires_at).then_some((signer, vote))
        })
    }

    /// Returns the signers of the votes that count at `now` and that `is_selected` accepts.
    pub fn find_signers(&self, now: Micros, is_selected: impl Fn(&T) -> bool) -> ReplicaMask {
        let selected = self.iter_live(now).filter(|(_, vote)| is_selected(vote));
        selected.map(|(signer, _)| signer).collect()
    }
}

/// The unpredictable values that this replica's recent heartbeats carried.
#[derive(Debug)]
pub(crate) struct Challenges {
    seed: u64,
    /// Oldest first, each with its creation time.
    recent: VecDeque<(Micros, u64)>,
}

impl Challenges {
    /// `seed` is secret, and new on every start.
    pub(crate) fn new(seed: u64) -> Self {
        let recent = VecDeque::new();
        Self { seed, recent }
    }

    pub(crate) fn create_challenge(&mut self, now: Micros) -> u64 {
        let is_expired = |(created_at, _): &mut (Micros, u64)| *created_at + VOTE_LIFETIME <= now;
        while self.recent.pop_front_if(is_expired).is_some() {}
        let input = [self.seed, now].map(u64::to_le_bytes);
        let digest = HashDomain::new("vumara heartbeat challenge").hash_bytes(input.as_flattened());
        let challenge = u64::from_le_bytes(digest.0.as_chunks().0[0]);
        self.recent.push_back((now, challenge));
        challenge
    }

    /// Returns the time from which a heartbeat with `returned_challenge` proves nothing.
    pub(crate) fn compute_expiry(&self, returned_challenge: u64) -> Micros {
        let entry = (self.recent.iter()).rfind(|(_, challenge)| *challenge == returned_challenge);
        entry.map_or(0, |(created_at, _)| created_at + VOTE_LIFETIME)
    }
}
