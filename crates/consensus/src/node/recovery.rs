//! From final batches to executed state: log replay, start-up, execution, checkpoints and state transfer.

use super::Node;
use super::voting::EXECUTION_POLL_INTERVAL;
use crate::execution_tracker::Alarm;
use crate::message::{Message, Request};
use crate::results::MAX_RESULTS_PER_HEARTBEAT;
use crate::transfer::SnapshotTransfer;
use crate::{Action, ExecutionCommand, ExecutionEvent, Horizon, LogRecord, MILLISECOND, Micros};
use std::sync::Arc;
use vumara_protocol::{
    Checkpoint, CheckpointVote, ReplicaId, ReplicaMask, SnapshotImage, Statement, Vote,
};

const START_REQUEST_INTERVAL: Micros = 50 * MILLISECOND;
/// After this long without a finalization, the cluster is taken to need the starting replica.
const STALL_DURATION: Micros = 500 * MILLISECOND;
/// After an old finalization, the other peers get this long to show a vote that the log lacks.
const EVIDENCE_DURATION: Micros = 3 * START_REQUEST_INTERVAL;
const CHECKPOINT_REQUEST_INTERVAL: Micros = 100 * MILLISECOND;
const TRANSFER_POLL_INTERVAL: Micros = 5 * MILLISECOND;
/// A transfer without progress for this long moves to a newer checkpoint, if there is one.
const TRANSFER_STALL_DURATION: Micros = 200 * MILLISECOND;
/// A replica that is fewer batches behind a checkpoint fetches them, however old they are.
const MIN_TRANSFER_GAP_BATCHES: u64 = 64;

impl Node {
    /// Handles a report from execution or from the snapshot writer.
    pub fn handle_execution_event(&mut self, now: Micros, event: ExecutionEvent) {
        match event {
            ExecutionEvent::Restored(batch) => {
                let pending_count = &mut self.execution.pending_restore_count;
                *pending_count = pending_count.saturating_sub(1);
                self.execution.record_restored(now, batch);
            }
            ExecutionEvent::Executed { batch, result } => {
                self.execution.record_executed(now, batch);
                if let Some(result) = result.filter(|_| self.execution.is_running()) {
                    if self.unsent_results.len() == MAX_RESULTS_PER_HEARTBEAT {
                        self.unsent_results.pop_front();
                    }
                    self.unsent_results.push_back((batch.height, result));
                    self.compare_result(self.identity.replica, (batch.height, result));
                }
            }
            ExecutionEvent::SnapshotSynced(image) => self.announce_snapshot(image),
            ExecutionEvent::Failed { height, reason } => {
                // A failure is reported before the restore that follows it, unless the restore failed.
                let pending_count = &mut self.execution.pending_restore_count;
                let is_restore_failure = *pending_count > 0
                    && self
                        .execution
                        .dispatched
                        .is_some_and(|batch| batch.height == height);
                *pending_count -= u32::from(is_restore_failure);
                if *pending_count == 0 {
                    self.raise_alarm(height + u64::from(is_restore_failure), reason);
                }
            }
        }
    }

    pub(super) fn replay_log(&mut self, records: Vec<LogRecord>) {
        for record in records {
            match record {
                LogRecord::Vote(vote) => {
                    self.agreement.record_own_vote(vote.statement);
                    self.votes.add_vote(vote, None, true);
                    if let Some(startup) = &mut self.startup {
                        startup.record_logged_vote(vote.statement);
                    }
                }
                LogRecord::Certificate(certificate) => self.store_certificate(certificate),
                LogRecord::Horizon(horizon) => self.horizon = horizon,
                LogRecord::Batch(_) | LogRecord::CheckpointVotes(_) => {}
            }
        }
        self.votes.prune_through(self.agreement.finalized().view);
    }

