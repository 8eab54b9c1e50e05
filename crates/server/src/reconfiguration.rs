//! Keeps a replica's peers, keys and files in step with the chain of configurations.
//!
//! Execution finds the links in the replicated state. A replica that has missed changes of its
//! peers' keys or addresses cannot get that far, so it also asks their device ports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use vumara_change::KeySchedule;
use vumara_config::{ClusterConfig, ClusterDirectory, ReplicaKeys};
use vumara_protocol::ReplicaId;
use vumara_service::{Shutdown, fetch_links};

use crate::ReplicaConfig;
use crate::peer::LinkUpdate;
use crate::status::StatusBoard;

const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time between two requests for links by a replica that is not ready.
const FETCH_INTERVAL: Duration = Duration::from_millis(500);

/// Loads the cluster file with every link that this replica has stored. Fails unless `keys` are
/// the replica's in the result, if necessary after asking the other replicas.
pub(crate) fn load_cluster(config: &ReplicaConfig, keys: &ReplicaKeys) -> Result<ClusterConfig> {
    let (replica, public_key) = (config.replica_index, keys.to_signing_key().public_key());
    let mut cluster = ClusterConfig::load(&config.cluster_file)?;
    if let Err(error) = cluster.read_changes(&get_changes_file(config)) {
        tracing::warn!(%error, "continuing without the later stored links");
    }
    if cluster.get_replica(replica).public_key != public_key {
        fetch_links(&mut cluster);
    }
    ensure!(
        cluster.get_replica(replica).public_key == public_key,
        "{}: signing_seed does not match the public_key of replica_index={replica} in {} at \
         configuration_number={}; a new key works once `vumara change confirm` has finished",
        config.key_file.display(),
        cluster.path.display(),
        cluster.number()
    );
    Ok(cluster)
}

fn get_changes_file(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join(ClusterDirectory::CHANGES_FILE)
}

pub(crate) struct ConfigurationThread {
    replica: ReplicaId,
    cluster: ClusterConfig,
    changes_file: PathBuf,
    dial_addresses: BTreeMap<ReplicaId, SocketAddr>,
    schedule: Arc<KeySchedule>,
    link_updates: Sender<LinkUpdate>,
    status: Arc<StatusBoard>,
}

impl ConfigurationThread {
    pub fn new(
        config: &ReplicaConfig,
        cluster: &ClusterConfig,
        schedule: Arc<KeySchedule>,
        link_updates: Sender<LinkUpdate>,
        status: Arc<StatusBoard>,
    ) -> Self {
        Self {
            replica: config.replica_index,
            cluster: cluster.clone(),
            changes_file: get_changes_file(config),
            dial_addresses: config.dial_addresses.clone(),
            schedule,
            link_updates,
            status,
        }
    }

    pub fn run(mut self, shutdown: &Shutdown) -> Result<()> {
        if self.cluster.number() > 0 {
            self.cluster.write_changes(&self.changes_file)?;
        }
        let mut fetch_due_at = Instant::now() + FETCH_INTERVAL;
        let mut fetcher: Option<thread::JoinHandle<()>> = None;
        while !shutdown.is_requested() {
            thread::sleep(SCHEDULE_POLL_INTERVAL);
            let chain = self.schedule.get_chain();
            if chain.published_number() > self.cluster.number() {
                let mut next = self.cluster.clone();
                next.follow_chain(&chain)?;
                self.adopt_cluster(next)?;
            }
            if Instant::now() < fetch_due_at || fetcher.as_ref().is_some_and(|it| !it.is_finished())
            {
                continue;
            }
            fetch_due_at = Instant::now() + FETCH_INTERVAL;
            if !self.status.get_status().is_ready {
                let (mut cluster, schedule) = (self.cluster.clone(), self.schedule.clone());
                // It can take seconds, for which neither a link nor a shutdown may wait.
                fetcher = Some(thread::Builder::new().name("links".into()).spawn(move || {
                    fetch_links(&mut cluster);
                    schedule.advance_to(&cluster.to_chain());
                })?);
            }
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
        if old.public_key != new.public_key {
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
