//! The statements of the recovery keys, and their frames.

use vumara_protocol::frame::{
    AssemblyStep, DeviceFrame, RECOVERY_PART_BYTES, RecoveryPart, RecoveryRequest, ReplicaFrame,
    StatementAssembler,
};
use vumara_protocol::{
    ClusterId, MAX_STATEMENT_BYTES, PublicKey, RecoveryKeys, RecoveryState, RecoveryStatement,
    SignedStatement, SigningKey, StatementContent, StatementError,
};

const OLD_SEEDS: [u8; 3] = [0xa0, 0xa1, 0xa2];
const NEW_SEEDS: [u8; 3] = [0xb0, 0xb1, 0xb2];

fn list_public_keys(seeds: [u8; 3]) -> [PublicKey; 3] {
    seeds.map(|seed| SigningKey::from_seed([seed; 32]).public_key())
}

fn create_state() -> RecoveryState {
    RecoveryState {
        cluster_id: ClusterId([0xc1; 16]),
        epoch: 1,
        keys: RecoveryKeys {
            key_set: 0,
            public_keys: list_public_keys(OLD_SEEDS),
        },
    }
}

fn sign_statement(
    key_set: u32,
    epoch: u32,
    content: StatementContent,
    seeds: &[u8],
) -> SignedStatement {
    let mut signed = SignedStatement::from(RecoveryStatement {
        cluster_id: create_state().cluster_id,
        key_set,
        epoch,
        content,
    });
    (seeds.iter()).for_each(|&seed| signed.add_signature(&SigningKey::from_seed([seed; 32])));
    signed
}

fn sign_manifest(key_set: u32, epoch: u32, seeds: &[u8]) -> SignedStatement {
    let content = StatementContent::Manifest(format!("epoch = {epoch}"));
    sign_statement(key_set, epoch, content, seeds)
}

fn sign_replacement(epoch: u32, public_keys: [PublicKey; 3]) -> SignedStatement {
    let content = StatementContent::KeyReplacement(public_keys);
    sign_statement(0, epoch, content, &OLD_SEEDS[1..])
}

/// A separate Python program computed the vectors.
#[test]
fn frames_match_the_document() {
    let document = include_str!("../../../../docs/protocol.md");
    let (_, text) = document.split_once("\nrecovery_request ").unwrap();
    let (request_text, text) = text.split_once("\nrecovery_part ").unwrap();
    let decode_hex = |text: &str| hex::decode(String::from_iter(text.split_whitespace())).unwrap();
    let (request, mut frame) = (RecoveryRequest::new(&create_state()), Vec::new());
    request.write_frame(&mut frame);
    assert_eq!(frame, decode_hex(request_text));
    let parsed = DeviceFrame::parse(&mut &frame[..]);
    assert!(matches!(parsed, Ok(Some(DeviceFrame::RecoveryRequest(it))) if it == request));
    let (encoding, mut frame) = (sign_manifest(0, 2, &OLD_SEEDS[..2]).encode(), Vec::new());
    (RecoveryPart::from_statement(&encoding, 0).unwrap()).write_frame(&mut frame);
    assert_eq!(frame, decode_hex(text.split_once("```").unwrap().0));
}

#[test]
fn manifest_needs_two_distinct_current_keys() {
    let state = create_state();
    let valid = sign_manifest(0, 5, &[0xa2, 0xb0, 0xa0]);
    assert_eq!(state.verify_statement(&valid).unwrap().epoch, 5);
    let mut repeated = sign_manifest(0, 5, &[0xa0]);
    repeated.signatures.push(repeated.signatures[0]);
    let mut mixed = sign_manifest(0, 5, &[0xa0]);
    (mixed.signatures).extend(sign_manifest(0, 6, &[0xa1]).signatures);
    for signed in [repeated, mixed, sign_manifest(0, 5, &[0xa0, 0xb0, 0xb1])] {
        let expected = Err(StatementError::TooFewSigners(1));
        assert_eq!(state.verify_statement(&signed), expected);
    }
    let other_cluster = RecoveryState {
        cluster_id: ClusterId([0xc2; 16]),
        ..state
    };
    assert!(other_cluster.verify_statement(&valid).is_err());
}

