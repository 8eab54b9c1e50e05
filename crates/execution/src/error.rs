//! Why execution stops.

use std::panic::{AssertUnwindSafe, catch_unwind};
use vumara_authority::Violation;
use vumara_protocol::{BatchId, DecodeError};

/// A failure after which the state must be restored from a snapshot.
#[derive(Debug, thiserror::Error)]
pub enum ExecutionError {
    /// A batch of version 1 follows one of a later version.
    #[error("the batch at height={0} has version 1, but the state has a later one")]
    OutdatedBatch(u64),
    /// The implementation panicked.
    #[error("the implementation panicked: {0}")]
    Panic(String),
    /// The safety monitor vetoed a reply or an exported snapshot.
    #[error("the safety monitor vetoed: {0}")]
    Veto(#[from] Violation),
    /// The implementation returned a reply that clients cannot decode.
    #[error("reply byte_count={byte_count} exceeds max_byte_count={max_byte_count}")]
    OversizedReply {
        /// The length of the encoded reply.
        byte_count: usize,
        /// The limit for its type.
        max_byte_count: usize,
    },
    /// The batch does not extend the last executed one.
    #[error("the batch has parent={parent:?}, expected {expected:?}")]
    WrongParent {
        /// The batch's parent.
        parent: Box<BatchId>,
        /// The last executed or restored batch.
        expected: Box<BatchId>,
    },
    /// The batch's inputs cannot be decoded.
    #[error("invalid batch inputs: {0}")]
    InvalidBatch(#[from] DecodeError),
    /// The snapshot is malformed, or does not fit the configuration.
    #[error("invalid replica snapshot: {0}")]
    InvalidSnapshot(String),
    /// An earlier failure left the state undefined.
    #[error("execution failed at height={height}: {reason}")]
    AlreadyFailed {
        /// The height of the earlier failure.
        height: u64,
        /// Its cause.
        reason: String,
    },
}

/// Runs `call`, and converts a panic to an error. The caller discards whatever `call` modified.
pub(crate) fn catch_panic<T>(
    call: impl FnOnce() -> Result<T, ExecutionError>,
) -> Result<T, ExecutionError> {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|payload| {
        let message = (payload.downcast_ref::<String>().map(String::as_str))
            .or(payload.downcast_ref::<&str>().copied())
            .unwrap_or("the panic has no message");
        Err(ExecutionError::Panic(message.into()))
    })
}
