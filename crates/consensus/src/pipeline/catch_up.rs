//! Chooses between fetching batches and fetching a snapshot, and does either.

use super::transfer::SnapshotTransfer;
use super::{BatchPipeline, PendingChange};
use crate::message::{Message, Request};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::timing::{HEARTBEAT_INTERVAL, SERVING_GRACE, SILENCE_TIMEOUT, compute_stall_timeout};
use crate::{Action, LogRecord, Micros};
use std::sync::Arc;
use vumara_protocol::{Batch, Checkpoint, MATCH_QUORUM, REPLICA_COUNT, ReplicaId};

const PEER_COUNT: usize = REPLICA_COUNT - 1;

impl BatchPipeline {
    /// Logs and holds a final batch unless it is already here, and returns whether it is new.
    pub(crate) fn add_batch(&mut self, batch: Arc<Batch>, outbox: &mut Outbox) -> bool {
        let is_new = self.chain.add_batch(batch.clone());
        if is_new {
            outbox.append_record(batch.id().tick, LogRecord::Batch(batch));
        }
        is_new
    }

    /// Takes fetched `batches`, each the parent of the one before it, as far as they are missing.
    pub(crate) fn add_ancestors(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        batches: Vec<Arc<Batch>>,
        outbox: &mut Outbox,
    ) {
        if let Some(first) = batches.first() {
            self.fetcher.record_response(now, sender, first.id().height);
        }
        for batch in batches {
            if self.chain.is_missing(&batch.id()) {
                self.add_batch(batch, outbox);
            }
        }
    }

    /// Asks for the proofs that name what this replica lacks. A peer sends each only once unasked.
    /// After a restart, the logged batches can be ahead of `applied_tick`, and a certificate for one
    /// of them may be the only way past ticks that the peers have pruned.
    pub(crate) fn request_proofs(&mut self, now: Micros, applied_tick: u64, outbox: &mut Outbox) {
        if outbox.is_due(now, self.proof_request_at) {
            self.proof_request_at = now + SILENCE_TIMEOUT / 2;
            let committed = self.chain.get_committed();
            // A tick has at most one batch.
            let unapplied_count = committed.tick.saturating_sub(applied_tick);
            let min_height = committed.height.saturating_sub(unapplied_count + 1);
            outbox.broadcast(Message::Request(Request::Certificates { min_height }));
            outbox.broadcast(Message::Request(Request::Checkpoints));
        }
    }

    /// Fetches what leads to `applied_tick`, from the `live` peers. The log takes no batch above
    /// `max_logged_tick`, so only a snapshot leads beyond that.
    pub(crate) fn catch_up(
        &mut self,
        now: Micros,
        applied_tick: u64,
        max_logged_tick: u64,
        peers: &Peers,
        live: &[ReplicaId],
        outbox: &mut Outbox,
    ) {
        let round_trip = peers.compute_quorum_round_trip(live);
        match self.select_transfer_target(now, max_logged_tick, peers) {
            Some(target) if target.batch.tick <= applied_tick => {
                self.choose_transfer(now, target, compute_stall_timeout(round_trip));
            }
            Some(_) => {}
            None => self.transfer = None,
        }
        if let Some(transfer) = self.transfer.take_if(|transfer| transfer.is_complete())
            && let Some(image) = transfer.into_image().map(Arc::new)
        {
            self.transfer_count += 1;
            self.unsaved_height = Some(image.checkpoint.batch.height);
            self.restore_state(image.clone(), outbox);
            outbox.push_action(Action::SaveSnapshot(image));
        }
        if let Some(transfer) = &mut self.transfer {
            for (peer, request) in transfer.poll_requests(now, live.iter().copied().collect()) {
                outbox.send_message([peer].into_iter().collect(), Message::Request(request));
            }
            outbox.wake_at(now + HEARTBEAT_INTERVAL / 2);
        }
        let max_tick = applied_tick.min(max_logged_tick);
        (self.fetcher).request_batches(now, &self.chain, max_tick, live, round_trip, outbox);
        if self.fetcher.is_fetching()
            || self.must_prune
            || (self.transfer.as_ref()).is_some_and(|it| it.is_unavailable(PEER_COUNT))
            || self.execution.alarm.is_some()
            || self.execution.dispatched.is_none()
        {
            self.request_proofs(now, applied_tick, outbox);
        }
    }

    /// Keeps a transfer that makes progress, and otherwise moves to `target`. A slow link or a rate
    /// limit causes long pauses, so correct peers may pause for as long as all attempts have taken.
    fn choose_transfer(&mut self, now: Micros, target: Checkpoint, stall_timeout: Micros) {
        let keeps_current = self.transfer.as_ref().is_some_and(|transfer| {
            let served_at = transfer.find_served_time();
            let max_pause = self
                .execution
                .get_fetch_duration(served_at)
                .min(SERVING_GRACE);
            let stalled_at = (transfer.progressed_at() + stall_timeout).max(served_at + max_pause);
            transfer.checkpoint() == target
                || (now < stalled_at && !transfer.is_unavailable(PEER_COUNT))
        });
        if !keeps_current {
            let (height, byte_count) = (target.batch.height, target.byte_count);
            tracing::info!(height, byte_count, "fetching a snapshot");
            if self.transfer.is_none() {
                self.execution.record_fetch_start(now);
            }
            self.transfer = Some(SnapshotTransfer::new(now, target));
            let committed = self.chain.get_committed();
            self.pending_changes
                .extend((height > committed.height).then_some(PendingChange {
                    first_tick: committed.tick,
                    last_height: height,
                }));
            self.chain.skip_to(target.batch);
        }
    }

    /// Returns the checkpoint to restore from, if executing batches will not do.
    fn select_transfer_target(
        &self,
        now: Micros,
        max_logged_tick: u64,
        peers: &Peers,
    ) -> Option<Checkpoint> {
        let retained_height = self.chain.get_retained_height();
        if let Some(alarm) = &self.execution.alarm {
            return self.checkpoints.replicated.filter(|checkpoint| {
                let height = checkpoint.batch.height;
                height >= alarm.height && height + 1 >= retained_height
            });
        }
        let certified = self.checkpoints.certified?;
        let Some(dispatched) = self.execution.dispatched else {
            return Some(certified);
        };
        // Restores queue behind slow batches, and each one would then be performed in turn. The
        // first one, from the disk, runs beside the transfer.
        let is_restoring = self.execution.pending_restore_count > 0
            && self.transfer.is_none()
            && self.transfer_count > 0;
        if certified.batch.height <= dispatched.height || is_restoring {
            return None;
        }
        let committed = self.chain.get_committed();
        let holder_count = (peers.iter_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.retained_height <= committed.height + 1)
            .count();
        let is_far_behind = certified.batch.height > committed.height
            && (holder_count < MATCH_QUORUM
                || certified.batch.tick > max_logged_tick
                || certified.batch.time_ms.abs_diff(committed.time_ms)
                    > self.checkpoint_interval_ms);
        // In the other two cases ordering waits for execution.
        let may_fetch = !self.execution.is_transfer_paused(now)
            || !self.pending_changes.is_empty()
            || self.chain.get_byte_count() > self.limits.max_retained_bytes;
        let is_worthwhile =
            (may_fetch && self.execution.is_restore_faster(&certified)) || self.transfer.is_some();
        (is_far_behind || is_worthwhile || dispatched.height + 1 < retained_height)
            .then_some(certified)
    }
}
