//! The stored form of consecutive final batches: the first one's parent, the batches without their
//! parents, and the proof of finality of the last. A parent is two thirds of an empty batch.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vumara_protocol::{Batch, BatchId, Certificate};

/// Appends a run to `output`. Fails unless each of `batches` is the parent of the next.
pub fn encode_run(
    output: &mut Vec<u8>,
    batches: &[Arc<Batch>],
    finalization: &Certificate,
) -> io::Result<()> {
    let mut parent = batches
        .first()
        .map(|batch| batch.parent())
        .unwrap_or_default();
    (parent, batches.len() as u32).serialize(output)?;
    for batch in batches {
        let bytes = borsh::to_vec(batch)?;
        let body = bytes
            .strip_prefix(borsh::to_vec(&parent)?.as_slice())
            .ok_or_else(|| {
                io::Error::other(format!(
                    "batch={:?} is not a child of parent={parent:?}",
                    batch.id()
                ))
            })?;
        output.extend_from_slice(body);
        parent = batch.id();
    }
    finalization.serialize(output)
}

/// Decodes what [`encode_run`] wrote, without verifying the proof.
pub fn decode_run(mut bytes: &[u8]) -> io::Result<(Vec<Arc<Batch>>, Certificate)> {
    let (mut parent, batch_count) = <(BatchId, u32)>::deserialize(&mut bytes)?;
    let mut batches = Vec::new();
    for _ in 0..batch_count {
        let batch =
            Batch::deserialize_reader(&mut borsh::to_vec(&parent)?.as_slice().chain(&mut bytes))?;
        parent = batch.id();
        batches.push(Arc::new(batch));
    }
    Ok((batches, borsh::from_slice(bytes)?))
}
