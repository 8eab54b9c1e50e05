//! When a replica votes in a coordinated ballot, and when it leaves one. No safety rule depends on it.
//!
//! A vote cannot be withdrawn, and ballots are finite. So the replicas first exchange *intents*, which
//! are neither signed nor synced, and faulty replicas cannot end a ballot in which the correct ones agree.
//!
//! - A replica's first intent is the coordinator's, or follows its own evidence after a timeout.
//! - It adds any intent that 3 replicas have, so 5 equal intents at one replica become 5 at all.
//! - It votes for a value with 5 intents. A yes, as an intent or a vote, needs the evidence and the set.
//! - It leaves a ballot only if that is rejected, or has 5 votes and 5 intents of *each* value. The
//!   second case needs correct replicas with different first intents.
//! - A restart forgets intents, so a replica states them at most [`INTENT_LEAD`] ballots above its last
//!   durable vote. In those ballots its successor adds any single intent after the timeout.

use crate::agreement::{Instance, Tally};
use smallvec::SmallVec;
use vumara_protocol::{AGREEMENT_QUORUM, Ballot, MATCH_QUORUM, ReplicaId, ReplicaMask};

/// Earlier ballots have no intents, and end with any 5 votes.
pub const FIRST_COORDINATED_BALLOT: Ballot = 4;
/// With a lead of 1, every timeout would have to cover the coordinator's sync.
pub const INTENT_LEAD: Ballot = 2;

/// What one replica knows about a coordinated ballot, besides the intents.
#[derive(Clone, Copy, Debug)]
pub struct BallotState {
    /// The replica.
    pub own: ReplicaId,
    /// The ballot's coordinator.
    pub coordinator: ReplicaId,
    /// Whether the replica holds the evidence, and the set if the ballot proposes to include it.
    pub is_yes_safe: bool,
    /// Whether the ballot's timeout has expired.
    pub is_expired: bool,
    /// Whether an earlier process of the replica may have stated intents in the ballot.
    pub has_forgotten_intents: bool,
}

/// The intents that a replica has stated and received about one owner's set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Intents {
    /// By ballot, from 0.
    tallies: SmallVec<[Tally; 8]>,
}

impl Intents {
    /// Records an intent from the link of `sender`, and returns whether it is new.
    pub fn record_intent(&mut self, sender: ReplicaId, ballot: Ballot, is_yes: bool) -> bool {
        let index = usize::from(ballot);
        if self.tallies.len() <= index {
            self.tallies.resize(index + 1, Tally::default());
        }
        match is_yes {
            true => self.tallies[index].yes.insert(sender),
            false => self.tallies[index].no.insert(sender),
        }
    }

    /// Returns the replicas that have stated the intent `is_yes` in `ballot`.
    pub fn get_senders(&self, ballot: Ballot, is_yes: bool) -> ReplicaMask {
        let tally = self.tallies.get(usize::from(ballot));
        tally.map_or_else(
            ReplicaMask::default,
            |it| if is_yes { it.yes } else { it.no },
        )
    }

    fn has_quorum(&self, ballot: Ballot, is_yes: bool) -> bool {
        self.get_senders(ballot, is_yes).len() >= AGREEMENT_QUORUM
    }

    /// Returns the lowest ballot that the replica may not leave.
    pub fn find_open_ballot(&self, instance: &Instance) -> Ballot {
        let previous = instance.get_current_ballot() - 1;
        let has_ended = previous < FIRST_COORDINATED_BALLOT
            || instance.is_rejected(previous)
            || (self.has_quorum(previous, false) && self.has_quorum(previous, true));
        previous + Ballot::from(has_ended)
    }

    /// Returns an intent that the replica must add to its own in `ballot`.
    pub fn choose_intent(&self, ballot: Ballot, state: BallotState) -> Option<bool> {
        let has_stated = |sender, is_yes| self.get_senders(ballot, is_yes).contains(sender);
        let is_first = !has_stated(state.own, true) && !has_stated(state.own, false);
        let min_count = match state.has_forgotten_intents && state.is_expired {
            true => 1,
            false => MATCH_QUORUM,
        };
        let is_due = |&is_yes: &bool| {
            let is_supported = self.get_senders(ballot, is_yes).len() >= min_count
                || (is_first && has_stated(state.coordinator, is_yes));
            is_supported && !has_stated(state.own, is_yes) && (state.is_yes_safe || !is_yes)
        };
        let uses_evidence = is_first && (state.is_expired || state.coordinator == state.own);
        ([true, false].into_iter().find(is_due)).or(uses_evidence.then_some(state.is_yes_safe))
    }

    /// Returns the replica's vote in `ballot`, once it may cast one.
    pub fn choose_vote(
        &self,
        ballot: Ballot,
        open_ballot: Ballot,
        is_yes_safe: bool,
    ) -> Option<bool> {
        let is_due = |&is_yes: &bool| self.has_quorum(ballot, is_yes) && (is_yes_safe || !is_yes);
        // A ballot that has ended still needs every correct vote: a rejection, or a yes with evidence.
        ([true, false].into_iter().find(is_due)).or((ballot < open_ballot).then_some(false))
    }
}
