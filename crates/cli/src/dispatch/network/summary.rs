//! Combines the areas' results into what is protected, and who must act.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use vumara_client::{AreaStatus, Holding, is_train_confined};
use vumara_config::NetworkListing;

use super::report::AreaReport;
use crate::console::Status;
use crate::dispatch::action::{Action, DeviceArgument};

pub struct Summary {
    pub status: Status,
    pub lines: Vec<String>,
    /// For an order about a train: whether it is in effect wherever the train holds blocks.
    is_train_covered: Option<bool>,
    /// The first identifier of a restriction.
    id: Option<u32>,
    lift_arguments: Option<String>,
}

fn list_names(
    reports: &[AreaReport<'_>],
    is_listed: impl Fn(&AreaReport) -> bool,
) -> Option<String> {
    let names = reports.iter().filter(|it| is_listed(it));
    let names = Vec::from_iter(names.map(|it| it.entry.name.as_str()));
    (!names.is_empty()).then(|| names.join(", "))
}

fn is_query(action: &Action) -> bool {
    action.lists_blocks() || matches!(action, Action::List { .. })
}

fn find_ordered_train(action: &Action) -> Option<u32> {
    match action {
        Action::StopTrain { train, .. } => Some(*train),
        Action::BeginRemoval(train) => Some(train.to_id().0),
        Action::CompleteRemoval(removal) => Some(removal.train.to_id().0),
        _ => None,
    }
}

fn is_confined(reports: &[AreaReport<'_>], is_counted: impl Fn(&AreaReport) -> bool) -> bool {
    let holdings = reports
        .iter()
        .filter(|it| is_counted(it))
        .filter_map(|report| {
            report.location.as_ref().map(|location| Holding {
                cluster_id: report.entry.cluster_id,
                layout: &location.layout,
                path: &location.details.record.path,
            })
        });
    is_train_confined(&Vec::from_iter(holdings))
}

/// Returns the arguments that lift the restrictions of `reports`, if there are any.
fn format_lift_arguments(reports: &[AreaReport<'_>]) -> Option<String> {
    let restrictions = (reports.iter()).flat_map(|it| {
        (it.restrictions.iter()).map(|&(id, serial)| (&it.entry.name, id.0, serial))
    });
    let serials: Option<Vec<_>> = (restrictions.clone())
        .map(|(area, _, serial)| Some(format!("{area}:{}", serial?)))
        .collect();
    let ids = Vec::from_iter(restrictions.map(|(_, id, _)| id.to_string()));
    let distinct_ids = Vec::from_iter(BTreeSet::from_iter(ids.iter().map(String::as_str)));
    (!ids.is_empty()).then(|| match serials {
        Some(serials) if let [id] = distinct_ids[..] => {
            format!("lift {id} --serial {}", serials.join(","))
        }
        Some(serials) => format!("lift {} --serial {}", ids.join(" "), serials.join(",")),
        None => format!("lift {}", distinct_ids.join(" ")),
    })
}

impl Summary {
    /// `reports` are those of the addressed areas. An area without keys in which `action` can have no
    /// object becomes not concerned.
    pub fn new(listing: &NetworkListing, action: &Action, reports: &mut [AreaReport<'_>]) -> Self {
        let mut summary = Self {
            status: Status::Applied,
            lines: Vec::new(),
            is_train_covered: None,
            id: action.clone().get_options_mut().and_then(|it| it.id),
            lift_arguments: format_lift_arguments(reports),
        };
        let lacks_keys = |it: &AreaReport| !it.has_keys && it.status == AreaStatus::NotAuthorized;
        let mut are_keys_optional = is_query(action) || matches!(action, Action::Reinstate(_));
        if let Some(train) = find_ordered_train(action) {
            are_keys_optional = is_confined(reports, |_| true);
            summary.describe_train(train, listing.areas.len(), reports);
        }
        if are_keys_optional {
            let names = list_names(reports, lacks_keys);
            (summary.lines).extend(names.map(|it| format!("Not asked, for lack of keys: {it}.")));
            for report in reports.iter_mut().filter(|it| lacks_keys(it)) {
                report.status = AreaStatus::NotConcerned;
            }
        }
        summary.add_statuses(action, reports);
        summary.add_missing_objects(action, reports);
        if let Action::RevokeKeys(DeviceArgument::Dispatcher { index }) = action {
            summary.add_guest_identities(listing, *index, reports);
        }
        let arguments = summary.lift_arguments.as_ref();
        (summary.lines).extend(arguments.map(|it| format!("To lift: vumara dispatch {it}")));
        summary
    }

    fn describe_train(&mut self, train: u32, area_count: usize, reports: &[AreaReport<'_>]) {
        let is_applied = |it: &AreaReport| it.status == AreaStatus::Applied;
        let is_settled = |it: &&AreaReport| it.status <= AreaStatus::Applied;
        let is_covered = is_confined(reports, is_applied)
            || (reports.iter().filter(is_settled).count() == area_count);
        let holdings = Vec::from_iter(reports.iter().filter_map(|report| {
            let names = report.location.as_ref()?.list_block_names();
            (!names.is_empty()).then(|| format!("{} in {}", names.join(" "), report.entry.name))
        }));
        let position = match holdings.is_empty() {
            true => "no block in the areas that answered".to_owned(),
            false => holdings.join(", and "),
        };
        self.lines.push(format!("Train {train} held {position}."));
        self.lines.push(match is_covered {
            true => "The order is in effect wherever it held blocks.".to_owned(),
            false => "NOT COVERED: it is, or may be, in an area where the order is not in effect."
                .to_owned(),
        });
        self.is_train_covered = Some(is_covered);
    }

    fn add_statuses(&mut self, action: &Action, reports: &[AreaReport<'_>]) {
        let id_option = self
            .id
            .map_or_else(String::new, |id| format!(" with --id {id}"));
        let mut add_line = |statuses: &[AreaStatus], status, format: &dyn Fn(String) -> String| {
            if let Some(names) = list_names(reports, |it| statuses.contains(&it.status)) {
                self.status = self.status.max(status);
                self.lines.push(format(names));
            }
        };
        add_line(
            &[AreaStatus::NotAuthorized],
            Status::NotAuthorized,
            &|names| {
                let advice = match action {
                    Action::Lift { .. } => {
                        "The owner, or two dispatchers there, must lift it.".to_owned()
                    }
                    _ => format!(
                        "The dispatchers there must run this command{id_option}, limited to their --area."
                    ),
                };
                format!("INCOMPLETE: no authority in {names}. {advice}")
            },
        );
        add_line(
            &[AreaStatus::AwaitingConfirmation],
            Status::AwaitingConfirmation,
            &|names| format!("INCOMPLETE: a second dispatcher must confirm in {names}."),
        );
        add_line(&[AreaStatus::Refused], Status::Refused, &|names| {
            format!("INCOMPLETE: refused in {names}.")
        });
        add_line(&[AreaStatus::NotSent], Status::Unknown, &|names| {
            format!(
                "INCOMPLETE: nothing was sent to {names}. It is safe to repeat this command{id_option}."
            )
        });
        add_line(&[AreaStatus::Unknown], Status::Unknown, &|names| {
            format!(
                "INCOMPLETE: no answer from {names}. It is safe to repeat this command{id_option}."
            )
        });
    }

    /// Refuses an order whose object no area has, if all areas with keys have answered.
    fn add_missing_objects(&mut self, action: &Action, reports: &[AreaReport<'_>]) {
        if reports.iter().any(|it| it.status >= AreaStatus::NotSent) {
            return;
        }
        let refusals = match action {
            Action::Lift { ids, .. }
                if reports
                    .iter()
                    .all(|it| it.has_keys || it.status == AreaStatus::NotConcerned) =>
            {
                Vec::from_iter(
                    (ids.iter())
                        .filter(|id| !reports.iter().any(|it| it.found_ids.contains(id)))
                        .map(|id| format!("no area that was asked has restriction {id}")),
                )
            }
            _ if reports
                .iter()
                .any(|it| it.status != AreaStatus::NotConcerned) =>
            {
                Vec::new()
            }
            Action::ShowRestriction { id } => {
                vec![format!("no area that was asked has restriction {id}")]
            }
            Action::CompleteRemoval(_) | Action::Reinstate(_) => {
                vec!["no area that was asked is removing the train".to_owned()]
            }
            _ => vec!["the dispatcher has no authority for this in any addressed area".to_owned()],
        };
        for refusal in refusals {
            self.status = self.status.max(Status::Refused);
            self.lines.push(format!("Refused: {refusal}."));
        }
    }

    /// A dispatcher's keys as a guest are another area's to revoke.
    fn add_guest_identities(
        &mut self,
        listing: &NetworkListing,
        index: u32,
        reports: &[AreaReport<'_>],
    ) {
        let homes = reports
            .iter()
            .filter(|it| it.status != AreaStatus::NotConcerned);
        for (home, area) in homes.flat_map(|home| listing.areas.iter().map(move |it| (home, it))) {
            let guests = area.guests.get(&home.entry.name);
            if let Some(guest) = guests.and_then(|it| it.get(index as usize)) {
                self.status = self.status.max(Status::NotAuthorized);
                self.lines.push(format!(
                    "INCOMPLETE: it is also a guest in {name}. There, two dispatchers must run \
                     `revoke-keys dispatcher {} --area {name}`.",
                    guest.0,
                    name = area.name
                ));
            }
        }
    }

    pub fn to_json(&self, reports: &[AreaReport<'_>]) -> Value {
        let areas = Vec::from_iter(reports.iter().map(AreaReport::to_json));
        let mut document = json!({"status": self.status, "areas": areas, "notes": self.lines});
        let fields = [
            ("id", json!(self.id)),
            ("is_train_covered", json!(self.is_train_covered)),
            ("lift_arguments", json!(self.lift_arguments)),
        ];
        for (name, value) in fields.into_iter().filter(|it| !it.1.is_null()) {
            document[name] = value;
        }
        document
    }
}
