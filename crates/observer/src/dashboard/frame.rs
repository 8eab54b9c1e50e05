//! The railway's state after one batch, in the forms that the page requests.

use anyhow::Result;
use hyper::body::Bytes;
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use vumara_authority::{
    BlockId, BlockRecord, ClaimKind, Configuration, Detection, Encoding, Holder, Layout, Outcome,
    Restriction, RestrictionId, RestrictionRecord, SegmentId, Snapshot, TrainId, TrainReply,
};
use vumara_change::TrackState;
use vumara_execution::StateMachine;
use vumara_protocol::{BatchId, DeviceClass};

use super::clock::ClockSamples;
use super::trains::{
    Reason, Since, TrainCondition, TrainState, find_cycles, find_front, list_speed_limits,
};
use crate::audit::get_restricted_blocks;

// The bits of a block on the map. `assets/painter.js` relies on the values.
const OCCUPIED: u8 = 1;
const UNKNOWN: u8 = 1 << 1;
const HELD: u8 = 1 << 2;
const CLOSED: u8 = 1 << 3;
const STOPPED: u8 = 1 << 4;
const SPEED_LIMITED: u8 = 1 << 5;
const ALARM: u8 = 1 << 6;

/// The longest list in a response. Each list comes with its full count.
const MAX_LIST_LENGTH: usize = 100;
const MAX_LISTED_RESTRICTION_COUNT: usize = 1_000;

/// A train that has waited in one block for this long is taken to have reached its end.
const HALT_DELAY_MS: u64 = 60_000;

/// In descending order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum SensorAlarm {
    /// Occupied, though no train holds the block or has just released it.
    UnexpectedOccupancy,
    Disturbed,
    Silent,
}

#[derive(Serialize)]
struct TrainView {
    train: TrainId,
    /// With invisible characters escaped, like a restriction's `reason`.
    name: Option<String>,
    #[serde(flatten)]
    condition: TrainCondition,
    /// The segment with the train's front, as far as the sensors tell.
    front: Option<SegmentId>,
    is_front_certain: bool,
    /// When it began to stand, or to run, with this front.
    since: Since,
    /// The batch time of `reply`.
    last_answer_ms: Option<u64>,
    /// The reply to its last request, if the observer has seen it.
    #[serde(skip)]
    reply: Option<TrainReply>,
}

pub struct Frame {
    pub batch: BatchId,
    /// The counts and lists of the side panels.
    pub overview: Value,
    /// Per train a little-endian `u32`, its front segment times 8 plus its state. Then a byte per block.
    pub map: Bytes,
    layout: Arc<Layout>,
    snapshot: Snapshot,
    clock_samples: ClockSamples,
    report_max_age_ms: u64,
    holders: Vec<Option<Holder>>,
    trains: Vec<TrainView>,
    cycles: Vec<Vec<TrainId>>,
}

impl Frame {
    /// Takes linear time.
    pub fn build(
        configuration: &Configuration,
        state: &StateMachine,
        previous: Option<&Self>,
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
        let is_withheld = |holder: Holder| holder.claim == Some(ClaimKind::Withheld);
        let released_blocks: BTreeMap<_, _> = (snapshot.withholdings.iter())
            .filter(|it| holders[it.block.index()].is_some_and(is_withheld))
            .map(|it| (it.block, it.train))
            .collect();
        let mut clock_samples = previous
            .map(|it| it.clock_samples.clone())
            .unwrap_or_default();
        clock_samples.add_sample(snapshot.batch_time_ms, state.last_batch().time_ms);
        let mut frame = Self {
            batch: state.last_batch(),
            overview: Value::Null,
            map: Bytes::new(),
            layout,
            snapshot,
            clock_samples,
            report_max_age_ms: configuration.parameters.report_max_age_ms,
            holders,
            trains: Vec::new(),
            cycles: Vec::new(),
        };
        frame.trains = (0..configuration.train_count)
            .map(|index| frame.build_train(configuration, state, TrainId(index), previous))
            .collect::<Result<_>>()?;
        // A released block's withholding ends by itself, so a wait for it is in no cycle.
        let awaited = frame.trains.iter().map(|view| {
            let (block, _) = view.condition.awaited_block?;
            (frame.find_blocking_train(view)).filter(|_| !released_blocks.contains_key(&block))
        });
        frame.cycles = find_cycles(&Vec::from_iter(awaited));
        let alarms = frame.list_alarms();
        frame.map = frame.encode_map(&alarms).into();
        frame.overview = frame.build_overview(&alarms);
        Ok(frame)
    }

