//! The format of `histories.xz`. `scripts/record_histories.py` also compiles this file in the
//! releases that record it.

use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use vumara_authority::{BlockId, DispatcherId, Parameters};
use vumara_execution::{ExecutedBatch, StateMachine};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchHeader, BatchId, BatchVersion, Digest, HashDomain, OwnerStatements, SigningKey,
    SnapshotImage,
};

const RESULT_DOMAIN: HashDomain = HashDomain::new("vumara recorded result");

/// A cluster's initial configuration, and all that a release has executed in it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct History {
    pub seed: u64,
    pub layout_bytes: Vec<u8>,
    pub parameters: Parameters,
    pub train_count: u32,
    pub dispatcher_count: u32,
    pub guest_dispatchers: Vec<DispatcherId>,
    pub controls_switches: bool,
    pub controllers: Vec<(DispatcherId, BlockId)>,
    pub epochs: Vec<Epoch>,
}

/// Starts from a cluster's genesis, or from that of a recovery.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    pub genesis: (BatchId, Vec<u8>),
    pub batches: Vec<RecordedBatch>,
    /// One for each of `batches`. They are kept apart, so that the batches compress well.
    pub digests: Vec<Digests>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecordedBatch {
    pub is_version_5: bool,
    pub tick_count: u64,
    /// Whether logical time steps.
    pub is_aged: bool,
    pub statements: OwnerStatements,
    pub inputs: EncodedInputs,
}

impl RecordedBatch {
    pub fn create_batch(&self, parent: BatchId, version: BatchVersion) -> Batch {
        let header = BatchHeader {
            parent,
            tick: parent.tick + self.tick_count,
            time_ms: 1_800_000_000_000 + 700 * parent.height,
            version,
            aged_height: if self.is_aged { parent.height } else { 0 },
            statements: self.statements.clone(),
        };
        Batch::from_header(header, self.inputs.clone())
    }
}

/// Prefixes of a [`DigestChain`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digests {
    pub replies: [u8; 2],
    pub snapshot: [u8; 2],
}

/// Each digest covers the previous one, so a difference that one prefix misses shows in the next.
#[derive(Default)]
pub struct DigestChain {
    replies: Digest,
    snapshot: Digest,
}

impl DigestChain {
    /// Adds all that a replica signs or tags for `executed`, after which `machine` has `image`.
    pub fn add_results(
        &mut self,
        executed: &ExecutedBatch,
        machine: &StateMachine,
        image: &SnapshotImage,
    ) -> Digests {
        let acknowledgements = (executed.iter_acknowledgements())
            .map(|(_, it)| (it.device, it.sequence, it.outcome, it.session));
        let answers = (executed.iter_answers()).map(|(input, it)| (input.header.device, it));
        let replies = (
            self.replies,
            Vec::from_iter(acknowledgements),
            Vec::from_iter(answers),
            machine.change_log().create_link_answer(),
            machine.chain().published_number(),
        );
        self.replies = hash_value(&replies);
        self.snapshot = hash_value(&(self.snapshot, image.checkpoint));
        Digests {
            replies: [self.replies.0[0], self.replies.0[1]],
            snapshot: [self.snapshot.0[0], self.snapshot.0[1]],
        }
    }
}

fn hash_value(value: &impl BorshSerialize) -> Digest {
    RESULT_DOMAIN.hash_bytes(&borsh::to_vec(value).unwrap())
}

pub fn get_signing_key(key_index: usize) -> Arc<SigningKey> {
    Arc::new(SigningKey::from_seed([key_index as u8 + 1; 32]))
}
