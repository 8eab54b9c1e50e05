//! Executes the commands about the cluster itself, and applies a confirmed change.

use super::ReleasedState;
use super::clock::convert_to_logical_time;
use super::retired_track::RetiredTrack;
use super::session::Session;
use crate::authority::{Command, CommandReply, DispatcherId, Restriction, RestrictionId};
use crate::change::{
    ChangeRefusal, ClusterCommand, ClusterReply, CommandContext, DEVICE_PAGE_LENGTH, DeviceSummary,
    TrackState, Transition,
};
use crate::rules::State;
use vumara_protocol::DeviceId;

const IMPLEMENTATION_NAMES: [&str; 4] = ["tables", "records", "bitsets", "relations"];

impl ReleasedState {
    pub(super) fn execute_cluster_command(
        &mut self,
        context: &CommandContext,
        command: ClusterCommand,
    ) -> ClusterReply {
        let (configurations, batch) = (&mut self.configurations, self.last_batch);
        match command {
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
                    Ok(transition) => self.apply_transition(transition),
                    Err(reply) => *reply,
                }
            }
            ClusterCommand::ShowConfiguration => configurations.show_configuration(batch),
            ClusterCommand::PublishLink { certificate } => configurations.publish_link(certificate),
            ClusterCommand::ReadChange { number, offset } => {
                configurations.read_change(number, offset)
            }
            ClusterCommand::ListDevices { first_device } => self.list_devices(first_device),
            ClusterCommand::ReadAppliedChange { number, offset } => {
                configurations.read_applied_change(number, offset)
            }
            ClusterCommand::CheckClosure { id } => {
                self.check_closure(context.dispatcher, context.timestamp_ms, id)
            }
        }
    }

    fn apply_transition(&mut self, transition: Transition) -> ClusterReply {
        let replica = transition.change().amendment.replica.as_ref();
        let name = replica.and_then(|replica| replica.implementation.as_deref());
        if name.is_some_and(|name| !IMPLEMENTATION_NAMES.contains(&name)) {
            return ClusterReply::Refused(ChangeRefusal::InvalidReplica);
        }
        for &block in &transition.change().layout.retired_blocks {
            if let Some(holder) = self.withheld_blocks.find_holder(block) {
                let refusal = ChangeRefusal::BlockHeld { block, holder };
                return ClusterReply::Refused(refusal);
            }
        }
        let snapshot = self.authority.export();
        let withheld_blocks = Vec::from_iter(self.iter_withheld_blocks().map(|it| it.0));
        let rules_version = self.configuration.rules_version;
        let convert = |configuration: &_| convert_to_logical_time(configuration, rules_version);
        let snapshot = match self.configurations.apply_transition(
            transition,
            snapshot,
            &withheld_blocks,
            convert,
        ) {
            Ok(snapshot) => snapshot,
            Err(refusal) => return ClusterReply::Refused(refusal),
        };
        self.configuration = convert(self.configurations.current());
        self.authority = State::import(&self.configuration, &snapshot);
        self.layout_tags = self.configurations.list_layout_tags();

        self.retired_track = RetiredTrack::new(&self.configuration.layout);
        let roster = self.get_roster();
        let added_devices = (self.sessions.len() as u32..roster.device_count()).map(DeviceId);
        self.sessions
            .extend(added_devices.map(|device| Session::unopened(device, 0)));
        let answer_count = roster.device_count() - roster.initial_counts()[0];
        self.last_answers.resize(answer_count as usize, None);
        self.configurations.show_configuration(self.last_batch)
    }

    /// Executes [`crate::change::ClusterCommand::CheckClosure`] through the queries of the rules.
    /// `timestamp_ms` is that of a `ShowBlock`.
    fn check_closure(
        &mut self,
        dispatcher: DispatcherId,
        timestamp_ms: u64,
        id: RestrictionId,
    ) -> ClusterReply {
        let layout = self.configuration.layout.clone();
        let mut run_query = |query| {
            self.authority
                .apply_command(dispatcher, timestamp_ms, &query)
        };
        let CommandReply::Restriction {
            restriction: Restriction::Closure { mut blocks },
            ..
        } = run_query(Command::ShowRestriction { id })
        else {
            return ClusterReply::Refused(ChangeRefusal::UnknownClosure);
        };
        blocks.retain(|&block| layout.contains_block(block) && !layout.is_retired(block));
        let mut states = Vec::with_capacity(blocks.len());
        for &block in &blocks {
            let CommandReply::Block {
                holder, detection, ..
            } = run_query(Command::ShowBlock { block })
            else {
                return ClusterReply::Refused(ChangeRefusal::UnknownClosure);
            };
            let holder = holder.or(self.withheld_blocks.find_holder(block));
            states.push((block, holder.is_some(), detection));
        }
        let track = TrackState::evaluate(states);
        ClusterReply::Closure { track, blocks }
    }

    fn list_devices(&self, first_device: DeviceId) -> ClusterReply {
        let roster = self.get_roster();
        let mut devices = ((first_device.0..roster.device_count()).map(DeviceId))
            .filter(|&device| roster.classify_device(device).is_some());
        let summarize_device = |device| {
            let session = self.get_session(device);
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
