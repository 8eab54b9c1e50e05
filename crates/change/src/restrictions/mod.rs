//! Carries restrictions to the blocks that replace retired ones. No sequence of changes leaves a
//! piece of track with fewer restrictions: where its identity is unknown, the change is refused.

#[cfg(test)]
mod tests;

use crate::ChangeRefusal;
use std::collections::BTreeSet;
use vumara_authority::{
    BlockId, MAX_STORED_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionRecord,
};
use vumara_layout::{
    ChangeGroups, ComparisonBudget, Layout, LayoutChange, MAX_CHANGE_COMPARISON_COUNT, Replacement,
};

/// The most blocks that restrictions get and lose in one change, beyond one of either for each
/// restriction. The rules update an index entry for each.
/// A block counts once for each replacement through which a restriction gets it.
pub(crate) const MAX_INHERITED_BLOCK_COUNT: usize = 1 << 20;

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
/// Returns the result of [`Layout::list_replacements`].
pub(crate) fn transform_restrictions(
    records: &mut [RestrictionRecord],
    (layout, change): (&Layout, &LayoutChange),
    held_blocks: impl IntoIterator<Item = BlockId>,
) -> Result<Vec<Replacement>, ChangeRefusal> {
    let budget = ComparisonBudget::new(MAX_CHANGE_COMPARISON_COUNT);
    let groups = ChangeGroups::new(layout, change, &budget);
    let protected_blocks = (records.iter_mut().filter_map(get_blocks))
        .flat_map(|blocks| blocks.iter().copied())
        .chain(held_blocks);
    // The copy would have neither the restrictions nor the holders of the track. On restricted or
    // held track, a line that joins others counts too: a layout cannot tell which one is the original.
    if let Some(block) = (layout.find_duplicated_block(change, &groups))
        .or_else(|| layout.find_overlaid_block(change, protected_blocks, &budget))
    {
        return Err(ChangeRefusal::DuplicateTrack { block });
    }
    let replacements = groups.list_replacements(&budget);
    if budget.is_exceeded() {
        return Err(ChangeRefusal::TooManyOverlappingLinks);
    }
    let mut remaining_count = MAX_INHERITED_BLOCK_COUNT;
    let index = ReplacementIndex::new(&replacements);
    for record in records {
        let id = record.id;
        let Some(blocks) = get_blocks(record) else {
            continue;
        };
        if !change.added_blocks.is_empty()
            && let Some(&block) = blocks.iter().find(|&&block| layout.is_retired(block))
        {
            return Err(ChangeRefusal::RemovedTrackRestricted { id, block });
        }
        replace_blocks(blocks, &index, &mut remaining_count)?;
        if blocks.len() > MAX_STORED_RESTRICTION_BLOCK_COUNT {
            return Err(ChangeRefusal::RestrictionTooLarge { id });
        }
    }
    Ok(replacements)
}
