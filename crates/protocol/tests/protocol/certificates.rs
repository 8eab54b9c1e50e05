//! What a certificate or a proof must contain.

use crate::fixtures::*;
use vumara_protocol::CertificateError::{
    DuplicateSigner, InvalidSignature, NoConflict, TooFewSigners,
};
use vumara_protocol::{
    AnswerCertificate, AnswerProof, AnswerTree, CHUNK_BYTES, Certificate, CheckpointVote, Claim,
    Digest, EchoEntry, EquivocationProof, Outcome, ReplicaMask, RootCache, SignatureDomain,
    SnapshotImage, Statement, TickStatement, Vote,
};

fn build_tree(leaf_count: usize) -> Option<AnswerTree> {
    let answers = (0..leaf_count as u32).map(create_answer);
    AnswerTree::new(answers.map(|answer| answer.compute_leaf()).collect())
}

/// Each signer signs the answer of device 0 under a tree of another size.
fn certify_answer(signers: &[usize], domain: SignatureDomain) -> AnswerCertificate {
    let proofs = (1..).zip(signers).map(|(leaf_count, &signer)| {
        let tree = build_tree(leaf_count).unwrap();
        AnswerProof {
            replica: get_replica(signer),
            signature: create_identity(signer).sign_payload(domain, &tree.root()),
            path: tree.iter_path(0).copied().collect(),
        }
    });
    AnswerCertificate {
        answer: create_answer(0),
        proofs: proofs.collect(),
    }
}

fn certify_statement(signers: &[usize], statement: Statement) -> Certificate {
    let votes = (signers.iter()).map(|&signer| Vote::sign(&create_identity(signer), statement));
    Certificate {
        statement,
        signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
    }
}

#[test]
fn answer_needs_3_distinct_signers() {
    let verify = |signers: &[usize]| {
        certify_answer(signers, SignatureDomain::AnswerRoot).verify(&create_cluster())
    };
    assert_eq!(verify(&[6, 0, 3]), Ok(()));
    assert_eq!(verify(&[0, 1, 2, 3, 4, 5, 6]), Ok(()));
    for signer_count in 0..3 {
        let quorum = 3;
        let expected = TooFewSigners {
            signer_count,
            quorum,
        };
        assert_eq!(verify(&[0, 1][..signer_count]), Err(expected));
    }
    assert_eq!(verify(&[0, 1, 1]), Err(DuplicateSigner(get_replica(1))));
    assert_eq!(verify(&[2, 2, 2]), Err(DuplicateSigner(get_replica(2))));
}

#[test]
fn answer_certificate_covers_every_field_and_its_context() {
    let certificate = certify_answer(&[0, 1, 2], SignatureDomain::AnswerRoot);
    let edits: [fn(&mut AnswerCertificate); 10] = [
        |certificate| certificate.answer.device.0 += 1,
        |certificate| certificate.answer.input_digest.0[0] ^= 1,
        |certificate| certificate.answer.outcome = Outcome::SessionOpened,
        |certificate| certificate.answer.session += 1,
        |certificate| certificate.answer.height += 1,
        |certificate| certificate.answer.batch_time_ms += 1,
        |certificate| certificate.answer.decision.push(0),
        |certificate| certificate.proofs[2].replica = get_replica(3),
        |certificate| certificate.proofs[2].signature.0[40] ^= 1,
        |certificate| certificate.proofs[2].path.truncate(1),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut altered = certificate.clone();
        edit(&mut altered);
        let result = altered.verify(&create_cluster());
        assert_eq!(result, Err(InvalidSignature), "index={index}");
    }
    for cluster in list_foreign_clusters() {
        assert_eq!(certificate.verify(&cluster), Err(InvalidSignature));
    }
    let misused = certify_answer(&[0, 1, 2], SignatureDomain::TickStatement);
    assert_eq!(misused.verify(&create_cluster()), Err(InvalidSignature));
}

#[test]
fn every_leaf_and_no_other_leads_to_the_root() {
    assert!(build_tree(0).is_none());
    let signature = Vote::sign(&create_identity(0), Statement::Nullify(0)).signature;
    for leaf_count in 1..=33 {
        let tree = build_tree(leaf_count).unwrap();
        for leaf_index in 0..leaf_count {
            let proof = AnswerProof {
                replica: get_replica(0),
                signature,
                path: tree.iter_path(leaf_index).copied().collect(),
            };
            let compute_root = |device| proof.compute_root(create_answer(device).compute_leaf());
            assert_eq!(compute_root(leaf_index as u32), tree.root());
            assert_ne!(compute_root(leaf_index as u32 + 1), tree.root());
            assert!(proof.path.len() <= leaf_count.next_power_of_two().ilog2() as usize);
        }
    }
}

#[test]
fn statement_needs_5_distinct_signers() {
    let statement = Statement::Finalize(BATCH_ID);
    let verify =
        |signers: &[usize]| certify_statement(signers, statement).verify(&create_cluster());
    assert_eq!(verify(&[6, 5, 0, 1, 2]), Ok(()));
    let expected = TooFewSigners {
        signer_count: 4,
        quorum: 5,
    };
    assert_eq!(verify(&[0, 1, 2, 3]), Err(expected));
    let expected = DuplicateSigner(get_replica(0));
    assert_eq!(verify(&[0, 1, 2, 3, 0]), Err(expected));
}

