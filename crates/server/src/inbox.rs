//! The queues from the device threads to the ordering and execution threads.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

/// Passes items from the device threads to a consumer without waking it.
pub(crate) struct Inbox<T> {
    items: Mutex<T>,
    wire_bytes: AtomicUsize,
    max_wire_bytes: usize,
}

impl<T: Default> Inbox<T> {
    pub fn new(max_wire_bytes: usize) -> Self {
        Self {
            items: Mutex::default(),
            wire_bytes: AtomicUsize::new(0),
            max_wire_bytes,
        }
    }

    /// Producers stop reading their sockets while this holds.
    pub fn is_full(&self) -> bool {
        self.wire_bytes.load(Ordering::Relaxed) >= self.max_wire_bytes
    }

    /// Lets `append` add the items that were decoded from `wire_bytes` bytes.
    pub fn append_items(&self, wire_bytes: usize, append: impl FnOnce(&mut T)) {
        let mut queued = self.items.lock();
        append(&mut queued);
        self.wire_bytes.fetch_add(wire_bytes, Ordering::Relaxed);
    }

    /// Exchanges the queued items for the empty list `items`, so that both allocations are reused.
    pub fn swap_items(&self, items: &mut T) {
        let mut queued = self.items.lock();
        std::mem::swap(&mut *queued, items);
        self.wire_bytes.store(0, Ordering::Relaxed);
    }
}
