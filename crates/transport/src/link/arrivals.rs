//! Counts the frames that arrive, for the peer's congestion control.

use std::time::{Duration, Instant};

use super::frame::Receipt;

pub(super) struct Arrivals {
    receipt: Receipt,
    /// When the frame with the highest offset arrived, and the offset after it.
    newest: (Instant, u64),
    pub received_bytes: u64,
    /// An earlier value of `newest`. What is missing below it after a while is lost, not reordered.
    mark: (Instant, u64),
    bytes_above_mark: u64,
}

impl Arrivals {
    pub fn new(now: Instant) -> Self {
        Self {
            receipt: Receipt::default(),
            newest: (now, 1),
            received_bytes: 0,
            mark: (now, 1),
            bytes_above_mark: 0,
        }
    }

    pub fn record_frame(&mut self, now: Instant, offset: u64, byte_count: u64) {
        self.received_bytes += byte_count;
        if offset >= self.mark.1 {
            self.bytes_above_mark += byte_count;
        }
        if offset > self.receipt.offset {
            (self.receipt.offset, self.newest) = (offset, (now, offset.saturating_add(byte_count)));
        }
    }

    pub fn create_receipt(&mut self, now: Instant, reordering_delay: Duration) -> Receipt {
        if now >= self.mark.0 + reordering_delay {
            self.receipt.settled_bytes = self.mark.1 - 1;
            self.receipt.lost_bytes = (self.receipt.settled_bytes)
                .saturating_sub(self.received_bytes - self.bytes_above_mark);
            (self.mark, self.bytes_above_mark) = (self.newest, 0);
        }
        let delay_us = now.saturating_duration_since(self.newest.0).as_micros();
        self.receipt.delay_us = delay_us.try_into().unwrap_or(u32::MAX);
        self.receipt
    }
}
