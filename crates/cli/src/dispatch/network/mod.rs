//! `vumara dispatch` for a network. Each area has its own thread, and its own result.

mod area;
mod files;
mod report;
mod resolution;
mod summary;
mod train;

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, bail, ensure};
use vumara_client::Micros;
use vumara_config::NetworkListing;
use vumara_layout::{NetworkRoute, Route, escape_invisible};

use self::area::{AreaSelection, serve_area};
use self::files::{AreaFiles, load_areas};
use self::resolution::Resolution;
use self::summary::Summary;
use super::action::{Action, DeviceArgument, check_serial_count};
use super::order::RANDOM_IDS;
use super::selection::{AreaScope, Selection};
use super::{Arguments, check_print_result, format_json};

/// What the areas' threads share.
struct NetworkOrder<'a> {
    arguments: &'a Arguments,
    /// A restriction has the same identifier in every area.
    action: Action,
    resolution: Resolution,
    started_us: Micros,
}

pub fn run(
    arguments: &Arguments,
    listing: &NetworkListing,
    started_us: Micros,
) -> Result<ExitCode> {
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
    areas.retain(|it| arguments.area.is_empty() || arguments.area.contains(&it.entry.name));
    check_arguments(arguments, listing, &areas)?;
    let areas = Vec::from_iter(
        areas
            .into_iter()
            .map(|it| (selections[it.index].take(), it)),
    );
    let mut selector_errors = selection.map_or_else(Vec::new, |it| it.list_errors());
    // With `--area`, a selector of another area is no error, so that one command line serves all.
    let stored_matches = (areas.iter().flat_map(|it| &it.0)).chain(selections.iter().flatten());
    let order = NetworkOrder {
        resolution: Resolution::new(
            selector_errors.len(),
            stored_matches.map(|it| &it.matches[..]),
            areas.len(),
        ),
        arguments,
        action,
        started_us,
    };
    let certificate_file = arguments.create_certificate_file()?;

    // Only this thread prints, so that a blocked or closed pipe delays no command.
    let (mut reports, mut print_result) = (Vec::new(), Ok(()));
    let mut print_text = |text: String| {
        if print_result.is_ok() {
            print_result = io::stdout().write_all(text.as_bytes());
        }
    };
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for (selection, files) in areas {
            let (sender, order) = (sender.clone(), &order);
            scope.spawn(move || _ = sender.send(serve_area(order, files, selection)));
        }
        drop(sender);
        for report in receiver {
            if !arguments.json {
                print_text(report.format_text());
            }
            reports.push(report);
        }
    });
    reports.sort_by_key(|report| report.index);
    if let Some(index) = order.resolution.find_unmatched_index() {
        let unanswered = reports.iter().filter(|it| it.error.is_some());
        bail!(
            "{}, so no command was sent (unanswered_areas={:?})",
            selector_errors.swap_remove(index),
            Vec::from_iter(unanswered.map(|it| &it.entry.name))
        );
    }
    let summary = Summary::new(listing, &order.action, &mut reports);
    print_text(match arguments.json {
        true => format_json(&summary.to_json(&reports))?,
        false => (summary.lines.iter())
            .map(|line| format!("{}\n", escape_invisible(line)))
            .collect(),
    });
    let certificates = Vec::from_iter(reports.into_iter().flat_map(|it| it.certificates));
    arguments.save_certificates(certificate_file, &certificates)?;
    check_print_result(print_result)?;
    Ok(summary.status.to_exit_code())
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
        let selection = selection.with_scope(AreaScope {
            crossing_routes: routes.iter().filter_map(convert_route).collect(),
            map_origin,
        });
        let matches = selection.list_concerns(layout.unwrap_or(&Default::default()));
        Some(AreaSelection { selection, matches })
    };
    Ok(layouts.enumerate().map(select_in_area).collect())
}
