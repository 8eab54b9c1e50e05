//! Tells devices that the answer to their newest input is outdated (journal/notifications.md).
//!
//! A notification grants nothing. So this code only reads inputs and replies, it is shared by all
//! implementations of the rules, and its state is not replicated.

mod commands;
mod pacer;
mod requests;
mod watches;

pub use pacer::NOTIFICATION_INTERVAL_US;

use super::routes::Routes;
use crate::handoff::OutgoingNotification;
use crate::state::table::DeviceTable;
use crate::{ExecutedBatch, Outbox, StateMachine};
use foldhash::HashMap;
use pacer::{Pacer, Priority};
use std::cmp::Reverse;
use vumara_authority::{BlockId, Layout, RestrictionId, SegmentId, SensorState, TrainId};
use vumara_consensus::Micros;
use vumara_protocol::prefetch::prefetch_item;
use vumara_protocol::{
    DeviceClass, DeviceId, DeviceRoster, Input, InputHeader, InputKind, Outcome,
    REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK,
};
use watches::{Subject, Watches};

/// How many inputs ahead a watch is prefetched.
const PREFETCH_DISTANCE: usize = 16;

/// The state after a batch.
struct Context<'a> {
    layout: &'a Layout,
    roster: DeviceRoster,
    table: &'a DeviceTable,
    /// In logical time.
    time_ms: u64,
}

impl<'a> Context<'a> {
    fn new(state: &'a StateMachine) -> Self {
        Self {
            layout: &state.configuration().layout,
            roster: state.chain().current().roster,
            table: state.table(),
            time_ms: state.get_logical_time_ms(),
        }
    }

    fn find_block(&self, segment: SegmentId) -> Option<BlockId> {
        (self.layout.contains_segment(segment)).then(|| self.layout.segment_block(segment))
    }

    /// Returns the state and reference height of the sensor's last input, if that is a report.
    fn find_last_report(&self, block: BlockId) -> Option<(SensorState, u64)> {
        let device = self.roster.get_device_id(DeviceClass::Sensor(block.0))?;
        let session = self.table.load_session(device);
        let header = &session.last_input;
        let state = || get_final_state(header, session.height);
        (header.kind == InputKind::Report).then(|| (state(), header.reference_height))
    }
}

/// Returns the state that the report with `header` leaves after its batch at `height`.
#[inline]
fn get_final_state(header: &InputHeader, height: u64) -> SensorState {
    use SensorState::{Clear, Disturbed, Occupied};
    let clear = match header.reference_height < height {
        true => Clear,
        false => Disturbed,
    };
    [clear, Occupied, Disturbed, clear][usize::from(header.value & REPORT_STATE_MASK)]
}

#[derive(Default)]
pub(super) struct Notifier {
    watches: Watches,
    /// The blocks in which replies show each restriction that was imposed since the last restore or
    /// change. The map's iteration order reaches no result.
    restricted_blocks: HashMap<RestrictionId, Box<[BlockId]>>,
    /// The notifications that the pacer has not seen.
    unpaced: Vec<(DeviceId, Priority)>,
    pacer: Pacer,
    roster: DeviceRoster,
    configuration_number: u32,
    height: u64,
    pub(super) deferred_count: u64,
}

impl Notifier {
    /// Rebuilds the watches from the tickets and last answers in `state`. It notifies nobody: the replicas that
    /// executed the earlier batches have done so.
    pub(super) fn restore_watches(&mut self, state: &StateMachine) {
        *self = Self {
            deferred_count: self.deferred_count,
            ..Self::default()
        };
        self.follow_state(state);
        let context = Context::new(state);
        for ticket in state.export_snapshot().unwrap_or_default().tickets {
            let watch = &mut self.watches.trains[ticket.train.0 as usize];
            let blocks = (ticket.entries.iter()).filter_map(|it| context.find_block(it.segment));
            (watch.awaited_blocks, watch.renewed_at_ms) = (blocks.collect(), ticket.renewed_at_ms);
        }
        let find_answer = |train| {
            let device = context.roster.get_device_id(DeviceClass::Train(train))?;
            Some((TrainId(train), state.get_last_answer(device)?))
        };
        let mut answers = Vec::from_iter((0..context.roster.train_count).filter_map(find_answer));
        // A removed train's answer may list a block that a later one has granted.
        answers.sort_by_key(|(_, answer)| answer.height);
        // The first pass finds the holders, without which an obstacle looks like a claim.
        for (train, answer) in answers.iter().chain(&answers) {
            self.watches.trains[train.0 as usize].fingerprint = None;
            self.handle_reply(&context, *train, None, &answer.decision);
        }
        self.unpaced.clear();
    }

    fn follow_state(&mut self, state: &StateMachine) {
        let cluster = state.chain().current();
        (self.roster, self.height) = (cluster.roster, state.last_batch().height);
        self.configuration_number = cluster.configuration_number;
        self.watches.grow_to(state.configuration());
        self.pacer.grow_to(cluster.roster.device_count());
    }

    /// Follows the order in which the rules saw the inputs of `executed`, the last batch of `state`.
    pub(super) fn handle_batch(&mut self, executed: &ExecutedBatch, state: &StateMachine) {
        let (context, previous_number) = (Context::new(state), self.configuration_number);
        self.follow_state(state);
        if let Some(expired_ms) = context.time_ms.checked_sub(1) {
            let subjects = Subject::Expiry(0)..=Subject::Expiry(expired_ms);
            self.watches.outdate_watchers(subjects, Priority::Urgent);
        }
        let later_reports = self.handle_reports(executed);
        self.handle_answers(&context, executed);
        for (block, state) in later_reports {
            self.watches.handle_report(block, state);
        }
        if self.configuration_number != previous_number {
            // A change retires no held block, so it can alter only an obstacle. Restrictions inherit.
            let subjects = Subject::Block(BlockId(0))..=Subject::Block(BlockId(u32::MAX));
            self.watches.outdate_watchers(subjects, Priority::Command);
            self.restricted_blocks.clear();
        }
        while let Some(block) = self.watches.released_blocks.pop() {
            self.notify_sensor(&context, block, Priority::Urgent);
        }
    }

