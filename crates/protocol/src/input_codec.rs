//! The inputs of a batch, sorted by device, in one of two encodings.
//!
//! From batch version 4 on they are the byte 255, and then as in [`crate::PackedInputs`].
//! In the earlier encoding, which takes about twice the bytes, each input is a flag byte and LEB128 integers, relative to the previous input:
//!
//! | Field | Encoding |
//! |---|---|
//! | flags | bits 0-1 `kind`, bits 2-4 `value`, bit 5 `generation` follows, bit 6 `session` follows, bit 7 an open has a payload |
//! | `device` | the difference from the previous input's |
//! | `generation`, `session` | only where they differ from the previous input's |
//! | `sequence` | as it is |
//! | `reference_height` | the zigzag difference from that of the previous input that is no open |
//! | payload | length and bytes, for requests and commands, and with bit 7 |

use crate::packed_inputs::{unpack_array, unpack_inputs, write_blocks, write_inputs};
use crate::reader::Reader;
use crate::{
    DecodeError, DeviceId, INPUT_HEADER_BYTES, Input, InputArray, InputHeader, InputKind,
    InputList, InputRef, PackedInput,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Starts the packed encoding. It is no valid flag byte.
const PACKED_MARKER: u8 = u8::MAX;
/// More inputs than the 7 largest sets of a tick have.
const MAX_PACKED_INPUTS: u32 = 1 << 20;
const GENERATION_FLAG: u8 = 1 << 5;
const SESSION_FLAG: u8 = 1 << 6;
/// The opens in stored batches of version 1 have no payload length.
const OPEN_PAYLOAD_FLAG: u8 = 1 << 7;
/// Flags, device, sequence and reference height take at least one byte each.
const MIN_ENCODED_BYTES: usize = 4;
/// The longest header has 32 bytes. Indexing modulo a power of two needs no bounds check.
const WINDOW_BYTES: usize = 64;

/// An encoded list of inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EncodedInputs {
    /// The number of inputs in `bytes`.
    pub input_count: u32,
    /// The inputs.
    pub bytes: Vec<u8>,
}

#[inline(always)]
fn has_payload_length(flags: u8) -> bool {
    flags & OPEN_PAYLOAD_FLAG != 0 || InputKind::from_low_bits(flags) >= InputKind::Request
}

/// Writes one header into a window that is longer than any header.
struct HeaderWriter<'a> {
    window: &'a mut [u8; WINDOW_BYTES],
    length: usize,
}

impl HeaderWriter<'_> {
    #[inline]
    fn write_varint(&mut self, mut value: u64) {
        // Lengths of 1 and 2 bytes alternate unpredictably, so they share a path without branches.
        while value >= 1 << 14 {
            self.window[self.length % WINDOW_BYTES] = value as u8 | 0x80;
            self.length += 1;
            value >>= 7;
        }
        let has_second_byte = value >= 0x80;
        self.window[self.length % WINDOW_BYTES] = value as u8 | u8::from(has_second_byte) << 7;
        self.window[(self.length + 1) % WINDOW_BYTES] = (value >> 7) as u8;
        self.length += 1 + usize::from(has_second_byte);
    }

    #[inline(always)]
    fn write_header(&mut self, input: InputRef<'_>, previous: &InputHeader) {
        let header = &input.header;
        let mut flags = header.kind as u8 | (header.value & 7) << 2;
        self.write_varint(header.device.0.wrapping_sub(previous.device.0).into());
        if header.generation != previous.generation {
            flags |= GENERATION_FLAG;
            self.write_varint(header.generation.into());
        }
        if header.session != previous.session {
            flags |= SESSION_FLAG;
            self.write_varint(header.session.into());
        }
        if header.kind == InputKind::Open && !input.payload.is_empty() {
            flags |= OPEN_PAYLOAD_FLAG;
        }
        self.window[0] = flags;
        self.write_varint(header.sequence.into());
        let difference = header
            .reference_height
            .wrapping_sub(previous.reference_height) as i64;
        self.write_varint(((difference << 1) ^ (difference >> 63)) as u64);
        if has_payload_length(flags) {
            self.write_varint((input.payload.len() as u16).into());
        }
    }
}

/// Encodes inputs one at a time. They are sorted by device and within their payload limits.
#[derive(Debug, Default)]
pub struct InputEncoder {
    bytes: Vec<u8>,
    length: usize,
    input_count: u32,
    previous: InputHeader,
}

