//! `flood`: the messages that cost a correct replica the most, at a high rate.
//!
//! A malformed frame gets its sender disconnected, which ends the flood for a while. The default
//! therefore sends one only after each long run of well-formed messages.

use std::iter::repeat_n;
use std::sync::Arc;

use rand::{Rng, RngCore};
use vumara_consensus::Micros;
use vumara_consensus::message::{
    Heartbeat, InputSet, Message, Proposal, Request, Response, SetHeader, VoteMessage,
};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Certificate, Digest, EquivocationProof, REPLICA_COUNT, ReplicaId, ReplicaMask,
    Signature, Statement, Vote,
};

use super::MILLISECOND;
use super::context::{Behaviour, Context};

/// The rate to each correct replica on real links.
pub const DEFAULT_FLOOD_BYTES_PER_S: u64 = 64 << 20;
const TICK_INTERVAL: Micros = 2 * MILLISECOND;
/// The default changes its variant after this long.
const PHASE_DURATION: Micros = 400 * MILLISECOND;
/// A small message counts as this many bytes, which keeps the default rate near the frame limit.
const MIN_MESSAGE_BYTES: u64 = 1 << 10;
/// The encoded length of a batch without inputs.
const EMPTY_BATCH_BYTES: usize = 84;
/// The most that a link accepts.
const MAX_BATCHES_PER_MESSAGE: usize = 4_096;

/// What the flood consists of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodFault {
    /// Small messages for future views, false accusations, heartbeats and start-up requests.
    FarFuture,
    /// Requests for the largest responses.
    Requests,
    /// Messages of the largest valid size. Those that hold thousands of empty batches are the
    /// costliest to decode, because each batch is hashed.
    Oversized,
    /// Votes and certificates that are needed now, with invalid signatures.
    InvalidSignatures,
    /// Random bytes, and lengths over the frame limit.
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

fn create_batch_id(context: &mut Context<'_>, view: u64) -> BatchId {
    BatchId {
        view,
        height: view,
        time_ms: u64::MAX,
        digest: Digest(context.random.random()),
    }
}

/// Returns the first view after `view` that `leader` leads.
fn find_led_view(view: u64, leader: ReplicaId) -> u64 {
    (view / REPLICA_COUNT as u64 + 1) * REPLICA_COUNT as u64 + leader.index() as u64
}

fn create_vote(statement: Statement, signature: Signature) -> Message {
    Message::Vote(VoteMessage {
        statement,
        signature,
        leader_signature: Some(signature),
        suspected: Default::default(),
    })
}

fn create_proposal(
    context: &mut Context<'_>,
    distance: u64,
    signature: Signature,
    byte_count: usize,
) -> Message {
    let knowledge = context.knowledge;
    let view = find_led_view(knowledge.view + distance, knowledge.identity.replica);
    Message::Proposal(Arc::new(Proposal {
        batch: create_batch_id(context, view),
        signature,
        parent: BatchId::default(),
        sets: Vec::new(),
        inputs: EncodedInputs {
            input_count: u32::MAX,
            bytes: vec![0; byte_count],
        },
        masks: Vec::new(),
    }))
}

fn create_future_message(context: &mut Context<'_>, signature: Signature) -> Message {
    let distance = 200 << context.random.random_range(0..50);
    let view = context.knowledge.view + distance + context.random.random_range(0..50);
    let batch = create_batch_id(context, view);
    match context.random.random_range(0..6) {
        0 => create_vote(Statement::Notarize(batch), signature),
        1 => create_vote(Statement::Nullify(u64::MAX), signature),
        2 => create_proposal(context, distance, signature, 0),
        3 => Message::Start { nonce: view },
        4 => Message::Heartbeat(Heartbeat {
            wall_clock_ms: u64::MAX,
            suspected: context.knowledge.select_victims(2),
            is_voting: true,
            is_lagging: true,
            has_starved_input: true,
            final_view: 0,
            sent_at: u64::MAX,
            echo: 1,
            results: (0..64)
                .map(|index| (context.knowledge.view + index * 16, view))
                .collect(),
        }),
        _ => {
            let victim = context.knowledge.select_victims(1).iter().next();
            let [first, second] =
                [Statement::Finalize(batch), Statement::Nullify(view)].map(|statement| Vote {
                    statement,
                    signer: victim.unwrap_or(ReplicaId::leader_of(view)),
                    signature,
                });
            Message::Equivocation(Box::new(EquivocationProof { first, second }))
        }
    }
}

