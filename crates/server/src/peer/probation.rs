//! Ends a penalty early for a peer that has stopped flooding, such as one that was repaired.
//!
//! A penalized peer may hold one connection that looks like a link to it. Its frames are counted
//! and discarded, it is sent only heartbeats, and the ordering logic does not learn of it. A flood
//! therefore costs a handshake and a few reads per attempt. See `journal/repaired-replicas.md`.

use std::io;
use std::time::{Duration, Instant};

use super::SILENCE_TIMEOUT;
use super::link::{Link, SHORT_READ_BYTES};
use super::receiver::ITEM_COST_BYTES;

/// The time from a penalty or a failed probation to the next probation.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(350);
/// A peer is observed for this long, plus the round trip in which it learns of the link.
const BASE_DURATION: Duration = Duration::from_millis(100);
/// About twice the cost of what a starting replica sends during a probation.
const MIN_COST_LIMIT_BYTES: usize = 32 << 10;
/// A peer may also send this multiple of a correct peer's rate, since it may be voting on other links.
const RELATIVE_RATE: f64 = 1.25;

pub(super) struct Probation {
    pub link: Link,
    duration: Duration,
    /// `None` until the peer has sent something.
    end: Option<Instant>,
    remaining_bytes: usize,
}

impl Probation {
    /// `reference_bytes_per_s` is at most the cost of a correct peer's frames.
    pub fn new(link: Link, round_trip: Duration, reference_bytes_per_s: f64) -> Self {
        let duration = BASE_DURATION + round_trip;
        let relative_bytes = RELATIVE_RATE * reference_bytes_per_s * duration.as_secs_f64();
        Self {
            link,
            duration,
            end: None,
            remaining_bytes: MIN_COST_LIMIT_BYTES + relative_bytes as usize,
        }
    }

    /// Discards what has arrived, and returns whether the peer has passed. With `is_waived`, any
    /// sign of life suffices. An error means that the peer has failed.
    pub fn observe_peer(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        is_waived: bool,
    ) -> io::Result<bool> {
        // Only an arrival ends a probation, because a stalled sender may resume its flood.
        let mut has_passed = false;
        while self.link.socket.is_readable {
            let mut cost_bytes = self
                .link
                .read_socket(&mut scratch[..SHORT_READ_BYTES], now)?;
            while self.link.inbound.take_frame()?.is_some() {
                cost_bytes += ITEM_COST_BYTES;
            }
            if cost_bytes > 0 {
                has_passed = now >= *self.end.get_or_insert(now + self.duration) || is_waived;
            }
            self.remaining_bytes = (self.remaining_bytes.checked_sub(cost_bytes))
                .ok_or_else(|| io::Error::other("the peer sends far more than the others"))?;
        }
        if now >= self.link.last_received + SILENCE_TIMEOUT {
            return Err(io::Error::other("the peer is silent"));
        }
        if self.link.is_heartbeat_due(now) {
            self.link.queue_frame(&[]);
        }
        self.link.flush_frames(now)?;
        Ok(has_passed)
    }
}
