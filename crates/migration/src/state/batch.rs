//! Executes one batch: session opens, reports, commands, requests, the clear reports that follow an
//! unacknowledged occupation, and then the commands about the cluster itself.

use super::ReleasedState;
use super::clock::Timestamps;
use super::retired_track::report_removed_blocks;
use super::session::{Session, is_state_change};
use crate::authority::{
    BlockId, Command, CommandReply, Detection, Device, DispatcherId, Encoding, Report, Request,
    RulesVersion, SensorState, TrainId,
};
use crate::change::{ClusterCommand, CommandContext};
use std::sync::Arc;
use vumara_protocol::{
    Answer, DeviceClass, Input, InputKind, Outcome, REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK,
};

/// Spreads the first position in the order of requests evenly over the trains.
const ROTATION_MULTIPLIER: u64 = 2_654_435_761;

/// The result of an input that is not ignored.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    /// The input's index in its batch.
    pub input_index: u32,
    /// The outcome that its answer states.
    pub outcome: Outcome,
    /// The session number that its answer states.
    pub session: u32,
}

/// The results of one stored batch.
#[derive(Default)]
pub struct ReplayedBatch {
    /// In device order.
    pub sensor_verdicts: Vec<Verdict>,
    /// The input index of each of `answers`.
    pub answered_indexes: Vec<u32>,
    /// The answers to trains and dispatchers, in execution order.
    pub answers: Vec<Arc<Answer>>,
    /// Every write to a session, in execution order.
    pub stored_sessions: Vec<Session>,
}

/// One batch in progress.
struct BatchRun<'a> {
    state: &'a mut ReleasedState,
    timestamps: Timestamps<'a>,
    executed: ReplayedBatch,
    /// Deferred to the end of the batch.
    cluster_commands: Vec<(u32, DispatcherId, ClusterCommand)>,
}

/// Executes the `inputs` of `state.last_batch`.
pub fn run_batch(state: &mut ReleasedState, inputs: &[Input]) -> ReplayedBatch {
    let (clock, batch) = (state.clock.clone(), state.last_batch);
    let timestamps = Timestamps {
        clock: clock.as_ref(),
        height: batch.height,
        time_ms: (clock.as_ref()).map_or(batch.time_ms, |clock| clock.get_time_ms(batch.height)),
        report_max_age_ms: state.configuration.parameters.report_max_age_ms,
        rules_version: state.configuration.rules_version,
    };
    let mut run = BatchRun {
        state,
        timestamps,
        executed: ReplayedBatch::default(),
        cluster_commands: Vec::new(),
    };
    run.execute_inputs(inputs);
    for (input_index, dispatcher, command) in std::mem::take(&mut run.cluster_commands) {
        let input = &inputs[input_index as usize];
        let Some(verdict) = run.admit_input(input_index, input) else {
            continue;
        };
        let can_show_clear = matches!(command, ClusterCommand::CheckClosure { .. });
        let context = CommandContext {
            batch,
            dispatcher,
            time_ms: timestamps.time_ms,
            timestamp_ms: timestamps.date_command(input.header.reference_height, can_show_clear),
            rules_version: timestamps.rules_version,
        };
        let reply = run.state.execute_cluster_command(&context, command);
        run.record_answer(input, verdict, reply.encode());
    }
    run.executed
}