fn create_request(context: &mut Context<'_>, final_height: u64) -> Request {
    let checkpoint = match context.node.serve_request(&Request::Checkpoints) {
        Response::Checkpoints(votes) => votes.first().map(|vote| vote.checkpoint),
        _ => None,
    };
    match (checkpoint, context.random.random_range(0..4)) {
        (Some(checkpoint), 0) => Request::Chunk {
            root: checkpoint.root,
            index: 0,
        },
        (Some(checkpoint), 1) => Request::Ancestors {
            batch: checkpoint.batch,
            min_height: 0,
        },
        (_, 2) => Request::Certificates {
            first_view: 0,
            last_view: u64::MAX,
        },
        _ => Request::FinalBatches {
            first_height: final_height.saturating_sub(1_000),
        },
    }
}

/// Sends `byte_count` bytes to each correct replica.
fn send_large_message(context: &mut Context<'_>, signature: Signature, byte_count: usize) {
    let knowledge = context.knowledge;
    let correct = knowledge.list_correct();
    match context.random.random_range(0..8) {
        0 => {
            let proposal = create_proposal(context, 1_000, signature, byte_count);
            context.send_message(correct, proposal);
        }
        1 => {
            for leader in correct.iter() {
                let set = InputSet {
                    view: find_led_view(knowledge.view + 1_000, leader),
                    header: SetHeader {
                        signer: knowledge.identity.replica,
                        clock_ms: 0,
                        aged_height: 0,
                        restart_nonces: vec![0; byte_count / 8],
                        signature,
                    },
                    inputs: EncodedInputs::default(),
                };
                context.send_message(ReplicaMask::of(leader), Message::InputSet(Arc::new(set)));
            }
        }
        kind => {
            let batch = Batch::new(BatchId::default(), 1, 0, vec![], EncodedInputs::default());
            // One message with too many batches ends the link, so most stay within the limit.
            let batch_count = byte_count / EMPTY_BATCH_BYTES;
            let group_length = if kind == 2 {
                batch_count
            } else {
                batch_count.min(MAX_BATCHES_PER_MESSAGE)
            };
            let batches: Vec<_> = repeat_n(Arc::new(batch), group_length).collect();
            for _ in 0..batch_count / group_length {
                context.send_message(
                    correct,
                    Message::Response(Response::Ancestors(batches.clone())),
                );
            }
        }
    }
}

fn create_forgery(context: &mut Context<'_>, signature: Signature) -> Message {
    let view = context.knowledge.view + context.random.random_range(1..8);
    match context.random.random() {
        true => create_vote(Statement::Nullify(view), signature),
        false => Message::Certificate(Certificate {
            statement: Statement::Finalize(create_batch_id(context, view)),
            signatures: ReplicaId::all().map(|signer| (signer, signature)).collect(),
        }),
    }
}

fn create_malformed_bytes(context: &mut Context<'_>) -> Vec<u8> {
    let mut bytes = vec![0; MIN_MESSAGE_BYTES as usize];
    context.random.fill_bytes(&mut bytes);
    let length = match context.random.random() {
        true => bytes.len() - 4,
        false => context.knowledge.limits.max_message_bytes + 1,
    };
    bytes[..4].copy_from_slice(&(length as u32).to_le_bytes());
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
            Vote::sign(&knowledge.identity, Statement::Nullify(0)).signature
        });
        let correct = knowledge.list_correct();
        let final_height = context.node.get_status(now).final_height;
        self.spent_until = self.spent_until.max(now.saturating_sub(2 * TICK_INTERVAL));
        while self.spent_until < now {
            let mut byte_count = MIN_MESSAGE_BYTES;
            match variant {
                FloodFault::FarFuture => {
                    let message = create_future_message(context, signature);
                    context.send_message(correct, message);
                }
                FloodFault::Requests => {
                    let request = create_request(context, final_height);
                    context.send_message(correct, Message::Request(request));
                }
                FloodFault::Oversized => {
                    let max_bytes = knowledge.limits.max_message_bytes as u64 - MIN_MESSAGE_BYTES;
                    byte_count = max_bytes.min(self.bytes_per_s / 4).max(byte_count);
                    send_large_message(context, signature, byte_count as usize);
                }
                FloodFault::InvalidSignatures => {
                    let message = create_forgery(context, signature);
                    context.send_message(correct, message);
                }
                FloodFault::Malformed => {
                    let bytes = create_malformed_bytes(context);
                    context.send_bytes(correct, bytes);
                }
            }
            context.record_effect();
            self.spent_until += (byte_count * 1_000_000).div_ceil(self.bytes_per_s);
        }
        self.spent_until.max(now + TICK_INTERVAL)
    }
}
