//! Shows a change to the dispatchers who confirm it.

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;
use vumara_change::{Change, ChangeRefusal};
use vumara_config::ClusterConfig;
use vumara_layout::{BlockId, BoundaryId, Layout, escape_invisible};

use super::track::{Review, format_block_name};

/// A configuration with its layout.
type Side<'a> = (&'a ClusterConfig, &'a Layout);

pub fn format_difference(
    change: &Change,
    review: &Review,
    current: Side<'_>,
    next: Side<'_>,
) -> String {
    let (number, digest) = (change.amendment.number, change.compute_digest());
    let mut lines = vec![format!("Change {digest} leads to configuration {number}:")];
    lines.extend(change.upgrade.iter().flat_map(super::release::list_lines));
    let difference = &change.layout;
    lines.extend(
        (difference.retired_blocks.iter())
            .map(|&block| format!("- {}", describe_block(current.1, block))),
    );
    let added_blocks = next.1.blocks().skip(current.1.block_count() as usize);
    lines.extend(added_blocks.map(|block| format!("+ {}", describe_block(next.1, block))));
    lines.extend(review.list_lines(next.1));
    let relabeled_blocks = difference.relabeled_blocks.keys();
    lines.extend(
        relabeled_blocks
            .clone()
            .filter_map(|&it| describe_labels(current.1, next.1, it)),
    );
    let is_redrawn = |block: &&BlockId| {
        (next.1.block_segments(**block))
            .any(|it| current.1.segment_polyline(it) != next.1.segment_polyline(it))
    };
    let drawing_counts = (
        relabeled_blocks.filter(is_redrawn).count(),
        difference.nominal_boundaries.len(),
    );
    if drawing_counts != (0, 0) {
        let (block_count, boundary_count) = drawing_counts;
        lines.push(format!("~ drawing: other curves in {block_count} blocks, {boundary_count} new nominal positions"));
    }
    if let Some(origin) = difference.origin.map(|it| it.to_coordinate()) {
        lines.push(format!(
            "+ origin: longitude={} latitude={}",
            origin.longitude, origin.latitude
        ));
    }
    for (sign, layout) in [('-', current.1), ('+', next.1)] {
        for (number, border) in layout
            .borders()
            .filter(|it| difference.borders.contains_key(&it.0))
        {
            let blocks = [0, 1].map(|it| layout.entered_block(BoundaryId(2 * number + it)));
            lines.push(format!(
                "{sign} border {:?} of block {} with cluster_id={}",
                border.name,
                join_names(layout, blocks.into_iter().flatten()),
                hex::encode(border.cluster_id)
            ));
        }
    }
    let route_counts = (
        difference.removed_routes.len(),
        difference.added_routes.len(),
    );
    if route_counts != (0, 0) {
        let (removed_count, added_count) = route_counts;
        lines.push(format!(
            "~ routes of simulated trains: {removed_count} removed, {added_count} added"
        ));
    }
    lines.extend(list_control_lines(change, next.1));
    let (current, next) = (current.0, next.0);
    compare_fields("roster", &current.roster, &next.roster, &mut lines);
    if let Some(first_guest) = change.iter_added_guests().next() {
        let last_guest = first_guest.0 + change.roles.guest_count - 1;
        lines.push(format!(
            "+ dispatchers {} to {last_guest} are guests",
            first_guest.0
        ));
    }
    compare_fields(
        "parameters",
        &current.parameters,
        &next.parameters,
        &mut lines,
    );
    for (old, new) in current.replicas.iter().zip(&next.replicas) {
        compare_fields(&format!("replicas[{}]", old.index), old, new, &mut lines);
    }
    lines
        .iter()
        .map(|line| format!("{}\n", escape_invisible(line)))
        .collect()
}

