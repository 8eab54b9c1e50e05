//! Whether a replica accepts a notarization in ballot 1, or refuses the set.
//!
//! A replica that accepts a disputed notarization *relays* it: it sends the echoes and a yes intent.
//! A relay counts after the acceptance deadline, unless it is the owner's or needs its sender's late echo.
//! With a faulty owner only one other replica is faulty, so a relay that counts is correct, or has only
//! correct echoes. In both cases every correct replica gets the notarization.

use super::intents::BallotMasks;
use super::phases::Phase;
use super::{Context, Tick};
use crate::Micros;
use vumara_protocol::{
    AGREEMENT_QUORUM, Claim, Digest, MATCH_QUORUM, MAX_FAULTY_COUNT, ReplicaId, ReplicaMask,
};

impl Tick {
    /// Returns the replicas, other than `owner`, that have certainly echoed its set with `digest`.
    pub(super) fn find_echoers(&self, owner: ReplicaId, digest: Option<Digest>) -> ReplicaMask {
        let is_equal = |claim: &Claim| matches!(claim, Claim::Echo(echo) if echo[owner.index()] == digest.into());
        self.find_signers(is_equal)
            .difference(ReplicaMask::of(owner))
    }

    /// Returns whether 2 replicas have echoed without the notarized set of `owner`. If at most one
    /// correct replica does, the other 4 notarize the set for everyone.
    fn has_opposing_echoes(&self, owner: ReplicaId) -> bool {
        self.statements.summary.disputed_owners.contains(owner) && {
            let digest = self.statements.get_instance(owner).get_notarized();
            let signers = self.find_signers(|claim| matches!(claim, Claim::Echo(_)));
            let supporters = self
                .find_echoers(owner, digest)
                .union(ReplicaMask::of(owner));
            signers.difference(supporters).len() >= MAX_FAULTY_COUNT
        }
    }

    fn get_acceptance_deadline(&self, context: &Context<'_>) -> Option<Micros> {
        match self.phase {
            Phase::Fast => self.get_fast_acceptance_deadline(context),
            _ => Some(self.get_schedule(context)?.get_acceptance_deadline()),
        }
    }

    /// Returns whether it has accepted any.
    pub(super) fn accept_notarizations(&mut self, context: &mut Context<'_>) -> bool {
        let previous_owners = self.accepted_owners;
        let notarized_owners = self.statements.summary.notarized_owners;
        for owner in notarized_owners.difference(self.accepted_owners).iter() {
            // Of 3 yes votes, one is correct.
            if self.is_notarization_timely(context, owner)
                || self.find_voters(owner, 1, true).len() >= MATCH_QUORUM
            {
                self.accepted_owners.insert(owner);
            }
        }
        self.accepted_owners != previous_owners
    }

    fn is_notarization_timely(&self, context: &mut Context<'_>, owner: ReplicaId) -> bool {
        let Some(deadline) = self.get_acceptance_deadline(context) else {
            return false;
        };
        let intents = &self.progress[owner.index()].intents;
        let relayers = intents
            .get_senders(1, true)
            .difference(ReplicaMask::of(owner));
        let is_relayed = |deadline| {
            (relayers.iter()).any(|peer| !self.statements.is_echo_late(peer, owner, deadline))
        };
        if self.refused_owners.contains(owner) {
            false
        } else if intents.get_senders(1, false).contains(self.own) && self.awaits_rejection(context)
        {
            // From T+3δ on, the peers may be voting no on that intent.
            (self.get_fast_acceptance_deadline(context)).is_some_and(|deadline| {
                context.now <= deadline + context.hop_bound && is_relayed(deadline)
            })
        } else {
            context.now <= deadline
                || self.ignores_deadlines(context)
                || !self.has_opposing_echoes(owner)
                || is_relayed(deadline)
        }
    }

    /// Returns the undecided owners whose sets are neither accepted nor refused.
    fn find_unsettled_owners(&self) -> ReplicaMask {
        (self.statements.summary.decided_owners.complement())
            .difference(self.accepted_owners.union(self.refused_owners))
    }

    pub(super) fn refuse_sets(&mut self, context: &mut Context<'_>) {
        let Some(schedule) = self.get_schedule(context) else {
            return;
        };
        for owner in self.find_unsettled_owners().iter() {
            let time = match self.phase {
                _ if self.ignores_deadlines(context) => {
                    let timeout = u64::from(!self.has_stable_quorum) * context.extended_timeout;
                    let start = self.get_start().unwrap_or(schedule.start);
                    let time = match self.get_fast_refusal_time(context, owner) {
                        // The echo of the farthest peer still counts.
                        Some(time) if self.phase == Phase::Degraded => {
                            time.max(start + 2 * context.farthest_bound)
                        }
                        _ => schedule.get_refusal_time(MATCH_QUORUM),
                    };
                    time.max(start + timeout)
                }
                _ if !context.is_due(schedule.get_acceptance_deadline()) => return,
                _ => schedule.get_refusal_time(self.count_equal_echoes(owner)),
            };
            if context.is_due(time) {
                self.refused_owners.insert(owner);
            }
        }
    }

