//! Time limits and quotas.

use borsh::{BorshDeserialize, BorshSerialize};

/// Time limits and quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parameters {
    /// How often a sensor repeats an unchanged report. Only devices use it.
    pub report_interval_ms: u64,
    /// The greatest real age, when a request is first sent, at which a clear report still counts.
    pub report_max_age_ms: u64,
    /// A clear report that is further ahead of the batch time is stored as disturbed. Its value
    /// matters only to stored batches of version 1.
    pub report_max_lead_ms: u64,
    /// How long an accepted request permits a train to move. Only devices use it.
    pub permission_lifetime_ms: u64,
    /// The least real time between the two steps of a removal.
    pub removal_wait_ms: u64,
    /// The most that one batch adds to the counted time. Its value matters only to stored batches
    /// of version 1.
    pub max_batch_step_ms: u64,
    /// How long a proposal waits for a second dispatcher.
    pub confirmation_window_ms: u64,
    /// The most restrictions that one dispatcher can own.
    pub max_restrictions_per_dispatcher: u32,
    /// The most unexpired proposals that one dispatcher can have.
    pub max_proposals_per_dispatcher: u32,
}

impl Parameters {
    /// Returns whether each value is in its range. A recovery can have raised
    /// `max_restrictions_per_dispatcher` up to `inherited_quota`.
    pub fn is_valid(&self, inherited_quota: u32) -> bool {
        const HOUR_MS: u64 = 3_600_000;
        (1..=30_000).contains(&self.report_interval_ms)
            && (self.report_interval_ms + 1..=60_000).contains(&self.report_max_age_ms)
            && self.report_max_lead_ms <= 60_000
            && (1..=HOUR_MS).contains(&self.permission_lifetime_ms)
            && (1..=60_000).contains(&self.max_batch_step_ms)
            && (self.permission_lifetime_ms + self.max_batch_step_ms..=24 * HOUR_MS)
                .contains(&self.removal_wait_ms)
            && (1..=HOUR_MS).contains(&self.confirmation_window_ms)
            && (1..=inherited_quota.max(65_536)).contains(&self.max_restrictions_per_dispatcher)
            && (1..=256).contains(&self.max_proposals_per_dispatcher)
    }
}
