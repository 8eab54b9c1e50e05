//! The timing rules for slow disks. They change only when a set or a vote is sent, never which
//! votes are allowed. `journal/slow-disks.md` has the gain of each.

use super::Node;
use crate::{MILLISECOND, Micros};
use vumara_protocol::{MAX_FAULTY_COUNT, ReplicaId};

const AVERAGE_WEIGHT: Micros = 32;
/// Up to this average, a sync of its own is faster than waiting for the next proposal.
const FAST_SYNC_DURATION: Micros = 8 * MILLISECOND;
const DELAY_PER_SYNC_DURATION: Micros = 5;
const MAX_FINALIZE_DELAY: Micros = 100 * MILLISECOND;

/// With the network's delays, views then stay below about 15 syncs a second. A disk that is limited
/// to that rate serves them at once, instead of queueing each.
const PACED_VIEW_INTERVAL: Micros = 50 * MILLISECOND;
/// Long enough for a paced view whose leader stalls.
const PACED_FINALIZE_DELAY: Micros = 200 * MILLISECOND;
/// A sync behind a journal commit takes up to 300 ms at 50 operations a second.
const STALL_SILENCE_LIMIT: Micros = 350 * MILLISECOND;
/// A leader that was not heard for this long may be in a sync.
const MIN_LEADER_SILENCE: Micros = 30 * MILLISECOND;
const LEADER_STALL_ALLOWANCE: Micros = 200 * MILLISECOND;
const VOTER_STALL_ALLOWANCE: Micros = 400 * MILLISECOND;

/// A finalize vote waits briefly to share a sync with the next view's vote, which halves the syncs
/// per view.
#[derive(Debug, Default)]
pub(super) struct FinalizeDelay {
    average_sync_duration: Micros,
    /// Until when the finalize vote for the highest notarized batch may wait.
    deadline: Option<Micros>,
}

impl Node {
    /// Tells the node that a sync of its log, which ended at `now`, took `duration`.
    pub fn record_sync(&mut self, now: Micros, duration: Micros) {
        let average = &mut self.finalize_delay.average_sync_duration;
        *average = (*average * (AVERAGE_WEIGHT - 1) + duration) / AVERAGE_WEIGHT;
        self.stalls.record_sync(now, duration);
    }

    fn is_pacing_views(&self, now: Micros) -> bool {
        self.stalls.is_own_disk_stalling(now) && self.stalls.is_quorum_stalling(now)
    }

    /// The shortest time from a proposal to the next set that the disks allow.
    pub(super) fn compute_disk_view_interval(&self, now: Micros) -> Micros {
        if self.is_pacing_views(now) {
            PACED_VIEW_INTERVAL
        } else {
            0
        }
    }

    /// The shortest silence that is no stall of a disk.
    pub(super) fn compute_disk_silence_limit(&self, now: Micros) -> Micros {
        if self.stalls.is_quorum_stalling(now) {
            STALL_SILENCE_LIMIT
        } else {
            0
        }
    }

    /// What stalling disks add to the current view's timeout.
    ///
    /// A replica that has voted notarize waits for the other voters' syncs. A faulty leader gains
    /// nothing from that: unless 4 correct replicas have its proposal, 2 vote nullify in time,
    /// and different proposals convict it. Without a proposal, the replica waits for a leader that
    /// seems to be in a sync. A faulty leader can imitate that, so it applies only until the first
    /// timeout after a finalization.
    pub(super) fn compute_stall_allowance(&self, now: Micros) -> Micros {
        let view = self.round.view;
        let leader = ReplicaId::leader_of(view);
        if !self.stalls.is_quorum_stalling(now)
            || self.suspicion.get_conviction(leader).is_some()
            || self.votes.count_nullify_votes(view) >= MAX_FAULTY_COUNT
        {
            return 0;
        }
        if self.round.proposal.is_some() {
            return VOTER_STALL_ALLOWANCE;
        }
        let is_in_sync =
            (self.peers[leader].heard_at).is_some_and(|time| now > time + MIN_LEADER_SILENCE);
        if is_in_sync && !self.silent.contains(leader) && !self.pacemaker.has_timed_out() {
            LEADER_STALL_ALLOWANCE
        } else {
            0
        }
    }

    /// Must precede storing a notarization: only the highest notarized batch can get a finalize
    /// vote, so one that is still waiting would be lost.
    pub(super) fn restart_finalize_delay(&mut self, now: Micros) {
        if self.finalize_delay.deadline.is_some() {
            self.vote_finalize();
        }
        let average = self.finalize_delay.average_sync_duration;
        let delay = if self.is_pacing_views(now) {
            Some(PACED_FINALIZE_DELAY)
        } else {
            (average > FAST_SYNC_DURATION)
                .then(|| (average * DELAY_PER_SYNC_DURATION).min(MAX_FINALIZE_DELAY))
        };
        self.finalize_delay.deadline = delay.map(|delay| now + delay);
    }

    pub(super) fn is_finalize_due(&mut self, now: Micros) -> bool {
        let is_due = self.outbox.needs_sync()
            || (self.finalize_delay.deadline).is_none_or(|time| self.is_due(now, time));
        if is_due {
            self.finalize_delay.deadline = None;
        }
        is_due
    }
}
