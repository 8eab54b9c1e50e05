//! A frame in the forms that the page requests.

use serde_json::{Value, json};
use vumara_authority::{
    BlockId, BlockRecord, Recovery, Restriction, RestrictionId, RestrictionRecord, TrainId,
};
use vumara_change::TrackState;
use vumara_layout::{list_removed_blocks, list_successors};

use super::alarms::Alarm;
use super::{Frame, escape_text};
use crate::audit::get_restricted_blocks;
use crate::dashboard::interface::{
    ALARM, CLOSED, HELD, OCCUPIED, SPEED_LIMITED, STOPPED, UNKNOWN, hash_names,
};
use crate::dashboard::trains::compute_length_ahead_m;
use crate::dashboard::{MAX_LIST_LENGTH, MAX_LISTED_RESTRICTION_COUNT, limit_list};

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
            Some(TrackState::Held { .. } | TrackState::Passage { .. }) => Self::HeldClosure,
            Some(_) => Self::UnprotectedClosure,
        }
    }
}

impl Frame {
    pub(super) fn encode_map(&self, alarms: &[(Alarm, BlockId)]) -> Vec<u8> {
        let mut bytes = self.graph.encode_positions();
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

    pub(super) fn build_overview(&self, alarms: &[(Alarm, BlockId)]) -> Value {
        let restrictions = &self.snapshot.restrictions;
        let mut listed = Vec::from_iter(
            (restrictions.iter()).map(|record| (Urgency::new(self.evaluate_track(record)), record)),
        );
        listed.sort_by_key(|&(urgency, _)| urgency);
        let count_closures = |expected| listed.iter().filter(|it| it.0 == expected).count();
        let is_stop_all = |record: &&RestrictionRecord| record.restriction == Restriction::StopAll;
        let mut overview = self
            .graph
            .build_overview(|train| json!(self.summarize_train(train)));
        let fields = json!({
            "train_names_hash": hash_names(&self.list_train_names()),
            "has_link_flags": !self.link_flags.is_empty(),
            "height": self.batch.height,
            "time_ms": self.batch.time_ms,
            "fenced_count": self.snapshot.fences.iter().filter(|it| self.is_fenced(it.block)).count(),
            "alarm_count": alarms.len(),
            "alarms": Vec::from_iter(limit_list(alarms).iter().map(|(kind, block)| json!({ "kind": kind, "block": block }))),
            "restriction_count": restrictions.len(),
            "unprotected_closure_count": count_closures(Urgency::UnprotectedClosure),
            "held_closure_count": count_closures(Urgency::HeldClosure),
            "restrictions": Vec::from_iter(listed.iter().take(MAX_LISTED_RESTRICTION_COUNT).map(|(_, record)| self.describe_restriction(record))),
            "stop_all": restrictions.iter().find(is_stop_all).map(|record| record.id),
        });
        for (key, value) in fields.as_object().into_iter().flatten() {
            overview[key] = value.clone();
        }
        overview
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
        let (chain, is_cycle) = self.graph.list_chain(train)?;
        let view = &self.trains[train.0 as usize];
        let record = &self.snapshot.trains[train.0 as usize];
        let permitted = (record.path.iter().copied()).take(view.condition.permitted_count);
        let authority_ahead_m = compute_length_ahead_m(permitted, view.front, |segment| {
            self.layout.compute_safe_length_m(segment)
        });
        let mut description = json!(self.collect_details(train));
        description["chain"] = chain
            .iter()
            .map(|&it| json!(self.summarize_train(it)))
            .collect();
        description["is_cycle"] = json!(is_cycle);
        description["path"] = json!(record.path);
        description["authority_ahead_m"] = json!(authority_ahead_m);
        Some(description)
    }

    pub fn describe_block(&self, block: BlockId) -> Option<Value> {
        let sensor = match self.snapshot.blocks.get(block.0 as usize)? {
            BlockRecord::Silent => "silent",
            BlockRecord::Clear { .. } => "clear",
            BlockRecord::Occupied => "occupied",
            BlockRecord::Disturbed if self.is_fenced(block) => "fenced",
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
            "switches": self.describe_switches(block),
            "holder": holder.map(|holder| holder.train),
            "queue": limit_list(self.queues.get_trains(block)),
            "is_reserved": holder.is_some_and(|holder| holder.claim.is_some()),
            "restrictions": Vec::from_iter(restrictions.map(|record| self.describe_restriction(record))),
        }))
    }
}
