//! Executes the commands about the cluster itself, and applies a confirmed change.

use super::CurrentState;
use super::clock::convert_to_logical_time;
use super::current::list_retired_flags;
use crate::{ExecutionError, Implementation};
use vumara_authority::Restriction::{self, Closure, SpeedLimit, StopBlocks};
use vumara_authority::{
    BlockId, Command, CommandHeader, DispatcherId, Recovery, RestrictionId, RestrictionRecord,
    SafetyMonitor, Snapshot,
};
use vumara_change::{
    Change, ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply, CommandContext,
    DEVICE_PAGE_LENGTH, DeviceSummary, Transition,
};
use vumara_protocol::DeviceId;

impl CurrentState {
    pub(super) fn execute_cluster_command(
        &mut self,
        context: &CommandContext,
        header: &CommandHeader,
        command: ClusterCommand,
    ) -> Result<ClusterReply, ExecutionError> {
        let window_ms =
            self.configuration.parameters.confirmation_window_ms - self.compute_window_margin_ms();
        let (configurations, batch) = (&mut self.configurations, self.last_batch);
        let (command, checks) = command.split_checks();
        Ok(match command {
            ClusterCommand::ProposeChange {
                byte_count,
                offset,
                bytes,
            }
            | ClusterCommand::ProposeCheckedChange {
                byte_count,
                offset,
                bytes,
                ..
            } => match configurations.add_part(context, window_ms, byte_count, offset, &bytes) {
                Ok(transition) => self.apply_transition(header, transition, checks)?,
                Err(reply) => *reply,
            },
            ClusterCommand::ShowConfiguration => configurations.show_configuration(batch),
            ClusterCommand::ReadChange { number, offset } => {
                configurations.read_change(number, offset)
            }
            ClusterCommand::ListDevices { first_device } => self.list_devices(first_device),
            ClusterCommand::CheckClosure { id } => self.check_closure(header, id)?,
        })
    }

    fn apply_transition(
        &mut self,
        header: &CommandHeader,
        transition: Transition,
        checks: ChangeChecks,
    ) -> Result<ClusterReply, ExecutionError> {
        let replica = transition.change().amendment.replica.as_ref();
        let name = replica.and_then(|replica| replica.implementation.as_deref());
        if name.is_some_and(|name| Implementation::find(name).is_err()) {
            return Ok(ClusterReply::Refused(ChangeRefusal::InvalidReplica));
        }
        let change = transition.change();
        if !checks.has_fence_record && self.raises_fence(change) {
            return Ok(ClusterReply::Refused(ChangeRefusal::InvalidParameters));
        }
        let border_blocks =
            (self.configuration.layout).list_blocks_at_changed_borders(&change.layout);
        if !border_blocks.is_empty() {
            return Ok(ClusterReply::Refused(ChangeRefusal::InvalidLayout));
        }
        let stops = checks.list_stops(change);
        if let Err(refusal) = (self.check_removed_track(change))
            .and_then(|()| self.check_seen_restrictions(change, checks))
            .and_then(|()| self.check_stops(header.session.dispatcher, change, &stops))
        {
            return Ok(ClusterReply::Refused(refusal));
        }
        let next = convert_to_logical_time(transition.configuration());
        let successions = &transition.change().layout.successions;
        if let Err(conflict) = self.authority.apply_change(&next, successions) {
            return Ok(ClusterReply::Refused(conflict.into()));
        }
        self.monitor.check_change(&next, successions)?;
        self.configurations.apply_transition(transition);
        (self.watcher).call_watcher(|watcher| watcher.handle_change(&next));
        self.configuration = next;
        self.layout_tags = self.configurations.list_layout_tags();
        self.roster = self.configurations.chain().current().roster;
        self.retired_flags = list_retired_flags(&self.configuration.layout);
        self.table = self.table.resize(self.roster.device_count());
        let answer_count = self.roster.device_count() - self.roster.initial_counts()[0];
        self.last_answers.resize(answer_count as usize, None);
        // No train holds an added block, so the watcher has none to notify.
        for (id, restriction) in stops {
            let reason = "Added track, not yet checked against other areas".into();
            let command = Command::ImposeWithReason {
                id,
                restriction,
                reason,
            };
            let reply = self.authority.apply_command(header, &command);
            self.monitor
                .check_command(header.session.dispatcher, &command, &reply)?;
        }
        Ok(self.configurations.show_configuration(self.last_batch))
    }

