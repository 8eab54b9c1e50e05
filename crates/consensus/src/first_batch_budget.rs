//! Limits the rate of ticks before the first batch of an epoch that began under version 1.
//!
//! That batch needs 5 sets, and a faulty replica that completes a quorum can keep them out of every
//! tick. No tick is pruned until then, so each set of voters gets its ticks in attempts, with an
//! exponential backoff.

use crate::timing::{FIRST_TICK, MAX_OPEN_TICKS, WINDOW_TICKS};
use crate::{Micros, SECOND};
use std::collections::BTreeMap;
use vumara_protocol::{AGREEMENT_QUORUM, ReplicaMask};

/// The wait after the first attempt of a set of voters, in which its hop bound is measured.
const INITIAL_BACKOFF: Micros = SECOND / 4;
/// In a year, a set of voters makes 14 attempts.
const BACKOFF_FACTOR: Micros = 4;

#[derive(Debug)]
pub(crate) struct FirstBatchBudget {
    max_tick: u64,
    /// By the bits of the voting peers, the time of their next attempt and the backoff after it.
    attempts: BTreeMap<u8, (Micros, Micros)>,
}

impl FirstBatchBudget {
    pub(crate) fn new(horizon_tick: u64) -> Self {
        Self {
            max_tick: horizon_tick.max(FIRST_TICK + WINDOW_TICKS),
            attempts: BTreeMap::new(),
        }
    }

    /// Returns the highest tick that this replica may start and sign.
    pub(crate) fn get_max_tick(&self) -> u64 {
        self.max_tick
    }

    /// Begins an attempt if the last one has ended by `decided_tick`, and one is due for `voting_peers`.
    pub(crate) fn advance_attempts(
        &mut self,
        now: Micros,
        decided_tick: u64,
        voting_peers: ReplicaMask,
    ) {
        self.max_tick = self.max_tick.max(decided_tick);
        if self.max_tick == decided_tick && voting_peers.len() + 1 >= AGREEMENT_QUORUM {
            let (due_at, backoff) =
                (self.attempts.entry(voting_peers.0)).or_insert((now, INITIAL_BACKOFF));
            if now >= *due_at {
                (*due_at, *backoff) = (now + *backoff, *backoff * BACKOFF_FACTOR);
                self.max_tick += MAX_OPEN_TICKS;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_failed_attempts_takes_few_ticks_and_delays_no_other_voters() {
        let mut budget = FirstBatchBudget::new(0);
        let mut now = 1;
        while now < 365 * 24 * 3_600 * SECOND {
            for faulty_peers in [0b010_0000, 0b100_0000, 0b110_0000] {
                let voting_peers = ReplicaMask(0b1110 | faulty_peers);
                budget.advance_attempts(now, budget.get_max_tick(), voting_peers);
            }
            now += now.div_ceil(100);
        }
        let decided_tick = budget.get_max_tick();
        budget.advance_attempts(now, decided_tick, ReplicaMask(0b1_1110));
        assert_eq!(budget.get_max_tick(), decided_tick + MAX_OPEN_TICKS);
        assert!(budget.get_max_tick() <= FIRST_TICK + 2_048);
    }
}
