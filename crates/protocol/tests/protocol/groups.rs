use proptest::prelude::*;
use vumara_protocol::frame::*;
use vumara_protocol::*;

use crate::packed_inputs::generate_inputs;

fn create_answer(index: usize, decision: &[u8]) -> Answer {
    Answer {
        device: DeviceId((index as u32).wrapping_mul(0x9e37_79b9)),
        input_digest: Digest([index as u8; 32]),
        outcome: [Outcome::Executed, Outcome::KeysRevoked][index % 2],
        session: index as u32 / 7,
        height: 1 << (index % 64),
        batch_time_ms: 5,
        decision: decision[..decision.len() * (index % 5) / 4].to_vec(),
    }
}

/// Returns every answer in `bytes` with its path.
fn decode_answers(mut bytes: &[u8]) -> Result<Vec<(Answer, Vec<Digest>)>, DecodeError> {
    let mut answers = Vec::new();
    while let Some(frame) = ReplicaFrame::parse(&mut bytes)? {
        match frame {
            ReplicaFrame::Answer(frame) => {
                answers.push(frame.decode().map(|(answer, proof)| (answer, proof.path))?)
            }
            ReplicaFrame::AnswerGroup(frame) => {
                let group = frame.decode()?;
                let paths = group.compute_paths()?;
                answers.extend(group.answers.into_iter().zip(paths));
            }
            _ => {}
        }
    }
    Ok(answers)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn answer_groups_yield_each_selected_answer_with_its_path(
        selection in prop::collection::vec(any::<bool>(), 1..400),
        decision in prop::collection::vec(0..3u8, 0..2000),
        edits in prop::collection::vec((0..200usize, any::<u8>()), 10),
    ) {
        let answers = Vec::from_iter((0..selection.len()).map(|index| create_answer(index, &decision)));
        let tree = AnswerTree::new(answers.iter().map(Answer::compute_leaf).collect()).unwrap();
        let indexes = Vec::from_iter((0..selection.len()).filter(|&index| selection[index]));
        let (mut bytes, replica, signature) = (Vec::new(), ReplicaId::FIRST, Signature([7; 64]));
        write_answer_group_frames(&mut bytes, &answers, &tree, &indexes, replica, &signature);
        let expected = (indexes.iter())
            .map(|&index| (answers[index].clone(), tree.iter_path(index).copied().collect()));
        prop_assert_eq!(decode_answers(&bytes), Ok(expected.collect()));
        for (index, byte) in edits.into_iter().filter(|edit| edit.0 < bytes.len()) {
            let mut corrupted = bytes.clone();
            corrupted[index] = byte;
            for (answer, path) in decode_answers(&corrupted).unwrap_or_default() {
                let proof = AnswerProof { replica, signature, path };
                let is_signed = proof.compute_root(answer.compute_leaf()) == tree.root();
                prop_assert!(!is_signed || answers.contains(&answer));
            }
        }
    }

    #[test]
    fn a_full_input_group_fits_a_frame(mut inputs in generate_inputs(), is_constant in any::<bool>()) {
        if is_constant {
            inputs = vec![Input::default(); 300];
        }
        let mut group = InputGroup::default();
        inputs.retain(|input| group.has_room_for(input) && { group.push_input(input.clone()); true });
        prop_assume!(inputs.len() > 1);
        let (mut bytes, mut decoded) = (Vec::new(), InputList::default());
        group.write_frame(&mut bytes, MacTag([9; 16]));
        let Ok(Some(DeviceFrame::InputGroup(frame))) = DeviceFrame::parse(&mut &bytes[..]) else {
            panic!("expected a group, length={}", bytes.len());
        };
        frame.decode_into(&mut decoded).unwrap();
        prop_assert!(bytes.len() > 2 * inputs.len());
        prop_assert_eq!((frame.tag_sum, decoded.to_vec()), (MacTag([9; 16]), inputs));
    }
}
