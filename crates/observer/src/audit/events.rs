//! Executed inputs in decoded form, with the grants and releases that they caused.

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::{
    BlockId, Command, CommandReply, ControllerPayload, Controllers, Device, DispatcherId, Encoding,
    Layout, Obstacle, Outcome, Request, RequestRefusal, Restriction, RestrictionId, SensorState,
    SwitchReply, SwitchReport, TrainId, TrainReply, YieldOrder,
};
use vumara_change::{ClusterCommand, ClusterReply, StoredClusterCommand, is_cluster_payload};
use vumara_config::ClusterConfig;
use vumara_layout::{Succession, list_successors};
use vumara_protocol::{
    Answer, BatchId, DeviceClass, DeviceRoster, Digest, InputKind, InputRef, REPORT_STATE_MASK,
    is_continuation_nonce,
};

use super::switches::{SwitchChange, SwitchTracker};
use super::{AuditLog, Interval, ReplaySummary, Step};
use crate::format_time;
use crate::log::Label;

/// One executed input.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    /// The height of its batch.
    pub height: u64,
    /// The batch time, in RFC 3339.
    pub time: String,
    /// The batch time, in Unix milliseconds.
    pub time_ms: u64,
    /// Whether the clocks were wrong, so that the batch time is not the true time.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_time_disputed: bool,
    /// Whether a recovery has lost the batch, so that the next epoch lacks its effects.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_lost: bool,
    /// The input and its reply.
    #[serde(flatten)]
    pub detail: EventDetail,
    /// The names of the blocks that the train holds because of this input.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub granted: Vec<String>,
    /// The names of the blocks that the train no longer holds.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub released: Vec<String>,
    /// What the input changed at switches.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub switch_changes: Vec<SwitchChange>,
    /// The digest by which a certificate names the input. Reports have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub input_digest: Option<Digest>,
}

/// The part of an [`Event`] that depends on the sender.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum EventDetail {
    /// A sensor's report. With `was_occupied`, the block was occupied for this batch and clear
    /// after it. In a batch of version 1, `reference_height` is a timestamp.
    Report {
        block: BlockId,
        block_name: String,
        state: SensorState,
        was_occupied: bool,
        reference_height: u64,
    },
    /// A switch controller's report. `observation_height` dates its detections.
    SwitchReport {
        block: BlockId,
        block_name: String,
        report: SwitchReport,
        observation_height: u64,
        reply: SwitchReply,
    },
    /// A train opened a session, and was told what it holds. With `is_continuation`, its process named
    /// its own previous session, as after a replacement of keys.
    Session {
        train: TrainId,
        session: u32,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        is_continuation: bool,
        reply: TrainReply,
    },
    /// A train's request.
    Request {
        train: TrainId,
        request: Request,
        reply: TrainReply,
    },
    /// A dispatcher's command.
    Command {
        dispatcher: DispatcherId,
        command: Command,
        reply: CommandReply,
    },
    /// A dispatcher's command about the cluster itself, such as a configuration change.
    ClusterCommand {
        dispatcher: DispatcherId,
        command: LoggedClusterCommand,
        /// The release that the command proposes an upgrade to.
        #[serde(skip_serializing_if = "Option::is_none")]
        release: Option<vumara_protocol::Release>,
        reply: Box<ClusterReply>,
    },
}

/// A command about the cluster, in a batch of any version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum LoggedClusterCommand {
    /// One that consoles can send.
    Current(ClusterCommand),
    /// One that only earlier versions executed.
    Stored(StoredClusterCommand),
}

/// Selects events. All conditions that are present must hold.
#[derive(Clone, Copy, Debug, Default)]
pub struct EventFilter {
    /// The train's own inputs, the requests that it obstructed, and the commands that address it.
    pub train: Option<TrainId>,
    /// The block's reports, and the inputs that ask for, hold, release or restrict it, or that give or
    /// withdraw a permit, passage or yield order on it.
    pub block: Option<BlockId>,
    /// Whether to include the reports of all sensors, and those of controllers that change nothing,
    /// if neither `train` nor `block` is present.
    pub has_all_reports: bool,
}

