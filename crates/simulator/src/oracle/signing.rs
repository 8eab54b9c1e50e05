//! When a correct replica may sign: only what is durable or reserved, and after a restart only what
//! no earlier process can have signed.

use super::statements::{Failure, SentStatements};
use crate::host::Disk;
use crate::world::World;
use crate::{Check, Damage, Effect, Micros};
use std::collections::{BTreeMap, HashSet};
use vumara_consensus::coordination::FIRST_COORDINATED_BALLOT;
use vumara_consensus::message::{InputSet, Message};
use vumara_consensus::timing::MAX_OPEN_TICKS;
use vumara_consensus::{HorizonRecord, LogRecord, StartState, UpgradeExport};
use vumara_protocol::{Claim, REPLICA_COUNT, ReplicaId, Statement, TickStatement};

#[derive(Default)]
struct Signer {
    /// The signatures of the votes that have reached its disk.
    durable_votes: HashSet<[u8; 64]>,
    /// The last one on its disk.
    horizon_record: HorizonRecord,
    nonce: u64,
    /// Whether the process has neither rejoined nor resumed.
    is_starting: bool,
}

#[derive(Default)]
pub(crate) struct SigningOracle {
    signers: [Signer; REPLICA_COUNT],
    sent: SentStatements,
    /// By restart nonce, the lowest tick of a set that holds it.
    nonce_ticks: BTreeMap<u64, u64>,
    /// By tick, when a correct replica first sent a set.
    start_times: BTreeMap<u64, Micros>,
    /// The most time between the sets of two correct replicas for one tick.
    pub(crate) max_skew_us: Micros,
}

impl SigningOracle {
    pub(crate) fn record_start(&mut self, replica: ReplicaId, start: &StartState) {
        let signer = &mut self.signers[replica.index()];
        (signer.nonce, signer.is_starting) = (start.restart_nonce, true);
        signer.horizon_record = (start.records.iter().rev())
            .find_map(|record| match record {
                LogRecord::Horizon(horizon_record) => Some(*horizon_record),
                _ => None,
            })
            .unwrap_or_default();
    }
}

impl World {
    fn record_result(&mut self, result: Result<(), Failure>) {
        if let Err((check, message)) = result {
            self.add_violation(check, message);
        }
    }

    /// Exempts the process of `replica` from the start-up rule. It stays subject to every other check,
    /// also if its predecessor's disk was old.
    pub(crate) fn record_admitted_successor(&mut self, replica: ReplicaId) {
        self.signing.signers[replica.index()].is_starting = false;
        *self.safety.get_damage(replica) = None;
    }

    /// Checks that only a rejoin, and no upgrade, ends the loss of the vote history of `replica`.
    pub(crate) fn check_exported_history(&mut self, replica: ReplicaId, export: &UpgradeExport) {
        let is_lost = self.signing.signers[replica.index()]
            .horizon_record
            .is_history_lost;
        if is_lost && self.is_correct(replica) && !export.is_history_lost && !export.is_admitted {
            let message = format!("replica={replica} exports its lost vote history as intact");
            self.add_violation(Check::VoteDurability, message);
        }
    }

    pub(crate) fn check_synced_record(&mut self, replica: ReplicaId, record: &LogRecord) {
        if !self.is_correct(replica) {
            return;
        }
        match record {
            LogRecord::Statements(statements) => {
                for statement in statements.iter().filter(|held| held.signer == replica) {
                    let votes = &mut self.signing.signers[replica.index()].durable_votes;
                    if matches!(statement.claim, Claim::Votes { .. })
                        && votes.insert(statement.signature.0)
                    {
                        self.check_start_rule(replica, statement.tick);
                    }
                }
            }
            LogRecord::Certificate(certificate) => {
                if let Statement::Finalize(batch) = certificate.statement {
                    self.check_final_batch(replica, batch);
                }
            }
            LogRecord::Batch(batch) => self.check_final_batch(replica, batch.id()),
            LogRecord::Horizon(horizon_record) => {
                self.check_horizon_record(replica, *horizon_record)
            }
            _ => {}
        }
    }

    fn check_horizon_record(&mut self, replica: ReplicaId, horizon_record: HorizonRecord) {
        let held = &mut self.signing.signers[replica.index()].horizon_record;
        let previous = std::mem::replace(held, horizon_record);
        if horizon_record.horizon_tick < previous.horizon_tick
            || horizon_record.floor_tick < previous.floor_tick
        {
            let message = format!("replica={replica} lowered {previous:?} to {horizon_record:?}");
            self.add_violation(Check::VoteDurability, message);
        }
        if horizon_record.is_history_lost && !previous.is_history_lost {
            if let Some(damage @ Damage::Rollback) = self.safety.get_damage(replica) {
                *damage = Damage::CorruptLog;
                return self.count_effect(Effect::OldDiskExposed);
            }
            let message = format!("replica={replica} takes its intact log to be old");
            self.add_violation(Check::FalseDetection, message);
        }
        let nonce = self.signing.signers[replica.index()].nonce;
        if let Some(nonce_tick) = self.signing.nonce_ticks.get(&nonce)
            && previous.is_history_lost
            && !horizon_record.is_history_lost
            && horizon_record.floor_tick < nonce_tick + MAX_OPEN_TICKS
        {
            let message = format!(
                "replica={replica} lost its votes, but has only {horizon_record:?} after nonce_tick={nonce_tick}"
            );
            self.add_violation(Check::VoteDurability, message);
        }
        self.check_recovery(replica);
    }

