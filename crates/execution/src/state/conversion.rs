//! Passes the replicated state between two releases, at an upgrade.
//!
//! This release reads the state of its predecessor, and writes only its own format, whose rules
//! the predecessor lacks. One that raises the format changes [`STATE_VERSIONS`] and both functions.

use super::image::STATE_VERSION;
use crate::ExecutionError;
use std::ops::RangeInclusive;
use vumara_protocol::SnapshotImage;

/// The formats that [`import_snapshot`] reads.
pub const STATE_VERSIONS: RangeInclusive<u8> = STATE_VERSION - 1..=STATE_VERSION;
/// The formats to which [`export_snapshot`] converts.
pub const EXPORTED_STATE_VERSIONS: RangeInclusive<u8> = STATE_VERSION..=STATE_VERSION;

/// Returns `image` in the format `state_version`, for the incoming program.
///
/// A failure makes the trial fail. A state that passed the trial must not fail at the last tick, so
/// a release whose export can fail must also refuse the change, and the inputs that would cause it.
pub fn export_snapshot(
    image: &SnapshotImage,
    state_version: u8,
) -> Result<SnapshotImage, ExecutionError> {
    check_version(Some(state_version), STATE_VERSIONS)?;
    check_version(image.bytes.first().copied(), state_version..=state_version)?;
    Ok(image.clone())
}

/// Returns the outgoing program's `image` in a format that this release restores. The result must
/// depend only on `image`, because the replicas compare it.
///
/// An earlier state stays as it is until the first batch of the current version, as in an audit log.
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
