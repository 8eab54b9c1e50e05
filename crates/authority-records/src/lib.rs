//! The `records` implementation of `docs/authority-rules.md`.
//!
//! Train and restriction records are the source of truth, and the per-block indexes are derived
//! from them. Pure `plan_` functions compute a transition from `&State`, which is then
//! committed. A refusal has no transition, so it cannot change anything.

mod borders;
mod commands;
mod extension;
mod fences;
mod obstacles;
mod paged_vec;
mod passages;
mod proposals;
mod queue;
mod reconfiguration;
mod recovery;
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

use vumara_authority::{
    Authority, ChangeConflict, Command, CommandHeader, CommandReply, Configuration, Detection,
    DispatcherId, HeldBlock, Outcome, Recovery, Report, Request, SensorState, Snapshot, Succession,
    SwitchReply, SwitchReport, SwitchReportHeader, TrainId, TrainReply, Withholding,
    iter_with_later_block,
};

use crate::state::State;

/// Builds the implementation from a `snapshot` that passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    Box::new(State::import(configuration, snapshot))
}

impl Authority for State {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        self.advance_clocks(batch_time_ms);
        self.tickets
            .collect_garbage(&self.configuration, self.time_ms);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let has_fences = !self.fences.is_empty();
        for (report, later_block) in iter_with_later_block(reports) {
            self.sensors.prefetch_block(later_block);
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

    fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        switches::execute_report(self, header, report)
    }

    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        commands::execute_command(self, header, command).unwrap_or_else(CommandReply::Refused)
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        self.min_command_ms = self.min_command_ms.max(dated_before_ms);
        self.proposals
            .delete_expiring_before(dated_before_ms.saturating_add(window_ms));
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposals.delete_by_dispatcher(dispatcher);
    }

    fn prefetch_request(&self, level: usize, train: TrainId, request: &Request) {
        match level {
            0 => self.configuration.prefetch_layout(request.get_path()),
            1 => {
                self.trains.prefetch_train(train);
                self.tickets.prefetch_ticket(train);
            }
            2 => self
                .configuration
                .prefetch_blocks(request.get_path(), |block| {
                    self.trains.prefetch_block(block);
                    self.sensors.prefetch_block(block);
                    self.withholdings.prefetch_block(block);
                    self.tickets.prefetch_shard(block);
                }),
            _ => self.tickets.prefetch_entries(train),
        }
    }

    fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        self.apply_request_with_buffer(train, timestamp_ms, request, Vec::new())
    }

    fn apply_request_with_buffer(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
        buffer: Vec<HeldBlock>,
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
        replies::build_train_reply(self, train, judged_at_ms, outcome, buffer)
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        for &segment in &self.trains.get_record(train).path {
            let block = self.configuration.layout.segment_block(segment);
            if self.switches.get_pending_positions(block).is_empty() {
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

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        (self.tickets.find_ticket(train, self.time_ms))
            .is_some_and(|it| queue::is_grantable(self, it))
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        let mut reply =
            replies::build_train_reply(self, train, self.time_ms, Outcome::Described, Vec::new());
        for held_block in &mut reply.authority {
            if held_block.detection == Detection::Clear {
                held_block.detection = Detection::Unknown;
            }
        }
        reply
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        let inheritances = reconfiguration::plan_reconfiguration(self, next, successions)?;
        reconfiguration::commit_reconfiguration(self, next, successions, &inheritances);
        Ok(())
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        recovery::begin_epoch(self, recovery);
    }

    fn export_snapshot(&self) -> Snapshot {
        self.export()
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
