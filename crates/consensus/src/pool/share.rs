//! Which unchanged reports a replica of a large railway lists at once.
//!
//! An input needs 3 listings, and each further one costs every replica bandwidth, disk and
//! processor time. So 3 of the owners whose sets are being included list such a report at once,
//! 2 more if it is still not final after their ticks, and the last 2 after those.

use vumara_protocol::{AGREEMENT_QUORUM, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// The last turn in which an owner lists a report. The first 3 owners have turn 0.
pub(super) const MAX_TURN: usize = 2;
/// A multiple of every possible number of active owners.
const RESIDUE_COUNT: usize = 5 * 6 * 7;

#[derive(Debug)]
pub(crate) struct Share {
    own: ReplicaId,
    /// By owner, one bit for each of the last 16 ticks that included such an offer.
    inclusions: [u16; REPLICA_COUNT],
    active: ReplicaMask,
    /// By device modulo `RESIDUE_COUNT`, this replica's turn.
    turns: [u8; RESIDUE_COUNT],
}

impl Share {
    pub(crate) fn new(own: ReplicaId) -> Self {
        let mut share = Self {
            own,
            inclusions: [u16::MAX; REPLICA_COUNT],
            active: ReplicaMask::default(),
            turns: [0; RESIDUE_COUNT],
        };
        share.record_tick(ReplicaMask::ALL);
        share
    }

    #[inline]
    pub(super) fn get_turn(&self, device_index: usize) -> usize {
        self.turns[device_index % RESIDUE_COUNT].into()
    }

    /// Records the owners that offered to take a share in a tick. All replicas apply the same ticks, and so agree.
    pub(crate) fn record_tick(&mut self, included: ReplicaMask) {
        for (owner, bits) in ReplicaId::all().zip(&mut self.inclusions) {
            *bits = *bits << 1 | u16::from(included.contains(owner));
        }
        let is_active =
            |owner: &ReplicaId| self.inclusions[owner.index()].count_ones() > u16::BITS / 2;
        let active: ReplicaMask = ReplicaId::all().filter(is_active).collect();
        if active.len() >= AGREEMENT_QUORUM && std::mem::replace(&mut self.active, active) != active
        {
            let rank = active.iter().position(|owner| owner == self.own);
            self.turns = std::array::from_fn(|residue| {
                match rank.map(|rank| (rank + residue) % active.len()) {
                    Some(..MATCH_QUORUM) => 0,
                    Some(MATCH_QUORUM..AGREEMENT_QUORUM) => 1,
                    _ => MAX_TURN as u8,
                }
            });
        }
    }
}
