//! `flood`: the messages that cost a correct replica the most, at a high rate.

use std::iter::repeat_n;
use std::sync::Arc;

use rand::{Rng, RngExt};
use vumara_consensus::Micros;
use vumara_consensus::message::{
    Heartbeat, InputSet, MAX_STATEMENTS_PER_MESSAGE, Message, RepairRequest, Request, Response,
};
use vumara_consensus::timing::{PERIOD_TICKS, WINDOW_TICKS};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Certificate, Checkpoint, CheckpointVote, Claim, Digest, EquivocationProof,
    MAX_BALLOT, PackedInputs, ReplicaId, ReplicaMask, Signature, Statement, TickStatement, Vote,
};

use super::MILLISECOND;
use super::context::{Behaviour, Context};

/// The rate to each correct replica on real links.
pub const DEFAULT_FLOOD_BYTES_PER_S: u64 = 64 << 20;
const TICK_INTERVAL: Micros = 2 * MILLISECOND;
/// The default changes its variant after this long.
const PHASE_DURATION: Micros = 400 * MILLISECOND;
/// A small message counts as this many bytes, so the default rate is 65,536 of them a second.
const MIN_MESSAGE_BYTES: u64 = 1 << 10;
/// The encoded length of a batch without inputs.
const EMPTY_BATCH_BYTES: usize = 84;
/// The most that a link accepts.
const MAX_BATCHES_PER_MESSAGE: usize = 4_096;

/// What the flood consists of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodFault {
    /// Small messages of every kind, for near and far ticks, that never get their sender ignored.
    FarFuture,
    /// Requests for the largest responses.
    Requests,
    /// Messages of the largest valid size. Those that hold thousands of empty batches are the
    /// costliest to decode, because each batch is hashed.
    Oversized,
    /// Echoes, votes and certificates that are needed now, with invalid signatures.
    InvalidSignatures,
    /// Random bytes.
    Malformed,
}

impl FloodFault {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("far_future", Self::FarFuture),
        ("requests", Self::Requests),
        ("oversized", Self::Oversized),
        ("invalid_signatures", Self::InvalidSignatures),
        ("malformed", Self::Malformed),
    ];
}

pub(super) struct Flood {
    variant: Option<FloodFault>,
    bytes_per_s: u64,
    started_at: Option<Micros>,
    /// The time up to which the rate is used.
    spent_until: Micros,
    /// A signature that decodes, so that rejecting it takes a whole verification.
    signature: Option<Signature>,
}

fn create_batch_id(context: &mut Context<'_>, tick: u64) -> BatchId {
    BatchId {
        tick: tick.next_multiple_of(PERIOD_TICKS),
        height: tick,
        time_ms: u64::MAX,
        digest: Digest(context.random.random()),
    }
}

fn select_correct_replica(context: &mut Context<'_>) -> ReplicaId {
    let victims = (context.knowledge).select_victims(context.random.random_range(0..5), 1);
    (victims.iter().next()).unwrap_or(context.knowledge.identity.replica)
}

/// Returns a tick whose messages a correct replica keeps.
fn select_near_tick(context: &mut Context<'_>) -> u64 {
    (context.knowledge.tick + context.random.random_range(0..2 * WINDOW_TICKS)).saturating_sub(16)
}

/// These votes are kept and compared, but complete no quorum, so `signature` is never verified.
fn create_idle_votes(
    context: &mut Context<'_>,
    tick: u64,
    signature: Signature,
    count: usize,
) -> Message {
    let create_vote = |_| {
        Arc::new(TickStatement {
            tick,
            signer: context.knowledge.identity.replica,
            claim: Claim::Votes {
                ballot: context.random.random_range(16..=MAX_BALLOT),
                yes: ReplicaMask::default(),
                no: ReplicaMask(context.random.random_range(1..=ReplicaMask::ALL.0)),
            },
            signature,
        })
    };
    Message::Statements((0..count).map(create_vote).collect())
}

