//! Messages between replicas, in their borsh encoding. The link authenticates the sender.

use crate::Micros;
pub use crate::clocks::AgingHeights;
pub use crate::evidence::MAX_STATEMENTS_PER_MESSAGE;
use crate::evidence::RecentStatements;
use crate::live_votes::VoteId;
use crate::statement_codec::{read_statements, write_statements};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::sync::Arc;
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::{
    Answer, Ballot, Batch, BatchId, BatchVersion, Certificate, Checkpoint, CheckpointVote, Digest,
    EquivocationProof, HashDomain, InputHeader, LinkSignature, Outcome, PackedInputs, Priority,
    ReplicaId, ReplicaMask, TickStatement, UpgradeCertificate, UpgradeVote, Vote,
};

/// The version of this encoding. Links refuse a peer that uses another.
pub const PEER_PROTOCOL_VERSION: u16 = 7;

/// In [`Heartbeat::vote_ids`], states that the epoch began under version 1, and that no applied tick
/// has a batch. Unlike a field, it adds nothing to later heartbeats.
pub(crate) const NO_BATCH_VOTE_ID: VoteId = [0; _];

/// Names a statement by a part of its signature.
pub type StatementId = [u8; 16];

/// Returns the low half of the signature's scalar, which depends on the whole statement.
pub fn get_statement_id(statement: &TickStatement) -> StatementId {
    statement.signature.0.as_chunks().0[2]
}

/// A message from one replica to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own set, or one that the recipient asked for.
    Set(Arc<InputSet>),
    /// Statements about one tick: the sender's own, or verified ones that it passes on.
    Statements(
        #[borsh(
            serialize_with = "write_statements",
            deserialize_with = "read_statements"
        )]
        Vec<Arc<TickStatement>>,
    ),
    /// Sent about every [`crate::timing::HEARTBEAT_INTERVAL`], or with every set of longer ticks.
    Heartbeat(Heartbeat),
    /// Asks for a notarized set.
    SetRequest {
        /// The set's tick.
        tick: u64,
        /// The set's owner.
        owner: ReplicaId,
        /// The notarized digest.
        digest: Digest,
    },
    /// Asks for what the sender lacks to decide some overdue ticks.
    Repair(Vec<RepairRequest>),
    /// The sender has synced everything up to the last batch of a period.
    Finalize(Vote),
    /// The sender has synced this snapshot.
    Checkpoint(CheckpointVote),
    /// Proof that a replica is faulty.
    Equivocation(Box<EquivocationProof>),
    /// The response to a heartbeat with a restart nonce.
    StartAnswer {
        /// That nonce.
        nonce: u64,
        /// What the sender received from the starting replica.
        statements: RecentStatements,
        /// How long the sender has known recent heights to be final.
        aging_heights: AgingHeights,
    },
    /// Asks for data that the sender lacks.
    Request(Request),
    /// The response to a `Request`.
    Response(Response),
    /// The sender's [intents](crate::coordination) in a ballot. An owner can be in both masks.
    /// In ballot 1, a yes relays a notarization that the sender has accepted.
    Proposal {
        /// The tick.
        tick: u64,
        /// The ballot.
        ballot: Ballot,
        /// The owners for which it supports a yes. It has sent the evidence.
        yes: ReplicaMask,
        /// The owners for which it supports a no.
        no: ReplicaMask,
    },
    /// From the sender's execution to the recipient's.
    Relay(RelayMessage),
    /// The sender has synced this release's last state.
    UpgradeVote(Box<UpgradeVote>),
    /// The sender is about to start another release.
    UpgradeCertificate(Box<UpgradeCertificate>),
    /// Asks for the notarized sets that some overdue ticks lack, the most urgent first.
    SetRepair(Vec<SetId>),
}

/// Names a notarized set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetId {
    /// The set's tick.
    pub tick: u64,
    /// The set's owner.
    pub owner: ReplicaId,
    /// The notarized digest.
    pub digest: Digest,
}

