//! Dense identifiers of layout elements.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl $name {
            /// The identifier as an array index.
            #[inline]
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// An area's index in its network.
    AreaId
}

define_id! {
    /// A train detection section with one sensor, in `0..block_count`.
    BlockId
}

define_id! {
    /// One directed way through a block, in `0..segment_count`. Segments `2k` and `2k + 1` are
    /// each other's reverse.
    SegmentId
}

define_id! {
    /// A boundary crossed in one direction, in `0..2 * boundary_count`. Identifiers `2k` and
    /// `2k + 1` are the two directions of boundary number `k`.
    BoundaryId
}

impl BoundaryId {
    /// The number of the boundary, which is the same for both directions.
    #[inline]
    pub const fn number(self) -> u32 {
        self.0 / 2
    }
}
