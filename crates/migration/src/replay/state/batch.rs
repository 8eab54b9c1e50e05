//! Executes one batch: session opens, reports, switch reports, commands, requests, the clear reports that
//! follow an unacknowledged occupation, and then the commands about the cluster itself.

use super::reconfiguration::{Reconfiguration, compute_margin_ms};
use super::time::Timestamps;
use super::{IDLE_DECISION, LastAnswer, ReplayState};
use crate::replay::authority::{
    BlockId, CommandRefusal, CommandReply, ControllerPayload, Device, DispatcherId, Encoding,
    Report, SensorState, SwitchReportHeader, TrainId, Version,
};
use crate::replay::change::{ChangeRefusal, ClusterCommand, ClusterReply, Configurations};
use crate::replay::rules;
use crate::state::{ReplayedBatch, Session, Verdict, is_state_change};
use std::sync::Arc;
use vumara_protocol::{
    Answer, Batch, DeviceClass, DeviceId, DeviceRoster, Input, InputHeader, InputKind, LayoutTag,
    Outcome,
};

const ROTATION_MULTIPLIER: u64 = 2_654_435_761;
const REPORT_STATE_MASK: u8 = 3;
const REPORT_CLEAR_AFTER_OCCUPIED: u8 = 3;
const REQUEST_TRAILER_FLAG: u8 = 1;
/// The highest 16 bits of the nonce of an open that continues a session.
const CONTINUATION_PREFIX: u64 = 0xc047;

/// An input and its index in the batch.
type IndexedInput<'a> = (u32, &'a Input);

struct BatchRun<'a> {
    version: Version,
    timestamps: Timestamps<'a>,
    layout_tags: Vec<LayoutTag>,
    sessions: &'a mut Vec<Session>,
    last_answers: &'a mut Vec<Option<LastAnswer>>,
    rules: &'a mut rules::State,
    configurations: &'a mut Configurations,
    executed: ReplayedBatch,
}

/// Executes `batch`, which is `state.last_batch`.
pub fn run_batch(state: &mut ReplayState, batch: &Batch, inputs: &[Input]) -> ReplayedBatch {
    let (clock, configurations) = (&state.clock, &mut state.configurations);
    let (version, height) = (configurations.current.version, batch.id().height);
    let rules = state.rules.start(&configurations.current);
    let time_ms = clock.get_time_ms(height);
    let window_ms = rules.configuration.parameters.confirmation_window_ms;
    let margin_ms = compute_margin_ms(configurations);
    rules.begin_batch(time_ms);
    if version >= Version::V5 {
        configurations.delete_expired_proposals(time_ms);
    }
    let real_date_ms = configurations.begin_batch(batch, time_ms, window_ms, margin_ms);
    let logical_date_ms = (time_ms.checked_sub(window_ms - margin_ms))
        .filter(|_| margin_ms > 0 && clock.step_heights.last() == Some(&height));
    if let Some(dated_before_ms) = real_date_ms.max(logical_date_ms) {
        rules.expire_commands(dated_before_ms);
    }
    let mut run = BatchRun {
        version,
        timestamps: Timestamps {
            clock,
            batch: batch.id(),
            time_ms,
            report_max_age_ms: rules.configuration.parameters.report_max_age_ms,
            window_margin_ms: margin_ms,
        },
        layout_tags: configurations.list_layout_tags(),
        sessions: &mut state.sessions,
        last_answers: &mut state.last_answers,
        rules,
        configurations,
        executed: ReplayedBatch::default(),
    };
    run.execute_inputs(inputs);
    run.configurations.finish_batch(batch);
    run.executed
}

/// Returns whether `input` is an open with a later generation of keys.
fn is_rotation(stored: &Session, input: &InputHeader) -> bool {
    input.kind == InputKind::Open && input.generation > stored.last_input.generation
}

/// Returns whether the open `input` comes from the process that has the `stored` session.
fn is_continuation(stored: &Session, input: &InputHeader) -> bool {
    let generation = u64::from(stored.last_input.generation);
    let name = CONTINUATION_PREFIX << 48 | generation << 32 | u64::from(stored.number());
    stored.is_open() && input.reference_height == name
}

