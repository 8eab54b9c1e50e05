//! Rows of integers, stored by column with patched frame-of-reference coding.
//!
//! Rows form blocks of [`BLOCK_LENGTH`], and the last block may be shorter. A block starts with a
//! byte in which bit `i` says that column `i` follows. An absent column holds its previous base,
//! which starts at 0, in every row. A present column is:
//!
//! | Field | Encoding |
//! |---|---|
//! | `width` | one byte: 0 to 56 or 64, plus 128 if exceptions follow |
//! | base | the signed difference from the column's previous base |
//! | offsets | `width` bits per row, least significant first, padded to a whole byte |
//! | exceptions | a count byte, and for each a row index byte and a signed offset that replaces the row's |
//!
//! A value is the base plus its offset, modulo 2^64. Signed integers are zigzag LEB128.

use crate::DecodeError;
use crate::reader::Reader;
use multiversion::multiversion;

/// The rows per block.
pub(crate) const BLOCK_LENGTH: usize = 128;
const EXCEPTIONS_FLAG: u8 = 0x80;
/// The widest offset that one 8-byte load covers at every bit position.
const MAX_UNALIGNED_WIDTH: usize = 56;
/// A low value is an outlier beyond this many times the sampled interquartile range.
const OUTLIER_SPREAD_FACTOR: u64 = 16;
const MAX_COLUMN_BYTES: usize = 8 * BLOCK_LENGTH;

/// Appends `value` as an unsigned LEB128 integer.
#[inline]
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Maps two's complement integers of small magnitude to small unsigned ones.
#[inline]
pub(crate) fn encode_zigzag(value: u64) -> u64 {
    value << 1 ^ ((value as i64) >> 63) as u64
}

/// The inverse of [`encode_zigzag`].
#[inline]
pub(crate) fn decode_zigzag(value: u64) -> u64 {
    value >> 1 ^ (value & 1).wrapping_neg()
}

#[inline]
fn count_bits(value: u64) -> usize {
    (u64::BITS - value.leading_zeros()) as usize
}

#[inline]
fn create_mask(width: usize) -> u64 {
    ((1u128 << width) - 1) as u64
}

/// Returns the width that stores `offsets` in the fewest bits, counting exceptions.
#[inline(always)]
fn select_width(offsets: impl ExactSizeIterator<Item = u64>) -> usize {
    let row_count = offsets.len();
    let mut bit_counts = [0u8; BLOCK_LENGTH];
    for (bit_count, offset) in bit_counts.iter_mut().zip(offsets) {
        *bit_count = count_bits(offset) as u8;
    }
    let max_width = bit_counts.iter().fold(0, |max, count| max.max(*count));
    let (mut best, mut exception_bits) = ((64 * row_count, 64), 0);
    for width in (0..=usize::from(max_width)).rev() {
        if exception_bits > best.0 {
            break;
        } else if width <= MAX_UNALIGNED_WIDTH {
            best = best.min((width * row_count + exception_bits, width));
        }
        // A vector comparison per width is faster than a histogram, whose increments wait for each other.
        let count: u8 = bit_counts
            .iter()
            .map(|count| u8::from(*count == width as u8))
            .sum();
        exception_bits += usize::from(count) * 8 * (2 + width / 7);
    }
    best.1
}

/// Returns the least of the `values` that are no outliers. The overall minimum would let one
/// device with an unusual value widen the whole block.
#[inline(always)]
fn select_base(values: &[u64]) -> u64 {
    let mut sample = [0, 1, 2, 3, 4].map(|index| values[(2 * index + 1) * values.len() / 10]);
    sample.sort_unstable();
    let spread = (sample[3] - sample[1]).saturating_add(1);
    let lower_fence = sample[1].saturating_sub(spread.saturating_mul(OUTLIER_SPREAD_FACTOR));
    let distances = values.iter().map(|value| value.wrapping_sub(lower_fence));
    lower_fence.wrapping_add(distances.fold(u64::MAX, u64::min))
}

/// Appends the column unless all `values` equal `previous_base`, and returns whether it did.
#[multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512bw+avx512cd+lzcnt+bmi2",
    "x86_64+avx2+lzcnt+bmi2"
))]
fn write_column(output: &mut Vec<u8>, values: &[u64], previous_base: &mut u64) -> bool {
    let is_constant = (values.iter()).fold(0, |bits, value| bits | value ^ values[0]) == 0;
    if is_constant && values[0] == *previous_base {
        return false;
    }
    let base = if is_constant {
        values[0]
    } else {
        select_base(values)
    };
    let offsets = values.iter().map(|value| value.wrapping_sub(base));
    let width = if is_constant {
        0
    } else {
        select_width(offsets.clone())
    };
    let mask = create_mask(width);
    let exception_count = offsets.clone().filter(|&offset| offset > mask).count();
    output.push(width as u8 | (u8::from(exception_count > 0) * EXCEPTIONS_FLAG));
    write_varint(output, encode_zigzag(base.wrapping_sub(*previous_base)));
    *previous_base = base;
    if width > 0 {
        let (mut pending, mut pending_bits) = (0u128, 0);
        let mut write_bits = |bits: u64, bit_count: usize| {
            pending |= u128::from(bits) << pending_bits;
            pending_bits += bit_count;
            if pending_bits >= 64 {
                output.extend_from_slice(&(pending as u64).to_le_bytes());
                (pending, pending_bits) = (pending >> 64, pending_bits - 64);
            }
        };
        let get_offset = |value: &u64| value.wrapping_sub(base) & mask;
        // Narrow offsets are the common case, and four of them share a write.
        let (groups, ungrouped) = match 4 * width <= 64 {
            true => values.as_chunks::<4>(),
            false => (&[][..], values),
        };
        for group in groups {
            let bits = group
                .iter()
                .rfold(0, |bits, value| bits << width | get_offset(value));
            write_bits(bits, 4 * width);
        }
        (ungrouped.iter()).for_each(|value| write_bits(get_offset(value), width));
        output.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8)]);
    }
    if exception_count > 0 {
        output.push(exception_count as u8);
        for (index, offset) in offsets.enumerate().filter(|&(_, offset)| offset > mask) {
            output.push(index as u8);
            write_varint(output, encode_zigzag(offset));
        }
    }
    true
}

