//! `vumara dispatch`

mod action;
mod blocks;
mod closure;
mod command_line;
mod configuration;
mod json;
mod lists;
mod order;
mod output;
mod selection;
mod serials;
mod session;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use vumara_authority::Command;
use vumara_client::{Micros, read_monotonic_us};
use vumara_protocol::AnswerCertificate;
use vumara_storage::{FileSystem, OsFileSystem};

use crate::arguments::ClusterArgument;
use crate::console::{Console, ConsoleArguments, EXIT_STATUS_HELP, Status};
use action::{Action, Plan};
use configuration::KnownConfiguration;
use order::Progress;
use serials::SerialObject;
use session::Session;

#[derive(clap::Args)]
#[command(after_help = EXIT_STATUS_HELP)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    console: ConsoleArguments,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Create this file with the certificate of each reply, as one line of JSON each
    #[arg(long, global = true, value_name = "FILE")]
    certificate: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let started_us = read_monotonic_us();
    let config = arguments.cluster.load_initial_config()?;
    let mut known = KnownConfiguration::load(config, &arguments.action)?;
    let (console, plan) = connect_and_plan(&arguments, &mut known, started_us)?;
    let certificate_file = (arguments.certificate.as_ref())
        .map(|path| {
            File::create_new(path)
                .with_context(|| format!("--certificate {}: no command was sent", path.display()))
        })
        .transpose()?;

    // Output follows the last command, so that a closed pipe cannot leave an area half stopped.
    let (mut session, mut progress) = (Session::new(console), Progress::default());
    let action = &arguments.action;
    let failure = execute_plan(&mut session, &mut progress, &mut known, action, &plan).err();
    if failure.is_none() {
        session.read_own_serials(&progress.ids);
    }
    let Session {
        mut console,
        exchanges,
        serials,
    } = session;
    let layout = known.get_layout().filter(|_| failure.is_none());
    let closure_checks = closure::check_closures(&mut console, &exchanges, layout);
    let prints_lifetime = !arguments.json && exchanges.iter().any(output::states_lifetime);
    let max_lifetime_ms = (prints_lifetime && failure.is_none())
        .then(|| known.fetch_max_lifetime_ms(&mut console))
        .flatten();
    let status = (exchanges.iter())
        .map(|exchange| Status::from_reply(&exchange.reply))
        .chain(progress.selector_errors.iter().map(|_| Status::Refused))
        .chain(failure.as_ref().map(|_| Status::Unknown))
        .fold(Status::Applied, Status::max);
    let report = output::Report {
        status,
        plan: &plan,
        exchanges: &exchanges,
        progress: &progress,
        serials: &serials,
        closure_checks: &closure_checks,
        max_lifetime_ms,
        layout: known.get_layout(),
    };
    let text = match arguments.json {
        true => report.format_json(matches!(action, Action::List { reasons: true }))?,
        false => report.format_text(),
    };
    let print_result = io::stdout().write_all(text.as_bytes());
    if let Some(error) = failure {
        print_diagnostic!("error: {error:#}");
        print_diagnostic!(
            "The last command may or may not take effect. Once the cluster answers, `list` or a \
             `show-` command settles it and shows the state."
        );
    }
    if let Some((file, path)) = certificate_file.zip(arguments.certificate) {
        let checks = closure_checks.iter().flatten();
        let certificates = Vec::from_iter(
            (exchanges.iter().map(|exchange| &exchange.certificate))
                .chain(checks.filter_map(closure::ClosureCheck::get_certificate)),
        );
        write_certificates(file, &path, &certificates)
            .context("the commands were sent, but their certificates cannot be written")?;
        if let Some(last) = certificates.last() {
            known.save_links(&mut console, last);
        }
    }
    if max_lifetime_ms.is_some() {
        known.save_missed_links(&mut console);
    }
    if let Err(error) = print_result
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        bail!("the commands were sent, but their result cannot be printed: {error}");
    }
    Ok(status.to_exit_code())
}

/// Resolves names in the cluster's current layout. Only a stop whose names the console knows does
/// not wait for that: see [`order::Order::impose_stop`].
fn connect_and_plan(
    arguments: &Arguments,
    known: &mut KnownConfiguration,
    started_us: Micros,
) -> Result<(Console, Plan)> {
    let action = &arguments.action;
    let local_plan = action.create_plan(known.get_layout());
    let console = (arguments.console).connect_backdated(known.get_config(), started_us);
    let mut console = match (console, &local_plan) {
        (Err(error), Err(cause)) => return Err(error.context(format!("{cause:#}"))),
        (console, _) => console?,
    };
    let is_known_stop = matches!(action, Action::Stop(_)) && local_plan.is_ok();
    let has_changed = action.needs_layout()
        && !is_known_stop
        && (known.update_layout(&mut console))
            .context("cannot read the current layout, so no command was sent")?;
    let plan = match has_changed {
        true => action.create_plan(known.get_layout())?,
        false => local_plan?,
    };
    Ok((console, plan))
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
        (Plan::Impose(order), _) => order.impose(session, progress),
        (Plan::Send(commands), _) => {
            (commands.iter().cloned()).try_for_each(|command| send_with_details(session, command))
        }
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
    result
}

/// Sends `command` after the queries that its output needs.
fn send_with_details(session: &mut Session, command: Command) -> Result<()> {
    if let Some(object) = SerialObject::from_command(&command) {
        session.read_serial(object)?;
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

fn write_certificates(
    file: File,
    path: &Path,
    certificates: &[&AnswerCertificate],
) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for certificate in certificates {
        serde_json::to_writer(&mut writer, certificate)?;
        writeln!(writer)?;
    }
    writer.into_inner()?.sync_all()?;
    OsFileSystem.sync_directory(&path.with_file_name("."))
}
