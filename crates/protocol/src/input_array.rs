//! The decoded inputs of a batch, which need no allocation per payload and can be indexed.

use crate::{InputHeader, InputRef};

/// A list of inputs with all payloads in one buffer.
#[derive(Clone, Debug, Default)]
pub struct InputArray {
    /// Each header, and the end of its payload.
    pub(crate) rows: Vec<(InputHeader, usize)>,
    pub(crate) payloads: Vec<u8>,
}

impl InputArray {
    /// The number of inputs.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Returns whether there is no input.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Appends `input`.
    pub fn push(&mut self, input: InputRef<'_>) {
        self.payloads.extend_from_slice(input.payload);
        self.rows.push((input.header, self.payloads.len()));
    }

    /// Panics unless `index` is below the length.
    #[inline]
    pub fn get_header(&self, index: usize) -> &InputHeader {
        &self.rows[index].0
    }

    /// Panics unless `index` is below the length.
    #[inline]
    pub fn get_input(&self, index: usize) -> InputRef<'_> {
        let start = index.checked_sub(1).map_or(0, |it| self.rows[it].1);
        let (header, end) = self.rows[index];
        let payload = &self.payloads[start..end];
        InputRef { header, payload }
    }

    /// Iterates over the inputs.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = InputRef<'_>> + Clone {
        (0..self.len()).map(|index| self.get_input(index))
    }
}

impl<'a, I: Into<InputRef<'a>>> FromIterator<I> for InputArray {
    fn from_iter<T: IntoIterator<Item = I>>(inputs: T) -> Self {
        let mut array = Self::default();
        (inputs.into_iter()).for_each(|input| array.push(input.into()));
        array
    }
}
