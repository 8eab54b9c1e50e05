//! The railway's state after one batch.

mod alarms;
mod export;
mod obstacles;
mod occupancies;
mod responses;
mod switches;

use std::sync::Arc;

use anyhow::Result;
use hyper::body::Bytes;
use serde_json::Value;
use vumara_authority::{
    BlockId, BlockRecord, ClaimKind, Configuration, Detection, Encoding, Holder, Layout, Outcome,
    Restriction, RestrictionId, RestrictionRecord, SegmentId, Snapshot, Ticket, TrainId,
    TrainReply, YieldOrder,
};
use vumara_change::TrackState;
use vumara_execution::StateMachine;
use vumara_protocol::{BatchId, DeviceClass};

use super::clock::ClockSamples;
use super::interface::mark_permitted_links;
use super::queue::Queues;
use super::refusals::RefusedSegments;
use super::trains::{
    Dependency, Reason, Since, TrainCondition, TrainGraph, TrainNode, TrainState, confirm_blocks,
    find_front,
};
pub use alarms::ALARM_RETENTION_MS;
use alarms::{FencedReport, Occupancies};
use obstacles::RestrictionIndex;
pub use occupancies::OccupancyTracker;
use switches::PendingCommands;
pub use switches::SwitchCounts;

struct TrainView {
    train: TrainId,
    /// With invisible characters escaped, like a restriction's `reason`.
    name: Option<String>,
    condition: TrainCondition,
    /// The segment with the train's front, as far as the sensors tell.
    front: Option<SegmentId>,
    /// `front`, or the next segment if a failed sensor may hide the train there.
    max_front: Option<SegmentId>,
    is_front_certain: bool,
    /// As in `ShowTrainDetails`.
    queue_position: usize,
    /// When it began to stand, or to run, with this front.
    since: Since,
    /// The batch time of `reply`.
    last_answer_ms: Option<u64>,
    /// The reply to its last request, if the observer has seen it.
    reply: Option<TrainReply>,
    /// Whether its last reply, also that to an open, has told it of its removal.
    is_removal_told: bool,
    /// A stop that `reply` lacks.
    unreceived_stop: Option<RestrictionId>,
}

impl TrainView {
    /// A train that holds nothing here, and is obstructed, waits at a border.
    fn is_standing(condition: &TrainCondition, front: Option<SegmentId>) -> bool {
        condition.state.is_standing() || (front.is_none() && condition.obstruction.is_some())
    }
}

/// The trains that hold blocks, and those of them whose permission has lapsed.
#[derive(Default)]
pub struct TrainCounts {
    pub registered_count: u64,
    pub silent_count: u64,
}

pub struct Frame {
    pub batch: BatchId,
    /// The counts and lists of the side panels.
    pub overview: Value,
    /// Per train a little-endian `u32`, its front segment times 8 plus its state. Then a byte per block.
    pub map: Bytes,
    /// As in [`super::interface::AreaRailway`].
    link_flags: Bytes,
    pub switch_counts: SwitchCounts,
    controls_switches: bool,
    pending_commands: PendingCommands,
    layout: Arc<Layout>,
    snapshot: Snapshot,
    clock_samples: ClockSamples,
    report_max_age_ms: u64,
    permission_lifetime_ms: u64,
    holders: Vec<Option<Holder>>,
    restriction_index: RestrictionIndex,
    queues: Queues,
    occupancies: Occupancies,
    /// By block, or empty without fences.
    fenced_reports: Vec<FencedReport>,
    trains: Vec<TrainView>,
    graph: TrainGraph,
}

