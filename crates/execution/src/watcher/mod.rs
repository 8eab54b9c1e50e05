//! Finds the devices whose newest answers a batch outdates (journal/notifications.md).
//!
//! A notification grants nothing. So this code only reads inputs, replies and the monitor's tables,
//! it serves all implementations of the rules, and its state is not replicated. A batch calls it
//! right after each call of the rules, while the reply is in the cache.

mod commands;
mod expiries;
mod guard;
mod index;
mod requests;
mod switches;
mod watches;

pub(crate) use guard::WatcherGuard;
pub(crate) use requests::ExecutedRequest;

use crate::state::table::DeviceTable;
use expiries::Expiries;
use foldhash::HashMap;
use switches::SwitchWatches;
use vumara_authority::{
    Authority, BlockId, Configuration, Detection, Encoding, Layout, Report, RestrictionId,
    SafetyMonitor, SegmentId, SensorState, Ticket, TrainId, TrainReply, iter_with_later_block,
};
use vumara_protocol::{
    DeviceClass, DeviceId, DeviceRoster, InputKind, InputRef, REPORT_STATE_MASK,
};
use watches::{Subject, Watches};

/// The triggered reports whose state is loaded together.
const TRIGGERED_CHUNK_LENGTH: usize = 64;

/// A batch tests this many trains that wait behind a claim, and one more per [`REQUESTS_PER_CLAIM_TEST`].
/// Each test costs about as much as that train's request.
const MIN_CLAIM_TEST_COUNT: usize = 4;
const REQUESTS_PER_CLAIM_TEST: usize = 8;

/// Why a device is notified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// A `Clear` or a proof was too old for a reply, or a new one has ended that. Dropped in a backlog.
    Refresh,
    /// Any other report or request.
    Urgent,
    /// A dispatcher's command.
    Command,
}

/// The state after the call of the rules.
pub(crate) struct Context<'a> {
    pub(crate) layout: &'a Layout,
    pub(crate) roster: &'a DeviceRoster,
    pub(crate) table: &'a DeviceTable,
    pub(crate) monitor: &'a SafetyMonitor,
    /// In logical time.
    pub(crate) time_ms: u64,
}

impl Context<'_> {
    fn find_block(&self, segment: SegmentId) -> Option<BlockId> {
        (self.layout.contains_segment(segment)).then(|| self.layout.segment_block(segment))
    }

    /// Returns the state and reference height of the sensor's last input, if that is a report.
    fn find_last_report(&self, block: BlockId) -> Option<(SensorState, u64)> {
        use SensorState::{Clear, Disturbed, Occupied};
        let device = self.roster.get_device_id(DeviceClass::Sensor(block.0))?;
        let session = self.table.load_session(device);
        let header = &session.last_input;
        let clear = match header.reference_height < session.height {
            true => Clear,
            false => Disturbed,
        };
        let states = [clear, Occupied, Disturbed, clear];
        let state = states[usize::from(header.value & REPORT_STATE_MASK)];
        (header.kind == InputKind::Report).then_some((state, header.reference_height))
    }
}

#[derive(Default)]
pub(crate) struct Watcher {
    pub(crate) watches: Watches,
    switches: SwitchWatches,
    expiries: Expiries,
    /// See [`Self::test_claims`].
    next_tested_train: u32,
    /// The blocks in which replies show each restriction that was imposed since the last restore or
    /// change. The map's iteration order reaches no result.
    restricted_blocks: HashMap<RestrictionId, Box<[BlockId]>>,
    outdated_sensors: Vec<(BlockId, Priority)>,
    /// The blocks whose `Clear` must have at least this reference height: see [`Self::refresh_sensors`].
    unchecked_sensors: Vec<(BlockId, u64)>,
    /// See [`Self::record_path`].
    previous_path: Vec<SegmentId>,
    /// The logical time of the last batch.
    time_ms: u64,
}

impl Watcher {
    /// Builds the watches from `tickets` and the trains' last answers. It notifies nobody: the
    /// executor knows whether it has skipped batches.
    pub(crate) fn restore<'a>(
        context: &Context<'_>,
        configuration: &Configuration,
        tickets: &[Ticket],
        decisions: impl Iterator<Item = (DeviceId, &'a [u8])>,
    ) -> Self {
        let mut watcher = Self {
            time_ms: context.time_ms,
            ..Self::default()
        };
        watcher.watches.grow_to(configuration);
        watcher.switches.grow_to(configuration);
        for ticket in tickets {
            let watch = &mut watcher.watches.trains[ticket.train.0 as usize];
            let blocks = (ticket.entries.iter()).filter_map(|it| context.find_block(it.segment));
            (watch.awaited_blocks, watch.renewed_at_ms) = (blocks.collect(), ticket.renewed_at_ms);
        }
        for (device, decision) in decisions {
            if let Some(DeviceClass::Train(train)) = context.roster.classify_device(device)
                && let Ok(mut reply) = TrainReply::decode(decision)
            {
                // The train has been told of the occupations since its answer.
                for held in &mut reply.authority {
                    let report = (context.find_block(held.segment))
                        .and_then(|block| context.find_last_report(block));
                    if let (Detection::Clear, Some((SensorState::Occupied, _))) =
                        (held.detection, report)
                    {
                        held.detection = Detection::Occupied;
                    }
                }
                watcher.handle_description(context, TrainId(train), &reply);
            }
        }
        watcher.outdated_sensors.clear();
        watcher
    }

