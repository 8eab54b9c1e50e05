//! The start-up rule: which ticks a replica may sign, whatever its earlier processes signed.
//!
//! Votes are durable before they are sent. Sets and echoes are not, so a replica first makes a
//! *horizon* durable, at most `WINDOW_TICKS` above its applied tick, and signs nothing above it.
//! A disk can be old without any sign of it, so a new process signs nothing until one of these holds:
//!
//! 1. **Rejoin.** Its fresh nonce is in a set that tick `m` includes. No earlier process had applied
//!    `m`, so none signed above `m + WINDOW_TICKS`, and this one participates from there.
//! 2. **Resume.** The cluster is stalled, 4 peers have shown its last statements, and the log covers those.
//!    It then trusts the log: it abstains up to the logged horizon, and votes as the log allows.

use crate::tick::Role;
use crate::timing::WINDOW_TICKS;
use crate::{Phase, Reservation};
use std::collections::BTreeSet;
use vumara_protocol::{
    AGREEMENT_QUORUM, BatchId, Claim, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature,
    TickStatement,
};

/// A horizon that only moves is synced after this many ticks, unless a set waits for it.
const HORIZON_STEP_TICKS: u64 = WINDOW_TICKS / 8;

/// What a process collects until it no longer depends on its earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Startup {
    nonce: u64,
    /// The signatures of the votes in the log.
    logged_votes: BTreeSet<[u8; 64]>,
    answered_peers: ReplicaMask,
    /// By peer, the tick of a vote that it showed and the log lacks.
    unlogged_ticks: [Option<u64>; REPLICA_COUNT],
}

impl Startup {
    /// An unlogged statement far ahead is from a faulty predecessor, or shows a much older disk.
    /// Only catching up tells which, so until then its answer does not count.
    fn has_answer_quorum(&self) -> bool {
        let is_settled = |peer: &ReplicaId| self.unlogged_ticks[peer.index()].is_none();
        self.answered_peers.iter().filter(is_settled).count() >= AGREEMENT_QUORUM - 1
    }
}

/// One process's progress under the start-up rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participation {
    /// As last appended to the log, or about to be.
    record: Reservation,
    has_unlogged_change: bool,
    durable_horizon: u64,
    /// The horizon that the log held at the start.
    previous_horizon: u64,
    /// Above this tick no earlier process has signed anything, by the rejoin rule.
    rejoin_tick: Option<u64>,
    is_resumed: bool,
    startup: Option<Startup>,
}

impl Participation {
    /// Starts from the log's last `record`, and the signatures of its own statements.
    pub fn new(record: Reservation, nonce: u64, logged_votes: &[Signature]) -> Self {
        Self {
            record,
            has_unlogged_change: false,
            durable_horizon: record.horizon_tick,
            previous_horizon: record.horizon_tick,
            rejoin_tick: None,
            is_resumed: false,
            startup: Some(Startup {
                nonce,
                logged_votes: logged_votes.iter().map(|signature| signature.0).collect(),
                ..Startup::default()
            }),
        }
    }

    /// Returns what the process may sign about `tick`.
    pub fn get_role(&self, tick: u64) -> Role {
        if tick <= self.record.floor_tick.max(self.record.base.view) || tick > self.durable_horizon
        {
            Role::Observer
        } else if tick > self.get_reserved_tick() {
            Role::Participant
        } else if self.is_resumed {
            Role::Abstainer
        } else {
            Role::Observer
        }
    }

    /// Returns the highest tick in which an earlier process may have sent a set or an echo.
    pub(crate) fn get_reserved_tick(&self) -> u64 {
        match (self.is_resumed, self.rejoin_tick) {
            (true, _) => self.previous_horizon,
            (false, rejoin_tick) => {
                rejoin_tick.map_or(u64::MAX, |tick| tick.max(self.previous_horizon))
            }
        }
    }

    pub(crate) fn get_phase(&self) -> Phase {
        match self.startup {
            None => Phase::Voting,
            Some(_) if self.record.is_history_lost => Phase::HistoryLost,
            Some(_) => Phase::Starting,
        }
    }

    /// Returns whether the replica has rejoined or resumed, and so has caught up.
    pub(crate) fn is_admitted(&self) -> bool {
        self.is_resumed || self.rejoin_tick.is_some()
    }

    pub(crate) fn get_nonce(&self) -> Option<u64> {
        self.startup.as_ref().map(|startup| startup.nonce)
    }

    pub(crate) fn get_base(&self) -> BatchId {
        self.record.base
    }

