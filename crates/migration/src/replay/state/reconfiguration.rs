//! Executes the commands about the cluster itself, and applies a confirmed change.

use super::time::{MAX_LEAD_MS, convert_to_logical_time};
use crate::replay::authority::Restriction::{self, Closure, SpeedLimit, StopBlocks};
use crate::replay::authority::{
    BlockId, Command, CommandHeader, CommandReply, Parameters, RestrictionId, RestrictionRecord,
    Snapshot, Version,
};
use crate::replay::change::{
    ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply, CommandContext, Configurations,
    DEVICE_PAGE_LENGTH, DeviceSummary, TrackState, Transition, compute_window_margin_ms,
};
use crate::replay::rules;
use crate::state::Session;
use vumara_change::Change;
use vumara_layout::Succession;
use vumara_protocol::{BatchId, DeviceId};

const IMPLEMENTATION_NAMES: [&str; 4] = ["bitsets", "records", "relations", "tables"];

/// Returns how much earlier than the rules' `confirmation_window_ms` a proposal expires.
pub fn compute_margin_ms(configurations: &Configurations) -> u64 {
    let current = &configurations.current;
    match current.version >= Version::V5 {
        true => compute_window_margin_ms(current.parameters.confirmation_window_ms),
        false => 0,
    }
}

/// One command in progress.
pub struct Reconfiguration<'a> {
    pub rules: &'a mut rules::State,
    pub configurations: &'a mut Configurations,
    pub sessions: &'a [Session],
    pub batch: BatchId,
    pub header: CommandHeader,
}

impl Reconfiguration<'_> {
    pub fn execute_command(mut self, command: ClusterCommand) -> ClusterReply {
        match command {
            ClusterCommand::ProposeChange {
                byte_count,
                offset,
                bytes,
            } => self.add_part(byte_count, offset, &bytes, ChangeChecks::default()),
            ClusterCommand::ProposeCheckedChange {
                byte_count,
                offset,
                bytes,
                checks,
            } => self.add_part(byte_count, offset, &bytes, checks),
            ClusterCommand::ShowConfiguration => self.configurations.show_configuration(self.batch),
            ClusterCommand::ReadChange { number, offset } => {
                self.configurations.read_change(number, offset)
            }
            ClusterCommand::ListDevices { first_device } => self.list_devices(first_device),
            ClusterCommand::CheckClosure { id } => (self.check_closure(id))
                .unwrap_or(ClusterReply::Refused(ChangeRefusal::UnknownClosure)),
        }
    }

    fn add_part(
        &mut self,
        byte_count: u32,
        offset: u32,
        bytes: &[u8],
        checks: ChangeChecks,
    ) -> ClusterReply {
        let context = CommandContext {
            batch: self.batch,
            dispatcher: self.header.session.dispatcher,
            time_ms: self.rules.time_ms,
            timestamp_ms: self.header.timestamp_ms,
        };
        let window_ms = self.rules.configuration.parameters.confirmation_window_ms
            - compute_margin_ms(self.configurations);
        match (self.configurations).add_part(&context, window_ms, byte_count, offset, bytes) {
            Ok(transition) => {
                (self.apply_transition(transition, checks)).unwrap_or_else(ClusterReply::Refused)
            }
            Err(reply) => *reply,
        }
    }

    fn apply_transition(
        &mut self,
        transition: Transition,
        checks: ChangeChecks,
    ) -> Result<ClusterReply, ChangeRefusal> {
        let (change, current) = (&transition.change, &self.configurations.current);
        let name = (change.amendment.replica.as_ref()).and_then(|it| it.implementation.as_deref());
        if name.is_some_and(|name| !IMPLEMENTATION_NAMES.contains(&name)) {
            return Err(ChangeRefusal::InvalidReplica);
        }
        if current.version >= Version::V5 && !checks.has_fence_record && self.raises_fence(change) {
            return Err(ChangeRefusal::InvalidParameters);
        }
        if current.version >= Version::V5
            && !current
                .layout
                .list_blocks_at_changed_borders(&change.layout)
                .is_empty()
        {
            return Err(ChangeRefusal::InvalidLayout);
        }
        let (snapshot, stops) = (self.rules.export(), checks.list_stops(change));
        check_removed_track(&snapshot, change)?;
        check_seen_restrictions(&snapshot, change, checks)?;
        self.check_stops(&snapshot.restrictions, change, &stops)?;
        let next = convert_to_logical_time(&transition.configuration);
        self.rules.apply_change(&next, &change.layout.successions)?;
        self.configurations.apply_transition(transition);
        for (id, restriction) in stops {
            let reason = "Added track, not yet checked against other areas".into();
            let command = Command::ImposeWithReason {
                id,
                restriction,
                reason,
            };
            self.rules.apply_command(&self.header, &command);
        }
        Ok(self.configurations.show_configuration(self.batch))
    }

    fn raises_fence(&self, change: &Change) -> bool {
        let compute_fence_ms =
            |it: &Parameters| it.report_max_age_ms + it.removal_wait_ms + MAX_LEAD_MS;
        let fence_ms = compute_fence_ms(&change.amendment.parameters);
        (self.configurations.iter_parameters()).all(|it| compute_fence_ms(it) < fence_ms)
    }

    fn check_stops(
        &self,
        records: &[RestrictionRecord],
        change: &Change,
        stops: &[(RestrictionId, Restriction)],
    ) -> Result<(), ChangeRefusal> {
        let owner = self.header.session.dispatcher;
        let owned_count = records.iter().filter(|it| it.owner == owner).count();
        let max_count = change.amendment.parameters.max_restrictions_per_dispatcher as usize;
        let is_used = |id| records.binary_search_by_key(&id, |it| it.id).is_ok();
        let is_over_quota = !stops.is_empty() && owned_count + stops.len() > max_count;
        match is_over_quota || stops.iter().any(|it| is_used(it.0)) {
            true => Err(ChangeRefusal::StopUnavailable),
            false => Ok(()),
        }
    }

    fn list_devices(&self, first_device: DeviceId) -> ClusterReply {
        let roster = self.configurations.chain.current().roster;
        let mut devices = ((first_device.0..roster.device_count()).map(DeviceId))
            .filter(|&device| roster.classify_device(device).is_some());
        let summarize_device = |device: DeviceId| {
            let session = &self.sessions[device.0 as usize];
            DeviceSummary {
                device,
                generation: session.last_input.generation,
                session: session.number(),
                last_input_ms: session.batch_time_ms,
            }
        };
        let page = devices.by_ref().take(DEVICE_PAGE_LENGTH);
        ClusterReply::Devices {
            entries: page.map(summarize_device).collect(),
            next_device: devices.next(),
        }
    }

    fn check_closure(&mut self, id: RestrictionId) -> Option<ClusterReply> {
        let layout = self.rules.configuration.layout.clone();
        let mut run_query = |query| self.rules.apply_command(&self.header, &query);
        let CommandReply::Restriction {
            restriction: Closure { mut blocks },
            ..
        } = run_query(Command::ShowRestriction { id })
        else {
            return None;
        };
        blocks.retain(|&block| layout.contains_block(block) && !layout.is_retired(block));
        let states = blocks
            .iter()
            .map(|&block| match run_query(Command::ShowBlock { block }) {
                CommandReply::Block {
                    holder, detection, ..
                } => Some((block, holder.is_some(), detection)),
                _ => None,
            });
        let track = TrackState::evaluate(states.collect::<Option<Vec<_>>>()?);
        Some(ClusterReply::Closure { track, blocks })
    }
}

