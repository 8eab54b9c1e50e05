//! Carries restrictions to the blocks that replace retired ones. No sequence of changes leaves a
//! piece of track with fewer restrictions: where its identity is unknown, the change is refused.

use super::ChangeRefusal;
use crate::authority::{
    BlockId, MAX_RESTRICTION_BLOCK_COUNT, MAX_STORED_RESTRICTION_BLOCK_COUNT, Restriction,
    RestrictionRecord, RulesVersion,
};
use crate::geometry::{
    ChangeGroups, ComparisonBudget, LayoutChange, MAX_CHANGE_COMPARISON_COUNT, Replacement, Track,
};
use std::collections::BTreeSet;
use vumara_layout::Layout;

/// The most blocks that restrictions get and lose in one change, beyond one of either for each
/// restriction. The rules update an index entry for each.
/// A block counts once for each replacement through which a restriction gets it.
pub const MAX_INHERITED_BLOCK_COUNT: usize = 1 << 20;

/// The replacements of one change, by retired block.
struct ReplacementIndex<'a> {
    replacements: &'a [Replacement],
    /// Ascending pairs of a retired block and an index into `replacements`.
    entries: Vec<(BlockId, usize)>,
}

impl<'a> ReplacementIndex<'a> {
    fn new(replacements: &'a [Replacement]) -> Self {
        let mut entries = Vec::from_iter((replacements.iter().enumerate()).flat_map(
            |(index, replacement)| {
                replacement
                    .retired_blocks
                    .iter()
                    .map(move |&it| (it, index))
            },
        ));
        entries.sort_unstable();
        Self {
            replacements,
            entries,
        }
    }

    /// Iterates over the indexes of the replacements that retire `block`.
    fn iter_indexes(&self, block: BlockId) -> impl Iterator<Item = usize> {
        let entries = &self.entries[self.entries.partition_point(|it| it.0 < block)..];
        (entries.iter().take_while(move |it| it.0 == block)).map(|it| it.1)
    }

    fn is_completely_replaced(&self, block: BlockId) -> bool {
        (self.iter_indexes(block)).any(|index| self.replacements[index].is_complete)
    }

    /// Returns the replacements that retire any of `blocks`.
    fn list_matches(&self, blocks: &[BlockId]) -> Vec<&'a Replacement> {
        let indexes = BTreeSet::from_iter(blocks.iter().flat_map(|&it| self.iter_indexes(it)));
        Vec::from_iter(indexes.into_iter().map(|index| &self.replacements[index]))
    }
}

/// Turns `blocks`, the ascending blocks of a restriction, into those that it has after a change.
/// A retired block remains only if some of its track may have been removed.
/// `remaining_count` is what is left of [`MAX_INHERITED_BLOCK_COUNT`].
fn replace_blocks(
    blocks: &mut Vec<BlockId>,
    index: &ReplacementIndex<'_>,
    remaining_count: &mut usize,
) -> Result<(), ChangeRefusal> {
    let covered = index.list_matches(blocks);
    if covered.is_empty() {
        return Ok(());
    }
    let inherited_count: usize = covered.iter().map(|it| it.added_blocks.len()).sum();
    let previous_count = blocks.len();
    blocks.retain(|&block| !index.is_completely_replaced(block));
    let lost_count = previous_count - blocks.len();
    let replaced_count = inherited_count.saturating_sub(1) + lost_count.saturating_sub(1);
    *remaining_count = remaining_count
        .checked_sub(replaced_count)
        .ok_or(ChangeRefusal::TooManyInheritedBlocks)?;
    let added_blocks = covered.iter().flat_map(|it| &it.added_blocks);
    blocks.extend(BTreeSet::from_iter(added_blocks));
    Ok(())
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
/// Returns the replacements of `change`.
pub fn transform_restrictions(
    records: &mut [RestrictionRecord],
    (layout, change): (&Layout, &LayoutChange),
    held_blocks: impl IntoIterator<Item = BlockId>,
    rules_version: RulesVersion,
) -> Result<Vec<Replacement>, ChangeRefusal> {
    let is_checked = rules_version != RulesVersion::V2;
    let max_block_count = match is_checked {
        true => MAX_STORED_RESTRICTION_BLOCK_COUNT,
        false => MAX_RESTRICTION_BLOCK_COUNT,
    };
    let budget = match is_checked {
        true => ComparisonBudget::new(MAX_CHANGE_COMPARISON_COUNT),
        false => ComparisonBudget::unlimited(),
    };
    let track = Track::new(layout);
    let groups = ChangeGroups::new(&track, change, &budget);
    let protected_blocks = (records.iter_mut().filter_map(get_blocks))
        .flat_map(|blocks| blocks.iter().copied())
        .chain(held_blocks);
    // The copy would have neither the restrictions nor the holders of the track. On restricted or
    // held track, a line that joins others counts too: a layout cannot tell which one is the original.
    if is_checked
        && let Some(block) = (track.find_duplicated_block(change, &groups))
            .or_else(|| track.find_overlaid_block(change, protected_blocks, &budget))
    {
        return Err(ChangeRefusal::DuplicateTrack { block });
    }
    let replacements = if is_checked {
        groups.list_replacements(&budget)
    } else {
        let mut replacements = groups.list_connected_replacements();
        (replacements.iter_mut()).for_each(|replacement| replacement.is_complete = false);
        replacements
    };
    if budget.is_exceeded() {
        return Err(ChangeRefusal::TooManyOverlappingLinks);
    }
    let mut remaining_count = match is_checked {
        true => MAX_INHERITED_BLOCK_COUNT,
        false => usize::MAX,
    };
    let index = ReplacementIndex::new(&replacements);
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
        replace_blocks(blocks, &index, &mut remaining_count)?;
        if blocks.len() > max_block_count {
            return Err(ChangeRefusal::RestrictionTooLarge { id });
        }
    }
    Ok(if is_checked {
        replacements
    } else {
        groups.list_replacements(&budget)
    })
}

#[cfg(test)]
mod inheritance_tests;
#[cfg(test)]
mod tests;
