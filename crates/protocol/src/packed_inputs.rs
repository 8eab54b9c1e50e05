//! The dense encoding of a list of inputs that is sorted by slot. It refers to no other list.
//!
//! It is the number of inputs in LEB128, and then blocks of [`crate::columns`] with one row per
//! header. `device` is the difference from the previous input's, modulo 2^32. Each block is followed
//! by the [payloads](crate::packed_payload) of its opens, requests and commands.

use crate::columns::{BLOCK_LENGTH, Columns, write_varint};
use crate::packed_payload::{
    is_canonical, measure_payload, read_payload, skip_payload, write_payload,
};
use crate::reader::Reader;
use crate::{
    DecodeError, DeviceId, HeaderWords, INPUT_HEADER_BYTES, Input, InputArray, InputHeader,
    InputKind, InputList, InputRef, MAX_COMMAND_BYTES,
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
        measure_payload(payload)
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

/// An input whose payload is still packed. Equal ones are the same input, and so are different
/// ones only if one of them is not canonical.
#[derive(Clone, Copy, Debug, Eq)]
pub struct PackedInput<'a> {
    /// See [`InputHeader::to_words`].
    pub header: HeaderWords,
    /// A valid encoding, as a [`PackedReader`] yields it. Empty for a kind without payload.
    pub payload: &'a [u8],
}

impl PartialEq for PackedInput<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let words = self.header.into_iter().zip(other.header);
        // Comparing two empty slices would call `memcmp`.
        words.fold(0, |bits, (first, second)| bits | first ^ second) == 0
            && (self.payload.is_empty() || self.payload == other.payload)
    }
}

impl PackedInput<'_> {
    /// Decodes the header.
    #[inline]
    pub fn get_header(&self) -> InputHeader {
        InputHeader::from_words(self.header)
    }

    /// Decodes the input.
    pub fn unpack(&self) -> Input {
        let (mut reader, mut buffer) = (Reader(self.payload), Vec::new());
        let payload = read_payload(&mut reader, MAX_COMMAND_BYTES, &mut buffer);
        Input::new(self.get_header(), payload.unwrap_or_default())
    }

    /// Returns the payload as [`PackedInputs::pack`] encodes it, if that differs from this encoding.
    #[inline]
    pub fn repack_payload(&self) -> Option<Vec<u8>> {
        (!self.payload.is_empty() && !is_canonical(self.payload)).then(|| {
            let mut bytes = Vec::new();
            write_payload(&mut bytes, self.unpack().payload());
            bytes
        })
    }
}

/// Reads [`PackedInputs`] block by block, and checks their payloads without decoding them. It fails
/// for exactly the encodings that [`PackedInputs::unpack`] refuses.
pub struct PackedReader<'a> {
    reader: Reader<'a>,
    remaining_count: usize,
    columns: Box<Columns<{ FIELDS.len() }>>,
    device: u32,
    next_slot: u64,
}

impl<'a> PackedReader<'a> {
    /// Fails if `inputs` state more than `max_input_count` inputs.
    pub fn new(inputs: &'a PackedInputs, max_input_count: usize) -> Result<Self, DecodeError> {
        let mut reader = Reader(&inputs.bytes);
        Ok(Self {
            remaining_count: read_input_count(&mut reader, max_input_count)?,
            reader,
            columns: Box::new(Columns::new()),
            device: 0,
            next_slot: 0,
        })
    }

    /// The number of inputs that the encoding states, and that are not read yet.
    pub fn count_remaining(&self) -> usize {
        self.remaining_count
    }