/// The blocks of one train's permit and passages.
struct OnSightBlocks {
    permit: Vec<BlockId>,
    passages: Vec<BlockId>,
}

/// Follows a replay, to tell what each input changed.
pub(super) struct EventDecoder<'a> {
    log: &'a AuditLog,
    layout: Arc<Layout>,
    successions: Vec<Succession>,
    /// The block that the caller has selected. `filter` has the one with its name in `layout`.
    selected_block: Option<BlockId>,
    pub(super) roster: DeviceRoster,
    controllers: Controllers,
    filter: EventFilter,
    held_blocks: Vec<Vec<BlockId>>,
    on_sight_blocks: Vec<OnSightBlocks>,
    restrictions: BTreeMap<RestrictionId, Restriction>,
    yield_orders: Vec<YieldOrder>,
    pub(super) switches: SwitchTracker,
}

impl<'a> EventDecoder<'a> {
    pub fn new(log: &'a AuditLog, filter: EventFilter) -> Self {
        Self {
            log,
            layout: log.configuration.layout.clone(),
            successions: Vec::new(),
            selected_block: filter.block,
            roster: log.config.roster,
            controllers: Controllers::default(),
            filter,
            held_blocks: Vec::new(),
            on_sight_blocks: Vec::new(),
            restrictions: BTreeMap::new(),
            yield_orders: Vec::new(),
            switches: SwitchTracker::default(),
        }
    }

