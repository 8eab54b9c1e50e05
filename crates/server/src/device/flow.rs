//! Passes the values of receipts from the ordering thread to the device threads.

use parking_lot::Mutex;
use vumara_consensus::{FlowStatus, Micros};

/// The newest status, and when it was computed.
#[derive(Default)]
pub(crate) struct FlowBoard(Mutex<(Micros, FlowStatus)>);

impl FlowBoard {
    pub fn publish_status(&self, now: Micros, status: FlowStatus) {
        *self.0.lock() = (now, status);
    }

    /// The delay includes the status's age, so it also grows while the ordering thread is blocked.
    pub fn read_status(&self, now: Micros) -> FlowStatus {
        let (published_at, status) = *self.0.lock();
        FlowStatus {
            delay: status.delay + now.saturating_sub(published_at),
            ..status
        }
    }
}
