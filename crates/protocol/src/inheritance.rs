//! What an epoch has taken over from the history before its recovery.

use crate::{Digest, PublicKey};
use borsh::BorshDeserialize;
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
    /// The replica keys of earlier epochs. No change may install them again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_keys: Vec<PublicKey>,
    /// The epochs whose batches this one continues, oldest first. Any other epoch after the first of
    /// them was skipped or discarded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Ancestor>,
}

/// An earlier epoch, and its last batch that a recovery kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Ancestor {
    /// The epoch's number.
    pub epoch: u32,
    /// The height of that batch.
    pub height: u64,
    /// The time of that batch.
    pub time_ms: u64,
    /// The digest of that batch. Recoveries before version 0.4.0 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub digest: Option<Digest>,
}
