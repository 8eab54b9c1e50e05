//! Rule 22: the names of trains and the reasons of restrictions.

use super::position::Position;
use super::register::Registers;
use vumara_authority::{CommandRefusal, RestrictionId, TrainId};

/// Without an initial value, a register is unknown until its first write.
pub(super) struct Texts<'a> {
    pub names: Registers<&'a str>,
    pub reasons: Registers<&'a str>,
    /// Whether an unrecorded dispatcher may write any text at any position.
    pub is_unknown: bool,
}

impl Texts<'_> {
    /// Whether `train` has `name`, or `None` if that is uncertain.
    pub fn has_name(&self, train: TrainId, name: &str, position: Position) -> Option<bool> {
        let candidates = self.names.get_candidates(train.0, position);
        candidates
            .evaluate(|it| it.value == name)
            .filter(|_| !self.is_unknown)
    }

    /// Whether restriction `id` has `reason` if it exists, or `None` if that is uncertain.
    pub fn has_reason(&self, id: RestrictionId, reason: &str, position: Position) -> Option<bool> {
        let candidates = self.reasons.get_candidates(id.0, position);
        candidates
            .evaluate(|it| it.value == reason)
            .filter(|_| !self.is_unknown)
    }

    /// Iterates over the trains that certainly got `name` at some position.
    pub fn iter_named_trains(&self, name: &str) -> impl Iterator<Item = TrainId> {
        let writes = self.names.certain.iter().filter(move |it| it.value == name);
        writes.map(|write| TrainId(write.key))
    }
}

pub(super) fn validate_text(text: &str, max_byte_count: usize) -> Result<(), CommandRefusal> {
    let is_unprintable = |character| {
        matches!(
            u32::from(character),
            0..=0x1f | 0x7f..=0x9f | 0x61c | 0x200e | 0x200f | 0x2028..=0x202e | 0x2066..=0x2069
        )
    };
    if text.len() > max_byte_count {
        Err(CommandRefusal::TextTooLong)
    } else if text.chars().any(is_unprintable) {
        Err(CommandRefusal::UnprintableText)
    } else {
        Ok(())
    }
}
