//! Combines the areas' results into what is protected, and who must act.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use vumara_client::{AreaStatus, Holding, is_train_confined};
use vumara_config::NetworkListing;
use vumara_protocol::ClusterId;

use super::borders::BorderTrain;
use super::replacement::Replacement;
use super::report::AreaReport;
use crate::console::Status;
use crate::dispatch::Arguments;
use crate::dispatch::action::{Action, DeviceArgument};

pub struct Summary {
    pub status: Status,
    pub lines: Vec<String>,
    /// For a stop, a speed limit or a removal: whether it provably reaches each train that it concerns.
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

/// Returns whether the locations of `reports` prove that the train is in no other area.
pub fn is_confined<'a, 'b: 'a>(reports: impl Iterator<Item = &'a AreaReport<'b>>) -> bool {
    let holdings = reports.filter_map(|report| {
        let location = report.location.as_ref().filter(|it| it.is_confirmed)?;
        Some(Holding {
            cluster_id: report.entry.cluster_id,
            layout: &location.layout,
            path: &location.details.record.path,
        })
    });
    is_train_confined(&Vec::from_iter(holdings))
}

fn find_area_name(listing: &NetworkListing, cluster_id: [u8; 16]) -> Option<&str> {
    let area = (listing.areas.iter()).find(|it| it.cluster_id.0 == cluster_id)?;
    Some(&area.name)
}

fn format_area_name(listing: &NetworkListing, cluster_id: [u8; 16]) -> String {
    let describe_cluster = || format!("the area with cluster_id={}", ClusterId(cluster_id));
    find_area_name(listing, cluster_id).map_or_else(describe_cluster, str::to_owned)
}

/// Returns the clusters beyond the borders of the layout of `report`, if it has one.
fn list_neighbours(report: &AreaReport<'_>) -> Option<BTreeSet<[u8; 16]>> {
    let borders = report.layout.as_ref()?.borders();
    Some(borders.map(|it| it.1.cluster_id).collect())
}

