//! `lying_state_transfer`: false data and heights for a replica that is catching up.
//!
//! Each lie depends only on the request, so that all colluders tell the same one. It is sent as
//! soon as the request is read, and without the serving budget.

use std::sync::Arc;

use vumara_consensus::Micros;
use vumara_consensus::message::{Message, Request, Response};
use vumara_consensus::timing::FETCH_TIMEOUT;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, CHUNK_BYTES, Certificate, Checkpoint, CheckpointVote, Digest, ReplicaId, ReplicaMask,
};

use super::MILLISECOND;
use super::context::{Behaviour, Context};

/// Just within the delay after which the data is requested elsewhere.
const RESPONSE_DELAY: Micros = FETCH_TIMEOUT - 5 * MILLISECOND;
const FALSE_HEIGHT_OFFSET: u64 = 1 << 30;

/// What is wrong with a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// True, but late and with a single batch. The liar is never caught, so it is asked again.
    Throttled,
    /// Some bits differ.
    Altered,
    /// True data of an earlier index or height.
    Stale,
    /// As large as a message can be.
    Oversized,
}

impl Lie {
    /// The variants by name.
    pub const VARIANTS: &[(&str, Self)] = &[
        ("throttled", Self::Throttled),
        ("altered", Self::Altered),
        ("stale", Self::Stale),
        ("oversized", Self::Oversized),
    ];
}

pub(super) struct LyingStateTransfer {
    variant: Option<Lie>,
    /// The replicas that are not voting.
    starting: ReplicaMask,
    /// The first certificates that the node served, which it may since have pruned.
    old_certificates: Vec<Certificate>,
}

impl LyingStateTransfer {
    pub fn new(variant: Option<Lie>) -> Self {
        Self {
            variant,
            starting: ReplicaMask::default(),
            old_certificates: Vec::new(),
        }
    }

    /// The default serves a true manifest, because a false one would end its part in the transfer.
    fn select_lie(&self, request: &Request) -> Lie {
        let index = match request {
            Request::Chunk { index, .. } => u64::from(index / 16),
            Request::Ancestors { batch, .. } => batch.height,
            Request::Certificates { min_height } => *min_height,
            _ => 0,
        };
        (self.variant).unwrap_or(Lie::VARIANTS[index as usize % Lie::VARIANTS.len()].1)
    }
}

fn alter_batch(batch: &Batch, bytes: Vec<u8>) -> Arc<Batch> {
    let inputs = EncodedInputs {
        input_count: batch.inputs().input_count,
        bytes,
    };
    let (parent, id) = (batch.parent(), batch.id());
    Arc::new(Batch::new(parent, id.tick, id.time_ms + 1, vec![], inputs))
}

fn falsify_response(context: &Context<'_>, request: &Request, lie: Lie) -> Response {
    let max_bytes = context.knowledge.limits.max_message_bytes - CHUNK_BYTES;
    let mut response = context.node.serve_request(request);
    match (&mut response, lie) {
        (Response::Ancestors(batches), Lie::Throttled) => batches.truncate(1),
        (_, Lie::Throttled) => {}
        (Response::Ancestors(batches), Lie::Stale) => drop(batches.drain(..batches.len().min(1))),
        (Response::Ancestors(batches), Lie::Altered) => {
            for batch in batches {
                *batch = alter_batch(batch, batch.inputs().bytes.clone());
            }
        }
        (Response::Ancestors(batches), Lie::Oversized) => {
            batches.truncate(1);
            for batch in batches {
                *batch = alter_batch(batch, vec![0; max_bytes]);
            }
        }
        (Response::Chunk { bytes, .. }, Lie::Altered) => {
            bytes.iter_mut().for_each(|byte| *byte ^= 1)
        }
        (Response::Chunk { bytes, .. }, Lie::Oversized) => bytes.resize(max_bytes, 0),
        (Response::Chunk { root, index, bytes }, Lie::Stale) => {
            let (root, index) = (*root, index.saturating_sub(1));
            if let Response::Chunk { bytes: earlier, .. } =
                context.node.serve_request(&Request::Chunk { root, index })
            {
                *bytes = earlier;
            }
        }
        (Response::Manifest { chunk_digests, .. }, Lie::Oversized) => {
            chunk_digests.resize(max_bytes / size_of::<Digest>(), Digest::default());
        }
        (Response::Manifest { chunk_digests, .. }, _) => {
            chunk_digests.iter_mut().for_each(|digest| digest.0[0] ^= 1);
        }
        (Response::Certificates(certificates), Lie::Stale) => {
            drop(certificates.drain(..certificates.len().min(1)));
            certificates.truncate(1);
        }
        (Response::Certificates(certificates), _) => {
            for certificate in certificates {
                certificate.signatures.reverse();
                certificate.signatures.pop();
            }
        }
        (Response::FinalBatches { .. } | Response::Checkpoints(_), _) => {}
    }
    response
}