    /// Returns the reports that follow the requests.
    fn handle_reports(&mut self, executed: &ExecutedBatch) -> Vec<(BlockId, SensorState)> {
        let mut later_reports = Vec::new();
        let get_header = |index: usize| {
            let verdict = executed.sensor_verdicts.get(index)?;
            Some(&executed.inputs[verdict.input_index as usize].header)
        };
        for (index, verdict) in executed.sensor_verdicts.iter().enumerate() {
            if let Some(header) = get_header(index + PREFETCH_DISTANCE) {
                self.watches.prefetch_block(BlockId(header.device.0));
            }
            let header = &executed.inputs[verdict.input_index as usize].header;
            let (Outcome::Executed, Some(DeviceClass::Sensor(block))) =
                (verdict.outcome, self.roster.classify_device(header.device))
            else {
                continue;
            };
            let (block, state) = (BlockId(block), get_final_state(header, self.height));
            match header.value & REPORT_STATE_MASK {
                REPORT_CLEAR_AFTER_OCCUPIED => later_reports.push((block, state)),
                _ => self.watches.handle_report(block, state),
            }
        }
        later_reports
    }

    fn handle_answers(&mut self, context: &Context<'_>, executed: &ExecutedBatch) {
        for (index, (input, answer)) in executed.iter_answers().enumerate() {
            if let Some(later) = executed.answers.get(index + PREFETCH_DISTANCE)
                && let Some(DeviceClass::Train(train)) = self.roster.classify_device(later.device)
            {
                prefetch_item(&self.watches.trains, train as usize);
            }
            match (self.roster.classify_device(answer.device), answer.outcome) {
                (Some(DeviceClass::Train(train)), Outcome::Executed | Outcome::SessionOpened) => {
                    let request = (answer.outcome == Outcome::Executed).then_some(input);
                    self.handle_reply(context, TrainId(train), request, &answer.decision);
                }
                (_, Outcome::Executed) => self.handle_command(context, input, &answer.decision),
                _ => {}
            }
        }
    }

    fn notify_sensor(&mut self, context: &Context<'_>, block: BlockId, priority: Priority) {
        let device = context.roster.get_device_id(DeviceClass::Sensor(block.0));
        self.unpaced.extend(device.map(|device| (device, priority)));
    }

    /// Notifies the sensor of each of `blocks` whose `Clear` is too old for `input`.
    fn refresh_sensors(
        &mut self,
        context: &Context<'_>,
        input: &Input,
        blocks: impl Iterator<Item = BlockId> + Clone,
    ) {
        if self.watches.has_backlog {
            return;
        }
        (blocks.clone()).for_each(|block| context.table.prefetch_record(DeviceId(block.0)));
        for block in blocks {
            if let Some((SensorState::Clear, reference_height)) = context.find_last_report(block)
                && reference_height < input.header.reference_height
            {
                self.notify_sensor(context, block, Priority::Refresh);
            }
        }
    }

    pub(super) fn set_backlog(&mut self, has_backlog: bool) {
        self.watches.has_backlog = has_backlog;
    }

    pub(super) fn next_deadline(&self) -> Option<Micros> {
        self.pacer.next_deadline()
    }

    /// Paces the new and the deferred notifications, and routes those that are due to `outboxes`.
    /// Without `outboxes`, it discards them all.
    pub(super) fn send_notifications(
        &mut self,
        now: Micros,
        routes: &Routes,
        outboxes: Option<&mut [Outbox]>,
    ) {
        let (roster, mut unpaced) = (self.roster, std::mem::take(&mut self.unpaced));
        for (train, priority) in self.watches.outdated_trains.drain(..) {
            let device = roster.get_device_id(DeviceClass::Train(train.0));
            unpaced.extend(device.map(|device| (device, priority)));
        }
        unpaced.extend(std::iter::from_fn(|| self.pacer.pop_due(now)));
        let Some(outboxes) = outboxes else {
            return;
        };
        unpaced.sort_unstable_by_key(|&(device, priority)| (device, Reverse(priority)));
        unpaced.dedup_by_key(|(device, _)| *device);
        for (index, &(device, priority)) in unpaced.iter().enumerate() {
            if let Some(&(later_device, _)) = unpaced.get(index + PREFETCH_DISTANCE) {
                routes.prefetch_listener(later_device);
                self.pacer.prefetch_bucket(later_device);
            }
            let train = match roster.classify_device(device) {
                Some(DeviceClass::Train(train)) => Some(TrainId(train)),
                _ => None,
            };
            if train.is_some_and(|train| !self.watches.is_pending(train)) {
                continue;
            }
            if !self.pacer.take_token(now, device, priority) {
                self.deferred_count += 1;
                continue;
            }
            train.inspect(|&train| self.watches.mark_notified(train));
            for connection in routes.iter_listeners(device) {
                let outbox = &mut outboxes[connection.thread_index()];
                outbox.notifications.push(OutgoingNotification {
                    connection,
                    height: self.height,
                    is_urgent: priority != Priority::Refresh || train.is_some(),
                    device,
                });
            }
        }
    }
}
