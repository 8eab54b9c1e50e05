//! Runs a replica in one epoch after another. A recovery stops it for good in the old epoch, and it
//! then waits in standby until `vumara recover install` has installed the new one.

mod marker;
mod standby;
mod watcher;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use vumara_service::upgrade::create_successor;
use vumara_storage::OsFileSystem;

pub use self::marker::StopMarker;
pub(crate) use self::watcher::{EpochWatcher, SharedStatements};
use crate::lifecycle::{Shutdown, ThreadGroup};
use crate::replica::run_epoch;
use crate::{Hooks, ReplicaConfig, open_installation};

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
        let installation = open_installation(file_system.clone(), config_path, &config)?;
        let create_command = hooks.create_successor.as_deref();
        installation
            .run_selected_program(create_command.unwrap_or(&create_successor), &shutdown)?;
        let watcher = Arc::new(EpochWatcher::load(&config)?);
        if watcher.find_stop_cause().is_none() {
            let (hooks, shutdown) = (std::mem::take(&mut hooks), shutdown.create_child());
            run_epoch(
                config_path,
                &config,
                installation,
                &watcher,
                hooks,
                &shutdown,
            )?;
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