    /// Replaces the contents of `inputs` by the next block, which is empty at the end.
    pub fn read_block(&mut self, inputs: &mut Vec<PackedInput<'a>>) -> Result<(), DecodeError> {
        inputs.clear();
        let row_count = BLOCK_LENGTH.min(self.remaining_count);
        if row_count == 0 {
            return self.reader.expect_end();
        }
        self.remaining_count -= row_count;
        (self.columns).read_block(&mut self.reader, row_count, &FIELDS)?;
        let (mut device, mut next_slot, mut unordered_slot) = (self.device, self.next_slot, None);
        let mut has_payloads = false;
        inputs.extend((0..row_count).map(|index| {
            let header = decode_row(self.columns.get_row(index), &mut device);
            if header.slot() < next_slot {
                unordered_slot = Some(header.slot());
            }
            next_slot = header.slot() + 1;
            has_payloads |= header.kind.has_payload();
            PackedInput {
                header: header.to_words(),
                payload: &[],
            }
        }));
        (self.device, self.next_slot) = (device, next_slot);
        if let Some(slot) = unordered_slot {
            return Err(DecodeError::invalid_field("slot", slot));
        }
        for input in inputs.iter_mut().take_while(|_| has_payloads) {
            let kind = input.get_header().kind;
            if kind.has_payload() {
                input.payload = skip_payload(&mut self.reader, kind.max_payload_bytes())?;
            }
        }
        Ok(())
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

/// Like [`unpack_inputs`].
pub(crate) fn unpack_array(
    bytes: &[u8],
    max_input_count: usize,
) -> Result<InputArray, DecodeError> {
    let mut reader = Reader(bytes);
    let input_count = read_input_count(&mut reader, max_input_count)?;
    let mut array = InputArray {
        rows: Vec::with_capacity(input_count),
        payloads: Vec::with_capacity(3 * bytes.len()),
    };
    let (mut columns, mut buffer) = (Columns::new(), Vec::new());
    let (mut device, mut next_slot) = (0, 0);
    for first_index in (0..input_count).step_by(BLOCK_LENGTH) {
        let row_count = BLOCK_LENGTH.min(input_count - first_index);
        columns.read_block(&mut reader, row_count, &FIELDS)?;
        for index in 0..row_count {
            let header = decode_row(columns.get_row(index), &mut device);
            if std::mem::replace(&mut next_slot, header.slot() + 1) > header.slot() {
                return Err(DecodeError::invalid_field("slot", header.slot()));
            }
            if header.kind.has_payload() {
                let payload =
                    read_payload(&mut reader, header.kind.max_payload_bytes(), &mut buffer)?;
                array.payloads.extend_from_slice(payload);
            }
            array.rows.push((header, array.payloads.len()));
        }
    }
    reader.expect_end()?;
    Ok(array)
}

/// Appends the `input_count` `inputs`. They may be in any order, which only costs bytes.
pub(crate) fn write_inputs<'a>(
    output: &mut Vec<u8>,
    input_count: usize,
    inputs: impl Iterator<Item = InputRef<'a>>,
) {
    let inputs = inputs.map(|input| (input.header, input.payload));
    write_blocks(output, input_count, inputs, write_payload);
}

/// Like [`write_inputs`], with the payloads that `append_payload` makes of those of `inputs`.
#[inline]
pub(crate) fn write_blocks<'a>(
    output: &mut Vec<u8>,
    input_count: usize,
    mut inputs: impl Iterator<Item = (InputHeader, &'a [u8])>,
    append_payload: impl Fn(&mut Vec<u8>, &[u8]),
) {
    write_varint(output, input_count as u64);
    let (mut columns, mut payloads) = (Columns::new(), Vec::new());
    let mut previous_device = 0;
    for _ in 0..input_count.div_ceil(BLOCK_LENGTH) {
        let mut row_count = 0;
        for (header, payload) in inputs.by_ref().take(BLOCK_LENGTH) {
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
                append_payload(&mut payloads, payload);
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
    let input_count = read_input_count(reader, max_input_count)?;
    inputs.reserve_bytes(input_count * INPUT_HEADER_BYTES + 2 * reader.0.len());
    let (mut columns, mut payload) = (Columns::new(), Vec::new());
    let (mut device, mut headers) = (0u32, [[0; INPUT_HEADER_BYTES]; BLOCK_LENGTH]);
    for first_index in (0..input_count).step_by(BLOCK_LENGTH) {
        let row_count = BLOCK_LENGTH.min(input_count - first_index);
        columns.read_block(reader, row_count, &FIELDS)?;
        // Headers without a payload are appended in runs, which saves a capacity check for each.
        let mut run_start = 0;
        for index in 0..row_count {
            let header = decode_row(columns.get_row(index), &mut device);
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

#[inline]
fn read_input_count(reader: &mut Reader<'_>, max_input_count: usize) -> Result<usize, DecodeError> {
    let input_count: usize = reader.read_varint("input_count")?;
    if input_count > max_input_count.min(reader.0.len().saturating_mul(BLOCK_LENGTH)) {
        let value = input_count as u64;
        return Err(DecodeError::invalid_field("input_count", value));
    }
    Ok(input_count)
}

/// Advances `device` from the previous row's to this one's.
#[inline(always)]
fn decode_row(row: [u64; FIELDS.len()], device: &mut u32) -> InputHeader {
    let [difference, generation, kind, value, session, sequence, time] = row;
    *device = device.wrapping_add(difference as u32);
    InputHeader {
        device: DeviceId(*device),
        generation: generation as u16,
        kind: InputKind::from_low_bits((kind ^ KIND_MASK) as u8),
        value: value as u8,
        session: session as u32,
        sequence: sequence as u32,
        reference_height: time,
    }
}