impl InputEncoder {
    /// Creates an encoder that typically takes `inputs`, or a part of them, without growing.
    pub fn with_capacity_for(inputs: &InputList) -> Self {
        const TYPICAL_SAVING_BYTES: usize = INPUT_HEADER_BYTES - 9;
        Self {
            bytes: vec![0; inputs.as_bytes().len() - inputs.len() * TYPICAL_SAVING_BYTES],
            ..Self::default()
        }
    }

    /// Appends `input`.
    #[inline(always)]
    pub fn push(&mut self, input: InputRef<'_>) {
        let has_payload = input.header.kind.max_payload_bytes() > 0;
        let payload = if has_payload { input.payload } else { &[] };
        let required_length = self.length + WINDOW_BYTES + payload.len();
        if self.bytes.len() < required_length {
            self.bytes.resize(required_length * 3 / 2, 0);
        }
        let window = (self.bytes[self.length..].first_chunk_mut()).expect("resized above");
        let mut writer = HeaderWriter { window, length: 1 };
        writer.write_header(input, &self.previous);
        self.length += writer.length;
        if has_payload {
            self.bytes[self.length..][..payload.len()].copy_from_slice(payload);
            self.length += payload.len();
        }
        advance_reference(&mut self.previous, &input.header);
        self.input_count += 1;
    }

    /// Returns the encoding.
    pub fn finish(mut self) -> EncodedInputs {
        self.bytes.truncate(self.length);
        EncodedInputs {
            input_count: self.input_count,
            bytes: self.bytes,
        }
    }
}

impl From<&InputList> for EncodedInputs {
    fn from(inputs: &InputList) -> Self {
        let mut encoder = InputEncoder::with_capacity_for(inputs);
        inputs.iter().for_each(|input| encoder.push(input));
        encoder.finish()
    }
}

