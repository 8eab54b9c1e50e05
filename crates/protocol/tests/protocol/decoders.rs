//! Round trips, and decoders on damaged input.

use crate::fixtures::*;
use proptest::prelude::*;
use proptest::{collection::vec, sample::Index, sample::select};
use vumara_protocol::frame::{
    Acknowledgement, DeviceFrame, Hello, PONG_FRAME, ReplicaFrame, write_answer_frame,
    write_input_frame,
};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, Certificate, Challenge, DecodeError, DeviceId, Digest, Input, InputHeader, InputKind,
    MAX_COMMAND_BYTES, MAX_MERKLE_PATH_LENGTH, MacKey, Outcome, ReplicaId, Signature, Statement,
    Vote,
};

const KEY: MacKey = MacKey([5; 16]);
const CHALLENGE: Challenge = Challenge([6; 8]);

/// Small values repeat, which exercises the omitted fields, and large ones test the boundaries.
fn generate_integer() -> impl Strategy<Value = u64> {
    prop_oneof![0..3u64, Just(u64::MAX), any::<u64>()]
}

fn generate_input() -> impl Strategy<Value = Input> {
    use InputKind::{Command, Open, Report, Request};
    let integers = prop::array::uniform5(generate_integer());
    let kinds = select(&[Open, Report, Request, Command][..]);
    (integers, kinds, 0..8u8, vec(any::<u8>(), 0..200)).prop_map(
        |([device, generation, session, sequence, reference_height], kind, value, mut payload)| {
            payload.truncate(kind.max_payload_bytes());
            let header = InputHeader {
                device: DeviceId(device as u32),
                generation: generation as u16,
                kind,
                value,
                session: session as u32,
                sequence: sequence as u32,
                reference_height,
            };
            Input::new(header, &payload)
        },
    )
}

fn generate_sorted_inputs() -> impl Strategy<Value = Vec<Input>> {
    vec(generate_input(), 0..20).prop_map(|mut inputs| {
        inputs.sort_by(Input::compare_for_voting);
        inputs
    })
}

/// Byte indexes and the values to write there.
fn generate_damage() -> impl Strategy<Value = Vec<(Index, u8)>> {
    vec(
        (
            any::<Index>(),
            generate_integer().prop_map(|value| value as u8),
        ),
        1..4,
    )
}

fn apply_damage(bytes: &mut [u8], damage: &[(Index, u8)]) {
    for (byte_index, value) in damage {
        if let Some(byte) = bytes.get_mut(byte_index.index(bytes.len().max(1))) {
            *byte = *value;
        }
    }
}

fn create_hello() -> Hello {
    Hello {
        version: 1,
        cluster_id: create_cluster().id,
        epoch: 2,
        replica: get_replica(6),
        challenge: CHALLENGE,
    }
}

const ACKNOWLEDGEMENT: Acknowledgement = Acknowledgement {
    device: DeviceId(1),
    sequence: 2,
    outcome: Outcome::KeysRevoked,
    session: 4,
    height: 5,
    batch_time_ms: 6,
};

fn encode_answer_frame(path_length: usize) -> Vec<u8> {
    let (mut bytes, path) = (Vec::new(), vec![Digest([7; 32]); path_length]);
    let (answer, signature) = (create_answer(4), Signature([8; 64]));
    write_answer_frame(&mut bytes, &answer, get_replica(3), &signature, path.iter());
    bytes
}

/// One frame of each type that a replica sends.
fn encode_replica_frames() -> Vec<u8> {
    let mut bytes = PONG_FRAME.to_vec();
    create_hello().write_frame(&mut bytes);
    ACKNOWLEDGEMENT.write_frame(&mut bytes, &KEY, 1, &InputHeader::default());
    [bytes, encode_answer_frame(2)].concat()
}

