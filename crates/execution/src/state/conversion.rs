//! Passes the replicated state between two releases, at an upgrade.
//!
//! This release reads the state of its predecessor, and writes only its own format, whose rules
//! the predecessor lacks. One that raises the format changes [`STATE_VERSIONS`] and both functions.

use super::rules_version::RulesVersion;
use crate::ExecutionError;
use std::ops::RangeInclusive;
use vumara_authority::{Encoding, Snapshot};
use vumara_protocol::SnapshotImage;

/// The formats that [`import_snapshot`] reads.
pub const STATE_VERSIONS: RangeInclusive<u8> = RulesVersion::V4 as u8..=RulesVersion::CURRENT as u8;
/// The formats to which [`export_snapshot`] converts.
pub const EXPORTED_STATE_VERSIONS: RangeInclusive<u8> =
    RulesVersion::CURRENT as u8..=RulesVersion::CURRENT as u8;

/// Returns `image` in the format `state_version`, for the incoming program.
///
/// A failure makes the trial fail. A state that passed the trial must not fail at the last tick, so
/// a release whose export can fail must also refuse the change, and the inputs that would cause it.
pub fn export_snapshot(
    image: &SnapshotImage,
    state_version: u8,
) -> Result<SnapshotImage, ExecutionError> {
    check_version(image.bytes.first().copied(), STATE_VERSIONS)?;
    if image.bytes[0] == state_version {
        return Ok(image.clone());
    }
    check_version(Some(state_version), EXPORTED_STATE_VERSIONS)?;
    Ok(convert_to_version_5(image))
}

/// An image ends with its snapshot, to which version 5 adds fields that start empty.
/// Unlike `CurrentState::upgrade_rules`, it marks no train of a recovered state as unconfirmed. That
/// suits a trial, the only step in which this release calls it.
fn convert_to_version_5(image: &SnapshotImage) -> SnapshotImage {
    let (empty, mut earlier_fields) = (Snapshot::default(), Vec::new());
    RulesVersion::V4.encode_snapshot(&empty, &mut earlier_fields);
    let added_fields = &empty.encode()[earlier_fields.len()..];
    let parts = [&[RulesVersion::V5 as u8], &image.bytes[1..], added_fields];
    SnapshotImage::new(image.checkpoint.batch, parts.concat())
}

/// Returns the outgoing program's `image` in a format that this release restores. The result must
/// depend only on `image`, because the replicas compare it.
///
/// A state of version 4 stays as it is until the first batch of version 5, as in an audit log.
pub fn import_snapshot(image: SnapshotImage) -> Result<SnapshotImage, ExecutionError> {
    check_version(image.bytes.first().copied(), STATE_VERSIONS)?;
    Ok(image)
}

fn check_version(version: Option<u8>, expected: RangeInclusive<u8>) -> Result<(), ExecutionError> {
    match version.unwrap_or(0) {
        version if expected.contains(&version) => Ok(()),
        version => Err(ExecutionError::InvalidSnapshot(format!(
            "state_version={version}, expected {expected:?}"
        ))),
    }
}