impl BatchRun<'_> {
    fn execute_inputs(&mut self, inputs: &[Input]) {
        let batch = self.state.last_batch;
        self.state.authority.advance_clocks(self.timestamps.time_ms);

        let mut reports = Vec::with_capacity(inputs.len());
        let mut later_reports = Vec::new();
        let (mut commands, mut requests) = (Vec::new(), Vec::new());
        let mut previous_slot = None;

        for (input_index, input) in (0..).zip(inputs) {
            // Ordering does not know the roster, which changes.
            let slot = Some(input.header.slot());
            let (true, Ok(class)) = (
                slot > previous_slot,
                input.validate(&self.state.get_roster()),
            ) else {
                continue;
            };
            previous_slot = slot;
            match (class, input.header.kind) {
                (DeviceClass::Sensor(block), _) => {
                    let Some(mut report) =
                        self.execute_sensor_input(input_index, input, BlockId(block))
                    else {
                        continue;
                    };
                    if input.header.value & REPORT_STATE_MASK == REPORT_CLEAR_AFTER_OCCUPIED {
                        later_reports.push(report);
                        report.state = SensorState::Occupied;
                    }
                    reports.push(report);
                }
                (_, InputKind::Open) => self.execute_open(input_index, input, class),
                (DeviceClass::Train(train), _) => requests.push((train, input_index, input)),
                // The releases had no switch controllers.
                (DeviceClass::Dispatcher(_), InputKind::Request) => {}
                (DeviceClass::Dispatcher(index), _) => commands.push((index, input_index, input)),
            }
        }
        self.state.authority.apply_reports(&reports);
        let parameters = &self.state.configurations.current().parameters;
        (self.state.withheld_blocks).discard_reported(
            &reports,
            self.timestamps.time_ms,
            parameters,
        );
        for (dispatcher, input_index, input) in commands {
            self.execute_command(input_index, input, DispatcherId(dispatcher));
        }
        let train_count = u64::from(self.state.get_roster().train_count.max(1));
        let offset = (batch.height.wrapping_mul(ROTATION_MULTIPLIER) % train_count) as u32;
        let wrapped_count = requests.partition_point(|&(train, ..)| train < offset);
        requests.rotate_left(wrapped_count);
        for (train, input_index, input) in requests {
            self.execute_request(input_index, input, TrainId(train));
        }
        self.state.authority.apply_reports(&later_reports);
    }

    fn has_version_3_rules(&self) -> bool {
        self.timestamps.rules_version >= RulesVersion::V3
    }

    /// Applies the session rules. Returns `None` if `input` is ignored.
    fn admit_input(&mut self, input_index: u32, input: &Input) -> Option<Verdict> {
        self.admit_device_input(input_index, input, false)
    }

    /// The sensor of a retired block opens no session, and its reports are ignored.
    fn admit_device_input(
        &mut self,
        input_index: u32,
        input: &Input,
        is_retired_sensor: bool,
    ) -> Option<Verdict> {
        let header = &input.header;
        let mut stored = self.state.get_session(header.device);
        if self.timestamps.clock.is_some() && stored.is_rotation(header) {
            stored = stored.after_revocation();
        }
        let (mut outcome, mut session) = stored.judge_input(header)?;
        if let Some(clock) = self.timestamps.clock {
            match outcome {
                // A session of version 1 has stated no layout.
                Outcome::Executed if stored.height < clock.start_height => return None,
                Outcome::Executed if is_retired_sensor => return None,
                Outcome::Executed | Outcome::KeysRevoked => {}
                _ if !is_retired_sensor
                    && self
                        .state
                        .layout_tags
                        .iter()
                        .any(|tag| tag == input.payload()) => {}
                _ => (outcome, session) = (Outcome::LayoutMismatch, stored.number()),
            }
        }
        if is_state_change(outcome) {
            self.store_session(Session::after_input(header, &self.state.last_batch));
        }
        Some(Verdict {
            input_index,
            outcome,
            session,
        })
    }

    fn execute_sensor_input(
        &mut self,
        input_index: u32,
        input: &Input,
        block: BlockId,
    ) -> Option<Report> {
        use SensorState::{Clear, Disturbed, Occupied};
        let is_retired = self.has_version_3_rules() && self.state.retired_track.is_retired(block);
        let verdict = self.admit_device_input(input_index, input, is_retired)?;
        self.executed.sensor_verdicts.push(verdict);
        let state_index = usize::from(input.header.value & REPORT_STATE_MASK);
        (verdict.outcome == Outcome::Executed).then(|| Report {
            block,
            state: [Clear, Occupied, Disturbed, Clear][state_index],
            timestamp_ms: self.timestamps.date_report(input.header.reference_height),
        })
    }

    fn execute_open(&mut self, input_index: u32, input: &Input, class: DeviceClass) {
        let stored = self.state.get_session(input.header.device);
        let Some(verdict) = self.admit_input(input_index, input) else {
            return;
        };
        if let (Outcome::SessionOpened, DeviceClass::Dispatcher(index)) = (verdict.outcome, class)
            && stored.is_rotation(&input.header)
            && self.has_version_3_rules()
        {
            self.state.authority.withdraw_proposals(DispatcherId(index));
            self.state
                .configurations
                .withdraw_proposal(DispatcherId(index));
        }
        if let (Outcome::SessionOpened, DeviceClass::Train(train)) = (verdict.outcome, class) {
            let mut reply = self.state.authority.describe_train(TrainId(train));
            if let Some(clock) = self.timestamps.clock
                && self.has_version_3_rules()
            {
                let layout = &self.state.configurations.current().layout;
                let path = reply.authority.iter().map(|held| held.segment);
                let start_ms = clock.round_up_to_step(self.timestamps.height);
                (self.state.withheld_blocks).withhold_path(layout, TrainId(train), path, start_ms);
            }
            // An open has no reference height, so no report is provably fresh.
            for held in &mut reply.authority {
                if held.detection == Detection::Clear && self.timestamps.clock.is_some() {
                    held.detection = Detection::Unknown;
                }
            }
            return self.record_answer(input, verdict, reply.encode());
        }
        self.record_answer(input, verdict, Vec::new());
    }

    fn execute_command(&mut self, input_index: u32, input: &Input, dispatcher: DispatcherId) {
        let Ok(mut command) = Command::decode(input.payload()) else {
            if let (Some(_), Ok(command)) = (
                self.timestamps.clock,
                ClusterCommand::decode(input.payload()),
            ) && command.get_first_version() <= self.timestamps.rules_version
            {
                self.cluster_commands
                    .push((input_index, dispatcher, command));
            }
            return;
        };
        let Some(verdict) = self.admit_input(input_index, input) else {
            return;
        };
        let mut removed_blocks = Vec::new();
        if self.has_version_3_rules() {
            removed_blocks = (self.state.retired_track)
                .redirect_stop_order(&mut command, self.state.configurations.replacements());
        }
        if let Some(refusal) = self
            .state
            .retired_track
            .find_refusal(&command, self.timestamps.rules_version)
        {
            self.record_answer(input, verdict, CommandReply::Refused(refusal).encode());
            return;
        }
        let height = self.timestamps.height;
        let call_height = self.timestamps.find_call_height(&input.header);
        if (self.state.reused_identifiers).is_fenced(&input.header, &command, call_height) {
            // An expired proposal, because released clients cannot decode a new refusal.
            self.record_answer(
                input,
                verdict,
                CommandReply::AwaitingConfirmation { expires_at_ms: 0 }.encode(),
            );
            return;
        }
        let can_show_clear = matches!(command, Command::ShowBlock { .. });
        let timestamp_ms = self
            .timestamps
            .date_command(input.header.reference_height, can_show_clear);
        let released = match command {
            Command::CompleteRemoval { train } if train.0 < self.state.get_roster().train_count => {
                self.state.authority.describe_train(train).authority
            }
            _ => Vec::new(),
        };
        let mut reply = (self.state.authority).apply_command(dispatcher, timestamp_ms, &command);
        if self.has_version_3_rules() {
            (self.state.reused_identifiers).record_effect(
                &input.header,
                (&command, &reply),
                height,
            );
        }
        report_removed_blocks(&mut reply, removed_blocks);
        if reply == CommandReply::Applied {
            let layout = &self.state.configurations.current().layout;
            self.state
                .withheld_blocks
                .discard_removed(layout, &released);
        }
        (self.state.withheld_blocks).amend_command_reply(
            &mut self.state.authority,
            (dispatcher, &command),
            &mut reply,
        );
        (self.timestamps).label_expiries(&mut reply, self.state.last_batch.time_ms);
        self.record_answer(input, verdict, reply.encode());
        if let CommandReply::KeysRevoked { device } = reply {
            self.revoke_keys(device);
        }
    }

    fn execute_request(&mut self, input_index: u32, input: &Input, train: TrainId) {
        let Ok(mut request) = Request::decode(input.payload()) else {
            return;
        };
        let request = &mut request;
        self.state.retired_track.hide_segments(request);
        let Some(verdict) = self.admit_input(input_index, input) else {
            return;
        };
        let timestamp_ms = self.timestamps.date_request(input.header.reference_height);
        let layout = &self.state.configurations.current().layout;
        let conflict = (self.state.withheld_blocks).restrict_request(
            (layout, &self.state.authority),
            train,
            request,
        );
        let mut reply = self
            .state
            .authority
            .apply_request(train, timestamp_ms, request);
        if let Some(conflict) = conflict {
            conflict.amend_reply(layout, request, &mut reply);
        }
        self.record_answer(input, verdict, reply.encode());
    }

    fn record_answer(&mut self, input: &Input, verdict: Verdict, decision: Vec<u8>) {
        let answer = Arc::new(Answer {
            device: input.header.device,
            input_digest: input.compute_digest(),
            outcome: verdict.outcome,
            session: verdict.session,
            height: self.state.last_batch.height,
            batch_time_ms: self.state.last_batch.time_ms,
            decision,
        });
        if is_state_change(verdict.outcome) {
            let index = input.header.device.0 - self.state.get_roster().initial_counts()[0];
            self.state.last_answers[index as usize] = Some(answer.clone());
        }
        self.executed.answered_indexes.push(verdict.input_index);
        self.executed.answers.push(answer);
    }

    fn store_session(&mut self, session: Session) {
        self.state.sessions[session.last_input.device.0 as usize] = session;
        self.executed.stored_sessions.push(session);
    }

    fn revoke_keys(&mut self, device: Device) {
        if let Device::Dispatcher(dispatcher) = device {
            self.state.configurations.withdraw_proposal(dispatcher);
        }
        let Some(device) = self.state.get_roster().get_device_id(match device {
            Device::Sensor(block) => DeviceClass::Sensor(block.0),
            Device::Train(train) => DeviceClass::Train(train.0),
            Device::Dispatcher(dispatcher) => DeviceClass::Dispatcher(dispatcher.0),
        }) else {
            return;
        };
        self.store_session(self.state.get_session(device).after_revocation());
        if let Some(index) = device
            .0
            .checked_sub(self.state.get_roster().initial_counts()[0])
        {
            self.state.last_answers[index as usize] = None;
        }
    }
}
