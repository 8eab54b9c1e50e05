//! What must hold under any faults, while at most 2 replicas lie or have lost data.

use super::divergence::Divergence;
use crate::host::{Disk, MAX_CLOCK_SKEW_MS};
use crate::world::World;
use crate::{Check, Damage, Effect};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use vumara_consensus::message::Message;
use vumara_consensus::{ExecutionCommand, ExecutionEvent, Horizon, LogRecord, NodeStatus};
use vumara_protocol::frame::DeviceFrame;
use vumara_protocol::{
    Batch, BatchId, Checkpoint, Input, InputKind, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId,
    ReplicaMask, Statement,
};

/// Clocks count whole milliseconds from different origins, so following batch time can gain a few.
const ROUNDING_ALLOWANCE_MS: u64 = 10;

#[derive(Default)]
struct ReplicaRecord {
    /// Per view, the votes that reached the disk, and whether each was sent.
    votes: BTreeMap<u64, Vec<(Statement, bool)>>,
    /// Damage that the replica has not recovered from.
    damage: Option<Damage>,
    /// Present once a defect was injected.
    divergence: Option<Divergence>,
    horizon: Horizon,
    /// Whether the process has not yet passed the start-up rule.
    is_starting: bool,
}

#[derive(Default)]
pub(crate) struct SafetyOracle {
    /// The configured faulty replicas, and those that resumed from an old disk.
    pub(crate) faulty: ReplicaMask,
    pub(crate) highest_view: u64,
    pub(crate) sent_inputs: HashSet<Input>,
    replicas: [ReplicaRecord; REPLICA_COUNT],
    certified: BTreeMap<u64, BTreeSet<Statement>>,
    /// By height, from 1.
    chain: BTreeMap<u64, BatchId>,
    results: BTreeMap<u64, Option<u64>>,
    checkpoints: BTreeMap<u64, Checkpoint>,
    fast_clocks: ReplicaMask,
}

impl SafetyOracle {
    pub(crate) fn new(faulty: ReplicaMask) -> Self {
        Self {
            faulty,
            ..Self::default()
        }
    }

    pub(crate) fn get_final_batch(&self) -> BatchId {
        self.chain.values().next_back().copied().unwrap_or_default()
    }

    pub(crate) fn get_final_height(&self) -> u64 {
        self.get_final_batch().height
    }

    pub(crate) fn find_damaged(&self) -> ReplicaMask {
        ReplicaId::all()
            .filter(|replica| self.replicas[replica.index()].damage.is_some())
            .collect()
    }

    /// The replicas that a defect was injected into, repaired or not.
    pub(crate) fn find_defective(&self) -> ReplicaMask {
        ReplicaId::all()
            .filter(|replica| self.replicas[replica.index()].divergence.is_some())
            .collect()
    }

    pub(crate) fn is_diverged(&self, replica: ReplicaId) -> bool {
        (self.replicas[replica.index()].divergence)
            .is_some_and(|divergence| !divergence.is_repaired())
    }

    pub(crate) fn record_armed_defect(&mut self, replica: ReplicaId) {
        self.replicas[replica.index()]
            .divergence
            .get_or_insert_default();
    }

    pub(crate) fn record_damage(&mut self, replica: ReplicaId, damage: Damage) {
        let known = &mut self.replicas[replica.index()].damage;
        // A lost snapshot leaves the log as old as it was.
        if known.is_none() || damage != Damage::CorruptSnapshot {
            *known = Some(damage);
        }
    }

    /// Records the opens in `frames`, which a client wrote, because probes have no client event.
    pub(crate) fn record_sent_opens(&mut self, mut frames: &[u8]) {
        while let Some(frame) =
            DeviceFrame::parse(&mut frames).expect("a client writes valid frames")
        {
            let mut inputs = vumara_protocol::InputList::default();
            match frame {
                DeviceFrame::Input(input) => inputs.push(input.get_input()),
                DeviceFrame::InputGroup(group) => {
                    (group.decode_into(&mut inputs)).expect("a client writes valid groups")
                }
                _ => {}
            }
            let opens = inputs
                .iter()
                .filter(|input| input.header.kind == InputKind::Open);
            self.sent_inputs.extend(opens.map(Input::from));
        }
    }

    pub(crate) fn record_clock_step(&mut self, replica: ReplicaId, step_ms: i64) {
        if step_ms > 0 {
            self.fast_clocks.insert(replica);
        }
    }

    pub(crate) fn record_start(&mut self, replica: ReplicaId, records: &[LogRecord]) {
        let record = &mut self.replicas[replica.index()];
        record.is_starting = true;
        record.horizon = (records.iter().rev())
            .find_map(|record| match record {
                LogRecord::Horizon(horizon) => Some(*horizon),
                _ => None,
            })
            .unwrap_or_default();
    }
}

impl World {
    fn is_correct(&self, replica: ReplicaId) -> bool {
        !self.safety.faulty.contains(replica)
    }

