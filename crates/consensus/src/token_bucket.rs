//! A rate limit that admits a request of any size while its balance is positive.

use crate::{Micros, SECOND};

#[derive(Clone, Debug)]
pub(crate) struct TokenBucket {
    tokens_per_s: u64,
    burst_duration: Micros,
    /// The time at which everything spent so far has been refilled.
    refilled_at: Micros,
}

impl TokenBucket {
    pub(crate) fn new(tokens_per_s: u64, burst_duration: Micros) -> Self {
        Self {
            tokens_per_s,
            burst_duration,
            refilled_at: 0,
        }
    }

    /// Applies to the tokens that are spent from now on.
    pub(crate) fn set_rate(&mut self, tokens_per_s: u64) {
        self.tokens_per_s = tokens_per_s;
    }

    pub(crate) fn has_tokens(&self, now: Micros) -> bool {
        self.refilled_at <= now + self.burst_duration
    }

    pub(crate) fn spend_tokens(&mut self, now: Micros, token_count: u64) {
        self.refilled_at = self.refilled_at.max(now) + token_count * SECOND / self.tokens_per_s;
    }

    pub(crate) fn try_spend_tokens(&mut self, now: Micros, token_count: u64) -> bool {
        let has_tokens = self.has_tokens(now);
        if has_tokens {
            self.spend_tokens(now, token_count);
        }
        has_tokens
    }
}
