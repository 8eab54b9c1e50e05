//! Small changes to the messages of faulty replicas, signed again with their keys.

use crate::deployment::Deployment;
use crate::world::World;
use crate::{Effect, Fault, Random};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::sync::Arc;
use vumara_consensus::MAX_SET_INPUTS;
use vumara_consensus::message::{Heartbeat, InputSet, Message, Request, Response, SetVersion};
use vumara_consensus::participation::RecentStatements;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchId, Certificate, CheckpointVote, Claim, DeviceId, Digest,
    EchoEntry, Identity, Input, InputHeader, InputKind, InputList, PackedInputs, ReplicaId,
    ReplicaMask, Statement, TickStatement, Vote,
};

const MAX_OBSERVED_COUNT: usize = 256;

/// The faulty replicas' keys, and what they have received. Both are shared among them.
pub(crate) struct Mutator {
    identities: Vec<Identity>,
    faulty: ReplicaMask,
    /// Statements, both old and recent.
    observed: Vec<Arc<TickStatement>>,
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
        0 => batch.tick = mutate_number(batch.tick, random),
        1 => batch.height = mutate_number(batch.height, random),
        2 => batch.time_ms = mutate_number(batch.time_ms, random),
        _ => batch.digest.0[0] ^= 1,
    }
    batch
}

fn draw_mask(random: &mut Random) -> ReplicaMask {
    ReplicaMask(random.random::<u8>() & ReplicaMask::ALL.0)
}

fn mutate_claim(claim: &Claim, random: &mut Random) -> Claim {
    match *claim {
        Claim::Echo(_) if random.random_ratio(1, 8) => Claim::Abstain,
        Claim::Echo(mut digests) => {
            for owner in draw_mask(random).iter() {
                digests[owner.index()] = match random.random_range(0..4) {
                    0 => EchoEntry::Set(Digest([1; 32])),
                    1 => EchoEntry::Pending,
                    _ => EchoEntry::Absent,
                };
            }
            Claim::Echo(digests)
        }
        Claim::Votes { ballot, .. } if random.random() => {
            let yes = draw_mask(random);
            let no = yes.complement();
            Claim::Votes { ballot, yes, no }
        }
        _ => {
            let (ballot, yes) = (random.random_range(1..=6), draw_mask(random));
            let no = draw_mask(random).difference(yes);
            Claim::Votes { ballot, yes, no }
        }
    }
}

fn mutate_heartbeat(mut heartbeat: Heartbeat, random: &mut Random) -> Heartbeat {
    match random.random_range(0..10) {
        0 => heartbeat.clock_position = mutate_number(heartbeat.clock_position >> 20, random) << 20,
        1 => heartbeat.tick_interval_us = mutate_number(0, random) as u32,
        2 => {
            heartbeat.hop_bound_us = mutate_number(0, random) as u32;
            heartbeat.applied_bound_us = heartbeat.hop_bound_us;
        }
        3 => heartbeat.applied_tick = mutate_number(heartbeat.applied_tick, random),
        4 => heartbeat.retained_height = mutate_number(heartbeat.retained_height, random),
        5 => heartbeat.returned_at = mutate_number(heartbeat.returned_at, random),
        6 => heartbeat.sent_at = mutate_number(heartbeat.sent_at, random),
        7 => (heartbeat.restart_nonce, heartbeat.awaits_answer) = (Some(random.random()), true),
        8 => heartbeat.stale_age_us = Some(mutate_number(0, random)),
        _ => (heartbeat.results.iter_mut()).for_each(|(_, result)| *result ^= 1),
    }
    heartbeat
}

