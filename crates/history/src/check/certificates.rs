//! Verifies certificates. Many answers share a root, so each signature is verified only once.

use super::CheckOptions;
use crate::{Header, HistoryError};
use rayon::prelude::*;
use std::collections::HashSet;
use std::sync::Arc;
use vumara_protocol::{
    AnswerCertificate, Digest, Ed25519Verifier, PublicKey, REPLICA_COUNT, ReplicaId, RootCache,
    Signature, SignatureDomain, SignedMessage, Verifier,
};

const REQUIRED_SIGNER_COUNT: usize = 3;
const VERIFICATION_BATCH_LENGTH: usize = 64;

/// A replica's claimed signature on a Merkle root, in an epoch.
pub(super) type RootSignature = (u32, Digest, ReplicaId, Signature);

/// Checks the signers of `certificate`, and adds its signatures to `signatures` for
/// [`find_invalid_signatures`]. It must have none of `invalid_signatures`.
pub(super) fn check_certificate(
    certificate: &AnswerCertificate,
    epoch: u32,
    invalid_signatures: &HashSet<RootSignature>,
    signatures: &mut HashSet<RootSignature>,
    roots: &mut RootCache,
) -> Result<(), String> {
    let proofs = &certificate.proofs;
    let leaf = certificate.answer.compute_leaf();
    let mut root = leaf;
    for (index, proof) in proofs.iter().enumerate() {
        let (earlier, replica) = (&proofs[..index], proof.replica);
        if earlier.iter().any(|other| other.replica == replica) {
            return Err(format!("replica={replica} is listed more than once"));
        }
        if earlier.last().is_none_or(|other| other.path != proof.path) {
            root = roots.compute_root(proof, leaf);
        }
        let signature = (epoch, root, replica, proof.signature);
        if invalid_signatures.contains(&signature) {
            return Err(format!("the signature of replica={replica} is invalid"));
        }
        signatures.insert(signature);
    }
    match proofs.len() {
        REQUIRED_SIGNER_COUNT.. => Ok(()),
        count => Err(format!(
            "signer_count={count} must be at least {REQUIRED_SIGNER_COUNT}"
        )),
    }
}

/// An epoch's initial verifier, and each later one with the replica whose key is new in it.
type Verifiers = Vec<(Option<ReplicaId>, Arc<dyn Verifier>)>;

fn list_verifiers(
    header: &Header,
    options: &CheckOptions,
    epoch: u32,
    initial_keys: &[PublicKey; REPLICA_COUNT],
) -> Result<Verifiers, HistoryError> {
    let verifier: Arc<dyn Verifier> = match &options.verifier {
        Some(verifier) => verifier.clone(),
        None => Arc::new(Ed25519Verifier::new(initial_keys).map_err(|replica| {
            let reason = format!("the public key of replica={replica} is not a curve point");
            HistoryError::from_reason("header", reason)
        })?),
    };
    let mut verifiers = vec![(None, verifier)];
    let changes = (header.changes.iter()).filter(|it| it.link.epoch.max(header.epoch) == epoch);
    for (replica, key) in changes.filter_map(|it| it.link.amendment.get_new_key()) {
        let verifier = verifiers[verifiers.len() - 1].1.replace_key(replica, &key);
        let reason = format!("the new key of replica={replica} is invalid");
        verifiers.push((
            Some(replica),
            verifier.ok_or(HistoryError::from_reason("changes", reason))?,
        ));
    }
    Ok(verifiers)
}

/// Returns those of `signatures` that do not verify.
pub(super) fn find_invalid_signatures(
    header: &Header,
    options: &CheckOptions,
    signatures: &[RootSignature],
) -> Result<HashSet<RootSignature>, HistoryError> {
    let epochs = (options
        .recoveries
        .iter()
        .map(|it| (it.epoch, &it.public_keys)))
    .chain([(header.epoch, &header.public_keys)])
    .map(|(epoch, keys)| Ok((epoch, list_verifiers(header, options, epoch, keys)?)))
    .collect::<Result<Vec<_>, HistoryError>>()?;
    let are_valid = |epoch: u32, verifiers: &Verifiers, batch: &[RootSignature]| {
        let prefix = (SignatureDomain::AnswerRoot as u8, header.cluster_id, epoch);
        let encode_message = |(_, root, ..): &RootSignature| {
            borsh::to_vec(&(prefix, root)).expect("writing to a Vec cannot fail")
        };
        let messages: Vec<_> = batch.iter().map(encode_message).collect();
        let items = batch.iter().zip(&messages);
        let items = items.map(|((_, _, signer, signature), message)| SignedMessage {
            signer: *signer,
            message,
            signature,
        });
        let items: Vec<_> = items.collect();
        let is_relevant = |replica: &Option<_>| {
            replica.is_none_or(|it| items.len() == 1 && it == items[0].signer)
        };
        (verifiers.iter())
            .any(|(replica, verifier)| is_relevant(replica) && verifier.verify_signatures(&items))
    };
    let has_invalid = |batch: &[RootSignature]| {
        !(epochs.iter()).any(|(epoch, verifiers)| {
            batch.iter().all(|it| it.0 == *epoch) && are_valid(*epoch, verifiers, batch)
        })
    };
    Ok((signatures.par_chunks(VERIFICATION_BATCH_LENGTH))
        .filter(|batch| has_invalid(batch))
        .flatten_iter()
        .filter(|signature| has_invalid(&[**signature]))
        .copied()
        .collect())
}
