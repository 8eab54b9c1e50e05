//! Executes one batch: session opens, reports, switch reports, commands, requests, the clear reports that
//! follow an unacknowledged occupation, and then the commands about the cluster itself.

use super::CurrentState;
use super::admission::Admission;
use super::clock::Timestamps;
use super::recorder::Recorder;
use super::requests::{RequestBuffers, execute_requests};
use crate::ExecutionError;
use std::sync::Arc;
use vumara_authority::{
    Authority, BlockId, Command, CommandRefusal, CommandReply, ControllerPayload, Controllers,
    Device, DispatcherId, Encoding, PREFETCH_LEVEL_COUNT, Report, SensorState, SwitchReportHeader,
    TrainId,
};
use vumara_change::{ChangeRefusal, ClusterCommand, ClusterReply, CommandContext, Configurations};
use vumara_protocol::frame::Acknowledgement;
use vumara_protocol::prefetch::PREFETCH_DISTANCE;
use vumara_protocol::{
    Answer, BatchId, DeviceClass, Digest, HashList, Input, InputArray, InputKind, InputRef,
    Outcome, REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK,
};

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
    pub inputs: InputArray,
    pub(crate) sensor_verdicts: Vec<Verdict>,
    /// The input index of each of `answers`.
    pub(crate) answered_indexes: Vec<u32>,
    /// In execution order, which is also the order of the Merkle leaves.
    pub(crate) answers: Vec<Arc<Answer>>,
    /// The leaves of the first `answers`, which were hashed while they were in the cache.
    pub(crate) leaves: Vec<Digest>,
    /// If false, no input is an open.
    pub(crate) has_opens: bool,
}

impl ExecutedBatch {
    /// Completes `leaves`.
    pub(crate) fn compute_leaves(&mut self, hash_list: &mut HashList) {
        Answer::append_leaves(
            &self.answers[self.leaves.len()..],
            hash_list,
            &mut self.leaves,
        );
    }

