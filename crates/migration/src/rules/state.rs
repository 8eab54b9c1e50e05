//! The whole state, and the changes that can be committed to it.

use crate::authority::{
    Command, Configuration, DispatcherId, Proposal, RestrictionId, RestrictionRecord, Snapshot,
    TrainId,
};

use super::names::NameStore;
use super::proposals::ProposalStore;
use super::restrictions::RestrictionStore;
use super::sensors::SensorStore;
use super::trains::{Train, TrainStore};

/// One write to a record. It has passed all checks, so committing it cannot fail.
pub enum Change {
    ReplaceTrain(TrainId, Train),
    ReplaceName(TrainId, String),
    /// A restriction and its reason.
    InsertRestriction(RestrictionRecord, String),
    RemoveRestriction(RestrictionId),
    InsertProposal(Proposal),
    DeleteProposalsByCommand(Command),
    DeleteProposalsByClosure(RestrictionId),
    DeleteProposalsByDispatcher(DispatcherId),
}

#[derive(Clone)]
pub struct State {
    pub configuration: Configuration,
    /// `T` in the rules.
    pub time_ms: u64,
    /// `C` in the rules. It never exceeds `time_ms`.
    pub counted_time_ms: u64,
    pub sensors: SensorStore,
    pub trains: TrainStore,
    pub names: NameStore,
    pub restrictions: RestrictionStore,
    pub proposals: ProposalStore,
}

impl State {
    pub fn import(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let time_ms = snapshot.batch_time_ms;
        Self {
            configuration: configuration.clone(),
            time_ms,
            counted_time_ms: snapshot.counted_time_ms,
            sensors: SensorStore::import(&configuration.parameters, &snapshot.blocks, time_ms),
            trains: TrainStore::import(&configuration.layout, snapshot),
            names: NameStore::import(configuration.train_count, &snapshot.names),
            restrictions: RestrictionStore::import(configuration, snapshot),
            proposals: ProposalStore::import(
                configuration.dispatcher_count,
                &snapshot.proposals,
                time_ms,
            ),
        }
    }

    pub fn export(&self) -> Snapshot {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        Snapshot {
            batch_time_ms: self.time_ms,
            counted_time_ms: self.counted_time_ms,
            blocks: self.sensors.export(self.time_ms),
            releases: self
                .trains
                .export_releases(self.time_ms.saturating_sub(max_age_ms)),
            trains: self.trains.export_records(),
            restrictions: self.restrictions.export_records(),
            proposals: self.proposals.export(self.time_ms),
            passages: self.trains.export_passages(),
            names: self.names.export(),
            reasons: self.restrictions.export_reasons(),
        }
    }

    pub fn advance_clocks(&mut self, batch_time_ms: u64) {
        let step_ms = batch_time_ms.saturating_sub(self.time_ms);
        self.time_ms += step_ms;
        self.counted_time_ms += step_ms.min(self.configuration.parameters.max_batch_step_ms);
    }

    pub fn commit_change(&mut self, change: Change) {
        match change {
            Change::ReplaceTrain(train, record) => {
                self.trains.replace_record(train, record, self.time_ms)
            }
            Change::ReplaceName(train, name) => self.names.replace_name(train, &name),
            Change::InsertRestriction(record, reason) => {
                self.restrictions.insert_record(record, reason)
            }
            Change::RemoveRestriction(id) => self.restrictions.remove_record(id),
            Change::InsertProposal(proposal) => {
                self.proposals.insert_proposal(proposal, self.time_ms)
            }
            Change::DeleteProposalsByCommand(command) => self.proposals.delete_by_command(&command),
            Change::DeleteProposalsByClosure(id) => self.proposals.delete_by_closure(id),
            Change::DeleteProposalsByDispatcher(dispatcher) => {
                self.proposals.delete_by_dispatcher(dispatcher)
            }
        }
    }
}
