//! An applied change, with and without its certificate.

use crate::{Amendment, ClusterReply, StoredClusterCommand};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vumara_authority::Encoding;
use vumara_protocol::{
    Answer, AnswerCertificate, Batch, BatchVersion, DeviceId, Digest, InputKind, InputRef,
    MATCH_QUORUM, Outcome, REPLICA_COUNT,
};

/// An applied change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Link {
    /// What changed.
    pub amendment: Amendment,
    /// The epoch of `first_tick`.
    pub epoch: u32,
    /// The batch at whose end the change was applied.
    pub height: u64,
    /// The first tick whose ordering statements use the new keys, or that the new release orders.
    pub first_tick: u64,
}

impl Link {
    /// Returns the answer, to no input, that states that this link is in force from `height` on.
    pub fn into_answer(self, height: u64) -> Answer {
        Answer {
            device: DeviceId(0),
            input_digest: Digest::default(),
            outcome: Outcome::Executed,
            session: 0,
            height,
            batch_time_ms: 0,
            decision: ClusterReply::Current { link: self }.encode(),
        }
    }
}

/// A [`ClusterReply::Current`] that 3 replicas of the previous configuration signed.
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

impl SignedLink {
    /// Lists the unverified links that `batch` may publish, each in the epoch that applied it. The
    /// first valid one counts.
    pub fn list_publications(batch: &Batch) -> Vec<Self> {
        let certificates = match batch.version() {
            BatchVersion::V2 | BatchVersion::V3 => list_stored_certificates(batch),
            _ => batch.link_signatures().map_or_else(Vec::new, list_quorums),
        };
        let add_epoch = |certificate| {
            let signed = Self {
                epoch: 0,
                certificate,
            };
            let epoch = signed.decode_link().ok()?.epoch;
            Some(Self { epoch, ..signed })
        };
        certificates.into_iter().filter_map(add_epoch).collect()
    }
}

/// Lists every choice of 3 of the `signatures`, since 2 of them may be invalid.
fn list_quorums(signatures: &AnswerCertificate) -> Vec<AnswerCertificate> {
    if !borsh::object_length(signatures).is_ok_and(|it| it <= SignedLink::MAX_BYTE_COUNT) {
        return Vec::new();
    }
    let proofs = signatures.proofs.iter().take(REPLICA_COUNT).enumerate();
    (0..1u32 << proofs.len())
        .filter(|mask| mask.count_ones() as usize == MATCH_QUORUM)
        .map(|mask| AnswerCertificate {
            answer: signatures.answer.clone(),
            proofs: (proofs.clone().filter(|(index, _)| mask >> index & 1 == 1))
                .map(|(_, proof)| proof.clone())
                .collect(),
        })
        .collect()
}

fn list_stored_certificates(batch: &Batch) -> Vec<AnswerCertificate> {
    let mut certificates = Vec::new();
    // Execution reports a batch that cannot be decoded.
    _ = batch.inputs().visit_inputs(|input: InputRef<'_>| {
        if input.header.kind == InputKind::Command
            && let Ok(StoredClusterCommand::PublishLink { certificate }) =
                Encoding::decode(input.payload)
        {
            certificates.push(certificate);
        }
    });
    certificates
}
