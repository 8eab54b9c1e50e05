//! Ranks the values that replicas state, so that 2 liars cannot choose the result.

use arrayvec::ArrayVec;
use vumara_protocol::{MAX_FAULTY_COUNT, REPLICA_COUNT};

/// One value for each of some replicas, without an allocation.
pub(crate) type ReplicaList<T> = ArrayVec<T, REPLICA_COUNT>;

/// Returns the greatest of `values` that a correct replica has reached.
pub(crate) fn find_third_highest(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: ReplicaList<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(MAX_FAULTY_COUNT)
}
