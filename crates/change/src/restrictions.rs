//! Carries restrictions to the successors that a change states.

use crate::ChangeRefusal;
use std::collections::BTreeSet;
use vumara_authority::{MAX_STORED_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionRecord};
use vumara_layout::Succession;

/// The most blocks that all restrictions together get and lose in one change, beyond the first
/// two of each. The rules update an index entry for each while answers pause.
pub(crate) const MAX_INHERITED_BLOCK_COUNT: usize = 1 << 20;

/// Applies the ascending `successions` of one change to `records`. Discard them after a refusal.
pub(crate) fn transform_restrictions(
    records: &mut [RestrictionRecord],
    successions: &[Succession],
) -> Result<(), ChangeRefusal> {
    let mut inherited_count = 0;
    for record in records {
        let (Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. }) = &mut record.restriction
        else {
            continue;
        };
        let (mut added_blocks, mut changed_count) = (BTreeSet::new(), 0);
        blocks.retain(|block| {
            let Ok(index) = successions.binary_search_by_key(block, |it| it.retired) else {
                return true;
            };
            let succession = &successions[index];
            added_blocks.extend(succession.successors.iter().copied());
            changed_count += succession.successors.len() + usize::from(succession.is_complete);
            !succession.is_complete
        });
        blocks.extend(added_blocks);
        inherited_count += changed_count.saturating_sub(2);
        if blocks.len() > MAX_STORED_RESTRICTION_BLOCK_COUNT {
            return Err(ChangeRefusal::RestrictionTooLarge { id: record.id });
        } else if inherited_count > MAX_INHERITED_BLOCK_COUNT {
            return Err(ChangeRefusal::TooManyInheritedBlocks);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;
    use vumara_authority::{BlockId, DispatcherId, RestrictionId};

    fn create_stop(blocks: impl IntoIterator<Item = u32>) -> RestrictionRecord {
        let blocks = blocks.into_iter().map(BlockId).collect();
        RestrictionRecord {
            id: RestrictionId(1),
            owner: DispatcherId(0),
            restriction: Restriction::StopBlocks { blocks },
        }
    }

    fn create_succession(retired: u32, successors: Range<u32>, is_complete: bool) -> Succession {
        Succession {
            retired: BlockId(retired),
            successors: successors.map(BlockId).collect(),
            is_complete,
        }
    }

    #[test]
    fn a_restriction_gets_the_successors_and_keeps_an_incompletely_replaced_block() {
        let successions = [
            create_succession(1, 10..12, true),
            create_succession(2, 11..13, false),
            create_succession(3, 13..14, true),
        ];
        let mut records = [create_stop([0, 1, 2, 4])];
        transform_restrictions(&mut records, &successions).unwrap();
        assert_eq!(records, [create_stop([0, 2, 4, 10, 11, 12])]);
    }

    #[test]
    fn a_restriction_grows_to_its_stored_limit() {
        let id = RestrictionId(1);
        for (count, expected) in [
            (897, Ok(())),
            (898, Err(ChangeRefusal::RestrictionTooLarge { id })),
        ] {
            let successions = [create_succession(0, 5_000..5_000 + count, true)];
            assert_eq!(
                transform_restrictions(&mut [create_stop(0..4_096)], &successions),
                expected
            );
        }
    }

    #[test]
    fn the_blocks_that_restrictions_get_and_lose_are_limited() {
        let split = vec![create_succession(0, 1..4_098, true)];
        let renamed = Vec::from_iter(
            (0..2_049).map(|it| create_succession(it, 3_000 + it..3_001 + it, true)),
        );
        for successions in [split, renamed] {
            for (count, expected) in [
                (256, Ok(())),
                (257, Err(ChangeRefusal::TooManyInheritedBlocks)),
            ] {
                let mut records = vec![create_stop(0..successions.len() as u32); count];
                assert_eq!(transform_restrictions(&mut records, &successions), expected);
            }
        }
    }
}
