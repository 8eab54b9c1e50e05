//! The observers and the control room of `vumara dev`.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use vumara_config::ClusterDirectory;
use vumara_launcher::ChildProcess;

use super::setup::LocalRailway;

/// About an hour of the default load.
const MAX_AUDIT_LOG_MIB: &str = "1024";

/// Starts each cluster's observer, and a network's control room.
pub fn start_dashboard(railway: &LocalRailway) -> Result<Vec<DashboardProcess>> {
    let address = railway.dashboard_address;
    let Some(network_file) = &railway.network_file else {
        return Ok(vec![start_observer(&railway.directories[0], address)?]);
    };
    let mut arguments = vec!["--network".into(), network_file.into()];
    let mut processes = Vec::new();
    for (directory, (name, address)) in railway.directories.iter().zip(&railway.observer_addresses)
    {
        processes.push(start_observer(directory, *address)?);
        arguments.push(format!("--observer={name}={address}").into());
    }
    processes.push(DashboardProcess::start(
        "control-room",
        &arguments,
        address,
        &railway.path,
    )?);
    Ok(processes)
}

fn start_observer(directory: &ClusterDirectory, address: SocketAddr) -> Result<DashboardProcess> {
    let mut arguments =
        Vec::from(["--max-log-mib", MAX_AUDIT_LOG_MIB, "--cluster"].map(Into::into));
    arguments.push(directory.get_cluster_file().into());
    DashboardProcess::start("observer", &arguments, address, &directory.0)
}

/// Dropping it kills the process, which the audit log tolerates.
pub struct DashboardProcess {
    subcommand: &'static str,
    child: Option<ChildProcess>,
}

impl DashboardProcess {
    fn start(
        subcommand: &'static str,
        arguments: &[OsString],
        address: SocketAddr,
        log_directory: &Path,
    ) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args([subcommand, "--listen", &address.to_string()]);
        command
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(Stdio::null());
        let log_file = log_directory.join(format!("{subcommand}.log"));
        // There may be no log of a previous run.
        let _ = fs::rename(&log_file, log_file.with_extension("previous.log"));
        let child = Some(ChildProcess::spawn(command, &log_file, &[])?);
        Ok(Self { subcommand, child })
    }

    /// Returns a message once if the process has ended. The cluster runs on without it.
    pub fn poll_exit(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.poll_exit()?;
        let log_tail = self.child.take()?.read_log_tail();
        Some(format!(
            "The {} ended with {status}:\n{log_tail}",
            self.subcommand
        ))
    }
}
