//! Identifiers, messages, canonical encoding, keys and certificates.
//!
//! This crate knows nothing of track: request and decision payloads are opaque bytes.

mod answer;
mod batch;
mod checkpoint;
mod checkpoint_vote;
mod cluster;
mod columns;
mod digest;
pub mod frame;
mod hash_list;
mod ids;
mod inheritance;
mod input;
mod input_array;
pub mod input_codec;
mod input_list;
mod mac;
mod owner_statements;
mod packed_inputs;
mod packed_payload;
pub mod prefetch;
mod priority;
mod reader;
mod recovery;
mod roster;
mod signature;
mod tick_statement;
mod upgrade;
mod vote;

pub use answer::{
    Answer, AnswerCertificate, AnswerProof, AnswerTree, MAX_MERKLE_PATH_LENGTH, Outcome, RootCache,
};
pub use batch::{AGED_HEIGHT_INTERVAL_MS, Batch, BatchHeader, BatchId, BatchVersion, PERIOD_TICKS};
pub use checkpoint::{CHUNK_BYTES, Checkpoint, SnapshotImage};
pub use checkpoint_vote::CheckpointVote;
pub use cluster::{CertificateError, Cluster, ClusterId, Identity};
pub use digest::{Digest, HashDomain};
pub use hash_list::HashList;
pub use ids::{
    AGREEMENT_QUORUM, DeviceId, MATCH_QUORUM, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId,
    ReplicaMask,
};
pub use inheritance::{Ancestor, Inheritance};
pub use input::{
    HeaderWords, INPUT_HEADER_BYTES, Input, InputError, InputHeader, InputKind, InputRef,
    InputVersion, LayoutTag, MAX_COMMAND_BYTES, MAX_REQUEST_BYTES, REPORT_CHANGED_FLAG,
    REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK, REQUEST_TRAILER_FLAG, encode_continued_session,
    get_layout_tag, is_continuation_nonce,
};
pub use input_array::InputArray;
pub use input_list::{InputList, InputRecord, InputRecords};
pub use mac::{
    Challenge, DeviceKeys, DeviceSecrets, KeyEntry, KeyRange, KeyTable, MacKey, MacTag,
    MasterSecret, SecretId, SecretSource, TAG_BATCH_LENGTH, WrappedKey, WrappingKey,
};
pub use owner_statements::{LinkSignature, OwnerClocks, OwnerStatements, PeriodSummary};
pub use packed_inputs::{PackedInput, PackedInputs, PackedReader};
pub use priority::Priority;
pub use reader::DecodeError;
pub use recovery::{
    MAX_STATEMENT_BYTES, RECOVERY_KEY_COUNT, RECOVERY_QUORUM, RecoveryKeys, RecoveryState,
    RecoveryStatement, SignedStatement, StatementContent, StatementError,
};
pub use roster::{DeviceClass, DeviceRoster};
pub use signature::{
    Ed25519Verifier, KEY_ACTIVATION_TICKS, PublicKey, Signature, SignatureDomain, SignedMessage,
    Signer, SigningKey, Verifier,
};
pub use tick_statement::{Ballot, Claim, EchoEntry, EquivocationProof, MAX_BALLOT, TickStatement};
pub use upgrade::{
    Release, ScheduledUpgrade, TrialStatement, UpgradeCertificate, UpgradeReport, UpgradeStatement,
    UpgradeVote,
};
pub use vote::{Certificate, Statement, Vote};