    /// Advances the logical time.
    pub(crate) fn begin_batch(&mut self, time_ms: u64) {
        if self.time_ms < time_ms {
            let subjects = Subject::Expiry(self.time_ms)..=Subject::Expiry(time_ms - 1);
            self.watches.outdate_watchers(subjects, Priority::Urgent);
            self.time_ms = time_ms;
        }
    }

    pub(crate) fn handle_reports(&mut self, context: &Context<'_>, reports: &[Report]) {
        self.switches.handle_reports(reports);
        let mut triggered = Vec::new();
        for (report, later_block) in iter_with_later_block(reports) {
            self.watches.prefetch_block(later_block);
            let state = match (report.state, report.timestamp_ms) {
                (SensorState::Clear, u64::MAX) => SensorState::Disturbed,
                (state, _) => state,
            };
            if self.watches.is_triggered(report.block, state) {
                triggered.push((report.block, state));
            }
            if state == SensorState::Clear && self.watches.is_held(report.block) {
                let expiry_ms = context.monitor.compute_expiry_ms(report.timestamp_ms);
                self.expiries.add_expiry(report.block, expiry_ms);
            }
        }
        (triggered.chunks(TRIGGERED_CHUNK_LENGTH))
            .for_each(|it| self.watches.handle_reports(context, it));
    }

    /// Handles the change to `configuration`. Its line speeds, switches, successions and parameters
    /// can alter any reply.
    pub(crate) fn handle_change(&mut self, configuration: &Configuration) {
        self.watches.grow_to(configuration);
        self.switches.grow_to(configuration);
        self.outdate_all_trains();
        // Restrictions inherit blocks.
        self.restricted_blocks.clear();
    }

    /// Records the path of `train` before an input that can release its blocks.
    #[inline]
    pub(crate) fn record_path(&mut self, monitor: &SafetyMonitor, train: TrainId) {
        monitor.get_path(train).clone_into(&mut self.previous_path);
    }

    /// Handles the blocks that `train` has released since [`Self::record_path`].
    fn handle_releases(&mut self, context: &Context<'_>, train: TrainId) {
        for &segment in &self.previous_path {
            let block = context.layout.segment_block(segment);
            if context.monitor.find_holder(block) != Some(train) {
                self.watches.handle_release(block);
                self.outdated_sensors.push((block, Priority::Urgent));
            }
        }
    }

    /// Notifies the sensor of each of `blocks` whose `Clear` is too old for `input`, at the end of the batch.
    fn refresh_sensors(&mut self, input: InputRef<'_>, blocks: impl Iterator<Item = BlockId>) {
        if !self.watches.has_backlog {
            let min_height = input.header.reference_height;
            (self.unchecked_sensors).extend(blocks.map(|block| (block, min_height)));
        }
    }

    /// Ends a batch that had `request_count` requests.
    pub(crate) fn finish_batch(
        &mut self,
        context: &Context<'_>,
        authority: &dyn Authority,
        request_count: usize,
    ) {
        self.refresh_stale_sensors(context);
        self.handle_expiries(context, authority);
        self.test_claims(
            authority,
            MIN_CLAIM_TEST_COUNT + request_count / REQUESTS_PER_CLAIM_TEST,
        );
    }

    /// Asks the rules about the next `max_count` trains that wait behind a claim. A claim can end by
    /// a timeout, or by the ticket of any train, which no reply names.
    fn test_claims(&mut self, authority: &dyn Authority, max_count: usize) {
        let first_train = TrainId(self.next_tested_train);
        for train in self
            .watches
            .list_watchers_from(Subject::Command, first_train, max_count)
        {
            self.next_tested_train = train.0 + 1;
            if self.watches.is_current(train) && authority.is_ticket_grantable(train) {
                self.watches.outdate_train(train, Priority::Urgent);
            }
        }
    }

    /// The sessions of all sensors of a batch are read together, so that the cache misses overlap.
    fn refresh_stale_sensors(&mut self, context: &Context<'_>) {
        let sensors = self.unchecked_sensors.iter();
        for &(block, min_height) in (context.table).iter_prefetched(sensors, |it| DeviceId(it.0.0))
        {
            if let Some((SensorState::Clear, reference_height)) = context.find_last_report(block)
                && reference_height < min_height
            {
                self.outdated_sensors.push((block, Priority::Refresh));
            }
        }
        self.unchecked_sensors.clear();
    }

    /// Returns the devices that have been outdated since the last call. They may repeat.
    pub(crate) fn take_outdated_devices(
        &mut self,
        roster: &DeviceRoster,
    ) -> Vec<(DeviceId, Priority)> {
        let sensors = (self.outdated_sensors.drain(..))
            .map(|(block, priority)| (DeviceClass::Sensor(block.0), priority));
        let trains = (self.watches.outdated_trains.drain(..))
            .map(|(train, priority)| (DeviceClass::Train(train.0), priority));
        (sensors
            .chain(trains)
            .chain(self.switches.drain_controllers()))
        .filter_map(|(class, priority)| Some((roster.get_device_id(class)?, priority)))
        .collect()
    }
}
