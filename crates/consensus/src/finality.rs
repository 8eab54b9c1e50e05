//! Collects the votes that prove the last batch of a period final.
//!
//! A replica casts one only when its disk holds everything that leads to that batch. With 5 of them,
//! 3 correct replicas can serve it, so nobody needs the ticks before it again.

use std::collections::VecDeque;
use vumara_protocol::{AGREEMENT_QUORUM, Certificate, REPLICA_COUNT, ReplicaId, Statement, Vote};

/// Correct replicas are at most two windows, or 4 periods, apart while they vote.
const MAX_VOTES_PER_REPLICA: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct FinalityVotes {
    /// Per replica, its last verified votes in order of arrival. Keeping the highest would let a
    /// faulty process displace the votes of its repaired successor.
    votes: [VecDeque<Vote>; REPLICA_COUNT],
}

impl FinalityVotes {
    pub(crate) fn has_vote(&self, signer: ReplicaId, statement: &Statement) -> bool {
        (self.votes[signer.index()].iter()).any(|held| held.statement == *statement)
    }

    pub(crate) fn get_last_vote(&self, signer: ReplicaId) -> Option<Vote> {
        self.votes[signer.index()].back().copied()
    }

    /// Adds a new, verified vote, and returns the certificate that it completes.
    pub(crate) fn add_vote(&mut self, vote: Vote) -> Option<Certificate> {
        let votes = &mut self.votes[vote.signer.index()];
        if votes.len() == MAX_VOTES_PER_REPLICA {
            votes.pop_front();
        }
        votes.push_back(vote);
        let find_signature = |votes: &VecDeque<Vote>| {
            let held = votes.iter().find(|held| held.statement == vote.statement)?;
            Some((held.signer, held.signature))
        };
        let signatures: Vec<_> = self.votes.iter().filter_map(find_signature).collect();
        (signatures.len() == AGREEMENT_QUORUM).then_some(Certificate {
            statement: vote.statement,
            signatures,
        })
    }
}
