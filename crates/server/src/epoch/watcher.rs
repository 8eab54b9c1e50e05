//! Collects the statements of the recovery keys from a replica's files and from its peers, and finds
//! out whether its epoch has ended.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use vumara_config::{
    ClusterConfig, ClusterDirectory, StatementLog, read_statements, write_statements,
};
use vumara_execution::{ForkDetector, ServedStatements};
use vumara_protocol::{REPLICA_COUNT, ReplicaId, SignedStatement};
use vumara_service::{Shutdown, fetch_statements};

use super::StopMarker;
use super::fork::{read_fork, record_fork};
use crate::ReplicaConfig;
use crate::status::StatusBoard;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two requests to a peer without a link, which may be in a later epoch.
const UNLINKED_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a peer with a link, which may know a replacement of the recovery keys.
const LINKED_FETCH_INTERVAL: Duration = Duration::from_secs(20);

/// What the device port serves.
pub(crate) type SharedStatements = Arc<Mutex<Arc<ServedStatements>>>;

pub(crate) struct EpochWatcher {
    /// That of the cluster file at the replica's start.
    pub epoch: u32,
    pub served: SharedStatements,
    /// Shows the peers' addresses and links while the replica runs.
    pub status: OnceLock<Arc<StatusBoard>>,
    /// Present while the replica runs.
    pub fork_detector: OnceLock<ForkDetector>,
    config: ReplicaConfig,
    /// With the links that the replica had stored at its start.
    pub(super) cluster: ClusterConfig,
    /// `None` while the cluster file has no recovery keys.
    log: Mutex<Option<StatementLog>>,
    has_stopped: AtomicBool,
}

struct Fetcher {
    started_at: Instant,
    thread: Option<JoinHandle<Vec<SignedStatement>>>,
}

impl ReplicaConfig {
    /// Returns the file of recovery statements that the operator installs, and the one that the replica writes.
    pub fn list_statement_files(&self) -> [PathBuf; 2] {
        let name = ClusterDirectory::STATEMENTS_FILE;
        [
            self.cluster_file.with_file_name(name),
            self.data_directory.join(name),
        ]
    }
}

impl EpochWatcher {
    pub(super) fn load(config: &ReplicaConfig) -> Result<Self> {
        let mut cluster = ClusterConfig::load_initial(&config.cluster_file)?;
        let name = ClusterDirectory::CHANGES_FILE;
        for path in [
            cluster.path.with_file_name(name),
            config.data_directory.join(name),
        ] {
            // The replica's start reports a damaged file, and an installation may be replacing it.
            _ = cluster.read_changes(&path);
        }
        let watcher = Self {
            epoch: cluster.epoch,
            served: Arc::default(),
            status: OnceLock::new(),
            fork_detector: OnceLock::new(),
            config: config.clone(),
            cluster,
            log: Mutex::default(),
            has_stopped: AtomicBool::new(false),
        };
        watcher.read_files();
        Ok(watcher)
    }

    /// Returns the newest epoch that a verified manifest or the cluster file shows.
    pub(super) fn get_newest_epoch(&self) -> u32 {
        (self.log.lock().as_ref()).map_or(self.epoch, |log| log.state().epoch)
    }

    /// Returns why the replica must not run in its epoch, if it must not.
    pub fn find_stop_cause(&self) -> Option<String> {
        let (markers, epoch) = (StopMarker::list_all(&self.config), self.get_newest_epoch());
        let cause = match markers.unwrap_or_default().first() {
            _ if let Some(fork) = read_fork(&self.config.data_directory) => fork,
            Some(marker) => format!("{} exists", marker.path.display()),
            None if epoch > self.epoch => format!("the recovery keys have begun epoch={epoch}"),
            None if self.has_stopped() => "a recovery has replaced its files".into(),
            None => return None,
        };
        self.has_stopped.store(true, Ordering::Relaxed);
        Some(cause)
    }

    /// Returns whether [`Self::find_stop_cause`] has ever found one.
    pub(super) fn has_stopped(&self) -> bool {
        self.has_stopped.load(Ordering::Relaxed)
    }

    fn read_files(&self) {
        let mut log = self.log.lock();
        // A cluster gets its first recovery keys without a restart, and those that succeed lost ones.
        if let Ok(cluster) = ClusterConfig::load_initial(&self.config.cluster_file)
            && log.as_ref().map(StatementLog::get_initial_keys) != cluster.recovery_keys
        {
            *log = cluster.to_recovery_state().map(StatementLog::new);
        }
        let Some(log) = &mut *log else { return };
        let read_file = |path: PathBuf| {
            (read_statements(&path))
                .inspect_err(|error| tracing::warn!(%error, "ignoring stored recovery statements"))
                .unwrap_or_default()
        };
        let statements = self.config.list_statement_files().map(read_file).concat();
        log.add_stored(statements);
        *self.served.lock() = Arc::new(ServedStatements::new(log.statements()));
    }

