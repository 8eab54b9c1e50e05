//! `vumara dispatch`
//!
//! # Ages and older layouts
//!
//! A confirmation window ends within `confirmation_window_ms` (rule 19), and starts when the console
//! connects. A command whose session took over 7 s to open must be repeated. The console asks
//! for a serial after the order is in effect, and omits it if that query gets no reply.
//!
//! Names mean the live blocks of the layout that the replicas execute, also before its link is
//! published. The console downloads what it lacks, and saves it in `changes.bin` if it can. A
//! dispatcher that a change added waits up to `--timeout-s` for that change's link.
//!
//! `stop` does not wait for that download if the console's own layout matches each selector. It
//! first stops those blocks and the successors of retired ones. A further restriction, which takes
//! the next `--id`, has the blocks that only the newer layout matches.
//!
//! Another dispatcher's restriction, or one with another reason, never counts as a part of an order. The parts of a closure are
//! checked one after another, including those that were `Already imposed`, and each states its own
//! height. A restriction keeps the blocks of removed track, in case a later change restores it.
//! `list` counts them, and `show-restriction` does not.
//!
//! # Keys
//!
//! A file with several dispatchers works only with `--dispatcher` set to the lowest. In a network
//! without `--keys`, each area's own `devices/dispatcher-N.keys` is used if it is present.
//!
//! # JSON
//!
//! Besides the fields in `docs/dispatching.md`, a closure's result has `track_height`, the height
//! of its `track`. Imposing and `show-restriction` have `serial` as text, `show-train` has that of
//! a removal, and `list` has `serials` by identifier. `queue_position` is 0 unless the train waits.
//! The certificates of `list` and `show-train` are those of `ListRestrictionDetails` and
//! `ShowTrainDetails`. `switches` and `switch_stops` come from later queries, whose certificates are
//! not saved.
//!
//! A network's output also has `id` and `notes`, and each area has `notes`, and any `error` and
//! `held_block_names`. Its `role` is `home`, `guest` or `none`. The last of these rows that occurs
//! gives the exit status:
//!
//! | Area's `status` | Meaning | Exit status |
//! |---|---|---|
//! | `applied`, `not_concerned` | It is in effect, or has no object there | 0 |
//! | `not_authorized` | The dispatcher is a guest or has no keys. The area's own dispatchers must act. | 6 |
//! | `awaiting_confirmation` | A second dispatcher of that area must confirm | 4 |
//! | `refused` | The area refused it | 3 |
//! | `not_sent`, `unknown` | It is not in effect, because the area did not answer or its files are damaged; it may take effect | 5 |

mod action;
mod blocks;
mod closure;
mod command_line;
mod configuration;
mod execution;
mod json;
mod lists;
mod network;
mod order;
mod output;
mod selection;
mod serials;
mod session;
mod shown_serials;
mod switches;
mod yields;

pub use self::order::RANDOM_IDS;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use vumara_client::{Micros, read_monotonic_us};
use vumara_protocol::AnswerCertificate;
use vumara_storage::{FileSystem, OsFileSystem};

use crate::arguments::ClusterArgument;
use crate::console::{Console, ConsoleArguments, EXIT_STATUS_HELP, Status};
use action::{Action, Plan};
use configuration::KnownConfiguration;
use execution::Execution;
use session::Session;

use crate::diagnostic::get_stdout;

const UNKNOWN_RESULT_ADVICE: &str = "The last command may or may not take effect. Once the cluster \
    answers, `list` or a `show-` command settles it and shows the state.";

#[derive(clap::Args)]
#[command(after_help = format!("{EXIT_STATUS_HELP}\n  6  In a network: the dispatchers of another area must act"))]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    console: ConsoleArguments,
    /// If --cluster is a network: address only this area. May be repeated
    #[arg(long, global = true, value_name = "NAME")]
    area: Vec<String>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Create this file with the certificate of each reply, as one line of JSON each
    #[arg(long, global = true, value_name = "FILE")]
    certificate: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

pub fn run(mut arguments: Arguments) -> Result<ExitCode> {
    let started_us = read_monotonic_us();
    arguments.action.expand_lift_ids();
    if let Some(listing) = arguments.cluster.load_network_listing()? {
        return network::run(&arguments, &listing, started_us);
    }
    let action = &arguments.action;
    let serial_areas = action.get_serials().iter().flat_map(|it| &it.area);
    if let Some(area) = arguments.area.iter().chain(serial_areas).next() {
        bail!("area={area:?} needs a network as --cluster, so no command was sent");
    }
    let config = arguments.cluster.load_initial_config()?;
    let mut known = KnownConfiguration::load(config, action)?;
    let (console, plan) = connect_and_plan(&arguments, &mut known, started_us)?;
    let certificate_file = arguments.create_certificate_file()?;

    // Output follows the last command, so that a blocked pipe cannot leave an area half stopped.
    let mut session = Session::new(console);
    let execution = Execution::run(&mut session, &mut known, action, plan, !arguments.json);
    let report = execution.create_report(&known, None);
    let text = match arguments.json {
        true => format_json(&report.to_json(action.has_reasons()))?,
        false => report.format_text(),
    };
    let status = report.status;
    get_stdout().write_all(text.as_bytes())?;
    if let Some(error) = &execution.failure {
        print_diagnostic!("error: {error:#}");
        print_diagnostic!("{UNKNOWN_RESULT_ADVICE}");
    }
    arguments.save_certificates(certificate_file, &execution.list_certificates())?;
    execution.save_shown_serials(&session, &known, action);
    execution.save_links(&mut session, &mut known, arguments.certificate.is_some());
    Ok(status.to_exit_code())
}

impl Arguments {
    fn create_certificate_file(&self) -> Result<Option<File>> {
        let create_file = |path: &PathBuf| {
            File::create_new(path)
                .with_context(|| format!("--certificate {}: no command was sent", path.display()))
        };
        self.certificate.as_ref().map(create_file).transpose()
    }

    fn save_certificates(
        &self,
        file: Option<File>,
        certificates: &[AnswerCertificate],
    ) -> Result<()> {
        (file.zip(self.certificate.as_ref()))
            .map_or(Ok(()), |(file, path)| {
                write_certificates(file, path, certificates)
            })
            .context("the commands were sent, but their certificates cannot be written")
    }
}

fn format_json(document: &serde_json::Value) -> serde_json::Result<String> {
    Ok(serde_json::to_string_pretty(document)? + "\n")
}

/// Resolves names in the cluster's current layout. Only a stop whose names the console knows does
/// not wait for that: see [`order::Order::impose_stop`].
fn connect_and_plan(
    arguments: &Arguments,
    known: &mut KnownConfiguration,
    started_us: Micros,
) -> Result<(Console, Plan)> {
    let action = &arguments.action;
    known.check_action(action)?;
    let local_plan = action.create_plan(known.get_layout());
    let console = (arguments.console).connect_backdated(known.get_config(), started_us);
    let mut console = match (console, &local_plan) {
        (Err(error), Err(cause)) => return Err(error.context(format!("{cause:#}"))),
        (console, _) => console?,
    };
    let local_plan = match known.adopt_epoch(&mut console, action)? {
        true => action.create_plan(known.get_layout()),
        false => local_plan,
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

fn write_certificates(
    file: File,
    path: &Path,
    certificates: &[AnswerCertificate],
) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for certificate in certificates {
        serde_json::to_writer(&mut writer, certificate)?;
        writeln!(writer)?;
    }
    writer.into_inner()?.sync_all()?;
    OsFileSystem.sync_directory(&path.with_file_name("."))
}
