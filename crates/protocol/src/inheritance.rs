//! What an epoch has taken over from the history before its recovery.

use crate::Digest;
use serde::{Deserialize, Serialize};

/// Names the changes that an epoch starts with. No other link of an earlier epoch is valid in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inheritance {
    /// The first epoch whose cluster file had this table. The keys of a device that was added in it
    /// or later depend on the epoch of that change.
    pub first_epoch: u32,
    /// The digests of the inherited links, from number 1.
    pub link_digests: Vec<Digest>,
}
