//! Starts the observer's threads. All but the HTTP server restart when the cluster file, the epoch
//! or the configuration changes: a page reloads just then, and does not run if it loses a script.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use vumara_config::ClusterConfig;
use vumara_service::{ClusterSummary, Shutdown, ThreadGroup};

use crate::ObserverOptions;
use crate::changes::store_changes;
use crate::config_files::ConfigFiles;
use crate::dashboard::{Dashboard, run_viewer, serve_dashboard};
use crate::epochs::{copy_statements, load_newest_config, wait_for_statements};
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
    let create_dashboard = |file_config: &ClusterConfig, previous: Option<&Dashboard>| {
        let config = load_newest_config(file_config, &options.log_directory)?;
        let dashboard = Arc::new(Dashboard::new(&config, options, previous)?);
        open_follower(&dashboard, options).map(|follower| (dashboard, follower))
    };
    let (mut dashboard, mut follower) = create_dashboard(&file_config, None)?;
    let served = Arc::new(Mutex::new(dashboard.clone()));
    let server_stop = Shutdown::default();
    let mut server = ThreadGroup::new(server_stop.clone());
    let (shared, listener) = (served.clone(), listener.try_clone()?);
    server.spawn_thread("http", move |stop| serve_dashboard(shared, listener, stop))?;
    let is_ending = || shutdown.is_requested() || server_stop.is_requested();
    loop {
        let stop = Shutdown::default();
        let config = dashboard.config.clone();
        let threads = start_threads(dashboard.clone(), follower, options, stop.clone())?;
        let (mut checked_at, mut last_end) = (Instant::now(), None);
        let mut config_files = ConfigFiles::default();
        while !is_ending() && !stop.is_requested() {
            thread::sleep(SHUTDOWN_POLL_INTERVAL);
            if checked_at.elapsed() < STATUS_INTERVAL {
                continue;
            }
            checked_at = Instant::now();
            let status = dashboard.follower.lock().clone();
            let is_stalled =
                std::mem::replace(&mut last_end, status.log.end.clone()) == status.log.end;
            let changed = find_changes(&dashboard, is_stalled)?;
            if changed != config || dashboard.unpublished_layout.lock().is_some() {
                tracing::info!(
                    configuration_number = changed.number(),
                    "the configuration has changed"
                );
                store_changes(&changed, &options.log_directory)?;
                break;
            }
            // A file that is invalid may be in the middle of its replacement.
            if let Some(changed) =
                config_files.load_if_changed(&config, || ClusterConfig::load(&config.path).ok())
                && changed != file_config
            {
                tracing::warn!(epoch = changed.epoch, "the cluster file has changed");
                file_config = changed;
                break;
            }
        }
        stop.request();
        threads.join_threads()?;
        if is_ending() {
            server_stop.request();
            return server.join_threads();
        }
        (dashboard, follower) = create_dashboard(&file_config, Some(&dashboard))?;
        *served.lock() = dashboard.clone();
    }
}

/// Publishes the log's position before `dashboard` is served. A scrape of 0 gaps would make every
/// retained gap look new.
fn open_follower(dashboard: &Dashboard, options: &ObserverOptions) -> Result<Follower> {
    let config = &dashboard.config;
    let log = LogWriter::open(&options.log_directory, config, options.retention)?;
    store_changes(config, &options.log_directory)?;
    copy_statements(config, &options.log_directory)?;
    tracing::info!(epoch = config.epoch, height = log.last_batch().height, log = %options.log_directory.display(), "following the cluster");
    let follower = Follower::new(config, &options.keys, log)?;
    *dashboard.follower.lock() = follower.get_status();
    Ok(follower)
}

fn start_threads(
    dashboard: Arc<Dashboard>,
    follower: Follower,
    options: &ObserverOptions,
    stop: Shutdown,
) -> Result<ThreadGroup> {
    let config = &dashboard.config;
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
    let (config, log_directory) = (config.clone(), options.log_directory.clone());
    threads.spawn_thread("recovery", move |stop| {
        wait_for_statements(&config, &log_directory, stop).inspect(|()| stop.request())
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
