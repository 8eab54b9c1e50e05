//! The driver for scripted tests. The safety monitor checks every reply.

use std::sync::Arc;

use vumara_authority::{
    Authority, AuthorityEnd, BlockId, ChangeConflict, Command, CommandHeader, CommandRefusal,
    CommandReply, Configuration, Constructor, DispatcherId, Encoding, Layout, Outcome, Parameters,
    Recovery, Report, Request, RequestRefusal, Restriction, RestrictionId, RestrictionSummary,
    SafetyMonitor, SegmentId, SensorState, Snapshot, Succession, SwitchReply, SwitchReport,
    SwitchReportHeader, TrainId, TrainReply, Violation,
};
use vumara_layout::{BlockDetails, BlockLabels, Border, LayoutChange};

use crate::model::serials::find_creation;

/// The batch time at which a fixture starts.
pub const START_MS: u64 = 1_000_000;

/// An implementation, and how to run it.
#[derive(Clone, Copy)]
pub struct Subject {
    /// The implementation's constructor.
    pub restore: Constructor,
    /// Whether to restore the implementation from its own snapshot before every input.
    pub restarts: bool,
}

impl Subject {
    /// Starts at time 0 with 8 trains and 3 dispatchers.
    pub fn start_at_genesis(self, layout: Layout, parameters: Parameters) -> Fixture {
        self.start_with_trains(layout, parameters, 8)
    }

    /// Starts at time 0 with 3 dispatchers.
    pub fn start_with_trains(
        self,
        layout: Layout,
        parameters: Parameters,
        train_count: u32,
    ) -> Fixture {
        let configuration = Configuration {
            layout: Arc::new(layout),
            parameters,
            train_count,
            dispatcher_count: 3,
            guest_dispatchers: Vec::new(),
            controls_switches: false,
            controllers: Default::default(),
        };
        let genesis = Snapshot::genesis(&configuration);
        Fixture {
            authority: (self.restore)(&configuration, &genesis),
            monitor: SafetyMonitor::restore(&configuration, &genesis),
            subject: self,
            configuration,
            time_ms: 0,
            phase: Phase::Sessions,
        }
    }

    /// Starts at time 1,000,000 with default parameters and every block reported clear.
    pub fn start(self, layout: Layout) -> Fixture {
        let block_count = layout.block_count();
        let mut fixture = self.start_at_genesis(
            layout,
            Parameters {
                report_max_age_ms: 6_000,
                ..Parameters::default()
            },
        );
        fixture.begin_batch(START_MS);
        fixture.report(0..block_count, SensorState::Clear);
        fixture
    }

    /// Starts on a straight line of 100 blocks, with train 0 registered forward on block 0.
    pub fn start_line(self) -> Fixture {
        let mut fixture = self.start(Layout::straight_line(100));
        fixture.register(0, &[0]);
        fixture
    }
}

/// The parts of a batch, in order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Phase {
    Sessions,
    Reports,
    SwitchReports,
    Commands,
    Requests,
    Changes,
}

/// A running implementation. Identifiers are plain numbers, and paths are segment numbers.
pub struct Fixture {
    subject: Subject,
    authority: Box<dyn Authority>,
    phase: Phase,
    /// The monitor, which has seen every input so far.
    pub monitor: SafetyMonitor,
    /// The configuration.
    pub configuration: Configuration,
    /// The newest batch time, and the default timestamp.
    pub time_ms: u64,
}

/// Returns `layout` with a border at each of the track ends `boundary_numbers`.
pub fn add_borders(layout: &Layout, boundary_numbers: &[u32]) -> Layout {
    let create_border = |&number: &u32| {
        let (name, cluster_id) = (format!("border {number}"), [1; 16]);
        (number, Some(Border { name, cluster_id }))
    };
    let change = LayoutChange {
        borders: boundary_numbers.iter().map(create_border).collect(),
        ..LayoutChange::default()
    };
    (layout.apply_changes([&change])).expect("each boundary adjoins one block")
}