impl Frame {
    /// Takes linear time.
    pub fn build(
        configuration: &Configuration,
        state: &StateMachine,
        refused_segments: &RefusedSegments,
        previous: Option<&Self>,
        tracker: OccupancyTracker,
    ) -> Result<Self> {
        let (layout, mut snapshot) = (Arc::clone(&configuration.layout), state.export_snapshot()?);
        state.retain_recent_releases(&mut snapshot);
        // A retired block has no extent on the map, and its silence is no alarm.
        for block in layout.blocks().filter(|&block| layout.is_retired(block)) {
            snapshot.blocks[block.index()] = BlockRecord::Clear { age_ms: 0 };
        }
        for record in &mut snapshot.restrictions {
            if let Restriction::Closure { blocks }
            | Restriction::StopBlocks { blocks }
            | Restriction::SpeedLimit { blocks, .. } = &mut record.restriction
            {
                blocks.retain(|&block| !layout.is_retired(block));
            }
        }
        let holders = snapshot.list_holders(&layout);
        let mut clock_samples = previous
            .map(|it| it.clock_samples.clone())
            .unwrap_or_default();
        clock_samples.add_sample(snapshot.batch_time_ms, state.last_batch().time_ms);
        let mut frame = Self {
            batch: state.last_batch(),
            overview: Value::Null,
            map: Bytes::new(),
            link_flags: Bytes::new(),
            switch_counts: SwitchCounts::default(),
            controls_switches: configuration.controls_switches,
            pending_commands: PendingCommands::new(
                &snapshot.switches,
                state.last_batch().time_ms,
                previous.map(|it| &it.pending_commands),
            ),
            restriction_index: RestrictionIndex::new(&layout, &snapshot),
            queues: Queues::new(&layout, &snapshot.tickets),
            occupancies: Occupancies::default(),
            fenced_reports: FencedReport::collect(&snapshot, previous, &tracker),
            layout,
            snapshot,
            clock_samples,
            report_max_age_ms: configuration.parameters.report_max_age_ms,
            permission_lifetime_ms: configuration.parameters.permission_lifetime_ms,
            holders,
            trains: Vec::new(),
            graph: TrainGraph::default(),
        };
        frame.trains = (0..configuration.train_count)
            .map(|index| {
                frame.build_train(
                    configuration,
                    state,
                    refused_segments,
                    TrainId(index),
                    previous,
                )
            })
            .collect::<Result<_>>()?;
        let nodes = frame.trains.iter().map(|view| frame.build_node(view));
        frame.graph = TrainGraph::new(nodes.collect(), frame.batch.time_ms);
        frame.occupancies = frame.collect_occupancies(previous, tracker);
        let mut alarms = frame.list_sensor_alarms();
        frame.map = frame.encode_map(&alarms).into();
        let switches = frame.summarize_switches();
        (frame.link_flags, frame.switch_counts) = (switches.link_flags.into(), switches.counts);
        alarms.extend(switches.alarms);
        alarms.sort();
        frame.overview = frame.build_overview(&alarms);
        Ok(frame)
    }

    /// Returns the response of `/api/link-flags`.
    pub fn encode_link_flags(&self) -> Bytes {
        let mut flags = self.link_flags.to_vec();
        flags.resize(self.layout.segment_count() as usize / 2, 0);
        for (view, record) in self.trains.iter().zip(&self.snapshot.trains) {
            mark_permitted_links(&mut flags, &record.path, view.condition.permitted_count);
        }
        flags.into()
    }

    pub fn count_trains(&self) -> TrainCounts {
        let records = self.snapshot.trains.iter();
        let views = self.trains.iter();
        TrainCounts {
            registered_count: (records.filter(|it| !it.path.is_empty())).count() as u64,
            silent_count: (views.filter(|it| it.condition.state == TrainState::Silent)).count()
                as u64,
        }
    }

