//! Lets `vumara observer` follow the cluster to a release whose program is staged in its log directory.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_config::ClusterConfig;
use vumara_observer::load_newest_config;
use vumara_service::upgrade::{ClusterRelease, Installation, ProgramState, create_successor};
use vumara_service::{Shutdown, fetch_later_statements, store_statements};

const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time between two requests to all replicas.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// A previous epoch may still be running, and confirm an outdated configuration.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls `run_observer` on another thread, unless or until the selected program replaces this
/// process. `load_config` loads the cluster file.
pub fn follow_upgrades(
    log_directory: &Path,
    load_config: impl Fn() -> Result<ClusterConfig>,
    shutdown: &Shutdown,
    run_observer: impl Fn(&Shutdown) -> Result<()> + Sync,
) -> Result<()> {
    let load_cluster = || load_newest_config(&load_config()?, log_directory);
    while !shutdown.is_requested() {
        let cluster = load_cluster()?;
        Installation::open_for_observer(log_directory, &cluster)
            .run_selected_program(&|| Ok(cluster.clone()), &create_successor)?;
        let stop = Shutdown::default();
        let (result, has_successor) = thread::scope(|scope| {
            let observer = scope.spawn(|| run_observer(&stop));
            let is_running = || !shutdown.is_requested() && !observer.is_finished();
            let (mut has_successor, mut confirmed) = (false, None);
            while is_running() && !has_successor {
                // Loading verifies every change.
                let (cluster, loaded_at) = match confirmed.take() {
                    Some((cluster, loaded_at)) => (Ok(cluster), loaded_at),
                    None => (load_cluster(), Instant::now()),
                };
                let keep_cluster = |cluster| {
                    confirmed =
                        (loaded_at.elapsed() < RELOAD_INTERVAL).then_some((cluster, loaded_at));
                };
                // The audit log must not depend on this, so every failure is only retried.
                has_successor = (poll_replicas(cluster, log_directory, &is_running, keep_cluster))
                    .inspect_err(|error| tracing::debug!(%error, "cannot follow an upgrade"))
                    .unwrap_or(false);
            }
            stop.request();
            let result = observer.join();
            (
                result.unwrap_or_else(|payload| std::panic::resume_unwind(payload)),
                has_successor,
            )
        });
        match result {
            Ok(()) if has_successor => {}
            Err(error) if has_successor || has_other_program(&load_config, log_directory) => {
                tracing::warn!("{error:#}");
            }
            result => return result,
        }
    }
    Ok(())
}

/// Returns the newest cluster of the observer of `log_directory`, which may have missed a recovery.
pub(super) fn adopt_newest_epoch(
    config: &ClusterConfig,
    log_directory: &Path,
) -> Result<ClusterConfig> {
    let stored = load_newest_config(config, log_directory)?;
    store_statements(
        log_directory,
        &fetch_later_statements(&stored, STATEMENT_TIMEOUT),
    )?;
    load_newest_config(config, log_directory)
}

/// Returns whether the cluster has a program that can replace this one, which has failed.
fn has_other_program(
    load_config: impl Fn() -> Result<ClusterConfig>,
    log_directory: &Path,
) -> bool {
    let Ok(cluster) = load_config().and_then(|it| adopt_newest_epoch(&it, log_directory)) else {
        return false;
    };
    let installation = Installation::open_for_observer(log_directory, &cluster);
    installation.follow_cluster(&|| Ok(cluster.clone()), ProgramState::Unusable)
        && matches!(installation.find_successor(), Ok((Some(_), _)))
}

/// Waits for one interval, asks the replicas, and returns whether another program is selected.
/// Passes `cluster` to `keep_cluster` if 3 replicas have signed with its keys.
fn poll_replicas(
    cluster: Result<ClusterConfig>,
    log_directory: &Path,
    is_running: &dyn Fn() -> bool,
    keep_cluster: impl FnOnce(ClusterConfig),
) -> Result<bool> {
    let (sender, receiver) = mpsc::channel();
    // It is not joined, so that a stalled replica delays no shutdown.
    thread::spawn(move || {
        thread::sleep(FETCH_INTERVAL);
        let response = cluster.map(|mut it| (ClusterRelease::fetch(&mut it), it));
        _ = sender.send(response);
    });
    let response = loop {
        match receiver.recv_timeout(SHUTDOWN_POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) if is_running() => {}
            response => break response,
        }
    };
    let (Some(release), cluster) = response?? else {
        return Ok(false);
    };
    let installation = Installation::open_for_observer(log_directory, &cluster);
    installation.follow_release(&cluster, &release, ProgramState::Usable)?;
    if !release.running_digests.is_empty() {
        keep_cluster(cluster);
    }
    Ok(installation.find_successor()?.0.is_some())
}
