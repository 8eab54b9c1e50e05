//! An implementation of `docs/authority-rules.md` with dense tables and imperative loops.
//!
//! Everything that is known about a block, including its holder, is in arrays indexed by
//! block. Nothing expires eagerly: ages are computed on reading, so a batch scans no table.

mod blocks;
mod changes;
mod checks;
mod commands;
mod extension;
mod fences;
mod imposition;
mod obstacles;
mod paged;
mod passages;
mod proposals;
mod queries;
mod queue;
mod recovery;
mod requests;
mod restrictions;
mod serials;
mod snapshot;
mod successions;
mod switch_table;
mod switches;
mod tickets;
mod trains;
mod withholdings;
mod yield_orders;

use vumara_authority::{
    Authority, BlockId, ChangeConflict, Command, CommandHeader, CommandReply, Configuration,
    DispatcherId, HeldBlock, Outcome, Recovery, Removal, Report, Request, SegmentId, SensorState,
    Serial, Snapshot, Succession, SwitchReply, SwitchReport, SwitchReportHeader, Texts, TrainId,
    TrainReply, iter_with_later_block,
};

use blocks::BlockTable;
use fences::FenceTable;
use paged::PagedArray;
use passages::PassageTable;
use proposals::ProposalTable;
use queue::QueueCache;
use restrictions::RestrictionTable;
use successions::SuccessionTable;
use switch_table::SwitchTable;
use tickets::TicketTable;
use trains::TrainTable;
use withholdings::WithholdingTable;
use yield_orders::YieldTable;

/// Builds the implementation from a `snapshot` that passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    Box::new(Tables::from_snapshot(configuration, snapshot))
}

/// The whole state.
#[derive(Clone)]
struct Tables {
    configuration: Configuration,
    batch_time_ms: u64,
    counted_time_ms: u64,
    blocks: BlockTable,
    trains: TrainTable,
    restrictions: RestrictionTable,
    proposals: ProposalTable,
    passages: PassageTable,
    withholdings: WithholdingTable,
    tickets: TicketTable,
    queue_cache: QueueCache,
    yield_orders: YieldTable,
    successions: SuccessionTable,
    fences: FenceTable,
    switches: SwitchTable,
    texts: Texts,
    min_command_ms: u64,
    next_serial: Serial,
    /// Each lifted bucket is stored at its own index.
    lifted_buckets: PagedArray<u16>,
    /// Indexed by train.
    removals: PagedArray<Removal>,
    /// Each restorable block (rule 29) is stored at its own index.
    restorable_blocks: PagedArray<BlockId>,
    /// Each unconfirmed train (rule 28) is stored at its own index.
    unconfirmed_trains: PagedArray<TrainId>,
}

impl Tables {
    fn get_block(&self, segment: SegmentId) -> BlockId {
        self.configuration.layout.segment_block(segment)
    }

    /// Whether `block` is in the layout and is not retired.
    fn contains_block(&self, block: BlockId) -> bool {
        self.configuration.layout.contains_block(block) && !self.successions.is_retired(block)
    }
}

impl Authority for Tables {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let step_ms = batch_time_ms.saturating_sub(self.batch_time_ms);
        let counted_step_ms = step_ms.min(self.configuration.parameters.max_batch_step_ms);
        self.counted_time_ms = self.counted_time_ms.saturating_add(counted_step_ms);
        self.batch_time_ms += step_ms;
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        for (report, later_block) in iter_with_later_block(reports) {
            self.blocks.prefetch_report(later_block);
            self.withholdings.apply_report(report, self.batch_time_ms);
            self.blocks.store_report(report, self.batch_time_ms);
            if self.fences.apply_report(report, self.batch_time_ms)
                && report.state == SensorState::Clear
            {
                self.blocks.store_disturbance(report.block);
            }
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
        self.min_command_ms = self.min_command_ms.max(dated_before_ms);
        self.proposals
            .delete_expired(dated_before_ms.saturating_add(window_ms));
    }

    fn prefetch_request(&self, level: usize, train: TrainId, request: &Request) {
        match level {
            0 => {
                self.trains.prefetch_train(train);
                self.tickets.prefetch_ticket(train);
                self.configuration.prefetch_layout(request.get_path());
            }
            1 => {
                self.trains.prefetch_rear(train);
                self.tickets.prefetch_entries(train);
            }
            2 => self
                .configuration
                .prefetch_blocks(request.get_path(), |block| {
                    self.trains.prefetch_holder(block);
                    self.blocks.prefetch_block(block);
                    self.switches.prefetch_row_index(block);
                }),
            _ => {
                self.trains.prefetch_rear_holder(train);
                self.tickets.prefetch_waiters(train);
            }
        }
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposals.delete_by_dispatcher(dispatcher);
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
        let judged_at_ms = timestamp_ms.max(self.batch_time_ms);
        let outcome = match self.execute_request(train, judged_at_ms, request) {
            Ok(end) => {
                self.unconfirmed_trains.remove(train.0);
                Outcome::Accepted(end)
            }
            Err(refusal) => Outcome::Refused(refusal),
        };
        self.build_train_reply(train, judged_at_ms, outcome, buffer)
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        self.withhold_path(train);
        self.describe_session(train)
    }

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        (self.tickets.get_ticket(train, self.batch_time_ms))
            .is_some_and(|it| self.can_grant_entries(it))
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        self.describe_session(train)
    }

    fn export_snapshot(&self) -> Snapshot {
        self.build_snapshot()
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

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
