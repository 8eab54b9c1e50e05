//! Checks each message from a peer against its limits, and hands it to the component that needs it.

use super::Node;
use crate::Micros;
use crate::confirmation::{MAX_DECISION_COUNT, TickReport};
use crate::finality::REPEATED_VOTE_COUNT;
use crate::message::{
    Heartbeat, InputSet, MAX_STATEMENTS_PER_MESSAGE, Message, NO_BATCH_VOTE_ID, RelayMessage,
    Request, Response, SetId,
};
use crate::participation::RecentStatements;
use crate::pipeline::serving::MAX_CERTIFICATES_PER_RESPONSE;
use crate::pipeline::{MAX_IMAGE_COUNT, MAX_RESULTS_PER_HEARTBEAT};
use crate::revocations::MAX_STATED_REVOCATION_COUNT;
use crate::timing::{
    FIRST_TICK, MAX_LEAD_TICKS, PERIOD_TICKS, SILENCE_TIMEOUT, VOTE_LIFETIME, WINDOW_TICKS,
};
use std::ops::RangeInclusive;
use std::sync::Arc;
use vumara_protocol::frame::MAX_LINK_BYTES;
use vumara_protocol::{
    AGREEMENT_QUORUM, Certificate, CheckpointVote, EquivocationProof, MAX_BALLOT, REPLICA_COUNT,
    ReplicaId, ReplicaMask, Statement, TickStatement, Vote,
};

/// What a request costs of a peer's budget, besides its response.
pub(super) const REQUEST_COST_BYTES: usize = 1 << 10;

/// The cause for which a peer is ignored.
pub(super) type Violation = &'static str;

pub(super) fn require(condition: bool, violation: Violation) -> Result<(), Violation> {
    condition.then_some(()).ok_or(violation)
}

impl Node {
    /// Handles `message`, whose link has authenticated `sender`.
    pub fn handle_message(&mut self, now: Micros, sender: ReplicaId, message: Message) {
        if sender == self.identity.replica || self.peers[sender].is_ignored(now) {
            return;
        }
        if let Err(violation) = self.dispatch_message(now, sender, message) {
            self.record_violation(now, sender, violation);
        }
    }

    fn dispatch_message(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        message: Message,
    ) -> Result<(), Violation> {
        match message {
            Message::Set(set) => self.handle_set(now, sender, set)?,
            Message::Statements(statements) => self.handle_statements(now, sender, statements)?,
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(now, sender, heartbeat)?,
            Message::SetRequest {
                tick,
                owner,
                digest,
            } => {
                let set = SetId {
                    tick,
                    owner,
                    digest,
                };
                self.serve_set(now, sender, set);
            }
            Message::SetRepair(sets) => self.handle_set_repair(now, sender, &sets)?,
            Message::Proposal {
                tick,
                ballot,
                yes,
                no,
            } => {
                require(ballot <= MAX_BALLOT, "a malformed proposal")?;
                if self.is_tick_expected(now, tick) {
                    (self.ticks.update_tick(tick)).add_intents(sender, ballot, yes, no);
                }
            }
            Message::Repair(requests) => self.handle_repair(now, sender, &requests)?,
            Message::Finalize(vote) => self.handle_finality_vote(now, sender, vote)?,
            Message::Checkpoint(vote) => self.handle_checkpoint_vote(now, sender, &vote)?,
            Message::Equivocation(proof) => {
                if self.needs_equivocation_proof(proof.first.signer, proof.first.tick)
                    && !(self.identity.cluster.verifier).is_tick_obsolete(proof.first.tick)
                    && proof.first.tick <= self.pipeline.get_known_key_tick()
                    && self.charge_signatures(now, sender, 2)
                {
                    require(
                        proof.verify(&self.identity.cluster).is_ok(),
                        "an invalid proof",
                    )?;
                    self.record_equivocation(*proof);
                }
            }
            Message::StartAnswer {
                nonce,
                statements,
                aging_heights,
            } => {
                if self.participation.get_nonce() == Some(nonce)
                    && !self.participation.has_answered(sender)
                {
                    self.record_answer(sender, &statements);
                    self.height_ages.add_peer_heights(aging_heights);
                }
            }
            // Results are votes, and the heartbeats among which they arrive date them.
            Message::Relay(RelayMessage::Results(_))
                if !self.live_votes.find_signers(now, |_| true).contains(sender) => {}
            Message::Relay(message) => {
                (self.relay).receive_message(now, sender, message, &mut self.outbox)
            }
            Message::UpgradeVote(vote) => self.handle_upgrade_vote(now, sender, *vote)?,
            Message::UpgradeCertificate(certificate) => {
                self.handle_upgrade_certificate(now, sender, *certificate)?
            }
            Message::Request(request) => self.answer_request(now, sender, &request),
            Message::Response(response) => self.handle_response(now, sender, response)?,
        }
        Ok(())
    }

