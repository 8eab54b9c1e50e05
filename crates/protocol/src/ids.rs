//! Replica and device identifiers, and the quorum sizes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, io};

/// The number of replicas in every cluster.
pub const REPLICA_COUNT: usize = 7;
/// The number of replicas that may be faulty in any way.
pub const MAX_FAULTY_COUNT: usize = 2;
/// The votes in a certificate of the agreement. Any two such quorums share a correct replica.
pub const AGREEMENT_QUORUM: usize = REPLICA_COUNT - MAX_FAULTY_COUNT;
/// The matching statements that accept an input, an answer or a checkpoint. One is from a correct replica.
pub const MATCH_QUORUM: usize = MAX_FAULTY_COUNT + 1;

/// A replica index, always less than [`REPLICA_COUNT`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize,
)]
#[serde(try_from = "u8")]
pub struct ReplicaId(u8);

impl ReplicaId {
    /// The replica with index 0.
    pub const FIRST: Self = Self(0);

    /// Returns `None` if `index` is not less than [`REPLICA_COUNT`].
    pub const fn new(index: usize) -> Option<Self> {
        if index < REPLICA_COUNT {
            Some(Self(index as u8))
        } else {
            None
        }
    }

    /// Iterates over all replicas in index order.
    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..REPLICA_COUNT as u8).map(Self)
    }

    /// The index, for use with arrays of length [`REPLICA_COUNT`].
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl TryFrom<u8> for ReplicaId {
    type Error = String;

    fn try_from(index: u8) -> Result<Self, String> {
        Self::new(index.into()).ok_or_else(|| {
            format!("replica_index={index} must be less than replica_count={REPLICA_COUNT}")
        })
    }
}

impl BorshDeserialize for ReplicaId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u8::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A set of replicas: bit `i` is replica `i`. Bit 7 is ignored.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ReplicaMask(pub u8);

impl ReplicaMask {
    /// All 7 replicas.
    pub const ALL: Self = Self((1 << REPLICA_COUNT) - 1);

    /// The set of only `replica`.
    pub const fn of(replica: ReplicaId) -> Self {
        Self(1 << replica.0)
    }

    /// Adds `replica`, and returns whether it was absent.
    pub fn insert(&mut self, replica: ReplicaId) -> bool {
        let was_absent = !self.contains(replica);
        self.0 |= 1 << replica.0;
        was_absent
    }

    /// Removes `replica`.
    pub fn remove(&mut self, replica: ReplicaId) {
        self.0 &= !(1 << replica.0);
    }

    /// Returns whether `replica` is in the set.
    pub const fn contains(self, replica: ReplicaId) -> bool {
        self.0 & (1 << replica.0) != 0
    }

    /// The replicas that are in either set.
    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The replicas that are in both sets.
    pub const fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// The replicas of this set that are not in `other`.
    pub const fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The replicas that are not in this set.
    pub const fn complement(self) -> Self {
        Self::ALL.difference(self)
    }

    /// The number of replicas in the set.
    pub const fn len(self) -> usize {
        (self.0 & Self::ALL.0).count_ones() as usize
    }

    /// Returns whether the set has no replica.
    pub const fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Iterates over the set in index order.
    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone {
        ReplicaId::all().filter(move |replica| self.contains(*replica))
    }
}

impl FromIterator<ReplicaId> for ReplicaMask {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        Self(replicas.into_iter().fold(0, |bits, id| bits | 1 << id.0))
    }
}

/// A device. [`crate::DeviceRoster`] assigns the identifiers.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DeviceId(pub u32);

impl fmt::Display for DeviceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
