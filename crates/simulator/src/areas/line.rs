//! One track through all areas. A position counts blocks from the first area's beginning.

use std::sync::Arc;
use vumara_layout::{
    Area, AreaId, Border, Layout, LayoutChange, Network, NetworkSegment, SegmentId,
};

pub(super) const AREA_BLOCK_COUNT: u32 = 4;

pub(super) fn get_area(position: u32) -> AreaId {
    AreaId(position / AREA_BLOCK_COUNT)
}

pub(super) fn get_segment(position: u32, is_upward: bool) -> NetworkSegment {
    let segment = SegmentId(2 * (position % AREA_BLOCK_COUNT) + u32::from(!is_upward));
    (get_area(position), segment).into()
}

pub(super) fn get_position(area: AreaId, segment: SegmentId) -> u32 {
    area.0 * AREA_BLOCK_COUNT + segment.0 / 2
}

/// Returns the areas with `cluster_ids`, in their order along the track.
pub(super) fn create_network(cluster_ids: &[[u8; 16]]) -> Network {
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
        let layout = Layout::straight_line(AREA_BLOCK_COUNT).apply_changes([&change]);
        Area {
            name: format!("area-{index}"),
            cluster_id: cluster_ids[index],
            layout: Arc::new(layout.expect("each border adjoins one block")),
        }
    };
    Network::new((0..cluster_ids.len()).map(create_area).collect()).expect("the borders pair up")
}
