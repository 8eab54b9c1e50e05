//! Converts a train's reply to its short form on a radio, and back without loss.
//!
//! The train verifies signatures over the expanded bytes, so a defect here loses an answer, and
//! cannot alter one. A reply without a short form, such as a refusal, is sent whole.

use crate::request::MAX_PATH_LENGTH;
use crate::wire::{Reader, Writer, pack_flags, unpack_flags};
use crate::{Datagram, Error, Result};
use arrayvec::ArrayVec;

/// A `TrainReply`, as it is signed.
pub type Reply = ArrayVec<u8, 1_024>;

const DESCRIBED_FORM: u8 = 6;
const WHOLE_FORM: u8 = 7;
const EXTRAS_BIT: u8 = 1 << 6;
const MAX_RUN_LENGTH: usize = 8;
/// No detection has this value, so it ends a list of runs that is shorter than the path.
const END_OF_RUNS: u8 = 3 << 3;
/// It makes the pseudo-trains just below 2^32 short.
const HOLDER_OFFSET: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
struct BlockState {
    detection: u8,
    speed_limit_kmh: Option<u16>,
    is_stopped: bool,
    is_on_sight: bool,
}

/// The `AuthorityEnd` tags `Obstructed`, `Due` and `Queued` have a block and an obstacle.
fn has_obstacle(form: u8) -> bool {
    matches!(form, 2 | 4 | 5)
}

/// Returns whether the obstacle with `tag` has a train or restriction.
fn has_subject(tag: u8) -> Result<bool> {
    (tag <= 4).then_some(tag <= 1).ok_or(Error::Malformed)
}

fn encode_speed(speed_kmh: Option<u16>) -> u32 {
    match speed_kmh.map(u32::from) {
        None => 0,
        Some(speed) if speed > 0 && speed % 5 == 0 => speed / 5 * 2,
        Some(speed) => speed * 2 + 1,
    }
}

fn decode_speed(code: u32) -> Result<Option<u16>> {
    let speed_kmh = u64::from(code / 2) * if code.is_multiple_of(2) { 5 } else { 1 };
    let speed_kmh = u16::try_from(speed_kmh).map_err(|_| Error::Malformed)?;
    Ok((code != 0).then_some(speed_kmh))
}

fn read_block_states(
    reader: &mut Reader,
    path: &[u32],
) -> Result<ArrayVec<BlockState, MAX_PATH_LENGTH>> {
    let count = reader.read_u32()? as usize;
    let held = (path.get(..count).filter(|_| count <= MAX_PATH_LENGTH)).ok_or(Error::Malformed)?;
    let read_state = |expected: &u32| {
        let (segment, detection) = (reader.read_u32()?, reader.read_u8()?);
        if segment != *expected || detection > 2 {
            return Err(Error::Malformed);
        }
        Ok(BlockState {
            detection,
            speed_limit_kmh: reader.read_option(Reader::read_u16)?,
            is_stopped: reader.read_bool()?,
            is_on_sight: reader.read_bool()?,
        })
    };
    held.iter().map(read_state).collect()
}

fn write_runs(states: &[BlockState], path_length: usize, output: &mut Datagram) -> Result<()> {
    let mut speed_kmh = None;
    for run in (states.chunk_by(PartialEq::eq)).flat_map(|run| run.chunks(MAX_RUN_LENGTH)) {
        let state = run[0];
        let has_speed = core::mem::replace(&mut speed_kmh, state.speed_limit_kmh) != speed_kmh;
        let flags = pack_flags([state.is_stopped, state.is_on_sight, has_speed]);
        output.write_u8((run.len() - 1) as u8 | state.detection << 3 | flags << 5)?;
        if has_speed {
            output.write_varint(encode_speed(speed_kmh))?;
        }
    }
    if states.len() < path_length {
        output.write_u8(END_OF_RUNS)?;
    }
    Ok(())
}

fn expand_runs(reader: &mut Reader, path: &[u32], reply: &mut Reply) -> Result<()> {
    let (count_offset, mut held_count, mut speed_kmh) = (reply.len(), 0, None);
    reply.write_bytes(&[0; 4])?;
    while held_count < path.len() {
        let byte = reader.read_u8()?;
        if byte & END_OF_RUNS == END_OF_RUNS {
            break;
        }
        let [is_stopped, is_on_sight, has_speed] = unpack_flags(byte >> 5)?;
        if has_speed {
            speed_kmh = decode_speed(reader.read_varint()?)?;
        }
        let run = (path[held_count..].get(..=usize::from(byte & 7))).ok_or(Error::Malformed)?;
        for segment in run {
            reply.write_bytes(&segment.to_le_bytes())?;
            reply.write_u8(byte >> 3 & 3)?;
            reply.write_option(speed_kmh.map(u16::to_le_bytes))?;
            reply.write_bytes(&[is_stopped.into(), is_on_sight.into()])?;
        }
        held_count += run.len();
    }
    reply[count_offset..][..4].copy_from_slice(&(held_count as u32).to_le_bytes());
    Ok(())
}

