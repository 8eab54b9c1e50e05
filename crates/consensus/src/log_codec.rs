//! The stored form of log records. It is their borsh encoding, except for consecutive sets.
//!
//! The sets of a tick list nearly the same inputs, so they are stored as one record: the byte 255,
//! the first set, and the differences of the others from it.

use crate::LogRecord;
use crate::message::InputSet;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::sync::Arc;
use vumara_protocol::{InputList, InputRef, PackedInputs, REPLICA_COUNT};

/// No [`LogRecord`] starts with it.
const SETS_TAG: u8 = u8::MAX;
/// Larger sets are stored whole. Unpacking them would delay the sync, and their owners share the reports.
const MAX_INPUT_COUNT: usize = 2_048;

#[derive(BorshSerialize, BorshDeserialize)]
struct SetDifference {
    /// The set, with only the inputs that the first one lacks.
    additions: InputSet,
    /// The ascending indexes of the first set's inputs that this one lacks.
    removed_indexes: Vec<u16>,
    /// Of the set's digest, so that a program that packs otherwise cannot misread the log.
    digest_prefix: [u8; 4],
}

fn compute_digest_prefix(set: &InputSet) -> [u8; 4] {
    set.compute_digest().0.as_chunks().0[0]
}

impl SetDifference {
    /// Returns `None` if `set` is too large or too different, or if packing does not reproduce its bytes.
    fn compute(base: &InputList, set: &InputSet) -> Option<Self> {
        let inputs = set.inputs.unpack(MAX_INPUT_COUNT).ok()?;
        let (mut added, mut removed_indexes) = (Vec::new(), Vec::new());
        let mut remaining = inputs.iter().peekable();
        for (index, held) in (0..).zip(base.iter()) {
            let is_before = |input: &InputRef<'_>| input.header.slot() < held.header.slot();
            added.extend(std::iter::from_fn(|| remaining.next_if(is_before)));
            // Comparing two empty slices calls `memcmp`, which is slow on their dangling pointers.
            let is_equal = |input: &InputRef<'_>| {
                input.header == held.header && input.payload.iter().eq(held.payload)
            };
            if remaining.next_if(is_equal).is_none() {
                removed_indexes.push(index);
            }
        }
        added.extend(remaining);
        let is_usable = added.len() + removed_indexes.len() <= inputs.len()
            && PackedInputs::pack(inputs.iter()) == set.inputs;
        is_usable.then(|| Self {
            additions: InputSet {
                inputs: PackedInputs::pack(added.into_iter()),
                ..set.clone()
            },
            removed_indexes,
            digest_prefix: compute_digest_prefix(set),
        })
    }

    fn restore_set(self, base: &InputList) -> Option<InputSet> {
        let added = self.additions.inputs.unpack(MAX_INPUT_COUNT).ok()?;
        let mut removed_indexes = self.removed_indexes.iter().peekable();
        let kept = (0..).zip(base.iter()).filter_map(|(index, input)| {
            (removed_indexes.next_if_eq(&&index).is_none()).then_some(input)
        });
        let mut inputs: Vec<_> = kept.chain(added.iter()).collect();
        inputs.sort_by_key(|input| input.header.slot());
        let set = InputSet {
            inputs: PackedInputs::pack(inputs.into_iter()),
            ..self.additions
        };
        (compute_digest_prefix(&set) == self.digest_prefix).then_some(set)
    }
}

/// Returns the first set of `records`, and the differences of those that follow it in its tick.
fn compute_differences(records: &[LogRecord]) -> Option<(&InputSet, Vec<SetDifference>)> {
    let [LogRecord::Set(first), others @ ..] = records else {
        return None;
    };
    let base = first.inputs.unpack(MAX_INPUT_COUNT).ok()?;
    let compute = |record: &LogRecord| match record {
        LogRecord::Set(set) if set.tick == first.tick => SetDifference::compute(&base, set),
        _ => None,
    };
    let differences = Vec::from_iter(others.iter().take(REPLICA_COUNT - 1).map_while(compute));
    (!base.is_empty() && !differences.is_empty()).then_some((first, differences))
}

