//! The creations of restrictions and removals, and the check of a command against them (rule 24).

use std::collections::{BTreeMap, BTreeSet};

use crate::replay::authority::{
    CommandHeader, Creation, Removal, RestrictionId, Serial, Snapshot, TrainId, Version,
};

/// What is remembered of lifted restrictions and of removals.
#[derive(Clone)]
pub struct IdentifierHistory {
    pub lifted_buckets: BTreeSet<u16>,
    pub removals: BTreeMap<TrainId, Removal>,
}

impl IdentifierHistory {
    pub fn import(snapshot: &Snapshot) -> Self {
        Self {
            lifted_buckets: snapshot.lifted_buckets.iter().copied().collect(),
            removals: snapshot
                .removals
                .iter()
                .map(|&removal| (removal.train, removal))
                .collect(),
        }
    }

    /// Returns the creation of the last removal of `train`.
    pub fn find_removal(&self, train: TrainId) -> Option<Creation> {
        self.removals.get(&train).map(|removal| removal.creation)
    }
}

/// Returns `next_serial`, and then increments its number.
pub fn allocate_serial(next_serial: &mut Serial) -> Serial {
    let serial = *next_serial;
    next_serial.number = serial.number.saturating_add(1);
    serial
}

/// Returns `id mod 65,536`.
pub fn compute_bucket(id: RestrictionId) -> u16 {
    id.0 as u16
}

/// Tests whether a command with `header` and `serial` applies to the object with `creation`.
pub fn matches_creation(
    version: Version,
    header: &CommandHeader,
    serial: Option<Serial>,
    creation: Creation,
) -> bool {
    if let Some(serial) = serial {
        return serial == creation.serial;
    }
    let margin_ms = match (header.wait_s, creation.is_reused) {
        (3.., false) if version == Version::V4 => 0,
        (1.., true) | (3.., false) => 1_000 * (u64::from(header.wait_s) + 2),
        _ => 0,
    };
    creation.session == Some(header.session)
        || creation.time_ms.saturating_add(margin_ms) < header.timestamp_ms
}
