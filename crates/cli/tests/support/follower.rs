//! A running `vumara audit export --follow`.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::NamedTempFile;
use vumara_launcher::ChildProcess;

use crate::support::{BINARY, LocalCluster, wait_until};

pub struct Follower {
    process: ChildProcess,
    files: [NamedTempFile; 2],
}

impl Follower {
    pub fn start(cluster: &LocalCluster, arguments: &[String]) -> Self {
        Self::start_in(&cluster.directory.0, arguments)
    }

    pub fn start_in(directory: &Path, arguments: &[String]) -> Self {
        let files = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let mut command = Command::new(BINARY);
        command
            .args(["audit", "export", "--follow", "--cluster"])
            .arg(directory)
            .args(arguments)
            .stdout(files[0].reopen().unwrap());
        let process = ChildProcess::spawn(command, files[1].path(), &[]).unwrap();
        Self { process, files }
    }

    /// Returns the lines up to the first progress at `height` or above.
    pub fn wait_for_progress(&self, height: u64) -> Vec<Value> {
        self.wait_for_line(|it| it["kind"] == "progress" && it["height"].as_u64() >= Some(height))
    }

    /// Returns the lines up to the first that `is_last`.
    pub fn wait_for_line(&self, is_last: impl Fn(&Value) -> bool) -> Vec<Value> {
        let mut lines = Vec::new();
        wait_until("the follower prints the line", || {
            assert_eq!(self.process.read_log_tail(), "");
            let text = fs::read_to_string(self.files[0].path()).unwrap();
            lines = Vec::from_iter(text.lines().map_while(|it| serde_json::from_str(it).ok()));
            (lines.iter().position(&is_last))
                .inspect(|index| lines.truncate(index + 1))
                .is_some()
        });
        lines
    }
}