    pub(super) fn record_violation(&mut self, now: Micros, peer: ReplicaId, violation: Violation) {
        if self.peers[peer].violation_count.is_power_of_two()
            || self.peers[peer].violation_count == 0
        {
            tracing::warn!(%peer, violation, "ignoring a peer that broke the protocol");
        }
        self.peers[peer].record_violation(now);
        self.ticks.discard_unverified(ReplicaMask::of(peer));
    }

    /// Returns whether `peer` may cause `count` more verifications outside ticks.
    pub(super) fn charge_signatures(&mut self, now: Micros, peer: ReplicaId, count: usize) -> bool {
        self.peers[peer]
            .signature_budget
            .try_spend_tokens(now, count as u64)
    }

    /// Returns whether messages about `tick` are kept. A replica that is far behind also keeps
    /// those of its peers' ticks, so that it can continue from the next certificate.
    fn is_tick_expected(&self, now: Micros, tick: u64) -> bool {
        if self.identity.cluster.verifier.is_tick_obsolete(tick) {
            return false;
        }
        let applied_tick = self.ledger.get_applied_tick();
        let first_tick = self.get_settled_tick().max(FIRST_TICK - 1) + 1;
        if tick <= applied_tick + MAX_LEAD_TICKS {
            return tick >= first_tick;
        }
        let peers_tick = self.get_peers_applied_tick(now);
        tick <= peers_tick.saturating_add(MAX_LEAD_TICKS)
            && !self.find_bypassed_ticks(now).contains(&tick)
    }

    /// Returns the ticks that a replica that is far behind will skip with the next certificate.
    pub(super) fn find_bypassed_ticks(&self, now: Micros) -> RangeInclusive<u64> {
        let last_tick = (self.get_peers_applied_tick(now)).saturating_sub(2 * PERIOD_TICKS);
        self.ledger.get_applied_tick() + 2 * WINDOW_TICKS + 1..=last_tick
    }

    fn handle_set(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        set: Arc<InputSet>,
    ) -> Result<(), Violation> {
        let signature_count = (set.predecessor.as_ref()).map_or(0, |held| held.signatures.len());
        let link_signature = set
            .get_statement()
            .and_then(|it| it.link_signature.as_ref());
        let is_within_limits = set.inputs.bytes.len() <= self.limits.max_set_bytes
            && set.restart_nonces.len() < REPLICA_COUNT
            && link_signature.is_none_or(|it| it.answer.decision.len() <= MAX_LINK_BYTES / 2)
            && (set.get_statement())
                .is_none_or(|it| it.revoked_observers.len() <= MAX_STATED_REVOCATION_COUNT)
            && signature_count <= REPLICA_COUNT;
        require(is_within_limits, "an oversized set")?;
        // A set that is passed on is held only if it is awaited. Its owner can change that while it is
        // on its way, so even a useless one must not displace the sender's own.
        let byte_count = set.inputs.bytes.len() as u64;
        if self.is_tick_expected(now, set.tick)
            && (set.owner != sender
                || self.peers[sender]
                    .set_budget
                    .try_spend_tokens(now, byte_count))
        {
            let hop = self.peers[sender].get_hop();
            let is_released = set.tick <= self.ticks.get_released_tick();
            if set.owner == sender && !is_released {
                self.record_late_set(&set);
            }
            let tick = self.ticks.update_tick(set.tick);
            match is_released {
                true => tick.add_notarized_set(set),
                false => tick.add_set(now, sender, hop, set),
            }
        }
        Ok(())
    }

