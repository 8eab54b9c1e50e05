//! `vumara observer`

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use vumara_config::{ClusterConfig, ClusterDirectory, ObserverKeys, ProvisioningKeys};
use vumara_execution::Implementation;
use vumara_observer::log::Retention;
use vumara_observer::{ObserverOptions, run_observer};
use vumara_server::{LogFormat, Shutdown, install_logger};

use crate::arguments::ClusterArgument;
use crate::diagnostic::get_stdout;
use crate::upgrade::follow_upgrades;

pub const DEFAULT_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7480);
const SECONDS_PER_DAY: u64 = 86_400;
/// Several scrapes, so that the alert precedes the first early deletion.
const MIN_ALARM_DURATION: Duration = Duration::from_secs(60);
/// The size of a full segment.
const MIN_AVAILABLE_BYTES: u64 = 128 << 20;

/// The arguments that `observer` and `audit` share.
#[derive(clap::Args)]
pub struct LogArguments {
    #[command(flatten)]
    pub cluster: ClusterArgument,
    /// The audit log's directory [default: audit, beside the cluster file]
    #[arg(long, value_name = "PATH")]
    pub log: Option<PathBuf>,
    /// The implementation that executes the batches: tables, records, bitsets or relations
    #[arg(long, value_name = "NAME", default_value = "tables", value_parser = Implementation::find)]
    pub implementation: Implementation,
}

impl LogArguments {
    /// Returns the cluster's configuration and the log's path.
    pub fn resolve_log(&self) -> Result<(ClusterConfig, PathBuf)> {
        Ok(self.add_log_path(self.cluster.load_config()?))
    }

    /// Like [`Self::resolve_log`], in the epoch of the cluster file.
    pub fn resolve_installed_log(&self) -> Result<(ClusterConfig, PathBuf)> {
        Ok(self.add_log_path(self.cluster.load_installed_config()?))
    }

    fn add_log_path(&self, config: ClusterConfig) -> (ClusterConfig, PathBuf) {
        let path = self
            .log
            .clone()
            .unwrap_or_else(|| config.path.with_file_name("audit"));
        (config, path)
    }
}

/// The arguments that `observer` and `control-room` share.
#[derive(clap::Args)]
pub struct DashboardArguments {
    /// The dashboard's address. It has no authentication: use a reverse proxy beyond loopback
    #[arg(long, value_name = "IP:PORT", default_value_t = DEFAULT_ADDRESS)]
    listen: SocketAddr,
    /// A DNS name under which clients may reach the dashboard. Repeatable
    #[arg(long, value_name = "NAME")]
    pub allowed_host: Vec<String>,
    /// Log one JSON object per line. RUST_LOG sets the level
    #[arg(long)]
    log_json: bool,
}

impl DashboardArguments {
    pub fn install_logger(&self) -> vumara_service::LogGuard {
        install_logger(match self.log_json {
            true => LogFormat::Json,
            false => LogFormat::Text,
        })
    }

    pub fn bind_listener(&self) -> Result<TcpListener> {
        let listener = TcpListener::bind(self.listen)
            .with_context(|| format!("cannot listen on --listen={}", self.listen))?;
        let address = listener.local_addr()?;
        if !address.ip().is_loopback() {
            tracing::warn!(%address, "the dashboard is reachable from other machines without authentication");
        }
        Ok(listener)
    }

    pub fn print_address(listener: &TcpListener) -> Result<()> {
        let address = listener.local_addr()?;
        Ok(writeln!(get_stdout(), "Dashboard: http://{address}/")?)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    log: LogArguments,
    /// The observer's key file [default: observer.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    #[command(flatten)]
    dashboard: DashboardArguments,
    /// Raise an alarm at 75% of this size, and delete segments above it even before their age limit [default: no limit]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    max_log_mib: Option<u32>,
    /// Delete segments that are older than this
    #[arg(long, value_name = "DAYS", default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..))]
    max_log_age_days: u32,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let _log_guard = arguments.dashboard.install_logger();
    let (config, log_directory) = arguments.log.resolve_log()?;
    let cluster = arguments.log.cluster;
    let listener = arguments.dashboard.bind_listener()?;
    let options = ObserverOptions {
        keys: load_keys(arguments.keys, &config)
            .context("an observer needs a key from `vumara keys issue --observer`")?,
        log_directory,
        retention: Retention {
            max_bytes: arguments
                .max_log_mib
                .map_or(u64::MAX, |mib| u64::from(mib) << 20),
            min_alarm_duration: MIN_ALARM_DURATION,
            min_available_bytes: MIN_AVAILABLE_BYTES,
            max_age: Duration::from_secs(u64::from(arguments.max_log_age_days) * SECONDS_PER_DAY),
        },
        implementation: arguments.log.implementation,
        allowed_hosts: arguments.dashboard.allowed_host,
    };
    let shutdown = Shutdown::on_signals()?;
    DashboardArguments::print_address(&listener)?;
    let log_directory = &options.log_directory;
    follow_upgrades(
        log_directory,
        || cluster.load_config(),
        &shutdown,
        |stop| run_observer(config.clone(), &options, &listener, stop),
    )
}

fn load_keys(path: Option<PathBuf>, config: &ClusterConfig) -> Result<ObserverKeys> {
    let directory = ClusterDirectory(config.path.with_file_name(""));
    let (default_path, provisioning_path) = (
        directory.get_observer_key_file(),
        directory.get_provisioning_file(),
    );
    // A directory of format version 1 has no observer key.
    if path.is_none() && !default_path.exists() && provisioning_path.exists() {
        return Ok(ObserverKeys::derive(
            &ProvisioningKeys::load(&provisioning_path, config.cluster_id)?,
            0,
        ));
    }
    Ok(ObserverKeys::load(
        &path.unwrap_or(default_path),
        config.cluster_id,
    )?)
}
