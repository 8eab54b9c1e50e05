//! Carries restrictions to the blocks that replace retired ones. No sequence of changes leaves a
//! piece of track with fewer restrictions: where its identity is unknown, the change is refused.

#[cfg(test)]
mod tests;

use crate::ChangeRefusal;
use std::collections::BTreeSet;
use vumara_authority::{
    BlockId, MAX_RESTRICTION_BLOCK_COUNT, MAX_STORED_RESTRICTION_BLOCK_COUNT, Restriction,
    RestrictionRecord, RulesVersion,
};
use vumara_layout::{Layout, LayoutChange, Replacement};

/// Turns `blocks`, the ascending blocks of a restriction, into those that it has after a change.
/// A retired block remains only if some of its track may have been removed.
fn replace_blocks(blocks: &mut Vec<BlockId>, replacements: &[Replacement]) {
    let is_covered = |block: &BlockId| blocks.binary_search(block).is_ok();
    let covered = Vec::from_iter(
        (replacements.iter())
            .filter(|replacement| replacement.retired_blocks.iter().any(is_covered)),
    );
    let replaced_blocks: BTreeSet<_> = (covered.iter().filter(|it| it.is_complete))
        .flat_map(|replacement| &replacement.retired_blocks)
        .collect();
    blocks.retain(|block| !replaced_blocks.contains(block));
    let added_blocks = covered.iter().flat_map(|it| &it.added_blocks);
    blocks.extend(BTreeSet::from_iter(added_blocks));
}

fn get_blocks(record: &mut RestrictionRecord) -> Option<&mut Vec<BlockId>> {
    match &mut record.restriction {
        Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } => Some(blocks),
        Restriction::StopTrain { .. } | Restriction::StopAll => None,
    }
}

/// Adapts `records` to `change` of `layout`. After a refusal they must be discarded.
pub(crate) fn transform_restrictions(
    records: &mut [RestrictionRecord],
    (layout, change): (&Layout, &LayoutChange),
    held_blocks: impl IntoIterator<Item = BlockId>,
    rules_version: RulesVersion,
) -> Result<(), ChangeRefusal> {
    let is_checked = rules_version != RulesVersion::V2;
    let max_block_count = match is_checked {
        true => MAX_STORED_RESTRICTION_BLOCK_COUNT,
        false => MAX_RESTRICTION_BLOCK_COUNT,
    };
    let protected_blocks = (records.iter_mut().filter_map(get_blocks))
        .flat_map(|blocks| blocks.iter().copied())
        .chain(held_blocks);
    // The copy would have neither the restrictions nor the holders of the track. On restricted or
    // held track, a line that joins others counts too: a layout cannot tell which one is the original.
    if is_checked
        && let Some(block) = (layout.find_duplicated_block(change))
            .or_else(|| layout.find_overlaid_block(change, protected_blocks))
    {
        return Err(ChangeRefusal::DuplicateTrack { block });
    }
    let replacements = if is_checked {
        layout.list_replacements(change)
    } else {
        let mut replacements = layout.list_connected_replacements(change);
        (replacements.iter_mut()).for_each(|replacement| replacement.is_complete = false);
        replacements
    };
    for record in records {
        let id = record.id;
        let Some(blocks) = get_blocks(record) else {
            continue;
        };
        if is_checked
            && !change.added_blocks.is_empty()
            && let Some(&block) = blocks.iter().find(|&&block| layout.is_retired(block))
        {
            return Err(ChangeRefusal::RemovedTrackRestricted { id, block });
        }
        replace_blocks(blocks, &replacements);
        if blocks.len() > max_block_count {
            return Err(ChangeRefusal::RestrictionTooLarge { id });
        }
    }
    Ok(())
}
