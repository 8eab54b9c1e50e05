//! Answers requests for certificates, batches and snapshots.

use super::History;
use crate::message::{Request, Response};
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, CHUNK_BYTES};

/// A response ends with the batch that exceeds this.
const RESPONSE_BYTES: usize = 256 << 10;
pub(crate) const MAX_CERTIFICATES_PER_RESPONSE: usize = 24;
const CERTIFICATE_BYTES: usize = 512;

impl History {
    pub(crate) fn serve_request(&self, request: &Request) -> Response {
        match *request {
            Request::Certificates { min_height } => {
                let mut certificates = (self.chain.get_certificates())
                    .range(min_height.saturating_add(1)..)
                    .map(|(_, certificate)| certificate.clone());
                let highest = certificates.next_back();
                let selected = highest.into_iter().chain(certificates);
                Response::Certificates(selected.take(MAX_CERTIFICATES_PER_RESPONSE).collect())
            }
            Request::Ancestors { batch, min_height } => {
                Response::Ancestors(self.list_ancestors(batch, min_height))
            }
            Request::FinalBatches { first_height } => self.list_final_batches(first_height),
            Request::Checkpoints => Response::Checkpoints(self.checkpoints.list_own_votes()),
            Request::Manifest(checkpoint) => Response::Manifest {
                root: checkpoint.root,
                chunk_digests: (self.checkpoints.find_image(&checkpoint.root))
                    .map_or_else(Vec::new, |image| image.chunk_digests.clone()),
            },
            Request::Chunk { root, index } => Response::Chunk {
                root,
                index,
                bytes: (self.checkpoints.find_image(&root))
                    .and_then(|image| image.bytes.chunks(CHUNK_BYTES).nth(index as usize))
                    .map_or_else(Vec::new, <[u8]>::to_vec),
            },
        }
    }

    fn list_ancestors(&self, mut id: BatchId, min_height: u64) -> Vec<Arc<Batch>> {
        let mut batches = Vec::new();
        let mut byte_count = 0;
        while id.height >= min_height
            && byte_count < RESPONSE_BYTES
            && let Some(batch) = self.chain.find_batch(&id)
        {
            byte_count += batch.byte_count();
            id = batch.parent();
            batches.push(batch.clone());
        }
        batches
    }

    /// The response must end with a batch that has its own finalization, so it may exceed
    /// [`RESPONSE_BYTES`] to reach one, but not the message limit. If it is empty, the follower asks
    /// another replica.
    fn list_final_batches(&self, first_height: u64) -> Response {
        let mut batches = Vec::new();
        let mut byte_count = 0;
        let mut certified = None;
        let heights = first_height..=self.chain.get_committed().height;
        for batch in heights.map_while(|height| self.chain.get_batch(height)) {
            byte_count += batch.byte_count();
            if byte_count + 2 * CERTIFICATE_BYTES > self.limits.max_message_bytes {
                break;
            }
            batches.push(batch.clone());
            if let Some(finalization) = self.chain.get_certificates().get(&batch.id().height) {
                certified = Some((batches.len(), finalization));
            }
            if byte_count >= RESPONSE_BYTES && certified.is_some() {
                break;
            }
        }
        batches.truncate(certified.map_or(0, |(length, _)| length));
        Response::FinalBatches {
            retained_height: self.chain.get_retained_height(),
            batches,
            finalization: certified.map(|(_, finalization)| finalization.clone()),
        }
    }
}
