//! Applies decided ticks in order, and passes their batches on.

use super::Node;
use super::ticking::MAX_UNCERTIFIED_TICKS;
use crate::confirmation::{MAX_DECISION_COUNT, TickReport};
use crate::finality::is_interim_tick;
use crate::ledger::is_period_end;
use crate::live_votes::compute_vote_id;
use crate::outbox::Deferred;
use crate::ranking::{ReplicaList, find_third_highest};
use crate::tick::Tick;
use crate::timing::{
    FIRST_TICK, LAST_PREDECESSOR_TICK, PERIOD_TICKS, WINDOW_TICKS, compute_tick_timeout,
};
use crate::{LogRecord, Micros};
use vumara_protocol::{
    AGREEMENT_QUORUM, BatchId, Certificate, InputHeader, ReplicaId, ReplicaMask, Statement, Vote,
};

/// A replica whose disk is this many effects behind stops following, so its queue stays bounded.
const MAX_DEFERRED_COUNT: usize = 8 * WINDOW_TICKS as usize;
/// Faulty peers can keep this replica's base from rising. But 3 correct replicas have signed the applied
/// tick, so their base is at most this far below it, also if the epoch began with ticks without a batch.
const MAX_HELD_TICKS: u64 =
    LAST_PREDECESSOR_TICK - FIRST_TICK + MAX_UNCERTIFIED_TICKS + WINDOW_TICKS;

impl Node {
    pub(super) fn apply_ticks(&mut self, now: Micros) {
        if self.outbox.count_deferred() > MAX_DEFERRED_COUNT {
            return;
        }
        // One tick per poll: a replica that is short of processor time still votes promptly, and its
        // backlog does not lengthen the round trips from which the timeouts follow.
        let is_applied = self.may_count_next_tick(now) && self.apply_next_tick(now);
        if is_applied && self.ticks.is_decided(self.ledger.get_applied_tick() + 1) {
            self.outbox.wake_at(now);
            // A poll can take as long as a job, so the two must overlap.
            if self.has_ledger_jobs() && self.may_count_next_tick(now) {
                self.begin_ledger_job(now);
            }
        }
        self.skip_to_proven_batch(now, !is_applied && !self.awaits_ledger_job());
        self.skip_empty_ticks(now);
        // One more period stays, for peers that lag a little.
        (self.ticks).prune_through(self.get_settled_tick().saturating_sub(PERIOD_TICKS));
        // Neither the echo nor the log limits a late set, and faulty peers can keep its tick held.
        (self.ticks)
            .release_sets_through(self.ledger.get_applied_tick().saturating_sub(WINDOW_TICKS));
    }

    fn may_count_next_tick(&mut self, now: Micros) -> bool {
        !self.awaits_ledger_job()
            && self.ledger.get_applied_tick() < self.get_max_logged_tick()
            && self.confirm_next_tick(now)
    }

    /// Returns the tick through which neither this replica nor a peer needs any set or statement.
    pub(super) fn get_settled_tick(&self) -> u64 {
        let applied_tick = self.ledger.get_applied_tick();
        (self.participation.get_base().tick)
            .clamp(applied_tick.saturating_sub(MAX_HELD_TICKS), applied_tick)
    }

    /// Returns the highest tick whose records the log may take. Faulty peers can keep a checkpoint
    /// from becoming stable here, and let the others continue. So a replica that must prune also stops
    /// following them. Every decided tick is within the horizons of 3 correct replicas, which so still
    /// reach the newest checkpoint, and the others can fetch that.
    fn get_max_logged_tick(&self) -> u64 {
        match self.pipeline.must_prune {
            true => self.participation.get_durable_horizon(),
            false => u64::MAX,
        }
    }

    /// Returns whether the next tick is decided, and [confirmed](crate::confirmation).
    fn confirm_next_tick(&mut self, now: Micros) -> bool {
        let number = self.ledger.get_applied_tick() + 1;
        let max_signed_tick = self.participation.get_max_signed_tick();
        let compute_id = || self.ticks.get_tick(number)?.compute_decision_id();
        self.ticks.is_decided(number)
            && (self.confirmations).confirm_decision(now, number, max_signed_tick, compute_id)
    }

