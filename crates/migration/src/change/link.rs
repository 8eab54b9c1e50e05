//! An applied change, with and without its certificate.

use super::{Amendment, ClusterReply};
use crate::authority::Encoding;
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_protocol::{AnswerCertificate, Cluster};

/// An applied change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// What changed.
    pub amendment: Amendment,
    /// The epoch of `first_tick`.
    pub epoch: u32,
    /// The batch at whose end the change was applied.
    pub height: u64,
    /// The first tick whose ordering statements use the new keys.
    pub first_tick: u64,
}

/// A [`super::ClusterReply::Current`] that 3 replicas of the previous configuration signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLink {
    /// The epoch in which it was signed.
    pub epoch: u32,
    /// The reply and its signatures.
    pub certificate: AnswerCertificate,
}

impl Encoding for SignedLink {
    const MAX_BYTE_COUNT: usize = 4 << 10;
}

impl Link {
    /// Returns the cluster that follows `previous`, unless the roster or the new key is invalid.
    pub fn apply_to(&self, previous: &Cluster) -> Option<Cluster> {
        let verifier = match self.amendment.get_new_key() {
            Some((replica, key)) => previous.verifier.replace_key(replica, &key)?,
            None => previous.verifier.clone(),
        };
        Some(Cluster {
            configuration_number: self.amendment.number,
            roster: previous.roster.grow_to(self.amendment.device_counts)?,
            verifier,
            ..previous.clone()
        })
    }
}

impl SignedLink {
    /// Returns whether 3 replicas of `previous` have signed `expected`.
    pub fn proves_link(&self, expected: &Link, previous: &Cluster) -> bool {
        let reply = ClusterReply::decode(&self.certificate.answer.decision);
        matches!(reply, Ok(ClusterReply::Current { link }) if link == *expected)
            && self.encode().len() <= Self::MAX_BYTE_COUNT
            && self.certificate.verify(previous).is_ok()
    }
}
