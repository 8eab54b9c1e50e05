//! Executes one area's part of an order, on that area's thread.

use std::time::Duration;

use anyhow::{Context, Result};
use vumara_authority::{CommandRefusal, CommandReply, RestrictionId};
use vumara_client::AreaStatus;

use super::NetworkOrder;
use super::files::AreaFiles;
use super::report::AreaReport;
use super::tags::apply_tag;
use crate::adoption::is_layout_current;
use crate::console::Status;
use crate::dispatch::action::{Action, DeviceArgument, Plan};
use crate::dispatch::configuration::KnownConfiguration;
use crate::dispatch::execution::Execution;
use crate::dispatch::selection::{Selection, find_block};
use crate::dispatch::serials::SerialObject;
use crate::dispatch::session::Session;

/// The wait for an area without a session, which only a newer layout could make concerned.
const LAYOUT_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// An order's selection in one area, and for each selector whether the stored layout matches it.
pub struct AreaSelection {
    pub selection: Selection,
    pub matches: Vec<bool>,
}

/// An open session, and the report to which its replies are added.
pub struct AreaConsole<'a, 'b> {
    pub order: &'a NetworkOrder<'a>,
    pub session: &'a mut Session,
    pub known: &'a mut KnownConfiguration,
    pub report: &'a mut AreaReport<'b>,
}

/// One addressed area's state between the rounds of an order.
pub struct AreaTask<'a> {
    files: AreaFiles<'a>,
    pub selection: Option<AreaSelection>,
    /// For each selector, whether the order has applied it to this area.
    pub selected: Vec<bool>,
    /// A copy of `selection` that outlasts the order, if it has routes.
    route_selection: Option<Selection>,
    session: Option<Session>,
    pub report: AreaReport<'a>,
}

impl<'a> AreaTask<'a> {
    pub fn new(files: AreaFiles<'a>, selection: Option<AreaSelection>) -> Self {
        Self {
            report: AreaReport::new(&files),
            files,
            route_selection: (selection.as_ref().map(|it| &it.selection))
                .filter(|it| it.has_routes())
                .cloned(),
            selected: (selection.iter().flat_map(|it| &it.matches))
                .copied()
                .collect(),
            selection,
            session: None,
        }
    }

    /// Returns a warning for each selected route from which a change has removed track. The order
    /// omits that track, and so whatever connects its ends now.
    pub fn describe_interrupted_routes(&mut self) -> Vec<String> {
        let (Some(selection), Ok(known)) = (&mut self.route_selection, &self.files.known) else {
            return Vec::new();
        };
        // With the earlier successions, more track counts as removed.
        _ = selection.update_successions(|| known.list_successions());
        let routes =
            (known.get_layout().into_iter()).flat_map(|it| selection.list_interrupted_routes(it));
        Vec::from_iter(routes.map(|route| {
            format!(
                "INCOMPLETE: a change of {} has removed track of --route {route:?}. Select any track that replaces it by name.",
                self.report.entry.name
            )
        }))
    }

    /// Returns whether the newest loaded layout has a live block with `name`.
    pub fn has_block(&self, name: &str) -> bool {
        let layout = self
            .files
            .known
            .as_ref()
            .ok()
            .and_then(|it| it.get_layout());
        layout.is_some_and(|it| find_block(it, name).is_ok())
    }

    /// Fails unless the console has the area's current layout afterwards.
    pub fn verify_layout(&mut self, order: &NetworkOrder<'_>) -> Result<()> {
        if self.session.is_none() {
            let known =
                (self.files.known.as_ref()).map_err(|error| anyhow::anyhow!("{error:#}"))?;
            if is_layout_current(known.get_config(), LAYOUT_CHECK_TIMEOUT)? {
                return Ok(());
            }
            anyhow::ensure!(
                self.report.has_keys,
                "its stored layout is outdated, so copy its changes.bin"
            );
        }
        let AreaConsole { session, known, .. } = self.open_console(order)?;
        known.update_layout(&mut session.console).map(drop)
    }

