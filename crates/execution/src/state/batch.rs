//! Executes one batch: session opens, reports, commands, requests, the clear reports that follow an
//! unacknowledged occupation, and then the commands about the cluster itself.

use super::clock::Timestamps;
use super::session::{Session, is_state_change};
use super::table::{DeviceTable, TableWriter};
use super::{CurrentState, LastAnswers};
use crate::ExecutionError;
use crate::watcher::{Context, ExecutedRequest, Watcher};
use std::sync::Arc;
use vumara_authority::{
    Authority, BlockId, Command, CommandReply, Device, DispatcherId, Encoding, Layout, Report,
    Request, SafetyMonitor, SensorState, TrainId,
};
use vumara_change::{ClusterCommand, CommandContext, Configurations};
use vumara_protocol::frame::{Acknowledgement, MAX_DECISION_BYTES};
use vumara_protocol::prefetch::{prefetch_item, prefetch_value};
use vumara_protocol::{
    Answer, BatchId, DeviceClass, DeviceId, DeviceRoster, Digest, HashList, Input, InputKind,
    LayoutTag, Outcome, REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK, REQUEST_TRAILER_FLAG,
};

/// Spreads the first position in the order of requests evenly over the trains.
const ROTATION_MULTIPLIER: u64 = 2_654_435_761;

/// The requests whose state is loaded together. Each reads about 30 cache lines.
const REQUEST_PREFETCH_COUNT: usize = 32;

/// The outcome of one input, and the session number that its answer states.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verdict {
    pub(crate) input_index: u32,
    pub(crate) outcome: Outcome,
    pub(crate) session: u32,
}

/// A batch's inputs and their answers. Duplicate and fenced inputs have no answer.
#[derive(Debug)]
pub struct ExecutedBatch {
    /// The batch.
    pub batch: BatchId,
    /// All of its inputs, in slot order.
    pub inputs: Vec<Input>,
    pub(crate) sensor_verdicts: Vec<Verdict>,
    /// The input index of each of `answers`.
    pub(crate) answered_indexes: Vec<u32>,
    /// In execution order, which is also the order of the Merkle leaves.
    pub(crate) answers: Vec<Arc<Answer>>,
}

impl ExecutedBatch {
    /// Iterates over the sensors' answered inputs, in device order.
    pub fn iter_acknowledgements(&self) -> impl Iterator<Item = (&Input, Acknowledgement)> {
        self.sensor_verdicts.iter().map(|verdict| {
            let input = &self.inputs[verdict.input_index as usize];
            let acknowledgement = Acknowledgement {
                device: input.header.device,
                sequence: input.header.sequence,
                outcome: verdict.outcome,
                session: verdict.session,
                height: self.batch.height,
                batch_time_ms: self.batch.time_ms,
            };
            (input, acknowledgement)
        })
    }

    /// Iterates over the answered inputs of trains and dispatchers, in execution order.
    pub fn iter_answers(&self) -> impl Iterator<Item = (&Input, &Answer)> + Clone {
        let inputs = (self.answered_indexes.iter()).map(|&index| &self.inputs[index as usize]);
        inputs.zip(self.answers.iter().map(Arc::as_ref))
    }
}

/// One batch in progress.
struct BatchRun<'a> {
    roster: DeviceRoster,
    layout: &'a Layout,
    layout_tags: &'a [LayoutTag],
    timestamps: Timestamps<'a>,
    table: &'a DeviceTable,
    writer: TableWriter<'a>,
    last_answers: &'a mut LastAnswers,
    authority: &'a mut dyn Authority,
    monitor: &'a mut SafetyMonitor,
    watcher: Option<&'a mut Watcher>,
    configurations: &'a mut Configurations,
    retired_flags: &'a [bool],
    executed: &'a mut ExecutedBatch,
    /// Deferred to the end of the batch, because they can replace all of the above.
    cluster_commands: Vec<(u32, DispatcherId, ClusterCommand)>,
    /// The encoded reply that the next answer carries.
    decision: Vec<u8>,
}

