//! Keeps a `lift` without serials from ending another order that has its identifier in another area.

use std::collections::BTreeMap;

use anyhow::Result;
use vumara_authority::{RestrictionDetails, RestrictionId};
use vumara_client::AreaStatus;
use vumara_config::OrderTag;

use super::NetworkOrder;
use super::area::AreaTask;
use crate::dispatch::action::Action;
use crate::dispatch::output::format_summary;

/// Returns the identifiers that `action` lifts in every area.
pub fn list_ids_without_area(action: &Action) -> Vec<RestrictionId> {
    let Action::Lift { ids, serials } = action else {
        return Vec::new();
    };
    let lacks_area = |index: usize| serials.get(index).is_none_or(|it| it.area.is_none());
    let indexes = (0..ids.len()).filter(|&index| lacks_area(index));
    indexes.map(|index| RestrictionId(ids[index])).collect()
}

/// Returns whether restrictions with one identifier in two areas are proven to be parts of one order.
fn is_same_order(first: &RestrictionDetails, second: &RestrictionDetails) -> bool {
    let [first, second] = [first, second].map(|it| {
        let (text, tag) = OrderTag::split_reason(&it.reason);
        Some((it.summary.kind, text, tag?.get_hash().to_owned()))
    });
    first.is_some() && first == second
}

impl AreaTask<'_> {
    pub fn read_lifted_restrictions(
        &mut self,
        order: &NetworkOrder<'_>,
        ids: &[RestrictionId],
    ) -> Result<()> {
        if self.report.has_keys {
            let console = self.open_console(order)?;
            for &id in ids {
                let details = console.session.read_restriction_details(id)?;
                console.report.lift_candidates.extend(details);
            }
        }
        Ok(())
    }
}

/// Returns the cause, unless all areas have answered, and the restrictions with one identifier are
/// parts of one order. Each area's report then has the commands that lift its restrictions.
pub fn refuse_if_ambiguous(tasks: &mut [AreaTask<'_>]) -> Option<String> {
    let mut orders = BTreeMap::new();
    let mut candidates = tasks.iter().flat_map(|it| &it.report.lift_candidates);
    let conflict = candidates.find(|it| {
        (orders.insert(it.summary.id, *it)).is_some_and(|other| !is_same_order(it, other))
    });
    let cause = match conflict {
        Some(it) => format!("identifier {} may name different orders", it.summary.id.0),
        None if tasks.iter().any(|it| it.report.error.is_some()) => {
            "an area that did not answer may have the order that you mean".to_owned()
        }
        None => return None,
    };
    for report in tasks.iter_mut().map(|it| &mut it.report) {
        for details in &report.lift_candidates {
            let reason = format!("reason {:?}", details.reason);
            report.status = report.status.max(AreaStatus::Refused);
            report.found_ids.push(details.summary.id.0);
            report.notes.extend([
                format_summary(&details.summary, Some(details.serial), &reason),
                format!(
                    "To lift only this: vumara dispatch lift {} --serial {}:{}",
                    details.summary.id.0, report.entry.name, details.serial
                ),
            ]);
        }
    }
    Some(format!(
        "Nothing was lifted: {cause}. Select the restrictions with --serial or --area."
    ))
}