proptest! {
    #[test]
    fn input_frame_round_trips_and_its_prefixes_are_incomplete(input in generate_input()) {
        let mut bytes = Vec::new();
        write_input_frame(&mut bytes, &input, &KEY, CHALLENGE);
        for length in 0..bytes.len() {
            let mut prefix = &bytes[..length];
            prop_assert!(matches!(DeviceFrame::parse(&mut prefix), Ok(None)));
            prop_assert_eq!(prefix.len(), length);
        }
        let Ok(Some(DeviceFrame::Input(frame))) = DeviceFrame::parse(&mut &bytes[..]) else {
            panic!("the frame is an input");
        };
        prop_assert_eq!(frame.verify_tag(&KEY, CHALLENGE), Some(input));
        prop_assert_eq!(frame.verify_tag(&MacKey([0; 16]), CHALLENGE), None);
        prop_assert_eq!(frame.verify_tag(&KEY, Challenge([0; 8])), None);
    }

    #[test]
    fn damaged_input_frame_yields_no_other_input(
        input in generate_input(),
        damage in generate_damage(),
    ) {
        let mut bytes = Vec::new();
        write_input_frame(&mut bytes, &input, &KEY, CHALLENGE);
        apply_damage(&mut bytes, &damage);
        if let Ok(Some(DeviceFrame::Input(frame))) = DeviceFrame::parse(&mut &bytes[..]) {
            prop_assert!(frame.verify_tag(&KEY, CHALLENGE).is_none_or(|other| other == input));
        }
    }

    #[test]
    fn damaged_replica_frames_parse_with_progress_or_fail(damage in generate_damage()) {
        let mut bytes = encode_replica_frames();
        apply_damage(&mut bytes, &damage);
        let (mut remainder, mut previous_length) = (&bytes[..], bytes.len());
        while let Ok(Some(frame)) = ReplicaFrame::parse(&mut remainder) {
            prop_assert!(remainder.len() < previous_length);
            previous_length = remainder.len();
            if let ReplicaFrame::Answer(frame) = frame
                && let Ok((answer, _)) = frame.decode()
            {
                prop_assert_eq!((answer.device, answer.input_digest), (frame.device, frame.input_digest));
            }
        }
    }

    #[test]
    fn input_list_round_trips_and_needs_its_exact_length(inputs in generate_sorted_inputs()) {
        let encoded = EncodedInputs::encode(&inputs);
        prop_assert_eq!(encoded.decode(), Ok(inputs));
        for input_count in [encoded.input_count.wrapping_sub(1), encoded.input_count + 1, u32::MAX] {
            let miscounted = EncodedInputs { input_count, ..encoded.clone() };
            prop_assert!(miscounted.decode().is_err());
        }
    }

    #[test]
    fn packed_batch_inputs_round_trip_and_need_their_exact_count(mut inputs in generate_sorted_inputs()) {
        inputs.sort_by_key(|input| input.header.slot());
        inputs.dedup_by_key(|input| input.header.slot());
        let packed = EncodedInputs::pack(&Vec::from_iter(inputs.iter().map(Into::into)));
        prop_assert_eq!(packed.decode(), Ok(inputs));
        for input_count in [packed.input_count.wrapping_sub(1), packed.input_count + 1, u32::MAX] {
            let miscounted = EncodedInputs { input_count, ..packed.clone() };
            prop_assert!(miscounted.decode().is_err() && miscounted.visit_inputs(|_| ()).is_err());
        }
    }

    #[test]
    fn damaged_input_list_is_refused_or_is_sorted_and_within_limits(
        inputs in generate_sorted_inputs(),
        damage in generate_damage(),
    ) {
        let mut encoded = EncodedInputs::encode(&inputs);
        apply_damage(&mut encoded.bytes, &damage);
        if let Ok(decoded) = encoded.decode() {
            prop_assert!(decoded.is_sorted_by_key(|input| input.header.device));
            prop_assert_eq!(EncodedInputs::encode(&decoded).decode(), Ok(decoded));
        }
    }

    #[test]
    fn batch_round_trips_and_any_damage_changes_its_digest(
        inputs in generate_sorted_inputs(),
        clock_ms in generate_integer(),
        damage in generate_damage(),
    ) {
        let batch = Batch::new(BATCH_ID, 11, clock_ms, vec![3], EncodedInputs::encode(&inputs));
        prop_assert_eq!((batch.id().height, batch.id().time_ms), (8, clock_ms));
        let bytes = borsh::to_vec(&batch).unwrap();
        prop_assert_eq!(&borsh::from_slice::<Batch>(&bytes).unwrap(), &batch);
        let mut damaged = bytes.clone();
        apply_damage(&mut damaged, &damage);
        if let Ok(other) = borsh::from_slice::<Batch>(&damaged) {
            prop_assert_eq!(other.id().digest == batch.id().digest, damaged == bytes);
        }
    }

    #[test]
    fn damaged_certificate_is_refused(damage in generate_damage()) {
        let statement = Statement::Notarize(BATCH_ID);
        let votes = (0..5).map(|signer| Vote::sign(&create_identity(signer), statement));
        let signatures = votes.map(|vote| (vote.signer, vote.signature)).collect();
        let bytes = borsh::to_vec(&Certificate { statement, signatures }).unwrap();
        let mut damaged = bytes.clone();
        apply_damage(&mut damaged, &damage);
        let is_valid = borsh::from_slice::<Certificate>(&damaged)
            .is_ok_and(|certificate| certificate.verify(&create_cluster()).is_ok());
        prop_assert_eq!(is_valid, damaged == bytes);
    }
}

