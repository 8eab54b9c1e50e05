//! Many answers of one Merkle tree in one frame, with one signature and one multi-proof.

use super::{
    ANSWER_GROUP_TYPE, MAX_DECISION_BYTES, read_outcome, read_replica, write_answer_frame,
    write_frame,
};
use crate::answer::combine_nodes;
use crate::columns::{BLOCK_LENGTH, Columns, write_varint};
use crate::prefetch::prefetch_value;
use crate::reader::Reader;
use crate::{Answer, AnswerTree, DecodeError, DeviceId, Digest, ReplicaId, Signature};
use std::borrow::Borrow;

const FIELDS: [(&str, usize); 7] = [
    ("leaf_gap", 32),
    ("device_difference", 32),
    ("outcome", 8),
    ("session", 32),
    ("height", 64),
    ("batch_time_ms", 64),
    ("decision_length", 16),
];
/// What the answers of a frame may take. The rest of 65,535 covers the fixed part.
const MAX_ANSWERS_BYTES: usize = 65_000;
/// Bounds the encoding of an answer besides its decision and its siblings.
const MAX_ROW_BYTES: usize = 96;

/// Appends the `answers` at the strictly ascending `leaf_indexes` of `tree` to `output`, in as few
/// frames as their length allows. A single answer gets its own frame type.
pub fn write_answer_group_frames(
    output: &mut Vec<u8>,
    answers: &[impl Borrow<Answer>],
    tree: &AnswerTree,
    mut leaf_indexes: &[usize],
    replica: ReplicaId,
    signature: &Signature,
) {
    let path_bytes = size_of::<Digest>() * tree.iter_path(0).count();
    while let Some(&first_index) = leaf_indexes.first() {
        let mut byte_count = 0;
        // Another thread wrote the answers, so each is a cache miss, and so is its decision.
        (leaf_indexes.iter().take(BLOCK_LENGTH))
            .for_each(|&it| prefetch_value(answers[it].borrow()));
        let fitting = leaf_indexes
            .iter()
            .take(BLOCK_LENGTH)
            .take_while(|&&index| {
                let decision = &answers[index].borrow().decision;
                prefetch_value(decision.as_slice());
                byte_count += MAX_ROW_BYTES + path_bytes + decision.len() * 9 / 8;
                byte_count <= MAX_ANSWERS_BYTES
            });
        let group;
        (group, leaf_indexes) = leaf_indexes.split_at(fitting.count().max(1));
        if group.len() == 1 {
            let (answer, path) = (answers[first_index].borrow(), tree.iter_path(first_index));
            write_answer_frame(output, answer, replica, signature, path);
            continue;
        }
        write_frame(output, ANSWER_GROUP_TYPE, |body| {
            write_varint(body, group.len() as u64);
            write_varint(body, answers.len() as u64);
            body.push(replica.index() as u8);
            body.extend_from_slice(&signature.0);
            write_answers(
                body,
                group.iter().map(|&index| (index, answers[index].borrow())),
            );
            for sibling in tree.list_multi_proof(group) {
                body.extend_from_slice(&sibling.0);
            }
        });
    }
}

fn write_answers<'a>(
    output: &mut Vec<u8>,
    answers: impl ExactSizeIterator<Item = (usize, &'a Answer)> + Clone,
) {
    let (mut columns, mut next_leaf_index, mut previous_device) = (Columns::new(), 0, 0);
    for (row_index, (leaf_index, answer)) in answers.clone().enumerate() {
        let row = [
            (leaf_index - next_leaf_index) as u64,
            answer.device.0.wrapping_sub(previous_device).into(),
            answer.outcome as u64,
            answer.session.into(),
            answer.height,
            answer.batch_time_ms,
            answer.decision.len() as u64,
        ];
        columns.set_row(row_index, row);
        (next_leaf_index, previous_device) = (leaf_index + 1, answer.device.0);
    }
    columns.write_block(output, answers.len());
    for (_, answer) in answers {
        output.extend_from_slice(&answer.input_digest.0);
        write_decision(output, &answer.decision);
    }
}

/// Writes, for each 8 bytes, a mask of those that differ from the byte 8 earlier, and then those.
/// A train's reply has 8 bytes per block, of which about one differs.
fn write_decision(output: &mut Vec<u8>, decision: &[u8]) {
    let (start, mut previous) = (output.len(), [0; 8]);
    output.resize(start + decision.len().div_ceil(8) * 9 + 7, 0);
    let mut length = start;
    let mut write_word = |word: [u8; 8], previous: [u8; 8]| {
        // Without branches, because the differences are unpredictable.
        let window: &mut [u8; 16] = output[length..].first_chunk_mut().expect("resized above");
        let (mut mask, mut byte_count) = (0, 1);
        for index in 0..8 {
            let is_different = word[index] != previous[index];
            window[byte_count % 16] = word[index];
            byte_count += usize::from(is_different);
            mask |= u8::from(is_different) << index;
        }
        window[0] = mask;
        length += byte_count;
    };
    let (words, remainder) = decision.as_chunks();
    for &word in words {
        write_word(word, std::mem::replace(&mut previous, word));
    }
    if !remainder.is_empty() {
        let mut word = previous;
        word[..remainder.len()].copy_from_slice(remainder);
        write_word(word, previous);
    }
    output.truncate(length);
}

fn read_decision(reader: &mut Reader<'_>, length: usize) -> Result<Vec<u8>, DecodeError> {
    let (mut decision, mut word) = (Vec::with_capacity(length.next_multiple_of(8)), [0; 8]);
    while decision.len() < length {
        let mut mask = reader.read_u8()?;
        while mask != 0 {
            word[mask.trailing_zeros() as usize] = reader.read_u8()?;
            mask &= mask - 1;
        }
        decision.extend_from_slice(&word);
    }
    decision.truncate(length);
    Ok(decision)
}

