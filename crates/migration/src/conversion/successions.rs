//! Converts the replacements that replicas inferred for a released change to its successions.

use super::changes::convert_layout_change;
use crate::geometry::{BlockDefinition, LayoutChange, Replacement, Track};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use vumara_layout::{self as current, BlockId, Layout, LayoutError, Succession};

/// A replacement can pair thousands of retired blocks with thousands of added ones each. Beyond this
/// many pairs, only its last retired block lists them, and the others name that as their successor.
const MAX_PAIR_COUNT: usize = 1_024;

/// Decodes a difference in version 1 of `changes.bin`. It lacks its [successions](add_released_successions).
pub fn decode_released_difference(bytes: &[u8]) -> io::Result<Option<current::LayoutChange>> {
    let difference: Option<LayoutChange> = borsh::from_slice(bytes)?;
    Ok(difference.as_ref().map(convert_layout_change))
}

/// Completes those of a cluster's `changes` that retire blocks and have no successions.
pub fn add_released_successions(
    initial: &Layout,
    changes: &mut [current::LayoutChange],
) -> Result<(), LayoutError> {
    let is_released =
        |it: &current::LayoutChange| it.successions.is_empty() && !it.retired_blocks.is_empty();
    let Some(last_index) = changes.iter().rposition(is_released) else {
        return Ok(());
    };
    let changes = &mut changes[..=last_index];
    // The geometry needs valid changes.
    initial.apply_changes(&*changes)?;
    let released = Vec::from_iter(changes.iter().map(extract_track));
    let replacements = Track::new(initial).list_successive_replacements(&released);
    for (change, replacements) in changes.iter_mut().zip(replacements) {
        change.successions = convert_replacements(&change.retired_blocks, &replacements);
    }
    Ok(())
}

/// Returns the part of `change` that the geometry reads.
fn extract_track(change: &current::LayoutChange) -> LayoutChange {
    let added_blocks = change.added_blocks.iter().map(|block| BlockDefinition {
        name: block.name.clone(),
        length_m: block.length_m,
        links: block.links.clone(),
        labels: Default::default(),
    });
    LayoutChange {
        retired_blocks: change.retired_blocks.clone(),
        added_boundaries_dm: change.added_boundaries_dm.clone(),
        added_blocks: added_blocks.collect(),
        ..LayoutChange::default()
    }
}

/// Returns one succession for each of `retired_blocks`, in ascending order.
pub(super) fn convert_replacements(
    retired_blocks: &BTreeSet<BlockId>,
    replacements: &[Replacement],
) -> Vec<Succession> {
    let mut entries = BTreeMap::from_iter(
        retired_blocks
            .iter()
            .map(|&it| (it, (BTreeSet::new(), false))),
    );
    for replacement in replacements {
        let (retired, added) = (&replacement.retired_blocks, &replacement.added_blocks);
        let proxy = retired
            .last()
            .filter(|_| retired.len() * added.len() > MAX_PAIR_COUNT);
        for block in retired {
            let (successors, is_complete) = entries.entry(*block).or_default();
            *is_complete |= replacement.is_complete;
            match proxy.filter(|&proxy| proxy != block) {
                Some(&proxy) => successors.extend([proxy]),
                None => successors.extend(added.iter().copied()),
            }
        }
    }
    Vec::from_iter(
        entries
            .into_iter()
            .map(|(retired, (successors, is_complete))| Succession {
                retired,
                successors: Vec::from_iter(successors),
                is_complete,
            }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    #[test]
    fn converted_successions_lead_to_the_released_successors_in_linear_space() {
        let create_replacement =
            |retired: Range<u32>, added: Range<u32>, is_complete| Replacement {
                retired_blocks: retired.map(BlockId).collect(),
                added_blocks: added.map(BlockId).collect(),
                is_complete,
            };
        let replacements = vec![
            create_replacement(0..100, 1_000..1_100, true),
            create_replacement(100..200, 1_100..1_200, false),
            create_replacement(200..210, 1_200..1_210, true),
            create_replacement(205..215, 1_300..1_310, false),
            create_replacement(50..51, 1_100..1_102, false),
        ];
        let retired_blocks = BTreeSet::from_iter((0..300).map(BlockId));
        let successions = convert_replacements(&retired_blocks, &replacements);
        let is_retired = |block| retired_blocks.contains(&block);
        for blocks in retired_blocks.iter().map(|&it| [it]) {
            assert_eq!(
                current::list_successors(&blocks, &successions, is_retired),
                crate::geometry::list_successors(&blocks, &replacements, is_retired)
            );
            assert_eq!(
                current::list_removed_blocks(&blocks, &successions, is_retired),
                crate::geometry::list_removed_blocks(&blocks, &replacements, is_retired)
            );
        }
        let successor_count: usize = successions.iter().map(|it| it.successors.len()).sum();
        assert!(successor_count < 700, "successor_count={successor_count}");
    }
}
