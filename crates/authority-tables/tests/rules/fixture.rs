//! An implementation under test, with short ways to give it inputs.

use std::sync::Arc;

use vumara_authority::*;
use vumara_authority_tables::restore;

pub const BLOCK_COUNT: u32 = 5_000;
pub const TRAIN_COUNT: u32 = 3;
pub const DISPATCHER_COUNT: u32 = 3;
pub const START_MS: u64 = 100_000;
pub const PATH_END: Outcome = Outcome::Accepted(AuthorityEnd::PathEnd);

/// Every request and command also runs on a clone that was restored from a snapshot, which must
/// give the same reply and state. A refused input must leave the snapshot unchanged.
pub struct Fixture {
    pub configuration: Configuration,
    pub authority: Box<dyn Authority>,
    pub time_ms: u64,
}

impl Fixture {
    /// A straight line with default parameters, at `START_MS`.
    pub fn new() -> Self {
        Self::with_parameters(Parameters {
            report_max_age_ms: 6_000,
            ..Parameters::default()
        })
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        let mut fixture = Self::at_genesis(Layout::straight_line(BLOCK_COUNT), parameters);
        fixture.advance_time(START_MS);
        fixture
    }

    pub fn at_genesis(layout: Layout, parameters: Parameters) -> Self {
        let configuration = Configuration {
            layout: Arc::new(layout),
            parameters,
            train_count: TRAIN_COUNT,
            dispatcher_count: DISPATCHER_COUNT,
            guest_dispatchers: Vec::new(),
            controls_switches: false,
            controllers: Default::default(),
        };
        let authority = restore(&configuration, &Snapshot::genesis(&configuration));
        Self {
            configuration,
            authority,
            time_ms: 0,
        }
    }

    pub fn advance_time(&mut self, step_ms: u64) {
        self.time_ms += step_ms;
        self.authority.begin_batch(self.time_ms);
    }

    pub fn send_report_at(&mut self, block: u32, state: SensorState, timestamp_ms: u64) {
        let block = BlockId(block);
        self.authority.apply_reports(&[Report {
            block,
            state,
            timestamp_ms,
        }]);
    }

    pub fn send_reports(&mut self, blocks: impl IntoIterator<Item = u32>, state: SensorState) {
        for block in blocks {
            self.send_report_at(block, state, self.time_ms);
        }
    }

    fn apply_input<T: PartialEq + std::fmt::Debug>(
        &mut self,
        apply: impl Fn(&mut dyn Authority) -> T,
        is_refusal: impl Fn(&T) -> bool,
    ) -> T {
        let clone = self.authority.clone_box();
        let before = self.authority.export_snapshot();
        before.validate(&self.configuration).unwrap();
        let mut restored = restore(&self.configuration, &before);
        let reply = apply(&mut *self.authority);
        assert_eq!(apply(&mut *restored), reply);
        let after = self.authority.export_snapshot();
        assert!(
            restored.export_snapshot() == after,
            "the restored state diverged"
        );
        assert!(
            clone.export_snapshot() == before,
            "the input changed a clone"
        );
        assert!(
            !is_refusal(&reply) || after == before,
            "{reply:?} changed the state"
        );
        reply
    }

    pub fn send_request_at(
        &mut self,
        train: u32,
        timestamp_ms: u64,
        request: Request,
    ) -> TrainReply {
        self.apply_input(
            |authority| authority.apply_request(TrainId(train), timestamp_ms, &request),
            |reply| matches!(reply.outcome, Outcome::Refused(_)),
        )
    }

    pub fn send_register(&mut self, train: u32, path: Vec<SegmentId>) -> TrainReply {
        self.send_request_at(train, self.time_ms, Request::Register { path })
    }

    /// Sends a `Move` with every segment marked.
    pub fn send_move(&mut self, train: u32, path: Vec<SegmentId>) -> TrainReply {
        self.send_request_at(
            train,
            self.time_ms,
            Request::Move {
                path,
                marks: u64::MAX,
            },
        )
    }

    /// Reports `blocks` occupied and registers `train` on them.
    pub fn register_train(&mut self, train: u32, blocks: std::ops::Range<u32>) {
        self.send_reports(blocks.clone(), SensorState::Occupied);
        assert_eq!(
            self.send_register(train, build_path(blocks)).outcome,
            PATH_END
        );
    }

