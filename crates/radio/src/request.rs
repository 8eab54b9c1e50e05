//! Converts a request's payload to its short form on a radio, and back without loss.

use crate::wire::{Reader, Writer};
use crate::{Datagram, Error, Result};
use arrayvec::ArrayVec;

/// The most segments in a path.
pub const MAX_PATH_LENGTH: usize = 64;
const MAX_AREA_COUNT: u8 = 16;
const CONTEXT_TAG: u8 = 0x80;
const STOPPED_BIT: u8 = 0x80;

/// A request's payload, as it is ordered and signed. It holds a `Release` of two full paths.
pub type Payload = ArrayVec<u8, 640>;
/// The segments of a request.
pub type Path = ArrayVec<u32, MAX_PATH_LENGTH>;

/// Returns how many lists of segments a request with `tag` has, and whether marks follow.
fn get_request_shape(tag: u8) -> Result<(usize, bool)> {
    match tag {
        0 => Ok((1, false)),
        1..=4 | 7 => Ok((1, true)),
        5 => Ok((2, false)),
        6 => Ok((0, false)),
        _ => Err(Error::Malformed),
    }
}

/// Most paths mark all of their segments, or only the last.
fn get_full_mask(segment_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(segment_count as u32)
}

fn read_path(reader: &mut Reader) -> Result<Path> {
    let count = reader.read_u32()? as usize;
    if count > MAX_PATH_LENGTH {
        return Err(Error::TooLong(MAX_PATH_LENGTH));
    }
    (0..count).map(|_| reader.read_u32()).collect()
}

/// Returns the first list of segments in `payload`, to which the reply is relative.
pub fn parse_path(payload: &[u8]) -> Result<Path> {
    let mut reader = Reader(payload);
    let mut tag = reader.read_u8()?;
    if tag == CONTEXT_TAG {
        let area_count = reader.read_u32()?.min(u16::MAX.into()) as usize;
        reader.read_bytes(5 * area_count + 8)?;
        tag = reader.read_u8()?;
    }
    let path = reader.read_if(get_request_shape(tag)?.0 > 0, read_path)?;
    Ok(path.unwrap_or_default())
}

pub(crate) fn compress_request(
    payload: &[u8],
    base_height: u64,
    output: &mut Datagram,
) -> Result<()> {
    let mut reader = Reader(payload);
    let mut tag = reader.read_u8()?;
    if tag == CONTEXT_TAG {
        let area_count = reader.read_u32()?;
        if area_count > MAX_AREA_COUNT.into() {
            return Err(Error::TooLong(MAX_AREA_COUNT.into()));
        }
        let areas = reader.read_bytes(5 * area_count as usize)?;
        let acknowledged_height = reader.read_u64()?;
        let stopped_bit = if acknowledged_height == 0 {
            0
        } else {
            STOPPED_BIT
        };
        output.write_bytes(&[tag, area_count as u8 | stopped_bit])?;
        output.write_bytes(areas)?;
        if acknowledged_height != 0 {
            output.write_relative(acknowledged_height, base_height)?;
        }
        tag = reader.read_u8()?;
    }
    let (list_count, has_marks) = get_request_shape(tag)?;
    output.write_u8(tag)?;
    for _ in 0..list_count {
        let path = read_path(&mut reader)?;
        output.write_u8(path.len() as u8)?;
        for (index, segment) in path.iter().enumerate() {
            match index.checked_sub(1) {
                None => output.write_varint(*segment)?,
                Some(previous) => {
                    output.write_relative((*segment).into(), path[previous].into())?
                }
            }
        }
        if has_marks {
            output.write_varint(reader.read_u64()? ^ get_full_mask(path.len()))?;
        }
    }
    reader.expect_end()
}

pub(crate) fn expand_request(reader: &mut Reader, base_height: u64) -> Result<Payload> {
    let mut payload = Payload::new();
    let mut tag = reader.read_u8()?;
    if tag == CONTEXT_TAG {
        let byte = reader.read_u8()?;
        let area_count = byte & !STOPPED_BIT;
        if area_count > MAX_AREA_COUNT {
            return Err(Error::Malformed);
        }
        payload.write_u8(tag)?;
        payload.write_bytes(&u32::from(area_count).to_le_bytes())?;
        payload.write_bytes(reader.read_bytes(5 * usize::from(area_count))?)?;
        let height = reader.read_if(byte != area_count, |it| it.read_relative(base_height))?;
        payload.write_bytes(&height.unwrap_or(0u64).to_le_bytes())?;
        tag = reader.read_u8()?;
    }
    let (list_count, has_marks) = get_request_shape(tag)?;
    payload.write_u8(tag)?;
    for _ in 0..list_count {
        let count = usize::from(reader.read_u8()?);
        if count > MAX_PATH_LENGTH {
            return Err(Error::Malformed);
        }
        payload.write_bytes(&(count as u32).to_le_bytes())?;
        let mut previous: Option<u32> = None;
        for _ in 0..count {
            let segment = match previous {
                None => reader.read_varint()?,
                Some(previous) => reader.read_relative(previous.into())?,
            };
            payload.write_bytes(&previous.insert(segment).to_le_bytes())?;
        }
        if has_marks {
            payload.write_bytes(
                &(reader.read_varint::<u64>()? ^ get_full_mask(count)).to_le_bytes(),
            )?;
        }
    }
    Ok(payload)
}