fn falsify_checkpoint(mut checkpoint: Checkpoint) -> Checkpoint {
    checkpoint.batch.tick += FALSE_HEIGHT_OFFSET;
    checkpoint.batch.height += FALSE_HEIGHT_OFFSET;
    checkpoint.byte_count = u64::MAX;
    checkpoint.root.0[0] ^= 1;
    checkpoint
}

impl Behaviour for LyingStateTransfer {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        match message {
            Message::Heartbeat(heartbeat) if heartbeat.restart_nonce.is_some() => {
                self.starting.insert(sender);
                if !self.old_certificates.is_empty() {
                    let response = Response::Certificates(self.old_certificates.clone());
                    context.send_message(ReplicaMask::of(sender), Message::Response(response));
                    context.record_effect();
                }
            }
            Message::Heartbeat(_) => {
                self.starting.remove(sender);
                if self.old_certificates.is_empty()
                    && let Response::Certificates(certificates) =
                        (context.node).serve_request(&Request::Certificates { min_height: 0 })
                {
                    self.old_certificates = certificates;
                }
            }
            Message::Request(request) if context.knowledge.list_correct().contains(sender) => {
                let lie = self.select_lie(request);
                let delay = RESPONSE_DELAY * Micros::from(lie == Lie::Throttled);
                let response = Message::Response(falsify_response(context, request, lie));
                context.record_effect();
                context.send_message_at(context.now + delay, ReplicaMask::of(sender), response);
                return false;
            }
            _ => {}
        }
        true
    }

    fn intercept_outgoing(
        &mut self,
        context: &mut Context<'_>,
        mut recipients: ReplicaMask,
        mut message: Message,
    ) {
        let deceived = recipients.intersection(self.starting);
        match &mut message {
            Message::Checkpoint(vote) if !deceived.is_empty() => {
                let checkpoint = falsify_checkpoint(vote.checkpoint);
                let false_vote = CheckpointVote::sign(&context.knowledge.identity, checkpoint);
                context.send_message(deceived, Message::Checkpoint(false_vote));
                recipients = recipients.difference(deceived);
                context.record_effect();
            }
            // This hides the evidence of an old disk.
            Message::StartAnswer {
                statements,
                aging_heights,
                ..
            } => {
                *aging_heights = [u64::MAX; _];
                statements.last_vote = None;
                statements.sampled_votes.clear();
                context.record_effect();
            }
            // A starting replica is told that it has caught up, and the others that they lag.
            Message::Heartbeat(heartbeat) => {
                heartbeat.applied_tick = match deceived.is_empty() {
                    true => heartbeat.applied_tick + FALSE_HEIGHT_OFFSET,
                    false => 0,
                };
                heartbeat.retained_height = 0;
                context.record_effect();
            }
            _ => {}
        }
        context.send_message(recipients, message);
    }
}
