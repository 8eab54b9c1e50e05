//! The output voter: an answer counts once 3 distinct replicas have sent identical contents.
//!
//! A mismatch never ends the vote. Each replica has its own bounded number of entries per input and
//! can displace only those, so faulty replicas cannot evict correct ones.

mod acknowledgement;
mod answer;
mod notification;
mod signatures;

use vumara_protocol::{Input, InputKind, ReplicaId, ReplicaMask};

pub(crate) use acknowledgement::{AcknowledgedResult, AcknowledgementTally};
pub(crate) use answer::AnswerTally;
pub(crate) use notification::{NotificationTally, OccupationVote};
pub(crate) use signatures::SignatureChecker;

/// The votes on one input.
pub(crate) trait Tally: for<'a> From<&'a Input> {
    /// Removes every vote of `replica`.
    fn discard_votes(&mut self, replica: ReplicaId);
}

/// How the replicas had voted when an answer was certified.
pub(crate) struct Verdict {
    pub(crate) matching: ReplicaMask,
    pub(crate) outvoted: ReplicaMask,
}

impl Verdict {
    /// `voters` are all replicas that answered an input of `kind`.
    #[inline]
    fn new(matching: ReplicaMask, voters: ReplicaMask, kind: InputKind) -> Self {
        // Correct replicas may answer one open at different heights.
        let outvoted = match kind {
            InputKind::Open => ReplicaMask::default(),
            _ => voters.difference(matching),
        };
        Self { matching, outvoted }
    }
}

/// Returns how many of one replica's answers to an input of `kind` are kept, the newest ones.
///
/// A failed open changes nothing, so each resend of it is ordered and answered again.
#[inline]
fn get_vote_limit(kind: InputKind) -> usize {
    if kind == InputKind::Open { 4 } else { 1 }
}
