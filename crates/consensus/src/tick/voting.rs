//! When a replica votes in the ballots of a tick. [`crate::agreement`] decides whether it may.

use super::{Context, Role, Tick};
use crate::agreement::{Decision, FIRST_COORDINATED_BALLOT, get_coordinator, proposes_inclusion};
use crate::message::Message;
use crate::outbox::{Deferred, Outbox};
use crate::timing::compute_ballot_timeout;
use crate::{LogRecord, Micros};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_protocol::{Ballot, Claim, ReplicaId, ReplicaMask, TickStatement};

impl Tick {
    /// Signs every vote that is due, with one statement per ballot, and logs it with its evidence.
    pub(super) fn cast_votes(&mut self, context: &mut Context<'_>) {
        if context.role == Role::Observer {
            return;
        }
        let mut votes = BTreeMap::<Ballot, [ReplicaMask; 2]>::new();
        for owner in ReplicaId::all() {
            let instance = self.statements.get_instance(owner);
            let decision = instance.get_decision();
            // The others may still need this replica's vote for the quorum that it has seen.
            let ballots = match decision {
                Some(Decision::Absent) => continue,
                Some(Decision::Ballot(ballot)) => ballot..=ballot,
                None => 1..=self.find_last_useful_ballot(owner),
            };
            let progress = &mut self.progress[owner.index()];
            let entered_count = usize::from(*ballots.end() - 1);
            if progress.entered_at.len() < entered_count {
                progress.entered_at.resize(entered_count, context.now);
            }
            let voted_ballots = progress.voted_ballots;
            for ballot in ballots.filter(|ballot| voted_ballots >> ballot & 1 == 0) {
                let is_yes = self.is_yes_safe(owner, ballot)
                    && (decision.is_some() || self.is_yes_timely(context, owner, ballot));
                let timeout_at = self.get_timeout(context.hop_bound, owner, ballot);
                if is_yes || (decision.is_none() && timeout_at.is_some_and(|at| context.is_due(at)))
                {
                    votes.entry(ballot).or_default()[usize::from(is_yes)].insert(owner);
                }
            }
        }
        if !votes.is_empty() {
            self.append_to_log(context.outbox);
        }
        for (ballot, [no, yes]) in votes {
            let claim = Claim::Votes { ballot, yes, no };
            self.mark_voted(&claim);
            let vote = Arc::new(TickStatement::sign(context.identity, self.number, claim));
            (context.outbox).append_record(self.number, LogRecord::Statements(vec![vote.clone()]));
            context.outbox.defer_until_persisted(Deferred::Vote(vote));
        }
    }

    /// Counts and sends a vote that has become durable. After ballot 1 the evidence goes with it,
    /// because faulty replicas may have shown their part of it to this replica alone.
    pub(crate) fn publish_vote(&mut self, vote: Arc<TickStatement>, outbox: &mut Outbox) {
        let is_first_ballot = matches!(vote.claim, Claim::Votes { ballot: 1, .. });
        self.add_logged_statement(vote.clone());
        let is_vote = |held: &TickStatement| matches!(held.claim, Claim::Votes { .. });
        let needs_echoes = matches!(vote.claim, Claim::Votes { ballot, yes, .. }
            if proposes_inclusion(ballot) && !yes.is_empty());
        match is_first_ballot {
            true => outbox.broadcast(Message::Statements(vec![vote])),
            false => self.send_statements(ReplicaMask::ALL, outbox, |held| {
                needs_echoes || is_vote(held)
            }),
        }
    }

    pub(super) fn mark_voted(&mut self, claim: &Claim) {
        if let Claim::Votes { ballot, yes, no } = claim {
            for owner in yes.union(*no).iter() {
                self.progress[owner.index()].voted_ballots |= 1 << ballot;
            }
        }
    }

    /// A vote to include is logged with the set, so a decided set is on 3 correct disks, and a
    /// correct replica whose vote prevents a rejection can always supply it.
    fn is_yes_safe(&self, owner: ReplicaId, ballot: Ballot) -> bool {
        let instance = self.statements.get_instance(owner);
        let set = (instance.get_notarized()).and_then(|digest| self.sets.find_set(owner, digest));
        instance.has_evidence(ballot) && (set.is_some() || !proposes_inclusion(ballot))
    }

    /// Returns the current ballot, but no coordinated one while this replica could vote for neither
    /// proposal. It then lacks votes or a set that a correct replica will send, and more ballots
    /// would only double the timeouts that the first timely one starts with.
    fn find_last_useful_ballot(&self, owner: ReplicaId) -> Ballot {
        let current_ballot = self.statements.get_instance(owner).get_current_ballot();
        let is_useful = |ballot: &Ballot| {
            *ballot < FIRST_COORDINATED_BALLOT
                || self.is_yes_safe(owner, *ballot)
                || self.is_yes_safe(owner, ballot - 1)
        };
        (1..=current_ballot).rfind(is_useful).unwrap_or(1)
    }

    fn is_yes_timely(&self, context: &Context<'_>, owner: ReplicaId, ballot: Ballot) -> bool {
        if ballot == 1 {
            return self.acceptance_deadline.is_some() && self.statements.is_accepted(owner);
        }
        let coordinator = get_coordinator(self.number, ballot);
        if ballot < FIRST_COORDINATED_BALLOT {
            true
        } else if coordinator == self.own {
            // The other half of the timeout lets the evidence reach every replica.
            let half_timeout = compute_ballot_timeout(context.hop_bound, ballot) / 2;
            (self.get_entry_time(owner, ballot)).is_some_and(|at| context.now <= at + half_timeout)
        } else {
            let tally = self.statements.get_instance(owner).get_tally(ballot);
            tally.yes.contains(coordinator)
        }
    }

    fn get_entry_time(&self, owner: ReplicaId, ballot: Ballot) -> Option<Micros> {
        let entered_at = &self.progress[owner.index()].entered_at;
        entered_at.get(usize::from(ballot) - 2).copied()
    }

    /// Returns when to vote no. A replica that never got 5 echoes times ballot 1 like ballot 2.
    fn get_timeout(&self, hop_bound: Micros, owner: ReplicaId, ballot: Ballot) -> Option<Micros> {
        if let Some(deadline) = self.acceptance_deadline.filter(|_| ballot == 1) {
            return Some(deadline + hop_bound);
        }
        let ballot = ballot.max(2);
        Some(self.get_entry_time(owner, ballot)? + compute_ballot_timeout(hop_bound, ballot))
    }
}
