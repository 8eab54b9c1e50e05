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
    expected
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
