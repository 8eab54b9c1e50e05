//! What a driver gives to a `Node`, and what it must do for it.

use crate::message::{InputSet, Message, RelayMessage};
use crate::timing::FIRST_TICK;
use crate::{Micros, UpgradeStart};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_protocol::{
    Batch, BatchId, Certificate, CheckpointVote, LinkSignature, ReplicaId, ReplicaMask,
    ScheduledUpgrade, SnapshotImage, TickStatement, Vote,
};

/// What a replica finds when it starts.
#[derive(Clone, Debug)]
pub struct StartState {
    /// The newest valid snapshot on disk, if there is one. The verifier must know the keys in it.
    pub snapshot: Option<Arc<SnapshotImage>>,
    /// Older valid snapshots on disk, oldest first, which peers may need. The first one and the newest
    /// ones are used, up to [`crate::MAX_IMAGE_COUNT`] with `snapshot`.
    pub older_snapshots: Vec<Arc<SnapshotImage>>,
    /// The write-ahead log, oldest first. A log that replaces a missing or corrupt one must be
    /// created with [`LogRecord::create_history_lost`] as its first record, and that record passed here.
    pub records: Vec<LogRecord>,
    /// Whether the epoch began under version 1, whose batches its first tick must extend. It has no
    /// effect if one of `records` [follows the first period](LogRecord::follows_first_period).
    pub has_version_1_genesis: bool,
    /// The upgrades that begin and end this release.
    pub upgrade: UpgradeStart,
    /// Unpredictable, and new on every start.
    pub restart_nonce: u64,
    /// Unix time, until the first [`crate::Node::set_wall_clock`].
    pub wall_clock_ms: u64,
}

/// What the write-ahead log can vouch for. The last such record replaces all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HorizonRecord {
    /// The replica has signed nothing above this tick.
    pub horizon_tick: u64,
    /// The log may lack its votes up to this tick, so it never signs there.
    pub floor_tick: u64,
    /// The log may lack any of its votes, so it must not resume from the log.
    pub is_history_lost: bool,
    /// The last batch of a period that 5 replicas have synced. Earlier ticks are not needed again.
    pub base: BatchId,
}

/// One record of the write-ahead log. [`crate::encode_log_records`] gives its stored form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// Only from version 1: a vote of this replica.
    Version1Vote(Vote),
    /// A verified certificate.
    Certificate(Certificate),
    /// Only from version 1: a batch that may be final.
    Version1Batch(Arc<Batch>),
    /// Only from version 1: two views, and whether the history is lost.
    Version1Horizon([u64; 2], bool),
    /// The votes that made a checkpoint stable. With them, disaster recovery can trust the
    /// snapshot of a single survivor. A replica does not read them.
    CheckpointVotes(Vec<CheckpointVote>),
    /// See [`HorizonRecord`].
    Horizon(HorizonRecord),
    /// Verified statements about one tick, which include every vote of this replica.
    Statements(Vec<Arc<TickStatement>>),
    /// A notarized set.
    Set(Arc<InputSet>),
    /// A final batch.
    Batch(Arc<Batch>),
    /// This replica has applied the ticks of one period up to this one, and logged their decisions.
    AppliedTick(u64),
}

impl LogRecord {
    /// Returns whether a log with this record continues after the epoch's first batch.
    pub fn follows_first_period(&self) -> bool {
        matches!(self, Self::Horizon(horizon_record) if horizon_record.base.tick >= FIRST_TICK)
    }

    /// Returns the first record of a log that replaces a missing or corrupt one.
    pub fn create_history_lost() -> Self {
        Self::Horizon(HorizonRecord {
            is_history_lost: true,
            ..HorizonRecord::default()
        })
    }
}

