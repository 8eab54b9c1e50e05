//! The options and inputs that every check reads.

use super::batches::BatchTable;
use super::report::*;
use crate::{Header, Micros, Recovery};
use std::ops::Range;
use std::sync::Arc;
use vumara_authority::Parameters;
use vumara_protocol::Verifier;

/// The most by which the logical time of the rules can outrun real time.
pub(super) const MAX_LOGICAL_LEAD_MS: u64 = 2_000;

/// Returns the age limit `A` of reports, in logical time.
pub(super) fn compute_age_limit_ms(parameters: &Parameters) -> u64 {
    (parameters.report_max_age_ms).max(2 * parameters.report_interval_ms + MAX_LOGICAL_LEAD_MS)
}

/// What to demand of a history beyond safety.
#[derive(Clone)]
pub struct CheckOptions {
    /// The longest allowed wait: 1 s by default. `None` disables the check.
    pub deadline_us: Option<Micros>,
    /// Outages with their recovery, and start-up. A wait that overlaps one has no deadline, and
    /// logical time need not advance in one.
    pub excluded_intervals: Vec<Range<Micros>>,
    /// The times in which a replica may have restarted. No proposal need outlast one.
    pub restart_intervals: Vec<Range<Micros>>,
    /// The limit for [`Statistics::batch_time_drift_ms`]. `None` by default, because batch time
    /// follows the replicas' wall clocks. Set it if they are correct.
    pub max_batch_time_drift_ms: Option<u64>,
    /// The disaster recoveries that the history spans, by ascending epoch.
    pub recoveries: Vec<Recovery>,
    /// Replaces Ed25519 under the header's public keys, for simulations with another scheme.
    pub verifier: Option<Arc<dyn Verifier>>,
    /// The most violations to list per promise: 20 by default.
    pub max_violation_count: usize,
    /// A history with more recorded bytes is checked in several passes if it can be divided, each
    /// of which takes about 8 times this much memory: 128 MiB by default.
    pub max_pass_bytes: usize,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            deadline_us: Some(1_000_000),
            excluded_intervals: Vec::new(),
            restart_intervals: Vec::new(),
            max_batch_time_drift_ms: None,
            recoveries: Vec::new(),
            verifier: None,
            max_violation_count: 20,
            max_pass_bytes: 128 << 20,
        }
    }
}

/// What every stage reads.
pub(super) struct Context<'a> {
    pub(super) header: &'a Header,
    pub(super) options: &'a CheckOptions,
    pub(super) batches: BatchTable,
    pub(super) collector: &'a ViolationCollector,
}

impl Context<'_> {
    /// Whether restrictions may exist that no dispatcher imposed during the history.
    pub(super) fn has_unknown_restrictions(&self) -> bool {
        !self.header.starts_at_genesis
    }

    /// Returns the recovery that began the epoch of the batch at `height`.
    pub(super) fn find_recovery(&self, height: u64) -> Option<&Recovery> {
        (self.options.recoveries.iter()).rfind(|it| it.last_kept_height < height)
    }

    pub(super) fn report_violation(
        &self,
        promise: Promise,
        subject: &Subject,
        reason: impl std::fmt::Display,
    ) {
        self.collector.report_violation(promise, subject, reason);
    }
}
