//! Many inputs in one buffer, so that a list needs no allocation per payload.

use crate::{HeaderWords, INPUT_HEADER_BYTES, Input, InputHeader, InputRef};

/// A list of inputs in the form that an input set's digest covers: each header's encoding, and for
/// a request or a command the payload's length in 2 bytes and the payload.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InputList {
    bytes: Vec<u8>,
    input_count: usize,
}

impl InputList {
    /// Creates a list that holds `byte_count` bytes without growing.
    pub fn with_byte_capacity(byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(byte_count),
            input_count: 0,
        }
    }

    /// Makes room for `byte_count` more bytes.
    pub(crate) fn reserve_bytes(&mut self, byte_count: usize) {
        self.bytes.reserve(byte_count);
    }

    /// The number of inputs.
    pub fn len(&self) -> usize {
        self.input_count
    }

    /// Returns whether there is no input.
    pub fn is_empty(&self) -> bool {
        self.input_count == 0
    }

    /// The inputs, one after another.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Appends `input`, whose payload is within its kind's limit.
    #[inline]
    pub fn push(&mut self, input: InputRef<'_>) {
        self.bytes.extend_from_slice(&input.header.to_bytes());
        if input.header.kind.has_payload() {
            let length = input.payload.len() as u16;
            self.bytes.extend_from_slice(&length.to_le_bytes());
            (self.bytes).extend_from_slice(&input.payload[..length.into()]);
        }
        self.input_count += 1;
    }

    /// Appends the encoded `headers` of inputs whose kinds have no payload.
    #[inline]
    pub(crate) fn extend_headers(&mut self, headers: &[[u8; INPUT_HEADER_BYTES]]) {
        self.bytes.extend_from_slice(headers.as_flattened());
        self.input_count += headers.len();
    }

    /// Appends an input of another list.
    #[inline]
    pub fn push_record(&mut self, record: InputRecord<'_>) {
        record.append_bytes(&mut self.bytes);
        self.input_count += 1;
    }

    /// Moves all inputs of `other` to the end of this list.
    pub fn append(&mut self, other: &mut Self) {
        self.bytes.append(&mut other.bytes);
        self.input_count += std::mem::take(&mut other.input_count);
    }

    /// Removes all inputs.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.input_count = 0;
    }

    /// Iterates over the inputs.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = InputRef<'_>> + Clone {
        self.iter_records().map(InputRecord::to_input)
    }

    /// Iterates over the inputs without decoding them.
    #[inline]
    pub fn iter_records(&self) -> InputRecords<'_> {
        InputRecords(&self.bytes)
    }

    /// Copies the inputs.
    pub fn to_vec(&self) -> Vec<Input> {
        self.iter().map(Input::from).collect()
    }
}

impl<'a, I: Into<InputRef<'a>>> FromIterator<I> for InputList {
    fn from_iter<T: IntoIterator<Item = I>>(inputs: T) -> Self {
        let mut list = Self::default();
        inputs.into_iter().for_each(|input| list.push(input.into()));
        list
    }
}

impl From<Vec<Input>> for InputList {
    fn from(inputs: Vec<Input>) -> Self {
        inputs.iter().collect()
    }
}

/// One input of an [`InputList`]. Two records are equal if their inputs are.
#[derive(Clone, Copy, Debug)]
pub struct InputRecord<'a> {
    header: &'a [u8; INPUT_HEADER_BYTES],
    /// The payload's length and the payload, if the input's kind has one.
    tail: &'a [u8],
}

impl PartialEq for InputRecord<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.header == other.header && (self.tail.is_empty() || self.tail == other.tail)
    }
}

impl<'a> InputRecord<'a> {
    /// Appends the input as [`InputList::as_bytes`] has it.
    #[inline]
    pub fn append_bytes(self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.header);
        if !self.tail.is_empty() {
            output.extend_from_slice(self.tail);
        }
    }

    /// See [`InputHeader::to_words`].
    #[inline]
    pub fn get_header_words(self) -> HeaderWords {
        std::array::from_fn(|index| u64::from_le_bytes(self.header.as_chunks().0[index]))
    }

    /// Decodes the input.
    #[inline]
    pub fn to_input(self) -> InputRef<'a> {
        InputRef {
            header: InputHeader::from_words(self.get_header_words()),
            payload: self.tail.get(size_of::<u16>()..).unwrap_or_default(),
        }
    }
}

/// See [`InputList::iter_records`].
#[derive(Clone, Debug, Default)]
pub struct InputRecords<'a>(&'a [u8]);

impl<'a> Iterator for InputRecords<'a> {
    type Item = InputRecord<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (header, mut rest) = self.0.split_first_chunk()?;
        let mut record = InputRecord { header, tail: &[] };
        if record.to_input().header.kind.has_payload() {
            let length = usize::from(u16::from_le_bytes(*rest.first_chunk()?));
            record.tail = rest.split_off(..size_of::<u16>() + length)?;
        }
        self.0 = rest;
        Some(record)
    }
}
