//! The reference model. Its state is the canonical snapshot itself, and every lookup is a scan, so it
//! is easy to compare with the specification and far too slow for a replica.

mod areas;
mod changes;
mod claims;
mod commands;
mod fences;
mod passages;
mod queries;
mod queue;
mod requests;
pub(crate) mod serials;
mod switches;
pub(crate) mod texts;

use vumara_authority::{
    Authority, BlockId, BlockRecord, ChangeConflict, Command, CommandHeader, CommandReply,
    Configuration, Detection, DispatcherId, Outcome, Recovery, Release, Report, Request,
    Restriction, RestrictionId, SegmentId, SensorState, Snapshot, Succession, SwitchReply,
    SwitchReport, SwitchReportHeader, TrainId, TrainRecord, TrainReply,
};

/// Builds the reference model from a snapshot.
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    Box::new(Model {
        configuration: configuration.clone(),
        state: snapshot.clone(),
    })
}

#[derive(Clone)]
pub(crate) struct Model {
    pub configuration: Configuration,
    pub state: Snapshot,
}

impl Authority for Model {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let (parameters, state) = (self.configuration.parameters, &mut self.state);
        let step_ms = batch_time_ms.saturating_sub(state.batch_time_ms);
        state.counted_time_ms += step_ms.min(parameters.max_batch_step_ms);
        state.batch_time_ms += step_ms;
        for record in &mut state.blocks {
            if let BlockRecord::Clear { age_ms } = *record {
                *record = record_clear(
                    step_ms.saturating_add(age_ms.into()),
                    parameters.report_max_age_ms,
                );
            }
        }
        let time_ms = state.batch_time_ms;
        state
            .releases
            .retain(|release| time_ms - release.released_at_ms <= parameters.report_max_age_ms);
        state
            .proposals
            .retain(|proposal| proposal.expires_at_ms >= time_ms);
        self.expire_withholdings();
        self.expire_tickets();
        self.expire_observations();
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let (parameters, time_ms) = (self.configuration.parameters, self.state.batch_time_ms);
        for report in reports {
            self.end_withholding(report);
            self.update_fence(report);
            let is_fenced = self.is_fenced(report.block);
            let lead_ms = report.timestamp_ms.saturating_sub(time_ms);
            let age_ms = time_ms.saturating_sub(report.timestamp_ms);
            self.state.blocks[report.block.index()] = match report.state {
                SensorState::Clear if !is_fenced && lead_ms <= parameters.report_max_lead_ms => {
                    record_clear(age_ms, parameters.report_max_age_ms)
                }
                SensorState::Clear | SensorState::Disturbed => BlockRecord::Disturbed,
                SensorState::Occupied => BlockRecord::Occupied,
            };
        }
    }

    fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        self.execute_switch_report(header, report)
    }

    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        self.execute_command(header, command)
            .unwrap_or_else(CommandReply::Refused)
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        self.state.min_command_ms = self.state.min_command_ms.max(dated_before_ms);
        (self.state.proposals)
            .retain(|it| it.expires_at_ms >= dated_before_ms.saturating_add(window_ms));
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        (self.state.proposals).retain(|proposal| proposal.dispatcher != dispatcher);
    }

    fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        let lead_ms = timestamp_ms.saturating_sub(self.state.batch_time_ms);
        let outcome = self
            .execute_request(train, lead_ms, request)
            .map_or_else(Outcome::Refused, Outcome::Accepted);
        if matches!(outcome, Outcome::Accepted(_)) {
            self.state.unconfirmed_trains.retain(|&it| it != train);
        }
        self.build_reply(train, lead_ms, outcome)
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        self.withhold_path(train);
        self.continue_session(train)
    }

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        self.find_ticket(train).is_some_and(|ticket| {
            ticket.entries.iter().all(|entry| {
                let block = self.get_block(entry.segment);
                self.find_obstacle(train, entry.segment, 0).is_none()
                    && self.list_claimants(train, block, ticket.number).is_empty()
            })
        })
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        let mut reply = self.build_reply(train, 0, Outcome::Described);
        for held in &mut reply.authority {
            if held.detection == Detection::Clear {
                held.detection = Detection::Unknown;
            }
        }
        reply
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.check_change(next, successions)?;
        self.execute_change(next, successions);
        Ok(())
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        self.execute_recovery(recovery);
    }

    fn export_snapshot(&self) -> Snapshot {
        self.state.clone()
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}

fn record_clear(age_ms: u64, max_age_ms: u64) -> BlockRecord {
    if age_ms <= max_age_ms {
        BlockRecord::Clear {
            age_ms: age_ms as u16,
        }
    } else {
        BlockRecord::Silent
    }
}

