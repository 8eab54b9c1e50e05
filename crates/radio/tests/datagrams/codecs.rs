//! The short forms against the encodings of `vumara-authority`.

use crate::fixture::*;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use vumara_authority::{
    AuthorityEnd, BlockId, Detection, HeldBlock, Obstacle, Outcome, Request, RequestRefusal,
    RestrictionId, SegmentId, TrainId, TrainReply,
};
use vumara_radio::Datagram;
use vumara_radio::incarnation::Incarnation;
use vumara_radio::message::{Answer, AnsweredInput, Input, InputKind, SessionResult};
use vumara_radio::request::parse_path;

fn generate_number() -> impl Strategy<Value = u32> {
    prop_oneof![0..300u32, any::<u32>(), u32::MAX - 4..]
}

fn generate_path() -> impl Strategy<Value = Vec<SegmentId>> {
    vec(generate_number().prop_map(SegmentId), 0..=64)
}

/// Also yields the path to which the reply is relative.
fn generate_request() -> impl Strategy<Value = (Request, Vec<SegmentId>)> {
    (0..7, generate_path(), generate_path(), any::<u64>()).prop_map(
        |(tag, first, unused, marks)| {
            let path = first.clone();
            let request = match tag {
                0 => Request::Register { path },
                1 => Request::Move { path, marks },
                2 => Request::Enter { path, marks },
                3 => Request::Claim { path, marks },
                4 => Request::Wait { path, marks },
                5 => Request::Release { path, unused },
                _ => return (Request::Deregister, Vec::new()),
            };
            (request, first)
        },
    )
}

fn generate_kind() -> impl Strategy<Value = InputKind> {
    let create_start = |(number, tag, is_confirmed, layout_digest, journey)| InputKind::Start {
        incarnation: Incarnation { number, tag },
        is_confirmed,
        layout_digest,
        journey,
    };
    prop_oneof![
        any::<u64>().prop_map(|reference_height| InputKind::Request { reference_height }),
        any::<(u32, u64, bool, [u8; 8], u64)>().prop_map(create_start),
    ]
}

fn generate_outcome() -> impl Strategy<Value = Outcome> {
    (generate_number(), generate_number(), 0..5usize).prop_flat_map(|(block, subject, index)| {
        let obstacle = [
            Obstacle::Held {
                holder: TrainId(subject),
            },
            Obstacle::Closed {
                id: RestrictionId(subject),
            },
            Obstacle::Occupied,
            Obstacle::Unknown,
            Obstacle::AwaitingClear,
        ][index];
        let block = BlockId(block);
        let ends = [
            AuthorityEnd::PathEnd,
            AuthorityEnd::Unmarked,
            AuthorityEnd::Ready,
            AuthorityEnd::Obstructed { block, obstacle },
            AuthorityEnd::Due { block, obstacle },
            AuthorityEnd::Queued { block, obstacle },
        ];
        let others = [
            Outcome::Described,
            Outcome::Refused(RequestRefusal::EmptyPath),
        ];
        select(
            ends.map(Outcome::Accepted)
                .into_iter()
                .chain(others)
                .collect::<Vec<_>>(),
        )
    })
}

/// Yields runs of equal blocks, whose segments count from 0.
fn generate_authority() -> impl Strategy<Value = Vec<HeldBlock>> {
    let detection = select(vec![
        Detection::Clear,
        Detection::Occupied,
        Detection::Unknown,
    ]);
    let speed_kmh = option::of(prop_oneof![0..12u16, any::<u16>()]);
    vec((1..20usize, detection, speed_kmh, any::<[bool; 2]>()), 0..8).prop_map(|runs| {
        let states = runs
            .into_iter()
            .flat_map(|run| std::iter::repeat_n(run, run.0));
        (0..64)
            .zip(states)
            .map(
                |(index, (_, detection, speed_limit_kmh, [is_stopped, is_on_sight]))| HeldBlock {
                    segment: SegmentId(index),
                    detection,
                    speed_limit_kmh,
                    is_stopped,
                    is_on_sight,
                },
            )
            .collect()
    })
}

