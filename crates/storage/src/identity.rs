//! What a data directory must match to be opened: its format and its owner.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The version of every format in a data directory. Version 2 added kinds of log records. Version 3
/// fills unwritten log sectors, and an older log reaches it once its segments are pruned. Version 4 has
/// sets, batches and snapshots of that version.
pub const FORMAT_VERSION: u32 = 6;

/// The owner of a data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The cluster's identifier.
    pub cluster_id: [u8; 16],
    /// The cluster's epoch.
    pub epoch: u32,
    /// The replica's index in the cluster.
    pub replica_index: u8,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            cluster_id,
            epoch,
            replica_index,
        } = self;
        write!(
            formatter,
            "cluster_id={} epoch={epoch} replica_index={replica_index}",
            hex::encode(cluster_id)
        )
    }
}
