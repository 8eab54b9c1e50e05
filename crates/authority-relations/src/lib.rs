//! The movement-authority rules of `docs/authority-rules.md` in relational form.
//!
//! The state is a set of keyed relations. Each check is a query that yields violation tuples, whose
//! minimum is the refusal. Each effect is a set of inserts and deletes.

mod changes;
mod commands;
mod extension;
mod fences;
mod passages;
mod proposals;
mod queries;
mod queue;
mod recovery;
mod relation;
mod requests;
mod schema;
mod serials;
mod snapshot;
mod switch_rules;
mod switches;
mod tickets;
mod views;
mod withholdings;
mod yields;

use vumara_authority::{
    Authority, ChangeConflict, Command, CommandHeader, CommandReply, Configuration, Detection,
    DispatcherId, HeldBlock, Outcome, Recovery, Report, Request, SensorState, Snapshot, Succession,
    SwitchReply, SwitchReport, SwitchReportHeader, TrainId, TrainReply, Withholding,
    prefetch_value,
};

use schema::{Database, Observation};

/// Builds the implementation from a `snapshot` that passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    Box::new(snapshot::import_snapshot(configuration, snapshot))
}

impl Authority for Database {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let next_time_ms = self.time_ms.max(batch_time_ms);
        let max_step_ms = self.configuration.parameters.max_batch_step_ms;
        let counted_step_ms = max_step_ms.min(next_time_ms - self.time_ms);
        self.counted_time_ms = self.counted_time_ms.saturating_add(counted_step_ms);
        self.time_ms = next_time_ms;
        self.withholdings
            .delete_expired(next_time_ms, &self.configuration.parameters);
        self.tickets
            .delete_expired(next_time_ms, &self.configuration.layout);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let time_ms = self.time_ms;
        let max_lead_ms = self.configuration.parameters.report_max_lead_ms;
        let has_fences = !self.fences.is_empty();
        self.observed.upsert_all(reports.iter().map(|report| {
            let is_fenced = has_fences && self.fences.apply_report(report, time_ms);
            let lead_ms = report.timestamp_ms.saturating_sub(time_ms);
            let observation = match report.state {
                SensorState::Clear if lead_ms <= max_lead_ms && !is_fenced => {
                    Observation::Clear((report.timestamp_ms - lead_ms).into())
                }
                SensorState::Clear | SensorState::Disturbed => Observation::Disturbed,
                SensorState::Occupied => Observation::Occupied,
            };
            (report.block, observation)
        }));
        self.withholdings
            .delete_reported(reports, time_ms, &self.configuration.parameters);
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
        self.min_command_ms = self.min_command_ms.max(dated_before_ms);
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        self.proposes
            .delete_expired(dated_before_ms.saturating_add(window_ms));
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposes.delete_where(dispatcher, |_| true);
    }

    fn prefetch_request(&self, level: usize, train: TrainId, request: &Request) {
        match level {
            0 => {
                self.holds.prefetch_key(train);
                self.tickets.prefetch_key(train);
                self.configuration.prefetch_layout(request.get_path());
            }
            1 => {
                self.holds.prefetch_group(train);
                self.tickets.prefetch_ticket(train);
            }
            2 => self
                .configuration
                .prefetch_blocks(request.get_path(), |block| {
                    self.observed.prefetch_key(block);
                    self.held_by.prefetch_writable_key(block);
                    self.released.prefetch_writable_key(block);
                    self.tickets.prefetch_block(block);
                }),
            _ => {
                prefetch_value(self.holds.select(train));
                prefetch_value(self.tickets.get(train).map_or(&[][..], |it| &it.entries));
            }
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
        let outcome = self
            .execute_request(train, judged_at_ms, request)
            .map_or_else(Outcome::Refused, Outcome::Accepted);
        if let Outcome::Accepted(_) = outcome {
            self.unconfirmed.delete(train);
        }
        self.select_train_reply(train, judged_at_ms, outcome, buffer)
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        let permitted = (self.holds.select(train).iter())
            .filter(|tuple| self.switches.select_commanded(tuple.block).is_empty());
        for tuple in permitted {
            self.withholdings.upsert(Withholding {
                block: tuple.block,
                train,
                segment: tuple.segment,
                since_ms: self.time_ms,
            });
        }
        self.continue_session(train)
    }

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        (self.tickets.get(train)).is_some_and(|ticket| !self.has_obstructed_entry(ticket))
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        let mut reply =
            self.select_train_reply(train, self.time_ms, Outcome::Described, Vec::new());
        (reply.authority.iter_mut())
            .filter(|held| held.detection == Detection::Clear)
            .for_each(|held| held.detection = Detection::Unknown);
        reply
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.execute_change(next, successions)
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        self.execute_recovery(recovery);
    }

    fn export_snapshot(&self) -> Snapshot {
        snapshot::export_snapshot(self)
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
