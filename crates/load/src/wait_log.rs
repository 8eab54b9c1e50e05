//! Waits by scheduled time, in a form that merges across threads and processes.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The length of a [`WaitSlot`]. Slots start at multiples of it.
pub const SLOT_US: u64 = 50_000;

/// `(wait_us, count)` pairs in ascending order. Waits are rounded up by less than 1%.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitHistogram(pub Vec<(u32, u32)>);

impl WaitHistogram {
    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort_by_key(|&(wait_us, _)| wait_us);
        self.0.dedup_by(|next, kept| {
            // A count that would overflow stays a separate pair.
            let sum = kept.1.checked_add(next.1).filter(|_| next.0 == kept.0);
            kept.1 = sum.unwrap_or(kept.1);
            sum.is_some()
        });
    }

    /// Returns the least wait that a fraction `quantile` of all waits does not exceed, or 0.
    pub fn compute_quantile_us(&self, quantile: f64) -> u64 {
        let total_count: u64 = self.0.iter().map(|&(_, count)| u64::from(count)).sum();
        let rank = (quantile * total_count as f64).ceil() as u64;
        let mut cumulative_count = 0;
        let reached = self.0.iter().find(|&&(_, count)| {
            cumulative_count += u64::from(count);
            cumulative_count >= rank
        });
        reached.map_or(0, |&(wait_us, _)| wait_us.into())
    }
}

/// The inputs that were scheduled within one slot. One that was never answered counts with the
/// time that it had waited when the run ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitSlot {
    /// All of them.
    pub offered: u64,
    /// Those with 3 matching answers, to themselves or to a newer input.
    pub answered: u64,
    /// The exact longest wait.
    pub max_wait_us: u64,
    /// When the last wait ended.
    pub last_completion_us: u64,
    /// The waits of all offered inputs.
    pub histogram: WaitHistogram,
}

impl WaitSlot {
    /// Adds the inputs of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.answered += other.answered;
        self.max_wait_us = self.max_wait_us.max(other.max_wait_us);
        self.last_completion_us = self.last_completion_us.max(other.last_completion_us);
        self.histogram.merge(&other.histogram);
    }

    /// Returns the counts and percentiles.
    pub fn summarize(&self) -> WaitSummary {
        let compute_ms = |quantile| {
            self.histogram
                .compute_quantile_us(quantile)
                .min(self.max_wait_us) as f64
                / 1e3
        };
        WaitSummary {
            offered: self.offered,
            answered: self.answered,
            p50_ms: compute_ms(0.5),
            p99_ms: compute_ms(0.99),
            p999_ms: compute_ms(0.999),
            max_ms: self.max_wait_us as f64 / 1e3,
        }
    }
}

/// Counts and percentiles. The waits are 0 if nothing was offered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields summarize those of WaitSlot")]
pub struct WaitSummary {
    pub offered: u64,
    pub answered: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// The waits of one class of inputs over time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitLog {
    /// By the slot's start. A slot without inputs is absent.
    pub slots: BTreeMap<u64, WaitSlot>,
}

impl WaitLog {
    /// Adds the inputs of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&start_us, slot) in &other.slots {
            self.slots.entry(start_us).or_default().merge(slot);
        }
    }

    /// Summarizes the slots for which `is_included(start_us, slot)` is true.
    pub fn summarize(&self, mut is_included: impl FnMut(u64, &WaitSlot) -> bool) -> WaitSummary {
        let mut total = WaitSlot::default();
        for (&start_us, slot) in &self.slots {
            if is_included(start_us, slot) {
                total.merge(slot);
            }
        }
        total.summarize()
    }

    /// Summarizes the slots that start within `start_us`, without visiting the others.
    pub fn summarize_range(&self, start_us: Range<u64>) -> WaitSummary {
        let mut total = WaitSlot::default();
        for (_, slot) in self.slots.range(start_us) {
            total.merge(slot);
        }
        total.summarize()
    }
}