    /// Iterates over the sensors' answered inputs, in device order.
    pub fn iter_acknowledgements(&self) -> impl Iterator<Item = (InputRef<'_>, Acknowledgement)> {
        self.sensor_verdicts.iter().map(|verdict| {
            let input = self.inputs.get_input(verdict.input_index as usize);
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

    /// Iterates over the answered inputs of trains, controllers and dispatchers, in execution order.
    pub fn iter_answers(&self) -> impl Iterator<Item = (InputRef<'_>, &Answer)> + Clone {
        let inputs =
            (self.answered_indexes.iter()).map(|&index| self.inputs.get_input(index as usize));
        inputs.zip(self.answers.iter().map(Arc::as_ref))
    }
}

/// One batch in progress.
struct BatchRun<'a> {
    admission: Admission<'a>,
    authority: &'a mut dyn Authority,
    recorder: Recorder<'a>,
    configurations: &'a mut Configurations,
    retired_flags: &'a [bool],
    controllers: &'a Controllers,
    request_buffers: &'a mut RequestBuffers,
    /// Deferred to the end of the batch, because they can replace all of the above.
    cluster_commands: Vec<(u32, DispatcherId, ClusterCommand)>,
}

pub(super) fn run_batch(
    state: &mut CurrentState,
    batch: BatchId,
    inputs: InputArray,
) -> Result<ExecutedBatch, ExecutionError> {
    let mut executed = ExecutedBatch {
        batch,
        inputs: InputArray::default(),
        sensor_verdicts: Vec::with_capacity(inputs.len()),
        answered_indexes: Vec::new(),
        answers: Vec::new(),
        leaves: Vec::new(),
        has_opens: false,
    };
    let cluster_commands = {
        let mut run = BatchRun::new(state, &mut executed);
        run.execute_inputs(&inputs)?;
        run.cluster_commands
    };
    for (input_index, dispatcher, command) in cluster_commands {
        let input = inputs.get_input(input_index as usize);
        let mut run = BatchRun::new(state, &mut executed);
        let Some(verdict) = run.admission.admit_input(input_index, input) else {
            continue;
        };
        let header = run
            .admission
            .timestamps
            .create_command_header(dispatcher, &input.header);
        let context = CommandContext {
            batch,
            dispatcher,
            time_ms: run.admission.timestamps.time_ms,
            timestamp_ms: header.timestamp_ms,
        };
        drop(run);
        let is_query = !command.is_proposal();
        let reply = state.execute_cluster_command(&context, &header, command)?;
        let mut run = BatchRun::new(state, &mut executed);
        let refusal = ClusterReply::Refused(ChangeRefusal::TooLarge);
        (run.recorder).encode_command_reply(&reply, is_query, refusal)?;
        run.recorder
            .record_answer(input, input.compute_digest(), verdict);
    }
    executed.inputs = inputs;
    Ok(executed)
}

impl<'a> BatchRun<'a> {
    fn new(state: &'a mut CurrentState, executed: &'a mut ExecutedBatch) -> Self {
        let (clock, batch) = (&state.clock, executed.batch);
        let time_ms = clock.get_time_ms(batch.height);
        Self {
            admission: Admission {
                batch,
                layout_tags: &state.layout_tags,
                timestamps: Timestamps {
                    clock,
                    height: batch.height,
                    batch_time_ms: batch.time_ms,
                    time_ms,
                    report_max_age_ms: state.configuration.parameters.report_max_age_ms,
                    window_margin_ms: state.compute_window_margin_ms(),
                },
                table: &state.table,
                writer: state.table.begin_writes(),
            },
            authority: &mut *state.authority,
            recorder: Recorder {
                roster: state.roster,
                layout: &state.configuration.layout,
                table: &state.table,
                time_ms,
                last_answers: &mut state.last_answers,
                monitor: &mut state.monitor,
                watcher: &mut state.watcher,
                executed,
                decision: Vec::new(),
            },
            configurations: &mut state.configurations,
            retired_flags: &state.retired_flags,
            controllers: &state.configuration.controllers,
            request_buffers: &mut state.request_buffers,
            cluster_commands: Vec::new(),
        }
    }

    fn execute_inputs(&mut self, inputs: &InputArray) -> Result<(), ExecutionError> {
        let mut reports = Vec::with_capacity(inputs.len());
        let mut later_reports = Vec::new();
        let (mut switch_reports, mut commands, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        let mut previous_slot = None;
        for (input_index, input) in (0..).zip(inputs.iter()) {
            let later_index = (inputs.len() - 1).min(input_index as usize + PREFETCH_DISTANCE);
            (self.admission.table).prefetch_record(inputs.get_header(later_index).device);
            // Ordering does not know the roster, which changes.
            let slot = Some(input.header.slot());
            let (true, Ok(class)) = (slot > previous_slot, input.validate(&self.recorder.roster))
            else {
                continue;
            };
            previous_slot = slot;
            self.recorder.executed.has_opens |= input.header.kind == InputKind::Open;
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
                    requests.push((TrainId(train), input_index, input))
                }
                (DeviceClass::Dispatcher(index), kind) => {
                    match (self.controllers.find_block(DispatcherId(index)), kind) {
                        (None, InputKind::Command) => commands.push((index, input_index, input)),
                        (Some(block), InputKind::Request) => {
                            switch_reports.push((block, input_index, input))
                        }
                        // A controller sends no command, and a dispatcher no switch report.
                        _ => {}
                    }
                }
            }
        }
        self.apply_reports(&reports);
        self.execute_switch_reports(switch_reports)?;
        for (dispatcher, input_index, input) in commands {
            self.execute_command(input_index, input, DispatcherId(dispatcher))?;
        }
        let (admission, recorder) = (&mut self.admission, &mut self.recorder);
        let request_count = requests.len();
        execute_requests(
            requests,
            admission,
            self.authority,
            recorder,
            self.request_buffers,
        )?;
        self.apply_reports(&later_reports);
        (self.recorder).call_watcher(|watcher, context| {
            watcher.finish_batch(context, self.authority, request_count)
        });
        Ok(())
    }

    fn apply_reports(&mut self, reports: &[Report]) {
        self.authority.apply_reports(reports);
        self.recorder.monitor.apply_reports(reports);
        self.recorder
            .call_watcher(|watcher, context| watcher.handle_reports(context, reports));
    }

    #[inline(always)]
    fn execute_sensor_input(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        block: BlockId,
    ) -> Option<Report> {
        use SensorState::{Clear, Disturbed, Occupied};
        let is_retired = self.retired_flags.get(block.index()) == Some(&true);
        let verdict = self
            .admission
            .admit_device_input(input_index, input, is_retired)?;
        self.recorder.executed.sensor_verdicts.push(verdict);
        let state_index = usize::from(input.header.value & REPORT_STATE_MASK);
        (verdict.outcome == Outcome::Executed).then(|| Report {
            block,
            state: [Clear, Occupied, Disturbed, Clear][state_index],
            timestamp_ms: self
                .admission
                .timestamps
                .date_report(input.header.reference_height),
        })
    }

    fn execute_open(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        class: DeviceClass,
    ) -> Result<(), ExecutionError> {
        let stored = self.admission.table.load_session(input.header.device);
        let verdict = match class {
            DeviceClass::Train(_) => self.admission.admit_train_open(input_index, input),
            _ => self.admission.admit_input(input_index, input),
        };
        let Some(verdict) = verdict else {
            return Ok(());
        };
        if let (Outcome::SessionOpened, DeviceClass::Dispatcher(index)) = (verdict.outcome, class) {
            if let Some(block) = self.controllers.find_block(DispatcherId(index)) {
                self.recorder.decision.extend(block.0.to_le_bytes());
            } else if stored.is_rotation(&input.header) {
                self.authority.withdraw_proposals(DispatcherId(index));
                self.configurations.withdraw_proposal(DispatcherId(index));
            }
        }
        if let (Outcome::SessionOpened, DeviceClass::Train(index)) = (verdict.outcome, class) {
            let train = TrainId(index);
            let reply;
            if stored.is_continued_by(&input.header) {
                reply = self.authority.continue_session(train);
                self.recorder.monitor.check_continuation(train, &reply)?;
            } else {
                reply = self.authority.open_session(train);
                self.recorder.monitor.check_opening(train, &reply)?;
            }
            self.recorder.call_watcher(|watcher, context| {
                watcher.handle_description(context, train, &reply);
            });
            self.recorder.encode_reply(&reply)?;
        }
        self.recorder
            .record_answer(input, input.compute_digest(), verdict);
        Ok(())
    }

    /// Executes `reports` in the order of their blocks, and prefetches as for requests.
    fn execute_switch_reports(
        &mut self,
        mut reports: Vec<(BlockId, u32, InputRef<'_>)>,
    ) -> Result<(), ExecutionError> {
        reports.sort_unstable_by_key(|&(block, ..)| block);
        let mut digests = Vec::new();
        Input::compute_digests(
            reports.iter().map(|it| it.2),
            &mut HashList::default(),
            &mut digests,
        );
        let first_device = self.recorder.roster.initial_counts()[0];
        for step in 0..reports.len() + PREFETCH_LEVEL_COUNT {
            for level in 0..PREFETCH_LEVEL_COUNT {
                let Some(&(block, _, input)) = reports.get(step.wrapping_sub(level)) else {
                    continue;
                };
                let (recorder, device) = (&mut self.recorder, input.header.device);
                recorder.prefetch_last_answer(level, (device.0 - first_device) as usize);
                recorder.monitor.prefetch_switch_report(level, block);
                if level == 0 {
                    recorder.table.prefetch_record(device);
                    recorder.call_watcher(|watcher, _| watcher.prefetch_switch_report(block));
                }
            }
            if let Some(index) = step.checked_sub(PREFETCH_LEVEL_COUNT) {
                let (block, input_index, input) = reports[index];
                self.execute_switch_report(input_index, input, digests[index], block)?;
            }
        }
        Ok(())
    }

    fn execute_switch_report(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        digest: Digest,
        block: BlockId,
    ) -> Result<(), ExecutionError> {
        let Ok(payload) = ControllerPayload::decode(input.payload) else {
            return Ok(());
        };
        let Some(verdict) = self.admission.admit_input(input_index, input) else {
            return Ok(());
        };
        let (timestamps, report) = (&self.admission.timestamps, &payload.report);
        let header = SwitchReportHeader {
            block,
            timestamp_ms: timestamps.date_report(payload.observation_height),
            detection_timestamp_ms: timestamps.date_request(input.header.reference_height),
        };
        (self.recorder).call_watcher(|watcher, context| watcher.record_clamps(context, block));
        let reply = self.authority.apply_switch_report(&header, report);
        self.recorder
            .monitor
            .check_switch_report(&header, report, &reply)?;
        self.recorder.call_watcher(|watcher, context| {
            let height = payload.observation_height;
            watcher.handle_switch_report(context, self.authority, input, block, height, &reply)
        });
        self.recorder.encode_reply(&reply)?;
        self.recorder.record_answer(input, digest, verdict);
        Ok(())
    }

    fn execute_command(
        &mut self,
        input_index: u32,
        input: InputRef<'_>,
        dispatcher: DispatcherId,
    ) -> Result<(), ExecutionError> {
        let Ok(command) = Command::decode(input.payload) else {
            if let Ok(command) = ClusterCommand::decode(input.payload) {
                self.cluster_commands
                    .push((input_index, dispatcher, command));
            }
            return Ok(());
        };
        let Some(verdict) = self.admission.admit_input(input_index, input) else {
            return Ok(());
        };
        let header = self
            .admission
            .timestamps
            .create_command_header(dispatcher, &input.header);
        self.recorder
            .call_watcher(|watcher, context| watcher.prepare_command(context.monitor, &command));
        let reply = self.authority.apply_command(&header, &command);
        self.recorder
            .monitor
            .check_command(dispatcher, &command, &reply)?;
        self.recorder.call_watcher(|watcher, context| {
            watcher.handle_command(context, input, &command, &reply)
        });
        let refusal = CommandReply::Refused(CommandRefusal::TooManyBlocks);
        (self.recorder).encode_command_reply(&reply, command.is_query(), refusal)?;
        self.recorder
            .record_answer(input, input.compute_digest(), verdict);
        if let CommandReply::KeysRevoked { device } = reply {
            self.revoke_keys(device);
        }
        Ok(())
    }

    fn revoke_keys(&mut self, device: Device) {
        if let Device::Dispatcher(dispatcher) = device {
            self.configurations.withdraw_proposal(dispatcher);
        }
        let Some(device) = self.recorder.roster.get_device_id(match device {
            Device::Sensor(block) => DeviceClass::Sensor(block.0),
            Device::Train(train) => DeviceClass::Train(train.0),
            Device::Dispatcher(dispatcher) => DeviceClass::Dispatcher(dispatcher.0),
            Device::Controller(block) => match self.controllers.find_controller(block) {
                Some(controller) => DeviceClass::Dispatcher(controller.0),
                None => return,
            },
        }) else {
            return;
        };
        (self.admission.writer)
            .store_session(&self.admission.table.load_session(device).after_revocation());
        if let Some(index) = device
            .0
            .checked_sub(self.recorder.roster.initial_counts()[0])
        {
            self.recorder.last_answers[index as usize] = None;
        }
    }
}