impl Message {
    /// Returns the queue of a link that the message uses. Heartbeats queue behind sets, so that
    /// their round trip measures what a set takes.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Set(_) | Self::Heartbeat(_) | Self::Repair(_) | Self::Relay(_) => Priority::Set,
            Self::Response(Response::Certificates(_) | Response::Checkpoints(_)) => Priority::Set,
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

/// The inputs that one replica lists in one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InputSet {
    /// The only tick in which the set counts.
    pub tick: u64,
    /// The replica that received the inputs.
    pub owner: ReplicaId,
    /// The owner's wall clock, in Unix time.
    pub wall_clock_ms: u64,
    /// See [`Batch::aged_height`].
    pub aged_height: u64,
    /// Whether the owner has caught up, and so can list a share of the unchanged reports.
    pub takes_share: bool,
    /// The format, with the fields that only it has.
    pub version: SetVersion,
    /// The nonces of the peers that are starting.
    pub restart_nonces: Vec<u64>,
    /// Until the epoch has a batch, the owner's highest stored certificate of version 1.
    pub predecessor: Option<Certificate>,
    /// The inputs.
    pub inputs: PackedInputs,
}

/// The format of an [`InputSet`]. A correct owner creates only the newest, but the ticks that were
/// open at an upgrade are completed with their stored sets, which keep their digests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SetVersion {
    /// Forms batches of [`BatchVersion::V2`].
    V2,
    /// Forms batches of [`BatchVersion::V3`].
    V3,
    /// Forms batches of [`BatchVersion::V4`].
    V4(OwnerStatement),
    /// Forms batches of [`BatchVersion::V5`].
    V5(OwnerStatement),
    /// Forms batches of [`BatchVersion::V6`].
    V6(OwnerStatement),
}

impl Default for SetVersion {
    fn default() -> Self {
        Self::V6(OwnerStatement::default())
    }
}

impl SetVersion {
    /// Returns the lowest version of a batch whose tick includes such a set.
    pub fn to_batch_version(&self) -> BatchVersion {
        match self {
            Self::V2 => BatchVersion::V2,
            Self::V3 => BatchVersion::V3,
            Self::V4(_) => BatchVersion::V4,
            Self::V5(_) => BatchVersion::V5,
            Self::V6(_) => BatchVersion::V6,
        }
    }
}

/// One owner's part of [`vumara_protocol::OwnerStatements`]. Its own encoding is that of version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerStatement {
    /// See [`vumara_protocol::OwnerClocks`].
    pub elapsed_clock_ms: u64,
    /// Whether the ticks that the owner has applied lack recent readings of 5 such clocks.
    pub is_stalled: bool,
    /// If 3 included sets state this, the tick has a batch even without inputs.
    pub requests_batch: bool,
    /// Present from the activation of a change until its link has a certificate.
    pub link_signature: Option<Arc<LinkSignature>>,
    /// The owner's [`crate::Settings::checkpoint_interval_ms`]. It is 0 in version 4.
    #[borsh(skip)]
    pub checkpoint_interval_ms: u16,
    /// Observers that the owner's settings revoke, and its state does not yet. From version 6 on.
    #[borsh(skip)]
    pub revoked_observers: Vec<u16>,
}

/// From version 5 on, a set's flags hold [`OwnerStatement::is_stalled`] in this bit.
const STALL_FLAG: u8 = 1 << 7;
/// The same for [`OwnerStatement::requests_batch`].
const BATCH_REQUEST_FLAG: u8 = 1 << 6;
/// Set if [`OwnerStatement::revoked_observers`] follows the other fields of the statement.
const REVOCATIONS_FLAG: u8 = 1 << 5;

