//! Limits the sustained cost of one peer's messages, relative to what the other peers send.
//!
//! A fixed limit must allow the largest load, and would let 2 faulty peers use a whole core at a
//! small one. Correct peers send similar amounts, since leaders and fetches rotate.

use std::time::Instant;

use vumara_protocol::{AGREEMENT_QUORUM, REPLICA_COUNT};

use super::CLOSE_TIMEOUT;

/// A peer may also send this multiple of the reference rate.
const RELATIVE_RATE: f64 = 4.0;
const SMOOTHING_PERIOD_S: f64 = 0.1;

/// Returns the third highest of `rates`, which is at most a correct peer's.
pub(super) fn select_reference_rate(mut rates: [f64; REPLICA_COUNT]) -> f64 {
    rates.sort_unstable_by(f64::total_cmp);
    rates[AGREEMENT_QUORUM - 1]
}

/// A budget of bytes or of frames.
pub(super) struct Allowance {
    /// The smoothed cost per second.
    pub rate: f64,
    /// What the peer may always send, per second.
    min_rate: f64,
    /// Negative after an overdraft.
    credit: f64,
    burst: f64,
    spent: f64,
    renewed_at: Instant,
    spent_at: Instant,
}

impl Allowance {
    pub fn new(min_rate: usize, burst: usize, now: Instant) -> Self {
        Self {
            rate: 0.0,
            min_rate: min_rate as f64,
            credit: burst as f64,
            burst: burst as f64,
            spent: 0.0,
            renewed_at: now,
            spent_at: now,
        }
    }

    pub fn spend_credit(&mut self, cost: usize) {
        self.spent += cost as f64;
    }

    /// Lowers the credit to `fraction` of the burst, for a link that has no backlog.
    pub fn limit_credit(&mut self, now: Instant, fraction: f64) {
        self.credit = self.credit.min(self.burst * fraction);
        (self.renewed_at, self.spent_at) = (now, now);
    }

    pub fn cancel_overdraft(&mut self) {
        self.credit = self.credit.max(0.0);
    }

    /// Returns the remaining credit. `rates` has the `rate` of every replica.
    pub fn renew_credit(&mut self, now: Instant, rates: [f64; REPLICA_COUNT]) -> usize {
        let elapsed = now - std::mem::replace(&mut self.renewed_at, now);
        let elapsed_s = elapsed.as_secs_f64();
        let spent = std::mem::take(&mut self.spent);
        self.rate = (self.rate * SMOOTHING_PERIOD_S + spent) / (SMOOTHING_PERIOD_S + elapsed_s);
        let allowed_rate = self.min_rate + RELATIVE_RATE * select_reference_rate(rates);
        // After a stall of the link or of this process, what was sent meanwhile arrives at once.
        let stall = (now - self.spent_at).min(CLOSE_TIMEOUT);
        let max_credit = self.burst + allowed_rate * stall.as_secs_f64();
        let balance = self.credit - spent;
        self.credit = (balance + allowed_rate * elapsed_s)
            .min(max_credit)
            .max(balance);
        if spent > 0.0 {
            self.spent_at = now;
        }
        self.credit.max(0.0) as usize
    }
}