    /// While starting, checks whether `vote`, which `peer` showed, proves that the log is old.
    pub(super) fn examine_own_vote(&mut self, now: Micros, peer: ReplicaId, vote: &Vote) {
        let is_evidence = vote.signer == self.identity.replica
            && !self.horizon.is_history_lost
            && !self.peers[peer].is_banned(now)
            && (self.startup.as_ref())
                .is_some_and(|startup| startup.is_unlogged_vote(&vote.statement, &self.horizon));
        if !is_evidence {
            return;
        }
        if !vote.is_valid(&self.identity.cluster) {
            return self.ban_peer(now, peer, &"forged vote of this replica");
        }
        let view = vote.statement.view();
        tracing::error!(%peer, view, "the log lacks a vote of this replica, so the disk is old");
        self.store_horizon(Horizon {
            is_history_lost: true,
            ..self.horizon
        });
    }

    fn store_horizon(&mut self, horizon: Horizon) {
        self.horizon = horizon;
        (self.outbox).append_record(self.agreement.view(), LogRecord::Horizon(horizon));
    }

    /// Returns whether nothing was finalized for `STALL_DURATION`. A finalization that a replica
    /// learns of when its links return is no progress, if 4 peers' clocks show that it is old.
    fn is_cluster_stalled(&self, now: Micros) -> bool {
        let is_old = self.peers.compute_clock_offset().is_some_and(|offset_ms| {
            let stall_start_ms = i128::from(now.saturating_sub(STALL_DURATION) / MILLISECOND);
            i128::from(self.agreement.finalized().time_ms) <= stall_start_ms + offset_ms
        });
        let delay = if is_old {
            EVIDENCE_DURATION
        } else {
            STALL_DURATION
        };
        now >= (self.started_at + STALL_DURATION).max(self.finalized_at + delay)
    }

    pub(super) fn advance_startup(&mut self, now: Micros) {
        let Some(startup) = &self.startup else { return };
        let finalized = self.agreement.finalized();
        let is_stalled = self.is_cluster_stalled(now) && self.chain.committed() == finalized;
        let has_durable_state =
            self.execution.dispatched.is_some() && self.unsaved_height.is_none();
        // A replica whose execution has failed still orders, while it waits for a checkpoint.
        let executed_height = match self.execution.alarm {
            Some(_) => self.chain.committed().height,
            None => self.execution.executed.height,
        };
        let horizon = startup.decide_horizon(&self.horizon, executed_height, is_stalled);
        let Some(horizon) = horizon.filter(|_| has_durable_state) else {
            if startup.nonce_batch().is_some() {
                self.wake_at(now + EXECUTION_POLL_INTERVAL);
            } else if self.is_due(now, self.start_request_at) {
                self.start_request_at = now + START_REQUEST_INTERVAL;
                let nonce = self.restart_nonce;
                self.outbox
                    .send_before_sync(self.peers.all, Message::Start { nonce });
            }
            return;
        };
        if startup.nonce_batch().is_some() {
            // The others have ordered these inputs already, and devices resend the rest.
            self.pool.expire_inputs();
        }
        tracing::info!(
            view = self.agreement.view(),
            height = finalized.height,
            "voting"
        );
        self.store_horizon(horizon);
        self.agreement.allow_voting(horizon.rejoin_view);
        self.startup = None;
        self.new_links = self.peers.all;
        self.heartbeat_at = 0;
    }

    /// Moves every final batch whose ancestors are all here into the history.
    pub(super) fn commit_batches(&mut self) {
        while let Some(mut body) = self.chain.commit_next() {
            self.pool.mark_final(&body.take_headers());
            for nonce in body.batch.restart_nonces() {
                if let Some(startup) = self
                    .startup
                    .as_mut()
                    .filter(|_| *nonce == self.restart_nonce)
                {
                    startup.record_nonce_batch(body.batch.id());
                }
                for peer in self.peers.all.iter() {
                    self.peers[peer]
                        .restart_nonce
                        .take_if(|listed| listed == nonce);
                }
            }
        }
        self.proposals.prune_through(self.chain.committed().view);
    }

