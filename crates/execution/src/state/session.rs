//! The session rules of one device.

use vumara_protocol::frame::SessionHint;
use vumara_protocol::{
    BatchId, DeviceId, InputHeader, InputKind, Outcome, encode_continued_session,
};

/// A device that reaches this key generation is disabled, because it could not be revoked again.
const FINAL_GENERATION: u16 = u16::MAX;

/// The replicated state of one device: its key generation, and its last executed input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Session {
    /// If `height` is 0, only its `device` and `generation` are set.
    pub(crate) last_input: InputHeader,
    /// The batch that executed `last_input`, or 0 if this generation has not opened a session.
    pub(crate) height: u64,
    pub(crate) batch_time_ms: u64,
}

impl Session {
    pub(crate) fn unopened(device: DeviceId, generation: u16) -> Self {
        Self {
            last_input: InputHeader {
                device,
                generation,
                ..InputHeader::default()
            },
            height: 0,
            batch_time_ms: 0,
        }
    }

    /// The state after `batch` executed `input`.
    #[inline]
    pub(crate) fn after_input(input: &InputHeader, batch: &BatchId) -> Self {
        Self {
            last_input: *input,
            height: batch.height,
            batch_time_ms: batch.time_ms,
        }
    }

    /// The state after the device's keys were revoked.
    pub(crate) fn after_revocation(&self) -> Self {
        let generation = self.last_input.generation.saturating_add(1);
        Self::unopened(self.last_input.device, generation)
    }

    /// Returns whether `input` is an open with a later generation of keys. If it succeeds, it
    /// revokes all earlier ones. It may skip some, because a recovery can lose rotations.
    #[inline]
    pub(crate) fn is_rotation(&self, input: &InputHeader) -> bool {
        input.kind == InputKind::Open && input.generation > self.last_input.generation
    }

    /// Returns whether the open `input` comes from the process that has this session.
    pub(crate) fn is_continued_by(&self, input: &InputHeader) -> bool {
        let name = encode_continued_session(self.last_input.generation, self.number());
        self.is_open() && input.reference_height == name
    }

    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.height != 0
    }

    /// The current session number.
    #[inline]
    pub(crate) fn number(&self) -> u32 {
        let is_after_open = self.is_open() && self.last_input.kind == InputKind::Open;
        self.last_input.session + u32::from(is_after_open)
    }

    /// Returns whether the stored answer is the answer to `input`.
    #[inline]
    pub(crate) fn is_last_input(&self, input: &InputHeader) -> bool {
        self.last_input == *input && self.is_open()
    }

    /// The outcome in the stored answer.
    #[inline]
    pub(crate) fn last_outcome(&self) -> Outcome {
        match self.last_input.kind {
            InputKind::Open => Outcome::SessionOpened,
            _ => Outcome::Executed,
        }
    }

    /// Returns whether `input` is no open, and can never be executed from this state onwards.
    #[inline]
    pub(crate) fn is_superseded(&self, input: &InputHeader) -> bool {
        let last = &self.last_input;
        input.kind != InputKind::Open
            && input.version() <= (last.generation, self.number(), last.sequence)
    }

    /// Returns the hint for `input` if it is an open, but no probe, that names another session.
    #[inline]
    pub(crate) fn create_hint(&self, input: &InputHeader) -> Option<SessionHint> {
        let is_mismatch = input.kind == InputKind::Open
            && input.generation == self.last_input.generation
            && ![self.number(), u32::MAX].contains(&input.session);
        is_mismatch.then(|| SessionHint {
            device: input.device,
            generation: input.generation,
            session: self.number(),
        })
    }

    /// Returns the outcome of executing `input` and the session number that its answer states, or
    /// `None` if it is ignored.
    #[inline]
    pub(crate) fn judge_input(&self, input: &InputHeader) -> Option<(Outcome, u32)> {
        let number = self.number();
        let is_generation_current =
            input.generation == self.last_input.generation && input.generation != FINAL_GENERATION;
        if input.kind != InputKind::Open {
            let is_next = is_generation_current
                && self.is_open()
                && input.session == number
                && input.sequence > self.last_input.sequence;
            is_next.then_some((Outcome::Executed, number))
        } else if !is_generation_current {
            Some((Outcome::KeysRevoked, 0))
        } else if self.is_last_input(input) {
            None
        } else if input.session == number && number < u32::MAX {
            Some((Outcome::SessionOpened, number + 1))
        } else {
            Some((Outcome::SessionMismatch, number))
        }
    }
}

/// Returns whether an input with `outcome` becomes the device's last input.
#[inline]
pub(crate) fn is_state_change(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Executed | Outcome::SessionOpened)
}