/// Fails if `reply` has no short form.
fn write_short_form(
    reply: &[u8],
    path: &[u32],
    base_overlap_m: u16,
    output: &mut Datagram,
) -> Result<()> {
    let mut reader = Reader(reply);
    let form = match reader.read_u8()? {
        0 => Some(reader.read_u8()?).filter(|tag| *tag < DESCRIBED_FORM),
        tag => (tag == 2).then_some(DESCRIBED_FORM),
    };
    let (form, form_offset) = (form.ok_or(Error::Malformed)?, output.len());
    output.write_u8(form)?;
    if has_obstacle(form) {
        output.write_varint(reader.read_u32()?)?;
        let tag = reader.read_u8()?;
        if has_subject(tag)? {
            output.write_varint(reader.read_u32()?.wrapping_add(HOLDER_OFFSET))?;
        }
        output[form_offset] |= tag << 3;
    }
    let (is_removed, stop_order) = (reader.read_bool()?, reader.read_option(Reader::read_u32)?);
    let states = read_block_states(&mut reader, path)?;
    let extras = [
        stop_order.map(u64::from),
        Some(reader.read_u64()?).filter(|unconfirmed_mask| *unconfirmed_mask != 0),
        Some(reader.read_u16()?)
            .filter(|it| *it != base_overlap_m)
            .map(u64::from),
        reader.read_option(Reader::read_u32)?.map(u64::from),
    ];
    reader.expect_end()?;
    let flags = u8::from(is_removed) | pack_flags(extras.map(|it| it.is_some())) << 1;
    if flags != 0 {
        output[form_offset] |= EXTRAS_BIT;
        output.write_u8(flags)?;
        (extras.into_iter().flatten()).try_for_each(|value| output.write_varint(value))?;
    }
    write_runs(&states, path.len(), output)
}

pub(crate) fn compress_reply(
    reply: &[u8],
    path: &[u32],
    base_overlap_m: u16,
    output: &mut Datagram,
) -> Result<()> {
    let start_offset = output.len();
    write_short_form(reply, path, base_overlap_m, output).or_else(|_| {
        output.truncate(start_offset);
        output.write_u8(WHOLE_FORM)?;
        output.write_sized(reply)
    })
}

pub(crate) fn expand_reply(
    reader: &mut Reader,
    path: &[u32],
    base_overlap_m: u16,
) -> Result<Reply> {
    let (mut reply, byte) = (Reply::new(), reader.read_u8()?);
    let form = byte & 7;
    match form {
        WHOLE_FORM => return reply.write_bytes(reader.read_sized()?).map(|()| reply),
        DESCRIBED_FORM => reply.write_u8(2)?,
        _ => reply.write_bytes(&[0, form])?,
    }
    if has_obstacle(form) {
        let tag = byte >> 3 & 7;
        reply.write_bytes(&reader.read_varint::<u32>()?.to_le_bytes())?;
        reply.write_u8(tag)?;
        if has_subject(tag)? {
            let subject = reader.read_varint::<u32>()?.wrapping_sub(HOLDER_OFFSET);
            reply.write_bytes(&subject.to_le_bytes())?;
        }
    }
    let flags = reader.read_if(byte & EXTRAS_BIT != 0, Reader::read_u8)?;
    let [is_removed, has_stop, has_mask, has_overlap, has_cause] =
        unpack_flags(flags.unwrap_or(0))?;
    let stop_order = reader.read_if(has_stop, Reader::read_varint::<u32>)?;
    let unconfirmed_mask = reader.read_if(has_mask, Reader::read_varint::<u64>)?;
    let overlap_m = reader.read_if(has_overlap, Reader::read_varint::<u16>)?;
    let cause = reader.read_if(has_cause, Reader::read_varint::<u32>)?;
    reply.write_u8(is_removed.into())?;
    reply.write_option(stop_order.map(u32::to_le_bytes))?;
    expand_runs(reader, path, &mut reply)?;
    reply.write_bytes(&unconfirmed_mask.unwrap_or(0).to_le_bytes())?;
    reply.write_bytes(&overlap_m.unwrap_or(base_overlap_m).to_le_bytes())?;
    reply.write_option(cause.map(u32::to_le_bytes))?;
    Ok(reply)
}
