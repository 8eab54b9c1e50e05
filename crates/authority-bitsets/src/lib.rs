//! The movement-authority logic on bitsets: each property of the blocks is a bit plane, and each
//! rule is arithmetic on 64-bit masks over a path.

mod commands;
mod mask;
mod pages;
mod passages;
mod planes;
mod refusals;
mod requests;
mod restrictions;
mod snapshot;
mod text;

use mask::{build_mask, has_bit, iter_bits};
use planes::{Plane, Planes};
use restrictions::Restrictions;
use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::sync::Arc;
use text::Names;
use vumara_authority::{
    Authority, BlockId, Command, CommandReply, Configuration, Detection, DispatcherId, Outcome,
    Passage, Report, Request, SegmentId, SensorState, Snapshot, TrainId, TrainRecord, TrainReply,
    TrainStatus,
};

pub use snapshot::restore;

#[derive(Clone, Default)]
struct Train {
    status: TrainStatus,
    /// Shared with clones, so that a checkpoint copies no path.
    path: Arc<[SegmentId]>,
    /// The blocks of the last permit, of which `permit_mask` selects those not yet released.
    permit_blocks: Option<Arc<[BlockId]>>,
    permit_mask: u64,
    /// By ascending block, and never empty. The thin pointer keeps a `Train` within 64 bytes.
    passages: Option<Arc<Vec<Passage>>>,
}

impl Train {
    fn iter_permit(&self) -> impl Iterator<Item = BlockId> {
        let blocks = self.permit_blocks.as_deref().unwrap_or_default();
        iter_bits(self.permit_mask).map(|index| blocks[index])
    }

    /// The mask of the `blocks` that are in the permit.
    fn gather_permitted(&self, blocks: &[BlockId]) -> u64 {
        build_mask(blocks, |block| {
            self.iter_permit().any(|other| other == *block)
        })
    }

    fn to_record(&self) -> TrainRecord {
        TrainRecord {
            status: self.status,
            path: self.path.to_vec(),
            permit: self.iter_permit().collect(),
        }
    }
}

/// The detection of up to 64 blocks. A block in neither mask is unknown.
#[derive(Clone, Copy)]
struct DetectionMasks {
    clear: u64,
    occupied: u64,
}

impl DetectionMasks {
    fn unknown(self) -> u64 {
        !(self.clear + self.occupied)
    }

    fn get_detection(self, index: usize) -> Detection {
        match (has_bit(self.clear, index), has_bit(self.occupied, index)) {
            (true, _) => Detection::Clear,
            (_, true) => Detection::Occupied,
            _ => Detection::Unknown,
        }
    }
}

#[derive(Clone)]
struct BitsetAuthority {
    configuration: Configuration,
    time_ms: u64,
    counted_ms: u64,
    planes: Planes,
    /// Meaningful where `Plane::ReportedClear` is set.
    clear_dates_ms: Vec<u64>,
    /// Meaningful where `Plane::Released` is set.
    release_times_ms: Vec<u64>,
    /// Meaningful where `Plane::Held` is set.
    holders: Vec<u32>,
    trains: Vec<Train>,
    /// The trains that have a passage.
    passage_trains: BTreeSet<TrainId>,
    /// Per block, the train whose passage on it has `is_handover`.
    receivers: BTreeMap<BlockId, TrainId>,
    /// Shared with clones, so that a checkpoint copies no name.
    names: Arc<Names>,
    restrictions: Restrictions,
    /// Per dispatcher, the expiry of each proposal. Expired ones are dropped on its next proposal.
    proposals: Vec<BTreeMap<Command, u64>>,
}

impl BitsetAuthority {
    fn list_blocks(&self, path: &[SegmentId]) -> Vec<BlockId> {
        (path
            .iter()
            .map(|segment| self.configuration.layout.segment_block(*segment)))
        .collect()
    }

    fn detect_blocks(&self, blocks: &[BlockId], judged_ms: u64) -> DetectionMasks {
        let oldest_ms = judged_ms.saturating_sub(self.configuration.parameters.report_max_age_ms);
        let fresh = build_mask(blocks, |block| {
            self.clear_dates_ms[block.index()] >= oldest_ms
        });
        DetectionMasks {
            clear: self.planes.gather_mask(Plane::ReportedClear, blocks) & fresh,
            occupied: self.planes.gather_mask(Plane::ReportedOccupied, blocks),
        }
    }