    pub(crate) fn record_defect(&mut self, replica: ReplicaId) {
        self.count_effect(Effect::Defect);
        let divergence = Divergence::at_height(self.safety.get_final_height());
        self.safety.replicas[replica.index()].divergence = Some(divergence);
    }

    pub(crate) fn check_synced_record(&mut self, replica: ReplicaId, record: &LogRecord) {
        if !self.is_correct(replica) {
            return;
        }
        match record {
            LogRecord::Vote(vote) => {
                let votes = &mut self.safety.replicas[replica.index()].votes;
                (votes.entry(vote.statement.view()).or_default()).push((vote.statement, false));
            }
            LogRecord::Certificate(certificate) => self.check_certified(certificate.statement),
            LogRecord::Horizon(horizon) => self.check_horizon(replica, *horizon),
            LogRecord::Batch(_) | LogRecord::CheckpointVotes(_) => {}
        }
    }

    fn check_horizon(&mut self, replica: ReplicaId, horizon: Horizon) {
        let record = &mut self.safety.replicas[replica.index()];
        let previous = std::mem::replace(&mut record.horizon, horizon);
        // Resuming from the log raises the rejoin view too, but only to the floor.
        let resumed = Horizon {
            rejoin_view: previous.floor_view,
            is_history_lost: false,
            ..previous
        };
        let is_resumed = horizon == resumed && !previous.is_history_lost;
        if horizon.rejoin_view > previous.rejoin_view && !is_resumed {
            (record.damage, record.is_starting) = (None, false);
            self.count_effect(Effect::RejoinByNonce);
        } else if horizon.is_history_lost && !previous.is_history_lost {
            if record.damage == Some(Damage::Rollback) {
                return self.count_effect(Effect::OldDiskExposed);
            }
            let message = format!("replica={replica} takes its intact log to be old");
            self.add_violation(Check::FalseAccusation, message);
        }
    }

    fn check_certified(&mut self, statement: Statement) {
        self.safety.highest_view = self.safety.highest_view.max(statement.view());
        let known = self.safety.certified.entry(statement.view()).or_default();
        if !known.insert(statement) {
            return;
        }
        let is_nullified = known.contains(&Statement::Nullify(statement.view()));
        let is_ambiguous = is_nullified && known.len() == 2;
        if let Some(other) = known.iter().find(|other| other.conflicts_with(&statement)) {
            let message = format!("both {other:?} and {statement:?} have a certificate");
            self.add_violation(Check::CertificateConflict, message);
        } else if is_ambiguous {
            self.count_effect(Effect::NotarizedAndNullified);
        }
    }

    pub(crate) fn check_sent_message(&mut self, replica: ReplicaId, message: &Message) {
        if !self.is_correct(replica) {
            return;
        }
        match message {
            Message::Vote(vote) => self.check_own_vote(replica, vote.statement),
            Message::Proposal(proposal) => {
                self.check_own_vote(replica, Statement::Notarize(proposal.batch));
            }
            Message::Certificate(certificate)
                if certificate.iter_votes().any(|vote| vote.signer == replica) =>
            {
                self.check_sent_vote(replica, certificate.statement);
            }
            _ => {}
        }
    }

    /// A replica that votes without having rejoined by its nonce has resumed from its log.
    fn check_own_vote(&mut self, replica: ReplicaId, statement: Statement) {
        let record = &mut self.safety.replicas[replica.index()];
        if std::mem::take(&mut record.is_starting) {
            self.report.count_effects(Effect::ResumeFromLog, 1);
            if record.damage.take() == Some(Damage::Rollback) {
                tracing::warn!(%replica, "an old disk that no peer exposed counts as a fault");
                self.safety.faulty.insert(replica);
                return;
            }
        }
        self.check_sent_vote(replica, statement);
    }

    fn check_sent_vote(&mut self, replica: ReplicaId, statement: Statement) {
        let record = &mut self.safety.replicas[replica.index()];
        let votes = record.votes.entry(statement.view()).or_default();
        let conflict = (votes.iter())
            .find(|(other, is_sent)| *is_sent && other.conflicts_with(&statement))
            .map(|(other, _)| *other);
        if let Some((_, is_sent)) = votes.iter_mut().find(|(other, _)| *other == statement) {
            *is_sent = true;
        } else {
            votes.push((statement, true));
            let message = format!("replica={replica} sent {statement:?} before syncing it");
            self.add_violation(Check::VoteDurability, message);
        }
        if let Some(other) = conflict {
            let message = format!("replica={replica} sent both {other:?} and {statement:?}");
            self.add_violation(Check::VoteConflict, message);
        }
    }

    pub(crate) fn check_notarized_body(
        &mut self,
        replica: ReplicaId,
        message: &Message,
        disk: &Disk,
    ) {
        let batch = match message {
            Message::Proposal(proposal) => proposal.batch,
            Message::Vote(vote) if let Statement::Notarize(batch) = vote.statement => batch,
            _ => return,
        };
        if self.is_correct(replica) && !disk.has_body(&batch) {
            let message = format!("replica={replica} voted for {batch:?} without its body on disk");
            self.add_violation(Check::VoteDurability, message);
        }
    }