    fn handle_statements(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        statements: Vec<Arc<TickStatement>>,
    ) -> Result<(), Violation> {
        let tick = statements
            .first()
            .ok_or("an empty list of statements")?
            .tick;
        let is_well_formed = statements.len() <= MAX_STATEMENTS_PER_MESSAGE
            && (statements.iter())
                .all(|statement| statement.tick == tick && statement.is_well_formed());
        require(is_well_formed, "malformed statements")?;
        if !self.is_tick_expected(now, tick) {
            return Ok(());
        }
        // Without the tick's keys, only a link shows that its peer's key is the one that is held.
        let are_keys_known = tick <= self.pipeline.get_known_key_tick();
        let is_verifiable = |held: &Arc<TickStatement>| are_keys_known || held.signer == sender;
        for statement in statements.into_iter().filter(is_verifiable) {
            self.check_equivocation(now, sender, &statement)?;
            let (peer, tick) = (&mut self.peers[sender], self.ticks.update_tick(tick));
            if statement.signer == sender && !tick.has_statement(&statement) {
                peer.record_statement(&statement);
            }
            tick.add_statement(now, sender, peer.get_hop(), statement);
        }
        Ok(())
    }

    fn check_equivocation(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        statement: &TickStatement,
    ) -> Result<(), Violation> {
        let tick = (self.ticks.get_tick(statement.tick))
            .filter(|_| self.needs_equivocation_proof(statement.signer, statement.tick));
        let Some((held, held_sender)) = tick.and_then(|tick| tick.find_conflict(statement)) else {
            return Ok(());
        };
        require(
            statement.is_valid(&self.identity.cluster),
            "an invalid signature",
        )?;
        match held_sender.filter(|_| !held.is_valid(&self.identity.cluster)) {
            Some(forger) => self.record_violation(now, forger, "an invalid signature"),
            None => self.record_equivocation(EquivocationProof {
                first: TickStatement::clone(held),
                second: statement.clone(),
            }),
        }
        require(!self.peers[sender].is_ignored(now), "an invalid signature")
    }

    /// Returns whether a key has taken effect that replaces the one that `signer` had at `tick`.
    fn is_key_replaced(&self, signer: ReplicaId, tick: u64) -> bool {
        let key_ticks = (self.identity.cluster.verifier).find_key_ticks(signer, u32::MAX);
        tick < *key_ticks.start() && *key_ticks.start() <= self.ledger.get_applied_tick() + 1
    }

    fn needs_equivocation_proof(&self, signer: ReplicaId, tick: u64) -> bool {
        self.peers[signer].equivocation.is_none() && !self.is_key_replaced(signer, tick)
    }

    /// Drops the proofs against replaced keys, so that the new ones are judged by themselves.
    pub(super) fn discard_outdated_proofs(&mut self) {
        for signer in ReplicaId::all() {
            let proof = self.peers[signer].equivocation.as_ref();
            if proof.is_some_and(|proof| self.is_key_replaced(signer, proof.first.tick)) {
                self.peers[signer].equivocation = None;
            }
        }
    }

    fn record_equivocation(&mut self, proof: EquivocationProof) {
        self.outbox
            .broadcast(Message::Equivocation(Box::new(proof.clone())));
        let signer = proof.first.signer;
        self.peers[signer].equivocation = Some(proof);
    }

    fn handle_heartbeat(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        mut heartbeat: Heartbeat,
    ) -> Result<(), Violation> {
        require(
            heartbeat.results.len() <= MAX_RESULTS_PER_HEARTBEAT,
            "too many results",
        )?;
        require(
            heartbeat.vote_ids.len() <= REPEATED_VOTE_COUNT + MAX_IMAGE_COUNT,
            "too many votes",
        )?;
        let report = TickReport::take_from(&mut heartbeat);
        require(
            (report.decisions.as_ref()).is_none_or(|(_, ids)| ids.len() <= MAX_DECISION_COUNT),
            "too many decisions",
        )?;
        let expires_at = self.challenges.compute_expiry(heartbeat.returned_challenge);
        let challenged_at = expires_at.saturating_sub(VOTE_LIFETIME);
        (self.elapsed_clock).record_signed_tick(sender, challenged_at, report.max_signed_tick);
        let own_tick = self.participation.get_max_signed_tick();
        (self.elapsed_clock).record_signed_tick(self.identity.replica, now, own_tick);
        self.confirmations.record_report(sender, expires_at, report);
        self.repair_windows[sender.index()].acknowledge_through(challenged_at);
        (self.elapsed_clock).record_heartbeat(sender, challenged_at, heartbeat.elapsed_clock_ms);
        // Votes also end when their sender falls silent.
        let expires_at = expires_at.min(now + SILENCE_TIMEOUT);
        for (height, result) in std::mem::take(&mut heartbeat.results) {
            self.pipeline
                .compare_result(now, sender, expires_at, height, result);
        }
        (self.applied_ticks).record_vote(sender, expires_at, heartbeat.applied_tick);
        if heartbeat.vote_ids.contains(&NO_BATCH_VOTE_ID) {
            (self.empty_ticks).record_vote(sender, expires_at, heartbeat.applied_tick);
        }
        (self.live_votes).record_vote(sender, expires_at, std::mem::take(&mut heartbeat.vote_ids));
        self.count_finality_votes(now);
        self.pipeline.checkpoints.count_votes(now, &self.live_votes);
        let peer = &mut self.peers[sender];
        if let Some(nonce) = heartbeat.restart_nonce.filter(|_| heartbeat.awaits_answer)
            && (peer.repair_budget).try_spend_tokens(now, 2 * REQUEST_COST_BYTES as u64)
        {
            let held_votes =
                (self.ticks.iter_descending()).flat_map(|tick| tick.iter_votes(sender));
            let statements = peer.recent_statements.create_answer(held_votes);
            let byte_count = borsh::object_length(&statements).unwrap_or(0);
            let extra_bytes = byte_count.saturating_sub(2 * REQUEST_COST_BYTES);
            peer.repair_budget.spend_tokens(now, extra_bytes as u64);
            let answer = Message::StartAnswer {
                nonce,
                statements,
                aging_heights: self.height_ages.list_aging_heights(now),
            };
            self.outbox.send_message(ReplicaMask::of(sender), answer);
        }
        peer.record_heartbeat(now, heartbeat);
        Ok(())
    }

