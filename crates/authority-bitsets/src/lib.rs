//! The movement-authority logic on bitsets: each property of the blocks is a bit plane, and each
//! rule is arithmetic on 64-bit masks over a path.

mod changes;
mod commands;
mod extension;
mod fences;
mod holders;
mod mask;
mod obstacles;
mod pages;
mod passages;
mod planes;
mod proposals;
mod queue;
mod recovery;
mod refusals;
mod requests;
mod restrictions;
mod serials;
mod snapshot;
mod switches;
mod tickets;
mod withholdings;
mod yields;

use arrayvec::ArrayVec;
use mask::{build_mask, build_prefix, has_bit, iter_bits};
use planes::{Plane, Planes};
use restrictions::Restrictions;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use switches::Switches;
use tickets::Tickets;
use vumara_authority::{
    Authority, BlockId, ChangeConflict, Command, CommandHeader, CommandReply, Configuration,
    Creation, Detection, DispatcherId, HeldBlock, MAX_PATH_LENGTH, Outcome, Passage, Recovery,
    Report, Request, SegmentId, SensorState, Serial, Snapshot, Succession, SwitchReply,
    SwitchReport, SwitchReportHeader, Texts, TrainId, TrainRecord, TrainReply, TrainStatus,
    Withholding, iter_with_later_block, prefetch_counts, prefetch_value,
};
use withholdings::Withholdings;
use yields::YieldOrders;

pub use snapshot::restore;

type PathBlocks = ArrayVec<BlockId, MAX_PATH_LENGTH>;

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
    owners: Vec<u32>,
    /// Meaningful where `Plane::FenceEnding` is set. Empty while no fence exists.
    fence_ends_ms: Vec<u64>,
    fence_duration_ms: u64,
    trains: Vec<Train>,
    /// The trains that have a passage.
    passage_trains: BTreeSet<TrainId>,
    /// Per block, the train whose passage on it has `is_handover`.
    receivers: BTreeMap<BlockId, TrainId>,
    /// The blocks whose permit and passage a `Release` can keep (rule 29).
    restorable_blocks: BTreeSet<BlockId>,
    /// One bit per train of the last recovery that may have lost answers (rule 28).
    unconfirmed_trains: Vec<u64>,
    texts: Texts,
    restrictions: Restrictions,
    /// Per dispatcher, the expiry of each proposal. Expired ones are dropped on its next proposal.
    proposals: Vec<BTreeMap<Command, u64>>,
    min_command_ms: u64,
    next_serial: Serial,
    /// One bit per bucket.
    lifted_buckets: Vec<u64>,
    removals: BTreeMap<TrainId, Creation>,
    /// Shared with clones until it changes.
    withholdings: Arc<Withholdings>,
    tickets: Tickets,
    yield_orders: YieldOrders,
    switches: Switches,
    /// Shared with clones until it changes.
    successions: Arc<BTreeMap<BlockId, Succession>>,
}

impl BitsetAuthority {
    fn has_block(&self, block: BlockId) -> bool {
        self.configuration.layout.contains_block(block)
            && !self.planes.get_bit(Plane::Retired, block)
    }

    fn compute_oldest_fresh_date(&self, judged_ms: u64) -> u64 {
        judged_ms.saturating_sub(self.configuration.parameters.report_max_age_ms)
    }

    fn list_blocks(&self, path: &[SegmentId]) -> PathBlocks {
        (path
            .iter()
            .map(|segment| self.configuration.layout.segment_block(*segment)))
        .collect()
    }

    fn detect_blocks(&self, blocks: &[BlockId], judged_ms: u64) -> DetectionMasks {
        let oldest_ms = self.compute_oldest_fresh_date(judged_ms);
        let fresh = build_mask(blocks, |block| {
            self.clear_dates_ms[block.index()] >= oldest_ms
        });
        DetectionMasks {
            clear: self.planes.gather_mask(Plane::ReportedClear, blocks) & fresh,
            occupied: self.planes.gather_mask(Plane::ReportedOccupied, blocks),
        }
    }

    fn is_clear_at_batch_time(&self, block: BlockId) -> bool {
        self.detect_blocks(&[block], self.time_ms).clear != 0
    }