fn list_control_lines(change: &Change, layout: &Layout) -> Vec<String> {
    let (mut lines, blocks) = (Vec::new(), &change.roles.controller_blocks);
    if !blocks.is_empty() {
        lines.push(format!(
            "+ {} controllers, which roster.dispatcher_count includes, of blocks {}",
            blocks.len(),
            join_names(layout, blocks.iter().copied())
        ));
    }
    if change.roles.starts_switch_control {
        lines.push(
            "! switch control begins, and cannot end: trains stop at each switch that no controller proves".into(),
        );
    }
    lines
}

fn describe_block(layout: &Layout, block: BlockId) -> String {
    let successors = layout
        .block_segments(block)
        .flat_map(|segment| layout.successors(segment));
    let neighbors: std::collections::BTreeSet<_> =
        successors.map(|it| layout.segment_block(it)).collect();
    let (name, length_m) = (layout.block_name(block), layout.block_length_m(block));
    format!(
        "block {name:?}, {length_m} m, next to [{}]",
        join_names(layout, neighbors)
    )
}

/// Returns the new values of the fields of a remaining `block` that differ, apart from its curves.
fn describe_labels(current: &Layout, next: &Layout, block: BlockId) -> Option<String> {
    let [old_fields, new_fields] = [current, next].map(|layout| {
        let station = layout.block_station(block).unwrap_or_default();
        let (segments, switches) = (layout.block_segments(block), layout.block_switches(block));
        let speeds_kmh = segments.clone().map(|it| layout.segment_line_speed_kmh(it));
        let positions = segments.step_by(2).map(|segment| {
            Value::from_iter(layout.segment_switch_positions(segment).iter().map(|it| {
                let switch = &switches[usize::from(it.switch_index)];
                (
                    &*switch.name,
                    &*switch.positions[usize::from(it.position_index)],
                )
            }))
        });
        [
            format!(
                "is_platform={} station={station:?}",
                layout.is_platform(block)
            ),
            format!("line_speeds_kmh={}", Value::from_iter(speeds_kmh)),
            format!(
                "switches={}",
                Value::from_iter(switches.iter().map(|it| (&*it.name, &*it.positions)))
            ),
            format!("switch_positions={}", Value::from_iter(positions)),
        ]
    });
    let fields = Vec::from_iter(new_fields.into_iter().filter(|it| !old_fields.contains(it)));
    (!fields.is_empty())
        .then(|| format!("~ block {:?}: {}", next.block_name(block), fields.join(" ")))
}

fn join_names(layout: &Layout, blocks: impl IntoIterator<Item = BlockId>) -> String {
    let names = blocks
        .into_iter()
        .map(|block| format!("{:?}", layout.block_name(block)));
    names.collect::<Vec<_>>().join(", ")
}

/// Adds a line for each field that differs.
fn compare_fields<T: Serialize>(path: &str, old: &T, new: &T, lines: &mut Vec<String>) {
    match [old, new].map(|value| serde_json::to_value(value).expect("every key is a string")) {
        [Value::Object(old), Value::Object(new)] => {
            for ((name, old), new) in old.iter().zip(new.values()) {
                compare_fields(&format!("{path}.{name}"), old, new, lines);
            }
        }
        [old, new] if old != new => lines.push(format!("~ {path}: {old} -> {new}")),
        _ => {}
    }
}

/// Adds the name of the block that `refusal` is about.
pub fn describe_refusal(refusal: ChangeRefusal, config: &ClusterConfig) -> Result<String> {
    let layout = config.load_layout()?;
    Ok(match refusal {
        ChangeRefusal::BlockNotClosed { block } | ChangeRefusal::BlockHeld { block, .. } => {
            format!(
                "{refusal} (block={block} is {:?})",
                layout.block_name(block)
            )
        }
        ChangeRefusal::RemovedTrackRestricted { block, .. } => {
            let (name, removed) = (layout.block_name(block), config.load_removed_track()?);
            format!(
                "{refusal}. block={block} is {}. If its track stays removed, the statement is \
                 `removed.{name:?} = []`",
                format_block_name(name, removed.find_name(block))
            )
        }
        _ => refusal.to_string(),
    })
}
