//! Counts the notifications of one device.

use vumara_authority::SegmentId;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The occupations that one replica can state between two requests of a train.
const MAX_OCCUPATIONS_PER_REPLICA: usize = 8;

/// One replica's statement that a held segment became occupied in the batch at `height`.
#[derive(Clone, Copy)]
pub(crate) struct OccupationVote {
    pub(crate) replica: ReplicaId,
    pub(crate) segment: SegmentId,
    pub(crate) height: u64,
}

/// Each replica's highest notified height, or 0.
#[derive(Default)]
pub(crate) struct NotificationTally {
    heights: [u64; REPLICA_COUNT],
    /// The highest that 3 replicas have notified. Like a certificate, it outlasts their votes.
    reached_height: u64,
    /// The replicas that have sent an urgent notification since [`Self::take_urgency`].
    urgent: ReplicaMask,
    /// Those that have arrived since the train's newest request was sent.
    occupations: Vec<OccupationVote>,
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
        let entry = &mut self.heights[replica.index()];
        *entry = height.max(*entry);
        let mut heights = self.heights;
        heights.sort_unstable();
        let third_height = heights[REPLICA_COUNT - MATCH_QUORUM];
        (third_height > self.reached_height).then(|| {
            self.reached_height = third_height;
            third_height
        })
    }

    /// Returns the highest height that 3 replicas have notified. A correct one has executed it.
    #[inline]
    pub(crate) fn get_height(&self) -> u64 {
        self.reached_height
    }

    /// Returns whether 3 replicas have notified exactly [`Self::get_height`]. Otherwise a faulty one may
    /// have chosen it, below the height of the correct ones.
    pub(crate) fn is_height_matched(&self) -> bool {
        self.heights
            .iter()
            .filter(|&&it| it == self.reached_height)
            .count()
            >= MATCH_QUORUM
    }

    /// Returns the replicas that have notified `height` or a higher one.
    pub(crate) fn find_voters(&self, height: u64) -> ReplicaMask {
        ReplicaMask::from_iter(ReplicaId::all().filter(|it| self.heights[it.index()] >= height))
    }

    /// Returns whether any notification since the last call was urgent. A faulty replica can raise
    /// the priority of a report this way, but cannot lower it or cause a report.
    pub(crate) fn take_urgency(&mut self) -> bool {
        !std::mem::take(&mut self.urgent).is_empty()
    }

    pub(crate) fn discard_votes(&mut self, replica: ReplicaId) {
        self.heights[replica.index()] = 0;
        self.urgent.remove(replica);
        self.occupations.retain(|vote| vote.replica != replica);
    }

    /// Returns false if `vote` exceeds the limit of its replica.
    pub(crate) fn add_occupation(&mut self, vote: OccupationVote) -> bool {
        let own_votes = (self.occupations.iter()).filter(|it| it.replica == vote.replica);
        let has_room = own_votes.count() < MAX_OCCUPATIONS_PER_REPLICA;
        self.occupations.extend(has_room.then_some(vote));
        has_room
    }

    /// Returns whether 3 replicas have stated that `segment` became occupied after `height`.
    pub(crate) fn is_occupied_after(&self, segment: SegmentId, height: u64) -> bool {
        let is_matching = |it: &&OccupationVote| it.segment == segment && it.height > height;
        let voters = self.occupations.iter().filter(is_matching);
        ReplicaMask::from_iter(voters.map(|vote| vote.replica)).len() >= MATCH_QUORUM
    }

    /// Iterates over the segments of all votes. They may repeat.
    pub(crate) fn iter_stated_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.occupations.iter().map(|vote| vote.segment)
    }

    /// Call it when a request is first sent. Its reply covers all that correct replicas have stated.
    pub(crate) fn discard_occupations(&mut self) {
        self.occupations.clear();
    }
}
