//! What a peer shows a starting replica of its earlier statements, and what follows from that.
//!
//! A correct replica logs each vote before it sends it, so an unlogged one is from a newer disk or
//! from a liar. Only a conflict with the log tells them apart: no correct process signs one.

use crate::timing::MAX_OPEN_TICKS;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use std::sync::Arc;
use vumara_protocol::{Claim, TickStatement};

/// The most statements in one message. A tick normally has 14.
pub const MAX_STATEMENTS_PER_MESSAGE: usize = 256;

/// A replica counts as faulty for this many ticks after one in which it lied. That covers the
/// sampled votes, and the ticks that it could open above them.
pub const FAULTY_TICKS_AFTER_LIE: u64 = 3 * MAX_OPEN_TICKS;

/// The least distance between sampled votes. No received vote is this far above the last sample.
const SAMPLE_SPACING_TICKS: u64 = 8;
const MAX_SAMPLE_COUNT: usize = (2 * MAX_OPEN_TICKS / SAMPLE_SPACING_TICKS) as usize;

/// Unverified statements that one replica sent as its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentStatements {
    /// The last new vote. A log that holds it also holds the ones that were signed before it.
    pub last_vote: Option<Arc<TickStatement>>,
    /// The echo of the highest tick.
    pub last_echo: Option<Arc<TickStatement>>,
    /// Some earlier votes, in ascending order of ticks. A liar's last vote is often too
    /// recent for its log to contradict it. An answer also has the held votes after them.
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

    /// Returns these statements with the newest of `held_votes`, which descend by tick. Votes can
    /// overtake each other or come through a third replica, so `last_vote` need not be the newest.
    pub(crate) fn create_answer<'a>(
        &self,
        held_votes: impl Iterator<Item = &'a Arc<TickStatement>>,
    ) -> Self {
        let mut held_votes = held_votes.peekable();
        let max_tick = held_votes.peek().map_or(0, |vote| vote.tick);
        let recent = held_votes.take_while(|vote| vote.tick + 2 * MAX_OPEN_TICKS > max_tick);
        let mut answer = self.clone();
        (answer.sampled_votes).extend(recent.take(MAX_STATEMENTS_PER_MESSAGE).cloned());
        answer
    }

    fn iter_all(&self) -> impl Iterator<Item = &TickStatement> {
        let votes = (self.sampled_votes.iter()).take(MAX_SAMPLE_COUNT + MAX_STATEMENTS_PER_MESSAGE);
        (self.last_vote.iter().chain(&self.last_echo).chain(votes)).map(|statement| &**statement)
    }

    /// Returns the highest tick in which a statement that `is_valid` conflicts with `logged`.
    pub(crate) fn find_lie_tick(
        &self,
        logged: &[Arc<TickStatement>],
        is_valid: impl Fn(&TickStatement) -> bool,
    ) -> Option<u64> {
        let is_lie = |statement: &&TickStatement| {
            logged.iter().any(|held| held.conflicts_with(statement)) && is_valid(statement)
        };
        self.iter_all().filter(is_lie).map(|lie| lie.tick).max()
    }

    /// Returns what the statements that `is_valid` show, if one of them `is_unlogged`.
    pub(crate) fn find_unlogged_ticks(
        &self,
        is_unlogged: impl Fn(&TickStatement) -> bool,
        is_valid: impl Fn(&TickStatement) -> bool,
    ) -> Option<UnloggedTicks> {
        let unlogged = (self.iter_all()).filter(|shown| is_unlogged(shown) && is_valid(shown));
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
pub(crate) struct UnloggedTicks {
    /// The lowest tick of an unlogged statement that it showed.
    pub(crate) shown_tick: u64,
    /// It has received no vote or echo above this tick.
    pub(crate) max_tick: u64,
}
