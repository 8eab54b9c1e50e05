//! The observer process of `vumara dev`.

use std::fs;
use std::net::SocketAddr;
use std::process::{Command, Stdio};

use anyhow::Result;
use vumara_config::ClusterDirectory;
use vumara_launcher::ChildProcess;

const LOG_FILE: &str = "observer.log";
/// About an hour of the default load.
const MAX_AUDIT_LOG_MIB: &str = "1024";

/// Dropping it kills the process, which the audit log tolerates.
pub struct Observer {
    child: Option<ChildProcess>,
}

impl Observer {
    pub fn start(directory: &ClusterDirectory, address: SocketAddr) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["observer", "--max-log-mib", MAX_AUDIT_LOG_MIB]);
        command.args(["--listen", &address.to_string()]);
        command.arg("--cluster").arg(directory.get_cluster_file());
        command.stdin(Stdio::null()).stdout(Stdio::null());
        let log_file = directory.0.join(LOG_FILE);
        // There may be no log of a previous run.
        let _ = fs::rename(&log_file, log_file.with_extension("previous.log"));
        Ok(Self {
            child: Some(ChildProcess::spawn(command, &log_file, &[])?),
        })
    }

    /// Returns a message once if the process has ended. The cluster runs on without it.
    pub fn poll_exit(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.poll_exit()?;
        let log_tail = self.child.take()?.read_log_tail();
        Some(format!("The observer ended with {status}:\n{log_tail}"))
    }
}
