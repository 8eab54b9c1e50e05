//! The payloads of the pool's open inputs.

use smallvec::SmallVec;
use std::num::NonZeroU32;
use vumara_protocol::prefetch::prefetch_item;

/// A typical request fits, and its buffer then takes two cache lines and no allocation.
const INLINE_BYTES: usize = 120;
/// How many insertions ahead a free buffer is prefetched.
const INSERTION_PREFETCH_DISTANCE: usize = 4;

/// Names a payload until it is removed.
#[derive(Clone, Copy, Debug)]
pub(super) struct PayloadId(NonZeroU32);

/// Reuses the buffer that was freed last, which is the likeliest to be in a cache.
#[derive(Debug, Default)]
pub(super) struct Payloads {
    buffers: Vec<SmallVec<[u8; INLINE_BYTES]>>,
    free_ids: Vec<PayloadId>,
}

impl PayloadId {
    fn to_index(self) -> usize {
        self.0.get() as usize - 1
    }
}

impl Payloads {
    /// Stores `payload`, unless it is empty.
    #[inline]
    pub(super) fn insert(&mut self, payload: &[u8]) -> Option<PayloadId> {
        payload.first()?;
        let id = self.free_ids.pop().unwrap_or_else(|| {
            let number = NonZeroU32::MIN.saturating_add(self.buffers.len() as u32);
            self.buffers.push(SmallVec::new());
            PayloadId(number)
        });
        self.buffers[id.to_index()] = SmallVec::new();
        self.buffers[id.to_index()].extend_from_slice(payload);
        self.prefetch_payload(
            self.free_ids
                .iter()
                .nth_back(INSERTION_PREFETCH_DISTANCE)
                .copied(),
        );
        Some(id)
    }

    #[inline]
    pub(super) fn prefetch_payload(&self, id: Option<PayloadId>) {
        if let Some(id) = id {
            prefetch_item(&self.buffers, id.to_index());
        }
    }

    #[inline]
    pub(super) fn get(&self, id: Option<PayloadId>) -> &[u8] {
        id.map_or(&[], |id| &self.buffers[id.to_index()])
    }

    /// The buffer is in no cache by now, so it is emptied only when it is reused.
    #[inline]
    pub(super) fn remove(&mut self, id: PayloadId) {
        self.free_ids.push(id);
    }
}