    fn store_report(&mut self, block: BlockId, state: SensorState, date_ms: u64) {
        (self.planes).set_bit(Plane::ReportedClear, block, state == SensorState::Clear);
        (self.planes).set_bit(
            Plane::ReportedOccupied,
            block,
            state == SensorState::Occupied,
        );
        (self.planes).set_bit(
            Plane::ReportedDisturbed,
            block,
            state == SensorState::Disturbed,
        );
        self.clear_dates_ms[block.index()] = date_ms;
    }

    fn store_release(&mut self, block: BlockId, time_ms: u64) {
        self.planes.set_bit(Plane::Released, block, true);
        self.release_times_ms[block.index()] = time_ms;
    }

    /// Gives `train` the `path` over `blocks`, and releases its other blocks.
    fn replace_path(&mut self, train: TrainId, path: &[SegmentId], blocks: &[BlockId]) {
        let index = train.0 as usize;
        let previous = self.list_blocks(&self.trains[index].path);
        self.advance_passages(train, &previous, blocks);
        (previous.iter()).for_each(|block| self.planes.set_bit(Plane::Held, *block, false));
        for block in blocks {
            self.set_holder(*block, train);
        }
        let kept = self.planes.gather_mask(Plane::Held, &previous);
        for position in iter_bits(!kept & mask::build_prefix(previous.len())) {
            let block = previous[position];
            self.store_release(block, self.time_ms);
            if let Some(&receiver) = self.receivers.get(&block) {
                self.set_holder(block, receiver);
            }
            let record = &mut self.trains[index];
            let permit_blocks = record.permit_blocks.as_deref().unwrap_or_default();
            record.permit_mask &= build_mask(permit_blocks, |other| *other != block);
        }
        let record = &mut self.trains[index];
        if *record.path != *path {
            record.path = path.into();
        }
        if path.is_empty() {
            record.permit_mask = 0;
        }
    }

    fn get_speed_limit(&self, block: BlockId) -> Option<u16> {
        (self.planes.get_bit(Plane::Limited, block))
            .then(|| self.restrictions.find_speed_limit(block))?
    }

    fn set_holder(&mut self, block: BlockId, train: TrainId) {
        self.planes.set_bit(Plane::Held, block, true);
        self.holders[block.index()] = train.0;
    }

    fn get_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.planes.get_bit(Plane::Held, block)).then(|| TrainId(self.holders[block.index()]))
    }
}

impl Authority for BitsetAuthority {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let step_ms = batch_time_ms.saturating_sub(self.time_ms);
        self.time_ms += step_ms;
        self.counted_ms += step_ms.min(self.configuration.parameters.max_batch_step_ms);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let latest_ms =
            (self.time_ms).saturating_add(self.configuration.parameters.report_max_lead_ms);
        for report in reports {
            let state = match report.state {
                SensorState::Clear if report.timestamp_ms > latest_ms => SensorState::Disturbed,
                state => state,
            };
            self.store_report(report.block, state, report.timestamp_ms.min(self.time_ms));
        }
    }

    fn apply_command(
        &mut self,
        dispatcher: DispatcherId,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply {
        (self.run_command(dispatcher, timestamp_ms, command)).unwrap_or_else(CommandReply::Refused)
    }

    fn prefetch_requests(&self, requests: &[(TrainId, Request)]) {
        for (train, _) in requests {
            black_box(self.trains[train.0 as usize].path.first().copied());
        }
        for segment in self.configuration.iter_requested_segments(requests) {
            let block = self.configuration.layout.segment_block(segment);
            let is_held = self.planes.get_bit(Plane::Held, block);
            let index = block.index();
            black_box((is_held, self.holders[index], self.clear_dates_ms[index]));
        }
    }

    fn withdraw_proposals(&mut self, dispatcher: DispatcherId) {
        self.proposals[dispatcher.0 as usize].clear();
    }

    fn apply_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        let judged_ms = timestamp_ms.max(self.time_ms);
        let result = self.run_request(train, judged_ms, request);
        self.build_reply(
            train,
            judged_ms,
            result.map_or_else(Outcome::Refused, Outcome::Accepted),
        )
    }

    fn describe_train(&self, train: TrainId) -> TrainReply {
        self.build_reply(train, self.time_ms, Outcome::Described)
    }

    fn export_snapshot(&self) -> Snapshot {
        self.build_snapshot()
    }

    fn reconfigure(
        &self,
        configuration: &Configuration,
        snapshot: &Snapshot,
    ) -> Option<Box<dyn Authority>> {
        let mut authority = snapshot::restore_without_restrictions(configuration, snapshot);
        authority.restrictions = self.restrictions.clone();
        (authority.restrictions).replace_blocks(&snapshot.restrictions, &mut authority.planes);
        Some(Box::new(authority))
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
