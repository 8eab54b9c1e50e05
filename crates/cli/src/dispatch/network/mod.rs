//! `vumara dispatch` for a network. Each area has its own thread, and its own result.
//!
//! An order takes up to three rounds: the check of a `lift` without serials, the order itself, and
//! what follows in one area from the results of the others.

mod area;
mod borders;
mod files;
mod lift;
mod newer_layouts;
mod replacement;
mod report;
mod resolution;
mod summary;
mod tags;
mod train;

use std::io::Write;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, bail, ensure};
use vumara_client::{AreaStatus, Micros};
use vumara_config::{NetworkListing, OrderTag};
use vumara_layout::{NetworkRoute, Route, escape_invisible};
use vumara_service::raise_open_file_limit;

use self::area::{AreaSelection, AreaTask};
use self::files::{AreaFiles, load_areas};
use self::report::AreaReport;
use self::resolution::Resolution;
use self::summary::{Summary, is_confined};
use super::action::{Action, DeviceArgument, check_serial_count};
use super::order::RANDOM_IDS;
use super::selection::{AreaScope, Selection};
use super::{Arguments, format_json};
use crate::console::Status;
use crate::diagnostic::get_stdout;

/// What the areas' threads share.
struct NetworkOrder<'a> {
    arguments: &'a Arguments,
    /// A restriction has the same identifier in every area.
    action: Action,
    tag: Option<OrderTag>,
    resolution: Resolution,
    started_us: Micros,
}

pub fn run(
    arguments: &Arguments,
    listing: &NetworkListing,
    started_us: Micros,
) -> Result<ExitCode> {
    // Each area takes 9 descriptors. One that lacks them reports that, and delays no other.
    _ = raise_open_file_limit();
    let mut action = arguments.action.clone();
    if let Some(options) = action.get_options_mut().filter(|it| it.id.is_none()) {
        (options.id, options.is_id_random) = (Some(rand::random_range(RANDOM_IDS)), true);
    }
    let mut areas = load_areas(listing, &arguments.console, &action)?;
    let selection = action.to_selection();
    let mut selections = match &selection {
        Some(selection) => select_in_areas(listing, selection, &areas)?,
        None => areas.iter().map(|_| None).collect(),
    };
    let origin_warning = (selection.as_ref().filter(|it| it.has_rectangles()))
        .and_then(|_| describe_unknown_origin(&areas));
    let matches = (areas.iter().zip(&selections)).map(|(files, selection)| {
        Some(&selection.as_ref().filter(|_| files.known.is_ok())?.matches[..])
    });
    let tag = tags::create_tag(&action, &Vec::from_iter(matches));
    areas.retain(|it| arguments.area.is_empty() || arguments.area.contains(&it.entry.name));
    check_arguments(arguments, listing, &areas)?;
    let mut tasks = Vec::from_iter(areas.into_iter().map(|files| {
        let selection = selections[files.index].take();
        AreaTask::new(files, selection)
    }));
    let mut selector_errors = selection.map_or_else(Vec::new, |it| it.list_errors());
    // With `--area`, a selector of another area is no error, so that one command line serves all.
    let stored_matches =
        (tasks.iter().flat_map(|it| &it.selection)).chain(selections.iter().flatten());
    let order = NetworkOrder {
        resolution: Resolution::new(
            selector_errors.len(),
            stored_matches.map(|it| &it.matches[..]),
            tasks.len(),
        ),
        arguments,
        action,
        tag,
        started_us,
    };
    let certificate_file = arguments.create_certificate_file()?;

    // Only this thread prints, so that a blocked pipe delays no command.
    let print_text = |text: String| _ = get_stdout().write_all(text.as_bytes());
    let mut print_report = |report: &mut AreaReport<'_>| {
        if !arguments.json {
            print_text(report.format_new_text());
        }
    };
    let lift_refusal = execute_order(&order, &mut tasks, &mut print_report)?;
    let mut warnings = Vec::new();
    if let Action::Stop(_) | Action::Close(_) | Action::LimitSpeed { .. } = order.action
        && order.resolution.find_unmatched_index().is_none()
    {
        let interrupted = tasks
            .iter_mut()
            .flat_map(AreaTask::describe_interrupted_routes);
        warnings.extend(interrupted.map(|it| (Status::Refused, it)));
        warnings.extend(newer_layouts::check_newer_layouts(&order, &mut tasks));
    }
    warnings.extend(origin_warning.map(|it| (Status::Unknown, it)));
    let mut reports = Vec::from_iter(tasks.into_iter().map(AreaTask::into_report));
    reports.iter_mut().for_each(print_report);
    if let Some(index) = order.resolution.find_unmatched_index() {
        let unanswered = reports.iter().filter(|it| it.error.is_some());
        bail!(
            "{}, so no command was sent (unanswered_areas={:?})",
            selector_errors.swap_remove(index),
            Vec::from_iter(unanswered.map(|it| &it.entry.name))
        );
    }
    let mut summary = Summary::new(listing, arguments, &order.action, &mut reports);
    summary.lines.extend(lift_refusal);
    summary
        .lines
        .extend(tags::describe_incomplete_orders(listing, &reports));
    if let Some(tag) = &order.tag {
        (summary.lines).extend(tags::describe_unaddressed_areas(listing, tag, &reports));
        (summary.lines).extend(tags::describe_shortened_reason(&order.action, tag));
    }
    for (status, warning) in warnings {
        summary.status = summary.status.max(status);
        summary.lines.push(warning);
    }
    print_text(match arguments.json {
        true => format_json(&summary.to_json(&reports))?,
        false => (summary.lines.iter())
            .map(|line| format!("{}\n", escape_invisible(line)))
            .collect(),
    });
    let certificates = Vec::from_iter(reports.into_iter().flat_map(|it| it.certificates));
    arguments.save_certificates(certificate_file, &certificates)?;
    Ok(summary.status.to_exit_code())
}

