//! Counts the authenticated acknowledgements of one sensor input.

use smallvec::SmallVec;
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{Input, InputKind, MATCH_QUORUM, Outcome, ReplicaId, ReplicaMask};

use super::{Tally, Verdict, get_vote_limit};

/// The fields of an [`Acknowledgement`] that the input does not determine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AcknowledgedResult {
    pub(crate) height: u64,
    pub(crate) batch_time_ms: u64,
    pub(crate) session: u32,
    pub(crate) outcome: Outcome,
}

impl From<&Acknowledgement> for AcknowledgedResult {
    #[inline]
    fn from(acknowledgement: &Acknowledgement) -> Self {
        Self {
            height: acknowledgement.height,
            batch_time_ms: acknowledgement.batch_time_ms,
            session: acknowledgement.session,
            outcome: acknowledgement.outcome,
        }
    }
}

/// Each distinct result with its voters, in order of arrival. It allocates only on a disagreement.
pub(crate) struct AcknowledgementTally(SmallVec<[(AcknowledgedResult, ReplicaMask); 1]>);

impl From<&Input> for AcknowledgementTally {
    #[inline]
    fn from(_: &Input) -> Self {
        Self(SmallVec::new())
    }
}

impl Tally for AcknowledgementTally {
    fn discard_votes(&mut self, replica: ReplicaId) {
        self.0.retain(|(_, voters)| {
            voters.remove(replica);
            !voters.is_empty()
        });
    }
}

impl AcknowledgementTally {
    /// Returns a verdict if this vote completes a quorum for `result`.
    #[inline]
    pub(crate) fn add_vote(
        &mut self,
        replica: ReplicaId,
        result: AcknowledgedResult,
        kind: InputKind,
    ) -> Option<Verdict> {
        let is_other_vote = |(other, voters): &(AcknowledgedResult, ReplicaMask)| {
            voters.contains(replica) && *other != result
        };
        if self.0.iter().filter(|entry| is_other_vote(entry)).count() >= get_vote_limit(kind) {
            let oldest_index = self.0.iter().position(is_other_vote)?;
            self.0[oldest_index].1.remove(replica);
            self.0.retain(|(_, voters)| !voters.is_empty());
        }
        let Some((_, matching)) = self.0.iter_mut().find(|(other, _)| *other == result) else {
            self.0.push((result, ReplicaMask::of(replica)));
            return None;
        };
        matching.insert(replica);
        let matching = *matching;
        (matching.len() >= MATCH_QUORUM).then(|| {
            let voters = self.0.iter().fold(0, |bits, (_, voters)| bits | voters.0);
            Verdict::new(matching, ReplicaMask(voters), kind)
        })
    }
}
