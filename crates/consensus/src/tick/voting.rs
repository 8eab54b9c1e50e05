//! When a replica votes in the ballots of a tick. [`crate::agreement`] decides whether it may.

use super::intents::BallotMasks;
use super::summary::ALL_CLAIMS;
use super::{Context, Progress, Role, Tick};
use crate::agreement::{Decision, get_coordinator, proposes_inclusion};
use crate::coordination::{FIRST_COORDINATED_BALLOT, INTENT_LEAD};
use crate::message::{MAX_STATEMENTS_PER_MESSAGE, Message};
use crate::outbox::{Deferred, Outbox};
use crate::timing::{LAST_SHORT_BALLOT, compute_ballot_timeout};
use crate::{LogRecord, Micros};
use std::sync::Arc;
use vumara_protocol::{Ballot, Claim, MATCH_QUORUM, ReplicaId, ReplicaMask, TickStatement};

impl Tick {
    /// Signs every vote that is due, with one statement per ballot, and logs it with its evidence.
    pub(super) fn cast_votes(&mut self, context: &mut Context<'_>) {
        if context.role == Role::Passive {
            return;
        }
        let (mut votes, mut intents) = (BallotMasks::new(), BallotMasks::new());
        let mut has_entered = false;
        for owner in ReplicaId::all() {
            let instance = self.statements.get_instance(owner);
            let decision = instance.get_decision();
            // The others may still need this replica's vote for the quorum that it has seen.
            let ballots = match decision {
                Some(Decision::Absent) => continue,
                Some(Decision::Ballot(ballot)) => ballot..=ballot,
                None => 1..=self.find_last_useful_ballot(owner),
            };
            let (progress, last_ballot) = (&mut self.progress[owner.index()], *ballots.end());
            if instance.get_current_ballot() > 1 {
                progress.first_ballot_ended_at.get_or_insert(context.now);
            }
            if context.role == Role::Abstainer {
                (progress.forgotten_ballot).get_or_insert(progress.durable_ballot + INTENT_LEAD);
            }
            let is_coordinated = decision.is_none() && last_ballot >= FIRST_COORDINATED_BALLOT;
            let entered_count = usize::from(last_ballot - 1);
            if progress.entered_at.len() < entered_count {
                progress.entered_at.resize(entered_count, context.now);
                has_entered |= is_coordinated;
            }
            let voted_ballots = progress.voted_ballots;
            if is_coordinated {
                self.state_intents(context, owner, last_ballot, &mut intents);
            }
            for ballot in ballots.filter(|ballot| voted_ballots >> ballot & 1 == 0) {
                let vote = match decision {
                    Some(_) => self.is_yes_safe(owner, ballot).then_some(true),
                    None => self.choose_vote(context, owner, ballot),
                };
                if let Some(is_yes) = vote {
                    votes.entry(ballot).or_default()[usize::from(is_yes)].insert(owner);
                }
            }
        }
        // The coordinator must enter a ballot before it expires here, and a yes intent needs evidence.
        if has_entered || !intents.is_empty() {
            self.forward_evidence(context.outbox, |_| true);
            self.send_intents(ReplicaMask::ALL, intents, context.outbox);
        }
        if !votes.is_empty() {
            self.voted_at = context.now;
            self.append_to_log(context.outbox);
        }
        for (ballot, [no, yes]) in votes {
            let claim = Claim::Votes { ballot, yes, no };
            self.mark_voted(&claim);
            let vote = Arc::new(TickStatement::sign(context.identity, self.number, claim));
            (context.outbox).append_record(self.number, LogRecord::Statements(vec![vote.clone()]));
            context.outbox.defer_until_persisted(Deferred::Vote(vote));
            crate::trace_stage(self.number, "voted");
        }
    }

    /// Returns the vote that is due in `ballot` of an undecided agreement.
    fn choose_vote(
        &self,
        context: &mut Context<'_>,
        owner: ReplicaId,
        ballot: Ballot,
    ) -> Option<bool> {
        let is_safe = self.is_yes_safe(owner, ballot);
        if ballot >= FIRST_COORDINATED_BALLOT {
            let intents = &self.progress[owner.index()].intents;
            return intents.choose_vote(ballot, self.find_open_ballot(owner), is_safe);
        }
        if is_safe && (ballot > 1 || self.is_notarization_timely(owner)) {
            return (ballot > 1 || !self.awaits_echoes(context)).then_some(true);
        }
        let timeout_at = self.get_timeout(context, owner, ballot)?;
        (context.is_due(timeout_at) || self.is_overtaken(context, owner, ballot)).then_some(false)
    }

    /// Returns whether an outstanding echo may still notarize or exclude a set in time. The tick needs
    /// that set's decision too, so the other sets' votes and relays wait, and share one signature, sync
    /// and packet with it. They are still sent by the acceptance deadline.
    fn awaits_echoes(&self, context: &mut Context<'_>) -> bool {
        self.statements.summary.echoed_owners[ALL_CLAIMS] != ReplicaMask::ALL
            && !context
                .voting_peers
                .difference(self.echo_senders)
                .is_empty()
            && self.is_second_round(context)
    }

