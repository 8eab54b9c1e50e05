//! Counts the notifications of one device.

use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// Each replica's highest notified height, or 0.
#[derive(Default)]
pub(crate) struct NotificationTally {
    heights: [u64; REPLICA_COUNT],
    /// The replicas that have sent an urgent notification since [`Self::take_urgency`].
    urgent: ReplicaMask,
}

impl NotificationTally {
    /// Returns the new [`Self::get_height`] if this vote raises it.
    #[inline]
    pub(crate) fn add_vote(
        &mut self,
        replica: ReplicaId,
        height: u64,
        is_urgent: bool,
    ) -> Option<u64> {
        if is_urgent {
            self.urgent.insert(replica);
        }
        let previous_height = self.get_height();
        let entry = &mut self.heights[replica.index()];
        *entry = height.max(*entry);
        Some(self.get_height()).filter(|&height| height > previous_height)
    }

    /// Returns the third highest height. A correct replica has executed it.
    #[inline]
    pub(crate) fn get_height(&self) -> u64 {
        let mut heights = self.heights;
        heights.sort_unstable();
        heights[REPLICA_COUNT - MATCH_QUORUM]
    }

    /// Returns whether any notification since the last call was urgent. A faulty replica can raise
    /// the priority of a report this way, but cannot lower it or cause a report.
    pub(crate) fn take_urgency(&mut self) -> bool {
        !std::mem::take(&mut self.urgent).is_empty()
    }

    pub(crate) fn discard_votes(&mut self, replica: ReplicaId) {
        self.heights[replica.index()] = 0;
        self.urgent.remove(replica);
    }
}
