//! Messages between replicas, in their borsh encoding. The link authenticates the sender.

use crate::Micros;
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchId, Certificate, Checkpoint, CheckpointVote, Digest, EquivocationProof, Priority,
    ReplicaId, ReplicaMask, Signature, Statement, Vote,
};

/// The version of this encoding. Links refuse a peer that uses another.
pub const PEER_PROTOCOL_VERSION: u16 = 3;

/// A message from one replica to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's pending inputs, for the leader of the set's view.
    InputSet(Arc<InputSet>),
    /// The leader's batch, as the input sets that determine it.
    Proposal(Arc<Proposal>),
    /// A vote of the sender.
    Vote(VoteMessage),
    /// A certificate that the sender holds.
    Certificate(Certificate),
    /// Proof that a replica is faulty.
    Equivocation(Box<EquivocationProof>),
    /// The sender has synced this snapshot.
    Checkpoint(CheckpointVote),
    /// Sent about every 10 ms.
    Heartbeat(Heartbeat),
    /// The sender is starting, and asks to have its nonce ordered.
    Start {
        /// New on every start.
        nonce: u64,
    },
    /// The response to `Start`.
    StartAnswer(Box<StartAnswer>),
    /// Asks for data that the sender lacks.
    Request(Request),
    /// The response to a `Request`.
    Response(Response),
}

impl Message {
    /// Returns how urgently a link sends this message.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::InputSet(_) | Self::Proposal(_) => Priority::Set,
            Self::Response(Response::Certificates(_) | Response::Ancestors(_)) => Priority::Set,
            Self::Response(_) => Priority::Bulk,
            _ => Priority::Vote,
        }
    }

    /// Returns the number of batches that the encoded message claims to hold. Decoding hashes
    /// each batch, so a receiver limits this first.
    pub fn count_encoded_batches(encoded: &[u8]) -> u32 {
        const RESPONSE_TAG: u8 = 10;
        const ANCESTORS_TAG: u8 = 1;
        const FINAL_BATCHES_TAG: u8 = 2;
        let list = match encoded {
            [RESPONSE_TAG, ANCESTORS_TAG, list @ ..] => list,
            [RESPONSE_TAG, FINAL_BATCHES_TAG, fields @ ..] => {
                fields.get(size_of::<u64>()..).unwrap_or_default()
            }
            _ => &[],
        };
        list.first_chunk().copied().map_or(0, u32::from_le_bytes)
    }
}

/// The part of an input set besides its inputs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetHeader {
    /// The replica that listed the inputs.
    pub signer: ReplicaId,
    /// The signer's wall clock.
    pub clock_ms: u64,
    /// The signer's statement for [`Batch::aged_height`].
    pub aged_height: u64,
    /// The nonces of starting peers, ascending, and at most one per replica.
    pub restart_nonces: Vec<u64>,
    /// Covers the view, `clock_ms`, `aged_height`, `restart_nonces` and the digest of the inputs.
    pub signature: Signature,
}

/// The inputs that one replica has received and that are not yet ordered.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputSet {
    /// The only view in which the set counts.
    pub view: u64,
    /// The signer and the signature.
    pub header: SetHeader,
    /// In ascending slot order, with at most one input per slot.
    pub inputs: EncodedInputs,
}

/// Five to seven input sets, merged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The batch that the sets yield.
    pub batch: BatchId,
    /// The leader's notarize vote for `batch`.
    pub signature: Signature,
    /// The batch that `batch` extends.
    pub parent: BatchId,
    /// In ascending signer order.
    pub sets: Vec<SetHeader>,
    /// Each distinct input once, in voting order.
    pub inputs: EncodedInputs,
    /// Per input, the [`ReplicaMask`] of the sets that list it.
    pub masks: Vec<u8>,
}

impl Proposal {
    /// The leader's notarize vote. Its signature is not verified.
    pub fn leader_vote(&self) -> Vote {
        Vote {
            statement: Statement::Notarize(self.batch),
            signer: ReplicaId::leader_of(self.batch.view),
            signature: self.signature,
        }
    }
}

/// A vote whose signer is the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteMessage {
    /// The signed statement.
    pub statement: Statement,
    /// The sender's signature.
    pub signature: Signature,
    /// With a notarize vote, the leader's signature on the same statement.
    pub leader_signature: Option<Signature>,
    /// The leaders that the sender suspects.
    pub suspected: ReplicaMask,
}

/// Shows that the sender is alive, and how far it has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The leaders that the sender suspects.
    pub suspected: ReplicaMask,
    /// False until the sender has passed the start-up rule, and while it is catching up.
    pub is_voting: bool,
    /// Whether the sender holds its input sets until its execution has caught up.
    pub is_lagging: bool,
    /// Whether the sender recently kept listing an input while some replica was lagging.
    pub has_starved_input: bool,
    /// The sender's highest final view. Unverified: it only prompts a peer to send its finalization.
    pub final_view: u64,
    /// The sender's wall clock.
    pub wall_clock_ms: u64,
    /// The sender's monotonic clock.
    pub sent_at: Micros,
    /// The recipient's last `sent_at`, plus the time for which the sender held it. Zero if none.
    pub echo: Micros,
    /// `(height, result)` of the batches that the sender executed since its last heartbeat.
    pub results: Vec<(u64, u64)>,
}

/// What a peer tells a starting replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartAnswer {
    /// The nonce of the `Start` message.
    pub nonce: u64,
    /// The sender's highest finalization, and the certificate that justifies its view.
    pub certificates: Vec<Certificate>,
    /// The newest vote that the sender holds from the starting replica.
    pub newest_vote: Option<Vote>,
    /// The sender's clock reading.
    pub clock_ms: u64,
}

/// A request for data, from a peer or an observer. Every response can be verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The certificates of `last_view` and of the views just below it, down to `first_view`.
    Certificates {
        /// The lowest view of interest.
        first_view: u64,
        /// The highest view of interest.
        last_view: u64,
    },
    /// The body of `batch` and those of its ancestors, down to `min_height`.
    Ancestors {
        /// The highest batch of interest.
        batch: BatchId,
        /// The lowest height of interest.
        min_height: u64,
    },
    /// Final batches from `first_height` upwards. Observers follow the chain with this.
    FinalBatches {
        /// The height of the first batch.
        first_height: u64,
    },
    /// The recipient's votes for the snapshots that it serves.
    Checkpoints,
    /// The chunk digests of a snapshot.
    Manifest(Checkpoint),
    /// One chunk of a snapshot.
    Chunk {
        /// The snapshot's root.
        root: Digest,
        /// The chunk's index.
        index: u32,
    },
}

/// The response to the [`Request`] of the same name. Empty contents mean that the sender lacks the data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Certificates, in any order.
    Certificates(Vec<Certificate>),
    /// Bodies in descending height, each the parent of the one before it.
    Ancestors(Vec<Arc<Batch>>),
    /// Consecutive final batches in ascending height.
    FinalBatches {
        /// The lowest height that the sender retains.
        retained_height: u64,
        /// The batches.
        batches: Vec<Arc<Batch>>,
        /// The finalization of the last of `batches`.
        finalization: Option<Certificate>,
    },
    /// The sender's votes.
    Checkpoints(Vec<CheckpointVote>),
    /// The digests whose root is `root`.
    Manifest {
        /// The snapshot's root.
        root: Digest,
        /// One digest per chunk.
        chunk_digests: Vec<Digest>,
    },
    /// One chunk.
    Chunk {
        /// The snapshot's root.
        root: Digest,
        /// The chunk's index.
        index: u32,
        /// The chunk.
        bytes: Vec<u8>,
    },
}
