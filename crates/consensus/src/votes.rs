//! Collects votes into certificates. A signature is verified only once it can complete a quorum.

use crate::message::VoteMessage;
use std::collections::{BTreeMap, BTreeSet};
use vumara_protocol::{
    AGREEMENT_QUORUM, Certificate, Cluster, EquivocationProof, REPLICA_COUNT, ReplicaId,
    ReplicaMask, Signature, SignatureDomain, SignedMessage, Statement, Vote,
};

const KIND_COUNT: usize = 3;
const NOTARIZE_KIND: usize = 0;

fn get_kind(statement: &Statement) -> usize {
    match statement {
        Statement::Notarize(_) => NOTARIZE_KIND,
        Statement::Finalize(_) => 1,
        Statement::Nullify(_) => 2,
    }
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    vote: Vote,
    leader_signature: Option<Signature>,
    is_verified: bool,
}

#[derive(Debug, Default)]
struct ViewVotes {
    /// The first vote of each kind from each replica.
    slots: [[Option<Slot>; REPLICA_COUNT]; KIND_COUNT],
    certificates: [Option<Certificate>; KIND_COUNT],
}

/// Two votes that convict their signer if both signatures are valid, and the peer that sent one.
pub(crate) type Accusation = (ReplicaId, EquivocationProof);

#[derive(Debug, Default)]
pub(crate) struct VoteKeeper {
    views: BTreeMap<u64, Box<ViewVotes>>,
    /// The statements that 5 replicas claim to have signed, by view.
    complete: BTreeSet<(u64, Statement)>,
}

impl VoteKeeper {
    /// Stores `vote`, which came from its signer, and returns any conflict that it reveals.
    pub(crate) fn add_vote(
        &mut self,
        vote: Vote,
        leader_signature: Option<Signature>,
        is_verified: bool,
    ) -> Option<Accusation> {
        let view = vote.statement.view();
        let kind = get_kind(&vote.statement);
        let votes = self.views.entry(view).or_default();
        let earlier = (votes.slots.iter())
            .filter_map(|slots| slots[vote.signer.index()].as_ref())
            .find(|slot| slot.vote.statement.conflicts_with(&vote.statement));
        let conflict = earlier.map(|slot| EquivocationProof {
            first: slot.vote,
            second: vote,
        });
        let slots = &mut votes.slots[kind];
        let slot = slots[vote.signer.index()].get_or_insert(Slot {
            vote,
            leader_signature,
            is_verified,
        });
        slot.is_verified |= is_verified && slot.vote == vote;
        let matching =
            (slots.iter().flatten()).filter(|slot| slot.vote.statement == vote.statement);
        if matching.count() >= AGREEMENT_QUORUM && votes.certificates[kind].is_none() {
            self.complete.insert((view, vote.statement));
        }
        conflict.map(|proof| (vote.signer, proof)).or_else(|| {
            (kind == NOTARIZE_KIND)
                .then(|| take_relayed_conflict(slots, ReplicaId::leader_of(view)))?
        })
    }

    /// Counts the replicas that sent a nullify vote for `view`, verified or not.
    pub(crate) fn count_nullify_votes(&self, view: u64) -> usize {
        let kind = get_kind(&Statement::Nullify(view));
        (self.views.get(&view)).map_or(0, |votes| votes.slots[kind].iter().flatten().count())
    }

    /// Removes and returns the highest statement that may have a quorum.
    pub(crate) fn pop_complete_statement(&mut self) -> Option<Statement> {
        self.complete.pop_last().map(|(_, statement)| statement)
    }

    /// Verifies 5 votes for `statement`. Invalid votes are dropped, and their signers added to `offenders`.
    pub(crate) fn form_certificate(
        &mut self,
        cluster: &Cluster,
        statement: Statement,
        offenders: &mut ReplicaMask,
    ) -> Option<Certificate> {
        let slots = &mut self.views.get_mut(&statement.view())?.slots[get_kind(&statement)];
        let message = cluster.encode_message(SignatureDomain::Vote, &statement);
        let mut chosen: Vec<&Slot> = (slots.iter().flatten())
            .filter(|slot| slot.vote.statement == statement)
            .collect();
        chosen.sort_by_key(|slot| !slot.is_verified);
        let chosen = chosen.get(..AGREEMENT_QUORUM)?;
        let unverified: Vec<_> = (chosen.iter().filter(|slot| !slot.is_verified))
            .map(|slot| SignedMessage {
                signer: slot.vote.signer,
                message: &message,
                signature: &slot.vote.signature,
            })
            .collect();
        if unverified.is_empty() || cluster.verifier.verify_signatures(&unverified) {
            let signatures = chosen
                .iter()
                .map(|slot| (slot.vote.signer, slot.vote.signature));
            return Some(Certificate {
                statement,
                signatures: signatures.collect(),
            });
        }
        for entry in slots.iter_mut() {
            let Some(slot) = entry.as_mut().filter(|slot| !slot.is_verified) else {
                continue;
            };
            slot.is_verified = slot.vote.is_valid(cluster);
            if !slot.is_verified {
                offenders.insert(slot.vote.signer);
                *entry = None;
            }
        }
        self.form_certificate(cluster, statement, offenders)
    }

    pub(crate) fn add_certificate(&mut self, certificate: Certificate) {
        let votes = self.views.entry(certificate.statement.view()).or_default();
        let kind = get_kind(&certificate.statement);
        votes.certificates[kind] = Some(certificate);
    }

    /// Iterates over the certificates of the given views, from the highest view down.
    pub(crate) fn iter_certificates(
        &self,
        first_view: u64,
        last_view: u64,
    ) -> impl Iterator<Item = &Certificate> {
        (self
            .views
            .range(first_view.min(last_view)..=last_view)
            .rev())
        .flat_map(|(_, votes)| votes.certificates.iter().flatten())
    }

    /// Returns the votes of `signer` from `first_view` on, as they were sent.
    pub(crate) fn list_votes(
        &self,
        signer: ReplicaId,
        first_view: u64,
        suspected: ReplicaMask,
    ) -> Vec<VoteMessage> {
        (self.views.range(first_view..))
            .flat_map(|(_, votes)| votes.slots.iter().filter_map(|slots| slots[signer.index()]))
            .map(|slot| VoteMessage {
                statement: slot.vote.statement,
                signature: slot.vote.signature,
                leader_signature: slot.leader_signature,
                suspected,
            })
            .collect()
    }

    /// Removes the votes of `signer` from `first_view` on whose signatures are not verified.
    pub(crate) fn remove_unverified_votes(&mut self, signer: ReplicaId, first_view: u64) {
        for (_, votes) in self.views.range_mut(first_view..) {
            for slots in &mut votes.slots {
                slots[signer.index()].take_if(|slot| !slot.is_verified);
            }
        }
    }

    pub(crate) fn prune_through(&mut self, view: u64) {
        self.views = self.views.split_off(&view.saturating_add(1));
    }
}

/// Finds a voter that relayed the leader's signature on another batch than the leader sent here.
/// Each relayed signature is returned at most once.
fn take_relayed_conflict(
    slots: &mut [Option<Slot>; REPLICA_COUNT],
    leader: ReplicaId,
) -> Option<Accusation> {
    let first = slots[leader.index()]?.vote;
    (slots.iter_mut().flatten())
        .filter(|slot| slot.vote.statement != first.statement)
        .find_map(|slot| {
            let second = Vote {
                statement: slot.vote.statement,
                signer: leader,
                signature: slot.leader_signature.take()?,
            };
            Some((slot.vote.signer, EquivocationProof { first, second }))
        })
}
