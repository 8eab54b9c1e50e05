//! Executes the commands about the cluster itself, and applies a confirmed change.

use super::CurrentState;
use super::clock::convert_to_logical_time;
use super::current::list_retired_flags;
use crate::{ExecutionError, Implementation};
use vumara_authority::{CommandHeader, SafetyMonitor, Snapshot};
use vumara_change::{
    ChangeRefusal, ClusterCommand, ClusterReply, CommandContext, DEVICE_PAGE_LENGTH, DeviceSummary,
    Transition,
};
use vumara_protocol::DeviceId;

impl CurrentState {
    pub(super) fn execute_cluster_command(
        &mut self,
        context: &CommandContext,
        header: &CommandHeader,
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
            ClusterCommand::CheckClosure { id } => self.check_closure(header, id)?,
        })
    }

    fn apply_transition(&mut self, transition: Transition) -> Result<ClusterReply, ExecutionError> {
        let replica = transition.change().amendment.replica.as_ref();
        let name = replica.and_then(|replica| replica.implementation.as_deref());
        if name.is_some_and(|name| Implementation::find(name).is_err()) {
            return Ok(ClusterReply::Refused(ChangeRefusal::InvalidReplica));
        }
        let next = convert_to_logical_time(transition.configuration());
        let successions = &transition.change().layout.successions;
        if let Err(conflict) = self.authority.apply_change(&next, successions) {
            return Ok(ClusterReply::Refused(conflict.into()));
        }
        self.monitor.check_change(&next, successions)?;
        self.configurations.apply_transition(transition);
        self.configuration = next;
        self.layout_tags = self.configurations.list_layout_tags();
        self.roster = self.configurations.chain().current().roster;
        self.retired_flags = list_retired_flags(&self.configuration.layout);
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