    pub(super) fn dispatch_batches(&mut self, now: Micros) {
        let should_reply = self.startup.is_none() && self.execution.is_running();
        if std::mem::replace(&mut self.is_replying, should_reply) != should_reply {
            self.outbox
                .push_command(ExecutionCommand::SetReplying(should_reply));
        }
        let interval_ms = self.settings.checkpoint_interval_ms;
        while let Some(height) = self.execution.get_next_height()
            && let Some(batch) = self.chain.get_final_batch(height)
        {
            self.execution.record_dispatched(now, batch.id());
            self.outbox.push_command(ExecutionCommand::Execute {
                is_checkpoint: batch.id().time_ms / interval_ms
                    != batch.parent().time_ms / interval_ms,
                batch: batch.clone(),
            });
        }
        let has_backlog = self.execution.is_running()
            && (self.execution.dispatched)
                .is_some_and(|batch| self.chain.get_final_batch(batch.height + 1).is_some());
        if has_backlog || self.execution.pending_restore_count > 0 {
            self.wake_at(now + EXECUTION_POLL_INTERVAL);
        }
    }

    pub(super) fn update_throttle(&mut self, now: Micros, live: ReplicaMask) {
        let is_lagging = self.execution.is_lagging(&self.agreement.finalized());
        let has_starved_input = self.throttle.has_starved_input(now);
        self.throttle.retain_reports(live);
        (self.throttle).record_report(self.identity.replica, is_lagging, has_starved_input);
    }

    pub(super) fn compare_result(&mut self, replica: ReplicaId, result: (u64, u64)) {
        let outvoted = self
            .results
            .add_result(replica, result, self.agreement.finalized().height);
        let height = result.0;
        if outvoted.contains(self.identity.replica) && height > self.execution.restored_height {
            let reason = format!("the answers at height={height} differ from those of 3 peers");
            self.raise_alarm(height, reason);
        }
    }

    fn raise_alarm(&mut self, height: u64, reason: String) {
        if self.execution.alarm.is_none() {
            tracing::error!(
                height,
                reason,
                "no answers until the state is restored from peers"
            );
            self.execution.alarm = Some(Alarm { height, reason });
            self.execution.alarm_count += 1;
        }
    }

    pub(super) fn restore_state(&mut self, image: Arc<SnapshotImage>) {
        self.execution.dispatched = Some(image.checkpoint.batch);
        self.execution.restored_height = image.checkpoint.batch.height;
        self.execution.pending_restore_count += 1;
        self.execution.alarm = None;
        self.outbox.push_command(ExecutionCommand::Restore(image));
    }

    /// Signs a checkpoint. Only a synced snapshot is signed, since 5 signatures allow pruning.
    pub(super) fn announce_snapshot(&mut self, image: Arc<SnapshotImage>) {
        let height = image.checkpoint.batch.height;
        let is_certified = self.checkpoints.is_certified(&image.checkpoint);
        self.unsaved_height.take_if(|unsaved| *unsaved == height);
        let is_suspect = self.execution.alarm.is_some() || height < self.execution.restored_height;
        if is_certified || !is_suspect {
            let vote = CheckpointVote::sign(&self.identity, image.checkpoint);
            self.checkpoints.add_image(image, vote);
            self.outbox
                .send_before_sync(self.peers.all, Message::Checkpoint(vote));
        }
    }

    /// A certified checkpoint proves that its batch is final. It may be the only proof left at a
    /// replica that restored it from its peers.
    pub(super) fn adopt_certified_checkpoint(&mut self) {
        if let Some(Checkpoint { batch, .. }) = self.checkpoints.certified
            && batch.view > self.agreement.finalized().view
        {
            self.agreement
                .record_certificate(Statement::Finalize(batch));
            self.chain.mark_final(batch);
            self.votes.prune_through(batch.view);
        }
    }

    pub(super) fn advance_checkpoints(&mut self, now: Micros) {
        if let Some(height) = self.checkpoints.take_diverged_height() {
            let reason = format!("the snapshot at height={height} differs from the certified one");
            self.raise_alarm(height, reason);
        }
        if let Some(stable) = self.checkpoints.find_stable()
            && stable.batch.height > self.stable_height
        {
            // One more interval of batches stays in memory, for peers and observers that lag a little.
            self.chain.prune_history(self.stable_height);
            self.stable_height = stable.batch.height;
            self.store_horizon(Horizon {
                floor_view: self.horizon.floor_view.max(stable.batch.view),
                ..self.horizon
            });
            let votes = self.checkpoints.iter_votes(&stable).copied().collect();
            (self.outbox).append_record(self.agreement.view(), LogRecord::CheckpointVotes(votes));
            self.outbox.perform_after_sync(Action::Prune(stable.batch));
        }
        if self.chain.history_bytes() > self.limits.max_retained_bytes {
            self.chain.prune_history(self.stable_height);
        }
        self.checkpoints.release_images(now, self.stable_height);
    }

