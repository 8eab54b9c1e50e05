//! Executes a plan in one cluster.

use std::mem;

use anyhow::Result;
use vumara_authority::{Command, CommandReply};
use vumara_protocol::AnswerCertificate;

use super::action::{Action, Plan};
use super::closure::{ClosureCheck, check_closures};
use super::configuration::KnownConfiguration;
use super::order::Progress;
use super::output::{Report, states_lifetime};
use super::serials::{SerialObject, Serials};
use super::session::{Exchange, Session};
use super::shown_serials::{ShownSerials, store_shown_serials};
use crate::console::Status;

/// What a plan has achieved.
pub struct Execution {
    plan: Plan,
    pub exchanges: Vec<Exchange>,
    pub progress: Progress,
    pub serials: Serials,
    closure_checks: Vec<Option<ClosureCheck>>,
    max_lifetime_ms: Option<u64>,
    /// Why the last command has no reply.
    pub failure: Option<anyhow::Error>,
}

impl Execution {
    /// Sends the commands of `plan`, and then the queries that its report needs.
    pub fn run(
        session: &mut Session,
        known: &mut KnownConfiguration,
        action: &Action,
        plan: Plan,
        prints_text: bool,
    ) -> Self {
        let mut progress = Progress::default();
        let failure = execute_plan(session, &mut progress, known, action, &plan).err();
        if failure.is_none() {
            session.read_own_serials(&progress.ids);
        }
        let exchanges = mem::take(&mut session.exchanges);
        let layout = known.get_layout().filter(|_| failure.is_none());
        let closure_checks = check_closures(session, &exchanges, layout);
        let prints_lifetime = prints_text && exchanges.iter().any(states_lifetime);
        Self {
            max_lifetime_ms: (prints_lifetime && failure.is_none())
                .then(|| known.fetch_max_lifetime_ms(&mut session.console))
                .flatten(),
            serials: mem::take(&mut session.serials),
            plan,
            exchanges,
            progress,
            closure_checks,
            failure,
        }
    }

    /// In a network, for which `area` is present, a part that was already imposed is no refusal.
    pub fn create_report<'a>(
        &'a self,
        known: &'a KnownConfiguration,
        area: Option<&'a str>,
    ) -> Report<'a> {
        let is_repetition = area.is_some() && self.progress.is_complete();
        let status = (self.exchanges.iter())
            .filter(|exchange| !(is_repetition && self.progress.is_repetition(exchange)))
            .map(|exchange| Status::from_reply(&exchange.reply))
            .chain((self.progress.selector_errors.iter()).map(|_| Status::Refused))
            .chain(self.failure.as_ref().map(|_| Status::Unknown))
            .fold(Status::Applied, Status::max);
        Report {
            status,
            plan: &self.plan,
            exchanges: &self.exchanges,
            progress: &self.progress,
            serials: &self.serials,
            closure_checks: &self.closure_checks,
            max_lifetime_ms: self.max_lifetime_ms,
            has_neighbours: area.is_some()
                || !known.get_config().guest_dispatchers.is_empty()
                || known.get_layout().is_some_and(|it| it.borders().len() > 0),
            layout: known.get_layout(),
            area,
        }
    }

    pub fn list_certificates(&self) -> Vec<AnswerCertificate> {
        let checks = self.closure_checks.iter().flatten();
        (self.exchanges.iter().map(|exchange| &exchange.certificate))
            .chain(checks.filter_map(ClosureCheck::get_certificate))
            .cloned()
            .collect()
    }

    /// Saves the serials that the output has with a description of their objects.
    pub fn save_shown_serials(
        &self,
        session: &Session,
        known: &KnownConfiguration,
        action: &Action,
    ) {
        let mut serials = match action.can_name_serial() || matches!(action, Action::ListProposals)
        {
            true => Serials::new(),
            false => self.serials.clone(),
        };
        for exchange in &self.exchanges {
            match (&exchange.command, &exchange.reply) {
                (_, CommandReply::RestrictionDetails { entries, .. }) => serials.extend(
                    (entries.iter())
                        .map(|it| (SerialObject::Restriction(it.summary.id), it.serial)),
                ),
                (&Command::ShowTrainDetails { train }, CommandReply::TrainDetails(details)) => {
                    let object = SerialObject::Removal(train);
                    serials.extend(details.removal_serial.map(|serial| (object, serial)));
                }
                _ => {}
            }
        }
        if !serials.is_empty() {
            _ = store_shown_serials(known.get_config(), session.console.dispatcher, &serials);
        }
    }

    /// Saves the links that the console has missed, and those that saved certificates need.
    pub fn save_links(
        &self,
        session: &mut Session,
        known: &mut KnownConfiguration,
        saves_certificates: bool,
    ) {
        if saves_certificates && let Some(last) = self.list_certificates().last() {
            known.save_links(&mut session.console, last);
        }
        if self.max_lifetime_ms.is_some() {
            known.save_missed_links(&mut session.console);
        }
    }
}

fn execute_plan(
    session: &mut Session,
    progress: &mut Progress,
    known: &mut KnownConfiguration,
    action: &Action,
    plan: &Plan,
) -> Result<()> {
    let mut result = match (plan, action) {
        (Plan::Impose(order), Action::Stop(area)) => {
            order.impose_stop(session, progress, known, &area.selection)
        }
        (Plan::Impose(order), _) => order.impose(session, progress, known, action.to_selection()),
        (Plan::Send(commands), _) => (commands.iter().cloned())
            .try_for_each(|command| send_with_details(session, command, &known.shown_serials)),
        (Plan::List(first_query), _) => (session.read_pages(first_query))
            .and_then(|()| session.read_proposal_serials())
            .map_err(Into::into),
    };
    if action.lists_blocks() {
        // A change may have been applied meanwhile. Without it the replies cannot be printed.
        result = result.and_then(|()| known.update_layout(&mut session.console).map(drop));
        if result.is_err() {
            session.exchanges.clear();
        }
    }
    result?;
    if let Some(layout) = known.get_layout() {
        // A reply without its switches would hide the reason for a stop.
        (session.read_switch_details(layout)).inspect_err(|_| session.exchanges.clear())?;
    }
    Ok(())
}

/// Sends `command` with the queries that its output needs. One that omits the serial of its object
/// gets it from `shown_serials`.
fn send_with_details(
    session: &mut Session,
    command: Command,
    shown_serials: &ShownSerials,
) -> Result<()> {
    if let Some(object) = SerialObject::from_command(&command) {
        let restriction = session.read_serial(object)?;
        if command.split_serial().1.is_none() {
            let serial =
                shown_serials.select_serial(session.console.dispatcher, object, restriction);
            return Ok(session.send_with_serial(command, serial)?);
        }
    }
    if let Command::Yield {
        train,
        block,
        leader,
    } = command
    {
        return Ok(session.send_yield(train, block, leader)?);
    }
    if let Command::BeginRemoval { train } = command {
        session.send_command(command)?;
        if *session.get_last_reply() == CommandReply::Applied {
            // Without the serial, the output is still right.
            _ = session.read_serial(SerialObject::Removal(train));
        }
        return Ok(());
    }
    if let Command::ShowRestriction { id } = command
        && let Some(details) = session.read_restriction_details(id)?
        && !details.summary.is_in_force
    {
        // Unlike a repetition of `command`, this waits for reports only if they can change the reply.
        (session.console.client).check_closure(id, session.console.timeout)?;
        return Ok(session.send_command_once(command)?);
    }
    Ok(session.send_command(command)?)
}