/// Returns why a `lift` was refused, if it is ambiguous.
fn execute_order<'a>(
    order: &NetworkOrder<'_>,
    tasks: &mut [AreaTask<'a>],
    print_report: &mut impl FnMut(&mut AreaReport<'a>),
) -> Result<Option<String>> {
    let ids = lift::list_ids_without_area(&order.action);
    if !ids.is_empty() && tasks.iter().filter(|it| it.report.has_keys).count() > 1 {
        run_round(tasks, |_| {}, |it| it.read_lifted_restrictions(order, &ids));
        if let Some(refusal) = lift::refuse_if_ambiguous(tasks) {
            return Ok(Some(refusal));
        }
    }
    let print_if_valid = |report: &mut AreaReport<'a>| {
        if !report.has_invalid_arguments {
            print_report(report);
        }
    };
    run_round(tasks, print_if_valid, |it| it.execute_order(order));

    let reports = Vec::from_iter(tasks.iter().map(|it| &it.report));
    let mut concerned = (reports.iter()).filter(|it| it.status != AreaStatus::NotConcerned);
    if concerned.clone().all(|it| it.has_invalid_arguments)
        && let Some(error) = concerned.find_map(|it| it.error.as_ref())
    {
        bail!("{error}");
    }
    let applied = reports.iter().filter(|it| it.status == AreaStatus::Applied);
    let applied_clusters = Vec::from_iter(applied.map(|it| it.entry.cluster_id.0));
    match &order.action {
        Action::BeginRemoval(train) if !is_confined(reports.into_iter()) => {
            run_round(tasks, print_report, |it| it.bar_entry(order, train.to_id()));
        }
        Action::Stop(_) | Action::StopAll(_) | Action::LimitSpeed { .. } => {
            let find_trains =
                |it: &mut AreaTask<'_>| it.find_border_trains(order, &applied_clusters);
            run_round(tasks, print_report, find_trains);
        }
        action if !applied_clusters.is_empty() => {
            if let Some(replacement) = replacement::Replacement::from_action(action) {
                run_round(tasks, print_report, |it| {
                    it.withdraw_replaced(order, replacement)
                });
            }
        }
        _ => {}
    }
    Ok(None)
}

