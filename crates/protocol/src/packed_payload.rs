//! The dense encoding of an input's payload. It starts with a LEB128 `form`:
//!
//! | `form` | Payload | Encoding |
//! |---|---|---|
//! | `2 * length` | Any | Its bytes |
//! | `2 * (16 * count + suffix_length) + 1` | One byte, `count` as a `u32`, `count` more `u32`s, and a suffix of up to 8 bytes | The byte; each word as the zigzag LEB128 difference from the previous one; the suffix as a LEB128 integer |
//!
//! The second form fits a path, whose segment numbers are nearly consecutive.
//! Several encodings give the same payload. The one that [`write_payload`] chooses is *canonical*.

use crate::DecodeError;
use crate::columns::{decode_zigzag, encode_zigzag, write_varint};
use crate::reader::Reader;

const WORD_BYTES: usize = size_of::<u64>();
/// The highest bit of each byte, which says that a LEB128 integer continues.
const CONTINUATION_FLAGS: u64 = 0x8080_8080_8080_8080;
/// The zigzag difference of two `u32`s has 33 bits.
const MAX_DIFFERENCE_BYTES: usize = 5;

/// A payload that fits the second form.
struct WordList<'a> {
    first_byte: u8,
    words: &'a [[u8; 4]],
    suffix: &'a [u8],
}

