//! Version 1 of what an observer serves to a network's control room, which may be of another release.
//!
//! | Path | Body |
//! |---|---|
//! | `/v1/layout` | [`super::MapLayout`], as gzipped JSON |
//! | `/v1/report` | [`AreaReport`], as gzipped JSON |
//! | `/v1/blocks/N`, `/v1/restrictions/N` | The item's panel, as JSON |
//!
//! A release may add optional fields, and kinds of reasons, alarms and restrictions. Any other change
//! needs a new path prefix, beside which this one remains. `tests/dashboard/mock_observer.py` has examples.
//! In untyped values, the name of a field tells whether it holds identifiers of the area.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use vumara_authority::{SegmentId, TrainId};

use super::http::{Content, encode_json};
use super::trains::{Dependency, Since, TrainState};

pub const BLOCK_FIELDS: &[&str] = &[
    "block",
    "blocks",
    "first_block",
    "successors",
    "awaited_blocks",
    "permit",
];
pub const RESTRICTION_FIELDS: &[&str] = &["id", "restriction"];

// The bits of a block on the map. `assets/styles.js` relies on the values.
pub const OCCUPIED: u8 = 1;
pub const UNKNOWN: u8 = 1 << 1;
pub const HELD: u8 = 1 << 2;
pub const CLOSED: u8 = 1 << 3;
pub const STOPPED: u8 = 1 << 4;
pub const SPEED_LIMITED: u8 = 1 << 5;
pub const ALARM: u8 = 1 << 6;
/// Set by the control room, never together with another bit.
pub const DEAD: u8 = 1 << 7;

// The bits of a link. `assets/styles.js` relies on the values.
/// A switch is in another position than the link needs.
pub const LINK_UNSET: u8 = 1;
// A block's first set link, or else its first link, has at most one of these, for all its switches.
pub const LINK_MOVING: u8 = 1 << 1;
pub const LINK_CLAMPED: u8 = 1 << 2;
pub const LINK_FAILED: u8 = 1 << 3;
/// A train may use the link. Only the page gets this bit, since no area knows it alone.
const LINK_PERMITTED: u8 = 1 << 4;

/// Sets [`LINK_PERMITTED`] for the first `permitted_count` segments of `path`.
pub fn mark_permitted_links(link_flags: &mut [u8], path: &[SegmentId], permitted_count: usize) {
    for segment in path.iter().take(permitted_count) {
        link_flags[segment.index() / 2] |= LINK_PERMITTED;
    }
}

#[derive(Serialize, Deserialize)]
pub struct AreaReport {
    /// The state of the replicas and the audit log, with `cluster_id`, `layout_digest`, `age_ms`,
    /// `fault_margin` and `error`. Its `replicas` may have `alarms` and `is_refusing`.
    pub health: Value,
    /// `None` until the observer has executed a batch.
    pub railway: Option<AreaRailway>,
}

#[derive(Serialize, Deserialize)]
pub struct AreaRailway {
    pub height: u64,
    pub time_ms: u64,
    pub train_count: u32,
    pub train_names: Vec<(u32, String)>,
    /// The trains that hold or await something here, or are removed.
    pub trains: Vec<TrainPart>,
    #[serde(with = "hex")]
    pub block_flags: Vec<u8>,
    /// A byte per link, or none if no switch has a known state.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub link_flags: Vec<u8>,
    #[serde(default)]
    pub fenced_count: u32,
    pub alarm_count: u32,
    /// The most urgent first.
    pub alarms: Vec<Value>,
    pub restriction_count: u32,
    pub unprotected_closure_count: u32,
    pub held_closure_count: u32,
    /// The most urgent first.
    pub restrictions: Vec<Value>,
    pub stop_all: Option<u32>,
    #[serde(default)]
    pub permission_lifetime_ms: Option<u64>,
    /// Whether sensors may not yet have reported what changed during an outage.
    #[serde(default)]
    pub has_outdated_reports: bool,
}

/// A train's row in a list.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TrainSummary {
    pub train: u32,
    /// With invisible characters escaped, like a restriction's `reason`.
    pub name: Option<String>,
    pub state: TrainState,
    pub reason: Option<Value>,
    pub permitted_count: usize,
    pub front: Option<SegmentId>,
    pub is_front_certain: bool,
    pub queue_position: usize,
    pub since: Since,
    pub last_answer_ms: Option<u64>,
    /// The `restriction` of a stop that its last reply lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreceived_stop: Option<Value>,
}

/// The lists of a train's panel. Empty ones are omitted.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TrainDetails {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub awaited_blocks: Vec<u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub permit: Vec<u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub passages: Vec<Value>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub speed_limits: Vec<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub yield_order: Option<Value>,
}

/// What one area knows of a train.
#[derive(Default, Serialize, Deserialize)]
pub struct TrainPart {
    /// As if the area were alone.
    pub summary: TrainSummary,
    pub details: TrainDetails,
    pub path: Vec<SegmentId>,
    /// The segments of `path` that a block stop covers, or that are not proven.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped_segments: Vec<SegmentId>,
    /// The reason for each block of `stopped_segments` that only a switch stops.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub switch_reasons: Vec<Value>,
    /// The segments of `path` that it may enter on sight.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub on_sight_segments: Vec<SegmentId>,
    /// The segments of `path` whose occupancy has ended within 30 s.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vacated_segments: Vec<SegmentId>,
    /// The last segment that it queues for here, if it also waits in another area (rule 29).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_exit: Option<SegmentId>,
    /// Whether the area's last reply, also that to an open, has told the train of its removal.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removal_told: bool,
    /// Why its request was not granted in full.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub obstruction: Option<Obstruction>,
}

#[derive(Serialize, Deserialize)]
pub struct Obstruction {
    pub reason: Value,
    pub awaited_train: Option<TrainId>,
    pub dependency: Option<Dependency>,
}

pub fn compress_json(value: &impl Serialize) -> Content {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    let result = (encoder.write_all(&encode_json(value).1)).and_then(|()| encoder.finish());
    (
        "application/gzip",
        result.expect("writing to a vector cannot fail").into(),
    )
}

/// The page fetches the names of the trains again when this changes.
pub fn hash_names(names: &impl Hash) -> String {
    let mut hasher = DefaultHasher::new();
    names.hash(&mut hasher);
    hasher.finish().to_string()
}