    /// Returns the selected events of `step`, in execution order but with reports first.
    pub fn decode_step(&mut self, step: Step<'_>) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        match step {
            Step::Restored(state) => {
                let snapshot = state.export_snapshot()?;
                self.layout = state.configuration().layout.clone();
                self.successions = snapshot.successions;
                self.roster = state.chain().current().roster;
                self.controllers = state.configuration().controllers.clone();
                self.filter.block = (self.selected_block)
                    .map(|block| self.log.find_namesake(block, &self.layout).unwrap_or(block));
                self.held_blocks = (snapshot.trains.iter())
                    .map(|train| {
                        train
                            .path
                            .iter()
                            .map(|&segment| self.layout.segment_block(segment))
                            .collect()
                    })
                    .collect();
                self.on_sight_blocks = (snapshot.trains.iter())
                    .map(|train| OnSightBlocks {
                        permit: train.permit.clone(),
                        passages: Vec::new(),
                    })
                    .collect();
                for passage in &snapshot.passages {
                    (self.on_sight_blocks[passage.train.0 as usize].passages).push(passage.block);
                }
                self.yield_orders = snapshot.yield_orders;
                self.switches = SwitchTracker::new(&snapshot.switches);
                self.restrictions = (snapshot.restrictions.into_iter())
                    .map(|record| (record.id, record.restriction))
                    .collect();
            }
            Step::Executed(executed) => {
                let reports = executed.iter_acknowledgements().map(|(input, _)| input);
                events
                    .extend(reports.filter_map(|input| self.decode_report(executed.batch, input)));
                for (input, answer) in executed.iter_answers() {
                    events.extend(self.decode_answer(executed.batch, input, answer)?);
                }
            }
        }
        for event in &mut events {
            event.is_time_disputed = self.log.labels.find_dispute(event.height).is_some();
            event.is_lost = self.log.find_lost_height(event.height).is_some();
        }
        Ok(events)
    }

    fn decode_report(&self, batch: BatchId, input: InputRef<'_>) -> Option<Event> {
        let (block, state, was_occupied) = decode_report_state(self.roster, input)?;
        let is_selected =
            (self.filter.block).map_or(self.filter.has_all_reports, |selected| selected == block);
        (is_selected && self.filter.train.is_none()).then(|| {
            let detail = EventDetail::Report {
                block,
                block_name: self.layout.block_name(block).to_owned(),
                state,
                was_occupied,
                reference_height: input.header.reference_height,
            };
            create_event(batch, detail)
        })
    }

    fn decode_switch_report(
        &mut self,
        batch: BatchId,
        block: BlockId,
        input: InputRef<'_>,
        answer: &Answer,
    ) -> Result<Option<Event>> {
        if input.header.kind != InputKind::Request || answer.decision.is_empty() {
            return Ok(None);
        }
        let ControllerPayload {
            observation_height,
            report,
        } = ControllerPayload::decode(input.payload)?;
        let reply = SwitchReply::decode(&answer.decision)?;
        let switch_changes = (self.switches).record_report(&self.layout, block, &report, &reply);
        let is_selected = match self.filter.block {
            Some(selected) => selected == block,
            None => self.filter.has_all_reports || !switch_changes.is_empty(),
        };
        Ok((is_selected && self.filter.train.is_none()).then(|| {
            let block_name = self.layout.block_name(block).to_owned();
            let detail = EventDetail::SwitchReport {
                block,
                block_name,
                report,
                observation_height,
                reply,
            };
            Event {
                switch_changes,
                input_digest: Some(answer.input_digest),
                ..create_event(batch, detail)
            }
        }))
    }

    /// Returns what an accepted `restriction` imposes: a stop order covers the successors of its
    /// retired blocks.
    pub(super) fn redirect_stop_order(&self, restriction: &Restriction) -> Restriction {
        let is_retired = |block| self.layout.is_retired(block);
        match restriction {
            Restriction::StopBlocks { blocks } if blocks.iter().copied().any(is_retired) => {
                Restriction::StopBlocks {
                    blocks: list_successors(blocks, &self.successions, is_retired),
                }
            }
            _ => restriction.clone(),
        }
    }

    /// Follows rules 16, 17 and 20 for a `command` that took effect. Returns the blocks whose permit or
    /// passage it withdrew.
    fn withdraw_on_sight_blocks(&mut self, command: &Command) -> Vec<BlockId> {
        let (train, new_permit, new_passages) = match command {
            Command::PermitOnSight { train, blocks } => (train, Some(&blocks[..]), None),
            Command::PermitPassage { train, blocks, .. } => (train, None, Some(&blocks[..])),
            Command::WithdrawPermit { train } => (train, Some(&[][..]), None),
            Command::WithdrawPassages { train } => (train, None, Some(&[][..])),
            Command::WithdrawOnSight { train } | Command::BeginRemoval { train } => {
                (train, Some(&[][..]), Some(&[][..]))
            }
            _ => return Vec::new(),
        };
        let held = &self.held_blocks[train.0 as usize];
        let OnSightBlocks { permit, passages } = &mut self.on_sight_blocks[train.0 as usize];
        let mut withdrawn = Vec::new();
        for (blocks, new_blocks) in [(permit, new_permit), (passages, new_passages)] {
            if let Some(new_blocks) = new_blocks {
                withdrawn.extend_from_slice(blocks);
                blocks.retain(|block| held.contains(block) && !new_blocks.contains(block));
                blocks.extend_from_slice(new_blocks);
            }
        }
        withdrawn
    }

    /// Follows rule 26 for a `command` that took effect, and adds the orders that it ended to `subjects`.
    fn follow_yield_command(&mut self, command: &Command, subjects: &mut Subjects) {
        let is_ended = |order: &mut YieldOrder| match *command {
            Command::Yield {
                train,
                block,
                leader,
            } => order.train == train || (Some(order.train), order.block) == (leader, block),
            Command::WithdrawYield { train } => order.train == train,
            Command::BeginRemoval { train } => order.train == train || order.leader == Some(train),
            _ => false,
        };
        for order in self.yield_orders.extract_if(.., is_ended) {
            subjects.add_yield_order(order);
        }
        if let &Command::Yield {
            train,
            block,
            leader,
        } = command
        {
            self.yield_orders.push(YieldOrder {
                train,
                block,
                leader,
            });
        }
    }

    fn decode_answer(
        &mut self,
        batch: BatchId,
        input: InputRef<'_>,
        answer: &Answer,
    ) -> Result<Option<Event>> {
        let (mut subjects, mut switch_changes) = (Subjects::default(), Vec::new());
        // The train whose blocks this input determines, and those blocks.
        let mut holding: Option<(TrainId, Vec<BlockId>)> = None;
        let detail = match self.roster.classify_device(answer.device) {
            Some(DeviceClass::Train(index)) if !answer.decision.is_empty() => {
                let (train, reply) = (TrainId(index), TrainReply::decode(&answer.decision)?);
                let held = reply
                    .authority
                    .iter()
                    .map(|held| self.layout.segment_block(held.segment));
                holding = Some((train, held.collect()));
                subjects.trains.push(train);
                if let (Some((_, Obstacle::Held { holder })), _)
                | (_, Outcome::Refused(RequestRefusal::BlockHeld { holder, .. })) =
                    (reply.outcome.get_obstruction(), reply.outcome)
                    && ![TrainId::RECALL, TrainId::CLAMP].contains(&holder)
                {
                    subjects.trains.push(holder);
                }
                if input.header.kind == InputKind::Open {
                    let session = answer.session;
                    EventDetail::Session {
                        train,
                        session,
                        is_continuation: is_continuation_nonce(input.header.reference_height),
                        reply,
                    }
                } else {
                    let request = Request::decode(input.payload)?;
                    let segments = (request.get_path())
                        .iter()
                        .filter(|&&segment| self.layout.contains_segment(segment));
                    subjects
                        .blocks
                        .extend(segments.map(|&segment| self.layout.segment_block(segment)));
                    EventDetail::Request {
                        train,
                        request,
                        reply,
                    }
                }
            }
            Some(DeviceClass::Dispatcher(index))
                if let Some(block) = self.controllers.find_block(DispatcherId(index)) =>
            {
                return self.decode_switch_report(batch, block, input, answer);
            }
            Some(DeviceClass::Dispatcher(index)) if is_cluster_payload(&answer.decision) => {
                EventDetail::ClusterCommand {
                    dispatcher: DispatcherId(index),
                    command: match Encoding::decode(input.payload) {
                        Ok(stored) => LoggedClusterCommand::Stored(stored),
                        Err(_) => LoggedClusterCommand::Current(Encoding::decode(input.payload)?),
                    },
                    release: ClusterCommand::decode(input.payload)
                        .ok()
                        .and_then(|it| it.find_release()),
                    reply: ClusterReply::decode(&answer.decision)?.into(),
                }
            }
            Some(DeviceClass::Dispatcher(index)) if input.header.kind == InputKind::Command => {
                let command = Command::decode(input.payload)?;
                let reply = CommandReply::decode(&answer.decision)?;
                subjects.add_command(&command, &self.restrictions);
                let (effective_command, _) = command.split_serial();
                if reply == CommandReply::Applied {
                    (subjects.blocks).extend(self.withdraw_on_sight_blocks(effective_command));
                    self.follow_yield_command(effective_command, &mut subjects);
                    switch_changes = self
                        .switches
                        .record_command(&self.layout, effective_command);
                }
                match (effective_command, &reply) {
                    (
                        Command::Impose { id, restriction }
                        | Command::ImposeWithReason {
                            id, restriction, ..
                        },
                        CommandReply::Imposed(_) | CommandReply::PartlyImposed { .. },
                    ) => {
                        let imposed = self.redirect_stop_order(restriction);
                        subjects.add_restriction(&imposed);
                        self.restrictions.insert(*id, imposed);
                    }
                    (Command::Lift { id }, CommandReply::Applied) => {
                        _ = self.restrictions.remove(id)
                    }
                    (Command::CompleteRemoval { train }, CommandReply::Applied) => {
                        holding = Some((*train, Vec::new()));
                    }
                    _ => {}
                }
                let dispatcher = DispatcherId(index);
                EventDetail::Command {
                    dispatcher,
                    command,
                    reply,
                }
            }
            _ => return Ok(None),
        };
        let (mut before, mut after) = (Vec::new(), [].as_slice());
        if let Some((train, blocks)) = holding {
            let held_blocks = &mut self.held_blocks[train.0 as usize];
            before = std::mem::replace(held_blocks, blocks);
            after = held_blocks;
            let accepted = match &detail {
                EventDetail::Request { request, reply, .. } => {
                    matches!(reply.outcome, Outcome::Accepted(_)).then_some((request, reply))
                }
                _ => None,
            };
            let is_deregistered = accepted.is_some_and(|(request, _)| match request {
                Request::Deregister => true,
                Request::Release { .. } => false,
                _ => request.get_path().is_empty() && !before.is_empty(),
            });
            let unused = accepted.map_or(&[][..], |(request, _)| request.get_unused_segments());
            let is_unused = |block: BlockId| {
                (unused.iter()).any(|&it| {
                    self.layout.contains_segment(it) && self.layout.segment_block(it) == block
                })
            };
            // A release ends the permit and passage of a used block, and a deregistration ends all.
            let is_ended = |block: &mut BlockId| {
                is_deregistered
                    || (before.contains(block) && !after.contains(block) && !is_unused(*block))
            };
            let OnSightBlocks { permit, passages } = &mut self.on_sight_blocks[train.0 as usize];
            for blocks in [permit, passages] {
                subjects.blocks.extend(blocks.extract_if(.., is_ended));
            }
            if let Some((_, reply)) = accepted {
                let is_order_ended = |order: &mut YieldOrder| {
                    let is_recalled =
                        order.train == train && reply.find_recalled_block() == Some(order.block);
                    let has_entered = after.contains(&order.block) && !is_recalled;
                    (order.train == train || order.leader == Some(train))
                        && (is_deregistered || has_entered)
                };
                for order in self.yield_orders.extract_if(.., is_order_ended) {
                    subjects.add_yield_order(order);
                }
            }
        }
        subjects.blocks.extend(before.iter().chain(after));
        let list_difference = |first: &[BlockId], second: &[BlockId]| {
            (first.iter().filter(|block| !second.contains(block)))
                .map(|&block| self.layout.block_name(block).to_owned())
                .collect()
        };
        Ok(subjects.is_selected(self.filter).then(|| Event {
            granted: list_difference(after, &before),
            released: list_difference(&before, after),
            switch_changes,
            input_digest: Some(answer.input_digest),
            ..create_event(batch, detail)
        }))
    }
}

