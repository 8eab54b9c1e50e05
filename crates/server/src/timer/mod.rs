//! Clocks, and a poller whose deadlines have microsecond precision.

#[cfg_attr(target_os = "linux", path = "timerfd.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod poll;

use std::time::{Duration, Instant, SystemTime};

use mio::Token;

use vumara_consensus::Micros;

pub(crate) use self::poll::PrecisePoll;

/// The token of each thread's [`mio::Waker`].
pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX - 2);

/// The replica's only source of Unix time, with [`crate::Hooks::adjust_wall_clock`].
pub(crate) struct WallClock(pub Option<Box<dyn Fn(u64) -> u64 + Send>>);

impl WallClock {
    /// A system clock before 1970 reads as 0.
    pub fn read_ms(&self) -> u64 {
        let time_ms =
            (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |elapsed| elapsed.as_millis() as u64);
        self.0.as_ref().map_or(time_ms, |adjust| adjust(time_ms))
    }
}

/// Converts between instants and the microsecond readings of the sans-I/O logic.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn to_micros(self, instant: Instant) -> Micros {
        instant.saturating_duration_since(self.0).as_micros() as Micros
    }

    pub fn read_micros(self) -> Micros {
        self.to_micros(Instant::now())
    }

    /// Returns the earlier of `deadline` and the time `reading`.
    pub fn limit_deadline(self, deadline: Instant, reading: Micros) -> Instant {
        if reading < self.to_micros(deadline) {
            self.0 + Duration::from_micros(reading)
        } else {
            deadline
        }
    }
}
