//! An implementation of `docs/authority-rules.md` with dense tables and imperative loops.
//!
//! Everything that is known about a block, including its holder, is in flat arrays indexed by
//! block. Nothing expires eagerly: ages are computed on reading, so a batch scans no table.

mod blocks;
mod commands;
mod names;
mod passages;
mod proposals;
mod queries;
mod requests;
mod restrictions;
mod snapshot;
mod trains;

use std::hint::black_box;

use vumara_authority::{
    Authority, Command, CommandReply, Configuration, DispatcherId, Outcome, Report, Request,
    Snapshot, TrainId, TrainReply,
};

use blocks::BlockTable;
use names::NameTable;
use passages::PassageTable;
use proposals::ProposalTable;
use restrictions::RestrictionTable;
use trains::TrainTable;

/// Builds the implementation from a `snapshot` that passed [`Snapshot::validate`].
pub fn restore(configuration: &Configuration, snapshot: &Snapshot) -> Box<dyn Authority> {
    let restrictions =
        RestrictionTable::from_records(configuration, &snapshot.restrictions, &snapshot.reasons);
    Box::new(Tables::from_snapshot(configuration, snapshot, restrictions))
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
    names: NameTable,
}

impl Authority for Tables {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let step_ms = batch_time_ms.saturating_sub(self.batch_time_ms);
        let counted_step_ms = step_ms.min(self.configuration.parameters.max_batch_step_ms);
        self.counted_time_ms = self.counted_time_ms.saturating_add(counted_step_ms);
        self.batch_time_ms += step_ms;
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        for report in reports {
            self.blocks.store_report(report, self.batch_time_ms);
        }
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

    fn prefetch_requests(&self, requests: &[(TrainId, Request)]) {
        for (train, _) in requests {
            black_box(self.trains.is_registered(*train));
        }
        for segment in self.configuration.iter_requested_segments(requests) {
            let block = self.configuration.layout.segment_block(segment);
            black_box((self.trains.get_holder(block), self.blocks.get_report(block)));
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
        let judged_at_ms = timestamp_ms.max(self.batch_time_ms);
        let outcome = match self.execute_request(train, judged_at_ms, request) {
            Ok(end) => Outcome::Accepted(end),
            Err(refusal) => Outcome::Refused(refusal),
        };
        self.build_train_reply(train, judged_at_ms, outcome)
    }

    fn describe_train(&self, train: TrainId) -> TrainReply {
        self.build_train_reply(train, self.batch_time_ms, Outcome::Described)
    }

    fn export_snapshot(&self) -> Snapshot {
        self.build_snapshot()
    }

    fn reconfigure(
        &self,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Option<Box<dyn Authority>> {
        let mut restrictions = self.restrictions.clone();
        restrictions.replace_records(configuration, &snapshot.restrictions);
        Some(Box::new(Self::from_snapshot(
            configuration,
            snapshot,
            restrictions,
        )))
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
