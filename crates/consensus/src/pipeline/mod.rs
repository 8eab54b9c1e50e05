//! From final batches to executed state: the chain, execution, checkpoints and catching up.
//!
//! **Finality.** A replica signs each period's last batch once its disk holds everything before it.
//! Five signatures prove that batch and, by the hash chain, its ancestors, to observers and
//! returning replicas. The batch of every 16th tick gets such a certificate too, for
//! observers, and so that a returning replica fetches large batches from more peers at once.
//!
//! **Checkpoints.** At the first period's end in every 8 s or 4,096 ticks (256 while batch time stands still), after one input per device
//! (at least 500,000), after sets that can fill half of the log's limit, and within 512 ticks of a key proposal, a replica copies its state. Another
//! thread syncs the copy, and then the replica signs its root.
//! Three signatures certify a checkpoint, and five allow pruning the log. A replica whose root
//! differs stops answering, and restores its state. It keeps and serves at most 5 snapshots,
//! also after a restart or a replacement of its key. A new key's link gets its certificate only
//! once that key counts. Until then a returning replica cannot hear its owner. Peers then also
//! serve the stable checkpoint's signatures, and 4 of those with 2 live votes certify it.
//! Certificates of ticks whose keys are unknown can fail repeatedly, so they have their own budget
//! of 500 signatures a second per peer, and cannot displace votes or other certificates.
//!
//! **Bounds.** A replica whose log or batches exceed their [`Limits`] neither signs nor logs a
//! further tick until a checkpoint is stable. It still fetches and signs snapshots, so that happens
//! once 5 correct replicas are connected.
//!
//! **Catching up.** A replica that is behind continues from the newest proven batch, and fetches
//! the gap from all peers at once, verified by digest. It asks the next peer after a round trip and
//! 50 ms, and has at most 2 requests at each. If the gap exceeds a checkpoint interval, or a
//! restore is faster, it fetches the certified snapshot and verifies each 64 KiB chunk. It keeps to
//! that snapshot through pauses of up to 2 s, unless 4 peers lack it, and each peer holds it
//! meanwhile. So a correct peer serves it, whatever the faulty ones send. It spends at most a
//! fifth of the time on optional transfers, and starts at most one a second.

mod catch_up;
pub(crate) mod chain;
#[cfg(test)]
mod checkpoint_choice_tests;
mod checkpoints;
mod execution_tracker;
mod fetcher;
mod results;
#[cfg(test)]
mod return_tests;
pub(crate) mod serving;
pub mod transfer;

use crate::ledger::is_period_end;
use crate::message::Message;
use crate::outbox::{Deferred, Outbox};
use crate::timing::{FIRST_TICK, HEARTBEAT_INTERVAL, WINDOW_TICKS};
use crate::{Action, ExecutionCommand, ExecutionEvent, Limits, LogRecord, Micros, Settings};
use chain::Chain;
use checkpoints::Checkpoints;
pub use checkpoints::MAX_IMAGE_COUNT;
use execution_tracker::ExecutionTracker;
use fetcher::Fetcher;
pub(crate) use results::MAX_RESULTS_PER_HEARTBEAT;
use results::ResultComparison;
use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use transfer::SnapshotTransfer;
use vumara_protocol::{
    BatchId, BatchVersion, CheckpointVote, Identity, InputHeader, InputKind, InputRef,
    KEY_ACTIVATION_TICKS, PeriodSummary, ReplicaId, SnapshotImage,
};

/// The most ticks between two checkpoints.
const MAX_CHECKPOINT_TICKS: u64 = 4_096;
/// The same while batch time stands still, because ticks include under 5 sets. The sets then grow with
/// the unanswered inputs, and this many ticks of the largest ones fit into the log's limit.
const MAX_STALLED_CHECKPOINT_TICKS: u64 = 256;
/// A checkpoint also follows this many inputs, or one per device if that is more. A start replays
/// them in about 0.3 s. See `journal/return-under-load.md`.
const MIN_CHECKPOINT_INPUT_COUNT: u64 = 500_000;
/// Measures the checkpoint interval after batch time has fallen. Settings may differ among replicas.
const NOMINAL_TICK_MS: u64 = 8;
/// After a command that may replace a key, a checkpoint follows the next multiple of this tick. A
/// replica whose execution lags must learn the outcome in time, and can then fetch it.
const KEY_CHECKPOINT_TICKS: u64 = KEY_ACTIVATION_TICKS / 4;