/// Encodes or decodes consecutive blocks of `N` columns, at most 8.
pub(crate) struct Columns<const N: usize> {
    /// The current block, by column and row.
    pub(crate) values: [[u64; BLOCK_LENGTH]; N],
    bases: [u64; N],
    /// Longer than any column by one word, so that every load is within bounds.
    packed_offsets: [u8; MAX_COLUMN_BYTES + 8],
}

impl<const N: usize> Columns<N> {
    #[inline]
    pub(crate) fn new() -> Self {
        const { assert!(N <= 8) };
        Self {
            values: [[0; BLOCK_LENGTH]; N],
            bases: [0; N],
            packed_offsets: [0; _],
        }
    }

    #[inline]
    pub(crate) fn set_row(&mut self, index: usize, row: [u64; N]) {
        for (column, value) in self.values.iter_mut().zip(row) {
            column[index] = value;
        }
    }

    #[inline]
    pub(crate) fn get_row(&self, index: usize) -> [u64; N] {
        std::array::from_fn(|column| self.values[column][index])
    }

    /// Appends the first `row_count` rows, at least one, as a block.
    pub(crate) fn write_block(&mut self, output: &mut Vec<u8>, row_count: usize) {
        let mask_index = output.len();
        output.push(0);
        for (index, (values, base)) in self.values.iter().zip(&mut self.bases).enumerate() {
            let is_present = write_column(output, &values[..row_count], base);
            output[mask_index] |= u8::from(is_present) << index;
        }
    }

    /// Reads a block of `row_count` rows. `fields` has each column's name and its most bits.
    pub(crate) fn read_block(
        &mut self,
        reader: &mut Reader<'_>,
        row_count: usize,
        fields: &[(&'static str, usize); N],
    ) -> Result<(), DecodeError> {
        let presence = reader.read_u8()?;
        if u32::from(presence) >> N != 0 {
            return Err(DecodeError::invalid_field("column_mask", presence));
        }
        for (index, &(field, max_bits)) in fields.iter().enumerate() {
            let (values, base) = (&mut self.values[index][..row_count], &mut self.bases[index]);
            let union = if presence >> index & 1 == 0 {
                values.fill(*base);
                *base
            } else {
                read_column(reader, values, base, &mut self.packed_offsets)?
            };
            if count_bits(union) > max_bits {
                let value = values.iter().fold(0, |max, &value| value.max(max));
                return Err(DecodeError::invalid_field(field, value));
            }
        }
        Ok(())
    }
}

/// Returns the bitwise or of the `values` that it has read.
#[multiversion(targets("x86_64+avx2+bmi2"))]
fn read_column(
    reader: &mut Reader<'_>,
    values: &mut [u64],
    previous_base: &mut u64,
    packed: &mut [u8; MAX_COLUMN_BYTES + 8],
) -> Result<u64, DecodeError> {
    let format = reader.read_u8()?;
    let width = usize::from(format & !EXCEPTIONS_FLAG);
    if width > MAX_UNALIGNED_WIDTH && width != 64 {
        return Err(DecodeError::invalid_field("column_width", width as u64));
    }
    let base = previous_base.wrapping_add(decode_zigzag(reader.read_varint("column_base")?));
    *previous_base = base;
    if width == 0 {
        values.fill(base);
    } else {
        let bytes = reader.read_slice((width * values.len()).div_ceil(8))?;
        packed[..bytes.len()].copy_from_slice(bytes);
        let mask = create_mask(width);
        let load_word = |bit: usize| {
            let word = packed[bit / 8 % MAX_COLUMN_BYTES..].first_chunk();
            u64::from_le_bytes(*word.expect("the buffer has a spare word")) >> (bit % 8)
        };
        // Narrow offsets are the common case, and four of them share a load.
        let grouped_count = if 4 * width <= MAX_UNALIGNED_WIDTH {
            values.len() / 4 * 4
        } else {
            0
        };
        let groups = values[..grouped_count].as_chunks_mut::<4>().0;
        for (index, group) in groups.iter_mut().enumerate() {
            let mut word = load_word(4 * index * width);
            for value in group {
                *value = base.wrapping_add(word & mask);
                word >>= width;
            }
        }
        for (index, value) in values.iter_mut().enumerate().skip(grouped_count) {
            *value = base.wrapping_add(load_word(index * width) & mask);
        }
    }
    if format & EXCEPTIONS_FLAG != 0 {
        for _ in 0..reader.read_u8()? {
            let index = reader.read_u8()?;
            let offset = decode_zigzag(reader.read_varint("exception_offset")?);
            let value = values.get_mut(usize::from(index));
            *value.ok_or(DecodeError::invalid_field("exception_index", index))? =
                base.wrapping_add(offset);
        }
    }
    Ok(values.iter().fold(0, |bits, value| bits | value))
}