proptest! {
    #[test]
    fn every_input_arrives_unchanged(
        (request, path) in generate_request(),
        context in option::of((vec(any::<(u32, bool)>(), 0..=16), prop_oneof![Just(0), any::<u64>()])),
        kind in generate_kind(),
        (sequence, needs_answer, accepts_notification) in any::<(u32, bool, bool)>(),
    ) {
        let prefix = context.map(|it| borsh::to_vec(&(0x80u8, it)).unwrap()).unwrap_or_default();
        let payload = prefix.into_iter().chain(borsh::to_vec(&request).unwrap()).collect();
        let nonce = Some([7; 8]);
        let input = Input { kind, sequence, payload, nonce, needs_answer, accepts_notification };
        let mut messages = Datagram::new();
        input.encode(&BASES, &mut messages).unwrap();
        messages.push(0xee);
        let mut remainder = &messages[..];
        prop_assert_eq!(&Input::decode(&mut remainder, &BASES, false).unwrap(), &input);
        prop_assert_eq!(remainder, [0xee]);
        prop_assert!(parse_path(&input.payload).unwrap().into_iter().map(SegmentId).eq(path));
    }

    #[test]
    fn every_answer_arrives_unchanged(
        (outcome, authority, kind) in (generate_outcome(), generate_authority(), generate_kind()),
        (is_removed, stop_order, cause) in any::<(bool, Option<u32>, Option<u32>)>(),
        (unconfirmed_mask, overlap_m) in (prop_oneof![Just(0), any::<u64>()], 49..52u16),
        (first_segment, path_length) in (prop_oneof![9 => Just(0), 1 => Just(1)], 0..=64u32),
        (height, batch_time_ms, has_result) in any::<(u64, u64, bool)>(),
        (configuration_number, merkle_path) in (11..14u32, vec(any::<[u8; 32]>(), 0..=4)),
    ) {
        let stop_order = stop_order.map(RestrictionId);
        let reply = TrainReply { outcome, is_removed, stop_order, authority, unconfirmed_mask };
        let answer = Answer {
            configuration_number,
            height,
            batch_time_ms,
            session_result: has_result.then_some(SessionResult { outcome: 0, session: 9, decision_prefix: b"journey" }),
            reply: encode_reply(&reply, overlap_m, cause),
            signature: [1; 64],
            merkle_path: &merkle_path,
        };
        let path: Vec<u32> = (first_segment..path_length).collect();
        let (input, mut messages) = (AnsweredInput { kind, path: &path }, Datagram::new());
        answer.encode(input, &BASES, &mut messages).unwrap();
        let mut remainder = &messages[..];
        prop_assert_eq!(Answer::decode(&mut remainder, input, &BASES), Ok(answer));
        prop_assert!(remainder.is_empty());
    }

    /// A faulty replica or a stolen train can send any messages.
    #[test]
    fn whatever_is_decoded_encodes_to_the_same_message(changes in vec((0..32usize, any::<u8>()), 1..6)) {
        let (input, path) = (create_input(), list_segments());
        let answered = AnsweredInput { kind: input.kind, path: &path };
        let [mut uplink, mut downlink, mut output] = [const { Datagram::new_const() }; 3];
        input.encode(&BASES, &mut uplink).unwrap();
        create_answer().encode(answered, &BASES, &mut downlink).unwrap();
        for messages in [&mut uplink, &mut downlink] {
            messages.extend([1; 100]);
            changes.iter().for_each(|(index, byte)| messages[*index] = *byte);
        }
        if let Ok(input) = Input::decode(&mut &uplink[..], &BASES, false) {
            input.encode(&BASES, &mut output).unwrap();
            prop_assert_eq!(Input::decode(&mut &output[..], &BASES, false), Ok(input));
        }
        if let Ok(answer) = Answer::decode(&mut &downlink[..], answered, &BASES) {
            output.clear();
            answer.encode(answered, &BASES, &mut output).unwrap();
            prop_assert_eq!(Answer::decode(&mut &output[..], answered, &BASES), Ok(answer));
        }
    }
}