pub(super) fn run_batch(
    state: &mut CurrentState,
    batch: BatchId,
    inputs: Vec<Input>,
) -> Result<ExecutedBatch, ExecutionError> {
    let mut executed = ExecutedBatch {
        batch,
        inputs: Vec::new(),
        sensor_verdicts: Vec::with_capacity(inputs.len()),
        answered_indexes: Vec::new(),
        answers: Vec::new(),
    };
    let cluster_commands = {
        let mut run = BatchRun::new(state, &mut executed);
        run.execute_inputs(&inputs)?;
        run.cluster_commands
    };
    for (input_index, dispatcher, command) in cluster_commands {
        let input = &inputs[input_index as usize];
        let mut run = BatchRun::new(state, &mut executed);
        let Some(verdict) = run.admit_input(input_index, input) else {
            continue;
        };
        let header = run
            .timestamps
            .create_command_header(dispatcher, &input.header);
        let context = CommandContext {
            batch,
            dispatcher,
            time_ms: run.timestamps.time_ms,
            timestamp_ms: header.timestamp_ms,
        };
        drop(run);
        let reply = state.execute_cluster_command(&context, &header, command)?;
        let mut run = BatchRun::new(state, &mut executed);
        run.encode_reply(&reply)?;
        run.record_answer(input, input.compute_digest(), verdict);
    }
    executed.inputs = inputs;
    Ok(executed)
}

impl<'a> BatchRun<'a> {
    fn new(state: &'a mut CurrentState, executed: &'a mut ExecutedBatch) -> Self {
        let (clock, batch) = (&state.clock, executed.batch);
        Self {
            roster: state.roster,
            layout: &state.configuration.layout,
            layout_tags: &state.layout_tags,
            timestamps: Timestamps {
                clock,
                height: batch.height,
                batch_time_ms: batch.time_ms,
                time_ms: clock.get_time_ms(batch.height),
                report_max_age_ms: state.configuration.parameters.report_max_age_ms,
            },
            table: &state.table,
            writer: state.table.begin_writes(),
            last_answers: &mut state.last_answers,
            authority: &mut *state.authority,
            monitor: &mut state.monitor,
            watcher: state.watcher.as_mut(),
            configurations: &mut state.configurations,
            retired_flags: &state.retired_flags,
            executed,
            cluster_commands: Vec::new(),
            decision: Vec::new(),
        }
    }

    fn execute_inputs(&mut self, inputs: &[Input]) -> Result<(), ExecutionError> {
        let batch = self.executed.batch;
        let mut reports = Vec::with_capacity(inputs.len());
        let mut later_reports = Vec::new();
        let (mut commands, mut requests) = (Vec::new(), Vec::new());
        let mut previous_slot = None;
        let prefetched = (self.table).iter_prefetched(inputs.iter(), |input| input.header.device);
        for (input_index, input) in (0..).zip(prefetched) {
            // Ordering does not know the roster, which changes.
            let slot = Some(input.header.slot());
            let (true, Ok(class)) = (slot > previous_slot, input.validate(&self.roster)) else {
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
                (_, InputKind::Open) => self.execute_open(input_index, input, class)?,
                (DeviceClass::Train(train), _) => {
                    prefetch_item(self.last_answers, train as usize);
                    requests.push((train, input_index, input));
                }
                (DeviceClass::Dispatcher(index), _) => commands.push((index, input_index, input)),
            }
        }
        self.apply_reports(&reports);
        for (dispatcher, input_index, input) in commands {
            self.execute_command(input_index, input, DispatcherId(dispatcher))?;
        }
        let train_count = u64::from(self.roster.train_count.max(1));
        let offset = (batch.height.wrapping_mul(ROTATION_MULTIPLIER) % train_count) as u32;
        let wrapped_count = requests.partition_point(|&(train, ..)| train < offset);
        requests.rotate_left(wrapped_count);
        let (mut decoded, mut decoded_inputs) = (Vec::new(), Vec::new());
        let (mut hash_list, mut digests) = (HashList::default(), Vec::new());
        for chunk in requests.chunks(REQUEST_PREFETCH_COUNT) {
            for &(train, input_index, input) in chunk {
                self.prefetch_train(train);
                if let Ok(request) = Request::decode(input.payload()) {
                    decoded.push((TrainId(train), request));
                    decoded_inputs.push((input_index, input));
                }
            }
            let inputs = decoded_inputs.iter().map(|&(_, input)| input);
            Input::compute_digests(inputs, &mut hash_list, &mut digests);
            self.monitor.prefetch_requests(&decoded);
            (chunk.iter()).for_each(|&(train, ..)| self.prefetch_decision(train));
            self.call_watcher(|watcher, context| watcher.prefetch_requests(context, &decoded));
            self.authority.prefetch_requests(&decoded);
            for (((train, request), (index, input)), digest) in
                (decoded.drain(..).zip(decoded_inputs.drain(..))).zip(digests.drain(..))
            {
                self.execute_request(index, input, digest, train, &request)?;
            }
        }
        self.apply_reports(&later_reports);
        Ok(())
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        self.authority.apply_reports(reports);
        self.monitor.apply_reports(reports);
        self.call_watcher(|watcher, context| watcher.handle_reports(context, reports));
    }

