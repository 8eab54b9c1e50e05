//! The movement-authority rules of `docs/authority-rules.md` in relational form.
//!
//! The state is a set of keyed relations. Each check is a query that yields violation tuples, whose
//! minimum is the refusal. Each effect is a set of inserts and deletes.

mod commands;
mod passages;
mod proposals;
mod queries;
mod relation;
mod requests;
mod schema;
mod snapshot;
mod text;
mod views;

use vumara_authority::{
    Authority, Command, CommandReply, Configuration, DispatcherId, Outcome, Report, Request,
    SensorState, Snapshot, TrainId, TrainReply,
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
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let time_ms = self.time_ms;
        let max_lead_ms = self.configuration.parameters.report_max_lead_ms;
        self.observed.upsert_all(reports.iter().map(|report| {
            let lead_ms = report.timestamp_ms.saturating_sub(time_ms);
            let observation = match report.state {
                SensorState::Clear if lead_ms <= max_lead_ms => {
                    Observation::Clear((report.timestamp_ms - lead_ms).into())
                }
                SensorState::Clear | SensorState::Disturbed => Observation::Disturbed,
                SensorState::Occupied => Observation::Occupied,
            };
            (report.block, observation)
        }));
    }

    fn apply_command(
        &mut self,
        dispatcher: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply {
        self.execute_command(dispatcher, timestamp_ms, command)
            .unwrap_or_else(CommandReply::Refused)
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposes.delete_where(dispatcher, |_| true);
    }

    fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        let judged_at_ms = timestamp_ms.max(self.time_ms);
        let outcome = self
            .execute_request(train, judged_at_ms, request)
            .map_or_else(Outcome::Refused, Outcome::Accepted);
        self.select_train_reply(train, judged_at_ms, outcome)
    }

    fn describe_train(&self, train: TrainId) -> TrainReply {
        self.select_train_reply(train, self.time_ms, Outcome::Described)
    }

    fn export_snapshot(&self) -> Snapshot {
        snapshot::export_snapshot(self)
    }

    fn reconfigure(
        &self,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Option<Box<dyn Authority>> {
        Some(Box::new(snapshot::reimport_snapshot(
            self,
            configuration,
            snapshot,
        )))
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
