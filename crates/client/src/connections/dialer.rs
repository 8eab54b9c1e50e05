//! Paces all connection attempts of one client to one replica.
//!
//! The groups without a connection take turns at probing the replica. An attempt that succeeds
//! proves that the replica was reachable at its start, and releases every group that was due then.

use std::collections::BTreeSet;

use crate::timing::{CLOSE_TIMEOUT_US, DIAL_INTERVAL_US, PROBE_INTERVAL_US};
use crate::{GroupId, Micros};

/// The most attempts that start at once. It keeps a burst within the replica's listen backlog.
const MAX_BURST_LENGTH: u64 = 16;

#[derive(Default)]
pub(super) struct Dialer {
    /// The groups without a connection, by the time from which each wants another attempt.
    waiting: BTreeSet<(Micros, GroupId)>,
    /// The latest start of an attempt that succeeded.
    reachable_at_us: Option<Micros>,
    /// When the replica's kernel last accepted an attempt.
    accepted_us: Micros,
    next_probe_us: Micros,
    /// The time up to which released attempts have spent their rate.
    spent_until_us: Micros,
}

impl Dialer {
    /// Moves `group` from the due time in `entry` to `due_us`. `None` means that it does not wait.
    pub(super) fn schedule_group(
        &mut self,
        group: GroupId,
        entry: &mut Option<Micros>,
        due_us: Option<Micros>,
    ) {
        if let Some(previous_us) = std::mem::replace(entry, due_us) {
            self.waiting.remove(&(previous_us, group));
        }
        self.waiting.extend(due_us.map(|due_us| (due_us, group)));
    }

    /// Returns the earliest time at which [`Self::start_attempt`] succeeds.
    pub(super) fn next_deadline(&self) -> Option<Micros> {
        let &(due_us, _) = self.waiting.first()?;
        Some(match Some(due_us) <= self.reachable_at_us {
            true => (self.spent_until_us).saturating_sub(MAX_BURST_LENGTH * DIAL_INTERVAL_US),
            false => due_us.max(self.next_probe_us),
        })
    }

    /// Returns a group that may connect now, and whether the replica is known to be reachable. The
    /// caller reschedules the group.
    pub(super) fn start_attempt(&mut self, now: Micros) -> Option<(GroupId, bool)> {
        self.next_deadline().filter(|&deadline| deadline <= now)?;
        let &(due_us, group) = self.waiting.first()?;
        let is_released = Some(due_us) <= self.reachable_at_us;
        if is_released {
            self.spent_until_us = self.spent_until_us.max(now) + DIAL_INTERVAL_US;
        } else {
            self.next_probe_us = now + PROBE_INTERVAL_US;
        }
        Some((group, is_released))
    }

    /// Releases the groups one round trip before [`Self::record_success`] would. The kernel of a
    /// paused replica accepts connections too, so this applies only after a time without any.
    pub(super) fn record_acceptance(&mut self, now: Micros, started_us: Micros) {
        if now >= std::mem::replace(&mut self.accepted_us, now) + CLOSE_TIMEOUT_US {
            self.reachable_at_us = self.reachable_at_us.max(Some(started_us));
        }
    }

    pub(super) fn record_success(&mut self, now: Micros, started_us: Micros) {
        self.reachable_at_us = self.reachable_at_us.max(Some(started_us));
        self.next_probe_us = self.next_probe_us.min(now);
    }
}
