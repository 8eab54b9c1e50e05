//! Makes the observers that this replica's settings revoke part of the replicated state.

use super::Output;
use std::collections::BTreeSet;
use vumara_consensus::ExecutionEvent;

#[derive(Default)]
pub(super) struct Revocations {
    pub(super) configured: BTreeSet<u16>,
    /// The size of the replicated set when the others were last proposed. That set only grows.
    proposed_at_count: Option<usize>,
    /// The same for [`Output::revoked_observers`].
    published_at_count: Option<usize>,
}

impl Revocations {
    /// `is_replying` shows that `replicated` has every revocation from before this replica's start.
    pub(super) fn follow_state(
        &mut self,
        replicated: &BTreeSet<u16>,
        is_replying: bool,
        output: &mut Output,
    ) {
        let count = Some(replicated.len());
        if !self.configured.is_empty() && self.proposed_at_count != count {
            self.proposed_at_count = count;
            let pending = self.configured.difference(replicated).copied().collect();
            output
                .events
                .push(ExecutionEvent::RevocationsPending(pending));
        }
        if (is_replying || self.published_at_count.is_some()) && self.published_at_count < count {
            self.published_at_count = count;
            output.revoked_observers = Some(&self.configured | replicated);
        }
    }
}
