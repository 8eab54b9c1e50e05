//! Converts the replicated state between the formats of two releases, at an upgrade.
//!
//! The newer of the two converts, in either direction. This release is the first that can be
//! upgraded while it runs, so it exchanges only its own format. One that raises the format adds its
//! predecessor's to [`STATE_VERSIONS`], and to both functions.

use super::image::FORMAT_VERSION;
use crate::ExecutionError;
use std::ops::RangeInclusive;
use vumara_protocol::SnapshotImage;

/// The formats that [`export_snapshot`] writes and [`import_snapshot`] reads.
pub const STATE_VERSIONS: RangeInclusive<u8> = FORMAT_VERSION..=FORMAT_VERSION;

/// Returns `image` in the format `state_version`, for the incoming program.
///
/// A failure makes the trial fail. A state that passed the trial must not fail at the last tick, so
/// a release whose export can fail must also refuse the change, and the inputs that would cause it.
pub fn export_snapshot(
    image: &SnapshotImage,
    state_version: u8,
) -> Result<SnapshotImage, ExecutionError> {
    check_version(image.bytes.first().copied())?;
    check_version(Some(state_version))?;
    Ok(image.clone())
}

/// Returns the outgoing program's `image` in this release's format. The result must depend only on
/// `image`, because the replicas compare it.
pub fn import_snapshot(image: SnapshotImage) -> Result<SnapshotImage, ExecutionError> {
    check_version(image.bytes.first().copied())?;
    Ok(image)
}

fn check_version(version: Option<u8>) -> Result<(), ExecutionError> {
    match version.unwrap_or(0) {
        version if STATE_VERSIONS.contains(&version) => Ok(()),
        version => Err(ExecutionError::InvalidSnapshot(format!(
            "state_version={version}, expected {STATE_VERSIONS:?}"
        ))),
    }
}
