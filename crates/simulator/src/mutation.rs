//! Small changes to the messages of faulty replicas, signed again with their keys.

use crate::deployment::Deployment;
use crate::world::World;
use crate::{Effect, Fault, Random};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::sync::Arc;
use vumara_adversary::peer::split_proposal;
use vumara_consensus::Limits;
use vumara_consensus::input_voting::{DecodedSet, MergedSets};
use vumara_consensus::message::{
    Heartbeat, InputSet, Message, Proposal, Request, Response, VoteMessage,
};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchId, Certificate, CheckpointVote, DeviceId, Identity, Input,
    InputHeader, InputKind, ReplicaId, ReplicaMask, Statement, Vote,
};

const MAX_OBSERVED_COUNT: usize = 256;

/// The faulty replicas' keys, and what they have received. Both are shared among them.
pub(crate) struct Mutator {
    identities: Vec<Identity>,
    faulty: ReplicaMask,
    limits: Limits,
    /// Certificates, both old and recent.
    observed: Vec<Certificate>,
    observed_count: usize,
}

impl World {
    /// Returns what `sender` sends to `recipient` instead of `message`, if anything else.
    pub(crate) fn mutate_message(
        &mut self,
        sender: ReplicaId,
        recipient: ReplicaId,
        message: &Message,
    ) -> Option<Message> {
        let identity = self.mutator.find_identity(sender)?;
        let percent = self.faults.find_newest(|fault| match fault {
            Fault::Mutation { percent } => Some(*percent),
            _ => None,
        })?;
        if self.mutator.faulty.contains(recipient) || !self.random.random_ratio(percent, 100) {
            return None;
        }
        let mutant = (self
            .mutator
            .create_mutant(identity, recipient, message, &mut self.random))
        .filter(|mutant| mutant != message)?;
        tracing::trace!(%recipient, ?mutant);
        self.count_effect(Effect::Mutation);
        Some(mutant)
    }
}

/// Returns a neighbour of `value`, or rarely an extreme.
fn mutate_number(value: u64, random: &mut Random) -> u64 {
    match random.random_range(0..12) {
        0 => 0,
        1 => u64::MAX,
        2 => value.saturating_add(1_000_000),
        3..=7 => value.saturating_add(random.random_range(1..=8)),
        _ => value.saturating_sub(random.random_range(1..=8)),
    }
}

fn mutate_batch_id(mut batch: BatchId, random: &mut Random) -> BatchId {
    match random.random_range(0..4) {
        0 => batch.view = mutate_number(batch.view, random),
        1 => batch.height = mutate_number(batch.height, random),
        2 => batch.time_ms = mutate_number(batch.time_ms, random),
        _ => batch.digest.0[0] ^= 1,
    }
    batch
}

fn mutate_statement(statement: Statement, random: &mut Random) -> Statement {
    match (statement, random.random_range(0..3)) {
        (Statement::Nullify(view), _) => Statement::Nullify(mutate_number(view, random)),
        (_, 0) => Statement::Nullify(statement.view()),
        (Statement::Notarize(batch), 1) => Statement::Finalize(batch),
        (Statement::Finalize(batch), 1) => Statement::Notarize(batch),
        (Statement::Notarize(batch), _) => Statement::Notarize(mutate_batch_id(batch, random)),
        (Statement::Finalize(batch), _) => Statement::Finalize(mutate_batch_id(batch, random)),
    }
}

fn mutate_heartbeat(mut heartbeat: Heartbeat, random: &mut Random) -> Heartbeat {
    (heartbeat.is_lagging, heartbeat.has_starved_input) = (true, true);
    match random.random_range(0..5) {
        0 => {
            heartbeat.suspected = ReplicaId::all()
                .choose_multiple(random, 2)
                .into_iter()
                .collect()
        }
        1 => heartbeat.is_voting ^= true,
        2 => heartbeat.final_view = mutate_number(heartbeat.final_view, random),
        3 => (heartbeat.echo, heartbeat.sent_at) = (1, mutate_number(heartbeat.sent_at, random)),
        _ => heartbeat
            .results
            .iter_mut()
            .for_each(|(_, result)| *result ^= 1),
    }
    heartbeat
}

