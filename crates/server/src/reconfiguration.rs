//! Keeps a replica's peers, keys and files in step with the chain of configurations.
//!
//! Execution finds the links in the replicated state. A replica that has missed changes of its
//! peers' keys or addresses cannot get that far, so it also asks their device ports.

mod last_move;

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use vumara_change::{Chain, KeySchedule, Link};
use vumara_config::{ClusterConfig, ClusterDirectory, ReplicaKeys};
use vumara_execution::read_snapshot_chain;
use vumara_protocol::{PublicKey, REPLICA_COUNT, ReplicaId};
use vumara_service::{Shutdown, fetch_links, fetch_links_from};
use vumara_storage::{DataDirectory, OsFileSystem};

use self::last_move::LastMove;
pub use self::last_move::{LAST_MOVE_FILE, find_later_change};
use crate::ReplicaConfig;
use crate::peer::LinkUpdate;
use crate::persistence::{decode_snapshot, get_storage_identity};
use crate::status::StatusBoard;

const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time between two requests for links by a replica that is not ready.
const FETCH_INTERVAL: Duration = Duration::from_millis(500);
const KEY_WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Loads the cluster file with every link that the replica of `config` has stored.
pub fn read_stored_cluster(config: &ReplicaConfig) -> Result<ClusterConfig> {
    let mut cluster = ClusterConfig::load_installed(&config.cluster_file)?;
    if let Err(error) = cluster.read_changes(&get_changes_file(config)) {
        tracing::warn!(%error, "continuing without the later stored links");
    }
    Ok(cluster)
}

/// Like [`read_stored_cluster`], but fails unless `keys` are the replica's in the result, if
/// necessary after waiting for the other replicas.
pub(crate) fn load_cluster(
    config: &ReplicaConfig,
    keys: &ReplicaKeys,
    shutdown: &Shutdown,
) -> Result<ClusterConfig> {
    let (replica, public_key) = (config.replica_index, keys.to_signing_key().public_key());
    let mut cluster = read_stored_cluster(config)?;
    // A backup from before a move names an address of the previous machine.
    let address = cluster.get_replica(replica).addresses.peer;
    if config.listen.peer.is_none() && UdpSocket::bind(address).is_err() {
        fetch_links(&mut cluster);
    }
    wait_for_key(config, &mut cluster, public_key, shutdown);
    ensure!(
        cluster.get_replica(replica).public_key == public_key
            || load_chain(config, &cluster, public_key).number() > cluster.number(),
        "{}: signing_seed does not match the public_key of replica_index={replica} in {} at \
         configuration_number={}",
        config.key_file.display(),
        cluster.path.display(),
        cluster.number()
    );
    LastMove::find(config, &cluster, public_key).check_stored()?;
    Ok(cluster)
}

/// Returns the links of `cluster`, or those of the newest snapshot if its last one installs
/// `public_key`. That link's certificate needs ordering, which may need the new key.
pub(crate) fn load_chain(
    config: &ReplicaConfig,
    cluster: &ClusterConfig,
    public_key: PublicKey,
) -> Chain {
    let (replica, chain) = (config.replica_index, cluster.to_chain());
    if cluster.get_replica(replica).public_key == public_key {
        return chain;
    }
    let installs_key = |stored: &Chain| {
        let last_link = stored.iter_links().next_back();
        stored.is_ahead_of(&chain)
            && last_link.and_then(|link| link.amendment.get_new_key())
                == Some((replica, public_key))
    };
    (load_snapshot_chain(config, cluster).filter(installs_key)).unwrap_or(chain)
}

/// Returns `None` also while the old key's process has locked the data directory.
fn load_snapshot_chain(config: &ReplicaConfig, cluster: &ClusterConfig) -> Option<Chain> {
    let identity = get_storage_identity(cluster, config.replica_index);
    let directory =
        DataDirectory::open(Arc::new(OsFileSystem), &config.data_directory, identity).ok()?;
    let stored = directory
        .get_snapshot_store()
        .load_newest_snapshot()
        .ok()??;
    read_snapshot_chain(
        &decode_snapshot(stored).ok()?,
        &cluster.initial().to_cluster(),
    )
}

/// Asks the peers for links until some configuration has `public_key`. Peers that are starting too
/// know no link yet, so no number of their responses shows that the key is wrong.
fn wait_for_key(
    config: &ReplicaConfig,
    cluster: &mut ClusterConfig,
    public_key: PublicKey,
    shutdown: &Shutdown,
) {
    let is_known = |cluster: &ClusterConfig| {
        let chain = load_chain(config, cluster, public_key);
        let new_keys = chain
            .iter_links()
            .filter_map(|link| link.amendment.get_new_key());
        (new_keys
            .map(|(_, key)| key)
            .chain(cluster.initial().get_public_keys()))
        .any(|key| key == public_key)
    };
    let mut warning_due_at = Instant::now();
    while !is_known(cluster) && !shutdown.is_requested() {
        if fetch_links(cluster) {
            continue;
        } else if Instant::now() >= warning_due_at {
            warning_due_at = Instant::now() + KEY_WARNING_INTERVAL;
            tracing::error!(
                "waiting for a change that has this key: if none is confirmed, key_file is wrong; \
                 if one cannot finish, run the old key until its process exits"
            );
        }
        thread::sleep(FETCH_INTERVAL);
    }
}

fn get_changes_file(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join(ClusterDirectory::CHANGES_FILE)
}

/// The requests for one peer's links.
#[derive(Default)]
struct Fetchers {
    /// The last value of [`vumara_consensus::PeerStatus::may_have_new_keys`].
    is_ahead: bool,
    /// Started when that became true. After a partition, `periodic` can still wait for its timeout.
    prompted: Option<JoinHandle<()>>,
    periodic: Option<JoinHandle<()>>,
}

