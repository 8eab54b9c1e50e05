//! Which unchanged reports a replica of a large railway lists at once.
//!
//! An input needs 3 listings, and each further one costs every replica bandwidth, disk and
//! processor time. So 3 of the owners whose sets are being included list such a report at once,
//! and the others only if it is still not final after their ticks.

use vumara_protocol::{
    AGREEMENT_QUORUM, DeviceId, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask,
};

/// A multiple of every possible number of active owners.
const RESIDUE_COUNT: usize = 5 * 6 * 7;

#[derive(Debug)]
pub(crate) struct Share {
    own: ReplicaId,
    /// By owner, one bit for each of the last 16 ticks that included such an offer.
    inclusions: [u16; REPLICA_COUNT],
    active: ReplicaMask,
    /// By device modulo `RESIDUE_COUNT`, whether this replica is one of its 3 owners.
    residues: [bool; RESIDUE_COUNT],
}

impl Share {
    pub(crate) fn new(own: ReplicaId) -> Self {
        let mut share = Self {
            own,
            inclusions: [u16::MAX; REPLICA_COUNT],
            active: ReplicaMask::default(),
            residues: [true; RESIDUE_COUNT],
        };
        share.record_tick(ReplicaMask::ALL);
        share
    }

    #[inline]
    pub(super) fn contains(&self, device: DeviceId) -> bool {
        self.residues[device.0 as usize % RESIDUE_COUNT]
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
            self.residues = std::array::from_fn(|residue| {
                rank.is_some_and(|rank| (rank + residue) % active.len() < MATCH_QUORUM)
            });
        }
    }
}