/// Committed or skipped batches that are not yet executed, and may change a replica's key.
#[derive(Debug)]
struct PendingChange {
    /// None of them is from an earlier tick.
    first_tick: u64,
    last_height: u64,
}

#[derive(Debug)]
pub(crate) struct BatchPipeline {
    identity: Identity,
    limits: Limits,
    /// That of the last dispatched batch that states one, and until then this replica's setting.
    checkpoint_interval_ms: u64,
    pub(crate) chain: Chain,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) execution: ExecutionTracker,
    pub(crate) results: ResultComparison,
    fetcher: Fetcher,
    pub(crate) transfer: Option<SnapshotTransfer>,
    pub(crate) transfer_count: u64,
    /// The height of a transferred snapshot that is not yet synced.
    unsaved_height: Option<u64>,
    pub(crate) stable_height: u64,
    /// See [`crate::NodeStatus::snapshot_height`].
    pub(crate) snapshot_height: u64,
    /// See [`crate::Node::set_archived_height`].
    pub(crate) archived_height: u64,
    /// The last dispatched or restored batch that has a snapshot.
    last_checkpoint: BatchId,
    /// The time of the last dispatched or restored end of a period.
    period_time_ms: u64,
    /// In the batches that were dispatched since the last checkpoint.
    dispatched_input_count: u64,
    /// See [`PeriodSummary::set_size_kib`]. It covers the periods that those batches have ended.
    set_byte_count: u64,
    /// Whether the log or the batches exceed their limit, and `last_checkpoint` can become stable.
    pub(crate) must_prune: bool,
    /// Whether a batch that was dispatched since the last checkpoint may replace a key.
    has_key_command: bool,
    /// In the order of their ticks.
    pending_changes: VecDeque<PendingChange>,
    /// No tick up to this one has had a batch. Those of version 1 change no key.
    pub(crate) empty_tick: u64,
    /// The pool has no input of the batches up to this tick, so their headers are not needed.
    pub(crate) unpooled_tick: u64,
    /// The synced snapshots that wait until this replica knows whether its key counts at their ticks.
    unsigned_images: Vec<Arc<SnapshotImage>>,
    is_replying: bool,
    pub(crate) unsent_results: VecDeque<(u64, u64)>,
    /// When to ask peers for their certificates and checkpoint votes again.
    proof_request_at: Micros,
}

impl BatchPipeline {
    pub(crate) fn new(
        identity: Identity,
        settings: &Settings,
        older_snapshots: Vec<Arc<SnapshotImage>>,
        snapshot: Option<Arc<SnapshotImage>>,
        outbox: &mut Outbox,
    ) -> Self {
        let base = (snapshot.as_ref()).map_or(identity.cluster.genesis, |image| image.checkpoint);
        let mut limits = Limits::new(&identity.cluster.roster);
        limits.max_log_bytes = settings.max_log_bytes.unwrap_or(limits.max_log_bytes);
        let mut pipeline = Self {
            limits,
            identity,
            checkpoint_interval_ms: settings.checkpoint_interval_ms,
            chain: Chain::new(base.batch),
            checkpoints: Checkpoints::default(),
            execution: ExecutionTracker::default(),
            results: ResultComparison::default(),
            fetcher: Fetcher::default(),
            transfer: None,
            transfer_count: 0,
            unsaved_height: None,
            stable_height: 0,
            snapshot_height: base.batch.height,
            archived_height: u64::MAX,
            last_checkpoint: BatchId::default(),
            period_time_ms: 0,
            dispatched_input_count: 0,
            set_byte_count: 0,
            must_prune: false,
            has_key_command: false,
            pending_changes: VecDeque::new(),
            empty_tick: FIRST_TICK,
            unpooled_tick: 0,
            unsigned_images: Vec::new(),
            is_replying: false,
            unsent_results: VecDeque::new(),
            proof_request_at: 0,
        };
        for image in older_snapshots {
            pipeline.announce_snapshot(image, outbox);
        }
        if let Some(image) = snapshot {
            pipeline.restore_state(image.clone(), outbox);
            pipeline.announce_snapshot(image, outbox);
        }
        pipeline
    }

    /// Returns whether the disk, once the log is synced, holds everything up to `height`.
    pub(crate) fn is_complete_through(&self, height: u64) -> bool {
        self.chain.get_committed().height >= height
            && self.execution.dispatched.is_some()
            && self.transfer.is_none()
            && self.unsaved_height.is_none()
    }

