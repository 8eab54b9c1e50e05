//! Tags the parts of an order for several areas, and finds the orders that lack a part.

use std::collections::BTreeSet;

use vumara_authority::RestrictionId;
use vumara_client::AreaStatus;
use vumara_config::{NetworkListing, OrderIndex, OrderTag};

use super::report::AreaReport;
use crate::dispatch::action::Action;

/// Returns the tag of `action`, unless it imposes nothing or provably concerns one area. It does not
/// depend on the dispatcher's keys or on `--area`.
///
/// `matches` has for each area which selectors its stored layout matches, or `None` if that is damaged
/// or the action has no selectors.
pub fn create_tag(action: &Action, matches: &[Option<&[bool]>]) -> Option<OrderTag> {
    let id = RestrictionId(action.clone().get_options_mut()?.id?);
    let selection = action.to_selection();
    let has_only_known_names = selection.as_ref().is_some_and(|it| {
        let is_known = |index: usize| matches.iter().flatten().any(|it| it[index]);
        !it.has_patterns() && !it.has_routes() && (0..it.get_names().len()).all(is_known)
    });
    let is_needed =
        |&area: &usize| matches[area].map_or(!has_only_known_names, |it| it.contains(&true));
    let areas = BTreeSet::from_iter((0..matches.len()).filter(is_needed));
    if matches.len() == 1 || (has_only_known_names && areas.len() == 1) {
        return None;
    }
    let kind = match action {
        Action::Stop(_) => "stop".to_owned(),
        Action::StopTrain { train, .. } => format!("stop-train {train}"),
        Action::StopAll(_) => "stop-all".to_owned(),
        Action::LimitSpeed { speed_kmh, .. } => format!("limit-speed {speed_kmh}"),
        _ => "close".to_owned(),
    };
    let selectors = selection
        .map(|it| it.format_selectors())
        .unwrap_or_default();
    Some(OrderTag::new(
        id,
        format!("{kind} {selectors}").as_bytes(),
        areas,
    ))
}

/// Adds `tag` to the reason of `action`, which `area` executes. A newer layout may have added that area.
pub fn apply_tag(action: &mut Action, mut tag: OrderTag, area: usize) {
    tag.areas.insert(area);
    if let Some(options) = action.get_options_mut() {
        options.reason = Some(tag.format_reason(options.reason.as_deref().unwrap_or_default()));
    }
}

/// Returns a note if `tag` leaves too little room for the reason of `action`.
pub fn describe_shortened_reason(action: &Action, tag: &OrderTag) -> Option<String> {
    let text = action.clone().get_options_mut()?.reason.take()?;
    let reason = tag.format_reason(&text);
    (!reason.starts_with(&text))
        .then(|| format!("The reason is shortened to fit its tag: {reason:?}"))
}

/// Returns a note if `--area` has left out an area that `tag` needs.
pub fn describe_unaddressed_areas(
    listing: &NetworkListing,
    tag: &OrderTag,
    reports: &[AreaReport<'_>],
) -> Option<String> {
    let areas = (tag.areas.iter()).filter(|&&area| reports.iter().all(|it| it.index != area));
    let names = Vec::from_iter(areas.map(|&area| &*listing.areas[area].name));
    (!names.is_empty()).then(|| {
        format!(
            "NOT CHECKED: the order also needs {}. `list` tells where it is missing.",
            names.join(", ")
        )
    })
}

/// Returns a line for each queried restriction whose order needs an area that has not shown its part.
pub fn describe_incomplete_orders(
    listing: &NetworkListing,
    reports: &[AreaReport<'_>],
) -> Vec<String> {
    let parts = (reports.iter())
        .flat_map(|it| it.queried_restrictions.iter().map(move |entry| (it, entry)));
    let mut index = OrderIndex::default();
    (parts.clone()).for_each(|(report, entry)| index.add_part(report.index, &entry.reason));
    let has_answered = |area: &usize| {
        (reports.iter())
            .any(|it| it.index == *area && it.has_keys && it.status <= AreaStatus::Applied)
    };
    let mut lines = Vec::new();
    for (report, entry) in parts {
        let absent_areas = index.list_absent_areas(&entry.reason).into_iter();
        let (missing, unchecked): (Vec<_>, Vec<_>) = absent_areas.partition(has_answered);
        for (label, state, areas) in [
            ("INCOMPLETE", "missing", missing),
            ("NOT CHECKED", "unknown", unchecked),
        ] {
            let names = Vec::from_iter(
                areas
                    .iter()
                    .filter_map(|&it| Some(&*listing.areas.get(it)?.name)),
            );
            if !names.is_empty() {
                lines.push(format!(
                    "{label}: restriction {} in {} is part of an order that is {state} in {}.",
                    entry.summary.id.0,
                    report.entry.name,
                    names.join(", ")
                ));
            }
        }
    }
    lines
}
