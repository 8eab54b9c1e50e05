//! Rule 22.

use vumara_authority::{
    CommandRefusal as Refusal, MAX_NAME_BYTE_COUNT, NameRecord, ReasonRecord, RestrictionId,
    TrainId,
};

use super::{Model, refuse_if};

/// The first and last code point of each range that text may not contain.
pub(crate) const UNPRINTABLE_RANGES: [(u32, u32); 6] = [
    (0x0000, 0x001f),
    (0x007f, 0x009f),
    (0x061c, 0x061c),
    (0x200e, 0x200f),
    (0x2028, 0x202e),
    (0x2066, 0x2069),
];

pub(super) fn check_text(text: &str, max_byte_count: usize) -> Result<(), Refusal> {
    refuse_if(text.len() > max_byte_count, Refusal::TextTooLong)?;
    let is_unprintable = |character: char| {
        (UNPRINTABLE_RANGES.iter()).any(|&(first, last)| (first..=last).contains(&character.into()))
    };
    refuse_if(text.contains(is_unprintable), Refusal::UnprintableText)
}

impl Model {
    pub(super) fn check_name(&self, train: TrainId, name: &str) -> Result<(), Refusal> {
        self.find_train(train)?;
        check_text(name, MAX_NAME_BYTE_COUNT)?;
        self.state.names.iter().try_for_each(|record| {
            refuse_if(
                record.train != train && record.name == name,
                Refusal::NameInUse {
                    train: record.train,
                },
            )
        })
    }

    pub(super) fn store_name(&mut self, train: TrainId, name: &str) {
        let names = &mut self.state.names;
        names.retain(|record| record.train != train);
        if !name.is_empty() {
            names.push(NameRecord {
                train,
                name: name.into(),
            });
            names.sort_by_key(|record| record.train);
        }
    }

    pub(super) fn store_reason(&mut self, id: RestrictionId, reason: &str) {
        if !reason.is_empty() {
            self.state.reasons.push(ReasonRecord {
                id,
                reason: reason.into(),
            });
            self.state.reasons.sort_by_key(|record| record.id);
        }
    }
}
