//! The whole state, and the changes that can be committed to it.

use std::sync::Arc;

use crate::replay::authority::{
    BlockId, Command, Configuration, Creation, DispatcherId, DispatcherSession, Proposal, Removal,
    RestrictionId, RestrictionRecord, Serial, Snapshot, SwitchCommand, SwitchPosition, Texts,
    TrainId, YieldOrder,
};

use super::fences::FenceStore;
use super::proposals::ProposalStore;
use super::restrictions::RestrictionStore;
use super::sensors::SensorStore;
use super::serials::{IdentifierHistory, allocate_serial, compute_bucket};
use super::successions::SuccessionStore;
use super::switches::SwitchStore;
use super::tickets::TicketStore;
use super::trains::{Train, TrainStore};
use super::withholdings::WithholdingStore;

/// One write to a record. It has passed all checks, so committing it cannot fail.
pub enum Change {
    ReplaceTrain(TrainId, Train),
    ReplaceYieldOrder(TrainId, Option<YieldOrder>),
    /// Deletes the train's ticket, and every yield order that names it.
    DequeueTrain(TrainId),
    InsertRemoval(Removal),
    DeleteWithholding(BlockId),
    /// A restriction and its reason.
    InsertRestriction(RestrictionRecord, String),
    RemoveRestriction(RestrictionId),
    /// The positions of the block's new command, which consumes a serial.
    ReplaceSwitchCommand(BlockId, Vec<SwitchPosition>),
    ClearSwitchPositions(BlockId),
    /// Also deletes every proposal of `ClampSwitch` for the switch.
    ReplaceClamp {
        block: BlockId,
        switch_index: u16,
        position_index: Option<u16>,
    },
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
    pub min_command_ms: u64,
    pub next_serial: Serial,
    pub sensors: SensorStore,
    pub trains: TrainStore,
    pub texts: Texts,
    pub tickets: TicketStore,
    pub withholdings: WithholdingStore,
    pub fences: FenceStore,
    pub switches: SwitchStore,
    pub successions: SuccessionStore,
    pub history: Arc<IdentifierHistory>,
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
            min_command_ms: snapshot.min_command_ms,
            next_serial: snapshot.next_serial,
            texts: Texts::restore(snapshot),
            tickets: TicketStore::import(configuration, snapshot),
            withholdings: WithholdingStore::import(configuration, &snapshot.withholdings),
            fences: FenceStore::import(configuration, snapshot),
            switches: SwitchStore::import(configuration, &snapshot.switches),
            successions: SuccessionStore::import(configuration, &snapshot.successions),
            history: Arc::new(IdentifierHistory::import(snapshot)),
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
            names: self.texts.export_names(),
            reasons: self.texts.export_reasons(),
            min_command_ms: self.min_command_ms,
            next_serial: self.next_serial,
            lifted_buckets: self.history.lifted_buckets.iter().copied().collect(),
            removals: self.history.removals.values().copied().collect(),
            withholdings: self.withholdings.export(self.time_ms),
            ticket_count: self.tickets.get_ticket_count(),
            tickets: self.tickets.export(self.time_ms),
            yield_orders: self.trains.export_yield_orders(),
            successions: self.successions.export(),
            fence_duration_ms: self.fences.duration_ms,
            fences: self.fences.export(),
            switches: self.switches.export(self.time_ms),
            restorable_blocks: self.trains.export_restorable_blocks(),
            unconfirmed_trains: self.trains.export_unconfirmed_trains(),
        }
    }

    /// Tests whether `block` is in the layout and not retired.
    pub fn contains_block(&self, block: BlockId) -> bool {
        self.configuration.layout.contains_block(block) && !self.successions.is_retired(block)
    }

    /// Returns the train that holds `block`, or else for which it is reserved, or else withheld.
    pub fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        self.trains
            .find_holder_or_receiver(block)
            .or_else(|| Some(self.withholdings.find_record(block, self.time_ms)?.train))
    }

    /// Tests whether `train` is registered or has a ticket (rules 16 and 26).
    pub fn is_registered_or_waiting(&self, train: TrainId) -> bool {
        self.trains.get_record(train).is_registered()
            || self.tickets.find_ticket(train, self.time_ms).is_some()
    }

    /// Applies rules 25 and 26 to `block`, which has entered the path of `train` with `rank`.
    pub fn record_grant(&mut self, train: TrainId, block: BlockId, rank: u64) {
        let layout = &self.configuration.layout;
        // This also writes to the train's own ticket, which a grant always deletes or replaces.
        self.tickets.record_grant(layout, block, rank, self.time_ms);
        self.trains.delete_orders_by_leader(train, block..=block);
    }

    /// Returns the creation of the next object. Committing that object consumes the serial.
    pub fn build_creation(&self, session: Option<DispatcherSession>, is_reused: bool) -> Creation {
        Creation {
            serial: self.next_serial,
            time_ms: self.time_ms,
            session,
            is_reused,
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
                let held_path = &self.trains.get_record(train).path;
                (self.switches).record_releases(
                    &self.configuration.layout,
                    held_path,
                    &record.path,
                );
                self.trains.replace_record(train, record, self.time_ms)
            }
            Change::ReplaceYieldOrder(train, order) => {
                self.trains.replace_yield_order(train, order)
            }
            Change::DequeueTrain(train) => {
                self.tickets
                    .remove_ticket(&self.configuration.layout, train);
                self.trains.replace_yield_order(train, None);
                self.trains
                    .delete_orders_by_leader(train, BlockId(u32::MIN)..=BlockId(u32::MAX));
            }
            Change::InsertRemoval(removal) => {
                allocate_serial(&mut self.next_serial);
                Arc::make_mut(&mut self.history)
                    .removals
                    .insert(removal.train, removal);
            }
            Change::DeleteWithholding(block) => self.withholdings.delete_record(block),
            Change::InsertRestriction(record, reason) => {
                allocate_serial(&mut self.next_serial);
                self.texts.set_reason(record.id, &reason);
                self.restrictions.insert_record(record);
            }
            Change::RemoveRestriction(id) => {
                Arc::make_mut(&mut self.history)
                    .lifted_buckets
                    .insert(compute_bucket(id));
                self.texts.set_reason(id, "");
                self.restrictions.remove_record(id);
            }
            Change::ReplaceSwitchCommand(block, positions) => {
                let serial = allocate_serial(&mut self.next_serial);
                self.switches
                    .replace_command(block, SwitchCommand { serial, positions });
            }
            Change::ClearSwitchPositions(block) => self.switches.clear_command_positions(block),
            Change::ReplaceClamp {
                block,
                switch_index,
                position_index,
            } => {
                self.proposals.delete_by_clamped_switch(block, switch_index);
                self.switches
                    .replace_clamp(block, switch_index, position_index);
            }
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
