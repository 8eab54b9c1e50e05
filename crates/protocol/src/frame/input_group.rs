//! Many inputs in one frame, under the sum of their tags.

use super::{
    INPUT_GROUP_TYPE, MAX_DEVICE_FRAME_BYTES, TAG_BYTES, write_frame, write_tagged_input_frame,
};
use crate::packed_inputs::{read_inputs, write_inputs};
use crate::reader::Reader;
use crate::{DecodeError, Input, InputList, InputRef, MacTag};

/// The most inputs or acknowledgements in one frame.
pub const MAX_GROUP_LENGTH: usize = 256;
/// Bounds the encoding of an input besides its payload, with its share of the frame's fixed part.
const MAX_ROW_BYTES: usize = 64;
/// Bounds the column headers of two blocks, the count and the type.
const MAX_FIXED_BYTES: usize = 200;
/// A group is padded to this length, which bounds the work that a received byte can cause.
const MIN_BYTES_PER_INPUT: usize = 2;

/// Collects inputs, and encodes them once for all of their connections.
#[derive(Debug, Default)]
pub struct InputGroup {
    inputs: Vec<Input>,
    payload_byte_count: usize,
    /// Empty until the first [`Self::write_frame`].
    encoding: Vec<u8>,
}

impl InputGroup {
    /// Returns whether the group has no input.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Returns whether `input` fits. Any input fits an empty group.
    #[inline]
    pub fn has_room_for(&self, input: &Input) -> bool {
        let row_count = self.inputs.len() + 1;
        let byte_count =
            row_count * MAX_ROW_BYTES + self.payload_byte_count + input.payload().len();
        self.is_empty()
            || (row_count <= MAX_GROUP_LENGTH
                && byte_count + MAX_FIXED_BYTES + TAG_BYTES <= MAX_DEVICE_FRAME_BYTES)
    }

    /// Adds `input`, for which the group has room.
    #[inline]
    pub fn push_input(&mut self, input: Input) {
        self.payload_byte_count += input.payload().len();
        self.inputs.push(input);
        self.encoding.clear();
    }

    /// Appends the frame to `output`. `tag_sum` is the sum of the inputs' tags for its connection.
    /// A single input gets its own frame type, which is shorter.
    pub fn write_frame(&mut self, output: &mut Vec<u8>, tag_sum: MacTag) {
        if let [input] = &self.inputs[..] {
            return write_tagged_input_frame(output, input, tag_sum);
        }
        if self.encoding.is_empty() {
            // The sort is stable, so the inputs of one device stay in order.
            self.inputs.sort_by_key(|input| input.header.device);
            let (count, inputs) = (self.inputs.len(), self.inputs.iter().map(InputRef::from));
            write_inputs(&mut self.encoding, count, inputs);
            let padded_length = self.encoding.len().max(count * MIN_BYTES_PER_INPUT);
            self.encoding.resize(padded_length, 0);
        }
        write_frame(output, INPUT_GROUP_TYPE, |body| {
            body.extend_from_slice(&tag_sum.0);
            body.extend_from_slice(&self.encoding);
        });
    }

    /// Removes all inputs.
    pub fn clear(&mut self) {
        self.inputs.clear();
        self.payload_byte_count = 0;
    }
}

/// A received group of inputs whose tags have not been checked.
#[derive(Clone, Copy, Debug)]
pub struct InputGroupFrame<'a> {
    /// Must equal [`super::sum_input_tags`] of the inputs.
    pub tag_sum: MacTag,
    pub(super) encoding: &'a [u8],
}

impl InputGroupFrame<'_> {
    /// Replaces the contents of `inputs` by the frame's.
    pub fn decode_into(&self, inputs: &mut InputList) -> Result<(), DecodeError> {
        let max_input_count = MAX_GROUP_LENGTH.min(self.encoding.len() / MIN_BYTES_PER_INPUT);
        let mut reader = Reader(self.encoding);
        inputs.clear();
        read_inputs(&mut reader, max_input_count, inputs, |_| Ok(()))?;
        let is_padding = self.encoding.len() == inputs.len() * MIN_BYTES_PER_INPUT
            && reader.0.iter().all(|&byte| byte == 0);
        match inputs.len() {
            0 => Err(DecodeError::invalid_field("input_count", 0u8)),
            _ if is_padding => Ok(()),
            _ => reader.expect_end(),
        }
    }
}
