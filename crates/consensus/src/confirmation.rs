//! Keeps the statements of successive liars from deciding a tick.
//!
//! A statement carries no date, so a replica that is cut off can collect those of any number of liars.
//! A liar about tick `t` counts as faulty until `VOTE_LIFETIME` after tick `t + WINDOW_TICKS` is decided.
//! **A replica applies `t` only if 5 replicas state, within one `VOTE_LIFETIME`, that they have not
//! signed `t + WINDOW_TICKS`, or that they have applied `t` with the same sets.** Three of the
//! second kind also suffice.
//!
//! - If `t + WINDOW_TICKS` was undecided, every liar about `t` still counts. They are at most 2, so
//!   the rules of [`crate::agreement`] hold.
//! - Otherwise 5 replicas have signed it. One of them is correct and among these 5, and has applied `t`
//!   with the same sets.
//!
//! A replica signs `t + WINDOW_TICKS` only after it has applied `t`, or 5 replicas have synced it. So
//! 5 correct replicas can always make one of the two statements, or let each other skip `t`.
//!
//! The first kind is in every heartbeat, so only a replica that is about 100 ticks behind waits,
//! for a round trip per 32 ticks. A starting replica makes it once 4 peers have shown its
//! statements, and makes none while it lacks its vote history. It needs neither for the ticks that its
//! log shows as applied, so it applies those while its links open.

use crate::Micros;
use crate::live_votes::{LiveVotes, VoteId};
use crate::message::Heartbeat;
use crate::timing::{MAX_OPEN_TICKS, VOTE_LIFETIME, WINDOW_TICKS};
use vumara_protocol::{AGREEMENT_QUORUM, MATCH_QUORUM, ReplicaId, ReplicaMask};

/// The most decisions in one heartbeat. A cluster decides fewer ticks in a round trip.
pub(crate) const MAX_DECISION_COUNT: usize = MAX_OPEN_TICKS as usize;

/// What a heartbeat states about the ticks that its recipient has yet to apply.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickReport {
    /// No process of the sender has signed a higher tick. `None` while it cannot tell.
    pub(crate) max_signed_tick: Option<u64>,
    /// See [`Heartbeat::decisions`].
    pub(crate) decisions: Option<(u64, Vec<VoteId>)>,
}

impl TickReport {
    pub(crate) fn take_from(heartbeat: &mut Heartbeat) -> Self {
        let lead = Some(heartbeat.signed_tick_lead).filter(|lead| *lead < u16::MAX);
        Self {
            max_signed_tick: lead.map(|lead| heartbeat.applied_tick.saturating_add(lead.into())),
            decisions: heartbeat.decisions.take().map(|decisions| *decisions),
        }
    }

    /// Returns `heartbeat`, whose `applied_tick` is set, with this report.
    pub(crate) fn attach_to(self, heartbeat: Heartbeat) -> Heartbeat {
        let lead = (self.max_signed_tick).map(|tick| tick.saturating_sub(heartbeat.applied_tick));
        Heartbeat {
            signed_tick_lead: lead
                .and_then(|lead| lead.try_into().ok())
                .unwrap_or(u16::MAX),
            decisions: self.decisions.map(Box::new),
            ..heartbeat
        }
    }

    fn get_decision_id(&self, tick: u64) -> Option<&VoteId> {
        let (first_tick, ids) = self.decisions.as_ref()?;
        ids.get(usize::try_from(tick.checked_sub(*first_tick)?).ok()?)
    }
}

fn is_within_window(max_signed_tick: Option<u64>, tick: u64) -> bool {
    max_signed_tick.is_some_and(|max_tick| max_tick < tick + WINDOW_TICKS)
}

#[derive(Debug, Default)]
pub(crate) struct Confirmations {
    reports: LiveVotes<TickReport>,
    /// An earlier process has applied the ticks up to this one, and logged their decisions.
    pub(crate) logged_tick: u64,
    /// The last tick that was decided and had to wait.
    pub(crate) unconfirmed_tick: u64,
    /// Until then, the heartbeats of this replica ask for decisions.
    awaited_until: Micros,
    /// The last applied tick before the newest skipped ones, and the last of those.
    skipped_ticks: (u64, u64),
}

impl Confirmations {
    /// Records that the ticks after `applied_tick`, through `target_tick`, are skipped.
    pub(crate) fn record_skip(&mut self, applied_tick: u64, base_tick: u64, target_tick: u64) {
        self.skipped_ticks = (self.get_provable_tick(applied_tick, base_tick), target_tick);
    }

    /// Returns the tick through which a peer can get this replica's decisions, or skip to `base_tick`.
    /// A checkpoint with only 3 votes is no help to it, because 2 of them may fall silent.
    pub(crate) fn get_provable_tick(&self, applied_tick: u64, base_tick: u64) -> u64 {
        match base_tick < self.skipped_ticks.1 {
            true => base_tick.max(self.skipped_ticks.0),
            false => applied_tick,
        }
    }

    pub(crate) fn record_report(
        &mut self,
        peer: ReplicaId,
        expires_at: Micros,
        report: TickReport,
    ) {
        self.reports.record_vote(peer, expires_at, report);
    }

    /// Returns whether every liar about `tick` or a later one still counts as faulty, so that they are at most 2.
    pub(crate) fn is_recent(&self, now: Micros, tick: u64, max_signed_tick: Option<u64>) -> bool {
        let own_count = usize::from(is_within_window(max_signed_tick, tick));
        own_count + self.find_recent_peers(now, tick).len() >= AGREEMENT_QUORUM
    }

    fn find_recent_peers(&self, now: Micros, tick: u64) -> ReplicaMask {
        (self.reports).find_signers(now, |report| is_within_window(report.max_signed_tick, tick))
    }

    /// Returns whether the decided `tick` may be applied, and otherwise asks the peers for their decisions.
    /// `max_signed_tick` is this replica's own.
    pub(crate) fn confirm_decision(
        &mut self,
        now: Micros,
        tick: u64,
        max_signed_tick: Option<u64>,
        compute_decision_id: impl FnOnce() -> Option<VoteId>,
    ) -> bool {
        if tick <= self.logged_tick || self.is_recent(now, tick, max_signed_tick) {
            return true;
        }
        self.awaited_until = now + VOTE_LIFETIME;
        let Some(id) = compute_decision_id() else {
            return false;
        };
        let equal_peers =
            (self.reports).find_signers(now, |report| report.get_decision_id(tick) == Some(&id));
        let own_count = usize::from(is_within_window(max_signed_tick, tick));
        let recent_peers = self.find_recent_peers(now, tick);
        let is_confirmed = equal_peers.len() >= MATCH_QUORUM
            || own_count + recent_peers.union(equal_peers).len() >= AGREEMENT_QUORUM;
        if !is_confirmed {
            self.unconfirmed_tick = tick;
        }
        is_confirmed
    }

    pub(crate) fn awaits_decisions(&self, now: Micros) -> bool {
        now < self.awaited_until
    }
}
