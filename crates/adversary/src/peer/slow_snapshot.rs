//! Keeps a copy of the snapshot that a replica requests, and sends it true chunks of it slowly, also
//! after the correct replicas have deleted it.

use vumara_consensus::Micros;
use vumara_consensus::message::{Message, Request, Response};
use vumara_consensus::timing::SILENCE_TIMEOUT;
use vumara_protocol::{CHUNK_BYTES, Digest, ReplicaId, ReplicaMask};

use super::context::{Behaviour, Context};

/// A transfer with such pauses never counts as stalled.
const CHUNK_INTERVAL: Micros = SILENCE_TIMEOUT / 2;

struct Transfer {
    victim: ReplicaId,
    root: Digest,
    /// They are sent from the last, because the victim asks correct replicas from the first.
    unsent_chunks: Vec<Response>,
    due_at: Micros,
}

#[derive(Default)]
pub(super) struct SlowSnapshot(Option<Transfer>);

impl Behaviour for SlowSnapshot {
    fn accept_incoming(
        &mut self,
        context: &mut Context<'_>,
        sender: ReplicaId,
        message: &Message,
    ) -> bool {
        if let Message::Request(Request::Manifest(checkpoint)) = message
            && self.0.is_none()
        {
            let root = checkpoint.root;
            let indexes = 0..checkpoint.byte_count.div_ceil(CHUNK_BYTES as u64) as u32;
            let unsent_chunks: Vec<_> = indexes
                .map(|index| context.node.serve_request(&Request::Chunk { root, index }))
                .take_while(|response| matches!(response, Response::Chunk { .. }))
                .collect();
            self.0 = (!unsent_chunks.is_empty()).then_some(Transfer {
                victim: sender,
                root,
                unsent_chunks,
                due_at: 0,
            });
        }
        let Some(transfer) = self.0.as_mut().filter(|it| it.victim == sender) else {
            return true;
        };
        // Each message shows that the victim runs, so no chunk is spent while it is paused.
        if context.now >= transfer.due_at
            && let Some(chunk) = transfer.unsent_chunks.pop()
        {
            transfer.due_at = context.now + CHUNK_INTERVAL;
            context.inject_message(ReplicaMask::of(sender), Message::Response(chunk));
            context.record_effect();
        }
        let is_ignored = matches!(message, Message::Request(Request::Chunk { root, .. }) if *root == transfer.root);
        self.0.take_if(|it| it.unsent_chunks.is_empty());
        !is_ignored
    }
}
