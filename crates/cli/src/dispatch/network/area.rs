//! Executes one area's part of an order, on that area's thread.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use vumara_authority::{CommandRefusal, CommandReply, RestrictionId};
use vumara_client::AreaStatus;

use super::NetworkOrder;
use super::files::{AreaFiles, Credentials};
use super::report::AreaReport;
use crate::console::{ConsoleArguments, Status};
use crate::dispatch::action::{Action, DeviceArgument};
use crate::dispatch::configuration::KnownConfiguration;
use crate::dispatch::execution::Execution;
use crate::dispatch::selection::Selection;
use crate::dispatch::serials::SerialObject;
use crate::dispatch::session::Session;

/// The wait for an area that only a newer layout could make concerned.
const LAYOUT_CHECK_TIMEOUT_S: u64 = 2;

/// An order's selection in one area, and for each selector whether the stored layout matches it.
pub struct AreaSelection {
    pub selection: Selection,
    pub matches: Vec<bool>,
}

/// An open session, and the report to which its replies are added.
pub struct AreaConsole<'a, 'b> {
    pub order: &'a NetworkOrder<'a>,
    pub session: Session,
    pub known: &'a mut KnownConfiguration,
    pub report: &'a mut AreaReport<'b>,
}

pub fn serve_area<'a>(
    order: &NetworkOrder<'_>,
    mut files: AreaFiles<'a>,
    selection: Option<AreaSelection>,
) -> AreaReport<'a> {
    let credentials = files.credentials.as_ref();
    let mut report = AreaReport {
        index: files.index,
        entry: files.entry,
        status: AreaStatus::NotConcerned,
        has_keys: credentials.is_some(),
        is_guest: credentials.is_some_and(|it| it.is_guest),
        dispatcher: credentials.and_then(|it| it.dispatcher),
        text: String::new(),
        document: json!({"results": []}),
        notes: Vec::new(),
        error: None,
        restrictions: Vec::new(),
        found_ids: Vec::new(),
        location: None,
        certificates: Vec::new(),
    };
    let opened = match selection {
        Some(selection) => open_for_selection(order, &mut files, selection, &mut report),
        None => open_for_action(order, &mut files, &mut report),
    };
    let result = opened.and_then(|opened| {
        let (Some((session, action)), Ok(known)) = (opened, &mut files.known) else {
            return Ok(());
        };
        report.dispatcher = Some(session.console.dispatcher);
        let report = &mut report;
        AreaConsole {
            order,
            session,
            known,
            report,
        }
        .dispatch_action(&action)
    });
    if let Err(error) = result {
        report.fail(AreaStatus::NotSent, &error);
    }
    report
}

fn open_session(
    order: &NetworkOrder<'_>,
    files: &mut AreaFiles<'_>,
    console: &ConsoleArguments,
) -> Result<Session> {
    let known = (files.known.as_mut()).map_err(|error| anyhow::anyhow!("{error:#}"))?;
    let mut console = console.connect_backdated(known.get_config(), order.started_us)?;
    known.adopt_epoch(&mut console, &order.action)?;
    console.timeout = Duration::from_secs(order.arguments.console.timeout_s);
    Ok(Session::new(console))
}

/// Returns a session and the area's part of an action that names no block, if it has one.
fn open_for_action(
    order: &NetworkOrder<'_>,
    files: &mut AreaFiles<'_>,
    report: &mut AreaReport<'_>,
) -> Result<Option<(Session, Action)>> {
    let mut action = order.action.clone();
    if let Action::Lift { ids, serials } = &mut action
        && !serials.is_empty()
    {
        let pairs = ids.drain(..).zip(serials.drain(..));
        let parts: (Vec<_>, Vec<_>) = pairs
            .filter(|it| it.1.applies_to(&files.entry.name))
            .unzip();
        (*ids, *serials) = parts;
        if ids.is_empty() {
            return Ok(None);
        }
    }
    if is_home_action(&action) && (report.is_guest || !report.has_keys) {
        return Ok(None);
    }
    let Some(Credentials { console, .. }) = &files.credentials else {
        let is_named = |it: &Option<String>| it.as_ref() == Some(&files.entry.name);
        if !matches!(action, Action::Lift { .. })
            || action.get_serials().iter().any(|it| is_named(&it.area))
        {
            report.status = AreaStatus::NotAuthorized;
        }
        return Ok(None);
    };
    Ok(Some((
        open_session(order, files, &console.clone())?,
        action,
    )))
}

/// Whether `action` concerns only the areas in which the dispatcher has full authority.
fn is_home_action(action: &Action) -> bool {
    matches!(
        action,
        Action::NameTrain { .. }
            | Action::WithdrawOnSight(_)
            | Action::WithdrawYield(_)
            | Action::RevokeKeys(DeviceArgument::Dispatcher { .. })
    )
}