    /// Returns what the next heartbeat tells `peer` about the ticks that it has yet to apply.
    pub(super) fn create_tick_report(&self, now: Micros, peer: ReplicaId) -> TickReport {
        let heartbeat = self.peers[peer].get_heartbeat(now);
        let request = heartbeat.filter(|(_, heartbeat)| heartbeat.awaits_decisions);
        let decisions = request.map(|(_, heartbeat)| {
            let first_tick = heartbeat.applied_tick.saturating_add(1);
            // The statements about a skipped tick are unconfirmed.
            let ids = (first_tick..=self.ledger.get_applied_tick())
                .take(MAX_DECISION_COUNT)
                .map_while(|number| self.ticks.get_tick(number).filter(|tick| tick.is_applied))
                .map_while(Tick::compute_decision_id);
            (first_tick, ids.collect())
        });
        TickReport {
            max_signed_tick: self.participation.get_max_signed_tick(),
            decisions,
        }
    }

    fn apply_next_tick(&mut self, now: Micros) -> bool {
        let number = self.ledger.get_applied_tick() + 1;
        let Some(counted) = self.count_next_tick(now) else {
            return false;
        };
        let (sets, mut applied) = (counted.included_sets, counted.applied);
        let tick = (self.ticks.get_tick(number)).expect("a counted tick is held");
        let nonce = self.participation.get_nonce();
        let has_nonce =
            nonce.is_some_and(|nonce| sets.iter().any(|set| set.restart_nonces.contains(&nonce)));
        for set in (sets.iter()).filter(|set| applied.counted_owners.contains(set.owner)) {
            self.elapsed_clock.record_applied_set(set);
        }
        if let Some(started_at) = tick.started_at {
            self.clock.record_latency(now.saturating_sub(started_at));
            (self.clock.starvation).record_latency(tick.compute_working_time(now));
        }
        self.cursors.split_tick_count += u64::from(tick.get_highest_ballot() > 2);
        self.cursors.applied_at = now;
        self.lister
            .set_sizes
            .record_sets(sets.iter().map(|set| &**set));
        self.cursors.is_applied_tick_short = sets.len() < AGREEMENT_QUORUM;
        for owner in applied.counted_owners.complement().iter() {
            self.peers[owner].excluded_set_count += 1;
        }
        (self.lister.pool).add_inputs(&counted.adopted_inputs, number);
        let own_set = tick.get_own_set().cloned();
        (self.inclusions).record_tick(now, number, sets.iter().map(|set| set.owner).collect());
        if tick.is_untimely() {
            self.inclusions.record_untimely_tick(number);
        }
        let tick = self.ticks.open_tick(number);
        tick.is_applied = true;
        tick.append_to_log(&mut self.outbox);
        crate::trace_stage(number, "applied");
        if let Some(batch) = applied.batch.take() {
            if batch.inputs().input_count > 0 {
                self.pace.record_input(now);
            }
            let formed = (batch.id(), &applied.headers[..]);
            // Only a batch makes an older program refuse the log, which could not decode the record.
            if self.pipeline.add_batch(batch, &mut self.outbox) {
                (self.outbox).append_record(number, LogRecord::AppliedTick(number));
            }
            self.commit_batches(Some(formed));
        }
        if self.ledger.get_tip().is_none() {
            self.pipeline.empty_tick = number;
        }
        let committed_height = self.pipeline.chain.get_committed().height;
        let is_committed = (self.ledger.get_tip()).is_none_or(|tip| tip.height <= committed_height);
        (self.lister).record_applied(number, own_set.as_deref(), applied, is_committed);
        if has_nonce {
            self.participation.record_nonce_tick(number);
        }
        true
    }

    /// Skips the ticks that 3 peers state to precede the first batch. No certificate covers those.
    fn skip_empty_ticks(&mut self, now: Micros) {
        if self.ledger.awaits_predecessor()
            && let Some(tick) = find_third_highest(self.empty_ticks.iter_live(now).map(|it| *it.1))
            && tick > self.ledger.get_applied_tick() + WINDOW_TICKS
        {
            // Peers that lag a little need this replica to confirm the last ticks.
            self.pipeline.empty_tick = tick - WINDOW_TICKS;
            self.ledger.skip_empty_ticks(self.pipeline.empty_tick);
            self.lister.window.discard_through(self.pipeline.empty_tick);
            self.outbox.wake_at(now);
        }
    }

