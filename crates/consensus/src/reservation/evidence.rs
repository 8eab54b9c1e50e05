//! What a peer shows a starting replica of its earlier statements, and what follows from that.
//!
//! A correct replica logs each vote before it sends it, so an unlogged one is from a newer disk or
//! from a liar. Only a conflict with the log tells them apart: no correct process signs one.

use crate::timing::MAX_OPEN_TICKS;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_protocol::{Claim, TickStatement};

/// A replica counts as faulty for this many ticks after one in which it lied. That covers the
/// sampled votes, and the ticks that it could open above them.
pub const FAULTY_TICKS_AFTER_LIE: u64 = 3 * MAX_OPEN_TICKS;

/// The least distance between sampled votes. No received vote is this far above the last sample.
const SAMPLE_SPACING_TICKS: u64 = 8;
const MAX_SAMPLE_COUNT: usize = (2 * MAX_OPEN_TICKS / SAMPLE_SPACING_TICKS) as usize;

/// Unverified statements that one replica sent as its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentStatements {
    /// The last new vote. A log that holds it also holds the earlier ones.
    pub last_vote: Option<Arc<TickStatement>>,
    /// The echo of the highest tick.
    pub last_echo: Option<Arc<TickStatement>>,
    /// Some earlier votes, in ascending order of ticks. A liar's last vote is often too
    /// recent for its log to contradict it.
    pub sampled_votes: VecDeque<Arc<TickStatement>>,
}

impl RecentStatements {
    /// Records a statement that was not held before.
    pub fn record_statement(&mut self, statement: &Arc<TickStatement>) {
        let is_above = |held: Option<&Arc<TickStatement>>, distance: u64| {
            held.is_none_or(|held| statement.tick >= held.tick.saturating_add(distance))
        };
        match statement.claim {
            Claim::Votes { .. } => {
                self.last_vote = Some(statement.clone());
                if is_above(self.sampled_votes.back(), SAMPLE_SPACING_TICKS) {
                    if self.sampled_votes.len() == MAX_SAMPLE_COUNT {
                        self.sampled_votes.pop_front();
                    }
                    self.sampled_votes.push_back(statement.clone());
                }
            }
            Claim::Echo(_) if is_above(self.last_echo.as_ref(), 0) => {
                self.last_echo = Some(statement.clone())
            }
            _ => {}
        }
    }

    fn iter_last(&self) -> impl Iterator<Item = &TickStatement> + Clone {
        (self.last_vote.iter().chain(&self.last_echo)).map(|statement| &**statement)
    }

    fn iter_all(&self) -> impl Iterator<Item = &TickStatement> {
        let samples = self.sampled_votes.iter().take(MAX_SAMPLE_COUNT);
        self.iter_last().chain(samples.map(|vote| &**vote))
    }

    /// Returns the highest tick in which a statement that `is_valid` conflicts with `logged`.
    pub(super) fn find_lie_tick(
        &self,
        logged: &[Arc<TickStatement>],
        is_valid: impl Fn(&TickStatement) -> bool,
    ) -> Option<u64> {
        let is_lie = |statement: &&TickStatement| {
            logged.iter().any(|held| held.conflicts_with(statement)) && is_valid(statement)
        };
        self.iter_all().filter(is_lie).map(|lie| lie.tick).max()
    }

    /// Returns what the statements that `is_valid` show, if the last vote or echo `is_unlogged`.
    pub(super) fn find_unlogged_ticks(
        &self,
        is_unlogged: impl Fn(&TickStatement) -> bool,
        is_valid: impl Fn(&TickStatement) -> bool,
    ) -> Option<UnloggedTicks> {
        let unlogged = (self.iter_last()).filter(|shown| is_unlogged(shown) && is_valid(shown));
        let shown_tick = unlogged.map(|shown| shown.tick).min()?;
        let ticks = (self.iter_all())
            .filter(|shown| shown.tick > shown_tick && is_valid(shown))
            .map(|shown| shown.tick);
        Some(UnloggedTicks {
            shown_tick,
            max_tick: (ticks.max().unwrap_or(shown_tick)).saturating_add(SAMPLE_SPACING_TICKS),
        })
    }
}

/// What one peer has received that the log lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct UnloggedTicks {
    /// The lowest tick of an unlogged statement that it showed.
    pub(super) shown_tick: u64,
    /// It has received no vote or echo above this tick.
    pub(super) max_tick: u64,
}
