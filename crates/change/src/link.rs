//! An applied change, with and without its certificate.

use crate::Amendment;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vumara_authority::Encoding;
use vumara_protocol::AnswerCertificate;

/// An applied change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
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

/// A [`crate::ClusterReply::Current`] that 3 replicas of the previous configuration signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLink {
    /// The epoch in which it was signed.
    pub epoch: u32,
    /// The reply and its signatures.
    pub certificate: AnswerCertificate,
}

impl Encoding for SignedLink {
    const MAX_BYTE_COUNT: usize = vumara_protocol::frame::MAX_LINK_BYTES;
}
