//! `vumara dispatch`

mod action;
mod closure;
mod command_line;
mod lists;
mod output;
mod selection;
mod session;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use vumara_config::ClusterConfig;
use vumara_storage::{FileSystem, OsFileSystem};

use crate::arguments::ClusterArgument;
use crate::console::{ConsoleArguments, EXIT_STATUS_HELP, Status};
use action::Action;
use session::{Exchange, Session};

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
    let mut config = arguments.cluster.load_config()?;
    let keys = arguments.console.load_keys(&config)?;
    // An order to stop a train or everything must not wait for a layout of any size.
    let create_plan = |config: &ClusterConfig| -> Result<_> {
        let layout = (arguments.action.needs_layout())
            .then(|| config.load_layout())
            .transpose()?;
        Ok((
            arguments
                .action
                .create_plan(layout.as_deref(), arguments.json)?,
            layout,
        ))
    };
    let (mut plan, mut layout) = create_plan(&config)?;
    let mut console = arguments.console.connect_with(&config, keys)?;
    if layout.is_some() && console.follow_changes(&mut config)? {
        (plan, layout) = create_plan(&config)?;
    }
    let certificate_file = (arguments.certificate.as_ref())
        .map(|path| {
            File::create_new(path)
                .with_context(|| format!("--certificate {}: no command was sent", path.display()))
        })
        .transpose()?;

    // Output follows the last command, so that a closed pipe cannot leave an area half stopped.
    let mut session = Session::new(console.client, console.timeout);
    let failure = session.execute_plan(&plan).err();
    let exchanges = session.take_exchanges();
    let track_states: Vec<_> = (exchanges.iter())
        .map(|exchange| {
            failure
                .is_none()
                .then(|| closure::check_closure(&mut session, exchange))?
        })
        .collect();
    let status = (exchanges.iter())
        .map(|exchange| Status::from_reply(&exchange.reply))
        .chain(failure.as_ref().map(|_| Status::Unknown))
        .fold(Status::Applied, Status::max);
    let report = output::Report {
        status,
        plan: &plan,
        exchanges: &exchanges,
        track_states: &track_states,
        permission_lifetime_ms: config.parameters.permission_lifetime_ms,
        layout: layout.as_deref(),
    };
    let text = match arguments.json {
        true => report.format_json()?,
        false => report.format_text(),
    };
    let print_result = io::stdout().write_all(text.as_bytes());
    if let Some(error) = failure {
        eprintln!("error: {error}");
        eprintln!(
            "The last command may or may not take effect. Once the cluster answers, `list` or a \
             `show-` command settles it and shows the state."
        );
    }
    if let Some((file, path)) = certificate_file.zip(arguments.certificate) {
        write_certificates(file, &path, &exchanges)
            .context("the commands were sent, but their certificates cannot be written")?;
    }
    if let Err(error) = print_result
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        bail!("the commands were sent, but their result cannot be printed: {error}");
    }
    Ok(status.to_exit_code())
}

fn write_certificates(file: File, path: &Path, exchanges: &[Exchange]) -> io::Result<()> {
    let mut writer = BufWriter::new(file);
    for exchange in exchanges {
        serde_json::to_writer(&mut writer, &exchange.certificate)?;
        writeln!(writer)?;
    }
    writer.into_inner()?.sync_all()?;
    OsFileSystem.sync_directory(&path.with_file_name("."))
}