    pub fn into_report(mut self) -> AreaReport<'a> {
        self.report.layout = (self.files.known.as_ref().ok()).and_then(|it| it.clone_layout());
        self.report
    }

    /// Opens a session unless there is one. The dispatcher must have keys for the area.
    pub fn open_console<'b>(
        &'b mut self,
        order: &'b NetworkOrder<'b>,
    ) -> Result<AreaConsole<'b, 'a>> {
        let known = (self.files.known.as_mut()).map_err(|error| anyhow::anyhow!("{error:#}"))?;
        let session = match &mut self.session {
            Some(session) => session,
            slot => {
                let credentials = self.files.credentials.as_ref();
                let arguments = &credentials.expect("the caller checks has_keys").console;
                let mut console =
                    arguments.connect_backdated(known.get_config(), order.started_us)?;
                known.adopt_epoch(&mut console, &order.action)?;
                self.report.dispatcher = Some(console.dispatcher);
                slot.insert(Session::new(console))
            }
        };
        Ok(AreaConsole {
            order,
            session,
            known,
            report: &mut self.report,
        })
    }

    /// An error means that no command with an effect was sent.
    pub fn execute_order(&mut self, order: &NetworkOrder<'_>) -> Result<()> {
        let action = match self.selection.take() {
            Some(selection) => self.select_blocks(order, selection)?,
            None => self.select_action(order),
        };
        let Some(mut action) = action else {
            return Ok(());
        };
        if let Some(tag) = order.tag.clone() {
            apply_tag(&mut action, tag, self.files.index);
        }
        self.open_console(order)?.dispatch_action(&action)
    }

    /// Returns the area's part of an action that names no block, if it has one.
    fn select_action(&mut self, order: &NetworkOrder<'_>) -> Option<Action> {
        let (mut action, report) = (order.action.clone(), &mut self.report);
        if let Action::Lift { ids, serials } = &mut action
            && !serials.is_empty()
        {
            let pairs = ids.drain(..).zip(serials.drain(..));
            let parts: (Vec<_>, Vec<_>) = pairs
                .filter(|it| it.1.applies_to(&report.entry.name))
                .unzip();
            (*ids, *serials) = parts;
            if ids.is_empty() {
                return None;
            }
        }
        if is_home_action(&action) && (report.is_guest || !report.has_keys) {
            return None;
        }
        if !report.has_keys {
            let is_named = |it: &Option<String>| it.as_ref() == Some(&report.entry.name);
            if !matches!(action, Action::Lift { .. })
                || action.get_serials().iter().any(|it| is_named(&it.area))
            {
                report.status = AreaStatus::NotAuthorized;
            }
            return None;
        }
        Some(action)
    }

    /// Like [`Self::select_action`], for an action that selects blocks.
    fn select_blocks(
        &mut self,
        order: &NetworkOrder<'_>,
        AreaSelection {
            mut selection,
            mut matches,
        }: AreaSelection,
    ) -> Result<Option<Action>> {
        let has_stored_match = matches.contains(&true);
        let is_resolved = order.resolution.find_unmatched_index().is_none();
        // A change can also continue a route in a neighbouring area.
        let may_gain_match =
            selection.has_patterns() || (selection.has_routes() && self.report.has_keys);
        let may_be_concerned = has_stored_match || !is_resolved || may_gain_match;
        let get_epoch = |known: &KnownConfiguration| known.get_config().epoch;
        let stored_epoch = self.files.known.as_ref().map(get_epoch).ok();
        let opened = (may_be_concerned && self.report.has_keys).then(|| {
            let AreaConsole { session, known, .. } = self.open_console(order)?;
            // A recovery may have lost the layout in which the selectors have matched.
            let has_lost_match = stored_epoch != Some(get_epoch(known)) && {
                let is_listed = selection
                    .update_successions(|| known.list_successions())
                    .is_ok();
                let layout = known.get_layout().filter(|_| is_listed);
                layout.is_none_or(|it| selection.list_concerns(it) != matches)
            };
            // A stop waits for no download: see `Order::impose_stop`.
            if !(order.action.is_stop() && is_resolved && has_stored_match) || has_lost_match {
                (known.update_layout(&mut session.console))
                    .context("cannot read the current layout")?;
                selection.update_successions(|| known.list_successions())?;
                let layout = known
                    .get_layout()
                    .expect("update_layout() loads the layout");
                let current_matches = selection.list_concerns(layout);
                (matches.iter_mut().zip(current_matches)).for_each(|(it, current)| *it |= current);
            }
            anyhow::Ok(())
        });
        // An area that cannot be read may have the unmatched blocks, and must not hold back the others' stop.
        let has_failed = self.files.known.is_err() || matches!(opened, Some(Err(_)));
        if has_failed && !is_resolved && order.action.is_stop() {
            matches.fill(true);
        }
        let is_resolved = order.resolution.submit_matches(&matches);
        self.selected.clone_from(&matches);
        let (is_concerned, report) = (matches.contains(&true), &mut self.report);
        match (opened, &self.files.known) {
            // Other areas have all the names. A pattern could match added track here too.
            (Some(Err(_)), Ok(_)) if is_resolved && !is_concerned && !may_gain_match => {}
            (Some(Err(error)), _) => return Err(error),
            (None, Err(error)) if may_be_concerned => anyhow::bail!("{error:#}"),
            (None, Ok(known)) if is_resolved && !is_concerned && selection.has_patterns() => {
                let uncertainty = match is_layout_current(known.get_config(), LAYOUT_CHECK_TIMEOUT)
                {
                    Ok(true) => return Ok(None),
                    Ok(false) => {
                        report.status = AreaStatus::NotAuthorized;
                        "its current one could".to_owned()
                    }
                    Err(error) => format!("a newer one could: {error}"),
                };
                (report.notes).push(format!(
                    "Its stored layout has none of the blocks, but {uncertainty}."
                ));
            }
            _ if !is_resolved || !is_concerned => {}
            (None, _) => report.status = AreaStatus::NotAuthorized,
            (Some(Ok(())), _) => {
                let mut action = order.action.clone();
                selection.retain_selectors(&matches);
                if let Some(own_selection) = action.get_selection_mut() {
                    *own_selection = selection;
                }
                let name = &report.entry.name;
                anyhow::ensure!(
                    action.get_serials().iter().all(|it| it.applies_to(name)),
                    "--serial names another area than {name:?}, which has selected blocks"
                );
                return Ok(Some(action));
            }
        }
        Ok(None)
    }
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