    pub fn send_command_at(
        &mut self,
        sender: u32,
        timestamp_ms: u64,
        command: &Command,
    ) -> CommandReply {
        self.apply_input(
            |authority| {
                authority.apply_command(
                    &CommandHeader::new(DispatcherId(sender), timestamp_ms),
                    command,
                )
            },
            |reply| matches!(reply, CommandReply::Refused(_)),
        )
    }

    pub fn send_command(&mut self, sender: u32, command: &Command) -> CommandReply {
        self.send_command_at(sender, self.time_ms, command)
    }

    #[track_caller]
    pub fn assert_deferred(&mut self, sender: u32, command: &Command) {
        let window_ms = self.configuration.parameters.confirmation_window_ms;
        let expires_at_ms = self.time_ms.saturating_add(window_ms);
        let expected = CommandReply::AwaitingConfirmation { expires_at_ms };
        assert_eq!(self.send_command(sender, command), expected);
    }

    #[track_caller]
    pub fn assert_refused(&mut self, command: &Command, refusal: CommandRefusal) {
        assert_eq!(
            self.send_command(0, command),
            CommandReply::Refused(refusal)
        );
    }

    /// Sends `command` from dispatchers 0 and 1, and returns the second reply.
    #[track_caller]
    pub fn confirm_command(&mut self, command: &Command) -> CommandReply {
        self.assert_deferred(0, command);
        self.send_command(1, command)
    }

    #[track_caller]
    pub fn impose_restriction(&mut self, id: u32, restriction: Restriction) -> RestrictionSummary {
        match self.send_command(0, &build_impose(id, restriction)) {
            CommandReply::Imposed(summary) => summary,
            reply => panic!("expected Imposed for id={id}, got {reply:?}"),
        }
    }

    #[track_caller]
    pub fn lift_restriction(&mut self, id: u32) {
        let command = Command::Lift {
            id: RestrictionId(id),
        };
        assert_eq!(self.send_command(0, &command), CommandReply::Applied);
    }

    pub fn get_detection(&mut self, block: u32) -> Detection {
        match self.send_command(
            0,
            &Command::ShowBlock {
                block: BlockId(block),
            },
        ) {
            CommandReply::Block { detection, .. } => detection,
            reply => panic!("expected Block for block={block}, got {reply:?}"),
        }
    }

    pub fn get_train_record(&self, train: usize) -> TrainRecord {
        self.authority.export_snapshot().trains[train].clone()
    }

    pub fn list_proposals(&self) -> Vec<(u32, Command)> {
        let proposals = self.authority.export_snapshot().proposals.into_iter();
        proposals
            .map(|proposal| (proposal.dispatcher.0, proposal.command))
            .collect()
    }
}

/// Returns the forward segments of `blocks` on a straight line.
pub fn build_path(blocks: impl IntoIterator<Item = u32>) -> Vec<SegmentId> {
    build_segments(blocks.into_iter().map(|block| 2 * block))
}

pub fn build_segments(segments: impl IntoIterator<Item = u32>) -> Vec<SegmentId> {
    segments.into_iter().map(SegmentId).collect()
}

pub fn build_blocks(blocks: impl IntoIterator<Item = u32>) -> Vec<BlockId> {
    blocks.into_iter().map(BlockId).collect()
}

pub fn build_closure(blocks: impl IntoIterator<Item = u32>) -> Restriction {
    Restriction::Closure {
        blocks: build_blocks(blocks),
    }
}

pub fn build_impose(id: u32, restriction: Restriction) -> Command {
    Command::Impose {
        id: RestrictionId(id),
        restriction,
    }
}

pub fn build_permit(train: u32, blocks: impl IntoIterator<Item = u32>) -> Command {
    Command::PermitOnSight {
        train: TrainId(train),
        blocks: build_blocks(blocks),
    }
}

pub fn build_obstruction(block: u32, obstacle: Obstacle) -> Outcome {
    Outcome::Accepted(AuthorityEnd::Obstructed {
        block: BlockId(block),
        obstacle,
    })
}

pub fn list_segments(reply: &TrainReply) -> Vec<SegmentId> {
    reply.authority.iter().map(|held| held.segment).collect()
}
