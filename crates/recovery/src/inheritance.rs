//! Decides which changes the new epoch starts with. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use vumara_authority::Parameters;
use vumara_change::{
    Amendment, Chain, ChangeLog, Link, ReplicaAddresses, ReplicaChange, SignedLink,
};
use vumara_config::ClusterConfig;
use vumara_execution::StateMachine;
use vumara_protocol::{Ancestor, Cluster, Inheritance, PublicKey, ReplicaId};

pub(super) struct InheritedChanges {
    /// Every link is published.
    pub log: ChangeLog,
    pub inheritance: Inheritance,
    /// The changes of replicas that the last state had not published.
    pub completed: Vec<ReplicaChange>,
    /// The changes of replicas that inputs of discarded epochs claim without valid signatures.
    pub unverified: Vec<ReplicaChange>,
}

/// Gives `cluster` the new key of `link`. Returns whether it has one, and that key is valid and unused.
fn apply_new_key(cluster: &mut Cluster, link: &Link) -> bool {
    (link.amendment.get_new_key())
        .and_then(|(replica, key)| cluster.verifier.replace_key(replica, &key))
        .map(|verifier| cluster.verifier = verifier)
        .is_some()
}

/// The distinct, unverified links of the inputs from other epochs, by epoch and number.
pub(super) struct LinkCandidates(Vec<(SignedLink, Link)>);

impl LinkCandidates {
    pub fn new(links: impl Iterator<Item = SignedLink>) -> Self {
        let entries = links.filter_map(|signed| {
            let link = signed.decode_link().ok()?;
            let key = (signed.epoch, link.amendment.number, signed.compute_digest());
            Some((key, (signed, link)))
        });
        Self(BTreeMap::from_iter(entries).into_values().collect())
    }

    /// Adds those to `newest` that its own epoch signed. A later epoch has them as inherited links.
    pub fn extend_config(&self, newest: &mut ClusterConfig) {
        for (signed, _) in &self.0 {
            _ = newest.add_change(signed.clone().into());
        }
    }

    /// Returns those that were signed after the epoch of `chains`. Without the later cluster files,
    /// their numbers and unsigned links cannot be checked. A recovery can lose key replacements, so
    /// each epoch may have started with the keys of any configuration since the old genesis.
    pub fn verify_later_links(&self, chains: [&Chain; 2]) -> Vec<Link> {
        let old_epoch = chains[0].current().epoch;
        let inheritance = chains[0].current().inheritance.as_ref();
        let inherited_count = inheritance.map_or(0, |it| it.link_digests.len() as u32);
        let mut key_sets = Vec::from_iter(chains.into_iter().flat_map(|chain| {
            (inherited_count..=chain.number())
                .map(|number| Cluster::clone(chain.get_cluster(number)))
        }));
        key_sets.dedup_by(|next, previous| Arc::ptr_eq(&next.verifier, &previous.verifier));
        let later = &self.0[self.0.partition_point(|it| it.0.epoch <= old_epoch)..];
        let mut links = Vec::new();
        for candidates in later.chunk_by(|first, second| first.0.epoch == second.0.epoch) {
            let mut signers = key_sets.clone();
            (signers.iter_mut()).for_each(|cluster| cluster.epoch = candidates[0].0.epoch);
            for (signed, link) in candidates {
                let is_signer = |cluster| signed.certificate.verify(cluster).is_ok();
                if links.contains(link) || !signers.iter().any(is_signer) {
                    continue;
                }
                links.push(link.clone());
                for cluster in &mut signers {
                    if apply_new_key(cluster, link) {
                        key_sets.push(cluster.clone());
                    }
                }
            }
        }
        links
    }
}

/// Returns the key with which `replica` starts the new epoch, unless that is its initial one. Of its
/// key in `chain` and the unused ones in `links`, that is the newest that no epoch has replaced. If
/// the epochs have replaced them all, it is the newest.
fn choose_final_key<'a>(
    chain: &Chain,
    links: impl Iterator<Item = &'a Link>,
    replica: ReplicaId,
) -> Option<PublicKey> {
    struct Installation {
        key: PublicKey,
        epoch: u32,
        number: u32,
    }
    let get_installation = |link: &Link| {
        let (index, key) = link.amendment.get_new_key()?;
        (index == replica).then(|| Installation {
            key,
            epoch: link.epoch.max(chain.current().epoch),
            number: link.amendment.number,
        })
    };
    let mut installations = Vec::from_iter(chain.iter_links().filter_map(get_installation));
    let mut usable_keys = Vec::from_iter(installations.last().map(|it| it.key));
    let mut cluster = Cluster::clone(chain.current());
    for link in links {
        let is_unused = apply_new_key(&mut cluster, link);
        if let Some(installation) = get_installation(link) {
            usable_keys.extend(is_unused.then_some(installation.key));
            installations.push(installation);
        }
    }
    let candidates =
        (installations.iter().enumerate()).filter(|(_, it)| usable_keys.contains(&it.key));
    let best = candidates.max_by_key(|&(index, candidate)| {
        let is_replaced = (installations.windows(2))
            .any(|pair| pair[0].key == candidate.key && pair[0].epoch == pair[1].epoch);
        // A later epoch may have inherited the key if its link has a higher number.
        let may_be_replaced = (installations.iter().enumerate()).any(|(index, earlier)| {
            earlier.key == candidate.key
                && (installations[index..].iter())
                    .any(|it| it.number > earlier.number && it.key != earlier.key)
        });
        (!is_replaced, !is_replaced && !may_be_replaced, index)
    });
    best.map(|(_, installation)| installation.key)
}

