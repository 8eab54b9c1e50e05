//! Runs a replica in one epoch after another. A recovery or a fork stops it for good in the old epoch, and it
//! then waits in standby until `vumara recover install` has installed the new one.

mod fork;
mod marker;
mod standby;
mod watcher;

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use vumara_service::upgrade::{Installation, ProgramState, create_successor};
use vumara_storage::OsFileSystem;

pub use self::fork::{FORK_FILE, read_fork};
pub use self::marker::StopMarker;
pub(crate) use self::watcher::{EpochWatcher, SharedStatements};
use crate::lifecycle::{Shutdown, ThreadGroup};
use crate::replica::run_epoch;
use crate::upgrade::UnreadableData;
use crate::{Hooks, ReplicaConfig, open_installation, read_stored_cluster};

const STAGING_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Runs the replica that `config_path` configures, until `shutdown` is requested or a thread fails.
/// `hooks` apply only to the first epoch that it runs in.
pub fn run_replica(config_path: &Path, mut hooks: Hooks, shutdown: Shutdown) -> Result<()> {
    // Dropping it requests `shutdown`.
    let _group = ThreadGroup::new(shutdown.clone());
    loop {
        let config = ReplicaConfig::load(config_path)?;
        config.check_unexpanded_paths(config_path)?;
        let config = config.resolve_paths(config_path);
        let file_system = (hooks.file_system).get_or_insert_with(|| Arc::new(OsFileSystem));
        let file_system = Arc::clone(file_system);
        let open = || open_installation(file_system.clone(), config_path, &config);
        let (installation, load_cluster) = (open()?, || read_stored_cluster(&config));
        // The data of a stopped replica is evidence.
        let follow_cluster = |installation: &Installation| {
            StopMarker::list_all(&config).is_ok_and(|markers| markers.is_empty())
                && installation.follow_cluster(&load_cluster, ProgramState::Unusable)
        };
        let create_command = (hooks.create_successor.as_deref()).unwrap_or(&create_successor);
        if installation.run_selected_program(&load_cluster, create_command)?
            == ProgramState::Unusable
        {
            ensure!(
                !shutdown.is_requested(),
                "the selected program is not staged"
            );
            if !follow_cluster(&installation) {
                thread::sleep(STAGING_POLL_INTERVAL);
            }
            continue;
        }
        let watcher = Arc::new(EpochWatcher::load(&config)?);
        if watcher.find_stop_cause().is_none() {
            let (hooks, shutdown) = (std::mem::take(&mut hooks), shutdown.create_child());
            let result = run_epoch(
                config_path,
                &config,
                installation,
                &watcher,
                hooks,
                &shutdown,
            );
            match result {
                Err(error) if error.is::<UnreadableData>() && follow_cluster(&open()?) => {
                    tracing::warn!("{error:#}");
                    continue;
                }
                result => result?,
            }
        }
        if let Some(cause) = watcher.find_stop_cause() {
            tracing::error!(
                "{cause}, so this replica has stopped for good in epoch={}. It starts the next one after \
                 `vumara recover install --config {} DIRECTORY`",
                watcher.epoch,
                config_path.display()
            );
            standby::wait_for_installation(&config, &watcher, &shutdown)?;
        }
        if shutdown.is_requested() || !watcher.has_stopped() {
            tracing::info!("replica has stopped");
            return Ok(());
        }
    }
}
