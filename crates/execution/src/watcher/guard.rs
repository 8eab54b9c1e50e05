//! Confines a panic of the watcher.
//!
//! All replicas run the same watcher on the same batches, so a panic that stopped execution would
//! stop all of them, again at every replay. Without a watcher, trains only wait for their period.

use super::Watcher;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The batches between two attempts to build a watcher, each of which takes linear time.
const RETRY_HEIGHT_COUNT: u64 = 256;

#[derive(Default)]
pub(crate) struct WatcherGuard {
    watcher: Option<Watcher>,
    /// The lowest height at which another watcher may be built.
    retry_height: u64,
    has_failed: bool,
}

impl WatcherGuard {
    #[inline]
    pub(crate) fn is_running(&self) -> bool {
        self.watcher.is_some()
    }

    /// Runs `call` if there is a watcher, and discards that if it panics.
    #[inline]
    pub(crate) fn call_watcher(&mut self, call: impl FnOnce(&mut Watcher)) {
        if let Some(watcher) = &mut self.watcher
            && catch_unwind(AssertUnwindSafe(|| call(watcher))).is_err()
        {
            (self.watcher, self.has_failed) = (None, true);
        }
    }

    /// Builds a watcher after the batch at `height`, unless one runs or the last attempt is recent.
    /// After a failure it notifies every train, since it has missed events.
    pub(crate) fn start_watcher(&mut self, height: u64, create_watcher: impl FnOnce() -> Watcher) {
        if self.is_running() || height < self.retry_height {
            return;
        }
        self.retry_height = height + RETRY_HEIGHT_COUNT;
        self.watcher = catch_unwind(AssertUnwindSafe(create_watcher)).ok();
        if std::mem::replace(&mut self.has_failed, self.watcher.is_none()) {
            self.call_watcher(Watcher::outdate_all_trains);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_watcher() -> Watcher {
        let mut watcher = Watcher::default();
        watcher.watches.trains.resize_with(3, Default::default);
        watcher
    }

    fn count_outdated_trains(guard: &mut WatcherGuard) -> Option<usize> {
        let mut count = None;
        guard.call_watcher(|watcher| count = Some(watcher.watches.outdated_trains.len()));
        count
    }

    #[test]
    fn a_watcher_that_panics_is_rebuilt_later_and_then_notifies_every_train() {
        let mut guard = WatcherGuard::default();
        guard.start_watcher(1, create_watcher);
        assert_eq!(count_outdated_trains(&mut guard), Some(0));
        guard.call_watcher(|_| panic!("seeded defect"));
        guard.start_watcher(RETRY_HEIGHT_COUNT, create_watcher);
        assert_eq!(count_outdated_trains(&mut guard), None);
        guard.start_watcher(RETRY_HEIGHT_COUNT + 1, create_watcher);
        assert_eq!(count_outdated_trains(&mut guard), Some(3));
    }
}
