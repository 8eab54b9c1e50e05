//! How long a peer that violated the protocol or flooded its link stays disconnected, unless it
//! passes a [probation](super::probation).

use std::time::{Duration, Instant};

use vumara_consensus::{NodeStatus, Phase};

use super::probation::RETRY_DELAY;

pub(super) const MIN_DURATION: Duration = Duration::from_millis(500);
const MAX_DURATION: Duration = Duration::from_secs(8);
/// A penalty is recent for this long after its end.
const RETENTION_DURATION: Duration = Duration::from_secs(30);
/// A penalty that follows a recent one is this many times as long.
const GROWTH_FACTOR: u32 = 4;
const MAX_STEADY_FINAL_AGE_MS: u64 = 400;
const MAX_STEADY_LAG_BATCHES: u64 = 64;

/// Returns whether the replica is finalizing and is not catching up. Only then does it need no
/// particular peer, and expect similar traffic from all of them.
pub(super) fn is_steady(status: &NodeStatus) -> bool {
    status.phase == Phase::Voting
        && !status.is_transferring
        && status.final_age_ms <= MAX_STEADY_FINAL_AGE_MS
        && status.final_height <= status.executed_height + MAX_STEADY_LAG_BATCHES
}

#[derive(Default)]
pub(super) struct Penalty {
    /// The start and duration of the last penalty.
    last: Option<(Instant, Duration)>,
    /// The earliest time for a probation. `None` once the peer has passed one.
    probation_at: Option<Instant>,
}

impl Penalty {
    pub fn impose(&mut self, now: Instant) {
        let duration = match self.last {
            Some((_, duration)) if self.is_recent(now) => {
                (duration * GROWTH_FACTOR).min(MAX_DURATION)
            }
            _ => MIN_DURATION,
        };
        self.last = Some((now, duration));
        self.delay_probation(now);
    }

    pub fn delay_probation(&mut self, now: Instant) {
        self.probation_at = Some(now + RETRY_DELAY);
    }

    /// Ends the penalty, which stays recent.
    pub fn lift(&mut self) {
        self.probation_at = None;
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        (self.last).is_some_and(|(start, duration)| now < start + duration + RETENTION_DURATION)
    }

    /// Unless `is_steady`, only [`MIN_DURATION`] applies: a quorum may need the peer by then.
    pub fn is_active(&self, now: Instant, is_steady: bool) -> bool {
        self.probation_at.is_some()
            && self.last.is_some_and(|(start, duration)| {
                now < start + if is_steady { duration } else { MIN_DURATION }
            })
    }

    /// Returns whether the peer may have a connection, be it only for a probation.
    pub fn allows_connection(&self, now: Instant, is_steady: bool) -> bool {
        !self.is_active(now, is_steady) || self.probation_at.is_some_and(|time| now >= time)
    }
}
