//! Starts the observer's threads, and restarts them when the cluster file or the configuration changes.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_config::ClusterConfig;
use vumara_service::{ClusterSummary, Shutdown, ThreadGroup};

use crate::ObserverOptions;
use crate::changes::{add_stored_changes, store_changes};
use crate::dashboard::{Dashboard, run_viewer, serve_dashboard};
use crate::follower::Follower;
use crate::log::LogWriter;
use vumara_service::fetch_links;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Follows the cluster and serves the dashboard on `listener`, until `shutdown` or a failure.
pub fn run_observer(
    mut file_config: ClusterConfig,
    options: &ObserverOptions,
    listener: &TcpListener,
    shutdown: &Shutdown,
) -> Result<()> {
    let mut previous = None;
    loop {
        let stop = Shutdown::default();
        let config = add_stored_changes(&file_config, &options.log_directory)?;
        let dashboard = Arc::new(Dashboard::new(&config, options, previous.as_deref())?);
        previous = Some(dashboard.clone());
        let threads = start_threads(
            dashboard.clone(),
            options,
            listener.try_clone()?,
            stop.clone(),
        )?;
        let (mut checked_at, mut last_end) = (Instant::now(), None);
        while !shutdown.is_requested() && !stop.is_requested() {
            thread::sleep(SHUTDOWN_POLL_INTERVAL);
            if checked_at.elapsed() < STATUS_INTERVAL {
                continue;
            }
            checked_at = Instant::now();
            let status = dashboard.follower.lock().clone();
            let is_stalled =
                std::mem::replace(&mut last_end, status.log.end.clone()) == status.log.end;
            let changed = find_changes(&dashboard, is_stalled)?;
            if changed != config {
                tracing::info!(
                    configuration_number = changed.number(),
                    "the configuration has changed"
                );
                store_changes(&changed, &options.log_directory)?;
                break;
            }
            // A file that is invalid may be in the middle of its replacement.
            if let Ok(changed) = ClusterConfig::load(&config.path)
                && changed != file_config
                && (changed.epoch == config.epoch || changed.load_genesis().is_ok())
            {
                tracing::warn!(epoch = changed.epoch, "the cluster file has changed");
                file_config = changed;
                break;
            }
        }
        stop.request();
        threads.join_threads()?;
        if shutdown.is_requested() {
            return Ok(());
        }
    }
}

fn start_threads(
    dashboard: Arc<Dashboard>,
    options: &ObserverOptions,
    listener: TcpListener,
    stop: Shutdown,
) -> Result<ThreadGroup> {
    let config = &dashboard.config;
    let log = LogWriter::open(&options.log_directory, config, options.retention)?;
    store_changes(config, &options.log_directory)?;
    tracing::info!(epoch = config.epoch, height = log.last_batch().height, log = %options.log_directory.display(), "following the cluster");
    let follower = Follower::new(config, &options.keys, log)?;
    let mut threads = ThreadGroup::new(stop);
    let shared = Arc::clone(&dashboard);
    threads.spawn_thread("follower", move |stop| follower.run(&shared.follower, stop))?;
    let shared = Arc::clone(&dashboard);
    threads.spawn_thread("viewer", move |stop| {
        run_viewer(&shared, stop);
        Ok(())
    })?;
    let shared = Arc::clone(&dashboard);
    threads.spawn_thread("health", move |stop| {
        let mut previous = None;
        while !stop.is_requested() {
            let summary = ClusterSummary::fetch(&shared.config, STATUS_TIMEOUT, previous.as_ref());
            *shared.summary.lock() = Some(summary.clone());
            previous = Some(summary);
            thread::sleep(STATUS_INTERVAL);
        }
        Ok(())
    })?;
    threads.spawn_thread("http", move |stop| {
        serve_dashboard(dashboard, listener, stop)
    })?;
    Ok(threads)
}

/// Returns the dashboard's configuration with the changes that its state has executed. If the log
/// `is_stalled`, unknown keys or addresses may be the cause, so the replicas are asked too.
fn find_changes(dashboard: &Dashboard, is_stalled: bool) -> Result<ClusterConfig> {
    let mut config = dashboard.config.clone();
    for change in std::mem::take(&mut *dashboard.executed_changes.lock()) {
        config.add_change(change)?;
    }
    if is_stalled {
        fetch_links(&mut config);
    }
    Ok(config)
}