/// Work for the driver, which performs the actions in order. None of them blocks.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send `message` to each of `recipients`, which never include this replica. Messages may be
    /// lost, repeated or reordered.
    Send {
        /// The peers to send to.
        recipients: ReplicaMask,
        /// The message.
        message: Message,
    },
    /// Append `record` to the write-ahead log. It may stay buffered until the next `Persist`.
    Append {
        /// The tick that [`Action::Prune`] compares.
        tick: u64,
        /// The record.
        record: LogRecord,
    },
    /// Make all appended records durable, then pass this sequence number, or a later one, to
    /// [`crate::Node::handle_persisted`]. If that fails, the driver must stop.
    Persist(u64),
    /// Pass a command to execution, which handles commands in order.
    Execution(ExecutionCommand),
    /// Pass a command to execution, ahead of the queued [`ExecutionCommand`]s. It may be dropped.
    Relay(RelayCommand),
    /// Write and sync a snapshot that came from peers, replacing one of the same height, then
    /// report [`ExecutionEvent::SnapshotSynced`]. The replica signs no period until then, so it is urgent.
    SaveSnapshot(Arc<SnapshotImage>),
    /// The snapshot after this batch is stable. Log records of lower ticks, and snapshots of
    /// lower heights, may be deleted.
    Prune(BatchId),
    /// Delete the snapshot of this height, before saving any that a later action leads to.
    DeleteSnapshot(u64),
}

/// A command from ordering to execution. At most 64 `Execute` commands are outstanding.
#[derive(Clone, Debug)]
pub enum ExecutionCommand {
    /// Replace the whole state, clear any failure, and report [`ExecutionEvent::Restored`].
    /// Execution has no state before the first such command.
    Restore(Arc<SnapshotImage>),
    /// Execute the next final batch, and report [`ExecutionEvent::Executed`].
    Execute {
        /// The child of the last executed or restored batch.
        batch: Arc<Batch>,
        /// Also snapshot the resulting state, sync it, and report
        /// [`ExecutionEvent::SnapshotSynced`].
        is_checkpoint: bool,
    },
    /// Start or stop sending answers. Execution starts stopped. On a start, it answers the inputs
    /// that arrived and were executed in the meantime.
    SetReplying(bool),
}

impl ExecutionCommand {
    /// Appends the command to those that execution has not begun. A restore replaces the batches
    /// among them, since ordering cannot learn the current keys until it is done.
    pub fn append_to(self, queue: &mut VecDeque<Self>) {
        if matches!(self, Self::Restore(_)) {
            // Answers must not begin without those batches.
            queue.retain(|it| !matches!(it, Self::Execute { .. } | Self::SetReplying(true)));
        }
        queue.push_back(self);
    }
}

/// What execution needs to exchange results with its peers.
#[derive(Clone, Debug)]
pub enum RelayCommand {
    /// 3 peers have executed further, by [`crate::timing::MAX_EXECUTION_LAG`]. Repeated with every
    /// heartbeat while that holds.
    ReportLag,
    /// A peer's message.
    Message {
        /// The peer, which its link has authenticated.
        sender: ReplicaId,
        /// When ordering received the message.
        received_at: Micros,
        /// The message.
        message: RelayMessage,
    },
}

/// A report from execution or from the snapshot writer. The driver need not wake ordering for it.
#[derive(Clone, Debug)]
pub enum ExecutionEvent {
    /// The state is now the one after this batch.
    Restored(BatchId),
    /// A batch was executed.
    Executed {
        /// The batch.
        batch: BatchId,
        /// The first 8 bytes of the Merkle root over all of the batch's signed answers, whether or
        /// not they were sent. `None` if it has none.
        result: Option<u64>,
    },
    /// Send this message to this peer.
    Relay(ReplicaId, RelayMessage),
    /// This replica's signature of the link that awaits its certificate, or `None` once no link
    /// does. Every set repeats it until then.
    LinkSigned(Option<Arc<LinkSignature>>),
    /// The observers that this replica's settings revoke and its state does not, ascending. Its sets
    /// state them until the next such event.
    RevocationsPending(Vec<u16>),
    /// The state has this upgrade. It precedes the report of the batch or the restore that brought it.
    /// Execution takes a checkpoint after its last tick.
    UpgradeScheduled(ScheduledUpgrade),
    /// This snapshot is durable.
    SnapshotSynced(Arc<SnapshotImage>),
    /// The implementation panicked or the safety monitor vetoed. Execution signs nothing, and
    /// ignores `Execute`, until the next `Restore`.
    Failed {
        /// The height of the batch at which it failed.
        height: u64,
        /// The cause, for the operator.
        reason: String,
    },
}
