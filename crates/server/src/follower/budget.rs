//! Shares `serving_bytes_per_s` among the observers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard};

/// Each request is charged at least this much, which limits all followers to about 1,000 a second
/// at the default rate.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// Absorbs the timer's granularity of 1 ms.
const TIMER_SLACK: Duration = Duration::from_millis(5);

/// Nothing is charged before the budget is refilled, and each observer has one request in the shared
/// queue. So a request waits for at most one response to each other observer.
pub(crate) struct ServingBudget {
    bytes_per_s: u64,
    /// The time at which the budget that the responses so far have spent is refilled.
    refilled_at: Mutex<Instant>,
    shared_queue: Queue<()>,
    observer_queues: Mutex<BTreeMap<u16, Arc<Queue<()>>>>,
}

/// The permission to serve one request.
pub(super) struct Turn<'a> {
    budget: &'a ServingBudget,
    _observer_guard: OwnedMutexGuard<()>,
}

impl ServingBudget {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s,
            refilled_at: Mutex::new(Instant::now()),
            shared_queue: Queue::default(),
            observer_queues: Mutex::default(),
        }
    }

    pub(super) async fn wait_for_turn(&self, observer: u16) -> Turn<'_> {
        let observer_queue = Arc::clone(self.observer_queues.lock().entry(observer).or_default());
        let observer_guard = observer_queue.lock_owned().await;
        let _shared_guard = self.shared_queue.lock().await;
        while let refilled_at = { *self.refilled_at.lock() }
            && refilled_at > Instant::now() + TIMER_SLACK
        {
            tokio::time::sleep_until(refilled_at.into()).await;
        }
        self.charge_bytes(MIN_CHARGED_BYTES);
        Turn {
            budget: self,
            _observer_guard: observer_guard,
        }
    }

    fn charge_bytes(&self, byte_count: usize) {
        let cost = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s as f64);
        let mut refilled_at = self.refilled_at.lock();
        *refilled_at = (*refilled_at).max(Instant::now()) + cost;
    }
}

impl Turn<'_> {
    pub fn charge_response(self, byte_count: usize) {
        (self.budget).charge_bytes(byte_count.saturating_sub(MIN_CHARGED_BYTES));
    }
}
