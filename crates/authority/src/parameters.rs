//! Time limits and quotas, which `vumara init` sets and `vumara change` alters.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Time limits and quotas. A field that is missing from a configuration file has its default.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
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

impl Default for Parameters {
    fn default() -> Self {
        Self {
            report_interval_ms: 2_000,
            report_max_age_ms: 8_000,
            report_max_lead_ms: 1_000,
            permission_lifetime_ms: 20_000,
            removal_wait_ms: 120_000,
            max_batch_step_ms: 1_000,
            confirmation_window_ms: 60_000,
            max_restrictions_per_dispatcher: 1_024,
            max_proposals_per_dispatcher: 16,
        }
    }
}

/// A parameter outside its range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name}={value} must be between {minimum} and {maximum}")]
#[allow(missing_docs, reason = "the error message documents the fields")]
pub struct ParameterError {
    pub name: &'static str,
    pub value: u64,
    pub minimum: u64,
    pub maximum: u64,
}

impl Parameters {
    /// The highest `max_restrictions_per_dispatcher` that an operator can set.
    pub const MAX_RESTRICTION_QUOTA: u32 = 65_536;

    /// Like [`Self::validate`], but also accepts a `max_restrictions_per_dispatcher` up to
    /// `inherited_quota`. A recovery raises it beyond its range if its stop orders need that.
    pub fn validate_inherited(mut self, inherited_quota: u32) -> Result<(), ParameterError> {
        let quota = &mut self.max_restrictions_per_dispatcher;
        if *quota <= inherited_quota {
            *quota = Self::MAX_RESTRICTION_QUOTA.min(*quota);
        }
        self.validate()
    }

    /// Checks each range. A report must outlast the report interval, and the removal wait must
    /// outlast a permission even if the first batch counts for a whole step.
    pub fn validate(&self) -> Result<(), ParameterError> {
        const HOUR_MS: u64 = 3_600_000;
        let check_range = |name, value, minimum, maximum| {
            if (minimum..=maximum).contains(&value) {
                return Ok(());
            }
            Err(ParameterError {
                name,
                value,
                minimum,
                maximum,
            })
        };
        check_range("report_interval_ms", self.report_interval_ms, 1, 30_000)?;
        // `BlockRecord::Clear` stores the age in 16 bits.
        check_range(
            "report_max_age_ms",
            self.report_max_age_ms,
            self.report_interval_ms + 1,
            60_000,
        )?;
        check_range("report_max_lead_ms", self.report_max_lead_ms, 0, 60_000)?;
        check_range(
            "permission_lifetime_ms",
            self.permission_lifetime_ms,
            1,
            HOUR_MS,
        )?;
        check_range("max_batch_step_ms", self.max_batch_step_ms, 1, 60_000)?;
        let minimum_wait_ms = self.permission_lifetime_ms + self.max_batch_step_ms;
        check_range(
            "removal_wait_ms",
            self.removal_wait_ms,
            minimum_wait_ms,
            24 * HOUR_MS,
        )?;
        check_range(
            "confirmation_window_ms",
            self.confirmation_window_ms,
            1,
            HOUR_MS,
        )?;
        check_range(
            "max_restrictions_per_dispatcher",
            self.max_restrictions_per_dispatcher.into(),
            1,
            Self::MAX_RESTRICTION_QUOTA.into(),
        )?;
        check_range(
            "max_proposals_per_dispatcher",
            self.max_proposals_per_dispatcher.into(),
            1,
            256,
        )
    }
}