    /// A relay also waits for the sync of a first vote, to share its packet, up to the same deadline.
    pub(super) fn postpones_relay(&self, context: &mut Context<'_>) -> bool {
        let is_syncing = |it: &Progress| it.voted_ballots != 0 && it.durable_ballot == 0;
        !self.statements.summary.disputed_owners.is_empty()
            && (self.awaits_echoes(context)
                || self.progress.iter().any(is_syncing) && self.is_second_round(context))
    }

    fn is_second_round(&self, context: &mut Context<'_>) -> bool {
        (self.acceptance_deadline).is_some_and(|deadline| !context.is_due(deadline))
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

    pub(super) fn mark_voted(&mut self, claim: &Claim) {
        if let Claim::Votes { ballot, yes, no } = claim {
            for owner in yes.union(*no).iter() {
                self.progress[owner.index()].voted_ballots |= 1 << ballot;
            }
        }
    }

    /// A vote to include is logged with the set, so a decided set is on 3 correct disks, and a
    /// correct replica whose vote prevents a rejection can always supply it.
    pub(super) fn is_yes_safe(&self, owner: ReplicaId, ballot: Ballot) -> bool {
        let instance = self.statements.get_instance(owner);
        let set = (instance.get_notarized()).and_then(|digest| self.sets.find_set(owner, digest));
        instance.has_evidence(ballot) && (set.is_some() || !proposes_inclusion(ballot))
    }

    pub(super) fn find_open_ballot(&self, owner: ReplicaId) -> Ballot {
        let instance = self.statements.get_instance(owner);
        (self.progress[owner.index()].intents).find_open_ballot(instance)
    }

    /// Returns the highest ballot that has begun and that this replica has evidence for, or for its
    /// predecessor. Without any, it lacks votes or a set that a correct replica will send. Timing out
    /// meanwhile would only split ballots, and double the timeouts that a timely one starts with.
    fn find_last_useful_ballot(&self, owner: ReplicaId) -> Ballot {
        let is_useful = |ballot: &Ballot| {
            self.is_yes_safe(owner, *ballot) || self.is_yes_safe(owner, ballot - 1)
        };
        (2..=self.find_open_ballot(owner))
            .rfind(is_useful)
            .unwrap_or(1)
    }

    fn is_notarization_timely(&self, owner: ReplicaId) -> bool {
        (self.acceptance_deadline.is_some() && self.statements.is_accepted(owner))
            || self.is_accepted_elsewhere(owner)
    }

    /// Returns whether a correct replica has accepted the notarization of `owner`, which came late
    /// here. While messages are timely that cannot happen, and otherwise a no would split the ballot.
    fn is_accepted_elsewhere(&self, owner: ReplicaId) -> bool {
        let is_yes = |claim: &Claim| matches!(claim, Claim::Votes { ballot: 1, yes, .. } if yes.contains(owner));
        (self.acceptance_deadline.is_some() && !self.has_opposing_echoes(owner))
            || self.find_signers(is_yes).len() >= MATCH_QUORUM
    }

    /// Returns whether this replica is distant, and a correct one has voted no in `ballot`. The others
    /// have far shorter timeouts, and may need its vote for the rejection.
    fn is_overtaken(&self, context: &Context<'_>, owner: ReplicaId, ballot: Ballot) -> bool {
        let is_no = |claim: &Claim| matches!(claim, Claim::Votes { ballot: other, no, .. } if *other == ballot && no.contains(owner));
        context.hop_bound >= 2 * context.common_bound
            && self.find_signers(is_no).len() >= MATCH_QUORUM
    }

    /// Returns when to stop waiting in `ballot`. A replica that never got 5 echoes times ballot 1
    /// from its end. A coordinator that states no intent gets one timeout for both of its ballots.
    pub(super) fn get_timeout(
        &self,
        context: &Context<'_>,
        owner: ReplicaId,
        ballot: Ballot,
    ) -> Option<Micros> {
        let progress = &self.progress[owner.index()];
        let coordinator = get_coordinator(self.number, ballot);
        let get_entry_time = |ballot| progress.entered_at.get(usize::from(ballot) - 2).copied();
        let has_stated =
            |ballot, is_yes| (progress.intents.get_senders(ballot, is_yes)).contains(coordinator);
        let start = match (ballot, self.acceptance_deadline) {
            (1, Some(deadline)) => return Some(deadline + context.hop_bound),
            (1, None) => progress.first_ballot_ended_at?,
            // Silence counts only in the first ballots, because lost heartbeats must not use up all of them.
            (FIRST_COORDINATED_BALLOT..=LAST_SHORT_BALLOT, _)
                if coordinator != self.own && !context.voting_peers.contains(coordinator) =>
            {
                return Some(context.now);
            }
            (FIRST_COORDINATED_BALLOT.., _)
                if proposes_inclusion(ballot)
                    && !has_stated(ballot - 1, true)
                    && !has_stated(ballot - 1, false) =>
            {
                get_entry_time(ballot - 1)?
            }
            _ => get_entry_time(ballot)?,
        };
        Some(start + compute_ballot_timeout(context.hop_bound, ballot))
    }
}
