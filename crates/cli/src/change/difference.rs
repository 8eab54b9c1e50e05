//! Shows a change to the dispatchers who confirm it.

use serde::Serialize;
use serde_json::Value;
use vumara_change::{Change, ChangeRefusal};
use vumara_config::ClusterConfig;
use vumara_layout::{BlockId, Layout, escape_invisible};

/// A configuration with its layout.
type Side<'a> = (&'a ClusterConfig, &'a Layout);

pub fn format_difference(change: &Change, current: Side<'_>, next: Side<'_>) -> String {
    let (number, digest) = (change.amendment.number, change.compute_digest());
    let mut lines = vec![format!("Change {digest} leads to configuration {number}:")];
    let difference = &change.layout;
    lines.extend(
        (difference.retired_blocks.iter())
            .map(|&block| format!("- {}", describe_block(current.1, block))),
    );
    let added_blocks = next.1.blocks().skip(current.1.block_count() as usize);
    lines.extend(added_blocks.map(|block| format!("+ {}", describe_block(next.1, block))));
    for replacement in current.1.list_replacements(difference) {
        lines.push(format!(
            "  the restrictions of {} extend to {}",
            join_names(current.1, replacement.retired_blocks),
            join_names(next.1, replacement.added_blocks)
        ));
    }
    for (&block, labels) in &difference.relabeled_blocks {
        let (name, station) = (next.1.block_name(block), labels.station.as_deref());
        let (is_platform, station) = (labels.is_platform, station.unwrap_or_default());
        lines.push(format!(
            "~ block {name:?}: is_platform={is_platform} station={station:?}"
        ));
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
    let (current, next) = (current.0, next.0);
    compare_fields("roster", &current.roster, &next.roster, &mut lines);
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
pub fn describe_refusal(refusal: ChangeRefusal, layout: &Layout) -> String {
    match refusal {
        ChangeRefusal::BlockNotClosed { block }
        | ChangeRefusal::DuplicateTrack { block }
        | ChangeRefusal::BlockHeld { block, .. } => {
            format!(
                "{refusal} (block={block} is {:?})",
                layout.block_name(block)
            )
        }
        _ => refusal.to_string(),
    }
}
