//! Builds the manifest, which is the new epoch's cluster file: its genesis, its ancestors, the changes
//! that it inherits, and all 7 replicas with new signing keys. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use vumara_change::{Chain, ChangeLog, ReplicaAddresses, SignedLink};
use vumara_config::{ClusterConfig, StatementLog};
use vumara_execution::StateMachine;
use vumara_protocol::{
    Ancestor, Checkpoint, Inheritance, PublicKey, REPLICA_COUNT, ReplicaId, SigningKey,
};

use crate::collect::{KeyOffer, MAX_UNVERIFIED_KEY_COUNT};

/// Returns the changes of `state`, all published and without their changes of replicas, which the
/// manifest lists itself. `known` has the old epoch's published links of every input.
pub(super) fn inherit_changes(state: &StateMachine, known: &Chain) -> Result<ChangeLog> {
    let (mut log, chain) = (state.change_log().clone(), state.chain());
    if let Some(link) = chain.get_unpublished_link() {
        // Devices may hold that certificate.
        let signed = (known.get_signed_link(link.amendment.number))
            .filter(|signed| signed.decode_link().as_ref() == Ok(link));
        log.publish_inherited(signed.cloned().unwrap_or_else(|| {
            SignedLink::create_unsigned(link.clone(), link.epoch, state.last_batch().height)
        }));
    }
    log.remove_replica_changes().map_err(anyhow::Error::msg)?;
    Ok(log)
}

/// What a manifest states beyond the old cluster file.
pub(super) struct NewEpoch<'a> {
    pub epoch: u32,
    pub genesis: Checkpoint,
    /// The changes in the genesis.
    pub changes: &'a ChangeLog,
    /// The old epoch's longest chain, including lost links. Replicas have already followed those.
    pub old_chain: &'a Chain,
    /// The keys in the machines' cluster files.
    pub used_keys: &'a [PublicKey],
    /// The key replacements that the inputs of discarded epochs claim, oldest first.
    pub discarded_replacements: &'a [(ReplicaId, PublicKey)],
    /// Overrides `old_chain`.
    pub addresses: &'a BTreeMap<ReplicaId, ReplicaAddresses>,
    /// The newest statements, unless the cluster has no recovery keys.
    pub log: Option<&'a StatementLog>,
}

impl NewEpoch<'_> {
    /// Returns all 7 public keys, and the private ones of the replicas without an acceptable offer.
    pub fn choose_keys(
        &self,
        old: &ClusterConfig,
        offers: &BTreeMap<ReplicaId, KeyOffer>,
        create_seed: impl Fn() -> [u8; 32],
    ) -> ([PublicKey; REPLICA_COUNT], BTreeMap<ReplicaId, [u8; 32]>) {
        let (mut public_keys, mut seeds) = (old.get_public_keys(), BTreeMap::new());
        for (replica, public_key) in ReplicaId::all().zip(&mut public_keys) {
            let refused_keys = self.list_refused_keys(old, replica);
            *public_key = match offers.get(&replica) {
                Some(offer) if !refused_keys.contains(&offer.previous_key) => offer.public_key,
                _ => SigningKey::from_seed(*seeds.entry(replica).or_insert(create_seed()))
                    .public_key(),
            };
        }
        (public_keys, seeds)
    }

    /// Returns whether `offer` keeps the key file that `replica` last had in the old epoch.
    pub fn is_of_old_epoch(
        &self,
        old: &ClusterConfig,
        replica: ReplicaId,
        offer: &KeyOffer,
    ) -> bool {
        let replacement = (self.old_chain.iter_links().rev())
            .filter_map(|it| it.amendment.get_new_key())
            .find(|(owner, _)| *owner == replica);
        offer.previous_key
            == replacement.map_or(old.get_replica(replica).public_key, |(_, key)| key)
    }

    /// Returns the public keys of the key files that were replaced, or that are not of `replica`. Their
    /// master secrets must not enter the epoch.
    fn list_refused_keys(&self, old: &ClusterConfig, replica: ReplicaId) -> Vec<PublicKey> {
        let mut keys = Vec::from_iter(
            (ReplicaId::all().zip(old.get_public_keys()))
                .chain((self.old_chain.iter_links()).filter_map(|it| it.amendment.get_new_key()))
                .chain(self.discarded_replacements.iter().copied()),
        );
        // A later epoch may repeat the newest key. An earlier occurrence, before another key, stays refused.
        keys.sort_by_key(|(owner, _)| *owner == replica);
        keys.dedup();
        keys.pop();
        let retired_keys = old.inheritance.iter().flat_map(|it| &it.retired_keys);
        Vec::from_iter(keys.iter().map(|(_, key)| key).chain(retired_keys).copied())
    }

    /// `old` is the cluster file without its changes.
    pub fn create_cluster_file(
        &self,
        old: &ClusterConfig,
        public_keys: [PublicKey; REPLICA_COUNT],
    ) -> Result<ClusterConfig> {
        let mut inheritance = old.inheritance.clone().unwrap_or(Inheritance {
            first_epoch: self.epoch,
            link_digests: Vec::new(),
            retired_keys: Vec::new(),
            ancestors: Vec::new(),
        });
        inheritance.link_digests = (self.changes.iter_published())
            .map(|change| change.signed_link.compute_digest())
            .collect();
        inheritance.ancestors.push(Ancestor {
            epoch: old.epoch,
            height: self.genesis.batch.height,
            time_ms: self.genesis.batch.time_ms,
            digest: Some(self.genesis.batch.digest),
        });
        inheritance.retired_keys.extend(old.get_public_keys());
        let mut replicas = old.replicas.clone();
        // A device may have the cluster file of a discarded epoch.
        let known_epochs = (self.log.iter().flat_map(|log| log.statements()))
            .filter_map(|it| ClusterConfig::parse_manifest(&it.statement, &old.path).ok());
        let mut moved_replicas = BTreeSet::from_iter(known_epochs.flat_map(|it| it.moved_replicas));
        moved_replicas.extend(old.moved_replicas.iter().chain(self.addresses.keys()));
        for change in (self.old_chain.iter_links()).filter_map(|it| it.amendment.replica.clone()) {
            let entry = &mut replicas[change.index.index()];
            entry.addresses = change.addresses.unwrap_or(entry.addresses);
            moved_replicas.extend(change.addresses.map(|_| change.index));
            if let Some(implementation) = change.implementation {
                entry.implementation = implementation;
            }
            inheritance.retired_keys.extend(change.public_key);
        }
        let discarded_keys = self.discarded_replacements.iter().map(|(_, key)| key);
        for key in (self.used_keys.iter()).chain(discarded_keys.take(MAX_UNVERIFIED_KEY_COUNT)) {
            if !inheritance.retired_keys.contains(key) {
                inheritance.retired_keys.push(*key);
            }
        }
        for (entry, public_key) in replicas.iter_mut().zip(public_keys) {
            ensure!(
                !inheritance.retired_keys.contains(&public_key),
                "an earlier epoch has used the new key of replica={}: run `vumara recover collect` again",
                entry.index
            );
            entry.public_key = public_key;
            entry.addresses = *self.addresses.get(&entry.index).unwrap_or(&entry.addresses);
        }
        Ok(ClusterConfig {
            epoch: self.epoch,
            genesis: self.genesis,
            inheritance: Some(inheritance),
            moved_replicas: moved_replicas.into_iter().collect(),
            recovery_keys: self.log.map(|log| log.state().keys),
            replicas,
            ..old.clone()
        })
    }
}
