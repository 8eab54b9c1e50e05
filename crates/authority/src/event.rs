//! What execution tells the rules besides the devices' payloads.

use crate::{BlockId, DispatcherId, DispatcherSession, Parameters, RestrictionId, TrainId};

/// The sender and the dates of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandHeader {
    /// The sender's session.
    pub session: DispatcherSession,
    /// The command's date, `ts`.
    pub timestamp_ms: u64,
    /// The timestamp that a request with the same reference height has (rule 2.4).
    pub detection_timestamp_ms: u64,
    /// The seconds from the call until the sender had its reference height (rule 24).
    pub wait_s: u8,
    /// What [`Self::label_expiry`] adds.
    pub label_offset_ms: i64,
}

impl CommandHeader {
    /// Returns the header of a command in the first session of `dispatcher`, with `timestamp_ms` for
    /// both timestamps, no wait and no offset.
    pub fn new(dispatcher: DispatcherId, timestamp_ms: u64) -> Self {
        Self {
            session: DispatcherSession {
                dispatcher,
                generation: 0,
                number: 1,
            },
            timestamp_ms,
            detection_timestamp_ms: timestamp_ms,
            wait_s: 0,
            label_offset_ms: 0,
        }
    }

    /// Converts the logical `expires_at_ms` of a proposal to the wall-clock label that replies state.
    pub fn label_expiry(&self, expires_at_ms: u64) -> u64 {
        expires_at_ms.saturating_add_signed(self.label_offset_ms)
    }
}

/// The beginning of an epoch (rule 28).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The new epoch, which is above every earlier one.
    pub epoch: u32,
    /// Whether a batch after the recovered state may have been answered.
    pub may_have_lost_answers: bool,
    /// How long a train of an earlier epoch may move in a block after its sensor has left that epoch.
    pub fence_duration_ms: u64,
}

impl Recovery {
    /// The owner of the restrictions that a recovery imposes.
    pub const OWNER: DispatcherId = DispatcherId(u32::MAX);
    /// The reason of its `StopAll`.
    pub const STOP_REASON: &str = "Recovery";
    /// The reason of each of its `StopBlocks`.
    pub const ON_SIGHT_REASON: &str = "Recovery: held on sight";

    /// Returns the `fence_duration_ms` that covers an earlier epoch with `parameters`.
    pub fn compute_fence_duration_ms(parameters: &Parameters) -> u64 {
        /// Logical time outruns real time by less than this.
        const MAX_LEAD_MS: u64 = 2_000;
        parameters.report_max_age_ms + parameters.removal_wait_ms + MAX_LEAD_MS
    }
}

/// Why the state does not allow a change (rule 27).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum ChangeConflict {
    /// No closure covers `block`, which the change retires.
    BlockNotClosed { block: BlockId },
    /// `block`, which the change retires, has a holder.
    BlockHeld { block: BlockId, holder: TrainId },
    /// The restrictions would exceed [`crate::MAX_INHERITED_BLOCK_COUNT`].
    TooManyInheritedBlocks,
    /// Restriction `id` would exceed [`crate::MAX_STORED_RESTRICTION_BLOCK_COUNT`].
    RestrictionTooLarge { id: RestrictionId },
    /// A dispatcher has more restrictions or proposals than the new parameters allow.
    QuotaExceeded,
}
