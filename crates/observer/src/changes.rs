//! Follows configuration changes, and keeps them in the audit log's directory.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use vumara_config::{ClusterConfig, ClusterDirectory};

/// Returns `config` with the changes that an observer has stored in `log_directory`.
pub fn add_stored_changes(config: &ClusterConfig, log_directory: &Path) -> Result<ClusterConfig> {
    let mut config = config.clone();
    let name = format!("{}-{}", config.epoch, ClusterDirectory::CHANGES_FILE);
    config.read_changes(&log_directory.join(name))?;
    Ok(config)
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
        let name = format!("{}-{}", config.epoch, ClusterDirectory::CHANGES_FILE);
        config.write_changes(&log_directory.join(name))?;
    }
    Ok(())
}
