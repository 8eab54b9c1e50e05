//! Collects what the included sets state about their owners, for the batches of one period.

use super::merge::{MergedInput, remove_listings};
use crate::message::InputSet;
use std::sync::Arc;
use vumara_protocol::{
    AnswerCertificate, AnswerProof, InputHeader, InputKind, MATCH_QUORUM, OwnerClocks, PackedInput,
    ReplicaId, ReplicaMask,
};

/// Adds the readings of `sets` to `clocks`, and returns the owners that state a stall.
pub(super) fn record_readings(clocks: &mut OwnerClocks, sets: &[&Arc<InputSet>]) -> ReplicaMask {
    let mut stalled_owners = ReplicaMask::default();
    for set in sets {
        if let Some(statement) = set.get_statement() {
            clocks.readings_ms[set.owner.index()] = Some(statement.elapsed_clock_ms);
            if statement.is_stalled {
                stalled_owners.insert(set.owner);
            }
        }
    }
    stalled_owners
}

/// Ensures that execution judges each command by a clock reading from after a correct listing of it.
///
/// If 3 owners state a stall, it is real, and the clock of each that lists a command counts by
/// itself. Fewer may all be faulty, so their commands are removed from `inputs` instead, and returned.
pub(super) fn screen_commands(
    clocks: &mut OwnerClocks,
    stalled_owners: ReplicaMask,
    owner: ReplicaId,
    inputs: &mut Vec<MergedInput<'_>>,
) -> Vec<InputHeader> {
    let is_command = |input: &PackedInput<'_>| input.get_header().kind == InputKind::Command;
    if !stalled_owners.contains(owner) {
        return Vec::new();
    }
    let commands = (inputs.iter()).filter(|it| it.owners.contains(owner) && is_command(&it.input));
    let commands = Vec::from_iter(commands.map(|it| it.input.get_header()));
    if commands.is_empty() {
        return commands;
    }
    if stalled_owners.len() >= MATCH_QUORUM {
        clocks.stalled_listers.insert(owner);
        return Vec::new();
    }
    remove_listings(inputs, owner, is_command);
    commands
}

/// Returns the signatures of the link that 3 of `sets` state. One of those owners is correct, so
/// faulty ones can add nothing to a batch while no link awaits its certificate.
pub(super) fn collect_link_signatures(sets: &[&Arc<InputSet>]) -> Option<Box<AnswerCertificate>> {
    let signatures = (sets.iter())
        .filter_map(|set| Some((set.owner, set.get_statement()?.link_signature.as_deref()?)));
    signatures.clone().find_map(|(_, candidate)| {
        let proofs: Vec<_> = (signatures.clone())
            .filter(|(_, signed)| signed.answer == candidate.answer)
            .map(|(replica, signed)| AnswerProof {
                replica,
                signature: signed.signature,
                path: Vec::new(),
            })
            .collect();
        (proofs.len() >= MATCH_QUORUM).then(|| {
            let answer = candidate.answer.clone();
            Box::new(AnswerCertificate { answer, proofs })
        })
    })
}