/// A received group of answers, left encoded so that a client can discard it cheaply.
#[derive(Clone, Copy, Debug)]
pub struct AnswerGroupFrame<'a>(pub(super) &'a [u8]);

impl<'a> AnswerGroupFrame<'a> {
    /// Returns the number of answers that the frame states, without decoding them.
    pub fn get_answer_count(&self) -> Result<usize, DecodeError> {
        Reader(self.0).read_varint("answer_count")
    }

    /// Returns the signer, its signature, and the bytes before and after them, which are equal for
    /// all correct replicas.
    pub fn split_signature(&self) -> Result<(ReplicaId, Signature, [&'a [u8]; 2]), DecodeError> {
        let mut reader = Reader(self.0);
        reader.read_varint::<u8>("answer_count")?;
        reader.read_varint::<u32>("leaf_count")?;
        let head = &self.0[..self.0.len() - reader.0.len()];
        let (replica, signature) = (read_replica(&mut reader)?, Signature(reader.read_array()?));
        Ok((replica, signature, [head, reader.0]))
    }

    /// Decodes the frame. Nothing is hashed or verified.
    pub fn decode(&self) -> Result<AnswerGroup<'a>, DecodeError> {
        let mut reader = Reader(self.0);
        let answer_count: u8 = reader.read_varint("answer_count")?;
        if !(1..=BLOCK_LENGTH).contains(&answer_count.into()) {
            return Err(DecodeError::invalid_field("answer_count", answer_count));
        }
        let mut group = AnswerGroup {
            leaf_count: reader.read_varint::<u32>("leaf_count")?.into(),
            replica: read_replica(&mut reader)?,
            signature: Signature(reader.read_array()?),
            answers: Vec::with_capacity(answer_count.into()),
            leaf_indexes: Vec::with_capacity(answer_count.into()),
            multi_proof: &[],
        };
        let (mut columns, mut device) = (Columns::new(), 0u32);
        columns.read_block(&mut reader, answer_count.into(), &FIELDS)?;
        for row_index in 0..answer_count.into() {
            let [
                gap,
                difference,
                outcome,
                session,
                height,
                batch_time_ms,
                length,
            ] = columns.get_row(row_index);
            let leaf_index = gap + group.leaf_indexes.last().map_or(0, |last| last + 1);
            if leaf_index >= group.leaf_count {
                return Err(DecodeError::invalid_field("leaf_index", leaf_index));
            }
            if length > MAX_DECISION_BYTES as u64 {
                return Err(DecodeError::invalid_field("decision_length", length));
            }
            group.leaf_indexes.push(leaf_index);
            device = device.wrapping_add(difference as u32);
            group.answers.push(Answer {
                device: DeviceId(device),
                input_digest: Digest(reader.read_array()?),
                outcome: read_outcome(&mut Reader(&[outcome as u8]))?,
                session: session as u32,
                height,
                batch_time_ms,
                decision: read_decision(&mut reader, length as usize)?,
            });
        }
        group.multi_proof = reader.0;
        Ok(group)
    }
}

/// The contents of an [`AnswerGroupFrame`].
#[derive(Clone, Debug)]
pub struct AnswerGroup<'a> {
    /// The signer.
    pub replica: ReplicaId,
    /// The signature on the root that every path leads to.
    pub signature: Signature,
    /// In the order of their leaves.
    pub answers: Vec<Answer>,
    leaf_count: u64,
    leaf_indexes: Vec<u64>,
    multi_proof: &'a [u8],
}

impl AnswerGroup<'_> {
    /// Returns the Merkle path of each answer, as its own frame would have carried it.
    pub fn compute_paths(&self) -> Result<Vec<Vec<Digest>>, DecodeError> {
        let depth = self.leaf_count.next_power_of_two().ilog2() as usize;
        let mut paths = Vec::from_iter(self.answers.iter().map(|_| Vec::with_capacity(depth)));
        // Each known node of the current level: its index, its digest, and the answers below it.
        let leaves = (self.leaf_indexes.iter()).zip(Answer::compute_leaves(&self.answers));
        let mut nodes: Vec<_> = (leaves.enumerate())
            .map(|(row, (&index, leaf))| (index, leaf, row..row + 1))
            .collect();
        let (mut reader, mut level_length) = (Reader(self.multi_proof), self.leaf_count);
        while level_length > 1 {
            let mut extend_paths = |rows: &std::ops::Range<usize>, sibling: Digest| {
                (paths[rows.clone()].iter_mut()).for_each(|path| path.push(sibling));
            };
            let (mut read_index, mut parent_count) = (0, 0);
            while let Some((index, mut digest, mut rows)) = nodes.get(read_index).cloned() {
                read_index += 1;
                if let Some((_, sibling, sibling_rows)) =
                    nodes.get(read_index).filter(|next| next.0 == index ^ 1)
                {
                    extend_paths(&rows, *sibling);
                    extend_paths(sibling_rows, digest);
                    (digest, rows.end) = (combine_nodes(&digest, sibling), sibling_rows.end);
                    read_index += 1;
                } else if index ^ 1 < level_length {
                    let sibling = Digest(reader.read_array()?);
                    extend_paths(&rows, sibling);
                    digest = combine_nodes(&digest, &sibling);
                }
                nodes[parent_count] = (index / 2, digest, rows);
                parent_count += 1;
            }
            nodes.truncate(parent_count);
            level_length = level_length.div_ceil(2);
        }
        reader.expect_end()?;
        Ok(paths)
    }
}