impl BorshSerialize for InputSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version_index = self.version.to_batch_version() as u8 - BatchVersion::V2 as u8;
        let mut flags = u8::from(self.takes_share) | version_index << 1;
        if let SetVersion::V5(statement) | SetVersion::V6(statement) = &self.version {
            flags |= STALL_FLAG * u8::from(statement.is_stalled);
            flags |= BATCH_REQUEST_FLAG * u8::from(statement.requests_batch);
        }
        let revoked_observers = match &self.version {
            SetVersion::V6(statement) => &statement.revoked_observers[..],
            _ => &[],
        };
        flags |= REVOCATIONS_FLAG * u8::from(!revoked_observers.is_empty());
        (
            self.tick,
            self.owner,
            self.wall_clock_ms,
            self.aged_height,
            flags,
        )
            .serialize(writer)?;
        match &self.version {
            SetVersion::V2 | SetVersion::V3 => {}
            SetVersion::V4(statement) => statement.serialize(writer)?,
            SetVersion::V5(it) | SetVersion::V6(it) => (
                it.elapsed_clock_ms,
                it.checkpoint_interval_ms,
                &it.link_signature,
            )
                .serialize(writer)?,
        }
        if !revoked_observers.is_empty() {
            revoked_observers.serialize(writer)?;
        }
        (&self.restart_nonces, &self.predecessor, &self.inputs).serialize(writer)
    }
}

impl BorshDeserialize for InputSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (tick, owner, wall_clock_ms, aged_height) =
            BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        let version_index = (flags & !(STALL_FLAG | BATCH_REQUEST_FLAG | REVOCATIONS_FLAG)) >> 1;
        let has_revocations = flags & REVOCATIONS_FLAG != 0;
        let version = match flags >> 1 {
            0 => SetVersion::V2,
            1 => SetVersion::V3,
            2 => SetVersion::V4(OwnerStatement::deserialize_reader(reader)?),
            _ if matches!((version_index, has_revocations), (3, false) | (4, _)) => {
                let (elapsed_clock_ms, checkpoint_interval_ms, link_signature) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let statement = OwnerStatement {
                    elapsed_clock_ms,
                    is_stalled: flags & STALL_FLAG != 0,
                    requests_batch: flags & BATCH_REQUEST_FLAG != 0,
                    link_signature,
                    checkpoint_interval_ms,
                    revoked_observers: match has_revocations {
                        true => Vec::deserialize_reader(reader)?,
                        false => Vec::new(),
                    },
                };
                match version_index {
                    3 => SetVersion::V5(statement),
                    _ => SetVersion::V6(statement),
                }
            }
            _ => {
                let message = format!("flags={flags} of an input set name no known version");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        let (restart_nonces, predecessor, inputs) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            tick,
            owner,
            wall_clock_ms,
            aged_height,
            takes_share: flags & 1 != 0,
            version,
            restart_nonces,
            predecessor,
            inputs,
        })
    }
}

impl InputSet {
    /// Returns what the owner states about itself, unless the set is of an earlier version.
    pub fn get_statement(&self) -> Option<&OwnerStatement> {
        match &self.version {
            SetVersion::V4(statement) | SetVersion::V5(statement) | SetVersion::V6(statement) => {
                Some(statement)
            }
            _ => None,
        }
    }

    /// Returns the digest that echoes name.
    pub fn compute_digest(&self) -> Digest {
        let mut hasher = HashDomain::INPUT_SET.create_hasher();
        borsh::to_writer(&mut hasher, self).expect("hashing cannot fail");
        hasher.finalize().into()
    }

    /// Returns the stated number of inputs. A malformed set counts as empty.
    pub fn get_input_count(&self) -> usize {
        self.inputs.get_input_count().unwrap_or(0)
    }
}

/// What the sender holds of one tick.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RepairRequest {
    /// The tick.
    pub tick: u64,
    /// The owners whose sets it awaits before it can echo.
    pub unheard_owners: ReplicaMask,
    /// The replicas whose echo or abstention it has received from themselves.
    pub echo_senders: ReplicaMask,
    /// Its verified statements.
    pub held_statements: Vec<StatementId>,
}

