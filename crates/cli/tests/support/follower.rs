//! A running `vumara audit export --follow`.

use std::fs;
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
        let files = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let mut command = Command::new(BINARY);
        command
            .args(["audit", "export", "--follow", "--cluster"])
            .arg(&cluster.directory.0)
            .args(arguments)
            .stdout(files[0].reopen().unwrap());
        let process = ChildProcess::spawn(command, files[1].path(), &[]).unwrap();
        Self { process, files }
    }

    /// Returns the lines up to the first progress at `height` or above.
    pub fn wait_for_progress(&self, height: u64) -> Vec<Value> {
        let mut lines = Vec::new();
        wait_until("the follower reaches the height", || {
            assert_eq!(self.process.read_log_tail(), "");
            let text = fs::read_to_string(self.files[0].path()).unwrap();
            lines = Vec::from_iter(text.lines().map_while(|it| serde_json::from_str(it).ok()));
            let is_last =
                |it: &Value| it["kind"] == "progress" && it["height"].as_u64() >= Some(height);
            (lines.iter().position(is_last))
                .inspect(|index| lines.truncate(index + 1))
                .is_some()
        });
        lines
    }
}