    #[inline]
    fn call_watcher(&mut self, call: impl FnOnce(&mut Watcher, &Context<'_>)) {
        if let Some(watcher) = &mut self.watcher {
            let context = Context {
                layout: self.layout,
                roster: &self.roster,
                table: self.table,
                monitor: self.monitor,
                time_ms: self.timestamps.time_ms,
            };
            call(watcher, &context);
        }
    }

    /// Prefetches the session of `train`, and the answer that its request will overwrite.
    fn prefetch_train(&self, train: u32) {
        (self.watcher.iter()).for_each(|watcher| watcher.prefetch_train(TrainId(train)));
        self.table
            .prefetch_record(DeviceId(self.roster.initial_counts()[0] + train));
        if let Some(answer) = &self.last_answers[train as usize] {
            prefetch_value(&**answer);
        }
    }

    /// Prefetches what only the answer of [`Self::prefetch_train`] points to.
    fn prefetch_decision(&self, train: u32) {
        if let Some(answer) = &self.last_answers[train as usize] {
            std::hint::black_box(Arc::strong_count(answer));
            prefetch_value(answer.decision.as_slice());
        }
    }

    /// Applies the session rules. Returns `None` if `input` is ignored.
    #[inline]
    fn admit_input(&mut self, input_index: u32, input: &Input) -> Option<Verdict> {
        self.admit_device_input(input_index, input, false)
    }

    /// The sensor of a retired block opens no session, and its reports are ignored.
    #[inline]
    fn admit_device_input(
        &mut self,
        input_index: u32,
        input: &Input,
        is_retired_sensor: bool,
    ) -> Option<Verdict> {
        let header = &input.header;
        let mut stored = self.table.load_session(header.device);
        if stored.is_rotation(header) {
            stored = Session::unopened(header.device, header.generation);
        }
        let (mut outcome, mut session) = stored.judge_input(header)?;
        match outcome {
            // A session of version 1 has stated no layout.
            Outcome::Executed if stored.height < self.timestamps.clock.start_height => return None,
            Outcome::Executed if is_retired_sensor => return None,
            Outcome::Executed | Outcome::KeysRevoked => {}
            _ if !is_retired_sensor
                && self.layout_tags.iter().any(|tag| tag == input.payload()) => {}
            _ => (outcome, session) = (Outcome::LayoutMismatch, stored.number()),
        }
        if is_state_change(outcome) {
            (self.writer).store_session(&Session::after_input(header, &self.executed.batch));
        }
        Some(Verdict {
            input_index,
            outcome,
            session,
        })
    }

    #[inline]
    fn execute_sensor_input(
        &mut self,
        input_index: u32,
        input: &Input,
        block: BlockId,
    ) -> Option<Report> {
        use SensorState::{Clear, Disturbed, Occupied};
        let is_retired = self.retired_flags.get(block.index()) == Some(&true);
        let verdict = self.admit_device_input(input_index, input, is_retired)?;
        self.executed.sensor_verdicts.push(verdict);
        let state_index = usize::from(input.header.value & REPORT_STATE_MASK);
        (verdict.outcome == Outcome::Executed).then(|| Report {
            block,
            state: [Clear, Occupied, Disturbed, Clear][state_index],
            timestamp_ms: self.timestamps.date_report(input.header.reference_height),
        })
    }

    fn execute_open(
        &mut self,
        input_index: u32,
        input: &Input,
        class: DeviceClass,
    ) -> Result<(), ExecutionError> {
        let stored = self.table.load_session(input.header.device);
        let Some(verdict) = self.admit_input(input_index, input) else {
            return Ok(());
        };
        if let (Outcome::SessionOpened, DeviceClass::Dispatcher(index)) = (verdict.outcome, class)
            && stored.is_rotation(&input.header)
        {
            self.authority.withdraw_proposals(DispatcherId(index));
            self.configurations.withdraw_proposal(DispatcherId(index));
        }
        if let (Outcome::SessionOpened, DeviceClass::Train(train)) = (verdict.outcome, class) {
            let reply = self.authority.open_session(TrainId(train));
            self.monitor.check_opening(TrainId(train), &reply)?;
            self.call_watcher(|watcher, context| {
                watcher.handle_description(context, TrainId(train), &reply);
            });
            self.encode_reply(&reply)?;
        }
        self.record_answer(input, input.compute_digest(), verdict);
        Ok(())
    }

    fn execute_command(
        &mut self,
        input_index: u32,
        input: &Input,
        dispatcher: DispatcherId,
    ) -> Result<(), ExecutionError> {
        let Ok(command) = Command::decode(input.payload()) else {
            if let Ok(command) = ClusterCommand::decode(input.payload()) {
                self.cluster_commands
                    .push((input_index, dispatcher, command));
            }
            return Ok(());
        };
        let Some(verdict) = self.admit_input(input_index, input) else {
            return Ok(());
        };
        let header = self
            .timestamps
            .create_command_header(dispatcher, &input.header);
        self.call_watcher(|watcher, context| watcher.prepare_command(context.monitor, &command));
        let reply = self.authority.apply_command(&header, &command);
        self.monitor.check_command(dispatcher, &command, &reply)?;
        self.call_watcher(|watcher, context| {
            watcher.handle_command(context, input, &command, &reply)
        });
        self.encode_reply(&reply)?;
        self.record_answer(input, input.compute_digest(), verdict);
        if let CommandReply::KeysRevoked { device } = reply {
            self.revoke_keys(device);
        }
        Ok(())
    }

    fn execute_request(
        &mut self,
        input_index: u32,
        input: &Input,
        input_digest: Digest,
        train: TrainId,
        request: &Request,
    ) -> Result<(), ExecutionError> {
        let Some(verdict) = self.admit_input(input_index, input) else {
            return Ok(());
        };
        let timestamp_ms = self.timestamps.date_request(input.header.reference_height);
        self.call_watcher(|watcher, context| watcher.record_path(context.monitor, train));
        let mut reply = self.authority.apply_request(train, timestamp_ms, request);
        (self.monitor).check_request(train, timestamp_ms, request, &reply)?;
        if input.header.value != REQUEST_TRAILER_FLAG {
            // The device decodes no trailer, and treats these blocks as any that are `Unknown`.
            reply.unconfirmed_mask = 0;
        }
        self.encode_reply(&reply)?;
        let decision = std::mem::take(&mut self.decision);
        let executed = ExecutedRequest {
            train,
            input,
            request,
            reply: &reply,
            decision: &decision,
        };
        self.call_watcher(|watcher, context| watcher.handle_request(context, &executed));
        self.decision = decision;
        self.record_answer(input, input_digest, verdict);
        Ok(())
    }

    fn encode_reply<Reply: Encoding>(&mut self, reply: &Reply) -> Result<(), ExecutionError> {
        const { assert!(Reply::MAX_BYTE_COUNT <= MAX_DECISION_BYTES) };
        reply.encode_into(&mut self.decision);
        if self.decision.len() > Reply::MAX_BYTE_COUNT {
            return Err(ExecutionError::OversizedReply {
                byte_count: self.decision.len(),
                max_byte_count: Reply::MAX_BYTE_COUNT,
            });
        }
        Ok(())
    }

    /// Takes `self.decision`. The device's previous answer is overwritten where it is not shared:
    /// freeing it would hand the allocator a cold block, and each reuse would miss the cache.
    fn record_answer(&mut self, input: &Input, input_digest: Digest, verdict: Verdict) {
        let index = (input.header.device.0 - self.roster.initial_counts()[0]) as usize;
        let mut stored = is_state_change(verdict.outcome).then(|| &mut self.last_answers[index]);
        let mut answer = Answer {
            device: input.header.device,
            input_digest,
            outcome: verdict.outcome,
            session: verdict.session,
            height: self.executed.batch.height,
            batch_time_ms: self.executed.batch.time_ms,
            decision: Vec::new(),
        };
        let answer = if let Some(Some(stored)) = &mut stored
            && let Some(previous) = Arc::get_mut(stored)
        {
            answer.decision = std::mem::take(&mut previous.decision);
            answer.decision.clone_from(&self.decision);
            *previous = answer;
            stored.clone()
        } else {
            answer.decision.clone_from(&self.decision);
            let answer = Arc::new(answer);
            if let Some(stored) = stored {
                *stored = Some(answer.clone());
            }
            answer
        };
        self.decision.clear();
        self.executed.answered_indexes.push(verdict.input_index);
        self.executed.answers.push(answer);
    }

    fn revoke_keys(&mut self, device: Device) {
        if let Device::Dispatcher(dispatcher) = device {
            self.configurations.withdraw_proposal(dispatcher);
        }
        let Some(device) = self.roster.get_device_id(match device {
            Device::Sensor(block) => DeviceClass::Sensor(block.0),
            Device::Train(train) => DeviceClass::Train(train.0),
            Device::Dispatcher(dispatcher) => DeviceClass::Dispatcher(dispatcher.0),
        }) else {
            return;
        };
        (self.writer).store_session(&self.table.load_session(device).after_revocation());
        if let Some(index) = device.0.checked_sub(self.roster.initial_counts()[0]) {
            self.last_answers[index as usize] = None;
        }
    }
}
