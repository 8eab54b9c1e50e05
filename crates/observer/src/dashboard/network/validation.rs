//! Refuses responses whose indexes are out of range, so that one area cannot break the others.

use anyhow::{Result, ensure};
use vumara_authority::SegmentId;

use crate::dashboard::MapLayout;
use crate::dashboard::interface::AreaRailway;

const MAX_TRAIN_COUNT: u32 = 1 << 21;

fn check_indexes(name: &str, indexes: impl IntoIterator<Item = u32>, count: usize) -> Result<()> {
    for index in indexes {
        ensure!(
            (index as usize) < count,
            "{name}={index} is not below count={count}"
        );
    }
    Ok(())
}

fn check_segments<'a>(
    segments: impl IntoIterator<Item = &'a SegmentId>,
    layout: &MapLayout,
) -> Result<()> {
    let indexes = segments.into_iter().map(|segment| segment.0);
    check_indexes("segment", indexes, 2 * layout.link_blocks.len())
}

pub fn check_layout(layout: &MapLayout) -> Result<()> {
    let (block_count, link_count) = (layout.block_names.len(), layout.link_blocks.len());
    ensure!(
        layout.block_lengths_m.len() == block_count,
        "block_lengths_m does not have block_count={block_count} entries"
    );
    ensure!(
        layout.link_points.len() == link_count && layout.link_points.iter().all(|it| it.len() > 1),
        "link_points does not have link_count={link_count} polylines"
    );
    ensure!(
        layout.link_lengths_dm.len() == link_count,
        "link_lengths_dm does not have link_count={link_count} entries"
    );
    let blocks = (layout.link_blocks.iter())
        .chain(layout.stations.values().flatten())
        .chain(layout.switch_names.iter().map(|it| &it.0))
        .chain(layout.retired_block_names.iter().map(|it| &it.0));
    check_indexes("block", blocks.copied(), block_count)?;
    check_segments(
        layout.borders.iter().flat_map(|it| &it.entering_segments),
        layout,
    )
}

pub fn check_railway(railway: &AreaRailway, layout: &MapLayout) -> Result<()> {
    let (train_count, block_count) = (railway.train_count, layout.block_names.len());
    ensure!(
        train_count <= MAX_TRAIN_COUNT,
        "train_count={train_count} exceeds {MAX_TRAIN_COUNT}"
    );
    ensure!(
        railway.block_flags.len() == block_count,
        "block_flags does not have block_count={block_count} entries"
    );
    for alarm in &railway.alarms {
        let block = serde_json::from_value(alarm["block"].clone())?;
        check_indexes("block", [block], block_count)?;
    }
    ensure!(
        railway.restrictions.iter().all(|it| it["id"].is_u64()),
        "an entry of restrictions has no id"
    );
    for part in &railway.trains {
        check_indexes("train", [part.summary.train], train_count as usize)?;
        let others = part.summary.front.iter().chain(&part.awaited_exit);
        check_segments(
            part.path.iter().chain(&part.vacated_segments).chain(others),
            layout,
        )?;
        let awaited_block = (part.obstruction.as_ref()).and_then(|it| it.dependency?.block);
        check_indexes("block", awaited_block.map(|it| it.0), block_count)?;
    }
    Ok(())
}
