//! Follows configuration changes, and keeps them in the audit log's directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use vumara_config::{ClusterConfig, ClusterDirectory};

use crate::log::list_segments;

/// Returns `config` with the changes that an observer has stored in `log_directory`, and those
/// of the previous epoch that this one has inherited.
pub fn add_stored_changes(config: &ClusterConfig, log_directory: &Path) -> Result<ClusterConfig> {
    let mut config = config.clone();
    config.read_changes(&get_changes_file(log_directory, config.epoch))?;
    if config.inheritance.is_some() {
        let mut epochs: Vec<_> = list_segments(log_directory)
            .into_iter()
            .flatten()
            .map(|it| it.epoch)
            .collect();
        epochs.retain(|epoch| *epoch < config.epoch);
        if let Some(epoch) = epochs.into_iter().max() {
            // It only helps to find replicas that have moved, which have the same links.
            let _ = config.read_changes(&get_changes_file(log_directory, epoch));
        }
    }
    Ok(config)
}

fn get_changes_file(log_directory: &Path, epoch: u32) -> PathBuf {
    log_directory.join(format!("{epoch}-{}", ClusterDirectory::CHANGES_FILE))
}

/// Returns the indexes of the blocks that the changes of `config` are known to have retired.
pub fn list_retired_blocks(config: &ClusterConfig) -> BTreeSet<u32> {
    let layouts = (config.published_changes().iter()).filter_map(|change| change.layout.as_ref());
    (layouts.flat_map(|layout| &layout.retired_blocks))
        .map(|block| block.0)
        .collect()
}

/// Stores the changes of `config`, which the log's later signatures need.
pub fn store_changes(config: &ClusterConfig, log_directory: &Path) -> Result<()> {
    if config.number() > 0 {
        config.write_changes(&get_changes_file(log_directory, config.epoch))?;
    }
    Ok(())
}