/// Like [`open_for_action`], for an action that selects blocks.
fn open_for_selection(
    order: &NetworkOrder<'_>,
    files: &mut AreaFiles<'_>,
    AreaSelection {
        mut selection,
        mut matches,
    }: AreaSelection,
    report: &mut AreaReport<'_>,
) -> Result<Option<(Session, Action)>> {
    let has_stored_match = matches.contains(&true);
    let is_resolved = order.resolution.find_unmatched_index().is_none();
    let may_be_concerned = has_stored_match || !is_resolved || selection.has_patterns();
    let console = (files.credentials.as_ref().filter(|_| may_be_concerned)).map(|it| {
        let mut console = it.console.clone();
        if is_resolved && !has_stored_match {
            console.timeout_s = console.timeout_s.min(LAYOUT_CHECK_TIMEOUT_S);
        }
        console
    });
    let session = console.map(|console| {
        let mut session = open_session(order, files, &console)?;
        // A stop waits for no download: see `Order::impose_stop`.
        let is_known_stop = order.action.is_stop() && is_resolved && has_stored_match;
        if let (Ok(known), false) = (&mut files.known, is_known_stop) {
            (known.update_layout(&mut session.console))
                .context("cannot read the current layout")?;
            let layout = known
                .get_layout()
                .expect("update_layout() loads the layout");
            let current_matches = selection.list_concerns(layout);
            (matches.iter_mut().zip(current_matches)).for_each(|(it, current)| *it |= current);
        }
        anyhow::Ok(session)
    });
    // An area that cannot be read may have the unmatched blocks, and must not hold back the others' stop.
    let has_failed = files.known.is_err() || matches!(session, Some(Err(_)));
    if has_failed && !is_resolved && order.action.is_stop() {
        matches.fill(true);
    }
    let is_resolved = order.resolution.submit_matches(&matches);
    let is_concerned = matches.contains(&true);
    match (session, &files.known) {
        (Some(Err(error)), Ok(_)) if is_resolved && !is_concerned => {
            report.error = Some(format!("{error:#}"));
            report.notes.push(
                "Its stored layout has none of the blocks, but a newer one could.".to_owned(),
            );
        }
        (Some(Err(error)), _) => return Err(error),
        (None, Err(error)) if may_be_concerned => anyhow::bail!("{error:#}"),
        _ if !is_resolved || !is_concerned => {}
        (None, _) => report.status = AreaStatus::NotAuthorized,
        (Some(Ok(session)), _) => {
            let mut action = order.action.clone();
            selection.retain_selectors(&matches);
            if let Some(own_selection) = action.get_selection_mut() {
                *own_selection = selection;
            }
            let name = &files.entry.name;
            anyhow::ensure!(
                action.get_serials().iter().all(|it| it.applies_to(name)),
                "--serial names another area than {name:?}, which has selected blocks"
            );
            return Ok(Some((session, action)));
        }
    }
    Ok(None)
}

impl AreaConsole<'_, '_> {
    /// An error means that no command with an effect was sent.
    fn dispatch_action(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::StopTrain { train, .. } => return self.stop_train(action, *train),
            Action::BeginRemoval(_) | Action::CompleteRemoval(_) | Action::Reinstate(_) => {
                return self.advance_removal(action);
            }
            Action::Lift { .. } => return self.lift_restrictions(action.clone()),
            Action::ShowRestriction { id } if !self.has_restriction(*id)? => return Ok(()),
            _ => self.execute_action(action)?,
        }
        if self.report.status == AreaStatus::NotAuthorized && is_home_action(action) {
            self.report.status = AreaStatus::NotConcerned;
        }
        Ok(())
    }

    fn has_restriction(&mut self, id: u32) -> Result<bool> {
        Ok((self.session.read_restriction_details(RestrictionId(id))?).is_some())
    }

    /// Lifts those identifiers of `action` that the area has, so that a repetition lifts the rest.
    fn lift_restrictions(&mut self, mut action: Action) -> Result<()> {
        let Action::Lift { ids, serials } = &mut action else {
            unreachable!("the caller has matched the action");
        };
        for index in (0..ids.len()).rev() {
            let id = ids[index];
            let is_present = self.has_restriction(id)?;
            let is_addressed = serials.get(index).is_some_and(|it| it.area.is_some());
            (self.report.found_ids).extend((is_present || is_addressed).then_some(id));
            if !is_present {
                ids.remove(index);
                if index < serials.len() {
                    serials.remove(index);
                }
                if is_addressed {
                    self.report.status = AreaStatus::Applied;
                    (self.report.notes).push(format!("Restriction {id} is not in force here."));
                }
            }
        }
        match ids.is_empty() {
            true => Ok(()),
            false => self.execute_action(&action),
        }
    }

    /// Executes `action` as in a single cluster, and makes its result the area's.
    pub fn execute_action(&mut self, action: &Action) -> Result<()> {
        let (arguments, report) = (self.order.arguments, &mut *self.report);
        let plan = action.create_plan(self.known.get_layout())?;
        let execution =
            Execution::run(&mut self.session, self.known, action, plan, !arguments.json);
        let output = execution.create_report(self.known, Some(&report.entry.name));
        let refusals =
            Vec::from_iter(execution.exchanges.iter().filter_map(|it| match &it.reply {
                CommandReply::Refused(refusal) => Some(*refusal == CommandRefusal::NotAuthorized),
                _ => None,
            }));
        report.is_guest |= refusals.contains(&true);
        report.status = match output.status {
            Status::Applied => AreaStatus::Applied,
            Status::AwaitingConfirmation => AreaStatus::AwaitingConfirmation,
            Status::Unknown => AreaStatus::Unknown,
            _ if !refusals.is_empty() && !refusals.contains(&false) => AreaStatus::NotAuthorized,
            _ => AreaStatus::Refused,
        };
        (report.text, report.document) =
            (output.format_text(), output.to_json(action.has_reasons()));
        report.error = execution.failure.as_ref().map(|it| format!("{it:#}"));
        let find_serial = |id| {
            execution
                .serials
                .get(&SerialObject::Restriction(id))
                .copied()
        };
        let ids = execution.progress.ids.iter();
        report
            .restrictions
            .extend(ids.map(|&id| (id, find_serial(id))));
        report.certificates.extend(execution.list_certificates());
        let saves_certificates = arguments.certificate.is_some();
        execution.save_links(&mut self.session, self.known, saves_certificates);
        Ok(())
    }
}