/// Runs `execute` for all areas at once, and passes each report to `handle_report` when it is ready.
fn run_round<'a>(
    tasks: &mut [AreaTask<'a>],
    mut handle_report: impl FnMut(&mut AreaReport<'a>),
    execute: impl Fn(&mut AreaTask<'a>) -> Result<()> + Sync,
) {
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for task in tasks {
            let (sender, execute) = (sender.clone(), &execute);
            scope.spawn(move || {
                if let Err(error) = execute(task) {
                    task.report.fail(AreaStatus::NotSent, &error);
                }
                _ = sender.send(&mut task.report);
            });
        }
        drop(sender);
        receiver.into_iter().for_each(&mut handle_report);
    });
}

fn check_arguments(
    arguments: &Arguments,
    listing: &NetworkListing,
    addressed_areas: &[AreaFiles<'_>],
) -> Result<()> {
    let serial_areas = arguments
        .action
        .get_serials()
        .iter()
        .flat_map(|it| &it.area);
    let names = Vec::from_iter(listing.areas.iter().map(|it| &it.name));
    for name in arguments.area.iter().chain(serial_areas) {
        ensure!(
            names.contains(&name),
            "area={name:?} is not one of {names:?}"
        );
    }
    match &arguments.action {
        Action::Lift { ids, serials } => check_serial_count(ids, serials)?,
        Action::RevokeKeys(DeviceArgument::Dispatcher { index }) => {
            let credentials = addressed_areas.iter().flat_map(|it| &it.credentials);
            let home_count = credentials.filter(|it| !it.is_guest).count();
            ensure!(
                home_count <= 1,
                "dispatcher={index} is another in each of area_count={home_count} areas: select one with --area"
            );
        }
        _ => {}
    }
    Ok(())
}

/// Rectangles refer to the first origin, which an area with damaged files may have.
fn describe_unknown_origin(areas: &[AreaFiles<'_>]) -> Option<String> {
    let has_origin = |it: &AreaFiles<'_>| {
        (it.known.as_ref()).is_ok_and(|known| known.get_layout().is_some_and(|it| it.has_origin()))
    };
    let index = areas.iter().position(has_origin)?;
    let damaged = areas[..index].iter().find(|it| it.known.is_err())?;
    Some(format!(
        "INCOMPLETE: the files of {} are damaged, so --rectangle refers to the origin of {}. Check the selected blocks.",
        damaged.entry.name, areas[index].entry.name
    ))
}

/// Applies `selection` to each area's stored layout.
fn select_in_areas(
    listing: &NetworkListing,
    selection: &Selection,
    areas: &[AreaFiles<'_>],
) -> Result<Vec<Option<AreaSelection>>> {
    let routes = match selection.has_routes() {
        true => listing.load_crossing_routes()?,
        false => Vec::new(),
    };
    let layouts = (areas.iter()).map(|it| it.known.as_ref().ok()?.get_layout());
    let map_origin = layouts.clone().find_map(|layout| layout?.origin());
    let select_in_area = |(index, layout): (usize, Option<_>)| {
        let convert_route = |NetworkRoute { name, segments }: &NetworkRoute| {
            let segments = segments.iter().filter(|it| it.area.index() == index);
            let (name, segments) = (name.clone(), Vec::from_iter(segments.map(|it| it.segment)));
            (!segments.is_empty()).then_some(Route { name, segments })
        };
        let known = areas[index]
            .known
            .as_ref()
            .ok()
            .filter(|_| !routes.is_empty());
        let selection = selection.with_scope(AreaScope {
            successions: (known.and_then(|it| it.list_successions().ok())).unwrap_or_default(),
            crossing_routes: routes.iter().filter_map(convert_route).collect(),
            map_origin,
        });
        let matches = selection.list_concerns(layout.unwrap_or(&Default::default()));
        Some(AreaSelection { selection, matches })
    };
    Ok(layouts.enumerate().map(select_in_area).collect())
}