/// Returns the changes of replicas in `links`, without each key that `chain` or an earlier link has
/// used: a discarded epoch may have repeated a replacement that it had lost. A key cannot be installed
/// twice, so a replica gets none after that of [`choose_final_key`]. Also returns the keys in `links`
/// that are then still unused.
pub(super) fn list_repeatable_changes<'a>(
    chain: &Chain,
    links: impl Iterator<Item = &'a Link> + Clone,
) -> (Vec<ReplicaChange>, Vec<PublicKey>) {
    let mut cluster = Cluster::clone(chain.current());
    let get_new_key = |link: &Link| link.amendment.get_new_key();
    let mut current_keys = BTreeMap::from_iter(chain.iter_links().filter_map(get_new_key));
    let mut final_keys = BTreeMap::new();
    let changes = Vec::from_iter(links.clone().filter_map(|link| {
        let mut change = link.amendment.replica.clone()?;
        let final_key = (final_keys.entry(change.index))
            .or_insert_with(|| choose_final_key(chain, links.clone(), change.index));
        let has_final_key = current_keys.get(&change.index) == final_key.as_ref();
        change
            .public_key
            .take_if(|_| has_final_key || !apply_new_key(&mut cluster, link));
        current_keys.extend(change.public_key.map(|key| (change.index, key)));
        let is_empty = change.public_key.is_none()
            && change.implementation.is_none()
            && change.addresses.is_none();
        (!is_empty).then_some(change)
    }));
    let skipped_keys = (links.filter_map(get_new_key))
        .filter_map(|(replica, key)| cluster.verifier.replace_key(replica, &key).map(|_| key));
    (changes, skipped_keys.collect())
}

/// Returns the changes of `state` for the new `epoch`. `known` has the old epoch's links of every
/// input, and `discarded_links` are the `candidates` that later epochs have signed.
///
/// A replica may already have the key or the address of a change that `state` lacks, and its old key
/// may be stolen. So that part of a lost change is repeated, as a new link. Further links move
/// replicas to `addresses`, and set `raised_quota` as `max_restrictions_per_dispatcher`.
pub(super) fn inherit_changes(
    old_cluster: &ClusterConfig,
    (known, candidates, discarded_links): (&Chain, &LinkCandidates, &[Link]),
    state: &StateMachine,
    epoch: u32,
    (addresses, raised_quota): (&BTreeMap<ReplicaId, ReplicaAddresses>, Option<u32>),
) -> InheritedChanges {
    let (mut log, chain) = (state.change_log().clone(), state.chain());
    let (height, mut completed) = (state.last_batch().height, Vec::new());
    let create_unsigned =
        |link: &Link| SignedLink::create_unsigned(link.clone(), old_cluster.epoch, height);
    let links = chain.iter_links().zip(known.iter_links());
    let common_count = links.take_while(|(own, other)| own == other).count();
    if let Some(link) = (chain.iter_links().nth(chain.published_number() as usize)).cloned() {
        let number = link.amendment.number;
        // Devices may hold that certificate.
        let signed = (known.get_signed_link(number)).filter(|_| number as usize <= common_count);
        log.publish_inherited(signed.cloned().unwrap_or_else(|| create_unsigned(&link)));
        completed.extend(link.amendment.replica);
    }
    let configuration = state.configuration();
    let lost = known.iter_links().skip(common_count).chain(discarded_links);
    let mut unverified = Vec::new();
    for change in (candidates.0.iter()).filter_map(|(_, link)| link.amendment.replica.clone()) {
        let is_overridden = addresses.contains_key(&change.index)
            && change.public_key.is_none()
            && change.implementation.is_none();
        let mut verified = chain.iter_links().chain(lost.clone());
        if !verified.any(|link| link.amendment.replica.as_ref() == Some(&change))
            && !is_overridden
            && !unverified.contains(&change)
        {
            unverified.push(change);
        }
    }
    let moves = addresses.iter().map(|(&index, &addresses)| ReplicaChange {
        index,
        public_key: None,
        implementation: None,
        addresses: Some(addresses),
    });
    let (repeated, skipped_keys) = list_repeatable_changes(chain, lost);
    let replicas = repeated.into_iter().chain(moves);
    let raised = raised_quota.map(|max_restrictions_per_dispatcher| Parameters {
        max_restrictions_per_dispatcher,
        ..configuration.parameters
    });
    let changes = (replicas.map(|replica| (Some(replica), configuration.parameters)))
        .chain(raised.map(|parameters| (None, parameters)));
    for (number, (replica, parameters)) in (chain.number() + 1..).zip(changes) {
        let link = Link {
            amendment: Amendment {
                cluster_id: old_cluster.cluster_id,
                number,
                layout_digest: vumara_protocol::Digest(configuration.layout.digest()),
                device_counts: chain.current().roster.counts(),
                parameters,
                replica: replica.clone(),
            },
            epoch: old_cluster.epoch,
            height,
            first_tick: state.last_batch().view,
        };
        log.append_inherited(link.clone(), create_unsigned(&link));
        completed.extend(replica);
    }
    let links = log.iter_published().map(|change| change.signed_link);
    let inheritance = Inheritance {
        first_epoch: (old_cluster.inheritance.as_ref()).map_or(epoch, |it| it.first_epoch),
        link_digests: links.map(|link| link.compute_digest()).collect(),
        ancestors: (old_cluster.inheritance.iter())
            .flat_map(|it| it.ancestors.iter().copied())
            .chain([Ancestor {
                epoch: old_cluster.epoch,
                height,
                time_ms: state.last_batch().time_ms,
            }])
            .collect(),
        retired_keys: (old_cluster.inheritance.iter())
            .flat_map(|it| it.retired_keys.iter().copied())
            .chain(skipped_keys)
            .collect(),
    };
    InheritedChanges {
        log,
        inheritance,
        completed,
        unverified,
    }
}
