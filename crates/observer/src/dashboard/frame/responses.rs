//! A frame in the forms that the page requests.

use std::hash::{DefaultHasher, Hash, Hasher};

use serde_json::{Value, json};
use vumara_authority::{
    BlockId, BlockRecord, Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId,
};
use vumara_change::TrackState;
use vumara_layout::{list_removed_blocks, list_successors};

use super::alarms::SensorAlarm;
use super::{Frame, escape_text};
use crate::audit::get_restricted_blocks;
use crate::dashboard::trains::{Reason, TrainState, list_speed_limits};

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

/// The order of the list of restrictions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    UnprotectedClosure,
    HeldClosure,
    InForce,
}

impl Urgency {
    fn new(track: Option<TrackState>) -> Self {
        match track {
            None | Some(TrackState::Clear) => Self::InForce,
            Some(TrackState::Held { .. }) => Self::HeldClosure,
            Some(_) => Self::UnprotectedClosure,
        }
    }
}

impl Frame {
    pub(super) fn encode_map(&self, alarms: &[(SensorAlarm, BlockId)]) -> Vec<u8> {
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

    pub(super) fn build_overview(&self, alarms: &[(SensorAlarm, BlockId)]) -> Value {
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
        let mut listed = Vec::from_iter(
            (restrictions.iter()).map(|record| (Urgency::new(self.evaluate_track(record)), record)),
        );
        listed.sort_by_key(|&(urgency, _)| urgency);
        let count_closures = |expected| listed.iter().filter(|it| it.0 == expected).count();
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
            "unprotected_closure_count": count_closures(Urgency::UnprotectedClosure),
            "held_closure_count": count_closures(Urgency::HeldClosure),
            "restrictions": Vec::from_iter(listed.iter().take(MAX_LISTED_RESTRICTION_COUNT).map(|(_, record)| self.describe_restriction(record))),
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
                json!({ "kind": "closure", "track": self.evaluate_track(record) })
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
        description["owner"] = json!((record.owner != Recovery::OWNER).then_some(record.owner));
        description["serial"] = json!(record.creation.serial.to_string());
        description["first_block"] = json!(blocks.first());
        description["block_count"] = json!(blocks.len());
        description
    }

    /// Describes a restriction with all its blocks.
    pub fn describe_extent(&self, id: RestrictionId) -> Option<Value> {
        let record = self.find_restriction(id)?;
        let mut description = self.describe_restriction(record);
        description["blocks"] = json!(get_restricted_blocks(&record.restriction));
        Some(description)
    }

    /// Describes a train, and the chain of trains that it waits for.
    pub fn describe_train(&self, train: TrainId) -> Option<Value> {
        let mut chain = vec![self.trains.get(train.0 as usize)?];
        let mut next = match chain[0].condition.reason {
            Some(Reason::Held { holder, .. } | Reason::Queued { train: holder, .. }) => {
                Some(holder)
            }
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
            "awaited_blocks": self.queues.get_blocks(train),
            "yield_order": self.find_yield_order(train),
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
            let (successions, is_retired) =
                (&self.snapshot.successions, |it| self.layout.is_retired(it));
            return Some(json!({
                "block": block,
                "is_retired": true,
                "successors": list_successors(&[block], successions, is_retired),
                "has_removed_track": !list_removed_blocks(&[block], successions, is_retired).is_empty(),
            }));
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
            "queue": limit_list(self.queues.get_trains(block)),
            "is_reserved": holder.is_some_and(|holder| holder.claim.is_some()),
            "restrictions": Vec::from_iter(restrictions.map(|record| self.describe_restriction(record))),
        }))
    }
}

fn limit_list<T>(items: &[T]) -> &[T] {
    &items[..items.len().min(MAX_LIST_LENGTH)]
}
