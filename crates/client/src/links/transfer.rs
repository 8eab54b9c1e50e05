//! Paces the copies of a command on a link where it, or its answer, takes seconds to cross.
//!
//! Each copy causes another answer, and a ping queues behind both. So the usual resends and
//! replacements would add bytes faster than such a link carries them.

use vumara_protocol::{Input, InputHeader, REPLICA_COUNT};

use super::stream::Stream;
use crate::Micros;
use crate::timing::TRANSFER_TIMEOUT_US;

/// A payload or frame with more bytes than this is long.
pub(super) const MAX_SHORT_BYTES: usize = 1 << 10;

/// The newest command of one link.
pub(super) struct CommandTransfer {
    header: InputHeader,
    /// The connection that got the newest copy.
    attempt: u32,
    sent_us: Micros,
    next_copy_us: Micros,
    /// When the first bytes arrived after the newest copy. A long copy follows a ping.
    responded_us: Option<Micros>,
    /// A connection was suspected during a long frame. If the replica responds afterwards, it is
    /// reachable, and the link is taken to be slow.
    pub(super) was_interrupted: bool,
}

impl CommandTransfer {
    /// Returns whether a copy of the command `input` may be written to `stream`, and records it.
    pub(super) fn admit_copy(
        entry: &mut Option<Box<Self>>,
        now: Micros,
        stream: &Stream,
        input: &Input,
    ) -> bool {
        let previous = entry.as_deref().filter(|it| it.header == input.header);
        let is_early = previous.is_some_and(|it| {
            it.attempt == stream.attempt
                && now < it.sent_us + TRANSFER_TIMEOUT_US
                && (now < it.next_copy_us
                    || stream.is_transferring()
                    || stream.seals.has_held_frames())
        });
        if !is_early {
            *entry = Some(Box::new(Self {
                header: input.header,
                attempt: stream.attempt,
                sent_us: now,
                next_copy_us: now,
                responded_us: None,
                was_interrupted: previous.is_some_and(|it| it.was_interrupted),
            }));
        }
        !is_early
    }

    /// Records that bytes arrived at `now`. If a long frame `was_crossing`, the connection then pauses
    /// for twice the time that it took, which leaves the link to those that have not finished.
    ///
    /// The time before the first response counts only as far as the other connections' frames explain
    /// it, since the replica may have been paused.
    pub(super) fn record_response(&mut self, now: Micros, was_crossing: bool) {
        let own_us = now.saturating_sub(*self.responded_us.get_or_insert(now));
        if was_crossing {
            let elapsed_us = now.saturating_sub(self.sent_us);
            self.next_copy_us = now + 2 * elapsed_us.min(REPLICA_COUNT as Micros * own_us);
        }
    }

    /// Returns whether a long frame explains the silence of `stream`.
    pub(super) fn explains_silence(&self, now: Micros, stream: &Stream) -> bool {
        self.was_interrupted && stream.is_transferring() && now < self.sent_us + TRANSFER_TIMEOUT_US
    }
}
