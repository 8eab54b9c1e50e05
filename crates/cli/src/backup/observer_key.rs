//! Saves `observer.key`. It has no checksum, so only a second copy or a replica shows damage.

use std::iter::zip;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use vumara_config::{ClusterConfig, ObserverKeys};
use vumara_protocol::{MATCH_QUORUM, ReplicaId};
use vumara_service::follower::FollowerClient;

use super::OBSERVER_KEY_FILE;
use super::update::Update;

/// The source, while it is unknown whether it or the saved file is the damaged one.
const UNVERIFIED_KEY_FILE: &str = "observer.key.unverified";
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

fn get_wrapping_key(keys: &ObserverKeys) -> Option<Vec<u8>> {
    keys.wrapping_key.map(|key| key.0.0.to_vec())
}

/// Returns whether one is a damaged copy of the other. A key that was issued again is equal to the saved
/// one, or unrelated.
fn is_damaged_pair(keys: &ObserverKeys, saved: &ObserverKeys) -> bool {
    let list_keys = |it: &ObserverKeys| {
        Vec::from_iter((it.keys.iter().map(|key| key.0.to_vec())).chain(get_wrapping_key(it)))
    };
    zip(list_keys(keys), list_keys(saved)).any(|(key, saved_key)| {
        let equal_count = zip(&key, &saved_key).filter(|(a, b)| a == b).count();
        2 * equal_count > key.len() && (key != saved_key || keys.observer != saved.observer)
    })
}

/// Returns whether the replicas show that `keys` is right wherever it differs from `saved`. A liar
/// decides only about the key that it shares itself.
fn is_confirmed(cluster: &ClusterConfig, keys: &ObserverKeys, saved: &ObserverKeys) -> bool {
    let public_cluster = cluster.to_cluster();
    let is_admitted = |&replica: &ReplicaId| {
        let address = cluster.get_replica(replica).addresses.follower;
        FollowerClient::connect(address, &public_cluster, replica, keys, ADMISSION_TIMEOUT).is_ok()
    };
    let is_different = |it: &ReplicaId| keys.keys[it.index()].0 != saved.keys[it.index()].0;
    get_wrapping_key(keys) == get_wrapping_key(saved)
        && (ReplicaId::all().filter(is_different)).all(|it| is_admitted(&it))
        && (keys.observer == saved.observer
            || ReplicaId::all().filter(is_admitted).count() >= MATCH_QUORUM)
}

impl Update<'_> {
    /// Saves `source`, if it exists. If either it or the saved file is damaged, and the replicas do not
    /// confirm `source`, the backup keeps both.
    pub fn add_observer_key(&mut self, cluster: &ClusterConfig, source: &Path) -> Result<()> {
        if source.exists() {
            let keys = ObserverKeys::load(source, cluster.cluster_id)?;
            let saved = (self.find_intact_file(OBSERVER_KEY_FILE))
                .map(|path| ObserverKeys::load(&path, cluster.cluster_id))
                .transpose()?;
            if saved
                .is_some_and(|it| is_damaged_pair(&keys, &it) && !is_confirmed(cluster, &keys, &it))
            {
                let error = anyhow!(
                    "it differs from the saved one in only a few digits, and the replicas do not confirm it, \
                     so it is saved as {UNVERIFIED_KEY_FILE}. Issue a key with another --observer index"
                );
                self.report_source(source, &error);
                return self.add_file(UNVERIFIED_KEY_FILE, source);
            }
        }
        self.files.remove(UNVERIFIED_KEY_FILE);
        self.add_expected_file(OBSERVER_KEY_FILE, source)
    }
}
