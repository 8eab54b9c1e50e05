//! Finds the track that an order has missed because the console's files lack a change.
//!
//! An order by names or routes goes only to the areas whose stored layouts have them, so that no
//! other area delays it. The others are checked afterwards. A name is unique in a network, so another
//! area can have it only once it is retired.

use vumara_client::AreaStatus;

use super::area::AreaTask;
use super::{NetworkOrder, run_round};
use crate::console::Status;

/// Returns a line for each area that has, or may have, selected track that the order has left out,
/// and the status that follows from it.
pub fn check_newer_layouts(
    order: &NetworkOrder<'_>,
    tasks: &mut [AreaTask<'_>],
) -> Vec<(Status, String)> {
    let Some(selection) = order.action.to_selection() else {
        return Vec::new();
    };
    let names = selection.get_names().iter().enumerate();
    let has_retired_name = (names.clone())
        .any(|(index, name)| (tasks.iter()).any(|it| it.selected[index] && !it.has_block(name)));
    // With a pattern, the order itself has asked every area.
    if (has_retired_name || selection.has_routes()) && !selection.has_patterns() {
        let check_layout = |task: &mut AreaTask<'_>| {
            if task.report.status == AreaStatus::NotConcerned {
                task.report.unchecked_cause =
                    task.verify_layout(order).err().map(|it| format!("{it:#}"));
            }
            Ok(())
        };
        run_round(tasks, |_| {}, check_layout);
    }
    let mut lines = Vec::new();
    for (index, name) in names {
        for task in tasks
            .iter()
            .filter(|it| !it.selected[index] && it.has_block(name))
        {
            lines.push((Status::Refused, format!(
                "INCOMPLETE: after a change, {name:?} is a block of {}, which the order has left out. Select it in another command.",
                task.report.entry.name
            )));
        }
    }
    let status = if has_retired_name {
        Status::Unknown
    } else {
        Status::Applied
    };
    lines.extend(tasks.iter().filter_map(|task| {
        let (area, cause) = (
            &task.report.entry.name,
            task.report.unchecked_cause.as_ref()?,
        );
        Some((
            status,
            format!("NOT CHECKED: a change may have given {area} selected track: {cause}."),
        ))
    }));
    lines
}
