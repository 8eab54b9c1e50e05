//! Stops a replica whose history has forked, and reports the cause.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use vumara_config::{Visibility, replace_file};

use super::StopMarker;
use crate::ReplicaConfig;

/// The file of a data directory that describes a certificate which its history lacks.
pub const FORK_FILE: &str = "fork.txt";

/// Returns the description in the [`FORK_FILE`] of `data_directory`, if there is one.
pub fn read_fork(data_directory: &Path) -> Option<String> {
    fs::read_to_string(data_directory.join(FORK_FILE)).ok()
}

/// The file tells a recovery that the log lacks answers, and the marker outlasts another restore.
pub(super) fn record_fork(config: &ReplicaConfig, epoch: u32, description: &str) -> Result<()> {
    let path = config.data_directory.join(FORK_FILE);
    replace_file(&path, Visibility::Public, |it| {
        it.write_all(description.as_bytes())
    })?;
    StopMarker::create(config, epoch)?;
    Ok(())
}
