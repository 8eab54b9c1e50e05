//! Finds the block names of a stop that one area has retired and another has added.
//!
//! A stop goes only to the areas whose stored layouts have its names, so that no download delays it.

use anyhow::Context;
use vumara_client::AreaStatus;

use super::area::AreaTask;
use super::{NetworkOrder, run_round};
use crate::dispatch::action::Action;

/// Each name of a stop, and by task whether the stored layout had it before the order.
pub struct StoredNames(Vec<(String, Vec<bool>)>);

impl StoredNames {
    /// Any other order reads the current layouts first, and fails on a retired name.
    pub fn read(action: &Action, tasks: &[AreaTask<'_>]) -> Self {
        let selection = action.to_selection().filter(|_| action.is_stop());
        let names = selection.iter().flat_map(|it| it.get_names());
        let list_matches = |name: &str| Vec::from_iter(tasks.iter().map(|it| it.has_block(name)));
        Self(names.map(|it| (it.clone(), list_matches(it))).collect())
    }

    /// If the order has shown that a name is retired, reads the layouts of the neighbours that it has
    /// left out. Returns a line for each area that has the name now.
    pub fn describe_moved_names(
        mut self,
        order: &NetworkOrder<'_>,
        tasks: &mut [AreaTask<'_>],
    ) -> Vec<String> {
        self.0.retain(|(name, matches)| {
            (tasks.iter().zip(matches)).any(|(task, &is_match)| is_match && !task.has_block(name))
        });
        let Some((first_name, _)) = self.0.first() else {
            return Vec::new();
        };
        let update_layout = |task: &mut AreaTask<'_>| match task.report.status {
            AreaStatus::NotConcerned if task.report.has_keys => {
                task.update_layout(order).with_context(|| {
                    format!("cannot tell whether this area has the retired name {first_name:?} now")
                })
            }
            _ => Ok(()),
        };
        run_round(tasks, |_| {}, update_layout);
        let mut lines = Vec::new();
        for (name, matches) in &self.0 {
            for (task, &is_match) in tasks.iter().zip(matches) {
                if !is_match && task.has_block(name) {
                    lines.push(format!(
                        "INCOMPLETE: after a change, {name:?} is a block of {}, where it may not be stopped. Stop it with another command.",
                        task.report.entry.name
                    ));
                }
            }
        }
        lines
    }
}