fn find_succession(successions: &[Succession], block: BlockId) -> Option<&Succession> {
    let index = successions.binary_search_by_key(&block, |it| it.retired);
    Some(&successions[index.ok()?])
}

/// Returns the lowest block of `record` that passes `is_match`.
fn find_restricted_block(
    record: &RestrictionRecord,
    is_match: impl Fn(BlockId) -> bool,
) -> Option<BlockId> {
    match &record.restriction {
        Closure { blocks } | StopBlocks { blocks } | SpeedLimit { blocks, .. } => {
            blocks.iter().copied().find(|&block| is_match(block))
        }
        _ => None,
    }
}

fn check_removed_track(snapshot: &Snapshot, change: &Change) -> Result<(), ChangeRefusal> {
    let lacks_succession = |block| {
        !change.layout.added_blocks.is_empty()
            && find_succession(&snapshot.successions, block).is_some_and(|it| !it.is_complete)
            && find_succession(&change.layout.successions, block).is_none()
    };
    for record in &snapshot.restrictions {
        if let Some(block) = find_restricted_block(record, lacks_succession) {
            return Err(ChangeRefusal::RemovedTrackRestricted {
                id: record.id,
                block,
            });
        }
    }
    Ok(())
}

fn check_seen_restrictions(
    snapshot: &Snapshot,
    change: &Change,
    checks: ChangeChecks,
) -> Result<(), ChangeRefusal> {
    let is_removed = |block| {
        find_succession(&change.layout.successions, block).is_some_and(|it| !it.is_complete)
    };
    for record in &snapshot.restrictions {
        if (checks.next_serial_number).is_some_and(|number| record.creation.serial.number >= number)
            && let Some(block) = find_restricted_block(record, is_removed)
        {
            return Err(ChangeRefusal::UnseenRestriction {
                id: record.id,
                block,
            });
        }
    }
    Ok(())
}