/// Returns the block and state of a report, and whether it also states an earlier `Occupied`.
pub(super) fn decode_report_state(
    roster: DeviceRoster,
    input: InputRef<'_>,
) -> Option<(BlockId, SensorState, bool)> {
    use SensorState::{Clear, Disturbed, Occupied};
    let (Some(DeviceClass::Sensor(index)), InputKind::Report) = (
        roster.classify_device(input.header.device),
        input.header.kind,
    ) else {
        return None;
    };
    let value = input.header.value & REPORT_STATE_MASK;
    let state = [Clear, Occupied, Disturbed, Clear][usize::from(value)];
    Some((
        BlockId(index),
        state,
        value == vumara_protocol::REPORT_CLEAR_AFTER_OCCUPIED,
    ))
}

fn create_event(batch: BatchId, detail: EventDetail) -> Event {
    Event {
        height: batch.height,
        time: format_time(batch.time_ms),
        time_ms: batch.time_ms,
        is_time_disputed: false,
        is_lost: false,
        detail,
        granted: Vec::new(),
        released: Vec::new(),
        switch_changes: Vec::new(),
        input_digest: None,
    }
}

/// The trains and blocks that an input concerns.
#[derive(Default)]
struct Subjects {
    trains: Vec<TrainId>,
    blocks: Vec<BlockId>,
    is_everything: bool,
}

