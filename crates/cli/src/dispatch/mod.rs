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
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use vumara_authority::CommandReply;
use vumara_client::{DispatcherClient, ServiceConfig};
use vumara_config::{ClusterConfig, ClusterDirectory, read_device_keys};
use vumara_protocol::{DeviceClass, DeviceKeys};
use vumara_storage::{FileSystem, OsFileSystem};

use crate::arguments::ClusterArgument;
use action::Action;
use session::{Exchange, Session};

const EXIT_STATUS_HELP: &str = "\
Exit status:
  0  3 replicas certified that the command took effect
  1  Error: nothing was sent, or the output could not be written
  2  Invalid arguments
  3  Refused
  4  Not in effect until a second dispatcher sends the same command
  5  No certified reply: the command may or may not take effect";

#[derive(clap::Args)]
#[command(after_help = EXIT_STATUS_HELP)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Act as this dispatcher [default: the one in --keys, or else 0]
    #[arg(long, global = true, value_name = "INDEX")]
    dispatcher: Option<u32>,
    /// The dispatcher's key file [default: devices/dispatcher-INDEX.keys beside the cluster file]
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        env = "VUMARA_DISPATCHER_KEYS"
    )]
    keys: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Create this file with the certificate of each reply, as one line of JSON each
    #[arg(long, global = true, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// How long to wait for each certified reply
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3600))]
    timeout_s: u64,
    #[command(subcommand)]
    action: Action,
}

/// The result of an invocation. With several commands, the last variant that occurs decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    Applied,
    AwaitingConfirmation,
    Refused,
    Unknown,
}

impl Status {
    fn from_reply(reply: &CommandReply) -> Self {
        match reply {
            CommandReply::Refused(_) => Self::Refused,
            CommandReply::AwaitingConfirmation { .. } => Self::AwaitingConfirmation,
            _ => Self::Applied,
        }
    }

    fn to_exit_code(self) -> ExitCode {
        ExitCode::from(match self {
            Self::Applied => 0,
            Self::Refused => 3,
            Self::AwaitingConfirmation => 4,
            Self::Unknown => 5,
        })
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let config = arguments.cluster.load_config()?;
    let keys = load_keys(&arguments, &config)?;
    // An order to stop a train or everything must not wait for a layout of any size.
    let layout = (arguments.action.needs_layout())
        .then(|| config.load_layout())
        .transpose()?;
    let plan = arguments
        .action
        .create_plan(layout.as_deref(), arguments.json)?;
    let timeout = Duration::from_secs(arguments.timeout_s);
    let client = DispatcherClient::connect(&ServiceConfig::from(&config), keys, timeout)
        .context("cannot open the dispatcher's session, so no command was sent")?;
    let certificate_file = (arguments.certificate.as_ref())
        .map(|path| {
            File::create_new(path)
                .with_context(|| format!("--certificate {}: no command was sent", path.display()))
        })
        .transpose()?;

    // Output follows the last command, so that a closed pipe cannot leave an area half stopped.
    let mut session = Session::new(client, timeout);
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

fn load_keys(arguments: &Arguments, config: &ClusterConfig) -> Result<DeviceKeys> {
    let path = arguments.keys.clone().unwrap_or_else(|| {
        ClusterDirectory(config.path.with_file_name(""))
            .get_dispatcher_key_file(arguments.dispatcher.unwrap_or(0))
    });
    let mut candidates = read_device_keys(&path, config.cluster_id)?;
    candidates.retain(|keys| match config.roster.classify_device(keys.device) {
        Some(DeviceClass::Dispatcher(index)) => arguments.dispatcher.is_none_or(|i| i == index),
        _ => false,
    });
    let path = path.display();
    match (candidates.len(), arguments.dispatcher) {
        (1, _) => Ok(candidates.remove(0)),
        (0, Some(index)) => bail!("{path} has no keys for --dispatcher {index}"),
        (0, None) => bail!("{path} has no keys for a dispatcher"),
        (count, _) => bail!("{path} has keys for {count} dispatchers: choose with --dispatcher"),
    }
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
