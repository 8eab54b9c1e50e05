//! Systems without a timerfd poll with kqueue, whose timeout is precise.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll};

use crate::socket::wait_for_events;

/// Reads a clock that counts suspended time. On macOS, `CLOCK_MONOTONIC` does.
pub(super) fn read_boot_clock() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Duration::try_from(time).expect("the time since boot is not negative")
}

pub(crate) struct PrecisePoll {
    pub poll: Poll,
}

impl PrecisePoll {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: Poll::new()? })
    }

    /// Waits for events, until `deadline` at the latest.
    pub fn wait_until(&mut self, events: &mut Events, deadline: Instant) -> io::Result<()> {
        wait_for_events(
            &mut self.poll,
            events,
            Some(deadline.saturating_duration_since(Instant::now())),
        )
    }
}