/// Returns `layout` with the switches and line speeds that `create_details` gives each block.
pub fn add_details(
    layout: &Layout,
    mut create_details: impl FnMut(BlockId) -> BlockDetails,
) -> Layout {
    let create_labels = |block| {
        let labels = BlockLabels {
            details: create_details(block),
            ..BlockLabels::default()
        };
        (block, labels)
    };
    let change = LayoutChange {
        relabeled_blocks: layout.blocks().map(create_labels).collect(),
        ..LayoutChange::default()
    };
    (layout.apply_changes([&change])).expect("the details fit the blocks")
}

/// Converts segment numbers.
pub fn build_path(segments: &[u32]) -> Vec<SegmentId> {
    segments.iter().copied().map(SegmentId).collect()
}

/// Converts block numbers.
pub fn build_blocks(blocks: impl IntoIterator<Item = u32>) -> Vec<BlockId> {
    blocks.into_iter().map(BlockId).collect()
}

/// Returns a `Move` in which every segment is marked.
pub fn build_move(segments: &[u32]) -> Request {
    Request::Move {
        path: build_path(segments),
        marks: u64::MAX,
    }
}

/// Returns a `Register`.
pub fn build_registration(segments: &[u32]) -> Request {
    Request::Register {
        path: build_path(segments),
    }
}

/// Asserts the outcome and the held segments of `reply`.
#[track_caller]
pub fn assert_reply(reply: &TrainReply, outcome: Outcome, held_segments: &[u32]) {
    let segments: Vec<_> = reply.authority.iter().map(|held| held.segment.0).collect();
    assert_eq!((reply.outcome, &segments[..]), (outcome, held_segments));
}

impl Fixture {
    /// Begins a batch with time `time_ms`.
    pub fn begin_batch(&mut self, time_ms: u64) {
        self.authority.begin_batch(time_ms);
        self.monitor.begin_batch(time_ms);
        self.time_ms = self.time_ms.max(time_ms);
        self.phase = Phase::Sessions;
    }

    /// Begins a batch `step_ms` after the last one.
    pub fn advance_time(&mut self, step_ms: u64) {
        self.begin_batch(self.time_ms + step_ms);
    }

    /// Runs `batch_count` empty batches, one second apart.
    pub fn run_seconds(&mut self, batch_count: u32) {
        (0..batch_count).for_each(|_| self.advance_time(1000));
    }

    #[track_caller]
    fn run_monitor(&mut self, check: impl FnOnce(&mut SafetyMonitor) -> Result<(), Violation>) {
        assert_eq!(check(&mut self.monitor), Ok(()));
    }

    /// Begins another batch at the same time if the current one is already past `phase`.
    fn enter_phase(&mut self, phase: Phase) {
        if self.subject.restarts {
            self.restart();
        } else if phase < self.phase || (phase == self.phase && phase == Phase::Reports) {
            self.advance_time(0);
        }
        self.phase = phase;
    }

    /// Restores the implementation and the monitor from the snapshot's bytes.
    pub fn restart(&mut self) {
        let snapshot =
            Snapshot::decode(&self.export_snapshot().encode()).expect("a snapshot decodes");
        self.authority = (self.subject.restore)(&self.configuration, &snapshot);
        self.monitor = SafetyMonitor::restore(&self.configuration, &snapshot);
        self.advance_time(0);
    }

    /// Applies a change to `next`. A refused one must leave the state as it is.
    #[track_caller]
    pub fn apply_change(
        &mut self,
        next: Configuration,
        successions: &[Succession],
    ) -> Result<(), ChangeConflict> {
        self.enter_phase(Phase::Changes);
        let before = self.export_snapshot();
        if let Err(conflict) = self.authority.apply_change(&next, successions) {
            assert_eq!(self.export_snapshot(), before);
            return Err(conflict);
        }
        assert_eq!(self.monitor.check_change(&next, successions), Ok(()));
        self.configuration = next;
        Ok(())
    }

    /// Begins an epoch.
    pub fn apply_recovery(&mut self, recovery: Recovery) {
        self.enter_phase(Phase::Changes);
        self.authority.apply_recovery(recovery);
        self.monitor.apply_recovery(recovery);
    }