    pub(crate) fn check_command(&mut self, replica: ReplicaId, command: &ExecutionCommand) {
        if self.config.faulty.contains(replica) {
            return;
        }
        match command {
            ExecutionCommand::Execute { batch, .. } => {
                let is_new = !self.safety.chain.contains_key(&batch.id().height);
                self.check_final_batch(replica, batch.parent());
                self.check_final_batch(replica, batch.id());
                if is_new {
                    self.check_contents(batch);
                }
            }
            ExecutionCommand::Restore(image) => self.check_checkpoint(replica, image.checkpoint),
            ExecutionCommand::SetReplying(_) => {}
        }
    }

    fn check_final_batch(&mut self, replica: ReplicaId, batch: BatchId) {
        let known = *self.safety.chain.entry(batch.height).or_insert(batch);
        if known != batch {
            let message = format!("replica={replica} executes {batch:?}, but {known:?} is final");
            self.add_violation(Check::Agreement, message);
        }
    }

    fn check_contents(&mut self, batch: &Batch) {
        let id = batch.id();
        tracing::debug!(?id, input_count = batch.inputs().input_count, "final");
        (self.report).extend_trace(u64::from_le_bytes(std::array::from_fn(|index| {
            id.digest.0[index]
        })));
        let inputs = batch.inputs().decode();
        let is_authentic = (inputs.as_ref()).is_ok_and(|inputs| {
            inputs
                .iter()
                .all(|input| self.safety.sent_inputs.contains(input))
        });
        if !is_authentic {
            let message = format!("{id:?} has an input that no device sent: {inputs:?}");
            self.add_violation(Check::InputAuthenticity, message);
        }
        let wrong_clocks = self.safety.fast_clocks.union(self.config.faulty);
        let latest_ms = self.read_true_time_ms() + MAX_CLOCK_SKEW_MS as u64 + ROUNDING_ALLOWANCE_MS;
        if wrong_clocks.len() <= MAX_FAULTY_COUNT && id.time_ms > latest_ms {
            self.add_violation(
                Check::BatchTime,
                format!("{id:?} is after time_ms={latest_ms}"),
            );
        }
    }

    fn check_checkpoint(&mut self, replica: ReplicaId, checkpoint: Checkpoint) {
        self.check_final_batch(replica, checkpoint.batch);
        if let Some(divergence) = &mut self.safety.replicas[replica.index()].divergence {
            divergence.record_checkpoint(checkpoint);
        } else {
            let known =
                *(self.safety.checkpoints.entry(checkpoint.batch.height)).or_insert(checkpoint);
            if known != checkpoint {
                let message =
                    format!("replica={replica} has {checkpoint:?}, another has {known:?}");
                self.add_violation(Check::Execution, message);
            }
        }
        for record in &mut self.safety.replicas {
            if let Some(divergence) = &mut record.divergence {
                divergence.compare_checkpoint(&self.safety.checkpoints);
            }
        }
    }

    pub(crate) fn check_execution_event(&mut self, replica: ReplicaId, event: &ExecutionEvent) {
        if self.config.faulty.contains(replica) {
            return;
        }
        let is_defective = self.safety.find_defective().contains(replica);
        match event {
            ExecutionEvent::Executed { .. } | ExecutionEvent::Failed { .. } if is_defective => {}
            ExecutionEvent::Executed { batch, result } => {
                if self.safety.results.entry(batch.height).or_insert(*result) != result {
                    let message = format!("replica={replica} has other answers for {batch:?}");
                    self.add_violation(Check::Execution, message);
                }
            }
            ExecutionEvent::SnapshotSynced(image) => {
                self.check_checkpoint(replica, image.checkpoint)
            }
            ExecutionEvent::Failed { height, reason } => {
                let message = format!("replica={replica} failed at height={height}: {reason}");
                self.add_violation(Check::Execution, message);
            }
            ExecutionEvent::Restored(_) => {}
        }
    }

    pub(crate) fn check_status(&mut self, replica: ReplicaId, status: &NodeStatus) {
        if !self.is_correct(replica) {
            return;
        }
        self.report
            .count_effects(Effect::StateTransfer, status.transfer_count);
        self.report
            .count_effects(Effect::ViewTimeout, status.timeout_count);
        if self.safety.find_defective().contains(replica) {
            let restore_count =
                status.execution_alarm_count - u64::from(status.execution_alarm.is_some());
            self.report
                .count_effects(Effect::RestoreAfterAlarm, restore_count);
        } else if status.execution_alarm_count > 0 {
            let message = format!(
                "replica={replica} raised an alarm: {:?}",
                status.execution_alarm
            );
            self.add_violation(Check::Execution, message);
        }
        for peer in &status.peers {
            (self.report).count_effects(
                Effect::EquivocationProof,
                peer.equivocation.is_some().into(),
            );
            if self.is_correct(peer.replica) && peer.violation_count > 0 {
                let message = format!("replica={replica} banned replica={}", peer.replica);
                self.add_violation(Check::FalseAccusation, message);
            }
        }
    }
}
