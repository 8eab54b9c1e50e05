//! Serials (rule 24).

use crate::BitsetAuthority;
use vumara_authority::{CommandHeader, Creation, DispatcherSession, Serial};

/// The number of words in the bitset of the 65,536 lifted buckets.
pub(crate) const BUCKET_WORD_COUNT: usize = 1024;

/// The index of the word of the bucket of `id`, and the bucket's mask in that word.
fn locate_bucket(id: u32) -> (usize, u64) {
    (id as usize / 64 % BUCKET_WORD_COUNT, 1 << (id % 64))
}

/// Whether a command with `header` and `serial` applies to the object with `creation`.
pub(crate) fn matches_creation(
    header: &CommandHeader,
    serial: Option<Serial>,
    creation: &Creation,
) -> bool {
    if let Some(serial) = serial {
        return serial == creation.serial;
    }
    let has_margin = header.wait_s > 2 * u8::from(!creation.is_reused);
    let margin_ms = u64::from(has_margin) * 1_000 * (u64::from(header.wait_s) + 2);
    creation.session == Some(header.session)
        || creation.time_ms.saturating_add(margin_ms) < header.timestamp_ms
}

impl BitsetAuthority {
    pub(crate) fn issue_serial(&mut self) -> Serial {
        let serial = self.next_serial;
        self.next_serial.number = serial.number.saturating_add(1);
        serial
    }

    pub(crate) fn issue_creation(
        &mut self,
        session: Option<DispatcherSession>,
        is_reused: bool,
    ) -> Creation {
        Creation {
            serial: self.issue_serial(),
            time_ms: self.time_ms,
            session,
            is_reused,
        }
    }

    pub(crate) fn add_lifted_bucket(&mut self, id: u32) {
        let (index, mask) = locate_bucket(id);
        self.lifted_buckets[index] |= mask;
    }

    pub(crate) fn has_lifted_bucket(&self, id: u32) -> bool {
        let (index, mask) = locate_bucket(id);
        self.lifted_buckets[index] & mask != 0
    }
}
