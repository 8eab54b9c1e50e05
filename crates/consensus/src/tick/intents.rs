//! Exchanges the intents of a tick's coordinated ballots. [`crate::coordination`] has the rules.

use super::{Context, Tick};
use crate::agreement::get_coordinator;
use crate::coordination::{BallotState, FIRST_COORDINATED_BALLOT, INTENT_LEAD};
use crate::message::Message;
use crate::outbox::Outbox;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use vumara_protocol::{Ballot, Claim, ReplicaId, ReplicaMask};

/// By ballot, the owners with a no and those with a yes.
pub(super) type BallotMasks = BTreeMap<Ballot, [ReplicaMask; 2]>;

/// Returns the coordinated ballots in which a peer can be that holds the votes of a replica in `ballot`.
fn list_recent_ballots(ballot: Ballot) -> RangeInclusive<Ballot> {
    (ballot - 1).max(FIRST_COORDINATED_BALLOT)..=ballot
}

impl Tick {
    /// Records the intents that came on the link of `sender`.
    pub(crate) fn add_intents(
        &mut self,
        sender: ReplicaId,
        ballot: Ballot,
        yes: ReplicaMask,
        no: ReplicaMask,
    ) {
        for (owners, is_yes) in [(yes, true), (no, false)] {
            for owner in owners.iter() {
                (self.progress[owner.index()].intents).record_intent(sender, ballot, is_yes);
            }
        }
    }

    /// Records a logged claim of this replica. A vote is also an intent, the only one that a restart keeps.
    pub(super) fn mark_durable(&mut self, claim: &Claim) {
        if let Claim::Votes { ballot, yes, no } = *claim {
            for owner in yes.union(no).iter() {
                let progress = &mut self.progress[owner.index()];
                progress.durable_ballot = progress.durable_ballot.max(ballot);
            }
            if ballot >= FIRST_COORDINATED_BALLOT {
                self.add_intents(self.own, ballot, yes, no);
            }
        }
    }

    /// Adds the intents about `owner` that are due to this replica's own, and to `stated`.
    pub(super) fn state_intents(
        &mut self,
        context: &mut Context<'_>,
        owner: ReplicaId,
        last_ballot: Ballot,
        stated: &mut BallotMasks,
    ) {
        for ballot in list_recent_ballots(last_ballot) {
            let timeout_at = self.get_coordinator_timeout(context, owner, ballot);
            let is_yes_safe = self.is_yes_safe(owner, ballot);
            let progress = &mut self.progress[owner.index()];
            if ballot > progress.durable_ballot + INTENT_LEAD {
                return;
            }
            let state = BallotState {
                own: self.own,
                coordinator: get_coordinator(self.number, ballot),
                is_yes_safe,
                is_expired: timeout_at.is_some_and(|time| context.is_due(time)),
                has_forgotten_intents: Some(ballot) <= progress.forgotten_ballot,
            };
            while let Some(is_yes) = progress.intents.choose_intent(ballot, state) {
                progress.intents.record_intent(self.own, ballot, is_yes);
                stated.entry(ballot).or_default()[usize::from(is_yes)].insert(owner);
            }
        }
    }

    pub(super) fn send_intents(
        &self,
        recipients: ReplicaMask,
        intents: BallotMasks,
        outbox: &mut Outbox,
    ) {
        for (ballot, [no, yes]) in intents {
            let message = Message::Proposal {
                tick: self.number,
                ballot,
                yes,
                no,
            };
            outbox.send_message(recipients, message);
        }
    }

    /// Repeats this replica's recent intents in the undecided agreements.
    pub(super) fn resend_intents(&self, recipients: ReplicaMask, outbox: &mut Outbox) {
        let mut stated = BallotMasks::new();
        for owner in self.statements.summary.decided_owners.complement().iter() {
            let intents = &self.progress[owner.index()].intents;
            for ballot in [1]
                .into_iter()
                .chain(list_recent_ballots(self.find_open_ballot(owner)))
            {
                for is_yes in [false, true] {
                    if intents.get_senders(ballot, is_yes).contains(self.own) {
                        stated.entry(ballot).or_default()[usize::from(is_yes)].insert(owner);
                    }
                }
            }
        }
        self.send_intents(recipients, stated, outbox);
    }
}
