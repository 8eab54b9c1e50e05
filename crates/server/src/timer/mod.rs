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

/// Finds the time that the monotonic clock omits while the machine is suspended.
pub(crate) struct SuspensionDetector {
    start: Instant,
    /// The boot clock at `start`, plus the suspensions that have been returned.
    boot_offset: Duration,
}

impl SuspensionDetector {
    /// A smaller difference between the clocks is kept until it adds up to this.
    const MIN_SUSPENSION: Duration = Duration::from_millis(100);

    pub fn start() -> Self {
        Self {
            start: Instant::now(),
            boot_offset: poll::read_boot_clock(),
        }
    }

    /// Returns for how long the machine was suspended since the last call.
    pub fn take_suspension(&mut self) -> Option<Duration> {
        // The boot clock is read first, so that a preemption between the readings is no suspension.
        self.compare_clocks(poll::read_boot_clock(), self.start.elapsed())
    }

    fn compare_clocks(&mut self, boot_time: Duration, elapsed: Duration) -> Option<Duration> {
        let duration = boot_time.saturating_sub(self.boot_offset + elapsed);
        (duration >= Self::MIN_SUSPENSION).then(|| {
            self.boot_offset += duration;
            duration
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_suspension_is_returned_once() {
        let mut detector = SuspensionDetector::start();
        assert_eq!(detector.take_suspension(), None);
        let start = detector.boot_offset;
        for (boot_s, elapsed_s, expected_s) in [(1, 5, None), (86, 6, Some(80)), (87, 7, None)] {
            let [boot_time, elapsed] = [boot_s, elapsed_s].map(Duration::from_secs);
            let suspension = detector.compare_clocks(start + boot_time, elapsed);
            assert_eq!(suspension, expected_s.map(Duration::from_secs));
        }
    }
}
