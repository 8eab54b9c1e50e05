//! `vumara replica`

use std::path::PathBuf;

use anyhow::Result;
use vumara_server::{Hooks, LogFormat, Shutdown, install_logger, run_replica};

#[derive(clap::Args)]
pub struct Arguments {
    /// The replica.toml that `vumara init` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Log one JSON object per line. RUST_LOG sets the level
    #[arg(long)]
    log_json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let _log_guard = install_logger(if arguments.log_json {
        LogFormat::Json
    } else {
        LogFormat::Text
    });
    run_replica(&arguments.config, Hooks::default(), Shutdown::on_signals()?).inspect_err(|error| {
        if arguments.log_json {
            tracing::error!(error = format!("{error:#}"), "replica has failed");
        }
    })
}
