//! The queues from the device threads to the ordering and execution threads.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

/// Passes items from the device threads to a consumer without waking it.
pub(crate) struct Inbox<T> {
    items: Mutex<T>,
    byte_count: AtomicUsize,
    max_byte_count: usize,
}

impl<T: Default> Inbox<T> {
    pub fn new(max_byte_count: usize) -> Self {
        Self {
            items: Mutex::default(),
            byte_count: AtomicUsize::new(0),
            max_byte_count,
        }
    }

    /// Producers stop reading their sockets while this holds.
    pub fn is_full(&self) -> bool {
        self.byte_count.load(Ordering::Relaxed) >= self.max_byte_count
    }

    /// Producers drop unchanged reports while this holds, so that the other inputs keep flowing.
    pub fn is_half_full(&self) -> bool {
        self.byte_count.load(Ordering::Relaxed) >= self.max_byte_count / 2
    }

    /// Lets `append` add the items that take `byte_count` bytes.
    pub fn append_items(&self, byte_count: usize, append: impl FnOnce(&mut T)) {
        let mut queued = self.items.lock();
        append(&mut queued);
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Exchanges the queued items for the empty list `items`, so that both allocations are reused.
    pub fn swap_items(&self, items: &mut T) {
        let mut queued = self.items.lock();
        std::mem::swap(&mut *queued, items);
        self.byte_count.store(0, Ordering::Relaxed);
    }
}
