//! Follows configuration changes, and keeps them in the audit log's directory.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_service::fetch_links;

use crate::dashboard::Dashboard;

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

/// Returns the dashboard's configuration with the changes that its state has executed. If the log
/// `is_stalled`, unknown keys or addresses may be the cause, so the replicas are asked too.
pub fn find_changes(dashboard: &Dashboard, is_stalled: bool) -> Result<ClusterConfig> {
    let mut config = dashboard.config.clone();
    for change in std::mem::take(&mut *dashboard.executed_changes.lock()) {
        config.add_change(change)?;
    }
    if is_stalled {
        fetch_links(&mut config);
    }
    Ok(config)
}
