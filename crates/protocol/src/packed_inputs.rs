//! The dense encoding of a list of inputs that is sorted by slot. It refers to no other list.
//!
//! It is the number of inputs in LEB128, and then blocks of [`crate::columns`] with one row per
//! header. `device` is the difference from the previous input's, modulo 2^32. Each block is followed
//! by the payloads of its requests and commands. A payload starts with a LEB128 `form`:
//!
//! | `form` | Payload | Encoding |
//! |---|---|---|
//! | `2 * length` | Any | Its bytes |
//! | `2 * (16 * count + suffix_length) + 1` | One byte, `count` as a `u32`, `count` more `u32`s, and a suffix of up to 8 bytes | The byte; each word as the zigzag LEB128 difference from the previous one; the suffix as a LEB128 integer |
//!
//! The second form fits a path, whose segment numbers are nearly consecutive.

use crate::columns::{BLOCK_LENGTH, Columns, decode_zigzag, encode_zigzag, write_varint};
use crate::reader::Reader;
use crate::{
    DecodeError, DeviceId, INPUT_HEADER_BYTES, InputHeader, InputKind, InputList, InputRef,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// `kind` is stored exclusive-ored with this, so that the commonest kind is the least.
const KIND_MASK: u64 = InputKind::Report as u64;
const FIELDS: [(&str, usize); 7] = [
    ("device_difference", 32),
    ("generation", 16),
    ("kind", 2),
    ("value", 8),
    ("session", 32),
    ("sequence", 32),
    ("timestamp", 64),
];

/// An encoded list of inputs, with at most one per slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PackedInputs {
    /// The encoding. Several encodings may give the same list.
    pub bytes: Vec<u8>,
}

impl Default for PackedInputs {
    fn default() -> Self {
        Self::pack(std::iter::empty())
    }
}

impl PackedInputs {
    /// Encodes `inputs`, which have strictly ascending slots and are within their payload limits.
    pub fn pack<'a>(inputs: impl Iterator<Item = InputRef<'a>> + Clone) -> Self {
        let input_count = inputs.clone().count();
        let mut bytes = Vec::with_capacity(32 + 6 * input_count);
        write_inputs(&mut bytes, input_count, inputs);
        Self { bytes }
    }

    /// Returns the length of the encoding of `payload`, for a kind that has one.
    #[inline]
    pub fn measure_payload(payload: &[u8]) -> usize {
        let measure_varint = |value: u64| (value | 1).ilog2() as usize / 7 + 1;
        let word_list_length = split_word_list(payload).map(|list| {
            1 + measure_varint(list.get_form())
                + list.iter_differences().map(measure_varint).sum::<usize>()
                + measure_varint(list.get_suffix_value())
        });
        (word_list_length.filter(|length| *length <= payload.len()))
            .unwrap_or(measure_varint(2 * payload.len() as u64) + payload.len())
    }

    /// Returns the number of inputs that the encoding states.
    pub fn get_input_count(&self) -> Result<usize, DecodeError> {
        Reader(&self.bytes).read_varint("input_count")
    }

    /// Decodes at most `max_input_count` inputs, whose slots are strictly ascending. They still
    /// need [`InputRef::validate`]. The list has at most 31 bytes per input plus 8 per encoded byte.
    pub fn unpack(&self, max_input_count: usize) -> Result<InputList, DecodeError> {
        unpack_inputs(&self.bytes, max_input_count)
    }
}

/// See [`PackedInputs::unpack`].
pub(crate) fn unpack_inputs(
    bytes: &[u8],
    max_input_count: usize,
) -> Result<InputList, DecodeError> {
    let (mut reader, mut inputs) = (Reader(bytes), InputList::default());
    let mut next_slot = 0;
    read_inputs(&mut reader, max_input_count, &mut inputs, |header| {
        if header.slot() < next_slot {
            return Err(DecodeError::invalid_field("slot", header.slot()));
        }
        next_slot = header.slot() + 1;
        Ok(())
    })?;
    reader.expect_end()?;
    Ok(inputs)
}

/// Appends the `input_count` `inputs`. They may be in any order, which only costs bytes.
pub(crate) fn write_inputs<'a>(
    output: &mut Vec<u8>,
    input_count: usize,
    mut inputs: impl Iterator<Item = InputRef<'a>>,
) {
    write_varint(output, input_count as u64);
    let (mut columns, mut payloads) = (Columns::new(), Vec::new());
    let mut previous_device = 0;
    for _ in 0..input_count.div_ceil(BLOCK_LENGTH) {
        let mut row_count = 0;
        for InputRef { header, payload } in inputs.by_ref().take(BLOCK_LENGTH) {
            let row = [
                header.device.0.wrapping_sub(previous_device).into(),
                header.generation.into(),
                header.kind as u64 ^ KIND_MASK,
                header.value.into(),
                header.session.into(),
                header.sequence.into(),
                header.reference_height,
            ];
            columns.set_row(row_count, row);
            (previous_device, row_count) = (header.device.0, row_count + 1);
            if header.kind.has_payload() {
                write_payload(&mut payloads, payload);
            }
        }
        columns.write_block(output, row_count);
        output.append(&mut payloads);
    }
}

