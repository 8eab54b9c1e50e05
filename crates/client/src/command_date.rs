//! The reference height of a command that may need a second dispatcher.
//!
//! The confirmation window starts at that height. An old one shortens the window, so the command
//! waits for a probe. A height from long after the call would hide that wait.

use vumara_authority::{Command, Encoding};
use vumara_change::ClusterCommand;

use crate::Micros;
use crate::heights::CertifiedHeights;

/// The greatest age of the newest height at which a command needs no probe.
const MAX_HEIGHT_AGE_US: Micros = 1_000_000;
/// How long after the call a command may still take a new height.
pub const MAX_WAIT_US: Micros = 7_000_000;

#[derive(Clone, Copy)]
pub(crate) struct CommandDate {
    called_us: Micros,
    /// The newest height at `called_us`, or one that was known within [`MAX_WAIT_US`] of it.
    known_height: u64,
}

impl CommandDate {
    /// Returns the date of a command that counts as called at `called_us`, which is at most `now`.
    pub(crate) fn new(now: Micros, called_us: Micros, heights: &CertifiedHeights) -> Self {
        let is_overdue = now >= called_us.saturating_add(MAX_WAIT_US);
        Self {
            called_us: called_us.min(now),
            known_height: if is_overdue {
                0
            } else {
                heights.get_newest_height()
            },
        }
    }

    /// Returns whether the command in `payload` may need a second dispatcher.
    pub(crate) fn is_needed(payload: &[u8]) -> bool {
        match Command::decode(payload) {
            Ok(command) => matches!(
                command,
                Command::Lift { .. }
                    | Command::PermitOnSight { .. }
                    | Command::PermitPassage { .. }
                    | Command::BeginRemoval { .. }
                    | Command::CompleteRemoval { .. }
                    | Command::ReinstateTrain { .. }
                    | Command::RevokeKeys { .. }
            ),
            Err(_) => matches!(
                ClusterCommand::decode(payload),
                Ok(ClusterCommand::ProposeChange { .. })
            ),
        }
    }

    /// Returns the reference height for a transmission at `now`, or `None` to wait for a probe.
    pub(crate) fn find_height(&self, now: Micros, heights: &CertifiedHeights) -> Option<u64> {
        if now >= self.get_deadline() {
            return Some(self.known_height);
        }
        // A delayed answer carries a height that can be as old as its input.
        let is_recent = now <= heights.get_newest_certified_time() + MAX_HEIGHT_AGE_US
            && self.called_us <= heights.get_newest_sent_time() + MAX_HEIGHT_AGE_US;
        is_recent.then(|| heights.get_newest_height())
    }

    /// Returns when the command stops waiting for a height.
    pub(crate) fn get_deadline(&self) -> Micros {
        self.called_us + MAX_WAIT_US
    }
}