fn create_set(context: &Context<'_>, tick: u64, byte_count: usize) -> Message {
    Message::Set(Arc::new(InputSet {
        tick,
        owner: context.knowledge.identity.replica,
        wall_clock_ms: u64::MAX,
        aged_height: u64::MAX,
        takes_share: true,
        version: Default::default(),
        restart_nonces: vec![tick],
        predecessor: None,
        inputs: PackedInputs {
            bytes: vec![0; byte_count],
        },
    }))
}

fn create_future_message(context: &mut Context<'_>, signature: Signature) -> Message {
    let identity = &context.knowledge.identity;
    let tick = match context.random.random() {
        true => select_near_tick(context),
        false => context.knowledge.tick + (256 << context.random.random_range(0..50)),
    };
    let batch = create_batch_id(context, tick);
    // Valid signatures are rare, but still exceed what a correct replica verifies for one peer.
    match context.random.random_range(0..64) {
        0 => Message::Finalize(Vote::sign(identity, Statement::Finalize(batch))),
        1 => {
            let checkpoint = Checkpoint {
                batch,
                root: batch.digest,
                byte_count: u64::MAX,
            };
            Message::Checkpoint(CheckpointVote::sign(identity, checkpoint))
        }
        2 => context.knowledge.sign_claim(tick, Claim::Abstain),
        3 => Message::StartAnswer {
            nonce: tick,
            statements: Default::default(),
            aging_heights: [u64::MAX; _],
        },
        4..16 => create_set(context, tick, 0),
        16..32 => Message::Heartbeat(Heartbeat {
            stale_age_us: Some(0),
            sent_at: u64::MAX,
            returned_at: 1,
            clock_position: tick.saturating_mul(1 << 20),
            tick_interval_us: u32::MAX,
            hop_bound_us: u32::MAX,
            applied_tick: tick,
            executed_tick: tick,
            retained_height: 0,
            wall_clock_ms: u64::MAX,
            restart_nonce: Some(tick),
            awaits_answer: true,
            results: (0..48)
                .map(|index| (context.knowledge.final_height + index * 16, tick))
                .collect(),
            ..Heartbeat::default()
        }),
        _ => create_idle_votes(context, tick, signature, 12),
    }
}

fn create_request(context: &mut Context<'_>) -> Message {
    let last_tick = context.knowledge.tick;
    let checkpoint = match context.node.serve_request(&Request::Checkpoints) {
        Response::Checkpoints(votes) => votes.first().map(|vote| vote.checkpoint),
        _ => None,
    };
    Message::Request(match (checkpoint, context.random.random_range(0..7)) {
        (Some(checkpoint), 0) => Request::Chunk {
            root: checkpoint.root,
            index: 0,
        },
        (Some(checkpoint), 1) => Request::Ancestors {
            batch: checkpoint.batch,
            min_height: 0,
        },
        (Some(checkpoint), 2) => Request::Manifest(checkpoint),
        (_, 3) => Request::Certificates { min_height: 0 },
        (_, 4) => Request::Checkpoints,
        (_, 5) => {
            return Message::SetRequest {
                tick: last_tick,
                owner: select_correct_replica(context),
                digest: Digest::default(),
            };
        }
        _ => {
            let create_repair = |tick| RepairRequest {
                tick,
                unheard_owners: ReplicaMask::ALL,
                echo_senders: ReplicaMask::default(),
                held_statements: Vec::new(),
            };
            let ticks = last_tick.saturating_sub(PERIOD_TICKS)..=last_tick;
            return Message::Repair(ticks.map(create_repair).collect());
        }
    })
}

/// Returns a message of the largest valid size, or of about `max_bytes` if that is less.
fn create_large_message(
    context: &mut Context<'_>,
    signature: Signature,
    max_bytes: usize,
) -> Message {
    let (limits, tick) = (context.knowledge.limits, select_near_tick(context));
    match context.random.random_range(0..16) {
        0 => {
            let batch = Batch::new(BatchId::default(), 1, 0, vec![], EncodedInputs::default());
            let batch_count = (max_bytes / EMPTY_BATCH_BYTES).min(MAX_BATCHES_PER_MESSAGE);
            let batches = repeat_n(Arc::new(batch), batch_count).collect();
            Message::Response(Response::Ancestors(batches))
        }
        1 => create_set(context, tick, limits.max_set_bytes.min(max_bytes)),
        _ => create_idle_votes(context, tick, signature, MAX_STATEMENTS_PER_MESSAGE),
    }
}