#[test]
fn notarization_proves_no_other_statement() {
    let certificate = certify_statement(&[0, 1, 2, 3, 4], Statement::Notarize(BATCH_ID));
    let cluster = create_cluster();
    assert!(certificate.iter_votes().all(|vote| vote.is_valid(&cluster)));
    let mut other_ids = [BATCH_ID; 4];
    other_ids[0].tick += 1;
    other_ids[1].height += 1;
    other_ids[2].time_ms += 1;
    other_ids[3].digest.0[31] ^= 1;
    let other_kinds = [Statement::Finalize(BATCH_ID), Statement::Nullify(9)];
    for statement in (other_ids.map(Statement::Notarize).into_iter()).chain(other_kinds) {
        let mut altered = certificate.clone();
        altered.statement = statement;
        assert_eq!(altered.verify(&cluster), Err(InvalidSignature));
    }
    for cluster in list_foreign_clusters() {
        assert_eq!(certificate.verify(&cluster), Err(InvalidSignature));
    }
}

/// Stored logs and proofs hold the encodings of `Option<Digest>`.
#[test]
fn binding_echo_entries_are_encoded_as_optional_digests() {
    for digest in [None, Some(Digest([7; 32]))] {
        let entry = EchoEntry::from(digest);
        assert_eq!(
            borsh::to_vec(&entry).unwrap(),
            borsh::to_vec(&digest).unwrap()
        );
        let text = serde_json::to_string(&digest).unwrap();
        assert_eq!(serde_json::to_string(&entry).unwrap(), text);
        assert_eq!(serde_json::from_str::<EchoEntry>(&text).unwrap(), entry);
    }
    let text = serde_json::to_string(&EchoEntry::Pending).unwrap();
    assert_eq!(
        serde_json::from_str::<EchoEntry>(&text).unwrap(),
        EchoEntry::Pending
    );
}

#[test]
fn equivocation_proof_needs_conflicting_claims_of_one_signer_and_tick() {
    let echo = |byte: Option<u8>| Claim::from_digests([byte.map(|byte| Digest([byte; 32])); 7]);
    let vote = |ballot, yes, no| Claim::Votes {
        ballot,
        yes: ReplicaMask(yes),
        no: ReplicaMask(no),
    };
    let (cluster, proven) = (create_cluster(), Ok(get_replica(2)));
    let sign = |signer, tick, claim| TickStatement::sign(&create_identity(signer), tick, claim);
    for (first, second, expected) in [
        (echo(Some(1)), echo(Some(2)), proven.clone()),
        (echo(Some(1)), echo(None), proven.clone()),
        (vote(1, 0b11, 0), vote(1, 0, 0b10), proven),
        (echo(Some(1)), echo(Some(1)), Err(NoConflict)),
        (
            echo(Some(1)),
            Claim::Echo([EchoEntry::Pending; 7]),
            Err(NoConflict),
        ),
        (
            echo(None),
            Claim::Echo([EchoEntry::Pending; 7]),
            Err(NoConflict),
        ),
        (echo(Some(1)), Claim::Abstain, Err(NoConflict)),
        (vote(1, 0b01, 0), vote(1, 0, 0b10), Err(NoConflict)),
        (vote(1, 0b01, 0), vote(2, 0, 0b01), Err(NoConflict)),
    ] {
        let statements = [first, second].map(|claim| sign(2, 9, claim));
        for [first, second] in
            [[0, 1], [1, 0]].map(|pair| pair.map(|index| statements[index].clone()))
        {
            let proof = EquivocationProof { first, second };
            assert_eq!(proof.verify(&cluster), expected, "{proof:?}");
        }
    }
    let (first, second) = (sign(2, 9, echo(None)), sign(2, 10, echo(Some(1))));
    let mut proof = EquivocationProof { first, second };
    assert_eq!(proof.verify(&cluster), Err(NoConflict));
    proof.second = sign(3, 9, echo(Some(1)));
    assert_eq!(proof.verify(&cluster), Err(NoConflict));
    proof.second.signer = proof.first.signer;
    assert_eq!(proof.verify(&cluster), Err(InvalidSignature));
}

#[test]
fn checkpoint_vote_covers_every_chunk() {
    let bytes = vec![0; 2 * CHUNK_BYTES + 1];
    let image = SnapshotImage::new(BATCH_ID, bytes.clone());
    assert_eq!(image.chunk_digests.len(), 3);
    let mut vote = CheckpointVote::sign(&create_identity(4), image.checkpoint);
    assert!(vote.is_valid(&create_cluster()));
    for byte_index in [0, CHUNK_BYTES, 2 * CHUNK_BYTES] {
        let mut altered = bytes.clone();
        altered[byte_index] = 1;
        vote.checkpoint = SnapshotImage::new(BATCH_ID, altered).checkpoint;
        assert!(!vote.is_valid(&create_cluster()));
    }
}

#[test]
fn cached_roots_equal_computed_roots() {
    let mut cache = RootCache::default();
    let mut proof = certify_answer(&[0], SignatureDomain::AnswerRoot)
        .proofs
        .remove(0);
    for leaf_count in [1, 2, 7, 8, 37, 7] {
        let tree = build_tree(leaf_count).unwrap();
        for index in 0..leaf_count {
            let leaf = create_answer(index as u32).compute_leaf();
            proof.path = tree.iter_path(index).copied().collect();
            assert_eq!(cache.compute_root(&proof, leaf), tree.root());
            // The cache holds the valid path now, and must not vouch for an altered one.
            assert_ne!(cache.compute_root(&proof, Digest([1; 32])), tree.root());
            for depth in 0..proof.path.len() {
                let mut altered = proof.clone();
                altered.path[depth].0[31] ^= 1;
                assert_eq!(cache.compute_root(&proof, leaf), tree.root());
                assert_eq!(
                    cache.compute_root(&altered, leaf),
                    altered.compute_root(leaf)
                );
            }
        }
    }
}
