//! The start-up rule: which ticks a replica may sign, whatever its earlier processes signed.
//!
//! A replica signs at most `MAX_OPEN_TICKS` above the last tick that it knows to be decided. Votes
//! are durable before they are sent. Sets and echoes are not, so it also signs nothing above a durable
//! *horizon*. A disk can be old without any sign of it, so a new process signs nothing until one of these holds:
//!
//! 1. **Rejoin.** Its fresh nonce is in a set that tick `m` includes. No earlier process knew `m` to be
//!    decided, so none signed above `m + MAX_OPEN_TICKS`, and this one participates from there.
//! 2. **Resume.** The cluster is stalled or slow, 4 peers have shown its last statements, and the log covers those.
//!    It then trusts the log: it abstains up to the logged horizon, and votes as the log allows.
//!
//! The log need not cover ticks in which the replica counts as faulty anyway, so a repaired liar can
//! resume if a peer shows it one of its lies.

use crate::evidence::UnloggedTicks;
pub use crate::evidence::{FAULTY_TICKS_AFTER_LIE, RecentStatements};
use crate::tick::Role;
use crate::timing::MAX_OPEN_TICKS;
use crate::{HorizonRecord, Phase};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, BatchId, Claim, REPLICA_COUNT, ReplicaId, ReplicaMask, TickStatement,
};

/// A horizon that only moves is synced after this many ticks, unless a set waits for it.
const HORIZON_STEP_TICKS: u64 = MAX_OPEN_TICKS / 4;

/// What a process collects until it no longer depends on its earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Startup {
    nonce: u64,
    /// The first applied tick that includes `nonce`.
    nonce_tick: Option<u64>,
    logged_record: HorizonRecord,
    /// This replica's own.
    logged_statements: Vec<Arc<TickStatement>>,
    answered_peers: ReplicaMask,
    /// By peer, what it showed, until that counts toward `exposed_tick`.
    unlogged_ticks: [Option<UnloggedTicks>; REPLICA_COUNT],
    /// The peers have statements that the log lacks, up to this tick at most.
    exposed_tick: u64,
    /// A lie makes the replica count as faulty up to this tick.
    faulty_tick: u64,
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
    record: HorizonRecord,
    has_unlogged_change: bool,
    durable_horizon: u64,
    /// A correct replica has applied this tick.
    decided_tick: u64,
    /// The horizon that the log held at the start.
    previous_horizon: u64,
    /// Above this tick no earlier process has signed anything, by the rejoin rule.
    rejoin_tick: Option<u64>,
    is_resumed: bool,
    startup: Option<Startup>,
}

impl Participation {
    /// Starts from the log's last `record`, and this replica's `logged_statements`.
    pub fn new(
        record: HorizonRecord,
        nonce: u64,
        mut logged_statements: Vec<Arc<TickStatement>>,
    ) -> Self {
        logged_statements
            .retain(|held| held.tick.saturating_add(FAULTY_TICKS_AFTER_LIE) > record.base.tick);
        Self {
            record,
            has_unlogged_change: false,
            durable_horizon: record.horizon_tick,
            decided_tick: 0,
            previous_horizon: record.horizon_tick,
            rejoin_tick: None,
            is_resumed: false,
            startup: Some(Startup {
                nonce,
                logged_record: record,
                logged_statements,
                ..Startup::default()
            }),
        }
    }

    /// Returns what the process may sign about `tick`.
    pub fn get_role(&self, tick: u64) -> Role {
        if tick <= self.record.floor_tick.max(self.record.base.tick) || tick > self.get_max_tick() {
            Role::Passive
        } else if tick > self.get_reserved_tick() {
            Role::Participant
        } else if self.is_resumed {
            Role::Abstainer
        } else {
            Role::Passive
        }
    }

    /// Returns the highest tick in which an earlier process may have sent a set or an echo.
    pub(crate) fn get_reserved_tick(&self) -> u64 {
        let rejoin_tick = self.rejoin_tick.unwrap_or(u64::MAX);
        match self.is_resumed {
            true => rejoin_tick.min(self.previous_horizon),
            false => rejoin_tick,
        }
    }

    /// Records that a correct replica has applied `tick`.
    pub fn record_decided_tick(&mut self, tick: u64) {
        self.decided_tick = self.decided_tick.max(tick);
    }

    /// Returns the highest tick that may be open.
    pub(crate) fn get_max_open_tick(&self) -> u64 {
        self.decided_tick.saturating_add(MAX_OPEN_TICKS)
    }

    /// Returns the highest tick that the process may sign.
    pub(crate) fn get_max_tick(&self) -> u64 {
        self.get_max_open_tick().min(self.durable_horizon)
    }