#[test]
fn no_changed_byte_of_a_statement_verifies() {
    let encoding = sign_manifest(0, 2, &OLD_SEEDS[..2]).encode();
    for index in 0..encoding.len() {
        let mut bytes = encoding.clone();
        bytes[index] ^= 1;
        let result =
            SignedStatement::decode(&bytes).and_then(|it| create_state().verify_statement(&it));
        assert!(result.is_err(), "index={index}");
    }
}

#[test]
fn epoch_never_decreases_or_repeats() {
    for epoch in [0, 1] {
        assert_eq!(
            create_state().verify_statement(&sign_manifest(0, epoch, &OLD_SEEDS)),
            Err(StatementError::NotNext { key_set: 0, epoch })
        );
    }
}

#[test]
fn replaced_keys_sign_nothing() {
    let replacement = sign_replacement(1, list_public_keys(NEW_SEEDS));
    let state = create_state().verify_statement(&replacement).unwrap();
    for signed in [
        replacement,
        sign_manifest(0, 2, &OLD_SEEDS),
        sign_manifest(1, 2, &OLD_SEEDS),
    ] {
        assert!(state.verify_statement(&signed).is_err());
    }
    assert!((state.verify_statement(&sign_manifest(1, 2, &NEW_SEEDS))).is_ok());
}

/// Otherwise a faulty replica could make a device refuse the manifest for ever.
#[test]
fn replacement_waits_for_the_manifest_that_the_replaced_keys_signed() {
    let replacement = sign_replacement(2, list_public_keys(NEW_SEEDS));
    assert!(create_state().verify_statement(&replacement).is_err());
    let state = create_state().verify_statement(&sign_manifest(0, 2, &OLD_SEEDS));
    let state = state.unwrap().verify_statement(&replacement).unwrap();
    assert_eq!((state.epoch, state.keys.key_set), (2, 1));
}

#[test]
fn replacement_cannot_give_one_key_a_quorum() {
    let [first, second, _] = list_public_keys(NEW_SEEDS);
    for third in [first, PublicKey([0; 32])] {
        let replacement = sign_replacement(1, [first, second, third]);
        assert!(create_state().verify_statement(&replacement).is_err());
    }
}

#[test]
fn long_statement_arrives_in_parts() {
    let content = StatementContent::Manifest("#".repeat(2 * RECOVERY_PART_BYTES));
    let signed = sign_statement(0, 2, content, &OLD_SEEDS);
    let (state, encoding) = (create_state(), signed.encode());
    let mut assembler = StatementAssembler::default();
    let mut receive_part = |offset: usize| {
        let mut frame = Vec::new();
        (RecoveryPart::from_statement(&encoding, offset as u32).unwrap()).write_frame(&mut frame);
        let Ok(Some(ReplicaFrame::RecoveryPart(part))) = ReplicaFrame::parse(&mut &frame[..])
        else {
            panic!("offset={offset} has no valid frame");
        };
        assembler.add_part(&state, &part)
    };
    assert!(receive_part(RECOVERY_PART_BYTES).is_err());
    for offset in [0, 0, RECOVERY_PART_BYTES] {
        let expected = RecoveryRequest {
            offset: (offset + RECOVERY_PART_BYTES) as u32,
            ..RecoveryRequest::new(&state)
        };
        assert_eq!(receive_part(offset), Ok(AssemblyStep::Request(expected)));
    }
    let expected = Ok(AssemblyStep::Complete(signed));
    assert_eq!(receive_part(2 * RECOVERY_PART_BYTES), expected);
    assert!(RecoveryPart::from_statement(&encoding, encoding.len() as u32).is_none());
}

#[test]
fn part_of_a_wrong_size_is_malformed() {
    let (bytes, oversized) = ([0; RECOVERY_PART_BYTES], MAX_STATEMENT_BYTES as u32 + 1);
    for (length, offset, byte_count) in [(9, 0, 8), (9, 0, 10), (9, 9, 0), (oversized, 0, 8192)] {
        let (bytes, mut frame) = (&bytes[..byte_count], Vec::new());
        let part = RecoveryPart {
            length,
            offset,
            bytes,
        };
        part.write_frame(&mut frame);
        assert!(ReplicaFrame::parse(&mut &frame[..]).is_err(), "{length}");
    }
}