pub(crate) struct ConfigurationThread {
    replica: ReplicaId,
    public_key: PublicKey,
    cluster: ClusterConfig,
    changes_file: PathBuf,
    /// The number of the last unpublished link whose key the peer links have.
    pending_number: u32,
    /// Set by execution once a batch follows the last tick of `public_key`.
    pub is_key_retired: Arc<AtomicBool>,
    last_move: LastMove,
    dial_addresses: BTreeMap<ReplicaId, SocketAddr>,
    schedule: Arc<KeySchedule>,
    link_updates: Sender<LinkUpdate>,
    status: Arc<StatusBoard>,
}

impl ConfigurationThread {
    pub fn new(
        config: &ReplicaConfig,
        cluster: &ClusterConfig,
        public_key: PublicKey,
        schedule: Arc<KeySchedule>,
        link_updates: Sender<LinkUpdate>,
        status: Arc<StatusBoard>,
    ) -> Self {
        Self {
            replica: config.replica_index,
            cluster: cluster.clone(),
            public_key,
            changes_file: get_changes_file(config),
            pending_number: 0,
            is_key_retired: Arc::default(),
            last_move: LastMove::find(config, cluster, public_key),
            dial_addresses: config.dial_addresses.clone(),
            schedule,
            link_updates,
            status,
        }
    }

    pub fn run(mut self, shutdown: &Shutdown) -> Result<()> {
        self.last_move.write_file()?;
        if self.cluster.number() > 0 {
            self.cluster.write_changes(&self.changes_file)?;
        }
        let mut fetch_due_at = Instant::now() + FETCH_INTERVAL;
        let mut fetchers: [Fetchers; REPLICA_COUNT] = Default::default();
        loop {
            thread::sleep(SCHEDULE_POLL_INTERVAL);
            // These are read before the chain, which then has the link that caused them.
            let (is_stopping, status) = (shutdown.is_requested(), self.status.get_status());
            let is_key_expired =
                status.node.is_key_expired || self.is_key_retired.load(Ordering::SeqCst);
            let chain = self.schedule.get_chain();
            if chain.published_number() > self.cluster.number() {
                let mut next = self.cluster.clone();
                next.follow_chain(&chain)?;
                self.adopt_cluster(next)?;
            }
            if let Some(link) = chain.get_unpublished_link() {
                // The new key's process finds the link in that snapshot.
                let may_exit = is_key_expired && status.node.snapshot_height >= link.height;
                self.follow_pending_link(link, may_exit)?;
            }
            if is_stopping {
                return Ok(());
            }
            let is_due = Instant::now() >= fetch_due_at;
            if is_due {
                fetch_due_at = Instant::now() + FETCH_INTERVAL;
            }
            for peer in status
                .node
                .peers
                .iter()
                .filter(|peer| peer.replica != self.replica)
            {
                let fetchers = &mut fetchers[peer.replica.index()];
                let was_ahead = std::mem::replace(&mut fetchers.is_ahead, peer.may_have_new_keys);
                if peer.may_have_new_keys && !was_ahead {
                    self.start_fetch(peer.replica, &mut fetchers.prompted)?;
                } else if is_due && !status.is_ready {
                    self.start_fetch(peer.replica, &mut fetchers.periodic)?;
                }
            }
        }
    }

    /// Lets the new key of `link` order before the link is published. Fails once this process has
    /// yielded to that key.
    fn follow_pending_link(&mut self, link: &Link, may_exit: bool) -> Result<()> {
        let number = link.amendment.number;
        match link.amendment.get_new_key() {
            Some((peer, key)) if peer != self.replica && self.pending_number < number => {
                self.pending_number = number;
                // The receiver is gone only during a shutdown.
                let _ = self.link_updates.send(LinkUpdate::PendingKey(peer, key));
            }
            Some((peer, key)) if peer == self.replica && may_exit && key != self.public_key => {
                bail!(
                    "configuration_number={number} has replaced this replica's key: start it with the new key file"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Asks `peer` for links, unless `fetcher` still does. That can take seconds, for which neither
    /// another peer's links nor a shutdown may wait.
    fn start_fetch(&self, peer: ReplicaId, fetcher: &mut Option<JoinHandle<()>>) -> Result<()> {
        if fetcher.as_ref().is_none_or(JoinHandle::is_finished) {
            let (mut cluster, schedule) = (self.cluster.clone(), self.schedule.clone());
            *fetcher = Some(thread::Builder::new().name("links".into()).spawn(move || {
                fetch_links_from(peer, &mut cluster);
                schedule.advance_to(&cluster.to_chain());
            })?);
        }
        Ok(())
    }

    fn adopt_cluster(&mut self, next: ClusterConfig) -> Result<()> {
        let number = next.number();
        for entry in next
            .replicas
            .iter()
            .filter(|entry| entry.index != self.replica)
        {
            let address = *(self.dial_addresses.get(&entry.index)).unwrap_or(&entry.addresses.peer);
            // The receiver is gone only during a shutdown.
            let _ =
                (self.link_updates).send(LinkUpdate::Peer(entry.index, entry.public_key, address));
        }
        next.write_changes(&self.changes_file)?;
        let (old, new) = (
            self.cluster.get_replica(self.replica),
            next.get_replica(self.replica),
        );
        if new.public_key != self.public_key {
            bail!(
                "configuration_number={number} has replaced this replica's key: start it with the new key file"
            );
        } else if old.addresses != new.addresses {
            bail!(
                "configuration_number={number} has moved this replica: start it at {}",
                new.addresses.peer
            );
        }
        tracing::info!(
            configuration_number = number,
            "the configuration has changed"
        );
        self.status.set_cluster(next.clone());
        self.cluster = next;
        Ok(())
    }
}
