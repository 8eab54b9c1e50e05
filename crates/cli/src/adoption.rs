//! Lets a command whose files are from before a recovery continue in the new epoch.

use std::time::Duration;

use anyhow::Result;
use vumara_config::ClusterConfig;
use vumara_service::{fetch_later_statements, fetch_newest_links, store_statements};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether the cluster still has the layout of `config`. It needs no keys, and stores nothing.
pub fn is_layout_current(config: &ClusterConfig, timeout: Duration) -> Result<bool> {
    let later = config.follow_statements(&fetch_later_statements(config, FETCH_TIMEOUT));
    let newest = fetch_newest_links(later.as_ref().unwrap_or(config), timeout)?;
    Ok(newest.layout_digest == config.layout_digest)
}

/// Asks the replicas for a later epoch. If there is one, stores its manifest in the link directory, and
/// returns its configuration.
pub fn fetch_later_epoch(config: &ClusterConfig) -> Option<ClusterConfig> {
    let statements = fetch_later_statements(config, FETCH_TIMEOUT);
    if let Err(error) = store_statements(&config.get_link_directory(), &statements) {
        print_diagnostic!("warning: the next command would trust the previous epoch: {error}");
    }
    (config.follow_statements(&statements)).filter(|next| next.epoch > config.epoch)
}