    /// Continues after the end of a later period, if the ticks before it are gone or overdue.
    fn skip_to_proven_batch(&mut self, now: Micros, is_incomplete: bool) {
        let certified = self
            .pipeline
            .checkpoints
            .certified
            .map(|checkpoint| checkpoint.batch);
        let applied_tick = self.ledger.get_applied_tick();
        // Faulty replicas can withhold every certificate, and pad the ticks since the last one.
        let voted = (self.finality).find_voted_batch(now, applied_tick, &self.live_votes);
        let target = (self.participation.get_base()).max(certified.max(voted).unwrap_or_default());
        let is_overdue = is_incomplete
            && self.get_waiting_time(now) >= compute_tick_timeout(self.clock.hop_bound);
        let min_gap = if is_overdue { 0 } else { PERIOD_TICKS };
        if is_period_end(target.tick) && target.tick > applied_tick + min_gap {
            tracing::debug!(
                applied_tick,
                tick = target.tick,
                "skipping to a proven batch"
            );
            let base_tick = self.participation.get_base().tick;
            (self.confirmations).record_skip(applied_tick, base_tick, target.tick);
            self.ledger.skip_to(target);
            self.pipeline.chain.mark_final(target);
            self.lister.window.discard_through(target.tick);
            if target.tick > applied_tick + WINDOW_TICKS {
                self.lister.pool.drop_waiting();
                // After a pause, the sockets still hold the inputs of the skipped ticks.
                if self.participation.get_nonce().is_some() {
                    self.pipeline.unpooled_tick = target.tick;
                }
            }
            self.outbox.wake_at(now);
        }
    }

    /// Commits the batches that have become consecutive, and votes on those that get a certificate.
    /// `formed` is a batch whose headers are known.
    fn commit_batches(&mut self, formed: Option<(BatchId, &[InputHeader])>) {
        while let Some((batch, headers)) = self.pipeline.commit_next(formed) {
            self.lister.pool.mark_final(&headers);
            if is_period_end(batch.tick) {
                self.cursors.unsigned_batch = Some(batch);
                self.requeue_skipped_period(batch.tick);
            }
            let is_interim =
                is_interim_tick(batch.tick) && batch == self.pipeline.chain.get_highest();
            if is_interim && self.may_finalize(batch) {
                self.outbox.defer_until_next_sync(Deferred::Finalize(batch));
            }
        }
        if let Some(batch) = self.cursors.unsigned_batch
            && self.may_finalize(batch)
        {
            self.cursors.unsigned_batch = None;
            if batch.tick > self.participation.get_base().tick {
                self.outbox.defer_until_persisted(Deferred::Finalize(batch));
            }
        }
    }

    fn may_finalize(&self, batch: BatchId) -> bool {
        self.pipeline.is_complete_through(batch.height)
            && batch.tick <= self.pipeline.get_known_key_tick()
    }

    /// Only applying `last_tick` tells which listings its period left unmatched. If it was skipped,
    /// those are the ones that the committed batches have not settled.
    fn requeue_skipped_period(&mut self, last_tick: u64) {
        if (self.ticks.get_tick(last_tick)).is_some_and(|tick| !tick.is_applied) {
            let ticks = (last_tick + 1 - PERIOD_TICKS..=last_tick)
                .filter_map(|number| self.ticks.get_tick(number));
            for set in ticks.filter_map(Tick::get_own_set) {
                self.lister.requeue_set(set);
            }
        }
    }

    pub(super) fn advance_pipeline(&mut self, now: Micros, live: &[ReplicaId]) {
        let applied_tick = self.ledger.get_applied_tick();
        let (max_logged_tick, outbox) = (self.get_max_logged_tick(), &mut self.outbox);
        (self.pipeline).catch_up(
            now,
            applied_tick,
            max_logged_tick,
            &self.peers,
            live,
            outbox,
        );
        self.commit_batches(None);
        (self.pipeline).dispatch_batches(now, self.cursors.min_reply_height, &mut self.outbox);
        self.update_listing_window(now);
    }