impl Model {
    pub fn get_train(&self, train: TrainId) -> &TrainRecord {
        &self.state.trains[train.0 as usize]
    }

    fn get_train_mut(&mut self, train: TrainId) -> &mut TrainRecord {
        &mut self.state.trains[train.0 as usize]
    }

    pub fn get_block(&self, segment: SegmentId) -> BlockId {
        self.configuration.layout.segment_block(segment)
    }

    /// Rule 3, judged `lead_ms` after the batch time.
    pub fn get_detection(&self, block: BlockId, lead_ms: u64) -> Detection {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        match self.state.blocks[block.index()] {
            BlockRecord::Clear { age_ms }
                if lead_ms.saturating_add(age_ms.into()) <= max_age_ms =>
            {
                Detection::Clear
            }
            BlockRecord::Occupied => Detection::Occupied,
            _ => Detection::Unknown,
        }
    }

    pub fn is_in_path(&self, train: TrainId, block: BlockId) -> bool {
        (self.get_train(train).path.iter()).any(|&segment| self.get_block(segment) == block)
    }

    pub fn find_path_holder(&self, block: BlockId) -> Option<TrainId> {
        (0..self.configuration.train_count)
            .map(TrainId)
            .find(|&train| self.is_in_path(train, block))
    }

    /// The train that holds `block`, or for which it is reserved or withheld.
    pub fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.find_path_holder(block))
            .or_else(|| self.find_receiver(block))
            .or_else(|| self.find_withholding(block).map(|it| it.train))
    }

    /// The restrictions whose block list contains `block`, by ascending identifier.
    fn list_restrictions(
        &self,
        block: BlockId,
    ) -> impl Iterator<Item = (RestrictionId, &Restriction)> {
        let restrictions = self
            .state
            .restrictions
            .iter()
            .map(|record| (record.id, &record.restriction));
        restrictions.filter(move |(_, restriction)| {
            get_blocks(restriction).is_some_and(|blocks| blocks.binary_search(&block).is_ok())
        })
    }

    pub fn find_closure(
        &self,
        block: BlockId,
        exempt_id: Option<RestrictionId>,
    ) -> Option<RestrictionId> {
        self.list_restrictions(block)
            .filter(|&(id, _)| Some(id) != exempt_id)
            .find(|(_, restriction)| matches!(restriction, Restriction::Closure { .. }))
            .map(|(id, _)| id)
    }

    fn is_stopped(&self, block: BlockId) -> bool {
        self.list_restrictions(block)
            .any(|(_, restriction)| matches!(restriction, Restriction::StopBlocks { .. }))
    }

    pub fn find_speed_limit(&self, block: BlockId) -> Option<u16> {
        let limits =
            self.list_restrictions(block)
                .filter_map(|(_, restriction)| match restriction {
                    Restriction::SpeedLimit { speed_kmh, .. } => Some(*speed_kmh),
                    _ => None,
                });
        limits.min()
    }

    /// Gives `train` the path `new_path`, and releases its other blocks (rule 6).
    fn replace_path(&mut self, train: TrainId, new_path: &[SegmentId]) {
        self.replace_path_with_unused(train, new_path, &[]);
    }

    fn replace_path_with_unused(
        &mut self,
        train: TrainId,
        new_path: &[SegmentId],
        unused: &[SegmentId],
    ) {
        for segment in std::mem::replace(&mut self.get_train_mut(train).path, new_path.to_vec()) {
            let block = self.get_block(segment);
            if new_path
                .iter()
                .all(|&retained| self.get_block(retained) != block)
            {
                if !(unused.contains(&segment) && self.state.restorable_blocks.contains(&block)) {
                    (self.get_train_mut(train).permit).retain(|&permitted| permitted != block);
                    (self.state.passages)
                        .retain(|passage| (passage.train, passage.block) != (train, block));
                }
                self.state.restorable_blocks.retain(|&it| it != block);
                let releases = &mut self.state.releases;
                releases.retain(|release| release.block != block);
                releases.push(Release {
                    block,
                    released_at_ms: self.state.batch_time_ms,
                });
                releases.sort_by_key(|release| release.block);
                self.cancel_movements(block);
            }
        }
        self.complete_handovers(train);
    }
}

fn get_blocks(restriction: &Restriction) -> Option<&[BlockId]> {
    match restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => Some(blocks),
        Restriction::StopTrain { .. } | Restriction::StopAll => None,
    }
}

fn refuse_if<Reason>(condition: bool, reason: Reason) -> Result<(), Reason> {
    if condition { Err(reason) } else { Ok(()) }
}
