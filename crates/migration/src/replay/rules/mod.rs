//! The movement-authority rules: the `records` implementation of each release.

mod borders;
mod commands;
mod extension;
mod fences;
mod obstacles;
mod passages;
mod proposals;
mod queue;
mod reconfiguration;
mod replies;
mod requests;
mod restrictions;
mod sensors;
mod serials;
mod state;
mod successions;
mod switch_index;
mod switches;
mod tickets;
mod trains;
mod withholdings;

use super::authority::{
    ChangeRefusal, Command, CommandHeader, CommandReply, Configuration, Detection, DispatcherId,
    Outcome, Report, Request, SensorState, Succession, SwitchReply, SwitchReport,
    SwitchReportHeader, TrainId, TrainReply, Version, Withholding,
};

pub use state::State;

impl State {
    pub fn begin_batch(&mut self, batch_time_ms: u64) {
        self.advance_clocks(batch_time_ms);
        self.tickets
            .collect_garbage(&self.configuration, self.time_ms);
    }

    pub fn apply_reports(&mut self, reports: &[Report]) {
        let has_fences = !self.fences.is_empty();
        for report in reports {
            self.sensors.store_report(report, self.time_ms);
            self.withholdings.apply_report(report, self.time_ms);
            if has_fences
                && self.fences.apply_report(report, self.time_ms)
                && report.state == SensorState::Clear
            {
                self.sensors.store_disturbed(report.block);
            }
        }
    }

    pub fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        switches::execute_report(self, header, report)
    }

    pub fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        commands::execute_command(self, header, command).unwrap_or_else(CommandReply::Refused)
    }

    pub fn expire_commands(&mut self, dated_before_ms: u64) {
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        self.min_command_ms = self.min_command_ms.max(dated_before_ms);
        self.proposals
            .delete_expiring_before(dated_before_ms.saturating_add(window_ms));
    }

    pub fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposals.delete_by_dispatcher(dispatcher);
    }

    pub fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        let judged_at_ms = timestamp_ms.max(self.time_ms);
        let outcome = match requests::plan_request(self, train, request) {
            Ok(accepted) => Outcome::Accepted(requests::commit_request(
                self,
                train,
                judged_at_ms,
                accepted,
            )),
            Err(refusal) => Outcome::Refused(refusal),
        };
        replies::build_train_reply(self, train, judged_at_ms, outcome)
    }

    pub fn open_session(&mut self, train: TrainId) -> TrainReply {
        for &segment in &self.trains.get_record(train).path {
            let block = self.configuration.layout.segment_block(segment);
            if self.configuration.version == Version::V4
                || self.switches.get_pending_positions(block).is_empty()
            {
                self.withholdings.insert_record(Withholding {
                    block,
                    train,
                    segment,
                    since_ms: self.time_ms,
                });
            }
        }
        self.continue_session(train)
    }

    pub fn continue_session(&self, train: TrainId) -> TrainReply {
        let mut reply = replies::build_train_reply(self, train, self.time_ms, Outcome::Described);
        for held_block in &mut reply.authority {
            if held_block.detection == Detection::Clear {
                held_block.detection = Detection::Unknown;
            }
        }
        reply
    }

    pub fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeRefusal> {
        let inheritances = reconfiguration::plan_reconfiguration(self, next, successions)?;
        reconfiguration::commit_reconfiguration(self, next, successions, &inheritances);
        Ok(())
    }
}