    /// An invalid statement is no violation: a faulty predecessor of this process may have sent it.
    fn record_answer(&mut self, sender: ReplicaId, shown: &RecentStatements) {
        let (own, cluster) = (self.identity.replica, &self.identity.cluster);
        let is_valid = |held: &TickStatement| held.signer == own && held.is_valid(cluster);
        self.participation.record_answer(sender, shown, is_valid);
    }

    fn handle_finality_vote(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        vote: Vote,
    ) -> Result<(), Violation> {
        let is_well_formed =
            vote.signer == sender && matches!(vote.statement, Statement::Finalize(_));
        require(is_well_formed, "a malformed vote")?;
        if self.needs_finality_vote(&vote) && self.charge_signatures(now, sender, 1) {
            require(
                vote.is_valid(&self.identity.cluster),
                "an invalid signature",
            )?;
            self.add_finality_vote(now, vote);
        }
        Ok(())
    }

    fn handle_checkpoint_vote(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        vote: &CheckpointVote,
    ) -> Result<(), Violation> {
        require(vote.signer == sender, "another replica's checkpoint vote")?;
        if !self.pipeline.checkpoints.has_vote(vote) && self.charge_signatures(now, sender, 1) {
            // A key that is newer than the checkpoint proves nothing to others, but the link vouches for it.
            let cluster = &self.identity.cluster;
            let is_verifiable = vote.is_valid(cluster);
            let first_key_tick = *cluster.verifier.find_key_ticks(sender, u32::MAX).start();
            require(
                is_verifiable || vote.checkpoint.batch.tick < first_key_tick,
                "an invalid signature",
            )?;
            self.pipeline.checkpoints.add_vote(vote, is_verifiable);
            self.pipeline.checkpoints.count_votes(now, &self.live_votes);
        }
        Ok(())
    }

    /// Checks the stable checkpoint's votes among `votes`. One of its 5 may have an unknown key. Of
    /// the 4 others, 2 may be faulty and 1 replaced, so one is correct.
    fn handle_checkpoint_proof(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        votes: &[CheckpointVote],
    ) {
        let Some(&CheckpointVote { checkpoint, .. }) = votes.iter().find(|it| it.signer != sender)
        else {
            return;
        };
        let is_new = (self.pipeline.checkpoints.certified)
            .is_none_or(|held| held.batch.height < checkpoint.batch.height)
            // The previous release's votes name a state in its own format.
            && checkpoint.batch.tick > self.upgrades.previous_tick
            && !(self.identity.cluster.verifier).is_tick_obsolete(checkpoint.batch.tick);
        // A proof can fail repeatedly, and certificates can use up `unknown_key_budget`, so it has its own limit.
        let due_at = &mut self.cursors.checkpoint_proof_at[sender.index()];
        if is_new && now >= *due_at {
            *due_at = now + SILENCE_TIMEOUT;
            let signers: ReplicaMask = (votes.iter())
                .filter(|vote| {
                    vote.checkpoint == checkpoint && vote.is_valid(&self.identity.cluster)
                })
                .map(|vote| vote.signer)
                .collect();
            if signers.len() >= AGREEMENT_QUORUM - 1 {
                self.pipeline.checkpoints.record_proof(sender, &checkpoint);
            }
        }
    }

