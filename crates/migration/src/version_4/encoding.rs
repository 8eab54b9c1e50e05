//! What version 4 encodes and decodes of the current types, which extend its own at their ends.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use vumara_authority::Snapshot;

const MAX_REQUEST_TAG: u8 = 4;
const MAX_COMMAND_TAG: u8 = 26;

/// Returns whether version 4 knows the variant of the request in `payload`. It ignores the others.
pub fn knows_request(payload: &[u8]) -> bool {
    payload.first().is_some_and(|&tag| tag <= MAX_REQUEST_TAG)
}

/// Returns whether version 4 knows the variant of the rules' command in `payload`.
pub fn knows_command(payload: &[u8]) -> bool {
    payload.first().is_some_and(|&tag| tag <= MAX_COMMAND_TAG)
}

macro_rules! define_snapshot_codec {
    ($($field:ident),*) => {
        /// Appends the fields of `snapshot` that version 4 has.
        pub fn encode_snapshot(snapshot: &Snapshot, output: &mut Vec<u8>) {
            $(snapshot.$field.serialize(output).expect("writing to a Vec cannot fail");)*
        }

        /// Decodes all of `bytes`. The fields of later versions are empty.
        pub fn decode_snapshot(mut bytes: &[u8]) -> io::Result<Snapshot> {
            let mut snapshot = Snapshot::default();
            $(snapshot.$field = BorshDeserialize::deserialize(&mut bytes)?;)*
            borsh::from_slice::<()>(bytes)?;
            Ok(snapshot)
        }
    };
}

define_snapshot_codec!(
    batch_time_ms,
    counted_time_ms,
    blocks,
    releases,
    trains,
    restrictions,
    proposals,
    passages,
    names,
    reasons,
    min_command_ms,
    next_serial,
    lifted_buckets,
    removals,
    withholdings,
    ticket_count,
    tickets,
    yield_orders,
    successions,
    fence_duration_ms,
    fences,
    switches
);