impl EncodedInputs {
    /// Encodes `inputs`, which are sorted by device and within their payload limits.
    pub fn encode<'a>(inputs: impl IntoIterator<Item = &'a Input>) -> Self {
        Self::from(&InputList::from_iter(inputs))
    }

    /// Packs `inputs`, which have strictly ascending slots and are within their payload limits.
    pub fn pack(inputs: &[InputRef<'_>]) -> Self {
        let mut bytes = Vec::with_capacity(8 * inputs.len());
        if !inputs.is_empty() {
            bytes.push(PACKED_MARKER);
            write_inputs(&mut bytes, inputs.len(), inputs.iter().copied());
        }
        Self {
            input_count: inputs.len() as u32,
            bytes,
        }
    }

    /// Like [`Self::pack`], for `inputs` whose payloads are canonical.
    pub fn from_packed<'a>(inputs: impl ExactSizeIterator<Item = PackedInput<'a>>) -> Self {
        let input_count = inputs.len();
        let mut bytes = Vec::with_capacity(8 * input_count);
        if input_count > 0 {
            bytes.push(PACKED_MARKER);
            let inputs = inputs.map(|input| (input.get_header(), input.payload));
            write_blocks(&mut bytes, input_count, inputs, Vec::extend_from_slice);
        }
        Self {
            input_count: input_count as u32,
            bytes,
        }
    }

    /// Returns the inputs if they are packed.
    fn unpack(&self) -> Result<Option<InputList>, DecodeError> {
        let Some((&PACKED_MARKER, packed)) = self.bytes.split_first() else {
            return Ok(None);
        };
        let inputs = unpack_inputs(packed, self.input_count.min(MAX_PACKED_INPUTS) as usize)?;
        match inputs.len() == self.input_count as usize {
            true => Ok(Some(inputs)),
            false => Err(DecodeError::invalid_field("input_count", self.input_count)),
        }
    }

    /// Decodes all inputs. Their devices are in ascending order. Memory use is at most 10 times
    /// the encoded length, or that of 2^20 inputs if they are packed.
    pub fn decode(&self) -> Result<Vec<Input>, DecodeError> {
        if let Some(inputs) = self.unpack()? {
            let mut decoded = Vec::with_capacity(inputs.len());
            decoded.extend(inputs.iter().map(Input::from));
            return Ok(decoded);
        }
        let mut inputs = Vec::with_capacity(self.check_input_count()?);
        self.visit_inputs(|input| inputs.push(input.into()))?;
        Ok(inputs)
    }

    /// Like [`Self::decode`], without an allocation per payload.
    pub fn decode_array(&self) -> Result<InputArray, DecodeError> {
        let Some((&PACKED_MARKER, packed)) = self.bytes.split_first() else {
            let mut inputs = InputArray::default();
            self.visit_inputs(|input| inputs.push(input))?;
            return Ok(inputs);
        };
        let inputs = unpack_array(packed, self.input_count.min(MAX_PACKED_INPUTS) as usize)?;
        match inputs.len() == self.input_count as usize {
            true => Ok(inputs),
            false => Err(DecodeError::invalid_field("input_count", self.input_count)),
        }
    }

    /// Like [`Self::decode`], and passes each input to `inspect`.
    #[inline]
    pub fn decode_list(
        &self,
        mut inspect: impl FnMut(InputRef<'_>),
    ) -> Result<InputList, DecodeError> {
        if let Some(inputs) = self.unpack()? {
            inputs.iter().for_each(inspect);
            return Ok(inputs);
        }
        let byte_count = self.check_input_count()? * INPUT_HEADER_BYTES + self.bytes.len();
        let mut inputs = InputList::with_byte_capacity(byte_count);
        self.visit_inputs(|input| {
            inspect(input);
            inputs.push(input);
        })?;
        Ok(inputs)
    }

    fn check_input_count(&self) -> Result<usize, DecodeError> {
        let input_count = self.input_count as usize;
        if input_count > self.bytes.len() / MIN_ENCODED_BYTES {
            return Err(DecodeError::invalid_field("input_count", self.input_count));
        }
        Ok(input_count)
    }

    /// Passes each input to `visit`, up to the first error.
    #[inline]
    pub fn visit_inputs(&self, mut visit: impl FnMut(InputRef<'_>)) -> Result<(), DecodeError> {
        if let Some(inputs) = self.unpack()? {
            inputs.iter().for_each(visit);
            return Ok(());
        }
        let mut reader = Reader(&self.bytes);
        let mut previous = InputHeader::default();
        for _ in 0..self.input_count {
            let input = decode_input(&mut reader, &previous)?;
            advance_reference(&mut previous, &input.header);
            visit(input);
        }
        reader.expect_end()
    }
}

/// An open's nonce is no height, so it does not become the reference for the next one.
#[inline]
fn advance_reference(previous: &mut InputHeader, header: &InputHeader) {
    let reference_height = match header.kind {
        InputKind::Open => previous.reference_height,
        _ => header.reference_height,
    };
    *previous = InputHeader {
        reference_height,
        ..*header
    };
}

#[inline(always)]
fn decode_input<'a>(
    reader: &mut Reader<'a>,
    previous: &InputHeader,
) -> Result<InputRef<'a>, DecodeError> {
    let flags = reader.read_u8()?;
    if flags & OPEN_PAYLOAD_FLAG != 0 && InputKind::from_low_bits(flags) != InputKind::Open {
        return Err(DecodeError::invalid_field("flags", flags));
    }
    let device_difference: u32 = reader.read_varint("device_difference")?;
    let Some(device) = previous.device.0.checked_add(device_difference) else {
        return Err(DecodeError::invalid_field(
            "device_difference",
            device_difference,
        ));
    };
    let mut header = InputHeader {
        device: DeviceId(device),
        kind: InputKind::from_low_bits(flags),
        value: flags >> 2 & 7,
        ..*previous
    };
    if flags & GENERATION_FLAG != 0 {
        header.generation = reader.read_varint("generation")?;
    }
    if flags & SESSION_FLAG != 0 {
        header.session = reader.read_varint("session")?;
    }
    header.sequence = reader.read_varint("sequence")?;
    let zigzag: u64 = reader.read_varint("height_difference")?;
    let difference = (zigzag >> 1) ^ (zigzag & 1).wrapping_neg();
    header.reference_height = previous.reference_height.wrapping_add(difference);
    if !has_payload_length(flags) {
        return Ok(InputRef {
            header,
            payload: &[],
        });
    }
    let length: u16 = reader.read_varint("payload_bytes")?;
    if usize::from(length) > header.kind.max_payload_bytes() {
        return Err(DecodeError::invalid_field("payload_bytes", length));
    }
    let payload = reader.read_slice(length.into())?;
    Ok(InputRef { header, payload })
}