    /// Expires the commands that are dated before `dated_before_ms`.
    pub fn expire_commands(&mut self, dated_before_ms: u64) {
        self.enter_phase(Phase::Sessions);
        self.authority.expire_commands(dated_before_ms);
    }

    /// Exports a clone, as a checkpoint does, and compares the snapshot with the monitor.
    #[track_caller]
    pub fn export_snapshot(&self) -> Snapshot {
        let snapshot = self.authority.clone_box().export_snapshot();
        assert_eq!(snapshot.validate(&self.configuration), Ok(()));
        assert_eq!(self.monitor.check_snapshot(&snapshot), Ok(()));
        snapshot
    }

    /// Reports `state` for the ascending `blocks`, with the batch time as timestamp.
    pub fn report(&mut self, blocks: impl IntoIterator<Item = u32>, state: SensorState) {
        self.report_at(blocks, state, self.time_ms);
    }

    /// Reports `state` for the ascending `blocks`.
    pub fn report_at(
        &mut self,
        blocks: impl IntoIterator<Item = u32>,
        state: SensorState,
        timestamp_ms: u64,
    ) {
        self.enter_phase(Phase::Reports);
        let reports: Vec<_> = blocks
            .into_iter()
            .map(|block| Report {
                block: BlockId(block),
                state,
                timestamp_ms,
            })
            .collect();
        self.authority.apply_reports(&reports);
        self.monitor.apply_reports(&reports);
    }

    /// Executes a switch controller's report.
    #[track_caller]
    pub fn send_switch_report(
        &mut self,
        header: &SwitchReportHeader,
        report: &SwitchReport,
    ) -> SwitchReply {
        self.enter_phase(Phase::SwitchReports);
        let reply = self.authority.apply_switch_report(header, report);
        self.run_monitor(|monitor| monitor.check_switch_report(header, report, &reply));
        reply
    }

    /// Returns the reply to a session opening.
    #[track_caller]
    pub fn open_session(&mut self, train: u32) -> TrainReply {
        self.enter_phase(Phase::Sessions);
        let reply = self.authority.open_session(TrainId(train));
        self.run_monitor(|monitor| monitor.check_opening(TrainId(train), &reply));
        reply
    }

    /// Returns the reply to an opening that continues the train's session.
    #[track_caller]
    pub fn continue_session(&mut self, train: u32) -> TrainReply {
        self.enter_phase(Phase::Sessions);
        let reply = self.authority.continue_session(TrainId(train));
        self.run_monitor(|monitor| monitor.check_continuation(TrainId(train), &reply));
        reply
    }

    /// Executes a request.
    #[track_caller]
    pub fn send_request_at(
        &mut self,
        train: u32,
        timestamp_ms: u64,
        request: &Request,
    ) -> TrainReply {
        self.enter_phase(Phase::Requests);
        let reply = self
            .authority
            .apply_request(TrainId(train), timestamp_ms, request);
        self.run_monitor(|monitor| {
            monitor.check_request(TrainId(train), timestamp_ms, request, &reply)
        });
        reply
    }

    /// Executes a request with the batch time as timestamp.
    #[track_caller]
    pub fn send_request(&mut self, train: u32, request: &Request) -> TrainReply {
        self.send_request_at(train, self.time_ms, request)
    }

    /// Reports the blocks of `segments` occupied, and expects the registration to succeed.
    #[track_caller]
    pub fn register(&mut self, train: u32, segments: &[u32]) {
        let layout = &self.configuration.layout;
        let mut blocks: Vec<_> = segments
            .iter()
            .map(|&segment| layout.segment_block(SegmentId(segment)).0)
            .collect();
        blocks.sort_unstable();
        self.report(blocks, SensorState::Occupied);
        let reply = self.send_request(train, &build_registration(segments));
        assert_reply(&reply, Outcome::Accepted(AuthorityEnd::PathEnd), segments);
    }