    /// Returns the last applied tick whose inputs do not wait for execution.
    pub(super) fn get_executed_tick(&self) -> u64 {
        let executed = self.pipeline.execution.executed;
        match Some(executed) == self.ledger.get_tip() {
            true => self.ledger.get_applied_tick(),
            false => executed.tick,
        }
    }

    /// Returns the highest tick that `peer_count` peers have executed.
    pub(super) fn get_peers_executed_tick(&self, now: Micros, peer_count: usize) -> u64 {
        let heartbeats = self.peers.iter_heartbeats(now);
        let mut ticks: ReplicaList<_> = heartbeats
            .map(|(_, heartbeat)| heartbeat.executed_tick)
            .collect();
        ticks.sort_unstable();
        ticks.into_iter().nth_back(peer_count - 1).unwrap_or(0)
    }

    /// Returns whether `vote` is new, and can lead to a new certificate.
    pub(super) fn needs_finality_vote(&self, vote: &Vote) -> bool {
        let (chain, tick) = (&self.pipeline.chain, vote.statement.tick());
        let (votes, certified_tick) = match is_interim_tick(tick) {
            true => (&self.interim_finality, chain.get_last_certificate_tick()),
            false => (&self.finality, chain.get_certified_tick()),
        };
        tick > certified_tick && !votes.has_vote(vote.signer, &vote.statement)
    }

    /// Counts a verified vote.
    pub(super) fn add_finality_vote(&mut self, now: Micros, vote: Vote) {
        let votes = match is_interim_tick(vote.statement.tick()) {
            true => &mut self.interim_finality,
            false => &mut self.finality,
        };
        if !votes.has_vote(vote.signer, &vote.statement) {
            votes.add_vote(vote);
            self.count_finality_votes(now);
            self.count_interim_votes();
        }
    }

    /// Only a held batch gets an interim certificate, so that votes need not be live, nor be logged.
    fn count_interim_votes(&mut self) {
        let chain = &mut self.pipeline.chain;
        let find_voters = |statement: &Statement| match statement {
            Statement::Finalize(batch) if chain.has_final_batch(batch) => ReplicaMask::ALL,
            _ => ReplicaMask::default(),
        };
        let certified_tick = chain.get_last_certificate_tick();
        if let Some(certificate) =
            (self.interim_finality).find_certificate(certified_tick, find_voters)
            && let Statement::Finalize(batch) = certificate.statement
        {
            chain.add_certificate(batch, certificate);
        }
    }

    /// Records the certificates that the held votes form at `now`.
    pub(super) fn count_finality_votes(&mut self, now: Micros) {
        loop {
            let chain = &self.pipeline.chain;
            let find_voters = |statement: &Statement| match statement {
                Statement::Finalize(batch) if chain.has_final_batch(batch) => ReplicaMask::ALL,
                _ => {
                    let id = compute_vote_id(statement);
                    self.live_votes.find_signers(now, |ids| ids.contains(&id))
                }
            };
            match (self.finality).find_certificate(chain.get_certified_tick(), find_voters) {
                Some(certificate) => self.add_certificate(certificate),
                None => return,
            }
        }
    }

    /// Records a verified finalization.
    pub(super) fn add_certificate(&mut self, certificate: Certificate) {
        if let Statement::Finalize(batch) = certificate.statement {
            if batch.tick <= self.get_max_logged_tick() && !is_interim_tick(batch.tick) {
                self.outbox
                    .append_record(batch.tick, LogRecord::Certificate(certificate.clone()));
            }
            self.pipeline.chain.add_certificate(batch, certificate);
            self.raise_base(batch);
        }
    }

    /// Records that 5 replicas have synced everything up to `batch`.
    pub(super) fn raise_base(&mut self, batch: BatchId) {
        if is_period_end(batch.tick) {
            self.participation.raise_base(batch);
        }
    }
}