#[test]
fn replica_frames_round_trip() {
    use ReplicaFrame as Frame;
    let bytes = encode_replica_frames();
    let mut remainder = &bytes[..];
    let frames: Vec<_> = std::iter::from_fn(|| Frame::parse(&mut remainder).unwrap()).collect();
    let [
        Frame::Pong,
        Frame::Hello(hello),
        Frame::Acknowledgement(acknowledgement, tag),
        Frame::Answer(answer),
    ] = frames[..]
    else {
        panic!("frames={frames:?}");
    };
    assert_eq!((hello, acknowledgement), (create_hello(), ACKNOWLEDGEMENT));
    let mut header = InputHeader::default();
    assert_eq!(tag, acknowledgement.compute_tag(&KEY, 1, &header));
    assert_ne!(tag, acknowledgement.compute_tag(&KEY, 2, &header));
    header.reference_height = 1;
    assert_ne!(tag, acknowledgement.compute_tag(&KEY, 1, &header));
    let (answer, proof) = answer.decode().unwrap();
    assert_eq!(answer, create_answer(4));
    assert_eq!((proof.replica, proof.path.len()), (get_replica(3), 2));
}

#[test]
fn limits_are_exact() {
    for (excess, is_accepted) in [(0, true), (1, false)] {
        let bytes = encode_answer_frame(MAX_MERKLE_PATH_LENGTH + excess);
        let Ok(Some(ReplicaFrame::Answer(frame))) = ReplicaFrame::parse(&mut &bytes[..]) else {
            panic!("the frame is an answer");
        };
        assert_eq!(frame.decode().is_ok(), is_accepted);

        let header = InputHeader {
            device: DeviceId(6),
            kind: InputKind::Command,
            sequence: 1,
            ..InputHeader::default()
        };
        let command = Input::new(header, &vec![0; MAX_COMMAND_BYTES + excess]);
        let mut bytes = Vec::new();
        write_input_frame(&mut bytes, &command, &KEY, CHALLENGE);
        let roster = create_cluster().roster;
        assert_eq!(DeviceFrame::parse(&mut &bytes[..2]).is_ok(), is_accepted);
        assert_eq!(command.validate(&roster).is_ok(), is_accepted);
        let encoded = EncodedInputs::encode([&command]);
        assert_eq!(encoded.decode().is_ok(), is_accepted);
        let replica = borsh::from_slice::<ReplicaId>(&[6 + excess as u8]);
        assert_eq!(replica.is_ok(), is_accepted);
    }
}

#[test]
fn device_identifier_that_overflows_is_refused() {
    let encoded = EncodedInputs {
        input_count: 2,
        bytes: hex::decode("01ffffffff0f0100".to_owned() + "01010100").unwrap(),
    };
    let (field, value) = ("device_difference", 1);
    let expected = DecodeError::InvalidField { field, value };
    assert_eq!(encoded.decode(), Err(expected));
}