    fn handle_certificate(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        certificate: Certificate,
    ) -> Result<(), Violation> {
        let Statement::Finalize(batch) = certificate.statement else {
            return Err("a certificate that is no finalization");
        };
        let chain = &self.pipeline.chain;
        let is_new = (batch.height > chain.get_committed().height
            || batch.tick > self.participation.get_base().tick)
            && !chain.get_certificates().contains_key(&batch.height)
            && !self.identity.cluster.verifier.is_tick_obsolete(batch.tick);
        let are_keys_known = batch.tick <= self.pipeline.get_known_key_tick();
        let budget = match are_keys_known {
            true => &mut self.peers[sender].signature_budget,
            false => &mut self.peers[sender].unknown_key_budget,
        };
        if is_new && budget.try_spend_tokens(now, AGREEMENT_QUORUM as u64) {
            match certificate.verify(&self.identity.cluster) {
                Ok(()) => self.add_certificate(certificate),
                // It may have a key that this replica has yet to learn.
                Err(_) if !are_keys_known => {}
                Err(_) => return Err("an invalid certificate"),
            }
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        response: Response,
    ) -> Result<(), Violation> {
        match response {
            Response::Certificates(certificates) => {
                require(
                    certificates.len() <= MAX_CERTIFICATES_PER_RESPONSE,
                    "too many certificates",
                )?;
                (certificates.into_iter())
                    .try_for_each(|held| self.handle_certificate(now, sender, held))
            }
            Response::Checkpoints(votes) => {
                let max_count = MAX_IMAGE_COUNT + REPLICA_COUNT;
                require(votes.len() <= max_count, "too many checkpoint votes")?;
                self.handle_checkpoint_proof(now, sender, &votes);
                (votes.iter().filter(|vote| vote.signer == sender))
                    .try_for_each(|vote| self.handle_checkpoint_vote(now, sender, vote))
            }
            Response::Ancestors(batches) => {
                self.pipeline
                    .add_ancestors(now, sender, batches, &mut self.outbox);
                Ok(())
            }
            Response::FinalBatches { .. } => Err("a response for observers"),
            Response::Manifest { .. } | Response::Chunk { .. } => {
                let transfer = self.pipeline.transfer.as_mut();
                let is_valid =
                    transfer.is_none_or(|transfer| transfer.handle_response(now, sender, response));
                require(is_valid, "a false part of a snapshot")
            }
        }
    }

    /// Answers a peer within its budget. Above it, a request for a chunk gets an empty response, so
    /// that the peer asks another at once.
    fn answer_request(&mut self, now: Micros, sender: ReplicaId, request: &Request) {
        if let Request::Chunk { root, .. } = request
            && let Some(image) = self.pipeline.checkpoints.find_image(root)
        {
            (self.peers).scale_bulk_rates(sender, image.checkpoint.byte_count);
        }
        let peer = &mut self.peers[sender];
        let budgets = match request {
            Request::FinalBatches { .. } => return,
            Request::Certificates { .. } | Request::Checkpoints => {
                std::slice::from_mut(&mut peer.repair_budget)
            }
            _ => &mut peer.bulk_budgets[..],
        };
        let response = if budgets.iter().all(|budget| budget.has_tokens(now)) {
            let response = self.pipeline.serve_request(request);
            let cost = REQUEST_COST_BYTES + borsh::object_length(&response).unwrap_or(0);
            (budgets.iter_mut()).for_each(|budget| budget.spend_tokens(now, cost as u64));
            if let Response::Manifest { root, .. } | Response::Chunk { root, .. } = &response {
                self.pipeline
                    .checkpoints
                    .retain_served_image(now, sender, root);
            }
            response
        } else if let Request::Chunk { root, index } = *request
            && peer
                .repair_budget
                .try_spend_tokens(now, REQUEST_COST_BYTES as u64 / 8)
        {
            let bytes = Vec::new();
            Response::Chunk { root, index, bytes }
        } else {
            return;
        };
        (self.outbox).send_message(ReplicaMask::of(sender), Message::Response(response));
    }
}
