//! Replicas verify a signature alone or in a batch, and must still agree.

use super::*;

/// The point of order 1, and a non-canonical encoding of it.
fn list_identity_encodings() -> [[u8; 32]; 2] {
    let mut encodings = [[0; 32], [0xff; 32]];
    encodings[0][0] = 1;
    (encodings[1][0], encodings[1][31]) = (0xee, 0x7f);
    encodings
}

fn verify_alone_and_batched(public_key: PublicKey, message: &[u8], signature: &Signature) -> bool {
    let verifier = Ed25519Verifier::new(&[public_key; REPLICA_COUNT]).unwrap();
    let item = SignedMessage {
        signer: ReplicaId::FIRST,
        message,
        signature,
    };
    let expected = verifier.verify_signatures(&[item]);
    assert_eq!(verifier.verify_signatures(&[item, item]), expected);
    compute_table(&verifier, item);
    assert_eq!(verifier.verify_signatures(&[item]), expected);
    assert_eq!(verifier.verify_signatures(&[item, item]), expected);
    expected
}

fn compute_table(verifier: &Ed25519Verifier, item: SignedMessage<'_>) {
    verifier.list_unproven(&[item; key_table::MIN_USE_COUNT as usize + 1]);
}

#[test]
fn only_altered_signatures_of_a_recurring_key_need_the_library() {
    let keys = [1, 2, 3, 4, 5, 6, 7].map(|seed| SigningKey::from_seed([seed; 32]));
    let verifier = Ed25519Verifier::new(&keys.each_ref().map(SigningKey::public_key)).unwrap();
    for length in 0..40 {
        let message = &vec![length as u8; 8 * length];
        let signatures = keys.each_ref().map(|key| key.sign_message(message));
        let mut items = Vec::from_iter(ReplicaId::all().map(|signer| SignedMessage {
            signer,
            message,
            signature: &signatures[signer.index()],
        }));
        if length == 0 {
            assert_eq!(verifier.list_unproven(&items).len(), REPLICA_COUNT);
            (items.iter()).for_each(|item| compute_table(&verifier, *item));
        }
        assert!(verifier.list_unproven(&items).is_empty());
        items[length % REPLICA_COUNT].message = b"other";
        assert_eq!(verifier.list_unproven(&items).len(), 1);
        assert!(!verifier.verify_signatures(&items));
    }
}

#[test]
fn the_table_of_a_replaced_key_is_not_used() {
    // Under the identity, `R = [s]B` is valid for any challenge, so a stale table accepts it.
    let identity = list_identity_encodings()[0];
    let verifier = Ed25519Verifier::new(&[PublicKey(identity); REPLICA_COUNT]).unwrap();
    let mut signature = Signature([0; 64]);
    signature.0[..32].copy_from_slice(&identity);
    let item = SignedMessage {
        signer: ReplicaId::FIRST,
        message: b"message",
        signature: &signature,
    };
    compute_table(&verifier, item);
    assert!(verifier.list_unproven(&[item]).is_empty());
    let new_key = SigningKey::from_seed([7; 32]).public_key();
    let successor = verifier.replace_key(item.signer, &new_key).unwrap();
    assert!(!successor.verify_signatures(&[item]));
}

#[test]
fn every_flipped_bit_is_refused() {
    let key = SigningKey::from_seed([7; 32]);
    let signature = key.sign_message(b"message");
    assert!(verify_alone_and_batched(
        key.public_key(),
        b"message",
        &signature
    ));
    for bit in 0..512 {
        let mut altered = signature;
        altered.0[bit / 8] ^= 1 << (bit % 8);
        assert!(!verify_alone_and_batched(
            key.public_key(),
            b"message",
            &altered
        ));
    }
}

#[test]
fn small_order_and_non_canonical_points_are_accepted() {
    // The all-zero encoding has order 4, so only the cofactored equation accepts it.
    let points = [list_identity_encodings().as_slice(), &[[0; 32]]].concat();
    assert!(
        !SigningKey::from_seed([7; 32])
            .public_key()
            .has_small_order()
    );
    for public_key in &points {
        assert!(PublicKey(*public_key).has_small_order());
        for commitment in &points {
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(commitment);
            assert!(verify_alone_and_batched(
                PublicKey(*public_key),
                b"message",
                &signature
            ));
        }
    }
}

/// The Python client's tests read the same file.
#[test]
fn shared_vectors_have_their_stated_validity() {
    let lines = Vec::from_iter(include_str!("vectors.txt").lines().skip(1));
    assert_eq!(lines.len(), 7);
    for line in lines {
        let [name, validity, key, signature] = *Vec::from_iter(line.split(' ')) else {
            panic!("line={line} must have 4 fields");
        };
        let key = PublicKey(hex::FromHex::from_hex(key).unwrap());
        let signature = Signature(hex::FromHex::from_hex(signature).unwrap());
        let is_valid = verify_alone_and_batched(key, b"link", &signature);
        assert_eq!(is_valid, validity == "valid", "name={name}");
    }
}