    fn build_train(
        &self,
        configuration: &Configuration,
        state: &StateMachine,
        refused_segments: &RefusedSegments,
        train: TrainId,
        previous: Option<&Self>,
    ) -> Result<TrainView> {
        let record = &self.snapshot.trains[train.0 as usize];
        let device = (state.chain().current().roster).get_device_id(DeviceClass::Train(train.0));
        let answer = device.and_then(|device| state.get_last_answer(device));
        // A change may have added the train since the previous frame.
        let previous_view = previous.and_then(|frame| frame.trains.get(train.0 as usize));
        let mut last_answer_ms = answer.as_ref().map(|answer| answer.batch_time_ms);
        let mut reply = answer
            .map(|answer| TrainReply::decode(&answer.decision).map(confirm_blocks))
            .transpose()?;
        let is_removal_told = reply.as_ref().is_some_and(|reply| reply.is_removed);
        // Opening a session renews no permission, and its reply shows no block as clear. Revoking
        // keys deletes the answer, and ends no permission.
        if (reply.as_ref()).is_none_or(|reply| reply.outcome == Outcome::Described) {
            let has_same_path = |reply: &TrainReply| {
                (reply.authority.iter().map(|held| &held.segment)).eq(&record.path)
            };
            let view = previous_view.filter(|view| view.reply.as_ref().is_some_and(has_same_path));
            last_answer_ms = view.and_then(|view| view.last_answer_ms);
            reply = view.and_then(|view| view.reply.clone());
        }
        let age_ms = last_answer_ms.map(|time_ms| self.batch.time_ms.saturating_sub(time_ms));
        let mut condition =
            TrainCondition::classify(configuration, record, reply.as_ref().zip(age_ms));
        let holds_stopped_block = (reply.iter().flat_map(|reply| &reply.authority)).any(|held| {
            let block = self.layout.segment_block(held.segment);
            held.is_stopped && self.explain_switch_stop(block).is_none()
        });
        let explain_reason = |reason| match reason {
            Reason::Held { block, holder } => self.explain_held_block(train, block, holder),
            Reason::Closed { restriction, .. }
                if holds_stopped_block && !self.is_closure(restriction) =>
            {
                Reason::ExtensionStopped { restriction }
            }
            Reason::Closed { block, restriction }
                if (self.find_restriction(restriction))
                    .is_some_and(|it| is_block_stop(it, block)) =>
            {
                Reason::BlockStopped {
                    block,
                    restriction: Some(restriction),
                }
            }
            Reason::UnknownTrack { .. } => Reason::UnknownTrack {
                block: (device.and_then(|device| refused_segments.get_segment(device)))
                    .filter(|segment| segment.0 < self.layout.segment_count())
                    .map(|segment| self.layout.segment_block(segment))
                    .filter(|&block| self.layout.is_retired(block)),
            },
            Reason::Unknown { block } if self.is_fenced(block) => Reason::Fenced { block },
            Reason::BlockStopped { block, .. } => {
                self.explain_switch_stop(block)
                    .unwrap_or_else(|| Reason::BlockStopped {
                        block,
                        restriction: self.find_block_stop(block),
                    })
            }
            reason => reason,
        };
        // A reply names the first obstacle, which can be a passing train.
        let mut queue_position = self.queues.compute_position(train);
        if let Some(
            Reason::Held { .. }
            | Reason::Occupied { .. }
            | Reason::AwaitingClear { .. }
            | Reason::Clamped { .. },
        ) = condition.obstruction
            && let Some(ticket) = self.find_ticket(train)
        {
            let clamp = (self.find_opposed_clamp(ticket)).map(|block| Reason::Clamped { block });
            // A stop ends no wait for another train.
            let restriction = (self.find_restricted_entry(ticket))
                .filter(|_| condition.state != TrainState::Stopped);
            let holder = previous.and_then(|it| self.find_standing_holder(ticket, it));
            if clamp.is_some() {
                queue_position = 0;
            }
            if condition.reason == condition.obstruction {
                let cause = clamp.as_ref().or(restriction.as_ref()).or(holder.as_ref());
                condition.reason = cause.cloned().or(condition.reason);
            }
            // A standing holder can be part of a cycle, which outlasts the restriction.
            condition.obstruction = clamp.or(holder).or(restriction).or(condition.obstruction);
        }
        condition.reason = condition.reason.map(explain_reason);
        condition.obstruction = condition.obstruction.map(explain_reason);
        // As before a failed sensor, it waits: `Stopped` means an order.
        if let (TrainState::Stopped, Some(Reason::Switch { .. })) =
            (condition.state, &condition.reason)
        {
            condition.state = TrainState::Waiting;
        }
        let position = find_front(
            (record.path.iter())
                .map(|&segment| self.get_detection(self.layout.segment_block(segment))),
        );
        let front = record.path.get(position.index).copied();
        let unchanged = previous_view.filter(|view| {
            (
                TrainView::is_standing(&view.condition, view.front),
                view.front,
            ) == (TrainView::is_standing(&condition, front), front)
        });
        let new_since = Since::new(
            self.batch.time_ms,
            previous.map(|frame| frame.batch.time_ms),
        );
        let since = unchanged.map_or(new_since, |view| view.since);
        let duration_ms = self.batch.time_ms.saturating_sub(since.time_ms);
        // A train that has not entered the area cannot be told from an obstacle on its path.
        let may_be_outside = record.path.first().is_some_and(|&segment| {
            self.is_entering(segment)
                && self.get_detection(self.layout.segment_block(segment)) == Detection::Clear
        });
        Ok(TrainView {
            is_front_certain: position.is_certain(condition.state, duration_ms) && !may_be_outside,
            train,
            name: self.snapshot.find_name(train).map(escape_text),
            condition,
            front,
            max_front: record.path.get(position.max_index).copied(),
            queue_position,
            since,
            is_removal_told,
            unreceived_stop: self.find_unreceived_stop(train, reply.as_ref()),
            last_answer_ms,
            reply,
        })
    }

