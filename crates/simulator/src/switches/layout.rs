//! A line on which some blocks have 3 parallel legs. Leg 0 needs only switch 0, and the others both.

use vumara_authority::{BlockId, Layout, SegmentId, SwitchPosition};
use vumara_layout::{BlockDetails, LayoutBuilder, LinkDetails, Point, Switch};

pub(crate) const SWITCH_COUNT: usize = 2;
pub(super) const LEG_COUNT: usize = 3;
const BLOCK_LENGTH_M: u32 = 500;
/// By leg and switch index, the position index that the leg needs.
const LEG_POSITIONS: [&[u16]; LEG_COUNT] = [&[0], &[1, 0], &[1, 1]];

/// Returns a line of `block_count` blocks. Without `switch_blocks` it is [`Layout::straight_line`].
pub(crate) fn create_line(block_count: u32, switch_blocks: &[u32]) -> Layout {
    let mut builder = LayoutBuilder::default();
    for number in 0..=block_count {
        let x_m = f64::from(number * BLOCK_LENGTH_M);
        (builder.add_boundary(Point { x_m, y_m: 0.0 })).expect("the line is short");
    }
    for index in 0..block_count {
        let details = (switch_blocks.contains(&index))
            .then(create_details)
            .unwrap_or_default();
        let links = vec![(index, index + 1); details.links.len().max(1)];
        (builder.add_block(&format!("B{index}"), BLOCK_LENGTH_M, &links))
            .and_then(|block| builder.set_details(block, details))
            .expect("the block is valid");
    }
    builder.build().expect("block_count is not 0")
}

fn create_details() -> BlockDetails {
    let create_switch = |index| Switch {
        name: format!("switch-{index}"),
        positions: vec!["normal".into(), "reverse".into()],
    };
    let create_position = |(switch_index, position_index)| SwitchPosition {
        switch_index,
        position_index,
    };
    let create_link = |positions: &[u16]| LinkDetails {
        switch_positions: (0..)
            .zip(positions.iter().copied())
            .map(create_position)
            .collect(),
        ..LinkDetails::default()
    };
    BlockDetails {
        switches: (0..SWITCH_COUNT).map(create_switch).collect(),
        links: LEG_POSITIONS.map(create_link).into(),
    }
}

/// Returns a segment of `block`, on the leg with index `leg`.
pub(crate) fn get_leg_segment(
    layout: &Layout,
    block: BlockId,
    leg: u8,
    is_upward: bool,
) -> SegmentId {
    (layout.block_segments(block))
        .nth(2 * usize::from(leg) + usize::from(!is_upward))
        .expect("the block has that leg")
}

/// Returns the index of the leg of `segment` in its block.
pub(crate) fn get_leg(layout: &Layout, segment: SegmentId) -> u8 {
    let first = get_leg_segment(layout, layout.segment_block(segment), 0, true);
    ((segment.0 - first.0) / 2) as u8
}

/// Iterates over the blocks that have switches, in ascending order.
pub(crate) fn iter_switch_blocks(layout: &Layout) -> impl Iterator<Item = BlockId> {
    (layout.blocks()).filter(|block| !layout.block_switches(*block).is_empty())
}
