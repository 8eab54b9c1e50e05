use proptest::prelude::*;
use vumara_protocol::{
    DecodeError, DeviceId, Input, InputHeader, InputKind, InputList, InputRef, PackedInputs,
};

fn pack_inputs(inputs: &[Input]) -> PackedInputs {
    PackedInputs::pack(inputs.iter().map(InputRef::from))
}

/// Mostly near `base`, with outliers on both sides and a spread of any width.
fn generate_field(base: u64, width: u32) -> impl Strategy<Value = u64> {
    prop_oneof![
        12 => any::<u64>().prop_map(move |bits| base.wrapping_add(bits.unbounded_shr(64 - width))),
        1 => any::<u64>(),
        1 => Just(0),
    ]
}

fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
    let words = prop::collection::vec(generate_field(70_000, 4), 0..65);
    let word_list = (any::<u8>(), words, prop::collection::vec(0..3u8, 0..11));
    prop_oneof![
        prop::collection::vec(any::<u8>(), 0..20),
        word_list.prop_map(|(first, words, suffix)| {
            let words: Vec<_> = words.iter().map(|&word| word as u32).collect();
            [borsh::to_vec(&(first, words)).unwrap(), suffix].concat()
        }),
    ]
}

pub fn generate_inputs() -> impl Strategy<Value = Vec<Input>> {
    any::<[(u64, u8); 7]>().prop_flat_map(|shapes| {
        let fields = shapes.map(|(base, width)| generate_field(base, u32::from(width) % 65));
        let input = (fields, generate_payload()).prop_map(|(fields, payload)| {
            let header = InputHeader {
                device: DeviceId(fields[0] as u32),
                generation: fields[1] as u16,
                kind: InputKind::from_low_bits(fields[2] as u8),
                value: fields[3] as u8,
                session: fields[4] as u32,
                sequence: fields[5] as u32,
                reference_height: fields[6],
            };
            let length = payload.len().min(header.kind.max_payload_bytes());
            Input::new(header, &payload[..length])
        });
        prop::collection::vec(input, 0..300).prop_map(|mut inputs| {
            inputs.sort_by_key(|input| input.header.slot());
            inputs.dedup_by_key(|input| input.header.slot());
            inputs
        })
    })
}

fn create_report(index: u32) -> InputHeader {
    InputHeader {
        device: DeviceId(200 * index + index * index % 199),
        kind: InputKind::Report,
        value: index as u8 % 2,
        session: 50,
        sequence: 1_000_000 + index % 3,
        reference_height: 900_000_000 + u64::from(index % 29),
        ..InputHeader::default()
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn unpacking_inverts_packing(inputs in generate_inputs()) {
        let packed = pack_inputs(&inputs);
        prop_assert_eq!(packed.get_input_count(), Ok(inputs.len()));
        prop_assert_eq!(packed.unpack(inputs.len()), Ok(InputList::from(inputs)));
    }

    #[test]
    fn measured_payload_is_what_packing_adds(inputs in generate_inputs()) {
        for input in inputs.iter().filter(|input| input.header.kind.has_payload()) {
            let [length, empty_length] = [input.payload(), &[]]
                .map(|payload| pack_inputs(&[Input::new(input.header, payload)]).bytes.len());
            prop_assert_eq!(PackedInputs::measure_payload(input.payload()), length - empty_length + 1);
        }
    }

    #[test]
    fn a_corrupted_encoding_is_refused_or_yields_ascending_slots(
        inputs in generate_inputs(),
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 40),
    ) {
        for (index, byte) in edits {
            let mut packed = pack_inputs(&inputs);
            let index = index.index(packed.bytes.len());
            packed.bytes[index] = byte;
            if let Ok(list) = packed.unpack(300) {
                prop_assert_eq!(list.iter().count(), list.len());
                prop_assert!(list.iter().is_sorted_by(|a, b| a.header.slot() < b.header.slot()));
            }
            packed = pack_inputs(&inputs);
            packed.bytes.truncate(index);
            prop_assert!(packed.unpack(300).is_err());
        }
    }
}

#[test]
fn repeated_slots_and_excess_inputs_are_refused() {
    let [first, second] = [1, 2].map(|index| Input::new(create_report(index), &[]));
    for (inputs, max_input_count, expected_field) in [
        ([first.clone(), first.clone()], 2, "slot"),
        ([second.clone(), first.clone()], 2, "slot"),
        ([first, second], 1, "input_count"),
    ] {
        let error = pack_inputs(&inputs).unpack(max_input_count).unwrap_err();
        assert!(
            matches!(error, DecodeError::InvalidField { field, .. } if field == expected_field)
        );
    }
}

#[test]
fn an_outlier_does_not_widen_its_block() {
    let mut inputs = Vec::from_iter((0..1280).map(|index| Input::new(create_report(index), &[])));
    let regular_length = pack_inputs(&inputs).bytes.len();
    assert!(regular_length < 1280 * 5 / 2, "length={regular_length}");
    for (index, input) in (0u64..).zip(inputs.iter_mut().step_by(64)) {
        input.header = InputHeader {
            device: input.header.device,
            reference_height: index.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            ..InputHeader::default()
        };
    }
    assert!(pack_inputs(&inputs).bytes.len() <= regular_length + 20 * 24);
}
