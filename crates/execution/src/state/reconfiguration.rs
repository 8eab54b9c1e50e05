//! Executes the commands about the cluster itself, and applies a confirmed change.

use super::CurrentState;
use super::clock::convert_to_logical_time;
use super::retired_track::RetiredTrack;
use crate::{ExecutionError, Implementation};
use vumara_authority::{SafetyMonitor, Snapshot};
use vumara_change::{
    ChangeRefusal, ClusterCommand, ClusterReply, CommandContext, DEVICE_PAGE_LENGTH, DeviceSummary,
    Transition,
};
use vumara_protocol::DeviceId;

impl CurrentState {
    pub(super) fn execute_cluster_command(
        &mut self,
        context: &CommandContext,
        command: ClusterCommand,
    ) -> Result<ClusterReply, ExecutionError> {
        let (configurations, batch) = (&mut self.configurations, self.last_batch);
        Ok(match command {
            ClusterCommand::ProposeChange {
                byte_count,
                offset,
                bytes,
            } => {
                match configurations.add_part(
                    context,
                    self.configuration.parameters.confirmation_window_ms,
                    (byte_count, offset, &bytes),
                ) {
                    Ok(transition) => self.apply_transition(transition)?,
                    Err(reply) => *reply,
                }
            }
            ClusterCommand::ShowConfiguration => configurations.show_configuration(batch),
            ClusterCommand::ReadChange { number, offset } => {
                configurations.read_change(number, offset)
            }
            ClusterCommand::ListDevices { first_device } => self.list_devices(first_device),
            ClusterCommand::CheckClosure { id } => {
                self.check_closure(context.dispatcher, context.timestamp_ms, id)?
            }
        })
    }

    fn apply_transition(&mut self, transition: Transition) -> Result<ClusterReply, ExecutionError> {
        let replica = transition.change().amendment.replica.as_ref();
        let name = replica.and_then(|replica| replica.implementation.as_deref());
        if name.is_some_and(|name| Implementation::find(name).is_err()) {
            return Ok(ClusterReply::Refused(ChangeRefusal::InvalidReplica));
        }
        for &block in &transition.change().layout.retired_blocks {
            if let Some(holder) = self.withheld_blocks.find_holder(block) {
                let refusal = ChangeRefusal::BlockHeld { block, holder };
                return Ok(ClusterReply::Refused(refusal));
            }
        }
        let snapshot = self.export_checked_snapshot()?;
        let snapshot = match self.configurations.apply_transition(
            transition,
            snapshot,
            convert_to_logical_time,
        ) {
            Ok(snapshot) => snapshot,
            Err(refusal) => return Ok(ClusterReply::Refused(refusal)),
        };
        self.configuration = convert_to_logical_time(self.configurations.current());
        self.reconfigure_rules(&snapshot);
        self.layout_tags = self.configurations.list_layout_tags();
        self.roster = self.configurations.chain().current().roster;
        self.retired_track = RetiredTrack::new(&self.configuration.layout);
        self.table = self.table.resize(self.roster.device_count());
        let answer_count = self.roster.device_count() - self.roster.initial_counts()[0];
        self.last_answers.resize(answer_count as usize, None);
        Ok(self.configurations.show_configuration(self.last_batch))
    }

    pub(super) fn export_checked_snapshot(&self) -> Result<Snapshot, ExecutionError> {
        let snapshot = self.authority.export_snapshot();
        self.monitor.check_snapshot(&snapshot)?;
        Ok(snapshot)
    }

    /// Like [`Self::import_snapshot`], for the current state under a new configuration.
    fn reconfigure_rules(&mut self, snapshot: &Snapshot) {
        let Some(authority) = self.authority.reconfigure(&self.configuration, snapshot) else {
            return self.import_snapshot(snapshot);
        };
        self.authority = authority;
        self.monitor = SafetyMonitor::restore(&self.configuration, snapshot);
    }

    pub(super) fn import_snapshot(&mut self, snapshot: &Snapshot) {
        let configuration = &self.configuration;
        self.authority = self.implementation.restore(configuration, snapshot);
        self.monitor = SafetyMonitor::restore(configuration, snapshot);
    }

    fn list_devices(&self, first_device: DeviceId) -> ClusterReply {
        let mut devices = ((first_device.0..self.roster.device_count()).map(DeviceId))
            .filter(|&device| self.roster.classify_device(device).is_some());
        let summarize_device = |device| {
            let session = self.table.load_session(device);
            DeviceSummary {
                device,
                generation: session.last_input.generation,
                session: session.number(),
                last_input_ms: session.batch_time_ms,
            }
        };
        ClusterReply::Devices {
            entries: (devices
                .by_ref()
                .take(DEVICE_PAGE_LENGTH)
                .map(summarize_device))
            .collect(),
            next_device: devices.next(),
        }
    }
}