/// Appends one stored record to `output`, and returns how many of the leading `records` it holds.
pub fn encode_log_records(records: &[LogRecord], output: &mut Vec<u8>) -> io::Result<usize> {
    match (compute_differences(records), records.first()) {
        (Some((first, differences)), _) => {
            (SETS_TAG, first, &differences).serialize(output)?;
            Ok(1 + differences.len())
        }
        (None, Some(record)) => record.serialize(output).map(|()| 1),
        (None, None) => Ok(0),
    }
}

/// Decodes one stored record.
pub fn decode_log_records(bytes: &[u8]) -> io::Result<Vec<LogRecord>> {
    let Some((&SETS_TAG, bytes)) = bytes.split_first() else {
        return Ok(vec![borsh::from_slice(bytes)?]);
    };
    let (first, differences): (InputSet, Vec<SetDifference>) = borsh::from_slice(bytes)?;
    let message = format!(
        "the differences from the set of tick={} are invalid",
        first.tick
    );
    let base =
        (first.inputs.unpack(MAX_INPUT_COUNT).ok()).filter(|_| differences.len() < REPLICA_COUNT);
    let others = (differences.into_iter()).map(|difference| difference.restore_set(base.as_ref()?));
    let sets = std::iter::once(Some(first)).chain(others);
    (sets
        .map(|set| Some(LogRecord::Set(Arc::new(set?))))
        .collect::<Option<_>>())
    .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_report, create_set};

    /// Returns the stored records, after checking that they decode to `sets`.
    fn store_sets(sets: impl IntoIterator<Item = InputSet>) -> Vec<Vec<u8>> {
        let records = Vec::from_iter(sets.into_iter().map(|set| LogRecord::Set(Arc::new(set))));
        let (mut stored, mut remaining) = (Vec::new(), &records[..]);
        while !remaining.is_empty() {
            let mut bytes = Vec::new();
            remaining = &remaining[encode_log_records(remaining, &mut bytes).unwrap()..];
            stored.push(bytes);
        }
        let decoded = (stored.iter()).flat_map(|bytes| decode_log_records(bytes).unwrap());
        assert!(Vec::from_iter(decoded) == records);
        stored
    }

    /// Each owner lacks other reports, and has a newer one of other sensors.
    fn create_similar_set(owner: usize, input_count: u32) -> InputSet {
        let reports = (0..input_count)
            .filter(|index| index % 97 != owner as u32)
            .map(|index| {
                let sequence = 1 + index * 7_919 % 1_000 + u32::from(index % 89 == owner as u32);
                create_report(index * 200, sequence)
            });
        create_set(owner, &Vec::from_iter(reports))
    }

    #[test]
    fn similar_sets_take_under_half_of_their_bytes() {
        let sets = Vec::from_iter((0..7).map(|owner| create_similar_set(owner, 600)));
        let byte_count = borsh::object_length(&sets).unwrap();
        let [stored] = &store_sets(sets)[..] else {
            panic!("expected record_count=1");
        };
        assert!(
            stored.len() < byte_count / 2,
            "{} of {byte_count}",
            stored.len()
        );
    }

    #[test]
    fn set_that_a_difference_cannot_reproduce_is_stored_whole() {
        let create = |owner| create_similar_set(owner, 100);
        let (mut malformed, mut unusual) = (create(1), create(1));
        malformed.inputs.bytes.pop();
        // The count takes one more byte than it needs.
        let count = unusual.inputs.bytes[0];
        unusual.inputs.bytes.splice(..1, [count | 0x80, 0]);
        let later = InputSet {
            tick: 1,
            ..create(1)
        };
        for set in [
            malformed,
            unusual,
            later,
            create_similar_set(1, 3_000),
            create_set(1, &[]),
        ] {
            assert_eq!(store_sets([create(0), set.clone()]).len(), 2);
            store_sets([set, create(2), create(3)]);
        }
    }

    #[test]
    fn damage_is_refused_or_confined_to_the_first_set() {
        let sets = [0, 1].map(|owner| create_similar_set(owner, 100));
        let stored = store_sets(sets.clone()).remove(0);
        for index in 1..stored.len() {
            let mut damaged = stored.clone();
            damaged[index] ^= 1;
            if let Ok(records) = decode_log_records(&damaged) {
                let is_intact =
                    |record: &LogRecord| matches!(record, LogRecord::Set(set) if **set == sets[1]);
                assert!(records[1..].iter().all(is_intact), "index={index}");
            }
        }
    }
}