    /// Returns why a reply to `train` says that `block` is `Held` by `named_train`. The reply is up to
    /// one request period old, and the holder may have moved on since.
    fn explain_held_block(&self, train: TrainId, block: BlockId, named_train: TrainId) -> Reason {
        let holder = self.holders[block.index()].map(|holder| holder.train);
        let order = self.find_yield_order(train).filter(|it| it.block == block);
        match (holder, order) {
            (Some(holder), _) if holder != train => Reason::Held { block, holder },
            (_, Some(&YieldOrder { leader, .. })) => Reason::Yielding { block, leader },
            (Some(holder), _) if holder == named_train => Reason::Held { block, holder },
            _ if named_train != train && self.queues.get_trains(block).contains(&named_train) => {
                Reason::Queued {
                    block,
                    train: named_train,
                }
            }
            _ => Reason::AwaitingClear { block },
        }
    }

    fn find_yield_order(&self, train: TrainId) -> Option<&YieldOrder> {
        let orders = &self.snapshot.yield_orders;
        Some(&orders[orders.binary_search_by_key(&train, |it| it.train).ok()?])
    }

    fn find_restriction(&self, id: RestrictionId) -> Option<&RestrictionRecord> {
        let records = &self.snapshot.restrictions;
        Some(&records[records.binary_search_by_key(&id, |it| it.id).ok()?])
    }

    fn find_ticket(&self, train: TrainId) -> Option<&Ticket> {
        let tickets = &self.snapshot.tickets;
        Some(&tickets[tickets.binary_search_by_key(&train, |it| it.train).ok()?])
    }

    /// Returns whether `segment` starts at a border.
    fn is_entering(&self, segment: SegmentId) -> bool {
        (self
            .layout
            .boundary_border(self.layout.segment_entry(segment)))
        .is_some()
    }

    fn is_closure(&self, id: RestrictionId) -> bool {
        (self.find_restriction(id))
            .is_some_and(|record| matches!(record.restriction, Restriction::Closure { .. }))
    }

    /// Returns `None` unless `record` is a closure.
    fn evaluate_track(&self, record: &RestrictionRecord) -> Option<TrackState> {
        let Restriction::Closure { blocks } = &record.restriction else {
            return None;
        };
        let track = TrackState::evaluate(blocks.iter().map(|&block| {
            let has_holder = self.holders[block.index()].is_some();
            (block, has_holder, self.get_fresh_detection(block))
        }));
        Some(track.apply_passages(record.id, blocks, &self.snapshot.passages))
    }

    fn get_detection(&self, block: BlockId) -> Detection {
        match self.snapshot.blocks[block.index()] {
            BlockRecord::Clear { .. } => Detection::Clear,
            BlockRecord::Occupied => Detection::Occupied,
            BlockRecord::Silent | BlockRecord::Disturbed => Detection::Unknown,
        }
    }

    /// Like [`Self::get_detection`], but an outage counts towards the age of a `Clear`.
    fn get_fresh_detection(&self, block: BlockId) -> Detection {
        match self.snapshot.blocks[block.index()] {
            BlockRecord::Clear { age_ms }
                if (self.clock_samples).is_expired(age_ms.into(), self.report_max_age_ms) =>
            {
                Detection::Unknown
            }
            _ => self.get_detection(block),
        }
    }

    /// Returns the train that `reason` makes a train wait for, and that wait if it does not expire.
    fn find_awaited_train(&self, reason: Option<&Reason>) -> (Option<TrainId>, Option<Dependency>) {
        let is_withheld = |block: BlockId| {
            self.holders[block.index()].is_some_and(|it| it.claim == Some(ClaimKind::Withheld))
        };
        let (train, block) = match reason {
            Some(&Reason::Yielding {
                leader: Some(leader),
                ..
            }) => (leader, None),
            Some(&Reason::Held { block, holder }) if !is_withheld(block) => (holder, Some(block)),
            // A withholding and a ticket's claim expire, so a wait for either is in no cycle.
            _ => return (reason.and_then(Reason::get_named_train), None),
        };
        (Some(train), Some(Dependency { train, block }))
    }

    fn build_node(&self, view: &TrainView) -> TrainNode {
        let condition = &view.condition;
        let wait_reason = condition.awaited_block.and(condition.obstruction.as_ref());
        let (awaited_train, dependency) = self.find_awaited_train(wait_reason);
        TrainNode {
            state: condition.state,
            since_ms: view.since.time_ms,
            front: view.front,
            front_blocks: [view.front, view.max_front]
                .map(|it| Some(self.layout.segment_block(it?))),
            named_train: condition.reason.as_ref().and_then(Reason::get_named_train),
            awaited_train,
            dependency,
        }
    }
}

fn is_block_stop(record: &RestrictionRecord, block: BlockId) -> bool {
    matches!(&record.restriction, Restriction::StopBlocks { blocks } if blocks.binary_search(&block).is_ok())
}

fn escape_text(text: &str) -> String {
    vumara_layout::escape_invisible(text).to_string()
}