/// A query whose reply is too long gets `refusal`.
fn encode_reply<Reply: Encoding>(reply: &Reply, is_query: bool, refusal: Reply) -> Vec<u8> {
    let decision = reply.encode();
    match is_query && decision.len() > Reply::MAX_BYTE_COUNT {
        true => refusal.encode(),
        false => decision,
    }
}

impl BatchRun<'_> {
    fn get_roster(&self) -> DeviceRoster {
        self.configurations.chain.current().roster
    }

    fn execute_inputs(&mut self, inputs: &[Input]) {
        use SensorState::{Clear, Disturbed, Occupied};
        let (mut reports, mut later_reports) = (Vec::new(), Vec::new());
        let (mut switch_reports, mut commands, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        let (roster, mut previous_slot) = (self.get_roster(), None);
        for indexed @ (_, input) in (0..).zip(inputs) {
            let (header, slot) = (&input.header, Some(input.header.slot()));
            let (true, Ok(class)) = (slot > previous_slot, input.validate(&roster)) else {
                continue;
            };
            previous_slot = slot;
            match (class, header.kind) {
                (DeviceClass::Sensor(block), _) => {
                    let verdict = self.admit_input(indexed, class);
                    self.executed.sensor_verdicts.extend(verdict);
                    if verdict.is_some_and(|it| it.outcome == Outcome::Executed) {
                        let state_index = header.value & REPORT_STATE_MASK;
                        let mut report = Report {
                            block: BlockId(block),
                            state: [Clear, Occupied, Disturbed, Clear][usize::from(state_index)],
                            timestamp_ms: self.timestamps.date_report(header.reference_height),
                        };
                        if state_index == REPORT_CLEAR_AFTER_OCCUPIED {
                            later_reports.push(report);
                            report.state = Occupied;
                        }
                        reports.push(report);
                    }
                }
                (_, InputKind::Open) => _ = self.execute_open(indexed, class),
                (DeviceClass::Train(train), _) => requests.push((TrainId(train), indexed)),
                (DeviceClass::Dispatcher(index), kind) => {
                    let dispatcher = DispatcherId(index);
                    match (
                        self.rules.configuration.controllers.find_block(dispatcher),
                        kind,
                    ) {
                        (None, InputKind::Command) => commands.push((dispatcher, indexed)),
                        (Some(block), InputKind::Request) => {
                            switch_reports.push((block, class, indexed))
                        }
                        _ => {}
                    }
                }
            }
        }
        self.rules.apply_reports(&reports);
        switch_reports.sort_unstable_by_key(|&(block, ..)| block);
        for (block, class, indexed) in switch_reports {
            self.execute_switch_report(indexed, class, block);
        }
        for &(dispatcher, indexed) in &commands {
            self.execute_command(indexed, dispatcher);
        }
        let (height, train_count) = (self.timestamps.batch.height, roster.train_count.max(1));
        let offset = (height.wrapping_mul(ROTATION_MULTIPLIER) % u64::from(train_count)) as u32;
        let wrapped_count = requests.partition_point(|(train, _)| train.0 < offset);
        requests.rotate_left(wrapped_count);
        for (train, indexed) in requests {
            self.execute_request(indexed, train);
        }
        self.rules.apply_reports(&later_reports);
        for (dispatcher, indexed) in commands {
            self.execute_cluster_command(indexed, dispatcher);
        }
    }

    /// Applies the session rules. Returns `None` if the input is ignored.
    fn admit_input(
        &mut self,
        (input_index, input): IndexedInput<'_>,
        class: DeviceClass,
    ) -> Option<Verdict> {
        let header = &input.header;
        let previous = self.sessions[header.device.0 as usize];
        let stored = match is_rotation(&previous, header) {
            true => Session::unopened(header.device, header.generation),
            false => previous,
        };
        let layout = &self.rules.configuration.layout;
        let is_retired =
            matches!(class, DeviceClass::Sensor(block) if layout.is_retired(BlockId(block)));
        let (mut outcome, mut session) = stored.judge_input(header)?;
        match outcome {
            // A session of version 1 has stated no layout.
            Outcome::Executed if stored.height < self.timestamps.clock.start_height => return None,
            Outcome::Executed if is_retired => return None,
            Outcome::Executed | Outcome::KeysRevoked => {}
            _ if !is_retired && self.layout_tags.iter().any(|tag| tag == input.payload()) => {}
            _ => (outcome, session) = (Outcome::LayoutMismatch, stored.number()),
        }
        if self.version >= Version::V5
            && matches!(
                (class, outcome, header.session),
                (DeviceClass::Train(_), Outcome::SessionOpened, 0)
            )
            && header.reference_height >> 48 == CONTINUATION_PREFIX
            && !is_continuation(&previous, header)
        {
            (outcome, session) = (Outcome::SessionMismatch, 0);
        }
        if is_state_change(outcome) {
            self.store_session(Session::after_input(header, &self.timestamps.batch));
        }
        Some(Verdict {
            input_index,
            outcome,
            session,
        })
    }

    /// Like the other `execute_` methods, returns `None` if the input is ignored.
    fn execute_open(
        &mut self,
        indexed @ (_, input): IndexedInput<'_>,
        class: DeviceClass,
    ) -> Option<()> {
        let stored = self.sessions[input.header.device.0 as usize];
        let verdict = self.admit_input(indexed, class)?;
        let mut decision = Vec::new();
        match (verdict.outcome, class) {
            (Outcome::SessionOpened, DeviceClass::Dispatcher(index)) => {
                let dispatcher = DispatcherId(index);
                if let Some(block) = self.rules.configuration.controllers.find_block(dispatcher) {
                    decision.extend(block.0.to_le_bytes());
                } else if is_rotation(&stored, &input.header) {
                    self.rules.withdraw_proposals(dispatcher);
                    self.configurations.withdraw_proposal(dispatcher);
                }
            }
            (Outcome::SessionOpened, DeviceClass::Train(index)) => {
                let reply =
                    match self.version >= Version::V5 && is_continuation(&stored, &input.header) {
                        true => self.rules.continue_session(TrainId(index)),
                        false => self.rules.open_session(TrainId(index)),
                    };
                decision = reply.encode();
            }
            _ => {}
        }
        self.record_answer(input, verdict, decision);
        Some(())
    }

    fn execute_switch_report(
        &mut self,
        indexed @ (_, input): IndexedInput<'_>,
        class: DeviceClass,
        block: BlockId,
    ) -> Option<()> {
        let payload = ControllerPayload::decode(input.payload()).ok()?;
        let verdict = self.admit_input(indexed, class)?;
        let header = SwitchReportHeader {
            block,
            timestamp_ms: self.timestamps.date_report(payload.observation_height),
            detection_timestamp_ms: self.timestamps.date_request(input.header.reference_height),
        };
        let reply = self.rules.apply_switch_report(&header, &payload.report);
        self.record_answer(input, verdict, reply.encode());
        Some(())
    }

    fn execute_command(
        &mut self,
        indexed @ (_, input): IndexedInput<'_>,
        dispatcher: DispatcherId,
    ) -> Option<()> {
        let command = self.version.decode_command(input.payload())?;
        let verdict = self.admit_input(indexed, DeviceClass::Dispatcher(dispatcher.0))?;
        let header = self
            .timestamps
            .create_command_header(dispatcher, &input.header);
        let reply = self.rules.apply_command(&header, &command);
        let refusal = CommandReply::Refused(CommandRefusal::TooManyBlocks);
        self.record_answer(
            input,
            verdict,
            encode_reply(&reply, command.is_query(), refusal),
        );
        if let CommandReply::KeysRevoked { device } = reply {
            self.revoke_keys(device);
        }
        Some(())
    }

    fn execute_request(
        &mut self,
        indexed @ (_, input): IndexedInput<'_>,
        train: TrainId,
    ) -> Option<()> {
        let request = self.version.decode_request(input.payload())?;
        let verdict = self.admit_input(indexed, DeviceClass::Train(train.0))?;
        let timestamp_ms = self.timestamps.date_request(input.header.reference_height);
        let mut reply = self.rules.apply_request(train, timestamp_ms, &request);
        if input.header.value != REQUEST_TRAILER_FLAG {
            reply.unconfirmed_mask = 0;
        }
        self.record_answer(input, verdict, reply.encode());
        Some(())
    }

    fn execute_cluster_command(
        &mut self,
        indexed @ (_, input): IndexedInput<'_>,
        dispatcher: DispatcherId,
    ) -> Option<()> {
        let command = self.version.decode_cluster_command(input.payload())?;
        let verdict = self.admit_input(indexed, DeviceClass::Dispatcher(dispatcher.0))?;
        let is_query = !matches!(
            command,
            ClusterCommand::ProposeChange { .. } | ClusterCommand::ProposeCheckedChange { .. }
        );
        let reconfiguration = Reconfiguration {
            rules: self.rules,
            configurations: self.configurations,
            sessions: self.sessions,
            batch: self.timestamps.batch,
            header: self
                .timestamps
                .create_command_header(dispatcher, &input.header),
        };
        let reply = reconfiguration.execute_command(command);
        // A later command of this batch runs under the changed configuration.
        self.timestamps.report_max_age_ms = self.rules.configuration.parameters.report_max_age_ms;
        self.timestamps.window_margin_ms = compute_margin_ms(self.configurations);
        let roster = self.get_roster();
        let added_devices = (self.sessions.len() as u32..roster.device_count()).map(DeviceId);
        self.sessions
            .extend(added_devices.map(|device| Session::unopened(device, 0)));
        let answer_count = roster.device_count() - roster.initial_counts()[0];
        self.last_answers.resize(answer_count as usize, None);
        let refusal = ClusterReply::Refused(ChangeRefusal::TooLarge);
        self.record_answer(input, verdict, encode_reply(&reply, is_query, refusal));
        Some(())
    }

    fn record_answer(&mut self, input: &Input, verdict: Verdict, decision: Vec<u8>) {
        let is_idle = input.header.kind == InputKind::Open && decision == IDLE_DECISION;
        let answer = Arc::new(Answer {
            device: input.header.device,
            input_digest: input.compute_digest(),
            outcome: verdict.outcome,
            session: verdict.session,
            height: self.timestamps.batch.height,
            batch_time_ms: self.timestamps.batch.time_ms,
            decision,
        });
        if is_state_change(verdict.outcome) {
            let index = input.header.device.0 - self.get_roster().initial_counts()[0];
            self.last_answers[index as usize] = Some(match input.payload().try_into() {
                Ok(tag) if is_idle => LastAnswer::IdleOpen(tag),
                _ => LastAnswer::Complete(answer.clone()),
            });
        }
        self.executed.answered_indexes.push(verdict.input_index);
        self.executed.answers.push(answer);
    }

    fn store_session(&mut self, session: Session) {
        self.sessions[session.last_input.device.0 as usize] = session;
        self.executed.stored_sessions.push(session);
    }

    fn revoke_keys(&mut self, device: Device) -> Option<()> {
        let (roster, controllers) = (self.get_roster(), &self.rules.configuration.controllers);
        let device = roster.get_device_id(match device {
            Device::Sensor(block) => DeviceClass::Sensor(block.0),
            Device::Train(train) => DeviceClass::Train(train.0),
            Device::Dispatcher(dispatcher) => {
                self.configurations.withdraw_proposal(dispatcher);
                DeviceClass::Dispatcher(dispatcher.0)
            }
            Device::Controller(block) => {
                DeviceClass::Dispatcher(controllers.find_controller(block)?.0)
            }
        })?;
        self.store_session(self.sessions[device.0 as usize].after_revocation());
        let index = device.0.checked_sub(roster.initial_counts()[0])?;
        self.last_answers[index as usize] = None;
        Some(())
    }
}