    /// Whether `train` is registered or has a ticket (rules 16 and 26).
    fn is_registered_or_waiting(&self, train: TrainId) -> bool {
        !self.trains[train.0 as usize].path.is_empty() || self.tickets.by_train.get(train).is_some()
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

    /// Whether the clear report of `block` is not dated after its last release (rule 8).
    fn is_awaiting_clear(&self, block: BlockId) -> bool {
        self.planes.get_bit(Plane::Released, block)
            && self.clear_dates_ms[block.index()] <= self.release_times_ms[block.index()]
    }

    fn get_speed_limit(&self, block: BlockId) -> Option<u16> {
        (self.planes.get_bit(Plane::Limited, block))
            .then(|| self.restrictions.find_speed_limit(block))?
    }
}

impl Authority for BitsetAuthority {
    fn begin_batch(&mut self, batch_time_ms: u64) {
        let step_ms = batch_time_ms.saturating_sub(self.time_ms);
        self.time_ms += step_ms;
        self.counted_ms += step_ms.min(self.configuration.parameters.max_batch_step_ms);
        self.expire_withholdings();
        self.tickets.apply_expiry(self.time_ms, &mut self.planes);
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        let latest_ms =
            (self.time_ms).saturating_add(self.configuration.parameters.report_max_lead_ms);
        for (report, later_block) in iter_with_later_block(reports) {
            self.planes.prefetch_block(later_block);
            prefetch_value(&self.clear_dates_ms[later_block.index()]);
            let is_fenced =
                self.planes.get_bit(Plane::Fenced, report.block) && self.advance_fence(report);
            let state = match report.state {
                SensorState::Clear if is_fenced || report.timestamp_ms > latest_ms => {
                    SensorState::Disturbed
                }
                state => state,
            };
            self.store_report(report.block, state, report.timestamp_ms.min(self.time_ms));
            if let Some(withholding) = self.find_withholding(report.block)
                && self.compute_withholding_end(withholding.since_ms) < report.timestamp_ms
                && report.timestamp_ms <= self.time_ms
            {
                self.delete_withholding(report.block);
            }
        }
    }

    fn apply_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        self.run_switch_report(header, report)
    }

    fn apply_command(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        (self.run_command(header, command)).unwrap_or_else(CommandReply::Refused)
    }

    fn expire_commands(&mut self, dated_before_ms: u64) {
        self.min_command_ms = self.min_command_ms.max(dated_before_ms);
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        let min_expiry_ms = dated_before_ms.saturating_add(window_ms);
        for proposals in &mut self.proposals {
            proposals.retain(|_, expires_at_ms| *expires_at_ms >= min_expiry_ms);
        }
    }

    fn prefetch_request(&self, level: usize, train: TrainId, request: &Request) {
        let record = &self.trains[train.0 as usize];
        match level {
            0 => self.configuration.prefetch_layout(request.get_path()),
            1 => {
                prefetch_value(record);
                self.tickets.by_train.prefetch_slot(train);
            }
            2 => self
                .configuration
                .prefetch_blocks(request.get_path(), |block| {
                    self.planes.prefetch_block(block);
                    prefetch_value(&self.owners[block.index()]);
                    prefetch_value(&self.clear_dates_ms[block.index()]);
                    prefetch_value(&self.release_times_ms[block.index()]);
                }),
            _ => {
                prefetch_counts(&record.path);
                prefetch_value(&*record.path);
                if let Some(ticket) = self.tickets.by_train.get(train) {
                    prefetch_value(&*ticket.segments);
                    prefetch_value(&*ticket.blocks);
                }
            }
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
        self.apply_request_with_buffer(train, timestamp_ms, request, Vec::new())
    }

    fn apply_request_with_buffer(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
        buffer: Vec<HeldBlock>,
    ) -> TrainReply {
        let judged_ms = timestamp_ms.max(self.time_ms);
        let result = self.run_request(train, judged_ms, request);
        if let Some(word) = self.unconfirmed_trains.get_mut(train.0 as usize / 64) {
            *word &= !(u64::from(result.is_ok()) << (train.0 % 64));
        }
        self.build_reply(
            train,
            judged_ms,
            result.map_or_else(Outcome::Refused, Outcome::Accepted),
            buffer,
        )
    }

    fn open_session(&mut self, train: TrainId) -> TrainReply {
        let path = Arc::clone(&self.trains[train.0 as usize].path);
        let blocks = self.list_blocks(&path);
        for index in iter_bits(build_prefix(path.len()) & !self.gather_commanded(&blocks)) {
            self.store_withholding(Withholding {
                block: blocks[index],
                train,
                segment: path[index],
                since_ms: self.time_ms,
            });
        }
        self.continue_session(train)
    }

    fn is_ticket_grantable(&self, train: TrainId) -> bool {
        (self.tickets.by_train.get(train)).is_some_and(|ticket| self.is_unobstructed(train, ticket))
    }

    fn continue_session(&self, train: TrainId) -> TrainReply {
        let mut reply = self.build_reply(train, self.time_ms, Outcome::Described, Vec::new());
        for held in &mut reply.authority {
            if held.detection == Detection::Clear {
                held.detection = Detection::Unknown;
            }
        }
        reply
    }

    fn export_snapshot(&self) -> Snapshot {
        self.build_snapshot()
    }

    fn apply_change(
        &mut self,
        next: &Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.run_change(next, successions)
    }

    fn apply_recovery(&mut self, recovery: Recovery) {
        self.run_recovery(recovery);
    }

    fn clone_box(&self) -> Box<dyn Authority> {
        Box::new(self.clone())
    }
}