    /// Returns whether the history is over its limit, and has a checkpoint that can become stable.
    /// Without one, only further batches lead to pruning.
    pub(super) fn must_wait_for_pruning(&self) -> bool {
        let interval_ms = self.settings.checkpoint_interval_ms;
        self.chain.history_bytes() > self.limits.max_retained_bytes
            && (self.chain.get_final_batch(self.chain.retained_height())).is_some_and(|first| {
                self.chain.committed().time_ms / interval_ms != first.parent().time_ms / interval_ms
            })
    }

    /// Returns the checkpoint to restore from, if executing batches will not do.
    fn select_transfer_target(&self) -> Option<Checkpoint> {
        if let Some(alarm) = &self.execution.alarm {
            return self.checkpoints.replicated.filter(|checkpoint| {
                let height = checkpoint.batch.height;
                height >= alarm.height && height + 1 >= self.chain.retained_height()
            });
        }
        let certified = self.checkpoints.certified?;
        let Some(dispatched) = self.execution.dispatched else {
            return Some(certified);
        };
        // Restores queue behind slow batches, and each one would then be performed in turn.
        if self.execution.pending_restore_count > 0 && self.transfer.is_none() {
            return None;
        }
        let target = certified.batch;
        let is_far_behind = target.height > dispatched.height + MIN_TRANSFER_GAP_BATCHES
            && target.time_ms.abs_diff(dispatched.time_ms) > self.settings.checkpoint_interval_ms;
        let is_unavailable = self.fetcher.is_unavailable_through(target.height)
            || dispatched.height + 1 < self.chain.retained_height();
        let is_worthwhile = self.execution.is_restore_faster(&certified)
            || (self.transfer.as_ref())
                .is_some_and(|transfer| transfer.checkpoint().batch.height > dispatched.height);
        (is_far_behind || is_unavailable || is_worthwhile).then_some(certified)
    }

    /// A checkpoint vote is sent once, and can be lost. Without 3 of them, a replica whose missing
    /// batches are pruned would wait for the next checkpoint.
    fn request_checkpoint_votes(&mut self, now: Micros, live: ReplicaMask) {
        if self.fetcher.has_failed_twice() && self.is_due(now, self.checkpoint_request_at) {
            self.checkpoint_request_at = now + CHECKPOINT_REQUEST_INTERVAL;
            (self.outbox).send_before_sync(live, Message::Request(Request::Checkpoints));
        }
    }

    pub(super) fn advance_transfer(&mut self, now: Micros, live: ReplicaMask) {
        let Some(target) = self.select_transfer_target() else {
            self.transfer = None;
            return self.request_checkpoint_votes(now, live);
        };
        let keeps_current = self.transfer.as_ref().is_some_and(|transfer| {
            transfer.checkpoint() == target
                || (now < transfer.progressed_at() + TRANSFER_STALL_DURATION
                    && !transfer.is_unavailable())
        });
        if !keeps_current {
            let (height, byte_count) = (target.batch.height, target.byte_count);
            tracing::info!(height, byte_count, "fetching a snapshot");
            self.transfer = Some(SnapshotTransfer::new(now, target));
            self.chain.skip_to(target.batch);
            self.wake_at(now);
        }
        if let Some(transfer) = self.transfer.take_if(|transfer| transfer.is_complete())
            && let Some(image) = transfer.into_image().map(Arc::new)
        {
            self.transfer_count += 1;
            self.unsaved_height = Some(image.checkpoint.batch.height);
            self.pool.expire_inputs();
            self.restore_state(image.clone());
            self.outbox.perform_after_sync(Action::SaveSnapshot(image));
        }
        if let Some(transfer) = &mut self.transfer {
            for (peer, request) in transfer.poll_requests(now, live) {
                self.outbox
                    .send_before_sync(ReplicaMask::of(peer), Message::Request(request));
            }
            self.wake_at(now + TRANSFER_POLL_INTERVAL);
        }
    }
}