impl Subjects {
    fn add_command(
        &mut self,
        command: &Command,
        restrictions: &BTreeMap<RestrictionId, Restriction>,
    ) {
        match command {
            Command::Impose { restriction, .. } | Command::ImposeWithReason { restriction, .. } => {
                self.add_restriction(restriction)
            }
            Command::WithSerial { command, .. } => self.add_command(command, restrictions),
            &Command::Yield {
                train,
                block,
                leader,
            } => self.add_yield_order(YieldOrder {
                train,
                block,
                leader,
            }),
            Command::Lift { id } | Command::ShowRestriction { id } => {
                if let Some(restriction) = restrictions.get(id) {
                    self.add_restriction(restriction);
                }
            }
            Command::PermitOnSight { train, blocks } => {
                self.trains.push(*train);
                self.blocks.extend(blocks);
            }
            Command::PermitPassage {
                train,
                blocks,
                giver,
                ..
            } => {
                self.trains.push(*train);
                self.trains.extend(giver);
                self.blocks.extend(blocks);
            }
            Command::WithdrawOnSight { train }
            | Command::NameTrain { train, .. }
            | Command::ListPassages { train }
            | Command::BeginRemoval { train }
            | Command::CompleteRemoval { train }
            | Command::ReinstateTrain { train }
            | Command::ShowTrain { train }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrainHolding { train }
            | Command::WithdrawPermit { train }
            | Command::WithdrawPassages { train }
            | Command::WithdrawYield { train }
            | Command::RevokeKeys {
                device: Device::Train(train),
            } => self.trains.push(*train),
            Command::ShowBlock { block }
            | Command::MoveSwitch { block, .. }
            | Command::ClampSwitch { block, .. }
            | Command::ShowSwitches { block }
            | Command::RevokeKeys {
                device: Device::Sensor(block) | Device::Controller(block),
            } => {
                self.blocks.push(*block);
            }
            Command::RevokeKeys {
                device: Device::Dispatcher(_),
            }
            | Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListRestrictionDetails { .. }
            | Command::ListTrains { .. }
            | Command::ListProposals { .. } => {}
        }
    }