/// Shows that the sender is alive, and how far it has come. A faulty one can state anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's monotonic clock.
    pub sent_at: Micros,
    /// The recipient's last `sent_at`, plus the time for which the sender held it. Zero if none.
    pub returned_at: Micros,
    /// The sender's tick clock, in units of 2^-20 ticks.
    pub clock_position: u64,
    /// The tick interval that the sender's latency calls for.
    pub tick_interval_us: u32,
    /// The tick interval at which the sender expects to keep up, or 0 for any.
    pub needed_interval_ms: u8,
    /// The hop bound that the sender's links call for.
    pub hop_bound_us: u32,
    /// The bound by which the sender waits: that one, or the third highest that it knows of.
    pub applied_bound_us: u32,
    /// The sender's last applied tick.
    pub applied_tick: u64,
    /// The last tick that the sender has applied and executed.
    pub executed_tick: u64,
    /// How long ago the sender last had a backlog that should be dropped.
    pub stale_age_us: Option<Micros>,
    /// The lowest height whose batch the sender serves.
    pub retained_height: u64,
    /// The sender's wall clock, in Unix time.
    pub wall_clock_ms: u64,
    /// See [`OwnerStatement::elapsed_clock_ms`].
    pub elapsed_clock_ms: u64,
    /// Present, and new on every start, until the sender has passed the start-up rule.
    pub restart_nonce: Option<u64>,
    /// Whether the sender still needs the recipient's [`Message::StartAnswer`].
    pub awaits_answer: bool,
    /// `(height, result)` of the batches that the sender executed since its last heartbeat.
    pub results: Vec<(u64, u64)>,
    /// The last period ends and the checkpoints for which the sending process votes.
    pub vote_ids: Vec<VoteId>,
    /// No process of the sender has signed more ticks above `applied_tick`. `u16::MAX` if unknown.
    pub signed_tick_lead: u16,
    /// If the recipient awaits them: its next tick, and the included sets of the consecutive ticks
    /// that the sender has applied from there.
    pub decisions: Option<Box<(u64, Vec<VoteId>)>>,
    /// Whether the sender needs `decisions` for the ticks after `applied_tick`.
    pub awaits_decisions: bool,
    /// Unpredictable, and new in every heartbeat.
    pub challenge: u64,
    /// The recipient's last `challenge`, which dates `results`, `vote_ids`, `signed_tick_lead` and `decisions`.
    pub returned_challenge: u64,
}

/// How a replica whose execution lags obtains results from its peers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayMessage {
    /// Asks for the results of `inputs`, now or when the recipient executes them.
    Request {
        /// The newest configuration that the sender has executed.
        configuration_number: u32,
        /// The inputs that devices wait for, the most urgent first.
        inputs: Vec<InputHeader>,
    },
    /// Results that the sender has computed itself.
    Results(Vec<InputResult>),
}

/// Everything that a replica needs to answer an input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputResult {
    /// The input.
    pub input: InputHeader,
    /// What the answer says.
    pub contents: ResultContents,
}

/// An answer without its tag or signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ResultContents {
    /// To a sensor.
    Acknowledgement {
        /// What the session layer did with the input.
        outcome: Outcome,
        /// The sensor's session after the input.
        session: u32,
        /// The height of the batch that executed the input.
        height: u64,
        /// The time of that batch.
        batch_time_ms: u64,
    },
    /// To a train or a dispatcher.
    Answer(Arc<Answer>),
}

impl From<&Acknowledgement> for ResultContents {
    fn from(acknowledgement: &Acknowledgement) -> Self {
        Self::Acknowledgement {
            outcome: acknowledgement.outcome,
            session: acknowledgement.session,
            height: acknowledgement.height,
            batch_time_ms: acknowledgement.batch_time_ms,
        }
    }
}

impl InputResult {
    /// Returns what the session layer did with the input.
    pub fn get_outcome(&self) -> Outcome {
        match &self.contents {
            ResultContents::Acknowledgement { outcome, .. } => *outcome,
            ResultContents::Answer(answer) => answer.outcome,
        }
    }
}

/// A request for data, from a peer or an observer. Every response can be verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The recipient's proofs of finality above `min_height`: its highest, then the lowest ones.
    Certificates {
        /// The highest height that is of no interest.
        min_height: u64,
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
/// If it lacks the snapshot, it answers a request for a chunk with an empty manifest.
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
        /// The finalization of the last of `batches`, unless the message limit comes before one.
        finalization: Option<Certificate>,
    },
    /// The sender's votes. While a key is unpublished, also the others' for its stable checkpoint.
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
