//! The reference height of a command that may need a second dispatcher.
//!
//! The confirmation window starts at that height. An old one shortens the window, so the command
//! waits for a probe. A height from long after the call would hide that wait.
//!
//! Under rule 24, a command without a serial needs a height at which its object existed, and the
//! object may be only just older than the call. Such a command gets a height from after the call, and
//! states how long it waited for it.

use vumara_authority::{Command, Encoding};
use vumara_change::ClusterCommand;

use crate::Micros;
use crate::heights::CertifiedHeights;

/// The greatest age of the newest height at which a command needs no probe.
const MAX_HEIGHT_AGE_US: Micros = 1_000_000;
/// How long after the call a command may still take a new height. A header cannot state more.
pub const MAX_WAIT_US: Micros = 7_000_000;

#[derive(Clone, Copy)]
pub(crate) struct CommandDate {
    called_us: Micros,
    /// The newest height at `called_us`, or one that was known within [`MAX_WAIT_US`] of it.
    known_height: u64,
    /// The seconds from `called_us` to the certification of `known_height`, rounded up.
    known_wait_s: u8,
    /// How long before `called_us` the input behind the reference height may have been sent.
    max_age_us: Micros,
    /// The command takes `known_height`.
    is_fixed: bool,
}

/// Returns the newest height, and the seconds from `called_us` to its certification, rounded up.
/// After [`MAX_WAIT_US`], it returns height 0, which precedes every call.
fn compute_height_and_wait(called_us: Micros, heights: &CertifiedHeights) -> (u64, u8) {
    match (heights.get_newest_certified_time()).saturating_sub(called_us) {
        wait_us @ ..=MAX_WAIT_US => (
            heights.get_newest_height(),
            wait_us.div_ceil(1_000_000) as u8,
        ),
        _ => (0, 0),
    }
}

impl CommandDate {
    /// Returns the date of a command that counts as called at `called_us`, which is at most `now`.
    pub(crate) fn new(now: Micros, called_us: Micros, heights: &CertifiedHeights) -> Self {
        let is_overdue = now >= called_us.saturating_add(MAX_WAIT_US);
        let called_us = called_us.min(now);
        let (known_height, known_wait_s) = match is_overdue {
            true => (0, 0),
            false => compute_height_and_wait(called_us, heights),
        };
        Self {
            called_us,
            known_height,
            known_wait_s,
            max_age_us: MAX_HEIGHT_AGE_US,
            is_fixed: false,
        }
    }

    /// Returns this date for a later epoch, in which its height means nothing.
    pub(crate) fn discard_height(self) -> Self {
        Self {
            known_height: 0,
            known_wait_s: 0,
            ..self
        }
    }

    /// Returns the date with which a refused command without a serial may be sent again: the height of its
    /// call, which needs no wait. Whatever existed then is older than the call.
    pub(crate) fn fix_at_call(self) -> Option<Self> {
        (self.max_age_us == 0 && !self.is_fixed && self.known_height > 0 && self.known_wait_s == 0)
            .then_some(Self {
                is_fixed: true,
                ..self
            })
    }

    /// Returns the date of the command in `payload`, if it may need a second dispatcher.
    pub(crate) fn adapt_to_command(self, payload: &[u8]) -> Option<Self> {
        let max_age_us = match Command::decode(payload) {
            Ok(
                Command::Lift { .. }
                | Command::CompleteRemoval { .. }
                | Command::ReinstateTrain { .. }
                | Command::PermitPassage {
                    closure: Some(_), ..
                },
            ) => 0,
            Ok(
                Command::WithSerial { .. }
                | Command::PermitOnSight { .. }
                | Command::PermitPassage { .. }
                | Command::BeginRemoval { .. }
                | Command::MoveSwitch { .. }
                | Command::ClampSwitch { .. }
                | Command::RevokeKeys { .. },
            ) => MAX_HEIGHT_AGE_US,
            Ok(_) => return None,
            Err(_) => match ClusterCommand::decode(payload) {
                Ok(command) if command.is_proposal() => MAX_HEIGHT_AGE_US,
                _ => return None,
            },
        };
        Some(Self { max_age_us, ..self })
    }

    /// Returns the header's `reference_height` and `value` for a transmission at `now`, or `None` to
    /// wait for a probe.
    pub(crate) fn find_height(&self, now: Micros, heights: &CertifiedHeights) -> Option<(u64, u8)> {
        if self.is_fixed || now >= self.get_deadline() {
            return Some((self.known_height, self.known_wait_s));
        }
        // A delayed answer carries a height that can be as old as its input.
        let is_recent = now <= heights.get_newest_certified_time() + MAX_HEIGHT_AGE_US
            && self.called_us <= heights.get_newest_sent_time() + self.max_age_us;
        is_recent.then(|| compute_height_and_wait(self.called_us, heights))
    }

    /// Returns when the command stops waiting for a height.
    pub(crate) fn get_deadline(&self) -> Micros {
        self.called_us + MAX_WAIT_US
    }
}
