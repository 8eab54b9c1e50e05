//! The payloads of the pool's open inputs.

use std::num::NonZeroU32;

/// A larger buffer, which only a command needs, is freed with its payload.
const MAX_RETAINED_BYTES: usize = 512;

/// Names a payload until it is removed.
#[derive(Clone, Copy, Debug)]
pub(super) struct PayloadId(NonZeroU32);

/// Reuses the buffer that was freed last, which is still in a cache.
#[derive(Debug, Default)]
pub(super) struct Payloads {
    buffers: Vec<Vec<u8>>,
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
            self.buffers.push(Vec::new());
            PayloadId(number)
        });
        payload.clone_into(&mut self.buffers[id.to_index()]);
        Some(id)
    }

    #[inline]
    pub(super) fn get(&self, id: Option<PayloadId>) -> &[u8] {
        id.map_or(&[], |id| &self.buffers[id.to_index()])
    }

    #[inline]
    pub(super) fn remove(&mut self, id: PayloadId) {
        let buffer = &mut self.buffers[id.to_index()];
        if buffer.capacity() > MAX_RETAINED_BYTES {
            *buffer = Vec::new();
        }
        self.free_ids.push(id);
    }
}
