//! The movement-authority rules of versions 1 to 3.
//!
//! Train and restriction records are the source of truth, and the per-block indexes are derived
//! from them. Pure functions (`requests`, `commands`) compute a transition from `&State`, and
//! `state` commits it. A refusal has no transition, so it cannot change anything.

mod commands;
mod names;
mod passages;
mod proposals;
mod replies;
mod requests;
mod restrictions;
mod sensors;
mod state;
mod trains;

use crate::authority::{
    Command, CommandReply, DispatcherId, Outcome, Report, Request, TrainId, TrainReply,
};

pub use state::State;

impl State {
    pub fn apply_reports(&mut self, reports: &[Report]) {
        for report in reports {
            self.sensors.store_report(report, self.time_ms);
        }
    }

    pub fn apply_command(
        &mut self,
        dispatcher: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply {
        match commands::plan_command(self, dispatcher, timestamp_ms, command) {
            Ok(transition) => {
                for change in transition.changes {
                    self.commit_change(change);
                }
                transition.reply
            }
            Err(refusal) => CommandReply::Refused(refusal),
        }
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
        let outcome = match requests::plan_request(self, train, judged_at_ms, request) {
            Ok((record, end)) => {
                self.trains.replace_record(train, record, self.time_ms);
                Outcome::Accepted(end)
            }
            Err(refusal) => Outcome::Refused(refusal),
        };
        replies::build_train_reply(self, train, judged_at_ms, outcome)
    }

    pub fn describe_train(&self, train: TrainId) -> TrainReply {
        replies::build_train_reply(self, train, self.time_ms, Outcome::Described)
    }
}