impl WordList<'_> {
    #[inline]
    fn get_form(&self) -> u64 {
        encode_form(self.words.len(), self.suffix.len())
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
fn encode_form(word_count: usize, suffix_length: usize) -> u64 {
    (2 * (16 * word_count + suffix_length) + 1) as u64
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

/// Returns the number of bytes that [`write_payload`] appends.
#[inline]
pub(crate) fn measure_payload(payload: &[u8]) -> usize {
    let word_list_length = split_word_list(payload).map(|list| {
        1 + measure_varint(list.get_form())
            + list.iter_differences().map(measure_varint).sum::<usize>()
            + measure_varint(list.get_suffix_value())
    });
    (word_list_length.filter(|length| *length <= payload.len()))
        .unwrap_or(measure_varint(2 * payload.len() as u64) + payload.len())
}

#[inline]
fn measure_varint(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Appends the canonical encoding of `payload`.
pub(crate) fn write_payload(output: &mut Vec<u8>, payload: &[u8]) {
    let start = output.len();
    if let Some(list) = split_word_list(payload) {
        write_varint(output, list.get_form());
        output.push(list.first_byte);
        let mut end = output.len();
        output.resize(
            end + MAX_DIFFERENCE_BYTES * list.words.len() + WORD_BYTES,
            0,
        );
        let bytes = &mut output[..];
        // Short and long differences alternate unpredictably, so they share a path without branches.
        for difference in list.iter_differences() {
            let groups = (0..MAX_DIFFERENCE_BYTES)
                .fold(0, |bits, it| bits | difference << it & 0x7f << (8 * it));
            let last_index = (groups | 1).ilog2() as usize / 8;
            let flags = CONTINUATION_FLAGS & !(u64::MAX << (8 * last_index));
            bytes[end..end + WORD_BYTES].copy_from_slice(&(groups | flags).to_le_bytes());
            end += last_index + 1;
        }
        output.truncate(end);
        write_varint(output, list.get_suffix_value());
        if output.len() - start <= payload.len() {
            return;
        }
        output.truncate(start);
    }
    write_varint(output, 2 * payload.len() as u64);
    output.extend_from_slice(payload);
}

/// What the `form` of an encoding states.
struct Form {
    /// Of the decoded payload.
    length: usize,
    /// The number of words and the length of the suffix, in the second form.
    word_list: Option<(u32, usize)>,
}

#[inline(always)]
fn read_form(reader: &mut Reader<'_>, max_length: usize) -> Result<Form, DecodeError> {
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
    let word_list = is_word_list.then_some((count, suffix_length));
    Ok(Form { length, word_list })
}

/// Like [`read_payload`], but returns the encoding.
#[inline]
pub(crate) fn skip_payload<'a>(
    reader: &mut Reader<'a>,
    max_length: usize,
) -> Result<&'a [u8], DecodeError> {
    let mut cursor = Reader(reader.0);
    let form = read_form(&mut cursor, max_length)?;
    if let Some((count, _)) = form.word_list {
        cursor.read_u8()?;
        match measure_short_varints(cursor.0, count.into()) {
            Some(length) => drop(cursor.read_slice(length)?),
            None => (0..count)
                .try_for_each(|_| cursor.read_varint("word_difference").map(|_: u64| ()))?,
        }
        cursor.read_varint::<u64>("suffix")?;
    } else {
        cursor.read_slice(form.length)?;
    }
    reader.read_slice(reader.0.len() - cursor.0.len())
}

/// Returns the length of the first `count` integers of `bytes`, of which it reads 8 at a time. It
/// returns `None` near the end of `bytes`, and if an integer may be too long: such an integer has 10
/// continuation flags in a row, and so 5 in one word.
#[inline]
fn measure_short_varints(bytes: &[u8], mut count: u64) -> Option<usize> {
    const ONES: u64 = CONTINUATION_FLAGS >> 7;
    if count == 0 {
        return Some(0);
    }
    let has_long_run = |flags: u64| (1..5).fold(flags, |run, it| run & flags >> (8 * it)) != 0;
    for (index, word) in bytes.as_chunks::<WORD_BYTES>().0.iter().enumerate() {
        let flags = u64::from_le_bytes(*word) & CONTINUATION_FLAGS;
        // Each byte counts the integers that end at it or before it.
        let end_counts = ((flags ^ CONTINUATION_FLAGS) >> 7).wrapping_mul(ONES);
        if end_counts >> 56 >= count {
            let reached = ((end_counts | CONTINUATION_FLAGS) - count * ONES) & CONTINUATION_FLAGS;
            let length = WORD_BYTES * index + reached.trailing_zeros() as usize / 8 + 1;
            return (!has_long_run(flags & (reached - 1) & !reached)).then_some(length);
        } else if has_long_run(flags) {
            return None;
        }
        count -= end_counts >> 56;
    }
    None
}

/// Returns whether [`write_payload`] reproduces the valid `encoding`.
pub(crate) fn is_canonical(encoding: &[u8]) -> bool {
    let mut reader = Reader(encoding);
    let Ok(form) = read_form(&mut reader, usize::MAX) else {
        return false;
    };
    let Some((count, suffix_length)) = form.word_list else {
        let length = measure_varint(2 * form.length as u64) + form.length;
        return encoding.len() == length && measure_payload(reader.0) == length;
    };
    let form_length = measure_varint(encode_form(count as usize, suffix_length));
    let mut is_exact =
        encoding.len() <= form.length && encoding.len() - reader.0.len() == form_length;
    let mut bytes = reader.0.iter().skip(1);
    let mut read_integer = || {
        let (mut value, mut shift) = (0, 0);
        for &byte in bytes.by_ref() {
            let group = u64::from(byte & 0x7f);
            value |= group.wrapping_shl(shift);
            if byte < 0x80 {
                is_exact &= shift == 0 || (group != 0 && (shift < 63 || group == 1));
                break;
            }
            shift += 7;
        }
        value
    };
    let (mut word, mut word_bits) = (0u64, 0);
    for _ in 0..count {
        word = word.wrapping_add(decode_zigzag(read_integer()));
        word_bits |= word;
    }
    let suffix = read_integer();
    is_exact && word_bits >> 32 == 0 && suffix.unbounded_shr(8 * suffix_length as u32) == 0
}

/// It is not inlined, so that the loop over reports keeps its values in registers.
#[inline(never)]
pub(crate) fn read_payload<'a, 'b: 'a>(
    reader: &mut Reader<'b>,
    max_length: usize,
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8], DecodeError> {
    let Form { length, word_list } = read_form(reader, max_length)?;
    let Some((count, _)) = word_list else {
        return reader.read_slice(length);
    };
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

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    /// An integer in any LEB128 form: the shortest, a padded one, one beyond 64 bits, or one that is too long.
    fn generate_varint(values: impl Strategy<Value = u64>) -> impl Strategy<Value = Vec<u8>> {
        let padding = prop_oneof![40 => Just(0), 1 => 0..12usize];
        (values, padding, 0..3u8).prop_map(|(value, length, last_byte)| {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, value);
            while bytes.len() < length {
                *bytes.last_mut().unwrap() |= 0x80;
                bytes.push(if bytes.len() == 9 { last_byte } else { 0 });
            }
            bytes
        })
    }

    fn generate_encoding() -> impl Strategy<Value = Vec<u8>> {
        let generate_value = || (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
        let word_list = (0..20usize, 0..10usize).prop_flat_map(move |(count, suffix_length)| {
            let difference = prop_oneof![20 => (0..1u64 << 20).prop_map(|it| 2 * it), 5 => 0..9u64, 1 => generate_value()];
            let form = generate_varint(Just(encode_form(count, suffix_length)));
            (form, vec(generate_varint(difference), count), generate_varint(generate_value()))
                .prop_map(|(form, words, suffix)| [form, vec![7], words.concat(), suffix].concat())
        });
        let plain = vec(prop_oneof![Just(0), Just(1), any::<u8>()], 0..14).prop_flat_map(|bytes| {
            generate_varint(Just(2 * bytes.len() as u64))
                .prop_map(move |form| [form, bytes.clone()].concat())
        });
        (
            prop_oneof![3 => word_list, 1 => plain],
            vec(any::<u8>(), 0..12),
            any::<u8>(),
        )
            .prop_map(|(bytes, rest, length)| {
                Vec::from_iter(bytes.into_iter().chain(rest).take(length.into()))
            })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn skipping_and_the_canonical_check_agree_with_decoding(bytes in generate_encoding()) {
            let (mut reader, mut buffer) = (Reader(&bytes), Vec::new());
            let payload = read_payload(&mut reader, 80, &mut buffer);
            let encoding = &bytes[..bytes.len() - reader.0.len()];
            let expected = payload.clone().map(|_| encoding);
            prop_assert_eq!(skip_payload(&mut Reader(&bytes), 80), expected);
            if let Ok(payload) = payload {
                let mut canonical = Vec::new();
                write_payload(&mut canonical, payload);
                prop_assert!(is_canonical(&canonical));
                prop_assert_eq!(is_canonical(encoding), canonical == encoding);
            }
        }
    }
}
