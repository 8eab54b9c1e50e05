//! Follows recoveries, and keeps their signed manifests in the audit log's directory. So the first
//! cluster file suffices to verify every epoch of a log.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use vumara_config::{ClusterConfig, StatementFile, StatementLog};
use vumara_service::{Shutdown, fetch_later_statements, store_statements};

use crate::add_stored_changes;

/// The previous epoch may still be running, so a log that grows is no reason to skip a poll.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `config` after the manifests and changes that an observer has stored in `log_directory`.
pub fn load_newest_config(config: &ClusterConfig, log_directory: &Path) -> Result<ClusterConfig> {
    let statements = StatementFile::read_intact_statements(log_directory, config.cluster_id);
    let adopted = config.follow_statements(&statements);
    add_stored_changes(adopted.as_ref().unwrap_or(config), log_directory)
}

/// Returns `config`, and that of each later epoch whose manifest is in `log_directory` or the link
/// directory, in ascending order.
pub fn list_epochs(config: &ClusterConfig, log_directory: &Path) -> Result<Vec<ClusterConfig>> {
    let later = list_later_manifests(config, log_directory).into_iter();
    let later = later.map(|it| Ok(it.add_saved_changes()?));
    std::iter::once(Ok(config.clone())).chain(later).collect()
}

/// Like [`list_epochs`], without `config` and without changes.
pub(crate) fn list_later_manifests(
    config: &ClusterConfig,
    log_directory: &Path,
) -> Vec<ClusterConfig> {
    let (mut configs, mut newest) = (Vec::new(), config.initial().clone());
    for directory in [log_directory, &config.get_link_directory()] {
        for signed in StatementFile::read_intact_statements(directory, config.cluster_id) {
            if newest.adopt_statement(&signed).is_ok() && signed.statement.get_manifest().is_some()
            {
                configs.push(newest.clone());
            }
        }
    }
    configs
}

/// Gives the log the statements that were installed on this machine, or that a console has adopted first.
pub(crate) fn copy_statements(config: &ClusterConfig, log_directory: &Path) -> Result<()> {
    let read_statements = |path| StatementFile::read_intact_statements(path, config.cluster_id);
    let link_directory = config.get_link_directory();
    let (mut missing, stored) = (
        read_statements(&link_directory),
        read_statements(log_directory),
    );
    // The observer does not need that file, so its damage must not stop the log.
    if let Ok(Some(installed)) = StatementLog::load(config) {
        missing.extend_from_slice(installed.statements());
    }
    missing.retain(|signed| stored.iter().all(|it| it.statement != signed.statement));
    Ok(store_statements(log_directory, &missing)?)
}

/// Returns once it has stored a statement that follows `config`, or on `shutdown`.
pub(crate) fn wait_for_statements(
    config: &ClusterConfig,
    log_directory: &Path,
    shutdown: &Shutdown,
) -> Result<()> {
    while !shutdown.is_requested() {
        let statements = fetch_later_statements(config, POLL_TIMEOUT);
        if let Some(last) = statements.last() {
            let epoch = last.statement.epoch;
            tracing::warn!(epoch, "adopting a statement of the recovery keys");
            return Ok(store_statements(log_directory, &statements)?);
        }
        for _ in (0..20).take_while(|_| !shutdown.is_requested()) {
            std::thread::sleep(POLL_INTERVAL / 20);
        }
    }
    Ok(())
}