    fn add_yield_order(&mut self, order: YieldOrder) {
        self.trains.push(order.train);
        self.trains.extend(order.leader);
        self.blocks.push(order.block);
    }

    fn add_restriction(&mut self, restriction: &Restriction) {
        self.blocks.extend(get_restricted_blocks(restriction));
        match restriction {
            Restriction::StopTrain { train } => self.trains.push(*train),
            Restriction::StopAll => self.is_everything = true,
            _ => {}
        }
    }

    fn is_selected(&self, filter: EventFilter) -> bool {
        self.is_everything
            || (filter
                .train
                .is_none_or(|train| self.trains.contains(&train))
                && filter
                    .block
                    .is_none_or(|block| self.blocks.contains(&block)))
    }
}

/// Returns the block list of `restriction`, which is empty if it has none.
pub fn get_restricted_blocks(restriction: &Restriction) -> &[BlockId] {
    match restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => blocks,
        Restriction::StopTrain { .. } | Restriction::StopAll => &[],
    }
}

impl AuditLog {
    /// Passes the events in `interval` that `filter` selects to `visit`, in the log's order.
    pub fn export_events(
        &self,
        interval: Interval,
        filter: EventFilter,
        mut visit: impl FnMut(&Event) -> Result<()>,
    ) -> Result<ReplaySummary> {
        let mut decoder = EventDecoder::new(self, filter);
        self.replay(interval, |step| {
            (decoder.decode_step(step)?.iter())
                .filter(|event| {
                    self.is_within(
                        Label {
                            height: event.height,
                            time_ms: event.time_ms,
                        },
                        interval,
                    )
                })
                .try_for_each(&mut visit)
        })
    }
}

/// Returns the addressee and the decoded decision of `answer`.
pub fn describe_answer(config: &ClusterConfig, answer: &Answer) -> Result<serde_json::Value> {
    let decision = Some(answer.decision.as_slice()).filter(|decision| !decision.is_empty());
    let class = (config.roster.classify_device(answer.device))
        .with_context(|| format!("device={} is not in the roster", answer.device))?;
    let mut description = match class {
        _ if let Some(block) = config.find_controller_block(answer.device) => {
            // The decision of an opened session is the block.
            let decision =
                decision.filter(|_| answer.outcome == vumara_protocol::Outcome::Executed);
            json!({ "controller": block, "reply": decision.map(SwitchReply::decode).transpose()? })
        }
        DeviceClass::Sensor(block) => json!({ "sensor": block }),
        DeviceClass::Train(train) => {
            json!({ "train": train, "reply": decision.map(TrainReply::decode).transpose()? })
        }
        DeviceClass::Dispatcher(dispatcher) if is_cluster_payload(&answer.decision) => {
            json!({ "dispatcher": dispatcher, "reply": ClusterReply::decode(&answer.decision)? })
        }
        DeviceClass::Dispatcher(dispatcher) => {
            json!({ "dispatcher": dispatcher, "reply": decision.map(CommandReply::decode).transpose()? })
        }
    };
    description["height"] = answer.height.into();
    description["time"] = format_time(answer.batch_time_ms).into();
    description["outcome"] = json!(answer.outcome);
    description["input_digest"] = json!(answer.input_digest);
    Ok(description)
}