    fn build_train(
        &self,
        configuration: &Configuration,
        state: &StateMachine,
        train: TrainId,
        previous: Option<&Self>,
    ) -> Result<TrainView> {
        let record = &self.snapshot.trains[train.0 as usize];
        let device = (state.chain().current().roster).get_device_id(DeviceClass::Train(train.0));
        let answer = device.and_then(|device| state.get_last_answer(device));
        // A change may have added the train since the previous frame.
        let previous_view = previous.and_then(|frame| frame.trains.get(train.0 as usize));
        let mut last_answer_ms = answer.map(|answer| answer.batch_time_ms);
        let mut reply = answer
            .map(|answer| TrainReply::decode(&answer.decision))
            .transpose()?;
        // Opening a session renews no permission, and its reply shows no block as clear.
        if (reply.as_ref()).is_some_and(|reply| reply.outcome == Outcome::Described) {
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
        // The reply is up to one request period old, and the holder may have moved on since.
        if let Some(Reason::Held { block, holder }) = &mut condition.reason {
            match self.holders[block.0 as usize] {
                Some(current) => *holder = current.train,
                None => condition.reason = Some(Reason::AwaitingClear { block: *block }),
            }
        }
        condition.awaited_block = (condition.awaited_block)
            .and_then(|(block, _)| Some((block, self.holders[block.index()]?.train)));
        let position = find_front(
            (record.path.iter())
                .map(|&segment| self.get_detection(self.layout.segment_block(segment))),
        );
        let front = record.path.get(position.index).copied();
        let unchanged = previous_view.filter(|view| {
            (view.condition.state.is_standing(), view.front)
                == (condition.state.is_standing(), front)
        });
        let new_since = Since::new(
            self.batch.time_ms,
            previous.map(|frame| frame.batch.time_ms),
        );
        Ok(TrainView {
            train,
            name: self.snapshot.find_name(train).map(escape_text),
            condition,
            front,
            is_front_certain: position.is_certain,
            since: unchanged.map_or(new_since, |view| view.since),
            last_answer_ms,
            reply,
        })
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

    /// Returns the train that `view` waits for, unless that one may yet clear the block by moving
    /// to the end of its own authority. Two trains that enter a passing loop are no deadlock.
    fn find_blocking_train(&self, view: &TrainView) -> Option<TrainId> {
        let (block, holder) = view.condition.awaited_block?;
        let holder = &self.trains[holder.0 as usize];
        let is_front_block =
            holder.front.map(|front| self.layout.segment_block(front)) == Some(block);
        let has_halted = self.batch.time_ms.saturating_sub(holder.since.time_ms) >= HALT_DELAY_MS;
        (is_front_block || has_halted).then_some(holder.train)
    }

    fn find_alarm(&self, block: BlockId) -> Option<SensorAlarm> {
        let is_just_released = || {
            (self.snapshot.releases)
                .binary_search_by_key(&block, |release| release.block)
                .is_ok()
        };
        match self.snapshot.blocks[block.0 as usize] {
            BlockRecord::Silent => Some(SensorAlarm::Silent),
            BlockRecord::Disturbed => Some(SensorAlarm::Disturbed),
            BlockRecord::Occupied
                if self.holders[block.0 as usize].is_none() && !is_just_released() =>
            {
                Some(SensorAlarm::UnexpectedOccupancy)
            }
            _ => None,
        }
    }

    fn list_alarms(&self) -> Vec<(SensorAlarm, BlockId)> {
        let find_alarm = |block| Some((self.find_alarm(block)?, block));
        let mut alarms: Vec<_> = self.layout.blocks().filter_map(find_alarm).collect();
        alarms.sort();
        alarms
    }

    fn encode_map(&self, alarms: &[(SensorAlarm, BlockId)]) -> Vec<u8> {
        let mut bytes: Vec<u8> = (self.trains.iter())
            .map(|view| {
                view.front
                    .map_or(0, |front| front.0 << 3 | view.condition.state as u32)
            })
            .flat_map(u32::to_le_bytes)
            .collect();
        let blocks_offset = bytes.len();
        bytes.extend(
            self.snapshot
                .blocks
                .iter()
                .zip(&self.holders)
                .map(|(record, holder)| {
                    holder.map_or(0, |_| HELD)
                        | match record {
                            BlockRecord::Clear { .. } => 0,
                            BlockRecord::Occupied => OCCUPIED,
                            BlockRecord::Silent | BlockRecord::Disturbed => UNKNOWN,
                        }
                }),
        );
        let flags = &mut bytes[blocks_offset..];
        for RestrictionRecord { restriction, .. } in &self.snapshot.restrictions {
            let flag = match restriction {
                Restriction::Closure { .. } => CLOSED,
                Restriction::SpeedLimit { .. } => SPEED_LIMITED,
                _ => STOPPED,
            };
            for block in get_restricted_blocks(restriction) {
                flags[block.0 as usize] |= flag;
            }
        }
        for (_, block) in alarms {
            flags[block.0 as usize] |= ALARM;
        }
        bytes
    }

    fn build_overview(&self, alarms: &[(SensorAlarm, BlockId)]) -> Value {
        let count_trains = |state| {
            self.trains
                .iter()
                .filter(|view| view.condition.state == state)
                .count()
        };
        let mut standing: Vec<_> = (self.trains.iter())
            .filter(|view| view.condition.state.is_standing())
            .collect();
        standing.sort_by_key(|view| {
            (
                view.condition.state != TrainState::Silent,
                view.since.time_ms,
            )
        });
        let cycles = &self.cycles;
        let restrictions = &self.snapshot.restrictions;
        let is_stop_all = |record: &&RestrictionRecord| record.restriction == Restriction::StopAll;
        let mut names_hasher = DefaultHasher::new();
        self.list_train_names().hash(&mut names_hasher);
        json!({
            "train_count": self.trains.len(),
            "train_names_hash": names_hasher.finish().to_string(),
            "height": self.batch.height,
            "time_ms": self.batch.time_ms,
            "running_count": count_trains(TrainState::Running),
            "waiting_count": count_trains(TrainState::Waiting),
            "stopped_count": count_trains(TrainState::Stopped),
            "silent_count": count_trains(TrainState::Silent),
            "standing": limit_list(&standing),
            "cycle_count": cycles.len(),
            "cycles": limit_list(cycles),
            "alarm_count": alarms.len(),
            "alarms": Vec::from_iter(limit_list(alarms).iter().map(|(kind, block)| json!({ "kind": kind, "block": block }))),
            "restriction_count": restrictions.len(),
            "restrictions": Vec::from_iter(restrictions.iter().take(MAX_LISTED_RESTRICTION_COUNT).map(|record| self.describe_restriction(record))),
            "stop_all": restrictions.iter().find(is_stop_all).map(|record| record.id),
        })
    }

    /// Returns each named train's index and name, for the search.
    pub fn list_train_names(&self) -> Vec<(u32, &str)> {
        (self.trains.iter())
            .filter_map(|view| Some((view.train.0, view.name.as_deref()?)))
            .collect()
    }

    fn describe_restriction(&self, record: &RestrictionRecord) -> Value {
        let blocks = get_restricted_blocks(&record.restriction);
        let mut description = match &record.restriction {
            Restriction::Closure { .. } => {
                let track = TrackState::evaluate(blocks.iter().map(|&block| {
                    let has_holder = self.holders[block.index()].is_some();
                    (block, has_holder, self.get_fresh_detection(block))
                }));
                json!({ "kind": "closure", "track": track })
            }
            Restriction::StopBlocks { .. } => json!({ "kind": "stop_blocks" }),
            Restriction::StopTrain { train } => json!({ "kind": "stop_train", "train": train }),
            Restriction::StopAll => json!({ "kind": "stop_all" }),
            Restriction::SpeedLimit { speed_kmh, .. } => {
                json!({ "kind": "speed_limit", "speed_kmh": speed_kmh })
            }
        };
        description["id"] = json!(record.id);
        description["reason"] = json!(self.snapshot.find_reason(record.id).map(escape_text));
        description["owner"] = json!(record.owner);
        description["first_block"] = json!(blocks.first());
        description["block_count"] = json!(blocks.len());
        description
    }

    /// Describes a restriction with all its blocks.
    pub fn describe_extent(&self, id: RestrictionId) -> Option<Value> {
        let record = (self.snapshot.restrictions.iter()).find(|record| record.id == id)?;
        let mut description = self.describe_restriction(record);
        description["blocks"] = json!(get_restricted_blocks(&record.restriction));
        Some(description)
    }

    /// Describes a train, and the chain of trains that it waits for.
    pub fn describe_train(&self, train: TrainId) -> Option<Value> {
        let mut chain = vec![self.trains.get(train.0 as usize)?];
        let mut next = match chain[0].condition.reason {
            Some(Reason::Held { holder, .. }) => Some(holder),
            _ => chain[0].condition.awaited_block.map(|(_, holder)| holder),
        };
        while let Some(awaited) = next
            && chain.len() < MAX_LIST_LENGTH
            && chain.iter().all(|view| view.train != awaited)
        {
            let view = &self.trains[awaited.0 as usize];
            chain.push(view);
            next = view.condition.awaited_block.map(|(_, holder)| holder);
        }
        let last_train = chain[chain.len() - 1].train;
        let is_cycle = self.cycles.iter().any(|cycle| cycle.contains(&last_train));
        let record = &self.snapshot.trains[train.0 as usize];
        let authority_ahead_m: u64 = (record.path.iter())
            .take(chain[0].condition.permitted_count)
            .skip_while(|&&segment| Some(segment) != chain[0].front)
            .skip(1)
            .map(|&segment| {
                self.layout
                    .block_length_m(self.layout.segment_block(segment))
            })
            .map(u64::from)
            .sum();
        Some(json!({
            "chain": chain,
            "is_cycle": is_cycle,
            "path": record.path,
            "permit": record.permit,
            "passages": Vec::from_iter(self.snapshot.passages.iter().filter(|passage| passage.train == train)),
            "authority_ahead_m": authority_ahead_m,
            "speed_limits": Vec::from_iter(chain[0].reply.iter().flat_map(|reply| list_speed_limits(&self.layout, reply))),
        }))
    }

    pub fn describe_block(&self, block: BlockId) -> Option<Value> {
        let sensor = match self.snapshot.blocks.get(block.0 as usize)? {
            BlockRecord::Silent => "silent",
            BlockRecord::Clear { .. } => "clear",
            BlockRecord::Occupied => "occupied",
            BlockRecord::Disturbed => "disturbed",
        };
        if self.layout.is_retired(block) {
            return None;
        }
        let restrictions = (self.snapshot.restrictions.iter())
            .filter(|record| {
                get_restricted_blocks(&record.restriction)
                    .binary_search(&block)
                    .is_ok()
            })
            .take(MAX_LIST_LENGTH);
        let holder = self.holders[block.0 as usize];
        Some(json!({
            "block": block,
            "length_m": self.layout.block_length_m(block),
            "is_platform": self.layout.is_platform(block),
            "sensor": sensor,
            "alarm": self.find_alarm(block),
            "holder": holder.map(|holder| holder.train),
            "is_reserved": holder.is_some_and(|holder| holder.claim.is_some()),
            "restrictions": Vec::from_iter(restrictions.map(|record| self.describe_restriction(record))),
        }))
    }
}

fn escape_text(text: &str) -> String {
    vumara_layout::escape_invisible(text).to_string()
}

fn limit_list<T>(items: &[T]) -> &[T] {
    &items[..items.len().min(MAX_LIST_LENGTH)]
}