/// Appends what [`write_inputs`] wrote to `inputs`, and passes each header to `check_header`.
#[inline]
pub(crate) fn read_inputs(
    reader: &mut Reader<'_>,
    max_input_count: usize,
    inputs: &mut InputList,
    mut check_header: impl FnMut(&InputHeader) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    let input_count: usize = reader.read_varint("input_count")?;
    if input_count > max_input_count.min(reader.0.len().saturating_mul(BLOCK_LENGTH)) {
        let value = input_count as u64;
        return Err(DecodeError::invalid_field("input_count", value));
    }
    inputs.reserve_bytes(input_count * INPUT_HEADER_BYTES + 2 * reader.0.len());
    let (mut columns, mut payload) = (Columns::new(), Vec::new());
    let (mut device, mut headers) = (0u32, [[0; INPUT_HEADER_BYTES]; BLOCK_LENGTH]);
    for first_index in (0..input_count).step_by(BLOCK_LENGTH) {
        let row_count = BLOCK_LENGTH.min(input_count - first_index);
        columns.read_block(reader, row_count, &FIELDS)?;
        // Headers without a payload are appended in runs, which saves a capacity check for each.
        let mut run_start = 0;
        for index in 0..row_count {
            let [difference, generation, kind, value, session, sequence, time] =
                columns.get_row(index);
            device = device.wrapping_add(difference as u32);
            let header = InputHeader {
                device: DeviceId(device),
                generation: generation as u16,
                kind: InputKind::from_low_bits((kind ^ KIND_MASK) as u8),
                value: value as u8,
                session: session as u32,
                sequence: sequence as u32,
                reference_height: time,
            };
            check_header(&header)?;
            if !header.kind.has_payload() {
                headers[index] = header.to_bytes();
                continue;
            }
            if run_start < index {
                inputs.extend_headers(&headers[run_start..index]);
            }
            run_start = index + 1;
            let payload = read_payload(reader, header.kind.max_payload_bytes(), &mut payload)?;
            inputs.push(InputRef { header, payload });
        }
        inputs.extend_headers(&headers[run_start..row_count]);
    }
    Ok(())
}

/// A payload that fits the second form.
struct WordList<'a> {
    first_byte: u8,
    words: &'a [[u8; 4]],
    suffix: &'a [u8],
}

impl WordList<'_> {
    #[inline]
    fn get_form(&self) -> u64 {
        (2 * (16 * self.words.len() + self.suffix.len()) + 1) as u64
    }

    #[inline]
    fn iter_differences(&self) -> impl Iterator<Item = u64> {
        let mut previous = 0;
        self.words.iter().map(move |&bytes| {
            let word = u64::from(u32::from_le_bytes(bytes));
            encode_zigzag(word.wrapping_sub(std::mem::replace(&mut previous, word)))
        })
    }

    #[inline]
    fn get_suffix_value(&self) -> u64 {
        (self.suffix.iter()).rfold(0, |value, &byte| value << 8 | u64::from(byte))
    }
}

#[inline]
fn split_word_list(payload: &[u8]) -> Option<WordList<'_>> {
    let mut reader = Reader(payload);
    let (first_byte, count) = (reader.read_u8().ok()?, reader.read_u32().ok()?);
    let words = reader.read_slice((count as usize).checked_mul(4)?).ok()?;
    (reader.0.len() <= 8).then_some(WordList {
        first_byte,
        words: words.as_chunks().0,
        suffix: reader.0,
    })
}

fn write_payload(output: &mut Vec<u8>, payload: &[u8]) {
    let start = output.len();
    if let Some(list) = split_word_list(payload) {
        write_varint(output, list.get_form());
        output.push(list.first_byte);
        (list.iter_differences()).for_each(|difference| write_varint(output, difference));
        write_varint(output, list.get_suffix_value());
        if output.len() - start <= payload.len() {
            return;
        }
        output.truncate(start);
    }
    write_varint(output, 2 * payload.len() as u64);
    output.extend_from_slice(payload);
}

/// It is not inlined, so that the loop over reports keeps its values in registers.
#[inline(never)]
fn read_payload<'a, 'b: 'a>(
    reader: &mut Reader<'b>,
    max_length: usize,
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8], DecodeError> {
    let form: u32 = reader.read_varint("payload_form")?;
    let (count, suffix_length) = (form / 32, (form / 2 % 16) as usize);
    let is_word_list = form % 2 == 1;
    let length = match is_word_list {
        true => 5 + 4 * count as usize + suffix_length,
        false => form as usize / 2,
    };
    if length > max_length || (is_word_list && suffix_length > 8) {
        return Err(DecodeError::invalid_field("payload_form", form));
    }
    if !is_word_list {
        return reader.read_slice(length);
    }
    if buffer.len() < length + 8 {
        buffer.resize(length + 8, 0);
    }
    buffer[0] = reader.read_u8()?;
    buffer[1..5].copy_from_slice(&count.to_le_bytes());
    let (words, suffix) = buffer[5..].split_at_mut(4 * count as usize);
    // A local cursor stays in registers.
    let (mut cursor, mut word) = (Reader(reader.0), 0u32);
    for bytes in words.as_chunks_mut().0 {
        let difference = match *cursor.0 {
            [byte @ ..0x80, ref rest @ ..] => {
                cursor.0 = rest;
                byte.into()
            }
            _ => cursor.read_varint("word_difference")?,
        };
        word = word.wrapping_add(decode_zigzag(difference) as u32);
        *bytes = word.to_le_bytes();
    }
    suffix[..8].copy_from_slice(&cursor.read_varint::<u64>("suffix")?.to_le_bytes());
    reader.0 = cursor.0;
    Ok(&buffer[..length])
}