    /// Returns whether execution is within a window of the newest batch.
    pub(crate) fn is_current(&self) -> bool {
        self.execution.executed.tick + WINDOW_TICKS >= self.chain.get_highest().tick
    }

    /// Returns the highest tick whose keys this replica certainly knows.
    pub(crate) fn get_known_key_tick(&self) -> u64 {
        let first_tick = self.pending_changes.front().map(|change| change.first_tick);
        (first_tick.unwrap_or(self.chain.get_committed().tick)).max(self.empty_tick)
            + KEY_ACTIVATION_TICKS
    }

    /// Returns the tick by which every known key counts, and the replaced one no longer
    /// does for observers. It is 0 if there is no such key.
    pub(crate) fn find_last_key_change_tick(&self) -> u64 {
        let verifier = &self.identity.cluster.verifier;
        let first_ticks = ReplicaId::all().map(|id| *verifier.find_key_ticks(id, u32::MAX).start());
        let last_tick = first_ticks.max().filter(|tick| *tick > 0);
        last_tick.map_or(0, |tick| tick + KEY_ACTIVATION_TICKS)
    }

    /// Returns the highest tick to which the horizon may rise. This replica must know its keys.
    pub(crate) fn get_max_tick(&self) -> u64 {
        match self.must_prune {
            true => 0,
            false => (self.get_known_key_tick()).min(*self.identity.find_key_ticks().end()),
        }
    }

    /// Returns whether the last checkpoint is not yet stable, and any 5 replicas can make it so. A
    /// new key cannot sign one that precedes its first tick.
    fn has_pending_checkpoint(&self) -> bool {
        let key_tick = (self.find_last_key_change_tick()).saturating_sub(KEY_ACTIVATION_TICKS);
        self.last_checkpoint.height > self.stable_height
            && self.last_checkpoint.tick >= key_tick.max(FIRST_TICK)
    }

