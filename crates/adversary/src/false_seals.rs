//! The seals of [`crate::ReplyFault::FalseSeals`].

use vumara_protocol::frame::{ReplicaFrame, Sealer, write_key_proof_frame};
use vumara_protocol::{Challenge, Signature};

/// Appends the sealed `frames` to `output`, with false seals of the kind that `kind_index` selects.
/// `sealer` and `configuration_number` would make the true ones.
pub(crate) fn write_false_seals(
    kind_index: u64,
    (sealer, configuration_number): (Sealer, u32),
    frames: &[u8],
    output: &mut Vec<u8>,
) {
    let mut false_sealer = sealer;
    match kind_index % 7 {
        // A valid tag, and a nonce that the device has not chosen.
        0 => {
            false_sealer.nonce = kind_index.to_le_bytes();
            false_sealer.write_frames(configuration_number, frames, output);
        }
        // A valid tag, and a link that does not exist.
        1 => sealer.write_frames(configuration_number + 1, frames, output),
        2 => sealer.write_frames(u32::MAX, frames, output),
        // The tag of another connection.
        3 => {
            false_sealer.challenge = Challenge(sealer.challenge.0.map(|byte| !byte));
            false_sealer.write_frames(configuration_number, frames, output);
        }
        4 => copy_frames(frames, false, output),
        // Each seal comes before another frame than its own.
        5 => {
            copy_frames(frames, true, output);
            copy_frames(frames, false, output);
        }
        _ => {
            output.extend_from_slice(frames);
            write_key_proof_frame(output, &Signature([0; _]));
        }
    }
}

/// Appends either the seals or the other frames.
fn copy_frames(mut frames: &[u8], selects_seals: bool, output: &mut Vec<u8>) {
    while let (start, Ok(Some(frame))) = (frames, ReplicaFrame::parse(&mut frames)) {
        if matches!(frame, ReplicaFrame::Seal(_)) == selects_seals {
            output.extend_from_slice(&start[..start.len() - frames.len()]);
        }
    }
}
