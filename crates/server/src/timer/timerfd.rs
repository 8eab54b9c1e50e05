//! `epoll_wait` rounds its timeout up to a millisecond, which is half of a tick, so a timerfd ends it.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::socket::wait_for_events;

const TIMER_TOKEN: Token = Token(usize::MAX - 1);

/// Reads a clock that counts suspended time.
pub(super) fn read_boot_clock() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::try_from(time).expect("the time since boot is not negative")
}

pub(crate) struct PrecisePoll {
    pub poll: Poll,
    timer: OwnedFd,
    armed_deadline: Instant,
}

impl PrecisePoll {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        poll.registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            TIMER_TOKEN,
            Interest::READABLE,
        )?;
        Ok(Self {
            poll,
            timer,
            armed_deadline: Instant::now(),
        })
    }

    /// Waits for events, until `deadline` at the latest. May return earlier without any.
    pub fn wait_until(&mut self, events: &mut Events, deadline: Instant) -> io::Result<()> {
        let now = Instant::now();
        if deadline <= now {
            return wait_for_events(&mut self.poll, events, Some(Duration::ZERO));
        }
        // A timer that is armed too early costs one spurious return, which is cheaper than
        // rearming it whenever a timeout is postponed.
        if deadline < self.armed_deadline || self.armed_deadline <= now {
            let it_value = Timespec::try_from(deadline - now).map_err(io::Error::other)?;
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value,
            };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
            self.armed_deadline = deadline;
        }
        wait_for_events(&mut self.poll, events, None)
    }
}
