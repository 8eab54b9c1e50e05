//! When a replica votes in the ballots of a tick. [`crate::agreement`] decides whether it may.

use super::{Context, Role, Tick};
use crate::agreement::{Decision, FIRST_COORDINATED_BALLOT, get_coordinator, proposes_inclusion};
use crate::message::{MAX_STATEMENTS_PER_MESSAGE, Message};
use crate::outbox::{Deferred, Outbox};
use crate::timing::{LAST_SHORT_BALLOT, compute_ballot_timeout};
use crate::{LogRecord, Micros};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_protocol::{Ballot, Claim, MATCH_QUORUM, ReplicaId, ReplicaMask, TickStatement};

impl Tick {
    /// Signs every vote that is due, with one statement per ballot, and logs it with its evidence.
    pub(super) fn cast_votes(&mut self, context: &mut Context<'_>) {
        if context.role == Role::Passive {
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
            if instance.get_current_ballot() > 1 {
                progress.first_ballot_ended_at.get_or_insert(context.now);
            }
            let entered_count = usize::from(*ballots.end() - 1);
            if progress.entered_at.len() < entered_count {
                progress.entered_at.resize(entered_count, context.now);
            }
            let voted_ballots = progress.voted_ballots;
            for ballot in ballots.filter(|ballot| voted_ballots >> ballot & 1 == 0) {
                let is_safe = self.is_yes_safe(owner, ballot);
                let is_prompt =
                    is_safe && (decision.is_some() || self.is_yes_timely(owner, ballot));
                let timeout_at = self.get_timeout(context, owner, ballot);
                if is_prompt
                    || (decision.is_none() && timeout_at.is_some_and(|at| context.is_due(at)))
                {
                    // A timely coordinator is always followed. Without one, equal evidence decides too.
                    let is_yes = is_prompt
                        || (is_safe && ballot > 1 && !self.is_proposed(owner, ballot, false));
                    votes.entry(ballot).or_default()[usize::from(is_yes)].insert(owner);
                }
            }
        }
        if !votes.is_empty() {
            self.voted_at = context.now;
            self.append_to_log(context.outbox);
        }
        for (ballot, [no, yes]) in votes {
            let tick = self.number;
            if ballot >= FIRST_COORDINATED_BALLOT && get_coordinator(tick, ballot) == self.own {
                self.forward_evidence(context.outbox, |_| true);
                (context.outbox).broadcast(Message::Proposal {
                    tick,
                    ballot,
                    yes,
                    no,
                });
            }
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
        let needs_echoes = matches!(vote.claim, Claim::Votes { ballot, no, .. }
            if proposes_inclusion(ballot) || !no.is_empty());
        match is_first_ballot {
            true => outbox.broadcast(Message::Statements(vec![vote])),
            false => self.forward_evidence(outbox, |held| needs_echoes || is_vote(held)),
        }
    }

    /// Broadcasts each selected statement only once, so that traffic stays linear in the ballots.
    fn forward_evidence(
        &mut self,
        outbox: &mut Outbox,
        is_selected: impl Fn(&TickStatement) -> bool,
    ) {
        let statements = self.statements.take_unforwarded(is_selected);
        for chunk in statements.chunks(MAX_STATEMENTS_PER_MESSAGE) {
            outbox.broadcast(Message::Statements(chunk.to_vec()));
        }
    }

    /// Records a proposal from the coordinator of `ballot`.
    pub(crate) fn add_proposal(&mut self, ballot: Ballot, yes: ReplicaMask, no: ReplicaMask) {
        for owner in yes.union(no).iter() {
            let proposed_ballots = &mut self.progress[owner.index()].proposed_ballots;
            proposed_ballots[usize::from(yes.contains(owner))] |= 1 << ballot;
        }
    }

    /// Returns whether the coordinator of `ballot` has proposed `is_yes`, or its vote shows that.
    fn is_proposed(&self, owner: ReplicaId, ballot: Ballot, is_yes: bool) -> bool {
        let tally = self.statements.get_instance(owner).get_tally(ballot);
        let voters = if is_yes { tally.yes } else { tally.no };
        voters.contains(get_coordinator(self.number, ballot))
            || self.progress[owner.index()].proposed_ballots[usize::from(is_yes)] >> ballot & 1 == 1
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

    /// Returns the highest ballot that has begun and that this replica has evidence for, or for its
    /// predecessor. Without any, it lacks votes or a set that a correct replica will send. Timing out
    /// meanwhile would only split ballots, and double the timeouts that a timely one starts with.
    fn find_last_useful_ballot(&self, owner: ReplicaId) -> Ballot {
        let current_ballot = self.statements.get_instance(owner).get_current_ballot();
        let is_useful = |ballot: &Ballot| {
            self.is_yes_safe(owner, *ballot) || self.is_yes_safe(owner, ballot - 1)
        };
        (2..=current_ballot).rfind(is_useful).unwrap_or(1)
    }

    fn is_yes_timely(&self, owner: ReplicaId, ballot: Ballot) -> bool {
        if ballot == 1 {
            return (self.acceptance_deadline.is_some() && self.statements.is_accepted(owner))
                || self.is_accepted_elsewhere(owner);
        }
        let coordinator = get_coordinator(self.number, ballot);
        ballot < FIRST_COORDINATED_BALLOT
            || coordinator == self.own
            || self.is_proposed(owner, ballot, true)
    }

    /// Returns whether a correct replica has accepted the notarization of `owner`, which came late
    /// here. While messages are timely that cannot happen, and otherwise a no would split the ballot.
    fn is_accepted_elsewhere(&self, owner: ReplicaId) -> bool {
        let is_yes = |claim: &Claim| matches!(claim, Claim::Votes { ballot: 1, yes, .. } if yes.contains(owner));
        (self.acceptance_deadline.is_some() && !self.has_opposing_echoes(owner))
            || self.find_signers(is_yes).len() >= MATCH_QUORUM
    }

    /// Returns whether the coordinator of `ballot` will not vote yes. Its silence counts only in the
    /// first ballots, because lost heartbeats must not use up all of them.
    fn is_coordinator_lacking(
        &self,
        context: &Context<'_>,
        owner: ReplicaId,
        ballot: Ballot,
    ) -> bool {
        let coordinator = get_coordinator(self.number, ballot);
        ballot >= FIRST_COORDINATED_BALLOT
            && (coordinator == self.own
                || self.is_proposed(owner, ballot, false)
                || (ballot <= LAST_SHORT_BALLOT && !context.voting_peers.contains(coordinator)))
    }

    /// Returns when to stop waiting in `ballot`. A replica that never got 5 echoes times ballot 1
    /// from its end. A coordinator that proposes nothing gets one timeout for both of its ballots.
    fn get_timeout(
        &self,
        context: &Context<'_>,
        owner: ReplicaId,
        ballot: Ballot,
    ) -> Option<Micros> {
        let progress = &self.progress[owner.index()];
        let get_entry_time = |ballot| progress.entered_at.get(usize::from(ballot) - 2).copied();
        let has_proposal = |ballot| {
            self.is_proposed(owner, ballot, true) || self.is_proposed(owner, ballot, false)
        };
        let start = match (ballot, self.acceptance_deadline) {
            (1, Some(deadline)) => return Some(deadline + context.hop_bound),
            (1, None) => progress.first_ballot_ended_at?,
            _ if self.is_coordinator_lacking(context, owner, ballot) => return Some(context.now),
            (FIRST_COORDINATED_BALLOT.., _)
                if proposes_inclusion(ballot) && !has_proposal(ballot - 1) =>
            {
                get_entry_time(ballot - 1)?
            }
            _ => get_entry_time(ballot)?,
        };
        Some(start + compute_ballot_timeout(context.hop_bound, ballot))
    }
}
