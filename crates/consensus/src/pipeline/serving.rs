//! Answers requests for certificates, batches and snapshots.

use super::BatchPipeline;
use crate::finality::is_interim_tick;
use crate::message::{Request, Response};
use crate::timing::PERIOD_TICKS;
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, CHUNK_BYTES, CheckpointVote};

/// A response ends with the batch that exceeds this.
const RESPONSE_BYTES: usize = 256 << 10;
/// A period of such batches takes 2 responses, one after the other. With its interim certificates, a
/// peer fetches its 4 parts at once.
const LARGE_BATCH_BYTES: usize = 2 * RESPONSE_BYTES / PERIOD_TICKS as usize;
pub(crate) const MAX_CERTIFICATES_PER_RESPONSE: usize = 24;
const CERTIFICATE_BYTES: usize = 512;

impl BatchPipeline {
    pub(crate) fn serve_request(&self, request: &Request) -> Response {
        match *request {
            Request::Certificates { min_height } => {
                let is_large = |height: u64| {
                    let batch = self.chain.get_batch(height);
                    batch.is_some_and(|it| it.byte_count() >= LARGE_BATCH_BYTES)
                };
                let mut certificates = (self.chain.get_certificates())
                    .range(min_height.saturating_add(1)..)
                    .filter(|(height, it)| {
                        !is_interim_tick(it.statement.tick()) || is_large(**height)
                    })
                    .map(|(_, certificate)| certificate.clone());
                let highest = certificates.next_back();
                let selected = highest.into_iter().chain(certificates);
                Response::Certificates(selected.take(MAX_CERTIFICATES_PER_RESPONSE).collect())
            }
            Request::Ancestors { batch, min_height } => {
                Response::Ancestors(self.list_ancestors(batch, min_height))
            }
            Request::FinalBatches { first_height } => self.list_final_batches(first_height),
            Request::Checkpoints => Response::Checkpoints(self.list_checkpoint_votes()),
            Request::Manifest(checkpoint) => Response::Manifest {
                root: checkpoint.root,
                chunk_digests: (self.checkpoints.find_image(&checkpoint.root))
                    .map_or_else(Vec::new, |image| image.chunk_digests.clone()),
            },
            Request::Chunk { root, index } => match self.checkpoints.find_image(&root) {
                Some(image) => Response::Chunk {
                    root,
                    index,
                    bytes: (image.bytes.chunks(CHUNK_BYTES).nth(index as usize))
                        .map_or_else(Vec::new, <[u8]>::to_vec),
                },
                None => Response::Manifest {
                    root,
                    chunk_digests: Vec::new(),
                },
            },
        }
    }

    /// A peer that lacks an unpublished key may reach only 2 holders of the stable checkpoint.
    fn list_checkpoint_votes(&self) -> Vec<CheckpointVote> {
        let mut votes = self.checkpoints.list_own_votes();
        if self.identity.cluster.verifier.has_unpublished_key() {
            let proof = &self.checkpoints.stable_votes;
            votes.retain(|vote| !proof.contains(vote));
            votes.splice(..0, proof.iter().copied());
        }
        votes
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

    /// The response ends with a batch that has its own finalization, and may exceed
    /// [`RESPONSE_BYTES`] to reach one. If the message limit comes first, it has no finalization, and
    /// the follower asks for the rest. If it is empty, the follower asks another replica.
    fn list_final_batches(&self, first_height: u64) -> Response {
        let mut batches = Vec::new();
        let mut byte_count = 0;
        let mut certified = None;
        let committed_height = self.chain.get_committed().height;
        let last_certified = (self.chain.get_certificates().range(..=committed_height)).next_back();
        let heights = first_height..=last_certified.map_or(0, |(height, _)| *height);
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
        batches.truncate(certified.map_or(batches.len(), |(length, _)| length));
        Response::FinalBatches {
            retained_height: self.chain.get_retained_height(),
            batches,
            finalization: certified.map(|(_, finalization)| finalization.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::outbox::Outbox;
    use crate::test_support::create_identities;
    use vumara_protocol::input_codec::EncodedInputs;
    use vumara_protocol::{Certificate, Input, InputHeader, InputKind, Statement};

    #[test]
    fn serves_a_period_above_the_message_limit_in_parts() {
        let (identity, settings) = (create_identities().remove(0), Settings::default());
        let outbox = &mut Outbox::new(identity.replica);
        let mut pipeline = BatchPipeline::new(identity, &settings, vec![], None, outbox);
        let create_request = |device| {
            let header = InputHeader {
                device: vumara_protocol::DeviceId(device),
                kind: InputKind::Request,
                ..Default::default()
            };
            Input::new(header, &[7; 500])
        };
        let inputs = Vec::from_iter((0..400).map(create_request));
        let mut expected: Vec<Arc<Batch>> = Vec::new();
        for tick in 1..=65 {
            let parent = pipeline.chain.get_committed();
            let batch = Batch::new(parent, tick, 0, Vec::new(), EncodedInputs::encode(&inputs));
            pipeline.chain.add_batch(Arc::new(batch));
            expected.extend(pipeline.chain.commit_next());
        }
        expected.pop();
        let certificate = Certificate {
            statement: Statement::Finalize(expected[63].id()),
            signatures: Vec::new(),
        };
        (pipeline.chain).add_certificate(expected[63].id(), certificate.clone());

        let (mut actual, mut finalizations) = (Vec::new(), Vec::new());
        while let response = pipeline.list_final_batches(actual.len() as u64 + 1)
            && borsh::object_length(&response).unwrap() < pipeline.limits.max_message_bytes
            && let Response::FinalBatches {
                batches,
                finalization,
                ..
            } = response
            && !batches.is_empty()
        {
            actual.extend(batches);
            finalizations.push(finalization);
        }
        assert!(actual == expected, "batch_count={}", actual.len());
        assert_eq!(finalizations, [None, None, None, Some(certificate)]);
    }
}