/// Returns the clusters that a border leads to, and that the network file lacks.
fn list_unlisted_areas(listing: &NetworkListing, reports: &[AreaReport<'_>]) -> BTreeSet<[u8; 16]> {
    let neighbours = reports.iter().filter_map(list_neighbours).flatten();
    (neighbours.filter(|&it| find_area_name(listing, it).is_none())).collect()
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
    pub fn new(
        listing: &NetworkListing,
        arguments: &Arguments,
        action: &Action,
        reports: &mut [AreaReport<'_>],
    ) -> Self {
        let mut summary = Self {
            status: Status::Applied,
            lines: Vec::new(),
            is_train_covered: None,
            id: action.clone().get_options_mut().and_then(|it| it.id),
            lift_arguments: format_lift_arguments(reports),
        };
        let lacks_keys = |it: &AreaReport| !it.has_keys && it.status == AreaStatus::NotAuthorized;
        let mut are_keys_optional = is_query(action) || matches!(action, Action::Reinstate(_));
        let unlisted_areas = list_unlisted_areas(listing, reports);
        let mut needs_all_areas = matches!(
            action,
            Action::StopAll(_)
                | Action::RevokeKeys(
                    DeviceArgument::Train { .. } | DeviceArgument::Dispatcher { .. }
                )
        ) || action.to_selection().is_some_and(|it| it.has_patterns());
        if let Some(train) = find_ordered_train(action) {
            are_keys_optional = is_confined(reports.iter());
            needs_all_areas = !are_keys_optional;
            let has_all_areas = reports.len() == listing.areas.len() && unlisted_areas.is_empty();
            summary.describe_train(action, train, has_all_areas, reports);
        }
        if let Action::Stop(_) | Action::StopAll(_) | Action::LimitSpeed { .. } = action {
            summary.add_border_trains(listing, reports);
        }
        if needs_all_areas && arguments.area.is_empty() {
            for cluster_id in unlisted_areas {
                summary.status = Status::NotAuthorized;
                summary.lines.push(format!(
                    "INCOMPLETE: a border leads to {}, which {} lacks, so nothing was sent there.",
                    format_area_name(listing, cluster_id),
                    listing.path.display()
                ));
            }
        }
        if Replacement::from_action(action).is_some()
            && reports.iter().any(|it| it.status == AreaStatus::Applied)
        {
            let names = list_names(reports, |it| !it.has_keys);
            summary.lines.extend(names.map(|it| {
                format!(
                    "Not asked, for lack of keys: {it}. An earlier one for this train stays there."
                )
            }));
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

    fn describe_train(
        &mut self,
        action: &Action,
        train: u32,
        has_all_areas: bool,
        reports: &[AreaReport<'_>],
    ) {
        let applied = reports.iter().filter(|it| it.status == AreaStatus::Applied);
        // After a removal's wait the train has no permission, and so cannot enter a further area.
        let is_at_rest =
            matches!(action, Action::CompleteRemoval(_)) && applied.clone().count() > 0;
        let is_settled = |it: &AreaReport| match it.status {
            _ if it.location.is_none() => false,
            AreaStatus::NotConcerned => is_at_rest,
            status => status == AreaStatus::Applied,
        };
        // The confining path may be that of an earlier journey.
        let is_held_without_order = reports.iter().any(|it| {
            it.status != AreaStatus::Applied
                && (it.location.as_ref()).is_some_and(|it| !it.details.record.path.is_empty())
        });
        let is_covered = (is_confined(applied) && !is_held_without_order)
            || (has_all_areas && reports.iter().all(is_settled));
        let holdings = Vec::from_iter(reports.iter().filter_map(|report| {
            let location = report.location.as_ref()?;
            let (names, area) = (location.list_block_names().join(" "), &report.entry.name);
            (!names.is_empty()).then(|| match location.is_confirmed {
                true => format!("{names} in {area}"),
                false => format!("{names} in {area}, by the records from before a recovery"),
            })
        }));
        self.lines
            .push(match list_names(reports, |it| it.location.is_some()) {
                None => format!("No area has stated what train {train} holds."),
                Some(names) if holdings.is_empty() => {
                    format!("Train {train} held no block in {names}.")
                }
                Some(_) => format!("Train {train} held {}.", holdings.join(", and ")),
            });
        self.lines.push(match is_covered {
            true => "The order is in effect wherever it held blocks.".to_owned(),
            false => "NOT COVERED: it is, or may be, in an area where the order is not in effect."
                .to_owned(),
        });
        self.is_train_covered = Some(is_covered);
    }

    /// A train whose path ends at a border is covered only if the order also restricts the block that
    /// it holds beyond that.
    fn add_border_trains(&mut self, listing: &NetworkListing, reports: &[AreaReport<'_>]) {
        let is_restricted_beyond = |own: &&BorderTrain| {
            (reports
                .iter()
                .filter(|it| it.entry.cluster_id.0 == own.border.cluster_id))
            .flat_map(|it| it.border_trains.iter().flatten())
            .filter(|it| it.train == own.train && it.border.name == own.border.name)
            .any(|it| it.is_border_block_restricted)
        };
        let line_count = self.lines.len();
        for report in reports {
            let area = &report.entry.name;
            let trains = report.border_trains.as_deref().unwrap_or_else(|error| {
                (self.lines).push(format!(
                    "NOT COVERED: the trains at the borders of {area} are unknown: {error}"
                ));
                &[]
            });
            let uncovered = trains.iter().filter(|it| !is_restricted_beyond(it));
            for (train, cluster_id) in
                BTreeSet::from_iter(uncovered.map(|it| (it.train, it.border.cluster_id)))
            {
                self.lines.push(format!(
                    "NOT COVERED: the front of train {index} may be in {}, so it may leave {area} before the order reaches it. To stop it: vumara dispatch stop-train {index}",
                    format_area_name(listing, cluster_id),
                    index = train.0
                ));
            }
        }
        self.is_train_covered = (self.lines.len() > line_count).then_some(false);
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
                    _ if Replacement::from_action(action).is_some() => {
                        "The dispatchers there must act, limited to their --area.".to_owned()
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
            _ if action.to_selection().is_some() => {
                let names = list_names(reports, |_| true).unwrap_or_default();
                vec![format!("none of the selected blocks is in {names}")]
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
        let is_home =
            |it: &&AreaReport| it.status != AreaStatus::NotConcerned && !it.is_revoked_guest;
        for home in reports.iter().filter(is_home) {
            let neighbours = list_neighbours(home);
            for area in (listing.areas.iter()).filter(|it| it.cluster_id != home.entry.cluster_id) {
                let (name, guests) = (&area.name, area.guests.get(&home.entry.name));
                let is_neighbour =
                    (neighbours.as_ref()).is_none_or(|it| it.contains(&area.cluster_id.0));
                self.lines.push(match guests.and_then(|it| it.get(index as usize)) {
                    Some(guest) => format!(
                        "INCOMPLETE: it is also a guest in {name}. There, two dispatchers must run \
                         `revoke-keys dispatcher {} --area {name}`.",
                        guest.0
                    ),
                    None if guests.is_some() || is_neighbour => format!(
                        "INCOMPLETE: it may be a guest in {name}, although the network file does \
                         not list it. If so, two dispatchers there must run \
                         `revoke-keys dispatcher INDEX --area {name}`."
                    ),
                    None => continue,
                });
                self.status = self.status.max(Status::NotAuthorized);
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