    /// Returns a tick above which no process of this replica has signed, once that is known.
    pub(crate) fn get_max_signed_tick(&self) -> Option<u64> {
        let earlier_tick = match &self.startup {
            _ if self.is_admitted() => self.get_reserved_tick(),
            Some(startup) if startup.has_answer_quorum() && !self.record.is_history_lost => {
                self.previous_horizon
            }
            _ => return None,
        };
        Some((earlier_tick.max(self.record.floor_tick)).max(self.get_max_tick()))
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

    /// Returns whether a lost disk may hold votes of this replica in the ticks after `applied_tick`.
    pub(crate) fn lacks_vote_history(&self, applied_tick: u64) -> bool {
        self.record.is_history_lost || applied_tick < self.record.floor_tick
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

    /// Records what `peer` has `shown`. `is_valid` verifies that this replica signed a statement.
    pub fn record_answer(
        &mut self,
        peer: ReplicaId,
        shown: &RecentStatements,
        is_valid: impl Fn(&TickStatement) -> bool,
    ) {
        let Some(startup) = &mut self.startup else {
            return;
        };
        let logged = &startup.logged_statements;
        let is_unlogged = |statement: &TickStatement| {
            let is_logged = match statement.claim {
                Claim::Votes { .. } => logged.iter().any(|held| **held == *statement),
                _ => statement.tick <= self.previous_horizon,
            };
            !is_logged
                && statement.tick > startup.logged_record.floor_tick.max(self.record.base.tick)
                && statement.tick <= self.rejoin_tick.unwrap_or(u64::MAX)
        };
        startup.unlogged_ticks[peer.index()] = shown.find_unlogged_ticks(is_unlogged, &is_valid);
        if let Some(tick) = shown.find_lie_tick(logged, &is_valid) {
            tracing::warn!(%peer, tick, "an earlier process of this replica contradicted its log");
            startup.faulty_tick = startup.faulty_tick.max(tick + FAULTY_TICKS_AFTER_LIE);
        }
        startup.answered_peers.insert(peer);
    }

    pub(crate) fn has_answered(&self, peer: ReplicaId) -> bool {
        (self.startup.as_ref()).is_none_or(|startup| startup.answered_peers.contains(peer))
    }

    /// Records that `tick` includes the nonce.
    pub fn record_nonce_tick(&mut self, tick: u64) {
        if let Some(startup) = &mut self.startup {
            startup.nonce_tick.get_or_insert(tick);
        }
    }

    /// Rejoins, if a tick includes the nonce. That needs the answers of 4 peers, because this
    /// process's votes will replace those that show an old disk.
    pub fn try_rejoin(&mut self) {
        let startup = self
            .startup
            .as_ref()
            .filter(|held| held.has_answer_quorum());
        if let Some(tick) = startup.and_then(|startup| startup.nonce_tick) {
            self.rejoin_tick = Some(tick + MAX_OPEN_TICKS);
        }
    }

    /// Rejoins above `tick`, above which the caller knows that no earlier process has signed.
    pub(crate) fn rejoin_after(&mut self, tick: u64) {
        self.rejoin_tick = Some(tick);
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
        for unlogged in &mut startup.unlogged_ticks {
            if let Some(ticks) = unlogged.take_if(|ticks| ticks.shown_tick <= plausible_tick) {
                startup.exposed_tick = startup.exposed_tick.max(ticks.max_tick);
            }
        }
        // It is logged at once, although a later answer may still show a lie that explains it.
        let is_lost =
            startup.logged_record.is_history_lost || startup.exposed_tick > startup.faulty_tick;
        let lost_through = self.rejoin_tick.filter(|_| is_lost);
        self.record.is_history_lost = is_lost && lost_through.is_none();
        self.record.floor_tick = (startup.logged_record.floor_tick).max(lost_through.unwrap_or(0));
        if self.record.is_history_lost && !previous.is_history_lost {
            tracing::error!("the log lacks a vote of this replica, so the disk is old");
        }
        self.has_unlogged_change |= self.record != previous;
        let has_answer_quorum = startup.has_answer_quorum();
        // Below its floor it cannot vote, and so must not tell its peers and operators that it does.
        let can_vote = !self.lacks_vote_history(applied_tick);
        self.is_resumed = is_needed && can_vote && has_answer_quorum;
        if self.is_resumed || applied_tick >= self.get_reserved_tick() {
            tracing::info!(applied_tick, is_resumed = self.is_resumed, "voting");
            self.startup = None;
        }
        self.is_resumed
    }

    pub(crate) fn raise_base(&mut self, base: BatchId) {
        if base.tick > self.record.base.tick {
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
    ) -> Option<HorizonRecord> {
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
    pub(crate) fn get_record(&self) -> HorizonRecord {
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