fn mutate_response(mut response: Response, random: &mut Random) -> Response {
    let is_refusal = random.random();
    match &mut response {
        Response::Certificates(certificates) => certificates.clear(),
        Response::Ancestors(batches) if is_refusal => batches.truncate(random.random_range(0..2)),
        Response::Ancestors(batches) => {
            for batch in batches {
                let (id, inputs) = (batch.id(), EncodedInputs::encode(&[]));
                *batch = Arc::new(Batch::new(
                    batch.parent(),
                    id.view,
                    id.time_ms,
                    vec![0],
                    inputs,
                ));
            }
        }
        Response::Manifest { chunk_digests, .. } => {
            chunk_digests.iter_mut().for_each(|digest| digest.0[0] ^= 1)
        }
        Response::Chunk { bytes, .. } if is_refusal => bytes.clear(),
        Response::Chunk { bytes, .. } => bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1),
        _ => {}
    }
    response
}

/// A `Clear` report that no sensor sent. It depends only on `view`, so the faulty replicas agree on it.
fn forge_report(view: u64) -> Input {
    let header = InputHeader {
        device: DeviceId((view % 8) as u32),
        kind: InputKind::Report,
        session: 1,
        sequence: u32::MAX - 1,
        ..InputHeader::default()
    };
    Input::new(header, &[])
}

impl Mutator {
    pub(crate) fn new(deployment: &Deployment, faulty: ReplicaMask) -> Self {
        Self {
            identities: faulty
                .iter()
                .map(|replica| deployment.get_identity(replica))
                .collect(),
            faulty,
            limits: Limits::new(&deployment.cluster.roster),
            observed: Vec::new(),
            observed_count: 0,
        }
    }

    fn find_identity(&self, replica: ReplicaId) -> Option<&Identity> {
        self.identities
            .iter()
            .find(|identity| identity.replica == replica)
    }

    /// Keeps a sample of the certificates that faulty replicas receive. The first half of the
    /// list is never replaced.
    pub(crate) fn observe_message(&mut self, recipient: ReplicaId, message: &Message) {
        const SAMPLING_INTERVAL: usize = 5;
        const KEPT_COUNT: usize = MAX_OBSERVED_COUNT / 2;
        if self.faulty.contains(recipient)
            && let Message::Certificate(certificate) = message
        {
            self.observed_count += 1;
            if !self.observed_count.is_multiple_of(SAMPLING_INTERVAL) {
                return;
            }
            if self.observed.len() < MAX_OBSERVED_COUNT {
                self.observed.push(certificate.clone());
            } else {
                self.observed[KEPT_COUNT + self.observed_count % KEPT_COUNT] = certificate.clone();
            }
        }
    }

    /// An invalid message gets its sender ignored for 1 s, so most mutants are valid ones.
    fn create_mutant(
        &self,
        identity: &Identity,
        recipient: ReplicaId,
        message: &Message,
        random: &mut Random,
    ) -> Option<Message> {
        let may_be_invalid = random.random_ratio(1, 16);
        Some(match message {
            Message::InputSet(set) => {
                Message::InputSet(Arc::new(self.mutate_set(identity, set, random)?.encode()))
            }
            Message::Proposal(proposal) => Message::Proposal(Arc::new(self.mutate_proposal(
                identity,
                proposal,
                may_be_invalid,
                random,
            )?)),
            Message::Vote(vote) => {
                let statement = mutate_statement(vote.statement, random);
                let leader = self.find_identity(ReplicaId::leader_of(statement.view()));
                Message::Vote(VoteMessage {
                    statement: if may_be_invalid {
                        vote.statement
                    } else {
                        statement
                    },
                    signature: Vote::sign(identity, statement).signature,
                    leader_signature: Some(
                        Vote::sign(leader.unwrap_or(identity), statement).signature,
                    ),
                    ..*vote
                })
            }
            Message::Certificate(certificate) if may_be_invalid => {
                Message::Certificate(self.forge_certificate(certificate, random))
            }
            Message::Certificate(_) => Message::Certificate(self.observed.choose(random)?.clone()),
            Message::Checkpoint(vote) => {
                let mut checkpoint = vote.checkpoint;
                match random.random_range(0..3) {
                    0 => checkpoint.root.0[0] ^= 1,
                    1 => checkpoint.byte_count = u64::MAX,
                    _ => checkpoint.batch = mutate_batch_id(checkpoint.batch, random),
                }
                Message::Checkpoint(CheckpointVote::sign(identity, checkpoint))
            }
            Message::Heartbeat(heartbeat) => match random.random_range(0..16) {
                0 => Message::Start {
                    nonce: random.random(),
                },
                1 => Message::Request(Request::Certificates {
                    first_view: mutate_number(heartbeat.final_view, random),
                    last_view: mutate_number(heartbeat.final_view, random),
                }),
                _ => Message::Heartbeat(mutate_heartbeat(heartbeat.clone(), random)),
            },
            Message::StartAnswer(answer) => {
                let mut answer = answer.clone();
                answer.certificates = self.observed.choose_multiple(random, 2).cloned().collect();
                let votes = answer.certificates.iter().flat_map(Certificate::iter_votes);
                answer.newest_vote = votes.filter(|vote| vote.signer == recipient).last();
                Message::StartAnswer(answer)
            }
            Message::Request(Request::Ancestors { batch, min_height }) => {
                Message::Request(Request::Ancestors {
                    batch: mutate_batch_id(*batch, random),
                    min_height: mutate_number(*min_height, random),
                })
            }
            Message::Response(response) => {
                Message::Response(mutate_response(response.clone(), random))
            }
            _ => return None,
        })
    }