fn create_forgery(context: &mut Context<'_>, signature: Signature) -> Message {
    let tick = context.knowledge.tick + context.random.random_range(0..4);
    let statement = Statement::Finalize(create_batch_id(context, tick + PERIOD_TICKS));
    let (victim, digest) = (select_correct_replica(context), context.random.random());
    let forge = |signer, claim| TickStatement {
        tick,
        signer,
        claim,
        signature,
    };
    let forge_all = |claim: Claim| {
        let statements = ReplicaId::all().map(|signer| Arc::new(forge(signer, claim.clone())));
        Message::Statements(statements.collect())
    };
    let [absent, present] =
        [None, Some(Digest(digest))].map(|digest| Claim::from_digests([digest; _]));
    match context.random.random_range(0..5) {
        0 => forge_all(absent),
        1 => forge_all(Claim::Votes {
            ballot: 1,
            yes: ReplicaMask::ALL,
            no: ReplicaMask::default(),
        }),
        2 => Message::Equivocation(Box::new(EquivocationProof {
            first: forge(victim, absent),
            second: forge(victim, present),
        })),
        3 => Message::Finalize(Vote {
            statement,
            signer: context.knowledge.identity.replica,
            signature,
        }),
        _ => Message::Response(Response::Certificates(vec![Certificate {
            statement,
            signatures: ReplicaId::all().map(|signer| (signer, signature)).collect(),
        }])),
    }
}

fn create_malformed_bytes(context: &mut Context<'_>) -> Vec<u8> {
    let mut bytes = vec![0; MIN_MESSAGE_BYTES as usize];
    context.random.fill_bytes(&mut bytes);
    bytes
}

impl Flood {
    pub fn new(variant: Option<FloodFault>, bytes_per_s: u64) -> Self {
        Self {
            variant,
            bytes_per_s: bytes_per_s.max(1),
            started_at: None,
            spent_until: 0,
            signature: None,
        }
    }
}

impl Behaviour for Flood {
    fn handle_tick(&mut self, context: &mut Context<'_>) -> Micros {
        let (now, knowledge) = (context.now, context.knowledge);
        let phase = (now - *self.started_at.get_or_insert(now)) / PHASE_DURATION;
        let variant = (self.variant)
            .unwrap_or(FloodFault::VARIANTS[phase as usize % FloodFault::VARIANTS.len()].1);
        let signature = *(self.signature).get_or_insert_with(|| {
            Vote::sign(&knowledge.identity, Statement::Finalize(BatchId::default())).signature
        });
        let correct = knowledge.list_correct();
        self.spent_until = self.spent_until.max(now.saturating_sub(2 * TICK_INTERVAL));
        while self.spent_until < now {
            let mut byte_count = MIN_MESSAGE_BYTES;
            let message = match variant {
                FloodFault::FarFuture => Some(create_future_message(context, signature)),
                FloodFault::Requests => Some(create_request(context)),
                FloodFault::Oversized => {
                    let max_bytes = (self.bytes_per_s / 4).max(MIN_MESSAGE_BYTES) as usize;
                    Some(create_large_message(context, signature, max_bytes))
                }
                FloodFault::InvalidSignatures => Some(create_forgery(context, signature)),
                FloodFault::Malformed => {
                    let bytes = create_malformed_bytes(context);
                    context.send_bytes(correct, bytes);
                    None
                }
            };
            if let Some(message) = message {
                byte_count = byte_count.max(borsh::object_length(&message).unwrap_or(0) as u64);
                context.inject_message(correct, message);
            }
            context.record_effect();
            self.spent_until += (byte_count * 1_000_000).div_ceil(self.bytes_per_s);
        }
        self.spent_until.max(now + TICK_INTERVAL)
    }
}
