//! Counts the signed answers to one input of a train or a dispatcher.

use smallvec::SmallVec;
use vumara_protocol::{
    Answer, AnswerCertificate, AnswerProof, Digest, Input, InputKind, MATCH_QUORUM, REPLICA_COUNT,
    ReplicaId, ReplicaMask, RootCache,
};

use super::signatures::SignedRoot;
use super::{SignatureChecker, Tally, Verdict, get_vote_limit};
use crate::Micros;

struct Vote {
    answer: Answer,
    proof: AnswerProof,
    /// Computed once the answer has a quorum of unverified votes.
    root: Option<Digest>,
}

pub(crate) struct AnswerTally {
    pub(crate) input_digest: Digest,
    kind: InputKind,
    /// In order of arrival.
    votes: Vec<Vote>,
}

impl From<&Input> for AnswerTally {
    fn from(input: &Input) -> Self {
        Self {
            input_digest: input.compute_digest(),
            kind: input.header.kind,
            votes: Vec::new(),
        }
    }
}

impl Tally for AnswerTally {
    fn discard_votes(&mut self, replica: ReplicaId) {
        self.votes.retain(|vote| vote.proof.replica != replica);
    }
}

type VoteIndexes = SmallVec<[usize; REPLICA_COUNT]>;

impl AnswerTally {
    /// Returns the certificate if this vote completes one. The signers of invalid signatures are
    /// added to `checker.invalid_signers`. `is_overdue` lifts the rate limit on signature checks.
    pub(crate) fn add_vote(
        &mut self,
        now: Micros,
        answer: Answer,
        proof: AnswerProof,
        is_overdue: bool,
        checker: &mut SignatureChecker,
    ) -> Option<(AnswerCertificate, Verdict)> {
        self.evict_vote(proof.replica, &answer);
        let mut matching: VoteIndexes = (0..self.votes.len())
            .filter(|&index| self.votes[index].answer == answer)
            .chain([self.votes.len()])
            .collect();
        self.votes.push(Vote {
            answer,
            proof,
            root: None,
        });
        if matching.len() < MATCH_QUORUM {
            return None;
        }
        self.compute_roots(&matching, &mut checker.roots);
        let mut rejected = ReplicaMask::default();
        let mut result = None;
        while let Some(quorum) = self.select_quorum(now, &matching, is_overdue, checker) {
            let roots: SmallVec<[SignedRoot; MATCH_QUORUM]> = quorum
                .iter()
                .map(|&index| self.votes[index].get_signed_root())
                .collect();
            let invalid = checker.find_invalid_signers(&roots);
            if invalid.is_empty() {
                result = Some(self.take_certificate(&quorum, &matching));
                break;
            }
            rejected = rejected.union(invalid);
            matching.retain(|index| !invalid.contains(self.votes[*index].proof.replica));
        }
        self.votes
            .retain(|vote| !rejected.contains(vote.proof.replica));
        result
    }

    /// Removes the vote of `replica` for `answer`, or else its oldest one if it is at its limit.
    fn evict_vote(&mut self, replica: ReplicaId, answer: &Answer) {
        self.votes
            .retain(|vote| vote.proof.replica != replica || vote.answer != *answer);
        let is_own = |vote: &Vote| vote.proof.replica == replica;
        if self.votes.iter().filter(|vote| is_own(vote)).count() >= get_vote_limit(self.kind)
            && let Some(oldest_index) = self.votes.iter().position(is_own)
        {
            self.votes.remove(oldest_index);
        }
    }

    /// Correct replicas usually send equal paths, which are hashed only once.
    fn compute_roots(&mut self, matching: &[usize], roots: &mut RootCache) {
        for &index in matching {
            let Vote {
                answer,
                proof,
                root,
            } = &self.votes[index];
            let root = root.or_else(|| {
                let others = matching.iter().map(|&other| &self.votes[other]);
                others
                    .filter(|other| other.proof.path == proof.path)
                    .find_map(|other| other.root)
            });
            self.votes[index].root =
                Some(root.unwrap_or_else(|| roots.compute_root(proof, answer.compute_leaf())));
        }
    }

    /// Chooses the votes to verify. It prefers 3 under one root, which is the root of a whole batch.
    fn select_quorum(
        &self,
        now: Micros,
        matching: &[usize],
        is_overdue: bool,
        checker: &mut SignatureChecker,
    ) -> Option<VoteIndexes> {
        if matching.len() < MATCH_QUORUM {
            return None;
        }
        let select_votes = |predicate: &mut dyn FnMut(&Vote) -> bool| {
            let indexes = matching
                .iter()
                .copied()
                .filter(|&index| predicate(&self.votes[index]));
            Some(indexes.take(MATCH_QUORUM).collect::<VoteIndexes>())
                .filter(|quorum| quorum.len() == MATCH_QUORUM)
        };
        let mut roots = matching.iter().map(|&index| self.votes[index].root);
        roots
            .find_map(|root| select_votes(&mut |vote| vote.root == root))
            .or_else(|| {
                select_votes(&mut |vote| {
                    is_overdue || checker.admit_root(now, &vote.get_signed_root())
                })
            })
    }

    fn take_certificate(
        &mut self,
        quorum: &[usize],
        matching: &[usize],
    ) -> (AnswerCertificate, Verdict) {
        let verdict = Verdict::new(
            matching
                .iter()
                .map(|&index| self.votes[index].proof.replica)
                .collect(),
            self.votes.iter().map(|vote| vote.proof.replica).collect(),
            self.kind,
        );
        let mut votes = (std::mem::take(&mut self.votes).into_iter().enumerate())
            .filter_map(|(index, vote)| quorum.contains(&index).then_some(vote));
        let Vote { answer, proof, .. } = votes.next().expect("a quorum is not empty");
        let proofs = std::iter::once(proof)
            .chain(votes.map(|vote| vote.proof))
            .collect();
        (AnswerCertificate { answer, proofs }, verdict)
    }
}

impl Vote {
    fn get_signed_root(&self) -> SignedRoot {
        SignedRoot {
            replica: self.proof.replica,
            root: self.root.expect("compute_roots covers every matching vote"),
            signature: self.proof.signature,
        }
    }
}