    /// Makes checks 4 and 5 of `Impose` for `stops` in advance, since a change cannot be undone.
    fn check_stops(
        &self,
        owner: DispatcherId,
        change: &Change,
        stops: &[(RestrictionId, Restriction)],
    ) -> Result<(), ChangeRefusal> {
        if stops.is_empty() {
            return Ok(());
        }
        let records = self.authority.export_snapshot().restrictions;
        let owned_count = records.iter().filter(|it| it.owner == owner).count();
        let max_count = change.amendment.parameters.max_restrictions_per_dispatcher as usize;
        let is_used = |id| records.binary_search_by_key(&id, |it| it.id).is_ok();
        match owned_count + stops.len() > max_count || stops.iter().any(|it| is_used(it.0)) {
            true => Err(ChangeRefusal::StopUnavailable),
            false => Ok(()),
        }
    }

    /// Completes the check that the successions of `change` are total. Any added block can be
    /// removed track that returns, so each removed block of a restriction needs a succession.
    /// The refusal names the lowest such restriction, and its lowest block without one.
    fn check_removed_track(&self, change: &Change) -> Result<(), ChangeRefusal> {
        if change.layout.added_blocks.is_empty() || self.retired_flags.is_empty() {
            return Ok(());
        }
        let (snapshot, successions) =
            (self.authority.export_snapshot(), &change.layout.successions);
        // A restriction of an earlier version can cover a block that is replaced completely.
        let lacks_succession = |block: &&BlockId| {
            (snapshot
                .successions
                .binary_search_by_key(*block, |it| it.retired))
            .is_ok_and(|index| !snapshot.successions[index].is_complete)
                && (successions.binary_search_by_key(*block, |it| it.retired)).is_err()
        };
        for record in &snapshot.restrictions {
            if let Some(&block) = get_restricted_blocks(record).iter().find(lacks_succession) {
                let id = record.id;
                return Err(ChangeRefusal::RemovedTrackRestricted { id, block });
            }
        }
        Ok(())
    }

    /// Returns whether a recovery needs a longer fence after `change` than after any earlier one.
    fn raises_fence(&self, change: &Change) -> bool {
        let fence_ms = Recovery::compute_fence_duration_ms(&change.amendment.parameters);
        (self.configurations.iter_parameters())
            .all(|it| Recovery::compute_fence_duration_ms(it) < fence_ms)
    }

    /// A restriction does not pass from removed track to added track, so the confirming dispatcher
    /// must have seen each one that ends.
    fn check_seen_restrictions(
        &self,
        change: &Change,
        checks: ChangeChecks,
    ) -> Result<(), ChangeRefusal> {
        let Some(next_number) = checks.next_serial_number else {
            return Ok(());
        };
        let successions = &change.layout.successions;
        let is_removed = |block: &&BlockId| {
            (successions.binary_search_by_key(*block, |it| it.retired))
                .is_ok_and(|index| !successions[index].is_complete)
        };
        for record in &self.authority.export_snapshot().restrictions {
            if record.creation.serial.number >= next_number
                && let Some(&block) = get_restricted_blocks(record).iter().find(is_removed)
            {
                let id = record.id;
                return Err(ChangeRefusal::UnseenRestriction { id, block });
            }
        }
        Ok(())
    }

    pub(super) fn export_checked_snapshot(&self) -> Result<Snapshot, ExecutionError> {
        let snapshot = self.authority.export_snapshot();
        self.monitor.check_snapshot(&snapshot)?;
        Ok(snapshot)
    }

    pub(super) fn import_snapshot(&mut self, snapshot: &Snapshot) {
        self.authority = self.implementation.restore(&self.configuration, snapshot);
        self.monitor = SafetyMonitor::restore(&self.configuration, snapshot);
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

fn get_restricted_blocks(record: &RestrictionRecord) -> &[BlockId] {
    match &record.restriction {
        Closure { blocks } | StopBlocks { blocks } | SpeedLimit { blocks, .. } => blocks,
        _ => &[],
    }
}