impl AreaConsole<'_, '_> {
    fn dispatch_action(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::StopTrain { train, .. } => self.stop_train(action, *train),
            Action::BeginRemoval(_) | Action::CompleteRemoval(_) | Action::Reinstate(_) => {
                return self.advance_removal(action);
            }
            Action::Lift { .. } => return self.lift_restrictions(action.clone()),
            Action::ShowRestriction { id } => {
                let Some(details) = self.session.read_restriction_details(RestrictionId(*id))?
                else {
                    return Ok(());
                };
                self.report.queried_restrictions.push(details);
                self.execute_action(action);
            }
            Action::RevokeKeys(DeviceArgument::Dispatcher { index }) => {
                // The summary needs the borders, but a revocation must not depend on them.
                _ = self.known.update_layout(&mut self.session.console);
                let guests = &self.known.get_config().guest_dispatchers;
                self.report.is_revoked_guest = guests.iter().any(|it| it.0 == *index);
                self.execute_action(action);
            }
            Action::RevokeKeys(DeviceArgument::Train { .. }) => {
                self.execute_action(action);
                if self.report.status != AreaStatus::Unknown {
                    // The summary needs the borders.
                    _ = self.known.update_layout(&mut self.session.console);
                }
            }
            _ => self.execute_action(action),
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
        if !ids.is_empty() {
            self.execute_action(&action);
        }
        Ok(())
    }

    /// Executes `action` as in a single cluster, and makes its result the area's.
    pub fn execute_action(&mut self, action: &Action) {
        let plan = (self.known.check_action(action))
            .and_then(|()| action.create_plan(self.known.get_layout()));
        self.report.has_invalid_arguments = plan.is_err();
        match plan {
            Ok(plan) => self.execute_plan(action, plan),
            Err(error) => self.report.fail(AreaStatus::Refused, &error),
        }
    }

    /// Like [`Self::execute_action`], with the commands of `plan`.
    pub fn execute_plan(&mut self, action: &Action, plan: Plan) {
        let (arguments, report) = (self.order.arguments, &mut *self.report);
        let execution = Execution::run(self.session, self.known, action, plan, !arguments.json);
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
        for exchange in &execution.exchanges {
            if let CommandReply::RestrictionDetails { entries, .. } = &exchange.reply {
                report.queried_restrictions.extend_from_slice(entries);
            }
        }
        report.certificates.extend(execution.list_certificates());
        let saves_certificates = arguments.certificate.is_some();
        execution.save_shown_serials(self.session, self.known, action);
        execution.save_links(self.session, self.known, saves_certificates);
    }
}