fn mutate_set(mut set: InputSet, random: &mut Random) -> InputSet {
    match random.random_range(0..9) {
        0 => set.inputs = PackedInputs::default(),
        1 => {
            set.wall_clock_ms = mutate_number(set.wall_clock_ms, random);
            match &mut set.version {
                SetVersion::V6(statement) if set.tick.is_multiple_of(2) => {
                    statement.elapsed_clock_ms = set.wall_clock_ms;
                    statement.is_stalled ^= true;
                }
                version => *version = SetVersion::V2,
            }
        }
        2 => set.aged_height = mutate_number(set.aged_height, random),
        3 => set.tick = mutate_number(set.tick, random),
        4 => set.inputs.bytes.push(random.random()),
        5 => {
            let owner = ReplicaId::all().choose(random);
            (set.tick, set.owner) = (set.tick.saturating_add(2), owner.unwrap_or(set.owner));
        }
        _ => {
            let forged = forge_report(set.tick);
            let mut inputs = set
                .inputs
                .unpack(MAX_SET_INPUTS)
                .unwrap_or_default()
                .to_vec();
            inputs.retain(|input| input.header.slot() != forged.header.slot());
            inputs.push(forged);
            inputs.sort_by_key(|input| input.header.slot());
            let mut list = InputList::default();
            inputs.iter().for_each(|input| list.push(input.into()));
            set.inputs = PackedInputs::pack(list.iter());
        }
    }
    set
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
                    id.tick,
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

/// A `Clear` report that no sensor sent. It depends only on `tick`, so the faulty replicas agree on it.
fn forge_report(tick: u64) -> Input {
    let header = InputHeader {
        device: DeviceId((tick % 8) as u32),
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
            observed: Vec::new(),
            observed_count: 0,
        }
    }

    fn find_identity(&self, replica: ReplicaId) -> Option<&Identity> {
        self.identities
            .iter()
            .find(|identity| identity.replica == replica)
    }

    /// Keeps a sample of the statements that faulty replicas receive. The first half of the
    /// list is never replaced.
    pub(crate) fn observe_message(&mut self, recipient: ReplicaId, message: &Message) {
        const SAMPLING_INTERVAL: usize = 37;
        const KEPT_COUNT: usize = MAX_OBSERVED_COUNT / 2;
        if self.faulty.contains(recipient)
            && let Message::Statements(statements) = message
            && let Some(statement) = statements.last()
        {
            self.observed_count += 1;
            if !self.observed_count.is_multiple_of(SAMPLING_INTERVAL) {
                return;
            }
            if self.observed.len() < MAX_OBSERVED_COUNT {
                self.observed.push(statement.clone());
            } else {
                self.observed[KEPT_COUNT + self.observed_count % KEPT_COUNT] = statement.clone();
            }
        }
    }

    /// An invalid message gets its sender ignored for a while, so most mutants are valid ones.
    fn create_mutant(
        &self,
        identity: &Identity,
        recipient: ReplicaId,
        message: &Message,
        random: &mut Random,
    ) -> Option<Message> {
        let may_be_invalid = random.random_ratio(1, 16);
        Some(match message {
            Message::Set(set) => Message::Set(Arc::new(mutate_set(InputSet::clone(set), random))),
            Message::Statements(_) if random.random_ratio(1, 8) => {
                Message::Statements(vec![self.observed.choose(random)?.clone()])
            }
            Message::Statements(statements) => {
                let genuine = statements.choose(random)?;
                let tick = match random.random_ratio(1, 8) {
                    true => mutate_number(genuine.tick, random),
                    false => genuine.tick,
                };
                let signer = self.identities.choose(random)?;
                let mut mutant =
                    TickStatement::sign(signer, tick, mutate_claim(&genuine.claim, random));
                if may_be_invalid {
                    mutant.signer = ReplicaId::all().choose(random)?;
                }
                Message::Statements(vec![Arc::new(mutant)])
            }
            Message::Finalize(Vote {
                statement: Statement::Finalize(batch),
                ..
            }) => {
                let statement = Statement::Finalize(mutate_batch_id(*batch, random));
                match may_be_invalid {
                    true => Message::Response(Response::Certificates(vec![
                        self.forge_certificate(statement, random),
                    ])),
                    false => Message::Finalize(Vote::sign(identity, statement)),
                }
            }
            Message::Proposal { tick, .. } => Message::Proposal {
                tick: *tick,
                ballot: if may_be_invalid {
                    random.random()
                } else {
                    random.random_range(0..12)
                },
                yes: draw_mask(random),
                no: draw_mask(random),
            },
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
                0 => Message::Request(Request::Certificates {
                    min_height: mutate_number(heartbeat.retained_height, random),
                }),
                _ => Message::Heartbeat(mutate_heartbeat(heartbeat.clone(), random)),
            },
            Message::StartAnswer { nonce, .. } => {
                let statements = self.observed.iter().filter(|held| held.signer == recipient);
                Message::StartAnswer {
                    nonce: *nonce,
                    aging_heights: [u64::MAX; _],
                    statements: RecentStatements {
                        last_vote: statements.clone().choose(random).cloned(),
                        last_echo: statements.clone().choose(random).cloned(),
                        sampled_votes: statements.choose(random).into_iter().cloned().collect(),
                    },
                }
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

    /// Signs `statement` with the faulty keys only, which may repeat or stand for other signers.
    fn forge_certificate(&self, statement: Statement, random: &mut Random) -> Certificate {
        let count = *[self.identities.len(), AGREEMENT_QUORUM]
            .choose(random)
            .unwrap_or(&0);
        let renames_signers = random.random();
        let signers = self.identities.iter().cycle().zip(ReplicaId::all());
        let signatures = signers.take(count).map(|(identity, other)| {
            let signer = if renames_signers {
                other
            } else {
                identity.replica
            };
            (signer, Vote::sign(identity, statement).signature)
        });
        Certificate {
            statement,
            signatures: signatures.collect(),
        }
    }
}
