//! What a replica passes on so that its peers reach the same decisions, and what it asks of them.

use super::{Context, Tick};
use crate::agreement::Decision;
use crate::message::{MAX_STATEMENTS_PER_MESSAGE, Message, RepairRequest, get_statement_id};
use crate::outbox::Outbox;
use vumara_protocol::{Claim, Digest, MAX_FAULTY_COUNT, ReplicaId, ReplicaMask, TickStatement};

impl Tick {
    /// Sends the verified statements that `is_selected` accepts.
    pub(super) fn send_statements(
        &self,
        recipients: ReplicaMask,
        outbox: &mut Outbox,
        is_selected: impl Fn(&TickStatement) -> bool,
    ) {
        let selected = self
            .statements
            .iter_verified()
            .filter(|held| is_selected(held));
        let statements: Vec<_> = selected.cloned().collect();
        for chunk in statements.chunks(MAX_STATEMENTS_PER_MESSAGE) {
            outbox.send_message(recipients, Message::Statements(chunk.to_vec()));
        }
    }

    /// The third round. If at most one correct replica echoed otherwise, the other 4 notarize the
    /// set for everyone, so a relay is needed only once 2 echoes differ.
    pub(super) fn relay_notarizations(&mut self, context: &mut Context<'_>) {
        let mut must_relay = false;
        for owner in ReplicaId::all().filter(|owner| self.statements.is_accepted(*owner)) {
            let digest = self.statements.get_instance(owner).get_notarized();
            let is_different = |held: &TickStatement| {
                held.signer != owner
                    && matches!(&held.claim, Claim::Echo(echo) if echo[owner.index()] != digest)
            };
            let signers: ReplicaMask = (self.statements.iter_authentic())
                .filter(|held| is_different(held))
                .map(|held| held.signer)
                .collect();
            if signers.len() >= MAX_FAULTY_COUNT {
                let is_relayed = &mut self.progress[owner.index()].is_notarization_relayed;
                must_relay |= !std::mem::replace(is_relayed, true);
            }
        }
        if must_relay {
            let is_echo = |held: &TickStatement| matches!(held.claim, Claim::Echo(_));
            self.send_statements(ReplicaMask::ALL, context.outbox, is_echo);
        }
    }

    /// Sends the proof of a decision to each peer whose votes show that it is in another ballot.
    pub(super) fn forward_decisions(&mut self, context: &mut Context<'_>) {
        let mut recipients = ReplicaMask::default();
        for owner in ReplicaId::all() {
            let Some(decision) = self.statements.get_instance(owner).get_decision() else {
                continue;
            };
            let [mut dissenters, mut supporters] = [ReplicaMask::default(); 2];
            for held in self.statements.iter_authentic() {
                if let Claim::Votes { ballot, yes, no } = held.claim {
                    if yes.contains(owner) && decision == Decision::Ballot(ballot) {
                        supporters.insert(held.signer);
                    } else if yes.union(no).contains(owner) {
                        dissenters.insert(held.signer);
                    }
                }
            }
            let informed = &mut self.progress[owner.index()].informed_peers;
            let uninformed = dissenters.difference(supporters).difference(*informed);
            *informed = informed.union(uninformed);
            recipients = recipients.union(uninformed);
        }
        if !recipients.is_empty() {
            self.send_statements(recipients, context.outbox, |_| true);
        }
    }

    /// Returns the digest of the notarized set of `owner`, if that set is needed and not here.
    pub(super) fn find_missing_set(&self, owner: ReplicaId) -> Option<Digest> {
        let instance = self.statements.get_instance(owner);
        (instance.get_notarized()).filter(|digest| {
            instance.get_decision().is_none_or(Decision::is_inclusion)
                && self.sets.find_set(owner, *digest).is_none()
        })
    }

    /// Asks the 2 nearest echoers for a notarized set that has not come from its owner in time. If
    /// the owner is faulty, one of them is correct, and otherwise the set is on its way.
    pub(super) fn request_missing_sets(&mut self, context: &mut Context<'_>) {
        if !self.echo_senders.contains(self.own) {
            return;
        }
        for owner in ReplicaId::all() {
            if let Some(digest) = self.find_missing_set(owner)
                && !std::mem::replace(&mut self.progress[owner.index()].is_set_requested, true)
            {
                let echoers = self
                    .statements
                    .get_instance(owner)
                    .get_echoers(Some(digest));
                let sources = (context.nearest_peers.iter().copied())
                    .filter(|peer| echoers.contains(*peer))
                    .take(MAX_FAULTY_COUNT);
                let request = Message::SetRequest {
                    tick: self.number,
                    owner,
                    digest,
                };
                context.outbox.send_message(sources.collect(), request);
            }
        }
    }

    /// Describes what this replica holds, and asks one of `sources` for each missing set. The
    /// choice rotates with `attempt`.
    pub(crate) fn request_repair(
        &self,
        sources: &[ReplicaId],
        attempt: usize,
        outbox: &mut Outbox,
    ) -> RepairRequest {
        for owner in ReplicaId::all() {
            let index =
                (attempt + self.number as usize % 64 + owner.index()) % sources.len().max(1);
            if let Some((digest, source)) = self.find_missing_set(owner).zip(sources.get(index)) {
                let request = Message::SetRequest {
                    tick: self.number,
                    owner,
                    digest,
                };
                outbox.send_message(ReplicaMask::of(*source), request);
            }
        }
        let awaits_sets = !self.echo_senders.contains(self.own) && self.sets.get_start().is_none();
        RepairRequest {
            tick: self.number,
            unheard_owners: match awaits_sets {
                true => self.sets.get_heard().complement(),
                false => ReplicaMask::default(),
            },
            echo_senders: self.echo_senders,
            held_statements: self.statements.list_verified_ids(),
        }
    }

    /// Sends `peer` what it lacks according to `request`.
    pub(crate) fn serve_repair(
        &self,
        peer: ReplicaId,
        request: &RepairRequest,
        outbox: &mut Outbox,
    ) {
        let recipient = ReplicaMask::of(peer);
        if let Some(set) = self.get_own_set()
            && request.unheard_owners.contains(self.own)
            && self.list_included_sets().is_none()
        {
            outbox.send_message(recipient, Message::Set(set.clone()));
        }
        self.send_statements(recipient, outbox, |held| match held.claim {
            Claim::Abstain => held.signer == self.own && !request.echo_senders.contains(self.own),
            Claim::Echo(_)
                if held.signer == self.own && !request.echo_senders.contains(self.own) =>
            {
                true
            }
            _ => !request.held_statements.contains(&get_statement_id(held)),
        });
    }

    /// Sends `peer` the set of `owner` with `digest`, if it is here.
    pub(crate) fn serve_set(
        &self,
        peer: ReplicaId,
        owner: ReplicaId,
        digest: Digest,
        outbox: &mut Outbox,
    ) {
        if let Some(set) = self.sets.find_set(owner, digest) {
            outbox.send_message(ReplicaMask::of(peer), Message::Set(set.clone()));
        }
    }
}