    /// Returns the most replicas that have echoed one set of `owner`.
    pub(super) fn count_equal_echoes(&self, owner: ReplicaId) -> usize {
        let digests = self.iter_echoed_digests(owner);
        let counts = digests.map(|digest| self.find_echoers(owner, Some(digest)).len());
        counts.max().unwrap_or(0)
    }

    pub(super) fn iter_echoed_digests(&self, owner: ReplicaId) -> impl Iterator<Item = Digest> {
        (self.statements.iter_authentic()).filter_map(move |held| match &held.claim {
            Claim::Echo(echo) => echo[owner.index()].get_digest(),
            _ => None,
        })
    }

    /// Returns T+3δ, or T+2δ if too few replicas have echoed a set of `owner` for any to accept it.
    fn get_fast_refusal_time(&self, context: &Context<'_>, owner: ReplicaId) -> Option<Micros> {
        let deadline = self.get_fast_acceptance_deadline(context)?;
        let awaits_relay =
            context.now >= deadline && self.count_equal_echoes(owner) >= MATCH_QUORUM;
        Some(deadline + Micros::from(awaits_relay) * context.hop_bound)
    }

    /// Adds this replica's intents to vote no in ballot 1 to `stated`. A vote needs 5 of them, so without
    /// faulty replicas a wrong δ rarely splits the ballot, which would cost the whole schedule.
    pub(super) fn state_no_intents(&mut self, context: &mut Context<'_>, stated: &mut BallotMasks) {
        for owner in self.find_unsettled_owners().iter() {
            let senders = self.find_no_supporters(owner);
            let has_voted = self.progress[owner.index()].has_voted(1);
            if !has_voted
                && !senders.contains(self.own)
                && (senders.len() >= MATCH_QUORUM || self.may_exclude_early(context, owner))
            {
                (self.progress[owner.index()].intents).record_intent(self.own, 1, false);
                stated.entry(1).or_default()[0].insert(owner);
                self.no_intent_at.get_or_insert(context.now);
            }
        }
    }

    fn may_exclude_early(&self, context: &mut Context<'_>, owner: ReplicaId) -> bool {
        (self.get_last_intent_time(context)).is_some_and(|time| context.now <= time)
            && (self.has_stable_quorum || self.is_notarization_unlikely(context, owner))
            && (self.get_fast_acceptance_deadline(context)).is_some_and(|time| context.is_due(time))
    }

    /// Returns whether 5 replicas support a no in ballot 1, and no relay of the fast phase is still due.
    pub(super) fn is_no_supported(&self, context: &mut Context<'_>, owner: ReplicaId) -> bool {
        self.find_no_supporters(owner).len() >= AGREEMENT_QUORUM
            && (self.phase != Phase::Fast
                || (self.get_fast_refusal_time(context, owner))
                    .is_none_or(|time| context.is_due(time)))
    }

    /// Returns whether 3 other replicas will not echo the set of `owner`. One of them is correct, so a
    /// correct owner's set has no guarantee that its exclusion could break.
    fn is_notarization_unlikely(&self, context: &Context<'_>, owner: ReplicaId) -> bool {
        let silent_peers = context.down_peers.difference(self.echo_senders);
        let replicas = (self.find_echoers(owner, None).union(self.abstainers)).union(silent_peers);
        replicas.difference(ReplicaMask::of(owner)).len() >= MATCH_QUORUM
    }

    /// Returns the replicas that intend to vote no in ballot 1, or have done so.
    fn find_no_supporters(&self, owner: ReplicaId) -> ReplicaMask {
        let intents = &self.progress[owner.index()].intents;
        (intents.get_senders(1, false)).union(self.find_voters(owner, 1, false))
    }

    pub(super) fn relay_notarizations(&mut self, context: &mut Context<'_>) {
        let disputed_owners = self.statements.summary.disputed_owners;
        let mut owners = ReplicaMask::default();
        for owner in self.accepted_owners.intersection(disputed_owners).iter() {
            let relayers = self.progress[owner.index()].intents.get_senders(1, true);
            if !relayers.contains(self.own) && self.has_opposing_echoes(owner) {
                (self.progress[owner.index()].intents).record_intent(self.own, 1, true);
                owners.insert(owner);
            }
        }
        if !owners.is_empty() {
            self.send_statements(ReplicaMask::ALL, context.outbox, |held| {
                matches!(held.claim, Claim::Echo(_))
            });
            let intents = BallotMasks::from([(1, [ReplicaMask::default(), owners])]);
            self.send_intents(ReplicaMask::ALL, intents, context.outbox);
        }
    }
}