    /// Commits the next batch, and returns it with the headers of its inputs.
    /// `formed` is a batch whose headers are known, so only its commands would need decoding.
    pub(crate) fn commit_next<'a>(
        &mut self,
        formed: Option<(BatchId, &'a [InputHeader])>,
    ) -> Option<(BatchId, Cow<'a, [InputHeader]>)> {
        let batch = self.chain.commit_next()?;
        self.execution.record_committed(batch.inputs().input_count);
        if let Some((id, headers)) = formed
            && id == batch.id()
            && headers
                .iter()
                .all(|header| header.kind != InputKind::Command)
        {
            return Some((id, headers.into()));
        }
        // The ledger gives every batch with a command the owners' clocks.
        let lacks_commands = batch.version() >= BatchVersion::V5 && batch.owner_clocks().is_none();
        if batch.id().tick <= self.unpooled_tick && lacks_commands {
            return Some((batch.id(), Cow::default()));
        }
        let mut headers = Vec::with_capacity(batch.inputs().input_count as usize);
        let mut may_change_keys = false;
        let visit = |input: InputRef<'_>| {
            headers.push(input.header);
            may_change_keys |= input.header.kind == InputKind::Command
                && self
                    .identity
                    .cluster
                    .verifier
                    .may_replace_key(input.payload);
        };
        if let Err(error) = batch.inputs().visit_inputs(visit) {
            tracing::error!(height = batch.id().height, %error, "a final batch is malformed");
        }
        self.pending_changes
            .extend(may_change_keys.then_some(PendingChange {
                first_tick: batch.id().tick,
                last_height: batch.id().height,
            }));
        Some((batch.id(), headers.into()))
    }

    pub(crate) fn handle_execution_event(
        &mut self,
        now: Micros,
        event: ExecutionEvent,
        outbox: &mut Outbox,
    ) {
        let execution = &mut self.execution;
        match event {
            ExecutionEvent::Restored(batch) => {
                execution.pending_restore_count = execution.pending_restore_count.saturating_sub(1);
                execution.record_restored(now, batch);
            }
            ExecutionEvent::Executed { batch, result } => {
                execution.record_executed(now, batch);
                if let Some(result) = result.filter(|_| execution.is_running()) {
                    if self.unsent_results.len() == MAX_RESULTS_PER_HEARTBEAT {
                        self.unsent_results.pop_front();
                    }
                    self.unsent_results.push_back((batch.height, result));
                    let own = self.identity.replica;
                    self.compare_result(now, own, Micros::MAX, batch.height, result);
                }
            }
            ExecutionEvent::SnapshotSynced(image) => {
                self.snapshot_height = self.snapshot_height.max(image.checkpoint.batch.height);
                self.unsigned_images.push(image);
            }
            ExecutionEvent::Relay(..)
            | ExecutionEvent::LinkSigned(_)
            | ExecutionEvent::RevocationsPending(_)
            | ExecutionEvent::UpgradeScheduled(_) => {}
            ExecutionEvent::Failed { height, reason } => {
                // A failure is reported before the restore that follows it, unless the restore failed.
                let is_restore_failure = execution.pending_restore_count > 0
                    && execution
                        .dispatched
                        .is_some_and(|batch| batch.height == height);
                execution.pending_restore_count -= u32::from(is_restore_failure);
                if execution.pending_restore_count == 0 {
                    execution.raise_alarm(height + u64::from(is_restore_failure), reason);
                }
            }
        }
        let executed_height = self.execution.executed.height;
        self.pending_changes
            .retain(|change| change.last_height > executed_height);
        let known_tick = self.get_known_key_tick();
        for image in std::mem::take(&mut self.unsigned_images) {
            match image.checkpoint.batch.tick <= known_tick {
                true => self.announce_snapshot(image, outbox),
                false => self.unsigned_images.push(image),
            }
        }
    }

    pub(crate) fn compare_result(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        expires_at: Micros,
        height: u64,
        result: u64,
    ) {
        let final_height = self.chain.get_highest().height;
        let outvoted =
            (self.results).add_result(now, replica, expires_at, height, result, final_height);
        if outvoted.contains(self.identity.replica) && height > self.execution.restored_height {
            let reason = format!("the answers at height={height} differ from those of 3 peers");
            self.execution.raise_alarm(height, reason);
        }
    }

    /// Passes committed batches to execution, which answers once it has executed `min_reply_height`.
    pub(crate) fn dispatch_batches(
        &mut self,
        now: Micros,
        min_reply_height: Option<u64>,
        outbox: &mut Outbox,
    ) {
        self.update_replying(min_reply_height, outbox);
        let committed_height = self.chain.get_committed().height;
        while let Some(height) = self
            .execution
            .get_next_height()
            .filter(|height| *height <= committed_height)
            && let Some(batch) = self.chain.get_batch(height).cloned()
        {
            self.execution.record_dispatched(now, batch.id());
            self.dispatched_input_count += u64::from(batch.inputs().input_count);
            let is_checkpoint = self.record_period_end(batch.id(), batch.period_summary());
            outbox.push_command(ExecutionCommand::Execute {
                batch,
                is_checkpoint,
            });
            self.update_replying(min_reply_height, outbox);
        }
        if self
            .execution
            .dispatched
            .is_some_and(|batch| batch.height < committed_height)
        {
            outbox.wake_at(now + HEARTBEAT_INTERVAL / 4);
        }
    }

    /// Commands run in order, so answers begin directly after the batch at `min_reply_height`, however
    /// many later ones are queued.
    fn update_replying(&mut self, min_reply_height: Option<u64>, outbox: &mut Outbox) {
        let height = self.execution.dispatched.map(|batch| batch.height);
        let should_reply =
            self.execution.is_running() && min_reply_height.is_some_and(|it| height >= Some(it));
        if std::mem::replace(&mut self.is_replying, should_reply) != should_reply {
            outbox.push_command(ExecutionCommand::SetReplying(should_reply));
        }
    }

    /// Returns whether a checkpoint follows `batch`. All replicas decide alike, because only batches
    /// count, and a snapshot is always at a checkpoint, or before the first one.
    fn record_period_end(&mut self, batch: BatchId, summary: Option<&PeriodSummary>) -> bool {
        self.has_key_command |=
            (self.pending_changes.iter()).any(|change| change.last_height == batch.height);
        if !is_period_end(batch.tick) {
            return false;
        }
        if let Some(summary) = summary {
            self.set_byte_count += u64::from(summary.set_size_kib) << 10;
            if summary.checkpoint_interval_ms > 0 {
                self.checkpoint_interval_ms = summary.checkpoint_interval_ms.into();
            }
        }
        let get_interval = |batch: BatchId| batch.time_ms / self.checkpoint_interval_ms;
        let (interval, last_interval) = (get_interval(batch), get_interval(self.last_checkpoint));
        let tick_count = batch.tick.saturating_sub(self.last_checkpoint.tick);
        let device_count = self.identity.cluster.roster.device_count();
        let is_stalled =
            std::mem::replace(&mut self.period_time_ms, batch.time_ms) == batch.time_ms;
        // Faulty replicas can move batch time back and forth between the clocks of correct ones.
        let has_interval_ended = interval > last_interval
            || (interval < last_interval
                && tick_count * NOMINAL_TICK_MS >= self.checkpoint_interval_ms);
        // A stalled period states no interval, and a restarted replica does not know the last one.
        let is_checkpoint = (has_interval_ended && !is_stalled)
            || self.set_byte_count >= self.limits.max_log_bytes as u64 / 2
            || tick_count >= MAX_CHECKPOINT_TICKS
            || (is_stalled && tick_count >= MAX_STALLED_CHECKPOINT_TICKS)
            || self.dispatched_input_count >= MIN_CHECKPOINT_INPUT_COUNT.max(device_count.into())
            || (self.has_key_command && batch.tick.is_multiple_of(KEY_CHECKPOINT_TICKS));
        if is_checkpoint {
            self.record_checkpoint(batch);
        }
        is_checkpoint
    }

    fn record_checkpoint(&mut self, batch: BatchId) {
        (self.last_checkpoint, self.period_time_ms) = (batch, batch.time_ms);
        self.dispatched_input_count = 0;
        self.set_byte_count = 0;
        self.has_key_command = false;
    }

    fn restore_state(&mut self, image: Arc<SnapshotImage>, outbox: &mut Outbox) {
        let batch = image.checkpoint.batch;
        self.record_checkpoint(batch);
        self.execution.dispatched = Some(batch);
        self.execution.restored_height = batch.height;
        self.execution.pending_restore_count += 1;
        self.execution.alarm = None;
        outbox.push_command(ExecutionCommand::Restore(image));
    }

    /// Signs a checkpoint. Only a synced snapshot is signed, since 5 signatures allow pruning.
    fn announce_snapshot(&mut self, image: Arc<SnapshotImage>, outbox: &mut Outbox) {
        let height = image.checkpoint.batch.height;
        let is_certified = self.checkpoints.certified == Some(image.checkpoint);
        self.unsaved_height.take_if(|unsaved| *unsaved == height);
        let is_suspect = self.execution.alarm.is_some() || height < self.execution.restored_height;
        let vote = CheckpointVote::sign(&self.identity, image.checkpoint);
        let is_key_expired = image.checkpoint.batch.tick > *self.identity.find_key_ticks().end();
        if (is_certified || !is_suspect) && !is_key_expired {
            let is_verifiable = vote.is_valid(&self.identity.cluster);
            // A transferred snapshot may already have replaced the file of a dropped one.
            if let Some(dropped_height) = self.checkpoints.add_image(image, vote, is_verifiable)
                && self.unsaved_height != Some(dropped_height)
            {
                outbox.push_action(Action::DeleteSnapshot(dropped_height));
            }
            outbox.broadcast(Message::Checkpoint(vote));
        }
    }

    /// Returns this replica's checkpoint votes, without those for ticks at which it had another key.
    pub(crate) fn list_verifiable_votes(&self) -> Vec<CheckpointVote> {
        let mut votes = self.checkpoints.list_own_votes();
        let first_key_tick = *self.identity.find_key_ticks().start();
        votes.retain(|vote| vote.checkpoint.batch.tick >= first_key_tick);
        votes
    }

    /// Prunes below a checkpoint that has become stable, and returns whether it did.
    pub(crate) fn advance_checkpoints(&mut self, now: Micros, outbox: &mut Outbox) -> bool {
        if let Some(height) = self.checkpoints.take_diverged_height() {
            let reason = format!("the snapshot at height={height} differs from the certified one");
            self.execution.raise_alarm(height, reason);
        }
        let stable = self
            .checkpoints
            .find_stable(self.stable_height)
            .filter(|stable| stable.batch.tick >= FIRST_TICK);
        if let Some(stable) = stable {
            // One more interval of batches stays in memory, for peers and observers that lag a little.
            self.chain
                .prune_proven_batches(self.stable_height.min(self.archived_height));
            self.stable_height = stable.batch.height;
            let votes = Vec::from_iter(self.checkpoints.iter_verifiable_votes(&stable).copied());
            self.checkpoints.stable_votes.clone_from(&votes);
            outbox.log_size.prune_through(stable.batch.tick);
            outbox.append_record(stable.batch.tick, LogRecord::CheckpointVotes(votes));
            outbox.defer_until_persisted(Deferred::Prune(stable.batch));
        }
        if self.chain.get_byte_count() > self.limits.max_retained_bytes {
            self.chain.prune_through(self.stable_height);
        }
        self.checkpoints.release_images(now, self.stable_height);
        let is_full = self.chain.get_byte_count() > self.limits.max_retained_bytes
            || outbox.log_size.get_byte_count() > self.limits.max_log_bytes;
        self.must_prune = is_full && self.has_pending_checkpoint();
        stable.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_identities, create_report};
    use crate::timing::PERIOD_TICKS;
    use vumara_protocol::Batch;
    use vumara_protocol::input_codec::EncodedInputs;

    /// Returns the checkpoints of the first 10,000 ticks, as offsets from the first one.
    fn list_checkpoints(get_time_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (identity, settings) = (create_identities().remove(0), Settings::default());
        let outbox = &mut Outbox::new(identity.replica);
        let mut pipeline = BatchPipeline::new(identity, &settings, vec![], None, outbox);
        let is_checkpoint = |offset: &u64| {
            let batch = BatchId {
                tick: FIRST_TICK + offset,
                time_ms: get_time_ms(*offset),
                ..BatchId::default()
            };
            pipeline.record_period_end(batch, None)
        };
        let offsets = (PERIOD_TICKS..10_000).step_by(PERIOD_TICKS as usize);
        offsets.filter(is_checkpoint).collect()
    }

    /// Returns the heights of the checkpoints in 512 batches with `input_count` inputs each, after a
    /// start from the one at `start_height`.
    fn list_checkpoint_heights(input_count: u32, start_height: u64) -> Vec<u64> {
        let (identity, settings) = (create_identities().remove(0), Settings::default());
        let outbox = &mut Outbox::new(identity.replica);
        let start = BatchId {
            height: start_height,
            tick: FIRST_TICK + start_height,
            ..BatchId::default()
        };
        let image = Arc::new(SnapshotImage::new(start, vec![0]));
        let mut pipeline = BatchPipeline::new(identity, &settings, vec![], Some(image), outbox);
        pipeline.handle_execution_event(0, ExecutionEvent::Restored(start), outbox);
        let reports = Vec::from_iter((0..input_count).map(|device| create_report(device, 1)));
        let (inputs, mut heights) = (EncodedInputs::encode(&reports), Vec::new());
        for height in start_height + 1..=512 {
            let (parent, tick) = (pipeline.chain.get_committed(), FIRST_TICK + height);
            let batch = Batch::new(parent, tick, height, Vec::new(), inputs.clone());
            pipeline.chain.add_batch(Arc::new(batch));
            let batch = pipeline.chain.commit_next().unwrap().id();
            pipeline.dispatch_batches(0, None, outbox);
            let executed = ExecutionEvent::Executed {
                batch,
                result: None,
            };
            pipeline.handle_execution_event(0, executed, outbox);
            heights.extend((pipeline.last_checkpoint == batch).then_some(height));
        }
        heights
    }

    #[test]
    fn checkpoints_bound_the_inputs_that_a_start_replays() {
        assert_eq!(list_checkpoint_heights(900, 0), []);
        assert_eq!(list_checkpoint_heights(3_000, 0), [192, 384]);
        assert_eq!(list_checkpoint_heights(3_000, 192), [384]);
    }

    #[test]
    fn checkpoints_continue_while_batch_time_stands_still() {
        assert_eq!(list_checkpoints(|_| 0)[..3], [64, 320, 576]);
        assert_eq!(
            list_checkpoints(|offset| offset / PERIOD_TICKS),
            [64, 4_160, 8_256]
        );
    }

    #[test]
    fn alternating_batch_time_at_most_triples_the_checkpoints() {
        let expected_count = list_checkpoints(|offset| 8 * offset).len();
        let offsets = list_checkpoints(|offset| 8 * offset + offset / PERIOD_TICKS % 2 * 60_000);
        assert_eq!(expected_count, 10);
        assert!(offsets.len() <= 3 * expected_count, "offsets={offsets:?}");
    }

    #[test]
    fn checkpoints_continue_after_batch_time_has_fallen() {
        let offsets = list_checkpoints(|offset| if offset == 64 { 86_400_000 } else { 8 * offset });
        assert_eq!(offsets[..3], [64, 1_088, 2_048]);
    }
}