    /// Expects a fully marked move to be granted `segments[..held_count]`, ending with `end`.
    #[track_caller]
    pub fn expect_move(
        &mut self,
        train: u32,
        segments: &[u32],
        held_count: usize,
        end: AuthorityEnd,
    ) -> TrainReply {
        let reply = self.send_request(train, &build_move(segments));
        assert_reply(&reply, Outcome::Accepted(end), &segments[..held_count]);
        reply
    }

    /// Expects a fully marked move to be granted entirely.
    #[track_caller]
    pub fn expect_grant(&mut self, train: u32, segments: &[u32]) -> TrainReply {
        self.expect_move(train, segments, segments.len(), AuthorityEnd::PathEnd)
    }

    /// Expects `request` to be refused with `reason` and to change nothing.
    #[track_caller]
    pub fn expect_request_refusal(
        &mut self,
        train: u32,
        request: &Request,
        reason: RequestRefusal,
    ) {
        let before = self.export_snapshot();
        assert_eq!(
            self.send_request(train, request).outcome,
            Outcome::Refused(reason)
        );
        assert_eq!(self.export_snapshot(), before);
    }

    /// Executes a command, with the serial of the restriction or removal that it names.
    #[track_caller]
    pub fn send_command_at(
        &mut self,
        dispatcher: u32,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply {
        let command = match find_creation(&self.authority.export_snapshot(), command) {
            Some(creation) => command.clone().with_serial(creation.serial),
            None => command.clone(),
        };
        self.send_command_with(
            &CommandHeader::new(DispatcherId(dispatcher), timestamp_ms),
            &command,
        )
    }

    /// Executes a command with any `header`.
    #[track_caller]
    pub fn send_command_with(&mut self, header: &CommandHeader, command: &Command) -> CommandReply {
        self.enter_phase(Phase::Commands);
        let reply = self.authority.apply_command(header, command);
        self.run_monitor(|monitor| {
            monitor.check_command(header.session.dispatcher, command, &reply)
        });
        reply
    }

    /// Executes a command with the batch time as timestamp.
    #[track_caller]
    pub fn send_command(&mut self, dispatcher: u32, command: &Command) -> CommandReply {
        self.send_command_at(dispatcher, self.time_ms, command)
    }

    /// Expects `command` to be refused with `reason` and to change nothing.
    #[track_caller]
    pub fn expect_command_refusal(
        &mut self,
        dispatcher: u32,
        command: &Command,
        reason: CommandRefusal,
    ) {
        let before = self.export_snapshot();
        assert_eq!(
            self.send_command(dispatcher, command),
            CommandReply::Refused(reason)
        );
        assert_eq!(self.export_snapshot(), before);
    }

    /// Expects `command` to wait 60 s for a second dispatcher.
    #[track_caller]
    pub fn expect_proposal(&mut self, dispatcher: u32, command: &Command) {
        let expires_at_ms = self.time_ms.saturating_add(60_000);
        assert_eq!(
            self.send_command(dispatcher, command),
            CommandReply::AwaitingConfirmation { expires_at_ms }
        );
    }

    /// Expects `command` to take effect with the reply `Applied`.
    #[track_caller]
    pub fn expect_applied(&mut self, dispatcher: u32, command: &Command) {
        assert_eq!(
            self.send_command(dispatcher, command),
            CommandReply::Applied
        );
    }

    /// Expects `command` to take effect after dispatchers 0 and 1 have sent it.
    #[track_caller]
    pub fn confirm_command(&mut self, command: &Command) {
        self.expect_proposal(0, command);
        self.expect_applied(1, command);
    }

    /// Expects dispatcher 0 to impose `restriction`.
    #[track_caller]
    pub fn impose_restriction(&mut self, id: u32, restriction: Restriction) -> RestrictionSummary {
        match self.send_command(
            0,
            &Command::Impose {
                id: RestrictionId(id),
                restriction,
            },
        ) {
            CommandReply::Imposed(summary) => summary,
            reply => panic!("expected Imposed for id={id}, got {reply:?}"),
        }
    }
}
