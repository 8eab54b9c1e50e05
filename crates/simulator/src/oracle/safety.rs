//! What must hold under any faults, while at most 2 replicas lie or have lost data.

use super::divergence::Divergence;
use crate::host::MAX_CLOCK_SKEW_MS;
use crate::world::World;
use crate::{Check, Damage, Effect};
use std::collections::{BTreeMap, HashSet};
use vumara_consensus::{ExecutionCommand, ExecutionEvent, NodeStatus};
use vumara_protocol::frame::DeviceFrame;
use vumara_protocol::{
    Batch, BatchId, Checkpoint, Input, InputKind, MAX_FAULTY_COUNT, REPLICA_COUNT, ReplicaId,
    ReplicaMask,
};

/// Clocks count whole milliseconds from different origins, so following batch time can gain a few.
const ROUNDING_TOLERANCE_MS: u64 = 10;

#[derive(Default)]
struct ReplicaRecord {
    /// Damage that the replica has not recovered from.
    damage: Option<Damage>,
    /// Present once a defect was injected.
    divergence: Option<Divergence>,
}

#[derive(Default)]
pub(crate) struct SafetyOracle {
    /// The configured faulty replicas, and those that resumed from an old disk.
    pub(crate) faulty: ReplicaMask,
    pub(crate) sent_inputs: HashSet<Input>,
    /// The inputs that a correct replica has authenticated.
    pub(crate) received_inputs: HashSet<Input>,
    /// The highest batch that a correct replica has passed to execution.
    final_batch: BatchId,
    replicas: [ReplicaRecord; REPLICA_COUNT],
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
        self.final_batch
    }

    pub(crate) fn get_batch(&self, height: u64) -> Option<BatchId> {
        self.chain.get(&height).copied()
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

    /// Records the inputs in `frames`, which a client wrote, whose kind `is_recorded`.
    pub(crate) fn record_sent_inputs(
        &mut self,
        mut frames: &[u8],
        is_recorded: fn(InputKind) -> bool,
    ) {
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
            let recorded = inputs.iter().filter(|input| is_recorded(input.header.kind));
            self.sent_inputs.extend(recorded.map(Input::from));
        }
    }

    pub(crate) fn record_clock_step(&mut self, replica: ReplicaId, step_ms: i64) {
        if step_ms > 0 {
            self.fast_clocks.insert(replica);
        }
    }

    pub(super) fn get_damage(&mut self, replica: ReplicaId) -> &mut Option<Damage> {
        &mut self.replicas[replica.index()].damage
    }
}

impl World {
    pub(crate) fn is_correct(&self, replica: ReplicaId) -> bool {
        !self.safety.faulty.contains(replica)
    }

    pub(crate) fn record_defect(&mut self, replica: ReplicaId) {
        self.count_effect(Effect::Defect);
        let divergence = Divergence::at_height(self.safety.get_final_height());
        self.safety.replicas[replica.index()].divergence = Some(divergence);
    }

    pub(crate) fn check_command(&mut self, replica: ReplicaId, command: &ExecutionCommand) {
        if self.config.faulty.contains(replica) {
            return;
        }
        match command {
            ExecutionCommand::Execute { batch, .. } => {
                let is_new = batch.id().height > self.safety.get_final_height();
                self.check_final_batch(replica, batch.parent());
                self.check_final_batch(replica, batch.id());
                if is_new {
                    self.safety.final_batch = batch.id();
                    self.check_contents(batch);
                }
            }
            ExecutionCommand::Restore(image) => self.check_checkpoint(replica, image.checkpoint),
            ExecutionCommand::SetReplying(_) => {}
        }
    }

    pub(super) fn check_final_batch(&mut self, replica: ReplicaId, batch: BatchId) {
        let known = *self.safety.chain.entry(batch.height).or_insert(batch);
        if known != batch {
            let message = format!("replica={replica} has {batch:?}, but {known:?} is final");
            self.add_violation(Check::Agreement, message);
        }
    }

    fn check_contents(&mut self, batch: &Batch) {
        let id = batch.id();
        tracing::debug!(?id, input_count = batch.inputs().input_count, "final");
        (self.report).extend_trace(u64::from_le_bytes(std::array::from_fn(|index| {
            id.digest.0[index]
        })));
        let mut inputs = Vec::new();
        let result = batch.inputs().visit_inputs(|input| {
            if !self.load.record_final(id.height, &input.header) {
                inputs.push(Input::from(input));
            }
        });
        let forged_input = inputs.iter().find(|input| {
            !self.safety.sent_inputs.contains(input) || !self.safety.received_inputs.contains(input)
        });
        if result.is_err() || forged_input.is_some() {
            let message = format!("{id:?} has {forged_input:?}, which no correct replica received");
            self.add_violation(Check::InputAuthenticity, message);
        }
        self.time.record_final_batch(self.now, id.height, &inputs);
        let wrong_clocks = self.safety.fast_clocks.union(self.config.faulty);
        let latest_ms = self.read_true_time_ms() + MAX_CLOCK_SKEW_MS as u64 + ROUNDING_TOLERANCE_MS;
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
        if let ExecutionEvent::Executed { batch, .. } = event {
            self.record_load_executed(replica, batch.height);
        }
        if let ExecutionEvent::SnapshotSynced(image) = event {
            (self.upgrades).record_synced_snapshot(replica, image.checkpoint);
        }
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
            ExecutionEvent::Restored(_)
            | ExecutionEvent::Relay(..)
            | ExecutionEvent::LinkSigned(_)
            | ExecutionEvent::RevocationsPending(_)
            | ExecutionEvent::UpgradeScheduled(_) => {}
        }
    }

    pub(crate) fn check_status(&mut self, replica: ReplicaId, status: &NodeStatus) {
        if !self.is_correct(replica) {
            return;
        }
        self.report
            .count_effects(Effect::StateTransfer, status.transfer_count);
        self.report
            .count_effects(Effect::SplitTick, status.split_tick_count);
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
                self.add_violation(Check::FalseDetection, message);
            }
        }
    }
}
