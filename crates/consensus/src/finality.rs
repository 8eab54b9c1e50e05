//! Collects the votes that prove a batch final: the last of a period, or an interim one.
//!
//! A replica casts one only when its disk holds everything that leads to that batch. With 5 of them,
//! 3 correct replicas can serve it, so nobody needs the ticks before it again. With 3 live ones,
//! a correct replica has formed it, so one that is behind can fetch it instead of those ticks.

use crate::Micros;
use crate::ledger::is_period_end;
use crate::live_votes::{LiveVotes, VoteId, compute_vote_id};
use crate::timing::{FINALITY_TICKS, FIRST_TICK};
use std::collections::VecDeque;
use vumara_protocol::{
    AGREEMENT_QUORUM, BatchId, Certificate, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask,
    Statement, Vote,
};

/// Correct replicas are at most two windows, or 4 periods, apart while they vote.
const MAX_VOTES_PER_REPLICA: usize = 4;
/// A heartbeat repeats this many votes, so that 5 replicas in adjacent periods have one in common.
pub(crate) const REPEATED_VOTE_COUNT: usize = 2;

/// Returns whether the batch of `tick` gets a certificate within its period.
pub(crate) fn is_interim_tick(tick: u64) -> bool {
    tick >= FIRST_TICK && tick.is_multiple_of(FINALITY_TICKS) && !is_period_end(tick)
}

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

    pub(crate) fn iter_last_vote_ids(&self, signer: ReplicaId) -> impl Iterator<Item = VoteId> {
        let votes = self.votes[signer.index()].iter().rev();
        (votes.take(REPEATED_VOTE_COUNT)).map(|vote| compute_vote_id(&vote.statement))
    }

    /// Adds a new, verified vote.
    pub(crate) fn add_vote(&mut self, vote: Vote) {
        let votes = &mut self.votes[vote.signer.index()];
        if votes.len() == MAX_VOTES_PER_REPLICA {
            votes.pop_front();
        }
        votes.push_back(vote);
    }

    /// Returns the highest batch above `applied_tick` for which 3 of `live_votes` vote.
    pub(crate) fn find_voted_batch(
        &self,
        now: Micros,
        applied_tick: u64,
        live_votes: &LiveVotes<Vec<VoteId>>,
    ) -> Option<BatchId> {
        let has_quorum = |statement: &Statement| {
            let id = compute_vote_id(statement);
            live_votes.find_signers(now, |ids| ids.contains(&id)).len() >= MATCH_QUORUM
        };
        let batches = (self.votes.iter().flatten()).filter_map(|vote| match vote.statement {
            Statement::Finalize(batch) if batch.tick > applied_tick => {
                has_quorum(&vote.statement).then_some(batch)
            }
            _ => None,
        });
        batches.max()
    }

    /// Returns the lowest certificate above `certified_tick`. `find_voters` returns the replicas
    /// whose votes for a statement count.
    pub(crate) fn find_certificate(
        &self,
        certified_tick: u64,
        find_voters: impl Fn(&Statement) -> ReplicaMask,
    ) -> Option<Certificate> {
        let votes = (self.votes.iter().flatten()).filter(|it| it.statement.tick() > certified_tick);
        let collect_certificate = |statement: Statement| {
            let equal = votes.clone().filter(|vote| vote.statement == statement);
            equal.clone().nth(AGREEMENT_QUORUM - 1)?;
            let voters = find_voters(&statement);
            let signatures: Vec<_> = (equal.filter(|vote| voters.contains(vote.signer)))
                .map(|vote| (vote.signer, vote.signature))
                .take(AGREEMENT_QUORUM)
                .collect();
            (signatures.len() == AGREEMENT_QUORUM).then_some(Certificate {
                statement,
                signatures,
            })
        };
        (votes.clone())
            .filter_map(|vote| collect_certificate(vote.statement))
            .min_by_key(|certificate| certificate.statement.tick())
    }
}
