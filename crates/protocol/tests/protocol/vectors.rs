//! Encodings that are signed or stored, written out from their specifications. A change to one of
//! them invalidates existing logs and certificates.

use crate::fixtures::*;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, BatchVersion, DeviceClass, DeviceId, Digest, Input, InputHeader, InputKind, OwnerClocks,
    OwnerStatements, PeriodSummary, ReplicaMask, SignatureDomain, SnapshotImage, Statement,
};

fn decode_fields(text: &str) -> Vec<u8> {
    hex::decode(text.split_whitespace().collect::<String>()).unwrap()
}

fn hash_bytes(label: &str, bytes: &[u8]) -> Digest {
    let mut key = [0; 32];
    key[..label.len()].copy_from_slice(label.as_bytes());
    blake3::keyed_hash(&key, bytes).into()
}

fn format_batch_id() -> String {
    let digest = "bb".repeat(32);
    format!("0900000000000000 0700000000000000 e803000000000000 {digest}")
}

#[test]
fn input_list_encoding() {
    let create = |device, kind, value, session, sequence, reference_height| InputHeader {
        device: DeviceId(device),
        generation: u16::from(kind == InputKind::Request),
        kind,
        value,
        session,
        sequence,
        reference_height,
    };
    let inputs = [
        Input::new(create(2, InputKind::Report, 5, 1, 300, 1_000), &[]),
        Input::new(create(3, InputKind::Open, 0, 1, 0, 1_064), &[]),
        Input::new(create(3, InputKind::Report, 0, 1, 4, 999), &[]),
        Input::new(create(203, InputKind::Request, 0, 2, 1, 999), &[0xaa]),
    ];
    let expected = decode_fields(
        "55 02   01    ac02 d00f
         00 01         00   8001
         01 00         04   01
         62 c801 01 02 01   00   01 aa",
    );
    assert_eq!(EncodedInputs::encode(&inputs).bytes, expected);
}

#[test]
fn signed_vote_encoding() {
    let (batch, cluster_id) = (format_batch_id(), "c1".repeat(16));
    for (statement, expected) in [
        (Statement::Notarize(BATCH_ID), format!("00 {batch}")),
        (Statement::Finalize(BATCH_ID), format!("01 {batch}")),
        (Statement::Nullify(9), "02 0900000000000000".into()),
    ] {
        assert_eq!(
            create_cluster().encode_message(SignatureDomain::Vote, &statement),
            decode_fields(&format!("03 {cluster_id} 01000000 {expected}"))
        );
    }
}

#[test]
fn batch_encoding_and_digest() {
    let inputs = EncodedInputs {
        input_count: 1,
        bytes: vec![1, 2, 3, 4],
    };
    let inputs_digest = hash_bytes("vumara batch inputs", &inputs.bytes);
    let prefix = format!("{} 0b00000000000000 ea03000000000000", format_batch_id());
    let decode_batch = |fields: &str| {
        let bytes = decode_fields(&format!("{prefix} {fields} 01000000 04000000 01020304"));
        let batch: Batch = borsh::from_slice(&bytes).unwrap();
        assert_eq!(borsh::to_vec(&batch).unwrap(), bytes);
        let hashed_bytes = decode_fields(&format!("{prefix} {fields} 01000000 {inputs_digest}"));
        assert_eq!(batch.id().digest, hash_bytes("vumara batch", &hashed_bytes));
        batch
    };
    let batch = Batch::with_aged_height(BATCH_ID, 11, 1_002, 6, vec![5], inputs);
    assert_eq!(
        decode_batch("010000f8 0500000000000000 0600000000000000 00 00"),
        batch
    );
    assert_eq!(
        decode_batch("010000f0 0500000000000000 0600000000000000 00 00"),
        batch.clone().into_version(BatchVersion::V5)
    );
    assert_eq!(
        decode_batch("010000e0 0500000000000000 0600000000000000 00 00"),
        batch.clone().into_version(BatchVersion::V4)
    );
    let clocks = OwnerClocks {
        readings_ms: [None, Some(9), None, None, None, None, None],
        stalled_listers: ReplicaMask(2),
    };
    assert_eq!(
        decode_batch(
            "010000f8 0500000000000000 0600000000000000 01 00 010900000000000000 0000000000 02 00"
        ),
        batch.clone().with_statements(OwnerStatements {
            clocks: Some(clocks.into()),
            ..OwnerStatements::default()
        })
    );
    assert_eq!(
        decode_batch(
            "010000f8 0500000000000000 0600000000000000 02 02 0900000000000000 02 401f 07000000 00"
        ),
        batch.clone().with_statements(OwnerStatements {
            clocks: Some(clocks.into()),
            link_signatures: None,
            period: Some(Box::new(PeriodSummary {
                checkpoint_interval_ms: 8_000,
                set_size_kib: 7,
            })),
            revoked_observers: Vec::new(),
        })
    );
    assert_eq!(
        decode_batch("010000f8 0500000000000000 0600000000000000 03 01000000 0900 00 00"),
        batch.clone().with_statements(OwnerStatements {
            revoked_observers: vec![9],
            ..OwnerStatements::default()
        })
    );
    assert_eq!(
        decode_batch("010000c0 0500000000000000 0600000000000000"),
        batch.clone().into_version(BatchVersion::V3)
    );
    assert_eq!(
        decode_batch("01000080 0500000000000000 0600000000000000"),
        batch.into_version_2()
    );
    assert!(decode_batch("01000000 0500000000000000").is_version_1());
}

#[test]
fn signed_checkpoint_encoding() {
    let checkpoint = SnapshotImage::new(BATCH_ID, vec![1, 2]).checkpoint;
    let chunk_digest = hash_bytes("vumara snapshot chunk", &[1, 2]);
    let root = hash_bytes("vumara snapshot root", &chunk_digest.0);
    let (batch, cluster_id) = (format_batch_id(), "c1".repeat(16));
    let expected = format!("04 {cluster_id} 01000000 {batch} 0200000000000000 {root}");
    assert_eq!(
        create_cluster().encode_message(SignatureDomain::Checkpoint, &checkpoint),
        decode_fields(&expected)
    );
}

#[test]
fn device_identifiers_are_dense() {
    use DeviceClass::{Dispatcher, Sensor, Train};
    let roster = create_cluster().roster;
    for (device, class) in [
        (3, Sensor(3)),
        (4, Train(0)),
        (5, Train(1)),
        (6, Dispatcher(0)),
    ] {
        assert_eq!(roster.classify_device(DeviceId(device)), Some(class));
        assert_eq!(roster.get_device_id(class), Some(DeviceId(device)));
    }
    assert_eq!(roster.classify_device(DeviceId(7)), None);
    for class in [Sensor(4), Train(2), Train(u32::MAX), Dispatcher(1)] {
        assert_eq!(roster.get_device_id(class), None);
    }
}
