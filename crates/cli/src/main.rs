//! The `vumara` command. Each subcommand is one module with `Arguments` and `run`.

// These macros panic on a write error.
#![deny(clippy::print_stderr, clippy::print_stdout)]

#[macro_use]
mod diagnostic;

mod adoption;
mod arguments;
mod audit;
mod backup;
mod change;
mod console;
mod control_room;
mod dev;
mod dispatch;
mod init;
mod keys;
mod layout;
mod observer;
mod recover;
mod replica;
mod status;
mod upgrade;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};

use crate::diagnostic::{get_output_error, get_stdout};

/// A Byzantine-fault-tolerant movement-authority service for railways.
#[derive(Parser)]
#[command(name = "vumara", version = vumara_service::get_version())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run 7 replicas and a simulated railway on this machine
    Dev(dev::Arguments),
    /// Create the keys, configuration and genesis state of a new cluster
    Init(init::Arguments),
    /// Run one replica until SIGTERM or SIGINT
    Replica(replica::Arguments),
    /// Show each replica's state and the remaining fault margin
    Status(status::Arguments),
    /// Begin a new epoch from the surviving data directories, after 3 or more disks were lost
    Recover(recover::Arguments),
    /// Save a replica's identity, an observer's key and log, or the provisioning files
    Backup(backup::BackupArguments),
    /// Restore a backup, after checking it against the running cluster
    Restore(backup::RestoreArguments),
    /// Follow the cluster, keep the audit log and serve the dashboard
    Observer(observer::Arguments),
    /// Serve one dashboard for all areas of a network, from their observers
    ControlRoom(control_room::Arguments),
    /// Verify and query an audit log or a certificate, offline
    #[command(subcommand)]
    Audit(audit::Arguments),
    /// Stop, close or restrict track, handle failed trains, and query the state
    Dispatch(dispatch::Arguments),
    /// Change the layout, the roster, the parameters or a replica of a running cluster
    Change(change::Arguments),
    /// Stage another release's program, for `vumara change prepare --release`
    #[command(subcommand)]
    Upgrade(upgrade::Arguments),
    /// Issue and list device keys, and renew a replica's key
    #[command(subcommand)]
    Keys(keys::Arguments),
    /// Import, check or generate a track layout
    #[command(subcommand)]
    Layout(layout::Arguments),
    /// Print a shell completion script
    Completions {
        /// The shell that will load the script
        shell: clap_complete::Shell,
    },
}

/// Makes SIGINT and SIGTERM end the process. PID 1 of a container ignores a signal without a handler.
fn exit_on_signals() -> io::Result<()> {
    use signal_hook::consts::{SIGINT, SIGTERM};
    for signal in [SIGINT, SIGTERM] {
        let is_enabled = std::sync::Arc::new(true.into());
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, is_enabled)?;
    }
    Ok(())
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        // These handle the signals themselves.
        Command::Dev(_) | Command::Replica(_) | Command::Observer(_) | Command::ControlRoom(_) => {}
        // It holds a second copy of the state, so it should end instead of the replica if memory runs
        // out. Once core dumps are disabled, only root can write this file.
        Command::Upgrade(upgrade::Arguments::Trial { .. }) => {
            _ = std::fs::write("/proc/self/oom_score_adj", "1000");
        }
        _ if std::process::id() == 1 => {
            exit_on_signals().context("cannot install a signal handler")?
        }
        _ => {}
    }
    vumara_service::disable_core_dumps().context("cannot disable core dumps")?;
    match command {
        Command::Dev(arguments) => dev::run(arguments),
        Command::Init(arguments) => init::run(arguments),
        Command::Replica(arguments) => replica::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Recover(arguments) => recover::run(arguments),
        Command::Backup(arguments) => backup::run_backup(arguments),
        Command::Restore(arguments) => backup::run_restore(arguments),
        Command::Observer(arguments) => observer::run(arguments),
        Command::ControlRoom(arguments) => control_room::run(arguments),
        Command::Audit(arguments) => audit::run(arguments),
        Command::Dispatch(arguments) => return dispatch::run(arguments),
        Command::Change(arguments) => return change::run(arguments),
        Command::Upgrade(arguments) => upgrade::run(arguments),
        Command::Keys(arguments) => keys::run(arguments),
        Command::Layout(arguments) => layout::run(arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "vumara", &mut script);
            // Scripts have tabs, and no text of a user.
            Ok(get_stdout().0.write_all(&script)?)
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

fn has_invisible_argument() -> bool {
    std::env::args_os().any(|it| it.to_string_lossy().contains(vumara_layout::is_invisible))
}

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

fn main() -> ExitCode {
    vumara_allocator::configure_allocator();
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        // The message can quote an argument.
        Err(error) if error.use_stderr() && has_invisible_argument() => {
            print_diagnostic!("{}", error.to_string().trim_end());
            return ExitCode::from(error.exit_code() as u8);
        }
        Err(error) => error.exit(),
    };
    let exit_code = run_command(arguments.command).unwrap_or_else(|error| {
        if !error.downcast_ref().is_some_and(is_closed_pipe) {
            vumara_service::write_last_line(format!("error: {error:#}"));
        }
        ExitCode::FAILURE
    });
    match get_output_error().filter(|error| !is_closed_pipe(error)) {
        Some(error) => {
            vumara_service::write_last_line(format!(
                "error: the command has run, but its output is incomplete: {error}"
            ));
            ExitCode::FAILURE
        }
        None => exit_code,
    }
}

/// A reader such as `head` closes the pipe on purpose, which needs no message.
fn is_closed_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}