    /// Ends the damage of `replica` once its log is complete for every tick that it may still need.
    fn check_recovery(&mut self, replica: ReplicaId) {
        let signer = &mut self.signing.signers[replica.index()];
        let (horizon_record, base_tick) = (signer.horizon_record, signer.horizon_record.base.tick);
        if horizon_record.is_history_lost || base_tick < horizon_record.floor_tick {
            return;
        }
        let nonce_tick = self.signing.nonce_ticks.get(&signer.nonce);
        let has_rejoined = nonce_tick.is_some_and(|tick| base_tick >= tick + MAX_OPEN_TICKS)
            && std::mem::take(&mut signer.is_starting);
        (self.safety.get_damage(replica))
            .take_if(|damage| has_rejoined || matches!(damage, Damage::Wipe | Damage::CorruptLog));
        (self.report).count_effects(Effect::RejoinByNonce, has_rejoined.into());
    }

    /// A process that signs within [`MAX_OPEN_TICKS`] of its nonce has resumed from its log.
    fn check_start_rule(&mut self, replica: ReplicaId, tick: u64) {
        let signer = &mut self.signing.signers[replica.index()];
        let nonce_tick = self.signing.nonce_ticks.get(&signer.nonce);
        if nonce_tick.is_some_and(|nonce_tick| tick > nonce_tick + MAX_OPEN_TICKS)
            || !std::mem::take(&mut signer.is_starting)
        {
            return;
        }
        self.count_effect(Effect::ResumeFromLog);
        match *self.safety.get_damage(replica) {
            Some(Damage::Rollback) => {
                tracing::warn!(%replica, "an old disk that no peer exposed counts as a fault");
                self.safety.faulty.insert(replica);
            }
            Some(Damage::CorruptSnapshot) => *self.safety.get_damage(replica) = None,
            _ => {}
        }
    }

    /// Checks what the node of `sender` emits, and learns the nonces in anyone's sets.
    pub(crate) fn check_sent_message(&mut self, sender: ReplicaId, message: &Message) {
        match message {
            Message::Set(set) => {
                let is_undecided = set.tick > self.safety.get_final_batch().tick;
                for nonce in set.restart_nonces.iter().filter(|_| is_undecided) {
                    let tick = self.signing.nonce_ticks.entry(*nonce).or_insert(set.tick);
                    *tick = set.tick.min(*tick);
                }
                if set.owner == sender && self.is_correct(sender) {
                    self.check_set(set);
                }
            }
            Message::Statements(statements) if self.is_correct(sender) => {
                (statements.iter().filter(|held| held.signer == sender))
                    .for_each(|statement| self.check_statement(statement));
            }
            _ => {}
        }
    }

    fn check_horizon(&mut self, replica: ReplicaId, tick: u64) {
        self.check_start_rule(replica, tick);
        self.check_release_tick(replica, tick);
        let horizon = (self.signing.signers[replica.index()].horizon_record).horizon_tick;
        if tick > horizon {
            let message = format!("replica={replica} signed tick={tick} above horizon={horizon}");
            self.add_violation(Check::VoteDurability, message);
        }
    }

    fn check_set(&mut self, set: &InputSet) {
        let (tick, owner, digest) = (set.tick, set.owner, set.compute_digest());
        if self.signing.sent.get_set(tick, owner) != Some(digest) {
            self.check_horizon(owner, tick);
            let started_at = *self.signing.start_times.entry(tick).or_insert(self.now);
            self.signing.max_skew_us = self.signing.max_skew_us.max(self.now - started_at);
            let result = self.signing.sent.add_set(tick, owner, digest);
            if self.is_correct(owner) {
                self.record_result(result);
            }
        }
    }

    fn check_statement(&mut self, statement: &TickStatement) {
        let (tick, signer, claim) = (statement.tick, statement.signer, &statement.claim);
        if self.signing.sent.has_claim(tick, signer, claim) {
            return;
        }
        let durable_votes = &self.signing.signers[signer.index()].durable_votes;
        match *claim {
            Claim::Votes { .. } if !durable_votes.contains(&statement.signature.0) => {
                let message = format!("replica={signer} sent {claim:?} of tick={tick} unsynced");
                self.add_violation(Check::VoteDurability, message);
            }
            Claim::Votes { ballot, .. } => (self.report).count_effects(
                Effect::CoordinatedBallot,
                (ballot >= FIRST_COORDINATED_BALLOT).into(),
            ),
            _ => self.check_horizon(signer, tick),
        }
        if self.is_correct(signer) {
            let result = (self.signing.sent).add_claim(self.safety.faulty, tick, signer, claim);
            self.record_result(result);
        }
    }

    /// Checks that `replica` could serve the batch that it states to be final.
    pub(crate) fn check_finality_vote(
        &mut self,
        replica: ReplicaId,
        message: &Message,
        disk: &Disk,
    ) {
        if let Message::Finalize(vote) = message
            && let Statement::Finalize(batch) = vote.statement
            && self.is_correct(replica)
        {
            self.check_final_batch(replica, batch);
            if !disk.has_batch(&batch) {
                let message = format!("replica={replica} finalized {batch:?} without it on disk");
                self.add_violation(Check::VoteDurability, message);
            }
        }
    }
}
