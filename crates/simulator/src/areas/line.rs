//! One track through all areas. A position counts blocks from the first area's beginning.

use crate::switches::{create_line, get_leg_segment};
use std::sync::Arc;
use vumara_layout::{Area, AreaId, BlockId, Border, LayoutChange, Network, NetworkSegment};

pub(super) const AREA_BLOCK_COUNT: u32 = 4;
/// The blocks of each area that can have switches. The second adjoins a border.
pub(super) const SWITCH_BLOCKS: [u32; 2] = [1, 3];

pub(super) fn get_area(position: u32) -> AreaId {
    AreaId(position / AREA_BLOCK_COUNT)
}

pub(super) fn get_segment(
    network: &Network,
    position: u32,
    leg: u8,
    is_upward: bool,
) -> NetworkSegment {
    let (area, block) = (get_area(position), BlockId(position % AREA_BLOCK_COUNT));
    (
        area,
        get_leg_segment(network.area_layout(area), block, leg, is_upward),
    )
        .into()
}

pub(super) fn get_position(network: &Network, it: NetworkSegment) -> u32 {
    it.area.0 * AREA_BLOCK_COUNT + network.area_layout(it.area).segment_block(it.segment).0
}

/// Returns the areas with `cluster_ids`, in their order along the track.
pub(super) fn create_network(cluster_ids: &[[u8; 16]], switch_blocks: &[u32]) -> Network {
    let create_area = |index: usize| {
        let neighbours = [(0, index.wrapping_sub(1)), (AREA_BLOCK_COUNT, index + 1)];
        let borders = neighbours.into_iter().filter_map(|(boundary, other)| {
            let cluster_id = *cluster_ids.get(other)?;
            let name = format!("border-{}", index.min(other));
            Some((boundary, Some(Border { name, cluster_id })))
        });
        let change = LayoutChange {
            borders: borders.collect(),
            ..LayoutChange::default()
        };
        let layout = create_line(AREA_BLOCK_COUNT, switch_blocks).apply_changes([&change]);
        Area {
            name: format!("area-{index}"),
            cluster_id: cluster_ids[index],
            layout: Arc::new(layout.expect("each border adjoins one block")),
        }
    };
    Network::new((0..cluster_ids.len()).map(create_area).collect()).expect("the borders pair up")
}