    fn add_fetched(&self, statements: Vec<SignedStatement>) {
        let mut log = self.log.lock();
        let Some(log) = &mut *log else { return };
        if !log.add_verified(statements) {
            return;
        }
        let (key_set, epoch) = (log.state().keys.key_set, log.state().epoch);
        tracing::info!(key_set, epoch, "a peer had a new recovery statement");
        *self.served.lock() = Arc::new(ServedStatements::new(log.statements()));
        self.store_statements(log);
    }

    /// The operator may replace the other file with one that lacks the manifest.
    fn store_statements(&self, log: &StatementLog) {
        let [_, path] = self.config.list_statement_files();
        if read_statements(&path).unwrap_or_default() != log.statements()
            && let Err(error) = write_statements(&path, log.statements())
        {
            tracing::warn!(%error, "cannot store the recovery statements");
        }
    }

    /// The time of the last change also shows a corrected owner or mode.
    fn list_file_versions(&self) -> [Option<(i64, i64, u64)>; 2] {
        let [statements_file, _] = self.config.list_statement_files();
        [&self.config.cluster_file, &statements_file].map(|path| {
            let metadata = fs::metadata(path).ok()?;
            Some((metadata.ctime(), metadata.ctime_nsec(), metadata.len()))
        })
    }

    /// Returns each replica's device address, and whether it has a link to this one.
    fn list_peers(&self) -> [(SocketAddr, bool); REPLICA_COUNT] {
        let Some(status) = self.status.get() else {
            return self.cluster.get_device_addresses().map(|it| (it, false));
        };
        let peers = status.get_status().node.peers;
        std::array::from_fn(|index| {
            let peer = ReplicaId::new(index).expect("the array has one entry per replica");
            let is_linked = peers.get(index).is_some_and(|peer| peer.is_live);
            (
                status.get_device_address(peer),
                is_linked && !self.has_stopped(),
            )
        })
    }

    /// Follows the files and the peers until `is_done` holds or `shutdown` is requested.
    pub fn run_until(&self, shutdown: &Shutdown, is_done: impl Fn() -> bool) -> Result<()> {
        let mut fetchers: [Fetcher; REPLICA_COUNT] = std::array::from_fn(|_| Fetcher {
            started_at: Instant::now(),
            thread: None,
        });
        let (mut file_versions, mut scheduled_at) = (None, Instant::now());
        while !shutdown.is_requested() && !is_done() {
            thread::sleep(POLL_INTERVAL);
            if let Some(fork) = self.fork_detector.get().and_then(ForkDetector::find_fork)
                && !self.has_stopped()
            {
                record_fork(&self.config, self.epoch, &fork).context(fork)?;
            }
            let versions = Some(self.list_file_versions());
            if std::mem::replace(&mut file_versions, versions) != versions {
                self.read_files();
                (self.log.lock().iter()).for_each(|log| self.store_statements(log));
            }
            for fetcher in &mut fetchers {
                if let Some(thread) = fetcher.thread.take_if(|it| it.is_finished()) {
                    self.add_fetched(thread.join().unwrap_or_default());
                }
            }
            if scheduled_at.elapsed() >= UNLINKED_FETCH_INTERVAL {
                scheduled_at = Instant::now();
                self.start_fetches(&mut fetchers, scheduled_at)?;
            }
        }
        Ok(())
    }

    /// Each request has its own thread, so that a slow peer delays no other.
    fn start_fetches(&self, fetchers: &mut [Fetcher; REPLICA_COUNT], now: Instant) -> Result<()> {
        let Some(mut state) = self.log.lock().as_ref().map(StatementLog::state) else {
            return Ok(());
        };
        let peers = self.list_peers();
        for peer in ReplicaId::all().filter(|peer| *peer != self.config.replica_index) {
            let ((address, is_linked), fetcher) =
                (peers[peer.index()], &mut fetchers[peer.index()]);
            if fetcher.thread.is_none()
                && (!is_linked || now - fetcher.started_at >= LINKED_FETCH_INTERVAL)
            {
                let builder = thread::Builder::new().name("statements".into());
                *fetcher = Fetcher {
                    started_at: now,
                    thread: Some(builder.spawn(move || fetch_statements(address, &mut state))?),
                };
            }
        }
        Ok(())
    }
}