    /// Signs another statement with the faulty keys only, repeated or beside others' old signatures.
    fn forge_certificate(&self, genuine: &Certificate, random: &mut Random) -> Certificate {
        let statement = mutate_statement(genuine.statement, random);
        let sign =
            |identity: &Identity| (identity.replica, Vote::sign(identity, statement).signature);
        let mut signatures: Vec<_> = self.identities.iter().map(sign).collect();
        match random.random_range(0..3) {
            0 => {}
            1 => {
                signatures = signatures
                    .into_iter()
                    .cycle()
                    .take(AGREEMENT_QUORUM)
                    .collect()
            }
            _ => signatures.extend(
                genuine
                    .signatures
                    .iter()
                    .filter(|entry| !self.faulty.contains(entry.0)),
            ),
        }
        Certificate {
            statement,
            signatures,
        }
    }

    fn mutate_set(
        &self,
        identity: &Identity,
        set: &InputSet,
        random: &mut Random,
    ) -> Option<DecodedSet> {
        let DecodedSet {
            mut view,
            mut header,
            inputs,
            ..
        } = DecodedSet::decode(&identity.cluster, &self.limits, set).ok()?;
        let mut inputs = inputs.to_vec();
        match random.random_range(0..7) {
            0 => inputs.clear(),
            1 => header.clock_ms = mutate_number(header.clock_ms, random),
            2 => header.restart_nonces = vec![view],
            3 => view = view.saturating_add(7),
            _ => {
                let forged = forge_report(view);
                inputs.retain(|input| input.header.slot() != forged.header.slot());
                inputs.push(forged);
                inputs.sort_by_key(|input| input.header.slot());
            }
        }
        Some(DecodedSet::sign(
            identity,
            view,
            header.clock_ms,
            header.restart_nonces,
            inputs,
        ))
    }

    /// Rebuilds the proposal from other sets or on another parent.
    fn mutate_proposal(
        &self,
        identity: &Identity,
        proposal: &Proposal,
        may_be_invalid: bool,
        random: &mut Random,
    ) -> Option<Proposal> {
        let view = proposal.batch.view;
        let mut sets = Vec::new();
        for set in split_proposal(proposal)? {
            let mutant = self
                .find_identity(set.header.signer)
                .and_then(|signer| self.mutate_set(signer, &set, random));
            sets.push(match mutant.filter(|mutant| mutant.view == view) {
                Some(mutant) => mutant,
                None => DecodedSet::decode(&identity.cluster, &self.limits, &set).ok()?,
            });
        }
        if sets.len() > AGREEMENT_QUORUM || (may_be_invalid && random.random()) {
            sets.remove(random.random_range(0..sets.len()));
        }
        let mut parent = proposal.parent;
        if may_be_invalid {
            parent = match self
                .observed
                .choose(random)
                .map(|certificate| certificate.statement)
            {
                Some(Statement::Notarize(batch)) if random.random() => batch,
                _ => mutate_batch_id(parent, random),
            };
        }
        let merged = MergedSets::merge(&sets.iter().collect::<Vec<_>>());
        Some(merged.create_proposal(identity, parent, view).0)
    }
}
