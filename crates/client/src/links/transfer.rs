//! Paces the copies of a command on a link where it, or its answer, takes seconds to cross.
//!
//! Each copy causes another answer, and a ping queues behind both. So the usual resends and
//! replacements would add bytes faster than such a link carries them.

use vumara_protocol::{Input, InputHeader};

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
    is_first_copy: bool,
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
                is_first_copy: previous.is_none(),
                was_interrupted: previous.is_some_and(|it| it.was_interrupted),
            }));
        }
        !is_early
    }

    /// Records that a long frame was crossing until `now`. The connection then pauses for twice
    /// the time that it took, which leaves the link to those that have not finished. A first copy
    /// proves no slow link, since the replica may have been paused.
    pub(super) fn record_progress(&mut self, now: Micros) {
        if !self.is_first_copy {
            self.next_copy_us = now + 2 * now.saturating_sub(self.sent_us);
        }
    }

    /// Returns whether a long frame explains the silence of `stream`.
    pub(super) fn explains_silence(&self, now: Micros, stream: &Stream) -> bool {
        self.was_interrupted && stream.is_transferring() && now < self.sent_us + TRANSFER_TIMEOUT_US
    }
}