    pub(crate) fn get_durable_horizon(&self) -> u64 {
        self.durable_horizon
    }

    /// Returns whether `statement`, if it is this replica's, would show that the log is old.
    pub fn is_unlogged(&self, statement: &TickStatement) -> bool {
        let is_logged = match (&statement.claim, &self.startup) {
            (_, None) => true,
            (Claim::Votes { .. }, Some(startup)) => {
                startup.logged_votes.contains(&statement.signature.0)
            }
            _ => statement.tick <= self.previous_horizon,
        };
        !is_logged
            && statement.tick > self.record.floor_tick.max(self.record.base.view)
            && statement.tick <= self.rejoin_tick.unwrap_or(u64::MAX)
    }

    /// Records the answer of `peer`, with the tick of a valid vote that [`Self::is_unlogged`].
    pub fn record_answer(&mut self, peer: ReplicaId, unlogged_tick: Option<u64>) {
        if let Some(startup) = &mut self.startup {
            startup.answered_peers.insert(peer);
            startup.unlogged_ticks[peer.index()] = unlogged_tick;
        }
    }

    pub(crate) fn has_answered(&self, peer: ReplicaId) -> bool {
        (self.startup.as_ref()).is_none_or(|startup| startup.answered_peers.contains(peer))
    }

    /// Records that `tick` includes the nonce. It counts once 4 peers have answered, because this
    /// process's votes will replace those that show an old disk.
    pub fn rejoin_after(&mut self, tick: u64) {
        if self
            .startup
            .as_ref()
            .is_some_and(Startup::has_answer_quorum)
        {
            self.rejoin_tick.get_or_insert(tick + WINDOW_TICKS);
        }
    }

    /// Applies the start-up rule, and returns whether the replica has just resumed. A statement
    /// above `plausible_tick` is not yet taken as evidence of an old disk.
    pub fn advance_startup(
        &mut self,
        applied_tick: u64,
        plausible_tick: u64,
        is_needed: bool,
    ) -> bool {
        let Some(startup) = &mut self.startup else {
            return false;
        };
        let previous = self.record;
        for unlogged_tick in &mut startup.unlogged_ticks {
            if let Some(tick) = unlogged_tick.take_if(|tick| *tick <= plausible_tick) {
                tracing::error!(
                    tick,
                    "the log lacks a vote of this replica, so the disk is old"
                );
                self.record.is_history_lost = true;
            }
        }
        if let Some(rejoin_tick) = self.rejoin_tick.filter(|_| self.record.is_history_lost) {
            self.record.is_history_lost = false;
            self.record.floor_tick = self.record.floor_tick.max(rejoin_tick);
        }
        self.has_unlogged_change |= self.record != previous;
        // Below its floor it cannot vote, and so must not tell its peers and operators that it does.
        let can_vote = !self.record.is_history_lost && applied_tick >= self.record.floor_tick;
        self.is_resumed = is_needed && can_vote && startup.has_answer_quorum();
        if self.is_resumed || applied_tick >= self.get_reserved_tick() {
            tracing::info!(applied_tick, is_resumed = self.is_resumed, "voting");
            self.startup = None;
        }
        self.is_resumed
    }

    pub(crate) fn raise_base(&mut self, base: BatchId) {
        if base.view > self.record.base.view {
            self.record.base = base;
        }
    }

    /// Returns the record to make durable, with its horizon raised to `limit`, if that is due. It
    /// is free if `has_sync`, and urgent if `expected_tick` is above the horizon.
    pub fn take_record(
        &mut self,
        limit: u64,
        expected_tick: u64,
        has_sync: bool,
    ) -> Option<Reservation> {
        let horizon = self.record.horizon_tick;
        let raises = self.is_admitted()
            && limit > horizon
            && (has_sync || expected_tick > horizon || limit >= horizon + HORIZON_STEP_TICKS);
        if raises {
            self.record.horizon_tick = limit;
        }
        (std::mem::take(&mut self.has_unlogged_change) || raises).then_some(self.record)
    }

    /// Returns the current record, which must outlive a pruning.
    pub(crate) fn get_record(&self) -> Reservation {
        self.record
    }

    /// Records that a record with `horizon` is synced.
    pub fn record_durable_horizon(&mut self, horizon: u64) {
        assert!(
            horizon >= self.durable_horizon,
            "horizon={horizon} was lowered"
        );
        self.durable_horizon = horizon;
    }
}

#[cfg(test)]
mod tests;
