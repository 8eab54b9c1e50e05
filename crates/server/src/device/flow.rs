//! Passes the values of receipts, and the time of the next listing, from the ordering thread to the device threads.

use parking_lot::Mutex;
use vumara_consensus::{FlowStatus, Micros};

use super::poll_schedule::Listing;

#[derive(Default)]
pub(crate) struct FlowBoard {
    /// The newest status, and when it was computed.
    status: Mutex<(Micros, FlowStatus)>,
    listing: Mutex<Listing>,
}

impl FlowBoard {
    pub fn publish_status(&self, now: Micros, status: FlowStatus) {
        *self.status.lock() = (now, status);
    }

    pub fn publish_listing(&self, (time, interval): (Micros, Micros)) {
        *self.listing.lock() = Listing { time, interval };
    }

    pub(super) fn read_listing(&self) -> Listing {
        *self.listing.lock()
    }

    /// The delay includes the status's age, so it also grows while the ordering thread is blocked.
    pub fn read_status(&self, now: Micros) -> FlowStatus {
        let (published_at, status) = *self.status.lock();
        FlowStatus {
            delay: status.delay + now.saturating_sub(published_at),
            ..status
        }
    }
}
